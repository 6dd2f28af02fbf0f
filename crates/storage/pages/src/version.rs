use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use flotilla_budget::{Charge, Kind};
use flotilla_format::{DatabaseId, FormatError, PageDiff, REGION_BYTES};

use crate::Layers;
use crate::changed_pages::{ChangedPages, PageUpdate};
use crate::prefetch::WHOLE_FETCH_BYTES;

/// The reference count has its own allocation: beside it, a page would take a size class 25% larger.
pub type Page = Arc<Vec<u8>>;

/// The memory of a changed page apart from its content: its entry, and its part of the table.
pub const PAGE_OVERHEAD_BYTES: u64 = 256;

#[derive(Clone)]
pub(crate) enum PageContent {
    Image(Page),
    /// Replayed changes to the page in the layers. They are applied on the first read, so that a
    /// takeover fetches no page.
    Diff(PageDiff),
}

impl PageContent {
    pub fn apply_diff(self, diff: PageDiff) -> Result<Self, FormatError> {
        match self {
            Self::Image(mut page) => {
                diff.apply(Arc::make_mut(&mut page).as_mut_slice()).map(|()| Self::Image(page))
            }
            Self::Diff(previous) => previous.combine_with(&diff).map(Self::Diff),
        }
    }
}

pub(crate) struct ChangedPage {
    pub content: PageContent,
    _charge: Charge,
}

/// One state of a database. A clone is cheap, and is not affected by changes to the original.
///
/// Every page up to `page_count` is in `changed_pages`, or else in the newest layer that has it.
#[derive(Clone)]
pub struct Version {
    pub database_id: DatabaseId,
    pub transaction_id: u64,
    pub page_size: u32,
    pub page_count: u32,
    pub layers: Layers,
    pub(crate) changed_pages: ChangedPages<ChangedPage>,
}

/// A version without its changed pages, which a request can keep while it waits.
#[derive(Clone)]
pub struct VersionSummary {
    pub transaction_id: u64,
    pub page_size: u32,
    pub page_count: u32,
    pub layers: Layers,
}

impl VersionSummary {
    pub fn get_size(&self) -> u64 {
        u64::from(self.page_count) * u64::from(self.page_size)
    }
}

impl Version {
    pub fn new(
        database_id: DatabaseId,
        transaction_id: u64,
        page_size: u32,
        page_count: u32,
        layers: Layers,
    ) -> Self {
        let changed_pages = ChangedPages::new();
        Self { database_id, transaction_id, page_size, page_count, layers, changed_pages }
    }

    /// For a read of the layers that may outlast this version, whose changed pages would stay charged.
    pub fn clone_without_changes(&self) -> Self {
        Self { layers: self.layers.clone(), changed_pages: ChangedPages::new(), ..*self }
    }

    pub fn get_summary(&self) -> VersionSummary {
        let Self { transaction_id, page_size, page_count, .. } = *self;
        VersionSummary { transaction_id, page_size, page_count, layers: self.layers.clone() }
    }

    pub fn get_size(&self) -> u64 {
        u64::from(self.page_count) * u64::from(self.page_size)
    }

    /// Returns whether a first read fetches the whole database.
    pub fn is_small(&self) -> bool {
        self.get_size() <= WHOLE_FETCH_BYTES as u64
    }

    /// Returns the memory that pages which are not in layers take at most.
    pub fn get_changed_bytes(&self) -> u64 {
        self.changed_pages.get_count() as u64 * (u64::from(self.page_size) + PAGE_OVERHEAD_BYTES)
    }

    /// Returns the commit that last changed the page, or 0 if that is in a layer, and so is durable.
    pub fn find_last_change(&self, page_number: u32) -> u64 {
        self.changed_pages.read_page(page_number, |transaction_id, _| transaction_id).unwrap_or(0)
    }

    /// Returns the last change of each page that is in no layer, with that page, if it is after `transaction_id`.
    pub fn list_changes(&self, transaction_id: u64) -> Vec<(u64, u32)> {
        let pages = self.changed_pages.list_pages(1..=u32::MAX, transaction_id);
        pages.into_iter().map(|((page_number, id), _)| (id, page_number)).collect()
    }

    pub(crate) fn find_changed_page(&self, page_number: u32) -> Option<PageContent> {
        self.changed_pages.read_page(page_number, |_, page| page.content.clone())
    }

    pub fn get_region_count(&self) -> u32 {
        self.page_count.div_ceil(REGION_BYTES / self.page_size)
    }

    pub(crate) fn get_region(&self, page_number: u32) -> u32 {
        (page_number - 1) / (REGION_BYTES / self.page_size)
    }

    /// `region` must be below the region count.
    pub(crate) fn get_region_pages(&self, region: u32) -> RangeInclusive<u32> {
        let region_page_count = REGION_BYTES / self.page_size;
        let first = region * region_page_count + 1;
        first..=self.page_count.min(first.saturating_add(region_page_count - 1))
    }

    /// Adds zeros to `pages` for every new page that SQLite has not written, such as a free page.
    /// Otherwise a layer could show what that page held before a truncation.
    pub fn fill_unwritten_pages(&self, page_count: u32, pages: &mut BTreeMap<u32, Page>) {
        for page_number in self.page_count + 1..=page_count {
            pages.entry(page_number).or_insert_with(|| create_zero_page(self.page_size));
        }
    }

    /// Applies the next transaction, whose `pages` include all new pages. Each takes its part of `charge`.
    pub fn apply_pages(
        &mut self,
        page_count: u32,
        pages: BTreeMap<u32, Page>,
        charge: &mut Charge,
    ) {
        let mut update = self.begin_transaction(page_count);
        for (page_number, page) in pages {
            let charge = charge.split_off(Kind::Pages, page.len() as u64 + PAGE_OVERHEAD_BYTES);
            update.insert_page(
                page_number,
                ChangedPage { content: PageContent::Image(page), _charge: charge },
            );
        }
    }

    /// Returns the most by which `apply_diffs` raises the charges of the pages.
    pub fn compute_replay_bytes(&self, diffs: &[PageDiff]) -> u64 {
        let get_bytes = |diff: &PageDiff| match diff.has_base {
            true => diff.get_size() as u64,
            false => self.page_size.into(),
        };
        diffs.iter().map(|diff| get_bytes(diff) + PAGE_OVERHEAD_BYTES).sum()
    }

    /// Applies the next transaction from its log record. Each page takes its part of `charge`, which is inherited.
    pub fn apply_diffs(
        &mut self,
        page_count: u32,
        diffs: Vec<PageDiff>,
        charge: &mut Charge,
    ) -> Result<(), FormatError> {
        let page_size = self.page_size;
        let mut update = self.begin_transaction(page_count);
        for diff in diffs {
            let page_number = diff.page_number;
            let previous = update.remove_page(page_number).map(|page| page.content.clone());
            let content = match previous {
                _ if !diff.has_base => {
                    PageContent::Image(create_zero_page(page_size)).apply_diff(diff)
                }
                Some(content) => content.apply_diff(diff),
                None => Ok(PageContent::Diff(diff)),
            }?;
            let content_bytes = match &content {
                PageContent::Image(page) => page.len(),
                PageContent::Diff(diff) => diff.get_size(),
            };
            let charge =
                charge.split_off(Kind::Inherited, content_bytes as u64 + PAGE_OVERHEAD_BYTES);
            update.insert_page(page_number, ChangedPage { content, _charge: charge });
        }
        Ok(())
    }

    /// Returns the same state on `layers`, which hold all changes up to `transaction_id`.
    pub fn rebase(&self, transaction_id: u64, layers: Layers) -> Self {
        Self { layers, changed_pages: self.changed_pages.copy_later_pages(transaction_id), ..*self }
    }

    fn begin_transaction(&mut self, page_count: u32) -> PageUpdate<'_, ChangedPage> {
        (self.transaction_id, self.page_count) = (self.transaction_id + 1, page_count);
        self.changed_pages.begin_update(self.transaction_id, page_count)
    }
}

fn create_zero_page(page_size: u32) -> Page {
    Page::new(vec![0; page_size as usize])
}

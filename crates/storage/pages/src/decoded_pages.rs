//! The memory cache of page images. It prefers the *structural* pages of large databases, which most requests need
//! before or after the leaf with their row. That leaf is then their only miss (`journal/page-waits.md`).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use flotilla_btree::BtreePage;
use flotilla_format::DatabaseId;

use crate::blocks::BLOCK_BYTES;
use crate::cache::{Cache, PackPosition, RESIZE_DIVISOR, create_cache};
use crate::{Page, Version};

/// The structural pages take up to this many quarters of the capacity. The others get what they leave.
const MAX_STRUCTURAL_QUARTERS: u64 = 3;

/// The layer is not part of it, so that a newer image replaces an older one.
pub(crate) type PageKey = (DatabaseId, u32);

#[derive(Clone)]
struct CachedPage {
    /// Of the layers as of which the page has this image: one, and the result of its merge. A hash is no
    /// identity, since tenants choose the bytes.
    positions: [PackPosition; 2],
    page: Page,
}

pub(crate) struct DecodedPages {
    structural_pages: Cache<PageKey, CachedPage>,
    other_pages: Cache<PageKey, CachedPage>,
    capacity_bytes: AtomicU64,
    /// The size of the structural pages that were inserted since the capacity was divided.
    inserted_bytes: AtomicU64,
}

/// A small database has none, since one round trip fetches all of it. The first pages are the roots of the tables.
pub(crate) fn is_structural_page(version: &Version, page_number: u32, page: &[u8]) -> bool {
    !version.is_small()
        && (page_number as usize * page.len() <= BLOCK_BYTES.max(page.len())
            || BtreePage::parse(page_number, page)
                .is_some_and(|page| !page.is_leaf() || !page.is_table()))
}

impl DecodedPages {
    pub fn new(capacity_bytes: u64) -> Self {
        let create_tier =
            || create_cache(capacity_bytes, 4096, |cached: &CachedPage| cached.page.len() as u64);
        let pages = Self {
            structural_pages: create_tier(),
            other_pages: create_tier(),
            capacity_bytes: 0.into(),
            inserted_bytes: 0.into(),
        };
        pages.set_capacity(capacity_bytes);
        pages
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.structural_pages.weight() + self.other_pages.weight()
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.capacity_bytes.store(capacity_bytes, Relaxed);
        self.inserted_bytes.store(0, Relaxed);
        self.structural_pages.set_capacity(capacity_bytes / 4 * MAX_STRUCTURAL_QUARTERS);
        let reserved_bytes = self.structural_pages.weight() + capacity_bytes / RESIZE_DIVISOR;
        self.other_pages.set_capacity(capacity_bytes.saturating_sub(reserved_bytes));
    }

    /// Returns the page as of the layer at `position`.
    pub fn get_page(&self, key: PageKey, position: PackPosition) -> Option<Page> {
        [&self.other_pages, &self.structural_pages].into_iter().find_map(|tier| {
            tier.get(&key)
                .filter(|cached| cached.positions.contains(&position))
                .map(|cached| cached.page)
        })
    }

    /// Returns whether page 1 of a large database is cached, as of any layer: that of a snapshot may not be published yet.
    pub fn has_first_page(&self, database_id: DatabaseId) -> bool {
        self.structural_pages.contains_key(&(database_id, 1))
    }

    pub fn insert_page(
        &self,
        key: PageKey,
        position: PackPosition,
        page: Page,
        is_structural: bool,
    ) {
        let (size, cached) = (page.len() as u64, CachedPage { positions: [position; 2], page });
        if !is_structural {
            return self.other_pages.insert(key, cached);
        }
        self.other_pages.remove(&key);
        self.structural_pages.insert(key, cached);
        let capacity_bytes = self.capacity_bytes.load(Relaxed);
        if self.inserted_bytes.fetch_add(size, Relaxed) + size >= capacity_bytes / RESIZE_DIVISOR {
            self.set_capacity(capacity_bytes);
        }
    }

    /// Caches a page that is not structural if an older image of it is cached, since reads have needed that.
    pub fn replace_page(&self, key: PageKey, position: PackPosition, page: Page) {
        self.structural_pages.remove(&key);
        drop(self.other_pages.replace(key, CachedPage { positions: [position; 2], page }, true));
    }

    /// Makes a structural page of the layer at `position` one of its merge's result too.
    pub fn record_merge(
        &self,
        key: PageKey,
        position: PackPosition,
        merged_position: PackPosition,
    ) {
        if let Some(CachedPage { positions, page }) = self.structural_pages.peek(&key)
            && positions.contains(&position)
        {
            let cached = CachedPage { positions: [position, merged_position], page };
            drop(self.structural_pages.replace(key, cached, true));
        }
    }
}

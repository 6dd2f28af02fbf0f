//! Fetches the siblings of a leaf that a write has missed, in the same round trip. SQLite reads them if the leaf
//! overflows or underflows (`journal/page-waits.md`).

use std::sync::Arc;

use flotilla_btree::BtreePage;
use flotilla_runtime::Pool;

use crate::{PageStore, ReadHistory, Version};

/// `NB` of SQLite's `btree.c`: a page is balanced with one sibling on each side, or two on one side.
const BALANCED_PAGE_COUNT: usize = 3;

impl PageStore {
    /// Returns the uncached pages that a balance of the missing page would read, if that is a table's page.
    pub fn list_missing_siblings(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
        history: &ReadHistory,
    ) -> Vec<u32> {
        let is_needed = history.scan.has_few_misses() && !self.store.is_takeover_window_full();
        let Some((parent, children, index)) =
            is_needed.then(|| self.find_parent(version, page_number, &history.scan)).flatten()
        else {
            return Vec::new();
        };
        // The small entries of an index rarely cause a balance.
        let is_table = (self.read_cached_page(version, parent)).is_some_and(|page| {
            BtreePage::parse(parent, &page).is_some_and(|page| page.is_table())
        });
        let start = index.saturating_sub(1).min(children.len().saturating_sub(BALANCED_PAGE_COUNT));
        let siblings = children.into_iter().skip(start).take(BALANCED_PAGE_COUNT);
        let is_missing = |sibling: &u32| {
            is_table
                && *sibling != page_number
                && self.read_cached_page(version, *sibling).is_none()
        };
        siblings.filter(is_missing).collect()
    }

    /// Starts to read `page_numbers` into the cache. Those in one block share its request.
    pub fn prefetch_pages(self: &Arc<Self>, version: &Version, page_numbers: &[u32]) {
        for &page_number in page_numbers {
            let (page_store, version) = (self.clone(), version.clone_without_changes());
            let prefetch =
                async move { drop(page_store.prefetch_page(&version, page_number).await) };
            self.store.get_runtime().spawn(Pool::Background, prefetch);
        }
    }
}

//! Reads ahead of a scan in the order of its B-tree. Updates and splits scatter the leaves and overflow pages of a
//! table over the file, so a scan that only follows the file takes a round trip for each (`journal/page-cache.md`).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::sync::{Arc, Weak};

use flotilla_btree::{BtreePage, read_u32};
use flotilla_runtime::Pool;
use futures::FutureExt;
use parking_lot::Mutex;

use crate::{Page, PageStore, ReadHistory, Version};

/// For the paths of the few cursors that a statement has.
const INTERIOR_PAGE_COUNT: usize = 8;
/// A point query or a small commit has fewer misses.
const MIN_MISS_COUNT: usize = 3;
/// For each leaf. A longer chain is usually consecutive, so the read-ahead of blocks covers it.
const MAX_OVERFLOW_PAGE_COUNT: usize = 16;
/// In leaves. Their blocks, and as many for overflow pages, fill half of the smallest memory for fetched blocks.
pub(crate) const MAX_WINDOW_SIZE: usize = 128;
const MIN_WINDOW_SIZE: usize = 4;
/// A transaction can have several scans.
const MAX_REQUESTED_COUNT: usize = 8 * MAX_WINDOW_SIZE;

/// The numbers of the pages that were read last. Most requests update it, so it has no lock.
#[derive(Default)]
pub(crate) struct PageRing {
    page_numbers: [AtomicU32; INTERIOR_PAGE_COUNT],
    insertion_count: AtomicUsize,
}

impl PageRing {
    fn insert_page(&self, page_number: u32) {
        if !self.list_pages().any(|number| number == page_number) {
            let count = self.insertion_count.fetch_add(1, Relaxed);
            self.page_numbers[count % INTERIOR_PAGE_COUNT].store(page_number, Relaxed);
        }
    }

    pub fn list_pages(&self) -> impl Iterator<Item = u32> {
        self.page_numbers.iter().map(|number| number.load(Relaxed))
    }
}

/// What one transaction has read of its B-trees.
#[derive(Default)]
pub(crate) struct ScanHistory {
    interior_pages: PageRing,
    has_overflow_read: AtomicBool,
    misses: Mutex<ScanMisses>,
}

#[derive(Default)]
struct ScanMisses {
    count: usize,
    /// For each interior page, the index of the child that was missed last and the size of its window.
    windows: BTreeMap<u32, (usize, usize)>,
    /// That of the last miss.
    window_size: usize,
    /// How much smaller than `MAX_WINDOW_SIZE` a window must be to stay in the cache, which other scans share.
    window_reduction: usize,
    /// Each with a reference that its fetch holds.
    requested_pages: BTreeMap<u32, Weak<()>>,
}

impl ScanMisses {
    /// Halves the window if the missing page has been fetched ahead, and evicted before its turn. The rest of that window
    /// is then requested again, and would otherwise take a round trip for each page.
    fn adapt_window(&mut self, page_number: u32) {
        let is_running = |fetch: &Weak<()>| fetch.strong_count() > 0;
        if self.requested_pages.get(&page_number).is_none_or(is_running) {
            self.window_reduction = self.window_reduction.saturating_sub(1);
            return;
        }
        self.window_reduction = MAX_WINDOW_SIZE - (self.window_size / 2).max(MIN_WINDOW_SIZE);
        self.requested_pages.retain(|_, fetch| is_running(fetch));
    }

    /// Returns the indexes of the children to fetch after child `index` of `child_count`, nearest first.
    fn record_miss(&mut self, parent: u32, index: usize, child_count: usize) -> Vec<usize> {
        // A scan enters a parent at one of its ends, with the window that it had in the previous one.
        let edge_index = if index < child_count / 2 { 0 } else { child_count };
        let (last_index, last_size) =
            self.windows.get(&parent).copied().unwrap_or((edge_index, self.window_size));
        // Some children after the last window may be cached.
        let is_sequential = last_index.abs_diff(index) <= 2 * last_size;
        self.window_size = if is_sequential {
            (4 * last_size).clamp(1, MAX_WINDOW_SIZE - self.window_reduction)
        } else {
            1
        };
        self.windows.insert(parent, (index, self.window_size));
        match index < last_index {
            true => (0..=index).rev().take(self.window_size).collect(),
            false => (index..child_count).take(self.window_size).collect(),
        }
    }
}

impl ScanHistory {
    pub fn has_few_misses(&self) -> bool {
        self.misses.lock().count < MIN_MISS_COUNT
    }

    pub fn record_page(&self, version: &Version, page_number: u32, page: &[u8]) {
        match BtreePage::parse(page_number, page) {
            Some(page) if page.is_leaf() => {}
            Some(page) => {
                self.interior_pages.insert_page(page_number);
                if let Some(layer) = version.layers.first().filter(|_| page.is_table()) {
                    layer.group.interior_pages.insert_page(page_number);
                }
            }
            None => self.has_overflow_read.store(true, Relaxed),
        }
    }
}

impl PageStore {
    /// Starts to fetch the siblings after the missing page, if the transaction has missed those before it.
    pub(crate) fn read_ahead_in_btree(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
        history: &ScanHistory,
    ) {
        let miss_count = {
            let mut misses = history.misses.lock();
            misses.count += 1;
            misses.count
        };
        if miss_count < MIN_MISS_COUNT || self.is_loaded_whole(&version.get_summary()) {
            return;
        }
        let Some((parent, siblings, index)) = self.find_parent(version, page_number, history)
        else {
            return;
        };
        let mut misses = history.misses.lock();
        misses.adapt_window(page_number);
        let indexes = misses.record_miss(parent, index, siblings.len());
        if misses.window_size == 1 {
            return;
        }
        self.scan_parents.insert(version.database_id, parent);
        if misses.requested_pages.len() > MAX_REQUESTED_COUNT {
            misses.requested_pages.clear();
        }
        let stored = version.clone_without_changes();
        let has_overflow = history.has_overflow_read.load(Relaxed);
        for sibling in indexes.into_iter().map(|index| siblings[index]) {
            if let Entry::Vacant(entry) = misses.requested_pages.entry(sibling) {
                let reference = Arc::new(());
                entry.insert(Arc::downgrade(&reference));
                let prefetch = self.clone().prefetch_leaf(stored.clone(), sibling, has_overflow);
                self.store
                    .get_runtime()
                    .spawn(Pool::Background, prefetch.map(|()| drop(reference)));
            }
        }
    }

    /// Returns the parent of a page if it is known and cached, its children, and the page's index among them.
    pub(crate) fn find_parent(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
        history: &ScanHistory,
    ) -> Option<(u32, Vec<u32>, usize)> {
        // SQLite may have the parent from an earlier transaction, such as that of the previous page of a result.
        let earlier_pages = version.layers.first()?.group.interior_pages.list_pages();
        let parents = history.interior_pages.list_pages().chain(earlier_pages);
        parents.chain(self.scan_parents.get(&version.database_id)).find_map(|parent| {
            let page = self.read_cached_page(version, parent)?;
            let children = BtreePage::parse(parent, &page)?.list_children()?;
            let index = children.iter().position(|child| *child == page_number)?;
            Some((parent, children, index))
        })
    }

    async fn prefetch_leaf(
        self: Arc<Self>,
        version: Version,
        page_number: u32,
        has_overflow: bool,
    ) {
        let _permit = self.scan_permits.acquire().await;
        let page = self.prefetch_page(&version, page_number).await.filter(|_| has_overflow);
        let leaf = page.as_ref().and_then(|page| BtreePage::parse(page_number, page));
        let payloads = leaf.into_iter().flat_map(BtreePage::list_payloads);
        let mut page_numbers =
            Vec::from_iter(payloads.filter_map(|payload| payload?.overflow_page));
        for index in 0..MAX_OVERFLOW_PAGE_COUNT {
            let Some(&page_number) = page_numbers.get(index) else { return };
            let page = self.prefetch_page(&version, page_number).await;
            page_numbers.extend(page.and_then(|page| read_u32(&page, 0)).filter(|next| *next != 0));
        }
    }

    /// A read of the page reports any error.
    pub(crate) async fn prefetch_page(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
    ) -> Option<Page> {
        self.read_page(version, page_number, &ReadHistory::default()).await.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicted_read_ahead_is_repeated_with_a_smaller_window() {
        let running_fetch = Arc::new(());
        let requested_pages = [(1, Arc::downgrade(&running_fetch)), (2, Weak::new())].into();
        let mut misses = ScanMisses { window_size: 64, requested_pages, ..ScanMisses::default() };
        misses.adapt_window(1);
        assert_eq!(misses.record_miss(7, 0, 300).len(), MAX_WINDOW_SIZE);
        misses.adapt_window(2);
        assert_eq!(misses.record_miss(7, 1, 300).len(), MAX_WINDOW_SIZE / 2);
        assert!(misses.requested_pages.keys().eq(&[1]));
    }

    #[test]
    fn only_a_scan_reads_ahead_and_it_keeps_its_window_in_the_next_parent() {
        let list_windows = |misses: [(u32, usize); 4]| {
            let mut state = ScanMisses::default();
            let windows = misses.map(|(parent, index)| state.record_miss(parent, index, 300));
            windows.map(|window| (window[0], window[window.len() - 1]))
        };
        let ascending = list_windows([(7, 280), (7, 281), (7, 286), (8, 2)]);
        assert_eq!(ascending, [(280, 280), (281, 284), (286, 299), (2, 65)]);
        let descending = list_windows([(7, 9), (7, 8), (7, 3), (8, 299)]);
        assert_eq!(descending, [(9, 9), (8, 5), (3, 0), (299, 236)]);
        let random = list_windows([(7, 9), (7, 200), (8, 40), (7, 90)]);
        assert_eq!(random, [(9, 9), (200, 200), (40, 40), (90, 90)]);
    }
}

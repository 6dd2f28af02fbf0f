//! The recent changes that snapshots have moved to layers, which do not record when a page has changed.

use std::collections::VecDeque;

/// An index has an entry of 16 bytes for one in this many pages of its database, within `ENTRY_COUNT_RANGE`.
const PAGES_PER_ENTRY: usize = 4;
const ENTRY_COUNT_RANGE: (usize, usize) = (256, 65_536);

pub(super) struct ChangeIndex {
    /// It has each page whose last change up to `last_transaction_id` is after this one, or a later change of it.
    first_transaction_id: u64,
    last_transaction_id: u64,
    /// Each transaction with a page that it changed, ascending.
    entries: VecDeque<(u64, u32)>,
}

impl ChangeIndex {
    pub fn new(transaction_id: u64) -> Self {
        Self {
            first_transaction_id: transaction_id,
            last_transaction_id: transaction_id,
            entries: VecDeque::new(),
        }
    }

    pub fn get_first_transaction_id(&self) -> u64 {
        self.first_transaction_id
    }

    /// `changes` has the last change of each page that has one after `previous_id`. The caller keeps those after
    /// `last_id`, and passes them again.
    pub fn add_changes(
        &mut self,
        previous_id: u64,
        last_id: u64,
        mut changes: Vec<(u64, u32)>,
        page_count: u32,
    ) {
        // A `Change::Replace` lists no pages.
        if previous_id != self.last_transaction_id {
            *self = Self::new(previous_id);
        }
        changes.retain(|(id, _)| *id <= last_id);
        changes.sort_unstable();
        self.entries.extend(changes);
        self.last_transaction_id = last_id;
        let max_count =
            (page_count as usize / PAGES_PER_ENTRY).clamp(ENTRY_COUNT_RANGE.0, ENTRY_COUNT_RANGE.1);
        let excess_count = self.entries.len().saturating_sub(max_count);
        if let Some((id, _)) = self.entries.drain(..excess_count).next_back() {
            self.first_transaction_id = id;
        }
        self.entries.shrink_to(max_count);
    }

    /// Returns the pages of the changes after `transaction_id` and up to `stored_id`, or `None` if some are unknown.
    pub fn list_pages(
        &self,
        transaction_id: u64,
        stored_id: u64,
    ) -> Option<impl ExactSizeIterator<Item = u32> + use<'_>> {
        let start = match transaction_id {
            id if id >= stored_id => self.entries.len(),
            id if id < self.first_transaction_id || stored_id != self.last_transaction_id => {
                return None;
            }
            id => self.entries.partition_point(|(entry_id, _)| *entry_id <= id),
        };
        Some(self.entries.range(start..).map(|(_, page_number)| *page_number))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_pages(index: &ChangeIndex, transaction_id: u64, stored_id: u64) -> Option<Vec<u32>> {
        index.list_pages(transaction_id, stored_id).map(Vec::from_iter)
    }

    #[test]
    fn changes_are_listed_only_while_none_is_missing() {
        let mut index = ChangeIndex::new(10);
        index.add_changes(10, 12, vec![(12, 1), (11, 7), (13, 9)], 100);
        index.add_changes(12, 13, vec![(13, 9)], 100);
        assert_eq!(list_pages(&index, 10, 13), Some(vec![7, 1, 9]));
        assert_eq!(list_pages(&index, 12, 13), Some(vec![9]));
        assert_eq!(list_pages(&index, 9, 13), None);

        // Transaction 14 has replaced the layers.
        assert_eq!(
            [list_pages(&index, 13, 14), list_pages(&index, 14, 14)],
            [None, Some(Vec::new())]
        );
        index.add_changes(14, 15, vec![(15, 2)], 100);
        assert_eq!([list_pages(&index, 13, 15), list_pages(&index, 14, 15)], [None, Some(vec![2])]);

        // The limit drops a part of transaction 16.
        let changes = (1..=256).map(|page_number| (16, page_number)).chain([(17, 300)]);
        index.add_changes(15, 17, changes.collect(), 300);
        assert_eq!(
            [list_pages(&index, 15, 17), list_pages(&index, 16, 17)],
            [None, Some(vec![300])]
        );
    }
}

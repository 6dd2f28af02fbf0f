//! The blocks that were fetched last, in memory. They serve reads until the disk has them, and stand in
//! for a disk that is slow or failing.
//!
//! Eviction is first in, first out. A scan-resistant policy would evict a new block before its first read.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::OnceCell;

use crate::cache::PackPosition;

/// Merges concurrent fetches of one block.
pub(crate) type SharedBlock = Arc<OnceCell<Bytes>>;

struct Entry {
    block: SharedBlock,
    /// The entry's key in `order`, once the block has arrived.
    arrival_number: Option<u64>,
}

pub(crate) struct RecentBlocks {
    capacity_bytes: u64,
    used_bytes: u64,
    entries: BTreeMap<PackPosition, Entry>,
    order: BTreeMap<u64, PackPosition>,
}

impl RecentBlocks {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, used_bytes: 0, entries: BTreeMap::new(), order: BTreeMap::new() }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn get(&self, position: PackPosition) -> Option<&Bytes> {
        self.entries.get(&position)?.block.get()
    }

    /// The caller fetches the block unless it has arrived, and then calls `end_fetch`.
    pub fn begin_fetch(&mut self, position: PackPosition) -> SharedBlock {
        let create_entry = || Entry { block: Arc::default(), arrival_number: None };
        self.entries.entry(position).or_insert_with(create_entry).block.clone()
    }

    /// Returns whether the block is new, which it is for one of its concurrent fetches.
    pub fn end_fetch(&mut self, position: PackPosition) -> bool {
        let entry = self.entries.get_mut(&position);
        let Some(entry) = entry.filter(|entry| entry.arrival_number.is_none()) else {
            return false;
        };
        let Some(bytes) = entry.block.get() else {
            self.entries.remove(&position);
            return false;
        };
        let arrival_number = self.order.last_key_value().map_or(0, |(number, _)| number + 1);
        entry.arrival_number = Some(arrival_number);
        self.used_bytes += bytes.len() as u64;
        self.order.insert(arrival_number, position);
        while self.used_bytes > self.capacity_bytes
            && let Some((_, &oldest)) = self.order.first_key_value()
        {
            self.remove(oldest);
        }
        true
    }

    pub fn remove(&mut self, position: PackPosition) {
        if let Some(Entry { block, arrival_number: Some(number) }) = self.entries.remove(&position)
        {
            self.order.remove(&number);
            self.used_bytes -= block.get().map_or(0, |bytes| bytes.len() as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use flotilla_format::PackId;

    use super::*;

    const PACK: PackId = PackId { epoch: 1, id: 1 };

    fn fetch_block(blocks: &mut RecentBlocks, offset: u32) -> bool {
        drop(blocks.begin_fetch((PACK, offset)).set(Bytes::from_static(&[0; 10])));
        blocks.end_fetch((PACK, offset))
    }

    #[test]
    fn evicts_the_oldest_block() {
        let mut blocks = RecentBlocks::new(25);
        assert_eq!(
            [0, 1, 1, 2].map(|offset| fetch_block(&mut blocks, offset)),
            [true, true, false, true]
        );
        assert_eq!(
            [0, 1, 2].map(|offset| blocks.get((PACK, offset)).is_some()),
            [false, true, true]
        );
        assert_eq!(blocks.get_used_bytes(), 20);
    }

    #[test]
    fn a_failed_fetch_leaves_no_entry() {
        let mut blocks = RecentBlocks::new(25);
        blocks.begin_fetch((PACK, 0));
        assert!(!blocks.end_fetch((PACK, 0)));
        assert!(blocks.entries.is_empty());
    }
}

//! The blocks that were fetched last, in memory. They serve reads until the disk has them, and stand in
//! for a disk that is slow or failing.
//!
//! Eviction is first in, first out. A scan-resistant policy would evict a new block before its first read.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::cache::PackPosition;

pub(crate) struct RecentBlocks {
    capacity_bytes: u64,
    used_bytes: u64,
    /// Each with its key in `order`.
    entries: BTreeMap<PackPosition, (Bytes, u64)>,
    order: BTreeMap<u64, PackPosition>,
}

impl RecentBlocks {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, used_bytes: 0, entries: BTreeMap::new(), order: BTreeMap::new() }
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn get(&self, position: PackPosition) -> Option<&Bytes> {
        Some(&self.entries.get(&position)?.0)
    }

    pub fn insert(&mut self, position: PackPosition, bytes: Bytes) {
        self.remove(position);
        let arrival_number = self.order.last_key_value().map_or(0, |(number, _)| number + 1);
        self.used_bytes += bytes.len() as u64;
        self.entries.insert(position, (bytes, arrival_number));
        self.order.insert(arrival_number, position);
        while self.used_bytes > self.capacity_bytes
            && let Some((_, &oldest)) = self.order.first_key_value()
        {
            self.remove(oldest);
        }
    }

    pub fn remove(&mut self, position: PackPosition) {
        if let Some((bytes, arrival_number)) = self.entries.remove(&position) {
            self.order.remove(&arrival_number);
            self.used_bytes -= bytes.len() as u64;
        }
    }
}

#[cfg(test)]
mod tests {
    use flotilla_format::Epoch;

    use flotilla_format::PackId;

    use super::*;

    const PACK: PackId = PackId { epoch: Epoch(1), id: 1 };

    #[test]
    fn evicts_the_oldest_block() {
        let mut blocks = RecentBlocks::new(25);
        for offset in [0, 1, 1, 2] {
            blocks.insert((PACK, offset), Bytes::from_static(&[0; 10]));
        }
        assert_eq!(
            [0, 1, 2].map(|offset| blocks.get((PACK, offset)).is_some()),
            [false, true, true]
        );
        assert_eq!(blocks.get_used_bytes(), 20);
    }
}

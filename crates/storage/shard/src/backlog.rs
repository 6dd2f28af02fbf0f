//! The charges of a shard's records that are in no snapshot.

use std::collections::VecDeque;

use flotilla_budget::Charge;
use flotilla_format::Sequence;

struct Entry {
    sequence: Sequence,
    /// The bytes of `_charge`, and of the pages that the record has added to its version.
    bytes: u64,
    _charge: Charge,
}

#[derive(Default)]
pub(crate) struct Backlog {
    entries: VecDeque<Entry>,
    bytes: u64,
}

impl Backlog {
    /// Returns the bytes that a snapshot would free, unless readers hold the pages.
    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add_record(&mut self, sequence: Sequence, charge: Charge, page_bytes: u64) {
        let bytes = charge.get_bytes() + page_bytes;
        self.bytes += bytes;
        self.entries.push_back(Entry { sequence, bytes, _charge: charge });
    }

    /// Returns the records up to `checkpoint`, so that the caller can drop them without its lock.
    pub fn remove_records(&mut self, checkpoint: Sequence) -> Self {
        let removed_count = self.entries.partition_point(|entry| entry.sequence <= checkpoint);
        let later_entries = self.entries.split_off(removed_count);
        let bytes = later_entries.iter().map(|entry| entry.bytes).sum();
        let mut removed = std::mem::replace(self, Self { entries: later_entries, bytes });
        removed.bytes -= bytes;
        removed
    }
}

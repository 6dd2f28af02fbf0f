//! Where the log's latest entries are in its slots, so that a shard's next owner reads no others.

use std::collections::VecDeque;

use flotilla_format::{BatchPart, BatchSummary, InheritedLog, LogEntry, Lsn, Sequence, ShardId};

use crate::Log;

struct Location {
    shard: ShardId,
    sequence: Sequence,
    /// In the first slot that was stored with the entry.
    part: Option<BatchPart>,
}

#[derive(Default)]
pub(crate) struct Locations {
    /// The entries up to this one are in segments, and their slots may be deleted.
    removed_lsn: Lsn,
    entries: VecDeque<Location>,
    /// The last LSN that was sent before the latest batch with new entries, and with that batch.
    sent_lsns: (Lsn, Lsn),
}

impl Locations {
    pub fn record_append(&mut self, entry: &LogEntry) {
        self.entries.push_back(Location {
            shard: entry.shard,
            sequence: entry.sequence,
            part: None,
        });
    }

    /// Call it once for each slot, in order. `last_lsn` is the highest in its batch.
    pub fn summarize_batch(&mut self, last_lsn: Lsn, durable_lsn: Lsn) -> BatchSummary {
        let first_index = self.sent_lsns.0.get_offset_from(self.removed_lsn).unwrap_or(0) as usize;
        if last_lsn > self.sent_lsns.1 {
            self.sent_lsns = (self.sent_lsns.1, last_lsn);
        }
        let last_lsn = self.sent_lsns.1;
        let entries = self.entries.range(first_index..(last_lsn - self.removed_lsn) as usize);
        let entries = entries.map(|entry| (entry.shard, entry.sequence)).collect();
        BatchSummary { durable_lsn, last_lsn, entries }
    }

    pub fn record_upload(&mut self, parts: &[(Lsn, BatchPart)]) {
        for (lsn, part) in parts.iter().filter(|(lsn, _)| *lsn > self.removed_lsn) {
            self.entries[(*lsn - self.removed_lsn - 1) as usize].part.get_or_insert(*part);
        }
    }

    pub fn remove_entries(&mut self, last_lsn: Lsn) {
        self.entries.drain(..(last_lsn - self.removed_lsn) as usize);
        self.removed_lsn = last_lsn;
    }
}

impl Log {
    /// Locates the durable records of `shard`. `appended_sequence` is the last
    /// record that the shard has appended or replayed.
    pub fn locate_records(&self, shard: ShardId, appended_sequence: Sequence) -> InheritedLog {
        let state = self.state.lock();
        let Locations { removed_lsn, entries, .. } = &state.locations;
        let durable_count = (state.batcher.get_durable_lsn() - *removed_lsn) as usize;
        let first_pending = entries.range(durable_count..).find(|entry| entry.shard == shard);
        let last_sequence = first_pending
            .map_or(appended_sequence, |entry| appended_sequence.min(entry.sequence - 1));
        let mut parts: Vec<_> = entries
            .range(..durable_count)
            .filter(|entry| entry.shard == shard && entry.sequence <= last_sequence)
            .filter_map(|entry| Some((entry.sequence, entry.part?)))
            .collect();
        drop(state);
        parts.dedup_by_key(|(_, part)| part.slot);
        InheritedLog { incarnation: self.incarnation, last_sequence, parts }
    }
}

//! The slots that hold the log's latest entries, so that a shard's next owner reads no others.

use std::collections::VecDeque;

use flotilla_format::{BatchSummary, InheritedLog, LogEntry, Lsn, Sequence, ShardId, Slot};
use serde::{Deserialize, Serialize};

use crate::Log;

/// The durable records of one shard in the log of a live incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogExtent {
    pub log: InheritedLog,
    /// Ascending. Each slot holds the records from its sequence number up to the next element's.
    /// Earlier records are in segments.
    pub slots: Vec<(Sequence, Slot)>,
}

impl From<InheritedLog> for LogExtent {
    fn from(log: InheritedLog) -> Self {
        Self { log, slots: Vec::new() }
    }
}

struct Location {
    shard: ShardId,
    sequence: Sequence,
    /// The first slot that was stored with the entry.
    slot: Option<Slot>,
}

#[derive(Default)]
pub(crate) struct Locations {
    /// The entries up to this one are in segments, and their slots may be deleted.
    removed_lsn: Lsn,
    entries: VecDeque<Location>,
    /// Above every stored slot.
    end_slot: Slot,
    /// The last LSN that was sent before the latest batch with new entries, and with that batch.
    sent_lsns: (Lsn, Lsn),
}

impl Locations {
    pub fn record_append(&mut self, entry: &LogEntry) {
        self.entries.push_back(Location {
            shard: entry.shard,
            sequence: entry.sequence,
            slot: None,
        });
    }

    /// Call it once for each slot, in order. `last_lsn` is the highest in its batch.
    pub fn summarize_batch(&mut self, last_lsn: Lsn, durable_lsn: Lsn) -> BatchSummary {
        let first_index = self.sent_lsns.0.saturating_sub(self.removed_lsn) as usize;
        if last_lsn > self.sent_lsns.1 {
            self.sent_lsns = (self.sent_lsns.1, last_lsn);
        }
        let last_lsn = self.sent_lsns.1;
        let entries = self.entries.range(first_index..(last_lsn - self.removed_lsn) as usize);
        let entries = entries.map(|entry| (entry.shard, entry.sequence)).collect();
        BatchSummary { durable_lsn, last_lsn, entries }
    }

    pub fn record_upload(&mut self, slot: Slot, lsns: &[Lsn]) {
        self.end_slot = self.end_slot.max(slot + 1);
        for index in lsns.iter().filter_map(|lsn| lsn.checked_sub(self.removed_lsn + 1)) {
            self.entries[index as usize].slot.get_or_insert(slot);
        }
    }

    pub fn remove_entries(&mut self, last_lsn: Lsn) {
        self.entries.drain(..(last_lsn - self.removed_lsn) as usize);
        self.removed_lsn = last_lsn;
    }
}

impl Log {
    /// Locates the durable records of `shard` after `known_sequence`. `appended_sequence` is the last
    /// record that the shard has appended or replayed.
    pub fn locate_records(
        &self,
        shard: ShardId,
        known_sequence: Sequence,
        appended_sequence: Sequence,
    ) -> LogExtent {
        let state = self.state.lock();
        let Locations { removed_lsn, entries, end_slot, .. } = &state.locations;
        let durable_count = (state.batcher.get_durable_lsn() - removed_lsn) as usize;
        let first_pending = entries.range(durable_count..).find(|entry| entry.shard == shard);
        let last_sequence = first_pending
            .map_or(appended_sequence, |entry| appended_sequence.min(entry.sequence - 1));
        let mut slots: Vec<_> = (entries.range(..durable_count).rev())
            .filter(|entry| entry.shard == shard && entry.sequence <= last_sequence)
            .take_while(|entry| entry.sequence > known_sequence)
            .filter_map(|entry| Some((entry.sequence, entry.slot?)))
            .collect();
        let log =
            InheritedLog { incarnation: self.incarnation, last_sequence, end_slot: *end_slot };
        drop(state);
        slots.reverse();
        slots.dedup_by_key(|(_, slot)| *slot);
        LogExtent { log, slots }
    }
}

//! Keeps the latest durable entries by shard, so that an archive gets them without the main bucket.

use std::collections::{BTreeMap, VecDeque};

use flotilla_format::{LogEntry, Lsn, Sequence, ShardId};

use crate::Log;

/// It is locked before `Log::state`.
#[derive(Default)]
pub(crate) struct ArchiveBuffer {
    entries: BTreeMap<ShardId, VecDeque<LogEntry>>,
    byte_count: u64,
    /// 0 without an archive.
    max_bytes: u64,
    /// The entries up to this one have been added, or dropped at the limit.
    last_lsn: Lsn,
}

fn count_bytes<'a>(entries: impl IntoIterator<Item = &'a LogEntry>) -> u64 {
    entries.into_iter().map(|entry| entry.get_size() as u64).sum()
}

impl ArchiveBuffer {
    /// Returns those of the consecutive `entries` up to `durable_lsn` that no earlier call has returned.
    pub fn select_new_entries(&mut self, entries: &[LogEntry], durable_lsn: Lsn) -> Vec<LogEntry> {
        let new_count = durable_lsn - std::mem::replace(&mut self.last_lsn, durable_lsn);
        match self.byte_count < self.max_bytes {
            true => entries[entries.len().saturating_sub(new_count as usize)..].to_vec(),
            false => Vec::new(),
        }
    }

    pub fn add_entries(&mut self, entries: Vec<LogEntry>) {
        for entry in entries {
            let byte_count = self.byte_count + entry.get_size() as u64;
            if byte_count <= self.max_bytes {
                self.byte_count = byte_count;
                self.entries.entry(entry.shard).or_default().push_back(entry);
            }
        }
    }
}

impl Log {
    /// Starts to buffer entries, or frees the buffer.
    pub fn set_has_archive(&self, has_archive: bool) {
        self.archive_buffer.lock().max_bytes =
            self.config.max_unsegmented_bytes * u64::from(has_archive);
        self.retain_buffered_shards(|_| has_archive);
    }

    /// Removes the durable entries of `shard` up to the first one after `sequence` that the buffer lacks, and returns
    /// those after `sequence`.
    pub fn take_buffered_entries(&self, shard: ShardId, mut sequence: Sequence) -> Vec<LogEntry> {
        let buffer = &mut *self.archive_buffer.lock();
        let state = self.state.lock();
        let new_entries =
            buffer.select_new_entries(&state.unsegmented, state.batcher.get_durable_lsn());
        drop(state);
        buffer.add_entries(new_entries);
        let (entries, mut taken_entries) = (buffer.entries.entry(shard).or_default(), Vec::new());
        while let Some(entry) = entries.pop_front_if(|entry| entry.sequence <= sequence + 1) {
            buffer.byte_count -= entry.get_size() as u64;
            if entry.sequence > sequence {
                sequence = entry.sequence;
                taken_entries.push(entry);
            }
        }
        entries.shrink_to_fit();
        taken_entries
    }

    /// Returns the first of the last consecutive entries of `shard` in the buffer.
    pub fn find_buffered_start(&self, shard: ShardId) -> Option<Sequence> {
        let buffer = self.archive_buffer.lock();
        let sequences = buffer.entries.get(&shard)?.iter().map(|entry| entry.sequence);
        sequences
            .rev()
            .reduce(|start, sequence| if sequence + 1 == start { sequence } else { start })
    }

    /// Frees the entries of the shards that have another owner.
    pub fn retain_buffered_shards(&self, is_owned: impl Fn(ShardId) -> bool) {
        let buffer = &mut *self.archive_buffer.lock();
        for (_, entries) in buffer.entries.extract_if(.., |shard, _| !is_owned(*shard)) {
            buffer.byte_count -= count_bytes(&entries);
        }
    }
}

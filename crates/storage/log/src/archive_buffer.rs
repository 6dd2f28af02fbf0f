//! Keeps the latest durable entries by shard, so that an archive gets them without the main bucket.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use flotilla_format::{BlobRef, LogEntry, Lsn, Payload, Sequence, ShardId};
use flotilla_runtime::mutation::{Mutation, is_mutated};

use crate::Log;

/// The entries of a shard that is being claimed, or has just stopped, survive so many `retain_buffered_shards`.
const MAX_UNOWNED_COUNT: u32 = 16;

/// It is locked before `Log::state`.
#[derive(Default)]
pub(crate) struct ArchiveBuffer {
    shards: BTreeMap<ShardId, ShardEntries>,
    /// The records of the blobs whose entries have not been added yet, by id.
    blobs: BTreeMap<u64, Bytes>,
    byte_count: u64,
    /// 0 without an archive.
    max_bytes: u64,
    /// The entries up to this one have been added, or dropped at the limit.
    last_lsn: Lsn,
}

#[derive(Default)]
struct ShardEntries {
    /// Ascending.
    entries: VecDeque<LogEntry>,
    unowned_count: u32,
    /// The last record in the archive. It is `None` while that is unknown, or too far behind for a successor.
    archived_sequence: Option<Sequence>,
}

fn count_bytes<'a>(entries: impl IntoIterator<Item = &'a LogEntry>) -> u64 {
    entries.into_iter().map(|entry| entry.get_size() as u64).sum()
}

impl ArchiveBuffer {
    /// Returns those of the consecutive `entries` up to `durable_lsn` that no earlier call has returned.
    pub fn select_new_entries(&mut self, entries: &[LogEntry], durable_lsn: Lsn) -> Vec<LogEntry> {
        let new_count = durable_lsn - std::mem::replace(&mut self.last_lsn, durable_lsn);
        match self.max_bytes {
            0 => Vec::new(),
            _ => entries[entries.len().saturating_sub(new_count as usize)..].to_vec(),
        }
    }

    pub fn add_entries(&mut self, entries: impl IntoIterator<Item = LogEntry>) {
        for mut entry in entries {
            if let Payload::Blob(blob) = entry.payload
                && let Some(bytes) = self.remove_blob(blob)
            {
                entry.payload = Payload::Inline(bytes);
            }
            let shard = self.shards.entry(entry.shard).or_default();
            let byte_count = self.byte_count + entry.get_size() as u64;
            if byte_count > self.max_bytes {
                shard.archived_sequence = None;
            } else if shard.entries.back().is_none_or(|last| last.sequence < entry.sequence) {
                (self.byte_count, shard.unowned_count) = (byte_count, 0);
                shard.entries.push_back(entry);
            }
        }
    }

    pub fn remove_blob(&mut self, blob: BlobRef) -> Option<Bytes> {
        self.blobs.remove(&blob.id).inspect(|bytes| self.byte_count -= bytes.len() as u64)
    }

    /// Returns whether a successor needs any of the records up to `last_sequences` for the archive.
    pub fn has_unarchived_record(&self, last_sequences: &BTreeMap<ShardId, Sequence>) -> bool {
        last_sequences.iter().any(|(id, last_sequence)| {
            let archived_sequence = self.shards.get(id).and_then(|shard| shard.archived_sequence);
            archived_sequence.is_some_and(|sequence| sequence < *last_sequence)
        })
    }

    pub fn list_archived_sequences(&self) -> BTreeMap<ShardId, Sequence> {
        self.shards.iter().filter_map(|(id, shard)| Some((*id, shard.archived_sequence?))).collect()
    }

    /// Lets the log drop the unarchived records of each shard, until its next chunk.
    pub fn clear_archived_sequences(&mut self) {
        self.shards.values_mut().for_each(|shard| shard.archived_sequence = None);
    }

    /// Blobs and inherited entries leave half of the buffer to the ordinary commits.
    fn get_spare_bytes(&self) -> u64 {
        (self.max_bytes / 2).saturating_sub(self.byte_count)
    }
}

impl Log {
    /// Starts to buffer entries, or frees the buffer.
    pub fn set_has_archive(&self, has_archive: bool) {
        let mut buffer = self.archive_buffer.lock();
        match has_archive {
            true => buffer.max_bytes = self.config.max_unsegmented_bytes,
            false => *buffer = ArchiveBuffer { last_lsn: buffer.last_lsn, ..Default::default() },
        }
    }

    /// Returns whether the archive cannot rely on the history for an earlier owner's records: there is none, or commits
    /// go on after the loss of the main bucket.
    fn passes_on_unarchived_records(&self, buffer: &ArchiveBuffer) -> bool {
        buffer.max_bytes > 0 && !(self.buckets.is_main_bucket() && self.has_history())
    }

    /// Returns what `buffer_inherited_entries` would accept now, or `None` if the archive needs no such entries.
    pub fn get_inherited_buffer_bytes(&self) -> Option<u64> {
        let buffer = self.archive_buffer.lock();
        self.passes_on_unarchived_records(&buffer).then(|| buffer.get_spare_bytes())
    }

    /// Keeps the record of a blob that is stored in the main bucket, until `remove_blob`.
    pub(crate) fn buffer_blob(&self, blob: BlobRef, record_bytes: &Bytes) {
        let (mut buffer, byte_count) = (self.archive_buffer.lock(), record_bytes.len() as u64);
        if !self.buckets.is_main_bucket()
            && byte_count <= buffer.get_spare_bytes()
            && buffer.blobs.insert(blob.id, record_bytes.clone()).is_none()
        {
            buffer.byte_count += byte_count;
        }
    }

    /// The log keeps the later records of `shard` where a successor reads them with its replay.
    pub fn set_archived_sequence(&self, shard: ShardId, sequence: Sequence) {
        let mut buffer = self.archive_buffer.lock();
        let is_needed = self.passes_on_unarchived_records(&buffer)
            && !is_mutated(Mutation::RetireUnarchivedRecords);
        buffer.shards.entry(shard).or_default().archived_sequence = is_needed.then_some(sequence);
    }

    pub fn get_archived_sequence(&self, shard: ShardId) -> Option<Sequence> {
        self.archive_buffer.lock().shards.get(&shard)?.archived_sequence
    }

    /// `entries` are the last durable ones of an earlier owner, which may not have archived them.
    pub fn buffer_inherited_entries(&self, entries: Vec<LogEntry>) {
        let mut buffer = self.archive_buffer.lock();
        if count_bytes(&entries) <= buffer.get_spare_bytes() {
            buffer.add_entries(entries);
        }
    }

    /// Removes the durable entries of `shard` up to `max_sequence`, or up to the first one after `sequence` that the
    /// buffer lacks, and returns those after `sequence`.
    pub fn take_buffered_entries(
        &self,
        shard: ShardId,
        mut sequence: Sequence,
        max_sequence: Sequence,
    ) -> Vec<LogEntry> {
        let buffer = &mut *self.archive_buffer.lock();
        let state = self.state.lock();
        let new_entries = match is_mutated(Mutation::ArchiveOnlySegments) {
            true => Vec::new(),
            false => buffer.select_new_entries(&state.unsegmented, state.batcher.get_durable_lsn()),
        };
        drop(state);
        buffer.add_entries(new_entries);
        let (entries, mut taken_entries) =
            (&mut buffer.shards.entry(shard).or_default().entries, Vec::new());
        while let Some(entry) =
            entries.pop_front_if(|entry| entry.sequence <= max_sequence.min(sequence + 1))
        {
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
        let sequences = buffer.shards.get(&shard)?.entries.iter().map(|entry| entry.sequence);
        sequences
            .rev()
            .reduce(|start, sequence| if sequence + 1 == start { sequence } else { start })
    }

    /// Frees the entries of the shards that have another owner. Call it periodically.
    pub fn retain_buffered_shards(&self, is_owned: impl Fn(ShardId) -> bool) {
        let buffer = &mut *self.archive_buffer.lock();
        let is_expired = |id: &ShardId, shard: &mut ShardEntries| {
            shard.unowned_count = if is_owned(*id) { 0 } else { shard.unowned_count + 1 };
            shard.unowned_count > MAX_UNOWNED_COUNT
        };
        for (_, shard) in buffer.shards.extract_if(.., is_expired) {
            buffer.byte_count -= count_bytes(&shard.entries);
        }
    }
}

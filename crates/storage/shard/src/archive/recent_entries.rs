//! The records that a claim keeps for the archive, which could otherwise get them only from the main bucket.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_format::{InheritedLog, LogEntry, LostRecords, Manifest, Payload, Sequence, ShardId};
use flotilla_log::{Log, LogReaders, get_max_record_bytes, read_record_bytes};
use futures::{StreamExt, TryStreamExt, stream};

use crate::ShardContext;

/// An archive normally has the records that are so much older than the last one.
const MAX_AGE_MS: u64 = 10_000;
/// After a stall of the archive, a claim waits at most this long for records that it does not replay.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_BLOBS: usize = 16;

#[derive(Default)]
pub(crate) struct RecentEntries {
    /// With their Unix times.
    entries: VecDeque<(u64, LogEntry)>,
    byte_count: usize,
    /// The archive reads the others from the main bucket.
    max_bytes: usize,
    /// As the previous owner has recorded it.
    archived_sequence: Option<Sequence>,
    /// The records up to this one are archived, read or given up. `None` until the first read.
    read_sequence: Option<Sequence>,
}

impl RecentEntries {
    /// Call it before each step of a replay, with the result of the previous one. It adds the unarchived records of
    /// `log` up to the checkpoint of `manifest`. Returns `None` if the archive can rely on the history.
    pub async fn read_unarchived(
        previous: Option<Self>,
        (context, readers): (&ShardContext, &LogReaders),
        (shard, manifest): (ShardId, &Manifest),
        log: Option<&InheritedLog>,
    ) -> Option<Self> {
        let max_bytes = context.log.get_inherited_buffer_bytes()? as usize;
        let mut recent = Self { max_bytes, ..previous.unwrap_or_default() };
        if let Some(log) = log.filter(|_| recent.read_sequence < Some(manifest.checkpoint)) {
            // A snapshot can pass records that are in no segment before the seal.
            let log = InheritedLog {
                last_sequence: manifest.checkpoint.min(log.last_sequence),
                ..log.clone()
            };
            let read = recent.read_checkpointed_entries(readers, shard, &log, &manifest.lost);
            let is_read =
                context.runtime.run_with_timeout(READ_TIMEOUT, read).await.flatten().is_some();
            let last_sequence = if is_read { log.last_sequence } else { manifest.checkpoint };
            recent.read_sequence = recent.read_sequence.max(Some(last_sequence));
        }
        Some(recent)
    }

    async fn read_checkpointed_entries(
        &mut self,
        readers: &LogReaders,
        shard: ShardId,
        log: &InheritedLog,
        lost: &LostRecords,
    ) -> Option<()> {
        let reader = readers.open_reader(log.incarnation);
        if self.read_sequence.is_none() {
            let record = reader.read_record().await.ok()?;
            self.archived_sequence = record.archived_sequences.get(&shard).copied();
            self.read_sequence = self.archived_sequence;
        }
        // The log lacks those that its owner had inherited, and has probably archived since its last node record.
        let (entries, _) = reader.read_entries(shard, self.read_sequence?, log, lost).await;
        if let Some(first) =
            entries.first().filter(|_| self.read_sequence == self.archived_sequence)
        {
            self.archived_sequence = Some(first.sequence - 1);
        }
        if entries.iter().map(get_max_record_bytes).sum::<u64>() > self.max_bytes as u64 {
            return None;
        }
        let reads = stream::iter(entries).map(|entry| async move {
            let bytes = read_record_bytes(&readers.store, &entry.payload).await;
            bytes.map(|bytes| LogEntry { payload: Payload::Inline(bytes), ..entry })
        });
        let entries: Vec<_> = reads.buffered(MAX_CONCURRENT_BLOBS).try_collect().await.ok()?;
        entries.into_iter().for_each(|entry| self.add_entry(0, entry));
        Some(())
    }

    pub fn add_entry(&mut self, time_ms: u64, entry: LogEntry) {
        self.byte_count += entry.get_size();
        self.entries.push_back((time_ms, entry));
        // One archived record stays, since an owner's first chunk repeats the last archived one.
        let archived_sequence = self.archived_sequence;
        let is_archived = |(entry_time_ms, entry): &(u64, LogEntry)| match archived_sequence {
            Some(sequence) => entry.sequence <= sequence,
            None => time_ms.saturating_sub(*entry_time_ms) > MAX_AGE_MS,
        };
        while (self.byte_count > self.max_bytes || self.entries.get(1).is_some_and(is_archived))
            && let Some((_, entry)) = self.entries.pop_front()
        {
            self.byte_count -= entry.get_size();
        }
    }

    pub fn move_to_buffer(&mut self, log: &Log, shard: ShardId) {
        self.archived_sequence.inspect(|sequence| log.set_archived_sequence(shard, *sequence));
        log.buffer_inherited_entries(self.entries.drain(..).map(|(_, entry)| entry).collect());
        self.byte_count = 0;
    }
}

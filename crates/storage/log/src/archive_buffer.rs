//! Keeps the entries of the latest segments by shard, so that an archive need not read them from the store.

use std::collections::BTreeMap;

use flotilla_format::{LogEntry, Lsn, ShardId};

use crate::Log;

#[derive(Default)]
pub(crate) struct ArchiveBuffer {
    entries: BTreeMap<ShardId, Vec<LogEntry>>,
    byte_count: u64,
    /// The entries up to this one have been added, or dropped at the limit.
    last_lsn: Lsn,
}

fn count_bytes(entries: &[LogEntry]) -> u64 {
    entries.iter().map(|entry| entry.get_size() as u64).sum()
}

impl Log {
    /// `entries` are durable, and end with `last_lsn`.
    pub(crate) fn buffer_for_archive(&self, entries: &[LogEntry], last_lsn: Lsn) {
        let (mut buffer, byte_count) = (self.archive_buffer.lock(), count_bytes(entries));
        buffer.last_lsn = last_lsn;
        if buffer.byte_count + byte_count <= self.config.max_unsegmented_bytes {
            buffer.byte_count += byte_count;
            entries.iter().for_each(|entry| {
                buffer.entries.entry(entry.shard).or_default().push(entry.clone())
            });
        }
    }

    pub async fn wait_until_buffered(&self, lsn: Lsn) {
        while self.archive_buffer.lock().last_lsn < lsn {
            self.runtime.sleep(self.config.segment_period / 4).await;
        }
    }

    /// They are ascending, and may have gaps.
    pub fn take_buffered_entries(&self, shard: ShardId) -> Vec<LogEntry> {
        let mut buffer = self.archive_buffer.lock();
        let entries = buffer.entries.remove(&shard).unwrap_or_default();
        buffer.byte_count -= count_bytes(&entries);
        entries
    }

    /// Frees the entries of the shards that have another owner.
    pub fn retain_buffered_shards(&self, is_owned: impl Fn(ShardId) -> bool) {
        let buffer = &mut *self.archive_buffer.lock();
        for (_, entries) in buffer.entries.extract_if(.., |shard, _| !is_owned(*shard)) {
            buffer.byte_count -= count_bytes(&entries);
        }
    }
}

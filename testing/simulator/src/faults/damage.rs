//! Damage to the stored objects that hold log records.

use bytes::Bytes;
use flotilla_format::{BatchSummary, StoredFormat};
use flotilla_store::ObjectEntry;

use crate::cluster::Cluster;
use crate::executor::random;
use crate::statistics::count_event;

/// An operator's copy of an object from before its damage.
pub struct Backup {
    key: String,
    bytes: Bytes,
}

impl Cluster {
    /// Damages a few batches, segments or blobs of one log that are not among `backups`, and adds them.
    pub fn damage_objects(&self, backups: &mut Vec<Backup>) {
        let directory = random::choose_item(&["log", "log", "segments", "segments", "blobs"]);
        let mut entries = self.store.list_objects(&format!("{directory}/"));
        entries.retain(|ObjectEntry { key, .. }| {
            (directory != "log" || self.read_summary(key).is_some())
                && backups.iter().all(|backup| backup.key != *key)
        });
        if entries.is_empty() {
            return;
        }
        // The end of a log has no later summary, and a single batch is usually repeated in the next.
        let prefix = get_prefix(&random::choose_item(&entries).key).to_owned();
        entries.retain(|entry| entry.key.starts_with(&prefix));
        if random::generate_bool(0.5) {
            entries.truncate(random::generate_integer(0..entries.len()) + 1);
        }
        for ObjectEntry { key, .. } in
            entries.into_iter().rev().take(random::generate_integer(1..5))
        {
            let bytes = self.store.get_object(&key).expect("it is listed").bytes;
            let mut damaged = bytes.to_vec();
            let kind = random::choose_item(&["flip", "truncate", "zero", "delete"]);
            match kind {
                "flip" => damaged[random::generate_integer(0..bytes.len())] ^= 1,
                "truncate" => damaged.truncate(random::generate_integer(0..bytes.len())),
                _ => damaged.fill(0),
            }
            let is_deleted = kind == "delete" && (directory != "log" || self.is_batch_proven(&key));
            tracing::info!("damaging {key}: {kind}, is_deleted={is_deleted}");
            count_event(&format!("damage.{directory}"));
            self.store.replace_object(&key, (!is_deleted).then(|| damaged.into()));
            backups.push(Backup { key, bytes });
        }
    }

    pub fn restore_object(&self, Backup { key, bytes }: Backup) {
        tracing::info!("restoring {key}");
        self.store.replace_object(&key, Some(bytes));
    }

    /// Returns whether a later batch shows the entries of batch `key` to be durable. Otherwise its
    /// deletion cannot be told from an upload that never happened.
    fn is_batch_proven(&self, key: &str) -> bool {
        let last_lsn = self.read_summary(key).expect("the batch is intact").last_lsn;
        let entries = self.store.list_objects(get_prefix(key));
        let mut summaries = entries.iter().filter_map(|entry| self.read_summary(&entry.key));
        summaries.any(|summary| summary.durable_lsn >= last_lsn)
    }

    fn read_summary(&self, key: &str) -> Option<BatchSummary> {
        Some(BatchSummary::decode_prefix(&self.store.get_object(key)?.bytes).ok()?.0)
    }
}

fn get_prefix(key: &str) -> &str {
    key.rsplit_once('/').map_or(key, |(prefix, _)| prefix)
}

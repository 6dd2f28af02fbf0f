//! Gives up the records that damaged objects held, so that their shards can be loaded again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flotilla_budget::WriteBudget;
use flotilla_format::keys::{HEARTBEAT_PREFIX, format_manifest_key, format_node_key, parse_key_id};
use flotilla_format::{
    DatabaseName, IncarnationId, InheritedLog, LogEntry, LostRecords, Manifest, NodeRecord,
    NodeStatus, Payload, Sequence, ShardId, StoredFormat,
};
use flotilla_log::{LogReaders, append_salvaged_entries, read_record_bytes, salvage_entries};
use flotilla_pages::{CacheConfig, NoCacheDevice, PageError, PageStore};
use flotilla_store::{ObjectError, PutCondition, Store, SwapOutcome, Versioned};
use serde::Serialize;

use crate::Replica;

/// Exceeds the number of records that a shard can have in one log.
const UNKNOWN_RECORD_COUNT: u64 = 1 << 40;

/// What a repair gives up in one shard.
#[derive(Debug, Serialize)]
pub struct ShardLoss {
    pub shard: ShardId,
    /// The error that keeps the shard from loading.
    pub cause: String,
    /// `None` if the end of the log is unreadable.
    pub lost_record_count: Option<u64>,
    /// The databases that lose changes for certain, since these depend on a lost record.
    pub dropped_changes: BTreeMap<DatabaseName, u64>,
    /// The databases whose last commit may be among the lost records, and the time of the last that remains.
    pub last_commit_times_ms: BTreeMap<DatabaseName, u64>,
}

/// A sealed log of which any shard may have lost its last records.
pub struct DamagedLog {
    pub key: String,
    /// Whether the batch is still unreadable. Otherwise it was restored, and nothing is lost.
    pub has_loss: bool,
    incarnation: IncarnationId,
    record: Versioned<NodeRecord>,
    entries: Vec<LogEntry>,
}

/// Use it on `Pool::Background`. It is safe beside running nodes, since it changes only the shards that
/// have no live owner.
pub struct Repairer {
    store: Store,
    page_store: Arc<PageStore>,
    readers: LogReaders,
    /// Otherwise it only reports.
    is_writing: bool,
    pub damaged_logs: Vec<DamagedLog>,
}

impl Repairer {
    /// Repairs the `damaged_logs` if `is_writing`.
    pub async fn open(store: Store, is_writing: bool) -> Result<Self, ObjectError> {
        let mut damaged_logs = Vec::new();
        for (incarnation, record) in list_sealed_logs(&store).await {
            let Some(slot) = record.value.damaged_slot else { continue };
            let (entries, has_loss) = salvage_entries(&store, incarnation, &record.value).await;
            if is_writing {
                append_salvaged_entries(&store, incarnation, &record, entries.clone()).await?;
            }
            let key = flotilla_format::keys::format_slot_key(incarnation, slot);
            damaged_logs.push(DamagedLog { key, has_loss, incarnation, record, entries });
        }
        let cache_config = CacheConfig { memory_bytes: 1 << 20, disk_bytes: 0 };
        let page_store = PageStore::new(store.clone(), Arc::new(NoCacheDevice), cache_config);
        let readers = LogReaders::new(store.clone());
        Ok(Self { store, page_store, readers, is_writing, damaged_logs })
    }

    /// Returns `None` if the shard can be loaded, or has an owner that is not sealed.
    pub async fn repair_shard(&self, shard: ShardId) -> Result<Option<ShardLoss>, PageError> {
        let key = format_manifest_key(shard);
        loop {
            let current = self.store.read_value::<Manifest>(&key).await?;
            let Some((repaired, loss)) = self.plan_repair(shard, current.clone()).await? else {
                return Ok(None);
            };
            // After a claim and a snapshot, objects are missing because they are no longer needed.
            let is_current = match self.is_writing {
                true => {
                    let outcome =
                        self.store.swap_value(&key, Some(&current.version), repaired).await?;
                    matches!(outcome, SwapOutcome::Stored(_))
                }
                false => self.store.read_value::<Manifest>(&key).await?.value == current.value,
            };
            if is_current {
                return Ok(Some(loss));
            }
        }
    }

    async fn plan_repair(
        &self,
        shard: ShardId,
        mut manifest: Versioned<Manifest>,
    ) -> Result<Option<(Manifest, ShardLoss)>, PageError> {
        let (mut cause, mut entries) = (None, Vec::new());
        if let Some(incarnation) = manifest.value.owner.take() {
            let reader = self.readers.open_reader(incarnation);
            let mut record = reader.read_record().await?;
            if record.status != NodeStatus::Sealed {
                return Ok(None);
            }
            if let Some(log) = self.damaged_logs.iter().find(|log| log.incarnation == incarnation) {
                entries.extend(log.entries.iter().filter(|entry| entry.shard == shard).cloned());
                record = Arc::new(NodeRecord { damaged_slot: None, ..log.record.value.clone() });
            }
            let last_sequence = match entries.last() {
                Some(entry) => entry.sequence,
                None => reader.find_last_sequence(record, shard).await.unwrap_or_else(|error| {
                    cause = Some(error.to_string());
                    manifest.value.get_last_sequence() + UNKNOWN_RECORD_COUNT
                }),
            };
            manifest.value.inherit_log(InheritedLog {
                incarnation,
                last_sequence,
                parts: Vec::new(),
            });
        }
        let (is_end_known, last_sequence) = (cause.is_none(), manifest.value.get_last_sequence());
        let (store, budget) = (self.store.clone(), WriteBudget::new(u64::MAX));
        let mut replica = Replica::new(shard, manifest, store, self.page_store.clone(), &budget);
        let (stored_entries, read_result) = replica.read_entries(&self.readers, None).await;
        let mut readable_entries = BTreeMap::new();
        let sequences = replica.get_sequence() + 1..=last_sequence;
        for entry in
            stored_entries.into_iter().chain(entries).filter(|e| sequences.contains(&e.sequence))
        {
            match read_record_bytes(&self.store, &entry.payload).await {
                Ok(bytes) => {
                    let payload = Payload::Inline(bytes);
                    readable_entries.insert(entry.sequence, LogEntry { payload, ..entry });
                }
                Err(error) => drop(cause.get_or_insert(error.to_string())),
            }
        }
        let ranges =
            find_gaps(replica.get_sequence(), readable_entries.keys().copied(), last_sequence);
        let manifest = &mut replica.manifest.value;
        let (Some(&(first_lost_sequence, _)), false) =
            (ranges.first(), ranges == manifest.lost.ranges)
        else {
            return Ok(None);
        };
        let lost_record_count = ranges.iter().map(|(first, last)| last - first + 1).sum();
        manifest.lost = LostRecords { ranges, last_sequence };
        let (version, epoch) = (manifest.version + 1, manifest.epoch + 1);
        let repaired = Manifest { version, epoch, writer: None, ..manifest.clone() };

        // A database whose commits continue after the last lost record has lost none.
        let last_lost_sequence =
            manifest.lost.ranges.last().map_or(first_lost_sequence, |range| range.1);
        let later_entries = readable_entries.split_off(&last_lost_sequence);
        replica.replay_entries(readable_entries.into_values().collect()).await?;
        let transaction_ids = list_transaction_ids(&replica);
        replica.replay_entries(later_entries.into_values().collect()).await?;
        let unchanged: BTreeSet<_> =
            list_transaction_ids(&replica).intersection(&transaction_ids).cloned().collect();
        let get_time =
            |name: &DatabaseName| replica.contents.databases[name].metadata.last_commit_at_ms;
        let loss = ShardLoss {
            shard,
            cause: cause.or(read_result.err().map(|error| error.to_string())).unwrap_or_default(),
            lost_record_count: is_end_known.then_some(lost_record_count),
            last_commit_times_ms: unchanged
                .iter()
                .map(|(name, _)| (name.clone(), get_time(name)))
                .collect(),
            dropped_changes: replica.dropped_changes.clone(),
        };
        Ok(Some((repaired, loss)))
    }

    /// Replaces a manifest that cannot be read by an empty one, which gives up all its databases.
    pub async fn reset_shard(&self, shard: ShardId) {
        let key = format_manifest_key(shard);
        let object = self.store.get(&key, None).await;
        if !self.is_writing || object.as_ref().is_some_and(|o| Manifest::decode(&o.bytes).is_ok()) {
            return;
        }
        // Above all earlier epochs and sequence numbers, so that no route and no record of them counts.
        let epoch = self.store.get_runtime().get_unix_time().as_millis() as u64;
        let manifest =
            Manifest { version: epoch, epoch, checkpoint: epoch << 16, ..Manifest::default() };
        let condition = object.map_or(PutCondition::Absent, |o| PutCondition::Matches(o.version));
        self.store.put_if(&key, manifest.encode(), condition).await;
    }

    /// Removes the segments without a readable index from the sealed logs, which can then be collected.
    /// Call it only after every shard has been repaired.
    pub async fn remove_unreadable_segments(&self) -> Result<(), ObjectError> {
        for (incarnation, record) in list_sealed_logs(&self.store).await {
            let (reader, mut segments) = (self.readers.open_reader(incarnation), Vec::new());
            for &segment in &record.value.segments {
                segments.extend(reader.read_index(segment).await.ok().map(|_| segment));
            }
            if self.is_writing && segments != record.value.segments {
                let pruned =
                    NodeRecord { version: record.value.version + 1, segments, ..record.value };
                self.store
                    .swap_value(&format_node_key(incarnation), Some(&record.version), pruned)
                    .await?;
            }
        }
        Ok(())
    }
}

/// Returns those that have not been collected.
async fn list_sealed_logs(store: &Store) -> Vec<(IncarnationId, Versioned<NodeRecord>)> {
    let mut logs = Vec::new();
    for entry in store.list(HEARTBEAT_PREFIX).await {
        if let Some(incarnation) = parse_key_id(&entry.key).map(IncarnationId)
            && let Ok(record) = store.read_value::<NodeRecord>(&format_node_key(incarnation)).await
            && record.value.status == NodeStatus::Sealed
        {
            logs.push((incarnation, record));
        }
    }
    logs
}

fn list_transaction_ids(replica: &Replica) -> BTreeSet<(DatabaseName, u64)> {
    let databases = replica.contents.databases.iter();
    databases.map(|(name, d)| (name.clone(), d.get_logged_version().transaction_id)).collect()
}

/// Returns the ranges after `checkpoint` up to `last_sequence` that the ascending `sequences` lack.
fn find_gaps(
    checkpoint: Sequence,
    sequences: impl Iterator<Item = Sequence>,
    last_sequence: Sequence,
) -> Vec<(Sequence, Sequence)> {
    let mut previous = checkpoint;
    let find_gap = |sequence| {
        let first = std::mem::replace(&mut previous, sequence) + 1;
        (first < sequence).then(|| (first, sequence - 1))
    };
    sequences.chain([last_sequence + 1]).filter_map(find_gap).collect()
}

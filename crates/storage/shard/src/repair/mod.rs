//! Makes a shard with damaged objects loadable again: from other copies of its records where there are
//! any, and otherwise by giving those records up.
//!
//! A repair is one compare-and-swap of the manifest of a shard without a live owner. It removes nothing from a
//! log, which other shards need too. `journal/damaged-objects.md` has the reasons.

mod loss;
mod revocation;

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_budget::WriteBudget;
use flotilla_format::keys::{format_manifest_key, format_slot_key};
use flotilla_format::{
    Epoch, FormatError, IncarnationId, InheritedLog, LogEntry, Manifest, NodeRecord, NodeStatus,
    Payload, Sequence, ShardId, StoredFormat, TokenRevocation,
};
use flotilla_log::{
    LogReaders, SalvagedLog, read_batch_part, read_record_bytes, salvage_log, seal_all_logs,
};
use flotilla_pages::{CacheConfig, NoCacheDevice, PageError, PageStore};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, PutCondition, PutOutcome, Store, Versioned, decode_object};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

pub use self::loss::ShardLoss;
use self::loss::{count_lost_records, describe_loss, find_lost_records};
pub(crate) use self::revocation::get_pending_revocation;
use crate::Replica;
use crate::watermark::{StoredWatermark, check_version};

/// Exceeds the number of records that a shard can have in one log.
const UNKNOWN_RECORD_COUNT: u64 = 1 << 40;
const MAX_CONCURRENT_READS: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum RepairError {
    #[error(transparent)]
    Object(#[from] ObjectError),
    #[error(transparent)]
    Page(#[from] PageError),
    #[error(
        "{cause}, but its earlier owner {owner} has records that are in no segment yet: run the command again"
    )]
    Unsegmented { cause: String, owner: IncarnationId },
    #[error("its manifest changed during the repair: run the command again")]
    Changed,
    #[error("a node that may be its owner cannot be fenced: {0}")]
    Unfenced(ObjectError),
}

/// A batch that hid the end of a log when that was sealed.
#[derive(Clone, Debug)]
pub struct DamagedBatch {
    pub key: String,
    pub is_restored: bool,
}

/// The planned replacement of one manifest.
pub struct ShardRepair {
    pub shard: ShardId,
    /// `None` if every record has an intact copy, or if `is_reset`.
    pub loss: Option<ShardLoss>,
    /// Whether the manifest is unreadable, so that all databases are given up.
    pub is_reset: bool,
    pub damaged_batch: Option<DamagedBatch>,
    /// Shows that the manifest is an outdated copy. The repair would make the latest one useless.
    pub outdated_error: Option<PageError>,
    manifest: Manifest,
    condition: PutCondition,
}

/// Use it on `Pool::Background`.
pub struct Repairer {
    store: Store,
    page_store: Arc<PageStore>,
    readers: LogReaders,
    salvaged_logs: Mutex<BTreeMap<IncarnationId, Arc<OnceCell<Arc<SalvagedLog>>>>>,
    /// The result of sealing all logs, which the resets share.
    fence: OnceCell<Result<(), ObjectError>>,
}

impl Repairer {
    pub fn new(store: Store) -> Self {
        let cache_config = CacheConfig { memory_bytes: 1 << 20, disk_bytes: 0 };
        let page_store = PageStore::new(store.clone(), Arc::new(NoCacheDevice), cache_config);
        let readers = LogReaders::new(store.clone());
        let (salvaged_logs, fence) = Default::default();
        Self { store, page_store, readers, salvaged_logs, fence }
    }

    /// Returns `None` if the shard can be loaded, or has an owner that is not sealed. It writes nothing.
    pub async fn plan_repair(&self, shard: ShardId) -> Result<Option<ShardRepair>, RepairError> {
        let key = format_manifest_key(shard);
        let mut current = self.store.read_value::<Manifest>(&key).await?;
        loop {
            let result = self.plan_replacement(shard, current.clone()).await;
            if matches!(result, Ok(None)) {
                return result;
            }
            // After a claim and a snapshot, objects are missing because they are no longer needed.
            let previous = std::mem::replace(&mut current, self.store.read_value(&key).await?);
            if previous.value == current.value {
                return result;
            }
        }
    }

    /// Returns `None` unless the manifest is missing or corrupt. It writes nothing.
    pub async fn plan_reset(&self, shard: ShardId) -> Option<ShardRepair> {
        let key = format_manifest_key(shard);
        let condition = match self.store.get(&key, None).await {
            None => PutCondition::Absent,
            Some(object) => match decode_object::<Manifest>(&key, &object.bytes) {
                Err(ObjectError::Unreadable(_, FormatError::Corrupt(_))) => {
                    PutCondition::Matches(object.version)
                }
                _ => return None,
            },
        };
        // Above all earlier epochs and sequence numbers, so that no route and no record of them counts.
        let epoch = self.store.get_runtime().get_unix_time().as_millis() as u64;
        let manifest = Manifest {
            version: epoch,
            epoch: Epoch(epoch),
            checkpoint: Sequence(epoch << 16),
            ..Manifest::default()
        };
        Some(ShardRepair {
            shard,
            loss: None,
            is_reset: true,
            damaged_batch: None,
            outdated_error: None,
            manifest,
            condition,
        })
    }

    /// Make all plans before the first call. Report `repair` first, since the write may take effect although
    /// this call never returns.
    pub async fn apply_repair(&self, repair: ShardRepair) -> Result<(), RepairError> {
        let ShardRepair { shard, mut manifest, condition, is_reset, .. } = repair;
        if is_reset {
            // Only the manifest named the owner. No later incarnation can claim the shard while it is damaged.
            let fence = self.fence.get_or_init(|| seal_all_logs(&self.store)).await;
            fence.clone().map_err(RepairError::Unfenced)?;
            // An earlier reset may have had a faster clock, or a repair may have followed it.
            let watermark = StoredWatermark::read_object(&self.store, shard).await.value;
            let max_sequence = watermark.last_sequence.saturating_add(UNKNOWN_RECORD_COUNT);
            manifest.version = manifest.version.max(watermark.version.saturating_add(1));
            manifest.epoch = manifest.epoch.max(watermark.epoch.saturating_add(1));
            manifest.checkpoint = manifest.checkpoint.max(max_sequence);
        }
        let key = format_manifest_key(shard);
        let is_applied = match self.store.put_if(&key, manifest.encode(), condition).await {
            PutOutcome::Stored(_) => true,
            // A node has claimed the reset shard, or else the manifest was restored.
            PutOutcome::Superseded(object) if is_reset => object
                .and_then(|object| Manifest::decode(&object.bytes).ok())
                .is_some_and(|current| current.epoch >= manifest.epoch),
            PutOutcome::Superseded(_) => self.plan_repair(shard).await?.is_none(),
        };
        is_applied.then_some(()).ok_or(RepairError::Changed)
    }

    async fn plan_replacement(
        &self,
        shard: ShardId,
        mut manifest: Versioned<Manifest>,
    ) -> Result<Option<ShardRepair>, RepairError> {
        let watermark = StoredWatermark::read_object(&self.store, shard).await.value;
        let version_error = check_version(shard, &manifest.value, watermark.version).err();
        // The later owner may be live, and its log is unknown.
        if let Some(error) =
            version_error.clone().filter(|_| watermark.epoch > manifest.value.epoch)
        {
            return Err(error.into());
        }
        let (mut end_error, mut damaged_batch) = (None, None);
        if let Some(incarnation) = manifest.value.owner.take() {
            let record = self.readers.open_reader(incarnation).read_record().await?;
            if record.status != NodeStatus::Sealed && !is_mutated(Mutation::RepairLiveShard) {
                return version_error.map_or(Ok(None), |error| Err(error.into()));
            }
            let end;
            (end, damaged_batch) = self.find_log_end(shard, incarnation, &record).await;
            let last_sequence = end.unwrap_or_else(|error| {
                end_error = Some(error.to_string());
                manifest.value.get_last_sequence() + UNKNOWN_RECORD_COUNT
            });
            manifest.value.inherit_log(InheritedLog {
                incarnation,
                // The log may have freed the records of the later snapshots.
                last_sequence: last_sequence.max(watermark.last_sequence),
                parts: Vec::new(),
            });
        }
        let is_end_known = end_error.is_none();
        let read_error = self.read_records(shard, &manifest, Vec::new()).await.1;
        let read_error = version_error.map(PageError::from).or(read_error);
        let cause = end_error.or(read_error.as_ref().map(ToString::to_string));
        if cause.is_none() && damaged_batch.is_none() {
            return Ok(None);
        }
        let outdated_error = read_error.filter(|error| {
            matches!(error, PageError::Object(ObjectError::Unreadable(key, _)) if *key == format_manifest_key(shard))
        });
        let (cause, mut copies) = (cause.unwrap_or_default(), Vec::new());
        let mut known_sequence = manifest.value.checkpoint;
        for log in &mut manifest.value.inherited {
            let reader = self.readers.open_reader(log.incarnation);
            let record = reader.read_record().await?;
            if record.status == NodeStatus::Sealed {
                let salvaged = self.get_salvaged_log(log.incarnation, &record).await;
                let parts = salvaged.parts.range((shard, known_sequence + 1)..);
                let parts = parts.take_while(|(key, _)| **key <= (shard, log.last_sequence));
                log.parts.extend(parts.map(|((_, sequence), part)| (*sequence, *part)));
            } else if reader
                .find_last_sequence(record, shard)
                .await
                .is_ok_and(|last| last < log.last_sequence)
            {
                // That owner or its sealer will write another copy of these records.
                return Err(RepairError::Unsegmented { cause, owner: log.incarnation });
            }
            copies.extend(self.retain_readable_parts(log, known_sequence).await);
            known_sequence = log.last_sequence;
        }

        let (entries, read_error) = self.read_records(shard, &manifest, copies).await;
        let lost = find_lost_records(&manifest.value, entries.keys().copied());
        let lost_count =
            count_lost_records(&lost).saturating_sub(count_lost_records(&manifest.value.lost));
        let version = manifest.value.version.max(watermark.version) + 1;
        let epoch = manifest.value.epoch + 1;
        manifest.value = Manifest { version, epoch, writer: None, lost, ..manifest.value };
        let mut loss = None;
        if lost_count > 0 {
            manifest.value.rollback_time_ms =
                self.store.get_runtime().get_unix_time().as_millis() as u64;
            // A revocation is final once a snapshot has it, so only the loss of a snapshot can undo one.
            if outdated_error.is_some() {
                manifest.value.token_revocation = TokenRevocation {
                    sequence: manifest.value.get_last_sequence(),
                    unix_time_ms: manifest.value.rollback_time_ms,
                };
            }
            let cause =
                read_error.filter(|_| is_end_known).map_or(cause, |error| error.to_string());
            let replica = self.create_replica(shard, &manifest);
            loss = Some(
                describe_loss(replica, entries, cause, is_end_known.then_some(lost_count)).await?,
            );
        }
        let (condition, manifest) = (PutCondition::Matches(manifest.version), manifest.value);
        Ok(Some(ShardRepair {
            shard,
            loss,
            is_reset: false,
            damaged_batch,
            outdated_error,
            manifest,
            condition,
        }))
    }

    /// Returns the last record of `shard` in the log of its sealed owner.
    async fn find_log_end(
        &self,
        shard: ShardId,
        owner: IncarnationId,
        record: &NodeRecord,
    ) -> (Result<Sequence, ObjectError>, Option<DamagedBatch>) {
        let (mut record, mut damaged_batch) = (record.clone(), None);
        if let Some(slot) = record.damaged_slot {
            let salvaged = self.get_salvaged_log(owner, &record).await;
            record.damaged_slot = salvaged.damaged_slot;
            let key = format_slot_key(owner, record.damaged_slot.unwrap_or(slot));
            damaged_batch = Some(DamagedBatch { key, is_restored: record.damaged_slot.is_none() });
            if let (None, Some(sequence)) =
                (record.damaged_slot, salvaged.last_sequences.get(&shard))
            {
                return (Ok(*sequence), damaged_batch);
            }
        }
        let reader = self.readers.open_reader(owner);
        (reader.find_last_sequence(record.into(), shard).await, damaged_batch)
    }

    async fn get_salvaged_log(
        &self,
        incarnation: IncarnationId,
        record: &NodeRecord,
    ) -> Arc<SalvagedLog> {
        let cell = self.salvaged_logs.lock().entry(incarnation).or_default().clone();
        let salvage = async || Arc::new(salvage_log(&self.store, incarnation, record).await);
        cell.get_or_init(salvage).await.clone()
    }

    /// Leaves `log` with one intact part for each record after `known_sequence` that has any, and
    /// returns those records.
    async fn retain_readable_parts(
        &self,
        log: &mut InheritedLog,
        known_sequence: Sequence,
    ) -> Vec<LogEntry> {
        log.parts.dedup_by_key(|(_, part)| *part);
        let (incarnation, sequences) = (log.incarnation, known_sequence + 1..=log.last_sequence);
        let mut reads = stream::iter(std::mem::take(&mut log.parts))
            .map(|(_, part)| async move {
                (part, read_batch_part(&self.store, incarnation, part).await.unwrap_or_default())
            })
            .buffered(MAX_CONCURRENT_READS);
        let mut copies = BTreeMap::new();
        while let Some((part, entries)) = reads.next().await {
            let entries = entries.into_iter().filter(|entry| sequences.contains(&entry.sequence));
            copies.extend(entries.map(|entry| (entry.sequence, (part, entry))));
        }
        log.parts.extend(copies.iter().map(|(sequence, (part, _))| (*sequence, *part)));
        log.parts.dedup_by_key(|(_, part)| *part);
        copies.into_values().map(|(_, entry)| entry).collect()
    }

    /// Returns the inherited records that a claim can read, and the first error. A claim stops at a
    /// missing record before it has read the parts after it, so those are passed as `copies`.
    async fn read_records(
        &self,
        shard: ShardId,
        manifest: &Versioned<Manifest>,
        mut copies: Vec<LogEntry>,
    ) -> (BTreeMap<Sequence, LogEntry>, Option<PageError>) {
        let (entries, result) =
            self.create_replica(shard, manifest).read_entries(&self.readers, None).await;
        copies.retain(|entry| manifest.value.lost.skip_from(entry.sequence) == entry.sequence);
        let mut records = BTreeMap::new();
        records.extend(copies.into_iter().chain(entries).map(|entry| (entry.sequence, entry)));
        let mut first_error = result.err();
        for (sequence, entry) in std::mem::take(&mut records) {
            match read_record_bytes(&self.store, &entry.payload).await.map(Payload::Inline) {
                Ok(payload) => drop(records.insert(sequence, LogEntry { payload, ..entry })),
                Err(error) => drop(first_error.get_or_insert(error.into())),
            }
        }
        (records, first_error)
    }

    fn create_replica(&self, shard: ShardId, manifest: &Versioned<Manifest>) -> Replica {
        let (store, budget) = (self.store.clone(), WriteBudget::new(u64::MAX));
        Replica::new(shard, manifest.clone(), store, self.page_store.clone(), &budget)
    }
}

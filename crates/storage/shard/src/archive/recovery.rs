//! Rebuilds a cluster from its archive in an empty prefix. It writes nothing to the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flotilla_format::archive::{
    ARCHIVE_PREFIX, ArchiveProgress, CLUSTER_KEYS, ChunkEnd, PROGRESS_PREFIX, RecoveryMarker,
    ShardProblems, ShardProgress, TIMELINE_KEY, Timeline,
};
use flotilla_format::keys::{
    CLUSTER_KEY, MANIFEST_PREFIX, NODE_PREFIX, format_manifest_key, format_pack_key,
};
use flotilla_format::{BackupPolicy, ClusterRecord, DatabaseName, PackId, ShardId, StoredFormat};
use flotilla_pages::{CacheConfig, NoCacheDevice, PageStore};
use flotilla_runtime::Pool;
use flotilla_store::{ObjectError, PutCondition, PutOutcome, Store, TrafficClass, decode_object};
use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::copies::LateCopyCache;
use super::expiry::read_backup_policy;
use super::packs::{PackDamage, read_pack};
use super::progress::read_reports;
use super::push_progress::CopyPushProgress;
use super::{RecoveredShard, list_packs};
use crate::watermark::create_condition;

const MAX_CONCURRENT_SHARDS: usize = 32;
/// Each has up to about 12 MiB.
const MAX_CONCURRENT_PACKS: usize = 64;
/// Packs that are further behind their chunks, as after the loss of the main bucket, no longer hold back the time up to
/// which a recovery is complete. It names the databases that lack one instead.
const MAX_PACK_DELAY_MS: u64 = 10_000;

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    Object(#[from] ObjectError),
    #[error("the archive has no usable object in bases/{0}/")]
    NoBase(ShardId),
    #[error("the time is before the start of the archive")]
    TooEarly { start_time_ms: u64 },
    #[error(
        "the state has become older than the cluster's --history-retention, and nodes have deleted parts of it: \
         recover a later one, after stopping them or raising the retention"
    )]
    Expired,
    #[error("the target is not empty")]
    TargetInUse,
    #[error("the target has the start of a recovery from another archive or for another time")]
    OtherRecovery,
}

#[derive(Debug, Default)]
pub struct RecoveryReport {
    /// Apart from `shard_problems`, the cluster has every change that was acknowledged before this Unix time.
    pub complete_time_ms: Option<u64>,
    /// The same for deletions, which a recovery omits while a fork may lack its packs.
    pub deletion_time_ms: Option<u64>,
    /// See `Recovery::problems`.
    pub problems: Vec<String>,
    pub shard_problems: BTreeMap<ShardId, ShardProblems>,
    /// See `ShardProblems::pending_databases`.
    pub pending_databases: BTreeSet<DatabaseName>,
}

/// An archive that is open for reading. Use it on `Pool::Background`.
pub struct Recovery {
    pub shard_count: u32,
    /// The `cluster` object.
    pub cluster_bytes: Bytes,
    /// The archive has every change that was acknowledged before this Unix time. `None` until each shard has reported.
    pub(super) pack_time_ms: Option<u64>,
    /// The same for the records alone, which may name packs that it lacks.
    pub chunk_time_ms: Option<u64>,
    /// The one of these two that the recovery promises.
    pub complete_time_ms: Option<u64>,
    pub(super) uses_chunk_time: bool,
    /// The missing and damaged objects that belong to no shard.
    pub problems: Vec<String>,
    /// Set it for a state that replicas will push to.
    pub copy_push_progress: OnceLock<CopyPushProgress>,
    timeline: Timeline,
    /// As of the start.
    pub(super) policy: BackupPolicy,
    pub(super) progress: ArchiveProgress,
    pub(super) late_copies: LateCopyCache,
    pub(super) time_ms: Option<u64>,
    pub(super) archive: Store,
    pub(super) page_store: Arc<PageStore>,
    pack_permits: Semaphore,
}

impl Recovery {
    /// Selects the state at the Unix time `time_ms`, or the latest one. With `is_final`, packs that are far behind
    /// their chunks count as missing, and otherwise as being copied.
    pub async fn open(
        archive: Store,
        time_ms: Option<u64>,
        is_final: bool,
    ) -> Result<Arc<Self>, RecoveryError> {
        let mut errors = Vec::new();
        let timeline = archive.read_value(TIMELINE_KEY).await.map(|timeline| timeline.value);
        let timeline @ Timeline { start_time_ms, .. } =
            timeline.map_err(|error| errors.push(error)).unwrap_or_default();
        if time_ms.is_some_and(|time_ms| time_ms < start_time_ms) {
            return Err(RecoveryError::TooEarly { start_time_ms });
        }
        let (shard_count, cluster_bytes) = read_cluster(&archive, &mut errors).await?;
        let (progress, report_errors) = read_reports(&archive).await;
        let find_min_time = |get_end: fn(&ShardProgress) -> ChunkEnd| {
            let ends = (0..shard_count).map(|shard| progress.0.get(&ShardId(shard)).map(get_end));
            ends.map(|end| end.unwrap_or_default().time_ms).min().filter(|time_ms| *time_ms > 0)
        };
        let pack_time_ms = find_min_time(|progress| progress.complete);
        let chunk_time_ms = find_min_time(|progress| progress.chunks.unwrap_or(progress.complete));
        let uses_chunk_time = match time_ms {
            Some(_) => time_ms > pack_time_ms,
            None => {
                is_final && chunk_time_ms > pack_time_ms.map(|time_ms| time_ms + MAX_PACK_DELAY_MS)
            }
        };
        let complete_time_ms = if uses_chunk_time { chunk_time_ms } else { pack_time_ms };
        let mut problems =
            Vec::from_iter(errors.iter().chain(&report_errors).map(ToString::to_string));
        if complete_time_ms.is_none() {
            problems.push(format!(
                "some shards are in no object of {PROGRESS_PREFIX}, so any change may be missing"
            ));
        }
        let cache_config = CacheConfig { memory_bytes: 64 << 20, disk_bytes: 0 };
        Ok(Arc::new(Self {
            shard_count,
            cluster_bytes,
            pack_time_ms,
            chunk_time_ms,
            complete_time_ms,
            uses_chunk_time,
            problems,
            copy_push_progress: OnceLock::new(),
            timeline,
            policy: read_backup_policy(&archive).await,
            progress,
            late_copies: vec![Default::default(); shard_count as usize],
            time_ms,
            page_store: PageStore::new(archive.clone(), Arc::new(NoCacheDevice), cache_config),
            archive,
            pack_permits: Semaphore::new(MAX_CONCURRENT_PACKS),
        }))
    }

    /// Makes `target` a cluster, or continues an attempt at that. It calls `record_progress` with a number of further
    /// shards and bytes. No node starts on `target` before the last write.
    pub async fn recover_cluster(
        self: &Arc<Self>,
        target: &Store,
        record_progress: impl Fn(u64, u64) + Clone + Send + Sync + 'static,
    ) -> Result<RecoveryReport, RecoveryError> {
        let marker = self.mark_target(target).await?;
        // The archive may have advanced since an interrupted attempt, and a fork and its source must be of one state.
        // So only the packs of that attempt stay.
        let keeps_manifests =
            self.time_ms.is_some() || target.get(CLUSTER_KEY, None).await.is_some();
        let complete_time_ms =
            if keeps_manifests { marker.complete_time_ms } else { self.complete_time_ms };
        let mut report = RecoveryReport {
            complete_time_ms,
            deletion_time_ms: complete_time_ms.min(self.pack_time_ms.or(complete_time_ms)),
            problems: self.problems.clone(),
            ..RecoveryReport::default()
        };
        let manifests = target.list(MANIFEST_PREFIX).await;
        let has_manifest = |shard: &ShardId| {
            manifests.binary_search_by(|entry| entry.key.cmp(&format_manifest_key(*shard))).is_ok()
        };
        let recoveries = stream::iter(0..self.shard_count).map(ShardId).map(|shard| {
            let is_recovered = keeps_manifests && has_manifest(&shard);
            let (recovery, target, record_progress) =
                (self.clone(), target.clone(), record_progress.clone());
            let task = async move {
                let result = match is_recovered {
                    true => read_problems(&target, shard).await.map(Option::unwrap_or_default),
                    false => recovery.recover_shard(shard, &target, record_progress.clone()).await,
                };
                record_progress(1, 0);
                match result {
                    Err(error @ RecoveryError::Expired) => Err(error),
                    Err(error @ RecoveryError::TooEarly { .. })
                        if recovery.is_before_shard_start(shard).await =>
                    {
                        Err(error)
                    }
                    result => Ok((shard, result)),
                }
            };
            self.archive
                .get_runtime()
                .run_until_dropped::<Result<_, RecoveryError>>(Pool::Background, task)
        });
        let (mut recoveries, mut errors) =
            (recoveries.buffer_unordered(MAX_CONCURRENT_SHARDS), Vec::new());
        while let Some((shard, result)) = recoveries.try_next().await? {
            let problems = result.unwrap_or_else(|error| {
                let problems = describe_lost_shard(shard, &error);
                errors.push(error);
                problems
            });
            report.pending_databases.extend(problems.pending_databases.iter().cloned());
            report
                .shard_problems
                .extend((!problems.causes.is_empty()).then_some((shard, problems)));
        }
        if errors.len() == self.shard_count as usize {
            return Err(errors.remove(0));
        }
        self.copy_retention(target).await;
        target.put_if(CLUSTER_KEY, self.cluster_bytes.clone(), PutCondition::Absent).await;
        Ok(report)
    }

    async fn mark_target(&self, target: &Store) -> Result<RecoveryMarker, RecoveryError> {
        let Self { timeline, time_ms, complete_time_ms, .. } = *self;
        let records = target.list(NODE_PREFIX).await;
        if records.iter().any(|entry| entry.key != RecoveryMarker::KEY)
            || records.is_empty() && !target.list(MANIFEST_PREFIX).await.is_empty()
            || target.get(&format!("{ARCHIVE_PREFIX}{TIMELINE_KEY}"), None).await.is_some()
        {
            return Err(RecoveryError::TargetInUse);
        }
        let marker = RecoveryMarker { timeline, time_ms, complete_time_ms };
        let marker =
            target.swap_value(RecoveryMarker::KEY, None, marker).await?.into_current().value;
        ((marker.timeline, marker.time_ms) == (timeline, time_ms))
            .then_some(marker)
            .ok_or(RecoveryError::OtherRecovery)
    }

    /// After an error, it writes no manifest of the shard, so that no node takes it for empty.
    async fn recover_shard(
        &self,
        shard: ShardId,
        target: &Store,
        record_progress: impl Fn(u64, u64),
    ) -> Result<ShardProblems, RecoveryError> {
        let (recovered, copied_packs, earlier_problems) = futures::join!(
            self.fold_shard(shard, target),
            list_packs(target, shard),
            read_problems(target, shard)
        );
        let (mut recovered, has_earlier_problems) =
            (recovered?, !matches!(earlier_problems, Ok(None)));
        // An earlier attempt may have copied a damaged pack.
        let mut intact_packs =
            BTreeSet::from_iter(copied_packs.into_keys().filter(|_| !has_earlier_problems));
        let damage = self
            .copy_packs(shard, &mut recovered, target, &mut intact_packs, &record_progress)
            .await;
        // The chunks after an earlier base have the pages of a snapshot's pack.
        if !damage.is_empty()
            && recovered.get_problems().is_incomplete()
            && let Ok(mut other) =
                self.fold_without_packs(shard, target, &damage.keys().copied().collect()).await
            && !other.get_problems().is_incomplete()
        {
            self.copy_packs(shard, &mut other, target, &mut intact_packs, &record_progress).await;
            other.add_causes(damage.values().map(|damage| damage.error.to_string()));
            if !other.get_problems().is_incomplete() {
                recovered = other;
            }
        }
        let problems = recovered.get_problems().clone();
        if !damage.is_empty() {
            self.check_horizon().await?;
        }
        if has_earlier_problems || problems != ShardProblems::default() {
            target
                .put_if(&ShardProblems::format_key(shard), problems.encode(), PutCondition::None)
                .await;
        }
        // With a condition, so that the write of an interrupted attempt cannot land later.
        let (key, bytes) = (format_manifest_key(shard), recovered.manifest.encode());
        let mut condition = PutCondition::Absent;
        while let PutOutcome::Superseded(object) =
            target.put_if(&key, bytes.clone(), condition).await
        {
            // A concurrent attempt has finished, and nodes may have started.
            if target.get(CLUSTER_KEY, None).await.is_some() {
                break;
            }
            condition = create_condition(object.as_ref());
        }
        Ok(problems)
    }

    /// Copies the archived packs of `recovered` that are not among `intact_packs`, and reports and returns their damage.
    async fn copy_packs(
        &self,
        shard: ShardId,
        recovered: &mut RecoveredShard,
        target: &Store,
        intact_packs: &mut BTreeSet<PackId>,
        record_progress: &impl Fn(u64, u64),
    ) -> BTreeMap<PackId, PackDamage> {
        let mut packs = recovered.list_archived_packs();
        packs.retain(|(id, _)| intact_packs.insert(*id));
        // No client shares the link, so these are the classes without a download window and without a pace.
        let (source, output) = (
            &self.archive.with_class(TrafficClass::Compaction),
            &target.with_class(TrafficClass::Recovery),
        );
        let copies = stream::iter(packs).map(|(id, size)| async move {
            let _permit = self.pack_permits.acquire().await;
            let (bytes, damage) = read_pack(source, shard, (id, size)).await;
            if damage.is_some() {
                let (key, problems) = (ShardProblems::format_key(shard), ShardProblems::default());
                output.put_if(&key, problems.encode(), PutCondition::Absent).await;
            }
            if let Some(bytes) = bytes {
                let byte_count = bytes.len() as u64;
                output.put(&format_pack_key(shard, id), bytes).await;
                record_progress(0, byte_count);
            }
            Some((id, damage?))
        });
        let damage: BTreeMap<_, _> =
            copies.buffer_unordered(MAX_CONCURRENT_PACKS).filter_map(ready).collect().await;
        intact_packs.retain(|id| !damage.contains_key(id));
        recovered.report_damage(&damage).await;
        damage
    }
}

/// Returns the shard count and the bytes of the first intact copy, and adds the errors of the others to `errors`.
async fn read_cluster(
    archive: &Store,
    errors: &mut Vec<ObjectError>,
) -> Result<(u32, Bytes), ObjectError> {
    let mut first_error = None;
    for key in CLUSTER_KEYS {
        let object =
            archive.get(key, None).await.ok_or_else(|| ObjectError::Missing(key.to_owned()));
        let result = object.and_then(|object| {
            Ok((decode_object::<ClusterRecord>(key, &object.bytes)?.shard_count, object.bytes))
        });
        match result {
            Ok(cluster) => {
                errors.extend(first_error);
                return Ok(cluster);
            }
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    Err(first_error.expect("`CLUSTER_KEYS` is not empty"))
}

/// Returns what an earlier attempt has stored.
async fn read_problems(
    target: &Store,
    shard: ShardId,
) -> Result<Option<ShardProblems>, RecoveryError> {
    match target.read_value(&ShardProblems::format_key(shard)).await {
        Err(ObjectError::Missing(_)) => Ok(None),
        result => Ok(Some(result?.value)),
    }
}

fn describe_lost_shard(shard: ShardId, error: &RecoveryError) -> ShardProblems {
    let error = match error {
        RecoveryError::TooEarly { .. } => {
            format!("{} from before the time", RecoveryError::NoBase(shard))
        }
        error => error.to_string(),
    };
    let cause = format!(
        "{error}; its databases are not restored, and are unavailable until `flotilla repair --yes --reset-shard {shard}` gives them up"
    );
    ShardProblems { has_gap: true, causes: [cause].into(), ..ShardProblems::default() }
}

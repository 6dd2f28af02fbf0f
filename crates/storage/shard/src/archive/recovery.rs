//! Rebuilds a cluster from its archive in an empty prefix. It writes nothing to the archive.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::archive::{
    ARCHIVE_PREFIX, ArchiveProgress, PROGRESS_PREFIX, RecoveryMarker, TIMELINE_KEY, Timeline,
};
use flotilla_format::keys::{CLUSTER_KEY, MANIFEST_PREFIX, NODE_PREFIX, format_manifest_key};
use flotilla_format::{ClusterRecord, ShardId};
use flotilla_pages::{CacheConfig, NoCacheDevice, PageError, PageStore};
use flotilla_runtime::Pool;
use flotilla_store::{ObjectError, PutCondition, Store, TrafficClass, decode_object};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::{RecoveredShard, copy_pack, list_packs};

const MAX_CONCURRENT_SHARDS: usize = 32;
/// Each has up to about 12 MiB.
const MAX_CONCURRENT_PACKS: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    Page(#[from] PageError),
    #[error("the archive has no base of shard {0} yet")]
    NoBase(ShardId),
    #[error("the time is before the start of the archive")]
    TooEarly { start_time_ms: u64 },
    #[error("the target is not empty")]
    TargetInUse,
    #[error("the target has the start of a recovery from another archive or for another time")]
    OtherRecovery,
}

impl From<ObjectError> for RecoveryError {
    fn from(error: ObjectError) -> Self {
        Self::Page(error.into())
    }
}

#[derive(Default)]
pub struct RecoveryReport {
    /// The cluster has every revocation and deletion that was acknowledged before this Unix time.
    pub complete_time_ms: Option<u64>,
    /// The shards of this attempt that have a state from before the requested time.
    pub shards_with_gaps: Vec<ShardId>,
}

/// An archive that is open for reading. Use it on `Pool::Background`.
pub struct Recovery {
    pub shard_count: u32,
    /// The `cluster` object.
    pub cluster_bytes: Bytes,
    /// The archive has every change that was acknowledged before this Unix time. `None` until each shard has reported.
    pub complete_time_ms: Option<u64>,
    timeline: Timeline,
    pub(super) time_ms: Option<u64>,
    pub(super) archive: Store,
    pub(super) page_store: Arc<PageStore>,
    pack_permits: Semaphore,
}

impl Recovery {
    /// Selects the state at the Unix time `time_ms`, or the latest one.
    pub async fn open(archive: Store, time_ms: Option<u64>) -> Result<Arc<Self>, RecoveryError> {
        let timeline @ Timeline { start_time_ms, .. } =
            archive.read_value(TIMELINE_KEY).await?.value;
        if time_ms.is_some_and(|time_ms| time_ms < start_time_ms) {
            return Err(RecoveryError::TooEarly { start_time_ms });
        }
        let cluster = archive
            .get(CLUSTER_KEY, None)
            .await
            .ok_or_else(|| ObjectError::Missing(CLUSTER_KEY.to_owned()))?;
        let shard_count = decode_object::<ClusterRecord>(CLUSTER_KEY, &cluster.bytes)?.shard_count;
        let mut times = BTreeMap::<ShardId, u64>::new();
        let reads = stream::iter(archive.list(PROGRESS_PREFIX).await).map(|entry| {
            let archive = archive.clone();
            async move { archive.read_value::<ArchiveProgress>(&entry.key).await }
        });
        // An unreadable report only makes the time earlier.
        for report in
            reads.buffered(MAX_CONCURRENT_SHARDS).collect::<Vec<_>>().await.into_iter().flatten()
        {
            for (shard, time_ms) in report.value.0 {
                let latest_ms = times.entry(shard).or_default();
                *latest_ms = time_ms.max(*latest_ms);
            }
        }
        let shard_times = (0..shard_count)
            .map(|shard| times.get(&ShardId(shard)).copied().filter(|time_ms| *time_ms > 0));
        let cache_config = CacheConfig { memory_bytes: 64 << 20, disk_bytes: 0 };
        Ok(Arc::new(Self {
            shard_count,
            cluster_bytes: cluster.bytes,
            complete_time_ms: shard_times.min().flatten(),
            timeline,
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
        let complete_time_ms = self.mark_target(target).await?.complete_time_ms;
        let mut report = RecoveryReport { complete_time_ms, ..RecoveryReport::default() };
        let manifests = target.list(MANIFEST_PREFIX).await;
        let has_manifest = |shard: &ShardId| {
            manifests.binary_search_by(|entry| entry.key.cmp(&format_manifest_key(*shard))).is_ok()
        };
        let recoveries = stream::iter(0..self.shard_count).map(ShardId).map(|shard| {
            let is_recovered = has_manifest(&shard);
            let (recovery, target, record_progress) =
                (self.clone(), target.clone(), record_progress.clone());
            let task = async move {
                let has_gap = match is_recovered {
                    true => recovery.replay_shard(shard).await.map(|(.., has_gap)| has_gap)?,
                    false => {
                        recovery.recover_shard(shard, &target, record_progress.clone()).await?
                    }
                };
                record_progress(1, 0);
                Ok((shard, has_gap))
            };
            self.archive
                .get_runtime()
                .run_until_dropped::<Result<_, RecoveryError>>(Pool::Background, task)
        });
        let mut recoveries = recoveries.buffer_unordered(MAX_CONCURRENT_SHARDS);
        while let Some((shard, has_gap)) = recoveries.try_next().await? {
            report.shards_with_gaps.extend(has_gap.then_some(shard));
        }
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

    /// Returns whether the shard has a gap.
    async fn recover_shard(
        &self,
        shard: ShardId,
        target: &Store,
        record_progress: impl Fn(u64, u64),
    ) -> Result<bool, RecoveryError> {
        let (recovered, copied_packs) =
            futures::join!(self.fold_shard(shard, target), list_packs(target, shard));
        let RecoveredShard { manifest, mut archived_packs, has_gap } = recovered?;
        archived_packs.retain(|(id, _)| !copied_packs.contains_key(id));
        // No client shares the link, so these are the classes without a download window and without a pace.
        let (source, output) = (
            &self.archive.with_class(TrafficClass::Compaction),
            &target.with_class(TrafficClass::Recovery),
        );
        let record_progress = &record_progress;
        stream::iter(archived_packs.into_iter().map(Ok))
            .try_for_each_concurrent(MAX_CONCURRENT_PACKS, |pack| async move {
                let _permit = self.pack_permits.acquire().await;
                copy_pack(source, output, shard, pack)
                    .await
                    .map(|byte_count| record_progress(0, byte_count))
            })
            .await?;
        target.swap_value(&format_manifest_key(shard), None, manifest).await?;
        Ok(has_gap)
    }
}

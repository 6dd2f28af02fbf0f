//! Copies each shard's records and snapshots to a second store, from which a cluster can be rebuilt. No commit waits
//! for any of it. `journal/archive.md` has the reasons.

mod bases;
mod chunks;
mod expiry;
mod folding;
mod progress;
mod recovery;
mod replay;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_format::archive::{
    BaseKey, ChunkEnd, ChunkKey, PROGRESS_PREFIX, TIMELINE_KEY, Timeline,
};
use flotilla_format::keys::{CLUSTER_KEY, format_pack_key, format_pack_prefix, parse_pack_key};
use flotilla_format::{ClusterRecord, Epoch, PackId, Sequence, ShardId, StoredFormat};
use flotilla_runtime::Pool;
use flotilla_store::{ObjectError, PutCondition, Store};
use futures::future::{join, join3};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use xxhash_rust::xxh3::xxh3_64;

pub use self::folding::RecoveredShard;
use self::progress::Refills;
pub use self::recovery::{Recovery, RecoveryError, RecoveryReport};
use crate::{OwnedShards, Shard, ShardContext};

/// A shard with new records writes a chunk once in this many segment periods.
const PERIODS_PER_CHUNK: u32 = 4;
const MAX_CONCURRENT_CHUNKS: usize = 32;
const MAX_CONCURRENT_BASES: usize = 16;
/// The limit on the chunks in flight, and the same for packs.
const BUFFER_BYTES: u32 = 32 << 20;
/// How often the `cluster` object, which changes with the secrets, is copied.
const CHUNKS_PER_CLUSTER_COPY: u32 = 15;

#[derive(Debug, thiserror::Error)]
pub enum TimelineError {
    #[error(transparent)]
    Object(#[from] ObjectError),
    #[error("it is the archive of another cluster; a recovered cluster needs a new one")]
    OtherCluster,
}

/// Makes an empty `archive` that of the cluster in `store`. Call it on `Pool::Background`.
pub async fn check_timeline(store: &Store, archive: &Store) -> Result<(), TimelineError> {
    let read_or_create =
        async |store: &Store, timeline: Timeline| match store.read_value(TIMELINE_KEY).await {
            Err(ObjectError::Missing(_)) => {
                Ok(store.swap_value(TIMELINE_KEY, None, timeline).await?.into_current().value)
            }
            result => result.map(|stored| stored.value),
        };
    let runtime = store.get_runtime();
    let (id, start_time_ms) =
        (runtime.generate_random_u64(), runtime.get_unix_time().as_millis() as u64);
    let timeline = read_or_create(store, Timeline { id, start_time_ms }).await?;
    (read_or_create(archive, timeline).await? == timeline)
        .then_some(())
        .ok_or(TimelineError::OtherCluster)
}

/// Archives the shards of one incarnation.
pub struct Archiver {
    context: Arc<ShardContext>,
    store: Store,
    shards: Arc<OwnedShards>,
    period: Duration,
    archives: Mutex<BTreeMap<(ShardId, Epoch), Arc<ShardArchive>>>,
    refills: Mutex<Refills>,
    chunk_permits: Semaphore,
    base_permits: Semaphore,
    chunk_buffer: Semaphore,
    pack_buffer: Semaphore,
}

/// What the two tasks of one shard share. Its records do not wait for the copies of its packs.
#[derive(Default)]
struct ShardArchive {
    chunk_progress: Mutex<ChunkProgress>,
    /// The time of `ChunkProgress::end` once its packs and a base have followed, or 0.
    complete_time_ms: AtomicU64,
}

#[derive(Default)]
struct ChunkProgress {
    end: ChunkEnd,
    /// `end` before the first gap that no base has followed.
    end_before_gap: Option<ChunkEnd>,
    /// Those that chunks name and that wait for their copy, with their sizes.
    packs: Vec<(PackId, u64)>,
    /// The `Refills::count` that the chunks up to `end` have seen.
    refill_count: u64,
}

impl Archiver {
    /// `store` is the archive. `node_name` is the same for all incarnations of a node.
    pub fn start(
        context: Arc<ShardContext>,
        shards: Arc<OwnedShards>,
        store: Store,
        segment_period: Duration,
        node_name: &str,
    ) -> Arc<Self> {
        let archiver = Arc::new(Self {
            context,
            store,
            shards,
            period: segment_period * PERIODS_PER_CHUNK,
            archives: Mutex::default(),
            refills: Mutex::default(),
            chunk_permits: Semaphore::new(MAX_CONCURRENT_CHUNKS),
            base_permits: Semaphore::new(MAX_CONCURRENT_BASES),
            chunk_buffer: Semaphore::new(BUFFER_BYTES as usize),
            pack_buffer: Semaphore::new(BUFFER_BYTES as usize),
        });
        let progress_key = format!("{PROGRESS_PREFIX}{:016x}", xxh3_64(node_name.as_bytes()));
        archiver
            .context
            .runtime
            .spawn(Pool::Background, archiver.clone().run_archive(progress_key));
        archiver
    }

    /// Returns how long ago the archive was complete for all shards of this node. A shard counts from its claim.
    pub fn get_lag(&self) -> Duration {
        let (now_ms, shards) = (self.context.get_unix_time_ms(), self.shards.get_all());
        let archives = self.archives.lock();
        let get_shard_lag = |shard: &Arc<Shard>| {
            let archive = archives.get(&(shard.id, shard.epoch));
            let time_ms = archive.map_or(0, |archive| self.get_complete_time_ms(archive));
            Duration::from_millis(now_ms.saturating_sub(time_ms))
                .min(self.context.runtime.get_elapsed_time(shard.claim_time))
        };
        shards.iter().map(get_shard_lag).max().unwrap_or_default()
    }

    /// Returns 0 until the shard has been copied, also after a loss of objects.
    fn get_complete_time_ms(&self, archive: &ShardArchive) -> u64 {
        let time_ms = archive.complete_time_ms.load(Relaxed);
        if time_ms > self.refills.lock().loss_time_ms { time_ms } else { 0 }
    }

    async fn wait_for_timeline(&self) {
        while let Err(error) = check_timeline(&self.context.store, &self.store).await {
            tracing::error!(%error, "cannot use the archive");
            self.context.runtime.sleep(self.context.config.snapshot_period).await;
        }
    }

    async fn run_archive(self: Arc<Self>, progress_key: String) {
        self.wait_for_timeline().await;
        let copy_periodically = async {
            loop {
                self.copy_cluster_object().await;
                self.context.runtime.sleep(self.period * CHUNKS_PER_CLUSTER_COPY).await;
            }
        };
        join3(self.start_shard_tasks(), self.write_progress(&progress_key), copy_periodically)
            .await;
    }

    async fn start_shard_tasks(self: &Arc<Self>) {
        loop {
            let shards = self.shards.get_all();
            let is_owned = |id: ShardId| shards.binary_search_by_key(&id, |shard| shard.id).is_ok();
            self.context.log.retain_buffered_shards(is_owned);
            {
                let mut archives = self.archives.lock();
                let mut previous_archives = std::mem::take(&mut *archives);
                for shard in shards {
                    let key = (shard.id, shard.epoch);
                    archives.insert(
                        key,
                        previous_archives.remove(&key).unwrap_or_else(|| self.start_shard(shard)),
                    );
                }
            }
            self.context.runtime.sleep(self.period / PERIODS_PER_CHUNK).await;
        }
    }

    fn start_shard(self: &Arc<Self>, shard: Arc<Shard>) -> Arc<ShardArchive> {
        let archive = Arc::new(ShardArchive::default());
        let (archiver, task_archive) = (self.clone(), archive.clone());
        self.context.runtime.spawn(Pool::Background, async move {
            shard.stopped.run_until_cancelled(archiver.archive_shard(&shard, &task_archive)).await;
        });
        archive
    }

    async fn archive_shard(&self, shard: &Arc<Shard>, archive: &ShardArchive) {
        let permit = self.chunk_permits.acquire().await;
        let manifest = shard.get_manifest();
        let start = BaseKey {
            version: manifest.version,
            checkpoint: Sequence(u64::MAX),
            time_ms: u64::MAX,
        };
        let (base_prefix, start_key) =
            (BaseKey::format_prefix(shard.id), start.format_key(shard.id));
        let (later_bases, sequence) = join(
            self.store.list_after(&base_prefix, &start_key),
            self.find_archived_end(shard, archive, &manifest),
        )
        .await;
        drop(permit);
        if !later_bases.is_empty() {
            // Unless the shard has a later owner, which archives it.
            self.context.confirm_node_record().await;
            return tracing::error!(
                shard = %shard.id,
                "the archive has a later state than the bucket, which must have been restored from a copy: use a new archive"
            );
        }
        // The chunks of an earlier owner may name packs that it has not copied.
        let inherited_packs = shard
            .packs
            .open_all_packs()
            .into_iter()
            .filter(|(id, _)| id.epoch < shard.epoch && !manifest.has_pack(*id));
        archive.chunk_progress.lock().packs.extend(
            inherited_packs.map(|(id, _pack)| (id, u64::from(shard.packs.get_pack_size(id)))),
        );
        drop(manifest);
        let signal = Notify::new();
        let chunks = self.write_chunks(shard, archive, sequence, &signal);
        join3(
            chunks,
            self.write_bases(shard, archive, &signal),
            self.delete_expired_objects(shard.id),
        )
        .await;
    }

    async fn copy_cluster_object(&self) {
        let (object, copy) =
            join(self.context.store.get(CLUSTER_KEY, None), self.store.get(CLUSTER_KEY, None))
                .await;
        let bytes =
            object.map(|object| object.bytes).filter(|bytes| ClusterRecord::decode(bytes).is_ok());
        if let Some(bytes) = bytes.filter(|bytes| copy.is_none_or(|copy| copy.bytes != bytes)) {
            self.store.put_if(CLUSTER_KEY, bytes, PutCondition::None).await;
        }
    }
}

/// Returns the chunks of `shard` with records after `sequence`, sorted.
async fn list_chunks(archive: &Store, shard: ShardId, sequence: Sequence) -> Vec<ChunkKey> {
    let start_key = ChunkKey { previous: Sequence(u64::MAX), last: sequence }.format_key(shard);
    let entries = archive.list_after(&ChunkKey::format_prefix(shard), &start_key).await;
    entries.iter().filter_map(|entry| ChunkKey::parse_key(&entry.key)).collect()
}

/// Returns the bases of `shard`, sorted.
async fn list_bases(archive: &Store, shard: ShardId) -> Vec<BaseKey> {
    let entries = archive.list(&BaseKey::format_prefix(shard)).await;
    entries.iter().filter_map(|entry| BaseKey::parse_key(&entry.key)).collect()
}

/// Returns the packs of `shard` in `store`, with their sizes.
async fn list_packs(store: &Store, shard: ShardId) -> BTreeMap<PackId, u64> {
    let entries = store.list(&format_pack_prefix(shard)).await;
    entries.iter().filter_map(|entry| Some((parse_pack_key(&entry.key)?, entry.size))).collect()
}

/// A larger object takes the whole buffer.
async fn reserve_bytes(buffer: &Semaphore, byte_count: u64) -> impl Send {
    buffer.acquire_many(byte_count.min(BUFFER_BYTES.into()) as u32).await
}

async fn copy_pack(
    source: &Store,
    target: &Store,
    shard: ShardId,
    (id, size): (PackId, u64),
) -> Result<u64, ObjectError> {
    let key = format_pack_key(shard, id);
    let bytes = source
        .get_sized(&key, None, size)
        .await
        .ok_or_else(|| ObjectError::Missing(key.clone()))?
        .bytes;
    let byte_count = bytes.len() as u64;
    target.put(&key, bytes).await;
    Ok(byte_count)
}

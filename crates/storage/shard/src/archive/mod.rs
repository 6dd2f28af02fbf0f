//! Copies each shard's records and snapshots to a second store, from which a cluster can be rebuilt. No commit waits
//! for any of it. `journal/archive.md` has the reasons.

mod bases;
mod binding;
mod chunks;
mod continuation;
mod copies;
mod deletions;
mod expiry;
mod folding;
mod packs;
mod progress;
mod push_progress;
mod recent_entries;
mod recovery;
mod replay;
mod source;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::archive::{BaseKey, CLUSTER_KEYS, ChunkKey, format_divergence_key};
use flotilla_format::keys::{CLUSTER_KEY, format_pack_prefix, parse_pack_key};
use flotilla_format::{ClusterRecord, Epoch, PackId, Sequence, ShardId, StoredFormat};
use flotilla_runtime::Pool;
use flotilla_store::{PutCondition, Store};
use futures::future::{Either, join3, select};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

pub use self::binding::{ArchiveBinding, BindingError};
pub(crate) use self::continuation::ClaimedState;
pub use self::folding::RecoveredShard;
use self::packs::ArchivedPacks;
use self::progress::{ArchivingState, Refills, SharedReports};
pub(crate) use self::recent_entries::RecentEntries;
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

/// Archives the shards of one incarnation.
pub struct Archiver {
    context: Arc<ShardContext>,
    store: Store,
    binding: ArchiveBinding,
    shards: Arc<OwnedShards>,
    period: Duration,
    archives: Mutex<BTreeMap<(ShardId, Epoch), Arc<ShardArchive>>>,
    refills: Mutex<Refills>,
    reports: SharedReports,
    /// For the chunks of buffered records, which must not queue behind reads of a lost main bucket.
    chunk_permits: Semaphore,
    /// For the chunks whose records are read from the logs.
    log_read_permits: Semaphore,
    base_permits: Semaphore,
    chunk_buffer: Semaphore,
    pack_buffer: Semaphore,
}

/// What the tasks of one shard share. Its chunks wait for no pack, and the packs that they name wait for no base.
#[derive(Default)]
struct ShardArchive {
    state: Mutex<ArchivingState>,
    packs: ArchivedPacks,
    /// Given after each round of chunks.
    pack_signal: Notify,
    /// Given once the packs of such a round have followed.
    base_signal: Notify,
}

impl Archiver {
    /// `store` is the archive, whose runtime gets all tasks. `node_name` is the same for all incarnations of a node.
    pub fn start(
        context: Arc<ShardContext>,
        shards: Arc<OwnedShards>,
        store: Store,
        segment_period: Duration,
        node_name: &str,
        binding: ArchiveBinding,
    ) -> Arc<Self> {
        context.log.set_has_archive(true);
        let archiver = Arc::new(Self {
            context,
            store,
            binding,
            shards,
            period: segment_period * PERIODS_PER_CHUNK,
            archives: Mutex::default(),
            refills: Mutex::default(),
            reports: SharedReports::default(),
            chunk_permits: Semaphore::new(MAX_CONCURRENT_CHUNKS),
            log_read_permits: Semaphore::new(MAX_CONCURRENT_CHUNKS),
            base_permits: Semaphore::new(MAX_CONCURRENT_BASES),
            chunk_buffer: Semaphore::new(BUFFER_BYTES as usize),
            pack_buffer: Semaphore::new(BUFFER_BYTES as usize),
        });
        let task = archiver.clone().run_archive(node_name.to_owned());
        archiver.store.get_runtime().spawn(Pool::Background, task);
        archiver
    }

    /// Returns how long ago the archive was complete for all shards of this node. A shard counts from its claim.
    pub fn get_lag(&self) -> Duration {
        let (now_ms, shards) = (self.context.get_unix_time_ms(), self.shards.get_all());
        let archives = self.archives.lock();
        let get_shard_lag = |shard: &Arc<Shard>| {
            let archive = archives.get(&(shard.id, shard.epoch));
            let time_ms = archive.map_or(0, |archive| self.get_progress(archive).complete.time_ms);
            Duration::from_millis(now_ms.saturating_sub(time_ms))
                .min(self.context.runtime.get_elapsed_time(shard.claim_time))
        };
        shards.iter().map(get_shard_lag).max().unwrap_or_default()
    }

    async fn wait_for_binding(&self, binding: &ArchiveBinding) {
        while let Err(error) = binding.bind_archive(&self.context.store, &self.store).await {
            // A later attempt would succeed whenever the other bucket's nodes are stopped.
            if matches!(error, BindingError::InUse) {
                return self.stop_archiving(error).await;
            }
            tracing::error!(%error, "cannot use the archive");
            self.context.runtime.sleep(self.context.config.snapshot_period).await;
        }
    }

    /// Ends all tasks of this archiver, and so never returns.
    async fn stop_archiving(&self, error: BindingError) {
        tracing::error!(%error, "cannot use the archive");
        self.context.log.set_has_archive(false);
        self.store.get_runtime().cancel();
        std::future::pending().await
    }

    async fn run_archive(self: Arc<Self>, node_name: String) {
        self.wait_for_binding(&self.binding).await;
        let copy_periodically = async {
            loop {
                self.copy_cluster_object().await;
                self.context.runtime.sleep(self.period * CHUNKS_PER_CLUSTER_COPY).await;
            }
        };
        join3(self.start_shard_tasks(), self.write_progress(&node_name), copy_periodically).await;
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
        self.store.get_runtime().spawn(Pool::Background, async move {
            flotilla_runtime::set_work_subject(Some(flotilla_runtime::WorkSubject::Shard(
                shard.id.0,
            )));
            archiver.archive_shard(&shard, &task_archive).await;
        });
        archive
    }

    async fn archive_shard(&self, shard: &Arc<Shard>, archive: &ShardArchive) {
        let other_tasks = join3(
            self.copy_named_packs(shard, archive),
            self.write_bases(shard, archive),
            self.delete_expired_objects(shard.id),
        );
        // The last chunk gets one period.
        let other_tasks = async {
            shard.stopped.run_until_cancelled(other_tasks).await;
            self.context.runtime.sleep(self.period).await;
        };
        let result = match select(
            Box::pin(self.write_chunks(shard, archive)),
            Box::pin(other_tasks),
        )
        .await
        {
            Either::Left((result, _)) => result,
            Either::Right(_) => Ok(()),
        };
        if result.is_err() {
            shard.stopped.run_until_cancelled(self.record_divergence(shard)).await;
        }
    }

    async fn copy_cluster_object(&self) {
        self.copy_backup_policy().await;
        let object = self.context.store.get(CLUSTER_KEY, None).await;
        let bytes = object.map(|object| object.bytes);
        let Some(bytes) = bytes.filter(|bytes| ClusterRecord::decode(bytes).is_ok()) else {
            return;
        };
        for key in CLUSTER_KEYS {
            if self.store.get(key, None).await.is_none_or(|copy| copy.bytes != bytes) {
                self.store.put_if(key, bytes.clone(), PutCondition::None).await;
            }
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
    list_bases_and_divergence(archive, shard).await.0
}

/// Also returns whether the shard has the marker of `Archiver::record_divergence`.
async fn list_bases_and_divergence(archive: &Store, shard: ShardId) -> (Vec<BaseKey>, bool) {
    let entries = archive.list(&BaseKey::format_prefix(shard)).await;
    let divergence_key = format_divergence_key(shard);
    (
        entries.iter().filter_map(|entry| BaseKey::parse_key(&entry.key)).collect(),
        entries.iter().any(|entry| entry.key == divergence_key),
    )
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

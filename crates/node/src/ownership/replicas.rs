//! The replicas of shards that this node expects to claim.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::{IncarnationId, Sequence, ShardId};
use flotilla_log::LogExtent;
use flotilla_runtime::Pool;
use flotilla_shard::{Replica, prepare_orphan, prepare_shard};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Node;

/// Longer than any pause between the steps of a move.
const REPLICA_RETENTION: Duration = Duration::from_secs(8);

#[derive(Serialize, Deserialize)]
pub(crate) struct Preparation {
    pub shard: ShardId,
    pub extent: LogExtent,
    pub warming: Option<Warming>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Warming {
    /// The blocks to fetch, by the hash of their layer's index.
    pub blocks: Vec<(u64, Vec<u32>)>,
    /// The fetches continue after this time, but the reply does not wait for them.
    pub timeout: Duration,
}

/// Locked while a task replays.
type SharedReplica = Arc<tokio::sync::Mutex<Option<Replica>>>;

/// Each with the time of its last use.
#[derive(Default)]
pub(super) struct Replicas(Mutex<BTreeMap<ShardId, (Duration, SharedReplica)>>);

impl Replicas {
    fn open_replica(&self, id: ShardId, now: Duration) -> SharedReplica {
        let mut replicas = self.0.lock();
        let (use_time, replica) = replicas.entry(id).or_default();
        *use_time = now;
        replica.clone()
    }

    /// Waits for a replay in progress.
    pub async fn take_replica(&self, id: ShardId) -> Option<Replica> {
        let (_, replica) = self.0.lock().remove(&id)?;
        replica.lock().await.take()
    }
}

impl Node {
    /// The receiving side of `prepare_target`. Returns the replica's last record, or `None` as a refusal.
    pub(crate) async fn prepare_replica(
        self: &Arc<Self>,
        preparation: Preparation,
    ) -> Option<Sequence> {
        let Preparation { shard: id, extent, warming } = preparation;
        if id.0 >= self.shard_count || !self.cluster.is_receiving() {
            return None;
        }
        let shared = self.ownership.replicas.open_replica(id, self.runtime.get_monotonic_time());
        let mut stored = shared.try_lock_owned().ok()?;
        let context = self.context.clone();
        let preparation = async move {
            let result = prepare_shard(&context, id, stored.take(), &extent).await;
            let log_error =
                |error: &_| tracing::warn!(shard = %id, %error, "cannot prepare a shard");
            let replica = stored.insert(result.inspect_err(log_error).ok()??);
            let sequence = replica.get_sequence();
            let Some(Warming { blocks, timeout }) = warming else { return Some(sequence) };
            let layers: BTreeMap<_, _> = replica.list_layers().map(|l| (l.index_hash, l)).collect();
            drop(stored);
            let blocks = blocks.into_iter();
            let blocks =
                blocks.filter_map(|(hash, blocks)| Some((*layers.get(&hash)?, blocks))).collect();
            let (runtime, page_store) = (&context.runtime, context.page_store.clone());
            let warming = async move { page_store.warm_cache(id, blocks).await };
            runtime.run_with_timeout(timeout, runtime.run_on(Pool::Background, warming)).await;
            Some(sequence)
        };
        self.runtime.run_on(Pool::Background, preparation).await
    }

    /// Starts to replay the shards that this node expects from `owner`, whose log is being sealed.
    pub(super) fn prepare_orphans(&self, owner: IncarnationId) {
        let shards = self.cluster.get_view().predict_orphans(owner, self.incarnation);
        for id in shards {
            let shared =
                self.ownership.replicas.open_replica(id, self.runtime.get_monotonic_time());
            let Ok(mut stored) = shared.try_lock_owned() else { continue };
            let context = self.context.clone();
            self.runtime.spawn(Pool::Background, async move {
                // The claim reports any error.
                let Ok(Some(replica)) = prepare_orphan(&context, id, owner).await else { return };
                let versions = stored.insert(replica).list_changed_versions();
                drop(stored);
                for version in versions {
                    context.page_store.prefetch_database(&version).await;
                }
            });
        }
    }

    pub(crate) fn remove_unused_replicas(&self) {
        let now = self.runtime.get_monotonic_time();
        let mut replicas = self.ownership.replicas.0.lock();
        let is_unused = |_: &_, (use_time, replica): &mut (Duration, SharedReplica)| {
            now > *use_time + REPLICA_RETENTION && replica.try_lock().is_ok()
        };
        let unused: Vec<_> = replicas.extract_if(.., is_unused).collect();
        // Freeing their pages takes time, so do that without the lock.
        drop(replicas);
        drop(unused);
    }
}

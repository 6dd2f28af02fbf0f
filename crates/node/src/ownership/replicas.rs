//! The replicas of shards that this node expects to claim.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::{IncarnationId, InheritedLog, ShardId};
use flotilla_runtime::Pool;
use flotilla_shard::{Replica, prepare_orphan, prepare_shard};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Node;

/// Longer than any pause between the steps of a move.
const REPLICA_RETENTION: Duration = Duration::from_secs(15);
/// Long, because a move that starts anew repeats its reads on a store that is already slow.
pub(super) const PREPARATION_TIMEOUT: Duration = Duration::from_secs(8);
/// More moves at once would fill the link with their records, and delay the commits of this node.
pub(super) const MAX_CONCURRENT_PREPARATIONS: usize = 8;

#[derive(Serialize, Deserialize)]
pub(crate) struct Preparation {
    pub shard: ShardId,
    pub log: InheritedLog,
    /// The sender sheds its shards, and the receiver may have the same fault.
    pub is_shedding: bool,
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
    /// The receiving side of `prepare_target`. `None` is a refusal.
    pub(crate) async fn prepare_replica(self: &Arc<Self>, preparation: Preparation) -> Option<()> {
        let Preparation { shard: id, log, is_shedding } = preparation;
        if id.0 >= self.shard_count || !self.cluster.own.is_accepting() {
            return None;
        }
        let shared = self.ownership.replicas.open_replica(id, self.runtime.get_monotonic_time());
        let mut stored = shared.try_lock_owned().ok()?;
        if is_shedding && stored.is_none() && !self.cluster.has_fast_link().await {
            return None;
        }
        let _permit = match *stored {
            None => {
                let permit = self.ownership.preparation_permits.0.acquire();
                Some(self.runtime.run_with_timeout(PREPARATION_TIMEOUT, permit).await?)
            }
            Some(_) => None,
        };
        let owner = self.cluster.get_member(log.incarnation);
        let is_urgent = is_shedding || owner.is_none();
        let context = self.context.clone();
        let preparation = async move {
            let replay = prepare_shard(&context, id, stored.take(), &log, is_urgent);
            let result = context.runtime.run_with_timeout(PREPARATION_TIMEOUT, replay).await?;
            let log_error = |error: &_| {
                tracing::warn!(shard = %id, %error, "cannot prepare a shard");
                metrics::counter!("flotilla_shard_preparation_errors_total").increment(1);
            };
            *stored = Some(result.inspect_err(log_error).ok()??);
            Some(())
        };
        self.runtime.run_on(Pool::Background, preparation).await
    }

    /// Starts to replay the shards that this node expects from `owner`, whose log is being sealed.
    pub(super) fn prepare_orphans(&self, owner: IncarnationId) {
        let mut successors = self.cluster.get_view().predict_successors(owner);
        successors.retain(|_, successor| *successor == self.incarnation);
        for id in successors.into_keys() {
            let shared =
                self.ownership.replicas.open_replica(id, self.runtime.get_monotonic_time());
            let Ok(mut stored) = shared.try_lock_owned() else { continue };
            let context = self.context.clone();
            self.runtime.spawn(Pool::Background, async move {
                // The claim reports any error.
                *stored = prepare_orphan(&context, id, owner).await.ok().flatten();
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

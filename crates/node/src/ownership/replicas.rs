//! The replicas of shards that this node expects to claim.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::{IncarnationId, InheritedLog, ShardId};
use flotilla_runtime::{CancellationToken, Pool};
use flotilla_shard::{Replica, prepare_orphan, prepare_shard};
use futures::future::{Either, select};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::MoveReason;
use crate::Node;

/// Longer than any pause between the steps of a move.
const REPLICA_RETENTION: Duration = Duration::from_secs(15);
/// Longer than the detection of any failure. The replicas of a member that stays suspected would hold the write budget.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(4);
/// Long, because a move that starts anew repeats its reads on a store that is already slow.
pub(super) const PREPARATION_TIMEOUT: Duration = Duration::from_secs(8);
/// More moves at once would fill the link with their records, and delay the commits of this node.
pub(super) const MAX_CONCURRENT_PREPARATIONS: usize = 8;

#[derive(Serialize, Deserialize)]
pub(crate) struct Preparation {
    pub shard: ShardId,
    pub log: InheritedLog,
    pub reason: MoveReason,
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
        let Preparation { shard: id, log, reason } = preparation;
        if id.0 >= self.shard_count || !self.cluster.own.is_accepting() {
            return None;
        }
        self.quarantines.wait_until_current().await;
        self.quarantines.enter_shard(id).ok()?;
        let shared = self.ownership.replicas.open_replica(id, self.runtime.get_monotonic_time());
        let mut stored =
            self.runtime.run_with_timeout(PREPARATION_TIMEOUT, shared.lock_owned()).await?;
        // The sender would stop the shard, and nobody could claim it. Only a drain must stop it anyway.
        if reason != MoveReason::Drain && self.cluster.is_main_bucket_overdue() {
            return None;
        }
        // This node may have the sender's fault.
        let is_shedding = reason == MoveReason::Shed;
        if is_shedding && stored.is_none() && !self.cluster.has_fast_link().await {
            return None;
        }
        let (owner, is_first_step) = (log.incarnation, stored.is_none());
        let is_urgent = is_shedding || self.cluster.get_member(owner).is_none();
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
        if !is_first_step {
            return self.runtime.run_on(Pool::Background, preparation).await;
        }
        let first_step = async {
            let permit = self.ownership.preparation_permits.0.acquire();
            let _permit = self.runtime.run_with_timeout(PREPARATION_TIMEOUT, permit).await?;
            self.runtime.run_until_dropped(Pool::Background, preparation).await
        };
        // A claim waits for the replica, and must not do so at the pace of a move, behind other moves.
        let failure = async {
            while let change = self.cluster.wait_for_change(PREPARATION_TIMEOUT)
                && !self.has_failed(owner)
            {
                change.await;
            }
        };
        match select(pin!(first_step), pin!(failure)).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => None,
        }
    }

    fn has_failed(&self, member: IncarnationId) -> bool {
        let view = self.cluster.get_view();
        view.is_sealed(member) || view.get_failed_members().contains(&member)
    }

    /// Replays the shards that this node expects from `owner`, which is suspected or is being sealed. Their download
    /// is the longest part of a takeover. If the suspicion proves wrong, the replicas are discarded.
    pub(super) async fn prepare_orphans(self: Arc<Self>, owner: IncarnationId) {
        // Every node gets here, and so learns of a quarantined database even if it claims nothing.
        self.quarantines.invalidate();
        let Some(member) = self.cluster.get_member(owner) else { return };
        let mut shards = self.cluster.get_view().predict_successors(owner);
        let cancellation = CancellationToken::new();
        shards.retain(|id, successor| {
            *successor == self.incarnation && self.start_orphan_replay(*id, owner, &cancellation)
        });
        let verdict = async {
            while let change = self.cluster.wait_for_change(SUSPICION_TIMEOUT)
                && member.is_suspected()
                && !self.has_failed(owner)
            {
                change.await;
            }
        };
        self.runtime.run_with_timeout(SUSPICION_TIMEOUT, verdict).await;
        if !self.has_failed(owner) {
            cancellation.cancel();
            metrics::counter!("flotilla_false_suspicions_total").increment(1);
            let replicas = &self.ownership.replicas.0;
            let discarded: Vec<_> = shards.keys().map(|id| replicas.lock().remove(id)).collect();
            // Freeing their pages takes time.
            self.runtime.spawn(Pool::Background, async move { drop(discarded) });
        }
    }

    /// Returns false if the shard has a replica already.
    fn start_orphan_replay(
        &self,
        id: ShardId,
        owner: IncarnationId,
        cancellation: &CancellationToken,
    ) -> bool {
        let shared = self.ownership.replicas.open_replica(id, self.runtime.get_monotonic_time());
        let Some(mut stored) = shared.try_lock_owned().ok().filter(|stored| stored.is_none())
        else {
            return false;
        };
        let (context, cancellation) = (self.context.clone(), cancellation.clone());
        let quarantines = self.quarantines.clone();
        self.runtime.spawn(Pool::Background, async move {
            quarantines.wait_until_current().await;
            if quarantines.enter_shard(id).is_err() {
                return;
            }
            let replay = cancellation.run_until_cancelled(prepare_orphan(&context, id, owner));
            // The claim reports any error.
            *stored = replay.await.and_then(Result::ok).flatten();
        });
        true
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

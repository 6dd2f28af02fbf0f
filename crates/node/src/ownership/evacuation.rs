//! Moves the shards of a node that is shutting down or is suspended, all at once.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_cluster::ShardLoad;
use flotilla_format::{IncarnationId, ShardId};
use futures::future::{Either, join_all, select};

use super::moves::MoveReason;
use super::{Balancer, ShardMover};

/// Shards that a drain has not moved within this time are taken over once the node has sealed its log.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(15);
/// The same once some shards have moved, and then none for this time.
const MAX_DRAIN_STALL_TIME: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The pause after a slow node has found no receiver.
const SHEDDING_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How many receivers are tried for one shard. A drain then releases it as an orphan.
const MAX_ATTEMPT_COUNT: usize = 6;

impl Balancer {
    pub async fn drain_shards(&self, mover: &impl ShardMover) {
        let drain = async {
            // A claim inserts its shards before it ends their transitions.
            while !mover.list_transitions().is_empty() || !self.list_shard_loads().is_empty() {
                self.move_shards(mover, self.list_shard_loads(), MoveReason::Drain).await;
                self.runtime.sleep(RETRY_DELAY).await;
            }
        };
        let deadline =
            self.runtime.run_with_timeout(MAX_DRAIN_TIME, self.wait_for_drain_stall(mover));
        if let Either::Right(_) = select(pin!(drain), pin!(deadline)).await {
            let shard_count = self.list_shard_loads().len();
            tracing::warn!(shard_count, "leaving the remaining shards to a takeover");
        }
    }

    async fn wait_for_drain_stall(&self, mover: &impl ShardMover) {
        let (mut shard_count, mut progress_time) = (self.list_shard_loads().len(), None);
        while progress_time
            .is_none_or(|time| self.runtime.get_elapsed_time(time) < MAX_DRAIN_STALL_TIME)
        {
            self.runtime.sleep(RETRY_DELAY).await;
            if std::mem::replace(&mut shard_count, self.list_shard_loads().len()) > shard_count {
                progress_time = Some(self.runtime.get_monotonic_time());
            } else if mover.has_open_cursor() {
                // Its shard waits for it.
                progress_time = progress_time.map(|_| self.runtime.get_monotonic_time());
            }
        }
    }

    /// Gives away all shards while this node is suspended.
    pub async fn shed_shards(self: Arc<Self>, mover: impl ShardMover) {
        loop {
            let change = self.cluster.wait_for_change(SHEDDING_RETRY_DELAY);
            if self.cluster.is_suspended()
                && self.move_shards(&mover, self.list_shard_loads(), MoveReason::Shed).await
            {
                self.runtime.sleep(RETRY_DELAY).await;
            } else {
                change.await;
            }
        }
    }

    /// Returns whether any shard has left.
    async fn move_shards(
        &self,
        mover: &impl ShardMover,
        mut shards: Vec<ShardLoad>,
        reason: MoveReason,
    ) -> bool {
        let transitions = mover.list_transitions();
        shards.retain(|(shard, _)| !transitions.contains(shard));
        if shards.is_empty() {
            return false;
        }
        tracing::info!(?reason, shard_count = shards.len(), "giving shards away");
        // The standbys have the shards in their caches.
        let receivers = self.cluster.get_view().predict_successors(self.cluster.own.incarnation);
        let moves = shards
            .into_iter()
            .map(|shard| self.move_shard(mover, shard, receivers.get(&shard.0).copied(), reason));
        join_all(moves).await.contains(&true)
    }

    /// Each shard tries further receivers by itself, so that a slow receiver delays only its own shards.
    async fn move_shard(
        &self,
        mover: &impl ShardMover,
        shard: ShardLoad,
        mut receiver: Option<IncarnationId>,
        reason: MoveReason,
    ) -> bool {
        let mut failed_receivers = Vec::new();
        while let Some(member) = receiver.filter(|_| failed_receivers.len() < MAX_ATTEMPT_COUNT) {
            if let Some(target) = self.cluster.get_member(member)
                && !mover.move_shards(vec![(shard.0, Some(target))], reason).await.is_empty()
            {
                return true;
            }
            failed_receivers.push(member);
            self.runtime.sleep(RETRY_DELAY).await;
            let find_receiver =
                |excluded| self.assign_shards(vec![shard], excluded).remove(&shard.0);
            receiver = find_receiver(&failed_receivers).or_else(|| find_receiver(&[]));
        }
        tracing::debug!(shard = %shard.0, ?reason, ?failed_receivers, "no member has taken a shard");
        reason == MoveReason::Drain
            && !mover.move_shards(vec![(shard.0, None)], reason).await.is_empty()
    }

    fn assign_shards(
        &self,
        shards: Vec<ShardLoad>,
        excluded: &[IncarnationId],
    ) -> BTreeMap<ShardId, IncarnationId> {
        let mut usages = self.cluster.get_view().list_usages();
        usages.retain(|usage| {
            usage.member != self.cluster.own.incarnation && !excluded.contains(&usage.member)
        });
        self.create_placement_among(usages).assign_shards(shards).into_iter().collect()
    }
}

//! Moves the shards of a node that is shutting down, or that is slower than its peers, all at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flotilla_cluster::ShardLoad;
use flotilla_format::IncarnationId;

use super::moves::MoveReason;
use super::{Balancer, ShardMover};

/// Shards that a drain has not moved within this time are taken over once the node has sealed its log.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The pause after a slow node has found no receiver.
const SHEDDING_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A member is left out once it has taken none of its shards in this many rounds.
const MAX_FAILED_ROUND_COUNT: u32 = 2;

/// The rounds in which each member has taken no shard.
type FailedRoundCounts = BTreeMap<IncarnationId, u32>;

impl Balancer {
    pub async fn drain_shards(&self, mover: &impl ShardMover) {
        let drain = async {
            let mut failures = FailedRoundCounts::new();
            // A claim inserts its shards before it ends their transitions.
            while !mover.list_transitions().is_empty() || !self.list_shard_loads().is_empty() {
                self.move_shards(mover, self.list_shard_loads(), MoveReason::Drain, &mut failures)
                    .await;
                self.runtime.sleep(RETRY_DELAY).await;
            }
        };
        if self.runtime.run_with_timeout(MAX_DRAIN_TIME, drain).await.is_none() {
            let shard_count = self.list_shard_loads().len();
            tracing::warn!(
                shard_count,
                ?MAX_DRAIN_TIME,
                "leaving the remaining shards to a takeover"
            );
        }
    }

    /// Gives away what exceeds this node's share once it has found that it is slow. If it has a share
    /// nevertheless, later changes are left to balancing.
    pub async fn shed_shards(self: Arc<Self>, mover: impl ShardMover) {
        let (mut failures, mut has_shed) = (FailedRoundCounts::new(), false);
        loop {
            let change = self.cluster.wait_for_change(SHEDDING_RETRY_DELAY);
            let is_slow = self.cluster.own.is_accepting()
                && self.cluster.own.get_capacity().get_weight() == 0.0;
            if is_slow && (!has_shed || self.cluster.get_own_weight() == 0.0) {
                let shards = self.list_shard_loads();
                let own = self.compute_usage(&shards);
                let surplus = self.create_placement(&[own]).select_surplus(&own, shards);
                has_shed = surplus.is_empty();
                if self.move_shards(&mover, surplus, MoveReason::Shed, &mut failures).await {
                    self.runtime.sleep(RETRY_DELAY).await;
                    continue;
                }
            }
            has_shed &= is_slow;
            failures.clear();
            change.await;
        }
    }

    /// Returns whether any move was attempted. Without a receiver, a drain leaves its shards as orphans.
    async fn move_shards(
        &self,
        mover: &impl ShardMover,
        mut shards: Vec<ShardLoad>,
        reason: MoveReason,
        failures: &mut FailedRoundCounts,
    ) -> bool {
        let is_drain = matches!(reason, MoveReason::Drain);
        let transitions = mover.list_transitions();
        shards.retain(|(shard, _)| !transitions.contains(shard));
        let mut usages = self.cluster.get_view().list_usages();
        usages.retain(|usage| {
            failures.get(&usage.member).is_none_or(|count| *count < MAX_FAILED_ROUND_COUNT)
                && usage.member != self.cluster.own.incarnation
                && (is_drain || usage.weight > 0.0)
        });
        if shards.is_empty() || usages.is_empty() && !is_drain {
            return false;
        }
        tracing::info!(?reason, shard_count = shards.len(), ?failures, "giving shards away");
        let assignment = self.create_placement_among(usages).assign_shards(shards.clone());
        let moves = if assignment.is_empty() {
            shards.iter().map(|(shard, _)| (*shard, None)).collect()
        } else {
            let get_move =
                |&(shard, member): &_| Some((shard, Some(self.cluster.get_member(member)?)));
            assignment.iter().filter_map(get_move).collect()
        };
        let moved_shards: BTreeSet<_> =
            mover.move_shards(moves, reason).await.into_iter().collect();
        let mut failed_members: BTreeSet<_> =
            assignment.iter().map(|(_, member)| *member).collect();
        for (_, member) in assignment.iter().filter(|(shard, _)| moved_shards.contains(shard)) {
            failed_members.remove(member);
        }
        failed_members.into_iter().for_each(|member| *failures.entry(member).or_default() += 1);
        true
    }
}

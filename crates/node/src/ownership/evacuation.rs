//! Moves all shards of a node that is shutting down, or that is slower than its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flotilla_cluster::Placement;
use flotilla_format::IncarnationId;
use flotilla_runtime::Pool;

use super::moves::MoveReason;
use crate::Node;

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The pause after a slow node has found no receiver.
const SHEDDING_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A member is left out once it has taken none of its shards in this many rounds.
const MAX_FAILED_ROUND_COUNT: u32 = 2;

/// The rounds in which each member has taken no shard.
type FailedRoundCounts = BTreeMap<IncarnationId, u32>;

impl Node {
    /// Moves all shards to other nodes. The node still forwards requests afterwards.
    pub async fn drain(self: &Arc<Self>) {
        self.cluster.begin_drain();
        let node = self.clone();
        let drain = self.runtime.run_on(Pool::Background, async move {
            let mut failures = FailedRoundCounts::new();
            // A claim inserts its shards before it ends their transitions.
            while !node.ownership.transitions.lock().is_empty() || node.shards.get_count() > 0 {
                node.move_owned_shards(MoveReason::Drain, &mut failures).await;
                node.runtime.sleep(RETRY_DELAY).await;
            }
        });
        self.runtime.run_until_cancelled(drain).await;
    }

    pub(crate) async fn shed_shards(self: Arc<Self>) {
        let (own, mut failures) = (&self.cluster.own, FailedRoundCounts::new());
        loop {
            let change = self.cluster.wait_for_change(SHEDDING_RETRY_DELAY);
            if own.is_accepting()
                && own.get_capacity().get_weight() == 0.0
                && self.move_owned_shards(MoveReason::Shed, &mut failures).await
            {
                self.runtime.sleep(RETRY_DELAY).await;
            } else {
                failures.clear();
                change.await;
            }
        }
    }

    /// Returns whether any move was attempted. Without a receiver, a drain leaves its shards as orphans.
    async fn move_owned_shards(
        self: &Arc<Self>,
        reason: MoveReason,
        failures: &mut FailedRoundCounts,
    ) -> bool {
        let is_drain = matches!(reason, MoveReason::Drain);
        let mut shards = self.list_shard_loads();
        shards.retain(|(shard, _)| !self.ownership.transitions.lock().contains(shard));
        let mut usages = self.cluster.get_view().list_usages();
        usages.retain(|usage| {
            failures.get(&usage.member).is_none_or(|count| *count < MAX_FAILED_ROUND_COUNT)
                && (is_drain || usage.weight > 0.0)
        });
        if shards.is_empty() || usages.is_empty() && !is_drain {
            return false;
        }
        tracing::info!(?reason, shard_count = shards.len(), ?failures, "giving away all shards");
        let placement = Placement::new(usages, self.shard_count, self.config.base_load);
        let assignment = placement.assign_shards(shards.clone());
        let moves = if assignment.is_empty() {
            shards.iter().filter_map(|(id, _)| Some((self.shards.get(*id)?, None))).collect()
        } else {
            let get_move = |&(id, member): &_| {
                Some((self.shards.get(id)?, Some(self.cluster.get_member(member)?)))
            };
            assignment.iter().filter_map(get_move).collect()
        };
        let moved_shards: BTreeSet<_> = self.move_shards(moves, reason).await.into_iter().collect();
        let mut failed_members: BTreeSet<_> =
            assignment.iter().map(|(_, member)| *member).collect();
        for (_, member) in assignment.iter().filter(|(shard, _)| moved_shards.contains(shard)) {
            failed_members.remove(member);
        }
        failed_members.into_iter().for_each(|member| *failures.entry(member).or_default() += 1);
        true
    }
}

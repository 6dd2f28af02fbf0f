//! Moves all shards of a node that is shutting down.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flotilla_cluster::Member;
use flotilla_format::IncarnationId;
use flotilla_runtime::Pool;
use flotilla_shard::Shard;
use parking_lot::Mutex;

use super::moves::MoveTarget;
use crate::Node;

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// In this many rounds, a drain whose targets have all failed to answer asks them again.
const TARGET_ROUND_COUNT: u32 = 2;

/// Accepting members, each with its number of shards, including those that the drain is giving it.
type Targets = Mutex<Vec<(Arc<Member>, u32)>>;

impl Node {
    /// Moves all shards to other nodes. The node still forwards requests afterwards.
    pub async fn drain(self: &Arc<Self>) {
        self.cluster.begin_drain();
        self.ownership.drain_start_time.get_or_init(|| self.runtime.get_monotonic_time());
        let node = self.clone();
        let drain = self.runtime.run_on(Pool::Background, async move {
            let mut round_count = 0;
            // A claim inserts its shards before it ends their transitions.
            while !node.ownership.transitions.lock().is_empty() || node.shards.get_count() > 0 {
                node.move_owned_shards(round_count < TARGET_ROUND_COUNT).await;
                round_count += 1;
                node.runtime.sleep(RETRY_DELAY).await;
            }
        });
        self.runtime.run_until_cancelled(drain).await;
    }

    /// Each target is chosen when its move starts, because other nodes fill the same members meanwhile.
    async fn move_owned_shards(self: &Arc<Self>, requires_target: bool) {
        let targets = &Targets::new(self.list_accepting_peers());
        let requires_target = requires_target && !targets.lock().is_empty();
        let choose_target = async |shard: Arc<Shard>| {
            // The move of such a shard would do nothing, and leave its reservation unused.
            if !shard.is_serving() || self.ownership.transitions.lock().contains(&shard.id) {
                return MoveTarget::CurrentOwner;
            }
            match self.reserve_target(&shard, targets).await {
                Some(member) => MoveTarget::Member(member),
                None if requires_target => MoveTarget::CurrentOwner,
                None => MoveTarget::Unassigned,
            }
        };
        self.move_shards(self.shards.get_all(), choose_target).await;
    }

    /// Waits for a reservation, preferably from the member with the fewest shards for its weight. Returns
    /// `None` if no member answers.
    async fn reserve_target(&self, shard: &Arc<Shard>, targets: &Targets) -> Option<Arc<Member>> {
        let mut full_members = BTreeSet::new();
        loop {
            let Some(member) = self.choose_target(targets, &full_members) else {
                if std::mem::take(&mut full_members).is_empty() {
                    return None;
                }
                self.runtime.sleep(RETRY_DELAY).await;
                continue;
            };
            let has_answered = match self.request_reservations(&member, vec![shard.clone()]).await {
                Some(reserved_shards) if !reserved_shards.is_empty() => return Some(member),
                reply => reply.is_some(),
            };
            full_members.insert(member.incarnation);
            targets.lock().retain_mut(|(target, shard_count)| {
                let is_member = target.incarnation == member.incarnation;
                *shard_count -= u32::from(is_member);
                has_answered || !is_member
            });
        }
    }

    /// Counts the shard for the chosen member at once, so that concurrent moves choose others.
    fn choose_target(
        &self,
        targets: &Targets,
        excluded_members: &BTreeSet<IncarnationId>,
    ) -> Option<Arc<Member>> {
        let mut targets = targets.lock();
        targets.retain_mut(|(member, shard_count)| {
            let known_count = self.cluster.get_view().get_shard_count(member.incarnation);
            *shard_count = known_count.max(*shard_count);
            member.is_accepting()
        });
        let (member, shard_count) = (targets.iter_mut())
            .filter(|(member, _)| !excluded_members.contains(&member.incarnation))
            .min_by_key(|(member, shard_count)| {
                (f64::from(*shard_count + 1) / member.get_weight()) as u32
            })?;
        *shard_count += 1;
        Some(member.clone())
    }
}

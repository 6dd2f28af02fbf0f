//! Moves all shards of a node that is shutting down.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::Member;
use flotilla_runtime::Pool;
use futures::stream;

use super::balancing::OFFER_TIMEOUT;
use crate::Node;
use crate::protocol::PeerRequest;

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// In this many rounds, a drain whose targets have all failed to answer asks them again.
const TARGET_ROUND_COUNT: u32 = 2;

/// Accepting members, each with its number of shards, including those that the drain is giving it.
type Targets = Vec<(Arc<Member>, u32)>;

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
        let state = (self.shards.get_all(), self.list_accepting_peers());
        let moves = stream::unfold(state, |(mut shards, mut targets)| async move {
            // The move of such a shard would do nothing, and leave its reservation unused.
            shards.retain(|shard| {
                shard.is_serving() && !self.ownership.transitions.lock().contains(&shard.id)
            });
            let has_peers = !targets.is_empty();
            let (shard, target) = (shards.pop()?, self.reserve_target(&mut targets).await);
            let is_postponed = requires_target && has_peers && target.is_none();
            (!is_postponed).then_some(((shard, target), (shards, targets)))
        });
        self.move_shards(moves).await;
    }

    /// Waits for a reservation, preferably from the member with the fewest shards. Returns `None` if no
    /// member answers.
    async fn reserve_target(self: &Arc<Self>, targets: &mut Targets) -> Option<Arc<Member>> {
        loop {
            targets.retain_mut(|(member, shard_count)| {
                let known_count = self.cluster.get_view().get_shard_count(member.incarnation);
                *shard_count = known_count.max(*shard_count);
                member.is_accepting()
            });
            targets.sort_by_key(|(_, shard_count)| *shard_count);
            let mut index = 0;
            while let Some((member, shard_count)) = targets.get_mut(index) {
                let call = self.cluster.call(member, &PeerRequest::ReserveMove, Bytes::new());
                match self.runtime.run_with_timeout(OFFER_TIMEOUT, call).await {
                    Some(Ok((true, _))) => {
                        *shard_count += 1;
                        return Some(member.clone());
                    }
                    Some(Ok((false, _))) => index += 1,
                    Some(Err(_)) | None => drop(targets.remove(index)),
                }
            }
            if targets.is_empty() {
                return None;
            }
            self.runtime.sleep(RETRY_DELAY).await;
        }
    }
}

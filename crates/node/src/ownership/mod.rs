//! How shards come to this node and leave it.

mod balancing;
mod capacity;
mod claims;
mod evacuation;
mod loads;
mod moves;
mod replicas;
mod standby;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use flotilla_cluster::Member;
use flotilla_format::ShardId;
use flotilla_shard::Shard;
use parking_lot::Mutex;

pub(crate) use self::balancing::Balancer;
use self::moves::MoveReason;
pub(crate) use self::replicas::Preparation;
use self::replicas::Replicas;
pub(crate) use self::standby::Warming;
use self::standby::WorkingSets;
use crate::{Node, NodeError};

struct Permits<const COUNT: usize>(tokio::sync::Semaphore);

impl<const COUNT: usize> Default for Permits<COUNT> {
    fn default() -> Self {
        Self(tokio::sync::Semaphore::new(COUNT))
    }
}

#[derive(Default)]
pub(crate) struct Ownership {
    /// The shards being claimed or released. Whoever inserts one is the only task that changes it.
    transitions: Mutex<BTreeSet<ShardId>>,
    /// The shards whose last claim failed, when, and why.
    failures: Mutex<BTreeMap<ShardId, (Duration, NodeError)>>,
    replicas: Replicas,
    stop_permits: Permits<{ moves::MAX_CONCURRENT_STOPS }>,
    preparation_permits: Permits<{ replicas::MAX_CONCURRENT_PREPARATIONS }>,
    working_sets: WorkingSets,
    /// Before this time, the node claims only the shards that a request needs.
    first_sweep_time: OnceLock<Duration>,
    has_known_all_owners: AtomicBool,
}

impl Ownership {
    /// Returns whether every shard has had a known owner, or a failed claim, since the node started.
    pub fn has_known_all_owners(&self) -> bool {
        self.has_known_all_owners.load(Ordering::Relaxed)
    }
}

/// What `Balancer` needs of its node.
pub(crate) trait ShardMover: Sync {
    /// Returns the shards that are being claimed or released.
    fn list_transitions(&self) -> BTreeSet<ShardId>;

    fn has_open_cursor(&self) -> bool;

    /// See `Node::move_shards`.
    fn move_shards(
        &self,
        moves: Vec<(ShardId, Option<Arc<Member>>)>,
        reason: MoveReason,
    ) -> impl Future<Output = Vec<ShardId>> + Send;
}

impl ShardMover for Arc<Node> {
    fn list_transitions(&self) -> BTreeSet<ShardId> {
        self.ownership.transitions.lock().clone()
    }

    fn has_open_cursor(&self) -> bool {
        self.engine.get_cursor_count() > 0
    }

    async fn move_shards(
        &self,
        moves: Vec<(ShardId, Option<Arc<Member>>)>,
        reason: MoveReason,
    ) -> Vec<ShardId> {
        let moves =
            moves.into_iter().filter_map(|(id, target)| Some((self.shards.get(id)?, target)));
        Node::move_shards(self, moves.collect(), reason).await
    }
}

impl Node {
    /// Returns whether this node has failed to load a shard that still has no owner.
    pub(crate) fn has_unloadable_shard(&self) -> bool {
        let view = self.cluster.get_view();
        self.ownership.failures.lock().keys().any(|shard| view.get_orphans().contains_key(shard))
    }

    /// Returns whether this node owns no shard, because those that it has claimed cannot be loaded.
    pub fn has_only_unloadable_shards(&self) -> bool {
        self.shards.get_count() == 0 && self.has_unloadable_shard()
    }

    pub(crate) fn get_serving_shard(&self, id: ShardId) -> Option<Arc<Shard>> {
        self.shards.get(id).filter(|shard| shard.is_serving())
    }
}

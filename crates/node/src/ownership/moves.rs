//! Planned moves: this node releases a shard, and asks another to claim it. Requests wait meanwhile.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::{Member, Route};
use flotilla_engine::VolumeId;
use flotilla_format::{LayerRef, ShardId};
use flotilla_runtime::Pool;
use flotilla_shard::Shard;
use futures::{StreamExt, stream};

use crate::Node;
use crate::execution::create_volume_id;
use crate::protocol::PeerRequest;

const MIN_CONCURRENT_MOVES: usize = 4;
const MAX_CONCURRENT_MOVES: usize = 16;
/// How long a move waits for a moment without open transactions, which it would abort.
const TRANSACTION_TIMEOUT: Duration = Duration::from_millis(500);
const TRANSACTION_POLL_INTERVAL: Duration = Duration::from_millis(2);
const WARMING_TIMEOUT: Duration = Duration::from_secs(5);
/// A drain that has lasted this long warms only briefly, so that it ends within its default timeout.
const SLOW_DRAIN_TIME: Duration = Duration::from_secs(20);
const SLOW_DRAIN_WARMING_TIMEOUT: Duration = Duration::from_millis(500);
/// A shard with over 16 MiB of cached blocks is warmed twice, since it changes much during the first time.
const MIN_EARLY_WARMING_BLOCK_COUNT: usize = 65;
const CLAIM_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) enum MoveTarget {
    Member(Arc<Member>),
    /// The shard is released as an orphan, which any member may claim.
    Unassigned,
    /// The shard does not move.
    CurrentOwner,
}

impl Node {
    /// Returns each with its number of shards.
    pub(super) fn list_accepting_peers(&self) -> Vec<(Arc<Member>, u32)> {
        let view = self.cluster.get_view();
        let peers =
            view.get_members().filter(|m| m.incarnation != self.incarnation && m.is_accepting());
        peers.map(|peer| (peer.clone(), view.get_shard_count(peer.incarnation))).collect()
    }

    /// Calls `choose_target` for each of `shards` when its move can start.
    pub(super) async fn move_shards<F: Future<Output = MoveTarget>>(
        self: &Arc<Self>,
        shards: Vec<Arc<Shard>>,
        choose_target: impl Fn(Arc<Shard>) -> F,
    ) {
        let start_move = async |shard: Arc<Shard>| {
            let target = match choose_target(shard.clone()).await {
                MoveTarget::Member(member) => Some(member),
                MoveTarget::Unassigned => None,
                MoveTarget::CurrentOwner => return,
            };
            self.runtime.run_on(Pool::Background, self.clone().move_shard(shard, target)).await;
        };
        let limit = compute_move_limit(self.shards.get_count()).min(MAX_CONCURRENT_MOVES);
        stream::iter(shards).for_each_concurrent(limit, start_move).await;
    }

    async fn move_shard(self: Arc<Self>, shard: Arc<Shard>, target: Option<Arc<Member>>) {
        if !self.ownership.transitions.lock().insert(shard.id) {
            return;
        }
        if shard.is_serving() {
            self.warm_target(&shard, target.as_deref(), MIN_EARLY_WARMING_BLOCK_COUNT).await;
            let warming = self.warm_target(&shard, target.as_deref(), 0);
            match shard.release(warming, self.wait_for_transactions(&shard)).await {
                Ok(true) => self.hand_over(&shard, target).await,
                Ok(false) => {
                    tracing::warn!(shard = %shard.id, "uploads are too slow to move a shard")
                }
                Err(error) => {
                    tracing::error!(shard = %shard.id, %error, "cannot release a shard");
                    if !shard.is_serving() {
                        // The shard's records are in the log, from where a takeover recovers them.
                        return self.cluster.seal_own_log().await;
                    }
                    self.runtime.sleep(CLAIM_TIMEOUT).await;
                }
            }
        }
        self.end_transitions(&[shard.id]);
    }

    fn list_active_blocks(&self, shard: &Shard) -> Vec<(LayerRef, Vec<u32>)> {
        let page_store = &self.context.page_store;
        (self.list_active_databases(shard))
            .flat_map(|(_, database)| page_store.list_cached_blocks(&database.version))
            .collect()
    }

    /// Has `target` fetch the blocks of the active databases that this node has cached, unless they are
    /// fewer than `min_block_count`.
    async fn warm_target(&self, shard: &Shard, target: Option<&Member>, min_block_count: usize) {
        let Some(target) = target else { return };
        let layers = self.list_active_blocks(shard);
        let block_count: usize = layers.iter().map(|(_, blocks)| blocks.len()).sum();
        if layers.is_empty() || block_count < min_block_count {
            return;
        }
        let body = postcard::to_vec(&layers).expect("all sequences have a known length").into();
        let request = PeerRequest::WarmCache(shard.id);
        let call = self.cluster.call::<()>(target, &request, body);
        let is_slow_drain = (self.ownership.drain_start_time.get())
            .is_some_and(|time| self.runtime.get_elapsed_time(*time) > SLOW_DRAIN_TIME);
        let timeout = if is_slow_drain { SLOW_DRAIN_WARMING_TIMEOUT } else { WARMING_TIMEOUT };
        self.runtime.run_with_timeout(timeout, call).await;
    }

    /// The receiving side of `warm_target`.
    pub(crate) async fn warm_cache(&self, shard: ShardId, body: Bytes) {
        let page_store = self.context.page_store.clone();
        let warming = async move {
            let layers = postcard::from_bytes_exact(&body).unwrap_or_default();
            page_store.warm_cache(shard, layers).await;
        };
        let warming = self.runtime.run_until_dropped(Pool::Background, warming);
        self.runtime.run_with_timeout(WARMING_TIMEOUT, warming).await;
    }

    async fn wait_for_transactions(&self, shard: &Shard) {
        let start_time = self.runtime.get_monotonic_time();
        let volumes = list_volumes(shard);
        while volumes.iter().any(|volume| self.engine.has_open_transaction(*volume))
            && self.runtime.get_elapsed_time(start_time) < TRANSACTION_TIMEOUT
        {
            self.runtime.sleep(TRANSACTION_POLL_INTERVAL).await;
        }
    }

    async fn hand_over(&self, shard: &Shard, target: Option<Arc<Member>>) {
        self.shards.remove(shard.id);
        list_volumes(shard).into_iter().for_each(|volume| self.engine.close_volume(volume));
        metrics::counter!("flotilla_shard_moves_total").increment(1);
        if let Some(target) = target {
            let request = PeerRequest::ClaimShard(shard.id);
            let call = self.cluster.call::<Route>(&target, &request, Bytes::new());
            if let Some(Ok((route, _))) = self.runtime.run_with_timeout(CLAIM_TIMEOUT, call).await {
                self.cluster.record_route(shard.id, route);
            }
        }
        // Without a newer route, the shard is now an orphan.
        self.cluster.record_route(shard.id, Route { epoch: shard.epoch, owner: None });
    }

    /// The receiving side of `hand_over`.
    pub(crate) async fn claim_offered(self: &Arc<Self>, shard: ShardId) -> Route {
        if shard.0 >= self.shard_count {
            return Route::default();
        }
        let stale_route = self.cluster.get_view().get_route(shard);
        let route = self.find_newer_route(shard, stale_route).await;
        self.ownership.reservations.lock().remove(&shard);
        route.unwrap_or(stale_route)
    }
}

/// Returns how many of a node's `shard_count` shards may move at once. The snapshots and cache contents
/// of more would saturate its link, and delay its commits.
pub(super) fn compute_move_limit(shard_count: usize) -> usize {
    (shard_count / 8).max(MIN_CONCURRENT_MOVES)
}

fn list_volumes(shard: &Shard) -> Vec<VolumeId> {
    let databases = shard.list_databases().into_iter();
    databases.map(|(_, database)| create_volume_id(shard, database.metadata.id)).collect()
}

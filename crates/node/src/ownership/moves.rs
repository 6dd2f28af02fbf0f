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

const MAX_CONCURRENT_MOVES: usize = 32;
/// How long a move waits for a moment without open transactions, which it would abort.
const TRANSACTION_TIMEOUT: Duration = Duration::from_millis(500);
const TRANSACTION_POLL_INTERVAL: Duration = Duration::from_millis(2);
const WARMING_TIMEOUT: Duration = Duration::from_secs(5);
/// A shard with over 16 MiB of cached blocks is warmed twice, since it changes much during the first time.
const MIN_EARLY_WARMING_BLOCK_COUNT: usize = 65;
const CLAIM_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) enum MoveReason {
    Balance,
    Shed,
    Drain,
}

impl Node {
    /// Moves each shard to its member, or releases it as an orphan. Returns the shards that have left.
    pub(super) async fn move_shards(
        self: &Arc<Self>,
        moves: Vec<(Arc<Shard>, Option<Arc<Member>>)>,
        _reason: MoveReason,
    ) -> Vec<ShardId> {
        let mut ids: Vec<_> = moves.iter().map(|(shard, _)| shard.id).collect();
        let start_move = |(shard, target)| {
            self.runtime.run_on(Pool::Background, self.clone().move_shard(shard, target))
        };
        stream::iter(moves).for_each_concurrent(MAX_CONCURRENT_MOVES, start_move).await;
        ids.retain(|id| self.shards.get(*id).is_none());
        ids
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
        self.runtime.run_with_timeout(WARMING_TIMEOUT, call).await;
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
        route.unwrap_or(stale_route)
    }
}

fn list_volumes(shard: &Shard) -> Vec<VolumeId> {
    let databases = shard.list_databases().into_iter();
    databases.map(|(_, database)| create_volume_id(shard, database.metadata.id)).collect()
}

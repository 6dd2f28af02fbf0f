//! Warms the cache of a shard's next owner: the receiver of a move, or the standby that would take over.
//! Neither has any authority over the shard. `journal/standbys.md` has the measurements.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::Member;
use flotilla_format::ShardId;
use flotilla_pages::{BlockList, Layer, WorkingSet};
use flotilla_runtime::Pool;
use flotilla_shard::Shard;
use flotilla_store::TrafficClass;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Permits;
use crate::Node;
use crate::protocol::PeerRequest;

/// A database with a commit in this time is prefetched. Any other costs its next request a round trip.
const ACTIVITY_WINDOW: Duration = Duration::from_secs(60);
/// The time between updates of the standbys, and the longest wait for the reply to a `Warming`.
const WARMING_INTERVAL: Duration = Duration::from_secs(1);
/// For each `Purpose`.
const MAX_CONCURRENT_SHARDS: usize = 2;
/// Enough for about 4 GB. It keeps a `Warming` below 400 KB.
const MAX_LAYER_COUNT: usize = 8192;

#[derive(Serialize, Deserialize)]
pub(crate) struct Warming {
    shard: ShardId,
    blocks: BlockList,
    /// Whether a move waits for the blocks.
    is_awaited: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Standby,
    Move,
    Claim,
}

#[derive(Default)]
pub(super) struct WorkingSets {
    /// Each with the time of its last update.
    sets: Mutex<BTreeMap<ShardId, (Duration, WorkingSet)>>,
    /// By `Purpose`.
    permits: [Permits<MAX_CONCURRENT_SHARDS>; 3],
}

impl Node {
    /// Sends each shard's working set to its standby, after a snapshot or a change of the standby.
    pub(crate) async fn update_standbys(self: Arc<Self>) {
        let mut sent_updates = BTreeMap::new();
        while !self.cluster.is_draining() {
            let successors = self.cluster.get_view().predict_successors(self.incarnation);
            sent_updates.retain(|id, _| successors.contains_key(id));
            let updates = successors.into_iter().filter_map(|(id, successor)| {
                let (shard, member) = (self.shards.get(id)?, self.cluster.get_member(successor)?);
                let update = (successor, shard.epoch, shard.get_snapshot_count());
                let node = self.clone();
                let send = async move {
                    node.send_warming(&shard, &member, false).await.map(|_| (id, update))
                };
                (sent_updates.get(&id) != Some(&update)).then_some(send)
            });
            let updates = stream::iter(updates.collect::<Vec<_>>()).buffer_unordered(16);
            sent_updates.extend(updates.collect::<Vec<_>>().await.into_iter().flatten());
            self.runtime.sleep_with_jitter(WARMING_INTERVAL).await;
        }
    }

    /// Waits until `target` has the working set of `shard`. Returns `None` if it refuses or does not answer.
    pub(super) async fn warm_target(&self, shard: &Shard, target: &Member) -> Option<()> {
        while shard.is_serving() && !self.send_warming(shard, target, true).await? {}
        Some(())
    }

    /// Returns the reply of `warm_cache`.
    async fn send_warming(&self, shard: &Shard, target: &Member, is_awaited: bool) -> Option<bool> {
        let blocks = self.context.page_store.list_cached_blocks(&self.list_active_layers(shard));
        if blocks.is_empty() {
            return Some(true);
        }
        let request = PeerRequest::WarmCache(Warming { shard: shard.id, blocks, is_awaited });
        let call = self.cluster.call::<Option<bool>>(target, &request, Bytes::new());
        self.runtime.run_with_timeout(3 * WARMING_INTERVAL, call).await?.ok()?.0
    }

    /// Returns those of the database with the latest commit first.
    fn list_active_layers(&self, shard: &Shard) -> Vec<Arc<Layer>> {
        let oldest_time_ms =
            self.context.get_unix_time_ms().saturating_sub(ACTIVITY_WINDOW.as_millis() as u64);
        let mut databases = shard.list_databases();
        databases.retain(|(_, view)| view.metadata.last_commit_at_ms >= oldest_time_ms);
        databases.sort_by_key(|(_, view)| Reverse(view.metadata.last_commit_at_ms));
        let layers = databases.iter().flat_map(|(_, view)| view.version.layers.iter());
        layers.take(MAX_LAYER_COUNT).cloned().collect()
    }

    /// The receiving side of `send_warming`. Returns whether the blocks are fetched. `None` is a refusal.
    pub(crate) async fn warm_cache(self: Arc<Self>, warming: Warming) -> Option<bool> {
        let (Warming { shard: id, blocks, is_awaited }, page_store) =
            (warming, &self.context.page_store);
        if id.0 >= self.shard_count || !self.cluster.own.is_accepting() {
            return None;
        }
        let working_set = self.replace_working_set(id, |max_bytes| {
            page_store.open_working_set(id, blocks, max_bytes)
        });
        if page_store.has_working_set(&working_set) {
            return Some(true);
        } else if !is_awaited {
            self.start_prefetch(id, Purpose::Standby);
            return Some(false);
        }
        let fetch = async {
            let _permit =
                self.ownership.working_sets.permits[Purpose::Move as usize].0.acquire().await;
            page_store.fetch_working_set(&working_set, TrafficClass::Move).await;
        };
        Some(self.runtime.run_with_timeout(WARMING_INTERVAL, fetch).await.is_some())
    }

    /// Fetches what the cache lacks of the active databases of a shard that this node has just claimed.
    pub(super) fn prefetch_claimed_shard(self: &Arc<Self>, shard: &Shard) {
        // The further regions of a large database are loaded once its misses show that it needs them.
        let mut layers = self.list_active_layers(shard);
        layers.retain(|layer| layer.reference.region == 0);
        self.replace_working_set(shard.id, |max_bytes| WorkingSet::from_layers(&layers, max_bytes));
        self.start_prefetch(shard.id, Purpose::Claim);
    }

    /// Keeps the blocks of a shard that has moved, whose standby this node may become.
    pub(super) fn keep_working_set(&self, shard: &Shard) {
        let page_store = &self.context.page_store;
        let blocks = page_store.list_cached_blocks(&self.list_active_layers(shard));
        self.replace_working_set(shard.id, |max_bytes| {
            page_store.open_working_set(shard.id, blocks, max_bytes)
        });
    }

    /// `create_set` gets the bytes that the other shards' working sets leave.
    fn replace_working_set(
        &self,
        id: ShardId,
        create_set: impl FnOnce(u64) -> WorkingSet,
    ) -> WorkingSet {
        let mut sets = self.ownership.working_sets.sets.lock();
        let other_sets = sets.iter().filter(|(other_id, _)| **other_id != id);
        let used_bytes = other_sets.map(|(_, (_, set))| set.get_size()).sum();
        let set =
            create_set(self.context.page_store.get_max_prefetch_bytes().saturating_sub(used_bytes));
        sets.insert(id, (self.runtime.get_monotonic_time(), set.clone()));
        set
    }

    fn start_prefetch(self: &Arc<Self>, id: ShardId, purpose: Purpose) {
        let node = self.clone();
        self.runtime.spawn(Pool::Background, async move {
            let WorkingSets { sets, permits } = &node.ownership.working_sets;
            let prefetch = async {
                let _permit = permits[purpose as usize].0.acquire().await;
                // The shards that move to this node need its link first.
                while purpose == Purpose::Standby && node.balancer.is_filling() {
                    node.runtime.sleep(WARMING_INTERVAL).await;
                }
                let (_, set) = sets.lock().get(&id).cloned().unwrap_or_default();
                node.context.page_store.fetch_working_set(&set, TrafficClass::Deferrable).await;
            };
            // The timeout bounds the queue when snapshots are faster than prefetches.
            node.runtime.run_with_timeout(ACTIVITY_WINDOW, prefetch).await;
            if purpose == Purpose::Claim {
                // The set would keep the packs of replaced layers in the store.
                sets.lock().remove(&id);
            }
        });
    }

    /// An active shard has a snapshot in each period, so an older set is idle or has another standby.
    pub(crate) fn remove_unused_working_sets(&self) {
        let now = self.runtime.get_monotonic_time();
        let mut sets = self.ownership.working_sets.sets.lock();
        sets.retain(|_, (time, _)| {
            now < *time + ACTIVITY_WINDOW.max(self.config.snapshot_period * 3 / 2)
        });
        let size: u64 = sets.values().map(|(_, set)| set.get_size()).sum();
        metrics::gauge!("flotilla_standby_bytes").set(size as f64);
    }
}

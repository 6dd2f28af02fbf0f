//! Warms the cache of a shard's next owner: the receiver of a move, or the standby that would take over.
//! Neither has any authority over the shard. `journal/standbys.md` has the measurements.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::Member;
use flotilla_format::{Epoch, IncarnationId, ShardId};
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
/// Few, so that the first shards of a move are ready early.
const MAX_CONCURRENT_MOVES: usize = 2;
/// For standbys, and again for claimed shards. Each takes a few round trips, which are long on a regional bucket.
const MAX_CONCURRENT_PREFETCHES: usize = 8;
/// A successor loads this part of `max_backlog_bytes` on demand. By default that is 0.3 s of a limited link.
const COLD_BYTES_DIVISOR: u64 = 48;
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
    Claim,
}

#[derive(Default)]
pub(super) struct WorkingSets {
    /// Each with the time of its last update.
    sets: Mutex<BTreeMap<ShardId, (Duration, WorkingSet)>>,
    move_permits: Permits<MAX_CONCURRENT_MOVES>,
    /// By `Purpose`.
    permits: [Permits<MAX_CONCURRENT_PREFETCHES>; 2],
}

/// What an owner knows of one of its shards, as of an epoch and a number of snapshots.
#[derive(Default)]
struct StandbyState {
    version: (Epoch, u64),
    /// Of the layers of its active databases.
    active_bytes: u64,
    /// The standby that has been sent this version.
    updated_standby: Option<IncarnationId>,
}

/// Returns the shards whose standbys need their blocks. `shards` has the active bytes and the standby of each.
/// A standby's smallest shards stay cold, up to `max_cold_bytes` together.
fn select_warm_shards(
    mut shards: Vec<(u64, ShardId, IncarnationId)>,
    max_cold_bytes: u64,
) -> Vec<(ShardId, IncarnationId)> {
    shards.sort_unstable();
    let mut total_bytes = BTreeMap::<_, u64>::new();
    let select_shard = |(active_bytes, shard, standby)| {
        let total_bytes = total_bytes.entry(standby).or_default();
        *total_bytes += active_bytes;
        (*total_bytes > max_cold_bytes).then_some((shard, standby))
    };
    shards.into_iter().filter_map(select_shard).collect()
}

impl Node {
    /// Sends the working set of each shard that needs it to its standby, after a snapshot or a change of the standby.
    pub(crate) async fn update_standbys(self: Arc<Self>) {
        let mut states = BTreeMap::<ShardId, StandbyState>::new();
        while !self.cluster.is_draining() {
            let standbys = self.cluster.get_view().predict_successors(self.incarnation);
            states.retain(|id, _| standbys.contains_key(id));
            let measure_shard = |(id, standby)| {
                let (shard, state) = (self.shards.get(id)?, states.entry(id).or_default());
                let version = (shard.epoch, shard.get_snapshot_count());
                if state.version != version {
                    let layers = self.list_active_layers(&shard);
                    let active_bytes =
                        layers.iter().map(|layer| u64::from(layer.reference.length)).sum();
                    *state = StandbyState { version, active_bytes, updated_standby: None };
                }
                Some((state.active_bytes, id, standby))
            };
            let shards = standbys.into_iter().filter_map(measure_shard).collect();
            let mut updates = select_warm_shards(shards, self.get_max_cold_bytes());
            updates.retain(|(id, standby)| states[id].updated_standby != Some(*standby));
            let updates = updates.into_iter().map(|(id, standby)| {
                let node = self.clone();
                async move {
                    let (shard, member) = (node.shards.get(id)?, node.cluster.get_member(standby)?);
                    node.send_warming(&shard, &member, false).await.map(|_| (id, standby))
                }
            });
            let updates: Vec<_> = stream::iter(updates).buffer_unordered(16).collect().await;
            for (id, standby) in updates.into_iter().flatten() {
                states.entry(id).or_default().updated_standby = Some(standby);
            }
            self.runtime.sleep_with_jitter(WARMING_INTERVAL).await;
        }
    }

    /// Returns how much of this node's active databases each successor can load after a takeover. A node fails
    /// together with its zone, so its successors then have no time for any.
    fn get_max_cold_bytes(&self) -> u64 {
        match self.context.store.is_fast() && self.config.zone.is_none() {
            true => self.config.max_backlog_bytes / COLD_BYTES_DIVISOR,
            false => 0,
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
        self.quarantines.enter_shard(id).ok()?;
        let working_set = self.replace_working_set(id, |max_bytes| {
            page_store.open_working_set(id, blocks, !is_awaited, max_bytes)
        });
        if page_store.has_working_set(&working_set) {
            return Some(true);
        } else if !is_awaited {
            self.start_prefetch(id, Purpose::Standby);
            return Some(false);
        }
        let fetch = async {
            let _permit = self.ownership.working_sets.move_permits.0.acquire().await;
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
            page_store.open_working_set(shard.id, blocks, true, max_bytes)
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
            let WorkingSets { sets, permits, .. } = &node.ownership.working_sets;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_standby_leaves_its_smallest_shards_cold_up_to_the_limit() {
        let list_warm_shards = |max_cold_bytes| {
            let shards = [(60, 0, 1), (30, 1, 1), (20, 2, 1), (90, 3, 2), (0, 4, 2)].map(
                |(active_bytes, shard, standby)| {
                    (active_bytes, ShardId(shard), IncarnationId(standby))
                },
            );
            let shards = select_warm_shards(shards.to_vec(), max_cold_bytes).into_iter();
            shards.map(|(shard, _)| shard.0).collect::<Vec<_>>()
        };
        assert_eq!(list_warm_shards(0), [2, 1, 0, 3]);
        assert_eq!(list_warm_shards(100), [0]);
        assert!(list_warm_shards(110).is_empty());
    }
}

//! Evens out shard counts with shards of at most average load, and load with the busiest shards.
//!
//! Only the giving node decides, from its own view, so no coordinator is needed. The two kinds of move
//! do not undo each other, and a load move must lower the maximum, so shards do not flap. See
//! `journal/balancing.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use flotilla_cluster::Member;
use flotilla_format::ShardId;
use flotilla_shard::Shard;
use futures::future::join_all;

use super::moves::MoveTarget;
use crate::Node;

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Shard counts within this fraction of the mean are left alone.
const COUNT_TOLERANCE: f64 = 0.06;
/// A round moves a quarter of the surplus, within this range. The first node of a cluster has all shards.
const MOVES_PER_ROUND: RangeInclusive<u32> = 64..=2048;
const MAX_OFFERS_PER_ROUND: usize = 16;
/// The time constant of the moving average of load.
const LOAD_AVERAGING_TIME: Duration = Duration::from_secs(5);
/// A node moves load only while it has more than this many times the mean.
const LOAD_TOLERANCE: f64 = 1.25;
/// After a load move, the averages of both nodes need time to show its effect.
const LOAD_MOVE_INTERVAL: Duration = Duration::from_secs(10);

/// Requests per second, by shard.
type Loads = BTreeMap<ShardId, f64>;

impl Node {
    pub(crate) async fn balance_shards(self: Arc<Self>) {
        let mut loads = Loads::new();
        let mut sample_time = self.runtime.get_monotonic_time();
        let mut load_move_time = sample_time;
        loop {
            self.runtime.sleep_with_jitter(ROUND_INTERVAL).await;
            let shards = self.sample_loads(&mut loads, self.runtime.get_elapsed_time(sample_time));
            sample_time = self.runtime.get_monotonic_time();
            if !self.cluster.own.is_accepting() || !self.cluster.get_view().get_orphans().is_empty()
            {
                continue;
            }
            if sample_time > load_move_time + LOAD_MOVE_INTERVAL
                && self.move_busy_shard(&shards, &loads).await
            {
                load_move_time = self.runtime.get_monotonic_time();
            } else {
                self.move_surplus_shards(shards, &loads).await;
            }
        }
    }

    /// Updates `loads`, and returns the owned shards from the least to the most busy.
    fn sample_loads(&self, loads: &mut Loads, interval: Duration) -> Vec<Arc<Shard>> {
        let seconds = interval.as_secs_f64().max(0.001);
        let weight = (seconds / LOAD_AVERAGING_TIME.as_secs_f64()).min(1.0);
        let mut shards = self.shards.get_all();
        let update_load = |shard: &Arc<Shard>| {
            let rate = shard.take_request_count() as f64 / seconds;
            // A new shard starts at zero, because its first sample has the requests that waited for it.
            let load = loads.get(&shard.id).copied().unwrap_or(0.0);
            (shard.id, load + (rate - load) * weight)
        };
        *loads = shards.iter().map(update_load).collect();
        self.cluster.set_load(loads.values().sum::<f64>() as u32);
        shards.sort_by(|left, right| loads[&left.id].total_cmp(&loads[&right.id]));
        shards
    }

    pub(super) fn get_mean_shard_count(&self) -> f64 {
        f64::from(self.shard_count) / (self.list_accepting_peers().len() + 1) as f64
    }

    fn get_mean_load(&self) -> f64 {
        let peers = self.list_accepting_peers();
        let peer_load: f64 = peers.iter().map(|(peer, _)| f64::from(peer.get_load())).sum();
        (peer_load + f64::from(self.cluster.own.get_load())) / (peers.len() + 1) as f64
    }

    /// `shards` is sorted by load.
    async fn move_surplus_shards(self: &Arc<Self>, mut shards: Vec<Arc<Shard>>, loads: &Loads) {
        let (own_count, mean) = (shards.len() as u32, self.get_mean_shard_count());
        let tolerance = (mean * COUNT_TOLERANCE).max(1.0);
        let has_surplus = f64::from(own_count) >= mean + tolerance;
        let mut peers = self.list_accepting_peers();
        peers.retain(|&(_, count)| {
            let has_deficit =
                f64::from(count) <= mean - tolerance || has_surplus && f64::from(count) < mean;
            has_deficit && count + 1 < own_count
        });
        let surplus = own_count.saturating_sub(mean as u32);
        if surplus == 0 || peers.is_empty() {
            return;
        }
        // Peers that lack more come first. Chance spreads the nodes that give over those that take.
        let get_deficit = |count: u32| (mean.ceil() as u32).saturating_sub(count);
        peers.sort_by_cached_key(|&(_, count)| {
            Reverse(u64::from(get_deficit(count)) * (self.runtime.generate_random_u64() >> 32))
        });
        let move_count = (surplus / 4).clamp(*MOVES_PER_ROUND.start(), *MOVES_PER_ROUND.end());
        let mut movable_count = move_count.min(surplus);
        let (own_load, mean_load) = (f64::from(self.cluster.own.get_load()), self.get_mean_load());
        let offers = peers.iter().take(MAX_OFFERS_PER_ROUND).filter_map(|(peer, peer_count)| {
            let count =
                get_deficit(*peer_count).min((own_count - peer_count) / 2).min(movable_count);
            movable_count -= count;
            // A peer below the mean gets load in proportion to the shards. Others get the least busy.
            let peer_load = f64::from(peer.get_load());
            let max_load = (mean_load / mean * f64::from(count))
                .min(mean_load - peer_load)
                .min((own_load - peer_load) / 2.0);
            let group = remove_group(&mut shards, loads, count as usize, max_load);
            (!group.is_empty()).then(|| self.offer_shards(peer, group))
        });
        join_all(offers.collect::<Vec<_>>()).await;
    }

    /// Moves as many of `shards` as `peer` takes.
    async fn offer_shards(self: &Arc<Self>, peer: &Arc<Member>, shards: Vec<Arc<Shard>>) {
        let reserved_shards = self.request_reservations(peer, shards).await.unwrap_or_default();
        self.move_shards(reserved_shards, async |_| MoveTarget::Member(peer.clone())).await;
    }

    /// Returns whether a shard was moved.
    async fn move_busy_shard(self: &Arc<Self>, shards: &[Arc<Shard>], loads: &Loads) -> bool {
        let own_load = self.cluster.own.get_load();
        if own_load < self.config.min_rebalance_load {
            return false;
        }
        let mut peers: Vec<_> =
            self.list_accepting_peers().into_iter().map(|(peer, _)| peer).collect();
        let mean = self.get_mean_load();
        peers.retain(|peer| f64::from(peer.get_load()) <= mean);
        if f64::from(own_load) < mean * LOAD_TOLERANCE || peers.is_empty() {
            return false;
        }
        let peer = peers.swap_remove(self.runtime.generate_random_u64() as usize % peers.len());
        // The peer's load may be a whole gossip round old.
        if !self.cluster.exchange_announcements(&peer).await {
            return false;
        }
        let gap = f64::from(own_load.saturating_sub(peer.get_load()));
        let useful_loads = gap / 20.0..gap * 0.6;
        let Some(shard) = shards.iter().rfind(|shard| useful_loads.contains(&loads[&shard.id]))
        else {
            return false;
        };
        tracing::info!(shard = %shard.id, target = peer.address, "moving a busy shard");
        metrics::counter!("flotilla_load_moves_total").increment(1);
        self.move_shards(vec![shard.clone()], async |_| MoveTarget::Member(peer.clone())).await;
        true
    }
}

/// Removes the busiest `count` adjacent shards whose loads add up to at most `max_load`, or else the
/// least busy ones. `shards` is sorted by load.
fn remove_group(
    shards: &mut Vec<Arc<Shard>>,
    loads: &Loads,
    count: usize,
    max_load: f64,
) -> Vec<Arc<Shard>> {
    let get_load = |shard: &Arc<Shard>| loads[&shard.id];
    let mut group_load: f64 = shards[..count].iter().map(get_load).sum();
    let steps = shards.iter().zip(&shards[count..]).take_while(|(dropped, added)| {
        group_load += get_load(added) - get_load(dropped);
        group_load <= max_load
    });
    let start = steps.count();
    shards.drain(start..start + count).collect()
}

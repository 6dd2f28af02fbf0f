//! Evens out shard counts with shards of at most average load, and load with the busiest shards.
//! Both are shared in proportion to the members' weights.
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
/// Shard counts within this fraction of a node's share are left alone.
const COUNT_TOLERANCE: f64 = 0.06;
/// A round moves a quarter of the surplus, within this range. The first node of a cluster has all shards.
const MOVES_PER_ROUND: RangeInclusive<u32> = 64..=2048;
const MAX_OFFERS_PER_ROUND: usize = 16;
/// The time constant of the moving average of load.
const LOAD_AVERAGING_TIME: Duration = Duration::from_secs(5);
/// A node moves load only while it has more than this many times its share.
const LOAD_TOLERANCE: f64 = 1.25;
/// A load move takes only a shard with this many times the mean load, since a count move replaces it.
const BUSY_SHARD_FACTOR: f64 = 1.5;
/// After a load move, the averages of both nodes need time to show its effect.
const LOAD_MOVE_INTERVAL: Duration = Duration::from_secs(10);

/// Requests per second, by shard.
type Loads = BTreeMap<ShardId, f64>;

/// What a member has, and what it would have in a balanced cluster.
struct Allocation {
    member: Arc<Member>,
    shard_count: u32,
    fair_shard_count: f64,
    fair_load: f64,
}

impl Allocation {
    fn get_excess_shard_count(&self) -> f64 {
        f64::from(self.shard_count) - self.fair_shard_count
    }

    fn get_missing_shard_count(&self) -> u32 {
        (self.fair_shard_count.ceil() as u32).saturating_sub(self.shard_count)
    }

    fn get_count_tolerance(&self) -> f64 {
        (self.fair_shard_count * COUNT_TOLERANCE).max(1.0)
    }

    /// Returns how many shards can go to `taker` before its excess is the larger one.
    fn count_movable_shards(&self, taker: &Self) -> u32 {
        let difference = f64::from(self.shard_count) - f64::from(taker.shard_count);
        ((difference - (self.fair_shard_count - taker.fair_shard_count)) / 2.0) as u32
    }

    fn get_excess_load(&self) -> f64 {
        f64::from(self.member.get_load()) - self.fair_load
    }
}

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

    pub(super) fn get_fair_shard_count(&self) -> f64 {
        self.list_allocations().0.fair_shard_count
    }

    /// Returns those of this node and of its accepting peers.
    fn list_allocations(&self) -> (Allocation, Vec<Allocation>) {
        let own = (self.cluster.own.clone(), self.shards.get_count() as u32);
        let peers = self.list_accepting_peers();
        let members = peers.iter().chain([&own]).map(|(member, _)| member);
        let total_weight: f64 = members.clone().map(|member| member.get_weight()).sum();
        let total_load: f64 = members.map(|member| f64::from(member.get_load())).sum();
        let create_allocation = |(member, shard_count): (Arc<Member>, u32)| Allocation {
            shard_count,
            fair_shard_count: f64::from(self.shard_count) * member.get_weight() / total_weight,
            fair_load: total_load * member.get_weight() / total_weight,
            member,
        };
        (create_allocation(own), peers.into_iter().map(create_allocation).collect())
    }

    /// `shards` is sorted by load.
    async fn move_surplus_shards(self: &Arc<Self>, mut shards: Vec<Arc<Shard>>, loads: &Loads) {
        let (own, mut peers) = self.list_allocations();
        let has_surplus = own.get_excess_shard_count() >= own.get_count_tolerance();
        peers.retain(|peer| {
            let deficit = -peer.get_excess_shard_count();
            let has_deficit = deficit >= peer.get_count_tolerance() || has_surplus && deficit > 0.0;
            has_deficit && own.count_movable_shards(peer) > 0
        });
        let surplus = (shards.len() as u32).saturating_sub(own.fair_shard_count as u32);
        if surplus == 0 || peers.is_empty() {
            return;
        }
        // Peers that lack more come first. Chance spreads the nodes that give over those that take.
        peers.sort_by_cached_key(|peer| {
            let random_factor = self.runtime.generate_random_u64() >> 32;
            Reverse(u64::from(peer.get_missing_shard_count()) * random_factor)
        });
        let move_count = (surplus / 4).clamp(*MOVES_PER_ROUND.start(), *MOVES_PER_ROUND.end());
        let mut movable_count = move_count.min(surplus);
        let offers = peers.iter().take(MAX_OFFERS_PER_ROUND).filter_map(|peer| {
            let count = peer
                .get_missing_shard_count()
                .min(own.count_movable_shards(peer))
                .min(movable_count);
            movable_count -= count;
            // A peer below its share gets load in proportion to the shards. Others get the least busy.
            let max_load = (peer.fair_load / peer.fair_shard_count * f64::from(count))
                .min(-peer.get_excess_load())
                .min((own.get_excess_load() - peer.get_excess_load()) / 2.0);
            let group = remove_group(&mut shards, loads, count as usize, max_load);
            (!group.is_empty()).then(|| self.offer_shards(&peer.member, group))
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
        let (own, mut peers) = self.list_allocations();
        let own_load = own.member.get_load();
        if own_load < self.config.min_rebalance_load && own.member.get_weight() == 1.0 {
            return false;
        }
        peers.retain(|peer| peer.get_excess_load() <= 0.0);
        if f64::from(own_load) < own.fair_load * LOAD_TOLERANCE || peers.is_empty() {
            return false;
        }
        let peer = peers.swap_remove(self.runtime.generate_random_u64() as usize % peers.len());
        // The peer's load may be a whole gossip round old.
        if !self.cluster.exchange_announcements(&peer.member).await {
            return false;
        }
        let gap = own.get_excess_load() - peer.get_excess_load();
        let min_busy_load = own.fair_load / own.fair_shard_count * BUSY_SHARD_FACTOR;
        let useful_loads = min_busy_load.max(gap / 20.0)..gap * 0.6;
        let Some(shard) = shards.iter().rfind(|shard| useful_loads.contains(&loads[&shard.id]))
        else {
            return false;
        };
        tracing::info!(shard = %shard.id, target = peer.member.address, "moving a busy shard");
        metrics::counter!("flotilla_load_moves_total").increment(1);
        self.move_shards(vec![shard.clone()], async |_| MoveTarget::Member(peer.member.clone()))
            .await;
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

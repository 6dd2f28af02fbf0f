//! Decides what members with measured capacities can take from each other. See `journal/measured-capacity.md`.

use serde::{Deserialize, Serialize};

use super::placement::RELIEF_TOLERANCE;
use super::{ShardLoad, Usage};

/// Relief leaves its receiver this fraction of its processor idle.
const RELIEF_RESERVE: f64 = 0.05;
/// It ends when the donor has this utilization, or that of the receiver.
const RELIEF_UTILIZATION: f64 = 0.75;
/// A member that has given relief takes shards back from twice this far below both, up to this far. So none moves twice.
const RETURN_MARGIN: f64 = 0.15;
/// A member with little load mostly forwards, so its own cost of a request counts up to this multiple of the mean.
const MAX_COST_RATIO: f64 = 4.0;
/// A member is starved below this `processor_share`, beside peers that have this much more. They may lack some too,
/// as beside a proxy, and nodes on one machine lack the same.
const STARVED_SHARE: f32 = 0.5;
const STARVED_SHARE_DIFFERENCE: f32 = 0.35;
/// Further load costs this fraction of the mean, since it adds no forwarding, and fills the same batches.
const MARGINAL_COST: f64 = 2.0 / 3.0;
/// They must warm within one timeout.
const MAX_RELIEF_SHARD_COUNT: usize = 64;
/// Idle cores are compared with this fraction of a processor added, so that noise decides nothing among full members.
const IDLE_MARGIN: f64 = 0.1;

/// What a member's processor does. All is 0 where it is not measured.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Capacity {
    /// The load that it has not refused, in the time of the other fields.
    pub served_load: f32,
    pub used_cores: f32,
    /// Those that it could use for further load.
    pub idle_cores: f32,
    pub core_count: f32,
    /// The fraction of its cores that neither other processes nor its host take.
    pub processor_share: f32,
    /// Its requests have waited for the processor or for pages for so long that `served_load` is all it can do.
    pub is_overloaded: bool,
    /// It has given shards away for that, or has few idle cores. It takes only what it has the capacity for.
    pub is_limited: bool,
}

impl Capacity {
    pub fn is_starved(&self) -> bool {
        self.core_count > 0.0 && self.processor_share < STARVED_SHARE
    }

    pub(crate) fn is_starved_beside(&self, peer: &Self) -> bool {
        self.is_starved() && peer.processor_share >= self.processor_share + STARVED_SHARE_DIFFERENCE
    }
}

/// Converts cores into load, by the mean cost of the members' requests.
#[derive(Clone, Copy)]
pub(super) struct CapacityModel {
    load_per_core: f64,
    utilization: f64,
}

impl CapacityModel {
    pub fn new(members: &[Usage]) -> Self {
        let compute_sum = |get_field: fn(&Capacity) -> f32| -> f64 {
            members.iter().map(|usage| f64::from(get_field(&usage.capacity))).sum()
        };
        let used_cores = compute_sum(|capacity| capacity.used_cores).max(0.001);
        Self {
            load_per_core: compute_sum(|capacity| capacity.served_load).max(1.0) / used_cores,
            utilization: used_cores / (used_cores + compute_sum(|capacity| capacity.idle_cores)),
        }
    }

    /// Returns the load at which the member has the fraction `reserve` of its processor left.
    fn get_max_load(self, Usage { capacity, .. }: &Usage, reserve: f64) -> f64 {
        let reserved_cores = reserve * f64::from(capacity.used_cores + capacity.idle_cores);
        f64::from(capacity.served_load)
            + (f64::from(capacity.idle_cores) - reserved_cores) * self.load_per_core / MARGINAL_COST
    }

    /// Returns the load that `receiver` may ask for to even out the shards.
    pub fn get_return_load(self, receiver: &Usage) -> f64 {
        let Capacity { served_load, used_cores, idle_cores, is_limited, .. } = receiver.capacity;
        if !is_limited {
            return f64::INFINITY;
        }
        let [served_load, used_cores, idle_cores] =
            [served_load, used_cores, idle_cores].map(f64::from);
        let utilization = self.utilization.max(RELIEF_UTILIZATION) - RETURN_MARGIN;
        let spare_cores = utilization * (used_cores + idle_cores) - used_cores;
        if spare_cores < RETURN_MARGIN * (used_cores + idle_cores) {
            return 0.0;
        }
        let load_per_core =
            (served_load / used_cores.max(0.001)).max(self.load_per_core / MAX_COST_RATIO);
        spare_cores * load_per_core - (receiver.load - served_load).max(0.0)
    }

    fn get_spare_load(self, receiver: &Usage) -> f64 {
        let load = receiver.load.max(receiver.capacity.served_load.into());
        (self.get_max_load(receiver, RELIEF_RESERVE) - load).max(0.0)
    }

    /// Returns the load that `donor` should give, as far as `receiver` has room for it.
    pub fn compute_relief_load(self, donor: &Usage, receiver: &Usage) -> f64 {
        if !donor.capacity.is_overloaded || receiver.capacity.is_overloaded {
            return 0.0;
        }
        let [donor_limit, receiver_limit] = [donor, receiver].map(|u| self.get_max_load(u, 0.0));
        let load = (donor.load * receiver_limit - receiver.load * donor_limit)
            / (donor_limit + receiver_limit).max(1.0);
        let load = load
            .min(donor.load - RELIEF_UTILIZATION * donor_limit)
            .min(self.get_spare_load(receiver));
        if load > donor.load * RELIEF_TOLERANCE { load } else { 0.0 }
    }

    /// Returns the busiest of `shards` that fit in the relief load, and first those that `receiver` has cached.
    pub fn select_relief(
        self,
        mut donor: Usage,
        mut receiver: Usage,
        mut shards: Vec<ShardLoad>,
        is_cached: impl Fn(&ShardLoad) -> bool,
    ) -> Vec<ShardLoad> {
        // Idle shards are no relief.
        let min_load = donor.load / f64::from(donor.shard_count.max(1)) / 2.0;
        shards.sort_by(|left, right| {
            is_cached(right).cmp(&is_cached(left)).then(right.1.total_cmp(&left.1))
        });
        shards.retain(|&(_, load)| {
            let is_selected =
                load > min_load && load <= self.compute_relief_load(&donor, &receiver);
            if is_selected {
                (donor.load, receiver.load) = (donor.load - load, receiver.load + load);
            }
            is_selected
        });
        shards.truncate(MAX_RELIEF_SHARD_COUNT);
        shards
    }
}

/// Returns whether the `peers` that have their processors can take all load of `own`.
pub fn has_replacement(own: &Usage, mut peers: Vec<Usage>) -> bool {
    peers.retain(|peer| own.capacity.is_starved_beside(&peer.capacity));
    let model = CapacityModel::new(&[&peers[..], &[*own]].concat());
    !peers.is_empty()
        && peers.iter().map(|peer| model.get_spare_load(peer)).sum::<f64>() >= own.load
}

/// Returns the idle cores of `own` as a fraction of the median of `peers`, and at most 1.
pub fn compare_idle_cores(own: &Capacity, peers: &[Usage]) -> f64 {
    let margin = IDLE_MARGIN * f64::from(own.core_count.max(1.0));
    let mut idle_cores: Vec<_> = peers.iter().map(|peer| peer.capacity.idle_cores).collect();
    idle_cores.sort_by(f32::total_cmp);
    let median = idle_cores.get(idle_cores.len().saturating_sub(1) / 2).copied();
    ((f64::from(own.idle_cores) + margin) / (f64::from(median.unwrap_or(0.0)) + margin)).min(1.0)
}

#[cfg(test)]
mod tests {
    use flotilla_format::{IncarnationId, ShardId};

    use super::*;

    /// It has one core, of which a load of 1,000 takes all, and 100 shards.
    fn create_usage(load: f32) -> Usage {
        let served_load = load.min(1000.0);
        let capacity = Capacity {
            served_load,
            used_cores: served_load / 1000.0,
            idle_cores: 1.0 - served_load / 1000.0,
            core_count: 1.0,
            processor_share: 1.0,
            is_overloaded: load >= 1000.0,
            is_limited: false,
        };
        let (member, load) = (IncarnationId(load as u64), load.into());
        Usage { member, shard_count: 100, load, peak_load: 0.0, is_saturated: false, capacity }
    }

    #[test]
    fn relief_needs_an_overloaded_donor_and_a_receiver_with_room() {
        let compute_load = |donor, receiver| {
            let members = [donor, receiver].map(create_usage);
            CapacityModel::new(&members).compute_relief_load(&members[0], &members[1]).round()
        };
        assert_eq!([500.0, 0.0].map(|load| compute_load(1200.0, load)), [444.0, 450.0]);
        assert_eq!(compute_load(4000.0, 800.0), 225.0);
        assert_eq!(
            [(990.0, 100.0), (1200.0, 940.0), (4000.0, 1000.0)].map(|(d, r)| compute_load(d, r)),
            [0.0; 3]
        );
    }

    #[test]
    fn relief_takes_cached_shards_first_and_no_dominant_or_idle_one() {
        let members = [1200.0, 500.0].map(create_usage);
        let shards = (0..).map(ShardId).zip([700.0, 300.0, 150.0, 49.0, 1.0]).collect();
        let model = CapacityModel::new(&members);
        let selected = model.select_relief(members[0], members[1], shards, |(id, _)| id.0 != 1);
        assert_eq!(selected, [(ShardId(2), 150.0), (ShardId(3), 49.0)]);
    }

    #[test]
    fn member_that_has_given_relief_takes_shards_back_only_with_room_to_spare() {
        let compute_load = |load, peer_load| {
            let mut members = [load, peer_load, peer_load, peer_load].map(create_usage);
            members[0].capacity.is_limited = true;
            CapacityModel::new(&members).get_return_load(&members[0]).round()
        };
        let cases = [(500.0, 300.0), (400.0, 300.0), (700.0, 900.0), (0.0, 500.0)];
        assert_eq!(
            cases.map(|(load, peer_load)| compute_load(load, peer_load)),
            [0.0, 200.0, 0.0, 150.0]
        );
    }

    #[test]
    fn starved_member_is_replaced_only_by_peers_that_have_processors_and_room() {
        let (own, idle, busy) = (create_usage(500.0), create_usage(0.0), create_usage(850.0));
        let own = Usage { capacity: Capacity { processor_share: 0.3, ..own.capacity }, ..own };
        let capacity = Capacity { processor_share: 0.6, ..idle.capacity };
        let peer_lists =
            [vec![idle], vec![busy; 4], vec![busy; 2], vec![Usage { capacity, ..idle }]];
        assert_eq!(
            peer_lists.map(|peers| has_replacement(&own, peers)),
            [true, true, false, false]
        );
    }
}

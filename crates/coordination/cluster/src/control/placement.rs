//! Decides which member gets which shard, for takeover, drain, shedding, joining and balancing.
//!
//! A shard costs its load plus a constant, and members share the cost equally.
//! So an idle cluster has even shard counts, and a busy one even load. See `journal/placement.md`.

use std::cmp::Reverse;

use flotilla_format::{IncarnationId, ShardId};
use serde::{Deserialize, Serialize};

use super::capacity::{Capacity, CapacityModel};
use crate::view::compute_score;

/// A member's cost may differ from its share by these fractions of the constant part and of the load.
const COUNT_TOLERANCE: f64 = 0.06;
const LOAD_TOLERANCE: f64 = 0.15;
/// The busiest databases keep changing, so a member with its share of the shards has this tolerance for its load.
const DRIFT_TOLERANCE: f64 = 0.5;
/// A saturated member gives load if that lowers its own by this fraction.
pub(super) const RELIEF_TOLERANCE: f64 = 0.04;
/// A member gains this fraction of its share as load in a round, whose shards must warm within one timeout.
const LOAD_PER_ROUND: f64 = 1.0 / 4.0;
const MAX_REQUESTS_PER_ROUND: usize = 16;

/// A shard and its load, in requests per second. Written bytes count as further requests.
pub type ShardLoad = (ShardId, f64);

/// What a member has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub member: IncarnationId,
    pub shard_count: u32,
    pub load: f64,
    /// That of the busiest shard, which cannot be divided.
    pub peak_load: f64,
    /// Its load fills its link.
    pub is_saturated: bool,
    pub capacity: Capacity,
}

impl Usage {
    fn add_shard(&mut self, load: f64) {
        self.shard_count += 1;
        self.load += load;
    }
}

/// A member's request for shards of another. The receiver's own figures are exact, and it has one round
/// of requests at a time, so that several donors do not fill the same gap.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardRequest {
    pub receiver: Usage,
    max_cost: f64,
    /// The donor adds no shard once it has selected this much load.
    max_load: f64,
    /// It is for `select_relief`, which has its own limits.
    pub is_relief: bool,
}

impl ShardRequest {
    fn create_relief(receiver: &Usage) -> Self {
        Self { receiver: *receiver, max_cost: 0.0, max_load: 0.0, is_relief: true }
    }
}

/// The members that take shards, as one node sees them.
pub struct Placement {
    members: Vec<Usage>,
    model: CapacityModel,
    /// The cost of an idle shard, in requests per second.
    shard_cost: f64,
    /// The shares of one member.
    fair_cost: f64,
    fair_shard_count: f64,
    /// Whether relief may have made the shard counts uneven on purpose.
    pub has_recent_saturation: bool,
}

impl Placement {
    /// A member's share of `shard_count` idle shards costs as much as `base_load` requests per second.
    pub fn new(members: Vec<Usage>, shard_count: u32, base_load: u32) -> Self {
        let mut member_count = members.len() as f64;
        let fair_shard_count = f64::from(shard_count) / member_count;
        let shard_cost = f64::from(base_load.max(1)) / fair_shard_count;
        let mut placement = Self {
            model: CapacityModel::new(&members),
            members,
            shard_cost,
            fair_cost: 0.0,
            fair_shard_count,
            has_recent_saturation: false,
        };
        let mut cost: f64 = placement.members.iter().map(|usage| placement.get_cost(usage)).sum();
        // A member with a shard above its share cannot get down to that share, which lowers the others'.
        // They share its remaining shards.
        placement.members.sort_by(|left, right| right.peak_load.total_cmp(&left.peak_load));
        for usage in &placement.members[..placement.members.len().saturating_sub(1)] {
            if usage.peak_load > cost / member_count {
                (cost, member_count) = (cost - usage.peak_load - shard_cost, member_count - 1.0);
            }
        }
        Self { fair_cost: cost / member_count, ..placement }
    }

    fn get_cost(&self, usage: &Usage) -> f64 {
        f64::from(usage.shard_count) * self.shard_cost + usage.load
    }

    /// Returns the cost above the member's share, which is negative if it is below.
    pub fn get_excess_cost(&self, usage: &Usage) -> f64 {
        self.get_cost(usage) - self.fair_cost.max(usage.peak_load)
    }

    fn get_fair_load(&self) -> f64 {
        (self.fair_cost - self.fair_shard_count * self.shard_cost).max(0.0)
    }

    /// Returns whether each member has about its share of the shards, so that only load can cause a move.
    pub fn has_even_counts(&self) -> bool {
        let max_difference = COUNT_TOLERANCE * self.fair_shard_count;
        (self.members.iter()).all(|usage| {
            (f64::from(usage.shard_count) - self.fair_shard_count).abs() <= max_difference.max(1.0)
        })
    }

    /// Returns whether the cost of some member differs from its share by more than its tolerance.
    pub fn has_imbalance(&self) -> bool {
        self.members
            .iter()
            .any(|usage| self.get_excess_cost(usage).abs() >= self.get_tolerance(usage))
    }

    /// Returns by how much the member's cost may differ from its share.
    fn get_tolerance(&self, usage: &Usage) -> f64 {
        let count_tolerance = COUNT_TOLERANCE * self.fair_shard_count;
        let excess_count = f64::from(usage.shard_count) - self.fair_shard_count;
        let is_count_due = excess_count * self.get_excess_cost(usage).signum() > count_tolerance;
        let load_tolerance = if is_count_due && !self.has_recent_saturation {
            LOAD_TOLERANCE
        } else {
            DRIFT_TOLERANCE
        };
        let tolerance = count_tolerance * self.shard_cost + load_tolerance * self.get_fair_load();
        tolerance.max(0.75 * self.shard_cost)
    }

    /// Returns whether moving `cost` narrows the gap between two members enough that no move undoes it.
    fn is_improvement(&self, donor: &Usage, receiver: &Usage, cost: f64) -> bool {
        self.get_cost(receiver) + cost <= self.get_cost(donor) - cost * 2.0 / 3.0
    }

    /// Gives each of `shards`, the busiest first, to the member that then has the least cost.
    /// Rendezvous hashing breaks ties, so nodes with the same inputs get the same result.
    ///
    /// A member counts as having at least its share. One that has just joined would otherwise get all.
    pub fn assign_shards(mut self, mut shards: Vec<ShardLoad>) -> Vec<(ShardId, IncarnationId)> {
        shards.sort_by(|left, right| right.1.total_cmp(&left.1));
        for index in 0..self.members.len() {
            self.members[index].load -= self.get_excess_cost(&self.members[index]).min(0.0);
        }
        let assign_shard = |(shard, load): ShardLoad| {
            let index = (0..self.members.len()).min_by_key(|&index| {
                let usage = &self.members[index];
                // Positive numbers have the order of their bits.
                (
                    self.get_cost(usage).to_bits(),
                    Reverse(compute_score(usage.member.0, shard.0.into())),
                )
            })?;
            self.members[index].add_shard(load);
            Some((shard, self.members[index].member))
        };
        shards.into_iter().filter_map(assign_shard).collect()
    }

    /// Returns a member that should ask `donor` for shards, if `donor` has too much. `seed` spreads the
    /// donors over the receivers.
    pub fn find_receiver(&self, donor: &Usage, seed: u64) -> Option<IncarnationId> {
        if donor.capacity.is_overloaded {
            let receivers = self.members.iter().map(|receiver| {
                let load = self.model.compute_relief_load(donor, receiver);
                ((load * compute_score(receiver.member.0, seed) as f64).to_bits(), receiver.member)
            });
            return Some(receivers.max().filter(|(priority, _)| *priority > 0)?.1);
        } else if self.get_excess_cost(donor) < self.get_tolerance(donor) {
            return None;
        }
        let receivers = self.members.iter().filter(|receiver| {
            self.get_excess_cost(receiver) < 0.0
                && self.is_improvement(donor, receiver, self.shard_cost)
        });
        let receiver = receivers.max_by_key(|receiver| self.draw_priority(receiver, seed))?;
        Some(receiver.member)
    }

    /// Members that are farther from their share tend to come first.
    fn draw_priority(&self, usage: &Usage, seed: u64) -> u64 {
        (self.get_excess_cost(usage).abs() * compute_score(usage.member.0, seed) as f64).to_bits()
    }

    /// Returns the requests of `receiver` for one round, each with its donor. A receiver within its
    /// tolerance asks only donors that exceed theirs, and whose figures satisfy `is_fresh`.
    pub fn plan_requests(
        &self,
        receiver: &Usage,
        is_fresh: impl Fn(IncarnationId) -> bool,
        seed: u64,
    ) -> Vec<(IncarnationId, ShardRequest)> {
        if receiver.is_saturated || receiver.capacity.is_overloaded {
            return Vec::new();
        }
        let get_load = |donor| self.model.compute_relief_load(donor, receiver);
        let loads = self.members.iter().map(|donor| (get_load(donor), donor));
        if let Some((load, donor)) = loads.max_by(|left, right| left.0.total_cmp(&right.0))
            && load > 0.0
        {
            return vec![(donor.member, ShardRequest::create_relief(receiver))];
        }
        // Its count may be low because it has given relief, which further shards would undo.
        if self.has_recent_saturation
            && receiver.load > (1.0 - 2.0 * LOAD_TOLERANCE) * self.get_fair_load()
            && f64::from(receiver.shard_count) > DRIFT_TOLERANCE * self.fair_shard_count
        {
            return self.plan_relief(receiver).into_iter().collect();
        }
        let mut missing_cost = -self.get_excess_cost(receiver);
        let has_deficit = missing_cost >= self.get_tolerance(receiver);
        let is_donor = |donor: &&Usage| {
            let excess_cost = self.get_excess_cost(donor);
            excess_cost > 0.0
                && self.is_improvement(donor, receiver, self.shard_cost)
                && (has_deficit
                    || excess_cost >= self.get_tolerance(donor) && is_fresh(donor.member))
        };
        let mut donors: Vec<_> = self.members.iter().filter(is_donor).collect();
        donors.sort_by_cached_key(|donor| Reverse(self.draw_priority(donor, seed)));
        let mut remaining_load =
            (self.fair_cost * LOAD_PER_ROUND).min(self.model.get_return_load(receiver));
        let mut expected_usage = *receiver;
        let create_request = |donor: &Usage| {
            (missing_cost > 0.0 && remaining_load > 0.0).then_some(())?;
            let mean_cost = self.get_cost(donor) / f64::from(donor.shard_count.max(1));
            let max_cost = self.get_excess_cost(donor).min(missing_cost).max(mean_cost);
            let request = ShardRequest {
                receiver: expected_usage,
                max_cost,
                max_load: remaining_load,
                is_relief: false,
            };
            let shard_count = (max_cost / mean_cost).round();
            expected_usage.shard_count += shard_count as u32;
            expected_usage.load += shard_count * (mean_cost - self.shard_cost);
            remaining_load -= shard_count * (mean_cost - self.shard_cost);
            missing_cost -= shard_count * mean_cost;
            Some((donor.member, request))
        };
        let requests: Vec<_> =
            donors.into_iter().take(MAX_REQUESTS_PER_ROUND).map_while(create_request).collect();
        if requests.is_empty() {
            self.plan_relief(receiver).into_iter().collect()
        } else {
            requests
        }
    }

    /// Returns a request to the busiest saturated member, whose recovery depends on the spare rate of its link.
    fn plan_relief(&self, receiver: &Usage) -> Option<(IncarnationId, ShardRequest)> {
        let donors = self.members.iter().filter(|donor| compute_relief_load(donor, receiver) > 0.0);
        let donor = donors.max_by(|left, right| left.load.total_cmp(&right.load))?;
        Some((donor.member, ShardRequest::create_relief(receiver)))
    }

    /// Like `select_shards`, for a request for relief to a `donor` that is overloaded.
    pub fn select_overload_relief(
        &self,
        donor: Usage,
        shards: Vec<ShardLoad>,
        request: &ShardRequest,
        is_cached: impl Fn(&ShardLoad) -> bool,
    ) -> Vec<ShardLoad> {
        self.model.select_relief(donor, request.receiver, shards, is_cached)
    }

    /// Returns those of `shards` that `donor` gives in answer to `request`. `get_scores` returns those of the donor and of
    /// the receiver in rendezvous hashing.
    pub fn select_shards(
        &self,
        mut donor: Usage,
        mut shards: Vec<ShardLoad>,
        request: &ShardRequest,
        get_scores: impl Fn(ShardId) -> [u64; 2],
    ) -> Vec<ShardLoad> {
        let ShardRequest { mut receiver, mut max_cost, mut max_load, is_relief } = *request;
        if is_relief {
            return select_relief(donor, receiver, shards);
        }
        // A receiver that is the busier one gets idle shards. Another that lacks shards gets an even sample, first of
        // those that it had or whose standby it is. Any other gets its load in the fewest moves.
        if receiver.load > donor.load {
            shards.sort_by(|left, right| left.1.total_cmp(&right.1));
        } else if f64::from(receiver.shard_count + 1)
            < (1.0 - LOAD_TOLERANCE) * self.fair_shard_count
        {
            shards.sort_by_cached_key(|(shard, _)| {
                let [donor_score, receiver_score] = get_scores(*shard);
                Reverse((receiver_score > donor_score, receiver_score))
            });
        } else {
            shards.sort_by(|left, right| right.1.total_cmp(&left.1));
        }
        shards.retain(|&(_, load)| {
            let cost = self.shard_cost + load;
            // Idle shards are no relief for a member that has too much load.
            let is_useful = load >= self.shard_cost || receiver.shard_count + 1 < donor.shard_count;
            // A move that makes the receiver the busier one would saturate it, and then be undone.
            let keeps_order = receiver.load + load <= donor.load || load <= self.shard_cost / 8.0;
            // A receiver that is filled beyond its share passes a shard on, unless nobody has more room.
            let has_more_room =
                |member: &Usage| self.get_cost(member) + cost / 2.0 < self.get_cost(&receiver);
            let is_needed = self.get_excess_cost(&receiver) + cost / 2.0 < 0.0
                || !self
                    .members
                    .iter()
                    .any(|member| member.member != receiver.member && has_more_room(member));
            let is_selected = is_useful
                && keeps_order
                && is_needed
                && max_load > 0.0
                && cost * 0.75 <= max_cost
                && self.get_excess_cost(&donor) > 0.0
                && self.is_improvement(&donor, &receiver, cost);
            if is_selected {
                receiver.add_shard(load);
                (donor.shard_count, donor.load) = (donor.shard_count - 1, donor.load - load);
                (max_cost, max_load) = (max_cost - cost, max_load - load);
            }
            is_selected
        });
        shards
    }
}

/// Returns the load whose move would make both members equal, if `donor` is saturated and clearly busier.
fn compute_relief_load(donor: &Usage, receiver: &Usage) -> f64 {
    let excess_load = (donor.load - receiver.load) / 2.0;
    let is_due =
        donor.is_saturated && !receiver.is_saturated && excess_load > donor.load * RELIEF_TOLERANCE;
    if is_due { excess_load } else { 0.0 }
}

/// Returns the few busiest of `shards` that fit in the relief load. Counts and `LOAD_TOLERANCE` do not apply.
fn select_relief(
    mut donor: Usage,
    mut receiver: Usage,
    mut shards: Vec<ShardLoad>,
) -> Vec<ShardLoad> {
    shards.sort_by(|left, right| right.1.total_cmp(&left.1));
    shards.retain(|&(_, load)| {
        let relief_load = compute_relief_load(&donor, &receiver);
        let is_selected = relief_load > 0.0 && (relief_load / 8.0..=relief_load).contains(&load);
        if is_selected {
            (donor.load, receiver.load) = (donor.load - load, receiver.load + load);
        }
        is_selected
    });
    shards
}

#[cfg(test)]
mod tests;

//! What one node believes about the members and the owner of each shard.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::{Epoch, IncarnationId, Lsn, ShardId};
use flotilla_runtime::CancellationToken;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::control::FailureDetector;
use crate::messenger::Link;
use crate::{Capacity, Usage};

/// Each node watches this many responsive members that follow it on the ring.
pub(crate) const WATCHED_MEMBER_COUNT: usize = 3;

/// The weight in the division of orphans of a member that has as many idle cores as its peers.
pub const MAX_ORPHAN_WEIGHT: u8 = 4;

/// A manifest's ownership fields, as last heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub epoch: Epoch,
    pub owner: Option<IncarnationId>,
}

impl Route {
    /// Within an epoch, a release follows the claim.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.epoch, self.owner.is_none()) > (other.epoch, other.owner.is_none())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) enum Phase {
    #[default]
    Joining,
    Accepting,
    Draining,
}

/// Why a member is drained for being slow.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Slowness {
    Store,
    /// Its processor or its link to the peers also delays the requests that it only forwards.
    Entry,
}

/// What a member says of itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MemberState {
    /// Orders the states of one member, which may arrive in any order.
    pub counter: u64,
    pub phase: Phase,
    pub request_rate: u32,
    /// See `ShardLoad`. That of all shards, and of the busiest.
    pub load: u32,
    pub peak_load: u32,
    pub is_saturated: bool,
    pub capacity: Capacity,
    /// By how much its weight is below `MAX_ORPHAN_WEIGHT`.
    pub weight_reduction: u8,
    /// Its check of a step is likely to end in a takeover.
    pub is_suspect: bool,
    /// It has failed the check of a kind of store request.
    pub has_store_fault: bool,
    /// It can then replace no member, and so does not count as a watcher.
    pub lacks_log_quorum: bool,
    pub is_throttled: bool,
    pub slowness: Option<Slowness>,
    pub log_latency: Duration,
    /// The moving average of how late its timer is.
    pub wake_delay: Duration,
    /// The lowest of its latest pings of each watched member.
    pub round_trip: Duration,
    /// It shows a sealer that batches after the last heartbeat have been deleted.
    pub durable_lsn: Lsn,
}

/// What a member says of itself, and never changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberProfile {
    /// `Bytes`, so that each response can name it without a copy.
    pub client_url: Bytes,
    pub version: String,
    pub zone: Option<String>,
}

#[derive(Default)]
pub(crate) struct ContactTimes {
    pub last_state: Duration,
    pub last_reply: Duration,
    pub last_record_read: Option<Duration>,
}

/// An incarnation that is not known to be sealed.
pub struct Member {
    pub incarnation: IncarnationId,
    pub address: String,
    address_hash: u64,
    pub(crate) profile: OnceLock<MemberProfile>,
    pub(crate) state: Mutex<MemberState>,
    pub(crate) contact_times: Mutex<ContactTimes>,
    pub(crate) link: Mutex<Link>,
    pub(crate) detector: Mutex<FailureDetector>,
    /// Wakes its check when a ping's result confirms its failure.
    pub(crate) failure_signal: tokio::sync::Notify,
    /// False until it is known that this node's store is the member's, and not a copy of that.
    pub(crate) has_same_store: AtomicBool,
    /// Whether this node watches the member, and is about to find that it has failed.
    pub(crate) is_suspected: AtomicBool,
    pub(crate) refusal_warning: Once,
    pub(crate) sealed: CancellationToken,
}

impl Member {
    /// Returns `None` until the member's first announcement has arrived.
    pub fn get_profile(&self) -> Option<&MemberProfile> {
        self.profile.get()
    }

    pub(crate) fn get_zone(&self) -> Option<&str> {
        self.get_profile()?.zone.as_deref()
    }

    /// Returns whether the member takes shards: it has joined, and is not draining.
    pub fn is_accepting(&self) -> bool {
        self.get_phase() == Phase::Accepting
    }

    pub(crate) fn get_phase(&self) -> Phase {
        self.state.lock().phase
    }

    /// For rendezvous hashing. It depends on the address, so a restarted node gets the shards that it has cached.
    pub fn compute_score(&self, key: u64) -> u64 {
        compute_score(self.address_hash, key)
    }

    pub fn get_request_rate(&self) -> u32 {
        self.state.lock().request_rate
    }

    pub(crate) fn get_load(&self) -> u32 {
        self.state.lock().load
    }

    pub fn get_orphan_weight(&self) -> u8 {
        MAX_ORPHAN_WEIGHT.saturating_sub(self.state.lock().weight_reduction).max(1)
    }

    pub fn is_suspected(&self) -> bool {
        self.is_suspected.load(Ordering::Relaxed)
    }

    /// Returns whether the member is replaced for a fault that no request has caused.
    pub fn has_store_fault(&self) -> bool {
        self.state.lock().has_store_fault
    }

    pub(crate) fn lacks_log_quorum(&self) -> bool {
        self.state.lock().lacks_log_quorum
    }

    pub fn is_slow(&self) -> bool {
        self.get_slowness().is_some()
    }

    pub(crate) fn get_slowness(&self) -> Option<Slowness> {
        self.state.lock().slowness
    }

    /// Returns what the member adds to a request that it forwards, which waits for a core three times.
    pub(crate) fn get_entry_delay(&self) -> Duration {
        let state = self.state.lock();
        3 * state.wake_delay + state.round_trip
    }

    /// Returns what the member adds to a commit, whatever the tenant.
    pub(crate) fn get_delay(&self) -> Duration {
        self.get_entry_delay() + self.state.lock().log_latency
    }

    /// Returns when this node last received the member's state.
    pub fn get_state_time(&self) -> Duration {
        self.contact_times.lock().last_state
    }

    /// Only the member itself calls this.
    pub(crate) fn update_state(&self, update: impl FnOnce(&mut MemberState)) {
        let mut state = self.state.lock();
        update(&mut state);
        state.counter += 1;
    }
}

pub struct View {
    members: BTreeMap<IncarnationId, Arc<Member>>,
    sealed: BTreeSet<IncarnationId>,
    /// The members whose logs are frozen, and are being sealed.
    failed: BTreeSet<IncarnationId>,
    routes: Vec<Route>,
    owned_shards: BTreeMap<IncarnationId, BTreeSet<ShardId>>,
    /// The shards without a known live owner, and since when.
    orphans: BTreeMap<ShardId, Duration>,
    /// Who should claim the orphans of sealed members.
    assignments: BTreeMap<ShardId, IncarnationId>,
}

impl View {
    pub(crate) fn new(shard_count: u32, now: Duration) -> Self {
        Self {
            members: BTreeMap::new(),
            sealed: BTreeSet::new(),
            failed: BTreeSet::new(),
            routes: vec![Route::default(); shard_count as usize],
            owned_shards: BTreeMap::new(),
            orphans: (0..shard_count).map(|shard| (ShardId(shard), now)).collect(),
            assignments: BTreeMap::new(),
        }
    }

    pub fn get_member(&self, incarnation: IncarnationId) -> Option<&Arc<Member>> {
        self.members.get(&incarnation)
    }

    /// Includes this node.
    pub fn get_members(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.members.values()
    }

    /// Returns the other members in ring order, starting after `incarnation`.
    pub(crate) fn get_successors(
        &self,
        incarnation: IncarnationId,
    ) -> impl Iterator<Item = &Arc<Member>> {
        let later = self.members.range((Excluded(incarnation), Unbounded));
        later.chain(self.members.range(..incarnation)).map(|(_, member)| member)
    }

    pub fn is_sealed(&self, incarnation: IncarnationId) -> bool {
        self.sealed.contains(&incarnation)
    }

    pub(crate) fn is_known(&self, incarnation: IncarnationId) -> bool {
        self.members.contains_key(&incarnation) || self.is_sealed(incarnation)
    }

    /// Returns whether `member` counts toward a majority. One that has never joined does not.
    pub(crate) fn is_voter(&self, member: &Member) -> bool {
        member.get_phase() != Phase::Joining
            || member.is_slow()
            || self.get_shard_count(member.incarnation) > 0
    }

    /// Returns whether `member` has shards, or may be given some.
    pub(crate) fn is_needed(&self, member: &Member) -> bool {
        self.get_shard_count(member.incarnation) > 0 || member.is_accepting()
    }

    /// A tenth of the members may be drained for being slow, or up to three as a minority. Of too many, the last return.
    pub(crate) fn allows_slowness(&self, own: &Member) -> bool {
        let is_counted = |member: &&Arc<Member>| {
            member.is_accepting() || member.is_slow() || member.incarnation == own.incarnation
        };
        let member_count = self.get_members().filter(is_counted).count();
        let preceding = self.get_members().filter(|member| {
            member.is_slow() && (member.incarnation < own.incarnation || !own.is_slow())
        });
        preceding.count() < (member_count.saturating_sub(1) / 2).min(3).max(member_count / 10)
    }

    /// Returns those of the accepting members.
    pub fn list_usages(&self) -> Vec<Usage> {
        let get_usage = |member: &Arc<Member>| {
            let state = member.state.lock();
            (state.phase == Phase::Accepting).then(|| Usage {
                member: member.incarnation,
                shard_count: self.get_shard_count(member.incarnation),
                load: state.load.into(),
                peak_load: state.peak_load.into(),
                is_saturated: state.is_saturated,
                capacity: state.capacity,
            })
        };
        self.get_members().filter_map(get_usage).collect()
    }

    pub fn get_route(&self, shard: ShardId) -> Route {
        self.routes[shard.0 as usize]
    }

    pub fn get_shard_count(&self, owner: IncarnationId) -> u32 {
        self.owned_shards.get(&owner).map_or(0, |shards| shards.len() as u32)
    }

    pub fn get_orphans(&self) -> &BTreeMap<ShardId, Duration> {
        &self.orphans
    }

    /// Returns the accepting member that should claim `shard`: the assigned one, or else the first by
    /// rendezvous hashing. Nodes that disagree only compete for the manifest.
    pub fn find_preferred_member(&self, shard: ShardId) -> Option<&Arc<Member>> {
        self.find_assigned_member(shard).or_else(|| {
            let members = self.get_members().filter(|member| member.is_accepting());
            members.max_by_key(|member| member.compute_score(shard.0.into()))
        })
    }

    /// Returns whether `incarnation` may claim the orphan `shard` once `rank` members have failed to.
    pub fn is_claim_due(&self, incarnation: IncarnationId, shard: ShardId, rank: usize) -> bool {
        match self.find_assigned_member(shard) {
            Some(member) if member.incarnation == incarnation => true,
            Some(_) if rank == 0 => false,
            _ => self.is_within_rank(incarnation, shard.0.into(), rank),
        }
    }

    fn find_assigned_member(&self, shard: ShardId) -> Option<&Arc<Member>> {
        self.get_member(*self.assignments.get(&shard)?).filter(|member| member.is_accepting())
    }

    /// All nodes must agree without a message. So the only inputs are the phases and weights, which are broadcast,
    /// and not counts and loads, of which their views differ. A shard goes to its first member by rendezvous
    /// hashing that is below its share, so few change their standby when a member or a shard is added.
    /// The members in the owner's zone may fail with it, so they get shards only if no other can.
    fn choose_successors(
        &self,
        owner: IncarnationId,
        owner_zone: Option<&str>,
        shards: &BTreeSet<ShardId>,
    ) -> BTreeMap<ShardId, IncarnationId> {
        let mut members = self.list_usages();
        members.retain(|usage| usage.member != owner && !self.failed.contains(&usage.member));
        // The one exception: such a member is about to be replaced too, and a disagreement only delays the claim.
        let has_quorum = |usage: &Usage| !self.members[&usage.member].lacks_log_quorum();
        if members.iter().any(has_quorum) {
            members.retain(has_quorum);
        }
        let is_in_other_zone = |usage: &Usage| {
            owner_zone.is_none() || self.members[&usage.member].get_zone() != owner_zone
        };
        if members.iter().any(is_in_other_zone) {
            members.retain(is_in_other_zone);
        }
        let members = members.iter().map(|usage| &self.members[&usage.member]);
        let mut shares: Vec<_> =
            members.map(|member| (member, f64::from(member.get_orphan_weight()))).collect();
        let total_weight: f64 = shares.iter().map(|(_, weight)| weight).sum();
        shares
            .iter_mut()
            .for_each(|(_, share)| *share = *share * shards.len() as f64 / total_weight);
        let choose_successor = |shard: &ShardId| {
            let (member, share) = shares.iter_mut().max_by_key(|(member, share)| {
                (*share >= 1.0, *share > 0.0, member.compute_score(shard.0.into()))
            })?;
            *share -= 1.0;
            Some((*shard, member.incarnation))
        };
        shards.iter().filter_map(choose_successor).collect()
    }

    pub fn get_failed_members(&self) -> &BTreeSet<IncarnationId> {
        &self.failed
    }

    /// Returns the member that is likely to get each shard of `owner` once that is sealed.
    pub fn predict_successors(&self, owner: IncarnationId) -> BTreeMap<ShardId, IncarnationId> {
        let zone = self.get_member(owner).and_then(|member| member.get_zone());
        self.owned_shards
            .get(&owner)
            .map(|shards| self.choose_successors(owner, zone, shards))
            .unwrap_or_default()
    }

    /// Returns whether this is new.
    pub(crate) fn record_failure(&mut self, incarnation: IncarnationId) -> bool {
        self.members.contains_key(&incarnation) && self.failed.insert(incarnation)
    }

    /// Returns whether at most `rank` accepting members rank before `incarnation` for `key`.
    pub fn is_within_rank(&self, incarnation: IncarnationId, key: u64, rank: usize) -> bool {
        let own_rank = self.get_member(incarnation).map(|member| member.compute_score(key));
        let mut preceding = (self.get_members())
            .filter(|member| Some(member.compute_score(key)) > own_rank && member.is_accepting());
        preceding.nth(rank).is_none()
    }

    /// Returns `None` if the incarnation is sealed.
    pub(crate) fn add_member(
        &mut self,
        incarnation: IncarnationId,
        address: &str,
    ) -> Option<Arc<Member>> {
        let create_member = || Member {
            incarnation,
            address: address.to_owned(),
            address_hash: xxh3_64(address.as_bytes()),
            profile: OnceLock::new(),
            state: Mutex::default(),
            contact_times: Mutex::default(),
            link: Mutex::default(),
            detector: Mutex::default(),
            failure_signal: Default::default(),
            has_same_store: AtomicBool::new(false),
            is_suspected: AtomicBool::new(false),
            refusal_warning: Once::new(),
            sealed: CancellationToken::new(),
        };
        (!self.is_sealed(incarnation)).then(|| {
            self.members.entry(incarnation).or_insert_with(|| create_member().into()).clone()
        })
    }

    /// Returns how many shards the incarnation had, or `None` if its seal was known.
    pub(crate) fn record_seal(
        &mut self,
        incarnation: IncarnationId,
        now: Duration,
    ) -> Option<usize> {
        self.sealed.insert(incarnation).then_some(())?;
        self.failed.remove(&incarnation);
        let member = self.members.remove(&incarnation);
        if let Some(member) = &member {
            member.sealed.cancel();
        }
        let mut shards = self.owned_shards.remove(&incarnation).unwrap_or_default();
        let shard_count = shards.len();
        self.orphans.extend(shards.iter().map(|&shard| (shard, now)));
        let unclaimed = self.assignments.extract_if(.., |_, member| *member == incarnation);
        shards.extend(unclaimed.map(|(shard, _)| shard));
        let zone = member.as_ref().and_then(|member| member.get_zone());
        self.assignments.extend(self.choose_successors(incarnation, zone, &shards));
        Some(shard_count)
    }

    /// Returns whether `route` is new.
    pub(crate) fn record_route(&mut self, shard: ShardId, route: Route, now: Duration) -> bool {
        let Some(known) = self.routes.get_mut(shard.0 as usize) else { return false };
        if !route.is_newer_than(known) {
            return false;
        }
        let previous_owner = std::mem::replace(known, route).owner;
        if let Some(shards) = previous_owner.and_then(|owner| self.owned_shards.get_mut(&owner)) {
            shards.remove(&shard);
        }
        match route.owner.filter(|owner| !self.is_sealed(*owner)) {
            Some(owner) => {
                self.owned_shards.entry(owner).or_default().insert(shard);
                self.orphans.remove(&shard);
                self.assignments.remove(&shard);
            }
            None => drop(self.orphans.insert(shard, now)),
        }
        true
    }

    pub(crate) fn list_owned_shards(&self, owner: IncarnationId) -> Vec<(ShardId, Epoch)> {
        let shards = self.owned_shards.get(&owner).into_iter().flatten();
        shards.map(|&shard| (shard, self.get_route(shard).epoch)).collect()
    }
}

pub(crate) fn compute_score(seed: u64, key: u64) -> u64 {
    xxh3_64_with_seed(&key.to_le_bytes(), seed)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARDS_PER_MEMBER: u32 = 25;

    /// Seals the first `sealed_count` members, and returns the most orphans that one member gets.
    fn count_max_orphans(member_count: u32, sealed_count: u64) -> usize {
        let mut view = View::new(member_count * SHARDS_PER_MEMBER, Duration::ZERO);
        for shard in 0..member_count * SHARDS_PER_MEMBER {
            let owner = IncarnationId((shard % member_count).into());
            view.add_member(owner, "").unwrap().state.lock().phase = Phase::Accepting;
            view.record_route(
                ShardId(shard),
                Route { epoch: Epoch(1), owner: Some(owner) },
                Duration::ZERO,
            );
        }
        for index in 0..sealed_count {
            view.record_seal(IncarnationId(index), Duration::ZERO);
        }
        let mut counts = BTreeMap::new();
        for &shard in view.get_orphans().keys() {
            let preferred = view.find_preferred_member(shard).unwrap().incarnation;
            let members = view.members.keys().filter(|id| view.is_claim_due(**id, shard, 0));
            assert!(members.eq([&preferred]));
            *counts.entry(preferred).or_default() += 1;
        }
        counts.into_values().max().unwrap()
    }

    #[test]
    fn shards_go_to_their_standbys_in_other_zones() {
        let mut view = View::new(24, Duration::ZERO);
        for index in 0..6 {
            let member = view.add_member(IncarnationId(index), &index.to_string()).unwrap();
            member.state.lock().phase = Phase::Accepting;
            let zone = Some((index % 3).to_string());
            let profile = MemberProfile { client_url: Bytes::new(), version: String::new(), zone };
            member.profile.set(profile).unwrap();
        }
        let owner = IncarnationId(0);
        for shard in (0..24).map(ShardId) {
            view.record_route(shard, Route { epoch: Epoch(1), owner: Some(owner) }, Duration::ZERO);
        }
        let standbys = view.predict_successors(owner);
        let members: BTreeSet<_> = standbys.values().map(|member| member.0).collect();
        assert_eq!(members, [1, 2, 4, 5].into());
        view.record_seal(owner, Duration::ZERO);
        assert_eq!(view.assignments, standbys);
    }

    #[test]
    fn orphans_are_spread_evenly() {
        assert_eq!(count_max_orphans(6, 1), 5);
        assert_eq!(count_max_orphans(40, 1), 1);
        assert!(count_max_orphans(40, 13) <= 15, "the mean is 12");
    }
}

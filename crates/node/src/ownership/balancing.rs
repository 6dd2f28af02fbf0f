//! Performs the moves by which `Placement` evens out the members' shards and load.
//!
//! A node that has too little asks others for shards. One that has too much only sends its figures to
//! such a node. So each move is decided from the exact figures of both sides, without a coordinator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::{
    Cluster, MAX_ORPHAN_WEIGHT, Member, Placement, ShardLoad, ShardRequest, Usage,
    compare_idle_cores, has_replacement,
};
use flotilla_engine::Engine;
use flotilla_format::keys::PACK_PREFIX;
use flotilla_format::{IncarnationId, ShardId};
use flotilla_runtime::{Pool, Runtime};
use flotilla_shard::OwnedShards;
use flotilla_store::Store;
use futures::future::join_all;
use parking_lot::Mutex;

use super::ShardMover;
use super::capacity::{CapacityMeter, LIMIT_RETENTION, Sample};
use super::loads::LoadMeter;
use super::moves::MoveReason;
use crate::protocol::PeerRequest;

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// The pause after requests that have brought no shard.
const REFUSAL_DELAY: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration =
    MoveReason::Balance.get_warming_timeout().saturating_add(Duration::from_secs(10));
/// A shard without an owner is about to change the members' figures, unless it has had none for this long.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);

/// For this time after a member was saturated, even loads matter more than even shard counts.
const SATURATION_RETENTION: Duration = Duration::from_secs(120);

/// Decides which of this node's shards move, and to which members.
pub(crate) struct Balancer {
    pub(super) runtime: Runtime,
    pub(super) cluster: Arc<Cluster>,
    store: Store,
    shards: Arc<OwnedShards>,
    shard_count: u32,
    base_load: u32,
    loads: Mutex<LoadMeter>,
    capacity: Mutex<CapacityMeter>,
    /// When this node took each as relief. A shard that overloads any owner must not move on and on.
    relief_times: Mutex<BTreeMap<ShardId, Duration>>,
    /// The shards that this node has selected for a receiver.
    leaving_shards: Mutex<BTreeSet<ShardId>>,
    /// Those whose last move has failed, as with an open transaction. Others are tried first.
    failed_shards: Mutex<BTreeSet<ShardId>>,
    /// Whether this node's last round has asked for shards, and has not been refused.
    is_filling: AtomicBool,
    /// When this node last saw a saturated member.
    saturation_time: Mutex<Option<Duration>>,
}

impl Balancer {
    pub fn start(
        store: Store,
        engine: Arc<Engine>,
        cluster: Arc<Cluster>,
        shards: Arc<OwnedShards>,
        shard_count: u32,
        base_load: u32,
    ) -> Arc<Self> {
        let (loads, leaving_shards, failed_shards) = Default::default();
        let balancer = Arc::new(Self {
            runtime: store.get_runtime().clone(),
            cluster,
            store,
            shards,
            shard_count,
            base_load,
            loads,
            capacity: Mutex::default(),
            relief_times: Mutex::default(),
            leaving_shards,
            failed_shards,
            saturation_time: Mutex::default(),
            is_filling: AtomicBool::new(false),
        });
        balancer.runtime.spawn(Pool::Background, balancer.clone().measure_loads(engine));
        balancer.runtime.spawn(Pool::Background, balancer.clone().balance_shards());
        balancer
    }

    async fn measure_loads(self: Arc<Self>, engine: Arc<Engine>) {
        loop {
            let start_time = self.runtime.get_monotonic_time();
            self.runtime.sleep(ROUND_INTERVAL).await;
            let shards = self.shards.get_all();
            let works = shards.iter().map(|shard| (shard.id, shard.activity.take_work()));
            let interval = self.runtime.get_elapsed_time(start_time);
            let is_delayed = self.cluster.is_delayed();
            let offered_load = self.loads.lock().record_work(works, interval);
            self.loads.lock().record_pressure(
                self.store.is_backlog_awaited(),
                is_delayed,
                interval,
            );
            if let Some(times) = self.runtime.read_processor_times() {
                let has_new_shard = shards.iter().any(|shard| shard.claim_time >= start_time)
                    || !self.cluster.get_view().get_failed_members().is_empty();
                let saturation = engine.get_saturation();
                self.record_capacity(Sample {
                    interval,
                    times,
                    saturation,
                    offered_load,
                    has_new_shard,
                });
            }
            self.publish_load();
        }
    }

    fn record_capacity(&self, sample: Sample) {
        let interval = sample.interval;
        self.capacity.lock().record_sample(sample);
        let own = self.compute_usage(&self.list_shard_loads());
        let mut peers = self.cluster.get_view().list_usages();
        peers.retain(|peer| peer.member != own.member);
        let (mut meter, weight) = (self.capacity.lock(), self.cluster.own.get_orphan_weight());
        let idle_ratio = compare_idle_cores(&own.capacity, &peers);
        if let Some(weight) = meter.update_weight(weight, idle_ratio, interval) {
            tracing::info!(weight, idle_ratio, "this node's share of orphans has changed");
            self.cluster.announce_orphan_weight(weight);
        }
        // Otherwise it is overloaded, and keeps what the peers have no capacity for.
        if meter.is_starved() && has_replacement(&own, peers) {
            self.cluster.drain_starved_node();
        }
        metrics::gauge!("flotilla_processor_share").set(own.capacity.processor_share);
        metrics::gauge!("flotilla_idle_cores").set(own.capacity.idle_cores);
    }

    fn publish_load(&self) {
        let usage = self.compute_usage(&self.list_shard_loads());
        let request_rate = self.loads.lock().get_request_rate();
        self.cluster.publish_usage(&usage, request_rate as u32);
        metrics::gauge!("flotilla_load_requests_per_second").set(request_rate);
    }

    pub(super) fn list_shard_loads(&self) -> Vec<ShardLoad> {
        let (shards, loads) = (self.shards.get_all(), self.loads.lock());
        shards.iter().map(|shard| (shard.id, loads.get_load(shard.id))).collect()
    }

    pub(super) fn compute_usage(&self, shards: &[ShardLoad]) -> Usage {
        let loads = shards.iter().map(|(_, load)| *load);
        let mut capacity = self.capacity.lock().get_capacity();
        // Balancing would otherwise give it the orphans that it has been spared.
        capacity.is_limited |= self.cluster.own.get_orphan_weight() < MAX_ORPHAN_WEIGHT;
        Usage {
            member: self.cluster.own.incarnation,
            shard_count: shards.len() as u32,
            load: loads.clone().fold(0.0, |sum, load| sum + load),
            peak_load: loads.fold(0.0, f64::max),
            is_saturated: self.loads.lock().is_saturated(),
            capacity,
        }
    }

    /// `exact_usages` replace what the view has of their members.
    pub(super) fn create_placement(&self, exact_usages: &[Usage]) -> Placement {
        let mut usages = self.cluster.get_view().list_usages();
        usages.retain(|usage| exact_usages.iter().all(|exact| exact.member != usage.member));
        usages.extend(exact_usages);
        self.create_placement_among(usages)
    }

    pub(super) fn create_placement_among(&self, usages: Vec<Usage>) -> Placement {
        let (now, mut saturation_time) =
            (self.runtime.get_monotonic_time(), self.saturation_time.lock());
        if usages.iter().any(|usage| usage.is_saturated) {
            *saturation_time = Some(now);
        }
        let mut placement = Placement::new(usages, self.shard_count, self.base_load);
        placement.has_recent_saturation =
            saturation_time.is_some_and(|time| now < time + SATURATION_RETENTION);
        placement
    }

    /// Returns whether arriving shards need this node's link or processor.
    pub(super) fn is_filling(&self) -> bool {
        self.is_filling.load(Ordering::Relaxed) || self.capacity.lock().is_recovering()
    }

    async fn balance_shards(self: Arc<Self>) {
        // Since when load alone has been a reason for a move.
        let mut imbalance_time = None;
        loop {
            self.runtime.sleep_with_jitter(ROUND_INTERVAL).await;
            let own = self.compute_usage(&self.list_shard_loads());
            let is_recent = |time: &Duration| self.runtime.get_elapsed_time(*time) < CLAIM_TIMEOUT;
            let expects_claims = self.cluster.get_view().get_orphans().values().any(is_recent);
            self.is_filling.store(false, Ordering::Relaxed);
            if !self.cluster.own.is_accepting() || expects_claims {
                continue;
            }
            let (placement, seed) =
                (self.create_placement(&[own]), self.runtime.generate_random_u64());
            metrics::gauge!("flotilla_excess_cost").set(placement.get_excess_cost(&own));
            imbalance_time = (placement.has_imbalance() && placement.has_even_counts())
                .then(|| imbalance_time.unwrap_or_else(|| self.runtime.get_monotonic_time()));
            let receiver = placement.find_receiver(&own, seed);
            if let Some(receiver) = receiver.and_then(|receiver| self.cluster.get_member(receiver))
            {
                self.cluster.exchange_announcements(&receiver).await;
            }
            // A move costs many store requests, and an imbalance can wait.
            // A node whose commits are late may be about to be drained.
            if !self.cluster.own.is_accepting()
                || self.cluster.is_store_throttled()
                || self.cluster.is_main_bucket_overdue()
                || self.cluster.is_delayed()
            {
                continue;
            }
            let is_fresh = |donor| {
                self.cluster
                    .get_member(donor)
                    .is_some_and(|donor| is_recent(&donor.get_state_time()))
            };
            let mut requests = placement.plan_requests(&own, is_fresh, seed);
            // The members' loads are of different moments, so a step in all of them looks like an imbalance until
            // the figures from before it are no longer recent.
            if placement.has_even_counts() && imbalance_time.as_ref().is_none_or(is_recent) {
                requests.retain(|(_, request)| request.is_relief);
            }
            let calls =
                requests.into_iter().map(|(donor, request)| self.request_shards(donor, request));
            self.is_filling.store(calls.len() > 0, Ordering::Relaxed);
            let counts = join_all(calls).await;
            if !counts.is_empty() && counts.iter().all(Option::is_none) {
                self.is_filling.store(false, Ordering::Relaxed);
                self.runtime.sleep(REFUSAL_DELAY).await;
            }
        }
    }

    /// Returns `None` if no shard has moved.
    async fn request_shards(&self, donor: IncarnationId, request: ShardRequest) -> Option<()> {
        let is_relief = request.is_relief;
        let (donor, request) =
            (self.cluster.get_member(donor)?, PeerRequest::RequestShards(request));
        let call = self.cluster.call::<Vec<ShardLoad>>(&donor, &request, Bytes::new());
        let (shards, _) = self.runtime.run_with_timeout(REQUEST_TIMEOUT, call).await?.ok()?;
        for &(shard, load) in &shards {
            self.loads.lock().set_load(shard, load);
            if is_relief {
                self.relief_times.lock().insert(shard, self.runtime.get_monotonic_time());
            }
        }
        self.publish_load();
        self.cluster.exchange_announcements(&donor).await;
        (!shards.is_empty()).then_some(())
    }

    /// The receiving side of `request_shards`. Returns the shards that have moved.
    pub async fn give_shards(
        &self,
        mover: &impl ShardMover,
        request: ShardRequest,
    ) -> Vec<ShardLoad> {
        let Some(receiver) = self.cluster.get_member(request.receiver.member) else {
            return Vec::new();
        };
        // If its peers can store snapshots, this node is about to be drained. Otherwise a move would let the writers fill
        // one write budget after another, until no survivor could take over a node.
        if self.store.are_writes_stalled(PACK_PREFIX) {
            return Vec::new();
        }
        let (mut shards, reason) = self.select_leaving_shards(&request, &receiver);
        let moves = shards.iter().map(|(shard, _)| (*shard, Some(receiver.clone()))).collect();
        let moved_shards: BTreeSet<_> =
            mover.move_shards(moves, reason).await.into_iter().collect();
        shards.retain(|(shard, _)| {
            self.leaving_shards.lock().remove(shard);
            let has_moved = moved_shards.contains(shard);
            if !has_moved {
                self.failed_shards.lock().insert(*shard);
            }
            has_moved
        });
        self.capacity.lock().is_limited |= reason == MoveReason::Overload && !shards.is_empty();
        self.publish_load();
        shards
    }

    fn select_leaving_shards(
        &self,
        request: &ShardRequest,
        receiver: &Member,
    ) -> (Vec<ShardLoad>, MoveReason) {
        let mut leaving_shards = self.leaving_shards.lock();
        let mut shards = self.list_shard_loads();
        shards.retain(|(shard, _)| !leaving_shards.contains(shard));
        let own = self.compute_usage(&shards);
        let placement = self.create_placement(&[own, request.receiver]);
        let reason = if request.is_relief && own.capacity.is_overloaded {
            let mut times = self.relief_times.lock();
            times.retain(|_, time| self.runtime.get_elapsed_time(*time) < LIMIT_RETENTION);
            shards.retain(|(shard, _)| !times.contains_key(shard));
            MoveReason::Overload
        } else if self.loads.lock().has_waiting_writes() {
            MoveReason::Relief
        } else {
            MoveReason::Balance
        };
        let mut failed_shards = self.failed_shards.lock();
        let untried_shards =
            shards.iter().copied().filter(|(shard, _)| !failed_shards.contains(shard)).collect();
        let get_scores = |shard: ShardId| {
            [&*self.cluster.own, receiver].map(|member| member.compute_score(shard.0.into()))
        };
        let select_shards = |shards| match reason {
            MoveReason::Overload => {
                let standbys = self.cluster.get_view().predict_successors(own.member);
                placement.select_overload_relief(own, shards, request, |(shard, _)| {
                    standbys.get(shard) == Some(&receiver.incarnation)
                })
            }
            _ => placement.select_shards(own, shards, request, get_scores),
        };
        let shards = match select_shards(untried_shards) {
            selection if selection.is_empty() => {
                failed_shards.clear();
                select_shards(shards)
            }
            selection => selection,
        };
        leaving_shards.extend(shards.iter().map(|(shard, _)| *shard));
        if !shards.is_empty() {
            let (shard_count, load) = (shards.len(), self.compute_usage(&shards).load);
            tracing::info!(shard_count, load, ?reason, ?own, ?request, "giving shards for balance");
            let is_load_move = own.shard_count <= request.receiver.shard_count + 1;
            metrics::counter!("flotilla_load_moves_total").increment(if is_load_move {
                shard_count as u64
            } else {
                0
            });
        }
        (shards, reason)
    }
}

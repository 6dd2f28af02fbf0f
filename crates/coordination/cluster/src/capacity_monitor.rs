//! Measures this node's delays, compares them with its peers', and applies what `CapacityController`
//! decides.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::Lsn;
use flotilla_log::Log;
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::Store;
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, future};
use metrics::gauge;
use parking_lot::Mutex;
use strum::IntoEnumIterator;
use tokio::sync::Notify;

use crate::announcer::Announcer;
use crate::control::{
    CHECK_TIME, CapacityController, Delays, MAX_TIMEOUT, MIN_TIMEOUT, PeerReport, Resource,
    SLOW_DURATION, SUSPICION_DURATION, WINDOW_DURATION, compute_limit,
};
use crate::health::HealthMonitor;
use crate::messenger::Messenger;
use crate::protocol::ControlRequest;
use crate::view::WATCHED_MEMBER_COUNT;
use crate::{Capacity, ClusterServices, Directory};

/// A takeover, a surge of commits, or the backlog of a stall loads a node for up to this long, which
/// says nothing about its capacity.
const RECOVERY_DURATION: Duration = Duration::from_secs(60);
const PROBE_BYTES: Bytes = Bytes::from_static(&[0; 64 << 10]);
const COMPARED_PEER_COUNT: usize = 8;
const MAX_PROBE_CONCURRENCY: usize = 64;

pub(crate) struct CapacityMonitor {
    controller: Mutex<CapacityController>,
    sample_signal: Notify,
    /// The time and the result of the last `has_fast_link`.
    link_test: tokio::sync::Mutex<Option<(Duration, bool)>>,
    min_shedding_load: u32,
    /// Before this time the node has too few samples, and too little load, for peers to compare with.
    first_report_time: Duration,
    runtime: Runtime,
    store: Store,
    log: Arc<Log>,
    directory: Arc<Directory>,
    messenger: Arc<Messenger>,
    announcer: Arc<Announcer>,
    health_monitor: Arc<HealthMonitor>,
}

impl CapacityMonitor {
    pub fn start(
        services: &ClusterServices,
        messenger: Arc<Messenger>,
        announcer: Arc<Announcer>,
        health_monitor: Arc<HealthMonitor>,
    ) -> Arc<Self> {
        let monitor = Arc::new(Self {
            controller: Mutex::default(),
            sample_signal: Notify::new(),
            link_test: tokio::sync::Mutex::default(),
            min_shedding_load: services.min_shedding_load,
            first_report_time: messenger.runtime.get_monotonic_time() + WINDOW_DURATION,
            runtime: messenger.runtime.clone(),
            store: services.control_store.clone(),
            log: services.log.clone(),
            directory: messenger.directory.clone(),
            messenger,
            announcer,
            health_monitor,
        });
        monitor.runtime.spawn(Pool::Foreground, monitor.clone().sample_delays());
        monitor.runtime.spawn(Pool::Log, monitor.clone().adjust_capacity());
        monitor
    }

    pub fn export_gauges(&self) {
        let reference = self.get_watched_delays().unwrap_or_default();
        let controller = self.controller.lock();
        let (capacity, delays) = (controller.get_capacity(), controller.get_delays());
        gauge!("flotilla_weight").set(capacity.get_weight());
        gauge!("flotilla_slow_entry").set(u8::from(capacity.is_slow_entry));
        gauge!("flotilla_remaining_probes").set(controller.get_remaining_probe_count());
        for resource in Resource::iter() {
            let name = resource.into_str();
            gauge!("flotilla_delay_seconds", "resource" => name).set(delays.get_delay(resource));
            gauge!("flotilla_delay_limit_seconds", "resource" => name)
                .set(compute_limit(&reference, resource));
        }
    }

    /// The downloads of an incoming shard can fill any link. Those of a slow node's shards do not excuse this node,
    /// which may have the same fault.
    pub fn record_claim(&self) {
        if !self.directory.get_view().list_capacities().iter().any(Capacity::is_limited) {
            self.controller.lock().ignore_delays(self.runtime.get_monotonic_time() + SLOW_DURATION);
        }
    }

    pub fn record_round_trip(&self, round_trip: Duration, now: Duration) {
        self.controller.lock().record_round_trip(round_trip, now);
    }

    /// Call it on `Pool::Foreground`, whose delay it measures.
    async fn sample_delays(self: Arc<Self>) {
        let (log, interval) = (&self.log, Resource::Processor.get_sample_interval());
        let (mut wake_time, mut durable_lsn) = (self.runtime.get_monotonic_time(), Lsn::ZERO);
        let mut heartbeat_time = Duration::ZERO;
        loop {
            // A fixed interval could stay in phase with the period of a CPU quota.
            let thousandths = 500 + (self.runtime.generate_random_u64() % 1000) as u32;
            let now = self.runtime.get_monotonic_time();
            wake_time = now.max(wake_time + interval * thousandths / 1000);
            self.runtime.sleep(wake_time - now).await;
            let now = self.runtime.get_monotonic_time();
            let previous_lsn = std::mem::replace(&mut durable_lsn, log.get_durable_lsn());
            let last_lsn = log.get_last_lsn();
            let log_latency = (last_lsn > previous_lsn).then(|| log.get_latency());
            // A node without commits must report a stall too, or its peers take theirs for slowness.
            let stalled_time = self.health_monitor.get_write_stall_time();
            let heartbeat = *self.health_monitor.heartbeat_times.lock();
            let has_heartbeat =
                std::mem::replace(&mut heartbeat_time, heartbeat.end_time) < heartbeat.end_time;
            let heartbeat_latency = (has_heartbeat.then_some(heartbeat.latency))
                .or((stalled_time >= MIN_TIMEOUT).then_some(stalled_time));
            // A new node fills its cache, and a successor replays while the log is being sealed.
            let is_recovering = now < self.first_report_time
                || !self.directory.get_view().get_failed_members().is_empty();
            let reference = self.get_watched_delays();
            let delays = {
                let mut controller = self.controller.lock();
                controller.reference = reference;
                controller.record_last_lsn(last_lsn.0);
                controller.record_delay(Resource::Processor, now.saturating_sub(wake_time), now);
                if let Some(latency) = log_latency.or(heartbeat_latency) {
                    controller.record_delay(Resource::Store, latency, now);
                }
                if let Some(time) = self.directory.get_takeover_time() {
                    controller.ignore_delays(time + RECOVERY_DURATION);
                }
                // All nodes then have a backlog, and the last one to upload its own is not slow.
                let has_shared_stall = reference
                    .is_some_and(|delays| delays.get_delay(Resource::Store) >= MIN_TIMEOUT);
                if has_shared_stall {
                    controller.ignore_delays(now + RECOVERY_DURATION);
                }
                if is_recovering || self.store.has_transfer_burst() || self.store.is_throttled() {
                    controller.ignore_delays(now);
                }
                controller.get_delays()
            };
            self.directory.own.update_state(|state| {
                state.report = PeerReport { delays, upload_rate: self.store.get_upload_demand() }
            });
            if self.needs_idle_link(now) {
                self.store.suspend_paced_transfers(interval * 3 / 2);
            }
            self.sample_signal.notify_one();
        }
    }

    /// An outlier suspends its bulk transfers for a bounded time. If its log then recovers, they were the
    /// cause and it keeps its shards.
    fn needs_idle_link(&self, now: Duration) -> bool {
        let Some(reference) = self.get_watched_delays() else { return false };
        let slow_time = self.controller.lock().get_slow_time(&reference, Resource::Store, now);
        (SUSPICION_DURATION..SLOW_DURATION + SUSPICION_DURATION).contains(&slow_time)
            && self.may_shed()
            && self.has_cluster_load()
    }

    async fn adjust_capacity(self: Arc<Self>) {
        loop {
            self.sample_signal.notified().await;
            if !self.directory.own.is_accepting() {
                continue;
            }
            self.update_capacity(CapacityController::update);
            if self.suspects_slowness() {
                if self.limit_capacity().await.is_none() {
                    self.runtime.sleep(CHECK_TIME).await;
                }
            } else if self.controller.lock().is_probe_due(self.runtime.get_monotonic_time()) {
                let is_fast = self.probe_capacity().await;
                self.update_capacity(|controller, now| controller.record_probe(is_fast, now));
            }
        }
    }

    /// Tells all members of a change, because takeovers and drains must avoid a slow node at once.
    pub fn update_capacity<T>(
        &self,
        update: impl FnOnce(&mut CapacityController, Duration) -> T,
    ) -> T {
        let mut controller = self.controller.lock();
        let output = update(&mut controller, self.runtime.get_monotonic_time());
        let capacity = controller.get_capacity();
        drop(controller);
        if capacity != self.directory.own.get_capacity() {
            self.directory.own.update_state(|state| state.capacity = capacity);
            let weight = capacity.get_weight();
            tracing::info!(weight, ?capacity, "changed this node's share of the load");
            self.announcer.announce_shards(Vec::new());
        }
        output
    }

    /// Returns the latest reports of the watched members, which come with each ping.
    fn list_watched_reports(&self) -> Vec<PeerReport> {
        let view = self.directory.get_view();
        let watched =
            view.get_successors(self.directory.own.incarnation).take(WATCHED_MEMBER_COUNT);
        watched.map(|member| member.state.lock().report).collect()
    }

    /// Returns their lowest delays, so that slow neighbors do not hide this node's slowness.
    fn get_watched_delays(&self) -> Option<Delays> {
        let reports = self.list_watched_reports();
        let get_delay =
            |resource| reports.iter().map(|report| report.delays.get_delay(resource)).min();
        (!reports.is_empty())
            .then(|| Delays::from_fn(|resource| get_delay(resource).unwrap_or_default()))
    }

    pub fn is_slowing_down(&self) -> bool {
        let now = self.runtime.get_monotonic_time();
        self.get_watched_delays()
            .is_some_and(|reference| self.controller.lock().is_slowing_down(&reference, now))
            && self.has_cluster_load()
    }

    /// Returns whether one probe has the latency that a returning node must have. Small log uploads do not show
    /// that a link has slowed down, and the download of a shard would then delay all of the store's responses.
    pub async fn has_fast_link(&self) -> bool {
        let mut link_test = self.link_test.lock().await;
        let now = self.runtime.get_monotonic_time();
        if let Some((_, is_fast)) = link_test.filter(|(time, _)| now < *time + SLOW_DURATION) {
            return is_fast;
        }
        let Some(delays) = self.get_watched_delays() else { return true };
        let (_, latency) = PeerReport { delays, upload_rate: 0 }.compute_probe_target();
        let key = self.log.generate_unused_blob_key();
        let probe = self.store.put(&key, PROBE_BYTES);
        let is_fast = self.runtime.run_with_timeout(latency, probe).await.is_some();
        self.store.enqueue_deletion(vec![key]);
        *link_test = Some((now, is_fast));
        is_fast
    }

    fn suspects_slowness(&self) -> bool {
        let now = self.runtime.get_monotonic_time();
        let Some(reference) = self.get_watched_delays() else { return false };
        if self.controller.lock().find_slowness(&reference, now).is_none() || !self.may_shed() {
            return false;
        }
        // A node whose writes have stopped cannot release a shard, and is replaced instead.
        if self.health_monitor.get_write_stall_time() >= SUSPICION_DURATION {
            return false;
        }
        self.has_cluster_load() && !self.store.is_throttled()
    }

    fn may_shed(&self) -> bool {
        self.directory.own.get_capacity().is_limited()
            || self.directory.get_view().allows_slow_member()
    }

    fn has_cluster_load(&self) -> bool {
        let view = self.directory.get_view();
        let total_load: u64 = view.get_members().map(|member| u64::from(member.get_load())).sum();
        total_load >= u64::from(self.min_shedding_load) * view.get_members().count() as u64
    }

    /// Returns `None` if the capacity is unchanged.
    async fn limit_capacity(&self) -> Option<()> {
        let reference = self.fetch_peer_report().await.filter(|_| self.may_shed())?.delays;
        let weight_floor = self.directory.get_view().get_weight_floor();
        self.update_capacity(|controller, now| {
            let resource = controller.find_slowness(&reference, now)?;
            if resource == Resource::Store && controller.has_load_surge(&reference) {
                tracing::info!("a surge of commits delays the log, so this node keeps its shards");
                controller.ignore_delays(now + RECOVERY_DURATION);
                return None;
            }
            controller.record_slowness(resource, weight_floor, now);
            if resource == Resource::Store {
                // The shards' last records need the link.
                self.store.suspend_paced_transfers(MAX_TIMEOUT);
            }
            tracing::warn!(
                ?resource, delays = ?controller.get_delays().0, peer_delays = ?reference.0,
                "this node is slower than its peers in store, processor or network delay"
            );
            metrics::counter!("flotilla_capacity_reductions_total").increment(1);
            Some(())
        })
    }

    /// Returns the median report of a sample of the members, if most of them answer. It includes slow
    /// members, since the median would otherwise fall with each that is found.
    async fn fetch_peer_report(&self) -> Option<PeerReport> {
        let mut peers = self.directory.get_peers();
        peers.retain(|peer| peer.is_accepting());
        peers.sort_by_cached_key(|_| self.runtime.generate_random_u64());
        peers.truncate(COMPARED_PEER_COUNT);
        let calls = peers
            .iter()
            .map(|peer| self.messenger.call_control::<PeerReport>(peer, ControlRequest::Report));
        let mut replies =
            calls.collect::<FuturesUnordered<_>>().filter_map(|reply| future::ready(reply.ok()));
        let (start_time, min_count) = (self.runtime.get_monotonic_time(), peers.len().div_ceil(2));
        let first_replies = replies.by_ref().take(min_count).collect();
        let mut reports: Vec<_> = self.runtime.run_with_timeout(MAX_TIMEOUT, first_replies).await?;
        let deadline = self.runtime.sleep(self.runtime.get_elapsed_time(start_time));
        reports.extend(replies.take_until(deadline).collect::<Vec<_>>().await);
        PeerReport::compute_median(&reports).filter(|_| reports.len() >= min_count)
    }

    /// The receiving side of `fetch_peer_report`. An idle node may not have noticed a slow store yet.
    pub async fn create_peer_report(&self) -> Option<PeerReport> {
        let start_time = self.runtime.get_monotonic_time();
        (start_time >= self.first_report_time).then_some(())?;
        // This node's link may be slow too, and every suspect asks several times a second.
        let key = self.log.generate_unused_blob_key();
        let probe = self.store.put(&key, PROBE_BYTES.slice(..1));
        let result = self.runtime.run_with_timeout(MAX_TIMEOUT, probe).await;
        self.store.enqueue_deletion(vec![key]);
        result?;
        let mut report = self.directory.own.state.lock().report;
        let store_delay = &mut report.delays.0[Resource::Store as usize];
        *store_delay = self.runtime.get_elapsed_time(start_time).max(*store_delay);
        Some(report)
    }

    /// Returns whether this node has its peers' delays, and its link carries its share of their uploads.
    async fn probe_capacity(&self) -> bool {
        let Some(report) = self.fetch_peer_report().await else { return false };
        let is_fast =
            self.controller.lock().is_fast(&report.delays, self.runtime.get_monotonic_time());
        let (peer_rate, latency) = report.compute_probe_target();
        // The peers also carry this node's share, which they give back. A link like theirs must pass.
        let usages = self.directory.get_view().list_usages();
        let peer_weight: f64 = usages.iter().map(|usage| usage.weight).sum();
        let rate = peer_rate * peer_weight / (peer_weight + 1.0);
        // A node that the cluster cannot spare is tested by its client traffic, which a probe would delay.
        let has_traffic = self.directory.get_own_weight() > 0.0;
        let has_passed = is_fast && (has_traffic || self.probe_link(rate, latency).await);
        tracing::info!(
            is_fast, has_passed, delays = ?self.controller.lock().get_delays().0, peer_delays = ?report.delays.0, rate,
            "probed this node's delays and its link"
        );
        has_passed
    }

    /// Returns whether the link carries `rate` bytes a second with the requests in flight that this
    /// takes at `latency`.
    async fn probe_link(&self, rate: f64, latency: Duration) -> bool {
        let store = &self.store;
        let count_requests =
            |time: Duration| (rate * time.as_secs_f64()) as usize / PROBE_BYTES.len() + 1;
        let (request_count, concurrency) =
            (count_requests(CHECK_TIME), count_requests(latency).min(MAX_PROBE_CONCURRENCY));
        let mut keys = Vec::new();
        // The additional requests make up for those that stall.
        let uploads = stream::iter(0..request_count + concurrency).map(|_| {
            let key = self.log.generate_unused_blob_key();
            keys.push(key.clone());
            async move { store.try_put(&key, PROBE_BYTES).await.is_ok() }
        });
        let successes = uploads.buffer_unordered(concurrency).filter(|is_ok| future::ready(*is_ok));
        let counting = successes.take(request_count).count();
        let count = self.runtime.run_with_timeout(CHECK_TIME + latency, counting).await;
        store.enqueue_deletion(keys);
        count == Some(request_count)
    }
}

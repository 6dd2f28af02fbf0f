//! The failure rule for a node that answers pings: it is impaired if a step of its work has no success while its
//! peers complete the same step again and again. See `docs/membership.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use flotilla_runtime::Runtime;
use flotilla_store::Method::{Get, Put};
use flotilla_store::{MAX_PROBE_BYTES, MIN_PROBE_BYTES, Progress, Store};
use metrics::gauge;
use parking_lot::Mutex;

use crate::announcer::Announcer;
use crate::check::Check;
use crate::control::{
    HEARTBEAT_INTERVAL, LONG_TIMEOUT, MAX_TIMEOUT, MIN_ROUND_DURATION, MIN_TIMEOUT, ROUND_COUNT,
    Tally,
};
use crate::messenger::Messenger;
use crate::probe::Objects::{Blobs, Layers, Log, Nodes, Segments, Shards, Watermarks};
use crate::probe::Step;
use crate::sql_progress::{SQL, SqlProgress};
use crate::view::Slowness;
use crate::{Directory, Member};

pub(crate) const COMMIT: Step = (Put, Log);

pub(crate) struct HealthMonitor {
    pub runtime: Runtime,
    pub directory: Arc<Directory>,
    pub announcer: Arc<Announcer>,
    pub messenger: Arc<Messenger>,
    pub store: Store,
    pub log: Arc<flotilla_log::Log>,
    pub sql: SqlProgress,
    pub sweep_signal: tokio::sync::Notify,
    pub min_shedding_load: u32,
    pub has_joined: AtomicBool,
    /// Each claim in progress holds a reference.
    pub claim_marker: Arc<()>,
    pub checks: Mutex<BTreeMap<Step, Check>>,
    /// When the heartbeat that is being written has started, and how long the previous one's successful attempt took.
    pub heartbeat_times: Mutex<(Option<Duration>, Duration)>,
    /// Until this time, a backlog may fill this node's link.
    pub recovery_end: Mutex<Duration>,
    /// The result of the last `is_slower_than_peers`, and until when it holds.
    pub speed_result: tokio::sync::Mutex<(bool, Duration)>,
}

/// Returns all that commits, reads, checkpoints and takeovers need.
fn list_steps() -> impl Iterator<Item = Step> {
    let directories = [Log, Blobs, Segments, Layers, Shards, Watermarks, Nodes].into_iter();
    directories.flat_map(|o| [(Put, o), (Get, o)]).chain([SQL])
}

impl HealthMonitor {
    /// Returns once every step has succeeded, or fails on the peers too.
    pub async fn check_all_steps(self: &Arc<Self>) {
        // A path can lose only large transfers. These two upload and download one in each kind of bucket.
        self.start_check((Get, Layers), MAX_PROBE_BYTES);
        self.start_check((Get, Blobs), MAX_PROBE_BYTES);
        list_steps().for_each(|step| self.start_check(step, MIN_PROBE_BYTES));
        while self.has_check(|check| !check.comparison.tally.is_failing()) {
            self.runtime.sleep(self.store.get_typical_latency().min(MIN_ROUND_DURATION)).await;
        }
    }

    /// Without commits, nothing else would show that this node is cut off from its log buckets too.
    pub fn start_quorum_check(self: &Arc<Self>) {
        if self.log.has_log_buckets() {
            self.start_check(COMMIT, MIN_PROBE_BYTES);
        }
    }

    /// Returns whether this node writes to a quorum of its log buckets within `MAX_TIMEOUT`, or has none.
    pub async fn has_log_quorum(self: &Arc<Self>) -> bool {
        self.start_quorum_check();
        while self.log.has_log_buckets() && self.checks.lock().contains_key(&COMMIT) {
            if self.get_stall_time(COMMIT) >= MAX_TIMEOUT {
                return false;
            }
            self.runtime.sleep(self.log.get_upload_latencies().p90.min(MIN_ROUND_DURATION)).await;
        }
        true
    }

    /// Returns whether this node is impaired, or shares a stall with its peers.
    pub fn is_stalled(&self) -> bool {
        let short_timeout = self.get_round_duration() * ROUND_COUNT / 4;
        let is_throttled = self.store.is_throttled() || self.log.is_throttled();
        self.checks.lock().iter().any(|(step, check)| {
            // These stop every commit or every read.
            let timeout = match *step {
                COMMIT | (Get, Nodes) if !check.has_error => short_timeout,
                COMMIT | (Get, Nodes) if !is_throttled => MAX_TIMEOUT,
                _ => LONG_TIMEOUT,
            };
            check.is_conclusive() || self.runtime.get_elapsed_time(check.progress_time) >= timeout
        })
    }

    /// Returns whether a request to the main bucket is overdue, so that a claim would probably wait too.
    pub fn is_main_bucket_overdue(&self) -> bool {
        let start_time = self.heartbeat_times.lock().0;
        start_time.is_some_and(|time| self.runtime.get_elapsed_time(time) >= MIN_TIMEOUT)
            || self.checks.lock().keys().any(|(_, objects)| matches!(objects, Shards | Watermarks))
    }

    /// Returns for how long `step` has been probed without a success.
    pub fn get_stall_time(&self, step: Step) -> Duration {
        let start_time = self.checks.lock().get(&step).map(|check| check.progress_time);
        start_time.map_or(Duration::ZERO, |time| self.runtime.get_elapsed_time(time))
    }

    /// A cut comes without warning, whereas a full link queues first, and can then stall for longer.
    pub fn get_round_duration(&self) -> Duration {
        let (main, log) = (self.store.get_log_latencies(), self.log.get_upload_latencies());
        // The heartbeat shows the queue of a node without commits.
        let queue_time = self.get_heartbeat_latency().saturating_sub(main.p25);
        let queue_time = queue_time.max(log.recent.saturating_sub(log.p25));
        (log.p25.max(MIN_ROUND_DURATION) + 2 * queue_time).min(MAX_TIMEOUT / ROUND_COUNT)
    }

    /// Returns 0 if the main bucket has no log and no burst of transfers, since a delay is then no queue of this node.
    fn get_heartbeat_latency(&self) -> Duration {
        let Self { store, log, .. } = self;
        let is_busy = store.has_transfer_burst() || store.is_backlog_awaited();
        self.heartbeat_times.lock().1 * u32::from(is_busy || !log.has_log_buckets())
    }

    /// Returns whether a full link may be what delays a request. In either direction, it would delay the log too.
    pub fn has_queue(&self) -> bool {
        let latency = self.log.get_latency().max(self.get_stall_time(COMMIT));
        2 * latency.max(self.get_heartbeat_latency()) >= Progress::QUEUE_LATENCY
    }

    fn has_check(&self, is_match: impl Fn(&Check) -> bool) -> bool {
        self.checks.lock().values().any(is_match)
    }

    /// A whole zone can lose its log quorum, and its nodes would then take most rounds of each comparison.
    pub fn find_accepting_peer(&self, index: usize) -> Option<Arc<Member>> {
        let mut peers = self.directory.get_peers();
        peers.retain(|peer| peer.is_accepting());
        let own_zone = self.directory.own.get_zone();
        let failed_members = self.directory.get_view().get_failed_members().clone();
        let rank = |peer: &Arc<Member>| {
            // The errors of a dead peer would look like a shared fault.
            let is_dead = failed_members.contains(&peer.incarnation)
                || !peer.detector.lock().get_state().is_reply();
            (is_dead, peer.lacks_log_quorum(), peer.get_zone() == own_zone)
        };
        let best_rank = peers.iter().map(rank).min();
        peers.retain(|peer| Some(rank(peer)) <= best_rank);
        peers.into_iter().cycle().nth(index)
    }

    /// Returns that of the step's real traffic. The heartbeat shows a node without commits that its writes stall.
    pub fn get_progress(&self, step: Step, size: u64) -> Progress {
        let Self { store, log, .. } = self;
        match step {
            COMMIT => {
                let age = self.heartbeat_times.lock().0.map(|t| self.runtime.get_elapsed_time(t));
                let stalled_time = log
                    .get_stalled_time()
                    .max(age.unwrap_or_default())
                    .max(log.get_unconfirmed_time());
                // The only operations in that directory are seals.
                let is_overdue = stalled_time >= 2 * self.get_round_duration()
                    || log.get_progress(Put, Log.into(), size).overdue_size.is_some();
                let overdue_size = is_overdue.then_some(MIN_PROBE_BYTES);
                Progress { overdue_size, success_count: log.get_durable_lsn().0 }
            }
            SQL => self.get_sql_progress(),
            (Get, Log) if log.get_unconfirmed_time() >= MIN_TIMEOUT => Progress {
                overdue_size: Some(MIN_PROBE_BYTES),
                ..log.get_progress(Get, Log.into(), size)
            },
            (method, objects @ (Log | Blobs)) => log.get_progress(method, objects.into(), size),
            (method, objects) => store.get_progress(method, objects.into(), size),
        }
    }

    /// Unlike `Log::confirm_read`, this is not satisfied by a log upload or a lease.
    pub async fn read_own_record(self: Arc<Self>) {
        loop {
            self.directory.read_member(self.directory.own.incarnation).await;
            self.runtime.sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    pub fn start_due_checks(self: &Arc<Self>) {
        for step in list_steps() {
            self.get_progress(step, 0).overdue_size.inspect(|size| self.start_check(step, *size));
        }
        // An idle node may share that fault.
        let has_fault = |peer: &Arc<Member>| peer.is_accepting() && peer.lacks_log_quorum();
        if self.directory.get_view().get_members().any(has_fault)
            && !self.directory.own.lacks_log_quorum()
        {
            self.start_quorum_check();
        }
        // Without a peer that takes shards, even an impaired node serves what it can.
        if self.has_check(Check::is_conclusive) && self.find_accepting_peer(0).is_none() {
            self.checks
                .lock()
                .values_mut()
                .for_each(|check| check.comparison.tally = Tally::default());
        }
        self.update_suspension();
    }

    pub fn export_gauges(&self) {
        for step @ (method, objects) in list_steps() {
            let labels = [("requests", format!("{method:?}_{objects:?}").to_lowercase())];
            gauge!("flotilla_stalled_seconds", &labels).set(self.get_stall_time(step));
        }
        gauge!("flotilla_write_timeout_seconds").set(self.get_round_duration() * ROUND_COUNT);
        let state = *self.directory.own.state.lock();
        gauge!("flotilla_weight").set(u8::from(state.slowness.is_none()));
        gauge!("flotilla_slow_entry").set(u8::from(state.slowness == Some(Slowness::Entry)));
        gauge!("flotilla_delay_seconds", "resource" => "store").set(state.log_latency);
        gauge!("flotilla_delay_seconds", "resource" => "processor").set(state.wake_delay);
        gauge!("flotilla_delay_seconds", "resource" => "network").set(state.round_trip);
    }
}

//! The failure rule for a node that answers pings: it is impaired if a step of its work has no success while its
//! peers complete the same step again and again. See `docs/membership.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use flotilla_runtime::{Pool, Runtime};
use flotilla_store::Method::{Get, Put};
use flotilla_store::{MAX_PROBE_BYTES, MIN_PROBE_BYTES, Progress, Store};
use futures::future::{ready, select};
use futures::{FutureExt, StreamExt};
use metrics::gauge;
use parking_lot::{Mutex, MutexGuard};

use crate::announcer::Announcer;
use crate::control::{
    HEARTBEAT_INTERVAL, LONG_TIMEOUT, MAX_TIMEOUT, MIN_ROUND_DURATION, MIN_TIMEOUT, ROUND_COUNT,
    Tally, compute_backoff,
};
use crate::messenger::Messenger;
use crate::probe::Objects::{Blobs, Layers, Log, Nodes, Segments, Shards};
use crate::probe::Step;
use crate::sql_progress::{SQL, SqlProgress};
use crate::view::Slowness;
use crate::{Directory, Member};

pub(crate) const COMMIT: Step = (Put, Log);

/// The check of a step, from when it was overdue until its first success.
#[derive(Default)]
pub(crate) struct Check {
    start_time: Duration,
    /// How long a node that fails the check may hand over its shards before it is fenced, if it ever is.
    hand_over_timeout: Option<Duration>,
    /// Whether a probe of this node has got an error. Errors that are shared end at the next success.
    has_error: bool,
    tally: Tally,
}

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
    pub checks: Mutex<BTreeMap<Step, Check>>,
    /// When the heartbeat that is being written has started, and how long the previous one took with its repeats.
    pub heartbeat_times: Mutex<(Option<Duration>, Duration)>,
    /// Until this time, a backlog may fill this node's link.
    pub recovery_end: Mutex<Duration>,
    /// The result of the last `is_slower_than_peers`, and until when it holds.
    pub speed_result: tokio::sync::Mutex<(bool, Duration)>,
}

/// Returns all that commits, reads, checkpoints and takeovers need.
fn list_steps() -> impl Iterator<Item = Step> {
    let directories = [Log, Blobs, Segments, Layers, Shards, Nodes].into_iter();
    directories.flat_map(|o| [(Put, o), (Get, o)]).chain([SQL])
}

impl HealthMonitor {
    /// Returns once every step has succeeded, or fails on the peers too.
    pub async fn check_all_steps(self: &Arc<Self>) {
        // A path can lose only large transfers. These two upload and download one in each kind of bucket.
        self.start_check((Get, Layers), MAX_PROBE_BYTES);
        self.start_check((Get, Blobs), MAX_PROBE_BYTES);
        list_steps().for_each(|step| self.start_check(step, MIN_PROBE_BYTES));
        while self.has_check(|check| !check.tally.is_failing()) {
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

    /// Returns whether requests wait for a step that only this node fails, so that a takeover would serve them.
    pub fn needs_takeover(&self) -> bool {
        self.has_check(|Check { tally, hand_over_timeout, .. }| {
            let impaired_time = self.runtime.get_elapsed_time(tally.success_time);
            tally.is_conclusive() && hand_over_timeout.is_some_and(|time| impaired_time >= time)
        })
    }

    /// Returns whether a quarter of the evidence for `needs_takeover` is there.
    pub fn expects_takeover(&self) -> bool {
        self.has_check(|c| c.hand_over_timeout.is_some() && c.tally.has_successes(ROUND_COUNT / 4))
    }

    pub fn update_suspension(&self) {
        let is_impaired = self.has_check(|check| {
            check.tally.is_conclusive() && check.hand_over_timeout != Some(Duration::ZERO)
        });
        self.announcer.set_suspended(is_impaired || self.directory.own.is_slow());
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
            check.tally.is_conclusive()
                || self.runtime.get_elapsed_time(check.start_time) >= timeout
        })
    }

    /// Returns whether a write to the main bucket is overdue, so that a claim would probably wait too.
    pub fn is_main_bucket_overdue(&self) -> bool {
        let start_time = self.heartbeat_times.lock().0;
        start_time.is_some_and(|time| self.runtime.get_elapsed_time(time) >= MIN_TIMEOUT)
            || self.checks.lock().contains_key(&(Put, Shards))
    }

    /// Returns for how long `step` has been probed without a success.
    pub fn get_stall_time(&self, step: Step) -> Duration {
        let start_time = self.checks.lock().get(&step).map(|check| check.start_time);
        start_time.map_or(Duration::ZERO, |time| self.runtime.get_elapsed_time(time))
    }

    /// A cut comes without warning, whereas a full link queues first, and can then stall for longer.
    fn get_round_duration(&self) -> Duration {
        let (main, log) = (self.store.get_log_latencies(), self.log.get_upload_latencies());
        // The heartbeat shows the queue of a node without commits. It may go to another bucket than the log.
        let queue_time = self.heartbeat_times.lock().1.saturating_sub(main.p25);
        let queue_time = queue_time.max(log.recent.saturating_sub(log.p25));
        (log.p25.max(MIN_ROUND_DURATION) + 2 * queue_time).min(MAX_TIMEOUT / ROUND_COUNT)
    }

    fn has_check(&self, is_match: impl Fn(&Check) -> bool) -> bool {
        self.checks.lock().values().any(is_match)
    }

    /// A whole zone can lose its log quorum, and its nodes would then take most rounds of each comparison.
    fn find_accepting_peer(&self, index: usize) -> Option<Arc<Member>> {
        let mut peers = self.directory.get_peers();
        peers.retain(|peer| peer.is_accepting());
        let own_zone = self.directory.own.get_zone();
        let rank = |peer: &Arc<Member>| (peer.lacks_log_quorum(), peer.get_zone() == own_zone);
        let best_rank = peers.iter().map(rank).min();
        peers.retain(|peer| Some(rank(peer)) <= best_rank);
        peers.into_iter().cycle().nth(index)
    }

    /// Returns that of the step's real traffic. The heartbeat shows a node without commits that its writes stall.
    fn get_progress(&self, step: Step, size: u64) -> Progress {
        let Self { store, log, .. } = self;
        match step {
            COMMIT => {
                let age = self.heartbeat_times.lock().0.map(|t| self.runtime.get_elapsed_time(t));
                let stalled_time = log
                    .get_stalled_time()
                    .max(age.unwrap_or_default())
                    .max(log.get_unconfirmed_time());
                let overdue_size =
                    (stalled_time >= 2 * self.get_round_duration()).then_some(MIN_PROBE_BYTES);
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
        if self.has_check(|check| check.tally.is_conclusive())
            && self.find_accepting_peer(0).is_none()
        {
            self.checks.lock().values_mut().for_each(|check| check.tally = Tally::default());
        }
        self.update_suspension();
    }

    fn start_check(self: &Arc<Self>, step: Step, size: u64) {
        // A hand-over needs durable small commits, and ends no wait for a download. No request waits for a checkpoint.
        let hand_over_timeout = match step {
            (Put, Log | Blobs) if size == MIN_PROBE_BYTES => Some(Duration::ZERO),
            (method, _) => (method == Get).then_some(MIN_TIMEOUT),
        };
        self.checks.lock().entry(step).or_insert_with(|| {
            self.runtime.spawn(Pool::Log, self.clone().run_check(step, size));
            let start_time = self.runtime.get_monotonic_time();
            Check { start_time, hand_over_timeout, ..Check::default() }
        });
    }

    /// Compares this node with its peers until a probe or a real request of `step` succeeds.
    async fn run_check(self: Arc<Self>, step: Step, size: u64) {
        let (log, success_count) = (&self.log, self.get_progress(step, size).success_count);
        // A transfer may be late because it is large, paced or queued, which a successful probe shows. A batch is
        // none of those for long.
        let trusts_probes = step != COMMIT || log.get_stalled_time() < MAX_TIMEOUT - MIN_TIMEOUT;
        let lock_check = || MutexGuard::map(self.checks.lock(), |all| all.entry(step).or_default());
        let get_interval = || {
            let Check { start_time, tally, .. } = *lock_check();
            let failure_time = self.runtime.get_elapsed_time(start_time.max(tally.success_time));
            self.get_round_duration().max(compute_backoff(failure_time))
        };
        // Several large probes at once would fill a link.
        let max_count = if size == MIN_PROBE_BYTES { usize::MAX } else { 1 };
        let own_results = self.repeat_attempts(max_count, get_interval, |round| {
            // The first probe stays, in case the step is only slow. The timeout of the others bounds their number.
            self.run_probe(step, size, if round == 0 { LONG_TIMEOUT } else { MAX_TIMEOUT })
        });
        let own_success = own_results.any(|latency| {
            lock_check().has_error |= latency.is_none();
            if step == COMMIT && latency.is_some() && log.get_stalled_time() >= MIN_TIMEOUT {
                log.reset_backoff(self.get_stall_time(step) >= MIN_TIMEOUT);
            }
            ready(latency.is_some() && trusts_probes)
        });
        let peer_results = self.repeat_attempts(max_count, get_interval, |round| {
            // Most checks end in their first round, and need no peer.
            let is_due = round > 0 && !lock_check().tally.is_conclusive();
            self.probe_peer(self.find_accepting_peer(round).filter(|_| is_due), step, size)
        });
        let real_success = peer_results.skip(1).any(|latency| {
            if lock_check().tally.record_probe(latency.is_some(), self.runtime.get_monotonic_time())
            {
                tracing::error!(?step, size, "requests make no progress, unlike the peers'");
            }
            ready(self.get_progress(step, size).success_count != success_count)
        });
        select(own_success.boxed(), real_success.boxed()).await;
        if self.checks.lock().remove(&step).is_some_and(|check| check.tally.is_conclusive()) {
            tracing::info!(?step, "the requests of this node make progress again");
        }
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

//! The failure rule for a node that answers pings: it is impaired if a step of its work has no success while its
//! peers complete the same step again and again. See `docs/membership.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_log::Log;
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{MIN_PROBE_BYTES, Progress, Store};
use futures::future::FutureExt;
use futures::stream::{self, FuturesUnordered, StreamExt};
use parking_lot::Mutex;

use crate::announcer::Announcer;
use crate::control::{
    CHECK_TIME, HEARTBEAT_INTERVAL, MAX_TIMEOUT, MIN_ROUND_DURATION, MIN_TIMEOUT, ROUND_COUNT,
    Tally, compute_backoff, compute_round_duration,
};
use crate::heartbeat::{HeartbeatTimes, start_heartbeats};
use crate::messenger::Messenger;
use crate::probe::{Objects, Prober, Step};
use crate::protocol::ControlRequest;
use crate::{Directory, Member};

const COMMIT: Step = Step::Put(Objects::Log);
const READ_CONFIRMATION: Step = Step::Get(Objects::Nodes);
/// A stall that peers share fails the strict health check after this time, unless it stops every commit or read.
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

/// The check of a step, from when it was overdue until its first success.
struct Check {
    /// Of its probes.
    size: u64,
    start_time: Duration,
    /// Whether a probe of this node has got an error. Errors that are shared end at the next success.
    has_error: bool,
    peer_tally: Tally,
    /// When `peer_tally` became conclusive.
    verdict_time: Option<Duration>,
}

/// The probe size of each step that a process has failed, until that step succeeds. It outlives the incarnation,
/// whose successor would otherwise join after small probes.
#[derive(Clone, Default)]
pub struct FailedSteps(Arc<Mutex<BTreeMap<Step, u64>>>);

pub(crate) struct HealthMonitor {
    pub store: Store,
    pub prober: Arc<Prober>,
    heartbeat_times: Arc<Mutex<HeartbeatTimes>>,
    pub runtime: Runtime,
    pub log: Arc<Log>,
    pub directory: Arc<Directory>,
    announcer: Arc<Announcer>,
    messenger: Arc<Messenger>,
    /// `None` during the pause after a step's check.
    checks: Mutex<BTreeMap<Step, Option<Check>>>,
    failed_steps: FailedSteps,
}

impl HealthMonitor {
    pub fn start(
        store: Store,
        log: Arc<Log>,
        messenger: Arc<Messenger>,
        announcer: Arc<Announcer>,
        failed_steps: FailedSteps,
    ) -> Arc<Self> {
        let monitor = Arc::new(Self {
            prober: Prober::start(store.clone(), log.clone()),
            heartbeat_times: start_heartbeats(store.clone(), log.clone()),
            runtime: messenger.runtime.clone(),
            directory: messenger.directory.clone(),
            checks: Mutex::default(),
            store,
            log,
            messenger,
            announcer,
            failed_steps,
        });
        monitor.runtime.spawn(Pool::Log, monitor.clone().read_own_record());
        monitor
    }

    /// Returns once every step has succeeded, or fails on the peers too.
    pub async fn check_all_steps(self: &Arc<Self>) {
        Step::list_required().for_each(|step| self.start_check(step, MIN_PROBE_BYTES));
        while self
            .has_check(|_, check| check.verdict_time.is_some() || !check.peer_tally.is_failing())
        {
            self.runtime.sleep(self.store.get_typical_latency().min(MIN_ROUND_DURATION)).await;
        }
    }

    /// Returns whether requests wait for a step that only this node fails, so that a takeover would serve them.
    pub fn needs_takeover(&self) -> bool {
        self.has_check(|step, check| {
            let impaired_time = check.verdict_time.map(|time| self.runtime.get_elapsed_time(time));
            impaired_time
                .zip(step.get_hand_over_timeout(check.size))
                .is_some_and(|(time, timeout)| time >= timeout)
        })
    }

    /// Returns whether `needs_takeover` is likely to become true.
    pub fn expects_takeover(&self) -> bool {
        self.has_check(|step, check| {
            check.peer_tally.is_suspicious() && step.get_hand_over_timeout(check.size).is_some()
        })
    }

    /// Returns whether this node is impaired, or shares a stall with its peers.
    pub fn is_stalled(&self) -> bool {
        let short_timeout = self.get_round_duration() * ROUND_COUNT / 4;
        let is_throttled = self.store.is_throttled() || self.log.is_throttled();
        self.has_check(|step, check| {
            let timeout = match step {
                COMMIT | READ_CONFIRMATION if !check.has_error => short_timeout,
                COMMIT | READ_CONFIRMATION if !is_throttled => MAX_TIMEOUT,
                _ => REPORT_TIMEOUT,
            };
            check.verdict_time.is_some()
                || self.runtime.get_elapsed_time(check.start_time) >= timeout
        })
    }

    /// Returns for how long no write of this node has succeeded, once the log or the heartbeat is overdue.
    pub fn get_write_stall_time(&self) -> Duration {
        self.get_stall_time(COMMIT)
    }

    fn get_stall_time(&self, step: Step) -> Duration {
        let start_time =
            self.checks.lock().get(&step).and_then(|check| Some(check.as_ref()?.start_time));
        start_time.map_or(Duration::ZERO, |time| self.runtime.get_elapsed_time(time))
    }

    pub fn export_gauges(&self) {
        for step in Step::list_required() {
            let (method, objects) = step.get_request_kind();
            let requests = format!("{method:?}_{objects:?}").to_lowercase();
            metrics::gauge!("flotilla_stalled_seconds", "requests" => requests)
                .set(self.get_stall_time(step));
        }
        metrics::gauge!("flotilla_write_timeout_seconds")
            .set(self.get_round_duration() * ROUND_COUNT);
    }

    pub fn get_round_duration(&self) -> Duration {
        // The heartbeat shows the queue of a node without commits. It may go to another bucket than the log.
        let (log, heartbeat_latency) =
            (self.log.get_upload_latencies(), self.heartbeat_times.lock().latency);
        let heartbeat_queue_time =
            heartbeat_latency.saturating_sub(self.store.get_log_latencies().p25);
        compute_round_duration(log.p25, log.recent.max(log.p25 + heartbeat_queue_time))
    }

    fn has_check(&self, is_match: impl Fn(Step, &Check) -> bool) -> bool {
        let checks = self.checks.lock();
        checks
            .iter()
            .any(|(step, check)| check.as_ref().is_some_and(|check| is_match(*step, check)))
    }

    fn list_accepting_peers(&self) -> Vec<Arc<Member>> {
        self.directory.get_peers().into_iter().filter(|peer| peer.is_accepting()).collect()
    }

    /// Returns that of the step's real traffic. The heartbeat shows a node without commits that its writes stall.
    fn get_progress(&self, step: Step, size: u64) -> Progress {
        match step.get_request_kind() {
            _ if step == COMMIT => {
                let heartbeat_time = self.heartbeat_times.lock().start_time;
                let heartbeat_age = heartbeat_time.map(|time| self.runtime.get_elapsed_time(time));
                let stalled_time =
                    self.log.get_stalled_time().max(heartbeat_age.unwrap_or_default());
                let is_overdue = stalled_time >= 2 * self.get_round_duration();
                Progress {
                    overdue_size: is_overdue.then_some(MIN_PROBE_BYTES),
                    success_count: self.log.get_durable_lsn().0,
                }
            }
            (method, objects @ (Objects::Log | Objects::Blobs)) => {
                self.log.get_progress(method, objects.into(), size)
            }
            (method, objects) => self.store.get_progress(method, objects.into(), size),
        }
    }

    /// Unlike `Log::confirm_read`, this is not satisfied by a log upload or a lease.
    async fn read_own_record(self: Arc<Self>) {
        loop {
            self.directory.read_member(self.directory.own.incarnation).await;
            self.runtime.sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    pub fn start_due_checks(self: &Arc<Self>) {
        for step in Step::list_required() {
            self.get_progress(step, 0).overdue_size.inspect(|size| self.start_check(step, *size));
        }
        // Without a peer that takes shards, even an impaired node serves what it can.
        if self.has_check(|_, check| check.verdict_time.is_some())
            && self.list_accepting_peers().is_empty()
        {
            for check in self.checks.lock().values_mut().flatten() {
                (check.peer_tally, check.verdict_time) = Default::default();
            }
        }
        self.update_suspension();
    }

    pub fn update_suspension(&self) {
        let is_impaired = self.has_check(|step, check| {
            check.verdict_time.is_some()
                && step.get_hand_over_timeout(check.size) != Some(Duration::ZERO)
        });
        self.announcer.set_suspended(is_impaired || self.directory.own.is_slow());
    }

    fn start_check(self: &Arc<Self>, step: Step, size: u64) {
        let monitor = self.clone();
        let size = self.failed_steps.0.lock().get(&step).copied().unwrap_or(size);
        self.checks.lock().entry(step).or_insert_with(|| {
            self.runtime.spawn(Pool::Log, monitor.run_checks(step, size));
            Some(self.create_check(size))
        });
    }

    fn create_check(&self, size: u64) -> Check {
        Check {
            size,
            start_time: self.runtime.get_monotonic_time(),
            has_error: false,
            peer_tally: Tally::default(),
            verdict_time: None,
        }
    }

    /// Checks `step` until its real traffic is no longer overdue. A transfer may be late because it is large, paced
    /// or queued, which a successful probe shows. A batch is none of those for long.
    async fn run_checks(self: Arc<Self>, step: Step, size: u64) {
        let (success_count, mut first_pass_time) =
            (self.get_progress(step, size).success_count, None);
        loop {
            let trusts_probes = step != COMMIT
                || self.log.get_stalled_time().is_zero()
                || first_pass_time.is_none_or(|time| {
                    self.runtime.get_elapsed_time(time) < MAX_TIMEOUT - MIN_TIMEOUT
                });
            self.wait_for_success(step, size, trusts_probes).await;
            self.failed_steps.0.lock().remove(&step);
            let now = self.runtime.get_monotonic_time();
            let check =
                self.checks.lock().insert(step, None).flatten().expect("this task runs the check");
            // After a stall of the probes too, the log has the full time to recover.
            if step == COMMIT && now >= check.start_time + MIN_TIMEOUT {
                self.log.reset_backoff();
                first_pass_time = None;
            }
            first_pass_time.get_or_insert(now);
            if check.verdict_time.is_some() {
                tracing::info!(?step, "the requests of this node make progress again");
            }
            self.runtime.sleep(CHECK_TIME).await;
            let progress = self.get_progress(step, size);
            if progress.overdue_size != Some(size) || progress.success_count != success_count {
                self.checks.lock().remove(&step);
                return;
            }
            self.checks.lock().insert(step, Some(self.create_check(size)));
        }
    }

    /// In each round, starts a probe of `step` on this node and one on a peer, and counts the peers' results. Each side
    /// runs only one large probe at a time, since more would fill its link.
    async fn wait_for_success(&self, step: Step, size: u64, trusts_probes: bool) {
        let success_count = self.get_progress(step, size).success_count;
        let (mut probes, mut backoff_start_time) =
            (FuturesUnordered::new(), self.runtime.get_monotonic_time());
        let (mut is_own_idle, mut is_peer_idle) = (true, true);
        for round in 0.. {
            // On a slow link, the probes of several uploads together would stall the log.
            let is_due = round == 0
                || !matches!(step, Step::Put(objects) if objects != Objects::Log)
                || !self.has_check(|other, _| other == COMMIT);
            if is_due && trusts_probes && is_own_idle {
                // The first probe stays, in case the step is only slow. The timeout of the others bounds their number.
                let timeout = if round == 0 { REPORT_TIMEOUT } else { MAX_TIMEOUT };
                let probe = self.prober.run_probe(step, size, timeout);
                probes.push(probe.map(|time| ProbeResult::Own(time.is_some())).boxed());
                is_own_idle = size == MIN_PROBE_BYTES;
            }
            // Most checks end in their first round, and need no peer.
            if is_due
                && round > 0
                && is_peer_idle
                && !self.has_check(|other, check| other == step && check.verdict_time.is_some())
            {
                let peers = self.list_accepting_peers();
                let peer = peers.get(round % peers.len().max(1)).cloned();
                let probe =
                    async move { self.run_peer_probe(&*peer?, step, size, MAX_TIMEOUT).await };
                probes.push(probe.map(|time| ProbeResult::Peer(time.is_some())).boxed());
                is_peer_idle = size == MIN_PROBE_BYTES;
            }
            let backoff = compute_backoff(self.runtime.get_elapsed_time(backoff_start_time));
            let round_end = self.runtime.sleep(self.get_round_duration().max(backoff));
            let mut results = probes.by_ref().chain(stream::pending()).take_until(round_end);
            let mut peer_result = None;
            while let Some(result) = results.next().await {
                match result {
                    ProbeResult::Own(true) => return,
                    ProbeResult::Own(false) => {
                        is_own_idle = true;
                        self.update_check(step, |check| check.has_error = true)
                    }
                    ProbeResult::Peer(is_success) => {
                        (is_peer_idle, peer_result) = (true, peer_result.max(Some(is_success)))
                    }
                }
            }
            if self.get_progress(step, size).success_count != success_count {
                return;
            } else if peer_result == Some(true) {
                backoff_start_time = self.runtime.get_monotonic_time();
            }
            self.update_check(step, |check| {
                peer_result
                    .into_iter()
                    .for_each(|is_success| check.peer_tally.record_round(is_success));
                if check.peer_tally.is_conclusive() && check.verdict_time.is_none() {
                    check.verdict_time = Some(self.runtime.get_monotonic_time());
                    self.failed_steps.0.lock().insert(step, size);
                    tracing::error!(
                        ?step,
                        size,
                        "requests of this node make no progress, but its peers' do"
                    );
                }
            });
        }
    }

    fn update_check(&self, step: Step, update: impl FnOnce(&mut Check)) {
        self.checks.lock().get_mut(&step).and_then(Option::as_mut).map(update);
    }

    /// Like `Prober::run_probe`, on `peer`.
    pub async fn run_peer_probe(
        &self,
        peer: &Member,
        step: Step,
        size: u64,
        timeout: Duration,
    ) -> Option<Duration> {
        let call = self.messenger.call_control(peer, ControlRequest::Probe(step, size));
        self.runtime.run_with_timeout(timeout, call).await?.ok()?
    }

    /// The same rule for a member that answers no ping. Returns once this node's successes at `step` are conclusive.
    pub async fn repeat_until_conclusive(&self, step: Step) {
        let mut tally = Tally::default();
        let mut round_end = self.runtime.sleep(Duration::ZERO);
        while !tally.is_conclusive() {
            round_end.await;
            round_end = self.runtime.sleep(MIN_ROUND_DURATION);
            tally.record_round(
                self.prober.run_probe(step, MIN_PROBE_BYTES, MAX_TIMEOUT).await.is_some(),
            );
        }
    }
}

enum ProbeResult {
    Own(bool),
    Peer(bool),
}

//! The failure rule for a node that works, but slowly: it is drained if a probe takes it much longer than a peer,
//! round after round. See `journal/slow-nodes.md`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::{Pool, Runtime};
use futures::future::{join, pending, select};
use futures::stream::{FuturesUnordered, StreamExt};
use metrics::gauge;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::control::{CHECK_TIME, MAX_TIMEOUT, MIN_ROUND_DURATION, MIN_TIMEOUT, PING_INTERVAL};
use crate::health::HealthMonitor;
use crate::probe::{Objects, Step};
use crate::view::{Slowness, WATCHED_MEMBER_COUNT};
use crate::{Directory, Member};

/// A node is slow once its delay has been above `factor` times a peer's for `duration`.
#[derive(Clone, Copy, PartialEq)]
struct Limit {
    factor: u32,
    duration: Duration,
}

const STEADY_LIMIT: Limit = Limit { factor: 3, duration: Duration::from_secs(1) };
/// While its own work may fill its link. Such a delay would fail commits before a recovery has ended.
const RECOVERY_LIMIT: Limit = Limit { factor: 30, duration: Duration::from_secs(5) };
/// The commits of the last second exceed those of the last four by this factor soon after their rate has doubled.
const SURGE_FACTOR: f64 = 1.25;
/// It shows a link with a low rate even while that is idle.
const LINK_PROBE_BYTES: u64 = 64 << 10;
/// A backlog, from a stall or from new shards, loads a link for up to this long.
const RECOVERY_DURATION: Duration = Duration::from_secs(60);
/// The bytes per second with which even a nearly full link uploads an inherited backlog.
const MIN_SPARE_RATE: f64 = 500e3;
/// Throttling is light up to this share of refused requests.
const LIGHT_REFUSED_SHARE: f64 = 0.15;
/// On a very fast store, a peer's whole delay is no more than the inaccuracy of a timer.
const MAX_TIMER_ERROR: Duration = Duration::from_millis(5);
/// A drained node returns after this many checks, times 4 for each of up to three relapses.
const MIN_PASS_COUNT: u32 = 5;
const RETURN_CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
struct History {
    /// `RECOVERY_LIMIT` applies until this time.
    recovery_end: Duration,
    /// A bit for each of the latest samples in which this node was behind a peer.
    delayed_samples: u8,
    /// The same for the samples in which the foreground pool was late.
    late_samples: u8,
    /// Until this time, the processor counts as starved, which no recovery explains.
    starvation_end: Duration,
    /// Moving averages of `Sample::entry_count`, over 10 and 40 samples.
    mean_entry_counts: [f64; 2],
}

#[derive(Clone, Copy, Default)]
struct Sample {
    /// Whether this node's delay exceeds `STEADY_LIMIT`.
    is_behind: bool,
    /// Whether its writes wait for checkpoints, or all its peers stall too.
    has_backlog: bool,
    refused_share: f64,
    entry_count: u64,
}

impl History {
    /// Returns whether a check is due.
    fn record_sample(&mut self, sample: Sample, now: Duration) -> bool {
        let [recent_rate, usual_rate] = [(0, 10.0), (1, 40.0)].map(|(index, sample_count)| {
            let rate = (sample.entry_count as f64 - self.mean_entry_counts[index]) / sample_count;
            self.mean_entry_counts[index] += rate;
            rate
        });
        self.delayed_samples = self.delayed_samples << 1 | u8::from(sample.is_behind);
        let has_queue = self.delayed_samples.count_ones() > u8::BITS / 2;
        // The last node to upload the backlog of a surge, of a shared stall or of throttling is not slow. Light
        // throttling may never end, so it leaves time for a check between two recoveries.
        let is_renewable = now >= self.recovery_end + RETURN_CHECK_INTERVAL;
        if has_queue && recent_rate > SURGE_FACTOR * usual_rate + 1.0 {
            // A surge that the link cannot carry soon makes writes wait.
            self.recovery_end = self.recovery_end.max(now + RECOVERY_DURATION / 4);
        }
        if sample.has_backlog || sample.refused_share > LIGHT_REFUSED_SHARE {
            self.recovery_end = now + RECOVERY_DURATION;
        } else if is_renewable && sample.refused_share > 0.0 {
            self.recovery_end = now + RECOVERY_DURATION / 2;
        }
        sample.is_behind && self.delayed_samples.count_ones() > 1
    }

    fn record_foreground_sample(&mut self, is_late: bool, now: Duration) {
        self.late_samples = self.late_samples << 1 | u8::from(is_late);
        if self.late_samples.count_zeros() <= u8::BITS / 4 {
            self.starvation_end = now + MAX_TIMEOUT;
        }
    }

    fn record_claim(&mut self, backlog_bytes: u64, now: Duration) {
        let upload_time = Duration::from_secs_f64(backlog_bytes as f64 / MIN_SPARE_RATE);
        self.recovery_end = (now.max(self.recovery_end) + upload_time).min(now + RECOVERY_DURATION);
    }
}

/// Sleeps for about `PING_INTERVAL`, and returns how late the task has woken.
pub(crate) async fn measure_wake_delay(runtime: &Runtime) -> Duration {
    // A fixed interval could stay in phase with the period of a CPU quota.
    let interval = PING_INTERVAL * (75 + (runtime.generate_random_u64() % 50) as u32) / 100;
    let start_time = runtime.get_monotonic_time();
    runtime.sleep(interval).await;
    runtime.get_elapsed_time(start_time).saturating_sub(interval)
}

pub(crate) struct SlownessMonitor {
    runtime: Runtime,
    directory: Arc<Directory>,
    health: Arc<HealthMonitor>,
    min_shedding_load: u32,
    history: Mutex<History>,
    suspicion_signal: Notify,
    /// A probe keeps it beyond its round, since abandoned ones would fill a slow link.
    probe_permit: Arc<Semaphore>,
    /// The time and the result of the last `has_fast_link`.
    link_test: tokio::sync::Mutex<Option<(Duration, bool)>>,
}

impl SlownessMonitor {
    pub fn new(health: Arc<HealthMonitor>, min_shedding_load: u32) -> Self {
        Self {
            runtime: health.runtime.clone(),
            directory: health.directory.clone(),
            health,
            min_shedding_load,
            history: Mutex::default(),
            suspicion_signal: Notify::new(),
            probe_permit: Semaphore::new(1).into(),
            link_test: tokio::sync::Mutex::default(),
        }
    }

    /// Call it once in each `PING_INTERVAL`, from a timer that was `wake_delay` late.
    pub fn record_sample(&self, wake_delay: Duration) {
        let (log, own, peers) = (&self.health.log, &self.directory.own, self.list_peers());
        let log_latency = log.get_latency().max(self.health.get_write_stall_time());
        let must_return = own.is_slow() && !self.directory.get_view().allows_slowness(own);
        own.update_state(|state| {
            (state.log_latency, state.wake_delay) = (log_latency, wake_delay);
            state.slowness.take_if(|_| must_return);
        });
        let sample = Sample {
            is_behind: peers
                .iter()
                .any(|peer| own.get_delay() > STEADY_LIMIT.factor * peer.get_delay()),
            has_backlog: self.health.store.is_backlog_awaited()
                || peers.iter().map(|peer| peer.get_delay()).min() >= Some(MIN_TIMEOUT),
            refused_share: log.get_refused_share(),
            entry_count: log.count_requested_entries(),
        };
        if self.history.lock().record_sample(sample, self.runtime.get_monotonic_time()) {
            self.suspicion_signal.notify_waiters();
        }
    }

    /// This node has claimed a shard, and must upload `backlog_bytes` of it in addition to its commits.
    pub fn record_claim(&self, backlog_bytes: u64) {
        self.history.lock().record_claim(backlog_bytes, self.runtime.get_monotonic_time());
    }

    /// Returns the share of the latest samples in which this node's delay was slow, unless it has a transient cause.
    pub fn get_delayed_share(&self) -> f64 {
        let delayed_count = self.history.lock().delayed_samples.count_ones();
        f64::from(delayed_count * u32::from(self.has_steady_limit())) / f64::from(u8::BITS)
    }

    fn list_peers(&self) -> Vec<Arc<Member>> {
        let view = self.directory.get_view();
        let peers = view.get_successors(self.directory.own.incarnation);
        peers.take(WATCHED_MEMBER_COUNT).filter(|peer| peer.is_accepting()).cloned().collect()
    }

    /// Returns whether requests wait longer for a core than a commit takes on a peer.
    fn is_starved(&self) -> bool {
        self.runtime.get_monotonic_time() < self.history.lock().starvation_end
    }

    fn has_steady_limit(&self) -> bool {
        self.is_steady() || self.is_starved()
    }

    async fn watch_foreground(self: Arc<Self>) {
        loop {
            let wake_delay = measure_wake_delay(&self.runtime).await;
            let is_late = wake_delay > MAX_TIMER_ERROR
                && self.list_peers().iter().any(|peer| wake_delay > peer.get_delay());
            self.history
                .lock()
                .record_foreground_sample(is_late, self.runtime.get_monotonic_time());
        }
    }

    /// Imports, scans, moves and recoveries fill any link.
    fn is_steady(&self) -> bool {
        let is_sealing = !self.directory.get_view().get_failed_members().is_empty();
        self.runtime.get_monotonic_time() >= self.history.lock().recovery_end
            && !is_sealing
            && !self.health.store.has_transfer_burst()
    }

    /// Returns `None` if this node must not be drained. Throttling delays the nodes unequally, and an idle cluster
    /// gains nothing.
    fn get_limit(&self) -> Option<Limit> {
        let limit = if self.has_steady_limit() { STEADY_LIMIT } else { RECOVERY_LIMIT };
        let view = self.directory.get_view();
        let total_load: u64 = view.get_members().map(|member| u64::from(member.get_load())).sum();
        let may_drain = total_load
            >= u64::from(self.min_shedding_load) * view.get_members().count() as u64
            && view.allows_slowness(&self.directory.own)
            && !self.directory.is_draining()
            && (limit == STEADY_LIMIT || !self.health.log.is_throttled());
        may_drain.then_some(limit)
    }

    /// Returns after a first check, so that a node that starts on a slow machine takes no shard.
    pub async fn start_checks(self: &Arc<Self>) {
        self.drain_if_slow().await;
        self.runtime.spawn(Pool::Log, self.clone().repeat_checks());
        self.runtime.spawn(Pool::Foreground, self.clone().watch_foreground());
    }

    async fn repeat_checks(self: Arc<Self>) {
        let (own, mut relapse_count, mut relapse_end) = (&self.directory.own, 0, Duration::ZERO);
        loop {
            while !own.is_slow() {
                self.suspicion_signal.notified().await;
                let min_delay = self.list_peers().iter().map(|peer| peer.get_delay()).min();
                if self
                    .get_limit()
                    .zip(min_delay)
                    .is_some_and(|(limit, delay)| own.get_delay() > limit.factor * delay)
                {
                    self.drain_if_slow().await;
                }
            }
            let is_relapse = self.runtime.get_monotonic_time() < relapse_end;
            relapse_count = if is_relapse { (relapse_count + 1).min(3) } else { 0 };
            let mut pass_count = 0;
            while own.is_slow() && pass_count < MIN_PASS_COUNT << (2 * relapse_count) {
                self.runtime.sleep(RETURN_CHECK_INTERVAL).await;
                let slowness = self
                    .run_check(Limit { duration: 2 * PING_INTERVAL, ..STEADY_LIMIT }, || true)
                    .await;
                pass_count = if slowness.is_none() { pass_count + 1 } else { pass_count / 2 };
            }
            own.update_state(|state| state.slowness = None);
            tracing::info!(pass_count, "this node no longer counts as slow");
            relapse_end = self.runtime.get_monotonic_time() + 10 * RECOVERY_DURATION;
        }
    }

    async fn drain_if_slow(&self) {
        let Some(limit) = self.get_limit() else { return };
        let Some(slowness) = self.run_check(limit, || self.get_limit() == Some(limit)).await else {
            return;
        };
        self.directory.own.update_state(|state| state.slowness = Some(slowness));
        self.health.update_suspension();
        // The shards' last records need the link.
        self.health.store.suspend_paced_transfers(MAX_TIMEOUT);
        let delay = self.directory.own.get_delay();
        tracing::warn!(
            ?slowness,
            ?delay,
            "this node is slower than its peers, and gives away its shards"
        );
        metrics::counter!("flotilla_capacity_reductions_total").increment(1);
    }

    /// Runs rounds until the slow ones lead by the duration of `limit`, or no longer lead.
    async fn run_check(&self, limit: Limit, may_continue: impl Fn() -> bool) -> Option<Slowness> {
        let (mut lead, mut entry_lead, mut pause) = (Duration::ZERO, 0, Duration::ZERO);
        while may_continue() && lead < limit.duration {
            let start_time = self.runtime.get_monotonic_time();
            let slowness = self.run_round(limit.factor, pause).await;
            // One long round is a pause of the process or a stall of one request.
            let round_time = self.runtime.get_elapsed_time(start_time).min(PING_INTERVAL);
            lead = if slowness.is_some() {
                lead + round_time
            } else {
                lead.checked_sub(PING_INTERVAL)?
            };
            entry_lead += if slowness == Some(Slowness::Entry) { 2 } else { -1 };
            // A fixed pause could stay in phase with the period of a CPU quota.
            pause =
                MIN_ROUND_DURATION * (50 + (self.runtime.generate_random_u64() % 100) as u32) / 100;
        }
        may_continue().then_some(if entry_lead > 0 || self.is_starved() {
            Slowness::Entry
        } else {
            Slowness::Store
        })
    }

    async fn run_round(&self, factor: u32, pause: Duration) -> Option<Slowness> {
        let mut peers = self.list_peers();
        let max_delay = STEADY_LIMIT.factor * peers.iter().map(|peer| peer.get_delay()).min()?;
        peers.retain(|peer| peer.get_delay() <= max_delay);
        // A queue shows a worse link only if this node sends no more than a fast peer.
        let is_busier = !self.is_steady()
            || peers.iter().all(|peer| self.directory.own.get_load() > peer.get_load());
        let suspension = async {
            while is_busier && !pause.is_zero() {
                self.health.store.suspend_paced_transfers(PING_INTERVAL);
                self.runtime.sleep(MIN_ROUND_DURATION).await;
            }
            pending().await
        };
        select(pin!(self.compare_with_peers(&peers, factor, pause)), pin!(suspension))
            .await
            .factor_first()
            .0
    }

    /// After `pause`, compares this node with the first of `peers` that completes a probe. If another fails or is late,
    /// the cause may be the store.
    async fn compare_with_peers(
        &self,
        peers: &[Arc<Member>],
        factor: u32,
        pause: Duration,
    ) -> Option<Slowness> {
        let (start_time, step) = (self.runtime.get_monotonic_time(), Step::Put(Objects::Log));
        let (log, durable_lsn) = (&self.health.log, self.health.log.get_durable_lsn());
        self.runtime.sleep(pause).await;
        let probes = peers.iter().map(|peer| async move {
            Some((
                peer,
                self.health.run_peer_probe(peer, step, LINK_PROBE_BYTES, MIN_TIMEOUT).await?,
            ))
        });
        let mut probes: FuturesUnordered<_> = probes.collect();
        let (peer, peer_latency) = probes.next().await??;
        // This is the late wake-up and the call's round trip, which a forwarded request has too.
        let entry_delay =
            self.runtime.get_elapsed_time(start_time).saturating_sub(pause + peer_latency);
        let limit = factor * (peer_latency + peer.get_entry_delay());
        let timeout = limit.saturating_sub(entry_delay);
        // A probe would only lengthen a queue that the log already shows. The latency of an idle log is seconds old.
        let is_slow = async {
            log.get_last_lsn() > durable_lsn && log.get_latency() > timeout
                || self.probe_link(step, timeout).await.is_none()
        };
        let have_all_succeeded = async {
            while let Some(probe) = probes.next().await {
                probe?;
            }
            Some(())
        };
        let (is_slow, have_all_succeeded) =
            join(is_slow, self.runtime.run_with_timeout(limit, have_all_succeeded)).await;
        let is_slow = is_slow && have_all_succeeded.flatten().is_some();
        is_slow.then_some(if entry_delay > limit / 2 { Slowness::Entry } else { Slowness::Store })
    }

    /// Returns `None` if the probe takes longer than `timeout`, or the previous one has not ended.
    async fn probe_link(&self, step: Step, timeout: Duration) -> Option<Duration> {
        let (permit, prober) =
            (self.probe_permit.clone().try_acquire_owned().ok()?, self.health.prober.clone());
        let probe = self.runtime.run_on(Pool::Log, async move {
            (prober.run_probe(step, LINK_PROBE_BYTES, MAX_TIMEOUT).await, permit).0
        });
        self.runtime.run_with_timeout(timeout, probe).await?.filter(|latency| *latency <= timeout)
    }

    /// Returns whether one round is fast. The callers for all shards of a slow node share it.
    pub async fn has_fast_link(&self) -> bool {
        let (mut link_test, now) = (self.link_test.lock().await, self.runtime.get_monotonic_time());
        if link_test.is_none_or(|(time, _)| now >= time + CHECK_TIME) {
            let is_fast = self.run_round(STEADY_LIMIT.factor, Duration::ZERO).await.is_none();
            *link_test = Some((self.runtime.get_monotonic_time(), is_fast));
        }
        link_test.is_some_and(|(_, is_fast)| is_fast)
    }

    pub fn export_gauges(&self) {
        let state = *self.directory.own.state.lock();
        gauge!("flotilla_weight").set(u8::from(state.slowness.is_none()));
        gauge!("flotilla_slow_entry").set(u8::from(state.slowness == Some(Slowness::Entry)));
        gauge!("flotilla_delay_seconds", "resource" => "store").set(state.log_latency);
        gauge!("flotilla_delay_seconds", "resource" => "processor").set(state.wake_delay);
        gauge!("flotilla_delay_seconds", "resource" => "network").set(state.round_trip);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records 200 s of samples, and returns the seconds in which the node was recovering.
    fn list_recovery_seconds(mut create_sample: impl FnMut(u64) -> Sample) -> Vec<u64> {
        let (mut history, mut seconds) = (History::default(), Vec::new());
        for index in 0..2000 {
            let now = Duration::from_secs(100) + PING_INTERVAL * index;
            history.record_sample(create_sample(u64::from(index) / 10), now);
            seconds.extend(
                (index % 10 == 9 && now < history.recovery_end).then_some(u64::from(index) / 10),
            );
        }
        seconds
    }

    #[test]
    fn check_is_due_from_the_second_slow_sample_of_eight() {
        let mut history = History::default();
        let results = [1, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 1].map(|is_behind| {
            let sample = Sample { is_behind: is_behind == 1, ..Sample::default() };
            u8::from(history.record_sample(sample, Duration::ZERO))
        });
        assert_eq!(results, [0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1]);
    }

    #[test]
    fn starvation_starts_with_six_late_samples_of_eight() {
        let is_starved = |samples: [u8; 8]| {
            let mut history = History::default();
            samples
                .iter()
                .for_each(|bit| history.record_foreground_sample(*bit == 1, Duration::ZERO));
            history.starvation_end > Duration::ZERO
        };
        assert_eq!(
            [[1, 0, 1, 1, 0, 1, 0, 1], [1, 0, 1, 1, 0, 1, 1, 1]].map(is_starved),
            [false, true]
        );
    }

    #[test]
    fn backlog_starts_a_recovery_of_a_minute() {
        let seconds = list_recovery_seconds(|second| Sample {
            has_backlog: second == 10,
            ..Sample::default()
        });
        assert_eq!(seconds, Vec::from_iter(10..70));
    }

    #[test]
    fn only_heavy_throttling_prevents_all_checks() {
        let counts = [0.0, 0.1, 0.2].map(|refused_share| {
            200 - list_recovery_seconds(|_| Sample { refused_share, ..Sample::default() }).len()
        });
        assert_eq!(counts, [200, 25, 0]);
    }

    #[test]
    fn delay_starts_a_recovery_only_together_with_a_surge() {
        let list_seconds = |rate_factor: u64, is_delayed: bool| {
            let mut entry_count = 0;
            list_recovery_seconds(|second| {
                entry_count += 150 * if second >= 100 { rate_factor } else { 1 };
                Sample { is_behind: is_delayed && second >= 100, entry_count, ..Sample::default() }
            })
        };
        assert_eq!([list_seconds(1, true), list_seconds(2, false)], [[0; 0]; 2]);
        assert_eq!(list_seconds(2, true), Vec::from_iter(100..118));
    }

    #[test]
    fn inherited_bytes_extend_a_recovery_up_to_its_limit() {
        let (mut history, now) = (History::default(), Duration::from_secs(100));
        let seconds = [0, 1_000_000, 2_000_000, 1 << 30].map(|backlog_bytes| {
            history.record_claim(backlog_bytes, now);
            (history.recovery_end - now).as_secs()
        });
        assert_eq!(seconds, [0, 2, 6, 60]);
    }
}

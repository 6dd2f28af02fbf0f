//! Decides whether this node can do its work, and when it sends a heartbeat.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;

use super::delays::DelayWindow;
use super::detector::{CHECK_TIME, MAX_TIMEOUT, compute_suspicion_delay};

/// How often the caller calls `Health::update`.
pub(crate) const HEALTH_INTERVAL: Duration = Duration::from_millis(50);
/// From one heartbeat's response to the next request. Some stores allow a key one write a second.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Throttling that lets no request of a kind succeed for this long is an outage. A heartbeat that succeeds
/// after an error raises the write timeout for as long.
const THROTTLING_TIMEOUT: Duration = Duration::from_secs(30);

/// What has made no progress for longer than its timeout.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::EnumIter, strum::IntoStaticStr,
)]
#[strum(serialize_all = "lowercase", const_into_str)]
pub enum Impairment {
    /// Neither heartbeats nor log uploads succeed. On a node without commits, probes of the log replace the latter.
    Writes,
    Log,
    Reads,
    Blobs,
    /// No watched peer answers.
    Peers,
}

/// The state of the log at one time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Activity {
    pub durable_lsn: u64,
    pub stalled_time: Duration,
    /// That of the latest few uploads that have completed.
    pub recent_latency: Duration,
    pub is_throttled: bool,
}

#[derive(Default)]
pub(crate) struct Health {
    /// By `Impairment`, since when an operation has been waiting. That of `Writes` is the heartbeat.
    start_times: [Option<Duration>; 5],
    /// By `Impairment`, the recent successes after which no operation has stalled, the oldest first.
    success_times: [VecDeque<Duration>; 5],
    impairment: Option<Impairment>,
    /// The latencies of heartbeats, repetitions included.
    heartbeat_delays: DelayWindow,
    heartbeat_counter: u64,
    last_heartbeat_time: Option<Duration>,
    last_attempt_time: Duration,
    has_refused_attempt: bool,
    throttling_end_time: Duration,
    /// When a heartbeat or a log upload last succeeded.
    last_write_time: Duration,
    /// When a probe of the log last succeeded during a stall of the other writes.
    last_probe_time: Duration,
    log: Activity,
    update_time: Option<Duration>,
    /// When this node's store requests were last impaired, or its process was paused. An incarnation may start
    /// just after an outage, so its start counts too.
    stable_since: Duration,
}

impl Health {
    pub fn get_impairment(&self) -> Option<Impairment> {
        self.impairment
    }

    fn is_store_impaired(&self) -> bool {
        self.impairment.is_some_and(|impairment| impairment != Impairment::Peers)
    }

    /// Returns whether neither the store nor a peer answers. A stall of the store alone affects all nodes.
    pub fn is_isolated(&self, now: Duration) -> bool {
        self.is_store_impaired() && self.get_stalled_time(Impairment::Peers, now) >= MAX_TIMEOUT
    }

    pub fn get_stable_since(&self, now: Duration) -> Duration {
        let is_paused = self.update_time.is_none_or(|time| now > time + CHECK_TIME);
        if is_paused { now } else { self.stable_since }
    }

    /// Returns `false` if the operation is in progress already.
    pub fn begin_operation(&mut self, kind: Impairment, now: Duration) -> bool {
        let start_time = &mut self.start_times[kind as usize];
        let is_new = start_time.is_none();
        start_time.get_or_insert(now);
        is_new
    }

    pub fn end_operation(&mut self, kind: Impairment) {
        self.start_times[kind as usize] = None;
    }

    pub fn record_success(&mut self, kind: Impairment, now: Duration) {
        self.success_times[kind as usize].push_back(now);
    }

    /// Returns for how long this node's operations of `kind` have worked while those of a member hung, which
    /// has just reported that.
    pub fn get_working_time(&self, kind: Impairment, now: Duration) -> Duration {
        let first_time = self.success_times[kind as usize].front();
        first_time.map_or(Duration::ZERO, |time| now.saturating_sub(*time))
    }

    /// The member's stall began at least `MAX_TIMEOUT` ago. A success just after that may have been in flight.
    fn remove_old_successes(&mut self, now: Duration) {
        for kind in Impairment::iter() {
            let is_stalled = self.get_stalled_time(kind, now) >= CHECK_TIME;
            self.success_times[kind as usize]
                .retain(|time| !is_stalled && now + CHECK_TIME < *time + MAX_TIMEOUT);
        }
    }

    pub fn get_stalled_time(&self, kind: Impairment, now: Duration) -> Duration {
        let get_start_time = |kind| self.start_times[kind as usize].unwrap_or(now);
        now.saturating_sub(match kind {
            Impairment::Writes => {
                get_start_time(kind).min(get_start_time(Impairment::Log)).max(self.last_write_time)
            }
            _ => get_start_time(kind),
        })
    }

    /// Returns how long all writes may stall. A cut must be found quickly, whereas the other
    /// impairments are rare, and are judged by fewer requests.
    pub fn get_write_timeout(&self) -> Duration {
        if self.last_write_time < self.throttling_end_time {
            return MAX_TIMEOUT;
        }
        let latest_delay =
            self.heartbeat_delays.list_delays(Duration::ZERO).next().unwrap_or_default();
        compute_suspicion_delay(
            self.heartbeat_delays.get_high_delay().max(latest_delay).max(self.log.recent_latency),
        )
    }

    fn get_timeout(&self, kind: Impairment) -> Duration {
        match kind {
            Impairment::Peers => MAX_TIMEOUT,
            _ if self.log.is_throttled => THROTTLING_TIMEOUT,
            Impairment::Writes => self.get_write_timeout(),
            _ => MAX_TIMEOUT,
        }
    }

    /// A node without commits needs a probe of the log to tell a stall of heartbeats from a cut.
    pub fn is_log_probe_due(&self, now: Duration) -> bool {
        let stalled_time = self.get_stalled_time(Impairment::Writes, now);
        stalled_time.min(now.saturating_sub(self.last_probe_time))
            >= self.get_timeout(Impairment::Writes) / 2
    }

    pub fn record_log_probe(&mut self, now: Duration) {
        self.last_probe_time = now;
    }

    /// Returns the counter of a heartbeat to send, if one is due.
    pub fn update(&mut self, log: Activity, now: Duration) -> Option<u64> {
        if std::mem::replace(&mut self.log, log).durable_lsn < log.durable_lsn {
            self.last_write_time = now.saturating_sub(log.stalled_time);
            self.record_success(Impairment::Log, now);
        }
        self.start_times[Impairment::Log as usize] = Some(now.saturating_sub(log.stalled_time));
        self.remove_old_successes(now);
        let is_overdue = |kind| self.get_stalled_time(kind, now) >= self.get_timeout(kind);
        let write_timeout = self.get_timeout(Impairment::Writes);
        // A probe stands in for commits, so it does not count while the log itself stalls.
        let has_recent_probe =
            now < self.last_probe_time + write_timeout && log.stalled_time < write_timeout;
        // A probe keeps this node from being fenced, but does not let it fence a member of 0.4.1, which sends none.
        let is_unstable =
            Impairment::iter().any(|kind| kind != Impairment::Peers && is_overdue(kind));
        self.impairment = Impairment::iter()
            .find(|&kind| is_overdue(kind) && !(kind == Impairment::Writes && has_recent_probe));
        self.stable_since = if is_unstable { now } else { self.get_stable_since(now) };
        self.update_time = Some(now);
        self.is_heartbeat_due(now).then(|| {
            // Peers that do not reach this node must see a heartbeat stand still while it cannot work.
            if self.begin_operation(Impairment::Writes, now) && !self.is_store_impaired() {
                self.heartbeat_counter += 1;
            }
            self.last_attempt_time = now;
            self.heartbeat_counter
        })
    }

    /// A heartbeat is sent early while the log stalls, which tells a cut from a failure of the log
    /// alone. It is repeated until one attempt succeeds, at an interval that grows during an outage.
    fn is_heartbeat_due(&self, now: Duration) -> bool {
        match self.start_times[Impairment::Writes as usize] {
            Some(start_time) => {
                let interval = (now.saturating_sub(start_time) / 16).min(HEARTBEAT_INTERVAL / 2);
                now >= self.last_attempt_time + interval
            }
            None => {
                self.last_heartbeat_time.is_none_or(|time| now >= time + HEARTBEAT_INTERVAL)
                    || !self.log.is_throttled
                        && self.get_stalled_time(Impairment::Writes, now) >= 2 * HEALTH_INTERVAL
            }
        }
    }

    pub fn record_refusal(&mut self) {
        self.has_refused_attempt = true;
    }

    /// Records the success of an attempt that was sent at `send_time`. Returns the heartbeat's latency,
    /// unless an earlier response has completed it.
    pub fn record_heartbeat(&mut self, send_time: Duration, now: Duration) -> Option<Duration> {
        self.last_write_time = now;
        let start_time =
            self.start_times[Impairment::Writes as usize].take_if(|time| *time <= send_time)?;
        self.last_heartbeat_time = Some(now);
        if std::mem::take(&mut self.has_refused_attempt) {
            self.throttling_end_time = now + THROTTLING_TIMEOUT;
        }
        let latency = now.saturating_sub(start_time);
        self.heartbeat_delays.record_delay(latency, now);
        Some(latency)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATENCY: Duration = Duration::from_millis(10);

    #[derive(Default)]
    struct Node {
        health: Health,
        now: Duration,
        attempt_count: usize,
        counter: u64,
        log_stall_time: Option<Duration>,
        log_latency: Duration,
        is_throttled: bool,
    }

    impl Node {
        /// Returns the first impairment within `seconds`, and the time until then.
        fn run(
            &mut self,
            seconds: u64,
            mut is_stored: impl FnMut(Duration) -> bool,
        ) -> Option<(Impairment, u128)> {
            let (start_time, mut first_impairment) = (self.now, None);
            while self.now < start_time + Duration::from_secs(seconds) {
                self.now += HEALTH_INTERVAL;
                let stalled_time = self.now - self.log_stall_time.unwrap_or(self.now);
                let log = Activity {
                    durable_lsn: 0,
                    stalled_time,
                    recent_latency: self.log_latency,
                    is_throttled: self.is_throttled,
                };
                if let Some(counter) = self.health.update(log, self.now) {
                    self.attempt_count += 1;
                    if is_stored(self.now) {
                        self.counter = counter;
                        self.health.record_heartbeat(self.now, self.now + LATENCY);
                    } else {
                        self.health.record_refusal();
                    }
                }
                let elapsed_ms = (self.now - start_time).as_millis();
                let impairment = self.health.get_impairment().map(|kind| (kind, elapsed_ms));
                first_impairment = first_impairment.or(impairment);
            }
            first_impairment
        }
    }

    #[test]
    fn idle_node_writes_at_most_once_a_second() {
        let mut node = Node::default();
        assert_eq!(node.run(105, |_| true), None);
        assert_eq!(node.attempt_count, 100);
    }

    #[test]
    fn cut_impairs_a_node_with_commits_within_600_ms_until_it_ends() {
        let mut node = Node::default();
        node.run(10, |_| true);
        node.log_stall_time = Some(node.now);
        assert_eq!(node.run(60, |_| false), Some((Impairment::Writes, 550)));
        assert!(node.attempt_count < 200, "{} attempts", node.attempt_count);
        node.log_stall_time = None;
        node.run(1, |_| true);
        assert_eq!(node.health.get_impairment(), None);
        assert!(node.health.get_stable_since(node.now) >= Duration::from_secs(70));
    }

    #[test]
    fn link_with_a_queue_may_stall_for_longer() {
        let mut node = Node::default();
        node.run(10, |_| true);
        (node.log_stall_time, node.log_latency) = (Some(node.now), Duration::from_millis(200));
        assert_eq!(node.run(5, |_| false), Some((Impairment::Writes, 2700)));
    }

    #[test]
    fn refusal_of_most_writes_is_no_impairment() {
        let mut node = Node::default();
        let is_stored =
            |now: Duration| xxhash_rust::xxh3::xxh3_64(&now.as_millis().to_le_bytes()) % 100 >= 60;
        assert_eq!(node.run(3600, is_stored), None);
    }

    #[test]
    fn throttling_is_an_impairment_only_after_30_s_without_progress() {
        let mut node = Node::default();
        node.run(10, |_| true);
        (node.log_stall_time, node.is_throttled) = (Some(node.now), true);
        assert_eq!(node.run(40, |_| false), Some((Impairment::Writes, 30_000)));
    }

    #[test]
    fn one_hanging_kind_of_request_impairs_the_node_and_stops_its_heartbeat() {
        for kind in [Impairment::Log, Impairment::Reads, Impairment::Blobs] {
            let mut node = Node::default();
            node.run(10, |_| true);
            node.log_stall_time = (kind == Impairment::Log).then_some(node.now);
            node.health.begin_operation(kind, node.now);
            assert_eq!(node.run(5, |_| true), Some((kind, 3000)));
            let counter = node.counter;
            node.run(5, |_| true);
            assert_eq!(node.counter, counter);
        }
    }

    #[test]
    fn log_probe_hides_a_stall_of_heartbeats_but_does_not_make_the_node_stable() {
        let mut node = Node::default();
        node.run(10, |_| true);
        assert!(!node.health.is_log_probe_due(node.now));
        node.run(5, |_| false);
        assert!(node.health.is_log_probe_due(node.now));
        node.health.record_log_probe(node.now);
        node.now += HEALTH_INTERVAL;
        node.health.update(Activity::default(), node.now);
        assert_eq!(node.health.get_impairment(), None);
        assert_eq!(node.health.get_stable_since(node.now), node.now);
        assert_eq!(node.run(1, |_| false), Some((Impairment::Writes, 500)));
    }

    #[test]
    fn pause_ends_the_stable_time() {
        let mut node = Node::default();
        node.run(10, |_| true);
        assert_eq!(node.health.get_stable_since(node.now), HEALTH_INTERVAL);
        let resume_time = node.now + Duration::from_secs(1);
        assert_eq!(node.health.get_stable_since(resume_time), resume_time);
    }
}

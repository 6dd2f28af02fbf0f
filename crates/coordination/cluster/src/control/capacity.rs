//! Decides how much load this node takes. See `journal/placement.md`.
//!
//! A node that is slow compared with its peers takes none. It returns after a series of probes that
//! use no client traffic, and then with a share that grows in steps, slowly near the one at which it
//! was slow. `compute_weight_floor` bounds what the slow nodes give away together.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;

use super::delays::{DelayWindow, Delays, Resource, WINDOW_DURATION};

/// A resource is slow once the samples above the limit stand for this time. It covers the time in which the
/// socket buffers drain after the node has suspended its own bulk transfers.
pub(crate) const SLOW_DURATION: Duration = Duration::from_millis(1200);
pub(crate) const SUSPICION_DURATION: Duration = Duration::from_millis(200);
/// Peers with a longer processor delay have no room for more load, so the rest of it widens the margin
/// by `SEVERITY_FACTOR`.
const IDLE_PROCESSOR_DELAY: Duration = Duration::from_micros(2500);
/// No load explains a delay that is this many times the usual one.
const SEVERITY_FACTOR: u32 = 20;
/// The weights by level.
const WEIGHTS: [f64; 6] = [0.0, 1.0 / 32.0, 1.0 / 8.0, 1.0 / 4.0, 1.0 / 2.0, 1.0];
const FULL_LEVEL: u8 = WEIGHTS.len() as u8 - 1;
/// The time between two probes, and at each level.
const STEP_INTERVAL: Duration = Duration::from_secs(5);
/// The consecutive probes that a node must pass.
const PROBE_COUNT: u32 = 5;
/// The time before a step to a level at which the node has been slow. Each relapse multiplies it by 4.
const RETRIAL_INTERVAL: Duration = Duration::from_secs(40);
const MAX_RELAPSE_COUNT: u8 = 3;
/// A node that is slow again within this time of its last step has a relapse.
const RELAPSE_TIME: Duration = Duration::from_secs(600);
/// A link is probed at this multiple of the peers' `upload_rate`, which includes their log.
const PROBE_RATE_FACTOR: f64 = 2.0;

/// What a member tells the others, who also keep it for the next incarnation at its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    level: u8,
    /// The node also delays the requests that it only forwards.
    pub is_slow_entry: bool,
    relapse_count: u8,
    /// The level at which the node was last slow.
    slow_level: u8,
}

impl Default for Capacity {
    fn default() -> Self {
        Self { level: FULL_LEVEL, is_slow_entry: false, relapse_count: 0, slow_level: FULL_LEVEL }
    }
}

impl Capacity {
    /// Returns the node's share of the load, relative to that of a healthy node.
    pub fn get_weight(&self) -> f64 {
        WEIGHTS[usize::from(self.level.min(FULL_LEVEL))]
    }

    pub fn is_limited(&self) -> bool {
        self.level < FULL_LEVEL
    }
}

/// The figures of a member that others compare themselves with.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PeerReport {
    pub delays: Delays,
    /// The bytes per second of its segments and snapshots.
    pub upload_rate: u64,
}

impl PeerReport {
    /// Returns the median of each figure, or `None` without a report.
    pub fn compute_median(reports: &[Self]) -> Option<Self> {
        fn find_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> T {
            let mut values: Vec<_> = values.collect();
            let index = (values.len() - 1) / 2;
            *values.select_nth_unstable(index).1
        }
        (!reports.is_empty()).then(|| Self {
            delays: Delays::from_fn(|resource| {
                find_median(reports.iter().map(|report| report.delays.get_delay(resource)))
            }),
            // Slow members upload little, so this is the upper median.
            upload_rate: find_median(reports.iter().map(|report| Reverse(report.upload_rate))).0,
        })
    }

    /// Returns the bytes per second that a probe must reach, and the latency that it may cause.
    pub fn compute_probe_target(&self) -> (f64, Duration) {
        let rate = self.upload_rate as f64 * PROBE_RATE_FACTOR;
        (rate, 2 * compute_limit(&self.delays, Resource::Store))
    }
}

/// Returns the delay of `resource` above which a sample is slow. The margin grows with the network's
/// and the processors' delays, since those of all resources vary more on such machines. Peers report
/// their 95th percentile, so the reports rise first if the store slows down.
pub(crate) fn compute_limit(reference: &Delays, resource: Resource) -> Duration {
    let [store, processor, network] = reference.0;
    let busy_delay = SEVERITY_FACTOR * processor.saturating_sub(IDLE_PROCESSOR_DELAY);
    let margin = store / 2 + 2 * (processor + network) + busy_delay;
    reference.get_delay(resource) + margin
}

#[derive(Default)]
pub(crate) struct CapacityController {
    windows: [DelayWindow; 3],
    /// The same, with 0 for each sample that was within the limit at its time. A delay that all nodes
    /// shared must not count against the last one that still has it in its window.
    outlier_windows: [DelayWindow; 3],
    /// The log's last LSN at each sample of `WINDOW_DURATION`, the newest first.
    lsns: VecDeque<u64>,
    /// The delays of the watched peers.
    pub reference: Option<Delays>,
    capacity: Capacity,
    /// Earlier samples say nothing about this node.
    first_sample_time: Duration,
    next_step_time: Duration,
    passed_probe_count: u32,
    return_time: Option<Duration>,
    last_reply_time: Duration,
}

impl CapacityController {
    pub fn get_capacity(&self) -> Capacity {
        self.capacity
    }

    /// Returns how many more probes the node must pass before it takes load.
    pub fn get_remaining_probe_count(&self) -> u32 {
        if self.capacity.level == 0 {
            PROBE_COUNT.saturating_sub(self.passed_probe_count)
        } else {
            0
        }
    }

    /// Continues with the capacity of the previous incarnation, whose probes start again.
    pub fn inherit_capacity(&mut self, capacity: Capacity, now: Duration) {
        self.capacity = Capacity { level: 0, ..capacity };
        self.next_step_time = now + WINDOW_DURATION;
    }

    pub fn record_delay(&mut self, resource: Resource, delay: Duration, now: Duration) {
        self.windows[resource as usize].record_delay(delay, now);
        let is_outlier =
            self.reference.is_none_or(|reference| delay > compute_limit(&reference, resource));
        self.outlier_windows[resource as usize]
            .record_delay(if is_outlier { delay } else { Duration::ZERO }, now);
    }

    /// The replies to all pings that a cut has held arrive together. They are one sample, not a slow network.
    pub fn record_round_trip(&mut self, round_trip: Duration, now: Duration) {
        let previous_reply_time = std::mem::replace(&mut self.last_reply_time, now);
        if now.saturating_sub(previous_reply_time)
            >= (round_trip / 8).min(Resource::Network.get_sample_interval() / 2)
        {
            self.record_delay(Resource::Network, round_trip, now);
        }
    }

    /// Excludes the samples up to `end_time` from this node's comparisons with its peers.
    pub fn ignore_delays(&mut self, end_time: Duration) {
        self.first_sample_time = self.first_sample_time.max(end_time);
    }

    /// Returns what peers compare their delays with.
    pub fn get_delays(&self) -> Delays {
        Delays::from_fn(|resource| self.windows[resource as usize].get_high_delay())
    }

    fn list_delays(&self, resource: Resource, now: Duration) -> impl Iterator<Item = Duration> {
        let start_time = self.first_sample_time.max(now.saturating_sub(WINDOW_DURATION));
        self.outlier_windows[resource as usize].list_delays(start_time)
    }

    /// Returns a resource that is slow compared with `reference`, if that would change the capacity.
    pub fn find_slowness(&self, reference: &Delays, now: Duration) -> Option<Resource> {
        // The entry's resources come first, since they delay the log too.
        Resource::iter().rev().find(|&resource| {
            let limit = compute_limit(reference, resource);
            let min_count =
                SLOW_DURATION.div_duration_f64(resource.get_sample_interval()).round() as usize;
            let count_slow_samples = |count| {
                self.list_delays(resource, now).take(count).filter(|delay| *delay > limit).count()
            };
            let is_change =
                self.capacity.level > 0 || resource.is_entry() && !self.capacity.is_slow_entry;
            let is_slow = match resource {
                // A link that carries the log but not the checkpoints is fast during each suspension.
                Resource::Store => {
                    let mut delays = self.list_delays(resource, now);
                    let (newest, earlier) = (delays.next(), delays.nth(min_count / 4));
                    let is_growing =
                        newest > earlier.map(|delay| delay.max(limit) + SUSPICION_DURATION / 4);
                    let count = if is_growing { min_count / 2 } else { min_count };
                    count_slow_samples(count) == count
                        || count_slow_samples(3 * min_count) >= min_count * 4 / 3
                }
                _ => count_slow_samples(3 * min_count) >= min_count,
            };
            is_change
                && (count_slow_samples(1) == 1 && is_slow
                    || self.is_severely_slow(resource, limit, now))
        })
    }

    /// It covers the ignored samples too, since such a link would fail commits before a recovery has ended.
    fn is_severely_slow(&self, resource: Resource, limit: Duration, now: Duration) -> bool {
        let delays = self.outlier_windows[resource as usize]
            .list_delays(now.saturating_sub(WINDOW_DURATION));
        let severe_count = delays
            .take_while(|delay| *delay > limit)
            .filter(|delay| *delay > SEVERITY_FACTOR * limit)
            .count();
        resource.get_sample_interval() * severe_count as u32 >= WINDOW_DURATION / 2
    }

    /// Returns whether several recent samples of a resource are slow. Such a node takes no shards, since
    /// it may be about to shed them, as when several nodes slow down together.
    pub fn is_slowing_down(&self, reference: &Delays, now: Duration) -> bool {
        Resource::iter().any(|resource| {
            let (limit, interval) =
                (compute_limit(reference, resource), resource.get_sample_interval());
            let delays = self
                .list_delays(resource, now)
                .take(SLOW_DURATION.div_duration_f64(interval) as usize);
            interval * delays.filter(|delay| *delay > limit).count() as u32 >= SUSPICION_DURATION
        })
    }

    pub fn record_last_lsn(&mut self, lsn: u64) {
        self.lsns.truncate(
            WINDOW_DURATION.div_duration_f64(Resource::Store.get_sample_interval()) as usize
        );
        self.lsns.push_front(lsn);
    }

    /// Returns whether the commit rate has risen by half within `WINDOW_DURATION`. A queue then shows no
    /// fault of the link, and peers with equal links could not carry this node's load either.
    pub fn has_load_surge(&self, reference: &Delays) -> bool {
        let Some(last_index) = self.lsns.len().checked_sub(1) else { return false };
        let count_commits = |index: usize| self.lsns[index] - self.lsns[index + last_index / 4];
        let has_queue = self.get_delays().get_delay(Resource::Store)
            > 4 * compute_limit(reference, Resource::Store);
        has_queue
            && !self.capacity.is_limited()
            && 2 * count_commits(0) > 3 * count_commits(last_index - last_index / 4)
    }

    /// Returns the time for which all of the newest samples of `resource` have been slow.
    pub fn get_slow_time(&self, reference: &Delays, resource: Resource, now: Duration) -> Duration {
        let limit = compute_limit(reference, resource);
        let slow_count = self.list_delays(resource, now).take_while(|delay| *delay > limit).count();
        resource.get_sample_interval() * slow_count as u32
    }

    pub fn record_slowness(&mut self, resource: Resource, weight_floor: f64, now: Duration) {
        let capacity = &mut self.capacity;
        let weight = capacity.get_weight().max(weight_floor);
        // A load that the floor has imposed is no failed step of a return.
        if capacity.level > 0 && weight == capacity.get_weight() {
            let is_relapse = capacity.is_limited()
                || self.return_time.is_some_and(|time| now < time + RELAPSE_TIME);
            capacity.relapse_count =
                if is_relapse { MAX_RELAPSE_COUNT.min(capacity.relapse_count + 1) } else { 0 };
        }
        if weight > 0.0 {
            capacity.slow_level =
                WEIGHTS.partition_point(|level_weight| *level_weight < weight) as u8;
        }
        capacity.level = 0;
        capacity.is_slow_entry |= resource.is_entry();
        (self.passed_probe_count, self.next_step_time) = (0, now + WINDOW_DURATION);
    }

    /// Takes the next step of a return, if it is due.
    pub fn update(&mut self, now: Duration) {
        if (1..FULL_LEVEL).contains(&self.capacity.level) && now >= self.next_step_time {
            self.raise_level(now);
        }
    }

    pub fn is_probe_due(&self, now: Duration) -> bool {
        self.capacity.level == 0 && now >= self.next_step_time
    }

    /// Returns whether three quarters of the recent samples of each resource are within their limit.
    pub fn is_fast(&self, reference: &Delays, now: Duration) -> bool {
        Resource::iter().all(|resource| {
            let limit = compute_limit(reference, resource);
            let slow_count = self.list_delays(resource, now).filter(|delay| *delay > limit).count();
            4 * slow_count <= self.list_delays(resource, now).count()
        })
    }

    pub fn record_probe(&mut self, is_fast: bool, now: Duration) {
        self.passed_probe_count = if is_fast { self.passed_probe_count + 1 } else { 0 };
        self.next_step_time = now + STEP_INTERVAL;
        if self.get_remaining_probe_count() == 0 {
            self.raise_level(now);
        }
    }

    fn raise_level(&mut self, now: Duration) {
        let capacity = &mut self.capacity;
        capacity.level += 1;
        // A load balancer sends a node its whole share or nothing, so the entry returns last.
        capacity.is_slow_entry &= capacity.is_limited();
        let interval = if capacity.level + 1 >= capacity.slow_level {
            RETRIAL_INTERVAL * 4_u32.pow(capacity.relapse_count.min(MAX_RELAPSE_COUNT).into())
        } else {
            STEP_INTERVAL
        };
        (self.return_time, self.next_step_time) = (Some(now), now + interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAST: Duration = Duration::from_millis(10);
    const SLOW: Duration = Duration::from_millis(45);
    const REFERENCE: Delays = Delays([FAST, Duration::from_millis(1), Duration::from_millis(1)]);

    #[test]
    fn late_replies_are_slowness_only_if_they_do_not_arrive_together() {
        let find_slowness = |get_reply_time_ms: fn(u64) -> u64| {
            let mut controller = CapacityController::default();
            let mut now = Duration::ZERO;
            for send_time_ms in (0..1500).step_by(100) {
                now = Duration::from_millis(get_reply_time_ms(send_time_ms));
                controller.record_round_trip(now - Duration::from_millis(send_time_ms), now);
            }
            controller.find_slowness(&REFERENCE, now)
        };
        assert_eq!(find_slowness(|send_time_ms| 1500 + send_time_ms / 100), None);
        assert_eq!(find_slowness(|send_time_ms| send_time_ms + 300), Some(Resource::Network));
    }

    /// Returns the time in ms and the capacity after each change within `seconds`. `is_slow` gets the
    /// time in ms and the weight.
    fn list_changes(
        resource: Resource,
        seconds: u64,
        is_slow: impl Fn(u64, f64) -> bool,
        passes_probe: impl Fn(u64) -> bool,
    ) -> Vec<(u64, f64, bool)> {
        let mut controller = CapacityController::default();
        let run_step = |time_ms| {
            let (now, previous) = (Duration::from_millis(time_ms), controller.get_capacity());
            let is_slow = is_slow(time_ms, previous.get_weight());
            let delay = if is_slow { SLOW } else { REFERENCE.get_delay(resource) };
            controller.record_delay(resource, delay, now);
            controller.update(now);
            if let Some(slowness) = controller.find_slowness(&REFERENCE, now) {
                controller.record_slowness(slowness, 0.0, now);
            } else if controller.is_probe_due(now) {
                controller.record_probe(
                    controller.is_fast(&REFERENCE, now) && passes_probe(time_ms),
                    now,
                );
            }
            let capacity = controller.get_capacity();
            (capacity != previous).then(|| (time_ms, capacity.get_weight(), capacity.is_slow_entry))
        };
        let step_ms = resource.get_sample_interval().as_millis() as usize;
        (0..seconds * 1000).step_by(step_ms).filter_map(run_step).collect()
    }

    #[test]
    fn only_a_severe_delay_counts_during_a_recovery() {
        let find_time_ms = |delay| {
            let mut controller = CapacityController::default();
            controller.ignore_delays(Duration::from_secs(60));
            (0..20_000).step_by(50).find(|time_ms| {
                let now = Duration::from_millis(*time_ms);
                controller.record_delay(Resource::Store, delay, now);
                controller.find_slowness(&REFERENCE, now).is_some()
            })
        };
        assert_eq!([5 * SLOW, 10 * SLOW].map(find_time_ms), [None, Some(3950)]);
    }

    #[test]
    fn short_delays_change_nothing() {
        assert_eq!(list_changes(Resource::Store, 600, |time, _| time % 10_000 < 700, |_| true), []);
    }

    #[test]
    fn lasting_delay_removes_all_load_for_good() {
        let changes: Vec<_> = Resource::iter()
            .map(|resource| list_changes(resource, 600, |_, _| true, |_| true))
            .collect();
        assert_eq!(changes, [[(1150, 0.0, false)], [(1150, 0.0, true)], [(1100, 0.0, true)]]);
    }

    #[test]
    fn peers_with_busy_processors_get_load_only_from_a_much_slower_node() {
        let mut reference = REFERENCE;
        assert_eq!(compute_limit(&reference, Resource::Store), Duration::from_millis(19));
        reference.0[Resource::Processor as usize] = Duration::from_millis(7);
        assert_eq!(compute_limit(&reference, Resource::Store), Duration::from_millis(121));
    }

    #[test]
    fn load_returns_in_steps_and_the_entry_last() {
        let changes = list_changes(Resource::Processor, 600, |time, _| time < 2000, |_| true);
        let steps = [(29_150, 0.03125), (34_150, 0.125), (39_150, 0.25), (44_150, 0.5)];
        assert_eq!(changes[0], (1150, 0.0, true));
        assert_eq!(changes[1..5], steps.map(|(time, weight)| (time, weight, true)));
        assert_eq!(changes[5..], [(84_150, 1.0, false)]);
    }

    #[test]
    fn flapping_link_gets_no_client_traffic_again() {
        let is_limited = |time| time % 20_000 < 10_000;
        let is_slow = |time, weight| is_limited(time) && weight > 0.0;
        let changes = list_changes(Resource::Store, 3600, is_slow, |time| !is_limited(time));
        assert_eq!(changes, [(1150, 0.0, false)]);
    }

    #[test]
    fn node_stays_at_the_share_that_it_can_carry_and_its_trials_become_rare() {
        let changes = list_changes(Resource::Store, 3600, |_, weight| weight == 1.0, |_| true);
        let trials = changes.iter().filter(|change| change.1 == 1.0).map(|change| change.0 / 1000);
        assert_eq!(trials.collect::<Vec<_>>(), [84, 288, 972, 3576]);
        let time_at_half =
            changes.windows(2).filter(|pair| pair[0].1 == 0.5).map(|pair| pair[1].0 - pair[0].0);
        assert_eq!(time_at_half.sum::<u64>(), 3_400_000);
    }
}

//! Decides when a resource of the whole node is overloaded, and whose requests it then refuses. It does no I/O and
//! reads no clock.
//!
//! The queues of the databases do not bound a request's delay: with 500 busy databases, one turn of each takes longer
//! than `TARGET_DELAY`. So an overloaded resource admits only as many waiters as keep it busy.

use std::time::Duration;

use super::growth::Growth;
use super::policy::{INTERVAL, TARGET_DELAY};

/// A resource is saturated if its waits exceed their unloaded time by this much.
pub const SATURATED_WAIT: Duration = Duration::from_millis(5);
/// An overloaded resource has waiters for this long. A request can wait for three of its database's turns.
const TARGET_WAIT_S: f64 = 0.01;
/// No overload starts with a shorter backlog. That of a few hundred clients can creep up for seconds before it is constant.
const MIN_BACKLOG_TIME_S: f64 = 0.2;
const SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// The time constant of the rates and of the mean wait.
const AVERAGING_TIME_S: f64 = 0.5;
/// The time constant of a `Usage`.
const USAGE_TIME_S: f64 = 3.0;
/// An overload ends with fewer refusals than one in this many waits. A rest of that size grows too slowly to matter.
const WAITS_PER_REFUSAL: f64 = 32.0;

#[derive(Clone, Copy, PartialEq)]
pub enum ResourceKind {
    /// A wait lasts from the submission of a job to its start.
    Processor,
    /// A wait lasts for one fetch, which takes a round trip even without load.
    Pages,
}

impl ResourceKind {
    /// This many waiters are always admitted, and do not delay each other.
    fn get_min_waiter_count(self) -> usize {
        match self {
            Self::Processor => 4,
            Self::Pages => 32,
        }
    }
}

/// One database's recent requests, or its recent waits for pages.
#[derive(Default)]
pub struct Usage {
    count: f64,
    time: Duration,
}

impl Usage {
    pub fn get_count(&self, now: Duration) -> f64 {
        self.count * (-now.saturating_sub(self.time).as_secs_f64() / USAGE_TIME_S).exp()
    }

    pub fn add_count(&mut self, count: f64, now: Duration) {
        (self.count, self.time) = (self.get_count(now) + count, now);
    }
}

#[derive(Default)]
struct Sample {
    start_time: Duration,
    started_count: u32,
    total_usage: f64,
    ended_count: u32,
    total_wait: Duration,
    max_waiter_count: usize,
    refusal_count: u32,
}

/// Moving averages.
#[derive(Clone, Copy, Default)]
pub struct ResourceLoad {
    /// The time by which a wait exceeds its unloaded time.
    pub excess_wait_s: f64,
    pub waits_per_s: f64,
    pub refusals_per_s: f64,
}

pub struct ResourcePolicy {
    kind: ResourceKind,
    waiter_count: usize,
    sample: Sample,
    pub load: ResourceLoad,
    unloaded_wait_s: Option<f64>,
    /// The mean `Usage` of the databases of the last sample's waits.
    mean_usage: f64,
    growth: Option<Growth>,
    overload_start_time: Option<Duration>,
    /// No overload starts before this time.
    pub burst_end_time: Duration,
}

impl ResourcePolicy {
    pub fn new(kind: ResourceKind) -> Self {
        Self {
            kind,
            waiter_count: 0,
            sample: Sample::default(),
            load: ResourceLoad::default(),
            unloaded_wait_s: None,
            mean_usage: 1.0,
            growth: None,
            overload_start_time: None,
            burst_end_time: Duration::ZERO,
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.overload_start_time.is_some()
    }

    pub fn begin_wait(&mut self, usage: f64) {
        self.waiter_count += 1;
        self.sample.started_count += 1;
        self.sample.total_usage += usage;
        self.sample.max_waiter_count = self.sample.max_waiter_count.max(self.waiter_count);
    }

    pub fn end_wait(&mut self, wait: Duration) {
        self.waiter_count -= 1;
        self.sample.ended_count += 1;
        self.sample.total_wait += wait;
    }

    /// Returns whether a request is refused whose database would then have `usage`. Each database's limit on the
    /// waiters is inverse to its usage. So the busy ones get equal shares, and keep the waiters below the others' limits.
    /// Those with under half of the mean have none: if they alone are too much, the next sample's mean is theirs.
    pub fn decide_refusal(&mut self, usage: f64) -> bool {
        let waiter_limit = self.get_waiter_limit() * self.mean_usage / usage;
        let is_refused = self.is_overloaded()
            && usage >= self.mean_usage / 2.0
            && self.waiter_count >= self.kind.get_min_waiter_count()
            && self.waiter_count as f64 >= waiter_limit;
        self.sample.refusal_count += u32::from(is_refused);
        is_refused
    }

    /// Records that a database's queue has refused a request while this resource was saturated.
    pub fn record_queue_refusal(&mut self, now: Duration) {
        self.sample.refusal_count += 1;
        if self.has_excess() {
            self.start_overload(now);
        }
    }

    /// Returns whether the latest refusals are too many for one database's burst.
    fn has_excess(&self) -> bool {
        let count_recent = |rate: f64, count: u32| rate * AVERAGING_TIME_S + f64::from(count);
        count_recent(self.load.refusals_per_s, self.sample.refusal_count) * WAITS_PER_REFUSAL
            > count_recent(self.load.waits_per_s, self.sample.ended_count) + 1.0
    }

    fn start_overload(&mut self, now: Duration) {
        if now >= self.burst_end_time {
            self.overload_start_time.get_or_insert(now);
        }
    }

    /// The unloaded wait has a margin, with which the rate can rise.
    fn get_waiter_limit(&self) -> f64 {
        let wait_s = 1.5 * self.unloaded_wait_s.unwrap_or(0.0) + TARGET_WAIT_S;
        (self.load.waits_per_s * wait_s).max(self.kind.get_min_waiter_count() as f64)
    }

    /// Ends the sample if that is due. `queued_count` requests wait in delayed queues of their databases.
    pub fn advance_time(&mut self, queued_count: usize, now: Duration) {
        if now < self.sample.start_time + SAMPLE_PERIOD {
            return;
        }
        let next_sample =
            Sample { start_time: now, max_waiter_count: self.waiter_count, ..Sample::default() };
        let sample = std::mem::replace(&mut self.sample, next_sample);
        if sample.started_count > 0 {
            self.mean_usage = sample.total_usage / f64::from(sample.started_count);
        }
        let excess_wait_s = self.measure_excess_wait(&sample);
        let elapsed_s = (now - sample.start_time).as_secs_f64();
        let share = 1.0 - (-elapsed_s / AVERAGING_TIME_S).exp();
        let load = &mut self.load;
        load.excess_wait_s += (excess_wait_s - load.excess_wait_s) * share;
        load.waits_per_s += (f64::from(sample.ended_count) / elapsed_s - load.waits_per_s) * share;
        load.refusals_per_s +=
            (f64::from(sample.refusal_count) / elapsed_s - load.refusals_per_s) * share;
        let has_excess = self.has_excess();
        self.overload_start_time.take_if(|time| now >= *time + INTERVAL && !has_excess);
        self.detect_overload(excess_wait_s, self.waiter_count + queued_count, now);
    }

    /// Returns 0 if no wait has ended, as in an outage of the store.
    fn measure_excess_wait(&mut self, sample: &Sample) -> f64 {
        if sample.ended_count == 0 {
            return 0.0;
        }
        let wait_s = sample.total_wait.as_secs_f64() / f64::from(sample.ended_count);
        if self.kind == ResourceKind::Processor {
            return wait_s;
        }
        // If the store becomes slower in an overload, the limit falls until this measures it again.
        let unloaded_wait_s = self.unloaded_wait_s.get_or_insert(wait_s);
        if sample.max_waiter_count <= 2 * self.kind.get_min_waiter_count()
            || wait_s < *unloaded_wait_s
        {
            *unloaded_wait_s += (wait_s - *unloaded_wait_s) / 4.0;
        }
        (wait_s - *unloaded_wait_s).max(0.0)
    }

    fn detect_overload(&mut self, excess_wait_s: f64, length: usize, now: Duration) {
        let delay_s = TARGET_DELAY.as_secs_f64() + self.unloaded_wait_s.unwrap_or(0.0);
        let is_delayed = excess_wait_s > SATURATED_WAIT.as_secs_f64()
            && length as f64 > self.load.waits_per_s * delay_s;
        let previous = self.growth.take();
        if is_delayed && !self.is_overloaded() {
            let growth = self.growth.insert(Growth::record_length(previous, length, now));
            if growth.is_sustained() && length as f64 > self.load.waits_per_s * MIN_BACKLOG_TIME_S {
                self.start_overload(now);
            }
        }
    }
}

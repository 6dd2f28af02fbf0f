//! Decides when a resource of the whole node is overloaded, and whose requests it then refuses. It does no I/O and
//! reads no clock.
//!
//! The queues of the databases do not bound a request's delay: with 500 busy databases, one turn of each takes longer
//! than `TARGET_DELAY`. So an overloaded resource admits only as many waiters as keep it busy.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::growth::Growth;
use super::policy::{INTERVAL, NodeBacklog, TARGET_DELAY};

/// A resource is saturated if its waits exceed their unloaded time by this much.
pub const SATURATED_WAIT: Duration = Duration::from_millis(5);
/// An overloaded resource has waiters for a time in this range. It rises while they do not keep the resource busy, as when
/// requests arrive in bursts. A request can wait for three of its database's turns.
const TARGET_WAITS_S: RangeInclusive<f64> = 0.015..=0.1;
/// No overload starts with a shorter backlog. That of a few hundred clients can creep up for seconds before it is constant.
const MIN_BACKLOG_TIME_S: f64 = 0.2;
/// Fewer refusals by the databases' queues start no overload. The queues of a fixed number of clients cause a few.
const MIN_REFUSAL_COUNT: f64 = 32.0;
/// A database with under half of the usage of the refused ones has this many times their limit, which outlasts a stall.
const LIGHT_LIMIT_FACTOR: f64 = 8.0;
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
    has_had_no_waiter: bool,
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
    /// A moving average of the `Usage` of the refused requests.
    refused_usage: f64,
    growth: Option<Growth>,
    overload_start_time: Option<Duration>,
    target_wait_s: f64,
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
            refused_usage: 0.0,
            growth: None,
            overload_start_time: None,
            target_wait_s: *TARGET_WAITS_S.end(),
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.overload_start_time.is_some()
    }

    /// If the other databases alone are too much, the next sample's mean is theirs.
    fn is_busy(&self, usage: f64) -> bool {
        usage >= self.mean_usage / 2.0
    }

    /// Returns whether the database with `usage` is busy.
    pub fn begin_wait(&mut self, usage: f64) -> bool {
        self.waiter_count += 1;
        self.sample.started_count += 1;
        self.sample.total_usage += usage;
        self.sample.max_waiter_count = self.sample.max_waiter_count.max(self.waiter_count);
        self.is_busy(usage)
    }

    pub fn end_wait(&mut self, wait: Duration) {
        self.waiter_count -= 1;
        self.sample.ended_count += 1;
        self.sample.total_wait += wait;
        self.sample.has_had_no_waiter |= self.waiter_count == 0;
    }

    /// Returns whether a request is refused whose database would then have `usage`. A busy database's limit on the
    /// waiters is inverse to its usage, so they get equal shares. The others have none.
    pub fn decide_refusal(&mut self, usage: f64) -> bool {
        let factor = if usage < self.refused_usage / 2.0 { LIGHT_LIMIT_FACTOR } else { 1.0 };
        let waiter_limit = factor * self.get_waiter_limit() * self.mean_usage / usage;
        let is_refused = self.is_overloaded()
            && self.is_busy(usage)
            && self.waiter_count >= self.kind.get_min_waiter_count()
            && self.waiter_count as f64 >= waiter_limit;
        if is_refused {
            self.sample.refusal_count += 1;
            self.refused_usage += (usage - self.refused_usage) / 32.0;
        }
        is_refused
    }

    /// Records that a database's queue has refused `count` requests while this resource was saturated.
    pub fn record_queue_refusals(&mut self, count: u32, backlog: NodeBacklog, now: Duration) {
        self.sample.refusal_count += count;
        if self.has_excess(MIN_REFUSAL_COUNT) && !backlog.has_burst {
            self.overload_start_time.get_or_insert(now);
        }
    }

    /// Returns whether the latest refusals are at least `min_count`, and one in `WAITS_PER_REFUSAL`.
    fn has_excess(&self, min_count: f64) -> bool {
        let count_recent = |rate: f64, count: u32| rate * AVERAGING_TIME_S + f64::from(count);
        let wait_count = count_recent(self.load.waits_per_s, self.sample.ended_count);
        count_recent(self.load.refusals_per_s, self.sample.refusal_count)
            >= min_count.max(wait_count / WAITS_PER_REFUSAL)
    }

    /// The unloaded wait has a margin, with which the rate can rise.
    fn get_waiter_limit(&self) -> f64 {
        let wait_s = 1.5 * self.unloaded_wait_s.unwrap_or(0.0) + self.target_wait_s;
        (self.load.waits_per_s * wait_s).max(self.kind.get_min_waiter_count() as f64)
    }

    /// Ends the sample if that is due.
    pub fn advance_time(&mut self, get_backlog: impl FnOnce() -> NodeBacklog, now: Duration) {
        if now < self.sample.start_time + SAMPLE_PERIOD {
            return;
        }
        let next_sample =
            Sample { start_time: now, max_waiter_count: self.waiter_count, ..Sample::default() };
        let sample = std::mem::replace(&mut self.sample, next_sample);
        let elapsed_s = (now - sample.start_time).as_secs_f64();
        // While a backlog or a stall keeps the busy databases out, the few admitted requests are all light.
        if f64::from(sample.started_count) > self.load.waits_per_s * elapsed_s / 2.0 {
            self.mean_usage = sample.total_usage / f64::from(sample.started_count);
        }
        let excess_wait_s = self.measure_excess_wait(&sample);
        let share = 1.0 - (-elapsed_s / AVERAGING_TIME_S).exp();
        let load = &mut self.load;
        load.excess_wait_s += (excess_wait_s - load.excess_wait_s) * share;
        load.waits_per_s += (f64::from(sample.ended_count) / elapsed_s - load.waits_per_s) * share;
        load.refusals_per_s +=
            (f64::from(sample.refusal_count) / elapsed_s - load.refusals_per_s) * share;
        let has_excess = self.has_excess(1.0);
        self.overload_start_time.take_if(|time| now >= *time + INTERVAL && !has_excess);
        let has_slack = sample.has_had_no_waiter || excess_wait_s < SATURATED_WAIT.as_secs_f64();
        let (min_wait_s, max_wait_s) = TARGET_WAITS_S.into_inner();
        self.target_wait_s =
            (self.target_wait_s * if has_slack { 1.2 } else { 0.9 }).clamp(min_wait_s, max_wait_s);
        // At a low rate, some samples have no result. Those neither prove nor end a growth.
        if sample.ended_count > 0 || self.waiter_count == 0 {
            self.detect_overload(excess_wait_s, get_backlog(), now);
        }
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

    fn detect_overload(&mut self, excess_wait_s: f64, backlog: NodeBacklog, now: Duration) {
        let length = self.waiter_count + backlog.request_count;
        let delay_s = TARGET_DELAY.as_secs_f64() + self.unloaded_wait_s.unwrap_or(0.0);
        let is_delayed = excess_wait_s > SATURATED_WAIT.as_secs_f64()
            && length as f64 > self.load.waits_per_s * delay_s;
        let previous = self.growth.take();
        if is_delayed && !self.is_overloaded() {
            let growth = self.growth.insert(Growth::record_length(
                previous,
                length,
                self.load.waits_per_s,
                now,
            ));
            if growth.is_sustained(backlog.has_burst)
                && length as f64 > self.load.waits_per_s * MIN_BACKLOG_TIME_S
            {
                self.overload_start_time = Some(now);
            }
        }
    }
}

#[cfg(test)]
mod tests;

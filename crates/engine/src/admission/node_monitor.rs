//! Detects a node that gets more requests than its cores can run (journal/interference.md).
//!
//! It counts *runnable* requests, which wait only for a thread. Requests that wait for a lock or for the
//! store do not count, so blocked databases cannot cause the refusal of others.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;

use crate::database::Counter;

const WINDOW: Duration = Duration::from_millis(200);
/// A window is saturated if most of its arrivals found this many runnable requests.
/// A moderate overload delays only the few busiest databases, each of which has one runnable request.
const MIN_SATURATED_COUNT: usize = 3;
/// The same while shedding. It is higher, so that a node that is merely busy stops shedding.
const MIN_SHEDDING_COUNT: usize = 8;
/// Fewer requests in progress than this are never an overload.
const MIN_BACKLOG_COUNT: usize = 512;
/// More than the burst after a takeover.
const MAX_BURST_COUNT: usize = 8192;
/// The consecutive saturated windows after which a backlog is an overload, if it grew in each of them.
const GROWTH_WINDOW_COUNT: u32 = 4;
/// The same, if it did not.
const MAX_BURST_WINDOW_COUNT: u32 = 15;
/// Shedding ends this long after the last saturated window.
const SHEDDING_PERIOD: Duration = Duration::from_millis(600);
/// While shedding, a request is refused unless the runnable requests, plus this weight for each request
/// that its database has in progress, are below `MAX_RUNNABLE_COUNT`. So the busiest lose the excess.
const DATABASE_WEIGHT: usize = 16;
const MAX_RUNNABLE_COUNT: usize = 256;

#[derive(Default)]
struct Window {
    start_time: Duration,
    start_request_count: usize,
    arrival_count: u32,
    saturated_arrival_count: u32,
    /// The directly preceding windows that were saturated and had a backlog.
    backlog_window_count: u32,
    /// The last of those in which the backlog grew.
    growth_window_count: u32,
}

#[derive(Default)]
pub(crate) struct NodeMonitor {
    /// The waiting and running requests outside transactions.
    pub request_count: Counter,
    pub runnable_count: Counter,
    window: Mutex<Window>,
    shedding_end_time_ms: AtomicU64,
}

impl NodeMonitor {
    pub fn is_shedding(&self, now: Duration) -> bool {
        now < Duration::from_millis(self.shedding_end_time_ms.load(Relaxed))
    }

    /// Returns a database's load as a multiple of the load at which its requests are refused.
    pub(super) fn get_load_multiple(&self, database_request_count: usize) -> usize {
        (self.runnable_count.get_value() + DATABASE_WEIGHT * database_request_count)
            / MAX_RUNNABLE_COUNT
    }

    /// Returns whether the shedding starts.
    pub(super) fn record_arrival(&self, now: Duration) -> bool {
        let was_shedding = self.is_shedding(now);
        let min_count = if was_shedding { MIN_SHEDDING_COUNT } else { MIN_SATURATED_COUNT };
        let mut window = self.window.lock();
        window.arrival_count += 1;
        window.saturated_arrival_count += u32::from(self.runnable_count.get_value() >= min_count);
        if now < window.start_time + WINDOW {
            return false;
        }
        let request_count = self.request_count.get_value();
        let is_saturated = 2 * window.saturated_arrival_count > window.arrival_count;
        let has_backlog = is_saturated && request_count >= MIN_BACKLOG_COUNT;
        let has_grown = has_backlog && request_count > window.start_request_count;
        *window = Window {
            start_time: now,
            start_request_count: request_count,
            backlog_window_count: if has_backlog { window.backlog_window_count + 1 } else { 0 },
            growth_window_count: if has_grown { window.growth_window_count + 1 } else { 0 },
            ..Window::default()
        };
        let is_overloaded = is_saturated
            && (was_shedding
                || request_count > MAX_BURST_COUNT
                || window.growth_window_count >= GROWTH_WINDOW_COUNT
                || window.backlog_window_count >= MAX_BURST_WINDOW_COUNT);
        if is_overloaded {
            self.shedding_end_time_ms.store((now + SHEDDING_PERIOD).as_millis() as u64, Relaxed);
        }
        is_overloaded && !was_shedding
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records an arrival every 10 ms for 10 s. `get_counts` maps the time to the requests in progress and
    /// the runnable requests. Returns the times at which the node was shedding.
    fn list_shedding_times_ms(get_counts: impl Fn(usize) -> (usize, usize)) -> Vec<usize> {
        let monitor = NodeMonitor::default();
        let (mut requests, mut runnable_requests) = (Vec::new(), Vec::new());
        let times_ms = (0..10_000).step_by(10).filter(|&time_ms| {
            let (request_count, runnable_count) = get_counts(time_ms);
            requests.resize_with(request_count, || monitor.request_count.increment());
            runnable_requests.resize_with(runnable_count, || monitor.runnable_count.increment());
            let now = Duration::from_millis(time_ms as u64);
            monitor.record_arrival(now);
            monitor.is_shedding(now)
        });
        times_ms.collect()
    }

    #[test]
    fn draining_burst_is_not_overload() {
        let get_count = |time_ms: usize| (16 * time_ms).min(7000usize.saturating_sub(3 * time_ms));
        let times_ms = list_shedding_times_ms(|time_ms| (get_count(time_ms), get_count(time_ms)));
        assert!(times_ms.is_empty());
    }

    #[test]
    fn blocked_requests_are_not_overload() {
        assert!(list_shedding_times_ms(|time_ms| (2 * time_ms, 1)).is_empty());
    }

    #[test]
    fn constant_backlog_is_overload_after_three_seconds() {
        assert_eq!(list_shedding_times_ms(|_| (2000, 500))[0], 3000);
    }

    #[test]
    fn shedding_starts_with_growth_and_ends_with_the_saturation() {
        let times_ms = list_shedding_times_ms(|time_ms| match time_ms {
            ..1000 => (5 * time_ms, 100),
            1000..5000 => (200, 100),
            _ => (50, 5),
        });
        assert_eq!(times_ms, (800..5600).step_by(10).collect::<Vec<_>>());
    }
}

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
const SHEDDING_WINDOW: Duration = Duration::from_millis(40);
/// A window is saturated if most of its arrivals found this many runnable requests.
/// A moderate overload delays only the few busiest databases, each of which has one runnable request.
const MIN_SATURATED_COUNT: usize = 3;
/// The same while shedding. It is higher, so that a node that is merely busy stops shedding.
const MIN_SHEDDING_COUNT: usize = 8;
/// Fewer requests in progress than this are never an overload.
const MIN_BACKLOG_COUNT: usize = 512;
/// More than the burst after a takeover.
const MAX_BURST_COUNT: usize = 8192;
/// A backlog is an overload once it has grown in this many more windows than it has not.
const GROWTH_WINDOW_COUNT: u32 = 4;
/// The consecutive saturated windows after which a backlog is an overload without growth.
const MAX_BURST_WINDOW_COUNT: u32 = 15;
/// Shedding ends this long after the last saturated window, or the last request over the rate limit.
const SHEDDING_PERIOD: Duration = Duration::from_millis(600);
/// While shedding, a request is refused unless the runnable requests, plus this weight for each request
/// that its database has in progress, are below `MAX_RUNNABLE_COUNT`. This bounds the wait of the others.
const DATABASE_WEIGHT: usize = 16;
const MAX_RUNNABLE_COUNT: usize = 256;
/// The rate limit of each database, as the mean time between its requests. It follows the saturation, so
/// the busiest databases lose the excess, whichever threads are the bottleneck.
const INITIAL_REQUEST_INTERVAL: Duration = Duration::from_millis(1);
/// Stands for no limit.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_micros(100);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// The requests by which a database may be ahead of its rate limit.
const BURST_REQUEST_COUNT: u32 = 4;

#[derive(Default)]
struct Window {
    start_time: Duration,
    start_request_count: usize,
    arrival_count: u32,
    saturated_arrival_count: u32,
    /// The directly preceding windows that were saturated and had a backlog.
    backlog_window_count: u32,
    growth_window_count: u32,
    request_interval: Duration,
}

/// The time from which a database's next request is within the rate limit.
#[derive(Default)]
pub(crate) struct RateState(Mutex<Duration>);

#[derive(Default)]
pub(crate) struct NodeMonitor {
    /// The requests outside transactions, from their admission until their tasks resume with a result.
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

    /// Returns whether a database's rate limit allows a request, and if so counts `count` against it.
    pub(super) fn try_count_requests(&self, state: &RateState, count: u32, now: Duration) -> bool {
        let interval = self.window.lock().request_interval;
        if interval == MIN_REQUEST_INTERVAL {
            return true;
        }
        let mut next_time = state.0.lock();
        // A shorter interval applies at once.
        *next_time = (*next_time).clamp(now, now + interval * (BURST_REQUEST_COUNT + 1));
        let is_within_limit = *next_time <= now + interval * BURST_REQUEST_COUNT;
        match is_within_limit {
            true => *next_time += interval * count,
            false => self.extend_shedding(now),
        }
        is_within_limit
    }

    /// Returns whether the shedding starts.
    pub(super) fn record_arrival(&self, now: Duration) -> bool {
        let was_shedding = self.is_shedding(now);
        let (min_count, length) = match was_shedding {
            true => (MIN_SHEDDING_COUNT, SHEDDING_WINDOW),
            false => (MIN_SATURATED_COUNT, WINDOW),
        };
        let is_arrival_saturated = self.runnable_count.get_value() >= min_count;
        let mut window = self.window.lock();
        window.arrival_count += 1;
        window.saturated_arrival_count += u32::from(is_arrival_saturated);
        if now < window.start_time + length {
            return false;
        }
        let request_count = self.request_count.get_value();
        let saturated_share =
            f64::from(window.saturated_arrival_count) / f64::from(window.arrival_count);
        // A node that is still saturated after a gap between arrivals was stalled, not idle.
        let idle_window_count = match is_arrival_saturated {
            true => 0,
            false => (now - window.start_time).div_duration_f64(length) as i32 - 1,
        };
        let is_saturated = saturated_share > 0.5;
        let has_backlog = is_saturated && request_count >= MIN_BACKLOG_COUNT;
        let has_grown = has_backlog && request_count > window.start_request_count;
        *window = Window {
            start_time: now,
            start_request_count: request_count,
            backlog_window_count: if has_backlog { window.backlog_window_count + 1 } else { 0 },
            growth_window_count: match (was_shedding, has_grown) {
                (true, _) => 0,
                (false, true) => window.growth_window_count + 1,
                (false, false) => window.growth_window_count.saturating_sub(1),
            },
            request_interval: match was_shedding {
                true => adjust_request_interval(
                    window.request_interval,
                    saturated_share,
                    idle_window_count,
                ),
                false => INITIAL_REQUEST_INTERVAL,
            },
            ..Window::default()
        };
        let is_overloaded = is_saturated
            && (was_shedding
                || request_count > MAX_BURST_COUNT
                || window.growth_window_count >= GROWTH_WINDOW_COUNT
                || window.backlog_window_count >= MAX_BURST_WINDOW_COUNT);
        if is_overloaded {
            self.extend_shedding(now);
        }
        is_overloaded && !was_shedding
    }

    fn extend_shedding(&self, now: Duration) {
        self.shedding_end_time_ms.store((now + SHEDDING_PERIOD).as_millis() as u64, Relaxed);
    }
}

/// Settles where two thirds of the arrivals find the node saturated, so that its cores are rarely idle.
fn adjust_request_interval(
    interval: Duration,
    saturated_share: f64,
    idle_window_count: i32,
) -> Duration {
    const IDLE_FACTOR: f64 = 0.7;
    let factor = (IDLE_FACTOR + 0.45 * saturated_share) * IDLE_FACTOR.powi(idle_window_count);
    interval.mul_f64(factor).clamp(MIN_REQUEST_INTERVAL, MAX_REQUEST_INTERVAL)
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

    #[test]
    fn one_window_without_growth_does_not_restart_the_detection() {
        let times_ms = list_shedding_times_ms(|time_ms| match time_ms {
            800 => (2000, 100),
            _ => (5 * time_ms, 100),
        });
        assert_eq!(times_ms[0], 1200);
    }

    #[test]
    fn rate_limit_decays_while_idle_but_not_while_stalled() {
        for (runnable_count, expected_accepted_count) in [(0, 100), (100, 5)] {
            let monitor = NodeMonitor::default();
            let start_request =
                |_| [&monitor.request_count, &monitor.runnable_count].map(Counter::increment);
            let mut requests: Vec<_> = (0..=MAX_BURST_COUNT).map(start_request).collect();
            assert!(monitor.record_arrival(WINDOW));
            requests.truncate(runnable_count);
            let (state, now) = (RateState::default(), WINDOW + Duration::from_millis(400));
            monitor.record_arrival(now);
            let accepted = (0..100).filter(|_| monitor.try_count_requests(&state, 1, now));
            assert_eq!(accepted.count(), expected_accepted_count);
        }
    }

    #[test]
    fn rate_limit_takes_the_excess_from_the_busiest_database_and_then_ends() {
        const CAPACITY_PER_MS: usize = 3;
        let monitor = NodeMonitor::default();
        let states = [(); 2].map(|()| RateState::default());
        let (mut queue, mut accepted_counts) = (Vec::new(), [0; 2]);
        // The first database sends 5 requests per ms for 8 s, and the second always sends 1.
        for time_us in (0..9_000_000).step_by(200) {
            let now = Duration::from_micros(time_us);
            let is_sending = [time_us < 8_000_000, time_us % 1000 == 0];
            for index in (0..2).filter(|&index| is_sending[index]) {
                monitor.record_arrival(now);
                if !monitor.is_shedding(now) || monitor.try_count_requests(&states[index], 1, now) {
                    let counters = [&monitor.request_count, &monitor.runnable_count];
                    queue.push(counters.map(Counter::increment));
                    accepted_counts[index] += usize::from((4..8).contains(&now.as_secs()));
                }
            }
            if time_us % 1000 == 0 {
                queue.truncate(queue.len().saturating_sub(CAPACITY_PER_MS));
            }
        }
        assert_eq!(accepted_counts[1], 4000);
        assert!((7200..8400).contains(&accepted_counts[0]), "{accepted_counts:?}");
        assert!(!monitor.is_shedding(Duration::from_secs(9)));
    }
}

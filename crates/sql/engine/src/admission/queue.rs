//! Sheds the load of a database that gets more requests than it can run (journal/tenant-isolation.md).
//!
//! A long wait alone is no overload: the queue of a burst shrinks, and that of a fixed number of clients
//! stays constant. Only under overload does it keep growing.

use std::time::Duration;

use flotilla_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::database::Counter;
use crate::{SqlError, Volume};

const TARGET_DELAY: Duration = Duration::from_millis(100);
const MIN_INTERVAL: Duration = Duration::from_millis(750);
/// A queue that does not move waits for a transaction or for the store, not for the processor.
const MIN_DEPARTURES_PER_INTERVAL: u32 = 10;
const MIN_GROWTH: usize = 8;
/// The consecutive intervals of growth that start the shedding.
const GROWTH_INTERVAL_COUNT: u32 = 3;
/// Shedding ends this long after the last refusal.
const SHEDDING_PERIOD: Duration = Duration::from_secs(2);
const MIN_SHEDDING_LENGTH: usize = 2;
/// A longer queue starts its shedding when the node becomes overloaded.
const MAX_OVERLOAD_LENGTH: usize = 16;

/// A period in which every departing request had waited longer than `TARGET_DELAY`.
struct Interval {
    start_time: Duration,
    start_length: usize,
    departure_count: u32,
    /// The number of directly preceding intervals in which the queue grew.
    growth_count: u32,
}

#[derive(Default)]
struct Policy {
    interval: Option<Interval>,
    last_departure_time: Duration,
    /// A moving average of the time in which the queue advances by one request.
    turn_time: Duration,
    shedding_end_time: Duration,
}

impl Policy {
    fn admit_request(&mut self, length: usize, now: Duration) -> bool {
        let is_refused = now < self.shedding_end_time
            && length >= MIN_SHEDDING_LENGTH
            && self.turn_time * length as u32 > TARGET_DELAY;
        if is_refused {
            self.shedding_end_time = now + SHEDDING_PERIOD;
        }
        !is_refused
    }

    /// Returns whether the shedding starts.
    fn record_departure(&mut self, delay: Duration, length: usize, now: Duration) -> bool {
        let turn_time = delay.min(now.saturating_sub(self.last_departure_time));
        self.turn_time = (self.turn_time * 15 + turn_time) / 16;
        self.last_departure_time = now;
        if delay <= TARGET_DELAY {
            self.interval = None;
            return false;
        }
        let start_interval = |growth_count| Interval {
            start_time: now,
            start_length: length,
            departure_count: 0,
            growth_count,
        };
        let interval = self.interval.get_or_insert(start_interval(0));
        interval.departure_count += 1;
        if now < interval.start_time + MIN_INTERVAL
            || interval.departure_count < MIN_DEPARTURES_PER_INTERVAL
        {
            return false;
        }
        let has_grown =
            length >= interval.start_length + MIN_GROWTH.max(interval.start_length / 16);
        *interval = start_interval(if has_grown { interval.growth_count + 1 } else { 0 });
        let is_overloaded = interval.growth_count >= GROWTH_INTERVAL_COUNT;
        if is_overloaded {
            self.interval = None;
            self.shedding_end_time = now + SHEDDING_PERIOD;
        }
        is_overloaded
    }
}

/// The requests of one database that wait for the same resource.
#[derive(Default)]
pub(crate) struct Queue {
    length: Counter,
    policy: Mutex<Policy>,
    shedding_start: Notify,
}

impl Queue {
    pub(super) fn refuse_backlog(&self, now: Duration) {
        if self.length.get_value() > MAX_OVERLOAD_LENGTH {
            self.policy.lock().shedding_end_time = now + SHEDDING_PERIOD;
            self.shedding_start.notify_waiters();
        }
    }

    /// Returns the output of `acquisition`, unless the queue is overloaded. That of a warming `volume`
    /// never is.
    pub(crate) async fn wait<T>(
        &self,
        runtime: &Runtime,
        volume: &dyn Volume,
        acquisition: impl Future<Output = Result<T, SqlError>>,
    ) -> Result<T, SqlError> {
        if volume.is_warming() {
            return acquisition.await;
        }
        let refuse = || {
            let message = "the database gets more requests than it can run; retry later";
            SqlError::refuse(429, "OVERLOADED", message)
        };
        let arrival_time = runtime.get_monotonic_time();
        if !self.policy.lock().admit_request(self.length.get_value(), arrival_time) {
            return Err(refuse());
        }
        let _entry = self.length.increment();
        let output = tokio::select! {
            biased;
            output = acquisition => output?,
            // The backlog could take many times longer to drain than it took to build.
            () = self.shedding_start.notified() => return Err(refuse()),
        };
        let (length, now) = (self.length.get_value(), runtime.get_monotonic_time());
        if self.policy.lock().record_departure(now.saturating_sub(arrival_time), length, now) {
            self.shedding_start.notify_waiters();
        }
        Ok(output)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Serves one request per `turn_time_ms` for 30 s. `count_arrivals` gets the time and the queue's length.
    /// Returns the time of each refusal, and the longest wait in the last 10 s.
    fn simulate(
        turn_time_ms: u64,
        count_arrivals: impl Fn(u64, usize) -> usize,
    ) -> (Vec<u64>, Duration) {
        let (mut policy, mut queue) = (Policy::default(), VecDeque::new());
        let (mut refusal_times_ms, mut max_delay) = (Vec::new(), Duration::ZERO);
        for time_ms in 0..30_000 {
            let now = Duration::from_millis(time_ms);
            for _ in 0..count_arrivals(time_ms, queue.len()) {
                if policy.admit_request(queue.len(), now) {
                    queue.push_back(now);
                } else {
                    refusal_times_ms.push(time_ms);
                }
            }
            if time_ms % turn_time_ms == 0
                && let Some(arrival_time) = queue.pop_front()
            {
                if time_ms >= 20_000 {
                    max_delay = max_delay.max(now - arrival_time);
                }
                if policy.record_departure(now - arrival_time, queue.len(), now) {
                    refusal_times_ms.extend(queue.drain(..).map(|_| time_ms));
                }
            }
        }
        (refusal_times_ms, max_delay)
    }

    #[test]
    fn slowly_draining_burst_is_not_refused() {
        let (refusal_times_ms, _) =
            simulate(1, |time_ms, _| if time_ms < 600 { 10 } else { time_ms as usize % 2 });
        assert!(refusal_times_ms.is_empty());
    }

    #[test]
    fn fixed_number_of_clients_is_not_refused() {
        let (refusal_times_ms, max_delay) = simulate(20, |_, length| 200 - length);
        assert!(refusal_times_ms.is_empty() && max_delay > Duration::from_secs(3));
    }

    #[test]
    fn overload_is_refused_down_to_a_short_queue() {
        for turn_time_ms in [2, 20] {
            let (refusal_times_ms, max_delay) = simulate(turn_time_ms, |_, _| 1);
            assert!(refusal_times_ms[0] < 3000 && max_delay < 2 * TARGET_DELAY, "{max_delay:?}");
        }
    }

    #[test]
    fn refusals_end_with_the_overload() {
        let (refusal_times_ms, _) = simulate(2, |time_ms, _| match time_ms {
            ..10_000 => 1,
            15_000 => 1000,
            _ => usize::from(time_ms % 10 == 0),
        });
        assert!((9900..10_100).contains(refusal_times_ms.last().unwrap()));
    }
}

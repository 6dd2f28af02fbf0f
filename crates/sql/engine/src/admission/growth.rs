//! Tells an overload from a burst.
//!
//! A long wait alone is no overload: the queue of a burst shrinks, and that of a fixed number of clients
//! stays constant. Stock clients do not retry, so both must wait. Only under overload does it keep growing.

use std::time::Duration;

use super::policy::INTERVAL;

/// A delayed queue that has grown for this long is overloaded.
const MAX_GROWTH_TIME: Duration = Duration::from_secs(2);
/// The same while a burst or a cold cache explains the growth. No request has then waited for a client's usual timeout.
const MAX_EXPECTED_GROWTH_TIME: Duration = Duration::from_secs(7);
/// It must also have grown steadily, and not only behind a few slow requests.
const MIN_PEAK_COUNT: u32 = 8;
/// Limits the step between two peaks. A queue that has grown steadily for 12 s takes over `INTERVAL` for a sixteenth.
const MAX_STEP_TIME: Duration = Duration::from_millis(100);
/// That limit is at least this many requests.
const MIN_STEP_LIMIT: usize = 8;

/// The growth of a delayed queue. It starts again after `INTERVAL` without a new peak.
pub struct Growth {
    start_time: Duration,
    peak_time: Duration,
    peak_length: usize,
    peak_count: u32,
}

impl Growth {
    /// Returns the successor of `previous` for a queue that now has `length`. A new peak exceeds the last by a sixteenth,
    /// or by `MAX_STEP_TIME` at `departures_per_s`.
    pub fn record_length(
        previous: Option<Self>,
        length: usize,
        departures_per_s: f64,
        now: Duration,
    ) -> Self {
        let max_step =
            ((departures_per_s * MAX_STEP_TIME.as_secs_f64()) as usize).max(MIN_STEP_LIMIT);
        let restart = Self { start_time: now, peak_time: now, peak_length: length, peak_count: 0 };
        match previous {
            Some(growth) if length > growth.peak_length + max_step.min(growth.peak_length / 16) => {
                Self { start_time: growth.start_time, peak_count: growth.peak_count + 1, ..restart }
            }
            Some(growth) if now < growth.peak_time + INTERVAL => growth,
            _ => restart,
        }
    }

    pub fn is_sustained(&self, is_expected: bool) -> bool {
        let max_time = if is_expected { MAX_EXPECTED_GROWTH_TIME } else { MAX_GROWTH_TIME };
        self.peak_time >= self.start_time + max_time && self.peak_count >= MIN_PEAK_COUNT
    }
}

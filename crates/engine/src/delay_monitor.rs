//! Tells a standing queue from a burst, as CoDel does: a burst drains, but under overload every request
//! waits (journal/tenant-isolation.md).

use std::time::Duration;

use parking_lot::Mutex;

/// Fewer late requests than this indicate a paused process or one slow transaction.
const MIN_LATE_REQUEST_COUNT: u32 = 100;
/// Shedding shortens the queue. If the delay returns within this time, the overload has not ended.
const RELAPSE_PERIOD: Duration = Duration::from_secs(2);
/// Bounds the shedding when it leaves no request to measure.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(200);

#[derive(Default)]
struct State {
    /// The start of the current run of late requests.
    first_late_time: Duration,
    late_request_count: u32,
    last_overload_time: Option<Duration>,
    last_delay: Duration,
}

pub(crate) struct DelayMonitor {
    target_delay: Duration,
    max_burst_duration: Duration,
    state: Mutex<State>,
}

impl DelayMonitor {
    pub fn new(target_delay: Duration, max_burst_duration: Duration) -> Self {
        Self { target_delay, max_burst_duration, state: Mutex::default() }
    }

    pub fn record_delay(&self, delay: Duration, now: Duration) {
        let mut state = self.state.lock();
        state.last_delay = delay;
        if delay <= self.target_delay {
            state.late_request_count = 0;
            return;
        }
        if state.late_request_count == 0 {
            state.first_late_time = now;
        }
        state.late_request_count = state.late_request_count.saturating_add(1);
        let is_standing = state.late_request_count >= MIN_LATE_REQUEST_COUNT
            && now >= state.first_late_time + self.max_burst_duration;
        if is_standing || state.last_overload_time.is_some_and(|time| now < time + RELAPSE_PERIOD) {
            state.last_overload_time = Some(now);
        }
    }

    /// Returns the queueing delay if the queue is overloaded.
    pub fn get_overload_delay(&self, now: Duration) -> Option<Duration> {
        let state = self.state.lock();
        let is_recent = state.last_overload_time.is_some_and(|time| now < time + SAMPLE_LIFETIME);
        (is_recent && state.late_request_count > 0).then_some(state.last_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Duration = Duration::from_millis(50);

    fn create_monitor() -> DelayMonitor {
        DelayMonitor::new(Duration::from_millis(10), Duration::from_secs(1))
    }

    /// Records one late request per millisecond, and returns the time of the last.
    fn record_late_requests(monitor: &DelayMonitor, times_ms: std::ops::Range<u64>) -> Duration {
        let times = times_ms.map(Duration::from_millis);
        times.inspect(|&time| monitor.record_delay(LATE, time)).last().unwrap()
    }

    #[test]
    fn burst_is_not_overload() {
        let monitor = create_monitor();
        let now = record_late_requests(&monitor, 0..900);
        monitor.record_delay(Duration::ZERO, now);
        assert_eq!(monitor.get_overload_delay(record_late_requests(&monitor, 900..1800)), None);
    }

    #[test]
    fn pause_is_not_overload() {
        let monitor = create_monitor();
        record_late_requests(&monitor, 0..10);
        assert_eq!(monitor.get_overload_delay(record_late_requests(&monitor, 5000..5010)), None);
    }

    #[test]
    fn overload_ends_with_the_delay_and_resumes_at_once() {
        let monitor = create_monitor();
        let now = record_late_requests(&monitor, 0..1100);
        assert_eq!(monitor.get_overload_delay(now), Some(LATE));
        assert_eq!(monitor.get_overload_delay(now + SAMPLE_LIFETIME), None);
        monitor.record_delay(Duration::ZERO, now);
        assert_eq!(monitor.get_overload_delay(now), None);
        let now = record_late_requests(&monitor, 1200..1201);
        assert_eq!(monitor.get_overload_delay(now), Some(LATE));
    }
}

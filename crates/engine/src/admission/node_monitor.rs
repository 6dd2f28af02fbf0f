//! Detects a node whose threads are behind, whatever the database (journal/tenant-isolation.md).

use std::time::Duration;

use parking_lot::Mutex;

/// A window is late if most of its requests waited this long for threads.
const TARGET_DELAY: Duration = Duration::from_millis(100);
const SEVERE_DELAY: Duration = Duration::from_millis(500);
const WINDOW: Duration = Duration::from_millis(250);
/// Fewer late requests than this indicate a paused process.
const MIN_LATE_REQUEST_COUNT: u32 = 10;
/// The consecutive late windows that a burst may cause.
const MAX_BURST_WINDOW_COUNT: u32 = 12;
/// Shedding shortens the delay. If it returns within this time, the overload has not ended.
const RELAPSE_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum NodeLoad {
    #[default]
    Normal,
    Overloaded,
    /// Even one request per database is too much.
    Severe,
}

#[derive(Default)]
struct Window {
    start_time: Duration,
    request_count: u32,
    late_count: u32,
    severe_count: u32,
}

#[derive(Default)]
struct State {
    window: Window,
    late_window_count: u32,
    last_overload_time: Option<Duration>,
    /// The result of the last complete window.
    load: NodeLoad,
}

#[derive(Default)]
pub(crate) struct NodeMonitor(Mutex<State>);

impl NodeMonitor {
    /// Records how long a request waited for a blocking thread and then for its task's thread.
    pub fn record_delay(&self, delay: Duration, now: Duration) {
        let mut state = self.0.lock();
        state.window.request_count += 1;
        state.window.late_count += u32::from(delay > TARGET_DELAY);
        state.window.severe_count += u32::from(delay > SEVERE_DELAY);
        if now < state.window.start_time + WINDOW {
            return;
        }
        let window =
            std::mem::replace(&mut state.window, Window { start_time: now, ..Window::default() });
        let is_majority =
            |count| count >= MIN_LATE_REQUEST_COUNT && 2 * count > window.request_count;
        state.load = NodeLoad::Normal;
        if !is_majority(window.late_count) {
            state.late_window_count = 0;
            return;
        }
        state.late_window_count += 1;
        let is_relapse = state.last_overload_time.is_some_and(|time| now < time + RELAPSE_PERIOD);
        if is_relapse || state.late_window_count > MAX_BURST_WINDOW_COUNT {
            state.last_overload_time = Some(now);
            let is_severe = is_majority(window.severe_count);
            state.load = if is_severe { NodeLoad::Severe } else { NodeLoad::Overloaded };
        }
    }

    pub(super) fn get_load(&self, now: Duration) -> NodeLoad {
        let state = self.0.lock();
        // Shedding may leave no request to measure.
        if now < state.window.start_time + 2 * WINDOW { state.load } else { NodeLoad::Normal }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records one request per millisecond, and returns the load after the last.
    fn record_requests(
        monitor: &NodeMonitor,
        times_ms: std::ops::Range<u64>,
        delay_ms: u64,
    ) -> NodeLoad {
        for time_ms in times_ms.clone() {
            monitor.record_delay(Duration::from_millis(delay_ms), Duration::from_millis(time_ms));
        }
        monitor.get_load(Duration::from_millis(times_ms.end))
    }

    #[test]
    fn bursts_are_not_overload() {
        let monitor = NodeMonitor::default();
        assert_eq!(record_requests(&monitor, 0..2800, 1000), NodeLoad::Normal);
        record_requests(&monitor, 2800..3500, 1);
        assert_eq!(record_requests(&monitor, 3500..6400, 1000), NodeLoad::Normal);
    }

    #[test]
    fn overload_ends_with_the_delay_and_resumes_at_once() {
        let monitor = NodeMonitor::default();
        assert_eq!(record_requests(&monitor, 0..4000, 200), NodeLoad::Overloaded);
        assert_eq!(record_requests(&monitor, 4000..4500, 1), NodeLoad::Normal);
        assert_eq!(record_requests(&monitor, 4500..5000, 1000), NodeLoad::Severe);
        assert_eq!(monitor.get_load(Duration::from_millis(5500)), NodeLoad::Normal);
    }
}

//! Decides from pings and votes whether one watched member has failed. See `journal/failure-detection.md`.

use std::collections::VecDeque;
use std::time::Duration;

pub(crate) const PING_INTERVAL: Duration = Duration::from_millis(100);
/// From one heartbeat's response to the next request. Some stores allow a key one write a second.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The bounds of the time for which a node waits for a peer or a store request before it acts without it.
pub(crate) const MIN_TIMEOUT: Duration = Duration::from_millis(600);
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(3);
/// A stall or a backlog that lasts for this time is no longer transient.
pub(crate) const LONG_TIMEOUT: Duration = Duration::from_secs(30);
/// A node that is late already can stall for much longer, and its takeover would load the next one.
const TIMEOUT_PER_DELAY: u32 = 24;
const ROUND_TRIP_COUNT: usize = 80;
/// The last part of each timeout, in which the failure is confirmed.
pub(crate) const CHECK_TIME: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum PingResult {
    #[default]
    Healthy,
    /// The member has found that it cannot do its work, whereas its peers can.
    Impaired,
    Unreachable,
    Refused,
    /// The member's process runs another incarnation.
    Gone,
}

impl PingResult {
    pub fn is_reply(self) -> bool {
        matches!(self, Self::Healthy | Self::Impaired)
    }
}

/// Which members have reached a target. The watcher and the target are voters too.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Votes {
    pub voter_count: usize,
    pub reachable_count: usize,
    pub unreachable_count: usize,
    /// Whether the voter with the lowest address is on the poller's side.
    pub has_tie_breaker: bool,
}

impl Votes {
    /// Of two sides of a partition, at most one has a majority.
    pub fn is_majority(&self, count: usize) -> bool {
        2 * count + usize::from(self.has_tie_breaker) > self.voter_count
    }
}

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// The newest is the first.
    pub round_trips: VecDeque<Duration>,
    /// A `PING_INTERVAL` for each ping that was sent since the last reply. So the watcher's own pause adds nothing.
    pub silent_time: Duration,
    /// Of the latest ping that the member's machine has answered.
    last_result: PingResult,
    pub is_checking: bool,
}

impl FailureDetector {
    pub fn record_ping(&mut self, result: PingResult, round_trip: Duration) {
        if result.is_reply() {
            self.round_trips.truncate(ROUND_TRIP_COUNT - 1);
            self.round_trips.push_front(round_trip);
            self.silent_time = Duration::ZERO;
        }
        if result != PingResult::Unreachable && self.last_result != PingResult::Gone {
            self.last_result = result;
        }
    }

    /// It follows the 95th percentile of the round trips, which of few samples is the second highest.
    pub fn get_timeout(&self) -> Duration {
        let mut round_trips = Vec::from(self.round_trips.clone());
        let Some(last_index) = round_trips.len().checked_sub(1) else { return MIN_TIMEOUT };
        let round_trip = *round_trips.select_nth_unstable(last_index - last_index.div_ceil(20)).1;
        (MIN_TIMEOUT + round_trip * TIMEOUT_PER_DELAY).min(MAX_TIMEOUT)
    }

    /// Returns what the recent pings show together.
    pub fn get_state(&self) -> PingResult {
        let is_silent = self.last_result.is_reply() && self.silent_time + CHECK_TIME >= MIN_TIMEOUT;
        if is_silent { PingResult::Unreachable } else { self.last_result }
    }

    /// Returns whether the member refuses connections, or its timeout ends within `margin`.
    pub fn is_overdue(&self, margin: Duration) -> bool {
        self.last_result == PingResult::Refused || self.silent_time + margin >= self.get_timeout()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_detector(round_trip_ms: u64) -> FailureDetector {
        let mut detector = FailureDetector::default();
        for _ in 0..100 {
            detector.record_ping(PingResult::Healthy, Duration::from_millis(round_trip_ms));
        }
        detector
    }

    #[test]
    fn timeout_grows_with_the_round_trip_up_to_a_limit() {
        let timeouts = [0, 10, 50, 500].map(|round_trip| create_detector(round_trip).get_timeout());
        assert_eq!(timeouts, [600, 840, 1800, 3000].map(Duration::from_millis));
    }

    #[test]
    fn one_late_reply_does_not_change_the_timeout() {
        let mut detector = create_detector(0);
        detector.record_ping(PingResult::Healthy, Duration::from_millis(250));
        assert_eq!(detector.get_timeout(), MIN_TIMEOUT);
    }

    #[test]
    fn member_is_unreachable_after_three_pings_and_overdue_after_six() {
        let results = [2, 3, 5, 6].map(|ping_count| {
            let detector =
                FailureDetector { silent_time: PING_INTERVAL * ping_count, ..create_detector(0) };
            (detector.get_state() == PingResult::Unreachable, detector.is_overdue(Duration::ZERO))
        });
        assert_eq!(results, [(false, false), (true, false), (true, false), (true, true)]);
    }

    #[test]
    fn reply_ends_the_silence() {
        let mut detector = FailureDetector { silent_time: MAX_TIMEOUT, ..create_detector(0) };
        detector.record_ping(PingResult::Healthy, Duration::ZERO);
        assert_eq!(detector.get_state(), PingResult::Healthy);
        assert!(!detector.is_overdue(CHECK_TIME));
    }

    #[test]
    fn refusal_is_overdue_at_once_and_outlasts_the_timeout_of_an_earlier_ping() {
        let mut detector = create_detector(0);
        detector.record_ping(PingResult::Refused, Duration::ZERO);
        detector.record_ping(PingResult::Unreachable, MAX_TIMEOUT);
        assert_eq!(detector.get_state(), PingResult::Refused);
        assert!(detector.is_overdue(Duration::ZERO));
    }

    #[test]
    fn only_one_side_of_a_partition_has_a_majority() {
        for voter_count in 1..50 {
            for count in 0..=voter_count {
                let side = Votes { voter_count, has_tie_breaker: true, ..Votes::default() };
                let other_side = Votes { has_tie_breaker: false, ..side };
                assert_ne!(side.is_majority(count), other_side.is_majority(voter_count - count));
            }
        }
    }
}

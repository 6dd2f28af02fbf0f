//! Decides from pings and votes whether one watched member has failed. See `journal/failure-detection.md`.

use std::collections::VecDeque;
use std::time::Duration;

pub(crate) const PING_INTERVAL: Duration = Duration::from_millis(100);
/// From one heartbeat's response to the next request. Some stores allow a key one write a second.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The bounds of the time for which a node waits for a peer or a store request before it acts without it.
pub(crate) const MIN_TIMEOUT: Duration = Duration::from_millis(600);
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that is late already can stall for much longer, and its takeover would load the next one.
const TIMEOUT_PER_DELAY: u32 = 24;
const ROUND_TRIP_COUNT: usize = 80;
/// The last part of each timeout, in which the failure is confirmed.
pub(crate) const CHECK_TIME: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum PingResult {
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

pub(crate) struct FailureDetector {
    /// The newest is the first.
    round_trips: VecDeque<Duration>,
    last_reply_time: Duration,
    /// The result of the latest ping that has one, and when that ping was sent.
    last_result: (PingResult, Duration),
}

impl FailureDetector {
    pub fn new(now: Duration) -> Self {
        let last_result = (PingResult::Healthy, Duration::ZERO);
        Self { round_trips: VecDeque::new(), last_reply_time: now, last_result }
    }

    pub fn record_ping(&mut self, result: PingResult, send_time: Duration, now: Duration) {
        if result.is_reply() {
            self.round_trips.truncate(ROUND_TRIP_COUNT - 1);
            self.round_trips.push_front(now.saturating_sub(send_time));
            self.last_reply_time = now;
        }
        if send_time >= self.last_result.1 && self.last_result.0 != PingResult::Gone {
            self.last_result = (result, send_time);
        }
    }

    /// It follows the 95th percentile of the round trips, which of few samples is the second highest.
    pub fn get_timeout(&self) -> Duration {
        let mut round_trips = Vec::from(self.round_trips.clone());
        let Some(last_index) = round_trips.len().checked_sub(1) else { return MIN_TIMEOUT };
        let round_trip = *round_trips.select_nth_unstable(last_index - last_index.div_ceil(20)).1;
        (MIN_TIMEOUT + round_trip * TIMEOUT_PER_DELAY).min(MAX_TIMEOUT)
    }

    pub fn get_time_since_reply(&self, now: Duration) -> Duration {
        now.saturating_sub(self.last_reply_time)
    }

    /// Returns what the recent pings show together.
    pub fn get_state(&self, now: Duration) -> PingResult {
        match self.last_result.0 {
            result @ (PingResult::Gone | PingResult::Refused) => result,
            _ if self.get_time_since_reply(now) + CHECK_TIME >= MIN_TIMEOUT => {
                PingResult::Unreachable
            }
            PingResult::Unreachable => PingResult::Healthy,
            result => result,
        }
    }

    /// Returns whether half of the timeout has passed.
    pub fn is_suspect(&self, now: Duration) -> bool {
        let silent_time = 2 * self.get_time_since_reply(now);
        silent_time >= MIN_TIMEOUT && silent_time >= self.get_timeout()
    }

    /// Returns whether the member refuses connections, or its timeout ends by `time`.
    pub fn is_overdue(&self, time: Duration) -> bool {
        self.last_result.0 == PingResult::Refused
            || self.get_time_since_reply(time) >= self.get_timeout()
    }

    /// Returns whether the member has failed, after a poll that started at `start_time`.
    pub fn is_confirmed(&self, votes: Votes, start_time: Duration, now: Duration) -> bool {
        self.last_reply_time <= start_time
            && self.is_overdue(now)
            && votes.is_majority(votes.unreachable_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEALTHY: PingResult = PingResult::Healthy;
    const MAJORITY: Votes =
        Votes { voter_count: 3, reachable_count: 0, unreachable_count: 2, has_tie_breaker: false };

    fn at(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    /// The last reply arrives at 10 s.
    fn create_detector(round_trip_ms: u64) -> FailureDetector {
        let mut detector = FailureDetector::new(Duration::ZERO);
        for time in (1000..=10_000).step_by(100) {
            detector.record_ping(HEALTHY, at(time - round_trip_ms), at(time));
        }
        detector
    }

    #[test]
    fn timeout_grows_with_the_round_trip_up_to_a_limit() {
        let timeouts = [0, 10, 50, 500].map(|round_trip| create_detector(round_trip).get_timeout());
        assert_eq!(timeouts, [600, 840, 1800, 3000].map(at));
    }

    #[test]
    fn one_late_reply_does_not_change_the_timeout() {
        let mut detector = create_detector(0);
        detector.record_ping(HEALTHY, at(10_000), at(10_250));
        assert_eq!(detector.get_timeout(), MIN_TIMEOUT);
    }

    #[test]
    fn silent_member_fails_after_its_timeout_with_a_majority() {
        let detector = create_detector(0);
        assert_eq!(detector.get_state(at(10_299)), HEALTHY);
        assert_eq!(detector.get_state(at(10_300)), PingResult::Unreachable);
        assert!(!detector.is_confirmed(MAJORITY, at(10_300), at(10_599)));
        let minority = Votes { unreachable_count: 1, ..MAJORITY };
        assert!(!detector.is_confirmed(minority, at(10_300), at(10_600)));
        assert!(detector.is_confirmed(MAJORITY, at(10_300), at(10_600)));
    }

    #[test]
    fn reply_during_a_poll_overrides_its_votes() {
        let mut detector = create_detector(0);
        detector.record_ping(HEALTHY, at(10_100), at(10_400));
        detector.record_ping(PingResult::Refused, at(10_400), at(10_410));
        assert!(!detector.is_confirmed(MAJORITY, at(10_300), at(10_600)));
    }

    #[test]
    fn refusal_needs_a_majority_but_no_timeout() {
        let mut detector = create_detector(0);
        detector.record_ping(PingResult::Refused, at(10_100), at(10_101));
        detector.record_ping(PingResult::Unreachable, at(10_050), at(10_102));
        assert_eq!(detector.get_state(at(10_102)), PingResult::Refused);
        let minority = Votes { unreachable_count: 1, ..MAJORITY };
        assert!(!detector.is_confirmed(minority, at(10_102), at(10_104)));
        assert!(detector.is_confirmed(MAJORITY, at(10_102), at(10_104)));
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

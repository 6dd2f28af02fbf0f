//! Decides whether one watched member has failed. See `journal/failure-detection.md`.
//!
//! A symptom in the member's pings starts a check, and one of three confirmations ends it:
//! - Most members do not reach it either.
//! - No majority answers, and its heartbeat stands still in the store.
//! - It reports an impairment that the watcher does not have.

use std::time::Duration;

use flotilla_format::Heartbeat;

use super::delays::DelayWindow;
use super::health::{HEARTBEAT_INTERVAL, Impairment};

pub(crate) const PING_INTERVAL: Duration = Duration::from_millis(100);
/// The bounds of the time for which a node waits for a peer or a store request before it acts without it.
pub(crate) const MIN_TIMEOUT: Duration = Duration::from_millis(600);
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(3);
/// A node that is late already can stall for much longer, and its takeover would load the next one.
const TIMEOUT_PER_DELAY: u32 = 24;
/// The last part of each timeout, in which the failure is confirmed. No check repeats sooner.
pub(crate) const CHECK_TIME: Duration = Duration::from_millis(300);

/// Returns how long an operation may make no progress before a check starts, if it has recently taken
/// up to `high_delay`.
pub(crate) fn compute_suspicion_delay(high_delay: Duration) -> Duration {
    (MIN_TIMEOUT + high_delay * TIMEOUT_PER_DELAY).min(MAX_TIMEOUT) - CHECK_TIME
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum PingResult {
    Reply(Option<Impairment>),
    Unreachable,
    Refused,
    /// The member's process runs another incarnation.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Symptom {
    Impaired(Impairment),
    Unreachable,
    Refused,
    Gone,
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
    round_trips: DelayWindow,
    last_reply_time: Duration,
    /// The result of the latest ping that has one, and when that ping was sent.
    last_result: (PingResult, Duration),
    /// The heartbeat during the current symptom, and when it was first read.
    heartbeat: Option<(Option<Heartbeat>, Duration)>,
    /// When the first probe of the store succeeded in the current tie.
    first_probe_time: Option<Duration>,
}

impl FailureDetector {
    pub fn new(now: Duration) -> Self {
        Self {
            round_trips: DelayWindow::default(),
            last_reply_time: now,
            last_result: (PingResult::Reply(None), Duration::ZERO),
            heartbeat: None,
            first_probe_time: None,
        }
    }

    pub fn record_ping(&mut self, result: PingResult, send_time: Duration, now: Duration) {
        if let PingResult::Reply(_) = result {
            self.round_trips.record_delay(now.saturating_sub(send_time), now);
            self.last_reply_time = now;
            (self.heartbeat, self.first_probe_time) = (None, None);
        }
        if send_time >= self.last_result.1 && self.last_result.0 != PingResult::Gone {
            self.last_result = (result, send_time);
        }
    }

    pub fn get_timeout(&self) -> Duration {
        compute_suspicion_delay(self.round_trips.get_high_delay()) + CHECK_TIME
    }

    pub fn get_silent_time(&self, now: Duration) -> Duration {
        now.saturating_sub(self.last_reply_time)
    }

    pub fn get_symptom(&self, now: Duration) -> Option<Symptom> {
        let silent_time = self.get_silent_time(now) + CHECK_TIME;
        match self.last_result.0 {
            PingResult::Gone => Some(Symptom::Gone),
            PingResult::Refused => Some(Symptom::Refused),
            _ if silent_time >= MIN_TIMEOUT && silent_time >= self.get_timeout() => {
                Some(Symptom::Unreachable)
            }
            PingResult::Reply(impairment) => impairment.map(Symptom::Impaired),
            PingResult::Unreachable => None,
        }
    }

    /// Returns whether the member has failed, after a poll that started at `start_time`.
    pub fn record_votes(&mut self, votes: Votes, start_time: Duration, now: Duration) -> bool {
        if votes.reachable_count > 0 {
            (self.heartbeat, self.first_probe_time) = (None, None);
        }
        let is_overdue = self.last_result.0 == PingResult::Refused
            || self.get_silent_time(now) >= self.get_timeout();
        self.last_reply_time <= start_time
            && is_overdue
            && votes.is_majority(votes.unreachable_count)
    }

    /// Returns whether the member refuses connections, and is the only other voter.
    pub fn is_tied(&self, votes: Votes) -> bool {
        votes.voter_count == 2 && self.last_result.0 == PingResult::Refused
    }

    /// Records a write and a read of the watcher during a tie, which were sent at `send_time`. Returns whether the store
    /// has worked for so long that the member, which has the tie-breaker, would have fenced the watcher if it were running.
    pub fn record_tie_probe(&mut self, send_time: Duration, now: Duration) -> bool {
        if self.last_reply_time > send_time {
            return false;
        }
        self.first_probe_time.get_or_insert(now);
        self.is_tie_probe_due(send_time)
    }

    pub fn is_tie_probe_due(&self, now: Duration) -> bool {
        self.first_probe_time
            .is_none_or(|time| now >= time + self.get_timeout() + 2 * PING_INTERVAL)
    }

    /// Returns whether the member has failed, after a read of its heartbeat that was sent at
    /// `send_time`. The watcher's own store requests have succeeded since `stable_since`.
    pub fn record_heartbeat(
        &mut self,
        heartbeat: Option<Heartbeat>,
        send_time: Duration,
        stable_since: Duration,
        now: Duration,
    ) -> bool {
        let timeout = match self.get_symptom(now) {
            Some(Symptom::Refused) => HEARTBEAT_INTERVAL + MIN_TIMEOUT,
            Some(Symptom::Unreachable) => MAX_TIMEOUT,
            _ => return false,
        };
        match &self.heartbeat {
            Some((previous, first_time)) if *previous == heartbeat => {
                send_time >= *first_time + timeout && has_recovery_ended(stable_since, send_time)
            }
            _ => {
                self.heartbeat = Some((heartbeat, now));
                false
            }
        }
    }

    /// Returns whether a ping that was sent from `start_time` on has found the member impaired.
    pub fn confirm_impairment(&self, start_time: Duration, stable_since: Duration) -> bool {
        matches!(self.last_result, (PingResult::Reply(Some(_)), time) if time >= start_time)
            && has_recovery_ended(stable_since, start_time)
    }
}

/// After an outage nodes recover at different times, so a watcher without a majority must have been stable for
/// `MAX_TIMEOUT`.
fn has_recovery_ended(stable_since: Duration, now: Duration) -> bool {
    now >= stable_since + MAX_TIMEOUT
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEALTHY: PingResult = PingResult::Reply(None);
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
    fn watcher_that_is_never_stable_still_wins_a_tie() {
        let mut detector = create_detector(0);
        detector.record_ping(PingResult::Refused, at(10_100), at(10_100));
        assert!(!detector.record_tie_probe(at(10_100), at(12_300)));
        let results = [13_000, 13_100].map(|time| detector.record_tie_probe(at(time), at(time)));
        assert_eq!(results, [false, true]);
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
        let mut detector = create_detector(0);
        assert_eq!(detector.get_symptom(at(10_299)), None);
        assert_eq!(detector.get_symptom(at(10_300)), Some(Symptom::Unreachable));
        assert!(!detector.record_votes(MAJORITY, at(10_300), at(10_599)));
        let minority = Votes { unreachable_count: 1, ..MAJORITY };
        assert!(!detector.record_votes(minority, at(10_300), at(10_600)));
        assert!(detector.record_votes(MAJORITY, at(10_300), at(10_600)));
    }

    #[test]
    fn reply_during_a_poll_overrides_its_votes() {
        let mut detector = create_detector(0);
        detector.record_ping(HEALTHY, at(10_100), at(10_400));
        detector.record_ping(PingResult::Refused, at(10_400), at(10_410));
        assert!(!detector.record_votes(MAJORITY, at(10_300), at(10_600)));
    }

    #[test]
    fn refusal_needs_a_majority_but_no_timeout() {
        let mut detector = create_detector(0);
        detector.record_ping(PingResult::Refused, at(10_100), at(10_101));
        detector.record_ping(PingResult::Unreachable, at(10_050), at(10_102));
        assert_eq!(detector.get_symptom(at(10_102)), Some(Symptom::Refused));
        let minority = Votes { unreachable_count: 1, ..MAJORITY };
        assert!(!detector.record_votes(minority, at(10_102), at(10_104)));
        assert!(detector.record_votes(MAJORITY, at(10_102), at(10_104)));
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

    #[test]
    fn heartbeat_must_stand_still_while_the_watcher_is_stable() {
        let mut detector = create_detector(0);
        let mut read = |counter, time, stable_since| {
            detector.record_heartbeat(
                Some(Heartbeat(counter)),
                at(time),
                at(stable_since),
                at(time),
            )
        };
        assert!(!read(1, 11_000, 0));
        assert!(!read(2, 14_000, 0));
        assert!(!read(2, 16_999, 0));
        assert!(!read(2, 17_000, 15_000));
        assert!(read(2, 18_000, 15_000));
    }

    #[test]
    fn impairment_counts_only_if_it_outlasts_the_check_of_a_stable_watcher() {
        let mut detector = create_detector(0);
        detector.record_ping(PingResult::Reply(Some(Impairment::Reads)), at(10_100), at(10_101));
        assert_eq!(detector.get_symptom(at(10_101)), Some(Symptom::Impaired(Impairment::Reads)));
        assert!(!detector.confirm_impairment(at(10_101), at(0)));
        assert!(!detector.confirm_impairment(at(10_100), at(8000)));
        assert!(detector.confirm_impairment(at(10_100), at(7000)));
    }
}

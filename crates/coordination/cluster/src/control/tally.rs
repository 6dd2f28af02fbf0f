//! Decides when one node's successes prove that another's failures are its own. See `journal/one-failure-rule.md`.

use std::time::Duration;

/// The shortest round, in which each side of a comparison starts one probe.
pub(crate) const MIN_ROUND_DURATION: Duration = Duration::from_millis(50);
/// If both sides have the same fault, one has this many successes before the other's first once in 2^16 times.
pub(crate) const ROUND_COUNT: u32 = 16;

/// Returns the least time between two attempts after `failure_time` without a success. It bounds the requests in an
/// outage, and leaves a node several attempts after one before a comparison is conclusive.
pub(crate) fn compute_backoff(failure_time: Duration) -> Duration {
    (failure_time / ROUND_COUNT).min(MIN_ROUND_DURATION * ROUND_COUNT / 3)
}

/// The results of one side's probes since the other side's last success.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    success_count: u32,
    failure_count: u32,
    /// Of the last success that counts.
    pub success_time: Duration,
}

impl Tally {
    /// Returns whether this result has made the tally conclusive, which it then stays.
    pub fn record_probe(&mut self, is_success: bool, now: Duration) -> bool {
        let was_conclusive = self.is_conclusive();
        // A round has at most one success, since the responses that a stall has held arrive together.
        let get_round = |time: Duration| time.as_nanos() / MIN_ROUND_DURATION.as_nanos();
        if is_success && !was_conclusive && get_round(now) > get_round(self.success_time) {
            (self.success_count, self.success_time) = (self.success_count + 1, now);
        }
        self.failure_count += u32::from(!is_success && !was_conclusive);
        self.is_conclusive() && !was_conclusive
    }

    /// Failures show a shared fault, from which nodes recover at different times. Each requires one more success.
    pub fn has_successes(&self, min_count: u32) -> bool {
        self.success_count >= min_count + self.failure_count.min(ROUND_COUNT)
    }

    pub fn is_conclusive(&self) -> bool {
        self.has_successes(ROUND_COUNT)
    }

    /// Takes back one success, and returns how many remain.
    pub fn cancel_success(&mut self) -> u32 {
        self.success_count = self.success_count.saturating_sub(1);
        self.success_count
    }

    pub fn has_failure(&self) -> bool {
        self.failure_count > 0
    }

    /// Returns whether this side seems to have the same fault.
    pub fn is_failing(&self) -> bool {
        self.failure_count > self.success_count + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_up_to_double_the_required_successes() {
        let required_counts = [0, 3, 1000].map(|failure_count| {
            let mut tally = Tally::default();
            (0..failure_count).for_each(|_| _ = tally.record_probe(false, Duration::ZERO));
            (1..).find(|round| tally.record_probe(true, MIN_ROUND_DURATION * *round))
        });
        assert_eq!(required_counts, [16, 19, 32].map(Some));
    }

    #[test]
    fn simultaneous_successes_count_once() {
        let mut tally = Tally::default();
        (0..100).for_each(|_| _ = tally.record_probe(true, MIN_ROUND_DURATION));
        assert!(tally.has_successes(1) && !tally.has_successes(2));
    }

    #[test]
    fn later_results_do_not_change_a_conclusive_tally() {
        let mut tally = Tally::default();
        for round in 1..100 {
            let is_success = round <= ROUND_COUNT || round.is_multiple_of(8);
            let is_verdict = tally.record_probe(is_success, MIN_ROUND_DURATION * round);
            assert_eq!(is_verdict, round == ROUND_COUNT);
        }
        assert!(tally.is_conclusive());
        assert_eq!(tally.success_time, MIN_ROUND_DURATION * ROUND_COUNT);
    }

    #[test]
    fn equal_random_failures_on_both_sides_are_never_conclusive() {
        for failure_percentage in [10, 30, 50, 70, 90] {
            let mut tally = Tally::default();
            let is_success = |index: u32| {
                xxhash_rust::xxh3::xxh3_64(&u64::from(index).to_le_bytes()) % 100
                    >= failure_percentage
            };
            // More than a day of rounds.
            for round in 0..2_000_000 {
                tally.record_probe(is_success(2 * round), MIN_ROUND_DURATION * round);
                if is_success(2 * round + 1) {
                    tally = Tally::default();
                }
                assert!(!tally.is_conclusive(), "{failure_percentage}% in round {round}");
            }
        }
    }
}

//! Decides when one node's successes prove that another's failures are its own. See `journal/one-failure-rule.md`.

use std::time::Duration;

use super::MAX_TIMEOUT;

/// The shortest round, in which each side of a comparison starts one probe.
pub(crate) const MIN_ROUND_DURATION: Duration = Duration::from_millis(50);
/// If both sides have the same fault, one has this many successes before the other's first once in 2^16 times.
pub(crate) const ROUND_COUNT: u32 = 16;

/// Returns the duration of a round on a node whose writes take `usual_latency`, and have just taken
/// `recent_latency`. A cut comes without warning, whereas a full link queues first, and can then stall for longer.
pub(crate) fn compute_round_duration(
    usual_latency: Duration,
    recent_latency: Duration,
) -> Duration {
    let queue_time = recent_latency.saturating_sub(usual_latency);
    (usual_latency.max(MIN_ROUND_DURATION) + 2 * queue_time).min(MAX_TIMEOUT / ROUND_COUNT)
}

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
}

impl Tally {
    /// A round counts once, since the responses that a stall has held arrive together.
    pub fn record_round(&mut self, is_success: bool) {
        *if is_success { &mut self.success_count } else { &mut self.failure_count } += 1;
    }

    /// Failures show a shared fault, from which nodes recover at different times. They up to double the count.
    pub fn is_conclusive(&self) -> bool {
        self.success_count >= ROUND_COUNT + self.failure_count.min(ROUND_COUNT)
    }

    /// Returns whether a quarter of the evidence is there.
    pub fn is_suspicious(&self) -> bool {
        self.success_count >= ROUND_COUNT / 4 + self.failure_count.min(ROUND_COUNT)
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
            (0..failure_count).for_each(|_| tally.record_round(false));
            (1..).find(|_| {
                tally.record_round(true);
                tally.is_conclusive()
            })
        });
        assert_eq!(required_counts, [16, 19, 32].map(Some));
    }

    #[test]
    fn equal_random_failures_on_both_sides_are_never_conclusive() {
        for failure_percentage in [10, 30, 50, 70, 90] {
            let mut tally = Tally::default();
            let is_success = |index: u64| {
                xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()) % 100 >= failure_percentage
            };
            // More than a day of rounds.
            for round in 0..2_000_000 {
                tally.record_round(is_success(2 * round));
                if is_success(2 * round + 1) {
                    tally = Tally::default();
                }
                assert!(!tally.is_conclusive(), "{failure_percentage}% in round {round}");
            }
        }
    }

    #[test]
    fn round_follows_the_latency_and_the_queue_up_to_a_limit() {
        let durations = [(6, 6), (6, 56), (60, 60), (60, 900)].map(|(usual_ms, recent_ms)| {
            let [usual, recent] = [usual_ms, recent_ms].map(Duration::from_millis);
            compute_round_duration(usual, recent).as_millis()
        });
        assert_eq!(durations, [50, 150, 60, 187]);
    }
}

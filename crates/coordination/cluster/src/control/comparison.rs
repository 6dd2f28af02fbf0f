//! Decides when this node's own successes end a check. A few of them must not, since a node that loses most of its
//! requests has some too. See `journal/one-failure-rule.md`.

use std::time::Duration;

use super::{ROUND_COUNT, Tally};

/// The successes of one side's probes, which are numbered from 0 in the order of their starts.
#[derive(Clone, Copy, Debug, Default)]
struct Successes {
    count: u32,
    /// One above the highest index that has succeeded.
    end_index: u32,
    /// The successes since the last one that overtook a probe.
    run_length: u32,
}

impl Successes {
    fn record_success(&mut self, index: u32) {
        self.run_length = if index > self.end_index { 1 } else { self.run_length + 1 };
        (self.count, self.end_index) = (self.count + 1, self.end_index.max(index + 1));
    }

    /// A queue keeps the order of probes, so one that a later one has overtaken is probably lost.
    fn get_loss_count(&self) -> u32 {
        self.end_index - self.count
    }
}

/// The probes of one step, by this node and by its peers.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Comparison {
    /// Of the peers. Each success of this node cancels one of theirs.
    pub tally: Tally,
    own: Successes,
    peers: Successes,
}

impl Comparison {
    /// Returns whether this result has made the tally conclusive.
    pub fn record_peer_result(&mut self, index: u32, is_success: bool, now: Duration) -> bool {
        if is_success {
            self.peers.record_success(index);
        }
        self.tally.record_probe(is_success, now)
    }

    /// Returns whether the check ends: the node has more successes in a row than losses, or the peers have losses too.
    pub fn record_own_success(&mut self, index: u32) -> bool {
        self.own.record_success(index);
        if self.tally.is_conclusive() {
            return self.own.run_length > self.own.get_loss_count().min(ROUND_COUNT);
        }
        let has_shared_fault = self.tally.has_failure() || self.peers.get_loss_count() > 0;
        let lead = self.tally.cancel_success();
        has_shared_fault || self.own.run_length > self.own.get_loss_count().min(lead)
    }

    pub fn get_own_success_count(&self) -> u32 {
        self.own.count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::MIN_ROUND_DURATION;

    /// Runs checks for `round_count` rounds, in which the given percentages of the probes hang. Returns the number of
    /// verdicts, and of checks that have ended without one.
    fn count_outcomes(own_percentage: u64, peer_percentage: u64, round_count: u32) -> (u32, u32) {
        let (mut comparison, mut index, mut counts) = (Comparison::default(), 0, (0, 0));
        for round in 1..=round_count {
            let hash = xxhash_rust::xxh3::xxh3_64(&round.to_le_bytes());
            let now = MIN_ROUND_DURATION * round;
            let is_verdict =
                hash % 100 >= peer_percentage && comparison.record_peer_result(index, true, now);
            let has_ended = !is_verdict
                && (hash >> 32) % 100 >= own_percentage
                && comparison.record_own_success(index);
            counts = (counts.0 + u32::from(is_verdict), counts.1 + u32::from(has_ended));
            index += 1;
            if is_verdict || has_ended {
                (comparison, index) = (Comparison::default(), 0);
            }
        }
        counts
    }

    #[test]
    fn equal_shares_of_hanging_probes_are_rarely_conclusive() {
        for percentage in [1, 10, 30, 50, 70, 90] {
            let (verdict_count, end_count) = count_outcomes(percentage, percentage, 1_000_000);
            assert!(verdict_count << 15 <= end_count, "{percentage}%: {verdict_count} verdicts");
        }
    }

    #[test]
    fn a_few_successes_do_not_prevent_a_verdict() {
        let (verdict_count, end_count) = count_outcomes(90, 0, 100_000);
        assert!(verdict_count > 6 * end_count, "{verdict_count} verdicts, {end_count} ends");
    }

    #[test]
    fn a_few_losses_cause_no_verdict() {
        assert_eq!(count_outcomes(3, 0, 1_000_000).0, 0);
    }

    #[test]
    fn late_successes_in_order_end_a_check_at_once() {
        let mut comparison = Comparison::default();
        for index in 0..ROUND_COUNT - 1 {
            comparison.record_peer_result(index, true, MIN_ROUND_DURATION * (index + 1));
        }
        assert!(comparison.record_own_success(0));
    }

    #[test]
    fn verdict_lasts_until_a_run_of_successes() {
        let mut comparison = Comparison::default();
        for index in 0..ROUND_COUNT {
            comparison.record_peer_result(index, true, MIN_ROUND_DURATION * (index + 1));
        }
        assert!(!(20..200).step_by(2).any(|index| comparison.record_own_success(index)));
        assert_eq!((200..).position(|index| comparison.record_own_success(index)), Some(16));
    }
}

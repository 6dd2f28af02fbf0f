//! Decides when a request is attempted again, and when it is given up (journal/retry-policy.md).

use std::time::Duration;

use flotilla_format::IncarnationId;

use crate::NodeError;
use crate::errors::{report_unavailability, report_unknown_outcome};

const MIN_BACKOFF: Duration = Duration::from_millis(4);
const MAX_BACKOFF: Duration = Duration::from_millis(256);
const BACKOFF_FACTOR: u32 = 4;
/// A request that crashes its owner would otherwise crash each successor too.
const MAX_LOST_OWNER_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Attempt,
    /// Send the request only after the destination has answered a probe. If it is dead already, its
    /// death must not count against the request.
    ProbeFirst,
    GiveUp,
}

/// The history of one request's attempts.
#[derive(Default)]
pub(super) struct RetryPolicy {
    /// The attempts that may have run, including one in progress.
    unknown_count: u32,
    /// The owner that may be executing the request, and has not answered since.
    unresponsive_owner: Option<IncarnationId>,
    /// The owners that were replaced while they were `unresponsive_owner`.
    lost_owner_count: u32,
    /// The waits since the destination last changed.
    wait_count: u32,
}

impl RetryPolicy {
    /// Decides about an attempt at `owner`, which the route names.
    pub fn decide_attempt(&mut self, owner: IncarnationId) -> Decision {
        if self
            .unresponsive_owner
            .take_if(|unresponsive_owner| *unresponsive_owner != owner)
            .is_some()
        {
            self.lost_owner_count += 1;
        }
        match self.lost_owner_count {
            MAX_LOST_OWNER_COUNT.. => Decision::GiveUp,
            1.. if self.unresponsive_owner.is_none() => Decision::ProbeFirst,
            _ => Decision::Attempt,
        }
    }

    /// Returns the number of earlier attempts whose outcome is unknown.
    pub fn begin_attempt(&mut self) -> u32 {
        self.unknown_count += 1;
        self.unknown_count - 1
    }

    /// Records that the attempt in progress did not reach a node.
    pub fn record_undelivered(&mut self) {
        self.unknown_count -= 1;
    }

    /// Records that `node` has answered the attempt in progress, without executing it.
    pub fn record_answer(&mut self, node: IncarnationId) {
        self.unknown_count -= 1;
        self.unresponsive_owner.take_if(|owner| *owner == node);
    }

    /// Records that the attempt in progress at `owner` ended without an answer.
    pub fn record_no_answer(&mut self, owner: IncarnationId) {
        self.unresponsive_owner = Some(owner);
    }

    /// Returns the mean time to wait if the destination does not change.
    pub fn take_backoff(&mut self) -> Duration {
        let backoff = MIN_BACKOFF.saturating_mul(BACKOFF_FACTOR.saturating_pow(self.wait_count));
        self.wait_count += 1;
        backoff.min(MAX_BACKOFF)
    }

    pub fn reset_backoff(&mut self) {
        self.wait_count = 0;
    }

    /// Returns whether the destination has failed for so long that this node may have missed its seal.
    pub fn is_route_suspect(&self) -> bool {
        MIN_BACKOFF.saturating_mul(BACKOFF_FACTOR.saturating_pow(self.wait_count)) >= MAX_BACKOFF
    }

    /// Returns `error`, unless it would deny the effect of an earlier attempt.
    pub fn convert_error(&self, error: NodeError) -> NodeError {
        if self.unknown_count == 0 { error } else { report_unknown_outcome(&error.message) }
    }

    pub fn create_error(&self, cause: &str) -> NodeError {
        match self.unknown_count {
            0 => report_unavailability(cause),
            _ => report_unknown_outcome(cause),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNERS: [IncarnationId; 3] = [IncarnationId(1), IncarnationId(2), IncarnationId(3)];

    fn lose_attempt(policy: &mut RetryPolicy, owner: IncarnationId) -> Decision {
        let decision = policy.decide_attempt(owner);
        policy.begin_attempt();
        policy.record_no_answer(owner);
        decision
    }

    #[test]
    fn request_is_given_up_after_its_second_owner_dies() {
        let mut policy = RetryPolicy::default();
        assert_eq!(lose_attempt(&mut policy, OWNERS[0]), Decision::Attempt);
        assert_eq!(lose_attempt(&mut policy, OWNERS[1]), Decision::ProbeFirst);
        assert_eq!(policy.decide_attempt(OWNERS[2]), Decision::GiveUp);
        assert_eq!(policy.create_error("cause").code, report_unknown_outcome("cause").code);
    }

    #[test]
    fn owners_that_were_dead_before_the_attempt_do_not_count() {
        let mut policy = RetryPolicy::default();
        lose_attempt(&mut policy, OWNERS[0]);
        for index in 10..22 {
            assert_eq!(policy.decide_attempt(IncarnationId(index)), Decision::ProbeFirst);
        }
    }

    #[test]
    fn broken_connections_to_live_owners_do_not_count() {
        let mut policy = RetryPolicy::default();
        for owner in OWNERS {
            for _ in 0..3 {
                assert_eq!(lose_attempt(&mut policy, owner), Decision::Attempt);
            }
            policy.begin_attempt();
            policy.record_answer(owner);
        }
        assert_eq!(policy.begin_attempt(), 9);
    }

    #[test]
    fn request_that_reached_no_node_has_had_no_effect() {
        let mut policy = RetryPolicy::default();
        policy.begin_attempt();
        policy.record_undelivered();
        assert_eq!(policy.create_error("cause").code, report_unavailability("cause").code);
    }

    #[test]
    fn backoff_grows_to_its_limit_until_the_destination_changes() {
        let mut policy = RetryPolicy::default();
        let delays: Vec<_> = (0..100).map(|_| policy.take_backoff().as_millis()).collect();
        assert_eq!((&delays[..5], delays[99]), (&[4, 16, 64, 256, 256][..], 256));
        assert!(policy.is_route_suspect());
        policy.reset_backoff();
        assert!(!policy.is_route_suspect());
        assert_eq!(policy.take_backoff(), MIN_BACKOFF);
    }
}

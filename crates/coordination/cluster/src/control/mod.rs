//! The cluster's decisions, as types without I/O. The caller passes the time and the observations.

mod capacity;
mod comparison;
mod detector;
mod placement;
mod tally;

pub use capacity::{Capacity, compare_idle_cores, has_replacement};
pub(crate) use comparison::Comparison;
pub(crate) use detector::{
    CHECK_TIME, FailureDetector, HEARTBEAT_INTERVAL, LONG_TIMEOUT, MAX_TIMEOUT, MIN_TIMEOUT,
    PING_INTERVAL, PingResult, Votes,
};
pub use placement::{Placement, ShardLoad, ShardRequest, Usage};
pub(crate) use tally::{MIN_ROUND_DURATION, ROUND_COUNT, Tally, compute_backoff};

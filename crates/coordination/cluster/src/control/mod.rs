//! The cluster's decisions, as types without I/O. The caller passes the time and the observations.

mod capacity;
mod delays;
mod detector;
mod placement;
mod tally;

pub use capacity::Capacity;
pub(crate) use capacity::{
    CapacityController, PeerReport, SLOW_DURATION, SUSPICION_DURATION, compute_limit,
};
pub(crate) use delays::{Delays, Resource, WINDOW_DURATION};
pub(crate) use detector::{
    CHECK_TIME, FailureDetector, HEARTBEAT_INTERVAL, MAX_TIMEOUT, MIN_TIMEOUT, PING_INTERVAL,
    PingResult, Votes,
};
pub use placement::{Placement, ShardLoad, ShardRequest, Usage};
pub(crate) use placement::{compute_weight_floor, count_spare_members};
pub(crate) use tally::{
    MIN_ROUND_DURATION, ROUND_COUNT, Tally, compute_backoff, compute_round_duration,
};

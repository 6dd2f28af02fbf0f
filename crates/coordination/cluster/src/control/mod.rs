//! The cluster's decisions, as types without I/O. The caller passes the time and the observations.

mod capacity;
mod delays;
mod detector;
mod health;
mod placement;

pub use capacity::Capacity;
pub(crate) use capacity::{
    CapacityController, PeerReport, SLOW_DURATION, SUSPICION_DURATION, compute_limit,
};
pub(crate) use delays::{Delays, Resource, WINDOW_DURATION};
pub(crate) use detector::{
    CHECK_TIME, FailureDetector, MAX_TIMEOUT, MIN_TIMEOUT, PING_INTERVAL, PingResult, Symptom,
    Votes,
};
pub use health::Impairment;
pub(crate) use health::{Activity, HEALTH_INTERVAL, HEARTBEAT_INTERVAL, Health};
pub use placement::{Placement, ShardLoad, ShardRequest, Usage};
pub(crate) use placement::{compute_weight_floor, count_spare_members};

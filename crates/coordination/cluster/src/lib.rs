//! Membership, failure detection and the routing table.
//!
//! Everything here affects liveness only. A wrong suspicion or a stale route costs time, because the
//! log's seal and the manifests' compare-and-swap decide who owns what.

mod cluster;
mod comparison;
mod control;
mod detection;
mod gauges;
mod heartbeat;
mod membership;
mod protocol;
mod relay;
mod takeover;
mod view;

pub use cluster::{Cluster, ClusterServices};
pub use control::{Capacity, Impairment, Placement, ShardLoad, ShardRequest, Usage};
pub use protocol::{CallError, Received, encode_reply};
pub use view::{Member, MemberProfile, Route, View};

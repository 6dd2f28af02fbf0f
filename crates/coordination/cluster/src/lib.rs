//! Membership, failure detection and the routing table.
//!
//! Everything here affects liveness only. A wrong suspicion or a stale route costs time, because the
//! log's seal and the manifests' compare-and-swap decide who owns what.

mod announcer;
mod check;
mod cluster;
mod control;
mod directory;
mod health;
mod heartbeat;
mod messenger;
mod probe;
mod protocol;
mod sealer;
mod slowness;
mod sql_progress;
mod view;
mod watcher;

pub use cluster::{Cluster, ClusterServices, Received};
pub use control::{
    Capacity, Placement, ShardLoad, ShardRequest, Usage, compare_idle_cores, has_replacement,
};
pub use directory::Directory;
pub use messenger::CallError;
pub use protocol::encode_reply;
pub use sql_progress::SqlHealth;
pub use view::{MAX_ORPHAN_WEIGHT, Member, MemberProfile, Route, View};

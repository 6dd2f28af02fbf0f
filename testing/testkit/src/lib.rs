//! A local cluster of real processes for tests and benchmarks. It needs Linux, with `setpriv` and
//! `taskset` from util-linux.

mod client;
mod cluster;
mod config;
mod network;
mod node;
mod process;
mod replica;
mod store_process;
mod subnet;
mod wait;

pub use client::{
    Client, Metrics, Response, build_execute_request, build_pipeline, is_connect_error,
};
pub use cluster::Cluster;
pub use config::{ADMIN_TOKEN, ClusterConfig, S3Endpoint};
pub use network::{LinkState, PeerNetwork};
pub use node::{CacheState, Node, STORE_PREFIX};
pub use process::ChildProcess;
pub use replica::{PullRequest, Replica, SyncProtocol};
pub use store_process::{LogStore, StoreProcess, ZONE_COUNT};
pub use subnet::Subnet;
pub use wait::{WAIT_TIMEOUT, wait_until};

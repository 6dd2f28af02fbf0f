//! Runs the checked workload on a cluster of real processes while faults are injected.

mod client;
mod harness;
mod injection;
mod load;
mod minio;
mod remote;
mod schedule;

pub use client::ClusterClient;
pub use harness::Harness;
pub use injection::FaultKind;
pub use minio::MinioServer;
pub use remote::RemoteHarness;
pub use schedule::{Schedule, ScheduleSummary};

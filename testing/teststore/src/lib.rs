//! An S3 server for tests and benchmarks, with modelled latency, counters and fault injection.
//!
//! A request passes through `server` (HTTP), `s3` (parsing), `pipeline` (faults and latency),
//! `cluster` (routing between processes) and `storage`. `docs/test-store.md` is the manual.

mod args;
mod cluster;
mod control;
mod counters;
mod faults;
mod http_client;
mod key_class;
mod latency;
pub mod link;
mod listing;
pub mod object_map;
mod pipeline;
mod rate_limit;
mod s3;
mod server;
mod storage;
mod timer;

pub use args::TestStoreArgs;
pub use control::{ControlClient, Damage};
pub use counters::{Counters, RequestCounter, RequestKind, RequestTotals, StoredTotals};
pub use faults::{Fault, FaultEffect, FaultId};
pub use key_class::KeyClass;
pub use latency::{Latency, LatencyProfile};
pub use server::{TestStore, run};
pub use timer::sleep_until;

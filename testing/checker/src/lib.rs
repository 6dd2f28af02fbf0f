//! A seeded workload, the history of what its clients sent and received, and the check of that
//! history against the guarantees P1 to P5. The caller supplies all I/O and time.
//!
//! Each database holds an append-only list. Every write appends an entry with a unique id and
//! returns its position, and every read returns the last entry. The positions give the serial order,
//! so the check needs no search and takes O(n log n) time.

mod check;
mod client;
mod history;
mod report;
mod workload;

pub use check::{EARLIER_STATE_SQL, check_earlier_state, check_history};
pub use client::{Action, Client, Request, Response};
pub use history::{
    Anomaly, Entry, History, Observation, Operation, OperationKind, Outcome, Timestamp, Transaction,
};
pub use report::{OutcomeCounts, Report, Rule, Violation};
pub use workload::{Workload, WorkloadConfig, get_database_name};

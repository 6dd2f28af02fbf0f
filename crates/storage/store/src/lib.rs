//! Access to the object store.

mod backend;
mod client;
mod deletion;
mod latency;
mod link;
mod log_buckets;
mod objects;
mod probe;
mod s3;
mod store_url;
mod traffic;

pub use backend::{
    ObjectEntry, ObjectVersion, PutCondition, StoreBackend, StoreBackends, StoreError, StoredObject,
};
pub use client::{
    MAX_PROBE_BYTES, MAX_SMALL_BYTES, MIN_PROBE_BYTES, Method, Progress, PutOutcome, Store,
    try_put_if,
};
pub use latency::Latencies;
use latency::LatencyTracker;
pub use link::{BASE_UPLOAD_RATE, Backlog, CompactionDemand};
pub use log_buckets::{
    ConnectionCheck, LogBucket, LogBucketFailure, LogBucketRef, LogBucketSettings, LogBucketState,
    LogBuckets, ReadState, StoreConnector, read_registry,
};
pub use objects::{ObjectError, SwapOutcome, Versioned, decode_object};
pub use probe::{OUTAGE_TIMEOUT, check_store};
pub use s3::{S3Credentials, S3Settings, S3SettingsError, create_s3_backends};
pub use store_url::{StoreUrl, StoreUrlError, is_identifier};
pub use traffic::TrafficClass;

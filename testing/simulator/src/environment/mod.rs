//! Simulated implementations of everything that a node takes from its process.

mod disk;
mod interception;
mod link;
mod log_buckets;
mod network;
mod platform;
mod processor;
mod scratch_disk;
mod store;
mod store_request;

pub use disk::Disk;
pub use interception::{Effect, Interception, Phase};
pub use link::{Link, LinkProfile};
pub use log_buckets::{
    ARCHIVE_BUCKET, COPY_BUCKET, COPY_MACHINE, CopyOptions, MAIN_NAME, UNDECLARED_COPY_NAME,
    ZONE_COUNT, format_archive_url, format_bucket_key, format_zone_name,
};
pub use network::{Network, NetworkProfile};
pub use platform::{EXTENSIBLE_REQUEST_TIMEOUT, SimulatedPlatform, get_true_unix_time};
pub use processor::ProcessorProfile;
pub use scratch_disk::SimulatedScratchDisk;
pub use store::{Store, StoreProfile};
pub use store_request::{Method, StoreRequest};

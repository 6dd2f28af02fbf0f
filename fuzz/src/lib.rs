//! What the fuzz targets share: threads, a store in memory, and a node on that store.

mod node;
mod store;

use std::sync::{Arc, LazyLock};

use flotilla_runtime::Runtime;
use flotilla_system::SystemPlatform;

pub use node::{execute_request, start_node};
pub use store::MemoryStore;

pub static PLATFORM: LazyLock<Arc<SystemPlatform>> =
    LazyLock::new(|| SystemPlatform::new().unwrap());

pub fn create_runtime() -> Runtime {
    Runtime::new(PLATFORM.clone())
}

#[track_caller]
pub fn assert_is_json(bytes: &[u8]) {
    if let Err(error) = serde_json::from_slice::<serde::de::IgnoredAny>(bytes) {
        panic!("{error}: {}", bytes.escape_ascii());
    }
    assert!(str::from_utf8(bytes).is_ok(), "{}", bytes.escape_ascii());
}

//! The formats of all stored objects.

mod ids;

pub use ids::*;

/// A database file is stored, imported and exported in regions of this size.
pub const REGION_BYTES: u32 = 8 << 20;
pub const DEFAULT_SHARD_COUNT: u32 = 1024;

/// The `cluster` object, which is written once.
#[derive(Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ClusterRecord {
    pub shard_count: u32,
    /// The keys for peer connections and for tokens are derived from this value.
    pub secret: [u8; 32],
}

//! Object keys, relative to the cluster's prefix.

use crate::{BlobRef, Epoch, IncarnationId, PackId, ShardId, Slot};

pub const CLUSTER_KEY: &str = "cluster";
/// In the main bucket and in each log bucket.
pub const GENERATION_KEY: &str = "generation";
/// It sorts before `GENERATION_KEY`, so a copy of the bucket in key order has no marker above its generation.
pub const GENERATION_MARKER_PREFIX: &str = "copy-guards/";
pub const HEARTBEAT_PREFIX: &str = "heartbeats/";
/// In each log bucket.
pub const IDENTITY_KEY: &str = "identity";
pub const LOG_BUCKETS_KEY: &str = "log-buckets";
pub const LOG_HISTORY_PREFIX: &str = "log-histories/";
pub const LOG_PREFIX: &str = "log/";
pub const MANIFEST_PREFIX: &str = "shards/";
pub const NODE_PREFIX: &str = "nodes/";
pub const ORIGIN_KEY: &str = "origin";
pub const ORIGIN_TIME_KEY: &str = "origin-time";
pub const PACK_PREFIX: &str = "layers/";
/// Starts the name of a probe beside other objects. It sorts after their names, and `parse_key_id` refuses it.
pub const PROBE_NAME_PREFIX: &str = "probe-";
pub const PROBE_PREFIX: &str = "probes/";
pub const WATERMARK_PREFIX: &str = "manifest-watermarks/";

pub fn format_node_key(incarnation: IncarnationId) -> String {
    format!("{NODE_PREFIX}{incarnation}")
}

pub fn format_heartbeat_key(incarnation: IncarnationId) -> String {
    format!("{HEARTBEAT_PREFIX}{incarnation}")
}

pub fn format_generation_marker_key(number: u64) -> String {
    format!("{GENERATION_MARKER_PREFIX}{number:016x}")
}

pub fn format_usage_key(incarnation: IncarnationId) -> String {
    format!("usage/{incarnation}")
}

pub fn format_log_history_key(incarnation: IncarnationId) -> String {
    format!("{LOG_HISTORY_PREFIX}{incarnation}")
}

pub fn format_manifest_key(shard: ShardId) -> String {
    format!("{MANIFEST_PREFIX}{shard}")
}

/// It sorts before the manifest, so a copy of the bucket in key order has no watermark above its manifest.
pub fn format_watermark_key(shard: ShardId) -> String {
    format!("{WATERMARK_PREFIX}{shard}")
}

pub fn format_log_prefix(incarnation: IncarnationId) -> String {
    format!("{LOG_PREFIX}{incarnation}/")
}

pub fn format_slot_key(incarnation: IncarnationId, slot: Slot) -> String {
    format!("{}{:016x}", format_log_prefix(incarnation), slot.0)
}

/// In a log bucket. `parse_key_id` refuses it, so it is never taken for a slot.
pub fn format_fence_key(incarnation: IncarnationId) -> String {
    format!("{}fence", format_log_prefix(incarnation))
}

pub fn format_segment_prefix(incarnation: IncarnationId) -> String {
    format!("segments/{incarnation}/")
}

pub fn format_segment_key(incarnation: IncarnationId, segment_id: u64) -> String {
    format!("{}{segment_id:016x}", format_segment_prefix(incarnation))
}

pub fn format_blob_prefix(incarnation: IncarnationId) -> String {
    format!("blobs/{incarnation}/")
}

pub fn format_blob_keys(blob: BlobRef) -> impl Iterator<Item = String> {
    let prefix = format_blob_prefix(blob.incarnation);
    (0..blob.part_count).map(move |part| format!("{prefix}{:016x}-{part}", blob.id))
}

pub fn format_pack_prefix(shard: ShardId) -> String {
    format!("{PACK_PREFIX}{shard}/")
}

pub fn format_pack_key(shard: ShardId, pack: PackId) -> String {
    format!("{}{}/{:016x}", format_pack_prefix(shard), pack.epoch, pack.id)
}

/// Returns the slot, segment id, blob id, pack id or incarnation that `key` ends with.
pub fn parse_key_id(key: &str) -> Option<u64> {
    let name = key.rsplit('/').next()?;
    u64::from_str_radix(name.split('-').next()?, 16).ok()
}

pub fn parse_pack_key(key: &str) -> Option<PackId> {
    Some(PackId { epoch: Epoch(key.rsplit('/').nth(1)?.parse().ok()?), id: parse_key_id(key)? })
}

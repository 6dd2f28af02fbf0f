//! The objects of an archive, and their keys. Its packs and its `cluster` object are those of the main bucket.

mod pack_check;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::pack_check::find_damaged_ranges;
use crate::keys::CLUSTER_KEY;
use crate::{
    DatabaseName, DeletionEvent, FormatError, IncarnationId, LostRecords, Manifest, PackId,
    Sequence, ShardId, StoredFormat, decode_extensible,
};

/// All keys of an archive follow it, so that no node takes an archive for a cluster.
pub const ARCHIVE_PREFIX: &str = "archive/";
/// In the main bucket and in its archive.
pub const TIMELINE_KEY: &str = "timeline";
pub const PROGRESS_PREFIX: &str = "progress/";
/// An archive has two copies of `cluster`, without which nothing can be recovered.
pub const CLUSTER_KEYS: [&str; 2] = [CLUSTER_KEY, "cluster-2"];

/// The field of an archive's `Timeline` that has the name of its main bucket.
pub const MAIN_NAME_TAG: u32 = 1;
/// The field that has the `OriginTime::copy_time` of that bucket.
pub const COPY_TIME_TAG: u32 = 3;
/// The field of an `ArchiveChunk` that has a `ClaimId`, and that of an `ArchiveProgress` that has a `ReportOrigin`.
pub const WRITER_TAG: u32 = 1;

/// An empty object with this key shows that the main bucket reuses the sequence numbers of the shard's archived records.
pub fn format_divergence_key(shard: ShardId) -> String {
    format!("{}diverged", BaseKey::format_prefix(shard))
}

/// Ties an archive to one main bucket. A recovered cluster reuses sequence numbers, and gets another one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
    /// When the first node with an archive started.
    pub start_time_ms: u64,
}

impl StoredFormat for Timeline {
    const KIND: [u8; 4] = *b"TIML";
    const VERSION: u16 = 4;
}

/// A manifest without its receipts and its history, all of whose packs are in the archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveBase {
    pub manifest: Manifest,
    /// Archived packs that neither this base, nor a later base or record, needs.
    pub unused_packs: Vec<PackId>,
    /// At least those since the previous base, ascending. They have the last revocations of deleted databases.
    pub deletions: Vec<DeletionEvent>,
    /// The end of the chunks that continue the previous base, if this owner knows it.
    pub chunk_end: ChunkEnd,
}

/// Shows that a gap after `sequence` does not affect the states up to `time_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkEnd {
    pub sequence: Sequence,
    /// The shard had no later record at this Unix time.
    pub time_ms: u64,
}

impl StoredFormat for ArchiveBase {
    const KIND: [u8; 4] = *b"BASE";
    const VERSION: u16 = 4;
}

/// What a repair has given up. Chunks that were written before it may have those records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedLoss {
    pub records: LostRecords,
    /// The Unix time of that repair, or of a later one.
    pub time_ms: u64,
}

impl RecordedLoss {
    /// Returns `None` if `records` has none.
    pub fn new(records: &LostRecords, time_ms: u64) -> Option<Self> {
        (!records.ranges.is_empty()).then(|| Self { records: records.clone(), time_ms })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveChunk {
    /// Encoded records of one shard, ascending. Those that a repair has given up are missing.
    pub records: Vec<(Sequence, Bytes)>,
    /// All that its writer knows.
    pub losses: Vec<RecordedLoss>,
}

impl StoredFormat for ArchiveChunk {
    const KIND: [u8; 4] = *b"CHNK";
    const VERSION: u16 = 5;

    fn decode_v4(payload: &[u8]) -> Result<Self, FormatError> {
        Ok(Self { records: decode_extensible(payload)?, losses: Vec::new() })
    }
}

/// How far the archive has one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardProgress {
    /// Up to here, it has every acknowledged change.
    pub complete: ChunkEnd,
    /// The same without the packs that records name. `None` in format version 4, whose `complete` has only a time.
    pub chunks: Option<ChunkEnd>,
}

impl ShardProgress {
    pub fn merge(&mut self, other: Self) {
        self.complete = self.complete.max(other.complete);
        self.chunks = self.chunks.max(other.chunks);
    }
}

/// The progress of the shards that one node has had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveProgress(pub BTreeMap<ShardId, ShardProgress>);

impl ArchiveProgress {
    pub fn merge(&mut self, other: Self) {
        for (shard, progress) in other.0 {
            self.0.entry(shard).or_default().merge(progress);
        }
    }
}

impl StoredFormat for ArchiveProgress {
    const KIND: [u8; 4] = *b"PROG";
    const VERSION: u16 = 5;

    fn decode_v4(payload: &[u8]) -> Result<Self, FormatError> {
        let convert_time = |(shard, time_ms)| {
            let complete = ChunkEnd { sequence: Sequence::ZERO, time_ms };
            (shard, ShardProgress { complete, chunks: None })
        };
        let times: Vec<(ShardId, u64)> = decode_extensible(payload)?;
        Ok(Self(times.into_iter().map(convert_time).collect()))
    }
}

/// Who has written an `ArchiveProgress`, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportOrigin {
    pub writer: IncarnationId,
    pub unix_time_ms: u64,
}

/// What a recovery has found missing or damaged in one shard. Its target keeps it for a further attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardProblems {
    /// Whether any database of the shard may be absent, or at an earlier state.
    pub has_gap: bool,
    /// Those that are absent, at an earlier state or damaged.
    pub incomplete_databases: BTreeSet<DatabaseName>,
    /// Those that were created after the complete time, and whose packs had not been copied yet. That is no damage.
    pub pending_databases: BTreeSet<DatabaseName>,
    /// They name the objects. Other objects may have replaced those.
    pub causes: BTreeSet<String>,
}

impl ShardProblems {
    pub fn format_key(shard: ShardId) -> String {
        format!("recovery-problems/{shard}")
    }

    pub fn is_incomplete(&self) -> bool {
        self.has_gap || !self.incomplete_databases.is_empty()
    }
}

impl StoredFormat for ShardProblems {
    const KIND: [u8; 4] = *b"RCVP";
    const VERSION: u16 = 5;
}

/// Marks the target of a recovery until and after its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryMarker {
    pub timeline: Timeline,
    pub time_ms: Option<u64>,
    /// The archive's progress at the first attempt.
    pub complete_time_ms: Option<u64>,
}

impl RecoveryMarker {
    /// Among the node records, so that no node initializes the prefix. It is no incarnation's key.
    pub const KEY: &str = "nodes/recovery";
}

impl StoredFormat for RecoveryMarker {
    const KIND: [u8; 4] = *b"RCVR";
    const VERSION: u16 = 4;
}

fn parse_numbers<const COUNT: usize>(key: &str) -> Option<[u64; COUNT]> {
    let numbers = key.rsplit('/').next()?.split('-').map(|text| u64::from_str_radix(text, 16).ok());
    numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// The keys of a shard's bases sort by the versions of their manifests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BaseKey {
    pub version: u64,
    pub checkpoint: Sequence,
    /// No commit of the base is later.
    pub time_ms: u64,
}

impl BaseKey {
    pub fn format_prefix(shard: ShardId) -> String {
        format!("bases/{shard}/")
    }

    pub fn format_key(self, shard: ShardId) -> String {
        format!(
            "{}{:016x}-{:016x}-{:016x}",
            Self::format_prefix(shard),
            self.version,
            self.checkpoint.0,
            self.time_ms
        )
    }

    pub fn parse_key(key: &str) -> Option<Self> {
        parse_numbers(key).map(|[version, checkpoint, time_ms]| Self {
            version,
            checkpoint: Sequence(checkpoint),
            time_ms,
        })
    }
}

/// The keys of a shard's chunks sort by their last records. Those of different owners may overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkKey {
    /// The record before the first.
    pub previous: Sequence,
    pub last: Sequence,
}

impl ChunkKey {
    pub fn format_prefix(shard: ShardId) -> String {
        format!("records/{shard}/")
    }

    pub fn format_key(self, shard: ShardId) -> String {
        format!("{}{:016x}-{:016x}", Self::format_prefix(shard), self.last.0, self.previous.0)
    }

    pub fn parse_key(key: &str) -> Option<Self> {
        parse_numbers(key)
            .map(|[last, previous]| Self { previous: Sequence(previous), last: Sequence(last) })
    }

    /// Returns those of the sorted `chunks` that continue after `sequence` without a gap.
    pub fn select_contiguous(chunks: &[Self], mut sequence: Sequence) -> Vec<Self> {
        let mut selected = Vec::new();
        for chunk in chunks {
            if chunk.previous <= sequence && sequence < chunk.last {
                selected.push(*chunk);
                sequence = chunk.last;
            }
        }
        selected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_chunks<const COUNT: usize>(ranges: [(u64, u64); COUNT]) -> [ChunkKey; COUNT] {
        ranges
            .map(|(previous, last)| ChunkKey { previous: Sequence(previous), last: Sequence(last) })
    }

    #[test]
    fn contiguous_chunks_may_overlap_and_end_at_a_gap() {
        let chunks = create_chunks([(0, 2), (2, 5), (7, 8), (4, 9), (10, 12)]);
        assert_eq!(
            ChunkKey::select_contiguous(&chunks, Sequence(3)),
            create_chunks([(2, 5), (4, 9)])
        );
    }

    #[test]
    fn keys_survive_formatting_and_refuse_other_names() {
        for number in [0, 1, 255, u64::MAX] {
            let base =
                BaseKey { version: number, checkpoint: Sequence(number / 2), time_ms: number / 3 };
            assert_eq!(BaseKey::parse_key(&base.format_key(ShardId(7))), Some(base));
            let [chunk] = create_chunks([(number / 2, number)]);
            assert_eq!(ChunkKey::parse_key(&chunk.format_key(ShardId(7))), Some(chunk));
            assert_eq!(ChunkKey::parse_key(&base.format_key(ShardId(7))), None);
        }
        assert_eq!(BaseKey::parse_key("bases/7/1-2-x"), None);
    }
}

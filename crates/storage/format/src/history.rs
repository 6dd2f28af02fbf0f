//! The objects from which an earlier state of a database is rebuilt. `journal/history.md` has the reasons.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{
    decode_optional_field, decode_payload_with_fields, encode_optional_field, encode_payload_after,
};
use crate::{
    BlobRef, Catalog, DatabaseEntry, DatabaseId, DatabaseMetadata, DatabaseName, FormatError,
    IncarnationId, LostRecords, PackId, SegmentRef, Sequence, ShardId, StoredFormat, TimeReversals,
};

/// Each level of a `HistoryIndex` has fewer than two to this power references.
const LEVEL_BITS: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryRef<T> {
    /// Counted from 1, without gaps.
    pub number: u64,
    /// A Unix time that is not before anything in the object, nor before that of the previous reference.
    pub end_time_ms: u64,
    pub target: T,
}

/// A skip list of immutable objects, each of which has the index that preceded it. So the size of an index, and the
/// reads of a search, grow with the logarithm of their number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryIndex<T>(Vec<HistoryRef<T>>);

impl<T> Default for HistoryIndex<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Copy> HistoryIndex<T> {
    /// Ascending. The objects between two references are reached through the later one.
    pub fn get_references(&self) -> &[HistoryRef<T>] {
        &self.0
    }

    /// Returns 0 if the index is empty.
    pub fn get_end_time_ms(&self) -> u64 {
        self.0.last().map_or(0, |last| last.end_time_ms)
    }

    /// Adds an object that has this index, and returns its reference.
    pub fn push_reference(&mut self, end_time_ms: u64, target: T) -> HistoryRef<T> {
        let number = self.0.last().map_or(0, |last| last.number).saturating_add(1);
        let end_time_ms = end_time_ms.max(self.get_end_time_ms());
        let get_level = |number: u64| number.trailing_zeros() / LEVEL_BITS;
        while self.0.pop_if(|last| get_level(last.number) < get_level(number)).is_some() {}
        let reference = HistoryRef { number, end_time_ms, target };
        self.0.push(reference);
        reference
    }
}

/// An object of a `HistoryIndex`.
pub trait HistoryObject: StoredFormat {
    type Target: Copy;

    fn get_previous_index(&self) -> &HistoryIndex<Self::Target>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepLocation {
    /// The step follows the layers of its snapshot, which saves a write.
    pub pack: PackId,
    pub offset: u32,
    pub length: u32,
    pub last_sequence: Sequence,
}

/// What a manifest has of its shard's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardHistory {
    /// No earlier state can be rebuilt, so a step that ends by this time has expired. It is 0 in a manifest from
    /// before histories, and in the first one of a shard.
    pub start_time_ms: u64,
    /// Of the last step that got the results of a sweep, or else of the first step.
    pub sweep_time_ms: u64,
    pub steps: HistoryIndex<StepLocation>,
    /// The steps that have `deletions`, ascending.
    pub deletion_steps: Vec<HistoryRef<StepLocation>>,
    /// Those after the last of `deletion_steps`, ascending.
    pub deletions: Vec<DeletionEvent>,
    /// In a tagged field of its own.
    #[serde(skip)]
    pub time_reversals: TimeReversals,
}

impl ShardHistory {
    pub fn has_unexpired_step(&self) -> bool {
        self.steps.get_end_time_ms() > self.start_time_ms
    }
}

/// The part of its id that an undeleted database shares with the deleted one. Tokens and earlier states belong to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lineage(u128);

impl DatabaseId {
    pub fn get_lineage(self) -> Lineage {
        Lineage(self.0 >> u32::BITS)
    }

    /// Returns the next id of the lineage. No receipt, cache entry or request of `self` applies to it.
    pub fn get_successor(self) -> Self {
        Self(self.get_lineage().0 << u32::BITS | u128::from((self.0 as u32).wrapping_add(1)))
    }
}

/// The deletion of a database, or its reversal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionEvent {
    pub name: DatabaseName,
    pub sequence: Sequence,
    pub unix_time_ms: u64,
    pub is_reversal: bool,
    pub metadata: DatabaseMetadata,
    pub transaction_id: u64,
    pub page_size: u32,
    pub page_count: u32,
}

/// The state of a shard at one checkpoint, and where its records up to the next one are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStep {
    pub previous: HistoryIndex<StepLocation>,
    pub checkpoint: Sequence,
    pub databases: Vec<DatabaseEntry>,
    /// Without `live_bytes`.
    pub catalog: Catalog,
    /// Each incarnation with records after `checkpoint`, and its last one, from oldest to newest.
    pub logs: Vec<(IncarnationId, Sequence)>,
    pub lost: LostRecords,
    /// Sorted. All that the step needs, and those that a sweep has found. Those that the next step lacks, and its own, are
    /// deleted when this one expires.
    pub packs: Vec<PackId>,
    pub deletions: Vec<DeletionEvent>,
    /// In a tagged field. No change of a database's content in the step has an earlier Unix time.
    #[serde(skip)]
    pub start_time_ms: u64,
}

const START_TIME_TAG: u32 = 1;

impl StoredFormat for HistoryStep {
    const KIND: [u8; 4] = *b"STEP";
    const VERSION: u16 = 4;

    fn decode_v4(payload: &[u8]) -> Result<Self, FormatError> {
        let (step, [field]) = decode_payload_with_fields(payload, [START_TIME_TAG])?;
        Ok(Self { start_time_ms: decode_optional_field(field)?, ..step })
    }

    fn encode(&self) -> Bytes {
        encode_payload_after(
            &[],
            self,
            [encode_optional_field(START_TIME_TAG, &self.start_time_ms)],
        )
    }
}

impl HistoryObject for HistoryStep {
    type Target = StepLocation;

    fn get_previous_index(&self) -> &HistoryIndex<StepLocation> {
        &self.previous
    }
}

/// The segment lists of one incarnation, by their ids. Each swap adds a random id, so no two bodies are equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHistory(pub HistoryIndex<u64>);

impl StoredFormat for LogHistory {
    const KIND: [u8; 4] = *b"LOGH";
    const VERSION: u16 = 4;
}

/// The segments that have left a node record together, because snapshots have their records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentList {
    pub previous: HistoryIndex<u64>,
    pub segments: Vec<SegmentRef>,
    /// Those of `segments`, and those that no record names.
    pub blobs: Vec<BlobRef>,
    /// The last record of each shard in this list or an earlier one.
    pub last_sequences: BTreeMap<ShardId, Sequence>,
}

impl StoredFormat for SegmentList {
    const KIND: [u8; 4] = *b"SEGL";
    const VERSION: u16 = 4;
}

impl HistoryObject for SegmentList {
    type Target = u64;

    fn get_previous_index(&self) -> &HistoryIndex<u64> {
        &self.previous
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_5000_objects_is_reached_in_four_reads_from_at_most_48_references() {
        let (mut index, mut previous_indexes) = (HistoryIndex::default(), Vec::new());
        for time_ms in 0..5000 {
            previous_indexes.push(index.clone());
            index.push_reference(time_ms, ());
            assert!(index.get_references().len() <= 48);
        }
        for number in 1..=5000 {
            let find_reference = |index: &HistoryIndex<()>| {
                index.0.iter().map(|reference| reference.number).find(|found| *found >= number)
            };
            let path = std::iter::successors(find_reference(&index), |found| {
                find_reference(&previous_indexes[*found as usize - 1])
            });
            let path: Vec<_> = path.collect();
            assert!(path.len() <= 4 && path.last() == Some(&number), "{number}: {path:?}");
        }
    }

    #[test]
    fn end_times_never_decrease() {
        let mut index = HistoryIndex::default();
        assert_eq!(
            [5, 3, 9].map(|time_ms| index.push_reference(time_ms, ()).end_time_ms),
            [5, 5, 9]
        );
    }
}

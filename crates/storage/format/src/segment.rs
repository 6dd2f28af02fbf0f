//! A segment: an index, followed by one section of log entries for each shard.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::create_corruption_error;
use crate::{FormatError, IncarnationId, LogEntry, Sequence, ShardId, StoredFormat};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentRef {
    #[serde(with = "postcard::fixint::le")]
    pub id: u64,
    pub index_length: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentIndex(Vec<IndexEntry>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct IndexEntry {
    shard: ShardId,
    last_sequence: Sequence,
    length: u32,
}

impl StoredFormat for SegmentIndex {
    const KIND: [u8; 4] = *b"SEGM";
}

/// Consecutive entries of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section(pub Vec<LogEntry>);

impl StoredFormat for Section {
    const KIND: [u8; 4] = *b"SECT";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SectionRef {
    pub incarnation: IncarnationId,
    #[serde(with = "postcard::fixint::le")]
    pub segment_id: u64,
    pub offset: u32,
    pub length: u32,
    pub last_sequence: Sequence,
}

impl SectionRef {
    pub fn get_range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }
}

impl SegmentIndex {
    /// Replaces a damaged index. `bytes` are the rest of its segment, which must be intact.
    pub fn rebuild(mut bytes: &[u8]) -> Result<Self, FormatError> {
        let mut index = Vec::new();
        while index.is_empty() || !bytes.is_empty() {
            let (Section(entries), length) = Section::decode_prefix(bytes)?;
            let last =
                entries.last().ok_or_else(|| create_corruption_error("a section is empty"))?;
            index.push(IndexEntry {
                shard: last.shard,
                last_sequence: last.sequence,
                length: length as u32,
            });
            bytes = &bytes[length..];
        }
        Ok(Self(index))
    }

    pub fn locate_sections(
        self,
        incarnation: IncarnationId,
        segment: SegmentRef,
    ) -> impl Iterator<Item = (ShardId, SectionRef)> {
        let mut next_offset = segment.index_length;
        self.0.into_iter().map(move |IndexEntry { shard, last_sequence, length }| {
            let offset = next_offset;
            next_offset = offset.saturating_add(length);
            (
                shard,
                SectionRef { incarnation, segment_id: segment.id, offset, length, last_sequence },
            )
        })
    }
}

/// Sorts `entries`, given in log order, by shard, and encodes them as segments of about
/// `segment_bytes`. Returns each segment's bytes and index length.
pub fn encode_segments(
    mut entries: Vec<LogEntry>,
    segment_bytes: usize,
) -> impl Iterator<Item = (Bytes, u32)> {
    entries.sort_by_key(|entry| entry.shard);
    let mut entries = entries.into_iter().peekable();
    std::iter::from_fn(move || {
        entries.peek()?;
        let (mut index, mut sections, mut size) = (Vec::new(), Vec::new(), 0);
        while let Some(shard) = entries.peek().filter(|_| size < segment_bytes).map(|e| e.shard) {
            let (mut section, mut last_sequence) = (Vec::new(), Sequence::ZERO);
            while let Some(entry) = entries.next_if(|e| e.shard == shard && size < segment_bytes) {
                size += entry.get_size();
                last_sequence = entry.sequence;
                section.push(entry);
            }
            let bytes = Section(section).encode();
            index.push(IndexEntry { shard, last_sequence, length: bytes.len() as u32 });
            sections.push(bytes);
        }
        let index = SegmentIndex(index).encode();
        let index_length = index.len() as u32;
        sections.insert(0, index);
        Some((sections.concat().into(), index_length))
    })
}

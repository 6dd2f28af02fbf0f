//! The objects of an incarnation's log.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{
    CHECKSUM_LENGTH, create_corruption_error, decode_envelope, encode_envelope_after,
    get_serialized_size, has_kind,
};
use crate::hash::hash_bytes;
use crate::{FormatError, IncarnationId, Lsn, Sequence, ShardId, Slot, StoredFormat};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub shard: ShardId,
    pub sequence: Sequence,
    pub payload: Payload,
}

/// An encoded `Record`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    Inline(Bytes),
    Blob(BlobRef),
    /// The record was only in slots from `slot` on that were damaged or missing when its log was sealed.
    Lost {
        incarnation: IncarnationId,
        slot: Slot,
        lsn: Lsn,
    },
}

impl LogEntry {
    /// Returns an upper bound of the entry's encoded size.
    pub fn get_size(&self) -> usize {
        48 + match &self.payload {
            Payload::Inline(bytes) => bytes.len(),
            Payload::Blob(_) | Payload::Lost { .. } => 0,
        }
    }
}

/// A large record, which is the concatenation of its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobRef {
    pub incarnation: IncarnationId,
    pub id: u64,
    pub part_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobPart(pub Bytes);

impl StoredFormat for BlobPart {
    const KIND: [u8; 4] = *b"BLOB";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotContent {
    /// Written by the log's owner. Never empty, so always longer than a seal.
    Batch(Vec<(Lsn, LogEntry)>),
    /// Written by a successor, to keep the owner out of the slot.
    Seal,
}

impl StoredFormat for SlotContent {
    const KIND: [u8; 4] = *b"SLOT";

    /// Skips a `BatchSummary`, even a damaged one.
    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        let offset = match BatchSummary::decode_prefix(bytes) {
            Ok((_, length)) => Some(length),
            Err(_) => (0..bytes.len()).find(|&offset| has_kind::<Self>(&bytes[offset..])),
        };
        decode_envelope(&bytes[offset.unwrap_or_default()..])
    }
}

/// Precedes a batch in its slot, with a checksum of its own. It tells which shards need the entries of
/// this batch or of the previous one, if either is damaged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchSummary {
    pub durable_lsn: Lsn,
    /// The highest LSN in this or any earlier slot.
    pub last_lsn: Lsn,
    /// Of consecutive entries up to `last_lsn`.
    pub entries: Vec<(ShardId, Sequence)>,
}

impl StoredFormat for BatchSummary {
    const KIND: [u8; 4] = *b"SUMM";
}

impl BatchSummary {
    /// Returns `None` for a seal, and for a batch of format version 1.
    pub fn decode_from_slot(bytes: &[u8]) -> Result<Option<Self>, FormatError> {
        let decode_summary = || Self::decode_prefix(bytes).map(|(summary, _)| summary);
        (!has_kind::<SlotContent>(bytes)).then(decode_summary).transpose()
    }

    /// Returns the bytes of `slot`, with the entries sorted by shard, and the part that each LSN is in.
    pub fn encode_batch(
        &self,
        slot: Slot,
        mut batch: Vec<(Lsn, LogEntry)>,
    ) -> (Bytes, Vec<(Lsn, BatchPart)>) {
        batch.sort_by_key(|(_, entry)| entry.shard);
        let content = SlotContent::Batch(batch);
        let bytes = encode_envelope_after(&self.encode(), &content);
        let SlotContent::Batch(batch) = content else { unreachable!("it was built as a batch") };
        let parts = BatchPart::locate_entries(slot, &bytes, &batch);
        (bytes, parts)
    }

    pub fn find_entry(&self, lsn: Lsn) -> Option<(ShardId, Sequence)> {
        self.entries.iter().nth_back(self.last_lsn.get_offset_from(lsn)? as usize).copied()
    }
}

/// The entries of one shard in one batch, which a ranged read fetches without the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchPart {
    pub slot: Slot,
    offset: u32,
    length: u32,
    #[serde(with = "postcard::fixint::le")]
    hash: u64,
}

impl BatchPart {
    /// Returns the part that each entry of `batch` is in, in its order. `bytes` are those of `slot`.
    pub fn locate_entries(slot: Slot, bytes: &[u8], batch: &[(Lsn, LogEntry)]) -> Vec<(Lsn, Self)> {
        let (mut parts, mut end) =
            (Vec::with_capacity(batch.len()), bytes.len().saturating_sub(CHECKSUM_LENGTH));
        for entries in batch.chunk_by(|left, right| left.1.shard == right.1.shard).rev() {
            let length: usize = entries.iter().map(get_serialized_size).sum();
            let (offset, hash) = (end - length, hash_bytes(&bytes[end - length..end]));
            let part = Self { slot, offset: offset as u32, length: length as u32, hash };
            parts.extend(entries.iter().rev().map(|(lsn, _)| (*lsn, part)));
            end = offset;
        }
        parts.reverse();
        parts
    }

    pub fn get_range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }

    pub fn decode_entries(&self, mut bytes: &[u8]) -> Result<Vec<LogEntry>, FormatError> {
        if hash_bytes(bytes) != self.hash {
            return Err(create_corruption_error("the hash of a part of the batch does not match"));
        }
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            let ((_, entry), remainder): ((Lsn, _), _) =
                postcard::take_from_bytes(bytes).map_err(create_corruption_error)?;
            entries.push(entry);
            bytes = remainder;
        }
        Ok(entries)
    }
}

//! The objects of an incarnation's log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{decode_envelope, encode_envelope_after, has_kind};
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
    /// The record was only in `slot`, which was damaged or missing when its log was sealed.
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
    /// Returns the bytes of a slot.
    pub fn encode_batch(&self, batch: Vec<(Lsn, LogEntry)>) -> Bytes {
        encode_envelope_after(&self.encode(), &SlotContent::Batch(batch))
    }

    pub fn find_entry(&self, lsn: Lsn) -> Option<(ShardId, Sequence)> {
        self.entries.iter().nth_back(self.last_lsn.checked_sub(lsn)? as usize).copied()
    }
}

//! The objects of an incarnation's log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{IncarnationId, Lsn, Sequence, ShardId, StoredFormat};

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
}

impl LogEntry {
    /// Returns an upper bound of the entry's encoded size.
    pub fn get_size(&self) -> usize {
        48 + match &self.payload {
            Payload::Inline(bytes) => bytes.len(),
            Payload::Blob(_) => 0,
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
}

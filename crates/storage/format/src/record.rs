//! One change to one database.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::compression::compress_block;
use crate::envelope::{
    FormatError, create_corruption_error, decode_optional_field, decode_payload_with_fields,
    serialize_after,
};
use crate::validation::decode_page_size;
use crate::{
    ContinuedTotals, DatabaseId, DatabaseName, DatabaseSettings, IncarnationId, LayerRef, PackId,
    PageDiff, Sequence, Usage, decode_extensible, v1,
};

/// LZ4 cannot expand its input by more than this factor.
const MAX_EXPANSION: usize = 256;
/// Set in the length prefix of a record, except in format version 1.
const VERSION_2_FLAG: u32 = 1 << 31;
/// The index of `Change::Usage`.
const USAGE_VARIANT: u32 = 7;
const CONTINUED_TOTALS_TAG: u32 = 2;
const COPY_MARK_TAG: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub name: DatabaseName,
    pub database_id: DatabaseId,
    pub unix_time_ms: u64,
    pub change: Change,
    pub receipt: Option<Receipt>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// An import has `layers`; a new database has no pages.
    Create {
        settings: DatabaseSettings,
        #[serde(deserialize_with = "decode_page_size")]
        page_size: u32,
        page_count: u32,
        layers: Vec<LayerRef>,
    },
    Configure {
        settings: DatabaseSettings,
    },
    Delete,
    Commit {
        transaction_id: u64,
        page_count: u32,
        diffs: Vec<PageDiff>,
    },
    /// The request changed nothing, and the record holds only its receipt.
    Unchanged,
    /// A commit whose pages are in layers already. `layers` has the whole database, in the order of a manifest.
    Replace {
        transaction_id: u64,
        page_count: u32,
        layers: Vec<LayerRef>,
        pack_sizes: Vec<(PackId, u32)>,
    },
    /// Creates a database from a deleted one of its lineage, whose creation time it keeps.
    Undelete {
        settings: DatabaseSettings,
        created_at_ms: u64,
        #[serde(deserialize_with = "decode_page_size")]
        page_size: u32,
        page_count: u32,
        layers: Vec<LayerRef>,
        /// A tagged field of the record, which version 4 lacks.
        #[serde(skip)]
        totals: ContinuedTotals,
    },
    /// Totals instead of increments, so that a lost record costs nothing once a later one is applied.
    Usage {
        totals: Usage,
    },
    /// Sets `DatabaseMetadata::sync_generation`.
    Sync {
        generation: u32,
    },
    /// It is stored as `Unchanged` with an optional field.
    #[serde(skip)]
    Copied(CopyMark),
}

/// Follows a durable fork of its database, or a restore of another database from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyMark {
    pub target: DatabaseName,
    /// The shard of `target` has the copy from this record on.
    pub target_sequence: Sequence,
    /// The last one of the source before the mark.
    pub transaction_id: u64,
}

impl Change {
    /// Returns whether the time of its record is that of a state of its database.
    pub fn is_timed(&self) -> bool {
        matches!(
            self,
            Self::Create { .. }
                | Self::Delete
                | Self::Commit { .. }
                | Self::Replace { .. }
                | Self::Undelete { .. }
        )
    }

    pub fn get_layers(&self) -> &[LayerRef] {
        match self {
            Self::Create { layers, .. }
            | Self::Replace { layers, .. }
            | Self::Undelete { layers, .. } => layers,
            _ => &[],
        }
    }
}

/// The response to the request that made a change, which a repetition of that request gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub key: ReceiptKey,
    /// The hash of the request body, which exposes the reuse of a client's key.
    pub request_hash: u64,
    pub unix_time_ms: u64,
    pub response: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ReceiptKey {
    /// A request that the node `sender` forwarded.
    Forwarded { sender: IncarnationId, request_id: u64 },
    /// A request with an `Idempotency-Key` header.
    Client { database_id: DatabaseId, key: String },
}

/// A record has no envelope of its own: the batch, section or blob part that contains it has one.
impl Record {
    pub fn encode(&self) -> Bytes {
        match &self.change {
            Change::Copied(mark) => {
                let record = Self { change: Change::Unchanged, ..self.clone() };
                encode_compressed(&(record, COPY_MARK_TAG, serialize_after(&[], mark)))
            }
            Change::Undelete { totals, .. } => {
                encode_compressed(&(self, CONTINUED_TOTALS_TAG, serialize_after(&[], totals)))
            }
            _ => encode_compressed(self),
        }
    }

    /// Returns the database that a replay of the record needs, which is none for `Change::Usage`. It decodes only the
    /// first fields, which are the same in every version.
    pub fn decode_required_name(bytes: &[u8]) -> Result<Option<DatabaseName>, FormatError> {
        let ((name, _, _, variant), _): ((DatabaseName, DatabaseId, u64, u32), _) =
            postcard::take_from_bytes(&decompress_value(bytes)?.1)
                .map_err(create_corruption_error)?;
        Ok((variant != USAGE_VARIANT).then_some(name))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        match decompress_value(bytes)? {
            (false, serialized) => decode_extensible::<v1::Record>(&serialized).map(Self::from),
            (true, serialized) => {
                let tags = [CONTINUED_TOTALS_TAG, COPY_MARK_TAG];
                let (mut record, fields): (Self, _) =
                    decode_payload_with_fields(&serialized, tags)?;
                match (&mut record.change, fields) {
                    (Change::Undelete { totals, .. }, [field, ..]) => {
                        *totals = decode_optional_field(field)?;
                    }
                    (change @ Change::Unchanged, [_, Some(field)]) => {
                        *change = Change::Copied(decode_extensible(field)?);
                    }
                    _ => {}
                }
                Ok(record)
            }
        }
    }
}

pub(crate) fn encode_compressed(value: &impl Serialize) -> Bytes {
    let serialized = serialize_after(&[], value);
    let prefix = (serialized.len() as u32 | VERSION_2_FLAG).to_le_bytes();
    compress_block(&prefix, &serialized, Bytes::copy_from_slice)
}

/// Returns whether `bytes` has `VERSION_2_FLAG`, and the serialized value.
pub(crate) fn decompress_value(bytes: &[u8]) -> Result<(bool, Vec<u8>), FormatError> {
    let create_error = || create_corruption_error("the length of a compressed value is invalid");
    let (prefix, compressed) = bytes.split_first_chunk().ok_or_else(create_error)?;
    let prefix = u32::from_le_bytes(*prefix);
    let length = (prefix & !VERSION_2_FLAG) as usize;
    if length > compressed.len() * MAX_EXPANSION {
        return Err(create_error());
    }
    let mut serialized = vec![0; length];
    let length = lz4_flex::block::decompress_into(compressed, &mut serialized)
        .map_err(create_corruption_error)?;
    serialized.truncate(length);
    Ok((prefix & VERSION_2_FLAG != 0, serialized))
}

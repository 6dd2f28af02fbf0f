//! The buckets that hold slots and blobs in place of the main bucket.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::{
    decode_optional_field, decode_payload_with_fields, encode_optional_field, encode_payload_after,
};
use crate::{FormatError, LogBucketId, StoredFormat, decode_extensible};

/// The `identity` object of a log bucket. It is written once, so a bucket without it has lost objects.
impl StoredFormat for LogBucketId {
    const KIND: [u8; 4] = *b"IDEN";
    const VERSION: u16 = 4;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBucketEntry {
    pub id: LogBucketId,
    /// As the node that added the bucket was given it. A process that is given no URL for the bucket uses this one.
    pub url: String,
}

impl LogBucketEntry {
    /// Returns the URL without its parameters.
    pub fn get_name(&self) -> String {
        self.url.split('?').next().unwrap_or_default().to_owned()
    }
}

/// The `log-buckets` object of the main bucket. A cluster that never had a log bucket lacks it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogBucketRegistry {
    pub version: u64,
    /// The buckets that a starting node must name. None means the main bucket.
    pub current: Vec<LogBucketEntry>,
    /// Earlier buckets, which the records of earlier incarnations may still name.
    pub retired: Vec<LogBucketEntry>,
    /// The retired buckets whose objects the operator has given up. No read waits for them.
    pub abandoned_ids: Vec<LogBucketId>,
    /// The retired buckets that may belong to another main bucket. Nothing is deleted in them.
    pub read_only_ids: Vec<LogBucketId>,
    /// The Unix time at which a node last changed `current`.
    pub change_time_ms: u64,
}

impl StoredFormat for LogBucketRegistry {
    const KIND: [u8; 4] = *b"LOGB";
    const VERSION: u16 = 5;

    fn decode_v4(payload: &[u8]) -> Result<Self, FormatError> {
        let (version, current, retired, abandoned_ids) = decode_extensible(payload)?;
        Ok(Self { version, current, retired, abandoned_ids, ..Self::default() })
    }
}

/// The `generation` object. Running nodes advance it in the main bucket, and then record it where no copy of that
/// bucket reaches: in the log buckets, or else in the key of a marker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub number: u64,
    /// Random, so that two main buckets never have the same value after a copy.
    pub nonce: u64,
    /// The name of the main bucket. It may be empty without `log_buckets`.
    pub main_name: String,
    /// Where its writer records it. None means a marker.
    pub log_buckets: Vec<LogBucketId>,
    /// The `OriginTime::copy_time` of the main bucket, in a tagged field. It is 0 without `log_buckets`.
    #[serde(skip)]
    pub copy_time: u64,
}

const COPY_TIME_TAG: u32 = 1;

impl StoredFormat for Generation {
    const KIND: [u8; 4] = *b"GENR";
    const VERSION: u16 = 5;

    fn decode_v5(payload: &[u8]) -> Result<Self, FormatError> {
        let (generation, [field]) = decode_payload_with_fields(payload, [COPY_TIME_TAG])?;
        Ok(Self { copy_time: decode_optional_field(field)?, ..generation })
    }

    fn encode(&self) -> Bytes {
        encode_payload_after(&[], self, [encode_optional_field(COPY_TIME_TAG, &self.copy_time)])
    }
}

//! The buckets that hold slots and blobs in place of the main bucket.

use serde::{Deserialize, Serialize};

use crate::{LogBucketId, StoredFormat};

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
}

impl StoredFormat for LogBucketRegistry {
    const KIND: [u8; 4] = *b"LOGB";
    const VERSION: u16 = 4;
}

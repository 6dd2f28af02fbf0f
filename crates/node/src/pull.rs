//! The requests with which a client's replica gets its pages, and their results.

use bytes::Bytes;
pub use flotilla_shard::{FramePosition, ReplicaPosition, Revision};
use serde::{Deserialize, Serialize};

use crate::{Operation, TransferId};

/// The clients of both protocols assume it.
pub const REPLICA_PAGE_SIZE: u32 = 4096;
/// A page entry is a big-endian page number and that page. A database without pages has one entry, of zeros.
pub const PAGE_ENTRY_BYTES: usize = size_of::<u32>() + REPLICA_PAGE_SIZE as usize;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum PullOperation {
    /// Replies with the `Generation` of a later export.
    OpenGeneration,
    /// Replies with all entries, or with `NeedsTransfer`. It waits up to `max_wait_ms` for a change.
    Begin { position: ReplicaPosition, max_wait_ms: u32 },
    /// Follows `NeedsTransfer`, and does not count as another request.
    BeginTransfer(ReplicaPosition),
    /// Replies with a `Body` of the next entries, which are at most `REGION_BYTES` of pages.
    ReadEntries { transfer: TransferId, start_index: u32 },
}

impl From<PullOperation> for Operation {
    fn from(operation: PullOperation) -> Self {
        Self::Pull(operation)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PullReply {
    /// The replica has all frames of its generation, and continues if this one is higher.
    Generation(u32),
    /// The replica has got its frames in the previous request. It shows no state of the database.
    EndOfPull {
        generation: u32,
    },
    NeedsTransfer,
    Entries(PullSummary, Bytes),
    Transfer(PullSummary, TransferId),
}

/// The durable state to which one transaction of `entry_count` pages brings a replica.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PullSummary {
    pub revision: Revision,
    pub page_count: u32,
    pub entry_count: u32,
    /// Whether an uncommitted frame must follow, by which the owner recognizes the pull's next request.
    pub has_trailer: bool,
}

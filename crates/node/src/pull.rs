//! The requests with which a client's replica gets its pages, and their results.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_budget::{BufferPool, get_memory_plan};
use flotilla_format::REGION_BYTES;
use flotilla_runtime::{MemoryPressure, get_memory_pressure};
pub use flotilla_shard::{FramePosition, ReplicaPosition, Revision};
use serde::{Deserialize, Serialize};

use crate::{Operation, TransferId};

/// The clients of both protocols assume it.
pub const REPLICA_PAGE_SIZE: u32 = 4096;
/// A page entry is a big-endian page number and that page. A database without pages has one entry, of zeros.
pub const PAGE_ENTRY_BYTES: usize = size_of::<u32>() + REPLICA_PAGE_SIZE as usize;

/// For the default memory.
const MAX_REGION_BUFFER_BYTES: usize = 128 << 20;

/// The shared memory for whole regions of large pulls. A pull that gets none continues in steps of 1 MiB, so none waits.
pub struct RegionBuffers(Arc<BufferPool<()>>);

impl Default for RegionBuffers {
    fn default() -> Self {
        Self(BufferPool::new(0))
    }
}

impl RegionBuffers {
    pub fn try_reserve(&self, region_count: usize) -> Option<impl Send + use<>> {
        self.try_reserve_bytes(region_count * REGION_BYTES as usize)
    }

    pub(crate) fn try_reserve_bytes(&self, size_bytes: usize) -> Option<impl Send + use<>> {
        let max_bytes = get_memory_plan().scale_limit(MAX_REGION_BUFFER_BYTES);
        let limit = (get_memory_pressure() == MemoryPressure::Normal).then_some(max_bytes);
        self.0.try_reserve(&(), size_bytes, |_| limit)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum PullOperation {
    /// Replies with the `Generation` of a later export.
    OpenGeneration,
    /// Replies with all entries, or with `NeedsTransfer`. It waits up to `max_wait_ms` for a change.
    Begin { position: ReplicaPosition, max_wait_ms: u32 },
    /// Follows `NeedsTransfer`, and does not count as another request.
    BeginTransfer(ReplicaPosition),
    /// Replies with a `Body` of the next entries, which are at most 1 MiB of pages, or `REGION_BYTES` if the
    /// sender `has_region_buffer`.
    ReadEntries { transfer: TransferId, start_index: u32, has_region_buffer: bool },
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

//! The priority of a store request on the node's link.

use flotilla_runtime::Pool;

/// In order of priority. `Control` and `Log` requests are sent at once; the other classes share the
/// capacity that remains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    /// Small objects on which ownership depends: heartbeats, node records, a hand-over's manifest.
    Control,
    /// Log slots and read confirmations.
    Log,
    /// Transfers that a client waits for: blobs, imports, page fetches, seals and claims.
    Awaited,
    /// Segments, snapshots and the collection of garbage.
    Checkpoint,
    /// Copies to history or to another bucket.
    Archive,
    /// Prefetches.
    Speculation,
}

impl TrafficClass {
    /// Returns the pool on which requests of this class run.
    pub fn get_pool(self) -> Pool {
        if self <= Self::Log { Pool::Log } else { Pool::Background }
    }
}

/// What the node has measured of its link to the store.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkStatus {
    /// The upload rate in bytes per second that the link delivered when it last had a queue. `None` if
    /// no limit is known.
    pub upload_capacity: Option<u64>,
    /// The recent upload rate of all classes, in bytes per second.
    pub upload_rate: u64,
    /// Whether the link is too slow for the node's load: log uploads queue, or checkpoints fall behind.
    pub is_saturated: bool,
}

//! The priority of a store request on the node's link.

use std::time::Duration;

use flotilla_runtime::Pool;

/// In order of priority. `Control` and `Log` requests are sent at once; the other classes share the
/// capacity that remains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    /// Small objects on which ownership depends: heartbeats, node records, a hand-over's manifest.
    Control,
    /// Log slots and read confirmations.
    Log,
    /// Transfers that a client waits for: blobs, imports, page fetches, segments, seals and claims.
    Awaited,
    /// Snapshots and the collection of garbage.
    Checkpoint,
    /// Copies to history or to another bucket.
    Archive,
    /// Prefetches.
    Speculation,
}

impl TrafficClass {
    pub(crate) const ALL: [Self; 6] = [
        Self::Control,
        Self::Log,
        Self::Awaited,
        Self::Checkpoint,
        Self::Archive,
        Self::Speculation,
    ];

    pub(crate) fn get_name(self) -> &'static str {
        ["control", "log", "awaited", "checkpoint", "archive", "speculation"][self as usize]
    }

    /// Returns the share of the link that a transfer gets while others wait too. None gets nothing, because
    /// a client can come to wait for any of them.
    pub(crate) fn get_weight(self) -> u64 {
        match self {
            Self::Control | Self::Log | Self::Awaited => 8,
            Self::Checkpoint => 4,
            Self::Archive | Self::Speculation => 1,
        }
    }

    /// Returns the pool on which requests of this class run.
    pub fn get_pool(self) -> Pool {
        if self <= Self::Log { Pool::Log } else { Pool::Background }
    }
}

/// What the node has measured of its link to the store.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkStatus {
    /// The upload rate in bytes per second at which two or more probes have met a queue. `None` if
    /// no limit is known.
    pub upload_capacity: Option<u64>,
    /// The upload rate of all classes over about 5 s, in bytes per second.
    pub upload_rate: u64,
    /// Whether the link is too slow for the node's load: log uploads queue, or checkpoints fall behind.
    pub is_saturated: bool,
}

/// What the log needs to know of the link to time its uploads.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogConditions {
    /// The 90th percentile of log uploads and heartbeats. Reads are no measure, since they are faster.
    pub typical_latency: Duration,
    /// The median of the latest three.
    pub recent_latency: Duration,
    pub has_queue: bool,
    /// Whether there is capacity for repeats, which only reduce the tail latency.
    pub has_spare_capacity: bool,
}

//! The priority of a store request on the node's link.

use flotilla_runtime::Pool;

/// In order of priority.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    strum::EnumCount,
    strum::EnumIter,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "lowercase", const_into_str)]
pub enum TrafficClass {
    /// Small objects on which ownership depends: heartbeats, node records, a hand-over's manifest.
    Control,
    /// Log slots and read confirmations.
    Log,
    /// Seals and replays. Whole shards wait for them, so their uploads are not paced.
    Recovery,
    /// The last segments of another node's log. They have the pace of awaited uploads, but none of their queues.
    Seal,
    /// Transfers that a client waits for: blobs, imports and page fetches.
    Awaited,
    /// The blocks and records that a planned move fetches while the shard still serves, and the load of an active
    /// database from a fast store.
    Move,
    /// Late segments lengthen a takeover and stop all writes, so they do not queue behind snapshots.
    Segment,
    /// Snapshots and the collection of garbage.
    Checkpoint,
    /// Merges of layers. Their pace follows their debt, and no other download delays them.
    Compaction,
    /// Other prefetches.
    Deferrable,
}

impl TrafficClass {
    /// Returns the share of the link that a class gets while others wait too. None gets nothing, because
    /// a client can come to wait for any of them.
    pub(crate) fn get_weight(self) -> u64 {
        match self {
            Self::Control | Self::Log | Self::Recovery | Self::Seal | Self::Awaited => 32,
            Self::Move | Self::Segment => 8,
            Self::Checkpoint => 4,
            Self::Compaction | Self::Deferrable => 1,
        }
    }

    /// Returns whether its large downloads wait for others. Those of recoveries and of compaction have their own limits.
    pub(crate) fn has_download_window(self) -> bool {
        self > Self::Recovery && self != Self::Compaction
    }

    /// Returns the pool on which requests of this class run.
    pub fn get_pool(self) -> Pool {
        if self <= Self::Log { Pool::Log } else { Pool::Background }
    }
}

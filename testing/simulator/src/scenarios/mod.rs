//! What a run does. A seed varies the timing of every scenario, and some steps of the scripted ones.

mod balancing;
mod congestion;
mod fencing;
mod forwarding;
mod hazards;
mod idempotency;
mod random_faults;
mod script;

pub(crate) use script::require_success;

use crate::failure::Failure;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Random settings and random faults under load.
    RandomFaults,
    /// H1: a 10 MB commit beside small ones.
    LargeCommit,
    /// H2: later uploads overtake a stalled one.
    StalledUpload,
    /// H3: a paused owner wakes up after its log was collected.
    PausedOwner,
    /// H3: no snapshot completes before a takeover.
    StalledSnapshots,
    /// A log is sealed with uploads in flight in its whole slot window.
    FullSlotWindow,
    /// A segment is published while an upload's response is delayed.
    SegmentDuringStall,
    /// A sealer stalls while the owner continues.
    SlowSealer,
    /// Two takeovers, with a garbage collection between them.
    SnapshotAheadOfSegments,
    /// An isolated owner answers reads under its lease.
    ReadLease,
    /// The reply to a forwarded write is lost.
    LostReply,
    /// A database is deleted before a write with an `Idempotency-Key` is repeated.
    DeletionBeforeRepeat,
    /// Responses for `Idempotency-Key` reach their size limit, and then expire.
    KeyExpiry,
    /// A frozen node repeats a forwarded write on itself.
    FrozenSender,
    /// Each node drains and restarts under load.
    RollingRestart,
    /// The store is unreachable for 30 s.
    StoreOutage,
    /// One node owns all of a few busy databases.
    BusyDatabases,
    /// One database is too busy to move.
    DominantDatabase,
    /// The store is slow for all nodes, and then for one.
    SlowLink,
    /// One node is farther from the store than the others.
    DistantNode,
    /// A node joins while most shards are idle.
    JoiningNode,
    /// A node joins a cluster that has no databases.
    EmptyShards,
    /// A node's heartbeats are late while its log advances.
    LateHeartbeats,
    /// The same, seen by a watcher that is cut from its peers.
    IsolatedWatcher,
    /// A node answers late, and then stalls.
    OverloadedNode,
    /// A node's store requests queue, and then stall.
    SaturatedLink,
    /// Three nodes drain into one at once.
    ConcurrentDrains,
    /// A node drains into one that cannot fetch pages.
    SlowReceiver,
    /// The replies to a drain's first offers are lost.
    LostReservations,
    /// A node fails while one of its watchers seals another log.
    BusySealer,
}

impl Scenario {
    pub(crate) async fn run(self) -> Result<(), Failure> {
        match self {
            Self::RandomFaults => random_faults::run_random_faults().await,
            Self::LargeCommit => hazards::run_large_commit().await,
            Self::StalledUpload => hazards::run_stalled_upload().await,
            Self::PausedOwner => hazards::run_paused_owner().await,
            Self::StalledSnapshots => hazards::run_stalled_snapshots().await,
            Self::FullSlotWindow => fencing::run_full_slot_window().await,
            Self::SegmentDuringStall => fencing::run_segment_during_stall().await,
            Self::SlowSealer => fencing::run_slow_sealer().await,
            Self::SnapshotAheadOfSegments => fencing::run_snapshot_ahead_of_segments().await,
            Self::ReadLease => fencing::run_read_lease().await,
            Self::LostReply => forwarding::run_lost_reply().await,
            Self::DeletionBeforeRepeat => forwarding::run_deletion_before_repeat().await,
            Self::KeyExpiry => idempotency::run_key_expiry().await,
            Self::FrozenSender => forwarding::run_frozen_sender().await,
            Self::RollingRestart => forwarding::run_rolling_restart().await,
            Self::StoreOutage => forwarding::run_store_outage().await,
            Self::BusyDatabases => balancing::run_busy_databases().await,
            Self::DominantDatabase => balancing::run_dominant_database().await,
            Self::SlowLink => balancing::run_slow_link().await,
            Self::DistantNode => balancing::run_distant_node().await,
            Self::JoiningNode => balancing::run_joining_node().await,
            Self::EmptyShards => balancing::run_empty_shards().await,
            Self::LateHeartbeats => congestion::run_late_heartbeats().await,
            Self::IsolatedWatcher => congestion::run_isolated_watcher().await,
            Self::OverloadedNode => congestion::run_overloaded_node().await,
            Self::SaturatedLink => congestion::run_saturated_link().await,
            Self::ConcurrentDrains => congestion::run_concurrent_drains().await,
            Self::SlowReceiver => congestion::run_slow_receiver().await,
            Self::LostReservations => congestion::run_lost_reservations().await,
            Self::BusySealer => congestion::run_busy_sealer().await,
        }
    }
}

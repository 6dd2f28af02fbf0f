//! What a run does. A seed varies the timing of every scenario, and some steps of the scripted ones.

mod abandoned_buckets;
mod abandoned_work;
mod balancing;
mod blocked_jobs;
mod busy_successor;
mod capacity;
mod catalog;
mod compaction;
mod congestion;
mod copied_main_bucket;
mod copied_objects;
mod cursors;
mod damaged_objects;
mod degradation;
mod failure_rule;
mod fault_matrix;
mod fencing;
mod forwarding;
mod hand_over;
mod hazards;
mod history;
mod hot_database;
mod idempotency;
mod idle_databases;
mod impairments;
mod large_transactions;
mod limited_links;
mod log_bucket_reads;
mod main_outage;
mod named_damage;
mod operator_steps;
mod page_fetches;
mod random_faults;
mod repeated_outages;
mod retention;
mod retries;
mod revocation;
mod script;
mod stopped_shards;
mod transactions;
mod usage;
mod write_budget;
mod zone_outages;
mod zone_partitions;
mod zone_rules;

use std::time::Duration;

use flotilla_checker::OperationKind;

pub use fault_matrix::{FaultyStore, MatrixCell, list_matrix_cells};
pub use limited_links::takeover_times::{TakeoverFault, TakeoverReport, measure_takeovers};
pub(crate) use script::require_success;

use self::copied_objects::{AbandonedObject, Omission, Restart};
use self::degradation::Degradation::{Flapping, Link, PeerDelay, Starvation, StoreDelay};
use self::degradation::run_degraded_nodes;
use self::impairments::{Hang, run_impaired_owner};
use crate::environment::{Effect, MAIN_NAME, Method};
use crate::failure::Failure;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Random settings and random faults under load.
    RandomFaults,
    /// The same with log buckets, and with faults of zones.
    RandomZoneFaults,
    /// Restores, undeletes and exports at random times, under random faults.
    RestoresUnderFaults,
    /// The same with log buckets, and with faults of zones.
    RestoresUnderZoneFaults,
    /// Earlier states, while snapshots wait for seconds between their cuts and their steps.
    RestoresDuringLargeSnapshots,
    /// Earlier states after the clocks of an owner and of the store were ten minutes ahead.
    RestoresAfterWrongClock,
    /// The same after only the owner's was.
    RestoresAfterFastNode,
    /// A commit, a restore, a deletion or nothing follows one change by a fast clock.
    ChangesAfterFastCommit,
    /// A recovery lacks a fork, whose source has later changes.
    RecoveryWithoutFork,
    /// The same if a snapshot passes those changes before their chunk is stored.
    BaseWithUnarchivedCopyMark,
    /// A caller gets usage totals whose manifest is not archived yet.
    UsageBeforeBase,
    /// A node restarts while its clock and the store's are behind.
    RestartWithSlowClocks,
    /// A node's clock is behind for one commit, and the store's all the time.
    SlowCommitBesideSlowStore,
    /// A node restarts directly after a commit by its fast clock.
    RestartAfterFastCommit,
    /// A fork and the deletion of its source are archived between two attempts at a recovery.
    ContinuedRecovery,
    /// The owner dies between a restore's commit and its response.
    RepeatedRestore,
    /// The pages of a deleted database leave the packs that it has shared with another.
    DeletedPagesInIdleShard,
    /// Nodes with another retention or archive than the cluster's.
    DifferingBackupOptions,
    /// Running nodes follow explicit changes of the retention and the archive.
    ChangedBackupOptions,
    /// Clocks that are off by more than the retention delete nothing.
    ExpiryWithWrongClock,
    /// Slow recoveries from the archive of a running cluster without a history.
    RecoveryBesideExpiry,
    /// Earlier states before an owner's clock was ten minutes behind.
    RestoresBeforeSlowClock,
    /// A recovery to a time that has expired in an archive without a horizon.
    RecoveryBeforeUnknownHorizon,
    /// A recovery to a time long after one commit by a clock that was an hour ahead.
    RecoveryAfterFastCommit,
    /// A recent state of a database whose commit by a clock that was an hour ahead has expired.
    RestoreAfterFastCommit,
    /// A deletion by a clock that is an hour behind.
    DeletionBySlowClock,
    /// Recoveries to the earliest times of the retention, while the archive expires.
    RecoveriesNearHorizon,
    /// A history of one minute levels off, and frees the space of deleted databases.
    HistoryExpiry,
    /// Takeovers and restores after 1,500 snapshots.
    LongHistory,
    /// Recoveries from an archive that was written under random faults.
    ArchiveUnderFaults,
    /// An outage of the archive, and then the loss of the main bucket under load.
    BucketLoss,
    /// Each log bucket is lost and replaced within the retention.
    HistoryAfterBucketReplacements,
    /// A progress report reaches the archive after later ones.
    LateProgressReport,
    /// A recovery to a time before the last base, whose records are in no chunk yet.
    BaseAheadOfChunks,
    /// A recovery to a time before a gap, at which the shard was idle.
    GapAfterIdleTime,
    /// Recoveries to the times around moves and takeovers.
    ArchiveThroughNewOwners,
    /// The same with a retention of 0, and chunks that are delayed before each kill.
    NewOwnersWithoutHistory,
    /// The main bucket is lost while restarted nodes wait for the archive.
    MainBucketLossAfterStart,
    /// Earlier states after the loss of a log bucket with records that a snapshot has.
    HistoryAfterLostLogTail,
    /// A log bucket is lost just after the name of a deleted database was reused.
    RepairAfterReusedName,
    /// Nodes restart after the history's blobs have left the retired log buckets.
    StartAfterCopiedBlobs,
    /// A recovery to a time before an outage of the archive, during which the owner was killed.
    TakeoverDuringArchiveOutage,
    /// All objects of the archive are deleted beside running nodes.
    EmptiedArchive,
    /// Snapshots pass unarchived records and packs before a shard changes its owner.
    NewOwnerAfterSnapshots,
    /// The base that closes a gap in the archive is delayed.
    GapWithoutBase,
    /// A replaced owner reaches only the archive.
    ReportOfReplacedOwner,
    /// Commits go on in the log buckets after the loss of the main bucket.
    ArchiveWithoutMainBucket,
    /// The same, just after a takeover with 8 MB of unarchived records.
    MainBucketLossAfterLargeReplay,
    /// The same with unarchived records that snapshots have passed. It fails.
    MainBucketLossAfterLargeTakeover,
    /// The same after a stall of the archive of up to a minute, and a kill or a drain.
    MainBucketLossAfterStall,
    /// A recovery brings back a database whose name another one has had.
    RecoveryOfReusedName,
    /// A recovery to a time after a clock that was ahead has been corrected.
    RecoveryAfterWrongClock,
    /// Recoveries with each archived object damaged or deleted in turn.
    DamageOfEachArchivedObject,
    /// A pack is damaged in the main bucket before the archive has it.
    DamagedPackBeforeItsCopy,
    /// A repair gives up records that the archive has.
    ArchiveAfterRepair,
    /// The quorum of the log buckets is abandoned with records that only the archive has.
    ArchiveAfterAbandonment,
    /// The main bucket is put back from a copy, and keeps its archive.
    ArchiveAfterRestoredBucket,
    /// The same, with an archive that ends with a base.
    IdleArchiveAfterRestoredBucket,
    /// The same, and the next claim has the checkpoint of that base.
    EqualCheckpointAfterRestoredBucket,
    /// One log bucket has the only copy of a batch, and is destroyed.
    SingleBatchCopy,
    /// The same for a blob.
    SingleBlobCopy,
    /// One log bucket stores a whole window of slots while the others are sealed.
    WindowInOneBucket,
    /// The log bucket that lacks a commit answers the sealer first.
    SealerWithLaggingBucket,
    /// A sealed log bucket lags by more than a window.
    LagBeyondTheWindow,
    /// The fence reaches two log buckets late.
    DelayedFence,
    /// A replaced owner can read from the one log bucket that is not sealed.
    GetFromUnsealedBucket,
    /// The same with uploads.
    PutToUnsealedBucket,
    /// A sealed log bucket restarts empty.
    EmptyRestartAfterSeal,
    /// A log bucket is emptied beneath a sealer's connections.
    BucketEmptiedDuringSeal,
    /// Two sealers recover different unacknowledged records.
    SealersWithDifferentTails,
    /// A sealer gets two damaged responses for an intact batch.
    DamagedResponsesDuringSeal,
    /// Each batch and blob has a damaged copy in one or two log buckets.
    DamagedCopies,
    /// A log bucket is down under load, and returns.
    BucketOutageUnderLoad,
    /// A node is paused with uploads to log buckets in flight, and must get shards again.
    ReturnAfterPausedUploads,
    /// Under load, a zone returns with empty disks, and then another is lost.
    ZoneLossAfterReturn,
    /// A node that starts slowly, with outdated log stores, must not undo a later change.
    SlowStartWithOutdatedBuckets,
    /// A node that only reads is replaced when it cannot confirm reads in the log buckets.
    ReadsWithoutLogQuorum,
    /// Log buckets are retired after their endpoints have changed.
    ChangeAfterNewEndpoints,
    /// A takeover does not wait for a log bucket that is slow, or answers no read.
    TakeoverBesideSlowBucket,
    /// A takeover does not wait for the log buckets of sealed logs.
    TakeoverAfterRemovedBuckets,
    /// A node that first reads the log stores after a later change must not undo it.
    LateStartWithOutdatedBuckets,
    /// A log bucket loses its seals while the connections of a replaced owner survive.
    BucketEmptiedAfterSeal,
    /// An export without one log bucket finds a batch in only one of the others.
    ExportOfSingleCopy,
    /// The same with credentials that allow no write.
    ReadOnlyExportOfSingleCopy,
    /// The batches after the last heartbeat of a killed node are deleted, and its peers notice.
    DeletedLatestBatchesBesidePeers,
    /// Random faults of zones, with a copy of the main bucket and an abandonment of log buckets.
    RandomOperatorSteps,
    /// The side of a partition that has a log quorum serves all databases within 5 s.
    ZonePartition,
    /// A partition in which no side has a log quorum fences no node.
    PartitionWithSharedOutage,
    /// A node on a copy of the main bucket must not write to the log buckets of the running original.
    CopyBesideRunningOriginal,
    /// The same while the original is stopped.
    CopyOfStoppedOriginal,
    /// The same with a copy that has the name of the original.
    NamesakeOfStoppedOriginal,
    /// The same if the copy has the original's modification times too, which is a known issue.
    NamesakeWithOriginalTimes,
    /// Such a namesake names the original's archive.
    NamesakeWithArchive,
    /// A copy that the original has outrun is to adopt the log buckets.
    AdoptionByOutdatedCopy,
    /// The same with an original that records no generation.
    RehearsedUpgrade,
    /// All log buckets change beside a running node, and the main bucket has no generation.
    ChangeWithoutGeneration,
    /// A node on a copy of the main bucket names the original's archive.
    CopyWithSameArchive,
    /// A stopped cluster moves to another main bucket with its archive.
    ArchiveAdoption,
    /// The same while the archive fails for the first 5 s.
    ArchiveAdoptionDuringOutage,
    /// A node on a declared copy has the archive of a stopped cluster, which names no main bucket.
    CopyWithUnnamedArchive,
    /// The same without `--store-is-copy`.
    UndeclaredCopyWithUnnamedArchive,
    /// The same if the copy has kept the modification times.
    ExactCopyWithUnnamedArchive,
    /// A node starts on a copy with the original's name, whose generation is damaged.
    CopyWithDamagedGeneration,
    /// A stopped cluster with log buckets has a damaged generation.
    DamagedGeneration,
    /// A cluster moves to another main bucket with its log buckets.
    AdoptionByCopy,
    /// It then loses `origin-time`.
    LossOfOriginTime,
    /// An older copy is written over the main bucket.
    OverwrittenMainBucket,
    /// A log bucket that answers with errors must not be abandoned.
    AbandonmentOfRefusingBucket,
    /// An abandoned log bucket must not be added again.
    ReturnOfAbandonedBucket,
    /// A log bucket is recorded as both current and abandoned.
    BucketAddedAgainByEarlierRelease,
    /// Writers that repeat after a short request timeout offer more than the write budget admits.
    QueueBeyondRequestTimeout,
    /// H1: a 10 MB commit beside small ones.
    LargeCommit,
    /// Random faults under a load whose large writes spill, and commit as layers.
    FaultsBesideSpills,
    /// Random faults beside bursts of 100 writes to one database.
    FaultsBesideHotDatabase,
    /// Nodes are killed during transactions that change several regions.
    KilledLargeTransactions,
    /// A write transaction reads a large commit whose record is not durable.
    ReadOfUndurableLayers,
    /// An update of all rows leaves one layer in each region, without a merge.
    UpdateOfAllRows,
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
    /// A sealed owner whose lease seems valid finds the manifest missing.
    SnapshotUnderExpiredLease,
    /// The reply to a forwarded write is lost.
    LostReply,
    /// A database is deleted before a write with an `Idempotency-Key` is repeated.
    DeletionBeforeRepeat,
    /// Responses for `Idempotency-Key` reach their size limit, and then expire.
    KeyExpiry,
    /// An `Idempotency-Key` is repeated after a long outage of the main bucket alone.
    KeyDuringMainOutage,
    /// Many responses for `Idempotency-Key` pass through snapshots and a change of owner.
    ReceiptFiles,
    /// Writes with keys are repeated through a store outage that is longer than a key's retention.
    LongOutage,
    /// The first attempt at a write with a key arrives after a repetition has failed.
    DelayedAttempt,
    /// The responses to commits with keys are lost, and repetitions are refused.
    RefusedRepetition,
    /// Peer connections are reset during interactive transactions.
    TransactionResets,
    /// Interactive transactions on rows in different pages, on a slow store.
    IndependentTransactions,
    /// Large cursors beside reset peer connections and a stalled store.
    StreamedCursors,
    /// A node joins while each database has a cursor that is not read.
    JoinBesideCursors,
    /// A node drains while one of its cursors is half read.
    DrainBesideCursor,
    /// A cursor is not read for longer than its owner's idle timeout.
    PausedCursor,
    /// The load becomes uneven while the main bucket refuses writes.
    ImbalanceDuringMainWriteOutage,
    /// Small commits fill the write budget while the main bucket is down.
    CommitsDuringMainOutage,
    /// Commits continue while the records of such an outage are uploaded.
    CommitsAfterMainOutage,
    /// A node dies at the end of such an outage, with a minute of slots.
    TakeoverAfterMainOutage,
    /// A request kills each owner that executes it.
    CrashingRequest,
    /// A third of the nodes lose power at once.
    MassFailure,
    /// Tokens are revoked while their writes wait for the write lock.
    Revocation,
    /// A token is revoked on the successor of an isolated owner, where it has an open transaction.
    RevocationAfterTakeover,
    /// The snapshots that revocations request follow each other without a pause.
    OverlappingSnapshotRequests,
    /// A frozen node repeats a forwarded write on itself.
    FrozenSender,
    /// Each node drains and restarts under load.
    RollingRestart,
    /// A node whose checkpoints have stalled gives away its shards.
    GiverWithoutCheckpoints,
    /// Shards pass through several owners without a snapshot.
    ChainedMoves,
    /// The bucket is read continuously while shards move and snapshots end at random times.
    AuditedMoves,
    /// Three nodes drain into one that cannot fetch pages.
    ConcurrentDrains,
    /// A claim arrives after its giver has the shard again.
    DelayedClaim,
    /// The guard of a granted shard's records is dropped without a release.
    DroppedRetentionGuard,
    /// One upload of a large group of segments stalls.
    StalledSegment,
    /// A cold database is read while replays fill the link.
    MissesBesideReplays,
    /// A cold database is read while the store hangs.
    MissesInOutage,
    /// Listings and deletions never complete.
    StalledListings,
    /// A distant tool reads the log of a busy node.
    ReadBesideBusyNode,
    /// A read follows an export from the bucket. It fails, since the export has a commit that is not yet acknowledged.
    ReadAfterBucketExport,
    /// Shards move while interactive transactions overlap.
    MovesBetweenTransactions,
    /// A drain takes seconds, beside transactions of 100 ms.
    SlowDrainBesideTransactions,
    /// A node drains beside hundreds of transactions that never end.
    DrainBesideOpenTransactions,
    /// A node joins while some shards have transactions that stay open.
    JoinBesideOpenTransactions,
    /// Kills, returns, restarts, a store outage and twice the load, on links of 1.3 to 10 times the demand.
    FaultsOnLimitedLinks,
    /// The same, with the default cost of an idle shard.
    FaultsWithDefaultBaseLoad,
    /// One node has the standard load on a link of 32 MB/s.
    NearlyFullLink,
    /// A node is killed and returns, on links of twice the demand.
    KillOnLimitedLinks,
    /// Each node drains and restarts, on links of 3.8 times the demand.
    RestartsOnLimitedLinks,
    /// A node is killed while all downloads share 25 MB/s.
    SharedDownloadLimit,
    /// A large update overlaps a snapshot, and a larger one follows.
    UpdateDuringSnapshot,
    /// Many databases together write more than the write budget at once.
    BurstAboveBudget,
    /// A database grows, shrinks and has its layers merged beside the random faults.
    MergesUnderFaults,
    /// Writes continue above a lost layer.
    MergesAboveDamage,
    /// Updates of more data than the caches hold, and then deletions.
    AgedLoad,
    /// A drifting active set on almost three times the disk cache.
    DriftOnFullCache,
    /// Updates of random rows on many times the caches.
    UpdatesBeyondCaches,
    /// 1,500 updates queue for one database that exceeds the caches.
    QueueOfColdUpdates,
    /// A database is overwritten while its merges cannot download.
    WritesAheadOfMerges,
    /// The writes of a small database wait for a merge that is too small for a manifest of its own.
    SmallDatabaseAheadOfMerges,
    /// Scans of an uncached table whose leaves and overflow pages are in random order.
    ScanOfScatteredPages,
    /// A shard stops while its manifest has no response, and a compaction waits to publish.
    StopDuringManifestWrite,
    /// Mostly idle databases are written, deleted, created and listed beside the random faults.
    CatalogUnderFaults,
    /// A pack with catalog blocks is lost and restored.
    LostCatalogBlock,
    /// All catalog blocks are damaged between a kill and the takeover.
    TakeoverWithDamagedCatalog,
    /// One catalog block is corrupt while the databases of the others change.
    CorruptCatalogBlock,
    /// A drain's repair of a lost manifest outlasts its timeout, and the node writes another snapshot.
    SlowRepairDuringDrain,
    /// Reads visit more idle databases than memory keeps.
    ScanOfIdleDatabases,
    /// Idle databases are only read, and then their owner and its successor are killed.
    ReadsOfIdleDatabases,
    /// Usage totals stay exact through the catalog, deletions, drains and kills after a report.
    UsageThroughCatalog,
    /// A takeover cannot read the usage report of the killed node.
    HangingUsageReport,
    /// The successor of a killed node drains before it has read the usage report.
    DrainBeforeUsageReport,
    /// A shard moves while an export waits for the confirmation of its start.
    ExportDuringMove,
    /// A drain leaves shards to a takeover.
    UsageOfIncompleteDrain,
    /// A forwarded read runs twice.
    UsageOfRepeatedRead,
    /// A node is killed while exports through it hold the slots of a database's tokens.
    TransfersOfKilledNode,
    /// A node dies while abandoned page fetches hang on its successor.
    TakeoverBesideAbandonedFetches,
    /// The same with the scans of one large database.
    TakeoverBesideAbandonedScans,
    /// A node dies while the uploads of large commits hang on its sealer.
    TakeoverBesideHangingUploads,
    /// A node dies while its successor prepares moves of its shards.
    TakeoverBesideRefill,
    /// A zone is lost at peak load with full caches, beside a survivor that lacks a part of its processor.
    ZoneLossAtPeakLoad,
    /// Two nodes need 85% of their processors once they have the load of a starved one.
    StarvedNodeAtPeakLoad,
    /// A revoked token continues its transaction at a live owner.
    ReadAfterRevocation,
    /// The same at an owner that was replaced while its clock stood still. It fails, which is a known issue.
    ReadAfterRevocationAndPause,
    /// Like `ReadAfterRevocation`, in a transaction that holds the write lock.
    WriterAfterRevocation,
    /// Like `ReadAfterRevocationAndPause`, in a transaction that holds the write lock.
    WriterAfterRevocationAndPause,
    /// No job starts on one node, and then on any.
    BlockedJobs,
    /// The jobs of one node wait for seconds.
    QueuedJobs,
    /// Merges stall during a database's last writes.
    IdleAfterStalledMerges,
    /// The same, and its owner is killed.
    TakeoverAfterStalledMerges,
    /// A node joins one whose write budget is full.
    MoveAtFullBudget,
    /// The last node shuts down while a snapshot hangs.
    ShutdownDuringSnapshot,
    /// The store fails just after one node has recovered from a hanging log.
    OutageAfterImpairment,
    /// One node has severe delays while the store throttles.
    ThrottledNode,
    /// A manifest has arbitrary numbers in its layers.
    CorruptLayerReferences,
    /// The store is unreachable for 30 s.
    StoreOutage,
    /// One node owns all of a few busy databases.
    BusyDatabases,
    /// One database is too busy to move.
    DominantDatabase,
    /// One link to the store has a quarter of its node's demand.
    QuarterLink,
    /// One link to the store has three quarters of its node's demand.
    ThreeQuarterLink,
    /// One node's store requests take 35 ms longer.
    DistantNode,
    /// One node's calls to and from its peers take 35 ms longer.
    SlowPeerLink,
    /// One node runs for 10 ms in every 50 ms.
    StarvedNode,
    /// One link to the store is slow for 10 s in every 20 s.
    FlappingLink,
    /// Three nodes of seven become slow at once.
    ThreeSlowNodes,
    /// A slow node restarts, and later becomes fast.
    SlowRestart,
    /// A node restarts on a network whose delay varies for all nodes.
    RestartOnVariableNetwork,
    /// The store is slow for all nodes.
    SlowStore,
    /// An owner gets no response from the store or its peers.
    LostResponses,
    /// An owner's GETs hang.
    HangingGets,
    /// An owner's blob uploads hang.
    HangingBlobs,
    /// An owner's log uploads hang.
    HangingLog,
    /// The same in a busy cluster, where the takeover must end within 5 s.
    HangingLogUnderLoad,
    /// The same for blob uploads.
    HangingBlobsUnderLoad,
    /// The log uploads or the GETs of all nodes hang for a time.
    SharedHang,
    /// The log uploads of all nodes hang while only one has commits.
    SharedLogHang,
    /// The same for heartbeats.
    SharedHeartbeatHang,
    /// The same for both.
    SharedLogAndHeartbeatHang,
    /// The same for all conditional PUTs.
    SharedConditionalPutHang,
    /// The blob uploads of all nodes are lost for a time.
    SharedBlobHang,
    /// An owner loses the store while the heartbeats of all nodes hang.
    StoreCutDuringHeartbeatHang,
    /// The same in an idle cluster.
    IdleStoreCutDuringHeartbeatHang,
    /// An owner's log uploads and heartbeats hang, while its probes of the log succeed.
    HangOfOwnKeys,
    /// A random kind of one node's store requests hangs or fails, on a fast bucket, a regional one, or zones.
    FaultOfOneKind,
    /// The same on all nodes, three times.
    SharedFaultOfOneKind,
    /// An owner's uploads hang in a snapshot that a request waits for.
    HangingRequestedSnapshot,
    /// A node's uploads of segments or of packs hang.
    HangingPacedUploads,
    /// Uploads of one kind hang from a size on.
    HangingLargeRequests,
    /// A node that was fenced because its large downloads hang must not join again.
    HangingLargeDownloads,
    /// A process whose large downloads hang from its start must not join.
    RestartWithHangingLargeDownloads,
    /// Only uploads that are larger than the first probes hang.
    HangAboveProbeSize,
    /// The same if they are less than twice as large.
    HangJustAboveProbeSize,
    /// 90% of one node's requests hang.
    HangOfMostRequests,
    /// One cell of the matrix of stores, kinds of requests, faults and kills.
    FaultMatrix,
    /// A single large probe of a healthy node hangs.
    OneHangingProbe,
    /// The only busy node has a load far above the rate of all links.
    LoadFarAboveLinkRate,
    /// Commits beside an overload of links that have 1.3 times the demand. It fails.
    OverloadOfNearlyFullLinks,
    /// One of two nodes pauses briefly, and then for good.
    PauseAfterShortPauses,
    /// PUTs take 150 ms, and heartbeats must stay at one a second.
    HeartbeatsOnSlowStore,
    /// A node whose log uploads hang must not rejoin.
    RejoinWithHangingLog,
    /// A node's link slows down just as another node sheds its shards.
    SlowLinkOfReceiver,
    /// One node has all large commits.
    UnevenCommitSizes,
    /// An even load reaches one node 0.75 s before the others.
    LoadStep,
    /// The same with few shards, each of which has three times the load.
    LoadStepOnFewShards,
    /// Other processes take seven eighths of a node's processor.
    StarvedProcessor,
    /// A node's processor becomes three times as slow.
    OverloadedProcessor,
    /// A node dies while one survivor has no idle processor time.
    TakeoverBesideBusyNode,
    /// The peers of a node that was starved become overloaded during its probation.
    OverloadDuringProbation,
    /// The store refuses most writes, or limits those of each key.
    ThrottledStore,
    /// A node joins while one manifest is unreadable.
    CorruptManifest,
    /// Batches, segments and blobs are damaged, and repairs run, beside random faults.
    RepairedObjects,
    /// The same damage, but every object is restored before the first repair.
    RestoredObjects,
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
    /// A node drains into one that cannot fetch pages.
    SlowReceiver,
    /// The replies to a drain's first requests are lost.
    LostDrainReplies,
    /// A node fails while one of its watchers seals another log.
    BusySealer,
    /// A killed node's batches after its last heartbeat are deleted. It fails, since nothing shows that.
    DeletedLatestBatches,
    /// A node with a full write budget is killed while no snapshot completes.
    TakeoverBehindCheckpoints,
    /// The same for a node with as many pages as one of an earlier release. It fails, since they exceed the inherited limit.
    TakeoverFromOlderRelease,
    /// No snapshot completes, and a node is killed after another one has drained.
    TakeoverAfterMoves,
    /// The same while one database has most of the records.
    TakeoverWithUnevenBacklog,
    /// One row is overwritten with repetitive bytes, and no snapshot completes.
    CompressibleOverwrites,
    /// A listing arrives while the only node drains.
    ListingDuringLastDrain,
    /// One kind of an owner's checkpoint uploads hangs.
    HangingCheckpoints,
    /// One kind of checkpoint upload hangs on all nodes.
    SharedHangingCheckpoints,
    /// Two equal sides refuse each other's connections.
    RejectingPartition,
    /// Two equal sides are cut from each other as a stall of the store ends.
    PartitionAfterStall,
    /// The same while the store refuses most writes.
    PartitionDuringThrottling,
    /// Two nodes are cut from each other early in a stall of writes.
    TieDuringStall,
    /// The same at any time of a stall of any requests.
    TieDuringRandomStall,
    /// The first of two nodes is killed while the store stalls repeatedly.
    TakeoverBetweenStalls,
    /// The same, with the target of 5 s.
    TimedTakeoverBetweenStalls,
    /// An owner is killed just after a stall of the store.
    TakeoverAfterStall,
    /// A successor's downloads of packs or blobs hang.
    HangingDownloads,
    /// The same for blobs, with the target of 5 s.
    TakeoverWithHangingDownloads,
    /// A node's reads of manifests hang.
    HangingManifestReads,
    /// The same, and the receiver of one of its shards is killed during the claim.
    HangingRelease,
    /// The only peer of a node whose checkpoints hang is killed.
    TakeoverBySuspendedNode,
    /// All nodes restart while one link is cut.
    ColdStartDuringCut,
    /// The same with a link that resets connections. Both ends may join before any relay.
    ColdStartDuringResets,
    /// The probes of a shared hang of the log complete late.
    LateLogProbes,
    /// The store has the log probe of an earlier incarnation, and the log hangs after the first sweep.
    OrphanedLogProbes,
    /// A node restarts while its link to one peer is cut.
    RestartDuringCut,
    /// That node gets its share of the shards.
    BalancingDuringCut,
    /// The only node of 1,024 shards restarts while each listing takes 100 ms.
    ColdStartWithSlowListings,
    /// Most downloads of packs hang, on all nodes alike.
    SharedHangingDownloads,
    /// A stall of the store's reads ends with closed connections.
    ResetAfterStall,
    /// The store stalls while only one node has commits.
    StallBesideIdlePeers,
    /// One node has a queue for longer than the others after a stall.
    BacklogAfterStall,
    /// With zones, a node is drained for being slow, and is then fast.
    ReturnWithIdleLog,
    /// One node becomes very slow while all recover from a stall.
    VerySlowNodeAfterStall,
    /// A node's processor is starved during the recovery from a stall.
    StarvedNodeAfterStall,
    /// A fault of all nodes delays the commits of the only busy one.
    SharedDelayBesideIdlePeers,
    /// One of two nodes wakes from a pause.
    WakeBesideOnlyPeer,
    /// The same, and its first messages fail.
    WakeWithClosedConnections,
    /// A process stops for up to 450 ms at a time.
    RepeatedPauses,
    /// 20-40% of all requests hang on all nodes.
    SharedPartialHang,
    /// A node becomes slow as another zone is lost.
    SlowSurvivorOfZoneLoss,
    /// One node is slow while the store refuses 3% of all requests.
    SlowNodeDuringLightThrottling,
    /// The same after throttling.
    BacklogAfterThrottling,
    /// The same, but the node with the backlog gets no refusal.
    BacklogAfterUnnoticedThrottling,
    /// One of three nodes is briefly slow, on links of 1.4 times the demand.
    ReturnOnLimitedLinks,
    /// The owner of an idle shard with a damaged manifest drains.
    DrainWithDamagedManifest,
    /// The same on a slow store.
    SlowDrainWithDamagedManifest,
    /// The same with an outdated manifest of the owner's epoch.
    SlowDrainWithOutdatedManifest,
    /// A node with an unreadable record is killed.
    DamagedNodeRecord,
    /// Databases are listed while one manifest is unreadable.
    ListingBesideDamage,
    /// A killed node's last batches are deleted, which a heartbeat has shown to be durable.
    DeletedLogEnd,
    /// The manifest of a busy shard is damaged.
    DamagedManifestOfLiveOwner,
    /// A node starts on a copy of the bucket, beside the original cluster.
    CopiedBucket,
    /// A manifest is replaced by its copy from before a release.
    UndoneRelease,
    /// A manifest is replaced by its copy from before a move.
    UndoneMove,
    /// The same, and the later owner restarts.
    UndoneMoveAndRestart,
    /// The same, and all nodes restart.
    UndoneMoveAndColdStart,
    /// A manifest is replaced by its copy from before a snapshot, and its owner is killed.
    UndoneSnapshot,
    /// The same, and all nodes restart.
    UndoneSnapshotAndColdStart,
    /// The same for the snapshot of a later owner.
    UndoneSnapshotOfLaterOwner,
    /// The same for a snapshot without pages.
    UndoneSnapshotWithoutPages,
    /// The bucket is restored in place beside a node that is cut from it.
    RestoreBesideForgottenNode,
    /// A shard is reset, repaired and reset again.
    ResetAfterRepair,
    /// A manifest is replaced by its copy from before a successor's snapshot of inherited records.
    UndoneSnapshotOfInheritedCommits,
    /// A log of an earlier release has records of a history that its shard has abandoned.
    AbandonedLog,
    /// The same for a pack.
    AbandonedPack,
    /// The only node of 1,024 shards restarts while the store accepts 100 listings per second.
    ColdStartWithThrottledListings,
    /// The same while a listing of all packs takes 10 s.
    LargeColdStartWithThrottledListings,
    /// A listing of all packs takes 10 s, and any other takes 100 ms.
    LargeColdStartWithSlowListings,
    /// A cold start finds an outdated manifest while a listing of all packs takes 10 s.
    UndoneSnapshotAndLargeColdStart,
}

impl Scenario {
    pub(crate) async fn run(self) -> Result<(), Failure> {
        match self {
            Self::RandomFaults => random_faults::run_random_faults(false).await,
            Self::RandomZoneFaults => random_faults::run_random_faults(true).await,
            Self::RestoresUnderFaults => history::run_restores_under_faults(false).await,
            Self::RestoresUnderZoneFaults => history::run_restores_under_faults(true).await,
            Self::RestoresDuringLargeSnapshots => {
                history::step_times::run_restores_during_large_snapshots().await
            }
            Self::RepeatedRestore => history::repeated_restore::run_repeated_restore().await,
            Self::RestoresAfterWrongClock => {
                history::step_times::run_restores_after_wrong_clock(true).await
            }
            Self::RestoresAfterFastNode => {
                history::step_times::run_restores_after_wrong_clock(false).await
            }
            Self::ChangesAfterFastCommit => {
                history::wrong_clocks::run_changes_after_fast_commit().await
            }
            Self::ContinuedRecovery => history::forks::run_continued_recovery().await,
            Self::RecoveryWithoutFork => history::forks::run_recovery_without_fork().await,
            Self::SlowCommitBesideSlowStore => {
                history::wrong_clocks::run_slow_commit_beside_slow_store().await
            }
            Self::RestartWithSlowClocks => {
                history::wrong_clocks::run_restart_with_slow_clocks().await
            }
            Self::RestartAfterFastCommit => {
                history::wrong_clocks::run_restore_after_fast_commit(true).await
            }
            Self::UsageBeforeBase => history::usage::run_usage_before_base().await,
            Self::BaseWithUnarchivedCopyMark => {
                history::forks::run_base_with_unarchived_copy_mark().await
            }
            Self::DeletedPagesInIdleShard => {
                history::deleted_pages::run_deleted_pages_in_idle_shard().await
            }
            Self::DifferingBackupOptions => history::policy::run_differing_backup_options().await,
            Self::ChangedBackupOptions => history::policy::run_changed_backup_options().await,
            Self::ExpiryWithWrongClock => history::policy::run_expiry_with_wrong_clock().await,
            Self::RecoveryBesideExpiry => history::policy::run_recovery_beside_expiry().await,
            Self::RestoresBeforeSlowClock => {
                history::step_times::run_restores_before_slow_clock().await
            }
            Self::RecoveryBeforeUnknownHorizon => {
                history::policy::run_recovery_before_unknown_horizon().await
            }
            Self::RecoveryAfterFastCommit => {
                history::wrong_clocks::run_recovery_after_fast_commit().await
            }
            Self::RestoreAfterFastCommit => {
                history::wrong_clocks::run_restore_after_fast_commit(false).await
            }
            Self::DeletionBySlowClock => history::wrong_clocks::run_deletion_by_slow_clock().await,
            Self::RecoveriesNearHorizon => history::policy::run_recoveries_near_horizon().await,
            Self::HistoryExpiry => history::run_history_expiry().await,
            Self::LongHistory => history::run_long_history().await,
            Self::ArchiveUnderFaults => history::archive::run_archive_under_faults().await,
            Self::BucketLoss => history::archive::run_bucket_loss().await,
            Self::HistoryAfterBucketReplacements => {
                history::run_history_after_bucket_replacements().await
            }
            Self::LateProgressReport => history::archive_rules::run_late_progress_report().await,
            Self::BaseAheadOfChunks => history::archive_rules::run_base_ahead_of_chunks().await,
            Self::GapAfterIdleTime => history::archive_rules::run_gap_after_idle_time().await,
            Self::ArchiveThroughNewOwners => {
                history::archive_rules::run_archive_through_new_owners(true).await
            }
            Self::NewOwnersWithoutHistory => {
                history::archive_rules::run_archive_through_new_owners(false).await
            }
            Self::MainBucketLossAfterStart => {
                history::archive_gaps::run_main_bucket_loss_after_start().await
            }
            Self::HistoryAfterLostLogTail => {
                history::lost_records::run_history_after_lost_log_tail().await
            }
            Self::RepairAfterReusedName => {
                history::lost_records::run_repair_after_reused_name().await
            }
            Self::StartAfterCopiedBlobs => {
                history::lost_records::run_start_after_copied_blobs().await
            }
            Self::AdoptionByOutdatedCopy => {
                copied_main_bucket::run_adoption_by_outdated_copy().await
            }
            Self::NamesakeWithArchive => copied_main_bucket::run_namesake_with_archive().await,
            Self::NamesakeWithOriginalTimes => {
                copied_main_bucket::run_copy_of_stopped_original(MAIN_NAME, false).await
            }

            Self::TakeoverDuringArchiveOutage => {
                history::archive_rules::run_takeover_during_archive_outage().await
            }
            Self::EmptiedArchive => history::archive_rules::run_emptied_archive().await,
            Self::NewOwnerAfterSnapshots => {
                history::archive_gaps::run_new_owner_after_snapshots().await
            }
            Self::GapWithoutBase => history::archive_gaps::run_gap_without_base().await,
            Self::ReportOfReplacedOwner => {
                history::archive_gaps::run_report_of_replaced_owner().await
            }
            Self::MainBucketLossAfterStall => {
                let burst = Some(history::archive_gaps::UnarchivedBurst::Stall);
                history::archive_gaps::run_archive_without_main_bucket(burst).await
            }
            Self::MainBucketLossAfterLargeTakeover => {
                let burst = history::archive_gaps::UnarchivedBurst::BeforeCheckpoint;
                history::archive_gaps::run_archive_without_main_bucket(Some(burst)).await
            }
            Self::MainBucketLossAfterLargeReplay => {
                let burst = history::archive_gaps::UnarchivedBurst::AfterCheckpoint;
                history::archive_gaps::run_archive_without_main_bucket(Some(burst)).await
            }
            Self::ArchiveWithoutMainBucket => {
                history::archive_gaps::run_archive_without_main_bucket(None).await
            }
            Self::RecoveryOfReusedName => {
                history::archive_gaps::run_recovery_of_reused_name().await
            }
            Self::RecoveryAfterWrongClock => {
                history::archive_gaps::run_recovery_after_wrong_clock().await
            }
            Self::DamageOfEachArchivedObject => {
                history::archive_damage::run_damage_of_each_archived_object().await
            }
            Self::DamagedPackBeforeItsCopy => {
                history::archive_damage::run_damaged_pack_before_its_copy().await
            }
            Self::ArchiveAfterAbandonment => {
                history::archive_damage::run_archive_after_abandonment().await
            }
            Self::ArchiveAfterRepair => history::archive_damage::run_archive_after_repair().await,
            Self::ArchiveAfterRestoredBucket => {
                history::archive_damage::run_archive_after_restored_bucket(false, 12).await
            }
            Self::IdleArchiveAfterRestoredBucket => {
                history::archive_damage::run_archive_after_restored_bucket(true, 12).await
            }
            Self::EqualCheckpointAfterRestoredBucket => {
                history::archive_damage::run_archive_after_restored_bucket(true, 3).await
            }
            Self::SingleBatchCopy => {
                zone_rules::run_single_copy(OperationKind::Write, "log/").await
            }
            Self::SingleBlobCopy => {
                zone_rules::run_single_copy(OperationKind::LargeWrite, "blobs/").await
            }
            Self::WindowInOneBucket => zone_rules::run_window_on_one_copy().await,
            Self::SealerWithLaggingBucket => zone_rules::run_sealer_with_lagging_bucket().await,
            Self::LagBeyondTheWindow => zone_rules::run_lag_beyond_the_window().await,
            Self::DelayedFence => zone_rules::run_delayed_fence().await,
            Self::GetFromUnsealedBucket => {
                zone_rules::run_read_through_unsealed_bucket(Method::Get).await
            }
            Self::PutToUnsealedBucket => {
                zone_rules::run_read_through_unsealed_bucket(Method::Put).await
            }
            Self::EmptyRestartAfterSeal => zone_rules::run_empty_restart_after_seal().await,
            Self::BucketEmptiedDuringSeal => zone_rules::run_bucket_emptied_during_seal().await,
            Self::SealersWithDifferentTails => zone_rules::run_sealers_with_different_tails().await,
            Self::DamagedResponsesDuringSeal => {
                named_damage::run_damaged_responses_during_seal(2).await
            }
            Self::DamagedCopies => zone_outages::run_damaged_copies().await,
            Self::BucketOutageUnderLoad => zone_outages::run_bucket_outage_under_load().await,
            Self::CopyBesideRunningOriginal => {
                copied_main_bucket::run_copy_beside_running_original().await
            }
            Self::CopyOfStoppedOriginal => {
                copied_main_bucket::run_renamed_copy_of_stopped_original().await
            }
            Self::NamesakeOfStoppedOriginal => {
                copied_main_bucket::run_copy_of_stopped_original(MAIN_NAME, true).await
            }
            Self::ChangeWithoutGeneration => {
                copied_main_bucket::run_change_without_generation().await
            }
            Self::DamagedGeneration => copied_main_bucket::run_damaged_generation().await,
            Self::CopyWithDamagedGeneration => {
                copied_main_bucket::run_copy_with_damaged_generation().await
            }
            Self::ArchiveAdoption => {
                copied_main_bucket::run_archive_adoption(std::time::Duration::ZERO).await
            }
            Self::ArchiveAdoptionDuringOutage => {
                copied_main_bucket::run_archive_adoption(std::time::Duration::from_secs(5)).await
            }
            Self::CopyWithUnnamedArchive => {
                copied_main_bucket::run_copy_with_unnamed_archive(copied_main_bucket::COPY_NAME)
                    .await
            }
            Self::UndeclaredCopyWithUnnamedArchive => {
                copied_main_bucket::run_copy_with_unnamed_archive(
                    crate::environment::UNDECLARED_COPY_NAME,
                )
                .await
            }
            Self::ExactCopyWithUnnamedArchive => {
                copied_main_bucket::run_exact_copy_with_unnamed_archive().await
            }
            Self::CopyWithSameArchive => copied_main_bucket::run_copy_with_same_archive().await,
            Self::RehearsedUpgrade => copied_main_bucket::run_rehearsed_upgrade().await,
            Self::LossOfOriginTime => copied_main_bucket::run_loss_of_origin_time().await,
            Self::AdoptionByCopy => copied_main_bucket::run_adoption_by_copy().await,
            Self::OverwrittenMainBucket => copied_main_bucket::run_overwritten_main_bucket().await,
            Self::AbandonmentOfRefusingBucket => {
                abandoned_buckets::run_abandonment_of_refusing_bucket().await
            }
            Self::ReturnOfAbandonedBucket => {
                abandoned_buckets::run_return_of_abandoned_bucket().await
            }
            Self::BucketAddedAgainByEarlierRelease => {
                abandoned_buckets::run_bucket_added_again_by_earlier_release().await
            }
            Self::ZonePartition => zone_partitions::run_zone_partition().await,
            Self::PartitionWithSharedOutage => {
                zone_partitions::run_partition_with_shared_outage().await
            }
            Self::TakeoverBesideSlowBucket => {
                log_bucket_reads::run_takeover_beside_slow_bucket().await
            }
            Self::TakeoverAfterRemovedBuckets => {
                log_bucket_reads::run_takeover_after_removed_buckets().await
            }
            Self::LateStartWithOutdatedBuckets => {
                zone_outages::run_late_start_with_outdated_buckets().await
            }
            Self::BucketEmptiedAfterSeal => zone_rules::run_bucket_emptied_after_seal().await,
            Self::ExportOfSingleCopy => zone_rules::run_export_of_single_copy(false).await,
            Self::ReadOnlyExportOfSingleCopy => zone_rules::run_export_of_single_copy(true).await,
            Self::DeletedLatestBatchesBesidePeers => {
                named_damage::run_deleted_log_end_beside_peers().await
            }
            Self::RandomOperatorSteps => operator_steps::run_random_operator_steps().await,
            Self::ChangeAfterNewEndpoints => {
                log_bucket_reads::run_change_after_new_endpoints().await
            }
            Self::ReadsWithoutLogQuorum => zone_partitions::run_reads_without_log_quorum().await,
            Self::SlowStartWithOutdatedBuckets => {
                zone_outages::run_slow_start_with_outdated_buckets().await
            }
            Self::QueueBeyondRequestTimeout => {
                write_budget::run_queue_beyond_request_timeout().await
            }
            Self::ZoneLossAfterReturn => limited_links::run_zone_loss_after_return().await,
            Self::ReturnAfterPausedUploads => zone_outages::run_return_after_paused_uploads().await,
            Self::FaultsBesideSpills => large_transactions::run_faults_beside_spills().await,
            Self::FaultsBesideHotDatabase => hot_database::run_faults_beside_hot_database().await,
            Self::KilledLargeTransactions => {
                large_transactions::run_killed_large_transactions().await
            }
            Self::ReadOfUndurableLayers => large_transactions::run_read_of_undurable_layers().await,
            Self::UpdateOfAllRows => large_transactions::run_update_of_all_rows().await,
            Self::LargeCommit => hazards::run_large_commit().await,
            Self::StalledUpload => hazards::run_stalled_upload().await,
            Self::PausedOwner => hazards::run_paused_owner().await,
            Self::StalledSnapshots => hazards::run_stalled_snapshots().await,
            Self::FullSlotWindow => fencing::run_full_slot_window().await,
            Self::SegmentDuringStall => fencing::run_segment_during_stall().await,
            Self::SlowSealer => fencing::run_slow_sealer().await,
            Self::SnapshotAheadOfSegments => fencing::run_snapshot_ahead_of_segments().await,
            Self::ReadLease => fencing::run_read_lease().await,
            Self::SnapshotUnderExpiredLease => fencing::run_snapshot_under_expired_lease().await,
            Self::LostReply => forwarding::run_lost_reply().await,
            Self::DeletionBeforeRepeat => forwarding::run_deletion_before_repeat().await,
            Self::KeyExpiry => idempotency::run_key_expiry().await,
            Self::KeyDuringMainOutage => idempotency::run_key_during_main_outage().await,
            Self::ReceiptFiles => idempotency::run_receipt_files().await,
            Self::LongOutage => retries::run_long_outage().await,
            Self::DelayedAttempt => retries::run_delayed_attempt().await,
            Self::RefusedRepetition => retries::run_refused_repetition().await,
            Self::TransactionResets => retries::run_transaction_resets().await,
            Self::IndependentTransactions => transactions::run_independent_transactions().await,
            Self::StreamedCursors => cursors::run_streamed_cursors().await,
            Self::DrainBesideCursor => cursors::run_drain_beside_cursor().await,
            Self::PausedCursor => cursors::run_paused_cursor().await,
            Self::ImbalanceDuringMainWriteOutage => {
                main_outage::run_imbalance_during_write_outage().await
            }
            Self::CommitsDuringMainOutage => main_outage::run_commits_during_outage().await,
            Self::TakeoverAfterMainOutage => main_outage::run_takeover_after_outage().await,
            Self::CommitsAfterMainOutage => main_outage::run_commits_after_outage().await,
            Self::JoinBesideCursors => cursors::run_join_beside_cursors().await,
            Self::CrashingRequest => retries::run_crashing_request().await,
            Self::MassFailure => retries::run_mass_failure().await,
            Self::Revocation => revocation::run_revocation().await,
            Self::RevocationAfterTakeover => revocation::run_revocation_after_takeover().await,
            Self::OverlappingSnapshotRequests => {
                revocation::run_overlapping_snapshot_requests().await
            }
            Self::FrozenSender => forwarding::run_frozen_sender().await,
            Self::RollingRestart => forwarding::run_rolling_restart().await,
            Self::GiverWithoutCheckpoints => hand_over::run_giver_without_checkpoints().await,
            Self::ChainedMoves => hand_over::run_chained_moves().await,
            Self::AuditedMoves => hand_over::run_audited_moves().await,
            Self::ConcurrentDrains => hand_over::run_concurrent_drains().await,
            Self::DelayedClaim => hand_over::run_delayed_claim().await,
            Self::DroppedRetentionGuard => retention::run_dropped_retention_guard().await,
            Self::StalledSegment => retention::run_stalled_segment().await,
            Self::MissesBesideReplays => page_fetches::run_misses_beside_replays().await,
            Self::MissesInOutage => page_fetches::run_misses_in_an_outage().await,
            Self::StalledListings => hand_over::run_stalled_listings().await,
            Self::MovesBetweenTransactions => hand_over::run_moves_between_transactions().await,
            Self::DrainBesideOpenTransactions => {
                transactions::run_drain_beside_open_transactions().await
            }
            Self::SlowDrainBesideTransactions => {
                transactions::run_slow_drain_beside_transactions().await
            }
            Self::JoinBesideOpenTransactions => {
                hand_over::run_join_beside_open_transactions().await
            }
            Self::ReadAfterBucketExport => hand_over::run_read_after_bucket_export().await,
            Self::ReadBesideBusyNode => hand_over::run_read_beside_busy_node().await,
            Self::FaultsOnLimitedLinks => limited_links::run_fault_sequence(true).await,
            Self::FaultsWithDefaultBaseLoad => limited_links::run_fault_sequence(false).await,
            Self::NearlyFullLink => limited_links::run_nearly_full_link().await,
            Self::KillOnLimitedLinks => limited_links::run_kill_and_return().await,
            Self::RestartsOnLimitedLinks => limited_links::run_rolling_restart().await,
            Self::SharedDownloadLimit => limited_links::run_shared_download_limit().await,
            Self::UpdateDuringSnapshot => write_budget::run_update_during_snapshot().await,
            Self::BurstAboveBudget => write_budget::run_burst_above_budget().await,
            Self::MergesUnderFaults => compaction::run_merges_under_faults().await,
            Self::CatalogUnderFaults => catalog::run_catalog_under_faults().await,
            Self::CorruptCatalogBlock => idle_databases::run_corrupt_catalog_block().await,
            Self::SlowRepairDuringDrain => idle_databases::run_slow_repair_during_drain().await,
            Self::ScanOfIdleDatabases => idle_databases::run_scan_of_idle_databases().await,
            Self::ReadsOfIdleDatabases => usage::run_reads_of_idle_databases().await,
            Self::HangingUsageReport => usage::run_hanging_usage_report(false).await,
            Self::DrainBeforeUsageReport => usage::run_hanging_usage_report(true).await,
            Self::UsageOfIncompleteDrain => usage::run_usage_of_incomplete_drain().await,
            Self::UsageOfRepeatedRead => usage::run_usage_of_repeated_read().await,
            Self::ExportDuringMove => abandoned_work::run_export_during_move().await,
            Self::TransfersOfKilledNode => abandoned_work::run_transfers_of_killed_node().await,
            Self::TakeoverBesideAbandonedScans => busy_successor::run_beside_scans().await,
            Self::TakeoverBesideHangingUploads => busy_successor::run_beside_uploads().await,
            Self::ZoneLossAtPeakLoad => limited_links::peak_load::run_zone_loss().await,
            Self::StarvedNodeAtPeakLoad => limited_links::peak_load::run_starved_node().await,
            Self::TakeoverBesideRefill => busy_successor::run_beside_refill().await,
            Self::TakeoverBesideAbandonedFetches => {
                abandoned_work::run_takeover_beside_abandoned_fetches().await
            }
            Self::ReadAfterRevocation => {
                revocation::run_read_after_revocation("BEGIN", false).await
            }
            Self::ReadAfterRevocationAndPause => {
                revocation::run_read_after_revocation("BEGIN", true).await
            }
            Self::WriterAfterRevocation => {
                revocation::run_read_after_revocation("BEGIN IMMEDIATE", false).await
            }
            Self::WriterAfterRevocationAndPause => {
                revocation::run_read_after_revocation("BEGIN IMMEDIATE", true).await
            }
            Self::BlockedJobs => blocked_jobs::run_blocked_jobs().await,
            Self::QueuedJobs => blocked_jobs::run_queued_jobs().await,
            Self::UsageThroughCatalog => usage::run_usage_through_catalog().await,
            Self::LostCatalogBlock => catalog::run_lost_catalog_block().await,
            Self::TakeoverWithDamagedCatalog => catalog::run_takeover_with_damaged_blocks().await,
            Self::StopDuringManifestWrite => compaction::run_stop_during_manifest_write().await,
            Self::AgedLoad => limited_links::run_aged_load().await,
            Self::DriftOnFullCache => limited_links::run_drifting_load_on_full_cache().await,
            Self::UpdatesBeyondCaches => limited_links::run_updates_beyond_the_caches().await,
            Self::QueueOfColdUpdates => limited_links::run_queue_of_cold_updates().await,
            Self::WritesAheadOfMerges => compaction::run_writes_ahead_of_merges().await,
            Self::ScanOfScatteredPages => compaction::run_scan_of_scattered_pages().await,
            Self::SmallDatabaseAheadOfMerges => {
                compaction::run_small_database_ahead_of_merges().await
            }
            Self::MergesAboveDamage => compaction::run_merges_above_damage().await,
            Self::IdleAfterStalledMerges => compaction::run_idle_after_stalled_merges(false).await,
            Self::TakeoverAfterStalledMerges => {
                compaction::run_idle_after_stalled_merges(true).await
            }
            Self::MoveAtFullBudget => stopped_shards::run_move_at_full_budget().await,
            Self::ShutdownDuringSnapshot => stopped_shards::run_shutdown_during_snapshot().await,
            Self::OutageAfterImpairment => repeated_outages::run_outage_after_impairment().await,
            Self::ThrottledNode => degradation::run_throttled_node().await,
            Self::CorruptLayerReferences => compaction::run_corrupt_layer_references().await,
            Self::StoreOutage => forwarding::run_store_outage().await,
            Self::BusyDatabases => balancing::run_busy_databases().await,
            Self::DominantDatabase => balancing::run_dominant_database().await,
            Self::QuarterLink => run_degraded_nodes(&[Link(25)]).await,
            Self::ThreeQuarterLink => run_degraded_nodes(&[Link(75)]).await,
            Self::DistantNode => run_degraded_nodes(&[StoreDelay]).await,
            Self::SlowPeerLink => run_degraded_nodes(&[PeerDelay]).await,
            Self::StarvedNode => run_degraded_nodes(&[Starvation]).await,
            Self::FlappingLink => run_degraded_nodes(&[Flapping]).await,
            Self::ThreeSlowNodes => run_degraded_nodes(&[Link(25), Link(75), StoreDelay]).await,
            Self::SlowRestart => degradation::run_slow_restart().await,
            Self::RestartOnVariableNetwork => degradation::run_restart_on_variable_network().await,
            Self::SlowStore => degradation::run_slow_store().await,
            Self::LostResponses => run_impaired_owner(Hang::Responses).await,
            Self::HangingGets => run_impaired_owner(Hang::Gets).await,
            Self::HangingBlobs => run_impaired_owner(Hang::BlobPuts).await,
            Self::HangingLogUnderLoad => {
                impairments::run_hang_in_busy_cluster("log/", OperationKind::Write).await
            }
            Self::HangingBlobsUnderLoad => {
                impairments::run_hang_in_busy_cluster("blobs/", OperationKind::LargeWrite).await
            }
            Self::SlowLinkOfReceiver => impairments::run_slow_link_of_receiver().await,
            Self::SharedLogHang => {
                impairments::run_shared_hang_beside_idle_nodes(|put| put.get_directory() == "log")
                    .await
            }
            Self::SharedHeartbeatHang => {
                impairments::run_shared_hang_beside_idle_nodes(|put| {
                    put.get_directory() == "heartbeats"
                })
                .await
            }
            Self::SharedLogAndHeartbeatHang => {
                impairments::run_shared_hang_beside_idle_nodes(|put| {
                    matches!(put.get_directory(), "log" | "heartbeats")
                })
                .await
            }
            Self::SharedConditionalPutHang => {
                impairments::run_shared_hang_beside_idle_nodes(|put| put.is_conditional).await
            }
            Self::IdleStoreCutDuringHeartbeatHang => {
                impairments::run_idle_store_cut_during_heartbeat_hang().await
            }
            Self::FaultOfOneKind => failure_rule::run_fault_of_one_kind().await,
            Self::SharedFaultOfOneKind => failure_rule::run_shared_fault_of_one_kind().await,
            Self::HangingPacedUploads => failure_rule::run_hanging_paced_uploads().await,
            Self::HangingLargeDownloads => failure_rule::run_hanging_large_downloads(false).await,
            Self::RestartWithHangingLargeDownloads => {
                failure_rule::run_hanging_large_downloads(true).await
            }
            Self::HangAboveProbeSize => failure_rule::run_hang_above_probe_size(6_000_000).await,
            Self::HangJustAboveProbeSize => {
                failure_rule::run_hang_above_probe_size(3_000_000).await
            }
            Self::OneHangingProbe => failure_rule::run_one_hanging_probe().await,
            Self::LoadFarAboveLinkRate => failure_rule::run_load_far_above_link_rate().await,
            Self::OverloadOfNearlyFullLinks => {
                limited_links::run_overload_of_nearly_full_links().await
            }
            Self::FaultMatrix => fault_matrix::run_matrix_cell().await,
            Self::HangOfMostRequests => failure_rule::run_hang_of_most_requests().await,
            Self::HangingLargeRequests => failure_rule::run_hanging_large_requests().await,
            Self::HangingRequestedSnapshot => failure_rule::run_hanging_requested_snapshot().await,
            Self::PauseAfterShortPauses => failure_rule::run_pause_after_short_pauses().await,
            Self::HeartbeatsOnSlowStore => failure_rule::run_heartbeats_on_slow_store().await,
            Self::HangOfOwnKeys => impairments::run_hang_of_own_keys().await,
            Self::RejoinWithHangingLog => impairments::run_rejoin_with_hanging_log().await,
            Self::StoreCutDuringHeartbeatHang => {
                impairments::run_store_cut_during_heartbeat_hang().await
            }
            Self::SharedBlobHang => impairments::run_shared_blob_hang().await,
            Self::SharedHang => impairments::run_shared_hang().await,
            Self::UnevenCommitSizes => balancing::run_uneven_commit_sizes().await,
            Self::LoadStep => balancing::run_load_step(128, 150).await,
            Self::LoadStepOnFewShards => balancing::run_load_step(32, 50).await,
            Self::StarvedProcessor => capacity::run_starved_processor().await,
            Self::OverloadedProcessor => capacity::run_overloaded_processor().await,
            Self::TakeoverBesideBusyNode => capacity::run_takeover_beside_busy_node().await,
            Self::OverloadDuringProbation => capacity::run_overload_during_probation().await,
            Self::HangingLog => run_impaired_owner(Hang::LogPuts).await,
            Self::ThrottledStore => impairments::run_throttled_store().await,
            Self::CorruptManifest => impairments::run_corrupt_manifest().await,
            Self::RepairedObjects => damaged_objects::run_damaged_objects(false).await,
            Self::RestoredObjects => damaged_objects::run_damaged_objects(true).await,
            Self::JoiningNode => balancing::run_joining_node().await,
            Self::EmptyShards => balancing::run_empty_shards().await,
            Self::LateHeartbeats => congestion::run_late_heartbeats().await,
            Self::IsolatedWatcher => congestion::run_isolated_watcher().await,
            Self::OverloadedNode => congestion::run_overloaded_node().await,
            Self::SaturatedLink => congestion::run_saturated_link().await,
            Self::SlowReceiver => congestion::run_slow_receiver().await,
            Self::LostDrainReplies => congestion::run_lost_drain_replies().await,
            Self::BusySealer => congestion::run_busy_sealer().await,
            Self::DeletedLatestBatches => named_damage::run_deleted_log_end(Duration::ZERO).await,
            Self::TakeoverBehindCheckpoints => {
                write_budget::run_takeover_behind_checkpoints(false, false).await
            }
            Self::TakeoverAfterMoves => {
                write_budget::run_takeover_behind_checkpoints(false, true).await
            }
            Self::TakeoverFromOlderRelease => {
                write_budget::run_takeover_behind_checkpoints(true, false).await
            }
            Self::TakeoverWithUnevenBacklog => {
                write_budget::run_takeover_with_uneven_backlog().await
            }
            Self::CompressibleOverwrites => write_budget::run_compressible_overwrites().await,
            Self::ListingDuringLastDrain => stopped_shards::run_listing_during_last_drain().await,
            Self::HangingCheckpoints => impairments::run_hanging_checkpoints().await,
            Self::SharedHangingCheckpoints => impairments::run_shared_hanging_checkpoints().await,
            Self::RejectingPartition => impairments::run_rejecting_partition().await,
            Self::PartitionAfterStall => impairments::run_partition_after_stall().await,
            Self::PartitionDuringThrottling => impairments::run_partition_during_throttling().await,
            Self::SlowDrainWithDamagedManifest => {
                write_budget::run_drain_with_damaged_manifest(600).await
            }
            Self::HangingDownloads => impairments::run_hanging_downloads().await,
            Self::HangingRelease => impairments::run_hanging_release().await,
            Self::HangingManifestReads => impairments::run_hanging_manifest_reads().await,
            Self::TakeoverAfterStall => impairments::run_takeover_after_stall().await,
            Self::TakeoverBetweenStalls => {
                impairments::run_takeover_between_stalls(Duration::from_millis(6400)).await
            }
            Self::TimedTakeoverBetweenStalls => {
                impairments::run_takeover_between_stalls(Duration::from_secs(5)).await
            }
            Self::TakeoverWithHangingDownloads => {
                impairments::run_takeover_with_hanging_downloads().await
            }
            Self::TakeoverBySuspendedNode => impairments::run_takeover_by_suspended_node().await,
            Self::UndoneSnapshotOfInheritedCommits => {
                copied_objects::run_undone_snapshot(Omission::InheritedCommits, Restart::All).await
            }
            Self::AbandonedLog => copied_objects::run_abandoned_object(AbandonedObject::Log).await,
            Self::AbandonedPack => {
                copied_objects::run_abandoned_object(AbandonedObject::Pack).await
            }
            Self::ColdStartWithSlowListings => {
                impairments::run_cold_start_with_slow_listings(false).await
            }
            Self::LargeColdStartWithSlowListings => {
                impairments::run_cold_start_with_slow_listings(true).await
            }
            Self::SharedHangingDownloads => impairments::run_shared_hanging_downloads().await,
            Self::ColdStartWithThrottledListings => {
                impairments::run_cold_start_with_throttled_listings(false).await
            }
            Self::LargeColdStartWithThrottledListings => {
                impairments::run_cold_start_with_throttled_listings(true).await
            }
            Self::UndoneSnapshotAndLargeColdStart => {
                copied_objects::run_undone_snapshot(
                    Omission::CommitsOfLaterOwner,
                    Restart::AllWithManyPacks,
                )
                .await
            }
            Self::BalancingDuringCut => impairments::run_balancing_during_cut().await,
            Self::ColdStartDuringCut => impairments::run_cold_start_during_cut(Effect::Hold).await,
            Self::ColdStartDuringResets => {
                impairments::run_cold_start_during_cut(Effect::Fail).await
            }
            Self::LateLogProbes => impairments::run_late_log_probes().await,
            Self::OrphanedLogProbes => impairments::run_orphaned_log_probes().await,
            Self::RestartDuringCut => impairments::run_restart_during_cut().await,
            Self::TieDuringRandomStall => impairments::run_tie_during_random_stall().await,
            Self::TieDuringStall => impairments::run_tie_during_stall().await,
            Self::SlowDrainWithOutdatedManifest => {
                write_budget::run_slow_drain_with_outdated_manifest().await
            }
            Self::ResetAfterStall => impairments::run_reset_after_stall().await,
            Self::StallBesideIdlePeers => degradation::run_stall_beside_idle_peers().await,
            Self::SlowNodeDuringLightThrottling => {
                degradation::run_slow_node_during_light_throttling().await
            }
            Self::SharedDelayBesideIdlePeers => {
                degradation::run_shared_delay_beside_idle_peers().await
            }
            Self::WakeBesideOnlyPeer => failure_rule::run_wake_beside_only_peer().await,
            Self::WakeWithClosedConnections => {
                failure_rule::run_wake_with_closed_connections().await
            }
            Self::SlowSurvivorOfZoneLoss => degradation::run_slow_survivor_of_zone_loss().await,
            Self::SharedPartialHang => degradation::run_shared_partial_hang().await,
            Self::RepeatedPauses => degradation::run_repeated_pauses().await,
            Self::StarvedNodeAfterStall => degradation::run_starved_node_after_stall().await,
            Self::VerySlowNodeAfterStall => degradation::run_very_slow_node_after_stall().await,
            Self::ReturnWithIdleLog => degradation::run_return_with_idle_log().await,
            Self::BacklogAfterStall => {
                degradation::run_backlog_after_shared_fault(true, false).await
            }
            Self::BacklogAfterUnnoticedThrottling => {
                degradation::run_backlog_after_shared_fault(false, true).await
            }
            Self::BacklogAfterThrottling => {
                degradation::run_backlog_after_shared_fault(false, false).await
            }
            Self::ReturnOnLimitedLinks => limited_links::run_return_of_slow_node().await,
            Self::DrainWithDamagedManifest => {
                write_budget::run_drain_with_damaged_manifest(0).await
            }
            Self::DamagedNodeRecord => named_damage::run_damaged_node_record().await,
            Self::ListingBesideDamage => named_damage::run_listing_beside_damage().await,
            Self::DeletedLogEnd => {
                named_damage::run_deleted_log_end(Duration::from_millis(300)).await
            }
            Self::DamagedManifestOfLiveOwner => {
                write_budget::run_damaged_manifest_of_live_owner().await
            }
            Self::CopiedBucket => copied_objects::run_copied_bucket().await,
            Self::UndoneRelease => copied_objects::run_undone_release().await,
            Self::UndoneMove => copied_objects::run_undone_move(Restart::None).await,
            Self::UndoneMoveAndRestart => copied_objects::run_undone_move(Restart::Receiver).await,
            Self::ResetAfterRepair => copied_objects::run_reset_after_repair().await,
            Self::RestoreBesideForgottenNode => {
                copied_objects::run_restore_beside_forgotten_node().await
            }
            Self::UndoneSnapshotWithoutPages => {
                copied_objects::run_undone_snapshot(Omission::Creations, Restart::All).await
            }
            Self::UndoneSnapshotOfLaterOwner => {
                copied_objects::run_undone_snapshot(Omission::CommitsOfLaterOwner, Restart::All)
                    .await
            }
            Self::UndoneSnapshotAndColdStart => {
                copied_objects::run_undone_snapshot(Omission::Commits, Restart::All).await
            }
            Self::UndoneSnapshot => {
                copied_objects::run_undone_snapshot(Omission::Commits, Restart::None).await
            }
            Self::UndoneMoveAndColdStart => copied_objects::run_undone_move(Restart::All).await,
        }
    }
}

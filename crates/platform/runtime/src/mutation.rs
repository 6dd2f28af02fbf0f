//! Deliberate protocol bugs, with which the simulator shows that its checks can fail.
//!
//! Only the simulator enables the feature `mutations`. Without it, `is_mutated` is a constant false,
//! so the binary contains neither a switch nor the mutated code.

/// The removal of one safety rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "mutations", derive(strum::EnumString, strum::VariantNames))]
#[cfg_attr(feature = "mutations", strum(serialize_all = "kebab-case"))]
pub enum Mutation {
    /// A commit is acknowledged as soon as it is appended to the log.
    AcknowledgeBeforeUpload,
    /// A stored batch also acknowledges the earlier entries that it does not contain.
    AcknowledgeOutOfOrder,
    /// A read is answered without proof that the node still owns the database.
    SkipReadConfirmation,
    /// A sealer does not wait for the read lease of the node that it seals.
    SkipLeaseWait,
    /// `first_slot` passes slots whose entries are in no segment.
    AdvanceFirstSlotEarly,
    /// A sealer leaves the node record live until its final write.
    SkipFreeze,
    /// A sealer trusts the listing, and leaves empty slots between batches unsealed.
    SkipUnresolvedSlots,
    /// A sealer writes one seal too few.
    ShortenSealWindow,
    /// A sealer also recovers the entries behind a gap.
    RecoverPastGap,
    /// Garbage collection deletes seals.
    DeleteSeals,
    /// A batch counts as stored once one log bucket has it.
    AcknowledgeOneCopy,
    /// The slot window advances once one log bucket has a batch.
    AdvanceWindowOnOneCopy,
    /// A blob counts as stored once one log bucket has it.
    StoreBlobOnce,
    /// One seal resolves a slot.
    SealOneBucket,
    /// A sealer ends the range of each log bucket after that bucket's own last batch.
    SealRangePerBucket,
    /// A sealer waits for the fence of only one log bucket.
    FenceOneBucket,
    /// One log bucket without the fence confirms a read.
    ConfirmByOneGet,
    /// One copy of a new slot confirms a read.
    ConfirmByOneUpload,
    /// A new connection to a log bucket is used without a read of the bucket's identity.
    SkipConnectionCheck,
    /// A sealer does not read the identities of the log buckets after it has resolved the slots.
    SkipSealerIdentityCheck,
    /// A sealer overwrites the result of another.
    OverwriteSealedRecord,
    /// An abandoned log bucket can be added again.
    AddAbandonedBucket,
    /// A log bucket that answers with errors can be abandoned.
    AbandonRefusingBucket,
    /// A main bucket with another name may write to the log buckets.
    IgnoreMainBucketName,
    /// A main bucket with an earlier generation may write to the log buckets.
    IgnoreLaterGeneration,
    /// A starting node does not wait for the next generation of the nodes that may be running.
    SkipGenerationObservation,
    /// A copy of the main bucket collects garbage in the log buckets of the original.
    DeleteInReadOnlyBuckets,
    /// A node starts on a bucket that an older copy has overwritten.
    IgnoreNewerObjects,
    /// A node freezes another whose log buckets it cannot reach.
    FreezeWithoutLogQuorum,
    /// A heartbeat never reports that its node lacks a log quorum.
    HideMissingQuorum,
    /// A snapshot overwrites the manifest of a later epoch, and no claim looks for the objects of that epoch.
    IgnoreManifestEpoch,
    /// A claim forgets the logs that the previous owner inherited.
    DropInheritedLogs,
    /// Replay starts one record before the first that the replica lacks.
    ReplayBeforeCheckpoint,
    /// A node deletes the segments of a shard once it has given the shard away.
    DeleteGrantedRecords,
    /// A grant ends with the last durable record, while later ones may still be acknowledged.
    GrantBeforeDurable,
    /// A delayed grant is used after its sender has claimed the shard again.
    IgnoreGrantEpoch,
    /// A shard serves after its grant.
    ServeDuringRelease,
    /// Garbage collection takes a shard whose records are in a damaged object for one without records.
    CollectDamagedLog,
    /// Garbage collection keeps only the packs of loaded databases.
    CollectIdlePacks,
    /// A stopped shard deletes the packs that only a manifest in flight needs.
    DeletePacksAfterStop,
    /// With a history, a segment omits the records that are in snapshots.
    OmitCheckpointedRecords,
    /// The collection of a sealed log deletes its last segments instead of retiring them.
    DeleteSealedHistory,
    /// A pack is deleted when the last manifest drops it, although a step of the history needs it.
    DeleteRetainedPacks,
    /// A sweep takes the packs that only the history needs for orphans.
    SweepRetainedPacks,
    /// The expiry of a step also deletes the packs that the next step needs.
    ExpireSharedPacks,
    /// The replay of an earlier state ends with the first step whose end time is later.
    EndReplayAtStepTime,
    /// An earlier state is returned although the times of its database's commits run backwards across its time.
    IgnoreTimeReversals,
    /// A recovery keeps the later changes of a missing fork's source.
    IgnoreCopyMarks,
    /// A base may reach the archive before the chunks with its records.
    ArchiveBaseBeforeChunks,
    /// A caller gets usage totals that are in no record and no archived base.
    ReturnUnarchivedUsage,
    /// A bucket whose objects a tool has rewritten counts as the original.
    IgnoreModificationTimes,
    /// A log keeps no unarchived record for a successor.
    RetireUnarchivedRecords,
    /// A starting node's retention and archive become the cluster's, without an explicit option.
    AdoptAnyBackupOptions,
    /// A node advances the horizon by its own wall clock alone.
    ExpireByOwnClock,
    /// An archived base names packs that were not copied.
    ArchiveBaseWithoutPacks,
    /// The archive deletes a pack once its last base does without it.
    ExpireArchivedPacks,
    /// The archive skips the records that a snapshot has passed, although the history has them.
    SkipUnarchivedHistory,
    /// A new owner does not copy the packs that the chunks of earlier owners name.
    OmitInheritedPacks,
    /// The archive's progress passes a gap that no base has followed.
    ReportProgressPastGap,
    /// A replaced owner reports that the archive is complete.
    ReportProgressUnconfirmed,
    /// Chunks do not name the records that a repair has given up.
    ArchiveNoLosses,
    /// An owner continues an archive with records that the main bucket lacks.
    ContinueDivergedArchive,
    /// A base with a damaged pack follows an intact one.
    ArchiveDamagedBase,
    /// The archive and a recovery copy corrupt packs unnoticed.
    CopyPacksUnchecked,
    /// A recovery takes the last listed chunk for the end of the records.
    InferArchiveEnd,
    /// A recovery keeps the tokens that an own issuer has signed for a later database of the same name.
    RecoverNamesakeTokens,
    /// A seal without a quorum ends the log at its last readable record, so later owners reuse sequence numbers.
    TruncateAbandonedLog,
    /// Only the segment writer fills the archive's buffer.
    ArchiveOnlySegments,
    /// A recovery to a time ends at the first base with a later one.
    TrustOneBaseTime,
    /// A recovery at a time has the token settings of that time.
    RecoverRevokedTokens,
    /// A repair replaces the manifest of an owner that is not sealed.
    RepairLiveShard,
    /// A snapshot that began before a large commit replaces that commit's layers.
    ApplySnapshotOverReplacement,
    /// A large commit releases the write lock before its record is durable.
    ShowUndurableLayers,
    /// A repeated request runs again.
    IgnoreReceipts,
    /// Receipts age while the store is unreachable.
    AgeReceiptsInOutage,
    /// A refused repetition of a `COMMIT` with a key gets status 200.
    AbortKeyedCommit,
    /// A write with a key that commits nothing leaves no receipt.
    SkipFailureReceipt,
    /// A token is checked only before its request waits.
    CheckTokenOnce,
    /// A statement on a snapshot that an earlier request pinned is not confirmed.
    TrustPinnedSnapshot,
}

#[cfg(feature = "mutations")]
thread_local! {
    /// Each simulation runs on one thread.
    static MUTATION: std::cell::Cell<Option<Mutation>> = const { std::cell::Cell::new(None) };
    /// Gets the response of each request that commits, which its client may never receive.
    pub static COMMIT_OBSERVER: std::cell::Cell<fn(&[u8])> = const { std::cell::Cell::new(|_| ()) };
}

#[inline(always)]
pub fn observe_commit(_response: &[u8]) {
    #[cfg(feature = "mutations")]
    COMMIT_OBSERVER.get()(_response);
}

#[cfg(feature = "mutations")]
pub fn set_mutation(mutation: Option<Mutation>) {
    MUTATION.set(mutation);
}

#[cfg(feature = "mutations")]
pub fn is_mutated(mutation: Mutation) -> bool {
    MUTATION.get() == Some(mutation)
}

#[cfg(not(feature = "mutations"))]
#[inline(always)]
pub const fn is_mutated(_mutation: Mutation) -> bool {
    false
}

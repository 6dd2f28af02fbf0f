//! Evidence that the checks can fail: without each safety rule, clients see a guarantee broken.

use std::process::Command;

use flotilla_checker::Rule;
use flotilla_runtime::mutation::Mutation;
use flotilla_simulator::{Experiment, Scenario};

const MAX_SEED_COUNT: u64 = 100;

fn assert_mutation_is_caught(mutation: Mutation, scenario: Scenario, rule: Rule) {
    let violates_rule = |mutation, seed| {
        let failure = Experiment { scenario, mutation }.run_seed(seed).failure;
        failure.is_some_and(|failure| failure.violated_rules.contains(&rule))
    };
    let seed = (0..MAX_SEED_COUNT).find(|&seed| violates_rule(Some(mutation), seed));
    let seed = seed.unwrap_or_else(|| panic!("no seed of {scenario:?} violates {rule:?}"));
    assert!(!violates_rule(None, seed), "seed {seed} also fails without {mutation:?}");
}

/// Defines one test for each mutation. The match makes a mutation without a test a compile error.
macro_rules! define_mutation_tests {
    ($($name:ident: $mutation:ident in $scenario:ident violates $rule:ident,)*) => {
        const _: fn(Mutation) = |mutation| match mutation { $(Mutation::$mutation => {})* };
        $(
            #[test]
            fn $name() {
                assert_mutation_is_caught(Mutation::$mutation, Scenario::$scenario, Rule::$rule);
            }
        )*
    };
}

define_mutation_tests! {
    acknowledging_before_the_upload_is_caught:
        AcknowledgeBeforeUpload in StalledUpload violates P1Durability,
    acknowledging_out_of_order_is_caught:
        AcknowledgeOutOfOrder in StalledUpload violates Availability,
    skipping_read_confirmation_is_caught:
        SkipReadConfirmation in PausedOwner violates P2Serializability,
    skipping_the_lease_wait_is_caught:
        SkipLeaseWait in ReadLease violates P2Serializability,
    advancing_first_slot_early_is_caught:
        AdvanceFirstSlotEarly in SegmentDuringStall violates P1Durability,
    skipping_the_freeze_is_caught:
        SkipFreeze in SlowSealer violates Availability,
    skipping_unresolved_slots_is_caught:
        SkipUnresolvedSlots in StalledUpload violates P1Durability,
    shortening_the_seal_window_is_caught:
        ShortenSealWindow in FullSlotWindow violates P1Durability,
    recovering_past_a_gap_is_caught:
        RecoverPastGap in StalledUpload violates Availability,
    deleting_seals_is_caught:
        DeleteSeals in PausedOwner violates P1Durability,
    acknowledging_one_copy_is_caught:
        AcknowledgeOneCopy in SingleBatchCopy violates P1Durability,
    advancing_the_window_on_one_copy_is_caught:
        AdvanceWindowOnOneCopy in WindowInOneBucket violates P1Durability,
    storing_a_blob_once_is_caught:
        StoreBlobOnce in SingleBlobCopy violates Integrity,
    sealing_one_bucket_is_caught:
        SealOneBucket in SealerWithLaggingBucket violates P1Durability,
    sealing_a_range_per_bucket_is_caught:
        SealRangePerBucket in LagBeyondTheWindow violates P1Durability,
    fencing_one_bucket_is_caught:
        FenceOneBucket in DelayedFence violates P2Serializability,
    confirming_by_one_get_is_caught:
        ConfirmByOneGet in GetFromUnsealedBucket violates P2Serializability,
    confirming_by_one_upload_is_caught:
        ConfirmByOneUpload in PutToUnsealedBucket violates P2Serializability,
    skipping_the_connection_check_is_caught:
        SkipConnectionCheck in EmptyRestartAfterSeal violates P1Durability,
    skipping_the_sealers_identity_check_is_caught:
        SkipSealerIdentityCheck in BucketEmptiedDuringSeal violates P1Durability,
    overwriting_a_sealed_record_is_caught:
        OverwriteSealedRecord in SealersWithDifferentTails violates Integrity,
    adding_an_abandoned_bucket_is_caught:
        AddAbandonedBucket in ReturnOfAbandonedBucket violates Integrity,
    abandoning_a_refusing_bucket_is_caught:
        AbandonRefusingBucket in AbandonmentOfRefusingBucket violates P1Durability,
    ignoring_the_name_of_the_main_bucket_is_caught:
        IgnoreMainBucketName in CopyOfStoppedOriginal violates Integrity,
    ignoring_a_later_generation_is_caught:
        IgnoreLaterGeneration in OverwrittenMainBucket violates P1Durability,
    skipping_the_observation_of_the_generation_is_caught:
        SkipGenerationObservation in CopyBesideRunningOriginal violates Integrity,
    deleting_in_read_only_buckets_is_caught:
        DeleteInReadOnlyBuckets in CopyOfStoppedOriginal violates Integrity,
    ignoring_newer_objects_is_caught:
        IgnoreNewerObjects in OverwrittenMainBucket violates P1Durability,
    freezing_without_a_log_quorum_is_caught:
        FreezeWithoutLogQuorum in ZonePartition violates Availability,
    hiding_a_missing_log_quorum_is_caught:
        HideMissingQuorum in ZonePartition violates Availability,
    ignoring_the_manifest_epoch_is_caught:
        IgnoreManifestEpoch in PausedOwner violates P1Durability,
    dropping_inherited_logs_is_caught:
        DropInheritedLogs in ChainedMoves violates Availability,
    deleting_granted_records_is_caught:
        DeleteGrantedRecords in ChainedMoves violates Availability,
    granting_before_durability_is_caught:
        GrantBeforeDurable in ChainedMoves violates P1Durability,
    ignoring_the_epoch_of_a_grant_is_caught:
        IgnoreGrantEpoch in DelayedClaim violates P1Durability,
    replaying_before_the_checkpoint_is_caught:
        ReplayBeforeCheckpoint in RandomFaults violates Availability,
    serving_during_a_release_is_caught:
        ServeDuringRelease in RollingRestart violates P1Durability,
    collecting_a_damaged_log_is_caught:
        CollectDamagedLog in RestoredObjects violates P1Durability,
    collecting_the_packs_of_idle_databases_is_caught:
        CollectIdlePacks in CatalogUnderFaults violates P1Durability,
    deleting_packs_after_a_stop_is_caught:
        DeletePacksAfterStop in StopDuringManifestWrite violates P1Durability,
    omitting_checkpointed_records_is_caught:
        OmitCheckpointedRecords in RestoresUnderFaults violates P1Durability,
    deleting_the_history_of_a_sealed_log_is_caught:
        DeleteSealedHistory in RestoresUnderFaults violates P1Durability,
    deleting_retained_packs_is_caught:
        DeleteRetainedPacks in RestoresUnderFaults violates P1Durability,
    sweeping_retained_packs_is_caught:
        SweepRetainedPacks in RestoresUnderFaults violates P1Durability,
    expiring_shared_packs_is_caught:
        ExpireSharedPacks in RestoresUnderFaults violates P1Durability,
    ending_a_replay_at_the_time_of_its_step_is_caught:
        EndReplayAtStepTime in RestoresDuringLargeSnapshots violates P1Durability,
    ignoring_reversed_times_is_caught:
        IgnoreTimeReversals in RestoresAfterWrongClock violates P1Durability,
    retiring_unarchived_records_is_caught:
        RetireUnarchivedRecords in MainBucketLossAfterLargeTakeover violates P1Durability,
    ignoring_modification_times_is_caught:
        IgnoreModificationTimes in NamesakeOfStoppedOriginal violates Integrity,
    ignoring_copy_marks_is_caught:
        IgnoreCopyMarks in RecoveryWithoutFork violates P1Durability,
    archiving_a_base_before_its_chunks_is_caught:
        ArchiveBaseBeforeChunks in BaseWithUnarchivedCopyMark violates P1Durability,
    returning_unarchived_usage_is_caught:
        ReturnUnarchivedUsage in UsageBeforeBase violates P1Durability,
    adopting_any_backup_options_is_caught:
        AdoptAnyBackupOptions in DifferingBackupOptions violates P1Durability,
    expiring_by_one_clock_is_caught:
        ExpireByOwnClock in ExpiryWithWrongClock violates P1Durability,
    archiving_a_base_without_its_packs_is_caught:
        ArchiveBaseWithoutPacks in ArchiveUnderFaults violates P1Durability,
    expiring_archived_packs_early_is_caught:
        ExpireArchivedPacks in RecoveriesNearHorizon violates P1Durability,
    recovering_revoked_tokens_is_caught:
        RecoverRevokedTokens in ArchiveUnderFaults violates P1Durability,
    skipping_unarchived_history_is_caught:
        SkipUnarchivedHistory in NewOwnerAfterSnapshots violates P1Durability,
    omitting_inherited_packs_is_caught:
        OmitInheritedPacks in NewOwnerAfterSnapshots violates P1Durability,
    reporting_progress_past_a_gap_is_caught:
        ReportProgressPastGap in GapWithoutBase violates P1Durability,
    reporting_unconfirmed_progress_is_caught:
        ReportProgressUnconfirmed in ReportOfReplacedOwner violates P1Durability,
    archiving_no_losses_is_caught:
        ArchiveNoLosses in ArchiveAfterRepair violates P1Durability,
    continuing_a_diverged_archive_is_caught:
        ContinueDivergedArchive in ArchiveAfterRestoredBucket violates P1Durability,
    archiving_a_damaged_base_is_caught:
        ArchiveDamagedBase in DamagedPackBeforeItsCopy violates P1Durability,
    copying_unchecked_packs_is_caught:
        CopyPacksUnchecked in DamageOfEachArchivedObject violates P1Durability,
    inferring_the_end_of_the_archive_is_caught:
        InferArchiveEnd in DamageOfEachArchivedObject violates P1Durability,
    recovering_the_tokens_of_a_namesake_is_caught:
        RecoverNamesakeTokens in RecoveryOfReusedName violates P1Durability,
    truncating_an_abandoned_log_is_caught:
        TruncateAbandonedLog in ArchiveAfterAbandonment violates P1Durability,
    archiving_only_segments_is_caught:
        ArchiveOnlySegments in ArchiveWithoutMainBucket violates P1Durability,
    trusting_the_time_of_one_base_is_caught:
        TrustOneBaseTime in RecoveryAfterWrongClock violates P1Durability,
    repairing_a_live_shard_is_caught:
        RepairLiveShard in RepairedObjects violates P1Durability,
    applying_a_snapshot_over_a_large_commit_is_caught:
        ApplySnapshotOverReplacement in FaultsBesideSpills violates P1Durability,
    showing_undurable_layers_is_caught:
        ShowUndurableLayers in ReadOfUndurableLayers violates P1Durability,
    ignoring_receipts_is_caught:
        IgnoreReceipts in LostReply violates ExactlyOnce,
    aging_receipts_in_an_outage_is_caught:
        AgeReceiptsInOutage in LongOutage violates ExactlyOnce,
    aborting_a_commit_with_a_key_is_caught:
        AbortKeyedCommit in RefusedRepetition violates DefiniteFailure,
    skipping_the_receipt_of_a_failure_is_caught:
        SkipFailureReceipt in DelayedAttempt violates DefiniteFailure,
    checking_a_token_once_is_caught:
        CheckTokenOnce in Revocation violates Revocation,
    trusting_a_pinned_snapshot_is_caught:
        TrustPinnedSnapshot in RevocationAfterTakeover violates Revocation,
}

#[test]
fn default_build_has_no_mutations() {
    let has_mutations = |selection: &[&str]| {
        let output = Command::new(env!("CARGO"))
            .args(["tree", "--offline", "--edges=features", "--invert=flotilla-runtime"])
            .args(selection)
            .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
            .output()
            .unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8_lossy(&output.stdout).contains(r#"feature "mutations""#)
    };
    assert!(!has_mutations(&[]), "a default member of the workspace enables the mutations");
    assert!(has_mutations(&["--package=flotilla-simulator"]));
}

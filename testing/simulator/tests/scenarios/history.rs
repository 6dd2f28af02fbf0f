use flotilla_simulator::Scenario;

use crate::{assert_seeds_pass, count_failures};

#[test]
fn earlier_states_equal_the_recorded_ones_under_random_faults() {
    for scenario in [Scenario::RestoresUnderFaults, Scenario::RestoresUnderZoneFaults] {
        let summary = assert_seeds_pass(scenario, 150);
        for event in [
            "history.checked",
            "history.equal",
            "history.expired",
            "history.restore",
            "history.undelete",
        ] {
            let seed_count = summary.coverage.get_count(event);
            assert!(seed_count >= 30, "{event} occurred only {seed_count} times in {scenario:?}");
        }
    }
}

#[test]
fn earlier_states_are_exact_while_large_snapshots_upload() {
    assert_seeds_pass(Scenario::RestoresDuringLargeSnapshots, 6);
}

#[test]
fn earlier_states_are_exact_or_refused_after_a_clock_was_ahead() {
    let summary = assert_seeds_pass(Scenario::RestoresAfterWrongClock, 12);
    assert!(summary.coverage.get_count("history.ambiguous") > 0);
}

#[test]
fn repeated_restore_reports_the_time_of_its_own_commit() {
    assert_seeds_pass(Scenario::RepeatedRestore, 10);
}

#[test]
fn pages_of_a_deleted_database_leave_an_idle_shard() {
    assert_seeds_pass(Scenario::DeletedPagesInIdleShard, 8);
}

#[test]
fn node_with_other_backup_options_deletes_nothing_and_does_not_start() {
    assert_seeds_pass(Scenario::DifferingBackupOptions, 8);
}

#[test]
fn running_nodes_follow_a_change_of_the_retention_and_the_archive() {
    assert_seeds_pass(Scenario::ChangedBackupOptions, 6);
}

#[test]
fn wrong_clocks_expire_no_earlier_state() {
    assert_seeds_pass(Scenario::ExpiryWithWrongClock, 8);
}

#[test]
fn recovery_is_complete_within_the_grace_period_and_names_a_later_expiry() {
    assert_seeds_pass(Scenario::RecoveryBesideExpiry, 6);
}

#[test]
fn recovery_refuses_a_time_that_has_expired_without_a_horizon() {
    assert_seeds_pass(Scenario::RecoveryBeforeUnknownHorizon, 4);
}

#[test]
fn recovery_has_the_other_databases_after_a_commit_by_a_fast_clock() {
    assert_seeds_pass(Scenario::RecoveryAfterFastCommit, 2);
}

#[test]
#[should_panic(expected = "known issue: a commit by a fast clock ends later restores")]
fn database_has_recent_states_after_its_commit_by_a_fast_clock_has_expired() {
    let failure_count =
        count_failures(Scenario::RestoreAfterFastCommit, 2, "the export of a recent state");
    assert_eq!(failure_count, 0, "known issue: a commit by a fast clock ends later restores");
}

#[test]
#[should_panic(expected = "known issue: a commit by a fast clock ends later restores")]
fn database_has_recent_states_after_a_commit_by_the_fast_clock_of_an_earlier_owner() {
    let failure_count =
        count_failures(Scenario::RestartAfterFastCommit, 1, "the export of a recent state failed");
    assert_eq!(failure_count, 0, "known issue: a commit by a fast clock ends later restores");
}

#[test]
#[should_panic(expected = "known issue: a commit by a fast clock ends later restores")]
fn states_directly_after_a_commit_by_a_fast_clock_are_exact() {
    let failure_count = count_failures(Scenario::ChangesAfterFastCommit, 4, "the ");
    assert_eq!(failure_count, 0, "known issue: a commit by a fast clock ends later restores");
}

#[test]
fn slow_clocks_change_no_earlier_state() {
    assert_seeds_pass(Scenario::RestartWithSlowClocks, 4);
    assert_seeds_pass(Scenario::SlowCommitBesideSlowStore, 4);
}

#[test]
fn earlier_states_are_exact_or_refused_after_a_fast_node() {
    assert_seeds_pass(Scenario::RestoresAfterFastNode, 12);
}

#[test]
fn recovery_without_a_fork_ends_its_source_there() {
    assert_seeds_pass(Scenario::RecoveryWithoutFork, 24);
    assert_seeds_pass(Scenario::BaseWithUnarchivedCopyMark, 3);
}

#[test]
fn recovery_has_returned_usage_totals_without_their_base() {
    assert_seeds_pass(Scenario::UsageBeforeBase, 24);
}

#[test]
fn deletion_by_a_slow_clock_stays_in_the_history() {
    assert_seeds_pass(Scenario::DeletionBySlowClock, 2);
}

#[test]
fn clock_that_is_behind_makes_no_earlier_state_ambiguous() {
    assert_seeds_pass(Scenario::RestoresBeforeSlowClock, 2);
}

#[test]
fn archive_has_the_earliest_states_of_the_retention() {
    assert_seeds_pass(Scenario::RecoveriesNearHorizon, 4);
}

#[test]
fn history_levels_off_and_frees_the_space_of_deleted_databases() {
    assert_seeds_pass(Scenario::HistoryExpiry, 4);
}

#[test]
fn takeovers_manifests_and_restores_do_not_grow_with_the_history() {
    assert_seeds_pass(Scenario::LongHistory, 2);
}

#[test]
fn cluster_is_recovered_from_an_archive_that_was_written_under_random_faults() {
    let summary = assert_seeds_pass(Scenario::ArchiveUnderFaults, 150);
    for event in ["archive.exact", "archive.live_drill", "history.checked"] {
        assert!(summary.coverage.get_count(event) >= 30, "{event} is rare");
    }
}

#[test]
fn archive_outage_delays_no_commit_and_bucket_loss_loses_at_most_ten_seconds() {
    assert_seeds_pass(Scenario::BucketLoss, 4);
}

#[test]
fn history_survives_the_replacement_of_each_log_bucket() {
    assert_seeds_pass(Scenario::HistoryAfterBucketReplacements, 6);
}

#[test]
fn late_progress_report_does_not_lower_the_complete_time() {
    assert_seeds_pass(Scenario::LateProgressReport, 5);
}

#[test]
fn base_ahead_of_its_chunks_is_no_gap_at_an_earlier_time() {
    assert_seeds_pass(Scenario::BaseAheadOfChunks, 5);
}

#[test]
fn gap_after_an_idle_time_is_none_for_that_time() {
    assert_seeds_pass(Scenario::GapAfterIdleTime, 8);
}

#[test]
fn moves_and_takeovers_leave_no_gap_in_the_archive() {
    assert_seeds_pass(Scenario::ArchiveThroughNewOwners, 12);
}

#[test]
fn takeover_during_an_archive_outage_is_no_gap_at_an_earlier_time() {
    assert_seeds_pass(Scenario::TakeoverDuringArchiveOutage, 2);
}

#[test]
fn emptied_archive_is_filled_again() {
    assert_seeds_pass(Scenario::EmptiedArchive, 12);
}

#[test]
fn new_owner_archives_the_records_and_packs_that_snapshots_have_passed() {
    assert_seeds_pass(Scenario::NewOwnerAfterSnapshots, 12);
}

#[test]
fn progress_passes_no_gap_before_its_base() {
    assert_seeds_pass(Scenario::GapWithoutBase, 3);
}

#[test]
fn replaced_owner_reports_no_progress() {
    assert_seeds_pass(Scenario::ReportOfReplacedOwner, 3);
}

#[test]
fn archive_gets_commits_after_the_loss_of_the_main_bucket() {
    assert_seeds_pass(Scenario::ArchiveWithoutMainBucket, 24);
}

#[test]
fn archive_gets_commits_after_a_large_replay_and_the_loss_of_the_main_bucket() {
    assert_seeds_pass(Scenario::MainBucketLossAfterLargeReplay, 4);
}

#[test]
fn archive_gets_commits_after_a_large_takeover_and_the_loss_of_the_main_bucket() {
    assert_seeds_pass(Scenario::MainBucketLossAfterLargeTakeover, 3);
}

#[test]
fn archive_gets_commits_after_a_stall_a_new_owner_and_the_loss_of_the_main_bucket() {
    assert_seeds_pass(Scenario::MainBucketLossAfterStall, 12);
}

#[test]
fn recovery_revokes_the_issuer_tokens_of_a_reused_name() {
    assert_seeds_pass(Scenario::RecoveryOfReusedName, 12);
}

#[test]
fn wrong_clock_ends_no_other_database_early() {
    assert_seeds_pass(Scenario::RecoveryAfterWrongClock, 8);
}

#[test]
fn recovery_is_right_or_names_each_damaged_object() {
    assert_seeds_pass(Scenario::DamageOfEachArchivedObject, 8);
}

#[test]
fn damaged_pack_neither_stops_nor_reaches_the_archive() {
    assert_seeds_pass(Scenario::DamagedPackBeforeItsCopy, 6);
}

#[test]
fn recovery_skips_the_records_that_a_repair_has_given_up() {
    assert_seeds_pass(Scenario::ArchiveAfterRepair, 16);
}

#[test]
fn recovery_skips_the_records_of_abandoned_log_buckets() {
    assert_seeds_pass(Scenario::ArchiveAfterAbandonment, 8);
}

#[test]
fn archive_that_ends_with_a_base_is_not_continued_from_a_copy_of_the_main_bucket() {
    assert_seeds_pass(Scenario::IdleArchiveAfterRestoredBucket, 8);
}

#[test]
fn archive_is_not_continued_from_a_copy_with_an_equal_checkpoint() {
    assert_seeds_pass(Scenario::EqualCheckpointAfterRestoredBucket, 4);
}

#[test]
fn archive_is_not_continued_from_a_copy_of_the_main_bucket() {
    assert_seeds_pass(Scenario::ArchiveAfterRestoredBucket, 8);
}

#[test]
fn takeovers_leave_no_gap_in_the_archive_without_a_history() {
    assert_seeds_pass(Scenario::NewOwnersWithoutHistory, 6);
}

#[test]
fn archive_starts_although_the_main_bucket_is_lost_just_after_a_restart() {
    assert_seeds_pass(Scenario::MainBucketLossAfterStart, 4);
}

#[test]
fn lost_end_of_a_log_blocks_no_earlier_state() {
    assert_seeds_pass(Scenario::HistoryAfterLostLogTail, 12);
}

#[test]
fn repair_brings_back_no_database_whose_name_was_reused() {
    assert_seeds_pass(Scenario::RepairAfterReusedName, 6);
}

#[test]
fn retired_log_buckets_are_not_listed_once_their_blobs_are_copied() {
    assert_seeds_pass(Scenario::StartAfterCopiedBlobs, 2);
}

#[test]
fn continued_recovery_has_one_state_of_a_fork_and_its_source() {
    assert_seeds_pass(Scenario::ContinuedRecovery, 3);
}

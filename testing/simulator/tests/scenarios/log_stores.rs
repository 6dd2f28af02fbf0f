//! An operator's steps with log stores and with copies of the main bucket, and partitions of zones.

use flotilla_simulator::Scenario;

use super::{assert_seeds_pass, count_failures};

#[test]
fn copy_writes_nothing_to_the_log_buckets_of_its_original() {
    assert_seeds_pass(Scenario::CopyBesideRunningOriginal, 16);
    assert_seeds_pass(Scenario::CopyOfStoppedOriginal, 12);
    assert_seeds_pass(Scenario::RehearsedUpgrade, 8);
}

#[test]
fn namesake_writes_nothing_to_the_log_buckets_of_a_stopped_original() {
    assert_seeds_pass(Scenario::NamesakeOfStoppedOriginal, 12);
}

#[test]
fn namesake_writes_nothing_to_the_archive_of_a_stopped_original() {
    assert_seeds_pass(Scenario::NamesakeWithArchive, 4);
}

#[test]
fn outdated_copy_does_not_adopt_the_log_buckets() {
    assert_seeds_pass(Scenario::AdoptionByOutdatedCopy, 4);
}

#[test]
#[should_panic(expected = "known issue: a namesake of a stopped main bucket counts as that bucket")]
fn namesake_with_equal_times_writes_nothing_to_the_log_buckets_of_a_stopped_original() {
    let failure_count =
        count_failures(Scenario::NamesakeWithOriginalTimes, 4, "a copy has written");
    assert_eq!(
        failure_count, 0,
        "known issue: a namesake of a stopped main bucket counts as that bucket"
    );
}

#[test]
fn cluster_moves_to_another_main_bucket_with_its_log_buckets() {
    assert_seeds_pass(Scenario::AdoptionByCopy, 6);
}

#[test]
fn older_copy_over_the_main_bucket_is_refused() {
    assert_seeds_pass(Scenario::OverwrittenMainBucket, 24);
}

#[test]
fn bucket_that_answers_with_errors_is_not_abandoned() {
    assert_seeds_pass(Scenario::AbandonmentOfRefusingBucket, 3);
}

#[test]
fn abandoned_bucket_never_returns() {
    assert_seeds_pass(Scenario::ReturnOfAbandonedBucket, 3);
}

#[test]
fn commits_wait_for_a_bucket_that_an_earlier_release_has_added_again() {
    assert_seeds_pass(Scenario::BucketAddedAgainByEarlierRelease, 6);
}

#[test]
fn side_with_a_log_quorum_serves_within_5_s_of_a_partition() {
    assert_seeds_pass(Scenario::ZonePartition, 40);
}

#[test]
fn node_that_cannot_confirm_reads_is_replaced() {
    assert_seeds_pass(Scenario::ReadsWithoutLogQuorum, 10);
}

#[test]
fn partition_without_any_log_quorum_fences_no_node() {
    assert_seeds_pass(Scenario::PartitionWithSharedOutage, 10);
}

#[test]
fn guarantees_hold_under_random_steps_of_an_operator() {
    let summary = assert_seeds_pass(Scenario::RandomOperatorSteps, 100);
    for event in ["operator.copy", "operator.abandonment", "operator.quorum_abandonment"] {
        let seed_count = summary.coverage.get_count(event);
        assert!(seed_count >= 10, "{event} occurred in only {seed_count} seeds");
    }
}

#[test]
fn takeover_does_not_wait_for_a_slow_log_bucket() {
    assert_seeds_pass(Scenario::TakeoverBesideSlowBucket, 12);
}

#[test]
fn takeover_does_not_wait_for_removed_log_buckets() {
    assert_seeds_pass(Scenario::TakeoverAfterRemovedBuckets, 8);
}

#[test]
fn retired_log_buckets_are_read_at_their_last_endpoints() {
    assert_seeds_pass(Scenario::ChangeAfterNewEndpoints, 4);
}

#[test]
fn late_start_does_not_undo_a_later_change_of_log_stores() {
    assert_seeds_pass(Scenario::LateStartWithOutdatedBuckets, 4);
}

#[test]
fn peers_notice_deleted_batches_after_the_last_heartbeat() {
    assert_seeds_pass(Scenario::DeletedLatestBatchesBesidePeers, 8);
}

#[test]
#[should_panic(expected = "known issue: a bucket that has just been emptied acknowledges a commit")]
fn replaced_owner_commits_nothing_in_a_bucket_that_is_emptied_beneath_its_connections() {
    let failure_count = count_failures(Scenario::BucketEmptiedAfterSeal, 3, "P1Durability");
    assert_eq!(
        failure_count, 0,
        "known issue: a bucket that has just been emptied acknowledges a commit"
    );
}

#[test]
fn takeover_discards_no_commit_of_an_export_without_one_log_bucket() {
    assert_seeds_pass(Scenario::ExportOfSingleCopy, 6);
}

#[test]
#[should_panic(expected = "known issue: an export without one log bucket shows a pending commit")]
fn takeover_discards_no_commit_of_a_read_only_export_without_one_log_bucket() {
    let failure_count =
        count_failures(Scenario::ReadOnlyExportOfSingleCopy, 2, "a takeover has discarded");
    assert_eq!(
        failure_count, 0,
        "known issue: an export without one log bucket shows a pending commit"
    );
}

#[test]
fn outage_of_the_main_bucket_stops_commits_only_at_the_write_budget() {
    assert_seeds_pass(Scenario::CommitsDuringMainOutage, 1);
}

#[test]
fn records_of_an_outage_of_the_main_bucket_stop_no_commit_after_it() {
    assert_seeds_pass(Scenario::CommitsAfterMainOutage, 4);
}

#[test]
fn change_of_all_log_stores_without_a_generation_loses_no_commit() {
    assert_seeds_pass(Scenario::ChangeWithoutGeneration, 4);
}

#[test]
fn copy_writes_nothing_to_the_archive_of_its_original() {
    assert_seeds_pass(Scenario::CopyWithSameArchive, 16);
}

#[test]
fn adoption_waits_for_an_archive_that_fails_at_the_start() {
    assert_seeds_pass(Scenario::ArchiveAdoptionDuringOutage, 3);
}

#[test]
fn declared_copy_does_not_take_the_archive_of_an_earlier_release() {
    assert_seeds_pass(Scenario::CopyWithUnnamedArchive, 6);
}

#[test]
fn undeclared_copy_does_not_take_the_archive_of_an_earlier_release() {
    assert_seeds_pass(Scenario::UndeclaredCopyWithUnnamedArchive, 6);
}

#[test]
#[should_panic(expected = "known issue: a copy with equal times takes an unnamed archive")]
fn copy_with_equal_times_does_not_take_the_archive_of_an_earlier_release() {
    let failure_count =
        count_failures(Scenario::ExactCopyWithUnnamedArchive, 2, "a copy has written");
    assert_eq!(failure_count, 0, "known issue: a copy with equal times takes an unnamed archive");
}

#[test]
#[should_panic(expected = "known issue: a moved cluster needs origin-time")]
fn moved_cluster_starts_without_origin_time() {
    let failure_count = count_failures(Scenario::LossOfOriginTime, 2, "the moved cluster");
    assert_eq!(failure_count, 0, "known issue: a moved cluster needs origin-time");
}

#[test]
fn copy_adopts_the_archive_of_a_stopped_original() {
    assert_seeds_pass(Scenario::ArchiveAdoption, 6);
}

#[test]
fn stopped_cluster_starts_with_a_damaged_generation() {
    assert_seeds_pass(Scenario::DamagedGeneration, 6);
}

#[test]
fn outdated_copy_with_a_damaged_generation_writes_nothing_to_the_log_buckets() {
    assert_seeds_pass(Scenario::CopyWithDamagedGeneration, 4);
}

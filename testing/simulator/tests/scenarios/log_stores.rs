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
#[should_panic(expected = "known issue: a namesake of a stopped main bucket counts as that bucket")]
fn namesake_writes_nothing_to_the_log_buckets_of_a_stopped_original() {
    let failure_count =
        count_failures(Scenario::NamesakeOfStoppedOriginal, 4, "a copy has written");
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
fn partition_without_any_log_quorum_fences_no_node() {
    assert_seeds_pass(Scenario::PartitionWithSharedOutage, 10);
}

//! A quick fixed set of seeds of every scenario.

mod failure_rule;
mod fault_matrix;
mod history;
mod limited_links;
mod log_stores;
mod planned_moves;
mod takeovers;

use std::num::NonZeroUsize;

use flotilla_simulator::{Experiment, Failure, Scenario, Summary};

fn assert_seeds_pass(scenario: Scenario, seed_count: u64) -> Summary {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(4);
    let experiment = Experiment { scenario, mutation: None };
    let summary = experiment.run_seeds(0..seed_count, thread_count, |_, _| true);
    assert!(summary.failures.is_empty(), "{scenario:?} failed: {:#?}", summary.failures);
    assert_eq!(summary.seed_count, seed_count);
    summary
}

#[test]
fn guarantees_hold_under_random_faults_of_zones() {
    let summary = assert_seeds_pass(Scenario::RandomZoneFaults, 300);
    for event in
        ["fault.asymmetric_cut", "fault.bucket_change", "fault.bucket_destroyed", "fault.zone_cut"]
    {
        let seed_count = summary.coverage.get_count(event);
        assert!(seed_count >= 10, "{event} occurred in only {seed_count} seeds");
    }
}

#[test]
fn damaged_response_does_not_make_a_sealer_record_damage() {
    assert_seeds_pass(Scenario::DamagedResponsesDuringSeal, 10);
}

#[test]
fn one_intact_copy_of_a_batch_or_blob_is_enough() {
    assert_seeds_pass(Scenario::DamagedCopies, 30);
}

#[test]
fn dead_log_bucket_gets_few_requests_and_keeps_no_garbage() {
    assert_seeds_pass(Scenario::BucketOutageUnderLoad, 4);
}

#[test]
fn node_gets_shards_again_after_a_pause_during_uploads() {
    assert_seeds_pass(Scenario::ReturnAfterPausedUploads, 12);
}

#[test]
fn quorum_rules_hold_in_their_races() {
    for scenario in [
        Scenario::SingleBatchCopy,
        Scenario::SingleBlobCopy,
        Scenario::WindowInOneBucket,
        Scenario::SealerWithLaggingBucket,
        Scenario::LagBeyondTheWindow,
        Scenario::DelayedFence,
        Scenario::GetFromUnsealedBucket,
        Scenario::PutToUnsealedBucket,
        Scenario::EmptyRestartAfterSeal,
        Scenario::BucketEmptiedDuringSeal,
        Scenario::SealersWithDifferentTails,
    ] {
        assert_seeds_pass(scenario, 10);
    }
}

#[test]
fn guarantees_hold_under_random_faults() {
    let summary = assert_seeds_pass(Scenario::RandomFaults, 300);
    for event in [
        "commit.acknowledged",
        "commit.unacknowledged",
        "fault.disk",
        "fault.pause_with_stopped_clock",
        "fault.repair",
        "fault.seal_from_outside",
        "fault.store_landing_after_death",
        "flotilla_fenced_total",
        "flotilla_merged_bytes_total",
        "flotilla_repeated_requests_total",
        "flotilla_shard_moves_total",
        "flotilla_snapshots_total",
        "flotilla_sql_suspensions_total",
        "store.delete.layers",
        "store.delete.segments",
        "store.put.blobs",
    ] {
        let seed_count = summary.coverage.get_count(event);
        assert!(seed_count >= 10, "{event} occurred in only {seed_count} seeds");
    }
    // About 4% of the seeds have this event.
    assert!(summary.coverage.get_count("fault.long_clock_jump") > 0, "no clock made a long jump");
}

#[test]
fn compaction_keeps_up_beside_cache_misses() {
    assert_seeds_pass(Scenario::AgedLoad, 3);
}

#[test]
fn commit_waits_for_one_miss_at_most() {
    assert_seeds_pass(Scenario::UpdatesBeyondCaches, 2);
}

#[test]
fn active_databases_stay_in_a_full_cache() {
    assert_seeds_pass(Scenario::DriftOnFullCache, 1);
}

#[test]
fn long_queue_of_cold_updates_fetches_side_by_side() {
    assert_seeds_pass(Scenario::QueueOfColdUpdates, 2);
}

#[test]
fn idle_databases_survive_faults() {
    let summary = assert_seeds_pass(Scenario::CatalogUnderFaults, 100);
    for event in
        ["catalog.change", "flotilla_catalog_loads_total", "flotilla_catalog_evictions_total"]
    {
        let seed_count = summary.coverage.get_count(event);
        assert!(seed_count >= 90, "{event} occurred in only {seed_count} seeds");
    }
}

#[test]
fn lost_catalog_block_is_an_error() {
    assert_seeds_pass(Scenario::LostCatalogBlock, 4);
}

#[test]
fn corrupt_catalog_block_fails_only_its_databases() {
    assert_seeds_pass(Scenario::CorruptCatalogBlock, 8);
}

#[test]
fn slow_repair_during_a_drain_keeps_the_packs_of_idle_databases() {
    assert_seeds_pass(Scenario::SlowRepairDuringDrain, 8);
}

#[test]
fn reads_store_only_a_usage_report_which_survives_two_kills() {
    assert_seeds_pass(Scenario::ReadsOfIdleDatabases, 4);
}

#[test]
fn takeover_does_without_a_usage_report_that_hangs() {
    assert_seeds_pass(Scenario::HangingUsageReport, 4);
}

#[test]
fn incomplete_drain_loses_no_usage() {
    assert_seeds_pass(Scenario::UsageOfIncompleteDrain, 3);
}

#[test]
fn repeated_read_counts_once() {
    assert_seeds_pass(Scenario::UsageOfRepeatedRead, 4);
}

#[test]
fn killed_node_frees_its_transfers() {
    assert_seeds_pass(Scenario::TransfersOfKilledNode, 3);
}

#[test]
fn abandoned_fetches_delay_no_claim() {
    assert_seeds_pass(Scenario::TakeoverBesideAbandonedFetches, 2);
}

#[test]
fn live_owner_answers_no_revoked_token() {
    assert_seeds_pass(Scenario::ReadAfterRevocation, 4);
    assert_seeds_pass(Scenario::WriterAfterRevocation, 4);
}

#[test]
fn paused_owner_answers_no_revoked_token() {
    assert_seeds_pass(Scenario::ReadAfterRevocationAndPause, 4);
}

#[test]
fn node_that_can_run_no_sql_loses_its_shards() {
    assert_seeds_pass(Scenario::BlockedJobs, 12);
}

#[test]
fn node_whose_jobs_wait_for_seconds_stays_healthy() {
    assert_seeds_pass(Scenario::QueuedJobs, 4);
}

#[test]
#[should_panic(expected = "known issue: a stopped clock extends the reads of a revoked token")]
fn paused_owner_answers_no_revoked_token_in_a_write_transaction() {
    let failure_count =
        count_failures(Scenario::WriterAfterRevocationAndPause, 2, "a revoked token has read");
    assert_eq!(
        failure_count, 0,
        "known issue: a stopped clock extends the reads of a revoked token"
    );
}

#[test]
fn usage_totals_stay_exact_through_the_catalog() {
    assert_seeds_pass(Scenario::UsageThroughCatalog, 24);
}

#[test]
fn idle_databases_are_evicted_by_their_budget() {
    assert_seeds_pass(Scenario::ScanOfIdleDatabases, 2);
}

#[test]
fn stopped_shard_deletes_no_pack_of_a_manifest_in_flight() {
    assert_seeds_pass(Scenario::StopDuringManifestWrite, 32);
}

#[test]
fn writes_wait_for_merges_past_their_bound() {
    assert_seeds_pass(Scenario::WritesAheadOfMerges, 2);
}

#[test]
fn guarantees_hold_beside_a_hot_database() {
    assert_seeds_pass(Scenario::FaultsBesideHotDatabase, 100);
}

#[test]
fn guarantees_hold_for_commits_that_spill() {
    let summary = assert_seeds_pass(Scenario::FaultsBesideSpills, 200);
    for event in ["flotilla_large_commits_total", "fault.scratch_write"] {
        assert!(summary.coverage.get_count(event) >= 10, "{event} is too rare");
    }
}

#[test]
fn kill_leaves_all_of_a_large_transaction_or_none() {
    let summary = assert_seeds_pass(Scenario::KilledLargeTransactions, 20);
    assert_eq!(summary.coverage.get_count("flotilla_large_commits_total"), 20);
}

#[test]
fn large_commit_is_not_shown_before_it_is_durable() {
    assert_seeds_pass(Scenario::ReadOfUndurableLayers, 2);
}

#[test]
fn update_of_all_rows_replaces_the_old_layers() {
    assert_seeds_pass(Scenario::UpdateOfAllRows, 2);
}

#[test]
fn idle_shard_is_merged_after_a_failed_merge() {
    assert_seeds_pass(Scenario::IdleAfterStalledMerges, 2);
}

#[test]
fn idle_shard_is_merged_after_a_takeover() {
    assert_seeds_pass(Scenario::TakeoverAfterStalledMerges, 2);
}

#[test]
fn moves_relieve_a_node_whose_write_budget_is_full() {
    assert_seeds_pass(Scenario::MoveAtFullBudget, 3);
}

#[test]
fn listing_does_not_delay_the_exit_of_the_last_node() {
    assert_seeds_pass(Scenario::ListingDuringLastDrain, 1);
}

#[test]
fn overwritten_pages_bound_the_work_of_a_replay() {
    assert_seeds_pass(Scenario::CompressibleOverwrites, 1);
}

#[test]
fn stopped_shard_starts_no_snapshot() {
    assert_seeds_pass(Scenario::ShutdownDuringSnapshot, 5);
}

#[test]
fn outage_after_an_impairment_fences_no_node() {
    assert_seeds_pass(Scenario::OutageAfterImpairment, 20);
}

#[test]
fn throttled_node_does_not_count_as_slow() {
    assert_seeds_pass(Scenario::ThrottledNode, 2);
}

#[test]
fn shared_stall_does_not_count_as_slowness_beside_idle_peers() {
    assert_seeds_pass(Scenario::StallBesideIdlePeers, 4);
}

#[test]
fn backlog_of_a_shared_fault_does_not_count_as_slowness() {
    assert_seeds_pass(Scenario::BacklogAfterStall, 2);
}

#[test]
fn backlog_of_throttling_does_not_count_as_slowness() {
    assert_seeds_pass(Scenario::BacklogAfterThrottling, 8);
}

#[test]
fn slow_node_returns_on_a_link_like_its_peers() {
    assert_seeds_pass(Scenario::ReturnOnLimitedLinks, 2);
}

#[test]
fn node_gives_away_its_shards_without_a_checkpoint() {
    assert_seeds_pass(Scenario::GiverWithoutCheckpoints, 3);
}

#[test]
fn records_outlive_moves_and_deaths_until_a_checkpoint() {
    assert_seeds_pass(Scenario::ChainedMoves, 30);
}

#[test]
fn bucket_has_all_records_throughout_moves() {
    assert_seeds_pass(Scenario::AuditedMoves, 10);
}

#[test]
fn concurrent_drains_limit_the_fetches_of_their_receiver() {
    assert_seeds_pass(Scenario::ConcurrentDrains, 8);
}

#[test]
fn delayed_claim_cannot_use_an_obsolete_grant() {
    assert_seeds_pass(Scenario::DelayedClaim, 10);
}

#[test]
fn every_acknowledged_commit_is_present_or_named_by_a_repair() {
    let summary = assert_seeds_pass(Scenario::RepairedObjects, 400);
    for event in ["repair.loss", "repair.recovered", "repair.unknown_end"] {
        let seed_count = summary.coverage.get_count(event);
        assert!(seed_count >= 5, "{event} occurred in only {seed_count} seeds");
    }
}

#[test]
fn restoring_all_damaged_objects_loses_nothing() {
    assert_seeds_pass(Scenario::RestoredObjects, 100);
}

#[test]
fn granted_records_are_retained_until_an_explicit_release() {
    assert_seeds_pass(Scenario::DroppedRetentionGuard, 3);
}

#[test]
fn misses_in_an_outage_do_not_accumulate() {
    assert_seeds_pass(Scenario::MissesInOutage, 1);
}

#[test]
fn cache_miss_beside_replays_downloads_only_its_page() {
    assert_seeds_pass(Scenario::MissesBesideReplays, 3);
}

#[test]
fn stalled_upload_of_one_segment_is_repeated_once_the_others_have_ended() {
    assert_seeds_pass(Scenario::StalledSegment, 3);
}

#[test]
fn stalled_listings_and_deletions_block_no_segment_and_no_takeover() {
    assert_seeds_pass(Scenario::StalledListings, 3);
}

#[test]
fn moves_abort_no_interactive_transaction() {
    assert_seeds_pass(Scenario::MovesBetweenTransactions, 5);
}

#[test]
fn slow_drain_aborts_no_short_transaction() {
    assert_seeds_pass(Scenario::SlowDrainBesideTransactions, 3);
}

#[test]
fn open_transactions_do_not_keep_other_shards_from_a_joining_node() {
    assert_seeds_pass(Scenario::JoinBesideOpenTransactions, 5);
}

#[test]
fn bucket_is_read_in_one_pass_beside_a_busy_node() {
    assert_seeds_pass(Scenario::ReadBesideBusyNode, 3);
}

#[test]
fn h1_large_commit_delays_no_other_database() {
    assert_seeds_pass(Scenario::LargeCommit, 2);
}

#[test]
fn h2_stalled_upload_holds_back_later_commits() {
    assert_seeds_pass(Scenario::StalledUpload, 30);
}

#[test]
fn h3_paused_owner_is_fenced_after_its_log_was_collected() {
    assert_seeds_pass(Scenario::PausedOwner, 20);
}

#[test]
fn h3_replay_stays_bounded_while_snapshots_stall() {
    assert_seeds_pass(Scenario::StalledSnapshots, 4);
}

#[test]
fn forwarded_write_runs_exactly_once_after_a_lost_reply() {
    assert_seeds_pass(Scenario::LostReply, 30);
}

#[test]
fn forwarded_write_runs_exactly_once_when_its_sender_is_frozen() {
    assert_seeds_pass(Scenario::FrozenSender, 5);
}

#[test]
fn repeated_write_has_an_unknown_outcome_after_a_deletion() {
    assert_seeds_pass(Scenario::DeletionBeforeRepeat, 8);
}

#[test]
fn idempotency_keys_are_limited_and_expire_after_their_retention() {
    assert_seeds_pass(Scenario::KeyExpiry, 12);
}

#[test]
fn idempotency_key_does_not_age_during_an_outage_of_the_main_bucket() {
    assert_seeds_pass(Scenario::KeyDuringMainOutage, 3);
}

#[test]
fn read_lease_authorizes_no_replacement_of_a_manifest() {
    assert_seeds_pass(Scenario::SnapshotUnderExpiredLease, 4);
}

#[test]
fn read_lease_expires_before_a_successor_writes() {
    assert_seeds_pass(Scenario::ReadLease, 10);
}

#[test]
fn owner_cannot_pass_the_seals_with_a_full_slot_window() {
    assert_seeds_pass(Scenario::FullSlotWindow, 10);
}

#[test]
fn segment_keeps_the_slots_of_pending_records() {
    assert_seeds_pass(Scenario::SegmentDuringStall, 10);
}

#[test]
fn slow_sealer_loses_no_commit() {
    assert_seeds_pass(Scenario::SlowSealer, 10);
}

#[test]
fn successor_needs_no_collected_segment() {
    assert_seeds_pass(Scenario::SnapshotAheadOfSegments, 10);
}

#[test]
fn rolling_restart_fails_no_request() {
    assert_seeds_pass(Scenario::RollingRestart, 10);
}

#[test]
fn store_outage_fences_no_node() {
    assert_seeds_pass(Scenario::StoreOutage, 10);
}

#[test]
fn busy_databases_spread_over_the_nodes_and_then_stay() {
    assert_seeds_pass(Scenario::BusyDatabases, 4);
}

#[test]
fn dominant_database_causes_no_useless_moves() {
    assert_seeds_pass(Scenario::DominantDatabase, 4);
}

#[test]
fn tail_recovers_from_a_link_at_a_quarter_of_the_demand() {
    assert_seeds_pass(Scenario::QuarterLink, 1);
}

#[test]
fn tail_recovers_from_a_link_at_three_quarters_of_the_demand() {
    assert_seeds_pass(Scenario::ThreeQuarterLink, 1);
}

#[test]
fn tail_stays_low_beside_a_flapping_link() {
    assert_seeds_pass(Scenario::FlappingLink, 1);
}

#[test]
fn tail_recovers_from_three_slow_nodes() {
    assert_seeds_pass(Scenario::ThreeSlowNodes, 1);
}

#[test]
fn owner_with_hanging_blob_uploads_is_replaced() {
    assert_seeds_pass(Scenario::HangingBlobs, 5);
}

#[test]
fn tail_recovers_from_a_delay_to_the_store() {
    assert_seeds_pass(Scenario::DistantNode, 1);
}

#[test]
fn tail_recovers_from_a_delay_to_the_peers() {
    assert_seeds_pass(Scenario::SlowPeerLink, 1);
}

#[test]
fn tail_recovers_from_a_starved_processor() {
    assert_seeds_pass(Scenario::StarvedNode, 1);
}

#[test]
fn slow_node_gets_no_shard_until_it_is_fast() {
    assert_seeds_pass(Scenario::SlowRestart, 2);
}

#[test]
fn restarted_node_makes_no_peer_count_as_slow() {
    assert_seeds_pass(Scenario::RestartOnVariableNetwork, 3);
}

#[test]
fn slow_store_moves_no_shard() {
    assert_seeds_pass(Scenario::SlowStore, 1);
}

#[test]
fn owner_without_responses_is_replaced() {
    assert_seeds_pass(Scenario::LostResponses, 5);
}

#[test]
fn owner_with_hanging_gets_is_replaced() {
    assert_seeds_pass(Scenario::HangingGets, 5);
}

#[test]
fn owner_with_a_hanging_log_is_replaced() {
    assert_seeds_pass(Scenario::HangingLog, 5);
}

#[test]
fn throttled_store_fences_no_node_and_fails_no_health_check() {
    assert_seeds_pass(Scenario::ThrottledStore, 4);
}

#[test]
fn corrupt_manifest_does_not_stop_balancing() {
    assert_seeds_pass(Scenario::CorruptManifest, 4);
}

#[test]
fn joining_node_gets_its_share_of_the_active_databases() {
    assert_seeds_pass(Scenario::JoiningNode, 4);
}

#[test]
fn empty_shards_move_in_one_round() {
    assert_seeds_pass(Scenario::EmptyShards, 10);
}

#[test]
fn late_heartbeats_do_not_fence_a_node_that_commits() {
    assert_seeds_pass(Scenario::LateHeartbeats, 10);
}

#[test]
fn stall_of_an_overloaded_node_does_not_fence_it() {
    assert_seeds_pass(Scenario::OverloadedNode, 10);
}

#[test]
fn stall_of_a_saturated_link_does_not_fence_its_node() {
    assert_seeds_pass(Scenario::SaturatedLink, 10);
}

#[test]
fn isolated_watcher_does_not_fence_a_node_with_late_heartbeats() {
    assert_seeds_pass(Scenario::IsolatedWatcher, 10);
}

#[test]
fn drain_into_a_slow_receiver_ends_in_time() {
    assert_seeds_pass(Scenario::SlowReceiver, 2);
}

#[test]
fn lost_replies_do_not_delay_a_drain() {
    assert_seeds_pass(Scenario::LostDrainReplies, 4);
}

#[test]
fn busy_sealer_leaves_the_next_log_to_another_watcher() {
    assert_seeds_pass(Scenario::BusySealer, 20);
}

#[test]
fn pages_overwritten_during_a_snapshot_do_not_block_a_large_update() {
    assert_seeds_pass(Scenario::UpdateDuringSnapshot, 2);
}

#[test]
fn merges_keep_every_page_through_truncations_and_faults() {
    let summary = assert_seeds_pass(Scenario::MergesUnderFaults, 30);
    for event in ["compaction.delete", "compaction.vacuum", "flotilla_merged_bytes_total"] {
        let seed_count = summary.coverage.get_count(event);
        assert!(seed_count >= 15, "{event} occurred in only {seed_count} seeds");
    }
}

#[test]
fn layers_above_a_lost_one_are_merged() {
    assert_seeds_pass(Scenario::MergesAboveDamage, 2);
}

#[test]
fn corrupt_layer_references_affect_only_their_database() {
    assert_seeds_pass(Scenario::CorruptLayerReferences, 40);
}

#[test]
fn short_burst_above_the_write_budget_is_not_refused() {
    assert_seeds_pass(Scenario::BurstAboveBudget, 4);
}

/// Runs one such scenario at a time, because a seed takes up to 6 GB of memory.
fn assert_seeds_pass_under_load(scenario: Scenario, seed_count: u64) -> Summary {
    static LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _guard = LOCK.lock();
    assert_seeds_pass(scenario, seed_count)
}

#[test]
fn standard_load_fits_a_nearly_full_link() {
    assert_seeds_pass_under_load(Scenario::NearlyFullLink, 2);
}

#[test]
fn kill_and_return_on_limited_links_fail_no_commit() {
    assert_seeds_pass_under_load(Scenario::KillOnLimitedLinks, 2);
}

#[test]
fn rolling_restart_on_limited_links_fails_no_commit() {
    assert_seeds_pass_under_load(Scenario::RestartsOnLimitedLinks, 2);
}

#[test]
fn takeover_is_bounded_when_downloads_share_one_limit() {
    assert_seeds_pass_under_load(Scenario::SharedDownloadLimit, 2);
}

#[test]
fn failures_and_moves_end_with_their_cause_at_every_link_rate() {
    let summary = assert_seeds_pass_under_load(Scenario::FaultsOnLimitedLinks, 5);
    for ratio in [1.3, 2.0, 4.0, 10.0] {
        let seed_count = summary.coverage.get_count(&format!("load.link_ratio_{ratio}"));
        assert!(seed_count > 0, "no seed has the link ratio {ratio}");
    }
}

#[test]
fn manifest_from_before_a_move_is_an_error() {
    assert_seeds_pass(Scenario::UndoneMove, 3);
}

#[test]
fn outdated_manifest_is_an_error_on_a_restarted_node() {
    assert_seeds_pass(Scenario::UndoneMoveAndRestart, 8);
}

#[test]
fn outdated_manifest_is_an_error_after_all_nodes_have_restarted() {
    assert_seeds_pass(Scenario::UndoneMoveAndColdStart, 4);
}

#[test]
fn manifest_from_before_a_snapshot_is_an_error() {
    assert_seeds_pass(Scenario::UndoneSnapshot, 3);
    assert_seeds_pass(Scenario::UndoneSnapshotAndColdStart, 4);
    assert_seeds_pass(Scenario::UndoneSnapshotOfLaterOwner, 4);
}

#[test]
fn manifest_from_before_a_snapshot_without_pages_is_an_error() {
    assert_seeds_pass(Scenario::UndoneSnapshotWithoutPages, 4);
}

#[test]
fn forgotten_node_replaces_no_manifest_of_a_restored_bucket() {
    assert_seeds_pass(Scenario::RestoreBesideForgottenNode, 4);
}

#[test]
fn second_reset_does_not_lower_the_checkpoint() {
    assert_seeds_pass(Scenario::ResetAfterRepair, 2);
}

#[test]
fn claim_of_an_own_manifest_replays_the_own_log() {
    assert_seeds_pass(Scenario::UndoneRelease, 3);
}

#[test]
fn node_on_a_copied_bucket_forms_its_own_cluster() {
    assert_seeds_pass(Scenario::CopiedBucket, 3);
}

#[test]
fn live_owner_replaces_its_damaged_manifest() {
    assert_seeds_pass(Scenario::DamagedManifestOfLiveOwner, 3);
}

#[test]
fn drain_replaces_the_damaged_manifest_of_an_idle_shard() {
    assert_seeds_pass(Scenario::DrainWithDamagedManifest, 8);
}

#[test]
fn deleted_batches_before_the_last_heartbeat_are_an_error() {
    assert_seeds_pass(Scenario::DeletedLogEnd, 10);
}

#[test]
fn listing_names_the_object_of_a_shard_that_cannot_be_loaded() {
    assert_seeds_pass(Scenario::ListingBesideDamage, 5);
}

#[test]
fn requests_name_the_damaged_record_of_a_failed_node() {
    assert_seeds_pass(Scenario::DamagedNodeRecord, 5);
}

#[test]
fn rejecting_partition_keeps_the_side_with_the_lowest_address() {
    assert_seeds_pass(Scenario::RejectingPartition, 12);
}

#[test]
fn partition_after_a_stall_keeps_the_side_with_the_lowest_address() {
    assert_seeds_pass(Scenario::PartitionAfterStall, 64);
}

#[test]
fn requests_resume_within_one_retry_delay_after_a_stall() {
    assert_seeds_pass(Scenario::ResetAfterStall, 4);
}

#[test]
fn checkpoints_that_hang_on_all_nodes_move_no_shard() {
    assert_seeds_pass(Scenario::SharedHangingCheckpoints, 6);
}

#[test]
fn node_whose_checkpoints_hang_gives_away_its_shards() {
    assert_seeds_pass(Scenario::HangingCheckpoints, 12);
}

#[test]
fn takeover_serves_all_databases_without_a_snapshot() {
    assert_seeds_pass(Scenario::TakeoverBehindCheckpoints, 6);
}

#[test]
#[should_panic(expected = "known issue: deleted batches after the last heartbeat go unnoticed")]
fn deleted_batches_after_the_last_heartbeat_are_an_error() {
    let failure_count =
        count_failures(Scenario::DeletedLatestBatches, 3, "a read has the result Some(Ok");
    assert_eq!(
        failure_count, 0,
        "known issue: deleted batches after the last heartbeat go unnoticed"
    );
}

/// Requires that the description of each failure starts with `expected_prefix`.
fn count_failures(scenario: Scenario, seed_count: u64, expected_prefix: &str) -> usize {
    let experiment = Experiment { scenario, mutation: None };
    let failures = experiment.run_seeds(0..seed_count, 1, |_, _| true).failures;
    let is_expected = |failure: &Failure| failure.description.starts_with(expected_prefix);
    assert!(failures.values().all(is_expected), "{failures:#?}");
    failures.len()
}

#[test]
fn busy_cluster_replaces_an_owner_with_a_hanging_log_within_5_s() {
    assert_seeds_pass(Scenario::HangingLogUnderLoad, 5);
}

#[test]
fn hang_of_all_logs_or_all_reads_fences_no_node() {
    assert_seeds_pass(Scenario::SharedHang, 12);
}

#[test]
fn hang_of_all_logs_beside_idle_nodes_fences_no_node() {
    assert_seeds_pass(Scenario::SharedLogHang, 3);
}

#[test]
fn hang_of_all_heartbeats_fences_no_node() {
    assert_seeds_pass(Scenario::SharedHeartbeatHang, 3);
}

#[test]
fn hang_of_all_logs_and_heartbeats_fences_no_node() {
    assert_seeds_pass(Scenario::SharedLogAndHeartbeatHang, 10);
}

#[test]
fn node_with_a_hanging_log_does_not_rejoin() {
    assert_seeds_pass(Scenario::RejoinWithHangingLog, 3);
}

#[test]
fn hang_of_all_conditional_puts_fences_no_node() {
    assert_seeds_pass(Scenario::SharedConditionalPutHang, 3);
}

#[test]
fn owner_whose_log_and_heartbeats_hang_is_replaced_despite_its_probes() {
    assert_seeds_pass(Scenario::HangOfOwnKeys, 3);
}

#[test]
fn idle_nodes_replace_an_owner_without_the_store_while_all_heartbeats_hang() {
    assert_seeds_pass(Scenario::IdleStoreCutDuringHeartbeatHang, 3);
}

#[test]
fn late_probes_of_the_log_are_deleted() {
    assert_seeds_pass(Scenario::LateLogProbes, 1);
}

#[test]
fn log_probes_of_earlier_and_running_incarnations_are_deleted() {
    assert_seeds_pass(Scenario::OrphanedLogProbes, 1);
}

#[test]
fn cold_start_beside_a_resetting_link_ends_within_10_s() {
    assert_seeds_pass(Scenario::ColdStartDuringResets, 8);
}

#[test]
fn owner_without_the_store_is_replaced_while_all_heartbeats_hang() {
    assert_seeds_pass(Scenario::StoreCutDuringHeartbeatHang, 2);
}

#[test]
fn busy_cluster_replaces_an_owner_with_hanging_blobs_within_5_s() {
    assert_seeds_pass(Scenario::HangingBlobsUnderLoad, 2);
}

#[test]
fn shared_loss_of_blob_uploads_fences_no_node() {
    assert_seeds_pass(Scenario::SharedBlobHang, 20);
}

#[test]
fn databases_with_large_commits_spread_over_the_nodes() {
    assert_seeds_pass(Scenario::UnevenCommitSizes, 4);
}

#[test]
fn step_in_an_even_load_moves_no_shard() {
    assert_seeds_pass(Scenario::LoadStep, 8);
    assert_seeds_pass(Scenario::LoadStepOnFewShards, 8);
}

#[test]
fn tail_recovers_from_three_slow_nodes_in_seed_33() {
    let experiment = Experiment { scenario: Scenario::ThreeSlowNodes, mutation: None };
    let failure = experiment.run_seed(33).failure;
    assert!(failure.is_none(), "{failure:?}");
}

#[test]
fn node_with_a_slow_link_takes_no_shard_of_a_slow_node() {
    assert_seeds_pass(Scenario::SlowLinkOfReceiver, 4);
}

#[test]
fn partition_during_throttling_keeps_the_side_with_the_lowest_address() {
    assert_seeds_pass(Scenario::PartitionDuringThrottling, 16);
}

#[test]
fn drain_on_a_slow_store_replaces_a_damaged_manifest() {
    assert_seeds_pass(Scenario::SlowDrainWithDamagedManifest, 8);
}

#[test]
fn survivor_of_two_nodes_takes_over_between_two_stalls() {
    assert_seeds_pass(Scenario::TakeoverBetweenStalls, 4);
}

#[test]
fn owner_that_dies_just_after_a_stall_is_replaced_within_1_s() {
    assert_seeds_pass(Scenario::TakeoverAfterStall, 4);
}

#[test]
fn successor_whose_downloads_hang_gives_away_its_shards() {
    assert_seeds_pass(Scenario::HangingDownloads, 6);
}

#[test]
fn tie_during_a_stall_keeps_the_node_with_the_lowest_address() {
    assert_seeds_pass(Scenario::TieDuringStall, 8);
    assert_seeds_pass(Scenario::TieDuringRandomStall, 24);
}

#[test]
fn drain_on_a_slow_store_replaces_an_outdated_manifest() {
    assert_seeds_pass(Scenario::SlowDrainWithOutdatedManifest, 4);
}

#[test]
fn packs_are_deleted_during_overlapping_snapshot_requests() {
    assert_seeds_pass(Scenario::OverlappingSnapshotRequests, 2);
}

#[test]
fn suspended_node_claims_shards_once_its_only_peer_is_sealed() {
    assert_seeds_pass(Scenario::TakeoverBySuspendedNode, 4);
}

#[test]
fn survivor_of_two_nodes_takes_over_within_5_s_despite_stalls() {
    assert_seeds_pass(Scenario::TimedTakeoverBetweenStalls, 2);
}

#[test]
fn takeover_ends_within_5_s_despite_hanging_downloads() {
    assert_seeds_pass(Scenario::TakeoverWithHangingDownloads, 2);
}

#[test]
fn cold_start_during_a_cut_ends_within_10_s() {
    assert_seeds_pass(Scenario::ColdStartDuringCut, 4);
}

#[test]
fn node_that_restarts_during_a_cut_is_ready_within_5_s() {
    assert_seeds_pass(Scenario::RestartDuringCut, 2);
}

#[test]
fn node_that_restarts_during_a_cut_gets_its_share_of_shards() {
    assert_seeds_pass(Scenario::BalancingDuringCut, 2);
}

#[test]
fn abandoned_objects_of_an_earlier_release_refuse_no_manifest() {
    assert_seeds_pass(Scenario::AbandonedLog, 2);
    assert_seeds_pass(Scenario::AbandonedPack, 2);
}

#[test]
fn manifest_from_before_a_snapshot_of_inherited_commits_is_an_error() {
    assert_seeds_pass(Scenario::UndoneSnapshotOfInheritedCommits, 4);
}

#[test]
fn cold_start_ends_within_5_s_despite_slow_listings() {
    assert_seeds_pass(Scenario::ColdStartWithSlowListings, 1);
    assert_seeds_pass(Scenario::LargeColdStartWithSlowListings, 1);
}

#[test]
fn partial_hang_of_all_downloads_suspends_no_node() {
    assert_seeds_pass(Scenario::SharedHangingDownloads, 6);
}

#[test]
fn cold_start_ends_within_5_s_despite_throttled_listings() {
    assert_seeds_pass(Scenario::ColdStartWithThrottledListings, 1);
}

#[test]
fn cold_start_with_many_packs_refuses_an_outdated_manifest() {
    assert_seeds_pass(Scenario::UndoneSnapshotAndLargeColdStart, 4);
}

#[test]
fn cold_start_with_many_packs_ends_within_5_s_despite_throttled_listings() {
    assert_seeds_pass(Scenario::LargeColdStartWithThrottledListings, 1);
}

#[test]
fn hanging_reads_of_manifests_hold_no_forwarded_write() {
    assert_seeds_pass(Scenario::HangingManifestReads, 3);
    assert_seeds_pass(Scenario::HangingRelease, 3);
}

#[test]
fn records_of_one_busy_database_do_not_block_its_takeover() {
    assert_seeds_pass(Scenario::TakeoverWithUnevenBacklog, 3);
}

#[test]
fn read_is_not_older_than_an_earlier_export_from_the_bucket() {
    assert_seeds_pass(Scenario::ReadAfterBucketExport, 6);
}

#[test]
fn databases_serve_again_after_rare_zone_faults() {
    let experiment = Experiment { scenario: Scenario::RandomZoneFaults, mutation: None };
    let failures = [1727, 17706, 18342].map(|seed| experiment.run_seed(seed).failure);
    assert!(failures.iter().all(Option::is_none), "{failures:#?}");
}

#[test]
fn scan_of_scattered_pages_reads_ahead() {
    assert_seeds_pass(Scenario::ScanOfScatteredPages, 1);
}

#[test]
fn merge_that_writes_wait_for_is_published_at_once() {
    assert_seeds_pass(Scenario::SmallDatabaseAheadOfMerges, 4);
}

#[test]
fn slow_start_does_not_undo_a_later_change_of_log_stores() {
    assert_seeds_pass(Scenario::SlowStartWithOutdatedBuckets, 12);
}

#[test]
fn overloaded_node_answers_writes_within_a_short_request_timeout() {
    assert_seeds_pass(Scenario::QueueBeyondRequestTimeout, 4);
}

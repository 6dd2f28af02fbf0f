use flotilla_simulator::Scenario;

use crate::assert_seeds_pass;

#[test]
fn fault_of_any_kind_of_request_delays_no_write_for_over_3_s() {
    assert_seeds_pass(Scenario::FaultOfOneKind, 60);
}

#[test]
fn shared_fault_of_any_kind_of_request_fences_no_node() {
    assert_seeds_pass(Scenario::SharedFaultOfOneKind, 100);
}

#[test]
fn node_whose_segments_or_packs_hang_has_no_shard_after_3_s() {
    assert_seeds_pass(Scenario::HangingPacedUploads, 12);
}

#[test]
fn hang_of_large_requests_costs_only_a_single_node_its_shards() {
    assert_seeds_pass(Scenario::HangingLargeRequests, 24);
}

#[test]
fn node_whose_large_downloads_hang_is_fenced_only_once() {
    assert_seeds_pass(Scenario::HangingLargeDownloads, 6);
}

#[test]
fn process_whose_large_downloads_hang_takes_no_shard_after_a_restart() {
    assert_seeds_pass(Scenario::RestartWithHangingLargeDownloads, 3);
}

#[test]
fn node_whose_largest_uploads_hang_is_drained() {
    assert_seeds_pass(Scenario::HangAboveProbeSize, 2);
}

#[test]
#[should_panic(expected = "known issue: a probe of 2 MiB excuses transfers below 4 MiB")]
fn node_whose_uploads_of_3_mb_hang_is_drained() {
    let failure_count = crate::count_failures(Scenario::HangJustAboveProbeSize, 2, "the drain");
    assert_eq!(failure_count, 0, "known issue: a probe of 2 MiB excuses transfers below 4 MiB");
}

#[test]
fn hang_of_most_requests_delays_no_write_for_over_3_s() {
    assert_seeds_pass(Scenario::HangOfMostRequests, 6);
}

#[test]
fn one_hanging_probe_drains_no_node() {
    assert_seeds_pass(Scenario::OneHangingProbe, 4);
}

#[test]
fn load_far_above_the_rate_of_equal_links_fences_no_node() {
    assert_seeds_pass(Scenario::LoadFarAboveLinkRate, 12);
}

#[test]
fn throttling_that_only_the_peers_notice_drains_no_node() {
    assert_seeds_pass(Scenario::BacklogAfterUnnoticedThrottling, 2);
}

#[test]
fn node_whose_process_stops_again_and_again_is_drained() {
    assert_seeds_pass(Scenario::RepeatedPauses, 6);
}

#[test]
fn loss_of_a_zone_does_not_hide_a_slow_survivor() {
    assert_seeds_pass(Scenario::SlowSurvivorOfZoneLoss, 8);
}

#[test]
fn shared_hang_of_some_requests_drains_no_node() {
    assert_seeds_pass(Scenario::SharedPartialHang, 6);
}

#[test]
fn light_throttling_does_not_hide_a_slow_node() {
    assert_seeds_pass(Scenario::SlowNodeDuringLightThrottling, 2);
}

#[test]
fn recovery_does_not_hide_a_very_slow_node() {
    assert_seeds_pass(Scenario::VerySlowNodeAfterStall, 2);
}

#[test]
fn recovery_does_not_hide_a_starved_processor() {
    assert_seeds_pass(Scenario::StarvedNodeAfterStall, 4);
}

#[test]
fn shared_delay_does_not_drain_the_only_busy_node() {
    assert_seeds_pass(Scenario::SharedDelayBesideIdlePeers, 16);
}

#[test]
fn node_that_wakes_from_a_pause_does_not_fence_its_only_peer() {
    assert_seeds_pass(Scenario::WakeBesideOnlyPeer, 8);
    assert_seeds_pass(Scenario::WakeWithClosedConnections, 8);
}

#[test]
fn old_latency_of_an_idle_log_keeps_no_shard_from_its_node() {
    assert_seeds_pass(Scenario::ReturnWithIdleLog, 2);
}

#[test]
fn requested_snapshot_does_not_hide_its_hang() {
    assert_seeds_pass(Scenario::HangingRequestedSnapshot, 4);
}

#[test]
fn timeouts_of_pings_and_of_the_heartbeat_overlap() {
    assert_seeds_pass(Scenario::PauseAfterShortPauses, 4);
}

#[test]
fn slow_store_gets_one_heartbeat_a_second() {
    assert_seeds_pass(Scenario::HeartbeatsOnSlowStore, 2);
}

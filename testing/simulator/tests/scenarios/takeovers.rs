//! What a takeover must not wait for.

use flotilla_simulator::Scenario;

use crate::assert_seeds_pass;

#[test]
fn takeover_from_a_full_node_of_an_older_release_waits_for_no_snapshot() {
    assert_seeds_pass(Scenario::TakeoverFromOlderRelease, 2);
}

#[test]
fn takeover_after_moves_waits_for_no_snapshot() {
    assert_seeds_pass(Scenario::TakeoverAfterMoves, 2);
}

#[test]
fn damaged_catalog_blocks_stop_no_shard_after_a_takeover() {
    assert_seeds_pass(Scenario::TakeoverWithDamagedCatalog, 40);
}

#[test]
fn takeover_waits_for_no_transfer_of_a_tenant() {
    assert_seeds_pass(Scenario::TakeoverBesideAbandonedScans, 4);
    assert_seeds_pass(Scenario::TakeoverBesideHangingUploads, 2);
}

#[test]
fn takeover_waits_for_no_move() {
    assert_seeds_pass(Scenario::TakeoverBesideRefill, 2);
}

#[test]
fn takeover_after_an_outage_of_the_main_bucket_takes_at_most_5_s() {
    assert_seeds_pass(Scenario::TakeoverAfterMainOutage, 1);
}

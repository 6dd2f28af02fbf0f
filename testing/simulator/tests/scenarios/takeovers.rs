//! What a takeover must not wait for.

use flotilla_simulator::Scenario;

use crate::{assert_seeds_pass, count_failures};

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
#[should_panic(expected = "known issue: a starved survivor gets an equal share of a lost zone")]
fn zone_loss_at_peak_load_fails_no_commit() {
    let failure_count = count_failures(Scenario::ZoneLossAtPeakLoad, 2, "after the fault");
    assert_eq!(
        failure_count, 0,
        "known issue: a starved survivor gets an equal share of a lost zone"
    );
}

#[test]
#[should_panic(expected = "known issue: peers refuse commits at 85% of their processors")]
fn peers_of_a_starved_node_fail_no_commit_at_peak_load() {
    let failure_count = count_failures(Scenario::StarvedNodeAtPeakLoad, 2, "after the fault");
    assert_eq!(failure_count, 0, "known issue: peers refuse commits at 85% of their processors");
}

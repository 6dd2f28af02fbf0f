use flotilla_simulator::Scenario;

use crate::assert_seeds_pass;

#[test]
fn cursor_outlasts_a_drain_of_its_owner() {
    assert_seeds_pass(Scenario::DrainBesideCursor, 2);
}

#[test]
fn cursor_outlasts_a_pause_of_its_reader() {
    assert_seeds_pass(Scenario::PausedCursor, 1);
}

#[test]
fn databases_answer_under_uneven_load_while_the_main_bucket_refuses_writes() {
    assert_seeds_pass(Scenario::ImbalanceDuringMainWriteOutage, 3);
}

#[test]
fn drain_waits_for_the_transactions_of_all_shards_at_once() {
    assert_seeds_pass(Scenario::DrainBesideOpenTransactions, 2);
}

#[test]
fn late_usage_report_outlasts_a_move() {
    assert_seeds_pass(Scenario::DrainBeforeUsageReport, 8);
}

#[test]
fn export_that_begins_during_a_move_goes_to_the_next_owner() {
    assert_seeds_pass(Scenario::ExportDuringMove, 4);
}

#[test]
fn starved_node_gives_its_load_away_until_it_has_its_processor_again() {
    assert_seeds_pass(Scenario::StarvedProcessor, 2);
}

#[test]
fn overloaded_node_gives_busy_shards_away_and_takes_none_back() {
    assert_seeds_pass(Scenario::OverloadedProcessor, 2);
}

#[test]
fn orphans_are_divided_by_capacity() {
    assert_seeds_pass(Scenario::TakeoverBesideBusyNode, 2);
}

#[test]
fn probation_ends_when_the_peers_are_overloaded() {
    assert_seeds_pass(Scenario::OverloadDuringProbation, 2);
}

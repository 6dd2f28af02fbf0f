//! Fixed seeds of the scenarios for repeated requests, transactions and revoked tokens.

use flotilla_simulator::{Experiment, Scenario, Summary};

fn assert_seeds_pass(scenario: Scenario, seed_count: u64) -> Summary {
    let summary = Experiment { scenario, mutation: None }.run_seeds(0..seed_count, 2, |_, _| true);
    assert!(summary.failures.is_empty(), "{scenario:?} failed: {:#?}", summary.failures);
    summary
}

#[test]
fn key_outlasts_an_outage_that_is_longer_than_its_retention() {
    assert_seeds_pass(Scenario::LongOutage, 6);
}

#[test]
fn delayed_attempt_does_not_commit_after_a_failed_repetition() {
    assert_seeds_pass(Scenario::DelayedAttempt, 10);
}

#[test]
fn refused_repetition_does_not_deny_a_commit() {
    assert_seeds_pass(Scenario::RefusedRepetition, 10);
}

#[test]
fn transaction_survives_resets_of_peer_connections() {
    assert_seeds_pass(Scenario::TransactionResets, 10);
}

#[test]
fn request_is_given_up_after_it_has_killed_two_owners() {
    let summary = assert_seeds_pass(Scenario::CrashingRequest, 10);
    assert!(summary.coverage.get_count("flotilla_requests_given_up_total") >= 3);
}

#[test]
fn no_request_fails_when_a_third_of_the_nodes_die_at_once() {
    assert_seeds_pass(Scenario::MassFailure, 6);
}

#[test]
fn revoked_token_commits_no_waiting_write() {
    assert_seeds_pass(Scenario::Revocation, 10);
}

#[test]
fn replaced_owner_stops_answering_an_open_transaction() {
    assert_seeds_pass(Scenario::RevocationAfterTakeover, 10);
}

#[test]
fn responses_for_keys_stay_out_of_manifests_and_survive_a_change_of_owner() {
    assert_seeds_pass(Scenario::ReceiptFiles, 6);
}

#[test]
fn cursors_stream_each_row_once_and_only_past_the_output_gate() {
    assert_seeds_pass(Scenario::StreamedCursors, 4);
}

#[test]
fn unread_cursors_delay_no_request_while_a_node_joins() {
    assert_seeds_pass(Scenario::JoinBesideCursors, 4);
}

#[test]
fn transactions_wait_only_for_the_commits_that_they_read() {
    assert_seeds_pass(Scenario::IndependentTransactions, 4);
}

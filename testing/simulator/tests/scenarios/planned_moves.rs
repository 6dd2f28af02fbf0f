use flotilla_simulator::Scenario;

use crate::count_failures;

#[test]
#[should_panic(expected = "known issue: a drain ends a cursor")]
fn cursor_outlasts_a_drain_of_its_owner() {
    let failure_count = count_failures(Scenario::DrainBesideCursor, 2, "the cursor was cut");
    assert_eq!(failure_count, 0, "known issue: a drain ends a cursor");
}

#[test]
#[should_panic(expected = "known issue: balancing stops shards that nobody can claim")]
fn databases_answer_under_uneven_load_while_the_main_bucket_refuses_writes() {
    let failure_count = count_failures(Scenario::ImbalanceDuringMainWriteOutage, 3, "a read took");
    assert_eq!(failure_count, 0, "known issue: balancing stops shards that nobody can claim");
}

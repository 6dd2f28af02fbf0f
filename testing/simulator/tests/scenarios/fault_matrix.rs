//! Every cell of the fault matrix once, and more often those that have failed only with some timings.

use flotilla_simulator::{Experiment, FaultyStore, Scenario, list_matrix_cells};

/// A node that is slow, or loses about half of its requests, can take over 5 s to claim a killed node's shards.
/// `slow_successor_delays_no_write_for_over_5_s` shows that. The other checks of these cells must pass.
const SLOW_SUCCESSOR_CELLS: [&str; 9] = [
    "OnlyBucket, any *, Slow, one node, kill",
    "OnlyBucket, put *, Slow, one node, kill",
    "OnlyBucket, put log/*, Slow, one node, kill",
    "OnlyBucket, any *, PartlyHanging, one node, kill",
    "OnlyBucket, put *, PartlyHanging, one node, kill",
    "OnlyBucket, get *, PartlyHanging, one node, kill",
    "MainBucket, any *, PartlyHanging, one node, kill",
    "MainBucket, put *, PartlyHanging, one node, kill",
    "MainBucket, get *, PartlyHanging, one node, kill",
];

fn is_known_issue(failure: &str) -> bool {
    SLOW_SUCCESSOR_CELLS.iter().any(|cell| failure.starts_with(cell))
        && failure.contains("expected at most")
}

/// Returns the descriptions of the failures.
fn run_seeds(seeds: impl Iterator<Item = usize>) -> impl Iterator<Item = String> {
    let experiment = Experiment { scenario: Scenario::FaultMatrix, mutation: None };
    let run_seed = move |seed: usize| {
        let failure = experiment.run_seed(seed as u64).failure?;
        Some(format!("{} (seed {seed})", failure.description))
    };
    seeds.filter_map(run_seed)
}

fn assert_cells_pass(store: FaultyStore, is_shared: bool) {
    let cells = list_matrix_cells().into_iter().enumerate();
    let cells = cells.filter(|(_, cell)| cell.store == store && cell.is_shared == is_shared);
    let failures = run_seeds(cells.map(|(seed, _)| seed));
    let failures: Vec<_> = failures.filter(|failure| !is_known_issue(failure)).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

fn repeat_cell(name: &str, seed_count: usize) -> impl Iterator<Item = String> {
    let cells = list_matrix_cells();
    let index = cells.iter().position(|cell| cell.to_string() == name).expect("the cell exists");
    run_seeds((index..).step_by(cells.len()).skip(1).take(seed_count))
}

fn assert_cell_passes(name: &str) {
    let failures: Vec<_> = repeat_cell(name, 8).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

macro_rules! define_matrix_tests {
    ($($name:ident: $store:ident, $is_shared:literal;)*) => {$(
        #[test]
        fn $name() {
            assert_cells_pass(FaultyStore::$store, $is_shared);
        }
    )*};
}

define_matrix_tests! {
    one_node_has_a_fault_of_the_only_bucket: OnlyBucket, false;
    all_nodes_have_a_fault_of_the_only_bucket: OnlyBucket, true;
    one_node_has_a_fault_of_the_main_bucket: MainBucket, false;
    all_nodes_have_a_fault_of_the_main_bucket: MainBucket, true;
    one_node_has_a_fault_of_one_log_bucket: OneLogBucket, false;
    all_nodes_have_a_fault_of_one_log_bucket: OneLogBucket, true;
    one_node_has_a_fault_of_all_log_buckets: AllLogBuckets, false;
    all_nodes_have_a_fault_of_all_log_buckets: AllLogBuckets, true;
    one_node_has_a_fault_of_the_archive: Archive, false;
    all_nodes_have_a_fault_of_the_archive: Archive, true;
}

#[test]
fn seal_does_not_wait_for_a_log_bucket_that_serves_no_read() {
    assert_cell_passes("OneLogBucket, get *, Hanging, all nodes, kill");
}

#[test]
fn claim_whose_response_hangs_is_taken_over() {
    assert_cell_passes("MainBucket, put shards/*, Hanging, one node, kill");
    assert_cell_passes("MainBucket, put manifest-*, Hanging, one node, kill");
}

#[test]
fn hang_of_large_blobs_delays_no_write_for_over_5_s() {
    assert_cell_passes("OnlyBucket, put blobs/*, LargeHanging, one node");
}

#[test]
fn request_survives_a_fence_and_a_kill() {
    assert_cell_passes("OnlyBucket, any *, Failing, one node, kill");
}

#[test]
#[should_panic(expected = "known issue: a slow node takes a killed one's shards")]
fn slow_successor_delays_no_write_for_over_5_s() {
    // About one seed in ten has such a delay and timing.
    let failure = repeat_cell(SLOW_SUCCESSOR_CELLS[0], 150).next();
    assert!(failure.as_deref().is_none_or(is_known_issue), "{failure:?}");
    assert!(failure.is_none(), "known issue: a slow node takes a killed one's shards");
}

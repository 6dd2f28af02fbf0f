//! Every cell of the fault matrix once, and more often those that have failed only with some timings.

use flotilla_simulator::{Experiment, FaultyStore, Scenario, list_matrix_cells};

/// Its writes can take over 5 s, which `slow_successor_delays_no_write_for_over_5_s` shows. Its other checks must pass.
const SLOW_SUCCESSOR_CELL: &str = "OnlyBucket, any *, Slow, one node, kill";

/// Returns the descriptions of the failures.
fn run_seeds(seeds: impl IntoIterator<Item = usize>) -> Vec<String> {
    let experiment = Experiment { scenario: Scenario::FaultMatrix, mutation: None };
    let run_seed = |seed: usize| {
        let failure = experiment.run_seed(seed as u64).failure?;
        Some(format!("{} (seed {seed})", failure.description))
    };
    seeds.into_iter().filter_map(run_seed).collect()
}

fn assert_cells_pass(store: FaultyStore, is_shared: bool) {
    let cells = list_matrix_cells().into_iter().enumerate();
    let cells = cells.filter(|(_, cell)| cell.store == store && cell.is_shared == is_shared);
    let mut failures = run_seeds(cells.map(|(seed, _)| seed));
    failures.retain(|f| !(f.starts_with(SLOW_SUCCESSOR_CELL) && f.contains("expected at most")));
    assert!(failures.is_empty(), "{failures:#?}");
}

fn repeat_cell(name: &str, seed_count: usize) -> Vec<String> {
    let cells = list_matrix_cells();
    let index = cells.iter().position(|cell| cell.to_string() == name).expect("the cell exists");
    run_seeds((index..).step_by(cells.len()).skip(1).take(seed_count))
}

fn assert_cell_passes(name: &str) {
    let failures = repeat_cell(name, 8);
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
    let failures = repeat_cell(SLOW_SUCCESSOR_CELL, 60);
    assert!(failures.iter().all(|failure| failure.contains("expected at most")), "{failures:#?}");
    assert!(failures.is_empty(), "known issue: a slow node takes a killed one's shards");
}

//! A seed determines its run, whatever ran before it and whether or not it is logged.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use flotilla_simulator::{Experiment, Scenario};

const EXPERIMENT: Experiment = Experiment { scenario: Scenario::RandomFaults, mutation: None };
const SEED_COUNT: u64 = 40;

fn replay_seed(seed: u64) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_flotilla-simulator"));
    let output = command.args(["replay", &seed.to_string(), "--log", "debug"]).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn replay_in_a_new_process_has_the_trace_of_a_parallel_run() {
    let mut trace_hashes = BTreeMap::new();
    EXPERIMENT.run_seeds(0..SEED_COUNT, 2, |seed, result| {
        trace_hashes.insert(seed, result.trace_hash).is_none()
    });
    assert_eq!(BTreeSet::from_iter(trace_hashes.values()).len() as u64, SEED_COUNT);
    for (seed, trace_hash) in trace_hashes {
        let log = replay_seed(seed);
        let verdict = log.lines().last().unwrap();
        assert!(verdict.contains(&format!("trace {trace_hash:016x}")), "{verdict}");
    }
}

#[test]
fn two_replays_print_the_same_log() {
    let log = replay_seed(7);
    assert!(log.lines().count() > 500, "the log is too short: {log}");
    assert!(log == replay_seed(7), "the logs differ");
}

//! The seeds of the fault sequence on limited links that have failed at some time. Each takes minutes.

use flotilla_simulator::Scenario::{FaultsOnLimitedLinks, FaultsWithDefaultBaseLoad};
use flotilla_simulator::{Experiment, Scenario};

use crate::count_failures;

/// Runs the seeds at once, and returns the descriptions of their failures.
fn list_failures(seeds: &[(Scenario, u64)]) -> Vec<String> {
    let run_seed = |&(scenario, seed): &(Scenario, u64)| {
        let failure = Experiment { scenario, mutation: None }.run_seed(seed).failure?;
        Some(format!("{} (seed {seed} of {scenario:?})", failure.description))
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            seeds.iter().map(|seed| scope.spawn(move || run_seed(seed))).collect();
        threads.into_iter().filter_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn failures_and_moves_end_with_their_cause() {
    let failures = list_failures(&[
        (FaultsOnLimitedLinks, 7),
        (FaultsWithDefaultBaseLoad, 10),
        (FaultsWithDefaultBaseLoad, 13),
        (FaultsWithDefaultBaseLoad, 18),
    ]);
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Six nodes have links of 1.3 times their mean demand.
#[test]
fn six_nodes_on_nearly_full_links_recover_in_time() {
    let failures = list_failures(&[(FaultsOnLimitedLinks, 30)]);
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn six_nodes_on_nearly_full_links_recover_in_time_at_the_default_base_load() {
    let failures = list_failures(&[(FaultsWithDefaultBaseLoad, 30)]);
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn standbys_on_a_regional_bucket_are_warm_for_the_loss_of_a_second_zone() {
    let failures = list_failures(&[(Scenario::ZoneLossAfterReturn, 0)]);
    assert!(failures.is_empty(), "{failures:#?}");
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
    let failure_count = count_failures(Scenario::StarvedNodeAtPeakLoad, 1, "after the fault");
    assert_eq!(failure_count, 0, "known issue: peers refuse commits at 85% of their processors");
}

#[test]
#[should_panic(expected = "known issue: commits time out after an overload")]
fn overload_of_nearly_full_links_times_out_no_commit() {
    let find_failure = |seed| list_failures(&[(Scenario::OverloadOfNearlyFullLinks, seed)]).pop();
    let failure = (0..16).find_map(find_failure);
    let is_timeout = |failure: &String| failure.starts_with("commits have timed out");
    assert!(failure.as_ref().is_none_or(is_timeout), "{failure:?}");
    assert!(failure.is_none(), "known issue: commits time out after an overload");
}

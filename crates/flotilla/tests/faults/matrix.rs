//! A sample of the simulator's fault matrix. The fault lasts until every database has committed, so no test depends on
//! the machine's speed. Each prints its longest operation.

use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_testkit::{ClusterConfig, STORE_PREFIX, ZONE_COUNT};
use flotilla_teststore::FaultEffect::{Delay, Hang, LoseResponse};
use flotilla_teststore::RequestKind::{Get, Put};
use flotilla_teststore::{Fault, KeyClass};

use crate::fixture::{Fixture, configure_cluster, configure_workload, get_incarnation};

#[derive(Clone, Copy, PartialEq)]
enum Scope {
    /// The main bucket, for one node. With zones, it has no log.
    OneNode { has_zones: bool },
    /// One log store, for all nodes.
    OneLogStore,
}

/// No operation through the healthy node may fail, and that node must keep its incarnation.
async fn run_cell(scope: Scope, fault: Fault, has_kill: bool) -> Result<()> {
    let log_store_count =
        if scope == (Scope::OneNode { has_zones: false }) { 0 } else { ZONE_COUNT };
    let config = ClusterConfig { log_store_count, ..configure_cluster(3) };
    let workload = configure_workload().with_single_request_operations();
    let mut fixture = Fixture::start_idle(config, workload).await?;
    let (faulty_node, others) = fixture.select_victim().await?;
    let (healthy_nodes, incarnation) = (&others[..1], get_incarnation(&others[0]).await?);
    fixture.client.set_targets(healthy_nodes);
    fixture.begin_load().await?;
    let (store, fault) = match scope {
        Scope::OneLogStore => (&fixture.cluster.get_log_store(0).process.control, fault),
        _ => (fixture.cluster.get_store(), fault.with_caller(&faulty_node.access_key_id)),
    };
    let fault_id = store.add_fault(fault).await?;
    if has_kill {
        others[1].kill();
    }
    fixture.commit_to_all_databases(healthy_nodes).await?;
    fixture.run_load_for(Duration::from_secs(4)).await?;
    fixture.require_no_errors().await?;
    ensure!(store.get_trigger_count(fault_id).await? > 0, "the fault has affected no request");
    ensure!(get_incarnation(&others[0]).await? == incarnation, "the healthy node was fenced");
    let max_latency = fixture.workload.inspect_history(|history| {
        history
            .operations
            .iter()
            .map(|o| o.completed.elapsed_time.saturating_sub(o.invoked.elapsed_time))
            .max()
    });
    println!("the longest operation took {max_latency:.2?}");
    store.remove_fault(fault_id).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn most_requests_of_one_node_hang() -> Result<()> {
    let fault = Fault::new(Hang).with_probability(0.9);
    run_cell(Scope::OneNode { has_zones: false }, fault, false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn half_of_the_uploads_of_one_node_hang_and_another_dies() -> Result<()> {
    let fault = Fault::new(Hang).with_kind(Put).with_probability(0.5);
    run_cell(Scope::OneNode { has_zones: false }, fault, true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn downloads_of_one_node_are_slow_and_another_dies() -> Result<()> {
    let fault = Fault::new(Delay { delay_ms: 1000 }).with_kind(Get);
    run_cell(Scope::OneNode { has_zones: true }, fault, true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn responses_of_the_main_bucket_to_one_node_are_lost_and_another_dies() -> Result<()> {
    run_cell(Scope::OneNode { has_zones: true }, Fault::new(LoseResponse), true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn watermarks_of_one_node_hang_and_another_dies() -> Result<()> {
    let fault = Fault::new(Hang).with_key_prefix(format!("{STORE_PREFIX}/manifest-watermarks/"));
    run_cell(Scope::OneNode { has_zones: false }, fault, true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_log_store_serves_no_read_and_a_node_dies() -> Result<()> {
    run_cell(Scope::OneLogStore, Fault::new(Hang).with_kind(Get), true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn most_batches_of_one_log_store_hang_and_a_node_dies() -> Result<()> {
    let fault = Fault::new(Hang).with_class(KeyClass::Log).with_probability(0.9);
    run_cell(Scope::OneLogStore, fault, true).await
}

//! Stores that fail, misreport or ignore requests.

use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_checker::OperationKind;
use flotilla_testkit::Cluster;
use flotilla_teststore::{Fault, FaultEffect, RequestKind};
use tokio::time::{Instant, sleep};

use crate::fixture::{Fixture, configure_cluster, get_metric};

/// Keeps `faults` installed through a takeover, a restart of all nodes and the read-back.
async fn run_with_faults(faults: &[Fault]) -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(3)).await?;
    let mut ids = Vec::new();
    for fault in faults {
        ids.push(fixture.add_fault(fault.clone()).await?);
    }
    fixture.run_load_for(Duration::from_secs(2)).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    victim.kill();
    fixture.wait_for_takeover(&survivors).await?;
    fixture.run_load_for(Duration::from_secs(1)).await?;
    fixture.stop_load().await?;
    let report = fixture.restart_and_check().await?;
    for id in ids {
        fixture.end_fault(id).await?;
    }
    fixture.require_valid(report).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_follows_shuffled_listings_of_three_keys() -> Result<()> {
    run_with_faults(&[Fault::new(FaultEffect::ShuffleListing { page_size: 3 })]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_that_apply_and_then_fail_or_conflict_lose_nothing() -> Result<()> {
    use FaultEffect::{ApplyLate, Conflict, FailAfterApplying, LoseResponse};
    let effects = [FailAfterApplying, LoseResponse, Conflict, ApplyLate { delay_ms: 1500 }];
    let build_fault =
        |effect| Fault::new(effect).with_kind(RequestKind::Put).with_probability(0.03);
    run_with_faults(&effects.map(build_fault)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn intermittent_500_and_503_lose_nothing() -> Result<()> {
    let effects = [FaultEffect::InternalError, FaultEffect::SlowDown];
    run_with_faults(&effects.map(|effect| Fault::new(effect).with_probability(0.05))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn node_refuses_a_store_that_ignores_conditions() -> Result<()> {
    let cluster = Cluster::start_store(configure_cluster(0)).await?;
    cluster.get_store().add_fault(Fault::new(FaultEffect::IgnoreConditions)).await?;
    let node = cluster.add_node().await?;
    ensure!(node.wait_for_exit().await?.code() == Some(1), "{}", node.read_log());
    ensure!(node.read_log().contains("condition"), "{}", node.read_log());
    Ok(())
}

async fn write_during_outage(duration: Duration) -> Result<()> {
    const MAX_BACKLOG_BYTES: f64 = (16 << 20) as f64;
    const MAX_MEMORY_GROWTH_BYTES: f64 = (256 << 20) as f64;
    let config = configure_cluster(1)
        .with_node_flag("--max-backlog", "16MiB")
        .with_node_flag("--request-timeout", "200ms");
    let mut fixture = Fixture::start(config).await?;
    let node = fixture.cluster.get_node(0);
    let initial_bytes = get_metric(&node, "process_resident_memory_bytes").await?;
    let outage = fixture.add_fault(Fault::new(FaultEffect::Refuse)).await?;
    fixture.workload.record_store_outage_start();

    // The writes exceed the permitted growth, however slow the machine is.
    let (start_time, mut sent_bytes) = (Instant::now(), 0.0);
    while start_time.elapsed() < duration || sent_bytes < 1.5 * MAX_MEMORY_GROWTH_BYTES {
        let writes = fixture.run_concurrently(&fixture.client, OperationKind::LargeWrite, 32);
        let (outcomes, ()) = tokio::join!(writes, sleep(Duration::from_millis(200)));
        sent_bytes +=
            (outcomes.len() * fixture.workload.get_config().large_payload_bytes.start) as f64;
        let backlog_bytes = get_metric(&node, "flotilla_backlog_bytes").await?;
        ensure!(backlog_bytes <= 1.5 * MAX_BACKLOG_BYTES, "the backlog has {backlog_bytes} bytes");
        let growth_bytes =
            get_metric(&node, "process_resident_memory_bytes").await? - initial_bytes;
        ensure!(growth_bytes <= MAX_MEMORY_GROWTH_BYTES, "memory grew by {growth_bytes} bytes");
    }
    fixture.workload.record_store_outage_end();
    fixture.end_fault(outage).await?;
    fixture.commit_to_all_databases(&[node]).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_is_bounded_in_a_store_outage() -> Result<()> {
    write_during_outage(Duration::ZERO).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes 5 minutes"]
async fn full_scale_memory_is_bounded_in_a_store_outage_of_5_minutes() -> Result<()> {
    write_during_outage(Duration::from_secs(300)).await
}

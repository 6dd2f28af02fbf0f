//! Stores that answer with SlowDown.

use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_testkit::wait_until;
use flotilla_teststore::{Fault, FaultEffect};

use crate::fixture::{Fixture, configure_cluster, get_metric};

async fn wait_for_warning(fixture: &Fixture, is_expected: bool) -> Result<()> {
    wait_until("the warning shows whether the store throttles", || async {
        let series = "flotilla_warning{cause=\"store_throttling\"}";
        let value = get_metric(&fixture.cluster.get_node(0), series).await?;
        ensure!(value == f64::from(is_expected), "{series} is {value}");
        Ok(())
    })
    .await
}

async fn run_with_throttling(fault: Fault) -> Result<()> {
    let mut fixture = Fixture::start_single_request(configure_cluster(3)).await?;
    let incarnations = fixture.get_incarnations().await?;
    let id = fixture.add_fault(fault).await?;
    fixture.run_load_for(Duration::from_secs(10)).await?;
    ensure!(fixture.get_incarnations().await? == incarnations, "a node was fenced");
    for node in fixture.cluster.get_nodes() {
        ensure!(!node.read_log().contains("slower than its peers"), "node {} is slow", node.index);
    }
    fixture.require_no_errors().await?;
    fixture.begin_load().await?;
    wait_for_warning(&fixture, true).await?;
    fixture.end_fault(id).await?;
    wait_for_warning(&fixture, false).await?;
    fixture.require_no_errors().await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn limit_of_100_requests_a_second_fails_no_operation_and_no_node() -> Result<()> {
    run_with_throttling(Fault::new(FaultEffect::RateLimit { requests_per_second: 100 })).await
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_at_any_rate_fail_no_operation_and_no_node() -> Result<()> {
    run_with_throttling(Fault::new(FaultEffect::SlowDown).with_probability(0.3)).await
}

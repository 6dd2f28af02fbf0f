//! Planned moves of shards.

use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_testkit::{CacheState, ClusterConfig};

use crate::fixture::{Fixture, configure_cluster, get_metric};

pub async fn restart_each_node(config: ClusterConfig) -> Result<()> {
    let mut fixture = Fixture::start_single_request(config).await?;
    let incarnations = fixture.get_incarnations().await?;
    for node in fixture.cluster.get_nodes() {
        let mut others = fixture.cluster.get_nodes();
        others.remove(node.index);
        // As a load balancer would, stop sending to the node and let its requests finish.
        fixture.client.set_targets(&others);
        fixture.run_load_for(Duration::from_millis(500)).await?;
        let status = node.terminate().await?;
        ensure!(status.success(), "node {} exited with {status}", node.index);
        fixture.run_load_for(Duration::from_millis(500)).await?;
        node.start(CacheState::Kept).await?;
        fixture.cluster.wait_until_balanced().await?;
    }
    let restarted = fixture.get_incarnations().await?;
    ensure!(restarted.iter().all(|incarnation| !incarnations.contains(incarnation)));
    fixture.require_no_errors().await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn rolling_restart_fails_no_request() -> Result<()> {
    restart_each_node(configure_cluster(3)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn new_node_gets_its_share_and_fails_no_request() -> Result<()> {
    const SHARD_COUNT: f64 = 128.0;
    let config = configure_cluster(3).with_node_flag("--shard-count", &SHARD_COUNT.to_string());
    let mut fixture = Fixture::start_single_request(config).await?;
    let node = fixture.cluster.add_node().await?;
    fixture.cluster.wait_until_balanced().await?;
    let share = get_metric(&node, "flotilla_owned_shards").await? / (SHARD_COUNT / 4.0);
    ensure!((0.85..=1.15).contains(&share), "the new node has {share} times the mean");
    fixture.client.set_targets(&fixture.cluster.get_nodes());
    fixture.run_load_for(Duration::from_secs(1)).await?;
    fixture.require_no_errors().await?;
    fixture.verify().await.map(drop)
}

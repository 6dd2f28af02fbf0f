//! How much of an uncached database a node fetches, and whom its fetches delay.

use std::future::ready;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flotilla_testkit::{
    CacheState, Client, Cluster, ClusterConfig, build_execute_request, wait_until,
};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use futures::future::join_all;
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::fixture::configure_cluster;
use crate::missing_pack::wait_until_backlog_is_empty;
use crate::sql::{ROW_BYTES, create_items};

const ROW_COUNT: i64 = 60_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_series_of_misses_loads_the_database_but_a_point_query_does_not() -> Result<()> {
    let cluster = Cluster::start(configure_cluster(1)).await?;
    let node = cluster.get_node(0);
    let client = &node.client;
    create_items(client, "items", ROW_COUNT).await?;
    wait_until_backlog_is_empty(client).await?;
    node.kill();
    node.start(CacheState::Deleted).await?;
    node.wait_until_healthy().await?;
    let get_fetched_fraction = async || {
        let fetch_count = client.get_metrics().await?.get_value("flotilla_cache_fetches_total");
        anyhow::Ok(fetch_count * f64::from(256 << 10) / (ROW_COUNT * ROW_BYTES) as f64)
    };

    let sql = "SELECT length(body) FROM items WHERE id = 30000";
    assert_eq!(client.query_integer("items", sql).await?, ROW_BYTES);
    let fraction = get_fetched_fraction().await?;
    assert!(fraction < 0.15, "a point query has fetched {fraction} of the database");

    // These rows are in a quarter of the blocks.
    let ids: Vec<_> = (1..=60).map(|index| (index * 1000).to_string()).collect();
    let sql = format!("SELECT sum(length(body)) FROM items WHERE id IN ({})", ids.join(","));
    assert_eq!(client.query_integer("items", &sql).await?, 60 * ROW_BYTES);
    wait_until("the database is loaded", || async {
        let fraction = get_fetched_fraction().await?;
        ensure!(fraction >= 0.95, "{fraction} of it is");
        Ok(())
    })
    .await
}

/// Returns a node with an empty cache, on which the databases `small-0` and so on are cold.
async fn start_cold_node(config: ClusterConfig, small_count: usize) -> Result<Cluster> {
    let cluster = Cluster::start(config).await?;
    let node = cluster.get_node(0);
    create_items(&node.client, "large", 5000).await?;
    let create = async |index| create_items(&node.client, &format!("small-{index}"), 1).await;
    stream::iter(0..small_count).map(create).buffer_unordered(50).try_collect::<()>().await?;
    wait_until_backlog_is_empty(&node.client).await?;
    node.kill();
    node.start(CacheState::Deleted).await?;
    node.wait_until_healthy().await?;
    Ok(cluster)
}

fn build_fetch_fault(effect: FaultEffect) -> Fault {
    Fault::new(effect).with_kind(RequestKind::Get).with_class(KeyClass::Layers)
}

async fn count_items(client: &Client, index: usize) -> Result<i64> {
    client.query_integer(&format!("small-{index}"), "SELECT count(*) FROM items").await
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_on_cached_pages_does_not_wait_behind_cold_databases() -> Result<()> {
    const UPDATE: &str = "UPDATE items SET rank = rank + 1 WHERE id = 2500";
    let config = configure_cluster(1).with_node_flag("--disk-cache", "0");
    let cluster = start_cold_node(config, 200).await?;
    let client = cluster.get_client(0);
    client.execute_sql("large", &[UPDATE]).await?;
    // Each snapshot makes the next request check for an initial load.
    wait_until_backlog_is_empty(&client).await?;
    cluster.get_store().add_fault(build_fetch_fault(FaultEffect::Hold)).await?;
    let commit = async {
        sleep(Duration::from_secs(2)).await;
        client.execute_sql("large", &[UPDATE]).await
    };
    tokio::select! {
        results = join_all((0..200).map(|index| count_items(&client, index))) => bail!("{results:?}"),
        result = timeout(Duration::from_secs(20), commit) => result?.map(drop),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn growing_wait_for_cold_databases_causes_refusals() -> Result<()> {
    const DATABASE_COUNT: usize = 1500;
    // With a disk cache, the node would prefetch an unknown part of them after its start.
    let config = configure_cluster(1).with_node_flag("--disk-cache", "0");
    let cluster = start_cold_node(config, DATABASE_COUNT).await?;
    let client = cluster.get_client(0);
    count_items(&client, 0).await?;
    let throttling = FaultEffect::RateLimit { requests_per_second: 20 };
    cluster.get_store().add_fault(build_fetch_fault(throttling)).await?;
    let read = async |index| {
        sleep(Duration::from_millis(15) * index as u32).await;
        let error = count_items(&client, index).await.err();
        error.is_some_and(|error| format!("{error:#}").contains("OVERLOADED"))
    };
    let reads = FuturesUnordered::from_iter((1..DATABASE_COUNT).map(read));
    ensure!(reads.any(ready).await, "no request was refused");
    // It needs no page.
    count_items(&client, 0).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn stall_of_a_fetch_does_not_count_toward_the_statement_timeout() -> Result<()> {
    let config = configure_cluster(1).with_node_flag("--statement-timeout", "5s");
    let cluster = start_cold_node(config, 0).await?;
    let client = cluster.get_client(0);
    let select_row = |id| format!("SELECT length(body) FROM items WHERE id = {id}");
    let pipeline = json!({ "requests": [build_execute_request("BEGIN"), build_execute_request(&select_row(1))] });
    let baton = client.send_pipeline("large", &pipeline).await?.parse_json()?["baton"].take();
    let fault_id = cluster.get_store().add_fault(build_fetch_fault(FaultEffect::Hold)).await?;
    // The transaction's request waits inside SQLite, and the other is suspended.
    let pipeline =
        json!({ "baton": baton, "requests": [build_execute_request(&select_row(2000))] });
    let end_stall = async {
        sleep(Duration::from_secs(6)).await;
        ensure!(cluster.get_store().get_trigger_count(fault_id).await? >= 2, "the rows are cached");
        cluster.get_store().clear_faults().await
    };
    let query = select_row(4000);
    let (response, length, ()) = tokio::try_join!(
        client.send_pipeline("large", &pipeline),
        client.query_integer("large", &query),
        end_stall
    )?;
    assert_eq!(response.parse_json()?["results"][0]["type"], "ok", "{}", response.get_text());
    assert_eq!(length, ROW_BYTES);
    Ok(())
}

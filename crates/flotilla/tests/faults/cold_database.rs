//! How much of an uncached database a node fetches.

use anyhow::{Result, ensure};
use flotilla_testkit::{CacheState, Cluster, wait_until};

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

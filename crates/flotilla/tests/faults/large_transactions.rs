//! Statements that exceed a database's memory, and those that exceed the node's timeouts.

use std::time::Instant;

use anyhow::{Result, ensure};
use flotilla_testkit::{CacheState, Cluster};
use flotilla_teststore::RequestKind;
use futures::future::try_join_all;
use serde_json::json;

use crate::fixture::configure_cluster;
use crate::tenants::ENDLESS_QUERY;

/// 80 MB.
const FILL_TABLE: [&str; 2] = [
    "CREATE TABLE items (value, padding)",
    "INSERT INTO items SELECT 0, zeroblob(4000) FROM generate_series(1, 20000)",
];

/// In memory, an update took twice that, and all had 512 MiB.
#[tokio::test(flavor = "multi_thread")]
async fn large_updates_of_many_databases_succeed_at_once_and_survive_a_kill() -> Result<()> {
    let cluster =
        Cluster::start(configure_cluster(1).with_node_flag("--statement-timeout", "2m")).await?;
    let (client, names) =
        (&cluster.get_client(0), Vec::from_iter((0..12).map(|index| format!("app-{index}"))));
    try_join_all(names.iter().map(|name| client.create_database(name))).await?;
    for statements in [&FILL_TABLE[..], &["UPDATE items SET value = rowid"]] {
        try_join_all(names.iter().map(|name| client.execute_sql(name, statements))).await?;
    }
    ensure!(cluster.sum_metric("flotilla_large_commits_total").await? == 24.0);

    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Deleted).await?;
    cluster.wait_until_healthy().await?;
    let query = "SELECT count(*) FROM items WHERE value = rowid AND (SELECT * FROM pragma_quick_check) = 'ok'";
    let counts = try_join_all(names.iter().map(|name| client.query_integer(name, query))).await?;
    ensure!(counts == [20_000; 12], "{counts:?}");
    Ok(())
}

/// Each update leaves a tenth of the old pages, and no snapshot starts a merge.
#[tokio::test(flavor = "multi_thread")]
async fn large_updates_between_two_snapshots_add_a_bounded_number_of_layers() -> Result<()> {
    let config = configure_cluster(1)
        .with_node_flag("--statement-timeout", "2m")
        .with_node_flag("--snapshot-period", "1h");
    let cluster = Cluster::start(config).await?;
    let client = cluster.get_client(0);
    client.create_database("app").await?;
    let fill_table = FILL_TABLE[1].replace("20000", "6000").replace("zeroblob", "randomblob");
    client.execute_sql("app", &[FILL_TABLE[0], &fill_table]).await?;
    for _ in 0..12 {
        client.execute_sql("app", &["UPDATE items SET value = value + 1 WHERE rowid % 10"]).await?;
    }
    ensure!(cluster.sum_metric("flotilla_large_commits_total").await? == 13.0);
    cluster.kill_all_nodes();

    // An export downloads every layer.
    let path = cluster.get_directory().join("app.db").display().to_string();
    ensure!(cluster.create_bucket_command(&["export", "app", &path]).status().await?.success());
    let counters = cluster.get_store().get_counters().await?;
    let reads = counters.sum_requests(|row| row.kind == RequestKind::Get && row.caller == "tool");
    ensure!(reads.downloaded_bytes < 6 * std::fs::metadata(path)?.len(), "{reads:?}");
    cluster.start_stopped_nodes(CacheState::Deleted).await?;
    cluster.wait_until_healthy().await?;
    let query = "SELECT count(*) FROM items WHERE value = iif(rowid % 10, 12, 0)";
    ensure!(client.query_integer("app", query).await? == 6000);
    Ok(())
}

/// The kills are spread over the statement, its upload and its record, beside frequent snapshots.
#[tokio::test(flavor = "multi_thread")]
async fn kill_during_a_large_update_leaves_all_of_it_or_none() -> Result<()> {
    const UPDATE: [&str; 1] = ["UPDATE items SET value = value + 1"];
    const GET_VALUE: &str = "SELECT iif(min(value) = max(value) AND count(*) = 20000 \
        AND (SELECT * FROM pragma_quick_check) = 'ok', min(value), -1) FROM items";
    let config = configure_cluster(2)
        .with_node_flag("--statement-timeout", "2m")
        .with_node_flag("--snapshot-period", "200ms");
    let cluster = Cluster::start(config).await?;
    cluster.get_client(0).create_database("app").await?;
    cluster.get_client(0).execute_sql("app", &FILL_TABLE).await?;
    let mut value = 0;
    for percent in [30, 60, 75, 90, 100] {
        cluster.wait_until_settled().await?;
        let (owner, start_time) = (cluster.find_owner("app", 0).await?, Instant::now());
        owner.client.execute_sql("app", &UPDATE).await?;
        let kill_owner = async {
            tokio::time::sleep(start_time.elapsed() * percent / 100).await;
            owner.kill();
        };
        let (result, ()) = tokio::join!(owner.client.execute_sql("app", &UPDATE), kill_owner);
        let allowed_values = value + 1 + i64::from(result.is_ok())..=value + 2;
        value = cluster.get_client(1 - owner.index).query_integer("app", GET_VALUE).await?;
        ensure!(allowed_values.contains(&value), "{value} is outside {allowed_values:?}");
        cluster.start_stopped_nodes(CacheState::Deleted).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_timeout_of_a_database_is_durable_and_extends_the_request_timeout() -> Result<()>
{
    let config = configure_cluster(2)
        .with_node_flag("--statement-timeout", "100ms")
        .with_node_flag("--request-timeout", "4s");
    let cluster = Cluster::start(config).await?;
    let client = cluster.get_client(0);
    client.create_database("app").await?;
    let set_timeout = async |timeout_ms: u32| {
        let body = json!({"statement_timeout_ms": timeout_ms});
        client.post_json("/v1/namespaces/app/config", &body).await?.require_success()
    };
    let check_timeout = async |node_index, expected: &str| {
        let error =
            cluster.get_client(node_index).query_integer("app", ENDLESS_QUERY).await.unwrap_err();
        ensure!(
            error.to_string().contains(&format!("exceeded the time limit of {expected}")),
            "{error}"
        );
        Ok(())
    };
    set_timeout(5000).await?;
    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Deleted).await?;
    cluster.wait_until_settled().await?;
    ensure!(client.describe_database("app").await?["statement_timeout_ms"] == 5000);
    try_join_all([check_timeout(0, "5s"), check_timeout(1, "5s")]).await?;
    set_timeout(0).await?;
    check_timeout(0, "100ms").await
}

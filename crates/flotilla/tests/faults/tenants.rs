//! Work of one database that must not stop the others.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flotilla_checker::get_database_name;
use flotilla_testkit::{CacheState, Cluster, build_execute_request, wait_until};
use flotilla_teststore::KeyClass;
use futures::FutureExt;
use futures::future::select_all;
use serde_json::json;
use tokio::time::sleep;

use crate::fixture::{Fixture, configure_cluster, configure_workload};
use crate::sql::create_items;

pub const ENDLESS_QUERY: &str = "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n FROM series) SELECT count(*) FROM series";

#[tokio::test(flavor = "multi_thread")]
async fn other_databases_commit_during_endless_queries_and_an_abandoned_transaction() -> Result<()>
{
    let mut fixture = Fixture::start_single_request(configure_cluster(1)).await?;
    let client = fixture.cluster.get_client(0);
    create_items(&client, "busy", 10).await?;
    let requests = ["BEGIN IMMEDIATE", "DELETE FROM items"].map(build_execute_request);
    let response =
        client.send_pipeline("busy", &json!({"requests": requests})).await?.parse_json()?;
    ensure!(response["baton"].is_string(), "the transaction is not open: {response}");

    let endless_queries = (0..4).map(|_| Box::pin(client.query_integer("busy", ENDLESS_QUERY)));
    let run_other_databases = async {
        fixture.run_load_for(Duration::from_secs(1)).await?;
        fixture.commit_to_all_databases(&fixture.cluster.get_nodes()).await
    };
    tokio::select! {
        (result, ..) = select_all(endless_queries) => bail!("an endless query ended first: {result:?}"),
        result = run_other_databases => result?,
    }
    fixture.require_no_errors().await?;
    fixture.verify().await?;
    ensure!(client.query_integer("busy", "SELECT count(*) FROM items").await? == 10);
    Ok(())
}

/// Connecting each virtual table compiles a view, which connects the next table.
#[tokio::test(flavor = "multi_thread")]
async fn nested_virtual_tables_do_not_overflow_the_stack() -> Result<()> {
    const TABLE_COUNT: usize = 250;
    const SUBQUERY_DEPTH: usize = 400;
    let cluster = Cluster::start(configure_cluster(1)).await?;
    let client = cluster.get_client(0);
    client.create_database("app").await?;
    let (prefix, suffix) = ("SELECT a FROM (".repeat(SUBQUERY_DEPTH), ")".repeat(SUBQUERY_DEPTH));
    let mut script = "CREATE TABLE t0 (a);".to_owned();
    for (index, previous) in (1..=TABLE_COUNT).zip(0..) {
        script += &format!(
            "CREATE TABLE v{index} (a); CREATE VIRTUAL TABLE t{index} USING fts4(content=v{index});
             DROP TABLE v{index}; CREATE VIEW v{index} AS {prefix}SELECT a FROM t{previous}{suffix};"
        );
    }
    let request = json!({"requests": [{"type": "sequence", "sql": script}, {"type": "close"}]});
    let response = client.send_pipeline("app", &request).await?.parse_json()?;
    ensure!(response["results"][0]["type"] == "ok", "{response}");

    // The recursion happens when a new connection first connects the virtual tables.
    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Kept).await?;
    cluster.wait_until_healthy().await?;
    let result = client.execute_sql("app", &[&format!("SELECT * FROM t{TABLE_COUNT}")]).await;
    let message = format!("{:#}", result.expect_err("the statement is past the limit"));
    ensure!(message.contains("nested too deeply"), "{message}");
    ensure!(client.query_integer("app", "SELECT count(*) FROM t0").await? == 0);
    Ok(())
}

/// SQLite's own limit on the depth of an expression counts none of these nestings.
#[tokio::test(flavor = "multi_thread")]
async fn deep_expressions_do_not_overflow_the_stack() -> Result<()> {
    let cluster = Cluster::start(configure_cluster(1)).await?;
    let client = cluster.get_client(0);
    client.create_database("app").await?;
    client.execute_sql("app", &["CREATE TABLE t0 (x)", "INSERT INTO t0 VALUES (0)"]).await?;
    let (additions, comparisons) = ("+1".repeat(400), " LIKE 1".repeat(990));
    // In `body`, `@` stands for the previous table.
    let chain_subqueries = |body: &str, count: usize| {
        let tables = (0..count).map(|index| {
            format!("t{} AS ({})", index + 1, body.replace('@', &format!("t{index}")))
        });
        format!("WITH {} SELECT x FROM t{count}", Vec::from_iter(tables).join(","))
    };
    let flattened_body = format!("SELECT x{additions} AS x FROM @");
    let scalar_body =
        format!("SELECT {}SELECT x FROM @{} AS x", "1+(".repeat(600), ")".repeat(600));
    let nest_expression = |prefix: &str, suffix: &str, count| {
        format!(
            "SELECT {}1{}",
            prefix.repeat(count),
            format!("{suffix}{comparisons}").repeat(count)
        )
    };
    let aliases = (0..100).rev().fold("1".to_owned(), |condition, index| {
        format!("(SELECT 1 FROM (SELECT a{index}{additions} AS a{} WHERE {condition}))", index + 1)
    });
    // An automatic index joins these terms in a chain.
    let terms = (0..16).fold("y>0".to_owned(), |terms, _| format!("({terms} AND {terms})"));
    for sql in [
        format!("SELECT 1 FROM t0, (SELECT x+1 AS y FROM t0 LIMIT 1e3) WHERE x = y AND {terms}"),
        chain_subqueries(&flattened_body, 100),
        chain_subqueries(&scalar_body, 900),
        nest_expression("count() FILTER (WHERE ", ")", 300),
        nest_expression("(SELECT 1 FROM (SELECT ", "))", 180),
        format!("SELECT x AS a0 FROM t0 WHERE {aliases}"),
    ] {
        let result = client.execute_sql("app", &[&sql]).await;
        let message = format!("{:#}", result.expect_err("the statement is past the limit"));
        ensure!(
            message.contains("an expression has over 4000 levels"),
            "{sql:.60}: {message:.300}"
        );
    }
    ensure!(client.query_integer("app", &chain_subqueries(&flattened_body, 9)).await? == 3600);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn values_with_a_window_function_do_not_overflow_the_stack() -> Result<()> {
    let config = configure_cluster(1).with_node_flag("--statement-timeout", "60s");
    let cluster = Cluster::start(config).await?;
    let client = cluster.get_client(0);
    client.create_database("app").await?;
    let sql = format!("VALUES {}", ["(row_number() OVER ())"].repeat(60_000).join(","));
    let result = client.execute_sql("app", &[&sql]).await;
    let message = format!("{:#}", result.expect_err("the statement is past the limit"));
    ensure!(message.contains("nested too deeply"), "{message:.300}");
    Ok(())
}

/// An open request keeps the receipts of its node's later requests, in memory and in manifests.
#[tokio::test(flavor = "multi_thread")]
async fn receipts_behind_a_slow_request_keep_no_large_response() -> Result<()> {
    let config = configure_cluster(2).with_node_flag("--snapshot-period", "200ms");
    let cluster = Cluster::start(config).await?;
    cluster.wait_until_balanced().await?;
    create_items(&cluster.get_client(0), "app", 1).await?;
    let owner = cluster.find_owner("app", 0).await?;
    let client = cluster.get_client(1 - owner.index);
    let write_and_measure = async {
        for _ in 0..8 {
            client.execute_sql("app", &["PRAGMA user_version = 1", "SELECT zeroblob(1e6)"]).await?;
        }
        for _ in 0..2 {
            client.execute_sql("app", &["PRAGMA user_version = 2"]).await?;
            sleep(Duration::from_millis(500)).await;
        }
        let check_manifests = || async {
            let counters = cluster.get_store().get_counters().await?;
            let size_bytes = counters.stored[&KeyClass::Shards].stored_bytes;
            ensure!(size_bytes < 1_000_000, "the manifests have {size_bytes} bytes");
            Ok(())
        };
        wait_until("the responses are discarded", check_manifests).await
    };
    let slow_requests =
        async { while client.query_integer("app", ENDLESS_QUERY).await.is_err() {} };
    let delayed_writes = sleep(Duration::from_millis(200)).then(|()| write_and_measure);
    tokio::select! {
        () = slow_requests => bail!("the endless query succeeded"),
        result = delayed_writes => result,
    }
}

/// Otherwise each abandoned BEGIN would get the write lock in turn, and hold it until its timeout.
#[tokio::test(flavor = "multi_thread")]
async fn queued_writes_never_run_after_their_client_or_forwarder_has_left() -> Result<()> {
    let mut fixture = Fixture::start_idle(configure_cluster(3), configure_workload()).await?;
    let (owner, others) = fixture.select_victim().await?;
    let database = &get_database_name(0);
    owner.client.execute_sql(database, &["CREATE TABLE abandoned (id)"]).await?;
    let begin = json!({"requests": [build_execute_request("BEGIN IMMEDIATE")]});
    let insert = ["INSERT INTO abandoned VALUES (1)"];
    // Each wait ends before the open transaction times out and loses the write lock.
    let delay = Duration::from_millis(500);

    owner.client.send_pipeline(database, &begin).await?.require_success()?;
    let clients = [&owner, &others[0]].map(|node| node.client.with_timeout(delay));
    let (direct, forwarded, interrupted, ()) = tokio::join!(
        clients[0].execute_sql(database, &insert),
        clients[1].execute_sql(database, &insert),
        others[1].client.execute_sql(database, &insert),
        async {
            sleep(delay).await;
            others[1].kill();
        }
    );
    ensure!(direct.is_err() && forwarded.is_err() && interrupted.is_err(), "a write did not wait");
    // Writers are served in order, so this one follows any that are still queued.
    owner.client.execute_sql(database, &["INSERT INTO abandoned VALUES (2)"]).await?;
    let row_count = owner.client.query_integer(database, "SELECT count(*) FROM abandoned").await?;
    ensure!(row_count == 1, "{} abandoned writes ran", row_count - 1);
    fixture.verify().await.map(drop)
}

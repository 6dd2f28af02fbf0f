//! More slow queries than a node has threads for.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flotilla_testkit::{Client, Cluster, build_execute_request, wait_until};
use futures::future::{join_all, select_all};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use crate::fixture::configure_cluster;
use crate::tenants::ENDLESS_QUERY;

const DATABASE_COUNT: usize = 150;
const QUERY_COUNT: usize = 4 * DATABASE_COUNT;
/// The limits on first and second runs, and threads for short work.
const MAX_THREAD_COUNT: f64 = 256.0 + 128.0 + 100.0;

async fn check_thread_count(client: &Client, max_count: f64) -> Result<()> {
    let thread_count = client.get_metrics().await?.get_value("flotilla_sql_threads");
    ensure!(thread_count <= max_count, "the node has {thread_count} threads");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn endless_queries_get_a_bounded_number_of_threads_and_stop_with_their_clients() -> Result<()>
{
    let cluster = Cluster::start(configure_cluster(1)).await?;
    let client = &cluster.get_client(0);
    let names = Vec::from_iter((0..DATABASE_COUNT).map(|index| format!("app-{index}")));
    let creations = stream::iter(&names).map(|name| client.create_database(name));
    creations.buffer_unordered(32).map_ok(drop).try_collect::<()>().await?;
    client.create_database("bystander").await?;
    let get_metric = async |name| anyhow::Ok(client.get_metrics().await?.get_value(name));

    let queries = (0..QUERY_COUNT)
        .map(|index| Box::pin(client.query_integer(&names[index % DATABASE_COUNT], ENDLESS_QUERY)));
    let check_saturated_node = async {
        wait_until("each query has begun", || async {
            let job_count = get_metric("flotilla_sql_long_jobs_total").await?;
            ensure!(job_count >= QUERY_COUNT as f64, "{job_count} jobs are long");
            Ok(())
        })
        .await?;
        client.execute_sql("bystander", &["CREATE TABLE items (value)"]).await?;
        check_thread_count(client, MAX_THREAD_COUNT).await
    };
    tokio::select! {
        (result, ..) = select_all(queries) => bail!("an endless query ended first: {result:?}"),
        result = check_saturated_node => result?,
    }

    // Each database has four readers at most, so these queries run only after an endless one has stopped.
    for name in &names {
        ensure!(client.query_integer(name, "SELECT 1").await? == 1);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn short_transaction_commits_during_endless_queries_in_other_transactions() -> Result<()> {
    const BEGIN_STATEMENTS: [&str; 5] = ["BEGIN IMMEDIATE", "BEGIN", "BEGIN", "BEGIN", "BEGIN"];
    /// The limit on slow requests with a connection, and threads for short work.
    const MAX_THREAD_COUNT: f64 = 512.0 + 100.0;
    // Only an eviction may end a query.
    let flags = ["--statement-timeout", "--transaction-timeout", "--request-timeout"];
    let config = flags
        .into_iter()
        .fold(configure_cluster(1), |config, flag| config.with_node_flag(flag, "1h"));
    let cluster = Cluster::start(config).await?;
    let client = &cluster.get_client(0);
    let run_statement = async |name: &str, baton: Value, sql: &str| {
        let body = json!({"baton": baton, "requests": [build_execute_request(sql)]});
        let response = client.send_pipeline(name, &body).await?.parse_json()?;
        ensure!(response["results"][0]["type"] == "ok", "{sql}: {response}");
        Ok(response["baton"].clone())
    };
    let begin_transactions = async |index| {
        let (name, mut streams) = (format!("app-{index}"), Vec::new());
        client.create_database(&name).await?;
        for sql in BEGIN_STATEMENTS {
            streams.push((name.clone(), run_statement(&name, Value::Null, sql).await?));
        }
        anyhow::Ok(streams)
    };
    client.create_database("bystander").await?;
    let streams = stream::iter(0..DATABASE_COUNT).map(begin_transactions).buffer_unordered(32);
    let streams: Vec<_> = streams.try_concat().await?;
    let get_metric = async |name| anyhow::Ok(client.get_metrics().await?.get_value(name));

    let queries =
        streams.iter().map(|(name, baton)| run_statement(name, baton.clone(), ENDLESS_QUERY));
    let check_saturated_node = async {
        wait_until("each query has begun", || async {
            let job_count = get_metric("flotilla_sql_long_jobs_total").await?;
            ensure!(job_count >= streams.len() as f64, "{job_count} jobs are long");
            Ok(())
        })
        .await?;
        let mut baton = Value::Null;
        for sql in ["BEGIN", "SELECT 1", "CREATE TABLE items (value)", "COMMIT"] {
            baton = run_statement("bystander", baton, sql).await?;
        }
        check_thread_count(client, MAX_THREAD_COUNT).await
    };
    tokio::select! {
        results = join_all(queries) => bail!("the endless queries ended first: {:?}", results[0]),
        result = check_saturated_node => result?,
    }
    Ok(())
}

/// Each query leaves about 6 MB of the allocator's pages with its thread, and little in a pool.
#[tokio::test(flavor = "multi_thread")]
async fn threads_of_large_queries_stay_within_the_memory_bound() -> Result<()> {
    let cluster = Cluster::start(configure_cluster(1).with_node_flag("--core-count", "8")).await?;
    let client = &cluster.get_client(0);
    let tables: String = (0..400)
        .map(|index| format!("t{} AS (SELECT x FROM t{index} LIMIT 1),", index + 1))
        .collect();
    let sql = format!(
        "WITH RECURSIVE t0(x) AS (SELECT 1), {tables} numbers(n) AS
         (SELECT x FROM t400 UNION ALL SELECT n + 1 FROM numbers) SELECT count(*) FROM numbers"
    );
    let run_statement = async |name: &str, baton: &Value, sql: &str| {
        let body = json!({"baton": baton, "requests": [build_execute_request(sql)]});
        anyhow::Ok(client.send_pipeline(name, &body).await?.parse_json()?["baton"].clone())
    };
    let open_streams = async |index| {
        let (name, mut streams) = (format!("app-{index}"), Vec::new());
        client.create_database(&name).await?;
        for _ in 0..4 {
            let sql = if index < 128 { "BEGIN" } else { "SELECT 1" };
            streams.push((name.clone(), run_statement(&name, &Value::Null, sql).await?));
        }
        anyhow::Ok(streams)
    };
    let streams: Vec<_> =
        stream::iter(0..256).map(open_streams).buffer_unordered(32).try_concat().await?;
    let queries = streams.iter().zip(0..).map(async |((name, baton), index)| {
        // Compilations that begin together would fill the base pool, and fail.
        tokio::time::sleep(Duration::from_millis(5) * index).await;
        run_statement(name, baton, &sql).await
    });
    drop(tokio::time::timeout(Duration::from_secs(15), join_all(queries)).await);
    let job_count = client.get_metrics().await?.get_value("flotilla_sql_long_jobs_total");
    ensure!(job_count >= 256.0, "only {job_count} of {} queries became long jobs", streams.len());

    let peak_bytes = cluster.get_node(0).read_peak_resident_bytes()?;
    ensure!(peak_bytes < 4_000_000_000, "the node's resident size reached {peak_bytes} bytes");
    Ok(())
}

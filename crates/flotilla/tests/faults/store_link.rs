//! The requests that a node sends to its store, and stores that limit them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_testkit::{Cluster, ClusterConfig, Node};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use futures::future::{Either, select, try_join_all};
use tokio::time::{Instant, sleep};

use crate::fixture::{configure_cluster, configure_without_history, get_metric};

const DATABASE: &str = "app";
const INSERT: &str = "INSERT INTO items VALUES (randomblob(2000))";
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

async fn start_node(config: ClusterConfig) -> Result<(Cluster, Arc<Node>)> {
    let cluster = Cluster::start(config).await?;
    let node = cluster.get_node(0);
    node.client.create_database(DATABASE).await?;
    execute_sql(&node, "CREATE TABLE items (content)").await?;
    Ok((cluster, node))
}

async fn execute_sql(node: &Node, sql: &str) -> Result<()> {
    node.client.execute_sql(DATABASE, &[sql]).await.map(drop)
}

async fn count_requests(
    cluster: &Cluster,
    kind: RequestKind,
    class: Option<KeyClass>,
) -> Result<u64> {
    let totals = cluster.get_store().get_counters().await?.sum_requests(|counter| {
        counter.kind == kind && class.is_none_or(|class| counter.class == class)
    });
    Ok(totals.request_count)
}

#[tokio::test(flavor = "multi_thread")]
async fn request_metric_counts_log_uploads_and_confirmations() -> Result<()> {
    let (cluster, node) = start_node(configure_cluster(1)).await?;
    for _ in 0..50 {
        execute_sql(&node, INSERT).await?;
        execute_sql(&node, "SELECT count(*) FROM items").await?;
    }
    for (kind, operation) in [(RequestKind::Put, "put"), (RequestKind::Get, "get")] {
        let received_count = count_requests(&cluster, kind, None).await? as f64;
        let series = format!("flotilla_store_requests_total{{operation=\"{operation}\"}}");
        let reported_count = get_metric(&node, &series).await?;
        ensure!(received_count >= 50.0, "the store received {received_count} of {operation}");
        ensure!(
            reported_count >= received_count,
            "{series} is {reported_count} of {received_count}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_continue_while_deletions_fail_and_the_garbage_goes_afterwards() -> Result<()> {
    let config = configure_without_history(1)
        .with_node_flag("--max-backlog", "16MiB")
        .with_node_flag("--segment-period", "20ms");
    let (cluster, node) = start_node(config).await?;
    let (store, bucket) = (cluster.get_store(), cluster.get_store_endpoint("test").bucket);
    let fault = Fault::new(FaultEffect::SlowDown).with_kind(RequestKind::Delete);
    let fault_id = store.add_fault(fault).await?;
    // They exceed the backlog, and the time includes a sweep for orphans.
    let (start_time, mut round_count) = (Instant::now(), 0);
    while round_count < 150 || start_time.elapsed() < Duration::from_secs(3) {
        let insert = |_| execute_sql(&node, "INSERT INTO items VALUES (randomblob(30000))");
        try_join_all((0..4).map(insert)).await?;
        round_count += 1;
    }
    let refused_count = store.get_trigger_count(fault_id).await?;
    ensure!((1..20).contains(&refused_count), "{refused_count} deletions were refused");
    store.remove_fault(fault_id).await?;
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while let slot_count @ 1.. = store.list_keys(&bucket, "data/log/").await?.len() {
        ensure!(Instant::now() < deadline, "{slot_count} slots are left");
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn fast_reads_do_not_make_log_uploads_overdue() -> Result<()> {
    const COMMIT_COUNT: u64 = 30;
    let (cluster, node) = start_node(configure_cluster(1)).await?;
    let fault = Fault::new(FaultEffect::Delay { delay_ms: 100 }).with_kind(RequestKind::Put);
    cluster.get_store().add_fault(fault).await?;
    node.client.create_database("other").await?;
    let count_uploads = || count_requests(&cluster, RequestKind::Put, Some(KeyClass::Log));
    let read_forever = async |_| -> Result<()> {
        loop {
            node.client.query_integer("other", "SELECT count(*) FROM sqlite_schema").await?;
        }
    };
    let write = async {
        let mut upload_counts = Vec::new();
        // The first round lets the node measure the latency.
        for _ in 0..2 {
            for _ in 0..COMMIT_COUNT {
                execute_sql(&node, INSERT).await?;
            }
            upload_counts.push(count_uploads().await?);
        }
        anyhow::Ok(upload_counts[1] - upload_counts[0])
    };
    let upload_count = match select(Box::pin(write), try_join_all((0..4).map(read_forever))).await {
        Either::Left((result, _)) => result?,
        Either::Right((result, _)) => return result.map(drop),
    };
    ensure!(
        upload_count < COMMIT_COUNT * 3 / 2,
        "{upload_count} uploads for {COMMIT_COUNT} commits"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn occasional_commits_share_a_segment() -> Result<()> {
    const COMMIT_COUNT: u64 = 20;
    let config = configure_cluster(1)
        .with_node_flag("--segment-period", "100ms")
        .with_node_flag("--snapshot-period", "600s");
    let (cluster, node) = start_node(config).await?;
    for _ in 0..COMMIT_COUNT {
        execute_sql(&node, INSERT).await?;
        sleep(Duration::from_millis(100)).await;
    }
    let segment_count =
        count_requests(&cluster, RequestKind::Put, Some(KeyClass::Segments)).await?;
    ensure!((1..=COMMIT_COUNT / 2).contains(&segment_count), "{segment_count} segments");
    Ok(())
}

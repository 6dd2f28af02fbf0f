//! Clusters with three log buckets, which lose zones.

use std::process::Output;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_checker::OperationKind;
use flotilla_testkit::{CacheState, ClusterConfig, Node, STORE_PREFIX, ZONE_COUNT, wait_until};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};

use crate::fixture::{Fixture, build_upload_fault, configure_cluster, configure_workload};

fn configure_zones(node_count: usize) -> ClusterConfig {
    ClusterConfig { log_store_count: ZONE_COUNT, ..configure_cluster(node_count) }
}

impl Fixture {
    /// Returns the started nodes inside and outside of `zone`.
    fn split_by_zone(&self, zone: usize) -> (Vec<Arc<Node>>, Vec<Arc<Node>>) {
        let nodes = self.cluster.get_started_nodes().into_iter();
        nodes.partition(|node| node.index % ZONE_COUNT == zone)
    }

    /// Starts a load that no takeover may fail, through the nodes outside of `zone`.
    async fn start_beside_zone(node_count: usize, zone: usize) -> Result<Self> {
        let workload = configure_workload().with_single_request_operations();
        let fixture = Self::start_idle(configure_zones(node_count), workload).await?;
        fixture.client.set_targets(&fixture.split_by_zone(zone).1);
        fixture.begin_load().await?;
        Ok(fixture)
    }

    /// Runs a command of the bucket, which is given no `--log-store`.
    async fn run_bucket_command(&self, arguments: &[&str]) -> Result<Output> {
        let mut command = self.cluster.create_bucket_command(arguments);
        Ok(tokio::time::timeout(flotilla_testkit::WAIT_TIMEOUT, command.output()).await??)
    }

    async fn require_bucket_command(&self, arguments: &[&str]) -> Result<Output> {
        let output = self.run_bucket_command(arguments).await?;
        ensure!(output.status.success(), "{arguments:?}: {output:?}");
        Ok(output)
    }

    async fn wait_for_bucket_state(&self, node: &Node, zone: usize, state: &str) -> Result<()> {
        let bucket = &self.cluster.get_log_store(zone).bucket;
        let series = format!(
            "flotilla_log_bucket_state{{bucket=\"s3://{bucket}/{STORE_PREFIX}\",zone=\"zone-{zone}\",state=\"{state}\"}}"
        );
        wait_until(&format!("{series} is 1"), || async {
            let has_warning =
                node.client.get_status().await?.to_string().contains("log_bucket_down");
            ensure!(node.client.get_metrics().await?.get_value(&series) == 1.0, "it is not");
            ensure!(has_warning == (state != "up"), "has_warning is {has_warning}");
            Ok(())
        })
        .await
    }

    async fn require_refusal(&self, cause: &str) -> Result<()> {
        let node = self.cluster.add_node().await?;
        ensure!(node.wait_for_exit().await?.code() == Some(1));
        ensure!(node.read_log().contains(cause), "{}", node.read_log());
        self.cluster.remove_last_node();
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_zone_loses_no_commit_and_fails_none_through_a_survivor() -> Result<()> {
    let mut fixture = Fixture::start_beside_zone(6, 1).await?;
    let (failed_nodes, survivors) = fixture.split_by_zone(1);
    fixture.cluster.get_log_store(1).process.kill();
    failed_nodes.iter().for_each(|node| node.kill());
    fixture.wait_for_takeover(&survivors).await?;
    fixture.wait_for_bucket_state(&survivors[0], 1, "down").await?;
    fixture.require_no_errors().await?;
    let mut keys = fixture.list_keys("log/").await?;
    keys.retain(|key| !key.contains("probe"));
    ensure!(keys.is_empty(), "the main bucket has {keys:?}");

    fixture.cluster.kill_all_nodes();
    let output = fixture.require_bucket_command(&["verify"]).await?;
    ensure!(String::from_utf8(output.stderr)?.contains("s3://log-1/data"));
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn zone_returns_with_stale_objects_and_another_is_lost() -> Result<()> {
    let mut fixture = Fixture::start(configure_zones(3)).await?;
    let (paused_nodes, survivors) = fixture.split_by_zone(0);
    let incarnation = crate::fixture::get_incarnation(&paused_nodes[0]).await?;
    fixture.client.set_targets(&survivors);
    fixture.cluster.get_log_store(0).process.pause();
    paused_nodes[0].pause();
    fixture.wait_for_takeover(&survivors).await?;
    fixture.wait_for_bucket_state(&survivors[0], 0, "down").await?;
    fixture.client.set_targets(&fixture.cluster.get_nodes());
    fixture.cluster.get_log_store(0).process.resume();
    paused_nodes[0].resume();
    fixture.wait_for_rejoin(&paused_nodes[0], &incarnation).await?;
    fixture.wait_for_bucket_state(&survivors[0], 0, "up").await?;

    fixture.cluster.get_log_store(2).process.kill();
    fixture.cluster.get_node(2).kill();
    fixture.wait_for_takeover(&fixture.split_by_zone(2).1).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_bucket_and_outage_of_the_main_bucket_fail_no_commit() -> Result<()> {
    let mut fixture = Fixture::start_single_request(configure_zones(3)).await?;
    let incarnations = fixture.get_incarnations().await?;
    let slow_store = fixture.cluster.get_log_store(0);
    slow_store.process.control.add_fault(Fault::new(FaultEffect::Delay { delay_ms: 700 })).await?;
    fixture.run_load_for(Duration::from_secs(4)).await?;
    let outage = fixture.add_fault(Fault::new(FaultEffect::Hang)).await?;
    fixture.run_load_for(Duration::from_secs(10)).await?;
    fixture.end_fault(outage).await?;
    fixture.run_load_for(Duration::from_secs(3)).await?;
    fixture.require_no_errors().await?;
    ensure!(fixture.get_incarnations().await? == incarnations, "a node was fenced");
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_bucket_never_votes_and_is_replaced() -> Result<()> {
    let mut fixture = Fixture::start(configure_zones(3)).await?;
    let (cluster, node) = (&fixture.cluster, fixture.cluster.get_node(0));
    cluster.get_log_store(1).process.start().await?;
    fixture.wait_for_bucket_state(&node, 1, "lost").await?;
    fixture.stop_load().await?;

    // With a second bucket down, the emptied one must not complete a quorum.
    cluster.get_log_store(2).process.pause();
    let client = fixture.create_client_with_timeout(&cluster.get_nodes(), Duration::from_secs(2));
    for kind in [OperationKind::Write, OperationKind::Read] {
        let outcomes = fixture.run_concurrently(&client, kind, 4).await;
        ensure!(
            !outcomes.contains(&flotilla_checker::Outcome::Succeeded),
            "{kind:?}: {outcomes:?}"
        );
    }
    cluster.get_log_store(2).process.resume();
    let emptied = cluster.get_log_store(1);
    ensure!(emptied.process.control.list_keys(&emptied.bucket, "").await?.is_empty());

    fixture.begin_load().await?;
    cluster.replace_log_store(1).await?;
    for node in cluster.get_nodes() {
        ensure!(node.terminate().await?.success());
        node.start(CacheState::Kept).await?;
        node.wait_until_healthy().await?;
        fixture.run_load_for(Duration::from_millis(500)).await?;
    }
    fixture.wait_for_bucket_state(&node, 1, "up").await?;
    fixture.wait_for_snapshots().await?;
    cluster.get_log_store(0).process.kill();
    fixture.run_load_for(Duration::from_secs(1)).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_gains_log_buckets_and_refuses_other_ones() -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(2)).await?;
    let cluster = &fixture.cluster;
    for zone in 0..ZONE_COUNT {
        cluster.replace_log_store(zone).await?;
    }
    fixture.require_refusal("other nodes are running").await?;
    // The new nodes recover logs that are in the main bucket.
    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Deleted).await?;
    fixture.run_load_for(Duration::from_secs(1)).await?;
    fixture.wait_for_bucket_state(&cluster.get_node(0), 2, "up").await?;

    let previous_stores = cluster.get_log_stores();
    cluster.replace_log_store(2).await?;
    fixture.require_refusal("other nodes are running").await?;
    cluster.set_log_stores(Vec::new());
    fixture.require_refusal("that drops more than one").await?;
    cluster.set_log_stores(previous_stores);
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn export_shows_every_acknowledged_commit_without_one_log_bucket() -> Result<()> {
    let fixture = Fixture::start_idle(configure_zones(1), configure_workload()).await?;
    let (cluster, client) = (&fixture.cluster, fixture.cluster.get_client(0));
    client.create_database("app").await?;
    for class in [KeyClass::Segments, KeyClass::Layers] {
        fixture.add_fault(build_upload_fault(FaultEffect::Hang, class)).await?;
    }
    // The commits are in buckets 0 and 1 only.
    let lag = Fault::new(FaultEffect::InternalError).with_kind(RequestKind::Put);
    cluster.get_log_store(2).process.control.add_fault(lag).await?;
    let statements = ["CREATE TABLE t(a)", "INSERT INTO t VALUES ('small'), (randomblob(200000))"];
    client.execute_sql("app", &statements).await?;
    cluster.kill_all_nodes();
    cluster.get_log_store(0).process.kill();

    let Output { stdout: dump, stderr, .. } =
        fixture.require_bucket_command(&["export", "app", "-"]).await?;
    ensure!(String::from_utf8(stderr)?.contains("a takeover may discard them"));
    ensure!(dump.len() > 400_000 && String::from_utf8(dump)?.contains("'small'"));
    cluster.get_log_store(1).process.kill();
    let output = fixture.run_bucket_command(&["export", "app", "-"]).await?;
    ensure!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    ensure!(String::from_utf8(output.stderr)?.contains("no quorum of the log stores"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_recovers_without_the_only_log_bucket() -> Result<()> {
    let config = ClusterConfig { log_store_count: 1, ..configure_cluster(1) };
    let fixture = Fixture::start_idle(config, configure_workload()).await?;
    let (cluster, client) = (&fixture.cluster, fixture.cluster.get_client(0));
    fixture.add_fault(build_upload_fault(FaultEffect::Hang, KeyClass::Layers)).await?;
    client.create_database("app").await?;
    client
        .execute_sql("app", &["CREATE TABLE t(a)", "INSERT INTO t VALUES (randomblob(200000))"])
        .await?;
    wait_until("segments have all records", || async {
        let store = cluster.get_log_store(0);
        let keys =
            store.process.control.list_keys(&store.bucket, &format!("{STORE_PREFIX}/log/")).await?;
        ensure!(keys.is_empty(), "{keys:?} remain");
        Ok(())
    })
    .await?;
    fixture.add_fault(build_upload_fault(FaultEffect::Hang, KeyClass::Segments)).await?;
    client.execute_sql("app", &["INSERT INTO t VALUES (2)"]).await?;
    let repair = ["repair", "--yes", "--abandon-log-store", "s3://log-0/data"];
    let refusal = String::from_utf8(fixture.run_bucket_command(&repair).await?.stderr)?;
    ensure!(refusal.contains("still works"), "{refusal}");

    cluster.kill_all_nodes();
    cluster.get_log_store(0).process.kill();
    cluster.get_store().clear_faults().await?;
    fixture.require_bucket_command(&repair).await?;
    cluster.replace_log_store(0).await?;
    cluster.start_stopped_nodes(CacheState::Deleted).await?;
    cluster.wait_until_healthy().await?;
    let rows = client.execute_sql("app", &["SELECT length(a) FROM t"]).await?;
    ensure!(rows == [[200_000]], "{rows:?}");
    client.execute_sql("app", &["INSERT INTO t VALUES (3)"]).await?;
    fixture.require_bucket_command(&["verify"]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn moved_shards_open_without_an_abandoned_log_bucket() -> Result<()> {
    abandon_log_bucket_after_moves(false).await
}

/// The end of the log is then unknown, so the repair replaces the manifests.
#[tokio::test(flavor = "multi_thread")]
async fn moved_shards_of_a_killed_node_open_without_an_abandoned_log_bucket() -> Result<()> {
    abandon_log_bucket_after_moves(true).await
}

async fn abandon_log_bucket_after_moves(kills_last_node: bool) -> Result<()> {
    let config = ClusterConfig { log_store_count: 1, ..configure_cluster(2) };
    let config = config.with_node_flag("--snapshot-period", "1h");
    let fixture =
        Fixture::start_idle(config.with_node_flag("--segment-period", "5s"), configure_workload())
            .await?;
    let (cluster, client) = (&fixture.cluster, fixture.cluster.get_client(0));
    let names: Vec<_> = (0..16).map(|index| format!("app-{index}")).collect();
    for name in &names {
        client.create_database(name).await?;
        client.execute_sql(name, &["CREATE TABLE t(a)", "INSERT INTO t VALUES (1)"]).await?;
    }
    // The manifests of the moved shards name parts of batches, and no snapshot replaces them.
    fixture.add_fault(build_upload_fault(FaultEffect::Hang, KeyClass::Layers)).await?;
    cluster.get_node(1).terminate().await?;
    if kills_last_node {
        cluster.kill_all_nodes();
    } else {
        cluster.get_node(0).terminate().await?;
    }
    cluster.get_log_store(0).process.kill();
    cluster.get_store().clear_faults().await?;
    let repair = ["repair", "--yes", "--abandon-log-store", "s3://log-0/data"];
    fixture.require_bucket_command(&repair).await?;
    cluster.replace_log_store(0).await?;
    cluster.start_stopped_nodes(CacheState::Deleted).await?;
    cluster.wait_until_healthy().await?;
    for name in names.iter().map(|name| format!("{name}-new")) {
        client.create_database(&name).await?;
    }
    // Each drain has ended with a segment, so only a kill may lose commits.
    for name in names.iter().filter(|_| !kills_last_node) {
        let rows = client.execute_sql(name, &["SELECT a FROM t"]).await?;
        ensure!(rows == [[1]], "{name} has {rows:?}");
    }
    fixture.require_bucket_command(&["verify"]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn previous_log_stores_can_be_removed_once_a_node_reports_it() -> Result<()> {
    let mut config = configure_zones(2).with_node_flag("--snapshot-period", "2s");
    config.node_flags.push("--change-log-stores".to_owned());
    let mut fixture = Fixture::start(config).await?;
    let cluster = &fixture.cluster;
    let count_reports = || {
        let count_lines =
            |node: &Arc<Node>| node.read_log().matches("are no longer needed").count();
        cluster.get_nodes().iter().map(count_lines).sum::<usize>()
    };
    // The second change finds the first one's stores gone.
    for _ in 0..2 {
        let previous_stores = cluster.get_log_stores();
        for zone in 0..ZONE_COUNT {
            cluster.replace_log_store(zone).await?;
        }
        let mut report_count = 0;
        for node in cluster.get_nodes() {
            // No report comes while this node has the previous stores.
            report_count = count_reports();
            ensure!(node.terminate().await?.success());
            node.start(CacheState::Kept).await?;
            node.wait_until_healthy().await?;
        }
        wait_until("a node reports that the change is complete", || async {
            ensure!(count_reports() > report_count, "none has");
            Ok(())
        })
        .await?;
        previous_stores.iter().for_each(|store| store.process.kill());
    }
    cluster.get_node(0).kill();
    fixture.wait_for_takeover(&[fixture.cluster.get_node(1)]).await?;
    fixture.verify().await.map(drop)
}

//! The retention and the archive belong to the cluster, whatever one node is given.

use anyhow::ensure;
use flotilla_format::{BackupPolicy, StoredFormat};
use flotilla_testkit::{CacheState, Cluster, ClusterConfig, Node, STORE_PREFIX, wait_until};

use crate::fixture::{connect_bucket, write_objects};
use crate::harness::{BINARY, Harness};
use crate::history::{COUNT_ITEMS, create_items, get_timestamp};

async fn start_harness() -> Harness {
    Harness::new(Cluster::start(ClusterConfig::new_small(BINARY, 2)).await.unwrap())
}

async fn restart_node(node: &Node, flags: &str) {
    if node.is_started() {
        assert!(node.terminate().await.unwrap().success());
    }
    let flags = Vec::from_iter(flags.split_whitespace());
    node.start_with_flags(CacheState::Kept, &flags).await.unwrap();
}

async fn expect_start(node: &Node, flags: &str) {
    restart_node(node, flags).await;
    node.wait_until_healthy().await.unwrap();
}

async fn expect_refusal(node: &Node, flags: &str, message: &str) {
    restart_node(node, flags).await;
    assert_eq!(node.wait_for_exit().await.unwrap().code(), Some(1));
    let log = node.read_log();
    assert!(log.lines().last().is_some_and(|line| line.contains(message)), "{log}");
}

async fn read_policy(harness: &Harness) -> anyhow::Result<BackupPolicy> {
    let object = connect_bucket(harness).background.get(BackupPolicy::KEY, None).await?;
    Ok(BackupPolicy::decode(&object.bytes)?)
}

async fn read_retention_days(harness: &Harness) -> Option<u64> {
    Some(read_policy(harness).await.unwrap().retention_ms? / 86_400_000)
}

#[tokio::test(flavor = "multi_thread")]
async fn retention_is_shortened_only_on_request_and_an_omitted_one_is_the_clusters() {
    let harness = start_harness().await;
    let node = &harness.cluster.get_node(1);
    assert_eq!(read_retention_days(&harness).await, Some(1));
    expect_start(node, "--history-retention 30days").await;
    expect_start(node, "").await;
    expect_refusal(node, "--history-retention 1day", "shorter than the cluster's 30days").await;
    assert_eq!(read_retention_days(&harness).await, Some(30));
    expect_start(node, "--history-retention 2days --change-history-retention").await;
    assert_eq!(read_retention_days(&harness).await, Some(2));
    harness.cluster.get_node(0).wait_for_log("retention=2days").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_policy_is_put_back_or_keeps_the_longest_retention() {
    let harness = start_harness().await;
    let (cluster, key) = (&harness.cluster, BackupPolicy::KEY.to_owned());
    let damage_policy = async || write_objects(&harness, [(&key, &"damaged".into())]).await;
    damage_policy().await;
    let policy = wait_until("a node has replaced it", async || read_policy(&harness).await).await;
    assert_eq!(policy.unwrap().retention_ms, Some(86_400_000));

    for node in cluster.get_nodes() {
        assert!(node.terminate().await.unwrap().success());
    }
    damage_policy().await;
    expect_refusal(&cluster.get_node(0), "", "object backup-policy is unreadable").await;
    // As in a bucket of an earlier release.
    let full_key = format!("{STORE_PREFIX}/{key}");
    cluster.get_store().delete_object(&harness.get_bucket(), &full_key).await.unwrap();
    expect_start(&cluster.get_node(0), "").await;
    assert_eq!(read_retention_days(&harness).await, None);
    expect_start(&cluster.get_node(1), "--history-retention 7days").await;
    assert_eq!(read_retention_days(&harness).await, Some(7));
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_changes_only_on_request_and_a_recovery_keeps_the_retention() {
    let harness = start_harness().await;
    let (node, bucket) = (&harness.cluster.get_node(1), harness.get_bucket());
    let (url, target) = (format!("s3://{bucket}/backup"), format!("s3://{bucket}/recovered"));
    expect_refusal(node, &format!("--archive {url}"), "the cluster has no --archive").await;
    expect_start(node, &format!("--archive {url} --change-archive --history-retention 3days"))
        .await;
    expect_refusal(node, "", &format!("the cluster has --archive {url}")).await;
    expect_refusal(node, &format!("--archive {url}2"), "--change-archive").await;

    // Only the node that was started without the option runs.
    create_items(&harness, "shop", 5).await;
    let export =
        format!("export shop shop.db --force --store {url} --timestamp {}", get_timestamp());
    let export_database = async || {
        let outcome = harness.run_command(&export).await;
        ensure!(outcome.exit_code == Some(0), "{outcome:?}");
        Ok(())
    };
    wait_until("the archive has the database", export_database).await.unwrap();
    assert_eq!(crate::harness::query_file(&harness.get_path("shop.db"), COUNT_ITEMS), 5);
    harness.run_command(&format!("restore --from {url} --store {target}")).await.expect_success();
    let endpoint = harness.cluster.get_store_endpoint("test").url;
    let response =
        reqwest::get(format!("{endpoint}/{bucket}/recovered/{}", BackupPolicy::KEY)).await;
    let policy = BackupPolicy::decode(&response.unwrap().bytes().await.unwrap()).unwrap();
    assert_eq!(policy, BackupPolicy { retention_ms: Some(3 * 86_400_000), ..Default::default() });
}

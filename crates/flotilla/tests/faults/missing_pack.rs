//! A missing pack affects only the databases that need it.

use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_testkit::{CacheState, Client, Cluster, STORE_PREFIX, wait_until};
use flotilla_teststore::{FaultEffect, KeyClass};

use crate::fixture::{build_upload_fault, configure_without_history};
use crate::sql::{create_items, insert_items, read_fingerprint, update_items};

pub async fn wait_until_backlog_is_empty(client: &Client) -> Result<()> {
    wait_until("the backlog is empty", || async {
        // The gauge is set every 25 ms.
        tokio::time::sleep(Duration::from_millis(200)).await;
        let metrics = client.get_metrics().await?;
        ensure!(metrics.get_value("flotilla_snapshots_total") > 0.0, "there is no snapshot");
        ensure!(metrics.get_value("flotilla_backlog_bytes") == 0.0, "it is not");
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshots_continue_beside_a_replayed_database_whose_pack_is_missing() -> Result<()> {
    let config = configure_without_history(1)
        .with_node_flag("--shard-count", "1")
        .with_node_flag("--snapshot-period", "500ms")
        .with_node_flag("--max-backlog", "16MiB");
    let cluster = Cluster::start(config).await?;
    let (node, store) = (cluster.get_node(0), cluster.get_store());
    let (client, bucket) = (&node.client, cluster.get_store_endpoint("").bucket);
    create_items(client, "damaged", 1000).await?;
    wait_until_backlog_is_empty(client).await?;
    let damaged_keys = store.list_keys(&bucket, &format!("{STORE_PREFIX}/layers/")).await?;
    create_items(client, "healthy", 1000).await?;
    wait_until_backlog_is_empty(client).await?;

    // Both databases get a diff that the next owner replays.
    let fault = store.add_fault(build_upload_fault(FaultEffect::Hold, KeyClass::Layers)).await?;
    update_items(client, "damaged", 0, 100).await?;
    update_items(client, "healthy", 0, 100).await?;
    let expected = read_fingerprint(client, "healthy").await?;
    node.kill();
    store.remove_fault(fault).await?;
    for key in damaged_keys {
        store.delete_object(&bucket, &key).await?;
    }
    for _ in 0..2 {
        node.start(CacheState::Deleted).await?;
        node.wait_until_healthy().await?;
        let error = read_fingerprint(client, "damaged").await.expect_err("its pack is missing");
        assert!(format!("{error:#}").contains("object layers/"), "{error:#}");
        assert_eq!(read_fingerprint(client, "healthy").await?, expected);
        client.delete_database("writer").await.ok();
        create_items(client, "writer", 1).await?;
        // Together these are twice the limit.
        for _ in 0..16 {
            insert_items(client, "writer", 1000).await?;
        }
        wait_until_backlog_is_empty(client).await?;
        node.kill();
    }

    node.start(CacheState::Deleted).await?;
    node.wait_until_healthy().await?;
    client.delete_database("damaged").await?;
    create_items(client, "damaged", 10).await?;
    wait_until_backlog_is_empty(client).await?;
    assert_eq!(read_fingerprint(client, "damaged").await?[0][0], 10);
    assert_eq!(read_fingerprint(client, "healthy").await?, expected);
    node.check_process()
}

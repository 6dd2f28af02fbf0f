//! A damaged or missing object is an error that names it, and never an empty or older database.

use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_format::keys::PROBE_NAME_PREFIX;
use flotilla_testkit::{CacheState, Cluster, STORE_PREFIX, wait_until};
use flotilla_teststore::Damage;
use futures::future::try_join_all;

use crate::fixture::configure_without_history;
use crate::sql::{create_items, insert_items, read_fingerprint};

/// `None` deletes the object.
const ALL_DAMAGES: [Option<Damage>; 3] =
    [Some(Damage::FlipByte { offset: 200_000 }), Some(Damage::Truncate { size: 3 }), None];

/// Longer than a stall of the store. A hedged upload of the stopped node would undo the damage.
const LATE_UPLOAD_TIME: Duration = Duration::from_secs(1);

/// How far the damaged database has been checkpointed when its node stops.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Log,
    Segments,
    Snapshot,
}

/// Damages the database's objects in `directory` while no node runs, and then reads the database.
/// After damage to layers, the same node must still serve a database with undamaged layers.
async fn damage_directory(directory: &str, stage: Stage, damage: Option<Damage>) -> Result<()> {
    let config = configure_without_history(1)
        .with_node_flag("--shard-count", "1")
        .with_node_flag("--segment-period", if stage == Stage::Log { "1h" } else { "100ms" })
        .with_node_flag("--snapshot-period", "1h")
        .with_node_flag("--request-timeout", "3s");
    let cluster = Cluster::start(config).await?;
    let (node, store) = (cluster.get_node(0), cluster.get_store());
    let bucket = cluster.get_store_endpoint("").bucket;
    let list_keys = async |directory| {
        let mut keys = store.list_keys(&bucket, &format!("{STORE_PREFIX}/{directory}/")).await?;
        // A node on a busy machine may write a probe at any time.
        keys.retain(|key| !key.contains(PROBE_NAME_PREFIX));
        anyhow::Ok(keys)
    };
    let has_undamaged_database = directory == "layers";
    let mut undamaged_keys = Vec::new();
    if has_undamaged_database {
        create_items(&node.client, "undamaged", 100).await?;
        ensure!(node.terminate().await?.success(), "the drain failed");
        undamaged_keys = list_keys(directory).await?;
        node.start(CacheState::Deleted).await?;
        node.wait_until_healthy().await?;
    }
    create_items(&node.client, "items", 1000).await?;
    match stage {
        Stage::Log => node.kill(),
        Stage::Segments => {
            let check_log = || async {
                ensure!(list_keys("log").await?.len() <= 1, "the log has several batches");
                Ok(())
            };
            wait_until("the log is collected", check_log).await?;
            node.kill();
        }
        Stage::Snapshot => ensure!(node.terminate().await?.success(), "the drain failed"),
    }

    tokio::time::sleep(LATE_UPLOAD_TIME).await;
    let mut keys = list_keys(directory).await?;
    keys.retain(|key| !undamaged_keys.contains(key));
    ensure!(!keys.is_empty(), "{directory} has no object to damage");
    for key in keys {
        match damage {
            Some(damage) => store.damage_object(&bucket, &key, damage).await?,
            None => store.delete_object(&bucket, &key).await?,
        }
    }
    node.start(CacheState::Deleted).await?;
    let read = || async {
        let message = match read_fingerprint(&node.client, "items").await {
            Ok(fingerprint) => return Ok(Err(fingerprint)),
            Err(error) => format!("{error:#}"),
        };
        ensure!(message.contains("status 5"), "{message}");
        Ok(Ok(message))
    };
    let context = format!("{damage:?} of {directory}");
    let message = wait_until(&format!("the node answers after {context}"), read).await?;
    let message =
        message.unwrap_or_else(|rows| panic!("the database was served after {context}: {rows:?}"));
    let object_text = format!("object {directory}/");
    node.wait_for_log(&object_text).await.expect(&message);
    if has_undamaged_database {
        assert!(message.contains(&object_text), "{context}: the error names no layer: {message}");
        insert_items(&node.client, "undamaged", 1).await?;
        let row_count = &read_fingerprint(&node.client, "undamaged").await?[0][0];
        assert_eq!(*row_count, 101, "the row count of the undamaged database after {context}");
    } else {
        ensure!(node.client.check_health().await.is_err(), "healthy after {context}");
        let check_status = || async {
            let status = node.client.get_status().await?;
            let mut members = status["members"].as_array().into_iter().flatten();
            let member =
                members.find(|member| member["incarnation"] == status["incarnation"]).unwrap();
            ensure!(member["health"] == "not_ready", "{member}");
            ensure!(member["warnings"][0] == "unloadable_shards", "{member}");
            Ok(())
        };
        wait_until("the status reports the damage", check_status).await?;
    }
    node.check_process()
}

async fn apply_all_damages(directory: &str, stage: Stage) -> Result<()> {
    try_join_all(ALL_DAMAGES.map(|damage| damage_directory(directory, stage, damage)))
        .await
        .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_or_missing_layer_is_an_error() -> Result<()> {
    apply_all_damages("layers", Stage::Snapshot).await
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_or_missing_manifest_is_an_error() -> Result<()> {
    apply_all_damages("shards", Stage::Snapshot).await
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_or_missing_segment_is_an_error() -> Result<()> {
    apply_all_damages("segments", Stage::Segments).await
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_or_missing_blob_is_an_error() -> Result<()> {
    apply_all_damages("blobs", Stage::Log).await
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_or_missing_node_record_is_an_error() -> Result<()> {
    apply_all_damages("nodes", Stage::Log).await
}

/// A deleted batch at the end of a log cannot be told from one that was never uploaded.
#[tokio::test(flavor = "multi_thread")]
async fn damaged_log_batch_is_an_error() -> Result<()> {
    // A fixed offset can fall in a batch's summary, without which its records are still intact.
    let damages = [Damage::FlipLastByte, Damage::Truncate { size: 3 }].map(Some);
    try_join_all(damages.map(|damage| damage_directory("log", Stage::Log, damage))).await.map(drop)
}

//! Segments, snapshots and garbage collection under faults.

use std::slice;
use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_checker::{OperationKind, Outcome};
use flotilla_testkit::{CacheState, Client, wait_until};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use futures::{StreamExt, stream};

use crate::fixture::{Fixture, build_upload_fault, configure_without_history, configure_workload};
use crate::sql::{
    ROW_BYTES, create_items, create_items_table, insert_items, read_fingerprint, update_items,
};

#[tokio::test(flavor = "multi_thread")]
async fn kill_at_each_store_request_of_a_checkpoint_loses_nothing() -> Result<()> {
    use KeyClass::{Layers, Log, Nodes, Segments, Shards};
    use RequestKind::{Delete, Put};
    let mut fixture = Fixture::start(configure_without_history(1)).await?;
    let node = fixture.cluster.get_node(0);
    let steps = [
        (Put, Segments),
        (Put, Nodes),
        (Delete, Log),
        (Put, Layers),
        (Put, Shards),
        (Delete, Segments),
        (Delete, Layers),
    ];
    for (kind, class) in steps {
        let id = fixture
            .add_fault(
                Fault::new(FaultEffect::Hold).with_kind(kind).with_class(class).with_max_count(1),
            )
            .await?;
        fixture.wait_for_triggers(id, 1).await?;
        node.kill();
        node.start(CacheState::Deleted).await?;
        fixture.commit_to_all_databases(slice::from_ref(&node)).await?;
        // The request of the dead process is applied after its successor has committed.
        fixture.end_fault(id).await?;
    }
    fixture.verify().await.map(drop)
}

async fn recover_long_chain(commit_count: usize) -> Result<()> {
    let mut workload = configure_workload();
    workload.payload_bytes = 16..64;
    let mut fixture = Fixture::start_idle(configure_without_history(3), workload).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let layers = fixture.hold_snapshots(&victim).await?;
    let client = fixture.create_client(slice::from_ref(&victim));
    let commit = |_| fixture.workload.run_operation_on(&client, OperationKind::Write, 0);
    let outcomes = stream::iter(0..commit_count).map(commit).buffer_unordered(64);
    ensure!(outcomes.all(async |outcome| outcome == Outcome::Succeeded).await, "a commit failed");
    fixture.wait_for_triggers(layers, 1).await?;
    victim.kill();
    fixture.wait_for_takeover(&survivors).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn takeover_replays_10_000_commits_of_one_database() -> Result<()> {
    recover_long_chain(10_000).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes on a small machine"]
async fn full_scale_takeover_replays_100_000_commits_of_one_database() -> Result<()> {
    recover_long_chain(100_000).await
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_snapshot_is_consistent_while_indexed_rows_change() -> Result<()> {
    let mut fixture = Fixture::start(configure_without_history(1)).await?;
    let client = fixture.cluster.get_client(0);
    let effect = FaultEffect::Throttle { bytes_per_second: 2_000_000 };
    let throttle = fixture.add_fault(build_upload_fault(effect, KeyClass::Layers)).await?;
    create_items(&client, "items", 4000).await?;
    let mut snapshot = Box::pin(fixture.wait_for_collection());
    for round in 0.. {
        update_items(&client, "items", round, 997).await?;
        if let std::task::Poll::Ready(result) = futures::poll!(&mut snapshot) {
            result?;
            break;
        }
    }
    drop(snapshot);
    fixture.end_fault(throttle).await?;
    let expected = read_fingerprint(&client, "items").await?;
    fixture.verify().await?;
    ensure!(read_fingerprint(&client, "items").await? == expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn database_that_shrinks_and_grows_survives_a_kill() -> Result<()> {
    let mut fixture = Fixture::start(configure_without_history(1)).await?;
    let client = fixture.cluster.get_client(0);
    let count_pages = async |name| client.query_integer(name, "PRAGMA page_count").await;
    let names = ["none", "full"];
    for name in names {
        client.create_database(name).await?;
        client.execute_sql(name, &[&format!("PRAGMA auto_vacuum = {name}"), "VACUUM"]).await?;
        create_items_table(&client, name).await?;
        insert_items(&client, name, 3000).await?;
    }
    ensure!(client.query_integer("full", "PRAGMA auto_vacuum").await? == 1);
    // The pages past the new end are then in a layer.
    fixture.wait_for_snapshots().await?;
    let mut expected = Vec::new();
    for name in names {
        let page_count = count_pages(name).await?;
        client.execute_sql(name, &["DELETE FROM items WHERE id % 10 != 0"]).await?;
        if name == "none" {
            client.execute_sql(name, &["VACUUM"]).await?;
        }
        ensure!(count_pages(name).await? < page_count / 2, "{name} did not shrink");
        insert_items(&client, name, 1000).await?;
        expected.push(read_fingerprint(&client, name).await?);
    }
    fixture.verify().await?;
    for (name, expected) in names.into_iter().zip(expected) {
        ensure!(read_fingerprint(&client, name).await? == expected, "{name} differs");
    }
    Ok(())
}

async fn export_database(client: &Client, name: &str) -> Result<Vec<u8>> {
    let path = format!("/v1/namespaces/{name}/export?format=sqlite");
    Ok(client.send_request("GET", &path, &[], "").await?.require_success()?.body.into())
}

#[tokio::test(flavor = "multi_thread")]
async fn collection_keeps_what_a_slow_scan_and_an_export_need() -> Result<()> {
    const ROW_COUNT: i64 = 6000;
    let config = configure_without_history(1)
        .with_node_flag("--snapshot-period", "500ms")
        .with_node_flag("--memory-cache", "1MiB")
        .with_node_flag("--disk-cache", "1MiB");
    let mut fixture = Fixture::start(config).await?;
    let client = fixture.cluster.get_client(0);
    create_items(&client, "items", ROW_COUNT).await?;
    fixture.wait_for_snapshots().await?;

    let slow_reads = Fault::new(FaultEffect::Throttle { bytes_per_second: 4_000_000 });
    let slow_reads = fixture
        .add_fault(slow_reads.with_kind(RequestKind::Get).with_class(KeyClass::Layers))
        .await?;
    let rewrite = async {
        for round in 0.. {
            update_items(&client, "items", round, 16).await?;
        }
        anyhow::bail!("the range of rounds is endless")
    };
    let read = async {
        tokio::try_join!(read_fingerprint(&client, "items"), export_database(&client, "items"))
    };
    let (fingerprint, file) = tokio::select! {
        result = read => result?,
        result = rewrite => return result,
    };
    fixture.end_fault(slow_reads).await?;
    ensure!(fingerprint[0][0] == ROW_COUNT, "{fingerprint:?}");
    client
        .send_request("POST", "/v1/namespaces/copy/import", &[], file)
        .await?
        .require_success()?;
    ensure!(read_fingerprint(&client, "copy").await?[0][0] == ROW_COUNT);
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn collection_keeps_stored_bytes_flat() -> Result<()> {
    const ROW_COUNT: i64 = 2000;
    const LIVE_BYTES: u64 = (ROW_COUNT * ROW_BYTES) as u64;
    let config = configure_without_history(3).with_node_flag("--snapshot-period", "500ms");
    let mut fixture = Fixture::start_idle(config, configure_workload()).await?;
    let (client, store) = (fixture.cluster.get_client(0), fixture.cluster.get_store());
    let wait_until_stored_bytes_are_below = async |limit: u64| {
        let check = || async {
            let counters = store.get_counters().await?;
            ensure!(counters.sum_stored().stored_bytes < limit, "{:?}", counters.stored);
            Ok(())
        };
        wait_until(&format!("fewer than {limit} bytes are stored"), check).await
    };
    create_items(&client, "items", ROW_COUNT).await?;
    // Each round rewrites 4 times the live data, over several snapshots.
    for round in 0..4 {
        for index in 0..32 {
            update_items(&client, "items", index, 8).await?;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        if round == 1 {
            let owner = fixture.cluster.find_owner("items", 0).await?;
            owner.kill();
            owner.start(CacheState::Deleted).await?;
            fixture.cluster.wait_until_balanced().await?;
        }
        wait_until_stored_bytes_are_below(4 * LIVE_BYTES).await?;
    }
    client.delete_database("items").await?;
    wait_until_stored_bytes_are_below(LIVE_BYTES / 2).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn fork_survives_the_deletion_and_collection_of_its_parent() -> Result<()> {
    let mut fixture = Fixture::start(configure_without_history(3)).await?;
    let client = fixture.cluster.get_client(0);
    create_items(&client, "parent", 2000).await?;
    fixture.wait_for_snapshots().await?;
    let expected = read_fingerprint(&client, "parent").await?;
    let parent_keys = fixture.list_keys("layers/").await?;
    client
        .send_request("POST", "/v1/namespaces/parent/fork/child", &[], "")
        .await?
        .require_success()?;
    client.delete_database("parent").await?;
    fixture.wait_for_snapshots().await?;
    let keys = fixture.list_keys("layers/").await?;
    ensure!(parent_keys.iter().any(|key| !keys.contains(key)), "no layer was collected");
    fixture.verify().await?;
    ensure!(read_fingerprint(&client, "child").await? == expected);
    Ok(())
}

//! Replicas that have commits which a repair, a recovery or an older copy of the bucket has given up.

use std::time::Duration;

use flotilla_format::keys::{
    GENERATION_KEY, GENERATION_MARKER_PREFIX, ORIGIN_TIME_KEY, format_generation_marker_key,
};
use flotilla_format::{Generation, StoredFormat};
use flotilla_testkit::{CacheState, Client, Cluster, ClusterConfig, Replica, SyncProtocol};
use futures::future::join_all;

use crate::damage_fixture::{Fixture, VICTIM, flip_last_byte};
use crate::fixture::{connect_bucket, read_objects, write_objects};
use crate::harness::{BINARY, Harness};

pub async fn create_replicas(client: &Client, database: &str) -> [Replica; 2] {
    let mut replicas = [SyncProtocol::Turso, SyncProtocol::Libsql]
        .map(|protocol| Replica::new(protocol, database));
    for replica in &mut replicas {
        replica.pull(client).await.unwrap();
    }
    replicas
}

/// `cluster` has one node. The rollback must stay known through a snapshot and a restart.
pub async fn check_replicas_after_rollback(
    cluster: &Cluster,
    database: &str,
    [mut turso, mut libsql]: [Replica; 2],
) {
    let (node, client) = (cluster.get_node(0), cluster.get_client(0));
    let [_, mut new_libsql] = create_replicas(&client, database).await;
    for round in 0..2 {
        client
            .execute_sql(database, &[&format!("CREATE TABLE later_{round} (value)")])
            .await
            .unwrap();
        for replica in [&mut turso, &mut new_libsql] {
            replica.pull(&client).await.unwrap();
            replica.compare_with_export(&client).await.unwrap();
        }
        let error = libsql.pull(&client).await.unwrap_err().to_string();
        assert!(error.contains("REPLICA_INVALID"), "{error}");
        assert!(node.terminate().await.unwrap().success());
        node.start(CacheState::Deleted).await.unwrap();
        node.wait_until_healthy().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_invalidates_the_positions_of_replicas() {
    let fixture = Fixture::start("1h").await;
    let (cluster, name) = (&fixture.harness.cluster, &fixture.names[VICTIM]);
    let mut replicas = create_replicas(&cluster.get_client(0), name).await;
    let keys = fixture.insert_tracked_row("log").await;
    for replica in &mut replicas {
        replica.pull(&cluster.get_client(0)).await.unwrap();
    }
    fixture.damage_objects(&keys, flip_last_byte).await;
    fixture.expect_error(VICTIM, &keys).await;
    fixture.repair().await;
    fixture.expect_row_counts(&[(VICTIM, 0)]).await;
    check_replicas_after_rollback(cluster, name, replicas).await;
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyKind {
    OtherBucket,
    InPlace,
    /// The same if the node has stopped between a generation and its marker, which records its modification time.
    InPlaceWithoutMarker,
    /// No recorded modification time differs, as in a snapshot of the store's disks.
    WithoutEvidence,
}

/// Each generation after the copy is one of 16, so among this many databases some repeat a lost one.
async fn count_wrong_replicas(kind: CopyKind) -> u32 {
    let names = Vec::from_iter((0..256).map(|index| format!("app{index}")));
    let original = Harness::start(1).await;
    let (node, client) = (original.cluster.get_node(0), original.cluster.get_client(0));
    let write_and_pull = async |client: &Client, name: &str, table: &str| {
        client.execute_sql(name, &[&format!("CREATE TABLE {table} (value)")]).await.unwrap();
        create_replicas(client, name).await
    };
    join_all(names.iter().map(async |name| {
        client.create_database(name).await.unwrap();
        write_and_pull(&client, name, "copied").await
    }))
    .await;
    let (mut objects, marker_key) = loop {
        assert!(node.terminate().await.unwrap().success());
        let objects = read_objects(&original).await;
        let generation = Generation::decode(&objects[GENERATION_KEY]).unwrap();
        let marker_key = format_generation_marker_key(generation.number);
        if objects.contains_key(&marker_key) {
            break (objects, marker_key);
        }
        node.start(CacheState::Deleted).await.unwrap();
        node.wait_until_healthy().await.unwrap();
    };
    if kind == CopyKind::InPlaceWithoutMarker {
        objects.remove(&marker_key);
    }
    if kind == CopyKind::WithoutEvidence {
        objects
            .retain(|key, _| key != ORIGIN_TIME_KEY && !key.starts_with(GENERATION_MARKER_PREFIX));
    }
    node.start(CacheState::Deleted).await.unwrap();
    node.wait_until_healthy().await.unwrap();
    let replicas = join_all(names.iter().map(|name| write_and_pull(&client, name, "lost"))).await;

    // Modification times have a resolution of a second.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let copy =
        Harness::new(Cluster::start_store(ClusterConfig::new_small(BINARY, 0)).await.unwrap());
    let node = if matches!(kind, CopyKind::InPlace | CopyKind::InPlaceWithoutMarker) {
        assert!(node.terminate().await.unwrap().success());
        // As a tool that skips unchanged objects does.
        let latest = read_objects(&original).await;
        let changed = objects.iter().filter(|(key, bytes)| latest.get(*key) != Some(bytes));
        write_objects(&original, changed).await;
        let later_keys =
            Vec::from_iter(latest.into_keys().filter(|key| !objects.contains_key(key)));
        for keys in later_keys.chunks(1000) {
            connect_bucket(&original).background.delete(keys).await.unwrap();
        }
        original.cluster.add_node().await.unwrap()
    } else {
        write_objects(&copy, &objects).await;
        copy.cluster.add_node().await.unwrap()
    };
    node.wait_until_healthy().await.unwrap();
    join_all(names.iter().map(|name| write_and_pull(&node.client, name, "kept"))).await;
    let mut wrong_count = 0;
    for [mut turso, mut libsql] in replicas {
        turso.pull(&node.client).await.unwrap();
        turso.compare_with_export(&node.client).await.unwrap();
        let is_accepted = libsql.pull(&node.client).await.is_ok();
        wrong_count +=
            u32::from(is_accepted && libsql.compare_with_export(&node.client).await.is_err());
    }
    wrong_count
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_gets_every_page_or_an_error_from_an_older_copy_of_the_bucket() {
    assert_eq!(count_wrong_replicas(CopyKind::OtherBucket).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_gets_every_page_or_an_error_after_a_backup_is_put_back() {
    assert_eq!(count_wrong_replicas(CopyKind::InPlace).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: libSQL replicas keep the pages of a lost history")]
async fn replica_gets_every_page_or_an_error_from_a_copy_that_no_time_exposes() {
    let wrong_count = count_wrong_replicas(CopyKind::WithoutEvidence).await;
    assert!(wrong_count == 0, "known issue: libSQL replicas keep the pages of a lost history");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a backup without its marker is not recognized")]
async fn replica_gets_every_page_or_an_error_after_a_backup_without_its_marker_is_put_back() {
    let wrong_count = count_wrong_replicas(CopyKind::InPlaceWithoutMarker).await;
    assert!(wrong_count == 0, "known issue: a backup without its marker is not recognized");
}

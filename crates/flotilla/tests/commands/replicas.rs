//! Replicas that have commits which a repair or a recovery has given up.

use flotilla_testkit::{CacheState, Client, Cluster, Replica, SyncProtocol};

use crate::damage_fixture::{Fixture, VICTIM, flip_last_byte};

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

//! Replicas of both sync protocols, as plain arrays of pages that are compared with the database's export.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use flotilla_format::REGION_BYTES;
use flotilla_testkit::{
    ADMIN_TOKEN, CacheState, Client, Cluster, PullRequest, Replica, Response, SyncProtocol,
    wait_until,
};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use futures::future::{join, join_all};
use prost::Message;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{check_error, configure_cluster, configure_database, create_token, start_cluster};

const PAGE_BYTES: usize = 4096;
const INSERT: &str = "INSERT INTO items VALUES (1)";

async fn send_pull(client: &Client, request: PullRequest) -> Response {
    client.send_request("POST", "/db/app/pull-updates", &[], request.encode_to_vec()).await.unwrap()
}

async fn send_get(client: &Client, route: &str) -> Response {
    client.send_request("GET", &format!("/db/app/{route}"), &[], "").await.unwrap()
}

fn create_replicas() -> [Replica; 2] {
    [SyncProtocol::Turso, SyncProtocol::Libsql].map(|protocol| Replica::new(protocol, "app"))
}

/// Pulls, and compares the result with the database, which nothing else writes to. Returns the pulled pages.
async fn pull_and_compare(replica: &mut Replica, client: &Client) -> usize {
    let page_count = replica.pull(client).await.unwrap();
    replica.compare_with_export(client).await.unwrap();
    page_count
}

async fn get_pull_error(replica: &mut Replica, client: &Client) -> String {
    replica.pull(client).await.unwrap_err().to_string()
}

fn count_items(replica: &Replica) -> i64 {
    query_integer(replica, "SELECT count(*) FROM items")
}

fn query_integer(replica: &Replica, sql: &str) -> i64 {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("replica.db");
    std::fs::write(&path, &replica.file).unwrap();
    let connection = rusqlite::Connection::open(path).unwrap();
    assert_eq!(
        connection.query_row("PRAGMA integrity_check", [], |row| row.get(0)),
        Ok("ok".to_owned())
    );
    connection.query_row(sql, [], |row| row.get(0)).unwrap()
}

async fn pull_both(replicas: &mut [Replica; 2], client: &Client) -> [usize; 2] {
    [
        pull_and_compare(&mut replicas[0], client).await,
        pull_and_compare(&mut replicas[1], client).await,
    ]
}

async fn insert_pages(client: &Client, page_count: usize) {
    let sql =
        format!("INSERT INTO items SELECT randomblob(4000) FROM generate_series(1, {page_count})");
    client.execute_sql("app", &[&sql]).await.unwrap();
}

async fn wait_for_snapshot(cluster: &Cluster) {
    let check_backlog = || async {
        ensure!(cluster.sum_metric(r#"flotilla_write_budget_bytes{kind="pages"}"#).await? == 0.0);
        Ok(())
    };
    // The gauge follows a commit by one tick of the scheduler.
    tokio::time::sleep(Duration::from_millis(200)).await;
    wait_until("all pages are in layers", check_backlog).await.unwrap();
}

/// Returns a client of a node that does not own `app`, and the owner's index.
async fn avoid_owner(cluster: &Cluster) -> (Client, usize) {
    let owner_index = cluster.find_owner("app", 0).await.unwrap().index;
    (cluster.get_client((owner_index + 1) % cluster.get_nodes().len()), owner_index)
}

fn choose_statement(random: &mut StdRng) -> String {
    let (count, number) = (random.random_range(1..400), random.random_range(0..3));
    match random.random_range(0..12) {
        0..=2 => {
            format!("INSERT INTO items SELECT randomblob(3000) FROM generate_series(1, {count})")
        }
        3..=5 => {
            format!("UPDATE items SET value = randomblob({count}) WHERE rowid % 400 = {count}")
        }
        6 | 7 => format!("DELETE FROM items WHERE rowid % 3 = {number}"),
        8 => format!("CREATE INDEX IF NOT EXISTS index_{number} ON items (length(value))"),
        9 => format!("DROP INDEX IF EXISTS index_{number}"),
        10 => "VACUUM".to_owned(),
        _ => INSERT.to_owned(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_equal_the_database_after_each_pull_under_random_changes_and_faults() {
    let config = configure_cluster(2).with_node_flag("--snapshot-period", "500ms");
    let (cluster, mut client) = start_cluster(config).await;
    let mut random = StdRng::seed_from_u64(1);
    let mut replicas = Vec::from_iter((0..3).flat_map(|_| create_replicas()));
    replicas[3].counts_uncommitted_frames = true;
    let mut restore_time = SystemTime::now();
    for round in 1..=120 {
        client.execute_sql("app", &[&choose_statement(&mut random)]).await.unwrap();
        match round % 40 {
            10 | 30 => {
                let owner_index;
                (client, owner_index) = avoid_owner(&cluster).await;
                let owner = cluster.get_node(owner_index);
                match round % 40 {
                    10 => owner.kill(),
                    _ => assert!(owner.terminate().await.unwrap().success()),
                }
                owner.start(CacheState::Deleted).await.unwrap();
                cluster.wait_until_settled().await.unwrap();
            }
            15 => restore_time = SystemTime::now() + Duration::from_millis(1),
            20 => {
                let body = json!({"timestamp": humantime::format_rfc3339_millis(restore_time).to_string()});
                client
                    .post_json("/v1/namespaces/app/restore", &body)
                    .await
                    .unwrap()
                    .require_success()
                    .unwrap();
            }
            _ => {}
        }
        // Each pair lags more than the one before it.
        for (index, replica) in replicas.iter_mut().enumerate() {
            if random.random_range(0..[1, 4, 15][index / 2]) == 0 {
                pull_and_compare(replica, &client).await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pull_has_only_the_changed_pages_across_snapshots_and_for_turso_across_owners() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    insert_pages(&client, 3000).await;
    let mut replicas = create_replicas();
    let [page_count, libsql_page_count] = pull_both(&mut replicas, &client).await;
    assert!(page_count > 3000 && libsql_page_count == page_count);
    assert_eq!(pull_both(&mut replicas, &client).await, [0, 0]);
    for row_id in [7, 2900] {
        client
            .execute_sql(
                "app",
                &[&format!("UPDATE items SET value = randomblob(4000) WHERE rowid = {row_id}")],
            )
            .await
            .unwrap();
        wait_for_snapshot(&cluster).await;
    }
    assert_eq!(pull_both(&mut replicas, &client).await, [3, 4], "libSQL commits at even counts");

    // The successor replays commits on both sides of the replica's position.
    let (client, owner_index) = avoid_owner(&cluster).await;
    let fault =
        Fault::new(FaultEffect::Hang).with_kind(RequestKind::Put).with_class(KeyClass::Layers);
    cluster.get_store().add_fault(fault).await.unwrap();
    let update = "UPDATE items SET value = randomblob(4000) WHERE rowid = 9";
    client.execute_sql("app", &[update]).await.unwrap();
    assert_eq!(pull_both(&mut replicas, &client).await, [2, 2]);
    client.execute_sql("app", &[update]).await.unwrap();
    cluster.get_node(owner_index).kill();
    assert_eq!(pull_both(&mut replicas, &client).await, [2, page_count.next_multiple_of(2)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replica_of_a_deleted_database_gets_every_page_or_an_error() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    client.execute_sql("app", &[INSERT]).await.unwrap();
    let [mut turso, mut libsql] = create_replicas();
    pull_and_compare(&mut turso, &client).await;
    pull_and_compare(&mut libsql, &client).await;
    client.delete_database("app").await.unwrap();
    assert!(get_pull_error(&mut turso, &client).await.contains("DATABASE_NOT_FOUND"));
    client.create_database("app").await.unwrap();
    let mut replicas = create_replicas();
    assert_eq!(pull_and_compare(&mut turso.clone(), &client).await, 1);
    assert_eq!(pull_both(&mut replicas, &client).await, [1, 1]);
    // The same number of commits as its namesake.
    for sql in ["CREATE TABLE items (value)", "INSERT INTO items VALUES (2)"] {
        client.execute_sql("app", &[sql]).await.unwrap();
    }
    assert_eq!(pull_and_compare(&mut turso, &client).await, 2);
    pull_both(&mut replicas, &client).await;
    assert!(get_pull_error(&mut libsql, &client).await.contains("delete its files"));
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_pulls_of_a_busy_database_end_and_have_each_acknowledged_commit() {
    let (_cluster, client) = start_cluster(configure_cluster(2)).await;
    insert_pages(&client, 600).await;
    let (is_stopped, row_count) = (AtomicBool::new(false), AtomicI64::new(600));
    let write_rows = async |_| {
        while !is_stopped.load(Relaxed) {
            client.execute_sql("app", &[INSERT]).await.unwrap();
            row_count.fetch_add(1, Relaxed);
        }
    };
    let pull_repeatedly = async |mut replica: Replica| {
        for _ in 0..10 {
            let min_count = row_count.load(Relaxed);
            let pull = tokio::time::timeout(Duration::from_secs(60), replica.pull(&client));
            assert!(pull.await.expect("the pull ends").is_ok());
            assert!(count_items(&replica) >= min_count);
        }
    };
    // More replicas than an owner has transfers for one database's tokens.
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let tenant = client.with_token(Some(&token));
    let bootstrap = async |mut replica: Replica| {
        assert!(replica.pull(&tenant).await.is_ok());
        pull_repeatedly(replica).await
    };
    let pull_all = async {
        join_all((0..8).flat_map(|_| create_replicas()).map(bootstrap)).await;
        is_stopped.store(true, Relaxed);
    };
    join(join_all((0..32).map(write_rows)), pull_all).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn padding_does_not_grow_with_the_replicas_of_a_busy_database() {
    let (_cluster, client) =
        start_cluster(configure_cluster(1).with_node_flag("--snapshot-period", "1h")).await;
    insert_pages(&client, 100).await;
    let [_, mut replica] = create_replicas();
    pull_and_compare(&mut replica, &client).await;
    let (mut replicas, mut random) = (vec![replica; 40], StdRng::seed_from_u64(1));
    for index in (0..4).flat_map(|_| 0..40) {
        let row_id = random.random_range(1..=8);
        let sql = format!("UPDATE items SET value = randomblob(4000) WHERE rowid = {row_id}");
        client.execute_sql("app", &[&sql]).await.unwrap();
        let page_count = pull_and_compare(&mut replicas[index], &client).await;
        assert!(page_count <= 16, "replica {index} got {page_count} pages, of which 9 can change");
    }
    for replica in &mut replicas {
        let mut pull_count = 0;
        while pull_and_compare(replica, &client).await > 0 {
            pull_count += 1;
            assert!(pull_count < 5, "the replica of an idle database still gets pages");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pull_does_not_grow_with_the_pulls_of_a_more_frequent_replica() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    insert_pages(&client, 100).await;
    wait_for_snapshot(&cluster).await;
    let [_, mut rare_replica] = create_replicas();
    pull_and_compare(&mut rare_replica, &client).await;
    let mut frequent_replica = rare_replica.clone();
    for _ in 0..60 {
        let sql = "UPDATE items SET value = randomblob(4000) WHERE rowid = 1";
        client.execute_sql("app", &[sql]).await.unwrap();
        frequent_replica.pull(&client).await.unwrap();
    }
    wait_for_snapshot(&cluster).await;
    let mut page_counts = Vec::new();
    while page_counts.last() != Some(&0) {
        page_counts.push(pull_and_compare(&mut rare_replica, &client).await);
        assert!(page_counts.len() <= 61 && page_counts.last() <= Some(&4), "{page_counts:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pull_after_a_write_is_not_refused_by_the_rate_limit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let [_, mut replica] = create_replicas();
    pull_and_compare(&mut replica, &client).await;
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    let tenant =
        client.with_token(Some(&create_token(&client, "app", json!({"access": "rw"})).await));
    tenant.execute_sql("app", &[INSERT]).await.unwrap();
    replica.pull(&tenant).await.unwrap();
    assert_eq!(count_items(&replica), 1);

    client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    assert!(get_pull_error(&mut replica, &tenant).await.contains("OUTCOME_UNKNOWN"));
}

#[tokio::test(flavor = "multi_thread")]
async fn pulls_inside_a_transaction_are_not_refused_by_the_rate_limit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let [_, mut replica] = create_replicas();
    pull_and_compare(&mut replica, &client).await;
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    let tenant =
        client.with_token(Some(&create_token(&client, "app", json!({"access": "rw"})).await));
    let begin = json!({"requests": [{"type": "execute", "stmt": {"sql": "BEGIN"}}]});
    let response = tenant.send_pipeline("app", &begin).await.unwrap().parse_json().unwrap();
    for _ in 0..10 {
        replica.pull(&tenant).await.unwrap();
    }
    let close = json!({"baton": response["baton"], "requests": [{"type": "close"}]});
    tenant.send_pipeline("app", &close).await.unwrap().require_success().unwrap();
    let mut refusal_count = 0;
    for _ in 0..10 {
        refusal_count += usize::from(replica.pull(&tenant).await.is_err());
    }
    assert!(refusal_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn pulls_read_no_page_while_they_wait_for_the_store() {
    const PULL_COUNT: usize = 300;
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    insert_pages(&client, 250).await;
    pull_and_compare(&mut create_replicas()[0], &client).await;
    let read_count = || cluster.sum_metric("flotilla_pulled_pages_total");
    let initial_count = read_count().await.unwrap();
    cluster.get_store().add_fault(Fault::new(FaultEffect::Hold)).await.unwrap();
    let pulls = join_all((0..PULL_COUNT).map(|_| send_pull(&client, PullRequest::default())));
    assert!(tokio::time::timeout(Duration::from_secs(1), pulls).await.is_err());
    assert_eq!(read_count().await.unwrap(), initial_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_short_search_for_changed_pages_runs_on_a_request_thread() {
    let (cluster, client) =
        start_cluster(configure_cluster(1).with_node_flag("--snapshot-period", "1h")).await;
    let mut replicas = create_replicas();
    pull_both(&mut replicas, &client).await;
    for (page_count, is_long) in [(10, false), (2500, true)] {
        insert_pages(&client, page_count).await;
        pull_both(&mut replicas, &client).await;
        let search_count = cluster.sum_metric("flotilla_background_pull_plans_total").await;
        assert_eq!(search_count.unwrap_or(0.0) > 0.0, is_long);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pulls_with_the_admin_token_are_audited() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut replicas = create_replicas();
    pull_both(&mut replicas, &client).await;
    for request in ["POST /db/app/pull-updates", "GET /db/app/export/", "GET /db/app/sync/"] {
        cluster.get_node(0).wait_for_log(&format!("received request=\"{request}")).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_keeps_the_progress_of_turso_replicas() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    // The table's pages are in another region than the first page.
    insert_pages(&client, 2100).await;
    let create_table = "CREATE TABLE turso_sync_last_change_id (client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)";
    let mut timestamps = Vec::new();
    for sql in [
        create_table,
        "INSERT INTO turso_sync_last_change_id SELECT value, 0, 1 FROM generate_series(1, 1000)",
        "UPDATE turso_sync_last_change_id SET change_id = 2",
    ] {
        tokio::time::sleep(Duration::from_millis(2)).await;
        timestamps.push(humantime::format_rfc3339_millis(SystemTime::now()).to_string());
        tokio::time::sleep(Duration::from_millis(2)).await;
        client.execute_sql("app", &[sql, INSERT]).await.unwrap();
    }
    let [mut replica, _] = create_replicas();
    for (index, timestamp) in timestamps.iter().enumerate() {
        let body = json!({"timestamp": timestamp});
        let response = client.post_json("/v1/namespaces/app/restore", &body).await.unwrap();
        response.require_success().unwrap();
        pull_and_compare(&mut replica, &client).await;
        assert_eq!(count_items(&replica), 2100 + index as i64);
        let sql = "SELECT sum(change_id) FROM turso_sync_last_change_id";
        assert_eq!(query_integer(&replica, sql), 2000);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pull_after_an_interrupted_one_has_each_acknowledged_commit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let [_, mut replica] = create_replicas();
    pull_and_compare(&mut replica, &client).await;
    for interruption_count in 1..=8 {
        for _ in 0..interruption_count {
            client.execute_sql("app", &[INSERT]).await.unwrap();
            assert!(replica.request_frames(&client).await.unwrap().is_some());
            replica.abandon_pull();
        }
        client.execute_sql("app", &[INSERT]).await.unwrap();
        pull_and_compare(&mut replica, &client).await;
    }
}

/// Its first request equals the second one of a later version's pull.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(
    expected = "known issue: before libSQL 0.9.16, a pull after a failed one lacks commits"
)]
async fn old_client_has_each_acknowledged_commit_after_an_interrupted_pull() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let [_, mut replica] = create_replicas();
    replica.counts_uncommitted_frames = true;
    pull_and_compare(&mut replica, &client).await;
    client.execute_sql("app", &[INSERT]).await.unwrap();
    assert!(replica.request_frames(&client).await.unwrap().is_some());
    client.execute_sql("app", &[INSERT]).await.unwrap();
    replica.pull(&client).await.unwrap();
    assert!(
        count_items(&replica) == 2,
        "known issue: before libSQL 0.9.16, a pull after a failed one lacks commits"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn pull_with_a_commit_before_each_request_ends_with_those_before_its_start() {
    let (_cluster, client) = start_cluster(configure_cluster(2)).await;
    let [_, mut replica] = create_replicas();
    pull_and_compare(&mut replica, &client).await;
    for round in 0..10 {
        client.execute_sql("app", &[INSERT]).await.unwrap();
        assert!(replica.request_frames(&client).await.unwrap().is_some());
        client.execute_sql("app", &[INSERT]).await.unwrap();
        assert_eq!(replica.request_frames(&client).await.unwrap(), None);
        assert_eq!(count_items(&replica), 2 * round + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pull_ends_although_its_owner_is_killed_between_its_requests() {
    let (cluster, _) = start_cluster(configure_cluster(2)).await;
    let ((client, owner_index), [_, mut replica]) =
        (avoid_owner(&cluster).await, create_replicas());
    pull_and_compare(&mut replica, &client).await;
    client.execute_sql("app", &[INSERT]).await.unwrap();
    assert!(replica.request_frames(&client).await.unwrap().is_some());
    cluster.get_node(owner_index).kill();
    client.execute_sql("app", &[INSERT]).await.unwrap();
    while replica.request_frames(&client).await.unwrap().is_some() {
        replica.compare_with_export(&client).await.unwrap();
    }
    client.execute_sql("app", &[INSERT]).await.unwrap();
    assert_eq!(pull_and_compare(&mut replica, &client).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn full_generation_is_followed_by_another_once_it_has_lasted_a_snapshot_period() {
    for (snapshot_period, expected_count) in [("200ms", 2), ("1h", 1)] {
        let config = configure_cluster(1).with_node_flag("--snapshot-period", snapshot_period);
        let (_cluster, client) = start_cluster(config).await;
        insert_pages(&client, 1500).await;
        let ([_, mut replica], mut generations) = (create_replicas(), BTreeSet::new());
        for _ in 0..16 {
            let sql = "UPDATE items SET value = randomblob(4000)";
            client.execute_sql("app", &[sql]).await.unwrap();
            pull_and_compare(&mut replica, &client).await;
            generations.insert(replica.generation);
        }
        assert_eq!(generations.len(), expected_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_pulls_are_charged_and_a_pull_without_a_buffer_still_ends() {
    let (cluster, client) =
        start_cluster(configure_cluster(1).with_node_flag("--memory", "2GB")).await;
    insert_pages(&client, 6000).await;
    wait_for_snapshot(&cluster).await;
    let request = format!(
        "GET /db/app/export/1 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n\r\n"
    );
    let mut connections = Vec::new();
    for _ in 0..12 {
        let mut connection = TcpStream::connect(cluster.get_node(0).client_address).await.unwrap();
        connection.write_all(request.as_bytes()).await.unwrap();
        connection.read_exact(&mut [0; 1]).await.unwrap();
        connections.push(connection);
    }
    // At this `--memory`, the limit is five regions.
    let wait_for_charge = async |expected_bytes: u32| {
        let check_charge = || async {
            let byte_count = cluster.sum_metric("flotilla_shared_memory_bytes").await?;
            ensure!(byte_count == f64::from(expected_bytes), "{byte_count} bytes are charged");
            Ok(())
        };
        wait_until("the pulls have their charge", check_charge).await.unwrap();
    };
    wait_for_charge(5 * REGION_BYTES).await;
    pull_both(&mut create_replicas(), &client).await;
    drop(connections);
    wait_for_charge(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn long_poll_ends_at_the_next_commit_or_at_its_timeout() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let [mut replica, _] = create_replicas();
    pull_and_compare(&mut replica, &client).await;
    let revision = replica.revision;
    let poll = |long_poll_timeout_ms| {
        send_pull(
            &client,
            PullRequest {
                client_revision: revision.clone(),
                long_poll_timeout_ms,
                ..Default::default()
            },
        )
    };
    let start_time = Instant::now();
    assert!(
        poll(300).await.body.len() < PAGE_BYTES
            && start_time.elapsed() >= Duration::from_millis(300)
    );
    let write_row = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        client.execute_sql("app", &[INSERT]).await.unwrap();
    };
    assert!(join(poll(60_000), write_row).await.0.body.len() > PAGE_BYTES);
}

#[tokio::test(flavor = "multi_thread")]
async fn pulls_obey_restrictions_and_count_as_requests() {
    let (_cluster, client) = start_cluster(configure_cluster(2)).await;
    insert_pages(&client, 300).await;
    let tenant =
        client.with_token(Some(&create_token(&client, "app", json!({"access": "ro"})).await));
    let count_requests =
        async || client.describe_database("app").await.unwrap()["request_count"].as_u64().unwrap();
    let (mut replicas, initial_count) = (create_replicas(), count_requests().await);
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    assert!(replicas[0].pull(&tenant).await.is_ok());
    assert_eq!(count_requests().await, initial_count + 1);
    let pull_twice =
        join(send_get(&tenant, "info"), send_pull(&tenant, PullRequest::default())).await;
    assert!([pull_twice.0.status, pull_twice.1.status].contains(&429));

    configure_database(&client, json!({"max_requests_per_second": 0})).await;
    pull_both(&mut replicas, &tenant).await;
    configure_database(&client, json!({"block_reads": true})).await;
    for replica in &mut replicas {
        assert!(get_pull_error(replica, &client).await.contains("BLOCKED"));
    }
    configure_database(&client, json!({"block_reads": false})).await;
    client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    for replica in &mut replicas {
        assert!(get_pull_error(replica, &tenant).await.contains("UNAUTHORIZED"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unsupported_and_invalid_pulls_name_their_cause() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let request =
        PullRequest { server_query_selector: "SELECT 1".to_owned(), ..Default::default() };
    assert!(
        check_error(&send_pull(&client, request).await, 400, "UNSUPPORTED")
            .contains("partial sync")
    );
    let response = client.send_request("POST", "/db/app/pull-updates", &[], "{}").await.unwrap();
    check_error(&response, 400, "BAD_REQUEST");
    let generation =
        client.get_json("/db/app/info").await.unwrap()["current_generation"].as_u64().unwrap();
    for route in ["sync/x/1/2", "sync/1/0/2", "sync/4294967296/1/2"] {
        check_error(&send_get(&client, route).await, 400, "BAD_REQUEST");
    }
    for route in
        [format!("sync/{generation}/4294967295/0"), format!("sync/{}/1/129", generation + 1)]
    {
        check_error(&send_get(&client, &route).await, 409, "REPLICA_INVALID");
    }
    let response = send_get(&client, &format!("sync/{generation}/1/2")).await;
    assert!(check_error(&response, 400, "UNSUPPORTED").contains("only one frame"));

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("small-pages.db");
    rusqlite::Connection::open(&path)
        .unwrap()
        .execute_batch("PRAGMA page_size = 512; CREATE TABLE t (a)")
        .unwrap();
    client.delete_database("app").await.unwrap();
    let import =
        client.send_request("POST", "/v1/namespaces/app/import", &[], std::fs::read(path).unwrap());
    import.await.unwrap().require_success().unwrap();
    for mut replica in create_replicas() {
        assert!(get_pull_error(&mut replica, &client).await.contains("pages of 512"));
    }
}

/// The owner reads pages faster than the entry node fetches its replies.
#[tokio::test(flavor = "multi_thread")]
async fn forwarded_pulls_stay_counted_until_they_have_left_the_owner() {
    const PULL_COUNT: usize = 900;
    let (cluster, client) =
        start_cluster(configure_cluster(2).with_node_flag("--memory", "2GB")).await;
    insert_pages(&client, 250).await;
    pull_and_compare(&mut create_replicas()[0], &client).await;
    cluster.wait_until_settled().await.unwrap();
    let owner = cluster.find_owner("app", 0).await.unwrap();
    let (client, initial_bytes) =
        (cluster.get_client(1 - owner.index), owner.read_peak_resident_bytes().unwrap());
    // All pulls then read their pages at once.
    let stall = cluster.get_store().add_fault(Fault::new(FaultEffect::Hold)).await.unwrap();
    let pulls =
        (0..PULL_COUNT).map(async |_| send_pull(&client, PullRequest::default()).await.status);
    let end_stall = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.get_store().remove_fault(stall).await.unwrap();
    };
    let (statuses, ()) = tokio::join!(join_all(pulls), end_stall);
    assert!(statuses.contains(&200));
    let added_bytes = owner.read_peak_resident_bytes().unwrap() - initial_bytes;
    assert!(added_bytes < 400 << 20, "the owner has grown by {added_bytes} bytes");
}

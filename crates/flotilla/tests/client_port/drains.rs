//! What clients of other nodes see of a drain: their cursors, exports and transactions continue.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use flotilla_testkit::{ADMIN_TOKEN, CacheState, Client, Cluster, ClusterConfig, WAIT_TIMEOUT};
use futures::future::{join, join_all};
use serde_json::{Value, json};
use tokio::sync::RwLock;

use crate::socket::Socket;
use crate::streaming::{
    fetch_all_entries, open_cursor, parse_lines, send_cursor_request, summarize_entries,
};
use crate::{
    build_stream_request, configure_cluster, create_token, get_baton_after_success, start_cluster,
};

/// Returns a cluster of three, and a client of a node that does not own `app`.
async fn start_with_other_node(config: ClusterConfig) -> (Cluster, usize, Client) {
    let (cluster, _) = start_cluster(config).await;
    cluster.wait_until_settled().await.unwrap();
    let index = (cluster.find_owner("app", 0).await.unwrap().index + 1) % 3;
    let client = cluster.get_client(index);
    (cluster, index, client)
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_cursors_outlast_a_drain_and_keep_checking_their_tokens() {
    // About 40 MB, which a second run would not repeat.
    const ROW_COUNT: u64 = 4000;
    let (cluster, index, client) = start_with_other_node(configure_cluster(3)).await;
    let token = create_token(&client, "app", json!({"access": "rw"})).await;
    let fill = format!("INSERT INTO items SELECT value FROM generate_series(1, {ROW_COUNT})");
    client.execute_sql("app", &[&fill]).await.unwrap();
    let query = json!({"stmt": {"sql": "SELECT value, hex(randomblob(5000)) FROM items"}});
    let batch = json!({"steps": [query]});
    let transaction = json!({"steps": [{"stmt": {"sql": "BEGIN"}}, query]});
    let responses = [
        send_cursor_request(&client, &token, &batch).await,
        send_cursor_request(&client, &token, &transaction).await,
    ];
    let revoked_response = send_cursor_request(&client, &token, &batch).await;
    let mut socket = Socket::open(&client, &token).await;
    let open = json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch});
    socket.call(open).await.unwrap();
    client.execute_sql("app", &["DELETE FROM items"]).await.unwrap();

    let owner = cluster.find_owner("app", index).await.unwrap();
    assert!(owner.terminate().await.unwrap().success());
    for response in responses {
        let entries = parse_lines(&response.bytes().await.unwrap());
        assert_eq!(summarize_entries(&entries), (ROW_COUNT, "step_end"));
    }
    assert_eq!(summarize_entries(&fetch_all_entries(&mut socket).await), (ROW_COUNT, "step_end"));
    client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    let entries = parse_lines(&revoked_response.bytes().await.unwrap());
    assert_eq!(summarize_entries(&entries).1, "UNAUTHORIZED");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the rest of the result does not fit")]
async fn cursor_without_scratch_space_outlasts_a_drain() {
    let config = configure_cluster(3).with_node_flag("--scratch-space", "1MB");
    let (cluster, index, client) = start_with_other_node(config).await;
    // About 20 MB, which fit in memory, and 100 MB.
    let (row_counts, mut responses) = ([2000, 10_000], Vec::new());
    for row_count in row_counts {
        responses.push(open_cursor(&client, ADMIN_TOKEN, row_count).await);
    }
    let owner = cluster.find_owner("app", index).await.unwrap();
    assert!(owner.terminate().await.unwrap().success());
    let messages =
        ["memory must take the result", "known issue: the rest of the result does not fit"];
    for ((response, row_count), message) in responses.into_iter().zip(row_counts).zip(messages) {
        let entries = parse_lines(&response.bytes().await.unwrap());
        assert_eq!(summarize_entries(&entries), (row_count, "step_end"), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn endless_cursor_does_not_exhaust_a_short_drain_timeout() {
    let config = configure_cluster(3)
        .with_node_flag("--drain-timeout", "10s")
        .with_node_flag("--scratch-space", "1MB");
    let (cluster, index, client) = start_with_other_node(config).await;
    let _response = open_cursor(&client, ADMIN_TOKEN, 1 << 40).await;
    let owner = cluster.find_owner("app", index).await.unwrap();
    assert!(owner.terminate().await.unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_closes_a_socket_after_its_transaction() {
    let (cluster, index, client) = start_with_other_node(configure_cluster(3)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    socket.execute_sql(1, "BEGIN IMMEDIATE").await.unwrap();
    // A socket without a transaction shows when the node closes its idle connections.
    let mut idle_socket = Socket::open(&client, ADMIN_TOKEN).await;
    let use_sockets = async {
        assert_eq!(idle_socket.receive_close_code().await, 1001);
        drop(idle_socket);
        socket.execute_sql(1, "INSERT INTO items VALUES (1)").await.unwrap();
        socket.execute_sql(1, "COMMIT").await.unwrap();
        assert_eq!(socket.receive_close_code().await, 1001);
    };
    let (status, ()) = join(cluster.get_node(index).terminate(), use_sockets).await;
    assert!(status.unwrap().success());
}

/// Returns a complete export, and the body of one that waits for its reader while the owner is replaced.
async fn export_across_owners(
    config: ClusterConfig,
    has_writes: bool,
    is_killed: bool,
) -> (Bytes, reqwest::Result<Bytes>) {
    let (cluster, index, client) = start_with_other_node(config).await;
    // Nine regions, which exceed all buffers between the owner and the reader.
    let fill = "INSERT INTO items SELECT randomblob(1000000) FROM generate_series(1, 10)";
    for _ in 0..7 {
        client.execute_sql("app", &[fill]).await.unwrap();
    }
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let begin_export = async |token: &str| {
        let url = format!("{}/v1/namespaces/app/export", client.get_url());
        let request = reqwest::Client::new().get(url).bearer_auth(token).timeout(2 * WAIT_TIMEOUT);
        request.send().await.unwrap().error_for_status().unwrap()
    };
    let expected = begin_export(ADMIN_TOKEN).await.bytes().await.unwrap();
    let response = begin_export(&token).await;
    if has_writes {
        let update = "UPDATE items SET value = randomblob(1000000) WHERE rowid > 65";
        client.execute_sql("app", &[update]).await.unwrap();
    }
    let owner = cluster.find_owner("app", index).await.unwrap();
    match is_killed {
        true => owner.kill(),
        false => assert!(owner.terminate().await.unwrap().success()),
    }
    (expected, response.bytes().await)
}

#[tokio::test(flavor = "multi_thread")]
async fn export_of_a_changed_database_continues_after_a_drain_and_after_a_kill() {
    for is_killed in [false, true] {
        let (expected, actual) = export_across_owners(configure_cluster(3), true, is_killed).await;
        assert!(actual.unwrap() == expected);
    }
}

fn configure_without_history() -> ClusterConfig {
    configure_cluster(3).with_node_flag("--history-retention", "0s")
}

#[tokio::test(flavor = "multi_thread")]
async fn export_of_an_unchanged_database_continues_without_a_history() {
    let (expected, actual) = export_across_owners(configure_without_history(), false, false).await;
    assert!(actual.unwrap() == expected);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: only the history has the exported state")]
async fn export_of_a_changed_database_continues_without_a_history() {
    let (expected, actual) = export_across_owners(configure_without_history(), true, false).await;
    assert!(actual.expect("known issue: only the history has the exported state") == expected);
}

/// Runs transactions of 100 ms, each through one node that is not being restarted.
struct TransactionLoad<'a> {
    cluster: &'a Cluster,
    /// A restart holds the lock of its node.
    node_locks: [RwLock<()>; 3],
    is_stopped: AtomicBool,
    transaction_count: AtomicU64,
}

impl TransactionLoad<'_> {
    async fn run_transactions(&self, database: String, begin: &str) {
        for index in (0..3).cycle().take_while(|_| !self.is_stopped.load(Relaxed)) {
            let Ok(_lock) = self.node_locks[index].try_read() else {
                tokio::task::yield_now().await;
                continue;
            };
            let (client, mut baton) = (self.cluster.get_client(index), Value::Null);
            for sql in [begin, "INSERT INTO items VALUES (1)", "COMMIT"] {
                if sql == "COMMIT" {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                let request = build_stream_request(&baton, sql);
                baton = get_baton_after_success(
                    &client.send_pipeline(&database, &request).await.unwrap(),
                );
            }
            self.transaction_count.fetch_add(1, Relaxed);
        }
    }

    async fn restart_each_node(&self) {
        for (node, lock) in self.cluster.get_nodes().iter().zip(&self.node_locks) {
            let _lock = lock.write().await;
            assert!(node.terminate().await.unwrap().success());
            node.start(CacheState::Kept).await.unwrap();
            node.wait_until_healthy().await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ten_rolling_restarts_fail_no_short_transaction_and_lose_no_usage() {
    const DATABASE_COUNT: u64 = 8;
    let cluster = Cluster::start(configure_cluster(3)).await.unwrap();
    let names = Vec::from_iter((0..DATABASE_COUNT).map(|index| format!("app{index}")));
    for name in &names {
        cluster.get_client(0).create_database(name).await.unwrap();
        cluster.get_client(0).execute_sql(name, &["CREATE TABLE items (value)"]).await.unwrap();
    }
    let sum_field = async |field: &str| -> u64 {
        let list = cluster.get_client(0).get_json("/v1/namespaces").await.unwrap();
        let databases = list["namespaces"].as_array().unwrap();
        databases.iter().map(|database| database[field].as_u64().unwrap()).sum()
    };
    let get_totals = async || {
        let fields = ["request_count", "rows_written", "commit_count", "error_count"];
        join_all(fields.map(sum_field)).await
    };
    let initial_totals = get_totals().await;
    let (node_locks, is_stopped, transaction_count) = Default::default();
    let load = TransactionLoad { cluster: &cluster, node_locks, is_stopped, transaction_count };
    // Writers of the first two databases wait for each other: before their transactions, and inside them.
    let writers = (names.iter().map(|name| (name, "BEGIN IMMEDIATE")))
        .chain([(&names[0], "BEGIN IMMEDIATE"); 7])
        .chain([(&names[1], "BEGIN"); 3]);
    let restart_nodes = async {
        for _ in 0..10 {
            load.restart_each_node().await;
        }
        load.is_stopped.store(true, Relaxed);
    };
    let transactions = writers.map(|(name, begin)| load.run_transactions(name.clone(), begin));
    join(join_all(transactions), restart_nodes).await;

    let count = load.transaction_count.load(Relaxed);
    assert!(count > 30 * DATABASE_COUNT, "only {count} transactions ran");
    let totals = get_totals().await.into_iter().zip(initial_totals);
    let increases = Vec::from_iter(totals.map(|(total, initial_total)| total - initial_total));
    assert_eq!(increases, [3 * count, count, count, 0]);
}

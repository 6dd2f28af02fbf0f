//! The buffers that WebSockets keep between requests.

use anyhow::ensure;
use flotilla_testkit::{ADMIN_TOKEN, Client, wait_until};
use serde_json::{Value, json};

use crate::socket::{Socket, build_execute};
use crate::{configure_cluster, create_token, start_cluster};

/// Five cursors of this many rows exceed the 128 MiB that a database has for small requests.
const LARGE_ROW_COUNT: usize = 22;
const REQUEST_GAUGE: &str = "flotilla_client_buffer_bytes";
const STATE_GAUGE: &str = "flotilla_websocket_state_bytes";

/// Opens a stream and its cursor, both with `id`. Each row takes 1.33 MB.
async fn open_cursor(socket: &mut Socket, id: i32, row_count: usize) {
    socket.call(json!({"type": "open_stream", "stream_id": id})).await.unwrap();
    let sql = format!("SELECT value, zeroblob(1000000) FROM generate_series(1, {row_count})");
    // A batch that does not end in queries is not streamed, so the entry node keeps its whole result.
    let batch = json!({"steps": [{"stmt": {"sql": sql}}, {"stmt": {"sql": "PRAGMA page_size"}}]});
    let open = json!({"type": "open_cursor", "stream_id": id, "cursor_id": id, "batch": batch});
    socket.call(open).await.unwrap();
}

async fn open_large_cursors(socket: &mut Socket) {
    for id in 10..15 {
        open_cursor(socket, id, LARGE_ROW_COUNT).await;
    }
}

async fn fetch_entries(socket: &mut Socket, id: i32, max_count: u32) -> Result<Value, Value> {
    socket.call(json!({"type": "fetch_cursor", "cursor_id": id, "max_count": max_count})).await
}

async fn wait_for_release(client: &Client, gauge: &str, max_bytes: usize) {
    let check_gauge = || async {
        let byte_count = client.get_metrics().await?.get_value(gauge);
        ensure!(byte_count as usize <= max_bytes, "{byte_count} bytes");
        Ok(())
    };
    wait_until(&format!("{gauge} is at most {max_bytes}"), check_gauge).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_cursor_frees_its_request_buffer_and_continues() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    open_cursor(&mut socket, 10, 2).await;
    assert_eq!(fetch_entries(&mut socket, 10, 1).await.unwrap()["done"], false);
    wait_for_release(&client, REQUEST_GAUGE, 0).await;

    let response = fetch_entries(&mut socket, 10, 9).await.unwrap();
    let entries = &response["entries"];
    assert!(entries[0]["row"][0]["value"] == "1" && entries[1]["row"][0]["value"] == "2");
    assert!(entries[2]["type"] == "step_end" && response["done"] == true);
    wait_for_release(&client, STATE_GAUGE, 1 << 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_cursor_that_does_not_fit_fails_with_an_error() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    open_large_cursors(&mut socket).await;
    wait_for_release(&client, REQUEST_GAUGE, 0).await;
    let mut error_codes = Vec::new();
    for id in 10..15 {
        match fetch_entries(&mut socket, id, 1).await {
            Ok(response) => assert_eq!(response["entries"][0]["type"], "step_begin"),
            Err(error) => error_codes.push(error["code"].clone()),
        }
    }
    assert_eq!(error_codes, ["OUTCOME_UNKNOWN"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn cursor_is_fetched_and_closed_without_a_free_buffer() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    open_large_cursors(&mut socket).await;
    let response = fetch_entries(&mut socket, 14, 1).await.unwrap();
    assert_eq!(response["entries"][0]["type"], "step_begin");
    socket.call(json!({"type": "close_cursor", "cursor_id": 14})).await.unwrap();
    socket.call(build_execute(14, "SELECT 1")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_or_deletion_closes_an_idle_socket_with_large_cursors() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for (method, path) in
        [("POST", "/v1/namespaces/app/tokens/revoke"), ("DELETE", "/v1/namespaces/app")]
    {
        let token = create_token(&client, "app", json!({"access": "ro"})).await;
        let mut socket = Socket::open(&client, &token).await;
        for id in 10..13 {
            open_cursor(&mut socket, id, LARGE_ROW_COUNT).await;
        }
        assert_eq!(client.send_request(method, path, &[], "").await.unwrap().status, 200);
        assert_eq!(socket.receive_close_code().await, 1008);
        wait_for_release(&client, REQUEST_GAUGE, 0).await;
        wait_for_release(&client, STATE_GAUGE, 0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_frees_stored_sql() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let store = json!({"type": "store_sql", "sql_id": 1, "sql": "x".repeat(3_000_000)});
    let mut sockets = Vec::new();
    for _ in 0..18 {
        let mut socket = Socket::open(&client, &token).await;
        socket.call(store.clone()).await.unwrap();
        sockets.push(socket);
    }
    client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    wait_for_release(&client, STATE_GAUGE, 48 << 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_token_cannot_fetch_its_open_cursor() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let mut sockets = Vec::new();
    for index in 0..2 {
        let mut socket = Socket::open(&cluster.get_client(index), &token).await;
        open_cursor(&mut socket, 10, 2).await;
        fetch_entries(&mut socket, 10, 1).await.unwrap();
        sockets.push(socket);
    }
    client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    for socket in &mut sockets {
        assert_eq!(fetch_entries(socket, 10, 1).await.unwrap_err()["code"], "UNAUTHORIZED");
    }
}

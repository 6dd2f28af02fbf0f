//! Cursors whose results are larger than a response.

use anyhow::ensure;
use flotilla_testkit::{ADMIN_TOKEN, Client, Cluster, WAIT_TIMEOUT, wait_until};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::socket::Socket;
use crate::{configure_cluster, create_token, start_cluster};

/// About 40 MB.
const ROW_COUNT: u64 = 4000;
const ENDLESS_ROW_COUNT: u64 = 1 << 40;

fn build_batch(row_count: u64) -> Value {
    let sql = format!("SELECT value, hex(zeroblob(5000)) FROM generate_series(1, {row_count})");
    json!({"steps": [{"stmt": {"sql": sql}}]})
}

pub async fn open_cursor(client: &Client, token: &str, row_count: u64) -> reqwest::Response {
    send_cursor_request(client, token, &build_batch(row_count)).await
}

pub async fn send_cursor_request(client: &Client, token: &str, batch: &Value) -> reqwest::Response {
    let request = reqwest::Client::new().post(format!("{}/db/app/v3/cursor", client.get_url()));
    let body = json!({"batch": batch}).to_string();
    let response = request.bearer_auth(token).timeout(WAIT_TIMEOUT).body(body).send().await;
    response.unwrap().error_for_status().unwrap()
}

/// Fetches the entries of the socket's cursor 1.
pub async fn fetch_all_entries(socket: &mut Socket) -> Vec<Value> {
    let mut entries = Vec::new();
    loop {
        let fetch = json!({"type": "fetch_cursor", "cursor_id": 1, "max_count": 300});
        let mut response = socket.call(fetch).await.unwrap();
        entries.append(response["entries"].as_array_mut().unwrap());
        if response["done"] == true {
            return entries;
        }
    }
}

pub fn parse_lines(lines: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(lines).into_iter().map(Result::unwrap).collect()
}

/// Checks that the rows count from 1. Returns their number, and the error code or the type of the last entry.
pub fn summarize_entries(entries: &[Value]) -> (u64, &str) {
    let values = entries.iter().filter_map(|entry| entry["row"][0]["value"].as_str());
    let values: Vec<u64> = values.map(|value| value.parse().unwrap()).collect();
    assert!(values.iter().copied().eq(1..=values.len() as u64));
    let last = entries.last().unwrap();
    (values.len() as u64, last["error"]["code"].as_str().or(last["type"].as_str()).unwrap())
}

async fn wait_until_cursors_are_closed(cluster: &Cluster) {
    let check_gauge = || async {
        let count = cluster.sum_metric("flotilla_sql_streaming_cursors").await?;
        ensure!(count == 0.0, "{count} cursors");
        Ok(())
    };
    wait_until("no cursor is open", check_gauge).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn large_result_arrives_whole_through_each_node_and_interface() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    cluster.wait_until_settled().await.unwrap();
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    for client in [cluster.get_client(0), cluster.get_client(1)] {
        let lines = open_cursor(&client, &token, ROW_COUNT).await.bytes().await.unwrap();
        assert_eq!(summarize_entries(&parse_lines(&lines)), (ROW_COUNT, "step_end"));

        let (mut socket, batch) = (Socket::open(&client, &token).await, build_batch(ROW_COUNT));
        let open = json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch});
        socket.call(open).await.unwrap();
        let entries = fetch_all_entries(&mut socket).await;
        assert_eq!(summarize_entries(&entries), (ROW_COUNT, "step_end"));
    }
    wait_until_cursors_are_closed(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reader_that_leaves_frees_its_cursor_and_keeps_its_transaction() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let response = open_cursor(&client, ADMIN_TOKEN, ENDLESS_ROW_COUNT).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    socket.execute_sql(1, "BEGIN").await.unwrap();
    socket.execute_sql(1, "INSERT INTO items VALUES (1)").await.unwrap();
    let batch = build_batch(ENDLESS_ROW_COUNT);
    let open = json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch});
    socket.call(open).await.unwrap();
    socket.call(json!({"type": "close_cursor", "cursor_id": 1})).await.unwrap();
    socket.execute_sql(1, "COMMIT").await.unwrap();
    assert_eq!(crate::count_items(&client).await, 1);
    drop(response);
    wait_until_cursors_are_closed(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn result_that_is_cut_ends_in_an_error() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    cluster.wait_until_settled().await.unwrap();
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let owner = cluster.find_owner("app", 0).await.unwrap();
    let client = cluster.get_client(1 - owner.index);

    let response = open_cursor(&client, &token, ENDLESS_ROW_COUNT).await;
    client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    assert_eq!(summarize_entries(&parse_lines(&response.bytes().await.unwrap())).1, "UNAUTHORIZED");

    let forwarded_response = open_cursor(&client, ADMIN_TOKEN, ENDLESS_ROW_COUNT).await;
    let direct_response =
        open_cursor(&cluster.get_client(owner.index), ADMIN_TOKEN, ENDLESS_ROW_COUNT).await;
    owner.kill();
    direct_response.bytes().await.unwrap_err();
    let entries = parse_lines(&forwarded_response.bytes().await.unwrap());
    assert_eq!(summarize_entries(&entries).1, "STREAM_EXPIRED");
}

#[tokio::test(flavor = "multi_thread")]
async fn cursor_returns_a_row_within_the_size_limit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let body = json!({"batch": {"steps": [{"stmt": {"sql": "SELECT 1, zeroblob(26000000)"}}]}});
    let request = reqwest::Client::new().post(format!("{}/db/app/v3/cursor", client.get_url()));
    let response = request.bearer_auth(ADMIN_TOKEN).body(body.to_string()).send().await.unwrap();
    let entries = parse_lines(&response.bytes().await.unwrap());
    let summary = summarize_entries(&entries);
    assert_eq!(summary, (1, "step_end"));
}

/// JSON takes six bytes for a control character.
#[tokio::test(flavor = "multi_thread")]
async fn rows_whose_json_exceeds_a_response_arrive_through_another_node_and_each_interface() {
    let (cluster, _) = start_cluster(configure_cluster(2)).await;
    cluster.wait_until_settled().await.unwrap();
    let client = cluster.get_client(1 - cluster.find_owner("app", 0).await.unwrap().index);
    let build_texts = |lengths: &[usize]| {
        let sql = format!(
            "SELECT key + 1, printf('%.*c', value, char(1)) FROM json_each('{}')",
            json!(lengths)
        );
        json!({"steps": [{"stmt": {"sql": sql}}]})
    };
    let check_entries = |entries: Vec<Value>, lengths: &[usize]| {
        assert_eq!(summarize_entries(&entries), (lengths.len() as u64, "step_end"));
        let texts = entries.iter().filter_map(|entry| entry["row"][1]["value"].as_str());
        assert!(texts.map(str::len).eq(lengths.iter().copied()));
    };
    let lengths = [1, 25_000_000, 25_000_000, 1];
    let response = send_cursor_request(&client, ADMIN_TOKEN, &build_texts(&lengths)).await;
    check_entries(parse_lines(&response.bytes().await.unwrap()), &lengths);

    let (mut socket, lengths) =
        (Socket::open(&client, ADMIN_TOKEN).await, [6_000_000, 1, 6_000_000]);
    let batch = build_texts(&lengths);
    let open = json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch});
    socket.call(open).await.unwrap();
    check_entries(fetch_all_entries(&mut socket).await, &lengths);
}

#[tokio::test(flavor = "multi_thread")]
async fn steady_slow_reader_gets_all_rows() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let body = json!({"batch": build_batch(ROW_COUNT)}).to_string();
    let request = format!(
        "POST /db/app/v3/cursor HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\
         authorization: Bearer {ADMIN_TOKEN}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let address = client.get_url().trim_start_matches("http://");
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    // 5 KB a second, for longer than the pause of 60 s that ends an export.
    for _ in 0..75 {
        stream.read_exact(&mut [0; 5000]).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    let mut remainder = String::new();
    let result = stream.read_to_string(&mut remainder).await;
    let is_complete = result.is_ok() && remainder.contains("step_end");
    assert!(is_complete);
}

/// The end of its connection would look like the end of the rows.
#[tokio::test(flavor = "multi_thread")]
async fn result_is_not_streamed_over_http_1_0() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let address = client.get_url().trim_start_matches("http://");
    let body = json!({"batch": build_batch(ROW_COUNT)}).to_string();
    let request = format!(
        "POST /db/app/v3/cursor HTTP/1.0\r\nauthorization: Bearer {ADMIN_TOKEN}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let (mut stream, mut response) =
        (tokio::net::TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(request.as_bytes()).await.unwrap();
    tokio::time::timeout(WAIT_TIMEOUT, stream.read_to_string(&mut response))
        .await
        .unwrap()
        .unwrap();
    let entries = parse_lines(response.split_once("\r\n\r\n").unwrap().1.as_bytes());
    assert_eq!(summarize_entries(&entries), (0, "RESPONSE_TOO_LARGE"));
}

//! Requests that wait while their token is revoked or expires.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::ensure;
use flotilla_testkit::{Client, wait_until};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{check_error, configure_cluster, create_token, start_cluster};

const DECLARED_BYTES: u64 = 24 << 20;

/// Declares a large request and sends none of it.
async fn begin_post(address: SocketAddr, token: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let head = format!(
        "POST /db/app/v2/pipeline HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {DECLARED_BYTES}\r\n\r\n"
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    socket
}

/// Sends `hello`, then declares a large message and sends none of it. The masks are zero.
async fn begin_message(address: SocketAddr, token: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let head = "GET /db/app/ HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
                Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    let encode_header = |length: u64| [&[0x81, 0xff][..], &length.to_be_bytes(), &[0; 4]].concat();
    let hello = json!({"type": "hello", "jwt": token}).to_string();
    let frames = [encode_header(hello.len() as u64), hello.into(), encode_header(DECLARED_BYTES)];
    socket.write_all(&[head.as_bytes(), &frames.concat()].concat()).await.unwrap();
    socket
}

async fn wait_for_buffer_count(client: &Client, expected_count: u64) {
    let check_buffers = || async {
        let byte_count = client.get_metrics().await?.get_value("flotilla_client_buffer_bytes");
        ensure!(byte_count as u64 / DECLARED_BYTES == expected_count, "{byte_count} bytes");
        Ok(())
    };
    wait_until(&format!("{expected_count} requests are buffered"), check_buffers).await.unwrap();
}

/// A stalled request that is not refused ends with a timeout instead, which has another text.
async fn expect_refusal(mut socket: TcpStream) {
    let mut response = Vec::new();
    socket.read_to_end(&mut response).await.unwrap();
    let response = String::from_utf8_lossy(&response);
    assert!(response.contains("the token is revoked"), "{response}");
}

#[tokio::test(flavor = "multi_thread")]
async fn incomplete_requests_of_a_revoked_token_are_refused() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    for node in cluster.get_nodes() {
        let address = node.client_address;
        let token = create_token(&client, "app", json!({"access": "rw"})).await;
        let sockets = [begin_post(address, &token).await, begin_message(address, &token).await];
        // A valid token's requests outlast the first check.
        wait_for_buffer_count(&node.client, 2).await;
        tokio::time::sleep(Duration::from_millis(300)).await;
        wait_for_buffer_count(&node.client, 2).await;

        client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
        futures::future::join_all(sockets.map(expect_refusal)).await;
        wait_for_buffer_count(&node.client, 0).await;

        // From now on, the node refuses the token before it reserves a buffer.
        let socket = begin_post(address, &token).await;
        let metrics = node.client.get_metrics().await.unwrap();
        assert_eq!(metrics.get_value("flotilla_client_buffer_bytes"), 0.0);
        expect_refusal(socket).await;
        let new_token = create_token(&client, "app", json!({"access": "rw"})).await;
        node.client.with_token(Some(&new_token)).execute_sql("app", &["SELECT 1"]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn export_is_refused_if_its_token_expires_in_the_queue() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let insert = "INSERT INTO items VALUES (zeroblob(20000000))";
    client.execute_sql("app", &[insert; 3]).await.unwrap();
    let path = "/v1/namespaces/app/export";
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let head = format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    let mut stalled_download =
        TcpStream::connect(cluster.get_node(0).client_address).await.unwrap();
    stalled_download.write_all(head.as_bytes()).await.unwrap();
    stalled_download.read_u8().await.unwrap();
    let token =
        create_token(&client, "app", json!({"access": "ro", "expires_in_seconds": 2})).await;
    let client = client.with_token(Some(&token));
    let (response, ()) = tokio::join!(client.send_request("GET", path, &[], ""), async {
        tokio::time::sleep(Duration::from_secs(4)).await;
        drop(stalled_download);
    });
    let response = response.unwrap();
    assert_eq!(response.status, 401);
    check_error(&response, 401, "AUTH_EXPIRED");
}

#[tokio::test(flavor = "multi_thread")]
async fn unfinished_body_of_a_deleted_database_is_refused() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let token = create_token(&client, "app", json!({"access": "rw"})).await;
    client.delete_database("app").await.unwrap();
    let mut stream = TcpStream::connect(cluster.get_node(0).client_address).await.unwrap();
    let head = format!(
        "POST /db/app/v1/execute HTTP/1.1\r\nauthorization: Bearer {token}\r\ncontent-length: 100000\r\n\r\n{{"
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 404");
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_stops_the_running_statements_of_tokens_only() {
    let config = configure_cluster(1).with_node_flag("--statement-timeout", "10m");
    let (_cluster, admin) = start_cluster(config.with_node_flag("--request-timeout", "20m")).await;
    let tenant =
        admin.with_token(Some(&create_token(&admin, "app", json!({"access": "ro"})).await));
    let [tenant_query, admin_query] = [tenant, admin.clone()].map(|client| {
        let sql = "SELECT count(*) FROM generate_series(1, 9000000000000000)";
        tokio::spawn(async move { crate::send_statement(&client, &json!(null), sql).await })
    });
    let check_jobs = || async {
        ensure!(admin.get_metrics().await?.get_value("flotilla_sql_slow_jobs") == 2.0);
        Ok(())
    };
    wait_until("both statements run", check_jobs).await.unwrap();
    admin.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    check_error(&tenant_query.await.unwrap(), 401, "UNAUTHORIZED");
    assert!(!admin_query.is_finished());
    admin_query.abort();
}

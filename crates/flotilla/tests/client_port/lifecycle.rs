//! The supervisor: draining, and restarting after a fence.

use flotilla_testkit::{ADMIN_TOKEN, build_pipeline, wait_until};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::MaybeTlsStream;

use crate::socket::{Socket, build_execute};
use crate::{configure_cluster, count_items, start_cluster};

#[tokio::test(flavor = "multi_thread")]
async fn drain_finishes_a_request_in_progress_and_exits() {
    let (cluster, _) = start_cluster(configure_cluster(2)).await;
    let owner = cluster.find_owner("app", 0).await.unwrap();
    let mut websocket = Socket::open(&owner.client, ADMIN_TOKEN).await;
    let body = build_pipeline(&["INSERT INTO items VALUES (1)"]).to_string();
    let head = format!(
        "POST /db/app/v2/pipeline HTTP/1.1\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n\
         Expect: 100-continue\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    let mut socket = TcpStream::connect(owner.client_address).await.unwrap();
    socket.write_all(head.as_bytes()).await.unwrap();
    socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();

    owner.client.post_json("/v1/drain", &json!({})).await.unwrap().require_success().unwrap();
    assert_eq!(websocket.receive_close_code().await, 1001);
    drop(websocket);
    assert!(TcpStream::connect(owner.client_address).await.is_err());
    socket.write_all(body.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200") && response.contains("connection: close"));
    assert!(owner.wait_for_exit().await.unwrap().success());

    let last_node = cluster.get_node(1 - owner.index);
    assert_eq!(count_items(&last_node.client).await, 1);
    assert!(last_node.terminate().await.unwrap().success());
}

/// Hrana has no message that asks a client to stop sending, and no response may follow a close frame.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: a request that crosses a drain's close frame fails")]
async fn drain_answers_a_websocket_request_that_is_in_transit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut websocket = Socket::open(&client, ADMIN_TOKEN).await;
    client.post_json("/v1/drain", &json!({})).await.unwrap().require_success().unwrap();
    // The client has not yet read what the node has sent, as on a link with a long delay.
    let MaybeTlsStream::Plain(connection) = websocket.stream.get_ref() else { unreachable!() };
    connection.peek(&mut [0]).await.unwrap();
    websocket.send_request(build_execute(1, "SELECT 1")).await;
    let message = websocket.receive_message().await;
    assert!(message.is_text(), "known issue: a request that crosses a drain's close frame fails");
}

#[tokio::test(flavor = "multi_thread")]
async fn fenced_node_closes_its_connections_and_rejoins() {
    let (cluster, _) = start_cluster(configure_cluster(3)).await;
    let owner = cluster.find_owner("app", 0).await.unwrap();
    let incarnation = owner.client.get_status().await.unwrap()["incarnation"].clone();
    let mut idle_socket = TcpStream::connect(owner.client_address).await.unwrap();

    owner.pause();
    let other_client = cluster.get_client((owner.index + 1) % 3);
    other_client.execute_sql("app", &["INSERT INTO items VALUES (1)"]).await.unwrap();
    owner.resume();
    assert_eq!(idle_socket.read(&mut [0]).await.unwrap_or(0), 0);
    let check_incarnation = || async {
        anyhow::ensure!(owner.client.get_status().await?["incarnation"] != incarnation);
        Ok(())
    };
    wait_until("a new incarnation serves", check_incarnation).await.unwrap();
    cluster.wait_until_settled().await.unwrap();
    assert_eq!(count_items(&owner.client).await, 1);
}

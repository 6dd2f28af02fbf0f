//! An owner that is cut from its peers and the store, and is replaced, while clients still reach it.

use std::time::Duration;

use anyhow::Result;
use flotilla_testkit::{ADMIN_TOKEN, Client, Cluster, Response};
use flotilla_teststore::{Fault, FaultEffect};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::socket::Socket;
use crate::{
    build_stream_request, configure_cluster, configure_database, continue_stream, count_items,
    create_token, send_statement, start_cluster,
};

/// Returns clients of the replaced owner of `app` and of a survivor.
async fn replace_owner(cluster: &Cluster) -> (Client, Client) {
    let owner = cluster.find_owner("app", 0).await.unwrap();
    cut_owner(cluster, owner.index).await;
    (owner.client.clone(), wait_for_successor(cluster, owner.index).await)
}

async fn cut_owner(cluster: &Cluster, index: usize) {
    let cut = Fault::new(FaultEffect::Hold).with_caller(&cluster.get_node(index).access_key_id);
    cluster.get_store().add_fault(cut).await.unwrap();
    cluster.get_network().partition_node(index, [1, 2].map(|offset| (index + offset) % 3));
}

/// Returns a client of a survivor.
async fn wait_for_successor(cluster: &Cluster, owner_index: usize) -> Client {
    let survivor_index = (owner_index + 1) % 3;
    assert_ne!(cluster.find_owner("app", survivor_index).await.unwrap().index, owner_index);
    cluster.get_client(survivor_index)
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_that_a_replaced_owner_refuses_cannot_take_effect_later() {
    let (cluster, _) = start_cluster(configure_cluster(3).with_peer_proxies()).await;
    let (old_owner, survivor) = replace_owner(&cluster).await;
    let baton = continue_stream(&survivor, &Value::Null, "BEGIN IMMEDIATE").await;
    let baton = continue_stream(&survivor, &baton, "INSERT INTO items VALUES (1)").await;
    let refusal = send_statement(&old_owner.with_token(Some("invalid")), &baton, "COMMIT").await;
    // A client keeps its baton unless the response has a new one.
    let baton = refusal.parse_json().unwrap().get("baton").cloned().unwrap_or(baton);
    let response = send_statement(&survivor, &baton, "COMMIT").await.parse_json().unwrap();
    assert_eq!(response["results"][0]["error"]["code"], "STREAM_EXPIRED", "{response}");
    assert_eq!(count_items(&survivor).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_owner_answers_nothing_from_its_old_state() {
    let (cluster, client) = start_cluster(configure_cluster(3).with_peer_proxies()).await;
    let old_baton = continue_stream(&client, &Value::Null, "SELECT 1").await;
    continue_stream(&client, &old_baton, "SELECT 1").await;
    let (old_owner, survivor) = replace_owner(&cluster).await;
    let transaction_baton = continue_stream(&survivor, &Value::Null, "BEGIN IMMEDIATE").await;
    survivor.delete_database("app").await.unwrap();
    survivor.create_database("app").await.unwrap();
    let new_baton = continue_stream(&survivor, &Value::Null, "SELECT 1").await;

    let old_owner = old_owner.with_timeout(Duration::from_secs(2));
    let requests = [
        ("/db/app/v3/pipeline", build_stream_request(&transaction_baton, "ROLLBACK")),
        ("/db/app/v3/pipeline", build_stream_request(&old_baton, "SELECT 1")),
        ("/db/app/v3/pipeline", build_stream_request(&new_baton, "SELECT 1")),
        ("/v1/namespaces/app/cancel", json!({})),
    ];
    check_no_answer(
        join_all(requests.iter().map(|(path, body)| old_owner.post_json(path, body))).await,
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_owner_does_not_enforce_a_removed_rate_limit() {
    let (cluster, client) = start_cluster(configure_cluster(3).with_peer_proxies()).await;
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    let (old_owner, survivor) = replace_owner(&cluster).await;
    configure_database(&survivor, json!({"max_requests_per_second": 0})).await;
    let old_owner = old_owner.with_timeout(Duration::from_secs(2));
    let body = build_stream_request(&Value::Null, "SELECT 1");
    check_no_answer(join_all((0..8).map(|_| old_owner.send_pipeline("app", &body))).await);
}

/// Opens a cursor on stream 1, and returns the request that fetches its next entry.
async fn open_cursor(socket: &mut Socket) -> Value {
    let batch = json!({"steps": [{"stmt": {"sql": "VALUES (1), (2), (3)"}}]});
    let open = json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch});
    socket.call(open).await.unwrap();
    json!({"type": "fetch_cursor", "cursor_id": 1, "max_count": 1})
}

/// The owner cannot know whether it is replaced, and the token revoked, however recent its last confirmation is.
#[tokio::test(flavor = "multi_thread")]
async fn each_cursor_fetch_confirms_that_its_token_is_not_revoked() {
    let (cluster, client) = start_cluster(configure_cluster(3).with_peer_proxies()).await;
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let owner = cluster.find_owner("app", 0).await.unwrap();
    let survivor = cluster.get_client((owner.index + 1) % 3);
    let mut sockets =
        [Socket::open(&owner.client, &token).await, Socket::open(&survivor, &token).await];
    let fetch = join_all(sockets.iter_mut().map(open_cursor)).await.remove(0);
    let [owner_socket, survivor_socket] = &mut sockets;
    owner_socket.call(fetch.clone()).await.unwrap();

    cut_owner(&cluster, owner.index).await;
    let request_id = owner_socket.send_request(fetch.clone()).await;
    wait_for_successor(&cluster, owner.index).await;
    survivor.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    let error = survivor_socket.call(fetch).await.unwrap_err();
    assert_eq!(error["code"], "UNAUTHORIZED");
    let response = owner_socket.receive_response(request_id);
    let response = tokio::time::timeout(Duration::from_millis(500), response).await;
    assert!(!matches!(response, Ok(Ok(_))), "{response:?}");
}

/// A serverless client asks for its transaction's state after an error, and drops its stream if that fails.
#[tokio::test(flavor = "multi_thread")]
async fn connection_that_opens_while_a_fenced_node_stops_gets_a_response() {
    let (cluster, _) = start_cluster(configure_cluster(3).with_peer_proxies()).await;
    let node = cluster.find_owner("app", 0).await.unwrap();
    let send_request = async |request: &str| {
        let mut socket = TcpStream::connect(node.client_address).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        socket
    };
    let body = build_stream_request(&Value::Null, "INSERT INTO items VALUES (1)").to_string();
    let headers = format!(
        "POST /db/app/v3/pipeline HTTP/1.1\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    // Its body never arrives, so the fenced incarnation stops only at its timeout.
    let _busy_socket = send_request(&headers).await;
    let hold = Fault::new(FaultEffect::Hold).with_caller(&node.access_key_id);
    let fault = cluster.get_store().add_fault(hold).await.unwrap();
    let survivors = [1, 2].map(|offset| (node.index + offset) % 3);
    cluster.get_network().partition_node(node.index, survivors);
    let request = headers + &body;
    let sockets = join_all((0..64).map(|_| send_request(&request))).await;
    assert_ne!(cluster.find_owner("app", survivors[0]).await.unwrap().index, node.index);
    let reactions = join_all(sockets.into_iter().map(async |mut socket| {
        let mut response = [0; 1024];
        let length = socket.read(&mut response).await.unwrap_or(0);
        let is_fenced = String::from_utf8_lossy(&response[..length]).contains("was fenced");
        let mut socket = send_request("GET /health HTTP/1.1\r\n\r\n").await;
        cluster.restore_links();
        let first_byte = socket.read_u8().await;
        assert!(!is_fenced || first_byte.is_ok(), "{first_byte:?}");
        is_fenced
    }));
    let (reactions, result) = tokio::join!(reactions, cluster.get_store().remove_fault(fault));
    result.unwrap();
    assert!(reactions.contains(&true));
}

#[track_caller]
fn check_no_answer(results: Vec<Result<Response>>) {
    let answers: Vec<_> = results.iter().flatten().map(Response::get_text).collect();
    assert_eq!(answers, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_owner_answers_no_pull_from_its_old_state() {
    let (cluster, client) = start_cluster(configure_cluster(3).with_peer_proxies()).await;
    let generation = client.get_json("/db/app/info").await.unwrap()["current_generation"].clone();
    let (old_owner, survivor) = replace_owner(&cluster).await;
    survivor.execute_sql("app", &["INSERT INTO items VALUES (1)"]).await.unwrap();
    let old_owner = old_owner.with_timeout(Duration::from_secs(2));
    let frames_path = format!("/db/app/sync/{generation}/1/129");
    let requests =
        [("POST", "/db/app/pull-updates"), ("GET", "/db/app/export/1"), ("GET", &frames_path)];
    let pulls = requests.map(|(method, path)| old_owner.send_request(method, path, &[], ""));
    for response in join_all(pulls).await.into_iter().flatten() {
        assert!(response.status >= 500, "{}", response.status);
    }
}

//! Replays of clients that would lose or repeat a write.

use flotilla_testkit::{ADMIN_TOKEN, Client, build_pipeline};
use futures::StreamExt;
use serde_json::{Value, json};
use tokio_tungstenite::tungstenite::ClientRequestBuilder;

use crate::socket::{Socket, build_execute};
use crate::{build_stream_request, check_error, configure_cluster, count_items, start_cluster};

const INSERT: &str = "INSERT INTO items VALUES (1)";

fn build_socket_request(client: &Client) -> ClientRequestBuilder {
    let url = client.get_url().replace("http://", "ws://") + "/db/app";
    ClientRequestBuilder::new(url.parse().unwrap())
}

async fn begin_as_serverless_client(client: &Client, headers: &[(&str, &str)]) -> Value {
    let body = r#"{"baton":null,"requests":[{"type":"sequence","sql":"BEGIN"},{"type":"get_autocommit"}]}"#;
    let response = client.send_request("POST", "/db/app/v3/pipeline", headers, body).await;
    response.unwrap().parse_json().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn session_url_is_the_public_one_and_is_never_guessed_behind_a_proxy() {
    let proxied_headers = [[("host", "db.example")], [("x-forwarded-proto", "https")]];
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let body = begin_as_serverless_client(&client, &[]).await;
    assert_eq!(body["base_url"], format!("{}/db/app/session/1/", client.get_url()));
    for headers in &proxied_headers {
        let body = begin_as_serverless_client(&client, headers).await;
        assert!(body["results"][0]["error"]["message"].as_str().unwrap().contains("--public-url"));
        assert_eq!(body["base_url"], Value::Null);
    }

    let config = configure_cluster(1).with_node_flag("--public-url", "https://db.example/sql/");
    let (_cluster, client) = start_cluster(config).await;
    let body = begin_as_serverless_client(&client, &proxied_headers[1]).await;
    assert_eq!(body["base_url"], "https://db.example/sql/db/app/session/1/");
    let pipeline = build_pipeline(&[INSERT]);
    let response = client.post_json("/db/app/session/1/v3/pipeline", &pipeline).await.unwrap();
    assert!(response.get_text().contains("STREAM_EXPIRED"));
    let response = client.post_json("/db/app/session/x/v3/pipeline", &pipeline).await.unwrap();
    check_error(&response, 404, "ROUTE_NOT_FOUND");
    assert_eq!(count_items(&client).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn write_that_a_browser_resends_runs_once() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let send_request = async |query: &str, sql: &str| {
        let (path, body) = (format!("/db/app/v2/pipeline{query}"), build_pipeline(&[sql]));
        let headers = [("origin", "https://app.example")];
        client.send_request("POST", &path, &headers, body.to_string()).await.unwrap()
    };
    assert_eq!(send_request("", "SELECT 1").await.status, 200);
    let redirects = [send_request("?a=b", INSERT).await, send_request("?a=b", INSERT).await];
    assert_eq!(count_items(&client).await, 0);
    let [first_query, second_query] = redirects.map(|response| {
        assert_eq!(response.status, 307);
        assert_eq!(response.headers["access-control-allow-origin"], "*");
        response.headers["location"].to_str().unwrap().to_owned()
    });
    assert!(first_query.starts_with("?a=b&idempotency_key=") && first_query != second_query);
    let response = send_request(&second_query, INSERT).await.require_success().unwrap();
    assert_eq!(send_request(&second_query, INSERT).await.body, response.body);
    assert_eq!(count_items(&client).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn go_client_is_refused_over_websocket() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let request = build_socket_request(&client)
        .with_header("user-agent", "Go-http-client/1.1")
        .with_sub_protocol("hrana1");
    let response =
        Socket::send_upgrade(request, "hrana1").await.send_hello(Some(ADMIN_TOKEN)).await;
    assert_eq!(response["type"], "hello_error");
    assert!(response["error"]["message"].as_str().unwrap().contains("use an http://"));
}

/// The test reads nothing before it has sent `close_stream`, so its pong follows that.
#[tokio::test(flavor = "multi_thread")]
async fn lone_begin_is_refused_although_its_close_arrives_later() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let request =
        build_socket_request(&client).with_sub_protocol("hrana2").with_sub_protocol("hrana1");
    let mut socket = Socket::send_upgrade(request, "hrana2").await.open_streams(ADMIN_TOKEN).await;
    let request_id = socket.send_request(build_execute(1, "BEGIN")).await;
    assert_eq!(count_items(&client).await, 0);
    socket.send_request(json!({"type": "close_stream", "stream_id": 1})).await;
    assert!(socket.stream.next().await.unwrap().unwrap().is_ping());
    assert_eq!(socket.receive_response(request_id).await.unwrap_err()["code"], "UNSAFE_REQUEST");

    let request_id = socket.send_request(build_execute(2, "BEGIN")).await;
    while !socket.receive_message().await.is_ping() {}
    socket.receive_response(request_id).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn long_text_that_loses_its_effect_is_refused_although_its_close_arrives_later() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let script = format!("BEGIN; {}", format!("{INSERT};").repeat(200));
    let statement = format!("CREATE TEMP TABLE scratch AS SELECT '{}'", "a".repeat(5000));
    for work in
        [json!({"type": "sequence", "stream_id": 1, "sql": script}), build_execute(1, &statement)]
    {
        let request =
            build_socket_request(&client).with_sub_protocol("hrana2").with_sub_protocol("hrana1");
        let mut socket =
            Socket::send_upgrade(request, "hrana2").await.open_streams(ADMIN_TOKEN).await;
        let request_id = socket.send_request(work).await;
        assert_eq!(count_items(&client).await, 0);
        socket.send_request(json!({"type": "close_stream", "stream_id": 1})).await;
        // There is no ping if the close has arrived before the node has examined the text.
        let response = loop {
            let message = socket.receive_message().await;
            if !message.is_ping() {
                break serde_json::from_slice::<Value>(&message.into_data()).unwrap();
            }
        };
        assert_eq!(response["request_id"], request_id);
        assert_eq!(response["error"]["code"], "UNSAFE_REQUEST", "{response}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn begin_ends_an_aborted_transaction_only_if_its_client_has_dropped_the_baton() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let send_statement = async |baton: &Value, sql| {
        let request = build_stream_request(baton, sql);
        let response = client.post_json("/db/app/session/1/v3/pipeline", &request).await;
        let mut body = response.unwrap().parse_json().unwrap();
        (body["baton"].take(), body["results"][0]["type"].take())
    };
    let baton = begin_as_serverless_client(&client, &[]).await["baton"].take();
    let mut baton = json!(format!("!{}", baton.as_str().unwrap()));
    for (keeps_baton, sql, expected_type) in [
        (true, "BEGIN", "error"),
        (true, "BEGIN", "error"),
        (true, INSERT, "error"),
        (false, INSERT, "error"),
        (true, INSERT, "error"),
        (true, "BEGIN", "ok"),
    ] {
        let result_type;
        (baton, result_type) =
            send_statement(if keeps_baton { &baton } else { &Value::Null }, sql).await;
        assert_eq!(result_type, expected_type, "{sql}");
    }
    let aborted_baton = json!(format!("!{}", baton.as_str().unwrap()));
    assert_eq!(send_statement(&aborted_baton, "BEGIN").await.1, "error");
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_of_a_refused_stream_names_the_limit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    for stream_id in 3..=400 {
        drop(socket.call(json!({"type": "open_stream", "stream_id": stream_id})).await);
    }
    for (stream_id, expected) in [(257, "TOO_MANY_STREAMS"), (401, "STREAM_NOT_OPEN")] {
        assert_eq!(socket.execute_sql(stream_id, INSERT).await.unwrap_err()["code"], expected);
    }
}

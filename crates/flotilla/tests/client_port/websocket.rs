use std::time::Duration;

use anyhow::ensure;
use flotilla_testkit::{ADMIN_TOKEN, wait_until};
use futures::SinkExt;
use serde_json::json;
use tokio_tungstenite::tungstenite::Message;

use crate::socket::{Socket, build_execute};
use crate::{configure_cluster, count_items, create_token, start_cluster};

const INSERT: &str = "INSERT INTO items VALUES (1)";
const COUNT: &str = "SELECT count(*) FROM items";

#[tokio::test(flavor = "multi_thread")]
async fn streams_are_ordered_and_concurrent() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for (path, subprotocol) in [("/db/app", "hrana1"), ("/", "hrana2")] {
        let mut socket = Socket::connect(&client, path, subprotocol).await;
        assert_eq!(socket.send_hello(Some(ADMIN_TOKEN)).await, json!({"type": "hello_ok"}));
    }
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    socket.execute_sql(1, "BEGIN IMMEDIATE").await.unwrap();
    // Stream 2 waits for the write lock, while stream 1 continues.
    let waiting_id = socket.send_request(build_execute(2, "UPDATE items SET value = -value")).await;
    let mut request_ids = Vec::new();
    for _ in 0..100 {
        let sql = "INSERT INTO items SELECT count(*) + 1 FROM items RETURNING value";
        request_ids.push(socket.send_request(build_execute(1, sql)).await);
    }
    socket.execute_sql(1, "COMMIT").await.unwrap();
    for (index, request_id) in request_ids.into_iter().enumerate() {
        let response = socket.receive_response(request_id).await.unwrap();
        assert_eq!(response["result"]["rows"][0][0]["value"], (index + 1).to_string());
    }
    let response = socket.receive_response(waiting_id).await.unwrap();
    assert_eq!(response["result"]["affected_row_count"], 100);

    let error = socket.execute_sql(1, "SELECT * FROM missing").await.unwrap_err();
    assert!(error["message"].as_str().unwrap().contains("no such table"));
    assert_eq!(socket.execute_sql(1, COUNT).await.unwrap(), "100");
    assert_eq!(socket.execute_sql(3, COUNT).await.unwrap_err()["code"], "STREAM_NOT_OPEN");
}

#[tokio::test(flavor = "multi_thread")]
async fn more_requests_than_the_pending_limit_are_all_answered() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    let mut request_ids = Vec::new();
    for stream_id in 10..160 {
        for request in [
            json!({"type": "open_stream", "stream_id": stream_id}),
            build_execute(stream_id, INSERT),
            json!({"type": "close_stream", "stream_id": stream_id}),
        ] {
            request_ids.push(socket.send_request(request).await);
        }
    }
    for request_id in request_ids {
        socket.receive_response(request_id).await.unwrap();
    }
    assert_eq!(count_items(&client).await, 150);
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_sql_belongs_to_the_socket_and_is_resolved_in_message_order() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    let mut request_ids = Vec::new();
    for value in 0..6 {
        let store = json!({"type": "store_sql", "sql_id": 7, "sql": format!("SELECT {value}")});
        socket.send_request(store).await;
        let execute = json!({"type": "execute", "stream_id": 1 + value % 2, "stmt": {"sql_id": 7}});
        request_ids.push(socket.send_request(execute).await);
        socket.send_request(json!({"type": "close_sql", "sql_id": 7})).await;
    }
    for (value, request_id) in request_ids.into_iter().enumerate() {
        let response = socket.receive_response(request_id).await.unwrap();
        assert_eq!(response["result"]["rows"][0][0]["value"], value.to_string());
    }
    socket.call(json!({"type": "describe", "stream_id": 1, "sql_id": 7})).await.unwrap_err();

    // One batch may refer to as many texts as a socket can store.
    let sql = format!("{INSERT} -- {}", "x".repeat(5000));
    for sql_id in 0..=150 {
        let result = socket.call(json!({"type": "store_sql", "sql_id": sql_id, "sql": sql})).await;
        assert_eq!(result.is_ok(), sql_id < 150);
    }
    let steps: Vec<_> = (0..150).map(|sql_id| json!({"stmt": {"sql_id": sql_id}})).collect();
    socket.call(json!({"type": "batch", "stream_id": 1, "batch": {"steps": steps}})).await.unwrap();
    assert_eq!(count_items(&client).await, 150);
}

#[tokio::test(flavor = "multi_thread")]
async fn cursor_and_large_messages_round_trip() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    let text: String = (0..500_000).map(|index| format!("{index},")).collect();
    let statement = json!({"sql": "SELECT ?", "args": [{"type": "text", "value": text}]});
    let batch = json!({"steps": [{"stmt": statement}, {"stmt": {"sql": "SELECT missing"}}]});
    let open = json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 4, "batch": batch});
    assert_eq!(socket.call(open).await.unwrap(), json!({"type": "open_cursor"}));
    assert_eq!(socket.execute_sql(1, COUNT).await.unwrap_err()["code"], "STREAM_BUSY");

    let fetch = json!({"type": "fetch_cursor", "cursor_id": 4, "max_count": 2});
    let response = socket.call(fetch.clone()).await.unwrap();
    assert!(response["entries"][1]["row"][0]["value"] == text && response["done"] == false);
    let response = socket.call(fetch.clone()).await.unwrap();
    assert!(response["entries"][1]["type"] == "step_error" && response["done"] == true);
    socket.call(json!({"type": "close_cursor", "cursor_id": 4})).await.unwrap();
    assert_eq!(socket.call(fetch).await.unwrap_err()["code"], "CURSOR_NOT_OPEN");
    let response = socket.call(json!({"type": "get_autocommit", "stream_id": 1})).await.unwrap();
    assert_eq!(response["is_autocommit"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_transaction_fails_until_rollback_and_idle_stream_survives() {
    let (cluster, _) = start_cluster(configure_cluster(3)).await;
    let owner = cluster.find_owner("app", 0).await.unwrap();
    let client = cluster.get_client((owner.index + 1) % 3);
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    assert_eq!(socket.execute_sql(2, COUNT).await.unwrap(), "0");
    socket.execute_sql(1, "BEGIN").await.unwrap();
    socket.execute_sql(1, INSERT).await.unwrap();

    owner.kill();
    for sql in [INSERT, INSERT, "COMMIT", INSERT] {
        socket.execute_sql(1, sql).await.unwrap_err();
    }
    socket.call(json!({"type": "store_sql", "sql_id": 1, "sql": "ROLLBACK"})).await.unwrap();
    socket.call(json!({"type": "execute", "stream_id": 1, "stmt": {"sql_id": 1}})).await.unwrap();
    assert_eq!(socket.execute_sql(1, COUNT).await.unwrap(), "0");
    assert_eq!(socket.execute_sql(2, COUNT).await.unwrap(), "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn closed_socket_rolls_back_its_transaction() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    socket.execute_sql(1, "BEGIN").await.unwrap();
    socket.execute_sql(1, INSERT).await.unwrap();
    socket.stream.send(Message::Close(None)).await.unwrap();
    assert_eq!(socket.receive_close_code().await, 1000);
    client.execute_sql("app", &[INSERT]).await.unwrap();
    assert_eq!(count_items(&client).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn closed_socket_rolls_back_a_transaction_that_its_running_request_began() {
    let config = configure_cluster(1)
        .with_node_flag("--statement-timeout", "10m")
        .with_node_flag("--transaction-timeout", "10m");
    let (cluster, client) = start_cluster(config).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    // It must outlast the time for which the request of a closed socket is always awaited.
    let slow_query = "SELECT count(*) FROM generate_series(1, 150000000)";
    let steps = ["BEGIN IMMEDIATE", INSERT, slow_query].map(|sql| json!({"stmt": {"sql": sql}}));
    socket.send_request(json!({"type": "batch", "stream_id": 1, "batch": {"steps": steps}})).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    socket.stream.send(Message::Close(None)).await.unwrap();
    // A second writer would end the transaction by itself.
    let check_counter = || async {
        let count = cluster.sum_metric("flotilla_sql_abandoned_transactions_total").await?;
        ensure!(count == 1.0, "{count} transactions are rolled back");
        Ok(())
    };
    wait_until("the transaction is rolled back", check_counter).await.unwrap();
    assert_eq!(count_items(&client).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn expiry_and_revocation_apply_to_open_sockets() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let lasting_token = create_token(&client, "app", json!({"access": "rw"})).await;
    let mut socket = Socket::open(&client, &lasting_token).await;
    let token =
        create_token(&client, "app", json!({"access": "rw", "expires_in_seconds": 4})).await;
    assert_eq!(socket.send_hello(Some(&token)).await["type"], "hello_ok");
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(socket.execute_sql(1, INSERT).await.unwrap_err()["code"], "AUTH_EXPIRED");

    assert_eq!(socket.send_hello(Some(&lasting_token)).await["type"], "hello_ok");
    assert_eq!(socket.execute_sql(1, INSERT).await.unwrap_err()["code"], "STREAM_EXPIRED");
    socket.execute_sql(2, INSERT).await.unwrap();
    client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    socket.execute_sql(2, INSERT).await.unwrap_err();
    assert_eq!(count_items(&client).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn protocol_violations_close_the_socket() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let open = json!({"type": "request", "request_id": 1, "request": {"type": "open_stream", "stream_id": 1}});
    for (text, expected_code) in [
        ("{".to_owned(), 1007),
        (json!({"type": "request", "request_id": 1, "request": {"type": "x"}}).to_string(), 1007),
        (open.to_string(), 1002),
    ] {
        let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
        socket.send_text(text).await;
        assert_eq!(socket.receive_close_code().await, expected_code);
    }
    for (text, expected_code) in [(open.to_string(), 1002), (" ".repeat(20_000), 1009)] {
        let mut socket = Socket::connect(&client, "/", "hrana2").await;
        socket.stream.send(Message::Ping("ping".into())).await.unwrap();
        assert_eq!(socket.receive_message().await, Message::Pong("ping".into()));
        socket.send_text(text).await;
        assert_eq!(socket.receive_close_code().await, expected_code);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cursors_use_stored_sql_and_report_failed_steps() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    for value in ["1", "2"] {
        let sql = format!("SELECT {value}");
        socket.call(json!({"type": "store_sql", "sql_id": 3, "sql": sql})).await.unwrap();
        let batch = json!({"steps": [{"stmt": {"sql_id": 3}}, {"stmt": {"sql_id": 4}}]});
        let open = json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 4, "batch": batch});
        socket.call(open).await.unwrap();
        let fetch = json!({"type": "fetch_cursor", "cursor_id": 4, "max_count": 9});
        let entries = &socket.call(fetch).await.unwrap()["entries"];
        let types: Vec<_> =
            entries.as_array().unwrap().iter().map(|entry| &entry["type"]).collect();
        assert_eq!(types, ["step_begin", "row", "step_end", "step_error"]);
        assert_eq!(entries[1]["row"][0]["value"], value);
        assert_eq!(entries[3]["error"]["code"], "SQL_NOT_FOUND");
        socket.call(json!({"type": "close_cursor", "cursor_id": 4})).await.unwrap();
        socket.call(json!({"type": "close_sql", "sql_id": 3})).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fetches_share_only_a_token_check_that_follows_their_arrival() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let entry_node = cluster.get_client(1 - cluster.find_owner("app", 0).await.unwrap().index);
    let count_forwarded = async || {
        entry_node.get_metrics().await.unwrap().get_value("flotilla_forwarded_requests_total")
    };
    let mut socket = Socket::open(&entry_node, &token).await;
    let batch = json!({"steps": [{"stmt": {"sql": "VALUES (1), (2), (3)"}}]});
    let fetch = json!({"type": "fetch_cursor", "cursor_id": 1, "max_count": 1});
    socket.execute_sql(2, "BEGIN").await.unwrap();
    // Stream 2 has a transaction, so its `open_cursor` may have no confirmation of its own.
    for (stream_id, opening_count) in [(1, 1.0), (2, 2.0)] {
        let initial_count = count_forwarded().await;
        let open =
            json!({"type": "open_cursor", "stream_id": stream_id, "cursor_id": 1, "batch": batch});
        socket.buffer_request(open).await;
        for expected_count in [opening_count, opening_count + 1.0] {
            socket.buffer_request(fetch.clone()).await;
            socket.call(fetch.clone()).await.unwrap();
            assert_eq!(count_forwarded().await - initial_count, expected_count);
        }
        socket.call(json!({"type": "close_cursor", "cursor_id": 1})).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_request_frees_the_write_lock_of_its_transaction() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let close = json!({"type": "close_stream", "stream_id": 1});
    for request in [build_execute(1, INSERT), build_execute(1, "ROLLBACK"), close] {
        let token = create_token(&client, "app", json!({"access": "rw"})).await;
        let mut socket = Socket::open(&client, &token).await;
        let start_time = std::time::Instant::now();
        socket.execute_sql(1, "BEGIN").await.unwrap();
        socket.execute_sql(1, INSERT).await.unwrap();
        client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
        drop(socket.call(request).await);
        client.execute_sql("app", &[INSERT]).await.unwrap();
        assert!(
            start_time.elapsed() < Duration::from_secs(5),
            "the lock was held until its timeout"
        );
    }
    assert_eq!(count_items(&client).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_sockets_hold_no_request_buffers() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    for sql_id in 0..100 {
        socket.call(json!({"type": "store_sql", "sql_id": sql_id, "sql": COUNT})).await.unwrap();
    }
    let metrics = client.get_metrics().await.unwrap();
    assert_eq!(metrics.get_value("flotilla_client_buffer_bytes"), 0.0);
    let state_bytes = metrics.get_value("flotilla_websocket_state_bytes");
    assert!((2000.0..50_000.0).contains(&state_bytes), "{state_bytes}");
    socket.call(json!({"type": "execute", "stream_id": 1, "stmt": {"sql_id": 99}})).await.unwrap();
}

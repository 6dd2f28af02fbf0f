//! Requests and cursors that compete for their database's buffers.

use anyhow::ensure;
use flotilla_testkit::{ADMIN_TOKEN, Client, build_pipeline, wait_until};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::socket::Socket;
use crate::{
    configure_cluster, continue_stream, count_items, create_token, send_statement, start_cluster,
};

fn build_insert(padding_bytes: usize) -> String {
    format!("INSERT INTO items /*{}*/ VALUES (1)", " ".repeat(padding_bytes))
}

async fn get_buffer_bytes(client: &Client) -> anyhow::Result<usize> {
    Ok(client.get_metrics().await?.get_value("flotilla_client_buffer_bytes") as usize)
}

#[tokio::test(flavor = "multi_thread")]
async fn translated_request_needs_no_second_buffer() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    // Three incomplete bodies leave 3 MiB.
    let head = format!(
        "POST /db/app/v2/pipeline HTTP/1.1\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n\
         Content-Length: {}\r\n\r\n",
        31 << 20
    );
    let mut sockets = Vec::new();
    for _ in 0..3 {
        let mut socket = TcpStream::connect(cluster.get_node(0).client_address).await.unwrap();
        socket.write_all(head.as_bytes()).await.unwrap();
        // It extends the time limit of the body by 128 s.
        socket.write_all(&vec![b' '; 16 << 20]).await.unwrap();
        sockets.push(socket);
    }
    let check_buffers = async || {
        ensure!(get_buffer_bytes(&client).await? >= 93 << 20);
        Ok(())
    };
    wait_until("the bodies have their buffers", check_buffers).await.unwrap();

    let step = json!({"stmt": {"sql": build_insert(2 << 20)}});
    let baton = continue_stream(&client, &Value::Null, "SELECT 1").await;
    let script = format!(
        r#"{{"baton":{baton},"requests":[{{"type":"batch","batch":{{"steps":[{step}]}}}}]}}"#
    );
    let headers = [
        ("x-libsql-client-version", "libsql-remote-go-unknown"),
        ("user-agent", "Go-http-client/1.1"),
    ];
    for (path, body) in [("/db/app/v2/pipeline", script), ("/db/app/v1/execute", step.to_string())]
    {
        client.send_request("POST", path, &headers, body).await.unwrap().require_success().unwrap();
    }
    assert_eq!(count_items(&client).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn holder_of_the_write_lock_gets_a_buffer_before_the_waiting_writers() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let insert = build_insert(10 << 20);
    let pipeline = build_pipeline(&[&insert]);
    let baton = continue_stream(&client, &Value::Null, "BEGIN IMMEDIATE").await;
    let start_writer = |_| {
        let (client, pipeline) = (client.clone(), pipeline.clone());
        tokio::spawn(async move { client.send_pipeline("app", &pipeline).await })
    };
    let writers = Vec::from_iter((0..9).map(start_writer));
    let has_writer_finished = || writers.iter().any(|writer| writer.is_finished());
    let check_buffers = async || {
        ensure!(has_writer_finished() || get_buffer_bytes(&client).await? >= 90 << 20);
        Ok(())
    };
    wait_until("the writers have their buffers", check_buffers).await.unwrap();
    let body = send_statement(&client, &baton, &insert).await.parse_json().unwrap();
    assert!(
        body["results"][0]["type"] == "ok" && !has_writer_finished(),
        "the waiting writers hold all buffers"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_the_least_memory_has_smaller_pools_and_commits_a_large_request() {
    let (_cluster, client) =
        start_cluster(configure_cluster(1).with_node_flag("--memory", "2GB")).await;
    let insert = format!("INSERT INTO items VALUES ('{}')", "x".repeat(16 << 20));
    client.execute_sql("app", &[&insert]).await.unwrap();
    assert_eq!(count_items(&client).await, 1);
    let check_gauges = async || {
        let metrics = client.get_metrics().await?;
        ensure!(metrics.get_value("flotilla_memory_bound_bytes") == 2e9);
        ensure!((2e8..3e8).contains(&metrics.get_value("flotilla_write_budget_limit_bytes")));
        Ok(())
    };
    wait_until("the gauges show the limits", check_gauges).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_cursor_frees_its_buffer() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    for (id, sql) in [(1, "SELECT 1"), (2, "SELECT zeroblob(700000)")] {
        let batch = json!({"steps": [{"stmt": {"sql": sql}}]});
        let request =
            json!({"type": "open_cursor", "stream_id": id, "cursor_id": id, "batch": batch});
        socket.call(request).await.unwrap();
    }
    let check_buffers = async || {
        ensure!(get_buffer_bytes(&client).await? == 0);
        Ok(())
    };
    wait_until("the cursor has freed its buffer", check_buffers).await.unwrap();
    let build_fetch = |id| json!({"type": "fetch_cursor", "cursor_id": id, "max_count": 9});
    assert_eq!(socket.call(build_fetch(1)).await.unwrap()["done"], true);
    assert_eq!(socket.call(build_fetch(2)).await.unwrap()["done"], true);
    socket.call(json!({"type": "close_cursor", "cursor_id": 2})).await.unwrap();
    assert_eq!(socket.execute_sql(2, "SELECT 1").await.unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn revoked_token_cannot_store_sql() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let mut socket = Socket::open(&client, &token).await;
    client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    socket.execute_sql(1, "SELECT 1").await.unwrap_err();
    let result = socket.call(json!({"type": "store_sql", "sql_id": 1, "sql": "SELECT 1"})).await;
    assert_eq!(result.unwrap_err()["code"], "UNAUTHORIZED");
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_behind_open_stream_reports_a_revoked_token() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let mut socket = Socket::open(&client, &token).await;
    client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
    for stream_id in 10..13 {
        socket.send_request(json!({"type": "open_stream", "stream_id": stream_id})).await;
        let error = socket.execute_sql(stream_id, "SELECT 1").await.unwrap_err();
        assert_eq!(error["code"], "UNAUTHORIZED", "stream {stream_id}");
    }
}

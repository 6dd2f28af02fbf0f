//! Errors on a WebSocket stream after which a client could lose or repeat a write.

use flotilla_testkit::{ADMIN_TOKEN, Client, wait_until};
use serde_json::json;

use crate::socket::{Socket, build_execute};
use crate::{configure_cluster, configure_database, count_items, create_token, start_cluster};

const ENDLESS_QUERY: &str = "SELECT max(value) FROM generate_series(1, 1e18)";

async fn cancel_endless_query(client: &Client) {
    let cancel_query = || async {
        let activity = client.get_json("/v1/top").await?;
        let statement = &activity["databases"][0]["running"][0];
        anyhow::ensure!(statement["sql"].as_str().is_some_and(|sql| sql.starts_with("SELECT max")));
        client.post_json("/v1/namespaces/app/cancel", &json!({})).await?.require_success()
    };
    wait_until("the query runs", cancel_query).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_stops_the_requests_behind_it_on_its_stream() {
    let config = configure_cluster(1).with_node_flag("--statement-timeout", "50s");
    let (_cluster, client) = start_cluster(config).await;
    client.execute_sql("app", &["INSERT INTO items VALUES (1)"]).await.unwrap();
    for (statements, expected_codes) in [
        (&[ENDLESS_QUERY][..], &["STATEMENT_CANCELLED", "STREAM_EXPIRED"][..]),
        (
            &["BEGIN", ENDLESS_QUERY, "DELETE FROM items", "ROLLBACK"],
            &["ok", "STATEMENT_CANCELLED", "STATEMENT_CANCELLED", "ok", "STREAM_EXPIRED"],
        ),
    ] {
        let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
        let mut request_ids = Vec::new();
        for sql in [statements, &["DELETE FROM items"]].concat() {
            request_ids.push(socket.send_request(build_execute(1, sql)).await);
        }
        cancel_endless_query(&client).await;
        let mut codes = Vec::new();
        for request_id in request_ids {
            let error = socket.receive_response(request_id).await.err();
            codes.push(error.map_or(json!("ok"), |error| error["code"].clone()));
        }
        assert_eq!(codes, expected_codes);
        assert_eq!(socket.execute_sql(2, "SELECT count(*) FROM items").await.unwrap(), "1");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the COMMIT is not read before the transaction times out")]
async fn commit_behind_the_limit_of_unanswered_requests_succeeds() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    socket.execute_sql(1, "BEGIN IMMEDIATE").await.unwrap();
    socket.send_request(build_execute(2, "INSERT INTO items VALUES (1)")).await;
    for _ in 0..4096 {
        socket.send_request(build_execute(2, "SELECT 1")).await;
    }
    if let Err(error) = socket.execute_sql(1, "COMMIT").await {
        assert_eq!(error["code"], "TRANSACTION_TIMEOUT");
        panic!("known issue: the COMMIT is not read before the transaction times out");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_transaction_keeps_the_backpressure_on_large_requests() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket = Socket::open(&client, ADMIN_TOKEN).await;
    socket.execute_sql(1, "BEGIN").await.unwrap();
    // 256 of them fit in a database's buffers, and all do not.
    let sql = format!("INSERT INTO items VALUES (1) -- {}", "a".repeat(400_000));
    // Delays them until its idle transaction times out.
    let mut lock_holder = Socket::open(&client, ADMIN_TOKEN).await;
    lock_holder.execute_sql(1, "BEGIN IMMEDIATE").await.unwrap();
    let mut request_ids = Vec::new();
    for _ in 0..360 {
        request_ids.push(socket.send_request(build_execute(2, &sql)).await);
    }
    for request_id in request_ids {
        socket.receive_response(request_id).await.unwrap();
    }
    assert_eq!(count_items(&client).await, 360);
}

#[tokio::test(flavor = "multi_thread")]
async fn rate_limited_begin_stops_the_requests_behind_it_on_its_stream() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut socket =
        Socket::open(&client, &create_token(&client, "app", json!({"access": "rw"})).await).await;
    socket.execute_sql(1, "BEGIN").await.unwrap();
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    let request = json!({"type": "sequence", "stream_id": 1, "sql": "COMMIT; BEGIN"});
    let mut error = None;
    for _ in 0..100 {
        error = socket.call(request.clone()).await.err();
        if error.is_some() {
            break;
        }
    }
    assert_eq!(error.unwrap()["code"], "RATE_LIMITED");
    configure_database(&client, json!({"max_requests_per_second": 0})).await;
    let result = socket.execute_sql(1, "INSERT INTO items VALUES (1)").await;
    assert_eq!(result.unwrap_err()["code"], "STREAM_EXPIRED");
    assert_eq!(count_items(&client).await, 0);
}

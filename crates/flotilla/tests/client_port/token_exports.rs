//! Exports with a database's token, whose dumps evaluate the tenant's expressions.

use anyhow::ensure;
use flotilla_testkit::{Client, Response, wait_until};
use serde_json::json;
use tokio::task::JoinHandle;

use crate::{check_error, configure_cluster, create_token, start_cluster};

/// A dump of it computes for hours before its first byte.
const SLOW_SCHEMA: [&str; 2] = [
    "INSERT INTO items SELECT value FROM generate_series(1, 500000)",
    "ALTER TABLE items ADD COLUMN slow AS (length(hex(zeroblob(10000000 + value % 2))))",
];

async fn wait_for_dump(client: &Client, is_expected: bool) {
    let check_heap = || async {
        let byte_count = client.get_metrics().await?.get_value("flotilla_transfer_memory_bytes");
        ensure!((byte_count > 0.0) == is_expected, "{byte_count} bytes");
        Ok(())
    };
    wait_until(&format!("a dump runs: {is_expected}"), check_heap).await.unwrap();
}

async fn start_slow_dump(client: &Client) -> JoinHandle<Response> {
    let tenant =
        client.with_token(Some(&create_token(client, "app", json!({"access": "ro"})).await));
    let dump = async move { tenant.send_request("GET", "/db/app/dump", &[], "").await.unwrap() };
    let dump = tokio::spawn(dump);
    wait_for_dump(client, true).await;
    dump
}

#[tokio::test(flavor = "multi_thread")]
async fn dump_ends_with_a_cancellation_a_revocation_a_block_and_a_deletion() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    client.execute_sql("app", &SLOW_SCHEMA).await.unwrap();
    cluster.wait_until_settled().await.unwrap();
    let client = cluster.get_client(1 - cluster.find_owner("app", 0).await.unwrap().index);
    for (method, route, body, status, code) in [
        ("POST", "/cancel", "", 503, "TRANSFER_CANCELLED"),
        ("POST", "/tokens/revoke", "", 401, "UNAUTHORIZED"),
        ("POST", "/config", r#"{"block_reads": true}"#, 403, "BLOCKED"),
        ("DELETE", "", "", 404, "DATABASE_NOT_FOUND"),
    ] {
        crate::configure_database(&client, json!({"block_reads": false})).await;
        let (dump, path) = (start_slow_dump(&client).await, format!("/v1/namespaces/app{route}"));
        client.send_request(method, &path, &[], body).await.unwrap().require_success().unwrap();
        check_error(&dump.await.unwrap(), status, code);
        wait_for_dump(&client, false).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dumps_of_one_database_leave_a_slot_to_others() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    client.execute_sql("app", &SLOW_SCHEMA).await.unwrap();
    let dumps = [start_slow_dump(&client).await, start_slow_dump(&client).await];
    client.create_database("other").await.unwrap();
    let tenant =
        client.with_token(Some(&create_token(&client, "other", json!({"access": "ro"})).await));
    tenant.send_request("GET", "/db/other/dump", &[], "").await.unwrap().require_success().unwrap();
    assert!(!dumps.iter().any(JoinHandle::is_finished));
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_ends_a_queued_dump() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    client.execute_sql("app", &SLOW_SCHEMA).await.unwrap();
    let dumps = [start_slow_dump(&client).await, start_slow_dump(&client).await];
    // No metric shows the arrival of the second.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    client.post_json("/v1/namespaces/app/cancel", &json!({})).await.unwrap();
    for dump in dumps {
        check_error(&dump.await.unwrap(), 503, "TRANSFER_CANCELLED");
    }
}

//! Repetitions of a request with an `Idempotency-Key`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::ensure;
use flotilla_testkit::{CacheState, Client, build_execute_request, build_pipeline, wait_until};
use flotilla_teststore::{Fault, FaultEffect};
use serde_json::{Value, json};

use crate::{
    build_stream_request, check_error, configure_cluster, configure_database, continue_stream,
    count_items, create_token, get_baton_after_success, send_keyed_request, start_cluster,
};

const INSERT: &str = "INSERT INTO items VALUES (1)";
/// Long enough for a request to reach the point at which it waits.
const ARRIVAL_TIME: Duration = Duration::from_millis(300);

/// Sends a request that cannot complete, and closes its connection.
async fn abandon_request(client: &Client, key: &str, body: &str) {
    send_keyed_request(&client.with_timeout(ARRIVAL_TIME), key, body).await.unwrap_err();
    tokio::time::sleep(ARRIVAL_TIME).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_with_a_baton_gets_the_response_that_its_client_has_missed() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut baton = continue_stream(&client, &Value::Null, "SELECT 1").await;
    let query = "SELECT count(*) FROM items";
    for (index, sql) in [query, "BEGIN IMMEDIATE", INSERT, query, "COMMIT"].iter().enumerate() {
        let (key, body) = (index.to_string(), build_stream_request(&baton, sql).to_string());
        let fault = cluster.get_store().add_fault(Fault::new(FaultEffect::Hold)).await.unwrap();
        abandon_request(&client, &key, &body).await;
        cluster.get_store().remove_fault(fault).await.unwrap();
        let response = send_keyed_request(&client, &key, &body).await.unwrap();
        baton = get_baton_after_success(&response);
        assert_eq!(send_keyed_request(&client, &key, &body).await.unwrap().body, response.body);
    }
    assert_eq!(count_items(&client).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_survives_a_disconnection_while_its_write_waits_for_the_lock() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let baton = continue_stream(&client, &Value::Null, "BEGIN").await;
    let lock_baton = continue_stream(&client, &Value::Null, "BEGIN IMMEDIATE").await;
    let body = build_stream_request(&baton, INSERT).to_string();
    abandon_request(&client, "key", &body).await;
    continue_stream(&client, &lock_baton, "ROLLBACK").await;
    let baton = get_baton_after_success(&send_keyed_request(&client, "key", &body).await.unwrap());
    continue_stream(&client, &baton, "COMMIT").await;
    assert_eq!(count_items(&client).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn token_that_is_revoked_while_it_waits_for_a_key_gets_no_response() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let token = create_token(&client, "app", json!({"access": "rw"})).await;
    let tenant = client.with_token(Some(&token));
    let lock_baton = continue_stream(&client, &Value::Null, "BEGIN IMMEDIATE").await;
    let body = build_pipeline(&[INSERT, "SELECT * FROM items"]).to_string();
    let (first_response, second_response, _) = tokio::join!(
        send_keyed_request(&client, "key", &body),
        async {
            tokio::time::sleep(ARRIVAL_TIME).await;
            send_keyed_request(&tenant, "key", &body).await
        },
        async {
            tokio::time::sleep(2 * ARRIVAL_TIME).await;
            client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await.unwrap();
            continue_stream(&client, &lock_baton, "ROLLBACK").await
        }
    );
    get_baton_after_success(&first_response.unwrap());
    check_error(&second_response.unwrap(), 401, "UNAUTHORIZED");
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_response_is_withheld_while_reads_are_blocked() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let body = build_pipeline(&[INSERT, "SELECT * FROM items"]).to_string();
    let first_response = send_keyed_request(&client, "key", &body).await.unwrap();
    configure_database(&client, json!({"block_reads": true})).await;
    check_error(&send_keyed_request(&client, "key", &body).await.unwrap(), 403, "BLOCKED");
    configure_database(&client, json!({"block_reads": false, "block_writes": true})).await;
    assert_eq!(send_keyed_request(&client, "key", &body).await.unwrap().body, first_response.body);
}

#[tokio::test(flavor = "multi_thread")]
async fn read_only_token_stores_no_response() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    let reader = client.with_token(Some(&token));
    // A text that an earlier request has stored may be a write.
    let unknown_text = json!({"type": "execute", "stmt": {"sql_id": 1}});
    let body = json!({"requests": [build_execute_request("SELECT random()"), unknown_text]});
    let read_value = async || {
        let response = send_keyed_request(&reader, "key", &body.to_string()).await.unwrap();
        response.parse_json().unwrap()["results"][0]["response"]["result"]["rows"].clone()
    };
    assert_ne!(read_value().await, read_value().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_gets_its_response_while_the_owner_lacks_the_version_of_a_peer() {
    let (cluster, _) = start_cluster(configure_cluster(2).with_peer_proxies()).await;
    cluster.wait_until_settled().await.unwrap();
    let owner = cluster.find_owner("app", 0).await.unwrap();
    // The open transaction keeps the shard on its owner.
    let baton = continue_stream(&owner.client, &Value::Null, "BEGIN").await;
    let body = build_stream_request(&baton, "SELECT count(*) FROM items").to_string();
    let response = send_keyed_request(&owner.client, "key", &body).await.unwrap();
    get_baton_after_success(&response);
    cluster.get_network().partition_node(2, [owner.index]);
    cluster.add_node().await.unwrap();
    let check_members = || async {
        ensure!(owner.client.get_status().await?["members"].as_array().unwrap().len() == 3);
        Ok(())
    };
    wait_until("the owner knows the new member", check_members).await.unwrap();
    let repetition = send_keyed_request(&owner.client, "key", &body).await.unwrap();
    assert_eq!(repetition.get_text(), response.get_text());
}

#[tokio::test(flavor = "multi_thread")]
async fn late_duplicate_at_a_new_owner_leaves_the_next_baton_valid() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let baton = continue_stream(&client, &Value::Null, "SELECT 1").await;
    let body = build_stream_request(&baton, "SELECT 2").to_string();
    let baton = get_baton_after_success(&send_keyed_request(&client, "key", &body).await.unwrap());
    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Deleted).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    let client = cluster.get_client(0);
    get_baton_after_success(&send_keyed_request(&client, "key", &body).await.unwrap());
    let response =
        client.send_pipeline("app", &build_stream_request(&baton, "SELECT 3")).await.unwrap();
    get_baton_after_success(&response);
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_continues_the_transaction_that_its_first_attempt_has_begun() {
    let config = configure_cluster(1).with_node_flag("--statement-timeout", "10m");
    let (_cluster, client) = start_cluster(config).await;
    let get_time = "SELECT unixepoch('subsec')";
    let slow_insert = "INSERT INTO items SELECT count(*) FROM generate_series(1, 50000000)";
    let requests = ["BEGIN IMMEDIATE", get_time, slow_insert].map(build_execute_request);
    let body = json!({ "requests": requests }).to_string();
    drop(send_keyed_request(&client.with_timeout(ARRIVAL_TIME), "key", &body).await);
    // A second attempt would start when the first has held the lock for 5 s.
    let second_attempt_time = UNIX_EPOCH.elapsed().unwrap().as_secs_f64() + 4.0;
    let response = send_keyed_request(&client, "key", &body).await.unwrap();
    let rows = &response.parse_json().unwrap()["results"][1]["response"]["result"]["rows"];
    assert!(rows[0][0]["value"].as_f64().unwrap() < second_attempt_time);
    continue_stream(&client, &get_baton_after_success(&response), "COMMIT").await;
    assert_eq!(count_items(&client).await, 1);
}

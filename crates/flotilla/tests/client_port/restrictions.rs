//! An operator blocks, protects and limits a database.

use flotilla_testkit::{CacheState, Client, build_execute_request, build_pipeline};
use serde_json::{Value, json};

use crate::{
    check_error, configure_cluster, configure_database, continue_stream, count_items, create_token,
    send_statement, start_cluster,
};

const INSERT: &str = "INSERT INTO items VALUES (1)";

#[tokio::test(flavor = "multi_thread")]
async fn restrictions_apply_on_every_node_and_survive_a_crash() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    let token = create_token(&client, "app", json!({"access": "rw"})).await;
    configure_database(&client, json!({"block_writes": true})).await;
    configure_database(&client, json!({"delete_protection": true})).await;
    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Deleted).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    let client = cluster.get_client(0);
    for node in cluster.get_nodes() {
        let response = send_statement(&node.client, &Value::Null, INSERT).await;
        assert!(check_error(&response, 403, "BLOCKED").contains("block_writes"));
        assert_eq!(count_items(&node.client).await, 0);
        let response = node.client.send_request("DELETE", "/v1/namespaces/app", &[], "").await;
        assert!(check_error(&response.unwrap(), 403, "BLOCKED").contains("delete_protection"));
    }

    configure_database(&client, json!({"block_reads": true, "block_writes": false})).await;
    let tenant = client.with_token(Some(&token));
    for sql in ["SELECT 1", INSERT] {
        let response = send_statement(&tenant, &Value::Null, sql).await;
        assert!(check_error(&response, 403, "BLOCKED").contains("block_reads"));
    }
    let path = "/v1/namespaces/app/export";
    check_error(&tenant.send_request("GET", path, &[], "").await.unwrap(), 403, "BLOCKED");
    assert_eq!(client.send_request("GET", path, &[], "").await.unwrap().status, 200);

    configure_database(&client, json!({"block_reads": false, "delete_protection": false})).await;
    tenant.execute_sql("app", &[INSERT]).await.unwrap();
    assert_eq!(count_items(&tenant).await, 1);
    client.delete_database("app").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn block_stops_an_open_transaction_and_the_writers_queued_behind_it() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for setting in ["block_writes", "block_reads"] {
        let baton = continue_stream(&client, &Value::Null, "BEGIN IMMEDIATE").await;
        let baton = continue_stream(&client, &baton, INSERT).await;
        let write =
            async { client.send_pipeline("app", &build_pipeline(&[INSERT])).await.unwrap() };
        let block = async {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            configure_database(&client, json!({setting: true})).await;
            send_statement(&client, &baton, "COMMIT").await
        };
        for response in <[_; 2]>::from(tokio::join!(write, block)) {
            assert!(check_error(&response, 403, "BLOCKED").contains(setting));
        }
        configure_database(&client, json!({setting: false})).await;
        assert_eq!(count_items(&client).await, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rate_limit_refuses_new_requests_and_lets_a_transaction_finish() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    let mut baton = continue_stream(&client, &Value::Null, "BEGIN").await;
    for sql in [INSERT, INSERT, INSERT, "COMMIT"] {
        baton = continue_stream(&client, &baton, sql).await;
    }
    let writes = (0..50).map(|_| send_statement(&client, &Value::Null, INSERT));
    let mut refusals = futures::future::join_all(writes).await;
    refusals.retain(|response| response.status != 200);
    assert!(check_error(&refusals[0], 429, "RATE_LIMITED").contains("= 1"));
    configure_database(&client, json!({"max_requests_per_second": 0})).await;
    assert_eq!(count_items(&client).await, 3 + 50 - refusals.len() as i64);
}

#[tokio::test(flavor = "multi_thread")]
async fn rate_limit_counts_the_transactions_that_follow_an_exempt_one() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for (begin, end) in [("BEGIN", "COMMIT"), ("SAVEPOINT a", "RELEASE a")] {
        configure_database(&client, json!({"max_requests_per_second": 0})).await;
        let mut baton = continue_stream(&client, &Value::Null, begin).await;
        configure_database(&client, json!({"max_requests_per_second": 1})).await;
        let (initial_count, mut commit_count) = (count_items(&client).await, 0);
        let results = loop {
            let requests = [INSERT, end, begin, "DELETE FROM items WHERE 0"];
            let body = json!({"baton": baton, "requests": requests.map(build_execute_request)});
            let body = client.send_pipeline("app", &body).await.unwrap().parse_json().unwrap();
            commit_count += 1;
            assert!(commit_count < 50, "no transaction was refused");
            if body["results"][2]["type"] != "ok" {
                break body["results"].clone();
            }
            baton = body["baton"].clone();
        };
        for index in [2, 3] {
            assert_eq!(results[index]["error"]["code"], "RATE_LIMITED", "{results}");
        }
        configure_database(&client, json!({"max_requests_per_second": 0})).await;
        assert_eq!(count_items(&client).await, initial_count + commit_count);
        // The next round needs a full bucket.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rate_limit_counts_the_exports_of_a_database_token() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let token = create_token(&client, "app", json!({"access": "ro"})).await;
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    let find_refusal = async |client: &Client| {
        for _ in 0..20 {
            let response = client.send_request("GET", "/v1/namespaces/app/export", &[], "").await;
            if let Some(refusal) = Some(response.unwrap()).filter(|reply| reply.status != 200) {
                return Some(refusal);
            }
        }
        None
    };
    let refusal = find_refusal(&client.with_token(Some(&token))).await;
    check_error(&refusal.expect("no export was refused"), 429, "RATE_LIMITED");
    assert!(find_refusal(&client).await.is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn rate_limit_spares_the_autocommit_probe_after_a_commit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let baton = continue_stream(&client, &Value::Null, "BEGIN").await;
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    continue_stream(&client, &Value::Null, "SELECT 2").await;
    let requests = ["COMMIT", "SELECT 1"].map(build_execute_request);
    let response =
        client.send_pipeline("app", &json!({"baton": baton, "requests": requests})).await;
    let results = &response.unwrap().parse_json().unwrap()["results"];
    assert_eq!(results[1]["type"], "ok", "{results}");
}

#[tokio::test(flavor = "multi_thread")]
async fn rate_limit_admits_the_close_of_a_stream() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut batons = Vec::new();
    for _ in 0..5 {
        batons.push(continue_stream(&client, &Value::Null, "CREATE TEMP TABLE staged (id)").await);
    }
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    for baton in batons {
        let body = json!({"baton": baton, "requests": [{"type": "close"}]});
        assert_eq!(client.send_pipeline("app", &body).await.unwrap().status, 200);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rate_limit_admits_the_rollback_after_a_lost_commit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let token = create_token(&client, "app", json!({"access": "rw"})).await;
    let tenant = client.with_token(Some(&token));
    let baton = continue_stream(&tenant, &Value::Null, "BEGIN").await;
    continue_stream(&tenant, &baton, "COMMIT").await;
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    for _ in 0..5 {
        continue_stream(&tenant, &baton, "ROLLBACK").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the stream loses its temporary table")]
async fn blocked_write_keeps_the_temporary_tables_of_its_stream() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let baton = continue_stream(&client, &Value::Null, "CREATE TEMP TABLE staged (id)").await;
    configure_database(&client, json!({"block_writes": true})).await;
    check_error(&send_statement(&client, &baton, INSERT).await, 403, "BLOCKED");
    let body = send_statement(&client, &baton, "SELECT * FROM staged").await.parse_json().unwrap();
    let result_type = &body["results"][0]["type"];
    assert_eq!(result_type, "ok", "known issue: the stream loses its temporary table");
}

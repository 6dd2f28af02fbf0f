//! Replays of HTTP stacks that resend a POST without telling their application.

use flotilla_testkit::{CacheState, Client, Response, build_pipeline};
use futures::future::join_all;
use serde_json::json;

use crate::{
    check_error, configure_cluster, configure_database, count_items, create_token, start_cluster,
};

const INSERT: &str = "INSERT INTO items VALUES (1)";
const GO_VERSION: (&str, &str) = ("x-libsql-client-version", "libsql-remote-go-unknown");
const DENO_AGENT: (&str, &str) = ("user-agent", "Deno/2.8.0");

async fn post_sql(client: &Client, query: &str, headers: &[(&str, &str)], sql: &str) -> Response {
    let (path, body) = (format!("/db/app/v2/pipeline{query}"), build_pipeline(&[sql]));
    client.send_request("POST", &path, headers, body.to_string()).await.unwrap()
}

/// Returns the query to which `INSERT` is redirected.
async fn fetch_redirect(client: &Client, headers: &[(&str, &str)]) -> String {
    let response = post_sql(client, "", headers, INSERT).await;
    assert_eq!(response.status, 307, "{headers:?}");
    response.headers["location"].to_str().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn write_that_its_stack_resends_runs_once() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for headers in [
        &[GO_VERSION, ("user-agent", "Go-http-client/2.0")][..],
        &[GO_VERSION, ("user-agent", "shop/1.0")],
        &[("user-agent", "Go-http-client/2.0")],
        &[DENO_AGENT],
        &[("user-agent", "Bun/1.2.23")],
    ] {
        let initial_count = count_items(&client).await;
        assert_eq!(post_sql(&client, "", headers, "SELECT 1").await.status, 200);
        let query = fetch_redirect(&client, headers).await;
        for _ in 0..2 {
            post_sql(&client, &query, headers, INSERT).await.require_success().unwrap();
        }
        assert_eq!(count_items(&client).await, initial_count + 1, "{headers:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn write_of_a_stack_that_never_resends_takes_one_round_trip() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for headers in
        [&[GO_VERSION, ("user-agent", "Go-http-client/1.1")][..], &[("user-agent", "node")]]
    {
        assert_eq!(post_sql(&client, "", headers, INSERT).await.status, 200, "{headers:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_of_a_resent_write_does_not_deny_its_commit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let token = create_token(&client, "app", json!({"access": "rw"})).await;
    let (tenant, headers) = (client.with_token(Some(&token)), [DENO_AGENT]);
    let query = fetch_redirect(&tenant, &headers).await;
    post_sql(&tenant, &query, &headers, INSERT).await.require_success().unwrap();

    configure_database(&client, json!({"block_reads": true})).await;
    check_error(&post_sql(&tenant, &query, &headers, INSERT).await, 504, "OUTCOME_UNKNOWN");
    let unused_query = fetch_redirect(&tenant, &headers).await;
    check_error(&post_sql(&tenant, &unused_query, &headers, INSERT).await, 403, "BLOCKED");
    configure_database(&client, json!({"block_reads": false})).await;

    let revocation = client.post_json("/v1/namespaces/app/tokens/revoke", &json!({})).await;
    revocation.unwrap().require_success().unwrap();
    // The owner refuses the first of these, and the entry node the second.
    for _ in 0..2 {
        check_error(&post_sql(&tenant, &query, &headers, INSERT).await, 504, "OUTCOME_UNKNOWN");
    }
    check_error(&post_sql(&tenant, "", &headers, INSERT).await, 401, "UNAUTHORIZED");
    assert_eq!(count_items(&client).await, 1);
}

/// The client shows only the status of an HTTP error, and drops its baton.
#[tokio::test(flavor = "multi_thread")]
async fn redirected_serverless_client_keeps_its_session_after_a_refusal() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let send_sequence = async |path: &str, baton: &serde_json::Value, sql: &str| {
        let requests =
            format!(r#"[{{"type":"sequence","sql":"{sql}"}},{{"type":"get_autocommit"}}]"#);
        let body = format!(r#"{{"baton":{baton},"requests":{requests}}}"#);
        client.send_request("POST", path, &[DENO_AGENT], body).await.unwrap()
    };
    let path = "/db/app/v3/pipeline";
    let response = send_sequence(path, &json!(null), "PRAGMA foreign_keys = OFF").await;
    let baton = response.parse_json().unwrap()["baton"].take();
    configure_database(&client, json!({"block_writes": true})).await;
    let redirect = send_sequence(path, &baton, INSERT).await;
    let path = format!("{path}{}", redirect.headers["location"].to_str().unwrap());
    let response = send_sequence(&path, &baton, INSERT).await.require_success().unwrap();
    let body = response.parse_json().unwrap();
    assert!(
        body["baton"].is_string() && body["results"][0]["error"]["code"] == "BLOCKED",
        "{body}"
    );
}

/// The serverless client appends a probe to each statement. A redirected cursor would not stream.
#[tokio::test(flavor = "multi_thread")]
async fn query_with_a_probe_inside_a_transaction_is_not_redirected() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let begin = json!({"requests": [{"type": "execute", "stmt": {"sql": "BEGIN"}}]});
    let response = client.post_json("/db/app/v3/pipeline", &begin).await.unwrap();
    let steps = ["SELECT * FROM items", "SELECT 1"].map(|sql| json!({"stmt": {"sql": sql}}));
    let body = json!({"baton": response.parse_json().unwrap()["baton"], "batch": {"steps": steps}});
    let response =
        client.send_request("POST", "/db/app/v3/cursor", &[DENO_AGENT], body.to_string());
    assert_eq!(response.await.unwrap().status, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_of_a_resent_write_is_final() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut refused_queries = Vec::new();
    for setting in ["block_writes", "block_reads"] {
        let query = fetch_redirect(&client, &[DENO_AGENT]).await;
        configure_database(&client, json!({setting: true})).await;
        check_error(&post_sql(&client, &query, &[DENO_AGENT], INSERT).await, 403, "BLOCKED");
        configure_database(&client, json!({setting: false})).await;
        refused_queries.push(query);
    }
    configure_database(&client, json!({"max_requests_per_second": 1})).await;
    let queries = join_all([(); 16].map(|()| fetch_redirect(&client, &[DENO_AGENT]))).await;
    let responses =
        join_all(queries.iter().map(|query| post_sql(&client, query, &[DENO_AGENT], INSERT))).await;
    configure_database(&client, json!({"max_requests_per_second": 0})).await;
    let mut commit_count = 0;
    for (query, response) in queries.into_iter().zip(responses) {
        if response.status == 200 {
            commit_count += 1;
        } else {
            check_error(&response, 429, "RATE_LIMITED");
            refused_queries.push(query);
        }
    }
    assert!(commit_count < 16);

    // The delayed attempts reach the same owner, and then the next one.
    let node = cluster.get_node(0);
    for is_restarted in [false, true] {
        if is_restarted {
            node.kill();
            node.start(CacheState::Deleted).await.unwrap();
            node.wait_until_healthy().await.unwrap();
        }
        for query in &refused_queries {
            check_error(
                &post_sql(&client, query, &[DENO_AGENT], INSERT).await,
                504,
                "OUTCOME_UNKNOWN",
            );
        }
        assert_eq!(count_items(&client).await, commit_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resent_write_to_a_deleted_database_does_not_deny_its_commit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let query = fetch_redirect(&client, &[DENO_AGENT]).await;
    post_sql(&client, &query, &[DENO_AGENT], INSERT).await.require_success().unwrap();
    client.delete_database("app").await.unwrap();
    let status = post_sql(&client, &query, &[DENO_AGENT], INSERT).await.status;
    let response = client.post_json("/v1/namespaces/app/undelete", &json!({})).await;
    response.unwrap().require_success().unwrap();
    assert_eq!(count_items(&client).await, 1);
    assert_eq!(status, 504);
    // The undeleted database has the commit, but not its receipt.
    check_error(&post_sql(&client, &query, &[DENO_AGENT], INSERT).await, 504, "OUTCOME_UNKNOWN");
    assert_eq!(count_items(&client).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn resent_write_reaches_no_later_database_and_names_a_missing_one() {
    let (_cluster, client) = start_cluster(configure_cluster(2)).await;
    let query = fetch_redirect(&client, &[DENO_AGENT]).await;
    client.delete_database("app").await.unwrap();
    check_error(&post_sql(&client, "", &[DENO_AGENT], INSERT).await, 404, "DATABASE_NOT_FOUND");
    client.create_database("app").await.unwrap();
    client.execute_sql("app", &["CREATE TABLE items (value)"]).await.unwrap();
    check_error(&post_sql(&client, &query, &[DENO_AGENT], INSERT).await, 504, "OUTCOME_UNKNOWN");
    assert_eq!(count_items(&client).await, 0);
}

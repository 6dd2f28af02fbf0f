//! Tests of the client port and of the `node` and `dev` commands, with real processes.

mod aborts;
mod admin;
mod authorization;
mod dev;
mod drains;
mod go_client;
mod go_pool;
mod hash_collisions;
mod health;
mod http;
mod keyed_requests;
mod lifecycle;
mod monitoring;
mod options;
mod overload;
mod oversized_requests;
mod replaced_owner;
mod replicas;
mod request_buffers;
mod request_endings;
mod resent_writes;
mod restrictions;
mod revoked_tokens;
mod rotation;
mod socket;
mod sql_routes;
mod startup;
mod streaming;
mod token_exports;
mod transactions;
mod uncounted_memory;
mod unsafe_clients;
mod usage;
mod websocket;
mod websocket_buffers;
mod websocket_errors;

use flotilla_testkit::{Client, Cluster, ClusterConfig, Response, build_execute_request};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_flotilla");

fn configure_cluster(node_count: usize) -> ClusterConfig {
    ClusterConfig::new_small(BINARY, node_count)
}

/// Starts a cluster whose database `app` has the empty table `items`.
async fn start_cluster(config: ClusterConfig) -> (Cluster, Client) {
    let cluster = Cluster::start(config).await.unwrap();
    let client = cluster.get_client(0);
    client.create_database("app").await.unwrap();
    client.execute_sql("app", &["CREATE TABLE items (value)"]).await.unwrap();
    (cluster, client)
}

async fn count_items(client: &Client) -> i64 {
    client.query_integer("app", "SELECT count(*) FROM items").await.unwrap()
}

async fn create_token(client: &Client, database: &str, settings: Value) -> String {
    let response = client.post_json(&format!("/v1/namespaces/{database}/tokens"), &settings).await;
    let body = response.unwrap().require_success().unwrap().parse_json().unwrap();
    body["token"].as_str().unwrap().to_owned()
}

async fn configure_database(client: &Client, settings: Value) {
    let response = client.post_json("/v1/namespaces/app/config", &settings).await;
    response.unwrap().require_success().unwrap();
}

/// Returns a pipeline body that leaves the stream open.
fn build_stream_request(baton: &Value, sql: &str) -> Value {
    json!({"baton": baton, "requests": [build_execute_request(sql)]})
}

async fn send_statement(client: &Client, baton: &Value, sql: &str) -> Response {
    client.send_pipeline("app", &build_stream_request(baton, sql)).await.unwrap()
}

/// Returns the baton after the statement, which succeeds.
async fn continue_stream(client: &Client, baton: &Value, sql: &str) -> Value {
    get_baton_after_success(&send_statement(client, baton, sql).await)
}

#[track_caller]
fn get_baton_after_success(response: &Response) -> Value {
    let body = response.parse_json().unwrap();
    assert_eq!(body["results"][0]["type"], "ok", "{body}");
    body["baton"].clone()
}

async fn send_keyed_request(client: &Client, key: &str, body: &str) -> anyhow::Result<Response> {
    let headers = [("idempotency-key", key)];
    client.send_request("POST", "/db/app/v3/pipeline", &headers, body.to_owned()).await
}

/// Checks the form of an error that clients can read, and returns its message.
#[track_caller]
fn check_error(response: &Response, status: u16, code: &str) -> String {
    let body = response.parse_json().unwrap();
    assert_eq!((response.status, &body["code"]), (status, &json!(code)), "{body}");
    assert_eq!(response.headers["content-type"], "application/json");
    assert_eq!(body["error"], body["message"]);
    body["message"].as_str().unwrap().to_owned()
}

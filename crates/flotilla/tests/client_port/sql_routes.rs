//! The owner's URL, version 1 of Hrana over HTTP, CORS, and the protocols that are not served.

use flotilla_testkit::build_pipeline;
use serde_json::{Value, json};

use crate::{check_error, configure_cluster, count_items, start_cluster};

#[tokio::test(flavor = "multi_thread")]
async fn every_node_names_the_owner_and_reports_each_member() {
    let (cluster, client) = start_cluster(configure_cluster(3)).await;
    let owner = cluster.find_owner("app", 0).await.unwrap();
    let pipeline = build_pipeline(&["SELECT 1"]);
    for node in cluster.get_nodes() {
        let response = node.client.send_pipeline("app", &pipeline).await.unwrap();
        assert_eq!(response.headers["flotilla-owner"], owner.client.get_url());
        let response = node.client.with_token(None).send_pipeline("app", &pipeline).await.unwrap();
        assert!(!response.headers.contains_key("flotilla-owner"));
    }
    let status = client.get_status().await.unwrap();
    for node in cluster.get_nodes() {
        let mut members = status["members"].as_array().unwrap().iter();
        let member = members.find(|member| member["peer_address"] == node.peer_address).unwrap();
        let actual = json!([member["url"], member["version"], member["health"]]);
        assert_eq!(actual, json!([node.client.get_url(), env!("CARGO_PKG_VERSION"), "ready"]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn advertised_url_replaces_the_derived_one() {
    let config = configure_cluster(1).with_node_flag("--advertise-url", "https://node-1.example/");
    let (_cluster, client) = start_cluster(config).await;
    let response = client.send_pipeline("app", &build_pipeline(&["SELECT 1"])).await.unwrap();
    assert_eq!(response.headers["flotilla-owner"], "https://node-1.example");
}

#[tokio::test(flavor = "multi_thread")]
async fn version_1_runs_each_request_on_its_own_stream() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let send = async |route: &str, body: Value| {
        client.post_json(&format!("/db/app/v1/{route}"), &body).await.unwrap()
    };
    let build_step = |sql: &str| json!({"stmt": {"sql": sql}});
    let response =
        send("execute", build_step("INSERT INTO items VALUES (7) RETURNING value")).await;
    let rows = &response.parse_json().unwrap()["result"]["rows"];
    assert_eq!(rows, &json!([[{"type": "integer", "value": "7"}]]));

    let steps = ["BEGIN", "DELETE FROM items", "SELECT missing"].map(build_step);
    let body = send("batch", json!({"batch": {"steps": steps}})).await.parse_json().unwrap();
    assert_eq!(body["result"]["step_results"][1]["affected_row_count"], 1);
    assert!(body["result"]["step_errors"][2]["message"].as_str().unwrap().contains("missing"));
    // The stream has ended, so its transaction is rolled back and its write lock is free.
    send("execute", build_step("INSERT INTO items VALUES (8)")).await.require_success().unwrap();
    assert_eq!(count_items(&client).await, 2);

    check_error(
        &send("execute", build_step("SELECT 1; SELECT 2")).await,
        400,
        "SQL_MANY_STATEMENTS",
    );
    let message = check_error(&send("batch", build_step("SELECT 1")).await, 400, "BAD_REQUEST");
    assert!(message.contains("missing field `batch`"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_sql_routes_allow_other_origins() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let (anonymous, origin) = (client.with_token(None), [("origin", "https://app.example")]);
    let body = build_pipeline(&["SELECT 1"]).to_string();
    for route in ["v1/execute", "v1/batch", "v2/pipeline", "v3/pipeline", "v3/cursor", "v3"] {
        let path = format!("/db/app/{route}");
        let preflight = anonymous.send_request("OPTIONS", &path, &origin, "").await.unwrap();
        assert_eq!(preflight.status, 204);
        assert_eq!(preflight.headers["access-control-allow-headers"], "authorization, *");
        let method = if route == "v3" { "GET" } else { "POST" };
        let accepted = client.send_request(method, &path, &origin, body.clone()).await.unwrap();
        let refused = anonymous.send_request(method, &path, &origin, body.clone()).await.unwrap();
        for response in [preflight, accepted, refused] {
            assert_eq!(response.headers["access-control-allow-origin"], "*", "{route}");
        }
    }
    for method in ["OPTIONS", "GET"] {
        let response = client.send_request(method, "/v1/namespaces", &origin, "").await.unwrap();
        assert!(!response.headers.contains_key("access-control-allow-origin"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn grpc_replication_is_reported_as_unsupported() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let path = "/db/app/wal_log.ReplicationLog/Hello";
    let response = client.send_request("POST", path, &[], "").await.unwrap();
    assert_eq!(response.headers["grpc-status"], "12");
    assert!(response.headers["grpc-message"].to_str().unwrap().contains("not over gRPC"));
}
#[tokio::test(flavor = "multi_thread")]
async fn dump_route_returns_sql_that_sqlite_restores() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    client.execute_sql("app", &["INSERT INTO items VALUES (7)"]).await.unwrap();
    let response = client.send_request("GET", "/db/app/dump?preserve_row_ids=false", &[], "").await;
    let connection = rusqlite::Connection::open_in_memory().unwrap();
    connection.execute_batch(&response.unwrap().require_success().unwrap().get_text()).unwrap();
    assert_eq!(connection.query_row("SELECT value FROM items", [], |row| row.get(0)), Ok(7));
}

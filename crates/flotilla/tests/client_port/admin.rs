use flotilla_format::{DatabaseName, ShardId};
use flotilla_teststore::{Fault, FaultEffect};
use futures::future::try_join_all;
use serde_json::{Value, json};

use crate::{check_error, configure_cluster, start_cluster};

#[tokio::test(flavor = "multi_thread")]
async fn databases_are_created_configured_listed_and_deleted() {
    let config = configure_cluster(2).with_node_flag("--public-url", "http://127.0.0.1:1");
    let (cluster, client) = start_cluster(config).await;
    let settings = json!({"max_db_size": "2MiB"});
    let response = client.post_json("/v1/namespaces/a-1_b/create", &settings).await.unwrap();
    assert_eq!(response.parse_json().unwrap()["max_size_bytes"], 2 << 20);
    let response = client.post_json("/v1/namespaces/a-1_b/create", &json!({})).await.unwrap();
    check_error(&response, 400, "DATABASE_EXISTS");
    let settings = json!({"max_size_bytes": 3 << 20});
    client.post_json("/v1/namespaces/a-1_b/config", &settings).await.unwrap();

    let list = cluster.get_client(1).get_json("/v1/namespaces").await.unwrap();
    let [first, second] = &list["namespaces"].as_array().unwrap()[..] else { panic!("{list}") };
    assert!(first["name"] == "a-1_b" && first["max_size_bytes"] == 3 << 20, "{first}");
    assert!(second["name"] == "app" && second["commit_count"] == 1, "{second}");

    let document: Value =
        serde_saphyr::from_str(include_str!("../../../../docs/openapi.yaml")).unwrap();
    for (schema, value) in [("Namespace", first), ("Status", &client.get_status().await.unwrap())] {
        let properties = &document["components"]["schemas"][schema]["properties"];
        assert!(properties.as_object().unwrap().keys().eq(value.as_object().unwrap().keys()));
    }

    client.delete_database("a-1_b").await.unwrap();
    for method in ["GET", "DELETE"] {
        let response = client.send_request(method, "/v1/namespaces/a-1_b", &[], "").await.unwrap();
        check_error(&response, 404, "DATABASE_NOT_FOUND");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_list_each_database_once_even_if_one_member_has_most_of_them() {
    let (_cluster, client) = start_cluster(configure_cluster(4)).await;
    let shard_count = client.get_status().await.unwrap()["shard_count"].as_u64().unwrap() as u32;
    let is_in_first_shard =
        |name: &String| name.parse::<DatabaseName>().unwrap().get_shard(shard_count) == ShardId(0);
    let clustered_names =
        (0..).map(|index| format!("b{index}")).filter(is_in_first_shard).take(200);
    let mut expected: Vec<_> =
        clustered_names.chain((0..60).map(|index| format!("c{index}"))).collect();
    try_join_all(expected.iter().map(|name| client.create_database(name))).await.unwrap();
    expected.push("app".to_owned());
    expected.sort();

    for (limit, expects_short_page) in [(7, false), (100, true), (1000, false)] {
        let (mut names, mut after, mut has_short_page) = (Vec::new(), String::new(), false);
        loop {
            let page =
                client.get_json(&format!("/v1/namespaces?limit={limit}{after}")).await.unwrap();
            let databases = page["namespaces"].as_array().unwrap();
            assert!(databases.len() <= limit);
            names.extend(databases.iter().map(|database| database["name"].clone()));
            let Some(next) = page["next"].as_str() else { break };
            has_short_page |= databases.len() < limit;
            after = format!("&after={next}");
        }
        assert_eq!(names, expected, "limit {limit}");
        assert_eq!(has_short_page, expects_short_page, "limit {limit}");
    }
    for query in ["limit=0", "after=App", "offset=1"] {
        let path = format!("/v1/namespaces?{query}");
        check_error(&client.send_request("GET", &path, &[], "").await.unwrap(), 400, "BAD_REQUEST");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_requests_name_their_cause_and_change_nothing() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let list = client.get_json("/v1/namespaces").await.unwrap();
    let long_path = format!("{}/create", "a".repeat(64));
    for (path, body, code, cause) in [
        ("App/create", "{}", "NAME_INVALID", "\"App\""),
        ("a%2Fb/create", "{}", "NAME_INVALID", "\"a/b\""),
        (&long_path, "{}", "NAME_INVALID", "1 to 63"),
        ("new/create", "{", "BAD_REQUEST", "EOF"),
        ("new/create", r#"{"dump_url":"file:///dump.sql"}"#, "BAD_REQUEST", "dump_url"),
        ("app/config", r#"{"max_size_bytes":0}"#, "BAD_REQUEST", "size limit 0"),
        ("app/config", r#"{"max_size_bytes":-1}"#, "BAD_REQUEST", "-1"),
        ("app/tokens", "{}", "BAD_REQUEST", "access"),
        ("app/tokens", r#"{"access":"ro","expires":1}"#, "BAD_REQUEST", "expires"),
    ] {
        let path = format!("/v1/namespaces/{path}");
        let response = client.send_request("POST", &path, &[], body).await.unwrap();
        let message = check_error(&response, 400, code);
        assert!(message.contains(cause), "{path}: {message}");
    }
    assert_eq!(client.get_json("/v1/namespaces").await.unwrap(), list);
}

#[tokio::test(flavor = "multi_thread")]
async fn request_is_in_the_audit_log_before_it_takes_effect() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    cluster.get_store().add_fault(Fault::new(FaultEffect::Hold)).await.unwrap();
    let node = cluster.get_node(0);
    tokio::select! {
        result = client.delete_database("app") => panic!("the request ended first: {result:?}"),
        log = node.wait_for_log("DELETE /v1/namespaces/app") => log.unwrap(),
    };
}

#[tokio::test(flavor = "multi_thread")]
async fn audit_log_names_the_database_of_a_dump_and_marks_a_restore() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let dump = client.send_request("GET", "/dump", &[("x-namespace", "app")], "").await.unwrap();
    let path = "/v1/namespaces/app/import?replace=true";
    client.send_request("POST", path, &[], dump.get_text()).await.unwrap();
    for text in ["status=200 database=\"app\"", "token_name=\"primary\" replace=true"] {
        cluster.get_node(0).wait_for_log(text).await.unwrap();
    }
}

//! An admin route honours each body field and query parameter, or refuses the request.

use serde_json::{Value, json};

use crate::{check_error, configure_cluster, start_cluster};

#[tokio::test(flavor = "multi_thread")]
async fn every_admin_route_refuses_what_it_would_ignore() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let list = client.get_json("/v1/namespaces").await.unwrap();
    let document: Value =
        serde_saphyr::from_str(include_str!("../../../../docs/openapi.yaml")).unwrap();
    let mut route_count = 0;
    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = template.replace("{name}", "app").replace("{target}", "copy");
        let operations = operations.as_object().unwrap().iter();
        for (method, operation) in operations.filter(|(_, value)| value["tags"][0] == "Admin") {
            route_count += 1;
            let mut cases = vec![("?surplus=1", "", "surplus")];
            if operation["operationId"] != "importDatabase" {
                cases.extend([
                    ("", r#"{"surplus":1}"#, "surplus"),
                    ("", "not json", "the request body is invalid"),
                    ("", "{} {}", "trailing characters"),
                    ("", "[]", "expected a JSON object"),
                ]);
            }
            for (query, body, cause) in cases {
                let (method, path) = (method.to_uppercase(), format!("{path}{query}"));
                println!("{method} {path} {body}");
                let response = client.send_request(&method, &path, &[], body).await.unwrap();
                let message = check_error(&response, 400, "BAD_REQUEST");
                assert!(message.contains(cause), "{message}");
            }
        }
    }
    assert!(route_count >= 12, "route_count is {route_count}");
    assert_eq!(client.get_json("/v1/namespaces").await.unwrap(), list);
    client.check_health().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn options_of_sqld_are_accepted_only_if_they_are_off() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let send = async |method: &str, path: &str, body: Value| {
        let path = format!("/v1/namespaces/{path}");
        client.send_request(method, &path, &[], body.to_string()).await.unwrap()
    };
    for (method, path, field, value) in [
        ("DELETE", "app", "keep_backup", json!(true)),
        ("POST", "app/config", "allow_attach", json!(true)),
        ("POST", "new/create", "shared_schema", json!(true)),
        ("POST", "new/create", "txn_timeout_s", json!(0)),
    ] {
        let response = send(method, path, json!({field: value})).await;
        let message = check_error(&response, 400, "BAD_REQUEST");
        assert!(message.contains(&format!("{field}: this option is not supported")), "{message}");
    }
    let config = json!({"block_reads": false, "block_writes": false, "max_db_size": "2MiB"});
    for (path, body, expected_size) in [
        ("new/create", json!({"dump_url": null, "shared_schema": false}), 10_u64 << 30),
        ("app/config", config, 2 << 20),
        ("app/fork/a", Value::Null, 2 << 20),
        ("app/fork/b", json!({"timestamp": null}), 2 << 20),
        ("app/fork/c", json!({"max_size_bytes": "1MiB"}), 1 << 20),
    ] {
        let database = send("POST", path, body).await.parse_json().unwrap();
        assert_eq!(database["max_size_bytes"], expected_size, "{path}: {database}");
    }
    send("DELETE", "app", json!({"keep_backup": false})).await.require_success().unwrap();

    client.execute_sql("a", &["INSERT INTO items VALUES (zeroblob(100000))"]).await.unwrap();
    let response = send("POST", "a/fork/d", json!({"max_size_bytes": "64KiB"})).await;
    check_error(&response, 413, "TRANSFER_TOO_LARGE");
}

#[tokio::test(flavor = "multi_thread")]
async fn import_accepts_a_size_limit_with_or_without_a_unit() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for (name, limit, expected_bytes) in [("a", "2GiB", 2_u64 << 30), ("b", "1000001", 1_000_001)] {
        let path = format!("/v1/namespaces/{name}/import?max_size_bytes={limit}");
        let response = client.send_request("POST", &path, &[], "CREATE TABLE t (a);").await;
        let database = response.unwrap().require_success().unwrap().parse_json().unwrap();
        assert_eq!(database["max_size_bytes"], expected_bytes);
    }
}

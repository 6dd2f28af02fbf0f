use flotilla_testkit::{Cluster, ClusterConfig, build_execute_request, build_pipeline, wait_until};
use serde_json::{Value, json};

use crate::harness::{BINARY, Harness};

const ENDLESS_QUERY: &str = "SELECT max(value), 'private' FROM generate_series(1, 1e18)";

#[tokio::test(flavor = "multi_thread")]
async fn top_names_a_running_statement_and_cancel_stops_the_rest_of_its_request() {
    let config = ClusterConfig::new_small(BINARY, 2).with_node_flag("--statement-timeout", "50s");
    let harness = Harness::new(Cluster::start(config).await.unwrap());
    let client = harness.cluster.get_client(0);
    for name in ["heavy", "idle"] {
        client.create_database(name).await.unwrap();
    }
    client.execute_sql("heavy", &["CREATE TABLE live AS SELECT 1"]).await.unwrap();
    let pipeline = build_pipeline(&[ENDLESS_QUERY, "DELETE FROM live"]);
    let operate = async {
        let check_start = || async {
            anyhow::ensure!(client.get_json("/v1/top").await?["databases"][0]["name"] == "heavy");
            Ok(())
        };
        wait_until("the statement runs", check_start).await.unwrap();
        let mut statement_id = 0;
        for node in harness.cluster.get_nodes() {
            let command = format!("top --url {}", node.client.get_url());
            let table = harness.run_command(&command).await.expect_success();
            assert!(table.contains("SELECT max(value), ? FROM generate_series(?, ?)"), "{table}");
            let activity = harness.run_command(&format!("{command} --json")).await.expect_json();
            let [database] = &activity["databases"].as_array().unwrap()[..] else {
                panic!("{activity}")
            };
            assert!(database["busy_ms"].as_f64().unwrap() >= 1000.0, "{database}");
            statement_id = database["running"][0]["id"].as_u64().unwrap();
        }
        for (arguments, expected_count) in [
            ("idle".to_owned(), 0),
            (format!("heavy --statement {}", statement_id + 1), 0),
            (format!("heavy --statement {statement_id}"), 1),
        ] {
            let output =
                harness.run_command(&format!("db cancel {arguments}")).await.expect_success();
            assert_eq!(output, format!("Cancelled statements: {expected_count}\n"));
        }
    };
    let (response, ()) = tokio::join!(client.send_pipeline("heavy", &pipeline), operate);
    let results = &response.unwrap().parse_json().unwrap()["results"];
    assert_eq!(results[0]["error"]["code"], "STATEMENT_CANCELLED", "{results}");
    assert_eq!(results[1]["error"]["code"], "STATEMENT_CANCELLED", "{results}");
    assert_eq!(client.query_integer("heavy", "SELECT count(*) FROM live").await.unwrap(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_query_aborts_its_transaction() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    client.create_database("app").await.unwrap();
    let send_statements = async |baton: &Value, statements: &[&str]| {
        let requests: Value = statements.iter().map(|sql| build_execute_request(sql)).collect();
        let pipeline = json!({"baton": baton, "requests": requests});
        client.send_pipeline("app", &pipeline).await.unwrap().parse_json().unwrap()
    };
    let cancel_query = || async {
        let activity = client.get_json("/v1/top").await?;
        let statement = &activity["databases"][0]["running"][0];
        anyhow::ensure!(statement["sql"].as_str().is_some_and(|sql| sql.starts_with("SELECT")));
        harness.run_command("db cancel app").await.expect_success();
        Ok(())
    };
    let statements = ["BEGIN", "CREATE TABLE a (x)", ENDLESS_QUERY, "CREATE TABLE b (x)"];
    let (response, cancellation) = tokio::join!(
        send_statements(&Value::Null, &statements),
        wait_until("the query runs", cancel_query)
    );
    cancellation.unwrap();
    let response = send_statements(&response["baton"], &["COMMIT", "ROLLBACK", "SELECT 1"]).await;
    assert_eq!(response["results"][0]["error"]["code"], "STATEMENT_CANCELLED", "{response}");
    assert_eq!(response["results"][2]["type"], "ok", "{response}");
    assert_eq!(client.query_integer("app", "SELECT count(*) FROM sqlite_schema").await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn top_and_show_count_the_timeout_of_a_provisioned_database() {
    let harness = Harness::start(1).await;
    let command = "db create app --statement-timeout 100ms --with-token";
    let output = harness.run_command(command).await.expect_success();
    let (_, token) = output.trim().split_once("\nToken: ").unwrap();
    let tenant = harness.cluster.get_client(0).with_token(Some(token));
    let error = tenant.execute_sql("app", &[ENDLESS_QUERY]).await.unwrap_err();
    assert!(error.to_string().contains("100ms"), "{error}");
    for (command, expected) in
        [("top", "MEMORY FAILURES app 1 0"), ("db show app", "Requests 1 Errors 1")]
    {
        let output = harness.run_command(command).await.expect_success();
        assert!(Vec::from_iter(output.split_whitespace()).join(" ").contains(expected), "{output}");
    }
}

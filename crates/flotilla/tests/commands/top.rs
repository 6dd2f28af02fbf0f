use flotilla_testkit::{Cluster, ClusterConfig, build_pipeline, wait_until};

use crate::harness::{BINARY, Harness};

const ENDLESS_QUERY: &str = "SELECT max(value), 'private' FROM generate_series(1, 1e18)";

#[tokio::test(flavor = "multi_thread")]
async fn top_names_a_running_statement_and_cancel_stops_only_that() {
    let config = ClusterConfig::new_small(BINARY, 2).with_node_flag("--statement-timeout", "50s");
    let harness = Harness::new(Cluster::start(config).await.unwrap());
    harness.cluster.wait_until_balanced().await.unwrap();
    let client = harness.cluster.get_client(0);
    for name in ["heavy", "idle"] {
        client.create_database(name).await.unwrap();
    }
    let pipeline =
        build_pipeline(&[ENDLESS_QUERY, "SELECT max(value) FROM generate_series(1, 99999)"]);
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
    assert_eq!(results[1]["response"]["result"]["rows"][0][0]["value"], "99999");
}

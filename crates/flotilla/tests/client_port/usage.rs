//! Usage totals, and provisioning in one call.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use flotilla_testkit::{CacheState, Client, Cluster, build_pipeline, wait_until};
use futures::future::{join, join_all};
use serde_json::{Value, json};

use crate::{check_error, configure_cluster, configure_database, create_token, start_cluster};

const FIELDS: [&str; 3] = ["rows_read", "rows_written", "request_count"];
const DATABASE_COUNT: usize = 12;

/// The values of `FIELDS`.
type Totals = [u64; 3];

fn get_totals(database: &Value) -> Totals {
    FIELDS.map(|field| database[field].as_u64().unwrap())
}

/// Returns the sum over all databases.
async fn list_totals(client: &Client) -> Totals {
    let list = client.get_json("/v1/namespaces").await.unwrap();
    let databases = list["namespaces"].as_array().unwrap();
    std::array::from_fn(|index| databases.iter().map(|database| get_totals(database)[index]).sum())
}

/// Sends requests, and sums the counts of their responses.
#[derive(Default)]
struct Workload {
    sums: [AtomicU64; 3],
    is_stopped: AtomicBool,
}

impl Workload {
    fn get_totals(&self) -> Totals {
        self.sums.each_ref().map(|sum| sum.load(Relaxed))
    }

    async fn send_statements(&self, client: &Client, database: &str, statements: &[&str]) {
        let response = client.send_pipeline(database, &build_pipeline(statements)).await.unwrap();
        let body = response.require_success().unwrap().parse_json().unwrap();
        for result in &body["results"].as_array().unwrap()[..statements.len()] {
            for (sum, field) in self.sums.iter().zip(&FIELDS[..2]) {
                sum.fetch_add(result["response"]["result"][field].as_u64().unwrap(), Relaxed);
            }
        }
        self.sums[2].fetch_add(1, Relaxed);
    }

    async fn create_databases(&self, client: &Client) {
        for name in (0..DATABASE_COUNT).map(|index| format!("app{index}")) {
            client.create_database(&name).await.unwrap();
            self.send_statements(client, &name, &["CREATE TABLE items (value)"]).await;
        }
    }

    /// Sends commits, rollbacks and reads to each database until `disrupt` ends.
    async fn run_during(&self, client: &Client, disrupt: impl Future<Output = ()>) {
        let send_requests = async |index: usize| {
            let insert = "INSERT INTO items SELECT value FROM generate_series(1, 3)";
            let requests: [&[&str]; 3] =
                [&[insert], &["BEGIN", insert, "ROLLBACK"], &["SELECT sum(value) FROM items"]];
            for statements in requests.iter().cycle().take_while(|_| !self.is_stopped.load(Relaxed))
            {
                self.send_statements(client, &format!("app{index}"), statements).await;
            }
        };
        self.is_stopped.store(false, Relaxed);
        let disrupt = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            disrupt.await;
            self.is_stopped.store(true, Relaxed);
        };
        join(join_all((0..DATABASE_COUNT).map(send_requests)), disrupt).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn totals_equal_the_counts_of_the_responses_across_drains() {
    let cluster = Cluster::start(configure_cluster(3)).await.unwrap();
    let (client, workload) = (cluster.get_client(0), Workload::default());
    workload.create_databases(&client).await;
    for index in [1, 2] {
        let drain = async { assert!(cluster.get_node(index).terminate().await.unwrap().success()) };
        workload.run_during(&client, drain).await;
    }
    assert!(cluster.get_node(0).terminate().await.unwrap().success());
    cluster.get_node(0).start(CacheState::Deleted).await.unwrap();
    cluster.get_node(0).wait_until_healthy().await.unwrap();
    assert!(workload.get_totals().iter().all(|total| *total > 100));
    assert_eq!(list_totals(&client).await, workload.get_totals());
}

#[tokio::test(flavor = "multi_thread")]
async fn totals_neither_decrease_nor_exceed_the_counts_of_the_responses_across_kills() {
    let cluster = Cluster::start(configure_cluster(3)).await.unwrap();
    let (client, workload) = (cluster.get_client(0), Workload::default());
    workload.create_databases(&client).await;
    for index in [1, 2] {
        let kill_node = async {
            let totals = list_totals(&client).await;
            tokio::time::sleep(Duration::from_millis(200)).await;
            cluster.get_node(index).kill();
            let later_totals = list_totals(&client).await;
            assert!(totals.iter().zip(later_totals).all(|(total, later)| later >= *total));
        };
        workload.run_during(&client, kill_node).await;
    }
    let (totals, sums) = (list_totals(&client).await, workload.get_totals());
    assert!(totals.iter().zip(sums).all(|(total, sum)| *total <= sum), "{totals:?}, {sums:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_log_no_record_and_their_usage_survives_a_crash() {
    let cluster = Cluster::start(configure_cluster(1).with_node_flag("--snapshot-period", "40s"))
        .await
        .unwrap();
    let (client, workload) = (cluster.get_client(0), Workload::default());
    workload.create_databases(&client).await;
    let count_batches = async || cluster.sum_metric("flotilla_log_batches_total").await.unwrap();
    list_totals(&client).await;
    let initial_count = count_batches().await;
    for _ in 0..200 {
        workload.send_statements(&client, "app0", &["SELECT * FROM sqlite_schema"]).await;
    }
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert_eq!(count_batches().await, initial_count);
    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Deleted).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    assert_eq!(list_totals(&client).await, workload.get_totals());
}

#[tokio::test(flavor = "multi_thread")]
async fn totals_outlast_a_deletion_and_belong_to_one_database() {
    let (_cluster, client) = start_cluster(configure_cluster(2)).await;
    let expected = get_totals(&client.describe_database("app").await.unwrap());
    let body = build_pipeline(&["INSERT INTO items VALUES (1), (2)"]).to_string();
    for _ in 0..2 {
        crate::send_keyed_request(&client, "key", &body).await.unwrap().require_success().unwrap();
    }
    let expected = [expected[0], expected[1] + 2, expected[2] + 1];
    client.delete_database("app").await.unwrap();
    client.create_database("app").await.unwrap();
    assert_eq!(list_totals(&client).await, [0; 3]);
    client.delete_database("app").await.unwrap();
    let deleted = &client.get_json("/v1/namespaces?deleted=true").await.unwrap()["namespaces"][0];
    assert_eq!(get_totals(deleted), expected);
    let response =
        client.post_json("/v1/namespaces/app/undelete", &json!({"id": deleted["id"]})).await;
    assert_eq!(get_totals(&response.unwrap().parse_json().unwrap()), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn undelete_continues_the_commit_count_and_the_written_bytes() {
    let (cluster, client) = start_cluster(configure_cluster(1)).await;
    let read_totals = async || {
        let database = client.describe_database("app").await.unwrap();
        ["commit_count", "written_bytes"].map(|field| database[field].as_u64().unwrap())
    };
    let initial = read_totals().await;
    client.delete_database("app").await.unwrap();
    let response = client.post_json("/v1/namespaces/app/undelete", &json!({})).await;
    response.unwrap().require_success().unwrap();
    assert_eq!(read_totals().await, initial);

    client.execute_sql("app", &["INSERT INTO items VALUES (1)"]).await.unwrap();
    let expected = read_totals().await;
    assert!(expected[0] == initial[0] + 1 && expected[1] > initial[1], "{expected:?}");
    cluster.kill_all_nodes();
    cluster.start_stopped_nodes(CacheState::Deleted).await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    assert_eq!((read_totals().await, crate::count_items(&client).await), (expected, 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_requests_count_in_the_usage_the_metrics_and_top() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    let tenant =
        client.with_token(Some(&create_token(&client, "app", json!({"access": "ro"})).await));
    client
        .execute_sql("app", &["INSERT INTO items SELECT value FROM generate_series(1, 1000)"])
        .await
        .unwrap();
    let large_query = format!("SELECT max({})", ["zeroblob(30000000) || ''"; 20].join(", "));
    let error = client.execute_sql("app", &[&large_query]).await.unwrap_err();
    assert!(error.to_string().contains("SQLITE_NOMEM"), "{error}");
    configure_database(&client, json!({"statement_timeout_ms": 500})).await;
    let initial = tenant.get_json("/v1/namespaces/app/usage").await.unwrap();
    let endless_query =
        "SELECT max(a.value + b.value + c.value + d.value) FROM items a, items b, items c, items d";
    client.execute_sql("app", &[endless_query, "SELECT 1"]).await.unwrap_err();
    configure_database(&client, json!({"block_reads": true})).await;
    client.execute_sql("app", &["SELECT 1"]).await.unwrap_err();

    let usage = tenant.get_json("/v1/namespaces/app/usage").await.unwrap();
    let get_growth =
        |field: &str| usage[field].as_u64().unwrap() - initial[field].as_u64().unwrap();
    assert_eq!(["request_count", "error_count"].map(get_growth), [2, 2], "{usage}");
    assert!(get_growth("rows_read") > 1000 && get_growth("cpu_time_ms") > 10, "{usage}");
    assert!(usage.get("owner").is_none());
    let expected = json!([{"name": "app", "timeout_count": 1, "memory_failure_count": 1}]);
    assert_eq!(client.get_json("/v1/top").await.unwrap()["failures"], expected);
    for series in ["flotilla_sql_timeouts_total", "flotilla_sql_memory_failures_total"] {
        assert_eq!(cluster.sum_metric(series).await.unwrap(), 1.0, "{series}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_query_counts_its_rows() {
    let config = configure_cluster(1).with_node_flag("--statement-timeout", "10m");
    let (_cluster, client) = start_cluster(config).await;
    let insert = "INSERT INTO items SELECT value FROM generate_series(1, 1000)";
    client.execute_sql("app", &[insert]).await.unwrap();
    let initial = list_totals(&client).await;
    let statements = [
        "SELECT sum(value) FROM items",
        "SELECT 0 FROM items, items AS a, items AS b, items AS c WHERE items.value + a.value + b.value + c.value = random()",
    ];
    let wait_for_second_statement = || async {
        let top = client.get_json("/v1/top").await?;
        anyhow::ensure!(top["databases"][0]["running"].to_string().contains("random"));
        Ok(())
    };
    tokio::select! {
        result = client.execute_sql("app", &statements) => panic!("{result:?}"),
        result = wait_until("the second statement runs", wait_for_second_statement) => result.unwrap(),
    }
    let check_count = || async {
        let totals = list_totals(&client).await;
        anyhow::ensure!(totals[2] > initial[2]);
        Ok(totals)
    };
    let totals = wait_until("the request is counted", check_count).await.unwrap();
    assert!(totals[0] > initial[0] + 1000, "{totals:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn streaming_cursor_counts_all_of_its_rows() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    client
        .execute_sql("app", &["INSERT INTO items SELECT value FROM generate_series(1, 200000)"])
        .await
        .unwrap();
    let initial = list_totals(&client).await;
    let body = json!({"batch": {"steps": [{"stmt": {"sql": "SELECT * FROM items"}}]}});
    client.post_json("/db/app/v3/cursor", &body).await.unwrap().require_success().unwrap();
    let check_totals = || async {
        let totals = list_totals(&client).await;
        anyhow::ensure!(totals == [initial[0] + 200_000, initial[1], initial[2] + 1], "{totals:?}");
        Ok(())
    };
    wait_until("the cursor is counted", check_totals).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn one_call_creates_a_database_with_its_settings_and_a_token() {
    let (_cluster, client) = start_cluster(configure_cluster(2)).await;
    let settings = json!({"max_size_bytes": 1 << 20, "delete_protection": true,
        "max_requests_per_second": 50, "statement_timeout_ms": 900, "block_writes": true});
    let mut body = settings.clone();
    body["token"] = json!({"access": "rw", "expires_in_seconds": 3600});
    let created =
        client.post_json("/v1/namespaces/new/create", &body).await.unwrap().parse_json().unwrap();
    let described = client.describe_database("new").await.unwrap();
    for (field, value) in settings.as_object().unwrap() {
        assert!(created[field] == *value && described[field] == *value, "{field}: {created}");
    }
    let tenant = client.with_token(created["token"].as_str());
    assert_eq!(tenant.query_integer("new", "SELECT 7").await.unwrap(), 7);
    tenant.execute_sql("app", &["SELECT 7"]).await.unwrap_err();

    let response = client.post_json("/v1/namespaces/new/config", &body).await.unwrap();
    assert!(check_error(&response, 400, "BAD_REQUEST").contains("token"));
    let response =
        client.post_json("/v1/namespaces/other/create", &json!({"token": {}})).await.unwrap();
    assert!(check_error(&response, 400, "BAD_REQUEST").contains("access"));
    let created = client.post_json("/v1/namespaces/other/create", &json!({})).await.unwrap();
    assert!(created.parse_json().unwrap().get("token").is_none());
}

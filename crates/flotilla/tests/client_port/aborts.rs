//! Faults that no input is known to cause. Only a build with debug assertions can inject them.

#![cfg(debug_assertions)]

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use flotilla_format::DatabaseName;
use flotilla_testkit::{
    CacheState, Client, Cluster, Node, STORE_PREFIX, build_pipeline, wait_until,
};
use tempfile::TempDir;

use crate::{check_error, configure_cluster, count_items, start_cluster};

const SHARD_COUNT: u32 = 32;
const INSERT: &str = "INSERT INTO items VALUES (1)";

struct Fixture {
    cluster: Cluster,
    faults: TempDir,
    owner: Arc<Node>,
    /// Databases in other shards than `app`.
    other_names: Vec<String>,
}

fn get_shard(name: &str) -> u32 {
    name.parse::<DatabaseName>().unwrap().get_shard(SHARD_COUNT).0
}

impl Fixture {
    async fn start(node_count: usize) -> Self {
        let (faults, mut config) = (TempDir::new().unwrap(), configure_cluster(node_count));
        let directory = faults.path().to_str().unwrap().to_owned();
        config.node_environment.push(("FLOTILLA_FAULT_DIRECTORY".to_owned(), directory));
        let (cluster, client) = start_cluster(config).await;
        client.execute_sql("app", &[INSERT]).await.unwrap();
        let names = (0..12).map(|index| format!("other-{index}"));
        let other_names: Vec<_> =
            names.filter(|name| get_shard(name) != get_shard("app")).collect();
        for name in &other_names {
            client.create_database(name).await.unwrap();
        }
        cluster.wait_until_settled().await.unwrap();
        let owner = cluster.find_owner("app", 0).await.unwrap();
        Self { cluster, faults, owner, other_names }
    }

    fn inject_fault(&self, site: &str, fault: &str) {
        // A node must not read an empty file.
        let path = self.faults.path().join(site);
        let temporary_path = path.with_extension("new");
        std::fs::write(&temporary_path, fault).unwrap();
        std::fs::rename(temporary_path, path).unwrap();
    }

    fn remove_fault(&self, site: &str) {
        std::fs::remove_file(self.faults.path().join(site)).unwrap();
    }

    fn list_live_nodes(&self) -> Vec<Arc<Node>> {
        let mut nodes = self.cluster.get_started_nodes();
        nodes.retain(|node| node.check_process().is_ok());
        nodes
    }

    fn get_other_client(&self) -> Client {
        self.cluster.get_client((self.owner.index + 1) % self.cluster.get_nodes().len())
    }

    /// Repeats a write through every live node, as a client behind a load balancer would, until each reports the
    /// quarantine of `subject`. The other databases must work then.
    async fn check_quarantine(&self, subject: &str, expected_live_count: usize) {
        let check_refusals = || async {
            for node in self.list_live_nodes() {
                let response = node.client.send_pipeline("app", &build_pipeline(&[INSERT])).await?;
                let text = response.get_text();
                let is_refused = text.contains(&format!("{subject} is quarantined"));
                ensure!(response.status == 503 && is_refused, "{} {text}", response.status);
            }
            Ok(())
        };
        wait_until("the nodes refuse the database", check_refusals).await.unwrap();
        // A failed claim is repeated after 2 s.
        tokio::time::sleep(Duration::from_secs(3)).await;
        let nodes = self.list_live_nodes();
        assert_eq!(nodes.len(), expected_live_count);
        for (name, node) in self.other_names.iter().zip(nodes.iter().cycle()) {
            node.client.execute_sql(name, &["CREATE TABLE t(x)", "DROP TABLE t"]).await.unwrap();
        }
    }

    /// Returns the number of rows in `app`.
    async fn lift_quarantine(&self, site: &str) -> i64 {
        self.remove_fault(site);
        let (bucket, key) =
            (self.cluster.get_store_endpoint("test").bucket, format!("{STORE_PREFIX}/aborts"));
        self.cluster.get_store().delete_object(&bucket, &key).await.unwrap();
        let client = self.list_live_nodes()[0].client.clone();
        let count_rows = || client.query_integer("app", "SELECT count(*) FROM items");
        wait_until("the database works again", count_rows).await.unwrap()
    }
}

async fn check_aborting_statement(fault: &str, message: &str) {
    let fixture = Fixture::start(3).await;
    fixture.inject_fault("statement-app", fault);
    let client = fixture.get_other_client();
    let response = client.send_pipeline("app", &build_pipeline(&[INSERT])).await.unwrap();
    let text = check_error(&response, 504, "OUTCOME_UNKNOWN");
    assert!(text.contains("database app is quarantined"), "{text}");
    fixture.check_quarantine("database app", 2).await;
    assert!(fixture.owner.read_log().contains(message));
    let response =
        client.post_json("/v1/namespaces/app/tokens/revoke", &serde_json::json!({})).await;
    response.unwrap().require_success().unwrap();
    assert_eq!(fixture.lift_quarantine("statement-app").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn panicking_statement_ends_one_node() {
    check_aborting_statement("panic", "injected at statement-app").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_with_a_fatal_signal_ends_one_node() {
    check_aborting_statement("stack-overflow", "fatal signal SIGSEGV").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn request_that_panics_in_the_client_port_ends_one_node() {
    let fixture = Fixture::start(3).await;
    fixture.inject_fault("entry-app", "panic");
    fixture.get_other_client().execute_sql("app", &[INSERT]).await.unwrap_err();
    fixture.check_quarantine("database app", 2).await;
    assert_eq!(fixture.lift_quarantine("entry-app").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_whose_replay_panics_ends_one_claimant() {
    let (fixture, shard) = (Fixture::start(4).await, get_shard("app"));
    fixture.inject_fault(&format!("replay-{shard}"), "panic");
    fixture.owner.kill();
    fixture.check_quarantine(&format!("shard {shard}"), 2).await;
    assert_eq!(fixture.lift_quarantine(&format!("replay-{shard}")).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_node_restarts_without_the_shard_whose_snapshot_panics() {
    let (fixture, shard) = (Fixture::start(1).await, get_shard("app"));
    fixture.inject_fault(&format!("snapshot-{shard}"), "panic");
    // The next snapshot may precede its response.
    drop(fixture.owner.client.execute_sql("app", &["UPDATE items SET value = 2"]).await);
    assert!(!fixture.owner.wait_for_exit().await.unwrap().success());
    fixture.owner.start(CacheState::Deleted).await.unwrap();
    fixture.owner.wait_until_healthy().await.unwrap();
    fixture.check_quarantine(&format!("shard {shard}"), 1).await;
    assert_eq!(fixture.lift_quarantine(&format!("snapshot-{shard}")).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn database_whose_owners_are_killed_in_turn_is_not_quarantined() {
    let fixture = Fixture::start(4).await;
    // Each owner dies in a statement of the database.
    for _ in 0..3 {
        let live_index = fixture.list_live_nodes()[0].index;
        let owner = fixture.cluster.find_owner("app", live_index).await.unwrap();
        fixture.inject_fault("statement-app", "block");
        let write = owner.client.with_timeout(Duration::from_millis(500));
        write.execute_sql("app", &[INSERT]).await.unwrap_err();
        owner.kill();
        fixture.remove_fault("statement-app");
        assert_eq!(count_items(&fixture.list_live_nodes()[0].client).await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_whose_jobs_block_fails_its_health_check_and_loses_its_shards() {
    let fixture = Fixture::start(3).await;
    let (owner, site) = (&fixture.owner, format!("job-{}", fixture.owner.get_pid().unwrap()));
    fixture.inject_fault(&site, "block");
    let start_time = std::time::Instant::now();
    fixture.get_other_client().execute_sql("app", &[INSERT]).await.unwrap();
    println!("the write took {:?}", start_time.elapsed());
    let check_health = || async {
        let response = owner.client.send_request("GET", "/health", &[], "").await?;
        let text = response.get_text();
        ensure!(response.status == 503 && text.contains("can run no SQL"), "{text}");
        Ok(())
    };
    wait_until("the node reports the cause", check_health).await.unwrap();
    fixture.remove_fault(&site);
    owner.wait_until_healthy().await.unwrap();
    assert_eq!(count_items(&owner.client).await, 2);
}

//! A cluster whose objects a test damages.

use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use flotilla_format::DatabaseName;
use flotilla_format::keys::PROBE_NAME_PREFIX;
use flotilla_testkit::{CacheState, Cluster, ClusterConfig, STORE_PREFIX, wait_until};
use serde_json::Value;

use crate::fixture::{connect_bucket, write_objects};
use crate::harness::{BINARY, Harness};

const SHARD_COUNT: u32 = 2;
/// Longer than a stall of the store. A hedged upload of the killed node would undo the damage.
pub const LATE_UPLOAD_TIME: Duration = Duration::from_secs(1);

/// One node without snapshots. `victim` and `neighbour` are in shard 0, and `other` is in shard 1.
pub struct Fixture {
    pub harness: Harness,
    pub names: [String; 3],
}

pub const VICTIM: usize = 0;
pub const NEIGHBOUR: usize = 1;
pub const OTHER: usize = 2;

impl Fixture {
    pub async fn start(segment_period: &str) -> Self {
        Self::start_with_snapshots(segment_period, "1h").await
    }

    pub async fn start_with_snapshots(segment_period: &str, snapshot_period: &str) -> Self {
        let config = ClusterConfig::new_small(BINARY, 1)
            .with_node_flag("--shard-count", &SHARD_COUNT.to_string())
            .with_node_flag("--segment-period", segment_period)
            .with_node_flag("--snapshot-period", snapshot_period);
        let harness = Harness::new(Cluster::start(config).await.unwrap());
        let mut candidates = (0..).map(|index| format!("app{index}"));
        let get_shard = |name: &str| name.parse::<DatabaseName>().unwrap().get_shard(SHARD_COUNT);
        let names =
            [0, 0, 1].map(|shard| candidates.find(|name| get_shard(name).0 == shard).unwrap());
        for name in &names {
            harness.run_command(&format!("db create {name}")).await.expect_success();
            harness.cluster.get_client(0).execute_sql(name, &["CREATE TABLE t(x)"]).await.unwrap();
        }
        Self { harness, names }
    }

    pub async fn list_keys(&self, directory: &str) -> Vec<String> {
        let (store, prefix) = (self.harness.cluster.get_store(), format!("{STORE_PREFIX}/"));
        let keys =
            store.list_keys(&self.harness.get_bucket(), &format!("{prefix}{directory}/")).await;
        let keys = keys.unwrap().into_iter().map(|key| key[prefix.len()..].to_owned());
        // A node on a busy machine may write a probe at any time.
        keys.filter(|key| !key.contains(PROBE_NAME_PREFIX)).collect()
    }

    pub async fn read_object(&self, key: &str) -> Bytes {
        connect_bucket(&self.harness).background.get(key, None).await.unwrap().bytes
    }

    pub async fn delete_objects(&self, keys: &[String]) {
        assert!(!keys.is_empty(), "there is no object to delete");
        let (store, bucket) = (self.harness.cluster.get_store(), self.harness.get_bucket());
        for key in keys {
            store.delete_object(&bucket, &format!("{STORE_PREFIX}/{key}")).await.unwrap();
        }
    }

    pub async fn insert_row(&self, database: usize) {
        let client = self.harness.cluster.get_client(0);
        client.execute_sql(&self.names[database], &["INSERT INTO t VALUES (1)"]).await.unwrap();
    }

    /// Inserts a row into the victim, and returns the objects in `directory` that hold its record.
    pub async fn insert_tracked_row(&self, directory: &str) -> Vec<String> {
        tokio::time::sleep(LATE_UPLOAD_TIME).await;
        let previous_keys = self.list_keys(directory).await;
        self.insert_row(VICTIM).await;
        tokio::time::sleep(LATE_UPLOAD_TIME).await;
        let list_new_keys = || async {
            let mut keys = self.list_keys(directory).await;
            keys.retain(|key| !previous_keys.contains(key));
            ensure!(!keys.is_empty());
            Ok(keys)
        };
        wait_until("the record is stored", list_new_keys).await.unwrap()
    }

    pub async fn kill_node(&self) {
        self.harness.cluster.get_node(0).kill();
        tokio::time::sleep(LATE_UPLOAD_TIME).await;
    }

    pub async fn start_node(&self) {
        self.harness.cluster.get_node(0).start(CacheState::Deleted).await.unwrap();
    }

    /// Applies `damage` to the objects `keys`, and returns their intact contents.
    pub async fn overwrite_objects(
        &self,
        keys: &[String],
        damage: impl Fn(&mut Vec<u8>),
    ) -> Vec<Bytes> {
        let mut originals = Vec::new();
        for key in keys {
            originals.push(self.read_object(key).await);
            let mut bytes = originals[originals.len() - 1].to_vec();
            damage(&mut bytes);
            write_objects(&self.harness, [(key, &bytes.into())]).await;
        }
        originals
    }

    /// Like `overwrite_objects`, between a kill and a start of the node.
    pub async fn damage_objects(
        &self,
        keys: &[String],
        damage: impl Fn(&mut Vec<u8>),
    ) -> Vec<Bytes> {
        self.kill_node().await;
        let originals = self.overwrite_objects(keys, damage).await;
        self.start_node().await;
        originals
    }

    /// Requires that `verify` fails and names one of `keys`.
    pub async fn expect_problem(&self, keys: &[String]) {
        let outcome = self.harness.run_command("verify --store STORE").await;
        let output = outcome.expect_failure(4, "is damaged");
        assert!(keys.iter().any(|key| output.contains(key)), "{keys:?}: {output}");
    }

    pub async fn count_rows(&self, database: usize) -> anyhow::Result<Value> {
        let client = self.harness.cluster.get_client(0);
        Ok(client.execute_sql(&self.names[database], &["SELECT count(*) FROM t"]).await?[0][0]
            .clone())
    }

    pub async fn expect_row_counts(&self, counts: &[(usize, u64)]) {
        for &(database, count) in counts {
            let actual =
                wait_until("the database serves", || self.count_rows(database)).await.unwrap();
            assert_eq!(actual, count, "the row count of database {database}");
        }
    }

    pub async fn expect_error(&self, database: usize, keys: &[String]) {
        let check_error = || async {
            let message =
                format!("{:#}", self.count_rows(database).await.expect_err("it was served"));
            ensure!(keys.iter().any(|key| message.contains(key)), "{message}");
            Ok(())
        };
        wait_until("the error names the object", check_error).await.unwrap();
    }

    /// Returns the report, which must be the same as that of a run without `--yes`.
    pub async fn repair(&self) -> Value {
        let preview = self.harness.run_command("repair --store STORE --json").await;
        let mut preview: Value =
            serde_json::from_str(&preview.expect_failure(4, "is damaged")).unwrap();
        preview["is_applied"] = true.into();
        let report =
            self.harness.run_command("repair --store STORE --json --yes").await.expect_json();
        assert_eq!(preview, report);
        self.harness.run_command("repair --store STORE").await.expect_success();
        report
    }
}

pub fn flip_last_byte(bytes: &mut Vec<u8>) {
    let last_byte = bytes.pop().unwrap();
    bytes.push(!last_byte);
}

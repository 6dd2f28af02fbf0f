//! A damaged object stops only the shards that need it, and `repair` gives up no more than it reports.

use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use flotilla_format::keys::format_manifest_key;
use flotilla_format::{DatabaseName, NodeRecord, ShardId, StoredFormat};
use flotilla_testkit::{CacheState, Cluster, ClusterConfig, STORE_PREFIX, wait_until};
use serde_json::{Value, json};

use crate::fixture::{connect_bucket, write_objects};
use crate::harness::{BINARY, Harness};

const SHARD_COUNT: u32 = 2;
/// Longer than a stall of the store. A hedged upload of the killed node would undo the damage.
const LATE_UPLOAD_TIME: Duration = Duration::from_secs(1);

/// One node without snapshots. `victim` and `neighbour` are in shard 0, and `other` is in shard 1.
struct Fixture {
    harness: Harness,
    names: [String; 3],
}

const VICTIM: usize = 0;
const NEIGHBOUR: usize = 1;
const OTHER: usize = 2;

impl Fixture {
    async fn start(segment_period: &str) -> Self {
        let config = ClusterConfig::new_small(BINARY, 1)
            .with_node_flag("--shard-count", &SHARD_COUNT.to_string())
            .with_node_flag("--segment-period", segment_period)
            .with_node_flag("--snapshot-period", "1h");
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

    async fn list_keys(&self, directory: &str) -> Vec<String> {
        let (store, prefix) = (self.harness.cluster.get_store(), format!("{STORE_PREFIX}/"));
        let keys =
            store.list_keys(&self.harness.get_bucket(), &format!("{prefix}{directory}/")).await;
        keys.unwrap().into_iter().map(|key| key[prefix.len()..].to_owned()).collect()
    }

    async fn read_object(&self, key: &str) -> Bytes {
        connect_bucket(&self.harness).background.get(key, None).await.unwrap().bytes
    }

    async fn insert_row(&self, database: usize) {
        let client = self.harness.cluster.get_client(0);
        client.execute_sql(&self.names[database], &["INSERT INTO t VALUES (1)"]).await.unwrap();
    }

    /// Inserts a row into the victim, and returns the objects in `directory` that hold its record.
    async fn insert_tracked_row(&self, directory: &str) -> Vec<String> {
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

    /// Restarts the node after `damage` to the objects `keys`, and returns their intact contents.
    async fn damage_objects(&self, keys: &[String], damage: impl Fn(&mut Vec<u8>)) -> Vec<Bytes> {
        let (node, mut originals) = (self.harness.cluster.get_node(0), Vec::new());
        node.kill();
        tokio::time::sleep(LATE_UPLOAD_TIME).await;
        for key in keys {
            originals.push(self.read_object(key).await);
            let mut bytes = originals[originals.len() - 1].to_vec();
            damage(&mut bytes);
            write_objects(&self.harness, [(key, &bytes.into())]).await;
        }
        node.start(CacheState::Deleted).await.unwrap();
        originals
    }

    async fn count_rows(&self, database: usize) -> anyhow::Result<Value> {
        let client = self.harness.cluster.get_client(0);
        Ok(client.execute_sql(&self.names[database], &["SELECT count(*) FROM t"]).await?[0][0]
            .clone())
    }

    async fn expect_row_counts(&self, counts: &[(usize, u64)]) {
        for &(database, count) in counts {
            let actual =
                wait_until("the database serves", || self.count_rows(database)).await.unwrap();
            assert_eq!(actual, count, "the row count of database {database}");
        }
    }

    async fn expect_error(&self, database: usize, keys: &[String]) {
        let check_error = || async {
            let message =
                format!("{:#}", self.count_rows(database).await.expect_err("it was served"));
            ensure!(keys.iter().any(|key| message.contains(key)), "{message}");
            Ok(())
        };
        wait_until("the error names the object", check_error).await.unwrap();
    }

    /// Returns the report, which must be the same as that of a run without `--yes`.
    async fn repair(&self) -> Value {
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

fn flip_last_byte(bytes: &mut Vec<u8>) {
    let last_byte = bytes.pop().unwrap();
    bytes.push(!last_byte);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_record_stops_one_shard_until_it_and_its_dependents_are_given_up() {
    let check_directory = async |directory, segment_period, damage: fn(&mut Vec<u8>)| {
        let fixture = Fixture::start(segment_period).await;
        fixture.insert_row(VICTIM).await;
        let keys = fixture.insert_tracked_row(directory).await;
        for database in [VICTIM, NEIGHBOUR, OTHER] {
            fixture.insert_row(database).await;
        }
        fixture.damage_objects(&keys, damage).await;
        fixture.expect_row_counts(&[(OTHER, 1)]).await;
        fixture.expect_error(VICTIM, &keys).await;
        let report = fixture.repair().await;
        let [loss] = &report["losses"].as_array().unwrap()[..] else { panic!("{report}") };
        assert_eq!(loss["lost_record_count"], 1);
        assert_eq!(loss["dropped_changes"], json!({ &fixture.names[VICTIM]: 1 }));
        assert!(
            loss["last_commit_times_ms"].as_object().unwrap().keys().eq([&fixture.names[VICTIM]])
        );
        fixture.expect_row_counts(&[(VICTIM, 1), (NEIGHBOUR, 1)]).await;

        // The next takeover replays the repaired history and its continuation.
        fixture.insert_row(VICTIM).await;
        fixture.damage_objects(&[], damage).await;
        fixture.expect_row_counts(&[(VICTIM, 2), (NEIGHBOUR, 1), (OTHER, 1)]).await;
    };
    tokio::join!(
        check_directory("log", "1h", flip_last_byte),
        check_directory("log", "1h", |bytes| bytes.fill(0)),
        check_directory("segments", "100ms", flip_last_byte),
        check_directory("segments", "100ms", |bytes| bytes.fill(0)),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_batch_loses_nothing() {
    let check_damage = async |is_destroyed: bool| {
        let fixture = Fixture::start("1h").await;
        let keys = fixture.insert_tracked_row("log").await;
        let damage = if is_destroyed { Vec::clear } else { flip_last_byte };
        let originals = fixture.damage_objects(&keys, damage).await;
        fixture.expect_error(VICTIM, &keys).await;
        write_objects(&fixture.harness, keys.iter().zip(&originals)).await;
        if is_destroyed {
            let report = fixture.repair().await;
            assert_eq!((&report["lost_batches"], &report["losses"]), (&json!([]), &json!([])));
        }
        fixture.expect_row_counts(&[(VICTIM, 1), (OTHER, 0)]).await;
    };
    tokio::join!(check_damage(false), check_damage(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn destroyed_end_of_a_log_stops_its_shards_until_it_is_given_up() {
    let check_directory = async |directory, segment_period| {
        let fixture = Fixture::start(segment_period).await;
        fixture.insert_row(OTHER).await;
        let keys = fixture.insert_tracked_row(directory).await;
        fixture.damage_objects(&keys, |bytes| bytes.fill(0)).await;
        fixture.expect_error(VICTIM, &keys).await;
        fixture.expect_error(OTHER, &keys).await;
        let report = fixture.repair().await.to_string();
        assert!(report.contains(&keys[0]), "{report}");
        fixture.expect_row_counts(&[(VICTIM, 0), (OTHER, 1)]).await;
        fixture.harness.run_command("verify --store STORE").await.expect_success();
    };
    tokio::join!(check_directory("log", "1h"), check_directory("segments", "100ms"));
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_segment_index_loses_nothing() {
    let fixture = Fixture::start("100ms").await;
    let keys = fixture.insert_tracked_row("segments").await;
    let check_record = || async {
        let record = fixture.read_object(&fixture.list_keys("nodes").await[0]).await;
        let mut segments = NodeRecord::decode(&record)?.segments.into_iter();
        ensure!(segments.any(|segment| keys[0].ends_with(&format!("{:016x}", segment.id))));
        Ok(())
    };
    wait_until("the segment is published", check_record).await.unwrap();
    fixture.damage_objects(&keys, |bytes| bytes[11] ^= 1).await;
    fixture.expect_row_counts(&[(VICTIM, 1), (OTHER, 0)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_manifest_stops_one_shard_until_it_is_reset() {
    let fixture = Fixture::start("100ms").await;
    fixture.insert_row(OTHER).await;
    let keys = [format_manifest_key(ShardId(0))];
    fixture.damage_objects(&keys, flip_last_byte).await;
    fixture.expect_row_counts(&[(OTHER, 1)]).await;
    fixture.expect_error(VICTIM, &keys).await;
    let harness = &fixture.harness;
    let output =
        harness.run_command("repair --store STORE --yes").await.expect_failure(4, "is damaged");
    assert!(output.contains("not repairable: shard 0: object shards/0"), "{output}");
    harness
        .run_command("repair --store STORE --yes --reset-shard 0 --reset-shard 1")
        .await
        .expect_success();
    let create_database = || async {
        let outcome = harness.run_command(&format!("db create {}", fixture.names[VICTIM])).await;
        ensure!(outcome.exit_code == Some(0), "{outcome:?}");
        Ok(())
    };
    wait_until("the empty shard serves", create_database).await.unwrap();
    fixture.expect_row_counts(&[(OTHER, 1)]).await;
}

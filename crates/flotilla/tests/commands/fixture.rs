//! Buckets written by each format version, which every later version must open.
//!
//! `tests/fixtures/bucket-vN.db` is a SQLite file with one row per object. That of a released version was
//! written by the released binary, and has its hash in `RELEASED_FIXTURE_HASHES`.
//! After `FORMAT_VERSION` is raised, add the next one with
//! `cargo test -p flotilla --test commands write_fixture -- --ignored`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use bytes::Bytes;
use flotilla_format::{FORMAT_VERSION, NodeRecord, NodeStatus, StoredFormat, get_format_version};
use flotilla_store::{PutCondition, S3Credentials, S3Settings, StoreBackends, create_s3_backends};
use flotilla_testkit::{CacheState, Cluster, ClusterConfig, STORE_PREFIX, wait_until};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use rusqlite::{Connection, OpenFlags};

use crate::harness::{BINARY, Harness, query_file};

/// XXH3-64 of the file of each format version.
const RELEASED_FIXTURE_HASHES: [u64; 4] =
    [0x5feeab6af782e111, 0x96708a943eb3f022, 0x004d0c10cfbedce9, 0xabf8ff181a7f05c2];
/// The last row that is in a layer, in a sealed log, and in the log of a node that was killed.
const LAST_ROW_IDS: [u64; 3] = [30, 45, 50];
/// This row is too large for a log batch, so it is in a blob.
const LARGE_ROW_ID: u64 = 40;
const DATABASE_NAMES: [&str; 2] = ["created", "imported"];
const SCHEMA_SQL: &str = "CREATE TABLE rows(id INTEGER PRIMARY KEY, content BLOB)";

fn get_fixture_path(format_version: u16) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join(format!("tests/fixtures/bucket-v{format_version}.db"))
}

/// Returns incompressible bytes from a generator that no library update can change.
fn generate_content(database: &str, row_id: u64) -> Vec<u8> {
    let length = if database == "created" && row_id == LARGE_ROW_ID { 70_000 } else { 3 * row_id };
    let advance = |state: &u64| Some(state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1));
    let states = std::iter::successors(Some(row_id), advance).skip(1);
    states.take(length as usize).map(|state| (state >> 56) as u8).collect()
}

pub fn connect_bucket(harness: &Harness) -> StoreBackends {
    let endpoint = harness.cluster.get_store_endpoint("fixture");
    let credentials = S3Credentials::Static {
        access_key_id: endpoint.access_key_id,
        secret_access_key: endpoint.secret_access_key,
        session_token: None,
    };
    let settings = S3Settings::new(Some(endpoint.url), None, credentials);
    create_s3_backends(&format!("s3://{}/{STORE_PREFIX}", endpoint.bucket), &settings).unwrap()
}

pub async fn read_objects(harness: &Harness) -> BTreeMap<String, Bytes> {
    let (backend, prefix) = (connect_bucket(harness).background, format!("{STORE_PREFIX}/"));
    let mut objects = BTreeMap::new();
    for full_key in
        harness.cluster.get_store().list_keys(&harness.get_bucket(), &prefix).await.unwrap()
    {
        let key = full_key[prefix.len()..].to_owned();
        objects.insert(key.clone(), backend.get(&key, None).await.unwrap().bytes);
    }
    objects
}

pub async fn write_objects(
    harness: &Harness,
    objects: impl IntoIterator<Item = (&String, &Bytes)>,
) {
    let backend = connect_bucket(harness).background;
    let writes =
        objects.into_iter().map(|(key, bytes)| backend.put(key, bytes.clone(), PutCondition::None));
    futures::future::try_join_all(writes).await.unwrap();
}

/// Starts a store without nodes that holds a copy of the fixture, and returns its objects too.
pub async fn load_fixture(format_version: u16) -> (Harness, BTreeMap<String, Bytes>) {
    let path = get_fixture_path(format_version);
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    let mut statement = connection.prepare("SELECT key, content FROM objects").unwrap();
    let rows = statement.query_map([], |row| Ok((row.get(0)?, row.get::<_, Vec<u8>>(1)?.into())));
    let objects = rows.unwrap().map(Result::unwrap).collect();
    let harness =
        Harness::new(Cluster::start_store(ClusterConfig::new_small(BINARY, 0)).await.unwrap());
    write_objects(&harness, &objects).await;
    (harness, objects)
}

#[test]
fn released_fixtures_are_unchanged() {
    for (format_version, expected_hash) in (1..).zip(RELEASED_FIXTURE_HASHES) {
        let bytes = std::fs::read(get_fixture_path(format_version)).unwrap();
        assert_eq!(
            xxhash_rust::xxh3::xxh3_64(&bytes),
            expected_hash,
            "format version {format_version}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bucket_of_every_format_version_opens() {
    for format_version in 1..=FORMAT_VERSION {
        let (harness, _) = load_fixture(format_version).await;
        let report = harness.run_command("verify --store STORE --json").await.expect_json();
        assert_eq!(report["database_count"], DATABASE_NAMES.len());
        harness.run_command("export created copy.db --store STORE").await.expect_success();
        assert_eq!(
            query_file(&harness.get_path("copy.db"), "SELECT count(*) FROM rows"),
            LAST_ROW_IDS[2] as i64
        );

        let node = harness.cluster.add_node().await.unwrap();
        node.wait_until_healthy().await.unwrap();
        for database in DATABASE_NAMES {
            let rows = node.client.execute_sql(database, &["SELECT * FROM rows"]).await.unwrap();
            assert_eq!(rows.len() as u64, LAST_ROW_IDS[2]);
            for (row_id, row) in (1..).zip(rows) {
                let content =
                    STANDARD_NO_PAD.decode(row[1].as_str().unwrap().trim_end_matches('='));
                assert_eq!(row[0], row_id);
                assert!(
                    content.unwrap() == generate_content(database, row_id),
                    "{database}, row {row_id}"
                );
            }
            node.client.execute_sql(database, &["DELETE FROM rows WHERE id = 1"]).await.unwrap();
        }
        harness.run_command("db show deleted").await.expect_failure(1, "does not exist");
        assert!(node.terminate().await.unwrap().success());
        harness.run_command("verify --store STORE").await.expect_success();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn format_version_is_raised_only_when_no_earlier_node_runs() {
    let (harness, objects) = load_fixture(1).await;
    let backend = connect_bucket(&harness).background;
    let read_version =
        async || get_format_version(&backend.get("cluster", None).await.unwrap().bytes);
    let (key, heartbeat) = objects.iter().find(|(key, _)| key.starts_with("heartbeats/")).unwrap();
    let write_heartbeats = async {
        for counter in 0u32.. {
            let bytes = [heartbeat, &counter.to_le_bytes()[..]].concat().into();
            write_objects(&harness, [(key, &bytes)]).await;
        }
    };
    let node = tokio::select! {
        () = write_heartbeats => unreachable!("the counter does not end"),
        node = async {
            let node = harness.cluster.add_node().await.unwrap();
            assert_eq!(node.wait_for_exit().await.unwrap().code(), Some(1));
            node
        } => node,
    };
    assert!(node.read_log().contains("a node of an earlier release is running"));
    assert_eq!(read_version().await, Some(1));

    node.start(CacheState::Deleted).await.unwrap();
    node.wait_until_healthy().await.unwrap();
    assert_eq!(read_version().await, Some(FORMAT_VERSION));
}

async fn insert_rows(harness: &Harness, node_index: usize, row_ids: std::ops::RangeInclusive<u64>) {
    let client = harness.cluster.get_client(node_index);
    for row_id in row_ids {
        for database in DATABASE_NAMES {
            let content = hex::encode(generate_content(database, row_id));
            let sql = format!("INSERT INTO rows VALUES ({row_id}, x'{content}')");
            client.execute_sql(database, &[&sql]).await.unwrap();
        }
    }
}

pub async fn block_uploads(harness: &Harness, class: KeyClass) {
    let fault = Fault::new(FaultEffect::Hang).with_kind(RequestKind::Put).with_class(class);
    harness.cluster.get_store().add_fault(fault).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "adds a file to the repository"]
async fn write_fixture() {
    let path = get_fixture_path(FORMAT_VERSION);
    assert!(!path.exists(), "{} exists; delete it only if it was never released", path.display());
    let config = ClusterConfig::new_small(BINARY, 1).with_node_flag("--shard-count", "4");
    let harness = Harness::new(Cluster::start(config).await.unwrap());
    let cluster = &harness.cluster;

    harness.create_file("imported.db", &format!("PRAGMA page_size = 512; {SCHEMA_SQL}"));
    for command in ["db create created", "db create deleted", "db import imported imported.db"] {
        harness.run_command(command).await.expect_success();
    }
    cluster.get_client(0).execute_sql("created", &[SCHEMA_SQL]).await.unwrap();
    insert_rows(&harness, 0, 1..=LAST_ROW_IDS[0]).await;
    let check_backlog = || async {
        ensure!(cluster.sum_metric("flotilla_backlog_bytes").await? == 0.0);
        Ok(())
    };
    wait_until("all rows are in layers", check_backlog).await.unwrap();

    block_uploads(&harness, KeyClass::Layers).await;
    insert_rows(&harness, 0, LAST_ROW_IDS[0] + 1..=LAST_ROW_IDS[1]).await;
    harness.run_command("db delete deleted --yes").await.expect_success();
    cluster.kill_all_nodes();
    cluster.add_node().await.unwrap();
    cluster.wait_until_balanced().await.unwrap();

    block_uploads(&harness, KeyClass::Segments).await;
    insert_rows(&harness, 1, LAST_ROW_IDS[1] + 1..=LAST_ROW_IDS[2]).await;
    cluster.kill_all_nodes();

    let objects = read_objects(&harness).await;
    for prefix in ["blobs/", "layers/", "log/", "segments/"] {
        assert!(objects.keys().any(|key| key.starts_with(prefix)), "no object is under {prefix}");
    }
    let mut records = objects.iter().filter(|(key, _)| key.starts_with("nodes/"));
    assert!(records.any(|(_, bytes)| {
        let record = NodeRecord::decode(bytes).unwrap();
        record.status == NodeStatus::Sealed && !record.segments.is_empty()
    }));
    let connection = Connection::open(path).unwrap();
    connection.execute_batch("BEGIN; CREATE TABLE objects(key TEXT, content BLOB)").unwrap();
    for (key, bytes) in objects {
        connection.execute("INSERT INTO objects VALUES (?, ?)", (key, &*bytes)).unwrap();
    }
    connection.execute_batch("COMMIT").unwrap();
}

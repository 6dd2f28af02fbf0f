//! The frozen stores of a cluster that used what format version 4 added: three log buckets, the catalog, the
//! history, usage totals and an archive. All its nodes were killed.
//!
//! `tests/fixtures/cluster-v4.db` has one row per object, and the tokens and the time that the tests need.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use flotilla_store::{PutCondition, S3Credentials, S3Settings, StoreBackends, create_s3_backends};
use flotilla_testkit::{Cluster, ClusterConfig, STORE_PREFIX, StoreProcess, wait_until};
use flotilla_teststore::KeyClass;
use rusqlite::{Connection, OpenFlags};

use crate::fixture::block_uploads;
use crate::harness::{BINARY, Harness, query_file};
use crate::history::{COUNT_ITEMS, create_items, get_query_status, get_timestamp};

/// XXH3-64 of the file.
const FIXTURE_HASH: u64 = 0x08d67cd2893ec551;
/// Enough for a catalog block.
const IDLE_DATABASE_COUNT: u32 = 40;
const FIRST_ROW_COUNT: i64 = 20;
const LAST_ROW_COUNT: i64 = 7;
const MAX_SIZE_BYTES: u64 = 50 << 20;

fn get_fixture_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/cluster-v4.db")
}

async fn start_stores() -> Harness {
    let mut config = ClusterConfig::new_small(BINARY, 0).with_node_flag("--shard-count", "1");
    config.log_store_count = 3;
    config.has_archive = true;
    Harness::new(Cluster::start_store(config).await.unwrap())
}

fn format_archive_url(harness: &Harness) -> String {
    let address = harness.cluster.get_archive_process().unwrap().address;
    format!("s3://{}/{STORE_PREFIX}?endpoint=http://{address}", harness.get_bucket())
}

fn connect_store(process: &StoreProcess, bucket: &str) -> StoreBackends {
    let credentials = S3Credentials::Static {
        access_key_id: "fixture".to_owned(),
        secret_access_key: "fixture".to_owned(),
        session_token: None,
    };
    let settings = S3Settings::new(Some(format!("http://{}", process.address)), None, credentials);
    create_s3_backends(&format!("s3://{bucket}/{STORE_PREFIX}"), &settings).unwrap()
}

/// Calls `visit` with the name, the process and the bucket of each store.
async fn visit_stores(harness: &Harness, mut visit: impl AsyncFnMut(&str, &StoreProcess, &str)) {
    let (cluster, bucket) = (&harness.cluster, harness.get_bucket());
    visit("main", cluster.get_store_process(), &bucket).await;
    visit("archive", cluster.get_archive_process().unwrap(), &bucket).await;
    for store in cluster.get_log_stores() {
        visit(&store.bucket, &store.process, &store.bucket).await;
    }
}

/// Starts stores without nodes, fills all but `lost_store`, and returns the fixture's values by name.
async fn load_fixture(lost_store: &str) -> (Harness, BTreeMap<String, String>) {
    let connection =
        Connection::open_with_flags(get_fixture_path(), OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    let harness = start_stores().await;
    let mut objects =
        connection.prepare("SELECT key, content FROM objects WHERE store = ?").unwrap();
    visit_stores(&harness, async |name, process, bucket| {
        let backend = connect_store(process, bucket).background;
        let rows = objects.query_map([name], |row| <(String, Vec<u8>)>::try_from(row)).unwrap();
        for (key, bytes) in rows.map(Result::unwrap).filter(|_| name != lost_store) {
            backend.put(&key, bytes.into(), PutCondition::None).await.unwrap();
        }
    })
    .await;
    let mut statement = connection.prepare("SELECT name, value FROM facts").unwrap();
    let facts = statement.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap);
    (harness, facts.collect())
}

/// Starts a node, and checks what every kind of recovery must keep.
async fn check_databases(harness: &Harness, facts: &BTreeMap<String, String>) {
    let node = harness.cluster.add_node().await.unwrap();
    node.wait_until_healthy().await.unwrap();
    let shop = node.client.describe_database("shop").await.unwrap();
    assert_eq!(shop["max_size_bytes"], MAX_SIZE_BYTES);
    assert!(shop["rows_written"].as_i64().unwrap() >= FIRST_ROW_COUNT, "{shop}");
    let token_client = node.client.with_token(Some(&facts["token"]));
    assert_eq!(token_client.query_integer("shop", COUNT_ITEMS).await.unwrap(), LAST_ROW_COUNT);
    let revoked_client = node.client.with_token(Some(&facts["revoked_token"]));
    assert_eq!(get_query_status(&revoked_client, "shop").await, 401);
    assert_eq!(node.client.query_integer("restored", COUNT_ITEMS).await.unwrap(), FIRST_ROW_COUNT);
    for index in 0..IDLE_DATABASE_COUNT {
        let name = format!("idle-{index}");
        let version = node.client.query_integer(&name, "PRAGMA user_version").await.unwrap();
        assert_eq!(version, i64::from(index) + 1);
    }
    harness.run_command("db show deleted").await.expect_failure(1, "does not exist");
}

#[test]
fn fixture_is_unchanged() {
    let bytes = std::fs::read(get_fixture_path()).unwrap();
    assert_eq!(xxhash_rust::xxh3::xxh3_64(&bytes), FIXTURE_HASH);
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_opens_after_the_loss_of_a_log_bucket() {
    let (harness, facts) = load_fixture("log-1").await;
    harness.cluster.get_log_store(1).process.kill();
    check_databases(&harness, &facts).await;
}

/// A node would refuse that time once it is older than the retention.
#[tokio::test(flavor = "multi_thread")]
async fn archive_has_earlier_states_and_deleted_databases() {
    let (harness, facts) = load_fixture("main").await;
    let source = format!("--store {} --timestamp {}", format_archive_url(&harness), facts["time"]);
    for name in ["shop", "deleted"] {
        harness.run_command(&format!("export {name} {name} {source}")).await.expect_success();
        assert_eq!(query_file(&harness.get_path(name), COUNT_ITEMS), FIRST_ROW_COUNT);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_is_recovered_from_its_archive() {
    let (harness, facts) = load_fixture("main").await;
    let output = harness.cluster.build_recovery_command().output().unwrap();
    assert!(output.status.success(), "{output:?}");
    // A recovered cluster needs an empty archive, and no log bucket of the lost one.
    let archive = harness.cluster.get_archive_process().unwrap();
    archive.kill();
    archive.start().await.unwrap();
    harness.cluster.set_log_stores(Vec::new());
    check_databases(&harness, &facts).await;
}

/// Returns the tokens and the time at which `shop` had all its rows.
async fn run_workload(harness: &Harness) -> [(&'static str, String); 3] {
    let node = harness.cluster.add_node().await.unwrap();
    node.wait_until_healthy().await.unwrap();
    let run_command = async |command: &str| harness.run_command(command).await.expect_success();
    for name in ["shop", "restored", "deleted"] {
        create_items(harness, name, FIRST_ROW_COUNT as u32).await;
    }
    let time = get_timestamp();
    let revoked_token = run_command("token create shop").await;
    run_command("token revoke shop").await;
    let token = run_command("token create shop").await;
    run_command(&format!("db config shop --max-size {MAX_SIZE_BYTES}")).await;
    run_command("db delete deleted --yes").await;
    node.client.execute_sql("restored", &["DELETE FROM items"]).await.unwrap();
    for index in 0..IDLE_DATABASE_COUNT {
        let (name, sql) = (format!("idle-{index}"), format!("PRAGMA user_version = {}", index + 1));
        node.client.create_database(&name).await.unwrap();
        node.client.execute_sql(&name, &[&sql]).await.unwrap();
    }
    // Idle databases reach the catalog after 1.5 snapshot periods.
    tokio::time::sleep(std::time::Duration::from_secs(15)).await;

    // These two changes stay in the log buckets.
    block_uploads(harness, KeyClass::Segments).await;
    run_command(&format!("db restore restored --timestamp {time}")).await;
    let sql = format!("DELETE FROM items WHERE id > {LAST_ROW_COUNT}");
    node.client.execute_sql("shop", &[&sql]).await.unwrap();
    let end_time = get_timestamp();
    let list = format!("list --store {}", format_archive_url(harness));
    let check_archive = async || {
        let stderr = harness.run_command(&list).await.stderr;
        ensure!(crate::archive::parse_complete_time(&stderr) > Some(end_time), "{stderr}");
        Ok(())
    };
    wait_until("the archive is complete", check_archive).await.unwrap();
    node.kill();
    [("time", time.to_string()), ("token", token), ("revoked_token", revoked_token)]
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "adds a file to the repository"]
async fn write_cluster_fixture() {
    let path = get_fixture_path();
    assert!(!path.exists(), "{} exists, and is frozen", path.display());
    let harness = start_stores().await;
    let facts = run_workload(&harness).await;
    let connection = Connection::open(path).unwrap();
    let schema = "CREATE TABLE objects(store, key, content); CREATE TABLE facts(name, value)";
    connection.execute_batch(&format!("BEGIN; {schema}")).unwrap();
    for (name, value) in facts {
        connection.execute("INSERT INTO facts VALUES (?, ?)", (name, value.trim())).unwrap();
    }
    visit_stores(&harness, async |name, process, bucket| {
        let (backend, prefix) =
            (connect_store(process, bucket).background, format!("{STORE_PREFIX}/"));
        for full_key in process.control.list_keys(bucket, &prefix).await.unwrap() {
            let key = &full_key[prefix.len()..];
            let bytes = backend.get(key, None).await.unwrap().bytes;
            connection
                .execute("INSERT INTO objects VALUES (?, ?, ?)", (name, key, &*bytes))
                .unwrap();
        }
    })
    .await;
    for kind in ["FLOTCATB", "FLOTIDEN", "FLOTLOGB", "FLOTMARK", "FLOTSLOT"] {
        let sql = "SELECT EXISTS (SELECT 1 FROM objects WHERE instr(content, ?))";
        let is_present: bool =
            connection.query_row(sql, [kind.as_bytes()], |row| row.get(0)).unwrap();
        assert!(is_present, "no object has the envelope {kind}");
    }
    connection.execute_batch("COMMIT").unwrap();
}

use flotilla_testkit::STORE_PREFIX;
use flotilla_teststore::{Damage, KeyClass, RequestKind};

use crate::fixture::{load_fixture, write_objects};
use crate::harness::{Harness, STORE_CALLER, format_items_sql, query_file};

#[tokio::test(flavor = "multi_thread")]
async fn export_shows_every_acknowledged_commit_without_a_node_or_a_write() {
    let harness = Harness::start(1).await;
    harness.create_file("app.db", &format_items_sql(10_000));
    harness.run_command("db import app app.db").await.expect_success();
    harness.run_command("db create empty").await.expect_success();
    harness.run_command("export app live.db --store STORE").await.expect_success();
    harness.assert_equal_files("app.db", "live.db");
    harness.run_command("verify --store STORE").await.expect_success();
    harness
        .cluster
        .get_client(0)
        .execute_sql("app", &["DELETE FROM items WHERE id = 7"])
        .await
        .unwrap();
    harness.cluster.kill_all_nodes();

    harness.run_command("export app copy.db --store STORE").await.expect_success();
    let dump = harness.run_command("export app - --store STORE").await.expect_success();
    harness.create_file("restored.db", &dump);
    for file_name in ["copy.db", "restored.db"] {
        assert_eq!(query_file(&harness.get_path(file_name), "SELECT count(*) FROM items"), 9_999);
    }
    harness.run_command("export empty empty.db --store STORE").await.expect_success();
    assert_eq!(query_file(&harness.get_path("empty.db"), "SELECT count(*) FROM sqlite_schema"), 0);
    harness
        .run_command("export missing missing.db --store STORE")
        .await
        .expect_failure(1, "does not exist");
    assert!(!harness.get_path("missing.db").exists());
    harness.run_command("verify --store STORE/other").await.expect_failure(1, "it has no cluster");
    let report = harness.run_command("verify --store STORE --json").await.expect_json();
    assert_eq!(report["database_count"], 2);

    let counters = harness.cluster.get_store().get_counters().await.unwrap();
    let count_requests = |is_read: bool| {
        let totals = counters.sum_requests(|row| {
            row.caller == STORE_CALLER
                && matches!(row.kind, RequestKind::Get | RequestKind::List) == is_read
        });
        totals.request_count
    };
    assert!(count_requests(true) > 0);
    assert_eq!(count_requests(false), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_reports_each_deleted_or_damaged_object() {
    let (harness, objects) = load_fixture(flotilla_format::FORMAT_VERSION).await;
    let (store, bucket) = (harness.cluster.get_store(), harness.get_bucket());
    for prefix in ["shards/", "nodes/", "layers/", "segments/", "blobs/"] {
        let (key, bytes) = objects
            .iter()
            .filter(|(key, _)| key.starts_with(prefix))
            .max_by_key(|(_, bytes)| bytes.len())
            .unwrap();
        let full_key = format!("{STORE_PREFIX}/{key}");
        // `verify` does not read the step of the history that may end a pack.
        let size =
            bytes.windows(8).position(|kind| kind == b"FLOTSTEP").unwrap_or(bytes.len()) as u64;
        for damage in [
            None,
            Some(Damage::FlipByte { offset: size - 1 }),
            Some(Damage::Truncate { size: size / 2 }),
        ] {
            match damage {
                None => store.delete_object(&bucket, &full_key).await.unwrap(),
                Some(damage) => store.damage_object(&bucket, &full_key, damage).await.unwrap(),
            }
            let outcome = harness.run_command("verify --store STORE").await;
            assert!(outcome.stdout.contains(key), "{key}, {damage:?}: {outcome:?}");
            outcome.expect_failure(4, "the bucket is damaged");
            write_objects(&harness, [(key, bytes)]).await;
        }
    }
    harness.run_command("verify --store STORE").await.expect_success();
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_reads_a_damaged_log_once_and_not_for_each_shard() {
    let (harness, objects) = load_fixture(flotilla_format::FORMAT_VERSION).await;
    let (store, bucket) = (harness.cluster.get_store(), harness.get_bucket());
    for key in objects.keys().filter(|key| key.starts_with("segments/")) {
        store.delete_object(&bucket, &format!("{STORE_PREFIX}/{key}")).await.unwrap();
    }
    harness.run_command("verify --store STORE").await.expect_failure(4, "the bucket is damaged");
    let counters = store.get_counters().await.unwrap();
    let reads =
        counters.sum_requests(|row| row.kind == RequestKind::Get && row.class == KeyClass::Nodes);
    let record_count = objects.keys().filter(|key| key.starts_with("nodes/")).count() as u64;
    // Four reads of each record, and their hedges.
    assert!(reads.request_count <= 12 * record_count, "{reads:?} for {record_count} records");
}

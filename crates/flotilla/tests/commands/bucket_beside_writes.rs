//! `verify` and `export --store`, while the owner replaces and deletes packs.

use anyhow::ensure;
use flotilla_format::keys::{format_manifest_key, format_pack_key};
use flotilla_format::{DatabaseName, Manifest, StoredFormat};
use flotilla_testkit::{Cluster, ClusterConfig, STORE_PREFIX, wait_until};
use flotilla_teststore::{Fault, FaultEffect, KeyClass};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::connect_bucket;
use crate::harness::{BINARY, Harness, Outcome, STORE_CALLER, format_items_sql, query_file};

/// A page from another state changes one of the two sums.
const CONSISTENCY_SQL: &str = "SELECT (SELECT sum(label) FROM items) - sum(value) FROM total";

async fn start_harness(row_count: u32, snapshot_period: &str) -> Harness {
    let config = ClusterConfig::new_small(BINARY, 1)
        .with_node_flag("--snapshot-period", snapshot_period)
        .with_node_flag("--history-retention", "0s");
    let harness = Harness::new(Cluster::start(config).await.unwrap());
    let sql = format_items_sql(row_count)
        + "DROP INDEX items_by_label; UPDATE items SET label = 0; CREATE TABLE total AS SELECT 0 AS value; VACUUM";
    harness.create_file("app.db", &sql);
    harness.run_command("db import app app.db").await.expect_success();
    harness
}

async fn update_rows(harness: &Harness, condition: &str) {
    let update =
        format!("UPDATE items SET label = label + 1, content = randomblob(900) WHERE {condition}");
    let statements = ["BEGIN", &update, "UPDATE total SET value = value + changes()", "COMMIT"];
    harness.cluster.get_client(0).execute_sql("app", &statements).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn packs_that_are_replaced_during_each_read_are_not_damage() {
    let run_command = async |command: &str| {
        let harness = start_harness(200, "400ms").await;
        let store = harness.cluster.get_store();
        let (bucket, prefix) = (harness.get_bucket(), format!("{STORE_PREFIX}/layers/"));
        let hold =
            Fault::new(FaultEffect::Hold).with_caller(STORE_CALLER).with_class(KeyClass::Layers);
        let mut fault = store.add_fault(hold.clone()).await.unwrap();
        let replace_packs = async {
            for _ in 0..8 {
                let check_read = || async {
                    ensure!(store.get_trigger_count(fault).await? > 0);
                    Ok(())
                };
                wait_until("the command reads a layer", check_read).await.unwrap();
                let keys = store.list_keys(&bucket, &prefix).await.unwrap();
                let check_deletion = || async {
                    update_rows(&harness, "true").await;
                    ensure!(
                        store
                            .list_keys(&bucket, &prefix)
                            .await?
                            .iter()
                            .all(|key| !keys.contains(key))
                    );
                    Ok(())
                };
                wait_until("the packs are deleted", check_deletion).await.unwrap();
                let next_fault = store.add_fault(hold.clone()).await.unwrap();
                store.remove_fault(std::mem::replace(&mut fault, next_fault)).await.unwrap();
            }
            store.remove_fault(fault).await.unwrap();
            std::future::pending().await
        };
        tokio::select! {
            outcome = harness.run_command(command) => drop(outcome.expect_success()),
            () = replace_packs => {}
        }
        harness
    };
    let (_, harness) = tokio::join!(
        run_command("verify --store STORE"),
        run_command("export app copy.db --store STORE")
    );
    assert_eq!(query_file(&harness.get_path("copy.db"), CONSISTENCY_SQL), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn export_over_a_slow_link_shows_one_state_of_a_busy_database() {
    const ROW_COUNT: u32 = 20_000;
    let harness = start_harness(ROW_COUNT, "400ms").await;
    let link =
        Fault::new(FaultEffect::Link { bytes_per_second: 5_000_000 }).with_caller(STORE_CALLER);
    harness.cluster.get_store().add_fault(link).await.unwrap();
    let mut random = StdRng::seed_from_u64(1);
    update_rows(&harness, "id % 4 = 0").await;
    let export = harness.spawn_command("export app copy.db --store STORE");
    // The writes end, so that the export can complete at any speed. Complete rewrites delete packs.
    let write_rows = async {
        for index in 0..300 {
            let ids: Vec<_> =
                (0..20).map(|_| random.random_range(1..=ROW_COUNT).to_string()).collect();
            let range = if index % 50 == 10 { "OR id < 9000" } else { "" };
            update_rows(&harness, &format!("id IN ({}) {range}", ids.join(","))).await;
        }
    };
    tokio::join!(Outcome::wait_for_process(export), write_rows).0.expect_success();
    let path = harness.get_path("copy.db");
    assert_eq!(query_file(&path, CONSISTENCY_SQL), 0);
    assert!(query_file(&path, "SELECT value FROM total") >= i64::from(ROW_COUNT / 4));
}

/// Returns the key of the oldest pack of the last region of `app`, in the snapshot that a revocation forces.
async fn find_last_pack(harness: &Harness) -> String {
    harness.run_command("token revoke app").await.expect_success();
    let status = harness.run_command("status --json").await.expect_json();
    let name: DatabaseName = "app".parse().unwrap();
    let shard = name.get_shard(status["shard_count"].as_u64().unwrap() as u32);
    let object = connect_bucket(harness).background.get(&format_manifest_key(shard), None).await;
    let manifest = Manifest::decode(&object.unwrap().bytes).unwrap();
    let entry = manifest.databases.iter().find(|entry| entry.name == name).unwrap();
    format!("{STORE_PREFIX}/{}", format_pack_key(shard, entry.layers.last().unwrap().pack))
}

fn has_exported_first_region(harness: &Harness) -> bool {
    let paths = std::fs::read_dir(harness.get_path("")).unwrap().map(|entry| entry.unwrap().path());
    let mut paths = paths.filter(|path| path.to_string_lossy().contains(".flotilla-export-"));
    paths.any(|path| std::fs::read(path).unwrap().starts_with(b"SQLite"))
}

#[tokio::test(flavor = "multi_thread")]
async fn export_shows_one_state_after_a_large_commit_or_a_restore() {
    let check_export = async |is_restore: bool| {
        let harness = start_harness(26_000, "1h").await;
        let (store, bucket) = (harness.cluster.get_store(), harness.get_bucket());
        let key = find_last_pack(&harness).await;
        let hold = Fault::new(FaultEffect::Hold).with_caller(STORE_CALLER).with_key_prefix(&key);
        let fault = store.add_fault(hold).await.unwrap();
        let export = harness.spawn_command("export app copy.db --store STORE");
        let check_first_region = || async {
            ensure!(has_exported_first_region(&harness));
            Ok(())
        };
        wait_until("the first region is exported", check_first_region).await.unwrap();
        if is_restore {
            let update = "UPDATE items SET label = 1; UPDATE total SET value = changes()";
            harness.create_file("app.db", update);
            harness.run_command("db restore app --file app.db").await.expect_success();
        } else {
            update_rows(&harness, "id > 5000 OR id % 16 = 0").await;
        }
        // The snapshot adds a layer above those of the replacement.
        update_rows(&harness, "id = 1").await;
        assert_ne!(find_last_pack(&harness).await, key);
        let check_deletion = || async {
            ensure!(store.list_keys(&bucket, &key).await?.is_empty());
            Ok(())
        };
        wait_until("the pack is deleted", check_deletion).await.unwrap();
        store.remove_fault(fault).await.unwrap();
        Outcome::wait_for_process(export).await.expect_success();
        let path = harness.get_path("copy.db");
        let client = harness.cluster.get_client(0);
        let query = "SELECT sum(label) FROM items";
        assert_eq!(query_file(&path, query), client.query_integer("app", query).await.unwrap());
        assert_eq!(query_file(&path, CONSISTENCY_SQL), 0);
    };
    tokio::join!(check_export(false), check_export(true));
}

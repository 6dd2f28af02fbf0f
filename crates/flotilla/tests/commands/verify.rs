//! Damage to the objects that no claim reads: batches of a log that is not sealed, receipt files, and the history.

use anyhow::ensure;
use flotilla_format::keys::format_manifest_key;
use flotilla_format::{Manifest, NodeRecord, ShardId, StoredFormat};
use flotilla_testkit::{build_pipeline, wait_until};

use crate::damage_fixture::{Fixture, LATE_UPLOAD_TIME, NEIGHBOUR, VICTIM, flip_last_byte};
use crate::fixture::write_objects;

#[tokio::test(flavor = "multi_thread")]
async fn deleted_batch_of_a_log_that_is_not_sealed_fails_verify_and_export() {
    let fixture = Fixture::start("1h").await;
    let keys = fixture.insert_tracked_row("log").await;
    fixture.insert_row(VICTIM).await;
    fixture.kill_node().await;
    fixture.delete_objects(&keys).await;
    fixture.expect_problem(&keys).await;
    let command = format!("export {} - --store STORE", fixture.names[VICTIM]);
    fixture.harness.run_command(&command).await.expect_failure(1, &keys[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_names_a_damaged_batch_whose_records_have_another_copy() {
    let fixture = Fixture::start("1h").await;
    let keys = fixture.insert_tracked_row("log").await;
    fixture.kill_node().await;
    fixture.start_node().await;
    fixture.expect_row_counts(&[(VICTIM, 1)]).await;
    let flip_summary_byte = |bytes: &mut Vec<u8>| bytes[11] ^= 1;
    fixture.overwrite_objects(&keys, flip_summary_byte).await;
    fixture.expect_problem(&keys).await;
    fixture.overwrite_objects(&keys, flip_summary_byte).await;
    fixture.harness.run_command("verify --store STORE").await.expect_success();
    fixture.overwrite_objects(&keys, flip_last_byte).await;
    fixture.expect_problem(&keys).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_receipt_file_is_named_and_affects_only_its_own_keys() {
    let check_damage =
        async |kind: &[u8], damage: Option<fn(&mut Vec<u8>)>, is_receipt_lost: bool| {
            let fixture = Fixture::start("1h").await;
            let node = fixture.harness.cluster.get_node(0);
            let insert_row = async |database: usize, key: &str| {
                let path = format!("/db/{}/v3/pipeline", fixture.names[database]);
                let body = build_pipeline(&["INSERT INTO t VALUES (1)"]).to_string();
                let headers = [("idempotency-key", key)];
                node.client.send_request("POST", &path, &headers, body).await.unwrap()
            };
            let response = insert_row(VICTIM, "stored").await.require_success().unwrap().get_text();
            assert!(node.terminate().await.unwrap().success());
            tokio::time::sleep(LATE_UPLOAD_TIME).await;
            let mut keys = Vec::new();
            for key in fixture.list_keys("layers").await {
                keys.extend(fixture.read_object(&key).await.starts_with(kind).then_some(key));
            }
            fixture.harness.run_command("verify --store STORE").await.expect_success();
            match damage {
                Some(damage) => drop(fixture.overwrite_objects(&keys, damage).await),
                None => fixture.delete_objects(&keys).await,
            }
            fixture.start_node().await;
            node.wait_until_healthy().await.unwrap();
            for database in [VICTIM, NEIGHBOUR] {
                insert_row(database, "new").await.require_success().unwrap();
            }
            let repetition = insert_row(VICTIM, "stored").await.get_text();
            if is_receipt_lost {
                assert!(
                    repetition.contains("OUTCOME_UNKNOWN") && repetition.contains(&keys[0]),
                    "{repetition}"
                );
            } else {
                assert_eq!(repetition, response);
            }
            fixture.expect_row_counts(&[(VICTIM, 2), (NEIGHBOUR, 1)]).await;
            fixture.expect_problem(&keys).await;
        };
    tokio::join!(
        check_damage(b"FLOTRCPT", None, true),
        check_damage(b"FLOTRCPT", Some(|bytes| bytes[12] ^= 1), true),
        check_damage(b"FLOTRCPT", Some(flip_last_byte), false),
        check_damage(b"FLOTRIDX", None, false),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_finds_damage_of_objects_that_only_the_history_needs() {
    let fixture = Fixture::start_with_snapshots("50ms", "200ms").await;
    let (harness, name) = (&fixture.harness, &fixture.names[VICTIM]);
    let client = harness.cluster.get_client(0);
    let command = "verify --store STORE --history 1h";
    for _ in 0..4 {
        client.execute_sql(name, &["INSERT INTO t VALUES (randomblob(100000))"]).await.unwrap();
        // A revocation waits for a snapshot.
        harness.run_command(&format!("token revoke {name}")).await.expect_success();
        harness.run_command(command).await.expect_success();
    }
    let mut old_keys = Vec::new();
    for directory in ["blobs", "segments", "layers"] {
        old_keys.push(fixture.list_keys(directory).await);
    }
    for name in &fixture.names {
        client.delete_database(name).await.unwrap();
    }
    assert!(harness.cluster.get_node(0).terminate().await.unwrap().success());
    fixture.start_node().await;
    let is_collected = async || {
        ensure!(fixture.list_keys("heartbeats").await.len() == 1, "the first log is not collected");
        Ok(())
    };
    wait_until("the first log is collected", is_collected).await.unwrap();
    fixture.kill_node().await;
    // A step ends its pack, and every `verify` reads it.
    let flip_step = |bytes: &mut Vec<u8>| {
        if let Some(offset) = bytes.windows(8).position(|kind| kind == b"FLOTSTEP") {
            bytes[offset + 20] ^= 1;
        }
    };
    fixture.overwrite_objects(&old_keys[2], flip_step).await;
    fixture.expect_problem(&old_keys[2]).await;
    fixture.overwrite_objects(&old_keys[2], flip_step).await;
    for keys in old_keys {
        // A hedged upload can leave a copy that nothing needs, so each object of the kind is damaged.
        let flip_byte = |bytes: &mut Vec<u8>| {
            let is_step = bytes.starts_with(b"FLOTSTEP");
            bytes[20] ^= u8::from(!is_step);
        };
        fixture.overwrite_objects(&keys, flip_byte).await;
        harness.run_command("verify --store STORE").await.expect_success();
        let output = harness.run_command(command).await.expect_failure(4, "is damaged");
        assert!(keys.iter().any(|key| output.contains(key)), "{keys:?}: {output}");
        fixture.overwrite_objects(&keys, flip_byte).await;
    }
    harness.run_command(command).await.expect_success();
    fixture.delete_objects(&fixture.list_keys("log-histories").await).await;
    let output = harness.run_command(command).await.expect_failure(4, "is damaged");
    assert!(output.contains("lacks record"), "{output}");
}

/// Runs `sql` in the victim, and returns the new objects in `directory`.
async fn list_written_keys(fixture: &Fixture, directory: &str, sql: &str) -> Vec<String> {
    let previous_keys = fixture.list_keys(directory).await;
    let client = fixture.harness.cluster.get_client(0);
    client.execute_sql(&fixture.names[VICTIM], &[sql]).await.unwrap();
    let mut keys = fixture.list_keys(directory).await;
    keys.retain(|key| !previous_keys.contains(key));
    assert!(!keys.is_empty());
    keys
}

async fn expect_all_problems(fixture: &Fixture, options: &str, keys: &[String]) {
    let outcome = fixture.harness.run_command(&format!("verify --store STORE{options}")).await;
    let output = outcome.expect_failure(4, "is damaged");
    assert!(keys.iter().all(|key| output.contains(key)), "{keys:?}: {output}");
}

const LARGE_INSERT: &str = "INSERT INTO t SELECT randomblob(1000) FROM generate_series(1, 20000)";

#[tokio::test(flavor = "multi_thread")]
async fn verify_names_all_damaged_objects_of_a_database_and_of_a_shard() {
    let fixture = Fixture::start("1h").await;
    let packs = list_written_keys(&fixture, "layers", LARGE_INSERT).await;
    let revocation = format!("token revoke {}", fixture.names[VICTIM]);
    fixture.harness.run_command(&revocation).await.expect_success();
    let mut blobs = Vec::new();
    for _ in 0..2 {
        let sql = "INSERT INTO t VALUES (randomblob(1500000))";
        blobs.extend(list_written_keys(&fixture, "blobs", sql).await);
    }
    fixture.kill_node().await;
    fixture.delete_objects(&packs).await;
    expect_all_problems(&fixture, "", &packs).await;
    // The shard's state then cannot be loaded.
    fixture.delete_objects(&blobs).await;
    expect_all_problems(&fixture, "", &[packs, blobs].concat()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_finds_missing_packs_that_only_a_record_of_the_history_names() {
    let check_history = async |has_snapshot: bool| {
        let fixture = Fixture::start("50ms").await;
        let (harness, name) = (&fixture.harness, &fixture.names[VICTIM]);
        let packs = list_written_keys(&fixture, "layers", LARGE_INSERT).await;
        harness.run_command(&format!("db delete {name} --yes")).await.expect_success();
        if has_snapshot {
            let revocation = format!("token revoke {}", fixture.names[NEIGHBOUR]);
            harness.run_command(&revocation).await.expect_success();
        }
        fixture.kill_node().await;
        harness.run_command("verify --store STORE --history 1h").await.expect_success();
        fixture.delete_objects(&packs).await;
        harness.run_command("verify --store STORE").await.expect_success();
        expect_all_problems(&fixture, " --history 1h", &packs).await;
    };
    tokio::join!(check_history(false), check_history(true));
}

/// Release 0.5.0 stored no horizon, and its segments expired slightly ahead of the start times in the manifests.
#[tokio::test(flavor = "multi_thread")]
async fn verify_accepts_segments_that_have_expired_without_a_horizon() {
    let fixture = Fixture::start_with_snapshots("50ms", "200ms").await;
    let (harness, command) = (&fixture.harness, "verify --store STORE --history 1h");
    let write_retired_segments = async || {
        for _ in 0..3 {
            fixture.insert_row(VICTIM).await;
            // A revocation waits for a snapshot.
            let revocation = format!("token revoke {}", fixture.names[VICTIM]);
            harness.run_command(&revocation).await.expect_success();
        }
        tokio::time::sleep(LATE_UPLOAD_TIME).await;
        let keys = fixture.list_keys("segments").await;
        let check_retirement = async || {
            for key in fixture.list_keys("nodes").await {
                let record = NodeRecord::decode(&fixture.read_object(&key).await)?;
                ensure!(record.segments.is_empty(), "{record:?}");
            }
            Ok(())
        };
        wait_until("all segments have retired", check_retirement).await.unwrap();
        keys
    };
    let read_manifest = async |shard| {
        Manifest::decode(&fixture.read_object(&format_manifest_key(ShardId(shard))).await).unwrap()
    };
    let expired_keys = write_retired_segments().await;
    let mut start_times_ms = Vec::new();
    for (shard, lag_ms) in [(0, 1), (1, 0)] {
        start_times_ms.push(read_manifest(shard).await.history.steps.get_end_time_ms() - lag_ms);
    }
    write_retired_segments().await;
    fixture.kill_node().await;
    for (shard, start_time_ms) in (0..).zip(start_times_ms) {
        let mut manifest = read_manifest(shard).await;
        manifest.history.start_time_ms = start_time_ms;
        write_objects(harness, [(&format_manifest_key(ShardId(shard)), &manifest.encode())]).await;
    }
    fixture.delete_objects(&expired_keys).await;
    harness.run_command(command).await.expect_success();
    fixture.delete_objects(&fixture.list_keys("segments").await).await;
    harness.run_command(command).await.expect_failure(4, "is damaged");
}

//! A damaged object stops only the shards that need it, and `repair` gives up no more than it reports.

use anyhow::ensure;
use flotilla_format::keys::format_manifest_key;
use flotilla_format::{InheritedLog, Manifest, NodeRecord, Sequence, ShardId, StoredFormat};
use flotilla_testkit::{STORE_PREFIX, wait_until};
use flotilla_teststore::{Fault, FaultEffect, RequestKind};
use serde_json::json;

use crate::damage_fixture::{Fixture, LATE_UPLOAD_TIME, NEIGHBOUR, OTHER, VICTIM, flip_last_byte};
use crate::fixture::write_objects;
use crate::harness::{Outcome, STORE_CALLER};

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
    let outcome = harness.run_command("repair --store STORE --yes --reset-shard 2").await;
    outcome.expect_failure(1, "--reset-shard 2 must be below the shard count 2");
    let output = harness
        .run_command("repair --store STORE --yes --reset-shard 0 --reset-shard 1")
        .await
        .expect_success();
    assert!(output.contains("shard 0 is reset") && !output.contains("shard 1"), "{output}");
    let create_database = || async {
        let outcome = harness.run_command(&format!("db create {}", fixture.names[VICTIM])).await;
        ensure!(outcome.exit_code == Some(0), "{outcome:?}");
        Ok(())
    };
    wait_until("the empty shard serves", create_database).await.unwrap();
    fixture.expect_row_counts(&[(OTHER, 1)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_adjacent_batches_lose_nothing() {
    let fixture = Fixture::start("1h").await;
    let mut keys = fixture.insert_tracked_row("log").await;
    let later_keys = fixture.insert_tracked_row("log").await;
    let mut originals = fixture.overwrite_objects(&keys, Vec::clear).await;
    originals.extend(fixture.damage_objects(&later_keys, flip_last_byte).await);
    fixture.expect_error(VICTIM, &keys).await;
    write_objects(&fixture.harness, keys.iter().zip(&originals)).await;
    fixture.expect_error(VICTIM, &later_keys).await;
    keys.extend(later_keys);
    write_objects(&fixture.harness, keys.iter().zip(&originals)).await;
    fixture.expect_row_counts(&[(VICTIM, 2)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_replaces_a_deleted_segment_by_its_intact_batches() {
    // More batches than a claim reads before it has tried the segments.
    const ROW_COUNT: u64 = 40;
    let fixture = Fixture::start("1h").await;
    for _ in 0..ROW_COUNT {
        fixture.insert_row(VICTIM).await;
    }
    fixture.kill_node().await;
    fixture.start_node().await;
    fixture.expect_row_counts(&[(VICTIM, ROW_COUNT), (OTHER, 0)]).await;
    let keys = fixture.list_keys("segments").await;
    fixture.kill_node().await;
    fixture.delete_objects(&keys).await;
    fixture.start_node().await;
    fixture.expect_error(VICTIM, &keys).await;
    let report = fixture.repair().await;
    assert_eq!((&report["losses"], &report["recovered_shards"]), (&json!([]), &json!([0, 1])));
    fixture.expect_row_counts(&[(VICTIM, ROW_COUNT), (OTHER, 0)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_names_the_databases_of_a_lost_batch_before_its_first_write() {
    let fixture = Fixture::start("1h").await;
    let keys = fixture.insert_tracked_row("log").await;
    fixture.damage_objects(&keys, Vec::clear).await;
    fixture.expect_error(VICTIM, &keys).await;
    let store = fixture.harness.cluster.get_store();
    let fault = Fault::new(FaultEffect::Hold).with_caller(STORE_CALLER).with_kind(RequestKind::Put);
    let fault_id = store.add_fault(fault).await.unwrap();
    let mut process = fixture.harness.spawn_command("repair --store STORE --yes");
    let check_write = || async {
        ensure!(store.get_trigger_count(fault_id).await? > 0);
        Ok(())
    };
    wait_until("the command writes", check_write).await.unwrap();
    process.start_kill().unwrap();
    let output = Outcome::wait_for_process(process).await.stdout;
    assert!(output.contains(&format!("database {} may lose", fixture.names[VICTIM])), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn start_without_the_cluster_object_creates_no_manifest() {
    let fixture = Fixture::start("100ms").await;
    fixture.kill_node().await;
    fixture.delete_objects(&["cluster".to_owned(), format_manifest_key(ShardId(0))]).await;
    let node = fixture.harness.cluster.add_node().await.unwrap();
    assert_eq!(node.wait_for_exit().await.unwrap().code(), Some(1));
    assert!(node.read_log().contains("the prefix has data, but no object `cluster`"));
    assert_eq!(fixture.list_keys("shards").await, [format_manifest_key(ShardId(1))]);
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_does_not_undo_a_revocation() {
    let fixture = Fixture::start("1h").await;
    let (harness, name) = (&fixture.harness, &fixture.names[VICTIM]);
    let token = harness.run_command(&format!("token create {name}")).await.expect_success();
    tokio::time::sleep(LATE_UPLOAD_TIME).await;
    let earlier_keys = fixture.list_keys("log").await;
    harness.run_command(&format!("token revoke {name}")).await.expect_success();
    fixture.kill_node().await;
    let mut keys = fixture.list_keys("log").await;
    keys.retain(|key| !earlier_keys.contains(key));
    fixture.overwrite_objects(&keys, |bytes| bytes.fill(0)).await;
    fixture.start_node().await;
    fixture.expect_error(OTHER, &keys).await;
    fixture.repair().await;
    fixture.expect_row_counts(&[(VICTIM, 0)]).await;
    let client = harness.cluster.get_client(0).with_token(Some(token.trim()));
    let response = client.send_pipeline(name, &json!({"requests": []})).await.unwrap();
    assert_eq!(response.status, 401);
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_manifest_is_named_and_is_repaired_only_on_request() {
    tokio::join!(
        check_outdated_manifest(true, false),
        check_outdated_manifest(false, false),
        check_outdated_manifest(true, true)
    );
}

/// With `has_inherited_log`, the copy's missing record is in a log that has no later one.
async fn check_outdated_manifest(restores_latest: bool, has_inherited_log: bool) {
    let fixture = Fixture::start_with_snapshots("100ms", "1s").await;
    let keys = [format_manifest_key(ShardId(0))];
    let read_manifest = async || Manifest::decode(&fixture.read_object(&keys[0]).await).unwrap();
    let check_snapshot = || async {
        ensure!(read_manifest().await.checkpoint.0 >= 4, "a creation or a table is in no snapshot");
        Ok(())
    };
    wait_until("a snapshot has both tables", check_snapshot).await.unwrap();
    let mut outdated = read_manifest().await;
    fixture.insert_row(VICTIM).await;
    let check_trimming = || async {
        let record = fixture.read_object(&fixture.list_keys("nodes").await[0]).await;
        let record = NodeRecord::decode(&record)?;
        // Three creations, three tables and the row.
        ensure!(record.segmented_lsn.0 == 7 && record.segments.is_empty(), "{record:?}");
        Ok(())
    };
    wait_until("the log is trimmed", check_trimming).await.unwrap();
    if has_inherited_log {
        let (incarnation, last_sequence) = (outdated.owner.unwrap(), outdated.checkpoint + 1);
        outdated.inherit_log(InheritedLog { incarnation, last_sequence, parts: Vec::new() });
        outdated.owner = None;
    }
    // The log keeps the next record, since no further snapshot is stored.
    let fault = Fault::new(FaultEffect::Hang).with_key_prefix(format!("{STORE_PREFIX}/layers/"));
    let store = fixture.harness.cluster.get_store();
    let fault_id = store.add_fault(fault).await.unwrap();
    fixture.insert_row(VICTIM).await;
    fixture.kill_node().await;
    store.remove_fault(fault_id).await.unwrap();
    let latest = fixture.overwrite_objects(&keys, |bytes| *bytes = outdated.encode().into()).await;
    fixture.start_node().await;

    fixture.expect_error(VICTIM, &keys).await;
    fixture.expect_problem(&keys).await;
    fixture.expect_problem(&fixture.list_keys("nodes").await).await;
    let refusal = fixture.harness.run_command("repair --store STORE --yes").await;
    assert!(refusal.expect_failure(4, "is damaged").contains("outdated copy"));
    if restores_latest {
        write_objects(&fixture.harness, [(&keys[0], &latest[0])]).await;
        fixture.expect_row_counts(&[(VICTIM, 2)]).await;
    } else {
        let command = "repair --store STORE --yes --reset-shard 0";
        let report = fixture.harness.run_command(command).await.expect_success();
        assert!(report.contains("lost records: 1\n"), "{report}");
    }
    fixture.expect_row_counts(&[(NEIGHBOUR, 0)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reset_of_an_outdated_manifest_revives_no_revoked_token() {
    use crate::history::{create_token_client, get_query_status};
    let fixture = Fixture::start_with_snapshots("100ms", "1s").await;
    let (harness, keys) = (&fixture.harness, [format_manifest_key(ShardId(0))]);
    let (client, [victim, neighbour, other]) = (&harness.cluster.get_client(0), &fixture.names);
    let run_command = async |command: String| harness.run_command(&command).await.expect_success();
    // It waits for a snapshot.
    run_command(format!("token revoke {victim}")).await;
    let mut token_clients = Vec::new();
    for name in &fixture.names {
        token_clients.push(create_token_client(client, name).await);
    }
    client.delete_database(neighbour).await.unwrap();
    let read_outdated = async || {
        let bytes = fixture.read_object(&keys[0]).await;
        ensure!(!Manifest::decode(&bytes)?.history.deletions.is_empty());
        Ok(bytes)
    };
    let outdated = wait_until("a snapshot has the deletion", read_outdated).await.unwrap();
    run_command(format!("db undelete {neighbour}")).await;
    for name in [victim, neighbour] {
        run_command(format!("token revoke {name}")).await;
    }
    let last_sequence = Manifest::decode(&fixture.read_object(&keys[0]).await).unwrap().checkpoint;
    let check_trimming = async || {
        let record =
            NodeRecord::decode(&fixture.read_object(&fixture.list_keys("nodes").await[0]).await)?;
        // The other shard has a creation and a table.
        ensure!(record.segmented_lsn.0 >= last_sequence.0 + 2 && record.segments.is_empty());
        Ok(())
    };
    wait_until("the log is trimmed", check_trimming).await.unwrap();
    fixture.damage_objects(&keys, |bytes| *bytes = outdated.to_vec()).await;
    fixture.expect_error(VICTIM, &keys).await;
    let report = run_command("repair --store STORE --yes --reset-shard 0".to_owned()).await;
    fixture.expect_row_counts(&[(VICTIM, 0)]).await;
    run_command(format!("db undelete {neighbour}")).await;
    let new_client = create_token_client(client, victim).await;
    for _ in 0..2 {
        let mut statuses = vec![get_query_status(&new_client, victim).await];
        for (token_client, name) in token_clients.iter().zip([victim, neighbour, other]) {
            statuses.push(get_query_status(token_client, name).await);
        }
        assert_eq!(statuses, [200, 401, 401, 200]);
        fixture.kill_node().await;
        fixture.start_node().await;
        fixture.expect_row_counts(&[(VICTIM, 0), (OTHER, 0)]).await;
    }
    assert!(report.contains("need new tokens"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_fails_while_a_pack_is_missing() {
    let fixture = Fixture::start_with_snapshots("100ms", "1s").await;
    let check_snapshot = || async {
        let bytes = fixture.read_object(&format_manifest_key(ShardId(0))).await;
        ensure!(Manifest::decode(&bytes)?.checkpoint >= Sequence(4), "a table is in no snapshot");
        Ok(())
    };
    wait_until("a snapshot has both tables", check_snapshot).await.unwrap();
    fixture.harness.run_command("repair --store STORE --yes").await.expect_success();
    fixture.kill_node().await;
    fixture.delete_objects(&fixture.list_keys("layers").await).await;
    let outcome = fixture.harness.run_command("repair --store STORE --yes").await;
    let report = outcome.expect_failure(4, "is damaged");
    assert!(report.contains("not repairable: shard 0: object layers/0/"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn manifest_that_omits_a_later_owner_is_never_repaired() {
    check_manifest_of_earlier_owner(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_manifest_without_unreadable_records_is_reported() {
    check_manifest_of_earlier_owner(4).await;
}

/// The copy has four records, and needs those after `checkpoint` from a log that it cannot read.
async fn check_manifest_of_earlier_owner(checkpoint: u64) {
    let fixture = Fixture::start_with_snapshots("100ms", "1s").await;
    let keys = [format_manifest_key(ShardId(0))];
    let read_manifest = async || Manifest::decode(&fixture.read_object(&keys[0]).await).unwrap();
    let mut outdated = read_manifest().await;
    let log = InheritedLog {
        incarnation: outdated.owner.take().unwrap(),
        last_sequence: Sequence(4),
        parts: Vec::new(),
    };
    (outdated.checkpoint, outdated.inherited) = (Sequence(checkpoint), Vec::new());
    outdated.inherit_log(log);
    fixture.damage_objects(&[], |_| {}).await;
    fixture.expect_row_counts(&[(VICTIM, 0)]).await;
    let wait_for_checkpoint = async |sequence| {
        let check_checkpoint = || async {
            ensure!(read_manifest().await.checkpoint == sequence);
            Ok(())
        };
        wait_until("a snapshot has all records", check_checkpoint).await.unwrap();
    };
    wait_for_checkpoint(Sequence(4)).await;
    fixture.insert_row(VICTIM).await;
    wait_for_checkpoint(Sequence(5)).await;
    fixture.kill_node().await;
    let segments = fixture.list_keys("segments").await;
    fixture.overwrite_objects(&segments, |bytes| bytes.fill(0)).await;
    fixture.overwrite_objects(&keys, |bytes| *bytes = outdated.encode().into()).await;
    let refusal = fixture.harness.run_command("repair --store STORE --yes --reset-shard 0").await;
    let report = refusal.expect_failure(4, "is damaged");
    assert!(report.contains("outdated copy with version"), "{report}");
    assert_eq!(read_manifest().await, outdated);
}

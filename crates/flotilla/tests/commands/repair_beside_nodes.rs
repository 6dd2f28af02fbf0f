//! `repair` leaves alone what the shards that it skips still need, and fences the owner of one that it resets.

use std::time::Duration;

use anyhow::ensure;
use flotilla_format::ShardId;
use flotilla_format::keys::format_manifest_key;
use flotilla_testkit::wait_until;
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};

use crate::damage_fixture::{Fixture, LATE_UPLOAD_TIME, OTHER, VICTIM};
use crate::harness::{Outcome, STORE_CALLER};

#[tokio::test(flavor = "multi_thread")]
async fn repair_keeps_the_batches_that_a_live_owner_has_inherited() {
    let fixture = Fixture::start_with_snapshots("1h", "1s").await;
    let cluster = &fixture.harness.cluster;
    let fault =
        Fault::new(FaultEffect::Hold).with_class(KeyClass::Layers).with_kind(RequestKind::Put);
    cluster.get_store().add_fault(fault).await.unwrap();
    fixture.insert_row(VICTIM).await;
    fixture.insert_row(OTHER).await;
    let receiver = cluster.add_node().await.unwrap();
    receiver.wait_until_healthy().await.unwrap();
    assert!(cluster.get_node(0).terminate().await.unwrap().success());
    tokio::time::sleep(LATE_UPLOAD_TIME).await;
    let keys = fixture.list_keys("segments").await;
    fixture.delete_objects(&keys).await;
    let output = fixture.harness.run_command("repair --store STORE --yes").await.expect_success();
    assert!(output.contains("owner is live or not sealed yet were not checked"), "{output}");

    // Sealed logs are collected four times in each snapshot period.
    tokio::time::sleep(Duration::from_secs(4)).await;
    receiver.kill();
    fixture.start_node().await;
    fixture.expect_row_counts(&[(VICTIM, 1), (OTHER, 1)]).await;
    fixture.expect_problem(&keys).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_gives_up_nothing_of_a_log_that_is_sealed_while_it_runs() {
    let fixture = Fixture::start("100ms").await;
    fixture.insert_row(VICTIM).await;
    let keys = fixture.insert_tracked_row("segments").await;
    fixture.kill_node().await;
    fixture.overwrite_objects(&keys, |bytes| bytes.truncate(5)).await;
    let store = fixture.harness.cluster.get_store();
    let fault =
        Fault::new(FaultEffect::Hold).with_caller(STORE_CALLER).with_kind(RequestKind::List);
    let fault_id = store.add_fault(Fault { skip_count: 1, ..fault }).await.unwrap();
    let process = fixture.harness.spawn_command("repair --store STORE --yes");
    // The command reads the shards before the seal, and any later listing follows the seal.
    tokio::time::sleep(Duration::from_secs(2)).await;
    fixture.start_node().await;
    fixture.expect_error(VICTIM, &keys).await;
    store.remove_fault(fault_id).await.unwrap();
    Outcome::wait_for_process(process).await.expect_success();

    fixture.expect_problem(&keys).await;
    let report = fixture.repair().await;
    assert!(
        report["losses"][0]["last_commit_times_ms"][&fixture.names[VICTIM]].is_u64(),
        "{report}"
    );
    fixture.expect_row_counts(&[(VICTIM, 1)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reset_fences_the_owner_that_serves_the_shard_from_memory() {
    let fixture = Fixture::start("100ms").await;
    fixture.insert_row(OTHER).await;
    fixture.delete_objects(&[format_manifest_key(ShardId(0))]).await;
    let harness = &fixture.harness;
    harness.run_command("repair --store STORE --yes --reset-shard 0").await.expect_success();
    let recreate_table = || async {
        harness.run_command(&format!("db create {}", fixture.names[VICTIM])).await;
        let statements = ["CREATE TABLE IF NOT EXISTS t(x)"];
        harness.cluster.get_client(0).execute_sql(&fixture.names[VICTIM], &statements).await
    };
    wait_until("the shard serves", recreate_table).await.unwrap();
    fixture.insert_row(VICTIM).await;

    fixture.kill_node().await;
    fixture.start_node().await;
    fixture.expect_row_counts(&[(OTHER, 1)]).await;
    harness.cluster.wait_until_healthy().await.unwrap();
    assert_eq!(fixture.count_rows(VICTIM).await.unwrap(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn reset_is_refused_while_an_owner_has_the_only_intact_copy_of_another_shard() {
    for directory in ["shards", "segments", "layers"] {
        let snapshot_period = if directory == "layers" { "1s" } else { "1h" };
        let fixture = Fixture::start_with_snapshots("100ms", snapshot_period).await;
        let keys = match directory {
            "shards" => vec![format_manifest_key(ShardId(0))],
            "layers" => {
                let check_backlog = || async {
                    ensure!(
                        fixture.harness.cluster.sum_metric("flotilla_backlog_bytes").await? == 0.0
                    );
                    Ok(())
                };
                wait_until("all commits are in layers", check_backlog).await.unwrap();
                fixture.list_keys("layers/0").await
            }
            _ => fixture.insert_tracked_row(directory).await,
        };
        fixture.delete_objects(&[&keys[..], &[format_manifest_key(ShardId(1))]].concat()).await;
        let outcome =
            fixture.harness.run_command("repair --store STORE --yes --reset-shard 1").await;
        let output = outcome.expect_failure(4, "is damaged");
        assert!(
            output.contains("shard 1: it is not reset")
                && keys.iter().any(|key| output.contains(key)),
            "{output}"
        );
        assert_eq!(fixture.harness.cluster.sum_metric("flotilla_fenced_total").await.unwrap(), 0.0);
        fixture.insert_row(VICTIM).await;
    }
}

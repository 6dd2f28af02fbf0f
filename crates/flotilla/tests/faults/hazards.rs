//! The three hazards that appear only at scale.

use std::slice;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flotilla_checker::{OperationKind, Outcome};
use flotilla_teststore::{FaultEffect, KeyClass};
use futures::future::join_all;
use tokio::time::sleep;

use crate::fencing::resume_with_queued_requests;
use crate::fixture::{
    Fixture, build_upload_fault, configure_cluster, configure_without_history, configure_workload,
    get_incarnation, get_metric,
};
use crate::sql::{ROW_BYTES, create_items, insert_items, read_fingerprint};

const IMPORT_ROW_COUNT: i64 = 10_000_000 / ROW_BYTES;

#[tokio::test(flavor = "multi_thread")]
async fn h1_small_commits_continue_while_an_import_uploads() -> Result<()> {
    // With one node, the import and all small commits share one log.
    let mut workload = configure_workload().with_single_request_operations();
    workload.large_payload_bytes = workload.payload_bytes.clone();
    workload.mix.retain(|(kind, _)| *kind != OperationKind::Vacuum);
    let mut fixture = Fixture::start_loaded(configure_cluster(1), workload).await?;
    let client = fixture.cluster.get_client(0);
    create_items(&client, "import", 1).await?;

    let id = fixture.add_fault(build_upload_fault(FaultEffect::Hold, KeyClass::Blobs)).await?;
    let mut import = Box::pin(insert_items(&client, "import", IMPORT_ROW_COUNT));
    let run_small_commits = async {
        fixture.wait_for_triggers(id, 1).await?;
        fixture.commit_to_all_databases(&fixture.cluster.get_nodes()).await?;
        fixture.run_load_for(Duration::from_secs(1)).await
    };
    tokio::select! {
        result = &mut import => bail!("the import ended with {result:?} before its upload"),
        result = run_small_commits => result?,
    }
    fixture.end_fault(id).await?;
    import.await?;
    let expected = read_fingerprint(&client, "import").await?;
    ensure!(expected[0][0] == IMPORT_ROW_COUNT + 1, "{expected:?}");

    fixture.require_no_errors().await?;
    fixture.verify().await?;
    ensure!(read_fingerprint(&client, "import").await? == expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn h2_uploads_that_finish_after_later_ones_and_after_takeover_change_nothing() -> Result<()> {
    // Without segments, recovery has to read the whole log with its gaps.
    let config = configure_cluster(3).with_node_flag("--segment-period", "30s");
    let mut fixture = Fixture::start(config).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let uploads =
        build_upload_fault(FaultEffect::Hold, KeyClass::Log).with_caller(&victim.access_key_id);
    let rare_stalls = fixture.add_fault(uploads.clone().with_probability(0.3)).await?;
    fixture.wait_for_triggers(rare_stalls, 30).await?;

    // Later batches repeat stalled records, so a gap needs many stalls in a row before a success.
    let client = fixture.create_client(slice::from_ref(&victim));
    let write_continuously = (0..64).map(async |index| {
        sleep(Duration::from_millis(5) * index).await;
        fixture.run_concurrently(&client, OperationKind::Write, 1).await
    });
    let stalls = fixture.add_fault(uploads.clone().with_max_count(40)).await?;
    let later_stalls = fixture.add_fault(uploads.with_skip_count(44)).await?;
    let kill = async { fixture.wait_for_triggers(later_stalls, 4).await.map(|()| victim.kill()) };
    tokio::join!(kill, join_all(write_continuously)).0?;
    fixture.wait_for_takeover(&survivors).await?;
    for id in [rare_stalls, stalls, later_stalls] {
        fixture.end_fault(id).await?;
    }
    fixture.run_load_for(Duration::from_secs(1)).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn h2_no_commit_is_acknowledged_while_all_log_uploads_stall() -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(1)).await?;
    let stalls = fixture.add_fault(build_upload_fault(FaultEffect::Hold, KeyClass::Log)).await?;
    let client =
        fixture.create_client_with_timeout(&fixture.cluster.get_nodes(), Duration::from_secs(1));
    let outcomes = fixture.run_concurrently(&client, OperationKind::Write, 8).await;
    ensure!(!outcomes.contains(&Outcome::Succeeded), "a commit was acknowledged without an upload");
    // All suspended uploads are now applied at once, in a random order.
    fixture.end_fault(stalls).await?;
    fixture.run_load_for(Duration::from_secs(1)).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn h3_paused_node_with_checkpoints_behind_wakes_and_keeps_uploading() -> Result<()> {
    const MAX_BACKLOG_BYTES: f64 = (16 << 20) as f64;
    let config = configure_without_history(3).with_node_flag("--max-backlog", "16MiB");
    let mut fixture = Fixture::start(config).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let incarnation = get_incarnation(&victim).await?;
    let layers = fixture.hold_snapshots(&victim).await?;

    // The victim must stop accepting writes, so that its successors have bounded work.
    let client =
        fixture.create_client_with_timeout(slice::from_ref(&victim), Duration::from_secs(3));
    loop {
        let outcomes = fixture.run_concurrently(&client, OperationKind::LargeWrite, 2).await;
        let backlog_bytes = get_metric(&victim, "flotilla_backlog_bytes").await?;
        ensure!(backlog_bytes <= 1.5 * MAX_BACKLOG_BYTES, "the backlog has {backlog_bytes} bytes");
        ensure!(fixture.get_elapsed_time() < Duration::from_secs(120), "writes are never slowed");
        if !outcomes.contains(&Outcome::Succeeded) && backlog_bytes > MAX_BACKLOG_BYTES / 4.0 {
            break;
        }
    }
    victim.pause();
    fixture.wait_for_takeover(&survivors).await?;
    fixture.run_load_for(Duration::from_secs(1)).await?;
    // The victim's old snapshots complete, and it tries to publish them.
    fixture.end_fault(layers).await?;
    resume_with_queued_requests(&fixture, &victim).await;
    fixture.wait_for_rejoin(&victim, &incarnation).await?;
    fixture.verify().await.map(drop)
}

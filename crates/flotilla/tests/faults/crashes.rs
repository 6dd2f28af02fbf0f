//! Nodes that are killed.

use std::os::unix::process::ExitStatusExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flotilla_checker::get_database_name;
use flotilla_testkit::{
    CacheState, Cluster, ClusterConfig, STORE_PREFIX, build_execute_request, wait_until,
};
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tokio::time::sleep;

use crate::fixture::{
    Fixture, build_upload_fault, configure_cluster, configure_workload, get_incarnation,
};

pub async fn kill_one_node_and_then_all(config: ClusterConfig) -> Result<()> {
    let mut fixture = Fixture::start(config).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    victim.kill();
    fixture.wait_for_takeover(&survivors).await?;
    ensure!(fixture.cluster.sum_metric("flotilla_takeovers_total").await? > 0.0);
    fixture.run_load_for(Duration::from_secs(1)).await?;

    fixture.cluster.kill_all_nodes();
    fixture.cluster.start_stopped_nodes(CacheState::Deleted).await?;
    fixture.run_load_for(Duration::from_secs(1)).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn killing_one_node_and_then_all_loses_no_commit() -> Result<()> {
    kill_one_node_and_then_all(configure_cluster(3)).await
}

pub async fn kill_owner_of_forwarded_requests(config: ClusterConfig) -> Result<()> {
    let workload = configure_workload().with_single_request_operations();
    let mut fixture = Fixture::start_idle(config, workload).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    fixture.client.set_targets(&survivors);
    fixture.begin_load().await?;
    if fixture.cluster.has_test_store() {
        // The commits of these uploads become durable, and the owner never learns it.
        let fault = build_upload_fault(FaultEffect::LoseResponse, KeyClass::Log);
        let hidden_reads = Fault::new(FaultEffect::Hang).with_class(KeyClass::Log);
        let hidden_reads = hidden_reads.with_kind(RequestKind::Get);
        fixture.add_fault(hidden_reads.with_caller(&victim.access_key_id)).await?;
        let id = fixture.add_fault(fault.with_caller(&victim.access_key_id)).await?;
        fixture.wait_for_triggers(id, 5).await?;
    }
    victim.kill();
    fixture.wait_for_takeover(&survivors).await?;
    fixture.run_load_for(Duration::from_secs(1)).await?;
    fixture.require_no_errors().await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_requests_run_exactly_once_when_the_owner_is_killed() -> Result<()> {
    kill_owner_of_forwarded_requests(configure_cluster(3)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn takeover_completes_when_a_successor_dies_in_the_middle_of_it() -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(3)).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let incarnation = get_incarnation(&victim).await?;
    // Only a sealer writes into the log of another node.
    let seals = build_upload_fault(FaultEffect::Hold, KeyClass::Log)
        .with_key_prefix(format!("{STORE_PREFIX}/log/{incarnation}/"));
    let mut ids = Vec::new();
    for survivor in &survivors {
        ids.push(fixture.add_fault(seals.clone().with_caller(&survivor.access_key_id)).await?);
    }
    victim.kill();
    let sealer = tokio::select! {
        result = fixture.wait_for_triggers(ids[0], 1) => result.map(|()| 0)?,
        result = fixture.wait_for_triggers(ids[1], 1) => result.map(|()| 1)?,
    };
    survivors[sealer].kill();
    fixture.cluster.get_store().remove_fault(ids[1 - sealer]).await?;
    fixture.wait_for_takeover(&[survivors[1 - sealer].clone()]).await?;
    // The seals of the dead sealer arrive after the takeover.
    fixture.end_fault(ids[sealer]).await?;
    fixture.run_load_for(Duration::from_millis(500)).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_after_a_store_outage_ignores_the_old_disk() -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(1)).await?;
    let node = fixture.cluster.get_node(0);
    let outage = fixture.add_fault(Fault::new(FaultEffect::Hang)).await?;
    fixture.workload.record_store_outage_start();
    sleep(Duration::from_secs(2)).await;
    node.kill();
    fixture.workload.record_store_outage_end();
    fixture.end_fault(outage).await?;
    node.start(CacheState::Kept).await?;
    fixture.run_load_for(Duration::from_secs(1)).await?;
    let report = fixture.verify().await?;
    ensure!(report.error_counts.contains_key("NO_RESPONSE"), "no request was interrupted");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_stream_continues_after_a_takeover() -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(3)).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let (client, database) = (&survivors[0].client, get_database_name(0));
    let requests = [build_execute_request("SELECT count(*) FROM entries")];
    let first = client.send_pipeline(&database, &json!({"requests": requests})).await?;
    let baton = first.require_success()?.parse_json()?["baton"].clone();
    ensure!(baton.is_string(), "the open stream has the baton {baton}");

    victim.kill();
    fixture.wait_for_takeover(&survivors).await?;
    let second =
        client.send_pipeline(&database, &json!({"baton": baton, "requests": requests})).await?;
    let second = second.require_success()?.parse_json()?;
    ensure!(second["results"][0]["type"] == "ok", "{second}");
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn fatal_signal_logs_the_database_and_the_statement_without_its_values() -> Result<()> {
    const ENDLESS_QUERY: &str =
        "WITH RECURSIVE n(i) AS (SELECT 'secret' UNION ALL SELECT i FROM n) SELECT count(*) FROM n";
    let cluster = Cluster::start(configure_cluster(1)).await?;
    let node = cluster.get_node(0);
    node.client.create_database("shop").await?;
    let tasks_directory = format!("/proc/{}/task", node.get_pid().context("the node has stopped")?);
    // The thread that has used half a second in user mode.
    let find_busy_thread = || async {
        let mut tasks = std::fs::read_dir(&tasks_directory)?.flatten();
        let thread_id = tasks.find_map(|task| {
            let status = std::fs::read_to_string(task.path().join("stat")).ok()?;
            let tick_count: u64 = status.rsplit_once(") ")?.1.split(' ').nth(11)?.parse().ok()?;
            task.file_name().to_str()?.parse().ok().filter(|_| tick_count >= 50)
        });
        thread_id.and_then(Pid::from_raw).context("no thread is busy")
    };
    let send_signal = async {
        // Linux delivers a signal for a thread's id to that thread.
        let thread_id = wait_until("the query runs", find_busy_thread).await?;
        anyhow::Ok(kill_process(thread_id, Signal::SEGV)?)
    };
    tokio::join!(node.client.execute_sql("shop", &[ENDLESS_QUERY]), send_signal).1?;
    ensure!(node.wait_for_exit().await?.signal() == Some(Signal::SEGV.as_raw()));
    let log = node.read_log();
    let expected = "SIGSEGV in database shop, while it ran: WITH RECURSIVE n(i) AS (SELECT ? UNION";
    ensure!(log.contains(expected) && !log.contains("secret'"), "{log}");
    Ok(())
}

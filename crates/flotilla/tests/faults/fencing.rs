//! Owners that are replaced while their process lives.

use std::slice;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use flotilla_checker::{OperationKind, Outcome};
use flotilla_testkit::{ClusterConfig, Node, STORE_PREFIX, wait_until};
use flotilla_teststore::{Fault, FaultEffect, KeyClass};
use tokio::time::sleep;

use crate::fixture::{
    Fixture, build_upload_fault, configure_cluster, configure_without_history, configure_workload,
    get_incarnation, get_metric,
};

const QUEUED_REQUEST_COUNT: usize = 16;
/// Long enough for requests to reach the socket buffers of a paused node.
const QUEUEING_TIME: Duration = Duration::from_millis(300);

/// Resumes `node` with reads and writes in its sockets that were sent after the takeover.
pub async fn resume_with_queued_requests(fixture: &Fixture, node: &Arc<Node>) {
    let client = fixture.create_client(slice::from_ref(node));
    tokio::join!(
        fixture.run_concurrently(&client, OperationKind::Read, QUEUED_REQUEST_COUNT),
        fixture.run_concurrently(&client, OperationKind::Write, QUEUED_REQUEST_COUNT),
        async {
            sleep(QUEUEING_TIME).await;
            node.resume();
        }
    );
}

pub async fn pause_owner_until_takeover(config: ClusterConfig) -> Result<()> {
    let mut fixture = Fixture::start(config).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let incarnation = get_incarnation(&victim).await?;
    victim.pause();
    fixture.wait_for_takeover(&survivors).await?;
    resume_with_queued_requests(&fixture, &victim).await;
    fixture.wait_for_rejoin(&victim, &incarnation).await?;
    ensure!(get_metric(&victim, "flotilla_fenced_total").await? > 0.0);
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn health_check_fails_only_while_both_the_store_and_the_peers_are_unreachable() -> Result<()>
{
    let mut fixture = Fixture::start_idle(configure_cluster(2), configure_workload()).await?;
    let (node, peer) = (fixture.cluster.get_node(0), fixture.cluster.get_node(1));
    let require_status = async |path, expected| {
        let status = node.client.send_request("GET", path, &[], "").await?.status;
        ensure!(status == expected, "{path} has status {status}");
        Ok(())
    };
    let outage = fixture.add_fault(Fault::new(FaultEffect::Hold)).await?;
    wait_until("the node notices the outage", || require_status("/health?strict", 503)).await?;
    require_status("/health", 200).await?;
    peer.pause();
    wait_until("the node is isolated", || require_status("/health", 503)).await?;
    peer.resume();
    wait_until("the node reaches its peer", || require_status("/health", 200)).await?;
    fixture.end_fault(outage).await?;
    fixture.verify().await.map(drop)
}

/// `flotilla_db` waits for a node that reports a drain, and leaves one that reports its isolation.
#[tokio::test(flavor = "multi_thread")]
async fn health_check_reports_the_isolation_of_a_draining_node() -> Result<()> {
    let fixture = Fixture::start_idle(configure_cluster(2), configure_workload()).await?;
    let (node, peer) = (fixture.cluster.get_node(0), fixture.cluster.get_node(1));
    let require_isolation = async || {
        let text = node.client.send_request("GET", "/health", &[], "").await?.get_text();
        ensure!(text.contains("neither the store nor its peers"), "{text}");
        Ok(())
    };
    fixture.add_fault(Fault::new(FaultEffect::Hold)).await?;
    peer.pause();
    wait_until("the node is isolated", require_isolation).await?;
    let check_drain = async {
        wait_until("the node drains", async || {
            ensure!(get_metric(&node, "flotilla_ready").await? == 0.0);
            Ok(())
        })
        .await?;
        require_isolation().await
    };
    tokio::select! {
        status = node.terminate() => bail!("the isolated node has exited with {status:?}"),
        result = check_drain => result,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_owner_is_fenced_and_rejoins() -> Result<()> {
    pause_owner_until_takeover(configure_cluster(3)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_owner_with_a_read_lease_is_fenced_and_rejoins() -> Result<()> {
    pause_owner_until_takeover(configure_cluster(3).with_node_flag("--read-lease", "2s")).await
}

#[derive(PartialEq)]
enum VictimState {
    Paused,
    Running,
}

/// The victim reaches neither the store nor a peer, so nothing tells it of the takeover.
async fn isolate_owner(config: ClusterConfig, state: VictimState) -> Result<()> {
    let mut fixture = Fixture::start(config.with_peer_proxies()).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let incarnation = get_incarnation(&victim).await?;
    // Without writes in progress, only the confirmation of ownership holds back the victim's reads.
    fixture.stop_load().await?;
    let timeout = Duration::from_secs(2);
    let client = fixture.create_client_with_timeout(slice::from_ref(&victim), timeout);
    fixture.run_concurrently(&client, OperationKind::Read, 1).await;
    if state == VictimState::Paused {
        victim.pause();
    }
    let cut =
        fixture.add_fault(Fault::new(FaultEffect::Hold).with_caller(&victim.access_key_id)).await?;
    fixture.cluster.get_network().partition_node(victim.index, survivors.iter().map(|n| n.index));
    fixture.wait_for_takeover(&survivors).await?;

    let (reads, ()) = tokio::join!(
        fixture.run_concurrently(&client, OperationKind::Read, QUEUED_REQUEST_COUNT),
        async { victim.resume() }
    );
    let writes =
        fixture.run_concurrently(&client, OperationKind::Write, QUEUED_REQUEST_COUNT).await;
    ensure!(!reads.contains(&Outcome::Succeeded), "the replaced owner served a read");
    ensure!(!writes.contains(&Outcome::Succeeded), "the replaced owner acknowledged a write");

    fixture.end_fault(cut).await?;
    fixture.cluster.restore_links();
    fixture.wait_for_rejoin(&victim, &incarnation).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn isolated_owner_answers_nothing_after_a_pause() -> Result<()> {
    isolate_owner(configure_cluster(3), VictimState::Paused).await
}

#[tokio::test(flavor = "multi_thread")]
async fn isolated_owner_with_a_read_lease_answers_nothing_after_takeover() -> Result<()> {
    // The lease is longer than failure detection, so the successor has to wait for it.
    let config = configure_cluster(3).with_node_flag("--read-lease", "4s");
    isolate_owner(config, VictimState::Running).await
}

pub async fn pause_owner_of_forwarded_requests(config: ClusterConfig) -> Result<()> {
    let workload = configure_workload().with_single_request_operations();
    let mut fixture = Fixture::start_idle(config, workload).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let incarnation = get_incarnation(&victim).await?;
    fixture.client.set_targets(&survivors);
    fixture.begin_load().await?;
    victim.pause();
    fixture.wait_for_takeover(&survivors).await?;
    fixture.run_load_for(Duration::from_secs(1)).await?;
    // The forwarded requests in the victim's sockets have meanwhile run on the successors.
    victim.resume();
    fixture.wait_for_rejoin(&victim, &incarnation).await?;
    fixture.require_no_errors().await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_requests_run_exactly_once_when_the_owner_is_paused() -> Result<()> {
    pause_owner_of_forwarded_requests(configure_cluster(3)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_requests_run_exactly_once_when_a_leaseholder_is_paused() -> Result<()> {
    pause_owner_of_forwarded_requests(configure_cluster(3).with_node_flag("--read-lease", "2s"))
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn garbage_collection_keeps_the_fence() -> Result<()> {
    let mut fixture = Fixture::start(configure_without_history(3).with_peer_proxies()).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let incarnation = get_incarnation(&victim).await?;
    // The victim's first upload after the pause must be that of a queued write.
    fixture.stop_load().await?;
    victim.pause();
    // The victim learns nothing from its peers or its metadata, so only the seals can stop it.
    fixture.cluster.get_network().partition_node(victim.index, survivors.iter().map(|n| n.index));
    for class in [KeyClass::Nodes, KeyClass::Heartbeats, KeyClass::Shards] {
        let fault = Fault::new(FaultEffect::Hang).with_class(class);
        fixture.add_fault(fault.with_caller(&victim.access_key_id)).await?;
    }
    fixture.wait_for_takeover(&survivors).await?;
    wait_until("the victim's objects are collected", || async {
        let keys = fixture.list_keys(&format!("heartbeats/{incarnation}")).await?;
        ensure!(keys.is_empty(), "its heartbeat, which is deleted last, still exists");
        Ok(())
    })
    .await?;

    let client =
        fixture.create_client_with_timeout(slice::from_ref(&victim), Duration::from_secs(2));
    let (writes, ()) = tokio::join!(
        fixture.run_concurrently(&client, OperationKind::Write, QUEUED_REQUEST_COUNT),
        async { victim.resume() }
    );
    ensure!(!writes.contains(&Outcome::Succeeded), "the replaced owner acknowledged a write");
    fixture.cluster.get_store().clear_faults().await?;
    fixture.cluster.restore_links();
    fixture.wait_for_rejoin(&victim, &incarnation).await?;
    fixture.verify().await.map(drop)
}

/// Suspends the first upload of `class` for the victim by each sealer, and resumes the victim.
async fn delay_sealers(class: KeyClass, directory: &str) -> Result<()> {
    let mut fixture = Fixture::start(configure_without_history(2)).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let incarnation = get_incarnation(&victim).await?;
    let fault = build_upload_fault(FaultEffect::Hold, class)
        .with_key_prefix(format!("{STORE_PREFIX}/{directory}/{incarnation}"))
        .with_caller(&survivors[0].access_key_id);
    let id = fixture.add_fault(fault).await?;
    victim.pause();
    fixture.wait_for_triggers(id, 1).await?;
    victim.resume();
    if class == KeyClass::Nodes {
        fixture.wait_for_snapshots().await?;
    } else {
        // The victim is frozen and collects nothing, but its uploads can still succeed.
        sleep(Duration::from_secs(2)).await;
    }
    fixture.end_fault(id).await?;
    fixture.commit_to_all_databases(&survivors).await?;
    fixture.run_load_for(Duration::from_secs(1)).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn late_freeze_loses_nothing_while_the_owner_continues_and_collects() -> Result<()> {
    delay_sealers(KeyClass::Nodes, "nodes").await
}

#[tokio::test(flavor = "multi_thread")]
async fn late_seals_lose_nothing_while_the_owner_continues() -> Result<()> {
    delay_sealers(KeyClass::Log, "log").await
}

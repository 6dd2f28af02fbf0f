//! Which failures lead to a takeover, and which must not.

use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_checker::{OperationKind, Outcome};
use flotilla_testkit::LinkState;
use flotilla_teststore::{Fault, FaultEffect};
use tokio::time::sleep;

use crate::fixture::{Fixture, configure_cluster, get_incarnation};

/// Several times as long as the detection of a failure.
const FAULT_DURATION: Duration = Duration::from_secs(4);

#[tokio::test(flavor = "multi_thread")]
async fn store_outage_acknowledges_nothing_and_fences_nobody() -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(3)).await?;
    let incarnations = fixture.get_incarnations().await?;
    let client = fixture.create_client_with_timeout(&fixture.cluster.get_nodes(), FAULT_DURATION);
    for effect in [FaultEffect::Hang, FaultEffect::Refuse] {
        let outage = fixture.add_fault(Fault::new(effect)).await?;
        fixture.workload.record_store_outage_start();
        let (outcomes, ()) = tokio::join!(
            fixture.run_concurrently(&client, OperationKind::Write, 8),
            sleep(FAULT_DURATION)
        );
        ensure!(!outcomes.contains(&Outcome::Succeeded), "a commit was acknowledged in an outage");
        fixture.workload.record_store_outage_end();
        fixture.end_fault(outage).await?;
        fixture.commit_to_all_databases(&fixture.cluster.get_nodes()).await?;
        fixture.run_load_for(Duration::from_secs(2)).await?;
        ensure!(fixture.get_incarnations().await? == incarnations, "{effect:?} fenced a node");
    }
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_watcher_fences_nobody() -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(3)).await?;
    let (watcher, others) = fixture.select_victim().await?;
    let incarnations = [get_incarnation(&others[0]).await?, get_incarnation(&others[1]).await?];
    // The short pause ends before the others replace the watcher, and the long one afterwards.
    for duration in [Duration::from_millis(600), FAULT_DURATION] {
        watcher.pause();
        sleep(duration).await;
        watcher.resume();
        fixture.cluster.wait_until_balanced().await?;
        fixture.run_load_for(Duration::from_secs(2)).await?;
    }
    for (node, incarnation) in others.iter().zip(incarnations) {
        ensure!(get_incarnation(node).await? == incarnation, "node {} was fenced", node.index);
    }
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_is_cut_from_the_store_is_replaced_and_fences_nobody() -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(3)).await?;
    let (victim, survivors) = fixture.select_victim().await?;
    let mut incarnations = fixture.get_incarnations().await?;
    let cut =
        fixture.add_fault(Fault::new(FaultEffect::Hang).with_caller(&victim.access_key_id)).await?;
    fixture.wait_for_takeover(&survivors).await?;
    fixture.end_fault(cut).await?;
    fixture.wait_for_rejoin(&victim, &incarnations[victim.index]).await?;
    incarnations[victim.index] = get_incarnation(&victim).await?;
    ensure!(fixture.get_incarnations().await? == incarnations, "a survivor was fenced");
    fixture.verify().await.map(drop)
}

/// Sets the links to and from the victim. All databases must serve through the other nodes meanwhile.
async fn cut_peers(incoming: LinkState, outgoing: LinkState) -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(3).with_peer_proxies()).await?;
    let (victim, others) = fixture.select_victim().await?;
    let network = fixture.cluster.get_network();
    for other in &others {
        network.set_link_state(other.index, victim.index, incoming);
        network.set_link_state(victim.index, other.index, outgoing);
    }
    fixture.commit_to_all_databases(&others).await?;
    sleep(FAULT_DURATION / 2).await;
    fixture.commit_to_all_databases(&others).await?;
    ensure!(network.get_blocked_transfer_count() > 0, "the cut blocked nothing");
    network.restore_links();
    fixture.cluster.wait_until_balanced().await?;
    fixture.commit_to_all_databases(&[victim]).await?;
    fixture.verify().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn databases_serve_while_their_owner_is_cut_from_its_peers() -> Result<()> {
    cut_peers(LinkState::Blocked, LinkState::Blocked).await
}

#[tokio::test(flavor = "multi_thread")]
async fn databases_serve_while_their_owner_receives_no_requests() -> Result<()> {
    cut_peers(LinkState::Blocked, LinkState::Connected).await
}

#[tokio::test(flavor = "multi_thread")]
async fn databases_serve_while_the_responses_of_their_owner_are_lost() -> Result<()> {
    cut_peers(LinkState::ResponsesBlocked, LinkState::Connected).await
}

#[tokio::test(flavor = "multi_thread")]
async fn databases_serve_while_their_owner_reaches_no_peer() -> Result<()> {
    cut_peers(LinkState::Connected, LinkState::Blocked).await
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_between_two_nodes_is_relayed_and_fences_nobody() -> Result<()> {
    let mut fixture = Fixture::start(configure_cluster(3).with_peer_proxies()).await?;
    let incarnations = fixture.get_incarnations().await?;
    let network = fixture.cluster.get_network();
    network.partition_node(0, [1]);
    for index in [0, 1] {
        fixture.commit_to_all_databases(&[fixture.cluster.get_node(index)]).await?;
    }
    ensure!(network.get_blocked_transfer_count() > 0, "the cut blocked nothing");
    ensure!(fixture.get_incarnations().await? == incarnations, "a node was fenced");
    network.restore_links();
    fixture.commit_to_all_databases(&fixture.cluster.get_nodes()).await?;
    fixture.verify().await.map(drop)
}

//! The health checks of orchestrators and load balancers.

use std::time::Duration;

use flotilla_testkit::{Client, Response, wait_until};
use flotilla_teststore::{Fault, FaultEffect};
use futures::future::join_all;
use tokio::time::sleep;

use crate::{check_error, configure_cluster, count_items, start_cluster};

async fn wait_for_status(client: &Client, path: &str, status: u16) -> Response {
    let check_status = || async {
        let response = client.send_request("GET", path, &[], "").await?;
        anyhow::ensure!(response.status == status, "the status is {}", response.status);
        Ok(response)
    };
    wait_until(&format!("{path} has the status {status}"), check_status).await.unwrap()
}

async fn check_kubernetes_probes(client: &Client) {
    let manifest = include_str!("../../../../deploy/kubernetes/flotilla.yaml");
    let probes: Vec<_> = manifest.split("httpGet: { path: ").skip(1).collect();
    assert_eq!(probes.len(), 3);
    for (path, _) in probes.iter().map(|probe| probe.split_once(',').unwrap()) {
        assert_eq!(client.send_request("GET", path, &[], "").await.unwrap().status, 200, "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn store_stall_fails_the_strict_check_and_no_kubernetes_probe() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    let stall = cluster.get_store().add_fault(Fault::new(FaultEffect::Hold)).await.unwrap();
    check_error(&wait_for_status(&client, "/health?strict", 503).await, 503, "NOT_READY");
    check_kubernetes_probes(&client).await;

    cluster.get_store().remove_fault(stall).await.unwrap();
    wait_for_status(&client, "/health?strict", 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn throttled_processor_fails_the_strict_check_and_no_kubernetes_probe() {
    let (cluster, client) = start_cluster(configure_cluster(3)).await;
    cluster.wait_until_balanced().await.unwrap();
    let node = cluster.get_node(0);
    // Like a CPU quota. The pauses are too short for a takeover.
    let throttle_processor = || async {
        for _ in 0..10 {
            node.pause();
            sleep(Duration::from_millis(90)).await;
            node.resume();
            sleep(Duration::from_millis(10)).await;
        }
        let is_slow = node.read_log().contains("slower than its peers");
        let status = client.send_request("GET", "/health?strict", &[], "").await?.status;
        anyhow::ensure!(is_slow && status == 503, "is_slow is {is_slow}, and the status {status}");
        Ok(())
    };
    // An idle cluster does not look for slow nodes.
    let load_client = cluster.get_client(1);
    let send_queries = |_| async {
        loop {
            count_items(&load_client).await;
        }
    };
    tokio::select! {
        result = wait_until("the node reports a slow processor", throttle_processor) => result.unwrap(),
        _ = join_all((0..32).map(send_queries)) => unreachable!("the load has no end"),
    }
    check_kubernetes_probes(&client).await;
}

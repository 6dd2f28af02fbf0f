//! The health checks of orchestrators and load balancers.

use flotilla_testkit::{Client, Response, wait_until};
use flotilla_teststore::{Fault, FaultEffect};

use crate::{check_error, configure_cluster, start_cluster};

async fn wait_for_status(client: &Client, path: &str, status: u16) -> Response {
    let check_status = || async {
        let response = client.send_request("GET", path, &[], "").await?;
        anyhow::ensure!(response.status == status, "the status is {}", response.status);
        Ok(response)
    };
    wait_until(&format!("{path} has the status {status}"), check_status).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn store_stall_fails_the_strict_check_and_no_kubernetes_probe() {
    let (cluster, client) = start_cluster(configure_cluster(2)).await;
    let stall = cluster.get_store().add_fault(Fault::new(FaultEffect::Hold)).await.unwrap();
    check_error(&wait_for_status(&client, "/health?strict", 503).await, 503, "NOT_READY");

    let manifest = include_str!("../../../../deploy/kubernetes/flotilla.yaml");
    let probes: Vec<_> = manifest.split("httpGet: { path: ").skip(1).collect();
    assert_eq!(probes.len(), 3);
    for (path, _) in probes.iter().map(|probe| probe.split_once(',').unwrap()) {
        assert_eq!(client.send_request("GET", path, &[], "").await.unwrap().status, 200, "{path}");
    }

    cluster.get_store().remove_fault(stall).await.unwrap();
    wait_for_status(&client, "/health?strict", 200).await;
}

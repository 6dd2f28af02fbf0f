//! `drain` through a proxy.

use flotilla_testkit::{Cluster, ClusterConfig};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{BINARY, Harness};

async fn bind_proxy() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

/// Forwards connections to the nodes `indexes` in turn. It closes those that a node refuses.
fn start_proxy(listener: TcpListener, harness: &Harness, indexes: &[usize]) {
    let addresses = Vec::from_iter(indexes.iter().map(|&index| {
        let url = harness.cluster.get_client(index).get_url().to_owned();
        url.trim_start_matches("http://").trim_end_matches('/').to_owned()
    }));
    tokio::spawn(async move {
        for address in addresses.iter().cycle() {
            let mut client = listener.accept().await.unwrap().0;
            let Ok(mut node) = TcpStream::connect(address).await else { continue };
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut node).await },
            );
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_refuses_a_load_balancer_and_accepts_the_proxy_of_one_node() {
    let (public_listener, public_url) = bind_proxy().await;
    let config = ClusterConfig::new_small(BINARY, 2).with_node_flag("--public-url", &public_url);
    let harness = Harness::new(Cluster::start(config).await.unwrap());
    // A load balancer with session affinity reaches only one node.
    start_proxy(public_listener, &harness, &[0]);
    let (listener, balancer_url) = bind_proxy().await;
    start_proxy(listener, &harness, &[0, 1]);
    for url in [public_url, balancer_url] {
        let outcome = harness.run_command(&format!("drain --timeout 60s --url {url}")).await;
        outcome.expect_failure(1, "no node was drained");
    }
    for node in harness.cluster.get_nodes() {
        node.wait_until_healthy().await.unwrap();
    }

    let (listener, url) = bind_proxy().await;
    start_proxy(listener, &harness, &[1]);
    harness.run_command(&format!("drain --url {url}")).await.expect_success();
    assert!(harness.cluster.get_node(1).wait_for_exit().await.unwrap().success());
}

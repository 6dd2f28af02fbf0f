//! A node whose standard error is a pipe that is not read.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use flotilla_testkit::{Client, Cluster};
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::fixture::configure_cluster;

/// Returns the cluster with its one node, and the pipe of that node's output.
async fn start_node_with_pipe() -> (Cluster, File) {
    let cluster = Cluster::start_store(configure_cluster(0)).await.unwrap();
    let path = cluster.get_directory().join("node-0.log");
    mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
    let pipe = File::options().read(true).write(true).open(&path).unwrap();
    let node = cluster.add_node().await.unwrap();
    // A failing test prints the log files, and would block on this one.
    std::fs::remove_file(path).unwrap();
    node.wait_until_healthy().await.unwrap();
    (cluster, pipe)
}

/// Adds an audit entry of 32 KiB. Returns false if the node refuses that.
async fn send_audited_request(client: &Client) -> bool {
    let path = format!("/v1/namespaces/{}", "x".repeat(32 << 10));
    let response = client.send_request("DELETE", &path, &[], "").await.unwrap();
    response.status != 503 || !response.get_text().contains("audit log")
}

#[tokio::test(flavor = "multi_thread")]
async fn node_commits_and_drains_while_its_log_is_not_read() {
    let (cluster, _pipe) = start_node_with_pipe().await;
    let client = cluster.get_client(0);
    for _ in 0..40 {
        assert!(send_audited_request(&client).await);
    }
    client.create_database("app").await.unwrap();
    client.execute_sql("app", &["CREATE TABLE items (value)"]).await.unwrap();
    assert!(cluster.get_node(0).terminate().await.unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn admin_request_is_refused_rather_than_omitted_from_the_audit_log() {
    let (cluster, pipe) = start_node_with_pipe().await;
    let (client, mut accepted_count) = (cluster.get_client(0), 0);
    client.create_database("app").await.unwrap();
    while send_audited_request(&client).await {
        accepted_count += 1;
        assert!(accepted_count < 1000, "the queue of log lines has no bound");
    }
    client.execute_sql("app", &["CREATE TABLE items (value)"]).await.unwrap();

    let entries = BufReader::new(&pipe).lines().map(Result::unwrap);
    entries.filter(|line| line.contains("method=DELETE")).nth(accepted_count - 1).unwrap();
    client.delete_database("app").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_waits_for_a_slow_reader_of_a_full_audit_log() {
    let (cluster, pipe) = start_node_with_pipe().await;
    let client = cluster.get_client(0);
    while send_audited_request(&client).await {}
    assert_eq!(client.send_request("POST", "/v1/drain", &[], "").await.unwrap().status, 200);
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        // A pause between two reads, and then several seconds for the 512 entries.
        std::thread::sleep(Duration::from_secs(2));
        let mut lines = BufReader::new(&pipe).lines().map(Result::unwrap).inspect(|_| {
            std::thread::sleep(Duration::from_millis(8));
        });
        sender.send(lines.any(|line| line.contains(r#"path="/v1/drain""#)))
    });
    assert!(cluster.get_node(0).wait_for_exit().await.unwrap().success());
    let has_entry = tokio::time::timeout(Duration::from_secs(20), receiver).await;
    assert!(has_entry.expect("the last audit entry is lost").unwrap());
}

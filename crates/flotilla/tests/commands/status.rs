//! The warnings in `status`, the log and the metrics.

use anyhow::ensure;
use flotilla_testkit::wait_until;
use flotilla_teststore::{Fault, FaultEffect, KeyClass, RequestKind};
use serde_json::json;

use crate::harness::Harness;

/// Checks that `fault` causes only `warning` on the owner, as seen from the other node, until it ends.
async fn check_warning(fault: Fault, warning: &str) {
    let harness = Harness::start(2).await;
    harness.cluster.wait_until_settled().await.unwrap();
    harness.run_command("db create shop").await.expect_success();
    let owner = harness.cluster.find_owner("shop", 0).await.unwrap();
    let peer = harness.cluster.get_client(1 - owner.index);
    peer.execute_sql("shop", &["CREATE TABLE items (value)"]).await.unwrap();
    let check_warnings = async |expected: &[&str]| {
        peer.execute_sql("shop", &["INSERT INTO items VALUES (1)"]).await?;
        let status = peer.get_status().await?;
        let mut members = status["members"].as_array().unwrap().iter();
        let member = members.find(|member| member["incarnation"] != status["incarnation"]).unwrap();
        ensure!(member["warnings"] == json!(expected) && member["health"] == "ready", "{member}");
        let series = format!("flotilla_warning{{cause=\"{warning}\"}}");
        ensure!(owner.client.get_metrics().await?.get_value(&series) == expected.len() as f64);
        Ok(())
    };

    let (store, expected) = (harness.cluster.get_store(), [warning]);
    let fault = store.add_fault(fault).await.unwrap();
    wait_until("the warning appears", || check_warnings(&expected)).await.unwrap();
    let table = harness.run_command(&format!("status --url {}", peer.get_url())).await;
    assert!(table.expect_success().contains(warning));
    let log = owner.wait_for_log(warning).await.unwrap();
    assert_eq!(log.lines().filter(|line| line.contains(warning)).count(), 1, "{log}");
    let alerts = include_str!("../../../../deploy/monitoring/alerts.yaml");
    assert!(alerts.contains(&format!("cause=\"{warning}\"")));

    store.remove_fault(fault).await.unwrap();
    wait_until("the warning ends", || check_warnings(&[])).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_checkpoints_that_are_behind() {
    let fault = Fault::new(FaultEffect::Hold).with_kind(RequestKind::Put);
    check_warning(fault.with_class(KeyClass::Layers), "checkpoints_behind").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_deletions_that_are_behind() {
    let fault = Fault::new(FaultEffect::InternalError).with_kind(RequestKind::Delete);
    check_warning(fault, "deletions_behind").await;
}

//! Nodes whose stores do not answer.

use std::time::Duration;

use flotilla_node::REDIRECT_KEY_PREFIX;
use flotilla_testkit::{CacheState, ClusterConfig, ZONE_COUNT, build_pipeline};
use flotilla_teststore::{Fault, FaultEffect};
use tokio::time::{sleep, timeout};

use crate::fixture::{Fixture, configure_cluster, configure_workload};

async fn start_zones() -> Fixture {
    let config = ClusterConfig { log_store_count: ZONE_COUNT, ..configure_cluster(1) };
    Fixture::start_idle(config, configure_workload()).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn starting_node_outlasts_40_s_of_silent_log_stores() {
    let fixture = start_zones().await;
    let node = fixture.cluster.get_node(0);
    node.terminate().await.unwrap();
    (1..ZONE_COUNT).for_each(|zone| fixture.cluster.get_log_store(zone).process.pause());
    node.start(CacheState::Kept).await.unwrap();
    sleep(Duration::from_secs(40)).await;
    node.check_process().unwrap();
    (1..ZONE_COUNT).for_each(|zone| fixture.cluster.get_log_store(zone).process.resume());
    node.wait_until_healthy().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn starting_node_exits_if_its_log_stores_refuse_connections() {
    let fixture = start_zones().await;
    let node = fixture.cluster.get_node(0);
    node.terminate().await.unwrap();
    (1..ZONE_COUNT).for_each(|zone| fixture.cluster.get_log_store(zone).process.kill());
    node.start(CacheState::Kept).await.unwrap();
    let wait_for_exit = async {
        while node.check_process().is_ok() {
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(Duration::from_secs(120), wait_for_exit).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn store_errors_end_after_a_lost_log_store_is_replaced() {
    let fixture = start_zones().await;
    let (cluster, node) = (&fixture.cluster, fixture.cluster.get_node(0));
    fixture.begin_load().await.unwrap();
    cluster.get_log_store(2).process.kill();
    cluster.replace_log_store(2).await.unwrap();
    node.terminate().await.unwrap();
    node.start(CacheState::Kept).await.unwrap();
    node.wait_until_healthy().await.unwrap();
    sleep(Duration::from_secs(45)).await;
    let count_errors = async || cluster.sum_metric("flotilla_store_errors_total").await.unwrap();
    let initial_count = count_errors().await;
    sleep(Duration::from_secs(20)).await;
    let error_count = count_errors().await - initial_count;
    assert!(error_count < 5.0, "{error_count} errors in 20 s");
}

#[tokio::test(flavor = "multi_thread")]
async fn fenced_node_whose_store_hangs_fails_its_health_check() {
    let fixture = Fixture::start(configure_cluster(3)).await.unwrap();
    let (victim, survivors) = fixture.select_victim().await.unwrap();
    let hang = Fault::new(FaultEffect::Hold).with_caller(&victim.access_key_id);
    fixture.add_fault(hang).await.unwrap();
    fixture.wait_for_takeover(&survivors).await.unwrap();
    for _ in 0..10 {
        sleep(Duration::from_secs(1)).await;
        let request = victim.client.send_request("GET", "/health?strict", &[], "");
        let response = timeout(Duration::from_secs(20), request).await;
        let response = response.expect("the fenced node answers nothing");
        assert_eq!(response.unwrap().status, 503);
    }
    let error = victim.client.execute_sql("app", &["SELECT 1"]).await.unwrap_err();
    assert!(format!("{error:#}").contains("has had no effect"), "{error:#}");
    // Its client's HTTP stack may have resent a write that has committed.
    let path = format!("/db/app/v2/pipeline?idempotency_key={REDIRECT_KEY_PREFIX}a");
    let body = build_pipeline(&["DELETE FROM t"]).to_string();
    let response = victim.client.send_request("POST", &path, &[], body).await.unwrap();
    assert_eq!(response.parse_json().unwrap()["code"], "OUTCOME_UNKNOWN");
    assert_eq!(response.headers.get_all("content-length").iter().count(), 1);
    fixture.cluster.get_store().clear_faults().await.unwrap();
    victim.wait_until_healthy().await.unwrap();
}

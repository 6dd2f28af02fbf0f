use std::time::{Duration, Instant};

use flotilla_teststore::{Fault, FaultEffect, LatencyProfile, RequestKind};
use futures::future::join_all;
use futures::{StreamExt, stream};
use object_store::ObjectStore;

use crate::support::*;

async fn start_with_fault(fault: Fault) -> Fixture {
    let fixture = Fixture::start(LatencyProfile::None).await;
    fixture.control.add_fault(fault).await.unwrap();
    fixture
}

/// Returns the number of keys whose deletion was reported.
async fn delete_keys(fixture: &Fixture, keys: &[String]) -> usize {
    let paths = stream::iter(keys.to_vec()).map(|key| Ok(key.into())).boxed();
    fixture
        .client
        .delete_stream(paths)
        .filter(|result| std::future::ready(result.is_ok()))
        .count()
        .await
}

#[tokio::test]
async fn rate_limit_counts_each_key_of_a_bulk_deletion() {
    let fault = Fault::new(FaultEffect::RateLimit { requests_per_second: 10 });
    let fixture = start_with_fault(fault.with_kind(RequestKind::Delete)).await;
    let keys: Vec<_> = (0..11).map(|index| format!("key-{index}")).collect();
    assert_eq!(delete_keys(&fixture, &keys).await, 0);
    assert_eq!(delete_keys(&fixture, &keys[..10]).await, 10);
}

#[tokio::test]
async fn key_rate_limit_affects_only_the_busy_key() {
    let fault = Fault::new(FaultEffect::KeyRateLimit { requests_per_second: 1 });
    let fixture = start_with_fault(fault).await;
    let start_time = Instant::now();
    let mut success_count = 0;
    for index in 0..20 {
        let response = fixture.get_raw_response("PUT /bucket/busy", "", "x").await;
        success_count += u64::from(response.starts_with("HTTP/1.1 200"));
        create_object(&fixture.client, &format!("key-{index}"), "x").await.unwrap();
    }
    assert!((1..=1 + start_time.elapsed().as_secs()).contains(&success_count), "{success_count}");
}

#[tokio::test]
async fn bulk_deletion_keeps_exactly_the_keys_that_it_reports_as_failed() {
    let fixture = start_with_fault(Fault::new(FaultEffect::FailKeys { percent: 50 })).await;
    let keys: Vec<_> = (0..100).map(|index| format!("keys/{index}")).collect();
    for key in &keys {
        create_object(&fixture.client, key, "x").await.unwrap();
    }
    let deleted_count = delete_keys(&fixture, &keys).await;
    assert!((1..100).contains(&deleted_count), "{deleted_count}");
    assert_eq!(list_keys(&fixture.client, "keys").await.len(), 100 - deleted_count);
}

#[tokio::test]
async fn link_limits_the_sum_of_concurrent_transfers_in_each_direction() {
    let fault = Fault::new(FaultEffect::Link { bytes_per_second: 2_000_000 });
    let fixture = start_with_fault(fault.with_caller("node-0")).await;
    let (keys, content) = (["a", "b", "c"], "x".repeat(200_000).leak() as &str);
    let start_time = Instant::now();
    let uploads = join_all(keys.map(|key| create_object(&fixture.client, key, content))).await;
    assert!(uploads.iter().all(Result::is_ok));
    assert!(start_time.elapsed() >= Duration::from_millis(300));
    let start_time = Instant::now();
    let downloads = join_all(keys.map(|key| get_object(&fixture.client, key))).await;
    assert!(downloads.into_iter().all(|download| download.unwrap() == content));
    assert!(start_time.elapsed() >= Duration::from_millis(300));
}

#[tokio::test]
async fn slow_writes_profile_delays_puts() {
    let fixture = Fixture::start(LatencyProfile::SlowWrites).await;
    let start_time = Instant::now();
    create_object(&fixture.client, "key", "x").await.unwrap();
    assert!(start_time.elapsed() >= Duration::from_millis(35));
}

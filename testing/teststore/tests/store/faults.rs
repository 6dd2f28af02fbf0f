use std::time::{Duration, Instant};

use flotilla_teststore::{Damage, Fault, FaultEffect, KeyClass, LatencyProfile, RequestKind};
use futures::future::try_join_all;
use tokio::io::AsyncReadExt;

use crate::support::*;

const RAW_PUT: &str = "PUT /bucket/log/1/0 HTTP/1.1\r\ncontent-length: 1\r\n\r\nx";

#[tokio::test]
async fn failures_have_the_stated_status_and_effect() {
    for (effect, expected_status_line, is_applied) in [
        (FaultEffect::Refuse, "", false),
        (FaultEffect::LoseResponse, "", true),
        (FaultEffect::FailAfterApplying, "HTTP/1.1 500 Internal Server Error", true),
        (FaultEffect::InternalError, "HTTP/1.1 500 Internal Server Error", false),
        (FaultEffect::Conflict, "HTTP/1.1 409 Conflict", false),
        (FaultEffect::SlowDown, "HTTP/1.1 503 Service Unavailable", false),
        (
            FaultEffect::ApplyLate { delay_ms: 3_600_000 },
            "HTTP/1.1 500 Internal Server Error",
            false,
        ),
    ] {
        let fixture = Fixture::start(LatencyProfile::None).await;
        let id = fixture.control.add_fault(Fault::new(effect)).await.unwrap();
        let response =
            fixture.get_raw_response("PUT /bucket/key", "if-none-match: *\r\n", "x").await;
        assert_eq!(response.lines().next().unwrap_or(""), expected_status_line, "{effect:?}");
        assert_eq!(fixture.has_key("key").await, is_applied, "{effect:?}");
        fixture.control.remove_fault(id).await.unwrap();
        create_object(&fixture.client, "other", "x").await.unwrap();
    }
}

#[tokio::test]
async fn late_write_is_applied_after_its_failure() {
    let fixture = Fixture::start(LatencyProfile::None).await;
    fixture.control.add_fault(Fault::new(FaultEffect::ApplyLate { delay_ms: 200 })).await.unwrap();
    let started_at = Instant::now();
    create_object(&fixture.client, "key", "x").await.unwrap_err();
    wait_until(async || fixture.has_key("key").await).await;
    assert!(started_at.elapsed() >= Duration::from_millis(200));
}

#[tokio::test]
async fn filters_select_the_affected_requests() {
    let Fixture { client, control, store } = Fixture::start(LatencyProfile::None).await;
    let fault = Fault::new(FaultEffect::InternalError)
        .with_caller("node-0")
        .with_kind(RequestKind::Put)
        .with_class(KeyClass::Log)
        .with_key_prefix("a/")
        .with_skip_count(1)
        .with_max_count(2);
    let id = control.add_fault(fault).await.unwrap();
    control.add_fault(Fault::new(FaultEffect::Refuse).with_probability(0.0)).await.unwrap();
    create_object(&client, "a/log/skipped", "x").await.unwrap();
    create_object(&create_client(&store.get_endpoint(), "node-1"), "a/log/0", "x").await.unwrap();
    get_object(&client, "a/log/0").await.unwrap();
    create_object(&client, "a/layers/0", "x").await.unwrap();
    create_object(&client, "b/log/0", "x").await.unwrap();
    create_object(&client, "a/log/1", "x").await.unwrap_err();
    create_object(&client, "a/log/1", "x").await.unwrap_err();
    create_object(&client, "a/log/1", "x").await.unwrap();
    assert_eq!(control.get_trigger_count(id).await.unwrap(), 2);
}

#[tokio::test]
async fn hanging_request_is_never_applied() {
    let fixture = Fixture::start(LatencyProfile::None).await;
    let id = fixture.control.add_fault(Fault::new(FaultEffect::Hang)).await.unwrap();
    let mut stream = fixture.send_raw(RAW_PUT).await;
    wait_until(async || fixture.control.get_trigger_count(id).await.unwrap() == 1).await;
    let mut buffer = [0; 1];
    assert!(
        tokio::time::timeout(Duration::from_millis(100), stream.read(&mut buffer)).await.is_err()
    );
    fixture.control.clear_faults().await.unwrap();
    assert_eq!(stream.read(&mut buffer).await.unwrap(), 0);
    assert!(!fixture.has_key("log/1/0").await);
}

#[tokio::test]
async fn held_request_is_applied_after_its_caller_has_disconnected() {
    let fixture = Fixture::start(LatencyProfile::None).await;
    let id =
        fixture.control.add_fault(Fault::new(FaultEffect::Hold).with_max_count(1)).await.unwrap();
    drop(fixture.send_raw(RAW_PUT).await);
    wait_until(async || fixture.control.get_trigger_count(id).await.unwrap() == 1).await;
    create_object(&fixture.client, "log/1/1", "x").await.unwrap();
    assert!(!fixture.has_key("log/1/0").await);
    fixture.control.remove_fault(id).await.unwrap();
    wait_until(async || fixture.has_key("log/1/0").await).await;
}

#[tokio::test]
async fn delay_and_shared_throttle_slow_requests() {
    let Fixture { client, control, store: _store } = Fixture::start(LatencyProfile::None).await;
    let throttle = FaultEffect::Throttle { bytes_per_second: 100_000 };
    control.add_fault(Fault::new(throttle).with_class(KeyClass::Layers)).await.unwrap();
    let delay = FaultEffect::Delay { delay_ms: 150 };
    control.add_fault(Fault::new(delay).with_class(KeyClass::Log)).await.unwrap();

    let keys = ["layers/0", "layers/1", "layers/2"];
    let started_at = Instant::now();
    try_join_all(keys.map(|key| create_object(&client, key, vec![0; 10_000]))).await.unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(300));
    get_object(&client, "layers/0").await.unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(400));
    let started_at = Instant::now();
    create_object(&client, "log/0", "x").await.unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(150));
}

#[tokio::test]
async fn ignored_conditions_let_a_second_create_overwrite() {
    let Fixture { client, control, store: _store } = Fixture::start(LatencyProfile::None).await;
    control.add_fault(Fault::new(FaultEffect::IgnoreConditions)).await.unwrap();
    create_object(&client, "key", "first").await.unwrap();
    create_object(&client, "key", "second").await.unwrap();
    assert_eq!(get_object(&client, "key").await.unwrap(), "second");
}

#[tokio::test]
async fn shuffled_listing_is_complete_even_if_the_fault_ends_between_pages() {
    let Fixture { client, control, store: _store } = Fixture::start(LatencyProfile::None).await;
    let keys: Vec<String> = (0..50).map(|index| format!("log/{index:02}")).collect();
    try_join_all(keys.iter().map(|key| create_object(&client, key, "x"))).await.unwrap();
    let shuffle = Fault::new(FaultEffect::ShuffleListing { page_size: 3 });
    for (fault, expected_count) in [(shuffle.clone(), 17), (shuffle.with_max_count(2), 2)] {
        let id = control.add_fault(fault).await.unwrap();
        let mut listed = list_keys(&client, "log").await;
        assert_eq!(control.get_trigger_count(id).await.unwrap(), expected_count);
        assert_ne!(listed, keys);
        listed.sort();
        assert_eq!(listed, keys);
        control.clear_faults().await.unwrap();
    }
}

#[tokio::test]
async fn objects_can_be_damaged_and_deleted() {
    let fixture = Fixture::start(LatencyProfile::None).await;
    let Fixture { client, control, .. } = &fixture;
    create_object(client, "key", vec![0, 1, 2, 3]).await.unwrap();
    control.damage_object(BUCKET, "key", Damage::FlipByte { offset: 5 }).await.unwrap();
    control.damage_object(BUCKET, "key", Damage::Truncate { size: 3 }).await.unwrap();
    control.damage_object(BUCKET, "key", Damage::Truncate { size: 3 }).await.unwrap_err();
    assert_eq!(get_object(client, "key").await.unwrap(), vec![0, 0xfe, 2]);
    control.delete_object(BUCKET, "key").await.unwrap();
    assert!(!fixture.has_key("key").await);
    control.delete_object(BUCKET, "key").await.unwrap_err();
}

#[tokio::test]
async fn invalid_faults_are_refused() {
    let Fixture { client, control, store: _store } = Fixture::start(LatencyProfile::None).await;
    for (fault, expected) in [
        (Fault::new(FaultEffect::Refuse).with_probability(1.5), "probability 1.5"),
        (Fault::new(FaultEffect::Throttle { bytes_per_second: 0 }), "bytes_per_second"),
        (Fault::new(FaultEffect::ShuffleListing { page_size: 0 }), "page_size"),
        (Fault::new(FaultEffect::Delay { delay_ms: u64::MAX }), "delay_ms"),
    ] {
        let message = format!("{:#}", control.add_fault(fault).await.unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
    create_object(&client, "key", "x").await.unwrap();
}

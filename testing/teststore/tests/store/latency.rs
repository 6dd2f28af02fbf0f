//! Real-time checks are lower bounds only, which hold on a busy machine too.

use std::time::{Duration, Instant};

use flotilla_teststore::{Latency, LatencyProfile};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::*;

/// Returns the sorted latencies, in milliseconds, of one request per millisecond for 200 s.
fn sample_latencies_ms(latency: Latency) -> Vec<f64> {
    let mut rng = StdRng::seed_from_u64(1);
    let mut samples: Vec<f64> = (0..200_000)
        .map(|time_ms| {
            latency.sample_duration(&mut rng, Duration::from_millis(time_ms)).as_secs_f64() * 1e3
        })
        .collect();
    samples.sort_by(f64::total_cmp);
    samples
}

#[test]
fn profiles_have_the_documented_quantiles() {
    for (profile, expected_p50, expected_p99) in [
        (LatencyProfile::None, 0.0, 0.0),
        (LatencyProfile::Standard, 7.5, 9.95),
        (LatencyProfile::LongTailed, 6.6, 31.5),
        (LatencyProfile::Slow, 50.0, 59.8),
        // Requests stall during 3% of the time, for a uniform 0-300 ms.
        (LatencyProfile::CorrelatedStalls, 7.6, 207.5),
    ] {
        let samples = sample_latencies_ms(Latency { profile, stall_probability: 0.0 });
        for (actual, expected) in
            [(samples[100_000], expected_p50), (samples[198_000], expected_p99)]
        {
            assert!(
                (actual - expected).abs() <= expected * 0.02,
                "{profile:?}: {actual}, expected {expected}"
            );
        }
    }
}

#[test]
fn one_standard_request_in_a_thousand_stalls() {
    let samples = sample_latencies_ms(LatencyProfile::Standard.into());
    let stall_count = samples.iter().filter(|sample| (305.0..310.0).contains(*sample)).count();
    assert!((150..250).contains(&stall_count), "{stall_count}");
}

#[tokio::test]
async fn latency_includes_transfer_time_and_changes_at_run_time() {
    let Fixture { client, control, store: _store } = Fixture::start(LatencyProfile::Standard).await;
    let started_at = Instant::now();
    create_object(&client, "key", vec![0; 10_000_000]).await.unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(105));
    let started_at = Instant::now();
    get_object(&client, "key").await.unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(105));

    let create_latency =
        |stall_probability| Latency { profile: LatencyProfile::Slow, stall_probability };
    control.set_latency(create_latency(1.0)).await.unwrap();
    control.set_latency(create_latency(2.0)).await.unwrap_err();
    let started_at = Instant::now();
    get_object(&client, "missing").await.unwrap_err();
    assert!(started_at.elapsed() >= Duration::from_millis(340));
}

#[tokio::test]
async fn only_complete_requests_are_applied_after_the_caller_disconnects() {
    let fixture = Fixture::start(LatencyProfile::Slow).await;
    let mut stream =
        fixture.send_raw("PUT /bucket/partial HTTP/1.1\r\ncontent-length: 2\r\n\r\nx").await;
    stream.shutdown().await.unwrap();
    stream.read_to_end(&mut Vec::new()).await.unwrap();
    for index in 0..20 {
        let request =
            format!("PUT /bucket/complete/{index} HTTP/1.1\r\ncontent-length: 1\r\n\r\nx");
        drop(fixture.send_raw(&request).await);
    }
    wait_until(async || list_keys(&fixture.client, "complete").await.len() == 20).await;
    assert!(!fixture.has_key("partial").await);
}

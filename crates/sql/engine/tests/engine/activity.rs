//! What `top` shows of a database that runs no statement.

use std::time::Duration;

use flotilla_engine::EngineConfig;

use crate::support::platform::TOKIO;
use crate::support::*;

#[test]
fn idle_transaction_that_blocks_a_writer_is_reported() {
    let timeout = Duration::from_secs(1 << 20);
    let mut client = create_client(EngineConfig {
        queue_timeout: timeout,
        contended_transaction_timeout: timeout,
        transaction_timeout: timeout,
        idle_timeout: timeout,
        ..EngineConfig::default()
    });
    let measure_activity = |client: &Client| {
        let engine = client.engine.clone();
        let measurement = TOKIO.spawn(async move { engine.measure_activity().await });
        client.advance_clock_until(|| measurement.is_finished());
        wait_for(measurement).unwrap()
    };
    client.execute("BEGIN IMMEDIATE");
    assert!(measure_activity(&client).is_empty());
    let writer = client.open_stream().start(build_requests(&[INSERT]));
    let [database] = &measure_activity(&client)[..] else { panic!("expected one database") };
    assert_eq!(database.busy_ms, 1000.0);
    assert_eq!(database.running[0].sql, "-- an idle transaction blocks writers");
    assert!(database.running[0].duration_ms >= 2000.0);
    client.execute("COMMIT");
    wait_for(writer).unwrap();
    assert!(measure_activity(&client).is_empty());
}

//! A short, fixed part of what `flotilla-faults` runs for hours.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use flotilla_checker::{EARLIER_STATE_SQL, check_earlier_state, get_database_name};
use flotilla_faults::{FaultKind, Schedule};
use flotilla_node::Timestamp;
use flotilla_testkit::{ClusterConfig, ZONE_COUNT, wait_until};
use serde_json::json;

use crate::fixture::{Fixture, configure_cluster, configure_without_history};

const RESTORE_COUNT: u32 = 24;
/// For the rounding of timestamps, and the drift between the wall clock and the monotonic one.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(5);

/// Restores the workload's databases to times that are spread over the elapsed `times`, and checks each.
async fn check_restores(fixture: &Fixture, times: Range<Duration>) -> Result<()> {
    let (client, config) = (fixture.cluster.get_client(0), fixture.workload.get_config());
    let start_time = SystemTime::UNIX_EPOCH.elapsed()? - fixture.get_elapsed_time();
    client.create_database("restored").await?;
    let databases = (0..config.database_count - config.deletable_database_count).cycle();
    for (index, database) in (1..=RESTORE_COUNT).zip(databases) {
        let time = times.start + (times.end - times.start) * index / RESTORE_COUNT;
        let timestamp = Timestamp((start_time + time).as_millis() as u64);
        let options = json!({"source": get_database_name(database), "timestamp": timestamp});
        // The request timeout may be short.
        let restore = async || {
            client
                .post_json("/v1/namespaces/restored/restore", &options)
                .await?
                .require_success()?;
            client.execute_sql("restored", &[EARLIER_STATE_SQL]).await
        };
        let rows = wait_until("the database is restored", restore).await?;
        let times = time - CLOCK_TOLERANCE..=time + CLOCK_TOLERANCE;
        let description = rows[0][0].as_str().unwrap_or_default();
        let check = |history: &_| check_earlier_state(history, database, times, description);
        fixture.workload.inspect_history(check).map_err(anyhow::Error::msg)?;
    }
    Ok(())
}

/// Runs rounds until each of `kinds` has had an effect. With a history, it then checks earlier states too.
pub async fn run_random_faults(
    config: ClusterConfig,
    seed: u64,
    kinds: &[FaultKind],
) -> Result<()> {
    let mut fixture = Fixture::start(config.with_peer_proxies()).await?;
    let start_time = fixture.get_elapsed_time();
    let mut schedule = Schedule::new(seed, kinds.to_vec(), Duration::from_secs(3));
    while schedule.summary.fault_counts.len() < kinds.len() {
        ensure!(
            schedule.summary.round_count < 50,
            "some faults have no effect: {:?}",
            schedule.summary
        );
        schedule.run_round(&fixture).await?;
    }
    schedule.wait_for_recovery(&fixture).await?;
    let end_time = fixture.get_elapsed_time();
    fixture.verify().await?;
    if fixture.has_history {
        check_restores(&fixture, start_time..end_time).await?;
    }
    Ok(())
}

pub const NODE_FAULTS: [FaultKind; 6] = [
    FaultKind::Kill,
    FaultKind::Pause,
    FaultKind::Terminate,
    FaultKind::KillAll,
    FaultKind::Partition,
    FaultKind::PartialPartition,
];

#[tokio::test(flavor = "multi_thread")]
async fn random_node_faults_violate_nothing() -> Result<()> {
    run_random_faults(configure_cluster(3), 1, &NODE_FAULTS).await
}

#[tokio::test(flavor = "multi_thread")]
async fn random_node_faults_violate_nothing_without_a_history() -> Result<()> {
    run_random_faults(configure_without_history(3), 1, &NODE_FAULTS).await
}

async fn run_store_faults_and_kills(config: ClusterConfig) -> Result<()> {
    use FaultKind::*;
    let kinds = [
        Kill,
        StoreCut,
        Isolation,
        StoreOutage,
        LostResponses,
        LateWrites,
        StoreErrors,
        HeldUploads,
    ];
    // With a short timeout, some requests end with an unknown outcome.
    run_random_faults(config.with_node_flag("--request-timeout", "1s"), 2, &kinds).await
}

#[tokio::test(flavor = "multi_thread")]
async fn random_store_faults_and_kills_violate_nothing() -> Result<()> {
    run_store_faults_and_kills(configure_cluster(3)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn random_store_faults_and_kills_violate_nothing_without_a_history() -> Result<()> {
    run_store_faults_and_kills(configure_without_history(3)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn random_node_faults_violate_nothing_with_zones() -> Result<()> {
    let config = ClusterConfig { log_store_count: ZONE_COUNT, ..configure_cluster(3) };
    run_random_faults(config, 3, &NODE_FAULTS).await
}

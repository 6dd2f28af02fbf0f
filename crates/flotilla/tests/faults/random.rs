//! A short, fixed part of what `flotilla-faults` runs for hours.

use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_faults::{FaultKind, Schedule};
use flotilla_testkit::ClusterConfig;

use crate::fixture::{Fixture, configure_cluster};

/// Runs rounds until each of `kinds` has had an effect.
pub async fn run_random_faults(
    config: ClusterConfig,
    seed: u64,
    kinds: &[FaultKind],
) -> Result<()> {
    let mut fixture = Fixture::start(config.with_peer_proxies()).await?;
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
    fixture.verify().await.map(drop)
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
async fn random_store_faults_and_kills_violate_nothing() -> Result<()> {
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
    run_random_faults(configure_cluster(3).with_node_flag("--request-timeout", "1s"), 2, &kinds)
        .await
}

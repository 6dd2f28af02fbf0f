//! Faults after which the survivors need most of their processors. Each node has one core.

use std::time::Duration;

use super::SCALED_LOAD;
use super::load::{Load, LoadConfig, run_under_load};
use crate::environment::{ProcessorProfile, ZONE_COUNT};
use crate::executor::sleep;
use crate::failure::{Failure, require};

/// The 300 commits a second of a node would take all of its processor.
const FULL_JOB_TIME: Duration = Duration::from_micros(3333);
const PEAK_LOAD: LoadConfig =
    LoadConfig { database_bytes: 100_000, link_ratio: 100.0, ..SCALED_LOAD };
const PERIOD: Duration = Duration::from_secs(20);

/// A zone is lost while the caches are full. One survivor has lost a part of its processor, but the four together have
/// enough. Every commit must succeed within 5 s.
pub async fn run_zone_loss() -> Result<(), Failure> {
    let config = LoadConfig {
        node_count: 6,
        has_zones: true,
        disk_cache_bytes: Some(24 << 20),
        ..PEAK_LOAD
    };
    run_under_load(config, async |load| {
        let profile = settle_at_utilization(load, 0.45).await?;
        load.cluster.set_processor(1, ProcessorProfile { share: 0.6, ..profile });
        let machines = load.cluster.machines.iter().filter(|m| m.index % ZONE_COUNT == 0);
        let _cuts = load.cluster.cut_zone(0);
        machines.for_each(|machine| machine.kill());
        sleep(PERIOD).await;
        require_service(load)
    })
    .await
}

/// Other processes take seven eighths of a node's processor. With its load, the two peers need 85% of theirs on
/// average, while their speeds vary as on a shared host. Once they have that load, every commit must succeed within 5 s.
pub async fn run_starved_node() -> Result<(), Failure> {
    run_under_load(PEAK_LOAD, async |load| {
        let profile = settle_at_utilization(load, 0.85 * 2.0 / 3.0).await?;
        load.cluster.set_processor(0, ProcessorProfile { share: 0.125, ..profile });
        sleep(PERIOD).await;
        load.outcomes.take();
        for factors in [[1.3, 0.7], [0.7, 1.3]].repeat(4) {
            for (index, factor) in (1..).zip(factors) {
                let job_time = profile.job_time.mul_f64(factor);
                load.cluster.set_processor(index, ProcessorProfile { job_time, ..profile });
            }
            sleep(PERIOD / 4).await;
        }
        require_service(load)
    })
    .await
}

async fn settle_at_utilization(load: &Load, utilization: f64) -> Result<ProcessorProfile, Failure> {
    let profile = ProcessorProfile { job_time: FULL_JOB_TIME.mul_f64(utilization), share: 1.0 };
    (0..load.config.node_count).for_each(|index| load.cluster.set_processor(index, profile));
    sleep(2 * PERIOD).await;
    load.require_no_failure()?;
    load.outcomes.take();
    Ok(profile)
}

fn require_service(load: &Load) -> Result<(), Failure> {
    let outcomes = load.outcomes.borrow();
    require(
        outcomes.failure_count == 0 && outcomes.longest_commit <= Duration::from_secs(5),
        || format!("after the fault, commits have failed or taken over 5 s: {outcomes:?}"),
    )
}

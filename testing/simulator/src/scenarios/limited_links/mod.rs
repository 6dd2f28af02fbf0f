//! Steady load and recovery when bytes take time: each node has a limited link to the store.

mod aging;
mod cache_misses;
mod dataset;
mod fault_sequence;
mod full_cache;
mod load;
pub mod peak_load;
pub mod takeover_times;

use std::time::Duration;

pub use self::aging::{run_aged_load, run_queue_of_cold_updates};
pub use self::cache_misses::run_updates_beyond_the_caches;
pub use self::fault_sequence::{run_fault_sequence, run_overload_of_nearly_full_links};
pub use self::full_cache::run_drifting_load_on_full_cache;
use self::load::{CLIENT_TIMEOUT, LoadConfig, SLOW_COMMIT_TIME, run_under_load};
use super::script::{require_duration, wait_for_condition};
use crate::cluster::Cluster;
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};
use crate::statistics::{LOWERED_WEIGHT_EVENT, get_statistics};

/// A fifth of the standard load, for which a node's demand is 5.2 MB/s.
const SCALED_LOAD: LoadConfig = LoadConfig {
    node_count: 3,
    shards_per_node: 25,
    databases_per_node: 250,
    database_bytes: 1_000_000,
    insert_share: 0.4,
    scale_divisor: 5,
    scales_base_load: true,
    link_ratio: 2.0,
    has_zones: false,
    disk_cache_bytes: None,
};
/// Most of a snapshot period, so that the backlog is near its steady size.
const TIME_BEFORE_FAULT: Duration = Duration::from_secs(35);
const RESTART_INTERVAL: Duration = Duration::from_secs(6);

/// One node has the whole standard load on a link of 32 MB/s. Repeated uploads must not fill that link.
pub async fn run_nearly_full_link() -> Result<(), Failure> {
    const DURATION: Duration = Duration::from_secs(90);
    let config = LoadConfig {
        node_count: 1,
        databases_per_node: 2000,
        database_bytes: 100_000,
        scale_divisor: 1,
        link_ratio: 1.225,
        ..SCALED_LOAD
    };
    run_under_load(config, async |load| {
        let get_segment_bytes = || get_statistics().get_count("store_bytes.put.segments");
        let initial_bytes = get_segment_bytes();
        sleep(DURATION).await;
        load.require_no_failure()?;
        // Segments hold each record once, compressed to about 0.8 of its payload.
        let ratio = (get_segment_bytes() - initial_bytes) as f64
            / (config.get_payload_rate() * DURATION.as_secs_f64());
        require(ratio <= 1.05, || {
            format!("{ratio:.2} segment bytes were uploaded per payload byte")
        })
    })
    .await
}

/// One of three nodes is killed and returns after 20 s, on links of twice the demand.
pub async fn run_kill_and_return() -> Result<(), Failure> {
    run_under_load(SCALED_LOAD, async |load| {
        let initial_count = get_statistics().get_count(LOWERED_WEIGHT_EVENT);
        sleep(TIME_BEFORE_FAULT).await;
        let victim = random::choose_item(&load.cluster.machines);
        victim.kill();
        sleep(Duration::from_secs(20)).await;
        victim.start();
        sleep(Duration::from_secs(60)).await;
        load.require_no_failure()?;
        require(get_statistics().get_count(LOWERED_WEIGHT_EVENT) == initial_count, || {
            "a node has lowered its weight, although all links are equal".to_owned()
        })
    })
    .await
}

/// One of three nodes is briefly slow. Its link equals its peers', so it must pass its probes, although they
/// carry its load too.
pub async fn run_return_of_slow_node() -> Result<(), Failure> {
    let config = LoadConfig {
        databases_per_node: 100,
        database_bytes: 100_000,
        scale_divisor: 10,
        link_ratio: 1.4,
        ..SCALED_LOAD
    };
    run_under_load(config, async |load| {
        let (machine, link) = (&load.cluster.machines[0], load.cluster.store.get_link(0));
        sleep(Duration::from_secs(10)).await;
        let profile = *link.profile.lock();
        link.profile.lock().added_delay = Duration::from_millis(300);
        wait_for_condition("the shedding", || machine.get_shard_count() == 0).await?;
        *link.profile.lock() = profile;
        sleep(Duration::from_secs(25)).await;
        wait_for_condition("the return of a shard", || machine.get_shard_count() > 0).await
    })
    .await
}

/// Four nodes restart in turn, on links of 3.8 times the demand.
pub async fn run_rolling_restart() -> Result<(), Failure> {
    run_under_load(LoadConfig { node_count: 4, link_ratio: 3.8, ..SCALED_LOAD }, async |load| {
        sleep(TIME_BEFORE_FAULT).await;
        restart_nodes_in_turn(&load.cluster).await?;
        sleep(3 * CLIENT_TIMEOUT).await;
        load.require_no_failure()
    })
    .await
}

/// One of six nodes is killed while all downloads share 25 MB/s, as if one store machine had all objects.
pub async fn run_shared_download_limit() -> Result<(), Failure> {
    let config = LoadConfig { node_count: 6, shards_per_node: 8, link_ratio: 100.0, ..SCALED_LOAD };
    run_under_load(config, async |load| {
        let shared_link = &load.cluster.store.shared_download_link;
        sleep(TIME_BEFORE_FAULT).await;
        shared_link.profile.lock().bytes_per_second = Some(25_000_000);
        random::choose_item(&load.cluster.machines).kill();
        sleep(2 * CLIENT_TIMEOUT).await;
        shared_link.profile.lock().bytes_per_second = None;
        load.require_no_failure()?;
        let longest_commit = load.outcomes.borrow().longest_commit;
        require_duration("the longest commit", longest_commit, Duration::from_secs(5))
    })
    .await
}

/// A zone returns with empty disks, and then another is lost. On the slow main bucket, the returned standbys must
/// have caught up, or over 1% of the commits wait for pages.
pub async fn run_zone_loss_after_return() -> Result<(), Failure> {
    let config = LoadConfig {
        databases_per_node: 1500,
        database_bytes: 10_000,
        link_ratio: 10.0,
        has_zones: true,
        ..SCALED_LOAD
    };
    run_under_load(config, async |load| {
        let cluster = &load.cluster;
        sleep(2 * TIME_BEFORE_FAULT).await;
        cluster.machines[0].kill();
        cluster.machines[0].disk.erase();
        sleep(Duration::from_secs(5)).await;
        cluster.machines[0].start();
        sleep(TIME_BEFORE_FAULT).await;
        cluster.machines[1].kill();
        cluster.destroy_bucket(1, true);
        sleep(Duration::from_secs(5)).await;
        let earlier = load.outcomes.take();
        sleep(Duration::from_secs(10)).await;
        require_duration("the longest commit", earlier.longest_commit, Duration::from_secs(5))?;
        require(earlier.failure_count == 0, || format!("commits have failed: {earlier:?}"))?;
        let outcomes = load.outcomes.borrow();
        require(100 * outcomes.slow_commit_count < outcomes.commit_count, || {
            format!("over 1% of the commits took more than {SLOW_COMMIT_TIME:?}: {outcomes:?}")
        })
    })
    .await
}

async fn restart_nodes_in_turn(cluster: &Cluster) -> Result<(), Failure> {
    for machine in &cluster.machines {
        if machine.index > 0 {
            sleep(RESTART_INTERVAL).await;
        }
        machine.shut_down().await;
        cluster.start_machines(cluster.machines.len()).await?;
    }
    Ok(())
}

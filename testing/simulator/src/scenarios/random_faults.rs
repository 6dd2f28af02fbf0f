//! Random faults under load. Each seed draws its own settings and its own subset of the faults,
//! which finds more than one average mix does.

use std::rc::Rc;
use std::time::Duration;

use flotilla_node::NodeConfig;
use futures::future::{join, join_all};
use strum::VariantArray;

use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{EXTENSIBLE_REQUEST_TIMEOUT, LinkProfile, NetworkProfile, StoreProfile};
use crate::executor::random::{self, choose_item};
use crate::executor::{self, sleep};
use crate::failure::Failure;
use crate::faults::{Fault, ZoneFault};

const FAULT_PHASE_DURATION: Duration = Duration::from_secs(6);
const BURST_COUNT: u32 = 20;
/// With a smaller cache, one request makes dozens of store requests in sequence.
const MIN_USEFUL_CACHE_BYTES: u64 = 1 << 20;

/// With `has_zones`, half of the faults are those of zones.
pub async fn run_random_faults(has_zones: bool) -> Result<(), Failure> {
    let mut config = draw_cluster_config();
    config.log_bucket_numbers = has_zones.then(draw_log_buckets);
    inject_random_faults(config, has_zones).await
}

pub(super) fn draw_log_buckets() -> Vec<usize> {
    (0..choose_item(&[0, 1, 3, 3, 3, 3, 3, 3])).collect()
}

pub(super) async fn inject_random_faults(
    config: ClusterConfig,
    has_zones: bool,
) -> Result<(), Failure> {
    let cluster = start_random_cluster(config).await?;
    run_fault_phase(&cluster, has_zones, &[]).await;
    cluster.verify().await
}

pub(super) async fn start_random_cluster(config: ClusterConfig) -> Result<Rc<Cluster>, Failure> {
    let cluster = Cluster::new(config);
    draw_background_faults(&cluster);
    let spare_count = random::generate_integer(0..cluster.machines.len().min(2));
    cluster.machines[spare_count..].iter().for_each(|machine| machine.start());
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    if random::generate_bool(0.4) {
        cluster.client_timeout.set(choose_duration(&[50, 2000]));
    }
    Ok(cluster)
}

pub(super) async fn run_fault_phase(
    cluster: &Rc<Cluster>,
    has_zones: bool,
    excluded_faults: &[Fault],
) {
    let mut faults = Fault::VARIANTS.to_vec();
    faults.retain(|fault| !excluded_faults.contains(fault));
    random::shuffle_items(&mut faults);
    faults.truncate(random::generate_integer(1..Fault::VARIANTS.len()));
    cluster.has_wall_clock_faults.set(faults.contains(&Fault::WallClock));
    let mut zone_faults = ZoneFault::VARIANTS.to_vec();
    if has_zones {
        random::shuffle_items(&mut zone_faults);
        zone_faults.truncate(random::generate_integer(1..ZoneFault::VARIANTS.len() + 1));
    }
    let end_time = executor::get_time() + FAULT_PHASE_DURATION;
    let injectors = (0..choose_item(&[1, 2, 2, 3])).map(async |_| {
        while executor::get_time() < end_time {
            sleep(random::generate_log_uniform_duration(16..1024)).await;
            match has_zones && random::generate_bool(0.5) {
                true => cluster.inject_zone_fault(choose_item(&zone_faults)).await,
                false => cluster.inject_fault(choose_item(&faults)).await,
            }
        }
    });
    join(join_all(injectors), start_bursts(cluster)).await;
}

async fn start_bursts(cluster: &Rc<Cluster>) {
    let copy_probability = choose_item(&[0.0, 0.3]);
    for index in 0..BURST_COUNT {
        let max_gap = 2 * FAULT_PHASE_DURATION / BURST_COUNT;
        sleep(random::generate_duration(Duration::ZERO..max_gap)).await;
        let duration = random::generate_log_uniform_duration(1..256);
        let burst = cluster.run_burst(Target::Any, random::generate_integer(1..10), duration);
        cluster.add_pending_operations(burst);
        if random::generate_bool(copy_probability) {
            cluster.start_copy(format!("copy-{index}"));
        }
    }
}

fn choose_duration(milliseconds: &[u64]) -> Duration {
    Duration::from_millis(choose_item(milliseconds))
}

pub(super) fn draw_cluster_config() -> ClusterConfig {
    let machine_count = choose_item(&[1, 2, 2, 3, 3, 3, 4, 5]);
    let shard_count = choose_item(&[1, 2, 3, 4, 8]);
    let mut config = ClusterConfig::new(machine_count, shard_count, random::generate_integer(1..6));
    let memory_cache_bytes = choose_item(&[0, 64 << 10, 256 << 20, 256 << 20]);
    let short_timeout = if memory_cache_bytes < MIN_USEFUL_CACHE_BYTES {
        EXTENSIBLE_REQUEST_TIMEOUT
    } else {
        Duration::from_secs(1)
    };
    config.node = NodeConfig {
        batch_interval: choose_duration(&[1, 3, 3, 10]),
        read_lease: choose_duration(&[0, 0, 0, 0, 0, 30, 300, 2000]),
        segment_period: choose_duration(&[20, 100, 500, 2000]),
        snapshot_period: choose_duration(&[100, 400, 2000, 40_000]),
        max_backlog_bytes: choose_item(&[64 << 10, 1 << 20, 768 << 20]),
        memory_cache_bytes,
        disk_cache_bytes: choose_item(&[0, 256 << 10, 64 << 20]),
        request_timeout: choose_item(&[short_timeout, Duration::from_secs(60)]),
        base_load: choose_item(&[1, 1000]),
        catalog_block_bytes: choose_item(&[100, 300, 8 << 10]),
        max_idle_database_bytes: choose_item(&[0, 0, 10_000]),
        history_retention: Duration::from_secs(choose_item(&[0, 0, 1, 86_400])),
        ..config.node
    };
    // The default would outlast the run, and hide an early deletion.
    config.node.expiry_grace_period = config.node.snapshot_period;
    for (_, weight) in &mut config.workload.mix {
        *weight *= choose_item(&[1, 1, 4]);
    }
    config
}

pub(super) fn draw_background_faults(cluster: &Cluster) {
    let draw_probability = || choose_item(&[0.0, 0.0, 0.002, 0.02]);
    let has_cache = cluster.config.node.memory_cache_bytes >= MIN_USEFUL_CACHE_BYTES;
    let slow_latency_ms = if has_cache { (50, 100) } else { (1, 40) };
    let (min_latency_ms, max_latency_ms) =
        choose_item(&[(0, 2), (5, 10), (5, 10), (1, 40), slow_latency_ms]);
    let store_profile = StoreProfile {
        latency: Duration::from_millis(min_latency_ms)..Duration::from_millis(max_latency_ms),
        stall_probability: choose_item(&[0.001, 0.01, 0.05]),
        refusal_probability: draw_probability(),
        lost_response_probability: draw_probability(),
        late_landing_probability: draw_probability(),
        put_delay: Duration::from_millis(choose_item(&[0, 0, 0, 30])),
        ..StoreProfile::default()
    };
    let network_profile = NetworkProfile {
        delay_probability: draw_probability(),
        reset_probability: draw_probability(),
    };
    tracing::info!("{store_profile:?} {network_profile:?}");
    *cluster.store.profile.lock() = store_profile;
    *cluster.network.profile.lock() = network_profile;
    executor::set_preemption_probability(choose_item(&[0.0, 0.001, 0.01]));
    for machine in &cluster.machines {
        machine.disk.set_fault_probability(choose_item(&[0.0, 0.05, 0.5]));
    }
    let link_rate = choose_item(&[None, Some(60_000_000), Some(10_000_000)]);
    tracing::info!(?link_rate, "drew the links' bytes per second");
    cluster.set_link_profiles(link_rate.map(LinkProfile::new_limited).unwrap_or_default());
}

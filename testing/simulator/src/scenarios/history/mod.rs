//! Earlier states of databases, and the space that they take.

pub mod archive;
pub mod archive_damage;
pub mod archive_gaps;
pub mod archive_rules;
mod client;
pub mod deleted_pages;
pub mod forks;
pub mod lost_records;
pub mod policy;
pub mod repeated_restore;
pub mod step_times;
mod timeline;
pub mod usage;
mod workload_states;
pub mod wrong_clocks;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use flotilla_format::ShardId;
use flotilla_format::keys::format_pack_key;
use flotilla_node::{Operation, Timestamp};
use flotilla_store::ObjectEntry;
use futures::future::{join, join3, try_join_all};

use self::client::DatabaseClient;
use self::timeline::Timeline;
use self::workload_states::check_workload_states;
use super::random_faults::{
    draw_cluster_config, draw_log_buckets, run_fault_phase, start_random_cluster,
};
use super::script::{measure_duration, require_duration, run_script};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Method, ZONE_COUNT, get_true_unix_time};
use crate::executor::random::{self, choose_item};
use crate::executor::{self, sleep};
use crate::failure::{Failure, require};
use crate::faults::Fault;

const TIMELINE_COUNT: usize = 3;
const FINAL_SAMPLE_COUNT: usize = 12;
/// An index and a section for each segment of a snapshot period and of a retirement.
const MAX_TAKEOVER_READS: usize = 2 * (10 + 16);
/// Less than one row.
const MAX_METADATA_BYTES: u64 = 2000;
const MINUTE: Duration = Duration::from_secs(60);

pub(super) fn get_timestamp() -> Timestamp {
    Timestamp(get_true_unix_time().as_millis() as u64)
}

async fn create_timelines(cluster: &Cluster, count: usize) -> Result<Vec<Timeline<'_>>, String> {
    let create = |index| Timeline::create(DatabaseClient::new(cluster, format!("history-{index}")));
    try_join_all((0..count).map(create)).await
}

async fn check_random_times(timelines: &[Timeline<'_>]) -> Result<(), String> {
    let check_timeline = async |timeline: &Timeline| {
        for _ in 0..FINAL_SAMPLE_COUNT {
            timeline.check_sample(&timeline.take_sample(timeline.draw_time()).await)?;
        }
        Ok::<_, String>(())
    };
    try_join_all(timelines.iter().map(check_timeline)).await.map(drop)
}

fn draw_history_config(has_zones: bool) -> ClusterConfig {
    let mut config = draw_cluster_config();
    config.node.history_retention = Duration::from_secs(choose_item(&[2, 8, 30, 86_400]));
    config.node.snapshot_period =
        config.node.snapshot_period.min(Duration::from_secs(choose_item(&[1, 40])));
    config.node.expiry_grace_period = config.node.snapshot_period;
    // An export of an earlier state makes about ten store requests in sequence, and no write may fail for good.
    (config.node.request_timeout, config.node.engine.statement_timeout) =
        (MINUTE, 24 * 60 * MINUTE);
    config.log_bucket_numbers = has_zones.then(draw_log_buckets);
    config
}

/// Beside the random faults and their load, clients write, restore, delete and undelete, and read earlier states. They
/// read further ones after a restart with empty caches.
pub async fn run_restores_under_faults(has_zones: bool) -> Result<(), Failure> {
    let cluster = start_random_cluster(draw_history_config(has_zones)).await?;
    let result = read_history_under_faults(&cluster, has_zones).await;
    result.map_err(Failure::from_loss)?;
    cluster.verify().await
}

async fn change_under_faults(
    cluster: &Rc<Cluster>,
    has_zones: bool,
) -> Result<Vec<Timeline<'_>>, String> {
    // The clients repeat each request until it succeeds.
    cluster.client_timeout.set(crate::cluster::DEFAULT_CLIENT_TIMEOUT);
    let timelines = create_timelines(cluster, TIMELINE_COUNT).await?;
    let (is_running, samples) = (Cell::new(true), RefCell::new(Vec::new()));
    let change_database = async |timeline: &Timeline| {
        while is_running.get() && !timeline.has_ended() {
            timeline.make_random_change().await?;
            sleep(random::generate_log_uniform_duration(1..512)).await;
        }
        Ok::<_, String>(())
    };
    let take_samples = async {
        while is_running.get() {
            let timeline = &timelines[random::generate_integer(0..TIMELINE_COUNT)];
            let sample = timeline.take_sample(timeline.draw_time()).await;
            samples.borrow_mut().push((timeline, sample));
            sleep(random::generate_log_uniform_duration(1..512)).await;
        }
    };
    let inject_faults = async {
        // A wrong wall clock moves the times that the check compares.
        run_fault_phase(cluster, has_zones, &[Fault::WallClock]).await;
        cluster.stop_background_faults();
        cluster.machines[0].start();
        is_running.set(false);
    };
    let (result, (), ()) =
        join3(try_join_all(timelines.iter().map(change_database)), take_samples, inject_faults)
            .await;
    result?;
    samples.take().iter().try_for_each(|(timeline, sample)| timeline.check_sample(sample))?;
    drop(samples);
    Ok(timelines)
}

async fn read_history_under_faults(cluster: &Rc<Cluster>, has_zones: bool) -> Result<(), String> {
    let start_time = get_timestamp();
    let timelines = change_under_faults(cluster, has_zones).await?;
    check_random_times(&timelines).await?;
    cluster.wait_for_pending_operations().await;
    check_workload_states(cluster, start_time).await?;
    for machine in &cluster.machines {
        machine.kill();
        machine.disk.erase();
    }
    cluster.machines[0].start();
    // The sealed logs are collected meanwhile.
    sleep(cluster.config.node.snapshot_period.min(Duration::from_secs(1)) * 6).await;
    check_random_times(&timelines).await
}

fn list_stored_objects(cluster: &Cluster) -> Vec<ObjectEntry> {
    ["layers/", "segments/", "blobs/"]
        .into_iter()
        .flat_map(|prefix| cluster.store.list_objects(prefix))
        .collect()
}

async fn update_rows(
    timelines: &[Timeline<'_>],
    duration: Duration,
    interval: Duration,
) -> Result<(), String> {
    let end_time = executor::get_time() + duration;
    let update = async |timeline: &Timeline| {
        while executor::get_time() < end_time {
            let (id, size) =
                (random::generate_integer(0..4), choose_item(&[2000, 2000, 2000, 80_000]));
            timeline
                .write_rows(&format!("REPLACE INTO items VALUES ({id}, randomblob({size}))"))
                .await?;
            sleep(interval).await;
        }
        Ok::<_, String>(())
    };
    try_join_all(timelines.iter().map(update)).await.map(drop)
}

/// With default periods and a retention of one minute, updates do not grow the store, also across a kill and a drain.
/// Five minutes after the deletion of the databases, their space is free.
pub async fn run_history_expiry() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 4, 1);
    config.node.history_retention = MINUTE;
    run_script(config, async |cluster| {
        let timelines = create_timelines(cluster, 4).await?;
        let mut peak_bytes = Vec::new();
        for round in 0..3 {
            let replace_node = async {
                let machine = &cluster.machines[round];
                sleep(random::generate_duration(Duration::ZERO..4 * MINUTE)).await;
                if random::generate_bool(0.5) {
                    machine.kill()
                } else {
                    machine.shut_down().await
                }
                machine.start();
            };
            let measure_peak = async {
                let mut peak = 0;
                for _ in 0..60 {
                    sleep(Duration::from_secs(4)).await;
                    peak = list_stored_objects(cluster)
                        .iter()
                        .map(|object| object.size)
                        .sum::<u64>()
                        .max(peak);
                }
                peak_bytes.push(peak);
            };
            join3(
                update_rows(&timelines, 4 * MINUTE, Duration::from_secs(1)),
                replace_node,
                measure_peak,
            )
            .await
            .0?;
        }
        require(peak_bytes[2] < peak_bytes[0].max(peak_bytes[1]) * 5 / 4, || {
            format!("the peaks of the stored bytes were {peak_bytes:?}")
        })?;
        for timeline in &timelines {
            timeline.client.execute(Operation::Delete).await.map_err(|error| error.to_string())?;
        }
        sleep(5 * MINUTE).await;
        // The responses for the writes' keys have a retention of their own, and the workload's database remains.
        let mut needed_keys = BTreeSet::new();
        for shard in (0..cluster.config.shard_count).map(ShardId) {
            let pack_sizes = cluster.read_manifest(shard).unwrap_or_default().pack_sizes;
            needed_keys.extend(pack_sizes.into_iter().map(|(id, _)| format_pack_key(shard, id)));
        }
        let mut objects = list_stored_objects(cluster);
        objects.retain(|object| !needed_keys.contains(&object.key));
        let bytes: u64 = objects.iter().map(|object| object.size).sum();
        require(bytes < MAX_METADATA_BYTES, || {
            format!("{bytes} bytes that no manifest names remain: {objects:?}")
        })?;
        let databases = (0..cluster.config.shard_count)
            .flat_map(|shard| cluster.list_stored_databases(ShardId(shard)));
        require(databases.count() == 1, || "a manifest still has a deleted database".to_owned())
    })
    .await
}

/// Each log bucket is lost and replaced in turn. All earlier states remain, also those that need a blob.
pub async fn run_history_after_bucket_replacements() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 4, 1).with_zones();
    config.node.history_retention = 24 * 60 * MINUTE;
    run_script(config, async |cluster| {
        let timelines = create_timelines(cluster, 2).await?;
        for zone in 0..ZONE_COUNT {
            update_rows(&timelines, Duration::from_secs(10), Duration::from_millis(500)).await?;
            cluster.destroy_bucket(zone, random::generate_bool(0.5));
            let mut numbers = cluster.get_log_bucket_numbers();
            numbers[zone] += ZONE_COUNT;
            cluster.set_log_bucket_numbers(numbers);
            for machine in &cluster.machines {
                machine.shut_down().await;
                machine.start();
                sleep(Duration::from_secs(10)).await;
            }
            sleep(3 * cluster.config.node.snapshot_period).await;
        }
        for timeline in &timelines {
            for time in timeline.list_commit_times() {
                timeline
                    .check_sample(&timeline.take_sample(time).await)
                    .map_err(Failure::from_loss)?;
            }
        }
        Ok(())
    })
    .await
}

/// After 1,500 snapshots, neither a takeover, nor a manifest, nor a restore to any of them has grown much.
pub async fn run_long_history() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 1, 1);
    config.node.history_retention = 24 * 60 * MINUTE;
    (config.node.snapshot_period, config.node.segment_period) =
        (Duration::from_millis(200), Duration::from_millis(20));
    run_script(config, async |cluster| {
        let timelines = create_timelines(cluster, 1).await?;
        let mut request_counts = Vec::new();
        for duration in [Duration::from_secs(10), 6 * MINUTE] {
            update_rows(&timelines, duration, Duration::from_millis(100)).await?;
            let owner = cluster.find_owner(0)?;
            let reads = cluster.observe_store(|request| {
                request.method != Method::Put && request.key.starts_with("segments/")
            });
            let listings = cluster.observe_store(|request| {
                request.method == Method::List && request.key.starts_with("layers/")
            });
            owner.machine.kill();
            join(
                update_rows(&timelines, Duration::from_secs(3), Duration::from_millis(100)),
                sleep(Duration::from_secs(5)),
            )
            .await
            .0?;
            request_counts.push((reads.get_match_count(), listings.get_match_count()));
            owner.machine.start();
        }
        require(
            request_counts.iter().all(|counts| counts.0 <= MAX_TAKEOVER_READS && counts.1 == 0),
            || format!("the takeovers read segments and listed packs {request_counts:?} times"),
        )?;
        let history = cluster.read_manifest(cluster.get_shard(0)).unwrap_or_default().history;
        let references = history.steps.get_references();
        let step_count = references.last().map_or(0, |last| last.number);
        require(step_count > 1500 && references.len() < 48, || {
            format!("the manifest has {references:?}")
        })?;
        for _ in 0..50 {
            let time = timelines[0].draw_time();
            let (sample, duration) = measure_duration(timelines[0].take_sample(time)).await;
            timelines[0].check_sample(&sample).map_err(Failure::from_loss)?;
            let age = get_true_unix_time().saturating_sub(Duration::from_millis(time.0));
            require_duration(
                &format!("an export at the age of {age:?}"),
                duration,
                Duration::from_secs(1),
            )?;
        }
        Ok(())
    })
    .await
}

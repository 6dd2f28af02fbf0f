//! Updates of more data than the caches hold, whose misses must not starve compaction.

use std::time::Duration;

use bytes::Bytes;
use flotilla_format::{DatabaseEntry, ShardId};
use flotilla_node::Operation;
use futures::future::{join, try_join_all};
use futures::{StreamExt, stream};

use super::dataset::{Dataset, MEAN_PAYLOAD_BYTES, Write, format_database_name};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::executor::{get_time, random, sleep};
use crate::failure::{Failure, require};
use crate::scenarios::script::{measure_duration, require_duration, run_script};
use crate::statistics::get_statistics;

/// A tenth of the databases, caches and rates of the aged benchmark, at a quarter of its snapshot period and
/// so at four tenths of its traffic.
const SMALL_COUNT: usize = 500;
const SMALL_BYTES: usize = 100_000;
const LARGE_BYTES: usize = 40_000_000;
const SNAPSHOT_PERIOD: Duration = Duration::from_secs(10);
const UPDATE_INTERVAL: Duration = Duration::from_millis(5);
const PERIOD_COUNT: u32 = 30;

/// Small databases must stay within three layers, the store within 2.5 times the data, and deleted databases
/// must free their space.
pub async fn run_aged_load() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, random::choose_item(&[1, 4, 100]), 1).without_history();
    config.node.snapshot_period = SNAPSHOT_PERIOD;
    // The cache of fetched blocks has a minimum size, which takes the place of most of the disk.
    (config.node.disk_cache_bytes, config.node.memory_cache_bytes) = (4 << 20, 6 << 20);
    run_script(config, async |cluster| {
        let dataset = Dataset::create(cluster, SMALL_COUNT + 1, SMALL_BYTES).await?;
        for _ in 0..LARGE_BYTES / MEAN_PAYLOAD_BYTES / 200 {
            let insert = Write::Insert { row_count: 200 };
            let result = dataset.send_write(cluster, Target::Any, SMALL_COUNT, insert).await;
            result.map_err(|error| error.message)?;
        }
        sleep(2 * SNAPSHOT_PERIOD).await;
        let initial_statistics = get_statistics();
        let update_count = (SNAPSHOT_PERIOD * PERIOD_COUNT).div_duration_f64(UPDATE_INTERVAL);
        let updates = stream::iter(0..update_count as usize)
            .then(async |index| (sleep(UPDATE_INTERVAL).await, index))
            .for_each_concurrent(None, async |((), index)| {
                let small = random::generate_integer(0..SMALL_COUNT);
                let database = if index % 2 == 0 { small } else { SMALL_COUNT };
                drop(
                    dataset
                        .send_write(cluster, Target::Any, database, Write::UpdateRandomRow)
                        .await,
                );
            });
        let ((), result) = join(updates, observe_layers(cluster)).await;
        let count_per_update = |prefix| {
            let count = get_statistics().sum_counts(prefix) - initial_statistics.sum_counts(prefix);
            count as f64 / update_count
        };
        tracing::info!(
            shard_count = cluster.config.shard_count,
            gets_per_commit = count_per_update("store.get.layers"),
            upload_ratio = count_per_update("store_bytes.put.") / MEAN_PAYLOAD_BYTES as f64,
        );
        result?;
        dataset.check_write_counts(cluster).await?;

        for database in (0..=SMALL_COUNT).filter(|database| database % 10 != 1) {
            let name = format_database_name(database);
            let request = create_request(&name, Operation::Delete, Bytes::new());
            cluster.send_request(Target::Any, 0, request).await.map_err(|error| error.message)?;
        }
        sleep(4 * SNAPSHOT_PERIOD).await;
        let ratio = compute_stored_ratio(cluster, &list_entries(cluster));
        require(ratio < 2.5, || format!("after the deletions, {ratio:.2} times the data is stored"))
    })
    .await
}

async fn observe_layers(cluster: &Cluster) -> Result<(), Failure> {
    let end_time = get_time() + SNAPSHOT_PERIOD * PERIOD_COUNT;
    // The cache is not full at first.
    sleep(SNAPSHOT_PERIOD * 5).await;
    let (mut layer_counts, mut max_ratio) = (Vec::new(), 0.0_f64);
    while get_time() < end_time {
        let entries = list_entries(cluster);
        max_ratio = max_ratio.max(compute_stored_ratio(cluster, &entries));
        let small_entries = entries.iter().filter(|entry| entry.page_count < 1000);
        layer_counts.extend(small_entries.map(|entry| entry.layers.len()));
        sleep(SNAPSHOT_PERIOD / 7).await;
    }
    layer_counts.sort_unstable();
    let p99_count = layer_counts[layer_counts.len() * 99 / 100];
    let mean_count = layer_counts.iter().sum::<usize>() as f64 / layer_counts.len() as f64;
    let max_count = layer_counts[layer_counts.len() - 1];
    tracing::info!(max_count, mean_count, p99_count, max_ratio, "layers of small databases");
    require(p99_count <= 3 && max_ratio < 2.5, || {
        format!("{p99_count} layers at the p99, and up to {max_ratio:.2} times the data is stored")
    })
}

fn list_entries(cluster: &Cluster) -> Vec<DatabaseEntry> {
    let shards = (0..cluster.config.shard_count).map(ShardId);
    shards.flat_map(|shard| cluster.list_stored_databases(shard)).collect()
}

/// Counts all objects, including those of the log.
fn compute_stored_ratio(cluster: &Cluster, entries: &[DatabaseEntry]) -> f64 {
    let stored_bytes: u64 = cluster.store.list_objects("").iter().map(|object| object.size).sum();
    let sizes = entries.iter().map(|entry| u64::from(entry.page_count * entry.page_size));
    stored_bytes as f64 / sizes.sum::<u64>() as f64
}

/// Updates queue for a database that exceeds the caches, as after a pause. Their pages together exceed the caches too,
/// so each must be fetched shortly before its turn. Otherwise they take almost 8 s.
pub async fn run_queue_of_cold_updates() -> Result<(), Failure> {
    const DATABASE_BYTES: usize = 100_000_000;
    const UPDATE_COUNT: usize = 1500;
    let mut config = ClusterConfig::new(1, 1, 1).without_history();
    config.node.snapshot_period = SNAPSHOT_PERIOD;
    (config.node.disk_cache_bytes, config.node.memory_cache_bytes) = (4 << 20, 8 << 20);
    run_script(config, async |cluster| {
        let dataset = Dataset::create(cluster, 1, SMALL_BYTES).await?;
        for _ in 0..DATABASE_BYTES / MEAN_PAYLOAD_BYTES / 200 {
            let result =
                dataset.send_write(cluster, Target::Any, 0, Write::Insert { row_count: 200 });
            result.await.map_err(|error| error.message)?;
        }
        sleep(4 * SNAPSHOT_PERIOD).await;
        let updates = (0..UPDATE_COUNT)
            .map(|_| dataset.send_write(cluster, Target::Any, 0, Write::UpdateRandomRow));
        let (result, duration) = measure_duration(try_join_all(updates)).await;
        result.map_err(|error| error.message)?;
        tracing::info!(?duration, "the updates have ended");
        require_duration("the queue of updates", duration, Duration::from_secs(5))
    })
    .await
}

//! A drifting active set on several times more data than the disk cache holds.

use std::cell::Cell;
use std::time::Duration;

use futures::{StreamExt, stream};

use super::dataset::{Dataset, MEAN_PAYLOAD_BYTES, Write};
use crate::client::Target;
use crate::cluster::ClusterConfig;
use crate::executor::{get_time, random, sleep};
use crate::failure::{Failure, require};
use crate::scenarios::script::{measure_duration, run_script};

/// As in the standard workload, a fifth of the databases is active, and one commit in 150 is the first after an idle time.
const RANK_COUNT: usize = 50;
const DATABASES_PER_RANK: usize = 5;
const DRIFT_PERIOD: Duration = Duration::from_secs(50);
const COMMIT_INTERVAL: Duration = Duration::from_micros(6667);
/// That of the busiest databases. The others have grown in proportion to their rates.
const MAX_DATABASE_BYTES: usize = 6_000_000;
const DISK_CACHE_BYTES: u64 = 64 << 20;
const STORE_LATENCY: Duration = Duration::from_millis(50);

/// Under 1% of the commits may wait for a page or behind one that does, on a store where that doubles their time.
pub async fn run_drifting_load_on_full_cache() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 16, 1).without_history();
    config.node.snapshot_period = DRIFT_PERIOD / 5;
    (config.node.disk_cache_bytes, config.node.memory_cache_bytes) = (DISK_CACHE_BYTES, 4 << 20);
    run_script(config, async |cluster| {
        let dataset = Dataset::create(cluster, RANK_COUNT * DATABASES_PER_RANK, 1).await?;
        for database in 0..dataset.get_database_count() {
            let row_count = MAX_DATABASE_BYTES / (1 + database % RANK_COUNT) / MEAN_PAYLOAD_BYTES;
            for _ in 0..4 {
                let insert = Write::Insert { row_count: row_count / 4 };
                let result = dataset.send_write(cluster, Target::Any, database, insert).await;
                result.map_err(|error| error.message)?;
            }
        }
        cluster.store.profile.lock().latency = STORE_LATENCY..STORE_LATENCY * 51 / 50;
        let ranks = Vec::from_iter(
            (0..RANK_COUNT).flat_map(|rank| std::iter::repeat_n(rank, 1000 / (rank + 1))),
        );
        let period_count = DRIFT_PERIOD.div_duration_f64(COMMIT_INTERVAL) as usize;
        let (measured_indexes, slow_count) = (period_count..3 * period_count, Cell::new(0));
        let send_commit = async |((), index): ((), usize)| {
            let rank = random::choose_item(&ranks);
            let phase = rank as f64 * 0.618;
            let period = (get_time().div_duration_f64(DRIFT_PERIOD) + phase) as usize;
            let database = period % DATABASES_PER_RANK * RANK_COUNT + rank;
            let write = match random::generate_bool(0.4) {
                true => Write::Insert { row_count: 1 },
                false => Write::UpdateRandomRow,
            };
            let (result, duration) =
                measure_duration(dataset.send_write(cluster, Target::Any, database, write)).await;
            let is_slow = result.is_err() || duration >= 2 * STORE_LATENCY;
            slow_count
                .update(|count| count + usize::from(is_slow && measured_indexes.contains(&index)));
        };
        stream::iter(0..measured_indexes.end)
            .then(async |index| (sleep(COMMIT_INTERVAL).await, index))
            .for_each_concurrent(None, send_commit)
            .await;
        let slow_percent = 100.0 * slow_count.get() as f64 / measured_indexes.len() as f64;
        tracing::info!(slow_percent, "the load has ended");
        dataset.check_write_counts(cluster).await?;
        require(slow_percent < 1.0, || format!("{slow_percent:.2}% of the commits were slow"))
    })
    .await
}

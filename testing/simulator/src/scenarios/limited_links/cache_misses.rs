//! Updates of random rows, most of which miss the caches.

use std::cell::Cell;
use std::time::Duration;

use futures::{StreamExt, stream};

use super::dataset::{Dataset, MEAN_PAYLOAD_BYTES, Write};
use crate::client::Target;
use crate::cluster::ClusterConfig;
use crate::executor::sleep;
use crate::failure::{Failure, require};
use crate::scenarios::script::{measure_duration, run_script};

const DATABASE_COUNT: usize = 12;
const DATABASE_BYTES: usize = 6_000_000;
const COMMIT_INTERVAL: Duration = Duration::from_millis(10);
const COMMIT_COUNT: usize = 2000;
const STORE_LATENCY: Duration = Duration::from_millis(50);

/// Beside its upload, a commit may wait for one round trip, and not for the miss of another.
pub async fn run_updates_beyond_the_caches() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 4, 1).without_history();
    config.node.snapshot_period = Duration::from_secs(2);
    (config.node.disk_cache_bytes, config.node.memory_cache_bytes) = (4 << 20, 4 << 20);
    run_script(config, async |cluster| {
        let dataset = Dataset::create(cluster, DATABASE_COUNT, 1).await?;
        for index in 0..4 * DATABASE_COUNT {
            let insert = Write::Insert { row_count: DATABASE_BYTES / MEAN_PAYLOAD_BYTES / 4 };
            let result = dataset.send_write(cluster, Target::Any, index % DATABASE_COUNT, insert);
            result.await.map_err(|error| error.message)?;
        }
        sleep(Duration::from_secs(10)).await;
        cluster.store.profile.lock().latency = STORE_LATENCY..STORE_LATENCY * 51 / 50;
        cluster.store.profile.lock().stall_probability = 0.0;
        let counts_by_round_trips = [0; 3].map(Cell::new);
        let send_commit = async |((), index): ((), usize)| {
            // Half of them go to one database.
            let database = index % 2 * (index / 2 % DATABASE_COUNT);
            let update = dataset.send_write(cluster, Target::Any, database, Write::UpdateRandomRow);
            let (result, duration) = measure_duration(update).await;
            let count =
                result.map_or(2, |_| duration.div_duration_f64(STORE_LATENCY).round() as usize - 1);
            counts_by_round_trips[count.min(2)].update(|count| count + 1);
        };
        stream::iter(0..COMMIT_COUNT)
            .then(async |index| (sleep(COMMIT_INTERVAL).await, index))
            .for_each_concurrent(None, send_commit)
            .await;
        dataset.check_write_counts(cluster).await?;
        let counts = counts_by_round_trips.map(Cell::into_inner);
        tracing::info!(?counts, "the load has ended");
        require(counts[1] > COMMIT_COUNT / 5 && counts[2] < COMMIT_COUNT / 100, || {
            format!("the commits with no miss, one and several round trips were {counts:?}")
        })
    })
    .await
}

//! Earlier states in histories whose steps have end times that are much later than their records.

use std::cell::Cell;
use std::time::Duration;

use flotilla_node::{ErrorCode, Timestamp};
use futures::future::{join, try_join, try_join_all};

use super::client::DatabaseClient;
use super::timeline::Timeline;
use super::{MINUTE, create_timelines, get_timestamp, update_rows};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Phase};
use crate::executor::random::{self, choose_item};
use crate::executor::sleep;
use crate::failure::Failure;
use crate::scenarios::script::run_script;
use crate::statistics::count_event;

/// Each fills a pack, and a snapshot waits for its uploads from the fourth pack on.
const BULK_DATABASE_COUNT: usize = 5;
const RANDOM_SAMPLE_COUNT: usize = 40;

fn create_config() -> ClusterConfig {
    let mut config = ClusterConfig::new(3, 1, 1);
    config.node.history_retention = 24 * 60 * MINUTE;
    config.node.snapshot_period = Duration::from_secs(10);
    config
}

/// Kills or drains the owner of the only shard, or leaves it alone.
pub(super) async fn replace_owner(cluster: &Cluster) -> Result<(), Failure> {
    let machine = cluster.find_owner(0)?.machine;
    match random::generate_integer(0..3) {
        0 => machine.kill(),
        1 => machine.shut_down().await,
        _ => {}
    }
    machine.start();
    Ok(())
}

async fn overwrite_bulk_databases(clients: &[DatabaseClient<'_>]) -> Result<(), String> {
    for client in clients {
        for id in 0..5 {
            let script = format!(
                "CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY, payload); \
                 REPLACE INTO items VALUES ({id}, randomblob(900000))"
            );
            client.run_script(&script, "SELECT 1").await?;
        }
    }
    Ok(())
}

/// Snapshots of over 20 MB wait for seconds between their cuts and their steps. Meanwhile a busy and a mostly idle
/// database change, and owners are replaced.
pub async fn run_restores_during_large_snapshots() -> Result<(), Failure> {
    run_script(create_config(), async |cluster| {
        let timelines = create_timelines(cluster, 2).await?;
        let create_client = |index| DatabaseClient::new(cluster, format!("bulk-{index}"));
        let clients = Vec::from_iter((0..BULK_DATABASE_COUNT).map(create_client));
        let creations = try_join_all(clients.iter().map(DatabaseClient::create_database));
        creations.await.map_err(|error| error.to_string())?;
        let delay = Effect::Delay(Duration::from_secs(choose_item(&[3, 6])));
        let slow_uploads = cluster
            .intercept_store(Phase::Request, delay, |request| request.is_real_upload("layers/"));
        let is_running = Cell::new(true);
        let change_database = async |(timeline, max_pause_ms): (&Timeline, u64)| {
            while is_running.get() && !timeline.has_ended() {
                timeline.make_random_change().await?;
                sleep(random::generate_log_uniform_duration(64..max_pause_ms)).await;
            }
            Ok::<_, String>(())
        };
        let write_large_snapshots = async {
            for _ in 0..2 {
                overwrite_bulk_databases(&clients).await?;
                sleep(random::generate_duration(MINUTE / 4..MINUTE / 2)).await;
                replace_owner(cluster).await?;
            }
            Ok::<_, Failure>(())
        };
        let (changes, snapshots) =
            join(try_join_all(timelines.iter().zip([512, 1 << 15]).map(change_database)), async {
                (write_large_snapshots.await, is_running.set(false)).0
            })
            .await;
        changes.map_err(Failure::from).and(snapshots)?;
        drop(slow_uploads);
        for timeline in &timelines {
            let random_times = (0..RANDOM_SAMPLE_COUNT).map(|_| timeline.draw_time());
            for time in timeline.list_commit_times().into_iter().chain(random_times) {
                let sample = timeline.take_sample(time).await;
                timeline.check_sample(&sample).map_err(Failure::from_loss)?;
            }
        }
        Ok(())
    })
    .await
}

/// An owner's clock is ten minutes ahead for some snapshots, during which one of two databases commits. After its
/// correction, the other one has its exact states, and the first has none that lacks a commit.
pub async fn run_restores_after_wrong_clock(is_store_ahead: bool) -> Result<(), Failure> {
    run_script(create_config(), async |cluster| {
        let timelines = create_timelines(cluster, 2).await?;
        let (affected, other) = timelines.split_at(1);
        let process = cluster.find_owner(0)?.machine.get_process().expect("the owner runs");
        process.platform.set_wall_clock_error(10 * MINUTE.as_millis() as i64);
        *cluster.store.clock_error.lock() = 10 * MINUTE * u32::from(is_store_ahead);
        let duration = Duration::from_secs(choose_item(&[12, 35]));
        update_rows(affected, duration, Duration::from_secs(1)).await?;
        process.platform.set_wall_clock_error(0);
        *cluster.store.clock_error.lock() = Duration::ZERO;
        sleep(Duration::from_secs(choose_item(&[0, 25]))).await;
        let mut samples = Vec::new();
        for _ in 0..4 {
            let write_rows = async |timeline: &'_ Timeline<'_>| {
                timeline.write_rows("INSERT INTO items (payload) VALUES (1)").await?;
                Ok::<Timestamp, String>(get_timestamp())
            };
            samples.push(try_join(write_rows(&affected[0]), write_rows(&other[0])).await?);
            sleep(random::generate_log_uniform_duration(64..1 << 15)).await;
            replace_owner(cluster).await?;
        }
        update_rows(&timelines, Duration::from_secs(1), Duration::from_secs(1)).await?;
        for (affected_time, other_time) in samples {
            let sample = other[0].take_sample(other_time).await;
            other[0].check_sample(&sample).map_err(Failure::from_loss)?;
            match affected[0].take_sample(affected_time).await.result {
                Err(error) if error.code == ErrorCode::TimestampOutOfRange => {
                    count_event("history.ambiguous")
                }
                result => {
                    let file = result.map_err(|error| Failure::from_loss(error.to_string()))?;
                    affected[0]
                        .check_recovered_file(Some(&file), affected_time, affected_time)
                        .map_err(Failure::from_loss)?
                }
            }
        }
        Ok(())
    })
    .await
}

/// An owner's clock is ten minutes behind while a database commits. The states before that remain exact.
pub async fn run_restores_before_slow_clock() -> Result<(), Failure> {
    run_script(create_config(), async |cluster| {
        let timelines = create_timelines(cluster, 1).await?;
        update_rows(&timelines, MINUTE / 2, Duration::from_secs(2)).await?;
        let times = timelines[0].list_commit_times();
        let process = cluster.find_owner(0)?.machine.get_process().expect("the owner runs");
        process.platform.set_wall_clock_error(-10 * MINUTE.as_millis() as i64);
        update_rows(&timelines, MINUTE / 2, Duration::from_secs(2)).await?;
        process.platform.set_wall_clock_error(0);
        for time in &times[..times.len() - 1] {
            let file =
                timelines[0].take_sample(*time).await.result.map_err(|error| error.to_string())?;
            timelines[0]
                .check_recovered_file(Some(&file), *time, *time)
                .map_err(Failure::from_loss)?;
        }
        Ok(())
    })
    .await
}

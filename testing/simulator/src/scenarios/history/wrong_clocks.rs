//! A node's clock is wrong for a single change.

use std::time::Duration;

use flotilla_node::{ErrorCode, HistoryOperation, Operation, Timestamp};

use super::archive::{recover_cluster, wait_until_archived};
use super::archive_rules::{SECOND, configure_cluster, require_exact_recovery, start_cluster};
use super::{MINUTE, create_timelines, get_timestamp, update_rows};
use crate::cluster::Cluster;
use crate::environment::ARCHIVE_BUCKET;
use crate::executor::random::{self, choose_item};
use crate::executor::sleep;
use crate::failure::Failure;

const CLOCK_ERROR_MS: i64 = 3_600_000;
const RETENTION: Duration = Duration::from_secs(30);
const WRITE_SCRIPT: &str = "REPLACE INTO items VALUES (0, randomblob(10))";

async fn run_with_clock_error<T>(
    cluster: &Cluster,
    error_ms: i64,
    change: impl Future<Output = T>,
) -> T {
    let process = cluster.machines[0].get_process().expect("the only node runs");
    process.platform.set_wall_clock_error(error_ms);
    let result = change.await;
    process.platform.set_wall_clock_error(0);
    result
}

/// Over 32 bases after one commit by a fast clock, a recovery to a time has another database of the shard, and has or
/// names that commit's.
pub async fn run_recovery_after_fast_commit() -> Result<(), Failure> {
    let mut config = configure_cluster(1, 1);
    config.node.snapshot_period = 2 * SECOND;
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 2).await?;
    update_rows(&timelines, 5 * SECOND, SECOND).await?;
    run_with_clock_error(cluster, CLOCK_ERROR_MS, timelines[0].write_rows(WRITE_SCRIPT)).await?;
    update_rows(&timelines, 3 * MINUTE, SECOND).await?;
    let time = get_timestamp();
    wait_until_archived(cluster).await?;
    let describe = |error| format!("the recovery lacks the other database: {error}");
    let result = recover_cluster(cluster, Some(ARCHIVE_BUCKET + 1), Some(time)).await;
    let (report, databases) = result.map_err(|error| describe(error.to_string()))?;
    let mut names =
        report.shard_problems.values().flat_map(|problems| &problems.incomplete_databases);
    let is_named = names.any(|name| name.as_str() == timelines[0].client.name);
    for timeline in &timelines[usize::from(is_named)..] {
        let file = databases.get(&timeline.client.name).map(|(_, file)| file);
        timeline.check_recovered_file(file, time, time).map_err(describe)?;
    }
    Ok(())
}

/// A creation or a commit by a fast clock is followed by commits, a restore, an undelete or only a snapshot. From then
/// on, the history and the archive have the exact states.
pub async fn run_changes_after_fast_commit() -> Result<(), Failure> {
    let mut config = configure_cluster(1, 1);
    config.node.snapshot_period = choose_item(&[2 * SECOND, MINUTE]);
    let cluster = &start_cluster(config).await?;
    let creation_error_ms = choose_item(&[0, CLOCK_ERROR_MS]);
    let timelines =
        run_with_clock_error(cluster, creation_error_ms, create_timelines(cluster, 1)).await?;
    let timeline = &timelines[0];
    run_with_clock_error(cluster, CLOCK_ERROR_MS, timeline.write_rows(WRITE_SCRIPT)).await?;
    let mut times = Vec::new();
    if random::generate_bool(0.3) {
        sleep(2 * cluster.config.node.snapshot_period).await;
        times.push(get_timestamp());
    }
    for index in 0..6 {
        sleep(random::generate_log_uniform_duration(4..4096)).await;
        match choose_item(&["commit", "restore", "undelete"]) {
            "restore" => timeline.restore_in_place().await?,
            "undelete" if index == 0 => timeline.delete_and_undelete().await?,
            _ => timeline.write_rows(WRITE_SCRIPT).await?,
        }
        sleep(SECOND / 100).await;
        times.push(get_timestamp());
    }
    wait_until_archived(cluster).await?;
    for (index, time) in times.into_iter().enumerate() {
        let file = timeline.take_sample(time).await.result.map_err(|error| error.to_string())?;
        timeline.check_recovered_file(Some(&file), time, time).map_err(Failure::from_loss)?;
        require_exact_recovery(cluster, ARCHIVE_BUCKET + 1 + index, timeline, time).await?;
    }
    Ok(())
}

/// Once a commit by a fast clock is older than the retention, its database has its recent states. With `has_restart`, the
/// node is killed before its clock is corrected.
pub async fn run_restore_after_fast_commit(has_restart: bool) -> Result<(), Failure> {
    let mut config = configure_cluster(1, 1);
    (config.node.history_retention, config.node.snapshot_period) = (RETENTION, 2 * SECOND);
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 1).await?;
    run_with_clock_error(cluster, CLOCK_ERROR_MS, timelines[0].write_rows(WRITE_SCRIPT)).await?;
    if has_restart {
        cluster.machines[0].kill();
        cluster.start_machines(1).await?;
    }
    update_rows(&timelines, 4 * MINUTE, SECOND).await?;
    let time = get_timestamp();
    update_rows(&timelines, 5 * SECOND, SECOND).await?;
    let result = timelines[0].take_sample(time).await.result;
    let file = result.map_err(|error| format!("the export of a recent state failed: {error}"))?;
    Ok(timelines[0].check_recovered_file(Some(&file), time, time)?)
}

/// A node restarts while its clock and the store's are behind, and only another database commits. The simulated store's
/// clock can only be ahead, so that counts as the right time.
pub async fn run_restart_with_slow_clocks() -> Result<(), Failure> {
    let mut config = configure_cluster(1, 1);
    config.node.snapshot_period = 2 * SECOND;
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 2).await?;
    let advance_clocks = async || {
        *cluster.store.clock_error.lock() = Duration::from_millis(CLOCK_ERROR_MS as u64);
        let process = cluster.machines[0].get_process().expect("the only node runs");
        process.platform.set_wall_clock_error(CLOCK_ERROR_MS);
        sleep(10 * SECOND).await;
    };
    advance_clocks().await;
    let file = timelines[0].client.export_file(None).await.map_err(|error| error.to_string())?;
    let time = Timestamp(get_timestamp().0 + CLOCK_ERROR_MS as u64);
    sleep(SECOND).await;
    timelines[0].write_rows(WRITE_SCRIPT).await?;
    cluster.machines[0].kill();
    *cluster.store.clock_error.lock() = Duration::ZERO;
    cluster.start_machines(1).await?;
    update_rows(&timelines[1..], 10 * SECOND, SECOND).await?;
    advance_clocks().await;
    let sample = timelines[0].take_sample(time).await.result.map_err(|error| error.to_string())?;
    let error = || Failure::from_loss("an earlier state has a later commit".to_owned());
    (sample == file).then_some(()).ok_or_else(error)
}

/// The store's clock is behind all the time, and the node's for one commit. The state before the previous commit is exact
/// or refused.
pub async fn run_slow_commit_beside_slow_store() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(1, 1)).await?;
    let timeline = &create_timelines(cluster, 1).await?[0];
    let process = cluster.machines[0].get_process().expect("the only node runs");
    process.platform.set_wall_clock_error(CLOCK_ERROR_MS);
    sleep(MINUTE).await;
    let file = timeline.client.export_file(None).await.map_err(|error| error.to_string())?;
    let time = Timestamp(get_timestamp().0 + CLOCK_ERROR_MS as u64);
    sleep(SECOND).await;
    for error_ms in [CLOCK_ERROR_MS, CLOCK_ERROR_MS - 20_000, CLOCK_ERROR_MS] {
        process.platform.set_wall_clock_error(error_ms);
        timeline.write_rows(WRITE_SCRIPT).await?;
    }
    match timeline.take_sample(time).await.result {
        Ok(sample) if sample == file => Ok(()),
        Ok(_) => Err(Failure::from_loss("an earlier state has a later commit".to_owned())),
        Err(error) if error.code == ErrorCode::TimestampOutOfRange => Ok(()),
        Err(error) => Err(error.to_string().into()),
    }
}

/// The history has a database directly after its deletion by a clock that is behind by more than the retention.
pub async fn run_deletion_by_slow_clock() -> Result<(), Failure> {
    let mut config = configure_cluster(1, 1);
    config.node.history_retention = RETENTION;
    let cluster = &start_cluster(config).await?;
    let client = &create_timelines(cluster, 1).await?[0].client;
    sleep(2 * RETENTION).await;
    let deletion =
        run_with_clock_error(cluster, -CLOCK_ERROR_MS, client.execute(Operation::Delete));
    deletion.await.map_err(|error| error.to_string())?;
    let result = client.execute(HistoryOperation::DescribeDeleted { id: None }).await;
    result.map_err(|error| format!("the deleted database has expired: {error}"))?;
    Ok(())
}

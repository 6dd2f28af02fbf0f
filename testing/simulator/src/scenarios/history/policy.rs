//! The retention and the archive are the cluster's, and no single node's option or clock deletes an earlier state.

use std::rc::Rc;
use std::time::Duration;

use flotilla_format::BackupPolicy;
use flotilla_node::{BackupOptions, Timestamp};
use flotilla_shard::archive::RecoveryError;

use super::archive::{recover_cluster, require_no_problems};
use super::archive_rules::{require_exact_recovery, start_cluster};
use super::timeline::Timeline;
use super::{MINUTE, create_timelines, get_timestamp, update_rows};
use crate::cluster::{Cluster, ClusterConfig, TOOL_MACHINE};
use crate::environment::{
    ARCHIVE_BUCKET, Effect, Method, Phase, format_archive_url, format_bucket_key,
};
use crate::executor::random::{self, choose_item};
use crate::executor::sleep;
use crate::failure::{Failure, require};
use crate::machine::Machine;
use crate::scenarios::script::run_script;

const DAY: Duration = Duration::from_secs(86_400);
const WRITE_INTERVAL: Duration = Duration::from_secs(2);

fn create_config(retention: Duration) -> ClusterConfig {
    let mut config = ClusterConfig { has_archive: true, ..ClusterConfig::new(3, 4, 1) };
    config.node.history_retention = retention;
    config.node.snapshot_period = Duration::from_secs(choose_item(&[4, 10]));
    config
}

/// Restarts `machine` with the options that `change_options` makes of the scenario's, without any permission.
async fn restart_with_options(
    machine: &Rc<Machine>,
    change_options: impl Fn(&mut BackupOptions) + 'static,
) {
    machine.shut_down().await;
    *machine.change_backup_options.borrow_mut() = Box::new(move |options| {
        (options.allows_shorter_retention, options.allows_other_archive) = (false, false);
        change_options(options);
    });
    machine.start();
}

/// Requires the exact state at each commit from `start_time` on.
async fn check_commit_times(timeline: &Timeline<'_>, start_time: Timestamp) -> Result<(), Failure> {
    for time in timeline.list_commit_times().into_iter().filter(|time| *time >= start_time) {
        let file = timeline.take_sample(time).await.result;
        let file = file.map_err(|error| Failure::from_loss(format!("at {time}: {error}")))?;
        let check = timeline.check_recovered_file(Some(&file), time, time);
        check.map_err(Failure::from_loss)?;
    }
    Ok(())
}

fn list_archived_keys(cluster: &Cluster, bucket: usize, prefix: &str) -> Vec<String> {
    let entries = cluster.store.list_objects(&format_bucket_key(Some(bucket), prefix));
    entries.into_iter().map(|entry| entry.key).collect()
}

/// Writes for long enough that `disturb` could delete anything, and requires that all states and bases remain.
async fn check_history_survives(
    retention: Duration,
    disturb: impl AsyncFnOnce(&Rc<Cluster>, &[Timeline]) -> Result<(), Failure>,
) -> Result<(), Failure> {
    run_script(create_config(retention), async |cluster| {
        let timelines = create_timelines(cluster, 4).await?;
        update_rows(&timelines, MINUTE, WRITE_INTERVAL).await?;
        let base_keys = list_archived_keys(cluster, ARCHIVE_BUCKET, "bases/");
        let result = disturb(cluster, &timelines).await;
        for timeline in &timelines {
            check_commit_times(timeline, Timestamp(0)).await?;
        }
        let missing_key = base_keys.iter().find(|key| cluster.store.get_object(key).is_none());
        require(missing_key.is_none(), || format!("the archive has lost {missing_key:?}"))?;
        result
    })
    .await
}

/// A node with a shorter retention, without the archive or with another one does not start. One without a retention
/// takes the cluster's.
pub async fn run_differing_backup_options() -> Result<(), Failure> {
    check_history_survives(30 * DAY, async |cluster, timelines| {
        let (kind, retention) = (random::generate_integer(0..4), choose_item(&[0, 1]) * MINUTE);
        restart_with_options(&cluster.machines[1], move |options| {
            (options.retention, options.default_retention) = (None, Duration::ZERO)
        })
        .await;
        restart_with_options(&cluster.machines[2], move |options| match kind {
            0 => options.archive_url = None,
            1 => options.archive_url = Some(format_archive_url(ARCHIVE_BUCKET + 1)),
            _ => options.retention = Some(retention),
        })
        .await;
        update_rows(timelines, 3 * MINUTE, 5 * WRITE_INTERVAL).await?;
        let has_started =
            Vec::from_iter(cluster.machines.iter().map(|machine| machine.has_started()));
        restart_with_options(&cluster.machines[2], |_| ()).await;
        require(has_started == [true, true, false], || {
            format!("the nodes that started: {has_started:?}")
        })
    })
    .await
}

/// The clock of one idle node, or of all, is off by more than the retention for some minutes.
pub async fn run_expiry_with_wrong_clock() -> Result<(), Failure> {
    check_history_survives(20 * MINUTE, async |cluster, _| {
        let machines = &cluster.machines[..choose_item(&[1, 3])];
        let error_ms =
            choose_item(&[-1, 1]) * choose_item(&[30 * MINUTE, 400 * DAY]).as_millis() as i64;
        for error_ms in [error_ms, 0] {
            for process in machines.iter().filter_map(|machine| machine.get_process()) {
                process.platform.set_wall_clock_error(error_ms);
            }
            sleep(3 * MINUTE).await;
        }
        Ok(())
    })
    .await
}

/// One restarted node turns the history on, replaces the archive, and turns both off. The running nodes follow each time.
pub async fn run_changed_backup_options() -> Result<(), Failure> {
    run_script(create_config(Duration::ZERO), async |cluster| {
        let (timelines, machine) = (create_timelines(cluster, 6).await?, &cluster.machines[2]);
        let (incarnations, bucket) = (cluster.list_incarnations(), ARCHIVE_BUCKET + 1);
        let change_options = restart_with_options(machine, move |options| {
            (options.retention, options.allows_other_archive) = (Some(DAY), true);
            options.archive_url = Some(format_archive_url(bucket));
        });
        let change_options = async {
            sleep(random::generate_duration(Duration::ZERO..MINUTE / 4)).await;
            change_options.await;
            get_timestamp()
        };
        let writes = update_rows(&timelines, 2 * MINUTE, WRITE_INTERVAL / 2);
        let (change_time, result) = futures::join!(change_options, writes);
        result?;
        for timeline in &timelines {
            let info =
                timeline.client.describe_database().await.map_err(|error| error.to_string())?;
            let start_time = Timestamp(info.earliest_restorable_at_ms.unwrap_or(u64::MAX));
            require(start_time.0 < change_time.0 + 8000, || {
                format!("the history begins at {start_time}, after a change at {change_time}")
            })?;
            check_commit_times(timeline, start_time).await?;
        }
        let count_chunks = |bucket| list_archived_keys(cluster, bucket, "records/").len();
        let base_keys = list_archived_keys(cluster, bucket, "bases/");
        let has_base = |shard| base_keys.iter().any(|key| key.contains(&format!("bases/{shard}/")));
        require((0..cluster.config.shard_count).all(has_base), || {
            format!("the new archive has only {base_keys:?}")
        })?;

        restart_with_options(machine, |options| {
            (options.allows_shorter_retention, options.allows_other_archive) = (true, true);
            options.archive_url = None;
        })
        .await;
        sleep(MINUTE / 6).await;
        let chunk_counts = [ARCHIVE_BUCKET, bucket].map(count_chunks);
        update_rows(&timelines, MINUTE, WRITE_INTERVAL).await?;
        sleep(3 * MINUTE).await;
        require([ARCHIVE_BUCKET, bucket].map(count_chunks) == chunk_counts, || {
            "a dropped archive has changed".to_owned()
        })?;
        let blobs = cluster.store.list_objects("blobs/");
        require(blobs.is_empty(), || format!("without a history, the store has {blobs:?}"))?;
        require(cluster.list_incarnations()[..2] == incarnations[..2], || {
            "a running node has rejoined".to_owned()
        })?;
        // The restart of the final check has the options of the last change.
        cluster.store.log_buckets.lock().has_archive = false;
        Ok(())
    })
    .await
}

/// Without a history, a recovery whose copies of packs take less than the grace period is complete. One that takes
/// minutes fails with the cause, and reports no damage.
pub async fn run_recovery_beside_expiry() -> Result<(), Failure> {
    run_script(create_config(Duration::ZERO), async |cluster| {
        let timelines = create_timelines(cluster, 2).await?;
        update_rows(&timelines, MINUTE / 2, WRITE_INTERVAL).await?;
        let recover_slowly = async |bucket, delay| {
            let hold = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
                request.machine == TOOL_MACHINE && request.is_request_for(Method::Get, "layers/")
            });
            let write_rows = async {
                let result = update_rows(&timelines, delay, WRITE_INTERVAL).await;
                drop(hold);
                result
            };
            let (recovery, writes) =
                futures::join!(recover_cluster(cluster, Some(bucket), None), write_rows);
            writes.map(|()| recovery.map(|(report, _)| report))
        };
        let report = recover_slowly(ARCHIVE_BUCKET + 1, MINUTE * 3 / 4).await?;
        require_no_problems(&report.map_err(|error| error.to_string())?)?;
        let result = recover_slowly(ARCHIVE_BUCKET + 2, 5 * MINUTE).await?;
        require(matches!(result, Err(RecoveryError::Expired)), || {
            format!("the overtaken recovery has the result {result:?}")
        })
    })
    .await
}

/// The archive has expired many bases, and has the states from the start of the retention on.
pub async fn run_recoveries_near_horizon() -> Result<(), Failure> {
    const RETENTION: Duration = Duration::from_secs(120);
    run_script(create_config(RETENTION), async |cluster| {
        let timelines = create_timelines(cluster, 2).await?;
        update_rows(&timelines, 3 * RETENTION, WRITE_INTERVAL).await?;
        for (index, age) in [RETENTION, RETENTION * 3 / 4, RETENTION / 2].into_iter().enumerate() {
            let time = Timestamp(get_timestamp().0 - age.as_millis() as u64);
            require_exact_recovery(cluster, ARCHIVE_BUCKET + 1 + index, &timelines[0], time)
                .await?;
        }
        Ok(())
    })
    .await
}

/// An archive without a horizon, as that of an earlier release, has expired a time in one shard, and others are idle.
pub async fn run_recovery_before_unknown_horizon() -> Result<(), Failure> {
    let cluster = &start_cluster(create_config(MINUTE / 2)).await?;
    let timelines = create_timelines(cluster, 1).await?;
    update_rows(&timelines, MINUTE / 2, WRITE_INTERVAL).await?;
    let time = get_timestamp();
    update_rows(&timelines, 4 * MINUTE, WRITE_INTERVAL).await?;
    for machine in &cluster.machines {
        machine.shut_down().await;
    }
    sleep(MINUTE).await;
    cluster.store.replace_object(&format_bucket_key(Some(ARCHIVE_BUCKET), BackupPolicy::KEY), None);
    let result = recover_cluster(cluster, Some(ARCHIVE_BUCKET + 1), Some(time)).await;
    match result.map(|(report, _)| report) {
        Err(RecoveryError::TooEarly { start_time_ms }) if start_time_ms > time.0 => Ok(()),
        result => Err(format!("the recovery at an expired time has the result {result:?}").into()),
    }
}

//! Recoveries of a whole cluster from its archive.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::get_database_name;
use flotilla_format::archive::{ArchiveProgress, PROGRESS_PREFIX};
use flotilla_format::{DatabaseSettings, ShardId, StoredFormat};
use flotilla_node::{Operation, Timestamp};
use flotilla_shard::archive::{Recovery, RecoveryError, RecoveryReport};
use flotilla_shard::inspect::BucketReader;
use flotilla_store::Store;
use futures::future::{join, join_all, select};

use super::client::retry_transient;
use super::timeline::Timeline;
use super::workload_states::{check_workload_file, list_permanent_databases};
use super::{
    MINUTE, change_under_faults, create_timelines, draw_history_config, get_timestamp, update_rows,
};
use crate::cluster::{Cluster, ClusterConfig, TOOL_MACHINE};
use crate::environment::{ARCHIVE_BUCKET, Effect, Phase, format_bucket_key, get_true_unix_time};
use crate::executor::{self, ProcessId, random, run_with_timeout, sleep};
use crate::failure::{Failure, require};
use crate::machine::Machine;
use crate::scenarios::random_faults::start_random_cluster;
use crate::scenarios::script::measure_duration;
use crate::statistics::count_event;

const MAX_LOSS: Duration = Duration::from_secs(10);
const LIVE_DRILL_COUNT: usize = 3;
const TIMED_DRILL_COUNT: usize = 4;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);
/// Later than any write of a killed process lands.
const SETTLING_TIME: Duration = Duration::from_secs(40);

pub(super) type Databases = BTreeMap<String, (DatabaseSettings, Bytes)>;

pub(super) fn connect_bucket(cluster: &Cluster, tool_store: &Store, bucket: usize) -> Store {
    let process = ProcessId::create("recovery".to_owned());
    Store::new(
        tool_store.get_runtime().clone(),
        &cluster.store.connect_other_bucket(TOOL_MACHINE, process, bucket),
    )
}

pub(super) async fn read_complete_time(cluster: &Rc<Cluster>) -> Option<Timestamp> {
    let tool_cluster = cluster.clone();
    let read = async move |store: Store| {
        Recovery::open(connect_bucket(&tool_cluster, &store, ARCHIVE_BUCKET), None, false).await
    };
    cluster.run_store_tool(read).await.ok()?.complete_time_ms.map(Timestamp)
}

/// Requires that the complete time is not before `earlier_time`, which it has been.
pub async fn require_complete_time(
    cluster: &Rc<Cluster>,
    earlier_time: Option<Timestamp>,
) -> Result<(), String> {
    let time = read_complete_time(cluster).await;
    (time >= earlier_time).then_some(()).ok_or_else(|| {
        format!("the archive is complete until {time:?}, and was until {earlier_time:?}")
    })
}

pub(super) async fn wait_until_archived(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (time, deadline) = (get_timestamp(), executor::get_time() + CATCH_UP_TIMEOUT);
    while read_complete_time(cluster).await <= Some(time) {
        if executor::get_time() > deadline {
            return Err(format!(
                "the archive is not complete {CATCH_UP_TIMEOUT:?} after the last fault"
            ));
        }
        sleep(Duration::from_millis(500)).await;
    }
    Ok(())
}

/// Starts to recover the latest state to `bucket`, which must take longer than `duration`.
pub(super) async fn interrupt_recovery(cluster: &Rc<Cluster>, bucket: usize, duration: Duration) {
    let tool_cluster = cluster.clone();
    let recover = async move |store: Store| {
        let [archive, target] =
            [ARCHIVE_BUCKET, bucket].map(|bucket| connect_bucket(&tool_cluster, &store, bucket));
        let recovery = Recovery::open(archive, None, true).await.expect("the archive is intact");
        run_with_timeout(duration, recovery.recover_cluster(&target, |_, _| ())).await.is_none()
    };
    assert!(cluster.run_store_tool(recover).await, "the recovery has ended within {duration:?}");
}

/// Recovers to `bucket`, or to the main bucket, after some interrupted attempts, and reads the result.
pub(super) async fn recover_cluster(
    cluster: &Rc<Cluster>,
    bucket: Option<usize>,
    time: Option<Timestamp>,
) -> Result<(RecoveryReport, Databases), RecoveryError> {
    let tool_cluster = cluster.clone();
    let recover = async move |store: Store| {
        let target =
            bucket.map_or(store.clone(), |bucket| connect_bucket(&tool_cluster, &store, bucket));
        let archive = connect_bucket(&tool_cluster, &store, ARCHIVE_BUCKET);
        let attempt = async || {
            Recovery::open(archive.clone(), time.map(|time| time.0), true)
                .await?
                .recover_cluster(&target, |_, _| ())
                .await
        };
        while random::generate_bool(0.5) {
            run_with_timeout(random::generate_log_uniform_duration(8..512), attempt()).await;
        }
        let report = attempt().await?;
        let (reader, mut databases) =
            (BucketReader::open(target).await.expect("the recovery has ended"), Databases::new());
        for shard in (0..reader.shard_count).map(ShardId) {
            // The checks find the absence of an unreadable database, unless the report names it.
            for (name, database) in reader.read_shard(shard).await.unwrap_or_default() {
                let file = match database.version.page_count {
                    0 => Ok(Vec::new()),
                    _ => reader.read_region(&database.version, 0).await,
                };
                let settings = database.metadata.settings;
                databases.extend(file.map(|file| (name.to_string(), (settings, file.into()))));
            }
        }
        Ok((report, databases))
    };
    cluster.run_store_tool(recover).await
}

pub(super) async fn destroy_main_bucket(cluster: &Cluster) {
    for machine in &cluster.machines {
        machine.kill();
        machine.disk.erase();
    }
    sleep(SETTLING_TIME).await;
    let archive_prefix = format_bucket_key(Some(ARCHIVE_BUCKET), "");
    for entry in cluster
        .store
        .list_objects("")
        .into_iter()
        .filter(|entry| !entry.key.starts_with(&archive_prefix))
    {
        cluster.store.replace_object(&entry.key, None);
    }
    let mut log_buckets = cluster.store.log_buckets.lock();
    (log_buckets.has_archive, log_buckets.configured_numbers) = (false, None);
}

/// The random faults hit the archive too. Drills at random times then equal the record of that moment, but inside an
/// outage that has outlasted the history. At the end, the main bucket is lost after the archive has caught up, and the recovered cluster must have every commit.
pub async fn run_archive_under_faults() -> Result<(), Failure> {
    let has_zones = random::generate_bool(0.3);
    let cluster =
        start_random_cluster(ClusterConfig { has_archive: true, ..draw_history_config(has_zones) })
            .await?;
    let outages = RefCell::default();
    let recovery = pin!(recover_after_faults(&cluster, has_zones, &outages));
    let result = select(recovery, pin!(record_outages(&cluster, &outages))).await.factor_first().0;
    result.map_err(Failure::from_loss)?;
    cluster.verify().await
}

/// Adds the Unix times during which the archive's progress has stood still for longer than the history's retention, up
/// to the moment at which it has caught up. It sends no request, and never returns.
async fn record_outages(
    cluster: &Cluster,
    outages: &RefCell<Vec<RangeInclusive<u64>>>,
) -> Result<(), String> {
    let (start_ms, mut stalled_until_ms) = (get_timestamp().0, None);
    let retention_ms = cluster.config.node.history_retention.as_millis() as u64;
    loop {
        let mut progress = ArchiveProgress::default();
        for entry in
            cluster.store.list_objects(&format_bucket_key(Some(ARCHIVE_BUCKET), PROGRESS_PREFIX))
        {
            let bytes = cluster.store.get_object(&entry.key).expect("it is listed").bytes;
            progress.merge(ArchiveProgress::decode(&bytes).expect("it is intact"));
        }
        let get_time_ms =
            |shard| progress.0.get(&ShardId(shard)).map_or(0, |end| end.complete.time_ms);
        let complete_ms = (0..cluster.config.shard_count).map(get_time_ms).min().unwrap_or(0);
        let now_ms = get_timestamp().0;
        if now_ms > complete_ms.max(start_ms) + retention_ms {
            stalled_until_ms = Some(now_ms);
        }
        if stalled_until_ms.is_some() {
            outages.borrow_mut().push(complete_ms..=now_ms + SAMPLE_INTERVAL.as_millis() as u64);
        }
        stalled_until_ms.take_if(|time_ms| *time_ms <= complete_ms);
        sleep(SAMPLE_INTERVAL).await;
    }
}

async fn recover_after_faults(
    cluster: &Rc<Cluster>,
    has_zones: bool,
    outages: &RefCell<Vec<RangeInclusive<u64>>>,
) -> Result<(), String> {
    let drills = (0..LIVE_DRILL_COUNT).map(async |index| {
        sleep(random::generate_duration(Duration::from_secs(1)..Duration::from_secs(8))).await;
        run_live_drill(cluster, ARCHIVE_BUCKET + 1 + TIMED_DRILL_COUNT + index).await
    });
    let (timelines, drills) = join(change_under_faults(cluster, has_zones), join_all(drills)).await;
    let timelines = timelines?;
    for recovered in drills.into_iter().filter_map(Result::transpose) {
        check_live_drill(&timelines, recovered?)?;
    }
    cluster.wait_for_pending_operations().await;
    let revocation = Operation::Configure {
        max_size_bytes: None,
        restrictions: Default::default(),
        revokes_tokens: true,
    };
    let is_revoked =
        retry_transient(async || timelines[0].client.execute(revocation.clone()).await)
            .await
            .is_ok();
    wait_until_archived(cluster).await?;
    for index in 0..TIMED_DRILL_COUNT {
        let time = timelines[0].draw_time();
        let result = recover_cluster(cluster, Some(ARCHIVE_BUCKET + 1 + index), Some(time)).await;
        let is_expired = timelines[0].is_expired(time, get_true_unix_time());
        let is_in_outage = outages.borrow().iter().any(|outage| outage.contains(&time.0));
        let (report, databases) = match result {
            Err(RecoveryError::Expired) if is_expired => continue,
            Err(RecoveryError::TooEarly { .. }) if is_in_outage => continue,
            Ok((report, _)) if is_in_outage && !report.shard_problems.is_empty() => {
                count_event("archive.gap");
                continue;
            }
            result => result.map_err(|error| format!("the recovery at {time} failed: {error}"))?,
        };
        require_no_problems(&report)?;
        count_event("archive.exact");
        let database = databases.get(&timelines[0].client.name);
        if is_revoked && database.is_some_and(|(settings, _)| settings.token_generation == 0) {
            return Err(format!("the recovery at {time} has revoked tokens"));
        }
        for timeline in &timelines {
            let file = databases.get(&timeline.client.name).map(|(_, file)| file);
            timeline.check_recovered_file(file, time, time)?;
        }
        for database in list_permanent_databases(cluster) {
            let name = get_database_name(database);
            let (_, file) = databases.get(&name).ok_or(format!("the recovery lacks {name}"))?;
            check_workload_file(cluster, database, file, time..=time).await?;
        }
    }
    let end_time = get_timestamp();
    let earlier_time = read_complete_time(cluster).await;
    destroy_main_bucket(cluster).await;
    require_complete_time(cluster, earlier_time).await?;
    check_recovery(cluster, &timelines, end_time).await
}

pub(super) fn require_no_problems(report: &RecoveryReport) -> Result<(), String> {
    (report.problems.is_empty() && report.shard_problems.is_empty())
        .then_some(())
        .ok_or_else(|| format!("the recovery has a gap or damage: {report:?}"))
}

/// Returns `None` if the archive is not complete for any time yet, or if the drill has outlasted the retention and says so.
async fn run_live_drill(
    cluster: &Rc<Cluster>,
    bucket: usize,
) -> Result<Option<(RecoveryReport, Databases)>, String> {
    if read_complete_time(cluster).await.is_none() {
        count_event("archive.early_drill");
        return Ok(None);
    }
    match measure_duration(recover_cluster(cluster, Some(bucket), None)).await {
        (Err(RecoveryError::Expired), duration)
            if duration > cluster.config.node.history_retention =>
        {
            count_event("archive.expired_drill");
            Ok(None)
        }
        (result, _) => result.map(Some).map_err(|error| format!("a drill failed: {error}")),
    }
}

/// Requires that a recovery of the latest state, during the faults, has every change before its complete time.
fn check_live_drill(
    timelines: &[Timeline<'_>],
    (report, databases): (RecoveryReport, Databases),
) -> Result<(), String> {
    require_no_problems(&report)?;
    count_event("archive.live_drill");
    let start_time = Timestamp(report.complete_time_ms.unwrap_or(u64::MAX));
    timelines.iter().try_for_each(|timeline| {
        let file = databases.get(&timeline.client.name).map(|(_, file)| file);
        timeline.check_recovered_file(file, start_time, Timestamp(u64::MAX))
    })
}

/// Requires a recovery to the main bucket with every change before `start_time`.
pub(super) async fn check_recovery(
    cluster: &Rc<Cluster>,
    timelines: &[Timeline<'_>],
    start_time: Timestamp,
) -> Result<(), String> {
    let (report, databases) = recover_cluster(cluster, None, None)
        .await
        .map_err(|error| format!("the recovery failed: {error}"))?;
    require_no_problems(&report)?;
    timelines.iter().try_for_each(|timeline| {
        let file = databases.get(&timeline.client.name).map(|(_, file)| file);
        timeline.check_recovered_file(file, start_time, Timestamp(u64::MAX))
    })
}

fn count_archived_bytes(cluster: &Cluster) -> u64 {
    cluster
        .store
        .list_objects(&format_bucket_key(Some(ARCHIVE_BUCKET), ""))
        .iter()
        .map(|object| object.size)
        .sum()
}

/// With default periods, the archive levels off, an outage of ten minutes delays no commit, and the loss of the main
/// bucket under load loses at most `MAX_LOSS`.
pub async fn run_bucket_loss() -> Result<(), Failure> {
    let mut config = ClusterConfig { has_archive: true, ..ClusterConfig::new(3, 8, 1) };
    config.node.history_retention = 2 * MINUTE;
    let cluster = &Cluster::new(config);
    cluster.store.profile.lock().stall_probability = 0.0;
    cluster.start_machines(3).await?;
    let timelines = create_timelines(cluster, 4).await?;
    let run_load = async |duration| update_rows(&timelines, duration, Duration::from_secs(1)).await;
    run_load(6 * MINUTE).await?;
    let steady_bytes = count_archived_bytes(cluster);
    let outage = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.bucket == Some(ARCHIVE_BUCKET)
    });
    let end_time = executor::get_time() + 10 * MINUTE;
    while executor::get_time() < end_time {
        let (result, duration) = measure_duration(
            timelines[0].write_rows("REPLACE INTO items VALUES (0, randomblob(2000))"),
        )
        .await;
        result?;
        require(duration < Duration::from_millis(100), || {
            format!("a commit and its export took {duration:?}")
        })?;
        sleep(Duration::from_secs(1)).await;
    }
    let has_warning = |machine: &Rc<Machine>| {
        machine.get_node().is_some_and(|node| node.get_warnings().contains(&"archive_behind"))
    };
    require(cluster.machines.iter().any(has_warning), || {
        "no node warns of the archive".to_owned()
    })?;
    outage.discard_messages();
    run_load(6 * MINUTE).await?;
    let bytes = count_archived_bytes(cluster);
    require(bytes < steady_bytes * 3 / 2 && !cluster.machines.iter().any(has_warning), || {
        format!("the archive has {bytes} bytes, and had {steady_bytes}, or it is still behind")
    })?;
    // The last seconds follow a takeover, and the moves back to the node.
    let (machine, earlier_time) =
        (&cluster.machines[random::generate_integer(0..3)], read_complete_time(cluster).await);
    machine.kill();
    machine.start();
    for _ in 0..random::generate_integer(0..20) {
        run_load(Duration::from_secs(1)).await?;
        require_complete_time(cluster, earlier_time).await?;
    }
    let start_time = Timestamp((get_true_unix_time() - MAX_LOSS).as_millis() as u64);
    destroy_main_bucket(cluster).await;
    let complete_time = read_complete_time(cluster).await.unwrap_or(Timestamp(0));
    check_recovery(cluster, &timelines, start_time.max(complete_time))
        .await
        .map_err(Failure::from_loss)
}

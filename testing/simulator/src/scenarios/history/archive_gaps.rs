//! The archive's progress through changes of the owner, and without the main bucket.

use std::rc::Rc;
use std::time::Duration;

use flotilla_node::{Operation, Timestamp};
use futures::future::try_join_all;

use super::archive::{
    check_recovery, destroy_main_bucket, read_complete_time, recover_cluster,
    require_complete_time, require_no_problems, wait_until_archived,
};
use super::archive_rules::{
    SECOND, configure_cluster, hold_uploads, require_exact_recovery, start_cluster,
};
use super::timeline::Timeline;
use super::{MINUTE, create_timelines, get_timestamp, update_rows};
use crate::cluster::{Cluster, TOOL_MACHINE};
use crate::environment::{ARCHIVE_BUCKET, Effect, Interception, Phase};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};

const MAX_LOSS_MS: u64 = 10_000;

/// Logs a record that names a new pack.
pub(super) async fn replace_pages(timeline: &Timeline<'_>) -> Result<(), String> {
    let client = &timeline.client;
    let result = async {
        let (id, file) = (client.describe_database().await?.id, client.export_file(None).await?);
        client.import_file(&file, id, false).await
    };
    result.await.map_err(|error| error.to_string())?;
    timeline.write_rows("REPLACE INTO items VALUES (0, randomblob(10))").await
}

/// Chunks name packs that their owner does not copy, and it writes no chunk of the later records. Many snapshots pass
/// both before another node gets the shard.
pub async fn run_new_owner_after_snapshots() -> Result<(), Failure> {
    let mut config = configure_cluster(2, 1);
    (config.node.snapshot_period, config.node.max_backlog_bytes) = (SECOND / 2, 1 << 20);
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 1).await?;
    wait_until_archived(cluster).await?;
    let (packs, mut times) = (hold_uploads(cluster, "layers/"), Vec::new());
    let mut chunks = None;
    for round in 0..6 {
        if round == 3 {
            chunks = Some(hold_uploads(cluster, "records/"));
        }
        replace_pages(&timelines[0]).await?;
        times.push(get_timestamp());
        for _ in 0..random::generate_integer(0..8) {
            timelines[0].write_rows("REPLACE INTO items VALUES (1, randomblob(50000))").await?;
            times.push(get_timestamp());
        }
        sleep(random::generate_duration(SECOND..2 * SECOND)).await;
    }
    let owner = cluster.find_owner(0)?.machine;
    if random::generate_bool(0.5) {
        owner.kill()
    } else {
        owner.shut_down().await
    }
    chunks.into_iter().chain([packs]).for_each(Interception::discard_messages);
    wait_until_archived(cluster).await?;
    for (index, time) in times.into_iter().enumerate() {
        require_exact_recovery(cluster, ARCHIVE_BUCKET + 1 + index, &timelines[0], time).await?;
    }
    Ok(())
}

async fn check_latest_recovery(
    cluster: &Rc<Cluster>,
    timeline: &Timeline<'_>,
) -> Result<(), String> {
    let result = recover_cluster(cluster, Some(ARCHIVE_BUCKET + 1), None).await;
    let (report, databases) = result.map_err(|error| error.to_string())?;
    require_no_problems(&report)?;
    let file = databases.get(&timeline.client.name).map(|(_, file)| file);
    let start_time = Timestamp(report.complete_time_ms.unwrap_or(u64::MAX));
    timeline.check_recovered_file(file, start_time, Timestamp(u64::MAX))
}

/// A long outage leaves a gap, and the base that closes it is delayed.
pub async fn run_gap_without_base() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(2, 1)).await?;
    let timelines = create_timelines(cluster, 1).await?;
    wait_until_archived(cluster).await?;
    let (outage, _bases) = (hold_uploads(cluster, ""), hold_uploads(cluster, "bases/"));
    update_rows(&timelines, 5 * MINUTE, 2 * SECOND).await?;
    cluster.find_owner(0)?.machine.kill();
    outage.discard_messages();
    update_rows(&timelines, MINUTE / 2, SECOND).await?;
    check_latest_recovery(cluster, &timelines[0]).await.map_err(Failure::from_loss)
}

/// An owner that has been replaced reaches only the archive, and its successor reaches all but that.
pub async fn run_report_of_replaced_owner() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(3, 1)).await?;
    create_timelines(cluster, 1).await?;
    sleep(2 * MINUTE).await;
    let owner = cluster.find_owner(0)?.machine.index;
    let _peers = cluster.cut_from_peers(owner);
    let _stores = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
        let is_archive = request.bucket == Some(ARCHIVE_BUCKET);
        request.machine != TOOL_MACHINE && is_archive != (request.machine == owner)
    });
    sleep(MINUTE / 2).await;
    let (successor, takeover_time) = (cluster.find_owner(0)?.machine.index, get_timestamp());
    require(successor != owner, || "the shard has no other owner".to_owned())?;
    sleep(MINUTE / 2).await;
    let time = read_complete_time(cluster).await;
    require(time < Some(takeover_time), || format!("the archive is complete until {time:?}"))
        .map_err(|failure| Failure::from_loss(failure.description))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UnarchivedBurst {
    /// 8 MB in all, which are in no snapshot.
    AfterCheckpoint,
    /// 20 MB, of which snapshots have passed some.
    BeforeCheckpoint,
    /// Those of up to a minute, with blobs. The owner may be drained instead.
    Stall,
}

/// With one or three log buckets, commits go on after the loss of the main bucket. It may follow a large commit, a
/// restore, a move or a takeover at once. With `burst`, it follows a takeover of those records.
pub async fn run_archive_without_main_bucket(
    burst: Option<UnarchivedBurst>,
) -> Result<(), Failure> {
    let mut config = configure_cluster(3, 2);
    config.log_bucket_numbers = Some((0..random::choose_item(&[1, 3])).collect());
    config.node.snapshot_period = Duration::from_secs(random::choose_item(&[2, 40]));
    if burst == Some(UnarchivedBurst::AfterCheckpoint) {
        (config.shard_count, config.node.snapshot_period) = (1, 60 * MINUTE);
    }
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 4).await?;
    update_rows(&timelines, random::generate_duration(MINUTE..2 * MINUTE), SECOND).await?;
    let write_rows = async |size: usize| {
        let script = format!("REPLACE INTO items VALUES (5, randomblob({size}))");
        try_join_all(timelines.iter().map(|timeline| timeline.write_rows(&script))).await
    };
    let event = random::choose_item(&["large commit", "restore", "move", "takeover"]);
    let event = if burst.is_some() { "takeover after a burst" } else { event };
    let (owner, has_restore) = (cluster.find_owner(0)?.machine, event == "restore");
    write_rows(if event == "large commit" { 100_000 } else { 10 }).await?;
    match event {
        "restore" => replace_pages(&timelines[0]).await?,
        "move" => owner.shut_down().await,
        "takeover" => owner.kill(),
        "takeover after a burst" => {
            if burst == Some(UnarchivedBurst::AfterCheckpoint) {
                // With the earlier records, the burst would cause a snapshot.
                let snapshot = timelines[0].client.execute(Operation::WriteSnapshot).await;
                snapshot.map_err(|error| error.to_string())?;
                wait_until_archived(cluster).await?;
            }
            let chunks = hold_uploads(cluster, "records/");
            if burst == Some(UnarchivedBurst::Stall) {
                let duration = random::generate_duration(SECOND..MINUTE);
                update_rows(&timelines, duration, SECOND).await?;
                if random::generate_bool(0.5) {
                    owner.shut_down().await
                }
            } else {
                for _ in 0..if burst == Some(UnarchivedBurst::AfterCheckpoint) { 40 } else { 100 } {
                    write_rows(50_000).await?;
                }
            }
            owner.kill();
            chunks.discard_messages();
        }
        _ => {}
    }
    // It also loads all pages into the caches of the new owners.
    write_rows(10).await?;
    let loss =
        cluster.intercept_store(Phase::Request, Effect::Hold, |request| request.bucket.is_none());
    for _ in 0..60 {
        write_rows(10).await?;
        sleep(SECOND).await;
    }
    let start_time = Timestamp(get_timestamp().0 - MAX_LOSS_MS);
    cluster.machines.iter().for_each(|machine| machine.kill());
    loss.discard_messages();
    let result = recover_cluster(cluster, Some(ARCHIVE_BUCKET + 1), None).await;
    let (report, databases) = result.map_err(|error| error.to_string())?;
    let problems = report.shard_problems.values();
    let names = Vec::from_iter(problems.flat_map(|problems| &problems.incomplete_databases));
    require(
        report.complete_time_ms >= Some(start_time.0)
            && report.shard_problems.values().all(|problems| !problems.has_gap)
            && names.iter().all(|name| has_restore && name.as_str() == timelines[0].client.name),
        || {
            format!(
                "after a {event}, the report is {report:?}, expected a time from {} on",
                start_time.0
            )
        },
    )
    .map_err(|failure| Failure::from_loss(failure.description))?;
    for timeline in &timelines[names.len()..] {
        let file = databases.get(&timeline.client.name).map(|(_, file)| file);
        timeline.check_recovered_file(file, start_time, Timestamp(u64::MAX))?;
    }
    Ok(())
}

/// All nodes restart, and serve while their archivers cannot reach the archive yet.
pub async fn run_main_bucket_loss_after_start() -> Result<(), Failure> {
    let mut config = configure_cluster(2, 1);
    config.log_bucket_numbers = Some((0..random::choose_item(&[1, 3])).collect());
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 1).await?;
    wait_until_archived(cluster).await?;
    cluster.machines.iter().for_each(|machine| machine.kill());
    let outage = cluster.intercept_store(Phase::Request, Effect::Fail, |request| {
        request.bucket == Some(ARCHIVE_BUCKET)
    });
    cluster.start_machines(2).await?;
    let write_row = async || timelines[0].write_rows("REPLACE INTO items VALUES (0, 0)").await;
    write_row().await?;
    let loss =
        cluster.intercept_store(Phase::Request, Effect::Hold, |request| request.bucket.is_none());
    drop(outage);
    for _ in 0..30 {
        write_row().await?;
        sleep(SECOND).await;
    }
    let start_time = Timestamp(get_timestamp().0 - MAX_LOSS_MS);
    cluster.machines.iter().for_each(|machine| machine.kill());
    loss.discard_messages();
    require_complete_time(cluster, Some(start_time)).await?;
    check_latest_recovery(cluster, &timelines[0]).await.map_err(Failure::from_loss)
}

/// A database is deleted, and another one gets its name and may be deleted too.
pub async fn run_recovery_of_reused_name() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(1, 1)).await?;
    let timelines = create_timelines(cluster, 2).await?;
    let (client, time) = (&timelines[0].client, get_timestamp());
    let pause = || sleep(random::choose_item(&[SECOND, 2 * MINUTE]));
    pause().await;
    for timeline in &timelines {
        timeline.client.execute(Operation::Delete).await.map_err(|error| error.to_string())?;
    }
    pause().await;
    client.create_database().await.map_err(|error| error.to_string())?;
    let issue_time = get_timestamp();
    if random::generate_bool(0.5) {
        client.execute(Operation::Delete).await.map_err(|error| error.to_string())?;
    }
    pause().await;
    wait_until_archived(cluster).await?;
    let result = recover_cluster(cluster, Some(ARCHIVE_BUCKET + 1), Some(time)).await;
    let databases = result.map_err(|error| error.to_string())?.1;
    let [reused, other] = [0, 1].map(|index| databases[&timelines[index].client.name].0);
    require(
        reused.tokens_valid_from_ms > issue_time.0
            && other.tokens_valid_from_ms <= time.0
            && [reused.token_generation, other.token_generation] == [0, 0],
        || {
            format!(
                "the settings are {reused:?} and {other:?}, and the name was reused at {issue_time}"
            )
        },
    )
    .map_err(|failure| Failure::from_loss(failure.description))
}

/// One node's clock is ahead for a while, during which one database commits. A recovery to a later time has the
/// commits of the other database, and names the first one.
pub async fn run_recovery_after_wrong_clock() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(1, 1)).await?;
    let timelines = create_timelines(cluster, 2).await?;
    let process = cluster.machines[0].get_process().expect("it has started");
    process.platform.set_wall_clock_error(600_000);
    update_rows(&timelines[..1], random::choose_item(&[10 * SECOND, 2 * MINUTE]), SECOND).await?;
    process.platform.set_wall_clock_error(0);
    update_rows(&timelines, random::choose_item(&[10 * SECOND, 2 * MINUTE]), SECOND).await?;
    let time = get_timestamp();
    update_rows(&timelines, 2 * MINUTE, SECOND).await?;
    wait_until_archived(cluster).await?;
    let complete_time = read_complete_time(cluster).await;
    require(complete_time <= Some(get_timestamp()), || {
        format!("the complete time is {complete_time:?}")
    })?;
    let result = recover_cluster(cluster, Some(ARCHIVE_BUCKET + 1), Some(time)).await;
    let (report, databases) = result.map_err(|error| error.to_string())?;
    let mut names =
        report.shard_problems.values().flat_map(|problems| &problems.incomplete_databases);
    let is_named = names.any(|name| name.as_str() == timelines[0].client.name);
    for timeline in &timelines[usize::from(is_named)..] {
        let file = databases.get(&timeline.client.name).map(|(_, file)| file);
        timeline.check_recovered_file(file, time, time).map_err(Failure::from_loss)?;
    }
    let end_time = get_timestamp();
    destroy_main_bucket(cluster).await;
    Ok(check_recovery(cluster, &timelines, end_time).await?)
}

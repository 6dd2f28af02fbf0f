//! Directed faults of the archive's store.

use std::rc::Rc;
use std::time::Duration;

use flotilla_node::Timestamp;
use futures::future::join;

use super::archive::{
    check_recovery, destroy_main_bucket, read_complete_time, recover_cluster,
    require_complete_time, require_no_problems, wait_until_archived,
};
use super::timeline::Timeline;
use super::{MINUTE, create_timelines, get_timestamp, update_rows};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{ARCHIVE_BUCKET, Effect, Interception, Method, Phase, format_bucket_key};
use crate::executor::{random, sleep};
use crate::failure::Failure;

pub(super) const SECOND: Duration = Duration::from_secs(1);

pub(super) fn configure_cluster(machine_count: usize, shard_count: u32) -> ClusterConfig {
    let mut config =
        ClusterConfig { has_archive: true, ..ClusterConfig::new(machine_count, shard_count, 1) };
    config.node.history_retention = 24 * 60 * MINUTE;
    config
}

pub(super) async fn start_cluster(config: ClusterConfig) -> Result<Rc<Cluster>, Failure> {
    let cluster = Cluster::new(config);
    cluster.start_machines(cluster.machines.len()).await?;
    Ok(cluster)
}

pub(super) fn hold_uploads(cluster: &Cluster, prefix: &'static str) -> Interception {
    cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
        request.bucket == Some(ARCHIVE_BUCKET) && request.is_request_for(Method::Put, prefix)
    })
}

/// An attempt at a progress report arrives after later reports, and after the death of its node.
pub async fn run_late_progress_report() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(1, 2)).await?;
    wait_until_archived(cluster).await?;
    let mut is_first = true;
    let late_report = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
        request.is_request_for(Method::Put, "progress/") && std::mem::take(&mut is_first)
    });
    late_report.wait_for_match().await;
    sleep(MINUTE).await;
    wait_until_archived(cluster).await?;
    cluster.machines[0].kill();
    let time = read_complete_time(cluster).await;
    drop(late_report);
    sleep(SECOND).await;
    Ok(require_complete_time(cluster, time).await?)
}

/// A base has a record that no chunk has yet, as release 0.5.0 wrote them. That is no gap for a time before the record.
pub async fn run_base_ahead_of_chunks() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(1, 1)).await?;
    let timelines = create_timelines(cluster, 1).await?;
    let write_row = async || timelines[0].write_rows("REPLACE INTO items VALUES (0, 0)").await;
    wait_until_archived(cluster).await?;
    let bases = hold_uploads(cluster, "bases/");
    write_row().await?;
    bases.wait_for_match().await;
    let time = get_timestamp();
    sleep(10 * SECOND).await;
    let _reports = hold_uploads(cluster, "progress/");
    let list_chunks =
        || cluster.store.list_objects(&format_bucket_key(Some(ARCHIVE_BUCKET), "records/"));
    let earlier_count = list_chunks().len();
    write_row().await?;
    sleep(2 * cluster.config.node.snapshot_period).await;
    drop(bases);
    sleep(10 * SECOND).await;
    list_chunks()[earlier_count..]
        .iter()
        .for_each(|chunk| cluster.store.replace_object(&chunk.key, None));
    require_exact_recovery(cluster, ARCHIVE_BUCKET + 1, &timelines[0], time).await
}

/// A burst overflows the buffer of the chunks. The gap is none for an earlier time, at which the shard was idle.
pub async fn run_gap_after_idle_time() -> Result<(), Failure> {
    let mut config = configure_cluster(1, 1);
    config.node.max_backlog_bytes = 256 << 10;
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 1).await?;
    wait_until_archived(cluster).await?;
    let time = get_timestamp();
    wait_until_archived(cluster).await?;
    for _ in 0..12 {
        timelines[0].write_rows("REPLACE INTO items VALUES (0, randomblob(50000))").await?;
    }
    wait_until_archived(cluster).await?;
    require_exact_recovery(cluster, ARCHIVE_BUCKET + 1, &timelines[0], time).await
}

/// Snapshots pass the records before and after a move or a takeover, before the new owner has written a chunk.
pub async fn run_archive_through_new_owners(has_history: bool) -> Result<(), Failure> {
    let mut config = configure_cluster(2, 1);
    if !has_history {
        (config.node.history_retention, config.node.expiry_grace_period) =
            (Duration::ZERO, 60 * MINUTE);
    }
    config.node.snapshot_period = SECOND;
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 1).await?;
    let mut times = Vec::new();
    for _ in 0..2 {
        wait_until_archived(cluster).await?;
        let owner = cluster.find_owner(0)?.machine;
        let replace_owner = async {
            sleep(random::generate_duration(SECOND / 10..SECOND)).await;
            if !has_history {
                let chunks = hold_uploads(cluster, "records/");
                sleep(2 * SECOND).await;
                owner.kill();
                return chunks.discard_messages();
            }
            if random::generate_bool(0.5) { owner.kill() } else { owner.shut_down().await }
        };
        let write_rows = async {
            for _ in 0..10 {
                timelines[0].write_rows("REPLACE INTO items VALUES (0, randomblob(10))").await?;
                times.push(get_timestamp());
                sleep(SECOND / 4).await;
            }
            Ok::<_, Failure>(())
        };
        join(write_rows, replace_owner).await.0?;
        wait_until_archived(cluster).await?;
        cluster.start_machines(2).await?;
        sleep(10 * SECOND).await;
    }
    for (index, time) in times.into_iter().enumerate() {
        require_exact_recovery(cluster, ARCHIVE_BUCKET + 1 + index, &timelines[0], time).await?;
    }
    Ok(())
}

/// The shard gets another owner during a long outage of the archive. The gap is none for an earlier time.
pub async fn run_takeover_during_archive_outage() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(2, 1)).await?;
    let timelines = create_timelines(cluster, 1).await?;
    wait_until_archived(cluster).await?;
    let time = get_timestamp();
    wait_until_archived(cluster).await?;
    let outage = hold_uploads(cluster, "");
    update_rows(&timelines, 6 * cluster.config.node.snapshot_period, SECOND).await?;
    cluster.find_owner(0)?.machine.kill();
    outage.discard_messages();
    wait_until_archived(cluster).await?;
    require_exact_recovery(cluster, ARCHIVE_BUCKET + 1, &timelines[0], time).await
}

pub(super) async fn require_exact_recovery(
    cluster: &Rc<Cluster>,
    bucket: usize,
    timeline: &Timeline<'_>,
    time: Timestamp,
) -> Result<(), Failure> {
    require_complete_time(cluster, Some(time)).await?;
    let (report, databases) = recover_cluster(cluster, Some(bucket), Some(time))
        .await
        .map_err(|error| error.to_string())?;
    let file = databases.get(&timeline.client.name).map(|(_, file)| file);
    require_no_problems(&report)
        .and(timeline.check_recovered_file(file, time, time))
        .map_err(Failure::from_loss)
}

/// Each object of the archive is deleted, in a random order and over a random time, while some databases commit.
pub async fn run_emptied_archive() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(3, 8)).await?;
    let timelines = create_timelines(cluster, 4).await?;
    update_rows(&timelines, MINUTE, SECOND).await?;
    wait_until_archived(cluster).await?;
    let mut objects = cluster.store.list_objects(&format_bucket_key(Some(ARCHIVE_BUCKET), ""));
    random::shuffle_items(&mut objects);
    let duration = random::generate_log_uniform_duration(16..131_072);
    for object in &objects {
        cluster.store.replace_object(&object.key, None);
        sleep(duration / objects.len() as u32).await;
    }
    update_rows(&timelines[2..], 3 * MINUTE, SECOND).await?;
    wait_until_archived(cluster).await?;
    let time = get_timestamp();
    destroy_main_bucket(cluster).await;
    check_recovery(cluster, &timelines, time).await.map_err(Failure::from_loss)
}

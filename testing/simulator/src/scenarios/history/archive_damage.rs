//! Recoveries after damage of the archive or of the main bucket, and after the operator's repairs.

use std::rc::Rc;

use bytes::Bytes;
use flotilla_format::DatabaseName;
use flotilla_node::Timestamp;
use flotilla_shard::archive::RecoveryReport;

use super::archive::{
    read_complete_time, recover_cluster, require_no_problems, wait_until_archived,
};
use super::archive_gaps::replace_pages;
use super::archive_rules::{
    SECOND, configure_cluster, hold_uploads, require_exact_recovery, start_cluster,
};
use super::client::{DatabaseClient, retry_transient};
use super::{MINUTE, create_timelines, get_timestamp, update_rows};
use crate::cluster::Cluster;
use crate::environment::{ARCHIVE_BUCKET, Effect, Interception, Method, Phase, format_bucket_key};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};
use crate::statistics::count_event;

/// Deletes, truncates or changes an object.
fn damage_object(cluster: &Cluster, key: &str) {
    let mut bytes = cluster.store.get_object(key).expect("it is listed").bytes.to_vec();
    let offset = random::generate_integer(0..bytes.len());
    let kind = random::choose_item(&["delete", "delete", "truncate", "flip", "flip"]);
    match kind {
        "truncate" => bytes.truncate(offset),
        _ => bytes[offset] ^= 1,
    }
    tracing::info!("damaging {key}: {kind} at {offset}");
    cluster.store.replace_object(key, (kind != "delete").then(|| bytes.into()));
}

/// Returns whether `report` says that the database may be wrong, and names `directory`.
fn is_reported(cluster: &Cluster, report: &RecoveryReport, name: &str, directory: &str) -> bool {
    let name: DatabaseName = name.parse().expect("it is valid");
    report.shard_problems.get(&name.get_shard(cluster.config.shard_count)).is_some_and(|problems| {
        (problems.has_gap || problems.incomplete_databases.contains(&name))
            && problems.causes.iter().any(|cause| cause.contains(directory))
    })
}

/// With each archived object damaged in turn, each database is recovered exactly, or is reported.
pub async fn run_damage_of_each_archived_object() -> Result<(), Failure> {
    let mut config = configure_cluster(1, 2);
    config.node.snapshot_period = random::choose_item(&[4 * SECOND, 10 * MINUTE]);
    config.node.catalog_block_bytes = 100;
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 4).await?;
    update_rows(&timelines, 6 * SECOND, 2 * SECOND).await?;
    replace_pages(&timelines[0]).await?;
    update_rows(&timelines[..3], 6 * SECOND, 2 * SECOND).await?;
    let earlier_time = get_timestamp();
    update_rows(&timelines[..2], 6 * SECOND, 2 * SECOND).await?;
    let end_time = get_timestamp();
    sleep(4 * SECOND).await;
    wait_until_archived(cluster).await?;
    cluster.machines[0].kill();
    sleep(MINUTE).await;
    let (prefix, mut bucket) = (format_bucket_key(Some(ARCHIVE_BUCKET), ""), ARCHIVE_BUCKET);
    for object in cluster.store.list_objects(&prefix) {
        let bytes = cluster.store.get_object(&object.key).map(|object| object.bytes);
        let directory = object.key[prefix.len()..].split('/').next().unwrap_or_default();
        damage_object(cluster, &object.key);
        for time in [None, Some(earlier_time)] {
            bucket += 1;
            let describe = |error| {
                Failure::from_loss(format!("at {time:?} with damage of {}: {error}", object.key))
            };
            let result = recover_cluster(cluster, Some(bucket), time).await;
            let (report, databases) = result.map_err(|error| describe(error.to_string()))?;
            for timeline in &timelines {
                let (name, time) = (&timeline.client.name, time.unwrap_or(end_time));
                let file = databases.get(name).map(|(_, file)| file);
                match timeline.check_recovered_file(file, time, time) {
                    Ok(()) => count_event(&format!("archive.replaced_{directory}")),
                    Err(_) if is_reported(cluster, &report, name, directory) => {
                        count_event(&format!("archive.reported_{directory}"));
                    }
                    Err(error) => return Err(describe(format!("{error}; {report:?}"))),
                }
            }
        }
        cluster.store.replace_object(&object.key, bytes);
    }
    Ok(())
}

/// The pack of a snapshot is damaged in the main bucket before its copy. The archive goes on without it, and keeps the
/// earlier base beyond the retention.
pub async fn run_damaged_pack_before_its_copy() -> Result<(), Failure> {
    let mut config = configure_cluster(1, 1);
    config.node.history_retention = MINUTE;
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 2).await?;
    sleep(2 * MINUTE).await;
    let earlier_packs = cluster.store.list_objects("layers/");
    let reads = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.bucket.is_none() && request.is_request_for(Method::Get, "layers/")
    });
    timelines[0].write_rows("REPLACE INTO items VALUES (0, randomblob(50000))").await?;
    sleep(MINUTE).await;
    let packs = cluster.store.list_objects("layers/").into_iter();
    let new_packs =
        packs.filter(|pack| earlier_packs.iter().all(|earlier| earlier.key != pack.key));
    let pack = new_packs.max_by_key(|pack| pack.size).expect("a snapshot has written one");
    let mut bytes = cluster.store.get_object(&pack.key).expect("it is listed").bytes.to_vec();
    bytes[pack.size as usize / 2] ^= 1;
    cluster.store.replace_object(&pack.key, random::generate_bool(0.5).then(|| bytes.into()));
    drop(reads);
    update_rows(&timelines[1..], 6 * MINUTE, 5 * SECOND).await?;
    let time = get_timestamp();
    wait_until_archived(cluster).await?;
    for (index, timeline) in timelines.iter().enumerate() {
        require_exact_recovery(cluster, ARCHIVE_BUCKET + 1 + index, timeline, time).await?;
    }
    Ok(())
}

async fn insert_row(client: &DatabaseClient<'_>, size: usize) -> Result<Bytes, String> {
    let script =
        format!("CREATE TABLE IF NOT EXISTS t (a); INSERT INTO t VALUES (randomblob({size}))");
    client.run_script(&script, "SELECT 'done'").await?;
    retry_transient(async || client.export_file(None).await)
        .await
        .map_err(|error| error.to_string())
}

async fn require_recovered_file(
    cluster: &Rc<Cluster>,
    bucket: usize,
    time: Option<Timestamp>,
    (name, expected): (&str, &Bytes),
) -> Result<(), String> {
    let result = recover_cluster(cluster, Some(bucket), time).await;
    let (report, databases) = result.map_err(|error| error.to_string())?;
    require_no_problems(&report)?;
    (databases.get(name).is_some_and(|(_, file)| file == expected))
        .then_some(())
        .ok_or_else(|| format!("the recovery at {time:?} has another state of {name}"))
}

/// A repair gives up a large commit and the next one, which the archive may have. No base follows.
pub async fn run_archive_after_repair() -> Result<(), Failure> {
    let mut config = configure_cluster(1, 1);
    config.node.snapshot_period = 10 * MINUTE;
    let cluster = &start_cluster(config).await?;
    let client = &DatabaseClient::new(cluster, "shop".to_owned());
    client.create_database().await.map_err(|error| error.to_string())?;
    let first_file = insert_row(client, 10).await?;
    wait_until_archived(cluster).await?;
    let (_bases, snapshots) = (hold_uploads(cluster, "bases/"), hold_snapshots(cluster));
    let chunks = random::generate_bool(0.3).then(|| hold_uploads(cluster, "records/"));
    insert_row(client, 200_000).await?;
    let (lost_file, lost_time) = (insert_row(client, 10).await?, get_timestamp());
    sleep(10 * SECOND).await;
    cluster.machines[0].kill();
    let is_archived = chunks.map(|chunks| chunks.discard_messages()).is_none();
    for blob in cluster.store.list_objects("blobs/") {
        cluster.store.replace_object(&blob.key, None);
    }
    cluster.machines[0].start();
    sleep(10 * SECOND).await;
    cluster.run_repair().await;
    sleep(MINUTE).await;
    let mut states = vec![(get_timestamp(), first_file)];
    states.extend(is_archived.then_some((lost_time, lost_file)));
    let mut last_file = states[0].1.clone();
    for _ in 0..random::generate_integer(0..4) {
        sleep(SECOND).await;
        last_file = insert_row(client, 20).await?;
        states.push((get_timestamp(), last_file.clone()));
    }
    sleep(MINUTE / 2).await;
    drop(snapshots);
    cluster.machines[0].kill();
    let states = states.into_iter().map(|(time, file)| (Some(time), file));
    for (index, (time, file)) in states.chain([(None, last_file)]).enumerate() {
        let check =
            require_recovered_file(cluster, ARCHIVE_BUCKET + 1 + index, time, ("shop", &file));
        check.await.map_err(Failure::from_loss)?;
    }
    Ok(())
}

/// The last commits are in the archive and in no segment, when the only log bucket is lost, or two of three.
pub async fn run_archive_after_abandonment() -> Result<(), Failure> {
    let (mut config, bucket_count) = (configure_cluster(1, 1), random::choose_item(&[1, 3]));
    config.log_bucket_numbers = Some((0..bucket_count).collect());
    config.node.snapshot_period = 10 * MINUTE;
    let cluster = &start_cluster(config).await?;
    let client = &DatabaseClient::new(cluster, "shop".to_owned());
    client.create_database().await.map_err(|error| error.to_string())?;
    insert_row(client, 10).await?;
    sleep(MINUTE / 2).await;
    let lost_numbers = Vec::from_iter(0..bucket_count.div_ceil(2));
    // The third bucket lags too.
    let outage = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        matches!(request.bucket, None | Some(2))
    });
    for _ in 0..3 {
        insert_row(client, 20).await?;
    }
    wait_until_archived(cluster).await?;
    cluster.machines[0].kill();
    outage.discard_messages();
    lost_numbers.iter().for_each(|number| cluster.store.empty_log_bucket(*number));
    cluster.abandon_buckets(&lost_numbers).await?;
    cluster.run_repair().await;
    cluster.set_log_bucket_numbers([3]);
    let _bases = hold_uploads(cluster, "bases/");
    cluster.start_machines(1).await?;
    let file = insert_row(client, 30).await?;
    sleep(MINUTE / 2).await;
    let check = require_recovered_file(cluster, ARCHIVE_BUCKET + 1, None, ("shop", &file));
    check.await.map_err(Failure::from_loss)
}

fn hold_snapshots(cluster: &Cluster) -> Interception {
    cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.bucket.is_none() && request.is_real_upload("layers/")
    })
}

/// The main bucket is put back from a copy that has the same manifests. The first owner may not reach the archive.
/// With `has_snapshots`, the archive ends with a base instead, which the first owner's snapshots pass.
/// The copy lacks 3 commits, and the first owner makes `commit_count` others.
pub async fn run_archive_after_restored_bucket(
    has_snapshots: bool,
    commit_count: u32,
) -> Result<(), Failure> {
    let mut config = configure_cluster(1, 1);
    config.node.snapshot_period = if has_snapshots { 2 * SECOND } else { 60 * MINUTE };
    let cluster = &start_cluster(config).await?;
    let (client, machine) =
        (&DatabaseClient::new(cluster, "shop".to_owned()), &cluster.machines[0]);
    client.create_database().await.map_err(|error| error.to_string())?;
    insert_row(client, 10).await?;
    wait_until_archived(cluster).await?;
    let list_keys = || {
        let keys = cluster.store.list_objects("").into_iter().map(|object| object.key);
        Vec::from_iter(
            keys.filter(|key| !key.starts_with(&format_bucket_key(Some(ARCHIVE_BUCKET), ""))),
        )
    };
    let get_bytes = |key: &str| cluster.store.get_object(key).map(|object| object.bytes);
    let copy = Vec::from_iter(list_keys().into_iter().map(|key| (get_bytes(&key), key)));
    for _ in 0..3 {
        insert_row(client, 20).await?;
    }
    if has_snapshots {
        sleep(MINUTE).await;
    }
    wait_until_archived(cluster).await?;
    machine.kill();
    machine.disk.erase();
    sleep(MINUTE).await;
    list_keys().iter().for_each(|key| cluster.store.replace_object(key, None));
    copy.into_iter().for_each(|(bytes, key)| cluster.store.replace_object(&key, bytes));
    let outage = (has_snapshots || random::generate_bool(0.5)).then(|| {
        cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            request.bucket == Some(ARCHIVE_BUCKET)
        })
    });
    machine.start();
    let mut file = Bytes::new();
    for _ in 0..commit_count {
        file = insert_row(client, 30).await?;
        sleep(12 * SECOND / commit_count).await;
    }
    let time = get_timestamp();
    machine.kill();
    outage.into_iter().for_each(|outage| outage.discard_messages());
    machine.start();
    sleep(MINUTE).await;
    let result = recover_cluster(cluster, Some(ARCHIVE_BUCKET + 1), None).await;
    let (report, databases) = result.map_err(|error| error.to_string())?;
    let is_refused = read_complete_time(cluster).await < Some(time)
        && is_reported(cluster, &report, "shop", "put back from a copy");
    if has_snapshots && !is_refused {
        // A later base makes the latest state right.
        require_recovered_file(cluster, ARCHIVE_BUCKET + 2, Some(time), ("shop", &file))
            .await
            .map_err(Failure::from_loss)?;
    }
    let is_exact = databases.get("shop").is_some_and(|(_, recovered)| *recovered == file);
    require(is_refused || is_exact, || {
        format!("the recovery lacks commits before {time}: {report:?}")
    })
    .map_err(|failure| Failure::from_loss(failure.description))
}

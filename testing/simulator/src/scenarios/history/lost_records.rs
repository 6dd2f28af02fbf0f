//! The history and the names of databases after log buckets were lost or replaced.

use std::rc::Rc;

use flotilla_node::{EarlierState, ErrorCode, Operation};

use super::archive_rules::{SECOND, start_cluster};
use super::client::retry_transient;
use super::{MINUTE, create_timelines, get_timestamp, update_rows};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Interception, Method, Phase, ZONE_COUNT};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};

const WRITE_SCRIPT: &str = "INSERT INTO items (payload) VALUES (1)";

fn configure_cluster(bucket_count: usize) -> ClusterConfig {
    let mut config = ClusterConfig::new(1, 1, 1);
    config.log_bucket_numbers = Some((0..bucket_count).collect());
    config.node.history_retention = 24 * 60 * MINUTE;
    config
}

fn hold_segments(cluster: &Cluster) -> Interception {
    cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
        request.is_real_upload("segments/")
    })
}

/// The only node dies with its only log bucket, and before its `segments` are stored.
async fn replace_lost_bucket(cluster: &Rc<Cluster>, segments: Interception) -> Result<(), Failure> {
    cluster.machines[0].kill();
    segments.discard_messages();
    cluster.store.empty_log_bucket(0);
    cluster.abandon_buckets(&[0]).await?;
    cluster.run_repair().await;
    cluster.set_log_bucket_numbers([ZONE_COUNT]);
    cluster.start_machines(1).await
}

/// A snapshot has commits and a deletion whose records are lost. Each state before them remains, and none between them
/// is returned wrongly.
pub async fn run_history_after_lost_log_tail() -> Result<(), Failure> {
    let mut config = configure_cluster(1);
    config.node.snapshot_period = 60 * MINUTE;
    let cluster = &start_cluster(config).await?;
    let timelines = create_timelines(cluster, 3).await?;
    let [changed, deleted, other] = &timelines[..] else { unreachable!() };
    let write_snapshot = async || {
        other.client.execute(Operation::WriteSnapshot).await.map_err(|error| error.to_string())
    };
    let describe_deleted = deleted.client.describe_database().await;
    let id = describe_deleted.map_err(|error| error.to_string())?.id;
    write_snapshot().await?;
    // The step begins with a readable record before the time, or after it, or with a lost one.
    let (has_earlier_record, has_later_record) =
        (random::generate_bool(0.5), random::generate_bool(0.5));
    if has_earlier_record {
        other.write_rows(WRITE_SCRIPT).await?;
    }
    sleep(SECOND).await;
    let time = get_timestamp();
    sleep(SECOND).await;
    if has_later_record {
        other.write_rows(WRITE_SCRIPT).await?;
    }
    sleep(MINUTE).await;
    let (segments, mut lost_times) = (hold_segments(cluster), Vec::new());
    for _ in 0..if has_earlier_record && !has_later_record { 1 } else { 3 } {
        changed.write_rows(WRITE_SCRIPT).await?;
        lost_times.push(get_timestamp());
        sleep(SECOND / 10).await;
    }
    deleted.client.execute(Operation::Delete).await.map_err(|error| error.to_string())?;
    write_snapshot().await?;
    replace_lost_bucket(cluster, segments).await?;

    changed.check_sample(&changed.take_sample(time).await).map_err(Failure::from_loss)?;
    for time in lost_times {
        let sample = changed.take_sample(time).await;
        if !sample.result.as_ref().is_err_and(|error| error.code == ErrorCode::StorageError) {
            changed.check_sample(&sample).map_err(Failure::from_loss)?;
        }
    }
    let export = async || deleted.client.export_file(Some(EarlierState::Deletion(id))).await;
    let file = retry_transient(export).await.map_err(|error| error.to_string())?;
    deleted.check_recovered_file(Some(&file), time, time).map_err(Failure::from_loss)
}

/// With an own issuer of tokens, the tokens of the later database would open the deleted one.
pub async fn run_repair_after_reused_name() -> Result<(), Failure> {
    let mut config = configure_cluster(1);
    (config.node.max_issuer_skew, config.node.snapshot_period) = (SECOND, 60 * MINUTE);
    let cluster = &start_cluster(config).await?;
    let client = &create_timelines(cluster, 1).await?[0].client;
    let describe_error = |error: flotilla_node::NodeError| error.to_string();
    let earlier_id = client.describe_database().await.map_err(describe_error)?.id;
    sleep(MINUTE).await;
    let segments = hold_segments(cluster);
    client.execute(Operation::Delete).await.map_err(describe_error)?;
    client.create_database().await.map_err(describe_error)?;
    replace_lost_bucket(cluster, segments).await?;
    let id = client.describe_database().await.map(|info| info.id);
    require(id.ok() != Some(earlier_id), || {
        "the repair has brought back the deleted database".to_owned()
    })
}

/// The operator may delete retired buckets once their blobs are copied, so no later start may depend on them.
pub async fn run_start_after_copied_blobs() -> Result<(), Failure> {
    let cluster = &start_cluster(configure_cluster(ZONE_COUNT)).await?;
    let timelines = create_timelines(cluster, 1).await?;
    update_rows(&timelines, MINUTE / 2, SECOND).await?;
    let restart_node = async || {
        cluster.machines[0].shut_down().await;
        cluster.start_machines(1).await?;
        sleep(5 * MINUTE).await;
        Ok::<_, Failure>(())
    };
    cluster.set_log_bucket_numbers([3, 4, 5]);
    restart_node().await?;
    let listings = cluster.observe_store(|request| {
        request.bucket.is_some_and(|number| number < ZONE_COUNT)
            && request.is_request_for(Method::List, "blobs/")
    });
    restart_node().await?;
    let count = listings.get_match_count();
    require(count == 0, || format!("a node has listed the retired buckets {count} times"))
}

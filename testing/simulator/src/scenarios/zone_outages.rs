//! What a cluster with three log buckets does while one is damaged or down.

use std::time::Duration;

use flotilla_checker::OperationKind;
use flotilla_format::{SlotContent, StoredFormat};

use super::script::{require_success, run_script, wait_for_condition, wait_for_match};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase, ZONE_COUNT, format_bucket_key};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};

/// Returns the keys of the batches and blobs in one log bucket.
fn list_record_keys(cluster: &Cluster, bucket: usize) -> Vec<String> {
    let list = |prefix| cluster.store.list_objects(&format_bucket_key(Some(bucket), prefix));
    let entries = ["log/", "blobs/"].into_iter().flat_map(list);
    let seal_size = SlotContent::Seal.encode().len() as u64;
    entries
        .filter(|entry| entry.size != seal_size && !entry.key.contains("probe"))
        .map(|entry| entry.key)
        .collect()
}

/// Each batch and blob is damaged in one or two buckets before a move or a takeover reads it.
pub async fn run_damaged_copies() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 2, 4).with_zones();
    config.node.segment_period = Duration::from_secs(3600);
    run_script(config, async |cluster| {
        let owner = cluster.find_owner(0)?;
        cluster.write_all_databases(Target::Any).await?;
        let writes = cluster.run_on_all_databases(Target::Any, OperationKind::LargeWrite);
        require_success("a large write", writes.await)?;
        sleep(Duration::from_millis(500)).await;
        for key in list_record_keys(cluster, 0) {
            let key = &key[format_bucket_key(Some(0), "").len()..];
            let first_bucket = random::generate_integer(0..ZONE_COUNT);
            for offset in 0..random::generate_integer(1..ZONE_COUNT) {
                let key = format_bucket_key(Some((first_bucket + offset) % ZONE_COUNT), key);
                let mut bytes =
                    cluster.store.get_object(&key).expect("no request failed").bytes.to_vec();
                let index = random::generate_integer(0..bytes.len());
                bytes[index] ^= 1;
                cluster.store.replace_object(&key, Some(bytes.into()));
            }
        }
        match random::generate_bool(0.5) {
            true => owner.machine.kill(),
            false => owner.machine.shut_down().await,
        }
        cluster.write_all_databases(Target::Any).await
    })
    .await
}

/// A bucket hangs or refuses under load, while a node dies. It gets few requests, and keeps no garbage after its return.
pub async fn run_bucket_outage_under_load() -> Result<(), Failure> {
    const OUTAGE_SECONDS: usize = 10;
    const MAX_UPLOADS_PER_SECOND: usize = 100;
    let mut config = ClusterConfig::new(2, 2, 8).with_zones().without_history();
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        require_success("an operation", cluster.run_burst(Target::Any, 200, Duration::from_secs(1)).await)?;
        let effect = random::choose_item(&[Effect::Hold, Effect::Fail]);
        // It precedes the outage, after which a failed request meets no further rule.
        let uploads = [0, 2].map(|bucket| {
            cluster.intercept_store(Phase::Request, Effect::Delay(Duration::ZERO), move |request| {
                request.bucket == Some(bucket) && request.is_request_for(Method::Put, "log/")
            })
        });
        let outage = cluster.intercept_store(Phase::Request, effect, |r| r.bucket == Some(2));
        cluster.machines[1].kill();
        cluster.write_all_databases(Target::Any).await?;
        let duration = Duration::from_secs(OUTAGE_SECONDS as u64);
        require_success("an operation", cluster.run_burst(Target::Any, 500 * OUTAGE_SECONDS, duration).await)?;
        let [live_count, dead_count] = uploads.map(|uploads| uploads.get_match_count());
        let limit = MAX_UPLOADS_PER_SECOND * OUTAGE_SECONDS;
        require(dead_count <= limit && live_count > 2 * limit, || {
            format!("the dead bucket got {dead_count} uploads and a live one {live_count}, with a limit of {limit}")
        })?;
        drop(outage);
        sleep(Duration::from_secs(150)).await;
        let keys: Vec<_> = (0..ZONE_COUNT).flat_map(|bucket| list_record_keys(cluster, bucket)).collect();
        require(keys.is_empty(), || format!("{} objects remain, such as {}", keys.len(), keys[0]))
    })
    .await
}

/// Two nodes start with different changes of the log stores. The earlier one is slow, and finishes last.
pub async fn run_slow_start_with_outdated_buckets() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 2, 2).with_zones(), async |cluster| {
        let restart = async |index: usize, numbers: [usize; ZONE_COUNT]| {
            cluster.machines[index].shut_down().await;
            cluster.set_log_bucket_numbers(numbers);
            cluster.machines[index].start();
        };
        let get_first_new_name =
            || Some(cluster.read_log_bucket_registry()?.current.last()?.get_name());
        let slow_bucket =
            cluster.intercept_store(Phase::Request, Effect::Hold, |r| r.bucket == Some(3));
        restart(0, [3, 1, 2]).await;
        wait_for_match(&slow_bucket).await?;
        restart(1, [6, 1, 2]).await;
        let is_changed = || get_first_new_name().as_deref() == Some("s3://6");
        wait_for_condition("the later change", is_changed).await?;
        if random::generate_bool(0.5) {
            // Its replacement would otherwise be allowed without an option.
            cluster.destroy_bucket(6, false);
        }
        drop(slow_bucket);
        wait_for_condition("the slow node's start", || cluster.machines[0].has_started()).await?;
        require(is_changed(), || {
            format!("the newest log store is {:?}, expected s3://6", get_first_new_name())
        })
    })
    .await
}

/// A node is paused with uploads in flight, and returns without shards. Those uploads' latencies must not keep it idle.
pub async fn run_return_after_paused_uploads() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 12, 12).with_zones(), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let (index, process) =
            (owner.index, owner.machine.get_process().ok_or("no process".to_owned())?);
        let held_responses =
            cluster.intercept_store(Phase::Response, Effect::Hold, move |request| {
                request.machine == index && request.is_request_for(Method::Put, "log/")
            });
        let burst = cluster.run_burst(Target::Any, 200, Duration::from_millis(200));
        cluster.add_pending_operations(burst);
        sleep(Duration::from_millis(200)).await;
        process.id.pause_after(0);
        drop(held_responses);
        sleep(Duration::from_secs(10)).await;
        process.id.resume();
        let has_returned = || {
            owner.machine.get_incarnation().is_some_and(|id| id != owner.incarnation)
                && owner.machine.get_shard_count() > 0
        };
        wait_for_condition("the return of a shard", has_returned).await
    })
    .await
}

/// The same with a node that is slow before it has read the recorded log stores.
pub async fn run_late_start_with_outdated_buckets() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 2, 2).with_zones(), async |cluster| {
        cluster.machines[0].shut_down().await;
        cluster.machines[1].shut_down().await;
        let slow_start = cluster.hold_requests(0, Method::Put, "probes/");
        cluster.set_log_bucket_numbers([3, 1, 2]);
        cluster.machines[0].start();
        wait_for_match(&slow_start).await?;
        cluster.set_log_bucket_numbers([6, 1, 2]);
        cluster.machines[1].start();
        wait_for_condition("the later change", || cluster.machines[1].has_started()).await?;
        let registry = cluster.read_log_bucket_registry();
        drop(slow_start);
        wait_for_condition("the slow node's start", || cluster.machines[0].has_started()).await?;
        require(cluster.read_log_bucket_registry() == registry, || {
            "the slow node has changed the log stores".to_owned()
        })
    })
    .await
}

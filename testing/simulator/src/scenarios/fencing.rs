//! Races between a log's owner, its sealers and the garbage collector, which random faults rarely hit.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use flotilla_checker::OperationKind;
use flotilla_format::keys::format_manifest_key;
use futures::future::join;

use super::hazards::get_batch_lsns;
use super::script::{
    measure_duration, require_duration, require_success, run_script, wait_for_condition,
    wait_for_match,
};
use crate::client::Target;
use crate::cluster::{ClusterConfig, TOOL_MACHINE};
use crate::environment::{Effect, Method, Phase};
use crate::executor::{run_with_timeout, sleep};
use crate::failure::{Failure, require};
use crate::faults::seal_from_outside;

/// The owner has an upload in flight in every slot of its window when it is sealed.
pub async fn run_full_slot_window() -> Result<(), Failure> {
    run_script(ClusterConfig::new(1, 1, 1), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let record = cluster.read_node_record(owner.incarnation);
        let slot_window = record.map_or(0, |record| record.slot_window as usize);
        let _hidden_record = cluster.hide_node_record(&owner);
        let uploads = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            !get_batch_lsns(request).is_empty()
        });
        let write = cluster.run_operation(Target::Any, OperationKind::Write, 0);
        cluster.add_pending_operations(write);
        wait_for_condition("a full window", || uploads.get_match_count() > slot_window).await?;
        seal_from_outside(cluster, owner.incarnation).await;
        drop(uploads);
        sleep(Duration::from_millis(50)).await;
        Ok(())
    })
    .await
}

/// A segment is published while a record is stored only in its first slot, and its owner does not
/// know that yet. The owner then acknowledges the record and dies.
pub async fn run_segment_during_stall() -> Result<(), Failure> {
    run_script(ClusterConfig::new(1, 1, 1), async |cluster| {
        let owner = cluster.find_owner(0)?;
        cluster.write_all_databases(Target::Any).await?;
        // Lets a repeat of that write's batch pass.
        sleep(Duration::from_millis(20)).await;
        let first_key = Arc::new(OnceLock::new());
        let repeats = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            !get_batch_lsns(request).is_empty()
                && *first_key.get_or_init(|| request.key.clone()) != request.key
        });
        let response = cluster.intercept_store(Phase::Response, Effect::Hold, |request| {
            request.is_request_for(Method::Put, "log/")
        });
        let write = cluster.run_operation(Target::Any, OperationKind::Write, 0);
        let deletion =
            cluster.observe_store(|request| request.is_request_for(Method::Delete, "log/"));
        run_with_timeout(2 * cluster.config.node.segment_period, deletion.wait_for_match()).await;
        drop(response);
        let outcome = write.await;
        owner.machine.kill();
        repeats.discard_messages();
        require_success("the stalled write", [outcome])
    })
    .await
}

/// A sealer stalls after it has read the node record, while the owner tries to write and collect.
pub async fn run_slow_sealer() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 2);
    config.node.segment_period = Duration::from_millis(50);
    config.node.snapshot_period = Duration::from_secs(5);
    run_script(config, async |cluster| {
        let owner = cluster.find_owner(0)?;
        let held_requests = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            request.machine == TOOL_MACHINE && request.key.starts_with("log/")
        });
        let write_meanwhile = async move {
            wait_for_match(&held_requests).await?;
            cluster.run_burst(Target::Any, 40, Duration::from_secs(2)).await;
            Ok(())
        };
        join(seal_from_outside(cluster, owner.incarnation), write_meanwhile).await.1
    })
    .await
}

/// The owner dies when a snapshot covers a segment that its node record still lists. The successor
/// dies after that segment was collected.
pub async fn run_snapshot_ahead_of_segments() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 2);
    config.node.segment_period = Duration::from_millis(50);
    config.node.snapshot_period = Duration::from_secs(3);
    run_script(config, async |cluster| {
        let owner = cluster.find_owner(0)?;
        cluster.write_all_databases(Target::Any).await?;
        sleep(Duration::from_millis(150)).await;
        let held_record = cluster.hold_requests(owner.index, Method::Put, "nodes/");
        sleep(cluster.config.node.snapshot_period * 5 / 4).await;
        owner.machine.kill();
        held_record.discard_messages();
        owner.machine.start();
        let collection = cluster.wait_for_collection(owner.incarnation).await;
        owner.machine.kill();
        collection
    })
    .await
}

/// An owner with a read lease is cut off from everything but its clients, and keeps answering reads
/// while its peers take over.
pub async fn run_read_lease() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 3, 1);
    config.node.read_lease = Duration::from_secs(4);
    run_script(config, async |cluster| {
        let owner = cluster.find_owner(0)?;
        let read = || cluster.run_operation(Target::Only(owner.index), OperationKind::Read, 0);
        read().await;
        let index = owner.index;
        let _peer_cuts = cluster.cut_from_peers(index);
        let _store_cut = cluster
            .intercept_store(Phase::Request, Effect::Hold, move |request| request.machine == index);
        let (outcome, latency) = measure_duration(read()).await;
        let read_repeatedly = async {
            for _ in 0..100 {
                sleep(Duration::from_millis(60)).await;
                cluster.add_pending_operations(read());
            }
        };
        join(cluster.write_all_databases(Target::AnyExcept(index)), read_repeatedly).await.0?;
        require_success("a read under the lease", [outcome])?;
        require_duration("a read under the lease", latency, Duration::from_millis(4))
    })
    .await
}

/// An owner is paused with its clock stopped, so its read lease outlasts its seal. Its successor's manifest is then
/// damaged, and the owner resumes with a snapshot in flight. It must not replace that manifest.
pub async fn run_snapshot_under_expired_lease() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 1, 1);
    config.node.read_lease = Duration::from_secs(4);
    config.node.snapshot_period = Duration::from_millis(500);
    run_script(config, async |cluster| {
        let (owner, key) = (cluster.find_owner(0)?, format_manifest_key(cluster.get_shard(0)));
        let (process, held_snapshot) = cluster.pause_during_snapshot(&owner).await?;
        let cuts = (cluster.cut_from_peers(owner.index), cluster.hide_node_record(&owner));
        cluster.write_all_databases(Target::AnyExcept(owner.index)).await?;
        sleep(Duration::from_secs(3)).await;

        let latest_manifest = cluster.store.get_object(&key).map(|object| object.bytes);
        cluster.store.replace_object(&key, None);
        process.adjust_clock(Duration::ZERO, 100);
        process.resume();
        drop(held_snapshot);
        sleep(Duration::from_millis(300)).await;
        drop(cuts);
        sleep(Duration::from_millis(300)).await;
        let writer = cluster.read_manifest(cluster.get_shard(0)).and_then(|value| value.writer);
        cluster.store.replace_object(&key, latest_manifest);
        require(writer != Some(owner.incarnation), || format!("a sealed owner has replaced {key}"))
    })
    .await
}

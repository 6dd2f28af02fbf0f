//! The three hazards of multi-tenant group commit.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use flotilla_checker::OperationKind;
use flotilla_format::{Lsn, SlotContent, StoredFormat};
use futures::FutureExt;
use futures::future::join_all;

use super::script::{
    measure_duration, require_duration, require_success, run_script, wait_for_match,
};
use crate::client::Target;
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Method, Phase, StoreRequest};
use crate::executor::{random, sleep, start_task};
use crate::failure::{Failure, require};
use crate::faults::seal_from_outside;
use crate::statistics::get_statistics;

/// One batch interval, one store request, and the network in both directions.
const MAX_SMALL_COMMIT_LATENCY: Duration = Duration::from_millis(18);
const MAX_TAKEOVER_TIME: Duration = Duration::from_secs(2);

/// H1: a 10 MB commit delays no other database of its shard, even if its upload never ends.
pub async fn run_large_commit() -> Result<(), Failure> {
    const LARGE_BYTES: usize = 10_000_000;
    let mut config = ClusterConfig::new(2, 1, 4);
    config.workload.large_payload_bytes = LARGE_BYTES..LARGE_BYTES + 1;
    run_script(config, async |cluster| {
        let owner = cluster.find_owner(0)?;
        cluster.write_all_databases(Target::Any).await?;
        let mut small_writes = Vec::new();
        let mut start_small_write = async || {
            let write = cluster.run_operation(
                Target::Any,
                OperationKind::Write,
                1 + small_writes.len() % 3,
            );
            small_writes.push(start_task(measure_duration(write)));
            sleep(Duration::from_millis(2)).await;
        };
        // Half of the workload's payloads are compressible, and so make a small record.
        while get_statistics().get_count("store.put.blobs") < (LARGE_BYTES >> 21) as u64 {
            let mut write =
                Box::pin(cluster.run_operation(Target::Any, OperationKind::LargeWrite, 0));
            while write.as_mut().now_or_never().is_none() {
                start_small_write().await;
            }
        }
        let held_blobs = cluster.hold_requests(owner.index, Method::Put, "blobs/");
        cluster.add_pending_operations(cluster.run_operation(
            Target::Any,
            OperationKind::LargeWrite,
            0,
        ));
        for _ in 0..200 {
            start_small_write().await;
        }
        let (outcomes, latencies): (Vec<_>, Vec<_>) =
            join_all(small_writes).await.into_iter().unzip();
        owner.machine.kill();
        drop(held_blobs);
        require_success("a small write", outcomes)?;
        let max_latency = latencies.into_iter().max().unwrap_or_default();
        require_duration("a small write", max_latency, MAX_SMALL_COMMIT_LATENCY)
    })
    .await
}

/// Returns the LSNs in `request` if it uploads a batch.
pub fn get_batch_lsns(request: &StoreRequest) -> Vec<Lsn> {
    match SlotContent::decode(&request.body) {
        Ok(SlotContent::Batch(entries)) => entries.into_iter().map(|(lsn, _)| lsn).collect(),
        _ => Vec::new(),
    }
}

/// H2: every upload of one record stalls while later batches succeed. The stalled uploads then land
/// in time, after the owner's death, or after its log was sealed.
pub async fn run_stalled_upload() -> Result<(), Failure> {
    run_script(ClusterConfig::new(1, 1, 3), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let stalled_lsn = Arc::new(OnceLock::new());
        let stalled_uploads =
            cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
                let lsns = get_batch_lsns(request);
                lsns.last().is_some_and(|last| lsns.contains(stalled_lsn.get_or_init(|| *last)))
            });
        let mut writes = vec![cluster.run_operation(Target::Any, OperationKind::Write, 0)];
        wait_for_match(&stalled_uploads).await?;
        let later_batches = cluster.observe_store(|request| !get_batch_lsns(request).is_empty());
        for database in (0..3).cycle().take(random::generate_integer(8..24)) {
            sleep(random::generate_log_uniform_duration(2..16)).await;
            writes.push(cluster.run_operation(Target::Any, OperationKind::Write, database));
        }
        sleep(Duration::from_millis(100)).await;
        let mut writes: Vec<_> = writes.into_iter().map(Box::pin).collect();
        let write_count = writes.len();
        writes.retain_mut(|write| write.now_or_never().is_none());
        let (answered_count, stored_count) =
            (write_count - writes.len(), later_batches.get_match_count());

        match random::generate_integer(0..3) {
            0 => drop(stalled_uploads),
            1 => {
                owner.machine.kill();
                owner.machine.start();
                sleep(Duration::from_secs(2)).await;
                drop(stalled_uploads);
            }
            _ => {
                let _hidden_record = cluster.hide_node_record(&owner);
                let _new_uploads = cluster.hold_requests(owner.index, Method::Put, "log/");
                seal_from_outside(cluster, owner.incarnation).await;
                drop(stalled_uploads);
                sleep(Duration::from_millis(50)).await;
            }
        }
        join_all(writes).await;
        require(stored_count > 0, || "no batch overtook the stalled one".to_owned())?;
        require(answered_count == 0, || {
            format!("{answered_count} writes were answered behind a gap")
        })
    })
    .await
}

/// H3: an owner is paused, with its clock stopped and a snapshot under way, until its successors have
/// collected its log. It wakes up with requests queued and no news of the takeover.
pub async fn run_paused_owner() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 6, 8);
    config.node.snapshot_period = Duration::from_millis(500);
    run_script(config, async |cluster| {
        let owner = cluster.find_owner(0)?;
        let (process, held_snapshot) = cluster.pause_during_snapshot(&owner).await?;
        let _cuts = (cluster.cut_from_peers(owner.index), cluster.hide_node_record(&owner));
        let successors = Target::AnyExcept(owner.index);
        let (takeover, takeover_time) =
            measure_duration(cluster.write_all_databases(successors)).await;
        let collection = cluster.wait_for_collection(owner.incarnation).await;

        let kind = random::choose_item(&[OperationKind::Read, OperationKind::Write]);
        cluster
            .add_pending_operations(cluster.run_on_all_databases(Target::Only(owner.index), kind));
        sleep(Duration::from_millis(5)).await;
        process.adjust_clock(Duration::ZERO, 100);
        process.resume();
        drop(held_snapshot);
        sleep(Duration::from_millis(300)).await;
        takeover.and(collection)?;
        require_duration("the takeover", takeover_time, MAX_TAKEOVER_TIME)
    })
    .await
}

/// H3: while no snapshot completes, writes wait, so that the log to replay stays bounded.
pub async fn run_stalled_snapshots() -> Result<(), Failure> {
    const MAX_BACKLOG_BYTES: u64 = 1 << 20;
    let mut config = ClusterConfig::new(2, 1, 4);
    config.node.max_backlog_bytes = MAX_BACKLOG_BYTES;
    config.workload.payload_bytes = 20_000..30_000;
    run_script(config, async |cluster| {
        let owner = cluster.find_owner(0)?;
        let _held_snapshots = cluster.hold_real_uploads(owner.index, "layers/");
        for _ in 0..60 {
            let writes =
                cluster.run_on_all_databases(Target::Only(owner.index), OperationKind::Write);
            cluster.add_pending_operations(writes);
            sleep(Duration::from_millis(50)).await;
        }
        let objects =
            ["log/", "segments/", "blobs/"].map(|prefix| cluster.store.list_objects(prefix));
        let log_bytes: u64 = objects.iter().flatten().map(|object| object.size).sum();
        let throttle_count = get_statistics().get_count("flotilla_write_throttles_total");
        owner.machine.kill();
        let (takeover, takeover_time) =
            measure_duration(cluster.write_all_databases(Target::Any)).await;
        takeover?;
        require(throttle_count > 0 && log_bytes <= MAX_BACKLOG_BYTES, || {
            format!("the log has {log_bytes} bytes after {throttle_count} waits of writers")
        })?;
        require_duration("the takeover", takeover_time, MAX_TAKEOVER_TIME)
    })
    .await
}

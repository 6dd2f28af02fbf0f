//! Planned moves, which leave a shard's records in the giver's log.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::{OperationKind, get_database_name};
use flotilla_node::Operation;
use flotilla_shard::inspect::BucketReader;
use futures::future::{join, join_all, try_join, try_join_all};
use parking_lot::Mutex;
use serde_json::Value;

use super::damaged_objects::execute_sql;
use super::script::{
    measure_duration, require_duration, require_success, run_script, wait_for_condition,
    wait_for_match,
};
use super::transactions::execute_request;
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig, TOOL_MACHINE};
use crate::environment::{Effect, Method, Phase};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};
use crate::machine::Machine;
use crate::statistics::get_statistics;

/// Moves all shards of `machine`, whose incarnation stays live.
async fn drain_machine(machine: &Machine) {
    machine.send_request(async |node| node.drain().await).await.unwrap_or_default();
}

fn count_shards(cluster: &Cluster, machine: usize) -> usize {
    let incarnation = cluster.machines[machine].get_incarnation();
    let shards = (0..cluster.config.shard_count).map(flotilla_format::ShardId);
    let manifests = shards.filter_map(|shard| cluster.read_manifest(shard));
    manifests.filter(|manifest| incarnation.is_some() && manifest.owner == incarnation).count()
}

/// A node that has stored no segment and no snapshot for seconds gives away 200 shards under load, and
/// uploads only its log. The receivers then die, so that their successor reads the live giver's slots.
pub async fn run_giver_without_checkpoints() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 600, 24);
    config.workload.mix.retain(|(kind, _)| *kind != OperationKind::FailingBatch);
    run_script(config, async |cluster| {
        let _held_uploads =
            ["segments/", "layers/"].map(|prefix| cluster.hold_real_uploads(0, prefix));
        require_success(
            "an operation",
            cluster.run_burst(Target::Any, 200, Duration::from_secs(4)).await,
        )?;
        let _held_manifests = cluster.hold_requests(0, Method::Put, "shards/");
        let load = cluster.run_burst(Target::Any, 100, Duration::from_secs(1));
        let ((), duration) = measure_duration(drain_machine(&cluster.machines[0])).await;
        require_duration("the drain", duration, Duration::from_secs(1))?;
        require_success("an operation during the drain", load.await)?;
        require(count_shards(cluster, 0) == 0, || "the giver still owns a shard".to_owned())?;
        cluster.machines[1..].iter().for_each(|machine| machine.kill());
        cluster.machines[1..].iter().for_each(Machine::start);
        cluster.write_all_databases(Target::Only(0)).await
    })
    .await
}

/// Shards pass through three owners while no snapshot is stored, each of which stays, leaves or dies.
/// Once snapshots resume, the first giver's segments must be deleted.
pub async fn run_chained_moves() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(4, 8, 8);
    config.node.segment_period =
        random::generate_duration(Duration::from_millis(50)..Duration::from_secs(1));
    config.node.snapshot_period = Duration::from_secs(2);
    run_script(config, async |cluster| {
        let first_giver =
            cluster.machines[0].get_incarnation().ok_or("node 0 is not running".to_owned())?;
        let held_snapshots = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            request.is_request_for(Method::Put, "layers/")
        });
        for machine in &cluster.machines[..3] {
            pass_on_shards(cluster, machine).await?;
        }
        cluster.machines[3].kill();
        cluster.machines[3].start();
        wait_for_condition("the restart of node 3", || cluster.machines[3].is_ready()).await?;
        cluster.write_all_databases(Target::Only(3)).await?;
        drop(held_snapshots);
        let has_segments =
            || cluster.read_node_record(first_giver).is_none_or(|r| !r.segments.is_empty());
        wait_for_condition("the deletion of the first giver's segments", || !has_segments()).await
    })
    .await
}

async fn pass_on_shards(cluster: &Rc<Cluster>, machine: &Rc<Machine>) -> Result<(), Failure> {
    cluster.write_all_databases(Target::Any).await?;
    let index = machine.index;
    // The last records before each grant become durable after the receiver could have claimed.
    let _slow_log = random::generate_bool(0.5).then(|| {
        cluster.intercept_store(
            Phase::Request,
            Effect::Delay(random::generate_duration(
                Duration::from_millis(60)..Duration::from_secs(1),
            )),
            move |request| request.machine == index && request.is_request_for(Method::Put, "log/"),
        )
    });
    cluster.add_pending_operations(cluster.run_burst(Target::Any, 60, Duration::from_secs(2)));
    sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(1))).await;
    match random::generate_integer(0..4) {
        0 => machine.shut_down().await,
        1 => {
            let timeout = random::generate_duration(Duration::ZERO..Duration::from_secs(2));
            crate::executor::run_with_timeout(timeout, drain_machine(machine)).await;
            machine.kill();
        }
        _ => drain_machine(machine).await,
    }
    sleep(Duration::from_secs(3)).await;
    Ok(())
}

/// Nodes drain and rejoin while slow snapshots end at random times. A takeover must be possible at any
/// time, so a tool keeps replaying every shard from the bucket, and no preparation may lack a record.
pub async fn run_audited_moves() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(4, 8, 12);
    config.node.segment_period =
        random::generate_duration(Duration::from_millis(20)..Duration::from_millis(400));
    config.node.snapshot_period =
        random::generate_duration(Duration::from_millis(300)..Duration::from_secs(4));
    run_script(config, async |cluster| {
        let is_finished = &Cell::new(false);
        let audit_bucket = async {
            while !is_finished.get() {
                replay_all_shards(cluster).await?;
            }
            Ok::<_, Failure>(())
        };
        let move_shards = async {
            for _ in 0..5 {
                drain_and_restart_machine(cluster).await?;
            }
            is_finished.set(true);
            Ok(())
        };
        try_join(audit_bucket, move_shards).await?;
        let error_count = get_statistics().get_count("flotilla_shard_preparation_errors_total");
        require(error_count == 0, || format!("{error_count} preparations failed, expected 0"))
    })
    .await
}

/// Reads no page, since a snapshot may delete its pack meanwhile.
async fn replay_all_shards(cluster: &Cluster) -> Result<(), Failure> {
    let replay = cluster.run_store_tool(async |store| {
        let reader = BucketReader::open(store).await?;
        let shards = (0..reader.shard_count).map(flotilla_format::ShardId);
        try_join_all(shards.map(|shard| reader.read_shard(shard))).await.map(drop)
    });
    replay.await.map_err(|error| format!("cannot replay a shard: {error}").into())
}

/// Uses a random machine, and delays the uploads of packs and the manifests of others meanwhile.
async fn drain_and_restart_machine(cluster: &Rc<Cluster>) -> Result<(), Failure> {
    let machine_count = cluster.machines.len();
    let delayed_requests = [
        (Method::Put, "layers/", 6000),
        (Method::Put, "layers/", 1500),
        (Method::Put, "shards/", 1500),
        (Method::Get, "segments/", 1000),
    ];
    let _delays = delayed_requests.map(|(method, prefix, max_delay_ms)| {
        let index = random::generate_integer(0..machine_count);
        let delay = random::generate_duration(Duration::ZERO..Duration::from_millis(max_delay_ms));
        cluster.intercept_store(Phase::Request, Effect::Delay(delay), move |request| {
            request.machine == index && request.is_request_for(method, prefix)
        })
    });
    cluster.add_pending_operations(cluster.run_burst(Target::Any, 150, Duration::from_secs(5)));
    sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(2))).await;
    let machine = &cluster.machines[random::generate_integer(0..machine_count)];
    drain_machine(machine).await;
    sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(4))).await;
    machine.kill();
    machine.start();
    wait_for_condition("the restart of a node", || machine.is_ready()).await
}

/// Three nodes drain into the fourth, whose fetches do not complete for a while. It must limit the
/// number of preparations and the fetches of each, and no write may fail.
pub async fn run_concurrent_drains() -> Result<(), Failure> {
    const MAX_CONCURRENT_MOVES: usize = 4;
    const MAX_FETCHES_PER_SHARD: usize = 4;
    let (shard_count, database_count) = random::choose_item(&[(24, 96), (12, 192)]);
    let mut config = ClusterConfig::new(4, shard_count, database_count);
    config.node.snapshot_period = Duration::from_secs(2);
    config.workload.mix.retain(|(kind, _)| *kind != OperationKind::FailingBatch);
    run_script(config, async |cluster| {
        cluster.write_all_databases(Target::Any).await?;
        sleep(Duration::from_secs(3)).await;
        cluster.write_all_databases(Target::Any).await?;
        // By shard. A hedge repeats the key and the offset.
        let fetches = Arc::new(Mutex::new(BTreeMap::<_, BTreeSet<_>>::new()));
        let recorded_fetches = fetches.clone();
        let held_fetches = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            let is_fetch = request.machine == 0 && request.is_request_for(Method::Get, "layers/");
            // No pack has epoch 0. The failure rule probes it while fetches are late.
            let is_pack = is_fetch && !request.key.starts_with("layers/0/0/");
            if let Some((prefix, pack)) = request.key.rsplit_once('/').filter(|_| is_pack) {
                let fetch = (pack.to_owned(), request.offset);
                recorded_fetches.lock().entry(prefix.to_owned()).or_default().insert(fetch);
            }
            is_fetch
        });
        let drains = join_all(cluster.machines[1..].iter().map(|machine| machine.shut_down()));
        let write_during_drains = async {
            sleep(Duration::from_secs(1)).await;
            let move_count = fetches.lock().len();
            let fetch_count = fetches.lock().values().map(BTreeSet::len).max().unwrap_or(0);
            let load = cluster.run_burst(Target::Only(0), 200, Duration::from_secs(2));
            sleep(Duration::from_secs(1)).await;
            drop(held_fetches);
            require_success("an operation during the drains", load.await)?;
            require((1..=MAX_CONCURRENT_MOVES).contains(&move_count), || {
                format!("{move_count} shards moved at once, expected 1 to {MAX_CONCURRENT_MOVES}")
            })?;
            require((1..=MAX_FETCHES_PER_SHARD).contains(&fetch_count), || {
                format!("a shard had {fetch_count} fetches, expected 1 to {MAX_FETCHES_PER_SHARD}")
            })
        };
        join(drains, write_during_drains).await.1?;
        cluster.write_all_databases(Target::Only(0)).await
    })
    .await
}

/// The claims of a joining node stall until their giver has released the shards, claimed them again and
/// committed. The grants are then obsolete.
pub async fn run_delayed_claim() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 4, 8), async |cluster| {
        cluster.machines[1].shut_down().await;
        let giver = cluster.machines[0].get_incarnation();
        cluster.write_all_databases(Target::Any).await?;
        let held_claims = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            request.machine == 1
                && request.is_request_for(Method::Put, "shards/")
                && !request.key.contains("probe")
        });
        cluster.machines[1].start();
        wait_for_match(&held_claims).await?;
        let load = cluster.run_burst(Target::Only(0), 200, Duration::from_secs(8));
        sleep(random::generate_duration(Duration::from_secs(2)..Duration::from_secs(6))).await;
        drop(held_claims);
        load.await;
        require(cluster.machines[0].get_incarnation() == giver, || {
            "the giver was fenced".to_owned()
        })
    })
    .await
}

/// No listing of a log completes, and no deletion. Segments, commits and a takeover must continue.
pub async fn run_stalled_listings() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 4, 4);
    config.node.segment_period = Duration::from_millis(50);
    run_script(config, async |cluster| {
        let _held_requests = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            request.method == Method::Delete
                || request.method == Method::List && !request.key.starts_with("heartbeats/")
        });
        let owner = cluster.find_owner(0)?;
        let get_segmented_lsn =
            || cluster.read_node_record(owner.incarnation).map(|r| r.segmented_lsn);
        // Several sweeps are due in this time.
        for _ in 0..20 {
            let previous_lsn = get_segmented_lsn();
            cluster.write_all_databases(Target::Any).await?;
            sleep(Duration::from_millis(500)).await;
            require(get_segmented_lsn() > previous_lsn, || "no segment was published".to_owned())?;
        }
        cluster.write_all_databases(Target::Any).await?;
        owner.machine.kill();
        let writes = cluster.write_all_databases(Target::AnyExcept(owner.index));
        let (result, duration) = measure_duration(writes).await;
        result.and(require_duration("the takeover", duration, Duration::from_secs(2)))
    })
    .await
}

/// Interactive transactions overlap on every shard while a node joins and while the other one drains.
pub async fn run_moves_between_transactions() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 4, 40), async |cluster| {
        cluster.machines[1].shut_down().await;
        let is_finished = &Cell::new(false);
        let run_transactions = async |database| {
            while !is_finished.get() {
                let kind = random::choose_item(&[
                    OperationKind::Interactive,
                    OperationKind::InteractiveRead,
                ]);
                let outcome = cluster.run_operation(Target::Only(0), kind, database).await;
                require_success("a transaction", [outcome])?;
            }
            Ok::<_, Failure>(())
        };
        let move_shards = async {
            cluster.machines[1].start();
            wait_for_condition("a move for balance", || count_shards(cluster, 1) > 0).await?;
            drain_machine(&cluster.machines[0]).await;
            is_finished.set(true);
            Ok(())
        };
        try_join(try_join_all((0..40).map(run_transactions)), move_shards).await.map(drop)
    })
    .await
}

/// Up to a quarter of the shards cannot move, so a joining node must get its share from the others.
pub async fn run_join_beside_open_transactions() -> Result<(), Failure> {
    const DATABASE_COUNT: usize = 4;
    run_script(ClusterConfig::new(2, 16, DATABASE_COUNT), async |cluster| {
        cluster.machines[1].shut_down().await;
        let mut batons = Vec::new();
        for database in (0..DATABASE_COUNT).map(get_database_name) {
            let baton =
                execute_request(cluster, &database, &Value::Null, "BEGIN IMMEDIATE").await?;
            batons.push((database, baton));
        }
        cluster.machines[1].start();
        wait_for_condition("even shard counts", || count_shards(cluster, 1) == 8).await?;
        for (database, baton) in &batons {
            execute_request(cluster, database, baton, "COMMIT").await?;
        }
        Ok(())
    })
    .await
}

/// A tool with a latency of 250 ms reads the bucket, while a busy node changes its record more often.
pub async fn run_read_beside_busy_node() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 2);
    config.node.segment_period = Duration::from_millis(200);
    run_script(config, async |cluster| {
        let delay = Effect::Delay(Duration::from_millis(250));
        let _slow_tool = cluster
            .intercept_store(Phase::Request, delay, |request| request.machine == TOOL_MACHINE);
        cluster.add_pending_operations(cluster.run_burst(
            Target::Any,
            600,
            Duration::from_secs(12),
        ));
        sleep(Duration::from_secs(1)).await;
        let (files, duration) = measure_duration(cluster.read_files_from_bucket()).await;
        require(files?.len() == 2, || "a database is missing from the bucket".to_owned())?;
        require_duration("the read", duration, Duration::from_secs(5))
    })
    .await
}

/// A tool reads a stored commit whose upload has no response for 2 s. A later read must not be older than its copy.
pub async fn run_read_after_bucket_export() -> Result<(), Failure> {
    const VALUE: &str = "value of a pending commit";
    run_script(ClusterConfig::new(1, 1, 1), async |cluster| {
        let name = "exported".parse().expect("the name is valid");
        let creation =
            create_request("exported", Operation::Create { max_size_bytes: None }, Bytes::new());
        let reply = cluster.send_request(Target::Any, 0, creation).await;
        require(reply.is_ok(), || format!("{reply:?}"))?;
        execute_sql(cluster, &name, "CREATE TABLE t (body)").await?;
        let delay = Effect::Delay(Duration::from_secs(2));
        let _fault = cluster.intercept_store(Phase::Response, delay, |request| {
            request.is_request_for(Method::Put, "log/")
        });
        let compare_reads = async {
            sleep(Duration::from_millis(100)).await;
            let files = cluster.read_files_from_bucket().await?;
            let is_exported = files
                .values()
                .any(|file| file.windows(VALUE.len()).any(|bytes| bytes == VALUE.as_bytes()));
            let rows = execute_sql(cluster, &name, "SELECT * FROM t").await?;
            require(!is_exported || rows.len() == 1, || "a read lacks an exported row".to_owned())
        };
        let insert = format!("INSERT INTO t VALUES ('{VALUE}')");
        let (write_result, result) =
            join(execute_sql(cluster, &name, &insert), compare_reads).await;
        write_result?;
        result
    })
    .await
}

//! Planned moves, which leave a shard's records in the giver's log.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::{OperationKind, get_database_name};
use futures::future::{try_join, try_join_all};
use serde_json::Value;

use super::script::{
    measure_duration, require_duration, require_success, run_script, wait_for_condition,
    wait_for_match,
};
use super::transactions::execute_request;
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig, TOOL_MACHINE};
use crate::environment::{Effect, Method, Phase};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};
use crate::machine::Machine;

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
            ["segments/", "layers/"].map(|prefix| cluster.hold_requests(0, Method::Put, prefix));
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

/// The claims of a joining node stall until their giver has released the shards, claimed them again and
/// committed. The grants are then obsolete.
pub async fn run_delayed_claim() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 4, 8), async |cluster| {
        cluster.machines[1].shut_down().await;
        let giver = cluster.machines[0].get_incarnation();
        cluster.write_all_databases(Target::Any).await?;
        let held_claims = cluster.hold_requests(1, Method::Put, "shards/");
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

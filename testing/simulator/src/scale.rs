//! Measures the control plane of a large cluster: joining, idle traffic, routing and takeover.

use std::collections::BTreeSet;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::OperationKind;
use flotilla_format::{IncarnationId, ShardId};
use futures::FutureExt;
use futures::future::{join, join_all};

use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::executor::{self, random, run_to_completion, sleep};
use crate::failure::{Failure, require};
use crate::machine::Machine;
use crate::scenarios::require_success;
use crate::statistics::{collect_statistics, get_statistics};

/// The nodes after the first start at random times within this duration.
const START_SPREAD: Duration = Duration::from_secs(2);
const IDLE_DURATION: Duration = Duration::from_secs(10);
const PHASE_TIMEOUT: Duration = Duration::from_secs(600);
/// The fullest node may have this many times the mean number of shards in a balanced cluster.
const BALANCE_TOLERANCE: f64 = 1.25;

/// The cost of one phase. Counts are means over the nodes.
#[derive(Clone, Debug)]
pub struct PhaseReport {
    pub name: &'static str,
    pub duration: Duration,
    pub store_request_count: f64,
    pub peer_request_count: f64,
    pub peer_bytes: f64,
}

impl PhaseReport {
    pub const HEADER: &str = "phase                 seconds  per node: store requests  (per s)  peer requests  (per s)  peer KB/s";
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.duration.as_secs_f64();
        write!(
            formatter,
            "{:<20}{seconds:>9.2}{:>26.1}{:>9.1}{:>15.1}{:>9.1}{:>11.1}",
            self.name,
            self.store_request_count,
            self.store_request_count / seconds,
            self.peer_request_count,
            self.peer_request_count / seconds,
            self.peer_bytes / seconds / 1000.0,
        )
    }
}

/// Runs a cluster with default settings through all phases, and calls `report` after each.
pub fn measure_scale(
    seed: u64,
    node_count: usize,
    shard_count: u32,
    report: impl FnMut(PhaseReport) + 'static,
) -> Result<(), Failure> {
    let run = async move {
        let mut config =
            ClusterConfig::new(node_count, shard_count, node_count.max(100)).without_history();
        config.workload = config.workload.with_single_request_operations();
        ScaleRun { cluster: Cluster::new(config), report: Box::new(report) }.run_phases().await
    };
    let (execution, _) = collect_statistics(|| run_to_completion(seed, run));
    execution.output?
}

struct ScaleRun {
    cluster: Rc<Cluster>,
    report: Box<dyn FnMut(PhaseReport)>,
}

impl ScaleRun {
    async fn run_phases(mut self) -> Result<(), Failure> {
        let cluster = self.cluster.clone();
        let machines = &cluster.machines;
        cluster.start_machines(1).await?;
        self.measure_phase("join and balance", start_and_balance(&cluster)).await?;
        cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
        self.measure_phase("idle", sleep(IDLE_DURATION).map(Ok)).await?;
        self.measure_phase("write everywhere", cluster.write_all_databases(Target::Any)).await?;

        self.measure_phase("kill one", fail_machines(&cluster, &machines[1..2], Machine::kill))
            .await?;
        self.measure_phase("pause one", fail_machines(&cluster, &machines[2..3], pause_machine))
            .await?;
        machines[2].kill();
        let third = &machines[3..3 + machines.len() / 3];
        self.measure_phase("kill a third", fail_machines(&cluster, third, Machine::kill)).await?;
        self.measure_phase("rejoin and balance", start_and_balance(&cluster)).await?;
        let incarnation_count = get_statistics().get_count("node.incarnation") as usize;
        let start_count = machines.len() + 2 + third.len();
        require(incarnation_count == start_count, || {
            format!(
                "{start_count} starts led to {incarnation_count} incarnations: a healthy node was fenced"
            )
        })?;

        let restart = async {
            let failure = fail_machines(&cluster, machines, Machine::kill);
            join(failure, start_machines_at_random_times(&cluster)).await.0
        };
        self.measure_phase("restart all", restart).await?;
        cluster.workload.read_back(&cluster.create_client(Target::Any)).await;
        cluster.check_history()
    }

    async fn measure_phase(
        &mut self,
        name: &'static str,
        phase: impl Future<Output = Result<(), Failure>>,
    ) -> Result<(), Failure> {
        let (start_time, start_statistics) = (executor::get_time(), get_statistics());
        let result = executor::run_with_timeout(PHASE_TIMEOUT, phase).await;
        result.ok_or_else(|| format!("phase {name:?} did not end within {PHASE_TIMEOUT:?}"))??;
        let end_statistics = get_statistics();
        let get_mean = |prefix| {
            let count = end_statistics.sum_counts(prefix) - start_statistics.sum_counts(prefix);
            count as f64 / self.cluster.machines.len() as f64
        };
        (self.report)(PhaseReport {
            name,
            duration: executor::get_time() - start_time,
            store_request_count: get_mean("store."),
            peer_request_count: get_mean("peer.request."),
            peer_bytes: get_mean("peer.bytes"),
        });
        Ok(())
    }
}

async fn start_machines_at_random_times(cluster: &Cluster) {
    let starts = cluster.machines.iter().cloned().map(|machine| {
        executor::start_task(async move {
            sleep(random::generate_duration(Duration::ZERO..START_SPREAD)).await;
            machine.start();
        })
    });
    join_all(starts).await;
}

/// Starts all machines, and waits until each is ready and none has far more than its share.
async fn start_and_balance(cluster: &Cluster) -> Result<(), Failure> {
    start_machines_at_random_times(cluster).await;
    let mean = f64::from(cluster.config.shard_count) / cluster.machines.len() as f64;
    let get_shard_count = |machine: &Rc<Machine>| {
        let status = machine.get_node().filter(|node| node.is_preferred())?.get_status();
        let own = status.members.iter().find(|member| member.incarnation == status.incarnation)?;
        (status.members.len() == cluster.machines.len()).then_some(own.shard_count)
    };
    loop {
        let mut counts = cluster.machines.iter().map(get_shard_count);
        match counts.find(|count| count.is_none_or(|n| f64::from(n) > mean * BALANCE_TOLERANCE)) {
            Some(shard_count) => tracing::info!(?shard_count, "waiting for a node"),
            None => return Ok(()),
        }
        sleep(Duration::from_millis(500)).await;
    }
}

fn pause_machine(machine: &Machine) {
    machine.get_process().inspect(|process| process.id.pause_after(0));
}

/// Applies `fail` to `machines`, and waits until all their shards have new owners and every database
/// in those shards has taken a write.
async fn fail_machines(
    cluster: &Rc<Cluster>,
    machines: &[Rc<Machine>],
    fail: fn(&Machine),
) -> Result<(), Failure> {
    let failed: BTreeSet<IncarnationId> =
        machines.iter().filter_map(|m| m.get_incarnation()).collect();
    let is_unclaimed = |shard: &ShardId| {
        let owner = cluster.read_manifest(*shard).and_then(|manifest| manifest.owner);
        owner.is_none_or(|owner| failed.contains(&owner))
    };
    let mut shards: Vec<_> =
        (0..cluster.config.shard_count).map(ShardId).filter(is_unclaimed).collect();
    let databases: Vec<_> = (0..cluster.config.workload.database_count)
        .filter(|&database| shards.binary_search(&cluster.get_shard(database)).is_ok())
        .collect();
    machines.iter().for_each(|machine| fail(machine));
    while let Some(shard) = shards.last() {
        if is_unclaimed(shard) {
            sleep(Duration::from_millis(5)).await;
        } else {
            shards.pop();
        }
    }
    let target = Target::Ready { except: machines[0].index };
    let is_ready = |machine: &Rc<Machine>| machine.index != machines[0].index && machine.is_ready();
    executor::wait_until(PHASE_TIMEOUT, || cluster.machines.iter().any(is_ready)).await;
    let writes = databases
        .into_iter()
        .map(|database| cluster.run_operation(target, OperationKind::Write, database));
    require_success("a write after the takeover", join_all(writes).await)
}

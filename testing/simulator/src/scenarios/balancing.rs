//! The placement of shards under uneven load.

use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::OperationKind::{self, Read, Write};
use futures::future::join_all;

use super::script::{
    measure_duration, require_duration, require_success, run_script, wait_for_condition,
};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Phase};
use crate::executor::sleep;
use crate::failure::{Failure, require};
use crate::statistics::get_statistics;

const MACHINE_COUNT: usize = 4;
const JOINING_NODE: usize = 0;
const SLOW_NODE: usize = 1;

/// One busy database for each node starts on one node. They must spread, and then stay.
pub async fn run_busy_databases() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(MACHINE_COUNT, 64, 48);
    config.node.min_rebalance_load = 10;
    run_script(config, async |cluster| {
        let mut databases = cluster.list_one_database_per_shard();
        let counts = cluster.count_by_owner(&databases)?;
        let fullest = (0..MACHINE_COUNT).max_by_key(|&index| counts[index]);
        databases.retain(|&database| cluster.find_owner(database).ok().map(|o| o.index) == fullest);
        databases.truncate(MACHINE_COUNT);

        let interval = Duration::from_millis(50);
        cluster.run_periodically(Read, &databases, interval, Duration::from_secs(60)).await?;
        let counts = cluster.count_by_owner(&databases)?;
        require(counts == [1; MACHINE_COUNT], || format!("busy databases by node: {counts:?}"))?;

        cluster.require_stable_placement(Read, &databases, interval).await
    })
    .await
}

/// One database is too busy to move, and all other shards are alike. No exchange of them helps.
pub async fn run_dominant_database() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(MACHINE_COUNT, 16, 128);
    config.node.min_rebalance_load = 10;
    run_script(config, async |cluster| {
        let mut databases = cluster.list_one_database_per_shard();
        databases.extend([databases[0]; 8]);
        cluster.require_stable_placement(Read, &databases, Duration::from_millis(200)).await
    })
    .await
}

/// A slow store moves no shard. A node that alone is slow gives shards away, and later gets them back.
pub async fn run_slow_link() -> Result<(), Failure> {
    run_script(ClusterConfig::new(MACHINE_COUNT, 32, 256), async |cluster| {
        let databases = cluster.list_one_database_per_shard();
        let interval = Duration::from_millis(40);
        let delay = Effect::Delay(Duration::from_millis(30));
        let slow_store = cluster.intercept_store(Phase::Request, delay, |_| true);
        cluster.require_stable_placement(Write, &databases, interval).await?;
        drop(slow_store);

        let slow_link =
            cluster.intercept_store(Phase::Request, delay, |request| request.machine == SLOW_NODE);
        cluster.run_periodically(Write, &databases, interval, Duration::from_secs(25)).await?;
        let counts = cluster.count_by_owner(&databases)?;
        require(counts[SLOW_NODE] <= 5, || format!("shards with a slow link: {counts:?}"))?;
        drop(slow_link);

        sleep(Duration::from_secs(240)).await;
        let counts = cluster.count_by_owner(&databases)?;
        require(counts[SLOW_NODE] >= 7, || format!("shards after the recovery: {counts:?}"))
    })
    .await
}

/// A node that has always been slower than its peers has no queue, and must keep its shards.
pub async fn run_distant_node() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(MACHINE_COUNT, 32, 256);
    config.workload = config.workload.with_single_request_operations();
    let cluster = Cluster::new(config);
    let delay = Effect::Delay(Duration::from_millis(20));
    let _distance =
        cluster.intercept_store(Phase::Request, delay, |request| request.machine == SLOW_NODE);
    cluster.start_machines(MACHINE_COUNT).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    sleep(Duration::from_secs(10)).await;
    let databases = cluster.list_one_database_per_shard();
    cluster.require_stable_placement(Write, &databases, Duration::from_millis(40)).await?;
    cluster.verify().await
}

/// The load is too low for load moves, so the moves that even out shard counts must spread it.
pub async fn run_joining_node() -> Result<(), Failure> {
    run_script(ClusterConfig::new(MACHINE_COUNT, 256, 96), async |cluster| {
        let databases = cluster.list_one_database_per_shard();
        let (interval, duration) = (Duration::from_millis(200), Duration::from_secs(10));
        cluster.machines[JOINING_NODE].kill();
        cluster.run_periodically(Read, &databases, interval, duration).await?;
        cluster.machines[JOINING_NODE].start();
        cluster.run_periodically(Read, &databases, interval, duration).await?;
        let counts = cluster.count_by_owner(&databases)?;
        let share = (counts[JOINING_NODE] * MACHINE_COUNT) as f64 / databases.len() as f64;
        require((0.6..1.4).contains(&share), || format!("active databases by node: {counts:?}"))
    })
    .await
}

/// The receiver's limit of 4 moves must not apply to empty shards, so all 32 move in one round.
pub async fn run_empty_shards() -> Result<(), Failure> {
    let cluster = Cluster::new(ClusterConfig::new(2, 64, 4));
    cluster.store.profile.lock().stall_probability = 0.0;
    cluster.start_machines(1).await?;
    cluster.start_machines(2).await?;
    let balancing = wait_for_condition("the move of 32 shards", || get_move_count() == 32);
    let (result, duration) = measure_duration(balancing).await;
    result.and(require_duration("the balancing", duration, Duration::from_millis(1500)))?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    cluster.verify().await
}

fn get_move_count() -> u64 {
    get_statistics().get_count("flotilla_shard_moves_total")
}

impl Cluster {
    fn list_one_database_per_shard(&self) -> Vec<usize> {
        let mut databases: Vec<_> = (0..self.config.workload.database_count).collect();
        databases.sort_by_key(|&database| self.get_shard(database));
        databases.dedup_by_key(|database| self.get_shard(*database));
        databases
    }

    fn count_by_owner(&self, databases: &[usize]) -> Result<[usize; MACHINE_COUNT], Failure> {
        let mut counts = [0; MACHINE_COUNT];
        for &database in databases {
            counts[self.find_owner(database)?.index] += 1;
        }
        Ok(counts)
    }

    async fn require_stable_placement(
        self: &Rc<Self>,
        kind: OperationKind,
        databases: &[usize],
        interval: Duration,
    ) -> Result<(), Failure> {
        let initial_count = get_move_count();
        self.run_periodically(kind, databases, interval, Duration::from_secs(60)).await?;
        let move_count = get_move_count() - initial_count;
        require(move_count == 0, || format!("{move_count} shards moved under a constant load"))
    }

    async fn run_periodically(
        self: &Rc<Self>,
        kind: OperationKind,
        databases: &[usize],
        interval: Duration,
        duration: Duration,
    ) -> Result<(), Failure> {
        let target = Target::AnyExcept(JOINING_NODE);
        let start_operation = |&database| self.run_operation(target, kind, database);
        let mut operations = Vec::new();
        for _ in 0..duration.div_duration_f64(interval) as usize {
            operations.extend(databases.iter().map(start_operation));
            sleep(interval).await;
        }
        require_success("an operation", join_all(operations).await)
    }
}

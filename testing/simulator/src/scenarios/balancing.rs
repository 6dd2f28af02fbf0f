//! The placement of shards under uneven load.

use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::OperationKind::{self, Read};
use futures::future::{join_all, try_join};

use super::script::{
    measure_duration, require_duration, require_success, run_script, wait_for_condition,
};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::executor::sleep;
use crate::failure::{Failure, require};
use crate::statistics::get_statistics;

const MACHINE_COUNT: usize = 4;
const JOINING_NODE: usize = 0;

/// One busy database for each node starts on one node. They must spread, and then stay.
pub async fn run_busy_databases() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(MACHINE_COUNT, 64, 48);
    config.node.base_load = 10;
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

/// One database is too busy to move, and all other shards are alike. Those that share its node may
/// leave it once. No other shard may move.
pub async fn run_dominant_database() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(MACHINE_COUNT, 16, 128);
    config.node.base_load = 10;
    run_script(config, async |cluster| {
        let mut databases = cluster.list_one_database_per_shard();
        let list_owners = |databases: &[usize]| -> Result<Vec<_>, Failure> {
            databases.iter().map(|&database| Ok(cluster.find_owner(database)?.index)).collect()
        };
        let initial_owners = list_owners(&databases)?;
        databases.extend([databases[0]; 8]);
        let initial_count = get_move_count();
        let interval = Duration::from_millis(200);
        cluster.run_periodically(Read, &databases, interval, Duration::from_secs(20)).await?;
        let (owners, move_count) = (list_owners(&databases)?, get_move_count() - initial_count);
        let is_relief = |&index: &usize| {
            initial_owners[index] == initial_owners[0] && owners[index] != owners[0]
        };
        let relief_count = (1..initial_owners.len()).filter(is_relief).count() as u64;
        require(owners[0] == initial_owners[0] && move_count == relief_count, || {
            format!("{move_count} moves have changed the owners {initial_owners:?} to {owners:?}")
        })?;
        cluster.require_stable_placement(Read, &databases, interval).await
    })
    .await
}

/// All shards have equal request rates, but those of one node have large commits. These must spread.
pub async fn run_uneven_commit_sizes() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(MACHINE_COUNT, 16, 128);
    config.node.base_load = 10;
    run_script(config, async |cluster| {
        let (large, small): (Vec<_>, Vec<_>) = (cluster.list_one_database_per_shard().into_iter())
            .partition(|&database| {
                cluster.find_owner(database).is_ok_and(|owner| owner.index == 1)
            });
        let (interval, duration) = (Duration::from_millis(500), Duration::from_secs(20));
        try_join(
            cluster.run_periodically(OperationKind::LargeWrite, &large, interval, duration),
            cluster.run_periodically(OperationKind::Write, &small, interval, duration),
        )
        .await?;
        let counts = cluster.count_by_owner(&large)?;
        require(counts[1] <= large.len() / 2, || format!("large writers by node: {counts:?}"))
    })
    .await
}

/// An even load begins, 0.75 s earlier on one node than on the others. No shard may move.
pub async fn run_load_step(shard_count: u32, interval_ms: u64) -> Result<(), Failure> {
    let mut config = ClusterConfig::new(MACHINE_COUNT, shard_count, 256);
    config.node.base_load = 10;
    run_script(config, async |cluster| {
        let databases = cluster.list_one_database_per_shard();
        let interval = Duration::from_millis(interval_ms);
        // The load of the set-up decays, and the counts are then even.
        sleep(Duration::from_secs(60)).await;
        let initial_count = get_move_count();
        let mut early = databases.clone();
        early.retain(|&database| cluster.find_owner(database).is_ok_and(|owner| owner.index == 1));
        cluster.run_periodically(Read, &early, interval, Duration::from_millis(750)).await?;
        cluster.run_periodically(Read, &databases, interval, Duration::from_secs(8)).await?;
        let move_count = get_move_count() - initial_count;
        require(move_count == 0, || format!("{move_count} shards moved under an even load"))
    })
    .await
}

/// The load is low, so shard counts decide. The node must still get its share of the active shards.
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

/// The limit on the load that a node takes in one round must not apply to idle shards.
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

//! Nodes whose processors cannot carry their share of the load, beside peers that have room.

use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::{OperationKind, Outcome};
use futures::future::join_all;

use super::script::{require_success, run_script};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::ProcessorProfile;
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};

const DATABASE_COUNT: usize = 240;
const READS_PER_SECOND_AND_NODE: u32 = 250;
/// The load takes half of a node's processor.
const USUAL_PROFILE: ProcessorProfile =
    ProcessorProfile { job_time: Duration::from_millis(2), share: 1.0 };
const WEAK_NODE: usize = 0;
const PERIOD: Duration = Duration::from_secs(10);

/// Other processes take seven eighths of a node's processor, for longer than a slow node's probation.
pub async fn run_starved_processor() -> Result<(), Failure> {
    run_loaded_cluster(3, async |cluster| {
        let get_shard_count = || cluster.machines[WEAK_NODE].get_shard_count();
        cluster.set_processor(WEAK_NODE, ProcessorProfile { share: 0.125, ..USUAL_PROFILE });
        let first_reads = cluster.start_reads(PERIOD / 2).await;
        require(get_shard_count() == 0, || {
            format!("the starved node has shard_count={} after 5 s", get_shard_count())
        })?;
        cluster.add_pending_operations(first_reads);
        cluster.require_stable_service(4 * PERIOD).await?;
        cluster.set_processor(WEAK_NODE, USUAL_PROFILE);
        require_success("a read", cluster.start_reads(5 * PERIOD).await.await)?;
        require(get_shard_count() >= cluster.config.shard_count / 5, || {
            format!("the recovered node has shard_count={}", get_shard_count())
        })
    })
    .await
}

/// A node has all of its core, but that becomes three times as slow. It must keep what it can carry.
pub async fn run_overloaded_processor() -> Result<(), Failure> {
    run_loaded_cluster(3, async |cluster| {
        let job_time = 3 * USUAL_PROFILE.job_time;
        cluster.set_processor(WEAK_NODE, ProcessorProfile { job_time, ..USUAL_PROFILE });
        cluster.add_pending_operations(cluster.start_reads(PERIOD).await);
        let shard_count = cluster.machines[WEAK_NODE].get_shard_count();
        require(shard_count > 0, || "the overloaded node has given away all shards".to_owned())?;
        // Longer than the time for which a saturation excuses uneven shard counts.
        cluster.require_stable_service(13 * PERIOD).await
    })
    .await
}

/// Other processes leave a node no idle time, although its requests do not wait yet. A peer then dies.
pub async fn run_takeover_beside_busy_node() -> Result<(), Failure> {
    run_loaded_cluster(4, async |cluster| {
        let profile = ProcessorProfile { job_time: Duration::from_micros(200), share: 0.6 };
        cluster.set_processor(WEAK_NODE, profile);
        require_success("a read", cluster.start_reads(PERIOD).await.await)?;
        let list_counts = || [0, 1, 2].map(|index| cluster.machines[index].get_shard_count());
        let initial_counts = list_counts();
        cluster.machines[3].kill();
        sleep(Duration::from_secs(1)).await;
        let gains = [0, 1, 2].map(|index| list_counts()[index] - initial_counts[index]);
        require(gains[WEAK_NODE] * 3 < gains[1].min(gains[2]), || {
            format!("the survivors have claimed {gains:?} orphans")
        })
    })
    .await
}

/// A node has been starved for a moment, and its peers then cannot carry its load. It must not wait for its probation.
pub async fn run_overload_during_probation() -> Result<(), Failure> {
    run_loaded_cluster(3, async |cluster| {
        let get_shard_count = || cluster.machines[WEAK_NODE].get_shard_count();
        cluster.set_processor(WEAK_NODE, ProcessorProfile { share: 0.125, ..USUAL_PROFILE });
        cluster.add_pending_operations(cluster.start_reads(PERIOD / 2).await);
        require(get_shard_count() == 0, || "the starved node has shards".to_owned())?;
        cluster.set_processor(WEAK_NODE, USUAL_PROFILE);
        let job_time = USUAL_PROFILE.job_time.mul_f64(1.6);
        for index in [1, 2] {
            cluster.set_processor(index, ProcessorProfile { job_time, ..USUAL_PROFILE });
        }
        cluster.add_pending_operations(cluster.start_reads(2 * PERIOD).await);
        require(get_shard_count() > 0, || "the recovered node has no shard after 20 s".to_owned())
    })
    .await
}

async fn run_loaded_cluster(
    machine_count: usize,
    script: impl AsyncFnOnce(&Rc<Cluster>) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let mut config = ClusterConfig::new(machine_count, 40 * machine_count as u32, DATABASE_COUNT);
    config.node.base_load = READS_PER_SECOND_AND_NODE * 2 / 3;
    run_script(config, async |cluster| {
        (0..machine_count).for_each(|index| cluster.set_processor(index, USUAL_PROFILE));
        require_success("a read", cluster.start_reads(PERIOD).await.await)?;
        script(cluster).await
    })
    .await
}

impl Cluster {
    pub(super) fn set_processor(&self, index: usize, profile: ProcessorProfile) {
        self.machines[index].get_process().expect("the node runs").platform.set_processor(profile);
    }

    /// Starts reads for `duration`, in an open loop.
    async fn start_reads(
        self: &Rc<Self>,
        duration: Duration,
    ) -> impl Future<Output = Vec<Outcome>> + use<> {
        let interval =
            Duration::from_secs(1) / READS_PER_SECOND_AND_NODE / self.machines.len() as u32;
        let mut reads = Vec::new();
        for _ in 0..duration.div_duration_f64(interval) as usize {
            let database = random::generate_u64() as usize % DATABASE_COUNT;
            reads.push(self.run_operation(Target::Any, OperationKind::Read, database));
            sleep(interval).await;
        }
        join_all(reads)
    }

    /// No read may fail, and the weak node may claim no shard.
    async fn require_stable_service(self: &Rc<Self>, duration: Duration) -> Result<(), Failure> {
        let mut shard_count = self.machines[WEAK_NODE].get_shard_count();
        for _ in 0..duration.as_secs() {
            require_success("a read", self.start_reads(Duration::from_secs(1)).await.await)?;
            let new_count = self.machines[WEAK_NODE].get_shard_count();
            require(new_count <= shard_count, || {
                format!("the weak node has {new_count} shards again, after {shard_count}")
            })?;
            shard_count = new_count;
        }
        Ok(())
    }
}

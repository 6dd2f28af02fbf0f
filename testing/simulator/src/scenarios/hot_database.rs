//! Random faults beside a database with many commits in flight.

use std::time::Duration;

use flotilla_checker::OperationKind;
use futures::future::{join, join_all};

use super::random_faults::{draw_cluster_config, run_fault_phase, start_random_cluster};
use crate::client::Target;
use crate::executor::{random, sleep, start_task};
use crate::failure::Failure;

const BURST_COUNT: usize = 4;
const WRITES_PER_BURST: usize = 100;

pub async fn run_faults_beside_hot_database() -> Result<(), Failure> {
    let cluster = start_random_cluster(draw_cluster_config()).await?;
    let start_bursts = async {
        for _ in 0..BURST_COUNT {
            sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(1))).await;
            let start_write =
                |_| start_task(cluster.run_operation(Target::Any, OperationKind::Write, 0));
            cluster.add_pending_operations(join_all((0..WRITES_PER_BURST).map(start_write)));
        }
    };
    join(run_fault_phase(&cluster, false, &[]), start_bursts).await;
    cluster.verify().await
}

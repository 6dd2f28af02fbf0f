//! What a cluster with three log buckets does while its main bucket refuses requests.

use std::time::Duration;

use flotilla_checker::OperationKind;
use futures::future::join_all;

use super::script::{measure_duration, require_duration, run_script};
use crate::client::Target;
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Method, Phase};
use crate::executor::{run_with_timeout, sleep};
use crate::failure::{Failure, require};

const MAX_WAIT: Duration = Duration::from_secs(5);

/// One node's databases become busy while no manifest can be written. All databases must keep answering.
pub async fn run_imbalance_during_write_outage() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 48, 48).with_zones();
    config.node.base_load = 10;
    run_script(config, async |cluster| {
        let mut busy_databases = Vec::from_iter(0..cluster.config.workload.database_count);
        busy_databases.retain(|&index| cluster.find_owner(index).is_ok_and(|o| o.index == 0));
        cluster.write_all_databases(Target::Any).await?;
        let _outage = cluster.intercept_store(Phase::Request, Effect::Fail, |request| {
            request.bucket.is_none() && request.method == Method::Put
        });
        let start_read = |&index| cluster.run_operation(Target::Any, OperationKind::Read, index);
        for _ in 0..200 {
            cluster.add_pending_operations(join_all(busy_databases.iter().map(start_read)));
            sleep(Duration::from_millis(100)).await;
        }
        let reads = cluster.run_on_all_databases(Target::Any, OperationKind::Read);
        require_duration("a read", measure_duration(reads).await.1, MAX_WAIT)
    })
    .await
}

/// Small commits must continue until their records fill most of the write budget.
pub async fn run_commits_during_outage() -> Result<(), Failure> {
    const PAYLOAD_BYTES: usize = 20_000;
    const BUDGET_BYTES: usize = 96 << 20;
    let mut config = ClusterConfig::new(1, 4, 4).with_zones();
    config.node.max_backlog_bytes = BUDGET_BYTES as _;
    config.workload.payload_bytes = PAYLOAD_BYTES..PAYLOAD_BYTES + 1;
    run_script(config, async |cluster| {
        cluster.write_all_databases(Target::Any).await?;
        let _outage = cluster
            .intercept_store(Phase::Request, Effect::Fail, |request| request.bucket.is_none());
        // The budget counts each byte twice: in its record, and in its page.
        for written_bytes in (0..BUDGET_BYTES / 3).step_by(4 * PAYLOAD_BYTES) {
            let writes = run_with_timeout(MAX_WAIT, cluster.write_all_databases(Target::Any)).await;
            require(writes.is_some(), || format!("commits stopped after {written_bytes} bytes"))?;
        }
        Ok(())
    })
    .await
}

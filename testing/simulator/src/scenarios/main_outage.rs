//! What a cluster with three log buckets does while its main bucket refuses requests.

use std::time::Duration;

use flotilla_checker::OperationKind;
use flotilla_format::keys::LOG_PREFIX;
use futures::future::join_all;

use super::script::{measure_duration, require_duration, run_script};
use crate::client::Target;
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Method, Phase};
use crate::executor::{random, run_with_timeout, sleep};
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

/// An outage leaves more records outside segments than their usual limit, and their upload is then slow. Commits must
/// continue until the later records have reached that limit, and a kill must lose none.
pub async fn run_commits_after_outage() -> Result<(), Failure> {
    const ROUND_BYTES: usize = 4 * 20_000;
    const BUDGET_BYTES: usize = 48 << 20;
    let mut config = ClusterConfig::new(1, 4, 4).with_zones();
    config.node.max_backlog_bytes = BUDGET_BYTES as _;
    config.workload.payload_bytes = ROUND_BYTES / 4..ROUND_BYTES / 4 + 1;
    let (effect, allows_reads) =
        (random::choose_item(&[Effect::Fail, Effect::Hold]), random::generate_bool(0.5));
    run_script(config, async |cluster| {
        let write_until_timeout = async |max_bytes| {
            let mut written_bytes = 0;
            while written_bytes < max_bytes
                && let Some(result) =
                    run_with_timeout(MAX_WAIT, cluster.write_all_databases(Target::Any)).await
            {
                result?;
                written_bytes += ROUND_BYTES;
            }
            Ok::<_, Failure>(written_bytes)
        };
        let outage = cluster.intercept_store(Phase::Request, effect, move |request| {
            request.bucket.is_none() && !(allows_reads && request.method == Method::Get)
        });
        let held_segments = cluster.hold_real_uploads(0, "segments/");
        // A record has about half of its payload's bytes.
        let written_bytes = write_until_timeout(BUDGET_BYTES * 2 / 5).await?;
        require(written_bytes >= BUDGET_BYTES * 2 / 5, || {
            format!("commits stopped after {written_bytes} bytes of the outage")
        })?;
        drop(outage);
        let written_bytes = write_until_timeout(BUDGET_BYTES / 2).await?;
        require((BUDGET_BYTES / 4..BUDGET_BYTES * 2 / 5).contains(&written_bytes), || {
            format!("{written_bytes} bytes followed the outage, expected a third of {BUDGET_BYTES}")
        })?;
        cluster.machines[0].kill();
        held_segments.discard_messages();
        cluster.start_machines(1).await
    })
    .await
}

/// An outage leaves a minute of slots outside segments, whose listing takes many requests. Their owner then dies.
pub async fn run_takeover_after_outage() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 2, 1).with_zones(), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let outage = cluster
            .intercept_store(Phase::Request, Effect::Fail, |request| request.bucket.is_none());
        for _ in 0..15_000 {
            let write = cluster.run_operation(Target::Only(owner.index), OperationKind::Write, 0);
            cluster.add_pending_operations(write);
            sleep(Duration::from_millis(4)).await;
        }
        cluster.wait_for_pending_operations().await;
        let delay = Effect::Delay(Duration::from_secs(1));
        let _slow_listings = cluster.intercept_store(Phase::Request, delay, |request| {
            request.is_request_for(Method::List, LOG_PREFIX)
        });
        owner.machine.kill();
        drop(outage);
        let (result, duration) = measure_duration(cluster.write_all_databases(Target::Any)).await;
        result?;
        require_duration("the takeover", duration, MAX_WAIT)
    })
    .await
}

//! Takeovers that must not wait for a log bucket that is slow or has been removed.

use std::time::Duration;

use flotilla_checker::OperationKind;
use flotilla_format::StoredFormat;
use flotilla_format::keys::LOG_BUCKETS_KEY;

use super::script::{measure_duration, require_duration, require_success, run_script};
use crate::client::Target;
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Method, Phase};
use crate::executor::{random, sleep};
use crate::failure::Failure;

/// One bucket answers 700 ms late, or no read of a slot or a blob, while a node of another zone dies.
pub async fn run_takeover_beside_slow_bucket() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 12, 24).with_zones(), async |cluster| {
        let _fault = match random::generate_bool(0.5) {
            true => {
                let delay = Effect::Delay(Duration::from_millis(700));
                cluster.intercept_store(Phase::Request, delay, |r| r.bucket == Some(0))
            }
            false => cluster.intercept_store(Phase::Request, Effect::Hold, |r| {
                r.bucket == Some(0)
                    && ["log/", "blobs/"].iter().any(|prefix| r.is_request_for(Method::Get, prefix))
            }),
        };
        cluster.add_pending_operations(cluster.run_burst(
            Target::Only(0),
            600,
            Duration::from_secs(6),
        ));
        sleep(Duration::from_secs(3)).await;
        let writes = cluster.run_on_all_databases(Target::Only(0), OperationKind::LargeWrite);
        require_success("a large write", writes.await)?;
        cluster.machines[1].kill();
        let (result, duration) =
            measure_duration(cluster.write_all_databases(Target::Only(2))).await;
        result.and(require_duration("the takeover", duration, Duration::from_secs(2)))
    })
    .await
}

/// All log buckets are changed in a rolling restart, and removed while manifests still name their batches.
pub async fn run_takeover_after_removed_buckets() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 12, 12).with_zones();
    config.node.snapshot_period = Duration::from_secs(3600);
    config.workload.payload_bytes = 16..100;
    run_script(config, async |cluster| {
        cluster.set_log_bucket_numbers([3, 4, 5]);
        for machine in &cluster.machines {
            cluster.write_all_databases(Target::Any).await?;
            machine.shut_down().await;
            cluster.start_machines(3).await?;
        }
        (0..3).for_each(|number| cluster.destroy_bucket(number, true));
        cluster.machines[random::generate_integer(0..2)].kill();
        let (result, duration) =
            measure_duration(cluster.write_all_databases(Target::Only(2))).await;
        result.and(require_duration("the takeover", duration, Duration::from_secs(5)))
    })
    .await
}

/// The log buckets were added at other endpoints. The nodes restart with the present ones, and later without log buckets.
pub async fn run_change_after_new_endpoints() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 4, 4).with_zones(), async |cluster| {
        let mut registry = cluster.read_log_bucket_registry().unwrap_or_default();
        registry.current.iter_mut().for_each(|entry| entry.url += "&endpoint=http://outdated");
        cluster.store.replace_object(LOG_BUCKETS_KEY, Some(registry.encode()));
        for numbers in [cluster.get_log_bucket_numbers(), Vec::new()] {
            cluster.set_log_bucket_numbers(numbers);
            for machine in &cluster.machines {
                let writes = cluster.run_on_all_databases(Target::Any, OperationKind::LargeWrite);
                require_success("a large write", writes.await)?;
                machine.shut_down().await;
                cluster.start_machines(2).await?;
            }
        }
        Ok(())
    })
    .await
}

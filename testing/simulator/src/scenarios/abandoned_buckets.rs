//! Log buckets that an operator gives up, and that return.

use std::time::Duration;

use flotilla_checker::{OperationKind, Outcome, Rule};
use flotilla_format::StoredFormat;
use flotilla_format::keys::LOG_BUCKETS_KEY;

use super::script::run_script;
use crate::client::Target;
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Phase};
use crate::executor::{run_with_timeout, sleep};
use crate::failure::{Failure, require};

fn configure_one_bucket() -> ClusterConfig {
    ClusterConfig { log_bucket_numbers: Some(vec![0]), ..ClusterConfig::new(2, 2, 4) }
}

/// The only log bucket has the last commits, and answers the operator with errors.
pub async fn run_abandonment_of_refusing_bucket() -> Result<(), Failure> {
    run_script(configure_one_bucket(), async |cluster| {
        cluster.write_all_databases(Target::Any).await?;
        cluster.machines.iter().for_each(|machine| machine.kill());
        let refusals =
            cluster.intercept_store(Phase::Request, Effect::Fail, |r| r.bucket == Some(0));
        let result = cluster.abandon_buckets(&[0]).await;
        drop(refusals);
        if result.is_ok() {
            cluster.run_repair().await;
            cluster.set_log_bucket_numbers([3]);
        }
        require(result.is_err_and(|error| error.contains("shows no loss")), || {
            "the abandonment was not refused for the bucket's errors".to_owned()
        })
    })
    .await
}

/// A silent bucket is abandoned and returns. It must not be added again.
pub async fn run_return_of_abandoned_bucket() -> Result<(), Failure> {
    run_script(configure_one_bucket(), async |cluster| {
        cluster.write_all_databases(Target::Any).await?;
        for machine in &cluster.machines {
            machine.shut_down().await;
        }
        let outage = cluster.intercept_store(Phase::Request, Effect::Hold, |r| r.bucket == Some(0));
        cluster.abandon_buckets(&[0]).await?;
        drop(outage);
        cluster.machines[0].start();
        sleep(Duration::from_secs(10)).await;
        if cluster.machines[0].get_node().is_some() {
            let description = "a node has started with the abandoned bucket".to_owned();
            return Err(Failure { violated_rules: [Rule::Integrity].into(), description });
        }
        cluster.set_log_bucket_numbers([3]);
        Ok(())
    })
    .await
}

/// Release 0.5.0 has added an abandoned bucket again. Commits must wait for it, and takeovers must read it.
pub async fn run_bucket_added_again_by_earlier_release() -> Result<(), Failure> {
    run_script(configure_one_bucket(), async |cluster| {
        cluster.machines.iter().for_each(|machine| machine.kill());
        cluster.set_log_bucket_numbers([3]);
        cluster.start_machines(1).await?;
        cluster.machines[0].kill();
        let mut registry = cluster.read_log_bucket_registry().ok_or("no registry".to_owned())?;
        registry.abandoned_ids.push(registry.current[0].id);
        cluster.store.replace_object(LOG_BUCKETS_KEY, Some(registry.encode()));
        cluster.start_machines(2).await?;
        // The nodes open the logs of the first bucket, and start new logs afterwards.
        sleep(Duration::from_secs(60)).await;
        for incarnation in cluster.list_incarnations().into_iter().flatten() {
            crate::faults::seal_from_outside(cluster, incarnation).await;
            sleep(Duration::from_secs(10)).await;
        }
        cluster.start_machines(2).await?;
        let outage = cluster.intercept_store(Phase::Request, Effect::Fail, |r| r.bucket == Some(3));
        let writes = (0..4).map(|database| {
            let write = cluster.run_operation(Target::Any, OperationKind::Write, database);
            run_with_timeout(Duration::from_secs(2), write)
        });
        let outcomes = futures::future::join_all(writes).await;
        drop(outage);
        require(!outcomes.contains(&Some(Outcome::Succeeded)), || {
            "a commit was acknowledged without the log bucket".to_owned()
        })?;
        cluster.write_all_databases(Target::Any).await?;
        cluster.machines.iter().for_each(|machine| machine.kill());
        Ok(())
    })
    .await
}

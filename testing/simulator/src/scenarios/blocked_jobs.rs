//! Nodes that answer pings and reach the store, but run no SQL, or run it late.

use std::sync::Arc;
use std::time::Duration;

use flotilla_checker::OperationKind;
use futures::future::join;

use super::script::{measure_duration, require_duration, require_success, run_script};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{ProcessorProfile, SimulatedPlatform};
use crate::executor::{random, sleep, wait_until};
use crate::failure::{Failure, require};

const MAX_DETECTION_TIME: Duration = Duration::from_secs(5);

fn get_platform(cluster: &Cluster, index: usize) -> Arc<SimulatedPlatform> {
    cluster.machines[index].get_process().expect("the scenario kills no process").platform.clone()
}

fn is_ready(cluster: &Cluster, index: usize) -> bool {
    cluster.machines[index].get_node().is_some_and(|node| node.is_ready())
}

/// A node whose jobs do not start is replaced, and stays out. If all nodes have that fault, none is replaced.
pub async fn run_blocked_jobs() -> Result<(), Failure> {
    let machine_count = random::generate_integer(2..4);
    run_script(ClusterConfig::new(machine_count, 6, 6), async |cluster| {
        let owner = cluster.find_owner(0)?.index;
        cluster.client_timeout.set(Duration::from_secs(20));
        cluster.write_all_databases(Target::Any).await?;
        sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(2))).await;
        get_platform(cluster, owner).set_jobs_blocked(true);
        let writes = measure_duration(cluster.write_all_databases(Target::AnyExcept(owner)));
        let detection = wait_until(MAX_DETECTION_TIME, || !is_ready(cluster, owner));
        let ((result, duration), is_detected) = join(writes, detection).await;
        let has_returned = wait_until(Duration::from_secs(60), || is_ready(cluster, owner)).await;
        get_platform(cluster, owner).set_jobs_blocked(false);
        require_duration("the writes", duration, MAX_DETECTION_TIME)?;
        result?;
        require(is_detected && !has_returned, || {
            format!("is_detected={is_detected} has_returned={has_returned}")
        })?;

        let are_all = |expected| (0..machine_count).all(|i| is_ready(cluster, i) == expected);
        let has_recovered = wait_until(MAX_DETECTION_TIME, || are_all(true)).await;
        require(has_recovered, || "the node has not returned after the fault".to_owned())?;
        let incarnations = cluster.list_incarnations();
        (0..machine_count).for_each(|index| get_platform(cluster, index).set_jobs_blocked(true));
        let is_detected = wait_until(MAX_DETECTION_TIME, || are_all(false)).await;
        sleep(Duration::from_secs(20)).await;
        (0..machine_count).for_each(|index| get_platform(cluster, index).set_jobs_blocked(false));
        sleep(MAX_DETECTION_TIME).await;
        require(is_detected, || "a node was ready during a fault of all nodes".to_owned())?;
        require(incarnations == cluster.list_incarnations(), || {
            "a fault of all nodes has replaced one".to_owned()
        })
    })
    .await
}

/// A probe would wait for over 10 s, but a job ends every 0.25 s.
pub async fn run_queued_jobs() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 1, 48), async |cluster| {
        let (owner, incarnations) = (cluster.find_owner(0)?.index, cluster.list_incarnations());
        cluster.client_timeout.set(Duration::from_secs(60));
        let set_job_time = |job_time| {
            get_platform(cluster, owner).set_processor(ProcessorProfile { job_time, share: 1.0 })
        };
        set_job_time(Duration::from_millis(250));
        let reads = cluster.run_on_all_databases(Target::Only(owner), OperationKind::Read);
        let detection = wait_until(Duration::from_secs(15), || !is_ready(cluster, owner));
        let ((outcomes, duration), is_detected) = join(measure_duration(reads), detection).await;
        set_job_time(Duration::ZERO);
        require_success("a read", outcomes)?;
        require(duration > 2 * MAX_DETECTION_TIME, || format!("the reads took only {duration:?}"))?;
        require(!is_detected && incarnations == cluster.list_incarnations(), || {
            "the busy node has failed its health check, or was replaced".to_owned()
        })
    })
    .await
}

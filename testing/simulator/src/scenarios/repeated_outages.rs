//! Store faults that follow each other closely.

use std::time::Duration;

use flotilla_checker::OperationKind;

use super::script::{run_script, wait_for_condition};
use crate::client::Target;
use crate::cluster::ClusterConfig;
use crate::environment::{Effect, Method, Phase};
use crate::executor::{random, sleep};
use crate::failure::Failure;

/// A node reports that its log hangs, and recovers. While its watchers wait to check it again, the store fails
/// for all nodes. The busy node notices that first, and must not be fenced for it.
pub async fn run_outage_after_impairment() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 3, 1), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let start_write = || {
            let write = cluster.run_operation(Target::Only(owner.index), OperationKind::Write, 0);
            cluster.add_pending_operations(write);
        };
        let hang = cluster.hold_requests(owner.index, Method::Put, "log/");
        start_write();
        wait_for_condition("the impairment", || !owner.machine.is_ready()).await?;
        sleep(Duration::from_millis(500)).await;
        drop(hang);
        sleep(random::generate_duration(Duration::from_millis(1000)..Duration::from_millis(2200)))
            .await;
        let outage = cluster.intercept_store(Phase::Request, Effect::Hold, |_| true);
        start_write();
        sleep(Duration::from_secs(6)).await;
        drop(outage);
        sleep(Duration::from_secs(6)).await;
        cluster.require_no_fencing()
    })
    .await
}

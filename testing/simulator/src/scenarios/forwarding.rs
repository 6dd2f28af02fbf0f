//! Requests that a node forwards, repeats or holds while their shard changes its owner.

use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::OperationKind;
use flotilla_node::Operation;
use flotilla_peer::Lane;
use futures::future::join;

use super::script::{
    Owner, measure_duration, require_duration, require_success, run_script, wait_for_match,
};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig, TOOL_MACHINE};
use crate::environment::{Effect, Interception, Method, Phase};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};
use crate::faults::seal_from_outside;
use crate::statistics::get_statistics;

/// Holds the next reply of `owner` to a forwarded request.
pub(super) fn hold_next_reply(cluster: &Cluster, owner: &Owner) -> Interception {
    let mut target = Some(owner.index);
    cluster.network.interceptor.add_rule(Phase::Response, Effect::Hold, move |request| {
        request.lane == Lane::Data && target.take_if(|target| *target == request.target).is_some()
    })
}

/// The reply to a committed write is lost, because the connection breaks or the owner dies or leaves.
/// The client must get the first result.
pub async fn run_lost_reply() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(random::generate_integer(2..4), 1, 1);
    config.node.snapshot_period = Duration::from_millis(random::choose_item(&[100, 40_000]));
    run_script(config, async |cluster| {
        let owner = cluster.find_owner(0)?;
        let reply = hold_next_reply(cluster, &owner);
        let write = cluster.run_operation(Target::AnyExcept(owner.index), OperationKind::Write, 0);
        wait_for_match(&reply).await?;
        sleep(random::generate_log_uniform_duration(1..4096)).await;
        match random::generate_integer(0..3) {
            0 => owner.machine.kill(),
            1 => owner.machine.shut_down().await,
            _ => {}
        }
        reply.discard_messages();
        require_success("the repeated write", [write.await])?;
        let repeat_count = get_statistics().get_count("flotilla_repeated_requests_total");
        require(repeat_count > 0, || "no request found its receipt".to_owned())
    })
    .await
}

/// The reply to a write with an `Idempotency-Key` is lost, and the database is deleted, or
/// replaced, before the write is repeated. It must neither run again nor be reported as without effect.
pub async fn run_deletion_before_repeat() -> Result<(), Failure> {
    const BODY: &str = r#"{"requests":[{"type":"execute","stmt":{"sql":"CREATE TABLE t (x)"}}]}"#;
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let send_to_owner = async |operation| {
            let request = create_request("deleted", operation, Bytes::new());
            let result = cluster.send_request(Target::Only(owner.index), 0, request).await;
            result.map(drop).map_err(|error| Failure::from(error.message))
        };
        send_to_owner(Operation::Create { max_size_bytes: None }).await?;
        let reply = hold_next_reply(cluster, &owner);
        let mut write = create_request("deleted", Operation::Sql(Default::default()), BODY.into());
        write.idempotency_key = Some("key".to_owned());
        let delete_meanwhile = async {
            wait_for_match(&reply).await?;
            send_to_owner(Operation::Delete).await?;
            if random::generate_bool(0.5) {
                send_to_owner(Operation::Create { max_size_bytes: None }).await?;
            }
            reply.discard_messages();
            Ok::<_, Failure>(())
        };
        let write = cluster.send_request(Target::AnyExcept(owner.index), 0, write);
        let (result, deletion) = join(write, delete_meanwhile).await;
        deletion?;
        let is_unknown = result.as_ref().is_err_and(|error| error.is_outcome_unknown());
        require(is_unknown, || format!("the repeated write returned {result:?}"))
    })
    .await
}

/// A sender that is frozen, but does not know it, waits for a reply until the owner has dropped the
/// receipt. It then gets the shard, and repeats the request on itself.
pub async fn run_frozen_sender() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 1, 1);
    config.node.snapshot_period = Duration::from_millis(500);
    run_script(config, async |cluster| {
        let owner = cluster.find_owner(0)?;
        let machine = cluster.machines[1 - owner.index].clone();
        let incarnation = machine.get_incarnation().ok_or("the sender has no node".to_owned())?;
        let sender = Owner { index: machine.index, machine, incarnation };
        let reply = hold_next_reply(cluster, &owner);
        let write = cluster.run_operation(Target::Only(sender.index), OperationKind::Write, 0);
        cluster.add_pending_operations(write);
        wait_for_match(&reply).await?;

        let hidden_record = cluster.hide_node_record(&sender);
        let held_sealer = cluster.hold_requests(TOOL_MACHINE, Method::List, "log/");
        let move_shard = async move {
            let _interceptions = (hidden_record, held_sealer);
            sleep(Duration::from_secs(12)).await;
            let snapshot_write = cluster.write_all_databases(Target::Only(owner.index)).await;
            owner.machine.shut_down().await;
            reply.discard_messages();
            sleep(Duration::from_millis(500)).await;
            snapshot_write
        };
        join(seal_from_outside(cluster, incarnation), move_shard).await.1
    })
    .await
}

/// Every node is drained and restarted in turn under load, and no request may fail.
pub async fn run_rolling_restart() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(3, 8, 6);
    config.workload.mix.retain(|(kind, _)| *kind != OperationKind::FailingBatch);
    run_script(config, async |cluster| {
        for machine in &cluster.machines {
            let other_nodes = Target::AnyExcept(machine.index);
            let drain_load = cluster.run_burst(other_nodes, 40, Duration::from_millis(200));
            let rebalancing_load = cluster.run_burst(other_nodes, 40, Duration::from_secs(2));
            machine.shut_down().await;
            cluster.start_machines(cluster.machines.len()).await?;
            let outcomes = [drain_load.await, rebalancing_load.await].concat();
            require_success("an operation during a rolling restart", outcomes)?;
        }
        Ok(())
    })
    .await
}

/// The store is unreachable for 30 s. Requests wait, no node is fenced, and all resume promptly.
pub async fn run_store_outage() -> Result<(), Failure> {
    const OUTAGE_DURATION: Duration = Duration::from_secs(30);
    const MAX_RECOVERY_TIME: Duration = Duration::from_secs(2);
    run_script(ClusterConfig::new(3, 6, 6), async |cluster| {
        let effect = random::choose_item(&[Effect::Hold, Effect::Fail]);
        let outage = cluster.intercept_store(Phase::Request, effect, |_| true);
        cluster.workload.record_store_outage_start();
        let writes = cluster.run_on_all_databases(Target::Any, OperationKind::Write);
        sleep(OUTAGE_DURATION).await;
        cluster.workload.record_store_outage_end();
        if random::generate_bool(0.5) {
            outage.discard_messages();
        } else {
            drop(outage);
        }
        let (outcomes, recovery_time) = measure_duration(writes).await;
        sleep(Duration::from_secs(10)).await;
        let incarnation_count = get_statistics().get_count("node.incarnation");
        require(incarnation_count == 3, || {
            format!("3 nodes had {incarnation_count} incarnations")
        })?;
        require_success("a write that waited for the store", outcomes)?;
        require_duration("the recovery", recovery_time, MAX_RECOVERY_TIME)
    })
    .await
}

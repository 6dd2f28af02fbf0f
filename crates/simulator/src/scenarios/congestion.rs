//! Nodes that are overloaded, or whose link to the store is.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use flotilla_checker::OperationKind;
use futures::future::{join, join_all};
use parking_lot::Mutex;

use super::script::{Owner, measure_duration, require_duration, require_success, run_script};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Phase};
use crate::executor::{get_time, sleep};
use crate::failure::{Failure, require};

/// A node's heartbeats are late for 3 s while it commits. It must keep its incarnation.
pub async fn run_late_heartbeats() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 6), async |cluster| {
        commit_without_heartbeats(cluster, &cluster.find_owner(0)?, Duration::from_secs(3)).await
    })
    .await
}

/// A node's heartbeats are late for 1.5 s while it commits, and a watcher has been cut from its peers.
pub async fn run_isolated_watcher() -> Result<(), Failure> {
    run_script(ClusterConfig::new(4, 8, 6), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let _cuts = cluster.cut_from_peers((owner.index + 1) % cluster.machines.len());
        sleep(Duration::from_secs(8)).await;
        commit_without_heartbeats(cluster, &owner, Duration::from_millis(1500)).await
    })
    .await
}

async fn commit_without_heartbeats(
    cluster: &Rc<Cluster>,
    owner: &Owner,
    duration: Duration,
) -> Result<(), Failure> {
    let _held_heartbeats = cluster.hold_requests(owner.index, Method::Put, "heartbeats/");
    let end_time = get_time() + duration;
    while get_time() < end_time {
        let write = cluster.run_operation(Target::Only(owner.index), OperationKind::Write, 0);
        require_success("a write", [write.await])?;
        sleep(Duration::from_millis(20)).await;
    }
    require(owner.machine.get_incarnation() == Some(owner.incarnation), || {
        "the node was fenced while its log advanced".to_owned()
    })
}

/// A node answers its peers late, and then stalls for 1.5 s. It must keep its incarnation.
pub async fn run_overloaded_node() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 6), async |cluster| {
        let Owner { machine, index, incarnation } = cluster.find_owner(0)?;
        let delay = Effect::Delay(Duration::from_millis(150));
        let late_replies =
            cluster
                .network
                .interceptor
                .add_rule(Phase::Response, delay, move |call| call.target == index);
        sleep(Duration::from_secs(1)).await;
        drop(late_replies);
        let process = machine.get_process().ok_or("the node has no process".to_owned())?;
        process.id.pause_after(0);
        sleep(Duration::from_millis(1500)).await;
        process.id.resume();
        sleep(Duration::from_secs(3)).await;
        require(machine.get_incarnation() == Some(incarnation), || {
            "the overloaded node was fenced".to_owned()
        })
    })
    .await
}

/// Three nodes drain into the fourth, whose fetches do not complete for a while. Together they must
/// keep to its limit on concurrent moves.
pub async fn run_concurrent_drains() -> Result<(), Failure> {
    const MOVE_LIMIT: usize = 4;
    run_script(ClusterConfig::new(4, 24, 96), async |cluster| {
        cluster.write_all_databases(Target::Any).await?;
        let shard_prefixes = Arc::new(Mutex::new(BTreeSet::new()));
        let prefixes = shard_prefixes.clone();
        let held_fetches = cluster.intercept_store(Phase::Request, Effect::Hold, move |request| {
            let is_fetch = request.machine == 0 && request.is_request_for(Method::Get, "layers/");
            let parts = request.key.rsplit_once('/').filter(|_| is_fetch);
            prefixes.lock().extend(parts.map(|(prefix, _)| prefix.to_owned()));
            is_fetch
        });
        let drains = join_all(cluster.machines[1..].iter().map(|machine| machine.shut_down()));
        let count_moves = async {
            sleep(Duration::from_secs(1)).await;
            drop(held_fetches);
            shard_prefixes.lock().len()
        };
        let (_, move_count) = join(drains, count_moves).await;
        require((1..=MOVE_LIMIT).contains(&move_count), || {
            format!("{move_count} shards moved at once, expected 1 to {MOVE_LIMIT}")
        })?;
        cluster.write_all_databases(Target::Any).await
    })
    .await
}

/// A node drains into one whose fetches do not complete. It must finish well within the drain timeout.
pub async fn run_slow_receiver() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 128, 256), async |cluster| {
        cluster.write_all_databases(Target::Any).await?;
        let _held_fetches = cluster.hold_requests(0, Method::Get, "layers/");
        let ((), drain_time) = measure_duration(cluster.machines[1].shut_down()).await;
        require_duration("the drain", drain_time, Duration::from_secs(30))
    })
    .await
}

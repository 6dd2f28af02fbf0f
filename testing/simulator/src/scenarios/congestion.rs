//! Nodes that are overloaded, or whose link to the store is.

use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::OperationKind;
use flotilla_format::keys::format_node_key;
use flotilla_format::{IncarnationId, NodeStatus};
use flotilla_peer::Lane;
use futures::future::join;

use super::script::{
    Owner, measure_duration, require_duration, require_success, run_script, wait_for_condition,
};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Method, Network, Phase};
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
    require_same_incarnation("the node whose log advanced", owner)
}

fn require_same_incarnation(description: &str, owner: &Owner) -> Result<(), Failure> {
    require(owner.machine.get_incarnation() == Some(owner.incarnation), || {
        format!("{description} was fenced")
    })
}

/// A node answers its peers late, and then stalls for 1.5 s. It must keep its incarnation.
pub async fn run_overloaded_node() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 6), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let index = owner.index;
        let delay = Effect::Delay(Duration::from_millis(150));
        let late_replies =
            cluster
                .network
                .interceptor
                .add_rule(Phase::Response, delay, move |call| call.target == index);
        sleep(Duration::from_secs(1)).await;
        drop(late_replies);
        let process = owner.machine.get_process().ok_or("the node has no process".to_owned())?;
        process.id.pause_after(0);
        sleep(Duration::from_millis(1500)).await;
        process.id.resume();
        sleep(Duration::from_secs(3)).await;
        require_same_incarnation("the overloaded node", &owner)
    })
    .await
}

/// A node's store requests queue, and then none completes for 1.5 s. It must keep its incarnation.
pub async fn run_saturated_link() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 6), async |cluster| {
        let owner = cluster.find_owner(0)?;
        let index = owner.index;
        sleep(Duration::from_secs(4)).await;
        for effect in [Effect::Delay(Duration::from_millis(50)), Effect::Hold] {
            let _fault = cluster
                .intercept_store(Phase::Request, effect, move |request| request.machine == index);
            sleep(Duration::from_millis(1500)).await;
        }
        sleep(Duration::from_secs(3)).await;
        require_same_incarnation("the node on the saturated link", &owner)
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

/// The replies to a drain's first requests are lost. It must repeat them without a long delay.
pub async fn run_lost_drain_replies() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 16, 96), async |cluster| {
        let held_replies =
            cluster.network.interceptor.add_rule(Phase::Response, Effect::Hold, |call| {
                call.target == 0 && call.lane == Lane::Data
            });
        let discard_replies = async {
            sleep(Duration::from_millis(500)).await;
            let reply_count = held_replies.get_match_count();
            held_replies.discard_messages();
            require(reply_count > 0, || "the drain sent no request".to_owned())
        };
        let drain = measure_duration(cluster.machines[1].shut_down());
        let (((), drain_time), discard_result) = join(drain, discard_replies).await;
        discard_result?;
        require_duration("the drain", drain_time, Duration::from_secs(3))
    })
    .await
}

/// A node fails while one of its two watchers seals another log. The other watcher must seal its log.
pub async fn run_busy_sealer() -> Result<(), Failure> {
    run_script(ClusterConfig::new(4, 8, 6), async |cluster| {
        // No seal completes. The nodes' own logs are idle.
        let _held_seals = cluster.intercept_store(Phase::Request, Effect::Hold, |request| {
            request.key.starts_with("log/")
        });
        let first_target = get_incarnation(cluster, 0)?;
        cluster.machines[0].kill();
        let busy_watcher = wait_for_sealer(cluster, first_target).await?;
        let victim = busy_watcher % 3 + 1;
        let idle_watcher = victim % 3 + 1;

        // The busy watcher would win the race, and the victim's next incarnation takes no part in it.
        let second_target = get_incarnation(cluster, victim)?;
        let intercept_freeze = |machine, effect| {
            let key = format_node_key(second_target);
            cluster.intercept_store(Phase::Request, effect, move |request| {
                request.machine == machine && request.is_request_for(Method::Put, &key)
            })
        };
        let _late_freeze = intercept_freeze(idle_watcher, Effect::Delay(Duration::from_millis(30)));
        let _held_freeze = intercept_freeze(victim, Effect::Hold);

        // Both watchers learn at the same time that another incarnation answers their pings.
        let interceptor = &cluster.network.interceptor;
        let held_pings =
            interceptor.add_rule(Phase::Request, Effect::Hold, move |call| call.target == victim);
        let machine = &cluster.machines[victim];
        machine.kill();
        machine.start();
        wait_for_condition("the restart", || machine.get_node().is_some()).await?;
        drop(held_pings);

        let sealer = wait_for_sealer(cluster, second_target).await?;
        require(sealer == idle_watcher, || {
            format!("node {sealer} seals the second log, expected node {idle_watcher}")
        })
    })
    .await
}

fn get_incarnation(cluster: &Cluster, machine: usize) -> Result<IncarnationId, Failure> {
    Ok(cluster.machines[machine]
        .get_incarnation()
        .ok_or(format!("node {machine} is not running"))?)
}

/// Returns the index of the machine that freezes the log of `target`.
async fn wait_for_sealer(cluster: &Cluster, target: IncarnationId) -> Result<usize, Failure> {
    let find_sealer = || {
        let record =
            cluster.read_node_record(target).filter(|r| r.status == NodeStatus::Sealing)?;
        Some(Network::parse_address(&cluster.read_node_record(record.writer)?.peer_address))
    };
    wait_for_condition("the freeze of a log", || find_sealer().is_some()).await?;
    Ok(find_sealer().expect("the condition holds"))
}

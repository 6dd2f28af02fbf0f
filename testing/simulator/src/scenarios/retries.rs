//! Requests that a client or a forwarding node repeats.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::{Action, OperationKind, Outcome, Request, Response};
use flotilla_peer::Lane;
use futures::future::{Either, join_all, select};
use tokio::sync::mpsc;

use super::script::{require_success, run_script, wait_for_match};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Phase};
use crate::executor::{get_time, random, sleep, start_task};
use crate::failure::{Failure, require};

const KEYED_KINDS: [OperationKind; 3] = [
    OperationKind::IdempotentWrite,
    OperationKind::ConditionalWrite,
    OperationKind::IdempotentCommit,
];

fn has_key(request: &Request) -> bool {
    matches!(request.action, Action::Pipeline { idempotency_key: Some(_), .. })
}

fn create_lost_response() -> Response {
    Response::Unknown { message: "NO_RESPONSE: the connection broke".to_owned() }
}

/// The outage begins during the writes, or after responses to them were lost. Clients repeat every 45 s.
pub async fn run_long_outage() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(random::generate_integer(1..3), 2, 4);
    config.node.snapshot_period = Duration::from_secs(random::choose_item(&[2, 40]));
    config.workload.max_keyed_round_count = 20;
    config.workload.keyed_retry_interval = Duration::from_secs(45);
    run_script(config, async |cluster| {
        cluster.client_timeout.set(Duration::from_secs(2));
        let start_time = get_time();
        let client = Rc::new(cluster.create_custom_client(async move |cluster, request| {
            let is_lost = has_key(&request) && get_time() < start_time + Duration::from_secs(1);
            let response = cluster.send_checked_request(Target::Any, request).await;
            if is_lost && random::generate_bool(0.5) { create_lost_response() } else { response }
        }));
        let writes = join_all((0..12).map(|index| {
            let (cluster, client) = (cluster.clone(), client.clone());
            let kind = random::choose_item(&KEYED_KINDS);
            start_task(
                async move { cluster.workload.run_operation_on(&*client, kind, index % 4).await },
            )
        }));
        sleep(random::generate_log_uniform_duration(if random::generate_bool(0.5) {
            1..64
        } else {
            4096..8192
        }))
        .await;
        let phase = random::choose_item(&[Phase::Request, Phase::Response]);
        let outage = cluster.intercept_store(phase, Effect::Hold, |_| true);
        sleep(Duration::from_secs(random::generate_integer(400..500) as u64)).await;
        drop(outage);
        writes.await;
        Ok(())
    })
    .await
}

/// The first attempt is held between two nodes, until the constraint that fails its repetition holds.
pub async fn run_delayed_attempt() -> Result<(), Failure> {
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let owner = cluster.find_owner(0)?.index;
        let held_attempt = Rc::new(RefCell::new(None));
        let (attempt_slot, keyed_count) = (held_attempt.clone(), Cell::new(0));
        let client = cluster.create_custom_client(async move |cluster, request| {
            if !has_key(&request) {
                return cluster.send_checked_request(Target::Any, request).await;
            }
            match keyed_count.replace(keyed_count.get() + 1) {
                0 => {}
                1 => return cluster.send_checked_request(Target::Only(owner), request).await,
                // The delayed attempt is the only one after the failure.
                _ => return create_lost_response(),
            }
            let interceptor = &cluster.network.interceptor;
            let mut is_first = true;
            *attempt_slot.borrow_mut() =
                Some(interceptor.add_rule(Phase::Request, Effect::Hold, move |call| {
                    call.body_bytes > 0 && std::mem::take(&mut is_first)
                }));
            let sender = cluster.clone();
            cluster.add_pending_operations(start_task(async move {
                sender.send_checked_request(Target::AnyExcept(owner), request).await
            }));
            sleep(Duration::from_millis(100)).await;
            create_lost_response()
        });
        let kind = OperationKind::ConditionalWrite;
        let outcome = cluster.workload.run_operation_on(&client, kind, 0).await;
        let attempt = held_attempt.take().ok_or("no attempt had a key".to_owned())?;
        wait_for_match(&attempt).await?;
        require(outcome == Outcome::Failed, || {
            format!("the repetition has the outcome {outcome:?}")
        })
    })
    .await
}

/// Half of the attempts have their response lost, and a third meet a node that refuses the token.
pub async fn run_refused_repetition() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(2, 1, 1);
    config.workload.max_keyed_round_count = 40;
    run_script(config, async |cluster| {
        let client = cluster.create_custom_client(async |cluster, mut request| {
            let is_keyed = has_key(&request);
            if is_keyed && random::generate_bool(0.3) {
                request.token = Some("expired".to_owned());
            }
            let response = cluster.send_checked_request(Target::Any, request).await;
            if is_keyed && random::generate_bool(0.5) { create_lost_response() } else { response }
        });
        for _ in 0..10 {
            let kind = OperationKind::IdempotentCommit;
            let outcome = cluster.workload.run_operation_on(&client, kind, 0).await;
            require_success("a repeated commit", [outcome])?;
        }
        Ok(())
    })
    .await
}

/// The forwarding node repeats each request whose reply is lost, and no transaction may notice.
pub async fn run_transaction_resets() -> Result<(), Failure> {
    use OperationKind::{Interactive, InteractiveRead, InteractiveRollback};
    run_script(ClusterConfig::new(2, 1, 1), async |cluster| {
        let target = Target::AnyExcept(cluster.find_owner(0)?.index);
        let _resets = cluster.network.interceptor.add_rule(Phase::Response, Effect::Fail, |call| {
            call.lane == Lane::Data && random::generate_bool(0.3)
        });
        // A request that waits for the write lock of a lost transaction takes 5 s.
        cluster.client_timeout.set(Duration::from_secs(3));
        for _ in 0..10 {
            let kind = random::choose_item(&[Interactive, InteractiveRollback, InteractiveRead]);
            require_success("a transaction", [cluster.run_operation(target, kind, 0).await])?;
        }
        Ok(())
    })
    .await
}

/// The sender can inherit the shard too, and then executes the request without harm.
pub async fn run_crashing_request() -> Result<(), Failure> {
    run_script(ClusterConfig::new(6, 6, 1), async |cluster| {
        let sender = (cluster.find_owner(0)?.index + 1) % cluster.machines.len();
        let (target_sender, mut targets) = mpsc::unbounded_channel();
        let min_bytes = cluster.config.workload.large_payload_bytes.start;
        let _trigger = cluster.network.interceptor.add_rule(
            Phase::Request,
            Effect::Delay(Duration::ZERO),
            move |call| call.body_bytes >= min_bytes && target_sender.send(call.target).is_ok(),
        );
        let mut write =
            Box::pin(cluster.run_operation(Target::Only(sender), OperationKind::LargeWrite, 0));
        let mut kill_count = 0;
        let outcome = loop {
            let machine = match select(&mut write, Box::pin(targets.recv())).await {
                Either::Left((outcome, _)) => break outcome,
                Either::Right((index, _)) => {
                    &cluster.machines[index.expect("the rule is in force")]
                }
            };
            if machine.get_process().is_some() {
                sleep(Duration::from_micros(100)).await;
                machine.kill();
                kill_count += 1;
            }
        };
        let expected = if kill_count == 1 { Outcome::Succeeded } else { Outcome::Unknown };
        require(kill_count <= 2 && outcome == expected, || {
            format!("the request killed {kill_count} owners, and has the outcome {outcome:?}")
        })
    })
    .await
}

/// Requests meet dead owners, and then dead nodes that should claim their shards. None may fail.
pub async fn run_mass_failure() -> Result<(), Failure> {
    const SURVIVOR_COUNT: usize = 6;
    run_script(ClusterConfig::new(9, 36, 24), async |cluster: &Rc<Cluster>| {
        let start_writes = || {
            let target = Target::Only(random::generate_integer(0..SURVIVOR_COUNT));
            cluster.run_on_all_databases(target, OperationKind::Write)
        };
        let earlier_writes = start_writes();
        sleep(random::generate_log_uniform_duration(1..16)).await;
        let _cuts =
            cluster.cut_links(Effect::Hold, |source, target| source.max(target) >= SURVIVOR_COUNT);
        cluster.machines[SURVIVOR_COUNT..].iter().for_each(|machine| machine.kill());
        let later_writes = start_writes();
        require_success("a write", [earlier_writes.await, later_writes.await].concat())
    })
    .await
}

//! Nodes that become slow without failing. The cluster's tail latency must recover, and stay low.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::OperationKind;
use futures::future::{join_all, pending, select};

use super::script::{measure_duration, require_success, run_script, wait_for_condition};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig, TOOL_MACHINE};
use crate::environment::{Effect, Phase};
use crate::executor::{self, random, sleep};
use crate::failure::{Failure, require};
use crate::statistics::get_statistics;

const COMMITS_PER_SECOND_AND_NODE: u32 = 80;
/// About three times the payload.
const DEMAND_BYTES_PER_SECOND: u64 = COMMITS_PER_SECOND_AND_NODE as u64 * 13_500;
const DATABASE_COUNT: usize = 200;
const ADDED_DELAY: Duration = Duration::from_millis(35);
const RECOVERY_TIME: Duration = Duration::from_secs(3);
/// Each period after the recovery must meet `MAX_P99`. Together they include a node's first probes.
const PERIOD: Duration = Duration::from_secs(10);
const PERIOD_COUNT: usize = 5;
const MAX_P99: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Degradation {
    /// The link to the store has this percentage of the node's demand.
    Link(u64),
    StoreDelay,
    PeerDelay,
    /// The process runs for 10 ms in every 50 ms.
    Starvation,
    /// `Link(25)` for 10 s in every 20 s.
    Flapping,
}

impl Degradation {
    /// Lasts until the future is dropped.
    async fn apply(self, cluster: &Cluster, index: usize) {
        let link = cluster.store.get_link(index);
        let set_link = |percentage: Option<u64>| {
            link.profile.lock().bytes_per_second =
                percentage.map(|percentage| DEMAND_BYTES_PER_SECOND * percentage / 100);
        };
        let mut _interception = None;
        match self {
            Self::Link(percentage) => set_link(Some(percentage)),
            Self::StoreDelay => link.profile.lock().added_delay = ADDED_DELAY,
            Self::PeerDelay => {
                let (interceptor, delay) =
                    (&cluster.network.interceptor, Effect::Delay(ADDED_DELAY));
                _interception = Some(interceptor.add_rule(Phase::Request, delay, move |call| {
                    call.source == index || call.target == index
                }));
            }
            Self::Starvation => loop {
                let process = cluster.machines[index].get_process().expect("the node runs").id;
                process.pause_after(0);
                sleep(Duration::from_millis(40)).await;
                process.resume();
                sleep(Duration::from_millis(10)).await;
            },
            Self::Flapping => loop {
                for percentage in [Some(25), None] {
                    set_link(percentage);
                    sleep(Duration::from_secs(10)).await;
                }
            },
        }
        pending().await
    }
}

/// Node `i` gets `degradations[i]`.
pub async fn run_degraded_nodes(degradations: &[Degradation]) -> Result<(), Failure> {
    run_script(configure_cluster(4 + degradations.len()), async |cluster| {
        cluster.measure_p99(PERIOD).await?;
        let faults =
            degradations.iter().enumerate().map(|(index, fault)| fault.apply(cluster, index));
        let measurement = async {
            let mut periods = vec![cluster.start_load(RECOVERY_TIME).await];
            for _ in 0..PERIOD_COUNT {
                periods.push(cluster.start_load(PERIOD).await);
            }
            let p99s = join_all(periods).await.into_iter().collect::<Result<Vec<_>, _>>()?;
            tracing::info!(?p99s, "measured the recovery and each period after it");
            require(p99s[1..].iter().all(|p99| *p99 < MAX_P99), || {
                format!("p99 by period: {p99s:?}")
            })
        };
        let result = match select(pin!(measurement), pin!(join_all(faults))).await {
            futures::future::Either::Left((result, _)) => result,
            futures::future::Either::Right(_) => unreachable!("a degradation has no end"),
        };
        for (index, degradation) in degradations.iter().enumerate() {
            let machine = &cluster.machines[index];
            machine.get_process().inspect(|process| process.id.resume());
            *cluster.store.get_link(index).profile.lock() = Default::default();
            let is_slow_entry =
                matches!(degradation, Degradation::PeerDelay | Degradation::Starvation);
            require(machine.is_ready() != is_slow_entry, || {
                format!("node {index} with {degradation:?} has is_ready = {is_slow_entry}")
            })?;
            let status = machine.get_node().map(|node| (node.is_ready(), node.get_warnings()));
            require(!is_slow_entry || status == Some((true, vec!["slow_node"])), || {
                format!("the slow node {index} has the readiness and warnings {status:?}")
            })?;
        }
        result.and(cluster.require_no_fencing())
    })
    .await
}

/// A node that has shed its shards must get none after a restart, and its share once it is fast.
pub async fn run_slow_restart() -> Result<(), Failure> {
    run_script(configure_cluster(5), async |cluster| {
        let (machine, link) = (&cluster.machines[0], cluster.store.get_link(0));
        link.profile.lock().added_delay = ADDED_DELAY;
        cluster.measure_p99(PERIOD).await?;
        machine.kill();
        sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(6))).await;
        let claims =
            cluster.observe_store(|request| request.machine == 0 && request.is_manifest_write());
        machine.start();
        cluster.measure_p99(PERIOD).await?;
        cluster.machines[1].kill();
        cluster.measure_p99(PERIOD).await?;
        require(claims.get_match_count() == 0, || "the slow node has claimed a shard".to_owned())?;
        link.profile.lock().added_delay = Duration::ZERO;
        sleep(Duration::from_secs(90)).await;
        let min_count = cluster.config.shard_count / 4 - 1;
        wait_for_condition("the return of the shards", || machine.get_shard_count() >= min_count)
            .await
    })
    .await
}

/// All peer messages are delayed in alternate periods. A node that has just started has sampled only a
/// fast period, and the others must not count as slow in comparison.
pub async fn run_restart_on_variable_network() -> Result<(), Failure> {
    const HALF_CYCLE: Duration = Duration::from_secs(2);
    run_script(configure_cluster(3), async |cluster| {
        let (interceptor, delay) = (&cluster.network.interceptor, Effect::Delay(ADDED_DELAY));
        cluster.measure_p99(PERIOD).await?;
        for cycle in 0..8 {
            let slow_network = interceptor.add_rule(Phase::Request, delay, |_| true);
            cluster.measure_p99(HALF_CYCLE).await?;
            drop(slow_network);
            if cycle == 2 {
                cluster.machines[2].shut_down().await;
                cluster.machines[2].start();
            }
            cluster.measure_p99(HALF_CYCLE).await?;
        }
        require_no_slow_node()
    })
    .await
}

/// The store slows down for all nodes, whose load is uneven, and then recovers. No shard may be shed.
pub async fn run_slow_store() -> Result<(), Failure> {
    run_script(configure_cluster(5), async |cluster| {
        let delay = Effect::Delay(ADDED_DELAY);
        cluster.measure_p99(PERIOD).await?;
        let initial_count = get_statistics().get_count("flotilla_shard_moves_total");
        for duration in [Duration::from_millis(900), 2 * PERIOD] {
            let slow_store = cluster.intercept_store(Phase::Request, delay, |_| true);
            cluster.measure_p99(duration).await?;
            drop(slow_store);
            cluster.measure_p99(PERIOD).await?;
        }
        let move_count = get_statistics().get_count("flotilla_shard_moves_total") - initial_count;
        require(move_count == 0, || format!("{move_count} shards have moved"))?;
        cluster.require_no_fencing()
    })
    .await
}

/// The store throttles all nodes, which then space their requests. That delays them unequally, so not even a
/// severe delay of one node may count as slowness.
pub async fn run_throttled_node() -> Result<(), Failure> {
    run_script(configure_cluster(5), async |cluster| {
        cluster.measure_p99(PERIOD).await?;
        cluster.store.profile.lock().refusal_probability = 0.3;
        cluster.measure_p99(RECOVERY_TIME).await?;
        let count_reductions = || get_statistics().get_count("flotilla_capacity_reductions_total");
        let initial_count = count_reductions();
        cluster.store.get_link(0).profile.lock().added_delay = Duration::from_millis(800);
        let load = cluster.start_load(PERIOD).await;
        let count = count_reductions() - initial_count;
        cluster.store.get_link(0).profile.lock().added_delay = Duration::ZERO;
        cluster.store.profile.lock().refusal_probability = 0.0;
        load.await?;
        require(count == 0, || format!("nodes were found slow {count} times"))
    })
    .await
}

/// The store refuses a few of all requests for good. A slow node must still give away its shards.
pub async fn run_slow_node_during_light_throttling() -> Result<(), Failure> {
    run_script(configure_cluster(3), async |cluster| {
        cluster.store.profile.lock().refusal_probability = 0.03;
        cluster.measure_p99(PERIOD).await?;
        cluster.store.get_link(0).profile.lock().added_delay = 3 * ADDED_DELAY;
        cluster.measure_p99(6 * PERIOD).await?;
        cluster.store.profile.lock().refusal_probability = 0.0;
        cluster.store.get_link(0).profile.lock().added_delay = Duration::ZERO;
        let shard_count = cluster.machines[0].get_shard_count();
        require(shard_count == 0, || format!("the slow node has {shard_count} shards"))
    })
    .await
}

/// A node's store requests take 800 ms longer just after a stall of all nodes. No backlog explains that for long.
pub async fn run_very_slow_node_after_stall() -> Result<(), Failure> {
    run_script(configure_cluster(3), async |cluster| {
        cluster.measure_p99(PERIOD).await?;
        let stall = cluster.intercept_store(Phase::Request, Effect::Hold, |_| true);
        sleep(RECOVERY_TIME).await;
        drop(stall);
        sleep(RECOVERY_TIME).await;
        let link = cluster.store.get_link(0);
        for delay_ms in [100, 200, 400, 800] {
            // Gradually, since 800 ms without a response would fence it.
            link.profile.lock().added_delay = Duration::from_millis(delay_ms);
            cluster.measure_p99(RECOVERY_TIME).await?;
        }
        cluster.measure_p99(PERIOD).await?;
        link.profile.lock().added_delay = Duration::ZERO;
        let shard_count = cluster.machines[0].get_shard_count();
        require(shard_count == 0, || format!("the slow node has {shard_count} shards"))?;
        cluster.require_no_fencing()
    })
    .await
}

/// A node's processor is starved just after a stall of all nodes. A backlog would fill only its link.
pub async fn run_starved_node_after_stall() -> Result<(), Failure> {
    run_script(configure_cluster(5), async |cluster| {
        let machine = &cluster.machines[0];
        cluster.measure_p99(PERIOD).await?;
        let stall = cluster.intercept_store(Phase::Request, Effect::Hold, |_| true);
        sleep(RECOVERY_TIME).await;
        drop(stall);
        sleep(RECOVERY_TIME).await;
        let starvation = Degradation::Starvation.apply(cluster, 0);
        select(pin!(cluster.measure_p99(PERIOD)), pin!(starvation)).await;
        machine.get_process().inspect(|process| process.id.resume());
        let (shard_count, is_ready) = (machine.get_shard_count(), machine.is_ready());
        require(shard_count == 0 && !is_ready, || {
            format!("the starved node has shard_count={shard_count} and is_ready={is_ready}")
        })?;
        cluster.require_no_fencing()
    })
    .await
}

/// A zone vanishes with its bucket, and one survivor becomes slow at the same time. It must be found slow within
/// 6 s. Each step of its hand-over then takes up to a second.
pub async fn run_slow_survivor_of_zone_loss() -> Result<(), Failure> {
    run_script(configure_cluster(6).with_zones(), async |cluster| {
        cluster.measure_p99(PERIOD).await?;
        let _cuts = cluster.cut_zone(2);
        cluster.list_zone_machines(2).iter().for_each(|machine| machine.kill());
        let cause = random::choose_item(&["processor", "link", "batches"]);
        let degrade_node = async {
            if cause == "processor" {
                return Degradation::Starvation.apply(cluster, 0).await;
            }
            // Gradually, since a second without a response would fence it.
            for (delay_ms, duration) in [(300, Duration::from_secs(1)), (1000, 2 * PERIOD)] {
                let delay = Effect::Delay(Duration::from_millis(delay_ms));
                let _delay = cluster.intercept_store(Phase::Request, delay, move |request| {
                    request.machine == 0 && (cause == "link" || request.is_real_upload("log/"))
                });
                sleep(duration).await;
            }
        };
        let check_drain = async {
            drop(cluster.start_load(Duration::from_secs(6)).await);
            require(require_no_slow_node().is_err(), || {
                format!("no node is slow with cause={cause}")
            })?;
            drop(cluster.start_load(Duration::from_secs(6)).await);
            let shard_count = cluster.machines[0].get_shard_count();
            require(shard_count == 0, || format!("shard_count={shard_count} with cause={cause}"))
        };
        let result = match select(pin!(check_drain), pin!(degrade_node)).await {
            futures::future::Either::Left((result, _)) => result,
            futures::future::Either::Right(_) => unreachable!("the delay outlasts the check"),
        };
        cluster.machines[0].get_process().inspect(|process| process.id.resume());
        result?;
        cluster.require_no_fencing()
    })
    .await
}

/// A node's process stops again and again, each time for less than the timeout of its pings. It must be drained.
pub async fn run_repeated_pauses() -> Result<(), Failure> {
    run_script(configure_cluster(3), async |cluster| {
        let machine = &cluster.machines[0];
        let process = machine.get_process().ok_or("node 0 has no process".to_owned())?.id;
        let (pause_ms, run_ms) = random::choose_item(&[(450, 50), (450, 200), (300, 30), (80, 20)]);
        cluster.measure_p99(PERIOD).await?;
        let repeat_pauses = async {
            loop {
                process.pause_after(0);
                sleep(Duration::from_millis(pause_ms)).await;
                process.resume();
                sleep(Duration::from_millis(run_ms)).await;
            }
        };
        let result = select(pin!(cluster.measure_p99(2 * PERIOD)), pin!(repeat_pauses)).await.factor_first().0;
        process.resume();
        let (shard_count, is_ready) = (machine.get_shard_count(), machine.is_ready());
        require(shard_count == 0 && !is_ready, || {
            format!("shard_count={shard_count} and is_ready={is_ready} with pause_ms={pause_ms} and run_ms={run_ms}")
        })?;
        result.and(cluster.require_no_fencing())
    })
    .await
}

/// With zones, the last uploads of a node's log before its drain were slow. It must get shards again once it is fast.
pub async fn run_return_with_idle_log() -> Result<(), Failure> {
    run_script(configure_cluster(3).with_zones(), async |cluster| {
        let (machine, link) = (&cluster.machines[0], cluster.store.get_link(0));
        cluster.measure_p99(PERIOD).await?;
        link.profile.lock().added_delay = 2 * ADDED_DELAY;
        cluster.measure_p99(RECOVERY_TIME).await?;
        link.profile.lock().added_delay = Duration::ZERO;
        require(machine.get_shard_count() == 0, || "the slow node has shards".to_owned())?;
        cluster.measure_p99(4 * PERIOD).await?;
        require(machine.get_shard_count() > 0, || "the node has no shard again".to_owned())
    })
    .await
}

/// After a stall or throttling of all nodes, one has a queue for 13 s longer. It must keep its shards.
/// With `is_unnoticed`, that node happens to get no refusal.
pub async fn run_backlog_after_shared_fault(
    is_stall: bool,
    is_unnoticed: bool,
) -> Result<(), Failure> {
    run_script(configure_cluster(3), async |cluster| {
        cluster.store.profile.lock().unrefused_machine = is_unnoticed.then_some(0);
        cluster.measure_p99(PERIOD).await?;
        let stall = cluster.intercept_store(Phase::Request, Effect::Hold, move |_| is_stall);
        cluster.store.profile.lock().refusal_probability = if is_stall { 0.0 } else { 0.3 };
        for _ in 0..3 {
            let writes = cluster.run_on_all_databases(Target::Any, OperationKind::Write);
            cluster.add_pending_operations(writes);
            sleep(Duration::from_secs(1)).await;
        }
        cluster.store.profile.lock().refusal_probability = 0.0;
        drop(stall);
        cluster.store.get_link(0).profile.lock().added_delay = ADDED_DELAY;
        let is_ready = || cluster.machines.iter().all(|machine| machine.is_ready());
        wait_for_condition("the recovery", is_ready).await?;
        cluster.measure_p99(PERIOD + RECOVERY_TIME).await?;
        require_no_slow_node()
    })
    .await
}

/// The store stalls while only one node has commits. That node must not count as slower than the idle ones.
pub async fn run_stall_beside_idle_peers() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 1), async |cluster| {
        let send_writes = async |duration: Duration| {
            for _ in 0..duration.as_millis() / 5 {
                let writes = cluster.run_on_all_databases(Target::Any, OperationKind::Write);
                cluster.add_pending_operations(writes);
                sleep(Duration::from_millis(5)).await;
            }
        };
        send_writes(PERIOD).await;
        let stall = cluster.intercept_store(Phase::Request, Effect::Hold, |_| true);
        send_writes(random::generate_duration(RECOVERY_TIME..Duration::from_secs(8))).await;
        stall.discard_messages();
        send_writes(RECOVERY_TIME).await;
        require_no_slow_node()
    })
    .await
}

/// Only one node has commits, while log uploads, or a share of all requests, hang or are late on all nodes.
pub async fn run_shared_delay_beside_idle_peers() -> Result<(), Failure> {
    run_script(ClusterConfig::new(3, 6, 1), async |cluster| {
        let send_writes = async || {
            for _ in 0..PERIOD.as_millis() / 20 {
                cluster.add_pending_operations(
                    cluster.run_on_all_databases(Target::Any, OperationKind::Write),
                );
                sleep(Duration::from_millis(20)).await;
            }
        };
        send_writes().await;
        let (effect, prefix, probability) = random::choose_item(&[
            (Effect::Hold, "log/", 1.0),
            (Effect::Delay(Duration::from_millis(60)), "log/", 1.0),
            (Effect::Hold, "", 0.5),
            (Effect::Delay(Duration::from_millis(300)), "", 0.3),
        ]);
        let fault = cluster.intercept_store(Phase::Request, effect, move |request| {
            request.key.starts_with(prefix) && random::generate_bool(probability)
        });
        send_writes().await;
        let result = require_no_slow_node();
        drop(fault);
        result
    })
    .await
}

/// For a minute, a share of all nodes' requests hangs. No node may count as slow.
pub async fn run_shared_partial_hang() -> Result<(), Failure> {
    run_script(configure_cluster(3), async |cluster| {
        cluster.measure_p99(RECOVERY_TIME).await?;
        let probability = random::choose_item(&[0.2, 0.3, 0.4]);
        let hang = cluster.intercept_store(Phase::Request, Effect::Hold, move |_| {
            random::generate_bool(probability)
        });
        let load = cluster.start_load(6 * PERIOD).await;
        let result = require_no_slow_node();
        hang.discard_messages();
        result.and(load.await).and(cluster.require_no_fencing())
    })
    .await
}

fn require_no_slow_node() -> Result<(), Failure> {
    let count = get_statistics().get_count("flotilla_capacity_reductions_total");
    require(count == 0, || format!("nodes were found slow {count} times"))
}

fn configure_cluster(machine_count: usize) -> ClusterConfig {
    let mut config = ClusterConfig::new(machine_count, 12 * machine_count as u32, DATABASE_COUNT);
    config.workload.payload_bytes = 1000..8000;
    config
}

impl Cluster {
    async fn measure_p99(self: &Rc<Self>, duration: Duration) -> Result<Duration, Failure> {
        self.start_load(duration).await.await
    }

    /// Starts writes for `duration`, open loop and through the nodes that are ready. The result is their
    /// 99th percentile.
    async fn start_load(
        self: &Rc<Self>,
        duration: Duration,
    ) -> impl Future<Output = Result<Duration, Failure>> + use<> {
        let interval =
            Duration::from_secs(1) / COMMITS_PER_SECOND_AND_NODE / self.machines.len() as u32;
        let mut writes = Vec::new();
        for _ in 0..duration.div_duration_f64(interval) as usize {
            let database = random::generate_u64() as usize % DATABASE_COUNT;
            let target = Target::Ready { except: TOOL_MACHINE };
            let write = self.run_operation(target, OperationKind::Write, database);
            writes.push(executor::start_task(measure_duration(write)));
            sleep(interval).await;
        }
        async move {
            let (outcomes, mut latencies): (Vec<_>, Vec<_>) =
                join_all(writes).await.into_iter().unzip();
            latencies.sort();
            require_success("a write", outcomes).map(|()| latencies[latencies.len() * 99 / 100])
        }
    }

    pub(super) fn require_no_fencing(&self) -> Result<(), Failure> {
        let incarnation_count = get_statistics().get_count("node.incarnation") as usize;
        let fenced_count = incarnation_count - self.machines.len();
        require(fenced_count == 0, || format!("{fenced_count} nodes were fenced"))
    }
}

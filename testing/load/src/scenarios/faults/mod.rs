//! Injects a sequence of faults into one continuing load. It sends no requests of its own.

mod analysis;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use flotilla_testkit::{CacheState, Cluster, STORE_PREFIX};
use flotilla_teststore::{Fault, FaultEffect};
use futures::future::try_join_all;
use humantime::parse_duration;

use self::analysis::{History, InjectedEvent};
use self::zones::{ZoneEvent, check_quorum_outages};
use super::Analysis;
use super::downtime::{Downtime, kill_node, restart_node};
use crate::data::dataset::BUSY_GROUP;
use crate::environment::Environment;
use crate::run::Run;
use crate::run::worker::Worker;
use crate::run::workload::{FLOOR_CALLER, run_imports, start_commits_and_reads};

const STORE_OUTAGE_DURATION: Duration = Duration::from_secs(5);
const DOUBLE_LOAD_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum EventKind {
    /// SIGKILL to one node
    Kill,
    /// SIGKILL to a third of the nodes at once
    KillThird,
    /// All killed nodes start again, with empty caches
    Return,
    /// Each running node in turn is drained and restarted
    RollingRestart,
    /// No node's store request gets a response for 5 s
    StoreOutage,
    /// Twice the commits, reads and imports for 10 s
    DoubleLoad,
    /// The store accepts --throttle-rate requests a second for --throttle-duration
    Throttle,
    /// The store answers a random 30% of the requests with SlowDown for --throttle-duration
    RandomThrottle,
    /// With --three-zones: the main store gives no response for 10 s
    MainOutage,
    /// With --three-zones: for 20 s, one zone's log store takes 200 ms longer, and its nodes' requests 20 ms longer
    SlowZone,
    /// With --three-zones: two log stores give no response for 5 s
    QuorumOutage,
}

impl EventKind {
    fn get_name(self) -> String {
        self.to_possible_value().expect("no variant is hidden").get_name().to_owned()
    }

    fn get_zone_event(self) -> Option<ZoneEvent> {
        match self {
            Self::MainOutage => Some(ZoneEvent::MainOutage),
            Self::SlowZone => Some(ZoneEvent::SlowZone),
            Self::QuorumOutage => Some(ZoneEvent::QuorumOutage),
            _ => None,
        }
    }

    fn get_victim_count(self, node_count: usize) -> usize {
        match self {
            Self::Kill => 1,
            Self::KillThird => (node_count / 3).max(1),
            _ => 0,
        }
    }
}

#[derive(Args)]
pub struct Faults {
    /// The events in order. The first comes after --duration
    #[arg(long, value_delimiter = ',')]
    #[arg(
        default_value = "kill,return,kill-third,return,rolling-restart,store-outage,double-load"
    )]
    events: Vec<EventKind>,
    /// The time from the end of an event to the next event, or to the end of the run
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    interval: Duration,
    /// In a rolling restart, the time from a restarted node's first health check to the next drain
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_duration)]
    restart_interval: Duration,
    /// The requests a second of all nodes together; each deleted key counts [default: a quarter of the
    /// requests a second before the first event]
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..))]
    throttle_rate: Option<u32>,
    /// The length of the events throttle and random-throttle
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    throttle_duration: Duration,
}

impl Faults {
    pub fn validate_events(&self, node_count: usize, has_zones: bool) -> Result<()> {
        let mut running_count = node_count;
        for event in &self.events {
            ensure!(
                has_zones || event.get_zone_event().is_none(),
                "{} in --events needs --three-zones",
                event.get_name()
            );
            let min_count = match event {
                EventKind::RollingRestart => 2,
                _ => event.get_victim_count(node_count) + 1,
            };
            ensure!(
                running_count >= min_count,
                "{} in --events needs {min_count} running nodes of --local, but has {running_count}",
                event.get_name()
            );
            running_count = match event {
                EventKind::Return => node_count,
                _ => running_count - event.get_victim_count(node_count),
            };
        }
        Ok(())
    }

    pub fn get_added_rate(&self, run: &Run) -> f64 {
        match self.events.contains(&EventKind::DoubleLoad) {
            true => f64::from(run.options.workload.commit_rate) * f64::from(run.scale),
            false => 0.0,
        }
    }

    pub async fn execute(
        &self,
        run: &Arc<Run>,
        workers: &[Arc<Worker>],
        environment: &Environment,
    ) -> Result<Analysis> {
        let cluster = environment.get_local_cluster().context("this scenario needs --local")?;
        let initial_request_count = count_store_requests(cluster).await?;
        run.sleep_until(run.duration).await;
        let request_count = count_store_requests(cluster).await? - initial_request_count;
        let steady_rate = (request_count as f64 / run.duration.as_secs_f64()) as u32;
        let (mut history, mut result) = (History::default(), Ok(()));
        for &event in &self.events {
            let start = run.get_elapsed();
            result = self.inject_event(event, workers, cluster, steady_rate, &mut history).await;
            history
                .events
                .push(InjectedEvent { name: event.get_name(), times: start..run.get_elapsed() });
            if result.is_err() {
                break;
            }
            tokio::time::sleep(self.interval).await;
        }
        let (run, end) = (run.clone(), run.get_elapsed());
        Ok(Box::new(move |samples, report| {
            check_quorum_outages(&history.quorum_outages, samples, report);
            history.analyze_run(samples, &run.recorder.failed_samples.lock(), end, report);
            if let Err(error) = result {
                report.violations.add_violation(format!("the scenario failed: {error:#}"));
            }
        }))
    }

    async fn inject_event(
        &self,
        event: EventKind,
        workers: &[Arc<Worker>],
        cluster: &Cluster,
        steady_rate: u32,
        history: &mut History,
    ) -> Result<()> {
        let run = &workers[0].run;
        match event {
            EventKind::Kill | EventKind::KillThird => {
                let victim_count = event.get_victim_count(run.balancer.nodes.len());
                kill_nodes(run, cluster, victim_count, &mut history.kills).await?;
            }
            EventKind::Return => {
                for kill in history.kills.iter_mut().filter(|kill| kill.times.end == Duration::MAX)
                {
                    cluster.get_node(kill.node_index).start(CacheState::Deleted).await?;
                    kill.times.end = run.get_elapsed();
                }
                cluster.wait_until_healthy().await?;
            }
            EventKind::RollingRestart => {
                for (index, node) in cluster.get_started_nodes().iter().enumerate() {
                    if index > 0 {
                        tokio::time::sleep(self.restart_interval).await;
                    }
                    history.drains.push(restart_node(run, node).await?);
                    node.wait_until_healthy().await?;
                }
            }
            EventKind::StoreOutage => {
                let ids = cluster.add_fault_per_node(FaultEffect::Hang).await?;
                tokio::time::sleep(STORE_OUTAGE_DURATION).await;
                try_join_all(ids.into_iter().map(|id| cluster.get_store().remove_fault(id)))
                    .await?;
            }
            EventKind::Throttle => {
                let requests_per_second = self.throttle_rate.unwrap_or(steady_rate / 4);
                eprintln!(
                    "Limiting the store from {steady_rate} to {requests_per_second} requests/s"
                );
                let fault = Fault::new(FaultEffect::RateLimit { requests_per_second });
                self.throttle_store(cluster, fault).await?;
            }
            EventKind::RandomThrottle => {
                let fault = Fault::new(FaultEffect::SlowDown).with_probability(0.3);
                self.throttle_store(cluster, fault).await?;
            }
            EventKind::MainOutage | EventKind::SlowZone | EventKind::QuorumOutage => {
                let zone_event = event.get_zone_event().expect("these are the events of zones");
                let times = zone_event.inject_faults(run, cluster).await?;
                history.quorum_outages.extend((event == EventKind::QuorumOutage).then_some(times));
            }
            EventKind::DoubleLoad => {
                let import_worker = run.start_worker(0).await?;
                let (start, copy_index) = (run.get_elapsed(), history.events.len() as u64 + 1);
                let window = start..start + DOUBLE_LOAD_DURATION;
                start_commits_and_reads(workers, copy_index, window.clone());
                let imports = run_imports(
                    import_worker.clone(),
                    Default::default(),
                    copy_index,
                    window.clone(),
                );
                import_worker.spawn_until_stopped(imports);
                run.sleep_until(window.end).await;
            }
        }
        Ok(())
    }

    async fn throttle_store(&self, cluster: &Cluster, fault: Fault) -> Result<()> {
        // The prefix exempts the PUTs that measure the floor.
        let id = cluster.get_store().add_fault(fault.with_key_prefix(STORE_PREFIX)).await?;
        tokio::time::sleep(self.throttle_duration).await;
        cluster.get_store().remove_fault(id).await
    }
}

async fn count_store_requests(cluster: &Cluster) -> Result<u64> {
    let counters = cluster.get_store().get_counters().await?;
    Ok(counters.sum_requests(|counter| counter.caller != FLOOR_CALLER).request_count)
}

/// The first victim is the busy database's owner. Without a busy database, the victims rotate.
async fn kill_nodes(
    run: &Run,
    cluster: &Cluster,
    victim_count: usize,
    kills: &mut Vec<Downtime>,
) -> Result<()> {
    let mut nodes = cluster.get_started_nodes();
    let first_index = match run.dataset.get_group(BUSY_GROUP).next() {
        Some(database) => {
            let name = &run.dataset.get_database(database).name;
            cluster.find_owner(name, nodes[0].index).await?.index
        }
        None => kills.last().map_or(0, |kill| kill.node_index + 1),
    };
    nodes.sort_by_key(|node| node.index < first_index);
    let mut exits = Vec::new();
    for node in &nodes[..victim_count] {
        kills.push(Downtime { node_index: node.index, times: run.get_elapsed()..Duration::MAX });
        exits.push(kill_node(node)?);
    }
    try_join_all(exits).await?;
    Ok(())
}

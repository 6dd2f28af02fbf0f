//! Fails a node and measures, through the others, the time until all of its databases commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, ValueEnum, value_parser};
use flotilla_testkit::{CacheState, Cluster, Metrics, Node, ZONE_COUNT};
use flotilla_teststore::{ControlClient, Fault, FaultEffect, FaultId, KeyClass, RequestKind};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use humantime::parse_duration;
use rand::RngExt;

use super::downtime::kill_node;
use super::{Analysis, filter_commits};
use crate::client::Outcome;
use crate::data::content::{STANDARD_PAYLOAD_BYTES, create_rng};
use crate::data::dataset::{LARGE_GROUP, WORKLOAD_GROUP};
use crate::environment::Environment;
use crate::report::{self, Report};
use crate::run::Run;
use crate::run::monitor::scrape_nodes;
use crate::run::recorder::{Class, Sample};
use crate::run::worker::{PreparedCommit, Worker};
use crate::run::workload::SCENARIO_STREAM;

const PROBE_CONCURRENCY: usize = 2000;
/// The probes start during this time, in which no takeover ends. As one burst, they would delay bystanders.
const PROBE_START_PERIOD: Duration = Duration::from_millis(400);
const PROBE_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(120);
/// The time that the fault stays in place after the takeover, which the bystanders' figures include.
const OBSERVATION_TIME: Duration = Duration::from_secs(1);
/// A hang of requests that no commit needs has to be detected within this time.
const HANG_OBSERVATION_TIME: Duration = Duration::from_secs(6);
const ZONE_OBSERVATION_TIME: Duration = Duration::from_secs(30);
const PHASE_SERIES_PREFIX: &str = "flotilla_last_takeover_phase_seconds{phase=\"";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, ValueEnum)]
enum FaultKind {
    /// SIGKILL
    Kill,
    /// SIGSTOP
    Pause,
    /// The node's store requests get no response
    CutStore,
    /// The node's peer traffic is dropped in both directions
    CutPeers,
    /// Each of the above in turn
    All,
    /// One kind of the node's store requests gets no response, for each of --hang-requests in turn
    Hang,
    /// With --three-zones: SIGSTOP to the nodes and the log store of a zone
    PauseZone,
    /// With --three-zones: SIGKILL to them. It happens once, at the end, since the log store stays lost
    KillZone,
}

impl FaultKind {
    fn is_zone_fault(self) -> bool {
        matches!(self, Self::PauseZone | Self::KillZone)
    }

    fn get_observation_time(self) -> Duration {
        match self {
            Self::PauseZone | Self::KillZone => ZONE_OBSERVATION_TIME,
            Self::Hang => HANG_OBSERVATION_TIME,
            _ => OBSERVATION_TIME,
        }
    }
}

/// A kind of store request, such as `put-log`.
#[derive(Clone)]
struct HangingRequests {
    name: String,
    kind: RequestKind,
    class: KeyClass,
}

fn parse_hanging_requests(name: &str) -> Result<HangingRequests> {
    let (kind, class) = name.split_once('-').context("expected METHOD-CLASS, such as put-log")?;
    let (kind, class) =
        (serde_json::from_value(kind.into())?, serde_json::from_value(class.into())?);
    Ok(HangingRequests { name: name.to_owned(), kind, class })
}

#[derive(Args)]
pub struct Takeover {
    #[arg(long, value_delimiter = ',', default_value = "kill")]
    fault: Vec<FaultKind>,
    /// The kinds of requests for the fault `hang`: put, get, list or delete, and a class of the test store
    #[arg(long, value_name = "METHOD-CLASS", value_delimiter = ',', value_parser = parse_hanging_requests)]
    #[arg(
        default_value = "put-log,put-blobs,put-segments,put-layers,put-shards,put-nodes,get-layers,get-nodes"
    )]
    hang_requests: Vec<HangingRequests>,
    /// Takeovers per kind of fault; the victim rotates
    #[arg(long, value_name = "COUNT", default_value_t = 5, value_parser = value_parser!(u16).range(1..))]
    repeat: u16,
    /// The time from a restored and balanced cluster to the next fault
    #[arg(long, value_name = "DURATION", default_value = "45s", value_parser = parse_duration)]
    interval: Duration,
    /// Probe all of the victim's databases instead of the active ones
    #[arg(long)]
    probe_all: bool,
    /// Limit each node's snapshot uploads to this many bytes a second
    #[arg(long, value_name = "SIZE")]
    throttle_checkpoints: Option<ByteSize>,
    /// Kill a second node this long after each fault
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    second_kill_after: Option<Duration>,
}

/// One takeover, before the workload's samples are known.
struct Measurement {
    fault: FaultKind,
    fault_name: String,
    victims: Vec<usize>,
    victim_databases: BTreeSet<u32>,
    probed_database_count: usize,
    fault_time: Duration,
    last_probe_time: Duration,
    phases_ms: BTreeMap<String, f64>,
}

impl Takeover {
    pub fn get_minimum_node_count(&self) -> u16 {
        if self.second_kill_after.is_some() || self.cuts_peers() { 3 } else { 2 }
    }

    pub fn cuts_peers(&self) -> bool {
        self.list_faults().contains(&FaultKind::CutPeers)
    }

    fn list_faults(&self) -> Vec<FaultKind> {
        let kinds =
            FaultKind::value_variants().iter().copied().filter(|kind| *kind != FaultKind::All);
        kinds
            .filter(|kind| {
                self.fault.contains(kind)
                    || self.fault.contains(&FaultKind::All) && *kind < FaultKind::All
            })
            .collect()
    }

    pub async fn execute(&self, run: &Arc<Run>, environment: &Environment) -> Result<Analysis> {
        let cluster = environment.get_local_cluster().context("this scenario needs --local")?;
        let store = environment.get_store_control().context("this scenario needs a store")?;
        let (last_faults, faults): (Vec<_>, Vec<_>) =
            self.list_faults().into_iter().partition(|kind| *kind == FaultKind::KillZone);
        let faults = [faults.repeat(self.repeat.into()), last_faults].concat();
        ensure!(
            run.options.cluster.three_zones || !faults.iter().any(|kind| kind.is_zone_fault()),
            "a fault of a zone needs --three-zones"
        );
        let mut measurements = Vec::new();
        let mut result = Ok(());
        let faults = faults.into_iter().flat_map(|kind| match kind {
            FaultKind::Hang => {
                self.hang_requests.iter().map(|requests| (kind, Some(requests))).collect()
            }
            _ => vec![(kind, None)],
        });
        for (index, fault) in faults.collect::<Vec<_>>().into_iter().enumerate() {
            let throttles = self.add_throttles(cluster, &store).await?;
            tokio::time::sleep(if index == 0 {
                run.duration.saturating_sub(run.get_elapsed())
            } else {
                self.interval
            })
            .await;
            let measurement = self.measure_takeover(run, cluster, &store, fault, index).await;
            // Rebalancing needs snapshots, which the throttle would delay indefinitely.
            for id in throttles {
                store.remove_fault(id).await?;
            }
            result = measurement.map(|measurement| measurements.push(measurement));
            if result.is_ok() {
                result = environment.wait_until_restored(cluster).await;
            }
            if result.is_err() {
                break;
            }
        }
        Ok(Box::new(move |samples, report| {
            measurements.into_iter().for_each(|measurement| measurement.analyze(samples, report));
            if let Err(error) = result {
                report.violations.add_violation(format!("the scenario failed: {error:#}"));
            }
        }))
    }

    async fn add_throttles(
        &self,
        cluster: &Cluster,
        store: &ControlClient,
    ) -> Result<Vec<FaultId>> {
        let mut ids = Vec::new();
        if let Some(rate) = self.throttle_checkpoints {
            let fault = Fault::new(FaultEffect::Throttle { bytes_per_second: rate.as_u64() });
            for node in cluster.get_nodes() {
                let fault =
                    fault.clone().with_caller(&node.access_key_id).with_kind(RequestKind::Put);
                ids.push(store.add_fault(fault.with_class(KeyClass::Layers)).await?);
            }
        }
        Ok(ids)
    }

    /// Applies `fault` to the first victim and kills the second, if any. Restores both afterwards.
    async fn measure_takeover(
        &self,
        run: &Arc<Run>,
        cluster: &Cluster,
        store: &ControlClient,
        (fault, hanging_requests): (FaultKind, Option<&HangingRequests>),
        takeover_index: usize,
    ) -> Result<Measurement> {
        let (nodes, owners) = (cluster.get_nodes(), run.balancer.list_owners().await?);
        let is_owner = |node: &Node, database: u32| {
            owners.get(&run.dataset.get_database(database).name) == Some(&node.peer_address)
        };
        let mut candidates: Vec<_> = run.dataset.get_group(LARGE_GROUP).collect();
        match self.probe_all {
            true => candidates.extend(run.dataset.get_group(WORKLOAD_GROUP)),
            false => candidates.extend(run.active_set.list_databases(run.get_elapsed())),
        }
        let victim_count = 1 + usize::from(self.second_kill_after.is_some());
        let mut victims = choose_victims(&nodes, takeover_index, victim_count, |node| {
            candidates.iter().any(|&database| is_owner(node, database))
        })?;
        let zone = victims[0].index % ZONE_COUNT;
        if fault.is_zone_fault() {
            ensure!(victim_count == 1, "--second-kill-after does not apply to a fault of a zone");
            victims = nodes.iter().filter(|node| node.index % ZONE_COUNT == zone).collect();
        }
        let victim_databases: BTreeSet<_> = (0..run.dataset.databases.len() as u32)
            .filter(|&database| victims.iter().any(|node| is_owner(node, database)))
            .collect();
        candidates.retain(|database| victim_databases.contains(database));
        let probed_database_count = candidates.len();
        let worker = run.start_worker(probed_database_count.min(PROBE_CONCURRENCY)).await?;
        let metrics_before = scrape_nodes(&run.balancer).await;

        // The listing's load ends first, and faults keep no fixed phase to the nodes' periodic work.
        let mut rng = create_rng(run.seed, SCENARIO_STREAM + run.get_elapsed().as_secs());
        tokio::time::sleep(Duration::from_secs_f64(rng.random_range(0.5..2.5))).await;

        let victim = victims[0];
        let (mut store_fault, mut kills) = (None, Vec::new());
        let fault_time = run.get_elapsed();
        match fault {
            FaultKind::Kill => kills.push(kill_node(victim)?),
            FaultKind::Pause => victim.pause(),
            FaultKind::CutStore | FaultKind::Hang => {
                let mut fault = Fault::new(FaultEffect::Hang).with_caller(&victim.access_key_id);
                if let Some(requests) = hanging_requests {
                    fault = fault.with_kind(requests.kind).with_class(requests.class);
                }
                store_fault = Some(store.add_fault(fault).await?);
            }
            FaultKind::CutPeers => {
                let peers = (0..run.balancer.nodes.len()).filter(|index| *index != victim.index);
                cluster.get_network().partition_node(victim.index, peers);
            }
            FaultKind::PauseZone => {
                cluster.get_log_store(zone).process.pause();
                victims.iter().for_each(|node| node.pause());
            }
            FaultKind::KillZone => {
                kills = victims.iter().map(|node| kill_node(node)).collect::<Result<_>>()?;
                let store = cluster.get_log_store(zone);
                kills.push(tokio::task::spawn_blocking(move || store.process.kill()));
            }
            FaultKind::All => unreachable!("list_faults expands it"),
        }
        // The probes cover the second victim's databases too, so they must follow its fault.
        if let Some(delay) = self.second_kill_after {
            run.sleep_until(fault_time + delay).await;
            kills.push(kill_node(victims[1])?);
        }
        let mut survivors: Vec<_> = nodes.iter().map(|node| node.index).collect();
        survivors.retain(|index| victims.iter().all(|node| node.index != *index));
        let probes =
            probe_databases(worker.clone(), candidates, victim.index, survivors, fault_time);
        let probing = worker.spawn(probes);
        let probe_result = probing.await?;
        let last_probe_time = run.get_elapsed();
        tokio::time::sleep(fault.get_observation_time()).await;
        let phases_ms = compare_phases(&metrics_before, &scrape_nodes(&run.balancer).await);

        try_join_all(kills).await?;
        cluster.get_log_stores().iter().for_each(|store| store.process.resume());
        victims.iter().for_each(|node| node.resume());
        if let Some(id) = store_fault {
            store.remove_fault(id).await?;
        }
        if fault == FaultKind::CutPeers {
            cluster.get_network().restore_links();
        }
        cluster.start_stopped_nodes(CacheState::Deleted).await?;
        probe_result?;
        let victims = victims.iter().map(|node| node.index).collect();
        let kind_name =
            fault.to_possible_value().expect("no variant is hidden").get_name().to_owned();
        Ok(Measurement {
            fault,
            fault_name: match hanging_requests {
                Some(requests) => format!("{kind_name}-{}", requests.name),
                None => kind_name,
            },
            victims,
            victim_databases,
            probed_database_count,
            fault_time,
            last_probe_time,
            phases_ms,
        })
    }
}

/// Rotates through `nodes`, but skips those that random placement left with nothing to probe.
fn choose_victims<T>(
    nodes: &[T],
    takeover_index: usize,
    victim_count: usize,
    has_active_database: impl Fn(&T) -> bool,
) -> Result<Vec<&T>> {
    ensure!(nodes.iter().any(&has_active_database), "no node owns an active database");
    let rotation = nodes.iter().cycle().skip(takeover_index);
    Ok(rotation.skip_while(|node| !has_active_database(node)).take(victim_count).collect())
}

/// Returns once each of `databases` has acknowledged an update sent through another node.
async fn probe_databases(
    worker: Arc<Worker>,
    databases: Vec<u32>,
    victim: usize,
    survivors: Vec<usize>,
    fault_time: Duration,
) -> Result<()> {
    let (worker, run, survivors) = (&worker, &worker.run, &survivors);
    let start_time = run.get_elapsed();
    let spacing = PROBE_START_PERIOD / databases.len() as u32;
    let probe_database = |(index, database): (u32, u32)| async move {
        run.sleep_until(start_time + spacing * index).await;
        let mut rng = create_rng(run.seed ^ fault_time.as_secs(), database.into());
        while run.get_elapsed() < fault_time + TAKEOVER_TIMEOUT {
            let mut request =
                worker.begin_request(Class::Probe, database, run.get_elapsed(), &mut rng);
            // The health checks notice a paused node only after a second.
            request.route.random_value = survivors[rng.random_range(0..survivors.len())] as u64;
            request.route.excluded_node = Some(victim);
            let commit =
                PreparedCommit::new(run, database, (0, 1), &STANDARD_PAYLOAD_BYTES, &mut rng);
            if worker.send_commit(request, commit).await {
                return Ok(());
            }
            tokio::time::sleep(PROBE_RETRY_INTERVAL).await;
        }
        let name = &run.dataset.get_database(database).name;
        anyhow::bail!("database {name} did not commit within {TAKEOVER_TIMEOUT:?} of the fault")
    };
    // No probe may be dropped in flight, because the ledger needs its outcome.
    let results =
        stream::iter((0..).zip(databases)).map(probe_database).buffer_unordered(PROBE_CONCURRENCY);
    results.collect::<Vec<_>>().await.into_iter().collect()
}

/// Returns the maximum of each phase gauge over the nodes on which it has changed.
fn compare_phases(before: &[Option<Metrics>], after: &[Option<Metrics>]) -> BTreeMap<String, f64> {
    let mut phases_ms = BTreeMap::new();
    for (before, after) in before.iter().zip(after) {
        let (Some(before), Some(after)) = (before, after) else { continue };
        for (series, &seconds) in
            after.0.iter().filter(|(series, value)| before.get_value(series) != **value)
        {
            if let Some(phase) = series.strip_prefix(PHASE_SERIES_PREFIX) {
                let max_ms: &mut f64 =
                    phases_ms.entry(phase.trim_end_matches("\"}").to_owned()).or_default();
                *max_ms = max_ms.max(seconds * 1000.0);
            }
        }
    }
    phases_ms
}

impl Measurement {
    fn analyze(self, samples: &[Sample], report: &mut Report) {
        let end_time = self.last_probe_time + self.fault.get_observation_time();
        let commits = filter_commits(samples, self.fault_time..end_time);
        let is_via_survivor = |commit: &&Sample| !self.victims.contains(&commit.node.into());
        let failures =
            commits.clone().filter(is_via_survivor).filter(|c| c.outcome != Outcome::Success);
        *report.figures.entry("failed_through_survivors".to_owned()).or_default() +=
            failures.count() as f64;
        if self.fault.is_zone_fault() {
            let later_commits = filter_commits(samples, self.last_probe_time..end_time);
            let latencies = report.measure_latencies(later_commits.filter(is_via_survivor));
            report.latencies.entry("commit.zone_down".to_owned()).or_default().merge(&latencies);
        }
        let (affected_commits, bystander_commits): (Vec<&Sample>, Vec<_>) = commits
            .filter(|commit| !self.victims.contains(&commit.node.into()))
            .partition(|commit| self.victim_databases.contains(&commit.database));
        let probes = samples
            .iter()
            .filter(|sample| sample.class == Class::Probe && sample.outcome == Outcome::Success);
        let mut end_times: Vec<_> = probes.map(Sample::get_end_time).collect();
        end_times.retain(|time| (self.fault_time..=self.last_probe_time).contains(time));
        end_times.sort();
        let get_progress_ms = |percent: usize| {
            let time = end_times.get(end_times.len() * percent / 100);
            time.map_or(0.0, |time| (*time - self.fault_time).as_secs_f64() * 1000.0)
        };
        let takeover = report::Takeover {
            progress_ms: [0, 50, 99].map(get_progress_ms),
            victims: self.victims,
            fault_time_s: self.fault_time.as_secs_f64(),
            duration_ms: (self.last_probe_time - self.fault_time).as_secs_f64() * 1000.0,
            probed_database_count: self.probed_database_count,
            failed_commit_count: affected_commits
                .iter()
                .filter(|commit| commit.outcome != Outcome::Success)
                .count() as u64,
            phases_ms: self.phases_ms,
            bystanders: report.measure_latencies(bystander_commits),
            fault: self.fault_name,
        };
        // The probes end at once after a hang that stops only later commits.
        let longest_us = affected_commits.iter().map(|commit| commit.latency_us).max().unwrap_or(0);
        let longest_ms = f64::from(longest_us) / 1000.0;
        let affected_latencies = report.measure_latencies(affected_commits);
        report
            .latencies
            .entry("commit.taken_over".to_owned())
            .or_default()
            .merge(&affected_latencies);
        report
            .latencies
            .entry("commit.bystander".to_owned())
            .or_default()
            .merge(&takeover.bystanders);
        for (name, value) in [
            (
                format!("worst_{}_takeover_ms", takeover.fault.replace('-', "_")),
                takeover.duration_ms.max(longest_ms),
            ),
            ("worst_bystander_p99_ms".to_owned(), takeover.bystanders.p99_ms),
        ] {
            let worst = report.figures.entry(name).or_default();
            *worst = worst.max(value);
        }
        report.add_event(self.fault_time, format!("{} {}", takeover.fault, takeover.victims[0]));
        report.takeovers.push(takeover);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_victim_has_an_active_database() {
        let choose = |index| choose_victims(&[0, 1, 2], index, 2, |node| *node != 0).unwrap();
        assert_eq!([0, 1, 2, 3].map(choose), [[&1, &2], [&1, &2], [&2, &0], [&1, &2]]);
        assert!(choose_victims(&[0, 1], 0, 1, |_| false).is_err());
    }
}

//! Measures where the time of a takeover goes, at the whole standard load. `journal/takeover-time.md` has the results.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use flotilla_format::{DatabaseName, IncarnationId, NodeStatus};
use futures::future::{join, join_all};

use super::dataset::{Write, format_database_name};
use super::load::{CommitSample, Load, LoadConfig, run_under_load};
use crate::client::Target;
use crate::environment::{Effect, Interception, Method, Phase, StoreRequest};
use crate::executor::{get_time, random, run_to_completion, sleep, wait_until};
use crate::failure::{Failure, require};
use crate::statistics::{collect_statistics, get_statistics};

/// Links of 60 MB/s.
const STANDARD_LOAD: LoadConfig = LoadConfig {
    node_count: 3,
    shards_per_node: 341,
    databases_per_node: 2000,
    database_bytes: 60_000,
    insert_share: 0.4,
    scale_divisor: 1,
    scales_base_load: true,
    link_ratio: 2.3,
    has_zones: false,
    disk_cache_bytes: None,
};
/// A snapshot period, so that the backlog has its steady size.
const TIME_BEFORE_FAULT: Duration = Duration::from_secs(50);
/// The probes start during this time, as those of `flotilla-load takeover` do.
const PROBE_START_PERIOD: Duration = Duration::from_millis(400);
const OBSERVATION_TIME: Duration = Duration::from_secs(1);
const STEP_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum TakeoverFault {
    Kill,
    Pause,
    CutStore,
    HangPutLog,
    HangGetLayers,
    /// Three zones with a node each, and unlimited links. Only the last fault can be this one.
    KillZone,
    CutZone,
}

impl TakeoverFault {
    fn is_zone_fault(self) -> bool {
        matches!(self, Self::KillZone | Self::CutZone)
    }
}

/// All times are from the fault.
pub struct TakeoverReport {
    fault: TakeoverFault,
    /// When the log was frozen and sealed, and the last shard claimed.
    phase_times: [Duration; 3],
    /// When the first, 50%, 90% and all of the node's databases had committed.
    probe_times: [Duration; 4],
    /// Of the survivors' databases, until `OBSERVATION_TIME` after the takeover.
    bystander_percentiles: [Duration; 2],
    /// Of slots, of segments and blobs, and of packs, by all nodes.
    downloaded_bytes: [u64; 3],
}

impl TakeoverReport {
    pub const HEADER: &str = "fault           ms: frozen  sealed claimed   first     50%     90%    last  bystander p50     p99  MB: slots records   pages";
}

impl fmt::Display for TakeoverReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:<18}", format!("{:?}", self.fault))?;
        for time in self.phase_times.iter().chain(&self.probe_times) {
            write!(formatter, "{:>8}", time.as_millis())?;
        }
        let [p50, p99] = self.bystander_percentiles.map(|time| time.as_secs_f64() * 1e3);
        let [slots, records, pages] = self.downloaded_bytes.map(|bytes| bytes / 1_000_000);
        write!(formatter, "{p50:>15.1}{p99:>8.1}{slots:>11}{records:>8}{pages:>8}")
    }
}

/// Applies `faults` to the nodes in turn, each `interval` after the previous victim has its shards back.
pub fn measure_takeovers(
    seed: u64,
    faults: Vec<TakeoverFault>,
    interval: Duration,
    report: impl Fn(TakeoverReport) + 'static,
) -> Result<(), Failure> {
    let config = match faults.iter().any(|fault| fault.is_zone_fault()) {
        true => LoadConfig { has_zones: true, link_ratio: 100.0, ..STANDARD_LOAD },
        false => STANDARD_LOAD,
    };
    let run = run_under_load(config, async move |load| {
        sleep(TIME_BEFORE_FAULT).await;
        for (index, &fault) in faults.iter().enumerate() {
            if index > 0 {
                wait_until_restored(load).await?;
                sleep(interval).await;
            }
            sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(1))).await;
            report(measure_takeover(load, fault, index % config.node_count).await?);
        }
        Ok(())
    });
    collect_statistics(|| run_to_completion(seed, run)).0.output?
}

async fn wait_until_restored(load: &Load) -> Result<(), Failure> {
    let (cluster, start_time) = (&load.cluster, get_time());
    cluster.start_machines(cluster.machines.len()).await?;
    let has_share = |count: u32| 10 * count >= 8 * load.config.shards_per_node;
    while !cluster.machines.iter().all(|machine| has_share(machine.get_shard_count())) {
        require(get_time() < start_time + STEP_TIMEOUT, || "a node lacks shards".to_owned())?;
        sleep(Duration::from_millis(200)).await;
    }
    tracing::info!(duration = ?get_time() - start_time, "the node has its shards back");
    Ok(())
}

/// Returns the interceptions that keep the fault in place.
fn inject_fault(load: &Load, fault: TakeoverFault, victim: usize) -> Vec<Interception> {
    let (cluster, machine) = (&load.cluster, &load.cluster.machines[victim]);
    match fault {
        TakeoverFault::Kill => machine.kill(),
        TakeoverFault::Pause => machine.get_process().expect("it runs").id.pause_after(0),
        TakeoverFault::CutStore => {
            let is_match = move |request: &StoreRequest| request.machine == victim;
            return vec![cluster.intercept_store(Phase::Request, Effect::Hold, is_match)];
        }
        TakeoverFault::HangPutLog => {
            return vec![cluster.hold_requests(victim, Method::Put, "log/")];
        }
        TakeoverFault::HangGetLayers => {
            machine.disk.erase();
            return vec![cluster.hold_requests(victim, Method::Get, "layers/")];
        }
        TakeoverFault::KillZone => {
            machine.kill();
            cluster.destroy_bucket(victim, true);
        }
        TakeoverFault::CutZone => return cluster.cut_zone(victim),
    }
    Vec::new()
}

fn count_downloaded_bytes() -> [u64; 3] {
    let statistics = get_statistics();
    let count = |class: &str| statistics.get_count(&format!("store_bytes.get.{class}"));
    [count("log"), count("segments") + count("blobs"), count("layers")]
}

fn list_owned_databases(load: &Load, owner: IncarnationId) -> BTreeSet<usize> {
    let cluster = &load.cluster;
    let is_owned = |database: &usize| {
        let name: DatabaseName = format_database_name(*database).parse().expect("it is valid");
        let manifest = cluster.read_manifest(name.get_shard(cluster.config.shard_count));
        manifest.is_some_and(|manifest| manifest.owner == Some(owner))
    };
    (0..load.dataset.get_database_count()).filter(is_owned).collect()
}

async fn measure_takeover(
    load: &Load,
    fault: TakeoverFault,
    victim: usize,
) -> Result<TakeoverReport, Failure> {
    let (cluster, machine) = (&load.cluster, &load.cluster.machines[victim]);
    let owner = machine.get_incarnation().ok_or("the victim is not running".to_owned())?;
    let (databases, initial_bytes) = (list_owned_databases(load, owner), count_downloaded_bytes());
    load.samples.replace(Some(Vec::new()));
    tracing::info!(?fault, victim, database_count = databases.len(), "injecting a fault");
    let (start_time, interceptions) = (get_time(), inject_fault(load, fault, victim));
    let probe_database = async |(index, &database): (usize, &usize)| {
        sleep(PROBE_START_PERIOD * index as u32 / databases.len() as u32).await;
        let target = Target::AnyExcept(victim);
        let result =
            load.dataset.send_write(cluster, target, database, Write::UpdateRandomRow).await;
        result.map(|()| get_time() - start_time).map_err(|error| error.message)
    };
    let watch_phases = async {
        let get_status = || cluster.read_node_record(owner).map(|record| record.status);
        let survivors = || cluster.machines.iter().filter(|machine| machine.index != victim);
        let measure_phase = async |is_complete: &dyn Fn() -> bool| {
            wait_until(STEP_TIMEOUT / 10, is_complete).await;
            get_time() - start_time
        };
        [
            measure_phase(&|| get_status() != Some(NodeStatus::Live)).await,
            measure_phase(&|| get_status() == Some(NodeStatus::Sealed)).await,
            measure_phase(&|| {
                survivors().map(|machine| machine.get_shard_count()).sum::<u32>()
                    == cluster.config.shard_count
            })
            .await,
        ]
    };
    let (probe_times, phase_times) =
        join(join_all(databases.iter().enumerate().map(probe_database)), watch_phases).await;
    let final_bytes = count_downloaded_bytes();
    sleep(OBSERVATION_TIME).await;
    let is_bystander =
        |sample: &CommitSample| sample.machine != victim && !databases.contains(&sample.database);
    let samples = load.samples.take().into_iter().flatten().filter(is_bystander);
    let samples: Vec<_> = samples.collect();
    let mut periods = BTreeMap::<_, Vec<_>>::new();
    for sample in &samples {
        let index = sample.start_time.saturating_sub(start_time).as_millis() / 100;
        periods.entry(index).or_default().push(sample.duration);
    }
    let p99s = periods.into_values().map(|times| compute_percentiles(times, [99])[0].as_millis());
    tracing::warn!("the bystanders' p99 in each 100 ms: {:?}", Vec::from_iter(p99s));
    let latencies = samples.iter().map(|sample| sample.duration).collect();
    machine.kill();
    machine.disk.erase();
    interceptions.into_iter().for_each(Interception::discard_messages);
    let probe_times = probe_times.into_iter().collect::<Result<_, _>>()?;
    Ok(TakeoverReport {
        fault,
        phase_times,
        probe_times: compute_percentiles(probe_times, [0, 50, 90, 100]),
        bystander_percentiles: compute_percentiles(latencies, [50, 99]),
        downloaded_bytes: [0, 1, 2].map(|index| final_bytes[index] - initial_bytes[index]),
    })
}

fn compute_percentiles<const COUNT: usize>(
    mut times: Vec<Duration>,
    percentages: [usize; COUNT],
) -> [Duration; COUNT] {
    times.sort();
    percentages.map(|percentage| times[(times.len() - 1) * percentage / 100])
}

//! Every combination of a store, a kind of request, one node or all, a fault and a kill. A seed selects one cell.

use std::collections::BTreeSet;
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::{OperationKind, Outcome};
use futures::future::{join, join_all};
use strum::VariantArray;

use super::failure_rule::{REGIONAL_DELAY, RequestKind, WRITE_INTERVAL};
use super::script::{require_duration, require_success, run_script};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::Method::{Delete, Get, List, Put};
use crate::environment::{ARCHIVE_BUCKET, Effect, Interception, Phase, ZONE_COUNT};
use crate::executor::{get_time, random, sleep, start_task};
use crate::failure::{Failure, require};
use crate::statistics::get_statistics;

const MACHINE_COUNT: usize = 3;
/// A third has commits before the fault, a third has blobs too, and a third is in no cache when the fault begins.
const DATABASE_COUNT: usize = 12;
const MAX_LATENCY: Duration = Duration::from_secs(5);
/// A longer write fails with another message, which the tests do not accept as a slow successor.
const MAX_SLOW_SUCCESSOR_LATENCY: Duration = Duration::from_secs(9);
const WARM_UP_DURATION: Duration = Duration::from_secs(2);
const FAULT_DURATION: Duration = Duration::from_secs(12);
/// A false verdict is most likely when the nodes recover at different times.
const RECOVERY_DURATION: Duration = Duration::from_secs(2);
const LARGE_REQUEST_BYTES: usize = 16 << 10;
/// The first two are those of the log, and the first four have large objects.
const PREFIXES: [&str; 8] =
    ["log/", "blobs/", "segments/", "layers/", "shards/", "manifest-", "nodes/", "heartbeats/"];

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
pub enum FaultyStore {
    /// The main bucket of a cluster without log buckets.
    OnlyBucket,
    MainBucket,
    OneLogBucket,
    AllLogBuckets,
    Archive,
}

impl FaultyStore {
    fn list_request_kinds(self) -> Vec<RequestKind> {
        let prefixes = match self {
            Self::OnlyBucket => &PREFIXES[..],
            Self::MainBucket => &PREFIXES[2..],
            Self::OneLogBucket | Self::AllLogBuckets => &PREFIXES[..2],
            Self::Archive => &[],
        };
        let methods = [None, Some(Put), Some(Get), Some(List), Some(Delete)];
        let split_prefix = |&prefix| [Put, Get].map(|method| RequestKind(Some(method), prefix));
        let kinds = methods.map(|method| RequestKind(method, "")).into_iter();
        kinds.chain(prefixes.iter().flat_map(split_prefix)).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
enum Fault {
    Slow,
    Failing,
    Hanging,
    /// From 10% to 97% of the requests.
    PartlyHanging,
    /// The requests with at least `LARGE_REQUEST_BYTES`.
    LargeHanging,
}

#[derive(Clone, Copy)]
pub struct MatrixCell {
    pub store: FaultyStore,
    kind: RequestKind,
    fault: Fault,
    pub is_shared: bool,
    /// A node dies during the fault. Unless all share the fault, it is a healthy one.
    has_kill: bool,
}

impl fmt::Display for MatrixCell {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { store, kind: RequestKind(method, prefix), fault, .. } = self;
        let method = method.map_or("any".to_owned(), |method| method.to_string());
        let nodes = if self.is_shared { "all nodes" } else { "one node" };
        let kill = if self.has_kill { ", kill" } else { "" };
        write!(formatter, "{store:?}, {method} {prefix}*, {fault:?}, {nodes}{kill}")
    }
}

/// Seed `n` of `Scenario::FaultMatrix` runs the cell with index `n` modulo their number.
pub fn list_matrix_cells() -> Vec<MatrixCell> {
    let mut cells = Vec::new();
    for &store in FaultyStore::VARIANTS {
        for kind in store.list_request_kinds() {
            let has_bodies =
                !matches!(kind.0, Some(List | Delete)) && !PREFIXES[4..].contains(&kind.1);
            for &fault in
                Fault::VARIANTS.iter().filter(|f| has_bodies || **f != Fault::LargeHanging)
            {
                let variants = [(false, false), (false, true), (true, false), (true, true)];
                cells.extend(variants.map(|(is_shared, has_kill)| MatrixCell {
                    store,
                    kind,
                    fault,
                    is_shared,
                    has_kill,
                }));
            }
        }
    }
    cells
}

fn has_blobs(database: usize) -> bool {
    database % 3 == 1
}

fn is_cold(database: usize) -> bool {
    database % 3 == 2
}

impl MatrixCell {
    /// Returns whether every node has the fault in a request without which `database` cannot commit.
    fn blocks_database(self, database: usize, is_orphan: bool) -> bool {
        let is_needed = |method, prefix| match (method, prefix) {
            (Put, "log/") => true,
            (Put, "blobs/") => has_blobs(database),
            (Get, "layers/") => is_cold(database) || is_orphan,
            (Put, "layers/") | (_, "heartbeats/") | (List | Delete, _) => false,
            (Put | Get, _) => is_orphan,
        };
        let RequestKind(method, prefix) = self.kind;
        let is_blocking = |other: &RequestKind| {
            !other.1.is_empty()
                && other.1.starts_with(prefix)
                && other.0.is_some_and(|m| method.unwrap_or(m) == m && is_needed(m, other.1))
        };
        self.is_shared
            && self.store != FaultyStore::OneLogBucket
            && self.store.list_request_kinds().iter().any(is_blocking)
    }

    /// Returns the interception, and a description of its random parameters.
    fn inject_fault(self, cluster: &Cluster, machine: usize) -> (Interception, String) {
        let effect = match self.fault {
            Fault::Slow => Effect::Delay(random::generate_log_uniform_duration(128..4096)),
            Fault::Failing => Effect::Fail,
            _ => Effect::Hold,
        };
        let probability = match self.fault {
            Fault::PartlyHanging => random::choose_item(&[0.1, 0.3, 0.5, 0.7, 0.9, 0.97]),
            _ => 1.0,
        };
        let phase = random::choose_item(&[Phase::Request, Phase::Response]);
        let log_bucket = random::generate_integer(0..ZONE_COUNT);
        let interception = cluster.intercept_store(phase, effect, move |request| {
            let is_in_store = match self.store {
                FaultyStore::OnlyBucket | FaultyStore::MainBucket => request.bucket.is_none(),
                FaultyStore::OneLogBucket => request.bucket == Some(log_bucket),
                FaultyStore::AllLogBuckets => request.bucket.is_some_and(|n| n < ZONE_COUNT),
                FaultyStore::Archive => request.bucket == Some(ARCHIVE_BUCKET),
            };
            let is_large = request.body.len().max(request.download_bytes) >= LARGE_REQUEST_BYTES;
            is_in_store
                && self.kind.is_match(request)
                && (self.is_shared || request.machine == machine)
                && (is_large || self.fault != Fault::LargeHanging)
                && random::generate_bool(probability)
        });
        (interception, format!("{effect:?} of {probability} of the {phase:?} phases"))
    }

    fn configure_cluster(self) -> ClusterConfig {
        let mut config = ClusterConfig::new(MACHINE_COUNT, 9, DATABASE_COUNT);
        // The seed's parity selects the kill.
        config.node.history_retention = Duration::from_secs(random::choose_item(&[0, 86_400]));
        config.node.snapshot_period = Duration::from_secs(random::choose_item(&[2, 40]));
        config.node.has_standbys = random::generate_bool(0.5);
        config.workload.payload_bytes = 16..400;
        config.workload.large_payload_bytes = 70_000..100_000;
        config.has_archive = self.store == FaultyStore::Archive;
        let has_zones = match self.store {
            FaultyStore::Archive => random::generate_bool(0.5),
            store => store != FaultyStore::OnlyBucket,
        };
        if has_zones { config.with_zones() } else { config }
    }
}

struct WriteResult {
    database: usize,
    start_time: Duration,
    end_time: Duration,
    outcome: Outcome,
}

/// Writes to the databases, open loop, from now until `RECOVERY_DURATION` after the fault.
async fn run_writes(cluster: &Rc<Cluster>, target: Target) -> Vec<WriteResult> {
    let (fault_time, mut writes) = (get_time() + WARM_UP_DURATION, Vec::new());
    let duration = WARM_UP_DURATION + FAULT_DURATION + RECOVERY_DURATION;
    for round in 0..duration.div_duration_f64(WRITE_INTERVAL) as usize {
        let start_time = get_time();
        for database in (0..DATABASE_COUNT).filter(|d| start_time >= fault_time || !is_cold(*d)) {
            let is_large = has_blobs(database) && (round + database) % 16 == 0;
            let kind = if is_large { OperationKind::LargeWrite } else { OperationKind::Write };
            let write = cluster.run_operation(target, kind, database);
            writes.push(start_task(async move {
                let outcome = write.await;
                WriteResult { database, start_time, end_time: get_time(), outcome }
            }));
        }
        sleep(WRITE_INTERVAL).await;
    }
    join_all(writes).await
}

/// Every write through a node that is healthy, or has only a shared fault, must succeed within `MAX_LATENCY`. If no
/// node could serve it, that time begins at the fault's end. Only a node with a fault of its own may lose its shards.
pub async fn run_matrix_cell() -> Result<(), Failure> {
    let cells = list_matrix_cells();
    let cell = cells[(random::get_seed() % cells.len() as u64) as usize];
    let result = run_script(cell.configure_cluster(), async |cluster| {
        restart_with_empty_caches(cluster).await?;
        check_cell(cluster, cell).await
    });
    result.await.map_err(|failure| Failure {
        description: format!("{cell}: {}", failure.description),
        ..failure
    })
}

async fn restart_with_empty_caches(cluster: &Rc<Cluster>) -> Result<(), Failure> {
    // The last node to leave writes a snapshot of each shard, so that a first request needs a download.
    join_all(cluster.machines.iter().map(|machine| machine.shut_down())).await;
    cluster.machines.iter().for_each(|machine| machine.disk.erase());
    if cluster.config.log_bucket_numbers.is_some() || random::generate_bool(0.5) {
        cluster.store.profile.lock().main_bucket_delay = REGIONAL_DELAY;
    }
    cluster.start_machines(MACHINE_COUNT).await?;
    sleep(random::generate_duration(Duration::from_secs(5)..Duration::from_secs(6))).await;
    Ok(())
}

async fn check_cell(cluster: &Rc<Cluster>, cell: MatrixCell) -> Result<(), Failure> {
    let faulty_index = cluster.find_owner(random::generate_integer(0..DATABASE_COUNT))?.index;
    let (victim_index, healthy_index) =
        ((faulty_index + 1) % MACHINE_COUNT, (faulty_index + 2) % MACHINE_COUNT);
    let target = match (cell.is_shared, cell.has_kill) {
        (false, false) => Target::AnyExcept(faulty_index),
        (false, true) => Target::Only(healthy_index),
        (true, false) => Target::Any,
        (true, true) => Target::AnyExcept(victim_index),
    };
    let incarnations = cluster.list_incarnations();
    let run_fault = async {
        sleep(WARM_UP_DURATION).await;
        let (fault, description) = cell.inject_fault(cluster, faulty_index);
        tracing::info!(%cell, description, faulty_index, "the fault begins");
        let (end_time, mut orphans) = (get_time() + FAULT_DURATION, BTreeSet::new());
        if cell.has_kill {
            sleep(random::generate_duration(Duration::ZERO..FAULT_DURATION / 3)).await;
            let is_orphan = |d: &_| cluster.find_owner(*d).is_ok_and(|o| o.index == victim_index);
            orphans = (0..DATABASE_COUNT).filter(is_orphan).collect();
            cluster.machines[victim_index].kill();
        }
        sleep(end_time - get_time()).await;
        if random::generate_bool(0.5) {
            fault.discard_messages();
        }
        (description, end_time, orphans)
    };
    let (writes, (description, fault_end, orphans)) =
        join(run_writes(cluster, target), run_fault).await;

    for (index, incarnation) in cluster.list_incarnations().into_iter().enumerate() {
        let may_change =
            index == faulty_index && !cell.is_shared || index == victim_index && cell.has_kill;
        require(may_change || incarnation == incarnations[index], || {
            format!("the healthy node {index} was fenced beside {description}")
        })?;
    }
    let slow_count = get_statistics().get_count("flotilla_capacity_reductions_total");
    require(!cell.is_shared || slow_count == 0, || {
        format!("a node was found slow beside {description}")
    })?;
    let get_latency = |write: &&WriteResult| {
        let is_blocked = cell.blocks_database(write.database, orphans.contains(&write.database));
        let start_time =
            if is_blocked { fault_end.max(write.start_time) } else { write.start_time };
        write.end_time.saturating_sub(start_time)
    };
    let slowest = writes.iter().max_by_key(get_latency).expect("the load has writes");
    let WriteResult { database, start_time, .. } = slowest;
    let description = format!("beside {description}, a write");
    let (latency, slowest_description) = (
        get_latency(&slowest),
        format!("{description} to database {database} at {start_time:.1?}"),
    );
    require_success(&description, writes.into_iter().map(|write| write.outcome))?;
    require(latency <= MAX_SLOW_SUCCESSOR_LATENCY, || {
        format!("{slowest_description} stalled for {latency:?}")
    })?;
    require_duration(&slowest_description, latency, MAX_LATENCY)
}

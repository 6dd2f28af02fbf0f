//! Steps that the scripted scenarios share.

use std::rc::Rc;
use std::time::Duration;

use flotilla_checker::{OperationKind, Outcome};
use flotilla_format::IncarnationId;
use flotilla_format::keys::{format_heartbeat_key, format_node_key};
use futures::future::join_all;

use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Interception, Method, Network, Phase};
use crate::executor::{self, ProcessId, run_with_timeout, sleep, wait_until};
use crate::failure::{Failure, require};
use crate::machine::Machine;

/// Long enough for the shards of a new cluster to spread over its nodes.
const SETTLING_TIME: Duration = Duration::from_secs(4);
const STEP_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs `script` on a settled cluster whose store has no stalls, and then verifies the cluster.
pub async fn run_script(
    mut config: ClusterConfig,
    script: impl AsyncFnOnce(&Rc<Cluster>) -> Result<(), Failure>,
) -> Result<(), Failure> {
    config.workload = config.workload.with_single_request_operations();
    let cluster = Cluster::new(config);
    cluster.store.profile.lock().stall_probability = 0.0;
    cluster.start_machines(cluster.machines.len()).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    sleep(SETTLING_TIME).await;
    let script_result = script(&cluster).await;
    // A violation of a guarantee says more than a step that did not go as scripted.
    cluster.verify().await.and(script_result)
}

/// The incarnation that a manifest names, and its machine.
pub struct Owner {
    pub machine: Rc<Machine>,
    pub index: usize,
    pub incarnation: IncarnationId,
}

impl Cluster {
    pub(super) fn find_owner(&self, database: usize) -> Result<Owner, Failure> {
        let manifest = self.read_manifest(self.get_shard(database));
        let owner = manifest.and_then(|manifest| {
            let incarnation = manifest.owner?;
            let index = Network::parse_address(&self.read_node_record(incarnation)?.peer_address);
            Some(Owner { machine: self.machines[index].clone(), index, incarnation })
        });
        owner.ok_or_else(|| format!("database {database} has no owner").into())
    }

    pub(super) fn list_incarnations(&self) -> Vec<Option<IncarnationId>> {
        self.machines.iter().map(|machine| machine.get_incarnation()).collect()
    }

    /// Starts an operation of `kind` on every database at once.
    pub(super) fn run_on_all_databases(
        self: &Rc<Self>,
        target: Target,
        kind: OperationKind,
    ) -> impl Future<Output = Vec<Outcome>> + use<> {
        let databases = 0..self.config.workload.database_count;
        join_all(databases.map(|database| self.run_operation(target, kind, database)))
    }

    pub async fn write_all_databases(self: &Rc<Self>, target: Target) -> Result<(), Failure> {
        require_success("a write", self.run_on_all_databases(target, OperationKind::Write).await)
    }

    /// Holds the requests of `machine` with `method` for keys under `prefix`.
    pub(super) fn hold_requests(
        &self,
        machine: usize,
        method: Method,
        prefix: &'static str,
    ) -> Interception {
        self.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == machine && request.is_request_for(method, prefix)
        })
    }

    /// Holds the uploads of `machine` under `prefix`, but not its probes, so that it keeps its shards.
    pub(super) fn hold_real_uploads(&self, machine: usize, prefix: &'static str) -> Interception {
        self.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == machine && request.is_real_upload(prefix)
        })
    }

    /// Emulates a bucket with 100,000 packs, whose listing has 100 sequential pages of 100 ms.
    pub(super) fn delay_listing_of_all_packs(&self) -> Interception {
        self.intercept_store(Phase::Request, Effect::Delay(Duration::from_secs(10)), |request| {
            request.method == Method::List && request.key == "layers/"
        })
    }

    /// Pauses `owner` with its clock stopped while it uploads a snapshot, which the interception holds.
    pub(super) async fn pause_during_snapshot(
        self: &Rc<Self>,
        owner: &Owner,
    ) -> Result<(ProcessId, Interception), Failure> {
        let process = owner.machine.get_process().ok_or("the owner has no process".to_owned())?.id;
        let held_snapshot = self.hold_requests(owner.index, Method::Put, "layers/");
        self.write_all_databases(Target::Any).await?;
        wait_for_match(&held_snapshot).await?;
        process.pause_after(0);
        process.adjust_clock(Duration::ZERO, 0);
        Ok((process, held_snapshot))
    }

    /// Keeps `owner` from learning through its node record that it is fenced.
    pub(super) fn hide_node_record(&self, owner: &Owner) -> Interception {
        let (machine, key) = (owner.index, format_node_key(owner.incarnation));
        self.intercept_store(Phase::Request, Effect::Hold, move |request| {
            request.machine == machine && request.key == key
        })
    }

    /// Waits until the garbage collector has finished with the log of `incarnation`.
    pub(super) async fn wait_for_collection(
        &self,
        incarnation: IncarnationId,
    ) -> Result<(), Failure> {
        let key = format_heartbeat_key(incarnation);
        wait_for_condition("the collection of a log", || self.store.get_object(&key).is_none())
            .await
    }
}

pub async fn wait_for_condition(
    description: &str,
    condition: impl FnMut() -> bool,
) -> Result<(), Failure> {
    let is_met = wait_until(STEP_TIMEOUT, condition).await;
    require(is_met, || format!("{description} did not happen within {STEP_TIMEOUT:?}"))
}

pub async fn wait_for_match(interception: &Interception) -> Result<(), Failure> {
    let is_matched = run_with_timeout(STEP_TIMEOUT, interception.wait_for_match()).await.is_some();
    require(is_matched, || format!("no request matched the interception within {STEP_TIMEOUT:?}"))
}

pub fn require_success(
    description: &str,
    outcomes: impl IntoIterator<Item = Outcome>,
) -> Result<(), Failure> {
    match outcomes.into_iter().find(|outcome| *outcome != Outcome::Succeeded) {
        Some(outcome) => Err(format!("{description} has the outcome {outcome:?}").into()),
        None => Ok(()),
    }
}

/// Returns the output of `future` and how long it took.
pub async fn measure_duration<T>(future: impl Future<Output = T>) -> (T, Duration) {
    let start_time = executor::get_time();
    (future.await, executor::get_time() - start_time)
}

pub fn require_duration(
    description: &str,
    duration: Duration,
    limit: Duration,
) -> Result<(), Failure> {
    require(duration <= limit, || {
        format!("{description} took {duration:?}, expected at most {limit:?}")
    })
}

//! The machines, store, network and checked workload of one run.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use flotilla_checker::{Workload, WorkloadConfig, get_database_name};
use flotilla_format::keys::{LOG_BUCKETS_KEY, format_manifest_key, format_node_key};
use flotilla_format::{
    DatabaseName, IncarnationId, LogBucketRegistry, Manifest, NodeRecord, ShardId, StoredFormat,
};
use flotilla_node::{NodeConfig, NodeError};
use flotilla_runtime::Runtime;
use flotilla_store::LogBuckets;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};

use crate::copies::DatabaseCopy;
use crate::environment::{
    Effect, Interception, LinkProfile, Network, Phase, SimulatedPlatform, Store, StoreRequest,
    ZONE_COUNT,
};
use crate::executor::{ProcessId, random, wait_until};
use crate::failure::{Failure, require};
use crate::faults::RepairFindings;
use crate::machine::{Machine, run_in_process};

pub const DEFAULT_CLIENT_TIMEOUT: Duration = Duration::from_secs(90);
/// The machine index in the store requests of `run_store_tool`.
pub const TOOL_MACHINE: usize = 9999;
const START_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub machine_count: usize,
    pub shard_count: u32,
    pub node: NodeConfig,
    pub workload: WorkloadConfig,
    /// The numbers of the first log buckets. `None` if the run never has any.
    pub log_bucket_numbers: Option<Vec<usize>>,
    pub has_archive: bool,
}

impl ClusterConfig {
    /// Has the default node settings, and payloads that are small enough for cheap runs. An odd seed has no history,
    /// which would hide an early deletion.
    pub fn new(machine_count: usize, shard_count: u32, database_count: usize) -> Self {
        let workload = WorkloadConfig {
            payload_bytes: 16..1500,
            large_payload_bytes: 70_000..400_000,
            ..WorkloadConfig::new(random::generate_u64(), database_count)
        };
        let mut node = NodeConfig::new(String::new());
        node.history_retention *= u32::from(random::get_seed().is_multiple_of(2));
        Self {
            machine_count,
            shard_count,
            node,
            workload,
            log_bucket_numbers: None,
            has_archive: false,
        }
    }

    /// For a run that counts stored objects, or whose history would not fit in memory.
    pub fn without_history(mut self) -> Self {
        self.node.history_retention = Duration::ZERO;
        self
    }

    pub fn with_zones(self) -> Self {
        Self { log_bucket_numbers: Some((0..ZONE_COUNT).collect()), ..self }
    }
}

pub struct Cluster {
    pub config: ClusterConfig,
    pub store: Arc<Store>,
    pub network: Arc<Network>,
    pub machines: Vec<Rc<Machine>>,
    pub workload: Workload,
    /// How long a client waits for a response.
    pub client_timeout: Cell<Duration>,
    /// Whether the run draws `Fault::WallClock`.
    pub has_wall_clock_faults: Cell<bool>,
    pub repair_findings: RepairFindings,
    pub copies: RefCell<Vec<DatabaseCopy>>,
    /// No fault damages the store, so no client may get status 500.
    pub first_server_error: OnceCell<NodeError>,
    /// Each log bucket that has lost its objects, and the outage of one that never answers again.
    pub destroyed_buckets: RefCell<BTreeMap<usize, Option<Interception>>>,
    pending_operations: RefCell<Vec<LocalBoxFuture<'static, ()>>>,
}

impl Cluster {
    /// Creates the machines without starting them.
    pub fn new(config: ClusterConfig) -> Rc<Self> {
        tracing::info!("{config:?}");
        let (store, network): (Arc<Store>, Arc<Network>) = Default::default();
        store.log_buckets.lock().configured_numbers = config.log_bucket_numbers.clone();
        store.log_buckets.lock().has_archive = config.has_archive;
        let create_machine = |index| {
            let node_config = config.node.clone();
            Machine::new(index, node_config, config.shard_count, store.clone(), network.clone())
        };
        let machines = (0..config.machine_count).map(create_machine).map(Rc::new).collect();
        let workload = Workload::new(config.workload.clone());
        Rc::new(Self {
            config,
            store,
            network,
            machines,
            workload,
            client_timeout: Cell::new(DEFAULT_CLIENT_TIMEOUT),
            has_wall_clock_faults: Cell::new(false),
            repair_findings: RepairFindings::default(),
            copies: RefCell::default(),
            first_server_error: OnceCell::new(),
            destroyed_buckets: RefCell::default(),
            pending_operations: RefCell::default(),
        })
    }

    /// Starts the first `machine_count` machines and waits until each reports that it is ready.
    pub async fn start_machines(&self, machine_count: usize) -> Result<(), Failure> {
        let machines = &self.machines[..machine_count];
        machines.iter().for_each(Machine::start);
        let is_ready = wait_until(START_TIMEOUT, || machines.iter().all(|m| m.has_started())).await;
        require(is_ready, || format!("some nodes are not ready after {START_TIMEOUT:?}"))
    }

    pub fn get_running_machines(&self) -> Vec<Rc<Machine>> {
        self.machines.iter().filter(|machine| machine.get_process().is_some()).cloned().collect()
    }

    pub fn set_link_profiles(&self, profile: LinkProfile) {
        for machine in &self.machines {
            *self.store.get_link(machine.index).profile.lock() = profile;
        }
    }

    /// Makes `verify` wait for `operations`, which run by themselves.
    pub fn add_pending_operations(&self, operations: impl Future + 'static) {
        self.pending_operations.borrow_mut().push(operations.map(drop).boxed_local());
    }

    pub async fn wait_for_pending_operations(&self) {
        join_all(self.pending_operations.take()).await;
    }

    /// Runs `tool` in a process that has access to the store, but is no member of the cluster.
    pub async fn run_store_tool<T: 'static>(
        &self,
        tool: impl AsyncFnOnce(flotilla_store::Store) -> T + 'static,
    ) -> T {
        let process = ProcessId::create("tool".to_owned());
        let runtime = Runtime::new(Arc::new(SimulatedPlatform::new(process)));
        let backends = self.store.connect(TOOL_MACHINE, process);
        let store = flotilla_store::Store::new(runtime, &backends);
        let settings = self.store.create_log_bucket_settings(TOOL_MACHINE, process);
        let current = self.read_log_bucket_registry().unwrap_or_default().current;
        let log_buckets = settings.map(|settings| {
            LogBuckets::connect(store.get_runtime().clone(), settings, &current)
                .expect("the URLs are valid")
        });
        run_in_process(process, tool(store.with_log_buckets(log_buckets)))
            .await
            .expect("no fault kills a tool")
    }

    /// Intercepts the store requests that match `filter`.
    pub fn intercept_store(
        &self,
        phase: Phase,
        effect: Effect,
        filter: impl FnMut(&StoreRequest) -> bool + Send + 'static,
    ) -> Interception {
        self.store.interceptor.add_rule(phase, effect, filter)
    }

    /// Counts the store requests that match `filter` and have taken effect, without disturbing them.
    pub fn observe_store(
        &self,
        filter: impl FnMut(&StoreRequest) -> bool + Send + 'static,
    ) -> Interception {
        self.intercept_store(Phase::Response, Effect::Delay(Duration::ZERO), filter)
    }

    /// Drops the packets for which `is_cut(sender, receiver)` holds, requests and replies alike.
    pub fn cut_links(
        &self,
        effect: Effect,
        is_cut: impl Fn(usize, usize) -> bool + Clone + Send + 'static,
    ) -> Vec<Interception> {
        let (interceptor, is_reply_cut) = (&self.network.interceptor, is_cut.clone());
        vec![
            interceptor.add_rule(Phase::Request, effect, move |r| is_cut(r.source, r.target)),
            interceptor
                .add_rule(Phase::Response, effect, move |r| is_reply_cut(r.target, r.source)),
        ]
    }

    /// Cuts the machine from all its peers, in both directions.
    pub fn cut_from_peers(&self, machine: usize) -> Vec<Interception> {
        self.cut_links(Effect::Hold, move |source, target| source == machine || target == machine)
    }

    pub fn get_shard(&self, database: usize) -> ShardId {
        let name: DatabaseName = get_database_name(database).parse().expect("the name is valid");
        name.get_shard(self.config.shard_count)
    }

    /// Returns the entries of the stored manifest, and the current ones of its catalog.
    pub fn list_stored_databases(&self, shard: ShardId) -> Vec<flotilla_format::DatabaseEntry> {
        let manifest = self.read_manifest(shard).unwrap_or_default();
        let read_block = |block: &flotilla_format::CatalogBlockRef| {
            let pack = self
                .store
                .get_object(&flotilla_format::keys::format_pack_key(shard, block.pack))?;
            block.decode_entries(&pack.bytes[block.offset as usize..][..block.length as usize]).ok()
        };
        let entries = manifest
            .catalog
            .blocks
            .iter()
            .flat_map(|block| read_block(block).expect("the block is intact"));
        let current = entries.filter(|entry| !manifest.supersedes_entry(&entry.name));
        current.chain(manifest.databases.iter().cloned()).collect()
    }

    pub fn read_manifest(&self, shard: ShardId) -> Option<Manifest> {
        self.read_value(&format_manifest_key(shard))
    }

    pub fn read_node_record(&self, incarnation: IncarnationId) -> Option<NodeRecord> {
        self.read_value(&format_node_key(incarnation))
    }

    pub fn read_log_bucket_registry(&self) -> Option<LogBucketRegistry> {
        self.read_value(LOG_BUCKETS_KEY)
    }

    fn read_value<T: StoredFormat>(&self, key: &str) -> Option<T> {
        let value = T::decode(&self.store.get_object(key)?.bytes);
        Some(value.unwrap_or_else(|error| panic!("object {key} is unreadable: {error}")))
    }
}

//! One machine, and the supervisor that keeps a node running in its process.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use flotilla_format::IncarnationId;
use flotilla_node::{
    LogBucketOptions, Node, NodeConfig, NodeServices, StartError, open_cluster, open_log_buckets,
};
use flotilla_runtime::Runtime;
use tokio::sync::{RwLock, oneshot};

use crate::environment::{Disk, Network, SimulatedPlatform, Store, format_zone_name};
use crate::executor::{self, ProcessId};
use crate::statistics::count_event;

const RESTART_DELAY: Duration = Duration::from_secs(1);

type BackupOptionsChange = Box<dyn Fn(&mut flotilla_node::BackupOptions)>;

pub struct Machine {
    pub index: usize,
    pub disk: Arc<Disk>,
    /// Applies from the next start of an incarnation.
    pub config: RefCell<NodeConfig>,
    /// Applies from the next start of a process.
    pub change_backup_options: RefCell<BackupOptionsChange>,
    shard_count: u32,
    store: Arc<Store>,
    network: Arc<Network>,
    process: RefCell<Option<Rc<NodeProcess>>>,
    killed_platforms: RefCell<Vec<Weak<SimulatedPlatform>>>,
}

pub struct NodeProcess {
    pub id: ProcessId,
    pub platform: Arc<SimulatedPlatform>,
    runtime: Runtime,
    /// The newest incarnation. `None` until the first has started and once the port is closed.
    node: RefCell<Option<Arc<Node>>>,
    /// Each client request holds a read guard, so that a shutdown can wait for all of them.
    request_lock: Arc<RwLock<()>>,
}

/// Why a client got no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionError {
    /// The request was not delivered.
    Refused,
    Reset,
}

impl Machine {
    pub fn new(
        index: usize,
        config: NodeConfig,
        shard_count: u32,
        store: Arc<Store>,
        network: Arc<Network>,
    ) -> Self {
        let config = NodeConfig { peer_address: Network::format_address(index), ..config }.into();
        let (disk, process, killed_platforms) = Default::default();
        let change_backup_options = RefCell::<BackupOptionsChange>::new(Box::new(|_| ()));
        Self {
            index,
            disk,
            config,
            change_backup_options,
            shard_count,
            store,
            network,
            process,
            killed_platforms,
        }
    }

    pub fn get_process(&self) -> Option<Rc<NodeProcess>> {
        self.process.borrow().clone()
    }

    pub fn get_node(&self) -> Option<Arc<Node>> {
        self.get_process()?.node.borrow().clone()
    }

    pub fn get_incarnation(&self) -> Option<IncarnationId> {
        Some(self.get_node()?.get_status().incarnation)
    }

    /// Returns the number of shards that the node believes it owns.
    pub fn get_shard_count(&self) -> u32 {
        let Some(status) = self.get_node().map(|node| node.get_status()) else { return 0 };
        let own = status.members.iter().find(|member| member.incarnation == status.incarnation);
        own.map_or(0, |member| member.shard_count)
    }

    pub fn is_ready(&self) -> bool {
        self.get_node().is_some_and(|node| node.is_preferred())
    }

    /// Returns whether the node is ready, or would be if it could load a shard.
    pub fn has_started(&self) -> bool {
        let has_damage = |node: Arc<Node>| node.is_ready() && node.has_only_unloadable_shards();
        self.is_ready() || self.get_node().is_some_and(has_damage)
    }

    /// Starts a process, unless one is running.
    pub fn start(self: &Rc<Self>) {
        if self.get_process().is_some() {
            return;
        }
        tracing::info!("starting node-{}", self.index);
        let id = ProcessId::create(Network::format_address(self.index));
        let platform = Arc::new(SimulatedPlatform::new(id));
        let runtime = Runtime::new(platform.clone());
        let (node, request_lock) = Default::default();
        let process = Rc::new(NodeProcess { id, platform, runtime, node, request_lock });
        self.process.replace(Some(process.clone()));
        id.spawn(self.clone().supervise_node(process));
    }

    /// Ends the process at once, as SIGKILL does.
    pub fn kill(&self) {
        let Some(process) = self.process.take() else { return };
        tracing::info!("killing node-{}", self.index);
        self.network.set_listener(self.index, None);
        process.id.kill();
        process.runtime.cancel();
        self.killed_platforms.borrow_mut().push(Arc::downgrade(&process.platform));
    }

    pub fn has_leaked_state(&self) -> bool {
        self.killed_platforms.borrow().iter().any(|platform| platform.strong_count() > 0)
    }

    /// Drains the node and ends the process, as SIGTERM does. Returns early if it is killed.
    pub async fn shut_down(&self) {
        let (Some(process), Some(node)) = (self.get_process(), self.get_node()) else {
            return self.kill();
        };
        tracing::info!("draining node-{}", self.index);
        let id = process.id;
        let shutdown = run_in_process(id, async move {
            node.drain().await;
            process.node.take();
            let _requests = process.request_lock.write().await;
            node.leave().await;
        });
        if shutdown.await.is_ok() && !id.is_killed() {
            self.kill();
        }
    }

    /// Runs `handler` in the machine's process, as the client port does for a request.
    pub async fn send_request<T: 'static>(
        &self,
        handler: impl AsyncFnOnce(Arc<Node>) -> T + 'static,
    ) -> Result<T, ConnectionError> {
        let process = self.get_process().ok_or(ConnectionError::Refused)?;
        let guard = process.request_lock.clone().try_read_owned();
        let guard = guard.map_err(|_| ConnectionError::Refused)?;
        run_in_process(process.id, async move {
            let _guard = guard;
            let node = process.node.borrow().clone().ok_or(ConnectionError::Refused)?;
            Ok(handler(node).await)
        })
        .await?
    }

    async fn supervise_node(self: Rc<Self>, process: Rc<NodeProcess>) {
        let store = self.store.connect(self.index, process.id);
        let open_store = async || {
            let settings = self.store.create_log_bucket_settings(self.index, process.id);
            let options = LogBucketOptions {
                allows_any_change: true,
                allows_adoption: self.store.allows_adoption(self.index),
                is_copy: self.index == crate::environment::COPY_MACHINE,
                start_time: process.runtime.get_unix_time(),
            };
            let cluster = open_cluster(&process.runtime, &store, self.shard_count).await?;
            let Some(settings) = settings else { return Ok((cluster, None)) };
            let log_buckets = open_log_buckets(&process.runtime, &store, settings, options).await?;
            Ok::<_, StartError>((cluster, Some(log_buckets)))
        };
        let open_backup = async |opened| {
            let retention = self.config.borrow().history_retention;
            let mut options = self.store.create_backup_options(self.index, process.id, retention);
            self.change_backup_options.borrow()(&mut options);
            Ok((opened, flotilla_node::open_backup(&process.runtime, &store, options).await?))
        };
        let ((cluster, log_buckets), backup) = loop {
            match futures::TryFutureExt::and_then(open_store(), &open_backup).await {
                Ok(opened) => break opened,
                Err(error) => tracing::warn!("cannot open the cluster: {error}"),
            }
            count_event("node.start_error");
            executor::sleep(RESTART_DELAY).await;
        };
        let services = NodeServices {
            runtime: process.runtime.clone(),
            store,
            backup,
            log_buckets,
            transport: self.network.connect(self.index, process.id),
            cache_device: self.disk.clone(),
            cluster,
        };
        loop {
            let zone = services.log_buckets.as_ref().map(|_| format_zone_name(self.index));
            let config = NodeConfig { zone, ..self.config.borrow().clone() };
            let node = Node::start(services.clone(), config).await;
            count_event("node.incarnation");
            self.network.set_listener(self.index, Some((process.id, node.clone())));
            process.node.replace(Some(node.clone()));
            node.wait_until_stopped().await;
            if process.node.borrow().is_none() {
                return;
            }
        }
    }
}

/// Runs `task` in `process`. Dropping the returned future drops the task, as a closed connection does.
pub async fn run_in_process<T: 'static>(
    process: ProcessId,
    task: impl Future<Output = T> + 'static,
) -> Result<T, ConnectionError> {
    let (mut sender, receiver) = oneshot::channel();
    process.spawn(async move {
        tokio::select! {
            biased;
            output = task => drop(sender.send(output)),
            () = sender.closed() => {}
        }
    });
    receiver.await.map_err(|_| ConnectionError::Reset)
}

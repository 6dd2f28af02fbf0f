use std::sync::{Arc, Weak};
use std::time::Duration;

use flotilla_cluster::{Cluster, ClusterServices, MemberProfile, Route};
use flotilla_engine::Engine;
use flotilla_format::{ClusterRecord, IncarnationId, ShardId};
use flotilla_log::{Log, LogConfig};
use flotilla_pages::{CacheConfig, CacheDevice, PageStore};
use flotilla_peer::Transport;
use flotilla_runtime::{Pool, Runtime};
use flotilla_shard::{OwnedShards, ShardConfig, ShardContext};
use flotilla_store::{LogBuckets, Store, StoreBackends, TrafficClass};
use futures::FutureExt;
use futures::future::Either;
use parking_lot::Mutex;

use crate::backup::{ActiveArchive, Backup};
use crate::execution::Executor;
use crate::generation::renew_generation;
use crate::ownership::{Balancer, Ownership};
use crate::quarantine::Quarantines;
use crate::routing::{CursorRelays, Router, ShardClaims, is_cursor_operation};
use crate::sql_health::EngineHealth;
use crate::warnings::WarningMonitor;
use crate::{NodeConfig, NodeError, Reply, Request};

const LEAVE_TIMEOUT: Duration = Duration::from_secs(5);

/// What a node needs from its process. Successive incarnations use the same services.
#[derive(Clone)]
pub struct NodeServices {
    pub runtime: Runtime,
    pub store: StoreBackends,
    pub backup: Arc<Backup>,
    pub log_buckets: Option<Arc<LogBuckets>>,
    pub transport: Arc<dyn Transport>,
    pub cache_device: Arc<dyn CacheDevice>,
    pub cluster: ClusterRecord,
}

/// One incarnation. After it has stopped, the process starts another one.
pub struct Node {
    /// Cancelled when the incarnation stops.
    pub(crate) runtime: Runtime,
    pub(crate) incarnation: IncarnationId,
    pub(crate) shard_count: u32,
    pub(crate) config: NodeConfig,
    pub(crate) context: Arc<ShardContext>,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) shards: Arc<OwnedShards>,
    pub(crate) backup: Arc<Backup>,
    pub(crate) archive: Mutex<Option<ActiveArchive>>,
    pub(crate) engine: Arc<Engine>,
    pub(crate) quarantines: Arc<Quarantines>,
    pub(crate) ownership: Ownership,
    pub(crate) balancer: Arc<Balancer>,
    pub(crate) executor: Arc<Executor>,
    pub(crate) router: Arc<Router>,
    pub(crate) cursor_relays: CursorRelays,
    pub(crate) warning_monitor: Mutex<WarningMonitor>,
    this: Weak<Self>,
}

impl Node {
    /// Registers a new incarnation, waiting for the store if necessary, and joins the cluster in the
    /// background. Pass peer messages to the result from then on.
    pub async fn start(services: NodeServices, config: NodeConfig) -> Arc<Self> {
        let runtime = services.runtime.create_child();
        let store =
            Store::new(runtime.clone(), &services.store).with_log_buckets(services.log_buckets);
        let backup_policy = services.backup.get_policy();
        let log_config = LogConfig {
            peer_address: config.peer_address.clone(),
            batch_interval: config.batch_interval,
            eager_repeat_count: config.eager_repeat_count,
            read_lease: config.read_lease,
            segment_period: config.segment_period,
            has_history: backup_policy.has_history(),
            max_unsegmented_bytes: config.max_backlog_bytes / 6,
        };
        let log = Log::start(&store, log_config).await;
        let cache_config = CacheConfig {
            memory_bytes: config.memory_cache_bytes,
            disk_bytes: config.disk_cache_bytes,
        };
        let page_store = PageStore::new(store.clone(), services.cache_device, cache_config);
        let NodeConfig { snapshot_period, max_backlog_bytes, max_receipt_bytes, .. } = config;
        let shard_config = ShardConfig {
            snapshot_period,
            max_backlog_bytes,
            max_receipt_bytes,
            catalog_block_bytes: config.catalog_block_bytes,
            max_idle_database_bytes: config.max_idle_database_bytes,
            admission_timeout: config.get_engine_config().queue_timeout,
        };
        runtime.spawn(Pool::Background, renew_generation(store.clone(), log.clone()));
        let sealing_store = store.with_runtime(services.runtime).with_class(TrafficClass::Recovery);
        let context =
            ShardContext::new(log.clone(), page_store, store.clone(), shard_config, backup_policy);
        let engine = Engine::start(runtime.clone(), config.get_engine_config());
        let cluster_services = ClusterServices {
            min_shedding_load: config.base_load / 100,
            profile: MemberProfile {
                client_url: config.client_url.clone().into(),
                version: env!("CARGO_PKG_VERSION").to_owned(),
                zone: config.zone.clone(),
            },
            log,
            sql: Arc::new(EngineHealth(engine.clone())),
            transport: services.transport,
            control_store: store.with_class(TrafficClass::Control),
            sealing_store,
        };
        let shard_count = services.cluster.shard_count;
        let cluster = Cluster::start(cluster_services, &config.peer_address, shard_count);
        let shards = OwnedShards::start(context.clone());
        runtime.spawn(
            Pool::Foreground,
            shards.clone().store_usage_periodically(context.clone(), config.usage_period),
        );
        let quarantines = Arc::new(Quarantines::new(&store));
        let executor = Executor::new(context.clone(), engine.clone(), quarantines.clone(), &config);
        let router =
            Router::start(cluster.clone(), shards.clone(), executor.clone(), shard_count, &config);
        let balancer = Balancer::start(
            store,
            engine.clone(),
            cluster.clone(),
            shards.clone(),
            shard_count,
            config.base_load,
        );
        let node = Arc::new_cyclic(|this| Self {
            incarnation: context.incarnation,
            shard_count,
            cluster,
            shards,
            backup: services.backup,
            archive: Mutex::default(),
            engine,
            quarantines,
            balancer,
            executor,
            router,
            cursor_relays: CursorRelays::default(),
            runtime: runtime.clone(),
            config,
            context,
            ownership: Ownership::default(),
            warning_monitor: Mutex::default(),
            this: this.clone(),
        });
        node.apply_backup_policy();
        runtime.spawn(Pool::Background, node.clone().follow_backup_policy());
        runtime.spawn(Pool::Foreground, node.clone().watch_orphans());
        runtime.spawn(Pool::Foreground, node.balancer.clone().shed_shards(node.clone()));
        runtime.spawn(Pool::Background, node.clone().collect_sealed_logs());
        runtime.spawn(Pool::Background, node.clone().expire_log_histories());
        if node.context.store.get_log_buckets().is_some() {
            runtime.spawn(Pool::Background, node.clone().copy_blobs_of_retired_buckets());
        }
        runtime.spawn(Pool::Background, node.clone().run_periodic_cleanup());
        if node.context.store.get_log_buckets().is_some() {
            runtime.spawn(Pool::Background, node.clone().report_unused_log_buckets());
        }
        if node.config.has_standbys {
            runtime.spawn(Pool::Background, node.clone().update_standbys());
        }
        node
    }

    /// Executes `request` on the owner of its database. Dropping the future is safe.
    pub fn execute(
        self: &Arc<Self>,
        request: Request,
    ) -> impl Future<Output = Result<Reply, NodeError>> {
        match is_cursor_operation(&request.operation) {
            // Boxed, so that it does not enlarge the future of each request.
            true => Either::Left(self.execute_cursor_request(request).boxed()),
            false => Either::Right(self.router.execute_request(self, request)),
        }
    }

    pub(crate) fn get_arc(&self) -> Arc<Self> {
        self.this.upgrade().expect("a node exists only inside an Arc")
    }

    /// Returns whether the node has joined, is not draining, and can run SQL.
    pub fn is_ready(&self) -> bool {
        !self.runtime.is_cancelled()
            && (self.cluster.own.is_accepting() || self.cluster.is_suspended())
            && self.ownership.has_known_all_owners()
            && !self.is_sql_stalled()
    }

    /// Returns whether the node is ready, can load shards, reaches the store and its peers, and forwards requests
    /// as fast as they do. It can be false on all nodes at once, so a load balancer must fall back to `is_ready`.
    pub fn is_preferred(&self) -> bool {
        self.is_ready() && self.cluster.is_healthy() && !self.has_only_unloadable_shards()
    }

    /// Moves all shards to other nodes. The node still forwards requests afterwards.
    pub async fn drain(self: &Arc<Self>) {
        self.engine.set_draining(true);
        self.cluster.begin_drain();
        self.context.page_store.retain_closed_layers();
        let node = self.clone();
        let drain = async move {
            node.balancer.drain_shards(&node).await;
            // A shard that has stayed serves as usual until the node leaves.
            node.engine.set_draining(false);
            // A takeover of the remaining shards needs their manifests.
            let repairs = node.shards.get_all().into_iter().map(|shard| {
                // A task of its own, so that the timeout does not drop the snapshot.
                node.runtime.run_on(Pool::Background, async move {
                    if shard.has_lost_manifest().await {
                        shard.write_last_snapshot().await;
                    }
                })
            });
            node.runtime.run_with_timeout(LEAVE_TIMEOUT, futures::future::join_all(repairs)).await;
        };
        self.runtime.run_until_cancelled(self.runtime.run_on(Pool::Background, drain)).await;
    }

    /// Seals this incarnation and stops it. Call it after `drain`, once no request is in progress.
    pub async fn leave(self: &Arc<Self>) {
        self.stop_remaining_shards().await;
        if self.runtime.run_with_timeout(LEAVE_TIMEOUT, self.cluster.seal_own_log()).await.is_none()
        {
            tracing::warn!(
                "cannot seal the log within {LEAVE_TIMEOUT:?}; another node will seal it"
            );
        }
        if let Err(error) = self.context.page_store.save_disk_index() {
            tracing::warn!(%error, "cannot save the cache's index; the next start has an empty cache");
        }
    }

    /// Waits until the incarnation has been fenced or has left. All its requests have then failed.
    pub async fn wait_until_stopped(&self) {
        self.runtime.wait_until_cancelled().await;
    }

    pub fn is_stopped(&self) -> bool {
        self.runtime.is_cancelled()
    }
}

impl ShardClaims for Arc<Node> {
    fn start_claim(&self, shard: ShardId) -> Result<(), NodeError> {
        Node::start_claim(self, shard)
    }

    async fn find_newer_route(
        &self,
        shard: ShardId,
        stale_route: Route,
    ) -> Result<Route, NodeError> {
        Node::find_newer_route(self, shard, stale_route).await
    }
}

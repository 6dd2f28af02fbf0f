use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::{IncarnationId, ShardId};
use flotilla_log::Log;
use flotilla_peer::Transport;
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::Store;
use futures::future::select;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::Notify;

use crate::control::{CapacityController, Health};
use crate::membership::PendingAnnouncement;
use crate::{Member, MemberProfile, Route, View};

/// A takeover loads its successors for about this long, which says nothing about their capacity.
const TAKEOVER_DURATION: Duration = Duration::from_secs(3);

pub struct ClusterServices {
    /// The mean requests per second of the members below which no node gives up load for being slow.
    pub min_shedding_load: u32,
    pub profile: MemberProfile,
    pub log: Arc<Log>,
    pub transport: Arc<dyn Transport>,
    /// On `Pool::Log`, for heartbeats and for watching other members.
    pub control_store: Store,
    /// On `Pool::Background`, for sealing. Its runtime outlives the incarnation, which can therefore
    /// seal itself.
    pub sealing_store: Store,
}

/// One incarnation's membership in the cluster.
pub struct Cluster {
    pub own: Arc<Member>,
    pub(crate) runtime: Runtime,
    pub(crate) services: ClusterServices,
    pub(crate) view: RwLock<View>,
    pub(crate) health: Mutex<Health>,
    pub(crate) capacity: Mutex<CapacityController>,
    /// The sealed incarnations whose objects may still be in the store.
    pub(crate) uncollected: Mutex<Vec<IncarnationId>>,
    pub(crate) pending_announcement: Mutex<PendingAnnouncement>,
    pub(crate) announcement_signal: Notify,
    pub(crate) sample_signal: Notify,
    /// Each seal in progress holds a reference.
    pub(crate) seal_marker: Arc<()>,
    change_signal: Notify,
}

impl Cluster {
    /// Starts to join. The node accepts shards once it has found that it reaches its peers.
    pub fn start(services: ClusterServices, address: &str, shard_count: u32) -> Arc<Self> {
        let runtime = services.control_store.get_runtime().clone();
        let now = runtime.get_monotonic_time();
        let mut view = View::new(shard_count, now);
        let own = view.add_member(services.log.get_incarnation(), address);
        let own = own.expect("an empty view has no sealed incarnation");
        own.profile.get_or_init(|| services.profile.clone());
        let cluster = Arc::new(Self {
            own,
            runtime: runtime.clone(),
            services,
            view: RwLock::new(view),
            health: Mutex::default(),
            capacity: Mutex::default(),
            uncollected: Mutex::default(),
            pending_announcement: Mutex::default(),
            announcement_signal: Notify::new(),
            sample_signal: Notify::new(),
            seal_marker: Arc::default(),
            change_signal: Notify::new(),
        });
        runtime.spawn(Pool::Log, cluster.clone().watch_own_health());
        runtime.spawn(Pool::Log, cluster.clone().watch_successors());
        runtime.spawn(Pool::Log, cluster.clone().adjust_capacity());
        runtime.spawn(Pool::Foreground, cluster.clone().sample_delays());
        runtime.spawn(Pool::Foreground, cluster.clone().send_announcements());
        runtime.spawn(Pool::Foreground, cluster.clone().join());
        cluster
    }

    /// Returns whether this node can do its work, and delays no request that it forwards.
    pub fn is_healthy(&self) -> bool {
        self.health.lock().get_impairment().is_none() && !self.own.get_capacity().is_slow_entry
    }

    pub fn get_view(&self) -> RwLockReadGuard<'_, View> {
        self.view.read()
    }

    pub fn get_member(&self, incarnation: IncarnationId) -> Option<Arc<Member>> {
        self.get_view().get_member(incarnation).cloned()
    }

    pub fn get_peers(&self) -> Vec<Arc<Member>> {
        self.get_view().get_successors(self.own.incarnation).cloned().collect()
    }

    /// Returns whether `route` is new.
    pub fn record_route(&self, shard: ShardId, route: Route) -> bool {
        let is_new =
            self.view.write().record_route(shard, route, self.runtime.get_monotonic_time());
        if is_new {
            self.signal_change();
        }
        is_new
    }

    pub fn record_seal(&self, incarnation: IncarnationId) {
        if incarnation == self.own.incarnation {
            return self.services.log.stop_as_fenced("its seal has been reported");
        }
        let now = self.runtime.get_monotonic_time();
        let Some(shard_count) = self.view.write().record_seal(incarnation, now) else { return };
        tracing::info!(%incarnation, shard_count, "a member is sealed");
        if shard_count > 0 {
            self.capacity.lock().ignore_delays(now + TAKEOVER_DURATION);
        }
        self.signal_change();
    }

    /// Wakes all callers of `wait_for_change`.
    pub fn signal_change(&self) {
        self.change_signal.notify_waiters();
    }

    /// Returns a future that completes `timeout` after its first poll, or at the first change of the
    /// view after this call. Call it before reading the view.
    pub fn wait_for_change(&self, timeout: Duration) -> impl Future<Output = ()> {
        let change = self.change_signal.notified();
        async move {
            select(pin!(change), self.runtime.sleep(timeout)).await;
        }
    }
}

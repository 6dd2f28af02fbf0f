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

use crate::heartbeat::StoreHealth;
use crate::membership::{PendingAnnouncement, Phase};
use crate::{Member, MemberProfile, Route, View};

pub struct ClusterServices {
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
    pub(crate) phase: Mutex<Phase>,
    pub(crate) health: Mutex<StoreHealth>,
    pub(crate) last_ping_time: Mutex<Duration>,
    /// The sealed incarnations whose objects may still be in the store.
    pub(crate) uncollected: Mutex<Vec<IncarnationId>>,
    pub(crate) pending_announcement: Mutex<PendingAnnouncement>,
    pub(crate) announcement_signal: Notify,
    pub(crate) isolation_signal: Notify,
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
            phase: Mutex::new(Phase::Joining),
            health: Mutex::new(StoreHealth::new(now)),
            last_ping_time: Mutex::new(now),
            uncollected: Mutex::default(),
            pending_announcement: Mutex::default(),
            announcement_signal: Notify::new(),
            isolation_signal: Notify::new(),
            seal_marker: Arc::default(),
            change_signal: Notify::new(),
        });
        runtime.spawn(Pool::Log, cluster.clone().write_heartbeats());
        runtime.spawn(Pool::Foreground, cluster.clone().watch_successors());
        runtime.spawn(Pool::Foreground, cluster.clone().send_announcements());
        runtime.spawn(Pool::Foreground, cluster.clone().join());
        cluster
    }

    pub fn get_view(&self) -> RwLockReadGuard<'_, View> {
        self.view.read()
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
            self.services.log.stop_as_fenced("a peer reports the seal");
        } else if self.view.write().record_seal(incarnation, self.runtime.get_monotonic_time()) {
            tracing::info!(%incarnation, "a member is sealed");
            self.signal_change();
        }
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

    /// Returns the time that a small store request usually stays within, times `factor`.
    pub(crate) fn scale_store_latency(&self, factor: u32) -> Duration {
        self.services.control_store.get_typical_latency() * factor
    }
}

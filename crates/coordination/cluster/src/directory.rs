//! Keeps this node's `View` up to date with what it hears from peers and reads in the store.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use flotilla_format::keys::{
    HEARTBEAT_PREFIX, format_heartbeat_key, format_node_key, parse_key_id,
};
use flotilla_format::{Epoch, Heartbeat, IncarnationId, NodeRecord, NodeStatus, ShardId};
use flotilla_log::Log;
use flotilla_runtime::Runtime;
use flotilla_store::{ObjectError, Store, TrafficClass};
use futures::future::{join_all, select};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::Notify;

use crate::control::CHECK_TIME;
use crate::protocol::Announcement;
use crate::view::{MemberState, Phase};
use crate::{Member, MemberProfile, Route, Usage, View};

pub struct Directory {
    pub own: Arc<Member>,
    runtime: Runtime,
    store: Store,
    log: Arc<Log>,
    profile: MemberProfile,
    view: RwLock<View>,
    /// The sealed incarnations whose objects may still be in the store.
    uncollected: Mutex<Vec<IncarnationId>>,
    /// What peers knew of the shards whose owner did not answer when this node joined.
    reported_epochs: Mutex<BTreeMap<ShardId, Epoch>>,
    change_signal: Notify,
    pub(crate) is_suspended: AtomicBool,
}

impl Directory {
    pub(crate) fn new(
        store: Store,
        log: Arc<Log>,
        profile: MemberProfile,
        address: &str,
        shard_count: u32,
    ) -> Self {
        let runtime = store.get_runtime().clone();
        let mut view = View::new(shard_count, runtime.get_monotonic_time());
        let own = view.add_member(log.get_incarnation(), address);
        let own = own.expect("an empty view has no sealed incarnation");
        own.profile.get_or_init(|| profile.clone());
        let (uncollected, change_signal) = Default::default();
        Self {
            own,
            runtime,
            store,
            log,
            profile,
            view: view.into(),
            uncollected,
            reported_epochs: Mutex::default(),
            change_signal,
            is_suspended: AtomicBool::new(false),
        }
    }

    pub fn is_draining(&self) -> bool {
        self.own.get_phase() == Phase::Draining
    }

    /// Returns whether this node has joined, but must own no shard while it is impaired or slow.
    pub fn is_suspended(&self) -> bool {
        self.is_suspended.load(Ordering::Relaxed) && !self.is_draining()
    }

    /// Has later messages tell the peers of this node's load.
    pub fn publish_usage(&self, usage: &Usage, request_rate: u32) {
        self.own.update_state(|state| {
            (state.load, state.peak_load) = (usage.load as u32, usage.peak_load as u32);
            (state.is_saturated, state.request_rate) = (usage.is_saturated, request_rate);
            state.capacity = usage.capacity;
        });
    }

    /// Returns `None` if the incarnation is sealed.
    pub(crate) fn add_member(
        &self,
        incarnation: IncarnationId,
        address: &str,
    ) -> Option<Arc<Member>> {
        self.view.write().add_member(incarnation, address)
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

    /// Returns an epoch that `shard` is known to have reached.
    pub fn get_min_epoch(&self, shard: ShardId) -> Epoch {
        let reported_epoch = self.reported_epochs.lock().get(&shard).copied();
        self.get_view().get_route(shard).epoch.max(reported_epoch.unwrap_or_default())
    }

    pub(crate) fn record_epoch(&self, shard: ShardId, epoch: Epoch) {
        let mut epochs = self.reported_epochs.lock();
        let known_epoch = epochs.entry(shard).or_default();
        *known_epoch = epoch.max(*known_epoch);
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

    /// Returns whether this is new.
    pub(crate) fn record_failure(&self, incarnation: IncarnationId) -> bool {
        let is_new =
            incarnation != self.own.incarnation && self.view.write().record_failure(incarnation);
        if is_new {
            self.signal_change();
        }
        is_new
    }

    pub fn record_seal(&self, incarnation: IncarnationId) {
        if incarnation == self.own.incarnation {
            return self.log.stop_as_fenced("its seal has been reported");
        }
        let now = self.runtime.get_monotonic_time();
        let Some(shard_count) = self.view.write().record_seal(incarnation, now) else { return };
        tracing::info!(%incarnation, shard_count, "a member is sealed");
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

    pub(crate) fn create_announcement(&self, shards: Vec<(ShardId, Epoch)>) -> Announcement {
        let (address, profile) = (self.own.address.clone(), self.profile.clone());
        Announcement { address, profile, state: *self.own.state.lock(), shards }
    }

    pub(crate) fn create_full_announcement(&self) -> Announcement {
        let shards = self.get_view().list_owned_shards(self.own.incarnation);
        self.create_announcement(shards)
    }

    pub(crate) fn record_announcement(&self, sender: IncarnationId, announcement: Announcement) {
        let now = self.runtime.get_monotonic_time();
        let mut view = self.view.write();
        let mut is_new = false;
        if let Some(member) = view.add_member(sender, &announcement.address) {
            member.profile.get_or_init(|| announcement.profile);
            self.record_state(&member, announcement.state);
        }
        for (shard, epoch) in announcement.shards {
            is_new |= view.record_route(shard, Route { epoch, owner: Some(sender) }, now);
        }
        drop(view);
        if is_new {
            self.signal_change();
        }
    }

    pub(crate) fn record_state(&self, member: &Member, new_state: MemberState) {
        let mut state = member.state.lock();
        if new_state.counter > state.counter {
            let has_new_phase = std::mem::replace(&mut *state, new_state).phase != new_state.phase;
            drop(state);
            member.contact_times.lock().last_state = self.runtime.get_monotonic_time();
            if has_new_phase {
                self.signal_change();
            }
        }
    }

    pub(crate) async fn list_members(&self) {
        let entries = self.store.with_class(TrafficClass::Awaited).list(HEARTBEAT_PREFIX).await;
        let mut listed: Vec<_> = entries
            .iter()
            .filter_map(|entry| parse_key_id(&entry.key))
            .map(IncarnationId)
            .collect();
        let unknown: Vec<_> = {
            let view = self.get_view();
            listed.iter().copied().filter(|id| !view.is_known(*id)).collect()
        };
        join_all(unknown.into_iter().map(|incarnation| self.read_member(incarnation))).await;
        listed.retain(|incarnation| self.get_view().is_sealed(*incarnation));
        *self.uncollected.lock() = listed;
    }

    /// Returns the sealed incarnations whose garbage this node should collect. Deleting the heartbeat
    /// marks one as collected.
    pub fn list_logs_to_collect(&self) -> Vec<IncarnationId> {
        let mut incarnations = self.uncollected.lock().clone();
        incarnations
            .retain(|target| self.get_view().is_within_rank(self.own.incarnation, target.0, 0));
        incarnations
    }

    /// Learns from the store whether `incarnation` is a member or sealed, unless it was just checked.
    pub async fn refresh_member(&self, incarnation: IncarnationId) {
        if let Some(member) = self.get_view().get_member(incarnation) {
            let now = self.runtime.get_monotonic_time();
            let last_read = &mut member.contact_times.lock().last_record_read;
            if last_read.is_some_and(|time| now < time + CHECK_TIME) {
                return;
            }
            *last_read = Some(now);
        }
        self.read_member(incarnation).await;
    }

    /// Returns `None` if the heartbeat is missing or unreadable.
    pub(crate) async fn read_heartbeat(&self, incarnation: IncarnationId) -> Option<Heartbeat> {
        let key = format_heartbeat_key(incarnation);
        Some(self.store.read_value(&key).await.ok()?.value)
    }

    /// Returns whether `incarnation` has registered in this node's store. An unreadable record counts.
    pub(crate) async fn has_node_record(&self, incarnation: IncarnationId) -> bool {
        self.get_view().is_known(incarnation)
            || !matches!(self.read_node_record(incarnation).await, Err(ObjectError::Missing(_)))
    }

    pub(crate) async fn read_member(&self, incarnation: IncarnationId) -> Option<NodeStatus> {
        let status = self.read_node_record(incarnation).await;
        status.inspect_err(|error| tracing::error!(%error, "cannot read a member")).ok()
    }

    async fn read_node_record(
        &self,
        incarnation: IncarnationId,
    ) -> Result<NodeStatus, ObjectError> {
        let record = self.store.read_value::<NodeRecord>(&format_node_key(incarnation)).await?;
        if record.value.status == NodeStatus::Sealed {
            self.record_seal(incarnation);
        } else {
            self.add_member(incarnation, &record.value.peer_address);
        }
        Ok(record.value.status)
    }
}

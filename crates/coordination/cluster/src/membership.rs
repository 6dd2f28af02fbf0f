//! Joining, and the exchange of members' states and shards.

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::keys::{HEARTBEAT_PREFIX, format_node_key, parse_key_id};
use flotilla_format::{Epoch, IncarnationId, NodeRecord, NodeStatus, ShardId};
use flotilla_runtime::Pool;
use futures::future::join_all;

use crate::protocol::{Announcement, ControlRequest};
use crate::view::{MemberState, Phase};
use crate::{Cluster, Member, Route};

const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(500);
/// Every interval, a node exchanges announcements with one member, which repairs lost broadcasts.
const GOSSIP_INTERVAL: Duration = Duration::from_secs(1);
const LISTING_INTERVAL: Duration = Duration::from_secs(5);
/// The pause after an announcement, for each member that it went to. Later changes share the next one.
const ANNOUNCEMENT_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(500);
const MIN_RECORD_READ_INTERVAL: Duration = Duration::from_millis(250);

/// What the next announcement tells all members.
#[derive(Default)]
pub(crate) struct PendingAnnouncement {
    shards: Vec<(ShardId, Epoch)>,
    seals: Vec<IncarnationId>,
}

impl Cluster {
    pub(crate) async fn join(self: Arc<Self>) {
        // Listing after the first heartbeat lets the later of two starting nodes see the earlier one.
        while self.read_heartbeat(self.own.incarnation).await.is_none() {
            self.runtime.sleep(Duration::from_millis(10)).await;
        }
        self.probe_store().await;
        loop {
            self.list_members().await;
            let peers = self.get_peers();
            join_all(peers.iter().map(|peer| self.exchange_announcements(peer))).await;
            let votes = self.poll_members(&self.own, false).await;
            if votes.is_majority(votes.reachable_count) {
                break;
            }
            tracing::warn!(?votes, "this node cannot reach most of its peers, and takes no shards");
            self.runtime.sleep_with_jitter(Duration::from_millis(250)).await;
        }
        self.advance_phase(Phase::Accepting);
        tracing::info!(incarnation = %self.own.incarnation, "joined the cluster");
        self.runtime.spawn(Pool::Foreground, self.clone().gossip());
        loop {
            self.runtime.sleep_with_jitter(LISTING_INTERVAL).await;
            self.list_members().await;
        }
    }

    /// Stops accepting shards for good.
    pub fn begin_drain(self: &Arc<Self>) {
        self.advance_phase(Phase::Draining);
    }

    pub fn is_draining(&self) -> bool {
        self.own.get_phase() == Phase::Draining
    }

    fn advance_phase(self: &Arc<Self>, next_phase: Phase) {
        self.own.update_state(|state| {
            if state.phase < next_phase {
                state.phase = next_phase;
            }
        });
        self.announce_shards(Vec::new());
    }

    /// Sets the requests per second of all of this node's shards, and of the busiest.
    pub fn set_load(&self, load: u32, peak_load: u32) {
        self.own.update_state(|state| (state.load, state.peak_load) = (load, peak_load));
    }

    /// Tells this node's view at once, and all members soon, that this node has claimed `shards`.
    pub fn announce_shards(&self, shards: Vec<(ShardId, Epoch)>) {
        self.record_announcement(self.own.incarnation, self.create_announcement(shards.clone()));
        self.signal_change();
        self.pending_announcement.lock().shards.extend(shards);
        self.announcement_signal.notify_one();
    }

    pub(crate) fn announce_seal(&self, incarnation: IncarnationId) {
        self.pending_announcement.lock().seals.push(incarnation);
        self.announcement_signal.notify_one();
    }

    pub(crate) async fn send_announcements(self: Arc<Self>) {
        loop {
            self.announcement_signal.notified().await;
            let PendingAnnouncement { shards, seals } =
                std::mem::take(&mut *self.pending_announcement.lock());
            let announcement = self.create_announcement(shards);
            let request = ControlRequest::Announce { announcement, seals };
            let cluster = self.clone();
            self.runtime.spawn(Pool::Foreground, async move { cluster.broadcast(request).await });
            let member_count = self.get_view().get_members().count() as u32;
            self.runtime.sleep(ANNOUNCEMENT_INTERVAL_PER_MEMBER * member_count).await;
        }
    }

    pub(crate) async fn broadcast(&self, request: ControlRequest) {
        let peers = self.get_peers();
        let calls = peers.iter().map(|peer| self.call_control::<()>(peer, request.clone()));
        self.runtime.run_with_timeout(4 * EXCHANGE_TIMEOUT, join_all(calls)).await;
    }

    /// Brings this node's and `peer`'s view of each other up to date. Returns whether it succeeded.
    pub async fn exchange_announcements(&self, peer: &Member) -> bool {
        let call =
            self.call_control(peer, ControlRequest::Exchange(self.create_full_announcement()));
        let Some(Ok((announcement, former_capacity))) =
            self.runtime.run_with_timeout(EXCHANGE_TIMEOUT, call).await
        else {
            return false;
        };
        self.record_announcement(peer.incarnation, announcement);
        if let Some(capacity) = former_capacity
            && self.own.get_phase() == Phase::Joining
        {
            self.update_capacity(|controller, _| controller.inherit_capacity(capacity));
        }
        true
    }

    fn create_announcement(&self, shards: Vec<(ShardId, Epoch)>) -> Announcement {
        let (address, profile) = (self.own.address.clone(), self.services.profile.clone());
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

    async fn gossip(self: Arc<Self>) {
        let mut cursor = self.own.incarnation;
        loop {
            self.runtime.sleep_with_jitter(GOSSIP_INTERVAL).await;
            let is_peer = |member: &&Arc<Member>| member.incarnation != self.own.incarnation;
            let peer = self.get_view().get_successors(cursor).find(is_peer).cloned();
            cursor = peer.as_ref().map_or(self.own.incarnation, |peer| peer.incarnation);
            if let Some(peer) = peer
                && !self.exchange_announcements(&peer).await
            {
                self.refresh_member(peer.incarnation).await;
            }
        }
    }

    async fn list_members(&self) {
        let entries = self.services.sealing_store.list(HEARTBEAT_PREFIX).await;
        let mut listed: Vec<_> = entries
            .iter()
            .filter_map(|entry| parse_key_id(&entry.key))
            .map(IncarnationId)
            .collect();
        let unknown: Vec<_> = {
            let view = self.get_view();
            let is_unknown = |id: &_| view.get_member(*id).is_none() && !view.is_sealed(*id);
            listed.iter().copied().filter(is_unknown).collect()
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
            if last_read.is_some_and(|time| now < time + MIN_RECORD_READ_INTERVAL) {
                return;
            }
            *last_read = Some(now);
        }
        self.read_member(incarnation).await;
    }

    pub(crate) async fn read_member(&self, incarnation: IncarnationId) -> Option<NodeStatus> {
        let key = format_node_key(incarnation);
        let record = self.services.control_store.read_value::<NodeRecord>(&key).await;
        let record =
            record.inspect_err(|error| tracing::error!(%error, "cannot read a member")).ok()?;
        if record.value.status == NodeStatus::Sealed {
            self.record_seal(incarnation);
        } else {
            self.view.write().add_member(incarnation, &record.value.peer_address);
        }
        Some(record.value.status)
    }
}

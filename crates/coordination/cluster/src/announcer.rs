//! Tells the members of this node's state and shards: at once by broadcast, and again by gossip.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flotilla_format::{Epoch, IncarnationId, ShardId};
use flotilla_runtime::{Pool, Runtime};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::control::{HEARTBEAT_INTERVAL, MAX_TIMEOUT, MIN_TIMEOUT};
use crate::messenger::Messenger;
use crate::protocol::ControlRequest;
use crate::view::{Phase, WATCHED_MEMBER_COUNT};
use crate::{Directory, Member};

/// The pause after an announcement, for each member that it went to. Later changes share the next one.
const ANNOUNCEMENT_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(500);

/// What the next announcement tells all members.
#[derive(Default)]
struct PendingAnnouncement {
    shards: Vec<(ShardId, Epoch)>,
    seals: Vec<IncarnationId>,
}

pub(crate) struct Announcer {
    runtime: Runtime,
    directory: Arc<Directory>,
    messenger: Arc<Messenger>,
    pending_announcement: Mutex<PendingAnnouncement>,
    announcement_signal: Notify,
}

impl Announcer {
    pub fn start(messenger: Arc<Messenger>) -> Arc<Self> {
        let (runtime, directory) = (messenger.runtime.clone(), messenger.directory.clone());
        let (pending_announcement, announcement_signal) = Default::default();
        let announcer = Arc::new(Self {
            runtime,
            directory,
            messenger,
            pending_announcement,
            announcement_signal,
        });
        announcer.runtime.spawn(Pool::Foreground, announcer.clone().send_announcements());
        announcer
    }

    pub fn advance_phase(&self, next_phase: Phase) {
        self.directory.own.update_state(|state| {
            if state.phase < next_phase {
                state.phase = next_phase;
            }
        });
        self.announce_shards(Vec::new());
    }

    /// A suspended node takes no shard, like one that is joining, and gives away those that it has.
    pub fn set_suspended(&self, is_suspended: bool) {
        let (previous_phase, next_phase) = match is_suspended {
            true => (Phase::Accepting, Phase::Joining),
            false => (Phase::Joining, Phase::Accepting),
        };
        if self.directory.own.get_phase() != previous_phase
            || self.directory.is_suspended.swap(is_suspended, Ordering::Relaxed) == is_suspended
        {
            return;
        }
        self.directory.own.update_state(|state| {
            if state.phase == previous_phase {
                state.phase = next_phase;
            }
        });
        self.announce_shards(Vec::new());
    }

    pub fn announce_shards(&self, shards: Vec<(ShardId, Epoch)>) {
        self.directory.record_announcement(
            self.directory.own.incarnation,
            self.directory.create_announcement(shards.clone()),
        );
        self.directory.signal_change();
        self.pending_announcement.lock().shards.extend(shards);
        self.announcement_signal.notify_one();
    }

    pub fn announce_seal(&self, incarnation: IncarnationId) {
        self.pending_announcement.lock().seals.push(incarnation);
        self.announcement_signal.notify_one();
    }

    async fn send_announcements(self: Arc<Self>) {
        loop {
            self.announcement_signal.notified().await;
            let PendingAnnouncement { shards, seals } =
                std::mem::take(&mut *self.pending_announcement.lock());
            let announcement = self.directory.create_announcement(shards);
            let request = ControlRequest::Announce { announcement, seals };
            let announcer = self.clone();
            self.runtime.spawn(Pool::Foreground, async move { announcer.broadcast(request).await });
            let member_count = self.directory.get_view().get_members().count() as u32;
            self.runtime.sleep(ANNOUNCEMENT_INTERVAL_PER_MEMBER * member_count).await;
        }
    }

    pub async fn broadcast(&self, request: ControlRequest) {
        let peers = self.directory.get_peers();
        let calls =
            peers.iter().map(|peer| self.messenger.call_control::<()>(peer, request.clone()));
        self.runtime.run_with_timeout(MAX_TIMEOUT, join_all(calls)).await;
    }

    /// Brings this node's and `peer`'s view of each other up to date. Returns `None` if that fails.
    pub async fn exchange_announcements(&self, peer: &Member) -> Option<()> {
        self.exchange_announcements_through(peer, None).await
    }

    /// Exchanges announcements through a third member with each peer that has sent none, or has never replied.
    /// The views are then those of a cut that began just after this node had joined.
    pub async fn contact_unreachable_peers(&self) {
        let mut peers = self.directory.get_peers();
        // A peer that has reached this node through a relay stops once it knows all owners itself.
        peers.retain(|peer| {
            peer.get_profile().is_none() || peer.contact_times.lock().last_reply.is_zero()
        });
        join_all(peers.iter().map(|peer| self.exchange_until_owners_are_known(peer))).await;
    }

    /// In a cold start, a relay may join, and both nodes claim their shards, only after the first attempt.
    async fn exchange_until_owners_are_known(&self, peer: &Member) {
        while !peer.sealed.is_cancelled() {
            let has_orphans = !self.directory.get_view().get_orphans().is_empty();
            self.exchange_through_any_relay(peer).await;
            if !has_orphans {
                return;
            }
            self.runtime.sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    pub async fn exchange_through_any_relay(&self, peer: &Member) {
        let mut relays = self.directory.get_peers();
        relays.retain(|relay| relay.is_accepting() && relay.incarnation != peer.incarnation);
        for relay in relays.iter().take(WATCHED_MEMBER_COUNT) {
            if self.exchange_announcements_through(peer, Some(relay.incarnation)).await.is_some() {
                return;
            }
        }
    }

    async fn exchange_announcements_through(
        &self,
        peer: &Member,
        relay: Option<IncarnationId>,
    ) -> Option<()> {
        let call = self.messenger.call_control_through(
            peer,
            relay,
            ControlRequest::Exchange(self.directory.create_full_announcement()),
        );
        let announcement = self.runtime.run_with_timeout(MIN_TIMEOUT, call).await?.ok()?;
        self.directory.record_announcement(peer.incarnation, announcement);
        Some(())
    }

    /// Exchanges announcements with one member at a time, which repairs lost broadcasts.
    pub async fn gossip(self: Arc<Self>) {
        let mut cursor = self.directory.own.incarnation;
        loop {
            self.runtime.sleep_with_jitter(HEARTBEAT_INTERVAL).await;
            let is_peer =
                |member: &&Arc<Member>| member.incarnation != self.directory.own.incarnation;
            let peer = self.directory.get_view().get_successors(cursor).find(is_peer).cloned();
            cursor = peer.as_ref().map_or(self.directory.own.incarnation, |peer| peer.incarnation);
            if let Some(peer) = peer
                && self.exchange_announcements(&peer).await.is_none()
            {
                self.directory.refresh_member(peer.incarnation).await;
            }
        }
    }
}

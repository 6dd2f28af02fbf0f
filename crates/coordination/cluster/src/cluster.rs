//! Assembles the parts of one incarnation's membership, joins the cluster, and dispatches its messages.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::{Epoch, IncarnationId, ShardId};
use flotilla_log::Log;
use flotilla_peer::{Message, Transport};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{BASE_UPLOAD_RATE, ObjectError, Store};
use futures::future::{join, join_all};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::announcer::Announcer;
use crate::control::{CHECK_TIME, MAX_TIMEOUT, MIN_ROUND_DURATION};
use crate::health::HealthMonitor;
use crate::messenger::Messenger;
use crate::protocol::{AnyRequest, ControlRequest, PingReply};
use crate::sealer::Sealer;
use crate::sql_progress::{SqlHealth, SqlProgress};
use crate::view::{MAX_ORPHAN_WEIGHT, Phase, Slowness, WATCHED_MEMBER_COUNT};
use crate::watcher::Watcher;
use crate::{CallError, Directory, Member, MemberProfile, encode_reply};

const LISTING_INTERVAL: Duration = Duration::from_secs(5);

pub struct ClusterServices {
    /// The mean load of the members below which no node is drained for being slow.
    pub min_shedding_load: u32,
    pub profile: MemberProfile,
    pub log: Arc<Log>,
    pub sql: Arc<dyn SqlHealth>,
    pub transport: Arc<dyn Transport>,
    /// On `Pool::Log`, for heartbeats and for watching other members.
    pub control_store: Store,
    /// On `Pool::Background`, for sealing. Its runtime outlives the incarnation, which can therefore
    /// seal itself.
    pub sealing_store: Store,
}

pub enum Received<T> {
    /// A request for the node, and its sender.
    Request(T, IncarnationId),
    /// The reply to a message that the cluster has handled itself.
    Reply(Message),
}

/// One incarnation's membership in the cluster.
pub struct Cluster {
    runtime: Runtime,
    directory: Arc<Directory>,
    messenger: Arc<Messenger>,
    announcer: Arc<Announcer>,
    health_monitor: Arc<HealthMonitor>,
    sealer: Arc<Sealer>,
    watcher: Arc<Watcher>,
}

impl Deref for Cluster {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        &self.directory
    }
}

impl Cluster {
    /// Starts to join. The node accepts shards once it has found that it reaches its peers.
    pub fn start(services: ClusterServices, address: &str, shard_count: u32) -> Arc<Self> {
        let ClusterServices { control_store: store, log, profile, transport, .. } = &services;
        let runtime = store.get_runtime().clone();
        let directory = Arc::new(Directory::new(
            store.clone(),
            log.clone(),
            profile.clone(),
            address,
            shard_count,
        ));
        let messenger = Arc::new(Messenger {
            runtime: runtime.clone(),
            directory: directory.clone(),
            transport: transport.clone(),
        });
        let announcer = Announcer::start(messenger.clone());
        let health_monitor = Arc::new(HealthMonitor {
            runtime: runtime.clone(),
            directory: directory.clone(),
            announcer: announcer.clone(),
            messenger: messenger.clone(),
            store: store.clone(),
            log: log.clone(),
            sql: SqlProgress::new(services.sql),
            sweep_signal: Default::default(),
            checks: Default::default(),
            heartbeat_times: Default::default(),
            recovery_end: Default::default(),
            speed_result: Default::default(),
            has_joined: Default::default(),
            claim_marker: Default::default(),
            min_shedding_load: services.min_shedding_load,
        });
        runtime.spawn(Pool::Background, health_monitor.clone().sweep_probes());
        runtime.spawn(Pool::Log, health_monitor.clone().write_heartbeats());
        runtime.spawn(Pool::Log, health_monitor.clone().read_own_record());
        let sealer =
            Arc::new(Sealer::new(services.sealing_store, messenger.clone(), announcer.clone()));
        let watcher = Arc::new(Watcher {
            runtime: runtime.clone(),
            directory: directory.clone(),
            health: health_monitor.clone(),
            sealer: sealer.clone(),
            pinged_times: Default::default(),
        });
        let cluster = Arc::new(Self {
            runtime,
            directory,
            messenger,
            announcer,
            health_monitor,
            sealer,
            watcher,
        });
        cluster.runtime.spawn(Pool::Log, cluster.clone().watch_health());
        cluster.runtime.spawn(Pool::Foreground, cluster.clone().join_and_list_members());
        cluster
    }

    /// All periodic parts of failure detection share one task.
    async fn watch_health(self: Arc<Self>) {
        loop {
            self.watcher.start_pings();
            self.health_monitor.start_due_checks();
            self.health_monitor.take_sample().await;
        }
    }

    async fn join_and_list_members(self: Arc<Self>) {
        // Listing after the first heartbeat lets the later of two starting nodes see the earlier one.
        while self.read_heartbeat(self.own.incarnation).await.is_none() {
            self.runtime.sleep(MIN_ROUND_DURATION).await;
        }
        while !self.contact_members().await {
            self.runtime.sleep_with_jitter(CHECK_TIME).await;
        }
        self.health_monitor.check_all_steps().await;
        self.fetch_orphan_epochs().await;
        self.health_monitor.drain_if_slow().await;
        self.runtime.spawn(Pool::Log, self.health_monitor.clone().watch_delay());
        self.health_monitor.has_joined.store(true, Ordering::Relaxed);
        self.announcer.advance_phase(Phase::Accepting);
        self.health_monitor.update_suspension();
        tracing::info!(incarnation = %self.own.incarnation, "joined the cluster");
        self.runtime.spawn(Pool::Foreground, self.announcer.clone().gossip());
        let listings = async {
            loop {
                self.runtime.sleep_with_jitter(LISTING_INTERVAL).await;
                self.list_members().await;
            }
        };
        join(self.announcer.contact_unreachable_peers(), listings).await;
    }

    /// Returns whether this node has a log quorum, and a majority of the members that have one reach each other.
    async fn contact_members(&self) -> bool {
        self.list_members().await;
        let peers = self.get_peers();
        let exchanges = peers.iter().map(|peer| self.announcer.exchange_announcements(peer));
        join_all(exchanges).await;
        if !self.health_monitor.has_log_quorum().await {
            tracing::warn!(
                "this node cannot write to a quorum of its log stores, and takes no shards"
            );
            return false;
        }
        let mut votes = self.watcher.poll_members(&self.own, self.get_peers()).await;
        if !votes.is_majority(votes.reachable_count) && self.health_monitor.log.has_log_buckets() {
            let reads = self.get_peers().into_iter().map(|peer| async {
                self.health_monitor
                    .read_missing_quorum(peer.incarnation)
                    .await
                    .is_none()
                    .then_some(peer)
            });
            let voters = join_all(reads).await.into_iter().flatten().collect();
            votes = self.watcher.poll_members(&self.own, voters).await;
        }
        let has_majority = votes.is_majority(votes.reachable_count);
        if !has_majority {
            tracing::warn!(?votes, "this node cannot reach most of its peers, and takes no shards");
        }
        has_majority
    }

    /// Members announce only their own shards. Without the epochs of the others, this node would accept an
    /// outdated manifest that its peers refuse.
    async fn fetch_orphan_epochs(&self) {
        let shards: Vec<_> = self.get_view().get_orphans().keys().copied().collect();
        let mut peers = self.get_peers();
        peers.retain(|peer| peer.get_phase() != Phase::Joining && !shards.is_empty());
        let shards = &shards;
        let calls = peers.iter().take(WATCHED_MEMBER_COUNT).map(|peer| async move {
            let request = ControlRequest::FindEpochs(shards.clone());
            let epochs = self.messenger.call_control::<Vec<Epoch>>(peer, request).await;
            for (shard, epoch) in shards.iter().zip(epochs.unwrap_or_default()) {
                self.record_epoch(*shard, epoch);
            }
        });
        self.runtime.run_with_timeout(MAX_TIMEOUT, join_all(calls)).await;
    }

    /// Returns whether this node can do its work, and delays no request that it forwards.
    pub fn is_healthy(&self) -> bool {
        !self.is_impaired() && self.own.get_slowness() != Some(Slowness::Entry)
    }

    /// Returns whether neither a request nor a probe has had a thread and memory for seconds.
    pub fn is_sql_stalled(&self) -> bool {
        self.health_monitor.is_sql_stalled()
    }

    pub fn is_store_throttled(&self) -> bool {
        self.health_monitor.store.is_throttled()
    }

    pub fn is_main_bucket_overdue(&self) -> bool {
        self.health_monitor.is_main_bucket_overdue()
    }

    /// Returns whether neither the store nor a peer answers. A stall of the store alone affects all nodes.
    pub fn is_isolated(&self) -> bool {
        self.health_monitor.is_stalled() && self.watcher.has_lost_all_peers(MAX_TIMEOUT)
    }

    pub fn is_impaired(&self) -> bool {
        self.health_monitor.is_stalled() || self.watcher.has_lost_all_peers(MAX_TIMEOUT)
    }

    /// Returns whether this node delays commits much more than a peer.
    pub fn is_delayed(&self) -> bool {
        self.health_monitor.is_delayed()
    }

    /// Drains this node as a slow one, because other processes have its processor.
    pub fn drain_starved_node(&self) {
        self.health_monitor.drain_starved_node();
    }

    /// Tells all members, which must agree on it.
    pub fn announce_orphan_weight(&self, weight: u8) {
        self.own.update_state(|state| state.weight_reduction = MAX_ORPHAN_WEIGHT - weight);
        self.announcer.announce_shards(Vec::new());
    }

    /// Returns whether this node can take the shards of a slow one, whose cause it may share.
    pub async fn has_fast_link(&self) -> bool {
        !self.health_monitor.is_slower_than_peers().await
    }

    /// Stops accepting shards for good.
    pub fn begin_drain(&self) {
        self.announcer.advance_phase(Phase::Draining);
    }

    /// Ends this incarnation and seals its log, which spares the peers the detection of a failure.
    pub fn seal_own_log(&self) -> impl Future<Output = ()> + use<> {
        self.sealer.seal_own_log()
    }

    /// Call it on `Pool::Background` when a claim has found that `owner` is not sealed. If the members gave it up
    /// while its record was unreadable, nobody watches it, so this seals it.
    pub async fn complete_seal(&self, owner: IncarnationId) -> Result<(), ObjectError> {
        if !self.get_view().is_sealed(owner) {
            return Ok(());
        }
        self.sealer.complete_seal(owner).await
    }

    /// Keep the result during a claim. Its manifest may name this node already, so that only a takeover ends its wait.
    pub fn track_claim(&self) -> impl Send + use<> {
        self.health_monitor.claim_marker.clone()
    }

    /// Tells this node's view at once, and all members soon, that this node has claimed `shard`, of which
    /// `backlog_bytes` are in no snapshot.
    pub fn announce_claim(&self, shard: ShardId, epoch: Epoch, backlog_bytes: u64) {
        // A snapshot uploads them, and then a merge, at least at the rate that the pace adds to the demand.
        let upload_time = Duration::from_secs_f64(2.0 * backlog_bytes as f64 / BASE_UPLOAD_RATE);
        self.health_monitor.extend_recovery(upload_time);
        self.announcer.announce_shards(vec![(shard, epoch)]);
    }

    /// Brings this node's and `peer`'s view of each other up to date, unless `peer` does not answer, even through
    /// a relay.
    pub async fn exchange_announcements(&self, peer: &Member) {
        if self.announcer.exchange_announcements(peer).await.is_none() {
            self.announcer.exchange_through_any_relay(peer).await;
        }
    }

    pub fn export_gauges(&self) {
        metrics::gauge!("flotilla_members").set(self.get_view().get_members().count() as f64);
        self.health_monitor.export_gauges();
    }

    /// Sends a request of the node. It has no timeout, but fails once `target` is sealed.
    pub fn call<R: DeserializeOwned>(
        &self,
        target: &Member,
        request: &impl Serialize,
        body: Bytes,
    ) -> impl Future<Output = Result<(R, Bytes), CallError>> {
        self.messenger.call(target, request, body)
    }

    pub async fn receive<T: DeserializeOwned>(&self, message: &Message) -> Received<T> {
        Received::Reply(match self.messenger.decode_request(message).await {
            Ok((AnyRequest::Node(request), sender)) => return Received::Request(request, sender),
            // Boxed, so that these do not enlarge the task of each forwarded request.
            Ok((AnyRequest::Control(request), sender)) => {
                Box::pin(self.handle_control(sender, *request)).await
            }
            Ok((AnyRequest::Relay { target, header }, _)) => {
                let message = Message { header, body: message.body.clone() };
                Box::pin(self.messenger.relay_message(target, message)).await
            }
            Err(refusal) => refusal,
        })
    }

    async fn handle_control(&self, sender: IncarnationId, request: ControlRequest) -> Message {
        match request {
            ControlRequest::Ping => {
                // The next incarnation of a node that has not joined would have the same fault.
                let needs_takeover = (self.watcher.record_incoming_ping()
                    || self.health_monitor.needs_takeover())
                    && (self.own.get_phase() != Phase::Joining || self.is_suspended());
                let is_suspect = self.health_monitor.expects_takeover();
                let durable_lsn = self.health_monitor.log.get_durable_lsn();
                self.own.update_state(|state| {
                    (state.is_suspect, state.durable_lsn) = (is_suspect, durable_lsn)
                });
                let lacks_log_quorum = self.health_monitor.lacks_log_quorum();
                self.own.update_state(|state| state.lacks_log_quorum = lacks_log_quorum);
                let state = *self.own.state.lock();
                return encode_reply(&PingReply { needs_takeover, state }, Bytes::new());
            }
            ControlRequest::Vote { target, address } => {
                return encode_reply(&self.watcher.cast_vote(target, &address).await, Bytes::new());
            }
            ControlRequest::Exchange(announcement) => {
                self.record_announcement(sender, announcement);
                return encode_reply(&self.create_full_announcement(), Bytes::new());
            }
            ControlRequest::Announce { announcement, seals } => {
                seals.into_iter().for_each(|incarnation| self.record_seal(incarnation));
                self.record_announcement(sender, announcement);
            }
            ControlRequest::CheckSender => {}
            ControlRequest::FindEpochs(shards) => {
                let epochs: Vec<_> =
                    shards.iter().map(|shard| self.get_min_epoch(*shard)).collect();
                return encode_reply(&epochs, Bytes::new());
            }
            ControlRequest::Probe(step, size) => {
                return encode_reply(
                    &self.health_monitor.run_probe(step, size, MAX_TIMEOUT).await,
                    Bytes::new(),
                );
            }
            ControlRequest::Failed(incarnation) => _ = self.record_failure(incarnation),
            ControlRequest::Sealed(incarnation) => self.record_seal(incarnation),
        }
        encode_reply(&(), Bytes::new())
    }
}

//! Seals a failed member's log and tells the cluster, whose nodes then claim its shards.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::keys::format_node_key;
use flotilla_format::{IncarnationId, Lsn, NodeRecord, NodeStatus};
use flotilla_log::{FreezeOutcome, freeze_log, freeze_record, probe_log_quorum, seal_log};
use flotilla_runtime::CancellationToken;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{ObjectError, Store, Versioned};
use futures::future::{Either, select};

use crate::announcer::Announcer;
use crate::control::{CHECK_TIME, MAX_TIMEOUT, MIN_ROUND_DURATION, MIN_TIMEOUT, PingResult};
use crate::messenger::Messenger;
use crate::protocol::ControlRequest;
use crate::slowness::SLOW_FACTOR;
use crate::view::Phase;
use crate::{Directory, Member};

/// For each seal that it has in progress, a node lets other watchers go first.
const BUSY_SEALER_DELAY: Duration = Duration::from_millis(60);

enum Candidacy {
    /// This node seals the log of the frozen record.
    Elected(Versioned<NodeRecord>),
    /// Another node has sealed it.
    Obsolete,
    /// The record stays live.
    Withdrawn,
}

pub(crate) struct Sealer {
    runtime: Runtime,
    /// Its runtime outlives the incarnation, which can therefore seal itself.
    sealing_store: Store,
    directory: Arc<Directory>,
    messenger: Arc<Messenger>,
    announcer: Arc<Announcer>,
    /// Each seal in progress holds a reference.
    seal_marker: Arc<()>,
    completion_lock: tokio::sync::Mutex<()>,
}

impl Sealer {
    pub fn new(sealing_store: Store, messenger: Arc<Messenger>, announcer: Arc<Announcer>) -> Self {
        let (runtime, directory) = (messenger.runtime.clone(), messenger.directory.clone());
        Self {
            runtime,
            sealing_store,
            directory,
            messenger,
            announcer,
            seal_marker: Arc::default(),
            completion_lock: tokio::sync::Mutex::default(),
        }
    }

    pub async fn take_over(self: &Arc<Self>, member: &Member) {
        let (sealer, target, sealed) = (self.clone(), member.incarnation, member.sealed.clone());
        let takeover = async move {
            let result = sealer.seal_member(target, &sealed).await;
            if let Ok(false) = result {
                return;
            }
            if let Err(error) = result {
                tracing::error!(%target, %error, "cannot seal a failed member");
                let (ObjectError::Missing(key) | ObjectError::Unreadable(key, _)) = error;
                if key != format_node_key(target) {
                    return sealer.runtime.sleep(MIN_TIMEOUT).await;
                }
                // Its shards become orphans, whose claims report the record until it is restored.
            }
            sealer.directory.record_seal(target);
            sealer.announcer.announce_seal(target);
        };
        self.runtime.run_on(Pool::Background, takeover).await;
    }

    /// Seals an owner that the view lists as sealed, but the store does not. Call it on `Pool::Background`.
    pub async fn complete_seal(&self, target: IncarnationId) -> Result<(), ObjectError> {
        // The claims of all its shards arrive together.
        let Ok(_guard) = self.completion_lock.try_lock() else {
            drop(self.completion_lock.lock().await);
            return Ok(());
        };
        self.seal_member(target, &CancellationToken::new()).await.map(drop)
    }

    pub fn seal_own_log(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        let sealer = self.clone();
        self.sealing_store.get_runtime().run_on(Pool::Background, async move {
            sealer.runtime.cancel();
            let (store, own) = (&sealer.sealing_store, sealer.directory.own.incarnation);
            if let Ok(FreezeOutcome::Frozen(record)) = freeze_log(store, own, own).await
                && seal_log(store, own, own, record, Lsn::ZERO).await.is_ok()
            {
                sealer.announcer.broadcast(ControlRequest::Sealed(own)).await;
            }
        })
    }

    async fn wait_until_unresponsive(&self, incarnation: IncarnationId) {
        let member = self.directory.get_member(incarnation);
        let Some(peer) = member.filter(|_| incarnation != self.directory.own.incarnation) else {
            return;
        };
        // A member that is suspended, fails its probes or is much slower than this node may be unable to complete its seal.
        while self.messenger.ping(&peer, CHECK_TIME).await == PingResult::Healthy
            && peer.get_phase() != Phase::Joining
            && !peer.state.lock().is_suspect
            && peer.get_delay() < SLOW_FACTOR * self.directory.own.get_delay() + CHECK_TIME
        {
            self.runtime.sleep(MIN_ROUND_DURATION).await;
        }
    }

    /// Returns false if this node must not freeze `target`. Stops once `sealed` is cancelled, since further reads would
    /// only delay the claims.
    async fn seal_member(
        &self,
        target: IncarnationId,
        sealed: &CancellationToken,
    ) -> Result<bool, ObjectError> {
        let (store, own) = (&self.sealing_store, self.directory.own.incarnation);
        let start_time = self.runtime.get_monotonic_time();
        let record =
            match sealed.run_until_cancelled(self.become_sealer(target)).await.transpose()? {
                Some(Candidacy::Elected(record)) => record,
                Some(Candidacy::Withdrawn) => return Ok(false),
                Some(Candidacy::Obsolete) | None => return Ok(true),
            };
        let _seal_marker = self.seal_marker.clone();
        if self.directory.record_failure(target) {
            let announcer = self.announcer.clone();
            let broadcast =
                async move { announcer.broadcast(ControlRequest::Failed(target)).await };
            self.runtime.spawn(Pool::Foreground, broadcast);
        }
        let member = self.directory.get_member(target);
        let durable_lsn = member.map_or(Lsn::ZERO, |member| member.state.lock().durable_lsn);
        // A cancelled seal counts too: a peer can read and announce it before its write has returned.
        sealed
            .run_until_cancelled(seal_log(store, own, target, record, durable_lsn))
            .await
            .transpose()?;
        let seal_time = self.runtime.get_elapsed_time(start_time);
        metrics::counter!("flotilla_takeovers_total").increment(1);
        metrics::gauge!("flotilla_last_takeover_phase_seconds", "phase" => "seal").set(seal_time);
        tracing::info!(%target, ?seal_time, "sealed a failed member");
        Ok(true)
    }

    /// A node that is cut off from the log buckets of `target` could stop it, but not replace it.
    async fn may_freeze(
        &self,
        target: IncarnationId,
        record: &NodeRecord,
    ) -> Result<bool, ObjectError> {
        if record.status != NodeStatus::Live
            || record.log_buckets.is_empty()
            || is_mutated(Mutation::FreezeWithoutLogQuorum)
        {
            return Ok(true);
        }
        let start_time = self.runtime.get_monotonic_time();
        if !probe_log_quorum(&self.sealing_store, record, MAX_TIMEOUT).await? {
            tracing::warn!(%target, "this node cannot reach the log stores of a failed member");
            return Ok(false);
        }
        // A cut that has delayed the probe has ended now, and may have been the member's only failure.
        let is_late = self.runtime.get_elapsed_time(start_time) >= CHECK_TIME;
        let Some(member) = self.directory.get_member(target).filter(|_| is_late) else {
            return Ok(true);
        };
        Ok(self.messenger.ping(&member, CHECK_TIME).await != PingResult::Healthy)
    }

    async fn become_sealer(&self, target: IncarnationId) -> Result<Candidacy, ObjectError> {
        let (store, own) = (&self.sealing_store, self.directory.own.incarnation);
        let seal_count = Arc::strong_count(&self.seal_marker) as u32 - 1;
        if self.directory.is_suspended() {
            // A suspended node lets even the busy watchers go first.
            self.runtime.sleep(CHECK_TIME).await;
        } else if seal_count > 0 {
            self.runtime
                .sleep((BUSY_SEALER_DELAY * seal_count).min(CHECK_TIME - BUSY_SEALER_DELAY))
                .await;
        }
        // A freeze counts as a seal in progress, unless another sealer has announced its own.
        let is_frozen = self.directory.get_view().get_failed_members().contains(&target);
        let seal_marker = (!is_frozen).then(|| self.seal_marker.clone());
        let record = store.read_value(&format_node_key(target)).await?;
        if !self.may_freeze(target, &record.value).await? {
            return Ok(Candidacy::Withdrawn);
        }
        let record = match freeze_record(store, own, target, record).await? {
            FreezeOutcome::Frozen(record) => record,
            FreezeOutcome::AlreadyFrozen(record) => {
                drop(seal_marker);
                let lease = Duration::from_millis(record.value.read_lease_ms);
                let timeout = MIN_TIMEOUT + lease;
                let wait_for_sealer = async {
                    while self.directory.read_member(target).await != Some(NodeStatus::Sealed) {
                        self.runtime.sleep(MIN_ROUND_DURATION).await;
                    }
                };
                // The sealer may have died. While it answers pings, its seal is limited by the store, and
                // further sealers would only delay it.
                let sealer_timeout = async {
                    self.runtime.sleep(timeout).await;
                    let sealer_failure = self.wait_until_unresponsive(record.value.writer);
                    self.runtime.run_with_timeout(MAX_TIMEOUT, sealer_failure).await;
                };
                if let Either::Left(_) = select(pin!(wait_for_sealer), pin!(sealer_timeout)).await {
                    return Ok(Candidacy::Obsolete);
                }
                record
            }
        };
        Ok(Candidacy::Elected(record))
    }
}

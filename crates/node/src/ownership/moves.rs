//! The giving side of a planned move. The receiver replays the shard while this node serves it. This node
//! then stops the shard, and sends a grant with which the receiver claims it. It uploads nothing else.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::{Member, Route};
use flotilla_engine::VolumeId;
use flotilla_format::ShardId;
use flotilla_runtime::Pool;
use flotilla_shard::{Grant, Shard};
use futures::future::{Either, join_all, select};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::replicas::{PREPARATION_TIMEOUT, Preparation};
use crate::Node;
use crate::execution::create_volume_id;
use crate::protocol::PeerRequest;

/// More claims at once would lengthen each other's pause.
pub(super) const MAX_CONCURRENT_STOPS: usize = 32;
/// A snapshot that ends during a move only makes the receiver replay again, so the wait for one is short.
const SNAPSHOT_TIMEOUT_DIVISOR: u32 = 8;
/// A drain needs the rest of its timeout for the moves, and half of it for its connections.
const CURSOR_TIMEOUT_DIVISOR: u32 = 6;
const CLAIM_TIMEOUT: Duration = Duration::from_secs(1);
/// New requests wait for this many log latencies, in which most interactive transactions end.
const SUSPENSION_LOG_LATENCIES: u32 = 10;
const SUSPENSION_TIME_RANGE: Range<Duration> =
    Duration::from_millis(50)..Duration::from_millis(200);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(1);
const CURSOR_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MoveReason {
    /// The move is given up if it would abort a transaction.
    Balance,
    /// Like `Balance`, but writes wait meanwhile, so the receiver's cache may stay incomplete.
    Relief,
    /// Like `Balance`, but requests are refused meanwhile, so it waits for none that the receiver can repeat.
    Overload,
    Drain,
    /// This node is too slow for the shard.
    Shed,
}

impl MoveReason {
    /// Returns how long a move waits for the receiver's cache. See `needs_warm_target`.
    pub(super) const fn get_warming_timeout(self) -> Duration {
        Duration::from_millis(match self {
            Self::Balance => 30_000,
            Self::Overload => 5000,
            Self::Relief | Self::Drain => 1000,
            Self::Shed => 0,
        })
    }

    /// Returns how long a move lets the nodes of readers fetch the rest of the shard's cursors.
    fn get_cursor_timeout(self) -> Duration {
        Duration::from_millis(match self {
            // These moves leave a shard with a cursor where it is.
            Self::Balance | Self::Relief | Self::Overload => 0,
            Self::Drain => 10_000,
            Self::Shed => 1000,
        })
    }

    fn needs_warm_target(self) -> bool {
        matches!(self, Self::Balance | Self::Overload)
    }

    /// Returns how long a move waits for open transactions.
    fn get_step_timeout(self) -> Duration {
        Duration::from_millis(match self {
            Self::Balance | Self::Relief | Self::Overload => 5000,
            Self::Drain => 1500,
            Self::Shed => 100,
        })
    }
}

impl Node {
    /// Moves each shard to its member, or releases it as an orphan. Returns the shards that
    /// have left. A shard stays if its member refuses it or does not answer.
    pub(super) async fn move_shards(
        self: &Arc<Self>,
        moves: Vec<(Arc<Shard>, Option<Arc<Member>>)>,
        reason: MoveReason,
    ) -> Vec<ShardId> {
        let deadline = self.runtime.get_monotonic_time() + reason.get_warming_timeout();
        let moves = moves.into_iter().map(|(shard, target)| async move {
            let node = self.clone();
            self.runtime
                .run_on(Pool::Foreground, async move {
                    let id = shard.id;
                    if let Some(target) = target.as_ref().filter(|_| reason != MoveReason::Shed) {
                        let warming = node.warm_target(&shard, target);
                        let timeout = deadline.saturating_sub(node.runtime.get_monotonic_time());
                        let result = node.runtime.run_with_timeout(timeout, warming).await;
                        (result.flatten().is_some() || !reason.needs_warm_target()).then_some(())?;
                    }
                    let timeout = reason
                        .get_cursor_timeout()
                        .min(node.config.drain_timeout / CURSOR_TIMEOUT_DIVISOR);
                    node.wait_for_cursors(&shard, timeout).await;
                    if !node.ownership.transitions.lock().insert(id) {
                        return None;
                    }
                    let has_left =
                        node.move_shard(shard, target.as_deref(), reason).await.is_some();
                    node.end_transition(id);
                    has_left.then_some(id)
                })
                .await
        });
        let moves: Vec<_> = moves.collect();
        // Shards that warm at the same time share the receiver's link, so none would move before all can.
        let concurrency =
            if reason == MoveReason::Balance { MAX_CONCURRENT_STOPS } else { usize::MAX };
        let results: Vec<_> = stream::iter(moves).buffer_unordered(concurrency).collect().await;
        results.into_iter().flatten().collect()
    }

    /// The shard serves all requests meanwhile.
    async fn wait_for_cursors(&self, shard: &Shard, timeout: Duration) {
        let start_time = self.runtime.get_monotonic_time();
        while self.runtime.get_elapsed_time(start_time) < timeout
            && self.engine.has_open_cursor(&list_volumes(shard))
        {
            self.runtime.sleep(CURSOR_POLL_INTERVAL).await;
        }
    }

    /// Returns `None` if the shard stays.
    async fn move_shard(
        self: &Arc<Self>,
        shard: Arc<Shard>,
        target: Option<&Member>,
        reason: MoveReason,
    ) -> Option<()> {
        let (runtime, timeout) = (&self.runtime, reason.get_step_timeout());
        shard.is_serving().then_some(())?;
        if target.is_none() && reason == MoveReason::Drain {
            // The cluster is shutting down. The snapshot only shortens its next start, unless the manifest is lost.
            let task_shard = shard.clone();
            let snapshot = async move { task_shard.write_last_snapshot().await };
            let mut snapshot = std::pin::pin!(runtime.run_on(Pool::Background, snapshot));
            if runtime.run_with_timeout(timeout, &mut snapshot).await.is_none()
                && shard.has_lost_manifest().await
            {
                snapshot.await;
            }
        }
        let suspend_snapshots = || {
            runtime.run_with_timeout(timeout / SNAPSHOT_TIMEOUT_DIVISOR, shard.suspend_snapshots())
        };
        let mut snapshot_lock = suspend_snapshots().await;
        self.prepare_target(&shard, target, reason).await?;

        let mut deadline = None;
        let Range { start, end } = SUSPENSION_TIME_RANGE;
        let suspension_time = (self.context.log.get_latency() * SUSPENSION_LOG_LATENCIES)
            .clamp(start, end)
            .min(timeout);
        let mut retry_delay = suspension_time;
        let (_permit, pause_start_time) = loop {
            // On a slow link, waiting for a turn would cost a log upload each time.
            let mut permit = match reason {
                MoveReason::Shed => None,
                _ => Some(self.ownership.stop_permits.0.acquire().await),
            };
            self.prepare_target(&shard, target, reason).await?;
            let start_time = runtime.get_monotonic_time();
            retry_delay *= 2;
            let deadline = *deadline.get_or_insert(start_time + timeout);
            // The last attempt may abort transactions, so it needs the longest suspension, even if its permit is late.
            let is_last_attempt = start_time + suspension_time + retry_delay + end >= deadline;
            let may_abort =
                is_last_attempt && matches!(reason, MoveReason::Drain | MoveReason::Shed);
            let end_time = match may_abort {
                true => deadline.max(start_time + end.min(timeout)),
                false => start_time + suspension_time,
            };
            let stop = self.stop_between_transactions(&shard, end_time, reason, may_abort);
            let mut stop = pin!(stop);
            let has_stopped =
                match runtime.run_with_timeout(end_time - start_time + end, &mut stop).await {
                    Some(has_stopped) => has_stopped,
                    None => {
                        // It waits for a late transaction, which must not delay the other shards.
                        permit = None;
                        stop.await
                    }
                };
            if has_stopped {
                break (permit, start_time);
            } else if is_last_attempt {
                return None;
            }
            // A running request may wait for the write budget, and so for a snapshot.
            drop((permit, snapshot_lock));
            runtime.sleep(retry_delay).await;
            snapshot_lock = suspend_snapshots().await;
        };
        let grant = shard.create_grant().await;
        shard.retain_records();
        let route = self.transfer_ownership(&shard, target, grant).await;
        self.shards.remove(shard.id);
        list_volumes(&shard).into_iter().for_each(|volume| self.engine.close_volume(volume));
        self.cluster.record_route(shard.id, route);
        metrics::counter!("flotilla_shard_moves_total").increment(1);
        metrics::histogram!("flotilla_shard_move_pause_seconds")
            .record(runtime.get_elapsed_time(pause_start_time));
        drop(snapshot_lock);
        // Freeing its pages takes time.
        let node = self.clone();
        runtime.spawn(Pool::Background, async move {
            if node.config.has_standbys {
                node.keep_working_set(&shard);
            }
            shard.free_contents();
        });
        Some(())
    }

    /// Stops the shards that a drain has left to a takeover, so that their usage precedes the seal.
    pub(crate) async fn stop_remaining_shards(&self) {
        let deadline = self.runtime.get_monotonic_time() + MoveReason::Drain.get_step_timeout();
        let stop_shard = async |shard: Arc<Shard>| {
            if shard.is_serving() {
                self.stop_between_transactions(&shard, deadline, MoveReason::Drain, true).await;
            }
            self.runtime.run_with_timeout(CLAIM_TIMEOUT, shard.wait_until_durable()).await;
        };
        join_all(self.shards.get_all().into_iter().map(stop_shard)).await;
    }

    /// Has `target` replay the records that are durable now. Returns `None` if it does not.
    async fn prepare_target(
        &self,
        shard: &Shard,
        target: Option<&Member>,
        reason: MoveReason,
    ) -> Option<()> {
        let Some(target) = target else { return Some(()) };
        // The target waits for its turn, and then replays.
        let timeout = 2 * PREPARATION_TIMEOUT;
        let log = shard.locate_records();
        let request = PeerRequest::PrepareShard(Preparation { shard: shard.id, log, reason });
        let call = self.cluster.call::<Option<()>>(target, &request, Bytes::new());
        // A target that turns out to be slow would keep the shard from another one for the whole timeout.
        let call = self.runtime.run_with_timeout(timeout, call);
        let slowdown = async {
            while let change = self.cluster.wait_for_change(timeout)
                && !target.is_slow()
            {
                change.await;
            }
        };
        match select(pin!(call), pin!(slowdown)).await {
            Either::Left((reply, _)) => reply?.ok()?.0,
            Either::Right(_) => None,
        }
    }

    /// Suspends new requests until all transactions have ended, or until `deadline`. If it `may_abort` them, those that
    /// have begun during a drain first get their whole timeout. Returns whether it has stopped the shard.
    async fn stop_between_transactions(
        &self,
        shard: &Shard,
        mut deadline: Duration,
        reason: MoveReason,
        may_abort: bool,
    ) -> bool {
        // A cursor can stay open for hours, so a suspension would only delay the shard's other requests.
        if !may_abort && self.engine.has_open_cursor(&list_volumes(shard)) {
            return false;
        }
        let _suspension = shard.activity.suspend_requests();
        if may_abort {
            shard.activity.announce_stop();
        }
        let late_deadline = self.runtime.get_monotonic_time() + reason.get_step_timeout();
        let has_late_transaction = || {
            may_abort
                && self.runtime.get_monotonic_time() < late_deadline
                && list_volumes(shard).iter().any(|id| self.engine.has_late_transaction(*id))
        };
        // Requests that wait for the budget or the processor would keep every busy shard on the node that needs relief.
        let has_request =
            || match reason == MoveReason::Overload || self.context.is_write_budget_short() {
                true => shard.activity.has_running_continuation(),
                false => shard.activity.has_running_request(),
            };
        loop {
            if has_late_transaction() {
                // Its COMMIT needs time to become durable, and to be counted.
                let end_time = self.runtime.get_monotonic_time() + SUSPENSION_TIME_RANGE.end;
                deadline = deadline.max(end_time.min(late_deadline));
            } else if self.runtime.get_monotonic_time() >= deadline {
                return shard.stop_if(|| may_abort);
            } else if !has_request() {
                let volumes = list_volumes(shard);
                // In this order, since a transaction ends while its last request still runs.
                let is_idle = || {
                    !volumes.iter().any(|volume| self.engine.has_open_transaction(*volume))
                        && !has_request()
                };
                if shard.stop_if(is_idle) {
                    return true;
                }
            }
            self.runtime.sleep(IDLE_POLL_INTERVAL).await;
        }
    }

    /// Returns the route of the stopped shard, once its manifest has another owner or none.
    async fn transfer_ownership(
        self: &Arc<Self>,
        shard: &Shard,
        target: Option<&Member>,
        grant: Grant,
    ) -> Route {
        if let Some(target) = target
            && let Some(route) = self.send_grant(shard, target, &grant).await
        {
            return route;
        }
        match select(pin!(shard.release(&grant)), pin!(self.repeat_grant(shard, &grant))).await {
            Either::Left((Ok((epoch, owner)), _)) => Route { epoch, owner },
            Either::Right((route, _)) => route,
            Either::Left((Err(error), _)) => {
                tracing::error!(shard = %shard.id, %error, "cannot release a shard");
                // The seal ends this incarnation, and with it this task.
                self.cluster.seal_own_log().await;
                std::future::pending().await
            }
        }
    }

    /// Returns the route in the reply of `target` if it has a later epoch, which only a stored claim creates.
    async fn send_grant(&self, shard: &Shard, target: &Member, grant: &Grant) -> Option<Route> {
        let request = PeerRequest::ClaimShard(shard.id, grant.clone());
        let call = self.cluster.call::<Route>(target, &request, Bytes::new());
        let (route, _) = self.runtime.run_with_timeout(CLAIM_TIMEOUT, call).await?.ok()?;
        (route.epoch > shard.epoch).then_some(route)
    }

    /// Sends `grant` to an accepting member while this node is suspended, since its release may then never end.
    async fn repeat_grant(&self, shard: &Shard, grant: &Grant) -> Route {
        loop {
            self.runtime.sleep(CLAIM_TIMEOUT).await;
            let target = self.cluster.get_view().find_preferred_member(shard.id).cloned();
            if let Some(target) = target.filter(|_| self.cluster.is_suspended())
                && let Some(route) = self.send_grant(shard, &target, grant).await
            {
                return route;
            }
        }
    }
}

fn list_volumes(shard: &Shard) -> Vec<VolumeId> {
    let databases = shard.list_databases().into_iter();
    databases.map(|(_, database)| create_volume_id(shard, database.metadata.id)).collect()
}

//! Claims the shards that have no live owner: this node's share at once, and others' when they are late.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::{Member, Route};
use flotilla_format::{IncarnationId, ShardId};
use flotilla_runtime::Pool;
use flotilla_shard::{ClaimOutcome, Grant, claim_shard};

use crate::errors::report_storage_failure;
use crate::protocol::PeerRequest;
use crate::{Node, NodeError};

/// An orphan is left to its first-ranked member for this long, then also to the second, and so on. It exceeds
/// the time of a replay, which a second claimant would slow down by downloading the same records.
const CLAIM_DELAY_PER_RANK: Duration = Duration::from_secs(5);
/// After this time, the first member by rank reminds the one that should claim an orphan.
const REMINDER_DELAY: Duration = Duration::from_millis(500);
/// How long a cluster in which no shard has an owner waits for members that are still joining.
const COLD_START_TIMEOUT: Duration = Duration::from_secs(3);
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// Limits the sweeps that a stream of announcements causes.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_millis(2);
/// A sweep ranks every orphan, so with many of them sweeps are less frequent.
const SWEEP_INTERVAL_PER_ORPHAN: Duration = Duration::from_micros(5);
/// How long the error of a failed claim is reported before the claim is repeated.
const FAILURE_RETENTION: Duration = Duration::from_secs(2);

impl Node {
    pub(crate) async fn watch_orphans(self: Arc<Self>) {
        self.runtime.run_with_timeout(COLD_START_TIMEOUT, self.wait_for_joining_members()).await;
        self.ownership.first_sweep_time.get_or_init(|| self.runtime.get_monotonic_time());
        let (mut failing_members, mut late_orphans) = (BTreeSet::new(), BTreeSet::new());
        loop {
            // Each new orphan signals a change.
            let signal = self.cluster.wait_for_change(CLAIM_DELAY_PER_RANK);
            self.claim_orphans(None);
            self.request_late_claims(&mut late_orphans);
            let current_members = self.list_failing_members();
            for (owner, _) in current_members.difference(&failing_members) {
                self.runtime.spawn(Pool::Foreground, self.clone().prepare_orphans(*owner));
            }
            failing_members = current_members;
            let has_joined = self.cluster.own.is_accepting() || self.cluster.is_suspended();
            if has_joined && !self.ownership.has_known_all_owners() {
                let view = self.cluster.get_view();
                let failures = self.ownership.failures.lock();
                let is_complete =
                    view.get_orphans().keys().all(|shard| failures.contains_key(shard));
                self.ownership.has_known_all_owners.store(is_complete, Ordering::Relaxed);
            }
            let orphan_count = self.cluster.get_view().get_orphans().len() as u32;
            match orphan_count {
                0 if self.ownership.has_known_all_owners() => signal.await,
                _ => drop(self.runtime.run_with_timeout(SWEEP_INTERVAL, signal).await),
            }
            self.runtime
                .sleep(MIN_SWEEP_INTERVAL.max(SWEEP_INTERVAL_PER_ORPHAN * orphan_count))
                .await;
        }
    }

    /// Returns the members that are suspected or have failed, and whether each has failed.
    fn list_failing_members(&self) -> BTreeSet<(IncarnationId, bool)> {
        let view = self.cluster.get_view();
        let suspects = view.get_members().filter(|member| member.is_suspected());
        let failed_members = view.get_failed_members().iter().map(|id| (*id, true));
        suspects.map(|member| (member.incarnation, false)).chain(failed_members).collect()
    }

    /// Nodes that have heard of several seals in different orders can each expect another to claim a shard.
    fn request_late_claims(&self, requested_shards: &mut BTreeSet<ShardId>) {
        let view = self.cluster.get_view();
        requested_shards.retain(|shard| view.get_orphans().contains_key(shard));
        for (&shard, since) in view.get_orphans() {
            if self.runtime.get_elapsed_time(*since) >= REMINDER_DELAY
                && requested_shards.insert(shard)
                && view.is_within_rank(self.incarnation, shard.0.into(), 0)
                && let Some(member) = view.find_preferred_member(shard).cloned()
                && member.incarnation != self.incarnation
            {
                let (node, route) = (self.get_arc(), view.get_route(shard));
                self.runtime.spawn(Pool::Foreground, async move {
                    node.request_claim(&member, shard, route).await;
                });
            }
        }
    }

    /// Has `member` claim `shard`, or name its owner. Returns the error of a claim that has failed.
    async fn request_claim(
        &self,
        member: &Member,
        shard: ShardId,
        route: Route,
    ) -> Option<NodeError> {
        let request = PeerRequest::FindRoute(shard, route);
        let call = self.cluster.call::<Result<Route, NodeError>>(member, &request, Bytes::new());
        let (result, _) = call.await.ok()?;
        result.map(|route| self.cluster.record_route(shard, route)).err()
    }

    /// Returns why `shard` cannot be loaded, as the member knows that should serve it.
    pub(crate) async fn find_claim_error(self: &Arc<Self>, shard: ShardId) -> Option<NodeError> {
        let (member, route) = {
            let view = self.cluster.get_view();
            let route = view.get_route(shard);
            let owner = route.owner.and_then(|owner| view.get_member(owner));
            (owner.or_else(|| view.find_preferred_member(shard))?.clone(), route)
        };
        if member.incarnation == self.incarnation {
            return self.start_claim(shard).err();
        }
        // The member would take an owner in the route to be sealed.
        self.request_claim(&member, shard, Route { owner: None, ..route }).await
    }

    /// When all nodes restart, the first ones to join would otherwise claim every shard, and get the
    /// load of the whole cluster.
    async fn wait_for_joining_members(&self) {
        loop {
            let change = self.cluster.wait_for_change(SWEEP_INTERVAL);
            {
                let view = self.cluster.get_view();
                if view.get_orphans().len() < self.shard_count as usize
                    || view.get_members().all(|member| member.is_accepting())
                {
                    return;
                }
            }
            change.await;
        }
    }

    /// Starts to claim `shard`, or to learn its owner, unless that is under way. The cluster signals
    /// a change at the end. Returns the error of a recent claim that failed.
    pub(crate) fn start_claim(self: &Arc<Self>, shard: ShardId) -> Result<(), NodeError> {
        if let Some(error) = self.get_recent_failure(shard) {
            return Err(error);
        }
        if !self.ownership.transitions.lock().contains(&shard) {
            self.claim_orphans(Some(shard));
        }
        Ok(())
    }

    /// Returns the route of `shard` for a peer that knows `stale_route`, after any claim or move.
    pub(crate) async fn find_newer_route(
        self: &Arc<Self>,
        shard: ShardId,
        stale_route: Route,
    ) -> Result<Route, NodeError> {
        let mut has_tried_claim = false;
        loop {
            let change = self.cluster.wait_for_change(SWEEP_INTERVAL);
            let is_in_transition = self.ownership.transitions.lock().contains(&shard);
            let route = self.cluster.get_view().get_route(shard);
            if self.get_serving_shard(shard).is_some() && route.is_newer_than(&stale_route) {
                return Ok(route);
            } else if !is_in_transition {
                if let Some(error) = self.get_recent_failure(shard) {
                    return Err(error);
                } else if has_tried_claim
                    || route.is_newer_than(&stale_route) && route.owner.is_some()
                {
                    return Ok(route);
                }
                self.claim_orphans(Some(shard));
                has_tried_claim = true;
                continue;
            }
            change.await;
        }
    }

    fn get_recent_failure(&self, shard: ShardId) -> Option<NodeError> {
        let failures = self.ownership.failures.lock();
        let (time, error) = failures.get(&shard)?;
        (self.runtime.get_elapsed_time(*time) < FAILURE_RETENTION).then(|| error.clone())
    }

    /// Each shard is loaded by a task of its own, and serves as soon as that ends.
    fn claim_orphans(self: &Arc<Self>, requested_shard: Option<ShardId>) {
        if !self.cluster.own.is_accepting() {
            return;
        }
        let mut shards: Vec<_> = {
            let view = self.cluster.get_view();
            let transitions = self.ownership.transitions.lock();
            let due_orphans = view.get_orphans().iter().filter(|&(shard, since)| {
                let Some(start_time) = self.ownership.first_sweep_time.get() else { return false };
                let delay = self.runtime.get_elapsed_time(*since.max(start_time));
                let rank = delay.div_duration_f32(CLAIM_DELAY_PER_RANK);
                !transitions.contains(shard)
                    && view.is_claim_due(self.incarnation, *shard, rank as usize)
            });
            due_orphans.map(|(shard, _)| *shard).chain(requested_shard).collect()
        };
        shards.retain(|&shard| self.get_recent_failure(shard).is_none() && self.begin_claim(shard));
        if !shards.is_empty() {
            self.quarantines.invalidate();
        }
        for id in shards {
            self.runtime.spawn(Pool::Background, self.clone().acquire_shard(id, None));
        }
    }

    /// The receiving side of `transfer_ownership`.
    pub(crate) async fn claim_granted_shard(self: &Arc<Self>, id: ShardId, grant: Grant) -> Route {
        if id.0 >= self.shard_count {
            return Route::default();
        }
        while self.cluster.own.is_accepting() && self.shards.get(id).is_none() {
            let change = self.cluster.wait_for_change(SWEEP_INTERVAL);
            if self.begin_claim(id) {
                self.runtime
                    .run_on(Pool::Background, self.clone().acquire_shard(id, Some(grant)))
                    .await;
                break;
            }
            change.await;
        }
        self.cluster.get_view().get_route(id)
    }

    /// Returns whether the caller has the shard's transition, and must call `acquire_shard`.
    fn begin_claim(&self, id: ShardId) -> bool {
        let mut transitions = self.ownership.transitions.lock();
        self.shards.get(id).is_none() && transitions.insert(id)
    }

    async fn acquire_shard(self: Arc<Self>, id: ShardId, grant: Option<Grant>) {
        let _claim_marker = self.cluster.track_claim();
        let replica = self.ownership.replicas.take_replica(id);
        let (replica, ()) = futures::join!(replica, self.quarantines.wait_until_current());
        if let Err(error) = self.quarantines.enter_shard(id) {
            self.ownership.failures.lock().insert(id, (self.runtime.get_monotonic_time(), error));
            return self.end_transition(id);
        }
        let min_epoch = self.cluster.get_min_epoch(id);
        let mut outcome = claim_shard(&self.context, id, min_epoch, replica, grant).await;
        if let Ok(ClaimOutcome::Owned { owner, .. }) = outcome
            && let Err(error) = self.cluster.complete_seal(owner).await
        {
            outcome = Err(error.into());
        }
        self.ownership.failures.lock().remove(&id);
        match outcome {
            Ok(ClaimOutcome::Claimed(shard)) => {
                self.shards.insert(shard.clone());
                self.cluster.announce_claim(id, shard.epoch, shard.get_backlog_bytes());
                self.prefetch_claimed_shard(&shard);
            }
            Ok(ClaimOutcome::Owned { owner, epoch }) => {
                self.cluster.record_route(id, Route { epoch, owner: Some(owner) });
            }
            Ok(ClaimOutcome::Deferred(epoch)) if !self.cluster.own.is_accepting() => {
                self.cluster.record_route(id, Route { epoch, owner: None });
            }
            // The next sweep or request claims it again.
            Ok(ClaimOutcome::Deferred(_)) => {
                tracing::warn!(shard = %id, "the write budget has no capacity to replay a shard");
            }
            Err(error) => {
                // An object may be missing only because this node is fenced and has a successor.
                self.context.log.confirm_read(self.context.log.begin_read()).await;
                tracing::error!(shard = %id, %error, "cannot load a shard");
                metrics::counter!("flotilla_claim_errors_total").increment(1);
                let error = report_storage_failure(format!("cannot load shard {id}: {error}"));
                self.ownership
                    .failures
                    .lock()
                    .insert(id, (self.runtime.get_monotonic_time(), error));
            }
        }
        self.end_transition(id);
    }

    pub(super) fn end_transition(&self, id: ShardId) {
        self.ownership.transitions.lock().remove(&id);
        self.cluster.signal_change();
    }
}

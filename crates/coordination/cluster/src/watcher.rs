//! Pings the next members of the ring, and confirms the failure of one that does not answer.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flotilla_format::{IncarnationId, NodeStatus};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{MIN_PROBE_BYTES, Method};
use futures::FutureExt;
use futures::future::{join, pending, select};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;

use crate::control::{
    CHECK_TIME, HEARTBEAT_INTERVAL, MAX_TIMEOUT, MIN_ROUND_DURATION, MIN_TIMEOUT, PING_INTERVAL,
    PingResult, ROUND_COUNT, Tally, Votes,
};
use crate::health::{COMMIT, HealthMonitor};
use crate::probe::{Objects, Step};
use crate::protocol::ControlRequest;
use crate::sealer::Sealer;
use crate::view::{Phase, WATCHED_MEMBER_COUNT};
use crate::{CallError, Directory, Member};

/// The most members that a node watches or polls. The ring order is random, so they are a sample.
const MAX_SAMPLE_SIZE: usize = 48;

pub(crate) struct Watcher {
    pub runtime: Runtime,
    pub directory: Arc<Directory>,
    pub health: Arc<HealthMonitor>,
    pub sealer: Arc<Sealer>,
    /// When the latest ping of a peer has arrived, and for how long such pings have while this node got no reply.
    pub pinged_times: Mutex<(Duration, Duration)>,
}

impl Watcher {
    /// Returns whether there are other voters, and none has replied for `duration`.
    pub fn has_lost_all_peers(&self, duration: Duration) -> bool {
        let view = self.directory.get_view();
        let peers = || view.get_successors(self.directory.own.incarnation).take(MAX_SAMPLE_SIZE);
        peers().all(|peer| peer.detector.lock().silent_time >= duration)
            && peers().any(|peer| view.is_voter(peer))
    }

    /// Returns whether this node must be replaced, since its peers reach it while it reaches none of them.
    pub fn record_incoming_ping(&self) -> bool {
        let (now, (ping_time, duration)) =
            (self.runtime.get_monotonic_time(), &mut *self.pinged_times.lock());
        let gap = now.saturating_sub(std::mem::replace(ping_time, now)).min(PING_INTERVAL);
        *duration =
            if self.has_lost_all_peers(CHECK_TIME) { *duration + gap } else { Duration::ZERO };
        *duration + CHECK_TIME >= MAX_TIMEOUT
    }

    /// Call it once in each `PING_INTERVAL`. Each member that is late widens the set, so that many simultaneous
    /// failures are found in a few steps. Pings overlap, so a member whose replies are late but steady is never silent.
    pub fn start_pings(self: &Arc<Self>) {
        let (own, view) = (&self.directory.own, self.directory.get_view());
        let (mut late_count, mut stalled_count, mut round_trips) = (0, 0, Vec::new());
        for (index, member) in view.get_successors(own.incarnation).enumerate() {
            let mut detector = member.detector.lock();
            // A check runs to its end, even if the member has dropped out of the set.
            if index < MAX_SAMPLE_SIZE.min(WATCHED_MEMBER_COUNT + 2 * late_count + stalled_count)
                || detector.is_checking
            {
                late_count += usize::from(!detector.silent_time.is_zero());
                stalled_count += usize::from(member.lacks_log_quorum());
                round_trips.extend(detector.round_trips.front().copied());
                detector.silent_time += PING_INTERVAL;
                self.runtime.spawn(Pool::Log, self.clone().ping(member.clone()));
            }
        }
        own.update_state(|state| {
            state.round_trip = round_trips.into_iter().min().unwrap_or_default()
        });
        metrics::gauge!("flotilla_late_members").set(late_count as f64);
    }

    async fn ping(self: Arc<Self>, member: Arc<Member>) {
        let send_time = self.runtime.get_monotonic_time();
        self.start_due_check(&member);
        let result = self.health.messenger.ping(&member, MAX_TIMEOUT).await;
        member.detector.lock().record_ping(result, self.runtime.get_elapsed_time(send_time));
        if matches!(result, PingResult::Gone | PingResult::Impaired) {
            member.failure_signal.notify_waiters();
        }
        self.start_due_check(&member);
    }

    fn start_due_check(self: &Arc<Self>, member: &Arc<Member>) {
        let mut detector = member.detector.lock();
        let is_late = 2 * detector.silent_time >= detector.get_timeout();
        let is_suspected = is_late || member.state.lock().is_suspect;
        if member.is_suspected.swap(is_suspected, Ordering::Relaxed) != is_suspected {
            self.directory.signal_change();
        }
        if detector.get_state() != PingResult::Healthy && !detector.is_checking {
            detector.is_checking = true;
            self.runtime.spawn(Pool::Log, self.clone().run_check(member.clone()));
        }
    }

    async fn run_check(self: Arc<Self>, member: Arc<Member>) {
        let (address, votes) = (&member.address, Mutex::default());
        self.health.start_quorum_check();
        let by_pings = pin!(self.confirm_by_pings(&member, &votes));
        let by_heartbeat = pin!(self.confirm_by_heartbeat(&member, &votes));
        let by_quorum = pin!(self.confirm_by_missing_quorum(&member, &votes));
        let by_store = select(by_heartbeat, by_quorum).map(|either| either.factor_first().0);
        let result = member.sealed.run_until_cancelled(select(by_pings, by_store)).await;
        if let Some(confirmation) = result.and_then(|either| either.factor_first().0) {
            let state = member.detector.lock().get_state();
            let timeout = member.detector.lock().get_timeout();
            // The announcement of its own seal may not have arrived yet.
            if member.state.lock().phase == Phase::Draining
                && !self.directory.get_view().is_needed(&member)
            {
                tracing::info!(address, "a drained member has stopped");
            } else {
                tracing::warn!(address, ?state, confirmation, ?timeout, "a member has failed");
            }
            self.sealer.take_over(&member).await;
        }
        member.detector.lock().is_checking = false;
    }

    /// Returns what has confirmed the member's failure, or `None` once it answers. It updates `last_votes`.
    async fn confirm_by_pings(&self, member: &Member, last_votes: &Mutex<Votes>) -> Option<String> {
        loop {
            let failure = member.failure_signal.notified();
            match member.detector.lock().get_state() {
                PingResult::Gone => return Some("another incarnation answers".to_owned()),
                PingResult::Impaired => return Some("it asks for a takeover".to_owned()),
                PingResult::Healthy => return None,
                PingResult::Refused | PingResult::Unreachable => {}
            }
            // Nobody waits for any other member, whose next incarnation would have the same fault.
            let is_needed = self.directory.get_view().is_needed(member);
            let is_due = member.detector.lock().is_overdue(CHECK_TIME);
            if is_due && is_needed && self.directory.own.get_phase() != Phase::Joining {
                let votes = self.poll_members(member, self.directory.get_peers()).await;
                let is_overdue = member.detector.lock().is_overdue(Duration::ZERO);
                if is_overdue && votes.is_majority(votes.unreachable_count) {
                    return Some(format!("{votes:?}"));
                }
                *last_votes.lock() = votes;
            }
            self.runtime.run_with_timeout(PING_INTERVAL, failure).await;
        }
    }

    /// Without a majority, a member has failed if its heartbeat stands still while this node's probes succeed.
    async fn confirm_by_heartbeat(&self, member: &Member, votes: &Mutex<Votes>) -> Option<String> {
        let (directory, target) = (&self.directory, member.incarnation);
        let get_state = || member.detector.lock().get_state();
        let is_suspect = || is_unreachable_for_all(member, votes);
        // The only other member has the tie-breaker, and would fence this node at once if it were running.
        let get_test = || match (get_state(), votes.lock().voter_count) {
            (PingResult::Refused, 2) => (Duration::ZERO, Objects::Nodes),
            (PingResult::Refused, _) => (HEARTBEAT_INTERVAL + MIN_TIMEOUT, Objects::Heartbeats),
            _ => (MAX_TIMEOUT, Objects::Heartbeats),
        };
        loop {
            self.runtime.sleep(MIN_ROUND_DURATION).await;
            if !is_suspect() {
                continue;
            }
            let (heartbeat, mut round_count) =
                (directory.read_heartbeat(target).await, ROUND_COUNT);
            while MIN_ROUND_DURATION * round_count < get_test().0 {
                self.runtime.sleep(MIN_ROUND_DURATION).await;
                round_count += 1;
            }
            let step = (Method::Put, get_test().1);
            let mut is_still = directory.read_heartbeat(target).await == heartbeat;
            if is_still {
                self.collect_successes(step).await;
            }
            let own_status = directory.read_member(directory.own.incarnation);
            is_still &= join(directory.read_heartbeat(target), own_status).await
                == (heartbeat, Some(NodeStatus::Live));
            if is_still && is_suspect() {
                return Some("its heartbeat stands still".to_owned());
            }
        }
    }

    /// Without a majority, a member has also failed if it reports no log quorum before and after this node's probes succeed.
    async fn confirm_by_missing_quorum(
        &self,
        member: &Member,
        votes: &Mutex<Votes>,
    ) -> Option<String> {
        if !self.health.log.has_log_buckets() {
            return pending().await;
        }
        let read_report = || self.health.read_missing_quorum(member.incarnation);
        loop {
            self.runtime.sleep(2 * PING_INTERVAL).await;
            if !is_unreachable_for_all(member, votes) {
                continue;
            }
            let Some((_, report)) = read_report().await else { continue };
            // Nobody waits for it, and its next incarnation would have the same fault.
            if !report.has_joined {
                self.runtime.sleep(MAX_TIMEOUT).await;
                continue;
            }
            self.collect_successes(COMMIT).await;
            let Some((earlier_heartbeat, _)) = read_report().await else { continue };
            while let Some((heartbeat, _)) = read_report().await {
                if heartbeat != earlier_heartbeat && is_unreachable_for_all(member, votes) {
                    return Some("it has no log quorum".to_owned());
                }
                self.runtime.sleep(PING_INTERVAL).await;
            }
        }
    }

    /// Probes `step` once in each round, until its successes are conclusive.
    async fn collect_successes(&self, step: Step) {
        let mut tally = Tally::default();
        while !tally.is_conclusive() {
            let probe = self.health.run_probe(step, MIN_PROBE_BYTES, MAX_TIMEOUT);
            let (latency, ()) = join(probe, self.runtime.sleep(MIN_ROUND_DURATION)).await;
            tally.record_probe(latency.is_some(), self.runtime.get_monotonic_time());
        }
    }

    /// Asks `witnesses` to ping `target`, which is a suspect or this node, until a majority agrees.
    pub async fn poll_members(&self, target: &Member, mut witnesses: Vec<Arc<Member>>) -> Votes {
        let own = &self.directory.own;
        let is_own = target.incarnation == own.incarnation;
        witnesses.retain(|member| member.incarnation != target.incarnation);
        witnesses.retain(|member| is_own || self.directory.get_view().is_voter(member));
        witnesses.truncate(MAX_SAMPLE_SIZE);
        let addresses = witnesses.iter().map(|witness| &witness.address);
        let lowest_address = addresses.chain([&target.address, &own.address]).min();
        let mut votes = Votes {
            voter_count: witnesses.len() + if is_own { 1 } else { 2 },
            reachable_count: usize::from(is_own),
            unreachable_count: usize::from(!is_own),
            has_tie_breaker: lowest_address == Some(&own.address),
        };
        let (target, address) = (target.incarnation, target.address.clone());
        let request = &ControlRequest::Vote { target, address };
        let calls = witnesses.iter().map(|witness| async move {
            (self.health.messenger.call_control::<bool>(witness, request.clone()).await, witness)
        });
        let mut replies =
            FuturesUnordered::from_iter(calls).take_until(self.runtime.sleep(2 * CHECK_TIME));
        while !votes.is_majority(votes.reachable_count.max(votes.unreachable_count))
            && let Some((reply, witness)) = replies.next().await
        {
            match reply {
                Ok(true) => votes.reachable_count += 1,
                Ok(false) => votes.unreachable_count += 1,
                Err(CallError::TargetIsGone) => votes.voter_count -= 1,
                Err(_) => {}
            }
            votes.has_tie_breaker |= reply.is_ok_and(|is_reachable| is_reachable == is_own)
                && lowest_address == Some(&witness.address);
        }
        votes
    }

    /// The receiving side of `poll_members`. Returns whether this node reaches the target.
    pub async fn cast_vote(&self, target: IncarnationId, address: &str) -> bool {
        let lookup = self.directory.has_node_record(target);
        if self.runtime.run_with_timeout(MAX_TIMEOUT, lookup).await != Some(true) {
            return false;
        }
        let Some(member) = self.directory.add_member(target, address) else { return false };
        self.health.messenger.ping(&member, CHECK_TIME).await.is_reply()
    }
}

fn is_unreachable_for_all(member: &Member, votes: &Mutex<Votes>) -> bool {
    votes.lock().reachable_count == 0 && !member.detector.lock().get_state().is_reply()
}

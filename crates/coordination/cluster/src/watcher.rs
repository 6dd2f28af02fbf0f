//! Pings the next members of the ring, and runs the checks that `FailureDetector` asks for.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use flotilla_format::keys::format_checkpoint_probe_keys;
use flotilla_format::{IncarnationId, NodeStatus};
use flotilla_runtime::{Pool, Runtime};
use futures::StreamExt;
use futures::future::{Either, join, select};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::capacity_monitor::CapacityMonitor;
use crate::control::{
    CHECK_TIME, FailureDetector, MAX_TIMEOUT, PING_INTERVAL, PingResult, Symptom, Votes,
};
use crate::health_monitor::HealthMonitor;
use crate::messenger::Messenger;
use crate::protocol::ControlRequest;
use crate::sealer::Sealer;
use crate::view::{Phase, WATCHED_MEMBER_COUNT};
use crate::{CallError, Directory, Impairment, Member};

/// The most members that a node watches or polls. The ring order is random, so they are a sample.
const MAX_SAMPLE_SIZE: usize = 48;

type Watches = BTreeMap<IncarnationId, Arc<Watch>>;

struct Watch {
    member: Arc<Member>,
    detector: Mutex<FailureDetector>,
    is_checking: AtomicBool,
}

pub(crate) struct Watcher {
    pub runtime: Runtime,
    pub directory: Arc<Directory>,
    pub messenger: Arc<Messenger>,
    pub health_monitor: Arc<HealthMonitor>,
    pub capacity_monitor: Arc<CapacityMonitor>,
    pub sealer: Arc<Sealer>,
}

impl Watcher {
    pub async fn watch_successors(self: Arc<Self>) {
        let mut watches = Watches::new();
        loop {
            watches = self.select_watches(watches);
            self.runtime.spawn(Pool::Log, self.clone().ping_watched_members(watches.clone()));
            self.runtime.sleep(PING_INTERVAL).await;
        }
    }

    /// Each member that is late widens the set, so that many simultaneous failures are found in a few
    /// steps.
    fn select_watches(&self, mut previous_watches: Watches) -> Watches {
        let (now, view) = (self.runtime.get_monotonic_time(), self.directory.get_view());
        let (mut watches, mut late_count) = (Watches::new(), 0);
        for member in view.get_successors(self.directory.own.incarnation) {
            let watch = previous_watches.remove(&member.incarnation).unwrap_or_else(|| {
                let detector = FailureDetector::new(now).into();
                Arc::new(Watch { member: member.clone(), detector, is_checking: false.into() })
            });
            let silent_time = watch.detector.lock().get_silent_time(now);
            late_count += usize::from(silent_time > PING_INTERVAL * 3 / 2);
            watches.insert(member.incarnation, watch);
            if watches.len() == MAX_SAMPLE_SIZE.min(WATCHED_MEMBER_COUNT + 2 * late_count) {
                break;
            }
        }
        metrics::gauge!("flotilla_late_members").set(late_count as f64);
        // A check runs to its end, even if the member has dropped out of the set.
        watches.extend(previous_watches.into_iter().filter(|(incarnation, watch)| {
            watch.is_checking.load(Ordering::Relaxed) && !view.is_sealed(*incarnation)
        }));
        if watches.values().any(|watch| view.is_voter(&watch.member)) {
            self.health_monitor.health.lock().begin_operation(Impairment::Peers, now);
        } else {
            self.health_monitor.health.lock().end_operation(Impairment::Peers);
        }
        watches
    }

    /// Rounds overlap, so a member whose replies are late but steady is never silent.
    async fn ping_watched_members(self: Arc<Self>, watches: Watches) {
        let send_time = self.runtime.get_monotonic_time();
        watches.values().for_each(|watch| self.start_due_check(watch));
        let ping = async |watch: Arc<Watch>| {
            (self.messenger.ping(&watch.member, MAX_TIMEOUT).await, watch)
        };
        let mut pings: FuturesUnordered<_> = watches.into_values().map(ping).collect();
        let mut has_reply = false;
        while let Some((result, watch)) = pings.next().await {
            let now = self.runtime.get_monotonic_time();
            watch.detector.lock().record_ping(result, send_time, now);
            self.start_due_check(&watch);
            if matches!(result, PingResult::Reply(_)) && !std::mem::replace(&mut has_reply, true) {
                self.health_monitor.health.lock().end_operation(Impairment::Peers);
                self.capacity_monitor.record_round_trip(now.saturating_sub(send_time), now);
            }
        }
    }

    fn start_due_check(self: &Arc<Self>, watch: &Arc<Watch>) {
        let symptom = watch.detector.lock().get_symptom(self.runtime.get_monotonic_time());
        let Some(symptom) = symptom else { return };
        if watch.is_checking.swap(true, Ordering::Relaxed) {
            return;
        }
        let (watcher, watch) = (self.clone(), watch.clone());
        self.runtime.spawn(Pool::Log, async move {
            let check = watcher.check_member(&watch, symptom);
            match watch.member.sealed.run_until_cancelled(check).await.flatten() {
                Some(confirmation) => {
                    let (silent_time, timeout) = {
                        let detector = watch.detector.lock();
                        let now = watcher.runtime.get_monotonic_time();
                        (detector.get_silent_time(now), detector.get_timeout())
                    };
                    let address = &watch.member.address;
                    tracing::warn!(
                        address,
                        ?symptom,
                        confirmation,
                        ?silent_time,
                        ?timeout,
                        "a member has failed"
                    );
                    watcher.sealer.take_over(&watch.member).await;
                }
                None => watcher.runtime.sleep(PING_INTERVAL).await,
            }
            watch.is_checking.store(false, Ordering::Relaxed);
        });
    }

    /// Returns what has confirmed the member's failure, if anything has.
    async fn check_member(&self, watch: &Watch, symptom: Symptom) -> Option<String> {
        // Nobody waits for any other member, whose next incarnation would have the same symptom.
        let is_needed = self.directory.get_view().is_needed(&watch.member);
        match symptom {
            Symptom::Gone => return Some("another incarnation answers".to_owned()),
            Symptom::Impaired(_) if !is_needed => return None,
            Symptom::Impaired(impairment) => {
                let check = pin!(self.check_impairment(watch, impairment));
                return match select(check, pin!(self.wait_until_unresponsive(watch))).await {
                    Either::Left((confirmation, _)) => confirmation,
                    Either::Right(_) => None,
                };
            }
            Symptom::Refused | Symptom::Unreachable => {}
        }
        if is_needed && self.directory.own.get_phase() != Phase::Joining {
            let start_time = self.runtime.get_monotonic_time();
            let votes = self.poll_members(&watch.member).await;
            let now = self.runtime.get_monotonic_time();
            if watch.detector.lock().record_votes(votes, start_time, now) {
                return Some(format!("{votes:?}"));
            }
            tracing::debug!(address = watch.member.address, ?symptom, ?votes, "polled the members");
            if votes.reachable_count > 0 {
                return None;
            }
            let is_tied = watch.detector.lock().is_tied(votes);
            if is_tied && self.wins_tie(watch).await {
                return Some("the only other member has not fenced this node".to_owned());
            }
        }
        let send_time = self.runtime.get_monotonic_time();
        let read = self.directory.read_heartbeat(watch.member.incarnation);
        let heartbeat = self.runtime.run_with_timeout(MAX_TIMEOUT, read).await?;
        let now = self.runtime.get_monotonic_time();
        let stable_since = self.health_monitor.health.lock().get_stable_since(now);
        let has_failed =
            watch.detector.lock().record_heartbeat(heartbeat, send_time, stable_since, now);
        has_failed.then(|| "its heartbeat stands still".to_owned())
    }

    /// The probe needs what the member would need to fence this node: a write and a read beside the node records.
    async fn wins_tie(&self, watch: &Watch) -> bool {
        let (own, send_time) = (self.directory.own.incarnation, self.runtime.get_monotonic_time());
        if !watch.detector.lock().is_tie_probe_due(send_time) {
            return false;
        }
        let probe = async {
            let [_, key] = format_checkpoint_probe_keys(own);
            self.health_monitor.write_probe_at(key, Bytes::from_static(&[0])).await;
            self.directory.read_member(own).await
        };
        self.runtime.run_with_timeout(MAX_TIMEOUT, probe).await.flatten() == Some(NodeStatus::Live)
            && watch.detector.lock().record_tie_probe(send_time, self.runtime.get_monotonic_time())
    }

    /// The check of an impairment takes seconds, and must not delay the vote on a member that stops answering.
    async fn wait_until_unresponsive(&self, watch: &Watch) {
        let get_symptom = || watch.detector.lock().get_symptom(self.runtime.get_monotonic_time());
        while matches!(get_symptom(), None | Some(Symptom::Impaired(_))) {
            self.runtime.sleep(PING_INTERVAL).await;
        }
    }

    /// A takeover helps only if this node can do what the member cannot.
    async fn check_impairment(&self, watch: &Watch, impairment: Impairment) -> Option<String> {
        let start_time = self.runtime.get_monotonic_time();
        let probe =
            join(self.health_monitor.probe_store(), self.health_monitor.probe_prefix(impairment));
        self.runtime.run_with_timeout(MAX_TIMEOUT, probe).await?;
        let probe_time = self.runtime.get_elapsed_time(start_time);
        // The probe may have ended an outage, from which the member needs as long to recover. That time
        // starts earlier if this node's own requests of that kind have worked during the member's stall.
        let working_time =
            self.health_monitor.health.lock().get_working_time(impairment, start_time + probe_time);
        let recovery_time = match impairment {
            Impairment::Writes => PING_INTERVAL + 2 * probe_time,
            _ => MAX_TIMEOUT.saturating_sub(working_time),
        };
        self.runtime.sleep(recovery_time).await;
        let send_time = self.runtime.get_monotonic_time();
        let result = self.messenger.ping(&watch.member, MAX_TIMEOUT).await;
        // Another outage may have begun since the first probe.
        self.runtime
            .run_with_timeout(
                CHECK_TIME + 2 * probe_time.min(CHECK_TIME),
                self.health_monitor.probe_store(),
            )
            .await?;
        let now = self.runtime.get_monotonic_time();
        let stable_since = self.health_monitor.health.lock().get_stable_since(now);
        let mut detector = watch.detector.lock();
        detector.record_ping(result, send_time, now);
        (detector.confirm_impairment(send_time, stable_since))
            .then(|| format!("this node's probe of the store took {probe_time:?}"))
    }

    /// Asks the members to ping `target`, which is a suspect or this node, until a majority agrees.
    pub async fn poll_members(&self, target: &Member) -> Votes {
        let is_own = target.incarnation == self.directory.own.incarnation;
        let witnesses: Vec<_> = {
            let view = self.directory.get_view();
            let witnesses = view.get_successors(self.directory.own.incarnation).filter(|member| {
                member.incarnation != target.incarnation && (is_own || view.is_voter(member))
            });
            witnesses.take(MAX_SAMPLE_SIZE).cloned().collect()
        };
        let addresses = witnesses.iter().map(|witness| &witness.address);
        let lowest_address = addresses.chain([&target.address, &self.directory.own.address]).min();
        let mut votes = Votes {
            voter_count: witnesses.len() + if is_own { 1 } else { 2 },
            reachable_count: usize::from(is_own),
            unreachable_count: usize::from(!is_own),
            has_tie_breaker: lowest_address == Some(&self.directory.own.address),
        };
        let (target, address) = (target.incarnation, target.address.clone());
        let request = ControlRequest::Vote { target, address };
        let mut replies = FuturesUnordered::new();
        for witness in &witnesses {
            let call = self.messenger.call_control::<bool>(witness, request.clone());
            replies.push(async move { (call.await, witness) });
        }
        let count_votes = async {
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
        };
        self.runtime.run_with_timeout(2 * CHECK_TIME, count_votes).await;
        votes
    }

    /// The receiving side of `poll_members`. Returns whether this node reaches the target.
    pub async fn cast_vote(&self, target: IncarnationId, address: &str) -> bool {
        let lookup = self.directory.has_node_record(target);
        if self.runtime.run_with_timeout(MAX_TIMEOUT, lookup).await != Some(true) {
            return false;
        }
        let Some(member) = self.directory.add_member(target, address) else { return false };
        matches!(self.messenger.ping(&member, CHECK_TIME).await, PingResult::Reply(_))
    }
}

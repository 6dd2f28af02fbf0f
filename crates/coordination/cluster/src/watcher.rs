//! Pings the next members of the ring, and confirms the failure of one that does not answer.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use flotilla_format::{IncarnationId, NodeStatus};
use flotilla_runtime::{Pool, Runtime};
use futures::StreamExt;
use futures::future::{join, select};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::control::{
    CHECK_TIME, FailureDetector, HEARTBEAT_INTERVAL, MAX_TIMEOUT, MIN_ROUND_DURATION, MIN_TIMEOUT,
    PING_INTERVAL, PingResult, ROUND_COUNT, Votes,
};
use crate::health::HealthMonitor;
use crate::messenger::Messenger;
use crate::probe::{Objects, Step};
use crate::protocol::ControlRequest;
use crate::sealer::Sealer;
use crate::view::{Phase, WATCHED_MEMBER_COUNT};
use crate::{CallError, Directory, Member};

/// The most members that a node watches or polls. The ring order is random, so they are a sample.
const MAX_SAMPLE_SIZE: usize = 48;

pub(crate) type Watches = BTreeMap<IncarnationId, Arc<Watch>>;

pub(crate) struct Watch {
    member: Arc<Member>,
    detector: Mutex<FailureDetector>,
    is_checking: AtomicBool,
}

pub(crate) struct Watcher {
    pub runtime: Runtime,
    pub directory: Arc<Directory>,
    pub messenger: Arc<Messenger>,
    pub health_monitor: Arc<HealthMonitor>,
    pub sealer: Arc<Sealer>,
    /// `None` if the last ping got a reply, or no voter is watched.
    pub silence: Mutex<Option<Silence>>,
}

/// A time in which no ping of this node has got a reply.
pub(crate) struct Silence {
    start_time: Duration,
    /// The part of it in which the peers' pings have arrived, and the end of that part.
    pinged_duration: Duration,
    pinged_until: Duration,
}

impl Watcher {
    pub fn has_lost_all_peers(&self) -> bool {
        let start_time = self.silence.lock().as_ref().map(|silence| silence.start_time);
        start_time.is_some_and(|time| self.runtime.get_elapsed_time(time) >= MAX_TIMEOUT)
    }

    /// Returns whether this node must be replaced, since its peers reach it while it reaches none of them.
    pub fn record_incoming_ping(&self) -> bool {
        let now = self.runtime.get_monotonic_time();
        self.silence.lock().as_mut().is_some_and(|silence| {
            let gap = now.saturating_sub(std::mem::replace(&mut silence.pinged_until, now));
            silence.pinged_duration += gap.min(PING_INTERVAL);
            silence.pinged_duration >= MAX_TIMEOUT
        })
    }

    /// Call it once in each `PING_INTERVAL`, with its previous result.
    pub fn start_pings(self: &Arc<Self>, previous_watches: Watches) -> Watches {
        let watches = self.select_watches(previous_watches);
        self.runtime.spawn(Pool::Log, self.clone().ping_watched_members(watches.clone()));
        watches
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
            let silent_time = watch.detector.lock().get_time_since_reply(now);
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
        let mut silence = self.silence.lock();
        if watches.values().any(|watch| view.is_voter(&watch.member)) {
            silence.get_or_insert(Silence {
                start_time: now,
                pinged_duration: Duration::ZERO,
                pinged_until: now,
            });
        } else {
            *silence = None;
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
            if result.is_reply() && !std::mem::replace(&mut has_reply, true) {
                *self.silence.lock() = None;
                self.directory
                    .own
                    .update_state(|state| state.round_trip = now.saturating_sub(send_time));
            }
        }
    }

    fn get_state(&self, watch: &Watch) -> PingResult {
        watch.detector.lock().get_state(self.runtime.get_monotonic_time())
    }

    fn start_due_check(self: &Arc<Self>, watch: &Arc<Watch>) {
        let is_suspected = watch.member.state.lock().is_suspect
            || watch.detector.lock().is_suspect(self.runtime.get_monotonic_time());
        if watch.member.is_suspected.swap(is_suspected, Ordering::Relaxed) != is_suspected {
            self.directory.signal_change();
        }
        if self.get_state(watch) == PingResult::Healthy
            || watch.is_checking.swap(true, Ordering::Relaxed)
        {
            return;
        }
        let (watcher, watch) = (self.clone(), watch.clone());
        self.runtime.spawn(Pool::Log, async move {
            let (member, votes) = (&watch.member, Mutex::default());
            let check = async {
                let by_pings = pin!(watcher.confirm_by_pings(&watch, &votes));
                select(by_pings, pin!(watcher.confirm_by_heartbeat(&watch, &votes)))
                    .await
                    .factor_first()
                    .0
            };
            if let Some(confirmation) = member.sealed.run_until_cancelled(check).await.flatten() {
                let (state, timeout) =
                    (watcher.get_state(&watch), watch.detector.lock().get_timeout());
                tracing::warn!(
                    address = member.address,
                    ?state,
                    confirmation,
                    ?timeout,
                    "a member has failed"
                );
                watcher.sealer.take_over(member).await;
            }
            watch.is_checking.store(false, Ordering::Relaxed);
        });
    }

    /// Returns what has confirmed the member's failure, or `None` once it answers. It updates `last_votes`.
    async fn confirm_by_pings(&self, watch: &Watch, last_votes: &Mutex<Votes>) -> Option<String> {
        loop {
            // Nobody waits for any other member, whose next incarnation would have the same fault.
            let is_needed = self.directory.get_view().is_needed(&watch.member);
            match self.get_state(watch) {
                PingResult::Gone => return Some("another incarnation answers".to_owned()),
                PingResult::Impaired => {
                    return Some("it asks for a takeover".to_owned());
                }
                PingResult::Healthy => return None,
                PingResult::Refused | PingResult::Unreachable => {}
            }
            let start_time = self.runtime.get_monotonic_time();
            let is_due = watch.detector.lock().is_overdue(start_time + CHECK_TIME);
            if is_due && is_needed && self.directory.own.get_phase() != Phase::Joining {
                // The silence may be a pause of this node, and a poll without witnesses ends at once.
                let ping = self.messenger.ping(&watch.member, CHECK_TIME);
                let (votes, result) = join(self.poll_members(&watch.member), ping).await;
                let now = self.runtime.get_monotonic_time();
                if result.is_reply() {
                    watch.detector.lock().record_ping(result, start_time, now);
                    continue;
                }
                if watch.detector.lock().is_confirmed(votes, start_time, now) {
                    return Some(format!("{votes:?}"));
                }
                tracing::debug!(address = watch.member.address, ?votes, "polled the members");
                *last_votes.lock() = votes;
            }
            self.runtime.sleep(PING_INTERVAL).await;
        }
    }

    /// Without a majority, a member has failed if its heartbeat stands still while this node's probes succeed.
    async fn confirm_by_heartbeat(&self, watch: &Watch, votes: &Mutex<Votes>) -> Option<String> {
        let (directory, target) = (&self.directory, watch.member.incarnation);
        let is_suspect = || votes.lock().reachable_count == 0 && !self.get_state(watch).is_reply();
        // The only other member has the tie-breaker, and would fence this node at once if it were running.
        let get_test = || match (self.get_state(watch), votes.lock().voter_count) {
            (PingResult::Refused, 2) => (Duration::ZERO, Objects::Nodes),
            (PingResult::Refused, _) => (HEARTBEAT_INTERVAL + MIN_TIMEOUT, Objects::Heartbeats),
            _ => (MAX_TIMEOUT, Objects::Heartbeats),
        };
        loop {
            self.runtime.sleep(MIN_ROUND_DURATION).await;
            if !is_suspect() {
                continue;
            }
            let heartbeat = directory.read_heartbeat(target).await;
            let read_time = self.runtime.get_monotonic_time();
            while self.runtime.get_elapsed_time(read_time) + MIN_ROUND_DURATION * ROUND_COUNT
                < get_test().0
            {
                self.runtime.sleep(MIN_ROUND_DURATION).await;
            }
            if directory.read_heartbeat(target).await != heartbeat {
                continue;
            }
            self.health_monitor.repeat_until_conclusive(Step::Put(get_test().1)).await;
            let reads = join(
                directory.read_heartbeat(target),
                directory.read_member(directory.own.incarnation),
            );
            if reads.await == (heartbeat, Some(NodeStatus::Live)) && is_suspect() {
                return Some("its heartbeat stands still".to_owned());
            }
        }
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
        self.messenger.ping(&member, CHECK_TIME).await.is_reply()
    }
}

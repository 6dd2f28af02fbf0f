//! Failure detection. Failed pings start a suspicion, and a heartbeat that stands still in the store
//! confirms it. `journal/failure-detection.md` explains the timings.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use flotilla_format::{IncarnationId, NodeStatus};
use flotilla_runtime::{Pool, Runtime};
use futures::future::{Either, join, select};
use parking_lot::Mutex;

use crate::heartbeat::HEARTBEAT_INTERVAL;
use crate::protocol::ControlRequest;
use crate::{CallError, Cluster, Member};

/// Each node watches this many responsive members that follow it on the ring.
const WATCHED_MEMBER_COUNT: usize = 3;
/// Without a limit, every node would watch every old incarnation after a restart of the cluster.
const MAX_WATCHED_MEMBER_COUNT: usize = 48;
const PING_INTERVAL: Duration = Duration::from_millis(100);
pub(crate) const PING_TIMEOUT: Duration = Duration::from_millis(300);
/// A reply that is this late starts the observation of the heartbeat, which alone decides.
const SUSPICION_DELAY: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// After an outage of the store, nodes recover at different times.
const SILENCE_AFTER_OUTAGE: Duration = Duration::from_secs(3);
/// An overloaded process can stall like a paused one, and its takeover would overload the next node.
const SILENCE_OF_SLOW_MEMBER: Duration = Duration::from_millis(2500);
/// How long a member counts as overloaded after it has answered a ping late.
const LATE_REPLY_MEMORY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum PingResult {
    Healthy,
    /// The member answers, but does not reach the store.
    Unhealthy,
    Unreachable,
    Refused,
    /// The member's process runs another incarnation.
    Gone,
}

struct Watch {
    is_suspected: Arc<AtomicBool>,
    runtime: Runtime,
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.runtime.cancel();
    }
}

impl Cluster {
    /// Keeps a watch on the next members of the ring. Each suspected one widens the set, so that
    /// many simultaneous failures are found in a few steps.
    pub(crate) async fn watch_successors(self: Arc<Self>) {
        let mut watches: BTreeMap<IncarnationId, Watch> = BTreeMap::new();
        loop {
            let change = self.wait_for_change(PING_INTERVAL);
            let mut previous_watches = std::mem::take(&mut watches);
            let mut limit = WATCHED_MEMBER_COUNT;
            for member in self.get_view().get_successors(self.own.incarnation) {
                let watch = previous_watches.remove(&member.incarnation);
                let watch = watch.unwrap_or_else(|| self.start_watch(member.clone()));
                if watch.is_suspected.load(Ordering::Relaxed) {
                    limit = MAX_WATCHED_MEMBER_COUNT.min(limit + 2);
                }
                watches.insert(member.incarnation, watch);
                if watches.len() == limit {
                    break;
                }
            }
            // A suspicion runs to its end, even if the member has dropped out of the set.
            previous_watches.retain(|incarnation, watch| {
                watch.is_suspected.load(Ordering::Relaxed)
                    && !self.get_view().is_sealed(*incarnation)
            });
            watches.extend(previous_watches);
            change.await;
        }
    }

    fn start_watch(self: &Arc<Self>, member: Arc<Member>) -> Watch {
        let watch = Watch { is_suspected: Arc::default(), runtime: self.runtime.create_child() };
        let task = self.clone().watch_member(member, watch.is_suspected.clone());
        watch.runtime.spawn(Pool::Foreground, task);
        watch
    }

    async fn watch_member(self: Arc<Self>, member: Arc<Member>, is_suspected: Arc<AtomicBool>) {
        let mut overload_end_time = Duration::ZERO;
        loop {
            let ping = self.runtime.run_with_timeout(SUSPICION_DELAY, self.ping(&member));
            let first_result = ping.await.unwrap_or(PingResult::Unreachable);
            is_suspected.store(first_result != PingResult::Healthy, Ordering::Relaxed);
            let was_overloaded = self.runtime.get_monotonic_time() < overload_end_time;
            if first_result != PingResult::Healthy
                && self.confirm_failure(&member, first_result, was_overloaded).await
            {
                tracing::warn!(address = member.address, symptom = ?first_result, "a member has failed");
                self.take_over(&member).await;
            } else if first_result == PingResult::Unreachable {
                overload_end_time = self.runtime.get_monotonic_time() + LATE_REPLY_MEMORY;
            }
            self.runtime.sleep(PING_INTERVAL).await;
        }
    }

    pub(crate) async fn ping(&self, member: &Member) -> PingResult {
        let call = self.call_control(member, ControlRequest::Ping);
        match self.runtime.run_with_timeout(PING_TIMEOUT, call).await {
            Some(Ok(true)) => PingResult::Healthy,
            Some(Ok(false)) => PingResult::Unhealthy,
            Some(Err(CallError::TargetIsGone)) => PingResult::Gone,
            Some(Err(CallError::Refused)) => PingResult::Refused,
            Some(Err(CallError::Unknown)) | None => PingResult::Unreachable,
        }
    }

    /// Returns whether the member has failed, or else has answered a ping in good health.
    async fn confirm_failure(
        &self,
        member: &Member,
        first_result: PingResult,
        was_overloaded: bool,
    ) -> bool {
        let symptom = Mutex::new(first_result);
        let keep_pinging = async {
            let mut result = first_result;
            while !matches!(result, PingResult::Healthy | PingResult::Gone) {
                let interval = self.runtime.sleep(PING_INTERVAL);
                result = self.ping(member).await;
                *symptom.lock() = result;
                if !matches!(result, PingResult::Healthy | PingResult::Gone) {
                    interval.await;
                }
            }
            result == PingResult::Gone
        };
        let silence = self.wait_for_silence(member, &symptom, was_overloaded);
        match select(pin!(keep_pinging), pin!(silence)).await {
            Either::Left((has_failed, _)) => has_failed,
            Either::Right(_) => true,
        }
    }

    /// Waits until the member's heartbeat has stood still for long enough, or its log is frozen.
    ///
    /// Only time counts in which this node's own requests are answered promptly. So an outage of the
    /// store, or a pause of this node, fences nobody.
    async fn wait_for_silence(
        &self,
        member: &Member,
        symptom: &Mutex<PingResult>,
        was_overloaded: bool,
    ) {
        // A member whose pings all time out may still be answering forwarded requests.
        let late_reply_time = self.runtime.get_monotonic_time() + SUSPICION_DELAY;
        let mut is_overloaded = was_overloaded;
        let (mut last_change, mut advance_count) = (None, 0);
        loop {
            let send_time = self.runtime.get_monotonic_time();
            let (heartbeat, status) =
                join(self.read_heartbeat(member.incarnation), self.read_member(member.incarnation))
                    .await;
            if status.is_some_and(|status| status != NodeStatus::Live) {
                return;
            }
            let receive_time = self.runtime.get_monotonic_time();
            let symptom = *symptom.lock();
            is_overloaded |= symptom == PingResult::Unreachable
                && member.contact_times.lock().last_reply > late_reply_time;
            let mut required_silence = match symptom {
                PingResult::Refused => HEARTBEAT_INTERVAL * 5 / 4,
                _ if self.has_recent_outage() => SILENCE_AFTER_OUTAGE,
                // After its stall, such a member is unhealthy until its next heartbeat is stored.
                _ if is_overloaded => SILENCE_OF_SLOW_MEMBER,
                // The member has missed two heartbeats already.
                PingResult::Unhealthy => 2 * HEARTBEAT_INTERVAL,
                // The link is cut, so only other watchers hear whether the member's log advances. A single
                // advance may be a stalled heartbeat of a paused member.
                _ if advance_count > 1 => SILENCE_OF_SLOW_MEMBER,
                _ => 3 * HEARTBEAT_INTERVAL,
            };
            required_silence += self.scale_store_latency(2);
            match &last_change {
                Some((previous, change_time))
                    if *previous == heartbeat && self.has_recent_heartbeat() =>
                {
                    if send_time >= *change_time + required_silence {
                        return;
                    }
                }
                _ => {
                    let has_advanced =
                        last_change.is_some_and(|(previous, _)| previous != heartbeat);
                    if has_advanced && symptom != PingResult::Unhealthy {
                        // The member lives, so the fault is in the network, perhaps on this side.
                        self.isolation_signal.notify_one();
                        advance_count += 1;
                    }
                    last_change = Some((heartbeat, receive_time));
                }
            }
            self.runtime.sleep(POLL_INTERVAL).await;
            let max_poll_time = HEARTBEAT_INTERVAL + self.scale_store_latency(5);
            if self.runtime.get_elapsed_time(send_time) > max_poll_time {
                last_change = None;
            }
        }
    }
}

//! The failure rule for a node that works, but slowly: the same comparison, in which its probe succeeds only within a
//! multiple of a peer's delay. See `journal/slow-nodes.md`.

use std::sync::Arc;
use std::time::Duration;

use flotilla_store::MIN_PROBE_BYTES;
use futures::future::{ready, select};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use crate::Member;
use crate::control::{
    CHECK_TIME, LONG_TIMEOUT, MAX_TIMEOUT, MIN_ROUND_DURATION, MIN_TIMEOUT, PING_INTERVAL,
    ROUND_COUNT, Tally,
};
use crate::health::{COMMIT, HealthMonitor};
use crate::view::{Slowness, WATCHED_MEMBER_COUNT};

/// A node or a probe is late if its delay exceeds this multiple of the fastest peer's.
pub(crate) const SLOW_FACTOR: u32 = 3;
/// It shows a link with a low rate even while that is idle.
const LINK_PROBE_BYTES: u64 = 64 << 10;
/// A node that may be uploading a backlog is checked only after it has been late for this time.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(15);

impl HealthMonitor {
    /// Returns whether this node's commits are late without a transient cause.
    pub fn is_delayed(&self) -> bool {
        self.is_late() && !self.may_have_backlog()
    }

    fn is_late(&self) -> bool {
        self.directory.own.get_delay() > SLOW_FACTOR * self.get_peer_delay()
    }

    /// Returns whether commits wait for so long that neither a backlog nor a timely probe excuses it.
    fn has_overdue_commits(&self) -> bool {
        let is_waiting = !self.log.get_stalled_time().is_zero() && !self.log.is_throttled();
        is_waiting && self.log.get_latency() >= MAX_TIMEOUT / 3
    }

    /// Imports, scans, moves and recoveries fill any link, but explain no wait for a core.
    fn may_have_backlog(&self) -> bool {
        let is_recovering = self.runtime.get_monotonic_time() < *self.recovery_end.lock();
        let wake_delay = self.directory.own.state.lock().wake_delay;
        (is_recovering || self.store.has_transfer_burst()) && wake_delay <= self.get_peer_delay()
    }

    /// A node with few requests may get too few refusals to notice the throttling of all.
    fn is_peer_throttled(&self) -> bool {
        let view = self.directory.get_view();
        let peers = view.get_successors(self.directory.own.incarnation);
        peers.take(WATCHED_MEMBER_COUNT).any(|peer| peer.state.lock().is_throttled)
    }

    /// A node without peers is its own reference.
    fn get_peer_delay(&self) -> Duration {
        self.find_fastest_peer().as_ref().unwrap_or(&self.directory.own).get_delay()
    }

    fn find_fastest_peer(&self) -> Option<Arc<Member>> {
        let (own, view) = (&self.directory.own, self.directory.get_view());
        let peers = view.get_successors(own.incarnation).filter(|peer| peer.is_accepting());
        peers.take(WATCHED_MEMBER_COUNT).min_by_key(|peer| peer.get_delay()).cloned()
    }

    /// Sleeps for `PING_INTERVAL`, and publishes this node's delay.
    pub async fn take_sample(&self) {
        let Self { runtime, directory, store, log, .. } = self;
        // The first timer meets every phase of a CPU quota, whose usual period is this interval.
        let first_part = PING_INTERVAL * (runtime.generate_random_u64() % 100) as u32 / 100;
        let due_time = runtime.get_monotonic_time() + PING_INTERVAL;
        runtime.sleep(first_part).await;
        runtime.sleep(PING_INTERVAL - first_part).await;
        // The limit keeps one pause of the process from counting for long.
        let wake_delay = (runtime.get_elapsed_time(due_time) / 2).min(PING_INTERVAL);
        let log_latency = log.get_latency().max(self.get_stall_time(COMMIT));
        let must_return = !directory.get_view().allows_slowness(&directory.own);
        let is_throttled = log.is_throttled();
        directory.own.update_state(|state| {
            state.is_throttled = is_throttled;
            state.wake_delay = (7 * state.wake_delay + wake_delay) / 8;
            state.log_latency = log_latency;
            state.slowness.take_if(|_| must_return);
        });
        // Waiting writes, throttling, a stall of all nodes and a takeover each leave a backlog.
        if store.is_backlog_awaited()
            || is_throttled
            || self.is_peer_throttled()
            || self.get_peer_delay() >= MIN_TIMEOUT
            || !directory.get_view().get_failed_members().is_empty()
        {
            self.extend_recovery(2 * LONG_TIMEOUT);
        }
    }

    /// This node has a backlog that takes about `upload_time`, in addition to its earlier ones.
    pub fn extend_recovery(&self, upload_time: Duration) {
        let (now, mut end) = (self.runtime.get_monotonic_time(), self.recovery_end.lock());
        *end = (now.max(*end) + upload_time).min(now + 2 * LONG_TIMEOUT);
    }

    /// Drains this node whenever it is slow, until it has passed all checks of a probation.
    pub async fn watch_delay(self: Arc<Self>) {
        let (runtime, own) = (&self.runtime, &self.directory.own);
        let (mut probation, mut relapse_end) = (LONG_TIMEOUT, Duration::ZERO);
        loop {
            let mut late_count: u32 = 0;
            while !own.is_slow() {
                runtime.sleep(PING_INTERVAL).await;
                late_count = late_count.saturating_add_signed(if self.is_late() { 1 } else { -1 });
                let may_wait = self.may_have_backlog() && !self.has_overdue_commits();
                if late_count > 1 && (!may_wait || PING_INTERVAL * late_count > BACKLOG_TIMEOUT) {
                    self.drain_if_slow().await;
                    late_count = 0;
                }
            }
            let mut slow_time = runtime.get_monotonic_time();
            let next_probation = 4 * probation.min(16 * LONG_TIMEOUT);
            probation = if slow_time < relapse_end { next_probation } else { LONG_TIMEOUT };
            while own.is_slow() && runtime.get_elapsed_time(slow_time) < probation {
                runtime.sleep(MAX_TIMEOUT).await;
                if self.is_starved() || self.is_slower_than_peers().await {
                    slow_time = runtime.get_monotonic_time();
                } else if self.has_overloaded_peer()
                    && runtime.get_elapsed_time(slow_time) > 2 * MAX_TIMEOUT
                {
                    // A relapse costs less than the refusals of peers that need this node.
                    break;
                }
            }
            own.update_state(|state| state.slowness = None);
            tracing::info!("this node no longer counts as slow");
            relapse_end = runtime.get_monotonic_time() + 16 * LONG_TIMEOUT;
        }
    }

    /// An idle cluster gains nothing by a drain.
    fn may_drain(&self) -> bool {
        let (directory, view) = (&self.directory, self.directory.get_view());
        let total_load: u64 = view.get_members().map(|member| u64::from(member.get_load())).sum();
        total_load >= u64::from(self.min_shedding_load) * view.get_members().count() as u64
            && view.allows_slowness(&directory.own)
            && !directory.is_draining()
    }

    pub async fn drain_if_slow(&self) {
        let own = &self.directory.own;
        if self.may_drain()
            && self.is_slower_than_peers().await
            && self.may_drain()
            && !own.is_slow()
        {
            let is_entry = own.get_entry_delay() > self.get_peer_delay();
            self.drain_slow_node(if is_entry { Slowness::Entry } else { Slowness::Store });
        }
    }

    /// The kernel wakes a thread that has slept at once, so no probe shows this cause.
    pub fn drain_starved_node(&self) {
        if self.directory.own.is_accepting() && self.may_drain() {
            self.drain_slow_node(Slowness::Entry);
        }
    }

    fn has_overloaded_peer(&self) -> bool {
        let peers = self.directory.get_view().list_usages();
        peers.iter().any(|peer| peer.is_saturated || peer.capacity.is_overloaded)
    }

    fn is_starved(&self) -> bool {
        let capacity = self.directory.own.state.lock().capacity;
        let peers = self.directory.get_view().list_usages();
        peers.iter().any(|peer| capacity.is_starved_beside(&peer.capacity))
    }

    fn drain_slow_node(&self, cause: Slowness) {
        let own = &self.directory.own;
        own.update_state(|state| state.slowness = Some(cause));
        self.update_suspension();
        // The shards' last records need the link.
        self.store.suspend_paced_transfers(MAX_TIMEOUT);
        let delay = own.get_delay();
        let processor_share = own.state.lock().capacity.processor_share;
        tracing::warn!(?cause, ?delay, processor_share, "this node is slower than its peers");
        metrics::counter!("flotilla_capacity_reductions_total").increment(1);
    }

    /// Returns whether the peers' timely probes are conclusive before this node has one. Concurrent callers share it.
    pub async fn is_slower_than_peers(&self) -> bool {
        let (runtime, mut last_result) = (&self.runtime, self.speed_result.lock().await);
        if runtime.get_monotonic_time() < last_result.1 {
            return last_result.0;
        }
        let (peer_delay, size) = (Mutex::new(self.get_peer_delay()), LINK_PROBE_BYTES);
        // A backlog in the sockets outlasts the suspension of its transfers.
        let get_interval =
            || if self.may_have_backlog() { MAX_TIMEOUT / ROUND_COUNT } else { MIN_ROUND_DURATION };
        let is_timely =
            |delay| delay <= SLOW_FACTOR * *peer_delay.lock() && !self.has_overdue_commits();
        // A large probe would lengthen a queue that a small one shows too, and the hand-over must wait for that queue.
        let run_probe = |_| async {
            if !is_timely(self.log.get_upload_latencies().recent) {
                self.run_probe(COMMIT, MIN_PROBE_BYTES, MIN_TIMEOUT)
                    .await
                    .filter(|d| is_timely(*d))?;
            }
            self.run_probe(COMMIT, size, MIN_TIMEOUT).await
        };
        // Each side gets past one hanging probe. More at once would fill a slow link.
        let own_results = self.repeat_attempts(2, get_interval, run_probe);
        let own_success = own_results.any(|delay| ready(delay.is_some_and(is_timely)));
        let peer_results = self.repeat_attempts(2, get_interval, |round| {
            let (load, peer) = (self.directory.own.get_load(), self.find_fastest_peer());
            // A queue shows a worse link only if this node sends no more than the peer.
            let is_busier = self.may_have_backlog() || peer.iter().any(|p| load > p.get_load());
            if is_busier && round > 0 {
                self.store.suspend_paced_transfers(CHECK_TIME);
            }
            self.probe_peer(peer, COMMIT, size)
        });
        let mut tally = Tally::default();
        let verdict = peer_results.any(|delay| {
            delay.inspect(|delay| *peer_delay.lock() = *delay);
            let is_success = delay.is_some_and(|delay| SLOW_FACTOR * delay <= MIN_TIMEOUT);
            let is_conclusive = tally.record_probe(is_success, runtime.get_monotonic_time());
            ready(is_conclusive || tally.is_failing())
        });
        select(own_success.boxed(), verdict.boxed()).await;
        let is_slow = tally.is_conclusive() && !self.is_delay_explained().await;
        *last_result = (is_slow, runtime.get_monotonic_time() + CHECK_TIME);
        is_slow
    }

    /// Returns whether a backlog's bytes in flight take a peer half of this node's delay too. A drain would then only
    /// fill the peers' links.
    async fn is_delay_explained(&self) -> bool {
        let (timeout, load) =
            (self.directory.own.get_delay() / 2, self.log.estimate_queued_bytes());
        self.may_have_backlog()
            && self.runtime.run_with_timeout(timeout, self.send_load_to_peers(load)).await.is_none()
    }
}

//! Compares this node with its peers at one overdue step, and says what follows from a verdict.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flotilla_runtime::Pool;
use flotilla_store::Method::{Get, Put};
use flotilla_store::{MAX_PROBE_BYTES, MIN_PROBE_BYTES, Progress};
use futures::future::{OptionFuture, ready, select};
use futures::{FutureExt, StreamExt};
use parking_lot::{MappedMutexGuard, MutexGuard};

use crate::control::{
    CHECK_TIME, Comparison, LONG_TIMEOUT, MAX_TIMEOUT, MIN_TIMEOUT, ROUND_COUNT, compute_backoff,
};
use crate::health::{COMMIT, HealthMonitor};
use crate::probe::Objects::{Blobs, Log, Shards, Watermarks};
use crate::probe::Step;
use crate::slowness::SLOW_FACTOR;
use crate::sql_progress::SQL;

/// The limit of `send_load_to_peers`.
const MAX_LOAD_BYTES: u64 = 8 * MAX_PROBE_BYTES;

/// The check of a step, from when it was overdue until its probes succeed.
#[derive(Default)]
pub(crate) struct Check {
    size: u64,
    start_time: Duration,
    /// Of the start, or of this node's last success.
    pub progress_time: Duration,
    /// Whether a probe of this node has got an error. Errors that are shared end at the next success.
    pub has_error: bool,
    pub comparison: Comparison,
    started_probe_count: u32,
    running_probe_count: u32,
    /// Of the peers' latest success.
    peer_latency: Duration,
    /// Of this node's last probe that has succeeded too late to count.
    slow_success_time: Option<Duration>,
}

impl Check {
    pub fn is_conclusive(&self) -> bool {
        self.comparison.tally.is_conclusive()
    }

    /// Returns whether the node can hand over no shard, since that needs durable small commits.
    fn stops_commits(&self, step: Step) -> bool {
        matches!(step, (Put, Log | Blobs))
            && self.size == MIN_PROBE_BYTES
            && 4 * self.comparison.get_own_success_count() < self.started_probe_count
    }

    /// Returns the index of this node's next probe, if one is due.
    fn start_probe(&mut self) -> Option<u32> {
        // Large probes would fill a slow link, but the verdict must not rest on a single one that hangs.
        let tally = self.comparison.tally;
        let is_due = self.size == MIN_PROBE_BYTES
            || self.running_probe_count <= u32::from(tally.is_conclusive())
            || !tally.is_conclusive()
                && tally.has_successes(self.running_probe_count * ROUND_COUNT / 4);
        is_due.then(|| {
            self.running_probe_count += 1;
            self.started_probe_count += 1;
            self.started_probe_count - 1
        })
    }
}

impl HealthMonitor {
    /// Returns how long a node that fails `check` may hand over its shards before it is fenced, if it is.
    fn get_hand_over_timeout(&self, step: Step, check: &Check) -> Option<Duration> {
        let has_claim = Arc::strong_count(&self.claim_marker) > 1;
        let is_recent = |time| self.runtime.get_elapsed_time(time) < MIN_TIMEOUT;
        let is_awaited = match step {
            _ if check.stops_commits(step) => return Some(Duration::ZERO),
            (Put, Log | Blobs) if check.size == MIN_PROBE_BYTES => {
                self.directory.get_view().get_shard_count(self.directory.own.incarnation) > 0
            }
            (Put, Shards | Watermarks) => has_claim,
            // No request waits for a checkpoint.
            (Put, _) => false,
            // A hand-over ends no wait for a download, but a slow one ends by itself.
            _ => has_claim || !check.slow_success_time.is_some_and(is_recent),
        };
        is_awaited.then_some(MIN_TIMEOUT)
    }

    /// Returns whether requests wait for a step that only this node fails, so that a takeover would serve them.
    pub fn needs_takeover(&self) -> bool {
        self.checks.lock().iter().any(|(step, check)| {
            let impaired_time = self.runtime.get_elapsed_time(check.comparison.tally.success_time);
            check.is_conclusive()
                && self.get_hand_over_timeout(*step, check).is_some_and(|t| impaired_time >= t)
        })
    }

    /// Returns whether a quarter of the evidence for `needs_takeover` is there.
    pub fn expects_takeover(&self) -> bool {
        self.checks.lock().iter().any(|(step, check)| {
            check.comparison.tally.has_successes(ROUND_COUNT / 4)
                && self.get_hand_over_timeout(*step, check).is_some()
        })
    }

    pub fn update_suspension(&self) {
        let is_impaired = (self.checks.lock().iter())
            .any(|(step, check)| check.is_conclusive() && !check.stops_commits(*step));
        self.announcer.set_suspended(is_impaired || self.directory.own.is_slow());
        let has_fault =
            self.checks.lock().iter().any(|(step, c)| c.is_conclusive() && *step != SQL);
        if self.directory.own.has_store_fault() != has_fault {
            self.directory.own.update_state(|state| state.has_store_fault = has_fault);
            self.announcer.announce_shards(Vec::new());
        }
    }

    pub fn start_check(self: &Arc<Self>, step: Step, size: u64) {
        self.checks.lock().entry(step).or_insert_with(|| {
            self.runtime.spawn(Pool::Log, self.clone().run_check(step, size));
            let start_time = self.runtime.get_monotonic_time();
            Check { size, start_time, progress_time: start_time, ..Check::default() }
        });
    }

    fn lock_check(&self, step: Step) -> MappedMutexGuard<'_, Check> {
        MutexGuard::map(self.checks.lock(), |checks| checks.entry(step).or_default())
    }

    /// Returns whether this result of one of this node's probes ends the check.
    fn record_own_result(&self, step: Step, index: u32, latency: Option<Duration>) -> bool {
        let has_queue = self.has_queue();
        let mut check = self.lock_check(step);
        check.running_probe_count -= 1;
        check.has_error |= latency.is_none();
        let Some(latency) = latency else { return false };
        check.progress_time = self.runtime.get_monotonic_time();
        // Jobs wait in one queue, and none is lost.
        if step == SQL {
            return true;
        }
        // A takeover or a cold read makes many downloads in a row.
        let is_slow_download = step.0 == Get
            && check.size == MIN_PROBE_BYTES
            && latency >= MIN_TIMEOUT.max(SLOW_FACTOR * check.peer_latency);
        let has_joined = self.has_joined.load(Ordering::Relaxed);
        let is_drained = check.is_conclusive() && has_joined;
        // The same latency would bring the next verdict.
        if is_slow_download && !has_queue && has_joined
            || is_drained && check.start_time + latency >= check.comparison.tally.success_time
        {
            check.slow_success_time = Some(check.progress_time);
            return false;
        }
        check.comparison.record_own_success(index)
            || latency >= Progress::QUEUE_LATENCY && !is_drained
    }

    /// Returns whether the tally is in the second half of its way to a verdict.
    fn record_peer_result(&self, step: Step, index: u32, latency: Option<Duration>) -> bool {
        let (mut check, now) = (self.lock_check(step), self.runtime.get_monotonic_time());
        check.peer_latency = latency.unwrap_or(check.peer_latency);
        let is_verdict = check.comparison.record_peer_result(index, latency.is_some(), now);
        let (size, is_half) = (check.size, check.comparison.tally.has_successes(ROUND_COUNT / 2));
        drop(check);
        if is_verdict {
            tracing::error!(?step, size, "requests make no progress, unlike the peers'");
            self.update_suspension();
        }
        is_half && !self.lock_check(step).is_conclusive()
    }

    /// Returns the bytes for which a probe of a download may wait, which passes the link's queue twice.
    fn estimate_load_bytes(&self) -> u64 {
        let get_probe_bytes = |check: &Check| check.size * u64::from(check.running_probe_count);
        let probe_bytes: u64 = self.checks.lock().values().map(get_probe_bytes).sum();
        (2 * (probe_bytes + self.log.estimate_queued_bytes())).min(MAX_LOAD_BYTES)
    }

    /// Waits until the peers have uploaded `byte_count`. A burst that fills a link stops all responses at once, as a cut
    /// does. On an equal link, the peers need as long for its bytes, and this node's first probe returns meanwhile.
    pub async fn send_load_to_peers(&self, mut byte_count: u64) {
        let (mut size, mut index) = (MAX_PROBE_BYTES / 4, 0);
        while byte_count > MIN_PROBE_BYTES * u64::from(ROUND_COUNT)
            && let Some(peer) = self.find_accepting_peer(index)
        {
            (size, index) =
                (size.clamp(MIN_PROBE_BYTES, MAX_PROBE_BYTES).min(byte_count), index + 1);
            if self.probe_peer(Some(peer), COMMIT, size).await.is_some() {
                (byte_count, size) = (byte_count - size, 2 * size);
            } else {
                size /= 4;
                self.runtime.sleep(self.get_round_duration()).await;
            }
        }
    }

    /// Returns the time from one round of `step` to the next.
    fn get_probe_interval(&self, step: Step) -> Duration {
        let Check { start_time, progress_time, comparison, .. } = *self.lock_check(step);
        let failure_time =
            self.runtime.get_elapsed_time(start_time.max(comparison.tally.success_time));
        // While the probes succeed there is no backoff, so that a run of them ends the check soon.
        let is_failing = self.runtime.get_elapsed_time(progress_time) >= CHECK_TIME;
        self.get_round_duration().max(compute_backoff(failure_time) * u32::from(is_failing))
    }

    /// Returns once this node's probes end the check. If `trusts_probes` is false, only those that show a queue count.
    async fn run_own_probes(&self, step: Step, size: u64, trusts_probes: bool) {
        let get_interval = || self.get_probe_interval(step);
        let results = self.repeat_attempts(usize::MAX, get_interval, |_| {
            OptionFuture::from(self.lock_check(step).start_probe().map(|index| {
                // The first probe stays, in case the step is only slow. The timeout of the others bounds their number.
                let timeout = if index == 0 { LONG_TIMEOUT } else { MAX_TIMEOUT };
                self.run_probe(step, size, timeout).map(move |latency| (index, latency))
            }))
        });
        let end = results.filter_map(ready).any(|(index, latency)| {
            let stalled_time = self.log.get_stalled_time();
            if step == COMMIT && latency.is_some() && stalled_time >= MIN_TIMEOUT {
                self.log.reset_backoff(self.get_stall_time(step) >= MIN_TIMEOUT);
            }
            // A batch waits in a queue once for each window of its connection.
            let explains_stall = |latency| {
                latency >= Progress::QUEUE_LATENCY
                    && stalled_time < MAX_TIMEOUT + ROUND_COUNT * latency
            };
            let is_trusted = trusts_probes || latency.is_none_or(explains_stall);
            ready(is_trusted && self.record_own_result(step, index, latency))
        });
        end.await;
    }

    /// Has the peers probe until the verdict. Returns once real requests end the check: if they show a queue, or with
    /// any success if `trusts_probes` is false.
    async fn run_peer_probes(&self, step: Step, size: u64, trusts_probes: bool) {
        let mut success_count = self.get_progress(step, size).success_count;
        let (initial_load_bytes, mut sent_bytes) = (self.estimate_load_bytes(), 0);
        let max_count = match size {
            MIN_PROBE_BYTES => usize::MAX,
            MAX_PROBE_BYTES.. => 1,
            _ => 2,
        };
        let get_interval = || self.get_probe_interval(step);
        let results = self.repeat_attempts(max_count, get_interval, |round| {
            // Most checks end in their first round, and need no peer.
            let is_due = round > 0 && !self.lock_check(step).is_conclusive();
            let peer = self.find_accepting_peer(round).filter(|_| is_due);
            self.probe_peer(peer, step, size).map(move |latency| (round as u32, latency))
        });
        let mut results = pin!(results.skip(1));
        while let Some((round, latency)) = results.next().await {
            let previous_count =
                std::mem::replace(&mut success_count, self.get_progress(step, size).success_count);
            let is_queued = match step {
                COMMIT => self.log.get_last_upload_latency() >= Progress::QUEUE_LATENCY,
                (method, _) => method == Put || size > MIN_PROBE_BYTES || self.has_queue(),
            };
            if success_count != previous_count
                && (!trusts_probes
                    || step == SQL
                    || is_queued && !self.lock_check(step).is_conclusive())
            {
                return;
            }
            if self.record_peer_result(step, round - 1, latency)
                && self.has_queue()
                && let load_bytes = self.estimate_load_bytes().max(initial_load_bytes)
                && load_bytes > 2 * sent_bytes
            {
                self.send_load_to_peers(load_bytes - sent_bytes).await;
                sent_bytes = load_bytes;
            }
        }
    }

    /// Compares this node with its peers until its probes of `step` succeed, or real requests show a queue.
    async fn run_check(self: Arc<Self>, step: Step, size: u64) {
        // A transfer may be late because it is large, paced or queued, which a successful probe shows. A batch is
        // none of those for long.
        let trusts_probes =
            step != COMMIT || self.log.get_stalled_time() < MAX_TIMEOUT - MIN_TIMEOUT;
        let own_probes = self.run_own_probes(step, size, trusts_probes);
        select(own_probes.boxed(), self.run_peer_probes(step, size, trusts_probes).boxed()).await;
        if self.checks.lock().remove(&step).is_some_and(|check| check.is_conclusive()) {
            tracing::info!(?step, "the requests of this node make progress again");
        }
    }
}

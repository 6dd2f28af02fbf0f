//! Repeats a request that has failed or is overdue.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::{BoxFuture, Either, select};
use futures::{FutureExt, TryFutureExt};
use tokio::sync::watch;

use super::limits::{BulkTransfer, Method, OperationLimits};
use super::{MAX_SMALL_BYTES, Store};
use crate::{StoreError, TrafficClass};

const MAX_CONCURRENT_ATTEMPTS: usize = 3;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
pub(crate) const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A transfer without progress for this time has stalled. Only one that a client awaits is repeated sooner.
/// Others get it for each MiB, since socket buffers hide their progress.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The store itself takes up to this long for each byte, apart from the link.
const STORE_TIME_PER_BYTE: Duration = Duration::from_nanos(20);
/// A connection sends at least this much while a log upload waits in the same queue.
const MIN_BYTES_PER_ROUND_TRIP: u64 = 32 << 10;
const MAX_PREFETCH_BYTES: u64 = 256 << 10;
/// The log's latency may be the store's own, and gets no new samples while all writes wait. This time plus the
/// rest of the checkpoint must stay below the 30 s after which a write that waits for a checkpoint fails.
const MAX_QUEUED_TIME: Duration = Duration::from_secs(20);

impl Store {
    /// Starts attempts at growing intervals until one succeeds. An attempt counts the chunks of its body in the
    /// argument of `create_attempt`, and then drops it, which starts its hedge timer.
    pub(super) async fn run_hedged<T, F>(
        &self,
        method: Method,
        key: &str,
        size: u64,
        create_attempt: impl Fn(watch::Sender<u32>) -> F,
    ) -> T
    where
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let limits = self.shared.limits.get_limits(self.class, method);
        let _permit = limits.acquire_operation_permit().await;
        let mut operation = self.begin_operation(method, key, size);
        let latency = self.get_latency_tracker(method).lock().get_p90();
        let may_be_awaited = self.may_be_awaited(method, size);
        let min_delay = match may_be_awaited {
            true if self.class <= TrafficClass::Awaited => MIN_RETRY_DELAY,
            true => MAX_RETRY_DELAY,
            false => STALL_TIMEOUT * (size >> 20).max(1) as u32,
        };
        let mut attempts: VecDeque<BoxFuture<'_, Result<_, StoreError>>> = VecDeque::new();
        let (mut attempt_count, mut hedge_count) = (0u32, 0u32);
        let mut hedge_permit = None;
        loop {
            self.wait_for_spacing(limits).await;
            if attempts.len() == MAX_CONCURRENT_ATTEMPTS {
                // The oldest attempt stays, because a slow store may be about to complete it.
                attempts.remove(1);
            }
            let (body_sender, body_receiver) = watch::channel(0);
            let attempt = self.run_attempt(method, size, create_attempt(body_sender));
            let start_time = self.runtime.get_monotonic_time();
            attempts.push_back(attempt.map_ok(move |output| (output, start_time)).boxed());
            let backoff = (latency * (3 << attempt_count.min(8)) / 2).min(MAX_RETRY_DELAY);
            let mut hedge_delay = backoff.max(min_delay) + STORE_TIME_PER_BYTE * size as u32;
            // If a large transfer is slow for lack of bandwidth, each hedge makes it slower still.
            if size > MAX_SMALL_BYTES {
                let link_time = 3 * limits.last_bulk_transfer.lock().get_duration();
                hedge_delay = hedge_delay.max(link_time);
                // If a client waits and the link is fast, the attempts hang, and a longer delay gains nothing.
                let is_link_fast =
                    link_time.max(self.estimate_transfer_time(size)) <= MAX_RETRY_DELAY;
                if !(may_be_awaited && is_link_fast) {
                    hedge_delay = (hedge_delay * (1 << hedge_count.min(8))).min(4 * STALL_TIMEOUT);
                }
            }
            attempt_count += 1;
            let mut result = {
                let first_result = pin!(take_first_result(&mut attempts));
                let hedge = pin!(async {
                    let outage_end = self.shared.outage_end_signal.notified();
                    self.wait_until_sent(body_receiver).await;
                    // A delay that has grown during an outage would leave the link idle after it.
                    select(
                        pin!(self.wait_until_overdue(method, size, hedge_delay)),
                        pin!(outage_end),
                    )
                    .await;
                    if hedge_permit.is_none() {
                        hedge_permit = limits.acquire_hedge_permit(size).await;
                    }
                    limits.take_hedge_token(&self.runtime).await;
                });
                match select(first_result, hedge).await {
                    Either::Left((result, _)) => Some(result),
                    Either::Right(_) => None,
                }
            };
            if let Some((_, Err(error))) = &result
                && attempt_count > 1
            {
                if attempt_count % 64 == 8 {
                    tracing::warn!(?method, key, attempt_count, %error, "retrying a store request");
                }
                // Attempts that fail together, as at the end of a stall, share one delay.
                let delay = pin!(self.runtime.sleep_with_jitter(backoff.max(MIN_RETRY_DELAY)));
                let first_success = pin!(take_first_success(&mut attempts));
                if let Either::Left(((index, output), _)) = select(first_success, delay).await {
                    result = Some((index, Ok(output)));
                }
            }
            match result {
                Some((index, Ok((output, start_time)))) => {
                    let end_time = self.runtime.get_monotonic_time();
                    if index > 0 {
                        limits.refund_hedge_tokens();
                    }
                    if size > MAX_SMALL_BYTES {
                        *limits.last_bulk_transfer.lock() =
                            BulkTransfer { start_time, end_time, size };
                    }
                    operation.latency = Some(end_time.saturating_sub(start_time));
                    return output;
                }
                Some((_, Err(_))) => {}
                None => {
                    hedge_count += 1;
                    metrics::counter!("flotilla_store_hedges_total").increment(1);
                }
            }
            if attempt_count == 1 {
                operation.record_repeat();
            }
        }
    }

    /// A client's read shares the prefetch of its block.
    pub(super) fn may_be_awaited(&self, method: Method, size: u64) -> bool {
        let is_prefetch = matches!(self.class, TrafficClass::Move | TrafficClass::Deferrable)
            && method == Method::Get
            && size <= MAX_PREFETCH_BYTES;
        self.class <= TrafficClass::Awaited || is_prefetch
    }

    /// Leaves most of a throttling store's rate to the requests that clients wait for.
    async fn wait_for_spacing(&self, limits: &OperationLimits) {
        let factor = match self.class {
            TrafficClass::Checkpoint => 2,
            TrafficClass::Compaction | TrafficClass::Deferrable => 8,
            _ => return,
        };
        if self.is_throttled() {
            let _guard = limits.spacing_lock.lock().await;
            self.runtime.sleep(self.get_request_spacing().unwrap_or_default() * factor).await;
        }
    }

    /// Also returns if the body stalls: a dead connection never takes the last chunk.
    async fn wait_until_sent(&self, mut progress: watch::Receiver<u32>) {
        let mut chunk_count = 0;
        while self.runtime.run_with_timeout(STALL_TIMEOUT, progress.changed()).await.is_none()
            && std::mem::replace(&mut chunk_count, *progress.borrow()) < chunk_count
        {}
    }

    /// Waits for `delay`. A bulk transfer waits longer while others of its kind complete, since it then
    /// shares a busy link with them, and socket buffers hide its own progress. Later and much faster ones do not count.
    async fn wait_until_overdue(&self, method: Method, size: u64, delay: Duration) {
        let limits = self.shared.limits.get_limits(self.class, method);
        let first_time = self.runtime.get_monotonic_time();
        loop {
            let start_time = self.runtime.get_monotonic_time();
            self.runtime.sleep(delay).await;
            if size <= MAX_SMALL_BYTES {
                return;
            }
            let elapsed_time = self.runtime.get_elapsed_time(first_time);
            let last = *limits.last_bulk_transfer.lock();
            let is_overtaken = self.may_be_awaited(method, size)
                && last.start_time > first_time
                && elapsed_time > 3 * last.get_duration() * size.div_ceil(last.size) as u32;
            let is_overdue = last.end_time <= start_time
                || is_overtaken
                || elapsed_time >= delay + STALL_TIMEOUT;
            // The next check is one `delay` later.
            let queued_time =
                self.estimate_queued_time(method, size).min(MAX_QUEUED_TIME.saturating_sub(delay));
            if is_overdue && elapsed_time >= queued_time {
                return;
            }
        }
    }

    /// Returns how long an upload may take on a link that checkpoints fill. A hedge would take the spare rate with
    /// which they catch up, and the bytes in a socket buffer are sent even after a cancellation.
    fn estimate_queued_time(&self, method: Method, size: u64) -> Duration {
        if method != Method::Put || !self.is_backlog_awaited() {
            return Duration::ZERO;
        }
        self.estimate_transfer_time(size)
    }

    fn estimate_transfer_time(&self, size: u64) -> Duration {
        let round_trip_count = size.div_ceil(MIN_BYTES_PER_ROUND_TRIP) as u32;
        self.get_log_latencies().recent * round_trip_count
    }

    async fn run_attempt<T: Send + 'static>(
        &self,
        method: Method,
        size: u64,
        attempt: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, StoreError> {
        let attempt = self.runtime.run_until_dropped(self.class.get_pool(), attempt);
        if size <= MAX_SMALL_BYTES {
            self.record_latency(method, attempt).await
        } else {
            self.record_response(attempt).await
        }
    }
}

/// Removes the attempts that fail. It never returns if all do.
async fn take_first_success<T>(
    attempts: &mut VecDeque<BoxFuture<'_, Result<T, StoreError>>>,
) -> (usize, T) {
    loop {
        if let (index, Ok(output)) = take_first_result(attempts).await {
            return (index, output);
        }
    }
}

/// Returns the attempt's index too.
async fn take_first_result<T>(attempts: &mut VecDeque<BoxFuture<'_, T>>) -> (usize, T) {
    poll_fn(|context| {
        for index in 0..attempts.len() {
            if let Poll::Ready(result) = attempts[index].poll_unpin(context) {
                attempts.remove(index);
                return Poll::Ready((index, result));
            }
        }
        Poll::Pending
    })
    .await
}

//! Repeats a request that has failed or is overdue.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{MAX_SAMPLED_BYTES, Store, compute_transfer_time};
use crate::{StoreBackend, StoreError, TrafficClass};

const MAX_CONCURRENT_ATTEMPTS: usize = 3;
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_UPLOAD_HEDGE_DELAY: Duration = Duration::from_secs(8);
/// These limit the small and the large operations that are being hedged. Many overdue operations mean
/// a saturated link, which hedges would slow down further: see `journal/fleet.md`.
const MAX_HEDGED_SMALL_OPERATIONS: usize = 32;
const MAX_HEDGED_BYTES: usize = 8 << 20;
/// A hedge waits this many times the queueing delay longer, since it would join the same queue.
const HEDGE_QUEUEING_FACTOR: u32 = 4;

pub(super) struct HedgeBudget {
    small_operations: Semaphore,
    bytes: Semaphore,
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self {
            small_operations: Semaphore::new(MAX_HEDGED_SMALL_OPERATIONS),
            bytes: Semaphore::new(MAX_HEDGED_BYTES),
        }
    }
}

impl HedgeBudget {
    async fn acquire_permit(&self, size: u64) -> Option<SemaphorePermit<'_>> {
        if size <= MAX_SAMPLED_BYTES {
            self.small_operations.acquire().await.ok()
        } else {
            self.bytes.acquire_many(size.min(MAX_HEDGED_BYTES as u64) as u32).await.ok()
        }
    }
}

/// Counts an operation as overdue until it ends or is cancelled.
struct OverdueMarker<'a>(&'a AtomicUsize);

impl<'a> OverdueMarker<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self(count)
    }
}

impl Drop for OverdueMarker<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Store {
    /// Waits for `delay`, and longer while downloads are queueing.
    async fn wait_until_overdue(&self, delay: Duration) {
        self.runtime.sleep(delay).await;
        let mut extension = Duration::ZERO;
        let get_queueing_delay =
            || self.shared.download_window.get_queueing_delay(self.runtime.get_monotonic_time());
        while extension + delay / 2 < HEDGE_QUEUEING_FACTOR * get_queueing_delay() {
            self.runtime.sleep(delay).await;
            extension += delay;
        }
    }

    /// Starts attempts at growing intervals until one succeeds.
    pub(super) async fn run_hedged<T, F>(
        &self,
        operation: &'static str,
        key: &str,
        size: u64,
        pacing_time: Duration,
        create_attempt: impl Fn(Arc<dyn StoreBackend>, String) -> F,
    ) -> T
    where
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let _permit = self.shared.permits[self.class as usize].acquire().await;
        let transfer_time = pacing_time + compute_transfer_time(size);
        let latency = self.get_typical_latency();
        let min_hedge_delay =
            Duration::from_millis(if self.class <= TrafficClass::Awaited { 5 } else { 2000 });
        let mut attempts: VecDeque<BoxFuture<'_, Result<T, StoreError>>> = VecDeque::new();
        let (mut attempt_count, mut hedge_count) = (0u32, 0u32);
        let mut overdue_marker = None;
        let mut hedge_permit = None;
        loop {
            if attempts.len() == MAX_CONCURRENT_ATTEMPTS {
                // The oldest attempt stays, because a slow store may be about to complete it.
                attempts.remove(1);
            }
            let attempt = create_attempt(self.get_backend().clone(), key.to_owned());
            attempts.push_back(self.run_attempt(operation, size, attempt).boxed());
            let backoff = (latency * (3 << attempt_count.min(8)) / 2).min(MAX_RETRY_DELAY);
            let mut hedge_delay = backoff.max(min_hedge_delay) + transfer_time;
            // If a large upload is slow for lack of bandwidth, each hedge makes it slower still.
            if operation == "put" && size > MAX_SAMPLED_BYTES {
                let extended_delay = hedge_delay * (1 << hedge_count.min(8));
                hedge_delay = hedge_delay.max(extended_delay.min(MAX_UPLOAD_HEDGE_DELAY));
            }
            attempt_count += 1;
            let result = {
                let first_result = pin!(take_first_result(&mut attempts));
                let hedge_turn = pin!(async {
                    self.wait_until_overdue(hedge_delay).await;
                    if hedge_permit.is_none() {
                        hedge_permit = self.shared.hedge_budgets[self.class as usize]
                            .acquire_permit(size)
                            .await;
                    }
                });
                match select(first_result, hedge_turn).await {
                    Either::Left((result, _)) => Some(result),
                    Either::Right(_) => None,
                }
            };
            match result {
                Some(Ok(output)) => return output,
                Some(Err(error)) if attempt_count > 1 => {
                    if attempt_count % 64 == 8 {
                        tracing::warn!(operation, key, attempt_count, %error, "retrying a store request");
                    }
                    self.runtime.sleep_with_jitter(backoff.max(Duration::from_millis(5))).await;
                }
                Some(Err(_)) => {}
                None => {
                    hedge_count += 1;
                    overdue_marker.get_or_insert_with(|| {
                        OverdueMarker::new(&self.shared.overdue_counts[self.class as usize])
                    });
                    metrics::counter!("flotilla_store_hedges_total").increment(1);
                }
            }
        }
    }

    async fn run_attempt<T: Send + 'static>(
        &self,
        operation: &'static str,
        size: u64,
        attempt: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, StoreError> {
        let start_time = self.runtime.get_monotonic_time();
        metrics::counter!("flotilla_store_requests_total", "operation" => operation).increment(1);
        let result = self.runtime.run_until_dropped(self.class.get_pool(), attempt).await;
        if result.is_err() {
            metrics::counter!("flotilla_store_errors_total").increment(1);
        } else if size <= MAX_SAMPLED_BYTES {
            self.record_latency(self.runtime.get_elapsed_time(start_time));
        }
        result
    }
}

async fn take_first_result<T>(attempts: &mut VecDeque<BoxFuture<'_, T>>) -> T {
    poll_fn(|context| {
        for index in 0..attempts.len() {
            if let Poll::Ready(result) = attempts[index].poll_unpin(context) {
                attempts.remove(index);
                return Poll::Ready(result);
            }
        }
        Poll::Pending
    })
    .await
}

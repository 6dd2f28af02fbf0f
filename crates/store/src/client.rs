//! Store operations that hedge and retry until their outcome is known.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use flotilla_runtime::{Pool, Runtime};
use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::pacing::{Uplink, UploadPacer};
use crate::window::{CompletedTransfer, TransferWindow, WindowPermit};
use crate::{
    LatencyTracker, ObjectEntry, ObjectVersion, PutCondition, StoreBackend, StoreBackends,
    StoreError, StoredObject,
};

const MAX_CONCURRENT_OPERATIONS: usize = 384;
const MAX_CONCURRENT_ATTEMPTS: usize = 3;
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_UPLOAD_HEDGE_DELAY: Duration = Duration::from_secs(8);
/// Larger transfers say little about the store's latency.
const MAX_SAMPLED_BYTES: u64 = 64 << 10;
/// These limit the small and the large operations that are being hedged. Many overdue operations mean
/// a saturated link, which hedges would slow down further: see `journal/fleet.md`.
const MAX_HEDGED_SMALL_OPERATIONS: usize = 32;
const MAX_HEDGED_BYTES: usize = 8 << 20;
/// A transfer is expected to take at most this long for each byte (50 MB/s).
const TRANSFER_NANOSECONDS_PER_BYTE: u64 = 20;
/// An upload of up to this size is no larger a burst than a log batch, and waits for no other upload.
const MAX_UNPACED_BYTES: u64 = 128 << 10;
/// Smaller downloads bypass the window.
const MIN_BULK_DOWNLOAD_BYTES: u64 = 32 << 10;
/// A transfer leaves its window after this time, so that unanswered requests do not block others.
const WINDOW_PERMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A hedge waits this many times the queueing delay longer, since it would join the same queue.
const HEDGE_QUEUEING_FACTOR: u32 = 4;

/// The result of a conditional write.
pub enum PutOutcome {
    Stored(ObjectVersion),
    /// The key holds something else, so the write cannot take effect any more. It may have taken
    /// effect and been replaced since.
    Superseded(Option<StoredObject>),
}

/// A client that runs its requests on one pool. Operations never give up; dropping one cancels it.
#[derive(Clone)]
pub struct Store {
    runtime: Runtime,
    pool: Pool,
    backend: Arc<dyn StoreBackend>,
    latency: Arc<Mutex<LatencyTracker>>,
    permits: Arc<Semaphore>,
    hedge_budget: Arc<HedgeBudget>,
    min_hedge_delay: Duration,
    overdue_count: Arc<AtomicUsize>,
    /// The latency of the requests that bulk transfers must not delay.
    log_latency: Arc<Mutex<LatencyTracker>>,
    download_window: Arc<TransferWindow>,
    uplink: Arc<Uplink>,
    pacer: Option<Arc<UploadPacer>>,
}

struct HedgeBudget {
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
    pub fn new(runtime: Runtime, backends: &StoreBackends, pool: Pool) -> Self {
        let backend = match pool {
            Pool::Foreground => panic!("pool must be Log or Background, not Foreground"),
            Pool::Log => &backends.log,
            Pool::Background => &backends.background,
        };
        let latency: Arc<Mutex<LatencyTracker>> = Arc::default();
        Self {
            runtime,
            pool,
            backend: backend.clone(),
            latency: latency.clone(),
            permits: Arc::new(Semaphore::new(MAX_CONCURRENT_OPERATIONS)),
            hedge_budget: Arc::default(),
            min_hedge_delay: Duration::from_millis(5),
            overdue_count: Arc::default(),
            log_latency: latency,
            download_window: Arc::default(),
            uplink: Arc::default(),
            pacer: None,
        }
    }

    /// Returns a client on `Pool::Background` whose transfers slow down when they delay this client.
    pub fn create_bulk_client(&self, backends: &StoreBackends) -> Self {
        let client = Self::new(self.runtime.clone(), backends, Pool::Background);
        Self { log_latency: self.latency.clone(), ..client }
    }

    /// Returns a client whose large uploads get only the bandwidth that the log leaves.
    pub fn create_paced_client(&self) -> Self {
        Self { pacer: Some(Arc::new(UploadPacer::new(self.uplink.clone(), false))), ..self.clone() }
    }

    /// Returns a client for checkpoints and other work that nobody waits for: it hedges late, paces its
    /// uploads without falling behind, and has its own concurrency limit.
    pub fn create_low_priority_client(&self) -> Self {
        Self {
            permits: Arc::new(Semaphore::new(MAX_CONCURRENT_OPERATIONS)),
            hedge_budget: Arc::default(),
            min_hedge_delay: Duration::from_secs(2),
            overdue_count: Arc::default(),
            pacer: Some(Arc::new(UploadPacer::new(self.uplink.clone(), true))),
            ..self.clone()
        }
    }

    /// Returns a client whose requests belong to the task group `runtime`, and whose downloads do not
    /// queue behind those of this client.
    pub fn create_client_on(&self, runtime: Runtime) -> Self {
        Self { runtime, download_window: Arc::default(), ..self.clone() }
    }

    pub fn get_runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// Returns the backend, for single requests from a task on this client's pool.
    pub fn get_backend(&self) -> &Arc<dyn StoreBackend> {
        &self.backend
    }

    /// Returns a time that 90% of small requests stay within.
    pub fn get_typical_latency(&self) -> Duration {
        self.latency.lock().get_percentile()
    }

    /// Returns whether the latest small requests have waited in a queue.
    pub fn is_delayed(&self) -> bool {
        self.latency.lock().is_delayed()
    }

    /// Returns whether an operation in progress has needed a hedge.
    pub fn has_overdue_operation(&self) -> bool {
        self.overdue_count.load(Ordering::Relaxed) > 0
    }

    pub fn record_latency(&self, latency: Duration) {
        self.latency.lock().record_latency(latency, self.runtime.get_monotonic_time());
    }

    /// Returns how many bytes may be downloaded at once. Further downloads wait in order.
    pub fn get_download_window(&self) -> usize {
        self.download_window.get_size()
    }

    /// Returns `None` if the object does not exist.
    pub async fn get(&self, key: &str, range: Option<Range<u64>>) -> Option<StoredObject> {
        let size = range.as_ref().map_or(0, |range| range.end - range.start);
        self.get_sized(key, range, size).await
    }

    /// Like `get`, for a response of about `size` bytes.
    pub async fn get_sized(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        size: u64,
    ) -> Option<StoredObject> {
        let download = pin!(self.run_hedged("get", key, size, Duration::ZERO, |backend, key| {
            let range = range.clone();
            async move { get_if_present(&*backend, &key, range).await }
        }));
        if size < MIN_BULK_DOWNLOAD_BYTES {
            return download.await;
        }
        let permit = self.download_window.acquire_permit(size).await;
        self.run_in_window(permit, compute_transfer_time(size), download).await
    }

    /// Writes an object whose key is unique to the caller.
    pub async fn put(&self, key: &str, bytes: Bytes) {
        let size = bytes.len() as u64;
        let Some(pacer) = self.pacer.as_deref().filter(|_| size > MAX_UNPACED_BYTES) else {
            return self.upload_object(key, bytes, Duration::ZERO).await;
        };
        let (permit, duration) = pacer.wait_for_turn(&self.runtime, size).await;
        let start_time = self.runtime.get_monotonic_time();
        let upload = pin!(self.upload_object(key, bytes, duration));
        self.run_in_window(permit, duration + compute_transfer_time(size), upload).await;
        let log_queueing_time = self.log_latency.lock().get_last_queueing_time();
        pacer.record_upload(size, start_time, log_queueing_time);
    }

    async fn upload_object(&self, key: &str, bytes: Bytes, pacing_time: Duration) {
        self.run_hedged("put", key, bytes.len() as u64, pacing_time, |backend, key| {
            let bytes = bytes.clone();
            async move {
                match pacing_time {
                    Duration::ZERO => backend.put(&key, bytes, PutCondition::None).await,
                    _ => backend.put_paced(&key, bytes, pacing_time).await,
                }
            }
        })
        .await;
    }

    pub async fn put_if(&self, key: &str, bytes: Bytes, condition: PutCondition) -> PutOutcome {
        self.run_hedged("put", key, bytes.len() as u64, Duration::ZERO, |backend, key| {
            let (bytes, condition) = (bytes.clone(), condition.clone());
            async move { try_put_if(&*backend, &key, bytes, condition).await }
        })
        .await
    }

    pub async fn list(&self, prefix: &str) -> Vec<ObjectEntry> {
        // A listing may take several requests.
        let size = 16 * MAX_SAMPLED_BYTES;
        let mut entries = self
            .run_hedged("list", prefix, size, Duration::ZERO, |backend, prefix| async move {
                backend.list(&prefix).await
            })
            .await;
        entries.sort_by(|left, right| left.key.cmp(&right.key));
        entries
    }

    pub async fn delete(&self, keys: Vec<String>) {
        let keys: Arc<[String]> = keys.into();
        let Some(first_key) = keys.first() else { return };
        self.run_hedged(
            "delete",
            first_key,
            16 * MAX_SAMPLED_BYTES,
            Duration::ZERO,
            |backend, _| {
                let keys = keys.clone();
                async move { backend.delete(&keys).await }
            },
        )
        .await;
    }

    async fn run_in_window<T>(
        &self,
        permit: WindowPermit<'_>,
        transfer_time: Duration,
        mut transfer: impl Future<Output = T> + Unpin,
    ) -> T {
        let start_time = self.runtime.get_monotonic_time();
        let output = self.runtime.run_with_timeout(WINDOW_PERMIT_TIMEOUT, &mut transfer).await;
        let end_time = self.runtime.get_monotonic_time();
        let (base_latency, is_log_delayed) = {
            let latency = self.log_latency.lock();
            (latency.get_base_latency(), latency.is_delayed())
        };
        permit.record_transfer(CompletedTransfer {
            end_time,
            duration: end_time.saturating_sub(start_time),
            expected_duration: base_latency * 3 / 2 + transfer_time,
            is_log_delayed,
        });
        match output {
            Some(output) => output,
            None => transfer.await,
        }
    }

    /// Waits for `delay`, and longer while downloads are queueing.
    async fn wait_until_overdue(&self, delay: Duration) {
        self.runtime.sleep(delay).await;
        let mut extension = Duration::ZERO;
        let get_queueing_delay =
            || self.download_window.get_queueing_delay(self.runtime.get_monotonic_time());
        while extension + delay / 2 < HEDGE_QUEUEING_FACTOR * get_queueing_delay() {
            self.runtime.sleep(delay).await;
            extension += delay;
        }
    }

    /// Starts attempts at growing intervals until one succeeds.
    async fn run_hedged<T, F>(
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
        let _permit = self.permits.acquire().await;
        let transfer_time = pacing_time + compute_transfer_time(size);
        let latency = self.get_typical_latency();
        let mut attempts: VecDeque<BoxFuture<'_, Result<T, StoreError>>> = VecDeque::new();
        let (mut attempt_count, mut hedge_count) = (0u32, 0u32);
        let mut overdue_marker = None;
        let mut hedge_permit = None;
        loop {
            if attempts.len() == MAX_CONCURRENT_ATTEMPTS {
                // The oldest attempt stays, because a slow store may be about to complete it.
                attempts.remove(1);
            }
            let attempt = create_attempt(self.backend.clone(), key.to_owned());
            attempts.push_back(self.run_attempt(operation, size, attempt).boxed());
            let backoff = (latency * (3 << attempt_count.min(8)) / 2).min(MAX_RETRY_DELAY);
            let mut hedge_delay = backoff.max(self.min_hedge_delay) + transfer_time;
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
                        hedge_permit = self.hedge_budget.acquire_permit(size).await;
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
                    overdue_marker.get_or_insert_with(|| OverdueMarker::new(&self.overdue_count));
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
        let result = self.runtime.run_until_dropped(self.pool, attempt).await;
        if result.is_err() {
            metrics::counter!("flotilla_store_errors_total").increment(1);
        } else if size <= MAX_SAMPLED_BYTES {
            self.record_latency(self.runtime.get_elapsed_time(start_time));
        }
        result
    }
}

fn compute_transfer_time(size: u64) -> Duration {
    Duration::from_nanos(size * TRANSFER_NANOSECONDS_PER_BYTE)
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

async fn get_if_present(
    backend: &dyn StoreBackend,
    key: &str,
    range: Option<Range<u64>>,
) -> Result<Option<StoredObject>, StoreError> {
    match backend.get(key, range).await {
        Err(StoreError::NotFound) => Ok(None),
        result => result.map(Some),
    }
}

/// Sends one conditional write, and settles a rejection by reading the key. An error means that the
/// outcome is still unknown.
pub async fn try_put_if(
    backend: &dyn StoreBackend,
    key: &str,
    bytes: Bytes,
    condition: PutCondition,
) -> Result<PutOutcome, StoreError> {
    match backend.put(key, bytes.clone(), condition.clone()).await {
        Err(StoreError::Rejected) => {}
        result => return result.map(PutOutcome::Stored),
    }
    match (get_if_present(backend, key, None).await?, condition) {
        (Some(object), _) if object.bytes == bytes => Ok(PutOutcome::Stored(object.version)),
        // In these two cases the condition still holds, so the store reported a race (409).
        (None, PutCondition::Absent) => Err(StoreError::Rejected),
        (Some(object), PutCondition::Matches(version)) if object.version == version => {
            Err(StoreError::Rejected)
        }
        (object, _) => Ok(PutOutcome::Superseded(object)),
    }
}

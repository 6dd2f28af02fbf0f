//! Store operations that hedge and retry until their outcome is known.

mod hedging;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use flotilla_runtime::{Pool, Runtime};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::hedging::HedgeBudget;
use crate::pacing::{Uplink, UploadPacer};
use crate::window::{CompletedTransfer, TransferWindow, WindowPermit};
use crate::{
    LatencyTracker, ObjectEntry, ObjectVersion, PutCondition, StoreBackend, StoreBackends,
    StoreError, StoredObject,
};

const MAX_CONCURRENT_OPERATIONS: usize = 384;
/// Larger transfers say little about the store's latency.
const MAX_SAMPLED_BYTES: u64 = 64 << 10;
/// A transfer is expected to take at most this long for each byte (50 MB/s).
const TRANSFER_NANOSECONDS_PER_BYTE: u64 = 20;
/// Smaller downloads bypass the window.
const MIN_BULK_DOWNLOAD_BYTES: u64 = 32 << 10;
/// A transfer leaves its window after this time, so that unanswered requests do not block others.
const WINDOW_PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// That of the log's writes alone. A store reads faster, so fewer reads would look like a queue.
    write_latency: Arc<Mutex<LatencyTracker>>,
    download_window: Arc<TransferWindow>,
    uplink: Arc<Uplink>,
    pacer: Option<Arc<UploadPacer>>,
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
            write_latency: Arc::default(),
            download_window: Arc::default(),
            uplink: Arc::default(),
            pacer: None,
        }
    }

    /// Returns a client on `Pool::Background` whose transfers slow down when they delay this client.
    pub fn create_bulk_client(&self, backends: &StoreBackends) -> Self {
        let client = Self::new(self.runtime.clone(), backends, Pool::Background);
        Self {
            log_latency: self.latency.clone(),
            write_latency: self.write_latency.clone(),
            ..client
        }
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

    /// Like `get_typical_latency`, for log uploads and heartbeats only.
    pub fn get_typical_write_latency(&self) -> Duration {
        self.write_latency.lock().get_percentile()
    }

    /// Returns whether the latest log uploads have waited in a queue.
    pub fn has_delayed_writes(&self) -> bool {
        self.write_latency.lock().is_delayed()
    }

    /// Returns whether an operation in progress has needed a hedge.
    pub fn has_overdue_operation(&self) -> bool {
        self.overdue_count.load(Ordering::Relaxed) > 0
    }

    pub fn record_latency(&self, latency: Duration) {
        self.latency.lock().record_latency(latency, self.runtime.get_monotonic_time());
    }

    /// Like `record_latency`, for a log upload or a heartbeat.
    pub fn record_write_latency(&self, latency: Duration) {
        self.record_latency(latency);
        self.write_latency.lock().record_latency(latency, self.runtime.get_monotonic_time());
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
        let Some(pacer) = self.pacer.as_deref().filter(|_| size > MAX_SAMPLED_BYTES) else {
            return self.upload_object(key, bytes, Duration::ZERO).await;
        };
        let (permit, duration) = pacer.wait_for_turn(&self.runtime, size).await;
        let start_time = self.runtime.get_monotonic_time();
        let upload = pin!(self.upload_object(key, bytes, duration));
        self.run_in_window(permit, duration + compute_transfer_time(size), upload).await;
        let queueing_time = self.write_latency.lock().get_last_queueing_time();
        pacer.record_queueing(start_time, queueing_time);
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
}

fn compute_transfer_time(size: u64) -> Duration {
    Duration::from_nanos(size * TRANSFER_NANOSECONDS_PER_BYTE)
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

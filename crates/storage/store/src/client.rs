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
use crate::deletion::DeletionQueue;
use crate::pacing::{Uplink, UploadPacer};
use crate::window::{CompletedTransfer, TransferWindow, WindowPermit};
use crate::{
    LatencyTracker, LinkStatus, ObjectEntry, ObjectVersion, PutCondition, StoreBackend,
    StoreBackends, StoreError, StoredObject, TrafficClass,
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

/// What all clients of an incarnation share.
pub(crate) struct SharedState {
    pub runtime: Runtime,
    pub backends: StoreBackends,
    pub deletions: Mutex<DeletionQueue>,
    /// These have an element for each `TrafficClass`.
    permits: [Semaphore; 6],
    hedge_budgets: [HedgeBudget; 6],
    overdue_counts: [AtomicUsize; 6],
    pacers: [UploadPacer; 6],
    bulk_latency: Mutex<LatencyTracker>,
    /// The latency of the requests that bulk transfers must not delay.
    log_latency: Mutex<LatencyTracker>,
    /// That of the log's writes alone. A store reads faster, so fewer reads would look like a queue.
    write_latency: Mutex<LatencyTracker>,
    download_window: TransferWindow,
}

/// A client whose requests have one `TrafficClass`. Operations never give up; dropping one cancels it.
#[derive(Clone)]
pub struct Store {
    pub(crate) shared: Arc<SharedState>,
    runtime: Runtime,
    class: TrafficClass,
    #[expect(dead_code)]
    fairness_key: u64,
}

impl Store {
    /// Returns a client of `TrafficClass::Awaited`. Derive all other clients of the node from it, so
    /// that they share the link.
    pub fn new(runtime: Runtime, backends: &StoreBackends) -> Self {
        let uplink = Arc::<Uplink>::default();
        let shared = SharedState {
            runtime: runtime.clone(),
            backends: backends.clone(),
            deletions: Mutex::default(),
            permits: std::array::from_fn(|_| Semaphore::new(MAX_CONCURRENT_OPERATIONS)),
            hedge_budgets: Default::default(),
            overdue_counts: Default::default(),
            pacers: std::array::from_fn(|index| {
                UploadPacer::new(uplink.clone(), index == TrafficClass::Checkpoint as usize)
            }),
            bulk_latency: Mutex::default(),
            log_latency: Mutex::default(),
            write_latency: Mutex::default(),
            download_window: TransferWindow::default(),
        };
        Self { shared: Arc::new(shared), runtime, class: TrafficClass::Awaited, fairness_key: 0 }
    }

    pub fn with_class(&self, class: TrafficClass) -> Self {
        Self { class, ..self.clone() }
    }

    /// Transfers of one class with different keys, such as database ids, get equal shares of the link.
    pub fn with_fairness_key(&self, fairness_key: u64) -> Self {
        Self { fairness_key, ..self.clone() }
    }

    /// Returns a client whose requests belong to the task group `runtime`.
    pub fn with_runtime(&self, runtime: Runtime) -> Self {
        Self { runtime, ..self.clone() }
    }

    pub fn get_runtime(&self) -> &Runtime {
        &self.runtime
    }

    pub(crate) fn get_backend(&self) -> &Arc<dyn StoreBackend> {
        match self.class.get_pool() {
            Pool::Log => &self.shared.backends.log,
            _ => &self.shared.backends.background,
        }
    }

    fn get_latency_tracker(&self) -> &Mutex<LatencyTracker> {
        match self.class.get_pool() {
            Pool::Log => &self.shared.log_latency,
            _ => &self.shared.bulk_latency,
        }
    }

    pub fn get_link_status(&self) -> LinkStatus {
        LinkStatus { is_saturated: self.has_delayed_writes(), ..LinkStatus::default() }
    }

    /// Returns the latency of the latest few log uploads and heartbeats.
    pub fn get_recent_write_latency(&self) -> Duration {
        self.shared.write_latency.lock().get_recent_median()
    }

    /// Sends one PUT, without repeats. Call it on the pool of this client's class.
    pub async fn try_put(&self, key: &str, bytes: Bytes) -> Result<ObjectVersion, StoreError> {
        let start_time = self.runtime.get_monotonic_time();
        let version = self.get_backend().put(key, bytes, PutCondition::None).await?;
        self.record_write_latency(self.runtime.get_elapsed_time(start_time));
        Ok(version)
    }

    /// Like `try_put`, with a condition. After an error the outcome is unknown.
    pub async fn try_put_if(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<PutOutcome, StoreError> {
        let start_time = self.runtime.get_monotonic_time();
        let outcome = try_put_if(&**self.get_backend(), key, bytes, condition).await?;
        self.record_write_latency(self.runtime.get_elapsed_time(start_time));
        Ok(outcome)
    }

    /// Sends one GET, without repeats. Call it on the pool of this client's class.
    pub async fn try_get(&self, key: &str) -> Result<StoredObject, StoreError> {
        let start_time = self.runtime.get_monotonic_time();
        let object = self.get_backend().get(key, None).await?;
        self.record_latency(self.runtime.get_elapsed_time(start_time));
        Ok(object)
    }

    /// Returns a time that 90% of small requests stay within.
    pub fn get_typical_latency(&self) -> Duration {
        self.get_latency_tracker().lock().get_percentile()
    }

    /// Like `get_typical_latency`, for log uploads and heartbeats only.
    pub fn get_typical_write_latency(&self) -> Duration {
        self.shared.write_latency.lock().get_percentile()
    }

    /// Returns whether the latest log uploads have waited in a queue.
    pub fn has_delayed_writes(&self) -> bool {
        self.shared.write_latency.lock().is_delayed()
    }

    /// Returns whether an operation in progress has needed a hedge.
    pub fn has_overdue_operation(&self) -> bool {
        self.shared.overdue_counts[self.class as usize].load(Ordering::Relaxed) > 0
    }

    pub fn record_latency(&self, latency: Duration) {
        self.get_latency_tracker()
            .lock()
            .record_latency(latency, self.runtime.get_monotonic_time());
    }

    /// Like `record_latency`, for a log upload or a heartbeat.
    pub fn record_write_latency(&self, latency: Duration) {
        self.record_latency(latency);
        self.shared.write_latency.lock().record_latency(latency, self.runtime.get_monotonic_time());
    }

    /// Returns how many bytes may be downloaded at once. Further downloads wait in order.
    pub fn get_download_window(&self) -> usize {
        self.shared.download_window.get_size()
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
        let permit = self.shared.download_window.acquire_permit(size).await;
        self.run_in_window(permit, compute_transfer_time(size), download).await
    }

    /// Writes an object whose key is unique to the caller.
    pub async fn put(&self, key: &str, bytes: Bytes) {
        let size = bytes.len() as u64;
        if size <= MAX_SAMPLED_BYTES || self.class <= TrafficClass::Log {
            return self.upload_object(key, bytes, Duration::ZERO).await;
        }
        let pacer = &self.shared.pacers[self.class as usize];
        let (permit, duration) = pacer.wait_for_turn(&self.runtime, size).await;
        let start_time = self.runtime.get_monotonic_time();
        let upload = pin!(self.upload_object(key, bytes, duration));
        self.run_in_window(permit, duration + compute_transfer_time(size), upload).await;
        let queueing_time = self.shared.write_latency.lock().get_last_queueing_time();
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

    /// Returns the objects under `prefix`, sorted by key.
    pub async fn list(&self, prefix: &str) -> Vec<ObjectEntry> {
        self.list_after(prefix, "").await
    }

    /// Like `list`, for the keys after `start_after`.
    pub async fn list_after(&self, prefix: &str, start_after: &str) -> Vec<ObjectEntry> {
        // A listing may take several requests.
        let size = 16 * MAX_SAMPLED_BYTES;
        let mut entries = self
            .run_hedged("list", prefix, size, Duration::ZERO, |backend, prefix| {
                let start_after = start_after.to_owned();
                async move { backend.list_after(&prefix, &start_after).await }
            })
            .await;
        entries.sort_by(|left, right| left.key.cmp(&right.key));
        entries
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
            let latency = self.shared.log_latency.lock();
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

//! Store operations that hedge and retry until their outcome is known.

mod hedging;
mod limits;
mod progress;
mod throttle;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_runtime::{Pool, Runtime};
use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) use self::hedging::MAX_RETRY_DELAY;
use self::hedging::STALL_TIMEOUT;
pub use self::limits::Method;
use self::limits::RequestLimits;
use self::progress::ProgressTable;
pub use self::progress::{MAX_PROBE_BYTES, MIN_PROBE_BYTES, Progress};
use self::throttle::Throttle;
use crate::deletion::DeletionQueue;
use crate::link::{Backlog, Link, split_download};
use crate::{
    Latencies, LatencyTracker, LogBuckets, ObjectEntry, ObjectVersion, PutCondition, StoreBackend,
    StoreBackends, StoreError, StoredObject, TrafficClass,
};

/// A transfer up to this size does not wait for the link scheduler, and measures the store's latency.
pub const MAX_SMALL_BYTES: u64 = 32 << 10;
/// A listing may take several requests, so it is hedged as late as a transfer of this size.
const LISTING_BYTES: u64 = 1 << 20;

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
    pub link: Arc<Link>,
    limits: RequestLimits,
    throttle: Mutex<Throttle>,
    last_success_time: Mutex<Duration>,
    /// The last error that suggests one, and its time.
    misconfiguration: Mutex<Option<(StoreError, Duration)>>,
    outage_end_signal: Notify,
    progress: ProgressTable,
    /// Of small requests, by `Method`, for `Pool::Background` and `Pool::Log`.
    latencies: [[Mutex<LatencyTracker>; 3]; 2],
}

/// A client whose requests have one `TrafficClass`. Operations never give up; dropping one cancels it.
#[derive(Clone)]
pub struct Store {
    pub(crate) shared: Arc<SharedState>,
    runtime: Runtime,
    class: TrafficClass,
    fairness_key: u64,
    log_buckets: Option<Arc<LogBuckets>>,
}

impl Store {
    /// Returns a client of `TrafficClass::Awaited`. Derive all other clients of the node from it, so
    /// that they share the link.
    pub fn new(runtime: Runtime, backends: &StoreBackends) -> Self {
        let shared = SharedState {
            runtime: runtime.clone(),
            backends: backends.clone(),
            deletions: Mutex::default(),
            link: Arc::new(Link::new(runtime.clone())),
            limits: RequestLimits::default(),
            throttle: Mutex::default(),
            last_success_time: runtime.get_monotonic_time().into(),
            misconfiguration: Mutex::default(),
            outage_end_signal: Notify::new(),
            progress: ProgressTable::default(),
            latencies: Default::default(),
        };
        let (shared, class) = (Arc::new(shared), TrafficClass::Awaited);
        Self { shared, runtime, class, fairness_key: 0, log_buckets: None }
    }

    /// Without them, a client of the main bucket reaches only the logs that are in that bucket.
    pub fn with_log_buckets(self, log_buckets: Option<Arc<LogBuckets>>) -> Self {
        Self { log_buckets, ..self }
    }

    pub fn get_log_buckets(&self) -> Option<&Arc<LogBuckets>> {
        self.log_buckets.as_ref()
    }

    pub(crate) fn with_bucket_of(&self, other: &Self) -> Self {
        Self {
            shared: other.shared.clone(),
            runtime: self.runtime.clone(),
            log_buckets: None,
            ..*self
        }
    }

    /// Returns the pool on which the requests of this client run.
    pub fn get_pool(&self) -> Pool {
        self.class.get_pool()
    }

    /// Returns when the bucket last answered a request of any class.
    pub fn get_last_success_time(&self) -> Duration {
        *self.shared.last_success_time.lock()
    }

    /// Returns the error of a request that the bucket has just refused. Operations repeat those, and so hide them.
    pub fn find_misconfiguration(&self) -> Option<StoreError> {
        let (error, time) = self.shared.misconfiguration.lock().clone()?;
        (self.runtime.get_elapsed_time(time) < 4 * STALL_TIMEOUT).then_some(error)
    }

    /// See `StoreBackend::get_server_time`. It is that of `Pool::Background`.
    pub fn get_server_time(&self) -> Option<Duration> {
        self.shared.backends.background.get_server_time()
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

    fn get_latency_tracker(&self, method: Method) -> &Mutex<LatencyTracker> {
        &self.shared.latencies[usize::from(self.class.get_pool() == Pool::Log)][method as usize]
    }

    /// Sets the pace of segments and snapshots. Commits have added `new_bytes` to them since the last call.
    pub fn record_upload_demand(&self, new_bytes: u64, backlog: Backlog) {
        self.shared.link.record_demand(new_bytes, backlog);
    }

    /// Stops all paced transfers for `duration`, which shows whether they are what delays the log.
    pub fn suspend_paced_transfers(&self, duration: Duration) {
        self.shared.link.suspend_transfers(duration);
    }

    /// Returns whether an import, a scan, a move or a recovery adds much to the usual traffic.
    pub fn has_transfer_burst(&self) -> bool {
        self.shared.link.has_burst() || self.has_download_burst()
    }

    /// Returns whether such downloads may be filling the link.
    pub fn has_download_burst(&self) -> bool {
        self.shared.link.has_download_burst()
    }

    /// Returns the minimum time between log uploads, or `None` unless the store is throttling.
    pub fn get_request_spacing(&self) -> Option<Duration> {
        self.shared.throttle.lock().get_spacing(self.runtime.get_monotonic_time())
    }

    pub fn is_throttled(&self) -> bool {
        self.get_request_spacing().is_some()
    }

    /// Returns whether writes wait for checkpoints, so that optional uploads would delay them.
    pub fn is_backlog_awaited(&self) -> bool {
        self.shared.link.is_backlog_awaited()
    }

    pub fn export_gauges(&self) {
        self.shared.link.export_gauges();
    }

    /// Returns those of the PUTs on `Pool::Log`, which are mostly log uploads and heartbeats.
    pub fn get_log_latencies(&self) -> Latencies {
        self.shared.latencies[1][Method::Put as usize].lock().get_latencies()
    }

    /// Returns those of the small requests on this client's pool.
    pub(crate) fn get_latencies(&self, method: Method) -> Latencies {
        self.get_latency_tracker(method).lock().get_latencies()
    }

    /// Returns a time that 90% of the small GETs on this client's pool stay within.
    pub fn get_typical_read_latency(&self) -> Duration {
        self.get_latency_tracker(Method::Get).lock().get_p90()
    }

    /// Returns whether a request takes no longer than a commit may, unlike one to a regional bucket.
    pub fn is_fast(&self) -> bool {
        self.get_log_latencies().p25 <= Duration::from_millis(20)
    }

    /// Returns a time that 90% of log uploads and heartbeats stay within.
    pub fn get_typical_latency(&self) -> Duration {
        self.get_log_latencies().p90
    }

    /// Sends one PUT of a small object at once, without repeats. Call it on `Pool::Log`.
    ///
    /// A refusal does not count as throttling, because some stores limit the writes to each key.
    pub async fn try_put(&self, key: &str, bytes: Bytes) -> Result<ObjectVersion, StoreError> {
        let put =
            self.get_backend().put(key, bytes, PutCondition::None).map_err(|error| match error {
                StoreError::Throttled(cause) => StoreError::Failed(cause),
                error => error,
            });
        self.record_latency(Method::Put, put).await
    }

    /// Like `try_put`, with a condition. After an error the outcome is unknown.
    pub async fn try_put_if(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<PutOutcome, StoreError> {
        let put = try_put_if(&**self.get_backend(), key, bytes, condition);
        self.record_latency(Method::Put, put).await
    }

    /// Sends one GET at once, without repeats. Call it on the pool of this client's class.
    pub async fn try_get(&self, key: &str) -> Result<StoredObject, StoreError> {
        self.record_latency(Method::Get, self.get_backend().get(key, None)).await
    }

    async fn record_latency<T>(
        &self,
        method: Method,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let start_time = self.runtime.get_monotonic_time();
        let result = self.record_response(request).await;
        if is_answer(&result) {
            let latency = self.runtime.get_elapsed_time(start_time);
            self.get_latency_tracker(method).lock().record_latency(latency);
        }
        result
    }

    async fn record_response<T>(
        &self,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let result = request.await;
        let now = self.runtime.get_monotonic_time();
        let is_refused = matches!(result, Err(StoreError::Throttled(_)));
        self.shared.throttle.lock().record_response(is_refused, now);
        if let Some(error) = result.as_ref().err().filter(|error| error.is_misconfiguration()) {
            *self.shared.misconfiguration.lock() = Some((error.clone(), now));
        }
        // Heartbeats succeed more often than this.
        if is_answer(&result)
            && now
                > std::mem::replace(&mut *self.shared.last_success_time.lock(), now) + STALL_TIMEOUT
        {
            self.shared.progress.record_outage_end(now);
            self.shared.outage_end_signal.notify_waiters();
        }
        result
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
        let link = &self.shared.link;
        if self.class < TrafficClass::Compaction && size > 0 {
            link.charge_download(size);
        }
        let download = async {
            if size > 0 && self.enter_takeover_window(self.class) {
                return self.download_in_parts(key, range, size).boxed().await;
            }
            self.download_range(key, range, size).await
        };
        if size > MAX_SMALL_BYTES && self.class.has_download_window() {
            let Self { class, fairness_key, .. } = *self;
            return self.run_in_download_window(class, fairness_key, size, download).boxed().await;
        }
        download.await
    }

    async fn download_range(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        size: u64,
    ) -> Option<StoredObject> {
        let download = self.run_hedged(Method::Get, key, size, |_| {
            let (backend, key, range) = (self.get_backend().clone(), key.to_owned(), range.clone());
            async move { get_if_present(&*backend, &key, range).await }
        });
        download.await
    }

    /// Each part passes the window of a takeover. Only immutable objects are read with a size.
    async fn download_in_parts(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        size: u64,
    ) -> Option<StoredObject> {
        let download_part = |(range, size)| {
            let download = self.download_range(key, range, size);
            self.run_in_takeover_window(self.class, self.fairness_key, size, download)
        };
        let parts = join_all(split_download(range, size).map(download_part)).await;
        let mut parts: Vec<_> = parts.into_iter().collect::<Option<_>>()?;
        if parts.len() > 1 {
            let contents: Vec<_> = parts.iter().map(|part| &part.bytes[..]).collect();
            parts[0].bytes = contents.concat().into();
        }
        parts.into_iter().next()
    }

    /// Delays a download of `TrafficClass::Move`, `Compaction` or `Deferrable`. It is a step of its own, so that a
    /// client's read can share that download without sharing this wait.
    pub async fn pace_download(&self, size: u64) {
        self.shared.link.pace_download(self.class, size).await;
    }

    /// Writes an object whose key is unique to the caller.
    pub async fn put(&self, key: &str, bytes: Bytes) {
        let (link, size) = (&self.shared.link, bytes.len() as u64);
        if size <= MAX_SMALL_BYTES || self.class <= TrafficClass::Recovery {
            self.put_if(key, bytes, PutCondition::None).await;
            return;
        }
        let _permit = link.admit_upload(self.class, self.fairness_key, size).await;
        self.run_hedged(Method::Put, key, size, |progress| {
            let (backend, key, bytes) = (self.get_backend().clone(), key.to_owned(), bytes.clone());
            let chunks = link.pace_body(self.class, bytes.clone(), progress);
            async move { backend.put_paced(&key, bytes, chunks).await }
        })
        .await;
    }

    /// Is sent at once in every class, because other nodes or a client can wait for its outcome.
    pub async fn put_if(&self, key: &str, bytes: Bytes, condition: PutCondition) -> PutOutcome {
        self.run_hedged(Method::Put, key, bytes.len() as u64, |_| {
            let (backend, key) = (self.get_backend().clone(), key.to_owned());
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
        let listing = self.run_hedged(Method::List, prefix, LISTING_BYTES, |_| {
            let backend = self.get_backend().clone();
            let (prefix, start_after) = (prefix.to_owned(), start_after.to_owned());
            async move { backend.list_after(&prefix, &start_after).await }
        });
        let mut entries = listing.await;
        entries.sort_by(|left, right| left.key.cmp(&right.key));
        entries
    }
}

fn is_answer<T>(result: &Result<T, StoreError>) -> bool {
    matches!(result, Ok(_) | Err(StoreError::NotFound))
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

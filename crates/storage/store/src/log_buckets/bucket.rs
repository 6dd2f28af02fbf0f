//! One log bucket: its client, and whether it works.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::LogBucketId;
use flotilla_format::keys::{IDENTITY_KEY, PROBE_PREFIX};
use flotilla_runtime::Runtime;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::identity::Identity;
use super::{ReadState, StoreConnector};
use crate::{Method, Store, StoreBackends, StoreError, StoreUrl, TrafficClass};

/// Below the idle timeout of a connection, so that an idle node's next commit finds one.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A bucket is down if it has answered no read, or has stored none of the uploads, for this time.
const DOWN_TIMEOUT: Duration = Duration::from_millis(2500);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Each check of a retired bucket that is gone counts as an error of the store.
const RETIRED_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// At the standard load, a bucket needs that many if it is 100 ms slower than the others.
const MAX_LATE_REQUEST_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::EnumIter)]
#[strum(serialize_all = "lowercase")]
pub enum LogBucketState {
    Up,
    Down,
    /// It lacks its identity or belongs to another main bucket, and this process never uses it again.
    Lost,
}

pub struct LogBucket {
    pub url: StoreUrl,
    /// One for each request that has failed or is in flight after the other buckets have formed a quorum.
    pub late_request_permits: Arc<Semaphore>,
    pub reads: ReadState,
    /// It has its own limits, latencies and deletion queue, so that a dead bucket blocks no other.
    store: Store,
    identity: Arc<Identity>,
    is_down: AtomicBool,
    /// The start of the first upload after the last one that the bucket has stored.
    unanswered_upload_time: Mutex<Option<Duration>>,
    last_upload_time: Mutex<Option<Duration>>,
    /// When `is_answering` last found that the bucket is not.
    failed_check_time: tokio::sync::Mutex<Option<Duration>>,
}

impl LogBucket {
    /// Sends no request.
    pub(super) fn connect(
        runtime: &Runtime,
        connector: &dyn StoreConnector,
        id: LogBucketId,
        url: StoreUrl,
    ) -> Result<Self, String> {
        let identity = Identity::new(id, url.get_name());
        let create_backend = || {
            let check = identity.create_connection_check(connector.connect(&url, None)?);
            connector.connect(&url, (!is_mutated(Mutation::SkipConnectionCheck)).then_some(check))
        };
        let backends = StoreBackends { log: create_backend()?, background: create_backend()? };
        Ok(Self {
            url,
            late_request_permits: Arc::new(Semaphore::new(MAX_LATE_REQUEST_COUNT)),
            reads: ReadState::default(),
            store: Store::new(runtime.clone(), &backends),
            identity,
            is_down: AtomicBool::new(false),
            unanswered_upload_time: Mutex::default(),
            last_upload_time: Mutex::default(),
            failed_check_time: Default::default(),
        })
    }

    pub fn get_id(&self) -> LogBucketId {
        self.identity.expected_id
    }

    /// Returns a client of this bucket with the class, the fairness key and the task group of `template`.
    pub fn create_store(&self, template: &Store) -> Store {
        template.with_bucket_of(&self.store)
    }

    pub fn get_state(&self) -> LogBucketState {
        match (self.identity.is_lost(), self.is_down.load(Ordering::Relaxed)) {
            (true, _) => LogBucketState::Lost,
            (false, true) => LogBucketState::Down,
            (false, false) => LogBucketState::Up,
        }
    }

    /// Makes the bucket `LogBucketState::Lost`.
    pub fn record_loss(&self) {
        self.identity.record_loss();
    }

    /// Reads the identity once. Call it on the pool of the class of `template`.
    async fn check_identity(&self, template: &Store) -> Result<(), StoreError> {
        let response = self.create_store(template).try_get(IDENTITY_KEY).await;
        // A failed `ConnectionCheck` hides its cause.
        self.identity.check_response(response).or_else(|error| match self.identity.is_lost() {
            true => self.identity.check_response(Err(StoreError::NotFound)),
            false => Err(error),
        })
    }

    /// Repeats `check_identity`. Returns the last error if the bucket is lost, or after `timeout`.
    pub async fn wait_for_identity(
        &self,
        template: &Store,
        timeout: Duration,
    ) -> Result<(), String> {
        let (runtime, mut cause) =
            (template.get_runtime(), format!("no response within {timeout:?}"));
        let attempts = async {
            while let Err(error) = self.check_identity(template).await {
                cause = error.to_string();
                if self.identity.is_lost() {
                    return false;
                }
                runtime.sleep_with_jitter(RETRY_DELAY).await;
            }
            true
        };
        match runtime.run_with_timeout(timeout, attempts).await {
            Some(true) => Ok(()),
            _ => Err(format!("{}: {cause}", self.identity.bucket_name)),
        }
    }

    /// Like `check_identity`, but repeats the read until the bucket answers.
    pub async fn has_identity(&self, template: &Store) -> bool {
        let object = self.create_store(template).get(IDENTITY_KEY, None).await;
        self.identity.check_response(object.ok_or(StoreError::NotFound)).is_ok()
    }

    /// Replaces `get_state` for a retired bucket, which has no monitor. Call it on the pool of the class of `template`.
    pub async fn is_answering(&self, template: &Store) -> bool {
        let (runtime, mut failure_time) =
            (template.get_runtime(), self.failed_check_time.lock().await);
        if failure_time.is_none_or(|time| runtime.get_elapsed_time(time) >= RETIRED_CHECK_INTERVAL)
        {
            let result = runtime.run_with_timeout(DOWN_TIMEOUT, self.check_identity(template));
            let has_failed = !matches!(result.await, Some(Ok(())));
            *failure_time = has_failed.then(|| runtime.get_monotonic_time());
        }
        failure_time.is_none()
    }

    pub fn record_upload_start(&self, now: Duration) {
        self.unanswered_upload_time.lock().get_or_insert(now);
        *self.last_upload_time.lock() = Some(now);
    }

    /// Returns that of the latest uploads. No heartbeat comes here, so an idle node has that of its reads of the identity.
    pub fn get_recent_latency(&self) -> Duration {
        let (store, last_upload_time) =
            (self.store.with_class(TrafficClass::Log), *self.last_upload_time.lock());
        let is_busy = last_upload_time
            .is_some_and(|time| store.get_runtime().get_elapsed_time(time) < CHECK_INTERVAL);
        store.get_latencies(if is_busy { Method::Put } else { Method::Get }).recent
    }

    pub fn record_upload_success(&self) {
        *self.unanswered_upload_time.lock() = None;
    }

    fn get_unanswered_time(&self, runtime: &Runtime) -> Duration {
        let start_time = *self.unanswered_upload_time.lock();
        start_time.map_or(Duration::ZERO, |time| runtime.get_elapsed_time(time))
    }

    /// Maintains `get_state` and its metric. Call it on `Pool::Log`.
    pub(super) async fn monitor_state(self: Arc<Self>) {
        let store = self.store.with_class(TrafficClass::Control);
        let runtime = store.get_runtime();
        let mut success_time = runtime.get_monotonic_time();
        loop {
            let timer = runtime.sleep(CHECK_INTERVAL);
            let result = runtime.run_with_timeout(DOWN_TIMEOUT, self.check_bucket(&store)).await;
            if let Some(Ok(())) = result {
                success_time = runtime.get_monotonic_time();
            }
            let failing_time =
                runtime.get_elapsed_time(success_time).max(self.get_unanswered_time(runtime));
            let is_down = failing_time >= DOWN_TIMEOUT;
            let bucket = &self.identity.bucket_name;
            match (self.is_down.swap(is_down, Ordering::Relaxed), is_down) {
                (false, true) => {
                    let error = result.and_then(Result::err).map(|error| error.to_string());
                    tracing::warn!(bucket, error, "a log bucket is down");
                }
                (true, false) => tracing::info!(bucket, "a log bucket is up again"),
                _ => {}
            }
            self.export_gauges();
            timer.await;
        }
    }

    async fn check_bucket(&self, store: &Store) -> Result<(), StoreError> {
        self.check_identity(store).await?;
        // An idle node would otherwise never learn that uploads work again.
        if self.get_unanswered_time(store.get_runtime()) >= CHECK_INTERVAL {
            let key = format!("{PROBE_PREFIX}{:016x}", store.get_runtime().generate_random_u64());
            store.try_put(&key, Bytes::new()).await?;
            store.enqueue_deletion(vec![key]);
            self.record_upload_success();
        }
        Ok(())
    }

    fn export_gauges(&self) {
        for state in <LogBucketState as strum::IntoEnumIterator>::iter() {
            let labels = [
                ("bucket", self.identity.bucket_name.clone()),
                ("zone", self.url.zone.clone().unwrap_or_default()),
                ("state", <&str>::from(state).to_owned()),
            ];
            metrics::gauge!("flotilla_log_bucket_state", &labels)
                .set(u8::from(state == self.get_state()));
        }
    }
}

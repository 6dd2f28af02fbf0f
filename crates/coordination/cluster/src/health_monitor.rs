//! The store requests by which `Health` judges this node. The heartbeat keys are also the member list.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::{LOG_PREFIX, LOG_PROBE_PREFIX, format_blob_keys, format_heartbeat_key};
use flotilla_format::{BlobRef, Heartbeat};
use flotilla_log::Log;
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{PutCondition, Store, TrafficClass};
use futures::future::join;
use parking_lot::Mutex;
use strum::IntoEnumIterator;
use tokio::sync::Notify;

use crate::control::{Activity, HEALTH_INTERVAL, HEARTBEAT_INTERVAL, Health, MAX_TIMEOUT};
use crate::{Directory, Impairment};

pub(crate) const PROBE_BYTES: Bytes = Bytes::from_static(&[0; 64 << 10]);
/// A cancelled PUT may still be stored, so the sweep starts this long after the probe.
const PROBE_SWEEP_DELAY: Duration = Duration::from_secs(60);

pub(crate) struct HealthMonitor {
    pub health: Mutex<Health>,
    /// That of the latest heartbeat, until it is taken.
    pub heartbeat_latency: Mutex<Option<Duration>>,
    pub store: Store,
    runtime: Runtime,
    log: Arc<Log>,
    directory: Arc<Directory>,
    log_probe_signal: Notify,
}

impl HealthMonitor {
    pub fn start(store: Store, log: Arc<Log>, directory: Arc<Directory>) -> Arc<Self> {
        let monitor = Arc::new(Self {
            health: Mutex::default(),
            heartbeat_latency: Mutex::default(),
            runtime: store.get_runtime().clone(),
            store,
            log,
            directory,
            log_probe_signal: Notify::new(),
        });
        monitor.runtime.spawn(Pool::Log, monitor.clone().watch_own_health());
        monitor.runtime.spawn(Pool::Log, monitor.clone().probe_log_during_stalls());
        monitor.runtime.spawn(Pool::Background, monitor.clone().sweep_log_probes());
        monitor
    }

    pub fn export_gauges(&self) {
        let (health, now) = (self.health.lock(), self.runtime.get_monotonic_time());
        metrics::gauge!("flotilla_write_timeout_seconds").set(health.get_write_timeout());
        for kind in Impairment::iter() {
            metrics::gauge!("flotilla_stalled_seconds", "requests" => kind.into_str())
                .set(health.get_stalled_time(kind, now));
        }
    }

    async fn watch_own_health(self: Arc<Self>) {
        let log = &self.log;
        let mut next_check_time = Duration::ZERO;
        loop {
            let now = self.runtime.get_monotonic_time();
            let activity = Activity {
                durable_lsn: log.get_durable_lsn().0,
                stalled_time: log.get_stalled_time(),
                recent_latency: self.store.get_log_latencies().recent,
                is_throttled: self.store.is_throttled(),
            };
            if let Some(counter) = self.update_health(activity, now) {
                self.runtime.spawn(Pool::Log, self.clone().write_heartbeat(counter));
            }
            // Checks that the node can read, and that a long blob upload is only slow.
            if now >= next_check_time {
                next_check_time = now + HEARTBEAT_INTERVAL;
                self.start_operation(Impairment::Reads, |monitor| async move {
                    monitor.read_own_record().await;
                });
                if log.get_blob_upload_time() > HEARTBEAT_INTERVAL {
                    self.start_operation(Impairment::Blobs, |monitor| async move {
                        monitor.write_probe(PROBE_BYTES).await;
                    });
                }
            }
            self.runtime.sleep(HEALTH_INTERVAL).await;
        }
    }

    async fn probe_log_during_stalls(self: Arc<Self>) {
        loop {
            self.runtime.sleep(HEALTH_INTERVAL).await;
            let is_due = self.health.lock().is_log_probe_due(self.runtime.get_monotonic_time());
            if is_due
                && self.runtime.run_with_timeout(MAX_TIMEOUT, self.probe_log()).await.is_some()
            {
                self.health.lock().record_log_probe(self.runtime.get_monotonic_time());
            }
        }
    }

    /// Returns the counter of a heartbeat that is due.
    fn update_health(&self, activity: Activity, now: Duration) -> Option<u64> {
        let mut health = self.health.lock();
        let previous_impairment = health.get_impairment();
        let counter = health.update(activity, now);
        match health.get_impairment() {
            impairment if impairment == previous_impairment => {}
            Some(impairment) => tracing::error!(
                requests = impairment.into_str(),
                stalled_time = ?health.get_stalled_time(impairment, now),
                "requests of this node make no progress"
            ),
            None => tracing::info!("the requests of this node make progress again"),
        }
        counter
    }

    /// Runs `operation` unless one of `kind` is in progress. It must repeat its requests by itself.
    fn start_operation<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        kind: Impairment,
        operation: impl FnOnce(Arc<Self>) -> F,
    ) {
        if self.health.lock().begin_operation(kind, self.runtime.get_monotonic_time()) {
            let (monitor, operation) = (self.clone(), operation(self.clone()));
            self.runtime.spawn(Pool::Log, async move {
                operation.await;
                let mut health = monitor.health.lock();
                health.end_operation(kind);
                health.record_success(kind, monitor.runtime.get_monotonic_time());
            });
        }
    }

    async fn write_heartbeat(self: Arc<Self>, counter: u64) {
        let key = format_heartbeat_key(self.directory.own.incarnation);
        let send_time = self.runtime.get_monotonic_time();
        // A store that refuses 60% of the writes would refuse all 12 within the write timeout once in 500.
        for _ in 0..2 {
            // The timeout bounds the attempts in flight during an outage.
            let write = self.store.try_put(&key, self.log.encode_heartbeat(&Heartbeat(counter)));
            let Some(result) = self.runtime.run_with_timeout(MAX_TIMEOUT, write).await else {
                return;
            };
            let (mut health, now) = (self.health.lock(), self.runtime.get_monotonic_time());
            if result.is_ok() {
                if let Some(latency) = health.record_heartbeat(send_time, now) {
                    *self.heartbeat_latency.lock() = Some(latency);
                }
                return;
            }
            health.record_refusal();
        }
    }

    /// Completes once this node has shown that it can read, and write a blob.
    pub async fn probe_store(&self) {
        join(self.read_own_record(), self.write_probe(PROBE_BYTES)).await;
    }

    /// `Writes` gets no probe of `heartbeats/`, whose stall would prevent the takeover of a member that has lost the store.
    pub async fn probe_prefix(&self, impairment: Impairment) {
        if impairment == Impairment::Log {
            self.probe_log().await;
        }
    }

    /// Completes once this node has written under `log/`, outside every incarnation's log.
    async fn probe_log(&self) {
        let key = format!("{LOG_PROBE_PREFIX}{:016x}", self.runtime.generate_random_u64());
        self.log_probe_signal.notify_one();
        // Log batches are conditional too, and a store can stall such PUTs alone.
        self.store.put_if(&key, Bytes::from_static(&[0]), PutCondition::Absent).await;
        self.store.enqueue_deletion(vec![key]);
    }

    /// Deletes the log probes of all nodes, after the start and after each of this node's own. It is not periodic,
    /// because a directory bucket lists all logs for it.
    async fn sweep_log_probes(self: Arc<Self>) {
        let store = self.store.with_class(TrafficClass::Checkpoint);
        loop {
            self.runtime.sleep(PROBE_SWEEP_DELAY).await;
            let entries = store.list_after(LOG_PREFIX, LOG_PROBE_PREFIX).await;
            let keys = entries.into_iter().map(|entry| entry.key);
            store.enqueue_deletion(keys.filter(|key| key.starts_with(LOG_PROBE_PREFIX)).collect());
            self.log_probe_signal.notified().await;
        }
    }

    /// Unlike `Log::confirm_read`, this is not satisfied by a log upload or a lease.
    async fn read_own_record(&self) {
        self.directory.read_member(self.directory.own.incarnation).await;
    }

    pub async fn write_probe(&self, bytes: Bytes) {
        self.write_probe_at(self.generate_probe_key(), bytes).await;
    }

    pub async fn write_probe_at(&self, key: String, bytes: Bytes) {
        self.store.put(&key, bytes).await;
        self.store.enqueue_deletion(vec![key]);
    }

    /// Returns the key of a blob that no record refers to. The log's sweep finds any that remains.
    pub fn generate_probe_key(&self) -> String {
        let (incarnation, id) =
            (self.directory.own.incarnation, self.runtime.generate_random_u64());
        format_blob_keys(BlobRef { incarnation, id, part_count: 1 }).collect()
    }
}

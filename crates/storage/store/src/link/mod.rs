//! The link scheduler: shares the node's link to the store between the traffic classes, so that bulk
//! transfers do not delay the log. The controllers in the submodules do no I/O.

mod download_window;
mod queue_detector;
mod transfer_queue;
mod upload_control;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_runtime::Runtime;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::download_window::{CompletedDownload, DownloadWindow};
use self::queue_detector::WriteSample;
use self::transfer_queue::TransferQueue;
use self::upload_control::UploadControl;
use crate::{LinkStatus, LogConditions, StoreError, TrafficClass};

/// Each class may have uploads in flight for this time at the rate limit, and at least
/// `MIN_UPLOAD_WINDOW_BYTES`, which admits two packs.
const UPLOAD_WINDOW_TIME: Duration = Duration::from_millis(200);
const MIN_UPLOAD_WINDOW_BYTES: u64 = 6 << 20;
const MAX_UPLOAD_WINDOW_BYTES: u64 = 192 << 20;
/// For each unit of its class's weight, a chunk has the bytes of this time at the rate limit. A log upload
/// can wait behind one chunk.
const CHUNK_TIME: Duration = Duration::from_micros(200);
const MIN_CHUNK_BYTES: f64 = 2048.0;
const MAX_CHUNK_BYTES: f64 = 65536.0;
/// A request is expected to transfer its bytes at 50 MB/s or more.
const TRANSFER_NANOSECONDS_PER_BYTE: u64 = 20;
/// A download that has met an outage counts as delayed by this much.
const MAX_DOWNLOAD_DELAY: Duration = Duration::from_millis(250);
const GAUGE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct LinkState {
    upload: UploadControl,
    download: DownloadWindow,
    /// By how much recent downloads have exceeded their expected time.
    download_delay: Duration,
    /// Since when checkpoint uploads have been in flight without a gap.
    backlog_start_time: Option<Duration>,
    gauge_time: Duration,
}

pub(crate) struct Link {
    runtime: Runtime,
    state: Mutex<LinkState>,
    /// One for each class, so that an awaited upload never waits for a pack to finish.
    upload_queues: [TransferQueue; TrafficClass::ALL.len()],
    download_queue: TransferQueue,
    /// Its holder sends the next chunk. It is fair, so uploads alternate.
    chunk_lock: tokio::sync::Mutex<()>,
}

pub(crate) fn compute_transfer_time(size: u64) -> Duration {
    Duration::from_nanos(size * TRANSFER_NANOSECONDS_PER_BYTE)
}

impl Link {
    pub fn new(runtime: Runtime) -> Self {
        let link = Self {
            runtime,
            state: Mutex::default(),
            upload_queues: Default::default(),
            download_queue: TransferQueue::default(),
            chunk_lock: tokio::sync::Mutex::default(),
        };
        link.download_queue.set_limit(link.get_download_window());
        link
    }

    pub fn get_status(&self) -> LinkStatus {
        let (state, now) = (self.state.lock(), self.runtime.get_monotonic_time());
        state.upload.get_status(now, now.saturating_sub(state.backlog_start_time.unwrap_or(now)))
    }

    pub fn get_log_conditions(&self) -> LogConditions {
        let (state, now) = (self.state.lock(), self.runtime.get_monotonic_time());
        let latency = &state.upload.detector.latency;
        LogConditions {
            typical_latency: latency.get_p90(),
            recent_latency: latency.get_recent_median(),
            has_queue: state.upload.detector.get_queue_age(now).is_some(),
            has_spare_capacity: state.upload.has_spare_capacity(now),
        }
    }

    pub fn get_download_window(&self) -> u64 {
        self.state.lock().download.get_size()
    }

    pub fn get_download_delay(&self) -> Duration {
        self.state.lock().download_delay
    }

    /// Charges an upload that is sent at once.
    pub fn charge_bytes(&self, size: u64) {
        self.state.lock().upload.charge_bytes(size, self.runtime.get_monotonic_time());
    }

    /// Charges `write`, a single request of the log or a heartbeat, and uses its latency to detect queues.
    pub async fn run_sampled_write<T>(
        &self,
        size: u64,
        write: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let send_time = self.runtime.get_monotonic_time();
        let sent_bytes = self.state.lock().upload.start_write(size, send_time);
        let output = write
            .await
            .inspect_err(|_| self.state.lock().upload.detector.record_failure(send_time))?;
        let end_time = self.runtime.get_monotonic_time();
        let mut state = self.state.lock();
        state.upload.record_write(WriteSample { send_time, end_time, size, sent_bytes });
        if end_time >= state.gauge_time {
            state.gauge_time = end_time + GAUGE_INTERVAL;
            drop(state);
            self.export_gauges(end_time);
        }
        Ok(output)
    }

    /// Runs `upload` once its class has room for it. Its attempts must use `pace_body`.
    pub async fn run_upload<T>(
        &self,
        (class, fairness_key): (TrafficClass, u64),
        size: u64,
        upload: impl Future<Output = T>,
    ) -> T {
        let queue = &self.upload_queues[class as usize];
        self.update_upload_queue(class);
        let permit = queue.acquire_permit(class, fairness_key, size).await;
        self.update_upload_queue(class);
        let output = upload.await;
        drop(permit);
        self.update_upload_queue(class);
        output
    }

    fn update_upload_queue(&self, class: TrafficClass) {
        let (mut state, now) = (self.state.lock(), self.runtime.get_monotonic_time());
        let queue = &self.upload_queues[class as usize];
        let window = state.upload.get_rate_limit(now) * UPLOAD_WINDOW_TIME.as_secs_f64();
        queue.set_limit((window as u64).clamp(MIN_UPLOAD_WINDOW_BYTES, MAX_UPLOAD_WINDOW_BYTES));
        if class == TrafficClass::Checkpoint {
            let start_time = state.backlog_start_time.unwrap_or(now);
            state.backlog_start_time = (queue.get_bytes_in_flight() > 0).then_some(start_time);
        }
    }

    /// Returns `bytes` as chunks, each of which is ready when the link has capacity for it. `end_signal` is
    /// dropped after the last one.
    pub fn pace_body(
        self: &Arc<Self>,
        class: TrafficClass,
        bytes: Bytes,
        end_signal: oneshot::Sender<()>,
    ) -> BoxStream<'static, Bytes> {
        let chunks =
            stream::unfold(Some((self.clone(), bytes, end_signal)), move |state| async move {
                let (link, mut bytes, end_signal) = state?;
                let chunk = bytes.split_to(link.wait_for_chunk(class, bytes.len()).await);
                Some((chunk, (!bytes.is_empty()).then_some((link, bytes, end_signal))))
            });
        chunks.boxed()
    }

    /// Returns the size of the chunk.
    async fn wait_for_chunk(&self, class: TrafficClass, remaining_bytes: usize) -> usize {
        let _guard = self.chunk_lock.lock().await;
        loop {
            let delay = {
                let (mut state, now) = (self.state.lock(), self.runtime.get_monotonic_time());
                let unit = state.upload.get_rate_limit(now) * CHUNK_TIME.as_secs_f64();
                let size = unit.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES) as u64 * class.get_weight();
                if let Some(size) =
                    state.upload.try_send_chunk(size.min(remaining_bytes as u64), now)
                {
                    return size as usize;
                }
                state.upload.get_chunk_delay(now)
            };
            // A timer of a millisecond would send the chunks in bursts, behind which the log waits.
            self.runtime.sleep_precisely(delay).await;
        }
    }

    /// Runs `download` once the window has room for it.
    pub async fn run_download<T>(
        &self,
        (class, fairness_key): (TrafficClass, u64),
        size: u64,
        download: impl Future<Output = T>,
    ) -> T {
        let _permit = self.download_queue.acquire_permit(class, fairness_key, size).await;
        let start_time = self.runtime.get_monotonic_time();
        let output = download.await;
        let (mut state, now) = (self.state.lock(), self.runtime.get_monotonic_time());
        let duration = now.saturating_sub(start_time);
        let detector = &state.upload.detector;
        let expected_duration =
            detector.get_round_trip_time() * 3 / 2 + compute_transfer_time(size);
        let is_log_delayed = detector.get_queue_age(now).is_some();
        state.download_delay = (3 * state.download_delay
            + duration.saturating_sub(expected_duration).min(MAX_DOWNLOAD_DELAY))
            / 4;
        state.download.record_download(CompletedDownload {
            size,
            duration,
            expected_duration,
            is_log_delayed,
            bytes_in_flight: self.download_queue.get_bytes_in_flight(),
        });
        self.download_queue.set_limit(state.download.get_size());
        output
    }

    fn export_gauges(&self, now: Duration) {
        use metrics::gauge;
        let (status, conditions) = (self.get_status(), self.get_log_conditions());
        let state = self.state.lock();
        state.upload.export_gauges(now);
        gauge!("flotilla_link_download_window_bytes").set(state.download.get_size() as f64);
        drop(state);
        gauge!("flotilla_link_saturated").set(u8::from(status.is_saturated));
        gauge!("flotilla_link_has_queue").set(u8::from(conditions.has_queue));
        gauge!("flotilla_link_has_spare_capacity").set(u8::from(conditions.has_spare_capacity));
        let bulk_classes = &TrafficClass::ALL[TrafficClass::Awaited as usize..];
        let uploads = bulk_classes
            .iter()
            .map(|class| (class.get_name(), &self.upload_queues[*class as usize]));
        for (name, queue) in uploads.chain([("download", &self.download_queue)]) {
            gauge!("flotilla_link_in_flight_bytes", "queue" => name)
                .set(queue.get_bytes_in_flight() as f64);
            gauge!("flotilla_link_waiting_transfers", "queue" => name)
                .set(queue.get_waiting_count() as f64);
        }
    }
}

//! Shares the node's link to the store between the traffic classes, so that bulk transfers do not delay
//! the log.

mod pacer;
mod takeover_window;
mod transfer_queue;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_runtime::Runtime;
use futures::future::{Either, select};
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use strum::{EnumCount, IntoEnumIterator};
use tokio::sync::watch;

pub use self::pacer::{BASE_UPLOAD_RATE, Backlog, CompactionDemand};
use self::pacer::{BURST_RATE, PACED_DOWNLOADS, Pacer, compute_chunk_bytes};
use self::takeover_window::TakeoverWindow;
pub(crate) use self::takeover_window::split_download;
use self::transfer_queue::{TransferPermit, TransferQueue};
use crate::{MAX_SMALL_BYTES, Store, TrafficClass};

/// Each class may have uploads in flight for this time at the paced rate.
const UPLOAD_WINDOW_TIME: Duration = Duration::from_millis(200);
/// A receiver cannot pace a response, and each one has its own TCP connection that ends within slow start,
/// so nothing else limits the sum of the downloads in flight.
const DOWNLOAD_WINDOW_BYTES: u64 = 8 << 20;
/// A download is in that window for at least this time.
const MIN_DOWNLOAD_TIMEOUT: Duration = Duration::from_millis(500);
const TAKEOVER_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
struct ClassUploads {
    queue: TransferQueue,
    /// Its holder sends the class's next chunk, so a class's share is independent of its upload count.
    chunk_lock: tokio::sync::Mutex<()>,
}

pub(crate) struct Link {
    runtime: Runtime,
    pacer: Mutex<Pacer>,
    uploads: [ClassUploads; TrafficClass::COUNT],
    download_queue: TransferQueue,
    takeover_queue: TransferQueue,
    takeover_window: Mutex<TakeoverWindow>,
    /// Their holders start the next download of each of `PACED_DOWNLOADS`.
    download_locks: [tokio::sync::Mutex<()>; PACED_DOWNLOADS.len()],
}

impl Store {
    /// Sets the pace of compaction.
    pub fn record_compaction_demand(&self, demand: CompactionDemand) {
        self.shared.link.pacer.lock().compaction = demand;
    }

    /// Delays a request that has waited for its shard, and will log about `size` bytes. All such requests resume at
    /// once, so they share the pace of awaited uploads, ahead of the checkpoints.
    pub async fn pace_resumed_request(&self, size: u64) {
        let link = &self.shared.link;
        let delay = link.pacer.lock().reserve_resumption(size, link.runtime.get_monotonic_time());
        if !delay.is_zero() {
            link.runtime.sleep(delay).await;
        }
    }

    /// Returns whether the log has a burst from `pace_resumed_request`, so that optional uploads would fill the link.
    pub fn has_resumed_requests(&self) -> bool {
        let link = &self.shared.link;
        link.runtime.get_monotonic_time() < link.pacer.lock().resumption_end_time
    }

    /// Returns whether downloads wait for the window of a takeover. Each byte that no request needs then delays it.
    pub fn is_takeover_window_full(&self) -> bool {
        self.shared.link.takeover_queue.get_waiting_count() > 0
    }

    /// Returns whether a download of `class` must use `run_in_takeover_window`.
    pub(crate) fn enter_takeover_window(&self, class: TrafficClass) -> bool {
        let (link, now) = (&self.shared.link, self.shared.runtime.get_monotonic_time());
        match class {
            TrafficClass::Recovery => {
                let (log, min_rate) =
                    (self.get_log_latencies(), link.pacer.lock().get_burst_rate(now));
                link.takeover_window.lock().record_replay(log, min_rate, now);
                true
            }
            TrafficClass::Awaited => link.takeover_window.lock().is_active(now),
            _ => false,
        }
    }

    /// Runs `download`, of `size` bytes, once the window of large downloads has room. One that is late leaves the
    /// window, so that a hang of some objects blocks no others. It is not late on a full link, or in an outage.
    pub(crate) async fn run_in_download_window<T>(
        &self,
        class: TrafficClass,
        fairness_key: u64,
        size: u64,
        download: impl Future<Output = T>,
    ) -> T {
        let Link { runtime, download_queue, .. } = &*self.shared.link;
        let permit = download_queue.acquire_permit(class, fairness_key, size).await;
        let start_time = runtime.get_monotonic_time();
        let release_when_late = async {
            // A connection receives at least `MAX_SMALL_BYTES` in the time of a small request.
            let round_trip_count = size.div_ceil(MAX_SMALL_BYTES) as u32;
            let get_timeout = || self.get_log_latencies().recent * round_trip_count;
            while self.get_last_success_time()
                < start_time + get_timeout().max(MIN_DOWNLOAD_TIMEOUT)
            {
                runtime.sleep(MIN_DOWNLOAD_TIMEOUT / 4).await;
            }
            drop(permit);
        };
        match select(pin!(download), pin!(release_when_late)).await {
            Either::Left((output, _)) => output,
            Either::Right(((), download)) => download.await,
        }
    }

    /// The same for the window of a takeover.
    pub(crate) async fn run_in_takeover_window<T>(
        &self,
        class: TrafficClass,
        fairness_key: u64,
        size: u64,
        download: impl Future<Output = T>,
    ) -> T {
        let Link { runtime, takeover_queue: queue, takeover_window: window, .. } =
            &*self.shared.link;
        let log = self.get_log_latencies();
        queue.set_limit(window.lock().get_limit(log));
        // All page fetches are one flow, or the replays would get the share of one database.
        let fairness_key = if class == TrafficClass::Awaited { 0 } else { fairness_key };
        let permit = queue.acquire_permit(class, fairness_key, size).await;
        let log = self.get_log_latencies();
        let timeout = window.lock().get_timeout(size, log);
        match select(pin!(download), runtime.sleep(timeout)).await {
            Either::Left((output, _)) if queue.get_waiting_count() > 0 => {
                let (log, mut window) = (self.get_log_latencies(), window.lock());
                window.record_full_download(size, log, runtime.get_monotonic_time());
                queue.set_limit(window.get_limit(log));
                output
            }
            Either::Left((output, _)) => output,
            Either::Right(((), download)) => {
                drop(permit);
                download.await
            }
        }
    }
}

impl Link {
    pub fn new(runtime: Runtime) -> Self {
        let (pacer, uploads, download_queue, download_locks) = Default::default();
        let (takeover_queue, takeover_window) = Default::default();
        let link = Self {
            runtime,
            pacer,
            uploads,
            download_queue,
            takeover_queue,
            takeover_window,
            download_locks,
        };
        link.download_queue.set_limit(DOWNLOAD_WINDOW_BYTES);
        link
    }

    pub fn record_demand(&self, new_bytes: u64, backlog: Backlog) {
        self.pacer.lock().record_demand(new_bytes, backlog, self.runtime.get_monotonic_time());
    }

    pub fn has_burst(&self) -> bool {
        let (pacer, now) = (self.pacer.lock(), self.runtime.get_monotonic_time());
        pacer.awaited_uploads.get_rate(now).max(pacer.move_downloads.get_rate(now))
            > pacer.demand.get_rate(now).max(BASE_UPLOAD_RATE) / 3.0
    }

    pub fn has_download_burst(&self) -> bool {
        self.pacer.lock().awaited_downloads.get_rate(self.runtime.get_monotonic_time())
            > BURST_RATE / 2.0
    }

    pub fn is_backlog_awaited(&self) -> bool {
        self.pacer.lock().backlog.is_awaited
    }

    /// Returns the paced rate, and the first class that has an upload, counting `class`.
    fn get_upload_rate(&self, class: TrafficClass) -> (f64, TrafficClass) {
        let has_upload =
            |other: &TrafficClass| self.uploads[*other as usize].queue.get_bytes_in_flight() > 0;
        let first_class = TrafficClass::iter().find(has_upload).unwrap_or(class).min(class);
        let now = self.runtime.get_monotonic_time();
        (self.pacer.lock().get_upload_rate(first_class <= TrafficClass::Awaited, now), first_class)
    }

    /// Waits until `class` has room for an upload, whose attempts must use `pace_body`.
    pub async fn admit_upload(
        &self,
        class: TrafficClass,
        fairness_key: u64,
        size: u64,
    ) -> TransferPermit<'_> {
        let queue = &self.uploads[class as usize].queue;
        let (rate, first_class) = self.get_upload_rate(class);
        // On a link below the pace, connections get equal shares, so the weights must limit their number.
        let window_bytes = (rate * UPLOAD_WINDOW_TIME.as_secs_f64()) as u64;
        queue.set_limit(window_bytes * class.get_weight() / first_class.get_weight());
        queue.acquire_permit(class, fairness_key, size).await
    }

    /// Returns `bytes` as paced chunks. `progress` counts them, and is dropped after the last.
    pub fn pace_body(
        self: &Arc<Self>,
        class: TrafficClass,
        bytes: Bytes,
        progress: watch::Sender<u32>,
    ) -> BoxStream<'static, Bytes> {
        let chunks =
            stream::unfold(Some((self.clone(), bytes, progress)), move |state| async move {
                let (link, mut bytes, progress) = state?;
                let chunk = bytes.split_to(link.wait_for_chunk(class, bytes.len() as u64).await);
                // A notification for each chunk would wake a second thread.
                progress.send_if_modified(|chunk_count| {
                    *chunk_count += 1;
                    false
                });
                Some((chunk, (!bytes.is_empty()).then_some((link, bytes, progress))))
            });
        chunks.boxed()
    }

    /// Returns the size of the chunk. The classes alternate, with sizes in proportion to their weights.
    async fn wait_for_chunk(&self, class: TrafficClass, remaining_bytes: u64) -> usize {
        let _guard = self.uploads[class as usize].chunk_lock.lock().await;
        self.wait_for_resumption(|pacer| pacer.upload_resume_time).await;
        let (rate, first_class) = self.get_upload_rate(class);
        let max_size = compute_chunk_bytes(rate);
        let size = remaining_bytes.min(max_size * class.get_weight() / first_class.get_weight());
        let delay = {
            let (mut pacer, now) = (self.pacer.lock(), self.runtime.get_monotonic_time());
            if class <= TrafficClass::Awaited || pacer.has_waiting_writes() {
                pacer.awaited_uploads.add_bytes(size, now);
            }
            pacer.reserve_upload(size, rate, now)
        };
        if !delay.is_zero() {
            // A timer of a millisecond would send the chunks in bursts, behind which the log waits.
            self.runtime.sleep_precisely(delay).await;
        }
        size as usize
    }

    pub fn suspend_transfers(&self, duration: Duration) {
        let (mut pacer, end_time) =
            (self.pacer.lock(), self.runtime.get_monotonic_time() + duration);
        pacer.upload_resume_time = pacer.upload_resume_time.max(end_time);
        // No write waits for these, so on a link below their rate they run only a part of the time.
        pacer.download_resume_time = pacer.upload_resume_time + Duration::from_secs(1);
    }

    async fn wait_for_resumption(&self, get_time: impl Fn(&Pacer) -> Duration) {
        let get_delay =
            || get_time(&self.pacer.lock()).saturating_sub(self.runtime.get_monotonic_time());
        while !get_delay().is_zero() {
            self.runtime.sleep(get_delay()).await;
        }
    }

    /// The bytes count only after the wait, so a cancelled download delays no other.
    pub async fn pace_download(&self, class: TrafficClass, size: u64) {
        let Some(index) = PACED_DOWNLOADS.iter().position(|paced| *paced == class) else { return };
        let _guard = self.download_locks[index].lock().await;
        // A refill would take half of a limited link from a takeover, although its shards serve.
        while class == TrafficClass::Move && self.takeover_queue.get_waiting_count() > 0 {
            self.runtime.sleep(TAKEOVER_POLL_INTERVAL).await;
        }
        let start_time = self.pacer.lock().download_end_times[index];
        self.wait_for_resumption(|pacer| pacer.download_resume_time.max(start_time)).await;
        self.pacer.lock().record_download(index, size, self.runtime.get_monotonic_time());
    }

    pub fn charge_download(&self, size: u64) {
        self.pacer.lock().charge_download(size, self.runtime.get_monotonic_time());
    }

    pub fn export_gauges(&self) {
        use metrics::gauge;
        gauge!("flotilla_upload_rate_bytes_per_second")
            .set(self.get_upload_rate(TrafficClass::Checkpoint).0);
        use TrafficClass::{Awaited, Checkpoint, Compaction, Segment};
        let paced_classes = [Awaited, Segment, Checkpoint, Compaction].iter();
        let uploads =
            paced_classes.map(|class| (class.into_str(), &self.uploads[*class as usize].queue));
        for (name, queue) in uploads.chain([("download", &self.download_queue)]) {
            gauge!("flotilla_link_in_flight_bytes", "queue" => name)
                .set(queue.get_bytes_in_flight() as f64);
            gauge!("flotilla_link_waiting_transfers", "queue" => name)
                .set(queue.get_waiting_count() as f64);
        }
    }
}

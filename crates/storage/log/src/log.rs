use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use flotilla_format::keys::format_node_key;
use flotilla_format::{IncarnationId, LogEntry, Lsn, NodeRecord, NodeStatus, Slot};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{Store, SwapOutcome, TrafficClass};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::archive_buffer::ArchiveBuffer;
use crate::batcher::{Batcher, SLOT_WINDOW};
use crate::confirmation::Confirmations;
use crate::locations::Locations;
use crate::majority::MajoritySet;
use crate::segments::Retention;
use crate::timeline::Timeline;

#[derive(Clone, Debug)]
pub struct LogConfig {
    pub peer_address: String,
    pub batch_interval: Duration,
    /// How many later batches repeat an entry before it is overdue.
    pub eager_repeat_count: u32,
    pub read_lease: Duration,
    pub segment_period: Duration,
    /// The limit on entries that are not in segments, all of which a sealer must read. See also
    /// `Log::exempt_entries_of_outage`.
    pub max_unsegmented_bytes: u64,
    /// Until `Log::set_has_history`.
    pub has_history: bool,
}

pub(crate) struct LogState {
    pub batcher: Batcher,
    pub waiters: BTreeMap<Lsn, Vec<oneshot::Sender<()>>>,
    /// The durable entries that no segment holds yet.
    pub unsegmented: Vec<LogEntry>,
    pub locations: Locations,
    /// When the oldest pending entry became the oldest.
    pub progress_time: Duration,
    /// The blobs that an upload, an entry or a segment still needs.
    pub live_blob_ids: BTreeSet<u64>,
    pub send_times: Timeline,
    pub durable_times: Timeline,
}

/// Removes the waiters that have left before the vector grows, since an outage wakes none.
pub(crate) fn add_waiter<T>(waiters: &mut Vec<T>, waiter: T, has_left: impl Fn(&T) -> bool) {
    if waiters.len() == waiters.capacity() {
        waiters.retain(|waiter| !has_left(waiter));
        // The spare capacity amortizes the scan.
        waiters.reserve(waiters.len());
    }
    waiters.push(waiter);
}

/// The writing side of this incarnation's log. When it learns that it is fenced, it cancels the
/// runtime, which ends the incarnation.
pub struct Log {
    pub(crate) runtime: Runtime,
    pub(crate) incarnation: IncarnationId,
    pub(crate) config: LogConfig,
    pub(crate) has_history: std::sync::atomic::AtomicBool,
    /// The main bucket.
    pub(crate) log_store: Store,
    /// Those of the slots, with `TrafficClass::Log`.
    pub(crate) buckets: MajoritySet,
    pub(crate) state: Mutex<LogState>,
    pub(crate) retention: Mutex<Retention>,
    pub(crate) archive_buffer: Mutex<ArchiveBuffer>,
    pub(crate) confirmations: Confirmations,
    pub(crate) durable_lsn: AtomicU64,
    pub(crate) checkpointed_lsn: AtomicU64,
    /// The size of all entries, durable or not, that no published segment holds.
    pub(crate) unsegmented_bytes: AtomicU64,
    /// The oldest of those bytes, which do not count towards `max_unsegmented_bytes`.
    pub(crate) exempt_bytes: AtomicU64,
    /// The size of the batches in flight.
    pub(crate) uploading_bytes: AtomicU64,
    pub(crate) upload_signal: Notify,
    pub(crate) segment_signal: Notify,
    is_fenced: AtomicBool,
}

impl Log {
    /// Registers a new incarnation and starts its tasks.
    pub async fn start(store: &Store, config: LogConfig) -> Arc<Self> {
        let log_store = store.with_class(TrafficClass::Log);
        let runtime = log_store.get_runtime().clone();
        let buckets = MajoritySet::from_current(&log_store);
        let (incarnation, record) = loop {
            let incarnation = IncarnationId(runtime.generate_random_u64());
            let record = NodeRecord {
                version: 0,
                writer: incarnation,
                status: NodeStatus::Live,
                peer_address: config.peer_address.clone(),
                read_lease_ms: config.read_lease.as_micros().div_ceil(1000) as u64,
                slot_window: SLOT_WINDOW,
                first_slot: Slot::ZERO,
                segmented_lsn: Lsn::ZERO,
                segments: Vec::new(),
                damaged_slot: None,
                log_buckets: buckets.ids.clone(),
                archived_sequences: Default::default(),
            };
            let outcome = log_store.swap_value(&format_node_key(incarnation), None, record).await;
            if let Ok(SwapOutcome::Stored(record)) = outcome {
                break (incarnation, record);
            }
        };
        let log = Arc::new(Self {
            state: Mutex::new(LogState {
                batcher: Batcher::new(config.batch_interval, config.eager_repeat_count),
                waiters: BTreeMap::new(),
                unsegmented: Vec::new(),
                locations: Locations::default(),
                progress_time: Duration::ZERO,
                live_blob_ids: BTreeSet::new(),
                send_times: Timeline::default(),
                durable_times: Timeline::default(),
            }),
            runtime: runtime.clone(),
            incarnation,
            has_history: config.has_history.into(),
            config,
            log_store,
            buckets,
            retention: Mutex::default(),
            archive_buffer: Mutex::default(),
            confirmations: Confirmations::default(),
            durable_lsn: AtomicU64::new(0),
            checkpointed_lsn: AtomicU64::new(0),
            unsegmented_bytes: AtomicU64::new(0),
            exempt_bytes: AtomicU64::new(0),
            uploading_bytes: AtomicU64::new(0),
            upload_signal: Notify::new(),
            segment_signal: Notify::new(),
            is_fenced: AtomicBool::new(false),
        });
        runtime.spawn(Pool::Log, log.clone().upload_batches());
        runtime.spawn(Pool::Log, log.clone().request_confirmations());
        runtime.spawn(Pool::Background, log.clone().maintain_segments(record));
        if !log.buckets.is_main_bucket() {
            runtime.spawn(Pool::Log, log.clone().watch_own_record());
        }
        log.start_sweeps();
        log
    }

    pub fn get_incarnation(&self) -> IncarnationId {
        self.incarnation
    }

    /// Adds `entry`, which will become durable unless the incarnation is fenced.
    pub fn append(&self, entry: LogEntry) -> Lsn {
        let size = entry.get_size() as u64;
        let previous_bytes = self.unsegmented_bytes.fetch_add(size, Ordering::Relaxed);
        if (previous_bytes..previous_bytes + size).contains(&self.get_early_segment_bytes()) {
            self.segment_signal.notify_one();
        }
        let now = self.runtime.get_monotonic_time();
        let mut state = self.state.lock();
        if state.batcher.get_last_lsn() == state.batcher.get_durable_lsn() {
            state.progress_time = now;
        }
        state.locations.record_append(&entry);
        let is_step_earlier = state.batcher.append(entry, now);
        let lsn = state.batcher.get_last_lsn();
        drop(state);
        if is_step_earlier {
            self.upload_signal.notify_one();
        }
        lsn
    }

    pub fn get_last_lsn(&self) -> Lsn {
        self.state.lock().batcher.get_last_lsn()
    }

    pub fn get_durable_lsn(&self) -> Lsn {
        Lsn(self.durable_lsn.load(Ordering::Acquire))
    }

    /// Waits until `lsn` and every earlier entry are in the store.
    pub async fn wait_until_durable(&self, lsn: Lsn) {
        while self.get_durable_lsn() < lsn {
            let (sender, receiver) = oneshot::channel();
            {
                let mut state = self.state.lock();
                if state.batcher.get_durable_lsn() >= lsn {
                    return;
                }
                add_waiter(
                    state.waiters.entry(lsn).or_default(),
                    sender,
                    oneshot::Sender::is_closed,
                );
            }
            receiver.await.unwrap_or_default();
        }
    }

    /// Returns when a recent entry was first sent, and when it became durable.
    pub fn find_upload_times(&self, lsn: Lsn) -> Option<(Duration, Duration)> {
        let state = self.state.lock();
        state.send_times.find_time(lsn).zip(state.durable_times.find_time(lsn))
    }

    /// Returns how long entries have been waiting without any becoming durable.
    pub fn get_stalled_time(&self) -> Duration {
        let state = self.state.lock();
        if state.batcher.get_last_lsn() == state.batcher.get_durable_lsn() {
            return Duration::ZERO;
        }
        self.runtime.get_elapsed_time(state.progress_time)
    }

    /// Returns the latency that a commit would have now. It follows a change within a few uploads, and
    /// periodic requests keep it current on a node without commits.
    pub fn get_latency(&self) -> Duration {
        let first_pending_time = self.state.lock().batcher.get_first_pending_time();
        let pending_age = first_pending_time.map(|time| self.runtime.get_elapsed_time(time));
        self.buckets.get_upload_latencies().recent.max(pending_age.unwrap_or_default())
    }

    /// Returns whether the buckets that a commit needs refuse requests for their rate.
    pub fn is_throttled(&self) -> bool {
        self.buckets.get_request_spacing().is_some()
    }

    /// Returns how many more bytes may be appended before segments are too far behind.
    pub fn get_free_bytes(&self) -> u64 {
        let max_bytes =
            self.config.max_unsegmented_bytes + self.exempt_bytes.load(Ordering::Relaxed);
        max_bytes.saturating_sub(self.get_unsegmented_bytes())
    }

    /// While the main bucket stores nothing, no takeover can begin and no snapshot frees a record. The limit on
    /// unsegmented bytes then bounds nothing that the write budget does not, so up to `max_bytes` are exempt. They stay
    /// so until they are in segments, or the end of the outage would stop the writes. Call it periodically.
    pub fn exempt_entries_of_outage(&self, max_bytes: u64) {
        if !self.buckets.is_main_bucket() && self.log_store.are_writes_stalled("") {
            self.exempt_bytes.store(self.get_unsegmented_bytes().min(max_bytes), Ordering::Relaxed);
        }
    }

    /// Returns 0 while segments keep up, with one group in flight and the next one filling, and 1 at their limit.
    pub fn get_segment_pressure(&self) -> f64 {
        let usual_free_bytes =
            self.config.max_unsegmented_bytes - 2 * self.get_early_segment_bytes();
        1.0 - (self.get_free_bytes() as f64 / usual_free_bytes as f64).min(1.0)
    }

    pub fn get_unsegmented_bytes(&self) -> u64 {
        self.unsegmented_bytes.load(Ordering::Relaxed)
    }

    /// Declares that snapshots cover all entries up to `lsn`, so that their segments may be deleted.
    pub fn set_checkpointed_lsn(&self, lsn: Lsn) {
        self.checkpointed_lsn.fetch_max(lsn.0, Ordering::AcqRel);
    }

    pub fn get_checkpointed_lsn(&self) -> Lsn {
        Lsn(self.checkpointed_lsn.load(Ordering::Acquire))
    }

    pub(crate) fn get_early_segment_bytes(&self) -> u64 {
        self.config.max_unsegmented_bytes / 6
    }

    /// Returns the time after which a log upload is considered stalled.
    pub fn get_overdue_delay(&self) -> Duration {
        self.state.lock().batcher.get_overdue_delay()
    }

    /// Ends the incarnation, because another node has started to seal it.
    pub fn stop_as_fenced(&self, evidence: &str) {
        if !self.runtime.is_cancelled() && !self.is_fenced.swap(true, Ordering::Relaxed) {
            tracing::warn!(incarnation = %self.incarnation, evidence, "this incarnation is fenced");
            metrics::counter!("flotilla_fenced_total").increment(1);
        }
        self.runtime.cancel();
    }
}

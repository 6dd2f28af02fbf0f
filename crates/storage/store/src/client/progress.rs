//! Shows which kinds of requests make no progress, and probes them. A kind is a method and a key's first component.

use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::PROBE_NAME_PREFIX;
use parking_lot::Mutex;

use super::{Method, Store, get_if_present};
use crate::{PutCondition, TrafficClass};

/// An operation is overdue once no request of its kind has succeeded for this time.
const AWAITED_TIMEOUT: Duration = Duration::from_millis(500);
/// It is also overdue once none of its size has for this time, in which a paced one can wait for its turn.
const SIZE_TIMEOUT: Duration = Duration::from_secs(3);
/// It replaces `SIZE_TIMEOUT` for an operation that has been repeated. A download has had its turn, and a client may share
/// it, so it has at most this time and `TIMEOUT_PER_BYTE`.
const MIN_SIZE_TIMEOUT: Duration = Duration::from_secs(1);
const TIMEOUT_PER_BYTE: Duration = Duration::from_micros(4);
/// No client waits for a paced operation yet, so it has this multiple of both timeouts.
const PACED_FACTOR: u32 = 3;
/// It fills several packets, since a path can lose only the full ones. Larger probes would congest a slow link.
pub const MIN_PROBE_BYTES: u64 = 4 << 10;
/// Only an operation that has been repeated, although probes of this size succeed, gets larger ones.
pub const MAX_PROBE_BYTES: u64 = 2 << 20;
/// Each size class is twice the previous one, from `MIN_PROBE_BYTES` up to 16 MiB.
const SIZE_CLASS_COUNT: usize = 13;
/// About what one connection has in a link's queue.
const CONNECTION_WINDOW_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Progress {
    /// The size of a probe that would show whether an overdue operation can succeed.
    pub overdue_size: Option<u64>,
    /// The successes that show a queue, in which a probe may be waiting too.
    pub success_count: u64,
}

impl Progress {
    /// An attempt that takes this long shows a queue. A faster one says nothing about the others, which may all hang.
    pub const QUEUE_LATENCY: Duration = Duration::from_millis(250);
}

#[derive(Clone, Copy, PartialEq)]
struct Operation {
    start_time: Duration,
    size: u64,
    timeout_factor: u32,
    size_timeout: Duration,
    is_repeated: bool,
}

#[derive(Default)]
struct KindState {
    operations: Vec<Operation>,
    /// For each size class, of that size or above.
    successes: [Successes; SIZE_CLASS_COUNT],
}

#[derive(Clone, Copy, Default)]
struct Successes {
    last_time: Duration,
    /// Of the last probe, or attempt that has taken `Progress::QUEUE_LATENCY`. No other excuses a repeated operation.
    last_evidence_time: Duration,
    queued_count: u64,
}

impl KindState {
    /// `latency` is that of the successful attempt, or `None` for a probe.
    fn record_success(&mut self, size: u64, latency: Option<Duration>, now: Duration) {
        let is_queued = latency >= Some(Progress::QUEUE_LATENCY);
        for successes in &mut self.successes[..=get_size_class(size)] {
            successes.last_time = now;
            successes.queued_count += u64::from(is_queued);
            if is_queued || latency.is_none() {
                successes.last_evidence_time = now;
            }
        }
    }

    /// With `has_queue`, large probes would lengthen the link's queue, so they wait for all of `SIZE_TIMEOUT`.
    fn find_overdue_size(&self, has_queue: bool, now: Duration) -> Option<u64> {
        let sizes = self.operations.iter().flat_map(|operation| {
            let Operation { start_time, size, timeout_factor, size_timeout, is_repeated } =
                *operation;
            let full_timeout = SIZE_TIMEOUT * timeout_factor;
            let size_timeout = match (has_queue, is_repeated) {
                (true, _) => full_timeout,
                (false, true) => size_timeout.min(MIN_SIZE_TIMEOUT * timeout_factor),
                (false, false) => size_timeout,
            };
            let timeouts = [
                (MIN_PROBE_BYTES, AWAITED_TIMEOUT * timeout_factor),
                (size.min(MAX_PROBE_BYTES), size_timeout),
                (size, full_timeout),
            ];
            timeouts.into_iter().take(2 + usize::from(is_repeated && !has_queue)).filter_map(
                move |(size, timeout)| {
                    let successes = self.successes[get_size_class(size)];
                    let time = if is_repeated {
                        successes.last_evidence_time
                    } else {
                        successes.last_time
                    };
                    (now >= time.max(start_time) + timeout).then_some(size)
                },
            )
        });
        sizes.min()
    }
}

fn get_size_class(size: u64) -> usize {
    (limit_probe_size(size) / MIN_PROBE_BYTES).ilog2() as usize
}

fn limit_probe_size(size: u64) -> u64 {
    size.clamp(MIN_PROBE_BYTES, MIN_PROBE_BYTES << (SIZE_CLASS_COUNT - 1))
}

#[derive(Default)]
pub(super) struct ProgressTable(Mutex<Vec<(Method, String, KindState)>>);

impl ProgressTable {
    /// The operations that have waited during an outage get their full timeouts again.
    pub fn record_outage_end(&self, now: Duration) {
        let mut kinds = self.0.lock();
        for successes in kinds.iter_mut().flat_map(|kind| &mut kind.2.successes) {
            (successes.last_time, successes.last_evidence_time) = (now, now);
        }
    }

    fn update_kind<T>(
        &self,
        method: Method,
        key: &str,
        update: impl FnOnce(&mut KindState) -> T,
    ) -> T {
        let directory = key.split_once('/').map_or(key, |(directory, _)| directory);
        let mut kinds = self.0.lock();
        let index = kinds.iter().position(|kind| kind.0 == method && kind.1 == directory);
        let index = index.unwrap_or_else(|| {
            kinds.push((method, directory.to_owned(), KindState::default()));
            kinds.len() - 1
        });
        update(&mut kinds[index].2)
    }
}

/// Removes its operation from the table on drop.
pub(super) struct OperationGuard<'a> {
    store: &'a Store,
    method: Method,
    key: &'a str,
    operation: Operation,
    /// Of the attempt that has succeeded.
    pub latency: Option<Duration>,
}

impl OperationGuard<'_> {
    /// Call it before each attempt but the first.
    pub fn record_repeat(&mut self) {
        self.store.shared.progress.update_kind(self.method, self.key, |kind| {
            let mut operations = kind.operations.iter_mut();
            if let Some(operation) = operations.find(|other| **other == self.operation) {
                operation.is_repeated = true;
            }
        });
        self.operation.is_repeated = true;
    }
}

impl Drop for OperationGuard<'_> {
    fn drop(&mut self) {
        self.store.shared.progress.update_kind(self.method, self.key, |kind| {
            if let Some(index) = kind.operations.iter().position(|other| *other == self.operation) {
                kind.operations.swap_remove(index);
            }
            if self.latency.is_some() {
                let now = self.store.runtime.get_monotonic_time();
                kind.record_success(self.operation.size, self.latency, now);
            }
        });
    }
}

/// Deletes a probe's object on drop, also if the probe is cancelled.
struct ProbeGuard<'a>(&'a Store, &'a str);

impl Drop for ProbeGuard<'_> {
    fn drop(&mut self) {
        self.0.enqueue_deletion(vec![self.1.to_owned()]);
    }
}

impl Store {
    /// Call it after the operation's wait in this node's queues.
    pub(super) fn begin_operation<'a>(
        &'a self,
        method: Method,
        key: &'a str,
        size: u64,
    ) -> OperationGuard<'a> {
        let (start_time, size) = (self.runtime.get_monotonic_time(), limit_probe_size(size));
        let timeout_factor = if self.may_be_awaited(method, size) { 1 } else { PACED_FACTOR };
        let mut size_timeout = SIZE_TIMEOUT * timeout_factor;
        if method == Method::Get {
            size_timeout = size_timeout.min(MIN_SIZE_TIMEOUT + TIMEOUT_PER_BYTE * size as u32);
        }
        let operation =
            Operation { start_time, size, timeout_factor, size_timeout, is_repeated: false };
        self.shared.progress.update_kind(method, key, |kind| kind.operations.push(operation));
        OperationGuard { store: self, method, key, operation, latency: None }
    }

    /// Returns that of the repeated operations with `method` in the directory `prefix`. It counts the successes
    /// that are about as large as `size`, or larger.
    pub fn get_progress(&self, method: Method, prefix: &str, size: u64) -> Progress {
        let now = self.runtime.get_monotonic_time();
        let has_queue = 2 * self.get_log_latencies().recent >= Progress::QUEUE_LATENCY;
        self.shared.progress.update_kind(method, prefix, |kind| Progress {
            overdue_size: kind.find_overdue_size(has_queue, now),
            success_count: kind.successes[get_size_class(size)].queued_count,
        })
    }

    /// Returns whether a write in the directory `prefix`, or in any for "", has been waiting for `SIZE_TIMEOUT`, in which
    /// none there has succeeded. On a slow link, a probe would have.
    pub fn are_writes_stalled(&self, prefix: &str) -> bool {
        let (kinds, prefix) = (self.shared.progress.0.lock(), prefix.trim_end_matches('/'));
        let writes = || {
            let is_match =
                |kind: &&(_, String, _)| kind.0 == Method::Put && kind.1.starts_with(prefix);
            kinds.iter().filter(is_match).map(|kind| &kind.2)
        };
        let start_time = writes().flat_map(|kind| &kind.operations).map(|o| o.start_time).min();
        start_time.is_some_and(|time| {
            let progress_time =
                writes().map(|kind| kind.successes[0].last_time).fold(time, Duration::max);
            self.runtime.get_elapsed_time(progress_time) >= SIZE_TIMEOUT
        })
    }

    /// Returns how much the operations in progress may have in a link's queue, for which a new request would wait.
    pub fn estimate_queued_bytes(&self) -> u64 {
        let kinds = self.shared.progress.0.lock();
        let kinds = kinds.iter().filter(|kind| kind.0 != Method::List);
        kinds.flat_map(|kind| &kind.2.operations).map(|o| o.size.min(CONNECTION_WINDOW_BYTES)).sum()
    }

    /// Makes one attempt to write `size` bytes at the new `key`, and for `Method::Get` to read them. Returns whether
    /// that has succeeded, which counts as progress.
    pub async fn try_probe(
        &self,
        method: Method,
        key: &str,
        size: u64,
        condition: PutCondition,
    ) -> bool {
        let (backend, _deletion) = (&**self.get_backend(), ProbeGuard(self, key));
        let bytes = Bytes::from(vec![0; limit_probe_size(size) as usize]);
        let is_success = self.record_response(backend.put(key, bytes, condition)).await.is_ok()
            && (method != Method::Get
                || self.record_response(get_if_present(backend, key, None)).await.is_ok());
        if is_success {
            let now = self.runtime.get_monotonic_time();
            self.shared
                .progress
                .update_kind(method, key, |kind| kind.record_success(size, None, now));
        }
        is_success
    }

    /// Returns a new key for a probe in the directory `prefix`. It sorts after all other keys there.
    pub fn generate_probe_key(&self, prefix: &str) -> String {
        format!("{prefix}{PROBE_NAME_PREFIX}{:016x}", self.runtime.generate_random_u64())
    }

    /// Deletes the objects of all nodes with keys of `generate_probe_key`.
    pub async fn sweep_probes(&self, prefix: &str) {
        let probe_prefix = format!("{prefix}{PROBE_NAME_PREFIX}");
        let store = self.with_class(TrafficClass::Checkpoint);
        let keys = store.list_after(prefix, &probe_prefix).await.into_iter().map(|entry| entry.key);
        store.enqueue_deletion(keys.filter(|key| key.starts_with(&probe_prefix)).collect());
    }
}

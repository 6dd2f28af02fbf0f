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
/// No client waits for a paced operation yet, so it has this multiple of both timeouts.
const PACED_FACTOR: u32 = 3;
/// It fills several packets, since a path can lose only the full ones. Larger probes would congest a slow link.
pub const MIN_PROBE_BYTES: u64 = 4 << 10;
/// Each size class is twice the previous one, from `MIN_PROBE_BYTES` up to 2 MiB.
const SIZE_CLASS_COUNT: usize = 10;
pub const MAX_PROBE_BYTES: u64 = MIN_PROBE_BYTES << (SIZE_CLASS_COUNT - 1);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Progress {
    /// The size of a probe that would show whether an overdue operation can succeed.
    pub overdue_size: Option<u64>,
    pub success_count: u64,
}

#[derive(Clone, Copy, PartialEq)]
struct Operation {
    start_time: Duration,
    size: u64,
    timeout_factor: u32,
}

#[derive(Default)]
struct KindState {
    operations: Vec<Operation>,
    /// For each size class, the time of the last success of that size or above, and their number.
    successes: [(Duration, u64); SIZE_CLASS_COUNT],
}

impl KindState {
    fn record_success(&mut self, size: u64, now: Duration) {
        for (time, count) in &mut self.successes[..=get_size_class(size)] {
            (*time, *count) = (now, *count + 1);
        }
    }

    fn find_overdue_size(&self, now: Duration) -> Option<u64> {
        let sizes = self.operations.iter().flat_map(|operation| {
            let timeouts = [(MIN_PROBE_BYTES, AWAITED_TIMEOUT), (operation.size, SIZE_TIMEOUT)];
            timeouts.into_iter().filter_map(move |(size, timeout)| {
                let progress_time =
                    self.successes[get_size_class(size)].0.max(operation.start_time);
                (now >= progress_time + timeout * operation.timeout_factor).then_some(size)
            })
        });
        sizes.min()
    }
}

fn get_size_class(size: u64) -> usize {
    (limit_probe_size(size) / MIN_PROBE_BYTES).ilog2() as usize
}

fn limit_probe_size(size: u64) -> u64 {
    size.clamp(MIN_PROBE_BYTES, MAX_PROBE_BYTES)
}

#[derive(Default)]
pub(super) struct ProgressTable(Mutex<Vec<(Method, String, KindState)>>);

impl ProgressTable {
    /// The operations that have waited during an outage get their full timeouts again.
    pub fn record_outage_end(&self, now: Duration) {
        let mut kinds = self.0.lock();
        kinds.iter_mut().flat_map(|kind| &mut kind.2.successes).for_each(|(time, _)| *time = now);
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
    pub has_succeeded: bool,
}

impl Drop for OperationGuard<'_> {
    fn drop(&mut self) {
        self.store.shared.progress.update_kind(self.method, self.key, |kind| {
            if let Some(index) = kind.operations.iter().position(|other| *other == self.operation) {
                kind.operations.swap_remove(index);
            }
            if self.has_succeeded {
                kind.record_success(self.operation.size, self.store.runtime.get_monotonic_time());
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
        let operation = Operation {
            start_time: self.runtime.get_monotonic_time(),
            size: limit_probe_size(size),
            timeout_factor: if self.class <= TrafficClass::Awaited { 1 } else { PACED_FACTOR },
        };
        self.shared.progress.update_kind(method, key, |kind| kind.operations.push(operation));
        OperationGuard { store: self, method, key, operation, has_succeeded: false }
    }

    /// Returns that of the repeated operations with `method` in the directory `prefix`. It counts the successes
    /// that are about as large as `size`, or larger.
    pub fn get_progress(&self, method: Method, prefix: &str, size: u64) -> Progress {
        let now = self.runtime.get_monotonic_time();
        self.shared.progress.update_kind(method, prefix, |kind| Progress {
            overdue_size: kind.find_overdue_size(now),
            success_count: kind.successes[get_size_class(size)].1,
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
            let progress_time = writes().map(|kind| kind.successes[0].0).fold(time, Duration::max);
            self.runtime.get_elapsed_time(progress_time) >= SIZE_TIMEOUT
        })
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
            self.shared.progress.update_kind(method, key, |kind| kind.record_success(size, now));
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

//! Shows which kinds of requests make no progress, and probes them. A kind is a method and a key's first component.

use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::PROBE_NAME_PREFIX;
use parking_lot::Mutex;

use super::{Method, Store, get_if_present};
use crate::{PutCondition, TrafficClass};

/// An operation is overdue once neither it nor another of its kind has succeeded for this time.
const AWAITED_TIMEOUT: Duration = Duration::from_millis(500);
/// No client waits for a paced operation yet, and on a full link it takes seconds.
const PACED_TIMEOUT: Duration = Duration::from_secs(9);
/// It fills several packets, since a path can lose only the full ones. Larger probes would congest a slow link.
const PROBE_BYTES: Bytes = Bytes::from_static(&[0; 4 << 10]);

#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub is_overdue: bool,
    pub success_count: u64,
}

#[derive(Default)]
struct KindState {
    /// The start time and the timeout of each operation in progress.
    operations: Vec<(Duration, Duration)>,
    last_success_time: Duration,
    success_count: u64,
}

#[derive(Default)]
pub(super) struct ProgressTable(Mutex<Vec<(Method, String, KindState)>>);

impl ProgressTable {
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
    times: (Duration, Duration),
    pub has_succeeded: bool,
}

impl Drop for OperationGuard<'_> {
    fn drop(&mut self) {
        self.store.shared.progress.update_kind(self.method, self.key, |kind| {
            if let Some(index) = kind.operations.iter().position(|times| *times == self.times) {
                kind.operations.swap_remove(index);
            }
            if self.has_succeeded {
                kind.last_success_time = self.store.runtime.get_monotonic_time();
                kind.success_count += 1;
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
    ) -> OperationGuard<'a> {
        let is_awaited = self.class <= TrafficClass::Awaited;
        let timeout = if is_awaited { AWAITED_TIMEOUT } else { PACED_TIMEOUT };
        let times = (self.runtime.get_monotonic_time(), timeout);
        self.shared.progress.update_kind(method, key, |kind| kind.operations.push(times));
        OperationGuard { store: self, method, key, times, has_succeeded: false }
    }

    /// Returns that of the repeated operations with `method` in the directory `prefix`.
    pub fn get_progress(&self, method: Method, prefix: &str) -> Progress {
        let now = self.runtime.get_monotonic_time();
        self.shared.progress.update_kind(method, prefix, |kind| Progress {
            is_overdue: (kind.operations.iter())
                .any(|(time, timeout)| now >= kind.last_success_time.max(*time) + *timeout),
            success_count: kind.success_count,
        })
    }

    /// Makes one attempt to write test data at the new `key`, and for `Method::Get` to read it. Returns whether
    /// that has succeeded.
    pub async fn try_probe(&self, method: Method, key: &str, condition: PutCondition) -> bool {
        let (backend, _deletion) = (&**self.get_backend(), ProbeGuard(self, key));
        self.record_response(backend.put(key, PROBE_BYTES, condition)).await.is_ok()
            && (method != Method::Get
                || self.record_response(get_if_present(backend, key, None)).await.is_ok())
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

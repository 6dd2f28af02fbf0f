//! The node's deletion queue. Nothing waits for it, so a store that refuses deletions delays no commit.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use flotilla_runtime::Pool;
use futures::future::join_all;

use crate::{Store, StoreError};

/// S3 counts each key as a write, so a larger request could use up the rate limit that the log needs.
const MAX_KEYS_PER_REQUEST: usize = 250;
/// About 25 MB. Further keys are dropped, and the sweeps for orphans find them again.
const MAX_QUEUED_KEY_COUNT: usize = 200_000;
const MAX_BACKOFF: Duration = Duration::from_secs(30);
/// Requests overlap only after one took this long, because a burst could exceed the store's rate limit.
/// It is also the first backoff.
const SLOW_REQUEST_TIME: Duration = Duration::from_millis(250);
const MAX_CONCURRENCY: usize = 8;

#[derive(Default)]
pub(crate) struct DeletionQueue {
    /// A set, because a sweep also reports the keys that are still queued.
    keys: BTreeSet<String>,
    /// The last key of the previous request. Requests rotate through `keys`, so that keys that always
    /// fail do not block others.
    cursor: String,
    /// The delay between requests.
    backoff: Duration,
    has_worker: bool,
}

impl DeletionQueue {
    /// Returns the number of keys that did not fit.
    fn add_keys(&mut self, keys: Vec<String>) -> usize {
        let mut dropped_count = 0;
        for key in keys {
            if self.keys.len() < MAX_QUEUED_KEY_COUNT {
                self.keys.insert(key);
            } else if !self.keys.contains(&key) {
                dropped_count += 1;
            }
        }
        dropped_count
    }

    fn take_keys(&mut self, request_count: usize) -> Vec<String> {
        let cursor = Bound::Excluded(self.cursor.as_str());
        let later_keys = self.keys.range::<str, _>((cursor, Bound::Unbounded));
        let key_count = self.keys.len().min(request_count * MAX_KEYS_PER_REQUEST);
        let keys: Vec<_> = later_keys.chain(&self.keys).take(key_count).cloned().collect();
        for key in &keys {
            self.keys.remove(key);
        }
        self.cursor = keys.last().cloned().unwrap_or_default();
        keys
    }

    /// Returns the delay before the next request. S3 fails single keys, which is no reason to back off.
    fn record_result(&mut self, key_count: usize, failed_keys: Vec<String>) -> Duration {
        self.backoff = match 2 * failed_keys.len() < key_count {
            true if self.backoff <= SLOW_REQUEST_TIME => Duration::ZERO,
            true => self.backoff / 4,
            false => (self.backoff * 2).clamp(SLOW_REQUEST_TIME, MAX_BACKOFF),
        };
        self.keys.extend(failed_keys);
        self.backoff
    }
}

impl Store {
    /// Deletes `keys` in the background. It is the only way to delete an object.
    ///
    /// A deletion may happen at any later time, so a key must never be needed again. It may also never
    /// happen, if the incarnation ends or the queue is full, so a sweep must be able to find the key.
    pub fn enqueue_deletion(&self, keys: Vec<String>) {
        if keys.is_empty() {
            return;
        }
        let mut queue = self.shared.deletions.lock();
        let dropped_count = queue.add_keys(keys);
        metrics::counter!("flotilla_store_dropped_deletions_total").increment(dropped_count as u64);
        metrics::gauge!("flotilla_store_queued_deletions").set(queue.keys.len() as f64);
        if !std::mem::replace(&mut queue.has_worker, true) {
            drop(queue);
            self.shared.runtime.spawn(Pool::Background, self.clone().delete_queued_keys());
        }
    }

    /// Returns whether deletions fail, or more keys wait than the next requests can take.
    pub fn has_deletion_backlog(&self) -> bool {
        let queue = self.shared.deletions.lock();
        queue.keys.len() > MAX_CONCURRENCY * MAX_KEYS_PER_REQUEST
            || queue.has_worker && !queue.backoff.is_zero()
    }

    async fn delete_queued_keys(self) {
        let (runtime, backend) = (&self.shared.runtime, &self.shared.backends.background);
        let mut request_count = 1;
        loop {
            let keys = {
                let mut queue = self.shared.deletions.lock();
                metrics::gauge!("flotilla_store_queued_deletions").set(queue.keys.len() as f64);
                queue.has_worker = !queue.keys.is_empty();
                if !queue.has_worker {
                    return;
                }
                queue.take_keys(request_count)
            };
            if let Some(spacing) = self.get_request_spacing() {
                runtime.sleep(spacing * MAX_KEYS_PER_REQUEST as u32).await;
            }
            let start_time = runtime.get_monotonic_time();
            let chunks = keys.chunks(MAX_KEYS_PER_REQUEST);
            let results = join_all(chunks.clone().map(|keys| backend.delete(keys))).await;
            let failures = chunks.zip(results).filter_map(|(keys, result)| match result.err()? {
                StoreError::PartiallyDeleted { failed_keys, cause } => Some((failed_keys, cause)),
                error => Some((keys.to_vec(), error.to_string())),
            });
            let (failed_keys, errors): (Vec<_>, Vec<_>) = failures.unzip();
            let backoff =
                self.shared.deletions.lock().record_result(keys.len(), failed_keys.concat());
            let is_slow = runtime.get_elapsed_time(start_time) >= SLOW_REQUEST_TIME;
            request_count = if is_slow && backoff.is_zero() { MAX_CONCURRENCY } else { 1 };
            if backoff == MAX_BACKOFF {
                tracing::warn!(error = errors.first(), "the store keeps refusing deletions");
            }
            if !backoff.is_zero() {
                runtime.sleep_with_jitter(backoff).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_keys(range: std::ops::Range<usize>) -> Vec<String> {
        range.map(|index| format!("{index:08}")).collect()
    }

    #[test]
    fn failed_keys_are_repeated_after_the_others() {
        let mut queue = DeletionQueue::default();
        queue.add_keys(create_keys(0..300));
        assert_eq!(queue.take_keys(1), create_keys(0..250));
        assert_eq!(queue.record_result(250, create_keys(3..5)), Duration::ZERO);
        assert_eq!(queue.take_keys(1), [create_keys(250..300), create_keys(3..5)].concat());
        assert_eq!(queue.record_result(52, Vec::new()), Duration::ZERO);
        assert!(queue.keys.is_empty());
    }

    #[test]
    fn backoff_reaches_its_limit_and_ends_after_successes() {
        let mut queue = DeletionQueue::default();
        let backoffs = [(); 12].map(|()| queue.record_result(1, create_keys(0..1)));
        assert_eq!(backoffs[11], MAX_BACKOFF);
        assert_eq!([(); 6].map(|()| queue.record_result(1, Vec::new()))[5], Duration::ZERO);
    }

    #[test]
    fn queue_is_bounded_and_has_no_duplicates() {
        let mut queue = DeletionQueue::default();
        assert_eq!(queue.add_keys(create_keys(0..10)), 0);
        assert_eq!(queue.add_keys(create_keys(0..MAX_QUEUED_KEY_COUNT + 7)), 7);
        assert_eq!(queue.keys.len(), MAX_QUEUED_KEY_COUNT);
    }
}

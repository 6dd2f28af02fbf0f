//! The node's deletion queue. Nothing waits for it, so a store that refuses deletions delays no commit.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use flotilla_runtime::Pool;

use crate::{Store, StoreError};

/// S3 counts each key as a write, so a larger request could use up the rate limit that the log needs.
const MAX_KEYS_PER_REQUEST: usize = 250;
/// About 25 MB. Further keys are dropped, and the sweeps for orphans find them again.
const MAX_QUEUED_KEY_COUNT: usize = 200_000;
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(30);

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

    fn take_request(&mut self) -> Vec<String> {
        let cursor = Bound::Excluded(self.cursor.as_str());
        let later_keys = self.keys.range::<str, _>((cursor, Bound::Unbounded));
        let key_count = self.keys.len().min(MAX_KEYS_PER_REQUEST);
        let keys: Vec<_> = later_keys.chain(&self.keys).take(key_count).cloned().collect();
        for key in &keys {
            self.keys.remove(key);
        }
        self.cursor = keys.last().cloned().unwrap_or_default();
        keys
    }

    /// Returns the delay before the next request.
    fn record_result(&mut self, failed_keys: Vec<String>) -> Duration {
        self.backoff = match failed_keys.is_empty() {
            true if self.backoff <= MIN_BACKOFF => Duration::ZERO,
            true => self.backoff / 4,
            false => (self.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF),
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

    async fn delete_queued_keys(self) {
        loop {
            let keys = {
                let mut queue = self.shared.deletions.lock();
                metrics::gauge!("flotilla_store_queued_deletions").set(queue.keys.len() as f64);
                queue.has_worker = !queue.keys.is_empty();
                if !queue.has_worker {
                    return;
                }
                queue.take_request()
            };
            let (failed_keys, error) = match self.shared.backends.background.delete(&keys).await {
                Ok(()) => (Vec::new(), None),
                Err(StoreError::PartiallyDeleted { failed_keys, cause }) => {
                    (failed_keys, Some(cause))
                }
                Err(error) => (keys, Some(error.to_string())),
            };
            let failed_count = failed_keys.len();
            let backoff = self.shared.deletions.lock().record_result(failed_keys);
            if backoff == MAX_BACKOFF {
                tracing::warn!(failed_count, error, "the store keeps refusing deletions");
            }
            if !backoff.is_zero() {
                self.shared.runtime.sleep_with_jitter(backoff).await;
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
        assert_eq!(queue.take_request(), create_keys(0..250));
        assert_eq!(queue.record_result(create_keys(3..5)), MIN_BACKOFF);
        assert_eq!(queue.take_request(), [create_keys(250..300), create_keys(3..5)].concat());
        assert_eq!(queue.record_result(Vec::new()), Duration::ZERO);
        assert!(queue.keys.is_empty());
    }

    #[test]
    fn backoff_reaches_its_limit_and_ends_after_successes() {
        let mut queue = DeletionQueue::default();
        let backoffs = [(); 12].map(|()| queue.record_result(create_keys(0..1)));
        assert_eq!(backoffs[11], MAX_BACKOFF);
        assert_eq!([(); 6].map(|()| queue.record_result(Vec::new()))[5], Duration::ZERO);
    }

    #[test]
    fn queue_is_bounded_and_has_no_duplicates() {
        let mut queue = DeletionQueue::default();
        assert_eq!(queue.add_keys(create_keys(0..10)), 0);
        assert_eq!(queue.add_keys(create_keys(0..MAX_QUEUED_KEY_COUNT + 7)), 7);
        assert_eq!(queue.keys.len(), MAX_QUEUED_KEY_COUNT);
    }
}

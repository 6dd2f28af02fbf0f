//! The layers of one database leave the disk cache together, since one miss delays a request as much as several.
//! `journal/full-cache.md` has the measurements.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use flotilla_format::DatabaseId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::fetches::MAX_FETCHES_PER_DATABASE;
use crate::scan::PageRing;

/// The mean interval is an average over about this many requests.
const AVERAGING_COUNT: u32 = 8;
/// An interval counts as at most this multiple of the mean, so a database that becomes active again has its earlier rate.
const MAX_INTERVAL_FACTOR: u32 = 4;

/// Bytes times seconds: what the cache spends on one hit.
pub(crate) type RetentionCost = f64;

type GroupMap = Mutex<BTreeMap<DatabaseId, Weak<EvictionGroup>>>;

/// A database, or one layer that belongs to none.
pub(crate) struct EvictionGroup {
    pub database_id: Option<DatabaseId>,
    pub cached_bytes: AtomicU64,
    /// How often all of its blocks have been evicted.
    pub eviction_count: AtomicU32,
    /// Those of its tables that SQLite has read last, and may still have in its own cache.
    pub interior_pages: PageRing,
    /// One for each download that a client awaits.
    pub fetch_permits: Semaphore,
    requests: Mutex<RequestTimes>,
    groups: Weak<GroupMap>,
}

#[derive(Clone, Copy, Default)]
struct RequestTimes {
    /// Before the first request, the time since which this node has the database.
    last_time: Duration,
    has_request: bool,
    mean_interval: Option<Duration>,
    /// Whether `last_time` is that of a scan's miss, which further reads follow at once.
    is_scanned: bool,
    /// While this node is the standby: the owner's `predict_interval`.
    owner_interval: Option<Duration>,
}

impl RequestTimes {
    fn record_request(&mut self, now: Duration) {
        let interval = now.saturating_sub(self.last_time);
        self.mean_interval = match self.mean_interval {
            Some(mean) => {
                // Simultaneous requests have a mean of 0, which no multiple would raise.
                let limit = (mean * MAX_INTERVAL_FACTOR).max(Duration::from_millis(1));
                Some((mean * (AVERAGING_COUNT - 1) + interval.min(limit)) / AVERAGING_COUNT)
            }
            None => self.has_request.then_some(interval),
        };
        (self.last_time, self.has_request, self.owner_interval) = (now, true, None);
        self.is_scanned = false;
    }

    /// The longer a database has been idle, the longer it is likely to stay so.
    fn predict_interval(&self, now: Duration) -> Duration {
        match self.owner_interval {
            Some(interval) => interval,
            None if self.is_scanned => now.saturating_sub(self.last_time),
            None => self.mean_interval.unwrap_or_default() + now.saturating_sub(self.last_time),
        }
    }
}

impl EvictionGroup {
    pub fn record_request(&self, now: Duration) {
        self.requests.lock().record_request(now);
    }

    pub fn record_scan(&self, now: Duration) {
        let mut requests = self.requests.lock();
        (requests.last_time, requests.is_scanned) = (now, true);
    }

    /// Returns whether it has had two requests, so that `predict_interval` has a basis.
    pub fn has_request_rate(&self) -> bool {
        self.requests.lock().mean_interval.is_some()
    }

    /// Returns the expected time until the next request.
    pub fn predict_interval(&self, now: Duration) -> Duration {
        self.requests.lock().predict_interval(now)
    }

    /// Call it on a node that does not own the database, with its owner's `predict_interval`.
    pub fn set_owner_interval(&self, interval: Duration, is_standby: bool, now: Duration) {
        let mut requests = self.requests.lock();
        (requests.last_time, requests.owner_interval) = (now, is_standby.then_some(interval));
    }

    pub fn is_standby(&self) -> bool {
        self.requests.lock().owner_interval.is_some()
    }

    /// Call it when this node is about to own the database.
    pub fn end_standby(&self, now: Duration) {
        let mut requests = self.requests.lock();
        if requests.owner_interval.take().is_some() {
            requests.last_time = now;
        }
    }

    pub fn compute_retention_cost(&self, byte_count: u64, now: Duration) -> RetentionCost {
        byte_count as f64 * self.predict_interval(now).as_secs_f64()
    }

    pub fn get_cached_bytes(&self) -> u64 {
        self.cached_bytes.load(Relaxed)
    }
}

impl Drop for EvictionGroup {
    fn drop(&mut self) {
        if let Some((id, groups)) = self.database_id.zip(self.groups.upgrade()) {
            let mut groups = groups.lock();
            // The database may have a new group already.
            if groups.get(&id).is_some_and(|group| group.strong_count() == 0) {
                groups.remove(&id);
            }
        }
    }
}

/// A group exists while one of its layers is open or cached.
#[derive(Default)]
pub(crate) struct EvictionGroups(Arc<GroupMap>);

impl EvictionGroups {
    /// Without a `database_id`, the group is new.
    pub fn open_group(&self, database_id: Option<DatabaseId>, now: Duration) -> Arc<EvictionGroup> {
        let create_group = || {
            Arc::new(EvictionGroup {
                database_id,
                cached_bytes: 0.into(),
                eviction_count: 0.into(),
                interior_pages: PageRing::default(),
                fetch_permits: Semaphore::new(MAX_FETCHES_PER_DATABASE),
                requests: RequestTimes { last_time: now, ..RequestTimes::default() }.into(),
                groups: Arc::downgrade(&self.0),
            })
        };
        let Some(id) = database_id else { return create_group() };
        let mut groups = self.0.lock();
        let entry = groups.entry(id).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let group = create_group();
            *entry = Arc::downgrade(&group);
            group
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn database_that_becomes_active_again_has_its_earlier_rate() {
        let mut times = RequestTimes::default();
        (0..20).for_each(|seconds| times.record_request(Duration::from_secs(seconds)));
        let now = Duration::from_secs(819);
        assert_eq!(times.predict_interval(now), Duration::from_secs(801));
        times.record_request(now);
        assert_eq!(times.predict_interval(now), Duration::from_millis(1375));
    }

    #[test]
    fn mean_interval_follows_a_slower_rate_after_simultaneous_requests() {
        let mut times = RequestTimes::default();
        [0; 3].into_iter().chain(1..60).for_each(|s| times.record_request(Duration::from_secs(s)));
        assert!(times.mean_interval.unwrap() > Duration::from_millis(950));
    }

    #[test]
    fn group_of_a_database_is_shared_until_its_last_reference_is_dropped() {
        let (groups, id) = (EvictionGroups::default(), Some(DatabaseId(1)));
        let [first, second] = [id; 2].map(|id| groups.open_group(id, Duration::ZERO));
        assert!(Arc::ptr_eq(&first, &second));
        drop(first);
        assert_eq!(groups.0.lock().len(), 1);
        drop(second);
        assert!(groups.0.lock().is_empty());
    }
}

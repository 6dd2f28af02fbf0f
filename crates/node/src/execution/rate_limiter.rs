//! A token bucket for each database that has a rate limit. It holds one second of requests.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_format::DatabaseId;
use parking_lot::{Mutex, MutexGuard};

const BURST_DURATION: Duration = Duration::from_secs(1);
const STRIPE_COUNT: usize = 32;

#[derive(Default)]
struct Bucket {
    /// The monotonic time at which it is full again.
    full_time: Duration,
    /// See `RateLimiter::expect_pull`.
    expected_pull_count: u32,
}

#[derive(Default)]
pub(super) struct RateLimiter([Mutex<BTreeMap<DatabaseId, Bucket>>; STRIPE_COUNT]);

impl RateLimiter {
    /// `requests_per_second` is not 0.
    pub fn admit_request(&self, id: DatabaseId, requests_per_second: u32, now: Duration) -> bool {
        self.reserve_request(id, requests_per_second, now, Duration::ZERO).is_some()
    }

    /// Counts a request that the bucket admits within `max_delay`, and returns that delay.
    pub fn reserve_request(
        &self,
        id: DatabaseId,
        requests_per_second: u32,
        now: Duration,
        max_delay: Duration,
    ) -> Option<Duration> {
        let mut stripe = self.lock_stripe(id);
        let full_time = &mut stripe.entry(id).or_default().full_time;
        let new_full_time = now.max(*full_time) + Duration::from_secs(1) / requests_per_second;
        let delay = new_full_time.saturating_sub(now + BURST_DURATION);
        (delay <= max_delay).then(|| {
            *full_time = new_full_time;
            delay
        })
    }

    /// Records an exempt request, after which a libSQL replica pulls, and reports that pull's error as the request's.
    /// The record ends once the bucket is full.
    pub fn expect_pull(&self, id: DatabaseId) {
        let mut stripe = self.lock_stripe(id);
        let count = &mut stripe.entry(id).or_default().expected_pull_count;
        *count = count.saturating_add(1);
    }

    /// Removes one record of `expect_pull`, and returns whether there was one.
    pub fn take_expected_pull(&self, id: DatabaseId) -> bool {
        let mut stripe = self.lock_stripe(id);
        let bucket = stripe.get_mut(&id).filter(|bucket| bucket.expected_pull_count > 0);
        bucket.map(|bucket| bucket.expected_pull_count -= 1).is_some()
    }

    fn lock_stripe(&self, id: DatabaseId) -> MutexGuard<'_, BTreeMap<DatabaseId, Bucket>> {
        self.0[id.0 as usize % STRIPE_COUNT].lock()
    }

    pub fn remove_idle(&self, now: Duration) {
        for stripe in &self.0 {
            stripe.lock().retain(|_, bucket| bucket.full_time > now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_database_gets_its_burst_and_then_its_rate() {
        let limiter = RateLimiter::default();
        let count_admissions = |id, time_ms| {
            let now = Duration::from_millis(time_ms);
            limiter.remove_idle(now);
            (0..100).filter(|_| limiter.admit_request(DatabaseId(id), 10, now)).count()
        };
        let counts = [0, 99, 100, 650, 60_000].map(|time_ms| count_admissions(1, time_ms));
        assert_eq!(counts, [10, 0, 1, 5, 10]);
        assert_eq!(count_admissions(1 + STRIPE_COUNT as u128, 60_000), 10);
    }
}

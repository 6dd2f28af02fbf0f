//! A token bucket for each database that has a rate limit. It holds one second of requests.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_format::DatabaseId;
use parking_lot::Mutex;

const BURST_DURATION: Duration = Duration::from_secs(1);
const STRIPE_COUNT: usize = 32;

/// Maps a database to the monotonic time at which its bucket is full again.
#[derive(Default)]
pub(super) struct RateLimiter([Mutex<BTreeMap<DatabaseId, Duration>>; STRIPE_COUNT]);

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
        let mut stripe = self.0[id.0 as usize % STRIPE_COUNT].lock();
        let full_time = stripe.entry(id).or_default();
        let new_full_time = now.max(*full_time) + Duration::from_secs(1) / requests_per_second;
        let delay = new_full_time.saturating_sub(now + BURST_DURATION);
        (delay <= max_delay).then(|| {
            *full_time = new_full_time;
            delay
        })
    }

    pub fn remove_idle(&self, now: Duration) {
        for stripe in &self.0 {
            stripe.lock().retain(|_, full_time| *full_time > now);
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

//! Divides a full cache between the node's own databases and its copies as a standby. The copies shorten a takeover,
//! and cost the p99 nothing while well under 1% of the requests miss.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;

/// Between these shares of requests with a miss, the factor rises from the first of `FACTORS` to the second.
const MISS_SHARES: [f64; 2] = [0.0025, 0.005];
/// With the first, a copy displaces only idle databases. With the second, nearly all of those displace it.
const FACTORS: [f64; 2] = [8.0, 64.0];
/// The miss share is that of the last period of at least this length.
const MEASUREMENT_PERIOD: Duration = Duration::from_secs(20);

/// How many times the cost of its original a standby's copy has.
#[derive(Default)]
pub(crate) struct StandbyFactor {
    request_count: AtomicU64,
    miss_count: AtomicU64,
    /// The end of the last period, and its miss share.
    measurement: Mutex<(Duration, f64)>,
}

impl StandbyFactor {
    pub fn record_request(&self) {
        self.request_count.fetch_add(1, Relaxed);
    }

    pub fn record_miss(&self) {
        self.miss_count.fetch_add(1, Relaxed);
    }

    pub fn compute_value(&self, now: Duration) -> f64 {
        let (end_time, miss_share) = &mut *self.measurement.lock();
        if now >= *end_time + MEASUREMENT_PERIOD {
            let [misses, requests] =
                [&self.miss_count, &self.request_count].map(|count| count.swap(0, Relaxed));
            (*end_time, *miss_share) = (now, misses as f64 / requests.max(1) as f64);
        }
        let position = (*miss_share - MISS_SHARES[0]) / (MISS_SHARES[1] - MISS_SHARES[0]);
        FACTORS[0] * (FACTORS[1] / FACTORS[0]).powf(position.clamp(0.0, 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn factor_follows_the_miss_share_of_the_last_period() {
        let factor = StandbyFactor::default();
        let values = [(1, 10), (2, 30), (3, 400), (4, 0)].map(|(period, miss_count)| {
            (0..8000).for_each(|_| factor.record_request());
            (0..miss_count).for_each(|_| factor.record_miss());
            factor.compute_value(MEASUREMENT_PERIOD * period).round()
        });
        assert_eq!(values, [8.0, 23.0, 64.0, 8.0]);
    }
}

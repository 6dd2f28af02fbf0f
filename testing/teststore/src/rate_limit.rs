//! Request-rate limits, as a token bucket that holds one second of requests.

use std::collections::HashMap;
use std::time::{Duration, Instant};

const BURST_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RateLimiter {
    /// For each bucket that is not full, the time at which it will be.
    full_times: HashMap<String, Instant>,
}

impl RateLimiter {
    /// Takes `cost` tokens from `bucket`, and returns false without effect if it has fewer.
    pub fn try_acquire(&mut self, bucket: &str, cost: usize, tokens_per_second: u32) -> bool {
        let now = Instant::now();
        if self.full_times.len() == self.full_times.capacity() {
            self.full_times.retain(|_, full_time| *full_time > now);
        }
        let full_time = self.full_times.entry(bucket.to_owned()).or_insert(now);
        let next_full_time = now.max(*full_time) + BURST_DURATION * cost as u32 / tokens_per_second;
        let is_allowed = next_full_time <= now + BURST_DURATION;
        if is_allowed {
            *full_time = next_full_time;
        }
        is_allowed
    }
}

//! Turns the store's refusals into a minimum time between requests. See `journal/throttling.md`.
//!
//! The spacing is proportional to the share of refused requests. Under a rate limit it settles where the
//! accepted requests equal the limit. It does not accumulate, so refusals that are independent of the rate
//! cannot drive the rate to zero.

use std::time::Duration;

/// The spacing if every request is refused.
const MAX_SPACING: Duration = Duration::from_millis(60);
const AVERAGING_COUNT: f64 = 32.0;
/// It covers several requests of an idle node.
const RETENTION_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Throttle {
    refused_share: f64,
    end_time: Duration,
}

impl Throttle {
    pub fn record_response(&mut self, is_refused: bool, now: Duration) {
        self.refused_share += (f64::from(is_refused) - self.refused_share) / AVERAGING_COUNT;
        // S3 refuses single requests at any rate, so it takes more than two recent refusals.
        if is_refused && self.refused_share * AVERAGING_COUNT > 2.0 {
            self.end_time = now + RETENTION_TIME;
        }
    }

    /// Returns `None` unless the store is throttling.
    pub fn get_spacing(&self, now: Duration) -> Option<Duration> {
        (now < self.end_time).then(|| MAX_SPACING.mul_f64(self.refused_share))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of each `period` responses, the last `refused_count` are refusals.
    fn create_throttle(refused_count: u32, period: u32) -> Throttle {
        let mut throttle = Throttle::default();
        for index in (0..10_000).rev() {
            throttle.record_response(index % period < refused_count, Duration::ZERO);
        }
        throttle
    }

    #[test]
    fn spacing_follows_the_refused_share_and_ignores_rare_refusals() {
        let spacings = [(2, 1000), (3, 10), (9, 10)].map(|(refused_count, period)| {
            Some(create_throttle(refused_count, period).get_spacing(Duration::ZERO)?.as_millis())
        });
        assert_eq!(spacings, [None, Some(20), Some(54)]);
    }

    #[test]
    fn throttling_ends_without_further_responses() {
        assert_eq!(create_throttle(1, 1).get_spacing(RETENTION_TIME), None);
    }
}

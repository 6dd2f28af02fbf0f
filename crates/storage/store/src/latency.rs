use std::collections::VecDeque;
use std::time::Duration;

const SAMPLE_COUNT: usize = 256;
const SAMPLES_PER_UPDATE: usize = 16;
/// A longer request has met an outage or a pause, and is no measure of the store's speed.
const MAX_PERCENTILE: Duration = Duration::from_secs(1);
const INITIAL_PERCENTILE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default)]
pub struct Latencies {
    pub p25: Duration,
    pub p90: Duration,
    /// The median of the latest three.
    pub recent: Duration,
}

/// Percentiles of the recent latencies of one kind of request. Timeouts derive from them, so that they
/// need no tuning for a faster or slower store.
#[derive(Clone)]
pub(crate) struct LatencyTracker {
    /// The newest is the first.
    samples: VecDeque<Duration>,
    recorded_count: usize,
    p25: Duration,
    p90: Duration,
}

impl Default for LatencyTracker {
    fn default() -> Self {
        let (p25, p90) = (INITIAL_PERCENTILE, INITIAL_PERCENTILE);
        Self { samples: VecDeque::new(), recorded_count: 0, p25, p90 }
    }
}

impl LatencyTracker {
    pub fn record_latency(&mut self, latency: Duration) {
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(latency);
        self.recorded_count += 1;
        if self.samples.len() < SAMPLES_PER_UPDATE
            || self.recorded_count.is_multiple_of(SAMPLES_PER_UPDATE)
        {
            self.update_percentiles();
        }
    }

    fn update_percentiles(&mut self) {
        // After an outage many slow requests end at once. This bound discards them 16 samples later.
        let newest_samples = self.samples.iter().take(SAMPLES_PER_UPDATE);
        let limit = MAX_PERCENTILE.min(2 * newest_samples.max().copied().unwrap_or_default());
        let mut samples = Vec::from(self.samples.clone());
        let count = samples.len();
        self.p25 = limit.min(*samples.select_nth_unstable(count / 4).1);
        self.p90 = limit.min(*samples.select_nth_unstable(count * 9 / 10).1);
    }

    pub fn get_latencies(&self) -> Latencies {
        Latencies { p25: self.p25, p90: self.p90, recent: self.get_recent_median() }
    }

    pub fn get_p90(&self) -> Duration {
        self.p90
    }

    /// Returns the median of the newest three samples, which a single stall does not raise.
    fn get_recent_median(&self) -> Duration {
        let mut samples = [0, 1, 2].map(|index| self.samples.get(index).copied());
        samples.sort();
        samples[1].unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_samples(tracker: &mut LatencyTracker, count: usize, latency_ms: u64) {
        (0..count).for_each(|_| tracker.record_latency(Duration::from_millis(latency_ms)));
    }

    #[test]
    fn percentile_recovers_soon_after_an_outage() {
        let mut tracker = LatencyTracker::default();
        record_samples(&mut tracker, SAMPLE_COUNT, 30_000);
        assert_eq!([tracker.p25, tracker.p90], [MAX_PERCENTILE; 2]);
        record_samples(&mut tracker, SAMPLES_PER_UPDATE, 10);
        assert_eq!(tracker.get_p90(), Duration::from_millis(20));
    }

    #[test]
    fn recent_median_ignores_one_stall_and_follows_two() {
        let mut tracker = LatencyTracker::default();
        record_samples(&mut tracker, SAMPLE_COUNT, 10);
        for expected_ms in [10, 300] {
            record_samples(&mut tracker, 1, 300);
            assert_eq!(tracker.get_recent_median(), Duration::from_millis(expected_ms));
        }
    }
}

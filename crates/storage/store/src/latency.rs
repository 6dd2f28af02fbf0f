use std::time::Duration;

const SAMPLE_COUNT: usize = 256;
const SAMPLES_PER_UPDATE: usize = 16;
/// A longer request has met an outage or a pause, and is no measure of the store's speed.
const MAX_SAMPLE: Duration = Duration::from_secs(1);
/// The base latency is the lowest percentile of the current and the previous period.
const BASE_LATENCY_PERIOD: Duration = Duration::from_secs(30);
const MEAN_SAMPLE_COUNT: u32 = 8;
const INITIAL_PERCENTILE: Duration = Duration::from_millis(50);

/// The 90th percentile of recent request latencies. Hedging and failure detection derive their
/// delays from it, so that they need no tuning for a faster or slower store.
///
/// After an outage or a pause, many slow requests complete at once. The newest samples bound the
/// percentile, so that those delays return to normal without waiting for the whole window.
pub struct LatencyTracker {
    samples: Vec<Duration>,
    recorded_count: usize,
    max_since_update: Duration,
    percentile: Duration,
    recent_mean: Duration,
    period_start_time: Duration,
    min_percentiles: [Duration; 2],
    /// When a request last ended without `is_delayed`.
    undelayed_time: Duration,
    last_queueing_time: Duration,
}

impl Default for LatencyTracker {
    fn default() -> Self {
        Self {
            samples: Vec::new(),
            recorded_count: 0,
            max_since_update: Duration::ZERO,
            percentile: INITIAL_PERCENTILE,
            recent_mean: Duration::ZERO,
            period_start_time: Duration::ZERO,
            min_percentiles: [Duration::MAX; 2],
            undelayed_time: Duration::ZERO,
            last_queueing_time: Duration::ZERO,
        }
    }
}

impl LatencyTracker {
    pub fn record_latency(&mut self, latency: Duration, now: Duration) {
        let latency = latency.min(MAX_SAMPLE);
        // The limit keeps a single stall from looking like a queue.
        self.recent_mean = (self.recent_mean * (MEAN_SAMPLE_COUNT - 1)
            + latency.min(2 * self.get_base_latency()))
            / MEAN_SAMPLE_COUNT;
        self.max_since_update = self.max_since_update.max(latency);
        match self.samples.get_mut(self.recorded_count % SAMPLE_COUNT) {
            Some(sample) => *sample = latency,
            None => self.samples.push(latency),
        }
        self.recorded_count += 1;
        if self.recorded_count.is_multiple_of(SAMPLES_PER_UPDATE) {
            let mut samples = self.samples.clone();
            let percentile = *samples.select_nth_unstable(self.samples.len() * 9 / 10).1;
            self.percentile = percentile.min(2 * std::mem::take(&mut self.max_since_update));
            if now > self.period_start_time + BASE_LATENCY_PERIOD {
                self.period_start_time = now;
                self.min_percentiles = [Duration::MAX, self.min_percentiles[0]];
            }
            self.min_percentiles[0] = self.min_percentiles[0].min(self.percentile);
        }
        if !self.is_delayed() {
            self.undelayed_time = now;
        } else if self.is_late(latency) && now > self.undelayed_time + latency {
            self.last_queueing_time = now;
        }
    }

    pub fn get_percentile(&self) -> Duration {
        self.percentile
    }

    /// Returns the median of the latest three samples, which one stall does not raise.
    pub fn get_recent_median(&self) -> Duration {
        let indexes = self.recorded_count.saturating_sub(3)..self.recorded_count;
        let mut samples: Vec<_> = indexes.map(|index| self.samples[index % SAMPLE_COUNT]).collect();
        samples.sort();
        samples.get(samples.len() / 2).copied().unwrap_or_default()
    }

    /// Returns the percentile as it is without queues.
    pub fn get_base_latency(&self) -> Duration {
        self.min_percentiles.into_iter().fold(self.percentile, Duration::min)
    }

    /// Returns when a request was last late that had started during a delay. That shows a queue, whereas
    /// a pause of this process or of the store delays only the requests that are in flight.
    pub fn get_last_queueing_time(&self) -> Duration {
        self.last_queueing_time
    }

    /// Returns whether the latest requests have waited in a queue.
    pub fn is_delayed(&self) -> bool {
        self.is_late(self.recent_mean)
    }

    fn is_late(&self, latency: Duration) -> bool {
        latency > self.get_base_latency() * 5 / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_samples(tracker: &mut LatencyTracker, count: usize, latency_ms: u64, time_s: u64) {
        for _ in 0..count {
            tracker.record_latency(Duration::from_millis(latency_ms), Duration::from_secs(time_s));
        }
    }

    #[test]
    fn percentile_recovers_soon_after_an_outage() {
        let mut tracker = LatencyTracker::default();
        record_samples(&mut tracker, SAMPLE_COUNT, 30_000, 0);
        assert_eq!(tracker.get_percentile(), MAX_SAMPLE);
        record_samples(&mut tracker, SAMPLES_PER_UPDATE, 10, 0);
        assert_eq!(tracker.get_percentile(), Duration::from_millis(20));
    }

    #[test]
    fn pause_is_no_queue_until_later_requests_are_late_too() {
        let mut tracker = LatencyTracker::default();
        record_samples(&mut tracker, SAMPLE_COUNT, 10, 0);
        record_samples(&mut tracker, 20, 60, 1);
        assert_eq!(
            (tracker.is_delayed(), tracker.get_last_queueing_time()),
            (true, Duration::ZERO)
        );
        record_samples(&mut tracker, 1, 60, 2);
        assert_eq!(tracker.get_last_queueing_time(), Duration::from_secs(2));
    }

    #[test]
    fn neither_a_stall_nor_a_permanently_slower_store_is_a_delay() {
        let mut tracker = LatencyTracker::default();
        record_samples(&mut tracker, SAMPLE_COUNT, 10, 0);
        record_samples(&mut tracker, 1, 300, 0);
        assert!(!tracker.is_delayed());
        for (time_s, is_delayed) in [(1, true), (31, true), (62, false)] {
            record_samples(&mut tracker, SAMPLE_COUNT, 50, time_s);
            assert_eq!(tracker.is_delayed(), is_delayed, "after {time_s} s");
        }
    }
}

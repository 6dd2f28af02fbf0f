use std::time::Duration;

const SAMPLE_COUNT: usize = 256;
const SAMPLES_PER_UPDATE: usize = 16;
/// A longer request has met an outage or a pause, and is no measure of the store's speed.
const MAX_SAMPLE: Duration = Duration::from_secs(1);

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
}

impl Default for LatencyTracker {
    fn default() -> Self {
        Self {
            samples: Vec::new(),
            recorded_count: 0,
            max_since_update: Duration::ZERO,
            percentile: Duration::from_millis(50),
        }
    }
}

impl LatencyTracker {
    pub fn record_latency(&mut self, latency: Duration) {
        let latency = latency.min(MAX_SAMPLE);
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
        }
    }

    pub fn get_percentile(&self) -> Duration {
        self.percentile
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentile_recovers_soon_after_an_outage() {
        let mut tracker = LatencyTracker::default();
        (0..SAMPLE_COUNT).for_each(|_| tracker.record_latency(Duration::from_secs(30)));
        assert_eq!(tracker.get_percentile(), MAX_SAMPLE);
        (0..SAMPLES_PER_UPDATE).for_each(|_| tracker.record_latency(Duration::from_millis(10)));
        assert_eq!(tracker.get_percentile(), Duration::from_millis(20));
    }
}

use std::time::Duration;

const SAMPLE_COUNT: usize = 256;

/// The 90th percentile of recent request latencies. Hedging and failure detection derive their
/// delays from it, so that they need no tuning for a faster or slower store.
pub struct LatencyTracker {
    samples: Vec<Duration>,
    recorded_count: usize,
    percentile: Duration,
}

impl Default for LatencyTracker {
    fn default() -> Self {
        Self { samples: Vec::new(), recorded_count: 0, percentile: Duration::from_millis(50) }
    }
}

impl LatencyTracker {
    pub fn record_latency(&mut self, latency: Duration) {
        match self.samples.get_mut(self.recorded_count % SAMPLE_COUNT) {
            Some(sample) => *sample = latency,
            None => self.samples.push(latency),
        }
        self.recorded_count += 1;
        if self.recorded_count.is_multiple_of(16) {
            let mut samples = self.samples.clone();
            self.percentile = *samples.select_nth_unstable(self.samples.len() * 9 / 10).1;
        }
    }

    pub fn get_percentile(&self) -> Duration {
        self.percentile
    }
}

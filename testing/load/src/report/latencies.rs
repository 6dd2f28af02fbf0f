//! Latency histograms that can be written as JSON and merged.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::client::Outcome;
use crate::run::recorder::Sample;

/// Values are rounded up to this many significant bits, which adds less than 0.4%.
const SIGNIFICANT_BITS: u32 = 9;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies {
    /// All requests, including the three kinds of failure.
    pub count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
    pub timeout_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// The number of requests by the upper bound of their latency in microseconds.
    histogram_us: BTreeMap<u64, u64>,
}

impl Latencies {
    /// A failed request counts as lasting at least `timeout`, so that a quick error cannot improve
    /// a percentile.
    pub fn from_samples<'a>(
        samples: impl IntoIterator<Item = &'a Sample>,
        timeout: Duration,
    ) -> Self {
        let timeout_us = timeout.as_micros() as u64;
        Self::from_values(samples.into_iter().map(|sample| {
            let minimum_us = if sample.outcome == Outcome::Success { 0 } else { timeout_us };
            (minimum_us.max(sample.latency_us.into()), sample.outcome)
        }))
    }

    pub fn from_values(values_us: impl IntoIterator<Item = (u64, Outcome)>) -> Self {
        let mut latencies = Self::default();
        for (value_us, outcome) in values_us {
            let bit_count = u64::BITS - value_us.leading_zeros();
            let upper_bound =
                value_us.next_multiple_of(1 << bit_count.saturating_sub(SIGNIFICANT_BITS));
            *latencies.histogram_us.entry(upper_bound).or_default() += 1;
            latencies.count += 1;
            match outcome {
                Outcome::Success => {}
                Outcome::Refused => latencies.refused_count += 1,
                Outcome::Unknown | Outcome::Wrong => latencies.unknown_count += 1,
                Outcome::TimedOut => latencies.timeout_count += 1,
            }
        }
        latencies.update_percentiles();
        latencies
    }

    pub fn get_failure_count(&self) -> u64 {
        self.refused_count + self.unknown_count + self.timeout_count
    }

    pub fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.refused_count += other.refused_count;
        self.unknown_count += other.unknown_count;
        self.timeout_count += other.timeout_count;
        for (&upper_bound, count) in &other.histogram_us {
            *self.histogram_us.entry(upper_bound).or_default() += count;
        }
        self.update_percentiles();
    }

    fn update_percentiles(&mut self) {
        [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms] =
            [500, 990, 999, 1000].map(|per_mille| {
                let rank = (self.count * per_mille).div_ceil(1000);
                let mut cumulative_count = 0;
                let entry = self.histogram_us.iter().find(|(_, count)| {
                    cumulative_count += *count;
                    cumulative_count >= rank
                });
                entry.map_or(0.0, |(&upper_bound, _)| upper_bound as f64 / 1000.0)
            });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run::recorder::Class;

    fn build_latencies(values_us: std::ops::RangeInclusive<u64>) -> Latencies {
        Latencies::from_values(values_us.map(|value_us| (value_us, Outcome::Success)))
    }

    #[test]
    fn merged_percentiles_are_those_of_all_values_and_never_too_low() {
        let mut merged = build_latencies(1..=30_000);
        let json = serde_json::to_string(&build_latencies(30_001..=100_000)).unwrap();
        merged.merge(&serde_json::from_str(&json).unwrap());
        assert_eq!(merged, build_latencies(1..=100_000));
        let percentiles = [merged.p50_ms, merged.p99_ms, merged.p999_ms, merged.max_ms];
        for (actual, expected) in percentiles.into_iter().zip([50.0, 99.0, 99.9, 100.0]) {
            assert!((expected..expected * 1.004).contains(&actual), "{actual} for {expected}");
        }
    }

    #[test]
    fn quick_failure_counts_as_the_timeout() {
        let sample = Sample {
            scheduled_us: 0,
            latency_us: 100,
            lag_us: 0,
            database: 0,
            payload_bytes: 0,
            body_bytes: 0,
            node: 0,
            class: Class::Commit,
            outcome: Outcome::Refused,
        };
        let latencies = Latencies::from_samples([&sample], Duration::from_secs(10));
        assert_eq!(latencies.get_failure_count(), 1);
        assert!(latencies.p50_ms >= 10_000.0);
    }
}

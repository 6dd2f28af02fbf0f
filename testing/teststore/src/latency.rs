//! Latency distributions. Randomness and the current time are parameters.

use std::time::Duration;

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const STALL_DURATION: Duration = Duration::from_millis(300);
const SLOW_PUT_DELAY: Duration = Duration::from_millis(30);
const CORRELATED_STALL_PERIOD_MS: u64 = 10_000;
/// 100 MB/s.
const TRANSFER_NANOSECONDS_PER_BYTE: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum LatencyProfile {
    /// No added latency and no bandwidth limit
    None,
    /// Uniform in 5-10 ms
    Standard,
    /// Pareto: minimum 5 ms, p50 6.6 ms, p99 32 ms, p99.9 79 ms, maximum 2 s
    LongTailed,
    /// Standard, and once in every 10 s all requests stall together for 300 ms
    CorrelatedStalls,
    /// Uniform in 40-60 ms
    Slow,
    /// Standard, and a PUT takes 30 ms longer
    SlowWrites,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    pub profile: LatencyProfile,
    /// The probability that a request stalls for 300 ms, independently of other requests.
    pub stall_probability: f64,
}

impl From<LatencyProfile> for Latency {
    fn from(profile: LatencyProfile) -> Self {
        let stall_probability = if profile == LatencyProfile::None { 0.0 } else { 0.001 };
        Self { profile, stall_probability }
    }
}

impl Latency {
    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            (0.0..=1.0).contains(&self.stall_probability),
            "stall probability {} must be between 0 and 1",
            self.stall_probability
        );
        Ok(())
    }

    /// Samples the latency, without transfer time, of a request that arrives at `unix_time`.
    pub fn sample_duration(&self, rng: &mut impl Rng, unix_time: Duration) -> Duration {
        let seconds: f64 = match self.profile {
            LatencyProfile::None => 0.0,
            LatencyProfile::Standard
            | LatencyProfile::CorrelatedStalls
            | LatencyProfile::SlowWrites => rng.random_range(0.005..0.010),
            LatencyProfile::LongTailed => (0.005 * rng.random::<f64>().powf(-0.4)).min(2.0),
            LatencyProfile::Slow => rng.random_range(0.040..0.060),
        };
        let mut duration = Duration::from_secs_f64(seconds);
        if self.profile == LatencyProfile::CorrelatedStalls {
            duration += get_remaining_correlated_stall(unix_time + duration);
        }
        if rng.random_bool(self.stall_probability) {
            duration += STALL_DURATION;
        }
        duration
    }

    /// Returns how much longer than other requests a PUT takes.
    pub fn get_put_delay(&self) -> Duration {
        if self.profile == LatencyProfile::SlowWrites { SLOW_PUT_DELAY } else { Duration::ZERO }
    }

    pub fn get_transfer_time(&self, byte_count: usize) -> Duration {
        match self.profile {
            LatencyProfile::None => Duration::ZERO,
            _ => Duration::from_nanos(byte_count as u64 * TRANSFER_NANOSECONDS_PER_BYTE),
        }
    }
}

/// The stall's offset in its period depends on the wall clock only, so all processes agree on it.
fn get_remaining_correlated_stall(unix_time: Duration) -> Duration {
    let period_index = unix_time.as_millis() as u64 / CORRELATED_STALL_PERIOD_MS;
    let offset_range_ms = CORRELATED_STALL_PERIOD_MS - STALL_DURATION.as_millis() as u64;
    let offset_ms = xxh3_64(&period_index.to_le_bytes()) % offset_range_ms;
    let start = Duration::from_millis(period_index * CORRELATED_STALL_PERIOD_MS + offset_ms);
    if unix_time < start {
        Duration::ZERO
    } else {
        (start + STALL_DURATION).saturating_sub(unix_time)
    }
}

pub(crate) fn get_unix_time() -> Duration {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default()
}

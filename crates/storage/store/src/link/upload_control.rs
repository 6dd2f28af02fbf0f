//! Decides when the next chunk of a bulk upload may be sent.
//!
//! All uploads are charged to one rate limit, and only bulk chunks wait for it. So bulk traffic fills the
//! gaps of the log. `journal/link-scheduler.md` has the measurements.

use std::time::Duration;

use super::queue_detector::{Observation, QueueDetector, WriteSample};
use crate::LinkStatus;

/// The limit exceeds twice the recent rate by this much, in bytes per second. So a burst is spread out,
/// and lasting demand raises the limit until the link has a queue.
const BASE_RATE: f64 = 64e6;
/// Bulk uploads get 256 KB/s even while the link has a queue, so that their requests do not time out.
const MIN_SHARE_CHUNK_BYTES: u64 = 4096;
const MAX_CHUNK_INTERVAL: Duration = Duration::from_millis(16);
/// A lower measurement is the result of an outage or of an idle node, and confirms nothing.
const MIN_CAPACITY: f64 = 2e6;
/// The share of the measured capacity that is used between probes.
const UTILIZATION: f64 = 0.85;
/// In a probe the limit doubles in this many round trips. Detecting a queue takes about three. A fast probe
/// is less likely to meet an unrelated delay, and a slow one builds a shorter queue, so it follows
/// the longer intervals.
const FAST_DOUBLING_ROUND_TRIPS: u32 = 10;
const SLOW_DOUBLING_ROUND_TRIPS: u32 = 30;
/// A measurement is refuted once the link has carried this multiple of it without a queue.
const REFUTATION_FACTOR: f64 = 2.5;
/// The time between probes is multiplied by 3 with each one that confirms the capacity.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(8);
/// Without demand no probe refutes a measurement, so it expires. It does so sooner if it is unconfirmed
/// and the node sends less than a quarter of it.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(60);
const IDLE_MEASUREMENT_LIFETIME: Duration = Duration::from_secs(3);
/// Repeats of log entries are sent only while the recent rate is below this share of the limit.
const MAX_REPEAT_UTILIZATION: f64 = 0.67;
/// Unused capacity accumulates for this time, which covers a late wake-up.
const MAX_BURST_TIME: Duration = Duration::from_millis(2);
/// A log that exceeds the limit delays later chunks by at most this time.
const MAX_DEBT_TIME: Duration = Duration::from_millis(100);
/// A queue, or waiting checkpoints on a link with a known capacity, mean saturation after these times.
const SATURATED_QUEUE_AGE: Duration = Duration::from_millis(250);
const SATURATED_BACKLOG_AGE: Duration = Duration::from_secs(2);

/// A busy processor or a slow store also delays writes, and then gives a measurement that is far too low.
/// So a measurement is probed at once, and is trusted only as long as probes reproduce it.
#[derive(Clone, Copy, Debug)]
struct Capacity {
    rate: f64,
    rate_limit: f64,
    measurement_time: Duration,
    probe_interval: Duration,
}

impl Capacity {
    fn is_refuted(&self) -> bool {
        self.rate_limit > REFUTATION_FACTOR * self.rate
    }

    fn is_confirmed(&self) -> bool {
        self.probe_interval > 2 * MIN_PROBE_INTERVAL
    }
}

/// An exponentially weighted average in bytes per second.
#[derive(Default)]
struct AverageRate<const TIME_CONSTANT_MS: u32> {
    rate: f64,
    update_time: Duration,
}

impl<const TIME_CONSTANT_MS: u32> AverageRate<TIME_CONSTANT_MS> {
    const SECONDS: f64 = TIME_CONSTANT_MS as f64 / 1e3;

    fn get_rate(&self, now: Duration) -> f64 {
        self.rate * (-now.saturating_sub(self.update_time).as_secs_f64() / Self::SECONDS).exp()
    }

    fn add_bytes(&mut self, byte_count: u64, now: Duration) {
        *self =
            Self { rate: self.get_rate(now) + byte_count as f64 / Self::SECONDS, update_time: now };
    }
}

#[derive(Default)]
pub(crate) struct UploadControl {
    pub detector: QueueDetector,
    capacity: Option<Capacity>,
    sent_bytes: u64,
    recent_rate: AverageRate<500>,
    reported_rate: AverageRate<5000>,
    /// When a link with the rate limit would have sent all bytes so far.
    idle_time: Duration,
    last_chunk_time: Duration,
    /// Like `last_chunk_time`, without the chunks of the minimum share.
    last_bulk_time: Duration,
    /// When a chunk last had to wait.
    last_wait_time: Duration,
    last_punctual_time: Duration,
}

impl UploadControl {
    /// Returns the limit for all classes together, in bytes per second.
    pub fn get_rate_limit(&self, now: Duration) -> f64 {
        let capacity_limit = self.capacity.map_or(f64::MAX, |capacity| capacity.rate_limit);
        capacity_limit.min(self.get_burst_limit(now))
    }

    fn get_burst_limit(&self, now: Duration) -> f64 {
        BASE_RATE + 2.0 * self.recent_rate.get_rate(now)
    }

    /// Returns whether the link has capacity for bytes that only reduce the tail latency.
    pub fn has_spare_capacity(&self, now: Duration) -> bool {
        self.detector.get_queue_age(now).is_none()
            && self.recent_rate.get_rate(now) < MAX_REPEAT_UTILIZATION * self.get_rate_limit(now)
    }

    /// `backlog_age` is the time for which checkpoint uploads have been in progress without a gap.
    pub fn get_status(&self, now: Duration, backlog_age: Duration) -> LinkStatus {
        let has_old_queue = self.detector.get_queue_age(now) > Some(SATURATED_QUEUE_AGE);
        let capacity = self.capacity.filter(Capacity::is_confirmed);
        LinkStatus {
            upload_capacity: capacity.map(|capacity| capacity.rate as u64),
            upload_rate: self.reported_rate.get_rate(now) as u64,
            is_saturated: has_old_queue
                || capacity.is_some() && backlog_age > SATURATED_BACKLOG_AGE,
        }
    }

    /// Charges a write that `record_write` will get if it succeeds. Returns `WriteSample::sent_bytes`.
    pub fn start_write(&mut self, size: u64, now: Duration) -> u64 {
        self.detector.record_send(now);
        self.detector.detect_queue(now, self.last_bulk_time);
        self.charge_bytes(size, now);
        self.sent_bytes
    }

    pub fn charge_bytes(&mut self, byte_count: u64, now: Duration) {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.get_rate_limit(now));
        let start_time =
            self.idle_time.clamp(now.saturating_sub(MAX_BURST_TIME), now + MAX_DEBT_TIME);
        self.idle_time = start_time + duration;
        self.recent_rate.add_bytes(byte_count, now);
        self.reported_rate.add_bytes(byte_count, now);
        self.sent_bytes += byte_count;
    }

    /// Charges a chunk of at most `size` bytes and returns its size, if one may be sent now.
    pub fn try_send_chunk(&mut self, mut size: u64, now: Duration) -> Option<u64> {
        self.detector.detect_queue(now, self.last_bulk_time);
        if self.idle_time <= now && !self.detector.is_bulk_paused(now) {
            self.last_bulk_time = now;
        } else if now >= self.last_chunk_time + MAX_CHUNK_INTERVAL {
            size = size.min(MIN_SHARE_CHUNK_BYTES);
        } else {
            self.last_wait_time = now;
            return None;
        }
        self.last_chunk_time = now;
        self.charge_bytes(size, now);
        Some(size)
    }

    /// Returns when to call `try_send_chunk` again.
    pub fn get_chunk_delay(&self, now: Duration) -> Duration {
        let pause = if self.detector.is_bulk_paused(now) { MAX_BURST_TIME } else { Duration::ZERO };
        self.idle_time.saturating_sub(now).clamp(pause, MAX_CHUNK_INTERVAL)
    }

    pub fn export_gauges(&self, now: Duration) {
        use metrics::gauge;
        let (rate, probe_interval) = self
            .capacity
            .map(|capacity| (capacity.rate, capacity.probe_interval))
            .unwrap_or_default();
        gauge!("flotilla_link_capacity_bytes_per_second").set(rate);
        gauge!("flotilla_link_probe_interval_seconds").set(probe_interval);
        gauge!("flotilla_link_sent_bytes_per_second").set(self.recent_rate.get_rate(now));
        gauge!("flotilla_upload_rate_bytes_per_second").set(self.get_rate_limit(now));
        gauge!("flotilla_link_latency_threshold_seconds").set(self.detector.get_threshold());
    }

    pub fn record_write(&mut self, sample: WriteSample) {
        let now = sample.end_time;
        match self.detector.record_write(sample, self.last_bulk_time) {
            Observation::Punctual => self.raise_rate_limit(now),
            Observation::Late => {}
            Observation::Capacity(rate) => self.record_capacity(rate.max(MIN_CAPACITY), now),
        }
    }

    fn raise_rate_limit(&mut self, now: Duration) {
        let previous_time = std::mem::replace(&mut self.last_punctual_time, now);
        let is_limited = self.last_wait_time > previous_time || !self.has_spare_capacity(now);
        let burst_limit = self.get_burst_limit(now);
        let Some(capacity) = &mut self.capacity else { return };
        let age = now.saturating_sub(capacity.measurement_time);
        if is_limited && !self.detector.is_bulk_paused(now) {
            let round_trip_count = match capacity.probe_interval > MAX_PROBE_INTERVAL / 4 {
                true => SLOW_DOUBLING_ROUND_TRIPS,
                false => FAST_DOUBLING_ROUND_TRIPS,
            };
            let doubling_time = round_trip_count * self.detector.get_round_trip_time();
            let duration = now.saturating_sub(previous_time).min(doubling_time);
            capacity.rate_limit *= duration.div_duration_f64(doubling_time).exp2();
            if age < capacity.probe_interval {
                capacity.rate_limit = capacity.rate_limit.min(UTILIZATION * capacity.rate);
            }
        }
        let is_idle =
            !capacity.is_confirmed() && self.recent_rate.get_rate(now) < capacity.rate / 4.0;
        let is_expired =
            age > if is_idle { IDLE_MEASUREMENT_LIFETIME } else { MEASUREMENT_LIFETIME };
        if capacity.is_refuted() {
            capacity.probe_interval = Duration::ZERO;
        }
        if capacity.is_refuted() && capacity.rate_limit > burst_limit || is_expired {
            self.capacity = None;
        }
    }

    fn record_capacity(&mut self, rate: f64, now: Duration) {
        let rate_limit = UTILIZATION * rate;
        let new =
            Capacity { rate, rate_limit, measurement_time: now, probe_interval: Duration::ZERO };
        let is_reproduced = |old: &Capacity| {
            !old.is_refuted() && rate > MIN_CAPACITY && (0.6..1.5).contains(&(rate / old.rate))
        };
        let old = self.capacity.filter(is_reproduced);
        if old.is_some() {
            self.detector.record_reproduced_queue();
        }
        self.capacity = Some(match old {
            // The delay began below the known capacity, so such delays may have confirmed it too.
            Some(old) if old.rate_limit < old.rate => {
                Capacity { rate_limit, probe_interval: old.probe_interval / 2, ..old }
            }
            Some(old) => {
                let interval =
                    (3 * old.probe_interval).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
                Capacity { probe_interval: interval, ..new }
            }
            None => new,
        });
    }
}

#[cfg(test)]
mod tests;

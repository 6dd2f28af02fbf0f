//! Detects a queue on the link from the latency of small writes, and measures the link's rate from it.
//!
//! Jitter makes some writes late, whereas a queue makes all of them late. While a queue exists the link
//! is busy, so the bytes sent between the last punctual write before it and the first one after it,
//! divided by that time, are the link's capacity.

use std::collections::VecDeque;
use std::time::Duration;

use crate::LatencyTracker;

/// A write is late if it exceeds the 75th percentile without bulk traffic by this much.
const LATENESS_MARGIN: Duration = Duration::from_micros(500);
/// The number of consecutive late writes that shows a queue. By chance it has a probability of 4^-8.
const MIN_EVIDENCE: u32 = 8;
/// A write that takes twice the threshold counts as this many late ones.
const VERY_LATE_EVIDENCE: u32 = 3;
const MAX_TRACKED_WRITE_COUNT: usize = 256;
/// A lasting queue is measured in periods of this length.
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(400);
/// With bulk traffic paused, a queue either drains or grows. If the latency changes by less than this
/// share of a period, or rises after it has fallen, it is the store's or the path's new latency.
const MAX_STEADY_DRIFT: f64 = 0.03;
/// Batches reach this size only while the log waits for the link, which also keeps the latency steady.
const MIN_BACKLOGGED_WRITE_BYTES: u64 = 256 << 10;
/// Bulk traffic pauses for this time after a queue, in which the threshold is measured again.
const PAUSE_AFTER_QUEUE: Duration = Duration::from_millis(40);
/// A queue without bulk traffic is attributed to the link only if it recurs within this time.
const RECURRENCE_TIMEOUT: Duration = Duration::from_millis(200);

/// Each queue doubles the tolerance, and each one that reproduces a capacity divides it by 3. So on a path with
/// delays of its own, the threshold rises until they are rarely taken for a queue.
const MIN_TOLERANCE: Duration = Duration::from_millis(2);
const MAX_TOLERANCE: Duration = Duration::from_secs(1);
const TOLERANCE_HALF_LIFE: Duration = Duration::from_secs(5);

/// A small write that has succeeded.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WriteSample {
    pub send_time: Duration,
    pub end_time: Duration,
    pub size: u64,
    /// The node's total of uploaded bytes at `send_time`.
    pub sent_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Observation {
    Punctual,
    Late,
    /// A queue has ended or has lasted `MEASUREMENT_PERIOD`, and the link has delivered this many bytes
    /// per second in it.
    Capacity(f64),
}

struct Queue {
    detection_time: Duration,
    /// Whether bulk traffic or a recurrence suggests that the link is the cause.
    is_attributed: bool,
    /// At the start of the current period.
    start_latency: Duration,
    /// Whether the latency has fallen in the previous period.
    was_draining: bool,
}

#[derive(Default)]
pub(crate) struct QueueDetector {
    pub latency: LatencyTracker,
    /// Of the writes that no bulk transfer can have delayed. So a standing queue of bulk traffic never
    /// becomes the baseline.
    unloaded_latency: LatencyTracker,
    /// Or the write that has ended the last period of a queue.
    last_punctual: WriteSample,
    /// The send and end times of the first writes after `last_punctual`. One in flight ends at
    /// `Duration::MAX`.
    later_writes: VecDeque<(Duration, Duration)>,
    /// Added to the threshold, as of `last_punctual`.
    tolerance: Duration,
    queue: Option<Queue>,
    queue_end_time: Option<Duration>,
}

impl QueueDetector {
    /// Returns the latency above which a write is late.
    pub fn get_threshold(&self) -> Duration {
        self.get_round_trip_time() + self.tolerance
    }

    pub fn record_reproduced_queue(&mut self) {
        self.tolerance /= 3;
    }

    /// Returns a time that most writes stay within when the link has no queue.
    pub fn get_round_trip_time(&self) -> Duration {
        self.unloaded_latency.get_p75().min(self.latency.get_p75()) + LATENESS_MARGIN
    }

    /// Returns for how long the current queue has been known.
    pub fn get_queue_age(&self, now: Duration) -> Option<Duration> {
        self.queue.as_ref().map(|queue| now.saturating_sub(queue.detection_time))
    }

    pub fn is_bulk_paused(&self, now: Duration) -> bool {
        self.queue.is_some() || self.has_queue_ended_within(PAUSE_AFTER_QUEUE, now)
    }

    fn has_queue_ended_within(&self, duration: Duration, now: Duration) -> bool {
        self.queue_end_time.is_some_and(|end_time| now < end_time + duration)
    }

    pub fn record_send(&mut self, now: Duration) {
        if self.later_writes.len() < MAX_TRACKED_WRITE_COUNT {
            self.later_writes.push_back((now, Duration::MAX));
        }
    }

    /// A refused write says nothing about a queue.
    pub fn record_failure(&mut self, send_time: Duration) {
        if let Some(index) = self.later_writes.iter().position(|write| write.0 == send_time) {
            self.later_writes.remove(index);
        }
    }

    /// Counts the writes in flight too, because a long queue also delays their responses.
    /// `last_bulk_time` is when bulk traffic last used the link.
    pub fn detect_queue(&mut self, now: Duration, last_bulk_time: Duration) {
        let (None, Some(&(first_send_time, _))) = (&self.queue, self.later_writes.front()) else {
            return;
        };
        let threshold = self.get_threshold();
        let (mut evidence, mut is_lasting) = (0, false);
        for &(send_time, end_time) in &self.later_writes {
            let latency = end_time.min(now).saturating_sub(send_time);
            if latency > threshold {
                evidence += if latency > 2 * threshold { VERY_LATE_EVIDENCE } else { 1 };
                // A pause of this process delays only the writes in flight, which span one threshold.
                is_lasting |= send_time > first_send_time + 2 * threshold;
            }
        }
        if evidence >= MIN_EVIDENCE && is_lasting {
            let is_attributed = last_bulk_time > self.last_punctual.send_time
                || self.has_queue_ended_within(RECURRENCE_TIMEOUT, now);
            metrics::counter!("flotilla_link_queues_total").increment(1);
            self.queue = Some(Queue {
                detection_time: now,
                is_attributed,
                start_latency: Duration::ZERO,
                was_draining: false,
            });
        }
    }

    pub fn record_write(&mut self, sample: WriteSample, last_bulk_time: Duration) -> Observation {
        let (now, threshold) = (sample.end_time, self.get_threshold());
        let latency = now.saturating_sub(sample.send_time);
        self.latency.record_latency(latency);
        if self.queue.is_none() && sample.send_time >= last_bulk_time + self.get_round_trip_time() {
            self.unloaded_latency.record_latency(latency);
        }
        if sample.send_time < self.last_punctual.send_time {
            return Observation::Late;
        }
        if latency <= threshold {
            let capacity = self.measure_capacity(sample);
            let age = now.saturating_sub(self.last_punctual.end_time);
            if self.queue.take().is_none() {
                self.tolerance = self
                    .tolerance
                    .div_f64(age.min(MAX_TOLERANCE).div_duration_f64(TOLERANCE_HALF_LIFE).exp2());
            } else {
                self.tolerance = (2 * self.tolerance).clamp(MIN_TOLERANCE, MAX_TOLERANCE);
                self.queue_end_time = Some(now);
            }
            self.last_punctual = sample;
            self.later_writes.retain(|(send_time, _)| *send_time > sample.send_time);
            return capacity.unwrap_or(Observation::Punctual);
        }
        let write = self.later_writes.iter_mut().find(|write| write.0 == sample.send_time);
        write.into_iter().for_each(|write| write.1 = now);
        self.detect_queue(now, last_bulk_time);
        let capacity = self.measure_capacity(sample);
        let period = now.saturating_sub(self.last_punctual.end_time);
        let Some(queue) = self.queue.as_mut().filter(|_| period >= MEASUREMENT_PERIOD) else {
            return Observation::Late;
        };
        self.last_punctual = sample;
        queue.is_attributed = true;
        let end_latency = self.latency.get_recent_median();
        let start_latency = std::mem::replace(&mut queue.start_latency, end_latency);
        let was_draining = std::mem::replace(&mut queue.was_draining, end_latency < start_latency);
        let is_steady = start_latency.abs_diff(end_latency) < period.mul_f64(MAX_STEADY_DRIFT);
        if (is_steady || was_draining && !queue.was_draining)
            && sample.size < MIN_BACKLOGGED_WRITE_BYTES
        {
            self.latency.discard_old_samples();
            self.unloaded_latency = self.latency.clone();
            return Observation::Late;
        }
        capacity.unwrap_or(Observation::Late)
    }

    fn measure_capacity(&self, sample: WriteSample) -> Option<Observation> {
        self.queue.as_ref().filter(|queue| queue.is_attributed)?;
        let duration = sample.end_time.saturating_sub(self.last_punctual.end_time);
        let byte_count = sample.sent_bytes.saturating_sub(self.last_punctual.sent_bytes);
        (duration > self.get_threshold())
            .then(|| Observation::Capacity(byte_count as f64 / duration.as_secs_f64()))
    }
}

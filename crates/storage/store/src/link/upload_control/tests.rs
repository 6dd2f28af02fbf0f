//! Runs `UploadControl` against a model of a node's uploads, a link with a queue, and the store.

use std::collections::BTreeMap;

use super::*;

const STEP: Duration = Duration::from_millis(1);
const BATCH_INTERVAL_MS: u64 = 3;

#[derive(Clone, Copy)]
struct Conditions {
    link_rate: f64,
    /// Without repeats.
    log_rate: f64,
    /// It arrives once a second.
    bulk_rate: f64,
    added_delay_ms: f64,
    /// The mean of an exponentially distributed delay of each request.
    jitter_ms: f64,
    /// How often per second all requests are delayed by 5-20 ms, for 20-80 ms, times `disturbance_scale`.
    disturbance_frequency: f64,
    disturbance_scale: f64,
}

const STANDARD: Conditions = Conditions {
    link_rate: 2e9,
    log_rate: 5.6e6,
    bulk_rate: 16e6,
    added_delay_ms: 0.0,
    jitter_ms: 0.0,
    disturbance_frequency: 0.0,
    disturbance_scale: 1.0,
};

#[derive(Debug, Default)]
struct Report {
    /// Of the time that log uploads waited in the link's queue.
    queueing_p99_ms: f64,
    bulk_rate: f64,
    /// Shares of the batches.
    repeat_share: f64,
    saturated_share: f64,
    capacity: Option<u64>,
}

#[derive(Default)]
struct Model {
    control: UploadControl,
    random_state: u64,
    now: Duration,
    link_idle_time: Duration,
    waiting_bytes: f64,
    backlog_start_time: Duration,
    disturbance: (Duration, f64),
    writes: BTreeMap<Duration, WriteSample>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut model = Self { random_state: seed, ..Self::default() };
        model.run(STANDARD, 5);
        model
    }

    fn generate_fraction(&mut self) -> f64 {
        self.random_state = self.random_state.wrapping_mul(6364136223846793005).wrapping_add(1);
        (self.random_state >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns the time in the queue.
    fn transmit(&mut self, byte_count: f64, conditions: Conditions) -> Duration {
        let start_time = self.link_idle_time.max(self.now);
        self.link_idle_time =
            start_time + Duration::from_secs_f64(byte_count / conditions.link_rate);
        start_time - self.now
    }

    fn send_batch(&mut self, conditions: Conditions, has_repeats: bool) -> Duration {
        let mean_bytes = conditions.log_rate * BATCH_INTERVAL_MS as f64 / 1e3;
        let size = mean_bytes * (0.3 + 1.4 * self.generate_fraction() + f64::from(has_repeats));
        let sent_bytes = self.control.start_write(size as u64, self.now);
        let queueing_time = self.transmit(size, conditions);
        let delay_ms = 5.0 + 5.0 * self.generate_fraction() + conditions.added_delay_ms
            - conditions.jitter_ms * (1.0 - self.generate_fraction()).ln()
            + if self.now < self.disturbance.0 { self.disturbance.1 } else { 0.0 };
        let end_time = self.link_idle_time + Duration::from_secs_f64(delay_ms / 1e3);
        self.writes.insert(
            end_time,
            WriteSample { send_time: self.now, end_time, size: size as u64, sent_bytes },
        );
        queueing_time
    }

    fn run(&mut self, conditions: Conditions, seconds: u64) -> Report {
        let (mut report, mut queueing_times) = (Report::default(), Vec::new());
        let batch_share = BATCH_INTERVAL_MS as f64 / (1000 * seconds) as f64;
        for step in 0..1000 * seconds {
            self.now += STEP;
            while let Some(write) = self.writes.first_entry().filter(|e| *e.key() <= self.now) {
                self.control.record_write(write.remove());
            }
            if self.generate_fraction() < conditions.disturbance_frequency / 1e3 {
                let scale = conditions.disturbance_scale;
                let duration = STEP.mul_f64(scale * (20.0 + 60.0 * self.generate_fraction()));
                self.disturbance =
                    (self.now + duration, scale * (5.0 + 15.0 * self.generate_fraction()));
            }
            if self.waiting_bytes <= 0.0 {
                self.backlog_start_time = self.now;
            }
            if step % 1000 == 0 {
                self.waiting_bytes += conditions.bulk_rate;
            }
            if step % BATCH_INTERVAL_MS == 0 {
                let has_repeats = self.control.has_spare_capacity(self.now);
                queueing_times.push(self.send_batch(conditions, has_repeats));
                let status = self.control.get_status(self.now, self.now - self.backlog_start_time);
                report.repeat_share += f64::from(has_repeats) * batch_share;
                report.saturated_share += f64::from(status.is_saturated) * batch_share;
                report.capacity = status.upload_capacity;
            }
            let chunk_bytes = (self.control.get_rate_limit(self.now) / 1e3).clamp(8e3, 128e3);
            while self.waiting_bytes > 0.0
                && let Some(chunk_bytes) = self.control.try_send_chunk(chunk_bytes as u64, self.now)
            {
                let chunk_bytes = chunk_bytes as f64;
                self.transmit(chunk_bytes, conditions);
                self.waiting_bytes -= chunk_bytes;
                report.bulk_rate += chunk_bytes / seconds as f64;
            }
        }
        queueing_times.sort();
        report.queueing_p99_ms =
            queueing_times[queueing_times.len() * 99 / 100].as_secs_f64() * 1e3;
        report
    }
}

/// Checks the report of the 3rd to the 120th second after a change from `STANDARD` to `conditions`.
fn check_conditions(conditions: Conditions, is_expected: impl Fn(&Report) -> bool) {
    for seed in 1..=5 {
        let mut model = Model::new(seed);
        model.run(conditions, 3);
        let report = model.run(conditions, 117);
        assert!(is_expected(&report), "seed {seed}: {report:.2?}");
    }
}

#[test]
fn fast_link_carries_any_demand_and_all_repeats() {
    for (log_rate, bulk_rate) in [(5.6e6, 16e6), (110e6, 500e6)] {
        check_conditions(Conditions { log_rate, bulk_rate, ..STANDARD }, |report| {
            report.bulk_rate > 0.99 * bulk_rate
                && report.repeat_share > 0.99
                && report.saturated_share == 0.0
        });
    }
}

#[test]
fn link_below_the_demand_is_measured_and_has_no_standing_queue() {
    for (link_rate, max_queueing_ms) in [(7e6, 12.0), (10e6, 2.0), (21e6, 2.0)] {
        check_conditions(Conditions { link_rate, ..STANDARD }, |report| {
            report.queueing_p99_ms < max_queueing_ms
                && report.bulk_rate > 0.7 * link_rate - STANDARD.log_rate
                && report.repeat_share < 0.02
                && report.saturated_share > 0.95
                && report
                    .capacity
                    .is_some_and(|rate| (0.8..1.2).contains(&(rate as f64 / link_rate)))
        });
    }
}

#[test]
fn bursts_build_no_queue_on_a_link_with_jitter() {
    for link_rate in [40e6, 80e6, 300e6] {
        check_conditions(Conditions { link_rate, jitter_ms: 3.0, ..STANDARD }, |report| {
            report.queueing_p99_ms < 4.0
                && report.bulk_rate > 15.8e6
                && report.saturated_share < 0.01
        });
    }
}

#[test]
fn slower_store_is_no_slow_link() {
    check_conditions(Conditions { added_delay_ms: 35.0, ..STANDARD }, |report| {
        report.bulk_rate > 15.8e6 && report.repeat_share > 0.97 && report.saturated_share < 0.01
    });
}

#[test]
fn delays_with_another_cause_do_not_collapse_the_rate() {
    let conditions = Conditions { disturbance_frequency: 4.0, bulk_rate: 300e6, ..STANDARD };
    check_conditions(conditions, |report| {
        report.bulk_rate > 295e6 && report.repeat_share > 0.95 && report.saturated_share < 0.01
    });
}

#[test]
fn overloaded_store_does_not_starve_checkpoints() {
    for disturbance_scale in [3.0, 10.0, 30.0] {
        let conditions = Conditions {
            disturbance_frequency: 3.0,
            disturbance_scale,
            log_rate: 1e6,
            bulk_rate: 60e6,
            ..STANDARD
        };
        check_conditions(conditions, |report| report.bulk_rate > 40e6);
    }
}

#[test]
fn rate_recovers_with_the_link() {
    let mut model = Model::new(1);
    model.run(Conditions { link_rate: 10e6, ..STANDARD }, 60);
    model.run(STANDARD, 12);
    let report = model.run(STANDARD, 5);
    assert!(report.capacity.is_none() && report.repeat_share > 0.99, "{report:?}");
}

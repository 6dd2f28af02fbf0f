//! Measures how much load this node can serve. It does no I/O. See `journal/measured-capacity.md`.

use std::time::Duration;

use flotilla_cluster::{Capacity, MAX_ORPHAN_WEIGHT};
use flotilla_engine::Saturation;
use flotilla_runtime::ProcessorTimes;

/// Longer than the processor time of an import or a merge.
const AVERAGING_TIME: Duration = Duration::from_secs(5);
/// The node is busy while its requests wait for this long, and less than this fraction of its processor is idle.
const BUSY_WAIT: Duration = Duration::from_millis(2);
const BUSY_IDLE_SHARE: f32 = 0.1;
/// Or while its host takes this fraction of the time in which its cores have work. Jobs then start at once on idle
/// cores, and wait in the middle, as do the log and the checkpoints.
const BUSY_STOLEN_SHARE: f32 = 0.4;
/// It is overloaded after this much more busy time than other time. Time with refusals counts twice.
const OVERLOAD_EVIDENCE: Duration = Duration::from_secs(4);
/// It then asks for relief for this time, with the capacity that it has measured before any shard has left.
const OVERLOAD_TIME: Duration = Duration::from_secs(3);
/// It is starved once its requests have waited for this time while other processes had most of its processor.
const STARVATION_EVIDENCE: Duration = Duration::from_millis(1500);
/// For this time the node relies on a limit that it has met beside idle cores, and keeps a shard that it took as relief.
pub(super) const LIMIT_RETENTION: Duration = Duration::from_secs(600);
/// The requests that have waited for new shards need the processor for up to this time.
const RECOVERY_TIME: Duration = Duration::from_secs(5);
/// Each change of the weight makes standbys fetch shards, so the weight must be this far off, for this long.
const WEIGHT_TOLERANCE: f64 = 1.7;
const WEIGHT_EVIDENCE: Duration = Duration::from_secs(5);

/// What has happened since the previous sample.
pub(super) struct Sample {
    pub interval: Duration,
    pub times: ProcessorTimes,
    pub saturation: Saturation,
    pub offered_load: f64,
    /// A new shard brings a replay and the requests that have waited for it. They show no lack of capacity.
    /// A takeover that is under way counts too.
    pub has_new_shard: bool,
}

#[derive(Default)]
pub(super) struct CapacityMeter {
    /// The sum of the intervals.
    time: Duration,
    last_times: Option<ProcessorTimes>,
    latest: Capacity,
    average: Capacity,
    is_refusing: bool,
    recovery_end_time: Duration,
    busy_time: Duration,
    starved_time: Duration,
    /// The end of the overload, and the load that the node served at its start.
    overload: Option<(Duration, f32)>,
    /// Until when, and how many. A quota, a host or the store can limit a node whose cores look idle.
    unusable_cores: Option<(Duration, f32)>,
    pub is_limited: bool,
    wrong_weight_time: Duration,
}

impl CapacityMeter {
    pub fn record_sample(&mut self, sample: Sample) {
        let Sample { interval, times, saturation, offered_load, has_new_shard } = sample;
        let Some(last_times) = self.last_times.replace(times) else { return };
        self.time += interval;
        let (now, core_count) = (self.time, times.core_count as f32);
        let used_cores = times.used.saturating_sub(last_times.used).div_duration_f32(interval);
        let idle_cores = times.idle.saturating_sub(last_times.idle).div_duration_f32(interval);
        // A host takes cores only while they have work, so further load would lose the same fraction.
        let stolen_time = times.stolen.saturating_sub(last_times.stolen);
        let active_time = stolen_time + times.busy.saturating_sub(last_times.busy);
        let stolen_share = stolen_time.div_duration_f32(active_time.max(interval));
        let idle_cores = idle_cores * (1.0 - stolen_share);
        let idle_cores = idle_cores.min(core_count - used_cores).max(0.0);
        let previous_load = self.latest.served_load;
        self.latest = Capacity {
            served_load: (offered_load * (1.0 - saturation.refused_share)) as f32,
            used_cores,
            idle_cores,
            core_count,
            processor_share: (used_cores + idle_cores) / core_count,
            ..Capacity::default()
        };
        let (Self { latest, average, .. }, share) =
            (&mut *self, interval.div_duration_f32(AVERAGING_TIME.min(now)).min(1.0));
        average.served_load += (latest.served_load - average.served_load) * share;
        average.used_cores += (used_cores - average.used_cores) * share;
        average.idle_cores += (idle_cores - average.idle_cores) * share;
        average.processor_share += (latest.processor_share - average.processor_share) * share;

        let is_full = idle_cores < BUSY_IDLE_SHARE * (used_cores + idle_cores);
        let has_waits = saturation.is_refusing || is_full && saturation.processor_wait >= BUSY_WAIT;
        // A host's load passes within seconds, so it costs the node only its busy shards.
        let is_busy = has_waits || stolen_share >= BUSY_STOLEN_SHARE;
        self.is_refusing = saturation.is_refusing;
        self.starved_time = match has_waits && self.latest.is_starved() {
            true => self.starved_time + interval,
            false => Duration::ZERO,
        };
        self.overload.take_if(|(end_time, _)| now >= *end_time);
        self.unusable_cores.take_if(|(end_time, _)| now >= *end_time);
        // Refusals outlast their cause, so cores that were idle during them may prove usable.
        self.unusable_cores.iter_mut().for_each(|(_, cores)| *cores = cores.min(idle_cores));
        self.busy_time = match is_busy {
            _ if has_new_shard || self.overload.is_some() => Duration::ZERO,
            true => self.busy_time + interval * (1 + u32::from(saturation.is_refusing)),
            false => self.busy_time.saturating_sub(interval),
        };
        if self.busy_time >= OVERLOAD_EVIDENCE {
            let served_load = previous_load.midpoint(self.latest.served_load);
            self.overload = Some((now + OVERLOAD_TIME, served_load));
            // Its earlier figures were those of a faster node, or of cheaper requests.
            self.average = Capacity { served_load, ..self.latest };
            self.unusable_cores = Some((now + LIMIT_RETENTION, idle_cores));
        }
        if has_new_shard {
            (self.wrong_weight_time, self.recovery_end_time) =
                (Duration::ZERO, now + RECOVERY_TIME);
        }
    }

    /// Returns whether new shards leave this node no processor time for work that can wait.
    pub fn is_recovering(&self) -> bool {
        self.time < self.recovery_end_time && self.latest.idle_cores < self.latest.used_cores / 2.0
    }

    /// Returns whether other processes have most of this node's processor, and its requests wait for that.
    pub fn is_starved(&self) -> bool {
        self.starved_time >= STARVATION_EVIDENCE
    }

    /// A loss counts at once, and a gain only in the average.
    pub fn get_capacity(&self) -> Capacity {
        let Self { latest, average, is_limited, .. } = *self;
        let processor_share = average.processor_share.min(latest.processor_share);
        let available_cores = processor_share * latest.core_count;
        let idle_cores = average.idle_cores.min(available_cores - average.used_cores)
            - self.unusable_cores.map_or(0.0, |(_, cores)| cores);
        let capacity = Capacity { processor_share, is_limited, idle_cores: 0.0, ..latest };
        match self.overload {
            Some((_, served_load)) => Capacity { served_load, is_overloaded: true, ..capacity },
            None => Capacity {
                served_load: average.served_load,
                used_cores: average.used_cores,
                idle_cores: if self.is_refusing { 0.0 } else { idle_cores.max(0.0) },
                ..capacity
            },
        }
    }

    /// Returns the weight that replaces `weight`, given this node's idle cores as `idle_ratio` of its peers'.
    pub fn update_weight(&mut self, weight: u8, idle_ratio: f64, interval: Duration) -> Option<u8> {
        let exact_weight = (idle_ratio * f64::from(MAX_ORPHAN_WEIGHT)).max(1.0);
        let is_wrong = (exact_weight / f64::from(weight)).ln().abs() > WEIGHT_TOLERANCE.ln();
        self.wrong_weight_time =
            if is_wrong { self.wrong_weight_time + interval } else { Duration::ZERO };
        (self.wrong_weight_time >= WEIGHT_EVIDENCE).then(|| 1 << exact_weight.log2().round() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(500);
    const WAITING: Saturation = Saturation {
        processor_wait: Duration::from_millis(10),
        page_wait: Duration::ZERO,
        is_refusing: false,
        refused_share: 0.0,
    };
    const REFUSING: Saturation = Saturation { is_refusing: true, refused_share: 0.25, ..WAITING };

    /// The node has one core and a load of 1,000. `cores` are the used and the idle ones.
    fn record_samples(
        meter: &mut CapacityMeter,
        count: usize,
        cores: [f32; 2],
        saturation: Saturation,
        has_new_shard: bool,
    ) {
        for _ in 0..count {
            let mut times = *meter.last_times.get_or_insert_default();
            times.used += INTERVAL.mul_f32(cores[0]);
            times.idle += INTERVAL.mul_f32(cores[1]);
            times.core_count = 1;
            let (interval, offered_load) = (INTERVAL, 1000.0);
            meter.record_sample(Sample {
                interval,
                times,
                saturation,
                offered_load,
                has_new_shard,
            });
        }
    }

    #[test]
    fn short_bursts_slow_sql_and_takeovers_are_no_overload() {
        let mut meter = CapacityMeter::default();
        for _ in 0..10 {
            record_samples(&mut meter, 5, [1.0, 0.0], WAITING, false);
            record_samples(&mut meter, 20, [1.0, 0.0], Saturation::default(), false);
            record_samples(&mut meter, 20, [1.0, 0.0], REFUSING, true);
        }
        assert!(meter.unusable_cores.is_none() && !meter.is_starved());
        record_samples(&mut meter, 4, [1.0, 0.0], REFUSING, false);
        let capacity = meter.get_capacity();
        assert!(capacity.is_overloaded && capacity.served_load == 750.0, "{capacity:?}");
    }

    #[test]
    fn cores_that_were_idle_during_refusals_are_no_capacity() {
        let mut meter = CapacityMeter::default();
        record_samples(&mut meter, 4, [0.5, 0.5], REFUSING, false);
        for (count, expected_cores) in [(200, 0.25), (1200, 0.75)] {
            record_samples(&mut meter, count, [0.25, 0.75], Saturation::default(), false);
            assert!((meter.get_capacity().idle_cores - expected_cores).abs() < 0.01);
        }
    }

    #[test]
    fn cores_that_the_node_has_used_since_its_refusals_are_capacity_again() {
        let mut meter = CapacityMeter::default();
        record_samples(&mut meter, 4, [0.75, 0.25], REFUSING, false);
        record_samples(&mut meter, 1, [1.0, 0.0], Saturation::default(), false);
        record_samples(&mut meter, 200, [0.75, 0.25], Saturation::default(), false);
        assert!((meter.get_capacity().idle_cores - 0.25).abs() < 0.01);
    }

    #[test]
    fn node_whose_host_takes_its_cores_is_overloaded_beside_idle_ones() {
        let mut meter = CapacityMeter::default();
        for count in 0..9 {
            let [used, idle, stolen] = [2, 2, 4].map(|cores| INTERVAL * cores * count);
            meter.record_sample(Sample {
                interval: INTERVAL,
                times: ProcessorTimes { used, idle, busy: used, stolen, core_count: 8 },
                saturation: Saturation::default(),
                offered_load: 1000.0,
                has_new_shard: false,
            });
        }
        let capacity = meter.get_capacity();
        assert!(capacity.is_overloaded && capacity.processor_share < 0.34, "{capacity:?}");
    }

    #[test]
    fn node_is_starved_only_if_its_requests_wait() {
        let mut meter = CapacityMeter::default();
        record_samples(&mut meter, 20, [0.3, 0.0], Saturation::default(), false);
        assert!(!meter.is_starved());
        record_samples(&mut meter, 3, [0.3, 0.0], WAITING, true);
        assert!(meter.is_starved());
    }
}

//! The load of each shard that this node owns.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_format::ShardId;
use flotilla_shard::Work;

/// The time constant of the moving average.
const AVERAGING_SECONDS: f64 = 5.0;
/// These bytes of records add as much load as a request. They cost about the same processor time.
const BYTES_PER_REQUEST: f64 = 16384.0;

#[derive(Clone, Copy, Default)]
struct Average {
    /// See `ShardLoad`.
    load: f64,
    /// The time that `load` stands for, up to `AVERAGING_SECONDS`.
    seconds: f64,
}

#[derive(Default)]
pub(super) struct LoadMeter {
    averages: BTreeMap<ShardId, Average>,
    /// For how long writes have waited for checkpoints without a break.
    waiting_time: Duration,
    /// The share of the time in which this node was behind a peer.
    delayed_share: f64,
    request_rate: f64,
}

impl LoadMeter {
    pub fn get_load(&self, shard: ShardId) -> f64 {
        self.averages.get(&shard).map_or(0.0, |average| average.load)
    }

    pub fn get_request_rate(&self) -> f64 {
        self.request_rate
    }

    /// Returns whether writes have waited for so long that the averages show their load.
    pub fn has_waiting_writes(&self) -> bool {
        self.waiting_time.as_secs_f64() >= AVERAGING_SECONDS
    }

    pub fn is_saturated(&self) -> bool {
        self.has_waiting_writes() || self.delayed_share > 0.5
    }

    pub fn record_pressure(&mut self, is_awaited: bool, is_delayed: bool, interval: Duration) {
        self.waiting_time = if is_awaited { self.waiting_time + interval } else { Duration::ZERO };
        self.delayed_share +=
            (f64::from(is_delayed) - self.delayed_share) * get_sample_share(interval);
    }

    /// Continues the average of the shard's previous owner.
    pub fn set_load(&mut self, shard: ShardId, load: f64) {
        self.averages.insert(shard, Average { load, seconds: AVERAGING_SECONDS });
    }

    /// `works` has that of every owned shard in the last `interval`. A shard's first work is
    /// ignored, because it includes the requests that waited for the shard. Returns the load of the others in that interval.
    pub fn record_work(
        &mut self,
        works: impl Iterator<Item = (ShardId, Work)>,
        interval: Duration,
    ) -> f64 {
        let (sample_share, mut request_count) = (get_sample_share(interval), 0);
        let (interval, mut total_count) = (interval.as_secs_f64().max(0.001), 0.0);
        let update_average = |(shard, work): (ShardId, Work)| {
            request_count += work.request_count;
            let count = work.request_count as f64 + work.record_bytes as f64 / BYTES_PER_REQUEST;
            let average = self.averages.get(&shard).map(|average| {
                total_count += count;
                let seconds = (average.seconds + interval).min(AVERAGING_SECONDS).max(interval);
                let load = average.load + (count - average.load * interval) / seconds;
                Average { load, seconds }
            });
            (shard, average.unwrap_or_default())
        };
        self.averages = works.map(update_average).collect();
        self.request_rate += (request_count as f64 / interval - self.request_rate) * sample_share;
        total_count / interval
    }
}

fn get_sample_share(interval: Duration) -> f64 {
    (interval.as_secs_f64() / AVERAGING_SECONDS).min(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_shard_has_its_load_after_the_second_count_and_an_old_one_changes_slowly() {
        let (mut meter, new_shard, old_shard) = (LoadMeter::default(), ShardId(0), ShardId(1));
        meter.set_load(old_shard, 100.0);
        let create_work = |request_count| Work { request_count, record_bytes: 0 };
        for (count, expected_loads) in [(5000, [0.0, 80.0]), (50, [50.0, 64.0]), (30, [40.0, 51.2])]
        {
            let counts = [(new_shard, create_work(count)), (old_shard, create_work(0))];
            meter.record_work(counts.into_iter(), Duration::from_secs(1));
            assert_eq!([new_shard, old_shard].map(|shard| meter.get_load(shard)), expected_loads);
        }
        meter.record_work([(new_shard, create_work(0))].into_iter(), Duration::from_secs(1));
        assert_eq!(meter.get_load(old_shard), 0.0);
    }
}

//! The load of each shard that this node owns.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_format::ShardId;

/// The time constant of the moving average.
const AVERAGING_SECONDS: f64 = 5.0;

#[derive(Clone, Copy, Default)]
struct Average {
    /// Requests per second.
    load: f64,
    /// The time that `load` stands for, up to `AVERAGING_SECONDS`.
    seconds: f64,
}

#[derive(Default)]
pub(super) struct LoadMeter {
    averages: BTreeMap<ShardId, Average>,
    /// For how long writes have waited for checkpoints without a break.
    waiting_time: Duration,
}

impl LoadMeter {
    pub fn get_load(&self, shard: ShardId) -> f64 {
        self.averages.get(&shard).map_or(0.0, |average| average.load)
    }

    /// Returns whether writes have waited for so long that the averages show their load.
    pub fn is_saturated(&self) -> bool {
        self.waiting_time.as_secs_f64() >= AVERAGING_SECONDS
    }

    pub fn record_backlog(&mut self, is_awaited: bool, interval: Duration) {
        self.waiting_time = if is_awaited { self.waiting_time + interval } else { Duration::ZERO };
    }

    /// Continues the average of the shard's previous owner.
    pub fn set_load(&mut self, shard: ShardId, load: f64) {
        self.averages.insert(shard, Average { load, seconds: AVERAGING_SECONDS });
    }

    /// `counts` has the requests of every owned shard in the last `interval`. A shard's first count is
    /// ignored, because it includes the requests that waited for the shard.
    pub fn record_counts(
        &mut self,
        counts: impl Iterator<Item = (ShardId, u64)>,
        interval: Duration,
    ) {
        let interval = interval.as_secs_f64().max(0.001);
        let update_average = |(shard, count): (ShardId, u64)| {
            let average = self.averages.get(&shard).map(|average| {
                let seconds = (average.seconds + interval).min(AVERAGING_SECONDS).max(interval);
                let load = average.load + (count as f64 - average.load * interval) / seconds;
                Average { load, seconds }
            });
            (shard, average.unwrap_or_default())
        };
        self.averages = counts.map(update_average).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_shard_has_its_load_after_the_second_count_and_an_old_one_changes_slowly() {
        let (mut meter, new_shard, old_shard) = (LoadMeter::default(), ShardId(0), ShardId(1));
        meter.set_load(old_shard, 100.0);
        for (count, expected_loads) in [(5000, [0.0, 80.0]), (50, [50.0, 64.0]), (30, [40.0, 51.2])]
        {
            let counts = [(new_shard, count), (old_shard, 0)];
            meter.record_counts(counts.into_iter(), Duration::from_secs(1));
            assert_eq!([new_shard, old_shard].map(|shard| meter.get_load(shard)), expected_loads);
        }
        meter.record_counts([(new_shard, 0)].into_iter(), Duration::from_secs(1));
        assert_eq!(meter.get_load(old_shard), 0.0);
    }
}

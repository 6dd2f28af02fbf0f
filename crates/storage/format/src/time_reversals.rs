//! Where the times of a database's commits run backwards, as after the correction of a clock.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::Sequence;

/// Beyond it, the oldest two are merged.
const MAX_REVERSAL_COUNT: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TimeReversal {
    times_ms: Range<u64>,
    sequences: RangeInclusive<Sequence>,
}

/// It covers each record of a shard whose time precedes that of an earlier commit of its database. It may cover other
/// records too, so it only tells a replay where to look.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeReversals(Vec<TimeReversal>);

impl TimeReversal {
    fn merge_with(&mut self, Self { times_ms, sequences }: Self) {
        self.times_ms =
            times_ms.start.min(self.times_ms.start)..times_ms.end.max(self.times_ms.end);
        self.sequences = *self.sequences.start()..=*sequences.end();
    }
}

impl TimeReversals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Call it for the records in their order. `last_commit_at_ms` is that of the database before the record.
    pub fn add_record(&mut self, sequence: Sequence, unix_time_ms: u64, last_commit_at_ms: u64) {
        if unix_time_ms >= last_commit_at_ms {
            return;
        }
        let reversal = TimeReversal {
            times_ms: unix_time_ms..last_commit_at_ms,
            sequences: sequence..=sequence,
        };
        match self.0.last_mut() {
            Some(last)
                if last.times_ms.start < last_commit_at_ms && unix_time_ms < last.times_ms.end =>
            {
                last.merge_with(reversal)
            }
            _ => self.0.push(reversal),
        }
        if self.0.len() > MAX_REVERSAL_COUNT {
            let second = self.0.remove(1);
            self.0[0].merge_with(second);
        }
    }

    /// Returns the records that may have a time up to `time_ms`, although they follow a later commit of their database.
    pub fn list_crossing_records(&self, time_ms: u64) -> Vec<RangeInclusive<Sequence>> {
        let reversals = self.0.iter().filter(|reversal| reversal.times_ms.contains(&time_ms));
        reversals.map(|reversal| reversal.sequences.clone()).collect()
    }

    pub fn remove_expired(&mut self, start_time_ms: u64) {
        self.0.retain(|reversal| reversal.times_ms.end > start_time_ms);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn every_reversed_record_is_covered_by_a_bounded_list(
            records in prop::collection::vec((0..2000u64, 0..6u64), 0..200),
        ) {
            let mut reversals = TimeReversals::default();
            let records = Vec::from_iter(Sequence(1).iterate_upward().zip(records));
            for &(sequence, (time_ms, error_ms)) in &records {
                reversals.add_record(sequence, time_ms, time_ms + error_ms);
            }
            prop_assert!(reversals.0.len() <= MAX_REVERSAL_COUNT);
            for (sequence, (time_ms, error_ms)) in records {
                for time_ms in time_ms..time_ms + error_ms {
                    let ranges = reversals.list_crossing_records(time_ms);
                    prop_assert!(ranges.iter().any(|range| range.contains(&sequence)));
                }
            }
        }
    }
}

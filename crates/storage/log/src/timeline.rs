//! When recent entries passed a stage of the log, for the trace of a commit's phases.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_format::Lsn;

/// About a second of batches.
const MAX_STEP_COUNT: usize = 1024;

/// Entries pass a stage in the order of their LSNs.
#[derive(Default)]
pub(crate) struct Timeline {
    /// The highest LSN that had passed at each time, in ascending order.
    steps: VecDeque<(Lsn, Duration)>,
    /// The highest LSN whose step has been removed.
    expired_lsn: Lsn,
}

impl Timeline {
    pub fn record_progress(&mut self, lsn: Lsn, now: Duration) {
        if lsn <= self.steps.back().map_or(self.expired_lsn, |step| step.0) {
            return;
        }
        if self.steps.len() == MAX_STEP_COUNT {
            self.expired_lsn = self.steps.pop_front().expect("the timeline is full").0;
        }
        self.steps.push_back((lsn, now));
    }

    pub fn find_time(&self, lsn: Lsn) -> Option<Duration> {
        let step = self.steps.get(self.steps.partition_point(|step| step.0 < lsn))?;
        (lsn > self.expired_lsn).then_some(step.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_has_the_time_of_its_first_step_until_that_expires() {
        let mut timeline = Timeline::default();
        for (lsn, seconds) in [(2, 1), (1, 2), (2, 3), (4, 4)] {
            timeline.record_progress(Lsn(lsn), Duration::from_secs(seconds));
        }
        let list_seconds = |timeline: &Timeline| {
            [1, 2, 3, 4, 5].map(|lsn| timeline.find_time(Lsn(lsn)).map(|time| time.as_secs()))
        };
        assert_eq!(list_seconds(&timeline), [Some(1), Some(1), Some(4), Some(4), None]);
        for lsn in 1..MAX_STEP_COUNT as u64 {
            timeline.record_progress(Lsn(4 + lsn), Duration::from_secs(5));
        }
        assert_eq!(list_seconds(&timeline), [None, None, Some(4), Some(4), Some(5)]);
    }
}

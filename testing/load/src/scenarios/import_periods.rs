//! Identifies the commits that may have waited for an import into their own database.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::run::recorder::{Class, Sample};

/// By database index.
pub struct ImportPeriods(BTreeMap<u32, Vec<Range<Duration>>>);

impl ImportPeriods {
    pub fn from_samples(samples: &[Sample]) -> Self {
        let mut periods: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for import in samples.iter().filter(|sample| sample.class == Class::Import) {
            let period = import.get_scheduled_time()..import.get_end_time();
            periods.entry(import.database).or_default().push(period);
        }
        Self(periods)
    }

    pub fn overlaps_commit(&self, commit: &Sample) -> bool {
        self.0
            .get(&commit.database)
            .into_iter()
            .flatten()
            .any(|period| commit.overlaps_period(period))
    }
}

//! Runs one seed, or many in parallel.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;

use flotilla_runtime::mutation::{Mutation, set_mutation};
use parking_lot::Mutex;

use crate::executor::run_to_completion;
use crate::failure::Failure;
use crate::scenarios::Scenario;
use crate::statement_timeouts;
use crate::statistics::{Statistics, collect_statistics};

/// Everything but the seed that determines a run.
#[derive(Clone, Copy, Debug)]
pub struct Experiment {
    pub scenario: Scenario,
    pub mutation: Option<Mutation>,
}

#[derive(Debug)]
pub struct SeedResult {
    pub failure: Option<Failure>,
    pub trace_hash: u64,
    pub statistics: Statistics,
}

#[derive(Debug, Default)]
pub struct Summary {
    pub seed_count: u64,
    pub failures: BTreeMap<u64, Failure>,
    pub statistics: Statistics,
    /// For each event, the number of seeds in which it occurred.
    pub coverage: Statistics,
}

impl Experiment {
    pub fn run_seed(self, seed: u64) -> SeedResult {
        set_mutation(self.mutation);
        statement_timeouts::start_recording();
        let (execution, mut statistics) =
            collect_statistics(|| run_to_completion(seed, self.scenario.run()));
        statistics.add_count("run.steps", execution.step_count);
        statistics.add_count("run.virtual_seconds", execution.virtual_time.as_secs());
        let failure = execution.output.unwrap_or_else(|reason| Err(reason.into())).err();
        SeedResult { failure, trace_hash: execution.trace_hash, statistics }
    }

    /// Runs `seeds` on `thread_count` threads, and calls `report` with each result. Starts no more
    /// seeds once `report` has returned false.
    pub fn run_seeds(
        self,
        seeds: Range<u64>,
        thread_count: usize,
        report: impl FnMut(u64, &SeedResult) -> bool + Send,
    ) -> Summary {
        let state = Mutex::new((seeds, Summary::default(), report));
        let take_seed = || state.lock().0.next();
        let run_remaining_seeds = || {
            while let Some(seed) = take_seed() {
                let result = self.run_seed(seed);
                let (seeds, summary, report) = &mut *state.lock();
                if !report(seed, &result) {
                    *seeds = 0..0;
                }
                summary.add_result(seed, result);
            }
        };
        thread::scope(|scope| {
            for _ in 0..thread_count {
                scope.spawn(run_remaining_seeds);
            }
        });
        state.into_inner().1
    }
}

impl Summary {
    fn add_result(&mut self, seed: u64, result: SeedResult) {
        self.seed_count += 1;
        self.failures.extend(result.failure.map(|failure| (seed, failure)));
        for (name, count) in result.statistics.0 {
            self.statistics.add_count(&name, count);
            self.coverage.add_count(&name, count.min(1));
        }
    }
}

//! Collects one sample for every measured request.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use serde::Serialize;

use crate::client::{Failure, Outcome};
use crate::data::dataset::Dataset;
use crate::report::{FailureCount, Violations};

/// The `database` of a sample whose request has none in the dataset.
pub const NO_DATABASE: u32 = u32::MAX;
const MAX_FAILURE_KIND_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Class {
    Commit,
    Transaction,
    Read,
    Import,
    Floor,
    Probe,
    BusyCommit,
    HotCommit,
    FloodCommit,
    HeavyCommit,
    HeavyRead,
    ColdCommit,
    ColdQuery,
    ColdLargeQuery,
    LaterLargeQuery,
    Migration,
    Scan,
    Creation,
    Deletion,
    Misbehaving,
}

impl Class {
    pub fn get_name(self) -> String {
        serde_json::to_value(self)
            .ok()
            .and_then(|name| Some(name.as_str()?.to_owned()))
            .expect("a variant serializes as its name")
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Since the start of the run.
    pub scheduled_us: u64,
    /// From the scheduled time until the response or the failure.
    pub latency_us: u32,
    /// From the scheduled time until the generator began the request.
    pub lag_us: u32,
    pub database: u32,
    /// Zero unless the request is a commit.
    pub payload_bytes: u32,
    /// With the database and the time, it identifies the request in a node's trace.
    pub body_bytes: u32,
    pub node: u16,
    pub class: Class,
    pub outcome: Outcome,
}

impl Sample {
    pub fn get_scheduled_time(&self) -> Duration {
        Duration::from_micros(self.scheduled_us)
    }

    pub fn get_end_time(&self) -> Duration {
        Duration::from_micros(self.scheduled_us + u64::from(self.latency_us))
    }

    pub fn overlaps_period(&self, times: &Range<Duration>) -> bool {
        self.get_scheduled_time() < times.end && self.get_end_time() > times.start
    }
}

pub fn format_samples(samples: &[Sample], dataset: &Dataset, start_time: SystemTime) -> String {
    let start_us = start_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
    let mut text =
        "body_bytes,scheduled_unix_us,latency_us,lag_us,database,node,class,outcome\n".to_owned();
    for sample in samples {
        let Sample { body_bytes, latency_us, lag_us, node, class, outcome, .. } = sample;
        let time = start_us + sample.scheduled_us;
        let database = dataset.databases.get(sample.database as usize);
        let name = database.map_or("", |database| &database.name);
        text += &format!(
            "{body_bytes},{time},{latency_us},{lag_us},{name},{node},{class:?},{outcome:?}\n"
        );
    }
    text
}

#[derive(Default)]
pub struct Recorder {
    recent_samples: Mutex<Vec<Sample>>,
    pub failures: Mutex<BTreeMap<String, FailureCount>>,
    /// With the same keys as `failures`.
    pub failed_samples: Mutex<BTreeMap<String, Vec<Sample>>>,
    pub violations: Mutex<Violations>,
}

impl Recorder {
    pub fn add_sample(&self, sample: Sample) {
        self.recent_samples.lock().push(sample);
    }

    pub fn add_failure(&self, sample: Sample, database_name: &str, failure: Failure) {
        if failure.outcome == Outcome::Wrong {
            self.violations.lock().add_violation(format!("database {database_name}: {failure}"));
        }
        let key = format!("{}: {:.60}", sample.class.get_name(), failure.kind);
        let mut failures = self.failures.lock();
        let has_capacity = failures.len() < MAX_FAILURE_KIND_COUNT || failures.contains_key(&key);
        let key = if has_capacity { key } else { "other".to_owned() };
        self.failed_samples.lock().entry(key.clone()).or_default().push(sample);
        let example = || FailureCount { count: 0, example: format!("{:.200}", failure.message) };
        failures.entry(key).or_insert_with(example).count += 1;
    }

    /// Frequent calls keep the buffer small, so that its growth never delays a timing thread.
    pub fn take_samples(&self) -> Vec<Sample> {
        let replacement = Vec::with_capacity(1 << 15);
        std::mem::replace(&mut self.recent_samples.lock(), replacement)
    }
}

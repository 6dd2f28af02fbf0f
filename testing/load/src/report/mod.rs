//! The result of a run, as it is printed and written as JSON.

mod analysis;
mod latencies;
mod merge;
mod periods;
mod print;
mod usage;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use flotilla_teststore::{KeyClass, RequestKind};
use serde::{Deserialize, Serialize};

pub use self::analysis::build_report;
pub use self::latencies::Latencies;
pub use self::merge::merge_reports;
pub use self::periods::Period;
use crate::run::recorder::Sample;

const MAX_VIOLATION_EXAMPLE_COUNT: usize = 20;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub scenario: String,
    pub node_flags: Vec<String>,
    pub node_addresses: Vec<String>,
    pub start_unix_ms: u64,
    pub duration_s: f64,
    pub timeout_s: f64,
    pub bucket_s: f64,
    /// By request class. A name with a dot is a subset of its class.
    pub latencies: BTreeMap<String, Latencies>,
    /// Acknowledged commits of all classes, and their payload.
    pub commit_count: u64,
    pub payload_bytes: u64,
    /// Requests that went to another node because the one first drawn was down.
    pub rerouted_count: u64,
    pub failures: BTreeMap<String, FailureCount>,
    pub resources: Resources,
    /// Ratios that follow from the fields above.
    pub derived: BTreeMap<String, f64>,
    /// The scenario's own results. A merged report has the maximum of each.
    pub figures: BTreeMap<String, f64>,
    pub takeovers: Vec<Takeover>,
    /// The `faults` scenario: the steady phase and each event, and the whole run in steps of 5 s.
    pub phases: Vec<Period>,
    pub timeline: Vec<Period>,
    pub events: Vec<Event>,
    pub outages: Vec<Outage>,
    pub buckets: Vec<Bucket>,
    pub verification: Option<Verification>,
    pub violations: Violations,
}

/// The workload's requests that were scheduled in one interval.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bucket {
    pub time_s: f64,
    pub commit: Latencies,
    /// The longest time until a commit's response or failure, by the node that it was sent to.
    pub commit_max_ms_by_node: Vec<f64>,
    /// The maximum of those, without the nodes that had an outage at about this time.
    pub surviving_commit_max_ms: f64,
    pub read_max_ms: f64,
    pub import_max_ms: f64,
    pub floor_max_ms: f64,
    pub lag_max_ms: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub time_s: f64,
    pub description: String,
}

/// A period in which a node failed its health checks or refused connections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub node: usize,
    pub start_s: f64,
    pub end_s: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Takeover {
    pub fault: String,
    pub victims: Vec<usize>,
    pub fault_time_s: f64,
    pub duration_ms: f64,
    pub probed_database_count: usize,
    /// The times from the fault until the first probe, half of them and 99% of them were acknowledged.
    pub progress_ms: [f64; 3],
    /// Commits to the victims' databases that were sent to other nodes and failed.
    pub failed_commit_count: u64,
    /// The maximum over the survivors.
    pub phases_ms: BTreeMap<String, f64>,
    pub bystanders: Latencies,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailureCount {
    pub count: u64,
    pub example: String,
}

/// Increases of counters during the run. All but `generator_cpu_s` cover the whole cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Resources {
    pub node_cpu_s: f64,
    pub generator_cpu_s: f64,
    pub takeover_count: u64,
    pub fenced_count: u64,
    pub move_count: u64,
    pub store_usage: Vec<StoreUsage>,
    pub samples: Vec<ResourceSample>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreUsage {
    pub kind: RequestKind,
    pub class: KeyClass,
    pub request_count: u64,
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
    pub late_response_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResourceSample {
    pub time_s: f64,
    /// `None` for a node that did not answer.
    pub nodes: Vec<Option<NodeSample>>,
    pub node_cpu_s: f64,
    pub takeover_count: u64,
    pub fenced_count: u64,
    pub move_count: u64,
    pub store_usage: Vec<StoreUsage>,
    pub stored_bytes: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeSample {
    pub memory_bytes: u64,
    pub descriptor_count: u64,
    pub backlog_bytes: u64,
    pub shard_count: u64,
    pub weight: f64,
    pub layer_count: u64,
    pub region_count: u64,
    pub debt_bytes: u64,
    /// The fetches of whole databases so far, and those of them that took more than three requests.
    pub load_count: u64,
    pub slow_load_count: u64,
}

/// What the final check found to be correct.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    pub database_count: u64,
    pub commit_count: u64,
    pub row_count: u64,
    pub partly_checked_row_count: u64,
    /// The attempts that failed for lack of memory or time, and were repeated.
    pub repeated_query_count: u64,
    pub duration_s: f64,
}

impl Verification {
    pub fn merge(&mut self, other: &Self) {
        self.database_count += other.database_count;
        self.commit_count += other.commit_count;
        self.row_count += other.row_count;
        self.partly_checked_row_count += other.partly_checked_row_count;
        self.repeated_query_count += other.repeated_query_count;
        self.duration_s = self.duration_s.max(other.duration_s);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Violations {
    pub fn add_violation(&mut self, description: String) {
        self.count += 1;
        if self.examples.len() < MAX_VIOLATION_EXAMPLE_COUNT {
            self.examples.push(description);
        }
    }
}

impl Report {
    pub fn measure_latencies<'a>(
        &self,
        samples: impl IntoIterator<Item = &'a Sample>,
    ) -> Latencies {
        Latencies::from_samples(samples, Duration::from_secs_f64(self.timeout_s))
    }

    /// Returns the p99 in milliseconds of the samples that were scheduled in each whole second of `times`.
    pub fn measure_p99_by_second<'a>(
        &self,
        samples: impl Iterator<Item = &'a Sample>,
        times: &Range<Duration>,
    ) -> Vec<f64> {
        let mut groups = vec![Vec::new(); times.end.saturating_sub(times.start).as_secs() as usize];
        for sample in samples {
            let second = sample.get_scheduled_time().saturating_sub(times.start).as_secs();
            groups.get_mut(second as usize).into_iter().for_each(|group| group.push(sample));
        }
        groups.into_iter().map(|group| self.measure_latencies(group).p99_ms).collect()
    }

    /// Adds nothing if there are no samples.
    pub fn add_latencies<'a>(&mut self, name: &str, samples: impl IntoIterator<Item = &'a Sample>) {
        let latencies = self.measure_latencies(samples);
        if latencies.count > 0 {
            self.latencies.insert(name.to_owned(), latencies);
        }
    }

    pub fn add_event(&mut self, time: Duration, description: String) {
        self.events.push(Event { time_s: time.as_secs_f64(), description });
    }

    pub fn load(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        serde_json::from_slice(&bytes).with_context(|| format!("{path:?} is not a report"))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {path:?}"))
    }
}

//! The figures of one period of a run with faults, and their tables.

use std::collections::BTreeMap;
use std::fmt::{Formatter, Result};

use flotilla_teststore::KeyClass;
use serde::{Deserialize, Serialize};

use super::usage::Usage;
use super::{Latencies, Report};

const PRINTED_CLASSES: [(&str, KeyClass); 5] = [
    ("log", KeyClass::Log),
    ("segments", KeyClass::Segments),
    ("blobs", KeyClass::Blobs),
    ("layers", KeyClass::Layers),
    ("manifests", KeyClass::Shards),
];

/// Latencies and `failure_counts` cover the requests through surviving nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Period {
    pub name: String,
    pub start_s: f64,
    /// The time that the injection of the event took.
    pub event_s: f64,
    pub commit: Latencies,
    /// From 15 s after the end of the injection.
    pub settled_commit: Latencies,
    /// By request class and error kind.
    pub failure_counts: BTreeMap<String, usize>,
    /// Failed commits that were sent to a killed or draining node.
    pub stopped_node_failure_count: u64,
    pub longest_commit_ms: f64,
    pub longest_commit_without_imports_ms: f64,
    /// The seconds since `start_s` in which the commit p99 was at least 25 ms.
    pub slow_seconds: Vec<usize>,
    pub slow_seconds_without_imports: Vec<usize>,
    pub busy_commit: Latencies,
    pub longest_busy_commit_ms: f64,
    pub drains_s: Vec<f64>,
    /// Acknowledged between the two samples of `usage`.
    pub payload_bytes: u64,
    pub usage: Usage,
}

fn get_recovery_s(slow_seconds: &[usize]) -> usize {
    slow_seconds.last().map_or(0, |second| second + 1)
}

impl Period {
    pub fn list_figures(&self) -> Vec<(&'static str, f64)> {
        let mut figures = vec![
            ("p99_ms", self.commit.p99_ms),
            ("failed", self.commit.get_failure_count() as f64),
            ("longest_ms", self.longest_commit_ms),
            ("longest_without_imports_ms", self.longest_commit_without_imports_ms),
            ("recovery_s", get_recovery_s(&self.slow_seconds) as f64),
            (
                "recovery_without_imports_s",
                get_recovery_s(&self.slow_seconds_without_imports) as f64,
            ),
            ("moves", self.usage.move_count as f64),
            ("shedding_nodes", self.usage.shedding_node_count as f64),
            ("upload_ratio", self.divide_by_payload(self.usage.uploaded_bytes.values().sum())),
        ];
        figures
            .extend(self.drains_s.iter().copied().reduce(f64::max).map(|max_s| ("drain_s", max_s)));
        if self.settled_commit.count > 0 {
            figures.push(("settled_p99_ms", self.settled_commit.p99_ms));
        }
        if self.busy_commit.count > 0 {
            figures.push(("busy_longest_ms", self.longest_busy_commit_ms));
            figures.push(("busy_failed", self.busy_commit.get_failure_count() as f64));
        }
        figures
    }

    fn divide_by_payload(&self, byte_count: u64) -> f64 {
        byte_count as f64 / self.payload_bytes.max(1) as f64
    }

    fn write_details(&self, output: &mut Formatter) -> Result {
        let Self { name, start_s, event_s, commit, busy_commit, usage, .. } = self;
        writeln!(output, "-- {name} at {start_s:.1} s (injected in {event_s:.1} s)")?;
        writeln!(
            output,
            "   {} commits: p50 {:.1} ms, p99 {:.1} ms, longest {:.0} ms ({:.0} ms without imports)",
            commit.count,
            commit.p50_ms,
            commit.p99_ms,
            self.longest_commit_ms,
            self.longest_commit_without_imports_ms
        )?;
        writeln!(
            output,
            "   failed commits: {} through surviving nodes, {} through stopped nodes",
            commit.get_failure_count(),
            self.stopped_node_failure_count
        )?;
        for (kind, count) in &self.failure_counts {
            writeln!(output, "     {count} x {kind}")?;
        }
        writeln!(
            output,
            "   p99 under 25 ms after {} s, with {} slow seconds ({} s and {} without imports)",
            get_recovery_s(&self.slow_seconds),
            self.slow_seconds.len(),
            get_recovery_s(&self.slow_seconds_without_imports),
            self.slow_seconds_without_imports.len()
        )?;
        if busy_commit.count > 0 {
            writeln!(
                output,
                "   busy database: p99 {:.1} ms, longest {:.0} ms, {} failed",
                busy_commit.p99_ms,
                self.longest_busy_commit_ms,
                busy_commit.get_failure_count()
            )?;
        }
        if !self.drains_s.is_empty() {
            writeln!(output, "   drains: {:.1?} s", self.drains_s)?;
        }
        writeln!(
            output,
            "   {} shard moves, {} nodes with a lowered weight",
            usage.move_count, usage.shedding_node_count
        )?;
        for (direction, bytes) in
            [("uploaded", &usage.uploaded_bytes), ("downloaded", &usage.downloaded_bytes)]
        {
            let total_bytes: u64 = bytes.values().sum();
            let (total_mb, ratio) = (total_bytes / 1_000_000, self.divide_by_payload(total_bytes));
            write!(output, "   {direction:10} {total_mb:6} MB, {ratio:.2} per payload byte:")?;
            for (name, class) in PRINTED_CLASSES {
                write!(
                    output,
                    " {name} {:.2}",
                    self.divide_by_payload(*bytes.get(&class).unwrap_or(&0))
                )?;
            }
            writeln!(output)?;
        }
        Ok(())
    }

    fn write_timeline_row(&self, output: &mut Formatter) -> Result {
        let Self { name, start_s, commit, usage, .. } = self;
        let get_rate = |bytes: &BTreeMap<KeyClass, u64>| {
            bytes.values().sum::<u64>() as f64
                / 1e6
                / (usage.end_s - usage.start_s).max(f64::EPSILON)
        };
        writeln!(
            output,
            "{start_s:8.0} {:8.1} {:8.1} {:8.0} {:7} {:6} {:9} {:11} {:8.1} {:10.1}  {name}",
            commit.p50_ms,
            commit.p99_ms,
            self.longest_commit_ms,
            commit.get_failure_count(),
            usage.move_count,
            usage.shedding_node_count,
            usage.max_backlog_bytes / 1_000_000,
            get_rate(&usage.uploaded_bytes),
            get_rate(&usage.downloaded_bytes),
        )
    }
}

impl Report {
    pub(super) fn write_periods(&self, output: &mut Formatter) -> Result {
        if !self.timeline.is_empty() {
            writeln!(
                output,
                "time (s)   p50 ms   p99 ms   max ms  failed  moves  shedding  backlog MB  up MB/s  down MB/s"
            )?;
        }
        self.timeline.iter().try_for_each(|step| step.write_timeline_row(output))?;
        self.phases.iter().try_for_each(|phase| phase.write_details(output))
    }
}

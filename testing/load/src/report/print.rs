//! The report as text. The last lines summarize it.

use std::fmt::{Display, Formatter, Result};

use bytesize::ByteSize;

use super::{Latencies, NodeSample, Report, ResourceSample, Verification};

const RESOURCE_ROW_COUNT: usize = 6;
const MAX_LAG_P99_MS: f64 = 1.0;

impl Display for Report {
    fn fmt(&self, output: &mut Formatter) -> Result {
        if self.start_unix_ms != 0 {
            self.write_resources(output)?;
            self.write_store_usage(output)?;
            self.write_latencies(output)?;
            self.write_incidents(output)?;
            self.write_periods(output)?;
            self.write_summary(output)?;
        }
        self.write_verdict(output)
    }
}

fn get_node_maximum(sample: &ResourceSample, get_value: fn(&NodeSample) -> u64) -> u64 {
    sample.nodes.iter().flatten().map(get_value).max().unwrap_or(0)
}

fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

impl Report {
    fn write_resources(&self, output: &mut Formatter) -> Result {
        writeln!(output, "time (s)  max memory  max descriptors  max backlog      stored")?;
        let samples = &self.resources.samples;
        let step = samples.len().div_ceil(RESOURCE_ROW_COUNT).max(1);
        for sample in samples.iter().rev().step_by(step).rev() {
            writeln!(
                output,
                "{:8.0} {:>11} {:16} {:>12} {:>11}",
                sample.time_s,
                format_bytes(get_node_maximum(sample, |node| node.memory_bytes)),
                get_node_maximum(sample, |node| node.descriptor_count),
                format_bytes(get_node_maximum(sample, |node| node.backlog_bytes)),
                sample.stored_bytes.map_or("-".to_owned(), format_bytes),
            )?;
        }
        writeln!(output)
    }

    fn write_store_usage(&self, output: &mut Formatter) -> Result {
        if self.resources.store_usage.is_empty() {
            return Ok(());
        }
        writeln!(output, "store request          count  per commit    uploaded  downloaded")?;
        for usage in &self.resources.store_usage {
            writeln!(
                output,
                "{:18} {:9} {:11.4} {:>11} {:>11}",
                format!("{:?} {:?}", usage.kind, usage.class).to_lowercase(),
                usage.request_count,
                usage.request_count as f64 / self.commit_count as f64,
                format_bytes(usage.uploaded_bytes),
                format_bytes(usage.downloaded_bytes),
            )?;
        }
        writeln!(output)
    }

    fn write_latencies(&self, output: &mut Formatter) -> Result {
        writeln!(
            output,
            "{:28}    count  failed      p50      p99    p99.9      max",
            "latency (ms)"
        )?;
        for (name, latencies) in &self.latencies {
            let Latencies { count, p50_ms, p99_ms, p999_ms, max_ms, .. } = latencies;
            let failure_count = latencies.get_failure_count();
            write!(output, "{name:28} {count:8} {failure_count:7} {p50_ms:8.2} {p99_ms:8.2}")?;
            writeln!(output, " {p999_ms:8.2} {max_ms:8.2}")?;
        }
        writeln!(output)
    }

    fn write_incidents(&self, output: &mut Formatter) -> Result {
        for (kind, failure) in &self.failures {
            writeln!(output, "failed {} x {kind}: {}", failure.count, failure.example)?;
        }
        for outage in &self.outages {
            let (node, start_s, end_s) = (outage.node, outage.start_s, outage.end_s);
            let buckets = self
                .buckets
                .iter()
                .filter(|bucket| (start_s - 3.0..=end_s).contains(&bucket.time_s));
            let max_ms = buckets.map(|bucket| bucket.surviving_commit_max_ms).fold(0.0, f64::max);
            write!(output, "node {node} skipped from {start_s:.1} s to {end_s:.1} s; ")?;
            writeln!(output, "longest commit through the others {max_ms:.0} ms")?;
        }
        for takeover in &self.takeovers {
            let phases = takeover.phases_ms.iter().map(|(phase, ms)| format!("{phase} {ms:.0}"));
            writeln!(
                output,
                "takeover after {} of {:?}: {:.0} ms for {} databases (first, 50%, 99%: {:.0?}; {}), \
                 {} commits failed, bystander p99 {:.1} ms",
                takeover.fault,
                takeover.victims,
                takeover.duration_ms,
                takeover.probed_database_count,
                takeover.progress_ms,
                phases.collect::<Vec<_>>().join(", "),
                takeover.failed_commit_count,
                takeover.bystanders.p99_ms,
            )?;
        }
        Ok(())
    }

    fn write_summary(&self, output: &mut Formatter) -> Result {
        let node_count = self.node_addresses.len();
        writeln!(
            output,
            "== {} on {node_count} nodes for {:.0} s",
            self.scenario, self.duration_s
        )?;
        if self.latencies.get("generator_lag").is_some_and(|lag| lag.p99_ms > MAX_LAG_P99_MS) {
            writeln!(output, "WARNING: the generator was behind its schedule; it needs idle CPUs")?;
        }
        let classes = self.latencies.iter().filter(|(name, _)| !name.contains('.'));
        let p99_values = classes.map(|(name, latencies)| format!("{name}={:.2}", latencies.p99_ms));
        writeln!(output, "p99_ms: {}", p99_values.collect::<Vec<_>>().join(" "))?;
        if let Some(commit) = self.latencies.get("commit") {
            let Latencies { p50_ms, p99_ms, p999_ms, max_ms, .. } = commit;
            write!(
                output,
                "commit_ms: p50={p50_ms:.2} p99={p99_ms:.2} p99.9={p999_ms:.2} max={max_ms:.2}"
            )?;
            writeln!(
                output,
                " failed={} rerouted={}",
                commit.get_failure_count(),
                self.rerouted_count
            )?;
        }
        let values: Vec<_> = self
            .derived
            .iter()
            .chain(&self.figures)
            .map(|(name, value)| format!("{name}={value:.3}"))
            .collect();
        for line in values.chunks(3) {
            writeln!(output, "{}", line.join(" "))?;
        }
        let samples = self.resources.samples.iter();
        let peak_bytes =
            samples.map(|sample| get_node_maximum(sample, |node| node.memory_bytes)).max();
        writeln!(
            output,
            "peak_node_memory_mb={} takeovers={} fenced={} moves={} shedding_nodes={}",
            peak_bytes.unwrap_or(0) / 1_000_000,
            self.resources.takeover_count,
            self.resources.fenced_count,
            self.resources.move_count,
            self.resources.measure_usage(0.0..f64::INFINITY).shedding_node_count
        )
    }

    fn write_verdict(&self, output: &mut Formatter) -> Result {
        for example in &self.violations.examples {
            writeln!(output, "VIOLATION: {example}")?;
        }
        let violation_count = self.violations.count;
        let Some(verification) = &self.verification else {
            return writeln!(output, "final check not run; violations={violation_count}");
        };
        let Verification { database_count, commit_count, row_count, duration_s, .. } = verification;
        writeln!(
            output,
            "verified {commit_count} commits in {database_count} databases ({row_count} rows, {} by \
             update count only) in {duration_s:.1} s with {} repeated queries; \
             violations={violation_count}",
            verification.partly_checked_row_count, verification.repeated_query_count
        )
    }
}

//! Turns the samples of a run into a report.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use flotilla_teststore::RequestKind;

use super::{Bucket, Latencies, Outage, Report, Resources, StoreUsage};
use crate::client::Outcome;
use crate::run::Run;
use crate::run::recorder::{Class, Sample};

/// How long after a fault the health checks may report it.
const OUTAGE_DETECTION_S: f64 = 1.5;

pub fn build_report(
    run: &Run,
    samples: &[Sample],
    resources: Resources,
    start_time: SystemTime,
    duration: Duration,
) -> Report {
    let acknowledged_commits = samples
        .iter()
        .filter(|sample| sample.payload_bytes > 0 && sample.outcome == Outcome::Success);
    let mut report = Report {
        node_flags: run.options.cluster.node_flags.clone(),
        node_addresses: run.balancer.nodes.iter().map(|node| node.address.to_string()).collect(),
        start_unix_ms: start_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64,
        duration_s: duration.as_secs_f64(),
        timeout_s: run.options.run.timeout.as_secs_f64(),
        bucket_s: run.options.run.bucket.as_secs_f64(),
        commit_count: acknowledged_commits.clone().count() as u64,
        payload_bytes: acknowledged_commits.map(|sample| u64::from(sample.payload_bytes)).sum(),
        rerouted_count: run.balancer.rerouted_count.load(Relaxed),
        failures: run.recorder.failures.lock().clone(),
        violations: run.recorder.violations.lock().clone(),
        outages: list_outages(run, duration),
        resources,
        ..Report::default()
    };
    for class in samples.iter().map(|sample| sample.class).collect::<BTreeSet<_>>() {
        report.add_latencies(
            &class.get_name(),
            samples.iter().filter(|sample| sample.class == class),
        );
    }
    let lags = samples.iter().map(|sample| (sample.lag_us.into(), Outcome::Success));
    report.latencies.insert("generator_lag".to_owned(), Latencies::from_values(lags));
    add_import_subsets(&mut report, samples);
    report.buckets = build_buckets(&report, samples, run.options.run.bucket);
    report.update_derived_values();
    report
}

fn list_outages(run: &Run, duration: Duration) -> Vec<Outage> {
    let start = run.get_instant(Duration::ZERO);
    let convert = |instant: Instant| instant.saturating_duration_since(start).as_secs_f64();
    let mut outages = Vec::new();
    for (index, node) in run.balancer.nodes.iter().enumerate() {
        outages.extend(node.get_outages().into_iter().map(|(start, end)| Outage {
            node: index,
            start_s: convert(start),
            end_s: end.map_or(duration.as_secs_f64().max(convert(start)), convert),
        }));
    }
    outages.retain(|outage| outage.end_s > 0.0);
    outages
}

/// Splits the commits by the imports that were in progress at their scheduled time.
fn add_import_subsets(report: &mut Report, samples: &[Sample]) {
    let mut imports_by_second: BTreeMap<u64, Vec<&Sample>> = BTreeMap::new();
    for import in samples.iter().filter(|sample| sample.class == Class::Import) {
        for second in import.get_scheduled_time().as_secs()..=import.get_end_time().as_secs() {
            imports_by_second.entry(second).or_default().push(import);
        }
    }
    if imports_by_second.is_empty() {
        return;
    }
    let mut subsets: BTreeMap<&str, Vec<&Sample>> = BTreeMap::new();
    for commit in samples.iter().filter(|sample| sample.class == Class::Commit) {
        let time = commit.get_scheduled_time();
        let imports = imports_by_second.get(&time.as_secs()).into_iter().flatten();
        let mut imports = imports
            .filter(|import| (import.get_scheduled_time()..import.get_end_time()).contains(&time));
        let name = if imports.clone().any(|import| import.database == commit.database) {
            "commit.import_same_database"
        } else if imports.next().is_some() {
            "commit.import_elsewhere"
        } else {
            "commit.import_none"
        };
        subsets.entry(name).or_default().push(commit);
    }
    for (name, commits) in subsets {
        report.add_latencies(name, commits);
    }
}

fn build_buckets(report: &Report, samples: &[Sample], width: Duration) -> Vec<Bucket> {
    let mut groups: Vec<Vec<&Sample>> = Vec::new();
    for sample in samples {
        let index = (sample.scheduled_us / width.as_micros() as u64) as usize;
        groups.resize_with(groups.len().max(index + 1), Vec::new);
        groups[index].push(sample);
    }
    let build_bucket = |(index, group): (u32, Vec<&Sample>)| {
        let commits = group.iter().copied().filter(|sample| sample.class == Class::Commit);
        let mut bucket = Bucket {
            time_s: (width * index).as_secs_f64(),
            commit: report.measure_latencies(commits),
            commit_max_ms_by_node: vec![0.0; report.node_addresses.len()],
            ..Bucket::default()
        };
        for sample in group {
            bucket.lag_max_ms = bucket.lag_max_ms.max(f64::from(sample.lag_us) / 1000.0);
            let max_ms = match sample.class {
                Class::Commit => &mut bucket.commit_max_ms_by_node[usize::from(sample.node)],
                Class::Read => &mut bucket.read_max_ms,
                Class::Import => &mut bucket.import_max_ms,
                Class::Floor => &mut bucket.floor_max_ms,
                _ => continue,
            };
            *max_ms = max_ms.max(f64::from(sample.latency_us) / 1000.0);
        }
        bucket
    };
    (0..).zip(groups).map(build_bucket).collect()
}

impl Report {
    /// Recomputes `derived` and each bucket's `surviving_commit_max_ms`.
    pub(super) fn update_derived_values(&mut self) {
        for bucket in &mut self.buckets {
            let latest_start_s = bucket.time_s + self.bucket_s + OUTAGE_DETECTION_S;
            let has_outage = |node| {
                self.outages.iter().any(|outage| {
                    outage.node == node
                        && outage.start_s <= latest_start_s
                        && outage.end_s >= bucket.time_s
                })
            };
            let maxima = bucket.commit_max_ms_by_node.iter().enumerate();
            let maxima = maxima.filter(|(node, _)| !has_outage(*node)).map(|(_, max_ms)| *max_ms);
            bucket.surviving_commit_max_ms = maxima.fold(0.0, f64::max);
        }

        let commit_count = self.commit_count as f64;
        let read_count = self.latencies.get("read").map_or(0.0, |reads| reads.count as f64);
        let get_p99 =
            |name| self.latencies.get(name).map_or(f64::NAN, |latencies| latencies.p99_ms);
        let usages = &self.resources.store_usage;
        let sum_usage = |get_value: fn(&StoreUsage) -> u64| match usages.is_empty() {
            true => f64::NAN,
            false => usages.iter().map(get_value).sum::<u64>() as f64,
        };
        let request_count = sum_usage(|usage| usage.request_count);
        let write_count = sum_usage(|usage| match usage.kind {
            RequestKind::Put | RequestKind::Delete => usage.request_count,
            RequestKind::Get | RequestKind::List => 0,
        });
        let values = [
            ("commits_per_s", commit_count / self.duration_s),
            ("commit_p99_per_floor_p99", get_p99("commit") / get_p99("floor")),
            ("read_p99_per_floor_p99", get_p99("read") / get_p99("floor")),
            ("store_writes_per_commit", write_count / commit_count),
            ("store_requests_per_commit", request_count / commit_count),
            (
                "store_late_response_share",
                sum_usage(|usage| usage.late_response_count) / request_count,
            ),
            (
                "uploaded_bytes_per_payload_byte",
                sum_usage(|usage| usage.uploaded_bytes) / self.payload_bytes as f64,
            ),
            ("node_cpu_us_per_commit", self.resources.node_cpu_s * 1e6 / commit_count),
            (
                "node_cpu_us_per_request",
                self.resources.node_cpu_s * 1e6 / (commit_count + read_count),
            ),
            ("store_requests_per_s", request_count / self.duration_s),
            ("generator_cpu_cores", self.resources.generator_cpu_s / self.duration_s),
        ];
        let values = values.into_iter().filter(|(_, value)| value.is_finite());
        self.derived = values.map(|(name, value)| (name.to_owned(), value)).collect();
    }
}

//! Combines the reports of generators that ran together.

use anyhow::{Result, ensure};

use super::{Bucket, FailureCount, MAX_VIOLATION_EXAMPLE_COUNT, Report};

/// A report without a run contributes only its final check.
pub fn merge_reports(mut reports: Vec<Report>) -> Result<Report> {
    reports.sort_by_key(|report| report.start_unix_ms == 0);
    let mut reports = reports.into_iter();
    let mut merged = reports.next().unwrap_or_default();
    for mut report in reports {
        if let Some(verification) = &report.verification {
            merged.verification.get_or_insert_default().merge(verification);
        }
        merged.violations.count += report.violations.count;
        merged.violations.examples.append(&mut report.violations.examples);
        merged.violations.examples.truncate(MAX_VIOLATION_EXAMPLE_COUNT);
        if report.start_unix_ms != 0 {
            merge_run(&mut merged, report)?;
        }
    }
    merged.update_derived_values();
    Ok(merged)
}

/// Every generator samples the whole cluster's resources, so those of `merged` stay as they are.
fn merge_run(merged: &mut Report, other: Report) -> Result<()> {
    let get_settings = |report: &Report| {
        (report.start_unix_ms, report.bucket_s, report.duration_s, report.node_addresses.clone())
    };
    ensure!(
        get_settings(merged) == get_settings(&other),
        "the reports differ in --start-at, --bucket, --duration or --nodes"
    );
    merged.commit_count += other.commit_count;
    merged.payload_bytes += other.payload_bytes;
    merged.rerouted_count += other.rerouted_count;
    merged.resources.generator_cpu_s += other.resources.generator_cpu_s;
    for (name, latencies) in other.latencies {
        merged.latencies.entry(name).or_default().merge(&latencies);
    }
    for (kind, FailureCount { count, example }) in other.failures {
        merged.failures.entry(kind).or_insert(FailureCount { count: 0, example }).count += count;
    }
    for (name, value) in other.figures {
        merged.figures.entry(name).and_modify(|old| *old = old.max(value)).or_insert(value);
    }
    for outage in other.outages {
        let overlapping_outage = merged.outages.iter_mut().find(|old| {
            old.node == outage.node && old.start_s <= outage.end_s && outage.start_s <= old.end_s
        });
        match overlapping_outage {
            Some(old) => {
                (old.start_s, old.end_s) =
                    (old.start_s.min(outage.start_s), old.end_s.max(outage.end_s))
            }
            None => merged.outages.push(outage),
        }
    }
    for (index, bucket) in other.buckets.into_iter().enumerate() {
        match merged.buckets.get_mut(index) {
            Some(merged_bucket) => merge_bucket(merged_bucket, &bucket),
            None => merged.buckets.push(bucket),
        }
    }
    Ok(())
}

fn merge_bucket(merged: &mut Bucket, other: &Bucket) {
    merged.commit.merge(&other.commit);
    let node_maxima = merged.commit_max_ms_by_node.iter_mut().zip(&other.commit_max_ms_by_node);
    for (max_ms, other_max_ms) in node_maxima.chain([
        (&mut merged.read_max_ms, &other.read_max_ms),
        (&mut merged.import_max_ms, &other.import_max_ms),
        (&mut merged.floor_max_ms, &other.floor_max_ms),
        (&mut merged.lag_max_ms, &other.lag_max_ms),
    ]) {
        *max_ms = max_ms.max(*other_max_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{Outage, Resources};

    fn build_report(commit_max_ms_by_node: Vec<f64>) -> Report {
        Report {
            start_unix_ms: 1000,
            duration_s: 1.0,
            bucket_s: 1.0,
            commit_count: 500,
            resources: Resources { node_cpu_s: 0.1, ..Resources::default() },
            buckets: vec![Bucket { commit_max_ms_by_node, ..Bucket::default() }],
            ..Report::default()
        }
    }

    #[test]
    fn merge_adds_commits_counts_resources_once_and_excludes_a_faulted_node() {
        let outages = vec![Outage { node: 0, start_s: 0.5, end_s: 9.0 }];
        let second = Report { outages, ..build_report(vec![20.0, 700.0]) };
        let mut check = Report::default();
        check.violations.add_violation("row 1 is missing".to_owned());
        let merged = merge_reports(vec![check, build_report(vec![9000.0, 10.0]), second]).unwrap();
        assert_eq!(merged.derived["commits_per_s"], 1000.0);
        assert_eq!(merged.derived["node_cpu_us_per_commit"], 100.0);
        assert_eq!(merged.buckets[0].surviving_commit_max_ms, 700.0);
        assert_eq!(merged.violations.count, 1);
    }

    #[test]
    fn merge_refuses_runs_with_different_start_times() {
        let later = Report { start_unix_ms: 2000, ..build_report(Vec::new()) };
        assert!(merge_reports(vec![build_report(Vec::new()), later]).is_err());
    }
}

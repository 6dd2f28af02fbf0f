//! More commits than the cluster can take, and the recovery afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::Args;

use super::{Analysis, add_window_latencies, filter_commits};
use crate::client::Outcome;
use crate::report::{Latencies, Report};
use crate::run::Run;
use crate::run::recorder::Sample;
use crate::run::worker::Worker;
use crate::run::workload::{SCENARIO_STREAM, start_commits};

/// A commit that fails or takes longer than this shows that the cluster has not recovered.
const RECOVERED_LATENCY_US: u32 = 100_000;

#[derive(Args)]
pub struct Overload {
    /// The highest sustainable commit rate, per unit of --scale; the overload is twice this
    #[arg(long, value_name = "PER_SECOND")]
    capacity: u32,
}

impl Overload {
    fn get_total_capacity(&self, run: &Run) -> f64 {
        f64::from(self.capacity) * f64::from(run.scale)
    }

    pub fn get_added_rate(&self, run: &Run) -> f64 {
        let standard_rate = f64::from(run.options.workload.commit_rate) * f64::from(run.scale);
        (2.0 * self.get_total_capacity(run) - standard_rate).max(0.0)
    }

    pub async fn execute(
        &self,
        run: &Run,
        workers: &[Arc<Worker>],
        window: Range<Duration>,
    ) -> Result<Analysis> {
        start_commits(workers, SCENARIO_STREAM, self.get_added_rate(run), window.clone());
        let capacity = self.get_total_capacity(run);
        run.sleep_until(run.duration).await;
        Ok(Box::new(move |samples, report| analyze_overload(samples, report, window, capacity)))
    }
}

fn analyze_overload(
    samples: &[Sample],
    report: &mut Report,
    window: Range<Duration>,
    capacity: f64,
) {
    add_window_latencies(samples, report, &window);
    let commits = filter_commits(samples, window.clone());
    for (name, outcome) in
        [("commit.accepted", Outcome::Success), ("commit.refusal", Outcome::Refused)]
    {
        let commits = commits.clone().filter(|commit| commit.outcome == outcome);
        let latencies =
            Latencies::from_values(commits.map(|commit| (commit.latency_us.into(), outcome)));
        report.latencies.insert(name.to_owned(), latencies);
    }
    let is_success = |commit: &&Sample| commit.outcome == Outcome::Success;
    let completed_commits = commits.clone().filter(|commit| commit.get_end_time() < window.end);
    let throughput = completed_commits.filter(is_success).count() as f64
        / (window.end - window.start).as_secs_f64();

    // Under fair refusal, databases that send little keep a high share of their commits.
    let mut counts: BTreeMap<u32, (u64, u64)> = BTreeMap::new();
    for commit in commits {
        let (sent_count, accepted_count) = counts.entry(commit.database).or_default();
        *sent_count += 1;
        *accepted_count += u64::from(is_success(&commit));
    }
    let mut counts: Vec<_> = counts.into_values().collect();
    counts.sort_by_key(|(sent_count, _)| std::cmp::Reverse(*sent_count));
    let (busiest_counts, other_counts) = counts.split_at(counts.len().div_ceil(100));
    let get_accepted_share = |counts: &[(u64, u64)]| {
        let sent_count: u64 = counts.iter().map(|count| count.0).sum();
        counts.iter().map(|count| count.1).sum::<u64>() as f64 / sent_count.max(1) as f64
    };

    let degraded_commits = filter_commits(samples, window.end..Duration::MAX)
        .filter(|commit| !is_success(commit) || commit.latency_us > RECOVERED_LATENCY_US);
    let recovery_time =
        degraded_commits.map(Sample::get_scheduled_time).max().unwrap_or(window.end);
    let figures = [
        ("overload_commits_per_s", throughput),
        ("overload_share_of_capacity", throughput / capacity.max(1.0)),
        ("accepted_share_busiest_percent", get_accepted_share(busiest_counts)),
        ("accepted_share_other_databases", get_accepted_share(other_counts)),
        ("recovery_s", (recovery_time - window.end).as_secs_f64()),
    ];
    report.figures.extend(figures.map(|(name, value)| (name.to_owned(), value)));
}

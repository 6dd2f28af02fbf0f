//! More commits or reads than the cluster can take, and the recovery afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, value_parser};
use rand::RngExt;

use super::{Analysis, add_window_latencies, filter_commits};
use crate::client::Outcome;
use crate::data::content::STANDARD_PAYLOAD_BYTES;
use crate::data::dataset::GroupSpec;
use crate::report::{Latencies, Report};
use crate::run::Run;
use crate::run::recorder::{Class, Sample};
use crate::run::worker::{PreparedCommit, RowChoice, Worker};
use crate::run::workload::{SCENARIO_STREAM, start_commits};

/// A commit that fails or takes longer than this shows that the cluster has not recovered.
const RECOVERED_LATENCY_US: u32 = 100_000;
const HEAVY_GROUP: &str = "heavy";
const HEAVY_DATABASE_BYTES: u64 = 100_000;

#[derive(Args)]
pub struct Overload {
    /// The highest sustainable request rate, per unit of --scale
    #[arg(long, value_name = "PER_SECOND")]
    capacity: u32,
    /// The overload, as a multiple of --capacity
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..=100))]
    factor: u32,
    /// Send the overload to this many further databases, in total, instead of the workload's
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    heavy_databases: Option<u32>,
    /// Send reads to --heavy-databases instead of updates
    #[arg(long, requires = "heavy_databases")]
    reads: bool,
    /// Reach --heavy-databases over the workload's connections, like a load balancer
    #[arg(long, requires = "heavy_databases")]
    share_connections: bool,
}

impl Overload {
    pub fn get_group(&self) -> Option<GroupSpec> {
        Some(GroupSpec::new(HEAVY_GROUP, self.heavy_databases?, Some(HEAVY_DATABASE_BYTES)))
    }

    fn get_total_capacity(&self, run: &Run) -> f64 {
        f64::from(self.capacity) * f64::from(run.scale)
    }

    fn get_class(&self) -> Class {
        match (self.heavy_databases, self.reads) {
            (None, _) => Class::Commit,
            (Some(_), false) => Class::HeavyCommit,
            (Some(_), true) => Class::HeavyRead,
        }
    }

    pub fn uses_workload_connections(&self) -> bool {
        self.heavy_databases.is_none() || self.share_connections
    }

    pub fn get_added_rate(&self, run: &Run) -> f64 {
        let standard_rate = f64::from(run.options.workload.commit_rate) * f64::from(run.scale);
        (f64::from(self.factor) * self.get_total_capacity(run) - standard_rate).max(0.0)
    }

    pub async fn execute(
        &self,
        run: &Arc<Run>,
        workers: &[Arc<Worker>],
        window: Range<Duration>,
    ) -> Result<Analysis> {
        let (class, rate) = (self.get_class(), self.get_added_rate(run));
        let workers = match self.uses_workload_connections() {
            true => workers.to_vec(),
            false => run.start_workers(rate).await?,
        };
        match class {
            Class::Commit => start_commits(&workers, SCENARIO_STREAM, rate, window.clone()),
            _ => start_heavy_requests(&workers, class, rate, &window),
        }
        let capacity = self.get_total_capacity(run);
        run.sleep_until(run.duration).await;
        Ok(Box::new(move |samples, report| {
            analyze_overload(samples, report, class, window, capacity);
        }))
    }
}

fn start_heavy_requests(
    workers: &[Arc<Worker>],
    class: Class,
    rate: f64,
    window: &Range<Duration>,
) {
    for (stream_id, worker) in (SCENARIO_STREAM..).zip(workers) {
        let databases = worker.run.dataset.get_group(HEAVY_GROUP);
        let rate = rate / workers.len() as f64;
        worker.start_open_loop(stream_id, rate, window.clone(), move |worker, time, mut rng| {
            let database = rng.random_range(databases.clone());
            async move {
                let request = worker.begin_request(class, database, time, &mut rng);
                if class == Class::HeavyRead {
                    worker.send_read(request, RowChoice::Random, &mut rng).await;
                } else {
                    let (run, sizes) = (&worker.run, &STANDARD_PAYLOAD_BYTES);
                    let commit = PreparedCommit::new(run, database, (0, 1), sizes, &mut rng);
                    worker.send_commit(request, commit).await;
                }
            }
        });
    }
}

/// `class` is that of the overload's requests.
fn analyze_overload(
    samples: &[Sample],
    report: &mut Report,
    class: Class,
    window: Range<Duration>,
    capacity: f64,
) {
    add_window_latencies(samples, report, &window);
    let window_samples =
        samples.iter().filter(|sample| window.contains(&sample.get_scheduled_time()));
    let reads = window_samples.clone().filter(|sample| sample.class == Class::Read);
    report.add_latencies("read.during", reads);
    let requests = window_samples.filter(|sample| sample.class == class);
    for (suffix, outcome) in [("accepted", Outcome::Success), ("refusal", Outcome::Refused)] {
        let requests = requests.clone().filter(|request| request.outcome == outcome);
        let latencies =
            Latencies::from_values(requests.map(|request| (request.latency_us.into(), outcome)));
        report.latencies.insert(format!("{}.{suffix}", class.get_name()), latencies);
    }
    let is_success = |request: &&Sample| request.outcome == Outcome::Success;
    let completed_requests = requests.clone().filter(|request| request.get_end_time() < window.end);
    let throughput = completed_requests.filter(is_success).count() as f64
        / (window.end - window.start).as_secs_f64();

    // Under fair refusal, databases that send little keep a high share of their requests.
    let mut counts: BTreeMap<u32, (u64, u64)> = BTreeMap::new();
    for request in requests {
        let (sent_count, accepted_count) = counts.entry(request.database).or_default();
        *sent_count += 1;
        *accepted_count += u64::from(is_success(&request));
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
        ("overload_goodput_per_s", throughput),
        ("overload_share_of_capacity", throughput / capacity.max(1.0)),
        ("accepted_share_busiest_percent", get_accepted_share(busiest_counts)),
        ("accepted_share_other_databases", get_accepted_share(other_counts)),
        ("recovery_s", (recovery_time - window.end).as_secs_f64()),
    ];
    report.figures.extend(figures.map(|(name, value)| (name.to_owned(), value)));
}

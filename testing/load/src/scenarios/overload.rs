//! More commits or reads than the cluster can take, and the recovery afterwards.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use futures::future::try_join_all;
use rand::RngExt;

use super::{Analysis, PREPARATION_TIME, add_window_latencies, filter_commits};
use crate::client::Outcome;
use crate::data::content::{STANDARD_PAYLOAD_BYTES, SeededRng, create_rng};
use crate::data::dataset::GroupSpec;
use crate::report::{Latencies, Report};
use crate::run::Run;
use crate::run::recorder::{Class, Sample};
use crate::run::worker::{PreparedCommit, RowChoice, Worker};
use crate::run::workload::{SCENARIO_STREAM, start_commits};

/// A commit that fails or takes longer than this shows that the cluster has not recovered.
const RECOVERED_LATENCY_US: u32 = 100_000;
/// The clients of the closed loop that measures the capacity, and the rate for which it gets threads.
const CALIBRATION_CLIENT_COUNT: u64 = 512;
const CALIBRATION_RATE: f64 = 10_000.0;
/// Above the streams of the workers of the overload.
const CALIBRATION_STREAM: u64 = SCENARIO_STREAM + (1 << 15);
const HEAVY_GROUP: &str = "heavy";
/// A node cannot tell an overload from a burst at once. The `settled` results leave out this time, or half of a
/// shorter overload.
const SETTLING_TIME: Duration = Duration::from_secs(8);

#[derive(Args)]
pub struct Overload {
    /// The highest sustainable request rate, per unit of --scale [default: measured in the first quarter of the run]
    #[arg(long, value_name = "PER_SECOND", required_unless_present = "heavy_databases")]
    #[arg(required_if_eq("share_connections", "true"))]
    capacity: Option<u32>,
    /// The overload, as a multiple of --capacity
    #[arg(long, default_value_t = 2.0, value_parser = parse_factor)]
    factor: f64,
    /// Send the overload to this many further databases, in total, instead of the workload's
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    heavy_databases: Option<u32>,
    /// The size of each of --heavy-databases. Beyond the nodes' caches, misses limit the capacity
    #[arg(long, value_name = "SIZE", default_value = "100KB", requires = "heavy_databases")]
    heavy_size: ByteSize,
    /// Repeat a request to --heavy-databases at once after status 429, up to this many times
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "heavy_databases")]
    retries: u32,
    /// Send reads to --heavy-databases instead of updates
    #[arg(long, requires = "heavy_databases")]
    reads: bool,
    /// Reach --heavy-databases over the workload's connections, like a load balancer
    #[arg(long, requires = "heavy_databases")]
    share_connections: bool,
}

fn parse_factor(text: &str) -> Result<f64> {
    let factor = text.parse()?;
    ensure!((0.1..=100.0).contains(&factor), "expected a factor from 0.1 to 100");
    Ok(factor)
}

impl Overload {
    pub fn get_group(&self) -> Option<GroupSpec> {
        Some(GroupSpec::new(HEAVY_GROUP, self.heavy_databases?, Some(self.heavy_size.as_u64())))
    }

    fn get_total_capacity(&self, run: &Run) -> Option<f64> {
        Some(f64::from(self.capacity?) * f64::from(run.scale))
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

    /// Returns 0 if the capacity is still to be measured.
    pub fn get_added_rate(&self, run: &Run) -> f64 {
        self.compute_added_rate(run, self.get_total_capacity(run).unwrap_or(0.0))
    }

    fn compute_added_rate(&self, run: &Run, capacity: f64) -> f64 {
        (self.factor * capacity - get_standard_rate(run)).max(0.0)
    }

    pub async fn execute(
        &self,
        run: &Arc<Run>,
        workers: &[Arc<Worker>],
        window: Range<Duration>,
    ) -> Result<Analysis> {
        let class = self.get_class();
        let capacity = match self.get_total_capacity(run) {
            Some(capacity) => capacity,
            None => measure_capacity(run, class, window.start).await?,
        };
        run.sleep_until(window.start.saturating_sub(PREPARATION_TIME)).await;
        let rate = self.compute_added_rate(run, capacity);
        let workers = match self.uses_workload_connections() {
            true => workers.to_vec(),
            false => run.start_workers(rate).await?,
        };
        match class {
            Class::Commit => start_commits(&workers, SCENARIO_STREAM, rate, window.clone()),
            _ => start_heavy_requests(&workers, class, rate, self.retries, &window),
        }
        run.sleep_until(run.duration).await;
        Ok(Box::new(move |samples, report| {
            analyze_settled_overload(samples, report, class, &window, capacity);
            analyze_overload(samples, report, class, window, capacity);
        }))
    }
}

fn get_standard_rate(run: &Run) -> f64 {
    f64::from(run.options.workload.commit_rate) * f64::from(run.scale)
}

/// Runs a closed loop on the heavy databases until 80% of `overload_start_time`. Returns the rate of its second half,
/// with the workload's commits.
async fn measure_capacity(
    run: &Arc<Run>,
    class: Class,
    overload_start_time: Duration,
) -> Result<f64> {
    let measured_times = overload_start_time.mul_f64(0.4)..overload_start_time.mul_f64(0.8);
    let workers = run.start_workers(CALIBRATION_RATE).await?;
    run.sleep_until(Duration::ZERO).await;
    let start_client = |(index, worker): (u64, &Arc<Worker>)| {
        let (client, times) = (worker.clone(), measured_times.clone());
        worker.spawn(async move {
            let (run, mut success_count) = (&client.run, 0);
            let mut rng = create_rng(run.seed, CALIBRATION_STREAM + index);
            while run.get_elapsed() < times.end {
                let is_success =
                    send_heavy_request(&client, class, 0, run.get_elapsed(), &mut rng).await;
                success_count += u32::from(is_success && times.contains(&run.get_elapsed()));
            }
            success_count
        })
    };
    let clients = (0..CALIBRATION_CLIENT_COUNT).zip(workers.iter().cycle()).map(start_client);
    let success_count: u32 = try_join_all(clients).await?.into_iter().sum();
    let seconds = (measured_times.end - measured_times.start).as_secs_f64();
    Ok(f64::from(success_count) / seconds + get_standard_rate(run))
}

fn start_heavy_requests(
    workers: &[Arc<Worker>],
    class: Class,
    rate: f64,
    retry_count: u32,
    window: &Range<Duration>,
) {
    let send = move |worker: Arc<Worker>, time, mut rng| async move {
        send_heavy_request(&worker, class, retry_count, time, &mut rng).await;
    };
    for (stream_id, worker) in (SCENARIO_STREAM..).zip(workers) {
        worker.start_open_loop(stream_id, rate / workers.len() as f64, window.clone(), send);
    }
}

async fn send_heavy_request(
    worker: &Worker,
    class: Class,
    retry_count: u32,
    time: Duration,
    rng: &mut SeededRng,
) -> bool {
    let run = &worker.run;
    let database = rng.random_range(run.dataset.get_group(HEAVY_GROUP));
    let mut request = worker.begin_request(class, database, time, rng);
    request.route.retry_count = retry_count;
    if class == Class::HeavyRead {
        return worker.send_read(request, RowChoice::Random, rng).await;
    }
    let commit = PreparedCommit::new(run, database, (0, 1), &STANDARD_PAYLOAD_BYTES, rng);
    worker.send_commit(request, commit).await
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

/// Adds the figures that an overloaded node must meet. `class` is that of the overload's requests.
fn analyze_settled_overload(
    samples: &[Sample],
    report: &mut Report,
    class: Class,
    window: &Range<Duration>,
    capacity: f64,
) {
    let settled = window.start + SETTLING_TIME.min((window.end - window.start) / 2)..window.end;
    let successes = samples.iter().filter(|sample| sample.outcome == Outcome::Success);
    // The workload's own requests use the same capacity.
    let is_counted = |sample: &&Sample| [class, Class::Commit].contains(&sample.class);
    let completed_count = successes
        .clone()
        .filter(is_counted)
        .filter(|sample| settled.contains(&sample.get_end_time()))
        .count();
    let accepted = successes
        .filter(|sample| sample.class == class && settled.contains(&sample.get_scheduled_time()));
    let latencies =
        Latencies::from_values(accepted.map(|sample| (sample.latency_us.into(), sample.outcome)));
    let timeout_count = samples.iter().filter(|sample| sample.outcome == Outcome::TimedOut).count();
    let light_failure_count = samples.iter().filter(|sample| {
        class != Class::Commit
            && [Class::Commit, Class::Read].contains(&sample.class)
            && sample.outcome != Outcome::Success
    });
    let goodput = completed_count as f64 / (settled.end - settled.start).as_secs_f64();
    let figures = [
        ("capacity_per_s", capacity),
        ("settled_goodput_per_s", goodput),
        ("settled_percent_of_capacity", 100.0 * goodput / capacity.max(1.0)),
        ("settled_accepted_p50_ms", latencies.p50_ms),
        ("settled_accepted_p99_ms", latencies.p99_ms),
        ("timed_out", timeout_count as f64),
        ("light_failed", light_failure_count.count() as f64),
    ];
    report.figures.extend(figures.map(|(name, value)| (name.to_owned(), value)));
    report.add_latencies("commit.settled", filter_commits(samples, settled));
}

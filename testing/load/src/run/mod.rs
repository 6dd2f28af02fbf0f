//! The driver of a measured run: the standard workload, with a scenario beside it.

mod metrics_log;
pub mod monitor;
pub mod recorder;
mod timer;
pub mod transaction;
pub mod worker;
pub mod workload;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::monitor::Monitor;
use self::recorder::{Class, Recorder, Sample};
use self::worker::Worker;
use crate::client::balancer::Balancer;
use crate::data::active_set::ActiveSet;
use crate::data::content::derive_seed;
use crate::data::dataset::Dataset;
use crate::environment::Environment;
use crate::options::Options;
use crate::progress::Progress;
use crate::report::{Latencies, Report, build_report};
use crate::scenarios::Scenario;

/// A request takes about 80 µs of CPU, so a thread is then idle for 80% of the time.
const REQUEST_RATE_PER_THREAD: f64 = 2500.0;
/// The connections opened in advance can carry the load at this latency.
const CONNECTION_SIZING_LATENCY_S: f64 = 0.1;
/// Once half of the 28,000 ephemeral ports are in use, `connect` on Linux scans them linearly.
const MAX_CONNECTIONS_PER_NODE: usize = 10_000;
/// About the memory of a request in flight. The heap is prefaulted for one second's requests.
const BYTES_PER_REQUEST: f64 = 16_384.0;
const MAX_PREFAULTED_BYTES: usize = 1 << 30;
const START_DELAY: Duration = Duration::from_millis(100);
/// The time before `--start-at` in which the initial counters are read.
const SCRAPE_ALLOWANCE: Duration = Duration::from_millis(1500);
const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);

/// The state that all threads of a run share. Times are durations since its start.
pub struct Run {
    pub options: Options,
    pub dataset: Arc<Dataset>,
    pub balancer: Arc<Balancer>,
    pub active_set: ActiveSet,
    pub scale: u32,
    pub seed: u64,
    pub duration: Duration,
    pub is_update_only: bool,
    pub recorder: Recorder,
    /// Ends the scheduling of requests.
    pub stop: CancellationToken,
    tasks: TaskTracker,
    start: OnceLock<Instant>,
    error: Mutex<Option<anyhow::Error>>,
}

impl Run {
    pub fn new(
        options: &Options,
        scenario: &Scenario,
        balancer: &Arc<Balancer>,
        dataset: &Arc<Dataset>,
    ) -> Result<Arc<Self>> {
        let workload = &options.workload;
        let scale = workload.get_scale(balancer.nodes.len());
        let seed = derive_seed(workload.seed, workload.generator_index.into());
        let (group_size, rank_count) = (workload.databases, workload.get_active_count());
        Ok(Arc::new(Self {
            options: options.clone(),
            dataset: dataset.clone(),
            balancer: balancer.clone(),
            active_set: ActiveSet::new(
                seed,
                scale,
                group_size,
                rank_count,
                workload.drift_period,
                workload.zipf_exponent,
            )?,
            scale,
            seed,
            duration: options.run.duration.unwrap_or(scenario.get_default_duration()),
            is_update_only: scenario.is_update_only(),
            recorder: Recorder::default(),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
            start: OnceLock::new(),
            error: Mutex::default(),
        }))
    }

    pub fn get_instant(&self, time: Duration) -> Instant {
        *self.start.get().expect("the run must have started") + time
    }

    pub fn get_elapsed(&self) -> Duration {
        self.get_instant(Duration::ZERO).elapsed()
    }

    /// May be late by a millisecond or two.
    pub async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until(self.get_instant(time).into()).await;
    }

    fn abort(&self, error: anyhow::Error) {
        self.error.lock().get_or_insert(error);
        self.stop.cancel();
    }

    /// Starts enough workers and connections for `rate` requests a second.
    pub async fn start_workers(self: &Arc<Self>, rate: f64) -> Result<Vec<Arc<Worker>>> {
        let default_count = (rate / REQUEST_RATE_PER_THREAD).ceil().max(1.0) as usize;
        let worker_count = self.options.run.threads.map_or(default_count, |count| count as usize);
        let default_count = (rate * CONNECTION_SIZING_LATENCY_S) as usize;
        let connection_count = self.options.run.connections.unwrap_or(default_count);
        let max_count = (self.get_connection_limit() / worker_count).max(1);
        let mut workers = Vec::new();
        for _ in 0..worker_count {
            workers.push(Worker::start(self, connection_count / worker_count, max_count).await?);
        }
        Ok(workers)
    }

    pub async fn start_worker(self: &Arc<Self>, connection_count: usize) -> Result<Arc<Worker>> {
        Worker::start(self, connection_count, self.get_connection_limit()).await
    }

    /// Returns one node's share of the descriptors, so that a paused node cannot exhaust them.
    fn get_connection_limit(&self) -> usize {
        let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        (descriptor_count / 4 * 3 / self.balancer.nodes.len()).clamp(1, MAX_CONNECTIONS_PER_NODE)
    }

    pub async fn execute(
        self: Arc<Self>,
        environment: &Environment,
        scenario: &Scenario,
    ) -> Result<Report> {
        let options = &self.options.workload;
        let rate =
            (f64::from(options.commit_rate) + f64::from(options.read_rate)) * f64::from(self.scale);
        prefault_heap(((rate * BYTES_PER_REQUEST) as usize).min(MAX_PREFAULTED_BYTES));
        let start_at =
            self.options.run.start_at.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds));
        let get_delay = |start_time: SystemTime| {
            start_time.duration_since(SystemTime::now()).context("--start-at has already passed")
        };
        if let Some(start_time) = start_at {
            // Connections that are opened much earlier would be closed as idle.
            tokio::time::sleep(get_delay(start_time)?.saturating_sub(Duration::from_secs(10)))
                .await;
        }
        self.save_state(true)?;
        let owners = match options.import_concurrency {
            0 | 1 => BTreeMap::new(),
            _ => self.balancer.list_owners().await?,
        };
        let workers = self.start_workers(rate + scenario.get_added_commit_rate(&self)).await?;
        let import_worker = self.start_worker(options.import_concurrency).await?;
        let floor_worker = self.start_worker(0).await?;
        if let Some(start_time) = start_at {
            tokio::time::sleep(get_delay(start_time)?.saturating_sub(SCRAPE_ALLOWANCE)).await;
        }
        let output_directory = self.options.cluster.output_directory.as_deref();
        let monitor = Monitor::new(
            self.balancer.clone(),
            environment.list_store_controls(),
            output_directory,
        )
        .await?;
        let start_time = start_at.unwrap_or_else(|| SystemTime::now() + START_DELAY);
        let delay = get_delay(start_time)?;
        self.start.get_or_init(|| Instant::now() + delay);
        let rerouted_count = &self.balancer.rerouted_count;
        rerouted_count.store(0, std::sync::atomic::Ordering::Relaxed);

        let length = scenario.has_fixed_duration().then_some(self.duration);
        let window = Duration::ZERO..length.unwrap_or(Duration::MAX);
        workload::start_commits_and_reads(&workers, 0, window.clone());
        workload::start_busy_commits(&workers[0], window.clone());
        workload::start_floor(&floor_worker, &environment.list_floor_addresses(), window.clone());
        import_worker.spawn_until_stopped(workload::run_imports(
            import_worker.clone(),
            owners,
            0,
            window.clone(),
        ));
        let end = CancellationToken::new();
        let monitoring = tokio::spawn(monitor.sample_until(self.clone(), end.clone()));
        let collection = tokio::spawn(self.clone().collect_samples(length, end.clone()));

        let scenario_result =
            self.stop.run_until_cancelled(scenario.execute(&self, &workers, environment)).await;
        let duration = self.get_elapsed().min(window.end);
        // With a fixed duration, the schedules end by themselves, so that a late one drops nothing.
        if length.is_none() || !matches!(scenario_result, Some(Ok(_))) {
            self.stop.cancel();
        }
        self.tasks.close();
        self.tasks.wait().await;
        end.cancel();
        self.save_state(false)?;
        let (samples, resources) = (collection.await?, monitoring.await?);
        if let Some(error) = self.error.lock().take() {
            return Err(error);
        }
        if let Some(path) = &self.options.run.samples {
            std::fs::write(path, recorder::format_samples(&samples, &self.dataset, start_time))
                .with_context(|| format!("cannot write {path:?}"))?;
        }
        let mut report = build_report(&self, &samples, resources, start_time, duration);
        match scenario_result.expect("only an error stops a run early") {
            Ok(analyze) => analyze(&samples, &mut report),
            Err(error) => {
                report.violations.add_violation(format!("the scenario failed: {error:#}"))
            }
        }
        Ok(report)
    }

    fn save_state(&self, is_run_in_progress: bool) -> Result<()> {
        *self.dataset.is_run_in_progress.lock() = is_run_in_progress;
        self.options.run.state.as_ref().map_or(Ok(()), |path| self.dataset.save(path))
    }

    async fn collect_samples(
        self: Arc<Self>,
        length: Option<Duration>,
        end: CancellationToken,
    ) -> Vec<Sample> {
        let mut progress =
            Progress::new("run (s)".to_owned(), length.map(|length| length.as_secs()));
        let (mut samples, mut failure_count) = (Vec::new(), 0);
        let mut interval = tokio::time::interval(COLLECTION_INTERVAL);
        while end.run_until_cancelled(interval.tick()).await.is_some() {
            let recent_samples = self.recorder.take_samples();
            let commits = recent_samples.iter().filter(|sample| sample.class == Class::Commit);
            let latencies = Latencies::from_samples(commits, self.options.run.timeout);
            failure_count += latencies.get_failure_count();
            let Latencies { count, p50_ms, p99_ms, max_ms, .. } = latencies;
            let message = format!(
                "{count} commits/s, p50 {p50_ms:.1} p99 {p99_ms:.1} max {max_ms:.1} ms, {failure_count} failed"
            );
            progress.set_position(self.get_elapsed().as_secs(), message);
            samples.extend(recent_samples);
        }
        samples.extend(self.recorder.take_samples());
        samples
    }
}

/// Leaves `byte_count` resident bytes in the allocator. When a node stalls, requests accumulate, and
/// the page faults of a growing heap would delay the schedule.
fn prefault_heap(byte_count: usize) {
    const BLOCK_BYTES: usize = 1 << 20;
    let blocks: Vec<_> = (0..byte_count / BLOCK_BYTES).map(|_| vec![1_u8; BLOCK_BYTES]).collect();
    std::hint::black_box(blocks);
}

//! Updates of more data than the caches hold, for long enough that compaction reaches its steady state.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Args, value_parser};
use flotilla_teststore::{KeyClass, RequestKind};
use rand::RngExt;

use super::Analysis;
use crate::data::content::{STANDARD_PAYLOAD_BYTES, SeededRng};
use crate::data::dataset::WORKLOAD_GROUP;
use crate::options::Options;
use crate::report::{NodeSample, Report, ResourceSample, StoreUsage};
use crate::run::Run;
use crate::run::recorder::{Class, Sample};
use crate::run::worker::{PreparedCommit, Worker};
use crate::run::workload::SCENARIO_STREAM;

/// The run is analyzed in this many windows. The second is compared with the last.
const WINDOW_COUNT: u32 = 6;
/// The timeouts are for the final check, whose scan of the large database misses the cache.
const NODE_FLAGS: [[&str; 2]; 4] = [
    ["--disk-cache", "128MiB"],
    ["--memory-cache", "64MiB"],
    ["--statement-timeout", "1h"],
    ["--request-timeout", "1h"],
];

#[derive(Args)]
pub struct Aged {
    /// Databases of 100 KB, per unit of --scale
    #[arg(long, value_name = "COUNT", default_value_t = 5000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    small_databases: u32,
    /// Updates a second of uniformly random small databases, per unit of --scale
    #[arg(long, value_name = "PER_SECOND", default_value_t = 250)]
    small_rate: u32,
}

impl Aged {
    pub fn adjust_options(&self, options: &mut Options) {
        let workload = &mut options.workload;
        workload.databases = self.small_databases;
        workload.database_size.get_or_insert(ByteSize::kb(100));
        if workload.busy_database_size.is_none() {
            (workload.busy_database_size, workload.busy_database_rate) =
                (Some(ByteSize::mb(400)), self.small_rate);
        }
        (workload.commit_rate, workload.read_rate, workload.import_concurrency) = (0, 0, 0);
        let flags = &mut options.cluster.node_flags;
        for [name, value] in NODE_FLAGS {
            if !flags.iter().any(|flag| flag.starts_with(name)) {
                flags.extend([name, value].map(str::to_owned));
            }
        }
    }

    pub fn get_rate(&self, run: &Run) -> f64 {
        f64::from(self.small_rate) * f64::from(run.scale)
    }

    pub async fn execute(&self, run: &Arc<Run>, worker: &Arc<Worker>) -> Result<Analysis> {
        let send = |worker: Arc<Worker>, time, mut rng: SeededRng| async move {
            let run = &worker.run;
            let database = rng.random_range(run.dataset.get_group(WORKLOAD_GROUP));
            let request = worker.begin_request(Class::Commit, database, time, &mut rng);
            let commit =
                PreparedCommit::new(run, database, (0, 1), &STANDARD_PAYLOAD_BYTES, &mut rng);
            worker.send_commit(request, commit).await;
        };
        let duration = run.duration;
        worker.start_open_loop(SCENARIO_STREAM, self.get_rate(run), Duration::ZERO..duration, send);
        run.sleep_until(duration).await;
        let live_bytes = run.balancer.sum_database_bytes().await?;
        Ok(Box::new(move |samples, report| {
            let length = duration / WINDOW_COUNT;
            analyze_window("early", length..2 * length, live_bytes, samples, report);
            analyze_window("late", duration - length..duration, live_bytes, samples, report);
        }))
    }
}

/// Adds the latencies and the figures of `window`, whose names start with `prefix`.
fn analyze_window(
    prefix: &str,
    window: Range<Duration>,
    live_bytes: u64,
    samples: &[Sample],
    report: &mut Report,
) {
    let commits = samples.iter().filter(|sample| {
        matches!(sample.class, Class::Commit | Class::BusyCommit)
            && window.contains(&sample.get_scheduled_time())
    });
    let commit_count = commits.clone().count() as f64;
    let payload_bytes: f64 = commits.clone().map(|sample| f64::from(sample.payload_bytes)).sum();
    report.add_latencies(&format!("commit.{prefix}"), commits);
    let mut resources = Vec::from_iter(&report.resources.samples);
    resources.retain(|sample| window.contains(&Duration::from_secs_f64(sample.time_s)));
    let [first, .., last] = resources[..] else { return };
    // The samples cover a little less than the window.
    let scale = (window.end - window.start).as_secs_f64() / (last.time_s - first.time_s);
    let get_increase = |get: &dyn Fn(&ResourceSample) -> f64| (get(last) - get(first)) * scale;
    let sum_usage = |get: fn(&StoreUsage) -> u64| {
        get_increase(&|sample| sample.store_usage.iter().map(get).sum::<u64>() as f64)
    };
    let sum_nodes = |sample: &ResourceSample, get: fn(&NodeSample) -> u64| {
        sample.nodes.iter().flatten().map(get).sum::<u64>() as f64
    };
    let find_max = |get: &dyn Fn(&ResourceSample) -> f64| {
        resources.iter().map(|sample| get(sample)).fold(0.0, f64::max)
    };
    let count_layer_gets = |usage: &StoreUsage| match (usage.kind, usage.class) {
        (RequestKind::Get, KeyClass::Layers) => usage.request_count,
        _ => 0,
    };
    let count_puts =
        |usage: &StoreUsage| if usage.kind == RequestKind::Put { usage.request_count } else { 0 };
    let load_count = get_increase(&|sample| sum_nodes(sample, |node| node.load_count));
    let slow_load_count = get_increase(&|sample| sum_nodes(sample, |node| node.slow_load_count));
    let get_layers_per_region = |sample: &ResourceSample| {
        sum_nodes(sample, |node| node.layer_count) / sum_nodes(sample, |node| node.region_count)
    };
    let figures = [
        ("gets_per_commit", sum_usage(count_layer_gets) / commit_count),
        ("puts_per_commit", sum_usage(count_puts) / commit_count),
        ("cpu_ms_per_commit", get_increase(&|sample| sample.node_cpu_s) * 1e3 / commit_count),
        ("upload_ratio", sum_usage(|usage| usage.uploaded_bytes) / payload_bytes),
        ("loads_above_3_gets_percent", slow_load_count * 100.0 / load_count),
        ("max_layers_per_region", find_max(&get_layers_per_region)),
        ("max_debt_mb", find_max(&|sample| sum_nodes(sample, |node| node.debt_bytes)) / 1e6),
        (
            "max_stored_ratio",
            find_max(&|sample| sample.stored_bytes.unwrap_or(0) as f64) / live_bytes as f64,
        ),
    ];
    let figures = figures.into_iter().filter(|(_, value)| value.is_finite());
    report.figures.extend(figures.map(|(name, value)| (format!("{prefix}_{name}"), value)));
}

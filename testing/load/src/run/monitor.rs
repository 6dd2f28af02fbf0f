//! Samples the nodes' metrics and the store's counters during a run.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use flotilla_testkit::Metrics;
use flotilla_teststore::{ControlClient, Counters, RequestTotals};
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio_util::sync::CancellationToken;

use super::Run;
use super::metrics_log::MetricsLog;
use super::workload::FLOOR_CALLER;
use crate::client::balancer::Balancer;
use crate::report::{NodeSample, ResourceSample, Resources, StoreUsage};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);
const CPU_SERIES: &str = "process_cpu_seconds_total";

pub struct Monitor {
    balancer: Arc<Balancer>,
    /// Each store, and its last counters. The main store is the first.
    stores: Vec<(ControlClient, Counters)>,
    initial_counters: Counters,
    initial_generator_cpu_s: f64,
    /// The last successful scrape of each node.
    node_metrics: Vec<Option<Metrics>>,
    resources: Resources,
    metrics_log: Option<MetricsLog>,
}

impl Monitor {
    /// Reads the initial values of all counters.
    pub async fn new(
        balancer: Arc<Balancer>,
        controls: Vec<ControlClient>,
        output_directory: Option<&Path>,
    ) -> Result<Self> {
        let (mut stores, mut initial_counters) = (Vec::new(), Counters::default());
        for control in controls {
            let counters =
                control.get_counters().await.context("cannot read the store's counters")?;
            initial_counters.merge(counters.clone());
            stores.push((control, counters));
        }
        Ok(Self {
            node_metrics: scrape_nodes(&balancer).await,
            initial_generator_cpu_s: get_generator_cpu_seconds(),
            balancer,
            stores,
            initial_counters,
            resources: Resources::default(),
            metrics_log: output_directory.map(MetricsLog::create).transpose()?,
        })
    }

    pub async fn sample_until(mut self, run: Arc<Run>, end: CancellationToken) -> Resources {
        while !end.is_cancelled() {
            end.run_until_cancelled(tokio::time::sleep(run.options.run.sample_interval)).await;
            self.take_sample(&run).await;
        }
        self.resources.generator_cpu_s = get_generator_cpu_seconds() - self.initial_generator_cpu_s;
        self.resources
    }

    async fn take_sample(&mut self, run: &Run) {
        let time = run.get_elapsed();
        let mut nodes = Vec::new();
        let scrapes = scrape_nodes(&self.balancer).await;
        for (metrics, previous) in scrapes.into_iter().zip(&mut self.node_metrics) {
            nodes.push(metrics.as_ref().map(|metrics| NodeSample {
                memory_bytes: metrics.get_value("process_resident_memory_bytes") as u64,
                descriptor_count: metrics.get_value("process_open_fds") as u64,
                backlog_bytes: metrics.get_value("flotilla_backlog_bytes") as u64,
                shard_count: metrics.get_value("flotilla_owned_shards") as u64,
                // A node that has just started has no such series yet.
                weight: metrics.0.get("flotilla_weight").copied().unwrap_or(1.0),
                layer_count: metrics.get_value("flotilla_layers") as u64,
                region_count: metrics.get_value("flotilla_regions") as u64,
                debt_bytes: metrics.get_value("flotilla_compaction_debt_bytes") as u64,
                load_count: count_loads(metrics, &["1", "2", "3", "more"]),
                slow_load_count: count_loads(metrics, &["more"]),
            }));
            let Some(metrics) = metrics else { continue };
            if let Some(log) = &mut self.metrics_log
                && let Err(error) =
                    log.append_changes(time, nodes.len() - 1, &metrics, previous.as_ref())
            {
                eprintln!("cannot write metrics.jsonl: {error}");
            }
            // Less CPU time than before means a new process, whose counters started at zero.
            let previous_metrics = previous
                .take()
                .filter(|old| old.get_value(CPU_SERIES) <= metrics.get_value(CPU_SERIES));
            let get_increase = |series| {
                metrics.get_value(series)
                    - previous_metrics.as_ref().map_or(0.0, |old| old.get_value(series))
            };
            self.resources.node_cpu_s += get_increase(CPU_SERIES);
            self.resources.takeover_count += get_increase("flotilla_takeovers_total") as u64;
            self.resources.fenced_count += get_increase("flotilla_fenced_total") as u64;
            self.resources.move_count += get_increase("flotilla_shard_moves_total") as u64;
            *previous = Some(metrics);
        }
        let counters = self.fetch_counters().await;
        if let Some(counters) = &counters {
            self.resources.store_usage = subtract_counters(counters, &self.initial_counters);
        }
        self.resources.samples.push(ResourceSample {
            // The counters are as of now, which is later than `time` if a node did not answer.
            time_s: run.get_elapsed().as_secs_f64(),
            nodes,
            node_cpu_s: self.resources.node_cpu_s,
            takeover_count: self.resources.takeover_count,
            fenced_count: self.resources.fenced_count,
            move_count: self.resources.move_count,
            store_usage: self.resources.store_usage.clone(),
            stored_bytes: counters.map(|counters| counters.sum_stored().stored_bytes),
        });
    }

    /// Returns the sum over all stores, or `None` unless the main store answers.
    async fn fetch_counters(&mut self) -> Option<Counters> {
        let fetches = self.stores.iter_mut().map(async |(control, counters)| {
            *counters =
                tokio::time::timeout(SCRAPE_TIMEOUT, control.get_counters()).await.ok()?.ok()?;
            Some(())
        });
        (*join_all(fetches).await.first()?)?;
        let mut sum = Counters::default();
        self.stores.iter().for_each(|(_, counters)| sum.merge(counters.clone()));
        Some(sum)
    }
}

fn count_loads(metrics: &Metrics, labels: &[&str]) -> u64 {
    let format_series =
        |label| format!("flotilla_cache_database_loads_total{{requests=\"{label}\"}}");
    labels.iter().map(|label| metrics.get_value(&format_series(label)) as u64).sum()
}

/// Returns `None` for each node that does not answer.
pub async fn scrape_nodes(balancer: &Balancer) -> Vec<Option<Metrics>> {
    let scrapes = balancer.nodes.iter().map(|node| async {
        node.admin_client.with_timeout(SCRAPE_TIMEOUT).get_metrics().await.ok()
    });
    join_all(scrapes).await
}

fn subtract_counters(current: &Counters, initial: &Counters) -> Vec<StoreUsage> {
    let sum_by_kind_and_class = |counters: &Counters| {
        let mut sums: BTreeMap<_, RequestTotals> = BTreeMap::new();
        for row in counters.requests.iter().filter(|row| row.caller != FLOOR_CALLER) {
            *sums.entry((row.kind, row.class)).or_default() += row.totals;
        }
        sums
    };
    let initial_sums = sum_by_kind_and_class(initial);
    let usages = sum_by_kind_and_class(current).into_iter().map(|((kind, class), sum)| {
        let initial = initial_sums.get(&(kind, class)).copied().unwrap_or_default();
        StoreUsage {
            kind,
            class,
            request_count: sum.request_count.saturating_sub(initial.request_count),
            uploaded_bytes: sum.uploaded_bytes.saturating_sub(initial.uploaded_bytes),
            downloaded_bytes: sum.downloaded_bytes.saturating_sub(initial.downloaded_bytes),
            late_response_count: sum
                .late_response_count
                .saturating_sub(initial.late_response_count),
        }
    });
    usages.filter(|usage| usage.request_count > 0).collect()
}

fn get_generator_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

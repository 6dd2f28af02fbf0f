//! The Prometheus exporter, and the metrics of the client port.

use std::sync::OnceLock;
use std::time::Duration;

use flotilla_node::ErrorCode;
use flotilla_runtime::{Pool, Runtime};
use metrics::{Counter, Histogram, counter, histogram};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use tokio::sync::Mutex;

use crate::error::{ApiError, SetupError};

/// Dense between 8 and 20 ms, where the percentiles of commits lie.
const DURATION_BUCKETS: [f64; 23] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.004, 0.006, 0.008, 0.01, 0.012, 0.014, 0.016, 0.02,
    0.03, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 15.0, 60.0,
];

/// Histograms keep their samples until the next upkeep.
const UPKEEP_PERIOD: Duration = Duration::from_secs(1);

/// Counters of rare events are exported from zero. Prometheus sees no increase in a series that
/// first appears with the value 1, so an alert would miss the first event.
const RARE_EVENT_COUNTERS: [&str; 11] = [
    "flotilla_cache_disk_errors_total",
    "flotilla_claim_errors_total",
    "flotilla_dropped_log_lines_total",
    "flotilla_false_suspicions_total",
    "flotilla_fenced_total",
    "flotilla_overloads_total",
    "flotilla_page_wait_requests_total",
    "flotilla_shard_preparation_errors_total",
    "flotilla_snapshot_errors_total",
    "flotilla_takeovers_total",
    "flotilla_write_throttles_total",
];

pub struct MetricsExporter {
    handle: PrometheusHandle,
    /// Limits scrapes, which need no token by default, to one thread.
    render_lock: Mutex<()>,
}

impl MetricsExporter {
    /// Installs the recorder of the process. Metrics that were registered earlier are not exported.
    pub fn install(runtime: &Runtime) -> Result<Self, SetupError> {
        let handle = PrometheusBuilder::new()
            .set_buckets_for_metric(Matcher::Suffix("_seconds".to_owned()), &DURATION_BUCKETS)
            .and_then(PrometheusBuilder::install_recorder)
            .map_err(|error| SetupError(format!("cannot install the metrics recorder: {error}")))?;
        metrics_process::Collector::default().describe();
        for name in RARE_EVENT_COUNTERS {
            counter!(name).increment(0);
        }
        let upkeep_handle = handle.clone();
        runtime.spawn(Pool::Background, async move {
            loop {
                tokio::time::sleep(UPKEEP_PERIOD).await;
                upkeep_handle.run_upkeep();
            }
        });
        Ok(Self { handle, render_lock: Mutex::new(()) })
    }

    pub(crate) async fn render_metrics(&self, runtime: &Runtime) -> String {
        let _guard = self.render_lock.lock().await;
        let handle = self.handle.clone();
        let render = move || {
            metrics_process::Collector::default().collect();
            handle.render()
        };
        runtime.run_blocking(render).await
    }
}

#[derive(Clone, Copy)]
pub enum Interface {
    Pipeline,
    Cursor,
    WebSocket,
}

/// Handles that are looked up once, so that recording a request costs one atomic append.
pub struct RequestMetrics {
    durations: [Histogram; 3],
    early_refusals: OnceLock<Counter>,
    refusal_delays: OnceLock<Histogram>,
}

impl RequestMetrics {
    pub fn register() -> Self {
        let register = |name| histogram!("flotilla_request_duration_seconds", "interface" => name);
        let durations = ["pipeline", "cursor", "websocket"].map(register);
        Self { durations, early_refusals: OnceLock::new(), refusal_delays: OnceLock::new() }
    }

    /// Records a request that gets `OVERLOADED` before its handler starts.
    pub fn record_early_refusal(&self) {
        self.durations[Interface::Pipeline as usize].record(Duration::ZERO);
        let register = || get_error_counter(&ApiError::new(ErrorCode::Overloaded, ""));
        self.early_refusals.get_or_init(register).increment(1);
    }

    pub fn record_refusal_delay(&self, delay: Duration) {
        let register = || histogram!("flotilla_refusal_delay_seconds");
        self.refusal_delays.get_or_init(register).record(delay);
    }

    /// Records a Hrana request. `error` is a failure of the whole request, not of a statement.
    pub fn record_request(
        &self,
        interface: Interface,
        duration: Duration,
        error: Option<&ApiError>,
    ) {
        self.durations[interface as usize].record(duration);
        if let Some(error) = error {
            get_error_counter(error).increment(1);
        }
    }
}

fn get_error_counter(error: &ApiError) -> Counter {
    let labels = [
        ("status", error.get_status().as_str().to_owned()),
        ("code", error.0.code.get_name().to_owned()),
    ];
    counter!("flotilla_request_errors_total", &labels)
}

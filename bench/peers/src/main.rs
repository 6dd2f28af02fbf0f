//! Drives another design for durable writes against a running test store, open loop.

mod report;
mod system;
mod workload;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use flotilla_teststore::{ControlClient, sleep_until};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::{Handle, Runtime};

use crate::report::{LatencySummary, Report, RequestSummary};
use crate::system::{System, SystemKind, SystemOptions};
use crate::workload::{Payloads, ScheduledWrite};

const FLOOR_RATE: u32 = 200;
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// Measures the durable write latency of SlateDB, or of one bare PUT per commit.
#[derive(Parser)]
struct Args {
    system: SystemKind,

    /// The test store, such as http://127.0.0.1:9000
    #[arg(long, value_name = "URL")]
    endpoint: String,

    /// Small writes (1-8 KB) per second
    #[arg(long, default_value_t = 1_500, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate: u32,

    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..=3_600))]
    duration_seconds: u32,

    /// Period of the 10 MB writes; 0 disables them
    #[arg(long, default_value_t = 10)]
    large_write_period_seconds: u32,

    /// SlateDB's WAL flush interval
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    flush_interval_ms: u64,

    #[arg(long, default_value_t = 1)]
    seed: u64,

    /// Also write the report to this file as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

struct Sample {
    write: ScheduledWrite,
    /// From the scheduled time until the acknowledgment, the failure or the timeout.
    latency: Duration,
    is_acknowledged: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let background_runtime = Runtime::new()?;
    let report = Runtime::new()?.block_on(run_benchmark(&args, background_runtime.handle()))?;
    print!("{report}");
    if let Some(path) = &args.json {
        std::fs::write(path, serde_json::to_string_pretty(&report)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    ensure!(report.failed_count == 0, "{} writes failed", report.failed_count);
    Ok(())
}

async fn run_benchmark(args: &Args, background_runtime: &Handle) -> Result<Report> {
    let control = ControlClient::new(&args.endpoint);
    control.get_counters().await.context("--endpoint is not a running test store")?;
    let options = SystemOptions {
        endpoint: args.endpoint.clone(),
        name: format!("peer-{:016x}", rand::random::<u64>()),
        flush_interval: Duration::from_millis(args.flush_interval_ms),
        background_runtime: background_runtime.clone(),
    };
    let floor_options =
        SystemOptions { name: format!("{}-floor", options.name), ..options.clone() };
    let system = Arc::new(System::open(args.system, &options).await?);
    let floor_system = Arc::new(System::open(SystemKind::BarePut, &floor_options).await?);

    let duration = Duration::from_secs(args.duration_seconds.into());
    let payloads = Payloads::generate(args.seed);
    let writes = payloads.schedule_commits(args.rate, args.large_write_period_seconds, duration);
    let floor_writes = payloads.schedule_floor(FLOOR_RATE, duration);

    let counters_before = control.get_counters().await?;
    let (samples, floor_samples) = tokio::try_join!(
        tokio::spawn(send_writes(system.clone(), writes)),
        tokio::spawn(send_writes(floor_system, floor_writes)),
    )?;
    let counters_after = control.get_counters().await?;
    let (samples, floor_samples) = (samples?, floor_samples?);

    system.close().await?;
    let verified_count = verify_writes(args.system, &options, &samples).await?;
    let payload_bytes = samples.iter().map(|sample| sample.write.value.len() as u64).sum();
    let summarize_latency = |samples: &[Sample], is_large: bool| {
        let selected = samples.iter().filter(|sample| sample.write.is_large() == is_large);
        LatencySummary::from_latencies(selected.map(|sample| sample.latency).collect())
    };
    Ok(Report {
        system: args.system,
        rate: args.rate,
        duration_seconds: args.duration_seconds,
        seed: args.seed,
        commit: summarize_latency(&samples, false),
        large_commit: summarize_latency(&samples, true),
        floor: summarize_latency(&floor_samples, false),
        store: RequestSummary::from_counters(
            &counters_before,
            &counters_after,
            &options.name,
            samples.len(),
            payload_bytes,
        ),
        failed_count: samples
            .iter()
            .chain(&floor_samples)
            .filter(|sample| !sample.is_acknowledged)
            .count(),
        verified_count,
    })
}

/// Starts each write at its scheduled time, whether or not earlier writes have finished.
async fn send_writes(system: Arc<System>, writes: Vec<ScheduledWrite>) -> Result<Vec<Sample>> {
    let started_at = Instant::now();
    let mut tasks = Vec::with_capacity(writes.len());
    for write in writes {
        let scheduled_at = started_at + write.offset;
        sleep_until(scheduled_at).await;
        let system = system.clone();
        tasks.push(tokio::spawn(async move {
            let commit = system.write_durably(&write.key, write.value.clone());
            let result = tokio::time::timeout(WRITE_TIMEOUT, commit).await;
            let latency = scheduled_at.elapsed();
            let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
            let result =
                result.inspect_err(|error| eprintln!("write {} failed: {error:#}", write.key));
            Sample { write, latency, is_acknowledged: result.is_ok() }
        }));
    }
    Ok(stream::iter(tasks).then(|task| task).try_collect().await?)
}

/// Reads every acknowledged write through a new instance, and returns their number.
async fn verify_writes(
    kind: SystemKind,
    options: &SystemOptions,
    samples: &[Sample],
) -> Result<usize> {
    let system = System::open(kind, options).await?;
    let values = system.read_values().await?;
    system.close().await?;
    let acknowledged = samples.iter().filter(|sample| sample.is_acknowledged);
    for Sample { write, .. } in acknowledged.clone() {
        let value =
            values.get(&write.key).with_context(|| format!("key {} is missing", write.key))?;
        ensure!(*value == write.value, "the value of {} differs from the written value", write.key);
    }
    Ok(acknowledged.count())
}

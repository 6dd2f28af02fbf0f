//! The `flotilla-faults` command.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum, value_parser};
use flotilla_checker::{Report, Rule, Workload, WorkloadConfig};
use flotilla_faults::{FaultKind, Harness, MinioServer, RemoteHarness, Schedule};
use flotilla_testkit::{Cluster, ClusterConfig};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

const INTERIM_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Runs a local cluster under load and random faults, then checks what its clients observed.
#[derive(Parser)]
struct Arguments {
    /// The `flotilla` binary
    #[arg(long, default_value = "target/release/flotilla")]
    binary: PathBuf,
    /// Determines the faults and the operations, but not the timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u8).range(1..=64))]
    nodes: u8,
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u16).range(1..))]
    databases: u16,
    /// Operations per second
    #[arg(long, default_value_t = 400, value_parser = value_parser!(u32).range(1..=1000))]
    rate: u32,
    /// The kinds of fault [default: all that the store supports]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<FaultKind>,
    #[arg(long, default_value = "6s", value_parser = humantime::parse_duration)]
    max_fault_duration: Duration,
    /// A flag of `flotilla node` without its dashes, such as `read-lease=500ms`; can be repeated
    #[arg(long, value_name = "NAME=VALUE")]
    node_flag: Vec<String>,
    /// Use this MinIO binary instead of the test store
    #[arg(long)]
    minio: Option<PathBuf>,
    /// Gets the logs, and after a failure the history [default: target/faults/SEED]
    #[arg(long)]
    output_directory: Option<PathBuf>,
    /// Write the history after a successful run too
    #[arg(long)]
    keep_history: bool,
    /// Use the running nodes at these client URLs, and inject no faults. The databases are read back
    /// after --duration, at SIGUSR1
    #[arg(long, value_name = "URLS", value_delimiter = ',', requires = "admin_token")]
    #[arg(conflicts_with_all = ["binary", "nodes", "faults", "max_fault_duration", "node_flag", "minio"])]
    node_urls: Vec<String>,
    /// The admin token of --node-urls
    #[arg(long, value_name = "TOKEN", env = "FLOTILLA_ADMIN_TOKEN", hide_env_values = true)]
    admin_token: Option<String>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let seed = arguments.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let default_directory = || PathBuf::from(format!("target/faults/{seed}"));
    let directory = arguments.output_directory.clone().unwrap_or_else(default_directory);
    println!("seed {seed}, logs in {}", directory.display());
    let workload_config = WorkloadConfig::new(seed, arguments.databases.into());
    let (workload, result) = if arguments.node_urls.is_empty() {
        run_local_cluster(&arguments, workload_config, &directory).await?
    } else {
        run_remote_cluster(&arguments, workload_config).await?
    };
    let result = result.and_then(|report| {
        println!("{report}");
        ensure!(report.is_valid(), "the history violates a guarantee");
        Ok(())
    });
    if result.is_err() || arguments.keep_history {
        std::fs::create_dir_all(&directory)?;
        write_history(&workload, &directory.join("history.jsonl"))?;
    }
    result
}

/// The outer error means that the workload did not start.
type RunResult = Result<(Arc<Workload>, Result<Report>)>;

async fn run_remote_cluster(arguments: &Arguments, workload_config: WorkloadConfig) -> RunResult {
    let mut read_back_signal = signal(SignalKind::user_defined1())?;
    let token = arguments.admin_token.as_deref();
    let harness = RemoteHarness::start(&arguments.node_urls, token, workload_config).await?;
    let run = async {
        harness.run_load(arguments.rate, arguments.duration).await?;
        println!("the load has ended; SIGUSR1 to process {} starts the read-back", process::id());
        read_back_signal.recv().await;
        Ok(harness.read_back_and_check().await)
    };
    Ok((harness.workload.clone(), run.await))
}

async fn run_local_cluster(
    arguments: &Arguments,
    workload_config: WorkloadConfig,
    directory: &Path,
) -> RunResult {
    ensure!(
        arguments.binary.is_file(),
        "--binary {} does not exist; run `cargo build --release`",
        arguments.binary.display()
    );
    let kinds = select_fault_kinds(arguments)?;
    let mut config =
        ClusterConfig::new_small(&arguments.binary, arguments.nodes.into()).with_peer_proxies();
    config.output_directory = Some(directory.to_owned());
    for flag in &arguments.node_flag {
        let (name, value) =
            flag.split_once('=').with_context(|| format!("--node-flag {flag} has no ="))?;
        config = config.with_node_flag(&format!("--{name}"), value);
    }
    let minio = match &arguments.minio {
        Some(binary) => Some(MinioServer::start(binary).await?),
        None => None,
    };
    config.external_store = minio.as_ref().map(|minio| minio.endpoint.clone());

    let mut schedule = Schedule::new(workload_config.seed, kinds, arguments.max_fault_duration);
    let harness = Harness::start(Cluster::start(config).await?, workload_config).await?;
    harness.start_load(arguments.rate);
    let result = run_schedule(&harness, &mut schedule, arguments.duration).await;
    println!("{:#?}", schedule.summary);
    Ok((harness.workload.clone(), result))
}

fn select_fault_kinds(arguments: &Arguments) -> Result<Vec<FaultKind>> {
    let is_supported = |kind: &FaultKind| arguments.minio.is_none() || !kind.requires_test_store();
    if arguments.faults.is_empty() {
        return Ok(FaultKind::value_variants().iter().copied().filter(is_supported).collect());
    }
    for kind in &arguments.faults {
        ensure!(is_supported(kind), "the fault {kind:?} needs the test store, not --minio");
    }
    Ok(arguments.faults.clone())
}

/// Returns early at the first interim check that finds a violation.
async fn run_schedule(
    harness: &Harness,
    schedule: &mut Schedule,
    duration: Duration,
) -> Result<Report> {
    let start_time = Instant::now();
    let mut last_check_time = start_time;
    while start_time.elapsed() < duration {
        schedule.run_round(harness).await?;
        if last_check_time.elapsed() >= INTERIM_CHECK_INTERVAL {
            let mut report = tokio::task::block_in_place(|| harness.workload.check());
            // The read-back has not happened yet.
            report.violation_counts.remove(&Rule::Availability);
            report.violations.retain(|violation| violation.rule != Rule::Availability);
            if !report.is_valid() {
                return Ok(report);
            }
            println!("no violation in {} acknowledged commits", report.acknowledged_commit_count);
            last_check_time = Instant::now();
        }
    }
    schedule.wait_for_recovery(harness).await?;
    harness.finish().await
}

fn write_history(workload: &Workload, path: &Path) -> Result<()> {
    let mut writer = BufWriter::new(File::create(path)?);
    workload.inspect_history(|history| {
        for operation in &history.operations {
            serde_json::to_writer(&mut writer, operation)?;
            writeln!(writer)?;
        }
        Ok(writer.flush()?)
    })
}

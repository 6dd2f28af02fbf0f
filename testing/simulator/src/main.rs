use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Parser};
use flotilla_runtime::mutation::Mutation;
use flotilla_simulator::{
    Experiment, PhaseReport, Scenario, TakeoverFault, TakeoverReport, get_log_prefix,
    measure_scale, measure_takeovers,
};
use strum::VariantNames;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL_SEEDS: u64 = 10_000;

/// Runs Flotilla's nodes in a deterministic simulation with faults, and checks the guarantees.
#[derive(Parser)]
enum Command {
    /// Runs many seeds in parallel, and prints each failure and the number of events of each kind.
    Run {
        #[command(flatten)]
        experiment: ExperimentArgs,
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
        /// Defaults to the number of cores.
        #[arg(long)]
        threads: Option<NonZeroUsize>,
        /// Stops after this many failed seeds.
        #[arg(long, default_value_t = 20)]
        max_failures: u64,
    },
    /// Repeats one seed exactly, with logs.
    Replay {
        seed: u64,
        #[command(flatten)]
        experiment: ExperimentArgs,
        /// A log filter. `debug` adds every client request and store request.
        #[arg(long, default_value = "info")]
        log: String,
    },
    /// Takes a large cluster through joins and failures, and prints each phase's time and requests.
    Scale {
        #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(6..=5000))]
        nodes: u32,
        #[arg(long, default_value_t = 6554, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
        shards: u32,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// A log filter.
        #[arg(long, default_value = "error")]
        log: String,
    },
    /// Fails nodes in turn at the standard load on limited links, and prints each takeover's phases.
    Takeover {
        #[arg(long, value_enum, value_delimiter = ',', default_value = "kill")]
        fault: Vec<TakeoverFault>,
        /// The time from when a failed node has its shards back to the next fault.
        #[arg(long, default_value_t = 3)]
        interval_seconds: u64,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// A log filter.
        #[arg(long, default_value = "off")]
        log: String,
    },
}

#[derive(Args)]
struct ExperimentArgs {
    #[arg(long, value_enum, default_value_t = Scenario::RandomFaults)]
    scenario: Scenario,
    /// Breaks one rule of the protocol, to show that the checks notice.
    #[arg(long, value_parser = PossibleValuesParser::new(Mutation::VARIANTS).try_map(|name| name.parse::<Mutation>()))]
    mutation: Option<Mutation>,
}

impl From<ExperimentArgs> for Experiment {
    fn from(ExperimentArgs { scenario, mutation }: ExperimentArgs) -> Self {
        Self { scenario, mutation }
    }
}

fn main() -> ExitCode {
    if cfg!(panic = "abort") {
        eprintln!("error: the simulator must catch panics; build it with `--profile simulation`");
        return ExitCode::FAILURE;
    }
    let has_passed = match Command::parse() {
        Command::Run { experiment, first_seed, seed_count, threads, max_failures } => {
            let threads = threads.or(std::thread::available_parallelism().ok());
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            run_seeds(experiment.into(), seeds, threads.map_or(1, NonZeroUsize::get), max_failures)
        }
        Command::Replay { seed, experiment, log } => replay_seed(experiment.into(), seed, &log),
        Command::Scale { nodes, shards, seed, log } => {
            start_logging(&log);
            println!("{}", PhaseReport::HEADER);
            let result = measure_scale(seed, nodes as usize, shards, |phase| println!("{phase}"));
            result.inspect_err(|failure| println!("failed: {failure}")).is_ok()
        }
        Command::Takeover { fault, interval_seconds, seed, log } => {
            start_logging(&log);
            println!("{}", TakeoverReport::HEADER);
            let interval = Duration::from_secs(interval_seconds);
            let result = measure_takeovers(seed, fault, interval, |report| println!("{report}"));
            result.inspect_err(|failure| println!("failed: {failure}")).is_ok()
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_seeds(
    experiment: Experiment,
    seeds: std::ops::Range<u64>,
    thread_count: usize,
    max_failure_count: u64,
) -> bool {
    let start_time = Instant::now();
    let (mut seed_count, mut failure_count) = (0u64, 0);
    let summary = experiment.run_seeds(seeds, thread_count, |seed, result| {
        seed_count += 1;
        if seed_count.is_multiple_of(PROGRESS_INTERVAL_SEEDS) {
            eprintln!("{seed_count} seeds in {:.0?}", start_time.elapsed());
        }
        if let Some(failure) = &result.failure {
            println!("seed {seed} failed: {failure}");
            failure_count += 1;
        }
        failure_count < max_failure_count
    });
    println!("{:<48}{:>14}{:>10}", "event", "count", "seeds");
    for (name, count) in &summary.statistics.0 {
        println!("{name:<48}{count:>14}{:>10}", summary.coverage.get_count(name));
    }
    let elapsed_time = start_time.elapsed();
    println!("{failure_count} of {seed_count} seeds failed, in {elapsed_time:.1?}");
    summary.failures.is_empty()
}

fn start_logging(log_filter: &str) {
    let write_prefix: fn(&mut Writer<'_>) -> std::fmt::Result =
        |writer| writer.write_str(&get_log_prefix().unwrap_or_default());
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(log_filter))
        .with_timer(write_prefix)
        .with_ansi(false)
        .with_target(false)
        .log_internal_errors(false)
        .init();
}

fn replay_seed(experiment: Experiment, seed: u64, log_filter: &str) -> bool {
    start_logging(log_filter);
    let result = experiment.run_seed(seed);
    let verdict = result.failure.as_ref().map_or("passed".to_owned(), |f| format!("failed: {f}"));
    println!("seed {seed} (trace {:016x}) {verdict}", result.trace_hash);
    result.failure.is_none()
}

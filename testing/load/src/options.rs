//! The options that all scenarios share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use clap::{Args, ValueEnum, value_parser};
use humantime::parse_duration;

use crate::data::further_tables::{BASE_TABLE_COUNT, FurtherTables};

#[derive(Clone, Debug, Args)]
pub struct Options {
    #[command(flatten)]
    pub cluster: ClusterOptions,
    #[command(flatten)]
    pub workload: WorkloadOptions,
    #[command(flatten)]
    pub run: RunOptions,
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// Start a test store and this many nodes on loopback
    #[arg(long, value_name = "NODES", conflicts_with_all = ["nodes", "stores", "state"])]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    pub local: Option<u16>,
    /// With --local: the flotilla binary [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    pub binary: Option<PathBuf>,
    /// With --local: the flotilla binary that runs the test store [default: --binary]
    #[arg(long, value_name = "PATH")]
    pub store_binary: Option<PathBuf>,
    /// With --local: further arguments of every node, such as "--batch-interval 2ms"
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, value_delimiter = ' ')]
    pub node_flags: Vec<String>,
    /// With --local: the nodes' --disk-cache. With --verify-cold, the final check has the default one
    #[arg(long, value_name = "SIZE", requires = "local")]
    pub disk_cache: Option<ByteSize>,
    /// With --local: the test store's latency profile
    #[arg(long, value_name = "PROFILE", default_value = "standard")]
    pub store_profile: String,
    /// With --local: three zones, each with a log store of --store-profile, and a main store of 40-60 ms
    #[arg(long, requires = "local")]
    pub three_zones: bool,
    /// With --local: give the nodes an archive, in a further store process
    #[arg(long, requires = "local")]
    pub archive: bool,
    /// With --local: the probability that a store request stalls [default: the profile's]
    #[arg(long, value_name = "P")]
    pub stall_probability: Option<f64>,
    /// With --local: the bytes a second of each node's link to the store, in each direction, during the run
    #[arg(long, value_name = "SIZE")]
    pub link_rate: Option<ByteSize>,
    /// With --local: whole milliseconds added to each store request of a node [default: 3ms with --link-rate]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub link_delay: Option<Duration>,
    /// With --local: the CPUs of the next node, such as 0-7; repeat it for each node
    #[arg(long, value_name = "CPUS")]
    pub node_cpus: Vec<String>,
    /// With --local: the CPUs of the store
    #[arg(long, value_name = "CPUS")]
    pub store_cpus: Option<String>,
    /// Keep the nodes' metrics here, and with --local their logs and caches
    #[arg(long, value_name = "DIR")]
    pub output_directory: Option<PathBuf>,
    /// The client URLs of running nodes, separated by commas
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    pub nodes: Vec<String>,
    /// The URLs of their test store's processes, for the floor and the request counts
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    pub stores: Vec<String>,
    /// The admin token of --nodes
    #[arg(long, value_name = "TOKEN", env = "FLOTILLA_ADMIN_TOKEN", hide_env_values = true)]
    pub admin_token: Option<String>,
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Workload (counts and rates are per unit of --scale)")]
pub struct WorkloadOptions {
    /// How many nodes' worth of workload to generate [default: the number of nodes]
    #[arg(long, value_name = "UNITS", value_parser = value_parser!(u32).range(1..=1000))]
    pub scale: Option<u32>,
    #[arg(long, value_name = "COUNT", default_value_t = 10_000)]
    #[arg(value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub databases: u32,
    /// The size of the active set [default: a fifth of --databases]
    #[arg(long, value_name = "COUNT")]
    pub active: Option<u32>,
    /// How long a database stays in the active set
    #[arg(long, value_name = "DURATION", default_value = "200s", value_parser = parse_period)]
    pub drift_period: Duration,
    #[arg(long, value_name = "PER_SECOND", default_value_t = 1500)]
    pub commit_rate: u32,
    #[arg(long, value_name = "PER_SECOND", default_value_t = 150)]
    pub read_rate: u32,
    /// The skew over the active set; 0 is uniform
    #[arg(long, value_name = "EXPONENT", default_value_t = 1.0)]
    pub zipf_exponent: f64,
    /// The share of commits that are inserts. Of the others, two thirds are updates and a third batches
    #[arg(long, value_name = "PERCENT", default_value_t = 40, value_parser = value_parser!(u32).range(..=100))]
    pub insert_percent: u32,
    /// Write 1 to this many rows in each commit, each an insert with --insert-percent.
    /// A commit with both kinds of write has one further statement
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=100))]
    pub max_rows: Option<u32>,
    /// The share of commits that are interactive transactions of three requests
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = value_parser!(u32).range(..=100))]
    pub interactive_percent: u32,
    /// Send an Idempotency-Key with the commits that are not interactive
    #[arg(long)]
    pub idempotency_keys: bool,
    /// Tables in each database, with two indexes on each beyond the first two
    #[arg(long, value_name = "COUNT", default_value_t = BASE_TABLE_COUNT)]
    #[arg(value_parser = value_parser!(u32).range(i64::from(BASE_TABLE_COUNT)..=10_000))]
    pub tables: u32,
    /// The number of different schemas among the databases, if they have more than two tables
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = value_parser!(u32).range(1..))]
    pub schemas: u32,
    /// Send each request to the node that the database's last response named as its owner
    #[arg(long)]
    pub route_to_owner: bool,
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_period)]
    pub import_period: Duration,
    /// Imports that start together, in databases of one owner; 0 disables imports
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub import_concurrency: usize,
    #[arg(long, value_name = "SIZE", default_value = "10MB")]
    pub import_size: ByteSize,
    /// One initial size for all databases [default: log-normal, median 24 KB, mean 100 KB]
    #[arg(long, value_name = "SIZE")]
    pub database_size: Option<ByteSize>,
    /// Further databases, in total, which together get 1% of the commits and reads
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub large_databases: u32,
    #[arg(long, value_name = "SIZE", default_value = "1GB")]
    pub large_size: ByteSize,
    /// Add one database of this size, in total, which gets updates of random rows
    #[arg(long, value_name = "SIZE")]
    pub busy_database_size: Option<ByteSize>,
    /// The commits to that database, in total
    #[arg(long, value_name = "PER_SECOND", default_value_t = 200)]
    pub busy_database_rate: u32,
    /// Send the admin token instead of a token per database
    #[arg(long)]
    pub use_admin_token: bool,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Gives each of several generators its own databases and random numbers
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    pub generator_index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Phase {
    Setup,
    Run,
    Verify,
}

#[derive(Clone, Debug, Args)]
#[command(next_help_heading = "Run")]
pub struct RunOptions {
    /// The measured time [default: 180s; 320s for degraded-node; 30m for soak; 1h for aged]
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    pub duration: Option<Duration>,
    /// A pause before the run, in which the nodes write the set-up's data to snapshots
    /// [default: none; 90s for the cold scenarios; with --link-rate, until the backlog is checkpointed]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub idle_time: Option<Duration>,
    /// The time after which a request counts as failed
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_period)]
    pub timeout: Duration,
    /// Threads for commits and reads [default: one per 2,500 requests a second]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..=256))]
    pub threads: Option<u32>,
    /// Connections opened before the run [default: enough for a latency of 100 ms]
    #[arg(long, value_name = "COUNT")]
    pub connections: Option<usize>,
    /// The phases of this invocation; leaving one out needs --state
    #[arg(long, value_delimiter = ',', default_value = "setup,run,verify")]
    pub phases: Vec<Phase>,
    /// The file that carries tokens and acknowledged commits between invocations
    #[arg(long, value_name = "FILE")]
    pub state: Option<PathBuf>,
    /// Start the run at this Unix time, in seconds
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// With --local: before the final check, kill all nodes, delete their caches and restart them
    #[arg(long)]
    pub verify_cold: bool,
    /// Write the report, with histograms and time series, to this file
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Write one CSV line for each measured request to this file
    #[arg(long, value_name = "FILE")]
    pub samples: Option<PathBuf>,
    /// The resolution of the time series
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_period)]
    pub bucket: Duration,
    /// The time between samples of the nodes' metrics and the store's counters
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_period)]
    pub sample_interval: Duration,
}

pub fn parse_period(text: &str) -> anyhow::Result<Duration> {
    let period = parse_duration(text)?;
    let valid_periods = Duration::from_millis(10)..=Duration::from_secs(7 * 86_400);
    ensure!(valid_periods.contains(&period), "expected a duration from 10ms to 7days");
    Ok(period)
}

impl WorkloadOptions {
    pub fn get_scale(&self, node_count: usize) -> u32 {
        self.scale.unwrap_or(node_count as u32)
    }

    pub fn get_further_tables(&self, database_seed: u64) -> FurtherTables {
        FurtherTables::new(database_seed, self.tables, self.schemas)
    }

    pub fn get_active_count(&self) -> u32 {
        self.active.unwrap_or(self.databases.div_ceil(5))
    }
}

impl Options {
    /// Checks what clap cannot, before the set-up starts.
    pub fn validate(&self) -> anyhow::Result<()> {
        let Self { cluster, workload, run } = self;
        ensure!(
            (1..=workload.databases).contains(&workload.get_active_count()),
            "--active is {}, expected 1 to --databases ({})",
            workload.get_active_count(),
            workload.databases
        );
        ensure!(
            (ByteSize::kb(1)..=ByteSize::gb(1)).contains(&workload.import_size),
            "--import-size is {}, expected 1KB to 1GB",
            workload.import_size
        );
        ensure!(
            cluster.local.is_some()
                || (cluster.link_rate.is_none() && cluster.link_delay.is_none()),
            "--link-rate and --link-delay need --local"
        );
        ensure!(cluster.link_rate != Some(ByteSize(0)), "--link-rate must be above 0");
        ensure!(
            cluster.link_delay.is_none_or(|delay| delay.subsec_nanos().is_multiple_of(1_000_000)),
            "--link-delay must be a whole number of milliseconds"
        );
        ensure!(cluster.local.is_some() || !run.verify_cold, "--verify-cold needs --local");
        ensure!(
            run.state.is_some()
                || Phase::value_variants().iter().all(|phase| run.phases.contains(phase)),
            "--phases leaves out a phase, which needs --state"
        );
        Ok(())
    }
}

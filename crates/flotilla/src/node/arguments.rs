use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use flotilla_budget::{MemoryOptions, MemoryPlan, get_memory_plan};
use flotilla_format::{DEFAULT_SHARD_COUNT, MAX_HISTORY_RETENTION};
use flotilla_node::NodeConfig;
use humantime::Duration as DurationText;
use reqwest::Url;

use super::logging::LogArguments;
use crate::store_arguments::StoreArguments;

#[derive(clap::Args)]
#[command(after_help = "\
Environment:
  FLOTILLA_ADMIN_TOKEN   Bearer token for the admin API and every database, which also
                         decrypts the cluster's secret (required)
  FLOTILLA_READ_ONLY_ADMIN_TOKEN
                         Bearer token that reads only usage, settings and status
  FLOTILLA_TOKEN_SECRET  Signs database tokens [default: the cluster's secret]
  FLOTILLA_PEER_SECRET   Authenticates other nodes [default: the cluster's secret]
  FLOTILLA_SECONDARY_ADMIN_TOKEN, FLOTILLA_SECONDARY_TOKEN_SECRET
                         Also accepted, during a rotation
  AWS_ENDPOINT_URL       Endpoint of the store; AWS_ENDPOINT_URL_S3 overrides it [default: AWS]
  AWS_REGION             [default: AWS_DEFAULT_REGION, or us-east-1]
  AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN
  FLOTILLA_ARCHIVE_ACCESS_KEY_ID, FLOTILLA_ARCHIVE_SECRET_ACCESS_KEY, FLOTILLA_ARCHIVE_SESSION_TOKEN
                         Credentials of --archive [default: those of the store]

The first node initializes an empty prefix. SIGTERM or SIGINT drains the node. A second signal ends it at once.")]
pub struct NodeArguments {
    #[command(flatten)]
    pub stores: StoreArguments,

    /// A second store, with the parameters of --store, that gets every change within seconds; `flotilla restore`
    /// rebuilds the cluster from it. It must be the cluster's
    // It gains the survival of the main bucket's loss, with at most 10 s of commits. It is off because it needs a second
    // bucket, which no default can name, and uploads and stores everything once more. Turn it on for all data that
    // must outlive one bucket, account or region. `journal/archive.md` has the design and its measurements.
    #[arg(long, value_name = "s3://BUCKET/PREFIX", help_heading = "History")]
    pub archive: Option<String>,

    /// Make this node's --archive, or its absence, the cluster's. Running nodes follow
    #[arg(long, help_heading = "History")]
    pub change_archive: bool,

    /// Take over the archive from the main bucket of which --store is a copy. That one can no longer use it
    #[arg(long, requires = "archive", help_heading = "History")]
    pub adopt_archive: bool,

    /// How long the earlier states of a database, and deleted databases, can be restored; 0s keeps none. It
    /// becomes the retention of the whole cluster [default: the cluster's, or 24h in a new one]
    #[arg(long, value_name = "DURATION", value_parser = parse_retention, help_heading = "History")]
    pub history_retention: Option<DurationText>,

    /// Accept a --history-retention below the cluster's, which deletes the older history of all databases
    #[arg(long, requires = "history_retention", help_heading = "History")]
    pub change_history_retention: bool,

    /// Zone of this node. It reads logs from the --log-store of that zone first
    #[arg(long, value_name = "NAME", value_parser = parse_zone)]
    pub zone: Option<String>,

    /// Make this node's --log-store options the cluster's, even while other nodes run or if that drops buckets
    #[arg(long)]
    pub change_log_stores: bool,

    /// Take over the log stores and the archive from the main bucket of which --store is a copy. That one can never run again
    #[arg(long)]
    pub adopt_log_stores: bool,

    /// State that --store is a copy, if it is too old or too damaged to show that. The original's nodes are not fenced
    #[arg(long)]
    pub store_is_copy: bool,

    /// IP:PORT for clients
    #[arg(long, value_name = "ADDRESS", value_parser = resolve_address)]
    pub listen: SocketAddr,

    /// IP:PORT for other nodes
    #[arg(long, value_name = "ADDRESS", value_parser = resolve_address)]
    pub peer_listen: SocketAddr,

    /// Address at which other nodes reach this one [default: --peer-listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_host_and_port)]
    pub advertise: Option<String>,

    /// URL at which clients reach this node, for the header Flotilla-Owner [default: --listen, with
    /// the host of --advertise if it listens on all addresses]
    #[arg(long, value_name = "URL", value_parser = parse_origin)]
    pub advertise_url: Option<String>,

    /// Directory for the disk cache, which holds nothing durable
    #[arg(long, value_name = "DIR")]
    pub cache_dir: PathBuf,

    /// Number of shards, if this node initializes the cluster
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_SHARD_COUNT)]
    pub shard_count: u32,

    /// Number of cores for which the thread pools are sized [default: all that the process may use]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub core_count: Option<u16>,

    /// Limit on a whole drain, including the wait for requests; other nodes then take over any remaining shards
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_period)]
    pub drain_timeout: DurationText,

    #[command(flatten)]
    pub client_port: ClientPortArguments,

    #[command(flatten)]
    pub tuning: TuningArguments,

    #[command(flatten)]
    pub log: LogArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Client port")]
pub struct ClientPortArguments {
    /// URL by which clients reach the cluster, such as that of its load balancer; some clients need it for
    /// transactions and pragmas [default: the request's host, if it is loopback or this node serves TLS]
    #[arg(long, value_name = "URL", value_parser = parse_public_url)]
    pub public_url: Option<String>,

    /// Select the database NAME by the host NAME.DOMAIN
    #[arg(long)]
    pub domain: Option<String>,

    /// Also accept JWTs that an Ed25519 public key in this file verifies (PEM, or URL-safe base64 lines)
    #[arg(long, value_name = "FILE")]
    pub jwt_key_file: Option<PathBuf>,

    /// Serve TLS with this certificate chain (PEM)
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,

    /// Private key of --tls-cert (PEM)
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,

    /// Require the admin token for /metrics
    #[arg(long)]
    pub private_metrics: bool,

    /// How long a saturated node may delay a response with status 429, to slow its client down.
    /// 0s also turns off the pacing of new connections
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_duration)]
    pub max_refusal_delay: DurationText,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Tuning")]
pub struct TuningArguments {
    /// Mean time between log uploads under load; longer means fewer store requests and slower commits
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value_t = get_defaults().batch_interval.into())]
    batch_interval: DurationText,

    /// Number of later uploads that repeat every commit; 1 doubles the log's bytes and lowers the latency
    /// after a stalled upload
    #[arg(long, value_name = "COUNT", default_value_t = get_defaults().eager_repeat_count)]
    eager_repeat_count: u32,

    /// Do not have other nodes cache this node's active databases; saves their downloads and disk space,
    /// and makes takeovers and drains slower
    #[arg(long)]
    no_standbys: bool,

    /// Serve reads without a store request for this long after one; relies on clock rates, and
    /// delays each takeover by 9/8 of it
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value_t = get_defaults().read_lease.into())]
    read_lease: DurationText,

    /// Period of segments, which bounds the log that a takeover scans
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    #[arg(default_value_t = get_defaults().segment_period.into())]
    segment_period: DurationText,

    /// Period at which usage totals are stored, which bounds the usage that a crash loses
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    #[arg(default_value_t = get_defaults().usage_period.into())]
    usage_period: DurationText,

    /// Period of each shard's snapshots, which bounds what a takeover replays while they keep up
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    #[arg(default_value_t = get_defaults().snapshot_period.into())]
    snapshot_period: DurationText,

    /// How long a request waits for its owner and for the store
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    #[arg(default_value_t = get_defaults().request_timeout.into())]
    request_timeout: DurationText,

    /// Limit on the execution time of one request's statements
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    #[arg(default_value_t = get_defaults().engine.statement_timeout.into())]
    statement_timeout: DurationText,

    /// Limit on the duration of an interactive transaction
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    #[arg(default_value_t = get_defaults().engine.transaction_timeout.into())]
    transaction_timeout: DurationText,

    /// Time after which an idle stream loses its transaction and its temporary tables
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    #[arg(default_value_t = get_defaults().engine.idle_timeout.into())]
    stream_idle_timeout: DurationText,

    /// Limit on the resident size, from which the sizes of all memory pools follow; at least 2GB [default: 4GB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,

    /// Limit on commits that are not yet in snapshots; writers wait at the limit [default: 768MiB with 4GB of --memory]
    #[arg(long, value_name = "SIZE")]
    max_backlog: Option<ByteSize>,

    /// Size of the page cache in memory [default: 256MiB with 4GB of --memory]
    #[arg(long, value_name = "SIZE")]
    memory_cache: Option<ByteSize>,

    /// Memory for the compiled statements and cached pages of busy databases' connections
    #[arg(long, hide = true, value_name = "SIZE")]
    retained_connections: Option<ByteSize>,

    /// Size of the page cache in --cache-dir
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(get_defaults().disk_cache_bytes))]
    pub disk_cache: ByteSize,

    /// Limit on the files of large sorts and transactions in --cache-dir; one database gets at most half
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize::gib(64))]
    pub scratch_space: ByteSize,
}

impl TuningArguments {
    pub fn create_memory_plan(&self) -> Result<MemoryPlan> {
        let [memory_bytes, backlog_bytes, page_cache_bytes] =
            [self.memory, self.max_backlog, self.memory_cache]
                .map(|size| size.map(|size| size.as_u64()));
        ensure!(backlog_bytes != Some(0), "--max-backlog must be greater than 0");
        MemoryPlan::new(MemoryOptions { memory_bytes, backlog_bytes, page_cache_bytes })
            .map_err(anyhow::Error::msg)
    }

    pub fn build_config(&self, peer_address: String, client_url: String) -> Result<NodeConfig> {
        let mut defaults = NodeConfig::new(peer_address);
        defaults.engine.statement_timeout = self.statement_timeout.into();
        defaults.engine.transaction_timeout = self.transaction_timeout.into();
        defaults.engine.idle_timeout = self.stream_idle_timeout.into();
        if let Some(size) = self.retained_connections {
            defaults.engine.retained_connection_bytes = size.as_u64() as usize;
        }
        Ok(NodeConfig {
            client_url,
            batch_interval: self.batch_interval.into(),
            eager_repeat_count: self.eager_repeat_count,
            has_standbys: !self.no_standbys,
            read_lease: self.read_lease.into(),
            segment_period: self.segment_period.into(),
            usage_period: self.usage_period.into(),
            snapshot_period: self.snapshot_period.into(),
            request_timeout: self.request_timeout.into(),
            max_backlog_bytes: get_memory_plan().backlog_bytes,
            memory_cache_bytes: get_memory_plan().page_cache_bytes,
            disk_cache_bytes: self.disk_cache.as_u64(),
            ..defaults
        })
    }
}

fn get_defaults() -> NodeConfig {
    NodeConfig::new(String::new())
}

fn parse_duration(text: &str) -> Result<DurationText> {
    let duration: DurationText = text.parse()?;
    ensure!(*duration <= Duration::from_secs(86_400), "expected a duration of at most 24h");
    Ok(duration)
}

fn parse_retention(text: &str) -> Result<DurationText> {
    let duration: DurationText = text.parse()?;
    ensure!(*duration <= MAX_HISTORY_RETENTION, "expected a duration of at most 90d");
    Ok(duration)
}

fn parse_period(text: &str) -> Result<DurationText> {
    let duration = parse_duration(text)?;
    ensure!(*duration >= Duration::from_millis(1), "expected a duration of at least 1ms");
    Ok(duration)
}

fn parse_zone(text: &str) -> Result<String> {
    ensure!(flotilla_store::is_identifier(text), "expected letters, digits, '.', '-' and '_'");
    Ok(text.to_owned())
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    let mut addresses = std::net::ToSocketAddrs::to_socket_addrs(text)?;
    addresses.next().ok_or_else(|| anyhow::anyhow!("the host has no IP address"))
}

fn parse_origin(text: &str) -> Result<String> {
    let is_origin = |url: &Url| {
        matches!(url.scheme(), "http" | "https")
            && url.as_str().strip_suffix('/') == Some(&url.origin().ascii_serialization())
    };
    let url = Url::parse(text).ok().filter(is_origin);
    let url = url.context("expected http://HOST:PORT or https://HOST:PORT, without a path")?;
    Ok(url.origin().ascii_serialization())
}

/// Returns the URL without a final slash. It may have the path under which a proxy serves the cluster.
fn parse_public_url(text: &str) -> Result<String> {
    let is_valid = |url: &Url| {
        matches!(url.scheme(), "http" | "https")
            && url.as_str() == url.origin().ascii_serialization() + url.path()
    };
    let url = Url::parse(text).ok().filter(is_valid);
    let url = url.context("expected an http:// or https:// URL, without a user or a query")?;
    Ok(url.as_str().trim_end_matches('/').to_owned())
}

fn parse_host_and_port(text: &str) -> Result<String> {
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        let is_host_character = |c: char| c.is_ascii_alphanumeric() || "-_.:[]".contains(c);
        !matches!(host, "" | "0.0.0.0" | "[::]")
            && host.chars().all(is_host_character)
            && port.parse::<u16>().is_ok_and(|port| port > 0)
    });
    ensure!(is_valid, "expected the HOST:PORT at which other nodes reach this one");
    Ok(text.to_owned())
}

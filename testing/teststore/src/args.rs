use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use crate::latency::LatencyProfile;

/// Command-line options. The default is one in-memory process with the standard latency.
#[derive(Clone, Debug, clap::Args)]
pub struct TestStoreArgs {
    /// Address for S3 and control requests; port 0 selects a free port
    #[arg(long, value_name = "ADDRESS", default_value_t = DEFAULT_LISTEN_ADDRESS)]
    pub listen: SocketAddr,

    /// Store objects durably in this directory instead of in memory
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,

    /// Latency distribution of every request
    #[arg(long, value_name = "PROFILE", default_value = "standard")]
    pub latency: LatencyProfile,

    /// Probability that a request stalls for 300 ms [default: 0.001, or 0 with `--latency none`]
    #[arg(long, value_name = "P")]
    pub stall_probability: Option<f64>,

    /// Serve only S3 requests, and no /_control commands
    #[arg(long, conflicts_with = "members")]
    pub no_control: bool,

    /// HOST:PORT of every process of a distributed store, in the same order for all of them
    #[arg(long, value_name = "ADDRESSES", value_delimiter = ',', requires = "member_index")]
    pub members: Vec<String>,

    /// Zero-based index of this process in `--members`
    #[arg(long, value_name = "INDEX", requires = "members")]
    pub member_index: Option<usize>,
}

const DEFAULT_LISTEN_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

impl Default for TestStoreArgs {
    fn default() -> Self {
        Self {
            listen: DEFAULT_LISTEN_ADDRESS,
            data_dir: None,
            latency: LatencyProfile::Standard,
            stall_probability: None,
            no_control: false,
            members: Vec::new(),
            member_index: None,
        }
    }
}

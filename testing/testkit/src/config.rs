use std::path::PathBuf;
use std::process::Command;

/// The admin token of every local cluster.
pub const ADMIN_TOKEN: &str = "local-test-cluster-admin-token";

/// An S3 server that the caller runs. Its bucket must exist.
#[derive(Clone, Debug)]
pub struct S3Endpoint {
    pub url: String,
    pub bucket: String,
    pub access_key_id: String,
    pub secret_access_key: String,
}

impl S3Endpoint {
    /// The caller's settings must never redirect a test to a real bucket, so it removes those.
    pub(crate) fn configure_command(&self, command: &mut Command) {
        for (name, _) in std::env::vars_os() {
            let bytes = name.as_encoded_bytes();
            if bytes.starts_with(b"AWS_") || bytes.starts_with(b"FLOTILLA_ARCHIVE_") {
                command.env_remove(name);
            }
        }
        command
            .env("AWS_ENDPOINT_URL", &self.url)
            .env("AWS_REGION", "us-east-1")
            .env("AWS_ACCESS_KEY_ID", &self.access_key_id)
            .env("AWS_SECRET_ACCESS_KEY", &self.secret_access_key);
    }
}

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The `flotilla` binary.
    pub binary: PathBuf,
    pub node_count: usize,
    /// Further arguments of `flotilla node`.
    pub node_flags: Vec<String>,
    /// The initial `Node::disk_cache_bytes`.
    pub disk_cache_bytes: Option<u64>,
    pub node_environment: Vec<(String, String)>,
    /// The `flotilla` binary that runs the test store, if it is not `binary`.
    pub store_binary: Option<PathBuf>,
    /// Further arguments of the test store.
    pub store_flags: Vec<String>,
    /// The number of log buckets, each with a test store of its own.
    pub log_store_count: usize,
    /// Their arguments, in place of `store_flags`.
    pub log_store_flags: Vec<String>,
    /// Gives the nodes an `--archive` in a test store of its own, with `store_flags`.
    pub has_archive: bool,
    /// Replaces the test store.
    pub external_store: Option<S3Endpoint>,
    /// Routes peer connections through proxies in this process, which `PeerNetwork` can cut.
    pub has_peer_proxies: bool,
    /// The CPUs of each node by index, in `taskset` syntax. Further nodes are not pinned.
    pub node_cpu_lists: Vec<String>,
    pub store_cpu_list: Option<String>,
    /// Keeps logs and caches here instead of in a temporary directory.
    pub output_directory: Option<PathBuf>,
}

impl ClusterConfig {
    /// Uses the default settings of the product.
    pub fn new(binary: impl Into<PathBuf>, node_count: usize) -> Self {
        Self {
            binary: binary.into(),
            node_count,
            node_flags: Vec::new(),
            disk_cache_bytes: None,
            node_environment: Vec::new(),
            store_binary: None,
            store_flags: Vec::new(),
            log_store_count: 0,
            log_store_flags: Vec::new(),
            has_archive: false,
            external_store: None,
            has_peer_proxies: false,
            node_cpu_lists: Vec::new(),
            store_cpu_list: None,
            output_directory: None,
        }
    }

    /// Uses few shards and short checkpoint periods, so that a short test passes through every stage.
    pub fn new_small(binary: impl Into<PathBuf>, node_count: usize) -> Self {
        Self::new(binary, node_count)
            .with_node_flag("--shard-count", "32")
            .with_node_flag("--segment-period", "500ms")
            .with_node_flag("--snapshot-period", "2s")
    }

    /// Sets the flag `name` of `flotilla node`, replacing an earlier value.
    pub fn with_node_flag(mut self, name: &str, value: &str) -> Self {
        match self.node_flags.iter().position(|flag| flag == name) {
            Some(index) => self.node_flags[index + 1] = value.to_owned(),
            None => self.node_flags.extend([name.to_owned(), value.to_owned()]),
        }
        self
    }

    pub fn with_peer_proxies(mut self) -> Self {
        self.has_peer_proxies = true;
        self
    }
}

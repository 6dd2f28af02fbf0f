use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use flotilla_teststore::{ControlClient, Fault, FaultEffect, FaultId};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::store_process::format_zone_name;
use crate::{
    CacheState, Client, ClusterConfig, LogStore, Node, PeerNetwork, S3Endpoint, STORE_PREFIX,
    StoreProcess, Subnet, wait_until,
};

const BUCKET: &str = "flotilla";
const STORE_LOG_NAME: &str = "store.log";
const PRINTED_LOG_LINE_COUNT: usize = 60;
/// The permitted deviation of a node's shard count from the mean.
const BALANCE_TOLERANCE: f64 = 0.15;
/// In an idle cluster, no shard moves once all deviations are below this. See `docs/membership.md`.
const IDLE_BALANCE_TOLERANCE: f64 = 0.06;

/// A store and its nodes. Dropping it kills them, and prints their logs if the thread is panicking.
pub struct Cluster {
    config: ClusterConfig,
    nodes: Mutex<Vec<Arc<Node>>>,
    network: Option<PeerNetwork>,
    store: Option<StoreProcess>,
    archive: Option<StoreProcess>,
    log_stores: Arc<Mutex<Vec<Arc<LogStore>>>>,
    /// The replaced ones keep running.
    all_log_stores: Mutex<Vec<Arc<LogStore>>>,
    directory: PathBuf,
    // Declared last, so that both outlive the processes.
    subnet: Subnet,
    _temporary_directory: Option<TempDir>,
}

impl Cluster {
    /// Starts the store and all nodes, and waits until balancing has ended.
    pub async fn start(config: ClusterConfig) -> Result<Self> {
        let cluster = Self::start_store(config).await?;
        let start_nodes = async {
            for _ in 0..cluster.config.node_count {
                cluster.add_node().await?;
            }
            cluster.wait_until_settled().await
        };
        start_nodes.await.inspect_err(|_| cluster.print_logs())?;
        Ok(cluster)
    }

    /// Starts only the store. `add_node` starts nodes.
    pub async fn start_store(config: ClusterConfig) -> Result<Self> {
        // The usual soft limit of 1,024 descriptors is too low for the clients of parallel tests.
        flotilla_system::reserve_descriptors();
        let (directory, temporary_directory) = match &config.output_directory {
            Some(directory) => (directory.clone(), None),
            None => {
                let directory = TempDir::with_prefix("flotilla-cluster-")?;
                (directory.path().to_owned(), Some(directory))
            }
        };
        std::fs::create_dir_all(&directory)?;
        let mut cluster = Self {
            network: config.has_peer_proxies.then(PeerNetwork::default),
            config,
            nodes: Mutex::default(),
            store: None,
            archive: None,
            log_stores: Arc::default(),
            all_log_stores: Mutex::default(),
            directory,
            subnet: Subnet::reserve()?,
            _temporary_directory: temporary_directory,
        };
        if cluster.config.external_store.is_none() {
            let (config, address) = (&cluster.config, cluster.subnet.get_store_address());
            let log_path = cluster.directory.join(STORE_LOG_NAME);
            let store = StoreProcess::new(config, address, &config.store_flags, &log_path);
            store.start().await.inspect_err(|_| cluster.print_logs())?;
            cluster.store = Some(store);
        }
        if cluster.config.has_archive {
            let (config, address) = (&cluster.config, cluster.subnet.get_archive_address());
            let log_path = cluster.directory.join("archive.log");
            let archive = StoreProcess::new(config, address, &config.store_flags, &log_path);
            archive.start().await?;
            cluster.archive = Some(archive);
            cluster.config.node_flags.extend(["--archive".to_owned(), format_store_url(address)]);
        }
        for zone in 0..cluster.config.log_store_count {
            cluster.replace_log_store(zone).await?;
        }
        Ok(cluster)
    }

    /// Starts a log store with a new name, which nodes get from their next start on. `zone` is that of a log
    /// store, or the next one.
    pub async fn replace_log_store(&self, zone: usize) -> Result<()> {
        let number = self.all_log_stores.lock().len();
        let (address, bucket) =
            (self.subnet.get_log_store_address(number), format!("log-{number}"));
        let log_path = self.directory.join(format!("{bucket}.log"));
        let process =
            StoreProcess::new(&self.config, address, &self.config.log_store_flags, &log_path);
        process.start().await?;
        let zone_name = format_zone_name(zone);
        let url =
            format!("s3://{bucket}/{STORE_PREFIX}?endpoint=http://{address}&zone={zone_name}");
        let store = Arc::new(LogStore { url, bucket, process });
        self.all_log_stores.lock().push(store.clone());
        let mut stores = self.log_stores.lock();
        match stores.get_mut(zone) {
            Some(previous) => *previous = store,
            None => stores.push(store),
        }
        Ok(())
    }

    /// Returns those that a starting node gets, by zone.
    pub fn get_log_stores(&self) -> Vec<Arc<LogStore>> {
        self.log_stores.lock().clone()
    }

    pub fn get_log_store(&self, zone: usize) -> Arc<LogStore> {
        self.log_stores.lock()[zone].clone()
    }

    pub fn set_log_stores(&self, stores: Vec<Arc<LogStore>>) {
        *self.log_stores.lock() = stores;
    }

    /// Forgets a node that has refused to start.
    pub fn remove_last_node(&self) {
        self.nodes.lock().pop();
    }

    /// Starts a further node, without waiting for its health check.
    pub async fn add_node(&self) -> Result<Arc<Node>> {
        let node = {
            let mut nodes = self.nodes.lock();
            let index = nodes.len();
            let store = self.get_store_endpoint(&format!("node-{index}"));
            let (ip, network) = (self.subnet.get_node_ip(index)?, self.network.clone());
            nodes.push(Arc::new(Node::new(
                index,
                ip,
                &self.config,
                store,
                &self.directory,
                network,
                self.log_stores.clone(),
            )));
            nodes[index].clone()
        };
        node.start(CacheState::Deleted).await?;
        Ok(node)
    }

    /// Returns the store's settings. The test store knows the caller by `caller_name`.
    pub fn get_store_endpoint(&self, caller_name: &str) -> S3Endpoint {
        self.config.external_store.clone().unwrap_or_else(|| S3Endpoint {
            url: format!("http://{}", self.subnet.get_store_address()),
            bucket: BUCKET.to_owned(),
            access_key_id: caller_name.to_owned(),
            secret_access_key: "test-store-secret".to_owned(),
        })
    }

    /// Returns the `flotilla` command with `arguments` that reads the main bucket.
    pub fn create_bucket_command(&self, arguments: &[&str]) -> tokio::process::Command {
        let endpoint = self.get_store_endpoint("tool");
        let (bucket, prefix) = (endpoint.bucket, crate::STORE_PREFIX);
        let store = format!("s3://{bucket}/{prefix}?endpoint={}", endpoint.url);
        let mut command = tokio::process::Command::new(&self.config.binary);
        command.args(arguments).args(["--store", &store]).kill_on_drop(true).env_clear();
        command.env("AWS_ACCESS_KEY_ID", endpoint.access_key_id);
        command.env("AWS_SECRET_ACCESS_KEY", endpoint.secret_access_key);
        command
    }

    pub fn get_store(&self) -> &ControlClient {
        &self.get_store_process().control
    }

    pub fn get_store_process(&self) -> &StoreProcess {
        self.store.as_ref().expect("ClusterConfig::external_store must be None")
    }

    pub fn get_archive_process(&self) -> Option<&StoreProcess> {
        self.archive.as_ref()
    }

    /// Returns the `flotilla restore` that rebuilds the main store's prefix from the archive.
    pub fn build_recovery_command(&self) -> Command {
        let (archive, store) = (self.subnet.get_archive_address(), self.subnet.get_store_address());
        let mut command = Command::new(&self.config.binary);
        command.args(["restore", "--json", "--from", &format_store_url(archive)]);
        command.args(["--store", &format_store_url(store)]);
        self.get_store_endpoint("recovery").configure_command(&mut command);
        command
    }

    /// Adds a separate store fault for the requests of each node. Other callers are not affected.
    pub async fn add_fault_per_node(&self, effect: FaultEffect) -> Result<Vec<FaultId>> {
        let faults = self
            .get_nodes()
            .into_iter()
            .map(|node| Fault::new(effect).with_caller(&node.access_key_id));
        try_join_all(faults.map(|fault| self.get_store().add_fault(fault))).await
    }

    pub fn has_test_store(&self) -> bool {
        self.store.is_some()
    }

    pub fn get_network(&self) -> &PeerNetwork {
        self.network.as_ref().expect("ClusterConfig::has_peer_proxies must be true")
    }

    /// Ends every cut between peers, if the cluster has peer proxies.
    pub fn restore_links(&self) {
        self.network.iter().for_each(PeerNetwork::restore_links);
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_node(&self, index: usize) -> Arc<Node> {
        self.nodes.lock()[index].clone()
    }

    pub fn get_nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().clone()
    }

    pub fn get_started_nodes(&self) -> Vec<Arc<Node>> {
        self.get_nodes().into_iter().filter(|node| node.is_started()).collect()
    }

    pub fn get_client(&self, node_index: usize) -> Client {
        self.get_node(node_index).client.clone()
    }

    /// Returns the owner of `database`, as reported by the node `queried_index`.
    pub async fn find_owner(&self, database: &str, queried_index: usize) -> Result<Arc<Node>> {
        let info = self.get_client(queried_index).describe_database(database).await?;
        let owner = self.get_nodes().into_iter().find(|node| info["owner"] == *node.peer_address);
        owner.with_context(|| format!("the owner in {info} is not a node of this cluster"))
    }

    /// Sends SIGKILL to all nodes before it waits for any.
    pub fn kill_all_nodes(&self) {
        let nodes = self.get_nodes();
        nodes.iter().for_each(|node| node.send_signal(Signal::KILL));
        nodes.iter().for_each(|node| node.kill());
    }

    /// Starts every stopped node, without waiting for its health check.
    pub async fn start_stopped_nodes(&self, cache_state: CacheState) -> Result<()> {
        for node in self.get_nodes().iter().filter(|node| !node.is_started()) {
            node.start(cache_state).await?;
        }
        Ok(())
    }

    /// Waits until every started node is healthy.
    pub async fn wait_until_healthy(&self) -> Result<()> {
        let nodes = self.get_started_nodes();
        try_join_all(nodes.iter().map(|node| node.wait_until_healthy())).await.map(drop)
    }

    /// Waits until every started node is healthy and owns its share of the shards within 15%, or
    /// within one shard if that is more.
    pub async fn wait_until_balanced(&self) -> Result<()> {
        self.wait_until_healthy().await?;
        wait_until("the shards are balanced", || self.check_balance()).await.map(drop)
    }

    /// Waits until the shard counts of an idle cluster give no node a reason to ask for a shard.
    pub async fn wait_until_settled(&self) -> Result<()> {
        self.wait_until_healthy().await?;
        wait_until("balancing has ended", || async {
            let counts = self.check_balance().await?;
            let mean = counts.iter().sum::<f64>() / counts.len() as f64;
            let tolerance = (mean * IDLE_BALANCE_TOLERANCE).max(1.0);
            ensure!(
                counts.iter().all(|count| (count - mean).abs() < tolerance),
                "the nodes own {counts:?} shards"
            );
            Ok(())
        })
        .await
    }

    /// Returns the nodes' shard counts, and fails unless they are as `wait_until_balanced` requires.
    pub async fn check_balance(&self) -> Result<Vec<f64>> {
        let nodes = self.get_started_nodes();
        let mut owned_counts = Vec::new();
        let mut shard_count = 0.0;
        for node in &nodes {
            let status = node.client.get_status().await?;
            let member_count = status["members"].as_array().map(Vec::len);
            ensure!(member_count == Some(nodes.len()), "node {} reports {status}", node.index);
            shard_count = status["shard_count"].as_f64().context("status has no shard_count")?;
            owned_counts.push(node.client.get_metrics().await?.get_value("flotilla_owned_shards"));
        }
        let mean = shard_count / nodes.len() as f64;
        let tolerance = (mean * BALANCE_TOLERANCE).max(1.0);
        ensure!(
            owned_counts.iter().sum::<f64>() == shard_count
                && owned_counts.iter().all(|count| (count - mean).abs() <= tolerance),
            "the nodes own {owned_counts:?} of {shard_count} shards"
        );
        Ok(owned_counts)
    }

    /// Returns the sum of a metric over the started nodes.
    pub async fn sum_metric(&self, series: &str) -> Result<f64> {
        let nodes = self.get_started_nodes();
        let metrics = try_join_all(nodes.iter().map(|node| node.client.get_metrics())).await?;
        Ok(metrics.iter().map(|metrics| metrics.get_value(series)).sum())
    }

    /// Prints the end of each log to standard error.
    pub fn print_logs(&self) {
        let node_logs = self.get_nodes().into_iter().map(|node| node.log_path.clone());
        for path in node_logs.chain([self.directory.join(STORE_LOG_NAME)]) {
            let Ok(text) = std::fs::read_to_string(&path) else { continue };
            let lines: Vec<_> = text.lines().collect();
            let last_lines = &lines[lines.len().saturating_sub(PRINTED_LOG_LINE_COUNT)..];
            eprintln!("---- {} ----\n{}", path.display(), last_lines.join("\n"));
        }
    }
}

fn format_store_url(address: SocketAddr) -> String {
    format!("s3://{BUCKET}/{STORE_PREFIX}?endpoint=http://{address}")
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_all_nodes();
        if std::thread::panicking() {
            self.print_logs();
        }
    }
}

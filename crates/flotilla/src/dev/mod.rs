//! The `dev` command: a durable local store and a cluster on it, each in its own process.

mod data_directory;
mod process;

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use flotilla_teststore::TestStoreArgs;
use futures::future::{join_all, select_all};
use serde_json::Value;
use tokio::process::Command;

use data_directory::DataDirectory;
use process::ChildProcess;
pub use process::{announce_url, exit_with_parent};

use crate::node::{ADMIN_TOKEN_VARIABLE, PEER_SECRET_VARIABLE};
use crate::signals::StopSignals;
use crate::store_arguments::read_variable;

const FIRST_DATABASE: &str = "demo";
/// Few shards make starting and stopping quick.
const SHARD_COUNT: &str = "64";
const ZONE_NAMES: [&str; 3] = ["a", "b", "c"];
const START_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
#[command(after_help = "FLOTILLA_ADMIN_TOKEN sets the token. If it is unset, one is generated.")]
pub struct DevArguments {
    /// Number of nodes
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=64))]
    nodes: u16,

    /// Client port of the first node; the others follow it. 0 selects free ports
    #[arg(long, default_value_t = 8080)]
    port: u16,

    /// Directory for the store, the logs and the token, which survive a restart
    #[arg(long, value_name = "DIR", default_value = "flotilla-data")]
    data_dir: PathBuf,

    /// 3 spreads the nodes over three zones, each with a log store in a process of its own
    #[arg(long, value_name = "COUNT", default_value = "1", value_parser = ["1", "3"])]
    zones: String,

    /// Further options for each node, as in `-- --domain localhost`
    #[arg(last = true, value_name = "NODE_OPTIONS")]
    node_options: Vec<String>,
}

pub fn run_test_store(arguments: TestStoreArgs) -> Result<()> {
    exit_with_parent()?;
    tokio::runtime::Runtime::new()?.block_on(flotilla_teststore::run(arguments))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_dev(arguments: DevArguments) -> Result<()> {
    let (port, node_count) = (arguments.port, arguments.nodes);
    ensure!(
        port.checked_add(node_count - 1).is_some(),
        "--port {port} with --nodes {node_count} needs ports above 65535"
    );
    let mut directory = DataDirectory::open(&arguments.data_dir)
        .with_context(|| format!("cannot use --data-dir {}", arguments.data_dir.display()))?;
    let token = read_variable(ADMIN_TOKEN_VARIABLE).map_or_else(|| directory.load_token(), Ok)?;
    let mut signals = StopSignals::register()?;

    let spawn_store = |name: String| {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["test-store", "--latency", "none", "--no-control", "--data-dir"]);
        command.arg(directory.get_store_path(&name));
        ChildProcess::spawn(name, command, &directory)
    };
    let log_store_names = ZONE_NAMES.map(|zone| format!("log-store-{zone}"));
    let has_zones = arguments.zones == "3";
    ensure!(
        has_zones || !log_store_names.iter().any(|name| directory.get_store_path(name).exists()),
        "--data-dir {} has log stores: pass --zones 3",
        arguments.data_dir.display()
    );
    let store = spawn_store("store".to_owned())?;
    let log_stores = log_store_names.into_iter().filter(|_| has_zones).map(spawn_store);
    let log_stores = log_stores.collect::<Result<_>>()?;
    let token = token.trim().to_owned();
    let mut cluster =
        DevCluster { arguments, directory, token, store, log_stores, nodes: Vec::new() };
    let result = tokio::select! {
        result = cluster.serve() => result,
        () = signals.wait_for_signal() => Ok(()),
    };
    join_all(cluster.nodes.iter_mut().map(|node| node.stop(STOP_TIMEOUT))).await;
    let stores = cluster.log_stores.iter_mut().chain([&mut cluster.store]);
    join_all(stores.map(|store| store.stop(STOP_TIMEOUT))).await;
    result
}

struct DevCluster {
    arguments: DevArguments,
    directory: DataDirectory,
    token: String,
    store: ChildProcess,
    /// One for each of `ZONE_NAMES`, or none.
    log_stores: Vec<ChildProcess>,
    nodes: Vec<ChildProcess>,
}

impl DevCluster {
    /// Runs until the store or the last node ends. Users may kill nodes and log stores to watch a takeover.
    async fn serve(&mut self) -> Result<()> {
        let log_path = self.directory.get_log_path();
        let start = tokio::time::timeout(START_TIMEOUT, self.start_nodes()).await;
        let urls = start.with_context(|| {
            format!("the cluster is not ready after {START_TIMEOUT:?}; see {}", log_path.display())
        })??;
        self.print_instructions(&urls)?;
        loop {
            let (error, node_index) = self.wait_for_exit().await;
            match node_index {
                Some(index) if self.nodes.len() > 1 => drop(self.nodes.remove(index)),
                _ => return Err(error),
            }
            eprintln!("{error}\nThe other nodes continue.");
        }
    }

    /// Returns the nodes' URLs once they are ready and the first database exists.
    async fn start_nodes(&mut self) -> Result<Vec<String>> {
        let endpoint = self.store.read_url().await?;
        let mut log_urls = Vec::new();
        for (store, zone) in self.log_stores.iter_mut().zip(ZONE_NAMES) {
            let endpoint = store.read_url().await?;
            log_urls.push(format!("s3://flotilla-log-{zone}/dev?endpoint={endpoint}&zone={zone}"));
        }
        for index in 0..self.arguments.nodes {
            let node = self.spawn_node(index, &endpoint, &log_urls)?;
            self.nodes.push(node);
        }
        let mut urls = Vec::new();
        for node in &mut self.nodes {
            urls.push(node.read_url().await?);
        }
        let token = self.token.clone();
        tokio::select! {
            result = prepare_cluster(&urls, &token) => result?,
            (error, _) = self.wait_for_exit() => return Err(error),
        }
        Ok(urls)
    }

    fn spawn_node(&self, index: u16, endpoint: &str, log_urls: &[String]) -> Result<ChildProcess> {
        let name = format!("node-{index}");
        let port = if self.arguments.port == 0 { 0 } else { self.arguments.port + index };
        let peer_secret = read_variable(PEER_SECRET_VARIABLE)
            .map_or_else(|| self.directory.load_peer_secret(), Ok)?;
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["node", "--store", "s3://flotilla/dev", "--shard-count", SHARD_COUNT])
            .args(["--listen", &format!("127.0.0.1:{port}"), "--peer-listen", "127.0.0.1:0"])
            .arg("--cache-dir")
            .arg(self.directory.get_cache_path(&name))
            .args(log_urls.iter().flat_map(|url| ["--log-store", url]))
            .args(self.get_zone(index.into()).into_iter().flat_map(|zone| ["--zone", zone]))
            .args(&self.arguments.node_options)
            .env(ADMIN_TOKEN_VARIABLE, &self.token)
            .env(PEER_SECRET_VARIABLE, peer_secret)
            .env("AWS_ENDPOINT_URL", endpoint)
            .env("AWS_REGION", "us-east-1")
            .env("AWS_ACCESS_KEY_ID", &name)
            .env("AWS_SECRET_ACCESS_KEY", "unused")
            .env_remove("AWS_ENDPOINT_URL_S3")
            .env_remove("AWS_SESSION_TOKEN")
            .env("NO_PROXY", "127.0.0.1");
        ChildProcess::spawn(name, command, &self.directory)
    }

    fn get_zone(&self, node_index: usize) -> Option<&'static str> {
        (!self.log_stores.is_empty()).then(|| ZONE_NAMES[node_index % ZONE_NAMES.len()])
    }

    /// Waits until a node or the main store ends. Returns its description, and its index if it is a node.
    async fn wait_for_exit(&mut self) -> (Error, Option<usize>) {
        let node_exits = self.nodes.iter_mut().map(|node| Box::pin(node.wait_for_exit()));
        tokio::select! {
            error = self.store.wait_for_exit() => (error, None),
            (error, index, _) = select_all(node_exits) => (error, Some(index)),
        }
    }

    fn print_instructions(&self, urls: &[String]) -> Result<()> {
        let (url, token) = (&urls[0], &self.token);
        let mut output = std::io::stdout().lock();
        writeln!(output, "Flotilla is ready. Ctrl-C stops it.\n")?;
        writeln!(output, "  URL:    {url}/db/{FIRST_DATABASE}/")?;
        writeln!(output, "  Token:  {token}")?;
        writeln!(output, "  Data:   {}", self.arguments.data_dir.display())?;
        for (index, (node, url)) in self.nodes.iter().zip(urls).enumerate() {
            let pid = node.get_pid().unwrap_or_default();
            let zone =
                self.get_zone(index).map(|zone| format!(" in zone {zone}")).unwrap_or_default();
            writeln!(output, "  {}: {url} (pid {pid}){zone}", node.name)?;
        }
        for (store, zone) in self.log_stores.iter().zip(ZONE_NAMES) {
            let pid = store.get_pid().unwrap_or_default();
            writeln!(output, "  {}: (pid {pid}) in zone {zone}", store.name)?;
        }
        let quoted_token = token.replace('\'', r"'\''");
        writeln!(
            output,
            r#"
A first query:

  curl {url}/db/{FIRST_DATABASE}/v2/pipeline -H 'Authorization: Bearer {quoted_token}' -d '{{"requests":[{{"type":"execute","stmt":{{"sql":"SELECT sqlite_version()"}}}},{{"type":"close"}}]}}'
"#
        )?;
        Ok(())
    }
}

/// Waits until every node is ready, and creates the first database unless it exists.
async fn prepare_cluster(urls: &[String], token: &str) -> Result<()> {
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
    for url in urls {
        while !client.get(format!("{url}/health")).send().await?.status().is_success() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
    let database_url = format!("{}/v1/namespaces/{FIRST_DATABASE}", urls[0]);
    if client.get(&database_url).bearer_auth(token).send().await?.status().is_success() {
        return Ok(());
    }
    let response = client.post(format!("{database_url}/create")).bearer_auth(token).send().await?;
    let is_created = response.status().is_success();
    let body: Value = response.json().await?;
    ensure!(is_created, "cannot create the database {FIRST_DATABASE}: {}", body["message"]);
    Ok(())
}

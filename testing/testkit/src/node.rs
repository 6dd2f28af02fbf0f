use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio_util::task::AbortOnDropHandle;

use crate::process::copy_command;
use crate::store_process::format_zone_name;
use crate::subnet::{CLIENT_PORT, PEER_PORT, PROXY_PORT};
use crate::{
    ADMIN_TOKEN, ChildProcess, Client, ClusterConfig, LogStore, PeerNetwork, S3Endpoint, wait_until,
};

/// The key prefix of the cluster in its bucket.
pub const STORE_PREFIX: &str = "data";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CacheState {
    Kept,
    Deleted,
}

/// One node. Its addresses and its log file stay the same across restarts.
pub struct Node {
    pub index: usize,
    /// A client with the admin token.
    pub client: Client,
    pub client_address: SocketAddr,
    /// The advertised address, by which the admin API names the node.
    pub peer_address: String,
    /// Names the node at the test store.
    pub access_key_id: String,
    pub cache_directory: PathBuf,
    pub log_path: PathBuf,
    /// The `--disk-cache` of the next start, unless that has the default.
    pub disk_cache_bytes: Mutex<Option<u64>>,
    ip: Ipv4Addr,
    command: Command,
    cpu_list: Option<String>,
    network: Option<PeerNetwork>,
    log_stores: Arc<Mutex<Vec<Arc<LogStore>>>>,
    process: Mutex<Option<ChildProcess>>,
    proxy: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Node {
    pub(crate) fn new(
        index: usize,
        ip: Ipv4Addr,
        config: &ClusterConfig,
        store: S3Endpoint,
        directory: &Path,
        network: Option<PeerNetwork>,
        log_stores: Arc<Mutex<Vec<Arc<LogStore>>>>,
    ) -> Self {
        let client_address = SocketAddr::from((ip, CLIENT_PORT));
        let advertised_port = if network.is_some() { PROXY_PORT } else { PEER_PORT };
        let peer_address = format!("{ip}:{advertised_port}");
        let cache_directory = directory.join(format!("node-{index}-cache"));
        let mut command = Command::new(&config.binary);
        command
            .args(["node", "--store", &format!("s3://{}/{STORE_PREFIX}", store.bucket)])
            .args(["--listen", &client_address.to_string()])
            .args(["--peer-listen", &format!("{ip}:{PEER_PORT}"), "--advertise", &peer_address])
            .arg("--cache-dir")
            .arg(&cache_directory)
            .args(&config.node_flags);
        store.configure_command(&mut command);
        command
            .env("FLOTILLA_ADMIN_TOKEN", ADMIN_TOKEN)
            .envs(config.node_environment.iter().cloned());
        Self {
            index,
            client: Client::new(format!("http://{client_address}"), Some(ADMIN_TOKEN)),
            client_address,
            peer_address,
            access_key_id: store.access_key_id,
            cache_directory,
            log_path: directory.join(format!("node-{index}.log")),
            disk_cache_bytes: config.disk_cache_bytes.into(),
            ip,
            command,
            cpu_list: config.node_cpu_lists.get(index).cloned(),
            network,
            log_stores,
            process: Mutex::default(),
            proxy: Mutex::default(),
        }
    }

    /// Call it while the node is stopped.
    pub fn delete_cache(&self) -> Result<()> {
        if self.cache_directory.exists() {
            std::fs::remove_dir_all(&self.cache_directory)?;
        }
        Ok(())
    }

    /// Starts the process of a stopped node, without waiting for its health check.
    pub async fn start(&self, cache_state: CacheState) -> Result<()> {
        self.start_with_flags(cache_state, &[]).await
    }

    /// Like `start`, with further `flags` for this process only.
    pub async fn start_with_flags(&self, cache_state: CacheState, flags: &[&str]) -> Result<()> {
        ensure!(!self.is_started(), "node {} is already started", self.index);
        if cache_state == CacheState::Deleted {
            self.delete_cache()?;
        }
        if let Some(network) = &self.network {
            // The runtime closes the previous listener asynchronously.
            let start_proxy = || async { Ok(network.start_proxy(self.ip).await?) };
            *self.proxy.lock() = Some(wait_until("the proxy port is free", start_proxy).await?);
        }
        let mut command = copy_command(&self.command, Command::new(self.command.get_program()));
        command.args(flags);
        command.args(self.disk_cache_bytes.lock().map(|bytes| format!("--disk-cache={bytes}")));
        let log_stores = self.log_stores.lock().clone();
        if !log_stores.is_empty() {
            command.args(["--zone", &format_zone_name(self.index)]);
            command.args(log_stores.iter().flat_map(|store| ["--log-store", &store.url]));
        }
        let process = ChildProcess::spawn(&command, &self.log_path, self.cpu_list.as_deref())?;
        *self.process.lock() = Some(process);
        Ok(())
    }

    /// Returns whether the node was started and has not been stopped through this value.
    pub fn is_started(&self) -> bool {
        self.process.lock().is_some()
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.process.lock().as_ref().map(ChildProcess::get_pid)
    }

    pub fn read_peak_resident_bytes(&self) -> Result<u64> {
        let pid = self.get_pid().context("the node does not run")?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
        let mut fields = status.split_whitespace().skip_while(|field| *field != "VmHWM:");
        Ok(fields.nth(1).context("the status lacks VmHWM")?.parse::<u64>()? << 10)
    }

    /// Fails if the process of a started node has exited.
    pub fn check_process(&self) -> Result<()> {
        match self.get_exit_status() {
            Some(status) => Err(anyhow!("node {} exited with {status}", self.index)),
            None => Ok(()),
        }
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&self) {
        self.proxy.lock().take();
        self.process.lock().take();
    }

    /// Sends SIGTERM and waits for the exit.
    pub async fn terminate(&self) -> Result<ExitStatus> {
        self.send_signal(Signal::TERM);
        self.wait_for_exit().await
    }

    pub async fn wait_for_exit(&self) -> Result<ExitStatus> {
        let condition = format!("node {} exits", self.index);
        let get_status = || async { self.get_exit_status().context("the process is running") };
        let status = wait_until(&condition, get_status).await?;
        self.kill();
        Ok(status)
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) {
        self.send_signal(Signal::STOP);
    }

    /// Sends SIGCONT.
    pub fn resume(&self) {
        self.send_signal(Signal::CONT);
    }

    /// Waits until `/health?strict` returns 200. Fails at once if the process exits.
    pub async fn wait_until_healthy(&self) -> Result<()> {
        let check = || async {
            match self.check_process() {
                Ok(()) => self.client.check_health().await.map(Ok),
                exited => Ok(exited),
            }
        };
        wait_until(&format!("node {} is healthy", self.index), check).await?
    }

    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&std::fs::read(&self.log_path).unwrap_or_default()).into_owned()
    }

    /// Returns the log once it contains `text`. The node writes its log asynchronously.
    pub async fn wait_for_log(&self, text: &str) -> Result<String> {
        let read_log = || async {
            let log = self.read_log();
            ensure!(log.contains(text), "the log is:\n{log}");
            Ok(log)
        };
        wait_until(&format!("node {} logs {text:?}", self.index), read_log).await
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        if let Some(process) = self.process.lock().as_mut() {
            process.send_signal(signal);
        }
    }

    fn get_exit_status(&self) -> Option<ExitStatus> {
        self.process.lock().as_mut()?.get_exit_status()
    }
}

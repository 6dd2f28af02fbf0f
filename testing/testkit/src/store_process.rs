//! The processes of the test store: one for the main bucket, and one for each log bucket.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use flotilla_teststore::ControlClient;
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::net::TcpStream;

use crate::{ChildProcess, ClusterConfig, wait_until};

/// Nodes and log stores are in the zone of their index modulo this.
pub const ZONE_COUNT: usize = 3;

pub(crate) fn format_zone_name(index: usize) -> String {
    format!("zone-{}", index % ZONE_COUNT)
}

/// It keeps its objects in memory, unless its flags name a directory.
pub struct StoreProcess {
    pub address: SocketAddr,
    pub control: ControlClient,
    command: Command,
    log_path: PathBuf,
    cpu_list: Option<String>,
    process: Mutex<Option<ChildProcess>>,
}

impl StoreProcess {
    pub(crate) fn new(
        config: &ClusterConfig,
        address: SocketAddr,
        flags: &[String],
        log_path: &Path,
    ) -> Self {
        let mut command = Command::new(config.store_binary.as_ref().unwrap_or(&config.binary));
        command.args(["test-store", "--listen", &address.to_string()]).args(flags);
        Self {
            address,
            control: ControlClient::new(&format!("http://{address}")),
            command,
            log_path: log_path.to_owned(),
            cpu_list: config.store_cpu_list.clone(),
            process: Mutex::default(),
        }
    }

    /// Kills the running process first, if there is one. Returns once the new one listens.
    pub async fn start(&self) -> Result<()> {
        self.kill();
        let process = ChildProcess::spawn(&self.command, &self.log_path, self.cpu_list.as_deref())?;
        *self.process.lock() = Some(process);
        let get_exit_status = || async {
            let exit_status = self.process.lock().as_mut().and_then(ChildProcess::get_exit_status);
            if exit_status.is_none() {
                TcpStream::connect(self.address).await?;
            }
            Ok(exit_status)
        };
        let exit_status = wait_until("the store listens", get_exit_status).await?;
        ensure!(exit_status.is_none(), "the store exited with {exit_status:?}");
        Ok(())
    }

    pub fn kill(&self) {
        self.process.lock().take();
    }

    pub fn is_started(&self) -> bool {
        self.process.lock().is_some()
    }

    /// Sends SIGSTOP, which drops no connection and answers none.
    pub fn pause(&self) {
        self.process.lock().iter_mut().for_each(|process| process.send_signal(Signal::STOP));
    }

    pub fn resume(&self) {
        self.process.lock().iter_mut().for_each(|process| process.send_signal(Signal::CONT));
    }
}

pub struct LogStore {
    /// The value of `--log-store`.
    pub url: String,
    pub bucket: String,
    pub process: StoreProcess,
}

//! The child processes of `flotilla dev`, from both sides.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use super::data_directory::DataDirectory;
use crate::store_arguments::read_variable;

const PARENT_PID_VARIABLE: &str = "FLOTILLA_DEV_PID";
/// Precedes the URL in the first line of a node's or the store's standard output.
const URL_PREFIX: &str = "listening on ";
const LOG_TAIL_LINE_COUNT: usize = 5;

/// In a child of `flotilla dev`, makes the kernel end this process when its parent ends.
pub fn exit_with_parent() -> Result<()> {
    if let Some(parent_pid) = read_variable(PARENT_PID_VARIABLE) {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(Pid::as_raw(getppid()).to_string() == parent_pid, "the parent process has ended");
    }
    Ok(())
}

/// Tells the parent process the client URL, whose port the system may have chosen.
pub fn announce_url(url: String) -> std::io::Result<()> {
    // The node serves even if the reader of its output has gone or stalls.
    let write_url = move || drop(writeln!(std::io::stdout(), "{URL_PREFIX}{url}"));
    std::thread::Builder::new().name("stdout".to_owned()).spawn(write_url).map(drop)
}

pub struct ChildProcess {
    pub name: String,
    child: Child,
    log_path: PathBuf,
}

impl ChildProcess {
    /// Call it on the main thread: the parent-death signal is tied to the calling thread.
    pub fn spawn(name: String, mut command: Command, directory: &DataDirectory) -> Result<Self> {
        let log_path = directory.get_log_path().join(format!("{name}.log"));
        let child = command
            .env(PARENT_PID_VARIABLE, std::process::id().to_string())
            .stdin(directory.share_lock()?)
            .stdout(Stdio::piped())
            .stderr(File::create(&log_path)?)
            // Ctrl-C then reaches only the parent, which stops the nodes before their store.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        Ok(Self { name, child, log_path })
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.child.id()
    }

    pub async fn read_url(&mut self) -> Result<String> {
        let stdout = self.child.stdout.as_mut().context("standard output is not a pipe")?;
        let line = BufReader::new(stdout).lines().next_line().await?;
        match line.as_deref().and_then(|line| line.strip_prefix(URL_PREFIX)) {
            Some(url) => Ok(url.to_owned()),
            None => Err(self.wait_for_exit().await),
        }
    }

    /// Waits until the process ends, and describes that with the end of its log.
    pub async fn wait_for_exit(&mut self) -> Error {
        let status = match self.child.wait().await {
            Ok(status) => status,
            Err(error) => return error.into(),
        };
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n  ");
        anyhow!("{} ended ({status}). From {}:\n  {tail}", self.name, self.log_path.display())
    }

    /// Sends SIGTERM, and SIGKILL after `timeout`, which loses no acknowledged commit.
    pub async fn stop(&mut self, timeout: Duration) {
        let Some(pid) = self.get_pid().and_then(|pid| Pid::from_raw(pid.cast_signed())) else {
            return;
        };
        if kill_process(pid, Signal::TERM).is_err()
            || tokio::time::timeout(timeout, self.child.wait()).await.is_err()
        {
            drop(self.child.kill().await);
        }
    }
}

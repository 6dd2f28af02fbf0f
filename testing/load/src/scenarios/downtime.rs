//! Stops local nodes, and identifies the requests that were sent to a node while it was stopping.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flotilla_testkit::{CacheState, Node};
use rustix::process::{Pid, Signal, kill_process};
use tokio::task::JoinHandle;

use crate::run::Run;
use crate::run::recorder::Sample;

/// The time from a node's SIGKILL or SIGTERM until its next process starts.
pub struct Downtime {
    pub node_index: usize,
    pub times: Range<Duration>,
}

impl Downtime {
    pub fn affects_request(&self, sample: &Sample) -> bool {
        self.node_index == usize::from(sample.node) && sample.overlaps_period(&self.times)
    }

    pub fn get_duration(&self) -> Duration {
        self.times.end - self.times.start
    }
}

/// Drains `node` and starts it again, without waiting for its health check.
pub async fn restart_node(run: &Run, node: &Node) -> Result<Downtime> {
    let start = run.get_elapsed();
    let status = node.terminate().await?;
    ensure!(status.success(), "node {} exited with {status} after SIGTERM", node.index);
    let times = start..run.get_elapsed();
    node.start(CacheState::Kept).await?;
    Ok(Downtime { node_index: node.index, times })
}

/// The result completes when the process has ended, which can take longer than the takeover.
pub fn kill_node(node: &Arc<Node>) -> Result<JoinHandle<()>> {
    let pid = node.get_pid().and_then(|pid| Pid::from_raw(pid.cast_signed()));
    kill_process(pid.context("the victim is not running")?, Signal::KILL)?;
    let node = node.clone();
    Ok(tokio::task::spawn_blocking(move || node.kill()))
}

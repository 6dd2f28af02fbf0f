//! A node that has no free file descriptor for a while.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flotilla_testkit::Cluster;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::fixture::configure_cluster;

#[tokio::test(flavor = "multi_thread")]
async fn memory_monitor_and_commits_continue_after_descriptors_have_run_out() -> Result<()> {
    let cluster = Cluster::start(configure_cluster(1)).await?;
    let node = cluster.get_node(0);
    let pid = node.get_pid().context("the node is stopped")?;
    let set_limit = |limit| prlimit(Pid::from_raw(pid.cast_signed()), Resource::Nofile, limit);
    let original_limit = set_limit(Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) })?;
    tokio::time::sleep(Duration::from_secs(1)).await;
    set_limit(original_limit)?;

    node.client.create_database("app").await?;
    node.client.execute_sql("app", &["CREATE TABLE items (value)"]).await?;
    let thread_names: Vec<_> = std::fs::read_dir(format!("/proc/{pid}/task"))?
        .filter_map(|entry| std::fs::read_to_string(entry.ok()?.path().join("comm")).ok())
        .collect();
    ensure!(thread_names.iter().any(|name| name == "memory\n"), "threads: {thread_names:?}");
    Ok(())
}

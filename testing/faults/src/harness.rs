use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use flotilla_checker::{OperationKind, Outcome, Report, Workload, WorkloadConfig};
use flotilla_testkit::{CacheState, Cluster, Node, wait_until};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::ClusterClient;
use crate::load::Load;

/// Above the default request timeout of a node, so that the node's answer arrives first.
pub(crate) const CLIENT_TIMEOUT: Duration = Duration::from_secs(90);

/// A cluster, and a workload whose every request is recorded.
pub struct Harness {
    pub cluster: Cluster,
    pub workload: Arc<Workload>,
    /// The client of the load. At first it sends to all nodes.
    pub client: Arc<ClusterClient>,
    load: Mutex<Option<Load>>,
    success_count: Arc<AtomicU64>,
    start_time: Instant,
}

impl Harness {
    /// Creates the workload's databases on `cluster`.
    pub async fn start(cluster: Cluster, config: WorkloadConfig) -> Result<Self> {
        let start_time = Instant::now();
        let client = Arc::new(ClusterClient::new(&cluster.get_nodes(), CLIENT_TIMEOUT, start_time));
        let workload = Arc::new(Workload::new(config));
        if let Err(message) = workload.create_databases(&*client).await {
            cluster.print_logs();
            return Err(anyhow!(message));
        }
        let (load, success_count) = Default::default();
        Ok(Self { cluster, workload, client, load, success_count, start_time })
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    pub fn create_client(&self, nodes: &[Arc<Node>]) -> ClusterClient {
        self.create_client_with_timeout(nodes, CLIENT_TIMEOUT)
    }

    pub fn create_client_with_timeout(
        &self,
        nodes: &[Arc<Node>],
        timeout: Duration,
    ) -> ClusterClient {
        ClusterClient::new(nodes, timeout, self.start_time)
    }

    pub fn start_load(&self, operations_per_second: u32) {
        let (workload, client) = (self.workload.clone(), self.client.clone());
        let load = Load::start(workload, client, operations_per_second, self.success_count.clone());
        *self.load.lock() = Some(load);
    }

    /// Waits for the operations in progress.
    pub async fn stop_load(&self) -> Result<()> {
        let load = self.load.lock().take();
        match load {
            Some(load) => load.stop().await,
            None => Ok(()),
        }
    }

    /// Returns the number of operations of the load that have succeeded.
    pub fn get_success_count(&self) -> u64 {
        self.success_count.load(Ordering::Relaxed)
    }

    /// Waits until `count` further operations of the load have succeeded.
    pub async fn wait_for_successes(&self, count: u64) -> Result<()> {
        let expected = self.get_success_count() + count;
        wait_until("the load makes progress", || async {
            let actual = self.get_success_count();
            ensure!(actual >= expected, "{actual} operations have succeeded, expected {expected}");
            Ok(())
        })
        .await
    }

    /// Waits until each database that the workload never deletes has acknowledged a write sent to
    /// one of `nodes`.
    pub async fn commit_to_all_databases(&self, nodes: &[Arc<Node>]) -> Result<()> {
        let client = &self.create_client(nodes);
        let config = self.workload.get_config();
        let commit = |database| {
            wait_until("every database commits", move || async move {
                let outcome =
                    self.workload.run_operation_on(client, OperationKind::Write, database).await;
                ensure!(outcome == Outcome::Succeeded, "{}", self.describe_last_error(database));
                Ok(())
            })
        };
        let databases = 0..config.database_count - config.deletable_database_count;
        try_join_all(databases.map(commit)).await.map(drop)
    }

    fn describe_last_error(&self, database: usize) -> String {
        self.workload.inspect_history(|history| {
            let mut operations = history.operations.iter().rev();
            let last = operations.find(|o| o.database == database && o.error.is_some());
            format!("database {database}: {}", last.map(ToString::to_string).unwrap_or_default())
        })
    }

    /// Fails if a started node has exited.
    pub(crate) fn check_processes(&self) -> Result<()> {
        self.cluster.get_nodes().iter().try_for_each(|node| node.check_process())
    }

    /// Ends all faults and the load, kills every node, deletes the caches, reads everything back
    /// through new nodes, and checks the history.
    pub async fn finish(&self) -> Result<Report> {
        if self.cluster.has_test_store() {
            self.workload.record_store_outage_end();
            self.cluster.get_store().clear_faults().await?;
        }
        self.cluster.restore_links();
        self.cluster.get_nodes().iter().for_each(|node| node.resume());
        self.stop_load().await?;
        self.restart_and_check().await
    }

    /// The part of `finish` from the kill onward. Store faults stay installed.
    pub async fn restart_and_check(&self) -> Result<Report> {
        self.check_processes()?;
        self.cluster.kill_all_nodes();
        self.cluster.start_stopped_nodes(CacheState::Deleted).await?;
        self.cluster.wait_until_healthy().await?;
        self.workload.read_back(&self.create_client(&self.cluster.get_nodes())).await;
        self.check_processes()?;
        Ok(self.workload.check())
    }
}

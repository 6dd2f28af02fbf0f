//! The checked workload on a running cluster, whose faults come from elsewhere.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use flotilla_checker::{Report, Workload, WorkloadConfig};
use flotilla_testkit::Client;
use tokio::time::Instant;

use crate::ClusterClient;
use crate::harness::CLIENT_TIMEOUT;
use crate::load::Load;

pub struct RemoteHarness {
    pub workload: Arc<Workload>,
    client: Arc<ClusterClient>,
}

impl RemoteHarness {
    /// Creates the workload's databases through `urls`. They must not exist yet.
    pub async fn start(
        urls: &[String],
        admin_token: Option<&str>,
        config: WorkloadConfig,
    ) -> Result<Self> {
        let clients = urls.iter().map(|url| Client::new(url.clone(), admin_token));
        let client = Arc::new(ClusterClient::from_clients(clients, CLIENT_TIMEOUT, Instant::now()));
        let workload = Arc::new(Workload::new(config));
        workload.create_databases(&*client).await.map_err(|message| anyhow!(message))?;
        Ok(Self { workload, client })
    }

    /// Requests go to all nodes, including those that are paused or cut off.
    pub async fn run_load(&self, operations_per_second: u32, duration: Duration) -> Result<()> {
        let (workload, client) = (self.workload.clone(), self.client.clone());
        let load = Load::start(workload, client, operations_per_second, Arc::default());
        tokio::time::sleep(duration).await;
        load.stop().await
    }

    pub async fn read_back_and_check(&self) -> Report {
        self.workload.read_back(&*self.client).await;
        self.workload.check()
    }
}

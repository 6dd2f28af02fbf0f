//! The setup and the assertions that the fault tests share.

use std::ops::Deref;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use flotilla_checker::{OperationKind, Outcome, Report, WorkloadConfig, get_database_name};
use flotilla_faults::{ClusterClient, Harness};
use flotilla_format::keys::{NODE_PREFIX, format_segment_key, parse_key_id};
use flotilla_format::{IncarnationId, NodeRecord, StoredFormat};
use flotilla_testkit::{Client, Cluster, ClusterConfig, Node, STORE_PREFIX, wait_until};
use flotilla_teststore::{Fault, FaultEffect, FaultId, KeyClass, RequestKind};
use futures::future::join_all;
use tokio::sync::{Semaphore, SemaphorePermit};

pub const DATABASE_COUNT: usize = 24;
const OPERATIONS_PER_SECOND: u32 = 150;
const CORES_PER_TEST: usize = 4;
/// The tests mostly wait, so a small machine runs more of them than it has cores.
const MIN_CONCURRENT_TESTS: usize = 4;

/// Limits the number of clusters that run at once.
static CLUSTER_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new((core_count / CORES_PER_TEST).max(MIN_CONCURRENT_TESTS))
});

pub fn configure_cluster(node_count: usize) -> ClusterConfig {
    ClusterConfig::new_small(env!("CARGO_BIN_EXE_flotilla"), node_count)
}

/// For a test that waits for a deletion, or in which an early one must have its effect.
pub fn configure_without_history(node_count: usize) -> ClusterConfig {
    configure_cluster(node_count).with_node_flag("--history-retention", "0s")
}

pub fn configure_workload() -> WorkloadConfig {
    WorkloadConfig::new(1, DATABASE_COUNT)
}

pub fn build_upload_fault(effect: FaultEffect, class: KeyClass) -> Fault {
    Fault::new(effect).with_kind(RequestKind::Put).with_class(class)
}

/// Prints the logs when it is dropped before the check has passed.
pub struct Fixture {
    harness: Harness,
    pub has_history: bool,
    has_passed: bool,
    _permit: SemaphorePermit<'static>,
}

impl Deref for Fixture {
    type Target = Harness;

    fn deref(&self) -> &Harness {
        &self.harness
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if !self.has_passed && !std::thread::panicking() {
            self.cluster.print_logs();
        }
    }
}

impl Fixture {
    pub async fn start_idle(cluster: ClusterConfig, workload: WorkloadConfig) -> Result<Self> {
        let _permit = CLUSTER_PERMITS.acquire().await?;
        let has_history =
            !cluster.node_flags.windows(2).any(|flag| flag == ["--history-retention", "0s"]);
        let harness = Harness::start(Cluster::start(cluster).await?, workload).await?;
        Ok(Self { harness, has_history, has_passed: false, _permit })
    }

    /// Returns once the load has run for about two seconds.
    pub async fn start_loaded(cluster: ClusterConfig, workload: WorkloadConfig) -> Result<Self> {
        let fixture = Self::start_idle(cluster, workload).await?;
        fixture.begin_load().await?;
        Ok(fixture)
    }

    /// Runs every kind of operation.
    pub async fn start(cluster: ClusterConfig) -> Result<Self> {
        Self::start_loaded(cluster, configure_workload()).await
    }

    /// Runs only the operations that no takeover may fail.
    pub async fn start_single_request(cluster: ClusterConfig) -> Result<Self> {
        Self::start_loaded(cluster, configure_workload().with_single_request_operations()).await
    }

    pub async fn begin_load(&self) -> Result<()> {
        self.start_load(OPERATIONS_PER_SECOND);
        self.run_load_for(Duration::from_secs(2)).await
    }

    /// Waits for as many successes as the load has in `duration` on an idle machine.
    pub async fn run_load_for(&self, duration: Duration) -> Result<()> {
        self.wait_for_successes((duration.as_secs_f64() * f64::from(OPERATIONS_PER_SECOND)) as u64)
            .await
    }

    /// Returns the owner of database 0, which is the busiest, and the other nodes.
    pub async fn select_victim(&self) -> Result<(Arc<Node>, Vec<Arc<Node>>)> {
        let mut nodes = self.cluster.get_started_nodes();
        let victim = self.cluster.find_owner(&get_database_name(0), nodes[0].index).await?;
        nodes.retain(|node| node.index != victim.index);
        Ok((victim, nodes))
    }

    /// Waits until every database commits through `survivors`, and one of them owns database 0.
    pub async fn wait_for_takeover(&self, survivors: &[Arc<Node>]) -> Result<()> {
        self.commit_to_all_databases(survivors).await?;
        wait_until("a survivor owns database 0", || async {
            let owner = self.cluster.find_owner(&get_database_name(0), survivors[0].index).await?;
            ensure!(
                survivors.iter().any(|node| node.index == owner.index),
                "node {} does",
                owner.index
            );
            Ok(())
        })
        .await
    }

    /// Waits until `node` serves as a new incarnation in the same process.
    pub async fn wait_for_rejoin(&self, node: &Node, old_incarnation: &str) -> Result<()> {
        wait_until("the node has a new incarnation", || async {
            ensure!(get_incarnation(node).await? != old_incarnation, "it has {old_incarnation}");
            Ok(())
        })
        .await?;
        self.cluster.wait_until_balanced().await?;
        self.commit_to_all_databases(&[self.cluster.get_node(node.index)]).await
    }

    pub async fn get_incarnations(&self) -> Result<Vec<String>> {
        let nodes = self.cluster.get_started_nodes();
        join_all(nodes.iter().map(|node| get_incarnation(node))).await.into_iter().collect()
    }

    /// Runs `count` concurrent operations on database 0.
    pub async fn run_concurrently(
        &self,
        client: &ClusterClient,
        kind: OperationKind,
        count: usize,
    ) -> Vec<Outcome> {
        join_all((0..count).map(|_| self.workload.run_operation_on(client, kind, 0))).await
    }

    pub async fn add_fault(&self, fault: Fault) -> Result<FaultId> {
        self.cluster.get_store().add_fault(fault).await
    }

    /// Holds the uploads of packs by `node`. Every node's probes of packs hang too, so `node` keeps its shards.
    pub async fn hold_snapshots(&self, node: &Node) -> Result<FaultId> {
        let fault = build_upload_fault(FaultEffect::Hold, KeyClass::Layers);
        for peer in self.cluster.get_nodes().iter().filter(|peer| peer.index != node.index) {
            let probes = fault
                .clone()
                .with_key_prefix(format!("{}/layers/0/0/", flotilla_testkit::STORE_PREFIX));
            self.add_fault(probes.with_caller(&peer.access_key_id)).await?;
        }
        self.add_fault(fault.with_caller(&node.access_key_id)).await
    }

    /// Waits until the fault has affected `count` requests.
    pub async fn wait_for_triggers(&self, id: FaultId, count: u64) -> Result<()> {
        wait_until("the store fault is triggered", || async {
            let actual = self.cluster.get_store().get_trigger_count(id).await?;
            ensure!(actual >= count, "it has affected {actual} requests, expected {count}");
            Ok(())
        })
        .await
    }

    /// Removes the fault, once it has affected a request.
    pub async fn end_fault(&self, id: FaultId) -> Result<()> {
        self.wait_for_triggers(id, 1).await?;
        self.cluster.get_store().remove_fault(id).await
    }

    pub fn get_bucket(&self) -> String {
        self.cluster.get_store_endpoint("").bucket
    }

    /// `prefix` is relative to the cluster's prefix.
    pub async fn list_keys(&self, prefix: &str) -> Result<Vec<String>> {
        self.cluster
            .get_store()
            .list_keys(&self.get_bucket(), &format!("{STORE_PREFIX}/{prefix}"))
            .await
    }

    /// Omits those that only the history has.
    async fn list_segment_keys(&self) -> Result<Vec<String>> {
        if !self.has_history {
            return self.list_keys("segments/").await;
        }
        let (store, mut keys) =
            (Client::new(self.cluster.get_store_endpoint("").url, None), Vec::new());
        for key in self.list_keys(NODE_PREFIX).await? {
            let Some(id) = parse_key_id(&key) else { continue };
            let path = format!("/{}/{key}", self.get_bucket());
            let record =
                NodeRecord::decode(&store.send_request("GET", &path, &[], "").await?.body)?;
            keys.extend(
                record
                    .segments
                    .iter()
                    .map(|segment| format_segment_key(IncarnationId(id), segment.id)),
            );
        }
        Ok(keys)
    }

    /// Waits until every segment that exists now has been collected or has retired, which follows the snapshots
    /// of all its records.
    pub async fn wait_for_collection(&self) -> Result<()> {
        let list_segments = || async {
            Some(self.list_segment_keys().await?)
                .filter(|keys| !keys.is_empty())
                .context("none does")
        };
        let old_keys = wait_until("a segment exists", list_segments).await?;
        wait_until("old segments are collected", || async {
            let mut keys = self.list_segment_keys().await?;
            keys.retain(|key| old_keys.contains(key));
            ensure!(keys.is_empty(), "{keys:?} remain");
            Ok(())
        })
        .await
    }

    /// Waits until all that has been committed so far is in layers. The load must be running.
    pub async fn wait_for_snapshots(&self) -> Result<()> {
        // The first wait can miss the commits that are not in a segment yet.
        self.wait_for_collection().await?;
        self.wait_for_collection().await
    }

    /// Stops the load, and fails if any operation since the creation of the databases has failed.
    pub async fn require_no_errors(&self) -> Result<()> {
        self.stop_load().await?;
        self.workload.inspect_history(|history| {
            let errors = history.operations.iter().filter(|o| o.outcome != Outcome::Succeeded);
            let errors: Vec<_> = errors.map(ToString::to_string).collect();
            ensure!(errors.is_empty(), "{} operations failed, first {}", errors.len(), errors[0]);
            Ok(())
        })
    }

    /// Reads everything back through empty caches and checks the history.
    pub async fn verify(&mut self) -> Result<Report> {
        let report = self.finish().await?;
        self.require_valid(report)
    }

    pub fn require_valid(&mut self, report: Report) -> Result<Report> {
        ensure!(report.is_valid(), "{report}");
        println!("{report}");
        self.has_passed = true;
        Ok(report)
    }
}

pub async fn get_incarnation(node: &Node) -> Result<String> {
    let status = node.client.get_status().await?;
    Ok(status["incarnation"].as_str().context("status has no incarnation")?.to_owned())
}

pub async fn get_metric(node: &Node, series: &str) -> Result<f64> {
    Ok(node.client.get_metrics().await?.get_value(series))
}

//! The cluster under test: one that this program starts, or one that already runs.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use flotilla_testkit::{
    ADMIN_TOKEN, CacheState, Cluster, ClusterConfig, Metrics, ZONE_COUNT, wait_until,
};
use flotilla_teststore::ControlClient;
use tokio_util::task::AbortOnDropHandle;

use crate::client::balancer::{Balancer, resolve_url};
use crate::options::ClusterOptions;
use crate::run::monitor::scrape_nodes;

/// A node has its share of the load above this fraction of the mean.
const MIN_LOAD_SHARE: f64 = 0.8;

pub struct Environment {
    pub balancer: Arc<Balancer>,
    store_addresses: Vec<SocketAddr>,
    local_cluster: Option<Cluster>,
    _health_checks: AbortOnDropHandle<()>,
}

impl Environment {
    pub async fn start(options: &ClusterOptions, has_peer_proxies: bool) -> Result<Self> {
        let (local_cluster, balancer, store_urls) = match options.local {
            Some(node_count) => {
                let config = build_cluster_config(options, node_count)?;
                let cluster = Cluster::start(ClusterConfig { has_peer_proxies, ..config }).await?;
                let nodes = cluster.get_nodes();
                let urls: Vec<_> = nodes.iter().map(|node| node.client.get_url().into()).collect();
                let store_url = cluster.get_store_endpoint("load").url;
                (Some(cluster), Balancer::new(&urls, ADMIN_TOKEN.to_owned())?, vec![store_url])
            }
            None => {
                ensure!(!options.nodes.is_empty(), "give either --local NODES or --nodes URLS");
                let token = options.admin_token.clone();
                let token = token.context("--nodes needs FLOTILLA_ADMIN_TOKEN or --admin-token")?;
                (None, Balancer::new(&options.nodes, token)?, options.stores.clone())
            }
        };
        balancer.check_nodes().await;
        ensure!(
            balancer.nodes.iter().any(|node| node.is_healthy()),
            "no node answers GET /health?strict with status 200"
        );
        Ok(Self {
            store_addresses: store_urls
                .iter()
                .map(|url| resolve_url(url))
                .collect::<Result<_>>()?,
            local_cluster,
            _health_checks: AbortOnDropHandle::new(tokio::spawn(
                balancer.clone().run_health_checks(),
            )),
            balancer,
        })
    }

    pub fn get_local_cluster(&self) -> Option<&Cluster> {
        self.local_cluster.as_ref()
    }

    pub fn get_store_control(&self) -> Option<ControlClient> {
        self.store_addresses.first().map(|address| ControlClient::new(&format!("http://{address}")))
    }

    /// Returns that of the main store first.
    pub fn list_store_controls(&self) -> Vec<ControlClient> {
        let further_controls = self.local_cluster.iter().flat_map(list_further_stores);
        self.get_store_control().into_iter().chain(further_controls).collect()
    }

    /// Returns the stores whose bare PUTs are the floor of a commit.
    pub fn list_floor_addresses(&self) -> Vec<SocketAddr> {
        let log_stores = self.local_cluster.iter().flat_map(Cluster::get_log_stores);
        let addresses: Vec<_> = log_stores.map(|store| store.process.address).collect();
        if addresses.is_empty() { self.store_addresses.clone() } else { addresses }
    }

    /// Waits until the shards or the load of `cluster` are balanced, and requests go to every node again.
    pub async fn wait_until_restored(&self, cluster: &Cluster) -> Result<()> {
        cluster.wait_until_healthy().await?;
        wait_until("the shards or the load are balanced", || async {
            let load_result = self.check_load_balance().await;
            cluster.check_balance().await.map(drop).or_else(|error| load_result.context(error))
        })
        .await?;
        wait_until("every node receives requests", || async {
            ensure!(self.balancer.nodes.iter().all(|node| node.is_healthy()), "a node is skipped");
            Ok(())
        })
        .await
    }

    async fn check_load_balance(&self) -> Result<()> {
        let scrapes = scrape_nodes(&self.balancer).await.into_iter();
        let get_load = |metrics: Metrics| metrics.get_value("flotilla_load_requests_per_second");
        let loads: Vec<_> = scrapes.map(|metrics| metrics.map_or(0.0, get_load)).collect();
        let min_load = loads.iter().sum::<f64>() / loads.len() as f64 * MIN_LOAD_SHARE;
        ensure!(loads.iter().all(|load| *load > min_load), "the nodes' loads are {loads:.0?}");
        Ok(())
    }

    pub async fn restart_with_empty_caches(&self, cluster: &Cluster) -> Result<()> {
        eprintln!("Killing all nodes and restarting them with empty caches");
        cluster.kill_all_nodes();
        // The removal of a large cache takes seconds, and is no part of a start.
        cluster.get_nodes().iter().try_for_each(|node| node.delete_cache())?;
        cluster.get_nodes().iter().for_each(|node| *node.disk_cache_bytes.lock() = None);
        let start = std::time::Instant::now();
        cluster.start_stopped_nodes(CacheState::Kept).await?;
        cluster.wait_until_healthy().await?;
        eprintln!("The nodes were ready after {:.1?}", start.elapsed());
        self.wait_until_restored(cluster).await
    }

    /// Describes each local node that has exited by itself.
    pub fn list_crashes(&self) -> Vec<String> {
        let nodes = self.local_cluster.iter().flat_map(Cluster::get_nodes);
        nodes.filter_map(|node| node.check_process().err()).map(|error| error.to_string()).collect()
    }
}

/// Returns the log stores and the archive.
pub fn list_further_stores(cluster: &Cluster) -> Vec<ControlClient> {
    let log_stores =
        cluster.get_log_stores().into_iter().map(|store| store.process.control.clone());
    log_stores.chain(cluster.get_archive_process().map(|archive| archive.control.clone())).collect()
}

fn build_cluster_config(options: &ClusterOptions, node_count: u16) -> Result<ClusterConfig> {
    let binary = match &options.binary {
        Some(binary) => binary.clone(),
        None => std::env::current_exe()?.with_file_name("flotilla"),
    };
    ensure!(binary.is_file(), "{binary:?} does not exist: build it, or give --binary");
    let build_flags = |profile: &str| {
        let stall_flag =
            options.stall_probability.map(|value| format!("--stall-probability={value}"));
        std::iter::once(format!("--latency={profile}")).chain(stall_flag).collect()
    };
    Ok(ClusterConfig {
        node_flags: options.node_flags.iter().filter(|flag| !flag.is_empty()).cloned().collect(),
        disk_cache_bytes: options.disk_cache.map(|size| size.as_u64()),
        store_binary: options.store_binary.as_ref().map(std::path::absolute).transpose()?,
        store_flags: build_flags(if options.three_zones { "slow" } else { &options.store_profile }),
        log_store_count: if options.three_zones { ZONE_COUNT } else { 0 },
        log_store_flags: build_flags(&options.store_profile),
        has_archive: options.archive,
        node_cpu_lists: options.node_cpus.clone(),
        store_cpu_list: options.store_cpus.clone(),
        output_directory: options.output_directory.clone(),
        ..ClusterConfig::new(std::path::absolute(binary)?, node_count.into())
    })
}

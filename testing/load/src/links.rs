//! Gives each local node its own limited link to the store.

use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_testkit::{Cluster, ZONE_COUNT, wait_until};
use flotilla_teststore::{Fault, FaultEffect};

use crate::environment::list_further_stores;
use crate::options::Options;

const DEFAULT_LINK_DELAY: Duration = Duration::from_millis(3);
const CROSS_ZONE_DELAY_MS: u64 = 1;
/// About one second of the standard workload.
const MAX_INITIAL_BACKLOG_BYTES: f64 = 16e6;

/// Applies `--link-rate`, `--link-delay` and the delay between zones. The store knows a node by its access key id, so they survive restarts.
pub async fn limit_links(cluster: &Cluster, options: &Options) -> Result<()> {
    let rate = options.cluster.link_rate;
    if let Some(rate) = rate {
        // The set-up writes faster than a link could, so its backlog is no part of the measurement.
        if options.run.idle_time.is_none() {
            wait_until_checkpointed(cluster).await?;
        }
        add_to_all_links(cluster, FaultEffect::Link { bytes_per_second: rate.as_u64() }).await?;
    }
    let delay = options.cluster.link_delay.or(rate.map(|_| DEFAULT_LINK_DELAY));
    if let Some(delay) = delay.filter(|delay| !delay.is_zero()) {
        add_to_all_links(cluster, FaultEffect::Delay { delay_ms: delay.as_millis() as u64 })
            .await?;
    }
    for (zone, store) in cluster.get_log_stores().iter().enumerate() {
        for node in cluster.get_nodes().iter().filter(|node| node.index % ZONE_COUNT != zone) {
            let fault = Fault::new(FaultEffect::Delay { delay_ms: CROSS_ZONE_DELAY_MS });
            store.process.control.add_fault(fault.with_caller(&node.access_key_id)).await?;
        }
    }
    Ok(())
}

/// A node has one link to each store process.
async fn add_to_all_links(cluster: &Cluster, effect: FaultEffect) -> Result<()> {
    cluster.add_fault_per_node(effect).await?;
    for store in list_further_stores(cluster) {
        for node in cluster.get_nodes() {
            store.add_fault(Fault::new(effect).with_caller(&node.access_key_id)).await?;
        }
    }
    Ok(())
}

async fn wait_until_checkpointed(cluster: &Cluster) -> Result<()> {
    eprintln!("Waiting for the set-up's checkpoints; --idle-time replaces this wait");
    wait_until("the set-up's backlog is checkpointed", || async {
        for node in cluster.get_nodes() {
            let bytes = node.client.get_metrics().await?.get_value("flotilla_backlog_bytes");
            ensure!(bytes <= MAX_INITIAL_BACKLOG_BYTES, "node {} has {bytes} bytes", node.index);
        }
        Ok(())
    })
    .await
}

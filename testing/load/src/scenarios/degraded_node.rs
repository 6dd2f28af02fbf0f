//! Nodes that become slow without failing, and the time until the cluster's tail has recovered.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use flotilla_testkit::{Cluster, Node};
use flotilla_teststore::{Fault, FaultEffect};
use humantime::parse_duration;

use super::{Analysis, filter_commits};
use crate::data::content::MEAN_PAYLOAD_BYTES;
use crate::environment::Environment;
use crate::report::Report;
use crate::run::Run;
use crate::run::recorder::Sample;

/// A node's demand on its link is taken as this multiple of its payload.
const UPLOADED_BYTES_PER_PAYLOAD_BYTE: f64 = 3.0;
const ADDED_DELAY: FaultEffect = FaultEffect::Delay { delay_ms: 35 };
const FLAPPING_HALF_PERIOD: Duration = Duration::from_secs(10);
/// A starved node alternates between these, like a container that has used its CPU quota.
const STARVED_RUN_TIME: Duration = Duration::from_millis(10);
const STARVED_PAUSE_TIME: Duration = Duration::from_millis(40);
const TARGET_P99_MS: f64 = 20.0;
const TARGET_RECOVERY_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Case {
    /// One link to the store has a quarter of its node's demand
    QuarterLink,
    /// One link has three quarters of its node's demand
    ThreeQuarterLink,
    /// One node's store requests take 35 ms longer
    Delay,
    /// One node runs for 10 ms in every 50 ms
    Starved,
    /// One link alternates between a quarter of the demand and no limit, every 10 s
    Flapping,
    /// Three nodes at once: quarter-link, three-quarter-link and delay
    ThreeNodes,
    /// Every node's store requests take 35 ms longer
    SlowStore,
}

#[derive(Args)]
pub struct DegradedNode {
    #[arg(long, default_value = "quarter-link")]
    case: Case,
    /// The time at which the degradation starts. It lasts until the end of the run
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = parse_duration)]
    degrade_at: Duration,
}

impl DegradedNode {
    pub fn get_minimum_node_count(&self) -> u16 {
        if self.case == Case::ThreeNodes { 7 } else { 3 }
    }

    pub async fn execute(&self, run: &Arc<Run>, environment: &Environment) -> Result<Analysis> {
        let cluster = environment.get_local_cluster().context("this scenario needs --local")?;
        run.sleep_until(self.degrade_at).await;
        let initial_move_count = cluster.sum_metric("flotilla_shard_moves_total").await?;
        let start = run.get_elapsed();
        let result = tokio::select! {
            result = self.degrade_cluster(run, cluster) => result,
            () = run.sleep_until(run.duration) => Ok(()),
        };
        cluster.get_node(0).resume();
        cluster.get_store().clear_faults().await?;
        result?;
        let move_count =
            cluster.sum_metric("flotilla_shard_moves_total").await? - initial_move_count;
        let end = run.duration;
        Ok(Box::new(move |samples, report| {
            report.figures.insert("shard_moves".to_owned(), move_count);
            analyze_recovery(samples, report, start, end);
        }))
    }

    /// Returns only after an error.
    async fn degrade_cluster(&self, run: &Run, cluster: &Cluster) -> Result<()> {
        let workload = &run.options.workload;
        let payload_rate = f64::from(workload.commit_rate) * MEAN_PAYLOAD_BYTES as f64
            + workload.import_size.as_u64() as f64 * workload.import_concurrency as f64
                / workload.import_period.as_secs_f64();
        let demand = payload_rate * UPLOADED_BYTES_PER_PAYLOAD_BYTE * f64::from(run.scale)
            / run.balancer.nodes.len() as f64;
        let create_link = |share| FaultEffect::Link { bytes_per_second: (demand * share) as u64 };
        let store = cluster.get_store();
        let add_fault = |node_index, effect| {
            let caller = cluster.get_node(node_index).access_key_id.clone();
            store.add_fault(Fault::new(effect).with_caller(caller))
        };
        let effects = match self.case {
            Case::QuarterLink => vec![create_link(0.25)],
            Case::ThreeQuarterLink => vec![create_link(0.75)],
            Case::Delay => vec![ADDED_DELAY],
            Case::ThreeNodes => vec![create_link(0.25), create_link(0.75), ADDED_DELAY],
            Case::SlowStore => vec![ADDED_DELAY; run.balancer.nodes.len()],
            Case::Starved => return starve_node(&cluster.get_node(0)).await,
            Case::Flapping => loop {
                let id = add_fault(0, create_link(0.25)).await?;
                tokio::time::sleep(FLAPPING_HALF_PERIOD).await;
                store.remove_fault(id).await?;
                tokio::time::sleep(FLAPPING_HALF_PERIOD).await;
            },
        };
        for (node_index, effect) in effects.into_iter().enumerate() {
            add_fault(node_index, effect).await?;
        }
        std::future::pending().await
    }
}

async fn starve_node(node: &Node) -> Result<()> {
    loop {
        node.pause();
        tokio::time::sleep(STARVED_PAUSE_TIME).await;
        node.resume();
        tokio::time::sleep(STARVED_RUN_TIME).await;
    }
}

fn analyze_recovery(samples: &[Sample], report: &mut Report, start: Duration, end: Duration) {
    let settled_time = start + TARGET_RECOVERY_TIME;
    report.add_latencies("commit.before", filter_commits(samples, Duration::ZERO..start));
    report.add_latencies("commit.recovering", filter_commits(samples, start..settled_time));
    report.add_latencies("commit.settled", filter_commits(samples, settled_time..end));
    report.add_event(start, "degradation".to_owned());

    let p99_values =
        report.measure_p99_by_second(filter_commits(samples, start..end), &(start..end));
    let is_slow: Vec<_> = p99_values.into_iter().map(|p99_ms| p99_ms >= TARGET_P99_MS).collect();
    let recovery_s = is_slow.windows(3).position(|seconds| seconds == [false; 3]);
    let recovery_s = recovery_s.unwrap_or(is_slow.len());
    let get_p99 = |name| report.latencies.get(name).map_or(f64::NAN, |latencies| latencies.p99_ms);
    let figures = [
        ("recovery_s", recovery_s as f64),
        (
            "slow_seconds_after_recovery",
            is_slow[recovery_s..].iter().filter(|s| **s).count() as f64,
        ),
        ("commit_settled_p99_ms", get_p99("commit.settled")),
        ("fenced_nodes", report.resources.fenced_count as f64),
    ];
    let figures = figures.into_iter().filter(|(_, value)| value.is_finite());
    report.figures.extend(figures.map(|(name, value)| (name.to_owned(), value)));
}

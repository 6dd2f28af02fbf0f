//! Faults of the stores of three zones, none of which may fence a node.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use flotilla_testkit::{Cluster, ZONE_COUNT};
use flotilla_teststore::{ControlClient, Fault, FaultEffect};

use crate::client::Outcome;
use crate::report::Report;
use crate::run::Run;
use crate::run::recorder::Sample;
use crate::scenarios::filter_commits;

const SLOW_STORE_DELAY_MS: u64 = 200;
const SLOW_NODE_DELAY_MS: u64 = 20;

#[derive(Clone, Copy)]
pub enum ZoneEvent {
    MainOutage,
    SlowZone,
    QuorumOutage,
}

impl ZoneEvent {
    fn get_duration(self) -> Duration {
        Duration::from_secs(match self {
            Self::MainOutage => 10,
            Self::SlowZone => 20,
            Self::QuorumOutage => 5,
        })
    }

    /// `store_zone` is `None` for the main store.
    fn get_effect(self, node_zone: usize, store_zone: Option<usize>) -> Option<FaultEffect> {
        match (self, node_zone, store_zone) {
            (Self::MainOutage, _, None) | (Self::QuorumOutage, _, Some(0 | 1)) => {
                Some(FaultEffect::Hang)
            }
            (Self::SlowZone, _, Some(0)) => {
                Some(FaultEffect::Delay { delay_ms: SLOW_STORE_DELAY_MS })
            }
            (Self::SlowZone, 0, _) => Some(FaultEffect::Delay { delay_ms: SLOW_NODE_DELAY_MS }),
            _ => None,
        }
    }

    /// Returns the time during which all of the event's faults were installed.
    pub async fn inject_faults(self, run: &Run, cluster: &Cluster) -> Result<Range<Duration>> {
        let fenced_count = cluster.sum_metric("flotilla_fenced_total").await?;
        let log_stores = cluster.get_log_stores();
        let log_controls =
            (0..).map(Some).zip(log_stores.iter().map(|store| &store.process.control));
        let mut faults: Vec<(&ControlClient, _)> = Vec::new();
        for (store_zone, control) in log_controls.chain([(None, cluster.get_store())]) {
            for node in cluster.get_nodes() {
                if let Some(effect) = self.get_effect(node.index % ZONE_COUNT, store_zone) {
                    let fault = Fault::new(effect).with_caller(&node.access_key_id);
                    faults.push((control, control.add_fault(fault).await?));
                }
            }
        }
        let start_time = run.get_elapsed();
        tokio::time::sleep(self.get_duration()).await;
        let times = start_time..run.get_elapsed();
        for (control, id) in faults {
            control.remove_fault(id).await?;
        }
        // A node learns within two reads of its record that it is fenced.
        tokio::time::sleep(Duration::from_secs(2)).await;
        let new_count = cluster.sum_metric("flotilla_fenced_total").await? - fenced_count;
        ensure!(new_count <= 0.0, "{new_count} nodes were fenced, expected none");
        Ok(times)
    }
}

/// No commit may be both sent and acknowledged while two log stores are down.
pub fn check_quorum_outages(outages: &[Range<Duration>], samples: &[Sample], report: &mut Report) {
    for times in outages {
        let commits = filter_commits(samples, times.clone());
        let is_acknowledged =
            |c: &&Sample| c.outcome == Outcome::Success && c.get_end_time() < times.end;
        let (sent_count, acknowledged_count) =
            (commits.clone().count(), commits.filter(is_acknowledged).count());
        *report.figures.entry("commits_without_quorum".to_owned()).or_default() +=
            sent_count as f64;
        if acknowledged_count > 0 {
            report.violations.add_violation(format!(
                "{acknowledged_count} of {sent_count} commits were acknowledged while two log stores were down"
            ));
        }
    }
}

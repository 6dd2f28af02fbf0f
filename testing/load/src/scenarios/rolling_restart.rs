//! Drains and restarts every node in turn.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use humantime::parse_duration;

use super::downtime::{Downtime, restart_node};
use super::import_periods::ImportPeriods;
use super::{Analysis, add_window_latencies, filter_commits};
use crate::client::Outcome;
use crate::environment::Environment;
use crate::run::Run;
use crate::run::recorder::{Class, Sample};

#[derive(Args)]
pub struct RollingRestart {
    /// The time from a balanced cluster to the next restart
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_duration)]
    interval: Duration,
}

impl RollingRestart {
    pub async fn execute(&self, run: &Arc<Run>, environment: &Environment) -> Result<Analysis> {
        let cluster = environment.get_local_cluster().context("this scenario needs --local")?;
        run.sleep_until(run.duration).await;
        let start = run.get_elapsed();
        let mut drains = Vec::new();
        for node in cluster.get_nodes() {
            drains.push(restart_node(run, &node).await?);
            environment.wait_until_restored(cluster).await?;
            tokio::time::sleep(self.interval).await;
        }
        let window = start..run.get_elapsed();
        Ok(Box::new(move |samples, report| {
            add_window_latencies(samples, report, &window);
            let is_sent_to_stopping_node =
                |sample: &&Sample| drains.iter().any(|drain| drain.affects_request(sample));
            let (stopping_node_failures, other_failures): (Vec<&Sample>, Vec<_>) = samples
                .iter()
                .filter(|sample| sample.class != Class::Floor && sample.outcome != Outcome::Success)
                .partition(is_sent_to_stopping_node);
            // A commit that waits for an import into its own database is not paused by a move.
            let imports = ImportPeriods::from_samples(samples);
            let commits = filter_commits(samples, window.clone())
                .filter(|commit| !imports.overlaps_commit(commit));
            let longest_pause_us = commits.map(|commit| commit.latency_us).max().unwrap_or(0);
            let longest_drain = drains.iter().map(Downtime::get_duration).max();
            let figures = [
                ("failed_on_stopping_node", stopping_node_failures.len() as f64),
                ("failed_on_other_nodes", other_failures.len() as f64),
                ("longest_pause_ms", f64::from(longest_pause_us) / 1000.0),
                ("longest_drain_s", longest_drain.unwrap_or_default().as_secs_f64()),
            ];
            report.figures.extend(figures.map(|(name, value)| (name.to_owned(), value)));
            for Downtime { node_index, times } in drains {
                report.add_event(times.start, format!("SIGTERM {node_index}"));
            }
        }))
    }
}

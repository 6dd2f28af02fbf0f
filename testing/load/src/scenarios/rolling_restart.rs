//! Drains and restarts every node in turn.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use flotilla_testkit::CacheState;
use humantime::parse_duration;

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
            let drain_start = run.get_elapsed();
            let status = node.terminate().await?;
            ensure!(status.success(), "node {} exited with {status} after SIGTERM", node.index);
            drains.push((node.index, drain_start..run.get_elapsed()));
            node.start(CacheState::Kept).await?;
            environment.wait_until_restored(cluster).await?;
            tokio::time::sleep(self.interval).await;
        }
        let window = start..run.get_elapsed();
        Ok(Box::new(move |samples, report| {
            add_window_latencies(samples, report, &window);
            let is_sent_to_stopping_node = |sample: &&Sample| {
                drains.iter().any(|(node, times)| {
                    *node == usize::from(sample.node)
                        && sample.get_scheduled_time() < times.end
                        && sample.get_end_time() > times.start
                })
            };
            let (stopping_node_failures, other_failures): (Vec<&Sample>, Vec<_>) = samples
                .iter()
                .filter(|sample| sample.class != Class::Floor && sample.outcome != Outcome::Success)
                .partition(is_sent_to_stopping_node);
            // A commit that waits for an import into its own database is not paused by a move.
            let imports: Vec<_> =
                samples.iter().filter(|sample| sample.class == Class::Import).collect();
            let commits = filter_commits(samples, window.clone()).filter(|commit| {
                !imports.iter().any(|import| {
                    import.database == commit.database
                        && import.get_scheduled_time() < commit.get_end_time()
                        && import.get_end_time() > commit.get_scheduled_time()
                })
            });
            let longest_pause_us = commits.map(|commit| commit.latency_us).max().unwrap_or(0);
            let longest_drain = drains.iter().map(|(_, times)| times.end - times.start).max();
            let figures = [
                ("failed_on_stopping_node", stopping_node_failures.len() as f64),
                ("failed_on_other_nodes", other_failures.len() as f64),
                ("longest_pause_ms", f64::from(longest_pause_us) / 1000.0),
                ("longest_drain_s", longest_drain.unwrap_or_default().as_secs_f64()),
            ];
            report.figures.extend(figures.map(|(name, value)| (name.to_owned(), value)));
            for (node, times) in drains {
                report.add_event(times.start, format!("SIGTERM {node}"));
            }
        }))
    }
}

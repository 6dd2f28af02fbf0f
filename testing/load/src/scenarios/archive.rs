//! An outage of the archive, and the recovery of a cluster from it.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Args;
use flotilla_testkit::{CacheState, Cluster, StoreProcess};
use flotilla_teststore::{Fault, FaultEffect};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Analysis, add_window_latencies};
use crate::client::Client;
use crate::client::hrana::encode_sql;
use crate::environment::Environment;
use crate::options::parse_period;
use crate::run::Run;

/// The promised age of a recovered state.
const MAX_LOSS: Duration = Duration::from_secs(10);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1800);
/// A node updates its metric of the lag, and its report in the archive, at least this often.
const REPORT_DELAY: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The load continues this long after the archive has caught up.
const FINAL_DURATION: Duration = Duration::from_secs(5);
const QUERY_CONCURRENCY: usize = 512;

#[derive(Args)]
pub struct ArchiveOutage {
    /// It starts after --duration
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_period)]
    outage: Duration,
}

impl ArchiveOutage {
    pub async fn execute(&self, run: &Run, environment: &Environment) -> Result<Analysis> {
        let (cluster, archive) = get_cluster_and_archive(environment)?;
        let window = run.duration..run.duration + self.outage;
        run.sleep_until(window.start).await;
        let fault = archive.control.add_fault(Fault::new(FaultEffect::Hang)).await?;
        run.sleep_until(window.end).await;
        archive.control.remove_fault(fault).await?;
        let catch_up_duration = wait_until_archived(cluster).await?;
        tokio::time::sleep(FINAL_DURATION).await;
        Ok(Box::new(move |samples, report| {
            add_window_latencies(samples, report, &window);
            for period in ["before", "after"] {
                let p99_ms = report.latencies.get(&format!("commit.{period}")).map(|l| l.p99_ms);
                report.figures.extend(p99_ms.map(|ms| (format!("commit_{period}_p99_ms"), ms)));
            }
            report.figures.insert("catch_up_s".to_owned(), catch_up_duration.as_secs_f64());
        }))
    }
}

fn get_cluster_and_archive(environment: &Environment) -> Result<(&Cluster, &StoreProcess)> {
    let cluster = environment.get_local_cluster().context("this scenario needs --local")?;
    Ok((cluster, cluster.get_archive_process().context("this scenario needs --archive")?))
}

/// Returns how long it took until each node had archived all earlier commits, and lagged by less than `MAX_LOSS`.
pub async fn wait_until_archived(cluster: &Cluster) -> Result<Duration> {
    let start = Instant::now();
    for node in cluster.get_nodes() {
        loop {
            let lag_s = node.client.get_metrics().await?.get_value("flotilla_archive_lag_seconds");
            if lag_s < start.elapsed().saturating_sub(REPORT_DELAY).min(MAX_LOSS).as_secs_f64() {
                break;
            }
            ensure!(start.elapsed() < CATCH_UP_TIMEOUT, "node {} lags by {lag_s} s", node.index);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    eprintln!("The archive caught up in {:.1?}", start.elapsed());
    Ok(start.elapsed())
}

/// The final check then requires each commit that was acknowledged `MAX_LOSS` before the loss.
pub async fn destroy_and_recover(run: &Arc<Run>, environment: &Environment) -> Result<Analysis> {
    let (cluster, archive) = get_cluster_and_archive(environment)?;
    run.sleep_until(run.duration.saturating_sub(MAX_LOSS)).await;
    run.dataset
        .databases
        .iter()
        .for_each(|database| database.ledger.lock().may_lose_commits = true);
    run.sleep_until(run.duration).await;
    let loss_time = SystemTime::now();
    cluster.kill_all_nodes();
    // A test store starts empty.
    cluster.get_store_process().start().await?;

    let start = Instant::now();
    let mut command = tokio::process::Command::from(cluster.build_recovery_command());
    let output = command.kill_on_drop(true).output().await?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "flotilla restore exited with {}: {errors}", output.status);
    let restore_duration = start.elapsed();
    let summary: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    let complete_time = summary["complete_until"].as_str().context("the archive is incomplete")?;
    let max_age = loss_time.duration_since(humantime::parse_rfc3339(complete_time)?)?;
    // A recovered cluster needs a new archive.
    archive.start().await?;
    cluster.start_stopped_nodes(CacheState::Deleted).await?;
    cluster.wait_until_healthy().await?;
    environment.balancer.check_nodes().await;
    let healthy_duration = start.elapsed();
    query_all_databases(run).await?;
    let figures = [
        ("max_age_s", max_age.as_secs_f64()),
        ("copied_mb", summary["copied_bytes"].as_f64().unwrap_or_default() / 1e6),
        ("restored_after_s", restore_duration.as_secs_f64()),
        ("healthy_after_s", healthy_duration.as_secs_f64()),
        ("all_served_after_s", start.elapsed().as_secs_f64()),
    ];
    Ok(Box::new(move |_, report| {
        report.figures.extend(figures.map(|(name, value)| (name.to_owned(), value)))
    }))
}

/// Reads one row of each database, with the token that it had before the loss.
async fn query_all_databases(run: &Run) -> Result<()> {
    let client = Arc::new(Client::new(run.balancer.clone(), QUERY_CONCURRENCY));
    let queries = stream::iter(0..run.dataset.databases.len() as u32).map(|index| {
        let (client, dataset) = (client.clone(), run.dataset.clone());
        tokio::spawn(async move {
            let database = dataset.get_database(index);
            let body = encode_sql(&["SELECT tag FROM items WHERE id = 0"]);
            let result = client.execute_with_retries(database, body, true).await;
            result.map(drop).with_context(|| format!("cannot query database {}", database.name))
        })
    });
    queries.buffer_unordered(QUERY_CONCURRENCY).map(|result| result?).try_collect().await
}

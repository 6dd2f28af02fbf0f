//! What happens beside the standard workload.

mod aged;
mod archive;
mod closed_loop;
mod cold;
mod degraded_node;
mod downtime;
mod faults;
mod hot;
mod import_periods;
mod interference;
mod long_tail;
mod memory_pressure;
mod misbehaving;
mod overload;
mod restores;
mod rolling_restart;
mod takeover;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Subcommand;

use crate::client::Client;
use crate::data::dataset::{Dataset, GroupSpec};
use crate::environment::Environment;
use crate::options::Options;
use crate::report::Report;
use crate::run::Run;
use crate::run::recorder::{Class, Sample};
use crate::run::worker::Worker;

/// A new owner prefetches the databases that have committed in the last minute.
const COLD_IDLE_TIME: Duration = Duration::from_secs(90);
/// The check of a large database that exceeds the cache reads its scattered pages one after another.
pub const AGED_CHECK_TIMEOUT: Duration = Duration::from_secs(3600);
/// Idle databases move to the catalog within three snapshot periods.
const CATALOG_IDLE_TIME: Duration = Duration::from_secs(150);
/// The time in which an interference opens its connections before it starts.
const PREPARATION_TIME: Duration = Duration::from_secs(2);

/// Adds a scenario's results to the report, once all samples are known.
pub type Analysis = Box<dyn FnOnce(&[Sample], &mut Report)>;

#[derive(Subcommand)]
pub enum Scenario {
    /// The standard workload alone
    Standard,
    /// The workload of web frameworks: 60 tables, nine reads a commit, interactive transactions and keys
    Application,
    /// The standard commits, or point reads, as fast as the cluster answers them
    ClosedLoop(closed_loop::ClosedLoop),
    /// Slow down a node's link or processor, and measure the time until the tail has recovered
    DegradedNode(degraded_node::DegradedNode),
    /// The standard workload with updates only, so that the amount of data is fixed
    Soak,
    /// An hour of updates of more data than the caches hold
    Aged(aged::Aged),
    /// The standard workload beside millions of databases that are rarely used
    LongTail(long_tail::LongTail),
    /// Fail nodes and measure the time until all of their databases commit again
    Takeover(takeover::Takeover),
    /// Drain and restart every node in turn
    RollingRestart(rolling_restart::RollingRestart),
    /// Kills, returns, restarts, a store outage and twice the load, in one continuing load
    Faults(faults::Faults),
    /// Restore one busy database in place, to several times
    Restores(restores::Restores),
    /// No request to the archive gets a response for some time
    ArchiveOutage(archive::ArchiveOutage),
    /// Destroy the nodes and the main bucket under load, and rebuild the cluster from its archive
    BucketLoss,
    /// First queries on uncached databases
    ColdQuery(cold::ColdQuery),
    /// A burst of commits to uncached databases
    ColdBurst(cold::ColdBurst),
    /// Many commits to one database
    Hot(hot::Hot),
    /// Commits of 100-250 KB to one database
    Flood(interference::Flood),
    /// A schema migration across all databases
    Migration(interference::Migration),
    /// Long table scans
    Scans(interference::Scans),
    /// Database creation at a high rate
    Creations(interference::Creations),
    /// A multiple of the capacity, then recovery
    Overload(overload::Overload),
    /// Tenants that send endless, huge, abandoned, slow and malformed requests
    Misbehaving(misbehaving::Misbehaving),
    /// Tenants with huge writes, open readers, large receipts and long patterns, all at once
    MemoryPressure(memory_pressure::MemoryPressure),
}

impl Scenario {
    /// Applies the scenario's defaults, and checks its requirements.
    pub fn adjust_options(&self, options: &mut Options) -> Result<()> {
        if let Self::Aged(scenario) = self {
            scenario.adjust_options(options);
        }
        if let Self::ClosedLoop(_) = self {
            closed_loop::ClosedLoop::adjust_options(options);
        }
        if matches!(self, Self::ArchiveOutage(_) | Self::BucketLoss) {
            ensure!(
                options.cluster.local.is_some() && !options.cluster.three_zones,
                "this scenario needs --local, without --three-zones"
            );
            options.cluster.archive = true;
        }
        let workload = &mut options.workload;
        if self.is_update_only() && workload.large_databases == 0 && workload.import_concurrency > 0
        {
            // These receive the imports.
            workload.large_databases = 4;
            workload.large_size = workload.import_size * 5u64;
        }
        if matches!(self, Self::Application) {
            workload.tables = workload.tables.max(60);
            workload.read_rate = workload.commit_rate * 9;
            workload.interactive_percent = 33;
            workload.idempotency_keys = true;
        }
        if let Self::Faults(scenario) = self {
            scenario.validate_events(
                options.cluster.local.unwrap_or(0).into(),
                options.cluster.three_zones,
            )?;
        }
        let minimum_node_count = match self {
            Self::DegradedNode(scenario) => scenario.get_minimum_node_count(),
            Self::Takeover(takeover) => takeover.get_minimum_node_count(),
            Self::RollingRestart(_) => 2,
            Self::LongTail(scenario) if scenario.kill_at.is_some() => 2,
            _ => 0,
        };
        ensure!(
            options.cluster.local.unwrap_or(0) >= minimum_node_count,
            "this scenario needs --local with at least {minimum_node_count} nodes"
        );
        Ok(())
    }

    pub fn get_default_duration(&self) -> Duration {
        Duration::from_secs(match self {
            Self::Aged(_) => 3600,
            Self::Soak => 1800,
            Self::DegradedNode(_) => 320,
            _ => 180,
        })
    }

    /// Otherwise `--duration` is the time before the first fault.
    pub fn has_fixed_duration(&self) -> bool {
        !matches!(
            self,
            Self::Takeover(_)
                | Self::RollingRestart(_)
                | Self::Faults(_)
                | Self::Restores(_)
                | Self::ArchiveOutage(_)
        )
    }

    pub fn is_update_only(&self) -> bool {
        matches!(self, Self::Soak)
    }

    pub fn needs_peer_proxies(&self) -> bool {
        matches!(self, Self::Takeover(takeover) if takeover.cuts_peers())
    }

    /// Returns the most commits a second that the scenario adds on the workload's own workers.
    pub fn get_added_commit_rate(&self, run: &Run) -> f64 {
        match self {
            Self::Overload(scenario) if scenario.uses_workload_connections() => {
                scenario.get_added_rate(run)
            }
            Self::Faults(scenario) => scenario.get_added_rate(run),
            Self::Aged(scenario) => scenario.get_rate(run),
            Self::ClosedLoop(scenario) => scenario.estimate_rate(),
            _ => 0.0,
        }
    }

    /// Returns the databases that the scenario needs beside those of the workload.
    pub fn list_groups(&self) -> Vec<GroupSpec> {
        match self {
            Self::ColdQuery(scenario) => scenario.list_groups(),
            Self::ColdBurst(scenario) => vec![scenario.databases.get_group()],
            Self::Hot(_) => vec![hot::Hot::get_group()],
            Self::Flood(_) => vec![interference::Flood::get_group()],
            Self::Overload(scenario) => Vec::from_iter(scenario.get_group()),
            Self::Scans(scenario) => vec![scenario.get_group()],
            Self::MemoryPressure(_) => vec![memory_pressure::MemoryPressure::get_group()],
            Self::Misbehaving(scenario) => vec![scenario.get_group()],
            _ => Vec::new(),
        }
    }

    fn get_idle_time(&self) -> Duration {
        if matches!(self, Self::LongTail(_)) { CATALOG_IDLE_TIME } else { COLD_IDLE_TIME }
    }

    /// Runs between the set-up and the measurement.
    pub async fn prepare_cluster(
        &self,
        options: &Options,
        environment: &Environment,
        client: &Client,
        dataset: &Dataset,
    ) -> Result<()> {
        if let Self::Restores(scenario) = self {
            scenario.create_database(environment).await?;
        }
        if let Some(cluster) = environment.get_local_cluster().filter(|_| options.cluster.archive) {
            archive::wait_until_archived(cluster).await?;
        }
        let needs_empty_caches =
            matches!(self, Self::ColdQuery(_) | Self::ColdBurst(_) | Self::LongTail(_))
                || matches!(self, Self::Scans(scenario) if scenario.cold);
        let restarted_cluster = environment.get_local_cluster().filter(|_| needs_empty_caches);
        if let Some(idle_time) =
            options.run.idle_time.or(restarted_cluster.map(|_| self.get_idle_time()))
        {
            eprintln!("Leaving the cluster idle for {idle_time:?}");
            tokio::time::sleep(idle_time).await;
        }
        if let Some(cluster) = restarted_cluster {
            environment.restart_with_empty_caches(cluster).await?;
            cold::warm_workload_databases(client, dataset).await?;
        } else if needs_empty_caches {
            eprintln!("Databases are cold only if the nodes have restarted since the set-up");
        }
        Ok(())
    }

    /// Returns when the run is to end.
    pub async fn execute(
        &self,
        run: &Arc<Run>,
        workers: &[Arc<Worker>],
        environment: &Environment,
    ) -> Result<Analysis> {
        // The first and last quarters show the workload without the interference.
        let window = run.duration / 4..run.duration * 3 / 4;
        match self {
            Self::Overload(scenario) => return scenario.execute(run, workers, window).await,
            Self::DegradedNode(scenario) => return scenario.execute(run, environment).await,
            Self::Aged(scenario) => return scenario.execute(run, &workers[0]).await,
            Self::LongTail(scenario) => return scenario.execute(run, environment).await,
            Self::ClosedLoop(scenario) => return scenario.execute(run, workers).await,
            Self::Restores(scenario) => return scenario.execute(run).await,
            Self::ArchiveOutage(scenario) => return scenario.execute(run, environment).await,
            Self::BucketLoss => return archive::destroy_and_recover(run, environment).await,
            _ => {}
        }
        run.sleep_until(window.start.saturating_sub(PREPARATION_TIME)).await;
        match self {
            Self::Standard
            | Self::Application
            | Self::Soak
            | Self::DegradedNode(_)
            | Self::Aged(_)
            | Self::ClosedLoop(_)
            | Self::Restores(_)
            | Self::ArchiveOutage(_)
            | Self::BucketLoss
            | Self::Overload(_)
            | Self::LongTail(_) => {
                run.sleep_until(run.duration).await;
                let is_update_only = run.is_update_only;
                return Ok(Box::new(move |_, report| {
                    if is_update_only {
                        add_stored_peaks(report)
                    }
                }));
            }
            Self::Takeover(scenario) => return scenario.execute(run, environment).await,
            Self::RollingRestart(scenario) => return scenario.execute(run, environment).await,
            Self::Faults(scenario) => return scenario.execute(run, workers, environment).await,
            Self::ColdQuery(scenario) => scenario.start(run, window.clone()).await?,
            Self::ColdBurst(scenario) => scenario.start(run, window.clone()).await?,
            Self::Hot(scenario) => scenario.start(run, window.clone()).await?,
            Self::Flood(scenario) => scenario.start(run, window.clone()).await?,
            Self::Migration(scenario) => scenario.start(run, window.clone()).await?,
            Self::Scans(scenario) => scenario.start(run, window.clone()).await?,
            Self::Creations(scenario) => scenario.start(run, window.clone()).await?,
            Self::MemoryPressure(scenario) => {
                scenario.start(run, environment, window.clone()).await?
            }
            Self::Misbehaving(scenario) => scenario.start(run, window.clone()).await?,
        }
        run.sleep_until(run.duration).await;
        Ok(Box::new(|samples, report| {
            analyze_interference(samples, report, window);
            cold::add_fetch_ratio(report);
        }))
    }
}

/// Reports the most stored bytes in each quarter of the run, over all stores.
fn add_stored_peaks(report: &mut Report) {
    for sample in &report.resources.samples {
        let quarter = ((sample.time_s / report.duration_s * 4.0) as u32 + 1).min(4);
        let peak_mb = report.figures.entry(format!("stored_mb_quarter_{quarter}")).or_default();
        *peak_mb = peak_mb.max(sample.stored_bytes.unwrap_or(0) as f64 / 1e6);
    }
}

/// An interference that runs out of work ends before `window` does.
fn analyze_interference(samples: &[Sample], report: &mut Report, window: Range<Duration>) {
    let is_workload = |class| {
        matches!(
            class,
            Class::Commit
                | Class::BusyCommit
                | Class::Transaction
                | Class::Read
                | Class::Import
                | Class::Floor
        )
    };
    let interfering_samples = samples.iter().filter(|sample| !is_workload(sample.class));
    let end = interfering_samples.map(Sample::get_end_time).max().unwrap_or(window.end);
    add_window_latencies(samples, report, &(window.start..end));
    report
        .figures
        .insert("interference_s".to_owned(), end.saturating_sub(window.start).as_secs_f64());
}

/// Reports the workload's commits before, during and after `window`.
fn add_window_latencies(samples: &[Sample], report: &mut Report, window: &Range<Duration>) {
    for (name, times) in [
        ("commit.before", Duration::ZERO..window.start),
        ("commit.during", window.clone()),
        ("commit.after", window.end..Duration::MAX),
    ] {
        report.add_latencies(name, filter_commits(samples, times));
    }
    if let Some(latencies) = report.latencies.get("commit.during") {
        report.figures.insert("commit_during_p99_ms".to_owned(), latencies.p99_ms);
    }
    report.add_event(window.start, "start".to_owned());
    report.add_event(window.end, "end".to_owned());
}

/// Returns the workload's commits that were scheduled in `times`.
fn filter_commits(
    samples: &[Sample],
    times: Range<Duration>,
) -> impl Iterator<Item = &Sample> + Clone {
    samples.iter().filter(move |sample| {
        sample.class == Class::Commit && times.contains(&sample.get_scheduled_time())
    })
}

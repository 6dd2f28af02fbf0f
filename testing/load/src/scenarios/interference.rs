//! Heavy but legitimate work, beside which the standard workload's databases are bystanders.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use futures::{StreamExt, stream};

use crate::client::Failure;
use crate::client::hrana::{StatementResult, encode_sql};
use crate::data::content::{MEAN_PAYLOAD_BYTES, STANDARD_PAYLOAD_BYTES, WriteKey, create_rng};
use crate::data::dataset::{GroupSpec, WORKLOAD_GROUP};
use crate::run::Run;
use crate::run::recorder::{Class, NO_DATABASE};
use crate::run::worker::{PreparedCommit, Worker};
use crate::run::workload::SCENARIO_STREAM;

const FLOOD_PAYLOAD_BYTES: RangeInclusive<u32> = 100_000..=250_000;
/// Keeps the flooded database within one response of the final check.
const FLOOD_ROW_COUNT: u64 = 16;

#[derive(Args)]
pub struct Flood {
    /// Commits a second to the flooded database
    #[arg(long, default_value_t = 500)]
    rate: u32,
}

impl Flood {
    pub fn get_group() -> GroupSpec {
        GroupSpec::new("flood", 1, Some(FLOOD_ROW_COUNT * MEAN_PAYLOAD_BYTES))
    }

    pub async fn start(&self, run: &Arc<Run>, window: Range<Duration>) -> Result<()> {
        let database = run.dataset.get_group(&Self::get_group().name).start;
        let worker = run.start_worker(64).await?;
        worker.start_open_loop(
            SCENARIO_STREAM,
            self.rate.into(),
            window,
            move |worker, time, mut rng| async move {
                let request = worker.begin_request(Class::FloodCommit, database, time, &mut rng);
                let commit = PreparedCommit::new(
                    &worker.run,
                    database,
                    (0, 1),
                    &FLOOD_PAYLOAD_BYTES,
                    &mut rng,
                );
                worker.send_commit(request, commit).await;
            },
        );
        Ok(())
    }
}

#[derive(Args)]
pub struct Migration {
    /// Databases that are migrated at a time, in total
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u16).range(1..))]
    concurrency: u16,
}

impl Migration {
    /// Migrates every database, even if that takes longer than `window`.
    pub async fn start(&self, run: &Arc<Run>, window: Range<Duration>) -> Result<()> {
        let concurrency = self.concurrency.into();
        let worker = run.start_worker(concurrency).await?;
        let suffix = create_unique_suffix()?;
        worker.clone().spawn_until_stopped(async move {
            worker.run.sleep_until(window.start).await;
            let databases = stream::iter(worker.run.dataset.get_group(WORKLOAD_GROUP));
            let migrate = |database| migrate_database(&worker, database, suffix);
            databases.for_each_concurrent(concurrency, migrate).await;
            Ok(())
        });
        Ok(())
    }
}

async fn migrate_database(worker: &Worker, database: u32, suffix: u64) {
    let index_name = format!("items_by_size_{suffix}");
    let body = encode_sql(&[
        &format!("ALTER TABLE items ADD COLUMN note_{suffix} TEXT"),
        &format!("CREATE INDEX {index_name} ON items (size)"),
    ]);
    let mut rng = create_rng(worker.run.seed, database.into());
    let mut request =
        worker.begin_request(Class::Migration, database, worker.run.get_elapsed(), &mut rng);
    let result = worker.execute_pipeline(&mut request, body).await.map(drop);
    if worker.finish_request(request, 0, result) {
        worker.run.dataset.get_database(database).ledger.lock().added_indexes.push(index_name);
    }
}

#[derive(Args)]
pub struct Scans {
    /// Databases that are each scanned continuously, in total
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..))]
    concurrency: u32,
    #[arg(long, value_name = "SIZE", default_value = "100MB")]
    scan_size: ByteSize,
    /// Restart the nodes with empty caches first
    #[arg(long)]
    pub cold: bool,
}

impl Scans {
    pub fn get_group(&self) -> GroupSpec {
        GroupSpec::new("scan", self.concurrency, Some(self.scan_size.as_u64()))
    }

    pub async fn start(&self, run: &Arc<Run>, window: Range<Duration>) -> Result<()> {
        let worker = run.start_worker(self.concurrency as usize).await?;
        for database in run.dataset.get_group(&self.get_group().name) {
            worker.spawn_until_stopped(scan_repeatedly(worker.clone(), database, window.clone()));
        }
        Ok(())
    }
}

async fn scan_repeatedly(worker: Arc<Worker>, index: u32, window: Range<Duration>) -> Result<()> {
    let database = worker.run.dataset.get_database(index);
    let rows = 0..database.ledger.lock().get_row_count();
    let sizes =
        rows.map(|row| WriteKey::new(database.seed, row, 0).choose_size(&STANDARD_PAYLOAD_BYTES));
    let expected_length = 2 * sizes.map(u64::from).sum::<u64>();
    let check_answer = |results: Vec<StatementResult>| {
        let value = results[0].rows.first().and_then(|row| row.first());
        let length: u64 = value.context("the scan returned no row")?.parse_integer()?;
        ensure!(
            length == expected_length,
            "the scan returned {length}, expected {expected_length}"
        );
        Ok(())
    };
    // `hex` makes SQLite read every overflow page.
    let body = encode_sql(&["SELECT sum(length(hex(payload))) FROM items"]);
    let mut rng = create_rng(worker.run.seed, index.into());
    worker.run.sleep_until(window.start).await;
    while worker.run.get_elapsed() < window.end {
        let mut request =
            worker.begin_request(Class::Scan, index, worker.run.get_elapsed(), &mut rng);
        let result = worker.execute_pipeline(&mut request, body.clone()).await;
        let result =
            result.and_then(|results| check_answer(results).map_err(Failure::from_wrong_answer));
        worker.finish_request(request, 0, result);
    }
    Ok(())
}

#[derive(Args)]
pub struct Creations {
    /// Creations a second, per unit of --scale
    #[arg(long, default_value_t = 2000)]
    rate: u32,
}

impl Creations {
    pub async fn start(&self, run: &Arc<Run>, window: Range<Duration>) -> Result<()> {
        let total_rate = f64::from(self.rate) * f64::from(run.scale);
        let workers = run.start_workers(total_rate).await?;
        let prefix =
            format!("new-{}-{}", run.options.workload.generator_index, create_unique_suffix()?);
        for (worker_index, worker) in (0..).zip(&workers) {
            let (prefix, mut count) = (prefix.clone(), 0u64);
            let send = move |worker: Arc<Worker>, time, mut rng| {
                count += 1;
                let name = format!("{prefix}-{worker_index}-{count}");
                async move {
                    let mut request =
                        worker.begin_request(Class::Creation, NO_DATABASE, time, &mut rng);
                    let path = format!("/v1/namespaces/{name}/create");
                    let result =
                        worker.client.post(&mut request.route, &path, None, "{}".into()).await;
                    if worker.finish_request(request, 0, result.map(drop)) {
                        worker.run.dataset.created_names.lock().push(name);
                    }
                }
            };
            let rate = total_rate / workers.len() as f64;
            worker.start_open_loop(SCENARIO_STREAM + worker_index, rate, window.clone(), send);
        }
        Ok(())
    }
}

/// Keeps names distinct when a scenario runs again on the same cluster.
fn create_unique_suffix() -> Result<u64> {
    Ok(SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs())
}

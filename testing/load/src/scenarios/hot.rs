//! One database that gets many commits, beside the standard workload.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use rand::RngExt;

use crate::client::hrana::{Argument, Statement, StatementResult, encode_sql};
use crate::data::content::{SeededRng, create_rng};
use crate::data::dataset::GroupSpec;
use crate::run::Run;
use crate::run::recorder::Class;
use crate::run::transaction::execute_transaction;
use crate::run::worker::{Request, Worker};
use crate::run::workload::{SCENARIO_STREAM, send_standard_commit};

const COUNTER_COUNT: u64 = 4000;

#[derive(Args)]
pub struct Hot {
    /// Commits a second to the hot database
    #[arg(long, default_value_t = 3000)]
    rate: u32,
    /// Send interactive transactions that each increment one of 4,000 rows in different pages, instead of
    /// standard commits, which share the pages of an index
    #[arg(long)]
    counters: bool,
}

/// The bounds of the sum of all counters.
#[derive(Default)]
struct IncrementCounts {
    started: AtomicU64,
    acknowledged: AtomicU64,
}

impl Hot {
    pub fn get_group() -> GroupSpec {
        GroupSpec::new("hot", 1, Some(1_000_000))
    }

    pub async fn start(&self, run: &Arc<Run>, window: Range<Duration>) -> Result<()> {
        let database = run.dataset.get_group(&Self::get_group().name).start;
        let workers = run.start_workers(self.rate.into()).await?;
        let counts = self.counters.then(Arc::<IncrementCounts>::default);
        if let Some(counts) = counts.clone() {
            let worker = workers[0].clone();
            worker.spawn(create_counters(worker.clone(), database)).await??;
            let check_time = (window.end + run.duration) / 2;
            worker.spawn_until_stopped(check_counters(
                worker.clone(),
                database,
                counts,
                check_time,
            ));
        }
        let rate = f64::from(self.rate) / workers.len() as f64;
        for (stream_id, worker) in (SCENARIO_STREAM..).zip(&workers) {
            let counts = counts.clone();
            worker.start_open_loop(
                stream_id,
                rate,
                window.clone(),
                move |worker, time, mut rng| {
                    let counts = counts.clone();
                    async move {
                        let request =
                            worker.begin_request(Class::HotCommit, database, time, &mut rng);
                        match counts {
                            Some(counts) => {
                                increment_counter(&worker, request, &counts, &mut rng).await
                            }
                            None => drop(send_standard_commit(&worker, request, &mut rng).await),
                        }
                    }
                },
            );
        }
        Ok(())
    }
}

async fn execute_unmeasured(
    worker: &Worker,
    database: u32,
    statements: &[&str],
) -> Result<Vec<StatementResult>> {
    let mut rng = create_rng(worker.run.seed, database.into());
    let mut request =
        worker.begin_request(Class::HotCommit, database, worker.run.get_elapsed(), &mut rng);
    let result = worker.execute_pipeline(&mut request, encode_sql(statements)).await;
    result.map_err(|failure| anyhow!("{statements:?} failed: {failure:?}"))
}

async fn create_counters(worker: Arc<Worker>, database: u32) -> Result<()> {
    let insert = format!(
        "WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {COUNTER_COUNT}) \
         INSERT OR REPLACE INTO counters SELECT id, 0, zeroblob(3000) FROM ids"
    );
    let create =
        "CREATE TABLE IF NOT EXISTS counters (id INTEGER PRIMARY KEY, value INTEGER, padding)";
    execute_unmeasured(&worker, database, &[create, &insert]).await.map(drop)
}

async fn increment_counter(
    worker: &Worker,
    mut request: Request,
    counts: &IncrementCounts,
    rng: &mut SeededRng,
) {
    let id = Argument::Number(rng.random_range(0..COUNTER_COUNT));
    let update = [Statement::new("UPDATE counters SET value = value + 1 WHERE id = ?", vec![id])];
    counts.started.fetch_add(1, Relaxed);
    let result = execute_transaction(worker, &mut request, &update).await;
    counts.acknowledged.fetch_add(result.is_ok().into(), Relaxed);
    worker.finish_request(request, 0, result.map(drop).map_err(|(failure, _)| failure));
}

/// Also drops the table, since the final check compares the schema.
async fn check_counters(
    worker: Arc<Worker>,
    database: u32,
    counts: Arc<IncrementCounts>,
    check_time: Duration,
) -> Result<()> {
    worker.run.sleep_until(check_time).await;
    let min_sum = counts.acknowledged.load(Relaxed);
    let results =
        execute_unmeasured(&worker, database, &["SELECT sum(value) FROM counters"]).await?;
    let sum: u64 = results[0].rows.first().context("the sum has no row")?[0].parse_integer()?;
    let expected = min_sum..=counts.started.load(Relaxed);
    ensure!(expected.contains(&sum), "the counters add up to {sum}, expected {expected:?}");
    execute_unmeasured(&worker, database, &["DROP TABLE counters"]).await.map(drop)
}

//! Restores in place of one database, which keeps committing. It is outside the dataset, whose ledgers cannot go back.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use flotilla_testkit::Client;
use parking_lot::Mutex;
use rand::RngExt;

use super::{Analysis, filter_commits};
use crate::client::balancer::Balancer;
use crate::client::{Failure, Outcome};
use crate::environment::Environment;
use crate::run::Run;
use crate::run::recorder::{Class, NO_DATABASE};
use crate::run::worker::Worker;
use crate::run::workload::SCENARIO_STREAM;

const NAME: &str = "restored";
const ROW_BYTES: u64 = 4000;
const ROWS_PER_INSERT: u64 = 1000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
const RESTORE_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Restores {
    #[arg(long, value_name = "SIZE", default_value = "1GB")]
    restore_size: ByteSize,
    /// Updates a second of the database's random rows
    #[arg(long, default_value_t = 100)]
    rate: u32,
    /// The restores start after --duration, and go back to times that are spread over it
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(1..))]
    repeat: u32,
}

/// The times at which each acknowledged update was sent and acknowledged.
type Acknowledgments = Arc<Mutex<Vec<Range<Duration>>>>;

fn get_client(balancer: &Balancer, index: usize) -> Client {
    balancer.nodes[index % balancer.nodes.len()].admin_client.with_timeout(REQUEST_TIMEOUT)
}

impl Restores {
    fn get_row_count(&self) -> u64 {
        self.restore_size.as_u64().div_ceil(ROW_BYTES).max(1)
    }

    pub async fn create_database(&self, environment: &Environment) -> Result<()> {
        let client = get_client(&environment.balancer, 0);
        let options =
            serde_json::json!({"max_size_bytes": 2 * self.restore_size.as_u64() + (64 << 20)});
        client
            .post_json(&format!("/v1/namespaces/{NAME}/create"), &options)
            .await?
            .require_success()?;
        let schema = [
            "CREATE TABLE items (id INTEGER PRIMARY KEY, payload)",
            "CREATE TABLE updates (sent_us)",
        ];
        client.execute_sql(NAME, &schema).await?;
        for first in (0..self.get_row_count()).step_by(ROWS_PER_INSERT as usize) {
            let last = (first + ROWS_PER_INSERT).min(self.get_row_count()) - 1;
            let sql = format!(
                "WITH RECURSIVE ids (id) AS (SELECT {first} UNION ALL SELECT id + 1 FROM ids WHERE id < {last}) \
                 INSERT INTO items SELECT id, randomblob({ROW_BYTES}) FROM ids"
            );
            client.execute_sql(NAME, &[&sql]).await?;
        }
        Ok(())
    }

    pub async fn execute(&self, run: &Arc<Run>) -> Result<Analysis> {
        let acknowledgments = Acknowledgments::default();
        self.start_updates(&run.start_worker(0).await?, acknowledgments.clone());
        run.sleep_until(run.duration).await;
        let start_time = SystemTime::now() - run.get_elapsed();
        let mut windows = Vec::new();
        // Each goes further back, so no earlier restore has changed the expected state.
        for index in (0..self.repeat).rev() {
            let time = run.duration * (2 * index + 1) / (2 * self.repeat);
            let timestamp = humantime::format_rfc3339_millis(start_time + time).to_string();
            let (client, start) = (get_client(&run.balancer, index as usize), run.get_elapsed());
            let options = serde_json::json!({"timestamp": timestamp});
            let path = format!("/v1/namespaces/{NAME}/restore");
            client.post_json(&path, &options).await?.require_success()?;
            windows.push(start..run.get_elapsed());
            eprintln!("Restored the state at {time:.1?} in {:.2?}", run.get_elapsed() - start);
            check_updates(&client, &acknowledgments, time..start).await?;
            tokio::time::sleep(RESTORE_INTERVAL).await;
        }
        Ok(Box::new(move |samples, report| {
            let during = windows.iter().flat_map(|window| filter_commits(samples, window.clone()));
            report.add_latencies("commit.during", during);
            report.add_latencies(
                "commit.before",
                filter_commits(samples, Duration::ZERO..windows[0].start),
            );
            let p99_ms = report.latencies.get("commit.during").map(|latencies| latencies.p99_ms);
            report.figures.extend(p99_ms.map(|p99_ms| ("commit_during_p99_ms".to_owned(), p99_ms)));
            let mut durations: Vec<_> =
                windows.iter().map(|window| window.end - window.start).collect();
            durations.sort();
            for (name, index) in [("median", durations.len() / 2), ("max", durations.len() - 1)] {
                report.figures.insert(format!("{name}_restore_s"), durations[index].as_secs_f64());
            }
        }))
    }

    fn start_updates(&self, worker: &Arc<Worker>, acknowledgments: Acknowledgments) {
        let row_count = self.get_row_count();
        let window = Duration::ZERO..Duration::MAX;
        worker.start_open_loop(
            SCENARIO_STREAM,
            self.rate.into(),
            window,
            move |worker, time, mut rng| {
                let acknowledgments = acknowledgments.clone();
                async move {
                    let request =
                        worker.begin_request(Class::BusyCommit, NO_DATABASE, time, &mut rng);
                    let (id, sent_time) =
                        (rng.random_range(0..row_count), worker.run.get_elapsed());
                    let update = format!(
                        "UPDATE items SET payload = randomblob({ROW_BYTES}) WHERE id = {id}"
                    );
                    let insert = format!("INSERT INTO updates VALUES ({})", sent_time.as_micros());
                    let client = get_client(&worker.run.balancer, id as usize);
                    let result =
                        client.execute_sql(NAME, &["BEGIN", &update, &insert, "COMMIT"]).await;
                    let result = result
                        .map(drop)
                        .map_err(|error| Failure::new(Outcome::Unknown, "update", error));
                    if worker.finish_request(request, ROW_BYTES as u32, result) {
                        acknowledgments.lock().push(sent_time..worker.run.get_elapsed());
                    }
                }
            },
        );
    }
}

/// Requires the updates that were acknowledged before `undone`, and none that was sent and acknowledged within it.
async fn check_updates(
    client: &Client,
    acknowledgments: &Acknowledgments,
    undone: Range<Duration>,
) -> Result<()> {
    // A timestamp has whole milliseconds.
    let last_kept_time = undone.start - Duration::from_millis(1);
    let rows = client.execute_sql(NAME, &["SELECT sent_us FROM updates ORDER BY 1"]).await?;
    let sent_times_us: Vec<_> = rows.iter().filter_map(|row| row[0].as_u64()).collect();
    for times in acknowledgments.lock().iter() {
        let exists = sent_times_us.binary_search(&(times.start.as_micros() as u64)).is_ok();
        let is_undone = undone.contains(&times.start) && undone.contains(&times.end);
        ensure!(
            if exists { !is_undone } else { times.end >= last_kept_time },
            "after the restore to {:?}, the existence of the update of {times:?} is {exists}",
            undone.start
        );
    }
    Ok(())
}

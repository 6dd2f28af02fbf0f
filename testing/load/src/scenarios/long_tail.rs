//! Millions of small databases that are rarely used, beside the standard workload.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::{Args, value_parser};
use flotilla_testkit::{CacheState, Cluster};
use futures::{StreamExt, TryStreamExt, stream};
use humantime::parse_duration;
use parking_lot::Mutex;
use rand::RngExt;

use super::downtime::kill_node;
use super::{Analysis, filter_commits};
use crate::client::hrana::{StatementResult, decode_results, encode_sql};
use crate::client::{Client, Failure, Outcome};
use crate::data::content::{SeededRng, derive_seed};
use crate::environment::Environment;
use crate::options::Options;
use crate::progress::Progress;
use crate::run::Run;
use crate::run::recorder::{Class, NO_DATABASE};
use crate::run::worker::{Request, Worker};
use crate::run::workload::SCENARIO_STREAM;

/// Requests a second, per unit of `--scale`.
const RATES: [(Class, f64); 4] = [
    (Class::ColdCommit, 100.0),
    (Class::ColdQuery, 400.0),
    (Class::Creation, 20.0),
    (Class::Deletion, 10.0),
];
const CONCURRENCY: usize = 512;
/// The last of this many parts of the databases is only deleted.
const DELETABLE_DIVISOR: u32 = 10;
const UPDATE: &str = "UPDATE notes SET version = version + 1, body = randomblob(100) WHERE id = 1";
const SELECT: &str = "SELECT version, tag FROM notes WHERE id = 1";

#[derive(Args)]
pub struct LongTail {
    /// Further databases with three rows each, per unit of --scale
    #[arg(long, value_name = "COUNT", default_value_t = 2_000_000, value_parser = value_parser!(u32).range(10..=4_000_000))]
    tail_databases: u32,
    /// Kill the last node at this time, and report the longest commit through the others as takeover_ms
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "local")]
    pub kill_at: Option<Duration>,
    /// Time `flotilla verify` after the run
    #[arg(long, requires = "local")]
    verify_bucket: bool,
}

/// It needs 8 bytes for each database, which a `Dataset` would far exceed.
struct Tail {
    prefix: String,
    /// The updates of each usable database that were sent, and that were acknowledged.
    update_counts: Vec<[AtomicU32; 2]>,
    database_count: u32,
    creation_count: AtomicU32,
    deletion_count: AtomicU32,
    created_names: Mutex<Vec<String>>,
    deleted_names: Mutex<Vec<String>>,
}

fn format_prefix(options: &Options) -> String {
    format!("tail-{}-{}", options.workload.generator_index, options.workload.seed)
}

fn format_pipeline_path(prefix: &str, index: u32) -> String {
    format!("/db/{prefix}-{index}/v2/pipeline")
}

/// Tells a database's rows from those of another.
fn compute_tag(index: u32) -> u64 {
    derive_seed(0, index.into()) >> 1
}

impl LongTail {
    /// Each takes two requests, with the admin token.
    pub async fn create_databases(&self, options: &Options, client: &Arc<Client>) -> Result<()> {
        let count = self.tail_databases * options.workload.get_scale(client.balancer.nodes.len());
        let (start, mut progress) =
            (Instant::now(), Progress::new("setup tail".to_owned(), Some(count.into())));
        let create_database = |index| {
            let (client, prefix) = (client.clone(), format_prefix(options));
            tokio::spawn(async move {
                let path = format!("/v1/namespaces/{prefix}-{index}/create");
                client.post_with_retries(&path, None, Bytes::from_static(b"{}"), false).await?;
                let body = encode_sql(&[
                    "CREATE TABLE notes (id INTEGER PRIMARY KEY, version INTEGER, tag INTEGER, body)",
                    &format!(
                        "INSERT INTO notes SELECT value, 0, {}, randomblob(100) FROM generate_series(1, 3)",
                        compute_tag(index)
                    ),
                ]);
                let path = format_pipeline_path(&prefix, index);
                decode_results(&client.post_with_retries(&path, None, body, false).await?)
            })
        };
        let mut creations =
            stream::iter(0..count).map(create_database).buffer_unordered(CONCURRENCY).enumerate();
        while let Some((position, result)) = creations.next().await {
            result?.context("cannot create a database of the tail")?;
            progress.set_position(position as u64, String::new());
        }
        drop(progress);
        eprintln!("Created {count} tail databases in {:.1?}", start.elapsed());
        Ok(())
    }

    pub async fn execute(&self, run: &Arc<Run>, environment: &Environment) -> Result<Analysis> {
        let database_count = self.tail_databases * run.scale;
        let usable_count = database_count - database_count / DELETABLE_DIVISOR;
        let tail = Arc::new(Tail {
            prefix: format_prefix(&run.options),
            update_counts: (0..usable_count).map(|_| Default::default()).collect(),
            database_count,
            creation_count: AtomicU32::new(0),
            deletion_count: AtomicU32::new(0),
            created_names: Mutex::default(),
            deleted_names: Mutex::default(),
        });
        let worker = run.start_worker(64).await?;
        let window = run.get_elapsed()..run.duration;
        for (stream_id, (class, rate)) in (SCENARIO_STREAM..).zip(RATES) {
            let tail = tail.clone();
            let send = move |worker: Arc<Worker>, time, mut rng| {
                let (tail, request) =
                    (tail.clone(), worker.begin_request(class, NO_DATABASE, time, &mut rng));
                async move { tail.send_request(&worker, request, rng).await }
            };
            worker.start_open_loop(stream_id, rate * f64::from(run.scale), window.clone(), send);
        }
        let cluster = environment.get_local_cluster();
        let victim = self.kill_at.zip(cluster.and_then(|cluster| cluster.get_nodes().pop()));
        if let Some((time, node)) = &victim {
            run.sleep_until(*time).await;
            kill_node(node)?.await?;
        }
        run.sleep_until(run.duration + Duration::from_millis(100)).await;
        if let Some((_, node)) = &victim {
            node.start(CacheState::Deleted).await?;
        }
        let client = Client::new(run.balancer.clone(), CONCURRENCY);
        let checked_count = tail.check_databases(&client).await?;
        let mut figures = vec![("checked_tail_databases", checked_count as f64)];
        if let Some(cluster) = cluster.filter(|_| self.verify_bucket) {
            figures.push(("verify_bucket_s", measure_verification(cluster).await?.as_secs_f64()));
        }
        Ok(Box::new(move |samples, report| {
            if let Some((time, node)) = victim {
                let commits = filter_commits(samples, time..Duration::MAX)
                    .filter(|sample| usize::from(sample.node) != node.index);
                let latency_us = commits.map(|sample| sample.latency_us).max().unwrap_or(0);
                figures.push(("takeover_ms", f64::from(latency_us) / 1e3));
            }
            report
                .figures
                .extend(figures.into_iter().map(|(name, value)| (name.to_owned(), value)));
        }))
    }
}

async fn measure_verification(cluster: &Cluster) -> Result<Duration> {
    let start = Instant::now();
    let output = cluster.create_bucket_command(&["verify"]).output().await?;
    ensure!(output.status.success(), "`flotilla verify` failed: {output:?}");
    eprint!("{}", String::from_utf8_lossy(&output.stdout));
    Ok(start.elapsed())
}

impl Tail {
    async fn send_request(&self, worker: &Worker, mut request: Request, mut rng: SeededRng) {
        let index = rng.random_range(0..self.update_counts.len() as u32);
        let [sent_count, acknowledged_count] = &self.update_counts[index as usize];
        let (client, route, path) =
            (&worker.client, &mut request.route, format_pipeline_path(&self.prefix, index));
        let result = match request.class {
            Class::ColdCommit => {
                sent_count.fetch_add(1, Relaxed);
                let response = client.post(route, &path, None, encode_sql(&[UPDATE])).await;
                let results = response.and_then(|body| decode_results(&body));
                results.map(|_| _ = acknowledged_count.fetch_add(1, Relaxed))
            }
            Class::ColdQuery => {
                let min_version = acknowledged_count.load(Relaxed);
                let response = client.post(route, &path, None, encode_sql(&[SELECT])).await;
                response.and_then(|body| decode_results(&body)).and_then(|results| {
                    self.check_row(index, min_version, &results).map_err(Failure::from_wrong_answer)
                })
            }
            Class::Creation => {
                let name = format!(
                    "{}-{}",
                    self.prefix,
                    self.database_count + self.creation_count.fetch_add(1, Relaxed)
                );
                let path = format!("/v1/namespaces/{name}/create");
                let response = client.post(route, &path, None, Bytes::from_static(b"{}")).await;
                response.map(|_| self.created_names.lock().push(name))
            }
            _ => {
                let index =
                    self.update_counts.len() as u32 + self.deletion_count.fetch_add(1, Relaxed);
                if index >= self.database_count {
                    return;
                }
                let (name, balancer) = (format!("{}-{index}", self.prefix), &client.balancer);
                route.node = balancer.choose_node(route.random_value, None);
                let result = balancer.nodes[route.node].admin_client.delete_database(&name).await;
                let result = result.map_err(|error| {
                    Failure::new(Outcome::Unknown, "deletion", format!("{error:#}"))
                });
                result.map(|()| self.deleted_names.lock().push(name))
            }
        };
        worker.finish_request(request, 0, result);
    }

    fn check_row(&self, index: u32, min_version: u32, results: &[StatementResult]) -> Result<()> {
        let row =
            results[0].rows.first().with_context(|| format!("tail database {index} has no row"))?;
        let (version, tag) = (row[0].parse_integer::<u32>()?, row[1].parse_integer::<u64>()?);
        let versions = min_version..=self.update_counts[index as usize][0].load(Relaxed);
        ensure!(
            versions.contains(&version) && tag == compute_tag(index),
            "tail database {index} has version {version} and tag {tag}, expected {versions:?} and {}",
            compute_tag(index)
        );
        Ok(())
    }

    /// Checks the databases that the run has changed, and returns their number.
    async fn check_databases(&self, client: &Client) -> Result<usize> {
        let counts =
            (0..).zip(&self.update_counts).map(|(index, [_, count])| (index, count.load(Relaxed)));
        let updated: Vec<_> = counts.filter(|(_, count)| *count > 0).collect();
        let check_update = async |&(index, min_version): &(u32, u32)| {
            let path = format_pipeline_path(&self.prefix, index);
            let body = client.post_with_retries(&path, None, encode_sql(&[SELECT]), true).await?;
            self.check_row(index, min_version, &decode_results(&body)?)
        };
        stream::iter(&updated).map(Ok).try_for_each_concurrent(CONCURRENCY, &check_update).await?;
        let created = std::mem::take(&mut *self.created_names.lock());
        let deleted = std::mem::take(&mut *self.deleted_names.lock());
        let check_existence = async |(name, should_exist): (&String, bool)| {
            let path = format!("/db/{name}/v2/pipeline");
            match client.post_with_retries(&path, None, encode_sql(&["SELECT 1"]), true).await {
                Err(failure) if !should_exist && failure.kind.starts_with("404") => {}
                result => {
                    ensure!(should_exist && result.is_ok(), "{name} has the result {result:?}")
                }
            }
            Ok(())
        };
        let names = (created.iter().map(|name| (name, true)))
            .chain(deleted.iter().map(|name| (name, false)));
        stream::iter(names).map(Ok).try_for_each_concurrent(CONCURRENCY, &check_existence).await?;
        Ok(updated.len() + created.len() + deleted.len())
    }
}

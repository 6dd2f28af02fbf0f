//! First accesses to databases that no node has cached.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Args, value_parser};
use flotilla_teststore::{KeyClass, RequestKind};
use futures::{StreamExt, TryStreamExt, stream};

use crate::client::Client;
use crate::client::hrana::encode_sql;
use crate::data::content::SeededRng;
use crate::data::dataset::{Dataset, GroupSpec, WORKLOAD_GROUP};
use crate::report::Report;
use crate::run::Run;
use crate::run::recorder::Class;
use crate::run::worker::{Request, RowChoice, Worker};
use crate::run::workload::{SCENARIO_STREAM, send_standard_commit};

const COLD_LARGE_GROUP: &str = "cold-large";
const LARGE_QUERY_RATE: f64 = 5.0;
const WARMING_CONCURRENCY: usize = 64;

#[derive(Args)]
pub struct ColdDatabases {
    /// Databases, in total, that are each accessed once
    #[arg(long, value_name = "COUNT", default_value_t = 2000, value_parser = value_parser!(u32).range(1..))]
    cold_databases: u32,
    #[arg(long, value_name = "SIZE", default_value = "1MB")]
    cold_size: ByteSize,
}

impl ColdDatabases {
    pub fn get_group(&self) -> GroupSpec {
        GroupSpec::new("cold", self.cold_databases, Some(self.cold_size.as_u64()))
    }
}

#[derive(Args)]
pub struct ColdQuery {
    #[command(flatten)]
    pub databases: ColdDatabases,
    /// First queries a second, in total
    #[arg(long, default_value_t = 25)]
    rate: u32,
    /// Databases, in total, of --cold-large-size
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    cold_large_databases: u32,
    #[arg(long, value_name = "SIZE", default_value = "1GB")]
    cold_large_size: ByteSize,
}

impl ColdQuery {
    pub fn list_groups(&self) -> Vec<GroupSpec> {
        let large_bytes = Some(self.cold_large_size.as_u64());
        vec![
            self.databases.get_group(),
            GroupSpec::new(COLD_LARGE_GROUP, self.cold_large_databases, large_bytes),
        ]
    }

    pub async fn start(&self, run: &Arc<Run>, window: Range<Duration>) -> Result<()> {
        let worker = run.start_worker(32).await?;
        let send_read = |worker: Arc<Worker>, request, mut rng| async move {
            worker.send_read(request, RowChoice::Random, &mut rng).await;
        };
        let small_databases = run.dataset.get_group(&self.databases.get_group().name);
        let accesses = small_databases.map(|database| (Class::ColdQuery, database));
        start_accesses(
            &worker,
            SCENARIO_STREAM,
            self.rate.into(),
            window.clone(),
            accesses,
            send_read,
        );

        // Few databases give few first queries. Later ones show how a database serves as it loads.
        let large_databases = run.dataset.get_group(COLD_LARGE_GROUP);
        let first_accesses =
            large_databases.clone().map(|database| (Class::ColdLargeQuery, database));
        let later_accesses =
            large_databases.cycle().map(|database| (Class::LaterLargeQuery, database));
        let accesses = first_accesses.chain(later_accesses);
        start_accesses(&worker, SCENARIO_STREAM + 1, LARGE_QUERY_RATE, window, accesses, send_read);
        Ok(())
    }
}

#[derive(Args)]
pub struct ColdBurst {
    #[command(flatten)]
    pub databases: ColdDatabases,
    /// First commits a second, in total
    #[arg(long, default_value_t = 1000)]
    rate: u32,
}

impl ColdBurst {
    pub async fn start(&self, run: &Arc<Run>, window: Range<Duration>) -> Result<()> {
        let worker = run.start_worker(256).await?;
        let send_commit = |worker: Arc<Worker>, request, mut rng| async move {
            send_standard_commit(&worker, request, &mut rng).await;
        };
        let databases = run.dataset.get_group(&self.databases.get_group().name);
        let accesses = databases.map(|database| (Class::ColdCommit, database));
        start_accesses(&worker, SCENARIO_STREAM, self.rate.into(), window, accesses, send_commit);
        Ok(())
    }
}

/// Reads every page of the workload's databases, so that they are cached as in the other scenarios.
/// Otherwise their own first accesses would count as the effect of the cold databases.
pub async fn warm_workload_databases(client: &Client, dataset: &Dataset) -> Result<()> {
    let read_all_pages = |index| async move {
        let body = encode_sql(&["PRAGMA quick_check"]);
        client.execute_with_retries(dataset.get_database(index), body, true).await.map(drop)
    };
    let indexes = stream::iter(dataset.get_group(WORKLOAD_GROUP)).map(Ok);
    Ok(indexes.try_for_each_concurrent(WARMING_CONCURRENCY, read_all_pages).await?)
}

/// A ratio below 1 shows that the databases were not cold.
pub fn add_fetch_ratio(report: &mut Report) {
    let classes = [Class::ColdQuery, Class::ColdCommit].map(Class::get_name);
    let Some(accesses) = classes.iter().find_map(|name| report.latencies.get(name)) else { return };
    let mut usages = report.resources.store_usage.iter();
    let fetches =
        usages.find(|usage| (usage.kind, usage.class) == (RequestKind::Get, KeyClass::Layers));
    let ratio = fetches.map_or(0, |usage| usage.request_count) as f64 / accesses.count as f64;
    report.figures.insert("layer_fetches_per_cold_access".to_owned(), ratio);
}

/// Calls `send` at `rate` for each class and database of `accesses`, until `window` ends.
fn start_accesses<F: Future<Output = ()> + Send + 'static>(
    worker: &Arc<Worker>,
    stream_id: u64,
    rate: f64,
    window: Range<Duration>,
    mut accesses: impl Iterator<Item = (Class, u32)> + Send + 'static,
    send: impl Fn(Arc<Worker>, Request, SeededRng) -> F + Send + 'static,
) {
    worker.start_open_loop(stream_id, rate, window, move |worker, time, mut rng| {
        let sending = accesses.next().map(|(class, database)| {
            let request = worker.begin_request(class, database, time, &mut rng);
            send(worker, request, rng)
        });
        async move {
            if let Some(sending) = sending {
                sending.await;
            }
        }
    });
}

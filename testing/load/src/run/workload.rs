//! The standard workload: commits, reads, imports, and the bare PUTs that measure the floor.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http_body_util::Full;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Run;
use super::recorder::{Class, NO_DATABASE};
use super::worker::{PreparedCommit, Request, RowChoice, Worker};
use crate::client::pool::ConnectionPool;
use crate::client::{Failure, Outcome};
use crate::data::commit_shape::CommitShape;
use crate::data::content::{MEAN_PAYLOAD_BYTES, STANDARD_PAYLOAD_BYTES, SeededRng, create_rng};
use crate::data::dataset::{BUSY_GROUP, LARGE_GROUP};
use crate::data::further_tables::BASE_TABLE_COUNT;
use crate::data::ledger::Effect;

/// The access key id of the floor's PUTs, by which the report leaves them out of the counts.
pub const FLOOR_CALLER: &str = "load-floor";
const FLOOR_RATE: f64 = 200.0;
const FLOOR_OBJECT: [u8; 4096] = [0; 4096];
const LARGE_DATABASE_SHARE: f64 = 0.01;
const IMPORT_PREPARATION_TIME: Duration = Duration::from_millis(300);

/// The ids of random number streams. A stream that several workers share adds the worker's index.
const COMMIT_STREAM: u64 = 1 << 16;
const READ_STREAM: u64 = 2 << 16;
const IMPORT_STREAM: u64 = 3 << 16;
const FLOOR_STREAM: u64 = 4 << 16;
pub const SCENARIO_STREAM: u64 = 5 << 16;
const BUSY_STREAM: u64 = 6 << 16;
/// The distance between the streams of copies of the workload that run at the same time.
const STREAMS_PER_COPY: u64 = 1 << 32;

/// Sends `rate` standard commits a second in total to the active set.
pub fn start_commits(workers: &[Arc<Worker>], stream_id: u64, rate: f64, window: Range<Duration>) {
    for (stream_id, worker) in (stream_id..).zip(workers) {
        let send = |worker: Arc<Worker>, time, mut rng| async move {
            let database = choose_database(&worker.run, time, &mut rng);
            let request = worker.begin_request(Class::Commit, database, time, &mut rng);
            send_standard_commit(&worker, request, &mut rng).await;
        };
        worker.start_open_loop(stream_id, rate / workers.len() as f64, window.clone(), send);
    }
}

/// Sends 1-8 KB as an insert, an update, or a batch of both and an event.
pub async fn send_standard_commit(
    worker: &Worker,
    mut request: Request,
    rng: &mut SeededRng,
) -> bool {
    let (run, options) = (&worker.run, &worker.run.options.workload);
    let shape = match options.max_rows {
        Some(max_count) => CommitShape::choose_uniform(options.insert_percent, max_count, rng),
        None => CommitShape::choose_standard(options.insert_percent, rng),
    };
    let row_counts = match run.is_update_only {
        true => (0, shape.get_row_count()),
        false => (shape.insert_count, shape.update_count),
    };
    let sizes = shape.get_sizes();
    let commit = if rng.random_ratio(options.interactive_percent, 100) {
        if request.class == Class::Commit {
            request.class = Class::Transaction;
        }
        PreparedCommit::new_interactive(run, request.database, row_counts, &sizes, rng)
    } else {
        // A seeded key would repeat in a second run on the same databases.
        request.route.idempotency_key = options.idempotency_keys.then(rand::random);
        PreparedCommit::new(run, request.database, row_counts, &sizes, rng)
    };
    worker.send_commit(request, commit).await
}

fn choose_database(run: &Run, time: Duration, rng: &mut SeededRng) -> u32 {
    if run.options.workload.large_databases > 0 && rng.random_bool(LARGE_DATABASE_SHARE) {
        return rng.random_range(run.dataset.get_group(LARGE_GROUP));
    }
    run.active_set.choose_skewed(rng, time)
}

/// Updates random rows of the busy database, if there is one.
pub fn start_busy_commits(worker: &Arc<Worker>, window: Range<Duration>) {
    let options = &worker.run.options.workload;
    if options.busy_database_size.is_none() {
        return;
    }
    let database = worker.run.dataset.get_group(BUSY_GROUP).start;
    let send = move |worker: Arc<Worker>, time, mut rng| async move {
        let request = worker.begin_request(Class::BusyCommit, database, time, &mut rng);
        let commit =
            PreparedCommit::new(&worker.run, database, (0, 1), &STANDARD_PAYLOAD_BYTES, &mut rng);
        worker.send_commit(request, commit).await;
    };
    worker.start_open_loop(BUSY_STREAM, options.busy_database_rate.into(), window, send);
}

/// Each `copy_index` has its own random numbers.
pub fn start_commits_and_reads(workers: &[Arc<Worker>], copy_index: u64, window: Range<Duration>) {
    let stream_offset = copy_index * STREAMS_PER_COPY;
    let run = &workers[0].run;
    let get_total_rate = |rate| f64::from(rate) * f64::from(run.scale);
    let options = &run.options.workload;
    start_commits(
        workers,
        stream_offset + COMMIT_STREAM,
        get_total_rate(options.commit_rate),
        window.clone(),
    );
    let read_rate = get_total_rate(options.read_rate) / workers.len() as f64;
    for (stream_id, worker) in (stream_offset + READ_STREAM..).zip(workers) {
        let send = |worker: Arc<Worker>, time, mut rng| async move {
            let database = choose_database(&worker.run, time, &mut rng);
            let request = worker.begin_request(Class::Read, database, time, &mut rng);
            if worker.run.options.workload.tables > BASE_TABLE_COUNT && rng.random() {
                worker.send_further_read(request, &mut rng).await;
            } else {
                let choice = if rng.random() { RowChoice::LastWritten } else { RowChoice::Random };
                worker.send_read(request, choice, &mut rng).await;
            }
        };
        worker.start_open_loop(stream_id, read_rate, window.clone(), send);
    }
}

/// `owners` has each database's owner by name. It may be empty if imports come one at a time.
pub async fn run_imports(
    worker: Arc<Worker>,
    owners: BTreeMap<String, String>,
    copy_index: u64,
    window: Range<Duration>,
) -> Result<()> {
    let run = worker.run.clone();
    let period = run.options.workload.import_period / run.scale;
    let mut rng = create_rng(run.seed, copy_index * STREAMS_PER_COPY + IMPORT_STREAM);
    // The random phase keeps several generators from importing at the same times.
    let mut time = window.start + IMPORT_PREPARATION_TIME + period.mul_f64(rng.random());
    while time < window.end {
        run.sleep_until(time - IMPORT_PREPARATION_TIME).await;
        for database in choose_import_databases(&run, &owners, time, &mut rng) {
            worker.spawn(send_import(worker.clone(), database, time, create_rng(rng.random(), 0)));
        }
        time += period;
    }
    Ok(())
}

fn choose_import_databases(
    run: &Run,
    owners: &BTreeMap<String, String>,
    time: Duration,
    rng: &mut SeededRng,
) -> Vec<u32> {
    // Only a large database has enough rows for an import that consists of updates.
    let mut candidates = match run.is_update_only {
        true => run.dataset.get_group(LARGE_GROUP).collect(),
        false => run.active_set.list_databases(time),
    };
    candidates.shuffle(rng);
    let get_owner = |database: &u32| owners.get(&run.dataset.get_database(*database).name);
    let owner = candidates.first().and_then(get_owner);
    let candidates = candidates.into_iter().filter(|database| get_owner(database) == owner);
    candidates.take(run.options.workload.import_concurrency).collect()
}

async fn send_import(worker: Arc<Worker>, database: u32, time: Duration, mut rng: SeededRng) {
    let run = worker.run.clone();
    let row_count = run.options.workload.import_size.as_u64().div_ceil(MEAN_PAYLOAD_BYTES) as u32;
    let row_counts = if run.is_update_only { (0, row_count) } else { (row_count, 0) };
    let (prepared, mut rng) = tokio::task::spawn_blocking(move || {
        (PreparedCommit::new(&run, database, row_counts, &STANDARD_PAYLOAD_BYTES, &mut rng), rng)
    })
    .await
    .expect("the preparation must not panic");
    worker.run.sleep_until(time).await;
    if worker.run.stop.is_cancelled() {
        let ledger = &worker.run.dataset.get_database(database).ledger;
        ledger.lock().finish_commit(prepared.commit, Effect::NotApplied);
    } else {
        let request = worker.begin_request(Class::Import, database, time, &mut rng);
        worker.send_commit(request, prepared).await;
    }
}

pub fn start_floor(worker: &Arc<Worker>, stores: &[SocketAddr], window: Range<Duration>) {
    if stores.is_empty() {
        return;
    }
    let pools: Arc<[_]> = stores.iter().map(|&address| ConnectionPool::new(address, 256)).collect();
    worker.start_open_loop(FLOOR_STREAM, FLOOR_RATE, window, move |worker, time, mut rng| {
        let pools = pools.clone();
        async move {
            let request = worker.begin_request(Class::Floor, NO_DATABASE, time, &mut rng);
            let store_index = rng.random_range(0..pools.len());
            // A distributed test store treats this key as it treats a node's log.
            let generator_index = worker.run.options.workload.generator_index;
            let path = format!("/floor/log/{generator_index}-{store_index}/0");
            let put = put_object(&pools[store_index], &path);
            let result = tokio::time::timeout_at(request.route.deadline.into(), put).await;
            worker.finish_request(
                request,
                0,
                result.unwrap_or_else(|_| Err(Failure::from_timeout())),
            );
        }
    });
}

/// The test store reads the caller's name from the signature header, and checks no signature.
async fn put_object(pool: &ConnectionPool, path: &str) -> Result<(), Failure> {
    let authorization = format!(
        "AWS4-HMAC-SHA256 Credential={FLOOR_CALLER}/20000101/us-east-1/s3/aws4_request, \
         SignedHeaders=host, Signature=0"
    );
    let request = hyper::Request::put(path).header(hyper::header::AUTHORIZATION, authorization);
    let request = request.body(Full::new(Bytes::from_static(&FLOOR_OBJECT)));
    let response = pool.send_request(request.expect("the path and the header are valid")).await?;
    match (response.status().as_u16(), response.into_body()) {
        (200, _) => Ok(()),
        (status, body) => {
            Err(Failure::new(Outcome::Refused, status.to_string(), String::from_utf8_lossy(&body)))
        }
    }
}

//! A thread with its own runtime and connections, which schedules and measures requests.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use rand::{Rng, RngExt};
use rand_distr::Exp1;
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Run;
use super::recorder::{Class, Sample};
use super::timer::Timer;
use super::transaction::execute_transaction;
use crate::client::hrana::{Statement, StatementResult, encode_statements};
use crate::client::{Client, Failure, Outcome, Route};
use crate::data::content::{SeededRng, create_rng};
use crate::data::further_tables::check_selected_row;
use crate::data::ledger::{Commit, Effect};
use crate::data::schema::{build_statements, decode_row, encode_select};

/// One measured request.
pub struct Request {
    pub class: Class,
    pub database: u32,
    pub route: Route,
    scheduled_time: Duration,
    lag: Duration,
}

#[derive(Clone, Copy)]
pub enum RowChoice {
    LastWritten,
    Random,
}

pub struct PreparedCommit {
    pub commit: Commit,
    requests: CommitRequests,
    payload_bytes: u32,
}

enum CommitRequests {
    Single(Bytes),
    Interactive(Vec<Statement<'static>>),
}

/// The thread ends when this value is dropped.
pub struct Worker {
    pub run: Arc<Run>,
    pub client: Client,
    runtime: Handle,
    _shutdown: DropGuard,
}

impl Worker {
    pub async fn start(
        run: &Arc<Run>,
        connection_count: usize,
        max_connections_per_node: usize,
    ) -> Result<Arc<Self>> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let shutdown = CancellationToken::new();
        let worker = Arc::new(Self {
            run: run.clone(),
            client: Client::new(run.balancer.clone(), max_connections_per_node),
            runtime: runtime.handle().clone(),
            _shutdown: shutdown.clone().drop_guard(),
        });
        let thread = std::thread::Builder::new().name("load-worker".to_owned());
        thread.spawn(move || runtime.block_on(shutdown.cancelled()))?;
        let connect = |worker: Arc<Self>| async move {
            worker.client.open_connections(connection_count).await;
        };
        worker.spawn(connect(worker.clone())).await?;
        Ok(worker)
    }

    /// Runs `future` on this worker's thread. The run ends only after it has.
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        self.run.tasks.spawn_on(future, &self.runtime)
    }

    /// Calls `send` with a scheduled time and a generator at each arrival of a Poisson process,
    /// whether or not earlier requests have finished. `stream_id` selects the random numbers.
    pub fn start_open_loop<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        stream_id: u64,
        rate: f64,
        window: Range<Duration>,
        mut send: impl FnMut(Arc<Self>, Duration, SeededRng) -> F + Send + 'static,
    ) {
        if rate == 0.0 {
            return;
        }
        let worker = self.clone();
        let schedule = async move {
            let mut rng = create_rng(worker.run.seed, stream_id);
            let mut time = window.start;
            let timer = Timer::new()?;
            loop {
                time += Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / rate);
                if time >= window.end {
                    return Ok(());
                }
                timer.sleep_until(worker.run.get_instant(time)).await?;
                worker.spawn(send(worker.clone(), time, create_rng(rng.next_u64(), 0)));
            }
        };
        self.spawn_until_stopped(schedule);
    }

    /// Runs a scheduling loop until the run stops. An error makes the run fail.
    pub fn spawn_until_stopped(&self, future: impl Future<Output = Result<()>> + Send + 'static) {
        let run = self.run.clone();
        self.spawn(async move {
            if let Some(Err(error)) = run.stop.run_until_cancelled(future).await {
                run.abort(error);
            }
        });
    }

    pub fn begin_request(
        &self,
        class: Class,
        database: u32,
        scheduled_time: Duration,
        rng: &mut SeededRng,
    ) -> Request {
        let scheduled = self.run.get_instant(scheduled_time);
        let deadline = scheduled + self.run.options.run.timeout;
        let mut route = Route::new(rng.next_u64(), deadline);
        route.prefers_owner = self.run.options.workload.route_to_owner;
        Request { class, database, route, scheduled_time, lag: scheduled.elapsed() }
    }

    /// Records the request, and returns whether it succeeded.
    pub fn finish_request(
        &self,
        request: Request,
        payload_bytes: u32,
        result: Result<(), Failure>,
    ) -> bool {
        let convert = |duration: Duration| duration.as_micros().try_into().unwrap_or(u32::MAX);
        let outcome = result.as_ref().map_or_else(|failure| failure.outcome, |()| Outcome::Success);
        let sample = Sample {
            scheduled_us: request.scheduled_time.as_micros() as u64,
            latency_us: convert(Instant::now() - self.run.get_instant(request.scheduled_time)),
            lag_us: convert(request.lag),
            database: request.database,
            payload_bytes,
            body_bytes: request.route.body_bytes,
            node: request.route.node as u16,
            class: request.class,
            outcome,
        };
        self.run.recorder.add_sample(sample);
        if let Err(failure) = result {
            let database = self.run.dataset.databases.get(request.database as usize);
            let name = database.map_or("", |database| &database.name);
            self.run.recorder.add_failure(sample, name, failure);
        }
        outcome == Outcome::Success
    }

    pub async fn execute_pipeline(
        &self,
        request: &mut Request,
        body: Bytes,
    ) -> Result<Vec<StatementResult>, Failure> {
        let database = self.run.dataset.get_database(request.database);
        self.client.execute_pipeline(&mut request.route, database, body).await
    }

    pub async fn send_commit(&self, mut request: Request, prepared: PreparedCommit) -> bool {
        let PreparedCommit { commit, requests, payload_bytes } = prepared;
        let result = match requests {
            CommitRequests::Single(body) => {
                self.execute_pipeline(&mut request, body).await.map_err(Failure::pair_with_effect)
            }
            CommitRequests::Interactive(writes) => {
                execute_transaction(self, &mut request, &writes).await
            }
        };
        let result = result.and_then(|results| {
            let check = check_affected_rows(&commit, &results);
            check.map_err(|error| Failure::from_wrong_answer(error).pair_with_effect())
        });
        let effect = result.as_ref().map_or_else(|(_, effect)| *effect, |()| Effect::Applied);
        self.run.dataset.get_database(request.database).ledger.lock().finish_commit(commit, effect);
        self.finish_request(request, payload_bytes, result.map_err(|(failure, _)| failure))
    }

    /// Reads the row of one of the database's further tables by an index, and checks it.
    pub async fn send_further_read(&self, mut request: Request, rng: &mut SeededRng) -> bool {
        let database = self.run.dataset.get_database(request.database);
        let tables = self.run.options.workload.get_further_tables(database.seed);
        let table_index = rng.random_range(0..tables.table_count);
        let body = tables.encode_select(table_index, &database.name);
        let result = self.execute_pipeline(&mut request, body).await.and_then(|results| {
            check_selected_row(&results[0], table_index, &database.name)
                .map_err(Failure::from_wrong_answer)
        });
        self.finish_request(request, 0, result)
    }

    /// Reads one row and checks it.
    pub async fn send_read(
        &self,
        mut request: Request,
        choice: RowChoice,
        rng: &mut SeededRng,
    ) -> bool {
        let database = self.run.dataset.get_database(request.database);
        let (row, expected) = {
            let ledger = database.ledger.lock();
            let row = match choice {
                RowChoice::LastWritten => ledger.get_last_acknowledged_row(),
                RowChoice::Random => ledger.choose_existing_row(rng.next_u32()),
            };
            (row, ledger.get_row(row))
        };
        let check_answer = |mut results: Vec<StatementResult>| {
            let values = results.swap_remove(0).rows.pop();
            let observed = values.map(|values| decode_row(database.seed, values)).transpose()?;
            let observed = observed.filter(|(id, _)| *id == row).map(|(_, observed)| observed);
            database.ledger.lock().check_read(row, expected, observed)
        };
        let result = self.execute_pipeline(&mut request, encode_select(row, 1)).await;
        let result =
            result.and_then(|results| check_answer(results).map_err(Failure::from_wrong_answer));
        self.finish_request(request, 0, result)
    }
}

impl PreparedCommit {
    /// Inserts `insert_count` rows and updates `update_count` random ones.
    pub fn new(
        run: &Run,
        database: u32,
        row_counts: (u32, u32),
        sizes: &RangeInclusive<u32>,
        rng: &mut SeededRng,
    ) -> Self {
        let mut prepared = Self::new_interactive(run, database, row_counts, sizes, rng);
        if let CommitRequests::Interactive(statements) = &prepared.requests {
            prepared.requests = CommitRequests::Single(encode_statements(statements));
        }
        prepared
    }

    pub fn new_interactive(
        run: &Run,
        database: u32,
        (insert_count, update_count): (u32, u32),
        sizes: &RangeInclusive<u32>,
        rng: &mut SeededRng,
    ) -> Self {
        let database = run.dataset.get_database(database);
        let commit = database.ledger.lock().begin_random_commit(insert_count, update_count, rng);
        let (statements, payload_bytes) = build_statements(database.seed, &commit, sizes);
        Self { commit, requests: CommitRequests::Interactive(statements), payload_bytes }
    }
}

fn check_affected_rows(commit: &Commit, results: &[StatementResult]) -> Result<()> {
    let event_count = usize::from(commit.get_event_target().is_some());
    let expected_count = commit.inserted_rows.len() + commit.updates.len() + event_count;
    let count = results.iter().filter(|result| result.affected_row_count == 1).count();
    ensure!(
        count == expected_count,
        "{count} statements changed one row, expected {expected_count}"
    );
    Ok(())
}

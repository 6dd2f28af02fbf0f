//! Runs one request in a blocking job, and publishes what it committed.

mod alter_column;
mod arguments;
mod closing;
mod continuity;
mod failure;
mod output;
mod replay;
mod restart;
mod schema_change;
mod script;
mod statement;
mod streaming;
mod transaction;
mod turso_push;

use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_hrana::{BatchStep, Error, SqlSource, Statement, StreamRequest};
use flotilla_runtime::JobInterruption;
use flotilla_sqlite::{Connection, Snapshot};

use self::continuity::{PendingSetup, create_refusal};
use self::failure::{Failure, separate_failure};
use self::output::Output;
use self::replay::{ReplayStart, Response};
use self::restart::RestartPoint;
use self::script::leaves_transaction_open;
pub(crate) use self::statement::AUTOCOMMIT_PROBE;
use self::statement::is_transient;
use self::turso_push::TursoPush;
pub(crate) use self::turso_push::UnreadPushes;
use crate::baton::{Baton, generate_nonce, generate_stream_id};
use crate::cursors::create_lost_cursor_error;
use crate::database::Database;
use crate::job::Job;
use crate::plan::find_last_transaction_end;
use crate::stream::{ABORTED_CODE, Stream, Transaction};
use crate::work::CpuTimer;
use crate::{
    Access, ClientTraits, Committer, Confirmation, Endpoint, Engine, ErrorCode, PageFetch,
    ReleaseCondition, SqlError, SqlOptions, SqlOutcome, StreamEffect, Volume, VolumeError, Work,
    sql,
};

struct Execution<'a> {
    engine: &'a Engine,
    database: &'a Database,
    job: &'a Job,
    volume: &'a dyn Volume,
    requests: &'a [StreamRequest],
    access: Access,
    stream: Stream,
    is_cursor: bool,
    is_closed: bool,
    /// Whether an operator has cancelled a statement, on which the later ones may depend.
    is_cancelled: bool,
    last_error: Option<Error>,
    /// The kind of the statement that began the stream's latest transaction, if it is of this request.
    begin_kind: Option<sql::StatementKind>,
    /// Whether the stream's transaction, if it has one, is that of an earlier request.
    has_initial_transaction: bool,
    setup: PendingSetup,
    client: ClientTraits,
    /// Whether the request's URL carries a transaction.
    has_url_transaction: bool,
    /// Whether a step that fails in the transaction of an earlier pipeline, or in one that its batch would leave open,
    /// aborts it and ends that batch. The client's own ROLLBACK would end that transaction unseen.
    aborts_on_step_error: bool,
    /// Whether a batch is running.
    is_in_batch: bool,
    output: Output<'a>,
    deadline: Duration,
    statement_count: usize,
    /// Set once this request has given the connection a snapshot.
    snapshot_choice: Option<transaction::SnapshotChoice>,
    /// Whether that snapshot's reads are tracked, if it is the latest.
    tracks_reads: bool,
    /// A replay writes to this durable snapshot, without the write lock, and is never published.
    replay_snapshot: Option<Arc<dyn Snapshot>>,
    shown_state: transaction::ShownState,
}

pub(crate) struct RunOptions {
    pub interruption: JobInterruption,
    /// Whether an operator has cancelled the request since its previous run.
    pub is_cancelled: bool,
    /// The part of the statement timeout that has passed.
    pub used_time: Duration,
    /// For this long, a cache miss ends the run if that can be repeated.
    pub deferral_time: Option<Duration>,
}

/// A run that was interrupted or has missed a page, and has had no effect.
pub(crate) struct DiscardedRun {
    /// The stream as it was before the run, or `None` if that state is lost.
    pub stream: Option<Stream>,
    pub committer: Committer,
    /// The rows of the statements that it completed.
    pub work: Work,
    /// The fetch of the page that it has missed, and the time of the run.
    pub deferred_fetch: Option<(PageFetch, Duration)>,
}

pub(crate) fn run(
    engine: &Engine,
    database: &Database,
    job: &Job,
    mut stream: Stream,
    committer: Committer,
    options: RunOptions,
) -> Result<Result<SqlOutcome, SqlError>, Box<DiscardedRun>> {
    let RunOptions { interruption, is_cancelled, used_time, deferral_time } = options;
    let _cpu_timer = CpuTimer::start(&database.runtime, &*job.volume);
    let now = database.runtime.get_monotonic_time();
    drop(stream.enforce_timeouts(database, &engine.config, now));
    let replay_start = ReplayStart::from_stream(&stream, now);
    let restart_point = RestartPoint::from_stream(&stream, job);
    let mut execution =
        Execution { is_cancelled, ..Execution::new(engine, database, job, stream, now) };
    execution.deadline = execution.deadline.saturating_sub(used_time);
    if let Some(time) = deferral_time.filter(|_| restart_point.is_some()) {
        job.volume.begin_deferral(now + time);
    }
    let requests = &job.plan.pipeline.requests;
    let result =
        database.runtime.run_interruptible(interruption, || execution.run_requests(requests));
    // The volume decides, since SQLite ignores some failed reads.
    let fetch = job.volume.end_deferral().filter(|_| result.is_some());
    let result = result.filter(|_| fetch.is_none());
    let has_streamed = execution.output.get_streaming_deadline().is_some();
    if let Some(result) = result.or_else(|| has_streamed.then(|| Err(create_lost_cursor_error()))) {
        return Ok(end_request(execution, job, result, committer, replay_start));
    }
    let end_time = database.runtime.get_monotonic_time();
    let deferred_fetch = fetch.map(|fetch| (fetch, end_time.saturating_sub(now)));
    if let Some(connection) = execution.stream.connection.take_if(|_| deferred_fetch.is_some())
        && connection.reset_after_deferred_read()
    {
        engine.pool.release_connection(database, connection, end_time);
    }
    let (is_cancelled, work) = (execution.is_cancelled, execution.output.work);
    match restart_point.and_then(|point| point.restore_stream(execution.stream)) {
        // An operator's cancellation applies to the second run too, which then needs no time.
        Some(stream) if is_cancelled => {
            let mut execution =
                Execution { is_cancelled, ..Execution::new(engine, database, job, stream, now) };
            let result = execution.run_requests(requests);
            Ok(end_request(execution, job, result, committer, None))
        }
        stream => Err(Box::new(DiscardedRun { stream, committer, work, deferred_fetch })),
    }
}

/// Runs a request that makes no call into SQLite, and so needs no blocking job.
pub(crate) fn run_to_end(
    engine: &Engine,
    database: &Database,
    job: &Job,
    stream: Stream,
    committer: Committer,
) -> Result<SqlOutcome, SqlError> {
    let now = database.runtime.get_monotonic_time();
    let mut execution = Execution::new(engine, database, job, stream, now);
    let result = execution.run_requests(&job.plan.pipeline.requests);
    end_request(execution, job, result, committer, None)
}

fn end_request(
    execution: Execution,
    job: &Job,
    result: Result<(), SqlError>,
    committer: Committer,
    replay_start: Option<ReplayStart>,
) -> Result<SqlOutcome, SqlError> {
    let has_error = execution.last_error.is_some();
    job.volume.record_work(Work { has_error, ..execution.output.work });
    if execution.output.get_streaming_deadline().is_some() {
        return execution.finish_streaming(result);
    }
    let (engine, database) = (execution.engine, execution.database);
    let shown_state = execution.shown_state;
    let error = match result.and_then(|()| execution.finish(job, committer, replay_start)) {
        Ok(outcome) => return Ok(outcome),
        Err(error) => error,
    };
    let outcome = match job.refuse(engine, database, None, error) {
        Ok(outcome) => outcome,
        // An error such as RESPONSE_TOO_LARGE shows what the statements have read.
        Err(error @ SqlError::Refused { .. }) => job.create_outcome(Err(error)),
        Err(error) => return Err(error),
    };
    Ok(shown_state.apply_to_failure(outcome))
}

impl<'a> Execution<'a> {
    fn new(
        engine: &'a Engine,
        database: &'a Database,
        job: &'a Job,
        stream: Stream,
        now: Duration,
    ) -> Self {
        let Job { ref volume, access, .. } = *job;
        let SqlOptions { endpoint, client, session, .. } = job.options;
        let tracks_reads = stream.write_lock.is_some() && job.begins_write_transaction(&stream);
        Self {
            engine,
            database,
            job,
            volume: &**volume,
            requests: &job.plan.pipeline.requests,
            access,
            stream,
            is_cursor: endpoint == Endpoint::Cursor,
            is_closed: false,
            is_cancelled: false,
            last_error: None,
            begin_kind: None,
            has_initial_transaction: true,
            setup: PendingSetup::default(),
            client,
            has_url_transaction: session.has_transaction,
            aborts_on_step_error: client.rewrites_scripts || job.plan.is_closing_transaction(),
            is_in_batch: false,
            output: Output::new(endpoint, database, engine.config.max_response_bytes),
            deadline: now + volume.get_statement_timeout(engine.config.statement_timeout),
            statement_count: 0,
            snapshot_choice: None,
            tracks_reads,
            replay_snapshot: None,
            shown_state: transaction::ShownState::default(),
        }
    }

    fn run_requests(&mut self, requests: &[StreamRequest]) -> Result<(), SqlError> {
        if let Some(connection) = &self.stream.connection {
            connection.set_deadline(self.deadline);
            if matches!(self.stream.transaction, Transaction::Aborted(_)) {
                connection.roll_back().map_err(failure::convert_to_request_error)?;
            }
        }
        let was_in_transaction = !self.stream.is_autocommit();
        for (index, request) in requests.iter().enumerate() {
            if matches!(requests[index..], [StreamRequest::GetAutocommit, StreamRequest::Close])
                && !self.is_closed
            {
                self.run_closing_requests(was_in_transaction && index > 0)?;
                return self.output.check_total_size();
            }
            if let Some(error) = separate_failure(self.run_request(request))? {
                self.output.writer.write_error(&error);
                self.record_error(Some(error));
            }
            self.output.check_total_size()?;
        }
        Ok(())
    }

    fn run_request(&mut self, request: &StreamRequest) -> Result<(), Failure> {
        if self.is_closed {
            return Err(Error::new("STREAM_CLOSED", "an earlier request closed the stream").into());
        }
        match request {
            StreamRequest::Close => {
                self.is_closed = true;
                self.output.writer.write_empty_result("close");
            }
            StreamRequest::Execute(statement) => {
                let result_start = self.output.writer.begin_execute();
                let error = separate_failure(self.execute(statement))?;
                self.output.writer.end_execute(result_start, error.as_ref());
                self.record_error(error);
            }
            // The client takes the error of a stored text for that of the whole cursor.
            StreamRequest::Batch(_) if self.is_cursor && self.last_error.is_some() => {}
            StreamRequest::Batch(steps) => {
                self.check_script_is_whole(steps)?;
                self.is_in_batch = true;
                match self.is_detached_script(steps) {
                    true => self.run_detached_script(steps)?,
                    false => self.run_batch(steps)?,
                }
                self.is_in_batch = false;
            }
            StreamRequest::Sequence(source) => {
                self.with_text(source, Self::run_sequence)?;
                self.output.writer.write_empty_result("sequence");
            }
            StreamRequest::Describe(source) => {
                self.with_text(source, |execution, text| {
                    execution.describe(get_only_statement(text)?)
                })?;
            }
            StreamRequest::StoreSql { sql_id, sql } => {
                self.stream.stored_sql.insert(*sql_id, sql)?;
                self.output.writer.write_empty_result("store_sql");
            }
            StreamRequest::CloseSql { sql_id } => {
                self.stream.stored_sql.remove(*sql_id);
                self.output.writer.write_empty_result("close_sql");
            }
            StreamRequest::GetAutocommit => {
                self.output.writer.write_autocommit(self.stream.is_autocommit());
            }
        }
        Ok(())
    }

    fn record_error(&mut self, error: Option<Error>) {
        if error.is_some() {
            self.setup.record_use();
            self.last_error = error;
        }
    }

    fn run_batch(&mut self, steps: &[BatchStep]) -> Result<(), SqlError> {
        self.output.writer.begin_batch();
        let mut step_outcomes = Vec::with_capacity(steps.len());
        let mut has_aborted = false;
        // Each search runs at most once, since any number of steps can fail.
        let last_end_indexes = [false, true].map(|is_savepoint| {
            LazyCell::new(move || {
                find_last_transaction_end(&steps[..steps.len() - 1], is_savepoint)
            })
        });
        let mut push = TursoPush::recognize(steps);
        let streamable_index = self.find_streamable_step(steps);
        let mut transient_failure = None;
        for (index, BatchStep { condition, statement }) in steps.iter().enumerate() {
            if streamable_index == Some(index) {
                self.prepare_streaming()?;
            }
            self.deadline = self.output.get_streaming_deadline().unwrap_or(self.deadline);
            let is_autocommit = self.stream.is_autocommit();
            if !has_aborted
                && condition
                    .as_ref()
                    .is_none_or(|condition| condition.evaluate(&step_outcomes, is_autocommit))
            {
                self.output.writer.begin_step(index);
                let error = separate_failure(match &mut push {
                    Some(push) => self.execute_push_step(push, index),
                    None => self.execute(statement),
                })?;
                self.output.writer.end_step(error.as_ref());
                step_outcomes.push(Some(error.is_none()));
                // The client's own last step must not end a transaction that its application expects to continue.
                if let Some(error) = &error
                    && self.aborts_on_step_error
                    && !is_autocommit
                    && self.begin_kind.is_none_or(|kind| {
                        let is_savepoint = kind == sql::StatementKind::Savepoint;
                        last_end_indexes[usize::from(is_savepoint)]
                            .is_none_or(|end_index| end_index < index)
                    })
                {
                    self.abort_after_error(error)?;
                    has_aborted = true;
                }
                if let Some(error) = error.as_ref().filter(|error| is_transient(error)) {
                    transient_failure.get_or_insert_with(|| (index, error.clone()));
                }
                self.record_error(error);
            } else {
                self.output.writer.skip_step();
                step_outcomes.push(None);
            }
            self.output.check_total_size()?;
        }
        self.output.writer.end_batch();
        if let Some((index, error)) = transient_failure {
            let later_steps = steps.iter().zip(step_outcomes).skip(index);
            let skipped_steps = later_steps.filter(|(_, outcome)| outcome.is_none());
            let texts = skipped_steps.filter_map(|(step, _)| match &step.statement.sql {
                SqlSource::Text(text) => Some(Arc::from(&**text)),
                SqlSource::Stored(sql_id) => self.stream.stored_sql.get_text(*sql_id).ok(),
            });
            if leaves_transaction_open(texts) {
                self.abort_skipped_transaction(&error);
            }
        }
        Ok(())
    }

    /// Refuses a part of a script whose own transaction statements are missing: it would commit what they undo.
    fn check_script_is_whole(&mut self, steps: &[BatchStep]) -> Result<(), Failure> {
        let is_part = self.client.rewrites_scripts
            && !self.stream.is_autocommit()
            && steps.last().is_some_and(|step| step.condition.is_none());
        if !is_part {
            return Ok(());
        }
        let error = create_refusal(
            "this client removes BEGIN, COMMIT and ROLLBACK from a script of over 20 MiB; split the script, or              load it with `flotilla db import`"
                .to_owned(),
        );
        self.abort_after_error(&error)?;
        Err(error.into())
    }

    /// Leaves the stream's transaction aborted until ROLLBACK.
    fn abort_after_error(&mut self, error: &Error) -> Result<(), SqlError> {
        if self.stream.get_abort_error().is_none() {
            // With SQLite's code, a later statement would seem to have violated a constraint itself.
            let code = if error.code.starts_with("SQLITE_") { ABORTED_CODE } else { error.code };
            self.stream.abort_transaction(code, &error.message);
        }
        self.roll_back_connection()
    }

    fn roll_back_connection(&self) -> Result<(), SqlError> {
        let rollback = self.stream.connection.as_ref().map_or(Ok(()), Connection::roll_back);
        rollback.map_err(failure::convert_to_request_error)
    }

    fn execute(&mut self, statement: &Statement) -> Result<(), Failure> {
        self.with_text(&statement.sql, |execution, text| {
            execution.run_statement(get_only_statement(text)?, Some(statement))
        })
    }

    fn with_text(
        &mut self,
        source: &SqlSource,
        function: impl FnOnce(&mut Self, &str) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        match source {
            SqlSource::Text(text) => function(self, text),
            SqlSource::Stored(sql_id) => {
                let text =
                    match (self.stream.stored_sql.get_text(*sql_id), self.stream.get_abort_error())
                    {
                        // The text may have been lost with the transaction.
                        (Err(_), Some(error)) => return Err(error.clone().into()),
                        (result, _) => result?,
                    };
                // A short request can refer to a long text many times.
                if text.len() > statement::MAX_ROLLBACK_BYTES {
                    self.check_progress()?;
                }
                function(self, &text)
            }
        }
    }

    /// Publishes the request's commits with its response, and stores the stream.
    fn finish(
        mut self,
        job: &Job,
        committer: Committer,
        replay_start: Option<ReplayStart>,
    ) -> Result<SqlOutcome, SqlError> {
        self.check_committed_drops()?;
        self.save_stream_state()?;
        let base_url = match self.select_base_url(job) {
            Ok(base_url) => base_url,
            // Dropping the connection discards what it has committed.
            Err(error) => {
                let outcome = job.reject(self.engine, self.database, &error)?;
                return Ok(self.shown_state.apply_to_failure(outcome));
            }
        };
        let (database, access) = (self.database, self.access);
        let baton = (!self.is_closed).then(|| self.create_baton(job));
        let baton_text = baton.map(|baton| baton.encode(self.volume.get_id().database_id, access));
        let Self { engine, volume, mut stream, output, .. } = self;
        let changes = stream.connection.as_ref().and_then(|connection| connection.take_changes());
        // The node keeps the response of a commit as its receipt, in memory of its own.
        let (body, _reservation) =
            output.finish(baton_text.as_deref(), base_url.as_deref(), changes.is_none());
        let mut outcome = self.shown_state.apply_to_success(job.create_outcome(Ok(body.clone())));
        if database.runtime.is_cancelled() {
            return Err(VolumeError::Closed.into());
        }
        let has_committed = changes.is_some();
        if let Some(changes) = changes {
            let transaction_id = committer(changes, &body)?;
            outcome.condition =
                ReleaseCondition { transaction_id, confirmation: Confirmation::None };
        }

        let now = database.runtime.get_monotonic_time();
        if let Some(connection) = &stream.connection {
            if has_committed && connection.take_schema_invalidation() {
                database.last_schema_change_id.store(outcome.condition.transaction_id, Relaxed);
            }
            connection.release_snapshot(|| volume.get_latest_snapshot());
        }
        // The connection returns before the lock, so that the next writer can use it.
        if let Some(connection) = stream.connection.take_if(|connection| must_release(connection)) {
            engine.pool.release_connection(database, connection, now);
        }
        let is_writing =
            stream.connection.as_ref().is_some_and(|connection| connection.is_writing());
        if let Some(start) =
            replay_start.filter(|_| is_writing && !has_committed && !stream.has_temporary_objects)
        {
            let response = Response {
                body: &body,
                baton: baton_text.as_deref(),
                base_url: base_url.as_deref(),
                session: stream.session,
                shown_id: outcome.condition.transaction_id,
            };
            let transaction = &mut stream.transaction;
            let durable_id =
                start.find_equivalent_commit(engine, database, job, transaction, &response);
            outcome.condition.transaction_id =
                durable_id.unwrap_or(outcome.condition.transaction_id);
        }
        let _write_lock = stream.write_lock.take_if(|_| !is_writing);
        if let Some(write_lock) = &mut stream.write_lock {
            write_lock.exempt_execution(volume, &engine.config, self.deadline, now);
        }
        if let Some(baton) = baton {
            if job.baton.is_none() && stream.has_state() {
                outcome.stream_effect = StreamEffect::Opened;
            }
            let refused_stream = database.streams.lock().insert(job, &baton, Some(stream), now);
            drop(refused_stream);
        }
        Ok(outcome)
    }

    fn save_stream_state(&mut self) -> Result<(), SqlError> {
        let stream = &mut self.stream;
        let Some(connection) = &stream.connection else { return Ok(()) };
        if self.is_closed {
            if connection.is_writing() {
                metrics::counter!("flotilla_sql_abandoned_transactions_total").increment(1);
            }
            connection.roll_back().map_err(failure::convert_to_request_error)?;
        }
        stream.session = connection.save_session().map_err(failure::convert_to_request_error)?;
        if !self.is_closed && !connection.is_releasable() && connection.get_snapshot().is_some() {
            // A rollback restores the temporary objects that its transaction dropped.
            stream.has_temporary_objects &= !connection.is_autocommit();
            stream.has_temporary_objects |=
                connection.has_temporary_state().map_err(failure::convert_to_request_error)?;
        }
        if self.is_closed || must_release(connection) {
            stream.permit = None;
        } else if stream.permit.is_none() {
            let permit = self.database.stream_permits.clone().try_acquire_owned().map_err(|_| {
                let message = format!(
                    "the database already has {} streams with a transaction or temporary objects",
                    self.engine.config.max_streams_per_database
                );
                SqlError::refuse(ErrorCode::TooManyStreams, message)
            });
            stream.permit = Some(permit?);
        }
        Ok(())
    }

    fn create_baton(&self, job: &Job) -> Baton {
        let runtime = &self.database.runtime;
        let baton = Baton {
            stream_id: job
                .baton
                .map_or_else(|| generate_stream_id(runtime), |baton| baton.stream_id),
            nonce: generate_nonce(runtime, job.baton.map(|baton| baton.nonce)),
            has_transaction: !self.stream.is_autocommit(),
            has_temporary_objects: self.stream.has_temporary_objects,
            session: self.stream.session,
        };
        match self.stream.get_abort_error() {
            Some(_) => job.record_failed_commit(baton, self.has_initial_transaction),
            None => baton,
        }
    }
}

/// The pool closes a connection with a leaked handle. Its stream then loses any temporary objects.
fn must_release(connection: &Connection) -> bool {
    connection.is_releasable() || connection.has_leaked_handle()
}

fn get_only_statement(text: &str) -> Result<&str, Error> {
    let mut statements = sql::split_statements(text);
    match (statements.next(), statements.next()) {
        (Some(statement), None) => Ok(statement),
        (None, _) => Err(Error::new("SQL_NO_STATEMENT", "the SQL text contains no statement")),
        _ => {
            Err(Error::new("SQL_MANY_STATEMENTS", "the SQL text contains more than one statement"))
        }
    }
}

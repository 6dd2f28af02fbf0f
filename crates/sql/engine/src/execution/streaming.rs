//! Sends a large result of a cursor while its statements run (journal/streaming-cursors.md).
//!
//! The baton precedes the rows, and no row may leave before what it shows is durable. So a batch streams only
//! from the step after which it has nothing but queries, and only if it has committed nothing.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_hrana::{BatchStep, Error, SqlSource};
use flotilla_runtime::JobInterruption;
use flotilla_sqlite::Connection;

use super::failure::Failure;
use super::output::Output;
use super::{Execution, must_release};
use crate::baton::{Baton, generate_stream_id};
use crate::cursors::{Cursor, CursorState, create_lost_cursor_error};
use crate::database::Database;
use crate::job::Job;
use crate::sql::StatementKind;
use crate::stream::{Stream, TransactionTimes};
use crate::{
    Confirmation, Engine, ErrorCode, ReleaseCondition, SqlError, SqlOutcome, StreamEffect,
    VolumeError,
};

/// A smaller result is sent whole, so that its request can be repeated if its database moves.
const MIN_STREAMED_BYTES: usize = 1 << 20;
/// With its last row, a chunk is usually a small message between nodes, which needs one round trip.
const CHUNK_BYTES: usize = 96 << 10;
/// A job waits while its reader is this far behind.
const MAX_UNREAD_BYTES: usize = 512 << 10;
/// The interval at which a job that waits for its reader checks its transaction's timeouts.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Exists from the step that may stream.
pub(super) struct Streamer<'a> {
    engine: &'a Engine,
    database: &'a Database,
    job: &'a Job,
    baton: Baton,
    base_url: Option<String>,
    /// That of the earlier steps.
    condition: ReleaseCondition,
    /// Whether the stream's next request needs the job's connection or stored SQL. Otherwise `baton` has all of
    /// the stream's state, and is valid at once.
    holds_stream: bool,
    transaction_times: Option<TransactionTimes>,
    /// The size of the output at which a chunk is sent.
    chunk_bytes: usize,
    /// `None` until the first part of the response is sent.
    cursor: Option<Arc<Cursor>>,
    /// The statement timeout applies to each chunk.
    deadline: Duration,
}

impl Execution<'_> {
    /// Returns the index of the step from which a batch may stream.
    pub(super) fn find_streamable_step(&self, steps: &[BatchStep]) -> Option<usize> {
        let is_query = |step: &&BatchStep| match &step.statement.sql {
            SqlSource::Text(text) => StatementKind::classify(text) == StatementKind::Query,
            SqlSource::Stored(sql_id) => (self.stream.stored_sql.get_text(*sql_id))
                .is_ok_and(|text| StatementKind::classify(&text) == StatementKind::Query),
        };
        (self.job.options.allows_streaming && self.replay_snapshot.is_none())
            .then(|| steps.len() - steps.iter().rev().take_while(is_query).count())
    }

    /// Call it before the step of `find_streamable_step`.
    pub(super) fn prepare_streaming(&mut self) -> Result<(), SqlError> {
        // Even a query can write, which would commit under a write lock outside a transaction.
        if self.stream.write_lock.is_some() && !self.stream.has_open_transaction()
            || self.stream.connection.as_ref().is_some_and(Connection::has_unpublished_commits)
        {
            return Ok(());
        }
        self.save_stream_state()?;
        let Ok(base_url) = self.select_base_url(self.job) else { return Ok(()) };
        let mut baton = self.create_baton(self.job);
        let holds_stream = baton.has_transaction
            || baton.has_temporary_objects
            || !self.stream.stored_sql.is_empty();
        if !holds_stream {
            baton.stream_id = generate_stream_id(&self.database.runtime);
        }
        self.output.streamer = Some(Box::new(Streamer {
            engine: self.engine,
            database: self.database,
            job: self.job,
            baton,
            base_url,
            condition: self.shown_state.condition,
            holds_stream,
            transaction_times: self.stream.get_transaction_times(),
            chunk_bytes: MIN_STREAMED_BYTES,
            cursor: None,
            deadline: self.deadline,
        }));
        Ok(())
    }

    /// Ends a request whose response has begun. Its outcome has no receiver.
    pub(super) fn finish_streaming(
        mut self,
        result: Result<(), SqlError>,
    ) -> Result<SqlOutcome, SqlError> {
        let result = result.and_then(|()| self.save_stream_state());
        let Self { engine, database, volume, mut stream, mut output, .. } = self;
        let streamer = output.streamer.take().expect("the response has begun");
        result.inspect_err(|error| streamer.end_job(None, Err(error.clone())))?;
        let now = database.runtime.get_monotonic_time();
        if let Some(connection) = &stream.connection {
            connection.release_snapshot(|| volume.get_latest_snapshot());
        }
        if let Some(connection) = stream.connection.take_if(|connection| must_release(connection)) {
            engine.pool.release_connection(database, connection, now);
        }
        stream
            .write_lock
            .take_if(|_| !stream.connection.as_ref().is_some_and(Connection::is_writing));
        drop(stream.enforce_timeouts(database, &engine.config, now));
        streamer.end_job(Some(stream), Ok(output.take_lines(0)));
        Err(SqlError::for_abandonment())
    }
}

impl Output<'_> {
    /// Returns the deadline of the statements, once the response has begun.
    pub fn get_streaming_deadline(&self) -> Option<Duration> {
        let streamer = self.streamer.as_ref()?;
        streamer.cursor.is_some().then_some(streamer.deadline)
    }

    /// Call it between rows. It blocks while the reader is behind.
    pub fn send_full_chunk(&mut self, connection: &Connection) -> Result<(), Failure> {
        let (size_bytes, max_bytes) = (self.writer.get_size(), self.max_bytes);
        let Some(mut streamer) =
            self.streamer.take_if(|streamer| size_bytes >= streamer.chunk_bytes.min(max_bytes))
        else {
            return Ok(());
        };
        let result = streamer.send_chunk(self, connection);
        self.streamer = Some(streamer);
        result
    }
}

/// Removes all of `lines`, or a part that the buffers of any node can take if they exceed `max_bytes`.
fn split_chunk(lines: &mut Bytes, max_bytes: usize) -> Bytes {
    if lines.len() <= max_bytes {
        return std::mem::take(lines);
    }
    let length = MIN_STREAMED_BYTES.min(max_bytes);
    lines.split_to(memchr::memrchr(b'\n', &lines[..length]).map_or(length, |index| index + 1))
}

fn append_chunks(cursor: &Cursor, mut lines: Bytes, max_bytes: usize) {
    cursor.state.send_modify(|state| {
        while !lines.is_empty() && !state.is_closed {
            state.chunks.push_back(split_chunk(&mut lines, max_bytes));
        }
    });
}

impl Streamer<'_> {
    fn send_chunk(&mut self, output: &mut Output, connection: &Connection) -> Result<(), Failure> {
        let Self { engine, database, job, .. } = *self;
        let exceeds_response = output.writer.get_size() > output.max_bytes;
        if let Some(cursor) = &self.cursor {
            append_chunks(cursor, output.take_lines(CHUNK_BYTES), output.max_bytes);
            self.wait_for_reader(cursor, connection)?;
        } else if job.volume.end_deferral().is_some() {
            // A run whose response has begun cannot be repeated, so it waits for its later pages.
            return Err(SqlError::from(VolumeError::Deferred).into());
        } else if !database.runtime.must_stop_job()
            // A drain would have to wait for a cursor, but can repeat a whole result at the next owner.
            && (exceeds_response || !engine.is_draining())
            && let Some(cursor) = engine.cursors.open_cursor(
                job.volume.get_id(),
                database,
                self.holds_stream,
                exceeds_response,
            )
        {
            // The run can no longer be repeated, so it is not evicted. The limit on cursors bounds such threads.
            let token = cursor.interruption.clone();
            database
                .runtime
                .set_job_interruption(Some(JobInterruption { token, eviction_class: None }));
            self.begin_response(cursor.clone(), output, connection);
            if exceeds_response {
                // The database's memory may have no room for a second row of this size.
                self.wait_for_reader(&cursor, connection)?;
            }
        } else if exceeds_response {
            return Err(output.report_excess_size());
        } else {
            self.chunk_bytes += MIN_STREAMED_BYTES;
            return Ok(());
        }
        let timeout = job.volume.get_statement_timeout(engine.config.statement_timeout);
        self.deadline = database.runtime.get_monotonic_time() + timeout;
        connection.set_deadline(self.deadline);
        Ok(())
    }

    fn begin_response(
        &mut self,
        cursor: Arc<Cursor>,
        output: &mut Output,
        connection: &Connection,
    ) {
        let Self { database, job, baton, .. } = *self;
        let baton_text = baton.encode(job.volume.get_id().database_id, job.access);
        output.writer.insert_cursor_header(Some(&baton_text), self.base_url.as_deref());
        let mut lines = output.take_lines(CHUNK_BYTES);
        let mut outcome = job.create_outcome(Ok(split_chunk(&mut lines, output.max_bytes)));
        append_chunks(&cursor, lines, output.max_bytes);
        outcome.next_position = Some(cursor.get_first_position());
        // All later rows are of this snapshot.
        let snapshot = connection.get_snapshot().expect("a running statement has a snapshot");
        outcome.condition = self.condition;
        outcome.condition.require(snapshot.get_transaction_id(), Confirmation::Fresh);
        if self.holds_stream {
            let now = database.runtime.get_monotonic_time();
            database.streams.lock().lend_stream(job, &baton, cursor.clone(), now);
        }
        // A repetition of the request must find this cursor, and not open another.
        if outcome.stream_effect == StreamEffect::None {
            outcome.stream_effect = StreamEffect::Opened;
        }
        // A slow reader must delay no other request of its database.
        let admission = std::mem::take(&mut *job.admission.lock());
        drop(admission);
        let sender = job.first_outcome_sender.lock().take();
        if sender.is_none_or(|sender| sender.send(outcome).is_err()) {
            cursor.close();
        }
        (self.cursor, self.chunk_bytes) = (Some(cursor), CHUNK_BYTES);
    }

    /// Waits until the cursor has room for a chunk. An error fails the statement.
    fn wait_for_reader(&self, cursor: &Cursor, connection: &Connection) -> Result<(), Failure> {
        let Self { engine: Engine { config, .. }, database, .. } = *self;
        let (runtime, mut receiver) = (&database.runtime, cursor.state.subscribe());
        let is_ready = |state: &CursorState| {
            state.get_unread_bytes() < MAX_UNREAD_BYTES || state.is_closed || state.is_awaited
        };
        loop {
            let now = runtime.get_monotonic_time();
            if let Some(reason) =
                self.transaction_times.and_then(|times| times.find_timeout(database, config, now))
            {
                let message = format!("the cursor's transaction was rolled back: {reason}");
                return Err(Error::new("TRANSACTION_TIMEOUT", message).into());
            }
            let state = receiver.borrow();
            if state.is_closed {
                let code = ErrorCode::StreamExpired.get_name();
                return Err(Error::new(code, "the cursor was closed").into());
            }
            let max_bytes = config.max_response_bytes;
            if state.is_awaited && state.get_unread_bytes() > max_bytes {
                let message = format!(
                    "the stream's next request arrived while over {max_bytes} bytes of its cursor were unread"
                );
                return Err(Error::new(ErrorCode::ResponseTooLarge.get_name(), message).into());
            }
            // SQLite stops a cancelled statement at its next check.
            if is_ready(&state) || connection.get_cancellation_flag().is_cancelled() {
                return Ok(());
            }
            drop(state);
            let readiness = async { drop(receiver.wait_for(is_ready).await) };
            let wait = runtime.block_on(runtime.run_with_timeout(CHECK_INTERVAL, readiness));
            wait.ok_or_else(create_lost_cursor_error)?;
        }
    }

    /// Returns `stream` to its table, and then publishes the last chunk or the error.
    fn end_job(&self, stream: Option<Stream>, last_lines: Result<Bytes, SqlError>) {
        let Some(cursor) = &self.cursor else { return };
        let Self { database, baton, .. } = *self;
        if self.holds_stream {
            let now = database.runtime.get_monotonic_time();
            let refused_stream = database.streams.lock().return_stream(&baton, stream, now);
            drop(refused_stream);
        }
        cursor.state.send_modify(|state| {
            let is_open = !state.is_closed;
            state.result =
                Some(last_lines.map(|lines| state.chunks.extend(is_open.then_some(lines))));
        });
        self.engine.cursors.remove_ended_cursors();
    }
}

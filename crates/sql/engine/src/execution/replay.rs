//! Runs a request of a write transaction again on the durable state. If the response is the same there, it
//! shows no later commit, whatever pages it has read (journal/interactive-transactions.md).

use std::time::Duration;

use flotilla_sqlite::Session;

use super::Execution;
use crate::Engine;
use crate::database::Database;
use crate::job::Job;
use crate::stream::{ReplayBase, Stream, Transaction};

/// A slower request would take longer to replay than to wait for the store.
const MAX_EXECUTION_TIME: Duration = Duration::from_millis(5);
const DURATION_FIELD: &[u8] = br#","query_duration_ms":"#;

/// The state of a stream before a request, if a new stream can have the same.
#[derive(Clone, Copy)]
pub(super) struct ReplayStart {
    time: Duration,
    session: Session,
    is_in_transaction: bool,
    has_replay_base: bool,
}

/// What the request has returned on the latest state.
pub(super) struct Response<'a> {
    pub body: &'a [u8],
    pub baton: Option<&'a str>,
    pub base_url: Option<&'a str>,
    /// The baton shows it.
    pub session: Session,
    /// The commit for which it waits without a replay.
    pub shown_id: u64,
}

impl ReplayStart {
    pub fn from_stream(stream: &Stream, time: Duration) -> Option<Self> {
        let is_in_transaction = stream.has_open_transaction();
        let has_private_state = stream.has_temporary_objects
            || matches!(stream.transaction, Transaction::Aborted(_))
            || is_in_transaction && stream.has_written;
        let is_reproducible = stream.write_lock.is_some() && !has_private_state;
        let has_replay_base =
            matches!(stream.transaction, Transaction::Open { replay_base: Some(_), .. });
        is_reproducible.then_some(Self {
            time,
            session: stream.session,
            is_in_transaction,
            has_replay_base,
        })
    }

    /// Returns a durable commit before `response.shown_id` after which `job` has `response` too, and the
    /// earlier requests of `transaction` have theirs.
    pub fn find_equivalent_commit(
        self,
        engine: &Engine,
        database: &Database,
        job: &Job,
        transaction: &mut Transaction,
        response: &Response,
    ) -> Option<u64> {
        let now = database.runtime.get_monotonic_time();
        let Transaction::Open { replay_base, .. } = transaction else { return None };
        let durable_snapshot = job.volume.get_durable_snapshot();
        let durable_id = durable_snapshot.get_transaction_id();
        // The old transaction needs its base, and the new one a state with every acknowledged commit.
        let spans_transactions = self.has_replay_base && replay_base.is_none();
        if now > self.time + MAX_EXECUTION_TIME
            || durable_id >= response.shown_id
            || spans_transactions
        {
            return None;
        }
        let snapshot = match replay_base {
            Some(base) if durable_id < base.skipped_id => base.snapshot.clone(),
            _ => durable_snapshot,
        };
        let stream = Stream::new(database, self.session);
        let mut replay = Execution {
            replay_snapshot: Some(snapshot.clone()),
            ..Execution::new(engine, database, job, stream, now)
        };
        if self.is_in_transaction {
            replay.run_statement("BEGIN IMMEDIATE", None).ok()?;
        }
        replay.run_requests(&job.plan.pipeline.requests).ok()?;
        let Execution { stream, output, shown_state, .. } = replay;
        // Dropping the connection discards what it has committed.
        let connection =
            stream.connection.filter(|connection| !connection.has_unpublished_commits())?;
        let is_same_stream =
            connection.is_writing() && connection.save_session().ok()? == response.session;
        connection.roll_back().ok()?;
        engine.pool.release_connection(database, connection, now);
        let (body, _reservation) = output.finish(response.baton, response.base_url, false);
        let is_equal =
            is_same_stream && split_at_durations(&body).eq(split_at_durations(response.body));
        let result = if is_equal { "equal" } else { "different" };
        metrics::counter!("flotilla_sql_replays_total", "result" => result).increment(1);
        if is_equal {
            *replay_base = Some(ReplayBase { snapshot, skipped_id: response.shown_id });
        }
        is_equal.then_some(shown_state.condition.transaction_id)
    }
}

/// Returns the parts of a response between the values of `DURATION_FIELD`, which no JSON string can contain.
fn split_at_durations(body: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut remainder = Some(body);
    std::iter::from_fn(move || {
        let bytes = remainder.take()?;
        let Some(index) = memchr::memmem::find(bytes, DURATION_FIELD) else { return Some(bytes) };
        let value = &bytes[index + DURATION_FIELD.len()..];
        let length = value.iter().take_while(|byte| !matches!(byte, b',' | b'}')).count();
        remainder = Some(&value[length..]);
        Some(&bytes[..index])
    })
}

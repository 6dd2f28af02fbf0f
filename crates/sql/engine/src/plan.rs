//! A decoded request, and what it needs before it can run.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use flotilla_hrana::{
    BatchStep, Condition, NamedArgument, Pipeline, SqlSource, Statement, StreamRequest,
};
use flotilla_sqlite::lexer::Lexer;
use xxhash_rust::xxh3::Xxh3;

use crate::sql::StatementKind;
use crate::stored_sql::StoredSql;
use crate::{Endpoint, ErrorCode, SqlError, sql};

/// A longer body is an ordinary request, whatever it contains.
const MAX_STREAM_CLOSE_BYTES: usize = 4 << 10;
const MAX_TRANSACTION_CONTROL_BYTES: usize = 40;

pub(crate) struct Plan {
    pub pipeline: Pipeline,
    /// An estimate of the memory of `pipeline`.
    pub size_bytes: usize,
    pub has_statement: bool,
    /// See [`is_stream_close`].
    pub is_stream_close: bool,
    has_write: bool,
    /// The ids that are executed before this request stores a text for them.
    earlier_sql_ids: BTreeSet<i32>,
}

impl Plan {
    /// Estimates the memory of `body` and its decoded form. Each element starts with a bracket, and takes
    /// at most four times its JSON text.
    pub fn estimate_decoding_bytes(body: &[u8]) -> usize {
        let count_byte = |byte| memchr::memchr_iter(byte, body).count();
        let element_bytes = (count_byte(b'{') + count_byte(b'[')) * size_of::<BatchStep>();
        (2 * body.len() + element_bytes).min(5 * body.len())
    }

    pub fn decode(endpoint: Endpoint, body: &[u8]) -> Result<Self, SqlError> {
        let pipeline = decode_pipeline(endpoint, body).map_err(|error| {
            SqlError::refuse(ErrorCode::BadRequest, format!("invalid Hrana request: {error}"))
        })?;
        let mut analysis = Analysis::default();
        for request in &pipeline.requests {
            analysis.add_request(request);
        }
        let Analysis { has_statement, has_write, earlier_sql_ids, element_bytes, .. } = analysis;
        Ok(Self {
            is_stream_close: body.len() <= MAX_STREAM_CLOSE_BYTES && is_closing_pipeline(&pipeline),
            pipeline,
            size_bytes: body.len() + element_bytes,
            has_statement,
            has_write,
            earlier_sql_ids,
        })
    }

    /// Returns whether any statement writes, judging by its text. Such a request takes the write lock
    /// before its first statement, so its reads are never stale.
    pub fn contains_write(&self, stored_sql: &StoredSql) -> bool {
        self.has_write || self.earlier_sql_ids.iter().any(|&id| stored_sql.contains_write(id))
    }

    /// Predicts whether the stream is in a transaction after the request. Only speed depends on it.
    pub fn ends_in_transaction(&self, is_in_transaction: bool) -> bool {
        let classify = |source: &SqlSource| match source {
            SqlSource::Text(text) if text.len() <= MAX_TRANSACTION_CONTROL_BYTES => {
                match StatementKind::classify(text) {
                    StatementKind::BeginDeferred | StatementKind::BeginWrite => Some(true),
                    StatementKind::Commit | StatementKind::Rollback => Some(false),
                    _ => None,
                }
            }
            _ => None,
        };
        let last_change = self.pipeline.requests.iter().rev().find_map(|request| match request {
            StreamRequest::Close => Some(false),
            StreamRequest::Execute(statement) => classify(&statement.sql),
            StreamRequest::Sequence(source) => classify(source),
            StreamRequest::Batch(steps) => {
                steps.iter().rev().find_map(|step| classify(&step.statement.sql))
            }
            _ => None,
        });
        last_change.unwrap_or(is_in_transaction)
    }

    /// Returns whether this is the COMMIT of the Rust and Python clients.
    pub fn is_closing_commit(&self) -> bool {
        use StreamRequest::{Batch, Close, GetAutocommit};
        matches!(&self.pipeline.requests[..], [Batch(steps), GetAutocommit, Close]
            if steps.len() == 1 && classify_first_step(steps) == Some(StatementKind::Commit))
    }

    /// Returns whether this has the form of Python's `executescript`, and does not start by ending a transaction or a savepoint.
    /// That client's `execute` requests rows. Rust's does not, and differs only if it has arguments.
    pub fn is_script(&self) -> bool {
        use StreamRequest::{Batch, Close, GetAutocommit};
        matches!(&self.pipeline.requests[..], [Batch(steps), GetAutocommit] | [Batch(steps), GetAutocommit, Close]
            if steps.iter().all(is_script_step)
                && steps.first().is_some_and(can_begin_script))
    }

    /// Returns a hash of `seed` and the statements of the batches, without their arguments.
    pub fn hash_batch_texts(&self, seed: &[u8]) -> u128 {
        let mut hasher = Xxh3::new();
        hasher.update(seed);
        for request in &self.pipeline.requests {
            let StreamRequest::Batch(steps) = request else { continue };
            for step in steps {
                match &step.statement.sql {
                    SqlSource::Text(text) => text.hash(&mut hasher),
                    SqlSource::Stored(sql_id) => sql_id.hash(&mut hasher),
                }
            }
        }
        hasher.digest128()
    }

    /// Returns whether this is a script without `close` that ends as many transactions as it begins.
    pub fn is_balanced_script(&self) -> bool {
        use StatementKind::{BeginDeferred, BeginReadOnly, BeginWrite, Commit, Rollback};
        let get_depth_change = |step| match classify_step(step) {
            Some(BeginDeferred | BeginWrite | BeginReadOnly) => 1,
            Some(Commit | Rollback) => -1,
            _ => 0,
        };
        self.is_script()
            && matches!(&self.pipeline.requests[..], [StreamRequest::Batch(steps), _]
                if steps.iter().map(get_depth_change).sum::<i64>() == 0)
    }

    /// See [`Pipeline::aborts_on_step_error`]. It also applies to Rust's `execute_transactional_batch`, whose ROLLBACK
    /// would end the transaction in which its BEGIN has failed (journal/bugs/hidden-rollback-in-scripts.md).
    pub fn aborts_on_step_error(&self) -> bool {
        use StreamRequest::{Batch, Close, GetAutocommit};
        self.pipeline.aborts_on_step_error == Some(true)
            || matches!(&self.pipeline.requests[..], [Batch(steps), GetAutocommit, Close]
                if is_transactional_batch(steps))
    }

    pub fn starts_with_rollback(&self) -> bool {
        let first_source = self.pipeline.requests.iter().find_map(|request| match request {
            StreamRequest::Execute(statement) => Some(&statement.sql),
            StreamRequest::Sequence(source) => Some(source),
            StreamRequest::Batch(steps) => steps.first().map(|step| &step.statement.sql),
            _ => None,
        });
        matches!(first_source, Some(SqlSource::Text(text)) if StatementKind::classify(text) == StatementKind::Rollback)
    }

    /// Returns whether the same request could write on any stream.
    pub fn may_write(&self) -> bool {
        self.has_write || !self.earlier_sql_ids.is_empty()
    }
}

/// Returns whether `body` closes the stream of its baton and runs no SQL. Such a request only frees
/// resources, so it is never refused for load.
pub fn is_stream_close(endpoint: Endpoint, body: &[u8]) -> bool {
    body.len() <= MAX_STREAM_CLOSE_BYTES
        && decode_pipeline(endpoint, body).is_ok_and(|pipeline| is_closing_pipeline(&pipeline))
}

/// Returns the index of the last of `steps` that may end a transaction, which a SAVEPOINT has begun if `is_savepoint`.
pub(crate) fn find_last_transaction_end(steps: &[BatchStep], is_savepoint: bool) -> Option<usize> {
    steps.iter().rposition(|step| {
        let SqlSource::Text(text) = &step.statement.sql else { return true };
        match StatementKind::classify(text) {
            StatementKind::Commit | StatementKind::Rollback => true,
            kind => is_savepoint && kind.may_commit(text),
        }
    })
}

fn is_script_step(BatchStep { statement, .. }: &BatchStep) -> bool {
    !statement.returns_rows
        && statement.arguments.is_empty()
        && statement.named_arguments.is_empty()
}

fn can_begin_script(step: &BatchStep) -> bool {
    matches!(&step.statement.sql, SqlSource::Text(text)
        if !Lexer::new(text).accept(&["COMMIT", "END", "RELEASE", "ROLLBACK"]))
}

fn is_transactional_batch(steps: &[BatchStep]) -> bool {
    let [first_step, .., last_step] = steps else { return false };
    matches!(&first_step.statement.sql, SqlSource::Text(text) if &**text == "BEGIN TRANSACTION")
        && matches!(&last_step.statement.sql, SqlSource::Text(text) if &**text == "ROLLBACK")
        && matches!(last_step.condition, Some(Condition::Not(_)))
}

fn classify_first_step(steps: &[BatchStep]) -> Option<StatementKind> {
    classify_step(steps.first()?)
}

fn classify_step(step: &BatchStep) -> Option<StatementKind> {
    match &step.statement.sql {
        SqlSource::Text(text) => Some(StatementKind::classify(text)),
        SqlSource::Stored(_) => None,
    }
}

fn is_closing_pipeline(pipeline: &Pipeline) -> bool {
    use StreamRequest::{Close, CloseSql, GetAutocommit};
    let [earlier_requests @ .., Close] = &pipeline.requests[..] else { return false };
    pipeline.baton.is_some()
        && earlier_requests.iter().all(|request| matches!(request, CloseSql { .. } | GetAutocommit))
}

pub(crate) fn decode_pipeline(endpoint: Endpoint, body: &[u8]) -> serde_json::Result<Pipeline> {
    match endpoint {
        Endpoint::Pipeline => Pipeline::decode(body),
        Endpoint::Cursor => Pipeline::decode_cursor(body),
    }
}

#[derive(Default)]
struct Analysis {
    has_statement: bool,
    has_write: bool,
    earlier_sql_ids: BTreeSet<i32>,
    /// Whether each text that this request has stored so far writes.
    stored_writes: BTreeMap<i32, bool>,
    element_bytes: usize,
}

impl Analysis {
    fn add_request(&mut self, request: &StreamRequest) {
        self.element_bytes += size_of::<StreamRequest>();
        match request {
            StreamRequest::Execute(statement) => self.add_statement(statement),
            StreamRequest::Batch(steps) => {
                steps.iter().for_each(|step| self.add_statement(&step.statement));
            }
            StreamRequest::Sequence(source) => self.add_source(source),
            StreamRequest::StoreSql { sql_id, sql } => {
                self.stored_writes.insert(*sql_id, sql::contains_write(sql));
            }
            StreamRequest::Close
            | StreamRequest::Describe(_)
            | StreamRequest::CloseSql { .. }
            | StreamRequest::GetAutocommit => {}
        }
    }

    fn add_statement(&mut self, statement: &Statement) {
        let argument_count = statement.arguments.len() + statement.named_arguments.len();
        self.element_bytes += size_of::<BatchStep>() + argument_count * size_of::<NamedArgument>();
        self.add_source(&statement.sql);
    }

    fn add_source(&mut self, source: &SqlSource) {
        self.has_statement = true;
        match source {
            _ if self.has_write => {}
            SqlSource::Text(text) => self.has_write = sql::contains_write(text),
            SqlSource::Stored(sql_id) => match self.stored_writes.get(sql_id) {
                Some(&is_write) => self.has_write = is_write,
                None => drop(self.earlier_sql_ids.insert(*sql_id)),
            },
        }
    }
}

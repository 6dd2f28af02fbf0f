//! A decoded request, and what it needs before it can run.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_hrana::{
    BatchStep, Condition, NamedArgument, Pipeline, SqlSource, Statement, StreamRequest,
};
use flotilla_sqlite::lexer::Lexer;

use crate::execution::AUTOCOMMIT_PROBE;
use crate::sql::StatementKind;
use crate::stored_sql::StoredSql;
use crate::{Endpoint, ErrorCode, PLACEHOLDER_BATON, SqlError, continues_transaction, sql};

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
        let mut pipeline = decode_pipeline(endpoint, body).map_err(|error| {
            SqlError::refuse(ErrorCode::BadRequest, format!("invalid Hrana request: {error}"))
        })?;
        let mut analysis = Analysis::default();
        for request in &pipeline.requests {
            analysis.add_request(request);
        }
        let Analysis { has_statement, has_write, earlier_sql_ids, element_bytes, .. } = analysis;
        let is_stream_close =
            body.len() <= MAX_STREAM_CLOSE_BYTES && is_closing_pipeline(&pipeline);
        pipeline.baton.take_if(|text| &**text == PLACEHOLDER_BATON);
        Ok(Self {
            is_stream_close,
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

    /// Returns whether this wraps a batch in BEGIN and a conditional ROLLBACK, and then closes its stream. That ROLLBACK
    /// would end the transaction in which the BEGIN has failed (journal/bugs/hidden-rollback-in-scripts.md).
    pub fn is_closing_transaction(&self) -> bool {
        use StreamRequest::{Batch, Close, GetAutocommit};
        matches!(&self.pipeline.requests[..], [Batch(steps), GetAutocommit, Close]
            if is_transactional_batch(steps))
    }

    /// Returns whether the request's client has no further use for its transaction.
    pub fn gives_up_transaction(&self) -> bool {
        matches!(self.pipeline.requests.last(), Some(StreamRequest::Close)) || self.is_rollback()
    }

    /// Returns whether the request runs or describes one ROLLBACK, and no other SQL than `AUTOCOMMIT_PROBE`.
    pub fn is_rollback(&self) -> bool {
        use StreamRequest::{Batch, Close, CloseSql, Describe, Execute, GetAutocommit, Sequence};
        let is_rollback = |source: &SqlSource| {
            matches!(source, SqlSource::Text(text) if text.len() <= MAX_TRANSACTION_CONTROL_BYTES
                && StatementKind::classify(text) == StatementKind::Rollback
                && sql::split_statements(text).nth(1).is_none())
        };
        let is_probe = |step: &BatchStep| matches!(&step.statement.sql, SqlSource::Text(text) if &**text == AUTOCOMMIT_PROBE);
        let mut requests = (self.pipeline.requests.iter())
            .filter(|request| !matches!(request, Close | CloseSql { .. } | GetAutocommit));
        match (requests.next(), requests.next()) {
            (Some(Execute(Statement { sql, .. }) | Sequence(sql) | Describe(sql)), None) => {
                is_rollback(sql)
            }
            (Some(Batch(steps)), None) => match &steps[..] {
                [step] => is_rollback(&step.statement.sql),
                [step, probe] => is_rollback(&step.statement.sql) && is_probe(probe),
                _ => false,
            },
            _ => false,
        }
    }

    pub fn starts_with_rollback(&self) -> bool {
        self.starts_with(StatementKind::Rollback)
    }

    pub fn starts_with(&self, kind: StatementKind) -> bool {
        let first_source = self.pipeline.requests.iter().find_map(|request| match request {
            StreamRequest::Execute(statement) => Some(&statement.sql),
            StreamRequest::Sequence(source) => Some(source),
            StreamRequest::Batch(steps) => steps.first().map(|step| &step.statement.sql),
            _ => None,
        });
        matches!(first_source, Some(SqlSource::Text(text)) if StatementKind::classify(text) == kind)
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

/// Returns whether `body` only rolls back the transaction of its baton. Its refusal would replace the error of a COMMIT.
pub fn is_transaction_rollback(endpoint: Endpoint, body: &[u8]) -> bool {
    body.len() <= MAX_STREAM_CLOSE_BYTES
        && continues_transaction(body)
        && Plan::decode(endpoint, body).is_ok_and(|plan| plan.is_rollback())
}

/// Returns the index of the last of `steps` that may end a transaction, which a SAVEPOINT has begun if `is_savepoint`.
pub(crate) fn find_last_transaction_end(steps: &[BatchStep], is_savepoint: bool) -> Option<usize> {
    // The RELEASE of a nested savepoint leaves the transaction open.
    let outermost_name =
        steps.iter().filter(|_| is_savepoint).find_map(|step| match &step.statement.sql {
            SqlSource::Text(text) => find_savepoint_name(text, "SAVEPOINT"),
            SqlSource::Stored(_) => None,
        });
    steps.iter().rposition(|step| {
        let SqlSource::Text(text) = &step.statement.sql else { return true };
        matches!(StatementKind::classify(text), StatementKind::Commit | StatementKind::Rollback)
            || outermost_name.is_some() && find_savepoint_name(text, "RELEASE") == outermost_name
    })
}

/// Returns the lowercase name that ends the statement `text`, if that starts with `keyword`.
pub(crate) fn find_savepoint_name(text: &str, keyword: &str) -> Option<String> {
    let mut lexer = Lexer::new(text);
    lexer.next().filter(|token| token.is(keyword))?;
    Some(lexer.take_while(|token| !token.is(";")).last()?.get_name().to_ascii_lowercase())
}

fn is_transactional_batch(steps: &[BatchStep]) -> bool {
    let [first_step, .., last_step] = steps else { return false };
    matches!(&first_step.statement.sql, SqlSource::Text(text) if &**text == "BEGIN TRANSACTION")
        && matches!(&last_step.statement.sql, SqlSource::Text(text) if &**text == "ROLLBACK")
        && matches!(last_step.condition, Some(Condition::Not(_)))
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

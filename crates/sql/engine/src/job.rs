//! A request on its way to execution, and its response if it cannot run.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_hrana::{Error, StreamRequest};
use flotilla_sqlite::Connection;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::admission::Admission;
use crate::baton::{AbortMark, Baton, PLACEHOLDER_BATON, generate_stream_id};
use crate::database::Database;
use crate::plan::Plan;
use crate::sql::StatementKind;
use crate::stream::Stream;
use crate::{
    Access, BatonLoss, Confirmation, Engine, ErrorCode, ReleaseCondition, SessionState, SqlError,
    SqlOptions, SqlOutcome, StreamEffect, Volume, VolumeError, Work,
};

pub(crate) struct Job {
    pub volume: Arc<dyn Volume>,
    pub plan: Plan,
    pub options: SqlOptions,
    pub access: Access,
    /// The baton that the request consumed, or that stands for the one which its client has lost.
    pub baton: Option<Baton>,
    /// Whether the baton found no stream to continue, or an aborted transaction. The stream may be intact on a
    /// successor, so the node must confirm that it has none.
    pub has_lost_stream: bool,
    /// Takes the outcome of a cursor that streams, whose job continues after it.
    pub first_outcome_sender: Mutex<Option<oneshot::Sender<SqlOutcome>>>,
    pub admission: Mutex<Admission>,
}

impl Job {
    pub fn continues_transaction(&self) -> bool {
        self.baton.is_some_and(|baton| baton.has_transaction)
    }

    /// Returns whether only the request's URL shows that it continues a transaction.
    pub fn has_lost_baton(&self) -> bool {
        self.options.session.has_transaction && self.plan.pipeline.baton.is_none()
    }

    /// Returns whether the request continues an aborted transaction with `mark`.
    pub fn has_mark(&self, mark: AbortMark) -> bool {
        match mark {
            AbortMark::LostBaton if self.has_lost_baton() => true,
            _ => self.baton.is_some_and(|baton| baton.has_mark(mark)),
        }
    }

    /// Returns the `baton` of an aborted transaction with its `AbortMark`. Unless that transaction `is_initial`, this
    /// request has begun it, so an earlier COMMIT was not its own.
    pub fn record_failed_commit(&self, mut baton: Baton, is_initial: bool) -> Baton {
        let has_failed_commit = || {
            self.plan.starts_with(StatementKind::Commit) || self.has_mark(AbortMark::FailedCommit)
        };
        if is_initial && self.options.client.hides_script_errors && has_failed_commit() {
            baton.set_mark(AbortMark::FailedCommit);
        } else if self.has_mark(AbortMark::LostBaton) {
            baton.set_mark(AbortMark::LostBaton);
        }
        baton
    }

    /// Predicts whether a request that writes takes a snapshot, and keeps the write lock after its end.
    pub fn begins_write_transaction(&self, stream: &Stream) -> bool {
        !stream.connection.as_ref().is_some_and(Connection::is_pinned)
            && self.plan.ends_in_transaction(stream.has_open_transaction())
    }

    /// Ends a request that has had no effect. `stream` is `None` if its state is lost.
    ///
    /// Inside a transaction the error goes in a response with status 200, because some clients react to an
    /// HTTP error by running the rest of the transaction in autocommit mode.
    pub fn refuse(
        &self,
        engine: &Engine,
        database: &Database,
        stream: Option<Stream>,
        error: SqlError,
    ) -> Result<SqlOutcome, SqlError> {
        let Some(baton) = &self.baton else { return Err(error) };
        let statement_error = match &error {
            _ if !baton.has_transaction => None,
            SqlError::Refused { code, message } => Some(Error::new(code.get_name(), message)),
            SqlError::Volume(VolumeError::Failed(message)) => {
                Some(Error::new("SQLITE_IOERR", message))
            }
            SqlError::Volume(VolumeError::Overloaded(message)) => {
                Some(Error::new("OVERLOADED", message))
            }
            SqlError::Volume(VolumeError::Closed | VolumeError::Deferred) => None,
        };
        if let Some(statement_error) = statement_error {
            return self.reject(engine, database, &statement_error);
        }
        // The baton stays valid, since other clients keep theirs after an HTTP error.
        let now = database.runtime.get_monotonic_time();
        let refused_stream = database.streams.lock().insert(self, baton, stream, now);
        drop(refused_stream);
        Err(error)
    }

    /// Answers every request of the pipeline with `error`. A client outside a transaction gets no baton, and
    /// opens a new stream. A client inside one gets a new stream whose transaction is aborted.
    pub fn reject(
        &self,
        engine: &Engine,
        database: &Database,
        error: &Error,
    ) -> Result<SqlOutcome, SqlError> {
        let requests = &self.plan.pipeline.requests;
        let mut writer = self.options.endpoint.create_writer();
        // A client may ignore an error of this request, so the next one must report the lost stream.
        if let Some(baton) = self.baton.filter(|baton| !baton.has_transaction)
            && matches!(requests[..], [StreamRequest::GetAutocommit])
        {
            writer.write_autocommit(true);
            let baton = baton.encode(self.volume.get_id().database_id, self.access);
            return Ok(self.create_outcome(Ok(writer.finish(Some(&baton), None).into())));
        }
        let mut work = Work::default();
        work.record_error(error.code);
        self.volume.record_work(work);
        for _ in requests {
            writer.write_error(error);
            if writer.get_size() > engine.config.max_response_bytes {
                return Err(SqlError::refuse(ErrorCode::ResponseTooLarge, &*error.message));
            }
        }
        // Also after `close`, whose failure leaves a client inside its transaction.
        let baton = self.baton.filter(|baton| baton.has_transaction).map(|baton| {
            let baton = Baton { stream_id: generate_stream_id(&database.runtime), ..baton };
            let baton = self.record_failed_commit(baton, true);
            baton.encode(self.volume.get_id().database_id, self.access)
        });
        let SqlOptions { client, session, database_url, .. } = &self.options;
        let is_pooled = client.baton_loss == BatonLoss::BetweenCalls;
        let state = SessionState {
            // A request with the baton proves that the pool has not closed the transaction's stream.
            has_transaction: session.has_transaction && (!is_pooled || self.has_lost_baton()),
            // The error reports the loss of the temporary objects, so the next request may run.
            has_temporary_objects: session.has_temporary_objects && baton.is_some(),
            ..*session
        };
        let base_url =
            database_url.as_ref().filter(|_| state != *session).map(|url| state.format_url(url));
        // After a null baton, the pool would open a connection without the URL's pragmas.
        let placeholder = (is_pooled && state.pragmas != 0).then_some(PLACEHOLDER_BATON);
        let body = writer.finish(baton.as_deref().or(placeholder), base_url.as_deref());
        Ok(self.create_outcome(Ok(body.into())))
    }

    /// Returns an outcome that shows no state of the database.
    pub fn create_outcome(&self, response: Result<Bytes, SqlError>) -> SqlOutcome {
        let confirmation =
            if self.has_lost_stream { Confirmation::Fresh } else { Confirmation::None };
        SqlOutcome {
            response,
            next_position: None,
            condition: ReleaseCondition { transaction_id: 0, confirmation },
            stream_effect: self.baton.map_or(StreamEffect::None, |_| StreamEffect::Continued),
            may_write: self.access == Access::ReadWrite && self.plan.may_write(),
        }
    }
}

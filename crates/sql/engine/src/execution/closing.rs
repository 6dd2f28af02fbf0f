//! The `get_autocommit` and `close` with which the Rust and Python clients end a statement that they expect to
//! leave no transaction (journal/bugs/failed-commit-before-close.md).
//!
//! They keep the answer for their next stream. After `false` they would omit its BEGIN, and autocommit its
//! statements. After an error of either request, they keep their previous answer and the returned baton.

use flotilla_hrana::{Error, StreamRequest};

use super::Execution;
use crate::SqlError;
use crate::plan::Plan;
use crate::sql::StatementKind;
use crate::stream::Transaction;

impl Execution<'_> {
    /// Returns whether the transaction is aborted, and the client has tried to commit it.
    pub(super) fn is_abort_reported(&self, plan: &Plan) -> bool {
        let leaves_new_transaction = self.begin_kind.is_some()
            && !matches!(plan.pipeline.requests.last(), Some(StreamRequest::Close));
        matches!(self.stream.transaction, Transaction::Aborted(_))
            && (plan.is_closing_commit() || self.follows_failed_commit && !leaves_new_transaction)
    }

    /// `was_in_transaction` tells whether the pipeline's statements began inside a transaction.
    pub(super) fn run_closing_requests(
        &mut self,
        was_in_transaction: bool,
    ) -> Result<(), SqlError> {
        if matches!(self.stream.transaction, Transaction::Aborted(_)) && !was_in_transaction {
            self.stream.transaction = Transaction::None;
        }
        let is_autocommit = self.stream.is_autocommit();
        self.output.writer.write_autocommit(is_autocommit);
        self.is_closed = is_autocommit || !was_in_transaction;
        let mut error = self.last_error.take().filter(|_| !is_autocommit);
        // After a failure in its own transaction, the client can repair that and commit again, as in SQLite.
        if !self.is_closed && (error.is_none() || self.begin_kind.is_some()) {
            let reason = "a request closed its stream; prepare a statement inside the transaction that runs it";
            self.stream.abort_transaction("STREAM_EXPIRED", reason);
            self.roll_back_connection()?;
            if let Transaction::Aborted(abort_error) = &self.stream.transaction {
                error.get_or_insert_with(|| abort_error.clone());
            }
        } else if !is_autocommit && self.begin_kind == Some(StatementKind::Savepoint) {
            let message = "the transaction that SAVEPOINT began was rolled back, because the same \
                           request closed its stream; send BEGIN first";
            error.get_or_insert(Error::new("STREAM_CLOSED", message));
        }
        match error {
            Some(error) => self.output.writer.write_error(&error),
            None => self.output.writer.write_empty_result("close"),
        }
        Ok(())
    }
}

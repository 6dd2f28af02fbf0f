//! A pipeline that ends in `get_autocommit` and `close`, whose client expects it to leave no transaction
//! (journal/bugs/failed-commit-before-close.md).
//!
//! Such a client keeps the answer for its next stream. After `false` it would omit that stream's BEGIN, and
//! autocommit its statements. After an error of either request, it keeps its previous answer and the returned baton.

use flotilla_hrana::Error;

use super::Execution;
use crate::SqlError;
use crate::sql::StatementKind;
use crate::stream::{ABORTED_CODE, Transaction};

impl Execution<'_> {
    /// `was_in_transaction` tells whether the pipeline's statements began inside a transaction.
    pub(super) fn run_closing_requests(
        &mut self,
        was_in_transaction: bool,
    ) -> Result<(), SqlError> {
        if self.stream.get_abort_error().is_some() && !was_in_transaction {
            self.stream.transaction = Transaction::None;
        }
        let is_autocommit = self.stream.is_autocommit();
        self.output.writer.write_autocommit(is_autocommit);
        self.is_closed = is_autocommit || !was_in_transaction;
        let mut error = self.last_error.clone().filter(|_| !is_autocommit);
        if !self.is_closed {
            // A pool may give the connection to another user, who must not commit this transaction.
            match &error {
                // This client keeps its transaction after a failed COMMIT, so a BEGIN is no retry.
                Some(error) if error.code == "SQLITE_CONSTRAINT" => {
                    self.stream.abort_transaction(ABORTED_CODE, &error.message);
                    self.roll_back_connection()?;
                }
                Some(error) => self.abort_after_error(error)?,
                None => self.abort_after_error(&Error::new(
                    "STREAM_EXPIRED",
                    "a request closed its stream; prepare a statement inside the transaction that runs it",
                ))?,
            }
            error = error.or_else(|| self.stream.get_abort_error().cloned());
        } else if !is_autocommit && self.begin_kind == Some(StatementKind::Savepoint) {
            let message = "the transaction that SAVEPOINT began was rolled back, because the same \
                           request closed its stream; send BEGIN first";
            error.get_or_insert(Error::new("STREAM_CLOSED", message));
        }
        match &error {
            Some(error) => self.output.writer.write_error(error),
            None => self.output.writer.write_empty_result("close"),
        }
        self.last_error = error;
        Ok(())
    }
}

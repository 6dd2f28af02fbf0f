//! The `get_autocommit` and `close` with which the Rust and Python clients end a statement that they expect to
//! leave no transaction (journal/failed-commit-before-close.md).
//!
//! They keep the answer for their next stream. After `false` they would omit its BEGIN, and autocommit its
//! statements. After an error of either request, they keep their previous answer and the returned baton.

use flotilla_hrana::Error;

use super::Execution;
use crate::stream::Transaction;

impl Execution<'_> {
    /// `was_in_transaction` is the state before this pipeline.
    pub(super) fn run_closing_requests(&mut self, was_in_transaction: bool) {
        if matches!(self.stream.transaction, Transaction::Aborted(_)) {
            self.stream.transaction = Transaction::None;
        }
        let is_autocommit = self.stream.is_autocommit();
        self.output.writer.write_autocommit(is_autocommit);
        let savepoint_error = self.has_begun_with_savepoint.then(|| {
            let message = "the transaction that SAVEPOINT began was rolled back, because the same \
                           request closed its stream; send BEGIN first";
            Error::new("STREAM_CLOSED", message)
        });
        let error = self.last_error.take().or(savepoint_error).filter(|_| !is_autocommit);
        // As in SQLite, the client can repair the transaction and commit again, or roll it back.
        self.is_closed = error.is_none() || !was_in_transaction;
        match error {
            Some(error) => self.output.writer.write_error(&error),
            None => self.output.writer.write_empty_result("close"),
        }
    }
}

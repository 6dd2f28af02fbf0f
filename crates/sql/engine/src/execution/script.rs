//! Scripts, whose application does not learn at which statement they have stopped
//! (journal/bugs/failed-script-left-its-transaction-open.md, journal/bugs/script-after-failed-commit.md).

use flotilla_hrana::{BatchStep, Error, SqlSource, StreamRequest};

use super::Execution;
use super::failure::{Failure, separate_failure};
use super::statement::is_transient;
use crate::SqlError;
use crate::baton::AbortMark;
use crate::plan::{find_last_transaction_end, find_savepoint_name};
use crate::sql::{StatementKind, split_statements};
use crate::stream::{ABORTED_CODE, Transaction};

impl Execution<'_> {
    /// An error aborts a transaction that the script has begun or would have committed, or else the application's
    /// later writes would join it.
    pub(super) fn run_sequence(&mut self, text: &str) -> Result<(), Failure> {
        let mut statements = split_statements(text);
        let mut has_been_autocommit = false;
        let result = statements.try_for_each(|sql| {
            has_been_autocommit |= !self.stream.has_open_transaction();
            self.run_statement(sql, None)
        });
        let Some(error) = separate_failure(result)? else { return Ok(()) };
        if is_transient(&error) && self.stream.is_autocommit() {
            if leaves_transaction_open(statements) {
                self.abort_skipped_transaction(&error);
            }
            return Err(error.into());
        }
        // The END of a trigger is not a statement of its own.
        let mut ends = statements.filter(|sql| StatementKind::classify(sql).may_commit(sql));
        let is_open = self.stream.has_open_transaction();
        // Each RELEASE searches all savepoints, so the time limit applies.
        let is_commit = |sql| {
            self.check_progress().is_err()
                || self
                    .stream
                    .connection
                    .as_ref()
                    .is_none_or(|connection| connection.would_commit(sql))
        };
        if is_open && (has_been_autocommit || ends.any(is_commit)) {
            self.stream.abort_until_retry(&error.message);
            self.roll_back_connection()?;
        }
        Err(error.into())
    }

    /// The requests behind a BEGIN that was skipped after the transient `error` must not autocommit.
    pub(super) fn abort_skipped_transaction(&mut self, error: &Error) {
        if self.stream.is_autocommit() {
            self.stream.abort_until_retry(&error.message);
        }
    }

    /// Returns whether `steps` are a script after a failed COMMIT, from a client that would hide its refusal. Its
    /// other statements ask for rows, or close the stream.
    pub(super) fn is_detached_script(&self, steps: &[BatchStep]) -> bool {
        self.client.hides_script_errors
            && self.job.has_mark(AbortMark::FailedCommit)
            && self.stream.get_abort_error().is_some()
            && !self.job.plan.starts_with_rollback()
            && matches!(self.requests, [StreamRequest::Batch(_), StreamRequest::GetAutocommit])
            && steps.iter().all(|step| !step.statement.returns_rows)
    }

    /// Runs `steps` as on a connection without a transaction.
    pub(super) fn run_detached_script(&mut self, steps: &[BatchStep]) -> Result<(), SqlError> {
        let transaction = std::mem::replace(&mut self.stream.transaction, Transaction::None);
        self.run_batch(steps)?;
        // Outside a transaction, the client sends `close` with a script that ends its own.
        let is_savepoint = self.begin_kind == Some(StatementKind::Savepoint);
        if self.last_error.is_some() && ends_last_transaction(steps, is_savepoint) {
            self.roll_back_connection()?;
            self.stream.transaction = Transaction::None;
        }
        // After a constraint, the script may be a repair. The COMMIT that follows it must not succeed, unless the
        // script's own BEGIN has replaced the aborted transaction.
        let is_replaced =
            self.last_error.is_none() && self.begin_kind.is_some_and(StatementKind::is_begin);
        if self.stream.is_autocommit()
            && !is_replaced
            && matches!(&transaction, Transaction::Aborted(abort) if abort.error.code == ABORTED_CODE)
        {
            self.stream.transaction = transaction;
            self.has_initial_transaction = true;
        }
        Ok(())
    }
}

/// Returns whether `statements` begin a transaction that none of them may end.
pub(super) fn leaves_transaction_open(statements: impl Iterator<Item = impl AsRef<str>>) -> bool {
    let (mut has_begun, mut savepoint_names) = (false, Vec::new());
    for sql in statements {
        let (sql, kind) = (sql.as_ref(), StatementKind::classify(sql.as_ref()));
        match kind {
            StatementKind::Commit | StatementKind::Rollback => {
                (has_begun, savepoint_names) = (false, Vec::new())
            }
            _ if kind.is_begin() => has_begun = true,
            _ if kind.may_begin(sql) => savepoint_names.push(find_savepoint_name(sql, "SAVEPOINT")),
            _ if kind.may_commit(sql) => {
                // An unknown name stops a script, so it may end all.
                let name = find_savepoint_name(sql, "RELEASE");
                while savepoint_names.pop().is_some_and(|other_name| other_name != name) {}
            }
            _ => {}
        }
    }
    has_begun || !savepoint_names.is_empty()
}

/// Returns whether `steps` have a COMMIT, a ROLLBACK or, if `is_savepoint`, an outermost RELEASE that no BEGIN follows.
fn ends_last_transaction(steps: &[BatchStep], is_savepoint: bool) -> bool {
    let is_begin = |step: &BatchStep| match &step.statement.sql {
        SqlSource::Text(text) => StatementKind::classify(text).is_begin(),
        SqlSource::Stored(_) => false,
    };
    find_last_transaction_end(steps, is_savepoint)
        .is_some_and(|index| !steps[index..].iter().any(is_begin))
}

//! Runs or describes one statement.

use flotilla_hrana::{Error, Statement, StatementSummary};
use flotilla_sqlite::{Connection, Error as SqliteError, Preparation};

use super::arguments::{bind_arguments, check_float_arguments};
use super::failure::{Failure, convert_to_request_error};
use super::output::{self, Output};
use super::schema_change::run_schema_change;
use super::{Execution, alter_column};
use crate::baton::AbortMark;
use crate::database::Database;
use crate::sql::StatementKind;
use crate::stream::Transaction;
use crate::{ErrorCode, SqlError, VolumeError};

/// The length up to which a text is examined after the deadline, in case it is a ROLLBACK.
pub(super) const MAX_ROLLBACK_BYTES: usize = 256;
/// A cursor has no `get_autocommit`, so clients send this under the condition `is_autocommit`. A rate limit spares it.
pub(crate) const AUTOCOMMIT_PROBE: &str = "SELECT 1";
/// `db migrate` sends this between the files of one transaction.
const DROPPED_PARENT_CHECK: &str = "PRAGMA dropped_parent_check";
/// The errors of a BEGIN that its client cannot foresee.
const TRANSIENT_CODES: [&str; 3] = ["SQLITE_BUSY", "STATEMENT_CANCELLED", "STATEMENT_TIMEOUT"];
/// Short statements never reach SQLite's progress handler.
const STATEMENTS_PER_YIELD: usize = 16;

pub(super) fn is_transient(error: &Error) -> bool {
    TRANSIENT_CODES.contains(&error.code)
}

#[derive(Clone, Copy)]
pub(super) struct StatementCall<'a> {
    pub sql: &'a str,
    pub kind: StatementKind,
    /// Has the arguments. Without it, no result is written.
    pub request: Option<&'a Statement>,
}

impl Execution<'_> {
    /// Runs `sql`, and writes its result if there is a `request`. A statement of a sequence has none.
    pub(super) fn run_statement(
        &mut self,
        sql: &str,
        request: Option<&Statement>,
    ) -> Result<(), Failure> {
        let kind = StatementKind::classify(sql);
        if let Transaction::Aborted(abort) = &self.stream.transaction {
            // A client that has lost its baton may never send ROLLBACK. In a batch, it may have added the BEGIN itself.
            let accepts_begin = abort.accepts_begin && !self.aborts_on_step_error
                || self.has_url_transaction
                    && self.job.has_mark(AbortMark::LostBaton)
                    && !self.is_in_batch;
            if kind == StatementKind::Rollback {
                self.stream.transaction = Transaction::None;
                write_empty_result(&mut self.output, request);
                return Ok(());
            } else if !(accepts_begin && kind.is_begin()) {
                let error = abort.error.clone();
                self.check_progress()?;
                return Err(error.into());
            }
            self.stream.transaction = Transaction::None;
        }
        self.has_initial_transaction &= !self.stream.is_autocommit();
        let result = self.run_and_track(StatementCall { sql, kind, request });
        if let Some(code) = result.as_ref().err().and_then(Failure::get_statement_code) {
            self.output.work.record_error(code);
        }
        match &result {
            Ok(()) => self.setup.record_statement(kind, sql, request.is_none()),
            // The statements behind a BEGIN that the node has given up must not autocommit.
            Err(Failure::Statement(error))
                if self.stream.is_autocommit() && kind.may_begin(sql) && is_transient(error) =>
            {
                self.stream.abort_until_retry(&error.message);
            }
            Err(_) => {}
        }
        result
    }

    /// Runs `sql` on a stream whose transaction is not aborted, and updates that transaction.
    fn run_and_track(&mut self, call: StatementCall) -> Result<(), Failure> {
        let StatementCall { sql, kind, request } = call;
        if kind != StatementKind::Rollback {
            self.check_progress()?;
        }
        if let Some(request) = request.filter(|_| self.client.rounds_integers) {
            check_float_arguments(request)?;
        }
        self.check_counters_are_kept(kind, sql)?;
        if self.stream.is_autocommit() && kind != StatementKind::Rollback && sql != AUTOCOMMIT_PROBE
        {
            let code = ErrorCode::RateLimited.get_name();
            self.volume.admit_statement().map_err(|message| Error::new(code, message))?;
        }
        if kind.is_write() {
            self.check_write_access()?;
        }
        let mut result = self.try_statement(call);
        if !self.is_cancelled
            && matches!(result, Err(Failure::Sqlite(SqliteError::WriteLockRequired)))
        {
            if request.is_some() {
                self.output.writer.discard_statement();
            }
            result = self.upgrade_to_writer().and_then(|()| self.try_statement(call));
        }
        match (kind, &result) {
            _ if !self.is_cancelled => {}
            (StatementKind::Rollback, _) | (_, Err(Failure::Request(_))) => {}
            _ => {
                // The statements behind a cancelled BEGIN must not autocommit.
                if self.stream.is_autocommit() {
                    self.update_transaction(kind, None);
                }
                return Err(self.report_cancellation());
            }
        }
        let result = result.map_err(|failure| match failure {
            // The statements behind it would autocommit, or run with other settings.
            Failure::Sqlite(SqliteError::MemoryLimit(error))
                if self.stream.is_autocommit() && kind.configures_stream(sql) =>
            {
                Failure::Request(error.into())
            }
            failure => self.explain_timeout(failure),
        });
        self.update_transaction(kind, result.as_ref().err());
        result
    }

    pub(super) fn describe(&mut self, sql: &str) -> Result<(), Failure> {
        self.check_progress()?;
        let kind = StatementKind::classify(sql);
        if kind == StatementKind::AlterColumn {
            self.output.writer.write_description(&[], &[], false, false);
            return Ok(());
        }
        let result = self.with_connection(StatementKind::Other, |connection, output| {
            let sql = rewrite_statement(connection, sql, kind)?;
            let was_pinned = connection.is_pinned();
            let statement = connection.prepare(sql, Preparation::Description);
            // A virtual table reads its configuration when it connects, which must not fix the transaction's snapshot.
            if !was_pinned {
                connection.end_read_transaction();
            }
            let statement = statement?;
            let parameter_names: Vec<_> = (0..statement.get_parameter_count())
                .map(|index| statement.get_parameter_name(index))
                .collect();
            let columns = output::get_columns(&statement);
            output.reserve_columns(&columns)?;
            let (is_explain, is_read_only) = (statement.is_explain(), statement.is_read_only());
            output.writer.write_description(&parameter_names, &columns, is_explain, is_read_only);
            Ok(())
        });
        let result = result.map_err(|failure| self.explain_timeout(failure));
        self.update_transaction(StatementKind::Other, result.as_ref().err());
        result
    }

    pub(super) fn check_progress(&mut self) -> Result<(), Failure> {
        if self.is_cancelled {
            return Err(self.report_cancellation());
        }
        let runtime = &self.database.runtime;
        self.statement_count += 1;
        if self.statement_count.is_multiple_of(STATEMENTS_PER_YIELD) {
            runtime.yield_blocking();
            if runtime.must_stop_job() {
                return Err(SqlError::from(VolumeError::Closed).into());
            }
        }
        if runtime.get_monotonic_time() >= self.deadline + runtime.get_job_waiting_time() {
            return Err(self.explain_timeout(SqliteError::Timeout.into()));
        }
        Ok(())
    }

    /// Also aborts an open transaction, which must not commit without the cancelled statements.
    fn report_cancellation(&mut self) -> Failure {
        let error = Error::new("STATEMENT_CANCELLED", "an operator cancelled the request");
        if self.stream.has_open_transaction() {
            self.stream.abort_transaction(error.code, &error.message);
        }
        match self.stream.connection.as_ref().map_or(Ok(()), Connection::roll_back) {
            Ok(()) => error.into(),
            Err(error) => convert_to_request_error(error).into(),
        }
    }

    fn explain_timeout(&self, failure: Failure) -> Failure {
        if !matches!(failure, Failure::Sqlite(SqliteError::Timeout)) {
            return failure;
        }
        self.database.account.record_violation();
        let timeout = self.volume.get_statement_timeout(self.engine.config.statement_timeout);
        let message = format!("the request's statements exceeded the time limit of {timeout:?}");
        Error::new("STATEMENT_TIMEOUT", message).into()
    }

    fn try_statement(&mut self, call: StatementCall) -> Result<(), Failure> {
        let StatementCall { sql, kind, request } = call;
        let Database { account, activity, runtime, .. } = self.database;
        let requests = self.requests;
        let run = |connection: &Connection, output: &mut Output| match kind {
            StatementKind::AlterColumn => {
                alter_column::alter_column(connection, sql)?;
                write_empty_result(output, request);
                Ok(())
            }
            _ if kind.may_commit(sql) => {
                connection.check_commit(sql, account)?;
                step_statement(connection, output, call)
            }
            StatementKind::Other if sql == DROPPED_PARENT_CHECK => {
                connection.complete_uncommitted_drops()?;
                write_empty_result(output, request);
                Ok(())
            }
            StatementKind::OtherWrite => run_schema_change(connection, output, call, requests),
            StatementKind::Rollback => {
                connection.run_without_limits(|| step_statement(connection, output, call))
            }
            _ => {
                let sql = rewrite_statement(connection, sql, kind)?;
                step_statement(connection, output, StatementCall { sql, ..call })
            }
        };
        let volume = self.volume;
        let mut is_cancelled = false;
        let result = self.with_connection(kind, |connection, output| {
            let cancellation = connection.get_cancellation_flag();
            activity.begin_statement(volume, sql, cancellation, runtime.get_monotonic_time());
            let result = run(connection, output);
            is_cancelled = activity.end_statement(cancellation, runtime.get_monotonic_time());
            result
        });
        self.is_cancelled |= is_cancelled;
        if is_cancelled {
            // A revocation may be the cause.
            volume.check_access().map_err(crate::SqlError::from)?;
        }
        result
    }
}

fn rewrite_statement<'a>(
    connection: &Connection,
    sql: &'a str,
    kind: StatementKind,
) -> Result<&'a str, SqliteError> {
    if kind.needs_syntax_check(sql) {
        connection.prepare(sql, Preparation::Description)?;
    }
    Ok(kind.rewrite(sql))
}

pub(super) fn step_statement(
    connection: &Connection,
    output: &mut Output,
    call: StatementCall,
) -> Result<(), Failure> {
    let StatementCall { kind, request, .. } = call;
    let initial_usage = connection.get_usage();
    let result = write_rows(connection, output, call);
    let usage = connection.get_usage();
    let read_row_count = usage.read_row_count - initial_usage.read_row_count;
    let written_row_count = usage.written_row_count - initial_usage.written_row_count;
    output.work.read_row_count += read_row_count;
    output.work.written_row_count += written_row_count;
    if result.is_ok() && request.is_some() {
        output.writer.end_statement(&StatementSummary {
            affected_row_count: if kind.changes_rows() { connection.get_change_count() } else { 0 },
            last_insert_rowid: (kind == StatementKind::Insert)
                .then(|| connection.get_last_insert_rowid()),
            read_row_count,
            written_row_count,
            duration: usage.time.saturating_sub(initial_usage.time),
        });
    }
    result
}

fn write_rows(
    connection: &Connection,
    output: &mut Output,
    call: StatementCall,
) -> Result<(), Failure> {
    let StatementCall { sql, kind, request } = call;
    let preparation = if kind.is_cacheable() { Preparation::Cached } else { Preparation::Uncached };
    let mut statement = connection.prepare(sql, preparation)?;
    if let Some(request) = request {
        bind_arguments(&mut statement, &request.arguments, &request.named_arguments)?;
    }
    // The first step recompiles a cached statement after a schema change, which may change its columns.
    let mut has_row = statement.step()?;
    let mut write_result = || {
        if request.is_some() {
            output.write_columns(&mut statement, has_row)?;
        }
        while has_row {
            if request.is_some_and(|request| request.returns_rows) {
                output.write_row(&statement)?;
                output.send_full_chunk(connection)?;
            }
            has_row = statement.step()?;
        }
        Ok(())
    };
    if let Err(failure) = write_result() {
        statement.abort();
        // SQLite releases a write's statement journal at its first row, so a later step cannot undo it alone.
        if kind.changes_rows()
            && matches!(&failure, Failure::Sqlite(error) if !error.is_constraint_violation())
        {
            connection.roll_back().map_err(convert_to_request_error)?;
        }
        return Err(failure);
    }
    Ok(())
}

pub(super) fn write_empty_result(output: &mut Output, request: Option<&Statement>) {
    if request.is_some() {
        output.writer.begin_statement(&[]);
        output.writer.end_statement(&StatementSummary::default());
    }
}

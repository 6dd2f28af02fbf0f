//! Chooses the snapshot of each statement, and tracks the stream's transaction.

use flotilla_hrana::Error;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_sqlite::{Connection, Error as SqliteError, TransactionState};

use super::Execution;
use super::failure::{Failure, convert_to_request_error};
use super::output::Output;
use crate::sql::StatementKind;
use crate::stream::{Transaction, create_temporary_objects_error};
use crate::{Access, Confirmation, ErrorCode, ReleaseCondition, SqlError, SqlOutcome, VolumeError};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SnapshotChoice {
    /// For readers, whose responses then wait for no upload.
    Durable,
    /// For the holder of the write lock.
    Latest,
}

/// What the statements of a request show of the database.
#[derive(Clone, Copy, Default)]
pub(super) struct ShownState {
    /// The condition of their results.
    pub condition: ReleaseCondition,
    /// The last commit in their snapshots, which an error of the whole request can show.
    snapshot_id: u64,
}

impl ShownState {
    fn record_read(&mut self, transaction_id: u64) {
        self.condition.require(transaction_id, Confirmation::Fresh);
    }

    pub fn apply_to_success(self, mut outcome: SqlOutcome) -> SqlOutcome {
        outcome.condition.require(self.condition.transaction_id, self.condition.confirmation);
        outcome
    }

    pub fn apply_to_failure(mut self, outcome: SqlOutcome) -> SqlOutcome {
        if self.condition.confirmation != Confirmation::None {
            self.record_read(self.snapshot_id);
        }
        self.apply_to_success(outcome)
    }
}

impl Execution<'_> {
    /// Calls `function` on a connection with the right snapshot, and records what the response then shows.
    pub(super) fn with_connection(
        &mut self,
        kind: StatementKind,
        function: impl FnOnce(&Connection, &mut Output) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        if self.stream.has_temporary_objects && self.stream.connection.is_none() {
            return Err(create_temporary_objects_error().into());
        }
        if self.stream.has_open_transaction() != self.has_sqlite_transaction() {
            return Err(create_transaction_state_error());
        }
        let has_write_lock = self.stream.write_lock.is_some();
        let choice = if has_write_lock { SnapshotChoice::Latest } else { SnapshotChoice::Durable };
        let keeps_snapshot = self.stream.connection.as_ref().is_some_and(|connection| {
            connection.is_pinned()
                || connection.has_unpublished_commits()
                || self.snapshot_choice == Some(choice)
        });
        if !keeps_snapshot {
            self.select_snapshot(choice)?;
        }
        let connection = self.stream.connection.as_ref().expect("a snapshot was selected");
        if !keeps_snapshot && self.tracks_reads {
            connection.track_reads(&*self.volume.get_durable_snapshot())?;
        }
        connection.set_max_size(self.volume.check_access().map_err(SqlError::from)?);
        let is_writer =
            has_write_lock && !self.is_snapshot_stale() || self.replay_snapshot.is_some();
        connection.set_writable(is_writer && self.check_write_access().is_ok());
        let is_query = kind == StatementKind::Query || kind.is_transaction_control();
        self.stream.has_written =
            !is_query || self.stream.has_written && !connection.is_autocommit();
        // A COMMIT without changes relies on its snapshot: SQLite skips the write of an equal value.
        let commits_writes = connection.is_writing() && kind != StatementKind::Rollback;
        let initial_state = connection.get_transaction_state();
        let result = function(connection, &mut self.output);
        let result = reconcile_transaction(connection, kind, initial_state, result);
        // A plain BEGIN shows nothing. Its transaction is confirmed by the request that first reads.
        if kind.is_transaction_control() && result.is_ok() && !connection.is_pinned() {
            if commits_writes {
                self.shown_state.record_read(get_transaction_id(connection));
            }
            return result;
        }
        let (shown, snapshot_id) = (&mut self.shown_state, get_transaction_id(connection));
        let read_id = connection.find_last_read_commit().filter(|_| result.is_ok());
        shown.snapshot_id = shown.snapshot_id.max(snapshot_id);
        let confirmation = match self.snapshot_choice {
            None if is_mutated(Mutation::TrustPinnedSnapshot) => Confirmation::None,
            // An earlier request took the snapshot, and its client has the baton only after its confirmation.
            None if result.is_ok() && has_write_lock => Confirmation::Recent,
            None if result.is_ok() => Confirmation::FreshForToken,
            _ => Confirmation::Fresh,
        };
        shown.condition.require(read_id.unwrap_or(snapshot_id), confirmation);
        result
    }

    pub(super) fn check_write_access(&self) -> Result<(), Error> {
        let reason = match self.stream.transaction {
            _ if self.access == Access::ReadOnly => "the token is read-only",
            _ if self.stream.write_lock.is_none()
                && self.output.get_streaming_deadline().is_some() =>
            {
                "the cursor has begun to send its rows"
            }
            Transaction::Open { is_read_only: true, .. } => "the transaction is read-only",
            _ => return Ok(()),
        };
        Err(Error::new(
            "SQLITE_READONLY",
            format!("attempt to write a readonly database: {reason}"),
        ))
    }

    /// Takes the write lock for a statement that was not recognized as a write before the request began.
    pub(super) fn upgrade_to_writer(&mut self) -> Result<(), Failure> {
        self.check_write_access()?;
        if self.replay_snapshot.is_some() {
            return Err(SqlError::from(VolumeError::Closed).into());
        }
        if self.stream.write_lock.is_none() {
            // The request may now commit.
            self.output.streamer = None;
            let (database, volume, deadline) = (self.database, self.volume, self.deadline);
            let acquisition = database.acquire_write_lock(volume, false, deadline);
            let write_lock = self.database.runtime.block_on(acquisition);
            match write_lock.unwrap_or(Err(VolumeError::Closed.into())) {
                Ok(write_lock) => self.stream.write_lock = Some(write_lock),
                Err(SqlError::Refused { message, .. }) => {
                    return Err(Error::new(
                        "SQLITE_BUSY",
                        format!("database is locked: {message}"),
                    )
                    .into());
                }
                Err(error) => return Err(error.into()),
            }
        }
        if self.is_snapshot_stale() {
            // The error shows that the next transaction exists.
            let connection = self.stream.connection.as_ref().expect("a stale snapshot is pinned");
            self.shown_state.record_read(get_transaction_id(connection).saturating_add(1));
            let message = "database is locked: another transaction committed after this one first \
                           read; roll back and retry, or start with BEGIN IMMEDIATE";
            return Err(Error::new("SQLITE_BUSY", message).into());
        }
        Ok(())
    }

    fn has_sqlite_transaction(&self) -> bool {
        self.stream.connection.as_ref().is_some_and(|connection| !connection.is_autocommit())
    }

    /// Call it after `with_connection`.
    pub(super) fn update_transaction(&mut self, kind: StatementKind, failure: Option<&Failure>) {
        if self.has_sqlite_transaction() == self.stream.has_open_transaction() {
            return;
        }
        if self.has_sqlite_transaction() {
            self.begin_kind = Some(kind);
            self.stream.transaction = Transaction::Open {
                start_time: self.database.runtime.get_monotonic_time(),
                is_read_only: kind == StatementKind::BeginReadOnly,
                replay_base: None,
                _counter_guard: self.database.transaction_count.increment(),
                _late_counter_guard: (self.engine.is_draining())
                    .then(|| self.database.late_transaction_count.increment()),
            };
            return;
        }
        // SQLite rolls back the transaction after some errors, and the client may have sent its next statements already.
        self.stream.transaction = Transaction::None;
        match failure {
            Some(Failure::Statement(error)) => {
                self.stream.abort_transaction(error.code, &error.message)
            }
            Some(Failure::Sqlite(error))
                if error.is_constraint_violation()
                    && (kind.changes_rows() || kind.is_transaction_control()) =>
            {
                self.stream.abort_until_retry(&error.to_string());
            }
            Some(Failure::Sqlite(error)) => {
                self.stream.abort_transaction(error.get_code_name(), &error.to_string());
            }
            _ => {}
        }
    }

    fn select_snapshot(&mut self, choice: SnapshotChoice) -> Result<(), SqliteError> {
        let snapshot = match choice {
            SnapshotChoice::Durable => {
                self.replay_snapshot.clone().unwrap_or_else(|| self.volume.get_durable_snapshot())
            }
            SnapshotChoice::Latest => self.volume.get_latest_snapshot(),
        };
        self.snapshot_choice = Some(choice);
        if let Some(connection) = &self.stream.connection {
            return connection.set_snapshot(snapshot);
        }
        let (database, transaction_id) = (self.database, snapshot.get_transaction_id());
        let open_connection = || -> Result<Connection, SqliteError> {
            let page_size = self.volume.get_page_size();
            // An interrupted parse starts again, so a database's short timeout would keep it from ever opening.
            let node_deadline =
                database.runtime.get_monotonic_time() + self.engine.config.statement_timeout;
            let connection = self.engine.pool.acquire_connection(
                database,
                page_size,
                snapshot,
                self.deadline.max(node_deadline),
            )?;
            connection.set_deadline(self.deadline);
            connection.load_session(&self.stream.session)?;
            Ok(connection)
        };
        let connection =
            open_connection().inspect_err(|_| self.shown_state.record_read(transaction_id))?;
        self.stream.connection = Some(connection);
        Ok(())
    }

    /// Returns whether a read transaction has missed a commit. The caller holds the write lock.
    fn is_snapshot_stale(&self) -> bool {
        self.stream.connection.as_ref().is_some_and(|connection| {
            connection.is_pinned()
                && !connection.is_writing()
                && get_transaction_id(connection)
                    != self.volume.get_latest_snapshot().get_transaction_id()
        })
    }
}

/// Rolls back the rest of a transaction that a failed statement has begun or damaged, so that SQLite's autocommit flag
/// shows the loss (journal/bugs/transaction-state-after-failures.md). `result` is that of the statement.
fn reconcile_transaction(
    connection: &Connection,
    kind: StatementKind,
    initial_state: TransactionState,
    result: Result<(), Failure>,
) -> Result<(), Failure> {
    let state = connection.get_transaction_state();
    let has_rolled_back =
        !initial_state.is_autocommit && state.rollback_count != initial_state.rollback_count;
    let is_unchanged = !has_rolled_back
        && state.is_autocommit == initial_state.is_autocommit
        && state.savepoint_count == initial_state.savepoint_count;
    let is_intact = match &result {
        Ok(()) if has_rolled_back => kind == StatementKind::Rollback,
        Ok(()) => is_unchanged || kind.is_transaction_control(),
        // A failed flush of a full-text table discards the terms of earlier statements, under any error code.
        Err(Failure::Sqlite(error))
            if state.has_written_virtual_table
                && !matches!((kind, error), (StatementKind::Query, SqliteError::Timeout))
                && (state.failed_allocation_count != initial_state.failed_allocation_count
                    || matches!(
                        error.get_code_name(),
                        "SQLITE_NOMEM" | "SQLITE_FULL" | "SQLITE_INTERRUPT"
                    )) =>
        {
            false
        }
        // The timeout can follow a ROLLBACK TO that has taken effect, which no count shows.
        Err(Failure::Sqlite(SqliteError::Timeout)) if kind == StatementKind::Savepoint => false,
        // SQLite undoes nothing of an interrupted query, although a virtual table may have written for it.
        Err(Failure::Sqlite(SqliteError::Timeout)) => {
            is_unchanged && state.written_row_count == initial_state.written_row_count
        }
        // Knex sends no ROLLBACK after a failed COMMIT, so its later writes would join a transaction that never commits.
        Err(Failure::Sqlite(error))
            if kind.is_transaction_control() && error.is_constraint_violation() =>
        {
            false
        }
        Err(Failure::Request(_)) => return result,
        Err(_) => is_unchanged,
    };
    match result {
        _ if is_intact => {}
        // A virtual table has ignored an error, so the statement's rows are suspect too.
        Ok(()) => return Err(create_transaction_state_error()),
        Err(_) => connection.roll_back().map_err(convert_to_request_error)?,
    }
    result
}

fn create_transaction_state_error() -> Failure {
    let message = "SQLite changed the stream's transaction unexpectedly, so it was rolled back";
    SqlError::refuse(ErrorCode::InternalError, message).into()
}

fn get_transaction_id(connection: &Connection) -> u64 {
    connection.get_snapshot().expect("a snapshot was selected").get_transaction_id()
}

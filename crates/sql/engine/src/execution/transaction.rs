//! Chooses the snapshot of each statement, and tracks the stream's transaction.

use flotilla_hrana::Error;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_sqlite::{Connection, Error as SqliteError};

use super::Execution;
use super::failure::Failure;
use super::output::Output;
use crate::sql::StatementKind;
use crate::stream::{Transaction, create_temporary_objects_error};
use crate::{Access, SqlError, VolumeError};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SnapshotChoice {
    /// For readers, whose responses then wait for no upload.
    Durable,
    /// For the holder of the write lock.
    Latest,
}

impl Execution<'_> {
    /// Calls `function` on a connection with the right snapshot, and records what the response then shows.
    pub(super) fn with_connection(
        &mut self,
        is_transaction_control: bool,
        function: impl FnOnce(&Connection, &mut Output) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        if self.stream.has_temporary_objects && self.stream.connection.is_none() {
            return Err(create_temporary_objects_error().into());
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
        connection.set_max_size(self.volume.check_access().map_err(SqlError::from)?);
        connection.set_writable(
            has_write_lock && self.check_write_access().is_ok() && !self.is_snapshot_stale(),
        );
        let result = function(connection, &mut self.output);
        // A plain BEGIN shows nothing. Its transaction is confirmed by the request that first reads.
        if !is_transaction_control || result.is_err() || connection.is_pinned() {
            let transaction_id = get_transaction_id(connection);
            self.record_shown_state(transaction_id);
        }
        result
    }

    pub(super) fn check_write_access(&self) -> Result<(), Error> {
        let reason = match self.stream.transaction {
            _ if self.access == Access::ReadOnly => "the token is read-only",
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
        if self.stream.write_lock.is_none() {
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
            self.record_shown_state(get_transaction_id(connection).saturating_add(1));
            let message = "database is locked: another transaction committed after this one first \
                           read; roll back and retry, or start with BEGIN IMMEDIATE";
            return Err(Error::new("SQLITE_BUSY", message).into());
        }
        Ok(())
    }

    pub(super) fn update_transaction(&mut self, kind: StatementKind, failure: Option<&Failure>) {
        let is_autocommit = self.stream.connection.as_ref().is_none_or(Connection::is_autocommit);
        if is_autocommit == self.stream.is_autocommit() {
            return;
        }
        if !is_autocommit {
            self.stream.transaction = Transaction::Open {
                start_time: self.database.runtime.get_monotonic_time(),
                is_read_only: kind == StatementKind::BeginReadOnly,
                _counter_guard: self.database.transaction_count.increment(),
            };
            return;
        }
        // SQLite rolls back the transaction after some errors. The client expects that only of a failed
        // COMMIT and of its own conflict clauses.
        self.stream.transaction = Transaction::None;
        match failure {
            _ if kind == StatementKind::Commit => {}
            Some(Failure::Statement(error)) => {
                self.stream.abort_transaction(error.code, &error.message)
            }
            Some(Failure::Sqlite(error)) if !error.is_constraint_violation() => {
                self.stream.abort_transaction(error.get_code_name(), &error.to_string());
            }
            _ => {}
        }
    }

    fn select_snapshot(&mut self, choice: SnapshotChoice) -> Result<(), SqliteError> {
        let snapshot = match choice {
            SnapshotChoice::Durable => self.volume.get_durable_snapshot(),
            SnapshotChoice::Latest => self.volume.get_latest_snapshot(),
        };
        self.snapshot_choice = Some(choice);
        if let Some(connection) = &self.stream.connection {
            connection.set_snapshot(Some(snapshot));
            return Ok(());
        }
        let (database, transaction_id) = (self.database, snapshot.get_transaction_id());
        let open_connection = || -> Result<Connection, SqliteError> {
            let page_size = self.volume.get_page_size();
            let connection = self.engine.pool.acquire_connection(database, page_size, snapshot)?;
            connection.set_deadline(self.deadline);
            connection.load_session(&self.stream.session)?;
            Ok(connection)
        };
        let connection =
            open_connection().inspect_err(|_| self.record_shown_state(transaction_id))?;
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

    fn record_shown_state(&mut self, transaction_id: u64) {
        self.transaction_id = self.transaction_id.max(transaction_id);
        // Also for a snapshot that an earlier request pinned: a successor may have revoked the token.
        self.needs_confirmation |=
            self.snapshot_choice.is_some() || !is_mutated(Mutation::TrustPinnedSnapshot);
    }
}

fn get_transaction_id(connection: &Connection) -> u64 {
    connection.get_snapshot().expect("a snapshot was selected").get_transaction_id()
}

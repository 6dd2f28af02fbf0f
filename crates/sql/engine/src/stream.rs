//! A Hrana stream: what a client sees as one SQLite connection.

use std::sync::Arc;
use std::time::Duration;

use flotilla_hrana::Error;
use flotilla_sqlite::{Connection, Session, Snapshot};
use tokio::sync::OwnedSemaphorePermit;

use crate::EngineConfig;
use crate::database::{CounterGuard, Database, WriteLock};
use crate::stored_sql::StoredSql;

pub(crate) const ABORTED_CODE: &str = "TRANSACTION_ABORTED";

/// The durable state on which a transaction's responses were the same as on its own snapshot.
#[derive(Clone)]
pub(crate) struct ReplayBase {
    pub snapshot: Arc<dyn Snapshot>,
    /// The commit for which those responses did not wait. They may be wrong for the states in between.
    pub skipped_id: u64,
}

pub(crate) enum Transaction {
    None,
    Open {
        start_time: Duration,
        is_read_only: bool,
        replay_base: Option<ReplayBase>,
        _counter_guard: CounterGuard,
        _late_counter_guard: Option<CounterGuard>,
    },
    /// Ended without a successful COMMIT, a ROLLBACK or a close. Statements fail until the client sends
    /// ROLLBACK, so that the rest of the transaction does not run in autocommit mode.
    Aborted(Abort),
}

#[derive(Clone)]
pub(crate) struct Abort {
    pub error: Error,
    /// Whether BEGIN ends the transaction too. In SQLite none is open after a conflict clause or a failed BEGIN,
    /// so a retry loop sends no ROLLBACK.
    pub accepts_begin: bool,
}

impl Transaction {
    pub fn from_error(error: Error) -> Self {
        Self::Aborted(Abort { error, accepts_begin: false })
    }
}

/// When an open transaction began, and when it took the write lock.
#[derive(Clone, Copy)]
pub(crate) struct TransactionTimes {
    start_time: Duration,
    lock_time: Option<Duration>,
}

impl TransactionTimes {
    /// Returns the reason if the transaction has passed a time limit.
    pub fn find_timeout(
        self,
        database: &Database,
        config: &EngineConfig,
        now: Duration,
    ) -> Option<String> {
        if now >= self.start_time + config.transaction_timeout {
            return Some(format!("it was open for {:?}", config.transaction_timeout));
        }
        let lock_timeout = config.contended_transaction_timeout;
        (now >= self.lock_time? + lock_timeout && database.writer_queue.has_waiters()).then(|| {
            format!("it held the write lock for {lock_timeout:?} and another writer was waiting")
        })
    }
}

pub(crate) struct Stream {
    pub session: Session,
    pub stored_sql: StoredSql,
    pub transaction: Transaction,
    pub has_temporary_objects: bool,
    /// Whether the open transaction has run a statement that may change state.
    pub has_written: bool,
    /// Between requests, present only if the connection is not releasable.
    pub connection: Option<Connection>,
    /// Counts `connection` against the database's limit on streams.
    pub permit: Option<OwnedSemaphorePermit>,
    /// Between requests, present only in a write transaction.
    pub write_lock: Option<WriteLock>,
}

impl Stream {
    pub fn new(database: &Database, session: Session) -> Self {
        Self {
            session,
            stored_sql: StoredSql::new(&database.account),
            transaction: Transaction::None,
            has_temporary_objects: false,
            has_written: false,
            connection: None,
            permit: None,
            write_lock: None,
        }
    }

    pub fn is_autocommit(&self) -> bool {
        matches!(self.transaction, Transaction::None)
    }

    pub fn get_abort_error(&self) -> Option<&Error> {
        match &self.transaction {
            Transaction::Aborted(abort) => Some(&abort.error),
            _ => None,
        }
    }

    pub fn has_open_transaction(&self) -> bool {
        matches!(self.transaction, Transaction::Open { .. })
    }

    /// Returns whether the stream has state that its baton does not carry.
    pub fn has_state(&self) -> bool {
        self.is_metered() || !self.is_autocommit()
    }

    /// Returns whether the stream counts against the database's memory.
    pub fn is_metered(&self) -> bool {
        self.connection.is_some() || !self.stored_sql.is_empty()
    }

    /// Call it between requests. While `database` is short of memory, it returns the connection for the caller to drop if
    /// `session` has all of its state, and otherwise drops most compiled statements.
    pub fn release_restorable_memory(&mut self, database: &Database) -> Option<Connection> {
        let connection = self.connection.as_ref()?;
        if !database.account.needs_idle_memory() {
            return None;
        }
        if !self.is_autocommit() || self.has_temporary_objects {
            connection.trim_statement_cache();
            return None;
        }
        self.permit = None;
        self.connection.take()
    }

    pub fn abort_transaction(&mut self, code: &'static str, reason: &str) {
        let message = format!("the transaction was rolled back ({reason}); end it with ROLLBACK");
        self.transaction = Transaction::from_error(Error::new(code, message));
    }

    /// Like `abort_transaction`, for an error after which SQLite itself has no transaction.
    pub fn abort_until_retry(&mut self, reason: &str) {
        let message = format!(
            "the transaction was rolled back ({reason}); end it with ROLLBACK or a new BEGIN"
        );
        let error = Error::new(ABORTED_CODE, message);
        self.transaction = Transaction::Aborted(Abort { error, accepts_begin: true });
    }

    pub fn get_transaction_times(&self) -> Option<TransactionTimes> {
        let Transaction::Open { start_time, .. } = self.transaction else { return None };
        let lock_time = self.write_lock.as_ref().map(|lock| lock.acquisition_time);
        Some(TransactionTimes { start_time, lock_time })
    }

    /// Aborts a transaction that has passed a time limit. Returns its connection for the caller to drop.
    /// A connection with temporary objects stays, and the stream's next request rolls it back.
    pub fn enforce_timeouts(
        &mut self,
        database: &Database,
        config: &EngineConfig,
        now: Duration,
    ) -> Option<Connection> {
        let reason = self.get_transaction_times()?.find_timeout(database, config, now)?;
        self.abort_transaction("TRANSACTION_TIMEOUT", &reason);
        database.account.record_violation();
        self.write_lock = None;
        if self.has_temporary_objects {
            return None;
        }
        self.permit = None;
        self.connection.take()
    }
}

pub(crate) fn create_temporary_objects_error() -> Error {
    let message =
        "the stream expired, failed or moved to another node, and lost its temporary objects";
    Error::new("STREAM_EXPIRED", message)
}

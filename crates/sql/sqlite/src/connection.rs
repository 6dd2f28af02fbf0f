use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_runtime::Runtime;
use hashlink::LruCache;
use rusqlite::config::DbConfig;
use rusqlite::ffi;
use rusqlite::types::{Value, ValueRef};

use crate::authorizer::{HEADER_PRAGMAS, Mode};
use crate::context::Context;
use crate::dropped_parents::DroppedParent;
use crate::handle::open_handle;
use crate::meter::Charge;
use crate::prefetch::StateAddresses;
use crate::renames::Rename;
use crate::session::{
    CASE_SENSITIVE_LIKE, CONNECTION_PRAGMA_BITS, DEFAULT_SETTINGS, EXPLICIT_FOREIGN_KEYS,
    FOREIGN_KEYS, SETTING_NAMES, build_setting_query,
};
use crate::statement::{CachedStatement, RawStatement, Statement};
use crate::{
    CancellationFlag, Error, MemoryAccount, PageChanges, Reuse, Schema, Session, Snapshot,
    VolumeError, extension, scope,
};

const STATEMENT_CACHE_CAPACITY: usize = 1024;
const MAX_CACHED_SQL_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Preparation {
    /// For queries, data changes and transaction control, which SQLite recompiles when necessary.
    Cached,
    /// For statements that may change the schema, or that SQLite evaluates while it compiles them.
    Uncached,
    /// For a statement that will not run.
    Description,
}

/// Counters whose increase during a statement is that statement's cost.
pub struct Usage {
    pub read_row_count: u64,
    pub written_row_count: u64,
    pub time: Duration,
}

/// A SQLite connection to the snapshot that its user supplies. Commits stay private to the connection
/// until `take_changes`.
pub struct Connection {
    // Fields drop in this order: statements before the handle, and the handle before its context.
    pub(crate) statements: RefCell<LruCache<Box<str>, CachedStatement>>,
    pub(crate) handle: rusqlite::Connection,
    pub(crate) context: Arc<Context>,
    pub(crate) schema: Arc<Schema>,
    pub(crate) state_addresses: StateAddresses,
    pub(crate) initial_memory_bytes: usize,
    /// Only in debug builds.
    pub(crate) initial_fingerprint: u64,
    /// Outdated while the authorizer `has_changed_settings`: use `read_settings`.
    settings: Cell<u16>,
    is_schema_verified: Cell<bool>,
    pub(crate) renames: RefCell<Vec<Rename>>,
    pub(crate) dropped_parents: RefCell<Vec<DroppedParent>>,
    /// The results of `query` during `run_with_metered_results`.
    result_charge: RefCell<Option<Charge>>,
    /// Set during `run_in_open_transaction`.
    requires_transaction: Cell<bool>,
}

// SAFETY: SQLite connections may move between threads. The statements and the context are reachable
// only through this value, which is not `Sync`.
unsafe impl Send for Connection {}

impl Connection {
    /// Opens a connection whose statements fail with `VolumeError::Closed` once `runtime` is cancelled.
    /// `schema` is that of `snapshot`, which is parsed before `deadline`.
    pub fn open(
        runtime: Runtime,
        account: &Arc<MemoryAccount>,
        page_size: u32,
        snapshot: Arc<dyn Snapshot>,
        schema: Arc<Schema>,
        deadline: Duration,
    ) -> Result<Self, Error> {
        #[expect(
            clippy::arc_with_non_send_sync,
            reason = "a Box would invalidate SQLite's pointers"
        )]
        let context = Arc::new(Context::new(runtime, account, page_size));
        context.file.borrow_mut().set_snapshot(Some(snapshot));
        context.deadline.set(deadline);
        // SAFETY: `Self` drops the handle before the context.
        let handle = unsafe { open_handle(&context, page_size) };
        context.check_volume()?;
        let handle = handle.map_err(|error| context.take_cause().unwrap_or(error.into()))?;
        let schema_cookie = context.file.borrow().read_schema_cookie()?;
        context.file.borrow_mut().schema_cookie = Some(schema_cookie);
        let mut connection = Self {
            statements: RefCell::new(LruCache::new(STATEMENT_CACHE_CAPACITY)),
            state_addresses: StateAddresses::new(&handle, &context),
            handle,
            context,
            schema,
            initial_memory_bytes: 0,
            initial_fingerprint: 0,
            settings: Cell::new(DEFAULT_SETTINGS),
            is_schema_verified: Cell::new(true),
            renames: RefCell::default(),
            dropped_parents: RefCell::default(),
            result_charge: RefCell::default(),
            requires_transaction: Cell::new(false),
        };
        connection.initialize_reuse();
        Ok(connection)
    }

    pub fn get_snapshot(&self) -> Option<Arc<dyn Snapshot>> {
        self.context.file.borrow().get_snapshot().cloned()
    }

    /// Sets the state that the next transaction reads. It fails while SQLite still uses the current one.
    pub fn set_snapshot(&self, snapshot: Arc<dyn Snapshot>) -> Result<(), Error> {
        if self.is_pinned() || self.has_leaked_handle() {
            let message =
                "the snapshot cannot change while SQLite has a transaction or a handle open";
            return Err(VolumeError::Failed(message.to_owned()).into());
        }
        self.replace_snapshot(Some(snapshot));
        Ok(())
    }

    /// Ends a request. A transaction that is open keeps its snapshot, or after `take_changes` continues on
    /// the result of `get_published_snapshot`, which has exactly those changes.
    pub fn release_snapshot(&self, get_published_snapshot: impl FnOnce() -> Arc<dyn Snapshot>) {
        if !self.is_pinned() {
            self.replace_snapshot(None);
        } else if self.get_snapshot().is_none() {
            self.replace_snapshot(Some(get_published_snapshot()));
        }
    }

    fn replace_snapshot(&self, snapshot: Option<Arc<dyn Snapshot>>) {
        // SQLite validates its page cache by the file's change counter, which does not identify a state: an empty
        // file has none, and a restore can repeat one.
        let cached_id = self.context.file.borrow().cached_transaction_id;
        if snapshot.as_ref().zip(cached_id).is_some_and(|(new, id)| new.get_transaction_id() != id)
        {
            self.release_page_cache();
        }
        self.context.file.borrow_mut().set_snapshot(snapshot);
        self.is_schema_verified.set(self.is_pinned());
    }

    pub(crate) fn release_page_cache(&self) {
        scope::enter(&self.context, || drop(self.handle.release_memory()));
    }

    /// Allows or refuses new write transactions. The caller must hold the database's write lock, and
    /// the snapshot must be the latest.
    pub fn set_writable(&self, is_writable: bool) {
        self.context.file.borrow_mut().is_writable = is_writable;
    }

    pub fn set_max_size(&self, max_size_bytes: u64) {
        self.context.file.borrow_mut().max_size_bytes = max_size_bytes;
        self.context.meter.max_database_bytes.store(max_size_bytes, Relaxed);
    }

    /// Sets the monotonic time at which statements fail with `Error::Timeout`.
    pub fn set_deadline(&self, deadline: Duration) {
        self.context.deadline.set(deadline);
        self.context.reset_work();
    }

    /// Returns a flag that makes statements fail with `Error::Timeout` while it is set.
    pub fn get_cancellation_flag(&self) -> &Arc<CancellationFlag> {
        &self.context.cancellation
    }

    pub fn is_autocommit(&self) -> bool {
        self.handle.is_autocommit()
    }

    /// Returns whether the open transaction has read or written the database.
    pub fn is_pinned(&self) -> bool {
        self.context.file.borrow().get_lock_level() >= ffi::SQLITE_LOCK_SHARED
    }

    /// Unpins the snapshot, unless the transaction has written or a statement is active.
    pub fn end_read_transaction(&self) {
        // SAFETY: The handle is open.
        scope::enter(&self.context, || unsafe {
            extension::flotilla_end_read_transaction(self.get_handle())
        });
    }

    /// Returns whether SQLite has no transaction, active statement or blob handle.
    pub(crate) fn is_idle(&self) -> bool {
        // SAFETY: The handle is open.
        !self.is_pinned() && unsafe { extension::flotilla_is_idle(self.get_handle()) } != 0
    }

    /// Returns whether a virtual table has kept a statement or a blob handle after its transaction. The
    /// connection cannot leave its snapshot then, and must be closed at the end of the request.
    pub fn has_leaked_handle(&self) -> bool {
        self.is_autocommit() && !self.is_idle()
    }

    /// Returns whether the open transaction is a write transaction.
    pub fn is_writing(&self) -> bool {
        self.context.file.borrow().get_lock_level() >= ffi::SQLITE_LOCK_RESERVED
    }

    pub fn has_unpublished_commits(&self) -> bool {
        self.context.file.borrow().has_commits()
    }

    /// Returns the combined effect of the commits since `set_snapshot`. The caller then either publishes
    /// it and sets the resulting snapshot, or drops the connection, whose caches hold that state.
    pub fn take_changes(&self) -> Option<PageChanges> {
        self.context.file.borrow_mut().take_changes()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.context.meter.get_reserved_bytes()
    }

    /// Compiles `sql`, which must be one statement.
    pub fn prepare(&self, sql: &str, preparation: Preparation) -> Result<Statement<'_>, Error> {
        self.verify_schema()?;
        self.reset_foreign_key_state()?;
        if preparation == Preparation::Cached && sql.len() <= MAX_CACHED_SQL_BYTES {
            let entry = self.statements.borrow_mut().remove_entry(sql);
            let (key, statement) = match entry {
                Some(entry) => entry,
                None => (sql.into(), RawStatement::prepare(self, sql)?.into()),
            };
            statement.raw.prefetch_program();
            return Ok(Statement::new(self, statement, Some(key)));
        }
        let prepare = || RawStatement::prepare(self, sql);
        let statement = match preparation {
            Preparation::Description => self.run_in_mode(Mode::Description, prepare),
            _ => prepare(),
        };
        let statement = statement.map(|statement| Statement::new(self, statement, None));
        if preparation == Preparation::Uncached {
            // A pragma or a new root page shows the freelist, which the read set ignores.
            self.context.file.borrow_mut().read_set = None;
            if !statement.as_ref().is_ok_and(Statement::is_read_only) {
                // The authorizer sees nothing of some statements, such as `ANALYZE sqlite_schema`.
                self.context.restrict_reuse(Reuse::Never);
                self.statements.borrow_mut().clear();
            }
        }
        statement
    }

    /// Runs one statement and returns its rows.
    pub fn query(&self, sql: &str, arguments: &[ValueRef]) -> Result<Vec<Vec<Value>>, Error> {
        self.verify_schema()?;
        self.reset_foreign_key_state()?;
        let mut statement = Statement::new(self, RawStatement::prepare(self, sql)?, None);
        for (index, argument) in arguments.iter().enumerate() {
            statement.bind(index, *argument)?;
        }
        let mut rows = Vec::new();
        while statement.step()? {
            let get_value = |index| {
                let value = statement.get_value(index)?;
                if let Some(charge) = &mut *self.result_charge.borrow_mut() {
                    charge.add_bytes(
                        2 * size_of::<Value>() + value.as_bytes().map_or(0, <[u8]>::len),
                    )?;
                }
                Ok(match value {
                    ValueRef::Null => Value::Null,
                    ValueRef::Integer(integer) => Value::Integer(integer),
                    ValueRef::Real(float) => Value::Real(float),
                    ValueRef::Text(text) => Value::Text(String::from_utf8_lossy(text).into()),
                    ValueRef::Blob(blob) => Value::Blob(blob.into()),
                })
            };
            rows.push(
                (0..statement.get_column_count()).map(get_value).collect::<Result<_, Error>>()?,
            );
        }
        Ok(rows)
    }

    /// Runs `function`, until whose end each result of `query` counts against the memory limit.
    pub fn run_with_metered_results<T>(&self, function: impl FnOnce() -> T) -> T {
        self.result_charge.replace(Some(Charge::new(self.context.meter.clone())));
        let output = function();
        self.result_charge.take();
        output
    }

    /// Runs `function`, whose calls fail once the open transaction has ended. SQLite can roll back for an error that
    /// it then ignores, and the next statements would autocommit.
    pub fn run_in_open_transaction<T>(&self, function: impl FnOnce() -> T) -> T {
        self.requires_transaction.set(true);
        let output = function();
        self.requires_transaction.set(false);
        output
    }

    /// Yields, and fails after the deadline or a cancellation. It is for long computations between statements.
    pub fn check_progress(&self) -> Result<(), Error> {
        match self.context.check_progress() {
            true => Ok(()),
            false => Err(self.context.take_cause().unwrap_or(Error::Timeout)),
        }
    }

    /// Runs `function`, whose statements may edit `sqlite_master` and use every pragma.
    pub fn run_with_writable_schema<T>(&self, function: impl FnOnce() -> T) -> Result<T, Error> {
        self.context.restrict_reuse(Reuse::Never);
        let configure = |is_writable: bool| {
            self.handle.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, !is_writable)?;
            self.handle.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, is_writable)
        };
        configure(true)?;
        let output = self.run_in_mode(Mode::Privileged, function);
        configure(false)?;
        Ok(output)
    }

    /// Runs `function`, whose statements fire no triggers, not even temporary ones.
    pub fn run_without_triggers<T>(&self, function: impl FnOnce() -> T) -> Result<T, Error> {
        self.context.restrict_reuse(Reuse::Never);
        self.handle.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
        let output = function();
        self.handle.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, true)?;
        Ok(output)
    }

    /// Runs `function`, whose statements check no foreign key and run no action.
    pub fn run_without_foreign_keys<T>(&self, function: impl FnOnce() -> T) -> Result<T, Error> {
        let was_enabled = self.handle.db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY)?;
        self.handle.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
        let output = function();
        self.handle.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, was_enabled)?;
        Ok(output)
    }

    /// Discards the cached schema and statements. The next statement reads the schema again.
    /// In a write transaction, a savepoint must first have made the virtual tables write their pending changes.
    pub fn reset_schema(&self) -> Result<(), Error> {
        self.statements.borrow_mut().clear();
        let prepare = || RawStatement::prepare(self, "PRAGMA writable_schema = RESET");
        self.run_in_mode(Mode::Privileged, prepare)?;
        self.context.file.borrow_mut().statistics_transaction_id = 0;
        Ok(())
    }

    /// Runs `function`, whose statements are short or free memory, without the deadline and the memory
    /// limit.
    pub fn run_without_limits<T>(&self, function: impl FnOnce() -> T) -> T {
        let deadline = self.context.deadline.replace(Duration::MAX);
        self.context.meter.set_enforced(false);
        let output = function();
        self.context.meter.set_enforced(true);
        self.context.deadline.set(deadline);
        output
    }

    /// Rolls back the open transaction, if any.
    pub fn roll_back(&self) -> Result<(), Error> {
        if !self.is_autocommit() {
            self.run_without_limits(|| self.query("ROLLBACK", &[]))?;
        }
        Ok(())
    }

    /// Replaces the state of the connection's previous user.
    pub fn load_session(&self, session: &Session) -> Result<(), Error> {
        debug_assert_eq!(self.context.with_state(|state| state.initial_foreign_keys), 0);
        let settings = self.read_settings()?;
        for (index, name) in SETTING_NAMES.iter().enumerate() {
            let value = (session.settings >> index) & 1;
            if value != (settings >> index) & 1 {
                self.query(&format!("PRAGMA {name} = {value}"), &[])?;
            }
        }
        if session.settings & CASE_SENSITIVE_LIKE == 0
            && std::mem::take(&mut self.context.authorizer.borrow_mut().has_redefined_like)
        {
            self.statements.borrow_mut().clear();
            // SAFETY: The handle is open, and no statement refers to the functions.
            unsafe { extension::flotilla_restore_builtin_like(self.get_handle()) };
        }
        if session.connection_pragmas != 0 {
            self.context.authorizer.borrow_mut().has_private_state = true;
            // SAFETY: The handle is open.
            unsafe {
                extension::flotilla_set_connection_pragmas(
                    self.get_handle(),
                    session.connection_pragmas,
                );
            }
        }
        self.settings.set(session.settings & !EXPLICIT_FOREIGN_KEYS);
        self.context.authorizer.borrow_mut().has_changed_settings = false;
        self.context.file.borrow_mut().commit_count = session.commit_count;
        let is_default = session.settings & EXPLICIT_FOREIGN_KEYS == 0;
        self.context.with_state(|state| state.has_default_foreign_keys = is_default.into());
        let (count, total) = (session.change_count as i64, session.total_change_count as i64);
        // SAFETY: The handle is open.
        unsafe {
            ffi::sqlite3_set_last_insert_rowid(self.get_handle(), session.last_insert_rowid);
            // A client can put any total in its baton, and SQLite's addition must not overflow.
            extension::flotilla_set_change_counts(
                self.get_handle(),
                count,
                total & (i64::MAX >> 1),
            );
        }
        Ok(())
    }

    fn read_settings(&self) -> Result<u16, Error> {
        if std::mem::take(&mut self.context.authorizer.borrow_mut().has_changed_settings) {
            let mut settings = 0;
            for (index, name) in SETTING_NAMES.iter().enumerate() {
                let rows =
                    self.run_without_limits(|| self.query(&build_setting_query(name), &[]))?;
                settings |= u16::from(rows == [[Value::Integer(1)]]) << index;
            }
            self.settings.set(settings);
        }
        Ok(self.settings.get())
    }

    pub fn save_session(&self) -> Result<Session, Error> {
        self.reset_foreign_key_state()?;
        let is_default = self.context.with_state(|state| state.has_default_foreign_keys != 0);
        // A session outlives its connection only without the open transaction, whose `SUSPEND` then ends.
        let settings = match self.context.with_state(|state| state.initial_foreign_keys) {
            0 => self.read_settings()?,
            value => self.read_settings()? & !FOREIGN_KEYS | u16::from(value > 0),
        };
        Ok(Session {
            settings: settings | if is_default { 0 } else { EXPLICIT_FOREIGN_KEYS },
            connection_pragmas: (self.get_connection_pragmas() % (1 << CONNECTION_PRAGMA_BITS))
                as u32,
            commit_count: self.context.file.borrow().commit_count,
            last_insert_rowid: self.get_last_insert_rowid(),
            change_count: self.get_change_count(),
            total_change_count: self.get_total_change_count(),
        })
    }

    fn get_connection_pragmas(&self) -> u64 {
        // SAFETY: The handle is open.
        unsafe { extension::flotilla_get_connection_pragmas(self.get_handle()) }
    }

    pub fn get_usage(&self) -> Usage {
        let replaced_row_count = self.context.with_state(|state| state.replaced_row_count as u64);
        Usage {
            read_row_count: self.context.with_state(|state| state.read_row_count as u64),
            written_row_count: self.get_total_change_count() + replaced_row_count,
            time: self.context.runtime.borrow().get_monotonic_time(),
        }
    }

    pub fn get_last_insert_rowid(&self) -> i64 {
        self.handle.last_insert_rowid()
    }

    pub fn set_last_insert_rowid(&self, rowid: i64) {
        // SAFETY: The handle is open.
        unsafe { ffi::sqlite3_set_last_insert_rowid(self.get_handle(), rowid) };
    }

    /// Returns the number of rows that the last INSERT, UPDATE or DELETE changed.
    pub fn get_change_count(&self) -> u64 {
        self.handle.changes()
    }

    pub(crate) fn get_total_change_count(&self) -> u64 {
        self.handle.total_changes()
    }

    /// Returns whether the connection has temporary objects, or pragmas that its `Session` cannot restore.
    pub fn has_temporary_state(&self) -> Result<bool, Error> {
        let pragmas = self.get_connection_pragmas();
        if pragmas >> CONNECTION_PRAGMA_BITS != 0 {
            return Ok(true);
        }
        if !self.context.authorizer.borrow().has_used_temporary_schema {
            return Ok(false);
        }
        let object_query = "SELECT EXISTS (SELECT 1 FROM temp.sqlite_master)".to_owned();
        let header_queries = HEADER_PRAGMAS.iter().map(|name| format!("PRAGMA temp.{name}"));
        let mut has_state = false;
        for sql in std::iter::once(object_query).chain(header_queries) {
            has_state = has_state
                || self.run_without_limits(|| self.query(&sql, &[]))? != [[Value::Integer(0)]];
        }
        // Outside a transaction, the end of a query clears `defer_foreign_keys`.
        if self.get_connection_pragmas() != pragmas {
            // SAFETY: The handle is open.
            unsafe {
                extension::flotilla_set_connection_pragmas(self.get_handle(), pragmas as u32)
            };
        }
        Ok(has_state)
    }

    pub(crate) fn get_handle(&self) -> *mut ffi::sqlite3 {
        // SAFETY: The pointer is used only while `self` is borrowed.
        unsafe { self.handle.handle() }
    }

    /// Runs `function`, which calls SQLite and returns its result code.
    pub(crate) fn call(&self, function: impl FnOnce() -> c_int) -> Result<c_int, Error> {
        let code = scope::enter(&self.context, function);
        self.context.has_call_committed.set(false);
        let cause = self.context.take_cause();
        self.context.check_volume()?;
        self.context.restrict_reuse(Reuse::from_result_code(code));
        if matches!(code, ffi::SQLITE_OK | ffi::SQLITE_ROW | ffi::SQLITE_DONE) {
            if self.requires_transaction.get() && self.is_autocommit() {
                return Err(cause.unwrap_or_else(|| {
                    Error::new(ffi::SQLITE_ABORT, "SQLite rolled back the transaction")
                }));
            }
            return match cause {
                // A read can spill a page past the size limit, which `PRAGMA integrity_check` reports as damage.
                Some(cause) if code == ffi::SQLITE_ROW && cause.get_code() == ffi::SQLITE_FULL => {
                    Err(cause)
                }
                _ => Ok(code),
            };
        }
        // SAFETY: The handle is open.
        unsafe { extension::flotilla_clear_interrupt(self.get_handle()) };
        // SAFETY: The handle is open. The message is a C string, valid until the next call.
        let message = unsafe { CStr::from_ptr(ffi::sqlite3_errmsg(self.get_handle())) };
        // SAFETY: The handle is open.
        let extended_code = unsafe { ffi::sqlite3_extended_errcode(self.get_handle()) };
        let code = if extended_code & 0xff == code { extended_code } else { code };
        Err(cause.unwrap_or_else(|| Error::new(code, message.to_string_lossy())))
    }

    pub(crate) fn run_in_mode<T>(&self, mode: Mode, function: impl FnOnce() -> T) -> T {
        let previous_mode = std::mem::replace(&mut self.context.authorizer.borrow_mut().mode, mode);
        let output = function();
        self.context.authorizer.borrow_mut().mode = previous_mode;
        output
    }

    /// Reloads the cached schema if it belongs to another snapshot. SQLite checks that only when a
    /// statement runs, so a description or a compile error could show an older or a newer schema.
    pub(crate) fn verify_schema(&self) -> Result<(), Error> {
        if self.is_schema_verified.get() {
            return Ok(());
        }
        let cookie = Some(self.context.file.borrow().read_schema_cookie()?);
        let has_later_statistics = {
            let file = self.context.file.borrow();
            file.statistics_transaction_id > file.get_transaction_id()
        };
        let has_other_schema = cookie != self.context.file.borrow().schema_cookie;
        if has_other_schema {
            self.context.restrict_reuse(Reuse::Never);
        }
        // With later statistics a plan, and with it the order of rows, would show a commit that may not be durable.
        if has_other_schema || has_later_statistics {
            self.flush_virtual_tables()?;
            self.reset_schema()?;
            self.context.file.borrow_mut().schema_cookie = cookie;
        }
        self.is_schema_verified.set(true);
        Ok(())
    }

    /// Makes full-text tables write the rows that the open transaction has kept in memory.
    pub fn flush_virtual_tables(&self) -> Result<(), Error> {
        if self.is_autocommit() {
            return Ok(());
        }
        let rowid = self.get_last_insert_rowid();
        let (count, total) = (self.handle.changes() as i64, self.handle.total_changes() as i64);
        // The rows precede `PRAGMA query_only`.
        // SAFETY: The handle is open.
        let is_query_only = unsafe { extension::flotilla_replace_query_only(self.get_handle(), 0) };
        let result =
            ["SAVEPOINT flotilla_flush", "RELEASE flotilla_flush"].iter().try_for_each(|sql| {
                Statement::new(self, RawStatement::prepare(self, sql)?, None).step().map(drop)
            });
        // The modules' statements are not the client's.
        // SAFETY: The handle is open.
        unsafe {
            extension::flotilla_replace_query_only(self.get_handle(), is_query_only);
            ffi::sqlite3_set_last_insert_rowid(self.get_handle(), rowid);
            extension::flotilla_set_change_counts(self.get_handle(), count, total);
        }
        result
    }
}

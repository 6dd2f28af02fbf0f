//! Decides who may use a connection next (journal/schema-sharing.md).
//!
//! Nothing is reset to make a connection shareable. Its `Reuse` starts at the widest value and only narrows, and
//! each rule lists what is harmless, so that anything unforeseen closes the connection.

use std::ffi::c_int;
use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::Runtime;
use rusqlite::ffi;

use crate::session::SETTING_NAMES;
use crate::{Connection, Error, MemoryAccount, Schema, Snapshot, extension, relocation};

/// Enough for BEGIN, COMMIT and a database's two most frequent statements.
const TRIMMED_STATEMENT_COUNT: usize = 4;
/// The statements of an idle connection take memory from the schemas of others.
const MAX_SHARED_STATEMENT_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reuse {
    /// The parsed schema may differ from the stored one. Only the current stream may continue.
    Never,
    /// The connection may hold settings, or values from its database's rows.
    SameDatabase,
    /// The connection equals a new one on any database with its `SchemaDigest`.
    EqualSchema,
}

impl Reuse {
    /// For an action code of the authorizer.
    pub(crate) fn from_action(action: c_int) -> Self {
        match action {
            ffi::SQLITE_SELECT
            | ffi::SQLITE_READ
            | ffi::SQLITE_RECURSIVE
            | ffi::SQLITE_FUNCTION
            | ffi::SQLITE_INSERT
            | ffi::SQLITE_UPDATE
            | ffi::SQLITE_DELETE
            | ffi::SQLITE_TRANSACTION
            | ffi::SQLITE_SAVEPOINT => Self::EqualSchema,
            _ => Self::Never,
        }
    }

    /// For a pragma that SQLite compiles. `Connection::prepare` narrows the reuse further if it writes.
    pub(crate) fn from_pragma(name: &[u8], argument: Option<&[u8]>) -> Self {
        let is_any = |text: &[u8], words: &[&str]| {
            words.iter().any(|word| text.eq_ignore_ascii_case(word.as_bytes()))
        };
        // Applications send these on each stream. A shareable connection has foreign keys on already.
        let is_harmless = match argument {
            None => is_any(name, SETTING_NAMES) || is_any(name, &["user_version"]),
            Some(value) => is_any(name, &["foreign_keys"]) && is_any(value, &["1", "on", "true"]),
        };
        if is_harmless { Self::EqualSchema } else { Self::SameDatabase }
    }

    /// For the result code of a call into SQLite.
    pub(crate) fn from_result_code(code: c_int) -> Self {
        match code & 0xff {
            ffi::SQLITE_OK | ffi::SQLITE_ROW | ffi::SQLITE_DONE | ffi::SQLITE_CONSTRAINT => {
                Self::EqualSchema
            }
            ffi::SQLITE_ERROR | ffi::SQLITE_BUSY | ffi::SQLITE_MISMATCH => Self::SameDatabase,
            _ => Self::Never,
        }
    }
}

impl Connection {
    /// Returns whether the stream can give up the connection, because its `Session` has all its state.
    pub fn is_releasable(&self) -> bool {
        let authorizer = self.context.authorizer.borrow();
        self.is_autocommit()
            && !authorizer.has_private_state
            && !authorizer.has_used_temporary_schema
    }

    pub fn get_reuse(&self) -> Reuse {
        // A query can open the schema `temp`, which `PRAGMA database_list` then shows.
        // SAFETY: The handle is open.
        let has_temporary_database =
            unsafe { extension::flotilla_has_temporary_database(self.get_handle()) } != 0;
        let has_initial_schema =
            self.context.file.borrow().schema_cookie == Some(self.schema.cookie);
        match self.is_idle()
            && self.is_releasable()
            && has_initial_schema
            && !has_temporary_database
        {
            true => self.context.get_reuse(),
            false => Reuse::Never,
        }
    }

    /// Undoes the transaction of a run that has ended with `VolumeError::Deferred`. Returns false if the connection must be
    /// closed. Opening another one would parse the schema for each miss.
    pub fn reset_after_deferred_read(&self) -> bool {
        self.context.clear_deferred_error();
        // A virtual table may keep what it has read or buffered.
        if !self.schema.is_plain
            || self.has_unpublished_commits()
            || self.context.get_reuse() == Reuse::Never
            || self.roll_back().is_err()
            || self.get_reuse() == Reuse::Never
        {
            return false;
        }
        self.release_page_cache();
        true
    }

    /// Returns whether a statement since the last call may have changed the schema or its statistics.
    pub fn take_schema_invalidation(&self) -> bool {
        self.context.has_invalidated_schema.take()
    }

    /// Returns the schema that `open` or `attach` got.
    pub fn get_schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// Gives a detached connection to the database whose `snapshot` has `schema`, as far as `get_reuse` allows.
    /// After an error, the caller drops the connection.
    pub fn attach(
        &mut self,
        runtime: &Runtime,
        account: &Arc<MemoryAccount>,
        snapshot: Arc<dyn Snapshot>,
        schema: Arc<Schema>,
    ) -> Result<(), Error> {
        self.context.deadline.set(Duration::MAX);
        let is_same_database = Arc::ptr_eq(&self.schema, &schema);
        if !is_same_database {
            self.context.runtime.replace(runtime.clone());
            // The time of a cache hit would show which SQL texts another tenant has run.
            self.statements.get_mut().clear();
            let cached_id = self.context.file.borrow().cached_transaction_id;
            assert_eq!(cached_id, None, "the connection has pages of another database");
        }
        let max_bytes = account.get_statement_cache_limit();
        if self.get_memory_bytes() > max_bytes {
            self.release_page_cache();
            self.evict_statements(max_bytes);
        }
        self.context.meter.set_account(account)?;
        self.set_snapshot(snapshot)?;
        if is_same_database {
            return Ok(());
        }
        assert_eq!(self.get_reuse(), Reuse::EqualSchema, "the connection cannot change its schema");
        self.context.file.borrow_mut().schema_cookie = Some(schema.cookie);
        let source = std::mem::replace(&mut self.schema, schema.clone());
        // SAFETY: The handle is open and idle, and has run nothing that changes its parsed schema.
        unsafe {
            relocation::schedule_relocation(&self.context, self.get_handle(), source, schema)
        };
        Ok(())
    }

    /// Drops the snapshot and what the last transaction has left, and moves the memory to `account`. Every
    /// connection passes here on its way to another stream.
    pub fn detach(&self, account: &Arc<MemoryAccount>) -> Result<(), Error> {
        let reuse = self.get_reuse();
        assert_ne!(reuse, Reuse::Never, "the connection must be closed");
        self.reset_foreign_key_state()?;
        self.context.file.borrow_mut().set_snapshot(None);
        if reuse == Reuse::EqualSchema {
            self.evict_statements(self.initial_memory_bytes + MAX_SHARED_STATEMENT_BYTES);
        }
        Ok(self.context.meter.set_account(account)?)
    }

    /// Returns the commit of its database to which the cached pages belong.
    pub fn get_cached_transaction_id(&self) -> Option<u64> {
        self.context.file.borrow().cached_transaction_id
    }

    /// Drops every page of a detached connection, which another database may then `attach`.
    pub fn clear_page_cache(&self) {
        self.release_page_cache();
        self.context.file.borrow_mut().clear_cache();
        if self.get_reuse() == Reuse::EqualSchema {
            debug_assert_eq!(
                self.compute_fingerprint(),
                self.initial_fingerprint,
                "a shareable connection must equal a new one"
            );
        }
    }

    /// Drops compiled statements until the connection has at most `max_bytes`.
    fn evict_statements(&self, max_bytes: usize) {
        let mut statements = self.statements.borrow_mut();
        while self.get_memory_bytes() > max_bytes && statements.remove_lru().is_some() {}
    }

    /// Drops most compiled statements.
    pub fn trim_statement_cache(&self) {
        let mut statements = self.statements.borrow_mut();
        while statements.len() > TRIMMED_STATEMENT_COUNT {
            statements.remove_lru();
        }
    }

    /// Records the state of a new connection, which has parsed its schema.
    pub(crate) fn initialize_reuse(&mut self) {
        // SQLite disables an index with an unknown collation at its first use.
        // SAFETY: The handle is open.
        let has_added_collations =
            unsafe { extension::flotilla_has_added_collations(self.get_handle()) } != 0;
        if self.schema.get_digest().is_none() || has_added_collations {
            self.context.restrict_reuse(Reuse::SameDatabase);
        }
        self.release_page_cache();
        self.initial_memory_bytes = self.get_memory_bytes();
        if cfg!(debug_assertions) {
            self.initial_fingerprint = self.compute_fingerprint();
        }
    }

    fn compute_fingerprint(&self) -> u64 {
        // SAFETY: The handle is open.
        unsafe { extension::flotilla_compute_fingerprint(self.get_handle()) }
    }
}

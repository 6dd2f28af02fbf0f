//! Corrects SQLite's count of deferred foreign key violations, which decides whether a transaction commits.
//!
//! By default, dropping or renaming a parent table ignores foreign keys, and so adds and removes violations
//! without counting them (journal/foreign-key-default.md).

use std::sync::Arc;

use rusqlite::ffi;
use rusqlite::types::{Value, ValueRef};

use crate::statement::{RawStatement, Statement};
use crate::{Connection, Error, MemoryAccount, Schema, extension};

/// Returns a sorted key for each violation: its row, with the root page, which a rename keeps, for the table.
/// The parameter tells whether the children of a table that does not exist count.
const LIST_VIOLATIONS: &str = "SELECT CAST(json_array(list.name, child.rootpage, violation.rowid) AS BLOB)
    FROM pragma_database_list AS list, pragma_foreign_key_check(NULL, list.name) AS violation
    LEFT JOIN main.sqlite_master AS child ON child.type = 'table' AND child.name = violation.\"table\"
    WHERE ?1 OR list.name = 'main'
        AND lower(violation.parent) IN (SELECT lower(name) FROM main.sqlite_master WHERE type = 'table')
    ORDER BY 1";

/// The rows of `LIST_VIOLATIONS`.
struct Violations<'a> {
    statement: Statement<'a>,
    has_row: bool,
}

impl Violations<'_> {
    fn get_key(&self) -> Result<Option<&[u8]>, Error> {
        let value = self.has_row.then(|| self.statement.get_value(0)).transpose()?;
        Ok(value.and_then(|value| value.as_blob().ok()))
    }

    fn step(&mut self) -> Result<(), Error> {
        self.has_row = self.statement.step()?;
        Ok(())
    }
}

impl Connection {
    /// Call it before a statement that can commit. `account` is that of the connection.
    pub fn recount_deferred_violations(&self, account: &Arc<MemoryAccount>) -> Result<(), Error> {
        let (has_skipped_keys, has_counted_violations) = self.context.with_state(|state| {
            (state.has_skipped_foreign_keys != 0, state.has_counted_violations != 0)
        });
        if !has_skipped_keys || self.is_autocommit() {
            return Ok(());
        }
        // By itself, neither a plain drop nor a key without a matching unique index fails a commit.
        let count = match self.list_violations(has_counted_violations) {
            Err(error) if !has_counted_violations && error.get_code() == ffi::SQLITE_ERROR => 0,
            violations => self.count_new_violations(violations?, account)?,
        };
        // SAFETY: The handle is open.
        unsafe { extension::flotilla_set_violation_count(self.get_handle(), count) };
        Ok(())
    }

    fn list_violations(&self, includes_missing_parents: bool) -> Result<Violations<'_>, Error> {
        self.verify_schema()?;
        let mut statement =
            Statement::new(self, RawStatement::prepare(self, LIST_VIOLATIONS)?, None);
        statement.bind(0, ValueRef::Integer(includes_missing_parents.into()))?;
        // The sort makes the first step run the whole check.
        self.context.with_state(|state| state.is_recounting_violations = 1);
        let has_row = statement.step();
        self.context.with_state(|state| state.is_recounting_violations = 0);
        Ok(Violations { statement, has_row: has_row? })
    }

    /// Counts those of `violations` that do not precede the open transaction.
    fn count_new_violations(
        &self,
        mut violations: Violations,
        account: &Arc<MemoryAccount>,
    ) -> Result<i64, Error> {
        if !violations.has_row {
            return Ok(0);
        }
        let connection = self.open_initial_state(account)?;
        // Without its table, a parent row may only have been missing between two steps of a rebuild.
        let mut old_violations = match connection.list_violations(false) {
            // A key had no matching unique index.
            Err(error) if error.get_code() == ffi::SQLITE_ERROR => return Ok(1),
            result => result?,
        };
        let mut count = 0;
        while let Some(key) = violations.get_key()? {
            while old_violations.get_key()?.is_some_and(|old_key| old_key < key) {
                old_violations.step()?;
            }
            if old_violations.get_key()? == Some(key) {
                old_violations.step()?;
            } else {
                count += 1;
            }
            violations.step()?;
        }
        Ok(count)
    }

    /// Opens a connection on the state before the open transaction, which defers the same keys.
    fn open_initial_state(&self, account: &Arc<MemoryAccount>) -> Result<Self, Error> {
        let runtime = self.context.runtime.borrow().clone();
        let page_size = self.context.file.borrow().get_page_size();
        let snapshot = self.context.file.borrow().create_committed_snapshot()?;
        let schema = Arc::new(Schema::read(&*snapshot, &|| runtime.yield_blocking())?);
        let connection = Self::open(runtime, account, page_size, snapshot, schema)?;
        connection.set_deadline(self.context.deadline.get());
        connection.query("BEGIN", &[])?;
        if self.context.with_state(|state| state.has_kept_violations != 0)
            || self.query("PRAGMA defer_foreign_keys", &[])? == [[Value::Integer(1)]]
        {
            connection.query("PRAGMA defer_foreign_keys = ON", &[])?;
        }
        Ok(connection)
    }

    /// Call it before each statement, so that a new transaction starts with a reliable count.
    pub(crate) fn clear_skipped_foreign_keys(&self) {
        if self.is_autocommit() {
            self.context.with_state(|state| {
                (state.has_skipped_foreign_keys, state.has_kept_violations) = (0, 0);
            });
        }
    }
}

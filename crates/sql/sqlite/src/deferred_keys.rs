//! Corrects SQLite's count of deferred foreign key violations, which decides whether a transaction commits.
//!
//! By default, dropping or renaming a parent table ignores foreign keys, and so adds and removes violations
//! without counting them (journal/foreign-key-default.md).

use std::sync::Arc;

use rusqlite::ffi;
use rusqlite::types::{Value, ValueRef};

use crate::meter::Charge;
use crate::statement::{RawStatement, Statement};
use crate::{Connection, Error, MemoryAccount, Schema, extension};

/// Returns the row of each violation. Its table is identified by the root page, which a rename keeps.
/// The parameter tells whether the children of a table that does not exist count.
const LIST_VIOLATIONS: &str = "SELECT iif(list.name = 'main', child.rootpage), violation.rowid
    FROM pragma_database_list AS list, pragma_foreign_key_check(NULL, list.name) AS violation
    LEFT JOIN main.sqlite_master AS child ON child.type = 'table' AND child.name = violation.\"table\"
    WHERE ?1 OR list.name = 'main'
        AND lower(violation.parent) IN (SELECT lower(name) FROM main.sqlite_master WHERE type = 'table')";

/// The sorted rows of `LIST_VIOLATIONS`, with 0 for NULL.
struct Violations {
    keys: Vec<[i64; 2]>,
    charge: Charge,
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

    fn list_violations(&self, includes_missing_parents: bool) -> Result<Violations, Error> {
        self.verify_schema()?;
        let mut statement =
            Statement::new(self, RawStatement::prepare(self, LIST_VIOLATIONS)?, None);
        statement.bind(0, ValueRef::Integer(includes_missing_parents.into()))?;
        let mut violations =
            Violations { keys: Vec::new(), charge: Charge::new(self.context.meter.clone()) };
        let mut read_keys = || -> Result<(), Error> {
            while statement.step()? {
                let get_integer =
                    |index| statement.get_value(index).map(|value| value.as_i64().unwrap_or(0));
                violations.keys.push([get_integer(0)?, get_integer(1)?]);
                violations.charge.grow(violations.keys.capacity() * size_of::<[i64; 2]>())?;
            }
            Ok(())
        };
        self.context.with_state(|state| state.is_recounting_violations = 1);
        let result = read_keys();
        self.context.with_state(|state| state.is_recounting_violations = 0);
        result?;
        violations.keys.sort_unstable();
        Ok(violations)
    }

    /// Counts those of `violations` that do not precede the open transaction.
    fn count_new_violations(
        &self,
        violations: Violations,
        account: &Arc<MemoryAccount>,
    ) -> Result<i64, Error> {
        if violations.keys.is_empty() {
            return Ok(0);
        }
        // Without its table, a parent row may only have been missing between two steps of a rebuild.
        let old_violations = match self.open_initial_state(account)?.list_violations(false) {
            // A key had no matching unique index.
            Err(error) if error.get_code() == ffi::SQLITE_ERROR => {
                return Ok(violations.keys.len() as i64);
            }
            result => result?,
        };
        let mut old_keys = old_violations.keys.iter().peekable();
        let is_new = |key: &&[i64; 2]| {
            while old_keys.next_if(|old_key| old_key < key).is_some() {}
            old_keys.next_if_eq(key).is_none()
        };
        Ok(violations.keys.iter().filter(is_new).count() as i64)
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

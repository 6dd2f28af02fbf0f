//! Corrects SQLite's count of deferred foreign key violations, which decides whether a transaction commits.
//!
//! By default, dropping or renaming a parent table ignores foreign keys, and so adds and removes violations
//! without counting them (journal/foreign-key-default.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use rusqlite::ffi;
use rusqlite::types::Value;

use crate::{Connection, Error, MemoryAccount, Schema, extension};

/// By the schema, the child table and the parent table.
type ViolationCounts = BTreeMap<String, i64>;

const COUNT_VIOLATIONS: &str = "SELECT lower(json_array(list.name, \"table\", parent)), count(*)
    FROM pragma_database_list AS list, pragma_foreign_key_check(NULL, list.name) GROUP BY 1";

impl Connection {
    /// Call it before a statement that can commit. `account` is that of the connection.
    pub fn recount_deferred_violations(&self, account: &Arc<MemoryAccount>) -> Result<(), Error> {
        let is_count_unreliable = self.context.with_state(|state| {
            state.has_skipped_foreign_keys != 0 && state.has_counted_violations != 0
        });
        if !is_count_unreliable || self.is_autocommit() {
            return Ok(());
        }
        let counts = self.count_violations()?;
        let initial_counts = match counts.is_empty() {
            true => ViolationCounts::new(),
            false => self.count_initial_violations(account)?,
        };
        let get_increase =
            |(key, count)| i64::max(0, count - initial_counts.get(key).unwrap_or(&0));
        let count = counts.iter().map(get_increase).sum();
        // SAFETY: The handle is open.
        unsafe { extension::flotilla_set_violation_count(self.get_handle(), count) };
        Ok(())
    }

    fn count_violations(&self) -> Result<ViolationCounts, Error> {
        self.context.with_state(|state| state.is_recounting_violations = 1);
        let rows = self.query(COUNT_VIOLATIONS, &[]);
        self.context.with_state(|state| state.is_recounting_violations = 0);
        let decode_row = |row: Vec<Value>| match &row[..] {
            [Value::Text(key), Value::Integer(count)] => Some((key.clone(), *count)),
            _ => None,
        };
        Ok(rows?.into_iter().filter_map(decode_row).collect())
    }

    /// Counts the violations that precede the open transaction, on a connection of its own.
    fn count_initial_violations(
        &self,
        account: &Arc<MemoryAccount>,
    ) -> Result<ViolationCounts, Error> {
        let runtime = self.context.runtime.borrow().clone();
        let page_size = self.context.file.borrow().get_page_size();
        let snapshot = self.context.file.borrow().create_committed_snapshot()?;
        let schema = Arc::new(Schema::read(&*snapshot, &|| runtime.yield_blocking())?);
        let connection = Self::open(runtime, account, page_size, snapshot, schema)?;
        connection.set_deadline(self.context.deadline.get());
        connection.query("BEGIN", &[])?;
        if self.query("PRAGMA defer_foreign_keys", &[])? == [[Value::Integer(1)]] {
            connection.query("PRAGMA defer_foreign_keys = ON", &[])?;
        }
        match connection.count_violations() {
            // A key had no matching unique index.
            Err(error) if error.get_code() == ffi::SQLITE_ERROR => Ok(ViolationCounts::new()),
            result => result,
        }
    }

    /// Call it before each statement, so that a new transaction starts with a reliable count.
    pub(crate) fn clear_skipped_foreign_keys(&self) {
        if self.is_autocommit() {
            self.context.with_state(|state| state.has_skipped_foreign_keys = 0);
        }
    }
}

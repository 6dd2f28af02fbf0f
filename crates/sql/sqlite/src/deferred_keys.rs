//! Corrects SQLite's count of deferred foreign key violations, which decides whether a transaction commits.
//!
//! By default, dropping or renaming a parent table ignores foreign keys, and so adds and removes violations
//! without counting them (journal/foreign-key-default.md).

use rusqlite::types::Value;

use crate::{Connection, Error, extension};

const COUNT_VIOLATIONS: &str =
    "SELECT count(*) FROM pragma_database_list AS list, pragma_foreign_key_check(NULL, list.name)";

impl Connection {
    /// Call it before a statement that can commit.
    pub fn recount_deferred_violations(&self) -> Result<(), Error> {
        let is_count_unreliable = self.context.with_state(|state| {
            state.has_skipped_foreign_keys != 0 && state.has_counted_violations != 0
        });
        if !is_count_unreliable || self.is_autocommit() {
            return Ok(());
        }
        self.context.with_state(|state| state.is_recounting_violations = 1);
        let rows = self.query(COUNT_VIOLATIONS, &[]);
        self.context.with_state(|state| state.is_recounting_violations = 0);
        let Value::Integer(count) = rows?[0][0] else { unreachable!("count(*) is an integer") };
        // SAFETY: The handle is open.
        unsafe { extension::flotilla_set_violation_count(self.get_handle(), count) };
        Ok(())
    }

    /// Call it before each statement, so that a new transaction starts with a reliable count.
    pub(crate) fn clear_skipped_foreign_keys(&self) {
        if self.is_autocommit() {
            self.context.with_state(|state| state.has_skipped_foreign_keys = 0);
        }
    }
}

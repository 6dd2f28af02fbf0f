//! The connection state that is small enough to move from one connection to another.

use serde::{Deserialize, Serialize};

/// The boolean pragmas that a session carries. Bit `i` of `Session::settings` belongs to name `i`, in
/// batons too, so new names go at the end.
pub(crate) const SETTING_NAMES: &[&str] = &[
    "foreign_keys",
    "automatic_index",
    "trusted_schema",
    "case_sensitive_like",
    "ignore_check_constraints",
    "legacy_alter_table",
    "query_only",
    "read_uncommitted",
    "recursive_triggers",
    "reverse_unordered_selects",
];

/// The first three settings are on by default.
pub(crate) const DEFAULT_SETTINGS: u16 = 0b111;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session {
    pub settings: u16,
    pub last_insert_rowid: i64,
    pub change_count: u64,
    pub total_change_count: u64,
}

impl Default for Session {
    fn default() -> Self {
        Self {
            settings: DEFAULT_SETTINGS,
            last_insert_rowid: 0,
            change_count: 0,
            total_change_count: 0,
        }
    }
}

pub(crate) fn build_setting_query(name: &str) -> String {
    match name {
        // This pragma cannot be read.
        "case_sensitive_like" => "SELECT 'a' NOT LIKE 'A'".to_owned(),
        _ => format!("PRAGMA {name}"),
    }
}

/// Translates a connection's change counters, which SQLite cannot reset, to those of its session.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChangeCounters {
    /// The session's counters when it got the connection.
    pub initial_change_count: u64,
    pub initial_total_change_count: u64,
    /// The connection's total at that time.
    pub connection_total: u64,
    /// Whether the session has run an INSERT, UPDATE or DELETE since.
    pub has_run_change: bool,
}

impl ChangeCounters {
    /// Returns the values of `changes()` and `total_changes()`, given those of the connection.
    pub fn translate(self, change_count: u64, total_change_count: u64) -> (u64, u64) {
        let new_change_count = total_change_count - self.connection_total;
        let is_current = self.has_run_change || new_change_count > 0;
        (
            if is_current { change_count } else { self.initial_change_count },
            self.initial_total_change_count.wrapping_add(new_change_count),
        )
    }
}

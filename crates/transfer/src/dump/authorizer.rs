//! Decides which statements a dump may contain.
//!
//! rusqlite's own authorizer hook panics on a name that is not UTF-8, which a dump can produce.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};

use rusqlite::{Connection, ffi};

/// Pragmas that determine the content, that virtual tables execute, or whose rows a statement can store.
/// Any other only tunes a connection, and is ignored, as SQLite ignores an unknown one.
const EXECUTED_PRAGMAS: &[&str] = &[
    "application_id",
    "auto_vacuum",
    "case_sensitive_like",
    "collation_list",
    "compile_options",
    "data_version",
    "defer_foreign_keys",
    "encoding",
    "foreign_key_check",
    "foreign_key_list",
    "foreign_keys",
    "freelist_count",
    "function_list",
    "ignore_check_constraints",
    "index_info",
    "index_list",
    "index_xinfo",
    "legacy_alter_table",
    "module_list",
    "page_count",
    "page_size",
    "pragma_list",
    "quick_check",
    "recursive_triggers",
    "table_info",
    "table_list",
    "table_xinfo",
    "user_version",
    "writable_schema",
];

/// Pragmas that reach files or the process.
const DENIED_PRAGMAS: &[&str] =
    &["data_store_directory", "database_list", "hard_heap_limit", "temp_store_directory"];

#[derive(Default)]
pub(super) struct DumpAuthorizer {
    /// True while the SQL is our own.
    pub is_suspended: Cell<bool>,
    pub has_seen_commit: Cell<bool>,
    pub needs_integrity_check: Cell<bool>,
}

/// Removes the authorizer of its connection when it is dropped.
struct Registration<'a>(&'a Connection);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        // SAFETY: the connection is open, and a null callback is valid.
        unsafe { ffi::sqlite3_set_authorizer(self.0.handle(), None, std::ptr::null_mut()) };
    }
}

impl DumpAuthorizer {
    /// Runs `job`, during which `connection` accepts only the statements of a dump.
    pub fn run_restricted<T>(&self, connection: &Connection, job: impl FnOnce() -> T) -> T {
        let _registration = Registration(connection);
        let context = std::ptr::from_ref(self).cast_mut().cast();
        // SAFETY: the connection is open, and `self` outlives `_registration`.
        unsafe { ffi::sqlite3_set_authorizer(connection.handle(), Some(call_authorizer), context) };
        job()
    }

    fn authorize_action(&self, action: c_int, first_argument: &[u8]) -> c_int {
        let is_listed = |names: &[&str]| {
            names.iter().any(|name| first_argument.eq_ignore_ascii_case(name.as_bytes()))
        };
        match action {
            _ if self.is_suspended.get() => {}
            ffi::SQLITE_ATTACH => return ffi::SQLITE_DENY,
            ffi::SQLITE_TRANSACTION if first_argument == b"COMMIT" => {
                self.has_seen_commit.set(true)
            }
            ffi::SQLITE_PRAGMA if is_listed(DENIED_PRAGMAS) => return ffi::SQLITE_DENY,
            ffi::SQLITE_PRAGMA if !is_listed(EXECUTED_PRAGMAS) => return ffi::SQLITE_IGNORE,
            ffi::SQLITE_PRAGMA if is_listed(&["writable_schema", "case_sensitive_like"]) => {
                self.needs_integrity_check.set(true);
            }
            _ => {}
        }
        ffi::SQLITE_OK
    }
}

unsafe extern "C" fn call_authorizer(
    context: *mut c_void,
    action: c_int,
    first_argument: *const c_char,
    _second_argument: *const c_char,
    _schema: *const c_char,
    _trigger_or_view: *const c_char,
) -> c_int {
    // SAFETY: `context` is the `DumpAuthorizer` that `run_restricted` still borrows.
    let authorizer = unsafe { &*context.cast::<DumpAuthorizer>() };
    // SAFETY: SQLite passes null or a string that is valid during the call.
    let argument = (!first_argument.is_null()).then(|| unsafe { CStr::from_ptr(first_argument) });
    authorizer.authorize_action(action, argument.unwrap_or_default().to_bytes())
}

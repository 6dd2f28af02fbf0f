//! Decides which statements a dump may contain.
//!
//! rusqlite's own authorizer hook panics on a name that is not UTF-8, which a dump can produce.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};

use rusqlite::{Connection, ffi};

/// Pragmas that determine the content, or that virtual tables execute.
const ALLOWED_PRAGMAS: &[&str] = &[
    "application_id",
    "auto_vacuum",
    "case_sensitive_like",
    "data_version",
    "defer_foreign_keys",
    "encoding",
    "foreign_key_check",
    "foreign_keys",
    "ignore_check_constraints",
    "legacy_alter_table",
    "page_size",
    "quick_check",
    "recursive_triggers",
    "user_version",
    "writable_schema",
];

/// Pragmas that only tune a connection, and are common at the top of scripts.
const IGNORED_PRAGMAS: &[&str] = &[
    "analysis_limit",
    "busy_timeout",
    "cache_size",
    "integrity_check",
    "journal_mode",
    "journal_size_limit",
    "locking_mode",
    "mmap_size",
    "optimize",
    "secure_delete",
    "synchronous",
    "temp_store",
    "trusted_schema",
    "wal_autocheckpoint",
    "wal_checkpoint",
];

#[derive(Default)]
pub(super) struct DumpAuthorizer {
    pub has_seen_transaction: Cell<bool>,
    pub has_seen_writable_schema: Cell<bool>,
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
            ffi::SQLITE_ATTACH => return ffi::SQLITE_DENY,
            // Without a journal, the effect of a rollback is undefined.
            ffi::SQLITE_TRANSACTION | ffi::SQLITE_SAVEPOINT if first_argument == b"ROLLBACK" => {
                return ffi::SQLITE_DENY;
            }
            ffi::SQLITE_TRANSACTION => self.has_seen_transaction.set(true),
            ffi::SQLITE_PRAGMA if is_listed(IGNORED_PRAGMAS) => return ffi::SQLITE_IGNORE,
            ffi::SQLITE_PRAGMA if !is_listed(ALLOWED_PRAGMAS) => return ffi::SQLITE_DENY,
            ffi::SQLITE_PRAGMA if is_listed(&["writable_schema"]) => {
                self.has_seen_writable_schema.set(true);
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

//! Checks a SQLite file before it becomes a database, and repairs what an older SQLite left in it.
#![allow(unsafe_code)]

use std::path::Path;
use std::ptr;

use rusqlite::{OpenFlags, ffi};

use crate::TransferError;
use crate::sandbox::{Supervisor, run_in_sandbox};
use crate::statement::query_texts;

/// Returns an error unless `PRAGMA integrity_check` passes on the SQLite file `path`.
pub(crate) fn check_integrity(path: &Path, supervisor: &Supervisor) -> Result<(), TransferError> {
    // A read-only connection does not evaluate CHECK constraints, which may call unknown functions.
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_ONLY, supervisor, |connection| {
        // FTS4 would compare its index with an external content table, from which it may differ by
        // design. Without the module, its tables are checked as ordinary ones.
        // SAFETY: The connection is open, and a null module removes the one of that name.
        unsafe {
            let (handle, name) = (connection.handle(), c"fts4".as_ptr());
            ffi::sqlite3_create_module_v2(handle, name, ptr::null(), ptr::null_mut(), None)
        };
        let report = query_texts(connection, "PRAGMA integrity_check(1)")?.concat();
        match String::from_utf8_lossy(&report).lines().last() {
            Some("ok") => Ok(()),
            problem => Err(TransferError::Invalid(problem.unwrap_or_default().to_owned())),
        }
    })
    .map_err(|error| match &error {
        TransferError::Invalid(message) if message.starts_with("unknown function") => {
            error.add_context("an index needs a function that Flotilla lacks")
        }
        _ => error.add_context("the database fails PRAGMA integrity_check"),
    })
}

/// Rebuilds the indexes on expressions, whose values can differ between versions of SQLite: see
/// <https://sqlite.org/staleexpridx.html>.
pub(crate) fn rebuild_expression_indexes(
    path: &Path,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_WRITE, supervisor, |connection| {
        connection.pragma_update(None, "journal_mode", "off")?;
        connection.pragma_update(None, "synchronous", "off")?;
        Ok(connection.execute_batch("REINDEX EXPRESSIONS")?)
    })
}

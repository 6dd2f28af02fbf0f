//! Checks a SQLite file before it becomes a database.
#![allow(unsafe_code)]

use std::path::Path;
use std::ptr;

use flotilla_sqlite::lexer::{Lexer, quote_identifier};
use rusqlite::{Connection, ErrorCode, OpenFlags, ffi};

use crate::TransferError;
use crate::column_types::{is_null_report, list_reports, warn_of_null};
use crate::sandbox::{Supervisor, run_in_sandbox};
use crate::statement::query_texts;

/// Returns an error unless `PRAGMA integrity_check` passes on the SQLite file `path`. A NULL in a
/// `NOT NULL` column is only a warning.
pub(crate) fn check_integrity(path: &Path, supervisor: &Supervisor) -> Result<(), TransferError> {
    check_integrity_with_like(path, supervisor, false)
}

/// `is_case_sensitive` is the value of `PRAGMA case_sensitive_like` during the check.
pub(crate) fn check_integrity_with_like(
    path: &Path,
    supervisor: &Supervisor,
    is_case_sensitive: bool,
) -> Result<(), TransferError> {
    // A read-only connection does not evaluate CHECK constraints, which may call unknown functions.
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_ONLY, supervisor, |connection| {
        // FTS4 would compare its index with an external content table, from which it may differ by
        // design. Without the module, its tables are checked as ordinary ones.
        // SAFETY: The connection is open, and a null module removes the one of that name.
        unsafe {
            let (handle, name) = (connection.handle(), c"fts4".as_ptr());
            ffi::sqlite3_create_module_v2(handle, name, ptr::null(), ptr::null_mut(), None)
        };
        if is_case_sensitive {
            // SQLite would refuse to parse a schema with LIKE after the pragma.
            query_texts(connection, "SELECT '' FROM sqlite_schema LIMIT 1")?;
            connection.pragma_update(None, "case_sensitive_like", true)?;
        }
        let run_check = || list_reports(connection, "integrity_check", is_null_report);
        let reports = match run_check() {
            // SQLite adds a virtual column without evaluating it on the old rows, so its error is not damage.
            // With this pragma, our SQLite evaluates only the virtual columns of indexes.
            Err(error) if is_expression_error(&error) => {
                connection.pragma_update(None, "ignore_check_constraints", true)?;
                run_check()
            }
            // Nor is a NULL in one, which may have had a value under `PRAGMA case_sensitive_like`.
            Ok(reports) if reports.iter().any(|report| is_null_report(report)) => {
                connection.pragma_update(None, "ignore_check_constraints", true)?;
                run_check()
            }
            result => result,
        }?;
        if let Some(report) =
            reports.last().filter(|report| *report != "ok" && !is_null_report(report))
        {
            return Err(TransferError::Invalid(
                report.lines().last().unwrap_or_default().to_owned(),
            ));
        }
        reports.iter().for_each(|report| warn_of_null(report, supervisor));
        Ok(())
    })
    .map_err(|error| match &error {
        TransferError::Invalid(message) if message.starts_with("unknown function") => {
            error.add_context("an index needs a function that Flotilla lacks")
        }
        _ => error.add_context("the database fails PRAGMA integrity_check"),
    })
}

/// Returns whether `error` is that of a function or of its compilation, and not of the file or the job.
pub(crate) fn is_expression_error(error: &rusqlite::Error) -> bool {
    matches!(error, rusqlite::Error::SqlInputError { .. })
        || matches!(error.sqlite_error_code(), Some(ErrorCode::Unknown | ErrorCode::TooBig))
}

/// Returns the definitions of the unique indexes with LIKE that satisfy `condition`. Their rows may be unique only under
/// `PRAGMA case_sensitive_like`.
pub(crate) fn list_unique_like_indexes(
    connection: &Connection,
    condition: &str,
) -> rusqlite::Result<Vec<Vec<u8>>> {
    let query = format!(
        "SELECT CAST(sql AS TEXT) FROM sqlite_schema WHERE sql GLOB 'CREATE UNIQUE *' AND {condition} ORDER BY rowid"
    );
    let mut definitions = query_texts(connection, &query)?;
    definitions
        .retain(|sql| Lexer::new(&String::from_utf8_lossy(sql)).any(|token| token.is("LIKE")));
    Ok(definitions)
}

pub(crate) fn passes_with_case_sensitive_like(
    connection: &Connection,
    check: &str,
) -> rusqlite::Result<bool> {
    connection.pragma_update(None, "case_sensitive_like", true)?;
    let result = passes_check(connection, check);
    connection.pragma_update(None, "case_sensitive_like", false)?;
    result
}

pub(crate) fn passes_check(connection: &Connection, check: &str) -> rusqlite::Result<bool> {
    match query_texts(connection, check) {
        Err(error) if is_expression_error(&error) => Ok(false),
        result => Ok(result? == [b"ok"]),
    }
}

pub(crate) fn build_table_check(table_name: &str) -> String {
    format!("PRAGMA integrity_check({})", quote_identifier(table_name))
}

//! Executes a SQL dump, which is not trusted, on a new SQLite file.

use std::io::Read;
use std::path::Path;

use rusqlite::{Connection, ErrorCode, OpenFlags};

use super::authorizer::DumpAuthorizer;
use super::decode::TextDecoder;
use super::{Splitter, Statement};
use crate::TransferError;
use crate::sandbox::{Supervisor, check_integrity, run_in_sandbox};

/// Holds the hexadecimal literal of the largest blob.
const MAX_STATEMENT_BYTES: usize = 2 * flotilla_sqlite::MAX_VALUE_BYTES + (1 << 20);

/// Executes the dump `input` on the empty file `path`, which is useless after an error.
pub fn restore_dump(
    input: impl Read,
    path: &Path,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    let authorizer = DumpAuthorizer::default();
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_WRITE, supervisor, |connection| {
        connection.pragma_update(None, "journal_mode", "off")?;
        connection.pragma_update(None, "synchronous", "off")?;
        authorizer
            .run_restricted(connection, || execute_statements(connection, input, supervisor))?;
        let has_schema = connection.prepare("SELECT 1 FROM sqlite_schema")?.exists([])?;
        if !has_schema && !authorizer.has_seen_transaction.get() {
            return Err(TransferError::Invalid(
                "the input is empty or truncated: it has neither a table nor a transaction".into(),
            ));
        }
        Ok(())
    })?;
    if authorizer.has_seen_writable_schema.get() {
        check_integrity(path, supervisor)?;
    }
    Ok(())
}

fn execute_statements(
    connection: &Connection,
    input: impl Read,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    let mut decoder = TextDecoder::new(input);
    let mut splitter = Splitter::default();
    let mut last_line_number = 0;
    while let Some(mut chunk) = decoder.read_chunk()? {
        while let Some(statement) = splitter.split_statement(&mut chunk) {
            // The progress handler counts per statement, so it misses short ones.
            supervisor()?;
            last_line_number = statement.line_number;
            execute_statement(connection, &statement)?;
        }
        supervisor()?;
        if splitter.get_pending_sql().len() > MAX_STATEMENT_BYTES {
            return Err(TransferError::TooLarge(format!(
                "line {}: the statement exceeds the limit of {MAX_STATEMENT_BYTES} bytes",
                splitter.get_pending_line_number().unwrap_or_default()
            )));
        }
    }
    if let Some(line_number) = splitter.get_pending_line_number() {
        if splitter.get_pending_sql().contains(&0) {
            decode_sql(splitter.get_pending_sql(), line_number)?;
        }
        return Err(TransferError::Invalid(format!(
            "line {line_number}: the dump is truncated, or is not SQL: \
             the statement that starts here has no final semicolon"
        )));
    }
    if !connection.is_autocommit() {
        return Err(TransferError::Invalid(format!(
            "line {last_line_number}: the dump is truncated: its transaction has no COMMIT"
        )));
    }
    Ok(())
}

fn decode_sql(sql: &[u8], line_number: u64) -> Result<&str, TransferError> {
    let (offset, problem) = match (memchr::memchr(0, sql), str::from_utf8(sql)) {
        (None, Ok(sql)) => return Ok(sql),
        (Some(offset), _) => (offset, "a NUL byte"),
        (None, Err(error)) => (error.valid_up_to(), "invalid UTF-8"),
    };
    Err(TransferError::Invalid(format!(
        "line {}: found {problem}; expected an uncompressed, unencrypted SQLite file, \
         or SQL in UTF-8 or in UTF-16 with a byte order mark",
        line_number + count_newlines(&sql[..offset])
    )))
}

fn count_newlines(text: &[u8]) -> u64 {
    memchr::memchr_iter(b'\n', text).count() as u64
}

fn execute_statement(connection: &Connection, statement: &Statement) -> Result<(), TransferError> {
    let sql = decode_sql(&statement.sql, statement.line_number)?;
    let result = connection.prepare(sql).and_then(|mut prepared| {
        let mut rows = prepared.query([])?;
        while rows.next()?.is_some() {}
        Ok(())
    });
    result.map_err(|error| {
        let mut line_number = statement.line_number;
        if let rusqlite::Error::SqlInputError { offset, .. } = error {
            line_number += count_newlines(statement.sql.get(..offset as usize).unwrap_or_default());
        }
        let error = match error.sqlite_error_code() {
            Some(ErrorCode::AuthorizationForStatementDenied) => describe_denial(sql),
            _ => error.into(),
        };
        error.add_context(&format!("line {line_number}"))
    })
}

fn describe_denial(sql: &str) -> TransferError {
    let excerpt: String = sql.chars().take(60).collect();
    TransferError::Invalid(if excerpt.to_ascii_uppercase().starts_with("ROLLBACK") {
        "the dump has a ROLLBACK, which `.dump` writes if it could not read the database".into()
    } else {
        format!("{excerpt:?} is not allowed in a dump")
    })
}

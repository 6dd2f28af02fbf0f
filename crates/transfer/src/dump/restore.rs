//! Executes a SQL dump, which is not trusted, on a new SQLite file.

use std::cell::Cell;
use std::io::Read;
use std::path::Path;

use flotilla_sqlite::CREATE_SEQUENCE_TABLE;
use flotilla_sqlite::lexer::{Lexer, Token};
use rusqlite::{Connection, ErrorCode, OpenFlags};

use super::authorizer::DumpAuthorizer;
use super::collations::PlaceholderCollations;
use super::decode::TextDecoder;
use super::dot_commands::check_dot_command;
use super::splitter::count_newlines;
use super::{Splitter, Statement};
use crate::TransferError;
use crate::local::append_suffix;
use crate::repair::{check_indexes, rebuild_stale_indexes};
use crate::sandbox::{Supervisor, run_in_sandbox};
use crate::statement::{RawStatement, query_texts};

/// Holds the hexadecimal literal of the largest blob.
const MAX_STATEMENT_BYTES: usize = 2 * flotilla_sqlite::MAX_VALUE_BYTES + (1 << 20);
/// Holds the keywords and the table name with which a statement starts.
const HEAD_BYTES: usize = 128;
/// Follows the `ROLLBACK;` with which `.dump` ends if it could not read the database.
const ERROR_MARKER: &[u8] = b" -- due to errors";
/// Statements that have the same effect however they are cut, so the last may lack its semicolon.
const CLOSING_KEYWORDS: &[&str] = &["COMMIT", "END", "ROLLBACK", "VACUUM", "ANALYZE"];

/// Executes the dump `input` on the empty file `path`, which is useless after an error.
pub fn restore_dump(
    input: impl Read,
    path: &Path,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    let (authorizer, collations) = (DumpAuthorizer::default(), PlaceholderCollations::default());
    let result =
        run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_WRITE, supervisor, |connection| {
            connection.pragma_update(None, "synchronous", "off")?;
            #[allow(unsafe_code)]
            // SAFETY: `run_in_sandbox` closes the connection.
            unsafe {
                collations.install(connection)
            };
            let restoration = Restoration {
                connection,
                authorizer: &authorizer,
                collations: &collations,
                supervisor,
                has_journal: Cell::new(true),
            };
            authorizer.run_restricted(connection, || restoration.execute_input(input))?;
            let has_schema = connection.prepare("SELECT 1 FROM sqlite_schema")?.exists([])?;
            if !has_schema && !authorizer.has_seen_commit.get() {
                return Err(TransferError::Invalid(
                    "the input is empty or truncated: it commits neither a table nor a transaction"
                        .into(),
                ));
            }
            Ok(())
        });
    // Under an exclusive lock, SQLite closes the journal without deleting it when the mode becomes `off`.
    drop(std::fs::remove_file(append_suffix(path, "-journal")));
    result?;
    if !authorizer.needs_integrity_check.get() && collations.is_empty() {
        return Ok(());
    }
    // A dump has the entries of full-text indexes, as its version of SQLite computed them.
    match check_indexes(path, supervisor) {
        Err(damage @ TransferError::Invalid(_)) => match rebuild_stale_indexes(path, supervisor) {
            Err(TransferError::Invalid(_)) => Err(damage),
            result => result,
        },
        result => result,
    }
}

struct Restoration<'a> {
    connection: &'a Connection,
    authorizer: &'a DumpAuthorizer,
    collations: &'a PlaceholderCollations,
    supervisor: &'a Supervisor,
    has_journal: Cell<bool>,
}

impl Restoration<'_> {
    fn execute_input(&self, input: impl Read) -> Result<(), TransferError> {
        let (mut decoder, mut splitter) = (TextDecoder::new(input), Splitter::default());
        let mut last_line_number = 0;
        // The part of `ERROR_MARKER` that would be in the next chunk.
        let mut marker_rest: Option<&[u8]> = None;
        while let Some(chunk) = decoder.read_chunk()? {
            if marker_rest.take().is_some_and(|rest| chunk.starts_with(rest)) {
                return Err(describe_failed_dump(last_line_number));
            }
            splitter.append_text(chunk);
            while let Some(statement) = splitter.split_statement() {
                last_line_number = statement.line_number;
                if statement.sql == b"ROLLBACK;" {
                    if statement.remainder.starts_with(ERROR_MARKER) {
                        return Err(describe_failed_dump(last_line_number));
                    }
                    marker_rest = ERROR_MARKER.strip_prefix(statement.remainder);
                }
                self.execute_statement(statement)?;
            }
            splitter.check_dump_comments()?;
            self.supervisor.check_job()?;
            if let Some(Statement { sql, line_number, .. }) = splitter.get_pending_statement()
                && sql.len() > MAX_STATEMENT_BYTES
            {
                return Err(TransferError::TooLarge(format!(
                    "line {line_number}: the statement exceeds the limit of {MAX_STATEMENT_BYTES} bytes"
                )));
            }
        }
        // Ends a last word, line comment or dot command, and no statement.
        splitter.append_text(b"\n");
        while let Some(command) = splitter.split_statement() {
            self.execute_statement(command)?;
        }
        if let Some(statement) = splitter.get_pending_statement() {
            self.execute_unterminated_statement(statement)?;
        }
        if !self.connection.is_autocommit() {
            return Err(TransferError::Invalid(format!(
                "line {last_line_number}: the dump is truncated: its transaction has no COMMIT"
            )));
        }
        Ok(())
    }

    fn execute_unterminated_statement(&self, statement: Statement) -> Result<(), TransferError> {
        if lex_head(statement.sql).accept(CLOSING_KEYWORDS) {
            return self.execute_statement(statement);
        }
        check_nul_bytes(statement)?;
        Err(TransferError::Invalid(format!(
            "line {}: the dump is truncated, or is not SQL: \
             the statement that starts here has no final semicolon",
            statement.line_number
        )))
    }

    fn execute_statement(&self, statement: Statement) -> Result<(), TransferError> {
        // The progress handler counts per statement, so it misses short ones.
        self.supervisor.check_job()?;
        check_nul_bytes(statement)?;
        if statement.sql.starts_with(b".") {
            return check_dot_command(statement.sql)
                .map_err(|error| error.add_context(&format!("line {}", statement.line_number)));
        }
        self.select_journal_mode(statement.sql)?;
        let result = match self.run_sql(statement.sql) {
            Err(error) => self.recover_statement(statement.sql, error),
            Ok(()) => Ok(()),
        };
        let add_line = |error: TransferError, offset: usize| {
            error.add_context(&format!("line {}", get_line_number(statement, offset)))
        };
        self.collations.check_comparisons().map_err(|error| add_line(error, 0))?;
        result.map_err(|error| match error {
            rusqlite::Error::SqlInputError { offset, .. } => {
                let text = statement.sql.get(offset as usize..).unwrap_or_default();
                let is_binary = str::from_utf8(text).is_err();
                let error = TransferError::from(error);
                add_line(
                    if is_binary { error.add_context(NOT_TEXT) } else { error },
                    offset as usize,
                )
            }
            _ if error.sqlite_error_code() == Some(ErrorCode::AuthorizationForStatementDenied) => {
                let excerpt =
                    String::from_utf8_lossy(&statement.sql[..statement.sql.len().min(60)]);
                add_line(TransferError::Invalid(format!("{excerpt:?} is not allowed in a dump")), 0)
            }
            _ => add_line(error.into(), 0),
        })
    }

    /// Outside a transaction nothing is rolled back, since a failed statement ends the import. A journal
    /// would double the time of a script of INSERTs.
    fn select_journal_mode(&self, next_sql: &[u8]) -> rusqlite::Result<()> {
        if !self.connection.is_autocommit() {
            return Ok(());
        }
        let needs_journal = !lex_head(next_sql).accept(&["INSERT", "REPLACE", "CREATE"]);
        if self.has_journal.replace(needs_journal) == needs_journal {
            return Ok(());
        }
        self.authorizer.is_suspended.set(true);
        let mode = if needs_journal { "delete" } else { "off" };
        let result = self.connection.pragma_update(None, "journal_mode", mode);
        self.authorizer.is_suspended.set(false);
        result
    }

    fn run_sql(&self, sql: &[u8]) -> rusqlite::Result<()> {
        let mut statement = RawStatement::prepare(self.connection, sql)?;
        while statement.step()? {}
        Ok(())
    }

    /// Handles a failed statement that concerns only SQLite's own bookkeeping, or else returns `error`.
    /// The `sqlite3` shell reports such errors and continues, so dumps in the wild have them.
    fn recover_statement(&self, sql: &[u8], error: rusqlite::Error) -> rusqlite::Result<()> {
        const TARGET_PREFIXES: &[&str] =
            &["DELETE", "FROM", "INSERT", "INTO", "CREATE", "TABLE", "IF", "NOT", "EXISTS"];
        // Without its semicolon, a statement includes the next one.
        let message = match &error {
            rusqlite::Error::SqlInputError { msg, .. } => msg.clone(),
            _ => error.to_string(),
        };
        if message.ends_with("syntax error") || message.starts_with("unrecognized token") {
            return Err(error);
        }
        let mut head = lex_head(sql);
        if head.accept(&["VACUUM"]) {
            // The file is new, and the sandbox allows no second database, which VACUUM needs.
            return if head.any(|token| token.is("INTO")) { Err(error) } else { Ok(()) };
        }
        let is_definition = head.accept(&["CREATE"]);
        let target = head.find(|token| !token.is_any(TARGET_PREFIXES));
        let table = target.map(|token| token.get_name().to_ascii_lowercase()).unwrap_or_default();
        if !matches!(
            &*table,
            "sqlite_sequence" | "sqlite_stat1" | "sqlite_stat2" | "sqlite_stat3" | "sqlite_stat4"
        ) {
            return Err(error);
        }
        let query = format!("SELECT name FROM sqlite_schema WHERE name = '{table}'");
        if is_definition {
            // SQLite has refused the name before it parsed the columns.
            let text = String::from_utf8_lossy(sql);
            let mut depth = 0;
            let is_before_end = |token: &Token| {
                depth += i32::from(token.is("(")) - i32::from(token.is(")"));
                depth > 0 || !token.is(")")
            };
            let mut suffix = Lexer::new(&text).skip_while(is_before_end).skip(1);
            if suffix.next().is_some_and(|token| token.is(";")) { Ok(()) } else { Err(error) }
        } else if !query_texts(self.connection, &query)?.is_empty() {
            Err(error)
        } else if table == "sqlite_sequence" {
            self.connection.execute_batch(CREATE_SEQUENCE_TABLE)?;
            self.run_sql(sql)
        } else {
            Ok(())
        }
    }
}

const NOT_TEXT: &str = "expected an uncompressed, unencrypted SQLite file, or SQL in UTF-8 or in \
                        UTF-16 with a byte order mark";

fn lex_head(sql: &[u8]) -> Lexer<'_> {
    let head = sql[..sql.len().min(HEAD_BYTES)].utf8_chunks().next();
    Lexer::new(head.map_or("", |chunk| chunk.valid()))
}

fn get_line_number(statement: Statement, offset: usize) -> u64 {
    statement.line_number + count_newlines(statement.sql.get(..offset).unwrap_or_default())
}

/// SQLite would end the statement at a NUL byte.
fn check_nul_bytes(statement: Statement) -> Result<(), TransferError> {
    let Some(offset) = memchr::memchr(0, statement.sql) else { return Ok(()) };
    let line_number = get_line_number(statement, offset);
    Err(TransferError::Invalid(format!("line {line_number}: found a NUL byte; {NOT_TEXT}")))
}

fn describe_failed_dump(line_number: u64) -> TransferError {
    TransferError::Invalid(format!(
        "line {line_number}: the dump has a ROLLBACK due to errors, which `.dump` writes if it could \
         not read the database"
    ))
}

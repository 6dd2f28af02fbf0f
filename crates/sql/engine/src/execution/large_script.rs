//! The steps of a Go script of over 20 MiB, around which the client puts a transaction that its author did not write
//! (journal/bugs/hidden-rollback-in-scripts.md).

use flotilla_hrana::Statement;
use flotilla_sqlite::lexer::{Lexer, Token};

use super::failure::Failure;
use super::statement::write_empty_result;
use super::{Execution, get_only_statement};

/// Pragmas that fail in a transaction, and the one that a dump of `sqlite3` sets to create `sqlite_sequence`.
const OPTIONAL_PRAGMAS: &[&str] =
    &["synchronous", "temp_store", "wal_checkpoint", "writable_schema"];
/// `sqlite_sequence` exists already, or the dump's next statement fails.
const OPTIONAL_STATEMENTS: &[&str] =
    &["VACUUM", "VACUUM main", "CREATE TABLE IF NOT EXISTS sqlite_sequence(name,seq)"];

impl Execution<'_> {
    /// The client reports an error only after its COMMIT, so each step either succeeds or aborts the transaction.
    pub(super) fn execute_large_script_step(&mut self, step: &Statement) -> Result<(), Failure> {
        self.with_text(&step.sql, |execution, text| {
            let sql = get_only_statement(text)?;
            let result = execution.run_statement(rewrite_foreign_key_pragma(sql), Some(step));
            if let Some(connection) = &execution.stream.connection {
                connection.record_foreign_key_suspension()?;
            }
            if matches!(result, Err(Failure::Sqlite(_)))
                && execution.stream.has_open_transaction()
                && is_optional_statement(sql)
            {
                execution.output.writer.discard_statement();
                write_empty_result(&mut execution.output, Some(step));
                return Ok(());
            }
            result
        })
    }
}

/// Returns the form of `PRAGMA foreign_keys` that applies in a transaction, or `sql` if it is another statement.
fn rewrite_foreign_key_pragma(sql: &str) -> &str {
    match parse_pragma(sql).filter(|(name, _)| name.get_name().eq_ignore_ascii_case("foreign_keys"))
    {
        Some((_, Some(value))) => match &*value.get_name().to_ascii_lowercase() {
            "0" | "false" | "no" | "off" => "PRAGMA foreign_keys = SUSPEND",
            "1" | "true" | "yes" | "on" => "PRAGMA foreign_keys = RESUME",
            _ => sql,
        },
        _ => sql,
    }
}

/// Returns whether `sql` changes no data. All tokens must match, since without its semicolon it includes the next statement.
fn is_optional_statement(sql: &str) -> bool {
    let has_equal_tokens = |expected: &&str| {
        let mut lexer = Lexer::new(sql);
        Lexer::new(expected).all(|token| lexer.accept(&[token.text])) && lexer.next().is_none()
    };
    OPTIONAL_STATEMENTS.iter().any(has_equal_tokens)
        || parse_pragma(sql).is_some_and(|(name, _)| name.is_any(OPTIONAL_PRAGMAS))
}

/// Returns the name and value of a pragma whose value has at most one token.
fn parse_pragma(sql: &str) -> Option<(Token<'_>, Option<Token<'_>>)> {
    let mut lexer = Lexer::new(sql);
    lexer.next().filter(|token| token.is("PRAGMA"))?;
    let (_, name) = lexer.parse_qualified_name()?;
    match Vec::from_iter(lexer.take(4))[..] {
        [] => Some((name, None)),
        [operator, value] if operator.is("=") => Some((name, Some(value))),
        [first, second, value] if first.is("=") && second.is("=") => Some((name, Some(value))),
        [open, value, close] if open.is("(") && close.is(")") => Some((name, Some(value))),
        _ => None,
    }
}

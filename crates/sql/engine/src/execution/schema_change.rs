//! Runs a schema change, and checks at the end of a request that its drops have left no orphans.

use flotilla_hrana::{SqlSource, StreamRequest};
use flotilla_sqlite::lexer::Lexer;
use flotilla_sqlite::{CREATE_SEQUENCE_TABLE, Connection, Error as SqliteError};

use super::Execution;
use super::failure::Failure;
use super::output::Output;
use super::statement::{StatementCall, step_statement, write_empty_result};
use crate::sql::{StatementKind, split_statements};
use crate::{ErrorCode, SqlError};

/// Runs `call`, a `StatementKind::OtherWrite` of the pipeline `requests`.
pub(super) fn run_schema_change(
    connection: &Connection,
    output: &mut Output,
    call: StatementCall,
    requests: &[StreamRequest],
) -> Result<(), Failure> {
    if is_sequence_table_definition(call.sql) {
        create_sequence_table(connection)?;
        write_empty_result(output, call.request);
        return Ok(());
    }
    connection.run_schema_change(
        call.sql,
        || !has_several_writes(requests),
        || step_statement(connection, output, call),
    )
}

impl Execution<'_> {
    /// Fails the whole request, whose commits are not yet published.
    pub(super) fn check_committed_drops(&self) -> Result<(), SqlError> {
        let Some(connection) = &self.stream.connection else { return Ok(()) };
        connection.check_committed_drops(&self.database.account).map_err(|error| {
            let problem = match error {
                SqliteError::Volume(error) => return error.into(),
                error if error.is_constraint_violation() => error.to_string(),
                error => format!("the check of a dropped table's children failed: {error}"),
            };
            let message = format!("{problem}. No statement of the request has had an effect");
            SqlError::refuse(ErrorCode::SqliteConstraint, message)
        })
    }
}

/// A stored text counts as several.
fn has_several_writes(requests: &[StreamRequest]) -> bool {
    let count_writes = |source: &SqlSource| match source {
        SqlSource::Text(text) => split_statements(text)
            .filter(|sql| StatementKind::classify(sql).is_write())
            .take(2)
            .count(),
        SqlSource::Stored(_) => 2,
    };
    let mut write_count = 0;
    let mut add_source = |source| {
        write_count += count_writes(source);
        write_count > 1
    };
    requests.iter().any(|request| match request {
        StreamRequest::Execute(statement) => add_source(&statement.sql),
        StreamRequest::Sequence(source) => add_source(source),
        StreamRequest::Batch(steps) => steps.iter().any(|step| add_source(&step.statement.sql)),
        _ => false,
    })
}

/// `sqlite3` writes this statement into dumps. SQLite accepts it only under `PRAGMA writable_schema`.
fn is_sequence_table_definition(sql: &str) -> bool {
    let accept_all =
        |lexer: &mut Lexer, words: &[&str]| words.iter().all(|word| lexer.accept(&[word]));
    let mut lexer = Lexer::new(sql);
    accept_all(&mut lexer, &["CREATE", "TABLE"])
        && (!lexer.accept(&["IF"]) || accept_all(&mut lexer, &["NOT", "EXISTS"]))
        && lexer.next().is_some_and(|name| name.get_name().eq_ignore_ascii_case("sqlite_sequence"))
        && accept_all(&mut lexer, &["(", "name", ",", "seq", ")"])
        && lexer.next().is_none()
}

fn create_sequence_table(connection: &Connection) -> Result<(), SqliteError> {
    if !connection.query("PRAGMA main.table_info(sqlite_sequence)", &[])?.is_empty() {
        return Ok(());
    }
    // No timeout may separate the two statements.
    connection.run_without_limits(|| {
        split_statements(CREATE_SEQUENCE_TABLE)
            .try_for_each(|sql| connection.query(sql, &[]).map(drop))
    })
}

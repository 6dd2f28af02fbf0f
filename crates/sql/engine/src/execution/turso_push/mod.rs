//! Runs a push of Turso's sync client as one transaction that has the replica's effect, or none (journal/turso-push.md).
//!
//! The client sends its changed rows as one batch, whose steps depend only on an open transaction.

mod foreign_keys;
mod progress;
mod row_change;
mod table_copies;

use std::collections::BTreeMap;

use flotilla_hrana::{BatchStep, Error, SqlSource, Statement, Value as Argument};
use flotilla_sqlite::lexer::{Lexer, quote_identifier};
use flotilla_sqlite::{Connection, Value};

use self::foreign_keys::ForeignKeyActions;
pub(crate) use self::progress::UnreadPushes;
use self::progress::find_reading_client;
use self::row_change::RowChange;
use self::table_copies::NewTables;
use super::Execution;
use super::continuity::create_refusal;
use super::failure::{Failure, separate_failure};
use crate::sql::StatementKind;

/// The second step of each push, after its BEGIN.
const MARKER_SQL: &str = "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id ";
const MARKER_INDEX: usize = 1;
const FIND_TRIGGER: &str = "SELECT name FROM sqlite_schema WHERE type = 'trigger' LIMIT 1";

pub(super) struct TursoPush<'a> {
    steps: &'a [BatchStep],
    /// The existing tables whose rows the push has changed.
    tables: BTreeMap<String, TableUse>,
    new_tables: NewTables,
    actions: ForeignKeyActions,
    /// The first failure, which each later step repeats.
    error: Option<Error>,
}

struct TableUse {
    columns: Vec<String>,
    /// One more than the highest index in `columns` that a statement has named.
    used_column_count: usize,
    uses_rowid: bool,
}

impl<'a> TursoPush<'a> {
    /// Accepts a push, and the read of the progress that precedes it.
    pub fn recognize(steps: &'a [BatchStep]) -> Option<Self> {
        let marker = steps.get(MARKER_INDEX).map(|step| get_text(&step.statement));
        let is_push = marker.is_some_and(|sql| sql.starts_with(MARKER_SQL));
        (is_push || find_reading_client(steps).is_some()).then(|| Self {
            steps,
            tables: BTreeMap::new(),
            new_tables: NewTables::default(),
            actions: ForeignKeyActions::default(),
            error: None,
        })
    }

    /// Call it before the COMMIT. A row of a table that the push has since dropped is harmless.
    fn check_rowids(&self) -> Result<(), Failure> {
        match self.tables.iter().find(|(_, table)| table.uses_rowid) {
            Some((name, _)) => refuse_push(format!(
                "the replica identifies a row of table {name:?} by its rowid, which may be another row's \
                 here; give the table a PRIMARY KEY, and rename it only on the server"
            )),
            None => Ok(()),
        }
    }

    fn check_row_change(
        &mut self,
        connection: &Connection,
        change: &RowChange,
        arguments: &[Argument],
    ) -> Result<(), Failure> {
        let (name, row_count) = (&*change.table, connection.get_change_count());
        let key_arguments = arguments.iter().skip(change.assigned_columns.len());
        let mut terms = change.key.iter().zip(key_arguments);
        if terms.any(|(term, value)| matches!(value, Argument::Null) && !term.matches_null) {
            return refuse_push(format!(
                "the client cannot identify a row of table {name:?} with NULL in its key; pull after \
                 any commit on the server, which undoes this write, and change the row on the server"
            ));
        }
        // The client selects an updated row by its new key.
        let assigns_key =
            || change.iterate_key_columns().any(|column| change.assigned_columns.contains(column));
        if row_count == 0 && assigns_key() {
            return refuse_push(format!(
                "an UPDATE of the key of table {name:?} matches no row; pull after any commit on the \
                 server, which undoes this write, and change a key with DELETE and INSERT"
            ));
        } else if row_count > 1 && !change.key.is_empty() {
            return refuse_push(format!(
                "the replica's key of table {name:?} matches {row_count} rows"
            ));
        }
        if !self.tables.contains_key(name) {
            let columns = list_columns(connection, name)?;
            let table = TableUse { columns, used_column_count: 0, uses_rowid: false };
            self.tables.insert(name.to_owned(), table);
        }
        let table = self.tables.get_mut(name).expect("the table has an entry");
        table.uses_rowid |= change.key.iter().any(|term| term.is_rowid(&table.columns));
        for column in change.assigned_columns.iter().chain(change.iterate_key_columns()) {
            let unused_columns = &table.columns[table.used_column_count..];
            let index = unused_columns.iter().position(|name| name.eq_ignore_ascii_case(column));
            table.used_column_count += index.map_or(0, |index| index + 1);
        }
        Ok(())
    }

    /// The client names the values of each row by their indexes in the replica's latest schema.
    fn check_schema_change(&mut self, connection: &Connection) -> Result<(), Failure> {
        check_triggers(connection)?;
        self.actions.invalidate_schema();
        for (name, table) in &mut self.tables {
            let columns = list_columns(connection, name)?;
            if !columns.is_empty()
                && !columns.starts_with(&table.columns[..table.used_column_count])
            {
                return refuse_push(format!(
                    "the replica has dropped a column of table {name:?} after it changed rows, so their \
                     values would go to other columns; push before ALTER TABLE"
                ));
            }
            table.columns = columns;
        }
        self.tables.retain(|_, table| !table.columns.is_empty());
        Ok(())
    }
}

impl Execution<'_> {
    pub(super) fn execute_push_step(
        &mut self,
        push: &mut TursoPush,
        index: usize,
    ) -> Result<(), Failure> {
        let (pushes, volume_id) = (&self.engine.unread_pushes, self.volume.get_id());
        if let Some(client_id) = find_reading_client(push.steps) {
            self.execute(&push.steps[index].statement)?;
            return self.with_connection(StatementKind::Query, |connection, _| {
                pushes.record_read(volume_id, connection, client_id)
            });
        }
        let sql = get_text(&push.steps[index].statement);
        let error = match push.error.take() {
            Some(error) => error,
            None => match separate_failure(self.execute_checked_step(push, index))? {
                None => return Ok(()),
                Some(error) if is_duplicate_column(sql, &error) => return Err(error.into()),
                Some(error) => add_remedy(error),
            },
        };
        push.error = Some(error.clone());
        // After the rollback, the client's conditions skip the later steps. It ignores any error of ADD COLUMN, so
        // another step must run and report that.
        let is_last_step = index + 1 == push.steps.len();
        if !self.stream.is_autocommit() && (is_last_step || !is_alteration(sql)) {
            self.run_statement("ROLLBACK", None)?;
        }
        Err(error.into())
    }

    fn execute_checked_step(&mut self, push: &mut TursoPush, index: usize) -> Result<(), Failure> {
        let statement = &push.steps[index].statement;
        if index <= MARKER_INDEX || !self.stream.has_open_transaction() {
            return self.execute(statement);
        }
        if index == MARKER_INDEX + 1 {
            let (pushes, volume_id) = (&self.engine.unread_pushes, self.volume.get_id());
            self.with_connection(StatementKind::Query, |connection, _| {
                pushes.check_and_record_push(volume_id, connection, push.steps)?;
                check_triggers(connection)?;
                // A later step may insert a deleted parent again, so the actions wait for the end of the push.
                Ok(connection.replace_foreign_key_actions()?)
            })?;
        }
        if index + 1 == push.steps.len() {
            push.check_rowids()?;
            self.with_connection(StatementKind::Query, |connection, _| {
                push.actions.complete_actions(connection, push.steps)
            })?;
        }
        let sql = get_text(statement);
        let change = RowChange::parse(sql);
        let is_schema_change = Lexer::new(sql).accept(&["CREATE", "ALTER", "DROP"]);
        if let Some(change) = &change {
            let (actions, arguments) = (&mut push.actions, &statement.arguments);
            self.with_connection(StatementKind::Query, |connection, _| {
                match change.key.is_empty() {
                    true => actions.record_reused_descendants(connection, index, change, arguments),
                    false => actions.record_removals(connection, index, change, arguments),
                }
            })?;
        } else if is_schema_change {
            self.with_connection(StatementKind::Query, |connection, _| {
                push.new_tables.check_schema_change(connection, sql)
            })?;
        }
        if let Some(error) = separate_failure(self.execute(statement))? {
            // A child whose change the client has lost may still have the unique value.
            let should_retry = change.is_some()
                && error.message.starts_with("UNIQUE constraint failed")
                && self.stream.has_open_transaction();
            if !should_retry {
                return Err(error.into());
            }
            self.output.writer.discard_statement();
            self.with_connection(StatementKind::Query, |connection, _| {
                push.actions.run_lost_actions(connection)
            })?;
            self.execute(statement)?;
        }
        match change {
            Some(change) => self.with_connection(StatementKind::Query, |connection, _| {
                push.check_row_change(connection, &change, &statement.arguments)?;
                push.actions.load_stored_keys(connection, index)
            }),
            None if is_schema_change => self
                .with_connection(StatementKind::Query, |connection, _| {
                    push.check_schema_change(connection)
                }),
            None => Ok(()),
        }
    }
}

/// The push has the rows that the replica's trigger wrote, and the trigger would write them here again.
fn check_triggers(connection: &Connection) -> Result<(), Failure> {
    match connection.query(FIND_TRIGGER, &[])?.concat().first() {
        Some(Value::Text(name)) => refuse_push(format!(
            "Turso's sync client would apply the effects of trigger {name:?} twice; drop the database's \
             triggers, or write to it without a replica"
        )),
        _ => Ok(()),
    }
}

/// Returns no column for a missing table.
fn list_columns(connection: &Connection, table: &str) -> Result<Vec<String>, Failure> {
    let sql = format!("PRAGMA main.table_info({})", quote_identifier(table));
    let get_name = |row: Vec<Value>| match row.into_iter().nth(1) {
        Some(Value::Text(name)) => name,
        _ => unreachable!("a column has a name"),
    };
    Ok(connection.query(&sql, &[])?.into_iter().map(get_name).collect())
}

fn get_text(statement: &Statement) -> &str {
    match &statement.sql {
        SqlSource::Text(sql) => sql,
        SqlSource::Stored(_) => "",
    }
}

fn is_alteration(sql: &str) -> bool {
    Lexer::new(sql).accept(&["ALTER"])
}

fn add_remedy(error: Error) -> Error {
    let remedy = match error.message.starts_with("FOREIGN KEY") {
        true => "Correct the child rows in the replica or on the server, and push again",
        false => {
            "If a retry fails too, remove the cause, or save the replica's writes and delete its files"
        }
    };
    Error { message: format!("{}. This push has had no effect. {remedy}", error.message), ..error }
}

/// Returns whether another writer has added the column that `sql` adds.
fn is_duplicate_column(sql: &str, error: &Error) -> bool {
    is_alteration(sql) && error.message.starts_with("duplicate column name: ")
}

fn refuse_push(message: String) -> Result<(), Failure> {
    Err(create_refusal(message).into())
}

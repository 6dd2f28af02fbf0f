//! The checks and the records around a statement that changes a table's definition.

use rusqlite::ffi;

use crate::dropped_parents::Removal;
use crate::lexer::{Lexer, Token};
use crate::schema_queries::TableName;
use crate::{Connection, Error};

/// SQLite creates `sqlite_sequence` only with an AUTOINCREMENT table, and never drops it.
pub const CREATE_SEQUENCE_TABLE: &str = "\
    CREATE TABLE main.flotilla_sequence_source(id INTEGER PRIMARY KEY AUTOINCREMENT);\n\
    DROP TABLE main.flotilla_sequence_source;";

enum TableChange {
    Drop,
    Rename { new_name: String },
    AddColumn { column: String },
    RenameColumn { column: String, new_name: String },
}

impl Connection {
    /// Calls `run_statement`, which runs the schema change `sql`. `is_last_write` tells whether no later statement of
    /// the request can write, so that nothing can restore a parent which it drops in autocommit mode.
    pub fn run_schema_change<E: From<Error>>(
        &self,
        sql: &str,
        is_last_write: impl FnOnce() -> bool,
        run_statement: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        let Some((table, change)) = parse_table_change(sql) else { return run_statement() };
        self.reset_foreign_key_state()?;
        match change {
            TableChange::Drop => match self.find_missing_module(&table)? {
                Some(module) => self.run_with_placeholder_module(&module, run_statement),
                None => self.remove_parent(&table, Removal::Drop, is_last_write, run_statement),
            },
            TableChange::Rename { new_name } => {
                self.remove_parent(&table, Removal::Rename, is_last_write, run_statement)?;
                self.record_table_rename(&table.name, &new_name);
                Ok(self.rename_dropped_parents(&table.name, &new_name)?)
            }
            TableChange::AddColumn { column } => {
                self.check_new_column_name(&table, &column, true)?;
                run_statement()
            }
            TableChange::RenameColumn { column, new_name } => {
                // SQLite's rename gives each string single quotes.
                if !new_name.eq_ignore_ascii_case(&column) {
                    self.check_new_column_name(&table, &new_name, false)?;
                }
                run_statement()?;
                self.record_column_rename(&table.name, [&column, &new_name]);
                Ok(())
            }
        }
    }

    /// SQLite would keep the entries that an expression had before `column` became a column.
    fn check_new_column_name(
        &self,
        table: &TableName,
        column: &str,
        includes_strings: bool,
    ) -> Result<(), Error> {
        let Some(object) = self.find_unbound_name(table, column, includes_strings)? else {
            return Ok(());
        };
        let message = format!(
            "a column named {column} would change the meaning of the index or generated column {object}, which \
             uses that name as a value; choose another name, or first redefine {object} with single quotes around its strings"
        );
        Err(Error::new(ffi::SQLITE_ERROR, message))
    }
}

/// SQLite reports any syntax error afterwards.
fn parse_table_change(sql: &str) -> Option<(TableName, TableChange)> {
    let get_name = |token: Token| token.get_name().into_owned();
    let mut lexer = Lexer::new(sql);
    let verb = lexer.next().filter(|verb| verb.is_any(&["DROP", "ALTER"]))?;
    lexer.accept(&["TABLE"]).then_some(())?;
    if verb.is("DROP") && lexer.accept(&["IF"]) {
        lexer.accept(&["EXISTS"]);
    }
    let (schema, name) = lexer.parse_qualified_name()?;
    let table = TableName { schema: schema.map(get_name), name: get_name(name) };
    let change = if verb.is("DROP") {
        TableChange::Drop
    } else if lexer.accept(&["ADD"]) {
        if lexer.accept(&["CONSTRAINT", "CHECK"]) {
            return None;
        }
        lexer.accept(&["COLUMN"]);
        TableChange::AddColumn { column: get_name(lexer.next()?) }
    } else if !lexer.accept(&["RENAME"]) {
        return None;
    } else if lexer.accept(&["TO"]) {
        TableChange::Rename { new_name: get_name(lexer.next()?) }
    } else {
        let [.., column, _, new_name] = Vec::from_iter(lexer.take(4))[..] else { return None };
        TableChange::RenameColumn { column: get_name(column), new_name: get_name(new_name) }
    };
    Some((table, change))
}

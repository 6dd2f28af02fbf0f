//! Finds the failed steps of a push that would have no effect, since their table, index or column ends up dropped.

use std::collections::BTreeMap;

use flotilla_hrana::{BatchStep, Error};
use flotilla_sqlite::lexer::{Lexer, Token, quote_identifier};
use flotilla_sqlite::{Connection, Value, ValueRef};

use super::{get_text, refuse_push};
use crate::execution::failure::Failure;

const READ_DEFINITION: &str =
    "SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StepKind {
    CreateTable,
    DropTable,
    DropIndex,
    DropColumn,
    Insert,
    /// Any other change of one table.
    Change,
}

/// Returns the name of the table or index in lower case, and the rest of `sql`, which may have a syntax error.
pub(super) fn parse_step(sql: &str) -> Option<(StepKind, String, Lexer<'_>)> {
    let mut lexer = Lexer::new(sql);
    let verb = lexer.next()?;
    let mut kind = match () {
        () if verb.is("CREATE") && lexer.accept(&["TABLE"]) => StepKind::CreateTable,
        () if verb.is("DROP") && lexer.accept(&["TABLE"]) => StepKind::DropTable,
        () if verb.is("DROP") && lexer.accept(&["INDEX"]) => StepKind::DropIndex,
        () if verb.is("INSERT") && lexer.accept(&["INTO"]) => StepKind::Insert,
        () if verb.is("CREATE") && lexer.accept(&["UNIQUE", "INDEX"]) => {
            lexer.find(|token| token.is("ON")).map(|_| StepKind::Change)?
        }
        () if verb.is("UPDATE")
            || verb.is_any(&["ALTER", "DELETE"]) && lexer.accept(&["TABLE", "FROM"]) =>
        {
            StepKind::Change
        }
        () => return None,
    };
    while lexer.accept(&["IF", "NOT", "EXISTS"]) {}
    let name = lexer.parse_qualified_name()?.1.get_name().to_ascii_lowercase();
    if verb.is("ALTER") && lexer.accept(&["DROP"]) {
        kind = StepKind::DropColumn;
    }
    Some((kind, name, lexer))
}

#[derive(Default)]
pub(super) struct DroppedObjects {
    /// For each table, the index and the kind of each step that creates or drops it. `None` until a step fails.
    table_steps: Option<BTreeMap<String, BTreeMap<usize, StepKind>>>,
    repeated_tables: BTreeMap<String, RepeatedTable>,
}

/// An existing table that the push has created again.
struct RepeatedTable {
    /// Whether both definitions are.
    is_equal: bool,
    insert_count: u64,
}

impl DroppedObjects {
    /// Call it before the step `sql`.
    pub fn record_step(&mut self, connection: &Connection, sql: &str) -> Result<(), Failure> {
        let Some((kind, name, definition)) = parse_step(sql) else { return Ok(()) };
        match kind {
            StepKind::CreateTable => {
                let rows = connection.query(READ_DEFINITION, &[ValueRef::Text(name.as_bytes())])?;
                if let [Value::Text(stored)] = &rows.concat()[..] {
                    let stored =
                        parse_step(stored).map(|(_, _, definition)| list_words(definition));
                    let is_equal = stored == Some(list_words(definition));
                    self.repeated_tables.insert(name, RepeatedTable { is_equal, insert_count: 0 });
                }
            }
            StepKind::DropTable => drop(self.repeated_tables.remove(&name)),
            StepKind::Insert => {
                self.repeated_tables.entry(name).and_modify(|table| table.insert_count += 1);
            }
            StepKind::DropIndex | StepKind::DropColumn | StepKind::Change => {}
        }
        Ok(())
    }

    /// Returns whether the push has the replica's effect without its step `index`, which has failed with `error`.
    /// `has_written` tells whether the push has changed rows of a table.
    pub fn may_skip_step(
        &mut self,
        connection: &Connection,
        steps: &[BatchStep],
        index: usize,
        error: &Error,
        has_written: impl Fn(&str) -> bool,
    ) -> Result<bool, Failure> {
        let Some((kind, name, _)) = parse_step(get_text(&steps[index].statement)) else {
            return Ok(false);
        };
        let is_missing = |object| error.message.starts_with(&format!("no such {object}: "));
        Ok(match kind {
            StepKind::CreateTable => false,
            StepKind::DropIndex => is_missing("index"),
            StepKind::DropTable if is_missing("table") => {
                self.check_repeated_tables(connection, &name).map(|()| true)?
            }
            StepKind::DropTable => false,
            // The values of earlier writes have the names of other columns.
            StepKind::DropColumn if is_missing("column") && !has_written(&name) => true,
            // The client sends no column names for the rows of a table that it no longer has.
            _ => self.is_dropped_later(steps, index, &name),
        })
    }

    /// A creation in between shows that the replica has renamed the table.
    fn is_dropped_later(&mut self, steps: &[BatchStep], index: usize, name: &str) -> bool {
        let table_steps = self.table_steps.get_or_insert_with(|| {
            let mut table_steps = BTreeMap::<_, BTreeMap<_, _>>::new();
            for (index, step) in steps.iter().enumerate() {
                if let Some((kind @ (StepKind::CreateTable | StepKind::DropTable), name, _)) =
                    parse_step(get_text(&step.statement))
                {
                    table_steps.entry(name).or_default().insert(index, kind);
                }
            }
            table_steps
        });
        let next_step = table_steps.get(name).and_then(|steps| steps.range(index..).next());
        next_step.is_some_and(|(_, kind)| *kind == StepKind::DropTable)
    }

    /// A rebuild that begins with RENAME, which the client does not send, creates an existing table and then drops a
    /// `missing` one. It differs from a migration that another writer has run too only in what that table has.
    fn check_repeated_tables(&self, connection: &Connection, missing: &str) -> Result<(), Failure> {
        for (name, RepeatedTable { is_equal, insert_count }) in &self.repeated_tables {
            let sql = format!(
                "SELECT 1 FROM main.{} LIMIT 1 OFFSET {insert_count}",
                quote_identifier(name)
            );
            if !is_equal || !connection.query(&sql, &[])?.is_empty() {
                return refuse_push(format!(
                    "table {missing:?} does not exist, and table {name:?} differs from the one that the replica has \
                     created, so the replica may have renamed it, which the client does not send; rebuild a table on \
                     the server, or if that has happened, create any table {missing:?} there"
                ));
            }
        }
        Ok(())
    }
}

/// The client changes the spaces, the case and the quotes of a definition.
fn list_words(definition: Lexer) -> Vec<String> {
    let tokens = definition.filter(|token| !token.is(";"));
    let normalize = |token: Token| match token.text.starts_with('\'') {
        true => token.text.to_owned(),
        false => token.get_name().to_ascii_lowercase(),
    };
    tokens.map(normalize).collect()
}

//! Keeps `ALTER COLUMN`, which fires no triggers, from changing a text that a full-text table has indexed.

use std::collections::BTreeSet;
use std::hash::RandomState;

use flotilla_sqlite::lexer::{Lexer, Token};
use flotilla_sqlite::{Connection, Error, Value};

use super::digests::{Digests, compute_digests};
use crate::sql::quote_identifier;

const FULL_TEXT_MODULES: [&str; 3] = ["fts3", "fts4", "fts5"];

/// An object of a schema.
struct Definition {
    schema: String,
    name: String,
    /// In lower case.
    sql: String,
    is_trigger: bool,
}

/// The text of a table and of the full-text tables before a conversion.
pub(super) struct FullTextGuard<'a> {
    connection: &'a Connection,
    table: &'a str,
    hasher: RandomState,
    table_digests: Digests,
    /// A table whose content cannot depend on `table` has no digests.
    full_text_tables: Vec<(Definition, Option<Digests>)>,
}

impl<'a> FullTextGuard<'a> {
    /// Returns `None` if the database has no full-text table, or `table` has no row to convert.
    pub fn create(connection: &'a Connection, table: &'a str) -> Result<Option<Self>, Error> {
        let mut definitions = read_definitions(connection, "type = 'table' AND rootpage = 0")?;
        definitions
            .retain(|table| FULL_TEXT_MODULES.iter().any(|module| table.contains_name(module)));
        let find_row = format!("SELECT 1 FROM main.{} LIMIT 1", quote_identifier(table));
        if definitions.is_empty() || connection.query(&find_row, &[])?.is_empty() {
            return Ok(None);
        }
        let (hasher, table_digests, full_text_tables) = Default::default();
        let mut guard = Self { connection, table, hasher, table_digests, full_text_tables };
        guard.table_digests = guard.compute_table_digests()?;
        let dependent_names = find_dependent_names(connection, table)?;
        for definition in definitions {
            let is_dependent = dependent_names.contains(&definition.name);
            let digests =
                is_dependent.then(|| guard.compute_content_digests(&definition)).transpose()?;
            guard.full_text_tables.push((definition, digests));
        }
        Ok(Some(guard))
    }

    /// Returns a full-text table that may have the previous text of a converted value. `has_cascaded` tells whether
    /// a foreign key action has copied the values to other tables.
    pub fn find_outdated_table(&self, has_cascaded: bool) -> Result<Option<&str>, Error> {
        let triggers = self.find_dependent_triggers(has_cascaded)?;
        for (table, digests) in &self.full_text_tables {
            for trigger in &triggers {
                self.connection.check_progress()?;
                if trigger.contains_name(&table.name) {
                    return Ok(Some(&table.name));
                }
            }
            if digests.is_some() && Some(self.compute_content_digests(table)?) != *digests {
                return Ok(Some(&table.name));
            }
        }
        Ok(None)
    }

    /// Returns the triggers that may read a changed text, also through views and their triggers.
    fn find_dependent_triggers(&self, has_cascaded: bool) -> Result<Vec<Definition>, Error> {
        let mut changed_columns = self.compute_table_digests()?;
        changed_columns.retain(|column| !self.table_digests.contains(column));
        if changed_columns.is_empty() {
            return Ok(Vec::new());
        }
        let connection = self.connection;
        let mut candidates = read_definitions(connection, "type IN ('view', 'trigger')")?;
        let mut pending_definitions = Vec::new();
        for (column, _) in &changed_columns {
            pending_definitions.extend(extract_definitions(
                connection,
                &mut candidates,
                |candidate| has_cascaded || candidate.may_read_column(self.table, column),
            )?);
        }
        let mut triggers = Vec::new();
        while let Some(source) = pending_definitions.pop() {
            let is_dependent = |candidate: &Definition| match source.is_trigger {
                // A trigger that writes to a view passes its values to the triggers of that view.
                true => !candidate.is_trigger && source.contains_name(&candidate.name),
                false => candidate.contains_name(&source.name),
            };
            pending_definitions.extend(extract_definitions(
                connection,
                &mut candidates,
                is_dependent,
            )?);
            triggers.extend(source.is_trigger.then_some(source));
        }
        Ok(triggers)
    }

    fn compute_table_digests(&self) -> Result<Digests, Error> {
        compute_digests(
            self.connection,
            &self.hasher,
            &format!("SELECT * FROM main.{}", quote_identifier(self.table)),
        )
    }

    /// A query of a table with external content returns what a rebuild would index, wherever that comes from.
    fn compute_content_digests(&self, table: &Definition) -> Result<Digests, Error> {
        // Without options, it stores its own content.
        if !table.sql.contains('=') {
            return Ok(Vec::new());
        }
        let (schema, name) = (&table.schema, quote_identifier(&table.name));
        match compute_digests(
            self.connection,
            &self.hasher,
            &format!("SELECT _rowid_, * FROM {schema}.{name}"),
        ) {
            // It has no content, or its content table does not exist.
            Err(error) if error.get_code_name() == "SQLITE_ERROR" => Ok(Vec::new()),
            result => result,
        }
    }
}

impl Definition {
    fn may_read_column(&self, table: &str, column: &str) -> bool {
        // A trigger that names its table only after ON reads it only through `new.` and `old.`.
        if self.find_preceding_tokens(table).all(|token| token.is("ON")) {
            return self.contains_name(table)
                && self.find_preceding_tokens(column).any(|token| token.is("."));
        }
        [column, "*", "NATURAL"].iter().any(|name| self.contains_name(name))
    }

    /// Returns the token before each occurrence of `name`.
    fn find_preceding_tokens(&self, name: &str) -> impl Iterator<Item = Token<'_>> {
        let pairs = Lexer::new(&self.sql).zip(Lexer::new(&self.sql).skip(1));
        pairs
            .filter(move |(_, token)| token.get_name().eq_ignore_ascii_case(name))
            .map(|(previous, _)| previous)
    }

    fn contains_name(&self, name: &str) -> bool {
        // The search for a substring is only a shortcut. The text may double a quote.
        let prefix = name.split(['"', '\'', '`']).next().unwrap_or_default().to_ascii_lowercase();
        self.sql.contains(&prefix)
            && Lexer::new(&self.sql).any(|token| token.get_name().eq_ignore_ascii_case(name))
    }
}

/// Returns `table` and each object whose text mentions one of the results, as a child, a view or a full-text table does.
/// It compares words, since each module has its own syntax for names.
fn find_dependent_names(connection: &Connection, table: &str) -> Result<BTreeSet<String>, Error> {
    let mut candidates = read_definitions(connection, "1")?;
    candidates.retain(|candidate| !candidate.is_trigger);
    let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
    let (mut names, mut pending_names) = (BTreeSet::new(), vec![table.to_owned()]);
    while let Some(name) = pending_names.pop() {
        let word = name
            .split(is_separator)
            .max_by_key(|word| word.len())
            .unwrap_or_default()
            .to_ascii_lowercase();
        let dependents =
            extract_definitions(connection, &mut candidates, |Definition { sql, .. }| {
                word.is_empty()
                    || sql.contains(&word) && sql.split(is_separator).any(|other| other == word)
            })?;
        pending_names.extend(dependents.into_iter().map(|dependent| dependent.name));
        names.insert(name);
    }
    Ok(names)
}

/// Removes and returns the `definitions` that satisfy `predicate`, which may take as long as reading a definition.
fn extract_definitions(
    connection: &Connection,
    definitions: &mut Vec<Definition>,
    predicate: impl Fn(&Definition) -> bool,
) -> Result<Vec<Definition>, Error> {
    let mut matches = Vec::new();
    for index in (0..definitions.len()).rev() {
        connection.check_progress()?;
        if predicate(&definitions[index]) {
            matches.push(definitions.swap_remove(index));
        }
    }
    Ok(matches)
}

fn read_definitions(connection: &Connection, condition: &str) -> Result<Vec<Definition>, Error> {
    let mut definitions = Vec::new();
    for row in connection.query("PRAGMA database_list", &[])? {
        let Value::Text(schema) = &row[1] else { unreachable!("a schema has a name") };
        let query = format!(
            "SELECT name, sql, type = 'trigger' FROM {schema}.sqlite_master WHERE {condition}"
        );
        for row in connection.query(&query, &[])? {
            if let Ok([Value::Text(name), Value::Text(mut sql), is_trigger]) =
                <[Value; 3]>::try_from(row)
            {
                sql.make_ascii_lowercase();
                let is_trigger = is_trigger == Value::Integer(1);
                definitions.push(Definition { schema: schema.clone(), name, sql, is_trigger });
            }
        }
    }
    Ok(definitions)
}

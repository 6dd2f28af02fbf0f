//! Keeps `ALTER COLUMN`, which fires no triggers, from changing a text that a full-text table has indexed.

use std::hash::{BuildHasher, RandomState};

use flotilla_sqlite::lexer::{Lexer, Token};
use flotilla_sqlite::{Connection, Error, Preparation, Value, ValueRef};

use crate::sql::quote_identifier;

const FULL_TEXT_MODULES: [&str; 3] = ["fts3", "fts4", "fts5"];

/// A full-text table, a view or a trigger.
struct Definition {
    schema: String,
    name: String,
    sql: String,
}

/// The name of each column of a table, and a digest of its rows' text.
type Digests = Vec<(String, u64)>;

/// The text of a table and of the full-text tables before a conversion.
pub(super) struct FullTextGuard<'a> {
    connection: &'a Connection,
    table: &'a str,
    hasher: RandomState,
    table_digests: Digests,
    full_text_tables: Vec<(Definition, Digests)>,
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
        for definition in definitions {
            let digests = guard.compute_content_digests(&definition)?;
            guard.full_text_tables.push((definition, digests));
        }
        Ok(Some(guard))
    }

    /// Returns a full-text table that may have the previous text of a converted value. `has_cascaded` tells whether
    /// a foreign key action has copied the values to other tables.
    pub fn find_outdated_table(&self, has_cascaded: bool) -> Result<Option<&str>, Error> {
        let triggers = self.find_dependent_triggers(has_cascaded)?;
        for (table, digests) in &self.full_text_tables {
            if triggers.iter().any(|trigger| trigger.contains_name(&table.name))
                || self.compute_content_digests(table)? != *digests
            {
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
        let is_dependent = |definition: &Definition, views: &[Definition]| {
            has_cascaded
                || changed_columns
                    .iter()
                    .any(|(name, _)| definition.may_read_column(self.table, name))
                || views.iter().any(|view| definition.contains_name(&view.name))
        };
        let mut other_views = read_definitions(self.connection, "type = 'view'")?;
        let mut other_triggers = read_definitions(self.connection, "type = 'trigger'")?;
        let (mut views, mut triggers) = (Vec::new(), Vec::new());
        loop {
            triggers.extend(other_triggers.extract_if(.., |trigger| is_dependent(trigger, &views)));
            // A trigger that writes to a view passes its values to the triggers of that view.
            let Some(index) = other_views.iter().position(|view| {
                is_dependent(view, &views)
                    || triggers.iter().any(|trigger| trigger.contains_name(&view.name))
            }) else {
                return Ok(triggers);
            };
            views.push(other_views.swap_remove(index));
        }
    }

    fn compute_table_digests(&self) -> Result<Digests, Error> {
        self.compute_digests(&format!("SELECT * FROM main.{}", quote_identifier(self.table)))
    }

    /// A query of a table with external content returns what a rebuild would index, wherever that comes from.
    fn compute_content_digests(&self, table: &Definition) -> Result<Digests, Error> {
        // Without options, it stores its own content.
        if !table.sql.contains('=') {
            return Ok(Vec::new());
        }
        let (schema, name) = (&table.schema, quote_identifier(&table.name));
        match self.compute_digests(&format!("SELECT _rowid_, * FROM {schema}.{name}")) {
            // It has no content, or its content table does not exist.
            Err(error) if error.get_code_name() == "SQLITE_ERROR" => Ok(Vec::new()),
            result => result,
        }
    }

    /// The digests do not depend on the order of the rows.
    fn compute_digests(&self, query: &str) -> Result<Digests, Error> {
        let statement = self.connection.prepare(query, Preparation::Uncached)?;
        let mut digests = Digests::new();
        for index in 0..statement.get_column_count() {
            digests.push((statement.get_column_name(index).unwrap_or_default().into_owned(), 0));
        }
        drop(statement);
        let indexes = || 0..digests.len();
        let names: Vec<_> = indexes().map(|index| format!("c{index}")).collect();
        let texts: Vec<_> = names.iter().map(|name| format!("CAST({name} AS TEXT)")).collect();
        let (names, texts) = (names.join(", "), texts.join(", "));
        let sql = format!("WITH content({names}) AS ({query}) SELECT {texts} FROM content");
        let mut statement = self.connection.prepare(&sql, Preparation::Uncached)?;
        while statement.step()? {
            for (index, (_, digest)) in digests.iter_mut().enumerate() {
                if let ValueRef::Text(text) = statement.get_value(index)? {
                    *digest = digest.wrapping_add(self.hasher.hash_one(text));
                }
            }
        }
        Ok(digests)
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
        Lexer::new(&self.sql).any(|token| token.get_name().eq_ignore_ascii_case(name))
    }
}

fn read_definitions(connection: &Connection, condition: &str) -> Result<Vec<Definition>, Error> {
    let mut definitions = Vec::new();
    for row in connection.query("PRAGMA database_list", &[])? {
        let Value::Text(schema) = &row[1] else { unreachable!("a schema has a name") };
        let query = format!("SELECT name, sql FROM {schema}.sqlite_master WHERE {condition}");
        for row in connection.query(&query, &[])? {
            if let Ok([Value::Text(name), Value::Text(sql)]) = <[Value; 2]>::try_from(row) {
                definitions.push(Definition { schema: schema.clone(), name, sql });
            }
        }
    }
    Ok(definitions)
}

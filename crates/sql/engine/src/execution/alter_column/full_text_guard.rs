//! Keeps `ALTER COLUMN`, which fires no triggers, from changing a text that a virtual table has indexed.

use std::hash::{BuildHasher, RandomState};

use flotilla_sqlite::lexer::Lexer;
use flotilla_sqlite::{Connection, Error, Preparation, Value, ValueRef};

use crate::sql::{ColumnAlteration, quote_identifier};

/// The text of a column before its conversion.
pub(super) struct FullTextGuard<'a> {
    connection: &'a Connection,
    alteration: &'a ColumnAlteration<'a>,
    /// The name and the definition of each virtual table.
    virtual_tables: Vec<[String; 2]>,
    hasher: RandomState,
    initial_digest: u64,
}

impl<'a> FullTextGuard<'a> {
    /// Returns `None` if the database has no virtual table.
    pub fn create(
        connection: &'a Connection,
        alteration: &'a ColumnAlteration,
    ) -> Result<Option<Self>, Error> {
        let virtual_tables = read_definitions(connection, "type = 'table' AND rootpage = 0")?;
        if virtual_tables.is_empty() {
            return Ok(None);
        }
        let hasher = RandomState::new();
        let guard = Self { connection, alteration, virtual_tables, hasher, initial_digest: 0 };
        Ok(Some(Self { initial_digest: guard.compute_digest()?, ..guard }))
    }

    /// Returns a virtual table that may have the previous text of a converted value. `has_cascaded` tells whether
    /// a foreign key action has copied the values to other tables.
    pub fn find_outdated_table(&self, has_cascaded: bool) -> Result<Option<&str>, Error> {
        if self.compute_digest()? == self.initial_digest {
            return Ok(None);
        }
        let ColumnAlteration { table, column, .. } = self.alteration;
        let reads_column = |sql: &str| {
            contains_name(sql, table) && (contains_name(sql, column) || contains_name(sql, "*"))
        };
        let triggers = read_definitions(self.connection, "type = 'trigger'")?;
        let outdated_table = self.virtual_tables.iter().find(|[name, sql]| {
            let writes_column = |[_, trigger_sql]: &[String; 2]| {
                contains_name(trigger_sql, name) && (has_cascaded || reads_column(trigger_sql))
            };
            reads_column(sql) || triggers.iter().any(writes_column)
        });
        Ok(outdated_table.map(|[name, _]| name.as_str()))
    }

    /// The digest does not depend on the order of the rows.
    fn compute_digest(&self) -> Result<u64, Error> {
        let ColumnAlteration { table, column, .. } = self.alteration;
        let (table, column) = (quote_identifier(table), quote_identifier(column));
        let sql = format!("SELECT CAST({column} AS TEXT) FROM main.{table}");
        let mut statement = self.connection.prepare(&sql, Preparation::Uncached)?;
        let mut digest = 0_u64;
        while statement.step()? {
            if let ValueRef::Text(text) = statement.get_value(0)? {
                digest = digest.wrapping_add(self.hasher.hash_one(text));
            }
        }
        Ok(digest)
    }
}

fn read_definitions(connection: &Connection, condition: &str) -> Result<Vec<[String; 2]>, Error> {
    let sql = format!("SELECT name, sql FROM main.sqlite_master WHERE {condition}");
    let decode_row = |row: Vec<Value>| match <[Value; 2]>::try_from(row) {
        Ok([Value::Text(name), Value::Text(sql)]) => Some([name, sql]),
        _ => None,
    };
    Ok(connection.query(&sql, &[])?.into_iter().filter_map(decode_row).collect())
}

fn contains_name(sql: &str, name: &str) -> bool {
    Lexer::new(sql).any(|token| token.get_name().eq_ignore_ascii_case(name))
}

//! Refuses the DROP of a table rebuild. The client sends neither the rows of CREATE TABLE AS nor a RENAME.

use std::collections::BTreeSet;

use flotilla_sqlite::lexer::{Lexer, quote_identifier};
use flotilla_sqlite::{Connection, Value, ValueRef};

use super::{list_columns, refuse_push};
use crate::execution::failure::Failure;

/// The tables that are newer than a table and, like any result of CREATE TABLE AS, have no constraint on a column.
const LIST_CANDIDATES: &str = r#"
    SELECT copy.name FROM main.sqlite_schema AS original, main.sqlite_schema AS copy
    WHERE original.type = 'table' AND original.name = ? COLLATE NOCASE
        AND copy.type = 'table' AND copy.rowid > original.rowid AND copy.rootpage > 0
        AND substr(copy.name, 1, 7) != 'sqlite_' AND NOT EXISTS (
            SELECT 1 FROM pragma_table_info(copy.name, 'main') WHERE pk OR "notnull" OR dflt_value IS NOT NULL)"#;

/// The tables that one request has created, in lower case.
#[derive(Default)]
pub(super) struct NewTables(BTreeSet<String>);

impl NewTables {
    /// Call it before the schema change `sql`.
    pub fn check_schema_change(
        &mut self,
        connection: &Connection,
        sql: &str,
    ) -> Result<(), Failure> {
        let mut lexer = Lexer::new(sql);
        let is_drop = lexer.accept(&["DROP"]);
        if !(is_drop || lexer.accept(&["CREATE"])) || !lexer.accept(&["TABLE"]) {
            return Ok(());
        }
        while lexer.accept(&["IF", "NOT", "EXISTS"]) {}
        let Some((_, name)) = lexer.parse_qualified_name() else { return Ok(()) };
        let name = name.get_name().to_ascii_lowercase();
        if !is_drop {
            self.0.insert(name);
            return Ok(());
        }
        for copy in connection.query(LIST_CANDIDATES, &[ValueRef::Text(name.as_bytes())])?.concat()
        {
            if let Value::Text(copy) = copy
                && self.may_lack_copied_rows(connection, &name, &copy)?
            {
                return refuse_push(format!(
                    "table {copy:?} may be a copy of the dropped table {name:?}, whose rows the client does \
                     not send; rebuild a table on the server, or if it is no copy, first delete the rows of \
                     {name:?} there"
                ));
            }
        }
        Ok(())
    }

    /// A table of an earlier request may be unrelated, so it must match more closely.
    fn may_lack_copied_rows(
        &self,
        connection: &Connection,
        original: &str,
        copy: &str,
    ) -> Result<bool, Failure> {
        let list_names = |table| {
            let columns = list_columns(connection, table)?;
            Ok::<_, Failure>(BTreeSet::from_iter(
                columns.iter().map(|name| name.to_ascii_lowercase()),
            ))
        };
        let (original_columns, copy_columns) = (list_names(original)?, list_names(copy)?);
        let shared_count = original_columns.intersection(&copy_columns).count();
        let is_new = self.0.contains(&copy.to_ascii_lowercase());
        let min_shared_count =
            if is_new { 1 } else { original_columns.len().min(copy_columns.len()) };
        if shared_count < min_shared_count {
            return Ok(false);
        }
        let (original, copy) = (quote_identifier(original), quote_identifier(copy));
        let sql = match is_new {
            true => format!(
                "SELECT (SELECT count(*) FROM main.{original}) > (SELECT count(*) FROM main.{copy})"
            ),
            false => format!(
                "SELECT EXISTS (SELECT 1 FROM main.{original}) > EXISTS (SELECT 1 FROM main.{copy})"
            ),
        };
        Ok(connection.query(&sql, &[])? == [[Value::Integer(1)]])
    }
}

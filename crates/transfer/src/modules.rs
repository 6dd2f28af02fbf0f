//! Finds the virtual tables of a file whose module Flotilla lacks.

use std::path::Path;

use flotilla_sqlite::lexer::Lexer;
use rusqlite::OpenFlags;

use crate::TransferError;
use crate::sandbox::{Supervisor, run_in_sandbox};
use crate::statement::query_texts;

/// A query for the definition of each virtual table.
pub const LIST_VIRTUAL_TABLES: &str =
    "SELECT CAST(sql AS TEXT) FROM sqlite_schema WHERE type = 'table' AND ifnull(rootpage, 0) = 0";
/// The modules with which `CREATE VIRTUAL TABLE` works.
const MODULES: &[&str] = &[
    "dbstat",
    "fts3",
    "fts3tokenize",
    "fts4",
    "fts4aux",
    "fts5",
    "fts5vocab",
    "rtree",
    "rtree_i32",
];

/// Returns a warning if the module of the virtual table that `sql` creates does not exist.
pub fn describe_missing_module(sql: &str) -> Option<String> {
    let tokens: Vec<_> = Lexer::new(sql).collect();
    let [table, _, module] = tokens.array_windows().find(|[_, keyword, _]| keyword.is("USING"))?;
    let (table, module) = (table.get_name(), module.get_name());
    (!MODULES.contains(&module.to_ascii_lowercase().as_str())).then(|| {
        format!(
            "the virtual table {table} needs the module {module}, which Flotilla lacks; it cannot be read, \
             and fails queries of all tables' columns until DROP TABLE removes it"
        )
    })
}

pub(crate) fn warn_of_missing_modules(
    path: &Path,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_ONLY, supervisor, |connection| {
        for sql in query_texts(connection, LIST_VIRTUAL_TABLES)? {
            if let Some(warning) = describe_missing_module(&String::from_utf8_lossy(&sql)) {
                supervisor.add_warning(warning);
            }
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn modules_are_those_of_sqlite() {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        let names =
            query_texts(&connection, "SELECT name FROM pragma_module_list ORDER BY name").unwrap();
        assert_eq!(names, Vec::from_iter(MODULES.iter().map(|name| name.as_bytes())));
    }
}

//! Converts vector indexes between their form in Flotilla, whose B-tree is empty, and that in a file.

mod definition;
mod graphs;
mod scan;

use std::path::Path;

use flotilla_sqlite::lexer::quote_identifier;
use rusqlite::OpenFlags;
use rusqlite::config::DbConfig;

pub(crate) use self::graphs::find_graph_tables;
pub use self::scan::VectorScan;
use crate::TransferError;
use crate::sandbox::{Supervisor, run_in_sandbox};
use crate::statement::query_texts;

/// Changes the SQLite file `path`, so that other programs read no stale graph and no empty index.
pub fn export_vector_indexes(path: &Path, supervisor: &Supervisor) -> Result<(), TransferError> {
    convert_file(path, supervisor, definition::add_guard)
}

pub(crate) fn import_vector_indexes(
    path: &Path,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    convert_file(path, supervisor, definition::remove_guard)
}

/// Drops the graph tables, and replaces each index definition for which `convert` returns a text.
fn convert_file(
    path: &Path,
    supervisor: &Supervisor,
    convert: fn(&str) -> Option<String>,
) -> Result<(), TransferError> {
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_WRITE, supervisor, |connection| {
        connection.pragma_update(None, "journal_mode", "off")?;
        connection.pragma_update(None, "synchronous", "off")?;
        for table in find_graph_tables(connection)? {
            connection.execute_batch(&format!("DROP TABLE {}", quote_identifier(&table)))?;
        }
        let definitions =
            query_texts(connection, "SELECT sql FROM sqlite_schema WHERE type = 'index'")?;
        // No SQL of the file runs from here on.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, true)?;
        for sql in definitions.iter().filter_map(|sql| str::from_utf8(sql).ok()) {
            if let Some(new_sql) = convert(sql) {
                connection
                    .execute("UPDATE sqlite_schema SET sql = ? WHERE sql = ?", [&new_sql, sql])?;
            }
        }
        Ok(())
    })
}

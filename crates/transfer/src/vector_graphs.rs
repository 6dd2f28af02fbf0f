//! Removes the tables in which libSQL keeps the graphs of its vector indexes. Flotilla searches without them,
//! so they would become stale, and libSQL would give wrong answers from an export.

use std::path::Path;

use flotilla_sqlite::lexer::quote_identifier;
use rusqlite::OpenFlags;

use crate::TransferError;
use crate::sandbox::{Supervisor, run_in_sandbox};
use crate::statement::query_texts;

const METADATA_TABLE: &str = "libsql_vector_meta_shadow";

pub(crate) fn remove_vector_graphs(
    path: &Path,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_WRITE, supervisor, |connection| {
        if !connection.table_exists(None, METADATA_TABLE)? {
            return Ok(());
        }
        connection.pragma_update(None, "journal_mode", "off")?;
        connection.pragma_update(None, "synchronous", "off")?;
        for index_name in query_texts(connection, &format!("SELECT name FROM {METADATA_TABLE}"))? {
            let table =
                quote_identifier(&format!("{}_shadow", String::from_utf8_lossy(&index_name)));
            connection.execute_batch(&format!("DROP TABLE IF EXISTS {table}"))?;
        }
        Ok(connection.execute_batch(&format!("DROP TABLE {METADATA_TABLE}"))?)
    })
}

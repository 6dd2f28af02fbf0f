//! Finds the tables in which libSQL keeps the graphs of its vector indexes. Flotilla searches without them,
//! so they become stale, and libSQL would give wrong answers from an export.

use rusqlite::Connection;

use crate::statement::query_texts;

const METADATA_TABLE: &str = "libsql_vector_meta_shadow";

pub fn find_graph_tables(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    if !connection.table_exists(None, METADATA_TABLE)? {
        return Ok(Vec::new());
    }
    // The metadata outlives a dropped graph table, whose name a table of the user may then take.
    let query = format!(
        "SELECT name FROM sqlite_schema AS object WHERE type = 'table' AND (
           name = '{METADATA_TABLE}'
           OR name COLLATE NOCASE IN (SELECT name || '_shadow' FROM {METADATA_TABLE})
             AND 'index_key' IN (SELECT name FROM temp.pragma_table_info(object.name)))"
    );
    let names = query_texts(connection, &query)?;
    Ok(names.iter().map(|name| String::from_utf8_lossy(name).into_owned()).collect())
}

//! Rebuilds the indexes whose entries can differ between versions of SQLite, mostly because a float became a text
//! with another number of digits: see <https://sqlite.org/staleexpridx.html>.

use std::path::Path;

use flotilla_sqlite::lexer::{Lexer, quote_identifier};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OpenFlags};

use crate::TransferError;
use crate::integrity::check_integrity;
use crate::sandbox::{Supervisor, run_in_sandbox};
use crate::statement::{RawStatement, query_texts};

/// Makes a file that has failed its integrity check pass it, or returns an error.
pub(crate) fn rebuild_stale_indexes(
    path: &Path,
    supervisor: &Supervisor,
) -> Result<(), TransferError> {
    run_in_sandbox(path, OpenFlags::SQLITE_OPEN_READ_WRITE, supervisor, |connection| {
        connection.pragma_update(None, "journal_mode", "off")?;
        connection.pragma_update(None, "synchronous", "off")?;
        connection.execute_batch("REINDEX EXPRESSIONS")?;
        for (name, sql) in list_definitions(connection, "type = 'index'")? {
            if Lexer::new(&sql).any(|token| token.is("WHERE")) {
                connection.execute_batch(&format!("REINDEX main.{}", quote_identifier(&name)))?;
            }
        }
        for (name, sql) in
            list_definitions(connection, "type = 'table' AND ifnull(rootpage, 0) = 0")?
        {
            if is_stale_full_text_table(connection, &name, &sql)? {
                let table = quote_identifier(&name);
                connection
                    .execute_batch(&format!("INSERT INTO {table}({table}) VALUES ('rebuild')"))?;
            }
        }
        Ok(())
    })?;
    check_integrity(path, supervisor)
}

/// Returns the name and the text of the objects for which `condition` holds.
fn list_definitions(
    connection: &Connection,
    condition: &str,
) -> rusqlite::Result<Vec<(String, String)>> {
    let query_column = |column: &str| {
        let query = format!(
            "SELECT CAST(ifnull({column}, '') AS TEXT) FROM sqlite_schema WHERE {condition} ORDER BY rowid"
        );
        let texts = query_texts(connection, &query)?.into_iter();
        Ok::<_, rusqlite::Error>(texts.map(|text| String::from_utf8_lossy(&text).into_owned()))
    };
    Ok(query_column("name")?.zip(query_column("sql")?).collect())
}

/// Without a float or a NUL in the table's own content, a mismatch is damage, which a rebuild would hide.
fn is_stale_full_text_table(
    connection: &Connection,
    name: &str,
    sql: &str,
) -> rusqlite::Result<bool> {
    let module = Lexer::new(sql).skip_while(|token| !token.is("USING")).nth(1);
    let module = module.map(|token| token.get_name().to_ascii_lowercase());
    let content_table = format!("{name}_content");
    if !matches!(module.as_deref(), Some("fts3" | "fts5"))
        || !connection.table_exists(None, content_table.as_str())?
    {
        return Ok(false);
    }
    let check = format!("PRAGMA integrity_check({})", quote_identifier(name));
    if query_texts(connection, &check)? == [b"ok"] {
        return Ok(false);
    }
    let query = format!("SELECT * FROM {}", quote_identifier(&content_table));
    let mut rows = RawStatement::prepare(connection, query.as_bytes())?;
    while rows.step()? {
        for index in 0..rows.get_column_count() {
            let value = rows.get_value(index)?;
            if matches!(value, ValueRef::Real(_))
                || matches!(value, ValueRef::Text(text) if text.contains(&0))
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

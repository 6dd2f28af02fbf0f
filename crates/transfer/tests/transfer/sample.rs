//! A database that uses many features of SQLite, and a way to compare databases.

use std::path::Path;

use flotilla_transfer::{Supervisor, TransferError, restore_dump, write_dump};
use rusqlite::Connection;
use tempfile::NamedTempFile;

pub const SAMPLE_SQL: &str = include_str!("sample.sql");

pub fn create_database(sql: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    let connection = Connection::open(file.path()).unwrap();
    connection.execute_batch(&format!("PRAGMA synchronous = OFF; {sql}")).unwrap();
    file
}

pub fn save_file(bytes: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(file.path(), bytes).unwrap();
    file
}

pub fn dump_database(path: &Path) -> String {
    let mut dump = Vec::new();
    write_dump(path, &mut dump, &Supervisor::default()).unwrap();
    String::from_utf8(dump).unwrap()
}

pub fn restore_database(dump: &[u8]) -> Result<NamedTempFile, TransferError> {
    let file = NamedTempFile::new().unwrap();
    restore_dump(dump, file.path(), &Supervisor::default()).map(|()| file)
}

/// Returns each row of the query `sql`, with the exact type and bytes of each value.
pub fn query_rows(path: &Path, sql: &str) -> Vec<String> {
    let connection = Connection::open(path).unwrap();
    let mut statement = connection.prepare(sql).unwrap();
    let column_count = statement.column_count();
    let format_row = |row: &rusqlite::Row| {
        Ok((0..column_count).map(|index| format!("{:?}", row.get_ref_unwrap(index))).collect())
    };
    statement.query_map([], format_row).unwrap().map(Result::unwrap).collect()
}

/// Returns all content of a database that was created from `SAMPLE_SQL`.
pub fn read_sample_content(path: &Path) -> Vec<Vec<String>> {
    let queries = [
        "SELECT type, name, rtrim(sql, char(10)) FROM sqlite_schema \
         WHERE name != 'sqlite_stat4' ORDER BY name",
        "SELECT * FROM pragma_user_version, pragma_application_id, pragma_integrity_check",
        "SELECT * FROM users",
        "SELECT * FROM sqlite_sequence",
        "SELECT * FROM sqlite_stat1",
        r#"SELECT oid, * FROM "order ""lines""""#,
        "SELECT * FROM settings",
        "SELECT oid, * FROM notes",
        "SELECT rowid, body FROM search('fox OR dog')",
        "SELECT id FROM boxes WHERE low > 1",
        "SELECT * FROM audit",
    ];
    queries.iter().map(|sql| query_rows(path, sql)).collect()
}

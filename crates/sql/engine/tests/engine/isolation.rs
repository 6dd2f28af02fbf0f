//! SQL cannot reach the file system, affect the process, or switch off page capture.

use crate::support::*;

#[test]
fn sql_cannot_reach_the_file_system() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("target.db").display().to_string();
    let mut client = Client::with_table();
    for sql in [
        format!("ATTACH '{path}' AS other"),
        format!("ATTACH 'file:{path}?vfs=unix' AS other"),
        format!("ATTACH '' || '{path}' AS other"),
        "ATTACH '' AS other".to_owned(),
        format!("VACUUM INTO '{path}'"),
        format!("VACUUM INTO 'file:{path}?vfs=unix'"),
        format!("PRAGMA temp_store_directory = '{}'", directory.path().display()),
        "PRAGMA temp_store_directory".to_owned(),
    ] {
        assert!(client.execute_error(&sql).contains("not authorized"), "{sql}");
    }
    assert_eq!(std::fs::read_dir(directory).unwrap().count(), 0);
}

#[test]
fn sql_cannot_corrupt_the_database_or_affect_the_process() {
    let mut client = Client::new();
    client.execute("CREATE VIRTUAL TABLE documents USING fts5(body)");
    client.execute("PRAGMA writable_schema = ON");
    assert_eq!(client.execute("PRAGMA writable_schema"), "0");
    for sql in [
        "UPDATE sqlite_master SET rootpage = 1",
        "PRAGMA main.\"SCHEMA_VERSION\"(1)",
        "PRAGMA hard_heap_limit = 1",
        "DELETE FROM sqlite_master",
        "DELETE FROM documents_data",
        "SELECT load_extension('library')",
    ] {
        client.execute_error(sql);
    }
}

#[test]
fn storage_pragmas_leave_capture_intact() {
    let mut client = Client::new();
    client.execute_all(&[
        "PRAGMA page_size = 512",
        "PRAGMA locking_mode = EXCLUSIVE",
        "PRAGMA synchronous = FULL",
        "PRAGMA mmap_size = 1000000",
        "PRAGMA busy_timeout = 5000",
        "PRAGMA journal_mode = OFF",
        "EXPLAIN PRAGMA journal_mode = OFF",
        "PRAGMA wal_checkpoint(TRUNCATE)",
    ]);
    assert_eq!(client.execute("PRAGMA journal_mode=WAL"), "wal");
    client.execute_all(&[
        "CREATE TABLE items(value)",
        "SAVEPOINT point",
        "INSERT INTO items VALUES (zeroblob(1000000))",
        "ROLLBACK TO point",
        "INSERT INTO items VALUES (1)",
        "RELEASE point",
        "VACUUM",
    ]);
    client.simulate_takeover();
    assert_eq!(
        client.execute("SELECT * FROM items, pragma_page_size, pragma_integrity_check"),
        "1,4096,ok"
    );
}

/// The R-Tree keeps a statement active, so SQLite cannot define the connection's own `like`.
#[test]
fn case_sensitive_like_never_changes_the_builtin_function() {
    Client::new().execute_all(&[
        "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)",
        "BEGIN",
        "INSERT INTO boxes VALUES (1, 0, 1)",
        "PRAGMA case_sensitive_like = ON",
    ]);
    let mut client = Client::new();
    client
        .execute_all(&["CREATE TABLE users(name TEXT UNIQUE)", "INSERT INTO users VALUES ('Ada')"]);
    assert_eq!(client.execute("SELECT name FROM users WHERE name LIKE 'a%'"), "Ada");
}

#[test]
fn explain_shows_no_address() {
    let program = Client::new().execute("EXPLAIN SELECT * FROM json_each('1')");
    assert!(program.contains("VOpen,0,0,0,vtab,"), "{program}");
}

#[test]
fn view_cannot_choose_the_schema_version_of_alter_column() {
    for version in [1, i64::MAX] {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE t(x)",
            &format!("CREATE VIEW pragma_schema_version AS SELECT {version} AS schema_version"),
            "ALTER TABLE t ALTER COLUMN x TO x DEFAULT 5",
        ]);
        assert_eq!(client.execute("PRAGMA schema_version"), "3");
    }
}

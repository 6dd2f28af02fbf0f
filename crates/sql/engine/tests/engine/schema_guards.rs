//! Statements that would corrupt an index, and those that dumps and imported files need.

use crate::support::*;

const CASE_SENSITIVE_LIKE: &str = "PRAGMA case_sensitive_like = ON";

#[test]
fn table_with_a_stored_like_cannot_be_written_under_case_sensitive_like() {
    for definition in [
        "CREATE UNIQUE INDEX by_name ON items(lower(value)) WHERE value LIKE 'x%'",
        "CREATE INDEX by_name ON items(like('x%', value))",
        "ALTER TABLE items ADD is_match AS (value NOT LIKE 'x%' ESCAPE '!')",
    ] {
        let mut client = Client::new();
        client.execute_all(&[
            "CREATE TABLE owners(id INTEGER PRIMARY KEY)",
            "CREATE TABLE items(value, owner_id REFERENCES owners ON DELETE CASCADE)",
            "CREATE INDEX by_owner ON items(owner_id)",
            "CREATE TABLE log(entry UNIQUE CHECK (entry LIKE '_%'))",
            "CREATE VIEW item_view AS SELECT value FROM items",
            "CREATE TRIGGER redirect INSTEAD OF INSERT ON item_view BEGIN INSERT INTO items(value) VALUES (1); END",
            definition,
        ]);
        // The statement is compiled, and cached, before the pragma.
        let (mut client, insert) = (client.open_stream(), "INSERT INTO items(value) VALUES ('XY')");
        client.execute_all(&[insert, CASE_SENSITIVE_LIKE]);
        for sql in [
            insert,
            "UPDATE items SET value = 'x'",
            "DELETE FROM items WHERE value = 'XY'",
            "DELETE FROM owners",
            "INSERT INTO item_view VALUES (1)",
            "REINDEX",
            "ALTER TABLE items ALTER value TO value TEXT",
            "CREATE INDEX by_entry ON log(entry) WHERE entry LIKE 'x%'",
        ] {
            for _ in 0..2 {
                let error = client.execute_error(sql);
                assert!(
                    error.starts_with("SQLITE_AUTH") && error.contains("use GLOB"),
                    "{sql}: {error}"
                );
                client.simulate_takeover();
            }
        }
        client.execute_all(&[
            "INSERT INTO log VALUES ('a')",
            "CREATE TABLE other(a UNIQUE CHECK (a LIKE 'x'))",
        ]);
        assert_eq!(client.execute("SELECT 'a' LIKE 'A', count(*) FROM items"), "0,1");
        client.execute_all(&[
            "PRAGMA case_sensitive_like = OFF",
            insert.replace("XY", "XZ").as_str(),
        ]);
        assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
        client.execute_all(&[CASE_SENSITIVE_LIKE, "DROP TABLE items"]);
    }
}

#[test]
fn schema_with_like_can_be_read_again_under_case_sensitive_like() {
    let mut client = Client::with_table();
    client.execute_all(&[
        "CREATE TABLE names(name, is_match AS (name LIKE 'x%'))",
        INSERT,
        CASE_SENSITIVE_LIKE,
        "CREATE TEMP TABLE scratch(a)",
    ]);
    let error = client.execute_error("ALTER TABLE items ALTER value TO value CHECK (value > 1)");
    assert_starts_with(error, "SQLITE_CONSTRAINT");
    assert_eq!(client.execute(COUNT), "1");
}

#[test]
fn new_column_cannot_take_a_name_that_an_expression_uses_as_a_value() {
    for (definition, name) in [
        (r#"CREATE UNIQUE INDEX target ON items(value) WHERE value != "c""#, "C"),
        (r#"CREATE INDEX target ON items(value || "c")"#, "[c]"),
        (r#"ALTER TABLE items ADD target AS (value || "c")"#, "'c'"),
        ("CREATE INDEX target ON items(value) WHERE value = true", "\"true\""),
        ("CREATE INDEX target ON items(value) WHERE rowid > 1", "rowid"),
    ] {
        let mut client = Client::with_table();
        client.execute_all(&[definition, "INSERT INTO items VALUES ('c'), ('c'), (1)"]);
        for mut client in [client.clone(), client.open_stream()] {
            let error =
                client.execute_error(&format!("ALTER TABLE items ADD COLUMN {name} DEFAULT 'x'"));
            assert!(
                error.contains("the meaning of the index or generated column target"),
                "{error}"
            );
        }
        let mut client = client.open_stream();
        client.execute("ALTER TABLE items ADD other DEFAULT 'x'");
        let rows = client.execute("SELECT * FROM items");
        client.send_statements(&[&format!("ALTER TABLE items RENAME other TO {name}")]);
        assert_eq!(client.execute("PRAGMA integrity_check"), "ok", "{definition}");
        assert_eq!(client.execute("SELECT * FROM items"), rows, "{definition}");
    }
}

#[test]
fn dump_of_sqlite3_with_a_sequence_runs_as_a_script() {
    for definition in ["INTEGER PRIMARY KEY AUTOINCREMENT", "INTEGER PRIMARY KEY"] {
        let mut client = Client::new();
        client.execute_all(&[
            "BEGIN TRANSACTION",
            &format!("CREATE TABLE tickets(id {definition})"),
            "INSERT INTO tickets VALUES(1)",
            "PRAGMA writable_schema=ON",
            "CREATE TABLE IF NOT EXISTS sqlite_sequence(name,seq)",
            "DELETE FROM sqlite_sequence",
            "INSERT INTO sqlite_sequence VALUES('tickets',7)",
            "PRAGMA writable_schema=OFF",
            "COMMIT",
        ]);
        let query =
            "SELECT group_concat(name), (SELECT seq FROM sqlite_sequence) FROM sqlite_schema";
        assert_eq!(client.open_stream().execute(query), "tickets,sqlite_sequence,7");
    }
}

#[test]
fn pragma_for_change_data_capture_is_refused() {
    for name in ["capture_data_changes_conn", "Unstable_Capture_Data_Changes_Conn"] {
        let error = Client::new().execute_error(&format!("PRAGMA {name}('full')"));
        assert!(error.starts_with("SQLITE_AUTH") && error.contains("not supported"), "{error}");
    }
}

#[test]
fn alter_column_names_the_reason_for_an_unsupported_target() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(id INTEGER PRIMARY KEY AUTOINCREMENT, a AS (id + 1), b AS (id + 2) STORED)",
        "CREATE VIEW item_view AS SELECT id AS a FROM items",
        "CREATE VIRTUAL TABLE search USING fts5(a)",
    ]);
    for (table, column, expected) in [
        ("items", "a", "it is a generated column"),
        ("items", "b", "it is a generated column"),
        ("items", "c", "no such column: items.c"),
        ("missing", "a", "no such table: missing"),
        ("item_view", "a", "of a view"),
        ("search", "a", "of a virtual table"),
        ("search_content", "c0", "shadow table"),
        ("sqlite_sequence", "seq", "SQLite's own tables"),
    ] {
        let error =
            client.execute_error(&format!("ALTER TABLE {table} ALTER {column} TO {column} TEXT"));
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn table_of_a_missing_module_can_be_dropped() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let definition = "CREATE TABLE items(value); PRAGMA writable_schema = ON;
        INSERT INTO sqlite_master VALUES ('table', 'vectors', 'vectors', 0, 'CREATE VIRTUAL TABLE vectors USING vec0(a float[3])')";
    rusqlite::Connection::open(file.path()).unwrap().execute_batch(definition).unwrap();
    let mut client = Client::new();
    client.volume.write_file(&std::fs::read(file.path()).unwrap());
    let count_columns =
        "SELECT count(*) FROM sqlite_master, pragma_table_xinfo(sqlite_master.name)";
    client.execute_all(&["BEGIN", "DROP TABLE vectors", count_columns, "ROLLBACK"]);
    for sql in [count_columns, "SELECT * FROM vectors", "CREATE VIRTUAL TABLE other USING vec0(a)"]
    {
        assert_eq!(client.execute_error(sql), "SQLITE_ERROR: no such module: vec0");
    }
    client.execute("DROP TABLE IF EXISTS main.Vectors");
    assert_eq!(client.open_stream().execute(count_columns), "1");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

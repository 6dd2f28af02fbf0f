//! What one stream leaves in a connection reaches no other stream, of any database.

use crate::support::*;

const SCHEMA: &[&str] = &[
    "CREATE TABLE t(x CHECK (x > 0), y)",
    "CREATE INDEX t_x ON t(x)",
    "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
    "CREATE TABLE child(parent_id REFERENCES parent)",
    "INSERT INTO t VALUES (1, 2)",
    "INSERT INTO parent VALUES (1)",
];

/// Calls `check` on new streams of another database with the same schema, and of the one that `run` got.
fn check_other_streams(run: impl Fn(&mut Client), check: impl Fn(&mut Client)) {
    for mut client in [Client::without_retention(), Client::new()] {
        let mut other_client = client.open_database(2);
        for client in [&mut other_client, &mut client] {
            client.execute_all(SCHEMA);
            for _ in 0..2 {
                client.execute("SELECT * FROM t");
            }
        }
        run(&mut client);
        check(&mut other_client.open_stream());
        check(&mut client.open_stream());
    }
}

#[test]
fn rolled_back_alter_column_leaves_no_schema_objects() {
    for sql in [
        "CREATE TRIGGER g AFTER INSERT ON t BEGIN DELETE FROM t; END",
        "CREATE INDEX t_y ON t(y)",
        "SELECT 1",
    ] {
        let alteration = "ALTER TABLE t ALTER COLUMN y TO y DEFAULT 'secret'";
        check_other_streams(
            |client| client.execute_all(&["BEGIN", sql, alteration, "ROLLBACK"]),
            |client| {
                client.execute("INSERT INTO t(x) VALUES (3)");
                assert_eq!(client.execute("SELECT * FROM t"), "1,2;3,null", "{sql}");
                assert_eq!(client.execute("PRAGMA integrity_check"), "ok", "{sql}");
            },
        );
    }
}

#[test]
fn spelling_of_a_module_reaches_no_other_stream() {
    for function in ["PRAGMA_Table_Info", "Generate_Series(1)"] {
        check_other_streams(
            |client| drop(client.execute(&format!("SELECT * FROM {function} WHERE 0"))),
            |client| {
                let results = client
                    .send_statements(&[
                        "SELECT * FROM generate_series(1, 2, 3, 4)",
                        "PRAGMA module_list",
                    ])
                    .results;
                let expected = "SQLITE_ERROR: too many arguments on generate_series() - max 3";
                assert_eq!(format_error(&results[0]), expected);
                assert_eq!(format_rows(&results[1]), Client::new().execute("PRAGMA module_list"));
            },
        );
    }
}

#[test]
fn failed_schema_change_leaves_no_schema_objects() {
    for sql in [
        "ALTER TABLE t ADD COLUMN s DEFAULT 'secret' CHECK (s = '')",
        "CREATE VIRTUAL TABLE secret USING fts5(body, tokenize = missing)",
    ] {
        check_other_streams(
            |client| {
                format_error(&client.send_statements(&["BEGIN", sql, "COMMIT"]).results[1]);
            },
            |client| {
                assert_eq!(client.execute("SELECT t.* FROM t"), "1,2");
                assert!(client.execute_error("SELECT * FROM secret").contains("no such table"));
                client.execute("INSERT INTO t VALUES (3, 4)");
            },
        );
    }
}

#[test]
fn rolled_back_alter_column_leaves_nothing_for_the_rest_of_its_request() {
    let trigger = "CREATE TRIGGER g AFTER INSERT ON t BEGIN DELETE FROM t; END";
    let alteration = "ALTER TABLE t ALTER COLUMN y TO y DEFAULT 'secret'";
    for statements in [
        &["BEGIN", trigger, alteration, "ROLLBACK"][..],
        &["SAVEPOINT point", trigger, alteration, "ROLLBACK TO point"],
    ] {
        let mut client = Client::new();
        client.execute_all(SCHEMA);
        let checks = ["INSERT INTO t VALUES (3, 4)", "SELECT * FROM t"];
        let results = client.send_statements(&[statements, &checks].concat()).results;
        assert_eq!(format_rows(results.last().unwrap()), "1,2;3,4", "{statements:?}");
        client.send_statements(&["ROLLBACK"]);
        let results = client.send_statements(&[statements, &[trigger]].concat()).results;
        assert_eq!(format_rows(results.last().unwrap()), "", "{statements:?}");
    }
}

#[test]
fn replay_that_rolls_back_leaves_foreign_keys_on() {
    // A busy machine can make one run too slow for a replay.
    for _ in 0..10 {
        check_other_streams(
            |client| {
                client.volume.set_uploads_paused(true);
                client.execute("DELETE FROM parent");
                let insert = "INSERT OR ROLLBACK INTO parent VALUES (1)";
                client.execute_all(&["PRAGMA foreign_keys = OFF", "BEGIN", insert]);
            },
            |client| assert_eq!(client.execute("PRAGMA foreign_keys"), "1"),
        );
    }
}

#[test]
fn replayed_suspension_changes_no_other_stream() {
    // A busy machine can make one run too slow for a replay.
    for _ in 0..10 {
        for (own_value, change, other_value) in [("1", "SUSPEND", "0"), ("0", "RESUME", "1")] {
            let mut client = Client::new();
            client.execute_all(SCHEMA);
            let mut other_client = client.open_stream();
            other_client.execute(&format!("PRAGMA foreign_keys = {other_value}"));
            client.execute(&format!("PRAGMA foreign_keys = {own_value}"));
            client.volume.set_uploads_paused(true);
            client.execute("DELETE FROM t");
            client.execute_all(&["BEGIN IMMEDIATE", &format!("PRAGMA foreign_keys = {change}")]);
            assert_eq!(other_client.execute("PRAGMA foreign_keys"), other_value, "{change}");
        }
    }
}

#[test]
fn explained_pragma_leaves_no_statement_without_its_checks() {
    const INSERT: &str = "INSERT INTO t VALUES (-1, 0)";
    check_other_streams(
        |client| {
            client.execute_all(&[
                "PRAGMA ignore_check_constraints = 1",
                INSERT,
                "EXPLAIN PRAGMA ignore_check_constraints = 0",
            ]);
        },
        |client| assert_starts_with(client.execute_error(INSERT), "SQLITE_CONSTRAINT"),
    );
}

#[test]
fn deleted_statistics_change_no_plan() {
    const PLAN: &str = "EXPLAIN QUERY PLAN SELECT * FROM t WHERE x BETWEEN 5 AND 6";
    check_other_streams(
        |client| {
            client.execute_all(&[
                "ANALYZE sqlite_schema",
                "INSERT INTO sqlite_stat1 VALUES ('t', 't_x', '1000 1 unordered')",
                "ANALYZE sqlite_schema",
                "DELETE FROM sqlite_stat1",
                "ANALYZE sqlite_schema",
                "DROP TABLE sqlite_stat1",
                "DROP TABLE sqlite_stat4",
            ]);
            client.execute(PLAN);
        },
        |client| assert!(client.execute(PLAN).contains("SEARCH t USING INDEX t_x")),
    );
}

#[test]
fn repeated_analyze_applies_to_every_idle_connection() {
    const PLAN: &str = "EXPLAIN QUERY PLAN SELECT * FROM t WHERE x = 1 AND y = 1";
    let mut client = Client::new();
    client.execute_all(SCHEMA);
    client.execute_all(&[
        "CREATE INDEX t_y ON t(y)",
        "INSERT INTO t SELECT value, 1 FROM generate_series(1, 200)",
        "ANALYZE",
    ]);
    let mut reader = client.open_stream();
    reader.execute("BEGIN");
    assert!(reader.execute(PLAN).contains("t_x"));
    client.execute_all(&["UPDATE t SET x = y, y = x", "ANALYZE"]);
    reader.execute("COMMIT");
    assert!(client.execute(PLAN).contains("t_y"));
}

#[test]
fn shared_connection_keeps_few_bytes_of_compiled_statements() {
    let mut client = Client::with_table();
    let columns = ["*"; 1500].join(",");
    for index in 0..100 {
        client.execute(&format!("SELECT {index}, {columns} FROM items"));
    }
    let memory_bytes = client.engine.get_memory_bytes();
    assert!(memory_bytes < 5 << 20, "{memory_bytes}");
}

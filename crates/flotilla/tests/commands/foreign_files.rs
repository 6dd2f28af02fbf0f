//! Files that libSQL, an extension or an edit of the schema has left in a state that SQL here cannot produce.

use crate::harness::Harness;

/// Creates `name.db` with `sql`, and then replaces `old_text` in its definitions.
fn create_edited_file(harness: &Harness, name: &str, sql: &str, [old_text, new_text]: [&str; 2]) {
    let connection = rusqlite::Connection::open(harness.get_path(&format!("{name}.db"))).unwrap();
    connection.execute_batch(&format!("{sql}; PRAGMA writable_schema = ON")).unwrap();
    connection
        .execute("UPDATE sqlite_schema SET sql = replace(sql, ?1, ?2)", [old_text, new_text])
        .unwrap();
}

async fn run_query(harness: &Harness, name: &str, sql: &str) -> String {
    let output = harness
        .run_with_input(&format!("shell {name} --json"), format!("SELECT ({sql}) AS result;"))
        .await;
    serde_json::from_str::<serde_json::Value>(&output.expect_success()).unwrap()[0]["result"]
        .to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_disagree_with_their_column_are_imported_and_exported() {
    const SQL: &str = "CREATE TABLE \"a.b\"(id INTEGER PRIMARY KEY, code BLOB, other ANY); CREATE INDEX by_code ON \"a.b\"(code);
        INSERT INTO \"a.b\" VALUES (1, 12, 0), (2, '34', 0), (3, NULL, 0), (4, 'text', 0);
        CREATE TRIGGER guard BEFORE UPDATE ON \"a.b\" BEGIN SELECT RAISE(ABORT, 'fired'); END";
    let harness = Harness::start(1).await;
    for (name, definition, expected_warning, expected_values) in [
        ("text", "TEXT", "a.b.code were converted", "'12','34',NULL,'text'"),
        ("integer", "INTEGER", "a.b.code were converted", "12,34,NULL,'text'"),
        (
            "not-null",
            "TEXT NOT NULL DEFAULT 'none'",
            "a.b.code holds NULL",
            "'12','34',NULL,'text'",
        ),
    ] {
        create_edited_file(&harness, name, SQL, ["BLOB", definition]);
        let outcome = harness.run_command(&format!("db import {name} {name}.db")).await;
        assert!(outcome.stderr.contains(expected_warning), "{}", outcome.stderr);
        outcome.expect_success();
        for extension in ["db", "sql"] {
            let (copy, file) = (format!("{name}-{extension}"), format!("{name}-copy.{extension}"));
            harness.run_command(&format!("db export {name} {file}")).await.expect_success();
            harness.run_command(&format!("db import {copy} {file}")).await.expect_success();
            let query = "SELECT group_concat(quote(code) ORDER BY id) FROM \"a.b\"";
            assert_eq!(run_query(&harness, &copy, query).await, format!("{expected_values:?}"));
            assert_eq!(
                run_query(&harness, &copy, "SELECT id FROM \"a.b\" WHERE code = 12").await,
                "1"
            );
        }
    }
    harness.run_command("db check --prefix text").await.expect_success();

    let duplicates = "CREATE TABLE t(code BLOB UNIQUE); INSERT INTO t VALUES (12), ('12')";
    create_edited_file(&harness, "duplicates", duplicates, ["BLOB", "TEXT"]);
    let outcome = harness.run_command("db import duplicates duplicates.db").await;
    outcome.expect_failure(1, "conversion fails: UNIQUE constraint failed: t.code");
}

#[tokio::test(flavor = "multi_thread")]
async fn import_and_check_name_a_missing_module() {
    let harness = Harness::start(1).await;
    let sql = "CREATE VIRTUAL TABLE search USING fts5(a); CREATE VIRTUAL TABLE shapes USING rtree(id, a, b)";
    create_edited_file(&harness, "app", sql, ["USING rtree", "USING geopoly"]);
    let outcome = harness.run_command("db import app app.db").await;
    assert!(
        outcome.stderr.starts_with("warning: the virtual table shapes needs the module geopoly")
    );
    outcome.expect_success();
    let report = harness.run_command("db check").await.expect_failure(4, "1 of the databases");
    assert!(report.contains("the module geopoly") && !report.contains("fts5"), "{report}");
    harness.run_with_input("shell app", "DROP TABLE shapes;").await.expect_success();
    harness.run_command("db check").await.expect_success();
}

#[tokio::test(flavor = "multi_thread")]
async fn export_warns_of_a_unique_index_that_disagrees_with_its_rows() {
    let harness = Harness::start(1).await;
    let sql = "CREATE TABLE t(a); CREATE UNIQUE INDEX folded ON t(lower(a)) WHERE a LIKE 'x%';
        PRAGMA case_sensitive_like = ON; INSERT INTO t VALUES ('x'), ('X')";
    create_edited_file(&harness, "app", sql, ["", ""]);
    harness.run_command("db import app app.db").await.expect_success();
    let outcome = harness.run_command("db export app first.db").await;
    assert!(outcome.stderr.contains("missing from index folded"), "{}", outcome.stderr);
    outcome.expect_success();
    harness.run_with_input("shell app", "DROP INDEX folded;").await.expect_success();
    assert_eq!(harness.run_command("db export app second.db").await.stderr, "");
}

//! Writes that SQLite 3.55.0 refuses or stores wrongly.

use crate::support::*;

#[test]
fn update_of_a_self_referencing_table_with_an_expression_index_succeeds() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE topics(id INTEGER PRIMARY KEY, title, root_id REFERENCES topics)",
        "CREATE INDEX by_title ON topics(upper(title)) WHERE root_id IS NOT NULL",
        "INSERT INTO topics VALUES (4, 'root', 4), (5, 'reply', 4)",
        "UPDATE topics SET id = 4, root_id = 4 WHERE id = 4",
    ]);
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

#[test]
fn replace_stores_no_duplicate_if_a_trigger_keeps_the_old_row() {
    let mut client = Client::new();
    client.execute_all(&[
        "PRAGMA recursive_triggers = ON",
        "CREATE TABLE seats(line, seat, guest UNIQUE, PRIMARY KEY(line, seat)) WITHOUT ROWID",
        "INSERT INTO seats VALUES (1, 1, 'kim'), (2, 5, 'lee'), (3, 7, 'max')",
        "CREATE TRIGGER protect BEFORE DELETE ON seats WHEN old.line = 1 BEGIN SELECT RAISE(IGNORE); END",
    ]);
    assert_eq!(
        client.execute_error("UPDATE OR REPLACE seats SET guest = 'kim' WHERE line = 2"),
        "SQLITE_CONSTRAINT: UNIQUE constraint failed: seats.guest"
    );
    client.execute("UPDATE OR REPLACE seats SET guest = 'max' WHERE line = 2");
    assert_eq!(client.execute("SELECT group_concat(guest ORDER BY line) FROM seats"), "kim,max");
}

#[test]
fn copy_between_tables_with_different_primary_keys_includes_added_columns() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE source(name TEXT NOT NULL PRIMARY KEY) WITHOUT ROWID",
        "INSERT INTO source VALUES ('kim')",
        "ALTER TABLE source ADD COLUMN code TEXT NOT NULL DEFAULT 'none'",
        "CREATE UNIQUE INDEX by_code ON source(code)",
        "CREATE TABLE target(name TEXT NOT NULL UNIQUE, code TEXT NOT NULL DEFAULT 'none' PRIMARY KEY ON CONFLICT ABORT) WITHOUT ROWID",
        "INSERT INTO target SELECT * FROM source",
    ]);
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

#[test]
fn update_through_a_partial_index_reads_what_a_trigger_changed() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE jobs(state INT, priority INT, is_equal)",
        "CREATE INDEX waiting ON jobs(priority) WHERE state = 5",
        "INSERT INTO jobs VALUES (5, 5, NULL), (5, 5, NULL)",
        "CREATE TRIGGER advance AFTER UPDATE OF is_equal ON jobs
         BEGIN UPDATE jobs SET state = 6, priority = 6; END",
        "UPDATE jobs SET is_equal = state = priority WHERE state = 5",
    ]);
    assert_eq!(client.execute("SELECT is_equal FROM jobs"), "1;1");
}

#[test]
fn integer_column_stores_negative_zero_as_an_integer() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE balances(cents INTEGER)",
        "INSERT INTO balances VALUES (-1 * 0.0)",
    ]);
    let sql = "SELECT typeof(cents) FROM balances";
    assert_eq!(client.execute(sql), "integer");
}

#[test]
fn table_from_a_compound_stores_values_of_its_declared_type() {
    let mut client = Client::new();
    client.execute(
        "CREATE TABLE rates AS SELECT CAST(3 AS REAL) AS rate UNION ALL SELECT CAST(5 AS REAL)",
    );
    let sql = "SELECT rate / 2 FROM rates";
    let expected_rows = client.execute(sql);
    client.execute("UPDATE rates SET rate = rate");
    assert_eq!(client.execute(sql), expected_rows);
}

#[test]
fn strict_integer_column_accepts_negative_zero() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE balances(label TEXT AS (cents), cents INTEGER) STRICT",
        "CREATE INDEX by_label ON balances(label)",
        "INSERT INTO balances VALUES (-1 * 0.0), (-5)",
        "UPDATE balances SET cents = cents * 0.0",
    ]);
    assert_eq!(client.execute("SELECT label FROM balances"), "0;0");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

#[test]
fn table_from_a_query_stores_negative_zero_by_its_declared_type() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items(n, cents INTEGER AS (-n * 0.0))",
        "INSERT INTO items VALUES (1), (2)",
        "CREATE TABLE copy AS SELECT cents AS a, CAST(-0.0 AS NUMERIC) AS b, CAST(-0.0 AS REAL) AS c, -0.0 AS d FROM items",
    ]);
    let sql =
        "SELECT DISTINCT concat_ws(' ', typeof(a), typeof(b), typeof(c), typeof(d)) FROM copy";
    assert_eq!(client.execute(sql), "integer integer real real");
}

#[test]
fn negative_zero_of_a_text_or_a_replacing_default_is_an_integer() {
    for options in ["", "STRICT"] {
        let mut client = Client::new();
        client.execute_all(&[
            &format!("CREATE TABLE items(cents INTEGER NOT NULL DEFAULT (-1 * 0.0)) {options}"),
            "CREATE INDEX by_text ON items(CAST(cents AS TEXT))",
            INSERT,
            "UPDATE OR REPLACE items SET cents = NULL",
            "REPLACE INTO items VALUES (NULL), ('-0.0')",
        ]);
        assert_eq!(client.execute("SELECT DISTINCT typeof(cents) FROM items"), "integer");
        assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
    }
}

//! The handles and caches of a virtual table do not outlive the snapshot that they belong to.

use crate::support::*;

/// Each writes the R-Tree, and then fails in a way that rolls back the whole transaction.
const FAILING_REQUESTS: &[&[&str]] = &[
    &["INSERT INTO places(name) VALUES ('second'), ('first')"],
    &["INSERT INTO places(name, parent_id) VALUES ('second', 7)"],
    &[
        "BEGIN",
        "INSERT INTO places(name) VALUES ('second')",
        "INSERT OR ROLLBACK INTO places(id) VALUES (1)",
    ],
];

fn create_rtree_database() -> Client {
    let mut client = Client::with_table();
    client.execute_all(&[
        "CREATE TABLE notes(body)",
        "CREATE TABLE places(id INTEGER PRIMARY KEY, name UNIQUE, parent_id REFERENCES places)",
        "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)",
        "CREATE TRIGGER index_place AFTER INSERT ON places BEGIN INSERT INTO boxes VALUES (new.id, 0, 0); END",
        "INSERT INTO places(name) VALUES ('first')",
    ]);
    client
}

fn send_failing_request(client: &mut Client, statements: &[&str]) {
    let results = client.send_statements(statements).results;
    assert_starts_with(format_error(results.last().unwrap()), "SQLITE_CONSTRAINT");
    if statements[0] == "BEGIN" {
        client.execute("ROLLBACK");
    }
}

#[test]
fn failed_rtree_write_leaves_no_transaction_in_a_pooled_connection() {
    for statements in FAILING_REQUESTS {
        let mut client = create_rtree_database();
        // While the reader holds the most recently used connection, the client gets the other one.
        let mut reader = client.open_stream();
        reader.execute_all(&["BEGIN", COUNT]);
        send_failing_request(&mut client, statements);
        reader.execute("COMMIT");
        client.execute("INSERT INTO items VALUES (printf('%.*c', 20000, 'i'))");
        reader.execute_all(&["BEGIN", COUNT]);
        client.execute("INSERT INTO notes VALUES (printf('%.*c', 20000, 'n'))");
        client.simulate_takeover();
        assert_eq!(client.execute("PRAGMA integrity_check"), "ok", "{statements:?}");
        assert_eq!(client.execute("SELECT substr(value, -1) FROM items"), "i", "{statements:?}");
    }
}

#[test]
fn stream_reads_later_commits_after_a_failed_rtree_write() {
    for statements in FAILING_REQUESTS {
        let mut client = create_rtree_database();
        client.execute("PRAGMA secure_delete = ON");
        send_failing_request(&mut client, statements);
        client.open_stream().execute(INSERT);
        assert_eq!(client.execute(COUNT), "1", "{statements:?}");
        assert_eq!(client.execute("PRAGMA secure_delete"), "1", "{statements:?}");
    }
}

#[test]
fn integrity_check_uses_no_outdated_full_text_structure() {
    for statements in [
        &["PRAGMA integrity_check"][..],
        &["SELECT * FROM pragma_integrity_check"],
        &["BEGIN IMMEDIATE", "PRAGMA quick_check"],
    ] {
        let mut client = Client::new();
        client.execute("CREATE VIRTUAL TABLE documents USING fts5(body)");
        client.execute("INSERT INTO documents VALUES ('first')");
        client.execute_all(&["BEGIN", "SELECT * FROM documents('first')"]);
        client.open_stream().execute("INSERT INTO documents VALUES ('second')");
        client.execute("COMMIT");
        let results = client.open_stream().send_statements(statements).results;
        assert_eq!(format_rows(results.last().unwrap()), "ok", "{statements:?}");
    }
}

#[test]
fn schema_change_of_another_stream_hides_no_pending_row_of_a_temporary_table() {
    for module in ["fts4", "fts5"] {
        let mut client = Client::with_table();
        client.execute(&format!("CREATE VIRTUAL TABLE temp.documents USING {module}(body)"));
        client.execute_all(&["BEGIN", "INSERT INTO documents VALUES ('term')"]);
        client.open_stream().execute("CREATE TABLE other(value)");
        assert_eq!(client.execute("PRAGMA quick_check"), "ok");
        client.execute_all(&["INSERT INTO documents VALUES ('term')", "COMMIT"]);
        assert_eq!(client.execute("SELECT count(*) FROM documents WHERE body MATCH 'term'"), "2");
    }
}

#[test]
fn schema_change_of_another_stream_changes_no_counter() {
    let mut client = Client::with_table();
    client.execute("CREATE VIRTUAL TABLE temp.documents USING fts4(body)");
    client.execute_all(&["BEGIN", "INSERT INTO documents VALUES ('first'), ('second')"]);
    let query = "SELECT last_insert_rowid(), changes(), total_changes()";
    let expected_counters = client.execute(query);
    client.open_stream().execute("CREATE TABLE other(value)");
    assert_eq!(client.execute(query), expected_counters);
}

#[test]
fn query_only_stream_with_pending_temporary_rows_reads_after_a_schema_change() {
    let mut client = Client::with_table();
    client.execute("CREATE VIRTUAL TABLE temp.documents USING fts5(body)");
    client.execute_all(&[
        "BEGIN",
        "INSERT INTO documents VALUES ('term')",
        "PRAGMA query_only = ON",
    ]);
    client.open_stream().execute("CREATE TABLE other(value)");
    let result = &client.send_statements(&["SELECT count(*) FROM documents('term')"]).results[0];
    assert_eq!(result["type"], "ok");
    assert_eq!(format_rows(result), "1");
    assert_starts_with(client.execute_error("DELETE FROM documents"), "SQLITE_READONLY");
}

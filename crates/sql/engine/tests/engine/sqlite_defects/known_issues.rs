//! Defects of SQLite 3.55.0 without a correction (journal/sqlite-wrong-answers.md).

use crate::support::*;

#[test]
#[should_panic(expected = "known issue: an index drops the JSON subtype")]
fn virtual_column_is_json_with_and_without_an_index() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(n, list AS (json_array(n)))", INSERT]);
    let sql = "SELECT json_object('list', list) FROM items WHERE list > ''";
    let expected_rows = client.execute(sql);
    client.execute("CREATE INDEX by_list ON items(list)");
    assert_eq!(client.execute(sql), expected_rows, "known issue: an index drops the JSON subtype");
}

#[test]
#[should_panic(expected = "known issue: USING reads the first table")]
fn using_reads_the_merged_column_of_a_parenthesized_join() {
    let mut client = Client::new();
    client.execute_all(&["CREATE TABLE items(id)", "CREATE TABLE empty(id)", INSERT]);
    let sql = "SELECT count(*) FROM items
               JOIN (empty JOIN (SELECT 0 AS other) FULL JOIN items AS copy USING (id)) USING (id)";
    assert_eq!(client.execute(sql), "1", "known issue: USING reads the first table");
}

#[test]
#[should_panic(expected = "known issue: RETURNING shows the inserted NULL")]
fn insert_returns_the_generated_id_of_an_rtree() {
    let mut client = Client::new();
    client.execute("CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)");
    let sql = "INSERT INTO boxes VALUES (NULL, 1, 2) RETURNING id";
    assert_eq!(client.execute(sql), "1", "known issue: RETURNING shows the inserted NULL");
}

#[test]
#[should_panic(expected = "known issue: the modifier ignores the zone")]
fn modifier_keeps_the_zone_of_a_time_without_a_date() {
    let time = Client::new().execute("SELECT datetime('22:30-04:00', 'start of day')");
    assert_eq!(time, "2000-01-02 00:00:00", "known issue: the modifier ignores the zone");
}

#[test]
#[should_panic(expected = "known issue: -0.0 stays a float")]
fn integer_column_stores_negative_zero_as_an_integer() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE balances(cents INTEGER)",
        "INSERT INTO balances VALUES (-1 * 0.0)",
    ]);
    let sql = "SELECT typeof(cents) FROM balances";
    assert_eq!(client.execute(sql), "integer", "known issue: -0.0 stays a float");
}

#[test]
#[should_panic(expected = "known issue: the index has the cached JSONB")]
fn index_on_jsonb_finds_an_edited_document() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE documents(body TEXT)",
        "CREATE INDEX by_body ON documents(jsonb(body))",
        "INSERT INTO documents VALUES (json_array(printf('%200d', 1)))",
        "UPDATE documents SET body = json_insert(body, '$[#]', 'added')",
    ]);
    let result = client.execute("PRAGMA integrity_check");
    assert_eq!(result, "ok", "known issue: the index has the cached JSONB");
}

#[test]
#[should_panic(expected = "known issue: only a new value has a subtype")]
fn schema_expression_sees_no_subtype_of_a_new_value() {
    let results = ["TEXT", "REAL"].map(|column_type| {
        let mut client = Client::new();
        client.execute_all(&[
            &format!("CREATE TABLE documents(body {column_type})"),
            "CREATE INDEX by_list ON documents(json_array(body))",
            "INSERT INTO documents VALUES (json_array(7))",
        ]);
        client.execute("PRAGMA integrity_check")
    });
    assert_eq!(results, ["ok", "ok"], "known issue: only a new value has a subtype");
}

#[test]
#[should_panic(expected = "known issue: UPDATE recomputes the column without the subtype")]
fn update_of_another_column_keeps_a_stored_json_column() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE posts(tags TEXT, note, summary AS (json_object('tags', tags)) STORED)",
        "INSERT INTO posts VALUES (json('[1]'), '')",
    ]);
    let expected_summary = client.execute("SELECT summary FROM posts");
    let summary = client.execute("UPDATE posts SET note = 'read' RETURNING summary");
    assert_eq!(
        summary, expected_summary,
        "known issue: UPDATE recomputes the column without the subtype"
    );
}

#[test]
#[should_panic(expected = "known issue: UPDATE converts the floats")]
fn table_from_a_compound_stores_values_of_its_declared_type() {
    let mut client = Client::new();
    client.execute(
        "CREATE TABLE rates AS SELECT CAST(3 AS REAL) AS rate UNION ALL SELECT CAST(5 AS REAL)",
    );
    let sql = "SELECT rate / 2 FROM rates";
    let expected_rows = client.execute(sql);
    client.execute("UPDATE rates SET rate = rate");
    assert_eq!(client.execute(sql), expected_rows, "known issue: UPDATE converts the floats");
}

#[test]
#[should_panic(expected = "known issue: matchinfo omits deferred tokens")]
fn matchinfo_counts_near_of_two_deferred_tokens() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts4(body)",
        "INSERT INTO notes VALUES ('red car sold'), (replace(printf('%.*c', 20000, 'x'), 'x', 'red car '))",
        "INSERT INTO notes SELECT 'red car' FROM generate_series(1, 253)",
    ]);
    let sql = "SELECT hex(substr(matchinfo(notes, 'x'), 9, 4)) FROM notes
         WHERE notes MATCH '(red NEAR car) AND sold'";
    assert_eq!(client.execute(sql), "FF000000", "known issue: matchinfo omits deferred tokens");
}

#[test]
#[should_panic(expected = "known issue: a refused DELETE changes the index")]
fn delete_that_a_key_to_a_shadow_table_refuses_has_no_effect() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts5(body)",
        "CREATE TABLE links(note_id REFERENCES notes_docsize)",
        "INSERT INTO notes VALUES ('apple')",
        "INSERT INTO links VALUES (1)",
        "BEGIN",
    ]);
    client.execute_error("DELETE FROM notes WHERE rowid = 1");
    client.execute("COMMIT");
    let row_count = client.execute("SELECT count(*) FROM notes('apple')");
    assert_eq!(row_count, "1", "known issue: a refused DELETE changes the index");
}

#[test]
#[should_panic(expected = "SQLITE_ABORT")]
fn full_text_table_is_written_from_a_self_join_of_its_vocabulary() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts5(body)",
        "CREATE VIRTUAL TABLE instances USING fts5vocab(notes, instance)",
        "INSERT INTO notes VALUES ('a b'), ('a c'), ('d')",
        "INSERT INTO notes SELECT x.term || y.term FROM instances x, instances y
         WHERE x.doc = y.doc AND x.offset + 1 = y.offset",
    ]);
    assert_eq!(client.execute("SELECT body FROM notes WHERE rowid > 3"), "ab;ac");
}

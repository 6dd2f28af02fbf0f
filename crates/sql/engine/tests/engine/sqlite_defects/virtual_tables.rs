//! Wrong results and invalid memory accesses in SQLite 3.55.0's virtual tables.

use crate::support::*;

#[test]
fn matchinfo_counts_near_in_rows_that_the_query_omits() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts4(body)",
        "INSERT INTO notes VALUES ('red car sold'), ('red car'), ('sold'), ('red car sold')",
    ]);
    let sql = "SELECT DISTINCT hex(substr(matchinfo(notes, 'x'), 1, 12)) FROM notes
         WHERE notes MATCH '(red NEAR car) AND sold'";
    assert_eq!(client.execute(sql), "010000000300000003000000");
}

#[test]
fn largest_page_size_keeps_the_full_text_index_intact() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts5(body)",
        "INSERT INTO notes(notes, rank) VALUES ('pgsz', 65536)",
        "INSERT INTO notes VALUES (replace(printf('%.*c', 150000, 'x'), 'x', 'x '))",
    ]);
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

#[test]
fn matchinfo_accepts_not_and_near_beside_long_rows() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts4(title, body)",
        "INSERT INTO notes VALUES (printf('%.*c', 3000, 'j'), printf('%.*c', 10500, 'j'))",
        "INSERT INTO notes VALUES ('acme acme zz', 'march invoice one was paid two z')",
    ]);
    let sql = "SELECT docid, length(matchinfo(notes)) FROM notes
         WHERE notes MATCH '(invoice NOT (acme NEAR invoice)) AND ((paid NEAR march) AND acme)'";
    assert_eq!(client.execute(sql), "2,104");
}

#[test]
fn foreign_key_to_a_shadow_table_does_not_reenter_the_module() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts5(body)",
        "CREATE TABLE links(block_id REFERENCES notes_data)",
        "BEGIN",
        "INSERT INTO notes(rowid, body) VALUES (9, 'word')",
        "SAVEPOINT first",
        "SAVEPOINT second",
        "INSERT INTO notes(rowid, body) VALUES (8, 'word')",
        "INSERT INTO notes(rowid, body) VALUES (7, 'word')",
        "COMMIT",
    ]);
    assert_eq!(client.execute("SELECT count(*) FROM notes('word')"), "3");
}

#[test]
fn trigger_on_a_shadow_table_does_not_run() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts3(body)",
        "CREATE TABLE log(id)",
        "CREATE TABLE other_stat(id INTEGER PRIMARY KEY, value BLOB)",
        "CREATE TRIGGER record AFTER INSERT ON other_stat BEGIN INSERT INTO log VALUES (new.id); END",
        "CREATE VIRTUAL TABLE other USING fts3(body)",
        "INSERT INTO other(other) VALUES ('automerge=2')",
    ]);
    assert_eq!(client.execute("SELECT count(*) FROM log"), "0");
}

#[test]
fn foreign_key_to_a_content_table_cascades() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts5(body)",
        "CREATE TABLE links(note_id REFERENCES notes_content ON DELETE CASCADE)",
        "BEGIN",
        "INSERT INTO notes VALUES ('one'), ('two')",
        "INSERT INTO links VALUES (1), (2)",
        "SAVEPOINT first",
        "SAVEPOINT second",
        "DELETE FROM notes WHERE rowid = 1",
        "COMMIT",
    ]);
    assert_eq!(client.execute("SELECT note_id FROM links"), "2");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

#[test]
fn auxiliary_function_refuses_a_finished_cursor() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts5(body)",
        "CREATE VIRTUAL TABLE cursors USING fts5(id)",
        "INSERT INTO cursors VALUES (1)",
        "INSERT INTO notes VALUES (replace(printf('%.*c', 5000, 'x'), 'x', 'one two '))",
    ]);
    let sql = "SELECT (SELECT total(rowid) FROM (SELECT rowid
         FROM notes('one OR two') ORDER BY rank)), (SELECT length(highlight(id, 0, '<', '>'))
         FROM cursors)";
    assert_eq!(client.execute_error(sql), "SQLITE_ERROR: no such cursor: 1");
}

#[test]
fn rtree_reads_no_value_for_a_column_in_a_comment() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high, +--\nfirst, +\"\nlabel --\", +\nlast)",
        "INSERT INTO boxes VALUES (1, 2, 3, 'box')",
    ]);
    assert_eq!(client.execute("SELECT a0, a1 IS NULL, a2 IS NULL FROM boxes_rowid"), "box,1,1");
}

fn create_vocabulary_client() -> Client {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts5(body, row_count UNINDEXED)",
        "CREATE VIRTUAL TABLE terms USING fts5vocab(notes, row)",
        "INSERT INTO notes VALUES ('a b c', 0)",
        "CREATE TABLE repetitions(n)",
        "INSERT INTO repetitions VALUES (1), (2)",
    ]);
    client
}

#[test]
fn vocabulary_is_scanned_repeatedly_while_its_table_is_written() {
    let mut client = create_vocabulary_client();
    client
        .execute_all(&["INSERT INTO notes SELECT 'a b c', doc FROM repetitions CROSS JOIN terms"]);
    assert_eq!(client.execute("SELECT group_concat(row_count) FROM notes"), "0,1,1,1,1,1,1");
}

/// `REPLACE` does not collect its rows for a delete trigger, so the second scan starts with pending terms.
#[test]
fn repeated_vocabulary_scan_flushes_pending_terms() {
    let mut client = create_vocabulary_client();
    client.execute_all(&[
        "CREATE TABLE latest(id PRIMARY KEY, doc)",
        "PRAGMA recursive_triggers = ON",
        "CREATE TRIGGER copy AFTER DELETE ON latest BEGIN INSERT INTO notes VALUES ('a b c', old.doc); END",
        "REPLACE INTO latest SELECT 1, doc FROM repetitions CROSS JOIN terms",
    ]);
    assert_eq!(client.execute("SELECT group_concat(row_count) FROM notes"), "0,1,1,1,3,3");
    assert_eq!(client.execute("SELECT count(DISTINCT segid) FROM notes_idx"), "3");
}

#[test]
fn insert_returns_the_generated_rowid() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts5(body)",
        "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)",
        "CREATE VIRTUAL TABLE pages USING fts4(body)",
    ]);
    let sql = "INSERT INTO notes VALUES ('one'), ('two') RETURNING rowid, body";
    assert_eq!(client.execute(sql), "1,one;2,two");
    let sql = "INSERT INTO notes(rowid, body) VALUES (9, 'nine') RETURNING rowid";
    assert_eq!(client.execute(sql), "9");
    assert_eq!(
        client.execute("INSERT INTO boxes VALUES (NULL, 1, 2) RETURNING rowid, low"),
        "1,1.0"
    );
    assert_eq!(client.execute("INSERT INTO pages VALUES ('one') RETURNING rowid"), "1");
}

#[test]
fn json_each_outlives_its_argument() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE empty(n)",
        "CREATE TABLE lists(body)",
        "INSERT INTO lists VALUES ('[\"first\"]')",
        "CREATE TABLE others(name, a, b, c, d, e)",
        "INSERT INTO others(d) VALUES ('[\"other\"]')",
    ]);
    let sql =
        "SELECT item.json FROM empty RIGHT JOIN json_each((SELECT body FROM lists)) AS item ON 0
         LEFT JOIN others ON name = item.value AND concat(a, b, c, d, e) RIGHT JOIN lists ON 1";
    assert_eq!(client.execute(sql), "[\"first\"]");
}

#[test]
fn content_query_cannot_read_its_own_table_through_another() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE texts(id INTEGER PRIMARY KEY, is_linked)",
        "INSERT INTO texts VALUES (1, 0), (2, 0), (3, 0)",
        "CREATE VIEW note_texts AS SELECT id AS rowid, iif(is_linked, (SELECT body
         FROM pages('word')), 'word') AS body FROM texts",
        "CREATE VIEW page_texts AS SELECT id AS rowid, iif(is_linked, (SELECT count(rank)
         FROM notes), 'word') AS body FROM texts",
        "CREATE VIRTUAL TABLE notes USING fts5(body, content = note_texts, columnsize = 0)",
        "CREATE VIRTUAL TABLE pages USING fts5(body, content = page_texts)",
        "INSERT INTO notes(rowid, body) SELECT id, 'word' FROM texts",
        "INSERT INTO pages(rowid, body) VALUES (1, 'word')",
    ]);
    assert_eq!(client.execute("SELECT body FROM pages('word')"), "word");
    client.execute("UPDATE texts SET is_linked = id = 1");
    assert_eq!(
        client.execute_error("SELECT rowid FROM notes('word') ORDER BY rank"),
        "SQLITE_ERROR: SQL logic error"
    );
}

#[test]
fn vocabulary_refuses_the_id_of_a_running_cursor() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE ids USING fts4(body)",
        "CREATE VIEW forged AS SELECT body AS forged FROM ids",
        "CREATE VIRTUAL TABLE terms USING fts5vocab(forged, row)",
        "CREATE TABLE texts AS WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1
         FROM numbers LIMIT 30) SELECT n FROM numbers",
        "CREATE VIEW content AS SELECT n AS rowid, 'word' AS body FROM texts WHERE (SELECT count(*)
         FROM terms) >= 0",
        "CREATE VIRTUAL TABLE notes USING fts5(body, content = content)",
        "INSERT INTO notes(rowid, body) SELECT n, 'word' FROM texts",
        "INSERT INTO ids SELECT (notes + 1) || ' id' FROM notes('*id')",
        "BEGIN",
        "INSERT INTO notes(rowid, body) VALUES (99, 'word')",
    ]);
    let sql = "SELECT rowid FROM notes('word', 'highlight(0, 1, 2)') ORDER BY rank LIMIT 1";
    assert_eq!(client.execute_error(sql), "SQLITE_ERROR: SQL logic error");
}

#[test]
fn finished_phrase_matches_no_row_beside_a_deferred_token() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts4(body)",
        "INSERT INTO notes(docid, body) SELECT value, CASE value WHEN 0 THEN 'old the bike'
         WHEN 5 THEN 'old car the sold' ELSE 'the' END FROM generate_series(0, 9000)",
    ]);
    let sql = "SELECT docid FROM notes WHERE notes MATCH '(sold NEAR the) OR (old NEAR/0 bike)'
         ORDER BY docid DESC";
    assert_eq!(client.execute(sql), "5");
}

#[test]
fn snippet_reads_no_positions_of_a_restarted_phrase() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts4(body)",
        "INSERT INTO notes VALUES ('acme zone'), (printf('%.*c', 10500, 'j'))",
        "INSERT INTO notes VALUES ('a car sold')",
    ]);
    let sql = "SELECT snippet(notes, '', '') FROM notes
         WHERE notes MATCH '((car NEAR zoo) AND (a NEAR sold)) OR sold'";
    assert_eq!(client.execute(sql), "a car sold");
}

#[test]
fn split_of_an_rtree_node_deletes_no_children() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)",
        "CREATE TABLE links(box_id REFERENCES boxes_rowid ON DELETE CASCADE)",
        "INSERT INTO boxes SELECT value, value, value + 1 FROM generate_series(1, 40)",
        "INSERT INTO links SELECT id FROM boxes",
        "INSERT INTO boxes SELECT value, value, value + 1 FROM generate_series(41, 600)",
    ]);
    assert_eq!(client.execute("SELECT count(*) FROM links"), "40");
    client.execute("DELETE FROM boxes WHERE id % 8");
    assert_eq!(client.execute("SELECT count(*), rtreecheck('boxes') FROM links"), "5,ok");
}

#[test]
fn insert_returns_the_generated_id_of_an_rtree() {
    let mut client = Client::new();
    client.execute("CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)");
    let sql = "INSERT INTO boxes VALUES (NULL, 1, 2) RETURNING id";
    assert_eq!(client.execute(sql), "1");
}

#[test]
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
    assert_eq!(row_count, "1");
}

#[test]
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

#[test]
fn insert_returns_the_generated_id_of_each_row() {
    for (module, id) in [("rtree(id, low, high)", "id"), ("fts4(low, high)", "docid")] {
        let mut client = Client::new();
        client.execute(&format!("CREATE VIRTUAL TABLE items USING {module}"));
        let sql = format!("INSERT INTO items(low, high) VALUES (1, 2), (3, 4) RETURNING {id}");
        assert_eq!(client.execute(&sql), "1;2");
        let sql = format!(
            "INSERT INTO items({id}, low, high) VALUES (7, 1, 2), (NULL, 3, 4) RETURNING {id}"
        );
        assert_eq!(client.execute(&sql), "7;8");
    }
}

#[test]
fn write_that_a_shadow_table_refuses_has_no_effect() {
    for (module, shadow) in
        [("fts5", "docsize"), ("fts5", "content"), ("fts4", "docsize"), ("rtree", "rowid")]
    {
        for constraint in [
            format!("CREATE TABLE links(id DEFAULT 1 REFERENCES items_{shadow})"),
            format!(
                "CREATE TRIGGER keep BEFORE DELETE ON items_{shadow} BEGIN SELECT RAISE(ABORT, 'kept'); END"
            ),
        ] {
            let mut client = Client::new();
            client.execute(&format!("CREATE VIRTUAL TABLE items USING {module}(id, low, high)"));
            if client.send_statements(&[&constraint]).results[0]["type"] != "ok" {
                continue;
            }
            client.execute_all(&[
                "CREATE TABLE IF NOT EXISTS links(id)",
                "BEGIN",
                "INSERT INTO items VALUES (1, 3, 4)",
                "INSERT INTO links DEFAULT VALUES",
            ]);
            client.execute_error("DELETE FROM items WHERE rowid = 1");
            client.execute_all(&["INSERT INTO items VALUES (2, 5, 6)", "COMMIT"]);
            assert_eq!(client.execute("SELECT id FROM items"), "1;2", "{module}: {constraint}");
            assert_eq!(client.execute("PRAGMA integrity_check"), "ok", "{module}: {constraint}");
        }
    }
}

#[test]
fn matchinfo_counts_near_of_common_tokens() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts4(body)",
        "INSERT INTO notes VALUES ('big red car sold'), (replace(printf('%.*c', 20000, 'x'), 'x', 'big red car '))",
        "INSERT INTO notes SELECT 'big red car' FROM generate_series(1, 253)",
    ]);
    for group in
        ["red NEAR car", "big NEAR red NEAR car", "\"big red\" NEAR car", "big NEAR \"red car\""]
    {
        let sql = format!(
            "SELECT hex(substr(matchinfo(notes, 'x'), 9, 4)) FROM notes WHERE notes MATCH '({group}) AND sold'"
        );
        assert_eq!(client.execute(&sql), "FF000000", "{group}");
    }
}

#[test]
fn flush_of_a_full_text_table_keeps_the_last_insert_rowid() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE search USING fts4(body)",
        "CREATE TABLE tags(id REFERENCES search_content)",
        "BEGIN",
        "INSERT INTO search(docid, body) VALUES (7, 'a')",
        "INSERT INTO search(docid, body) VALUES (last_insert_rowid() + 1, 'b')",
        "INSERT INTO tags SELECT last_insert_rowid() FROM json_each('[1]')",
        "COMMIT",
    ]);
    assert_eq!(client.execute("SELECT id FROM tags"), "8");
}

#[test]
fn failed_statement_keeps_the_pending_terms_of_earlier_ones() {
    for module in ["fts3", "fts4", "fts5"] {
        for definition in [
            "CREATE TABLE comments(document REFERENCES search_content)",
            "CREATE TEMP TRIGGER unrelated AFTER DELETE ON tags BEGIN SELECT 1; END",
        ] {
            let mut client = Client::new();
            client.execute_all(&[
                &format!("CREATE VIRTUAL TABLE search USING {module}(body)"),
                "CREATE TABLE tags(name UNIQUE)",
                definition,
                "BEGIN",
                "INSERT INTO tags VALUES ('a')",
                "INSERT INTO search VALUES ('hello')",
            ]);
            let error = client.execute_error("INSERT INTO tags VALUES ('b'), ('a')");
            assert_starts_with(error, "SQLITE_CONSTRAINT");
            client.execute("COMMIT");
            let mut reader = client.open_stream();
            let count = reader.execute("SELECT count(*) FROM search WHERE search MATCH 'hello'");
            assert_eq!(count, "1", "{module}: {definition}");
            assert_eq!(reader.execute("PRAGMA integrity_check"), "ok");
        }
    }
}

#[test]
fn conflict_clause_keeps_no_part_of_a_write_that_a_shadow_table_refuses() {
    for (module, key, parent) in [
        ("fts5(a, b)", "rowid", "v_content"),
        ("fts4(a, b)", "docid", "v_content"),
        ("rtree(id, a, b)", "id", "v_rowid"),
    ] {
        for action in ["", "ON DELETE SET NULL"] {
            let mut client = Client::new();
            client.execute_all(&[
                &format!("CREATE VIRTUAL TABLE v USING {module}"),
                &format!("CREATE TABLE child(parent_id NOT NULL REFERENCES {parent} {action})"),
                &format!("INSERT INTO v({key}, a, b) VALUES (1, 1, 2), (2, 3, 4)"),
                "INSERT INTO child VALUES (1)",
                "BEGIN",
            ]);
            for clause in ["IGNORE", "FAIL"] {
                let update = format!("UPDATE OR {clause} v SET {key} = 7, a = 0 WHERE {key} = 1");
                assert_starts_with(client.execute_error(&update), "SQLITE_CONSTRAINT");
            }
            // The clauses still apply to a duplicate rowid.
            let insert =
                format!("INSERT OR IGNORE INTO v({key}, a, b) VALUES (3, 5, 6), (2, 5, 6)");
            client.execute(&insert);
            client.execute_error(&insert.replace("IGNORE", "FAIL").replace("(3,", "(4,"));
            client.execute("COMMIT");
            let mut reader = client.open_stream();
            assert_eq!(reader.execute("SELECT rowid FROM v ORDER BY 1"), "1;2;3;4", "{module}");
            assert_eq!(reader.execute("PRAGMA integrity_check"), "ok", "{module}");
        }
    }
}

#[test]
fn insert_after_a_schema_change_is_indexed_beside_a_key_to_a_shadow_table() {
    const INSERT_FIRST: &str = "INSERT INTO search VALUES ('first')";
    const CHANGE_SCHEMA: &str = "CREATE TABLE other(a)";
    const INSERT_LAST: &str = "INSERT INTO search VALUES ('last')";
    for module in ["fts5", "fts4"] {
        for script in [
            &["BEGIN", INSERT_FIRST, INSERT_FIRST, "COMMIT", CHANGE_SCHEMA, INSERT_LAST][..],
            &["BEGIN", INSERT_FIRST, CHANGE_SCHEMA, INSERT_LAST, "COMMIT"],
            &[INSERT_FIRST, CHANGE_SCHEMA, INSERT_LAST],
            &["SAVEPOINT a", INSERT_LAST, "ROLLBACK TO a", CHANGE_SCHEMA, INSERT_LAST, "RELEASE a"],
        ] {
            let mut client = Client::new();
            client.execute_all(&[
                &format!("CREATE VIRTUAL TABLE search USING {module}(body)"),
                "CREATE TABLE child(document REFERENCES search_docsize)",
            ]);
            client.execute_all(script);
            let count = client.execute("SELECT count(*) FROM search WHERE search MATCH 'last'");
            assert_eq!(count, "1", "{module}: {script:?}");
            assert_eq!(client.execute("PRAGMA integrity_check"), "ok", "{module}: {script:?}");
        }
    }
}

#[test]
fn rtree_with_an_auxiliary_column_reports_a_failed_compilation() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE places USING rtree(id, x0, x1, +name)",
        "CREATE TABLE reviews(place REFERENCES places_rowid(missing))",
    ]);
    let insert = "INSERT INTO places VALUES (1, 0, 1, 'a')";
    assert!(client.execute_error(insert).contains("foreign key mismatch"));
    client.execute_all(&["DROP TABLE reviews", insert]);
    assert_eq!(client.execute("SELECT name FROM places WHERE id = 1"), "a");
}

#[test]
fn statements_of_a_module_change_no_counter() {
    for module in ["fts3", "fts4", "fts5", "rtree"] {
        let mut client = Client::new();
        let definition = format!("USING {module}(id, low, high)");
        client.execute_all(&[&format!("CREATE VIRTUAL TABLE search {definition}"), "BEGIN"]);
        for (sql, expected_counters) in [
            (
                "INSERT INTO search(rowid, id, low, high) VALUES (5, 5, 1, 2), (6, 6, 1, 2), (7, 7, 1, 2)",
                "7,3",
            ),
            ("COMMIT", "7,3"),
            ("UPDATE search SET high = 3 WHERE rowid < 7", "7,2"),
            ("BEGIN", "7,2"),
            ("DELETE FROM search WHERE rowid < 7", "7,2"),
            ("ALTER TABLE search RENAME TO renamed", "7,2"),
            (&format!("CREATE VIRTUAL TABLE other {definition}"), "7,2"),
            ("COMMIT", "7,2"),
        ] {
            client.execute(sql);
            let counters = client.execute("SELECT last_insert_rowid(), changes()");
            assert_eq!(counters, expected_counters, "{module}: {sql}");
        }
    }
}

//! Values and query plans of released databases that no correction may change (journal/bugs/sqlite-correction-regressions.md).

use flotilla_engine::{EngineConfig, MemoryLimits};
use serde_json::json;

use crate::support::*;

#[test]
fn negative_zero_keeps_its_index_key() {
    let mut client = Client::new();
    client.execute_all(&[
        // This stores the float, as an INSERT of an earlier release did.
        "CREATE TABLE balances(note)",
        "INSERT INTO balances VALUES (NULL)",
        "ALTER TABLE balances ADD cents INT DEFAULT -0.0",
        "CREATE INDEX by_text ON balances(CAST(cents AS TEXT))",
        "UPDATE balances SET note = 1",
        "VACUUM",
    ]);
    assert_eq!(client.execute("SELECT typeof(cents) FROM balances"), "real");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
    assert_eq!(
        client.execute("SELECT CAST(cents AS TEXT) = CAST(-1 * 0.0 AS TEXT) FROM balances"),
        "1"
    );
}

#[test]
fn time_without_a_date_keeps_its_index_key() {
    let sql = "SELECT datetime('23:00-05:00', 'start of day')";
    assert_eq!(Client::new().execute(sql), "2000-01-01 00:00:00");
}

#[test]
fn jsonb_of_an_edit_keeps_its_index_key() {
    let sql =
        "SELECT hex(substr(jsonb(json_insert(json_array(printf('%200d', 1)), '$[#]', 'a')), -2))";
    assert_eq!(Client::new().execute(sql), "1A61");
}

#[test]
fn stored_column_embeds_a_new_json_value() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE posts(tags TEXT, summary AS (json_object('tags', tags)) STORED)",
        "INSERT INTO posts VALUES (json('[1]'))",
    ]);
    assert_eq!(client.execute("SELECT summary FROM posts"), r#"{"tags":[1]}"#);
}

#[test]
fn table_from_a_compound_keeps_large_integers() {
    let mut client = Client::new();
    client.execute(
        "CREATE TABLE copies AS SELECT CAST(1.5 AS REAL) UNION ALL SELECT 9007199254740993",
    );
    assert_eq!(client.execute("SELECT * FROM copies"), "1.5;9007199254740993");
}

#[test]
fn lookup_in_a_compound_with_mixed_affinities_uses_indexes() {
    let mut client = Client::new();
    client.execute("CREATE TABLE posts(id INTEGER PRIMARY KEY, title TEXT)");
    for operator in ["UNION", "INTERSECT", "EXCEPT"] {
        for term in ["id, NULL FROM posts", "0, 'none'"] {
            let plan = client.execute(&format!(
                "EXPLAIN QUERY PLAN SELECT * FROM (SELECT * FROM posts {operator} SELECT {term}) WHERE id = 5"
            ));
            assert!(!plan.contains("SCAN posts"), "{operator} {term}: {plan}");
        }
    }
}

#[test]
fn join_on_or_uses_indexes_before_a_full_join() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE users(id INTEGER PRIMARY KEY)",
        "CREATE TABLE messages(sender INT UNIQUE, recipient INT UNIQUE)",
    ]);
    let plan = client.execute(
        "EXPLAIN QUERY PLAN SELECT * FROM users JOIN messages ON sender = users.id OR recipient = users.id
         FULL JOIN users AS others ON others.id = sender",
    );
    assert!(plan.contains("MULTI-INDEX OR"), "{plan}");
}

#[test]
fn vocabulary_lookup_does_not_restart_a_search() {
    let mut client = Client::new();
    for table in ["notes", "copies"] {
        client.execute_all(&[
            &format!("CREATE VIRTUAL TABLE {table} USING fts5(body)"),
            &format!("CREATE VIRTUAL TABLE {table}_terms USING fts5vocab({table}, row)"),
            &format!("INSERT INTO {table} SELECT 'word' || value FROM generate_series(1, 100)"),
        ]);
    }
    client.execute_all(&["BEGIN", "SELECT * FROM notes('word1'), copies('word1')"]);
    let get_read_count = |client: &mut Client| -> u64 {
        client
            .execute("SELECT notes + copies FROM notes('*reads'), copies('*reads')")
            .parse()
            .unwrap()
    };
    for operator in ["=", ">="] {
        let [read_count, expected_read_count] = ["notes", "copies"].map(|table| {
            let initial_count = get_read_count(&mut client);
            client.execute(&format!(
                "SELECT (SELECT doc FROM {table}_terms WHERE term {operator} body) FROM notes('word*')"
            ));
            get_read_count(&mut client) - initial_count
        });
        // A restart would add one read for each of the 100 rows.
        assert!(read_count < expected_read_count + 10, "{operator}: {read_count}");
    }
}

#[test]
fn insert_reads_two_vocabularies_of_its_table() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts5(body)",
        "CREATE VIRTUAL TABLE terms USING fts5vocab(notes, row)",
        "CREATE VIRTUAL TABLE instances USING fts5vocab(notes, instance)",
        "INSERT INTO notes VALUES ('a b'), ('a c'), ('d')",
        "INSERT INTO notes SELECT 'z' || term FROM terms
         WHERE EXISTS (SELECT 1 FROM instances WHERE instances.term = terms.term AND offset = 0)",
    ]);
    assert_eq!(client.execute("SELECT body FROM notes('z*')"), "za;zd");
}

#[test]
fn insert_into_a_full_text_table_returns_a_blob() {
    for module in ["fts4", "fts5"] {
        let mut client = Client::new();
        client.execute(&format!("CREATE VIRTUAL TABLE notes USING {module}(body)"));
        let sql = "INSERT INTO notes VALUES (x'41'), (x'42') RETURNING rowid, typeof(body)";
        assert_eq!(client.execute(sql), "1,blob;2,blob", "{module}");
    }
}

#[test]
fn foreign_key_to_the_rowids_of_a_virtual_table_cascades() {
    for (module, parent) in [
        ("rtree(id, low, high)", "items_rowid"),
        ("fts5(id, low, high, content = '', contentless_delete = 1)", "items_docsize"),
    ] {
        let mut client = Client::new();
        client.execute_all(&[
            &format!("CREATE VIRTUAL TABLE items USING {module}"),
            &format!("CREATE TABLE links(item_id REFERENCES {parent} ON DELETE CASCADE)"),
            "BEGIN",
            "INSERT INTO items VALUES (1, 3, 4), (2, 5, 6)",
            "INSERT INTO links VALUES (1), (2)",
            "SAVEPOINT first",
            "SAVEPOINT second",
            "DELETE FROM items WHERE rowid = 1",
            "COMMIT",
        ]);
        assert_eq!(client.execute("SELECT item_id FROM links"), "2", "{parent}");
        assert_eq!(client.execute("PRAGMA integrity_check"), "ok", "{parent}");
    }
}

#[test]
fn search_defers_a_common_token() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE notes USING fts4(body)",
        "INSERT INTO notes SELECT CASE value WHEN 1 THEN 'the car' WHEN 2 THEN 'bike' ELSE 'the' END
         FROM generate_series(1, 8192)",
    ]);
    // `matchinfo` reports that a deferred token is in all rows.
    let sql =
        "SELECT hex(substr(matchinfo(notes, 'x'), 9, 4)) FROM notes WHERE notes MATCH 'the car'";
    assert_eq!(client.execute(sql), "00200000");
}

#[test]
fn json_each_does_not_copy_its_argument() {
    let memory = MemoryLimits {
        max_bytes_per_database: 16 << 20,
        burst_pool_bytes: 32 << 20,
        ..Default::default()
    };
    let mut client = create_client(EngineConfig { memory, ..Default::default() });
    // A JSONB string of 2.1 MB. One copy for each of the 40 cursors would exceed `memory`.
    let document = json!({"type": "blob", "base64": format!("5wAgCyF4{}", "eHh4".repeat(700_000))});
    let sql = format!("SELECT count(*) FROM {}", ["json_each(?1)"; 40].join(" CROSS JOIN "));
    let response =
        client.send(json!([{"type": "execute", "stmt": {"sql": sql, "args": [document]}}]));
    assert_eq!(format_rows(&response.results[0]), "1");
}

#[test]
fn table_from_a_compound_with_a_cast_has_a_numeric_affinity() {
    for query in [
        "SELECT * FROM (SELECT CAST('5' AS INTEGER) AS n UNION SELECT CAST('6' AS INTEGER))",
        "SELECT CAST('5' AS REAL) AS n UNION ALL SELECT 0",
    ] {
        let mut client = Client::new();
        client.execute(&format!("CREATE TABLE items AS {query}"));
        assert_eq!(client.execute("SELECT count(*) FROM items WHERE n = '5'"), "1", "{query}");
    }
}

//! What Flotilla adds to libSQL's functions. `tests/clients` compares their results with libSQL's and sqlean's.

use crate::support::*;

const VECTOR_SCHEMA: &[&str] = &[
    "CREATE TABLE points (id INTEGER PRIMARY KEY, kind TEXT, position F32_BLOB(2))",
    "CREATE INDEX by_angle ON points (libsql_vector_idx(position))",
    "CREATE INDEX by_distance ON points (LIBSQL_VECTOR_IDX(\"position\", 'metric=L2', 'alpha=1.2'))
     WHERE kind <> 'hidden' -- a comment",
];
const POINTS: &str = "INSERT INTO points VALUES (1, 'a', vector('[9, 0]')), (2, 'a', '[1, 1]'),
    (3, 'hidden', vector('[1, 0.1]')), (4, 'a', NULL), (5, 'a', vector('[0, 0]'))";

fn search_index(client: &mut Client, index_name: &str) -> String {
    client.execute(&format!("SELECT id FROM vector_top_k('{index_name}', '[1, 0.01]', 9)"))
}

#[test]
fn search_follows_the_metric_the_condition_and_changes_of_the_schema() {
    let mut client = Client::new();
    client.execute_all(&[VECTOR_SCHEMA, &[POINTS]].concat());
    assert_eq!(search_index(&mut client, "by_angle"), "1;3;2;5");
    assert_eq!(search_index(&mut client, "main.BY_DISTANCE"), "2;5;1");
    client.execute_all(&[
        "ALTER TABLE points RENAME COLUMN position TO \"new place\"",
        "ALTER TABLE points RENAME TO renamed",
        "DELETE FROM renamed WHERE id = 2",
        "VACUUM",
    ]);
    client.simulate_takeover();
    assert_eq!(search_index(&mut client, "by_distance"), "5;1");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
    assert_eq!(client.execute("SELECT count(*) FROM renamed"), "4");
    assert_eq!(client.execute("SELECT sum(ncell) FROM dbstat WHERE name LIKE 'by%'"), "0");
}

#[test]
fn databases_that_share_a_connection_search_their_own_rows() {
    let mut first = Client::new();
    let mut second = first.open_database(2);
    first.execute_all(&[VECTOR_SCHEMA, &[POINTS]].concat());
    second
        .execute_all(&[VECTOR_SCHEMA, &["INSERT INTO points VALUES (7, 'a', '[1, 2]')"]].concat());
    let modules = "SELECT count(*) FROM pragma_module_list";
    let module_count = second.execute(modules);
    for _ in 0..3 {
        assert_eq!(search_index(&mut first, "by_angle"), "1;3;2;5");
        assert_eq!(search_index(&mut second, "by_angle"), "7");
    }
    assert_eq!(second.execute(modules), module_count);
}

#[test]
fn search_of_long_vectors_has_the_order_of_the_distance_functions() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items (embedding F32_BLOB(77))",
        "CREATE INDEX cos ON items (libsql_vector_idx(embedding))",
        "CREATE INDEX l2 ON items (libsql_vector_idx(embedding, 'metric=l2'))",
        "INSERT INTO items SELECT vector(json_group_array(sin(value * value)))
         FROM generate_series(0, 77 * 100 - 1) GROUP BY value / 77",
    ]);
    let query = "(SELECT embedding FROM items WHERE rowid = 50)";
    for metric in ["cos", "l2"] {
        let order = format!("vector_distance_{metric}(embedding, {query})");
        assert_eq!(
            client.execute(&format!("SELECT id FROM vector_top_k('{metric}', {query}, 20)")),
            client.execute(&format!("SELECT rowid FROM items ORDER BY {order} LIMIT 20")),
        );
    }
}

#[test]
fn search_of_a_table_without_rowid_returns_its_keys() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE words (word TEXT PRIMARY KEY, embedding FLOAT32(2)) WITHOUT ROWID",
        "INSERT INTO words VALUES ('far', '[0, 1]'), ('near', '[1, 0]')",
        "CREATE INDEX words_index ON words (libsql_vector_idx(embedding))",
    ]);
    assert_eq!(search_index(&mut client, "words_index"), "near;far");
    let neighbors = "SELECT word, id FROM words, vector_top_k('words_index', embedding, 1)";
    assert_eq!(client.execute(neighbors), "far,far;near,near");
    client.execute("ALTER TABLE words RENAME word TO \"\"");
    assert_eq!(search_index(&mut client, "words_index"), "near;far");
}

#[test]
fn search_returns_rowids_if_columns_hide_their_names() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE items (_ROWID_, rowid, embedding FLOAT32(2))",
        "INSERT INTO items VALUES (7, 7, '[0, 1]'), (8, 8, '[1, 0]')",
        "CREATE INDEX items_index ON items (libsql_vector_idx(embedding))",
    ]);
    assert_eq!(search_index(&mut client, "items_index"), "2;1");
    client.execute_all(&[
        "CREATE TABLE hidden (_rowid_, rowid, oid, embedding FLOAT32(2))",
        "CREATE INDEX hidden_index ON hidden (libsql_vector_idx(embedding))",
    ]);
    let error = client.execute_error("SELECT id FROM vector_top_k('hidden_index', '[1, 0]', 1)");
    assert!(error.contains("hide its rowid"), "{error}");
}

#[test]
fn search_is_exact_for_very_large_and_very_small_elements() {
    for exponent in [-30, -22, -12, 10, 20, 37] {
        let mut client = Client::new();
        let format_vector = |x: i32, y: i32| format!("'[{x}e{exponent}, {y}e{exponent}]'");
        client.execute_all(&[
            "CREATE TABLE items (embedding FLOAT32(2))",
            "CREATE INDEX cos ON items (libsql_vector_idx(embedding))",
            "CREATE INDEX l2 ON items (libsql_vector_idx(embedding, 'metric=l2'))",
        ]);
        for (x, y) in [(-2, 1), (0, 2), (3, 1), (2, 1)] {
            client.execute(&format!("INSERT INTO items VALUES ({})", format_vector(x, y)));
        }
        for (metric, expected) in [("cos", "3;4;2;1"), ("l2", "4;3;2;1")] {
            let sql =
                format!("SELECT id FROM vector_top_k('{metric}', {}, 9)", format_vector(2, 0));
            assert_eq!(client.execute(&sql), expected, "{sql}");
        }
    }
}

#[test]
fn search_uses_the_last_metric_in_every_encoding() {
    for encoding in ["UTF-8", "UTF-16le", "UTF-16be"] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let connection = rusqlite::Connection::open(&file).unwrap();
        connection
            .execute_batch(&format!("PRAGMA encoding = '{encoding}'; CREATE TABLE t(a)"))
            .unwrap();
        let mut client = Client::new();
        client.volume.write_file(&std::fs::read(&file).unwrap());
        let index =
            "CREATE INDEX last ON points (libsql_vector_idx(position, 'metric=l2', 'metric=cos'))";
        client.execute_all(&[VECTOR_SCHEMA, &[POINTS, index]].concat());
        assert_eq!(search_index(&mut client, "by_distance"), "2;5;1", "{encoding}");
        assert_eq!(search_index(&mut client, "last"), "1;3;2;5", "{encoding}");
    }
}

#[test]
fn invalid_calls_name_their_cause() {
    let mut client = Client::new();
    client.execute_all(&[VECTOR_SCHEMA, &[POINTS]].concat());
    for (sql, expected) in [
        ("INSERT INTO points VALUES (9, 'a', '[1]')", "dimensions are different: 1 != 2"),
        ("UPDATE points SET position = vector64('[1, 2]')", "type differs from column type"),
        ("CREATE INDEX i ON points (libsql_vector_idx(kind))", "vector column type 'TEXT'"),
        ("CREATE INDEX i ON points (libsql_vector_idx())", "expected one key"),
        ("CREATE INDEX i ON points (libsql_vector_idx(position, 'metric=dot'))", "argument 2"),
        ("SELECT * FROM vector_top_k('missing', '[1, 2]', 1)", "no such vector index: missing"),
        ("SELECT * FROM vector_top_k('by_angle', '[1]', 1)", "same length: 2 != 1"),
        ("SELECT * FROM vector_top_k('by_angle', '[1, 2]', -1)", "non-negative integer"),
        ("SELECT * FROM vector_top_k('by_angle', '[1, 2]')", "is missing"),
        ("SELECT * FROM generate_series", "is missing"),
        ("SELECT vector('[1, nan]')", "invalid float at position 1"),
        ("SELECT vector(x'000003')", "no valid size"),
        ("SELECT vector(zeroblob(4 * 65537))", "max size exceeded"),
        ("SELECT decode('%4', 'url')", "invalid input string"),
        ("SELECT repeat(hex(zeroblob(1000)), 1 << 62)", "SQLITE_TOOBIG"),
        ("SELECT encode(zeroblob(20000000), 'hex')", "SQLITE_TOOBIG"),
        ("SELECT text_join(',')", "wrong number of arguments"),
        ("CREATE INDEX i ON points (uuid4())", "non-deterministic"),
    ] {
        let error = client.execute_error(sql);
        assert!(error.contains(expected), "{sql}: {error}");
    }
}

#[test]
fn series_has_its_bounds_and_step() {
    let mut client = Client::new();
    for (source, expected) in [
        ("generate_series(1, 7, 3)", "1;4;7"),
        ("generate_series(3, 1, -1)", "3;2;1"),
        ("generate_series(1, 2, 0)", "1;2"),
        ("generate_series(2, 1)", ""),
        ("generate_series(1, NULL)", ""),
        ("generate_series(5) LIMIT 2", "5;6"),
        ("generate_series WHERE stop = 2 AND start = 1", "1;2"),
        ("generate_series(9223372036854775806, 9223372036854775807, 5)", "9223372036854775806"),
        ("(SELECT 2 AS n UNION ALL SELECT 3), generate_series(2, n)", "2;2;3"),
    ] {
        assert_eq!(client.execute(&format!("SELECT value FROM {source}")), expected, "{source}");
    }
}

#[test]
fn uuids_are_distinct_and_have_their_version_and_time() {
    let mut client = Client::new();
    for version in [4, 7] {
        client.execute_all(&[
            &format!("CREATE TABLE t{version} (id PRIMARY KEY DEFAULT (uuid{version}()), n)"),
            &format!("INSERT INTO t{version} (n) SELECT value FROM generate_series(1, 100)"),
        ]);
        let pattern = format!("????????-????-{version}???-[89ab]???-????????????");
        let query = format!("SELECT count(*) FROM t{version} WHERE id GLOB '{pattern}'");
        assert_eq!(client.execute(&query), "100");
    }
    assert_eq!(client.execute("SELECT uuid7_timestamp_ms(uuid7()) / 1000 - unixepoch()"), "0");
}

#[test]
fn random_rowid_applies_to_every_form_of_insert() {
    for options in ["RANDOM ROWID", "random /* */ rowid, STRICT", "STRICT , Random Rowid"] {
        let mut client = Client::new();
        client.execute_all(&[
            &format!("CREATE TABLE keyed (id INTEGER PRIMARY KEY, n INT) {options}"),
            &format!("CREATE TABLE plain (n INT) {options}"),
            "CREATE TABLE source (n INT, random rowid)",
            "ALTER TABLE source DROP COLUMN random",
            "INSERT INTO source VALUES (1), (2)",
        ]);
        client.simulate_takeover();
        client.execute_all(&[
            "INSERT INTO keyed (n) VALUES (1), (2)",
            "INSERT INTO keyed VALUES (NULL, 3), (1 + NULL, 4)",
            "INSERT INTO plain SELECT * FROM source",
        ]);
        let counts = "SELECT (SELECT count(*) FROM keyed WHERE id > 1000),
                             (SELECT count(*) FROM plain WHERE rowid > 1000), max(rowid) FROM source";
        assert_eq!(client.execute(counts), "4,2,2", "{options}");
        let is_strict = client.execute("SELECT strict FROM pragma_table_list('plain')") == "1";
        assert_eq!(is_strict, options.contains("STRICT"));
    }
}

#[test]
fn vector_index_marker_is_refused_unless_it_is_the_only_key() {
    let mut client = Client::new();
    client.execute("CREATE TABLE t(tag, e F32_BLOB(2))");
    for definition in [
        "(tag, libsql_vector_idx(e))",
        "(libsql_vector_idx(e), tag)",
        "(length(libsql_vector_idx(e)))",
        "(libsql_vector_idx(e) COLLATE NOCASE)",
        "(tag) WHERE libsql_vector_idx(e)",
        "(libsql_vector_idx(e)) WHERE libsql_vector_idx(e)",
    ] {
        let error = client.execute_error(&format!("CREATE INDEX i ON t{definition}"));
        assert_starts_with(error, "SQLITE_ERROR: vector index: expected one key");
    }
    client.execute("INSERT INTO t VALUES (1, vector('[1, 2]'))");
}

#[test]
fn vector_index_is_partial_only_with_a_where_clause() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE t(tag, e F32_BLOB(2))",
        "CREATE INDEX complete ON t(libsql_vector_idx(e))",
        "CREATE INDEX filtered ON t(libsql_vector_idx(e)) WHERE tag",
        "CREATE INDEX plain ON t(tag) WHERE length(tag)",
    ]);
    let rows = client.execute("SELECT name, partial FROM pragma_index_list('t') ORDER BY 1");
    assert_eq!(rows, "complete,0;filtered,1;plain,1");
}

fn create_client_with_text_keys() -> Client {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE notes(id TEXT PRIMARY KEY, embedding F32_BLOB(2)) WITHOUT ROWID",
        "CREATE INDEX by_embedding ON notes(libsql_vector_idx(embedding, 'metric=l2'))",
        "INSERT INTO notes VALUES ('a', vector('[1,0]')), ('b', vector('[2,0]'))",
    ]);
    client
}

#[test]
fn full_join_keeps_the_nearest_rows_with_text_keys() {
    let sql = "SELECT id FROM (SELECT 'a' AS id) FULL JOIN vector_top_k('by_embedding', '[1,0]', 2) USING (id)";
    assert_eq!(create_client_with_text_keys().execute(sql), "a;b");
}

#[test]
fn insert_does_not_search_its_own_rows() {
    let sql = "INSERT INTO notes SELECT (SELECT id FROM vector_top_k('by_embedding', value, 1)) || key, vector(value)
               FROM json_each('[[8,0], [9,0]]')";
    let mut client = create_client_with_text_keys();
    client.execute(sql);
    assert_eq!(client.execute("SELECT id FROM notes"), "a;b;b0;b1");
}

#[test]
fn series_has_its_defaults_in_its_hidden_columns() {
    assert_eq!(
        Client::new().execute("SELECT start, stop, step FROM generate_series(3) LIMIT 1"),
        "3,4294967295,1"
    );
}

#[test]
fn search_with_an_indexed_filter_runs_once() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE documents(id INTEGER PRIMARY KEY, category, embedding F32_BLOB(1))",
        "CREATE INDEX by_embedding ON documents(libsql_vector_idx(embedding, 'metric=l2'))",
        "CREATE INDEX by_category ON documents(category)",
        "INSERT INTO documents SELECT value, value % 2, vector(json_array(value)) FROM generate_series(1, 200)",
    ]);
    for setup in ["SELECT 1", "ANALYZE"] {
        client.execute(setup);
        let query = "SELECT documents.id FROM vector_top_k('by_embedding', '[200]', 6) AS nearest
                     JOIN documents ON documents.rowid = nearest.id WHERE category = 1";
        let result = client.send_statements(&[query]).results.remove(0);
        assert_eq!(format_rows(&result), "199;197;195");
        assert!(result["response"]["result"]["rows_read"].as_u64().unwrap() < 400, "{result}");
    }
}

#[test]
fn search_for_a_column_runs_only_for_the_selected_rows() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE users(id INTEGER PRIMARY KEY, email TEXT UNIQUE)",
        "CREATE TABLE documents(id INTEGER PRIMARY KEY, user_id INT, embedding F32_BLOB(1))",
        "CREATE INDEX by_embedding ON documents(libsql_vector_idx(embedding, 'metric=l2'))",
        "INSERT INTO users SELECT value, 'user' || value FROM generate_series(0, 99)",
        "INSERT INTO documents SELECT value, value % 100, vector(json_array(value)) FROM generate_series(1, 500)",
    ]);
    for setup in ["SELECT 1", "ANALYZE"] {
        client.execute(setup);
        let query = "SELECT nearest.id FROM users JOIN documents ON user_id = users.id
                     JOIN vector_top_k('by_embedding', embedding, 1) AS nearest WHERE email = 'user7'";
        let result = client.send_statements(&[query]).results.remove(0);
        assert_eq!(format_rows(&result), "7;107;207;307;407");
        let row_count = result["response"]["result"]["rows_read"].as_u64().unwrap();
        assert!(row_count < 10_000, "{setup}: {row_count}");
    }
}

#[test]
fn search_with_constant_arguments_in_a_subquery_runs_once() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE documents(id INTEGER PRIMARY KEY, category, embedding F32_BLOB(1))",
        "CREATE INDEX by_embedding ON documents(libsql_vector_idx(embedding, 'metric=l2'))",
        "INSERT INTO documents SELECT value, value % 2, vector(json_array(value)) FROM generate_series(1, 200)",
    ]);
    let query = "SELECT id FROM documents WHERE category = 1 AND EXISTS (
                     SELECT 1 FROM vector_top_k('by_embedding', '[200]', 6) AS nearest WHERE nearest.id = documents.id)";
    let result = client.send_statements(&[query]).results.remove(0);
    assert_eq!(format_rows(&result), "195;197;199");
    let row_count = result["response"]["result"]["rows_read"].as_u64().unwrap();
    assert!(row_count < 2000, "{row_count} rows were read");
}

/// An EXISTS leaves a search unfinished, and a long result is not kept.
#[test]
fn repeated_search_has_the_rows_of_its_arguments() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE documents(name TEXT PRIMARY KEY, embedding F32_BLOB(1)) WITHOUT ROWID",
        "CREATE INDEX by_embedding ON documents(libsql_vector_idx(embedding, 'metric=l2'))",
        "INSERT INTO documents SELECT value, vector(json_array(value)) FROM generate_series(1, 5000)",
    ]);
    let query = "WITH searches(target, row_count, skipped_count) AS (VALUES
                     (0, 3, 0), (0, 3, 2), (0, 3, 3), (0, 3, 1), (0, 4, 3), (9000, 4, 3), (0, 5000, 4999), (0, 5000, 4500))
                 SELECT ifnull((SELECT id FROM vector_top_k('by_embedding', json_array(target), row_count)
                     WHERE CAST(id AS INTEGER) > skipped_count), '-') FROM searches";
    assert_eq!(client.execute(query), "1;3;-;2;4;5000;5000;4501");
    client.execute_all(&[
        "CREATE TABLE picks AS SELECT 0 AS name FROM generate_series(1, 3)",
        "CREATE TRIGGER consume AFTER UPDATE ON picks BEGIN DELETE FROM documents WHERE name = CAST(new.name AS TEXT); END",
        "UPDATE picks SET name = (SELECT id FROM vector_top_k('by_embedding', '[0]', 1) WHERE id + 0 > picks.name)",
    ]);
    assert_eq!(client.execute("SELECT name FROM picks"), "1;2;3");
}

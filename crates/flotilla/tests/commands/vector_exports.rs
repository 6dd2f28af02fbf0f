//! Exports of a database with vector indexes give right answers in SQLite and libSQL.

use rusqlite::Connection;

use crate::harness::{Harness, format_items_sql};

/// With the graph tables that a dump of libSQL has.
const VECTOR_SQL: &str = "
    CREATE TABLE points (id INTEGER PRIMARY KEY, kind TEXT, position F32_BLOB(2));
    INSERT INTO points VALUES (1, 'a', vector('[1,0]')), (2, 'a', vector('[0,1]')), (3, 'b', vector('[1,1]'));
    CREATE TABLE libsql_vector_meta_shadow (name TEXT PRIMARY KEY, metadata BLOB) WITHOUT ROWID;
    INSERT INTO libsql_vector_meta_shadow VALUES ('nearest', x'00'), ('user', x'00');
    CREATE TABLE nearest_shadow (index_key INTEGER, data BLOB, PRIMARY KEY (index_key));
    INSERT INTO nearest_shadow VALUES (4, x'00');
    CREATE INDEX nearest_shadow_idx ON nearest_shadow (index_key);
    CREATE TABLE user_shadow (name);
    CREATE INDEX nearest ON points (libsql_vector_idx(position));
    CREATE INDEX filtered ON points (LIBSQL_VECTOR_IDX(position)) WHERE kind = 'a' OR kind = 'c';";

#[tokio::test(flavor = "multi_thread")]
async fn exported_file_has_all_rows_in_sqlite_and_imports_with_the_same_indexes() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    client.create_database("app").await.unwrap();
    harness.run_with_input("shell app", format_items_sql(9000) + VECTOR_SQL).await.expect_success();
    for command in ["db export app app.db", "export app app.db --force --store STORE"] {
        harness.run_command(command).await.expect_success();
        let connection = Connection::open(harness.get_path("app.db")).unwrap();
        // This process has our SQLite, which recognizes a vector index only by this function's name.
        let disguise = "BEGIN; PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = replace(lower(sql), 'libsql_vector_idx', 'unknown');
            PRAGMA writable_schema = RESET";
        connection.execute_batch(disguise).unwrap();
        for (source, expected_count) in [
            ("points", 3),
            ("points WHERE kind = 'a' OR kind = 'c'", 2),
            ("sqlite_schema WHERE name LIKE '%shadow%'", 1),
        ] {
            let query = format!("SELECT count(*) FROM {source}");
            assert_eq!(
                connection.query_row(&query, [], |row| row.get(0)),
                Ok(expected_count),
                "{query}"
            );
        }
    }
    harness.run_command("db import copy app.db").await.expect_success();
    for query in [
        "SELECT sql FROM sqlite_schema WHERE tbl_name = 'points'",
        "SELECT id FROM vector_top_k('filtered', '[1,2]', 3)",
    ] {
        let expected = client.execute_sql("app", &[query]).await.unwrap();
        assert_eq!(client.execute_sql("copy", &[query]).await.unwrap(), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dump_has_no_graph_table() {
    let harness = Harness::start(1).await;
    harness.run_command("db create app").await.expect_success();
    harness.run_with_input("shell app", VECTOR_SQL).await.expect_success();
    for command in ["db export app -", "export app - --store STORE"] {
        let dump = harness.run_command(command).await.expect_success();
        let lines: Vec<_> = dump.lines().filter(|line| line.contains("shadow")).collect();
        assert_eq!(lines, ["CREATE TABLE user_shadow (name);"]);
        assert!(dump.contains("CREATE INDEX nearest ON points (libsql_vector_idx(position));"));
    }
}

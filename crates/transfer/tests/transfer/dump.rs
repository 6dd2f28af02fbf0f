use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use flotilla_transfer::{Supervisor, TransferError, write_dump};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::sample::*;

fn get_restore_error(dump: impl AsRef<[u8]>) -> String {
    restore_database(dump.as_ref()).unwrap_err().to_string()
}

#[test]
fn dump_restores_exactly_in_every_encoding_and_line_ending() {
    let original = create_database(SAMPLE_SQL);
    let expected = read_sample_content(original.path());
    let dump = dump_database(original.path());
    let windows_dump = format!("\u{feff}{}", dump.replace('\n', "\r\n"));
    let variants: [Vec<u8>; 7] = [
        SAMPLE_SQL.into(),
        dump.clone().into(),
        dump.trim_end().into(),
        dump.replace('\n', "\r").into(),
        windows_dump.clone().into(),
        windows_dump.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        windows_dump.encode_utf16().flat_map(u16::to_be_bytes).collect(),
    ];
    for (index, variant) in variants.iter().enumerate() {
        let restored = restore_database(variant).unwrap();
        assert_eq!(read_sample_content(restored.path()), expected, "variant {index}");
    }
    assert_eq!(read_sample_content(create_database(&dump).path()), expected);
}

#[test]
fn dump_compiles_no_view() {
    // Compiling the last view takes time and memory that double with each view before it.
    let mut sql = "CREATE TABLE t (a); CREATE VIEW v0 AS SELECT 1;".to_owned();
    for (index, previous) in (1..=14).zip(0..) {
        sql += &format!("CREATE VIEW v{index} AS SELECT 1 FROM v{previous} a, v{previous} b;");
    }
    let database = create_database(&sql);
    let call_count = AtomicU32::new(0);
    let supervisor = Supervisor::new(move || match call_count.fetch_add(1, Relaxed) {
        ..10 => Ok(()),
        _ => Err(TransferError::Cancelled),
    });
    write_dump(database.path(), &mut std::io::sink(), &supervisor).unwrap();
}

#[test]
fn dump_of_the_sqlite3_shell_restores() {
    let restored = restore_database(include_bytes!("sqlite3_dump.sql")).unwrap();
    let original = create_database(SAMPLE_SQL);
    for sql in [
        "SELECT * FROM settings",
        "SELECT name FROM users ORDER BY id",
        "SELECT rowid FROM search('fox')",
    ] {
        assert_eq!(query_rows(restored.path(), sql), query_rows(original.path(), sql));
    }
}

#[test]
fn largest_blob_and_functions_of_the_engine_restore() {
    let dump = "CREATE TABLE t(a CHECK ('a' REGEXP 'a'), b); CREATE INDEX i ON t(sqrt(a));
        INSERT INTO t VALUES (4, zeroblob(33554000));";
    let original = restore_database(dump.as_bytes()).unwrap();
    let restored = restore_database(dump_database(original.path()).as_bytes()).unwrap();
    assert_eq!(query_rows(restored.path(), "SELECT length(b) FROM t"), ["Integer(33554000)"]);
}

#[test]
fn dump_restores_whatever_sql_has_stored() {
    for sql in [
        "CREATE TABLE dropped(id INTEGER PRIMARY KEY AUTOINCREMENT); DROP TABLE dropped;
         CREATE TABLE t(is_autoincrement); INSERT INTO t VALUES (1);",
        "CREATE TABLE t(a CHECK (a > 0)); PRAGMA ignore_check_constraints = ON;
         INSERT INTO t VALUES (-1);",
        "CREATE TABLE t(a); INSERT INTO t VALUES (printf('%.*c', 17000000, char(10)));",
        "CREATE TABLE t(a, b); INSERT INTO t VALUES (printf('%.*c', 16777000, char(10)), printf('%.*c', 16777000, char(10)));",
        "CREATE TABLE pragma_table_info(a); CREATE TABLE pragma_table_xinfo(a); CREATE TABLE pragma_index_info(a);
         CREATE VIEW pragma_index_list AS SELECT 1; CREATE TABLE t(a, b); INSERT INTO t VALUES (1, 2);",
    ] {
        let original = create_database(sql);
        let restored = restore_database(dump_database(original.path()).as_bytes()).expect(sql);
        let [expected, actual] =
            [original, restored].map(|file| query_rows(file.path(), "SELECT * FROM t"));
        assert!(actual == expected, "{sql}");
    }
}

#[test]
fn dump_keeps_rowids_and_sequences() {
    let columns = Vec::from_iter((0..2000).map(|index| format!("c{index}"))).join(",");
    for (sql, query) in [
        ("CREATE TABLE t(a) RANDOM ROWID; INSERT INTO t(rowid, a) VALUES (1, 1), (2, 2);", "SELECT rowid, a FROM t"),
        ("CREATE TABLE t(a INT) STRICT, random rowid; INSERT INTO t(rowid, a) VALUES (1, 1);", "SELECT rowid FROM t"),
        (&format!("CREATE TABLE t({columns}); INSERT INTO t(rowid, c1999) VALUES (5, 1), (9, 2);"), "SELECT rowid, c1999 FROM t"),
        (
            "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT); DROP TABLE t;
             INSERT INTO sqlite_sequence VALUES ('later', 1000); CREATE TABLE flotilla_sequence_source(a);",
            "SELECT * FROM sqlite_sequence",
        ),
    ] {
        let original = create_database(sql);
        let restored = restore_database(dump_database(original.path()).as_bytes()).unwrap();
        assert_eq!(query_rows(restored.path(), query), query_rows(original.path(), query), "{query}");
    }
}

#[test]
fn dump_keeps_stored_values_that_their_expressions_no_longer_yield() {
    for sql in [
        "CREATE TABLE t(a, b AS (a LIKE 'x%') STORED); PRAGMA case_sensitive_like = ON;",
        "PRAGMA encoding = 'UTF-16le'; CREATE TABLE t(a, b AS (CAST(a AS BLOB)) STORED);",
        "PRAGMA encoding = 'UTF-16le'; CREATE TABLE t(a, b AS (a + 0) STORED); INSERT INTO t VALUES (CAST('12' AS BLOB));",
        "CREATE TABLE t(a REAL, b TEXT); INSERT INTO t VALUES (1e15, '1.00e+15'); PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = 'CREATE TABLE t(a REAL, b TEXT AS (a) STORED)'; PRAGMA writable_schema = RESET;",
    ] {
        let original = create_database(&format!("{sql} INSERT INTO t VALUES ('X')"));
        let restored = restore_database(dump_database(original.path()).as_bytes()).unwrap();
        let query = "SELECT b FROM t";
        assert_eq!(query_rows(restored.path(), query), query_rows(original.path(), query), "{sql}");
    }
    let ordinary =
        "CREATE TABLE t(a, b REAL AS (a * 2 -- c\n) STORED); INSERT INTO t VALUES (1), (NULL)";
    assert!(!dump_database(create_database(ordinary).path()).contains("writable_schema"));
}

#[test]
fn dump_restores_failing_expressions_beside_types_and_collations() {
    for sql in [
        "CREATE TABLE t(a); INSERT INTO t VALUES (''); ALTER TABLE t ADD b AS (a ->> 'b');
         ALTER TABLE t ADD c AS (iif(a = '', 0, b)) NOT NULL ON CONFLICT IGNORE; INSERT INTO t VALUES ('{b:1}');
         ALTER TABLE t ADD d NOT NULL AS (c); ALTER TABLE t ADD e AS (json(ifnull(c, '')));
         ALTER TABLE t ADD f AS (c) NOT NULL ON CONFLICT IGNORE REFERENCES stored",
        "CREATE TABLE t(a TEXT) STRICT; INSERT INTO t VALUES (''); ALTER TABLE t ADD b ANY AS (a ->> 'b')",
        "CREATE TABLE t(a, b); INSERT INTO t VALUES ('', 1); PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = 'CREATE TABLE t(a COLLATE custom, b CHECK (custom(b)))'",
    ] {
        let original = create_database(sql);
        let restored = restore_database(dump_database(original.path()).as_bytes()).expect(sql);
        for query in ["SELECT sql FROM sqlite_schema", "SELECT count(*) FROM t"] {
            assert_eq!(query_rows(restored.path(), query), query_rows(original.path(), query));
        }
    }
}

#[test]
fn row_that_exceeds_the_limit_by_its_header_fails_the_dump() {
    let sql = format!("CREATE TABLE t AS SELECT zeroblob({}), 1.5", (32 << 20) - 8);
    let result =
        write_dump(create_database(&sql).path(), &mut std::io::sink(), &Supervisor::default());
    assert!(result.unwrap_err().to_string().contains("export a SQLite file"));
    let sql = format!("CREATE TABLE t AS SELECT zeroblob({}), 2, 3", (32 << 20) - 12);
    write_dump(create_database(&sql).path(), &mut std::io::sink(), &Supervisor::default()).unwrap();
}

#[test]
fn dump_restores_a_unique_index_that_was_filled_under_case_sensitive_like() {
    let original = create_database(
        "CREATE TABLE t(a); CREATE UNIQUE INDEX i ON t(lower(a)) WHERE a LIKE 'x%';
         PRAGMA case_sensitive_like = ON; INSERT INTO t VALUES ('X'), ('x')",
    );
    let dump = dump_database(original.path());
    assert_eq!(dump_database(restore_database(dump.as_bytes()).unwrap().path()), dump);
}

#[test]
fn row_that_could_not_be_restored_fails_the_dump() {
    let database =
        create_database("CREATE TABLE t AS SELECT zeroblob(17000000), zeroblob(17000000)");
    let error =
        write_dump(database.path(), &mut std::io::sink(), &Supervisor::default()).unwrap_err();
    assert!(error.to_string().contains("has 34000000 bytes"), "{error}");
}

#[test]
fn every_truncation_of_a_dump_is_refused() {
    let original =
        create_database("CREATE TABLE t(a); INSERT INTO t VALUES (12), ('é;'), (x'00');");
    let dump = dump_database(original.path());
    for length in 0..dump.trim_end_matches([';', '\n']).len() {
        let message = get_restore_error(&dump.as_bytes()[..length]);
        assert!(message.contains("truncated"), "length {length}: {message}");
    }
}

#[test]
fn errors_name_the_line() {
    let cases: [(&[u8], &str); 7] = [
        (b"CREATE TABLE t(a);\n\n-- c\nINSERT INTO u VALUES (1);", "line 4: no such table: u"),
        (b"CREATE TABLE t(\r\na,\r\n, b);", "line 3: near \",\": syntax error"),
        (b"CREATE TABLE t(a UNIQUE);\nINSERT INTO t VALUES (1), (1);", "line 2: UNIQUE"),
        (b"CREATE TABLE t(a);\n\x8b\xe9;", "line 2: expected an uncompressed"),
        (b"C\0R\0E\0", "line 1: found a NUL byte"),
        (b"BEGIN;\nROLLBACK; -- due to errors\n", "line 2: the dump has a ROLLBACK"),
        (b"CREATE VIRTUAL TABLE t USING missing(a);", "line 1: no such module: missing"),
    ];
    for (dump, expected) in cases {
        let message = get_restore_error(dump);
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn dump_cannot_reach_the_file_system() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().display();
    for statement in [
        format!("ATTACH '{path}/attached' AS other"),
        format!("VACUUM INTO '{path}/copy'"),
        format!("PRAGMA temp_store_directory = '{path}'"),
        format!("EXPLAIN PRAGMA main.\"TEMP_STORE_DIRECTORY\" = '{path}'"),
        format!("SELECT load_extension('{path}/library')"),
        format!("SELECT writefile('{path}/file', 'text')"),
        "SELECT * FROM pragma_database_list".to_owned(),
        "PRAGMA hard_heap_limit = 1".to_owned(),
    ] {
        let message = get_restore_error(format!("CREATE TABLE t(a);\n{statement};"));
        assert!(message.starts_with("line 2: "), "{statement}: {message}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn schema_that_a_dump_has_corrupted_is_refused() {
    let message = get_restore_error(
        "CREATE TABLE t(a); PRAGMA writable_schema = ON; UPDATE sqlite_schema SET rootpage = 1;",
    );
    assert!(message.contains("integrity_check"), "{message}");
}

#[test]
fn column_name_that_is_not_utf8_is_accepted() {
    let dump = "CREATE TABLE t(a); PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = 'CREATE TABLE t(' || CAST(x'e9' AS TEXT) || ')';
        PRAGMA writable_schema = RESET; INSERT INTO t SELECT * FROM t UNION SELECT 1;";
    let restored = restore_database(dump.as_bytes()).unwrap();
    assert_eq!(query_rows(restored.path(), "SELECT count(*) FROM t"), ["Integer(1)"]);
}

#[test]
fn table_with_a_virtual_column_whose_name_is_not_utf8_is_dumped() {
    let database = create_database(
        "CREATE TABLE t(a); PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET sql = 'CREATE TABLE t(a, ' || CAST(x'e9' AS TEXT) || ' AS (a))'",
    );
    write_dump(database.path(), &mut std::io::sink(), &Supervisor::default()).unwrap();
}

const COLUMN_DEFINITIONS: &[&str] = &[
    "",
    "DECIMAL(5, 2) DEFAULT (1 + (2)) /* , ) */",
    "TEXT CONSTRAINT c CHECK (length(body) < 9) DEFAULT ','",
    "AS (id * 2) UNIQUE",
    "AS (CAST(id AS TEXT)) STORED NOT NULL",
    "INT GENERATED ALWAYS AS (max(id, 2) + id) STORED UNIQUE -- )\n",
];

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64,
        rng_seed: RngSeed::Fixed(1),
        ..Default::default()
    })]

    #[test]
    fn table_with_a_failing_column_restores_exactly(
        columns in prop::collection::vec(select(COLUMN_DEFINITIONS), 0..6),
        options in select(&["", " WITHOUT ROWID", " RANDOM ROWID"][..]),
    ) {
        let columns = columns.iter().enumerate().map(|(index, text)| format!(", [c,({index}] {text}"));
        let original = create_database(&format!(
            "CREATE TABLE \"t(\"(id PRIMARY KEY, body{}, CHECK (id IN (1, 2))){options};
             INSERT INTO \"t(\"(id, body) VALUES (1, ''), (2, '[7]');
             ALTER TABLE \"t(\" ADD first TEXT AS (body ->> 0); ALTER TABLE \"t(\" ADD last DEFAULT 5;",
            String::from_iter(columns)
        ));
        let dump = dump_database(original.path());
        for restored in [restore_database(dump.as_bytes()).unwrap(), create_database(&dump)] {
            for query in ["SELECT name, sql FROM sqlite_schema", "SELECT * FROM \"t(\" WHERE id = 2", "SELECT body, last FROM \"t(\""] {
                prop_assert_eq!(query_rows(restored.path(), query), query_rows(original.path(), query));
            }
        }
    }

    #[test]
    fn values_restore_exactly(
        integers in prop::collection::vec(any::<i64>(), 20),
        real_bits in prop::collection::vec(any::<u64>(), 500),
        texts in prop::collection::vec(r"[\\nrb'\r\n\x00é;]{0,8}", 50),
        blobs in prop::collection::vec(any::<Vec<u8>>(), 10),
    ) {
        let original = create_database("CREATE TABLE t(value)");
        let connection = Connection::open(original.path()).unwrap();
        connection.execute_batch("PRAGMA synchronous = OFF; BEGIN").unwrap();
        let values = integers.into_iter().map(ValueRef::Integer)
            .chain(real_bits.into_iter().map(f64::from_bits).map(ValueRef::Real))
            .chain([0.0, -0.0, 5e-324, f64::MAX, f64::NEG_INFINITY].map(ValueRef::Real))
            .chain(texts.iter().map(|text| text.as_str().into()))
            .chain(blobs.iter().flat_map(|bytes| [ValueRef::Blob(bytes), ValueRef::Text(bytes)]));
        for value in values {
            connection.execute("INSERT INTO t VALUES (?)", [value]).unwrap();
        }
        connection.execute_batch("COMMIT").unwrap();
        let restored = restore_database(dump_database(original.path()).as_bytes()).unwrap();
        let [actual, expected] = [restored, original].map(|file| query_rows(file.path(), "SELECT * FROM t"));
        prop_assert_eq!(actual.len(), expected.len());
        for (actual, expected) in actual.iter().zip(&expected) {
            prop_assert_eq!(actual, expected);
        }
    }
}

#[test]
fn ignored_statement_without_its_semicolon_fails_the_import() {
    for statement in [
        "VACUUM",
        "DELETE FROM sqlite_stat1",
        "INSERT INTO sqlite_stat3 VALUES (1)",
        "CREATE TABLE sqlite_sequence(name, seq)",
        "CREATE TABLE sqlite_sequence(name VARCHAR(255), seq)",
    ] {
        for (separator, is_valid) in [(";", true), ("\n", false), (" 10MB ", false)] {
            let dump =
                format!("CREATE TABLE t(a); {statement}{separator}INSERT INTO t VALUES (1);");
            assert_eq!(restore_database(dump.as_bytes()).is_ok(), is_valid, "{dump}");
        }
    }
}

#[test]
fn dump_keeps_stored_values_beside_an_index_that_needs_case_sensitive_like() {
    let original = create_database(
        "CREATE TABLE t(a, b AS (a LIKE 'y') STORED); CREATE UNIQUE INDEX i ON t(lower(a)) WHERE a LIKE 'x%';
         INSERT INTO t VALUES ('Y'); PRAGMA case_sensitive_like = ON; INSERT INTO t VALUES ('X'), ('x')",
    );
    let restored = restore_database(dump_database(original.path()).as_bytes()).unwrap();
    let query = "SELECT * FROM t";
    assert_eq!(query_rows(restored.path(), query), query_rows(original.path(), query));
}

#[test]
fn dump_restores_an_indexed_not_null_column_that_needs_case_sensitive_like() {
    let original = create_database(
        "CREATE TABLE t(a, b AS (nullif(a LIKE 'x', 1)) NOT NULL); CREATE INDEX i ON t(b);
         PRAGMA case_sensitive_like = ON; INSERT INTO t VALUES ('X')",
    );
    let dump = dump_database(original.path());
    restore_database(dump.as_bytes()).unwrap();
}

#[test]
fn dump_restores_a_dependent_column_that_references_a_table_named_stored() {
    let original = create_database(
        "PRAGMA foreign_keys = OFF; CREATE TABLE t(a); INSERT INTO t VALUES (''); ALTER TABLE t ADD b AS (a ->> 'x');
         ALTER TABLE t ADD c AS (iif(a = '', 0, b)); ALTER TABLE t ADD d AS (json(ifnull(c, ''))) REFERENCES stored",
    );
    let restored = restore_database(dump_database(original.path()).as_bytes()).unwrap();
    assert_eq!(query_rows(restored.path(), "SELECT d + 0 FROM t"), ["Integer(0)"]);
}

#[test]
fn dump_of_a_utf16_database_that_reads_a_blob_as_text_fails() {
    for definition in [
        "CREATE VIRTUAL TABLE t USING fts5(a)",
        "CREATE TABLE t(a, b AS (nullif(length(CAST(a AS TEXT)), 0)) NOT NULL)",
        "CREATE TABLE t(a); CREATE UNIQUE INDEX i ON t(length(a || ''))",
    ] {
        let create = |value| {
            create_database(&format!(
                "PRAGMA encoding = 'UTF-16be'; {definition}; INSERT INTO t VALUES ({value})"
            ))
        };
        restore_database(dump_database(create("'hello'").path()).as_bytes()).unwrap();
        let original = create("CAST('hello' AS BLOB)");
        let error =
            write_dump(original.path(), &mut std::io::sink(), &Supervisor::default()).unwrap_err();
        assert!(error.to_string().ends_with("export a SQLite file"), "{error}");
    }
}

#[test]
#[should_panic(expected = "known issue: an index that was filled under both settings")]
fn dump_restores_a_unique_index_that_was_filled_with_and_without_case_sensitive_like() {
    let original = create_database(
        "CREATE TABLE t(a); CREATE UNIQUE INDEX i ON t(lower(a)) WHERE a LIKE 'x%'; INSERT INTO t VALUES ('XY');
         PRAGMA case_sensitive_like = ON; INSERT INTO t VALUES ('X'), ('x')",
    );
    let dump = dump_database(original.path());
    restore_database(dump.as_bytes())
        .expect("known issue: an index that was filled under both settings");
}

/// Returns the count of matches of `token` after the import of `float`, which SQLite 3.40 has indexed as `indexed_text`.
fn count_restored_matches(
    module: &str,
    float: &str,
    indexed_text: &str,
    token: &str,
) -> Vec<String> {
    let original = create_database(&format!(
        "CREATE TABLE c(a); INSERT INTO c VALUES ({float}); CREATE VIEW v AS SELECT rowid, a || ' EUR' AS a FROM c;
         CREATE VIRTUAL TABLE t USING {module}(a, content=v); INSERT INTO t(rowid, a) VALUES (1, '{indexed_text}')"
    ));
    let restored = restore_database(dump_database(original.path()).as_bytes()).unwrap();
    query_rows(restored.path(), &format!("SELECT count(*) FROM t WHERE t MATCH '{token}'"))
}

#[test]
fn restored_index_of_external_content_has_the_tokens_of_its_floats() {
    for module in ["fts4", "fts5"] {
        let rows = count_restored_matches(module, "0.1 + 0.2", "0.3 EUR", "30000000000000004");
        assert_eq!(rows, ["Integer(1)"], "{module}");
        // An index that differs from its content by design stays.
        let rows = count_restored_matches(module, "0.1 + 0.2", "price", "price");
        assert_eq!(rows, ["Integer(1)"], "{module}");
    }
}

#[test]
#[should_panic(expected = "known issue: stale tokens of external content")]
fn restored_index_of_external_content_has_the_tokens_of_a_differently_rounded_float() {
    let rows =
        count_restored_matches("fts5", "1700000000.000175", "1700000000.00017 EUR", "000175");
    assert_eq!(rows, ["Integer(1)"], "known issue: stale tokens of external content");
}

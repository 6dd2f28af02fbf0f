//! Scripts that the `sqlite3` shell restores, though its `.dump` would not write them.

use crate::sample::*;

const OPEN_DUMP: &str = "BEGIN;\nCREATE TABLE t(a);\nINSERT INTO t VALUES (1);\n";

#[test]
fn variants_of_a_dump_restore_the_same_rows() {
    for suffix in [
        "COMMIT",
        "END TRANSACTION -- done",
        "COMMIT; VACUUM;",
        ".dbconfig defensive off\nCOMMIT;\n.print it's done",
        "COMMIT; VACUUM main",
        "COMMIT; BEGIN; INSERT INTO t VALUES (2); DROP TABLE t; ROLLBACK;",
        "COMMIT; INSERT INTO t SELECT 2 WHERE 0; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; RELEASE s;",
        "SAVEPOINT s; UPDATE t SET a = 2; ROLLBACK TO s; COMMIT;",
        "DELETE FROM sqlite_sequence; INSERT INTO \"sqlite_sequence\" VALUES ('gone', 3); COMMIT;",
        "CREATE TABLE sqlite_sequence(name,seq); INSERT INTO sqlite_stat3 VALUES (1); COMMIT;",
        "COMMIT;\n\u{feff}CREATE TRIGGER r AFTER DELETE ON t BEGIN SELECT 1; END;\n\u{feff}-- end",
        "PRAGMA count_changes = OFF; PRAGMA threads = 4; PRAGMA max_page_count = 1; COMMIT;",
        "COMMIT; PRAGMA soft_heap_limit = 1; PRAGMA table_info(t); PRAGMA unknown_name;",
        "UPDATE t SET a = (SELECT count(*) FROM pragma_table_info('t')); COMMIT;",
    ] {
        let restored = restore_database(format!("{OPEN_DUMP}{suffix}").as_bytes()).expect(suffix);
        assert_eq!(query_rows(restored.path(), "SELECT a FROM t"), ["Integer(1)"], "{suffix}");
        let tables =
            "SELECT count(*) FROM sqlite_schema WHERE tbl_name NOT IN ('t', 'sqlite_sequence')";
        assert_eq!(query_rows(restored.path(), tables), ["Integer(0)"], "{suffix}");
    }
}

#[test]
fn text_that_is_not_utf8_keeps_its_bytes() {
    let dump =
        b"CREATE TABLE t(a, b DEFAULT '\xfc'); -- \xe9\nINSERT INTO t(a) VALUES ('caf\xe9');";
    let restored = restore_database(dump).unwrap();
    let query = "SELECT count(*) FROM t WHERE typeof(a) || hex(a) || hex(b) = 'text636166E9FC'";
    assert_eq!(query_rows(restored.path(), query), ["Integer(1)"]);
}

#[test]
fn incomplete_or_unusable_dumps_are_refused() {
    for (suffix, expected) in [
        ("COMMI", "line 4: the dump is truncated"),
        ("COMMIT; DELETE FROM t", "line 4: the dump is truncated"),
        (
            "COMMIT;\n.read other.sql",
            "line 5: the sqlite3 command .read other.sql is not supported",
        ),
        (".dbconfig enable_trigger off\nCOMMIT;", "line 4: the sqlite3 command .dbconfig"),
        ("ROLLBACK;", "commits neither a table nor a transaction"),
        ("COMMIT; BEGIN;\nROLLBACK; -- due to errors", "line 5: the dump has a ROLLBACK"),
        ("/****** CORRUPTION ERROR *******/\nCOMMIT;", "line 4: the dump has an ERROR comment"),
        ("/**** ERROR: (11) database disk image is malformed *****/\nCOMMIT;", "ERROR comment"),
        ("INSERT INTO sqlite_sequence VALUES (1); COMMIT;", "1 values were supplied"),
        ("CREATE INDEX i ON t(a COLLATE LOCALIZED); COMMIT;", "LOCALIZED"),
        ("DELETE FROM t WHERE 'a' = 'b' || a COLLATE LOCALIZED; COMMIT;", "LOCALIZED"),
    ] {
        let error = restore_database(format!("{OPEN_DUMP}{suffix}").as_bytes()).unwrap_err();
        assert!(error.to_string().contains(expected), "{suffix}: {error}");
    }
}

#[test]
fn error_marker_is_found_across_a_chunk_boundary() {
    let (head, tail) = ("CREATE TABLE t(a); BEGIN;", "ROLLBACK; -- due to errors\n");
    for overhang in 0..tail.len() {
        let padding = " ".repeat((1 << 20) - head.len() - overhang);
        let error = restore_database(format!("{head}{padding}{tail}").as_bytes()).unwrap_err();
        assert!(error.to_string().contains("due to errors"), "overhang {overhang}: {error}");
    }
}

//! `db migrate` obeys or refuses each directive, setting and file of other migration tools.

use std::fs;

use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{Harness, Outcome};

const SCHEMA: [&str; 4] = [
    "CREATE TABLE parent (id INTEGER PRIMARY KEY, name)",
    "CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE)",
    "INSERT INTO parent VALUES (1, 'a'), (2, 'a')",
    "INSERT INTO child VALUES (1), (2)",
];
const UP: &str = "INSERT INTO child VALUES (2)";
const DOWN: &str = "DELETE FROM child";

/// Paths and contents, in which `$UP` and `$DOWN` stand for those statements.
type Files<'a> = &'a [(&'a str, &'a str)];

async fn create_database(harness: &Harness) -> String {
    let name = format!("app-{:016x}", rand::random::<u64>());
    let client = harness.cluster.get_client(0);
    client.create_database(&name).await.unwrap();
    client.execute_sql(&name, &SCHEMA).await.unwrap();
    name
}

/// Also returns the ids in `child` afterwards.
async fn migrate_database(harness: &Harness, name: &str, files: Files<'_>) -> (Outcome, Value) {
    for (path, content) in files {
        let path = harness.get_path(name).join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content.replace("$UP", UP).replace("$DOWN", DOWN)).unwrap();
    }
    let outcome = harness.run_command(&format!("db migrate {name} --prefix {name}")).await;
    let client = harness.cluster.get_client(0);
    (outcome, client.execute_sql(name, &["SELECT id FROM child"]).await.unwrap().concat().into())
}

/// Migrates a new database for each case, which has the expected ids or a part of the expected error.
async fn check_cases(cases: &[(Files<'_>, Result<&[i64], &str>)]) {
    let (harness, mut mismatches) = (Harness::start(1).await, Vec::new());
    for (files, expected) in cases {
        let name = create_database(&harness).await;
        let (outcome, ids) = migrate_database(&harness, &name, files).await;
        let output = format!("{}{}", outcome.stdout, outcome.stderr);
        if outcome.exit_code != Some(expected.is_err().into())
            || ids != json!(expected.unwrap_or(&[1, 2]))
            || expected.is_err_and(|message| !output.contains(message))
        {
            mismatches.push(format!("{files:?}: expected {expected:?}, got {ids} and {output}"));
        }
    }
    assert!(
        mismatches.is_empty(),
        "{} of {}:\n{}",
        mismatches.len(),
        cases.len(),
        mismatches.concat()
    );
}

async fn check_scripts(cases: &[(&str, Result<&[i64], &str>)]) {
    let files: Vec<_> = cases.iter().map(|(sql, _)| [("1.sql", *sql)]).collect();
    let cases: Vec<_> = files.iter().zip(cases).map(|(files, case)| (&files[..], case.1)).collect();
    check_cases(&cases).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_up_sections_run_and_other_directives_are_refused() {
    check_scripts(&[
        ("-- migrate:up\n$UP;\n-- migrate:down\n$DOWN;", Ok(&[1, 2, 2])),
        ("\u{feff}--MIGRATE:UP\r\n$UP\r\n  --\tmigrate: down transaction:false\r\n$DOWN", Ok(&[1, 2, 2])),
        ("-- migrate:up\n$UP;\n-- migrate:down\n$DOWN;\n-- migrate:up\n$UP", Ok(&[1, 2, 2, 2])),
        ("-- +goose Up\n-- +goose StatementBegin\n$UP\n-- +goose StatementEnd\n-- +goose Down\n$DOWN;", Ok(&[1, 2, 2])),
        ("-- +migrate Up\r$UP;\r-- +migrate Down\r$DOWN;", Ok(&[1, 2, 2])),
        ("$UP;--> statement-breakpoint\n$UP\n--> statement-breakpoint\n$UP", Ok(&[1, 2, 2, 2, 2])),
        ("-- Migrate: all rows\nSELECT '\n-- migrate:down\n'; $UP;\n-- Down\n-- $DOWN", Ok(&[1, 2, 2])),
        ("-- comment\r$UP;\r", Ok(&[1, 2, 2])),
        ("\n-- comment\r$UP;", Err("line 2: the comment contains a CR")),
        ("$UP; /* comment\n$UP;", Err("line 1: the comment has no end")),
        ("-- +goose Up\n-- +goose ENVSUB ON\n$UP;", Err("line 2: the directive")),
        ("-- +goose NO TRANSACTION\n-- +goose Up\n$UP;", Err("line 1: the directive")),
        ("-- migrate:up transaction:false\n$UP;", Err("line 1: the directive")),
        ("-- migrate:up\n$UP;\n-- migrate:dwon\n$DOWN;", Err("line 3: the directive")),
        ("--liquibase formatted sql\n$UP;", Err("line 1: the directive")),
        ("-- migrate:up\n$UP; -- migrate:down\n$DOWN;", Err("a line of its own")),
        ("$UP;\n-- migrate:up\n$UP;", Err("precede the first up directive")),
        ("-- migrate:down\n$DOWN;", Err("follows no up directive")),
        ("-- Up\n$UP;\n-- Down\n$DOWN;", Err("line 3: statements follow")),
        ("$UP;\n---- create above / drop below ----\n$DOWN;", Err("statements follow")),
        ("$UP;\n-- //@UNDO\n$DOWN;", Err("statements follow")),
        ("$UP;\n-- ==== DOWN ====\n$DOWN;", Err("statements follow")),
        ("$UP;\n-- Rollback script\n$DOWN;", Err("statements follow")),
        ("-- +micrate Up\n$UP;\n-- +micrate Down\n$DOWN;", Err("statements follow")),
        ("-- +goose Up\n$UP;\n-- goose Down\n$DOWN;", Err("line 3: statements follow")),
        ("-- migrate:up\n-- Undo\n$UP;\n-- migrate:down\n-- Down\n$DOWN;", Ok(&[1, 2, 2])),
        ("-- Round down\n-- Migration\n$UP;", Ok(&[1, 2, 2])),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn comments_that_resemble_directives_are_not_obeyed() {
    check_scripts(&[
        (
            "-- migrate:up\n$UP;\n-- -- migrate:down\n$UP;\n-- migrate:down\n$DOWN;",
            Ok(&[1, 2, 2, 2]),
        ),
        (
            "-- migrate:up\n$UP;\n/* migrate:down */\n$UP;\n-- migrate:down\n$DOWN;",
            Ok(&[1, 2, 2, 2]),
        ),
        ("-- +goose Up\n$UP;\n-- +goose Down\n--   migrate up\n$DOWN;", Ok(&[1, 2, 2])),
        ("-- +goose Up\n$UP;\n-- +goose Down\n-- -- +goose Up\n$DOWN;", Ok(&[1, 2, 2])),
        ("-- +goose Up\n$UP;\n-- +goose Down\n-- migrate:up\n$DOWN;", Err("different tools")),
        (
            "-- migrate:up\n$UP;\n-- migrate:down\n-- Migrate: up\n$DOWN;",
            Err("is in a down section"),
        ),
        (
            "-- migrate:up\n-- Migrate: down\n$UP;\n-- migrate:down\n$DOWN;",
            Err("another down directive"),
        ),
        ("-- migrate:up\n$UP;\n-- -- migrate:down\n$UP;", Err("line 3: statements follow")),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn down_section_under_an_unknown_heading_is_refused() {
    let reverted = "follows a comment and removes what the file has added";
    let helper = "CREATE TABLE t AS SELECT 2 AS id;\n-- Copy\nINSERT INTO child SELECT id FROM t;\n-- Clean\nDROP TABLE t";
    let rebuild =
        "CREATE TABLE t (id);\nINSERT INTO t SELECT * FROM child;\n-- Replace\nDROP TABLE child;
        ALTER TABLE t RENAME TO child;\n-- Clean\nDROP TABLE IF EXISTS t";
    check_scripts(&[
        ("$UP;\n-- Rückgängig\n$DOWN;", Err(reverted)),
        ("CREATE TABLE IF NOT EXISTS child (id);\n/* 回滚 */\nDROP TABLE IF EXISTS [Child];", Err(reverted)),
        ("ALTER TABLE child ADD x;\nUPDATE child SET x = 1;\n-- Annuler\nALTER TABLE child DROP COLUMN x;", Err(reverted)),
        ("CREATE INDEX i ON child (id);\n-- Deshacer\nDROP INDEX i;", Err("line 3: DROP INDEX i follows")),
        ("SELECT 1;\n-- Down migration 0003: empties the table\n$DOWN;", Err("statements follow")),
        ("SELECT 1;\n/*\n * To roll back\n */\n$DOWN;", Err("statements follow")),
        ("-- +goose Up\nSELECT 1;\n-- Teardown\n$DOWN;", Err("statements follow")),
        ("-- Revert the deletion of a row\n$UP;", Ok(&[1, 2, 2])),
        ("INSERT INTO child VALUES (2);\n-- Annuler\nDELETE FROM child WHERE id = 2;", Err(reverted)),
        ("SELECT 1;\n-- Teardown: empties the table\n$DOWN;", Err("statements follow")),
        ("SELECT 1;\n-- Roll back the change\n$DOWN;", Err("statements follow")),
        (helper, Ok(&[1, 2, 2])),
        (rebuild, Ok(&[1, 2])),
    ])
    .await;
    check_cases(&[(&[("1.up.sql", "$UP;\n-- Reverse the order\n$DOWN;")], Ok(&[]))]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn scratch_table_that_asserts_a_precondition_is_no_down_section() {
    let build_script = |definition: &str, query: &str| {
        format!("{definition};\n-- Check\nINSERT INTO t {query};\n-- Clean\nDROP TABLE t;\n$UP")
    };
    let check = "CREATE TABLE t (is_met CHECK (is_met))";
    let trigger = "CREATE TABLE t (id); CREATE TRIGGER deny BEFORE INSERT ON t BEGIN SELECT RAISE(ABORT, 'no'); END";
    check_scripts(&[
        (&build_script(check, "SELECT count(*) = 2 FROM child"), Ok(&[1, 2, 2])),
        (&build_script(check, "VALUES ((SELECT count(*) = 3 FROM child))"), Err("CHECK")),
        (&build_script("CREATE TABLE t (id UNIQUE)", "SELECT id FROM child"), Ok(&[1, 2, 2])),
        (&build_script(trigger, "SELECT id FROM child WHERE id > 2"), Ok(&[1, 2, 2])),
        (&build_script("CREATE TABLE t (id)", "SELECT id FROM child"), Err("follows a comment")),
        (&build_script(check, "VALUES (1)"), Err("follows a comment")),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn files_with_one_number_run_by_name_unless_one_may_copy_or_revert_the_other() {
    let refusal = Err("have the same version");
    check_cases(&[
        (&[("0002_b.sql", UP), ("0002_a.sql", DOWN)], Ok(&[2])),
        (&[("0002_a.sql", UP), ("0002_a copy.sql", UP)], refusal),
        (&[("0002_a.sql", UP), ("0002_a.postgres.sql", DOWN)], refusal),
        (&[("0002_a.sql", UP), ("0002_undo_a.sql", DOWN)], refusal),
        (&[("1.2_a.sql", DOWN), ("1.10_b.sql", UP)], refusal),
        (&[("V2__a.sql", DOWN), ("V2__b.sql", UP)], refusal),
    ])
    .await;

    // The second file arrives with a merge, and the first is then renamed.
    let harness = Harness::start(1).await;
    let name = create_database(&harness).await;
    let check_run = async |files: Files<'_>, expected: &[i64]| {
        let (outcome, ids) = migrate_database(&harness, &name, files).await;
        assert_eq!(ids, json!(expected));
        outcome
    };
    let addition = "INSERT INTO child VALUES (1)";
    check_run(&[("2_b.sql", UP)], &[1, 2, 2]).await.expect_success();
    check_run(&[("2_a.sql", addition)], &[1, 2, 2, 1]).await.expect_success();
    fs::remove_file(harness.get_path(&name).join("2_b.sql")).unwrap();
    check_run(&[("2_c.up.sql", UP)], &[1, 2, 2, 1]).await.expect_success();
    let outcome = check_run(&[("2_a.sql", DOWN)], &[1, 2, 2, 1]).await;
    assert!(outcome.expect_failure(1, "failed").contains("2_a.sql has changed"));
}

#[tokio::test(flavor = "multi_thread")]
async fn ordinary_comments_are_not_taken_for_down_headings() {
    check_scripts(&[
        ("SELECT 1;\n-- Back-fill the column\n$UP;", Ok(&[1, 2, 2])),
        ("SELECT 1;\n-- Fill it, and fall\n-- back to 0.\n$UP;", Ok(&[1, 2, 2])),
        ("-- +goose Up\nSELECT 1;\n-- Backward compatibility\n$UP;", Ok(&[1, 2, 2])),
        (
            "INSERT INTO child VALUES (2);\n-- Remove the old row\nDELETE FROM child WHERE id = 1;",
            Ok(&[2, 2]),
        ),
        (
            "-- migrate:up\n$UP;\n-- migrate:down\n-- migrate:up transaction:true\n$UP;",
            Ok(&[1, 2, 2, 2]),
        ),
    ])
    .await;
    let sequence = "CREATE TEMP TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT);
        CREATE TABLE u (id INTEGER PRIMARY KEY AUTOINCREMENT)";
    let rename = "CREATE TEMP VIEW v AS SELECT 1; CREATE TABLE t (id); ALTER TABLE t RENAME TO v";
    check_cases(&[
        (&[("1.up.sql", "-- Revert #1234\n$UP;")], Ok(&[1, 2, 2])),
        (&[("1.sql", sequence), ("2.sql", "DELETE FROM main.sqlite_sequence")], Ok(&[1, 2])),
        (&[("1.sql", rename)], Ok(&[1, 2])),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn subdirectories_run_in_order_and_keep_their_recorded_versions() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    // The versions are those that existing databases have recorded.
    for (names, versions) in [
        (["0001-a", "0002-2fa", "0003-c"], [1_i64, 22, 3]),
        (["1-2024-report", "2_b", "10_c"], [12024, 2, 10]),
        (
            ["2025-09-01-120000-0000_a", "2025-09-01-120000-0001_b", "2025-09-02-120000_c"],
            [202509011200000000, 202509011200000001, 20250902120000],
        ),
        (["0_init", "20231231120000_b", "20240101_c"], [0, 20231231120000, 20240101]),
        (["202401011_a", "202401019_b", "2024010212_c"], [202401011, 202401019, 2024010212]),
        (["0002-50-50-a", "99999999_b", "100000000_c"], [25050, 99999999, 100000000]),
        (
            ["20231230_a", "20231231120000_b", "2024010112_c"],
            [20231230, 20231231120000, 2024010112],
        ),
        (
            ["00000000000000_a", "2024-01-01-090000_b", "2024-01-01-12-30-00_c"],
            [0, 20240101090000, 20240101123000],
        ),
        (
            ["2023-12-31-090000", "2024-01-01init", "2024-01-02"],
            [20231231090000, 20240101, 20240102],
        ),
        (
            ["20240101090000_a", "20240101_120000_b", "20240101130000_c"],
            [20240101090000, 20240101, 20240101130000],
        ),
        (["20250903_a", "20250903120000_b", "20250904_c"], [20250903, 20250903120000, 20250904]),
        (
            ["2024-9-9-120000_a", "2024-10-10-090000_b", "2024-11-1-090000_c"],
            [202499120000, 20241010090000, 2024111090000],
        ),
        (["205_a", "2024-9-30_b", "2024-10-1_c"], [205, 2024930, 2024101]),
        (["1912311200_a", "2012311200_b", "2101011200_c"], [1912311200, 2012311200, 2101011200]),
        (
            ["2023-12-31-090000_a", "2024-01-01T120000_b", "2024-01-02T110000_c"],
            [20231231090000, 20240101, 20240102],
        ),
    ] {
        let name = create_database(&harness).await;
        let paths = names.map(|name| format!("{name}/up.sql"));
        let statements = [DOWN, UP, "INSERT INTO child SELECT id - 1 FROM child"];
        let files: Vec<_> = paths.iter().map(String::as_str).zip(statements).collect();
        let (outcome, ids) = migrate_database(&harness, &name, &files).await;
        outcome.expect_success();
        assert_eq!(ids, json!([2, 1]), "{names:?}");
        for (path, version) in paths.iter().zip(versions) {
            let query = format!("SELECT version FROM flotilla_migrations WHERE name = '{path}'");
            assert_eq!(client.query_integer(&name, &query).await.unwrap(), version);
        }
    }
    let journal = r#"{"entries": [{"tag": "0001_b"}, {"tag": "0000_a"}]}"#;
    check_cases(&[
        (&[("0002-2fa/up.sql", UP), ("0002-b/up.sql", UP)], Err("is ambiguous")),
        (&[("20240102-2024-a/up.sql", UP), ("20240102120000_b/up.sql", UP)], Err("is ambiguous")),
        (&[("2024-9-1-9-46_a/up.sql", UP), ("20240901_1243_b/up.sql", UP)], Err("is ambiguous")),
        (&[("2024010113_a/up.sql", UP), ("202401011243_b/up.sql", UP)], Err("is ambiguous")),
        (&[("1800000000_a/up.sql", UP), ("2024-01-01_b/up.sql", UP)], Err("is ambiguous")),
        (&[("20230101_a.sql", UP), ("2024-01-01_b.sql", DOWN)], Err("is ambiguous")),
        (&[("20240101090000_a/up.sql", UP), ("2024010112_b/up.sql", UP)], Err("is ambiguous")),
        (&[("2024-01-01-090000/up.sql", UP), ("2024-01-01-12-30/up.sql", UP)], Err("is ambiguous")),
        (&[("2024101109_a/up.sql", UP), ("20241011_123000_b/up.sql", UP)], Err("is ambiguous")),
        (&[("240101120000_a/up.sql", UP), ("24-01-02-120000_b/up.sql", UP)], Err("is ambiguous")),
        (
            &[("0000_a.sql", UP), ("0001_b.sql", UP), ("meta/_journal.json", journal)],
            Err("lists 0001_b.sql before 0000_a.sql"),
        ),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn temporary_objects_end_with_their_file() {
    let files = [
        "CREATE TEMP TABLE child (id)",
        "CREATE TABLE IF NOT EXISTS \"temp\".[child] (id)",
        "CREATE TEMPORARY TRIGGER erase AFTER INSERT ON child BEGIN $DOWN; END",
        "CREATE TEMP TABLE child (id); DROP TABLE child",
        "CREATE TEMP TABLE t (id); ALTER TABLE t RENAME TO child",
    ]
    .map(|sql| [("1.sql", sql), ("2.sql", "$UP")]);
    check_cases(&files.each_ref().map(|files| (&files[..], Ok(&[1, 2, 2][..])))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pragmas_take_effect_or_are_refused() {
    let rebuild =
        "CREATE TABLE new (id INTEGER PRIMARY KEY); INSERT INTO new SELECT id FROM parent;
        DROP TABLE parent; ALTER TABLE new RENAME TO parent";
    let orphan = "PRAGMA foreign_keys = 0; DELETE FROM parent WHERE id = 1";
    check_scripts(&[
        ("PRAGMA foreign_keys=OFF; REPLACE INTO parent VALUES (1, 'b');", Ok(&[1, 2])),
        ("pragma main.\"FOREIGN_KEYS\"('no'); DELETE FROM parent", Ok(&[1, 2])),
        (&format!("{orphan}; PRAGMA foreign_keys = ON; DELETE FROM parent"), Ok(&[1])),
        (&format!("{orphan}; PRAGMA foreign_key_check"), Err("row 1 of child has no parent in parent")),
        (&format!("{orphan}; PRAGMA foreign_key_check(\"child\")"), Err("has no parent")),
        (&format!("{orphan}; SELECT * FROM pragma_foreign_key_check"), Err("has no parent")),
        (&format!("{orphan}; PRAGMA foreign_key_check(parent)"), Ok(&[1, 2])),
        (
            &format!("PRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF; {rebuild}; PRAGMA foreign_key_check;
                PRAGMA foreign_keys=ON; PRAGMA defer_foreign_keys=OFF; {rebuild}; PRAGMA integrity_check(5)"),
            Ok(&[1, 2]),
        ),
        (
            "CREATE TABLE t (x CHECK (x)); PRAGMA ignore_check_constraints = 1; INSERT INTO t VALUES (0);
             PRAGMA ignore_check_constraints = 0; PRAGMA quick_check",
            Err("CHECK constraint failed in t"),
        ),
        ("PRAGMA foreign_keys = ON; DROP TABLE IF EXISTS main.[Parent]", Err("DELETE its rows first")),
        ("PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON; ALTER TABLE parent RENAME TO a", Err("still references")),
        ("PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON; ALTER TABLE parent RENAME TO a; CREATE VIEW parent AS SELECT 1", Err("still references")),
        ("PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON; ALTER TABLE parent RENAME TO a; CREATE TABLE parent (id PRIMARY KEY); DROP TABLE a", Err("leaves orphans")),
        ("PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON; ALTER TABLE parent RENAME TO a; CREATE TABLE parent (id PRIMARY KEY); INSERT INTO parent SELECT id FROM a; DROP TABLE a", Ok(&[1, 2])),
        ("PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON; ALTER TABLE parent RENAME TO a; CREATE TABLE parent (id PRIMARY KEY)", Err("leaves orphans")),
        ("PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON; ALTER TABLE parent RENAME TO a; DELETE FROM a; ALTER TABLE a RENAME TO parent", Err("leaves orphans")),
        ("PRAGMA foreign_keys = ON; CREATE TABLE t(a REFERENCES parent(name)); CREATE TABLE u(a); DROP TABLE u", Ok(&[1, 2])),
        ("PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON; ALTER TABLE parent RENAME TO a; CREATE TABLE parent (id PRIMARY KEY); PRAGMA legacy_alter_table = OFF; ALTER TABLE parent RENAME TO b", Err("leaves orphans")),
        ("PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON; $DOWN; ALTER TABLE parent RENAME TO a", Err("still references")),
        ("PRAGMA foreign_keys = ON; PRAGMA legacy_alter_table = ON; CREATE TABLE t(a REFERENCES parent(name)); ALTER TABLE child RENAME TO a; ALTER TABLE a RENAME TO child", Ok(&[1, 2])),
        ("PRAGMA foreign_keys = ON; DROP TABLE parent; CREATE TABLE parent (id PRIMARY KEY); PRAGMA foreign_keys = OFF; ALTER TABLE parent RENAME TO a", Err("leaves orphans")),
        ("PRAGMA foreign_keys = ON; DROP TABLE parent; CREATE TABLE parent (id PRIMARY KEY); ALTER TABLE parent RENAME TO a", Err("leaves orphans")),
        ("PRAGMA foreign_keys = ON; ALTER TABLE parent RENAME TO a", Ok(&[1, 2])),
        ("INSERT INTO child SELECT last_insert_rowid() WHERE last_insert_rowid() > 0", Ok(&[1, 2])),
        ("PRAGMA foreign_keys = ON; DELETE FROM parent; DROP TABLE parent", Ok(&[])),
        ("PRAGMA journal_mode = WAL; PRAGMA encoding = 'UTF-8'; $UP", Ok(&[1, 2, 2])),
        ("$UP; PRAGMA wal_checkpoint; PRAGMA wal_checkpoint(TRUNCATE)", Ok(&[1, 2, 2])),
        ("PRAGMA foreign_key = OFF; DELETE FROM parent", Err("PRAGMA foreign_key would have no effect")),
        ("PRAGMA foreign_keys = ON\nDELETE FROM parent", Err("syntax error")),
        ("PRAGMA wal_checkpoint\nDELETE FROM parent", Err("syntax error")),
        ("PRAGMA quick_check(1)\nDELETE FROM parent", Err("syntax error")),
        ("PRAGMA foreign_keys = OF; DELETE FROM parent", Err("ON or OFF")),
        ("PRAGMA auto_vacuum = FULL; $UP", Err("PRAGMA auto_vacuum would have no effect")),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settings_end_with_their_file_and_all_files_stay_atomic() {
    let unchecked = "CREATE TABLE t (x CHECK (x)); PRAGMA ignore_check_constraints = 1";
    check_cases(&[
        (
            &[
                ("1.sql", "PRAGMA foreign_keys = OFF; DELETE FROM parent WHERE id = 1"),
                ("2.sql", "DELETE FROM parent"),
            ],
            Ok(&[1]),
        ),
        (
            &[
                ("1.sql", "PRAGMA foreign_keys = OFF; $UP"),
                ("2.sql", "INSERT INTO child VALUES (3)"),
            ],
            Err("FOREIGN KEY"),
        ),
        (&[("1.sql", unchecked), ("2.sql", "INSERT INTO t VALUES (0)")], Err("CHECK")),
        (
            &[
                ("1.sql", "PRAGMA case_sensitive_like = ON"),
                ("2.sql", "CREATE INDEX i ON parent (id) WHERE name LIKE 'A%'; $UP"),
            ],
            Ok(&[1, 2, 2]),
        ),
        (
            &[
                ("1.sql", "PRAGMA analysis_limit = 5; PRAGMA secure_delete = ON"),
                ("2.sql", "DELETE FROM child WHERE (SELECT 1 FROM pragma_secure_delete WHERE secure_delete)"),
            ],
            Ok(&[1, 2]),
        ),
        (
            &[
                ("1.sql", "CREATE TEMP TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT)"),
                ("2.sql", "UPDATE sqlite_sequence SET seq = 1000"),
            ],
            Err("hides sqlite_sequence"),
        ),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_file_must_leave_a_state_that_could_commit() {
    let create = "CREATE TABLE parent (id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1), (2)";
    let rebuild = &format!("DROP TABLE parent; {create}");
    let rename = "PRAGMA legacy_alter_table = ON; ALTER TABLE parent RENAME TO other";
    let deferrable = "CREATE TABLE t (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO t VALUES (3)";
    let orphan = "PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (3)";
    let deferral = &format!(
        "PRAGMA defer_foreign_keys = ON; DROP TABLE parent; PRAGMA defer_foreign_keys = OFF; {create}"
    );
    let error = Err("1.sql, at its end: FOREIGN KEY");
    check_cases(&[
        (&[("1.sql", "DROP TABLE parent"), ("2.sql", create)], error),
        (&[("1.sql", rename), ("2.sql", create)], error),
        (&[("1.sql", deferrable), ("2.sql", "INSERT INTO parent VALUES (3, 'a')")], error),
        (&[("1.sql", orphan), ("2.sql", rebuild), ("3.sql", "$UP")], Ok(&[1, 2, 3, 2])),
        (&[("1.sql", rebuild), ("2.sql", orphan)], Ok(&[1, 2, 3])),
        (&[("1.sql", deferral), ("2.sql", "$UP")], Ok(&[1, 2, 2])),
    ])
    .await;
    let harness = Harness::start(1).await;
    create_database(&harness).await;
    fs::write(harness.get_path("1.sql"), "DROP TABLE parent").unwrap();
    let output = harness.run_command("db migrate . --dry-run").await.expect_failure(1, "failed");
    assert!(output.contains("without a parent"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn qualified_check_and_java_migration_are_not_skipped() {
    let check = "PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (3); \
        SELECT * FROM main.pragma_foreign_key_check";
    check_cases(&[
        (&[("1.sql", check)], Err("no parent")),
        (&[("V1__a.sql", "$UP"), ("V1_1__b.java", "")], Err("only .sql files")),
        (&[("V1__a.sql", "$UP"), ("java/R__b.java", "")], Err("only .sql files")),
        (&[("V1__a.sql", "$UP"), ("__init__.py", "")], Ok(&[1, 2, 2])),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn end_of_deferral_keeps_violations() {
    let (defer, stop) = ("PRAGMA defer_foreign_keys = ON", "PRAGMA defer_foreign_keys = OFF");
    let (orphan, parent) = ("INSERT INTO child VALUES (3)", "INSERT INTO parent VALUES (3, 'a')");
    let unrelated_drop =
        "CREATE TABLE a (id PRIMARY KEY); CREATE TABLE b (id REFERENCES a); DROP TABLE a";
    let deferrable = "CREATE TABLE t (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO t VALUES (3)";
    check_cases(&[
        (&[("1.sql", &format!("{defer}; {orphan}")), ("2.sql", stop)], Err("FOREIGN KEY")),
        (&[("1.sql", deferrable), ("2.sql", stop)], Err("FOREIGN KEY")),
        (&[("1.sql", &format!("{defer}; {orphan}; {stop}"))], Err("FOREIGN KEY")),
        (&[("1.sql", defer), ("2.sql", &format!("{orphan}; {parent}"))], Err("FOREIGN KEY")),
        (&[("1.sql", &format!("{defer}; {orphan}; {parent}")), ("2.sql", stop)], Ok(&[1, 2, 3])),
        (
            &[("1.sql", &format!("{defer}; {orphan}")), ("2.sql", &format!("{defer}; {parent}"))],
            Err("1.sql, statement 2: FOREIGN KEY"),
        ),
        (&[("1.sql", &format!("{defer}; {orphan}; {unrelated_drop}"))], Err("FOREIGN KEY")),
        (&[("1.sql", &format!("{defer}; {orphan}; {unrelated_drop}; {parent}"))], Ok(&[1, 2, 3])),
        (&[("1.sql", "PRAGMA defer_foreign_keys = OF")], Err("ON or OFF")),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_file_of_a_directory_is_applied_or_refused_unless_it_reverts_another() {
    let journal = ("meta/_journal.json", r#"{"entries": [{"tag": "0000_a"}]}"#);
    check_cases(&[
        (
            &[("1.sql", UP), ("20240101_a/migration.sql", UP), ("migration_lock.toml", "")],
            Ok(&[1, 2, 2, 2]),
        ),
        (
            &[
                ("2024-01-01_a/up.sql", UP),
                ("2024-01-01_a/down.sql", DOWN),
                ("2024-01-02_b/up.sql", UP),
            ],
            Ok(&[1, 2, 2, 2]),
        ),
        (
            &[("1_a.up.sql", UP), ("1_a.DOWN.SQL", DOWN), ("README.md", ""), (".git/1.sql", DOWN)],
            Ok(&[1, 2, 2]),
        ),
        (&[("V1__a.sql", UP), ("U1__a.sql", DOWN)], Ok(&[1, 2, 2])),
        (&[("0000_a.sql", UP), journal, ("meta/0000_snapshot.json", "")], Ok(&[1, 2, 2])),
        (&[("0000_a.sql", UP), journal, ("0001_b.sql", DOWN)], Err("0001_b.sql")),
        (&[("1.sql", UP), ("2_a.down.sql", DOWN)], Err("2_a.down.sql")),
        (&[("1.sql", UP), ("2_a_down.sql", DOWN)], Err("2_a_down.up.sql")),
        (&[("1.sql", UP), ("2-a-Rollback.sql", DOWN)], Err("2-a-Rollback.sql")),
        (&[("1_scale_down.up.sql", UP), ("2_countdown.sql", UP)], Ok(&[1, 2, 2, 2])),
        (&[("V1__scale_down.sql", UP)], Ok(&[1, 2, 2])),
        (&[("1_a.sql", UP), ("1_a.py", "")], Err("1_a.py")),
        (&[("1_a/migration.sql", UP), ("1_a/data-migration.ts", "")], Err("data-migration.ts")),
        (&[("1_a/up.sql", UP), ("1_a/snapshot.json", ""), ("1_a.md", "")], Ok(&[1, 2, 2])),
        (&[("1.sql", UP), ("2_a.go", "")], Err("2_a.go")),
        (&[("1.sql", UP), ("2_a/migration.ts", "")], Err("2_a/migration.ts")),
        (&[("1.sql", UP), ("later/2.sql", UP)], Err("later/2.sql")),
        (
            &[("V1__a.sql", UP), ("V1__a.sql.conf", "shouldExecute=false")],
            Err("script configuration"),
        ),
        (&[("V1__a.sql", UP), ("R__a.sql", UP)], Err("R__a.sql")),
        (&[("V1_1__a.sql", UP)], Err("one integer")),
        (&[("V1__a.sql", "UPDATE parent SET name = '${name}'")], Err("placeholders")),
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn byte_order_mark_and_line_endings_are_not_an_edit() {
    let harness = Harness::start(1).await;
    let forms = [
        "$UP;\nSELECT 1;",
        "$UP;\nSELECT 1;\n",
        "\u{feff}$UP;\r\nSELECT 1;\r\n\r\n",
        "$UP;\rSELECT 1;\r",
    ];
    for applied_form in forms {
        let name = create_database(&harness).await;
        let check_forms = async || {
            for form in [applied_form].into_iter().chain(forms) {
                let (outcome, ids) = migrate_database(&harness, &name, &[("1.sql", form)]).await;
                outcome.expect_success();
                assert_eq!(ids, json!([1, 2, 2]));
            }
        };
        check_forms().await;
        // The checksum that earlier releases recorded.
        let checksum = xxh3_64(applied_form.replace("$UP", UP).replace("\r\n", "\n").as_bytes());
        let update = format!("UPDATE flotilla_migrations SET checksum = '{checksum:016x}'");
        harness.cluster.get_client(0).execute_sql(&name, &[&update]).await.unwrap();
        check_forms().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn crlf_in_a_string_becomes_lf_after_a_first_line_with_lf() {
    let sql = "SELECT 1;\nINSERT INTO child VALUES (length('\r\n'));\r\n";
    check_cases(&[(&[("1.sql", sql)], Ok(&[1, 2, 1]))]).await;
}

//! Deferred foreign keys in a transaction that drops or renames a parent table, with the default setting.

use crate::support::*;

const INSERT_ORPHAN: &str = "INSERT INTO child VALUES (2, 2)";
const DROP_PARENT: &str = "DROP TABLE parent";
const CREATE_PARENT: &str = "CREATE TABLE parent(id INTEGER PRIMARY KEY)";
const FILL_PARENT: &str = "INSERT INTO parent VALUES (1)";

/// Runs `statements` with each way to defer a key and to commit, one in each request.
#[track_caller]
fn check_commit(statements: &[&str], is_success_expected: bool) {
    for (clause, pragma) in
        [("DEFERRABLE INITIALLY DEFERRED", "SELECT 1"), ("", "PRAGMA defer_foreign_keys = ON")]
    {
        for (begin, commit) in [("BEGIN", "COMMIT"), ("SAVEPOINT point", "RELEASE point")] {
            let mut client = Client::new();
            client.execute_all(&[
                CREATE_PARENT,
                &format!("CREATE TABLE child(id INTEGER PRIMARY KEY, parent_id REFERENCES parent {clause})"),
                "CREATE TABLE grandchild(child_id REFERENCES child)",
                FILL_PARENT,
                "INSERT INTO child VALUES (1, 1)",
            ]);
            for sql in [&[begin, pragma], statements].concat() {
                client.execute(sql);
            }
            if is_success_expected {
                client.execute(commit);
            } else {
                let error = client.execute_error(commit);
                assert_eq!(error, "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed");
                assert_transaction_is_aborted(&mut client, "TRANSACTION_ABORTED");
                // RELEASE counts the violations again, as the failed commit did.
                let repair = ["SAVEPOINT a", "RELEASE a", "DELETE FROM child WHERE id = 2", commit];
                client.execute_all(&[&[begin, pragma], statements, &repair].concat());
            }
            assert_eq!(client.execute("PRAGMA foreign_key_check"), "");
        }
    }
}

#[test]
fn refilling_a_parent_hides_no_orphan() {
    check_commit(&[INSERT_ORPHAN, DROP_PARENT, CREATE_PARENT, FILL_PARENT], false);
    check_commit(&[DROP_PARENT, CREATE_PARENT, INSERT_ORPHAN, FILL_PARENT], false);
    let (pragma, rename) = ("PRAGMA legacy_alter_table = ON", "ALTER TABLE parent RENAME TO old");
    check_commit(&[INSERT_ORPHAN, pragma, rename, CREATE_PARENT, FILL_PARENT], false);
    check_commit(&[DROP_PARENT, CREATE_PARENT, FILL_PARENT], true);
}

#[test]
fn schema_change_that_removes_the_violation_commits() {
    check_commit(&[INSERT_ORPHAN, "DROP TABLE child"], true);
    let rebuild = [
        INSERT_ORPHAN,
        "CREATE TABLE new_parent(id INTEGER PRIMARY KEY)",
        "INSERT INTO new_parent VALUES (1), (2)",
        DROP_PARENT,
        "ALTER TABLE new_parent RENAME TO parent",
    ];
    check_commit(&rebuild, true);
}

#[test]
fn recount_ignores_immediate_keys_and_ends_with_its_transaction() {
    let mut client = Client::new();
    client.execute_all(&[
        CREATE_PARENT,
        "CREATE TABLE child(id INTEGER PRIMARY KEY, parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
        "CREATE TABLE grandchild(child_id REFERENCES child)",
        "CREATE TABLE sibling(parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
        FILL_PARENT,
        "INSERT INTO sibling VALUES (1)",
    ]);
    client.execute_all(&[
        "BEGIN",
        "PRAGMA foreign_keys = SUSPEND",
        "INSERT INTO grandchild VALUES (3)",
        "COMMIT",
    ]);
    client.execute_all(&["BEGIN", INSERT_ORPHAN, "DROP TABLE child", "COMMIT"]);
    client.execute_all(&["BEGIN", "DELETE FROM sibling", DROP_PARENT, "COMMIT"]);
    assert_eq!(client.execute("SELECT * FROM grandchild"), "3");
}

#[test]
fn older_orphan_fails_no_commit_and_hides_no_new_one() {
    for (clause, pragma) in
        [("DEFERRABLE INITIALLY DEFERRED", "SELECT 1"), ("", "PRAGMA defer_foreign_keys = ON")]
    {
        let mut client = Client::new();
        // The transaction begins on commits that the same request has not published yet.
        let setup = [
            CREATE_PARENT,
            &format!(
                "CREATE TABLE child(id INTEGER PRIMARY KEY, parent_id REFERENCES parent {clause})"
            ),
            "BEGIN",
            "PRAGMA foreign_keys = SUSPEND",
            "INSERT INTO child VALUES (1, 9)",
            "COMMIT",
        ];
        let transaction = ["BEGIN", pragma, INSERT_ORPHAN, DROP_PARENT, CREATE_PARENT];
        let repair = ["INSERT INTO parent VALUES (2)", "COMMIT"];
        let statements = [&setup[..], &transaction, &["COMMIT"], &transaction, &repair].concat();
        let results = client.send_statements(&statements).results;
        assert_eq!(format_error(&results[11]), "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed");
        assert_eq!(format_rows(results.last().unwrap()), "");
        assert_eq!(client.execute("PRAGMA foreign_key_check"), "child,1,parent,0");
    }
}

#[test]
fn rebuild_that_omits_a_referenced_row_does_not_commit() {
    let reference = ["INSERT INTO parent VALUES (2)", INSERT_ORPHAN];
    check_commit(&[&reference[..], &[DROP_PARENT, CREATE_PARENT, FILL_PARENT]].concat(), false);
}

#[test]
fn end_of_the_deferral_hides_no_orphan() {
    let end = "PRAGMA foreign_keys = IMMEDIATE";
    check_commit(&[INSERT_ORPHAN, end, DROP_PARENT, CREATE_PARENT, FILL_PARENT], false);
}

#[test]
fn rollback_to_a_savepoint_restores_a_violation_of_a_dropped_parent() {
    let mut client = Client::new();
    client.execute_all(&[
        CREATE_PARENT,
        "CREATE TABLE child(id, parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
        "BEGIN",
        INSERT_ORPHAN,
        "SAVEPOINT point",
        "DELETE FROM child",
        DROP_PARENT,
        "ROLLBACK TO point",
        DROP_PARENT,
    ]);
    assert_starts_with(client.execute_error("COMMIT"), "SQLITE_CONSTRAINT");
}

#[test]
fn older_orphans_are_identified_by_their_rows() {
    let replace_orphan = ["INSERT INTO child VALUES (3, 9)", "DELETE FROM child WHERE id = 1"];
    let create_sibling =
        "CREATE TABLE sibling(parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)";
    for (setup, statements, is_success_expected) in [
        (DROP_PARENT, &[CREATE_PARENT, FILL_PARENT, INSERT_ORPHAN][..], false),
        (DROP_PARENT, &[CREATE_PARENT, FILL_PARENT, "UPDATE child SET parent_id = 9"], false),
        ("DELETE FROM parent", &replace_orphan, false),
        ("DELETE FROM parent", &["DELETE FROM child", "INSERT INTO child VALUES (1, 7)"], false),
        ("DELETE FROM parent", &["UPDATE child SET parent_id = 7"], false),
        (
            "DELETE FROM parent",
            &["DROP TABLE child", create_sibling, "INSERT INTO sibling VALUES (1)"],
            false,
        ),
        ("DELETE FROM parent", &[INSERT_ORPHAN, "INSERT INTO parent VALUES (2)"], true),
    ] {
        let mut client = Client::new();
        client.execute_all(&[
            CREATE_PARENT,
            "CREATE TABLE child(id INTEGER PRIMARY KEY, parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
            "CREATE TABLE other(id INTEGER PRIMARY KEY, other_id REFERENCES other)",
            FILL_PARENT,
            "INSERT INTO child VALUES (1, 1)",
            "BEGIN",
            "PRAGMA foreign_keys = SUSPEND",
            setup,
            "COMMIT",
        ]);
        client.execute_all(&[&["BEGIN", "DROP TABLE other"], statements].concat());
        let result = &client.send_statements(&["COMMIT"]).results[0];
        assert_eq!(result["type"] == "ok", is_success_expected, "{statements:?}: {result}");
    }
}

/// Runs `statements` in a transaction that also drops an unrelated parent, and returns whether it commits.
/// `setup` runs without checks of foreign keys.
fn commit_after_drop(setup: &[&str], statements: &[&str]) -> bool {
    let mut client = Client::new();
    client.execute_all(&[
        "PRAGMA auto_vacuum = FULL",
        "VACUUM",
        "CREATE TABLE other(id INTEGER PRIMARY KEY, other_id REFERENCES other)",
        CREATE_PARENT,
        "BEGIN",
        "PRAGMA foreign_keys = SUSPEND",
    ]);
    client.execute_all(&[setup, &["COMMIT", "BEGIN"]].concat());
    client.execute_all(&[&["DROP TABLE other"], statements].concat());
    let result = &client.send_statements(&["COMMIT"]).results[0];
    if result["type"] != "ok" {
        assert_eq!(format_error(result), "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed");
    }
    result["type"] == "ok"
}

const KEY: &str = "REFERENCES parent DEFERRABLE INITIALLY DEFERRED";

#[test]
fn older_orphans_are_identified_by_their_columns_and_values() {
    for suffix in ["", "WITHOUT ROWID"] {
        let create =
            format!("CREATE TABLE child(id INTEGER PRIMARY KEY, a {KEY}, b {KEY}) {suffix}");
        let setup = [&create, "INSERT INTO child VALUES (1, 9, NULL)"];
        // The drop moves the root page of `child`.
        assert!(commit_after_drop(&setup, &[]));
        assert!(commit_after_drop(&setup, &[&format!("ALTER TABLE child ADD c {KEY}")]));
        assert!(!commit_after_drop(&setup, &["UPDATE child SET a = 7"]));
        assert!(!commit_after_drop(&setup, &["UPDATE child SET a = NULL, b = 9"]));
        assert!(!commit_after_drop(&setup, &["INSERT INTO child VALUES (2, 9, NULL)"]));
    }
}

#[test]
fn older_orphans_without_rowid_are_identified_by_their_primary_keys() {
    let create =
        format!("CREATE TABLE child(parent_id {KEY}, a, b, PRIMARY KEY (b, a)) WITHOUT ROWID");
    let setup = [&create, "INSERT INTO child VALUES (9, 1, 'x')"];
    for (values, is_success_expected) in [("1, 'x'", true), ("2, 'x'", false), ("1, 'y'", false)] {
        let insert = format!("INSERT INTO child VALUES (9, {values})");
        let has_committed = commit_after_drop(&setup, &["DELETE FROM child", &insert]);
        assert_eq!(has_committed, is_success_expected, "{values}");
    }
}

#[test]
fn older_orphans_are_identified_independently_of_the_parent_key() {
    let setup = [
        "CREATE TABLE pairs(a INT, b INT, UNIQUE (a, b))",
        "CREATE TABLE child(a, b, FOREIGN KEY (a, b) REFERENCES pairs(a, b) DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO child VALUES (8, 9)",
    ];
    for columns in ["a TEXT, b TEXT, UNIQUE (a, b)", "a INT, b INT, UNIQUE (b, a)"] {
        let create = format!("CREATE TABLE pairs({columns})");
        assert!(commit_after_drop(&setup, &["DROP TABLE pairs", &create]), "{columns}");
        let swap = "UPDATE child SET a = b, b = a";
        assert!(!commit_after_drop(&setup, &["DROP TABLE pairs", &create, swap]), "{columns}");
    }
}

#[test]
fn older_orphans_are_identified_independently_of_the_child_type() {
    let create = format!("CREATE TABLE child(parent_id INTEGER {KEY})");
    let setup = [&create, "INSERT INTO child VALUES (9)"];
    let recreate = create.replace("INTEGER", "TEXT");
    for (value, is_success_expected) in [("9", true), ("'09'", false)] {
        let insert = format!("INSERT INTO child VALUES ({value})");
        let has_committed = commit_after_drop(&setup, &["DROP TABLE child", &recreate, &insert]);
        assert_eq!(has_committed, is_success_expected, "{value}");
    }
}

#[test]
fn key_without_a_unique_index_hides_no_orphan_of_another_key() {
    let setup = [
        &format!("CREATE TABLE child(parent_id {KEY})"),
        "CREATE TABLE unindexed(id)",
        "CREATE TABLE mismatched(id REFERENCES unindexed(id) DEFERRABLE INITIALLY DEFERRED)",
        FILL_PARENT,
        "INSERT INTO child VALUES (1)",
    ];
    assert!(commit_after_drop(&setup, &[]));
    assert!(!commit_after_drop(&setup, &[DROP_PARENT, CREATE_PARENT]));
}

#[test]
fn rebuild_of_a_temporary_parent_leaves_no_orphan() {
    let create_parent = "CREATE TEMP TABLE parent(id INTEGER PRIMARY KEY)";
    let create_child = format!("CREATE TEMP TABLE child(parent_id {KEY})");
    let setup = [create_parent, &create_child, FILL_PARENT, "INSERT INTO child VALUES (1)"];
    assert!(commit_after_drop(&setup, &[DROP_PARENT, create_parent, FILL_PARENT]));
    assert!(!commit_after_drop(&setup, &[DROP_PARENT, create_parent]));
}

#[test]
fn older_orphan_of_a_renamed_table_fails_no_commit() {
    let setup = [&format!("CREATE TABLE child(parent_id {KEY})"), "INSERT INTO child VALUES (9)"];
    let has_committed = commit_after_drop(&setup, &["ALTER TABLE child RENAME TO renamed"]);
    assert!(has_committed);
}

#[test]
fn older_orphan_survives_a_rebuild_from_floats_to_integers() {
    let mut client = Client::new();
    let key = "REFERENCES users DEFERRABLE INITIALLY DEFERRED";
    client.execute_all(&[
        "PRAGMA foreign_keys = OFF",
        "CREATE TABLE users(id BIGINT PRIMARY KEY)",
        &format!("CREATE TABLE posts(id INTEGER PRIMARY KEY, user_id REAL {key})"),
        "CREATE TABLE comments(post_id REFERENCES posts DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO posts VALUES (1, 9)",
        "INSERT INTO comments VALUES (1)",
    ]);
    client.open_stream().execute_all(&[
        "BEGIN",
        &format!("CREATE TABLE new_posts(id INTEGER PRIMARY KEY, user_id BIGINT {key})"),
        "INSERT INTO new_posts SELECT * FROM posts",
        "DROP TABLE posts",
        "ALTER TABLE new_posts RENAME TO posts",
        "COMMIT",
    ]);
}

#[test]
fn older_orphan_survives_each_conversion_of_its_type() {
    const TYPES: [&str; 3] = ["INT", "REAL", "TEXT"];
    for (old_type, new_type) in
        TYPES.iter().flat_map(|old_type| TYPES.map(|new_type| (old_type, new_type)))
    {
        let setup = [
            &format!("CREATE TABLE child(parent_id {old_type} {KEY})"),
            "INSERT INTO child VALUES (9), (8.0), (7.5), (1e18), ('a')",
        ];
        let rebuild = [
            &format!("CREATE TABLE copy(parent_id {new_type} {KEY})"),
            "INSERT INTO copy SELECT * FROM child",
            "DROP TABLE child",
            "ALTER TABLE copy RENAME TO child",
        ];
        assert!(commit_after_drop(&setup, &rebuild), "{old_type} to {new_type}");
    }
}

#[test]
fn rename_exempts_only_older_orphans() {
    let setup = [
        &format!("CREATE TABLE child(a {KEY}, b {KEY})"),
        "CREATE TABLE unrelated(a)",
        "INSERT INTO child VALUES (9, NULL)",
    ];
    for renames in [
        &["ALTER TABLE main.[Parent] RENAME TO 'new parent'"][..],
        &["ALTER TABLE child RENAME COLUMN A TO \"c',\"", "ALTER TABLE child RENAME TO renamed"],
        &[
            "ALTER TABLE child RENAME TO x",
            "ALTER TABLE x RENAME a TO c",
            "ALTER TABLE x RENAME TO y",
        ],
        &["SAVEPOINT point", "ALTER TABLE child RENAME TO renamed", "ROLLBACK TO point"],
        &[
            "ALTER TABLE child RENAME TO old",
            setup[0],
            "INSERT INTO child SELECT * FROM old",
            "DROP TABLE old",
        ],
        &["ALTER TABLE unrelated RENAME a TO b"],
    ] {
        assert!(commit_after_drop(&setup, renames), "{renames:?}");
        for write in ["UPDATE child SET a = 7", "UPDATE child SET a = NULL, b = 9", setup[2]] {
            assert!(
                !commit_after_drop(&setup, &[&[write], renames].concat()),
                "{write} {renames:?}"
            );
        }
    }
    assert!(!commit_after_drop(&setup, &["ALTER TABLE child RENAME TO old", setup[0], setup[2]]));
}

#[test]
fn cached_statement_checks_its_keys_after_the_deferral_has_ended() {
    const DELETE_NODES: &str = "DELETE FROM nodes";
    for ending in
        [&["COMMIT"][..], &["ROLLBACK"], &["EXPLAIN PRAGMA foreign_keys = IMMEDIATE", "COMMIT"]]
    {
        let mut client = Client::new();
        client.execute_all(&[
            CREATE_PARENT,
            "CREATE TABLE child(id, parent_id REFERENCES parent)",
            "CREATE TABLE nodes(id INTEGER PRIMARY KEY, parent_id REFERENCES nodes ON DELETE RESTRICT)",
        ]);
        client.execute_all(&[
            "BEGIN",
            "PRAGMA defer_foreign_keys = ON",
            INSERT_ORPHAN,
            DELETE_NODES,
            "DELETE FROM child",
        ]);
        client.execute_all(ending);
        client.execute_all(&["BEGIN", "INSERT INTO nodes VALUES (1, NULL), (2, 1)"]);
        client.execute_error(INSERT_ORPHAN);
        assert_eq!(client.execute("SELECT * FROM child"), "", "{ending:?}");
        client.execute_error(DELETE_NODES);
    }
}

#[test]
fn alter_column_keeps_the_count_of_violations_exact() {
    for (alteration, is_success_expected) in [
        ("items ALTER code TO code INTEGER REFERENCES codes DEFERRABLE INITIALLY DEFERRED", false),
        ("child ALTER parent_id TO parent_id INTEGER", true),
    ] {
        let mut client = Client::new();
        client.execute_all(&[
            CREATE_PARENT,
            &format!("CREATE TABLE child(id, parent_id {KEY})"),
            "CREATE TABLE codes(code TEXT PRIMARY KEY)",
            "CREATE TABLE items(code TEXT)",
            "INSERT INTO codes VALUES ('7')",
            "INSERT INTO items VALUES ('007')",
        ]);
        client.execute_all(&["BEGIN", INSERT_ORPHAN, &format!("ALTER TABLE {alteration}")]);
        let result = &client.send_statements(&["COMMIT"]).results[0];
        assert_eq!(result["type"] == "ok", is_success_expected, "{alteration}");
    }
}

#[test]
fn older_orphan_fails_no_alteration_that_keeps_its_type_and_key() {
    for key in [KEY, "REFERENCES parent"] {
        let mut client = Client::new();
        client.execute_all(&[
            CREATE_PARENT,
            "CREATE TABLE other(id INTEGER PRIMARY KEY)",
            &format!("CREATE TABLE child(id, parent_id INT {key})"),
            "BEGIN",
            "PRAGMA foreign_keys = SUSPEND",
            INSERT_ORPHAN,
            "COMMIT",
        ]);
        let alteration =
            format!("ALTER TABLE child ALTER parent_id TO parent_id INT NOT NULL {key}");
        client.execute(&alteration);
        for sql in [&alteration.replace("REFERENCES parent", "REFERENCES other"), INSERT_ORPHAN] {
            assert_starts_with(client.execute_error(sql), "SQLITE_CONSTRAINT");
        }
    }
}

/// Returns whether `sql` has changed the schema.
fn try_alteration(client: &mut Client, sql: &str) -> bool {
    let old_version = client.execute("PRAGMA schema_version");
    client.send_statements(&[sql]);
    client.execute("PRAGMA schema_version") != old_version
}

/// Adds NOT NULL to a column with an orphan after `temporary_definition`, and returns whether that succeeded.
fn alter_column_with_an_orphan(temporary_definition: &str) -> bool {
    let mut client = Client::new();
    client.execute_all(&[
        CREATE_PARENT,
        "CREATE TABLE child(id, parent_id INT REFERENCES parent)",
        "BEGIN",
        "PRAGMA foreign_keys = SUSPEND",
        INSERT_ORPHAN,
        "COMMIT",
        temporary_definition,
    ]);
    try_alteration(
        &mut client,
        "ALTER TABLE child ALTER parent_id TO parent_id INT NOT NULL REFERENCES parent",
    )
}

#[test]
fn older_orphan_fails_no_alteration_beside_temporary_objects() {
    for sql in [
        "CREATE TEMP TABLE log(a)",
        "CREATE TEMP TRIGGER audit AFTER UPDATE ON parent BEGIN SELECT 1; END",
    ] {
        assert!(alter_column_with_an_orphan(sql), "{sql}");
    }
}

#[test]
fn older_orphan_fails_no_alteration_of_a_table_with_a_temporary_trigger() {
    let sql = "CREATE TEMP TRIGGER audit AFTER UPDATE ON CHILD BEGIN SELECT 1; END";
    assert!(alter_column_with_an_orphan(sql));
}

/// Changes a parent key from NOCASE to RTRIM, and returns whether that succeeded.
fn alter_parent_collation(child_options: &str, child_rows: &str) -> bool {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE parent(name TEXT COLLATE NOCASE)",
        "CREATE UNIQUE INDEX by_name ON parent(name)",
        &format!(
            "CREATE TABLE child(id PRIMARY KEY, name REFERENCES parent(name)) {child_options}"
        ),
        "INSERT INTO parent VALUES ('a')",
        "BEGIN",
        "PRAGMA foreign_keys = SUSPEND",
        &format!("INSERT INTO child VALUES {child_rows}"),
        "COMMIT",
    ]);
    try_alteration(&mut client, "ALTER TABLE parent ALTER name TO name TEXT COLLATE RTRIM")
}

#[test]
fn alteration_that_repairs_an_orphan_creates_no_other() {
    for options in ["", "WITHOUT ROWID"] {
        assert!(alter_parent_collation(options, "(1, 'b'), (2, 'a ')"), "{options}");
        assert!(!alter_parent_collation(options, "(1, 'A'), (2, 'a ')"), "{options}");
    }
}

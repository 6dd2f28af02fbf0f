//! The removal of a parent table commits no new orphan, and a rebuild deletes no child.

use serde_json::json;

use crate::support::*;

const DROP_PARENT: &str = "DROP TABLE parent";
const CREATE_PARENT: &str = "CREATE TABLE parent(id INTEGER PRIMARY KEY)";
const REBUILD: &[&str] = &[
    "CREATE TABLE new_parent(id INTEGER PRIMARY KEY, name TEXT)",
    "INSERT INTO new_parent(id) SELECT id FROM parent",
    DROP_PARENT,
    "ALTER TABLE new_parent RENAME TO parent",
];
const COUNT_PAIRS: &str = "SELECT count(*) FROM child JOIN parent ON id = parent_id";
const ORPHAN_ERROR: &str = "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed: the removal of";
const ACTIONS: [&str; 5] = ["CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT", "NO ACTION"];

fn create_parent_and_child(action: &str) -> Client {
    let mut client = Client::new();
    client.execute_all(&[
        CREATE_PARENT,
        &format!("CREATE TABLE child(parent_id REFERENCES parent ON DELETE {action})"),
        "INSERT INTO parent VALUES (1), (2)",
        "INSERT INTO child VALUES (1)",
    ]);
    client
}

/// Returns the error of the COMMIT after `statements`, which it then rolls back.
fn try_transaction(client: &mut Client, statements: &[&str]) -> Option<String> {
    for sql in [&["BEGIN"], statements].concat() {
        client.execute(sql);
    }
    let result = client.send_statements(&["COMMIT"]).results.remove(0);
    (result["type"] != "ok").then(|| {
        client.execute("ROLLBACK");
        format_error(&result)
    })
}

#[test]
fn rebuild_in_a_transaction_or_a_script_keeps_the_children() {
    for action in ACTIONS {
        let mut client = create_parent_and_child(action);
        client.open_stream().execute("PRAGMA foreign_keys = ON");
        // SQLite ignores this pragma inside a transaction.
        let statements = [&["PRAGMA foreign_keys = ON"], REBUILD].concat();
        assert_eq!(try_transaction(&mut client, &statements), None);
        client.execute_all(REBUILD);
        assert_eq!(client.execute(COUNT_PAIRS), "1", "{action}");
        assert!(client.execute_error("INSERT INTO child VALUES (3)").contains("FOREIGN KEY"));
    }
}

#[test]
fn lone_drop_of_a_referenced_parent_fails_without_effect() {
    for action in ACTIONS {
        let mut client = create_parent_and_child(action);
        for sql in [DROP_PARENT, "drop table if exists MAIN.\"Parent\"", "DROP /**/ TABLE [parent]"]
        {
            assert_starts_with(client.execute_error(sql), ORPHAN_ERROR);
        }
        assert_eq!(client.open_stream().execute(COUNT_PAIRS), "1");
        client.execute("UPDATE child SET parent_id = NULL");
        client.execute(DROP_PARENT);
        assert_starts_with(
            client.open_stream().execute_error(COUNT_PAIRS),
            "SQLITE_ERROR: no such table",
        );
    }
}

#[test]
fn script_that_ends_with_a_new_orphan_has_no_effect() {
    for ending in [
        &[CREATE_PARENT][..],
        &[CREATE_PARENT, "INSERT INTO parent VALUES (2)"],
        &["INSERT INTO missing VALUES (1)"],
        &["BEGIN", CREATE_PARENT, "INSERT INTO parent VALUES (1)"],
        &["BEGIN", CREATE_PARENT, "INSERT INTO parent VALUES (1)", "ROLLBACK"],
    ] {
        let mut client = create_parent_and_child("CASCADE");
        let statements = [&[DROP_PARENT], ending].concat();
        let sequence = json!([{"type": "sequence", "sql": statements.join(";")}]);
        for requests in [build_requests(&statements), sequence] {
            assert_eq!(get_refusal(client.try_send(requests)), "SQLITE_CONSTRAINT", "{ending:?}");
            assert_eq!(client.execute(COUNT_PAIRS), "1", "{ending:?}");
        }
    }
}

#[test]
fn script_can_drop_a_parent_before_its_child() {
    create_parent_and_child("RESTRICT").execute_all(&[DROP_PARENT, "DROP TABLE child"]);
}

#[test]
fn commit_with_a_new_orphan_aborts_its_transaction() {
    const REFILL: [&str; 3] =
        [CREATE_PARENT, "INSERT INTO parent VALUES (2)", "INSERT INTO parent VALUES (1)"];
    for (begin, commit) in
        [("BEGIN", "COMMIT"), ("SAVEPOINT outer_point", "RELEASE SAVEPOINT 'Outer_Point'")]
    {
        let mut client = create_parent_and_child("CASCADE");
        // A nested savepoint commits nothing.
        let drop = [begin, "SAVEPOINT point", DROP_PARENT, "RELEASE point"];
        for step_count in 0..REFILL.len() {
            client.execute_all(&[&drop, &REFILL[..step_count]].concat());
            assert_starts_with(client.execute_error(commit), ORPHAN_ERROR);
            // Knex sends no ROLLBACK, and reuses the connection.
            assert_starts_with(
                client.execute_error("INSERT INTO child VALUES (NULL)"),
                "TRANSACTION_ABORTED",
            );
            client.execute_all(&["BEGIN", "INSERT INTO child VALUES (NULL)", "COMMIT"]);
        }
        client.execute_all(&[&drop[..], &REFILL, &[commit]].concat());
        assert_eq!(client.open_stream().execute(COUNT_PAIRS), "1");
        assert_eq!(client.open_stream().execute("SELECT count(*) FROM child"), "4");
    }
}

#[test]
fn check_follows_renames_and_rollbacks() {
    const LEGACY: &str = "PRAGMA legacy_alter_table = ON";
    const RENAME: &str = "ALTER TABLE parent RENAME TO old";
    const COPY: &str = "INSERT INTO parent SELECT * FROM old";
    for (statements, is_success_expected) in [
        (&[DROP_PARENT, CREATE_PARENT, "ALTER TABLE parent RENAME TO other"][..], false),
        (&[DROP_PARENT, "ALTER TABLE child RENAME TO other"], false),
        (&[DROP_PARENT, CREATE_PARENT, DROP_PARENT], false),
        (&[DROP_PARENT, "CREATE TABLE parent(id)", "INSERT INTO parent VALUES (1)"], false),
        (
            &[
                DROP_PARENT,
                "CREATE TEMP TABLE parent(id INTEGER PRIMARY KEY)",
                "INSERT INTO parent VALUES (1)",
            ],
            false,
        ),
        // The children follow the rename, and then reference a missing table.
        (&[RENAME, CREATE_PARENT, COPY, "DROP TABLE old"], false),
        (&[LEGACY, RENAME, CREATE_PARENT, "DROP TABLE old"], false),
        (&[LEGACY, RENAME, CREATE_PARENT, COPY, "DROP TABLE old"], true),
        (&["SAVEPOINT point", DROP_PARENT, "ROLLBACK TO point"], true),
        (&["DELETE FROM parent", DROP_PARENT], true),
    ] {
        let error = try_transaction(&mut create_parent_and_child("CASCADE"), statements);
        assert_eq!(error.is_none(), is_success_expected, "{statements:?}: {error:?}");
    }
}

#[test]
fn table_that_references_itself_can_be_dropped_but_not_orphaned_by_a_rename() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE nodes(id INTEGER PRIMARY KEY, parent_id REFERENCES nodes)",
        "INSERT INTO nodes VALUES (1, 1)",
        "PRAGMA legacy_alter_table = ON",
    ]);
    assert_starts_with(client.execute_error("ALTER TABLE nodes RENAME TO other"), ORPHAN_ERROR);
    client.execute("DROP TABLE nodes");
}

#[test]
fn older_orphan_fails_no_rebuild_and_hides_no_new_orphan() {
    let mut client = create_parent_and_child("CASCADE");
    client.open_stream().execute_all(&[
        "PRAGMA foreign_keys = OFF",
        "INSERT INTO child VALUES (9)",
        "CREATE TABLE unindexed(id)",
        "ALTER TABLE child ADD mismatched_id REFERENCES unindexed(id)",
    ]);
    assert_eq!(try_transaction(&mut client, REBUILD), None);
    let statements = [DROP_PARENT, CREATE_PARENT, "INSERT INTO parent VALUES (9)"];
    assert_starts_with(try_transaction(&mut client, &statements).unwrap(), ORPHAN_ERROR);
}

#[test]
fn explicit_setting_has_the_effect_of_sqlite() {
    for (value, expected_count) in [("ON", "0"), ("OFF", "1")] {
        let mut client = create_parent_and_child("CASCADE");
        client.execute(&format!("PRAGMA foreign_keys = {value}"));
        client.simulate_takeover();
        assert_eq!(try_transaction(&mut client, &[DROP_PARENT, CREATE_PARENT]), None);
        assert_eq!(client.execute("SELECT count(*) FROM child"), expected_count);
    }
}

/// Knex reads the pragma before each rebuild, and afterwards sets the value that it has read.
#[test]
fn rebuild_keeps_its_children_after_the_pragma_was_restored() {
    let mut client = create_parent_and_child("CASCADE");
    client.execute_all(&[
        "PRAGMA foreign_keys",
        "PRAGMA foreign_keys = OFF",
        "PRAGMA foreign_keys = ON",
    ]);
    let statements =
        [&["PRAGMA foreign_keys = OFF"], REBUILD, &["PRAGMA foreign_keys = ON"]].concat();
    assert_eq!(try_transaction(&mut client, &statements), None);
    assert_eq!(client.execute(COUNT_PAIRS), "1");
    let error = try_transaction(&mut client, &["PRAGMA foreign_keys = OFF", DROP_PARENT]);
    assert_starts_with(error.unwrap(), ORPHAN_ERROR);
    // The OFF has ended with its transaction.
    client.execute(DROP_PARENT);
    assert_eq!(client.execute("SELECT count(*) FROM child"), "0");
}

#[test]
fn rebuild_whose_drop_has_run_actions_does_not_commit() {
    for action in ["CASCADE", "SET NULL"] {
        let mut client = create_parent_and_child(action);
        client.execute("PRAGMA foreign_keys = ON");
        let error = try_transaction(&mut client, REBUILD).unwrap();
        assert!(
            error.contains("the rebuild of parent would delete or change its child rows"),
            "{error}"
        );
        assert_eq!(get_refusal(client.try_send(build_requests(REBUILD))), "SQLITE_CONSTRAINT");
        assert_eq!(client.execute(COUNT_PAIRS), "1");
        assert_eq!(
            try_transaction(&mut client, &[&["DELETE FROM parent"], REBUILD].concat()),
            None
        );
        client.execute("INSERT INTO parent(id) VALUES (3)");
        assert_eq!(try_transaction(&mut client, REBUILD), None);
    }
}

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
                client.execute_all(&["DELETE FROM child WHERE id = 2", commit]);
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
    let first =
        ["BEGIN", INSERT_ORPHAN, "INSERT INTO grandchild VALUES (2)", "DROP TABLE child", "COMMIT"];
    client.execute_all(&[&first[..], &["BEGIN", DROP_PARENT, "COMMIT"]].concat());
    assert_eq!(client.execute("SELECT * FROM grandchild, sibling"), "2,1");
}

#[test]
fn older_orphan_fails_no_commit_and_hides_no_new_one() {
    for (clause, pragma) in
        [("DEFERRABLE INITIALLY DEFERRED", "SELECT 1"), ("", "PRAGMA defer_foreign_keys = ON")]
    {
        let mut client = Client::new();
        // The transaction begins on commits that the same request has not published yet.
        let results = client.send_statements(&[
            CREATE_PARENT,
            &format!("CREATE TABLE child(id INTEGER PRIMARY KEY, parent_id REFERENCES parent {clause})"),
            "PRAGMA foreign_keys = SUSPEND",
            "INSERT INTO child VALUES (1, 9)",
            "PRAGMA foreign_keys = RESUME",
            "BEGIN",
            pragma,
            INSERT_ORPHAN,
            DROP_PARENT,
            CREATE_PARENT,
            "COMMIT",
            "INSERT INTO parent VALUES (2)",
            "COMMIT",
        ]).results;
        assert_eq!(format_error(&results[10]), "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed");
        assert_eq!(format_rows(&results[12]), "");
        assert_eq!(client.execute("PRAGMA foreign_key_check"), "child,1,parent,0");
    }
}

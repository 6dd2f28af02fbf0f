//! Foreign keys in migrations, and the pragmas whose answer must not depend on a pooled connection's past.

use crate::support::*;

const REBUILD: &[&str] = &[
    "CREATE TABLE new_parent(id INTEGER PRIMARY KEY, name TEXT)",
    "INSERT INTO new_parent(id) SELECT id FROM parent",
    "DROP TABLE parent",
    "ALTER TABLE new_parent RENAME TO parent",
];

fn create_parent_and_child(action: &str) -> Client {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
        &format!("CREATE TABLE child(parent_id REFERENCES parent ON DELETE {action})"),
        "INSERT INTO parent VALUES (1)",
        "INSERT INTO child VALUES (1)",
    ]);
    client
}

#[test]
fn rebuilding_a_parent_keeps_its_children() {
    for action in ["CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT", "NO ACTION"] {
        let mut client = create_parent_and_child(action);
        client.open_stream().execute("PRAGMA foreign_keys = ON");
        // SQLite ignores this pragma inside a transaction.
        client.execute_all(&["BEGIN", "PRAGMA foreign_keys = ON"]);
        client.execute_all(REBUILD);
        client.execute("COMMIT");
        assert_eq!(client.execute("SELECT * FROM child"), "1", "{action}");
        assert!(client.execute_error("INSERT INTO child VALUES (2)").contains("FOREIGN KEY"));
    }
}

/// Up to its last statement, this rebuild equals a drop whose table is later created again.
#[test]
fn dropping_a_parent_keeps_its_children_for_a_later_refill() {
    let client = create_parent_and_child("CASCADE");
    let execute = |sql| client.open_stream().execute(sql);
    execute("DROP TABLE parent");
    execute("CREATE TABLE parent(id INTEGER PRIMARY KEY)");
    assert_eq!(execute("PRAGMA foreign_key_check"), "child,1,parent,0");
    execute("INSERT INTO parent VALUES (1)");
    assert_eq!(execute("SELECT id FROM child JOIN parent ON id = parent_id"), "1");
}

#[test]
fn legacy_rename_keeps_references_by_default() {
    let mut client = create_parent_and_child("CASCADE");
    client.execute_all(&["PRAGMA legacy_alter_table = ON", "ALTER TABLE parent RENAME TO old"]);
    assert_eq!(client.execute("SELECT \"table\" FROM pragma_foreign_key_list('child')"), "parent");
}

#[test]
fn delete_cascades_by_default_and_drop_table_on_request() {
    let mut client = create_parent_and_child("CASCADE");
    client.execute("DELETE FROM parent");
    assert_eq!(client.execute("SELECT count(*) FROM child"), "0");

    let mut client = create_parent_and_child("CASCADE");
    client.execute("PRAGMA foreign_keys = ON");
    client.simulate_takeover();
    client.execute("DROP TABLE parent");
    assert_eq!(client.execute("SELECT count(*) FROM child"), "0");
}

#[test]
fn data_version_changes_only_with_commits_of_other_streams() {
    for query in ["PRAGMA data_version", "SELECT * FROM pragma_data_version"] {
        let mut client = Client::with_table();
        let mut versions = vec![client.execute(query)];
        for other_write in [INSERT, "VACUUM", "PRAGMA user_version = 1"] {
            client.execute_all(&[INSERT, "VACUUM", "BEGIN", INSERT, "ROLLBACK"]);
            client.simulate_takeover();
            assert_eq!(Some(&client.execute(query)), versions.last());
            client.open_stream().execute(other_write);
            let version = client.execute(query);
            assert!(!versions.contains(&version), "{version} is among {versions:?}");
            versions.push(version);
        }
    }
}

#[test]
fn no_pragma_shows_the_previous_user_of_a_connection() {
    let mut client = Client::with_table();
    client.execute("CREATE INDEX items_value ON items(value)");
    let writing_names =
        ["application_id", "auto_vacuum", "incremental_vacuum", "optimize", "user_version"];
    let names = client.execute("PRAGMA pragma_list");
    let names = names.split(';').filter(|name| !writing_names.contains(name));
    let read_pragmas = |client: &Client| -> Vec<_> {
        let read_pragma = |name| {
            let mut response = client.open_stream().send_statements(&[&format!("PRAGMA {name}")]);
            (name, response.results[0]["response"]["result"]["rows"].take())
        };
        names.clone().map(read_pragma).collect()
    };
    let mut statements: Vec<_> = names.clone().map(|name| format!("PRAGMA {name} = 1")).collect();
    statements.extend(
        [
            "SELECT * FROM pragma_table_info('items'), json_each('[1]'), dbstat",
            "SELECT * FROM sqlite_temp_master",
            "PRAGMA temp.user_version",
        ]
        .map(str::to_owned),
    );
    client.simulate_takeover();
    let expected_answers = read_pragmas(&client);
    for sql in statements {
        client.open_stream().send_statements(&[&sql]);
        for (answer, expected_answer) in read_pragmas(&client).iter().zip(&expected_answers) {
            assert_eq!(answer, expected_answer, "after {sql}");
        }
    }
}

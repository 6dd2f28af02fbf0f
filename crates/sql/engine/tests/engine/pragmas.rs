//! Foreign keys in migrations, and the pragmas whose answer must not depend on a pooled connection's past.

use crate::support::*;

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
fn reference_with_a_default_can_be_added_unless_the_stream_has_turned_keys_on() {
    let mut client = create_parent_and_child("CASCADE");
    client.execute("ALTER TABLE child ADD COLUMN second_id REFERENCES parent DEFAULT 1");
    assert_eq!(client.execute("SELECT * FROM child"), "1,1");
    client.execute("PRAGMA foreign_keys = ON");
    let error = client.execute_error("ALTER TABLE child ADD third_id REFERENCES parent DEFAULT 1");
    assert!(error.contains("Cannot add a REFERENCES column"), "{error}");
}

#[test]
fn legacy_rename_keeps_references_by_default() {
    let mut client = create_parent_and_child("CASCADE");
    client.execute_all(&[
        "PRAGMA legacy_alter_table = ON",
        "BEGIN",
        "ALTER TABLE parent RENAME TO old",
    ]);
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
fn suspension_of_foreign_keys_ends_with_its_transaction() {
    let endings: [fn(&mut Client); 4] = [
        |client| drop(client.execute("COMMIT")),
        |client| drop(client.execute("ROLLBACK")),
        |client| {
            client.platform.advance_clock(std::time::Duration::from_secs(301));
            client.execute_error("SELECT 1");
            client.execute("ROLLBACK");
        },
        |client| {
            client.simulate_takeover();
            client.execute("ROLLBACK");
        },
    ];
    for (index, end_transaction) in endings.into_iter().enumerate() {
        for (initial_value, change) in [("1", "SUSPEND"), ("0", "RESUME")] {
            let mut client = create_parent_and_child("CASCADE");
            client.execute(&format!("PRAGMA foreign_keys = {initial_value}"));
            client.execute_all(&["BEGIN IMMEDIATE", &format!("PRAGMA foreign_keys = {change}")]);
            assert_ne!(client.execute("PRAGMA foreign_keys"), initial_value);
            end_transaction(&mut client);
            let result = &client.send_statements(&["INSERT INTO child VALUES (9)"]).results[0];
            assert_eq!(result["type"] == "ok", initial_value == "0", "ending {index}: {result}");
            assert_eq!(client.open_stream().execute("PRAGMA foreign_keys"), "1");
        }
    }
}

#[test]
fn connection_pragmas_survive_a_move() {
    for (name, value, expected) in [
        ("secure_delete", "ON", "1"),
        ("secure_delete", "FAST", "2"),
        ("cell_size_check", "ON", "1"),
        ("defer_foreign_keys", "ON", "1"),
        ("analysis_limit", "16383", "16383"),
    ] {
        let mut client = Client::with_table();
        client.execute(&format!("PRAGMA {name} = {value}"));
        for _ in 0..2 {
            client.simulate_takeover();
            assert_eq!(client.execute(&format!("PRAGMA {name}")), expected, "{name}");
            assert_eq!(client.open_stream().execute(&format!("PRAGMA {name}")), "0", "{name}");
        }
    }
    let mut client = Client::with_table();
    client.execute("PRAGMA auto_vacuum = INCREMENTAL");
    client.simulate_takeover();
    client.execute("VACUUM");
    assert_eq!(client.open_stream().execute("PRAGMA auto_vacuum"), "2");
}

#[test]
fn aborted_transaction_ends_only_defer_foreign_keys() {
    let mut client = Client::with_table();
    client.execute_all(&["PRAGMA secure_delete = ON", "BEGIN", "PRAGMA defer_foreign_keys = ON"]);
    client.simulate_takeover();
    client.execute("ROLLBACK");
    assert_eq!(client.execute("PRAGMA defer_foreign_keys"), "0");
    assert_eq!(client.execute("PRAGMA secure_delete"), "1");
}

#[test]
fn move_reports_the_loss_of_a_pragma_that_no_baton_carries() {
    for sql in ["PRAGMA analysis_limit = 16384", "PRAGMA temp.user_version = 5"] {
        let mut client = Client::with_table();
        client.execute(sql);
        client.simulate_takeover();
        assert_starts_with(client.execute_error(COUNT), "STREAM_EXPIRED");
    }
    // SQLAlchemy's reflection sends it.
    let mut client = Client::with_table();
    client.execute("PRAGMA temp.table_info(items)");
    client.simulate_takeover();
    assert_eq!(client.execute(COUNT), "0");
}

#[test]
fn journal_mode_is_wal_in_every_form() {
    let mut client = Client::with_table();
    for sql in ["PRAGMA journal_mode", "SELECT * FROM pragma_journal_mode"] {
        assert_eq!(client.execute(sql), "wal", "{sql}");
    }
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

#[test]
fn deferral_before_a_transaction_survives_on_a_stream_with_temporary_state() {
    for setup in ["CREATE TEMP TABLE scratch(value)", "PRAGMA temp.user_version = 1"] {
        let mut client = Client::with_table();
        client.execute_all(&[setup, "PRAGMA defer_foreign_keys = ON"]);
        client.execute("BEGIN");
        assert_eq!(client.execute("PRAGMA defer_foreign_keys"), "1", "{setup}");
    }
}

/// A later transaction's `RESUME` would end with that transaction, and leave the keys off.
#[test]
fn suspension_outside_a_transaction_is_refused() {
    let mut client = Client::new();
    assert_starts_with(client.execute_error("PRAGMA foreign_keys = 'Suspend'"), "SQLITE_AUTH");
    assert_eq!(client.execute("PRAGMA foreign_keys"), "1");
}

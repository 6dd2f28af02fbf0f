//! A push of Turso's sync client, with the statements that version 0.7.1 sends, has its whole effect or none.

use flotilla_engine::EngineConfig;
use serde_json::{Value, json};

use crate::support::*;

const CREATE_PROGRESS: &str = "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id (client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)";
const UPSERT_PROGRESS: &str = "INSERT INTO turso_sync_last_change_id(client_id, pull_gen, change_id) VALUES (?, ?, ?) ON CONFLICT(client_id) DO UPDATE SET pull_gen=excluded.pull_gen, change_id=excluded.change_id";
const INSERT_USER: &str = r#"INSERT INTO "users"("id", "name", "city") VALUES (?,?,?)"#;
const DELETE_USER: &str = r#"DELETE FROM "users" WHERE "id" = ?"#;

type Step<'a> = (&'a str, Value);

fn create_shop() -> Client {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE TABLE users (id INTEGER PRIMARY KEY, name UNIQUE, city)",
        "CREATE TABLE orders (id INTEGER PRIMARY KEY, user_id REFERENCES users ON DELETE CASCADE)",
        "CREATE TABLE codes (code TEXT PRIMARY KEY, value)",
        "CREATE TABLE tags (label UNIQUE ON CONFLICT ROLLBACK, value)",
        "INSERT INTO users VALUES (1, 'a', 'x')",
        "INSERT INTO orders VALUES (1, 1), (2, 1)",
        "INSERT INTO codes VALUES ('a', 1), (NULL, 1)",
        "INSERT INTO tags VALUES ('a', 1)",
    ]);
    client
}

fn convert_argument(value: &Value) -> Value {
    match value {
        Value::Null => json!({"type": "null"}),
        Value::String(text) => json!({"type": "text", "value": text}),
        number => json!({"type": "integer", "value": number.to_string()}),
    }
}

/// Returns the error that the client would report.
fn send_push(client: &Client, change_id: u32, changes: &[Step]) -> Option<String> {
    let build_step = |(sql, arguments): &Step| {
        let args = Vec::from_iter(arguments.as_array().unwrap().iter().map(convert_argument));
        let condition = json!({"type": "not", "cond": {"type": "is_autocommit"}});
        json!({"stmt": {"sql": sql, "args": args}, "condition": condition})
    };
    let mut steps = vec![json!({"stmt": {"sql": "BEGIN IMMEDIATE"}})];
    let ending = [(UPSERT_PROGRESS, json!(["replica", 0, change_id])), ("COMMIT", json!([]))];
    let marker = [(CREATE_PROGRESS, json!([]))];
    steps.extend(marker.iter().chain(changes).chain(&ending).map(build_step));
    let requests =
        json!([{"type": "batch", "batch": {"steps": steps}}, {"type": "get_autocommit"}]);
    let results = client.open_stream().send(requests).results;
    assert_eq!(results[1]["response"]["is_autocommit"], true, "the push keeps the write lock");
    let errors = results[0]["response"]["result"]["step_errors"].as_array().unwrap();
    let is_reported = |step: &Value| !step["stmt"]["sql"].as_str().unwrap().contains("ADD COLUMN");
    let mut errors = errors.iter().zip(&steps).filter(|(_, step)| is_reported(step));
    errors.find_map(|(error, _)| error["message"].as_str().map(str::to_owned))
}

#[test]
fn push_that_fails_or_would_differ_from_the_replica_has_no_effect() {
    let none = || json!([]);
    for (changes, expected_cause) in [
        (vec![(INSERT_USER, json!([2, "a", "y"])), ("DROP table codes", none())], "UNIQUE"),
        (
            vec![(r#"INSERT INTO "new"() VALUES (?)"#, json!([1])), ("DROP table codes", none())],
            "syntax",
        ),
        (vec![(r#"INSERT INTO "tags"("label") VALUES (?)"#, json!(["a"]))], "UNIQUE"),
        (vec![("ALTER TABLE missing ADD COLUMN a", none()); 2], "no such table"),
        (
            vec![
                ("CREATE TABLE IF NOT EXISTS copy (code TEXT, value);", none()),
                ("DROP table codes", none()),
            ],
            "a copy",
        ),
        (
            vec![(r#"INSERT INTO "orders"("id", "user_id") VALUES (?,?)"#, json!([3, 7]))],
            "child rows",
        ),
        (
            vec![
                ("CREATE TABLE IF NOT EXISTS notes (user_id REFERENCES users)", none()),
                (r#"INSERT INTO "notes"("user_id") VALUES (?)"#, json!([1])),
                (DELETE_USER, json!([1])),
            ],
            "child rows",
        ),
        (vec![(r#"DELETE FROM "tags" WHERE rowid = ?"#, json!([1]))], "PRIMARY KEY"),
        (
            vec![(r#"UPDATE "tags" SET "value" = ? WHERE "rowid" = ?"#, json!([2, 1]))],
            "PRIMARY KEY",
        ),
        (vec![(r#"DELETE FROM "codes" WHERE "code" = ?"#, json!([null]))], "NULL in its key"),
        (vec![(r#"UPDATE "codes" SET "code" = ? WHERE "code" = ?"#, json!(["b", "b"]))], "no row"),
        (vec![(r#"DELETE FROM "codes" WHERE "value" = ?"#, json!([1]))], "matches 2 rows"),
        (vec![("ALTER TABLE users DROP COLUMN city", none())], "other columns"),
        (vec![("CREATE TRIGGER log AFTER DELETE ON tags BEGIN SELECT 1; END", none())], "twice"),
    ] {
        let client = create_shop();
        let initial_file = client.volume.read_file();
        let changes = [vec![(INSERT_USER, json!([9, "z", "z"]))], changes].concat();
        let error = send_push(&client, 1, &changes).unwrap_or_default();
        assert!(
            error.contains(expected_cause) && error.contains("no effect"),
            "{changes:?}: {error}"
        );
        assert!(client.volume.read_file() == initial_file, "{changes:?} has committed");
    }
}

#[test]
fn push_keeps_the_children_of_a_replaced_parent_and_later_requests_cascade() {
    let mut client = create_shop();
    let delete_user = |client: &mut Client| {
        let statement = json!({"sql": DELETE_USER, "args": [convert_argument(&json!(1))]});
        client.send_statements(&["BEGIN"]);
        format_rows(&client.send(json!([{"type": "execute", "stmt": statement}])).results[0]);
        assert_eq!(client.execute("SELECT count(*) FROM orders"), "0");
        client.execute("ROLLBACK");
    };
    delete_user(&mut client);
    let delete_in_version_8 = r#"DELETE FROM "users" WHERE "id" IS ?"#;
    let replacement = [(delete_in_version_8, json!([1])), (INSERT_USER, json!([1, "b", "y"]))];
    assert_eq!(send_push(&client, 1, &replacement), None);
    assert_eq!(client.execute("SELECT name FROM users, orders"), "b;b");
    delete_user(&mut client);

    let delete_order = |id: u32| (r#"DELETE FROM "orders" WHERE "id" = ?"#, json!([id]));
    let cascade = [(DELETE_USER, json!([1])), delete_order(1), delete_order(2)];
    assert_eq!(send_push(&client, 2, &cascade), None);
    assert_eq!(client.execute("SELECT id FROM users UNION SELECT id FROM orders"), "");
}

#[test]
fn push_succeeds_beside_the_changes_of_other_writers() {
    let mut client = create_shop();
    let changes = [
        ("ALTER TABLE users ADD COLUMN city", json!([])),
        (DELETE_USER, json!([7])),
        (r#"UPDATE "users" SET "name" = ? WHERE "id" = ?"#, json!(["b", 7])),
        (r#"UPDATE "users" SET "id" = ?, "name" = ? WHERE "id" = ?"#, json!([1, "b", 1])),
        ("ALTER TABLE users DROP COLUMN city", json!([])),
        (r#"DELETE FROM "codes" WHERE "code" IS ?"#, json!([null])),
        (r#"DELETE FROM "tags" WHERE rowid = ?"#, json!([1])),
        ("CREATE TABLE IF NOT EXISTS labels (label PRIMARY KEY)", json!([])),
        ("CREATE TABLE IF NOT EXISTS Scratch (value)", json!([])),
        ("DROP table scratch", json!([])),
        ("DROP table tags", json!([])),
        ("UPDATE codes SET value = value + ?", json!([5])),
    ];
    assert_eq!(send_push(&client, 1, &changes), None);
    assert_eq!(client.execute("SELECT * FROM users, codes"), "1,b,a,6");
}

#[test]
fn push_that_arrives_after_its_retry_has_no_effect() {
    let mut client = create_shop();
    let rename = |name| (r#"UPDATE "users" SET "name" = ? WHERE "id" = ?"#, json!([name, 1]));
    assert_eq!(send_push(&client, 2, &[rename("b"), rename("c")]), None);
    assert!(send_push(&client, 1, &[rename("b")]).unwrap().contains("an earlier request"));
    assert_eq!(client.execute("SELECT name FROM users"), "c");
}

#[test]
fn retry_that_has_read_its_progress_before_the_first_request_committed_has_no_effect() {
    let mut client = create_shop();
    let sql = "SELECT pull_gen, change_id FROM turso_sync_last_change_id WHERE client_id = ?";
    let step = json!({"stmt": {"sql": sql, "args": [convert_argument(&json!("replica"))]}});
    let read_progress = json!([{"type": "batch", "batch": {"steps": [step]}}]);
    let insert = |value: u32| (r#"INSERT INTO "tags"("value") VALUES (?)"#, json!([value]));
    assert_eq!(send_push(&client, 1, &[insert(2)]), None);
    let error = send_push(&client, 3, &[insert(2), insert(3)]);
    assert!(error.unwrap().contains("an earlier request"));

    // The next batch of one push, and then an equal change in another push.
    assert_eq!(send_push(&client, 3, &[insert(3)]), None);
    client.send(read_progress);
    assert_eq!(send_push(&client, 5, &[insert(3)]), None);
    assert_eq!(client.execute("SELECT value FROM tags"), "1;2;3;3");
}

#[test]
fn push_whose_stream_stays_open_keeps_no_connection() {
    let config = EngineConfig { max_streams_per_database: 2, ..Default::default() };
    let mut client = create_client(config);
    for change_id in 1..=3 {
        assert_eq!(send_push(&client, change_id, &[]), None);
        client.execute("DELETE FROM turso_sync_last_change_id");
    }
    client.execute_all(&["BEGIN", "SELECT count(*) FROM turso_sync_last_change_id"]);
}

const ORDER_IDS: &str = "SELECT id FROM orders";

#[test]
fn push_that_reuses_a_parent_key_is_refused_while_its_children_may_be_lost_changes() {
    let mut client = create_shop();
    let mut changes = vec![(DELETE_USER, json!([1])), (INSERT_USER, json!([1, "b", "y"]))];
    changes.push((r#"INSERT INTO "orders"("id", "user_id") VALUES (?,?)"#, json!([3, 1])));
    for id in [1, 2] {
        assert!(send_push(&client, 9, &changes).unwrap_or_default().contains("reused a key"));
        assert_eq!(client.execute("SELECT name FROM users"), "a");
        changes.push((r#"UPDATE "orders" SET "user_id" = ? WHERE "id" = ?"#, json!([1, id])));
    }
    assert_eq!(send_push(&client, 9, &changes), None);
    assert_eq!(client.execute(ORDER_IDS), "1;2;3");

    client.execute("INSERT INTO orders SELECT value, 1 FROM generate_series(4, 100)");
    assert_eq!(send_push(&client, 11, &changes[..2]), None);
    assert_eq!(client.execute("SELECT count(*) FROM orders"), "100");
}

#[test]
fn push_runs_the_actions_of_parent_keys_that_stay_absent() {
    let mut client = create_shop();
    client.execute_all(&[
        "CREATE TABLE lines (order_id REFERENCES Orders (ID) ON DELETE CASCADE)",
        "CREATE TABLE notes (
            author REFERENCES users ON DELETE SET NULL,
            editor DEFAULT 2 REFERENCES users ON DELETE SET DEFAULT,
            name REFERENCES users (name) ON UPDATE CASCADE ON DELETE CASCADE)",
        "INSERT INTO users VALUES (2, 'b', 'x')",
        "INSERT INTO orders VALUES (3, 2)",
        "INSERT INTO lines VALUES (1), (2), (3)",
        "INSERT INTO notes VALUES (1, 1, 'b')",
    ]);
    let rename = |name| (r#"UPDATE "users" SET "name" = ? WHERE "id" = ?"#, json!([name, 2]));
    let delete_order = (r#"DELETE FROM "orders" WHERE "id" = ?"#, json!([2]));
    let changes = [(DELETE_USER, json!([1])), delete_order, rename("c"), rename("d"), rename("d")];
    assert_eq!(send_push(&client, 9, &changes), None);
    assert_eq!(client.execute("SELECT * FROM orders, lines"), "3,2,3");
    assert_eq!(client.execute("SELECT author IS NULL, editor, name FROM notes"), "1,2,d");

    let changes = [(DELETE_USER, json!([2])), ("DROP TABLE notes", json!([]))];
    assert_eq!(send_push(&client, 19, &changes), None);
    assert_eq!(client.execute(ORDER_IDS), "");
}

#[test]
fn push_runs_the_actions_of_children_that_match_only_by_collation_or_affinity() {
    for (parent_type, child_type, keys, child_key, deleted_key) in [
        ("TEXT COLLATE NOCASE", "TEXT", "('a'), ('b')", "'A'", json!("a")),
        ("TEXT COLLATE RTRIM", "TEXT COLLATE NOCASE", "('a'), ('b')", "'a '", json!("a")),
        ("INTEGER", "", "(1), ('2')", "'1'", json!(1)),
        ("NUMERIC", "TEXT", "(1), ('b')", "'01'", json!(1)),
        ("TEXT", "TEXT COLLATE NOCASE", "('a'), ('A')", "'a'", json!("a")),
    ] {
        let mut client = Client::new();
        client.execute_all(&[
            &format!("CREATE TABLE parent (code {parent_type} PRIMARY KEY)"),
            &format!("CREATE TABLE child (code {child_type} REFERENCES parent ON DELETE CASCADE)"),
            &format!("INSERT INTO parent VALUES {keys}"),
            "INSERT INTO child SELECT code FROM parent",
            &format!("INSERT INTO child VALUES ({child_key})"),
        ]);
        let delete = (r#"DELETE FROM "parent" WHERE "code" = ?"#, json!([deleted_key]));
        assert_eq!(send_push(&client, 1, &[delete]), None, "{parent_type}");
        assert_eq!(client.execute("SELECT group_concat(rowid) FROM child"), "2", "{parent_type}");
    }
}

#[test]
fn push_cascades_the_key_that_the_parent_has_stored() {
    for (parent_type, new_keys, expected_key) in [
        ("TEXT", json!([77]), "'77'"),
        ("TEXT", json!([77, 78]), "'78'"),
        ("INTEGER", json!(["77"]), "77"),
        ("REAL", json!([77]), "77.0"),
        ("TEXT COLLATE NOCASE", json!(["B", "b"]), "'B'"),
    ] {
        let mut client = Client::new();
        client.execute_all(&[
            &format!("CREATE TABLE parent (id INTEGER PRIMARY KEY, code {parent_type} UNIQUE)"),
            "CREATE TABLE child (code REFERENCES parent (code) ON UPDATE CASCADE)",
            "INSERT INTO parent VALUES (1, 'a')",
            "INSERT INTO child VALUES ('a')",
        ]);
        let update = r#"UPDATE "parent" SET "code" = ? WHERE "id" = ?"#;
        let changes = new_keys.as_array().unwrap().iter().map(|key| (update, json!([key, 1])));
        assert_eq!(send_push(&client, 1, &Vec::from_iter(changes)), None, "{new_keys}");
        assert_eq!(client.execute("SELECT quote(code) FROM child"), expected_key, "{new_keys}");
    }
}

#[test]
fn push_may_drop_a_table_of_which_no_other_is_a_copy() {
    let mut client = create_shop();
    client.execute_all(&["CREATE TABLE empty (id)", "CREATE TABLE older (id, value, time)"]);
    let statements = [
        "CREATE TABLE IF NOT EXISTS log (message TEXT)",
        "CREATE TABLE IF NOT EXISTS next (id)",
        "CREATE TABLE IF NOT EXISTS strict (code NOT NULL, value)",
        "DROP table codes",
        "DROP table empty",
    ];
    assert_eq!(send_push(&client, 9, &statements.map(|sql| (sql, json!([])))), None);
}

#[test]
fn push_may_not_drop_a_table_whose_copy_an_earlier_batch_has_created() {
    let mut client = create_shop();
    let create_copy = ("CREATE TABLE IF NOT EXISTS copy (code TEXT, value);", json!([]));
    assert_eq!(send_push(&client, 1, &[create_copy]), None);
    let drop_original = [("DROP table codes", json!([]))];
    assert!(send_push(&client, 3, &drop_original).unwrap_or_default().contains("a copy"));
    client.execute("INSERT INTO copy SELECT * FROM codes");
    assert_eq!(send_push(&client, 3, &drop_original), None);
}

#[test]
fn push_may_have_equal_batches() {
    let mut client = create_shop();
    let batch = vec![(r#"INSERT INTO "tags"("value") VALUES (?)"#, json!([2])); 2];
    for change_id in [3, 7, 9] {
        assert_eq!(send_push(&client, change_id, &batch), None);
    }
    assert!(send_push(&client, 10, &batch).unwrap().contains("an earlier request"));
    assert_eq!(client.execute("SELECT count(*) FROM tags WHERE value = 2"), "6");
}

#[test]
fn push_that_reuses_the_key_of_a_cascaded_row_is_refused_while_that_row_has_children() {
    let upsert_order = |id: u32, user_id: u32| {
        let sql = r#"INSERT INTO "orders"("id", "user_id") VALUES (?,?) ON CONFLICT("id") DO UPDATE SET "user_id" = excluded."user_id""#;
        (sql, json!([id, user_id]))
    };
    let delete_user = || (DELETE_USER, json!([1]));
    let upsert_line = r#"INSERT INTO "lines"("id", "order_id") VALUES (?,?) ON CONFLICT("id") DO UPDATE SET "order_id" = excluded."order_id""#;
    let mut client = create_shop();
    client.execute_all(&[
        "CREATE TABLE lines (id INTEGER PRIMARY KEY, order_id REFERENCES orders ON DELETE CASCADE)",
        "CREATE TABLE notes (line_id REFERENCES lines ON DELETE SET NULL)",
        "INSERT INTO users VALUES (2, 'b', 'x')",
        "UPDATE orders SET user_id = 2 WHERE id = 2",
        "INSERT INTO lines SELECT value, 1 + (value = 50) FROM generate_series(1, 50)",
        "INSERT INTO notes VALUES (1)",
    ]);
    for changes in [
        vec![delete_user(), upsert_order(1, 2)],
        vec![delete_user(), (INSERT_USER, json!([1, "c", "y"])), upsert_order(1, 1)],
        vec![delete_user(), (upsert_line, json!([1, 2]))],
    ] {
        let error = send_push(&client, 9, &changes).unwrap_or_default();
        assert!(error.contains("reused a key"), "{changes:?}: {error}");
    }

    client.execute("DELETE FROM lines WHERE order_id = 1");
    let changes = [delete_user(), upsert_order(1, 2), upsert_order(2, 2)];
    assert_eq!(send_push(&client, 9, &changes), None);
    assert_eq!(client.execute("SELECT * FROM orders, lines"), "1,2,50,2;2,2,50,2");
}

#[test]
fn push_may_reuse_the_unique_value_of_a_child_whose_delete_is_lost() {
    let mut client = create_shop();
    client.execute_all(&[
        "CREATE TABLE logins (user_id REFERENCES users ON DELETE CASCADE, email UNIQUE)",
        "INSERT INTO users VALUES (2, 'b', 'x')",
        "INSERT INTO logins VALUES (1, 'first'), (2, 'second')",
    ]);
    let insert_login =
        |email| (r#"INSERT INTO "logins"("user_id", "email") VALUES (?,?)"#, json!([2, email]));
    let changes = [(DELETE_USER, json!([1])), insert_login("second")];
    assert!(send_push(&client, 9, &changes).unwrap_or_default().contains("UNIQUE"));
    assert_eq!(client.execute(ORDER_IDS), "1;2");

    let changes = [
        (DELETE_USER, json!([1])),
        insert_login("first"),
        (r#"DELETE FROM "users" WHERE "id" IS ?"#, json!([2])),
        (INSERT_USER, json!([2, "c", "y"])),
    ];
    assert_eq!(send_push(&client, 9, &changes), None);
    assert_eq!(client.execute("SELECT * FROM logins ORDER BY email"), "2,first;2,second");
}

#[test]
#[should_panic(expected = "reused a key")]
fn known_issue_push_may_reuse_the_key_of_a_cascaded_row_with_children() {
    let mut client = create_shop();
    client.execute_all(&[
        "CREATE TABLE lines (order_id REFERENCES orders ON DELETE CASCADE)",
        "INSERT INTO users VALUES (2, 'b', 'x')",
        "INSERT INTO lines VALUES (1)",
    ]);
    let upsert_order = r#"INSERT INTO "orders"("id", "user_id") VALUES (?,?) ON CONFLICT("id") DO UPDATE SET "user_id" = excluded."user_id""#;
    let changes = [(DELETE_USER, json!([1])), (upsert_order, json!([1, 2]))];
    assert_eq!(send_push(&client, 9, &changes), None);
    assert_eq!(client.execute("SELECT count(*) FROM lines"), "0");
}

#[test]
#[should_panic(expected = "UNIQUE constraint failed")]
fn known_issue_push_may_reuse_a_parent_key_and_the_unique_value_of_its_child() {
    let mut client = create_shop();
    client.execute_all(&[
        "CREATE TABLE logins (id PRIMARY KEY, user_id REFERENCES users ON DELETE CASCADE, email UNIQUE)",
        "DELETE FROM orders",
        "INSERT INTO logins VALUES ('old', 1, 'first')",
    ]);
    let insert_login = r#"INSERT INTO "logins"("id", "user_id", "email") VALUES (?,?,?)"#;
    let changes = [
        (DELETE_USER, json!([1])),
        (INSERT_USER, json!([1, "b", "y"])),
        (insert_login, json!(["new", 1, "first"])),
    ];
    assert_eq!(send_push(&client, 9, &changes), None);
    assert_eq!(client.execute("SELECT id FROM logins"), "new");
}

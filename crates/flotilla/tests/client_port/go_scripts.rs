//! Replays the batches in which `libsql-client-go` sends a text of several statements over HTTP.

use flotilla_testkit::{Client, Response};
use serde_json::{Value, json};

use crate::{
    configure_cluster, continue_stream, count_items, get_baton_after_success, send_statement,
    start_cluster,
};

const INSERT: &str = "INSERT INTO items VALUES (1)";
const INVALID_STATEMENT: &str = "DELETE FROM missing";
const GO_VERSION: &str = "libsql-remote-go-unknown";

/// Returns the steps of a text of up to 20 MiB.
fn build_script(statements: &[&str]) -> Value {
    let build_condition = |step: usize| json!({"type": "ok", "step": step});
    let build_step = |(index, sql): (usize, _)| {
        let condition = index.checked_sub(1).map(build_condition);
        json!({"stmt": {"sql": sql}, "condition": condition})
    };
    let condition = json!({"type": "not", "cond": build_condition(statements.len() - 1)});
    let rollback = json!({"stmt": {"sql": "ROLLBACK"}, "condition": condition});
    statements.iter().enumerate().map(build_step).chain([rollback]).collect()
}

/// Returns the next baton.
async fn send_batch(client: &Client, version: &str, baton: &Value, steps: &Value) -> Value {
    get_baton_after_success(&post_batch(client, version, baton, steps).await)
}

async fn post_batch(client: &Client, version: &str, baton: &Value, steps: &Value) -> Response {
    let baton = if baton.is_null() { String::new() } else { format!(r#""baton":{baton},"#) };
    let body = format!(r#"{{{baton}"requests":[{{"type":"batch","batch":{{"steps":{steps}}}}}]}}"#);
    let headers = [("x-libsql-client-version", version)];
    client.send_request("POST", "/db/app/v2/pipeline", &headers, body).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_aborts_the_transaction_around_it() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let build_chunk = |sql| json!([{"stmt": {"sql": sql}}, {"stmt": {"sql": INSERT}}]);
    for (steps, expected_cause) in [
        (build_chunk(INVALID_STATEMENT), "no such table"),
        (build_chunk("INSERT OR ROLLBACK INTO items (rowid) VALUES (1)"), "UNIQUE"),
        (build_chunk("VACUUM INTO 'backup.db'"), "VACUUM"),
        (build_chunk("PRAGMA synchronous = OFF DELETE FROM items"), "syntax error"),
        (build_chunk("PRAGMA cache_size=10MB DELETE FROM items"), "unrecognized token"),
        (build_chunk("PRAGMA synchronous=1X DELETE FROM items"), "unrecognized token"),
        (build_chunk("VACUUM main DELETE FROM items"), "syntax error"),
        (build_script(&[INSERT, INVALID_STATEMENT]), "no such table"),
        (build_script(&[INSERT, "VACUUM"]), "VACUUM"),
    ] {
        let baton = continue_stream(&client, &Value::Null, "BEGIN").await;
        let mut baton = continue_stream(&client, &baton, INSERT).await;
        // The second batch starts in the aborted transaction.
        for sql in [INSERT, "COMMIT"] {
            baton = send_batch(&client, GO_VERSION, &baton, &steps).await;
            let body = send_statement(&client, &baton, sql).await.parse_json().unwrap();
            let message = body["results"][0]["error"]["message"].as_str();
            assert!(message.is_some_and(|message| message.contains(expected_cause)), "{body}");
            baton = body["baton"].clone();
        }
        client.execute_sql("app", &["DELETE FROM items WHERE 0"]).await.unwrap();
        continue_stream(&client, &baton, "ROLLBACK").await;
        assert_eq!(count_items(&client).await, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn conditional_rollback_ends_the_transaction_of_its_script_or_of_another_client() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for (version, [earlier_sql, first_sql]) in
        [(GO_VERSION, ["SELECT 1", "BEGIN"]), ("other", ["BEGIN", "SELECT 1"])]
    {
        let initial_count = count_items(&client).await;
        let baton = continue_stream(&client, &Value::Null, earlier_sql).await;
        let steps = build_script(&[first_sql, INSERT, INVALID_STATEMENT, "COMMIT"]);
        continue_stream(&client, &send_batch(&client, version, &baton, &steps).await, INSERT).await;
        assert_eq!(count_items(&client).await, initial_count + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_script_aborts_the_transaction_that_it_would_leave_open() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for (earlier_sql, script, is_abort_expected) in [
        (None, &["BEGIN IMMEDIATE", INSERT, INVALID_STATEMENT][..], true),
        (None, &["BEGIN", "SAVEPOINT a", INVALID_STATEMENT, "RELEASE a"], true),
        (Some("SELECT 1"), &["SAVEPOINT a", INSERT, INVALID_STATEMENT], true),
        (Some("BEGIN"), &["COMMIT", "BEGIN", INSERT, INVALID_STATEMENT], true),
        (None, &["BEGIN", INSERT, INVALID_STATEMENT, "COMMIT"], false),
        (None, &["BEGIN", INSERT, INVALID_STATEMENT, "ROLLBACK"], false),
        (None, &["SAVEPOINT a", INSERT, INVALID_STATEMENT, "RELEASE a"], false),
        (None, &[INVALID_STATEMENT, "BEGIN"], false),
    ] {
        let baton = match earlier_sql {
            Some(sql) => continue_stream(&client, &Value::Null, sql).await,
            None => Value::Null,
        };
        let baton = send_batch(&client, GO_VERSION, &baton, &build_script(script)).await;
        let body = send_statement(&client, &baton, INSERT).await.parse_json().unwrap();
        assert_eq!(count_items(&client).await, i64::from(!is_abort_expected), "{script:?}");
        client.execute_sql("app", &["DELETE FROM items"]).await.unwrap();
        if is_abort_expected {
            continue_stream(&client, &body["baton"], "ROLLBACK").await;
        }
    }
}

/// The pool closes the stream of a connection before it reuses that connection.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the pool discards the BEGIN")]
async fn transaction_of_separate_calls_on_a_pool_rolls_back() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for sql in ["BEGIN", INSERT, "ROLLBACK"] {
        let body = send_statement(&client, &Value::Null, sql).await.parse_json().unwrap();
        let close = json!({"baton": body["baton"], "requests": [{"type": "close"}]});
        client.send_pipeline("app", &close).await.unwrap();
    }
    assert_eq!(count_items(&client).await, 0, "known issue: the pool discards the BEGIN");
}

/// Replays a text of over 20 MiB. The client replaces its transaction statements with one transaction.
async fn send_large_script(client: &Client, statements: &[&str]) {
    let is_sent = |sql: &&&str| {
        !["BEGIN", "COMMIT", "END", "ROLLBACK"].iter().any(|keyword| sql.starts_with(keyword))
    };
    let steps = statements.iter().filter(is_sent).map(|sql| json!({"stmt": {"sql": sql}}));
    let baton = continue_stream(client, &Value::Null, "BEGIN").await;
    let baton = send_batch(client, GO_VERSION, &baton, &steps.collect()).await;
    continue_stream(client, &baton, "COMMIT").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn large_script_commits_despite_statements_that_cannot_run_in_a_transaction() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for sql in ["VACUUM", "PRAGMA wal_checkpoint(TRUNCATE)", "PRAGMA synchronous = OFF"] {
        send_large_script(&client, &["BEGIN", INSERT, "COMMIT", sql, INSERT]).await;
    }
    assert_eq!(count_items(&client).await, 6);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the client omits the ROLLBACK")]
async fn large_script_rolls_back() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    send_large_script(&client, &[INSERT, "BEGIN", "DELETE FROM items", "ROLLBACK"]).await;
    assert_eq!(count_items(&client).await, 1, "known issue: the client omits the ROLLBACK");
}

#[tokio::test(flavor = "multi_thread")]
async fn large_script_turns_foreign_keys_off() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let script = [
        "PRAGMA foreign_keys = OFF",
        "CREATE TABLE parents (id INTEGER PRIMARY KEY)",
        "CREATE TABLE children (id REFERENCES parents ON DELETE CASCADE)",
        "INSERT INTO parents VALUES (1)",
        "INSERT INTO children VALUES (1)",
        "REPLACE INTO parents VALUES (1)",
        "PRAGMA [foreign_keys] == ON",
        "INSERT INTO parents VALUES (2)",
        "INSERT INTO children VALUES (2)",
        "REPLACE INTO parents VALUES (2)",
        "DROP TABLE parents",
    ];
    send_large_script(&client, &script).await;
    let sum = client.query_integer("app", "SELECT ifnull(sum(id), 0) FROM children").await.unwrap();
    assert_eq!(sum, 1, "the pragma has no effect in the client's transaction");
}

#[tokio::test(flavor = "multi_thread")]
async fn large_dump_with_a_sequence_is_restored() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let creation = "CREATE TABLE IF NOT EXISTS sqlite_sequence(name,seq)";
    send_large_script(&client, &[INSERT, "PRAGMA writable_schema=ON", creation]).await;
    assert_eq!(count_items(&client).await, 1);
}

/// The client reports the errors of its first batch after its COMMIT.
#[tokio::test(flavor = "multi_thread")]
async fn large_script_that_reports_an_error_commits_nothing() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let baton = continue_stream(&client, &Value::Null, "BEGIN").await;
    let steps = json!([{"stmt": {"sql": "VACUUM"}}, {"stmt": {"sql": INSERT}}]);
    let response = post_batch(&client, GO_VERSION, &baton, &steps).await;
    send_statement(&client, &get_baton_after_success(&response), "COMMIT").await;
    let expected_count = i64::from(!response.get_text().contains("cannot VACUUM"));
    assert_eq!(count_items(&client).await, expected_count, "the script fails, and commits");
}

#[tokio::test(flavor = "multi_thread")]
async fn small_script_cannot_turn_foreign_keys_off_in_a_transaction() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let mut baton = continue_stream(&client, &Value::Null, "BEGIN").await;
    let script = build_script(&["PRAGMA foreign_keys = OFF", INSERT]);
    for steps in [json!([{"stmt": {"sql": INSERT}}]), script] {
        baton = send_batch(&client, GO_VERSION, &baton, &steps).await;
    }
    let body = send_statement(&client, &baton, "PRAGMA foreign_keys").await.parse_json().unwrap();
    assert_eq!(body["results"][0]["response"]["result"]["rows"][0][0]["value"], "1");
}

const KEYS_OFF: &str = "PRAGMA foreign_keys = OFF";
const KEYS_ON: &str = "PRAGMA foreign_keys = ON";
const INSERT_FIRST_CHILD: &str = "INSERT INTO children VALUES (1)";
const INSERT_SECOND_CHILD: &str = "INSERT INTO children VALUES (2)";
const INSERT_FIRST_PARENT: &str = "INSERT INTO parents VALUES (1)";
/// SQLite subtracts the first child from its count of violations, to which it has added only the second.
const OFFSET_VIOLATION: &[&str] =
    &[KEYS_OFF, INSERT_FIRST_CHILD, KEYS_ON, INSERT_SECOND_CHILD, INSERT_FIRST_PARENT];

/// Runs `script` on new tables with a deferred key and an older orphan, and returns whether it commits.
async fn try_script_with_deferred_key(client: &Client, script: &[&str]) -> bool {
    let schema = [
        KEYS_OFF,
        "DROP TABLE IF EXISTS parents",
        "DROP TABLE IF EXISTS children",
        "DELETE FROM items",
        "CREATE TABLE parents (id)",
        "CREATE UNIQUE INDEX parent_key ON parents (id)",
        "CREATE TABLE children (id REFERENCES parents (id) DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO children VALUES (9)",
    ];
    client.execute_sql("app", &schema).await.unwrap();
    let steps = [INSERT].iter().chain(script).map(|sql| json!({"stmt": {"sql": sql}})).collect();
    let baton = continue_stream(client, &Value::Null, "BEGIN").await;
    let baton = send_batch(client, GO_VERSION, &baton, &steps).await;
    // It fails if a step has aborted the transaction.
    let baton = continue_stream(client, &baton, "SELECT 1").await;
    let body = send_statement(client, &baton, "COMMIT").await.parse_json().unwrap();
    send_statement(client, &body["baton"], "ROLLBACK").await;
    let has_committed = body["results"][0]["type"] == "ok";
    assert_eq!(count_items(client).await, i64::from(has_committed));
    has_committed
}

#[tokio::test(flavor = "multi_thread")]
async fn large_script_checks_deferred_keys_after_it_has_turned_keys_on_again() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for (last_sql, is_commit_expected) in
        [("SELECT 1", false), (KEYS_OFF, false), ("INSERT INTO parents VALUES (2)", true)]
    {
        let script = [OFFSET_VIOLATION, &[last_sql]].concat();
        let has_committed = try_script_with_deferred_key(&client, &script).await;
        assert_eq!(has_committed, is_commit_expected, "{last_sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn large_script_cannot_hide_a_violation_by_dropping_its_parent_table_or_index() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for sql in ["DROP INDEX parent_key", "DROP TABLE parents"] {
        for setting in [KEYS_OFF, KEYS_ON] {
            let script = [KEYS_OFF, KEYS_ON, INSERT_SECOND_CHILD, setting, sql];
            assert!(!try_script_with_deferred_key(&client, &script).await, "{script:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the orphan commits")]
async fn large_script_cannot_hide_an_offset_violation_by_dropping_its_parent_index() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let script = [OFFSET_VIOLATION, &["DROP INDEX parent_key"]].concat();
    assert!(
        !try_script_with_deferred_key(&client, &script).await,
        "known issue: the orphan commits"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn large_script_can_orphan_rows_while_keys_are_off_after_a_repaired_violation() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    for sql in [INSERT_SECOND_CHILD, "DROP TABLE parents"] {
        let script = [INSERT_FIRST_CHILD, INSERT_FIRST_PARENT, KEYS_OFF, sql, KEYS_ON];
        assert!(try_script_with_deferred_key(&client, &script).await, "{sql}");
    }
}

/// The commit cannot tell that orphan from one whose violation was offset.
#[tokio::test(flavor = "multi_thread")]
async fn large_script_cannot_leave_an_orphan_before_a_repaired_violation() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let script = [KEYS_OFF, INSERT_SECOND_CHILD, KEYS_ON, INSERT_FIRST_CHILD, INSERT_FIRST_PARENT];
    assert!(!try_script_with_deferred_key(&client, &script).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_script_can_repair_or_leave_an_orphan_while_keys_are_off() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let script = [
        "CREATE TABLE parents (id INTEGER PRIMARY KEY)",
        "CREATE TABLE children (id REFERENCES parents DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO children VALUES (1)",
        "PRAGMA foreign_keys = OFF",
        "INSERT INTO parents VALUES (1)",
    ];
    send_large_script(&client, &script).await;
    let script = [
        "PRAGMA foreign_keys = OFF",
        "INSERT INTO children VALUES (2)",
        "PRAGMA foreign_keys = ON",
        "INSERT INTO children VALUES (1)",
    ];
    send_large_script(&client, &script).await;
    assert_eq!(client.query_integer("app", "SELECT count(*) FROM children").await.unwrap(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_script_commits_beside_a_key_without_a_parent_table_or_index() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let schema = [
        "CREATE TABLE parents (id INTEGER PRIMARY KEY)",
        "CREATE TABLE children (id REFERENCES parents DEFERRABLE INITIALLY DEFERRED)",
        "CREATE TABLE dropped (id PRIMARY KEY)",
        "CREATE TABLE orphans (id REFERENCES dropped (id) DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO dropped VALUES (1)",
        "INSERT INTO orphans VALUES (1)",
    ];
    client.execute_sql("app", &schema).await.unwrap();
    let script = [
        "PRAGMA foreign_keys = OFF",
        "PRAGMA foreign_keys = ON",
        "INSERT INTO children SELECT count(*) + 1 FROM parents",
        "INSERT INTO parents VALUES (NULL)",
        INSERT,
    ];
    for sql in ["DROP TABLE dropped", "CREATE TABLE dropped (id)"] {
        client.execute_sql("app", &[sql]).await.unwrap();
        send_large_script(&client, &script).await;
    }
    assert_eq!(count_items(&client).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the pragma applies, and the DELETE cascades")]
async fn large_script_cannot_turn_foreign_keys_on_after_its_own_begin() {
    let (_cluster, client) = start_cluster(configure_cluster(1)).await;
    let script = [
        "PRAGMA foreign_keys = OFF",
        "BEGIN",
        "CREATE TABLE parents (id INTEGER PRIMARY KEY)",
        "CREATE TABLE children (id REFERENCES parents ON DELETE CASCADE)",
        "INSERT INTO parents VALUES (1)",
        "INSERT INTO children VALUES (1)",
        "PRAGMA foreign_keys = ON",
        "DELETE FROM parents",
        "COMMIT",
    ];
    send_large_script(&client, &script).await;
    let row_count = client.query_integer("app", "SELECT count(*) FROM children").await.unwrap();
    assert_eq!(row_count, 1, "known issue: the pragma applies, and the DELETE cascades");
}

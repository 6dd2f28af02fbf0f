//! State that a client would lose with its baton is carried in `base_url`, or the request is refused.

use flotilla_engine::{BatonLoss, ClientTraits, Endpoint, SqlOptions};
use serde_json::{Value, json};

use crate::support::*;

const DATABASE_URL: &str = "https://cluster.example/db/app/";
const KEYS_OFF: &str = "PRAGMA foreign_keys = OFF";

fn create_client_with_loss(baton_loss: BatonLoss, has_url: bool) -> Client {
    let options = SqlOptions {
        client: ClientTraits { baton_loss, ..ClientTraits::default() },
        database_url: has_url.then(|| DATABASE_URL.to_owned()),
        ..SqlOptions::default()
    };
    Client { options, ..Client::with_table() }
}

/// Sends `requests`, follows the response's `base_url`, and returns its first result.
fn send_and_follow(client: &mut Client, requests: Value) -> Value {
    let body = json!({"baton": client.baton, "requests": requests}).to_string();
    let response = wait_for(client.start_body(Endpoint::Pipeline, body)).unwrap().response.unwrap();
    let mut body: Value = serde_json::from_slice(&response).unwrap();
    client.baton = body["baton"].take();
    if let Some(url) = body["base_url"].as_str() {
        let state = url.strip_prefix(DATABASE_URL).unwrap().strip_prefix("session/");
        client.options.session =
            state.map(|state| state.trim_end_matches('/').parse().unwrap()).unwrap_or_default();
    }
    body["results"][0].take()
}

fn execute(client: &mut Client, sql: &str) -> Value {
    send_and_follow(client, build_requests(&[sql]))
}

fn send_script_and_close(client: &mut Client, sql: &str) -> Value {
    send_and_follow(client, json!([{"type": "sequence", "sql": sql}, {"type": "close"}]))
}

fn count_committed_items(client: &Client) -> String {
    Client { options: SqlOptions::default(), ..client.open_stream() }.execute(COUNT)
}

#[test]
fn closing_request_is_refused_without_effect_if_its_last_statements_prepare_later_ones() {
    let mut client = Client::with_table();
    for ending in [
        "BEGIN",
        "begin immediate; PRAGMA busy_timeout = 5",
        "SAVEPOINT point",
        "BEGIN; DELETE FROM items",
        KEYS_OFF,
        "pragma main.FOREIGN_KEYS(0); PRAGMA journal_mode = WAL",
        "PRAGMA query_only = 1",
        "PRAGMA recursive_triggers = ON",
        "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys",
        "PRAGMA auto_vacuum = FULL",
        "PRAGMA secure_delete = ON",
        "CREATE TEMP TABLE items (value)",
        "CREATE TABLE IF NOT EXISTS [Temp].items (value)",
    ] {
        let result = send_script_and_close(&mut client, &format!("{INSERT}; {ending}"));
        assert_starts_with(format_error(&result), "UNSAFE_REQUEST");
        assert_eq!(count_committed_items(&client), "0", "{ending}");
    }
}

#[test]
fn closing_request_runs_if_it_loses_nothing() {
    let mut client = Client::with_table();
    for script in [
        "PRAGMA foreign_keys = ON",
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; PRAGMA read_uncommitted = 1",
        "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON",
        "PRAGMA foreign_keys = OFF; BEGIN; DELETE FROM items; COMMIT",
        "PRAGMA foreign_keys = OFF; PRAGMA legacy_alter_table = ON; SELECT 1; PRAGMA legacy_alter_table = OFF",
        "SAVEPOINT point; DELETE FROM items; RELEASE point",
        "CREATE TABLE temp (value)",
        "CREATE TEMP TABLE scratch (value); INSERT INTO scratch VALUES (1)",
        "CREATE TEMP TABLE scratch (value); PRAGMA table_info(scratch)",
        "CREATE TEMP TABLE scratch (value); EXPLAIN SELECT * FROM scratch",
        "PRAGMA ignore_check_constraints = ON; PRAGMA integrity_check",
        "PRAGMA query_only = ON; PRAGMA user_version",
        "PRAGMA auto_vacuum = NONE",
        "PRAGMA auto_vacuum = FULL; VACUUM",
        "PRAGMA auto_vacuum = FULL",
        "PRAGMA auto_vacuum = INCREMENTAL",
    ] {
        assert_eq!(send_script_and_close(&mut client, script)["type"], "ok", "{script}");
    }
    let result = send_script_and_close(&mut client, "BEGIN; DELETE FROM missing; COMMIT");
    assert_starts_with(format_error(&result), "SQLITE_ERROR: no such table");
}

#[test]
fn reading_pragma_is_no_use_of_disabled_foreign_keys() {
    let mut client = Client::with_table();
    for pragma in ["user_version", "busy_timeout", "table_info(items)"] {
        let result = send_script_and_close(&mut client, &format!("{KEYS_OFF}; PRAGMA {pragma}"));
        assert_eq!(result["error"]["code"], "UNSAFE_REQUEST", "{pragma}");
    }
}

#[test]
fn refusal_hides_no_error_of_a_statement() {
    let mut client = Client::with_table();
    for setup in [KEYS_OFF, "CREATE TEMP TABLE scratch (value)", "PRAGMA auto_vacuum = FULL"] {
        let result = send_script_and_close(&mut client, &format!("{setup}; DELETE FROM missing"));
        assert_starts_with(format_error(&result), "SQLITE_ERROR: no such table");
    }
    let mut client = create_client_with_loss(BatonLoss::AfterError, false);
    let script = json!([{"type": "sequence", "sql": format!("{KEYS_OFF}; DELETE FROM missing")}]);
    let error = format_error(&send_and_follow(&mut client, script));
    assert!(error.starts_with("UNSAFE_REQUEST") && error.contains("no such table"), "{error}");
}

#[test]
fn url_keeps_auto_vacuum_and_secure_delete_across_closed_streams() {
    let mut client = create_client_with_loss(BatonLoss::AtClose, true);
    for sql in ["PRAGMA auto_vacuum = FULL", "PRAGMA secure_delete = ON", "VACUUM"] {
        assert_eq!(send_script_and_close(&mut client, sql)["type"], "ok");
    }
    assert_eq!(format_rows(&execute(&mut client, "PRAGMA auto_vacuum")), "1");
    assert_eq!(format_rows(&execute(&mut client, "PRAGMA secure_delete")), "1");
    execute(&mut client, "PRAGMA secure_delete = OFF");
    assert_eq!(client.options.session, Default::default());
}

#[test]
fn url_keeps_a_pragma_across_closed_streams_until_it_is_reset() {
    let mut client = create_client_with_loss(BatonLoss::AtClose, true);
    for (sql, expected) in [(KEYS_OFF, "0"), ("SELECT 1", "0"), ("PRAGMA foreign_keys = ON", "1")] {
        assert_eq!(send_script_and_close(&mut client, sql)["type"], "ok");
        assert_eq!(format_rows(&execute(&mut client, "PRAGMA foreign_keys")), expected);
    }
    assert_eq!(client.options.session, Default::default());
}

#[test]
fn transaction_stays_aborted_after_its_baton_is_lost() {
    for baton_loss in [BatonLoss::AfterError, BatonLoss::BetweenCalls] {
        for ending in [&["ROLLBACK"][..], &["BEGIN", "COMMIT"]] {
            let mut client = create_client_with_loss(baton_loss, true);
            execute(&mut client, KEYS_OFF);
            execute(&mut client, "BEGIN");
            let begin_batch =
                json!([{"type": "batch", "batch": {"steps": [{"stmt": {"sql": "BEGIN"}}]}}]);
            client.baton = Value::Null;
            let result = send_and_follow(&mut client, begin_batch);
            assert_eq!(result["response"]["result"]["step_errors"][0]["code"], "STREAM_EXPIRED");
            for sql in [INSERT, "COMMIT", INSERT] {
                client.baton = Value::Null;
                assert_starts_with(format_error(&execute(&mut client, sql)), "STREAM_EXPIRED");
            }
            client.baton = Value::Null;
            ending.iter().for_each(|sql| drop(format_rows(&execute(&mut client, sql))));
            client.baton = Value::Null;
            format_rows(&execute(&mut client, INSERT));
            assert_eq!(format_rows(&execute(&mut client, "PRAGMA foreign_keys")), "0");
            assert_eq!(count_committed_items(&client), "1");
        }
    }
}

/// The pool's next user must not inherit a transaction whose COMMIT has failed.
#[test]
fn pooled_connection_leaves_its_url_once_a_statement_has_continued_the_transaction() {
    let mut client = create_client_with_loss(BatonLoss::BetweenCalls, true);
    execute(&mut client, "BEGIN");
    assert!(client.options.session.has_transaction);
    execute(&mut client, INSERT);
    assert!(!client.options.session.has_transaction);
}

#[test]
fn counter_is_refused_if_the_client_has_closed_the_stream_of_its_write() {
    const QUERY: &str = "SELECT last_insert_rowid()";
    let mut client = create_client_with_loss(BatonLoss::AtClose, true);
    send_script_and_close(&mut client, INSERT);
    send_and_follow(&mut client, json!([{"type": "describe", "sql": QUERY}]));
    assert_starts_with(format_error(&execute(&mut client, QUERY)), "UNSAFE_REQUEST");
    for sql in ["BEGIN", "DELETE FROM items WHERE 0", "SELECT changes()", INSERT, "COMMIT"] {
        format_rows(&execute(&mut client, sql));
    }
    assert_eq!(format_rows(&execute(&mut client, QUERY)), "2");
}

#[test]
fn loss_of_a_temporary_table_fails_one_request() {
    let mut client = create_client_with_loss(BatonLoss::AfterError, true);
    execute(&mut client, "CREATE TEMP TABLE items (value)");
    client.baton = Value::Null;
    assert_starts_with(format_error(&execute(&mut client, INSERT)), "STREAM_EXPIRED");
    assert_eq!(format_rows(&execute(&mut client, COUNT)), "0");
}

#[test]
fn without_a_url_only_what_depends_on_it_is_refused() {
    for baton_loss in [BatonLoss::AfterError, BatonLoss::BetweenCalls] {
        let mut client = create_client_with_loss(baton_loss, false);
        for sql in ["BEGIN IMMEDIATE", KEYS_OFF, "CREATE TEMP TABLE scratch (value)"] {
            assert!(format_error(&execute(&mut client, sql)).contains("--public-url"), "{sql}");
        }
        let statements = [KEYS_OFF, "BEGIN", INSERT, "COMMIT", "PRAGMA foreign_keys = ON"];
        client.execute_all(&statements);
        assert_eq!(count_committed_items(&client), "1");
    }
    let mut client = create_client_with_loss(BatonLoss::AtClose, false);
    assert!(format_error(&send_script_and_close(&mut client, KEYS_OFF)).contains("--public-url"));
    assert!(client.execute_error(KEYS_OFF).contains("--public-url"));
    ["BEGIN", "PRAGMA recursive_triggers = ON", INSERT, "COMMIT"]
        .iter()
        .for_each(|sql| drop(client.execute(sql)));
}

#[test]
fn float_that_may_be_a_rounded_integer_is_refused_only_for_a_client_that_rounds() {
    let mut client = Client::new();
    for (rounds_integers, value, expected_type) in [
        (true, 2f64.powi(53) - 1.0, "ok"),
        (true, 2f64.powi(53), "error"),
        (true, -(2f64.powi(63)), "error"),
        (true, 1e19, "ok"),
        (false, 2f64.powi(53), "ok"),
    ] {
        client.options.client.rounds_integers = rounds_integers;
        let statement = json!({"sql": "SELECT ?", "args": [{"type": "float", "value": value}]});
        let results = client.send(json!([{"type": "execute", "stmt": statement}])).results;
        assert_eq!(results[0]["type"], expected_type, "{value}");
    }
}

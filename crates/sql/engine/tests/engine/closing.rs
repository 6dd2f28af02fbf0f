//! The requests with which the Rust and Python clients end a statement that they expect to leave no transaction.

use flotilla_engine::VolumeError;
use serde_json::{Value, json};

use crate::support::*;

/// Returns the response to `statements` as one batch, followed by `get_autocommit` and `close`.
fn send_with_close(client: &mut Client, statements: &[&str]) -> Response {
    let steps: Value = statements.iter().map(|sql| json!({"stmt": {"sql": sql}})).collect();
    let batch = json!({"type": "batch", "batch": {"steps": steps}});
    client.send(json!([batch, {"type": "get_autocommit"}, {"type": "close"}]))
}

/// Sends `statements` as Python's `executescript` does, which closes the stream if they have more COMMITs than BEGINs.
fn send_script(client: &mut Client, statements: &[&str]) -> Response {
    let build_step = |(index, sql): (usize, _)| {
        let condition = index.checked_sub(1).map(|step| json!({"type": "ok", "step": step}));
        json!({"condition": condition, "stmt": {"sql": sql, "want_rows": false}})
    };
    let steps: Value = statements.iter().enumerate().map(build_step).collect();
    let mut requests = vec![
        json!({"type": "batch", "batch": {"steps": steps}}),
        json!({"type": "get_autocommit"}),
    ];
    let count_statements = |text| statements.iter().filter(|sql| **sql == text).count();
    let closes_stream = count_statements("COMMIT") > count_statements("BEGIN");
    requests.extend(closes_stream.then(|| json!({"type": "close"})));
    client.send(requests.into())
}

fn begin_with_orphan() -> Client {
    let mut client = Client::with_table();
    client.execute_all(&[
        "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
        "CREATE TABLE child(parent_id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)",
    ]);
    client.execute_all(&["BEGIN", INSERT, "INSERT INTO child VALUES (7)"]);
    client
}

#[test]
fn transaction_stays_open_after_a_commit_that_fails_on_a_deferred_key() {
    for (end, expected_count) in [("COMMIT", "1"), ("ROLLBACK", "0")] {
        let mut client = begin_with_orphan();
        let results = send_with_close(&mut client, &["COMMIT"]).results;
        assert_eq!(results[1]["response"]["is_autocommit"], false);
        assert_eq!(format_error(&results[2]), "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed");
        client.execute("INSERT INTO parent VALUES (7)");
        assert_eq!(client.open_stream().execute("SELECT count(*) FROM parent"), "0");
        let response = send_with_close(&mut client, &[end]);
        assert_eq!(response.results[1]["response"]["is_autocommit"], true);
        assert_eq!(response.baton, Value::Null);
        assert_eq!(client.execute(COUNT), expected_count);
    }
}

#[test]
fn close_without_get_autocommit_rolls_back_after_a_failed_commit() {
    let mut client = begin_with_orphan();
    let response =
        client.send(json!([{"type": "execute", "stmt": {"sql": "COMMIT"}}, {"type": "close"}]));
    assert_eq!((&response.results[1]["type"], response.baton), (&json!("ok"), Value::Null));
    assert_eq!(client.execute(&format!("{INSERT} RETURNING rowid")), "1");
}

#[test]
fn refused_commit_leaves_an_aborted_transaction() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    client.volume.fail_next_commit(VolumeError::Overloaded("injected".to_owned()));
    let results = send_with_close(&mut client, &["COMMIT"]).results;
    assert_starts_with(format_error(&results[0]), "OVERLOADED");
    assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
    assert_eq!(client.execute(COUNT), "0");
}

#[test]
fn only_rollback_ends_an_aborted_transaction() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    client.simulate_takeover();
    // After the answer true, the client's next `commit()` would succeed without a request.
    for _ in 0..2 {
        let results = send_with_close(&mut client, &["COMMIT"]).results;
        assert_eq!(results[1]["response"]["is_autocommit"], false);
        assert_starts_with(format_error(&results[2]), "STREAM_EXPIRED");
    }
    let response = send_with_close(&mut client, &["ROLLBACK"]);
    assert_eq!(response.results[1]["response"]["is_autocommit"], true);
    assert_eq!(response.baton, Value::Null);
}

#[test]
fn close_reports_a_transaction_that_its_client_does_not_expect() {
    for (statements, expected_error) in [
        (&["SAVEPOINT point", INSERT][..], "STREAM_CLOSED: the transaction that SAVEPOINT began"),
        (&["BEGIN", INSERT, "SELECT * FROM missing"], "SQLITE_ERROR: no such table"),
    ] {
        let mut client = Client::with_table();
        let response = send_with_close(&mut client, statements);
        assert_starts_with(format_error(&response.results[2]), expected_error);
        assert_eq!(response.baton, Value::Null);
        assert_eq!(client.execute(&format!("{INSERT} RETURNING rowid")), "1");
    }
}

#[test]
fn script_runs_after_the_failed_commit_of_an_aborted_transaction() {
    for is_refused in [false, true] {
        for script in [&[INSERT][..], &["BEGIN", INSERT, "COMMIT"]] {
            let mut client = Client::with_table();
            client.execute_all(&["BEGIN", INSERT, INSERT]);
            if is_refused {
                client.volume.fail_next_commit(VolumeError::Overloaded("injected".to_owned()));
            } else {
                client.simulate_takeover();
            }
            assert_eq!(send_script(&mut client, &["COMMIT"]).results[2]["type"], "error");
            client.simulate_takeover();
            // Neither a statement nor a repeated COMMIT succeeds meanwhile.
            let statement =
                json!({"sql": "SELECT ?", "args": [{"type": "null"}], "want_rows": false});
            let batch = json!({"type": "batch", "batch": {"steps": [{"stmt": statement}]}});
            let results = client.send(json!([batch, {"type": "get_autocommit"}])).results;
            assert_eq!(results[1]["response"]["is_autocommit"], false);
            assert_eq!(send_with_close(&mut client, &[INSERT]).results[2]["type"], "error");
            assert_eq!(send_script(&mut client, &["COMMIT"]).results[2]["type"], "error");
            let results = send_script(&mut client, script).results;
            assert_eq!(results[1]["response"]["is_autocommit"], true);
            assert_eq!(client.open_stream().execute(COUNT), "1");
        }
    }
}

#[test]
fn script_of_a_transaction_never_autocommits() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    client.simulate_takeover();
    for script in [&[INSERT][..], &[INSERT, "COMMIT"], &[INSERT]] {
        assert_eq!(send_script(&mut client, script).results[1]["response"]["is_autocommit"], false);
    }
    assert_eq!(client.open_stream().execute(COUNT), "0");

    let mut client = begin_with_orphan();
    send_script(&mut client, &["COMMIT"]);
    send_script(&mut client, &["INSERT INTO parent VALUES (7)"]);
    assert_eq!(client.open_stream().execute(COUNT), "0");
    send_script(&mut client, &["COMMIT"]);
    assert_eq!(client.execute(COUNT), "1");
}

/// Its client keeps its answer of false, and would autocommit without a baton.
#[test]
fn failed_script_after_a_failed_commit_leaves_the_transaction_aborted() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    client.simulate_takeover();
    send_script(&mut client, &["COMMIT"]);
    let response =
        send_script(&mut client, &["BEGIN", INSERT, "DELETE FROM missing", "COMMIT", "COMMIT"]);
    assert_starts_with(format_error(&response.results[2]), "SQLITE_ERROR: no such table");
    assert_starts_with(
        format_error(&send_with_close(&mut client, &[INSERT]).results[2]),
        "STREAM_EXPIRED",
    );
    send_script(&mut client, &[INSERT]);
    assert_eq!(client.open_stream().execute(COUNT), "1");
}

fn fail_commit_of_aborted_transaction() -> Client {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    client.simulate_takeover();
    send_script(&mut client, &["COMMIT"]);
    client
}

#[test]
fn failed_script_after_a_failed_commit_rolls_back_unless_it_only_begins() {
    for (script, expected_autocommit) in [
        (&["BEGIN", INSERT, "DELETE FROM missing", "COMMIT"][..], true),
        (&["SAVEPOINT point", INSERT, "DELETE FROM missing", "RELEASE point"], true),
        (&["BEGIN", INSERT, "DELETE FROM missing"], false),
    ] {
        let mut client = fail_commit_of_aborted_transaction();
        let results = send_script(&mut client, script).results;
        assert_eq!(results[1]["response"]["is_autocommit"], expected_autocommit);
        assert_eq!(client.execute(COUNT), if expected_autocommit { "0" } else { "1" });
    }
}

#[test]
fn script_after_a_failed_commit_runs_although_an_earlier_response_was_lost() {
    let mut client = fail_commit_of_aborted_transaction();
    let baton = client.baton.clone();
    send_script(&mut client, &["SELECT 2"]);
    client.baton = baton;
    send_script(&mut client, &[INSERT]);
    assert_eq!(client.open_stream().execute(COUNT), "1");
}

#[test]
fn baton_of_a_failed_commit_runs_one_script() {
    let mut client = fail_commit_of_aborted_transaction();
    let baton = client.baton.clone();
    send_script(&mut client, &[INSERT]);
    client.baton = baton;
    let results = send_script(&mut client, &[INSERT]).results;
    assert_eq!(client.open_stream().execute(COUNT), "1");
    assert_starts_with(format_error(&results[0]), "BATON_REUSED");
    // The client still assumes a transaction, so only a script may run.
    assert_starts_with(client.execute_error(INSERT), "STREAM_EXPIRED");
    send_script(&mut client, &[INSERT]);
    assert_eq!(client.open_stream().execute(COUNT), "2");
}

#[test]
fn script_runs_after_the_response_to_the_second_one_was_lost() {
    let mut client = fail_commit_of_aborted_transaction();
    send_script(&mut client, &["SELECT 1"]);
    let baton = client.baton.clone();
    send_script(&mut client, &["SELECT 2"]);
    client.baton = baton;
    send_script(&mut client, &[INSERT]);
    assert_eq!(client.open_stream().execute(COUNT), "1", "the third script does not run");
}

#[test]
#[should_panic(expected = "known issue: the script gets an error that Python hides")]
fn script_runs_after_the_response_to_a_commit_was_lost() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    let baton = client.baton.clone();
    client.execute("COMMIT");
    client.baton = baton;
    send_script(&mut client, &[INSERT]);
    let row_count = client.open_stream().execute(COUNT);
    assert_eq!(row_count, "2", "known issue: the script gets an error that Python hides");
}

#[test]
fn refused_script_after_a_failed_commit_can_be_repeated() {
    let mut client = fail_commit_of_aborted_transaction();
    let batch = json!({"steps": [{"stmt": {"sql": INSERT, "want_rows": false}}]});
    let requests = json!([{"type": "batch", "batch": batch}, {"type": "get_autocommit"}]);
    client.volume.fail_next_commit(VolumeError::Overloaded("injected".to_owned()));
    assert!(client.try_send(requests.clone()).is_err());
    client.send(requests);
    assert_eq!(client.open_stream().execute(COUNT), "1");
}

#[test]
fn end_of_a_savepoint_after_a_failed_commit_leaves_the_transaction_aborted() {
    for sql in ["ROLLBACK TO point", "RELEASE point"] {
        let mut client = fail_commit_of_aborted_transaction();
        send_script(&mut client, &[sql]);
        assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
    }
}

#[test]
fn stored_statement_after_a_failed_commit_leaves_the_transaction_aborted() {
    let mut client = fail_commit_of_aborted_transaction();
    let batch = json!({"steps": [{"stmt": {"sql_id": 1, "want_rows": false}}]});
    client.send(json!([{"type": "batch", "batch": batch}, {"type": "get_autocommit"}]));
    assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
}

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
fn failed_commit_aborts_its_transaction() {
    let mut client = begin_with_orphan();
    assert_starts_with(client.execute_error("COMMIT"), "SQLITE_CONSTRAINT");
    // Knex sends no ROLLBACK, and gives the connection to its next user.
    assert_starts_with(client.execute_error(INSERT), "TRANSACTION_ABORTED");
    client.execute_all(&["BEGIN", INSERT, "COMMIT"]);
    assert_eq!(client.execute(COUNT), "1");

    let mut client = begin_with_orphan();
    let results = send_with_close(&mut client, &["COMMIT"]).results;
    assert_eq!(results[1]["response"]["is_autocommit"], false);
    assert_eq!(format_error(&results[2]), "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed");
    assert_starts_with(client.execute_error("BEGIN"), "TRANSACTION_ABORTED");
    assert_transaction_is_aborted(&mut client, "TRANSACTION_ABORTED");
    assert_eq!(client.execute(COUNT), "0");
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
fn script_of_a_transaction_never_autocommits() {
    for has_takeover in [false, true] {
        let mut client = begin_with_orphan();
        if has_takeover {
            client.simulate_takeover();
        }
        for script in
            [&["COMMIT"][..], &[INSERT], &["BEGIN", INSERT, "COMMIT"], &[INSERT, "COMMIT"]]
        {
            let results = send_script(&mut client, script).results;
            assert_eq!(results[1]["response"]["is_autocommit"], false, "{script:?}");
        }
        assert_eq!(client.open_stream().execute(COUNT), "0");
    }
}

#[test]
fn script_runs_after_a_failed_commit_if_its_client_would_hide_the_error() {
    for has_takeover in [false, true] {
        let mut client = begin_with_orphan();
        client.options.client.hides_script_errors = true;
        if has_takeover {
            client.simulate_takeover();
        }
        send_script(&mut client, &[INSERT]);
        assert_eq!(client.open_stream().execute(COUNT), "0", "it is a part of the transaction");
        send_script(&mut client, &["COMMIT"]);
        client.execute_error(INSERT);
        let script = [INSERT, "BEGIN", INSERT, "DELETE FROM missing", "COMMIT"];
        let results = send_script(&mut client, &script).results;
        assert_eq!(client.open_stream().execute(COUNT), "1");
        // A script that repairs a deferred key must not make the next COMMIT succeed.
        assert_eq!(results[1]["response"]["is_autocommit"], has_takeover);
    }
}

/// Returns a client that hides the errors of scripts, after a COMMIT that a constraint or a takeover has failed.
fn fail_commit(has_takeover: bool) -> Client {
    let mut client = begin_with_orphan();
    client.options.client.hides_script_errors = true;
    if has_takeover {
        client.simulate_takeover();
    }
    send_script(&mut client, &["COMMIT"]);
    client
}

#[test]
fn transaction_that_a_script_begins_after_a_failed_commit_stays_open() {
    for has_takeover in [false, true] {
        for (script, end, expected_count) in [
            (&["BEGIN", INSERT][..], "COMMIT", "2"),
            (&["BEGIN", INSERT], "ROLLBACK", "0"),
            (&["SAVEPOINT point", INSERT], "COMMIT", "2"),
            (&["ROLLBACK", "BEGIN", INSERT], "COMMIT", "2"),
            (&["BEGIN", "COMMIT", "BEGIN", INSERT, "DELETE FROM missing"], "COMMIT", "2"),
        ] {
            let mut client = fail_commit(has_takeover);
            send_script(&mut client, script);
            send_script(&mut client, &[INSERT]);
            assert_eq!(client.open_stream().execute(COUNT), "0", "{script:?}");
            send_script(&mut client, &[end]);
            assert_eq!(client.open_stream().execute(COUNT), expected_count, "{script:?}");
        }
    }
}

#[test]
fn script_never_autocommits_after_the_abort_of_a_transaction_that_followed_a_commit() {
    const CONFLICT: &str = "INSERT OR ROLLBACK INTO parent VALUES (1), (1)";
    let mut repaired_client = begin_with_orphan();
    repaired_client.options.client.hides_script_errors = true;
    repaired_client.execute("DELETE FROM child");
    for (mut client, script, expected_count) in [
        (fail_commit(false), &["BEGIN", INSERT, CONFLICT][..], "0"),
        (fail_commit(true), &["BEGIN", INSERT, CONFLICT], "0"),
        (fail_commit(false), &["ROLLBACK", "BEGIN", INSERT, CONFLICT], "0"),
        (repaired_client, &["COMMIT", "BEGIN", INSERT, CONFLICT], "1"),
    ] {
        send_script(&mut client, script);
        send_script(&mut client, &[INSERT]);
        assert_eq!(client.open_stream().execute(COUNT), expected_count, "{script:?}");
    }
}

#[test]
fn failed_sequence_aborts_a_transaction_that_it_has_begun_or_would_have_committed() {
    for (earlier_statements, script, is_aborted) in [
        (&[][..], "BEGIN; DELETE FROM missing; COMMIT", true),
        (&[], "SAVEPOINT point; DELETE FROM missing; RELEASE point", true),
        (&["BEGIN"], "COMMIT; BEGIN; DELETE FROM missing", true),
        (&["BEGIN"], "DELETE FROM missing; END", true),
        (
            &["BEGIN"],
            "DELETE FROM missing; CREATE TRIGGER t DELETE ON items BEGIN SELECT 1; END",
            false,
        ),
        (&["SAVEPOINT point"], "DELETE FROM missing; RELEASE point", true),
        (&["SAVEPOINT point"], "DELETE FROM missing; RELEASE point; SAVEPOINT b; RELEASE b", true),
        (&["SAVEPOINT point", "SAVEPOINT nested"], "DELETE FROM missing; RELEASE nested", false),
        (&["BEGIN", "SAVEPOINT point"], "DELETE FROM missing; RELEASE point", false),
        (&[], "BEGIN; COMMIT; DELETE FROM missing", false),
    ] {
        let mut client = Client::with_table();
        client.execute_all(earlier_statements);
        let results = client.send(json!([{"type": "sequence", "sql": script}])).results;
        assert_starts_with(format_error(&results[0]), "SQLITE_ERROR: no such table");
        match is_aborted {
            true => assert_transaction_is_aborted(&mut client, "TRANSACTION_ABORTED"),
            false => drop(client.execute(INSERT)),
        }
    }
}

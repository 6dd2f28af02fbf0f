//! Batons, and the state that a stream keeps.

use std::sync::atomic::Ordering::Relaxed;

use flotilla_engine::{Access, Volume, VolumeError};
use serde_json::{Value, json};

use crate::support::*;

const SESSION_QUERY: &str =
    "SELECT last_insert_rowid(), changes(), total_changes(), 'a' LIKE 'A', *
    FROM pragma_foreign_keys, pragma_recursive_triggers";

fn expire_streams(client: &Client) {
    client.advance_clock_until(|| client.engine.get_database_count() == 0);
}

#[track_caller]
fn assert_stream_is_lost(client: &mut Client, expected_code: &str) {
    let response = client.send_statements(&[INSERT, "COMMIT"]);
    assert_eq!((response.results.len(), &response.baton), (2, &Value::Null));
    for result in &response.results {
        assert_starts_with(format_error(result), expected_code);
    }
}

#[test]
fn idle_database_holds_no_memory() {
    let mut client = Client::with_table();
    client.execute_all(&["CREATE TEMP TABLE scratch(value)", "BEGIN", INSERT]);
    client.open_stream().execute(COUNT);
    assert!(client.engine.get_memory_bytes() > 0);
    expire_streams(&client);
    wait_until(|| client.engine.get_memory_bytes() == 0);
}

#[test]
fn only_a_request_inside_a_transaction_is_reported_and_before_it_runs() {
    let mut client = Client::with_table();
    client.execute(COUNT);
    client.execute_all(&["BEGIN", INSERT]);
    assert_eq!(client.continuation_count.load(Relaxed), 0);
    let job_guard = client.platform.job_lock.write();
    let commit = client.start(build_requests(&["COMMIT"]));
    assert_eq!(client.continuation_count.load(Relaxed), 1);
    drop(job_guard);
    client.baton = wait_for(commit).unwrap().baton;
    assert_eq!(client.execute(COUNT), "1");
    assert_eq!(client.continuation_count.load(Relaxed), 1);
}

#[test]
fn session_survives_expiry_and_takeover() {
    let mut client = Client::with_table();
    client.execute_all(&[
        INSERT,
        "INSERT INTO items VALUES (1), (2)",
        "PRAGMA foreign_keys = OFF",
        "PRAGMA recursive_triggers = ON",
        "PRAGMA case_sensitive_like = ON",
    ]);
    assert_eq!(client.execute(SESSION_QUERY), "3,2,3,0,0,1");
    expire_streams(&client);
    assert_eq!(client.execute(SESSION_QUERY), "3,2,3,0,0,1");
    client.simulate_takeover();
    assert_eq!(client.execute(SESSION_QUERY), "3,2,3,0,0,1");
    client.execute("DELETE FROM items WHERE 0");
    assert_eq!(client.execute(SESSION_QUERY), "3,0,3,0,0,1");
}

#[test]
fn no_state_leaks_to_the_next_stream() {
    let client = Client::with_table();
    let query = format!(
        "{SESSION_QUERY}, pragma_query_only, pragma_secure_delete, pragma_defer_foreign_keys,
         pragma_count_changes, pragma_analysis_limit, (SELECT count(*) FROM temp.sqlite_master)"
    );
    let read_state = || {
        let response = client.open_stream().send_statements(&[&query, "PRAGMA temp.user_version"]);
        response.results.iter().map(format_rows).collect::<Vec<_>>()
    };
    let initial_state = read_state();
    for sql in [
        INSERT,
        "PRAGMA foreign_keys = OFF",
        "EXPLAIN PRAGMA recursive_triggers = ON",
        "PRAGMA case_sensitive_like = ON",
        "PRAGMA query_only = ON",
        "PRAGMA secure_delete = ON",
        "PRAGMA defer_foreign_keys = ON",
        "PRAGMA count_changes = ON",
        "PRAGMA analysis_limit = 5",
        "PRAGMA temp.user_version = 5",
        "CREATE TEMP VIEW items AS SELECT 1",
        "CREATE TABLE TEMP.scratch(value)",
        "CREATE VIRTUAL TABLE temp.scratch USING fts5(value)",
        "CREATE TEMP TRIGGER scratch AFTER INSERT ON items BEGIN SELECT 1; END",
        "CREATE TRIGGER temp.scratch AFTER INSERT ON main.items BEGIN SELECT 1; END",
        "ANALYZE temp",
    ] {
        let mut requests = build_requests(&[sql, "SELECT 1"]);
        requests.as_array_mut().unwrap().push(json!({"type": "close"}));
        format_rows(&client.open_stream().send(requests).results[0]);
        assert_eq!(read_state(), initial_state, "{sql}");
    }
}

#[test]
fn lost_transaction_never_autocommits() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    for _ in 0..2 {
        client.simulate_takeover();
        assert_starts_with(client.execute_error(INSERT), "STREAM_EXPIRED");
    }
    assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
    client.execute("BEGIN");
    expire_streams(&client);
    assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
    assert_eq!(client.execute(COUNT), "0");
}

#[test]
fn failed_request_aborts_its_transaction_without_an_http_error() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    client.volume.fail_next_commit(VolumeError::Failed("injected".to_owned()));
    assert_eq!(client.execute_error("COMMIT"), "SQLITE_IOERR: injected");
    assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
    assert_eq!(client.execute(COUNT), "0");
}

#[test]
fn lost_temporary_table_does_not_uncover_the_main_one() {
    let mut client = Client::with_table();
    client.execute_all(&["CREATE TEMP TABLE items(value)", INSERT]);
    assert_eq!(client.execute(COUNT), "1");
    client.simulate_takeover();
    assert_stream_is_lost(&mut client, "STREAM_EXPIRED");
    client.execute_all(&["CREATE TEMP TABLE items(value)", "BEGIN"]);
    client.simulate_takeover();
    let response = client.send_statements(&["ROLLBACK", INSERT]);
    assert_starts_with(format_error(&response.results[1]), "STREAM_EXPIRED");
    assert_stream_is_lost(&mut client, "STREAM_EXPIRED");
    client.execute_all(&["CREATE TEMP TABLE items(value)", "DROP TABLE temp.items"]);
    client.simulate_takeover();
    assert_eq!(client.execute(COUNT), "0");
}

#[test]
fn consumed_baton_never_runs_again() {
    let mut client = Client::with_table();
    client.execute("SELECT 1");
    for statements in [&[INSERT][..], &["BEGIN", INSERT]] {
        let mut replay = client.clone();
        client.execute_all(statements);
        assert_stream_is_lost(&mut replay, "BATON_REUSED");
    }
    for requests in [
        build_requests(&[INSERT]),
        json!([{"type": "execute", "stmt": {"sql": "COMMIT"}}, {"type": "close"}]),
    ] {
        let mut replay = client.clone();
        client.send(requests);
        assert_starts_with(replay.execute_error(INSERT), "BATON_REUSED");
        assert_transaction_is_aborted(&mut replay, "STREAM_EXPIRED");
    }
    assert_eq!(client.execute(COUNT), "3");
}

#[test]
fn rollback_after_a_lost_response_ends_its_transaction() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    client.clone().execute(COUNT);
    for _ in 0..2 {
        client.send_statements(&["ROLLBACK"]);
    }
    client.send(json!([{"type": "close"}]));
    assert!(!client.engine.has_open_transaction(client.volume.get_id()));
}

#[test]
#[should_panic(expected = "known issue: the ROLLBACK has the baton of another stream")]
fn rollback_after_a_lost_response_and_a_statement_ends_its_transaction() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    client.clone().execute(COUNT);
    assert_starts_with(client.execute_error(INSERT), "BATON_REUSED");
    client.execute("ROLLBACK");
    assert!(
        !client.engine.has_open_transaction(client.volume.get_id()),
        "known issue: the ROLLBACK has the baton of another stream"
    );
}

#[test]
fn rollback_with_a_used_baton_succeeds_and_its_stream_continues() {
    for (lost_sql, expected_count) in [(INSERT, "0"), ("COMMIT", "1")] {
        for is_described in [false, true] {
            let mut client = Client::with_table();
            client.execute_all(&["BEGIN", INSERT]);
            client.clone().execute(lost_sql);
            if is_described {
                let results = client.send(json!([{"type": "describe", "sql": "ROLLBACK"}])).results;
                assert_eq!(results[0]["type"], "ok");
                assert_starts_with(client.execute_error(INSERT), "STREAM_EXPIRED");
            }
            client.execute("ROLLBACK");
            assert!(!client.engine.has_open_transaction(client.volume.get_id()));
            client.execute("BEGIN IMMEDIATE");
            assert_eq!(client.execute(COUNT), expected_count);
        }
    }
}

#[test]
fn transaction_that_is_given_up_during_its_request_ends_with_that_request() {
    let close = json!([{"type": "close"}]);
    for (prefix, requests) in
        [("", build_requests(&["ROLLBACK"])), ("", close.clone()), ("~", close)]
    {
        let mut client = Client::with_table();
        client.execute_all(&["BEGIN", INSERT]);
        let (platform, mut lost_client) = (client.platform.clone(), client.clone());
        let job_guard = platform.job_lock.write();
        let lost_request = client.start(build_requests(&[INSERT]));
        client.baton = json!(format!("{prefix}{}", client.baton.as_str().unwrap()));
        let request = client.start(requests);
        drop(job_guard);
        wait_for(request).unwrap();
        lost_client.baton = wait_for(lost_request).unwrap().baton;
        assert!(!client.engine.has_open_transaction(client.volume.get_id()));
        lost_client.execute_error("COMMIT");
        assert_eq!(client.open_stream().execute(COUNT), "0");
    }
}

#[test]
fn late_duplicate_of_a_rollback_leaves_the_next_transaction_open() {
    for statements in [&["ROLLBACK"][..], &["ROLLBACK", "BEGIN"]] {
        let mut client = Client::with_table();
        client.execute("BEGIN");
        let duplicate = client.clone();
        client.execute_all(statements);
        duplicate.clone().send_statements(statements);
        client.execute_all(&["SAVEPOINT point", INSERT]);
        duplicate.clone().send_statements(statements);
        client.execute("COMMIT");
        assert_eq!(client.execute(COUNT), "1");
    }
}

#[test]
fn late_duplicate_at_a_new_owner_replaces_neither_the_stream_nor_its_used_batons() {
    let mut client = Client::with_table();
    client.execute(COUNT);
    let write_baton = client.baton.clone();
    client.execute(INSERT);
    let read_baton = client.baton.clone();
    client.execute_all(&["BEGIN", COUNT]);
    client.simulate_takeover();
    Client { baton: read_baton, ..client.clone() }.execute_all(&["BEGIN", COUNT]);
    assert_stream_is_lost(&mut Client { baton: write_baton, ..client.clone() }, "BATON_REUSED");
    // The duplicate's transaction has another snapshot than the client has seen.
    assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
    assert!(!client.engine.has_open_transaction(client.volume.get_id()));
    assert_eq!(client.execute(COUNT), "1");
}

#[test]
fn baton_is_bound_to_its_database_and_access() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    for mut other_client in [
        Client { baton: client.baton.clone(), ..client.open_database(2) },
        Client { access: Access::ReadOnly, ..client.clone() },
        Client { baton: json!("invalid"), ..client.clone() },
    ] {
        let result = other_client.try_send(build_requests(&["COMMIT"]));
        assert_eq!(get_refusal(result), "BATON_INVALID");
    }
    client.execute("ROLLBACK");
}

#[test]
fn refused_request_does_not_consume_its_baton() {
    let mut client = Client { access: Access::ReadOnly, ..Client::with_table() };
    client.send(json!([{"type": "store_sql", "sql_id": 1, "sql": COUNT}]));
    assert_eq!(get_refusal(client.try_send(build_requests(&[INSERT]))), "FORBIDDEN");
    let response = client.send(json!([{"type": "execute", "stmt": {"sql_id": 1}}]));
    assert_eq!(format_rows(&response.results[0]), "0");
}

/// The serverless client sends this after a failed statement, and ignores its error.
#[test]
fn check_of_autocommit_does_not_hide_the_loss_of_temporary_objects() {
    let mut client = Client::with_table();
    client.execute("CREATE TEMP TABLE scratch(value)");
    client.simulate_takeover();
    let results = client.send(json!([{"type": "get_autocommit"}])).results;
    assert_eq!(results[0]["response"]["is_autocommit"], true);
    let response = client.send(json!([{"type": "execute", "stmt": {"sql": COUNT}}]));
    assert_starts_with(format_error(&response.results[0]), "STREAM_EXPIRED");
    assert!(response.baton.is_null());
}

//! Cancellations and timeouts of statements that are too short for a periodic progress check.

use std::sync::mpsc;
use std::time::Duration;

use flotilla_engine::{EngineConfig, Volume};
use serde_json::Value;

use crate::support::platform::TOKIO;
use crate::support::*;

const STATEMENT_TIMEOUT: Duration = Duration::from_millis(100);

/// Returns the result of `sql`, if a cancellation has counted it.
fn race_with_cancellation(client: &mut Client, sql: &str) -> Option<Value> {
    let request = TOKIO.spawn(client.start(build_requests(&[sql])));
    let mut is_counted = false;
    while !is_counted && !request.is_finished() {
        is_counted = client.engine.cancel_statements(client.volume.get_id(), None) == 1;
        std::thread::yield_now();
    }
    let mut response = wait_for(request).unwrap().unwrap();
    client.baton = response.baton;
    is_counted.then(|| response.results.remove(0))
}

fn assert_page_wait_is_interrupted(interrupt: fn(&Client), expected_code: &str) {
    for is_in_transaction in [false, true] {
        let mut client = create_client(EngineConfig {
            statement_timeout: STATEMENT_TIMEOUT,
            ..Default::default()
        });
        client.execute("INSERT INTO items SELECT zeroblob(3000) FROM generate_series(1, 100)");
        client.execute(if is_in_transaction { "BEGIN" } else { "SELECT 1" });
        let operator = client.open_stream();
        client.volume.set_read_hook(Some(Box::new(move || interrupt(&operator))));
        let error = client.execute_error("DELETE FROM items WHERE rowid = 50");
        client.volume.set_read_hook(None);
        assert_starts_with(error, expected_code);
        if is_in_transaction {
            assert_transaction_is_aborted(&mut client, expected_code);
        }
        assert_eq!(client.execute(COUNT), "100");
    }
}

#[test]
fn statement_that_is_cancelled_during_a_page_wait_has_no_effect() {
    assert_page_wait_is_interrupted(
        |client| _ = client.engine.cancel_statements(client.volume.get_id(), None),
        "STATEMENT_CANCELLED",
    );
}

#[test]
fn statement_that_times_out_during_a_page_wait_has_no_effect() {
    assert_page_wait_is_interrupted(
        |client| client.platform.advance_clock(STATEMENT_TIMEOUT),
        "STATEMENT_TIMEOUT",
    );
}

#[test]
fn statement_either_commits_or_counts_as_cancelled() {
    for table in ["items", "staged"] {
        let (mut client, mut commit_count) = (Client::with_table(), 0);
        client.execute("CREATE TEMP TABLE staged(value)");
        let insert = format!("INSERT INTO {table} VALUES (1)");
        for (earlier_statements, sql) in
            [(&[][..], &*insert), (&["BEGIN", &insert], "COMMIT"), (&["BEGIN"], &insert)]
                .repeat(100)
        {
            client.execute_all(earlier_statements);
            let Some(result) = race_with_cancellation(&mut client, sql) else {
                client.send_statements(&["COMMIT"]);
                commit_count += 1;
                continue;
            };
            assert_starts_with(format_error(&result), "STATEMENT_CANCELLED");
            if !earlier_statements.is_empty() {
                assert_transaction_is_aborted(&mut client, "STATEMENT_CANCELLED");
            }
        }
        let row_count = client.execute(&format!("SELECT count(*) FROM {table}"));
        assert_eq!(row_count, commit_count.to_string());
    }
}

/// Cancels `sql` at each of its reads of the clock in turn, of which the last follows its last opcode.
/// `state_query` shows its effect.
fn assert_cancellation_is_atomic(setup: &[&str], sql: &str, state_query: &str) {
    let mut cancellation_count = 0;
    for read_index in 0.. {
        let mut client = Client::with_table();
        client.execute_all(setup);
        let initial_state = client.execute(state_query);
        let (operator, (sender, receiver)) = (client.open_stream(), mpsc::channel());
        let mut read_indexes = 0..;
        *client.platform.clock_hook.lock() = Some(Box::new(move || {
            if read_indexes.next() == Some(read_index) {
                let count = operator.engine.cancel_statements(operator.volume.get_id(), None);
                sender.send(count).unwrap();
            }
        }));
        let result = client.send_statements(&[sql]).results.remove(0);
        client.platform.clock_hook.lock().take();
        let Ok(count) = receiver.try_recv() else { break };
        cancellation_count += count;
        let has_effect = client.execute(state_query) != initial_state;
        assert_eq!(has_effect, count == 0, "{sql}, cancelled at read {read_index}: {result}");
        match count {
            0 => assert_eq!(result["type"], "ok", "{result}"),
            _ => assert_starts_with(format_error(&result), "STATEMENT_CANCELLED"),
        }
    }
    assert_ne!(cancellation_count, 0, "no cancellation has counted {sql}");
}

#[test]
fn cancelled_pragma_has_no_effect() {
    for (sql, state_query) in [
        ("PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys"),
        ("PRAGMA foreign_keys = NO", "PRAGMA foreign_keys"),
        ("EXPLAIN PRAGMA recursive_triggers = ON", "PRAGMA recursive_triggers"),
        ("PRAGMA case_sensitive_like = ON", "SELECT 'a' LIKE 'A'"),
        ("PRAGMA analysis_limit(5)", "PRAGMA analysis_limit"),
        ("PRAGMA user_version = 1", "PRAGMA user_version"),
        ("PRAGMA temp.user_version = 1", "PRAGMA temp.user_version"),
    ] {
        assert_cancellation_is_atomic(&[INSERT], sql, state_query);
    }
}

#[test]
fn cancelled_optimization_has_no_effect() {
    let setup = ["CREATE INDEX by_value ON items(value)", INSERT];
    assert_cancellation_is_atomic(&setup, "PRAGMA optimize", "SELECT count(*) FROM sqlite_schema");
}

#[test]
fn cancelled_vacuum_has_no_effect() {
    let setup = ["INSERT INTO items VALUES (zeroblob(20000))", "DELETE FROM items"];
    assert_cancellation_is_atomic(&setup, "VACUUM", "PRAGMA page_count");
}

//! After any failure, the stream and SQLite agree on the transaction, which commits whole or not at all.

use flotilla_engine::{Endpoint, EngineConfig, MemoryLimits};
use futures::FutureExt;
use serde_json::json;

use crate::support::*;

/// About 1 MB of distinct terms, which stay in memory until a savepoint or the commit.
const INSERT_DOCUMENT: &str = "INSERT INTO documents
    SELECT group_concat(hex(randomblob(50)), ' ') FROM generate_series(1, 4000)";

fn create_segments(client: &mut Client) {
    client.execute("CREATE VIRTUAL TABLE documents USING fts4(body)");
    client.execute_all(&[INSERT_DOCUMENT; 12]);
}

/// Makes the timeout pass at the progress check with the index `check_index`, and returns the result.
fn execute_with_timeout(client: &mut Client, sql: &str, check_index: usize) -> serde_json::Value {
    client.platform.schedule_clock_advance(check_index, EngineConfig::default().statement_timeout);
    let result = client.send_statements(&[sql]).results.remove(0);
    client.platform.schedule_clock_advance(0, std::time::Duration::ZERO);
    result
}

#[test]
fn commit_or_release_that_passes_a_limit_aborts_its_transaction() {
    let mut client = Client::with_table();
    client.execute("CREATE VIRTUAL TABLE documents USING fts5(body, content = '')");
    client.volume.set_max_size(100_000);
    for end in ["RELEASE outermost", "COMMIT"] {
        client.execute_all(&["SAVEPOINT outermost", INSERT, INSERT_DOCUMENT]);
        assert_starts_with(client.execute_error(end), "SQLITE_FULL");
        assert_transaction_is_aborted(&mut client, "SQLITE_FULL");
        assert_eq!(client.execute(COUNT), "0");
    }
}

#[test]
fn description_at_the_memory_limit_commits_no_part_of_a_transaction() {
    let memory = MemoryLimits { max_bytes_per_database: 4 << 20, ..Default::default() };
    let mut client = create_client(EngineConfig { memory, ..Default::default() });
    client.execute(&format!("CREATE VIEW large AS SELECT '{}'", "a".repeat(200_000)));
    // After this rollback, the description must read the schema again.
    client.execute_all(&[
        "BEGIN",
        INSERT,
        "SAVEPOINT point",
        "CREATE TABLE t(a)",
        "ROLLBACK TO point",
    ]);
    let mut other = client.open_stream();
    let sql = "a".repeat(10_000);
    let mut store_texts = (0..)
        .map(|sql_id| other.send(json!([{"type": "store_sql", "sql_id": sql_id, "sql": sql}])));
    store_texts.find(|response| response.results[0]["type"] == "error");
    // Enough to start reading the schema, but not for the view's text.
    other.send((0..10).map(|sql_id| json!({"type": "close_sql", "sql_id": sql_id})).collect());
    let response = client.send(json!([{"type": "describe", "sql": COUNT}]));
    assert_starts_with(format_error(&response.results[0]), "SQLITE_NOMEM");
    other.send(json!([{"type": "close"}]));
    assert_transaction_is_aborted(&mut client, "SQLITE_NOMEM");
    assert_eq!(client.execute(COUNT), "0");
}

#[test]
fn interrupted_optimization_leaves_no_transaction() {
    let mut client = Client::with_table();
    create_segments(&mut client);
    for check_index in 1..=12 {
        let sql = "SELECT optimize(documents) FROM documents LIMIT 1";
        let result = execute_with_timeout(&mut client, sql, check_index);
        assert_starts_with(format_error(&result), "STATEMENT_TIMEOUT");
        client.execute(INSERT);
        client.send(json!([{"type": "close"}]));
        assert_eq!(client.execute(COUNT), check_index.to_string());
    }
}

#[test]
fn interrupted_optimization_commits_no_incomplete_index() {
    let mut client = Client::with_table();
    create_segments(&mut client);
    let count_blocks = "SELECT count(*) FROM documents_segments";
    let block_count = client.execute(count_blocks);
    for check_index in 1..=40 {
        client.execute("BEGIN");
        let sql = "SELECT optimize(documents) FROM documents LIMIT 1";
        let result = execute_with_timeout(&mut client, sql, check_index);
        assert_starts_with(format_error(&result), "STATEMENT_TIMEOUT");
        client.send_statements(&["COMMIT", "ROLLBACK"]);
        assert_eq!(client.execute(count_blocks), block_count, "{check_index}");
    }
}

#[test]
fn query_stops_at_its_timeout_after_a_commit_of_its_own() {
    let mut client = Client::new();
    client.execute("CREATE VIRTUAL TABLE documents USING fts4(body)");
    client.execute("INSERT INTO documents VALUES ('first')");
    client.execute("INSERT INTO documents VALUES ('second')");
    let sql = "SELECT optimize(documents), (SELECT max(value) FROM generate_series(1, 1e7))
               FROM documents LIMIT 1";
    let result = execute_with_timeout(&mut client, sql, 100);
    assert_starts_with(format_error(&result), "STATEMENT_TIMEOUT");
}

/// The Rust client sends these requests for a statement that was prepared before its transaction began.
#[test]
fn close_that_would_silently_end_a_transaction_aborts_it() {
    for (statements, expected_code) in [
        (&[INSERT][..], "STREAM_EXPIRED"),
        (&["ROLLBACK", "SAVEPOINT point", INSERT], "STREAM_EXPIRED"),
        (&["ROLLBACK", "BEGIN", INSERT, "SELECT * FROM missing"], "TRANSACTION_ABORTED"),
    ] {
        let mut client = Client::with_table();
        client.execute_all(&["BEGIN", INSERT]);
        for statements in [statements, &[INSERT]] {
            let mut requests = build_requests(statements);
            let closing_requests = [json!({"type": "get_autocommit"}), json!({"type": "close"})];
            requests.as_array_mut().unwrap().extend(closing_requests);
            assert_eq!(client.send(requests).results.last().unwrap()["type"], "error");
        }
        client.open_stream().execute("INSERT INTO items VALUES (2)");
        assert_transaction_is_aborted(&mut client, expected_code);
        assert_eq!(client.execute("SELECT * FROM items"), "2");
    }
}

/// The Rust and Python clients send a statement with RETURNING this way.
#[test]
fn conflict_clause_of_a_single_statement_cursor_aborts_the_transaction() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    let sql = "INSERT OR ROLLBACK INTO items(rowid) VALUES (1) RETURNING rowid";
    let body = json!({"baton": client.baton, "batch": {"steps": [{"stmt": {"sql": sql}}]}});
    let outcome = wait_for(client.start_body(Endpoint::Cursor, body.to_string())).unwrap();
    let response = outcome.response.unwrap();
    let mut entries =
        serde_json::Deserializer::from_slice(&response).into_iter::<serde_json::Value>();
    client.baton = entries.next().unwrap().unwrap()["baton"].take();
    assert_transaction_is_aborted(&mut client, "TRANSACTION_ABORTED");
    assert_eq!(client.execute(COUNT), "0");
}

#[test]
fn conflict_clause_aborts_the_transaction_until_rollback_or_begin() {
    let conflict = "INSERT OR ROLLBACK INTO items(rowid) VALUES (1)";
    for start in ["BEGIN", "SAVEPOINT point"] {
        let mut client = Client::with_table();
        let results = client.send_statements(&[start, INSERT, conflict, INSERT]).results;
        assert_starts_with(format_error(&results[3]), "TRANSACTION_ABORTED");
        assert_transaction_is_aborted(&mut client, "TRANSACTION_ABORTED");
        client.send_statements(&[start, INSERT, conflict]);
        client.execute_all(&["BEGIN", "INSERT INTO items VALUES (2)", "COMMIT"]);
        // Outside a transaction it fails only its statement.
        assert_starts_with(client.execute_error(conflict), "SQLITE_CONSTRAINT");
        assert_eq!(client.execute("SELECT * FROM items"), "2");
    }
}

#[test]
fn begin_that_times_out_leaves_an_aborted_transaction() {
    let statement_timeout = std::time::Duration::ZERO;
    let config = flotilla_engine::EngineConfig { statement_timeout, ..Default::default() };
    let mut client = Client::with_config(config);
    assert_starts_with(client.execute_error("BEGIN"), "STATEMENT_TIMEOUT");
    let results = client.send(json!([{"type": "get_autocommit"}])).results;
    assert_eq!(results[0]["response"]["is_autocommit"], false);
    client.execute("ROLLBACK");
}

#[test]
fn timeout_before_a_begin_leaves_an_aborted_transaction() {
    let statement_timeout = std::time::Duration::ZERO;
    let config = flotilla_engine::EngineConfig { statement_timeout, ..Default::default() };
    let client = Client::with_config(config);
    for (script, is_aborted) in [
        ("PRAGMA foreign_keys = OFF; BEGIN", true),
        ("SELECT 1; SAVEPOINT a; SAVEPOINT b; RELEASE b", true),
        ("SELECT 1; BEGIN; SELECT 2; COMMIT", false),
        ("SELECT 1; SAVEPOINT a; SAVEPOINT b; RELEASE a", false),
    ] {
        let steps = Vec::from_iter(script.split("; ").enumerate().map(|(index, sql)| {
            let condition = index.checked_sub(1).map(|step| json!({"type": "ok", "step": step}));
            json!({"stmt": {"sql": sql}, "condition": condition})
        }));
        let batch = json!({"type": "batch", "batch": {"steps": steps}});
        for request in [json!({"type": "sequence", "sql": script}), batch] {
            let results =
                client.open_stream().send(json!([request, {"type": "get_autocommit"}])).results;
            assert_eq!(results[1]["response"]["is_autocommit"], !is_aborted, "{request}");
        }
    }
}

#[test]
fn alteration_fails_if_loading_the_statistics_rolls_it_back() {
    for column_count in (700..1100).step_by(25) {
        let mut client = Client::with_table();
        for index in 0..30 {
            client.execute_all(&[
                &format!("CREATE TABLE table{index}(a UNIQUE, b UNIQUE)"),
                &format!("INSERT INTO table{index} SELECT value, hex(sha256(value)) FROM generate_series(1, 100)"),
            ]);
        }
        let columns = (0..column_count).map(|index| {
            format!("answer_to_question_{index:04} TEXT NOT NULL DEFAULT 'unanswered'")
        });
        client.execute_all(&[
            &format!("CREATE TABLE surveys({})", Vec::from_iter(columns).join(", ")),
            "ANALYZE",
        ]);
        let page_count: u64 = client.execute("PRAGMA page_count").parse().unwrap();
        client.volume.set_max_size((page_count + 3) * 4096);
        let result = &client.send_statements(&["ALTER TABLE surveys ADD remark TEXT"]).results[0];
        match result["type"] == "ok" {
            true => drop(client.execute("SELECT remark FROM surveys")),
            false => assert_starts_with(format_error(result), "SQLITE_FULL"),
        }
    }
}

#[test]
fn alter_column_commits_nothing_after_loading_the_statistics_has_rolled_back() {
    for row_count in 5..15 {
        let mut client = Client::with_table();
        for index in 0..8 {
            client.execute_all(&[
                &format!("CREATE TABLE table{index}(a UNIQUE, b UNIQUE)"),
                &format!("INSERT INTO table{index} SELECT value, hex(sha256(value)) FROM generate_series(1, 100)"),
            ]);
        }
        client.execute_all(&[
            "CREATE TABLE accounts AS SELECT 9007199254740993 AS number",
            "ANALYZE",
        ]);
        let page_count: u64 = client.execute("PRAGMA page_count").parse().unwrap();
        client.volume.set_max_size(page_count * 4096);
        let response = client.send_statements(&[
            "BEGIN",
            &format!(
                "INSERT INTO items SELECT zeroblob(3000) FROM generate_series(1, {row_count})"
            ),
            "UPDATE accounts SET number = CAST(number AS TEXT)",
            "ALTER TABLE accounts ALTER number TO number TEXT",
            "ROLLBACK",
        ]);
        if response.results[3]["type"] != "ok" {
            assert_starts_with(format_error(&response.results[3]), "SQLITE_FULL");
        }
        assert_eq!(client.execute("SELECT number FROM accounts"), "9007199254740993");
    }
}

#[test]
fn rollback_to_a_savepoint_that_times_out_aborts_its_transaction() {
    let mut client = Client::with_table();
    client.execute("INSERT INTO items SELECT zeroblob(3000) FROM generate_series(1, 200)");
    let mut timeout_count = 0;
    for check_index in 1..=20 {
        client.execute_all(&[
            "BEGIN",
            "SAVEPOINT point",
            "UPDATE items SET value = randomblob(3000)",
        ]);
        let result = execute_with_timeout(&mut client, "ROLLBACK TO point", check_index);
        if result["type"] == "ok" {
            client.execute("ROLLBACK");
        } else {
            assert_transaction_is_aborted(&mut client, "STATEMENT_TIMEOUT");
            timeout_count += 1;
        }
    }
    assert_ne!(timeout_count, 0);
}

#[test]
fn drop_column_survives_a_timeout_at_each_progress_check() {
    let mut client = Client::new();
    let columns = Vec::from_iter((0..1500).map(|index| format!("c{index}")));
    client.execute(&format!("CREATE TABLE wide({})", columns.join(",")));
    for check_index in 1.. {
        let result = execute_with_timeout(&mut client, "ALTER TABLE wide DROP c0", check_index);
        if result["type"] == "ok" {
            break;
        }
        assert_starts_with(format_error(&result), "STATEMENT_TIMEOUT");
    }
    assert_eq!(client.execute("SELECT count(*) FROM pragma_table_info('wide')"), "1499");
}

#[test]
fn rtree_finds_its_rows_after_a_timeout_in_its_connection() {
    let mut client = Client::with_table();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE places USING rtree(id, x0, x1, +name)",
        "INSERT INTO places VALUES (1, 0, 1, 'a')",
        "ANALYZE",
        "DELETE FROM sqlite_stat1",
        // The table scans these rows when it is connected.
        "INSERT INTO sqlite_stat1 SELECT 't' || value, NULL, format('%-1000s', 1) FROM generate_series(1, 500)",
    ]);
    let mut timeout_count = 0;
    // The rename makes the query connect the table again.
    let script = "ALTER TABLE items RENAME value TO value; SELECT count(*) FROM places";
    for check_index in 1.. {
        client.execute("BEGIN");
        let timeout = EngineConfig::default().statement_timeout;
        client.platform.schedule_clock_advance(check_index, timeout);
        let result = client.send(json!([{"type": "sequence", "sql": script}])).results.remove(0);
        client.platform.schedule_clock_advance(0, std::time::Duration::ZERO);
        if result["type"] == "ok" {
            break;
        }
        let lookup =
            client.send_statements(&["SELECT name FROM places WHERE id = 1"]).results.remove(0);
        if lookup["type"] == "ok" {
            assert_eq!(format_rows(&lookup), "a", "check {check_index}");
            timeout_count += 1;
        }
        client.execute("ROLLBACK");
    }
    assert_ne!(timeout_count, 0);
}

/// It takes under a second, and minutes with a search for the COMMIT after each failed step.
#[test]
fn batch_with_many_failed_steps_takes_linear_time() {
    let mut client = Client::with_table();
    let padded_query = format!("{}SELECT 1", "/**/".repeat(1_000_000));
    let mut texts = vec!["BEGIN TRANSACTION"];
    texts.extend(["SELECT missing"; 10_000]);
    texts.extend([&padded_query, INSERT, "COMMIT"]);
    let mut steps: Vec<_> = texts.iter().map(|sql| json!({"stmt": {"sql": sql}})).collect();
    let condition = json!({"type": "not", "cond": {"type": "ok", "step": steps.len() - 1}});
    steps.push(json!({"stmt": {"sql": "ROLLBACK"}, "condition": condition}));
    let batch = json!({"type": "batch", "batch": {"steps": steps}});
    let mut response = client.start(json!([batch, {"type": "get_autocommit"}, {"type": "close"}]));
    wait_until(|| (&mut response).now_or_never().is_some());
    assert_eq!(client.execute(COUNT), "1");
}

//! The limits of docs/limits.md.

use std::time::Duration;

use flotilla_engine::{EngineConfig, MemoryLimits, Volume};
use futures::FutureExt;
use serde_json::json;

use crate::support::*;

const ENDLESS_ROWS: &str =
    "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers)";
const MIB: usize = 1 << 20;

fn create_client_with_little_memory() -> Client {
    let memory = MemoryLimits {
        max_bytes_per_database: 16 * MIB,
        burst_pool_bytes: 32 * MIB,
        burst_reserve_bytes: 32 * MIB / 3,
        ..Default::default()
    };
    create_client(EngineConfig { memory, ..Default::default() })
}

/// Sends `statements`, and advances the clock past the time limit while they run.
fn send_until_timeout(client: &mut Client, statements: &[&str]) -> Response {
    let yield_count = client.platform.get_yield_count();
    let response = client.start(build_requests(statements));
    wait_until(|| client.platform.get_yield_count() > yield_count + 10);
    client.platform.advance_clock(EngineConfig::default().statement_timeout);
    wait_for(response).inspect(|response| client.baton = response.baton.clone()).unwrap()
}

#[test]
fn statements_do_not_run_behind_a_begin_or_pragma_without_memory() {
    for first_sql in ["BEGIN", "SAVEPOINT a", "PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys(0)"]
    {
        let mut client = create_client_with_little_memory();
        // The database is throttled, and its idle connection needs burst memory for its schema.
        for index in 0..30 {
            client.execute(&format!("CREATE VIEW v{index} AS SELECT {}", ["1"; 1500].join(",")));
        }
        client.execute_error("SELECT length(randomblob(20000000))");
        client.execute(COUNT);
        let mut writers = [2, 3].map(|database_id| client.open_database(database_id));
        for writer in &mut writers {
            let sql = "CREATE TABLE t AS SELECT zeroblob(100000) FROM generate_series(1, 110)";
            writer.execute_all(&["BEGIN", sql]);
        }
        let result = client.try_send(build_requests(&[first_sql, INSERT]));
        writers.iter_mut().for_each(|writer| writer.execute_all(&["ROLLBACK"]));
        assert_eq!(client.execute(COUNT), "0", "{first_sql}");
        assert_eq!(get_refusal(result), "OUT_OF_MEMORY");
    }
}

/// Here the INSERT would get its memory, since only the first statement is large.
#[test]
fn small_statement_does_not_run_behind_a_savepoint_without_memory() {
    let mut client = create_client_without_burst_memory("SELECT 1");
    let savepoint = format!("SAVEPOINT {}", "a".repeat(600_000));
    let result = client.try_send(build_requests(&[&savepoint, INSERT]));
    assert_eq!(client.open_stream().execute(COUNT), "0");
    assert_eq!(get_refusal(result), "OUT_OF_MEMORY");
    client.execute(INSERT);
}

#[test]
fn reading_pragma_without_memory_fails_only_its_statement() {
    let mut client = create_client_with_little_memory();
    client.execute("CREATE TABLE t (size CHECK (length(randomblob(size)) > 0))");
    client
        .execute_all(&["PRAGMA ignore_check_constraints = ON", "INSERT INTO t VALUES (20000000)"]);
    client.execute_all(&["PRAGMA ignore_check_constraints = OFF", "CREATE TEMP TABLE notes (a)"]);
    for sql in ["PRAGMA integrity_check", "PRAGMA main.quick_check(10)"] {
        assert_starts_with(client.execute_error(sql), "SQLITE_NOMEM");
        assert_eq!(client.execute("SELECT count(*) FROM notes"), "0");
    }
}

#[test]
fn full_text_flush_without_memory_aborts_its_transaction() {
    // The sizes decide which allocation of the flush fails.
    for word_count in [10, 410, 810, 1210] {
        let mut client = create_client_with_little_memory();
        let insert = "INSERT INTO documents VALUES ('needle'), ('needle')";
        client.execute("CREATE VIRTUAL TABLE documents USING fts5(body)");
        client.execute("INSERT INTO documents (documents, rank) VALUES ('pgsz', 32000)");
        let large_insert = "INSERT INTO items SELECT zeroblob(100000) FROM generate_series(1, 30)";
        let words: String = (0..word_count).map(|index| format!("w{index} ")).collect();
        let first_insert = format!("INSERT INTO documents VALUES ('{words}'), ('needle')");
        // The first `insert` compiles the statements of the flush.
        client.execute_all(&[insert, "BEGIN", large_insert, &first_insert]);
        client.open_stream().execute_error("SELECT length(randomblob(20000000))");
        let sql = "CREATE TABLE t AS SELECT zeroblob(100000) FROM generate_series(1, 100)";
        let mut holders = [2, 3].map(|database_id| client.open_database(database_id));
        holders.iter_mut().for_each(|holder| holder.execute_all(&["BEGIN", sql]));
        client.send_statements(&[insert]);
        holders.iter_mut().for_each(|holder| holder.execute_all(&["ROLLBACK"]));
        client.send_statements(&["COMMIT", "ROLLBACK"]);
        let sql = "SELECT (SELECT count(*) FROM documents WHERE +body = 'needle') - count(*) FROM documents('needle')";
        assert_eq!(client.execute(sql), "0", "the index lacks a row with word_count {word_count}");
    }
}

#[test]
fn database_cannot_grow_past_its_size() {
    let mut client = Client::with_table();
    client.volume.set_max_size(MIB as u64);
    client.execute("INSERT INTO items VALUES (zeroblob(900000))");
    let large_insert = "INSERT INTO items VALUES (zeroblob(900000))";
    let error = client.execute_error(large_insert);
    assert_eq!(error, "SQLITE_FULL: database or disk is full: the size limit is 1048576 bytes");
    client.execute_all(&["BEGIN", INSERT]);
    assert_starts_with(client.execute_error(large_insert), "SQLITE_FULL");
    assert_transaction_is_aborted(&mut client, "SQLITE_FULL");
    // A database over a lowered limit can still shrink.
    client.volume.set_max_size(100_000);
    client.execute_all(&["DELETE FROM items", "VACUUM"]);
    assert_eq!(client.volume.get_latest_snapshot().get_page_count(), 2);
}

#[test]
fn oversized_result_fails_its_statement_and_undoes_its_write() {
    let mut client = create_client(EngineConfig { max_response_bytes: MIB, ..Default::default() });
    let endless_select = format!("{ENDLESS_ROWS} SELECT n FROM numbers");
    let returning = "INSERT INTO items VALUES (1), (2) RETURNING zeroblob(500000)";
    let escaped_text = "SELECT printf('%.*c', 200000, char(1))";
    let response = client.send_statements(&[&endless_select, returning, escaped_text, COUNT]);
    for result in &response.results[..3] {
        assert_starts_with(format_error(result), "RESPONSE_TOO_LARGE");
    }
    assert_eq!(format_rows(&response.results[3]), "0");
    client.execute_all(&["BEGIN", INSERT]);
    assert_starts_with(client.execute_error(returning), "RESPONSE_TOO_LARGE");
    assert_transaction_is_aborted(&mut client, "RESPONSE_TOO_LARGE");

    let statements = [&[INSERT][..], &["SELECT missing"; 30_000]].concat();
    assert_eq!(get_refusal(client.try_send(build_requests(&statements))), "RESPONSE_TOO_LARGE");
    assert_eq!(client.execute(COUNT), "0");
}

#[test]
fn response_limit_in_the_last_row_of_an_explained_write_fails_only_that_statement() {
    let mut client = create_client(EngineConfig { max_response_bytes: 2000, ..Default::default() });
    client.execute("BEGIN");
    let mut failure_count = 0;
    for padding_bytes in (1000..1600).step_by(10) {
        let padding = format!("SELECT printf('%.*c', {padding_bytes}, 'a')");
        let explanation = "EXPLAIN QUERY PLAN DELETE FROM items WHERE value = 1";
        let result = &client.send_statements(&[&padding, explanation]).results[1];
        failure_count += usize::from(result["error"]["code"] == "RESPONSE_TOO_LARGE");
    }
    assert!((1..60).contains(&failure_count), "{failure_count}");
    client.execute("COMMIT");
}

#[test]
fn statement_timeout_ends_the_request() {
    let mut client = Client::with_table();
    let response = send_until_timeout(&mut client, &[INSERT, ENDLESS_QUERY, INSERT]);
    for result in &response.results[1..] {
        assert_starts_with(format_error(result), "STATEMENT_TIMEOUT");
    }
    let endless_insert = format!("INSERT INTO items {ENDLESS_QUERY}");
    send_until_timeout(&mut client, &["BEGIN", INSERT, &endless_insert]);
    assert_transaction_is_aborted(&mut client, "STATEMENT_TIMEOUT");
    assert_eq!(client.execute(COUNT), "1");
}

#[test]
fn statement_that_can_never_fit_is_told_the_limit() {
    let mut client = Client::with_table();
    let insert = format!("{ENDLESS_ROWS} INSERT INTO items SELECT zeroblob(1000000) FROM numbers");
    // The database is throttled after the first attempt.
    for _ in 0..2 {
        let error = client.execute_error(&insert);
        assert!(error.contains("268435456 bytes") && !error.contains("retry"), "{error}");
    }
}

#[test]
fn abandoned_transaction_yields_to_a_waiting_writer() {
    for setup in ["SELECT 1", "CREATE TEMP TABLE scratch(value)"] {
        let mut client = Client::with_table();
        client.execute_all(&[setup, "BEGIN", INSERT]);
        client.platform.advance_clock(Duration::from_secs(20));
        client.execute(INSERT);
        let writer = client.open_stream().start(build_requests(&[INSERT])).map(Result::unwrap);
        client.advance_clock_until(|| !client.engine.has_open_transaction(client.volume.get_id()));
        format_rows(&wait_for(writer).results[0]);
        assert_transaction_is_aborted(&mut client, "TRANSACTION_TIMEOUT");
        assert_eq!(client.execute(COUNT), "1");
    }
}

#[test]
fn long_statement_within_its_database_timeout_keeps_the_lock_from_a_waiting_writer() {
    let mut client = Client::with_table();
    client.volume.statement_timeout.set(Duration::from_secs(60)).unwrap();
    client.execute("BEGIN IMMEDIATE");
    client.platform.schedule_clock_advance(1, Duration::from_secs(20));
    client.execute("INSERT INTO items SELECT value FROM generate_series(1, 100000)");
    let writer = client.open_stream().start(build_requests(&[INSERT])).map(Result::unwrap);
    client.execute(INSERT);
    // Its idle time still counts.
    client.platform.advance_clock(Duration::from_secs(6));
    assert_transaction_is_aborted(&mut client, "TRANSACTION_TIMEOUT");
    format_rows(&wait_for(writer).results[0]);
}

#[test]
fn active_transaction_ends_at_its_time_limit() {
    let mut client = Client::with_table();
    client.execute("BEGIN");
    for _ in 0..6 {
        client.execute(COUNT);
        client.platform.advance_clock(Duration::from_secs(50));
    }
    assert_transaction_is_aborted(&mut client, "TRANSACTION_TIMEOUT");
}

#[test]
fn waiting_request_times_out() {
    let client = Client::with_table();
    client.volume.has_write_capacity.send_replace(false);
    let writer = client.start(build_requests(&[INSERT]));
    client.platform.advance_clock(EngineConfig::default().queue_timeout);
    assert_eq!(get_refusal(wait_for(writer)), "QUEUE_TIMEOUT");
}

#[test]
fn abandoned_request_leaves_the_queue() {
    let mut client = Client::with_table();
    client.execute("BEGIN IMMEDIATE");
    let other_client = Client { abandonment: Default::default(), ..client.open_stream() };
    let writer = other_client.start(build_requests(&["BEGIN IMMEDIATE"]));
    other_client.abandonment.cancel();
    assert_eq!(get_refusal(wait_for(writer)), "QUEUE_TIMEOUT");
}

#[test]
fn every_kind_of_memory_counts_against_the_database() {
    let mut client = create_client_with_little_memory();
    for sql in [
        "SELECT length(randomblob(20000000))".to_owned(),
        "SELECT zeroblob(20000000)".to_owned(),
        "SELECT zeroblob(20000000) REGEXP 'a'".to_owned(),
        "SELECT instr(zeroblob(20000000), 'a')".to_owned(),
        format!(
            "{ENDLESS_ROWS} SELECT group_concat(hex(zeroblob(100))) FROM (SELECT n FROM numbers LIMIT 100000)"
        ),
        format!("{ENDLESS_ROWS} SELECT n, zeroblob(1000) FROM numbers ORDER BY -n"),
        format!("{ENDLESS_ROWS} SELECT zeroblob(1000) FROM numbers"),
        format!("{ENDLESS_ROWS} INSERT INTO items SELECT zeroblob(1000) FROM numbers"),
        format!("CREATE TEMP TABLE scratch AS {ENDLESS_ROWS} SELECT zeroblob(1000) FROM numbers"),
    ] {
        let expected =
            "SQLITE_NOMEM: out of memory: the database's requests need more than 16777216 bytes";
        assert_eq!(client.execute_error(&sql), expected, "{sql}");
        assert_eq!(client.execute(COUNT), "0");
        client.send(json!([{"type": "close"}]));
    }
    let request = build_requests(&[&format!("SELECT '{}'", "x".repeat(9 * MIB))]);
    assert_eq!(get_refusal(client.try_send(request)), "OUT_OF_MEMORY");
    assert_starts_with(client.execute_error("SELECT zeroblob(40000000)"), "SQLITE_TOOBIG");
    assert!(client.engine.get_memory_bytes() < MIB);
}

/// Raises the limit in small steps, so that allocations fail in every phase of each statement.
#[test]
fn statement_that_runs_out_of_memory_has_no_effect() {
    let mut client = Client::new();
    client.execute_all(&[
        "CREATE VIRTUAL TABLE documents USING fts5(body)",
        &format!("CREATE TABLE items AS {ENDLESS_ROWS} SELECT hex(randomblob(500)) AS value FROM numbers LIMIT 200"),
    ]);
    for sql in [
        "CREATE INDEX items_value ON items(value)",
        "INSERT INTO documents SELECT replace(value, 'A', ' ') FROM items",
        "UPDATE items SET value = lower(value) RETURNING value",
        "ALTER TABLE items ALTER COLUMN value TO value TEXT NOT NULL",
        "ALTER TABLE items RENAME TO renamed",
        "VACUUM",
    ] {
        let transaction_id = client.volume.get_transaction_id();
        let failure_count = (0..1000).position(|chunk_count| {
            assert_eq!(client.volume.get_transaction_id(), transaction_id, "{sql}");
            let memory = MemoryLimits {
                max_bytes_per_database: chunk_count * 16 * 1024,
                ..Default::default()
            };
            let limited_client = Client::with_config(EngineConfig { memory, ..Default::default() });
            let mut limited_client = Client { volume: client.volume.clone(), ..limited_client };
            let Ok(response) = limited_client.try_send(build_requests(&[sql])) else {
                return false;
            };
            if response.results[0]["type"] == "error" {
                assert_starts_with(format_error(&response.results[0]), "SQLITE_NOMEM");
            }
            response.results[0]["type"] == "ok"
        });
        assert!(failure_count > Some(2), "{sql}: {failure_count:?}");
        assert_eq!(client.volume.get_transaction_id(), transaction_id + 1, "{sql}");
        assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
    }
}

#[test]
fn vacuum_above_the_memory_limit_changes_nothing() {
    let mut client = create_client_with_little_memory();
    for _ in 0..10 {
        client.execute("INSERT INTO items VALUES (zeroblob(1000000))");
    }
    let error = client.execute_error("VACUUM");
    assert_starts_with(error, "SQLITE_NOMEM");
    assert_eq!(client.execute(COUNT), "10");
}

#[test]
fn databases_that_exceed_limits_leave_memory_to_others() {
    let mut client = create_client_with_little_memory();
    let endless_insert =
        format!("{ENDLESS_ROWS} INSERT INTO items SELECT zeroblob(10000) FROM numbers");
    for database_id in 2..22 {
        let mut other_client = client.open_database(database_id);
        other_client.create_table();
        assert_starts_with(other_client.execute_error(&endless_insert), "SQLITE_NOMEM");
        // Each abandons a transaction with 7 MB, if it gets that much.
        other_client.send_statements(&["BEGIN", "INSERT INTO items VALUES (zeroblob(7000000))"]);
    }
    assert!(client.engine.get_memory_bytes() > 14 * MIB);
    client.execute("INSERT INTO items VALUES (zeroblob(12000000))");
}

#[test]
fn streams_with_connections_are_limited() {
    let client = create_client(EngineConfig { max_streams_per_database: 2, ..Default::default() });
    let mut streams = [client.open_stream(), client.open_stream()];
    streams.iter_mut().for_each(|stream| stream.execute_all(&["BEGIN", COUNT]));
    let result = client.open_stream().try_send(build_requests(&[INSERT, "BEGIN"]));
    assert_eq!(get_refusal(result), "TOO_MANY_STREAMS");
    assert_eq!(client.open_stream().execute(COUNT), "0");
    streams[0].execute("COMMIT");
    client.open_stream().execute("BEGIN");
}

#[test]
fn connection_pool_stays_within_its_size() {
    let client =
        Client::with_config(EngineConfig { connection_pool_bytes: MIB, ..Default::default() });
    for database_id in 1..100 {
        let mut client = client.open_database(database_id);
        client.execute(&format!("CREATE TABLE items(value_{database_id})"));
        client.execute(COUNT);
    }
    assert!((MIB / 2..=MIB).contains(&client.engine.get_memory_bytes()));
}

/// The R-Tree keeps a statement active, and SQLite clears an interrupt only when none is.
#[test]
fn timeout_of_a_query_ends_with_it_after_a_write_to_an_rtree() {
    let mut client = Client::new();
    client.execute("CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)");
    client.execute_all(&["BEGIN", "INSERT INTO boxes VALUES (1, 0, 1)"]);
    send_until_timeout(&mut client, &[ENDLESS_QUERY]);
    client.execute("COMMIT");
    assert_eq!(client.execute("SELECT id FROM boxes"), "1");
}

#[test]
fn alter_column_counts_the_rows_of_its_queries_as_memory() {
    let memory = MemoryLimits { max_bytes_per_database: 16 * MIB, ..Default::default() };
    let mut client = create_client(EngineConfig { memory, ..Default::default() });
    let table = "t".repeat(50_000);
    client.execute_all(&[
        &format!("CREATE TABLE {table}(x REFERENCES items)"),
        // The alteration reads this name, and returns `table` for each row.
        "CREATE VIEW pragma_foreign_keys AS SELECT 1 AS foreign_keys FROM generate_series(1, 500)",
    ]);
    let error = client.execute_error(&format!("ALTER TABLE {table} ALTER x TO x TEXT"));
    assert_starts_with(error, "SQLITE_NOMEM");
}

/// Returns a client whose memory limit is too small for a list of the orphans in its database.
fn create_client_with_many_orphans() -> Client {
    let memory = MemoryLimits { max_bytes_per_database: 4 * MIB, ..Default::default() };
    let mut client = create_client(EngineConfig { memory, ..Default::default() });
    client.execute_all(&[
        "PRAGMA foreign_keys = OFF",
        "CREATE TABLE parent(id INTEGER PRIMARY KEY, note)",
        "CREATE TABLE child(parent_id REFERENCES parent)",
    ]);
    for _ in 0..3 {
        client.execute("INSERT INTO child SELECT 1 FROM generate_series(1, 50000)");
    }
    client.open_stream()
}

#[test]
fn alteration_of_a_column_outside_all_keys_lists_no_orphans() {
    create_client_with_many_orphans().execute("ALTER TABLE parent ALTER note TO note TEXT");
}

#[test]
#[should_panic(expected = "known issue: the list of orphans exceeds the limit")]
fn key_column_can_be_altered_beside_many_orphans() {
    let sql = "ALTER TABLE parent ALTER id TO id INTEGER PRIMARY KEY NOT NULL";
    let results = create_client_with_many_orphans().send_statements(&[sql]).results;
    assert_eq!(results[0]["type"], "ok", "known issue: the list of orphans exceeds the limit");
}

#[test]
#[should_panic(expected = "SQLITE_FULL")]
fn known_issue_full_database_can_delete_full_text_rows() {
    let mut client = Client::new();
    client.execute("CREATE VIRTUAL TABLE documents USING fts5(body)");
    client.execute("INSERT INTO documents SELECT hex(value * value) FROM generate_series(1, 9000)");
    client.execute("VACUUM");
    client.volume.set_max_size(1);
    client.execute("DELETE FROM documents WHERE rowid % 7 = 0");
}

/// Returns a throttled client whose connection has run `sql`, and whose compiled statements need the exhausted burst pool.
fn create_client_without_burst_memory(sql: &str) -> Client {
    let mut client = create_client_with_little_memory();
    client.execute_error("SELECT length(randomblob(20000000))");
    fill_statement_cache_and_burst_pool(&mut client, sql);
    client
}

fn fill_statement_cache_and_burst_pool(client: &mut Client, sql: &str) {
    client.execute(sql);
    for index in 0..50 {
        client.execute(&format!("SELECT {index}, {} FROM items", ["*"; 250].join(",")));
    }
    for database_id in [2, 3] {
        let sql = "CREATE TABLE t AS SELECT zeroblob(100000) FROM generate_series(1, 110)";
        client.open_database(database_id).execute_all(&["BEGIN", sql]);
    }
}

#[test]
fn idle_stream_with_a_pragma_causes_no_refusal() {
    for (setup, query) in [
        ("PRAGMA analysis_limit = 400", "PRAGMA analysis_limit"),
        ("CREATE TEMP TABLE notes AS SELECT 400", "SELECT * FROM notes"),
    ] {
        assert_eq!(create_client_without_burst_memory(setup).execute(query), "400");
    }
}

#[test]
fn silent_stream_frees_the_memory_that_other_streams_need() {
    let mut client = create_client_with_little_memory();
    fill_statement_cache_and_burst_pool(&mut client, "PRAGMA analysis_limit = 400");
    client.open_stream().execute_error("SELECT length(randomblob(20000000))");
    // Less than the time for which the database is throttled.
    let mut steps = [Duration::from_millis(250); 20].into_iter();
    wait_until(|| {
        client.platform.advance_clock(steps.next().unwrap_or_default());
        client.open_stream().try_send(build_requests(&[COUNT])).is_ok()
    });
    assert_eq!(client.execute("PRAGMA analysis_limit"), "400");
}

#[test]
fn small_query_needs_no_burst_memory_for_cached_statements() {
    let mut client = create_client_without_burst_memory("SELECT 1");
    assert_eq!(client.execute(COUNT), "0");
    assert_eq!(client.execute("SELECT length(randomblob(100000))"), "100000");
}

#[test]
fn integrity_check_beyond_the_size_limit_reports_no_damage() {
    let mut client = Client::with_table();
    client.execute("INSERT INTO items SELECT zeroblob(3000) FROM generate_series(1, 100)");
    client.volume.set_max_size(102 * 4096);
    let insert = "INSERT INTO items VALUES (zeroblob(11 * 4096))";
    let statements = ["BEGIN", insert, "PRAGMA integrity_check", "COMMIT", "ROLLBACK"];
    let results = client.send_statements(&statements).results;
    assert_eq!(format_rows(&results[1]), "");
    assert_starts_with(format_error(&results[2]), "SQLITE_FULL");
    assert_starts_with(format_error(&results[3]), "SQLITE_FULL");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
    assert_eq!(client.execute(COUNT), "100");
}

#[test]
fn write_without_memory_for_a_later_returned_row_commits_nothing() {
    let mut failure_count = 0;
    // The response takes 6 bytes for each character of the first row.
    for first_length in (200_000..2_400_000).step_by(100_000) {
        let mut client = create_client_with_little_memory();
        client.execute_all(&[
            "CREATE TABLE jobs(id INTEGER PRIMARY KEY, attempt_count NOT NULL)",
            "INSERT INTO jobs VALUES (1, 0), (2, 0)",
        ]);
        let update = format!(
            "UPDATE jobs SET attempt_count = attempt_count + 1
             RETURNING iif(id = 1, format('%.*c', {first_length}, char(1)), randomblob(3000000))"
        );
        let results = client.send_statements(&["BEGIN", &update, "COMMIT"]).results;
        if results[1]["type"] == "error" {
            let total = client.open_stream().execute("SELECT sum(attempt_count) FROM jobs");
            assert_eq!(total, "0", "{first_length}");
            assert_eq!(results[2]["type"], "error", "{first_length}");
            failure_count += 1;
        }
    }
    assert_ne!(failure_count, 0);
}

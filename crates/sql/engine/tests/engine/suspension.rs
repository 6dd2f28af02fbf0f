//! A request that misses a page holds neither the write lock nor a thread, and its client sees no difference.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_engine::{
    Endpoint, EngineConfig, MAX_COUNTED_FETCH_TIME, SqlError, Volume, VolumeError,
};
use futures::future::BoxFuture;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::support::cold_volume::ColdCache;
use crate::support::*;

/// It is the root of `cold`.
const COLD_PAGE_NUMBER: u32 = 3;
const COLD_UPDATE: &str = "UPDATE cold SET value = value + 1 RETURNING value";
pub const COLD_QUERY: &str = "SELECT value FROM cold";

/// Returns a client with the tables `items` and `cold`. The page of `cold` is missing, and the store is paused.
pub fn create_cold_client(config: EngineConfig) -> (Client, Arc<ColdCache>) {
    let (mut client, cache) = (create_client(config), Arc::<ColdCache>::default());
    client.execute("CREATE TABLE cold AS SELECT 0 AS value");
    cache.missing_pages.lock().insert(COLD_PAGE_NUMBER);
    cache.is_store_paused.send_replace(true);
    (Client { cold_cache: Some(cache.clone()), ..client.open_stream() }, cache)
}

fn start_suspended_request(
    client: &Client,
    statements: &[&str],
) -> BoxFuture<'static, Result<Response, SqlError>> {
    let count = &client.cold_cache.as_ref().unwrap().deferred_count;
    let (initial_count, request) = (count.load(Relaxed), client.start(build_requests(statements)));
    wait_until(|| count.load(Relaxed) > initial_count);
    request
}

fn format_results(response: Result<Response, SqlError>) -> Vec<String> {
    response.unwrap().results.iter().map(format_rows).collect()
}

#[test]
fn miss_delays_no_other_request_and_its_first_run_has_no_effect() {
    let (client, cache) = create_cold_client(EngineConfig::default());
    let write = start_suspended_request(&client, &[INSERT, "BEGIN", COLD_UPDATE, COUNT, "COMMIT"]);
    let reader_count = 2 * EngineConfig::default().max_readers_per_database;
    let reads =
        Vec::from_iter((0..reader_count).map(|_| start_suspended_request(&client, &[COLD_QUERY])));
    assert!(!client.engine.has_open_transaction(client.volume.get_id()));
    assert_eq!(client.open_stream().execute(COUNT), "0");
    client.open_stream().execute(INSERT);
    cache.is_store_paused.send_replace(false);
    assert_eq!(format_results(wait_for(write)), ["", "", "1", "2", ""]);
    reads.into_iter().for_each(|read| drop(format_results(wait_for(read))));
    assert_eq!((cache.written_row_count.load(Relaxed), cache.blocking_count.load(Relaxed)), (3, 0));
}

#[test]
fn resumed_write_precedes_those_that_have_arrived_since() {
    let (client, cache) = create_cold_client(EngineConfig::default());
    let first_write = start_suspended_request(&client, &[COLD_UPDATE]);
    let mut lock_holder = client.open_stream();
    lock_holder.execute("BEGIN IMMEDIATE");
    let second_write = client.start(build_requests(&[COLD_UPDATE]));
    cache.is_store_paused.send_replace(false);
    // The task of the first write joins the queue in the poll in which its wait ends.
    wait_until(|| cache.missing_pages.lock().is_empty());
    wait_for_running_polls();
    lock_holder.execute("ROLLBACK");
    assert_eq!(
        [first_write, second_write].map(|write| format_results(wait_for(write))),
        [["1"], ["2"]]
    );
}

/// Returns once both threads of the tasks have ended their current polls.
fn wait_for_running_polls() {
    // Two tests of one process would each block one of the threads.
    static LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _guard = LOCK.lock();
    let barrier = Arc::new(std::sync::Barrier::new(2));
    let tasks = [barrier.clone(), barrier]
        .map(|barrier| platform::TOKIO.spawn(async move { barrier.wait() }));
    tasks.into_iter().for_each(|task| drop(wait_for(task)));
}

#[test]
fn transaction_of_an_earlier_request_waits_inside_sqlite() {
    let (mut client, cache) = create_cold_client(EngineConfig::default());
    cache.is_store_paused.send_replace(false);
    client.execute_all(&["BEGIN", INSERT]);
    client.execute_all(&[COLD_UPDATE, "COMMIT"]);
    assert_eq!((cache.deferred_count.load(Relaxed), cache.blocking_count.load(Relaxed)), (0, 1));
    assert_eq!([COUNT, COLD_QUERY].map(|sql| client.execute(sql)), ["1", "1"]);
}

#[test]
fn scan_runs_a_bounded_number_of_times() {
    let (mut client, cache) = create_cold_client(EngineConfig::default());
    client.execute("INSERT INTO items SELECT zeroblob(3000) FROM generate_series(1, 200)");
    cache.missing_pages.lock().extend(1..=300);
    cache.is_store_paused.send_replace(false);
    assert_eq!(client.execute("SELECT sum(length(value)) FROM items"), "600000");
    assert_eq!(cache.deferred_count.load(Relaxed), 16);
}

#[test]
fn slow_run_is_repeated_once() {
    let (mut client, cache) = create_cold_client(EngineConfig::default());
    cache.missing_pages.lock().insert(2);
    cache.is_store_paused.send_replace(false);
    client.platform.schedule_clock_advance(1, Duration::from_millis(20));
    client.execute_all(&["SELECT sum(value) FROM generate_series(1, 100000)", COLD_UPDATE, INSERT]);
    assert_eq!((cache.deferred_count.load(Relaxed), cache.blocking_count.load(Relaxed)), (1, 1));
}

#[test]
fn requests_beyond_the_limit_of_a_database_wait_without_the_write_lock() {
    let (client, cache) = create_cold_client(EngineConfig::default());
    let writes = Vec::from_iter((0..200).map(|_| client.start(build_requests(&[COLD_UPDATE]))));
    client.open_stream().execute(INSERT);
    wait_until(|| cache.deferred_count.load(Relaxed) >= 128);
    assert_eq!(cache.deferred_count.load(Relaxed), 128);
    cache.is_store_paused.send_replace(false);
    writes.into_iter().for_each(|write| drop(format_results(wait_for(write))));
    assert_eq!(client.open_stream().execute(COLD_QUERY), "200");
}

#[test]
fn cursors_that_hold_all_threads_do_not_deadlock_with_suspended_reads() {
    let (client, cache) = create_cold_client(EngineConfig::default());
    let reads = Vec::from_iter((0..128).map(|_| start_suspended_request(&client, &[COLD_QUERY])));
    let mut sender = client.clone();
    sender.options.allows_streaming = true;
    let body = serde_json::json!({"batch": {"steps": [{"stmt": {"sql": COLD_QUERY}}]}}).to_string();
    let cursor_count = EngineConfig::default().max_readers_per_database;
    let cursors = Vec::from_iter(
        (0..cursor_count).map(|_| sender.start_body(Endpoint::Cursor, body.clone())),
    );
    wait_until(|| cache.miss_count.load(Relaxed) == 128 + cursor_count);
    assert_eq!(client.open_stream().execute(COUNT), "0");
    cache.is_store_paused.send_replace(false);
    wait_until(|| cache.deferred_count.load(Relaxed) == 128 + cursor_count);
    reads.into_iter().for_each(|read| assert_eq!(format_results(wait_for(read)), ["0"]));
    cursors.into_iter().for_each(|cursor| assert!(wait_for(cursor).unwrap().response.is_ok()));
}

#[test]
fn read_that_misses_does_not_wait_for_the_write_lock_behind_suspended_writes() {
    let (client, cache) = create_cold_client(EngineConfig::default());
    let writes = Vec::from_iter((0..128).map(|_| start_suspended_request(&client, &[COLD_UPDATE])));
    let mut lock_holder = client.open_stream();
    lock_holder.execute("BEGIN IMMEDIATE");
    let read = client.start(build_requests(&[COLD_QUERY]));
    wait_until(|| cache.miss_count.load(Relaxed) == 129);
    cache.is_store_paused.send_replace(false);
    wait_until(|| cache.deferred_count.load(Relaxed) == 129);
    assert_eq!(format_results(wait_for(read)), ["0"]);
    lock_holder.execute("ROLLBACK");
    writes.into_iter().for_each(|write| drop(format_results(wait_for(write))));
}

#[test]
fn write_that_has_waited_for_another_transaction_keeps_the_lock_at_its_next_miss() {
    let (client, cache) = create_cold_client(EngineConfig::default());
    let write = start_suspended_request(&client, &[COLD_UPDATE, INSERT]);
    let mut lock_holder = client.open_stream();
    lock_holder.execute("BEGIN IMMEDIATE");
    cache.is_store_paused.send_replace(false);
    wait_until(|| cache.missing_pages.lock().is_empty());
    wait_for_running_polls();
    cache.missing_pages.lock().insert(2);
    client.platform.advance_clock(Duration::from_millis(100));
    lock_holder.execute("ROLLBACK");
    assert_eq!(format_results(wait_for(write)), ["1", ""]);
    assert_eq!((cache.deferred_count.load(Relaxed), cache.blocking_count.load(Relaxed)), (1, 1));
}

#[test]
fn suspension_counts_toward_the_statement_timeout_and_can_be_cancelled() {
    let timeout = MAX_COUNTED_FETCH_TIME;
    for expected_code in ["STATEMENT_TIMEOUT", "STATEMENT_CANCELLED"] {
        let (client, cache) = create_cold_client(EngineConfig {
            statement_timeout: timeout,
            ..EngineConfig::default()
        });
        let write = start_suspended_request(&client, &[COLD_UPDATE]);
        if expected_code == "STATEMENT_TIMEOUT" {
            client.platform.advance_clock(timeout);
            cache.is_store_paused.send_replace(false);
        } else {
            assert_eq!(client.engine.cancel_statements(client.volume.get_id(), None), 1);
        }
        assert_starts_with(format_error(&wait_for(write).unwrap().results[0]), expected_code);
        cache.is_store_paused.send_replace(false);
        assert_eq!(client.open_stream().execute(COLD_QUERY), "0");
    }
}

#[test]
fn abandoned_query_ends_at_once_and_an_abandoned_write_commits() {
    let (client, cache) = create_cold_client(EngineConfig::default());
    let [query, write] =
        [COLD_QUERY, COLD_UPDATE].map(|sql| start_suspended_request(&client, &[sql]));
    client.abandonment.cancel();
    assert_eq!(get_refusal(wait_for(query)), "QUEUE_TIMEOUT");
    cache.is_store_paused.send_replace(false);
    assert_eq!(format_results(wait_for(write)), ["1"]);
}

#[test]
fn failed_fetch_and_closed_volume_end_the_request() {
    let (client, cache) = create_cold_client(EngineConfig::default());
    let write = start_suspended_request(&client, &[COLD_UPDATE]);
    client.engine.close_volume(client.volume.get_id());
    assert!(matches!(wait_for(write), Err(SqlError::Volume(VolumeError::Closed))));
    *cache.fetch_error.lock() = Some(VolumeError::Failed("injected".to_owned()));
    cache.is_store_paused.send_replace(false);
    let result = wait_for(client.start(build_requests(&[COLD_UPDATE])));
    assert!(matches!(result, Err(SqlError::Volume(VolumeError::Failed(_)))));
    assert_eq!(client.open_stream().execute(COLD_QUERY), "0");
}

#[test]
fn miss_does_not_parse_the_schema_again() {
    let (mut client, cache) = create_cold_client(EngineConfig::default());
    for index in 0..50 {
        client.execute(&format!("CREATE TABLE table_{index}({})", "a".repeat(3000)));
    }
    client.execute(INSERT);
    cache.is_store_paused.send_replace(false);
    let read_count = client
        .count_page_reads(|client| client.execute_all(&["BEGIN", INSERT, COLD_UPDATE, "COMMIT"]));
    assert!(cache.deferred_count.load(Relaxed) == 1 && read_count < 10, "{read_count} reads");
}

const SCHEMA: &[&str] = &[
    "CREATE TABLE parents(id INTEGER PRIMARY KEY, name UNIQUE, content)",
    "CREATE TABLE children(parent_id REFERENCES parents ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED, content)",
    "CREATE INDEX children_parent ON children(parent_id)",
    "CREATE TRIGGER add_child AFTER INSERT ON parents BEGIN INSERT INTO children VALUES (new.id, zeroblob(900)); END",
    "INSERT INTO parents SELECT value, value, zeroblob(value * 60) FROM generate_series(1, 100)",
];
/// These keep the connection from being shared, or from being reused after a miss.
const FURTHER_SCHEMAS: [&str; 3] =
    ["SELECT 1", "ANALYZE", "CREATE VIRTUAL TABLE documents USING fts5(content)"];
const STATEMENTS: &[&str] = &[
    "INSERT INTO parents(name, content) VALUES (? + 50, zeroblob(? * 70))",
    "INSERT OR FAIL INTO parents(name) VALUES (? + 100), (?)",
    "INSERT INTO children VALUES (? + 20, 1)",
    "UPDATE parents SET content = zeroblob(? * 50) WHERE id BETWEEN ? AND ? + 30",
    "DELETE FROM parents WHERE name = ? RETURNING id",
    "INSERT INTO documents VALUES ('word?')",
    "SELECT count(*) FROM documents('word*')",
    "SELECT length(content), changes(), total_changes(), last_insert_rowid() FROM parents WHERE name = ?",
    "SELECT count(*) FROM parents JOIN children ON parent_id = parents.id",
    "PRAGMA integrity_check",
    "PRAGMA defer_foreign_keys = ON",
    "CREATE TABLE IF NOT EXISTS table_?(value)",
    "BEGIN",
    "SAVEPOINT point",
    "ROLLBACK TO point",
    "COMMIT",
    "ROLLBACK",
];

#[test]
fn random_misses_change_no_response_and_no_page() {
    for seed in 0..12 {
        let (mut random, cache) = (StdRng::seed_from_u64(seed), Arc::<ColdCache>::default());
        let mut clients = [Client::new(), Client::without_retention()];
        clients.rotate_left(seed as usize % 2);
        for client in &mut clients {
            client.execute_all(&[SCHEMA, &[FURTHER_SCHEMAS[seed as usize % 3]]].concat());
        }
        clients[0].cold_cache = Some(cache.clone());
        for _ in 0..150 {
            let statements = Vec::from_iter((0..random.random_range(1..4)).map(|_| {
                let number = random.random_range(0..100).to_string();
                STATEMENTS.choose(&mut random).unwrap().replace('?', &number)
            }));
            let statements = Vec::from_iter(statements.iter().map(String::as_str));
            // A stream that keeps its connection is not suspended.
            if random.random_bool(0.5) {
                for client in &mut clients {
                    client.send_statements(&["COMMIT"]);
                    client.send(serde_json::json!([{"type": "close"}]));
                }
            }
            *cache.missing_pages.lock() = (1..400).filter(|_| random.random_bool(0.2)).collect();
            let [actual, expected] = clients.each_mut().map(|client| {
                let mut results = client.send_statements(&statements).results;
                // On a new connection, a virtual table also reads its configuration.
                for result in &mut results {
                    result.pointer_mut("/response/result/rows_read").map(serde_json::Value::take);
                }
                results
            });
            assert_eq!(actual, expected, "seed {seed}: {statements:?}");
        }
        // Whether SQLite writes a page that it has freed depends on its page cache.
        let [actual, expected] = clients.map(|client| {
            let file = client.volume.read_file();
            let numbers = client.open_stream().execute("SELECT pageno - 1 FROM dbstat");
            let get_page =
                |index: &str| file[index.parse::<usize>().unwrap() * 4096..][..4096].to_vec();
            Vec::from_iter(numbers.split(';').map(get_page))
        });
        assert!(actual == expected, "seed {seed}");
        assert!(cache.deferred_count.load(Relaxed) > 50, "seed {seed} had few misses");
    }
}

//! A dry run must have no effect that a client or an operator can see.

use std::sync::Arc;
use std::time::Duration;

use flotilla_engine::{EngineConfig, Volume};
use flotilla_sqlite::MemoryLimits;

use crate::support::*;

/// Returns once a write of `client` that waits for the write lock has begun its dry run.
fn start_dry_run(client: &Client) {
    let snapshot = client.volume.get_latest_snapshot();
    let initial_count = Arc::strong_count(&snapshot);
    let _page_wait = client.engine.begin_page_wait(client.volume.get_id());
    wait_until(|| Arc::strong_count(&snapshot) > initial_count);
    // The first statements of each test take a few milliseconds.
    std::thread::sleep(Duration::from_millis(200));
}

#[test]
fn dry_runs_take_no_memory_from_the_holder_of_the_write_lock() {
    let memory = MemoryLimits { max_bytes_per_database: 32 << 20, ..MemoryLimits::default() };
    let mut writer = create_client(EngineConfig { memory, ..EngineConfig::default() });
    let format_insert = |row_count| {
        format!("INSERT INTO items SELECT zeroblob(4000) FROM generate_series(1, {row_count})")
    };
    writer.execute("BEGIN IMMEDIATE");
    for _ in 0..8 {
        drop(writer.open_stream().start(build_requests(&[&format_insert(300), ENDLESS_QUERY])));
        start_dry_run(&writer);
    }
    let response = writer.send_statements(&[&format_insert(6000)]);
    writer.engine.close_volume(writer.volume.get_id());
    assert_eq!(format_rows(&response.results[0]), "");
}

#[test]
fn dry_run_is_neither_a_running_statement_nor_an_open_transaction() {
    let client = Client::with_table();
    let id = client.volume.get_id();
    client.volume.has_write_capacity.send_replace(false);
    drop(client.start(build_requests(&["BEGIN", INSERT, ENDLESS_QUERY, "COMMIT"])));
    start_dry_run(&client);
    let has_transaction = client.engine.has_open_transaction(id);
    let statement_count = client.engine.cancel_statements(id, None);
    client.engine.close_volume(id);
    assert_eq!((has_transaction, statement_count), (false, 0));
}

#[test]
fn dry_run_ends_with_the_wait_of_its_request_and_publishes_nothing() {
    let mut writer = Client::with_table();
    writer.execute_all(&["BEGIN", "INSERT INTO items VALUES (2)"]);
    let old_snapshot = Arc::downgrade(&writer.volume.get_latest_snapshot());
    // It is endless only on the state before the transaction.
    let query =
        format!("SELECT coalesce((SELECT 2 FROM items WHERE value = 2), ({ENDLESS_QUERY}))");
    let statements = [INSERT, "CREATE TABLE added(value)", &query];
    let request = writer.open_stream().start(build_requests(&statements));
    start_dry_run(&writer);
    writer.execute("COMMIT");
    let results = wait_for(request).unwrap().results;
    assert_eq!(results.iter().map(format_rows).collect::<Vec<_>>(), ["", "", "2"]);
    assert_eq!(writer.execute(COUNT), "2");
    wait_until(|| old_snapshot.strong_count() == 0);
}

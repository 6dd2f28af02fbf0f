//! Commits, snapshots, the write lock, and the conditions on which a response may be sent.

use flotilla_engine::Confirmation::{self, Fresh, FreshForToken};
use flotilla_engine::{Access, SqlError, Volume, VolumeError};
use serde_json::json;

use crate::support::*;

fn get_conditions(response: Response) -> (u64, Confirmation) {
    (response.transaction_id, response.confirmation)
}

#[test]
fn request_publishes_its_commits_once() {
    let mut client = Client::with_table();
    let response = client
        .send_statements(&[INSERT, "BEGIN", INSERT, "COMMIT", "BEGIN", INSERT, "ROLLBACK", COUNT]);
    assert_eq!(format_rows(&response.results[7]), "2");
    assert_eq!(get_conditions(response), (2, Confirmation::None));
    assert_eq!(client.open_stream().execute(COUNT), "2");
}

#[test]
fn request_without_changes_needs_confirmation() {
    let mut client = Client::with_table();
    for sql in [COUNT, "DELETE FROM items WHERE 0", "INSERT INTO missing VALUES (1)"] {
        assert_eq!(get_conditions(client.send_statements(&[sql])), (1, Fresh), "{sql}");
    }
    assert_eq!(
        get_conditions(client.send(json!([{"type": "describe", "sql": COUNT}]))),
        (1, Fresh)
    );
    assert_eq!(get_conditions(client.send(json!([{"type": "close"}]))), (0, Confirmation::None));
}

#[test]
fn every_read_of_a_transaction_is_confirmed() {
    let mut client = Client::with_table();
    assert_eq!(get_conditions(client.send_statements(&["BEGIN"])), (0, Confirmation::None));
    client.open_stream().execute(INSERT);
    assert_eq!(get_conditions(client.send_statements(&[COUNT])), (2, Fresh));
    client.open_stream().execute(INSERT);
    assert_eq!(get_conditions(client.send_statements(&[COUNT])), (2, FreshForToken));
    assert_eq!(client.execute(COUNT), "1");
    let response = client.send_statements(&["COMMIT", COUNT]);
    assert_eq!(format_rows(&response.results[1]), "2");
    assert_eq!(get_conditions(response), (3, Fresh));
}

#[test]
fn open_transaction_publishes_only_earlier_commits() {
    let mut client = Client::with_table();
    // The blob spills out of SQLite's page cache.
    client.execute_all(&[INSERT, "BEGIN", "INSERT INTO items VALUES (zeroblob(1000000))"]);
    assert!(client.engine.has_open_transaction(client.volume.get_id()));
    assert_eq!(client.open_stream().execute(COUNT), "1");
    client.execute_all(&[INSERT, "COMMIT"]);
    assert!(!client.engine.has_open_transaction(client.volume.get_id()));
    assert_eq!(client.open_stream().execute(COUNT), "3");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

#[test]
fn reader_sees_neither_rows_nor_schema_that_are_not_durable() {
    let mut client = Client::with_table();
    client.volume.set_uploads_paused(true);
    client.execute_all(&[
        "ALTER TABLE items ADD COLUMN secret",
        "INSERT INTO items VALUES (1, 2)",
        "SELECT * FROM items",
    ]);
    let describe = json!([{"type": "describe", "sql": "SELECT * FROM items"}]);
    let count_columns = |response: &Response| {
        response.results[0]["response"]["result"]["cols"].as_array().unwrap().len()
    };
    let response = client.send(describe.clone());
    assert_eq!((count_columns(&response), response.transaction_id), (1, 1));
    assert_eq!(client.execute(COUNT), "0");
    // A writer starts from the latest state, so its response waits for that state.
    let response = client.send_statements(&["INSERT INTO items VALUES (1)"]);
    assert_starts_with(
        format_error(&response.results[0]),
        "SQLITE_ERROR: table items has 2 columns",
    );
    assert_eq!(get_conditions(response), (2, Fresh));
    assert_eq!(count_columns(&client.send(describe.clone())), 1);
    client.volume.set_uploads_paused(false);
    assert_eq!(count_columns(&client.send(describe)), 2);
}

#[test]
fn refused_commit_leaves_no_trace() {
    let mut client = Client::with_table();
    client.volume.fail_next_commit(VolumeError::Closed);
    let result = client.try_send(build_requests(&["INSERT INTO items VALUES ('refused')"]));
    assert!(matches!(result, Err(SqlError::Volume(VolumeError::Closed))));
    // This commit has the same change counter as the refused one.
    client.execute("INSERT INTO items VALUES ('accepted')");
    assert_eq!(client.execute("SELECT * FROM items"), "accepted");
}

#[test]
fn failed_page_read_fails_the_request() {
    let mut client = Client::with_table();
    client.execute_all(&["CREATE TABLE other(value)", "INSERT INTO other VALUES (1)"]);
    for (page_number, sql) in
        [(1, COUNT), (3, "SELECT * FROM other"), (3, "PRAGMA integrity_check")]
    {
        client.simulate_takeover();
        client.volume.set_unreadable_page(page_number);
        let result = client.try_send(build_requests(&[INSERT, sql]));
        assert!(matches!(result, Err(SqlError::Volume(VolumeError::Failed(_)))), "{sql}");
        client.volume.set_unreadable_page(0);
        assert_eq!(client.execute(COUNT), "0");
    }
}

#[test]
fn writers_queue_in_order_while_readers_proceed() {
    let mut client = Client::with_table();
    client.execute("BEGIN IMMEDIATE");
    let start_writer = |index| {
        let insert = format!("INSERT INTO items VALUES ({index})");
        client.open_stream().start(build_requests(&["BEGIN DEFERRED", COUNT, &insert, "COMMIT"]))
    };
    let writers: Vec<_> = (0..100).map(start_writer).collect();
    assert_eq!(client.open_stream().execute(COUNT), "0");
    client.execute("COMMIT");
    for (index, writer) in writers.into_iter().enumerate() {
        let rows: Vec<_> = wait_for(writer).unwrap().results.iter().map(format_rows).collect();
        assert_eq!(rows, ["", &index.to_string(), "", ""]);
    }
}

#[test]
fn stale_interactive_transaction_cannot_write() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", COUNT]);
    client.execute_all(&[INSERT, "COMMIT", "BEGIN", COUNT]);
    client.open_stream().execute(INSERT);
    assert_starts_with(client.execute_error(INSERT), "SQLITE_BUSY");
    client.open_stream().execute(INSERT);
    client.execute_all(&["ROLLBACK", INSERT]);
    assert_eq!(client.execute(COUNT), "4");
}

#[test]
fn unrecognized_write_takes_the_lock_when_it_runs() {
    let mut client = Client::with_table();
    client.execute_all(&["CREATE INDEX items_value ON items(value)", INSERT]);
    client.execute("SELECT * FROM pragma_optimize(0x10002)");
    assert_eq!(client.open_stream().execute("SELECT idx FROM sqlite_stat1"), "items_value");
}

#[test]
fn write_waits_for_capacity() {
    let client = Client::with_table();
    client.volume.has_write_capacity.send_replace(false);
    let writer = client.start(build_requests(&[INSERT]));
    assert_eq!(client.open_stream().execute(COUNT), "0");
    client.volume.has_write_capacity.send_replace(true);
    assert_eq!(wait_for(writer).unwrap().transaction_id, 2);
}

#[test]
fn read_only_transaction_refuses_writes() {
    let mut client = Client::with_table();
    for begin in ["BEGIN READONLY", "begin transaction readonly;"] {
        client.execute_all(&[begin, COUNT]);
        assert_starts_with(client.execute_error(INSERT), "SQLITE_READONLY");
        client.execute_all(&["COMMIT", INSERT]);
    }
}

#[test]
fn read_only_token_refuses_writes() {
    let mut client = Client::with_table();
    client.execute_all(&["CREATE INDEX items_value ON items(value)", INSERT]);
    let mut reader = Client { access: Access::ReadOnly, ..client.open_stream() };
    for sql in [INSERT, "BEGIN IMMEDIATE", "PRAGMA user_version = 1", "VACUUM", "DROP TABLE items"]
    {
        assert_eq!(get_refusal(reader.try_send(build_requests(&[sql]))), "FORBIDDEN");
    }
    assert_starts_with(
        reader.execute_error("SELECT * FROM pragma_optimize(0x10002)"),
        "SQLITE_READONLY",
    );
    reader.execute_all(&["BEGIN", COUNT]);
    assert_starts_with(reader.execute_error(INSERT), "SQLITE_READONLY");
    assert_eq!(client.volume.get_transaction_id(), 2);
}

#[test]
fn closing_the_volume_ends_running_and_waiting_requests() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    let writer = client.open_stream().start(build_requests(&[INSERT]));
    let reader = client.open_stream().start(build_requests(&[ENDLESS_QUERY]));
    client.engine.close_volume(client.volume.get_id());
    for request in [writer, reader] {
        assert!(matches!(wait_for(request), Err(SqlError::Volume(VolumeError::Closed))));
    }
    assert!(!client.engine.has_open_transaction(client.volume.get_id()));
    wait_until(|| client.engine.get_memory_bytes() == 0);
    assert_eq!(client.volume.get_transaction_id(), 1);
}

#[test]
fn stale_snapshot_error_waits_for_the_commit_that_it_shows() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", COUNT]);
    client.volume.set_uploads_paused(true);
    client.open_stream().execute(INSERT);
    let response = client.send_statements(&[INSERT]);
    assert_starts_with(format_error(&response.results[0]), "SQLITE_BUSY");
    assert_eq!(get_conditions(response), (2, Fresh));
}

#[test]
fn writer_queues_for_the_lock_behind_the_rollback_of_an_aborted_transaction() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    client.simulate_takeover();
    let mut other = client.open_stream();
    other.execute_all(&["BEGIN", INSERT]);
    let retry = client.start(build_requests(&["ROLLBACK", "BEGIN", COUNT, INSERT, "COMMIT"]));
    let later_writer = client.open_stream().start(build_requests(&[INSERT]));
    other.execute("COMMIT");
    let rows: Vec<_> = wait_for(retry).unwrap().results.iter().map(format_rows).collect();
    assert_eq!(rows, ["", "", "1", "", ""]);
    wait_for(later_writer).unwrap();
}

/// The Rust and Python clients describe each statement before they run it.
#[test]
fn description_takes_no_snapshot_for_its_transaction() {
    for module in ["fts5", "fts4", "rtree"] {
        let mut client = Client::new();
        client.execute(&format!("CREATE VIRTUAL TABLE search USING {module}(id, low, high)"));
        client.simulate_takeover();
        let insert = "INSERT INTO search VALUES (NULL, 1, 2)";
        client.execute("BEGIN");
        let description = json!([{"type": "describe", "sql": insert}]);
        client.send(description.clone());
        client.open_stream().execute(insert);
        client.execute_all(&[insert, "COMMIT"]);
        assert_eq!(client.open_stream().execute("PRAGMA integrity_check"), "ok");

        // An earlier snapshot stays.
        client.execute_all(&["BEGIN", "SELECT * FROM search"]);
        client.send(description);
        client.open_stream().execute(insert);
        assert_eq!(client.execute("SELECT count(*) FROM search"), "2");
    }
}

#[test]
fn stored_statement_of_a_lost_transaction_reports_its_abort() {
    let mut client = Client::with_table();
    client.send(json!([{"type": "store_sql", "sql_id": 1, "sql": INSERT}]));
    client.execute("BEGIN");
    client.simulate_takeover();
    let results = client.send(json!([{"type": "execute", "stmt": {"sql_id": 1}}])).results;
    assert_starts_with(format_error(&results[0]), "STREAM_EXPIRED");
}

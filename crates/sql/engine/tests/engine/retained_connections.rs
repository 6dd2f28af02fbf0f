//! A busy database keeps its connection, whose cached pages never show another state.

use std::time::Duration;

use flotilla_engine::{EngineConfig, VolumeError};

use crate::support::*;

const MIB: usize = 1 << 20;

fn count_page_reads(client: &Client) -> usize {
    client.open_stream().count_page_reads(|stream| drop(stream.execute(COUNT)))
}

fn create_busy_database(first_client: &Client, database_id: u128) -> Client {
    let mut client = first_client.open_database(database_id);
    client.create_table();
    for sql in [INSERT, COUNT] {
        client.execute(sql);
    }
    client
}

#[test]
fn only_a_busy_database_keeps_its_pages_beside_one_with_an_equal_schema() {
    let first_client = Client::new();
    let [client, other_client] = [1, 2].map(|id| create_busy_database(&first_client, id));
    assert_eq!([&client, &other_client].map(count_page_reads), [0, 0]);
    client.platform.advance_clock(Duration::from_secs(30));
    count_page_reads(&client);
    assert_ne!(count_page_reads(&client), 0);
    assert_eq!(count_page_reads(&client), 0);
}

#[test]
fn reader_sees_no_cached_page_of_a_commit_that_is_not_durable() {
    let mut client = create_busy_database(&Client::new(), 1);
    client.volume.set_uploads_paused(true);
    for expected_count in ["2", "3"] {
        assert_eq!(client.execute(&format!("{INSERT} RETURNING ({COUNT})")), expected_count);
        assert_eq!(client.execute(COUNT), "1");
    }
    client.volume.set_uploads_paused(false);
    assert_eq!(client.execute(COUNT), "3");
}

/// The next commit has the transaction id and the change counter of the refused one.
#[test]
fn refused_commit_leaves_no_cached_page() {
    let client = create_busy_database(&Client::new(), 1);
    let mut other_stream = client.open_stream();
    other_stream.execute("CREATE TEMP TABLE pinned(value)");
    client.volume.fail_next_commit(VolumeError::Overloaded("injected".to_owned()));
    assert!(wait_for(client.start(build_requests(&["INSERT INTO items VALUES (2)"]))).is_err());
    other_stream.execute("INSERT INTO items VALUES (3)");
    assert_eq!(client.open_stream().execute("SELECT value FROM items"), "1;3");
}

#[test]
fn retained_connections_stay_within_their_capacity() {
    let config = EngineConfig { retained_connection_bytes: 2 * MIB, ..Default::default() };
    let first_client = Client::with_config(config);
    let clients: Vec<_> = (0..200).map(|id| create_busy_database(&first_client, id)).collect();
    let memory_bytes = first_client.engine.get_memory_bytes();
    assert!((MIB..3 * MIB).contains(&memory_bytes), "{memory_bytes}");
    assert_eq!(count_page_reads(&clients[199]), 0);
    assert_ne!(count_page_reads(&clients[0]), 0);
}

#[test]
fn eviction_spares_a_database_that_was_admitted_first_and_is_still_busy() {
    let config = EngineConfig { retained_connection_bytes: 2 * MIB, ..Default::default() };
    let first_client = Client::with_config(config);
    let busy_client = create_busy_database(&first_client, 1);
    for id in 2..200 {
        first_client.platform.advance_clock(Duration::from_millis(1));
        create_busy_database(&first_client, id);
        assert_eq!(count_page_reads(&busy_client), 0, "after database {id}");
    }
}

#[test]
fn cached_statement_reports_its_columns_after_a_recompilation() {
    let mut client = Client::with_table();
    let query = "SELECT * FROM items";
    let results = client
        .send_statements(&["BEGIN", "ALTER TABLE items ADD other", query, query, "ROLLBACK", query])
        .results;
    let count_columns =
        |index: usize| results[index]["response"]["result"]["cols"].as_array().unwrap().len();
    assert_eq!([2, 3, 5].map(count_columns), [2, 2, 1]);
}

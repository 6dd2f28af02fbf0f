//! A busy database keeps its connection, whose cached pages never show another state.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_engine::{EngineConfig, VolumeError};

use crate::support::*;

const MIB: usize = 1 << 20;

fn count_page_reads(client: &Client) -> usize {
    let read_count = Arc::new(AtomicUsize::new(0));
    let hook_count = read_count.clone();
    client.volume.set_read_hook(Some(Box::new(move || _ = hook_count.fetch_add(1, Relaxed))));
    client.open_stream().execute(COUNT);
    client.volume.set_read_hook(None);
    read_count.load(Relaxed)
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

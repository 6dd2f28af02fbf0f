//! Bursts wait, and overload is refused.

use std::collections::VecDeque;
use std::time::Duration;

use flotilla_engine::{EngineConfig, Volume};
use serde_json::json;

use crate::support::*;

#[test]
fn full_queue_refuses_new_requests_but_not_the_open_transaction() {
    let mut client =
        create_client(EngineConfig { max_requests_per_database: 3, ..Default::default() });
    client.execute("BEGIN IMMEDIATE");
    let start_writer = || client.open_stream().start(build_requests(&[INSERT]));
    let writers = [start_writer(), start_writer(), start_writer()];
    assert_eq!(get_refusal(wait_for(start_writer())), (429, "TOO_MANY_REQUESTS"));
    client.open_database(2).create_table();
    client.execute("COMMIT");
    wait_for(futures::future::try_join_all(writers)).unwrap();
    assert_eq!(client.execute(COUNT), "3");
}

#[test]
fn full_queue_does_not_refuse_the_close_of_a_stream() {
    let mut writer = create_client(EngineConfig {
        max_requests_per_database: 1,
        max_streams_per_database: 2,
        ..Default::default()
    });
    let mut streams = ["SELECT 1", "CREATE TEMP TABLE a(b)"].map(|sql| {
        let mut stream = writer.open_stream();
        stream.execute(sql);
        stream
    });
    writer.execute("BEGIN IMMEDIATE");
    let waiting_writer = writer.open_stream().start(build_requests(&[INSERT]));
    let (close, query) = (json!({"type": "close"}), &build_requests(&[COUNT])[0]);
    let refusal = (429, "TOO_MANY_REQUESTS");
    assert_eq!(get_refusal(writer.open_stream().try_send(json!([close]))), refusal);
    for stream in &mut streams {
        assert_eq!(get_refusal(stream.try_send(json!([query, close]))), refusal);
        let response = stream.send(json!([{"type": "close_sql", "sql_id": 1}, close]));
        assert_eq!(response.results[1]["response"], close);
        assert!(response.baton.is_null());
    }
    writer.execute("COMMIT");
    wait_for(waiting_writer).unwrap();
    // Both streams of the limit are free again.
    writer.open_stream().execute("BEGIN");
    writer.execute("BEGIN");
}

#[test]
fn burst_after_takeover_fits() {
    let mut client = Client::with_table();
    client.volume.has_write_capacity.send_replace(false);
    let insert = format!("INSERT INTO items VALUES (length('{}'))", "x".repeat(11_000));
    let writers: Vec<_> = (0..6000).map(|_| client.start(build_requests(&[&insert]))).collect();
    client.platform.advance_clock(Duration::from_secs(2));
    client.volume.has_write_capacity.send_replace(true);
    wait_for(futures::future::try_join_all(writers)).unwrap();
    assert_eq!(client.execute(COUNT), "6000");
}

#[test]
fn waiting_writers_run_in_order() {
    let mut client = Client::with_table();
    client.execute("BEGIN IMMEDIATE");
    let start_writer = |index| {
        let insert = format!("INSERT INTO items VALUES ({index})");
        client.open_stream().start(build_requests(&[&insert]))
    };
    let writers: Vec<_> = (1..=200).map(start_writer).collect();
    client.execute("COMMIT");
    wait_for(futures::future::try_join_all(writers)).unwrap();
    assert_eq!(client.execute("SELECT count(*) FROM items WHERE value = rowid"), "200");
}

/// In each 50 ms, three transactions arrive and one ends. Returns the first refusal, or `None` once 200 wait.
fn grow_queue(client: &mut Client) -> Option<(u16, &'static str)> {
    let mut writers = VecDeque::new();
    client.execute("BEGIN IMMEDIATE");
    while writers.len() < 200 {
        writers.extend(
            (0..3).map(|_| client.open_stream().start(build_requests(&["BEGIN IMMEDIATE"]))),
        );
        client.platform.advance_clock(Duration::from_millis(50));
        client.execute("COMMIT");
        match wait_for(writers.pop_front().unwrap()) {
            Ok(response) => client.baton = response.baton,
            refusal => return Some(get_refusal(refusal)),
        }
    }
    None
}

#[test]
fn growing_queue_is_refused() {
    let mut client = Client::with_table();
    assert_eq!(grow_queue(&mut client), Some((429, "OVERLOADED")));
    client.open_database(2).create_table();
    assert_eq!(client.open_stream().execute(COUNT), "0");
}

#[test]
fn growing_queue_is_not_refused_just_after_a_takeover() {
    let mut client = Client::with_table();
    client.volume = client.volume.create_successor();
    assert_eq!(grow_queue(&mut client), None);
}

fn start_shedding(client: &Client) {
    // In each window of the monitor, 600 more requests wait for a thread.
    let blocked_jobs = client.platform.job_lock.write();
    let mut readers = Vec::new();
    while !client.engine.is_overloaded() {
        assert!(readers.len() <= 3000, "the overload was not detected");
        let ids = (3 + readers.len()..).take(600);
        readers.extend(
            ids.map(|id| client.open_database(id as _).start(build_requests(&["SELECT 1"]))),
        );
        client.platform.advance_clock(Duration::from_millis(200));
    }
    drop(blocked_jobs);
    wait_for(futures::future::join_all(readers));
}

#[test]
fn overloaded_node_refuses_the_busiest_database_first() {
    let client = Client::with_table();
    let mut busy_client = client.open_database(2);
    busy_client.open_stream().execute("BEGIN IMMEDIATE");
    let start_writers = |count| -> Vec<_> {
        (0..count).map(|_| busy_client.start(build_requests(&["CREATE TABLE a(b)"]))).collect()
    };
    let backlog = start_writers(20);
    start_shedding(&client);
    for writer in backlog {
        assert_eq!(get_refusal(wait_for(writer)), (429, "OVERLOADED"));
    }

    let _waiting_writers = start_writers(32);
    let is_admitted = |client: &Client, body: &str| {
        client.engine.check_overload(client.volume.get_id(), body.as_bytes()).is_ok()
    };
    assert!(!is_admitted(&busy_client, "{}"));
    assert!(is_admitted(&busy_client, r#"{"baton":"a"}"#) && is_admitted(&client, "{}"));
    let result = busy_client.try_send(build_requests(&["SELECT 1"]));
    assert_eq!(get_refusal(result), (429, "OVERLOADED"));
    client.platform.advance_clock(Duration::from_millis(600));
    assert_eq!(busy_client.execute("SELECT 1"), "1");
}

/// The requests of these tests bypass `check_overload`, like those with a baton or a large body.
#[test]
fn rate_limit_applies_to_all_new_requests_and_ends_on_an_idle_node() {
    let bystander = Client::with_table();
    let busy_clients = [2, 3, 4].map(|id| bystander.open_database(id));
    busy_clients.iter().for_each(Client::create_table);
    start_shedding(&bystander);
    let platform = &bystander.platform;
    let start_query = |client: &Client| {
        let query = json!({"type": "execute", "stmt": {"sql": "SELECT 1"}});
        client.start(json!([query, {"type": "close"}]))
    };
    let count_refusals = |requests: Vec<_>| {
        let results: Vec<Result<_, _>> = wait_for(futures::future::join_all(requests));
        results.iter().filter(|result| result.is_err()).count()
    };
    // For 3 s, the bystander sends 100 requests a second, and each busy database 2,000.
    let mut busy_refusal_count = 0;
    for _ in 0..300 {
        let blocked_jobs = platform.job_lock.write();
        let mut requests = Vec::new();
        for _ in 0..20 {
            requests.extend(busy_clients.iter().map(start_query));
            platform.advance_clock(Duration::from_micros(500));
        }
        drop(blocked_jobs);
        busy_refusal_count += count_refusals(requests);
        assert_eq!(count_refusals(vec![start_query(&bystander)]), 0);
    }
    assert!(busy_refusal_count > 6000, "{busy_refusal_count} of 18000 were refused");
    assert!(bystander.engine.is_overloaded());
    platform.advance_clock(Duration::from_millis(590));
    assert_eq!(count_refusals((0..20).map(|_| start_query(&bystander)).collect()), 0);
}

#[test]
fn open_transaction_does_not_wait_for_new_readers_after_a_takeover() {
    let mut client = Client::with_table();
    client.volume = client.volume.create_successor();
    client.execute("BEGIN");
    client.execute(COUNT);
    let start_reader = |_| client.open_stream().start(build_requests(&[ENDLESS_QUERY]));
    let _readers: Vec<_> = (0..8).map(start_reader).collect();
    assert_eq!(client.execute(COUNT), "0");
    client.engine.close_volume(client.volume.get_id());
}

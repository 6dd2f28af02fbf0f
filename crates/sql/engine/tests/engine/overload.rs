//! Bursts wait, and overload is refused.

mod slow_requests;

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_engine::{Endpoint, EngineConfig, SqlError, Volume};
use futures::future::BoxFuture;
use serde_json::{Value, json};

use crate::support::*;

#[test]
fn full_queue_refuses_new_requests_but_not_the_open_transaction() {
    let mut client =
        create_client(EngineConfig { max_requests_per_database: 3, ..Default::default() });
    client.execute("BEGIN IMMEDIATE");
    let start_writer = || client.open_stream().start(build_requests(&[INSERT]));
    let writers = [start_writer(), start_writer(), start_writer()];
    assert_eq!(get_refusal(wait_for(start_writer())), "TOO_MANY_REQUESTS");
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
    let refusal = "TOO_MANY_REQUESTS";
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
fn full_queue_does_not_refuse_the_rollback_of_an_aborted_transaction() {
    let mut writer =
        create_client(EngineConfig { max_requests_per_database: 1, ..Default::default() });
    let mut client = writer.open_stream();
    client.execute("BEGIN");
    let aborted_baton = json!(format!("!{}", client.baton.as_str().unwrap()));
    writer.execute("BEGIN IMMEDIATE");
    let waiting_writer = writer.open_stream().start(build_requests(&[INSERT]));
    let steps = json!([{"stmt": {"sql": "ROLLBACK"}}, {"stmt": {"sql": "SELECT 1"}}]);
    for (request, is_admitted) in [
        (json!({"type": "execute", "stmt": {"sql": "ROLLBACK"}}), true),
        (json!({"type": "sequence", "sql": "ROLLBACK"}), true),
        (json!({"type": "batch", "batch": {"steps": steps}}), true),
        (json!({"type": "sequence", "sql": "ROLLBACK; SELECT 2"}), false),
    ] {
        client.baton = aborted_baton.clone();
        let results = client.send(json!([request, {"type": "get_autocommit"}])).results;
        assert_eq!(results[1]["response"]["is_autocommit"] == true, is_admitted, "{request}");
    }
    writer.execute("COMMIT");
    wait_for(waiting_writer).unwrap();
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

/// In each 50 ms, three transactions arrive and one ends, which has waited for a page for `page_wait_ms`.
/// Returns the first refusal, or `None` once `max_length` wait.
fn grow_queue(client: &mut Client, page_wait_ms: u64, max_length: usize) -> Option<&'static str> {
    let mut writers = VecDeque::new();
    client.execute("BEGIN IMMEDIATE");
    while writers.len() < max_length {
        writers.extend(
            (0..3).map(|_| client.open_stream().start(build_requests(&["BEGIN IMMEDIATE"]))),
        );
        let page_wait =
            (page_wait_ms > 0).then(|| client.engine.begin_page_wait(client.volume.get_id()));
        client.platform.advance_clock(Duration::from_millis(page_wait_ms));
        drop(page_wait);
        client.platform.advance_clock(Duration::from_millis(50 - page_wait_ms));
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
    assert_eq!(grow_queue(&mut client, 0, 200), Some("OVERLOADED"));
    client.open_database(2).create_table();
    assert_eq!(client.open_stream().execute(COUNT), "0");
}

#[test]
fn overloaded_node_refuses_new_streams_before_decoding() {
    let mut client = Client::with_table();
    let mut transaction = client.open_stream();
    transaction.execute("BEGIN");
    *client.platform.scheduling_delay.write() = Duration::from_millis(100);
    assert_eq!(grow_queue(&mut client, 0, 200), Some("OVERLOADED"));
    // A queue that sheds still accepts two requests.
    let _writers = [(); 2].map(|()| client.open_stream().start(build_requests(&[INSERT])));
    assert_eq!(get_refusal(client.open_stream().try_send(json!("invalid"))), "OVERLOADED");
    let is_refused =
        |body: &str| client.engine.refuses_request(client.volume.get_id(), body.as_bytes());
    assert!(is_refused(r#"{"baton":null}"#) && !is_refused(r#"{"baton":"a"}"#));
    assert_eq!(transaction.execute(COUNT), "0");
    client.open_database(2).create_table();
}

/// Returns whether a transaction's request of 40 KB is shed among new ones. `build_body` gets its baton and requests.
fn is_large_continuation_shed(build_body: fn(&Value, &Value) -> String) -> bool {
    let mut client = Client::with_table();
    *client.platform.scheduling_delay.write() = Duration::from_millis(100);
    assert_eq!(grow_queue(&mut client, 0, 200), Some("OVERLOADED"));
    let mut transaction = client.open_database(2);
    transaction.execute("BEGIN");
    let requests = build_requests(&[&format!("SELECT length('{}')", "x".repeat(40_000))]);
    let start_reader = |_| transaction.open_stream().start(requests.clone());
    let blocked_jobs = client.platform.job_lock.write();
    let mut readers: Vec<_> = (0..5).map(start_reader).collect();
    let response =
        transaction.start_body(Endpoint::Pipeline, build_body(&transaction.baton, &requests));
    readers.extend((0..5).map(start_reader));
    client.platform.advance_clock(Duration::from_millis(100));
    drop(blocked_jobs);
    assert_ne!(count_refusals(readers), 0);
    let result = wait_for(response).and_then(|outcome| outcome.response);
    let is_refused = result.is_err();
    assert!(!is_refused || get_refusal(result) == "OVERLOADED");
    is_refused
}

#[test]
fn large_request_of_a_transaction_is_not_shed_before_decoding() {
    assert!(!is_large_continuation_shed(|baton, requests| format!(
        r#"{{"baton":{baton},"requests":{requests}}}"#
    )));
}

#[test]
fn large_request_that_ends_with_its_baton_is_not_shed() {
    let is_shed = is_large_continuation_shed(|baton, requests| {
        format!(r#"{{"requests":{requests},"baton":{baton}}}"#)
    });
    assert!(!is_shed);
}

#[test]
fn queue_that_grows_behind_page_fetches_is_not_refused() {
    assert_eq!(grow_queue(&mut Client::with_table(), 45, 200), None);
}

/// Its last request would wait for 30 s.
#[test]
fn queue_that_keeps_growing_behind_page_fetches_is_refused() {
    let refusal = grow_queue(&mut Client::with_table(), 50, 600);
    assert_eq!(refusal, Some("OVERLOADED"));
}

fn start_query(client: &Client) -> BoxFuture<'static, Result<Response, SqlError>> {
    client.start(json!([{"type": "execute", "stmt": {"sql": "SELECT 1"}}, {"type": "close"}]))
}

fn count_refusals(requests: Vec<BoxFuture<Result<Response, SqlError>>>) -> usize {
    let results = wait_for(futures::future::join_all(requests));
    let refusals = results.into_iter().filter(Result::is_err).map(get_refusal);
    refusals.inspect(|refusal| assert_eq!(*refusal, "OVERLOADED")).count()
}

#[test]
fn overloaded_node_refuses_the_busiest_databases_first() {
    let client = Client::with_table();
    let blocked_jobs = client.platform.job_lock.write();
    let requests = [(2, 10), (3, 200), (4, 10_000), (5, 10_000)].map(|(id, request_count)| {
        let client = client.open_database(id);
        (0..request_count).map(|_| start_query(&client)).collect::<Vec<_>>()
    });
    client.platform.advance_clock(Duration::from_millis(100));
    drop(blocked_jobs);
    let refusal_counts = requests.map(count_refusals);
    assert_eq!(refusal_counts[..2], [0, 0]);
    assert!(refusal_counts[2] + refusal_counts[3] > 4096, "{refusal_counts:?}");

    client.platform.advance_clock(Duration::from_secs(1));
    let client = client.open_database(4);
    let blocked_jobs = client.platform.job_lock.write();
    let requests = (0..1000).map(|_| start_query(&client)).collect();
    client.platform.advance_clock(Duration::from_millis(100));
    drop(blocked_jobs);
    assert_eq!(count_refusals(requests), 0);
}

#[test]
fn only_new_requests_of_busy_databases_have_low_priority() {
    let client = Client::with_table();
    let get_count = || client.platform.low_priority_job_count.load(Relaxed);
    let light_client = client.open_database(2);
    for _ in 0..2 {
        assert_eq!(count_refusals((0..50).map(|_| start_query(&client)).collect()), 0);
        client.platform.advance_clock(Duration::from_millis(100));
    }
    let mut transaction = client.open_stream();
    transaction.execute("BEGIN IMMEDIATE");
    let initial_count = get_count();
    // Requests of a light database keep their priority when they overlap.
    assert_eq!(count_refusals((0..5).map(|_| start_query(&light_client)).collect()), 0);
    transaction.execute("COMMIT");
    assert_eq!(get_count(), initial_count);
    assert_eq!(count_refusals(vec![start_query(&client)]), 0);
    assert_eq!(get_count(), initial_count + 1);
}

#[test]
fn blocked_databases_do_not_cause_the_refusal_of_others() {
    let client = Client::with_table();
    let _blocked_writers = [2, 3].map(|id| {
        let client = client.open_database(id);
        client.open_stream().execute("BEGIN IMMEDIATE");
        (0..5000).map(|_| client.start(build_requests(&[INSERT]))).collect::<Vec<_>>()
    });
    let blocked_jobs = client.platform.job_lock.write();
    let requests = (0..6000).map(|_| start_query(&client)).collect();
    client.platform.advance_clock(Duration::from_millis(100));
    drop(blocked_jobs);
    assert_eq!(count_refusals(requests), 0);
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

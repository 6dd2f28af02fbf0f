//! An evicted request runs again as if for the first time, and one that nobody awaits stops without effect.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_engine::{EngineConfig, Volume};
use futures::FutureExt;
use serde_json::{Value, json};

use crate::support::*;

const SLOW_INSERT: &str = "INSERT INTO items SELECT value FROM generate_series(1, 3000)";

fn get_run_count(client: &Client) -> usize {
    client.platform.run_count.load(Relaxed)
}

fn wait_for_yields(client: &Client) {
    let initial_count = client.platform.get_yield_count();
    wait_until(|| client.platform.get_yield_count() > initial_count + 100);
}

/// Makes the statement timeout unreachable, as the wait for a core does on a saturated node.
fn saturate_processor(client: &Client) {
    *client.platform.waiting_time.write() = Duration::from_secs(1 << 30);
}

fn summarize_result(result: &Value) -> String {
    match result["response"]["type"].as_str() {
        Some("execute") => format_rows(result),
        _ => result.to_string(),
    }
}

#[test]
fn eviction_at_any_point_changes_neither_the_response_nor_the_database() {
    let run_requests = |yields_until_eviction| {
        let mut client = Client::with_table();
        client.send(json!([{"type": "store_sql", "sql_id": 1, "sql": SLOW_INSERT}]));
        client.execute("CREATE VIRTUAL TABLE texts USING fts5(text)");
        let mut requests = vec![
            json!({"type": "execute", "stmt": {"sql": "SELECT last_insert_rowid(), total_changes()"}}),
            json!({"type": "execute", "stmt": {"sql_id": 1}}),
            json!({"type": "close_sql", "sql_id": 1}),
            json!({"type": "store_sql", "sql_id": 2, "sql": COUNT}),
        ];
        let statements = build_requests(&[
            "PRAGMA foreign_keys",
            "PRAGMA foreign_keys = OFF",
            "CREATE TEMP TABLE copy AS SELECT * FROM items",
            "INSERT INTO texts SELECT value FROM items LIMIT 500",
            "PRAGMA integrity_check",
            "BEGIN",
            SLOW_INSERT,
            COUNT,
        ]);
        requests.extend(statements.as_array().unwrap().iter().cloned());
        let initial_run_count = get_run_count(&client);
        *client.platform.yields_until_eviction.lock() = yields_until_eviction;
        let mut results = client.send(requests.into()).results;
        let is_evicted = get_run_count(&client) == initial_run_count + 2;
        *client.platform.yields_until_eviction.lock() = None;
        results.extend(client.send_statements(&["COMMIT", "SELECT count(*) FROM copy"]).results);
        results.extend(client.send(json!([{"type": "execute", "stmt": {"sql_id": 2}}])).results);
        let mut summary: Vec<_> = results.iter().map(summarize_result).collect();
        summary.push(client.open_stream().execute(COUNT));
        (summary, is_evicted)
    };
    let (expected_summary, _) = run_requests(None);
    assert_eq!(expected_summary.last().unwrap(), "6000");
    let yield_counts = std::iter::successors(Some(1), |count| Some(count + 1 + count / 8));
    let evictions = yield_counts.take_while(|&yield_count| {
        let (summary, is_evicted) = run_requests(Some(yield_count));
        assert_eq!(summary, expected_summary, "evicted at yield {yield_count}");
        is_evicted
    });
    assert!(evictions.count() > 20);
}

#[test]
fn evicted_requests_wait_for_a_permit_while_short_ones_run() {
    let config = EngineConfig { max_restarted_requests: 1, ..EngineConfig::default() };
    let mut client = create_client(config);
    saturate_processor(&client);
    *client.platform.yields_until_eviction.lock() = Some(0);
    let (other, initial_run_count) = (client.open_database(2), get_run_count(&client));
    let _running = other.start(build_requests(&[ENDLESS_QUERY]));
    wait_until(|| get_run_count(&client) == initial_run_count + 2);
    let mut waiting = client.open_stream().start(build_requests(&[SLOW_INSERT]));
    wait_until(|| get_run_count(&client) == initial_run_count + 3);
    assert_eq!(client.execute(COUNT), "0");
    let result = loop {
        client.platform.advance_clock(Duration::from_secs(1));
        std::thread::sleep(Duration::from_millis(2));
        if let Some(result) = (&mut waiting).now_or_never() {
            break result;
        }
    };
    client.engine.close_volume(other.volume.get_id());
    assert_eq!(get_refusal(result), "QUEUE_TIMEOUT");
    client.execute(INSERT);
    assert_eq!(client.execute(COUNT), "1");
}

#[test]
fn cancellation_ends_an_evicted_write_that_waits_for_a_permit() {
    let config = EngineConfig { max_restarted_requests: 0, ..EngineConfig::default() };
    let mut client = create_client(config);
    *client.platform.yields_until_eviction.lock() = Some(0);
    let initial_run_count = get_run_count(&client);
    let mut writer = client.open_stream();
    let write = std::thread::spawn(move || writer.send_statements(&[SLOW_INSERT]).results);
    wait_until(|| get_run_count(&client) > initial_run_count);
    // The first run ends at its first yield. A cancellation during it has the same result.
    std::thread::sleep(Duration::from_millis(200));
    wait_until(|| client.engine.cancel_statements(client.volume.get_id(), None) == 1);
    assert_eq!(write.join().unwrap()[0]["error"]["code"], "STATEMENT_CANCELLED");
    *client.platform.yields_until_eviction.lock() = None;
    client.execute(INSERT);
    assert_eq!(client.execute(COUNT), "1");
}

#[test]
fn abandoned_query_stops_and_its_baton_stays_valid() {
    let mut client = Client::with_table();
    client.send(json!([{"type": "store_sql", "sql_id": 1, "sql": COUNT}]));
    let request = client.start(build_requests(&[ENDLESS_QUERY])).map(get_refusal).shared();
    wait_for_yields(&client);
    std::mem::take(&mut client.abandonment).cancel();
    wait_until(|| request.clone().now_or_never().is_some());
    let response = client.send(json!([{"type": "execute", "stmt": {"sql_id": 1}}]));
    assert_eq!(format_rows(&response.results[0]), "0");
}

#[test]
fn abandoned_write_stops_as_a_whole_after_the_statement_timeout() {
    let mut client = Client::with_table();
    saturate_processor(&client);
    let request = client.start(build_requests(&[INSERT, ENDLESS_QUERY, INSERT]));
    let request = request.map(get_refusal).shared();
    wait_for_yields(&client);
    std::mem::take(&mut client.abandonment).cancel();
    wait_for_yields(&client);
    client.advance_clock_until(|| request.clone().now_or_never().is_some());
    assert_eq!(wait_for(request), "QUEUE_TIMEOUT");
    client.execute(INSERT);
    assert_eq!(client.execute(COUNT), "1");
}

/// The node never reports the abandonment of a keyed request inside a transaction.
#[test]
fn request_that_outlasts_its_transaction_stops_and_aborts_it() {
    let mut client = Client::with_table();
    saturate_processor(&client);
    client.execute_all(&["BEGIN", INSERT]);
    let request = client.start(build_requests(&[INSERT, ENDLESS_QUERY, "COMMIT"]));
    let request = request.map(|result| result.map(|response| (response.results, response.baton)));
    let request = request.shared();
    wait_for_yields(&client);
    client.platform.advance_clock(EngineConfig::default().transaction_timeout);
    client.advance_clock_until(|| request.clone().now_or_never().is_some());
    let results;
    (results, client.baton) = wait_for(request).unwrap();
    results.iter().for_each(|result| assert_starts_with(format_error(result), "QUEUE_TIMEOUT"));
    assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
    assert_eq!(client.execute(COUNT), "0");
}

#[test]
fn evicted_request_of_a_transaction_aborts_it_and_frees_the_write_lock() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    *client.platform.yields_until_eviction.lock() = Some(0);
    let results = client.send_statements(&[INSERT, SLOW_INSERT, "COMMIT"]).results;
    *client.platform.yields_until_eviction.lock() = None;
    assert_eq!(results.len(), 3);
    results.iter().for_each(|result| assert_starts_with(format_error(result), "QUEUE_TIMEOUT"));
    client.open_stream().execute(INSERT);
    assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
    assert_eq!(client.execute(COUNT), "1");
}

#[test]
fn abandoned_write_continues_while_a_repetition_waits() {
    let mut client = Client::with_table();
    saturate_processor(&client);
    client.volume.repetition_count.store(2, Relaxed);
    let request = client.start(build_requests(&[INSERT, ENDLESS_QUERY])).map(get_refusal).shared();
    wait_for_yields(&client);
    std::mem::take(&mut client.abandonment).cancel();
    client.advance_clock_until(|| request.clone().now_or_never().is_some());
    assert_eq!(client.volume.repetition_count.load(Relaxed), 0, "the write stopped early");
    assert_eq!(client.execute(COUNT), "0");
}

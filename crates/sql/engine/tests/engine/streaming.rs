//! Cursors whose rows leave while their statement runs.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_engine::{
    Confirmation, CursorPosition, Endpoint, EngineConfig, SqlError, SqlOutcome, Volume,
};
use serde_json::{Value, json};

use crate::support::*;
use crate::suspension::{COLD_QUERY, create_cold_client};

/// Returns a query for the numbers from 1, in rows of about 10 KB. A negative `row_count` means no end.
fn build_query(row_count: i64) -> String {
    format!(
        "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT {row_count}) \
         SELECT n, hex(zeroblob(5000)) FROM numbers"
    )
}

struct Reader {
    client: Client,
    outcome: SqlOutcome,
    position: Option<CursorPosition>,
    entries: Vec<Value>,
}

impl Reader {
    /// Also gives `client` the baton.
    fn open(client: &mut Client, statements: &[&str]) -> Self {
        let steps: Vec<_> = statements.iter().map(|sql| json!({"stmt": {"sql": sql}})).collect();
        let body = json!({"baton": client.baton, "batch": {"steps": steps}}).to_string();
        let mut sender = client.clone();
        sender.options.allows_streaming = true;
        let mut outcome = wait_for(sender.start_body(Endpoint::Cursor, body)).unwrap();
        let lines = std::mem::take(outcome.response.as_mut().unwrap());
        let position = outcome.next_position;
        let mut reader = Self { client: sender, outcome, position, entries: Vec::new() };
        reader.add_lines(&lines);
        client.baton = reader.entries.remove(0)["baton"].take();
        reader
    }

    fn add_lines(&mut self, lines: &[u8]) {
        assert!(lines.is_empty() || lines.ends_with(b"\n"));
        let entries = serde_json::Deserializer::from_slice(lines).into_iter::<Value>();
        self.entries.extend(entries.map(Result::unwrap));
    }

    fn fetch_chunk(&mut self) -> Result<(), SqlError> {
        let Client { engine, volume, .. } = &self.client;
        let chunk = wait_for(engine.fetch_chunk(volume.get_id(), self.position.unwrap()))?;
        self.position = chunk.next_position;
        self.add_lines(&chunk.lines);
        Ok(())
    }

    fn fetch_all(&mut self) -> Result<(), SqlError> {
        while self.position.is_some() {
            self.fetch_chunk()?;
        }
        Ok(())
    }

    fn close(&self) {
        let position = self.outcome.next_position.unwrap();
        self.client.engine.close_cursor(self.client.volume.get_id(), position);
    }

    fn get_first_values(&self) -> Vec<u64> {
        let values = self.entries.iter().filter_map(|entry| entry["row"][0]["value"].as_str());
        values.map(|value| value.parse().unwrap()).collect()
    }

    /// Returns the error code or the type of the last entry.
    fn get_end(&self) -> &str {
        let entry = self.entries.last().unwrap();
        entry["error"]["code"].as_str().or(entry["type"].as_str()).unwrap()
    }
}

#[test]
fn result_beyond_the_response_limit_arrives_whole_in_bounded_memory() {
    let mut client = Client::with_table();
    let mut reader = Reader::open(&mut client, &[&build_query(5000), "SELECT 5001"]);
    assert_eq!(reader.outcome.condition.confirmation, Confirmation::Fresh);
    assert_eq!(reader.outcome.condition.transaction_id, 1);
    while reader.position.is_some() {
        assert!(client.engine.get_memory_bytes() < 2 << 20);
        reader.fetch_chunk().unwrap();
    }
    assert!(reader.get_first_values().into_iter().eq(1..=5001));
    assert_eq!(reader.get_end(), "step_end");
}

#[test]
fn small_result_and_batch_that_commits_or_ends_in_a_write_are_sent_whole() {
    let (mut client, query) = (Client::with_table(), build_query(600));
    for statements in [&[&*build_query(90)][..], &[INSERT, &query], &[&query, INSERT]] {
        let reader = Reader::open(&mut client, statements);
        assert_eq!((reader.position, reader.get_end()), (None, "step_end"));
    }
    assert_eq!(client.execute(COUNT), "2");
}

#[test]
fn query_that_writes_streams_no_row_and_fails_after_one() {
    let mut client = Client::new();
    client.execute("CREATE VIRTUAL TABLE texts USING fts4(value)");
    let (query, write) = (build_query(600), "SELECT optimize(texts) FROM texts LIMIT 1");
    let run_batch = |client: &mut Client, statements: &[&str]| {
        (0..2).for_each(|_| drop(client.execute("INSERT INTO texts VALUES ('a')")));
        Reader::open(client, statements)
    };
    assert_eq!(run_batch(&mut client, &[write, &query]).position, None);
    assert_eq!(client.execute("SELECT count(*) FROM texts_segdir"), "1");
    let mut reader = run_batch(&mut client, &[&query, write]);
    reader.fetch_all().unwrap();
    assert_eq!(reader.get_end(), "SQLITE_READONLY");
}

#[test]
fn repeated_fetch_gets_the_same_chunk_and_an_older_one_fails() {
    let mut reader = Reader::open(&mut Client::new(), &[&build_query(-1)]);
    let (position, initial_count) = (reader.position, reader.entries.len());
    reader.fetch_chunk().unwrap();
    let expected = reader.entries.split_off(initial_count);
    reader.position = position;
    reader.fetch_chunk().unwrap();
    assert!(reader.entries[initial_count..] == expected);
    reader.fetch_chunk().unwrap();
    reader.position = position;
    assert_eq!(get_refusal(reader.fetch_chunk()), "STREAM_EXPIRED");
}

#[test]
fn error_after_the_first_chunk_ends_its_step() {
    let query = format!("SELECT n, *, iif(n < 900, 1, json('{{')) FROM ({})", build_query(-1));
    let mut reader = Reader::open(&mut Client::new(), &[&query]);
    reader.fetch_all().unwrap();
    assert_eq!(reader.get_end(), "SQLITE_ERROR");
}

#[test]
fn idle_readers_delay_no_request_and_see_their_snapshot() {
    let mut client = Client::with_table();
    let query = format!("SELECT ({COUNT}), * FROM ({})", build_query(900));
    let mut readers: Vec<_> = (0..8).map(|_| Reader::open(&mut client, &[&query, COUNT])).collect();
    client.execute(INSERT);
    assert_eq!(client.execute(COUNT), "1");
    readers[0].fetch_all().unwrap();
    assert_eq!(readers[0].get_first_values(), [0; 901]);
}

#[test]
fn statement_timeout_applies_to_each_chunk() {
    let mut client = Client::new();
    let mut reader = Reader::open(&mut client, &[&build_query(1500), "SELECT 1"]);
    while reader.position.is_some() {
        client.platform.advance_clock(Duration::from_secs(1));
        reader.fetch_chunk().unwrap();
    }
    assert_eq!((reader.get_first_values().len(), reader.get_end()), (1501, "step_end"));
}

#[test]
fn transaction_continues_beside_unread_rows_and_after_a_close() {
    let mut client = Client::with_table();
    let mut reader = Reader::open(&mut client, &["BEGIN", INSERT, &build_query(2000)]);
    client.execute(INSERT);
    reader.fetch_all().unwrap();
    assert_eq!((reader.get_first_values().len(), reader.get_end()), (2000, "step_end"));

    let mut reader = Reader::open(&mut client, &[&build_query(-1)]);
    client.execute(INSERT);
    reader.fetch_all().unwrap();
    assert_eq!(reader.get_end(), "RESPONSE_TOO_LARGE");

    Reader::open(&mut client, &[&build_query(-1)]).close();
    assert_eq!(client.open_stream().execute(COUNT), "0");
    client.execute("COMMIT");
    assert_eq!(client.open_stream().execute(COUNT), "3");
}

#[test]
fn slow_reader_loses_a_contended_write_lock() {
    let mut client = Client::with_table();
    let mut reader = Reader::open(&mut client, &["BEGIN", INSERT, &build_query(-1)]);
    // SQLite must not run while the clock passes the statement timeout.
    reader.fetch_chunk().unwrap();
    let writer = client.open_stream();
    let write = std::thread::spawn(move || writer.open_stream().execute(INSERT));
    client.advance_clock_until(|| write.is_finished());
    write.join().unwrap();
    reader.fetch_all().unwrap();
    assert_eq!(reader.get_end(), "TRANSACTION_TIMEOUT");
    assert_transaction_is_aborted(&mut client, "TRANSACTION_TIMEOUT");
    assert_eq!(client.execute(COUNT), "1");
}

#[test]
fn aborted_transaction_stops_its_cursor() {
    let mut client = Client::with_table();
    let mut reader = Reader::open(&mut client, &["BEGIN", INSERT, &build_query(-1)]);
    client.engine.abort_transaction(client.volume.get_id(), client.baton.as_str().unwrap());
    assert_eq!(get_refusal(reader.fetch_all()), "STREAM_EXPIRED");
    client.open_stream().execute(INSERT);
    assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
    assert_eq!(client.execute(COUNT), "1");
}

#[test]
fn cursor_fails_and_frees_its_memory_after_its_idle_timeout_or_a_move() {
    for is_moved in [false, true] {
        let mut client = Client::new();
        let mut reader = Reader::open(&mut client, &[&build_query(-1)]);
        let volume_id = client.volume.get_id();
        assert!(client.engine.has_open_transaction(volume_id));
        if is_moved {
            client.engine.close_volume(volume_id);
        }
        client.advance_clock_until(|| {
            !client.engine.has_open_transaction(volume_id) && client.engine.get_memory_bytes() == 0
        });
        assert_eq!(get_refusal(reader.fetch_all()), "STREAM_EXPIRED");
    }
}

#[test]
fn cursor_beyond_the_limit_of_its_database_is_sent_whole_and_a_full_node_makes_room() {
    let client = Client::new();
    let open_reader = |database_id: u128| {
        let mut reader = Reader::open(&mut client.open_database(database_id), &[&build_query(200)]);
        reader.entries.clear();
        reader
    };
    let mut readers: Vec<_> = (0..128).map(|index| open_reader(index / 16)).collect();
    assert!(readers.iter().all(|reader| reader.position.is_some()));
    assert_eq!(open_reader(0).position, None);
    assert!(open_reader(8).position.is_some());
    let results = readers.iter_mut().map(Reader::fetch_all);
    assert_eq!(results.filter(Result::is_err).count(), 1);
}

#[test]
fn paused_cursor_yields_its_slot_only_to_a_result_that_exceeds_a_response() {
    // They fill the limit of the new cursor's database, or that of the node.
    for database_ids in [vec![0; 16], Vec::from_iter(1..=128)] {
        let client = Client::new();
        let open_reader = |database_id, row_count| {
            Reader::open(&mut client.open_database(database_id), &[&build_query(row_count)])
        };
        let mut readers: Vec<_> = database_ids.iter().map(|id| open_reader(*id, 200)).collect();
        assert_eq!(open_reader(0, 4000).get_end(), "RESPONSE_TOO_LARGE");
        for _ in 0..3 {
            for Reader { client, position, .. } in &readers {
                client.engine.renew_cursor(client.volume.get_id(), position.unwrap());
            }
            client.platform.advance_clock(Duration::from_secs(50));
        }
        assert_eq!(open_reader(0, 200).position, None);
        assert!(open_reader(0, 4000).position.is_some());
        let results = readers.iter_mut().map(Reader::fetch_all);
        assert_eq!(results.filter(Result::is_err).count(), 1);
    }
}

#[test]
fn draining_node_streams_only_a_result_that_exceeds_a_response() {
    let mut client = Client::new();
    client.execute("CREATE TEMP TABLE staged(value)");
    client.engine.set_draining(true);
    for (row_count, is_streamed) in [(200, false), (4000, true)] {
        let mut reader = Reader::open(&mut client, &[&build_query(row_count)]);
        assert_eq!(reader.position.is_some(), is_streamed);
        reader.fetch_all().unwrap();
        assert!(reader.get_first_values().into_iter().eq(1..=row_count as u64));
    }
    assert_eq!(client.execute("SELECT count(*) FROM staged"), "0");
}

#[test]
fn cursors_that_wait_for_a_page_delay_no_cached_read() {
    let (mut client, cache) = create_cold_client(EngineConfig::default());
    client.options.allows_streaming = true;
    let body = json!({"batch": {"steps": [{"stmt": {"sql": COLD_QUERY}}]}}).to_string();
    let cursor_count = 2 * EngineConfig::default().max_readers_per_database;
    let cursors: Vec<_> =
        (0..cursor_count).map(|_| client.start_body(Endpoint::Cursor, body.clone())).collect();
    wait_until(|| cache.deferred_count.load(Relaxed) == cursor_count);
    assert_eq!(client.open_stream().execute(COUNT), "0");
    cache.is_store_paused.send_replace(false);
    wait_for(futures::future::try_join_all(cursors)).unwrap();
}

/// Streams, and then computes without a further row. The clock stands still, so no timeout ends it.
fn build_stalling_query() -> String {
    format!("{} UNION ALL SELECT count(*), 0 FROM generate_series(1, 1e18)", build_query(110))
}

#[test]
fn closed_or_aborted_cursor_stops_a_statement_that_returns_no_further_row() {
    let mut client = Client::with_table();
    let is_idle = |client: &Client| !client.engine.has_open_cursor(&[client.volume.get_id()]);
    let assert_job_ends = |client: &Client| {
        wait_until(|| is_idle(client));
        std::thread::sleep(Duration::from_millis(50));
        let yield_count = client.platform.get_yield_count();
        std::thread::sleep(Duration::from_millis(200));
        assert_eq!(client.platform.get_yield_count(), yield_count, "the statement still runs");
    };
    Reader::open(&mut client, &[&build_stalling_query()]).close();
    assert_job_ends(&client);

    Reader::open(&mut client, &["BEGIN", INSERT, &build_stalling_query()]);
    client.engine.abort_transaction(client.volume.get_id(), client.baton.as_str().unwrap());
    assert_job_ends(&client);
    client.open_stream().execute(INSERT);
    assert_transaction_is_aborted(&mut client, "STREAM_EXPIRED");
    assert_eq!(client.execute(COUNT), "1");
}

#[test]
fn closed_cursor_of_a_transaction_counts_until_its_statement_ends() {
    let client = Client::with_table();
    for _ in 0..16 {
        Reader::open(&mut client.open_stream(), &["BEGIN", &build_stalling_query()]).close();
    }
    let is_streamed =
        || Reader::open(&mut client.open_stream(), &[&build_query(200)]).position.is_some();
    assert!(!is_streamed());
    client.advance_clock_until(|| !client.engine.has_open_cursor(&[client.volume.get_id()]));
    assert!(is_streamed());
}

#[test]
fn closed_cursors_of_transactions_leave_room_for_another_database() {
    let client = Client::with_table();
    let open_reader = |database_id: u128, statements: &[&str]| {
        Reader::open(&mut client.open_database(database_id), statements)
    };
    for index in 0..128 {
        open_reader(index / 16, &["BEGIN", &build_stalling_query()]).close();
    }
    assert!(open_reader(8, &[&build_query(200)]).position.is_some());
}

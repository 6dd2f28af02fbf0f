//! Seeded random SQL against plain SQLite, across pooled connections, evictions and takeovers.

use std::time::Duration;

use flotilla_differential::concurrent::{Server, compare_streams};
use flotilla_differential::{Comparison, Outcome};
use flotilla_engine::{Endpoint, Volume};
use serde_json::Value;

use crate::support::volume::MemoryVolume;
use crate::support::*;

impl Server for Client {
    fn send_pipeline(&mut self, request: Value) -> Value {
        let outcome = wait_for(self.start_body(Endpoint::Pipeline, request.to_string())).unwrap();
        serde_json::from_slice(&outcome.response.unwrap()).unwrap()
    }

    fn set_uploads_paused(&mut self, is_paused: bool) {
        self.volume.set_uploads_paused(is_paused);
    }
}

fn compare(client: &Client, comparison: &mut Comparison, request: Value, seed: u64) -> Outcome {
    let result = comparison.check_response(&client.clone().send_pipeline(request));
    result.unwrap_or_else(|error| panic!("seed {seed}: {error}"))
}

fn run_seed(seed: u64) {
    let page_size = [4096, 512, 65_536, 4096][seed as usize % 4];
    let mut client = Client { volume: MemoryVolume::new(1, page_size), ..Client::new() };
    let mut comparison = Comparison::new(seed, page_size).unwrap();
    let mut other_stream = client.open_stream();
    for request_index in 1..=400 {
        let mut loses_transaction = false;
        if request_index % 50 == 0 {
            loses_transaction = comparison.is_in_transaction();
            client.simulate_takeover();
            other_stream = client.open_stream();
        } else if request_index % 31 == 0 && !comparison.is_in_transaction() {
            client.engine.close_volume(client.volume.get_id());
            other_stream = client.open_stream();
        } else if request_index % 7 == 0 {
            // The other stream returns a connection with outdated caches to the pool, and takes another.
            other_stream.send_statements(&["ROLLBACK"]);
            other_stream.send_statements(&["BEGIN", "SELECT * FROM alpha LIMIT 1"]);
        }
        client.platform.advance_clock(Duration::from_millis(10));
        let request = comparison.generate_request();
        loses_transaction &= request["requests"][0]["stmt"]["sql"] != "ROLLBACK";
        let outcome = compare(&client, &mut comparison, request, seed);
        assert_eq!(outcome == Outcome::TransactionLost, loses_transaction, "seed {seed}");
    }
    let request = comparison.generate_full_read();
    assert_eq!(compare(&client, &mut comparison, request, seed), Outcome::Matched);
    assert!(comparison.success_count > 4 * comparison.error_count, "most statements must succeed");
    assert_file_is_intact(&client, seed);
}

fn assert_file_is_intact(client: &Client, seed: u64) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, client.volume.read_file()).unwrap();
    let connection = rusqlite::Connection::open(&file).unwrap();
    let integrity: String =
        connection.query_row("PRAGMA integrity_check", [], |row| row.get(0)).unwrap();
    assert_eq!(integrity, "ok", "seed {seed}");
}

fn get_seed_count() -> u64 {
    std::env::var("FLOTILLA_DIFFERENTIAL_SEEDS").map_or(8, |text| text.parse().unwrap())
}

#[test]
fn random_sql_matches_plain_sqlite() {
    (0..get_seed_count()).for_each(run_seed);
}

#[test]
fn concurrent_streams_match_plain_sqlite() {
    for seed in 0..get_seed_count() {
        let (mut client, directory) = (Client::new(), tempfile::tempdir().unwrap());
        compare_streams(&mut client, directory.path(), seed, 1000).unwrap();
        assert_file_is_intact(&client, seed);
    }
}

//! The SQL of the workload, and the meaning of its rows.
//!
//! `entries` is the list. `payloads` keeps the payloads of the last few entries, so that pages are
//! freed and reused. A trigger makes one statement change both tables and the index.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use super::pipeline::{Row, build_statement, encode_integer, encode_text, parse_integer};
use crate::Entry;
use crate::history::{DIGEST_MODULUS, DIGEST_MULTIPLIER};

pub(super) const SLOT_COUNT: u64 = 8;
pub(super) const READ_BACK_PAGE_ROWS: usize = 5000;
pub(super) const FAILING_SQL: &str = "INSERT INTO entries VALUES (NULL, NULL, NULL, NULL)";

const SCHEMA_SQL: [&str; 4] = [
    "CREATE TABLE IF NOT EXISTS entries (generation INTEGER NOT NULL, \
     position INTEGER PRIMARY KEY, write_id INTEGER NOT NULL, digest INTEGER NOT NULL)",
    "CREATE INDEX IF NOT EXISTS entries_by_digest ON entries (digest)",
    "CREATE TABLE IF NOT EXISTS payloads (slot INTEGER PRIMARY KEY, generation INTEGER, \
     position INTEGER, write_id INTEGER, digest INTEGER, byte_count INTEGER, body TEXT)",
    "CREATE TRIGGER IF NOT EXISTS append_entry AFTER INSERT ON payloads BEGIN \
     INSERT INTO entries VALUES (new.generation, new.position, new.write_id, new.digest); END",
];

pub(super) fn build_initialization(generation: u64) -> Vec<Value> {
    let sql = "INSERT OR IGNORE INTO entries VALUES (?1, 0, ?1, ?1)";
    let first_entry = build_statement(sql, &[encode_integer(generation)]);
    SCHEMA_SQL.iter().map(|sql| build_statement(sql, &[])).chain([first_entry]).collect()
}

/// The statement returns the new entry.
pub(super) fn build_append(write_id: u64, byte_count: usize) -> Value {
    let sql = format!(
        "INSERT OR REPLACE INTO payloads SELECT (position + 1) % {SLOT_COUNT}, generation, \
         position + 1, ?1, (digest * {DIGEST_MULTIPLIER} + ?1) % {DIGEST_MODULUS}, length(?2), ?2 \
         FROM entries ORDER BY position DESC LIMIT 1 \
         RETURNING generation, position, write_id, digest"
    );
    let payload = generate_payload(write_id, byte_count);
    build_statement(&sql, &[encode_integer(write_id), encode_text(&payload)])
}

/// The statement changes nothing, and fails while the list ends before `min_position`.
pub(super) fn build_length_check(min_position: u64) -> Value {
    let sql = "INSERT INTO entries SELECT NULL, NULL, NULL, NULL \
               WHERE (SELECT max(position) FROM entries) < ?1";
    build_statement(sql, &[encode_integer(min_position)])
}

/// The statement returns the last entry, then the columns of `check_payload` for the entry that is
/// `distance` positions earlier.
pub(super) fn build_read(distance: u64) -> Value {
    let sql = format!(
        "SELECT last.*, earlier.write_id, payloads.write_id, byte_count, body \
         FROM (SELECT * FROM entries ORDER BY position DESC LIMIT 1) AS last \
         LEFT JOIN entries AS earlier ON earlier.position = last.position - ?1 AND earlier.position > 0 \
         LEFT JOIN payloads ON slot = earlier.position % {SLOT_COUNT}"
    );
    build_statement(&sql, &[encode_integer(distance)])
}

pub(super) fn build_page_read(first_position: u64) -> Value {
    let sql = format!(
        "SELECT * FROM entries WHERE position >= ?1 ORDER BY position LIMIT {READ_BACK_PAGE_ROWS}"
    );
    build_statement(&sql, &[encode_integer(first_position)])
}

pub(super) fn parse_entry(row: &Row) -> Option<Entry> {
    let get_column = |index: usize| parse_integer(row.get(index)?);
    Some(Entry {
        generation: get_column(0)?,
        position: get_column(1)?,
        write_id: get_column(2)?,
        digest: get_column(3)?,
    })
}

/// Checks the payload in a row of `build_read`.
pub(super) fn check_payload(row: &Row) -> Result<(), String> {
    let [_, _, _, _, expected_id, write_id, byte_count, body] = &row[..] else {
        return Err(format!("a read returned {} columns, expected 8", row.len()));
    };
    let (expected_id, write_id) = (parse_integer(expected_id), parse_integer(write_id));
    if write_id != expected_id {
        return Err(format!("the entry of write {expected_id:?} has the payload of {write_id:?}"));
    }
    let Some(write_id) = write_id else { return Ok(()) };
    let body = body["value"].as_str().unwrap_or_default();
    if parse_integer(byte_count) != Some(body.len() as u64)
        || body != generate_payload(write_id, body.len())
    {
        return Err(format!("the payload of write {write_id} differs from the one that was sent"));
    }
    Ok(())
}

/// Payloads of even write ids are random, and the others compress well.
fn generate_payload(write_id: u64, byte_count: usize) -> String {
    const ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    let period = if write_id.is_multiple_of(2) { byte_count } else { byte_count.min(61) };
    let mut pattern = vec![0; period];
    Xoshiro256PlusPlus::seed_from_u64(write_id).fill_bytes(&mut pattern);
    let characters = pattern.iter().map(|byte| char::from(ALPHABET[usize::from(byte % 64)]));
    characters.cycle().take(byte_count).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_row(entry_id: u64, payload_id: u64, body: &str) -> Row {
        let integers = [1, 2, 3, 4, entry_id, payload_id, 100].map(encode_integer);
        integers.into_iter().chain([encode_text(body)]).collect()
    }

    #[test]
    fn only_the_sent_payload_passes() {
        let body = generate_payload(7, 100);
        assert_eq!(check_payload(&build_row(7, 7, &body)), Ok(()));
        assert!(check_payload(&build_row(15, 7, &body)).is_err());
        assert!(check_payload(&build_row(7, 7, &body[..99])).is_err());
        assert!(check_payload(&build_row(7, 7, &format!("{}!", &body[..99]))).is_err());
    }
}

//! The tables of every database, and the statements that write and read them.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail};
use bytes::Bytes;

use super::content::WriteKey;
use super::ledger::{Commit, ObservedRow, check_content};
use crate::client::hrana::{Argument, Statement, Value, encode_statements};

pub const CREATE_SCHEMA: [&str; 4] = [
    "CREATE TABLE items (id INTEGER PRIMARY KEY, version INTEGER NOT NULL, \
     history INTEGER NOT NULL, write_number INTEGER NOT NULL, size INTEGER NOT NULL, \
     tag INTEGER NOT NULL, payload NOT NULL)",
    "CREATE INDEX items_by_tag ON items (tag)",
    "CREATE TABLE events (id INTEGER PRIMARY KEY, item_id INTEGER NOT NULL)",
    "CREATE INDEX events_by_item ON events (item_id)",
];
const INSERT_ITEM: &str = "INSERT INTO items (id, version, history, write_number, size, tag, \
    payload) VALUES (?, 0, 0, 0, ?, ?, ?)";
const UPDATE_ITEM: &str = "UPDATE items SET version = version + 1, history = history + ?, \
    write_number = ?, size = ?, tag = ?, payload = ? WHERE id = ?";
const INSERT_EVENT: &str = "INSERT INTO events (id, item_id) VALUES (?, ?)";
const SELECT_ITEMS: &str = "SELECT items.id, version, history, write_number, size, tag, payload, \
    item_id FROM items LEFT JOIN events USING (id) WHERE items.id >= ? ORDER BY items.id LIMIT ?";

/// Returns statements that each change exactly one row, and the sum of their payloads' sizes, each
/// of which is in `sizes`.
pub fn build_statements(
    seed: u64,
    commit: &Commit,
    sizes: &RangeInclusive<u32>,
) -> (Vec<Statement<'static>>, u32) {
    use Argument::Number;
    let mut payload_bytes = 0;
    let mut build_content = |key: WriteKey| {
        let size = key.choose_size(sizes);
        payload_bytes += size;
        let payload = Argument::Payload(key.generate_payload(size));
        [Number(size.into()), Number(key.get_tag(size)), payload]
    };
    let mut statements = Vec::new();
    for row in commit.inserted_rows.clone() {
        let [size, tag, payload] = build_content(WriteKey::new(seed, row, 0));
        statements.push(Statement::new(INSERT_ITEM, vec![Number(row.into()), size, tag, payload]));
    }
    for update in &commit.updates {
        let key = WriteKey::new(seed, update.row, update.write_number);
        let [size, tag, payload] = build_content(key);
        let (term, write_number) = (key.get_history_term(), update.write_number.into());
        let row = Number(update.row.into());
        let arguments = vec![Number(term), Number(write_number), size, tag, payload, row];
        statements.push(Statement::new(UPDATE_ITEM, arguments));
    }
    if let Some(target) = commit.get_event_target() {
        let arguments = vec![Number(commit.inserted_rows.start.into()), Number(target.into())];
        statements.push(Statement::new(INSERT_EVENT, arguments));
    }
    (statements, payload_bytes)
}

pub fn encode_select(first_row: u32, row_limit: u32) -> Bytes {
    let arguments = vec![Argument::Number(first_row.into()), Argument::Number(row_limit.into())];
    encode_statements(&[Statement::new(SELECT_ITEMS, arguments)])
}

/// Decodes a row of `encode_select` and checks its content. Returns its id too.
pub fn decode_row(seed: u64, values: Vec<Value>) -> Result<(u32, ObservedRow)> {
    let Ok([id, version, history, write_number, size, tag, payload, event_target]) =
        <[Value; 8]>::try_from(values)
    else {
        bail!("a row does not have the 8 selected columns");
    };
    let (row, write_number) = (id.parse_integer()?, write_number.parse_integer()?);
    let key = WriteKey::new(seed, row, write_number);
    check_content(key, size.parse_integer()?, tag.parse_integer()?, &payload.into_payload()?)
        .with_context(|| format!("row {row}, write {write_number}"))?;
    let observed = ObservedRow {
        version: version.parse_integer()?,
        history: history.parse_integer()?,
        write_number,
        event_target: (!event_target.is_null())
            .then(|| event_target.parse_integer())
            .transpose()?,
    };
    Ok((row, observed))
}

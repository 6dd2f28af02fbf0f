//! Refuses a push whose changes another request of its replica has committed.
//!
//! The client reads its progress, and sends the later changes with their last id. After a broken connection, it may
//! read the progress before its earlier request commits.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use flotilla_hrana::{BatchStep, Value as Argument};
use flotilla_sqlite::{Connection, Value, ValueRef};
use parking_lot::Mutex;

use super::{MARKER_INDEX, get_text, refuse_push};
use crate::VolumeId;
use crate::execution::failure::Failure;

/// The only step of the request before each push.
const READ_SQL: &str =
    "SELECT pull_gen, change_id FROM turso_sync_last_change_id WHERE client_id = ?";
/// The step before the COMMIT, unless the push has no change.
const WRITE_SQL: &str = "INSERT INTO turso_sync_last_change_id(client_id, pull_gen, change_id) ";
const SLOT_COUNT: u64 = 1 << 16;

/// A pull generation, and a change id within it.
type Progress = (i64, i64);

/// The pushes of a node whose progress their replicas have not read. A later one may take the slot of an earlier one.
#[derive(Default)]
pub(crate) struct UnreadPushes(Mutex<BTreeMap<u64, PushSummary>>);

#[derive(Clone, Copy)]
struct PushSummary {
    key: u64,
    change_count: usize,
    change_hash: u64,
}

impl UnreadPushes {
    /// Call it before the first change of the push `steps`.
    pub(super) fn check_and_record_push(
        &self,
        volume_id: VolumeId,
        connection: &Connection,
        steps: &[BatchStep],
    ) -> Result<(), Failure> {
        let [changes @ .., BatchStep { statement, .. }, _] = &steps[MARKER_INDEX + 1..] else {
            return Ok(());
        };
        let [Argument::Text(client_id), Argument::Integer(generation), Argument::Integer(id)] =
            &*statement.arguments
        else {
            return Ok(());
        };
        if !get_text(statement).starts_with(WRITE_SQL) {
            return Ok(());
        }
        let progress = (*generation, *id);
        let is_repeated = |stored: Progress| {
            let key = compute_key(volume_id, client_id, stored);
            let summary = self.0.lock().get(&(key % SLOT_COUNT)).copied();
            // A push in several batches reads no progress between them.
            stored >= progress
                || summary.is_some_and(|summary| {
                    let prefix = changes.get(..summary.change_count);
                    // A retry without further changes has the same last id, whereas a next batch has an id for each change.
                    let is_next_batch = changes.len() == summary.change_count
                        && stored.0 == progress.0
                        && progress.1.abs_diff(stored.1) >= changes.len() as u64;
                    summary.key == key
                        && !is_next_batch
                        && prefix.map(hash_changes) == Some(summary.change_hash)
                })
        };
        if read_progress(connection, client_id)?.is_some_and(is_repeated) {
            return refuse_push(
                "an earlier request has pushed these changes; push again".to_owned(),
            );
        }
        let key = compute_key(volume_id, client_id, progress);
        let summary =
            PushSummary { key, change_count: changes.len(), change_hash: hash_changes(changes) };
        self.0.lock().insert(key % SLOT_COUNT, summary);
        Ok(())
    }

    /// `connection` has the state in which the client has read its progress.
    pub(super) fn record_read(
        &self,
        volume_id: VolumeId,
        connection: &Connection,
        client_id: &str,
    ) -> Result<(), Failure> {
        if let Some(progress) = read_progress(connection, client_id)? {
            let key = compute_key(volume_id, client_id, progress);
            let (mut slots, slot) = (self.0.lock(), key % SLOT_COUNT);
            if slots.get(&slot).is_some_and(|summary| summary.key == key) {
                slots.remove(&slot);
            }
        }
        Ok(())
    }
}

/// Returns the client whose progress `steps` read.
pub(super) fn find_reading_client(steps: &[BatchStep]) -> Option<&str> {
    let [BatchStep { statement, .. }] = steps else { return None };
    let [Argument::Text(client_id)] = &*statement.arguments else { return None };
    (get_text(statement) == READ_SQL).then_some(client_id)
}

fn read_progress(connection: &Connection, client_id: &str) -> Result<Option<Progress>, Failure> {
    let sql = format!("{READ_SQL} LIMIT 1");
    Ok(match connection.query(&sql, &[ValueRef::Text(client_id.as_bytes())])?.concat()[..] {
        [Value::Integer(generation), Value::Integer(id)] => Some((generation, id)),
        _ => None,
    })
}

fn compute_key(volume_id: VolumeId, client_id: &str, progress: Progress) -> u64 {
    let mut hasher = DefaultHasher::new();
    (volume_id, client_id, progress).hash(&mut hasher);
    hasher.finish()
}

fn hash_changes(changes: &[BatchStep]) -> u64 {
    let mut hasher = DefaultHasher::new();
    for BatchStep { statement, .. } in changes {
        get_text(statement).hash(&mut hasher);
        for argument in &statement.arguments {
            std::mem::discriminant(argument).hash(&mut hasher);
            match argument {
                Argument::Null => {}
                Argument::Integer(integer) => integer.hash(&mut hasher),
                Argument::Float(float) => float.to_bits().hash(&mut hasher),
                Argument::Text(text) => text.hash(&mut hasher),
                Argument::Blob(blob) => blob.hash(&mut hasher),
            }
        }
    }
    hasher.finish()
}

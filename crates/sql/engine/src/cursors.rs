//! The cursors whose results leave in chunks while their jobs still run (journal/streaming-cursors.md).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_runtime::CancellationToken;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::database::{CounterGuard, Database};
use crate::{Engine, ErrorCode, SqlError, VolumeId};

/// Each has a thread, a connection and a few chunks. As many may be closed, and wait for the ends of their jobs.
const MAX_CURSOR_COUNT: usize = 128;
const MAX_CURSORS_PER_DATABASE: usize = 16;
/// A cursor is closed if it is neither fetched nor renewed for this long, or is not fetched and another needs its slot.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A fetch returns an empty chunk after this time, so that a slow statement does not time out its request.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Names one chunk of a cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CursorPosition {
    cursor_id: u64,
    chunk_index: u64,
}

impl CursorPosition {
    pub fn get_cursor_id(self) -> u64 {
        self.cursor_id
    }
}

/// Whole lines of a cursor's response, or a part of a line that exceeds the limit on a response.
pub struct CursorChunk {
    pub lines: Bytes,
    /// `None` after the last chunk.
    pub next_position: Option<CursorPosition>,
}

#[derive(Default)]
pub(crate) struct CursorState {
    /// The first stays until the next is requested, so that a fetch can be repeated.
    pub chunks: VecDeque<Bytes>,
    first_chunk_index: u64,
    /// Set when the job has ended.
    pub result: Option<Result<(), SqlError>>,
    /// Whether no further chunk will be fetched.
    pub is_closed: bool,
    /// Whether the next request of the cursor's stream waits for the job's end.
    pub is_awaited: bool,
    last_fetch_time: Duration,
    /// The other node that fetches the chunks, if any.
    reader_node: Option<u64>,
    last_renewal_time: Duration,
}

impl CursorState {
    pub fn get_unread_bytes(&self) -> usize {
        self.chunks.iter().map(Bytes::len).sum()
    }
}

pub(crate) struct Cursor {
    id: u64,
    volume_id: VolumeId,
    pub state: watch::Sender<CursorState>,
    /// Whether the stream's next request needs the state that the job has.
    holds_stream: bool,
    /// Stops the job, which then loses its stream.
    pub interruption: CancellationToken,
}

impl Cursor {
    pub fn get_first_position(&self) -> CursorPosition {
        CursorPosition { cursor_id: self.id, chunk_index: 0 }
    }

    /// Frees the chunks, and stops the job. One that holds its stream must keep that, so its statement fails only at its
    /// next chunk or its timeout.
    pub fn close(&self) {
        self.state.send_modify(|state| (state.is_closed, state.chunks) = (true, VecDeque::new()));
        if !self.holds_stream {
            self.interruption.cancel();
        }
    }

    /// Like `close`, for a cursor whose stream is discarded.
    pub fn abort(&self) {
        self.close();
        self.interruption.cancel();
    }

    fn is_closed(&self) -> bool {
        self.state.borrow().is_closed
    }

    /// Makes the job run ahead of its reader, and waits until it has returned its stream.
    pub async fn wait_for_stream(&self) {
        self.state.send_modify(|state| state.is_awaited = true);
        drop(self.state.subscribe().wait_for(|state| state.result.is_some()).await);
    }
}

/// Exists until its cursor is closed and its job has ended, so that the limits count each thread.
struct Entry {
    cursor: Arc<Cursor>,
    /// A planned move of the database waits for a cursor as for a transaction.
    _transaction_guard: CounterGuard,
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.cursor.abort();
    }
}

#[derive(Default)]
pub(crate) struct CursorTable(Mutex<BTreeMap<u64, Entry>>);

impl CursorTable {
    /// Returns `None` at the limits on cursors. A full node first closes the longest idle cursor of the database
    /// that has the most, so that slow readers of some databases cannot keep others from streaming. A result that
    /// `exceeds_response` also replaces a paused cursor, of its own database or of any.
    pub fn open_cursor(
        &self,
        volume_id: VolumeId,
        database: &Database,
        holds_stream: bool,
        exceeds_response: bool,
    ) -> Option<Arc<Cursor>> {
        let (mut entries, now) = (self.0.lock(), database.runtime.get_monotonic_time());
        let get_fetch_time = |cursor: &Cursor| cursor.state.borrow().last_fetch_time;
        let is_replaceable =
            |cursor: &Cursor| exceeds_response && now >= get_fetch_time(cursor) + IDLE_TIMEOUT;
        let mut counts = BTreeMap::from([(volume_id, 0)]);
        entries.values().for_each(|entry| *counts.entry(entry.cursor.volume_id).or_default() += 1);
        if counts[&volume_id] >= MAX_CURSORS_PER_DATABASE {
            (entries.values().map(|entry| &entry.cursor))
                .filter(|cursor| cursor.volume_id == volume_id && !cursor.is_closed())
                .min_by_key(|cursor| get_fetch_time(cursor))
                .filter(|cursor| is_replaceable(cursor))?
                .close();
        }
        // The open cursors have a limit, and so have the closed ones that still run.
        for is_closed in [true, false] {
            let cursors = entries.values().map(|entry| &entry.cursor);
            let cursors = cursors.filter(|cursor| cursor.is_closed() == is_closed);
            if cursors.clone().count() < MAX_CURSOR_COUNT {
                continue;
            }
            let evicted_cursor = cursors
                .filter(|cursor| !cursor.interruption.is_cancelled())
                .filter(|cursor| {
                    counts[&cursor.volume_id] > counts[&volume_id] + 1 || is_replaceable(cursor)
                })
                .max_by_key(|cursor| {
                    (counts[&cursor.volume_id], std::cmp::Reverse(get_fetch_time(cursor)))
                })?;
            if is_closed {
                evicted_cursor.abort()
            } else {
                evicted_cursor.close()
            }
            remove_ended_entries(&mut entries);
        }
        // Random, so that the id of a cursor of an earlier owner matches nothing.
        let id = database.runtime.generate_random_u64();
        let state = watch::Sender::new(CursorState { last_fetch_time: now, ..Default::default() });
        let interruption = CancellationToken::new();
        let cursor = Arc::new(Cursor { id, volume_id, state, holds_stream, interruption });
        let _transaction_guard = database.transaction_count.increment();
        entries.insert(id, Entry { cursor: cursor.clone(), _transaction_guard });
        Some(cursor)
    }

    pub fn close_volume(&self, volume_id: VolumeId) {
        self.0.lock().retain(|_, entry| entry.cursor.volume_id != volume_id);
    }

    pub fn close_idle_cursors(&self, now: Duration) {
        let is_idle = |cursor: &&Cursor| {
            let state = cursor.state.borrow();
            now >= state.last_fetch_time.max(state.last_renewal_time) + IDLE_TIMEOUT
        };
        self.0.lock().values().map(|entry| &*entry.cursor).filter(is_idle).for_each(Cursor::close);
        self.remove_ended_cursors();
    }

    pub fn remove_ended_cursors(&self) {
        remove_ended_entries(&mut self.0.lock());
    }

    pub fn get_count(&self) -> usize {
        self.0.lock().len()
    }

    fn find_cursor(&self, volume_id: VolumeId, id: u64) -> Option<Arc<Cursor>> {
        let cursor = self.0.lock().get(&id)?.cursor.clone();
        (cursor.volume_id == volume_id).then_some(cursor)
    }
}

fn remove_ended_entries(entries: &mut BTreeMap<u64, Entry>) {
    entries.retain(|_, entry| {
        let state = entry.cursor.state.borrow();
        !state.is_closed || state.result.is_none()
    });
}

impl Engine {
    /// Returns the chunk at `position`, and frees the earlier ones. It shows nothing but the snapshot whose
    /// `ReleaseCondition` the first part of the response has met.
    pub async fn fetch_chunk(
        &self,
        volume_id: VolumeId,
        position: CursorPosition,
    ) -> Result<CursorChunk, SqlError> {
        let cursor = self.cursors.find_cursor(volume_id, position.cursor_id);
        let cursor = cursor.ok_or_else(create_lost_cursor_error)?;
        cursor.state.send_modify(|state| {
            state.last_fetch_time = self.runtime.get_monotonic_time();
            while state.first_chunk_index < position.chunk_index && !state.chunks.is_empty() {
                state.chunks.pop_front();
                state.first_chunk_index += 1;
            }
        });
        let mut receiver = cursor.state.subscribe();
        let readiness = async {
            let is_ready = |state: &CursorState| {
                !state.chunks.is_empty() || state.result.is_some() || state.is_closed
            };
            drop(receiver.wait_for(is_ready).await);
        };
        self.runtime.run_with_timeout(FETCH_TIMEOUT, readiness).await;
        let state = cursor.state.borrow();
        if state.is_closed || state.first_chunk_index != position.chunk_index {
            return Err(create_lost_cursor_error());
        }
        match (state.chunks.front(), &state.result) {
            (Some(lines), result) => {
                let is_last = state.chunks.len() == 1 && matches!(result, Some(Ok(())));
                let next_position =
                    CursorPosition { chunk_index: position.chunk_index + 1, ..position };
                let next_position = (!is_last).then_some(next_position);
                Ok(CursorChunk { lines: lines.clone(), next_position })
            }
            (None, None) => Ok(CursorChunk { lines: Bytes::new(), next_position: Some(position) }),
            (None, Some(Err(error @ SqlError::Refused { .. }))) => Err(error.clone()),
            (None, Some(Err(SqlError::Volume(error)))) => {
                let message = format!("the cursor failed before its last row: {error}");
                Err(SqlError::refuse(ErrorCode::StreamExpired, message))
            }
            (None, Some(Ok(()))) => Err(create_lost_cursor_error()),
        }
    }

    /// Restarts the idle timeout of the cursor, if it is open.
    pub fn renew_cursor(&self, volume_id: VolumeId, position: CursorPosition) {
        if let Some(cursor) = self.cursors.find_cursor(volume_id, position.cursor_id) {
            let now = self.runtime.get_monotonic_time();
            cursor.state.send_modify(|state| state.last_renewal_time = now);
        }
    }

    pub fn get_cursor_count(&self) -> usize {
        self.cursors.get_count()
    }

    pub fn set_cursor_reader(&self, volume_id: VolumeId, position: CursorPosition, node: u64) {
        if let Some(cursor) = self.cursors.find_cursor(volume_id, position.cursor_id) {
            cursor.state.send_modify(|state| state.reader_node = Some(node));
        }
    }

    /// Closes the cursors whose reader was on a node that `has_failed`.
    pub fn close_cursors_of_nodes(&self, has_failed: impl Fn(u64) -> bool) {
        let cursors = Vec::from_iter(self.cursors.0.lock().values().map(|e| e.cursor.clone()));
        for cursor in cursors {
            let reader_node = cursor.state.borrow().reader_node;
            if reader_node.is_some_and(&has_failed) {
                cursor.close();
            }
        }
    }

    pub fn has_open_cursor(&self, volume_ids: &[VolumeId]) -> bool {
        self.cursors.0.lock().values().any(|entry| volume_ids.contains(&entry.cursor.volume_id))
    }

    /// Frees a cursor, whether or not its last chunk has been fetched.
    pub fn close_cursor(&self, volume_id: VolumeId, position: CursorPosition) {
        if let Some(cursor) = self.cursors.find_cursor(volume_id, position.cursor_id) {
            cursor.close();
            self.cursors.remove_ended_cursors();
        }
    }
}

pub(crate) fn create_lost_cursor_error() -> SqlError {
    let message = "the cursor was closed before its last row: it was not read in time, its transaction \
                   was aborted, or its database has moved to another node";
    SqlError::refuse(ErrorCode::StreamExpired, message)
}

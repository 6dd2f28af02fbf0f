//! A database's streams between their requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_hrana::Error;
use flotilla_sqlite::Connection;

use crate::baton::{Baton, Nonce, StreamId, is_later_nonce};
use crate::cursors::Cursor;
use crate::database::Database;
use crate::job::Job;
use crate::plan::Plan;
use crate::stream::{Stream, Transaction, create_temporary_objects_error};
use crate::{Access, EngineConfig};

/// Past this number of entries, the oldest that hold no metered memory are dropped before their timeout.
const MAX_ENTRY_COUNT: usize = 16_384;

#[derive(Default)]
struct Entry {
    /// The one baton that may run next, or `None` while a request runs and after `close`.
    expected_baton: Option<(Nonce, Access)>,
    /// That of the stream's last request, unless that has opened it.
    consumed_nonce: Option<Nonce>,
    /// Set by `close`, after which no baton is valid.
    is_closed: bool,
    /// Whether the client has given up the transaction of the running request.
    must_roll_back: bool,
    /// `None` if the stream has no state beyond its baton. The entry then only detects consumed batons.
    stream: Option<Box<Stream>>,
    /// The cursor whose job has the stream, and has already sent `expected_baton`.
    cursor: Option<Arc<Cursor>>,
    last_use_time: Duration,
}

impl Entry {
    /// The job of a cursor drops the stream itself.
    fn take_state(&mut self) -> Option<Box<Stream>> {
        self.cursor.take().inspect(|cursor| cursor.abort());
        self.stream.take()
    }
}

#[derive(Default)]
pub(crate) struct StreamTable {
    entries: BTreeMap<StreamId, Entry>,
}

/// What `StreamTable::expire` removed, to be dropped outside the table's lock.
#[derive(Default)]
pub(crate) struct Garbage {
    pub streams: Vec<Stream>,
    pub connections: Vec<Connection>,
}

impl StreamTable {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns the time of the last request of a stream that holds the write lock between its requests.
    pub fn find_idle_writer(&self) -> Option<Duration> {
        let holds_write_lock = |entry: &&Entry| {
            entry.stream.as_ref().is_some_and(|stream| stream.write_lock.is_some())
        };
        self.entries.values().find(holds_write_lock).map(|entry| entry.last_use_time)
    }

    /// Call it before `take`. Returns the state that no client will continue, for the caller to drop.
    pub fn remove_orphaned_state(
        &mut self,
        baton: &Baton,
        access: Access,
        plan: &Plan,
    ) -> Option<Box<Stream>> {
        let entry = self.entries.get_mut(&baton.stream_id).filter(|entry| !entry.is_closed)?;
        let consumed_nonce = entry.consumed_nonce?;
        if entry.expected_baton.is_some_and(|(nonce, _)| nonce == baton.nonce) {
            return None;
        } else if is_later_nonce(baton.nonce, consumed_nonce) {
            // The baton is from an earlier owner, so this one has run a late duplicate, whose response nobody reads.
            entry.expected_baton = Some((baton.nonce, access));
            return entry.take_state();
        } else if baton.nonce != consumed_nonce || !plan.gives_up_transaction() {
            return None;
        }
        // The client has lost the last response. If this were a duplicate of that request, no transaction would be open.
        entry.must_roll_back = entry.expected_baton.is_none();
        (entry.cursor.is_some() || entry.stream.as_ref()?.has_open_transaction())
            .then(|| entry.take_state())?
    }

    /// Returns whether `take` would refuse `baton`.
    pub fn is_baton_used(&self, baton: &Baton, access: Access) -> bool {
        let entry = self.entries.get(&baton.stream_id);
        entry.is_some_and(|entry| entry.expected_baton != Some((baton.nonce, access)))
    }

    /// Consumes `baton` and returns its stream. A stream that has expired or was on another node is
    /// reopened, with its transaction aborted.
    pub fn take(
        &mut self,
        baton: &Baton,
        access: Access,
        database: &Database,
        now: Duration,
    ) -> Result<Stream, Error> {
        if self.is_baton_used(baton, access) {
            let message = "the baton was already used, so the request did not run";
            return Err(Error::new("BATON_REUSED", message));
        }
        let entry = self.entries.get_mut(&baton.stream_id);
        let stream = match entry.and_then(|entry| entry.stream.take()) {
            Some(stream) => *stream,
            None if baton.has_transaction => {
                let mut stream = Stream::new(database, baton.session);
                stream.has_temporary_objects = baton.has_temporary_objects;
                let message = "the stream expired, failed or moved to another node, so its transaction \
                               cannot continue; end it with ROLLBACK";
                stream.transaction = Transaction::from_error(Error::new("STREAM_EXPIRED", message));
                stream
            }
            None if baton.has_temporary_objects => return Err(create_temporary_objects_error()),
            None => Stream::new(database, baton.session),
        };
        let entry =
            Entry { consumed_nonce: Some(baton.nonce), last_use_time: now, ..Entry::default() };
        self.entries.insert(baton.stream_id, entry);
        Ok(stream)
    }

    /// Invalidates the stream's baton, and returns its state for the caller to drop.
    pub fn close(&mut self, stream_id: &StreamId) -> Option<Box<Stream>> {
        let entry = self.entries.get_mut(stream_id)?;
        (entry.expected_baton, entry.is_closed) = (None, true);
        entry.take_state()
    }

    /// Returns the state that `baton` would continue, for the caller to drop. `take` then treats it as expired.
    pub fn remove_state(&mut self, baton: &Baton) -> Option<Box<Stream>> {
        let entry = self.entries.get_mut(&baton.stream_id)?;
        entry.expected_baton.filter(|(nonce, _)| *nonce == baton.nonce)?;
        entry.take_state()
    }

    /// Makes `baton` the one that continues the stream of `job`. Returns the entry if the stream's state may stay.
    fn expect_baton(&mut self, job: &Job, baton: &Baton, now: Duration) -> Option<&mut Entry> {
        let consumed_nonce = job.baton.map(|baton| baton.nonce);
        let create_entry = || Entry { consumed_nonce, ..Entry::default() };
        let entry = self.entries.entry(baton.stream_id).or_insert_with(create_entry);
        if entry.is_closed || entry.consumed_nonce != consumed_nonce {
            return None;
        }
        (entry.expected_baton, entry.last_use_time) = (Some((baton.nonce, job.access)), now);
        (!(std::mem::take(&mut entry.must_roll_back) && baton.has_transaction)).then_some(entry)
    }

    /// Makes `baton` the one that continues its stream. Returns `stream` for the caller to drop, if the client has
    /// given it up while `job` ran.
    pub fn insert(
        &mut self,
        job: &Job,
        baton: &Baton,
        stream: Option<Stream>,
        now: Duration,
    ) -> Option<Stream> {
        let stream = stream.filter(Stream::has_state);
        // A new stream without state has no consumed baton to detect.
        if stream.is_none() && !self.entries.contains_key(&baton.stream_id) {
            return None;
        }
        let Some(entry) = self.expect_baton(job, baton, now) else { return stream };
        entry.stream = stream.map(Box::new);
        None
    }

    /// Makes `baton` the one that continues the stream of `cursor`, after `return_stream`.
    pub fn lend_stream(&mut self, job: &Job, baton: &Baton, cursor: Arc<Cursor>, now: Duration) {
        match self.expect_baton(job, baton, now) {
            Some(entry) => entry.cursor = Some(cursor),
            None => cursor.abort(),
        }
    }

    /// Returns the cursor for which a request with `baton` must wait before `take`.
    pub fn find_cursor(&self, baton: &Baton) -> Option<Arc<Cursor>> {
        let entry = self.entries.get(&baton.stream_id)?;
        entry.expected_baton.filter(|(nonce, _)| *nonce == baton.nonce)?;
        entry.cursor.clone()
    }

    /// Ends `lend_stream`. Returns `stream` for the caller to drop, if its state was removed meanwhile.
    pub fn return_stream(
        &mut self,
        baton: &Baton,
        stream: Option<Stream>,
        now: Duration,
    ) -> Option<Stream> {
        let is_lent = self.find_cursor(baton).is_some();
        let entry = self.entries.get_mut(&baton.stream_id);
        let Some(entry) = entry.filter(|_| is_lent) else { return stream };
        (entry.stream, entry.cursor, entry.last_use_time) = (stream.map(Box::new), None, now);
        None
    }

    /// Drops idle streams and aborts transactions that have passed a time limit.
    pub fn expire(
        &mut self,
        database: &Database,
        config: &EngineConfig,
        now: Duration,
        garbage: &mut Garbage,
    ) {
        let eviction_time = self.get_eviction_time();
        self.entries.retain(|_, entry| {
            if entry.cursor.is_some() {
                return true;
            }
            if now >= entry.last_use_time + config.idle_timeout {
                garbage.streams.extend(entry.stream.take().map(|stream| *stream));
                return false;
            }
            let Some(stream) = entry.stream.as_mut().filter(|stream| stream.is_metered()) else {
                return Some(entry.last_use_time) > eviction_time;
            };
            garbage.connections.extend(stream.enforce_timeouts(database, config, now));
            garbage.connections.extend(stream.release_restorable_memory(database));
            true
        });
    }

    fn get_eviction_time(&self) -> Option<Duration> {
        let excess_count = self.entries.len().checked_sub(MAX_ENTRY_COUNT + 1)?;
        let mut times: Vec<_> = self.entries.values().map(|entry| entry.last_use_time).collect();
        Some(*times.select_nth_unstable(excess_count).1)
    }
}

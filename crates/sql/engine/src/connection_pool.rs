//! The node's idle connections, with their cached schemas and statements.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flotilla_sqlite::Connection;
use parking_lot::Mutex;

/// A larger connection would keep the burst memory of running statements while it is idle.
const MAX_CONNECTION_BYTES: usize = 8 << 20;

/// Identifies one `Database` value, since a volume can be closed and used again.
pub(crate) type PoolKey = u64;

struct Entry {
    key: PoolKey,
    connection: Connection,
    size_bytes: usize,
    insertion_time: Duration,
}

#[derive(Default)]
struct State {
    /// Ordered from the least recently used.
    entries: BTreeMap<u64, Entry>,
    sequences_by_key: BTreeSet<(PoolKey, u64)>,
    next_sequence: u64,
    /// The entries below this sequence have released their page caches.
    first_cached_sequence: u64,
    size_bytes: usize,
}

impl State {
    fn remove(&mut self, sequence: u64) -> Option<Connection> {
        let entry = self.entries.remove(&sequence)?;
        self.sequences_by_key.remove(&(entry.key, sequence));
        self.size_bytes -= entry.size_bytes;
        Some(entry.connection)
    }

    fn remove_oldest_while(
        &mut self,
        predicate: impl Fn(&Self, &Entry) -> bool,
    ) -> Vec<Connection> {
        let mut connections = Vec::new();
        while let Some((&sequence, entry)) = self.entries.first_key_value()
            && predicate(self, entry)
        {
            connections.extend(self.remove(sequence));
        }
        connections
    }
}

pub(crate) struct ConnectionPool {
    capacity_bytes: usize,
    state: Mutex<State>,
}

impl ConnectionPool {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, state: Mutex::default() }
    }

    /// Takes the database's most recently used connection, whose page cache is the likeliest to be valid.
    pub fn take(&self, key: PoolKey) -> Option<Connection> {
        let mut state = self.state.lock();
        let &(_, sequence) =
            state.sequences_by_key.range((key, 0)..=(key, u64::MAX)).next_back()?;
        state.remove(sequence)
    }

    pub fn insert(&self, key: PoolKey, connection: Connection, insertion_time: Duration) {
        let size_bytes = connection.get_memory_bytes();
        if size_bytes > MAX_CONNECTION_BYTES || connection.has_temporary_database() {
            return;
        }
        let mut state = self.state.lock();
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        state.size_bytes += size_bytes;
        state.sequences_by_key.insert((key, sequence));
        state.entries.insert(sequence, Entry { key, connection, size_bytes, insertion_time });
        let evicted = state.remove_oldest_while(|state, _| state.size_bytes > self.capacity_bytes);
        drop(state);
        drop(evicted);
    }

    /// Removes the connections that were inserted before `time`.
    pub fn take_idle(&self, time: Duration) -> Vec<Connection> {
        self.state.lock().remove_oldest_while(|_, entry| entry.insertion_time < time)
    }

    /// Frees the page caches of the connections that were inserted before `time`.
    pub fn release_page_caches(&self, time: Duration) {
        loop {
            // Requests can take the lock between two connections.
            let state = &mut *self.state.lock();
            let next_entry = state.entries.range_mut(state.first_cached_sequence..).next();
            let Some((sequence, entry)) =
                next_entry.filter(|(_, entry)| entry.insertion_time < time)
            else {
                return;
            };
            entry.connection.release_page_cache();
            let size_bytes = entry.connection.get_memory_bytes();
            state.size_bytes = state.size_bytes - entry.size_bytes + size_bytes;
            entry.size_bytes = size_bytes;
            state.first_cached_sequence = sequence + 1;
        }
    }

    pub fn get_connection_count(&self) -> usize {
        self.state.lock().entries.len()
    }
}

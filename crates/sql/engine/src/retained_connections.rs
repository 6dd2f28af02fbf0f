//! The idle connections that stay with a busy database, with their compiled statements and cached pages
//! (journal/retained-connections.md).

use std::time::Duration;

use flotilla_sqlite::Connection;
use hashlink::LinkedHashMap;

use crate::connection_pool::PoolKey;

/// One for the writer, and one for each reader.
const MAX_COUNT_PER_DATABASE: usize = 5;
/// This fraction of the capacity is the limit on one connection.
const CAPACITY_DIVISOR: usize = 16;

struct Entry {
    /// With their sizes at insertion. Ordered from the least recently used.
    connections: Vec<(Connection, usize)>,
    release_time: Duration,
}

pub(crate) struct RetainedConnections {
    /// Ordered from the least recently used. An entry is empty while its connections are in use.
    entries: LinkedHashMap<PoolKey, Entry>,
    connection_count: usize,
    size_bytes: usize,
    capacity_bytes: usize,
}

impl RetainedConnections {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { entries: LinkedHashMap::new(), connection_count: 0, size_bytes: 0, capacity_bytes }
    }

    pub fn get_connection_count(&self) -> usize {
        self.connection_count
    }

    /// Prefers a connection whose cached pages are those of `transaction_id`.
    pub fn take_connection(&mut self, key: PoolKey, transaction_id: u64) -> Option<Connection> {
        let connections = &mut self.entries.get_mut(&key)?.connections;
        let index = connections
            .iter()
            .rposition(|(connection, _)| connection.has_cache_of(transaction_id))
            .or(connections.len().checked_sub(1))?;
        let (connection, size_bytes) = connections.remove(index);
        self.connection_count -= 1;
        self.size_bytes -= size_bytes;
        Some(connection)
    }

    /// Returns whether the database `key`, whose request before this one was at `previous_use_time`, may keep a
    /// connection of `size_bytes`. It displaces only databases that have been idle for longer, or a uniform load on
    /// more databases than fit would evict each connection before its next use.
    pub fn admits(&self, key: PoolKey, size_bytes: usize, previous_use_time: Duration) -> bool {
        let has_room = self.size_bytes + size_bytes <= self.capacity_bytes
            || self
                .entries
                .front()
                .is_some_and(|(_, entry)| entry.release_time <= previous_use_time);
        has_room
            && size_bytes <= self.capacity_bytes / CAPACITY_DIVISOR
            && self
                .entries
                .get(&key)
                .is_none_or(|entry| entry.connections.len() < MAX_COUNT_PER_DATABASE)
    }

    pub fn insert_connection(&mut self, key: PoolKey, connection: Connection, now: Duration) {
        self.connection_count += 1;
        let size_bytes = connection.get_memory_bytes();
        self.size_bytes += size_bytes;
        match self.entries.to_back(&key) {
            Some(entry) => {
                entry.connections.push((connection, size_bytes));
                entry.release_time = now;
            }
            None => {
                self.entries.insert(
                    key,
                    Entry { connections: vec![(connection, size_bytes)], release_time: now },
                );
            }
        }
    }

    pub fn is_over_capacity(&self) -> bool {
        self.size_bytes > self.capacity_bytes
    }

    /// Removes the least recently used database if its last release was before `time`, and returns the time of that too.
    pub fn take_oldest_database(
        &mut self,
        time: Duration,
    ) -> Option<(PoolKey, Duration, Vec<Connection>)> {
        let (&key, entry) = self.entries.front().filter(|(_, entry)| entry.release_time < time)?;
        Some((key, entry.release_time, self.remove_database(key)))
    }

    pub fn remove_database(&mut self, key: PoolKey) -> Vec<Connection> {
        let connections =
            self.entries.remove(&key).map_or_else(Vec::new, |entry| entry.connections);
        self.connection_count -= connections.len();
        self.size_bytes -= connections.iter().map(|(_, size_bytes)| size_bytes).sum::<usize>();
        connections.into_iter().map(|(connection, _)| connection).collect()
    }
}

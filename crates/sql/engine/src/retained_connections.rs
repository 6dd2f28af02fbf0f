//! The idle connections that stay with a busy database, with their compiled statements and cached pages
//! (journal/retained-connections.md).
//!
//! A database has a quota of the node's capacity. While its connections fit, its requests lock only its own
//! `DatabaseCache`. `RetentionQueue` learns of those requests when it looks for a database to evict.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_sqlite::{Connection, Reservation, Schema};
use parking_lot::Mutex;

use crate::connection_pool::PoolKey;

/// A database is busy while its requests are at most this far apart.
pub(crate) const RETENTION_TIME: Duration = Duration::from_secs(20);
/// One for the writer, and one for each reader.
const MAX_COUNT_PER_DATABASE: usize = 5;
/// This fraction of the capacity is the limit on one connection.
const CAPACITY_DIVISOR: usize = 16;

/// The schema that a database's last request saw.
pub(crate) struct CachedSchema {
    pub schema: Arc<Schema>,
    /// Of the snapshot from which it was read.
    pub transaction_id: u64,
    pub use_time: Duration,
    pub previous_use_time: Option<Duration>,
    /// Also keeps the engine from dropping the `Database`.
    pub _reservation: Reservation,
}

/// Repeats two properties of its connection, whose own memory is rarely in the processor's caches.
pub(crate) struct IdleConnection {
    pub connection: Connection,
    pub cached_transaction_id: Option<u64>,
    size_bytes: usize,
}

impl IdleConnection {
    pub fn new(connection: Connection) -> Self {
        Self {
            cached_transaction_id: connection.get_cached_transaction_id(),
            size_bytes: connection.get_memory_bytes(),
            connection,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Usage {
    connection_count: usize,
    size_bytes: usize,
}

#[derive(Default)]
pub(crate) struct DatabaseCache {
    pub schema: Option<CachedSchema>,
    /// Ordered from the least recently used.
    connections: Vec<IdleConnection>,
    release_time: Duration,
    /// At least the usage of `connections`.
    quota: Usage,
    /// The time under which `RetentionQueue` has it, which is at most `release_time`.
    queue_time: Option<Duration>,
}

impl DatabaseCache {
    /// Prefers a connection whose cached pages are those of `transaction_id`.
    pub fn take_connection(&mut self, transaction_id: u64) -> Option<IdleConnection> {
        let index = (self.connections.iter())
            .rposition(|idle| idle.cached_transaction_id == Some(transaction_id))
            .or(self.connections.len().checked_sub(1))?;
        Some(self.connections.remove(index))
    }

    /// Returns `idle` if it exceeds the quota, or if that has expired.
    pub fn insert_connection(
        &mut self,
        idle: IdleConnection,
        now: Duration,
    ) -> Option<IdleConnection> {
        let usage = self.compute_usage(Some(&idle));
        if usage.connection_count > self.quota.connection_count
            || usage.size_bytes > self.quota.size_bytes
            || now >= self.release_time + RETENTION_TIME
        {
            return Some(idle);
        }
        self.push_connection(idle, now);
        None
    }

    fn push_connection(&mut self, idle: IdleConnection, now: Duration) {
        self.connections.push(idle);
        self.release_time = self.release_time.max(now);
    }

    fn compute_usage(&self, addition: Option<&IdleConnection>) -> Usage {
        let sizes = self.connections.iter().chain(addition).map(|idle| idle.size_bytes);
        Usage { connection_count: sizes.clone().count(), size_bytes: sizes.sum() }
    }
}

/// The databases that have a quota. Lock it before any `DatabaseCache`.
pub(crate) struct RetentionQueue {
    caches: BTreeMap<(Duration, PoolKey), Arc<Mutex<DatabaseCache>>>,
    total_quota: Usage,
    capacity_bytes: usize,
}

impl RetentionQueue {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { caches: BTreeMap::new(), total_quota: Usage::default(), capacity_bytes }
    }

    /// Includes the connections that a request has borrowed.
    pub fn get_connection_count(&self) -> usize {
        self.total_quota.connection_count
    }

    pub fn is_over_capacity(&self) -> bool {
        self.total_quota.size_bytes > self.capacity_bytes
    }

    /// Raises the quota of the database `key` for `idle`, or returns that. A database displaces only those that have
    /// been idle for longer than its own last gap, or a uniform load on more databases than fit would evict each
    /// connection before its next use.
    pub fn admit_connection(
        &mut self,
        key: PoolKey,
        shared_cache: &Arc<Mutex<DatabaseCache>>,
        idle: IdleConnection,
        now: Duration,
    ) -> Option<IdleConnection> {
        let is_full = self.total_quota.size_bytes + idle.size_bytes > self.capacity_bytes;
        let oldest_time = is_full.then(|| self.find_oldest_database(now)).flatten();
        let cache = &mut *shared_cache.lock();
        let usage = cache.compute_usage(Some(&idle));
        let has_room = self.total_quota.size_bytes - cache.quota.size_bytes + usage.size_bytes
            <= self.capacity_bytes;
        let previous_use_time = cache.schema.as_ref().and_then(|cached| cached.previous_use_time);
        let is_admitted = previous_use_time.is_some_and(|use_time| {
            now < use_time + RETENTION_TIME
                && (has_room || oldest_time.is_some_and(|(time, _)| time <= use_time))
        });
        if !is_admitted
            || idle.size_bytes > self.capacity_bytes / CAPACITY_DIVISOR
            || usage.connection_count > MAX_COUNT_PER_DATABASE
        {
            return Some(idle);
        }
        self.set_quota(cache, usage);
        if cache.queue_time.is_none() {
            cache.queue_time = Some(now);
            self.caches.insert((now, key), shared_cache.clone());
        }
        cache.push_connection(idle, now);
        None
    }

    /// Removes the least recently used database, if its last request ended by `time`. Also returns that end.
    pub fn take_oldest_database(
        &mut self,
        time: Duration,
    ) -> Option<(PoolKey, Duration, Vec<Connection>)> {
        let (release_time, key) = self.find_oldest_database(time)?;
        let cache = self.caches[&(release_time, key)].clone();
        Some((key, release_time, self.remove_database(key, &mut cache.lock())))
    }

    pub fn remove_database(&mut self, key: PoolKey, cache: &mut DatabaseCache) -> Vec<Connection> {
        if let Some(time) = cache.queue_time.take() {
            self.caches.remove(&(time, key));
        }
        self.set_quota(cache, Usage::default());
        std::mem::take(&mut cache.connections).into_iter().map(|idle| idle.connection).collect()
    }

    /// Returns the entry of the least recently used database, if its last request ended by `max_time`. It reorders
    /// those that have had a request since their last visit, and takes back the quota that they do not use.
    fn find_oldest_database(&mut self, max_time: Duration) -> Option<(Duration, PoolKey)> {
        loop {
            let entry = self.caches.first_entry().filter(|entry| entry.key().0 <= max_time)?;
            let ((queue_time, key), shared_cache) = (*entry.key(), entry.get().clone());
            let cache = &mut *shared_cache.lock();
            if cache.release_time <= queue_time {
                return Some((queue_time, key));
            }
            let moved_cache = entry.remove();
            self.caches.insert((cache.release_time, key), moved_cache);
            cache.queue_time = Some(cache.release_time);
            self.set_quota(cache, cache.compute_usage(None));
        }
    }

    fn set_quota(&mut self, cache: &mut DatabaseCache, quota: Usage) {
        let (old_quota, total) =
            (std::mem::replace(&mut cache.quota, quota), &mut self.total_quota);
        total.connection_count += quota.connection_count;
        total.connection_count -= old_quota.connection_count;
        total.size_bytes = total.size_bytes + quota.size_bytes - old_quota.size_bytes;
    }
}

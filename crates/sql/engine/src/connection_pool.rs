//! The node's idle connections. A busy database retains its own. Other databases with equal schemas share
//! theirs, with the parsed schema but without compiled statements and pages (journal/schema-sharing.md).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_sqlite::{
    Connection, Error, MemoryAccount, MemoryBudget, Reservation, Reuse, Schema, SchemaDigest,
    Snapshot, read_schema_cookie,
};
use hashlink::LinkedHashMap;
use parking_lot::Mutex;

use crate::EngineConfig;
use crate::database::Database;
use crate::retained_connections::RetainedConnections;

/// This fraction of the capacity is the limit on one connection, and what the pool keeps under any load.
const CAPACITY_DIVISOR: usize = 8;
/// A database is busy while its requests are at most this far apart.
const RETENTION_TIME: Duration = Duration::from_secs(20);

/// Identifies one `Database` value, since a volume can be closed and used again.
pub(crate) type PoolKey = u64;

/// Which databases may use a connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Database(PoolKey),
    Schema(SchemaDigest),
}

struct Entry {
    scope: Scope,
    connection: Connection,
    insertion_time: Duration,
}

/// The schema that a database's last request saw.
struct CachedSchema {
    schema: Arc<Schema>,
    /// Of the snapshot from which it was read.
    transaction_id: u64,
    use_time: Duration,
    previous_use_time: Option<Duration>,
    /// Also keeps the engine from dropping the `Database`, and with it the key of this entry.
    _reservation: Reservation,
}

struct State {
    retained: RetainedConnections,
    /// Ordered from the least recently used, like `schemas`.
    entries: BTreeMap<u64, Entry>,
    sequences_by_scope: BTreeSet<(Scope, u64)>,
    next_sequence: u64,
    schemas: LinkedHashMap<PoolKey, CachedSchema>,
}

impl State {
    fn remove_entry(&mut self, sequence: u64) -> Option<Connection> {
        let entry = self.entries.remove(&sequence)?;
        self.sequences_by_scope.remove(&(entry.scope, sequence));
        Some(entry.connection)
    }

    /// The most recently used connection is the likeliest to be in the processor's caches.
    fn take_newest(&mut self, scope: Scope) -> Option<Connection> {
        let mut sequences = self.sequences_by_scope.range((scope, 0)..=(scope, u64::MAX));
        self.remove_entry(sequences.next_back()?.1)
    }

    fn take_oldest_if(&mut self, predicate: impl FnOnce(&Entry) -> bool) -> Option<Connection> {
        let (&sequence, _) =
            self.entries.first_key_value().filter(|(_, entry)| predicate(entry))?;
        self.remove_entry(sequence)
    }
}

pub(crate) struct ConnectionPool {
    budget: Arc<MemoryBudget>,
    /// Of the idle connections.
    account: Arc<MemoryAccount>,
    /// Idle connections are closed while the budget's base pool holds more, their own memory included.
    capacity_bytes: usize,
    state: Mutex<State>,
}

impl ConnectionPool {
    pub fn new(budget: Arc<MemoryBudget>, config: &EngineConfig) -> Self {
        let state = Mutex::new(State {
            retained: RetainedConnections::new(config.retained_connection_bytes),
            entries: BTreeMap::new(),
            sequences_by_scope: BTreeSet::new(),
            next_sequence: 0,
            schemas: LinkedHashMap::new(),
        });
        let account = budget.create_node_account();
        Self { budget, account, capacity_bytes: config.connection_pool_bytes, state }
    }

    /// Returns a connection to `snapshot`, whose memory counts against `database`.
    pub fn acquire_connection(
        &self,
        database: &Database,
        page_size: u32,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Connection, Error> {
        let Database { runtime, account, pool_key, .. } = database;
        let transaction_id = snapshot.get_transaction_id();
        let retained = self.state.lock().retained.take_connection(*pool_key, transaction_id);
        let cookie = match &retained {
            Some(connection) if connection.has_cache_of(transaction_id) => {
                connection.get_schema().get_cookie()
            }
            _ => read_schema_cookie(&*snapshot)?,
        };
        let schema = self.get_schema(database, &*snapshot, cookie)?;
        let retained = retained.filter(|connection| Arc::ptr_eq(connection.get_schema(), &schema));
        let Some(mut connection) = retained.or_else(|| self.take_connection(*pool_key, &schema))
        else {
            metrics::counter!("flotilla_sql_connections_opened_total").increment(1);
            return Connection::open(runtime.clone(), account, page_size, snapshot, schema);
        };
        connection.attach(runtime.clone(), account, snapshot, schema)?;
        Ok(connection)
    }

    /// Prefers the database's own connections, or each of its requests could take one from the shared ones.
    fn take_connection(&self, key: PoolKey, schema: &Arc<Schema>) -> Option<Connection> {
        // Declared first, so that they are closed after the lock is released.
        let mut outdated_connections = Vec::new();
        let mut state = self.state.lock();
        while let Some(connection) = state.take_newest(Scope::Database(key)) {
            if Arc::ptr_eq(connection.get_schema(), schema) {
                return Some(connection);
            }
            outdated_connections.push(connection);
        }
        state.take_newest(Scope::Schema(schema.get_digest()?))
    }

    /// Takes back a connection of the database `key`, or closes it.
    pub fn release_connection(&self, key: PoolKey, connection: Connection, now: Duration) {
        if connection.get_reuse() == Reuse::Never || connection.detach(&self.account).is_err() {
            return;
        }
        let mut state = self.state.lock();
        let previous_use_time = state.schemas.get(&key).and_then(|cached| cached.previous_use_time);
        let is_retained = previous_use_time.is_some_and(|time| {
            now < time + RETENTION_TIME
                && state.retained.admits(key, connection.get_memory_bytes(), time)
        });
        if is_retained {
            state.retained.insert_connection(key, connection, now);
            let is_over_capacity = state.retained.is_over_capacity();
            drop(state);
            if is_over_capacity {
                self.evict_retained(Duration::MAX, RetainedConnections::is_over_capacity);
            }
        } else {
            drop(state);
            self.insert_connection(key, connection, now);
        }
        // Compiling a statement again costs far less than parsing a schema again.
        if self.is_over_capacity() {
            self.evict_retained(Duration::MAX, |_| self.is_over_capacity());
        }
        while self.is_over_capacity() {
            let Some(evicted) = self.state.lock().take_oldest_if(|_| true) else { return };
            drop(evicted);
        }
    }

    /// Without the pool's share, queued requests that fill the base pool would each have to parse their schema.
    fn is_over_capacity(&self) -> bool {
        self.budget.get_base_bytes() > self.capacity_bytes
            && self.account.get_used_bytes() > self.capacity_bytes / CAPACITY_DIVISOR
    }

    /// Makes the connections of databases that are no longer busy available to others.
    pub fn end_retention(&self, now: Duration) {
        self.evict_retained(now.saturating_sub(RETENTION_TIME), |_| true);
    }

    /// Evicts the databases that were last used before `time`, from the least recent, while `condition` holds.
    fn evict_retained(&self, time: Duration, condition: impl Fn(&RetainedConnections) -> bool) {
        let take_database = || {
            let retained = &mut self.state.lock().retained;
            condition(retained).then(|| retained.take_oldest_database(time))?
        };
        while let Some((key, release_time, connections)) = take_database() {
            for connection in connections {
                self.insert_connection(key, connection, release_time);
            }
        }
    }

    /// Keeps the parsed schema of a detached connection of the database `key`.
    fn insert_connection(&self, key: PoolKey, connection: Connection, insertion_time: Duration) {
        let scope = match (connection.get_reuse(), connection.get_schema().get_digest()) {
            (Reuse::EqualSchema, Some(digest)) => Scope::Schema(digest),
            (Reuse::SameDatabase, _) => Scope::Database(key),
            _ => return,
        };
        if self.budget.get_base_bytes() > self.capacity_bytes / 2 {
            connection.trim_statement_cache();
        }
        connection.clear_page_cache();
        if connection.get_memory_bytes() > self.capacity_bytes / CAPACITY_DIVISOR {
            return;
        }
        let mut state = self.state.lock();
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        state.sequences_by_scope.insert((scope, sequence));
        state.entries.insert(sequence, Entry { scope, connection, insertion_time });
    }

    /// Removes the connections that only the database `key` may use.
    pub fn remove_database(&self, key: PoolKey) -> Vec<Connection> {
        let mut state = self.state.lock();
        state.schemas.remove(&key);
        let mut connections = state.retained.remove_database(key);
        connections.extend(std::iter::from_fn(|| state.take_newest(Scope::Database(key))));
        connections
    }

    /// Removes the connections and the schemas that were last used before `time`.
    pub fn take_idle(&self, time: Duration) -> Vec<Connection> {
        let mut state = self.state.lock();
        while state.schemas.front().is_some_and(|(_, cached)| cached.use_time < time) {
            state.schemas.pop_front();
        }
        std::iter::from_fn(|| state.take_oldest_if(|entry| entry.insertion_time < time)).collect()
    }

    pub fn get_connection_count(&self) -> usize {
        let state = self.state.lock();
        state.entries.len() + state.retained.get_connection_count()
    }

    fn get_schema(
        &self,
        database: &Database,
        snapshot: &dyn Snapshot,
        cookie: u32,
    ) -> Result<Arc<Schema>, Error> {
        let use_time = database.runtime.get_monotonic_time();
        let transaction_id = snapshot.get_transaction_id();
        let change_id = database.last_schema_change_id.load(Relaxed);
        if let Some(cached) = self.state.lock().schemas.to_back(&database.pool_key) {
            cached.previous_use_time = Some(std::mem::replace(&mut cached.use_time, use_time));
            let is_same_version =
                (cached.transaction_id >= change_id) == (transaction_id >= change_id);
            if is_same_version && cached.schema.get_cookie() == cookie {
                return Ok(cached.schema.clone());
            }
        }
        let schema = Arc::new(Schema::read(snapshot, &|| database.runtime.yield_blocking())?);
        let mut reservation = database.account.create_reservation();
        reservation.resize(schema.get_memory_bytes())?;
        let cached = CachedSchema {
            schema: schema.clone(),
            transaction_id,
            use_time,
            previous_use_time: None,
            _reservation: reservation,
        };
        let mut state = self.state.lock();
        // `remove_database` follows the cancellation, and may have run already.
        if !database.runtime.is_cancelled() {
            state.schemas.insert(database.pool_key, cached);
        }
        Ok(schema)
    }
}

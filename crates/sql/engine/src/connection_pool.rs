//! The node's idle connections. A busy database retains its own. Other databases with equal schemas share
//! theirs, with the parsed schema but without compiled statements and pages (journal/schema-sharing.md).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_sqlite::{
    Connection, Error, MemoryAccount, MemoryBudget, Reuse, Schema, SchemaDigest, Snapshot,
    read_schema_cookie,
};
use parking_lot::Mutex;

use crate::EngineConfig;
use crate::database::Database;
use crate::retained_connections::{CachedSchema, IdleConnection, RETENTION_TIME, RetentionQueue};

/// This fraction of the capacity is the limit on one connection, and what the pool keeps under any load.
const CAPACITY_DIVISOR: usize = 8;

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

/// The connections that no database retains.
#[derive(Default)]
struct State {
    /// Ordered from the least recently used.
    entries: BTreeMap<u64, Entry>,
    sequences_by_scope: BTreeSet<(Scope, u64)>,
    next_sequence: u64,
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
    retained: Mutex<RetentionQueue>,
    state: Mutex<State>,
}

impl ConnectionPool {
    pub fn new(budget: Arc<MemoryBudget>, config: &EngineConfig) -> Self {
        Self {
            account: budget.create_node_account(),
            budget,
            capacity_bytes: config.connection_pool_bytes,
            retained: Mutex::new(RetentionQueue::new(config.retained_connection_bytes)),
            state: Mutex::default(),
        }
    }

    /// Returns a connection to `snapshot`, whose memory counts against `database`.
    pub fn acquire_connection(
        &self,
        database: &Database,
        page_size: u32,
        snapshot: Arc<dyn Snapshot>,
        opening_deadline: Duration,
    ) -> Result<Connection, Error> {
        let Database { runtime, account, pool_key, .. } = database;
        let transaction_id = snapshot.get_transaction_id();
        let retained = database.cache.lock().take_connection(transaction_id);
        retained.iter().for_each(|idle| idle.connection.prefetch_state());
        let cookie = match &retained {
            Some(idle) if idle.cached_transaction_id == Some(transaction_id) => {
                idle.connection.get_schema().get_cookie()
            }
            _ => read_schema_cookie(&*snapshot)?,
        };
        let schema = get_schema(database, &*snapshot, cookie)?;
        let retained = retained.map(|idle| idle.connection);
        let retained = retained.filter(|connection| Arc::ptr_eq(connection.get_schema(), &schema));
        let Some(mut connection) = retained.or_else(|| self.take_connection(*pool_key, &schema))
        else {
            metrics::counter!("flotilla_sql_connections_opened_total").increment(1);
            return Connection::open(
                runtime.clone(),
                account,
                page_size,
                snapshot,
                schema,
                opening_deadline,
            );
        };
        connection.attach(runtime, account, snapshot, schema)?;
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

    /// Takes back a connection of `database`, or closes it.
    pub fn release_connection(&self, database: &Database, connection: Connection, now: Duration) {
        if connection.get_reuse() == Reuse::Never || connection.detach(&self.account).is_err() {
            return;
        }
        let (key, cache) = (database.pool_key, &database.cache);
        let excess = cache.lock().insert_connection(IdleConnection::new(connection), now);
        if let Some(idle) = excess {
            let refused = self.retained.lock().admit_connection(key, cache, idle, now);
            match refused {
                Some(idle) => self.insert_connection(key, idle.connection, now),
                None => self.evict_retained(Duration::MAX, RetentionQueue::is_over_capacity),
            }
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
        if let Some(time) = now.checked_sub(RETENTION_TIME) {
            self.evict_retained(time, |_| true);
        }
    }

    /// Evicts the databases that were last used by `time`, from the least recent, while `condition` holds.
    fn evict_retained(&self, time: Duration, condition: impl Fn(&RetentionQueue) -> bool) {
        let take_database = || {
            let retained = &mut self.retained.lock();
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

    /// Removes the connections that only `database` may use.
    pub fn remove_database(&self, database: &Database) -> Vec<Connection> {
        let (key, mut retained) = (database.pool_key, self.retained.lock());
        let mut cache = database.cache.lock();
        cache.schema = None;
        let mut connections = retained.remove_database(key, &mut cache);
        drop((cache, retained));
        let mut state = self.state.lock();
        connections.extend(std::iter::from_fn(|| state.take_newest(Scope::Database(key))));
        connections
    }

    /// Removes the connections that were last used before `time`.
    pub fn take_idle(&self, time: Duration) -> Vec<Connection> {
        let mut state = self.state.lock();
        std::iter::from_fn(|| state.take_oldest_if(|entry| entry.insertion_time < time)).collect()
    }

    pub fn get_connection_count(&self) -> usize {
        let retained_count = self.retained.lock().get_connection_count();
        retained_count + self.state.lock().entries.len()
    }
}

fn get_schema(
    database: &Database,
    snapshot: &dyn Snapshot,
    cookie: u32,
) -> Result<Arc<Schema>, Error> {
    let use_time = database.runtime.get_monotonic_time();
    let transaction_id = snapshot.get_transaction_id();
    let change_id = database.last_schema_change_id.load(Relaxed);
    if let Some(cached) = &mut database.cache.lock().schema {
        cached.previous_use_time = Some(std::mem::replace(&mut cached.use_time, use_time));
        let is_same_version = (cached.transaction_id >= change_id) == (transaction_id >= change_id);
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
    let mut cache = database.cache.lock();
    // `remove_database` follows the cancellation, and may have run already.
    if !database.runtime.is_cancelled() {
        cache.schema = Some(cached);
    }
    Ok(schema)
}

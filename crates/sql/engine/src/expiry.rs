//! Enforces the time limits between requests, and frees the state of idle databases.

use std::sync::{Arc, Weak};
use std::time::Duration;

use flotilla_runtime::Runtime;

use crate::database::Database;
use crate::stream_table::Garbage;
use crate::{Engine, VolumeId};

const EXPIRY_PERIOD: Duration = Duration::from_millis(250);
/// A database is throttled for one to two of these periods after it exceeds a limit.
const THROTTLING_PERIOD: Duration = Duration::from_secs(10);

/// Lasts for one request, and then adds a database that has streams to `Engine::volumes_with_streams`. Most
/// databases have none, and a visit to each costs several cache misses.
pub(crate) struct ExpiryGuard<'a> {
    pub engine: &'a Engine,
    pub volume_id: VolumeId,
    pub database: Arc<Database>,
}

impl Drop for ExpiryGuard<'_> {
    fn drop(&mut self) {
        if !self.database.streams.lock().is_empty() {
            self.engine.volumes_with_streams.lock().insert(self.volume_id);
        }
    }
}

pub(crate) async fn run_expiry(runtime: Runtime, engine: Weak<Engine>) {
    let mut throttling_start_time = runtime.get_monotonic_time();
    loop {
        runtime.sleep(EXPIRY_PERIOD).await;
        let Some(engine) = engine.upgrade() else { return };
        let now = runtime.get_monotonic_time();
        engine.expire_streams_and_connections(now);
        engine.cursors.close_idle_cursors(now);
        if now >= throttling_start_time + THROTTLING_PERIOD {
            throttling_start_time = now;
            engine.expire_databases(now);
        }
        engine.export_gauges();
    }
}

impl Engine {
    fn expire_streams_and_connections(&self, now: Duration) {
        self.pool.end_retention(now);
        let connections = self.pool.take_idle(now.saturating_sub(self.config.idle_timeout));
        let mut garbage = Garbage { connections, streams: Vec::new() };
        let volume_ids = std::mem::take(&mut *self.volumes_with_streams.lock());
        for volume_id in volume_ids {
            let Some(database) = self.databases.read().get(&volume_id).cloned() else { continue };
            database.streams.lock().expire(&database, &self.config, now, &mut garbage);
            drop(ExpiryGuard { engine: self, volume_id, database });
        }
    }

    fn expire_databases(&self, now: Duration) {
        let idle_time = now.saturating_sub(self.config.idle_timeout);
        let databases: Vec<_> =
            self.databases.read().iter().map(|(id, database)| (*id, database.clone())).collect();
        for (id, database) in databases {
            database.account.expire_violations();
            database.cache.lock().schema.take_if(|cached| cached.use_time < idle_time);
            let is_unused = || {
                database.account.get_used_bytes() == 0
                    && !database.account.is_throttled()
                    && database.streams.lock().is_empty()
            };
            if is_unused() {
                // Requests clone the `Arc` under this lock. The map and this loop hold one each.
                let mut databases = self.databases.write();
                let is_current =
                    databases.get(&id).is_some_and(|entry| Arc::ptr_eq(entry, &database));
                if is_current && Arc::strong_count(&database) == 2 && is_unused() {
                    databases.remove(&id);
                }
            }
        }
    }

    fn export_gauges(&self) {
        self.export_admission_gauges();
        metrics::gauge!("flotilla_sql_streaming_cursors").set(self.cursors.get_count() as f64);
        metrics::gauge!("flotilla_sql_memory_bytes").set(self.get_memory_bytes() as f64);
        let scratch_bytes =
            self.config.scratch_space.as_ref().map_or(0, |space| space.get_used_bytes());
        metrics::gauge!("flotilla_sql_scratch_bytes").set(scratch_bytes as f64);
        metrics::gauge!("flotilla_sql_idle_connections")
            .set(self.pool.get_connection_count() as f64);
    }
}

//! Loads a database for a request, and evicts the least recently used ones that the catalog has.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use flotilla_format::{DatabaseEntry, DatabaseName};
use flotilla_pages::PageError;
use flotilla_runtime::Pool;
use flotilla_store::TrafficClass;

use super::{Block, find_block};
use crate::contents::ShardContents;
use crate::database::Database;
use crate::{Shard, ShardError};

/// An estimate of the memory of a loaded database apart from its layers, and of that of each layer.
const DATABASE_BYTES: u64 = 1000;
const LAYER_BYTES: u64 = 500;

/// While it exists, the database of its name is not evicted. Its fields change only under the shard's lock.
#[derive(Clone, Default)]
pub struct DatabaseLease(Arc<LeaseState>);

#[derive(Default)]
struct LeaseState {
    /// Whether the database is loaded if it exists.
    is_resolved: AtomicBool,
    /// The `LoadedCatalog::use_count` of its last acquisition.
    last_use: AtomicU64,
}

impl DatabaseLease {
    fn is_held(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

fn estimate_loaded_bytes(entry: &DatabaseEntry) -> u64 {
    DATABASE_BYTES + LAYER_BYTES * entry.layers.len() as u64
}

impl ShardContents {
    /// Also returns the block to search, unless the lease is resolved. That block has the current entry until then,
    /// because an entry changes only while its database is loaded, apart from its usage: see `is_loading`.
    pub fn acquire_lease(&mut self, name: &DatabaseName) -> (DatabaseLease, Option<Block>) {
        let lease = match self.catalog.leases.get(name) {
            Some(lease) => lease.clone(),
            None => self.catalog.leases.entry(name.clone()).or_default().clone(),
        };
        self.catalog.use_count += 1;
        lease.0.last_use.store(self.catalog.use_count, Relaxed);
        let block = self.find_unread_block(name, Some(&lease)).cloned();
        lease.0.is_resolved.store(block.is_none(), Relaxed);
        (lease, block)
    }

    fn find_unread_block(
        &self,
        name: &DatabaseName,
        lease: Option<&DatabaseLease>,
    ) -> Option<&Block> {
        if lease.is_some_and(|lease| lease.0.is_resolved.load(Relaxed)) || !self.is_unloaded(name) {
            return None;
        }
        Some(&self.catalog.blocks[find_block(&self.catalog.blocks, name.as_str())?])
    }

    /// Returns whether a request may still load the database from a block that has been replaced.
    pub(super) fn is_loading(&self, name: &DatabaseName) -> bool {
        self.catalog.leases.get(name).is_some_and(|lease| !lease.0.is_resolved.load(Relaxed))
    }

    /// Returns the error for a name that `databases` lacks. A caller without a lease must repeat its request, since
    /// the database may exist.
    pub fn get_absence_error(&self, name: &DatabaseName) -> ShardError {
        match self.find_unread_block(name, self.catalog.leases.get(name)) {
            Some(_) => ShardError::Stopped,
            None => ShardError::NotFound,
        }
    }

    /// Removes the leases of names that are not loaded, which requests for missing databases leave.
    pub fn remove_unused_leases(&mut self) {
        self.catalog
            .leases
            .retain(|name, lease| lease.is_held() || self.databases.contains_key(name));
    }

    /// Returns the memory of the loaded databases that the stored catalog has.
    pub fn estimate_idle_bytes(&self) -> u64 {
        self.catalog.entries.values().map(estimate_loaded_bytes).sum()
    }

    /// Returns the evicted databases, so that the caller can drop them without its lock. Call it between snapshots.
    fn evict_databases(&mut self, max_bytes: u64) -> Vec<Database> {
        let mut excess_bytes = self.estimate_idle_bytes().saturating_sub(max_bytes);
        let catalog = &mut self.catalog;
        let mut candidates = Vec::from_iter(catalog.entries.keys().filter_map(|name| {
            let (database, lease) = (self.databases.get(name)?, catalog.leases.get(name));
            // Each open transaction, export and accepted commit refers to the account.
            let is_unused = catalog.has_state(name, database)
                && !lease.is_some_and(DatabaseLease::is_held)
                && Arc::strong_count(&database.account) == 1;
            Some((lease.map_or(0, |lease| lease.0.last_use.load(Relaxed)), name.clone(), is_unused))
        }));
        candidates.sort_by_key(|(last_use, ..)| *last_use);
        let mut databases = Vec::new();
        for (_, name, is_unused) in candidates {
            if excess_bytes == 0 {
                break;
            }
            excess_bytes =
                excess_bytes.saturating_sub(estimate_loaded_bytes(&catalog.entries[&name]));
            // It leaves later, as after its request or its next snapshot. One with a more recent use must not leave in its place.
            if !is_unused {
                continue;
            }
            catalog.entries.remove(&name);
            catalog.leases.remove(&name);
            databases.extend(self.databases.remove(&name));
        }
        databases
            .iter()
            .flat_map(|database| &*database.stored.layers)
            .for_each(|layer| layer.retain_cached_blocks());
        metrics::counter!("flotilla_catalog_evictions_total").increment(databases.len() as u64);
        databases
    }
}

impl Shard {
    /// Lowers `estimate_idle_bytes` to `max_bytes`, unless a snapshot or a move is running.
    pub(crate) fn evict_databases(&self, max_bytes: u64) {
        // A scheduled snapshot waits for the first lock, and would be skipped without the second.
        let Ok(_turn) = self.publication_lock.try_lock() else { return };
        let Ok(_stored) = self.stored.try_lock() else { return };
        let Ok(mut state) = self.lock_if_serving() else { return };
        let databases = state.contents.evict_databases(max_bytes);
        drop(state);
        self.context.runtime.spawn(Pool::Background, async move { drop(databases) });
    }

    /// Call it before any other method with `name`, and keep the result until the request has ended.
    pub async fn load_database(
        self: &Arc<Self>,
        name: &DatabaseName,
    ) -> Result<DatabaseLease, PageError> {
        let (lease, block) = self.state.lock().contents.acquire_lease(name);
        if let Some(block) = block {
            Box::pin(self.search_block(block, name, &lease)).await?;
        }
        Ok(lease)
    }

    async fn search_block(
        self: &Arc<Self>,
        block: Block,
        name: &DatabaseName,
        DatabaseLease(lease): &DatabaseLease,
    ) -> Result<(), PageError> {
        let (shard, name) = (self.clone(), name.clone());
        let search = async move {
            let entries = block.read_entries(&shard.packs, TrafficClass::Awaited).await;
            entries.map(|entries| entries.into_iter().find(|entry| entry.name == name))
        };
        let entry = self.context.runtime.run_until_dropped(Pool::Background, search).await?;
        let mut state = self.state.lock();
        if !lease.is_resolved.swap(true, Relaxed)
            && let Some(entry) = entry.filter(|_| state.is_serving)
        {
            state.contents.load_entry(&self.packs, entry);
        }
        Ok(())
    }
}

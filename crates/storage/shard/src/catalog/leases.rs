//! Loads a database for a request, and evicts those that nothing has used for a snapshot period.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use flotilla_format::DatabaseName;
use flotilla_pages::PageError;
use flotilla_runtime::Pool;
use flotilla_store::TrafficClass;

use super::{Block, find_block};
use crate::contents::ShardContents;
use crate::database::Database;
use crate::{Shard, ShardError};

/// While it exists, the database of its name is not evicted. Its flags change only under the shard's lock.
#[derive(Clone, Default)]
pub struct DatabaseLease(Arc<LeaseState>);

#[derive(Default)]
struct LeaseState {
    /// Whether the database is loaded if it exists.
    is_resolved: AtomicBool,
    /// Since the last eviction.
    is_used: AtomicBool,
}

impl ShardContents {
    /// Also returns the block to search, unless the lease is resolved. That block has the current entry until then,
    /// because an entry changes only while its database is loaded.
    pub fn acquire_lease(&mut self, name: &DatabaseName) -> (DatabaseLease, Option<Block>) {
        let lease = match self.catalog.leases.get(name) {
            Some(lease) => lease.clone(),
            None => self.catalog.leases.entry(name.clone()).or_default().clone(),
        };
        lease.0.is_used.store(true, Relaxed);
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

    /// Returns the error for a name that `databases` lacks. A caller without a lease must repeat its request, since
    /// the database may exist.
    pub fn get_absence_error(&self, name: &DatabaseName) -> ShardError {
        match self.find_unread_block(name, self.catalog.leases.get(name)) {
            Some(_) => ShardError::Stopped,
            None => ShardError::NotFound,
        }
    }

    /// Returns the evicted databases, so that the caller can drop them without its lock. Call it between snapshots.
    pub fn evict_databases(&mut self) -> Vec<Database> {
        let catalog = &mut self.catalog;
        catalog.leases.retain(|_, DatabaseLease(lease)| {
            lease.is_used.swap(false, Relaxed) || Arc::strong_count(lease) > 1
        });
        // Each open transaction, export and accepted commit refers to the account.
        let evicted = self.databases.extract_if(.., |name, database| {
            catalog.has_state(name, database)
                && !catalog.leases.contains_key(name)
                && Arc::strong_count(&database.account) == 1
        });
        let (names, databases): (Vec<_>, Vec<Database>) = evicted.unzip();
        names.iter().for_each(|name| drop(catalog.entries.remove(name)));
        databases
            .iter()
            .flat_map(|database| &*database.stored.layers)
            .for_each(|layer| layer.retain_cached_blocks());
        metrics::counter!("flotilla_catalog_evictions_total").increment(names.len() as u64);
        databases
    }
}

impl Shard {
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

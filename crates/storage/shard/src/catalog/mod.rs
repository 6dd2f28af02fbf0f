//! Keeps idle databases out of memory and out of the manifest. `journal/catalog.md` has the reasons.
//!
//! A compaction moves an idle database from the manifest to a catalog block, after which it can be evicted. A request
//! loads it again, and the snapshot after its next change puts it back in the manifest.

mod leases;
mod listing;
mod logged_entries;
mod rewrite;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use flotilla_format::{
    Catalog, CatalogBlockRef, DatabaseEntry, DatabaseMetadata, DatabaseName, Manifest,
};
use flotilla_pages::{Layer, PackSet, PageError};
use flotilla_store::TrafficClass;
use futures::{Stream, StreamExt, stream};

pub use self::leases::DatabaseLease;
pub use self::listing::DatabaseCursor;
pub(crate) use self::rewrite::{CatalogChanges, CatalogRewrite};
use crate::contents::ShardContents;
use crate::database::Database;

const MAX_CONCURRENT_BLOCK_READS: usize = 64;

pub type NameRange = (Bound<DatabaseName>, Bound<DatabaseName>);

#[derive(Clone)]
pub(crate) struct Block {
    reference: CatalogBlockRef,
    /// Keeps its pack in the store.
    extent: Arc<Layer>,
}

impl Block {
    /// Call it on `Pool::Background`.
    async fn read_entries(
        &self,
        packs: &PackSet,
        class: TrafficClass,
    ) -> Result<Vec<DatabaseEntry>, PageError> {
        let decode = |bytes: bytes::Bytes| self.reference.decode_entries(&bytes);
        packs.get_page_store().read_extent(&self.extent, class, decode).await
    }
}

/// Returns the index of the only block that can have `name`.
fn find_block(blocks: &[Block], name: &str) -> Option<usize> {
    blocks.partition_point(|block| block.reference.first_name.as_str() <= name).checked_sub(1)
}

/// Like the reads of its records, those of a replay end only when it is cancelled.
fn read_blocks<'a>(
    blocks: &'a [Block],
    indexes: Vec<usize>,
    packs: &'a PackSet,
) -> impl Stream<Item = Result<Vec<DatabaseEntry>, PageError>> + Send {
    let read_block = move |index: usize| async move {
        loop {
            match blocks[index].read_entries(packs, TrafficClass::Recovery).await {
                Err(PageError::Timeout(_)) => {}
                result => return result,
            }
        }
    };
    stream::iter(indexes).map(read_block).buffered(MAX_CONCURRENT_BLOCK_READS)
}

/// Returns whether `entry` has the last logged state of `database`, apart from its usage.
fn describes_state(entry: &DatabaseEntry, database: &Database) -> bool {
    entry.metadata == DatabaseMetadata { usage: entry.metadata.usage, ..database.metadata }
        && entry.transaction_id == database.get_logged_version().transaction_id
}

/// What an owner or a replica knows of the catalog.
pub(crate) struct LoadedCatalog {
    /// Those of the stored manifest.
    blocks: Arc<[Block]>,
    /// The entries that are current in the stored manifest, and whose databases have been loaded. Those may have
    /// been changed or deleted since.
    entries: BTreeMap<DatabaseName, DatabaseEntry>,
    /// Those of the rewrite whose manifest is being stored.
    pending_changes: Option<Arc<CatalogChanges>>,
    /// As of the last logged record. It has every deleted name that a block or a running rewrite may have.
    pub deleted: BTreeSet<DatabaseName>,
    leases: BTreeMap<DatabaseName, DatabaseLease>,
    /// The number of acquisitions of leases, which orders them for eviction.
    use_count: u64,
}

impl LoadedCatalog {
    pub fn new(packs: &PackSet, catalog: &Catalog) -> Self {
        let open_block = |reference: &CatalogBlockRef| Block {
            reference: reference.clone(),
            extent: packs.open_layer(reference.get_extent(), None),
        };
        Self {
            blocks: catalog.blocks.iter().map(open_block).collect(),
            entries: BTreeMap::new(),
            pending_changes: None,
            deleted: catalog.deleted.iter().cloned().collect(),
            leases: BTreeMap::new(),
            use_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn get_entry(&self, name: &DatabaseName) -> Option<&DatabaseEntry> {
        self.entries.get(name)
    }

    /// Returns whether the catalog has the last logged state of `database` apart from its usage, so that no manifest needs to.
    pub fn has_state(&self, name: &DatabaseName, database: &Database) -> bool {
        self.entries.get(name).is_some_and(|entry| describes_state(entry, database))
    }

    /// Stops counting the layers of the entries that `manifest` is the first to supersede.
    pub fn remove_superseded_bytes(&self, manifest: &mut Manifest) {
        for entry in self.entries.values() {
            if manifest.supersedes_entry(&entry.name) {
                manifest.catalog.remove_live_bytes(entry);
            }
        }
    }

    /// Call it once `manifest` is stored.
    pub fn remove_superseded_entries(&mut self, manifest: &Manifest) {
        self.entries.retain(|name, _| !manifest.supersedes_entry(name));
    }

    /// Returns whether `manifest`, which has these blocks, counts exactly the layers of their current entries.
    pub async fn check_live_bytes(
        &self,
        packs: &PackSet,
        manifest: &Manifest,
    ) -> Result<bool, PageError> {
        let mut counted = Catalog::default();
        let mut reads = read_blocks(&self.blocks, (0..self.blocks.len()).collect(), packs);
        while let Some(entries) = reads.next().await {
            for entry in entries?.iter().filter(|entry| !manifest.supersedes_entry(&entry.name)) {
                counted.add_live_bytes(entry);
            }
        }
        Ok(counted.live_bytes == manifest.catalog.live_bytes)
    }
}

impl ShardContents {
    /// Returns whether only a block can show if the database exists.
    fn is_unloaded(&self, name: &DatabaseName) -> bool {
        !self.databases.contains_key(name) && !self.catalog.deleted.contains(name)
    }

    /// `entry` is from a block of the current catalog. It is ignored if it is superseded or loaded.
    fn load_entry(&mut self, packs: &PackSet, mut entry: DatabaseEntry) {
        if self.is_unloaded(&entry.name) {
            self.usage.apply_to_metadata(&mut entry.metadata);
            let database = Database::from_entry(packs, self.account.get_budget(), &entry);
            self.databases.insert(entry.name.clone(), database);
            self.catalog.entries.insert(entry.name.clone(), entry);
            metrics::counter!("flotilla_catalog_loads_total").increment(1);
        }
    }

    /// Loads those of `names` that exist, or all databases for `None`. It is for a replica, which evicts none.
    pub async fn load_databases(
        &mut self,
        packs: &PackSet,
        names: Option<BTreeSet<DatabaseName>>,
    ) -> Result<(), PageError> {
        let Some(names) = names else {
            return self.load_range(packs, &(Bound::Unbounded, Bound::Unbounded)).await;
        };
        let unloaded_names = names.iter().filter(|name| self.is_unloaded(name));
        let indexes: BTreeSet<_> = unloaded_names
            .filter_map(|name| find_block(&self.catalog.blocks, name.as_str()))
            .collect();
        self.load_blocks(packs, indexes.into_iter().collect(), |name| names.contains(name)).await
    }

    /// Like `load_databases`, for the databases with a name in `range`.
    pub async fn load_range(
        &mut self,
        packs: &PackSet,
        range: &NameRange,
    ) -> Result<(), PageError> {
        let blocks = &self.catalog.blocks;
        let count_blocks = |bound: &Bound<DatabaseName>| match bound {
            Bound::Included(name) | Bound::Excluded(name) => {
                Some(find_block(blocks, name.as_str()).map_or(0, |index| index + 1))
            }
            Bound::Unbounded => None,
        };
        let start = count_blocks(&range.0).unwrap_or(0).saturating_sub(1);
        let indexes = start..count_blocks(&range.1).unwrap_or(blocks.len());
        self.load_blocks(packs, indexes.collect(), |name| range.contains(name)).await
    }

    /// If some blocks are unreadable, it loads the others, and returns an error.
    pub async fn load_blocks(
        &mut self,
        packs: &PackSet,
        indexes: Vec<usize>,
        is_selected: impl Fn(&DatabaseName) -> bool,
    ) -> Result<(), PageError> {
        let blocks = self.catalog.blocks.clone();
        let (mut reads, mut first_error) = (read_blocks(&blocks, indexes, packs), None);
        while let Some(entries) = reads.next().await {
            for entry in
                entries.map_err(|error| first_error.get_or_insert(error)).unwrap_or_default()
            {
                if is_selected(&entry.name) {
                    self.load_entry(packs, entry);
                }
            }
        }
        first_error.map_or(Ok(()), Err)
    }
}

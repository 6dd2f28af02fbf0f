//! The part of a compaction that reads catalog blocks. Only it changes them, and a shard runs one at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flotilla_format::{
    CatalogBlock, CatalogBlockRef, DatabaseEntry, DatabaseName, Manifest, PackId, Sequence,
    StoredFormat, UsageTotals,
};
use flotilla_pages::PackWriter;
use flotilla_store::TrafficClass;
use futures::{StreamExt, stream};

use super::{Block, DatabaseLease, MAX_CONCURRENT_BLOCK_READS, find_block};
use crate::Shard;
use crate::contents::ShardContents;

/// A rewrite reads at most this many blocks, and adds at most this many times as many entries.
const MAX_REWRITTEN_BLOCKS: usize = 1024;
const MAX_ENTRIES_PER_BLOCK: usize = 32;
/// A search ends once it has loaded this many databases.
const MAX_LOADED_COUNT: usize = 1024;
/// Usage alone causes a rewrite at one database for each this many bytes of a block: 128, or 6 KB of each manifest.
const BLOCK_BYTES_PER_USAGE_CHANGE: usize = 64;

/// For each name, its entry in the stored manifest, or `None` if that lists it as deleted.
pub(crate) type CatalogChanges = BTreeMap<DatabaseName, Option<DatabaseEntry>>;

/// Stored blocks that have `changes` and `usage`.
pub(crate) struct CatalogRewrite {
    blocks: Arc<[Block]>,
    changes: Arc<CatalogChanges>,
    usage: UsageTotals,
}

impl CatalogRewrite {
    /// Returns the databases of `changes` that must stay in a manifest with `checkpoint`, because they have later
    /// records. Each further record of the others follows a copy of its entry.
    pub fn begin_publication(
        &self,
        contents: &mut ShardContents,
        checkpoint: Sequence,
    ) -> BTreeSet<DatabaseName> {
        contents.catalog.pending_changes = Some(self.changes.clone());
        let has_later_record = |entry: &&DatabaseEntry| {
            contents.databases.get(&entry.name).is_none_or(|database| {
                database.metadata.id != entry.metadata.id || database.last_sequence > checkpoint
            })
        };
        let entries = self.changes.values().flatten();
        entries.filter(has_later_record).map(|entry| entry.name.clone()).collect()
    }

    /// `manifest` may be later than that of `changes`. It keeps `kept_names`, and the databases that have changed since.
    pub fn apply_to_manifest(&self, manifest: &mut Manifest, kept_names: &BTreeSet<DatabaseName>) {
        let catalog = &mut manifest.catalog;
        catalog.blocks = self.blocks.iter().map(|block| block.reference.clone()).collect();
        catalog.deleted.retain(|name| !self.has_removed(name));
        let is_moved = |entry: &mut DatabaseEntry| {
            self.changes.get(&entry.name).is_some_and(|change| change.as_ref() == Some(entry))
                && !kept_names.contains(&entry.name)
        };
        for entry in manifest.databases.extract_if(.., is_moved) {
            catalog.add_live_bytes(&entry);
        }
        self.usage
            .iterate_totals()
            .for_each(|(_, id, totals)| manifest.usage.remove_stored(id, totals));
    }

    /// Call it once that manifest is stored, and before `LoadedCatalog::remove_superseded_entries`.
    pub fn apply_to_contents(&self, contents: &mut ShardContents) {
        for (name, id, totals) in self.usage.iterate_totals() {
            if let Some(entry) = contents.catalog.entries.get_mut(name) {
                self.usage.apply_to_metadata(&mut entry.metadata);
            }
            if !contents.is_loading(name) {
                contents.usage.remove_stored(id, totals);
            }
        }
        let catalog = &mut contents.catalog;
        (catalog.blocks, catalog.pending_changes) = (self.blocks.clone(), None);
        catalog.deleted.retain(|name| !self.has_removed(name));
        let entries = self.changes.values().flatten();
        catalog.entries.extend(entries.map(|entry| (entry.name.clone(), entry.clone())));
    }

    fn has_removed(&self, name: &DatabaseName) -> bool {
        self.changes.get(name).is_some_and(Option::is_none)
    }
}

/// Returns the totals that belong in a catalog block.
fn select_catalog_usage(manifest: &Manifest) -> UsageTotals {
    let mut usage = manifest.usage.clone();
    usage.0.retain(|_, (name, _)| !manifest.supersedes_entry(name));
    usage
}

impl Shard {
    /// Returns whether the stored manifest has so many totals that they are worth a rewrite of their blocks.
    pub(crate) fn is_usage_rewrite_due(&self) -> bool {
        let min_count =
            (self.context.config.catalog_block_bytes / BLOCK_BYTES_PER_USAGE_CHANGE).max(1);
        let manifest = self.get_manifest();
        manifest.usage.0.len() >= min_count && select_catalog_usage(&manifest).0.len() >= min_count
    }

    async fn get_blocks(self: &Arc<Self>) -> Arc<[Block]> {
        self.run_in_foreground(|shard| shard.state.lock().contents.catalog.blocks.clone()).await
    }

    /// Returns `None` after logging the error.
    async fn read_for_compaction(&self, block: &Block) -> Option<Vec<DatabaseEntry>> {
        let result = block.read_entries(&self.packs, TrafficClass::Compaction).await;
        result
            .inspect_err(
                |error| tracing::error!(shard = %self.id, %error, "cannot read a catalog block"),
            )
            .ok()
    }

    /// Writes the blocks that the first of `changes` concern, those in `sparse_packs`, and those whose usage is
    /// due. The changes of an unreadable block are left out. Returns `None` if no block or change is left.
    pub(crate) async fn rewrite_catalog(
        self: &Arc<Self>,
        changes: CatalogChanges,
        sparse_packs: &BTreeSet<PackId>,
        writer: &mut PackWriter<'_>,
    ) -> Option<CatalogRewrite> {
        let old_blocks = &self.get_blocks().await;
        // An empty catalog gets its changes at index 0 too.
        let mut changes_by_block = BTreeMap::<usize, CatalogChanges>::new();
        for (name, change) in changes.into_iter().take(MAX_REWRITTEN_BLOCKS * MAX_ENTRIES_PER_BLOCK)
        {
            let index = find_block(old_blocks, name.as_str()).unwrap_or(0);
            changes_by_block.entry(index).or_default().insert(name, change);
        }
        for (index, block) in old_blocks.iter().enumerate() {
            if sparse_packs.contains(&block.reference.pack) {
                changes_by_block.entry(index).or_default();
            }
        }
        let mut usage_by_block = BTreeMap::<usize, UsageTotals>::new();
        for (name, id, totals) in select_catalog_usage(&self.get_manifest()).iterate_totals() {
            let index = find_block(old_blocks, name.as_str()).unwrap_or(0);
            usage_by_block.entry(index).or_default().raise_totals(name, id, totals);
        }
        if self.is_usage_rewrite_due() {
            usage_by_block.keys().for_each(|index| _ = changes_by_block.entry(*index).or_default());
        }
        let read_block = |(index, changes): (usize, CatalogChanges)| async move {
            match old_blocks.get(index) {
                Some(block) => Some((index, self.read_for_compaction(block).await?, changes)),
                None => Some((index, Vec::new(), changes)),
            }
        };
        let reads = stream::iter(changes_by_block).take(MAX_REWRITTEN_BLOCKS).map(read_block);
        let reads: Vec<_> = reads.buffered(MAX_CONCURRENT_BLOCK_READS).collect().await;
        let mut reads = reads.into_iter().flatten().peekable();
        reads.peek()?;

        let (mut blocks, mut applied, mut next_index) = (Vec::new(), CatalogChanges::new(), 0);
        let (mut entries, mut usage) = (Vec::new(), UsageTotals::default());
        while let Some((index, mut old_entries, mut changes)) = reads.next() {
            usage.0.extend(usage_by_block.remove(&index).unwrap_or_default().0);
            old_entries.iter_mut().for_each(|entry| usage.apply_to_metadata(&mut entry.metadata));
            blocks.extend_from_slice(&old_blocks[next_index..index]);
            next_index = old_blocks.len().min(index + 1);
            entries.extend(old_entries.into_iter().filter(|old| !changes.contains_key(&old.name)));
            entries.extend(changes.values().flatten().cloned());
            applied.append(&mut changes);
            // Adjacent blocks are divided anew, which joins those that deletions have shrunk.
            if reads.peek().is_none_or(|(following_index, ..)| *following_index != index + 1) {
                entries.sort_by(|left, right| left.name.cmp(&right.name));
                let block_bytes = self.context.config.catalog_block_bytes;
                for block in CatalogBlock::split_entries(std::mem::take(&mut entries), block_bytes)
                {
                    let extent = writer.add_extent(&block.encode()).await;
                    let reference = CatalogBlockRef::new(block.0[0].name.clone(), extent.reference);
                    blocks.push(Block { reference, extent });
                }
            }
        }
        blocks.extend_from_slice(&old_blocks[next_index..]);
        metrics::counter!("flotilla_catalog_changes_total").increment(applied.len() as u64);
        Some(CatalogRewrite { blocks: blocks.into(), changes: applied.into(), usage })
    }

    /// Loads some of the databases with a layer in `sparse_packs`, so that their layers can be moved. It searches
    /// the blocks from the one that has `start`, and returns the name at which to continue unless none is left.
    pub(crate) async fn load_databases_in_packs(
        self: &Arc<Self>,
        sparse_packs: &BTreeSet<PackId>,
        start: &str,
    ) -> (Vec<DatabaseLease>, Option<String>) {
        let blocks = self.get_blocks().await;
        let first_index = find_block(&blocks, start).unwrap_or(0);
        let read_block = |index: usize| self.read_for_compaction(&blocks[index]);
        let reads = stream::iter(first_index..blocks.len()).map(read_block);
        let mut reads = reads.buffered(MAX_CONCURRENT_BLOCK_READS);
        let (mut found, mut next_index) = (Vec::new(), first_index);
        while found.len() < MAX_LOADED_COUNT
            && let Some(entries) = reads.next().await
        {
            next_index += 1;
            found.extend(entries.into_iter().flatten().filter(|entry| {
                entry.layers.iter().any(|layer| sparse_packs.contains(&layer.pack))
            }));
        }
        drop(reads);
        metrics::counter!("flotilla_catalog_searched_blocks_total")
            .increment((next_index - first_index) as u64);
        let load_entry = |shard: &Self, entry: DatabaseEntry| {
            let (mut state, name) = (shard.lock_if_serving().ok()?, entry.name.clone());
            state.contents.load_entry(&shard.packs, entry);
            Some(state.contents.acquire_lease(&name).0)
        };
        let load_entries = move |shard: &Self| {
            found.into_iter().filter_map(|entry| load_entry(shard, entry)).collect()
        };
        let next_name = blocks.get(next_index).map(|block| block.reference.first_name.to_string());
        (self.run_in_foreground(load_entries).await, next_name)
    }
}

//! Layers and the packs that hold them. A pack is kept in the store while a `PackReference` exists.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use flotilla_format::keys::format_pack_key;
use flotilla_format::{DatabaseId, LayerRef, PackId, Sequence, ShardId};
use parking_lot::Mutex;

use crate::PageStore;
use crate::cache::PackPosition;
use crate::eviction_group::EvictionGroup;
use crate::page_filter::PageFilter;

struct Pack {
    key: String,
    /// Zero until the pack is complete.
    size: AtomicU32,
    reference_count: AtomicUsize,
}

/// Held by each open layer or receipt file of the pack, and by its writer until the upload has ended.
pub struct PackReference(Arc<Pack>);

impl Pack {
    fn new(shard: ShardId, id: PackId, size: u32) -> Arc<Self> {
        let key = format_pack_key(shard, id);
        Arc::new(Self { key, size: AtomicU32::new(size), reference_count: AtomicUsize::new(0) })
    }
}

impl PackReference {
    fn new(pack: &Arc<Pack>) -> Self {
        pack.reference_count.fetch_add(1, Ordering::AcqRel);
        Self(pack.clone())
    }

    pub fn get_key(&self) -> &str {
        &self.0.key
    }

    pub fn set_size(&self, size: u32) {
        self.0.size.store(size, Ordering::Release);
    }
}

impl Drop for PackReference {
    fn drop(&mut self) {
        self.0.reference_count.fetch_sub(1, Ordering::AcqRel);
    }
}

pub struct Layer {
    pub reference: LayerRef,
    pub(crate) pack: PackReference,
    /// Set once a flush has written the layer or a read has seen its index. It outlasts the cached index.
    pub(crate) page_filter: PageFilter,
    pub(crate) group: Arc<EvictionGroup>,
    /// The `eviction_count` of the group when `PageStore::load_initial_blocks` last ran for a version that starts
    /// with this layer.
    pub(crate) loaded_eviction_count: AtomicU32,
    /// Held during that load, so that concurrent requests share it.
    pub(crate) load_lock: tokio::sync::Mutex<()>,
    /// Held during the fetch of the index, so that concurrent reads share it.
    pub(crate) index_lock: tokio::sync::Mutex<()>,
    /// Whether its blocks stay cached once it is closed.
    is_retained: AtomicBool,
    page_store: Weak<PageStore>,
}

/// Sorted by region, and newest first within a region.
pub type Layers = Arc<[Arc<Layer>]>;

pub fn get_region_layers(layers: &[Arc<Layer>], region: u32) -> &[Arc<Layer>] {
    let start = layers.partition_point(|layer| layer.reference.region < region);
    let end = layers.partition_point(|layer| layer.reference.region <= region);
    &layers[start..end]
}

/// Returns those of `layers` that may have the page, newest first. Each test of a layer is a cache miss, so it
/// searches for the region once.
pub(crate) fn list_page_layers(
    layers: &[Arc<Layer>],
    region: u32,
    page_number: u32,
) -> impl Iterator<Item = &Arc<Layer>> + Clone {
    let start = layers.partition_point(|layer| layer.reference.region < region);
    let region_layers =
        layers[start..].iter().take_while(move |layer| layer.reference.region == region);
    region_layers.filter(move |layer| layer.page_filter.may_contain(page_number))
}

impl Layer {
    fn new(
        reference: LayerRef,
        pack: PackReference,
        group: Arc<EvictionGroup>,
        page_store: Weak<PageStore>,
    ) -> Arc<Self> {
        Arc::new(Self {
            reference,
            pack,
            page_filter: PageFilter::new(),
            group,
            loaded_eviction_count: u32::MAX.into(),
            load_lock: ().into(),
            index_lock: ().into(),
            is_retained: false.into(),
            page_store,
        })
    }

    #[cfg(test)]
    pub(crate) fn open_detached(reference: LayerRef) -> Arc<Self> {
        let pack = PackReference::new(&Pack::new(ShardId(0), reference.pack, 0));
        let groups = crate::eviction_group::EvictionGroups::default();
        Self::new(reference, pack, groups.open_group(None, Default::default()), Weak::new())
    }

    pub(crate) fn get_position(&self) -> PackPosition {
        (self.reference.pack, self.reference.offset)
    }

    pub fn get_pack_size(&self) -> u32 {
        self.pack.0.size.load(Ordering::Acquire)
    }

    /// Call it before closing a layer that is still part of its database.
    pub fn retain_cached_blocks(&self) {
        self.is_retained.store(true, Ordering::Relaxed);
    }
}

impl Drop for Layer {
    fn drop(&mut self) {
        if let Some(page_store) = self.page_store.upgrade()
            && let Entry::Occupied(mut entry) =
                page_store.open_layers.lock().entry(self.get_position())
        {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 && !page_store.retains_closed_layers.load(Ordering::Relaxed) {
                entry.remove();
                if !self.is_retained.load(Ordering::Relaxed) {
                    page_store.evict_layer(&self.reference);
                }
            }
        }
    }
}

struct PackEntry {
    pack: Arc<Pack>,
    /// A log record refers to the pack until the stored checkpoint has reached this number.
    min_checkpoint: Sequence,
}

/// The packs of one shard that its owner knows, including those being written.
pub struct PackSet {
    shard: ShardId,
    page_store: Arc<PageStore>,
    entries: Mutex<BTreeMap<PackId, PackEntry>>,
}

impl PackSet {
    pub fn new(shard: ShardId, page_store: Arc<PageStore>) -> Self {
        Self { shard, page_store, entries: Mutex::default() }
    }

    pub fn get_page_store(&self) -> &Arc<PageStore> {
        &self.page_store
    }

    /// Adds the pack `id` with `size` if it is unknown.
    pub fn register_pack(&self, id: PackId, size: u32) {
        drop(self.open_pack(id, size));
    }

    /// The reference is counted under the lock of `remove_unused_packs`.
    pub fn open_pack(&self, id: PackId, size: u32) -> PackReference {
        let create_entry =
            || PackEntry { pack: Pack::new(self.shard, id, size), min_checkpoint: Sequence::ZERO };
        PackReference::new(&self.entries.lock().entry(id).or_insert_with(create_entry).pack)
    }

    /// The layer is evicted from the caches when the last result for it is dropped. `database_id` is `None` for an
    /// extent, and for a layer that no database has yet.
    pub fn open_layer(&self, reference: LayerRef, database_id: Option<DatabaseId>) -> Arc<Layer> {
        let size = reference.offset.saturating_add(reference.length);
        let pack = self.open_pack(reference.pack, size);
        let (page_store, position) = (&self.page_store, (reference.pack, reference.offset));
        *page_store.open_layers.lock().entry(position).or_default() += 1;
        let now = page_store.get_time();
        let group = page_store.eviction_groups.open_group(database_id, now);
        group.end_standby(now);
        page_store.disk_cache.set_group(position, &group);
        Layer::new(reference, pack, group, Arc::downgrade(&self.page_store))
    }

    /// Opens those of `layers` again that were written before they had their database.
    pub fn assign_layers(&self, layers: &[Arc<Layer>], database_id: DatabaseId) -> Layers {
        let assign_layer = |layer: &Arc<Layer>| match layer.group.database_id == Some(database_id) {
            true => layer.clone(),
            false => self.open_layer(layer.reference, Some(database_id)),
        };
        layers.iter().map(assign_layer).collect()
    }

    /// Keeps the packs of `layers`, which record `sequence` refers to, until it is in a snapshot.
    pub fn retain_until_checkpoint(&self, layers: &[LayerRef], sequence: Sequence) {
        let mut entries = self.entries.lock();
        for layer in layers {
            entries.entry(layer.pack).and_modify(|entry| entry.min_checkpoint = sequence);
        }
    }

    /// Panics if the pack has been removed, since a manifest that names it would lose its pages.
    pub fn get_pack_size(&self, id: PackId) -> u32 {
        let entries = self.entries.lock();
        let entry =
            entries.get(&id).unwrap_or_else(|| panic!("{id:?} of shard {} is deleted", self.shard));
        entry.pack.size.load(Ordering::Acquire)
    }

    pub fn open_all_packs(&self) -> BTreeMap<PackId, PackReference> {
        self.entries
            .lock()
            .iter()
            .map(|(id, entry)| (*id, PackReference::new(&entry.pack)))
            .collect()
    }

    pub fn contains(&self, id: PackId) -> bool {
        self.entries.lock().contains_key(&id)
    }

    /// Removes the packs that no version, writer or log record after `checkpoint` needs, and that
    /// are not `is_in_manifest`. Returns their keys.
    pub fn remove_unused_packs(
        &self,
        checkpoint: Sequence,
        is_in_manifest: impl Fn(PackId) -> bool,
    ) -> Vec<String> {
        let mut entries = self.entries.lock();
        let unused = entries.extract_if(.., |&id, entry| {
            entry.pack.reference_count.load(Ordering::Acquire) == 0
                && entry.min_checkpoint <= checkpoint
                && !is_in_manifest(id)
        });
        unused.map(|(_, entry)| entry.pack.key.clone()).collect()
    }
}

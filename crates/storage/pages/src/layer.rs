//! Layers and the packs that hold them. Reference counts tell when a pack is no longer read.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};

use flotilla_format::keys::format_pack_key;
use flotilla_format::{LayerRef, PackId, Sequence, ShardId};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::PageStore;

pub struct Pack {
    pub(crate) key: String,
    /// Zero until the pack is complete.
    pub(crate) size: AtomicU32,
}

pub struct Layer {
    pub reference: LayerRef,
    pub(crate) pack: Arc<Pack>,
    /// Set once `PageStore::load_initial_blocks` has run for a version that starts with this layer.
    pub(crate) initial_load: OnceCell<()>,
    page_store: Weak<PageStore>,
}

/// Sorted by region, and newest first within a region.
pub type Layers = Arc<[Arc<Layer>]>;

pub(crate) fn get_region_layers(layers: &[Arc<Layer>], region: u32) -> &[Arc<Layer>] {
    let start = layers.partition_point(|layer| layer.reference.region < region);
    let end = layers.partition_point(|layer| layer.reference.region <= region);
    &layers[start..end]
}

impl Layer {
    /// Opens a layer of another node's shard. Its blocks stay cached when the result is dropped.
    pub(crate) fn open_unowned(shard: ShardId, reference: LayerRef) -> Arc<Self> {
        let key = format_pack_key(shard, reference.pack);
        let pack = Arc::new(Pack { key, size: AtomicU32::new(0) });
        Arc::new(Self { reference, pack, initial_load: OnceCell::new(), page_store: Weak::new() })
    }

    pub fn get_pack_size(&self) -> u32 {
        self.pack.size.load(Ordering::Acquire)
    }
}

impl Drop for Layer {
    fn drop(&mut self) {
        if let Some(page_store) = self.page_store.upgrade() {
            page_store.evict_layer(&self.reference);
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

    pub(crate) fn get_page_store(&self) -> &Arc<PageStore> {
        &self.page_store
    }

    /// Returns the pack `id`, and adds it with `size` if it is unknown.
    pub fn register_pack(&self, id: PackId, size: u32) -> Arc<Pack> {
        let mut entries = self.entries.lock();
        let entry = entries.entry(id).or_insert_with(|| {
            let pack = Pack { key: format_pack_key(self.shard, id), size: AtomicU32::new(size) };
            PackEntry { pack: Arc::new(pack), min_checkpoint: 0 }
        });
        entry.pack.clone()
    }

    /// Call it once for each layer: dropping the result evicts the layer from the caches.
    pub fn open_layer(&self, reference: LayerRef) -> Arc<Layer> {
        let size = reference.offset.saturating_add(reference.length);
        let pack = self.register_pack(reference.pack, size);
        let page_store = Arc::downgrade(&self.page_store);
        Arc::new(Layer { reference, pack, initial_load: OnceCell::new(), page_store })
    }

    /// Keeps the packs of `layers`, which record `sequence` refers to, until it is in a snapshot.
    pub fn retain_until_checkpoint(&self, layers: &[LayerRef], sequence: Sequence) {
        let mut entries = self.entries.lock();
        for layer in layers {
            entries.entry(layer.pack).and_modify(|entry| entry.min_checkpoint = sequence);
        }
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
            Arc::strong_count(&entry.pack) == 1
                && entry.min_checkpoint <= checkpoint
                && !is_in_manifest(id)
        });
        unused.map(|(_, entry)| entry.pack.key.clone()).collect()
    }
}

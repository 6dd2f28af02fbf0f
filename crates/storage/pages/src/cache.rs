use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use flotilla_format::{DatabaseId, FormatError, LayerIndex, LayerPage, PackId};
use flotilla_store::{ObjectError, Store};
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};
use tokio::sync::Semaphore;

use crate::blocks::BLOCK_BYTES;
use crate::decoded_pages::DecodedPages;
use crate::disk::{Disk, SLOT_BYTES};
use crate::disk_cache::DiskCache;
use crate::disk_writes::UnwrittenBlock;
use crate::eviction_group::EvictionGroups;
use crate::fetches::Fetch;
use crate::loader::MissHistory;
use crate::pack_writer::SNAPSHOT_BUFFER_BYTES;
use crate::prefetch::{MAX_CONCURRENT_PREFETCHES, MAX_LOADING_BLOCKS};
use crate::recent_blocks::RecentBlocks;
use crate::scan::MAX_WINDOW_SIZE;
use crate::{CacheDevice, Layer};

/// The memory that a cache needs for an entry, apart from its value.
const ENTRY_OVERHEAD_BYTES: u64 = 96;
/// The indexes take up to this many eighths of the memory, which describe the default disk cache. A read without
/// its index decodes all of it, and costs several times as much as one without its page.
const MAX_INDEX_EIGHTHS: u64 = 3;
/// The pages get what the indexes leave of this many eighths. The rest is for recent blocks.
const DECODED_EIGHTHS: u64 = 6;
/// Their division is computed again once this fraction of their memory is in new indexes.
pub(crate) const RESIZE_DIVISOR: u64 = 128;
/// Even an idle node gets a response from the store each second.
const MAX_SILENT_TIME: Duration = Duration::from_millis(1500);
/// For about 10,000 databases.
const MISS_HISTORY_BYTES: u64 = 1 << 20;
/// With less, prefetched blocks evict each other, and without a disk every page costs a fetch.
const MIN_FETCHED_BYTES: u64 = 16 << 20;
/// The kernel serializes writes to one file, so more would only block more threads.
const MAX_CONCURRENT_DISK_WRITES: usize = 1;

#[derive(Clone, Debug, thiserror::Error)]
pub enum PageError {
    #[error(transparent)]
    Object(#[from] ObjectError),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("page {0} is in no layer of the database")]
    Missing(u32),
    #[error("the object store did not deliver a page within {0:?}")]
    Timeout(Duration),
    #[error("the page is not cached")]
    NotCached,
}

#[derive(Clone, Copy, Debug)]
pub struct CacheConfig {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

/// A pack, and the offset of a layer or block in it.
pub(crate) type PackPosition = (PackId, u32);

pub(crate) type Cache<K, V> = quick_cache::sync::Cache<K, V, Weigher<V>, FixedState>;

#[derive(Clone)]
pub(crate) struct Weigher<V>(fn(&V) -> u64);

impl<K, V> Weighter<K, V> for Weigher<V> {
    fn weight(&self, _key: &K, value: &V) -> u64 {
        self.0(value) + ENTRY_OVERHEAD_BYTES
    }
}

/// The caches of one incarnation, and the store behind them.
pub struct PageStore {
    /// On `Pool::Background`.
    pub(crate) store: Store,
    pub(crate) pages: DecodedPages,
    pub(crate) indexes: Cache<PackPosition, Arc<LayerIndex>>,
    /// The memory of `pages` and `indexes` together.
    decoded_bytes: u64,
    /// The size of all indexes that were ever cached.
    inserted_index_bytes: AtomicU64,
    pub(crate) recent_blocks: Mutex<RecentBlocks>,
    pub(crate) disk_cache: DiskCache,
    pub(crate) eviction_groups: EvictionGroups,
    pub(crate) disk: Arc<Disk>,
    /// The size of recently flushed layers, relative to that of their pages.
    pub(crate) compression_ratio: Mutex<f64>,
    pub(crate) fetches: Mutex<BTreeMap<PackPosition, Fetch>>,
    /// Those of single pages and indexes, by their pack, start and end.
    pub(crate) range_fetches: Mutex<BTreeMap<(PackId, u64, u64), Fetch>>,
    /// The number of `Layer`s at each position, such as those of a working set and of a replica.
    pub(crate) open_layers: Mutex<BTreeMap<PackPosition, usize>>,
    pub(crate) retains_closed_layers: AtomicBool,
    pub(crate) unwritten_blocks: Mutex<Vec<UnwrittenBlock>>,
    pub(crate) disk_write_permits: Semaphore,
    /// One for each byte of `SNAPSHOT_BUFFER_BYTES`.
    pub(crate) snapshot_buffer_permits: Arc<Semaphore>,
    pub(crate) load_permits: Arc<Semaphore>,
    pub(crate) prefetch_permits: [Arc<Semaphore>; 2],
    /// See `take_refetched_bytes`.
    pub(crate) refetched_bytes: AtomicU64,
    /// For the databases that have missed last.
    pub(crate) miss_histories: Cache<DatabaseId, Arc<Mutex<MissHistory>>>,
    /// For each database with a scan, the interior page whose children it has missed last.
    pub(crate) scan_parents: Cache<DatabaseId, u32>,
    /// One for each leaf that is fetched ahead of a scan.
    pub(crate) scan_permits: Semaphore,
}

impl PageStore {
    pub fn new(store: Store, device: Arc<dyn CacheDevice>, config: CacheConfig) -> Arc<Self> {
        let decoded_bytes = config.memory_bytes / 8 * DECODED_EIGHTHS;
        let fetched_bytes = (config.memory_bytes / 4).max(MIN_FETCHED_BYTES);
        // A block is written before its insertion evicts another, and the file begins with a header.
        let reserve_bytes = (config.disk_bytes / 32).max((BLOCK_BYTES + SLOT_BYTES) as u64);
        let page_store = Arc::new(Self {
            store,
            pages: DecodedPages::new(decoded_bytes),
            indexes: create_cache(
                config.memory_bytes / 8 * MAX_INDEX_EIGHTHS,
                2048,
                get_index_size,
            ),
            decoded_bytes,
            inserted_index_bytes: AtomicU64::new(0),
            recent_blocks: Mutex::new(RecentBlocks::new(fetched_bytes)),
            disk_cache: DiskCache::new(config.disk_bytes.saturating_sub(reserve_bytes)),
            eviction_groups: EvictionGroups::default(),
            disk: Disk::new(device, config.disk_bytes),
            compression_ratio: Mutex::new(1.0),
            fetches: Mutex::default(),
            range_fetches: Mutex::default(),
            open_layers: Mutex::default(),
            retains_closed_layers: AtomicBool::new(false),
            unwritten_blocks: Mutex::default(),
            disk_write_permits: Semaphore::new(MAX_CONCURRENT_DISK_WRITES),
            snapshot_buffer_permits: Arc::new(Semaphore::new(SNAPSHOT_BUFFER_BYTES)),
            load_permits: Arc::new(Semaphore::new(MAX_LOADING_BLOCKS)),
            prefetch_permits: MAX_CONCURRENT_PREFETCHES
                .map(|count| Arc::new(Semaphore::new(count))),
            refetched_bytes: AtomicU64::new(0),
            miss_histories: create_cache(MISS_HISTORY_BYTES, ENTRY_OVERHEAD_BYTES, |_| 0),
            scan_parents: create_cache(MISS_HISTORY_BYTES, ENTRY_OVERHEAD_BYTES, |_| 0),
            scan_permits: Semaphore::new(MAX_WINDOW_SIZE),
        });
        page_store.restore_disk_index();
        page_store
    }

    pub(crate) fn cache_index(&self, layer: &Layer, index: &Arc<LayerIndex>) {
        layer.page_filter.set_pages(index.0.iter().map(|entry| entry.page_number));
        self.indexes.insert(layer.get_position(), index.clone());
        let size = get_index_size(index) + ENTRY_OVERHEAD_BYTES;
        let step_bytes = (self.decoded_bytes / RESIZE_DIVISOR).max(1);
        if self.inserted_index_bytes.fetch_add(size, Ordering::Relaxed) % step_bytes + size
            >= step_bytes
        {
            self.pages.set_capacity(
                self.decoded_bytes.saturating_sub(self.indexes.weight() + step_bytes),
            );
        }
    }

    pub(crate) fn get_time(&self) -> Duration {
        self.store.get_runtime().get_monotonic_time()
    }

    pub fn get_snapshot_buffer_bytes(&self) -> usize {
        SNAPSHOT_BUFFER_BYTES - self.snapshot_buffer_permits.available_permits()
    }

    /// Returns the bytes of the small databases that a full cache has fetched in several requests since the last call.
    pub fn take_refetched_bytes(&self) -> u64 {
        self.refetched_bytes.swap(0, Ordering::Relaxed)
    }

    /// Returns whether new blocks evict others. Replaced layers keep freeing a part of the disk.
    pub(crate) fn is_disk_full(&self) -> bool {
        self.disk_cache.get_used_bytes() >= self.disk_cache.capacity_bytes / 2
    }

    /// Call it about once a second. See `CacheDevice::set_store_latency`.
    pub fn report_store_latency(&self) {
        let silent_time =
            self.store.get_runtime().get_elapsed_time(self.store.get_last_success_time());
        let is_serving = silent_time < MAX_SILENT_TIME && !self.store.is_throttled();
        let latency =
            if is_serving { self.store.get_typical_read_latency() } else { Duration::MAX };
        self.disk.device.set_store_latency(latency);
    }

    /// Returns the bytes in use in memory and on disk.
    pub fn get_usage(&self) -> CacheConfig {
        CacheConfig {
            memory_bytes: self.pages.get_used_bytes()
                + self.indexes.weight()
                + self.recent_blocks.lock().get_used_bytes(),
            disk_bytes: self.disk_cache.get_used_bytes(),
        }
    }
}

fn get_index_size(index: &Arc<LayerIndex>) -> u64 {
    (index.0.capacity() * size_of::<LayerPage>()) as u64
}

pub(crate) fn create_cache<K: Eq + Hash, V: Clone>(
    capacity_bytes: u64,
    typical_entry_bytes: u64,
    get_size: fn(&V) -> u64,
) -> Cache<K, V> {
    // The shard count is explicit so that eviction does not depend on the machine.
    let options = OptionsBuilder::new()
        .shards((capacity_bytes >> 22).clamp(1, 32) as usize)
        .weight_capacity(capacity_bytes)
        .estimated_items_capacity((capacity_bytes / typical_entry_bytes).max(1) as usize)
        .build()
        .expect("all required cache options are set");
    Cache::with_options(
        options,
        Weigher(get_size),
        FixedState::default(),
        DefaultLifecycle::default(),
    )
}

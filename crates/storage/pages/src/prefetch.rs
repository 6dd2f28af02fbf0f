//! Fetches blocks before a read needs them. `journal/page-cache.md` has the measurements.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use flotilla_runtime::Pool;
use flotilla_store::TrafficClass::{self, Awaited};
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::blocks::{BLOCK_BYTES, Block, get_block_count, list_blocks};
use crate::cache::PackPosition;
use crate::fetches::{MAX_BLOCKS_PER_REQUEST, split_into_requests};
use crate::layer::get_region_layers;
use crate::loader::TransactionMisses;
use crate::scan::ScanHistory;
use crate::{Layer, PageStore, Version, VersionSummary};

/// A database whose layers are within this size is fetched whole, in one round trip.
pub(crate) const WHOLE_FETCH_BYTES: usize = 1536 << 10;
/// The same while the link is busy with other reads: one request for each layer.
const MIN_WHOLE_FETCH_BYTES: usize = MAX_BLOCKS_PER_REQUEST * BLOCK_BYTES;
/// The same while a takeover fills the link: about what the single pages and indexes of a commit would cost.
const TAKEOVER_WHOLE_FETCH_BYTES: usize = 2 * BLOCK_BYTES;
/// For a scan: about 170 MB/s at a round trip of 12 ms.
const MAX_READ_AHEAD_BLOCKS: usize = 64;
/// The limits on the blocks in flight of paced prefetches, and on the requests that scans await (up to 1 GB/s). Most
/// layers have one block, so a limit on requests would keep standbys behind on a regional bucket.
pub(crate) const MAX_CONCURRENT_PREFETCHES: [usize; 2] = [8 * MAX_BLOCKS_PER_REQUEST, 48];
/// The same for one caller. The layers of a shard may be in one slow part of the store.
const MAX_PREFETCHES_PER_CALL: [usize; 2] = [4 * MAX_BLOCKS_PER_REQUEST, 48];
/// The limit on the blocks of first requests, from their fetch until the request has run. Thousands of
/// first requests follow a takeover. All at once, they would evict each other's blocks from memory, and
/// would queue ahead of the requests for warm databases.
pub(crate) const MAX_LOADING_BLOCKS: usize = 512;
/// The limits on the number of first requests, usually and while a takeover fills the link. Each then keeps a thread for
/// several round trips, and more of them would take the cores of other databases.
const MAX_LOAD_COUNTS: [usize; 2] = [128, 50];
/// A slow request does not hold up other databases for longer.
const LOAD_GUARD_TIMEOUT: Duration = Duration::from_millis(100);

/// Counts towards `MAX_LOADING_BLOCKS` until it is dropped.
pub struct LoadGuard {
    _sender: oneshot::Sender<()>,
}

/// The cache misses of one transaction. Unlike those of a database, they tell a scan from many point queries.
#[derive(Default)]
pub struct ReadHistory {
    misses: Mutex<Misses>,
    /// `TransactionMisses::predict_next_region` plus 1, or else 0. Each read tests it.
    next_region: AtomicU32,
    pub(crate) scan: ScanHistory,
    pub(crate) round_trips: crate::round_trips::RoundTrips,
}

impl ReadHistory {
    pub(crate) fn is_scan(&self) -> bool {
        self.misses.lock().series.is_scan()
    }
}

#[derive(Default)]
struct Misses {
    series: TransactionMisses,
    /// For each layer, the block of the last miss and the number of blocks that were fetched with it.
    windows: BTreeMap<PackPosition, (usize, usize)>,
}

impl Misses {
    /// Returns the indexes of the blocks to fetch. A miss next to the layer's last ones widens the range.
    fn record_miss(&mut self, layer: PackPosition, index: usize) -> std::ops::Range<usize> {
        let previous = self.windows.get(&layer).copied();
        let previous = previous.filter(|(last_index, count)| last_index.abs_diff(index) <= *count);
        let count = previous.map_or(1, |(_, count)| MAX_READ_AHEAD_BLOCKS.min(4 * count));
        self.windows.insert(layer, (index, count));
        match previous.is_some_and(|(last_index, _)| index < last_index) {
            true => (index + 1).saturating_sub(count)..index + 1,
            false => index..index + count,
        }
    }
}

pub(crate) fn count_layer_bytes(layers: &[Arc<Layer>]) -> usize {
    layers.iter().map(|layer| layer.reference.length as usize).sum()
}

fn is_small(layers: &[Arc<Layer>]) -> bool {
    count_layer_bytes(layers) <= WHOLE_FETCH_BYTES
}

/// Returns that of the database, unless it has been loaded from `layer` on since its last eviction.
fn find_new_eviction_count(layer: &Layer) -> Option<u32> {
    let count = layer.group.eviction_count.load(Ordering::Relaxed);
    (count != layer.loaded_eviction_count.load(Ordering::Relaxed)).then_some(count)
}

impl PageStore {
    /// Counts a request, and returns whether it should await `load_initial_blocks`.
    pub fn needs_initial_load(self: &Arc<Self>, version: &VersionSummary) -> bool {
        let Some(layer) = version.layers.first() else { return false };
        layer.group.record_request(self.get_time());
        self.disk_cache.standby_factor.record_request();
        let Some(eviction_count) = find_new_eviction_count(layer) else { return false };
        let layers = get_region_layers(&version.layers, 0);
        if !self.list_initial_blocks(layers).is_empty() {
            if is_small(layers) || !self.has_first_page(layers) {
                return true;
            }
            // Memory may have all that it needs, so it must not wait for the store, or behind other loads.
            self.disk_cache.standby_factor.record_miss();
            if !self.store.is_takeover_window_full() {
                self.record_miss(version, TransactionMisses::default());
            }
            self.fetch_indexes(layers);
        }
        layer.loaded_eviction_count.store(eviction_count, Ordering::Relaxed);
        false
    }

    /// Waits for the fetch of a cold database: all of a small one, or the first pages of a large one. Drop the result
    /// once the request has run.
    ///
    /// A request waits here as a task. Inside SQLite it would block a thread, and the first requests
    /// after a takeover would start one for each database.
    pub async fn load_initial_blocks(
        self: &Arc<Self>,
        version: &VersionSummary,
    ) -> Option<LoadGuard> {
        let layer = version.layers.first()?;
        let _lock = layer.load_lock.lock().await;
        let eviction_count = find_new_eviction_count(layer)?;
        let guard = self.fetch_initial_blocks(version).await;
        layer.loaded_eviction_count.store(eviction_count, Ordering::Relaxed);
        guard
    }

    /// Each snapshot causes a call, so those of a large database check only the blocks with its indexes.
    fn list_initial_blocks(&self, layers: &[Arc<Layer>]) -> Vec<Block> {
        let first_blocks = layers.iter().map(|layer| Block { layer: layer.clone(), index: 0 });
        match is_small(layers) {
            true => self.remove_cached_blocks(list_blocks(layers)),
            false => self.remove_cached_blocks(first_blocks),
        }
    }

    fn has_first_page(&self, layers: &[Arc<Layer>]) -> bool {
        let database_id = layers.first().and_then(|layer| layer.group.database_id);
        database_id.is_some_and(|id| self.pages.has_first_page(id))
    }

    async fn fetch_initial_blocks(self: &Arc<Self>, version: &VersionSummary) -> Option<LoadGuard> {
        let layers = get_region_layers(&version.layers, 0);
        let mut blocks = self.list_initial_blocks(layers);
        if blocks.is_empty() {
            return None;
        }
        self.disk_cache.standby_factor.record_miss();
        let size: usize = blocks.iter().map(Block::get_length).sum();
        let is_whole = || is_small(layers) && size <= self.get_whole_fetch_bytes();
        let min_count =
            MAX_LOADING_BLOCKS / MAX_LOAD_COUNTS[usize::from(self.store.is_takeover_window_full())];
        let permit_count =
            if is_whole() { blocks.len() } else { 1 }.clamp(min_count, MAX_LOADING_BLOCKS);
        let permits = self.load_permits.clone().acquire_many_owned(permit_count as u32).await;
        // The link may have become busy during that wait.
        if is_whole() && blocks.len() <= permit_count {
            self.record_whole_fetch(&blocks);
        } else if self.store.is_takeover_window_full() {
            blocks.clear();
        } else {
            // With the structural pages in memory, this round trip would precede that of the request's leaf.
            let is_needed = !self.has_first_page(layers);
            blocks.retain(|block| {
                is_needed && block.index == 0 && Arc::ptr_eq(&block.layer, &layers[0])
            });
            self.record_miss(version, TransactionMisses::default());
        }
        // A read of the page reports any error.
        let fetches = self.fetch_blocks(blocks, Awaited, None);
        join(join_all(fetches), join_all(self.fetch_indexes(layers))).await;
        let (sender, receiver) = oneshot::channel();
        let runtime = self.store.get_runtime().clone();
        self.store.get_runtime().spawn(Pool::Foreground, async move {
            runtime.run_with_timeout(LOAD_GUARD_TIMEOUT, receiver).await;
            drop(permits);
        });
        Some(LoadGuard { _sender: sender })
    }

    /// Returns the size up to which a database is fetched whole, which saves round trips at the cost of bytes.
    fn get_whole_fetch_bytes(&self) -> usize {
        if self.store.is_takeover_window_full() {
            TAKEOVER_WHOLE_FETCH_BYTES
        } else if self.store.has_download_burst() {
            MIN_WHOLE_FETCH_BYTES
        } else {
            WHOLE_FETCH_BYTES
        }
    }

    /// Starts to fetch all that the cache lacks of a database of one request's size, which has been evicted since
    /// its initial load. Single misses would take several round trips.
    pub(crate) fn refetch_small_database(self: &Arc<Self>, layers: &[Arc<Layer>]) {
        if count_layer_bytes(layers) <= MIN_WHOLE_FETCH_BYTES.min(self.get_whole_fetch_bytes()) {
            let mut blocks = self.remove_cached_blocks(list_blocks(layers));
            let fetches = self.fetches.lock();
            blocks.retain(|block| !fetches.contains_key(&block.get_position()));
            drop(fetches);
            self.record_whole_fetch(&blocks);
            self.fetch_blocks(blocks, Awaited, None);
        }
    }

    fn record_whole_fetch(&self, blocks: &[Block]) {
        let request_count = split_into_requests(blocks, |block| block).len();
        if let Some(index) = request_count.checked_sub(1) {
            let label = ["1", "2", "3", "more"][index.min(3)];
            metrics::counter!("flotilla_cache_database_loads_total", "requests" => label)
                .increment(1);
        }
        if request_count > 1 && self.is_disk_full() {
            let size: usize = blocks.iter().map(Block::get_length).sum();
            self.refetched_bytes.fetch_add(size as u64, Ordering::Relaxed);
        }
    }

    /// Starts the fetches that go with a miss of `block`: the next blocks of a scan in either direction.
    pub(crate) fn read_ahead(
        self: &Arc<Self>,
        version: &Version,
        block: Block,
        history: &ReadHistory,
    ) {
        let (layer, mut misses) = (&block.layer, history.misses.lock());
        let indexes = misses.record_miss(layer.get_position(), block.index);
        if indexes.len() > 1 {
            let indexes = indexes.take_while(|index| *index < get_block_count(&layer.reference));
            let blocks = indexes.map(|index| Block { layer: layer.clone(), index });
            self.fetch_blocks(self.remove_cached_blocks(blocks), Awaited, None);
        }
        drop(misses);
        self.advance_series(version, layer.reference.region, history);
    }

    /// Call it with each page that a transaction reads. A scan's entry into its next region counts as a miss, since
    /// the link would otherwise be idle until the scan has left its window.
    pub fn record_read(
        self: &Arc<Self>,
        version: &Version,
        page_number: u32,
        page: &[u8],
        history: &ReadHistory,
    ) {
        history.scan.record_page(version, page_number, page);
        if let Some(region) = history.next_region.load(Ordering::Relaxed).checked_sub(1)
            && region == version.get_region(page_number)
        {
            self.advance_series(version, region, history);
        }
    }

    pub(crate) fn advance_series(
        self: &Arc<Self>,
        version: &Version,
        region: u32,
        history: &ReadHistory,
    ) {
        let series = &mut history.misses.lock().series;
        series.record_miss(region);
        if series.is_first() {
            self.disk_cache.standby_factor.record_miss();
        }
        let next_region = series.predict_next_region().map_or(0, |next| next.wrapping_add(1));
        history.next_region.store(next_region, Ordering::Relaxed);
        self.record_miss(&version.get_summary(), *series);
    }

    /// Fetches those of `blocks` that are not cached by their turn. A fetch starts only once it has a
    /// permit and is due, so a read never waits in these queues.
    pub(crate) async fn prefetch_blocks(self: &Arc<Self>, blocks: Vec<Block>, class: TrafficClass) {
        let queue_index = usize::from(class == Awaited);
        let store = &self.store.with_class(class);
        let call_permits = &Semaphore::new(MAX_PREFETCHES_PER_CALL[queue_index]);
        let prefetch = |blocks: Vec<Block>| async move {
            let block_count = blocks.len().min(MAX_BLOCKS_PER_REQUEST) as u32;
            // Several nodes may drain into this one, so the requests of moves count as full ones on a fast store.
            let permit_count = match class {
                Awaited => 1,
                TrafficClass::Move if store.is_fast() => MAX_BLOCKS_PER_REQUEST as u32,
                _ => block_count,
            };
            let _call_permit = call_permits.acquire_many(permit_count).await;
            let blocks = self.remove_cached_blocks(blocks);
            if !blocks.is_empty() {
                let size: usize = blocks.iter().map(Block::get_length).sum();
                store.pace_download(size as u64).await;
            }
            let permits = self.prefetch_permits[queue_index].clone();
            let permit = permits.acquire_many_owned(permit_count).await.ok();
            join_all(self.fetch_blocks(self.remove_cached_blocks(blocks), class, permit)).await;
        };
        stream::iter(split_into_requests(self.remove_cached_blocks(blocks), |block| block))
            .for_each_concurrent(MAX_PREFETCHES_PER_CALL[queue_index], prefetch)
            .await;
    }
}

#[cfg(test)]
mod tests {
    use flotilla_format::Epoch;

    use flotilla_format::PackId;

    use super::*;

    #[test]
    fn only_a_scan_reads_ahead_and_in_its_direction() {
        let list_ranges = |indexes: [usize; 4]| {
            let mut misses = Misses::default();
            indexes.map(|index| misses.record_miss((PackId { epoch: Epoch(1), id: 1 }, 0), index))
        };
        assert_eq!(list_ranges([0, 1, 5, 21]), [0..1, 1..5, 5..21, 21..85]);
        assert_eq!(list_ranges([30, 29, 25, 9]), [30..31, 26..30, 10..26, 0..10]);
        assert_eq!(list_ranges([30, 7, 90, 3]), [30..31, 7..8, 90..91, 3..4]);
    }
}

//! Fetches blocks before a read needs them. `journal/page-cache.md` has the measurements.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::{LayerRef, ShardId};
use flotilla_runtime::Pool;
use flotilla_store::TrafficClass::{self, Awaited, Speculation};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::sync::oneshot;

use crate::blocks::get_block_count;
use crate::layer::get_region_layers;
use crate::{Layer, Layers, PageStore, Version, VersionSummary};

/// A region whose layers are within this size is fetched whole, in one round trip.
const WHOLE_FETCH_BYTES: u32 = 4 << 20;
/// For a scan: about 170 MB/s at a round trip of 12 ms.
const READ_AHEAD_BLOCK_COUNT: usize = 8;
/// The limit on fetches that no request waits for: up to 1 GB/s.
pub(crate) const MAX_CONCURRENT_PREFETCHES: usize = 48;
/// The limit on the blocks of first requests, from their fetch until the request has run. Thousands of
/// first requests follow a takeover. All at once, they would evict each other's blocks from memory, and
/// would queue ahead of the requests for warm databases.
pub(crate) const MAX_LOADING_BLOCKS: usize = 160;
/// A slow request does not hold up other databases for longer.
const LOAD_GUARD_TIMEOUT: Duration = Duration::from_millis(100);

/// Counts towards `MAX_LOADING_BLOCKS` until it is dropped.
pub struct LoadGuard {
    _sender: oneshot::Sender<()>,
}

/// Returns the blocks that a first query is likely to read.
fn list_initial_blocks(layers: &Layers) -> impl Iterator<Item = (&Arc<Layer>, usize)> {
    let layers = get_region_layers(layers, 0);
    let size: u32 = layers.iter().map(|layer| layer.reference.length).sum();
    list_blocks(layers).filter(move |(_, block)| size <= WHOLE_FETCH_BYTES || *block == 0)
}

pub(crate) fn list_blocks(layers: &[Arc<Layer>]) -> impl Iterator<Item = (&Arc<Layer>, usize)> {
    layers
        .iter()
        .flat_map(|layer| (0..get_block_count(&layer.reference)).map(move |block| (layer, block)))
}

impl PageStore {
    /// Waits for the one-time fetch of a small database, or of the first blocks of a large one. Drop the
    /// result once the request has run.
    ///
    /// A request waits here as a task. Inside SQLite it would block a thread, and the first requests
    /// after a takeover would start one for each database.
    pub async fn load_initial_blocks(
        self: &Arc<Self>,
        version: &VersionSummary,
    ) -> Option<LoadGuard> {
        let mut guard = None;
        let load = async { guard = Box::pin(self.fetch_initial_blocks(&version.layers)).await };
        version.layers.first()?.initial_load.get_or_init(|| load).await;
        guard
    }

    async fn fetch_initial_blocks(self: &Arc<Self>, layers: &Layers) -> Option<LoadGuard> {
        let blocks = list_initial_blocks(layers);
        let missing_count =
            blocks.filter(|(layer, block)| !self.is_block_cached(&layer.reference, *block)).count();
        if missing_count == 0 {
            return None;
        }
        let permit_count = missing_count.clamp(2, MAX_LOADING_BLOCKS) as u32;
        let permits = self.load_permits.clone().acquire_many_owned(permit_count).await;
        let fetches = list_initial_blocks(layers)
            .map(|(layer, block)| self.start_fetches(layer, block..block + 1, Awaited));
        join_all(fetches.collect::<Vec<_>>()).await;
        let (sender, receiver) = oneshot::channel();
        let runtime = self.store.get_runtime().clone();
        self.store.get_runtime().spawn(Pool::Foreground, async move {
            runtime.run_with_timeout(LOAD_GUARD_TIMEOUT, receiver).await;
            drop(permits);
        });
        Some(LoadGuard { _sender: sender })
    }

    /// Fetches the blocks of `load_initial_blocks` at a low priority. Call it on `Pool::Background`.
    pub async fn prefetch_database(self: &Arc<Self>, version: &Version) {
        let blocks =
            list_initial_blocks(&version.layers).map(|(layer, block)| (layer.clone(), block));
        self.prefetch_blocks(blocks.collect()).await;
    }

    /// Returns the cached blocks of `version`, for the `warm_cache` of the shard's next owner.
    pub fn list_cached_blocks(&self, version: &VersionSummary) -> Vec<(LayerRef, Vec<u32>)> {
        let list_layer_blocks = |layer: &Arc<Layer>| {
            let blocks = (0..get_block_count(&layer.reference))
                .filter(|&block| self.is_block_cached(&layer.reference, block));
            (layer.reference, blocks.map(|block| block as u32).collect())
        };
        version.layers.iter().map(list_layer_blocks).collect()
    }

    /// Fetches blocks of a shard that this node is about to claim. Call it on `Pool::Background`.
    pub async fn warm_cache(self: &Arc<Self>, shard: ShardId, layers: Vec<(LayerRef, Vec<u32>)>) {
        let blocks = layers.into_iter().flat_map(|(reference, mut blocks)| {
            blocks.retain(|&block| (block as usize) < get_block_count(&reference));
            let layer = Layer::open_unowned(shard, reference);
            blocks.into_iter().map(move |block| (layer.clone(), block as usize))
        });
        self.prefetch_blocks(blocks.collect()).await;
    }

    /// Starts the fetches that go with a miss of `block` in `layer`: the indexes of its region, and the
    /// next blocks of a scan in either direction.
    pub(crate) fn read_ahead(
        self: &Arc<Self>,
        version: &Version,
        layer: &Arc<Layer>,
        block: usize,
    ) {
        for layer in get_region_layers(&version.layers, layer.reference.region) {
            drop(self.start_fetches(layer, 0..1, Awaited));
        }
        let is_cached = |block| self.is_block_cached(&layer.reference, block);
        if block > 0 && is_cached(block - 1) {
            drop(self.start_fetches(layer, block + 1..block + 1 + READ_AHEAD_BLOCK_COUNT, Awaited));
        } else if block + 1 < get_block_count(&layer.reference) && is_cached(block + 1) {
            let blocks = block.saturating_sub(READ_AHEAD_BLOCK_COUNT)..block;
            drop(self.start_fetches(layer, blocks, Awaited));
        }
        self.record_miss(version, layer.reference.region);
    }

    /// Starts to fetch the blocks of `layer` that are not cached, and returns their completion.
    pub(crate) fn fetch_layer(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        class: TrafficClass,
    ) -> impl Future<Output = ()> + use<> {
        self.start_fetches(layer, 0..usize::MAX, class)
    }

    /// Starts to fetch those of `blocks` that are not cached, and returns their completion.
    fn start_fetches(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        blocks: Range<usize>,
        class: TrafficClass,
    ) -> impl Future<Output = ()> + use<> {
        let fetches: Vec<_> = (blocks.start..blocks.end.min(get_block_count(&layer.reference)))
            .filter(|&block| !self.is_block_cached(&layer.reference, block))
            .map(|block| self.fetch_block(layer, block, class))
            .collect();
        async {
            for fetch in fetches {
                // A read of the block reports the error.
                drop(fetch.await);
            }
        }
    }

    /// A block's fetch starts only once it has a permit, so a read never waits in this queue.
    pub(crate) async fn prefetch_blocks(self: &Arc<Self>, blocks: Vec<(Arc<Layer>, usize)>) {
        let prefetch = |(layer, block): (Arc<Layer>, usize)| async move {
            let _permit = self.prefetch_permits.acquire().await;
            self.start_fetches(&layer, block..block + 1, Speculation).await;
        };
        stream::iter(blocks).for_each_concurrent(MAX_CONCURRENT_PREFETCHES, prefetch).await;
    }
}

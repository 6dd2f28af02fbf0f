//! Finds the blocks on the disk, and chooses those to evict: first the databases whose hits cost the most space and
//! time. So a large idle database leaves within seconds, and many small ones stay. Within a database, the least
//! recently used blocks leave first.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};

use crate::cache::PackPosition;
use crate::disk::DiskBlock;
use crate::eviction_group::{EvictionGroup, RetentionCost};
use crate::prefetch::WHOLE_FETCH_BYTES;
use crate::standby_factor::StandbyFactor;

/// An eviction ranks all layers, so it frees this fraction of the capacity at once.
const EVICTION_DIVISOR: u64 = 64;
/// A new block stays until this fraction of the capacity has been written after it, so a prefetch gets to be read.
const PROTECTION_DIVISOR: u64 = 32;
/// Closed layers keep freeing a part of a full cache, so this fraction does not count as free.
const SLACK_DIVISOR: u64 = 16;
/// A database is prefetched only if its cost is this many times below that of the last evicted one. Otherwise a
/// longer interval between two requests would evict it again.
const ADMISSION_FACTOR: f64 = 4.0;
/// The lock is released after this many layers, so that a ranking delays no read.
const LAYERS_PER_LOCK: usize = 512;

/// The position of a layer, and the index of a block in it.
pub(crate) type BlockKey = (PackPosition, usize);

pub(crate) struct CachedBlock {
    pub disk_block: DiskBlock,
    /// Values of `DiskCache::written_bytes`.
    write_clock: u64,
    use_clock: AtomicU64,
}

struct CachedLayer {
    group: Arc<EvictionGroup>,
    /// At least one exists.
    blocks: Vec<Option<Arc<CachedBlock>>>,
}

impl CachedLayer {
    fn list_blocks(&self) -> impl Iterator<Item = (usize, &Arc<CachedBlock>)> {
        self.blocks.iter().enumerate().filter_map(|(index, block)| Some((index, block.as_ref()?)))
    }

    fn count_bytes(&self) -> u64 {
        self.list_blocks().map(|(_, block)| block.disk_block.get_size()).sum()
    }
}

pub(crate) struct DiskCache {
    pub capacity_bytes: u64,
    pub standby_factor: StandbyFactor,
    layers: RwLock<BTreeMap<PackPosition, CachedLayer>>,
    used_bytes: AtomicU64,
    /// The size of all blocks that were ever inserted, which orders their uses.
    written_bytes: AtomicU64,
    eviction_lock: Mutex<()>,
    /// That of the last evicted group.
    max_cost: Mutex<RetentionCost>,
}

impl DiskCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            standby_factor: StandbyFactor::default(),
            layers: RwLock::default(),
            used_bytes: 0.into(),
            written_bytes: 0.into(),
            eviction_lock: Mutex::default(),
            max_cost: RetentionCost::INFINITY.into(),
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Returns how many bytes can be written without an eviction.
    pub fn get_free_bytes(&self) -> u64 {
        (self.capacity_bytes - self.capacity_bytes / SLACK_DIVISOR)
            .saturating_sub(self.get_used_bytes())
    }

    /// Returns how many bytes can be fetched ahead of a reader, whatever their cost.
    pub fn get_window_bytes(&self) -> u64 {
        self.capacity_bytes / PROTECTION_DIVISOR / 2
    }

    fn compute_cost(&self, group: &EvictionGroup, byte_count: u64, now: Duration) -> RetentionCost {
        let factor = if group.is_standby() { self.standby_factor.compute_value(now) } else { 1.0 };
        factor * group.compute_retention_cost(byte_count, now)
    }

    /// Returns whether a standby should keep a copy of `group`, which has `byte_count` now, up to date.
    pub fn is_worth_updating(&self, group: &EvictionGroup, byte_count: u64, now: Duration) -> bool {
        2 * group.get_cached_bytes() >= byte_count
            && self.compute_cost(group, byte_count, now) < *self.max_cost.lock()
    }

    /// Returns whether `group` would stay cached with a size of `byte_count`.
    pub fn has_room_for(&self, group: &EvictionGroup, byte_count: u64, now: Duration) -> bool {
        byte_count <= group.get_cached_bytes() + self.get_free_bytes()
            || ADMISSION_FACTOR * self.compute_cost(group, byte_count, now) < *self.max_cost.lock()
    }

    /// Counts as a use of the block.
    pub fn get_block(&self, (position, index): BlockKey) -> Option<Arc<CachedBlock>> {
        let block = self.layers.read().get(&position)?.blocks.get(index)?.clone()?;
        block.use_clock.store(self.written_bytes.load(Relaxed), Relaxed);
        Some(block)
    }

    pub fn contains_block(&self, (position, index): BlockKey) -> bool {
        let layers = self.layers.read();
        layers.get(&position).and_then(|layer| layer.blocks.get(index)).is_some_and(Option::is_some)
    }

    /// A layer that has blocks already keeps its group. Call `evict_excess` afterwards.
    pub fn insert_block(
        &self,
        (position, index): BlockKey,
        group: &Arc<EvictionGroup>,
        disk_block: DiskBlock,
    ) {
        let size = disk_block.get_size();
        let write_clock = self.written_bytes.fetch_add(size, Relaxed) + size;
        let block = CachedBlock { disk_block, write_clock, use_clock: write_clock.into() };
        let mut layers = self.layers.write();
        let layer = (layers.entry(position))
            .or_insert_with(|| CachedLayer { group: group.clone(), blocks: Vec::with_capacity(1) });
        layer.blocks.resize(layer.blocks.len().max(index + 1), None);
        self.used_bytes.fetch_add(size, Relaxed);
        layer.group.cached_bytes.fetch_add(size, Relaxed);
        if let Some(previous) = layer.blocks[index].replace(Arc::new(block)) {
            self.subtract_bytes(&layer.group, previous.disk_block.get_size());
        }
    }

    fn subtract_bytes(&self, group: &EvictionGroup, size: u64) {
        self.used_bytes.fetch_sub(size, Relaxed);
        let previous_bytes = group.cached_bytes.fetch_sub(size, Relaxed);
        assert!(previous_bytes >= size, "a group of {previous_bytes} bytes has lost {size}");
    }

    /// Returns its size.
    pub fn remove_block(&self, (position, index): BlockKey) -> Option<u64> {
        let mut layers = self.layers.write();
        let layer = layers.get_mut(&position)?;
        let block = layer.blocks.get_mut(index)?.take()?;
        self.subtract_bytes(&layer.group, block.disk_block.get_size());
        let _empty_layer =
            layer.blocks.iter().all(Option::is_none).then(|| layers.remove(&position));
        drop(layers);
        Some(block.disk_block.get_size())
    }

    pub fn remove_layer(&self, position: PackPosition) {
        let layer = self.layers.write().remove(&position);
        layer.inspect(|layer| self.subtract_bytes(&layer.group, layer.count_bytes()));
    }

    /// For a layer that was cached before its database was known.
    pub fn set_group(&self, position: PackPosition, group: &Arc<EvictionGroup>) {
        if let Some(layer) = self.layers.write().get_mut(&position)
            && !Arc::ptr_eq(&layer.group, group)
        {
            let size = layer.count_bytes();
            layer.group.cached_bytes.fetch_sub(size, Relaxed);
            group.cached_bytes.fetch_add(size, Relaxed);
            layer.group = group.clone();
        }
    }

    pub fn list_blocks(&self) -> Vec<(BlockKey, Arc<CachedBlock>)> {
        let mut blocks = Vec::new();
        self.visit_layers(|position, layer| {
            blocks.extend(
                layer.list_blocks().map(|(index, block)| ((position, index), block.clone())),
            );
        });
        blocks
    }

    fn visit_layers(&self, mut visit: impl FnMut(PackPosition, &CachedLayer)) {
        let mut start = Unbounded;
        loop {
            let layers = self.layers.read();
            let chunk = layers.range((start, Unbounded)).take(LAYERS_PER_LOCK);
            let last = chunk.inspect(|(position, layer)| visit(**position, layer)).last();
            let Some((position, _)) = last else { return };
            start = Excluded(*position);
        }
    }

    /// Returns at once if another thread is evicting.
    pub fn evict_excess(&self, now: Duration) {
        let Some(_guard) = self.eviction_lock.try_lock() else { return };
        if self.get_used_bytes() <= self.capacity_bytes {
            return;
        }
        let target_bytes = self.capacity_bytes - self.capacity_bytes / EVICTION_DIVISOR;
        let mut ranking = Vec::new();
        self.visit_layers(|position, CachedLayer { group, .. }| {
            let cost = self.compute_cost(group, group.get_cached_bytes(), now);
            ranking.push((cost, group.database_id, position));
        });
        ranking.sort_unstable_by(|left, right| {
            right.0.total_cmp(&left.0).then_with(|| (left.1, left.2).cmp(&(right.1, right.2)))
        });
        for layers in ranking.chunk_by(|left, right| left.1.is_some() && left.1 == right.1) {
            if self.get_used_bytes() <= target_bytes {
                break;
            }
            if self.evict_group(layers.iter().map(|(.., position)| *position), target_bytes) {
                *self.max_cost.lock() = layers[0].0;
            }
        }
        metrics::gauge!("flotilla_cache_max_retention_cost").set(*self.max_cost.lock());
    }

    /// Evicts blocks of the layers at `positions`, which have one group. Returns whether there were any.
    fn evict_group(
        &self,
        positions: impl Iterator<Item = PackPosition>,
        target_bytes: u64,
    ) -> bool {
        let protection_bytes = self.capacity_bytes / PROTECTION_DIVISOR;
        let max_write_clock = self.written_bytes.load(Relaxed).saturating_sub(protection_bytes);
        let (mut blocks, mut group) = (Vec::new(), None);
        for position in positions {
            let layers = self.layers.read();
            let Some(layer) = layers.get(&position) else { continue };
            let old_blocks =
                layer.list_blocks().filter(|(_, block)| block.write_clock <= max_write_clock);
            blocks.extend(
                old_blocks.map(|(index, block)| (block.use_clock.load(Relaxed), (position, index))),
            );
            group.get_or_insert_with(|| layer.group.clone());
        }
        let Some(group) = group.filter(|_| !blocks.is_empty()) else { return false };
        blocks.sort_unstable();
        // The next request would fetch the rest of a small database in the time of one block.
        let is_small = group.get_cached_bytes() <= WHOLE_FETCH_BYTES as u64;
        for (_, key) in blocks {
            if !is_small && self.get_used_bytes() <= target_bytes {
                return true;
            }
            let size = self.remove_block(key).unwrap_or(0);
            metrics::counter!("flotilla_cache_evicted_bytes_total").increment(size);
        }
        group.eviction_count.fetch_add(1, Relaxed);
        true
    }
}

#[cfg(test)]
mod tests;

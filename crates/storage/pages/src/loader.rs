//! Loads a cold database in the background, once its misses show that more of it is needed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::Pool;
use flotilla_store::TrafficClass;
use parking_lot::Mutex;

use crate::blocks::{BLOCK_BYTES, Block, list_blocks};
use crate::cache::PackPosition;
use crate::eviction_group::RetentionCost;
use crate::layer::get_region_layers;
use crate::prefetch::count_layer_bytes;
use crate::{Layer, Layers, PageStore, VersionSummary};

/// A point query by an index misses less often, so it causes no load. A transaction that has this many
/// misses by itself is a scan, whose client awaits the load.
const MIN_MISS_COUNT: usize = 16;
/// Each further miss earns this many blocks more than the previous one.
const BLOCK_COUNT_STEP: usize = 32;
/// The limit on the read amplification of any series of misses.
const MAX_BLOCKS_PER_MISS: usize = 512;
/// A longer time without a miss ends a series.
const SERIES_TIMEOUT: Duration = Duration::from_secs(1);
/// An active database has a request for each 4 MB within 100 s.
const MAX_ACTIVE_COST: RetentionCost = 400e6;
/// A scan may displace other databases from up to this fraction of a full cache.
const SCAN_DIVISOR: u64 = 8;
/// After this many blocks, the order is computed again from the latest miss.
const BLOCKS_PER_ROUND: usize = 1536;

/// This many misses in a row, each at most a region from the one before, show that a transaction reads in order.
const MIN_SEQUENTIAL_COUNT: usize = 6;
/// The rounds that load one window at a time, so that the link stays busy beside a round's last or stalled request.
const MAX_WINDOW_ROUNDS: usize = 4;

#[derive(Clone, Copy, Default)]
pub(crate) struct TransactionMisses {
    count: usize,
    sequential_count: usize,
    last_region: u32,
    is_descending: bool,
}

impl TransactionMisses {
    pub fn record_miss(&mut self, region: u32) {
        let is_sequential = self.count > 0 && region.abs_diff(self.last_region) <= 1;
        if is_sequential && region != self.last_region {
            self.is_descending = region < self.last_region;
        }
        self.sequential_count = if is_sequential { self.sequential_count + 1 } else { 1 };
        (self.count, self.last_region) = (self.count + 1, region);
    }

    pub fn is_first(&self) -> bool {
        self.count == 1
    }

    pub fn is_scan(&self) -> bool {
        self.count >= MIN_MISS_COUNT
    }

    /// Returns the region that a transaction which reads in order will enter next.
    pub fn predict_next_region(&self) -> Option<u32> {
        let next_region =
            self.last_region.checked_add_signed(if self.is_descending { -1 } else { 1 });
        next_region.filter(|_| self.sequential_count >= MIN_SEQUENTIAL_COUNT)
    }
}

/// The current series of one database's misses.
#[derive(Default)]
pub(crate) struct MissHistory {
    miss_count: usize,
    last_miss_time: Duration,
    last_region: u32,
    is_descending: bool,
    /// The number of blocks that may still be loaded.
    remaining_block_count: usize,
    /// The most urgent class that a miss has needed since the last round began.
    class: Option<TrafficClass>,
    loader_count: usize,
    /// Those of the running rounds.
    loading_blocks: BTreeSet<PackPosition>,
}

impl MissHistory {
    /// Each miss of a database that `is_active` earns the most blocks.
    fn record_miss(&mut self, now: Duration, region: u32, is_active: bool) {
        let is_continued = now.saturating_sub(self.last_miss_time) <= SERIES_TIMEOUT;
        self.miss_count = if is_continued { self.miss_count + 1 } else { 1 };
        (self.last_miss_time, self.last_region) = (now, region);
        let excess_count = self.miss_count.saturating_sub(MIN_MISS_COUNT);
        self.remaining_block_count += match is_active {
            true => MAX_BLOCKS_PER_MISS,
            false => (excess_count * BLOCK_COUNT_STEP).min(MAX_BLOCKS_PER_MISS),
        };
    }

    /// Returns the class of a round of `block_count` blocks, or `None` if its loader ends.
    fn begin_round(&mut self, block_count: usize, is_whole: bool) -> Option<TrafficClass> {
        self.remaining_block_count = self.remaining_block_count.saturating_sub(block_count);
        if block_count == 0 {
            self.loader_count -= 1;
            if self.loader_count == 0 {
                (self.remaining_block_count, self.class) = (0, None);
            }
            return None;
        }
        // The rounds of a window all serve one scan.
        let class = if is_whole { self.class.take() } else { self.class };
        Some(class.unwrap_or(TrafficClass::Deferrable))
    }
}

impl PageStore {
    /// A database that the cache would keep is loaded whole. Of any other, only a window ahead of a sequential
    /// reader is, since its other blocks would be evicted unread.
    pub(crate) fn record_miss(
        self: &Arc<Self>,
        version: &VersionSummary,
        misses: TransactionMisses,
    ) {
        let Some(group) = version.layers.first().map(|layer| &layer.group) else { return };
        let (Some(database_id), now) = (group.database_id, self.get_time()) else { return };
        let is_active = group.has_request_rate()
            && group.compute_retention_cost(version.get_size(), now) <= MAX_ACTIVE_COST;
        if misses.is_scan() && version.get_size() <= self.disk_cache.capacity_bytes / SCAN_DIVISOR {
            group.record_scan(now);
        }
        let is_whole = self.is_loaded_whole(version);
        if !is_whole && misses.sequential_count < MIN_SEQUENTIAL_COUNT {
            return;
        }
        // The first commits after a takeover need the link more.
        let is_active = is_active && is_whole && !self.store.is_takeover_window_full();
        let shared_history = self.miss_histories.get(&database_id).unwrap_or_default();
        self.miss_histories.insert(database_id, shared_history.clone());
        let mut history = shared_history.lock();
        history.record_miss(now, misses.last_region, is_active);
        history.is_descending = misses.is_descending;
        // An unpaced load delays the log on a limited link, which is worth it only if each miss takes much longer.
        let class = match (misses.is_scan(), is_active, self.store.is_fast()) {
            (true, ..) | (_, true, false) => TrafficClass::Awaited,
            (_, true, true) => TrafficClass::Move,
            _ => TrafficClass::Deferrable,
        };
        history.class = Some(history.class.map_or(class, |previous| previous.min(class)));
        let max_loader_count = if is_whole { 1 } else { MAX_WINDOW_ROUNDS };
        if history.remaining_block_count > 0 && history.loader_count < max_loader_count {
            history.loader_count += 1;
            let (layers, history) = (version.layers.clone(), shared_history.clone());
            let load = self.clone().load_blocks(layers, is_whole, history);
            self.store.get_runtime().spawn(Pool::Background, load);
        }
    }

    async fn load_blocks(
        self: Arc<Self>,
        layers: Layers,
        is_whole: bool,
        history: Arc<Mutex<MissHistory>>,
    ) {
        loop {
            let MissHistory { last_region, is_descending, remaining_block_count, .. } =
                *history.lock();
            let layers = match is_whole {
                true => sort_by_distance(&layers, last_region),
                false => list_window(&layers, last_region, is_descending, self.get_window_bytes()),
            };
            // A layer's index is in its first block, and every read of its region needs it.
            let first_blocks = layers.iter().map(|layer| Block { layer: layer.clone(), index: 0 });
            let blocks = first_blocks.chain(list_blocks(&layers).filter(|block| block.index > 0));
            let max_count = remaining_block_count.min(BLOCKS_PER_ROUND);
            let is_new = |block: &Block| {
                !self.is_block_cached(block)
                    && history.lock().loading_blocks.insert(block.get_position())
            };
            let round = Vec::from_iter(blocks.filter(is_new).take(max_count));
            let Some(class) = history.lock().begin_round(round.len(), is_whole) else { return };
            let positions = Vec::from_iter(round.iter().map(Block::get_position));
            self.prefetch_blocks(round, class).await;
            let loading_blocks = &mut history.lock().loading_blocks;
            positions.iter().for_each(|position| _ = loading_blocks.remove(position));
        }
    }

    pub(crate) fn is_loaded_whole(&self, version: &VersionSummary) -> bool {
        let size = count_layer_bytes(&version.layers) as u64;
        version.get_size() <= self.get_max_prefetch_bytes()
            && (version.layers.first()).is_some_and(|layer| {
                self.disk_cache.has_room_for(&layer.group, size, self.get_time())
            })
    }

    fn get_window_bytes(&self) -> u64 {
        let memory_bytes = self.recent_blocks.lock().get_capacity_bytes() / 2;
        memory_bytes.max(self.disk_cache.get_window_bytes())
    }
}

/// The regions nearest to the last miss serve a scan in either direction.
fn sort_by_distance(layers: &[Arc<Layer>], region: u32) -> Vec<Arc<Layer>> {
    let mut layers = layers.to_vec();
    layers.sort_by_key(|layer| layer.reference.region.abs_diff(region));
    layers
}

/// Returns the layers of `region`, and those of the following regions that fit in `max_bytes` with them.
fn list_window(
    layers: &[Arc<Layer>],
    region: u32,
    is_descending: bool,
    max_bytes: u64,
) -> Vec<Arc<Layer>> {
    let mut following = sort_by_distance(layers, region);
    following.retain(|layer| match is_descending {
        true => layer.reference.region <= region,
        false => layer.reference.region >= region,
    });
    let mut size = 0;
    let fitting_count = following.iter().take_while(|layer| {
        size += u64::from(layer.reference.length).next_multiple_of(BLOCK_BYTES as u64);
        size <= max_bytes
    });
    following.truncate(fitting_count.count().max(get_region_layers(layers, region).len()));
    following
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_misses(history: &mut MissHistory, start_seconds: u64, miss_count: u32) {
        for index in 0..miss_count {
            let delay = Duration::from_millis(10) * index;
            history.record_miss(Duration::from_secs(start_seconds) + delay, 0, false);
        }
    }

    #[test]
    fn separate_point_queries_load_nothing() {
        let mut history = MissHistory::default();
        (1..100).for_each(|index| record_misses(&mut history, 2 * index, 12));
        assert_eq!(history.remaining_block_count, 0);
    }

    #[test]
    fn a_series_of_misses_earns_a_bounded_number_of_blocks_each() {
        let mut history = MissHistory::default();
        record_misses(&mut history, 2, 18);
        assert_eq!(history.remaining_block_count, 32 + 64);
        record_misses(&mut history, 3, 100);
        assert!(
            (40_000..=118 * MAX_BLOCKS_PER_MISS).contains(&history.remaining_block_count),
            "{}",
            history.remaining_block_count
        );
    }
}

//! Loads a cold database in the background, once its misses show that more of it is needed.

use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::Pool;
use flotilla_store::TrafficClass;
use parking_lot::Mutex;

use crate::blocks::list_blocks;
use crate::{Layers, PageStore, Version};

/// A point query by an index misses less often, so it causes no load. A transaction that has this many
/// misses by itself is a scan, whose client awaits the load.
const MIN_MISS_COUNT: usize = 16;
/// Each further miss earns this many blocks more than the previous one.
const BLOCK_COUNT_STEP: usize = 32;
/// The limit on the read amplification of any series of misses.
const MAX_BLOCKS_PER_MISS: usize = 512;
/// A longer time without a miss ends a series.
const SERIES_TIMEOUT: Duration = Duration::from_secs(1);
/// After this many blocks, the order is computed again from the latest miss.
const BLOCKS_PER_ROUND: usize = 1536;

/// The current series of one database's misses.
#[derive(Default)]
pub(crate) struct MissHistory {
    miss_count: usize,
    last_miss_time: Duration,
    last_region: u32,
    /// The number of blocks that may still be loaded.
    remaining_block_count: usize,
    /// Whether a scan has missed since the last round began.
    has_scan: bool,
    is_loading: bool,
}

impl MissHistory {
    fn record_miss(&mut self, now: Duration, region: u32) {
        let is_continued = now.saturating_sub(self.last_miss_time) <= SERIES_TIMEOUT;
        self.miss_count = if is_continued { self.miss_count + 1 } else { 1 };
        (self.last_miss_time, self.last_region) = (now, region);
        let excess_count = self.miss_count.saturating_sub(MIN_MISS_COUNT);
        self.remaining_block_count += (excess_count * BLOCK_COUNT_STEP).min(MAX_BLOCKS_PER_MISS);
    }
}

impl PageStore {
    pub(crate) fn record_miss(
        self: &Arc<Self>,
        version: &Version,
        region: u32,
        transaction_miss_count: usize,
    ) {
        if version.get_size() > self.get_max_prefetch_bytes() {
            return;
        }
        let shared_history = self.miss_histories.get(&version.database_id).unwrap_or_default();
        self.miss_histories.insert(version.database_id, shared_history.clone());
        let mut history = shared_history.lock();
        history.record_miss(self.store.get_runtime().get_monotonic_time(), region);
        history.has_scan |= transaction_miss_count >= MIN_MISS_COUNT;
        if history.remaining_block_count > 0 && !std::mem::replace(&mut history.is_loading, true) {
            let load = self.clone().load_blocks(version.layers.clone(), shared_history.clone());
            self.store.get_runtime().spawn(Pool::Background, load);
        }
    }

    async fn load_blocks(self: Arc<Self>, layers: Layers, history: Arc<Mutex<MissHistory>>) {
        loop {
            let mut blocks = self.remove_cached_blocks(list_blocks(&layers));
            let has_scan = {
                let mut history = history.lock();
                // A layer's index is in its first block, and every read of its region needs it. The
                // regions nearest to the last miss serve a scan in either direction.
                blocks.sort_by_key(|block| {
                    (block.index > 0, block.layer.reference.region.abs_diff(history.last_region))
                });
                history.remaining_block_count = history.remaining_block_count.min(blocks.len());
                blocks.truncate(history.remaining_block_count.min(BLOCKS_PER_ROUND));
                history.remaining_block_count -= blocks.len();
                history.is_loading = !blocks.is_empty();
                std::mem::take(&mut history.has_scan)
            };
            if blocks.is_empty() {
                return;
            }
            let class = if has_scan { TrafficClass::Awaited } else { TrafficClass::Deferrable };
            self.prefetch_blocks(blocks, class).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_misses(history: &mut MissHistory, start_seconds: u64, miss_count: u32) {
        for index in 0..miss_count {
            let delay = Duration::from_millis(10) * index;
            history.record_miss(Duration::from_secs(start_seconds) + delay, 0);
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

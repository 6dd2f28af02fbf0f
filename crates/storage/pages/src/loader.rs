//! Loads a cold database in the background, once its misses show that more of it is needed.

use std::sync::Arc;
use std::time::Duration;

use flotilla_runtime::Pool;
use parking_lot::Mutex;

use crate::prefetch::list_blocks;
use crate::{Layers, PageStore, Version};

/// A point query by an index misses less often, so it causes no load.
const MIN_MISS_COUNT: usize = 16;
/// Each further miss earns this many blocks more than the previous one.
const CREDIT_STEP: usize = 4;
/// The limit on the read amplification of any series of misses.
const MAX_BLOCKS_PER_MISS: usize = 64;
/// Each request that waits behind a miss is likely to miss this many blocks itself.
const BLOCKS_PER_WAITING_REQUEST: usize = 2;
/// A longer time without a miss ends a series.
const SERIES_TIMEOUT: Duration = Duration::from_secs(1);
/// After this many blocks, the order is computed again from the latest miss.
const BLOCKS_PER_ROUND: usize = 192;

/// The current series of one database's misses.
#[derive(Default)]
pub(crate) struct MissHistory {
    miss_count: usize,
    last_miss_time: Duration,
    last_region: u32,
    /// The number of blocks that may still be loaded.
    credit: usize,
    is_loading: bool,
}

impl MissHistory {
    fn record_miss(&mut self, now: Duration, region: u32) {
        let is_continued = now.saturating_sub(self.last_miss_time) <= SERIES_TIMEOUT;
        self.miss_count = if is_continued { self.miss_count + 1 } else { 1 };
        (self.last_miss_time, self.last_region) = (now, region);
        let excess_count = self.miss_count.saturating_sub(MIN_MISS_COUNT);
        self.credit += (excess_count * CREDIT_STEP).min(MAX_BLOCKS_PER_MISS);
    }
}

impl PageStore {
    /// Call it when a read of `version` misses while `waiting_count` other requests wait for the
    /// database. Writers run one at a time, so each of their misses would cost the queue a round trip.
    pub fn prefetch_for_queue(self: &Arc<Self>, version: &Version, waiting_count: usize) {
        self.update_history(version, |history| {
            history.credit = history.credit.max(waiting_count * BLOCKS_PER_WAITING_REQUEST);
        });
    }

    /// A database above half of the disk cache is not loaded: it would evict its own blocks.
    pub(crate) fn record_miss(self: &Arc<Self>, version: &Version, region: u32) {
        if version.get_size() <= self.disk_blocks.capacity() / 2 {
            let now = self.store.get_runtime().get_monotonic_time();
            self.update_history(version, |history| history.record_miss(now, region));
        }
    }

    fn update_history(self: &Arc<Self>, version: &Version, update: impl FnOnce(&mut MissHistory)) {
        let shared_history = self.miss_histories.get(&version.database_id).unwrap_or_default();
        self.miss_histories.insert(version.database_id, shared_history.clone());
        let mut history = shared_history.lock();
        update(&mut history);
        if history.credit > 0 && !std::mem::replace(&mut history.is_loading, true) {
            let load = self.clone().load_blocks(version.layers.clone(), shared_history.clone());
            self.store.get_runtime().spawn(Pool::Background, load);
        }
    }

    async fn load_blocks(self: Arc<Self>, layers: Layers, history: Arc<Mutex<MissHistory>>) {
        loop {
            let mut blocks: Vec<_> = list_blocks(&layers)
                .filter(|(layer, block)| !self.is_block_cached(&layer.reference, *block))
                .map(|(layer, block)| (layer.clone(), block))
                .collect();
            {
                let mut history = history.lock();
                // A layer's index is in its first block, and every read of its region needs it. The
                // regions nearest to the last miss serve a scan in either direction.
                blocks.sort_by_key(|(layer, block)| {
                    (*block > 0, layer.reference.region.abs_diff(history.last_region))
                });
                history.credit = history.credit.min(blocks.len());
                blocks.truncate(history.credit.min(BLOCKS_PER_ROUND));
                history.credit -= blocks.len();
                history.is_loading = !blocks.is_empty();
            }
            if blocks.is_empty() {
                return;
            }
            self.prefetch_blocks(blocks).await;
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
        assert_eq!(history.credit, 0);
    }

    #[test]
    fn a_series_of_misses_earns_a_bounded_number_of_blocks_each() {
        let mut history = MissHistory::default();
        record_misses(&mut history, 2, 18);
        assert_eq!(history.credit, 4 + 8);
        record_misses(&mut history, 3, 100);
        assert!((5000..=118 * MAX_BLOCKS_PER_MISS).contains(&history.credit), "{}", history.credit);
    }
}

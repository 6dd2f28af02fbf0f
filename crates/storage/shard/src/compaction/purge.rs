//! Gives the pages of a deleted database a deadline, also in a shard with too little garbage for a rewrite.
//!
//! Its older layers are in no manifest, so any pack with garbage may have some. All those are rewritten together, once
//! a fixed rate has paid for that.

use std::collections::BTreeSet;

use flotilla_format::{Manifest, PackId};

use super::plan::measure_packs;
use crate::Shard;

/// What purges may rewrite in each snapshot period.
const PURGE_BYTES_PER_PERIOD: u64 = 256 << 10;
/// A week of default periods, after which a purge of any size is due.
const MAX_PURGE_DELAY_PERIODS: u64 = 15_120;

impl Shard {
    /// Call it for each new `manifest`, with the `packs_to_purge` of the previous one.
    pub(crate) fn update_packs_to_purge(
        &self,
        manifest: &mut Manifest,
        has_deletion: bool,
        has_compaction_results: bool,
    ) {
        let has_deleted_layers = {
            let state = &mut *self.compaction.state.lock();
            let was_pending = state.may_have_deleted_layers;
            state.may_have_deleted_layers =
                has_deletion && state.is_running || was_pending && !has_compaction_results;
            has_deletion || was_pending && has_compaction_results
        };
        if !has_deleted_layers && manifest.packs_to_purge.is_empty() {
            return;
        }
        let (packs, now_ms) = (measure_packs(manifest), self.context.get_unix_time_ms());
        manifest.packs_to_purge.retain(|id, _| packs.contains_key(id));
        for (id, usage) in packs {
            if has_deleted_layers && usage.get_garbage_bytes() > 0 {
                manifest.packs_to_purge.entry(id).or_insert(now_ms);
            }
        }
    }

    pub(super) fn list_packs_due_for_purge(&self, manifest: &Manifest) -> BTreeSet<PackId> {
        let Some(time_ms) = manifest.packs_to_purge.values().min() else { return BTreeSet::new() };
        let period_ms = (self.context.config.snapshot_period.as_millis() as u64).max(1);
        let period_count = self.context.get_unix_time_ms().abs_diff(*time_ms) / period_ms;
        let mut packs = measure_packs(manifest);
        packs.retain(|id, _| manifest.packs_to_purge.contains_key(id));
        // The search for the idle databases in those packs reads the whole catalog.
        let block_sizes = manifest.catalog.blocks.iter().map(|block| u64::from(block.length));
        let byte_count: u64 = packs.values().map(|usage| usage.live_bytes).chain(block_sizes).sum();
        let is_due = period_count
            >= byte_count.div_ceil(PURGE_BYTES_PER_PERIOD).min(MAX_PURGE_DELAY_PERIODS);
        packs.into_keys().filter(|_| is_due).collect()
    }
}

//! What the compactions of a node's shards share: their memory, their allowances and the sum of their debts.

use std::sync::Arc;
use std::time::Duration;

use flotilla_pages::PageStore;
use flotilla_store::{CompactionDemand, Store, TrafficClass};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The input of all running batches.
const MEMORY_BYTES: u64 = flotilla_budget::fixed::MERGE_BYTES as u64;
/// A batch counts as at least this, which limits their number.
const MIN_BATCH_BYTES: u64 = 2 << 20;
/// Merges of idle databases may write one part in this many of the bytes that snapshots have written.
const FLUSH_DIVISOR: u64 = 6;
/// They may write this many bytes a second if that is more, so a quiet node merges all of them in the end.
const MIN_IDLE_RATE: f64 = 1e6;
/// Indexed by `Reason`. A larger allowance would pay for a burst.
const MAX_ALLOWANCE_BYTES: [u64; 2] = [16 << 20, 64 << 20];
/// A merge takes at most one part in this many of an allowance, so a scarce one goes to the cheapest merges of
/// all shards.
const ALLOWANCE_DIVISOR: u64 = 8;
/// Optional merges end within one part in this many of a snapshot period, before the next flush adds a layer.
const OPTIONAL_PERIOD_DIVISOR: u32 = 4;

/// Why an optional merge is worth its bytes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reason {
    /// The database has no commits that would add layers again.
    Idle,
    /// The full cache evicts small databases, whose next requests fetch each of their layers.
    Misses,
}

/// The state of a shard's loaded databases, or the sum of those.
#[derive(Clone, Copy, Default)]
pub(super) struct LayerStatistics {
    pub database_count: u64,
    pub layer_count: u64,
    pub region_count: u64,
    /// The size of all layers and catalog blocks, also of the databases that are not loaded.
    pub live_bytes: u64,
    /// The output of the merges that are due.
    pub required_bytes: u64,
    pub optional_bytes: u64,
    /// The databases whose writes wait for their merges.
    pub lagging_count: u64,
}

#[derive(Default)]
struct CompactorState {
    totals: LayerStatistics,
    /// Indexed by `Reason`.
    allowances: [u64; 2],
    flushed_bytes: u64,
    refill_time: Duration,
}

pub(crate) struct Compactor {
    /// Of `TrafficClass::Compaction`.
    pub(super) store: Store,
    page_store: Arc<PageStore>,
    snapshot_period: Duration,
    memory_permits: Semaphore,
    state: Mutex<CompactorState>,
}

/// The bytes that optional merges may write, indexed by `Reason`.
#[derive(Clone, Copy)]
pub(super) struct Allowances([u64; 2]);

impl Allowances {
    pub fn can_afford(&self, reason: Reason, bytes: u64) -> bool {
        bytes <= self.0[reason as usize] / ALLOWANCE_DIVISOR
    }
}

impl Compactor {
    pub fn new(store: &Store, page_store: Arc<PageStore>, snapshot_period: Duration) -> Self {
        let refill_time = store.get_runtime().get_monotonic_time();
        Self {
            store: store.with_class(TrafficClass::Compaction),
            page_store,
            snapshot_period,
            memory_permits: Semaphore::new(MEMORY_BYTES as usize),
            state: Mutex::new(CompactorState { refill_time, ..CompactorState::default() }),
        }
    }

    pub fn record_flush(&self, layer_bytes: u64) {
        self.state.lock().flushed_bytes += layer_bytes;
    }

    pub(super) fn get_allowances(&self) -> Allowances {
        let (mut state, now) = (self.state.lock(), self.store.get_runtime().get_monotonic_time());
        // The flushes of a whole period are compared, since a node with few shards makes them in bursts.
        let elapsed_time = now.saturating_sub(state.refill_time);
        let min_bytes = (elapsed_time.as_secs_f64() * MIN_IDLE_RATE) as u64;
        let flush_bytes = state.flushed_bytes / FLUSH_DIVISOR;
        if elapsed_time >= self.snapshot_period / 8 {
            state.allowances[Reason::Idle as usize] += flush_bytes.max(min_bytes);
            (state.flushed_bytes, state.refill_time) = (0, now);
        }
        state.allowances[Reason::Misses as usize] += self.page_store.take_refetched_bytes();
        state.allowances =
            [0, 1].map(|index| state.allowances[index].min(MAX_ALLOWANCE_BYTES[index]));
        Allowances(state.allowances)
    }

    /// Returns whether the allowance has paid for a merge of `bytes`.
    pub(super) fn spend_allowance(&self, reason: Reason, bytes: u64) -> bool {
        let allowances = &mut self.state.lock().allowances;
        let is_affordable = Allowances(*allowances).can_afford(reason, bytes);
        allowances[reason as usize] -= if is_affordable { bytes } else { 0 };
        is_affordable
    }

    pub(super) async fn reserve_memory(&self, input_bytes: u64) -> SemaphorePermit<'_> {
        let permit_count = input_bytes.clamp(MIN_BATCH_BYTES, MEMORY_BYTES) as u32;
        self.memory_permits.acquire_many(permit_count).await.expect("the semaphore is not closed")
    }

    /// Replaces one shard's part of the totals, and sets the pace that pays their debt.
    pub(super) fn replace_statistics(&self, old: LayerStatistics, new: LayerStatistics) {
        let totals = &mut self.state.lock().totals;
        let update = |total: &mut u64, old: u64, new: u64| {
            *total = *total + new - old;
            *total as f64
        };
        let required_bytes =
            update(&mut totals.required_bytes, old.required_bytes, new.required_bytes);
        let optional_bytes =
            update(&mut totals.optional_bytes, old.optional_bytes, new.optional_bytes);
        let lagging_count = update(&mut totals.lagging_count, old.lagging_count, new.lagging_count);
        let weighted_bytes = required_bytes + optional_bytes * f64::from(OPTIONAL_PERIOD_DIVISOR);
        self.store.record_compaction_demand(CompactionDemand {
            rate: weighted_bytes / self.snapshot_period.as_secs_f64(),
            is_awaited: lagging_count > 0.0,
        });
        metrics::gauge!("flotilla_compaction_debt_bytes").set(required_bytes + optional_bytes);
        metrics::gauge!("flotilla_compaction_lagging_databases").set(lagging_count);
        metrics::gauge!("flotilla_loaded_databases").set(update(
            &mut totals.database_count,
            old.database_count,
            new.database_count,
        ));
        metrics::gauge!("flotilla_stored_page_bytes").set(update(
            &mut totals.live_bytes,
            old.live_bytes,
            new.live_bytes,
        ));
        metrics::gauge!("flotilla_layers").set(update(
            &mut totals.layer_count,
            old.layer_count,
            new.layer_count,
        ));
        metrics::gauge!("flotilla_regions").set(update(
            &mut totals.region_count,
            old.region_count,
            new.region_count,
        ));
    }
}

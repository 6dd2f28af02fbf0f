//! Merges a shard's stored layers, apart from its snapshots, which therefore never wait for a download.
//!
//! The merges that are due are a debt, which raises the pace of the node's uploads. They run in batches, each of
//! which a manifest publishes. `journal/compaction.md` has the reasons.

mod compactor;
mod plan;
mod results;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flotilla_format::DatabaseId;
use flotilla_pages::{MergedLayer, PackWriter, PageError};
use flotilla_runtime::Pool;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) use self::compactor::Compactor;
use self::compactor::LayerStatistics;
use self::plan::{Plan, PlannedMerge, StoredDatabase};
pub(crate) use self::results::CompactionResults;
use crate::Shard;

/// A batch takes no further merge once it has this much input.
const BATCH_BYTES: u64 = 8 << 20;
const MAX_CONCURRENT_MERGES: usize = 16;
/// A batch is worth a manifest of its own if it replaces one part in this many of the shard's layers.
const PUBLICATION_DIVISOR: u64 = 4;
/// Writes wait once merges would free twice their database's size, and one part in this many of the backlog limit.
const LAG_BACKLOG_DIVISOR: u64 = 3;

#[derive(Default)]
struct CompactionState {
    is_running: bool,
    /// Stored, but in no manifest yet.
    results: Option<Arc<CompactionResults>>,
    /// This shard's part of the node's totals.
    statistics: LayerStatistics,
    /// Those with a damaged layer. They are tried again once in each snapshot period.
    failed_regions: BTreeSet<(DatabaseId, u32)>,
    /// What remains of the bytes that required merges would have freed at the claim. No write waits for those.
    inherited_excess: Option<BTreeMap<DatabaseId, u64>>,
    lagging_databases: BTreeSet<DatabaseId>,
}

#[derive(Default)]
pub(crate) struct Compaction {
    state: Mutex<CompactionState>,
    plan_signal: Notify,
}

impl Compaction {
    /// They stay until `CompactionResults::apply_to_shard`, so that no plan repeats their merges.
    pub fn get_results(&self) -> Option<Arc<CompactionResults>> {
        self.state.lock().results.clone()
    }
}

impl Shard {
    /// Waits while the database's writes outrun its merges.
    pub(crate) async fn wait_for_merges(&self, id: DatabaseId) {
        let is_lagging = || self.compaction.state.lock().lagging_databases.contains(&id);
        while is_lagging() {
            let signal = self.compaction.plan_signal.notified();
            if is_lagging() {
                signal.await;
            }
        }
    }

    /// Call it once the shard has stopped.
    pub(crate) fn withdraw_debt(&self) {
        let mut state = self.compaction.state.lock();
        let statistics = std::mem::take(&mut state.statistics);
        self.context.compactor.replace_statistics(statistics, LayerStatistics::default());
        state.lagging_databases.clear();
        self.compaction.plan_signal.notify_waiters();
    }

    /// Updates the shard's debt, and starts to pay it. Call it after each snapshot, and as often on an idle shard.
    pub(crate) async fn start_compaction(self: &Arc<Self>) {
        let has_work = !self.plan_compaction().await.merges.is_empty();
        let mut state = self.compaction.state.lock();
        if (has_work || !state.failed_regions.is_empty())
            && state.results.is_none()
            && !std::mem::replace(&mut state.is_running, true)
        {
            let shard = self.clone();
            self.context.runtime.spawn(Pool::Background, async move {
                shard.stopped.run_until_cancelled(shard.run_batches()).await;
                shard.compaction.state.lock().is_running = false;
            });
        }
    }

    async fn plan_compaction(self: &Arc<Self>) -> Plan {
        let databases = self.run_in_foreground(Self::list_stored_databases).await;
        let failed_regions = self.compaction.state.lock().failed_regions.clone();
        let mut plan =
            Plan::new(&databases, self.context.compactor.get_allowances(), &failed_regions);
        let mut excess = BTreeMap::<_, u64>::new();
        for PlannedMerge { database_id, merge, .. } in &plan.merges {
            *excess.entry(*database_id).or_default() +=
                merge.get_input_bytes().saturating_sub(merge.output_bytes);
        }
        let min_lag_bytes = self.context.config.max_backlog_bytes / LAG_BACKLOG_DIVISOR;
        let state = &mut *self.compaction.state.lock();
        let inherited = state.inherited_excess.get_or_insert_with(|| excess.clone());
        inherited.retain(|id, bytes| {
            *bytes = excess.get(id).map_or(0, |excess_bytes| *excess_bytes.min(bytes));
            *bytes > 0
        });
        let is_lagging = |StoredDatabase { version, .. }: &&StoredDatabase| {
            let get_bytes = |map: &BTreeMap<_, u64>| *map.get(&version.database_id).unwrap_or(&0);
            get_bytes(&excess) > get_bytes(inherited) + 2 * version.get_size() + min_lag_bytes
        };
        if !self.stopped.is_cancelled() {
            let lagging = databases.iter().filter(is_lagging);
            state.lagging_databases = lagging.map(|lagging| lagging.version.database_id).collect();
            plan.statistics.lagging_count = state.lagging_databases.len() as u64;
            let old_statistics = std::mem::replace(&mut state.statistics, plan.statistics);
            self.context.compactor.replace_statistics(old_statistics, plan.statistics);
            self.compaction.plan_signal.notify_waiters();
        }
        plan
    }

    fn list_stored_databases(&self) -> Vec<StoredDatabase> {
        // A standby caches the databases with a later commit, and would download their merged layers.
        let idle_time = self.context.config.snapshot_period * 3 / 2;
        let now_ms = self.context.get_unix_time_ms();
        let state = self.state.lock();
        let databases = state.contents.databases.iter().map(|(name, database)| StoredDatabase {
            name: name.clone(),
            version: database.stored.clone(),
            is_idle: now_ms.abs_diff(database.metadata.last_commit_at_ms)
                >= idle_time.as_millis() as u64,
        });
        databases.collect()
    }

    async fn run_batches(self: &Arc<Self>) {
        // Writes that wait for checkpoints go first, but not for so long that layers pile up.
        let (runtime, period) = (&self.context.runtime, self.context.config.snapshot_period);
        let wait_for_checkpoints = async {
            while self.context.store.is_backlog_awaited() {
                runtime.sleep(period / 16).await;
            }
        };
        runtime.run_with_timeout(period, wait_for_checkpoints).await;
        self.compaction.state.lock().failed_regions.clear();
        loop {
            let Plan { merges, live_bytes, .. } = self.plan_compaction().await;
            let (batch, input_bytes, is_last) = self.choose_batch(merges);
            if batch.is_empty() {
                return;
            }
            let permit = self.context.compactor.reserve_memory(input_bytes).await;
            let results = self.write_batch(batch).await;
            drop(permit);
            self.compaction.state.lock().results = (!results.is_empty()).then(|| results.into());
            if is_last && input_bytes < live_bytes / PUBLICATION_DIVISOR {
                return self.defer_publication();
            }
            self.publish_compaction().await;
        }
    }

    /// Leaves the results to the next snapshot. The debt is paid, so it no longer raises the pace.
    fn defer_publication(&self) {
        let statistics = &mut self.compaction.state.lock().statistics;
        let paid = LayerStatistics { required_bytes: 0, optional_bytes: 0, ..*statistics };
        self.context.compactor.replace_statistics(std::mem::replace(statistics, paid), paid);
    }

    /// Returns the first of `merges` that are paid for, their input, and whether no other merge is left.
    fn choose_batch(&self, merges: Vec<PlannedMerge>) -> (Vec<PlannedMerge>, u64, bool) {
        let (mut batch, mut input_bytes) = (Vec::new(), 0);
        for planned in merges {
            if input_bytes >= BATCH_BYTES {
                return (batch, input_bytes, false);
            }
            let (compactor, bytes) = (&self.context.compactor, planned.merge.output_bytes);
            if planned.reason.is_none_or(|reason| compactor.spend_allowance(reason, bytes)) {
                input_bytes += planned.merge.get_input_bytes();
                batch.push(planned);
            }
        }
        (batch, input_bytes, true)
    }

    async fn write_batch(&self, batch: Vec<PlannedMerge>) -> CompactionResults {
        let read_pages = |PlannedMerge { name, database_id, merge, .. }| async move {
            let region = (database_id, merge.get_region());
            (name, region, merge.read_pages(&self.context.page_store).await)
        };
        let mut reads = stream::iter(batch).map(read_pages).buffered(MAX_CONCURRENT_MERGES);
        let mut writer = PackWriter::new(&self.packs, self.epoch, &self.context.compactor.store);
        let mut results = CompactionResults::default();
        while let Some((name, region, result)) = reads.next().await {
            if let Err(error) | Ok(MergedLayer { read_error: Some(error), .. }) = &result {
                tracing::error!(database = %name, %error, "cannot merge a layer");
                if !matches!(error, PageError::Timeout(_)) {
                    self.compaction.state.lock().failed_regions.insert(region);
                }
            }
            if let Ok(layer) = result {
                results.add_replacement(name, layer.write_layer(&mut writer).await);
            }
        }
        writer.finish().await;
        results
    }
}

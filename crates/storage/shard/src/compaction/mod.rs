//! Merges a shard's stored layers, apart from its snapshots, which therefore never wait for a download.
//!
//! The merges that are due are a debt, which raises the pace of the node's uploads. They run in batches, each of
//! which a manifest publishes. `journal/compaction.md` has the reasons.

mod compactor;
mod plan;
mod purge;
mod results;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::{DatabaseId, Manifest, PackId};
use flotilla_pages::{MergedLayer, PackWriter, PageError};
use flotilla_runtime::Pool;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) use self::compactor::Compactor;
use self::compactor::LayerStatistics;
use self::plan::{Plan, PlannedMerge, StoredDatabase};
use self::results::CompactionResults;
use crate::Shard;
use crate::catalog::CatalogChanges;

/// A batch takes no further merge once it has this much input.
const BATCH_BYTES: u64 = 8 << 20;
const MAX_CONCURRENT_MERGES: usize = 16;
/// A batch is worth a manifest of its own if it replaces one part in this many of the shard's layers.
const PUBLICATION_DIVISOR: u64 = 4;
/// The catalog is rewritten for one change in this many bytes of a block, which is about a third of its entries.
const BLOCK_BYTES_PER_CHANGE: usize = 256;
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
    /// Whether the next results may have merged layers of a database that has been deleted since.
    may_have_deleted_layers: bool,
}

#[derive(Default)]
pub(crate) struct Compaction {
    state: Mutex<CompactionState>,
    plan_signal: Notify,
}

impl Compaction {
    /// They stay until `remove_results`, so that no plan repeats their merges.
    pub fn get_results(&self) -> Option<Arc<CompactionResults>> {
        self.state.lock().results.clone()
    }

    pub fn remove_results(&self, published: &Arc<CompactionResults>) {
        self.state.lock().results.take_if(|results| Arc::ptr_eq(results, published));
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
        let (plan, changes) = self.plan_compaction(&BTreeSet::new(), &BTreeSet::new()).await;
        let has_work = !plan.merges.is_empty()
            || !plan.sparse_packs.is_empty()
            || !changes.is_empty()
            || self.is_usage_rewrite_due();
        let mut state = self.compaction.state.lock();
        // Writes that wait cause no further snapshot, which would publish deferred results.
        if (has_work || !state.failed_regions.is_empty())
            && (state.results.is_none() || !state.lagging_databases.is_empty())
            && !std::mem::replace(&mut state.is_running, true)
        {
            let shard = self.clone();
            self.context.runtime.spawn(Pool::Background, async move {
                shard.stopped.run_until_cancelled(shard.run_batches()).await;
                shard.compaction.state.lock().is_running = false;
            });
        }
    }

    async fn plan_compaction(
        self: &Arc<Self>,
        sparse_packs: &BTreeSet<PackId>,
        receipt_ids: &BTreeSet<DatabaseId>,
    ) -> (Plan, CatalogChanges) {
        let databases = self.run_in_foreground(Self::list_stored_databases).await;
        let failed_regions = self.compaction.state.lock().failed_regions.clone();
        let (manifest, allowances) = (self.get_manifest(), self.context.compactor.get_allowances());
        let purged_packs = self.list_packs_due_for_purge(&manifest);
        let mut plan = Plan::new(
            &manifest,
            sparse_packs,
            purged_packs,
            &databases,
            allowances,
            &failed_regions,
        );
        let changes = self.plan_catalog_changes(&manifest, &databases, receipt_ids);
        let block_count = changes.len().min(manifest.catalog.blocks.len() + 1);
        plan.statistics.required_bytes +=
            (block_count * self.context.config.catalog_block_bytes) as u64;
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
        (plan, changes)
    }

    fn list_stored_databases(&self) -> Vec<StoredDatabase> {
        let period_ms = self.context.config.snapshot_period.as_secs_f64() * 1e3;
        let now_ms = self.context.get_unix_time_ms();
        let state = self.state.lock();
        let databases = state.contents.databases.iter().map(|(name, database)| StoredDatabase {
            name: name.clone(),
            version: database.stored.clone(),
            last_sequence: database.last_sequence,
            idle_periods: now_ms.abs_diff(database.metadata.last_commit_at_ms) as f64 / period_ms,
        });
        databases.collect()
    }

    /// Returns the idle and deleted databases of `manifest`, or none while they are too few for a rewrite.
    fn plan_catalog_changes(
        &self,
        manifest: &Manifest,
        databases: &[StoredDatabase],
        excluded_ids: &BTreeSet<DatabaseId>,
    ) -> CatalogChanges {
        let entries = Vec::from_iter(manifest.databases.iter().filter(|entry| {
            let index = databases.binary_search_by(|database| database.name.cmp(&entry.name));
            index.is_ok_and(|index| {
                let database = &databases[index];
                database.is_ready_for_catalog()
                    && database.version.database_id == entry.metadata.id
                    && database.last_sequence <= manifest.checkpoint
            }) && !excluded_ids.contains(&entry.metadata.id)
        }));
        let deleted = &manifest.catalog.deleted;
        let min_count = (self.context.config.catalog_block_bytes / BLOCK_BYTES_PER_CHANGE).max(1);
        if entries.len() + deleted.len() < min_count {
            return CatalogChanges::new();
        }
        let entries = entries.into_iter().map(|entry| (entry.name.clone(), Some(entry.clone())));
        entries.chain(deleted.iter().map(|name| (name.clone(), None))).collect()
    }

    /// Writes that wait for checkpoints go first, but only until `deadline`, so that layers do not pile up.
    async fn yield_to_checkpoints(&self, deadline: Duration) {
        let runtime = &self.context.runtime;
        while self.context.store.is_backlog_awaited() && runtime.get_monotonic_time() < deadline {
            runtime.sleep(self.context.config.snapshot_period / 16).await;
        }
    }

    async fn run_batches(self: &Arc<Self>) {
        let deadline =
            self.context.runtime.get_monotonic_time() + self.context.config.snapshot_period;
        self.publish_compaction().await;
        self.compaction.state.lock().failed_regions.clear();
        // A damaged receipt file only makes `has_receipt_of_deleted_database` more cautious.
        let receipt_ids = self.list_databases_with_receipts().await.unwrap_or_default();
        let (mut sparse_packs, mut can_rewrite_catalog) = (BTreeSet::new(), true);
        let (mut search_start, mut _found_leases) = (None, Vec::new());
        loop {
            self.yield_to_checkpoints(deadline).await;
            let (plan, changes) = self.plan_compaction(&sparse_packs, &receipt_ids).await;
            if std::mem::replace(&mut sparse_packs, plan.sparse_packs) != sparse_packs {
                search_start = Some(String::new());
            }
            let catalog = &self.get_manifest().catalog;
            let has_sparse_block =
                catalog.blocks.iter().any(|block| sparse_packs.contains(&block.pack));
            if can_rewrite_catalog
                && (has_sparse_block || !changes.is_empty() || self.is_usage_rewrite_due())
            {
                can_rewrite_catalog = self.write_catalog_batch(changes, &sparse_packs).await;
                self.publish_compaction().await;
                continue;
            }
            search_start
                .take_if(|_| !sparse_packs.iter().any(|id| catalog.live_bytes.contains_key(id)));
            let (batch, input_bytes, is_last) = self.choose_batch(plan.merges);
            if !batch.is_empty() {
                self.write_batch(batch, input_bytes).await;
                if is_last
                    && sparse_packs.is_empty()
                    && input_bytes < plan.statistics.live_bytes / PUBLICATION_DIVISOR
                    && self.compaction.state.lock().lagging_databases.is_empty()
                {
                    return self.defer_publication();
                }
                self.publish_compaction().await;
            } else if search_start.is_none() {
                return;
            }
            if let Some(start) = search_start.take_if(|_| is_last) {
                (_found_leases, search_start) =
                    self.load_databases_in_packs(&sparse_packs, &start).await;
            }
        }
    }

    /// Returns whether it has made progress.
    async fn write_catalog_batch(
        self: &Arc<Self>,
        changes: CatalogChanges,
        sparse_packs: &BTreeSet<PackId>,
    ) -> bool {
        let _permit = self.context.compactor.reserve_memory(BATCH_BYTES).await;
        let mut writer = PackWriter::new(&self.packs, self.epoch, &self.context.compactor.store);
        let catalog = self.rewrite_catalog(changes, sparse_packs, &mut writer).await;
        writer.finish().await;
        self.set_results(CompactionResults { catalog, ..CompactionResults::default() })
    }

    /// Returns whether there are any.
    fn set_results(&self, results: CompactionResults) -> bool {
        let has_results = !results.is_empty();
        self.compaction.state.lock().results = has_results.then(|| results.into());
        has_results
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

    async fn write_batch(self: &Arc<Self>, batch: Vec<PlannedMerge>, input_bytes: u64) {
        let names: Vec<_> = batch.iter().map(|planned| planned.name.clone()).collect();
        let acquire_leases = move |shard: &Self| {
            names.iter().map(|name| shard.state.lock().contents.acquire_lease(name).0).collect()
        };
        let _leases = self.run_in_foreground(acquire_leases).await;
        let _permit = self.context.compactor.reserve_memory(input_bytes).await;
        let read_pages = |PlannedMerge { name, database_id, merge, .. }| async move {
            let region = (database_id, merge.get_region());
            (name, region, merge.read_pages(&self.context.page_store).await)
        };
        let mut reads = stream::iter(batch).map(read_pages).buffered(MAX_CONCURRENT_MERGES);
        let mut writer = PackWriter::new(&self.packs, self.epoch, &self.context.compactor.store);
        let mut results = CompactionResults { _leases, ..CompactionResults::default() };
        while let Some((name, region, result)) = reads.next().await {
            if let Err(error) | Ok(MergedLayer { read_error: Some(error), .. }) = &result {
                tracing::error!(database = %name, %error, "cannot merge a layer");
                if !matches!(error, PageError::Timeout(_)) {
                    self.compaction.state.lock().failed_regions.insert(region);
                }
            }
            if let Ok(layer) = result {
                let replacement = layer.write_layer(&mut writer).await;
                results.replacements.entry(name).or_default().push(replacement);
            }
        }
        writer.finish().await;
        self.set_results(results);
    }
}

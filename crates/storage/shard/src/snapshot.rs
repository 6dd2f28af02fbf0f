//! Folds a shard's records into layers and a manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flotilla_format::keys::format_manifest_key;
use flotilla_format::{
    Catalog, DatabaseEntry, DatabaseMetadata, DatabaseName, DeletionEvent, Epoch, FormatError, Lsn,
    Manifest, PackId, Sequence, ShardHistory, StoredFormat, TimeReversals, UsageTotals,
};
use flotilla_pages::{Layers, PackSet, PackWriter, Version};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{PutCondition, PutOutcome, StoredObject, Versioned};
use futures::future::join;

use crate::backlog::RecordCharges;
use crate::receipts::ReceiptCut;
use crate::watermark::{StoredWatermark, create_condition};
use crate::{Shard, ShardError};

/// The number of snapshots between sweeps for packs that late or losing writers left behind.
const SNAPSHOTS_PER_SWEEP: u32 = 30;
const PUBLICATION_RETRY_DELAY: Duration = Duration::from_millis(20);

/// What the owner knows of the manifest that it loaded or last wrote.
///
/// Each write expects exactly this version, so it fails once another node has claimed the shard.
pub(crate) struct StoredSnapshot {
    condition: PutCondition,
    pub manifest: Arc<Manifest>,
    watermark: StoredWatermark,
    snapshots_until_sweep: u32,
    /// Since the claim.
    maintenance_count: u32,
}

impl StoredSnapshot {
    pub fn new(
        manifest: &Versioned<Manifest>,
        watermark: StoredWatermark,
        snapshots_until_sweep: u32,
    ) -> Self {
        Self {
            condition: PutCondition::Matches(manifest.version.clone()),
            manifest: manifest.value.clone().into(),
            watermark,
            snapshots_until_sweep,
            maintenance_count: 0,
        }
    }
}

/// The state of the shard after one record.
struct Cut {
    sequence: Sequence,
    last_lsn: Lsn,
    /// Those whose state is not in the catalog.
    databases: Vec<DatabaseCut>,
    deleted: Vec<DatabaseName>,
    deletions: Vec<DeletionEvent>,
    time_reversals: TimeReversals,
    first_change_ms: u64,
    last_replacement: Sequence,
    receipts: ReceiptCut,
    /// `databases` have theirs too.
    usage: UsageTotals,
}

struct DatabaseCut {
    name: DatabaseName,
    metadata: DatabaseMetadata,
    version: Arc<Version>,
    layers: Layers,
    layers_transaction_id: u64,
}

impl Shard {
    /// Writes a snapshot if the shard has changed, and deletes unused packs. Does nothing while the
    /// shard is being moved. Call it on `Pool::Background`.
    pub(crate) async fn run_maintenance(self: &Arc<Self>) {
        flotilla_runtime::set_work_subject(Some(flotilla_runtime::WorkSubject::Shard(self.id.0)));
        flotilla_runtime::inject_fault(format_args!("snapshot-{}", self.id));
        let _turn = self.publication_lock.lock().await;
        let Ok(mut stored) = self.stored.try_lock() else { return };
        self.maintain_snapshot(&mut stored, false).await;
    }

    /// Returns once a manifest has the results of the compaction. It flushes no page, which would add layers.
    pub(crate) async fn publish_compaction(self: &Arc<Self>) {
        while self.compaction.get_results().is_some() {
            {
                let _turn = self.publication_lock.lock().await;
                if let Ok(mut stored) = self.stored.try_lock() {
                    self.publish_results(&mut stored).await;
                    return self.delete_unused_packs(&stored);
                }
            }
            self.context.runtime.sleep(PUBLICATION_RETRY_DELAY).await;
        }
    }

    /// Returns once the stored manifest has all earlier records, or the shard has stopped. It does all the work of
    /// `run_maintenance`, which overlapping calls exclude. Call it on `Pool::Background`.
    pub async fn write_requested_snapshot(self: &Arc<Self>) {
        let snapshot = async {
            let mut stored = self.stored.lock().await;
            let is_forced = self.detect_manifest_damage(&mut stored).await;
            self.maintain_snapshot(&mut stored, is_forced).await;
        };
        self.stopped.run_until_cancelled(snapshot).await;
    }

    async fn maintain_snapshot(self: &Arc<Self>, stored: &mut StoredSnapshot, is_forced: bool) {
        let remove_receipts = |shard: &Self| {
            let mut state = shard.lock_if_serving()?;
            state.contents.remove_unused_leases();
            Ok::<_, ShardError>(state.contents.receipts.remove_finished(&shard.context))
        };
        let Ok(stale_senders) = self.run_in_foreground(remove_receipts).await else {
            return;
        };
        for sender in stale_senders {
            self.context.senders.check_sender_is_live(&self.context.checkpoint_store, sender).await;
        }
        self.write_snapshot(stored, is_forced || self.has_expiring_step(&stored.manifest)).await;
        self.delete_unused_packs(stored);
        self.start_history_collection(&stored.manifest);
        self.start_compaction().await;
        // A paced upload of the previous owner can end after the claim's sweep, and the shard may stay idle.
        stored.maintenance_count = stored.maintenance_count.saturating_add(1);
        if self.epoch > Epoch(1) && stored.maintenance_count == SNAPSHOTS_PER_SWEEP {
            stored.snapshots_until_sweep = 0;
        }
        // A slow listing must not delay snapshots, so the sweep has its own task.
        if stored.snapshots_until_sweep == 0
            && self.may_sweep(&stored.manifest)
            && let Ok(permit) = self.context.sweep_permits.clone().try_acquire_owned()
        {
            stored.snapshots_until_sweep = SNAPSHOTS_PER_SWEEP;
            let shard = self.clone();
            self.context.runtime.spawn(Pool::Background, async move {
                shard.stopped.run_until_cancelled(shard.delete_orphans()).await;
                drop(permit);
            });
        }
    }

    /// For work under the shard's lock. A background thread can be descheduled for milliseconds, and
    /// the shard's commits would wait for it.
    pub(crate) async fn run_in_foreground<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let shard = self.clone();
        self.context.runtime.run_on(Pool::Foreground, async move { function(&shard) }).await
    }

    /// Returns whether the store lacks the manifest that this owner loaded or last wrote. The next snapshot
    /// then replaces what it has instead.
    pub(crate) async fn detect_manifest_damage(&self, stored: &mut StoredSnapshot) -> bool {
        let object = self.context.store.get(&format_manifest_key(self.id), None).await;
        let is_intact = object.as_ref().is_some_and(|object| {
            stored.condition == PutCondition::Matches(object.version.clone())
                && Manifest::decode(&object.bytes).is_ok()
        });
        if !is_intact {
            self.authorize_replacement(stored, object).await;
        }
        !is_intact
    }

    /// Returns whether the stored manifest is missing, unreadable or outdated. Unlike
    /// `detect_manifest_damage`, it can run during a snapshot.
    pub async fn has_lost_manifest(&self) -> bool {
        let min_version = self.get_manifest().version;
        let object = self.context.store.get(&format_manifest_key(self.id), None).await;
        let manifest = object.and_then(|object| Manifest::decode(&object.bytes).ok());
        manifest.is_none_or(|manifest| manifest.version < min_version)
    }

    /// With `is_forced`, it writes a manifest even if the shard has not changed.
    pub(crate) async fn write_snapshot(
        self: &Arc<Self>,
        stored: &mut StoredSnapshot,
        is_forced: bool,
    ) {
        let (context, checkpoint) = (&self.context, stored.manifest.checkpoint);
        let cut = self.run_in_foreground(move |shard| shard.take_cut(checkpoint, is_forced));
        let Some(mut cut) = cut.await else { return self.publish_results(stored).await };
        // The next owner replays none of these records, and could get them only from the main bucket's history.
        self.archive_signal.notify_one();
        let mut writer = PackWriter::new(&self.packs, self.epoch, &context.checkpoint_store);
        let layers = write_layers(&cut, &mut writer).await;
        let last_commit_ms =
            cut.databases.iter().map(|database| database.metadata.last_commit_at_ms).max();
        let deletions = std::mem::take(&mut cut.deletions);
        let has_deletion = deletions.iter().any(|event| !event.is_reversal);
        let step = self.write_history_step(
            &mut writer,
            &stored.manifest,
            cut.sequence,
            (cut.first_change_ms, last_commit_ms.unwrap_or(0)),
            deletions,
        );
        let history = ShardHistory { time_reversals: cut.time_reversals.clone(), ..step.await };
        let (flushed_bytes, _) =
            join(writer.finish(), self.write_receipts(&mut cut.receipts)).await;
        context.log.wait_until_durable(cut.last_lsn).await;

        context.compactor.record_flush(flushed_bytes);
        let mut manifest =
            Manifest { history, ..describe_cut(&cut, &layers, &stored.manifest.catalog) };
        self.describe_receipts(&cut.receipts, &mut manifest);
        let apply_cut = move |shard: &Self| (shard.apply_snapshot(&cut, layers), cut);
        self.store_manifest(stored, manifest, has_deletion, apply_cut).await;
        stored.snapshots_until_sweep = stored.snapshots_until_sweep.saturating_sub(1);
        metrics::counter!("flotilla_snapshots_total").increment(1);
    }

    /// Stores the last manifest again if a compaction has results for it.
    async fn publish_results(self: &Arc<Self>, stored: &mut StoredSnapshot) {
        if self.compaction.get_results().is_some() && self.is_serving() {
            self.store_manifest(stored, Manifest::clone(&stored.manifest), false, |_| ()).await;
        }
    }

    /// Completes `manifest` with the compaction's results, its packs and its owner, and stores it. It then calls
    /// `apply_cut`, which returns what to free. Never returns if the shard has another owner.
    async fn store_manifest<T: Send + 'static>(
        self: &Arc<Self>,
        stored: &mut StoredSnapshot,
        mut manifest: Manifest,
        has_deletion: bool,
        apply_cut: impl FnOnce(&Self) -> T + Send + 'static,
    ) {
        let results = self.compaction.get_results().unwrap_or_default();
        let supersede_entries = move |shard: &Self| {
            let contents = &mut shard.state.lock().contents;
            results.supersede_entries(&contents.catalog, &mut manifest);
            contents.catalog.remove_superseded_bytes(&mut manifest);
            (results.begin_publication(contents, manifest.checkpoint), manifest, results)
        };
        let (kept_names, mut manifest, results) = self.run_in_foreground(supersede_entries).await;
        results.apply_to_manifest(&mut manifest, &kept_names);
        manifest.pack_sizes = list_pack_sizes(&self.packs, &manifest);
        manifest.packs_to_purge.clone_from(&stored.manifest.packs_to_purge);
        self.update_packs_to_purge(&mut manifest, has_deletion, !results.is_empty());
        self.advance_history(&mut manifest.history);
        (manifest.version, manifest.epoch) = (stored.manifest.version + 1, self.epoch);
        manifest.owner = Some(self.context.incarnation);
        manifest.writer = manifest.owner;
        manifest.rollback_time_ms = stored.manifest.rollback_time_ms;
        manifest.token_revocation = stored.manifest.token_revocation;
        manifest.claims.clone_from(&stored.manifest.claims);
        let (store, key) = (&self.context.store, format_manifest_key(self.id));
        if is_mutated(Mutation::IgnoreManifestEpoch) {
            stored.condition = create_condition(store.get(&key, None).await.as_ref());
        }
        stored.condition = loop {
            match store.put_if(&key, manifest.encode(), stored.condition.clone()).await {
                PutOutcome::Stored(version) => break PutCondition::Matches(version),
                PutOutcome::Superseded(object) => self.authorize_replacement(stored, object).await,
            }
        };
        let manifest = Arc::new(manifest);
        stored.manifest = manifest.clone();
        self.set_manifest(manifest.clone());
        stored.watermark.raise_to(&self.context, self.id, &manifest).await;
        let apply = move |shard: &Self| {
            let replaced = (apply_cut(shard), results.apply_to_shard(shard, &manifest));
            shard.state.lock().contents.catalog.remove_superseded_entries(&manifest);
            shard.compaction.remove_results(&results);
            (replaced, results)
        };
        // The replaced pages and layers are freed here, in the background.
        drop(self.run_in_foreground(apply).await);
        self.snapshot_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Lets the next write replace `object` if that is a missing, corrupt or outdated manifest, and never returns
    /// otherwise. This owner has all that the manifest listed, and could not free its backlog without one.
    async fn authorize_replacement(
        &self,
        stored: &mut StoredSnapshot,
        object: Option<StoredObject>,
    ) {
        let is_damaged = match object.as_ref().map(|object| Manifest::decode(&object.bytes)) {
            None | Some(Err(FormatError::Corrupt(_))) => true,
            Some(Ok(current)) => current.version <= stored.manifest.version,
            Some(Err(_)) => false,
        };
        if is_damaged {
            // A claim needs a seal or a grant. Without either, the damage hides no later manifest.
            self.context.confirm_node_record().await;
        } else if self.is_serving() {
            self.context.log.stop_as_fenced("another node has claimed a shard");
        }
        // The next owner of a stopped shard may have used its grant.
        if !is_damaged || !self.is_serving() {
            return std::future::pending().await;
        }
        let key = format_manifest_key(self.id);
        tracing::error!("replacing object {key}, which is missing, corrupt or outdated");
        metrics::counter!("flotilla_snapshot_errors_total").increment(1);
        stored.condition = create_condition(object.as_ref());
    }

    /// Returns `None` if nothing has changed since `checkpoint`, unless `is_forced`, or if the shard has
    /// stopped, and so may have freed its contents.
    fn take_cut(&self, checkpoint: Sequence, is_forced: bool) -> Option<Cut> {
        let mut state = self.lock_if_serving().ok()?;
        if !is_forced
            && state.contents.sequence == checkpoint
            && !state.contents.receipts.needs_snapshot(&self.context)
        {
            return None;
        }
        state.positions.first_lsn_after_cut = None;
        let usage = state.collect_usage();
        let contents = &mut state.contents;
        let databases = contents.databases.iter();
        let databases =
            databases.filter(|(name, database)| !contents.catalog.has_state(name, database));
        let databases = databases.map(|(name, database)| DatabaseCut {
            name: name.clone(),
            metadata: database.metadata,
            version: database.get_logged_version().clone(),
            layers: database.stored.layers.clone(),
            layers_transaction_id: database.stored.transaction_id,
        });
        let mut databases = Vec::from_iter(databases);
        databases.iter_mut().for_each(|database| usage.apply_to_metadata(&mut database.metadata));
        Some(Cut {
            databases,
            usage,
            deleted: contents.catalog.deleted.iter().cloned().collect(),
            deletions: contents.deletions.clone(),
            time_reversals: contents.time_reversals.clone(),
            first_change_ms: std::mem::replace(&mut contents.first_change_ms, u64::MAX),
            last_replacement: contents.last_replacement,
            sequence: contents.sequence,
            receipts: contents.receipts.take_cut(&self.context),
            last_lsn: state.positions.last_lsn,
        })
    }

    /// Returns what the snapshot replaces.
    fn apply_snapshot(&self, cut: &Cut, layers: Vec<Layers>) -> (Vec<Arc<Version>>, RecordCharges) {
        let mut previous_versions = Vec::new();
        let durable_lsn = self.context.log.get_durable_lsn();
        for (database_cut, layers) in cut.databases.iter().zip(layers) {
            if Arc::ptr_eq(&layers, &database_cut.layers) {
                continue;
            }
            let Version { database_id, transaction_id, page_size, page_count, .. } =
                *database_cut.version;
            let contents = &mut self.state.lock().contents;
            let database = contents.databases.get_mut(&database_cut.name);
            // A later `Change::Replace` has layers of its own.
            if let Some(database) = database.filter(|database| database.metadata.id == database_id)
                && (database.stored.transaction_id <= transaction_id
                    || is_mutated(Mutation::ApplySnapshotOverReplacement))
            {
                database.get_durable_version(durable_lsn);
                let stored =
                    Version::new(database_id, transaction_id, page_size, page_count, layers);
                previous_versions.push(database.rebase(stored));
                contents.backlog.count_pages(database);
            }
        }
        let mut state = self.state.lock();
        // A restore needs no new layer, and the version that it has replaced would stay charged until the next read.
        let databases = state.contents.databases.values_mut();
        previous_versions
            .extend(databases.flat_map(|database| database.take_old_versions(durable_lsn)));
        state.positions.first_unsnapshotted_lsn = state.positions.first_lsn_after_cut;
        state.contents.deletions.retain(|event| event.sequence > cut.sequence);
        state.contents.receipts.apply_cut(&cut.receipts);
        state.apply_stored_usage(&cut.usage, cut.databases.iter().map(|entry| entry.metadata.id));
        (previous_versions, state.contents.backlog.remove_records(cut.sequence))
    }
}

/// `manifest` already lists the packs of its receipt files.
pub(crate) fn list_pack_sizes(pack_set: &PackSet, manifest: &Manifest) -> Vec<(PackId, u32)> {
    let files = manifest.receipt_files.iter();
    let receipt_packs: BTreeSet<_> =
        files.flat_map(|file| [file.pack, file.get_index_copy()]).collect();
    let mut sizes = BTreeMap::from_iter(manifest.pack_sizes.iter().copied());
    sizes.retain(|id, _| receipt_packs.contains(id));
    let Catalog { blocks, live_bytes, .. } = &manifest.catalog;
    let idle_packs = live_bytes.keys().filter(|_| !is_mutated(Mutation::CollectIdlePacks));
    let layers = manifest.databases.iter().flat_map(|entry| &entry.layers);
    let packs = layers.map(|layer| &layer.pack).chain(blocks.iter().map(|block| &block.pack));
    for &pack in packs.chain(idle_packs) {
        sizes.entry(pack).or_insert_with(|| pack_set.get_pack_size(pack));
    }
    sizes.into_iter().collect()
}

/// Returns the layers of each database of `cut`. Those of an unchanged one are the same allocation.
async fn write_layers(cut: &Cut, writer: &mut PackWriter<'_>) -> Vec<Layers> {
    let mut all_layers = Vec::with_capacity(cut.databases.len());
    for DatabaseCut { version, layers, layers_transaction_id, .. } in &cut.databases {
        let mut layers = layers.clone();
        if version.transaction_id != *layers_transaction_id {
            layers = writer.flush_version(version, &layers, *layers_transaction_id).await;
        }
        all_layers.push(layers);
    }
    all_layers
}

/// Returns a manifest of `cut` without its packs and its owner.
fn describe_cut(cut: &Cut, all_layers: &[Layers], catalog: &Catalog) -> Manifest {
    let databases = cut.databases.iter().zip(all_layers).map(|(database, layers)| DatabaseEntry {
        name: database.name.clone(),
        metadata: database.metadata,
        transaction_id: database.version.transaction_id,
        page_size: database.version.page_size,
        page_count: database.version.page_count,
        layers: layers.iter().map(|layer| layer.reference).collect(),
    });
    let catalog = Catalog { deleted: cut.deleted.clone(), ..catalog.clone() };
    let mut usage = cut.usage.clone();
    cut.databases.iter().for_each(|database| drop(usage.0.remove(&database.metadata.id)));
    Manifest {
        checkpoint: cut.sequence,
        last_replacement: Some(cut.last_replacement),
        usage,
        databases: databases.collect(),
        catalog,
        ..Manifest::default()
    }
}

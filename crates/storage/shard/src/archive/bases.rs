//! Copies a shard's packs to the archive, and then the manifest that names them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;

use flotilla_format::archive::{ArchiveBase, BaseKey, ChunkEnd};
use flotilla_format::{DeletionEvent, Manifest, PackId, StoredFormat};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::ObjectError;
use futures::{StreamExt, stream};
use tokio::sync::Notify;

use super::{Archiver, ChunkProgress, ShardArchive, copy_pack, list_packs, reserve_bytes};
use crate::Shard;

const MAX_CONCURRENT_PACKS: usize = 4;

struct BaseWriter<'a> {
    archiver: &'a Archiver,
    shard: &'a Shard,
    /// Those in the archive that no base of this owner has listed as unused.
    archived_packs: BTreeSet<PackId>,
    last_key: Option<BaseKey>,
    /// Whether the archive may lack a base, whatever `last_key` says.
    needs_base: bool,
}

impl Archiver {
    pub(super) async fn write_bases(&self, shard: &Shard, archive: &ShardArchive, signal: &Notify) {
        let (archived_packs, last_key, needs_base) = Default::default();
        let mut writer = BaseWriter { archiver: self, shard, archived_packs, last_key, needs_base };
        writer.list_archived_packs().await;
        let mut last_refill_count = 0;
        loop {
            signal.notified().await;
            let ChunkProgress { end, end_before_gap, packs, refill_count } = {
                let mut progress = archive.chunk_progress.lock();
                let (end_before_gap, packs) =
                    (progress.end_before_gap.take(), std::mem::take(&mut progress.packs));
                ChunkProgress { end_before_gap, packs, ..*progress }
            };
            if std::mem::replace(&mut last_refill_count, refill_count) != refill_count {
                writer.list_archived_packs().await;
            }
            let named_packs = packs.iter().copied().collect();
            match writer.write_changes(named_packs, end_before_gap.unwrap_or(end)).await {
                Ok(()) => archive.complete_time_ms.store(end.time_ms, Relaxed),
                Err(error) => {
                    tracing::warn!(shard = %shard.id, %error, "cannot archive a pack");
                    // One that is no longer in use has left the main bucket, and the next base does without it.
                    let used_packs = packs.into_iter().filter(|(id, _)| shard.packs.contains(*id));
                    archive.chunk_progress.lock().packs.extend(used_packs);
                }
            }
        }
    }
}

impl BaseWriter<'_> {
    /// Copies `named_packs`, and writes a base if the shard has a new manifest or has stopped using a pack.
    async fn write_changes(
        &mut self,
        named_packs: BTreeMap<PackId, u64>,
        chunk_end: ChunkEnd,
    ) -> Result<(), ObjectError> {
        let (Archiver { context, store, base_permits, .. }, shard) = (self.archiver, self.shard);
        if named_packs.is_empty() && !self.is_base_due() {
            return Ok(());
        }
        let _permit = base_permits.acquire().await;
        self.copy_packs(named_packs).await?;
        if !self.is_base_due() {
            return Ok(());
        }
        // In this order, so that no later manifest or record names an archived pack that `open_packs` lacks.
        let open_packs = shard.packs.open_all_packs();
        let stored = shard.get_manifest();
        let mut manifest = Manifest {
            receipts: Vec::new(),
            receipt_files: Vec::new(),
            inherited: Vec::new(),
            history: Default::default(),
            ..Manifest::clone(&stored)
        };
        let is_receipt_pack = |id: PackId| {
            stored.receipt_files.iter().any(|file| [file.pack, file.get_index_copy()].contains(&id))
        };
        manifest.pack_sizes.retain(|(id, _)| !is_receipt_pack(*id));
        let time_ms = context.get_unix_time_ms().max(stored.history.steps.get_end_time_ms());
        let time_ms = self.last_key.map_or(time_ms, |key| time_ms.max(key.time_ms + 1));
        let key = BaseKey { version: manifest.version, checkpoint: manifest.checkpoint, time_ms };
        if !is_mutated(Mutation::ArchiveBaseWithoutPacks) {
            self.copy_packs(
                manifest.pack_sizes.iter().map(|(id, size)| (*id, u64::from(*size))).collect(),
            )
            .await?;
        }
        let (previous, mut deletions) = (self.last_key.map(|key| key.checkpoint), Vec::new());
        let add_events = |events: &[DeletionEvent]| {
            deletions.extend(events.iter().filter(|event| Some(event.sequence) > previous).cloned())
        };
        if let Err(error) = shard
            .visit_stored_events(
                &stored,
                |step| Some(step.target.last_sequence) > previous,
                add_events,
            )
            .await
        {
            // Damage of the history must not stop the archive. It costs only those databases' tokens in a recovery.
            tracing::warn!(shard = %shard.id, %error, "cannot archive the deletions");
            deletions.clone_from(&stored.history.deletions);
        }
        let is_unused = |id: &PackId| !open_packs.contains_key(id) && !manifest.has_pack(*id);
        let unused_packs = self.archived_packs.extract_if(.., is_unused).collect();
        store
            .put(
                &key.format_key(shard.id),
                ArchiveBase { manifest, unused_packs, deletions, chunk_end }.encode(),
            )
            .await;
        (self.last_key, self.needs_base) = (Some(key), false);
        Ok(())
    }

    /// It also finds what an earlier owner has left. This owner knows nothing of the packs of a later one.
    async fn list_archived_packs(&mut self) {
        let _permit = self.archiver.base_permits.acquire().await;
        let packs = list_packs(&self.archiver.store, self.shard.id).await.into_keys();
        self.archived_packs = packs.filter(|id| id.epoch <= self.shard.epoch).collect();
        self.needs_base = true;
    }

    fn is_base_due(&self) -> bool {
        self.needs_base
            || self.last_key.is_none_or(|key| key.version != self.shard.get_manifest().version)
            || self.archived_packs.iter().any(|id| !self.shard.packs.contains(*id))
    }

    async fn copy_packs(&mut self, mut packs: BTreeMap<PackId, u64>) -> Result<(), ObjectError> {
        let (Archiver { context, store, pack_buffer, .. }, shard) = (self.archiver, self.shard.id);
        let source = &context.paced_log_readers.store;
        packs.retain(|id, _| !self.archived_packs.contains(id));
        let copies = stream::iter(packs).map(|(id, size)| async move {
            let _permit = reserve_bytes(pack_buffer, size).await;
            source.pace_download(size).await;
            (id, copy_pack(source, store, shard, (id, size)).await)
        });
        let (mut copies, mut result) = (copies.buffer_unordered(MAX_CONCURRENT_PACKS), Ok(()));
        while let Some((id, copy)) = copies.next().await {
            result = result.and(copy.map(|byte_count| {
                self.archived_packs.insert(id);
                metrics::counter!("flotilla_archive_bytes_total").increment(byte_count);
            }));
        }
        result
    }
}

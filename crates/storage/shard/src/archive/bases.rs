//! Copies the packs of a shard's manifest to the archive, and then that manifest.

use std::collections::BTreeMap;

use flotilla_format::archive::{ArchiveBase, BaseKey, ChunkEnd};
use flotilla_format::{DeletionEvent, Manifest, PackId, Sequence, StoredFormat};
use flotilla_runtime::mutation::{Mutation, is_mutated};

use super::{Archiver, ShardArchive, list_bases};
use crate::Shard;

struct BaseWriter<'a> {
    archiver: &'a Archiver,
    shard: &'a Shard,
    archive: &'a ShardArchive,
    last_key: Option<BaseKey>,
    /// The checkpoint of the base before `last_key`.
    previous_checkpoint: Option<Sequence>,
}

impl Archiver {
    pub(super) async fn write_bases(&self, shard: &Shard, archive: &ShardArchive) {
        let (last_key, previous_checkpoint) = Default::default();
        let mut writer =
            BaseWriter { archiver: self, shard, archive, last_key, previous_checkpoint };
        loop {
            archive.base_signal.notified().await;
            if !writer.is_base_due() {
                continue;
            }
            let permit = self.base_permits.acquire().await;
            let (request, ends, end_before_gap, is_required) = {
                let mut state = archive.state.lock();
                (
                    state.last_request,
                    state.round_ends,
                    state.end_before_gap.take(),
                    state.has_open_gap(),
                )
            };
            let is_written =
                writer.write_base(end_before_gap.unwrap_or(ends.chunks), is_required).await;
            archive.state.lock().record_base(request, ends);
            drop(permit);
            if !is_written {
                self.context.runtime.sleep(self.context.config.snapshot_period).await;
            }
        }
    }
}

impl BaseWriter<'_> {
    fn is_base_due(&self) -> bool {
        let is_requested = {
            let state = self.archive.state.lock();
            state.last_served_request < state.last_request
        };
        is_requested
            || self.last_key.is_none_or(|key| key.version != self.shard.get_manifest().version)
            || self.archive.packs.list_ids().iter().any(|id| !self.shard.packs.contains(*id))
    }

    /// Returns false if the base would have damage that the last one and its chunks do not have, unless `is_required`.
    async fn write_base(&mut self, chunk_end: ChunkEnd, is_required: bool) -> bool {
        let (Archiver { context, store, .. }, shard) = (self.archiver, self.shard);
        // In this order, so that no later manifest or record names one of `unused_packs` that `open_packs` lacks.
        let mut unused_packs = self.archive.packs.list_ids();
        let open_packs = shard.packs.open_all_packs();
        let stored = shard.get_manifest();
        let mut manifest = Manifest {
            receipts: Vec::new(),
            receipt_files: Vec::new(),
            inherited: Vec::new(),
            history: Default::default(),
            claims: Default::default(),
            ..Manifest::clone(&stored)
        };
        let is_receipt_pack = |id: PackId| {
            stored.receipt_files.iter().any(|file| [file.pack, file.get_index_copy()].contains(&id))
        };
        manifest.pack_sizes.retain(|(id, _)| !is_receipt_pack(*id));
        unused_packs.retain(|id| !open_packs.contains_key(id) && !manifest.has_pack(*id));
        // No maximum with earlier times, which would keep that of a clock that was ahead.
        let same_key = self.last_key.filter(|key| key.version == manifest.version);
        let time_ms = context.get_unix_time_ms().max(same_key.map_or(0, |key| key.time_ms + 1));
        let key = BaseKey { version: manifest.version, checkpoint: manifest.checkpoint, time_ms };
        if !is_mutated(Mutation::ArchiveBaseWithoutPacks)
            && !self.copy_packs(&manifest, is_required).await
        {
            return false;
        }
        // A recovery that starts from the base finds the marks of recent forks only in the chunks.
        while self.archive.state.lock().round_ends.chunks.sequence < manifest.checkpoint
            && !is_mutated(Mutation::ArchiveBaseBeforeChunks)
        {
            self.archive.base_signal.notified().await;
        }
        let deletions = self.read_deletions(&stored).await;
        self.archive.packs.remove_ids(&unused_packs);
        let base = ArchiveBase { manifest, unused_packs, deletions, chunk_end };
        store.put(&key.format_key(shard.id), base.encode()).await;
        shard.record_archived_usage(key.version);
        self.previous_checkpoint = self.last_key.replace(key).map(|key| key.checkpoint);
        true
    }

    /// Returns whether a base of `manifest` may follow.
    async fn copy_packs(&self, manifest: &Manifest, is_required: bool) -> bool {
        let Self { archiver, shard, archive, .. } = *self;
        let packs = manifest.pack_sizes.iter().map(|(id, size)| (*id, u64::from(*size)));
        let mut packs = BTreeMap::from_iter(packs);
        let mut failed_ids = archiver.copy_packs(shard.id, archive, packs.clone(), false).await;
        if failed_ids.is_empty() {
            return true;
        }
        packs.retain(|id, _| failed_ids.contains(id));
        failed_ids.retain(|id| !archive.packs.unreadable_ids.lock().contains(id));
        // The expiry would later delete the last base, whose chunks have the pages of a snapshot's pack.
        if !is_required
            && !is_mutated(Mutation::ArchiveDamagedBase)
            && let Some(key) = list_bases(&archiver.store, shard.id).await.last()
            && let Ok(base) =
                archiver.store.read_value::<ArchiveBase>(&key.format_key(shard.id)).await
            && failed_ids.iter().any(|id| !base.value.manifest.has_pack(*id))
        {
            return false;
        }
        archiver.copy_packs(shard.id, archive, packs, true).await;
        true
    }

    /// It repeats those of the last base, so that the loss of one base hides none.
    async fn read_deletions(&self, stored: &Manifest) -> Vec<DeletionEvent> {
        let (previous, mut deletions) = (self.previous_checkpoint, Vec::new());
        let add_events = |events: &[DeletionEvent]| {
            deletions.extend(events.iter().filter(|event| Some(event.sequence) > previous).cloned())
        };
        let visit = self.shard.visit_stored_events(
            stored,
            |step| Some(step.target.last_sequence) > previous,
            add_events,
        );
        if let Err(error) = visit.await {
            // Damage of the history must not stop the archive. It costs only those databases' tokens in a recovery.
            tracing::warn!(shard = %self.shard.id, %error, "cannot archive the deletions");
            deletions.clone_from(&stored.history.deletions);
        }
        deletions
    }
}

//! Folds an archived base and its later records into a manifest that needs no log.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_format::archive::ChunkKey;
use flotilla_format::{
    Catalog, DatabaseEntry, DatabaseName, DeletionEvent, Epoch, Manifest, PackId, Sequence, ShardId,
};
use flotilla_pages::{PackWriter, PageError};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::Store;
use futures::{StreamExt, TryStreamExt};

use super::replay::{EMPTY_BASE, Replay, ShardSource};
use super::{Recovery, RecoveryError, list_bases, list_chunks, list_packs};

pub struct RecoveredShard {
    pub manifest: Manifest,
    /// The packs of `manifest` that are in the archive, with their sizes. The others are in the output.
    pub archived_packs: Vec<(PackId, u64)>,
    /// Whether a gap in the archive makes it an earlier state than the requested one.
    pub has_gap: bool,
}

impl Recovery {
    /// Writes the shard's new packs to `output`, but neither its manifest nor the packs of the archive.
    pub async fn fold_shard(
        &self,
        shard: ShardId,
        output: &Store,
    ) -> Result<RecoveredShard, RecoveryError> {
        let (source, mut replay, has_gap) = self.replay_shard(shard).await?;
        if self.time_ms.is_some() && !is_mutated(Mutation::RecoverRevokedTokens) {
            let last_base = *source.bases.last().expect("`replay_shard` requires a base");
            let last_replay = source.replay_base(last_base, None, &BTreeMap::new()).await?;
            replay.apply_revocations(last_replay, &source).await?;
        }
        let manifest = replay.write_manifest(output).await;
        let archived_packs = manifest.pack_sizes.iter().filter(|(id, _)| id.epoch < manifest.epoch);
        let archived_packs = archived_packs.map(|(id, size)| (*id, u64::from(*size))).collect();
        Ok(RecoveredShard { manifest, archived_packs, has_gap })
    }

    /// Also returns `RecoveredShard::has_gap`. It writes nothing.
    pub(super) async fn replay_shard(
        &self,
        shard: ShardId,
    ) -> Result<(ShardSource<'_>, Replay, bool), RecoveryError> {
        let Self { archive, page_store, time_ms, .. } = self;
        // In this order, since the packs of a base precede it.
        let bases = list_bases(archive, shard).await;
        let (&first_base, &last_base) =
            bases.first().zip(bases.last()).ok_or(RecoveryError::NoBase(shard))?;
        let base = *bases
            .iter()
            .rfind(|base| time_ms.is_none_or(|time_ms| base.time_ms <= time_ms))
            .unwrap_or(&EMPTY_BASE);
        let (chunks, packs) = futures::join!(
            list_chunks(archive, shard, base.checkpoint),
            list_packs(archive, shard)
        );
        if base == EMPTY_BASE
            && ChunkKey::find_contiguous_end(&chunks, Sequence::ZERO) < first_base.checkpoint
        {
            return Err(RecoveryError::TooEarly { start_time_ms: first_base.time_ms });
        }
        let source = ShardSource { archive, page_store, shard, bases, chunks, packs };
        let mut replay = source.replay_base(base, *time_ms, &BTreeMap::new()).await?;
        let end_sequence =
            source.chunks.iter().map(|chunk| chunk.last).fold(last_base.checkpoint, Ord::max);
        let mut has_gap = base != last_base && replay.has_missing_pack
            || replay.last_sequence < end_sequence
                && !replay.is_complete_at(&source, *time_ms).await?;
        if let (None, Some(complete_time_ms)) = (time_ms, self.complete_time_ms) {
            has_gap |= replay.omit_late_deletions(&source, complete_time_ms).await?;
        }
        Ok((source, replay, has_gap))
    }
}

impl Replay {
    /// Returns whether the records that it lacks are known to follow the Unix time `time_ms`.
    async fn is_complete_at(
        &self,
        source: &ShardSource<'_>,
        time_ms: Option<u64>,
    ) -> Result<bool, PageError> {
        let next_base = source.bases.iter().find(|key| key.checkpoint > self.last_sequence);
        let Some((next_base, time_ms)) = next_base.zip(time_ms).filter(|_| !self.has_passed_time)
        else {
            return Ok(self.has_passed_time);
        };
        let end = source.read_base(*next_base).await?.chunk_end;
        Ok(end.sequence <= self.last_sequence && time_ms <= end.time_ms)
    }

    /// Adds the databases that were deleted after `complete_time_ms` and whose names are free, since another shard may
    /// lack the fork that preceded such a deletion. Returns whether a gap leaves one at an earlier state.
    async fn omit_late_deletions(
        &mut self,
        source: &ShardSource<'_>,
        complete_time_ms: u64,
    ) -> Result<bool, PageError> {
        let late_bases = source.bases.iter().filter(|key| key.time_ms > complete_time_ms);
        let reads = source.read_bases(late_bases.copied().collect());
        let mut events = reads.map_ok(|base| base.deletions).try_concat().await?;
        events.extend(self.contents.deletions.iter().cloned());
        events.retain(|event| event.unix_time_ms > complete_time_ms && !event.is_reversal);
        events.sort_by_key(|event| event.sequence);
        let last_events: BTreeMap<_, _> =
            events.into_iter().map(|event| (event.name.clone(), event)).collect();
        let names = last_events.keys().cloned().collect();
        self.contents.load_databases(&self.packs, Some(names)).await?;
        let mut events_by_base = BTreeMap::<_, Vec<_>>::new();
        for event in last_events.into_values() {
            if !self.contents.databases.contains_key(&event.name) {
                let base_index =
                    source.bases.iter().rposition(|key| key.checkpoint < event.sequence);
                events_by_base.entry(base_index).or_default().push(event);
            }
        }
        let mut has_gap = false;
        for (base_index, events) in events_by_base {
            let base = base_index.map_or(EMPTY_BASE, |index| source.bases[index]);
            let ends: BTreeMap<DatabaseName, _> =
                events.iter().map(|event| (event.name.clone(), event.sequence)).collect();
            let mut chunks = list_chunks(source.archive, source.shard, base.checkpoint).await;
            chunks.retain(|chunk| ends.values().any(|end| chunk.previous < *end));
            let mut earlier =
                ShardSource { chunks, ..source.clone() }.replay_base(base, None, &ends).await?;
            earlier
                .contents
                .load_databases(&earlier.packs, Some(ends.into_keys().collect()))
                .await?;
            for DeletionEvent { name, metadata, transaction_id, sequence, .. } in events {
                let database = earlier.contents.databases.remove(&name);
                let Some(mut database) =
                    database.filter(|database| database.metadata.id == metadata.id)
                else {
                    continue;
                };
                // The packs of an expired base are deleted before it.
                let mut layers = database.stored.layers.iter();
                if !layers.all(|layer| source.packs.contains_key(&layer.reference.pack)) {
                    continue;
                }
                has_gap |= earlier.last_sequence < sequence - 1
                    && database.get_logged_version().transaction_id < transaction_id;
                database.metadata.settings = metadata.settings;
                self.contents.catalog.deleted.remove(&name);
                self.contents.databases.insert(name, database);
            }
        }
        Ok(has_gap)
    }

    /// Gives each database the revocations that it has in `latest`, or had at its last deletion, which a later
    /// base records. One that is in neither loses all its tokens.
    async fn apply_revocations(
        &mut self,
        mut latest: Self,
        source: &ShardSource<'_>,
    ) -> Result<(), PageError> {
        self.contents.load_databases(&self.packs, None).await?;
        latest.contents.load_databases(&latest.packs, None).await?;
        let deleted = latest.contents.deletions.iter().map(|event| event.metadata);
        let databases =
            deleted.chain(latest.contents.databases.values().map(|database| database.metadata));
        let mut settings: BTreeMap<_, _> =
            databases.map(|database| (database.id.get_lineage(), database.settings)).collect();
        settings.extend(latest.settings);
        let lineages =
            self.contents.databases.values().map(|database| database.metadata.id.get_lineage());
        let mut missing: BTreeSet<_> =
            lineages.filter(|lineage| !settings.contains_key(lineage)).collect();
        let later_bases = source.bases.iter().filter(|key| key.checkpoint > self.base.checkpoint);
        let mut reads = source.read_bases(later_bases.rev().copied().collect());
        while !missing.is_empty()
            && let Some(base) = reads.next().await
        {
            // If the last event is a reversal, the deletion after it is unknown.
            for DeletionEvent { metadata, is_reversal, .. } in base?.deletions.into_iter().rev() {
                if missing.remove(&metadata.id.get_lineage()) && !is_reversal {
                    settings.insert(metadata.id.get_lineage(), metadata.settings);
                }
            }
        }
        for database in self.contents.databases.values_mut().map(|database| &mut database.metadata)
        {
            match settings.get(&database.id.get_lineage()) {
                Some(latest) => {
                    database.settings.token_generation = latest.token_generation;
                    database.settings.tokens_valid_from_ms = latest.tokens_valid_from_ms;
                }
                None => database
                    .settings
                    .revoke_tokens(source.archive.get_runtime().get_unix_time().as_millis() as u64),
            }
        }
        Ok(())
    }

    async fn write_manifest(self, output: &Store) -> Manifest {
        let Self { base, packs, contents, last_sequence, .. } = self;
        let last_epoch =
            packs.open_all_packs().last_key_value().map_or(Epoch::ZERO, |(id, _)| id.epoch);
        let epoch = base.epoch.max(last_epoch) + 1;
        let (mut writer, mut databases) = (PackWriter::new(&packs, epoch, output), Vec::new());
        for (name, database) in contents
            .databases
            .iter()
            .filter(|(name, database)| !contents.catalog.has_state(name, database))
        {
            let (version, stored) = (database.get_logged_version(), &database.stored);
            let layers = writer.flush_version(version, &stored.layers, stored.transaction_id).await;
            databases.push(DatabaseEntry {
                name: name.clone(),
                metadata: database.metadata,
                transaction_id: version.transaction_id,
                page_size: version.page_size,
                page_count: version.page_count,
                layers: layers.iter().map(|layer| layer.reference).collect(),
            });
        }
        writer.finish().await;
        let catalog =
            Catalog { deleted: contents.catalog.deleted.iter().cloned().collect(), ..base.catalog };
        // A checkpoint above 0 tells the first owner that the shard has no history yet.
        let (version, checkpoint) = (base.version + 1, last_sequence + 1);
        let mut manifest =
            Manifest { version, epoch, checkpoint, databases, catalog, ..Manifest::default() };
        manifest.usage = contents.usage.clone();
        manifest.rollback_time_ms = output.get_runtime().get_unix_time().as_millis() as u64;
        contents.catalog.remove_superseded_bytes(&mut manifest);
        manifest.pack_sizes = crate::snapshot::list_pack_sizes(&packs, &manifest);
        manifest
    }
}

//! Folds an archived base and its later records into a manifest that needs no log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flotilla_budget::{Kind, WriteBudget};
use flotilla_format::archive::{ArchiveBase, ArchiveChunk, BaseKey, ChunkKey};
use flotilla_format::{
    Catalog, Change, DatabaseEntry, DatabaseName, DatabaseSettings, DeletionEvent, Epoch, Lineage,
    Manifest, PackId, Record, Sequence, ShardId,
};
use flotilla_pages::{PackSet, PackWriter, PageError, PageStore};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::Store;
use futures::{StreamExt, stream};

use super::chunks::get_named_layers;
use super::{RecoveryError, list_bases, list_chunks, list_packs};
use crate::contents::ShardContents;

const MAX_CONCURRENT_CHUNKS: usize = 8;
/// A chunk whose records are all this much later than a time is followed by none with an earlier record.
const MAX_LOGGING_DELAY_MS: u64 = 2000;

/// The state of a new shard, which is not stored. A first snapshot can precede the first base.
const EMPTY_BASE: BaseKey = BaseKey { version: 0, checkpoint: Sequence::ZERO, time_ms: 0 };

pub struct RecoveredShard {
    pub manifest: Manifest,
    /// The packs of `manifest` that are in the archive, with their sizes. The others are in the output.
    pub archived_packs: Vec<(PackId, u64)>,
    /// Whether a gap in the archive makes it an earlier state than the requested one.
    pub has_gap: bool,
}

struct Replay {
    base: Manifest,
    packs: PackSet,
    contents: ShardContents,
    /// The databases that take no further commit: one is after the time, or names a pack that the archive lacks.
    frozen_names: BTreeSet<DatabaseName>,
    /// The last that a record has given each lineage.
    settings: BTreeMap<Lineage, DatabaseSettings>,
    last_sequence: Sequence,
    has_passed_time: bool,
    has_missing_pack: bool,
}

struct ShardSource<'a> {
    archive: &'a Store,
    page_store: &'a Arc<PageStore>,
    shard: ShardId,
    chunks: Vec<ChunkKey>,
    packs: BTreeMap<PackId, u64>,
}

struct ShardReplay<'a> {
    source: ShardSource<'a>,
    replay: Replay,
    /// Those with a later checkpoint than the base of `replay`.
    later_bases: Vec<BaseKey>,
    last_base: BaseKey,
    has_gap: bool,
}

/// Replays the records of `shard` up to the Unix time `time_ms`, or all of them.
async fn replay_shard<'a>(
    archive: &'a Store,
    page_store: &'a Arc<PageStore>,
    shard: ShardId,
    time_ms: Option<u64>,
) -> Result<ShardReplay<'a>, RecoveryError> {
    // In this order, since the packs of a base precede it.
    let bases = list_bases(archive, shard).await;
    let (first_base, last_base) =
        bases.first().zip(bases.last()).ok_or(RecoveryError::NoBase(shard))?;
    let base = *bases
        .iter()
        .rfind(|base| time_ms.is_none_or(|time_ms| base.time_ms <= time_ms))
        .unwrap_or(&EMPTY_BASE);
    let (chunks, packs) =
        futures::join!(list_chunks(archive, shard, base.checkpoint), list_packs(archive, shard));
    if base == EMPTY_BASE
        && ChunkKey::find_contiguous_end(&chunks, Sequence::ZERO) < first_base.checkpoint
    {
        return Err(RecoveryError::TooEarly { start_time_ms: first_base.time_ms });
    }
    let source = ShardSource { archive, page_store, shard, chunks, packs };
    let replay = source.replay_base(base, time_ms).await?;
    let end_sequence =
        source.chunks.iter().map(|chunk| chunk.last).fold(last_base.checkpoint, Ord::max);
    let has_gap = base != *last_base && replay.has_missing_pack
        || !replay.has_passed_time && replay.last_sequence < end_sequence;
    let last_base = *last_base;
    let later_bases = bases.into_iter().filter(|key| key.checkpoint > base.checkpoint).collect();
    Ok(ShardReplay { source, replay, later_bases, last_base, has_gap })
}

/// Returns `RecoveredShard::has_gap` without writing anything.
pub(super) async fn detect_gap(
    archive: &Store,
    page_store: &Arc<PageStore>,
    shard: ShardId,
    time_ms: Option<u64>,
) -> Result<bool, RecoveryError> {
    Ok(replay_shard(archive, page_store, shard, time_ms).await?.has_gap)
}

/// Returns the state of `shard` at the Unix time `time_ms`, or its latest one, and writes the pages of its records to
/// `output`. `page_store` reads `archive`. Call it on `Pool::Background`.
pub(super) async fn fold_shard(
    archive: &Store,
    page_store: &Arc<PageStore>,
    output: &Store,
    shard: ShardId,
    time_ms: Option<u64>,
) -> Result<RecoveredShard, RecoveryError> {
    let ShardReplay { source, mut replay, later_bases, last_base, has_gap } =
        replay_shard(archive, page_store, shard, time_ms).await?;
    if time_ms.is_some() && !is_mutated(Mutation::RecoverRevokedTokens) {
        let last_replay = source.replay_base(last_base, None).await?;
        replay.apply_revocations(last_replay, &source, &later_bases).await?;
    }
    let manifest = replay.write_manifest(output).await;
    let archived_packs = manifest.pack_sizes.iter().filter(|(id, _)| id.epoch < manifest.epoch);
    let archived_packs = archived_packs.map(|(id, size)| (*id, u64::from(*size))).collect();
    Ok(RecoveredShard { manifest, archived_packs, has_gap })
}

impl ShardSource<'_> {
    async fn replay_base(&self, key: BaseKey, time_ms: Option<u64>) -> Result<Replay, PageError> {
        let base = match key {
            EMPTY_BASE => Manifest::default(),
            _ => {
                self.archive
                    .read_value::<ArchiveBase>(&key.format_key(self.shard))
                    .await?
                    .value
                    .manifest
            }
        };
        let packs = PackSet::new(self.shard, self.page_store.clone());
        self.packs.iter().for_each(|(id, size)| packs.register_pack(*id, *size as u32));
        let contents = ShardContents::load_snapshot(&packs, &WriteBudget::new(u64::MAX), &base);
        let (frozen_names, settings, has_passed_time, has_missing_pack) = Default::default();
        let mut replay = Replay {
            last_sequence: base.checkpoint,
            base,
            packs,
            contents,
            frozen_names,
            settings,
            has_passed_time,
            has_missing_pack,
        };
        let reads = stream::iter(ChunkKey::select_contiguous(&self.chunks, key.checkpoint)).map(
            |chunk| async move {
                (
                    chunk.last,
                    self.archive.read_value::<ArchiveChunk>(&chunk.format_key(self.shard)).await,
                )
            },
        );
        let mut reads = reads.buffered(MAX_CONCURRENT_CHUNKS);
        while let Some((last_sequence, chunk)) = reads.next().await {
            let is_new = |sequence: Sequence| {
                sequence > replay.last_sequence && replay.base.lost.skip_from(sequence) == sequence
            };
            let records = chunk?.value.0.into_iter().filter(|(sequence, _)| is_new(*sequence));
            let records: Vec<_> =
                records.map(|(_, bytes)| Record::decode(&bytes)).collect::<Result<_, _>>()?;
            let is_later = |record: &Record| {
                time_ms.is_some_and(|time_ms| record.unix_time_ms > time_ms + MAX_LOGGING_DELAY_MS)
            };
            if !records.is_empty() && records.iter().all(is_later) {
                replay.has_passed_time = true;
                break;
            }
            let names = records.iter().map(|record| record.name.clone()).collect();
            replay.contents.load_databases(&replay.packs, Some(names)).await?;
            for record in records {
                let has_packs = get_named_layers(&record.change)
                    .iter()
                    .all(|layer| self.packs.contains_key(&layer.pack));
                replay.apply_record(record, time_ms, has_packs)?;
                tokio::task::coop::consume_budget().await;
            }
            replay.last_sequence = last_sequence;
        }
        Ok(replay)
    }
}

impl Replay {
    fn apply_record(
        &mut self,
        record: Record,
        time_ms: Option<u64>,
        has_packs: bool,
    ) -> Result<(), PageError> {
        let is_late = time_ms.is_some_and(|time_ms| record.unix_time_ms > time_ms);
        self.has_passed_time |= is_late;
        self.has_missing_pack |= !is_late && !has_packs;
        if let Change::Configure { settings } | Change::Undelete { settings, .. } = record.change {
            self.settings.insert(record.database_id.get_lineage(), settings);
        }
        let is_applicable = !is_late && has_packs && self.contents.find_conflict(&record).is_none();
        match record.change {
            Change::Unchanged => return Ok(()),
            Change::Configure { .. } | Change::Delete if is_applicable => {}
            Change::Configure { .. } => return Ok(()),
            Change::Create { .. } if is_applicable => drop(self.frozen_names.remove(&record.name)),
            _ if is_applicable && !self.frozen_names.contains(&record.name) => {}
            _ => {
                self.frozen_names.insert(record.name);
                return Ok(());
            }
        }
        let record = Record { receipt: None, ..record };
        let mut charge = self
            .contents
            .account
            .force_charge(Kind::Inherited, self.contents.compute_replay_bytes(&record));
        Ok(self.contents.apply_record(&self.packs, record, 0, Some(&mut charge))?)
    }

    /// Gives each database the revocations that it has in `latest`, or had at its last deletion, which one of
    /// `later_bases` records. One that is in neither loses all its tokens.
    async fn apply_revocations(
        &mut self,
        mut latest: Self,
        source: &ShardSource<'_>,
        later_bases: &[BaseKey],
    ) -> Result<(), PageError> {
        let ShardSource { archive, shard, .. } = *source;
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
        let reads =
            stream::iter(Vec::from_iter(later_bases.iter().rev().copied())).map(|key| async move {
                archive.read_value::<ArchiveBase>(&key.format_key(shard)).await
            });
        let mut reads = reads.buffered(MAX_CONCURRENT_CHUNKS);
        while !missing.is_empty()
            && let Some(base) = reads.next().await
        {
            // If the last event is a reversal, the deletion after it is unknown.
            for DeletionEvent { metadata, is_reversal, .. } in
                base?.value.deletions.into_iter().rev()
            {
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
                    .revoke_tokens(archive.get_runtime().get_unix_time().as_millis() as u64 + 1000),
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
        contents.catalog.remove_superseded_bytes(&mut manifest);
        manifest.pack_sizes = crate::snapshot::list_pack_sizes(&packs, &manifest);
        manifest
    }
}

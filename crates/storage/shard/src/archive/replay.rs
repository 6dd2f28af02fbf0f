//! Applies the archived records of a shard to one of its bases.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use flotilla_budget::{Kind, WriteBudget};
use flotilla_format::archive::{ArchiveChunk, ChunkKey, RecordedLoss, ShardProblems};
use flotilla_format::keys::format_pack_key;
use flotilla_format::{
    Change, DatabaseName, DatabaseSettings, Lineage, LostRecords, Manifest, Record, Sequence,
    ShardId,
};
use flotilla_pages::PackSet;
use flotilla_store::{ObjectError, Store};
use futures::{Stream, StreamExt, stream};

use super::packs::list_named_packs;
use super::source::{MAX_CONCURRENT_READS, ShardSource};
use crate::contents::ShardContents;

#[derive(Default)]
pub(super) struct ReplayEnd {
    /// A database ends before its first change with a later Unix time.
    pub time_ms: Option<u64>,
    /// No chunk after the one with this record is read.
    pub last_sequence: Option<Sequence>,
    /// Each of these names ends before that record.
    pub end_sequences: BTreeMap<DatabaseName, Sequence>,
}

/// Why a database takes no further commit.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FreezeCause {
    /// One is after the time.
    LaterCommit,
    /// One could not be applied.
    MissingCommit,
    /// Not even its settings are known.
    UnreadableEntry,
}

pub(super) struct Replay {
    pub base: Manifest,
    pub packs: PackSet,
    pub contents: ShardContents,
    frozen_names: BTreeMap<DatabaseName, FreezeCause>,
    /// The last that a record has given each lineage.
    pub settings: BTreeMap<Lineage, DatabaseSettings>,
    /// The last that a record has created under each name, even if that record was not applied.
    pub created_lineages: BTreeMap<DatabaseName, Lineage>,
    pub last_sequence: Sequence,
    /// The ranges that no readable chunk has, up to the first record after the time. What follows that record was not
    /// acknowledged before the time.
    pub gaps: Vec<ChunkKey>,
    has_passed_time: bool,
    /// What repairs have given up as of the time.
    lost_records: Vec<LostRecords>,
    pub problems: ShardProblems,
}

/// The records of a chunk, and its losses.
type ChunkContents = (Vec<(Sequence, Record)>, Vec<RecordedLoss>);

pub(super) fn read_chunks(
    archive: &Store,
    shard: ShardId,
    keys: Vec<ChunkKey>,
) -> impl Stream<Item = Result<ChunkContents, ObjectError>> + Send {
    let reads = stream::iter(keys).map(move |key| async move {
        let key = key.format_key(shard);
        let ArchiveChunk { records, losses } = archive.read_value(&key).await?.value;
        let records =
            records.into_iter().map(|(sequence, bytes)| Ok((sequence, Record::decode(&bytes)?)));
        let records = records.collect::<Result<_, _>>();
        Ok((records.map_err(|error| ObjectError::Unreadable(key, error))?, losses))
    });
    reads.buffered(MAX_CONCURRENT_READS)
}

impl Replay {
    /// Adds the losses of `chunks` to `losses`. Returns `None` if `base` has records that a later repair has given up.
    pub async fn replay_chunks(
        source: &ShardSource<'_>,
        base: Manifest,
        mut chunks: Vec<ChunkKey>,
        losses: &mut Vec<RecordedLoss>,
        end: &ReplayEnd,
    ) -> Option<Self> {
        chunks.retain(|chunk| end.last_sequence.is_none_or(|last| chunk.previous < last));
        chunks.sort_by_key(|chunk| chunk.previous);
        loop {
            let mut replay = Self::load_base(source, base.clone(), losses, end.time_ms)?;
            let application = replay.apply_chunks(source, &chunks, losses, end);
            if application.await.is_continue() {
                return Some(replay);
            }
        }
    }

    fn load_base(
        source: &ShardSource<'_>,
        base: Manifest,
        losses: &[RecordedLoss],
        time_ms: Option<u64>,
    ) -> Option<Self> {
        let mut lost_records = Vec::new();
        for loss in losses {
            let mut records = loss.records.clone();
            // Before the repair, the shard still had the records, and the archive may have them.
            records.ranges.retain(|_| time_ms.is_none_or(|time_ms| time_ms >= loss.time_ms));
            let first_lost = records.ranges.first().map(|(first, _)| *first);
            if first_lost.is_some_and(|first| first <= base.checkpoint)
                && base.checkpoint < records.last_sequence
            {
                return None;
            }
            lost_records.push(records);
        }
        let packs = PackSet::new(source.shard, source.recovery.page_store.clone());
        base.pack_sizes.iter().for_each(|(id, size)| packs.register_pack(*id, *size));
        source.packs.iter().for_each(|(id, size)| packs.register_pack(*id, *size as u32));
        let contents = ShardContents::load_snapshot(&packs, &WriteBudget::new(u64::MAX), &base);
        let (frozen_names, settings, created_lineages, gaps, problems) = Default::default();
        Some(Self {
            last_sequence: base.checkpoint,
            base,
            packs,
            contents,
            frozen_names,
            settings,
            created_lineages,
            gaps,
            has_passed_time: false,
            lost_records,
            problems,
        })
    }

    /// Breaks if it has changed `losses`, which may affect the records that it has passed.
    async fn apply_chunks(
        &mut self,
        source: &ShardSource<'_>,
        keys: &[ChunkKey],
        losses: &mut Vec<RecordedLoss>,
        end: &ReplayEnd,
    ) -> ControlFlow<()> {
        let mut reads = read_chunks(&source.recovery.archive, source.shard, keys.to_vec());
        for key in keys {
            let (mut records, mut new_losses) =
                match reads.next().await.expect("each key has a read") {
                    Ok(chunk) => chunk,
                    Err(error) => {
                        self.problems.causes.insert(error.to_string());
                        // An overlapping chunk may have its records, so the gap is recorded at the end.
                        continue;
                    }
                };
            new_losses.retain(|new| losses.iter().all(|loss| loss.records != new.records));
            if !new_losses.is_empty() {
                losses.extend(new_losses);
                return ControlFlow::Break(());
            }
            self.skip_to(key.previous);
            records.retain(|(sequence, record)| {
                *sequence > self.last_sequence
                    && end.end_sequences.get(&record.name).is_none_or(|end| sequence < end)
            });
            self.load_databases(records.iter().map(|(_, record)| record.name.clone()).collect())
                .await;
            for (sequence, record) in records {
                let is_late = end.time_ms.is_some_and(|time_ms| record.unix_time_ms > time_ms);
                // A record that follows a repair needs the repaired state, whatever the clock of that repair said.
                let is_needed = |loss: &&mut RecordedLoss| {
                    !is_late
                        && loss.records.last_sequence < sequence
                        && end.time_ms.is_some_and(|time_ms| time_ms < loss.time_ms)
                };
                if let Some(loss) = losses.iter_mut().find(is_needed) {
                    loss.time_ms = 0;
                    return ControlFlow::Break(());
                }
                self.apply_record(source, sequence, record, is_late);
                tokio::task::coop::consume_budget().await;
            }
            self.last_sequence = self.last_sequence.max(key.last);
        }
        self.skip_to(keys.iter().map(|key| key.last).max().unwrap_or_default());
        ControlFlow::Continue(())
    }

    /// Continues after `sequence`. As after a repair, the databases without a missing record are not affected.
    pub fn skip_to(&mut self, sequence: Sequence) {
        if self.last_sequence < sequence {
            let previous = std::mem::replace(&mut self.last_sequence, sequence);
            self.gaps
                .extend((!self.has_passed_time).then_some(ChunkKey { previous, last: sequence }));
        }
    }

    /// Loads those of `names` that exist, and freezes those in an unreadable block of the catalog.
    pub async fn load_databases(&mut self, mut names: BTreeSet<DatabaseName>) {
        names.retain(|name| self.frozen_names.get(name) != Some(&FreezeCause::UnreadableEntry));
        if self.contents.load_databases(&self.packs, Some(names.clone())).await.is_ok() {
            return;
        }
        for name in names {
            let load = self.contents.load_databases(&self.packs, Some([name.clone()].into()));
            if let Err(error) = load.await {
                self.problems.causes.insert(error.to_string());
                self.problems.incomplete_databases.insert(name.clone());
                self.frozen_names.insert(name, FreezeCause::UnreadableEntry);
            }
        }
    }

    /// Loads all databases but those in unreadable blocks of the catalog.
    pub async fn load_all_databases(&mut self) {
        if self.contents.load_databases(&self.packs, None).await.is_ok() {
            return;
        }
        let blocks = &self.base.catalog.blocks;
        for (index, block) in blocks.iter().enumerate() {
            let result = self.contents.load_blocks(&self.packs, vec![index], |_| true).await;
            if let Err(error) = result {
                let name = &block.first_name;
                self.problems.has_gap = true;
                self.problems
                    .causes
                    .insert(format!("{error}, which has the idle databases from {name} on"));
            }
        }
    }

    fn apply_record(
        &mut self,
        source: &ShardSource<'_>,
        sequence: Sequence,
        record: Record,
        is_late: bool,
    ) {
        self.has_passed_time |= is_late;
        let freeze_cause = self.frozen_names.get(&record.name).copied();
        if self.lost_records.iter().any(|lost| self.contents.is_given_up(lost, sequence, &record))
            || freeze_cause == Some(FreezeCause::UnreadableEntry)
        {
            return;
        }
        let (name, lineage) = (record.name.clone(), record.database_id.get_lineage());
        if let Change::Configure { settings } | Change::Undelete { settings, .. } = record.change {
            self.settings.insert(lineage, settings);
        }
        let is_creation = matches!(record.change, Change::Create { .. } | Change::Undelete { .. });
        if is_creation {
            self.created_lineages.insert(name.clone(), lineage);
        }
        let conflict = self.contents.find_conflict(&record);
        let missing_pack = list_named_packs(&record).find(|(id, _)| !source.packs.contains_key(id));
        let obstacle = match record.change {
            Change::Unchanged | Change::Copied(_) => return,
            Change::Configure { .. } | Change::Usage { .. } | Change::Sync { .. } => {
                if is_late || conflict.is_some() {
                    return;
                }
                None
            }
            _ if is_late => {
                self.frozen_names.entry(name).or_insert(FreezeCause::LaterCommit);
                return;
            }
            Change::Delete
                if conflict.is_none() || !self.contents.databases.contains_key(&name) =>
            {
                self.frozen_names.remove(&name);
                self.problems.incomplete_databases.remove(&name);
                self.problems.pending_databases.remove(&name);
                if conflict.is_some() {
                    return;
                }
                None
            }
            _ if freeze_cause == Some(FreezeCause::MissingCommit) => return,
            _ if freeze_cause.is_some() => {
                Some("the nodes' clocks ran backwards across the timestamp".to_owned())
            }
            _ => conflict.map(str::to_owned).or(missing_pack.map(|(id, _)| {
                ObjectError::Missing(format_pack_key(source.shard, id)).to_string()
            })),
        };
        let time_ms = record.unix_time_ms;
        if let Some(cause) = obstacle.or_else(|| self.change_contents(sequence, record).err()) {
            if source.is_required(sequence, Some(time_ms)) {
                self.problems
                    .causes
                    .insert(format!("record {:#x} for database {name}: {cause}", sequence.0));
                self.problems.incomplete_databases.insert(name.clone());
            } else if is_creation {
                self.problems.pending_databases.insert(name.clone());
            }
            self.frozen_names.insert(name, FreezeCause::MissingCommit);
        }
    }

    fn change_contents(&mut self, sequence: Sequence, record: Record) -> Result<(), String> {
        // Skipped records would shift the sequence numbers of the deletions.
        self.contents.sequence = sequence - 1;
        let record = Record { receipt: None, ..record };
        let replay_bytes = self.contents.compute_replay_bytes(&record);
        let mut charge = self.contents.account.force_charge(Kind::Inherited, replay_bytes);
        let result = self.contents.apply_record(&self.packs, record, 0, Some(&mut charge));
        result.map_err(|error| error.to_string())
    }
}

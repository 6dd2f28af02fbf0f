//! Applies the archived records of a shard to one of its bases.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flotilla_budget::{Kind, WriteBudget};
use flotilla_format::archive::{ArchiveBase, ArchiveChunk, BaseKey, ChunkKey};
use flotilla_format::{
    Change, DatabaseName, DatabaseSettings, Lineage, Manifest, PackId, Record, Sequence, ShardId,
};
use flotilla_pages::{PackSet, PageError, PageStore};
use flotilla_store::{ObjectError, Store};
use futures::{Stream, StreamExt, stream};

use super::chunks::get_named_layers;
use crate::contents::ShardContents;

const MAX_CONCURRENT_READS: usize = 8;
/// A chunk whose records are all this much later than a time is followed by none with an earlier record.
const MAX_LOGGING_DELAY_MS: u64 = 2000;

/// The state of a new shard, which is not stored. A first snapshot can precede the first base.
pub(super) const EMPTY_BASE: BaseKey =
    BaseKey { version: 0, checkpoint: Sequence::ZERO, time_ms: 0 };

pub(super) struct Replay {
    pub base: Manifest,
    pub packs: PackSet,
    pub contents: ShardContents,
    /// The databases that take no further commit: one is after the time, or names a pack that the archive lacks.
    frozen_names: BTreeSet<DatabaseName>,
    /// The last that a record has given each lineage.
    pub settings: BTreeMap<Lineage, DatabaseSettings>,
    pub last_sequence: Sequence,
    pub has_passed_time: bool,
    pub has_missing_pack: bool,
}

/// The listed objects of one shard.
#[derive(Clone)]
pub(super) struct ShardSource<'a> {
    pub archive: &'a Store,
    /// It reads `archive`.
    pub page_store: &'a Arc<PageStore>,
    pub shard: ShardId,
    pub bases: Vec<BaseKey>,
    /// Those after the earliest base that is replayed.
    pub chunks: Vec<ChunkKey>,
    pub packs: BTreeMap<PackId, u64>,
}

impl ShardSource<'_> {
    pub async fn read_base(&self, key: BaseKey) -> Result<ArchiveBase, ObjectError> {
        Ok(self.archive.read_value(&key.format_key(self.shard)).await?.value)
    }

    pub fn read_bases(
        &self,
        keys: Vec<BaseKey>,
    ) -> impl Stream<Item = Result<ArchiveBase, ObjectError>> + Send {
        stream::iter(keys).map(|key| self.read_base(key)).buffered(MAX_CONCURRENT_READS)
    }

    /// Applies the records up to the Unix time `time_ms`. A name in `end_sequences` ends before that record.
    pub async fn replay_base(
        &self,
        key: BaseKey,
        time_ms: Option<u64>,
        end_sequences: &BTreeMap<DatabaseName, Sequence>,
    ) -> Result<Replay, PageError> {
        let base = match key {
            EMPTY_BASE => Manifest::default(),
            _ => self.read_base(key).await?.manifest,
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
        let mut reads = reads.buffered(MAX_CONCURRENT_READS);
        while let Some((last_sequence, chunk)) = reads.next().await {
            let is_new = |sequence: Sequence| {
                sequence > replay.last_sequence && replay.base.lost.skip_from(sequence) == sequence
            };
            let mut records = Vec::new();
            for (sequence, bytes) in chunk?.value.0.iter().filter(|(sequence, _)| is_new(*sequence))
            {
                let record = Record::decode(bytes)?;
                if end_sequences.get(&record.name).is_none_or(|end| sequence < end) {
                    records.push((*sequence, record));
                }
            }
            let is_later = |(_, record): &(_, Record)| {
                time_ms.is_some_and(|time_ms| record.unix_time_ms > time_ms + MAX_LOGGING_DELAY_MS)
            };
            if !records.is_empty() && records.iter().all(is_later) {
                replay.has_passed_time = true;
                break;
            }
            let names = records.iter().map(|(_, record)| record.name.clone()).collect();
            replay.contents.load_databases(&replay.packs, Some(names)).await?;
            for (sequence, record) in records {
                let has_packs = get_named_layers(&record.change)
                    .iter()
                    .all(|layer| self.packs.contains_key(&layer.pack));
                // Skipped records would shift the sequence numbers of the deletions.
                replay.contents.sequence = sequence - 1;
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
            Change::Configure { .. }
            | Change::Usage { .. }
            | Change::Sync { .. }
            | Change::Delete
                if is_applicable => {}
            Change::Configure { .. } | Change::Usage { .. } | Change::Sync { .. } => return Ok(()),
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
}

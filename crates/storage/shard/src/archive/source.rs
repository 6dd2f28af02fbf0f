//! Selects the base and the chunks from which a shard is recovered, and reports what the archive lacks.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_format::archive::{
    ArchiveBase, BaseKey, ChunkEnd, ChunkKey, RecordedLoss, ShardProblems, ShardProgress,
    format_divergence_key,
};
use flotilla_format::{DatabaseName, Manifest, PackId, Sequence, ShardId};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::ObjectError;
use futures::{Stream, StreamExt, stream};

use super::replay::{Replay, ReplayEnd};
use super::{Recovery, RecoveryError, list_bases_and_divergence, list_chunks, list_packs};

pub(super) const MAX_CONCURRENT_READS: usize = 8;
/// A replay starts at most this many bases before the one that it would use without damage.
const MAX_BASE_ATTEMPTS: usize = 32;

/// The listed objects of one shard.
pub(super) struct ShardSource<'a> {
    pub recovery: &'a Recovery,
    pub shard: ShardId,
    pub bases: Vec<BaseKey>,
    pub packs: BTreeMap<PackId, u64>,
    /// No replay starts from a base with one of these.
    damaged_packs: &'a BTreeSet<PackId>,
    is_diverged: bool,
    progress: Option<ShardProgress>,
    /// No later record was acknowledged before the complete time. `None` if no report has it.
    required_sequence: Option<Sequence>,
}

impl<'a> ShardSource<'a> {
    pub async fn list_objects(
        recovery: &'a Recovery,
        shard: ShardId,
        damaged_packs: &'a BTreeSet<PackId>,
    ) -> Self {
        // In this order, since the packs of a base precede it.
        let (bases, is_diverged) = list_bases_and_divergence(&recovery.archive, shard).await;
        let packs = list_packs(&recovery.archive, shard).await;
        let progress = recovery.progress.0.get(&shard).copied();
        let required_sequence = progress.and_then(|ShardProgress { complete, chunks }| {
            let end = chunks.map(|chunks| if recovery.uses_chunk_time { chunks } else { complete });
            end.map(|end| end.sequence).filter(|_| !is_mutated(Mutation::InferArchiveEnd))
        });
        Self {
            recovery,
            shard,
            bases,
            packs,
            damaged_packs,
            is_diverged,
            progress,
            required_sequence,
        }
    }

    pub async fn read_base(&self, key: BaseKey) -> Result<ArchiveBase, ObjectError> {
        Ok(self.recovery.archive.read_value(&key.format_key(self.shard)).await?.value)
    }

    pub fn read_bases(
        &self,
        keys: Vec<BaseKey>,
    ) -> impl Stream<Item = Result<ArchiveBase, ObjectError>> + Send {
        stream::iter(keys).map(|key| self.read_base(key)).buffered(MAX_CONCURRENT_READS)
    }

    /// Returns whether the complete time needs record `sequence`, which has `record_time_ms` if that is known.
    pub fn is_required(&self, sequence: Sequence, record_time_ms: Option<u64>) -> bool {
        match (self.required_sequence, record_time_ms) {
            (Some(required_sequence), _) => sequence <= required_sequence,
            (None, Some(time_ms)) => Some(time_ms) < self.recovery.complete_time_ms,
            (None, None) => true,
        }
    }

    /// Returns the state at the Unix time `time_ms`, or the latest one.
    pub async fn replay_until(&self, time_ms: Option<u64>) -> Result<Replay, RecoveryError> {
        let is_earlier = |base: &&BaseKey| time_ms.is_none_or(|time_ms| base.time_ms <= time_ms);
        let earlier_count = self.bases.iter().take_while(is_earlier).count();
        let end = ReplayEnd { time_ms, ..ReplayEnd::default() };
        let mut replay = self.replay_from(earlier_count, end).await?;
        if self.is_diverged && time_ms.is_none() {
            let key = format_divergence_key(self.shard);
            replay.problems.has_gap = true;
            replay.problems.causes.insert(format!(
                "object {key} shows that the main bucket was put back from a copy, whose later changes are not archived"
            ));
        }
        Ok(replay)
    }

    /// Returns the index of a base that was written after `time_ms`, or an invalid one. It does not trust the time of
    /// one base, whose clock may have been ahead.
    fn find_later_base(&self, time_ms: u64) -> usize {
        let (mut first_later_index, mut min_time_ms) = (self.bases.len(), u64::MAX);
        for (index, base) in self.bases.iter().enumerate().rev() {
            if base.time_ms <= time_ms {
                break;
            } else if base.time_ms <= min_time_ms {
                (first_later_index, min_time_ms) = (index, base.time_ms);
            }
        }
        first_later_index + 1
    }

    /// Returns the state before the records `end_sequences`, which the first `earlier_count` bases precede.
    pub async fn replay_before_deletions(
        &self,
        earlier_count: usize,
        end_sequences: BTreeMap<DatabaseName, Sequence>,
    ) -> Result<Replay, RecoveryError> {
        let last_sequence = end_sequences.values().max().copied();
        let end = ReplayEnd { time_ms: None, last_sequence, end_sequences };
        self.replay_from(earlier_count, end).await
    }

    /// Replays from the last usable one of the first `earlier_count` bases.
    async fn replay_from(
        &self,
        earlier_count: usize,
        mut end: ReplayEnd,
    ) -> Result<Replay, RecoveryError> {
        let (mut errors, mut losses, mut chunk_ends) = (Vec::new(), Vec::new(), Vec::new());
        chunk_ends.extend(self.progress.iter().flat_map(|progress| {
            progress.chunks.into_iter().flat_map(|chunks| [chunks, progress.complete])
        }));
        let mut add_evidence = |base: &ArchiveBase, losses: &mut Vec<_>| {
            losses.extend(RecordedLoss::new(&base.manifest.lost, base.manifest.rollback_time_ms));
            chunk_ends.push(base.chunk_end);
        };
        let later_index = end.time_ms.map_or(0, |time_ms| self.find_later_base(time_ms));
        for (index, key) in self.bases.iter().enumerate().skip(earlier_count) {
            let Ok(base) = self.read_base(*key).await.map_err(|error| errors.push(error)) else {
                continue;
            };
            add_evidence(&base, &mut losses);
            // The checkpoint of a base can be much earlier than its time.
            if (index >= later_index || is_mutated(Mutation::TrustOneBaseTime))
                && end.time_ms.is_some_and(|time_ms| time_ms <= base.chunk_end.time_ms)
            {
                end.last_sequence = Some(base.chunk_end.sequence);
            }
            if end.last_sequence.is_some() {
                break;
            }
        }
        let end = &end;
        let (mut keys, mut replay) = (self.bases[..earlier_count].iter().rev(), None);
        let mut late_base = None;
        for key in keys.by_ref().take(MAX_BASE_ATTEMPTS) {
            let base = match self.read_base(*key).await {
                Ok(base) => base,
                Err(error) => {
                    errors.push(error);
                    continue;
                }
            };
            add_evidence(&base, &mut losses);
            if self.damaged_packs.iter().any(|id| base.manifest.has_pack(*id)) {
                continue;
            }
            let late_names = list_late_databases(&base, end.time_ms);
            if late_names.is_empty() {
                replay = self.replay_base(base.manifest, &mut losses, end).await;
            } else {
                late_base.get_or_insert((*key, base.manifest, late_names));
            }
            if replay.is_some() {
                break;
            }
        }
        if replay.is_none() && keys.next().is_none() {
            replay = self.replay_new_shard(&mut losses, end).await;
        }
        // One commit by a fast clock makes its database late in every base until that time.
        if let Some((key, manifest, late_names)) = late_base.filter(|_| replay.is_none()) {
            replay = self.replay_base(manifest, &mut losses, end).await;
            if let Some(Replay { problems, .. }) = &mut replay {
                let describe_cause = |name| {
                    let key = key.format_key(self.shard);
                    format!(
                        "object {key} precedes the timestamp, but has a later change of database {name}, so a node's clock was wrong"
                    )
                };
                problems.causes.extend(late_names.iter().map(describe_cause));
                problems.incomplete_databases.extend(late_names);
            }
        }
        let Some(mut replay) = replay else {
            return Err(match (errors.pop(), self.bases.first()) {
                (Some(error), _) if earlier_count > 0 => error.into(),
                (_, Some(first)) if end.time_ms.is_some() => {
                    RecoveryError::TooEarly { start_time_ms: first.time_ms }
                }
                _ => RecoveryError::NoBase(self.shard),
            });
        };
        replay.problems.causes.extend(errors.iter().map(ToString::to_string));
        self.report_gaps(&mut replay, &chunk_ends, end);
        Ok(replay)
    }

    async fn replay_base(
        &self,
        base: Manifest,
        losses: &mut Vec<RecordedLoss>,
        end: &ReplayEnd,
    ) -> Option<Replay> {
        let chunks = list_chunks(&self.recovery.archive, self.shard, base.checkpoint).await;
        Replay::replay_chunks(self, base, chunks, losses, end).await
    }

    /// The state of a new shard is not stored, and a first snapshot can precede the first base.
    async fn replay_new_shard(
        &self,
        losses: &mut Vec<RecordedLoss>,
        end: &ReplayEnd,
    ) -> Option<Replay> {
        let chunks = list_chunks(&self.recovery.archive, self.shard, Sequence::ZERO).await;
        let first_sequence = self.bases.first().map(|base| base.checkpoint);
        let chunk_sequence = self.progress.and_then(|progress| Some(progress.chunks?.sequence));
        if first_sequence.or(chunk_sequence) != Some(Sequence::ZERO)
            && ChunkKey::select_contiguous(&chunks, Sequence::ZERO).is_empty()
        {
            return None;
        }
        Replay::replay_chunks(self, Manifest::default(), chunks, losses, end).await
    }

    /// Reports the missing records, unless they are known to follow the time.
    fn report_gaps(&self, replay: &mut Replay, chunk_ends: &[ChunkEnd], end: &ReplayEnd) {
        let listed_sequence = self.bases.last().map(|base| base.checkpoint).unwrap_or_default();
        let last_sequence = self.required_sequence.unwrap_or(listed_sequence);
        replay.skip_to(end.last_sequence.map_or(last_sequence, |end| end.min(last_sequence)));
        let ShardProblems { has_gap, causes, .. } = &mut replay.problems;
        for gap in replay.gaps.iter().filter(|gap| self.is_required(gap.previous + 1, None)) {
            let follows_time = |chunk_end: &ChunkEnd| {
                chunk_end.sequence <= gap.previous
                    && end.time_ms.is_some_and(|time_ms| time_ms <= chunk_end.time_ms)
            };
            if !chunk_ends.iter().any(follows_time) {
                let (prefix, first) = (ChunkKey::format_prefix(self.shard), gap.previous + 1);
                *has_gap = true;
                causes.insert(format!(
                    "no intact object in {prefix} has the records {:#x} to {:#x}",
                    first.0, gap.last.0
                ));
            }
        }
    }
}

/// Returns those with a change after `time_ms`. The clock of the base's writer may have been behind those of earlier
/// owners.
fn list_late_databases(base: &ArchiveBase, time_ms: Option<u64>) -> BTreeSet<DatabaseName> {
    let commits =
        base.manifest.databases.iter().map(|entry| (&entry.name, entry.metadata.last_commit_at_ms));
    let changes =
        commits.chain(base.deletions.iter().map(|event| (&event.name, event.unix_time_ms)));
    let late_changes =
        changes.filter(|(_, change_ms)| time_ms.is_some_and(|time_ms| *change_ms > time_ms));
    late_changes.map(|(name, _)| name.clone()).collect()
}

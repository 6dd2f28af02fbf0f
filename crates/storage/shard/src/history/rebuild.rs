//! Rebuilds an earlier version of one database from the base of a step and a prefix of its records.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use flotilla_budget::{Kind, WriteBudget};
use flotilla_format::{
    Change, DatabaseId, DatabaseName, HistoryRef, HistoryStep, IncarnationId, LogEntry,
    LostRecords, Manifest, Record, Sequence, StepLocation,
};
use flotilla_log::{LogReaders, read_log_tail, read_record_bytes, read_retained_entries};
use flotilla_pages::{PackReference, PackSet, PageError, Version};
use futures::{StreamExt, stream};

use super::{HistoryError, create_step_search};
use crate::Shard;
use crate::contents::ShardContents;

/// A commit gets its time before its upload, so its record can be in the step after the one with that time.
const MAX_LOGGING_DELAY: Duration = Duration::from_secs(2);
/// A blob shows its database only once all of it has been read.
const MAX_CONCURRENT_BLOBS: usize = 4;

#[derive(Clone, Copy, Debug)]
pub enum HistoryPoint {
    /// Before the database's first commit with a later Unix time, in milliseconds.
    Time(u64),
    /// Before this record.
    Record(Sequence),
}

pub struct EarlierVersion {
    pub version: Arc<Version>,
    /// Those that the owner still has. The others stay until their step expires.
    _packs: Vec<PackReference>,
}

/// The state of one database name.
struct Replay<'a> {
    name: &'a DatabaseName,
    point: HistoryPoint,
    /// Not the shard's own, whose entries decide what is deleted.
    packs: PackSet,
    contents: ShardContents,
}

impl HistoryPoint {
    fn is_before_end_of(self, step: &HistoryRef<StepLocation>) -> bool {
        match self {
            Self::Time(time_ms) => time_ms < step.end_time_ms,
            Self::Record(sequence) => sequence <= step.target.last_sequence,
        }
    }

    fn is_before_record(self, sequence: Sequence, record: &Record) -> bool {
        match (self, &record.change) {
            (Self::Record(end), _) => end <= sequence,
            (
                Self::Time(_),
                Change::Configure { .. }
                | Change::Unchanged
                | Change::Usage { .. }
                | Change::Sync { .. },
            ) => false,
            (Self::Time(time_ms), _) => time_ms < record.unix_time_ms,
        }
    }
}

impl Replay<'_> {
    fn apply_record(
        &mut self,
        sequence: Sequence,
        record: Record,
        lost: &LostRecords,
    ) -> Result<ControlFlow<()>, PageError> {
        if record.name == *self.name && self.point.is_before_record(sequence, &record) {
            return Ok(ControlFlow::Break(()));
        }
        let is_dropped =
            || sequence <= lost.last_sequence && self.contents.find_conflict(&record).is_some();
        if record.name == *self.name && !is_dropped() {
            let record = Record { receipt: None, ..record };
            let bytes = self.contents.compute_replay_bytes(&record);
            let mut charge = self.contents.account.force_charge(Kind::Inherited, bytes);
            self.contents.apply_record(&self.packs, record, 0, Some(&mut charge))?;
        }
        Ok(ControlFlow::Continue(()))
    }
}

impl Shard {
    /// Returns the durable version at `point` of the database that has the lineage of `id`. The caller has checked that
    /// `point` is not before `get_history_start_ms`. Call it on `Pool::Background`.
    pub async fn rebuild_version(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        point: HistoryPoint,
    ) -> Result<EarlierVersion, HistoryError> {
        let mut open_packs = self.packs.open_all_packs();
        let (manifest, last_sequence) = {
            let state = self.lock_if_serving()?;
            (self.get_manifest(), state.contents.sequence)
        };
        self.wait_until_durable().await;
        let search = create_step_search(&self.context.store, self.id);
        // The records after the checkpoint form a last step, which has no reference.
        let read_step = async |previous_number: u64| {
            let is_match = |step: &HistoryRef<_>| {
                step.number > previous_number && point.is_before_end_of(step)
            };
            Ok::<_, HistoryError>(
                match search.find_first(&manifest.history.steps, is_match).await {
                    Ok(Some((reference, step))) => (Some(reference), step),
                    Ok(None) => (None, Arc::new(self.describe_step(&manifest, last_sequence))),
                    Err(unreadable) => return Err(unreadable.error.into()),
                },
            )
        };
        let (mut reference, mut step) = read_step(0).await?;
        let mut replay = self.load_base(name, point, &step).await?;
        while self.replay_step(&mut replay, &step).await?.is_continue()
            && let (Some(HistoryRef { number, end_time_ms, .. }), HistoryPoint::Time(time_ms)) =
                (reference, point)
            && Duration::from_millis(end_time_ms - time_ms) < MAX_LOGGING_DELAY
        {
            (reference, step) = read_step(number).await?;
        }
        let database = replay.contents.databases.get(name);
        let database =
            database.filter(|database| database.metadata.id.get_lineage() == id.get_lineage());
        let version = database.ok_or(HistoryError::Absent)?.get_logged_version().clone();
        let packs =
            version.layers.iter().filter_map(|layer| open_packs.remove(&layer.reference.pack));
        Ok(EarlierVersion { _packs: packs.collect(), version })
    }

    async fn load_base<'a>(
        &self,
        name: &'a DatabaseName,
        point: HistoryPoint,
        step: &HistoryStep,
    ) -> Result<Replay<'a>, HistoryError> {
        let databases =
            step.databases.iter().filter(|entry| entry.name == *name).cloned().collect();
        let base = Manifest {
            checkpoint: step.checkpoint,
            databases,
            catalog: step.catalog.clone(),
            ..Manifest::default()
        };
        let packs = PackSet::new(self.id, self.context.page_store.clone());
        let mut contents = ShardContents::load_snapshot(&packs, &WriteBudget::new(u64::MAX), &base);
        contents.load_databases(&packs, Some([name.clone()].into())).await?;
        // Clocks that differ can put the start of a history before its first base.
        let last_commit_ms =
            contents.databases.get(name).map_or(0, |database| database.metadata.last_commit_at_ms);
        match point {
            HistoryPoint::Time(time_ms) if time_ms < last_commit_ms => {
                Err(HistoryError::Incomplete("the history begins with a later commit".to_owned()))
            }
            _ => Ok(Replay { name, point, packs, contents }),
        }
    }

    /// Breaks once it has reached the point of `replay`.
    async fn replay_step(
        &self,
        replay: &mut Replay<'_>,
        step: &HistoryStep,
    ) -> Result<ControlFlow<()>, HistoryError> {
        let (store, mut known_sequence) = (&self.context.store, step.checkpoint);
        for &(incarnation, last_sequence) in &step.logs {
            let entries =
                self.read_log_range(incarnation, known_sequence, last_sequence, &step.lost).await?;
            known_sequence = last_sequence;
            let reads = stream::iter(entries.into_values()).map(|entry| async move {
                (entry.sequence, read_record_bytes(store, &entry.payload).await)
            });
            let mut reads = reads.buffered(MAX_CONCURRENT_BLOBS);
            while let Some((sequence, bytes)) = reads.next().await {
                let record = Record::decode(&bytes?).map_err(PageError::from)?;
                if replay.apply_record(sequence, record, &step.lost)?.is_break() {
                    return Ok(ControlFlow::Break(()));
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Returns all records after `known_sequence` up to `last_sequence` that are not `lost`.
    pub(crate) async fn read_log_range(
        &self,
        incarnation: IncarnationId,
        known_sequence: Sequence,
        last_sequence: Sequence,
        lost: &LostRecords,
    ) -> Result<BTreeMap<Sequence, LogEntry>, HistoryError> {
        let store = &self.context.store;
        let find_missing = |entries: &BTreeMap<Sequence, LogEntry>| {
            let get_next = |sequence: Sequence| {
                Some(lost.skip_from(sequence.saturating_add(1)))
                    .filter(|next| *next <= last_sequence)
            };
            std::iter::successors(get_next(known_sequence), |sequence| get_next(*sequence))
                .find(|sequence| !entries.contains_key(sequence))
        };
        let sequences = known_sequence + 1..=last_sequence;
        let (mut entries, mut error) =
            read_retained_entries(store, incarnation, self.id, sequences).await;
        // The latest records of a log that is not sealed are in its slots, or have reached a segment since.
        if let Some(first_missing) = find_missing(&entries) {
            let tail = if incarnation == self.context.incarnation {
                let log = self.context.log.locate_records(self.id, last_sequence);
                let reader = LogReaders::new(store.clone()).open_reader(incarnation);
                reader.read_entries(self.id, first_missing - 1, &log, lost).await.0
            } else {
                read_log_tail(store, incarnation).await?.1
            };
            let sequences = first_missing..=last_sequence;
            let tail = tail
                .into_iter()
                .filter(|entry| entry.shard == self.id && sequences.contains(&entry.sequence));
            entries.extend(tail.map(|entry| (entry.sequence, entry)));
        }
        if let Some(first_missing) = find_missing(&entries) {
            let later_entries;
            (later_entries, error) =
                read_retained_entries(store, incarnation, self.id, first_missing..=last_sequence)
                    .await;
            entries.extend(later_entries);
        }
        entries.retain(|sequence, _| lost.skip_from(*sequence) == *sequence);
        let Some(sequence) = find_missing(&entries) else { return Ok(entries) };
        let cause = format!(
            "the log of incarnation {incarnation} lacks record {sequence} of shard {}",
            self.id
        );
        Err(error.map_or(HistoryError::Incomplete(cause), HistoryError::from))
    }
}

//! Rebuilds an earlier version of one database from the base of a step and a prefix of its records.
//!
//! Only the database's own records and bases decide where it ends. The end time of a step is a bound on its records,
//! which a slow snapshot or a wrong clock can make much too late.

use std::ops::ControlFlow;
use std::sync::Arc;

use flotilla_budget::{Kind, WriteBudget};
use flotilla_format::{
    Change, DatabaseId, DatabaseName, DeletionEvent, HistoryRef, HistoryStep, Lineage, Manifest,
    Record, Sequence, StepLocation, TimeReversals,
};
use flotilla_pages::{PackReference, PackSet, PageError, Version};
use flotilla_runtime::mutation::{Mutation, is_mutated};

use super::HistoryError;
use super::chain::StepChain;
use crate::Shard;
use crate::contents::ShardContents;
use crate::database::Database;

/// Most databases have their next commit soon, so the search for it begins with small distances.
const SEARCH_GROWTH_FACTOR: u64 = 8;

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

/// The lineage of one database in a history.
struct Rebuild<'a> {
    chain: StepChain<'a>,
    name: &'a DatabaseName,
    lineage: Lineage,
}

/// The state of that database, from the base of `step` on.
struct Replay {
    step_number: u64,
    step: Arc<HistoryStep>,
    /// Not the shard's own, whose entries decide what is deleted.
    packs: PackSet,
    contents: ShardContents,
    /// The records that have not been visited were not acknowledged before this Unix time.
    max_time_ms: u64,
}

impl Rebuild<'_> {
    fn is_own_record(&self, record: &Record) -> bool {
        record.name == *self.name && record.database_id.get_lineage() == self.lineage
    }

    async fn load_base(
        &self,
        is_match: impl Fn(&HistoryRef<StepLocation>) -> bool,
    ) -> Result<Replay, HistoryError> {
        let (step_number, step) = self.chain.find_step(is_match).await?;
        let databases =
            step.databases.iter().filter(|entry| entry.name == *self.name).cloned().collect();
        let base = Manifest {
            checkpoint: step.checkpoint,
            databases,
            catalog: step.catalog.clone(),
            ..Manifest::default()
        };
        let shard = self.chain.shard;
        let packs = PackSet::new(shard.id, shard.context.page_store.clone());
        let mut contents = ShardContents::load_snapshot(&packs, &WriteBudget::new(u64::MAX), &base);
        contents.load_databases(&packs, Some([self.name.clone()].into())).await?;
        contents.databases.retain(|_, database| database.metadata.id.get_lineage() == self.lineage);
        Ok(Replay { step_number, max_time_ms: step.start_time_ms, step, packs, contents })
    }

    fn get_database<'a>(&self, replay: &'a Replay) -> Option<&'a Database> {
        replay.contents.databases.get(self.name)
    }

    fn get_version(&self, replay: &Replay) -> Option<Arc<Version>> {
        Some(self.get_database(replay)?.get_logged_version().clone())
    }

    /// Applies the database's records before the first that `is_end`, which it returns. See `visit_records` for the
    /// errors.
    async fn replay_until(
        &self,
        Replay { step, packs, contents, max_time_ms, .. }: &mut Replay,
        is_end: impl Fn(Sequence, &Record) -> bool,
    ) -> Result<Result<Option<(Sequence, Record)>, HistoryError>, PageError> {
        let apply_record = |sequence, record: Record| {
            if record.change.is_timed() {
                *max_time_ms = record.unix_time_ms.max(*max_time_ms);
            }
            if !self.is_own_record(&record) {
                return Ok(ControlFlow::Continue(()));
            } else if is_end(sequence, &record) {
                return Ok(ControlFlow::Break((sequence, record)));
            }
            if !contents.is_given_up(&step.lost, sequence, &record) {
                let record = Record { receipt: None, ..record };
                let bytes = contents.compute_replay_bytes(&record);
                let mut charge = contents.account.force_charge(Kind::Inherited, bytes);
                contents.apply_record(packs, record, 0, Some(&mut charge))?;
            }
            Ok(ControlFlow::Continue(()))
        };
        self.chain.visit_records(step, apply_record).await
    }

    async fn rebuild_before_record(
        &self,
        end_sequence: Sequence,
    ) -> Result<Option<Arc<Version>>, HistoryError> {
        let mut replay = self.load_base(|step| end_sequence <= step.target.last_sequence).await?;
        let result = self.replay_until(&mut replay, |sequence, _| end_sequence <= sequence).await?;
        let version = self.get_version(&replay);
        if let Err(error) = result {
            let start_time_ms = self.chain.manifest.history.start_time_ms;
            let event =
                self.find_event(start_time_ms, |event| event.sequence == end_sequence).await?;
            let identities = event.zip(version.as_ref()).map(|(event, version)| {
                (event.metadata.id, event.transaction_id)
                    == (version.database_id, version.transaction_id)
            });
            identities.filter(|is_equal| *is_equal).ok_or(error)?;
        }
        Ok(version)
    }

    /// Returns whether the unreadable records of the step of `replay` have no change of the database up to `time_ms`.
    /// A log bucket may have been lost with records that only a snapshot had passed.
    async fn is_gap_harmless(&self, replay: &Replay, time_ms: u64) -> bool {
        if replay.max_time_ms > time_ms {
            return true;
        }
        let (Some(version), true) =
            (self.get_version(replay), replay.step_number < self.chain.last_number)
        else {
            return false;
        };
        let next = self.load_base(|step| replay.step_number < step.number).await;
        let next = next.as_ref().ok().and_then(|next| self.get_database(next));
        next.is_some_and(|next| {
            next.metadata.id == version.database_id
                && next.metadata.last_commit_at_ms > time_ms
                && next.stored.transaction_id == version.transaction_id + 1
        })
    }

    /// Returns the first deletion or undelete after `time_ms` that a snapshot has, and that `is_match`.
    async fn find_event(
        &self,
        time_ms: u64,
        is_match: impl Fn(&DeletionEvent) -> bool,
    ) -> Result<Option<DeletionEvent>, HistoryError> {
        let mut found = None;
        let find_event = |events: &[DeletionEvent]| {
            let mut events = events.iter().filter(|event| {
                event.metadata.id.get_lineage() == self.lineage
                    && event.unix_time_ms > time_ms
                    && is_match(event)
            });
            found = found.take().or_else(|| events.next().cloned());
        };
        let StepChain { shard, manifest, .. } = &self.chain;
        shard.visit_stored_events(manifest, |step| step.end_time_ms > time_ms, find_event).await?;
        Ok(found)
    }

    /// Returns whether the base of `replay` has a change after `time_ms`. `event` is its first later deletion or undelete.
    fn is_later_base(&self, replay: &Replay, time_ms: u64, event: Option<Sequence>) -> bool {
        event.is_some_and(|sequence| sequence <= replay.step.checkpoint)
            || (self.get_database(replay))
                .is_some_and(|database| database.metadata.last_commit_at_ms > time_ms)
    }

    /// Replays the last step whose base has no change of the database after `time_ms`.
    async fn rebuild_at_time(
        &self,
        time_ms: u64,
        reversals: &TimeReversals,
    ) -> Result<Option<Arc<Version>>, HistoryError> {
        let event = self.find_event(time_ms, |_| true).await?.map(|event| event.sequence);
        let mut replay = self.load_base(|step| time_ms < step.end_time_ms).await?;
        if self.is_later_base(&replay, time_ms, event) {
            // Clocks that differ can put the start of a history before its first base.
            return Err(HistoryError::Incomplete("it begins with a later commit".to_owned()));
        }
        let (mut end_number, mut end_error, mut distance) = (self.chain.last_number + 1, None, 1);
        let mut base_versions = Vec::from_iter(self.get_version(&replay));
        while replay.step_number + 1 < end_number && !is_mutated(Mutation::EndReplayAtStepTime) {
            let number = replay.step_number + distance.min((end_number - replay.step_number) / 2);
            match self.load_base(|step| number <= step.number).await {
                Ok(base) if !self.is_later_base(&base, time_ms, event) => {
                    base_versions.extend(self.get_version(&base));
                    (replay, distance) = (base, distance.saturating_mul(SEARCH_GROWTH_FACTOR));
                }
                // Damage after the database's next record does not matter.
                result => (end_number, end_error) = (number, result.err()),
            }
        }
        let is_end = |_, record: &Record| record.change.is_timed() && record.unix_time_ms > time_ms;
        match self.replay_until(&mut replay, is_end).await? {
            Ok(Some((sequence, record))) => {
                self.check_reversals(time_ms, sequence, &record, reversals).await?
            }
            Err(_)
                if reversals.list_crossing_records(time_ms).is_empty()
                    && self.is_gap_harmless(&replay, time_ms).await => {}
            Err(error) => return Err(error),
            Ok(None) if end_number > self.chain.last_number => {}
            Ok(None) => {
                let cause = || format!("step {} lacks its next commit", replay.step_number);
                return Err(end_error.unwrap_or_else(|| HistoryError::Incomplete(cause())));
            }
        }
        // The earliest layers of the version are no result of a later compaction, whose damage a restore is to remedy.
        let get_identity = |version: &Version| (version.database_id, version.transaction_id);
        Ok(self.get_version(&replay).map(|version| {
            let mut versions = base_versions.into_iter();
            versions.find(|base| get_identity(base) == get_identity(&version)).unwrap_or(version)
        }))
    }

    /// Fails if `end`, which is the first record after `time_ms`, is followed by one that is not after that time.
    async fn check_reversals(
        &self,
        time_ms: u64,
        end_sequence: Sequence,
        end: &Record,
        reversals: &TimeReversals,
    ) -> Result<(), HistoryError> {
        // The millisecond before a restore names the state that it has replaced, whatever the clocks show.
        if matches!(end.change, Change::Replace { .. }) && end.unix_time_ms == time_ms + 1
            || is_mutated(Mutation::IgnoreTimeReversals)
        {
            return Ok(());
        }
        let find_earlier_time = |sequence, record: Record| {
            let is_reversed = sequence > end_sequence
                && self.is_own_record(&record)
                && record.change.is_timed()
                && record.unix_time_ms <= time_ms;
            Ok(match is_reversed {
                true => ControlFlow::Break(record.unix_time_ms),
                false => ControlFlow::Continue(()),
            })
        };
        let mut known_sequence = end_sequence;
        for sequences in reversals.list_crossing_records(time_ms) {
            while known_sequence < *sequences.end() {
                let next_sequence = (known_sequence + 1).max(*sequences.start());
                let (number, step) =
                    self.chain.find_step(|step| next_sequence <= step.target.last_sequence).await?;
                if let Some(next_ms) = self.chain.visit_records(&step, find_earlier_time).await?? {
                    return Err(HistoryError::ReversedTimes {
                        first_ms: end.unix_time_ms,
                        next_ms,
                    });
                } else if number == self.chain.last_number {
                    return Ok(());
                }
                known_sequence = step.logs.last().map_or(next_sequence, |(_, last)| *last);
            }
        }
        Ok(())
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
        let (manifest, last_sequence, reversals) = {
            let state = self.lock_if_serving()?;
            (self.get_manifest(), state.contents.sequence, state.contents.time_reversals.clone())
        };
        self.wait_until_durable().await;
        let chain = StepChain::new(self, manifest, last_sequence);
        let rebuild = Rebuild { chain, name, lineage: id.get_lineage() };
        let version = match point {
            HistoryPoint::Time(time_ms) => rebuild.rebuild_at_time(time_ms, &reversals).await?,
            HistoryPoint::Record(sequence) => rebuild.rebuild_before_record(sequence).await?,
        };
        let version = version.ok_or(HistoryError::Absent)?;
        let packs =
            version.layers.iter().filter_map(|layer| open_packs.remove(&layer.reference.pack));
        Ok(EarlierVersion { _packs: packs.collect(), version })
    }
}

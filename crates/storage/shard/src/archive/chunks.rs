//! Writes a shard's records to the archive.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::archive::{ArchiveChunk, ChunkEnd, ChunkKey, RecordedLoss, WRITER_TAG};
use flotilla_format::{
    ClaimId, HistoryStep, IncarnationId, LogEntry, LostRecords, Manifest, Record, Sequence,
    encode_with_field,
};
use flotilla_log::{get_max_record_bytes, read_record_bytes};
use flotilla_pages::PageError;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use futures::future::select;

use super::continuation::{Continuation, Divergence};
use super::packs::list_named_packs;
use super::{Archiver, PERIODS_PER_CHUNK, ShardArchive, list_chunks, reserve_bytes};
use crate::history::create_step_search;
use crate::{HistoryError, Shard};

/// A chunk takes no further record once it has this size.
const CHUNK_BYTES: u64 = 4 << 20;

/// The records of at most this much time are read from the history. More, as after a long outage of the archive, would
/// delay the new records.
const MAX_CATCH_UP_TIME: Duration = Duration::from_secs(160);
/// What a step counts as at least. It counts as a snapshot period at most, since the cluster may have been stopped.
const MIN_STEP_TIME: Duration = Duration::from_millis(100);

enum ChunkError {
    Divergence,
    Read(HistoryError),
}

impl<T: Into<HistoryError>> From<T> for ChunkError {
    fn from(error: T) -> Self {
        Self::Read(error.into())
    }
}

/// The `logs` and `lost` of a `HistoryStep`.
type StepRecords = (Vec<(IncarnationId, Sequence)>, LostRecords);

struct ChunkWriter<'a> {
    archiver: &'a Archiver,
    shard: &'a Shard,
    archive: &'a ShardArchive,
    /// The archive has the records up to this one, or a base that follows them is requested.
    sequence: Sequence,
    repeated_record: Option<(Sequence, Bytes)>,
    losses: Vec<RecordedLoss>,
    /// The `Refills::count` at which `sequence` was found in the archive.
    refill_count: Option<u64>,
}

impl Archiver {
    /// Returns once the shard has stopped, and its buffered records are archived.
    pub(super) async fn write_chunks(
        &self,
        shard: &Shard,
        archive: &ShardArchive,
    ) -> Result<(), Divergence> {
        let (sequence, repeated_record, refill_count) = Default::default();
        let losses = Vec::from_iter(shard.claimed.loss.clone());
        let mut writer = ChunkWriter {
            archiver: self,
            shard,
            archive,
            sequence,
            repeated_record,
            losses,
            refill_count,
        };
        let runtime = &self.context.runtime;
        // The shards of one takeover spread over the period.
        let mut timer = runtime.sleep(self.period * (shard.id.0 % 64) / 64);
        loop {
            shard
                .stopped
                .run_until_cancelled(select(timer, pin!(shard.archive_signal.notified())))
                .await;
            timer = runtime.sleep(self.period);
            match writer.write_round().await {
                Ok(()) => {}
                Err(ChunkError::Divergence) => return Err(Divergence),
                Err(ChunkError::Read(HistoryError::Shard(_))) => break,
                Err(ChunkError::Read(error)) => {
                    tracing::warn!(shard = %shard.id, %error, "cannot archive a record");
                }
            }
        }
        // The next owner archives whatever this leaves, but may need the main bucket for that.
        shard.wait_until_durable().await;
        writer.write_buffered_records().await.ok();
        Ok(())
    }
}

impl ChunkWriter<'_> {
    /// Archives all records that the shard has now.
    async fn write_round(&mut self) -> Result<(), ChunkError> {
        let (Archiver { context, refills, period, .. }, shard) = (self.archiver, self.shard);
        let time_ms = loop {
            let time_ms = context.get_unix_time_ms().saturating_sub(1);
            // After the time, so that a time after a loss implies its refill.
            let refill_count = Some(refills.lock().count);
            if std::mem::replace(&mut self.refill_count, refill_count) == refill_count {
                break time_ms;
            }
            let continuation = self.archiver.find_continuation(shard, self.archive).await;
            Continuation { sequence: self.sequence, repeated_record: self.repeated_record } =
                continuation.map_err(|Divergence| ChunkError::Divergence)?;
            context.log.set_archived_sequence(shard.id, self.sequence);
        };
        let (last_sequence, last_lsn) = shard
            .lock_if_serving()
            .map(|state| (state.contents.sequence, state.positions.last_lsn))?;
        let wait = || context.log.wait_until_durable(last_lsn);
        while context.runtime.run_with_timeout(*period / PERIODS_PER_CHUNK, wait()).await.is_none()
        {
            // The log's buckets may be lost, and the earlier records have been acknowledged.
            self.write_buffered_records().await?;
        }
        while self.sequence < last_sequence {
            if !self.write_buffered_records().await? {
                self.write_unbuffered_records(last_sequence).await?;
            }
        }
        let mut state = self.archive.state.lock();
        state.round_ends.chunks = ChunkEnd { sequence: last_sequence, time_ms };
        state.advance_progress();
        self.archive.pack_signal.notify_one();
        Ok(())
    }

    /// Returns whether the buffer had the next record. It needs no main bucket.
    async fn write_buffered_records(&mut self) -> Result<bool, ChunkError> {
        let _permit = self.archiver.chunk_permits.acquire().await;
        // Later entries are those of a later claim by this node.
        let (log, max_sequence) =
            (&self.archiver.context.log, self.shard.state.lock().contents.sequence);
        let entries = log.take_buffered_entries(self.shard.id, self.sequence, max_sequence);
        let Some(last_sequence) = entries.last().map(|entry| entry.sequence) else {
            return Ok(false);
        };
        self.write_entries(entries, last_sequence).await.map(|()| true)
    }

    /// Writes records of earlier owners, or those that a full buffer has dropped, at most up to `last_sequence`.
    async fn write_unbuffered_records(
        &mut self,
        last_sequence: Sequence,
    ) -> Result<(), ChunkError> {
        let (Archiver { context, log_read_permits, .. }, shard) = (self.archiver, self.shard);
        let _permit = log_read_permits.acquire().await;
        let buffered_start = context.log.find_buffered_start(shard.id);
        let last_sequence =
            buffered_start.map_or(last_sequence, |start| last_sequence.min(start - 1));
        if last_sequence <= self.sequence {
            return Ok(());
        }
        let manifest = shard.get_manifest();
        if self.sequence >= manifest.checkpoint {
            let result = self.write_logged_records(&manifest, last_sequence).await;
            return match result {
                // After a snapshot the log lacks records by design.
                Err(ChunkError::Read(_)) if shard.get_manifest().checkpoint > self.sequence => {
                    Ok(())
                }
                result => result,
            };
        }
        match self.write_history_records(&manifest, last_sequence).await {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            Err(ChunkError::Read(error)) => {
                tracing::warn!(shard = %shard.id, %error, "cannot archive the history");
            }
            Err(error) => return Err(error),
        }
        if self.sequence > Sequence::ZERO {
            tracing::info!(shard = %shard.id, "the archive's history has a gap up to the next base");
            metrics::counter!("flotilla_archive_gaps_total").increment(1);
        }
        self.sequence = manifest.checkpoint.min(last_sequence);
        self.archive.state.lock().record_gap();
        Ok(())
    }

    /// The next record follows the checkpoint of `manifest`.
    async fn write_logged_records(
        &mut self,
        manifest: &Manifest,
        last_sequence: Sequence,
    ) -> Result<(), ChunkError> {
        let (context, shard) = (&self.archiver.context, self.shard.id);
        let own_log = context.log.locate_records(shard, last_sequence);
        let (mut entries, mut known_sequence) = (Vec::new(), self.sequence);
        for log in manifest.inherited.iter().chain([&own_log]) {
            let reader = context.paced_log_readers.open_reader(log.incarnation);
            let (log_entries, result) =
                reader.read_entries(shard, known_sequence, log, &manifest.lost).await;
            result?;
            entries.extend(log_entries);
            known_sequence = known_sequence.max(log.last_sequence);
        }
        assert!(
            known_sequence >= last_sequence,
            "record {last_sequence} of shard {shard} is not durable"
        );
        self.write_entries(entries, known_sequence).await
    }

    /// Writes the records up to the checkpoint of `manifest`, or up to `max_sequence`. Returns false if they are not
    /// in the recent history.
    async fn write_history_records(
        &mut self,
        manifest: &Manifest,
        max_sequence: Sequence,
    ) -> Result<bool, ChunkError> {
        let Some((steps, first_step)) = self.read_recent_steps(manifest).await? else {
            return Ok(false);
        };
        // An archive that ends with a base has no record to repeat. An expired or damaged record proves nothing.
        if self.repeated_record.is_none()
            && self.sequence > Sequence::ZERO
            && let Some(archived) = self.read_last_archived_record().await
            && let Ok(Some(logged)) = self.read_last_history_record(first_step).await
            && archived != logged
            && !is_mutated(Mutation::ContinueDivergedArchive)
        {
            return Err(ChunkError::Divergence);
        }
        for (logs, lost) in steps.into_iter().rev() {
            let loss = RecordedLoss::new(&lost, manifest.rollback_time_ms);
            let loss = loss.filter(|loss| !self.losses.contains(loss));
            self.losses.extend(loss);
            for (incarnation, last_sequence) in logs {
                let last_sequence = last_sequence.min(max_sequence);
                if self.sequence < last_sequence {
                    let read =
                        self.shard.read_log_range(incarnation, self.sequence, last_sequence, &lost);
                    self.write_entries(read.await?.into_values().collect(), last_sequence).await?;
                }
            }
        }
        Ok(self.sequence >= manifest.checkpoint.min(max_sequence))
    }

    /// Returns the archive's record `sequence`, if a readable chunk ends with it.
    async fn read_last_archived_record(&self) -> Option<Bytes> {
        let (store, shard) = (&self.archiver.store, self.shard.id);
        let chunks = list_chunks(store, shard, self.sequence - 1).await;
        let key = chunks.iter().find(|key| key.last == self.sequence)?.format_key(shard);
        let (sequence, bytes) =
            store.read_value::<ArchiveChunk>(&key).await.ok()?.value.records.pop()?;
        (sequence == self.sequence).then_some(bytes)
    }

    /// Returns the history's record `sequence`, which is in `step` or the one before it.
    async fn read_last_history_record(
        &self,
        mut step: Arc<HistoryStep>,
    ) -> Result<Option<Bytes>, ChunkError> {
        let (context, sequence) = (&self.archiver.context, self.sequence);
        if step.checkpoint == sequence
            && let Some(reference) = step.previous.get_references().last().copied()
        {
            let search = create_step_search(&context.checkpoint_store, self.shard.id);
            step = search.read_object(reference).await.map_err(HistoryError::from)?;
        }
        let log = step.logs.iter().find(|(_, last_sequence)| *last_sequence >= sequence);
        let Some((incarnation, _)) = log.filter(|_| step.checkpoint < sequence) else {
            return Ok(None);
        };
        let read = self.shard.read_log_range(*incarnation, sequence - 1, sequence, &step.lost);
        let Some(entry) = read.await?.remove(&sequence) else { return Ok(None) };
        Ok(Some(read_record_bytes(&context.paced_log_readers.store, &entry.payload).await?))
    }

    /// Returns the steps with the records after `sequence`, from the last one back, and all of the earliest.
    async fn read_recent_steps(
        &self,
        Manifest { history, .. }: &Manifest,
    ) -> Result<Option<(Vec<StepRecords>, Arc<HistoryStep>)>, HistoryError> {
        let context = &self.archiver.context;
        let search = create_step_search(&context.checkpoint_store, self.shard.id);
        let (mut steps, mut total_time) = (Vec::new(), Duration::ZERO);
        let mut previous = history.steps.get_references().last().copied();
        while let Some(reference) = previous.filter(|step| step.end_time_ms > history.start_time_ms)
            && total_time < MAX_CATCH_UP_TIME
            && !is_mutated(Mutation::SkipUnarchivedHistory)
        {
            let step = search.read_object(reference).await?;
            steps.push((step.logs.clone(), step.lost.clone()));
            if step.checkpoint <= self.sequence {
                return Ok(Some((steps, step)));
            }
            previous = step.previous.get_references().last().copied();
            let step_ms = reference.end_time_ms.saturating_sub(step.previous.get_end_time_ms());
            let max_time = context.config.snapshot_period.min(MAX_CATCH_UP_TIME / 4);
            total_time += Duration::from_millis(step_ms).min(max_time).max(MIN_STEP_TIME);
        }
        Ok(None)
    }

    /// `entries` are those after `sequence`, which it advances to `last_sequence`.
    async fn write_entries(
        &mut self,
        entries: Vec<LogEntry>,
        last_sequence: Sequence,
    ) -> Result<(), ChunkError> {
        let (Archiver { context, store, chunk_buffer, .. }, shard) = (self.archiver, self.shard.id);
        let mut entries = entries.into_iter().peekable();
        while self.sequence < last_sequence {
            let (mut chunk_entries, mut max_bytes) = (Vec::new(), 0);
            while let Some(entry) = entries.next_if(|_| max_bytes < CHUNK_BYTES) {
                max_bytes += get_max_record_bytes(&entry);
                chunk_entries.push(entry);
            }
            let _permit = reserve_bytes(chunk_buffer, max_bytes).await;
            let (mut records, mut packs, mut size) = (Vec::new(), Vec::new(), 0);
            for LogEntry { sequence, payload, .. } in chunk_entries {
                let bytes = read_record_bytes(&context.paced_log_readers.store, &payload).await?;
                if matches!(&self.repeated_record, Some(record) if record.0 == sequence && record.1 != bytes)
                    && !is_mutated(Mutation::ContinueDivergedArchive)
                {
                    return Err(ChunkError::Divergence);
                }
                packs.extend(list_named_packs(&Record::decode(&bytes).map_err(PageError::from)?));
                size += bytes.len();
                records.push((sequence, bytes));
                tokio::task::coop::consume_budget().await;
            }
            let last = entries.peek().map_or(last_sequence, |next| next.sequence - 1);
            let key = ChunkKey { previous: self.sequence, last }.format_key(shard);
            let mut chunk = ArchiveChunk { records, losses: self.losses.clone() };
            chunk.losses.retain(|_| !is_mutated(Mutation::ArchiveNoLosses));
            let writer = ClaimId { epoch: self.shard.epoch, owner: context.incarnation };
            let bytes = encode_with_field(&chunk, WRITER_TAG, &writer);
            // Chunks take turns with the packs, instead of queueing behind them.
            store.with_fairness_key(u64::from(shard.0) + 1).put(&key, bytes).await;
            metrics::counter!("flotilla_archive_bytes_total").increment(size as u64);
            self.archive.state.lock().named_packs.extend(packs);
            (self.sequence, self.repeated_record) = (last, None);
            context.log.set_archived_sequence(shard, last);
        }
        Ok(())
    }
}

//! Writes a shard's records to the archive.

use flotilla_format::archive::{ArchiveChunk, ChunkEnd, ChunkKey};
use flotilla_format::{
    Change, LayerRef, LogEntry, Manifest, Record, Sequence, ShardHistory, StoredFormat,
};
use flotilla_log::{get_max_record_bytes, read_record_bytes};
use flotilla_pages::PageError;
use flotilla_store::ObjectError;
use tokio::sync::Notify;

use super::{Archiver, ShardArchive, list_chunks, reserve_bytes};
use crate::history::create_step_search;
use crate::{HistoryError, Shard};

/// A chunk takes no further record once it has this size.
const CHUNK_BYTES: u64 = 4 << 20;

/// A new owner reads the records of at most this many snapshots from the history. More would delay the new records.
const MAX_COMPLETED_STEPS: usize = 4;

/// Returns the layers that a change names.
pub(super) fn get_named_layers(change: &Change) -> &[LayerRef] {
    match change {
        Change::Create { layers, .. }
        | Change::Replace { layers, .. }
        | Change::Undelete { layers, .. } => layers,
        Change::Configure { .. }
        | Change::Delete
        | Change::Commit { .. }
        | Change::Unchanged
        | Change::Usage { .. }
        | Change::Sync { .. } => &[],
    }
}

impl Archiver {
    /// Returns the record after which this owner continues. If an earlier one wrote a snapshot before the chunk with its
    /// records, it completes the chunks from the history first.
    pub(super) async fn find_archived_end(
        &self,
        shard: &Shard,
        archive: &ShardArchive,
        manifest: &Manifest,
    ) -> Sequence {
        let (chunks, has_checkpoint) = self.list_chunks_from(shard, manifest.checkpoint).await;
        if !has_checkpoint && !self.complete_chunks(shard, archive, manifest).await {
            tracing::info!(shard = %shard.id, "the archive's history has a gap up to the next base");
        }
        ChunkKey::find_contiguous_end(&chunks, manifest.checkpoint)
    }

    /// Also returns whether one of them has the record `sequence`, or none is needed.
    async fn list_chunks_from(&self, shard: &Shard, sequence: Sequence) -> (Vec<ChunkKey>, bool) {
        let previous = sequence.get_previous();
        let chunks = list_chunks(&self.store, shard.id, previous.unwrap_or_default()).await;
        let has_record = previous.is_none() || chunks.iter().any(|chunk| chunk.previous < sequence);
        (chunks, has_record)
    }

    /// Writes the chunks up to the checkpoint of `manifest`. Returns whether they continue the earlier ones.
    async fn complete_chunks(
        &self,
        shard: &Shard,
        archive: &ShardArchive,
        manifest: &Manifest,
    ) -> bool {
        let result = self.write_recent_steps(shard, archive, &manifest.history).await;
        result
            .inspect_err(
                |error| tracing::warn!(shard = %shard.id, %error, "cannot archive the history"),
            )
            .unwrap_or(false)
    }

    async fn write_recent_steps(
        &self,
        shard: &Shard,
        archive: &ShardArchive,
        history: &ShardHistory,
    ) -> Result<bool, HistoryError> {
        let search = create_step_search(&self.context.checkpoint_store, shard.id);
        let (mut steps, mut is_continuation) = (Vec::new(), false);
        let mut previous = history.steps.get_references().last().copied();
        while !is_continuation
            && steps.len() < MAX_COMPLETED_STEPS
            && let Some(reference) =
                previous.filter(|step| step.end_time_ms > history.start_time_ms)
        {
            let step = search.read_object(reference).await?;
            let chunks;
            (chunks, is_continuation) = self.list_chunks_from(shard, step.checkpoint).await;
            previous = step.previous.get_references().last().copied();
            steps.push((ChunkKey::find_contiguous_end(&chunks, step.checkpoint), step));
        }
        if !is_continuation {
            // Its base may be in the archive.
            steps.truncate(1);
        }
        for (mut sequence, step) in steps.into_iter().rev() {
            for &(incarnation, last_sequence) in &step.logs {
                if sequence < last_sequence {
                    let entries =
                        shard.read_log_range(incarnation, sequence, last_sequence, &step.lost);
                    let entries = entries.await?.into_values().collect();
                    self.write_entries(shard, archive, entries, &mut sequence, last_sequence)
                        .await?;
                }
            }
        }
        Ok(is_continuation)
    }

    /// The archive has the records up to `sequence`. It gives `signal` after each round.
    pub(super) async fn write_chunks(
        &self,
        shard: &Shard,
        archive: &ShardArchive,
        mut sequence: Sequence,
        signal: &Notify,
    ) {
        let runtime = &self.context.runtime;
        // The shards of one takeover spread over the period.
        let mut timer = runtime.sleep(self.period * (shard.id.0 % 64) / 64);
        loop {
            timer.await;
            timer = runtime.sleep(self.period);
            let time_ms = self.context.get_unix_time_ms().saturating_sub(1);
            // After the time, so that a time after a loss implies its refill.
            let refill_count = self.refills.lock().count;
            if refill_count != archive.chunk_progress.lock().refill_count {
                sequence = sequence.min(shard.get_manifest().checkpoint);
            }
            let Ok((last_sequence, last_lsn)) = shard
                .lock_if_serving()
                .map(|state| (state.contents.sequence, state.positions.last_lsn))
            else {
                return;
            };
            if sequence < last_sequence {
                let checkpoint = shard.get_manifest().checkpoint;
                self.context.log.wait_until_buffered(last_lsn).await;
                let _permit = self.chunk_permits.acquire().await;
                if let Err(error) =
                    self.write_records(shard, archive, &mut sequence, last_sequence).await
                {
                    // After a snapshot the log lacks records by design, and the error would report damage.
                    if shard.get_manifest().checkpoint == checkpoint {
                        tracing::warn!(shard = %shard.id, %error, "cannot archive a record");
                    }
                    continue;
                }
            }
            {
                let mut progress = archive.chunk_progress.lock();
                progress.end = ChunkEnd { sequence: last_sequence, time_ms };
                progress.refill_count = refill_count;
            }
            signal.notify_one();
        }
    }

    /// Advances `sequence` to at least `last_sequence`, which is durable.
    async fn write_records(
        &self,
        shard: &Shard,
        archive: &ShardArchive,
        sequence: &mut Sequence,
        last_sequence: Sequence,
    ) -> Result<(), PageError> {
        let mut entries = self.context.log.take_buffered_entries(shard.id);
        entries.retain(|entry| entry.sequence > *sequence);
        let last_sequence =
            entries.last().map_or(last_sequence, |entry| entry.sequence.max(last_sequence));
        if entries.len() as u64 != last_sequence - *sequence {
            entries = self.read_unbuffered_entries(shard, archive, sequence, last_sequence).await?;
        }
        self.write_entries(shard, archive, entries, sequence, last_sequence).await
    }

    /// `entries` are those after `sequence`, which it advances to `last_sequence`.
    async fn write_entries(
        &self,
        shard: &Shard,
        archive: &ShardArchive,
        entries: Vec<LogEntry>,
        sequence: &mut Sequence,
        last_sequence: Sequence,
    ) -> Result<(), PageError> {
        let mut entries = entries.into_iter().peekable();
        while *sequence < last_sequence {
            let (mut chunk_entries, mut max_bytes) = (Vec::new(), 0);
            while let Some(entry) = entries.next_if(|_| max_bytes < CHUNK_BYTES) {
                max_bytes += get_max_record_bytes(&entry);
                chunk_entries.push(entry);
            }
            let _permit = reserve_bytes(&self.chunk_buffer, max_bytes).await;
            let (mut records, mut packs, mut size) = (Vec::new(), Vec::new(), 0);
            for entry in chunk_entries {
                let bytes =
                    read_record_bytes(&self.context.paced_log_readers.store, &entry.payload)
                        .await?;
                let record = Record::decode(&bytes)?;
                let layers = get_named_layers(&record.change).iter();
                packs.extend(
                    layers.map(|layer| {
                        (layer.pack, u64::from(layer.offset) + u64::from(layer.length))
                    }),
                );
                size += bytes.len();
                records.push((entry.sequence, bytes));
                tokio::task::coop::consume_budget().await;
            }
            let last = entries.peek().map_or(last_sequence, |next| next.sequence - 1);
            let key = ChunkKey { previous: *sequence, last }.format_key(shard.id);
            // Chunks take turns with the packs, instead of queueing behind them.
            self.store
                .with_fairness_key(u64::from(shard.id.0) + 1)
                .put(&key, ArchiveChunk(records).encode())
                .await;
            metrics::counter!("flotilla_archive_bytes_total").increment(size as u64);
            archive.chunk_progress.lock().packs.extend(packs);
            *sequence = last;
        }
        Ok(())
    }

    /// Reads the records of earlier owners, and those that a full buffer has dropped. After this owner's first
    /// round, it skips those that are in a snapshot: the archive is behind, and the next base has their result.
    async fn read_unbuffered_entries(
        &self,
        shard: &Shard,
        archive: &ShardArchive,
        sequence: &mut Sequence,
        last_sequence: Sequence,
    ) -> Result<Vec<LogEntry>, ObjectError> {
        let manifest = shard.get_manifest();
        let is_first_round = archive.chunk_progress.lock().end == ChunkEnd::default();
        if *sequence < manifest.checkpoint
            && is_first_round
            && self.complete_chunks(shard, archive, &manifest).await
        {
            *sequence = manifest.checkpoint;
        }
        if *sequence < manifest.checkpoint {
            tracing::info!(shard = %shard.id, "the archive's history has a gap up to the next base");
            metrics::counter!("flotilla_archive_gaps_total").increment(1);
            *sequence = manifest.checkpoint;
            let progress = &mut *archive.chunk_progress.lock();
            progress.end_before_gap.get_or_insert(progress.end);
        }
        let own_log = self.context.log.locate_records(shard.id, last_sequence);
        let (mut entries, mut known_sequence) = (Vec::new(), *sequence);
        for log in manifest.inherited.iter().chain([&own_log]) {
            let reader = self.context.paced_log_readers.open_reader(log.incarnation);
            let (log_entries, result) =
                reader.read_entries(shard.id, known_sequence, log, &manifest.lost).await;
            result?;
            entries.extend(log_entries);
            known_sequence = known_sequence.max(log.last_sequence);
        }
        assert!(
            known_sequence >= last_sequence,
            "record {last_sequence} of shard {} is not durable",
            shard.id
        );
        Ok(entries)
    }
}

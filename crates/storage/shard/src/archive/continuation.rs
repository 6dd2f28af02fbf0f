//! Finds the record after which an owner continues a shard's archive, and refuses an archive with other records.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use flotilla_format::archive::{
    ArchiveBase, ArchiveChunk, BaseKey, ChunkKey, RecordedLoss, ShardProgress, WRITER_TAG,
    format_divergence_key,
};
use flotilla_format::{ClaimId, Manifest, Record, Sequence, decode_with_field};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use futures::future::{join, join3};

use super::packs::list_named_packs;
use super::{Archiver, ShardArchive, list_bases_and_divergence, list_chunks, list_packs};
use crate::Shard;

/// What the manifest of a shard's claim had, which the first snapshot replaces.
pub(crate) struct ClaimedState {
    version: u64,
    checkpoint: Sequence,
    /// The last record of the earlier owners.
    last_sequence: Sequence,
    pub(super) loss: Option<RecordedLoss>,
    /// Whether an archive may have objects of this owner.
    is_archived: AtomicBool,
}

impl ClaimedState {
    pub fn new(manifest: &Manifest) -> Self {
        Self {
            version: manifest.version,
            checkpoint: manifest.checkpoint,
            last_sequence: manifest.get_last_sequence(),
            loss: RecordedLoss::new(&manifest.lost, manifest.rollback_time_ms),
            is_archived: false.into(),
        }
    }
}

/// The archive has records that the main bucket lacks, and whose sequence numbers the shard reuses.
pub(super) struct Divergence;

pub(super) struct Continuation {
    /// The archive has the records up to this one.
    pub sequence: Sequence,
    /// An archived record that the next chunk repeats, so that it is compared with the log's.
    pub repeated_record: Option<(Sequence, Bytes)>,
}

impl Archiver {
    /// Also sets `archive` to the packs that the archive has and lacks, and requests a base.
    pub(super) async fn find_continuation(
        &self,
        shard: &Shard,
        archive: &ShardArchive,
    ) -> Result<Continuation, Divergence> {
        let _permit = self.chunk_permits.acquire().await;
        let ((bases, is_marked), packs, reported) = join3(
            list_bases_and_divergence(&self.store, shard.id),
            list_packs(&self.store, shard.id),
            self.read_reported_progress(shard.id),
        )
        .await;
        let is_first_check = !shard.claimed.is_archived.load(Relaxed);
        let base_checkpoint = bases.last().map(|base| base.checkpoint);
        // A base can precede the chunks with its records. In a refill, any chunk may have lost its packs.
        let complete_sequence = match reported.chunks.filter(|_| is_first_check) {
            Some(_) => reported.complete.sequence,
            None => bases.iter().rev().nth(2).map(|base| base.checkpoint).unwrap_or_default(),
        };
        let start = complete_sequence.min(base_checkpoint.unwrap_or_default());
        let chunks = list_chunks(&self.store, shard.id, start).await;
        let sequences = chunks.iter().map(|chunk| chunk.last).chain(base_checkpoint);
        let has_later_state =
            bases.last().is_some_and(|base| base.version >= shard.claimed.version)
                || (sequences.chain(reported.chunks.map(|end| end.sequence)))
                    .any(|sequence| sequence > shard.claimed.last_sequence);
        let has_foreign_object = self.has_foreign_object(shard, bases.last(), chunks.last());
        if (is_marked || is_first_check && (has_later_state || has_foreign_object.await))
            && !is_mutated(Mutation::ContinueDivergedArchive)
        {
            return Err(Divergence);
        }
        shard.claimed.is_archived.store(true, Relaxed);
        // This owner knows nothing of the packs of a later one.
        archive.packs.replace_all(packs.into_keys().filter(|id| id.epoch <= shard.epoch));

        let chunks = ChunkKey::select_contiguous(&chunks, start);
        let mut continuation =
            self.read_last_chunks(shard, archive, chunks, start, complete_sequence).await;
        let (checkpoint, mut state) = (shard.get_manifest().checkpoint, archive.state.lock());
        state.last_request += 1;
        if let ShardProgress { chunks: Some(end), .. } = reported
            && is_first_check
            && end.sequence <= continuation.sequence
        {
            state.round_ends.chunks = end;
        }
        if base_checkpoint > Some(checkpoint) {
            // A repair has given up records of that base.
            state.record_gap();
            return Ok(Continuation { sequence: checkpoint, repeated_record: None });
        }
        // The claim has not replayed the record of its checkpoint, which only the history has. Nor has it read an earlier
        // one that the previous owner has recorded as archived.
        let is_recorded =
            self.context.log.get_archived_sequence(shard.id) == Some(continuation.sequence);
        if !is_first_check
            || continuation.sequence == shard.claimed.checkpoint
            || is_recorded && continuation.sequence < shard.claimed.checkpoint
        {
            continuation.repeated_record = None;
        }
        if let Some((sequence, _)) = continuation.repeated_record {
            continuation.sequence = sequence - 1;
        }
        Ok(continuation)
    }

    /// Returns whether the last `base` or `chunk` is of another history. An earlier owner that never reached the
    /// archive may have passed their numbers.
    async fn has_foreign_object(
        &self,
        shard: &Shard,
        base: Option<&BaseKey>,
        chunk: Option<&ChunkKey>,
    ) -> bool {
        let read_base = async {
            let key = base?.format_key(shard.id);
            let Manifest { epoch, owner, checkpoint, version, .. } =
                self.store.read_value::<ArchiveBase>(&key).await.ok()?.value.manifest;
            Some((Some(ClaimId { epoch, owner: owner? }), checkpoint, version))
        };
        let read_chunk = async {
            let object = self.store.get(&chunk?.format_key(shard.id), None).await?;
            let (_, writer) =
                decode_with_field::<ArchiveChunk, _>(&object.bytes, WRITER_TAG).ok()?;
            Some((writer, chunk?.last, 0))
        };
        let (objects, manifest) =
            (<[_; 2]>::from(join(read_base, read_chunk).await), shard.get_manifest());
        (objects.into_iter().flatten()).any(|(writer, sequence, version)| {
            manifest.claims.is_foreign(writer, sequence, version)
        })
    }

    /// Reads the last of the contiguous `chunks` after `start`, and those after `complete_sequence`, whose packs an
    /// earlier owner may not have copied. It ends before an unreadable one, whose records are then archived again.
    async fn read_last_chunks(
        &self,
        shard: &Shard,
        archive: &ShardArchive,
        chunks: Vec<ChunkKey>,
        start: Sequence,
        complete_sequence: Sequence,
    ) -> Continuation {
        let mut continuation = Continuation { sequence: start, repeated_record: None };
        let last_chunk = chunks.last().copied();
        for key in chunks {
            if key.last > complete_sequence || Some(key) == last_chunk {
                let chunk = self.store.read_value::<ArchiveChunk>(&key.format_key(shard.id)).await;
                let Ok(mut records) = chunk.map(|chunk| chunk.value.records) else { break };
                let new_records =
                    records.iter().filter(|(sequence, _)| *sequence > complete_sequence);
                for record in new_records.filter_map(|(_, bytes)| Record::decode(bytes).ok()) {
                    if !is_mutated(Mutation::OmitInheritedPacks) {
                        archive.state.lock().named_packs.extend(list_named_packs(&record));
                    }
                    tokio::task::coop::consume_budget().await;
                }
                continuation.repeated_record =
                    records.pop_if(|(sequence, _)| *sequence == key.last);
            }
            continuation.sequence = key.last;
        }
        continuation.repeated_record.take_if(|(sequence, _)| *sequence != continuation.sequence);
        continuation
    }

    /// Call it after `Divergence`. The marker stops later owners too, whose own records may have passed the archive's.
    pub(super) async fn record_divergence(&self, shard: &Shard) {
        // Unless the shard has a later owner, which archives it.
        self.context.confirm_node_record().await;
        if shard.is_serving() {
            tracing::error!(
                shard = %shard.id,
                "the archive has a later state than the bucket, which must have been restored from a copy: use a new archive"
            );
            self.store.put(&format_divergence_key(shard.id), Bytes::new()).await;
        }
    }
}

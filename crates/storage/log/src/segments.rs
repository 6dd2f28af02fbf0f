//! Moves durable entries from log slots into segments, and deletes or retires what is no longer needed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::{
    format_blob_keys, format_node_key, format_segment_key, format_slot_key,
};
use flotilla_format::{
    BlobRef, IncarnationId, LogEntry, Lsn, NodeRecord, Payload, SegmentRef, Sequence, ShardId,
    Slot, encode_segments,
};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_runtime::{CancellationToken, Pool};
use flotilla_store::{Store, SwapOutcome, TrafficClass, Versioned};
use futures::future::{OptionFuture, join, select};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::Log;
use crate::history::HistoryWriter;

/// Segments of this size are uploaded and read in parallel.
const SEGMENT_BYTES: usize = 4 << 20;
/// With so many, half of the time of all but the last is that of two uploads, even if they ran one after another.
const MIN_HEDGED_SEGMENT_COUNT: usize = 5;
/// A segment is written once one of these is reached.
const MAX_DEFERRED_PERIOD_COUNT: u32 = 7;
const MIN_SEGMENT_SLOT_COUNT: u64 = 16;
const MIN_SEGMENT_BYTES: u64 = 256 << 10;
/// A retirement costs two writes, and a takeover reads the index of each segment that waits for one.
const PERIODS_PER_RETIREMENT: u32 = 16;
/// So many checkpointed groups may wait for a stalled archive, since a takeover reads their indexes too.
const MAX_UNARCHIVED_GROUP_COUNT: usize = 160;

/// Segments that were published together.
struct SegmentGroup {
    lsns: RangeInclusive<Lsn>,
    segments: Vec<SegmentRef>,
    blobs: Vec<BlobRef>,
    last_sequences: BTreeMap<ShardId, Sequence>,
}

#[derive(Default)]
struct PublishedSegments {
    groups: Vec<SegmentGroup>,
    history: HistoryWriter,
    /// The monotonic time before which no group leaves the node record.
    next_removal_time: Duration,
}

/// What must not be deleted.
#[derive(Default)]
pub(crate) struct Retention {
    /// The slots below this one are queued for deletion.
    pub first_slot: Slot,
    /// The segments that are being uploaded or are published.
    pub segment_ids: BTreeSet<u64>,
    /// With a history, the blobs that no entry names, until the next retirement.
    pub discarded_blobs: Vec<BlobRef>,
    /// The first and last LSN of each `RetentionGuard`. An LSN belongs to one shard, so they are unique.
    guarded_ranges: BTreeSet<(Lsn, Lsn)>,
}

/// Keeps the segments and blobs of a range of entries, whatever `Log::set_checkpointed_lsn` says.
/// Dropping it keeps them, since the end of an incarnation drops guards whose entries are still needed.
#[must_use = "the entries are retained until `release_entries`"]
pub struct RetentionGuard {
    log: Arc<Log>,
    range: (Lsn, Lsn),
}

impl RetentionGuard {
    /// Call it once a stored snapshot covers the entries.
    pub fn release_entries(self) {
        self.log.retention.lock().guarded_ranges.remove(&self.range);
    }
}

/// Calls `register_segment` for each segment before its upload starts.
pub(crate) async fn write_segments(
    store: &Store,
    incarnation: IncarnationId,
    entries: Vec<LogEntry>,
    segment_bytes: usize,
    register_segment: impl Fn(u64),
) -> Vec<SegmentRef> {
    let runtime = store.get_runtime();
    let (start_time, completion) = (runtime.get_monotonic_time(), CancellationToken::new());
    let start_upload = |id: u64, bytes: Bytes| {
        let (store, completion) = (store.clone(), completion.clone());
        runtime.run_on(Pool::Background, async move {
            let key = format_segment_key(incarnation, id);
            completion.run_until_cancelled(store.put(&key, bytes)).await;
            id
        })
    };
    let (mut segments, mut pending_bodies) = (Vec::new(), BTreeMap::new());
    let mut uploads = FuturesUnordered::new();
    for (bytes, index_length) in encode_segments(entries, segment_bytes) {
        let id = runtime.generate_random_u64();
        register_segment(id);
        segments.push(SegmentRef { id, index_length });
        pending_bodies.insert(id, bytes.clone());
        uploads.push(start_upload(id, bytes));
    }
    while pending_bodies.len() > 1
        && let Some(id) = uploads.next().await
    {
        pending_bodies.remove(&id);
    }
    // The store's client repeats a large upload only after seconds, in which a busy log reaches its limit. Here the
    // other uploads show how long one takes on this link.
    let timeout = runtime.get_elapsed_time(start_time) / 2;
    if segments.len() >= MIN_HEDGED_SEGMENT_COUNT
        && runtime.run_with_timeout(timeout, uploads.next()).await.is_none()
    {
        metrics::counter!("flotilla_store_hedges_total").increment(1);
        uploads.extend(pending_bodies.into_iter().map(|(id, bytes)| start_upload(id, bytes)));
    }
    uploads.next().await;
    completion.cancel();
    segments
}

impl Log {
    /// For the entries of a shard that has another owner. Call it before the shard stops counting
    /// towards `set_checkpointed_lsn`.
    pub fn retain_entries(self: &Arc<Self>, first_lsn: Lsn, last_lsn: Lsn) -> RetentionGuard {
        self.retention.lock().guarded_ranges.insert((first_lsn, last_lsn));
        RetentionGuard { log: self.clone(), range: (first_lsn, last_lsn) }
    }

    /// Returns whether snapshots cover all entries of `lsns`.
    fn is_checkpointed(&self, lsns: &RangeInclusive<Lsn>) -> bool {
        let overlaps = |(first, last): &(Lsn, Lsn)| first <= lsns.end() && last >= lsns.start();
        // In this order, since a guard exists before `checkpointed_lsn` passes its range.
        *lsns.end() <= self.get_checkpointed_lsn()
            && !self.retention.lock().guarded_ranges.iter().any(overlaps)
    }

    fn is_removable(&self, group: &SegmentGroup) -> bool {
        self.is_checkpointed(&group.lsns)
            && !self.archive_buffer.lock().has_unarchived_record(&group.last_sequences)
    }

    pub(crate) async fn maintain_segments(self: Arc<Self>, mut record: Versioned<NodeRecord>) {
        let store = self.log_store.with_class(TrafficClass::Segment);
        let (mut published, mut deferred_count) = (PublishedSegments::default(), 0);
        let mut timer = self.runtime.sleep(self.config.segment_period);
        loop {
            let is_behind = self.unsegmented_bytes.load(Ordering::Relaxed)
                > self.get_early_segment_bytes()
                && !self.state.lock().unsegmented.is_empty();
            if !is_behind {
                select(pin!(self.segment_signal.notified()), timer).await;
            }
            // The period includes the uploads, since a sealer must read all that is newer.
            timer = self.runtime.sleep(self.config.segment_period);
            self.delete_segmented_slots(&record.value);
            if deferred_count < MAX_DEFERRED_PERIOD_COUNT
                && !self.is_publication_due(&record.value, &published)
            {
                deferred_count += 1;
                continue;
            }
            deferred_count = 0;
            if !self.publish_segments(&store, &mut record, &mut published).await {
                return self.stop_as_fenced("the node record was changed");
            }
        }
    }

    /// A segment and the node record cost two writes, which a few small slots are not worth: a sealer reads
    /// those in one round trip.
    fn is_publication_due(&self, record: &NodeRecord, published: &PublishedSegments) -> bool {
        let slot_count = self.state.lock().batcher.get_first_pending_slot() - record.first_slot;
        let unsegmented_lsns = record.segmented_lsn + 1..=self.get_durable_lsn();
        let min_bytes = MIN_SEGMENT_BYTES.min(self.get_early_segment_bytes());
        slot_count >= MIN_SEGMENT_SLOT_COUNT
            || self.unsegmented_bytes.load(Ordering::Relaxed) >= min_bytes
            || self.is_checkpointed(&unsegmented_lsns)
            || self.is_removal_due(published)
            || self.has_unpublished_shard(record)
    }

    /// Returns whether a successor could not find the unarchived records of a shard, as after its claim.
    fn has_unpublished_shard(&self, record: &NodeRecord) -> bool {
        let sequences = self.archive_buffer.lock().list_archived_sequences();
        sequences.keys().any(|shard| !record.archived_sequences.contains_key(shard))
    }

    fn is_removal_due(&self, published: &PublishedSegments) -> bool {
        self.runtime.get_monotonic_time() >= published.next_removal_time
            && published.groups.iter().any(|group| self.is_removable(group))
    }

    /// It runs a period after `record` was stored, so that a reader finds the slots of a recent record.
    fn delete_segmented_slots(&self, record: &NodeRecord) {
        self.state.lock().locations.remove_entries(record.segmented_lsn);
        let first_slot =
            std::mem::replace(&mut self.retention.lock().first_slot, record.first_slot);
        let slots = first_slot.iterate_until(record.first_slot);
        self.buckets
            .enqueue_deletion(slots.map(|slot| format_slot_key(self.incarnation, slot)).collect());
    }

    /// Returns false if another node has changed the node record.
    async fn publish_segments(
        self: &Arc<Self>,
        store: &Store,
        record: &mut Versioned<NodeRecord>,
        published: &mut PublishedSegments,
    ) -> bool {
        let checkpointed_groups =
            published.groups.iter().filter(|group| self.is_checkpointed(&group.lsns));
        if checkpointed_groups.filter(|group| !self.is_removable(group)).count()
            > MAX_UNARCHIVED_GROUP_COUNT
        {
            self.archive_buffer.lock().clear_archived_sequences();
        }
        let (entries, segmented_lsn, first_slot) = {
            // Its lock keeps the archive from looking for the entries between the two steps.
            let mut archive_buffer = self.archive_buffer.lock();
            let mut state = self.state.lock();
            let entries = std::mem::take(&mut state.unsegmented);
            let (durable_lsn, first_slot) =
                (state.batcher.get_durable_lsn(), state.batcher.get_first_pending_slot());
            drop(state);
            let new_entries = archive_buffer.select_new_entries(&entries, durable_lsn);
            archive_buffer.add_entries(new_entries);
            (entries, durable_lsn, first_slot)
        };
        // It is read after the entries were taken, and holds for the whole publication.
        let has_history = self.has_history();
        let size: usize = entries.iter().map(LogEntry::get_size).sum();
        let lsns = record.value.segmented_lsn + 1..=segmented_lsn;
        let upload = OptionFuture::from(
            (size > 0).then(|| self.write_group(store, lsns, entries, has_history)),
        );
        let (new_group, mut dropped_groups) =
            join(upload, self.retire_groups(store, published, has_history)).await;
        let groups = &mut published.groups;
        groups.extend(new_group);
        // If the history has begun during the upload, it needs the groups that have been checkpointed since.
        let is_removable =
            |group: &mut SegmentGroup| self.is_removable(group) && !self.has_history();
        if !has_history {
            dropped_groups.extend(groups.extract_if(.., is_removable));
        }
        if size == 0 && dropped_groups.is_empty() && !self.has_unpublished_shard(&record.value) {
            return true;
        }
        let next_record = NodeRecord {
            version: record.value.version + 1,
            first_slot,
            segmented_lsn,
            segments: groups.iter().flat_map(|group| &group.segments).copied().collect(),
            archived_sequences: self.archive_buffer.lock().list_archived_sequences(),
            ..record.value.clone()
        };
        let (control_store, key) =
            (store.with_class(TrafficClass::Control), format_node_key(self.incarnation));
        match control_store.swap_value(&key, Some(&record.version), next_record).await {
            Ok(SwapOutcome::Stored(stored)) => *record = stored,
            Ok(SwapOutcome::Superseded(_)) | Err(_) => return false,
        }
        self.unsegmented_bytes.fetch_sub(size as u64, Ordering::Relaxed);
        let subtract_size = |bytes: u64| bytes.saturating_sub(size as u64);
        self.exempt_bytes.update(Ordering::Relaxed, Ordering::Relaxed, subtract_size);
        self.forget_groups(store, dropped_groups, has_history);
        true
    }

    /// With a history, adds the checkpointed groups to it, and returns them.
    async fn retire_groups(
        &self,
        store: &Store,
        published: &mut PublishedSegments,
        has_history: bool,
    ) -> Vec<SegmentGroup> {
        if !has_history || !self.is_removal_due(published) {
            return Vec::new();
        }
        published.next_removal_time =
            self.runtime.get_monotonic_time() + self.config.segment_period * PERIODS_PER_RETIREMENT;
        let groups: Vec<_> =
            published.groups.extract_if(.., |group| self.is_removable(group)).collect();
        let segments = groups.iter().flat_map(|group| &group.segments).copied().collect();
        let mut blobs = std::mem::take(&mut self.retention.lock().discarded_blobs);
        blobs.extend(groups.iter().flat_map(|group| &group.blobs));
        let last_sequences =
            Vec::from_iter(groups.iter().flat_map(|group| group.last_sequences.clone()));
        let history = &mut published.history;
        history
            .retire_segments(store, self.incarnation, segments, blobs, last_sequences.into_iter())
            .await;
        groups
    }

    /// Call it once no stored node record, and no write in flight, refers to `groups`.
    fn forget_groups(&self, store: &Store, groups: Vec<SegmentGroup>, has_history: bool) {
        let (mut keys, mut blob_keys) = (Vec::new(), Vec::new());
        for SegmentGroup { segments, blobs, .. } in groups {
            for segment in segments {
                keys.push(format_segment_key(self.incarnation, segment.id));
                self.retention.lock().segment_ids.remove(&segment.id);
            }
            for blob in blobs {
                blob_keys.extend(format_blob_keys(blob));
                self.state.lock().live_blob_ids.remove(&blob.id);
            }
        }
        if !has_history {
            store.enqueue_deletion(keys);
            self.buckets.clone().into_blob_buckets().enqueue_deletion(blob_keys);
        }
    }

    async fn write_group(
        &self,
        store: &Store,
        lsns: RangeInclusive<Lsn>,
        mut entries: Vec<LogEntry>,
        has_history: bool,
    ) -> SegmentGroup {
        let get_blob = |entry: &LogEntry| match entry.payload {
            Payload::Blob(blob) => Some(blob),
            Payload::Inline(_) | Payload::Lost { .. } => None,
        };
        let blobs = entries.iter().filter_map(get_blob).collect();
        let last_sequences = entries.iter().map(|entry| (entry.shard, entry.sequence)).collect();
        let mut group = SegmentGroup { lsns, segments: Vec::new(), blobs, last_sequences };
        if self.is_removable(&group)
            && (!has_history || is_mutated(Mutation::OmitCheckpointedRecords))
        {
            entries.clear();
        }
        let register_segment = |id| {
            self.retention.lock().segment_ids.insert(id);
        };
        group.segments =
            write_segments(store, self.incarnation, entries, SEGMENT_BYTES, register_segment).await;
        group
    }
}

//! Moves durable entries from log slots into segments, and deletes what is no longer needed.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use flotilla_format::keys::{
    format_blob_keys, format_blob_prefix, format_log_prefix, format_node_key, format_segment_key,
    format_segment_prefix, format_slot_key, parse_key_id,
};
use flotilla_format::{
    BlobRef, IncarnationId, LogEntry, Lsn, NodeRecord, Payload, SegmentRef, encode_segments,
};
use flotilla_runtime::Pool;
use flotilla_store::{Store, SwapOutcome, TrafficClass, Versioned};
use futures::future::{join_all, select};

use crate::Log;

/// Segments of this size are uploaded and read in parallel.
const SEGMENT_BYTES: usize = 4 << 20;
/// The number of segment periods between sweeps for objects that late requests left behind.
const PERIODS_PER_SWEEP: u32 = 60;

/// Segments that were published together.
struct SegmentGroup {
    last_lsn: Lsn,
    segments: Vec<SegmentRef>,
    blobs: Vec<BlobRef>,
}

pub(crate) async fn write_segments(
    store: &Store,
    incarnation: IncarnationId,
    entries: Vec<LogEntry>,
    segment_bytes: usize,
) -> Vec<SegmentRef> {
    let runtime = store.get_runtime();
    let uploads = encode_segments(entries, segment_bytes).map(|(bytes, index_length)| {
        let segment = SegmentRef { id: runtime.generate_random_u64(), index_length };
        let store = store.clone();
        runtime.run_on(Pool::Background, async move {
            store.put(&format_segment_key(incarnation, segment.id), bytes).await;
            segment
        })
    });
    join_all(uploads).await
}

impl Log {
    pub(crate) async fn maintain_segments(self: Arc<Self>, mut record: Versioned<NodeRecord>) {
        let store = self.log_store.with_class(TrafficClass::Checkpoint);
        let mut groups = VecDeque::new();
        let mut sweep_time = self.runtime.get_monotonic_time();
        let mut timer = self.runtime.sleep(self.config.segment_period);
        loop {
            let is_behind = self.unsegmented_bytes.load(Ordering::Relaxed)
                > self.get_early_segment_bytes()
                && !self.state.lock().unsegmented.is_empty();
            if !is_behind {
                select(pin!(self.segment_signal.notified()), timer).await;
            }
            // The period includes the paced uploads, since a sealer must read all that is newer.
            timer = self.runtime.sleep(self.config.segment_period);
            if !self.publish_segments(&store, &mut record, &mut groups).await {
                return self.stop_as_fenced("the node record was changed");
            }
            let sweep_period = self.config.segment_period * PERIODS_PER_SWEEP;
            if self.runtime.get_elapsed_time(sweep_time) > sweep_period {
                self.delete_orphans(&store, &record.value).await;
                sweep_time = self.runtime.get_monotonic_time();
            }
        }
    }

    /// Returns false if another node has changed the node record.
    async fn publish_segments(
        self: &Arc<Self>,
        store: &Store,
        record: &mut Versioned<NodeRecord>,
        groups: &mut VecDeque<SegmentGroup>,
    ) -> bool {
        let (mut entries, segmented_lsn, first_slot) = {
            let mut state = self.state.lock();
            let entries = std::mem::take(&mut state.unsegmented);
            (entries, state.batcher.get_durable_lsn(), state.batcher.get_first_pending_slot())
        };
        let size: usize = entries.iter().map(LogEntry::get_size).sum();
        let checkpointed_lsn = self.checkpointed_lsn.load(Ordering::Acquire);
        if !entries.is_empty() {
            let get_blob = |entry: &LogEntry| match entry.payload {
                Payload::Blob(blob) => Some(blob),
                Payload::Inline(_) => None,
            };
            let blobs = entries.iter().filter_map(get_blob).collect();
            if segmented_lsn <= checkpointed_lsn {
                entries.clear();
            }
            let segments = write_segments(store, self.incarnation, entries, SEGMENT_BYTES).await;
            groups.push_back(SegmentGroup { last_lsn: segmented_lsn, segments, blobs });
        }
        let dropped_count =
            groups.iter().take_while(|group| group.last_lsn <= checkpointed_lsn).count();
        if size == 0 && dropped_count == 0 {
            return true;
        }
        let dropped_groups: Vec<_> = groups.drain(..dropped_count).collect();
        let previous_first_slot = record.value.first_slot;
        let next_record = NodeRecord {
            version: record.value.version + 1,
            first_slot,
            segmented_lsn,
            segments: groups.iter().flat_map(|group| &group.segments).copied().collect(),
            ..record.value.clone()
        };
        let key = format_node_key(self.incarnation);
        match store
            .with_class(TrafficClass::Control)
            .swap_value(&key, Some(&record.version), next_record)
            .await
        {
            Ok(SwapOutcome::Stored(stored)) => *record = stored,
            Ok(SwapOutcome::Superseded(_)) | Err(_) => return false,
        }
        self.unsegmented_bytes.fetch_sub(size as u64, Ordering::Relaxed);

        // Only now does no stored node record, and no write in flight, refer to these objects.
        let slots = previous_first_slot..first_slot;
        let mut keys: Vec<_> = slots.map(|slot| format_slot_key(self.incarnation, slot)).collect();
        for SegmentGroup { segments, blobs, .. } in dropped_groups {
            keys.extend(segments.iter().map(|s| format_segment_key(self.incarnation, s.id)));
            for blob in blobs {
                keys.extend(format_blob_keys(blob));
                self.discard_blob(blob);
            }
        }
        store.enqueue_deletion(keys);
        true
    }

    /// Deletes what stalled or hedged uploads stored after their key had been deleted.
    ///
    /// A sealer may have added a segment that `record` does not list. It does so only after the
    /// freeze, so the listing has none if the record is unchanged afterwards.
    async fn delete_orphans(&self, store: &Store, record: &NodeRecord) {
        let list_orphans = async |prefix: String, is_needed: &(dyn Fn(u64) -> bool + Sync)| {
            let keys = store.list(&prefix).await.into_iter().map(|entry| entry.key);
            keys.filter(|key| parse_key_id(key).is_some_and(|id| !is_needed(id))).collect()
        };
        let is_listed = |id| record.segments.iter().any(|segment| segment.id == id);
        let is_live_blob = |id| self.state.lock().live_blob_ids.contains(&id);
        let orphans: [Vec<String>; 3] = [
            list_orphans(format_log_prefix(self.incarnation), &|slot| slot >= record.first_slot)
                .await,
            list_orphans(format_segment_prefix(self.incarnation), &is_listed).await,
            list_orphans(format_blob_prefix(self.incarnation), &is_live_blob).await,
        ];
        let current = store.read_value::<NodeRecord>(&format_node_key(self.incarnation)).await;
        if current.is_ok_and(|current| current.value == *record) {
            store.enqueue_deletion(orphans.concat());
        }
    }
}

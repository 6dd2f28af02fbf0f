//! Deletes the retired segments of a log, live or sealed, once they have expired.

use flotilla_format::keys::{
    format_blob_keys, format_log_history_key, format_node_key, format_segment_key,
};
use flotilla_format::{IncarnationId, NodeRecord, NodeStatus};
use flotilla_store::{ObjectError, Store};

use super::{HistoryCursor, create_list_search, read_log_history};
use crate::quorum::BucketSet;
use crate::sealed::delete_bucket_contents;

/// The progress with one log. Any node may start anew at any time, also beside another.
#[derive(Default)]
pub struct LogExpiry {
    cursor: HistoryCursor,
    /// The lists of the previous call. They outlive their segments, so that a successor can repeat lost deletions.
    list_keys: Vec<String>,
}

impl LogExpiry {
    /// Deletes the segments and blobs of `incarnation` that retired by the Unix time `start_time_ms`.
    pub async fn delete_expired_objects(
        &mut self,
        store: &Store,
        incarnation: IncarnationId,
        start_time_ms: u64,
    ) -> Result<(), ObjectError> {
        // In this order, since a segment enters the history before it leaves the record.
        let record = store.read_value::<NodeRecord>(&format_node_key(incarnation)).await?.value;
        let Some(history) = read_log_history(store, incarnation).await? else { return Ok(()) };
        let index = history.value.0;
        if record.status == NodeStatus::Sealed
            && record.segments.is_empty()
            && record.damaged_slot.is_none()
            && index.get_end_time_ms() <= start_time_ms
        {
            if delete_bucket_contents(store, incarnation, &record, true).await {
                store.enqueue_deletion(vec![format_log_history_key(incarnation)]);
            }
            return Ok(());
        }
        store.enqueue_deletion(std::mem::take(&mut self.list_keys));
        let blob_buckets = BucketSet::open(store, &record.log_buckets).await.into_blob_buckets();
        let search = create_list_search(store, incarnation);
        // A full queue drops keys, and no sweep looks for these.
        while !store.has_deletion_backlog()
            && let Some((reference, list)) =
                self.cursor.take_expired(&search, &index, start_time_ms).await
        {
            // The record of a node that was fenced during a retirement still lists those segments.
            let segments =
                list.segments.iter().filter(|segment| !record.segments.contains(segment));
            store.enqueue_deletion(
                segments.map(|segment| format_segment_key(incarnation, segment.id)).collect(),
            );
            let blob_keys: Vec<_> = list.blobs.iter().copied().flat_map(format_blob_keys).collect();
            if blob_buckets.has_retired_bucket() {
                store.enqueue_deletion(blob_keys.clone());
            }
            blob_buckets.enqueue_deletion(blob_keys);
            self.list_keys.push(format_segment_key(incarnation, reference.target));
        }
        Ok(())
    }
}

//! Reads the slots of another incarnation's log, and deletes a sealed log.

use std::collections::BTreeMap;

use flotilla_format::keys::{
    format_blob_prefix, format_log_prefix, format_node_key, format_segment_prefix, format_slot_key,
    parse_key_id,
};
use flotilla_format::{
    IncarnationId, LogEntry, Lsn, NodeRecord, NodeStatus, Slot, SlotContent, StoredFormat,
};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectEntry, ObjectError, Store};
use futures::{StreamExt, stream};

const MAX_CONCURRENT_READS: usize = 96;

/// Returns a node record, and the entries after its segments. Together they have every entry that was
/// durable before the call, and only entries that a sealer would recover. It writes nothing.
pub async fn read_log_tail(
    store: &Store,
    incarnation: IncarnationId,
) -> Result<(NodeRecord, Vec<LogEntry>), ObjectError> {
    let key = format_node_key(incarnation);
    let record = store.read_value::<NodeRecord>(&key).await?.value;
    if record.status == NodeStatus::Sealed {
        return Ok((record, Vec::new()));
    }
    let slots = list_slots(store, incarnation, record.first_slot).await;
    let reads = stream::iter(slots).map(|(slot, entry)| async move {
        (slot, store.read_value::<SlotContent>(&entry.key).await.map(|content| content.value))
    });
    let mut contents: BTreeMap<_, _> = reads.buffer_unordered(MAX_CONCURRENT_READS).collect().await;
    // The segments of this later record have the entries of all slots that were deleted meanwhile.
    let record = store.read_value::<NodeRecord>(&key).await?.value;
    if record.status == NodeStatus::Sealed {
        return Ok((record, Vec::new()));
    }
    let contents =
        contents.split_off(&record.first_slot).into_values().collect::<Result<_, _>>()?;
    let entries = take_gap_free_entries(contents, record.segmented_lsn);
    Ok((record, entries))
}

/// Deletes the batches, segments and blobs of a sealed incarnation whose record lists no segment.
/// Seals stay forever: without them, a paused owner could acknowledge commits again.
///
/// Returns whether none was left. Otherwise their deletion is only queued.
pub async fn delete_log_objects(store: &Store, incarnation: IncarnationId) -> bool {
    let slots = list_slots(store, incarnation, 0).await.into_values();
    let mut keys: Vec<_> = slots
        .filter(|entry| is_batch_size(entry.size) || is_mutated(Mutation::DeleteSeals))
        .map(|entry| entry.key)
        .collect();
    for prefix in [format_segment_prefix(incarnation), format_blob_prefix(incarnation)] {
        keys.extend(store.list(&prefix).await.into_iter().map(|entry| entry.key));
    }
    let is_deleted = keys.is_empty();
    store.enqueue_deletion(keys);
    is_deleted
}

/// Returns the listed slots from `first_slot` on.
pub(crate) async fn list_slots(
    store: &Store,
    incarnation: IncarnationId,
    first_slot: Slot,
) -> BTreeMap<Slot, ObjectEntry> {
    let prefix = format_log_prefix(incarnation);
    let entries = match first_slot.checked_sub(1) {
        Some(slot) => store.list_after(&prefix, &format_slot_key(incarnation, slot)).await,
        None => store.list(&prefix).await,
    };
    entries.into_iter().filter_map(|entry| Some((parse_key_id(&entry.key)?, entry))).collect()
}

pub(crate) fn is_batch_size(slot_size: u64) -> bool {
    slot_size > SlotContent::Seal.encode().len() as u64
}

/// Returns the entries after `segmented_lsn` up to the first gap. Those behind a gap were never
/// acknowledged, and may depend on the missing ones.
pub(crate) fn take_gap_free_entries(slots: Vec<SlotContent>, segmented_lsn: Lsn) -> Vec<LogEntry> {
    let mut entries = BTreeMap::new();
    for content in slots {
        if let SlotContent::Batch(batch) = content {
            entries.extend(batch);
        }
    }
    if is_mutated(Mutation::RecoverPastGap) {
        return entries.split_off(&(segmented_lsn + 1)).into_values().collect();
    }
    (segmented_lsn + 1..).map_while(|lsn| entries.remove(&lsn)).collect()
}

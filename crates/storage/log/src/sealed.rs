//! Reads and deletes the log of an incarnation that no longer writes.

use std::collections::BTreeMap;

use flotilla_format::keys::{
    format_blob_prefix, format_log_prefix, format_segment_key, format_segment_prefix,
    format_slot_key, parse_key_id,
};
use flotilla_format::{
    IncarnationId, LogEntry, Lsn, NodeRecord, SectionRef, SegmentIndex, ShardId, Slot, SlotContent,
    StoredFormat,
};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, Store, decode_object};
use futures::future::try_join_all;

/// Returns the sections of all segments of `record`, by shard.
pub async fn read_sections(
    store: &Store,
    incarnation: IncarnationId,
    record: &NodeRecord,
) -> Result<BTreeMap<ShardId, Vec<SectionRef>>, ObjectError> {
    let indexes = record.segments.iter().copied().map(|segment| async move {
        let key = format_segment_key(incarnation, segment.id);
        let bytes = store.read_range(&key, 0..segment.index_length.into()).await?;
        Ok(decode_object::<SegmentIndex>(&key, &bytes)?.locate_sections(incarnation, segment))
    });
    let mut sections: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (shard, section) in try_join_all(indexes).await?.into_iter().flatten() {
        sections.entry(shard).or_default().push(section);
    }
    Ok(sections)
}

/// Returns the entries that sealing the log would recover now, without writing to the store.
pub async fn read_unsealed_entries(
    store: &Store,
    incarnation: IncarnationId,
    record: &NodeRecord,
) -> Result<Vec<LogEntry>, ObjectError> {
    let slots = list_slots(store, incarnation).await.split_off(&record.first_slot).into_keys();
    let contents = slots.map(|slot| async move {
        store.read_value(&format_slot_key(incarnation, slot)).await.map(|content| content.value)
    });
    Ok(take_gap_free_entries(try_join_all(contents).await?, record.segmented_lsn))
}

/// Deletes the batches, segments and blobs of a sealed incarnation whose record lists no segment.
/// Seals stay forever: without them, a paused owner could acknowledge commits again.
///
/// Returns whether none was left. Otherwise their deletion is only queued.
pub async fn delete_log_objects(store: &Store, incarnation: IncarnationId) -> bool {
    let slots = list_slots(store, incarnation).await.into_iter();
    let mut keys: Vec<_> = slots
        .filter(|(_, size)| is_batch_size(*size) || is_mutated(Mutation::DeleteSeals))
        .map(|(slot, _)| format_slot_key(incarnation, slot))
        .collect();
    for prefix in [format_segment_prefix(incarnation), format_blob_prefix(incarnation)] {
        keys.extend(store.list(&prefix).await.into_iter().map(|entry| entry.key));
    }
    let is_deleted = keys.is_empty();
    store.enqueue_deletion(keys);
    is_deleted
}

/// Returns the listed slots, each with its size.
pub(crate) async fn list_slots(store: &Store, incarnation: IncarnationId) -> BTreeMap<Slot, u64> {
    let entries = store.list(&format_log_prefix(incarnation)).await.into_iter();
    entries.filter_map(|entry| Some((parse_key_id(&entry.key)?, entry.size))).collect()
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

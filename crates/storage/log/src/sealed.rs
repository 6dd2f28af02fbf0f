//! Reads the slots of another incarnation's log, and deletes a sealed log.

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_format::keys::{
    format_blob_prefix, format_log_prefix, format_node_key, format_segment_prefix, format_slot_key,
    parse_key_id,
};
use flotilla_format::{
    IncarnationId, LogEntry, NodeRecord, NodeStatus, Slot, SlotContent, StoredFormat,
};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectEntry, ObjectError, Store};
use futures::{StreamExt, stream};

use crate::heartbeat::read_durable_lsn;
use crate::recovery::{Recovery, SlotObject, recover_entries};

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
    // First, so that the listing has all batches up to it.
    let heartbeat_lsn = read_durable_lsn(store, incarnation).await;
    let mut slots = read_slots(store, incarnation, record.first_slot).await;
    // A listing is no snapshot. What a batch shows to be durable was stored before it, in a lower slot.
    let last_batch = slots.iter().rfind(|(_, bytes)| is_batch_size(bytes.len() as u64));
    let last_slot = last_batch.map_or(Slot::ZERO, |(slot, _)| *slot);
    let mut unread_slots = list_slots(store, incarnation, record.first_slot).await;
    unread_slots.retain(|slot, _| *slot < last_slot && !slots.contains_key(slot));
    slots.extend(read_listed_slots(store, unread_slots).await);
    // The segments of this later record have the entries of all slots that were deleted meanwhile.
    let record = store.read_value::<NodeRecord>(&key).await?.value;
    if record.status == NodeStatus::Sealed {
        return Ok((record, Vec::new()));
    }
    let slots =
        slots.range(record.first_slot..).map(|(slot, bytes)| (*slot, SlotObject::decode(bytes)));
    let Recovery { entries, damaged_slot } =
        recover_entries(incarnation, slots.collect(), &record, heartbeat_lsn);
    Ok((NodeRecord { damaged_slot, ..record }, entries))
}

/// Returns the bytes of the listed slots from `first_slot` on.
pub async fn read_slots(
    store: &Store,
    incarnation: IncarnationId,
    first_slot: Slot,
) -> BTreeMap<Slot, Bytes> {
    read_listed_slots(store, list_slots(store, incarnation, first_slot).await).await
}

async fn read_listed_slots(
    store: &Store,
    slots: BTreeMap<Slot, ObjectEntry>,
) -> BTreeMap<Slot, Bytes> {
    let reads = stream::iter(slots).map(|(slot, entry)| async move {
        Some((slot, store.get_sized(&entry.key, None, entry.size).await?.bytes))
    });
    reads.buffer_unordered(MAX_CONCURRENT_READS).filter_map(std::future::ready).collect().await
}

/// Deletes the batches, segments and blobs of a sealed incarnation whose record lists no segment.
/// Seals stay forever: without them, a paused owner could acknowledge commits again.
///
/// Returns whether none was left. Otherwise their deletion is only queued.
pub async fn delete_log_objects(store: &Store, incarnation: IncarnationId) -> bool {
    let slots = list_slots(store, incarnation, Slot::ZERO).await.into_values();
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
    let entries = match first_slot.get_previous() {
        Some(slot) => store.list_after(&prefix, &format_slot_key(incarnation, slot)).await,
        None => store.list(&prefix).await,
    };
    entries.into_iter().filter_map(|entry| Some((Slot(parse_key_id(&entry.key)?), entry))).collect()
}

pub(crate) fn is_batch_size(slot_size: u64) -> bool {
    slot_size > SlotContent::Seal.encode().len() as u64
}

pub(crate) fn is_seal_size(slot_size: u64) -> bool {
    slot_size == SlotContent::Seal.encode().len() as u64
}

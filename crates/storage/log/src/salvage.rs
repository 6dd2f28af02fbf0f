//! Finds intact copies of records in the batches of a sealed log, which stay until the log is collected.

use std::collections::BTreeMap;

use flotilla_format::keys::{format_node_key, format_slot_key};
use flotilla_format::{
    BatchPart, FormatError, IncarnationId, Lsn, NodeRecord, Payload, Sequence, ShardId, Slot,
    SlotContent,
};
use flotilla_store::{ObjectError, Store};

use crate::heartbeat::read_durable_lsn;
use crate::quorum::BucketSet;
use crate::recovery::{Recovery, SlotObject, recover_entries};
use crate::sealed::read_slots;
use crate::slots::{is_seal_size, list_slots, read_listed_slot};

/// The most slots that an error names beside the first.
const MAX_NAMED_SLOT_COUNT: usize = 8;

pub struct SalvagedLog {
    /// Where the batches have a record that is part of the log.
    pub parts: BTreeMap<(ShardId, Sequence), BatchPart>,
    /// The last record of each shard that has some after the segments.
    pub last_sequences: BTreeMap<ShardId, Sequence>,
    /// A slot that still hides the end of the log. The records after it are then part of the log,
    /// although some may never have been acknowledged.
    pub damaged_slot: Option<Slot>,
}

/// Reads all slots of the log whose sealed record is `record`. It writes nothing.
pub async fn salvage_log(
    store: &Store,
    incarnation: IncarnationId,
    record: &NodeRecord,
) -> SalvagedLog {
    let (mut slots, mut parts) = (BTreeMap::new(), BTreeMap::new());
    for (slot, bytes) in read_slots(store, incarnation, record, Slot::ZERO).await {
        let object = SlotObject::decode(&bytes);
        let batch = object.get_batch().unwrap_or_default();
        for ((lsn, part), (_, entry)) in
            BatchPart::locate_entries(slot, &bytes, batch).into_iter().zip(batch)
        {
            parts.insert(lsn, ((entry.shard, entry.sequence), part));
        }
        slots.insert(slot, object);
    }
    let Recovery { entries, damaged_slot } = match record.damaged_slot {
        None => Recovery::default(),
        Some(damaged_slot) => {
            let mut slots = slots.split_off(&record.first_slot);
            // The sealer left no slot empty, and deleting a damaged batch does not restore it.
            slots.retain(|slot, object| {
                *slot != damaged_slot || object.content != Some(SlotContent::Seal)
            });
            let last_slot = slots.keys().fold(damaged_slot, |last, slot| last.max(*slot));
            for slot in record.first_slot.iterate_until(last_slot + 1) {
                slots.entry(slot).or_default();
            }
            recover_entries(incarnation, slots, record, read_durable_lsn(store, incarnation).await)
        }
    };
    if damaged_slot.is_none() {
        parts.split_off(&(record.segmented_lsn + entries.len() as u64 + 1));
    }
    SalvagedLog {
        parts: parts.into_values().collect(),
        last_sequences: entries.iter().map(|entry| (entry.shard, entry.sequence)).collect(),
        damaged_slot,
    }
}

/// Returns the payload of entry `lsn`, which no intact slot held when its log was sealed. An operator
/// may have restored any of the slots from `first_slot` on that were sent with it.
pub(crate) async fn find_restored_payload(
    store: &Store,
    incarnation: IncarnationId,
    first_slot: Slot,
    lsn: Lsn,
) -> Result<Payload, ObjectError> {
    let (mut unreadable_slots, mut next_slot) = (Vec::new(), first_slot);
    let record = store.read_value::<NodeRecord>(&format_node_key(incarnation)).await?.value;
    let buckets = BucketSet::open(store, &record.log_buckets).await;
    let listed_slots = list_slots(&buckets, incarnation, first_slot, true).await.slots;
    for (slot, listed) in listed_slots.into_iter().filter(|(_, listed)| !is_seal_size(listed.size))
    {
        let key = format_slot_key(incarnation, slot);
        let Some(bytes) = read_listed_slot(&buckets, &key, listed).await else { continue };
        let object = SlotObject::decode(&bytes);
        let batch = object.get_batch();
        let copy = batch.into_iter().flatten().find(|(entry_lsn, _)| *entry_lsn == lsn);
        if let Some((_, entry)) = copy
            && !matches!(entry.payload, Payload::Lost { .. })
        {
            return Ok(entry.payload.clone());
        }
        unreadable_slots.push(next_slot.iterate_until(slot + u64::from(batch.is_none())));
        next_slot = slot + 1;
        if object.summary.is_some_and(|summary| summary.durable_lsn >= lsn) {
            break;
        }
    }
    let mut keys =
        unreadable_slots.into_iter().flatten().map(|slot| format_slot_key(incarnation, slot));
    let key = keys.next().unwrap_or_else(|| format_slot_key(incarnation, first_slot));
    let other_keys: String =
        keys.take(MAX_NAMED_SLOT_COUNT).map(|key| format!(" or {key}")).collect();
    let cause = format!("only this batch{other_keys} held entry {lsn} of the log");
    Err(ObjectError::Unreadable(key, FormatError::Corrupt(cause)))
}

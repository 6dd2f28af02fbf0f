//! Fences another incarnation's log and recovers its last records. Any node may do so at any time,
//! and several at once: the final compare-and-swap picks one result.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_format::keys::{format_node_key, format_slot_key};
use flotilla_format::{IncarnationId, NodeRecord, NodeStatus, Slot, SlotContent, StoredFormat};
use flotilla_runtime::Pool;
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, PutCondition, PutOutcome, Store, SwapOutcome, Versioned};
use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};

use crate::heartbeat::read_durable_lsn;
use crate::recovery::{Recovery, SlotObject, recover_entries, select_needed_slots};
use crate::sealed::{is_batch_size, list_slots};
use crate::segments::write_segments;

/// Smaller than other segments, because a takeover waits for their upload.
const LAST_SEGMENT_BYTES: usize = 1 << 20;
/// More would open connections and queue up until the requests are hedged.
const MAX_CONCURRENT_SLOTS: usize = 96;
/// Without the listing, a second of log takes about as many further round trips.
const LISTING_TIMEOUT_ROUND_TRIPS: u32 = 10;
/// The heartbeat matters only after outside damage, so a seal continues without it.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);

pub enum FreezeOutcome {
    /// This call changed the record from live to sealing.
    Frozen(Versioned<NodeRecord>),
    /// Another node is sealing the log, or has sealed it.
    AlreadyFrozen(Versioned<NodeRecord>),
}

/// Stops `target` from confirming reads and from publishing segments, and so from deleting slots.
pub async fn freeze_log(
    store: &Store,
    writer: IncarnationId,
    target: IncarnationId,
) -> Result<FreezeOutcome, ObjectError> {
    let key = format_node_key(target);
    let mut record = store.read_value::<NodeRecord>(&key).await?;
    while record.value.status == NodeStatus::Live {
        if is_mutated(Mutation::SkipFreeze) {
            return Ok(FreezeOutcome::Frozen(record));
        }
        let version = record.value.version + 1;
        let frozen = NodeRecord { version, writer, status: NodeStatus::Sealing, ..record.value };
        match store.swap_value(&key, Some(&record.version), frozen).await? {
            SwapOutcome::Stored(frozen) => return Ok(FreezeOutcome::Frozen(frozen)),
            SwapOutcome::Superseded(current) => record = current,
        }
    }
    Ok(FreezeOutcome::AlreadyFrozen(record))
}

/// Seals the log of `target`, whose record is `frozen`. Call it on `Pool::Background`.
pub async fn seal_log(
    store: &Store,
    writer: IncarnationId,
    target: IncarnationId,
    frozen: Versioned<NodeRecord>,
) -> Result<(), ObjectError> {
    // All successors wait for the seal, so it does not queue behind this node's other transfers.
    let (store, record) = (&store.with_fairness_key(target.0), frozen.value);
    if record.status == NodeStatus::Sealed {
        return Ok(());
    }
    // A lease may have been granted just before the freeze. The margin covers clock rate errors.
    let lease_timer =
        store.get_runtime().sleep(Duration::from_millis(record.read_lease_ms) * 9 / 8);
    let heartbeat_lsn =
        store.get_runtime().run_with_timeout(HEARTBEAT_TIMEOUT, read_durable_lsn(store, target));
    let (slots, heartbeat_lsn) = join(resolve_slots(store, target, &record), heartbeat_lsn).await;
    let Recovery { entries, damaged_slot } =
        recover_entries(target, slots?, &record, heartbeat_lsn.unwrap_or_default());
    let segmented_lsn = record.segmented_lsn + entries.len() as u64;
    let segments =
        [record.segments, write_segments(store, target, entries, LAST_SEGMENT_BYTES, drop).await]
            .concat();
    if record.read_lease_ms > 0 && !is_mutated(Mutation::SkipLeaseWait) {
        lease_timer.await;
    }
    let (version, status) = (record.version + 1, NodeStatus::Sealed);
    let sealed =
        NodeRecord { version, writer, status, segmented_lsn, segments, damaged_slot, ..record };
    if is_mutated(Mutation::SkipFreeze) {
        store.put(&format_node_key(target), sealed.encode()).await;
    }
    // A frozen record is replaced only by a sealed one, so losing this race is a success too.
    store.swap_value(&format_node_key(target), Some(&frozen.version), sealed).await?;
    Ok(())
}

/// Makes every slot from `first_slot` on hold a batch or a seal, up to `slot_window` consecutive
/// seals, which the owner can never pass. Returns the slots with all their entries.
async fn resolve_slots(
    store: &Store,
    target: IncarnationId,
    record: &NodeRecord,
) -> Result<BTreeMap<Slot, SlotObject>, ObjectError> {
    // The listing only saves round trips: it may be incomplete, and the owner may still be writing.
    let timeout = store.get_typical_latency() * LISTING_TIMEOUT_ROUND_TRIPS;
    let listing = list_slots(store, target, record.first_slot);
    let listed_slots = store.get_runtime().run_with_timeout(timeout, listing).await;
    let listed_slots = listed_slots.unwrap_or_default();
    let mut last_batch_slot =
        listed_slots.iter().rfind(|(_, entry)| is_batch_size(entry.size)).map(|s| *s.0);
    let resolve_all = async |slots: Vec<Slot>, first_seal_slot: Slot| {
        // The seals come first, so that an owner that still writes is stopped.
        let resolutions = stream::iter(slots.into_iter().rev()).map(|slot| {
            let listed_size = listed_slots.get(&slot).map(|entry| entry.size);
            let resolution =
                resolve_slot(store.clone(), format_slot_key(target, slot), listed_size);
            let is_skipped = is_mutated(Mutation::SkipUnresolvedSlots)
                && listed_size.is_none()
                && slot < first_seal_slot;
            store.get_runtime().run_on(Pool::Background, async move {
                Ok::<_, ObjectError>((
                    slot,
                    if is_skipped { SlotObject::SEAL } else { resolution.await? },
                ))
            })
        });
        resolutions.buffer_unordered(MAX_CONCURRENT_SLOTS).try_collect::<BTreeMap<_, _>>().await
    };
    // A batch usually repeats the entries of the previous one, so every second batch is read at first.
    let is_listed_batch =
        |slot: Slot| listed_slots.get(&slot).is_some_and(|entry| is_batch_size(entry.size));
    let is_deferred = |slot: &Slot| {
        *slot > record.first_slot
            && slot.0 % 2 == 1
            && (*slot - 1).iterate_until(*slot + 2).all(is_listed_batch)
    };
    let (mut objects, mut deferred_slots, mut next_slot) =
        (BTreeMap::new(), Vec::new(), record.first_slot);
    loop {
        let first_seal_slot =
            last_batch_slot.map_or(Slot::ZERO, |slot| slot + 1).max(record.first_slot);
        let seal_count = record.slot_window - u64::from(is_mutated(Mutation::ShortenSealWindow));
        let end_slot = first_seal_slot + seal_count;
        if end_slot <= next_slot {
            break;
        }
        let slots = std::mem::replace(&mut next_slot, end_slot).iterate_until(end_slot);
        deferred_slots.extend(slots.clone().filter(is_deferred));
        objects.extend(
            resolve_all(slots.filter(|slot| !is_deferred(slot)).collect(), first_seal_slot).await?,
        );
        let last_batch =
            objects.iter().rfind(|(_, object)| object.content != Some(SlotContent::Seal));
        last_batch_slot = last_batch_slot.max(last_batch.map(|(slot, _)| *slot));
    }
    let needed_slots = select_needed_slots(&objects, deferred_slots, record.segmented_lsn);
    objects.extend(resolve_all(needed_slots, Slot::ZERO).await?);
    for (slot, _) in objects.iter().filter(|(_, object)| object.content.is_none()) {
        tracing::error!("object {} is damaged", format_slot_key(target, *slot));
    }
    Ok(objects)
}

async fn resolve_slot(
    store: Store,
    key: String,
    listed_size: Option<u64>,
) -> Result<SlotObject, ObjectError> {
    if let Some(size) = listed_size
        && let Some(object) = store.get_sized(&key, None, size).await
    {
        return Ok(SlotObject::decode(&object.bytes));
    }
    match store.put_if(&key, SlotContent::Seal.encode(), PutCondition::Absent).await {
        PutOutcome::Stored(_) => Ok(SlotObject::SEAL),
        PutOutcome::Superseded(Some(object)) => Ok(SlotObject::decode(&object.bytes)),
        PutOutcome::Superseded(None) => Err(ObjectError::Missing(key)),
    }
}

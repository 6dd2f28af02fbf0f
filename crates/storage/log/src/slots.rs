//! Lists and reads the slots of a log in all its buckets.

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_format::keys::{format_log_prefix, format_slot_key, parse_key_id};
use flotilla_format::{
    BatchPart, FormatError, IncarnationId, LogEntry, Slot, SlotContent, StoredFormat,
};
use flotilla_store::{ObjectEntry, ObjectError, Store};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::copies::{LogObjectKind, read_log_object};
use crate::quorum::{BucketSet, Member};

const MAX_CONCURRENT_READS: usize = 96;
/// A response can be damaged while its object is intact, and a sealer records its verdict for good.
pub(crate) const DAMAGED_SLOT_READ_COUNT: usize = 3;

#[derive(Clone, Copy)]
pub(crate) struct ListedSlot {
    /// Of the largest copy, which is a batch if any bucket has one.
    pub size: u64,
    /// A bucket that has that copy.
    pub member_index: usize,
    /// The number of buckets that have something else than a seal.
    pub batch_count: usize,
}

#[derive(Default)]
pub(crate) struct SlotListing {
    pub slots: BTreeMap<Slot, ListedSlot>,
    /// The number of buckets that have answered.
    pub bucket_count: usize,
}

/// Returns the slots from `first_slot` on that one bucket lists.
pub(crate) async fn list_bucket_slots(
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

/// Merges the listings of at least a quorum. See `BucketSet::collect_responses` for `awaits_all`.
pub(crate) async fn list_slots(
    buckets: &BucketSet,
    incarnation: IncarnationId,
    first_slot: Slot,
    awaits_all: bool,
) -> SlotListing {
    let list = |store| async move { list_bucket_slots(&store, incarnation, first_slot).await };
    let listings = buckets.collect_responses(awaits_all, list).await;
    let mut merged = SlotListing { slots: BTreeMap::new(), bucket_count: listings.len() };
    for (member_index, listing) in listings {
        for (slot, ObjectEntry { size, .. }) in listing {
            let listed = merged.slots.entry(slot).or_insert(ListedSlot {
                size,
                member_index,
                batch_count: 0,
            });
            listed.batch_count += usize::from(!is_seal_size(size));
            if !is_seal_size(size) && (is_seal_size(listed.size) || size > listed.size) {
                (listed.size, listed.member_index) = (size, member_index);
            }
        }
    }
    merged
}

/// Returns an intact copy of the slot, or else a damaged one. Returns `None` if it has been deleted.
pub(crate) async fn read_listed_slot(
    buckets: &BucketSet,
    key: &str,
    listed: ListedSlot,
) -> Option<Bytes> {
    let damaged_copy = &Mutex::new(None);
    let read_copy = |Member { store, .. }| async move {
        let mut cause = ObjectError::Missing(key.to_owned());
        for _ in 0..DAMAGED_SLOT_READ_COUNT {
            let Some(object) = store.get_sized(key, None, listed.size).await else { break };
            let error: FormatError = match SlotContent::decode(&object.bytes) {
                // Another bucket has a batch in this slot.
                Ok(SlotContent::Seal) if !is_seal_size(listed.size) => break,
                Ok(_) => return Ok(object.bytes),
                Err(error) => error,
            };
            cause = ObjectError::Unreadable(key.to_owned(), error);
            *damaged_copy.lock() = Some(object.bytes);
        }
        Err(cause)
    };
    let copy = buckets.read_any_copy(key, Some(listed.member_index), false, read_copy).await;
    copy.ok().or_else(|| damaged_copy.lock().take())
}

pub(crate) async fn read_listed_slots(
    buckets: &BucketSet,
    incarnation: IncarnationId,
    slots: BTreeMap<Slot, ListedSlot>,
) -> BTreeMap<Slot, Bytes> {
    let reads = stream::iter(slots).map(|(slot, listed)| async move {
        Some((slot, read_listed_slot(buckets, &format_slot_key(incarnation, slot), listed).await?))
    });
    reads.buffer_unordered(MAX_CONCURRENT_READS).filter_map(std::future::ready).collect().await
}

/// Returns the entries of `part`. `read_range` fetches its bytes from one bucket.
pub(crate) async fn read_part_with<F: Future<Output = Result<Bytes, ObjectError>>>(
    store: &Store,
    incarnation: IncarnationId,
    part: BatchPart,
    kind: LogObjectKind,
    read_range: impl Fn(Member, String) -> F,
) -> Result<Vec<LogEntry>, ObjectError> {
    let key = &format_slot_key(incarnation, part.slot);
    let read_copy = |member| {
        let read = read_range(member, key.clone());
        async move {
            let entries = part.decode_entries(&read.await?);
            entries.map_err(|error| ObjectError::Unreadable(key.clone(), error))
        }
    };
    read_log_object(store, incarnation, key, kind, read_copy).await
}

/// Returns the entries of `part`, from any bucket of the log of `incarnation`.
pub async fn read_batch_part(
    store: &Store,
    incarnation: IncarnationId,
    part: BatchPart,
) -> Result<Vec<LogEntry>, ObjectError> {
    let read_range = |Member { store, .. }, key: String| async move {
        store.read_range(&key, part.get_range()).await
    };
    read_part_with(store, incarnation, part, LogObjectKind::Slot, read_range).await
}

pub(crate) fn is_batch_size(slot_size: u64) -> bool {
    slot_size > SlotContent::Seal.encode().len() as u64
}

pub(crate) fn is_seal_size(slot_size: u64) -> bool {
    slot_size == SlotContent::Seal.encode().len() as u64
}

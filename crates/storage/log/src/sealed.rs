//! Reads the slots of another incarnation's log, and deletes a sealed log.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::{format_blob_prefix, format_node_key, format_segment_prefix};
use flotilla_format::{IncarnationId, LogEntry, NodeRecord, NodeStatus, Slot};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, Store};
use futures::future::join_all;

use crate::heartbeat::read_durable_lsn;
use crate::history::read_log_history;
use crate::quorum::{BucketSet, Member};
use crate::recovery::{Recovery, SlotObject, recover_entries};
use crate::slots::{is_batch_size, list_bucket_slots, list_slots, read_listed_slots};

/// A log bucket that takes longer is asked again in the next round of collections.
const DELETION_LISTING_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns a node record, and the entries after its segments. Together they have every entry that was
/// durable before the call. While a log bucket is down, they may also have unacknowledged entries that a
/// sealer will not recover. It writes nothing.
pub async fn read_log_tail(
    store: &Store,
    incarnation: IncarnationId,
) -> Result<(NodeRecord, Vec<LogEntry>), ObjectError> {
    let key = format_node_key(incarnation);
    let record = store.read_value::<NodeRecord>(&key).await?.value;
    if record.status == NodeStatus::Sealed {
        return Ok((record, Vec::new()));
    }
    let buckets = &BucketSet::open(store, &record.log_buckets).await;
    buckets.check_quorum_exists()?;
    let list_stored_batches = async || {
        let mut listing = list_slots(buckets, incarnation, record.first_slot, true).await;
        // A bucket that has not answered may have a copy of any batch.
        let silent_count = record.log_buckets.len().saturating_sub(listing.bucket_count);
        let min_count = buckets.quorum_size.saturating_sub(silent_count).max(1);
        listing.slots.retain(|_, listed| listed.batch_count >= min_count);
        listing.slots
    };
    // First, so that the listing has all batches up to it.
    let heartbeat_lsn = read_durable_lsn(store, incarnation).await;
    let mut slots = read_listed_slots(buckets, incarnation, list_stored_batches().await).await;
    // A listing is no snapshot. What a batch shows to be durable was stored before it, in a lower slot.
    let last_batch = slots.iter().rfind(|(_, bytes)| is_batch_size(bytes.len() as u64));
    let last_slot = last_batch.map_or(Slot::ZERO, |(slot, _)| *slot);
    let mut unread_slots = list_stored_batches().await;
    unread_slots.retain(|slot, _| *slot < last_slot && !slots.contains_key(slot));
    slots.extend(read_listed_slots(buckets, incarnation, unread_slots).await);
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

/// Returns one copy of each listed slot from `first_slot` on: a batch before a seal, and an intact copy before a
/// damaged one.
pub async fn read_slots(
    store: &Store,
    incarnation: IncarnationId,
    record: &NodeRecord,
    first_slot: Slot,
) -> BTreeMap<Slot, Bytes> {
    let buckets = BucketSet::open(store, &record.log_buckets).await;
    let listing = list_slots(&buckets, incarnation, first_slot, true).await;
    read_listed_slots(&buckets, incarnation, listing.slots).await
}

/// Deletes the batches of a sealed incarnation whose `record` lists no segment, and also its segments and blobs unless
/// it has a history.
/// Seals and fences stay forever: without them, a paused owner could acknowledge commits again.
///
/// Returns whether none was left. Otherwise their deletion is only queued, or a log bucket is down.
pub async fn delete_log_objects(
    store: &Store,
    incarnation: IncarnationId,
    record: &NodeRecord,
) -> bool {
    let includes_segments = matches!(read_log_history(store, incarnation).await, Ok(None));
    delete_bucket_contents(store, incarnation, record, includes_segments).await
}

pub(crate) async fn delete_bucket_contents(
    store: &Store,
    incarnation: IncarnationId,
    record: &NodeRecord,
    includes_segments: bool,
) -> bool {
    let current_ids = BucketSet::from_current(store).ids;
    let delete_in_bucket = async |member: Member| {
        let deletion = delete_bucket_objects(&member, incarnation, includes_segments);
        let Some(id) = member.get_id() else { return deletion.await };
        let is_deleted = match member.is_available(store).await {
            true => store.get_runtime().run_with_timeout(DELETION_LISTING_TIMEOUT, deletion).await,
            false => None,
        };
        // A retired bucket may never answer again.
        is_deleted.unwrap_or(!current_ids.contains(&id))
    };
    let buckets = BucketSet::open(store, &record.log_buckets).await;
    let mut members = buckets.list_with_main_bucket();
    members.retain(|member| buckets.allows_deletion(member));
    join_all(members.into_iter().map(delete_in_bucket)).await.into_iter().all(|is_empty| is_empty)
}

async fn delete_bucket_objects(
    Member { store, bucket }: &Member,
    incarnation: IncarnationId,
    includes_segments: bool,
) -> bool {
    let slots = list_bucket_slots(store, incarnation, Slot::ZERO).await.into_values();
    let mut keys: Vec<_> = slots
        .filter(|entry| is_batch_size(entry.size) || is_mutated(Mutation::DeleteSeals))
        .map(|entry| entry.key)
        .collect();
    let segment_prefix = bucket.is_none().then(|| format_segment_prefix(incarnation));
    let prefixes = segment_prefix.into_iter().chain([format_blob_prefix(incarnation)]);
    for prefix in prefixes.filter(|_| includes_segments) {
        keys.extend(store.list(&prefix).await.into_iter().map(|entry| entry.key));
    }
    let is_deleted = keys.is_empty();
    store.enqueue_deletion(keys);
    is_deleted
}

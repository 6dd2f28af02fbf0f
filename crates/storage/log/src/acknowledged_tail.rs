//! Reads the end of a log without the entries that its owner still has as pending, which a later read may lack.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use flotilla_format::keys::{format_node_key, format_slot_key};
use flotilla_format::{IncarnationId, LogEntry, NodeRecord, NodeStatus};
use flotilla_store::{ObjectError, PutCondition, Store};
use futures::{StreamExt, stream};

use crate::heartbeat::read_heartbeat;
use crate::quorum::BucketSet;
use crate::read_log_tail;
use crate::recovery::SlotObject;
use crate::slots::{list_slots, read_listed_slots};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An owner without a heartbeat for this time has stopped, and running peers have sealed its log.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A `Store` repeats a refused write forever.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_UPLOADS: usize = 64;

/// Like `read_log_tail`, but waits until the owner or a sealer has decided the last entries. Those of a silent owner
/// stay, since it may have acknowledged them, and are made durable if the credentials allow that. Otherwise it sets
/// `is_undecided`.
pub async fn read_acknowledged_log_tail(
    store: &Store,
    incarnation: IncarnationId,
    is_undecided: &AtomicBool,
) -> Result<(NodeRecord, Vec<LogEntry>), ObjectError> {
    let (runtime, key) = (store.get_runtime(), format_node_key(incarnation));
    let first_counter = read_heartbeat(store, incarnation).await.unwrap_or_default().0;
    let (record, mut entries) = read_log_tail(store, incarnation).await?;
    let (mut last_counter, mut change_time) = (first_counter, runtime.get_monotonic_time());
    while !entries.is_empty() {
        if runtime.get_elapsed_time(change_time) >= SILENCE_TIMEOUT {
            if complete_uploads(store, incarnation, &record, is_undecided).await {
                // A sealer may have been first.
                return read_log_tail(store, incarnation).await;
            }
            break;
        }
        let (counter, durable_lsn) = read_heartbeat(store, incarnation).await.unwrap_or_default();
        let durable_count = durable_lsn.get_offset_from(record.segmented_lsn).unwrap_or(0) as usize;
        // The owner began the second later heartbeat after this call, so that covers all earlier acknowledgments.
        if durable_count >= entries.len() || first_counter > 0 && counter >= first_counter + 2 {
            entries.truncate(durable_count);
            break;
        }
        if std::mem::replace(&mut last_counter, counter) != counter {
            change_time = runtime.get_monotonic_time();
        }
        let latest_record = store.read_value::<NodeRecord>(&key).await?.value;
        if latest_record.status == NodeStatus::Sealed {
            return Ok((latest_record, Vec::new()));
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
    Ok((record, entries))
}

/// Without one bucket, a batch in only one of the others may be acknowledged, or a sealer may discard it. This copies
/// each such batch to a quorum, as a late upload of its owner could. Returns whether there was one.
async fn complete_uploads(
    store: &Store,
    incarnation: IncarnationId,
    record: &NodeRecord,
    is_undecided: &AtomicBool,
) -> bool {
    let buckets = &BucketSet::open(store, &record.log_buckets).await;
    let mut listing = list_slots(buckets, incarnation, record.first_slot, true).await;
    listing.slots.retain(|_, listed| (1..buckets.quorum_size).contains(&listed.batch_count));
    if listing.slots.is_empty() || listing.bucket_count >= record.log_buckets.len() {
        return false;
    }
    let mut batches = read_listed_slots(buckets, incarnation, listing.slots).await;
    batches.retain(|_, bytes| SlotObject::decode(bytes).get_batch().is_some());
    let upload_batches =
        stream::iter(batches).for_each_concurrent(MAX_CONCURRENT_UPLOADS, async |(slot, bytes)| {
            let (key, bytes) = (&format_slot_key(incarnation, slot), &bytes);
            let upload = |store: Store| async move {
                store.put_if(key, bytes.clone(), PutCondition::Absent).await
            };
            buckets.collect_responses(false, upload).await;
        });
    if store.get_runtime().run_with_timeout(UPLOAD_TIMEOUT, upload_batches).await.is_none() {
        is_undecided.store(true, Ordering::Relaxed);
    }
    true
}

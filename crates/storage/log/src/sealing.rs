//! Fences another incarnation's log and recovers its last records. Any node may do so at any time,
//! and several at once: the final compare-and-swap picks one result.

use std::time::Duration;

use flotilla_format::keys::format_node_key;
use flotilla_format::{IncarnationId, Lsn, NodeRecord, NodeStatus, StoredFormat};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, Store, SwapOutcome, TrafficClass, Versioned};
use futures::future::join;

use crate::heartbeat::read_durable_lsn;
use crate::quorum::BucketSet;
use crate::recovery::{Recovery, SlotObject, recover_entries};
use crate::resolution::{ClosedLog, close_log};
use crate::segments::write_segments;

/// Smaller than other segments, because a takeover waits for their upload.
const LAST_SEGMENT_BYTES: usize = 2 << 20;
/// The heartbeat matters only after outside damage, so a seal continues without it.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);

pub enum FreezeOutcome {
    /// This call changed the record from live to sealing.
    Frozen(Versioned<NodeRecord>),
    /// Another node is sealing the log, or has sealed it.
    AlreadyFrozen(Versioned<NodeRecord>),
}

/// Stops `target` from publishing segments, and so from deleting slots.
pub async fn freeze_log(
    store: &Store,
    writer: IncarnationId,
    target: IncarnationId,
) -> Result<FreezeOutcome, ObjectError> {
    freeze_record(store, writer, target, store.read_value(&format_node_key(target)).await?).await
}

/// Like `freeze_log`, for a caller that has read the `record` of `target`.
pub async fn freeze_record(
    store: &Store,
    writer: IncarnationId,
    target: IncarnationId,
    mut record: Versioned<NodeRecord>,
) -> Result<FreezeOutcome, ObjectError> {
    let key = format_node_key(target);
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

/// Seals the log of `target`, whose record is `frozen`, and which has reported `durable_lsn`. Call it on `Pool::Background`.
pub async fn seal_log(
    store: &Store,
    writer: IncarnationId,
    target: IncarnationId,
    frozen: Versioned<NodeRecord>,
    durable_lsn: Lsn,
) -> Result<(), ObjectError> {
    let record = frozen.value;
    if record.status == NodeStatus::Sealed {
        return Ok(());
    }
    let buckets = BucketSet::open(store, &record.log_buckets).await;
    let is_end_unknown = buckets.quorum_size <= buckets.ids.len() / 2;
    let heartbeat_lsn =
        store.get_runtime().run_with_timeout(HEARTBEAT_TIMEOUT, read_durable_lsn(store, target));
    let (log, heartbeat_lsn) = join(close_log(buckets, target, &record), heartbeat_lsn).await;
    let ClosedLog { mut slots, fence_time } = log?;
    if is_end_unknown && !is_mutated(Mutation::TruncateAbandonedLog) {
        // Abandoned buckets may have had the only copies of later batches, whose records an archive may have. A
        // damaged last slot makes the repair skip their sequence numbers, so that no owner reuses them.
        let last_batch = slots.iter().rfind(|(_, object)| object.get_batch().is_some());
        let end_slot = last_batch.map_or(record.first_slot, |(slot, _)| *slot + 1);
        slots.insert(end_slot, SlotObject::default());
    }
    let Recovery { entries, damaged_slot } =
        recover_entries(target, slots, &record, heartbeat_lsn.unwrap_or_default().max(durable_lsn));
    let segmented_lsn = record.segmented_lsn + entries.len() as u64;
    // At the link's rate, the upload would delay the commits of the sealer, which has none once it seals itself.
    let class = if writer == target { TrafficClass::Recovery } else { TrafficClass::Seal };
    let segment_store = &store.with_class(class).with_fairness_key(target.0);
    let last_segments = write_segments(segment_store, target, entries, LAST_SEGMENT_BYTES, drop);
    let segments = [record.segments, last_segments.await].concat();
    if record.read_lease_ms > 0 && !is_mutated(Mutation::SkipLeaseWait) {
        // A lease may have been granted just before the fence. The margin covers clock rate errors.
        let lease = Duration::from_millis(record.read_lease_ms) * 9 / 8;
        let runtime = store.get_runtime();
        runtime.sleep(lease.saturating_sub(runtime.get_elapsed_time(fence_time))).await;
    }
    let (version, status) = (record.version + 1, NodeStatus::Sealed);
    let sealed =
        NodeRecord { version, writer, status, segmented_lsn, segments, damaged_slot, ..record };
    if is_mutated(Mutation::SkipFreeze) || is_mutated(Mutation::OverwriteSealedRecord) {
        store.put(&format_node_key(target), sealed.encode()).await;
    }
    // A frozen record is replaced only by a sealed one, so losing this race is a success too.
    store.swap_value(&format_node_key(target), Some(&frozen.version), sealed).await?;
    Ok(())
}

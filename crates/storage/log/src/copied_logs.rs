//! Ends the logs in a copy of a main bucket, whose log buckets belong to the original.

use flotilla_format::keys::format_node_key;
use flotilla_format::{IncarnationId, NodeRecord, NodeStatus};
use flotilla_store::{ObjectError, Store};

use crate::segments::write_segments;
use crate::{FreezeOutcome, freeze_log, read_log_tail};

const SEGMENT_BYTES: usize = 2 << 20;

/// Seals `target` without a write to its log buckets. That fences no owner, so `store` must not be the owner's main
/// bucket. Call it on `Pool::Background`.
pub async fn seal_copied_log(store: &Store, target: IncarnationId) -> Result<(), ObjectError> {
    let writer = IncarnationId(store.get_runtime().generate_random_u64());
    let (FreezeOutcome::Frozen(frozen) | FreezeOutcome::AlreadyFrozen(frozen)) =
        freeze_log(store, writer, target).await?;
    let (mut record, entries) = read_log_tail(store, target).await?;
    if record.status != NodeStatus::Sealed {
        record.segmented_lsn += entries.len() as u64;
        record.segments.extend(write_segments(store, target, entries, SEGMENT_BYTES, drop).await);
        let (version, status) = (record.version + 1, NodeStatus::Sealed);
        let sealed = NodeRecord { version, writer, status, ..record };
        store.swap_value(&format_node_key(target), Some(&frozen.version), sealed).await?;
    }
    Ok(())
}

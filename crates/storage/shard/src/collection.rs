//! Deletes the log of a sealed incarnation once snapshots cover it.

use std::collections::BTreeMap;

use flotilla_format::keys::{format_manifest_key, format_node_key};
use flotilla_format::{IncarnationId, Manifest, NodeRecord, NodeStatus};
use flotilla_log::{LogReaders, delete_log_objects};
use flotilla_store::{ObjectError, Store};
use futures::future::try_join_all;

const MAX_CONCURRENT_READS: usize = 8;

/// Returns whether the log of `target` is deleted, or else is still needed or queued for deletion.
pub async fn collect_sealed_log(
    store: &Store,
    writer: IncarnationId,
    target: IncarnationId,
) -> Result<bool, ObjectError> {
    let key = format_node_key(target);
    let mut record = store.read_value::<NodeRecord>(&key).await?;
    if record.value.status != NodeStatus::Sealed || record.value.damaged_slot.is_some() {
        return Ok(false);
    }
    let reader = LogReaders::new(store.clone()).open_reader(target);
    let indexes = record.value.segments.iter().map(|segment| reader.read_index(*segment));
    let mut last_sequences = BTreeMap::new();
    for index in try_join_all(indexes).await? {
        last_sequences.extend(index.iter().map(|(shard, section)| (*shard, section.last_sequence)));
    }
    // This includes the shards that `target` gave away before it was sealed.
    for shards in Vec::from_iter(last_sequences).chunks(MAX_CONCURRENT_READS) {
        let checks = shards.iter().map(|&(shard, last_sequence)| async move {
            let manifest = store.read_value::<Manifest>(&format_manifest_key(shard)).await?.value;
            Ok(last_sequence <= manifest.checkpoint)
        });
        if try_join_all(checks).await?.contains(&false) {
            return Ok(false);
        }
    }
    // Checkpoints only advance, so no claim needs these segments any more.
    while !record.value.segments.is_empty() {
        let version = record.value.version + 1;
        let emptied = NodeRecord { version, writer, segments: Vec::new(), ..record.value };
        record = store.swap_value(&key, Some(&record.version), emptied).await?.into_current();
    }
    Ok(delete_log_objects(store, target).await)
}

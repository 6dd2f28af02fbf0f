//! Deletes the log of a sealed incarnation once no manifest names it.

use std::collections::BTreeSet;

use flotilla_format::keys::{CLUSTER_KEY, format_manifest_key, format_node_key};
use flotilla_format::{ClusterRecord, IncarnationId, Manifest, NodeRecord, NodeStatus, ShardId};
use flotilla_log::{LogReaders, delete_log_objects};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, Store};
use futures::future::{join_all, try_join_all};

const MAX_CONCURRENT_READS: usize = 8;

/// Returns whether the log of `target` is deleted, or else is still needed or queued for deletion.
pub async fn collect_sealed_log(
    store: &Store,
    writer: IncarnationId,
    target: IncarnationId,
) -> Result<bool, ObjectError> {
    let key = format_node_key(target);
    let mut record = store.read_value::<NodeRecord>(&key).await?;
    if record.value.status != NodeStatus::Sealed {
        return Ok(false);
    }
    let shards = list_possible_shards(store, target, &record.value).await?;
    if has_manifest(store, shards, |manifest| manifest.needs_log(target, manifest.checkpoint))
        .await?
    {
        return Ok(false);
    }
    // A late claim can make `target` an owner again, but only of a shard for which it has no new record.
    while !record.value.segments.is_empty() || record.value.damaged_slot.is_some() {
        let (version, segments) = (record.value.version + 1, Vec::new());
        let emptied = NodeRecord { version, writer, segments, damaged_slot: None, ..record.value };
        record = store.swap_value(&key, Some(&record.version), emptied).await?.into_current();
    }
    Ok(delete_log_objects(store, target).await)
}

/// Returns the shards with records in the log, including those that `target` gave away. If damage hides
/// some, it returns all shards.
async fn list_possible_shards(
    store: &Store,
    target: IncarnationId,
    record: &NodeRecord,
) -> Result<BTreeSet<ShardId>, ObjectError> {
    let reader = LogReaders::new(store.clone()).open_reader(target);
    let indexes = join_all(record.segments.iter().map(|segment| reader.read_index(*segment))).await;
    let is_damaged = record.damaged_slot.is_some() || indexes.iter().any(Result::is_err);
    if is_damaged && !is_mutated(Mutation::CollectDamagedLog) {
        let shard_count = store.read_value::<ClusterRecord>(CLUSTER_KEY).await?.value.shard_count;
        return Ok((0..shard_count).map(ShardId).collect());
    }
    Ok(indexes.iter().flatten().flat_map(|index| index.keys().copied()).collect())
}

/// Returns whether the manifest of one of `shards` `is_match`.
pub(crate) async fn has_manifest(
    store: &Store,
    shards: BTreeSet<ShardId>,
    is_match: impl Fn(&Manifest) -> bool,
) -> Result<bool, ObjectError> {
    let keys: Vec<_> = shards.into_iter().map(format_manifest_key).collect();
    for keys in keys.chunks(MAX_CONCURRENT_READS) {
        let manifests = try_join_all(keys.iter().map(|key| store.read_value(key))).await?;
        if manifests.iter().any(|manifest| is_match(&manifest.value)) {
            return Ok(true);
        }
    }
    Ok(false)
}

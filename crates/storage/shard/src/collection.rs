//! Deletes the log of a sealed incarnation once no shard needs it.

use std::collections::BTreeMap;

use flotilla_format::keys::{CLUSTER_KEY, format_manifest_key, format_node_key};
use flotilla_format::{
    ClusterRecord, FormatError, IncarnationId, Manifest, NodeRecord, NodeStatus, Sequence, ShardId,
};
use flotilla_log::{LogReaders, delete_log_objects, retire_sealed_segments};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::{ObjectError, Store};
use futures::future::{join_all, ready, try_join_all};
use futures::{StreamExt, stream};

const MAX_CONCURRENT_READS: usize = 8;

/// Returns whether the log of `target` is deleted, or else is still needed or queued for deletion. With
/// `has_history`, its segments retire instead.
pub async fn collect_sealed_log(
    store: &Store,
    writer: IncarnationId,
    target: IncarnationId,
    has_history: bool,
) -> Result<bool, ObjectError> {
    let key = format_node_key(target);
    let mut record = store.read_value::<NodeRecord>(&key).await?;
    if record.value.status != NodeStatus::Sealed {
        return Ok(false);
    }
    let (last_sequences, is_damaged) = read_last_sequences(store, target, &record.value).await;
    let shards = if is_damaged && !is_mutated(Mutation::CollectDamagedLog) {
        let shard_count = store.read_value::<ClusterRecord>(CLUSTER_KEY).await?.value.shard_count;
        (0..shard_count).map(ShardId).collect()
    } else {
        last_sequences.keys().copied().collect()
    };
    // An outdated copy of a manifest does not name the log, but its checkpoint is before the log's records.
    let needs_log = |shard, manifest: &Manifest| {
        manifest.needs_log(target, manifest.checkpoint)
            || last_sequences.get(&shard).is_some_and(|sequence| *sequence > manifest.checkpoint)
    };
    if has_manifest(store, shards, needs_log).await? {
        return Ok(false);
    }
    if has_history
        && !record.value.segments.is_empty()
        && !is_mutated(Mutation::DeleteSealedHistory)
    {
        retire_sealed_segments(store, target, record.value.segments.clone(), last_sequences).await;
    }
    // A late claim can make `target` an owner again, but only of a shard for which it has no new record.
    while !record.value.segments.is_empty() || record.value.damaged_slot.is_some() {
        let (version, segments) = (record.value.version + 1, Vec::new());
        let emptied = NodeRecord { version, writer, segments, damaged_slot: None, ..record.value };
        record = store.swap_value(&key, Some(&record.version), emptied).await?.into_current();
    }
    Ok(delete_log_objects(store, target, &record.value).await)
}

/// Returns the last record of each shard in the readable segments, including the shards that `target` gave
/// away, and whether damage may hide others.
pub(crate) async fn read_last_sequences(
    store: &Store,
    target: IncarnationId,
    record: &NodeRecord,
) -> (BTreeMap<ShardId, Sequence>, bool) {
    let reader = LogReaders::new(store.clone()).open_reader(target);
    let indexes = join_all(record.segments.iter().map(|segment| reader.read_index(*segment))).await;
    let is_damaged = record.damaged_slot.is_some() || indexes.iter().any(Result::is_err);
    // Later segments replace the entries of earlier ones.
    let mut last_sequences = BTreeMap::new();
    for index in indexes.iter().flatten() {
        last_sequences.extend(index.iter().map(|(shard, section)| (*shard, section.last_sequence)));
    }
    (last_sequences, is_damaged)
}

/// Returns an error for each manifest that omits records in the segments of `record`, which is that of `target`.
pub async fn find_outdated_manifests(
    store: &Store,
    target: IncarnationId,
    record: &NodeRecord,
) -> Vec<ObjectError> {
    let check_manifest = |(shard, last_sequence)| async move {
        let key = format_manifest_key(shard);
        let manifest = store.read_value::<Manifest>(&key).await.ok()?.value;
        let cause = format!("it is an outdated copy without record {last_sequence} of {target}");
        (manifest.owner != Some(target) && manifest.get_last_sequence() < last_sequence)
            .then_some(ObjectError::Unreadable(key, FormatError::Corrupt(cause)))
    };
    let checks =
        stream::iter(read_last_sequences(store, target, record).await.0).map(check_manifest);
    checks.buffered(MAX_CONCURRENT_READS).filter_map(ready).collect().await
}

/// Returns whether the manifest of one of `shards` `is_match`.
pub(crate) async fn has_manifest(
    store: &Store,
    shards: Vec<ShardId>,
    is_match: impl Fn(ShardId, &Manifest) -> bool,
) -> Result<bool, ObjectError> {
    for shards in shards.chunks(MAX_CONCURRENT_READS) {
        let keys: Vec<_> = shards.iter().copied().map(format_manifest_key).collect();
        let manifests = try_join_all(keys.iter().map(|key| store.read_value(key))).await?;
        if shards.iter().zip(manifests).any(|(shard, manifest)| is_match(*shard, &manifest.value)) {
            return Ok(true);
        }
    }
    Ok(false)
}

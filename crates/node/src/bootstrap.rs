//! Opens a cluster's prefix, and initializes an empty one.

use std::ops::RangeInclusive;
use std::time::Duration;

use flotilla_format::keys::{
    CLUSTER_KEY, GENERATION_KEY, HEARTBEAT_PREFIX, NODE_PREFIX, format_manifest_key,
};
use flotilla_format::{
    ClusterRecord, Epoch, Heartbeat, Manifest, ShardId, StoredFormat, get_format_version,
};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{ObjectError, Store, StoreBackends, check_store, decode_object};
use futures::future::{join_all, try_join_all};

use crate::generation::find_later_marker;
use crate::origin::record_origin;

const SHARD_COUNT_RANGE: RangeInclusive<u32> = 1..=1 << 20;
const MANIFESTS_PER_STEP: usize = 128;
/// Ten heartbeat intervals.
pub(crate) const HEARTBEAT_OBSERVATION_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartError(pub String);

impl From<ObjectError> for StartError {
    fn from(error: ObjectError) -> Self {
        Self(error.to_string())
    }
}

/// Checks that the store enforces conditional writes, and returns the cluster's record as it is stored.
/// An empty prefix is initialized with `shard_count` shards.
pub async fn open_cluster(
    runtime: &Runtime,
    backends: &StoreBackends,
    shard_count: u32,
) -> Result<ClusterRecord, StartError> {
    if !SHARD_COUNT_RANGE.contains(&shard_count) {
        return Err(StartError(format!(
            "shard count {shard_count} is outside {SHARD_COUNT_RANGE:?}"
        )));
    }
    let store = Store::new(runtime.clone(), backends);
    let opening = async move {
        check_store(&store).await.map_err(StartError)?;
        if let Some(key) = find_newer_object(&store).await {
            return Err(StartError(describe_newer_object(&key)));
        }
        let cluster = read_or_initialize(&store, shard_count).await?;
        record_origin(&store).await;
        Ok(cluster)
    };
    runtime.run_until_dropped(Pool::Background, opening).await
}

/// Returns an object that shows that an older copy has been written over the bucket.
pub async fn find_newer_object(store: &Store) -> Option<String> {
    if is_mutated(Mutation::IgnoreNewerObjects) {
        return None;
    }
    // A copy from before the upgrade has no generation, and so leaves the latest one in place.
    store.get(GENERATION_KEY, None).await?;
    match has_incompatible_format(&store.get(CLUSTER_KEY, None).await?.bytes) {
        true => Some(GENERATION_KEY.to_owned()),
        false => find_later_marker(store).await,
    }
}

pub fn describe_newer_object(key: &str) -> String {
    format!(
        "the object {key} is newer than the others, so an older copy has been written over this bucket, and lacks later \
         commits and revocations. To continue from that copy, delete every object that is not in it"
    )
}

/// `unlock_cluster` then raises the format version of the record, after which earlier releases refuse to start.
async fn read_cluster(store: &Store) -> Result<Option<ClusterRecord>, StartError> {
    let Some(object) = store.get(CLUSTER_KEY, None).await else { return Ok(None) };
    let cluster: ClusterRecord = decode_object(CLUSTER_KEY, &object.bytes)?;
    // Only availability depends on this check: a node that it misses is fenced like any failed one.
    if has_incompatible_format(&object.bytes)
        && let Some(key) = find_running_node(store, has_incompatible_format).await
    {
        return Err(StartError(format!(
            "a node of an earlier release is running (it writes {key}), and cannot read format version \
             {}: stop all such nodes, and then start this one",
            Heartbeat::VERSION
        )));
    }
    Ok(Some(cluster))
}

/// Returns whether the writer of `bytes` cannot read the objects that running nodes share.
fn has_incompatible_format(bytes: &[u8]) -> bool {
    get_format_version(bytes).is_some_and(|version| version < Heartbeat::VERSION)
}

/// Returns the key of a heartbeat that `is_match` and changes.
pub(crate) async fn find_running_node(
    store: &Store,
    is_match: fn(&[u8]) -> bool,
) -> Option<String> {
    let checks = store.list(HEARTBEAT_PREFIX).await.into_iter().map(|entry| async move {
        let heartbeat =
            store.get(&entry.key, None).await.filter(|object| is_match(&object.bytes))?;
        store.get_runtime().sleep(HEARTBEAT_OBSERVATION_TIME).await;
        (store.get(&entry.key, None).await?.bytes != heartbeat.bytes).then_some(entry.key)
    });
    join_all(checks).await.into_iter().flatten().next()
}

/// Every manifest exists before the cluster record does, so a missing one is never an empty shard.
async fn read_or_initialize(store: &Store, shard_count: u32) -> Result<ClusterRecord, StartError> {
    if let Some(cluster) = read_cluster(store).await? {
        return Ok(cluster);
    }
    // Node records follow the cluster record, and are never deleted.
    let mut has_data = !store.list(NODE_PREFIX).await.is_empty();
    let shards: Vec<_> = (0..shard_count).map(ShardId).collect();
    let mut steps = shards.chunks(MANIFESTS_PER_STEP);
    loop {
        if let Some(cluster) = read_cluster(store).await? {
            return Ok(cluster);
        } else if has_data {
            return Err(StartError(format!("the prefix has data, but no object `{CLUSTER_KEY}`")));
        }
        let Some(step) = steps.next() else { break };
        let creations = step.iter().map(|&shard| async move {
            store.swap_value(&format_manifest_key(shard), None, Manifest::default()).await
        });
        let mut manifests = try_join_all(creations).await?.into_iter();
        has_data = manifests.any(|outcome| outcome.into_current().value.epoch > Epoch::ZERO);
    }
    let mut secret = [0; 32];
    for word in secret.as_chunks_mut().0 {
        *word = store.get_runtime().generate_random_u64().to_le_bytes();
    }
    let outcome =
        store.swap_value(CLUSTER_KEY, None, ClusterRecord { shard_count, secret }).await?;
    Ok(outcome.into_current().value)
}

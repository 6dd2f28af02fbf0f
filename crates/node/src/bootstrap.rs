//! Opens a cluster's prefix, and initializes an empty one.

use std::ops::RangeInclusive;

use flotilla_format::keys::{CLUSTER_KEY, format_manifest_key};
use flotilla_format::{ClusterRecord, Manifest, ShardId};
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{ObjectError, Store, StoreBackends, check_store};
use futures::future::try_join_all;

const SHARD_COUNT_RANGE: RangeInclusive<u32> = 1..=1 << 20;
const MANIFESTS_PER_STEP: usize = 128;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartError(pub String);

impl From<ObjectError> for StartError {
    fn from(error: ObjectError) -> Self {
        Self(error.to_string())
    }
}

/// Checks that the store enforces conditional writes, and returns the cluster's record. An empty
/// prefix is initialized with `shard_count` shards.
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
        read_or_initialize(&store, shard_count).await
    };
    runtime.run_until_dropped(Pool::Background, opening).await
}

async fn read_cluster(store: &Store) -> Result<Option<ClusterRecord>, ObjectError> {
    match store.read_value(CLUSTER_KEY).await {
        Err(ObjectError::Missing(_)) => Ok(None),
        result => Ok(Some(result?.value)),
    }
}

/// Every manifest exists before the cluster record does, so a missing one is never an empty shard.
async fn read_or_initialize(store: &Store, shard_count: u32) -> Result<ClusterRecord, StartError> {
    let mut has_used_shard = false;
    let shards: Vec<_> = (0..shard_count).map(ShardId).collect();
    let mut steps = shards.chunks(MANIFESTS_PER_STEP);
    loop {
        if let Some(cluster) = read_cluster(store).await? {
            return Ok(cluster);
        } else if has_used_shard {
            return Err(StartError(format!("the prefix has data, but no object `{CLUSTER_KEY}`")));
        }
        let Some(step) = steps.next() else { break };
        let creations = step.iter().map(|&shard| async move {
            store.swap_value(&format_manifest_key(shard), None, Manifest::default()).await
        });
        let mut manifests = try_join_all(creations).await?.into_iter();
        has_used_shard = manifests.any(|outcome| outcome.into_current().value.epoch > 0);
    }
    let mut secret = [0; 32];
    for word in secret.as_chunks_mut().0 {
        *word = store.get_runtime().generate_random_u64().to_le_bytes();
    }
    let outcome =
        store.swap_value(CLUSTER_KEY, None, ClusterRecord { shard_count, secret }).await?;
    Ok(outcome.into_current().value)
}

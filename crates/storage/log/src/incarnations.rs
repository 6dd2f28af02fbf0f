//! Lists and fences all incarnations of a store.

use std::collections::BTreeMap;

use flotilla_format::keys::{HEARTBEAT_PREFIX, NODE_PREFIX, format_node_key, parse_key_id};
use flotilla_format::{IncarnationId, LogBucketId, Lsn, NodeRecord, NodeStatus};
use flotilla_store::{ObjectError, Store};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{FreezeOutcome, freeze_log, seal_log};

const MAX_CONCURRENT_SEALS: usize = 8;

/// Returns the incarnations that have a record, or must have one because they have a heartbeat, and
/// whether the log of each has been collected.
pub async fn list_incarnations(store: &Store) -> BTreeMap<IncarnationId, bool> {
    let mut incarnations = BTreeMap::new();
    for (prefix, is_collected) in [(NODE_PREFIX, true), (HEARTBEAT_PREFIX, false)] {
        let objects = store.list(prefix).await;
        let ids = objects.iter().filter_map(|object| parse_key_id(&object.key));
        incarnations.extend(ids.map(|id| (IncarnationId(id), is_collected)));
    }
    incarnations
}

/// Seals the log of every incarnation that has started before the call. Call it on `Pool::Background`.
pub async fn seal_all_logs(store: &Store) -> Result<(), ObjectError> {
    let writer = IncarnationId(store.get_runtime().generate_random_u64());
    let seal = |(target, is_collected)| async move {
        match freeze_log(store, writer, target).await {
            Ok(FreezeOutcome::Frozen(record) | FreezeOutcome::AlreadyFrozen(record)) => {
                seal_log(store, writer, target, record, Lsn::ZERO).await
            }
            // Only a sealed log is collected.
            Err(_) if is_collected => Ok(()),
            Err(error) => Err(error),
        }
    };
    let seals = stream::iter(list_incarnations(store).await).map(seal);
    seals.buffer_unordered(MAX_CONCURRENT_SEALS).try_collect().await
}

/// Returns the members whose logs are in log buckets and are not sealed, with those buckets.
pub async fn list_unsealed_logs(store: &Store) -> BTreeMap<IncarnationId, Vec<LogBucketId>> {
    let reads = store.list(HEARTBEAT_PREFIX).await.into_iter().map(|entry| async move {
        let incarnation = IncarnationId(parse_key_id(&entry.key)?);
        let record: NodeRecord = store.read_value(&format_node_key(incarnation)).await.ok()?.value;
        (record.status != NodeStatus::Sealed && !record.log_buckets.is_empty())
            .then_some((incarnation, record.log_buckets))
    });
    join_all(reads).await.into_iter().flatten().collect()
}

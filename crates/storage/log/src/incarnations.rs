//! Lists and fences all incarnations of a store.

use std::collections::BTreeMap;

use flotilla_format::IncarnationId;
use flotilla_format::keys::{HEARTBEAT_PREFIX, NODE_PREFIX, parse_key_id};
use flotilla_store::{ObjectError, Store};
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
                seal_log(store, writer, target, record).await
            }
            // Only a sealed log is collected.
            Err(_) if is_collected => Ok(()),
            Err(error) => Err(error),
        }
    };
    let seals = stream::iter(list_incarnations(store).await).map(seal);
    seals.buffer_unordered(MAX_CONCURRENT_SEALS).try_collect().await
}

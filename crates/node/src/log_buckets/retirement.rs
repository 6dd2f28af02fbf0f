//! Tells the operator when a change of the log stores is complete.

use std::sync::Arc;

use flotilla_format::keys::{HEARTBEAT_PREFIX, LOG_HISTORY_PREFIX, format_node_key, parse_key_id};
use flotilla_format::{IncarnationId, NodeRecord};
use flotilla_log::copy_blobs_to_main_bucket;
use flotilla_store::{Store, read_registry};

use crate::Node;

async fn list_logs(store: &Store, prefix: &str) -> Vec<IncarnationId> {
    let entries = store.list(prefix).await;
    entries.iter().filter_map(|entry| parse_key_id(&entry.key)).map(IncarnationId).collect()
}

/// Returns whether a log that is not collected yet may have a bucket that this process does not use.
async fn has_log_in_other_buckets(store: &Store) -> bool {
    let current_ids = store.get_log_buckets().map_or(&[][..], |known| known.get_current_ids());
    for incarnation in list_logs(store, HEARTBEAT_PREFIX).await {
        let record = store.read_value::<NodeRecord>(&format_node_key(incarnation)).await;
        if !record.is_ok_and(|r| r.value.log_buckets.iter().all(|id| current_ids.contains(id))) {
            return true;
        }
    }
    false
}

impl Node {
    /// If this node has started during a change, the one with the first rank logs when no retired bucket is needed.
    pub(crate) async fn report_unused_log_buckets(self: Arc<Self>) {
        let store = &self.context.checkpoint_store;
        let registry = read_registry(store).await.ok().flatten().map(|stored| stored.value);
        let retired = registry.unwrap_or_default().retired;
        if retired.is_empty() || !has_log_in_other_buckets(store).await {
            return;
        }
        loop {
            self.runtime.sleep_with_jitter(self.config.snapshot_period / 2).await;
            let is_first = self.cluster.get_view().is_within_rank(self.incarnation, 0, 0);
            if !is_first || has_log_in_other_buckets(store).await {
                continue;
            }
            let mut is_complete = true;
            for incarnation in list_logs(store, LOG_HISTORY_PREFIX).await {
                is_complete &=
                    matches!(copy_blobs_to_main_bucket(store, incarnation).await, Ok(true));
            }
            if is_complete {
                let names: Vec<_> = retired.iter().map(|entry| entry.get_name()).collect();
                return tracing::info!(?names, "the previous log stores are no longer needed");
            }
        }
    }
}

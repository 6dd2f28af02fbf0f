//! Slow background work that belongs to no shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use flotilla_format::IncarnationId;
use flotilla_format::keys::{
    LOG_HISTORY_PREFIX, format_heartbeat_key, format_usage_key, parse_key_id,
};
use flotilla_log::{LogExpiry, copy_blobs_to_main_bucket};
use flotilla_shard::collect_sealed_log;
use flotilla_store::read_registry;
use futures::{StreamExt, stream};

use crate::Node;

const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_LOG_COPIES: usize = 4;

impl Node {
    /// Each log is deleted twice, a snapshot period apart, which also removes what requests that were
    /// in flight at its owner's death have stored.
    pub(crate) async fn collect_sealed_logs(self: Arc<Self>) {
        let (store, period) = (&self.context.checkpoint_store, self.config.snapshot_period);
        let mut first_deletion_times = BTreeMap::new();
        loop {
            self.runtime.sleep_with_jitter(period / 4).await;
            let targets = self.cluster.list_logs_to_collect();
            first_deletion_times.retain(|target, _| targets.contains(target));
            for target in targets {
                let first_time = first_deletion_times.get(&target).copied();
                if first_time.is_some_and(|time| self.runtime.get_elapsed_time(time) < period) {
                    continue;
                }
                match collect_sealed_log(
                    store,
                    self.incarnation,
                    target,
                    self.context.get_backup_policy().has_history(),
                )
                .await
                {
                    Ok(false) => {}
                    Ok(true) if first_time.is_some() => store.enqueue_deletion(vec![
                        format_usage_key(target),
                        format_heartbeat_key(target),
                    ]),
                    Ok(true) => {
                        first_deletion_times.insert(target, self.runtime.get_monotonic_time());
                    }
                    Err(error) => tracing::error!(%target, %error, "cannot collect a sealed log"),
                }
            }
        }
    }

    /// Returns the logs with a history, live or sealed, for which this node has the first rank.
    async fn list_log_histories(&self) -> Vec<IncarnationId> {
        let entries = self.context.checkpoint_store.list(LOG_HISTORY_PREFIX).await;
        let ids = entries.iter().filter_map(|entry| parse_key_id(&entry.key));
        let view = self.cluster.get_view();
        ids.filter(|id| view.is_within_rank(self.incarnation, *id, 0)).map(IncarnationId).collect()
    }

    /// Keeps the histories independent of the log buckets that were retired before this node started.
    pub(crate) async fn copy_blobs_of_retired_buckets(self: Arc<Self>) {
        let store = &self.context.checkpoint_store;
        let registry = read_registry(store).await.ok().flatten();
        if registry.is_none_or(|registry| registry.value.retired.is_empty()) {
            return;
        }
        let mut finished_targets = BTreeSet::new();
        loop {
            self.runtime.sleep_with_jitter(self.config.snapshot_period / 2).await;
            let targets = self.list_log_histories().await;
            finished_targets.retain(|target| targets.contains(target));
            // A log that waits for a dead bucket must not delay those whose blobs are in danger.
            let open_targets = Vec::from_iter(
                targets.into_iter().filter(|target| !finished_targets.contains(target)),
            );
            let copies = stream::iter(open_targets).map(|target| async move {
                (target, copy_blobs_to_main_bucket(store, target).await)
            });
            let mut copies = copies.buffer_unordered(MAX_CONCURRENT_LOG_COPIES);
            while let Some((target, result)) = copies.next().await {
                match result {
                    Ok(is_finished) => finished_targets.extend(is_finished.then_some(target)),
                    Err(error) => {
                        tracing::error!(%target, %error, "cannot copy the blobs of a log")
                    }
                }
            }
        }
    }

    pub(crate) async fn expire_log_histories(self: Arc<Self>) {
        let (store, period) = (&self.context.checkpoint_store, self.config.snapshot_period);
        let (mut expiries, mut last_horizon_ms) = (BTreeMap::<IncarnationId, LogExpiry>::new(), 0);
        loop {
            self.runtime.sleep_with_jitter(period).await;
            let policy = self.context.get_backup_policy();
            let horizon_ms = policy.horizon_ms;
            if std::mem::replace(&mut last_horizon_ms, horizon_ms) == horizon_ms
                && policy.has_history()
            {
                continue;
            }
            let mut previous_expiries = std::mem::take(&mut expiries);
            let targets = self.list_log_histories().await;
            self.backup.has_log_histories.store(!targets.is_empty(), Ordering::Relaxed);
            for target in targets {
                let expiry = expiries
                    .entry(target)
                    .or_insert(previous_expiries.remove(&target).unwrap_or_default());
                if let Err(error) = expiry.delete_expired_objects(store, target, horizon_ms).await {
                    tracing::error!(%target, %error, "cannot delete the expired segments of a log");
                }
            }
        }
    }

    pub(crate) async fn run_periodic_cleanup(self: Arc<Self>) {
        loop {
            self.runtime.sleep(CLEANUP_INTERVAL).await;
            self.update_warnings();
            self.executor.remove_finished_state(|sender| self.cluster.get_view().is_sealed(sender));
            self.remove_unused_replicas();
            self.remove_unused_working_sets();
            self.context.store.export_gauges();
            self.context.page_store.report_store_latency();
            let usage = self.context.page_store.get_usage();
            metrics::gauge!("flotilla_cache_memory_bytes").set(usage.memory_bytes as f64);
            metrics::gauge!("flotilla_cache_disk_bytes").set(usage.disk_bytes as f64);
            self.cluster.export_gauges();
            self.quarantines.refresh_entries().await;
        }
    }
}

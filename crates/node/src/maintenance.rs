//! Slow background work that belongs to no shard.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use flotilla_format::IncarnationId;
use flotilla_format::keys::{LOG_HISTORY_PREFIX, format_heartbeat_key, parse_key_id};
use flotilla_log::LogExpiry;
use flotilla_shard::collect_sealed_log;

use crate::Node;

const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
/// Expired segments are deleted after at most this part of the retention, or after a snapshot period.
const EXPIRY_DIVISOR: u32 = 128;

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
                    self.context.config.has_history(),
                )
                .await
                {
                    Ok(false) => {}
                    Ok(true) if first_time.is_some() => {
                        store.enqueue_deletion(vec![format_heartbeat_key(target)])
                    }
                    Ok(true) => {
                        first_deletion_times.insert(target, self.runtime.get_monotonic_time());
                    }
                    Err(error) => tracing::error!(%target, %error, "cannot collect a sealed log"),
                }
            }
        }
    }

    /// Deletes the expired segments of the logs, live or sealed, for which this node has the first rank.
    pub(crate) async fn expire_log_histories(self: Arc<Self>) {
        let (store, config) = (&self.context.checkpoint_store, &self.context.config);
        let mut expiries = BTreeMap::<IncarnationId, LogExpiry>::new();
        self.runtime.sleep_with_jitter(config.snapshot_period).await;
        loop {
            let entries = store.list(LOG_HISTORY_PREFIX).await;
            let mut previous_expiries = std::mem::take(&mut expiries);
            for target in
                entries.iter().filter_map(|entry| parse_key_id(&entry.key)).map(IncarnationId)
            {
                if !self.cluster.get_view().is_within_rank(self.incarnation, target.0, 0) {
                    continue;
                }
                let expiry = expiries
                    .entry(target)
                    .or_insert(previous_expiries.remove(&target).unwrap_or_default());
                let expiry_time_ms = config.compute_expiry_time_ms(self.context.get_unix_time_ms());
                if let Err(error) =
                    expiry.delete_expired_objects(store, target, expiry_time_ms).await
                {
                    tracing::error!(%target, %error, "cannot delete the expired segments of a log");
                }
            }
            let interval = config.snapshot_period.max(config.history_retention / EXPIRY_DIVISOR);
            self.runtime.sleep_with_jitter(interval).await;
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
            let usage = self.context.page_store.get_usage();
            metrics::gauge!("flotilla_cache_memory_bytes").set(usage.memory_bytes as f64);
            metrics::gauge!("flotilla_cache_disk_bytes").set(usage.disk_bytes as f64);
            self.cluster.export_gauges();
        }
    }
}

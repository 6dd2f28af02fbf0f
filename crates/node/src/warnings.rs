//! Conditions that an operator must know about, and under which the node still serves requests.
//! Each has one name in the status, the log and the metrics.

use std::time::Duration;

use flotilla_format::Lsn;
use flotilla_store::LogBucketState;

use crate::Node;

/// Background work is behind after this many snapshot periods. It normally finishes within one.
const MAX_LAG_PERIODS: u32 = 3;
/// The archive is normally about five segment periods behind.
const MAX_ARCHIVE_LAG_PERIODS: u32 = 30;

#[derive(Default)]
pub(crate) struct WarningMonitor {
    causes: Vec<&'static str>,
    /// An LSN that snapshots must reach, and the time at which it was the last of the log.
    checkpoint_target: (Lsn, Duration),
    deletion_backlog_start_time: Option<Duration>,
}

impl Node {
    pub fn get_warnings(&self) -> Vec<&'static str> {
        self.warning_monitor.lock().causes.clone()
    }

    /// Returns whether the node reaches neither the store nor a peer, and so can neither serve nor forward.
    pub fn is_isolated(&self) -> bool {
        self.cluster.is_isolated()
    }

    pub(crate) fn update_warnings(&self) {
        let (log, now) = (&self.context.log, self.runtime.get_monotonic_time());
        let mut monitor = self.warning_monitor.lock();
        if log.get_checkpointed_lsn() >= monitor.checkpoint_target.0 {
            monitor.checkpoint_target = (log.get_last_lsn(), now);
        }
        let start_time = monitor.deletion_backlog_start_time.unwrap_or(now);
        monitor.deletion_backlog_start_time =
            self.context.store.has_deletion_backlog().then_some(start_time);

        let is_overdue = |time| now > time + MAX_LAG_PERIODS * self.config.snapshot_period;
        let log_buckets =
            self.context.store.get_log_buckets().map(|known| known.list_current_buckets());
        let has_failed_log_bucket =
            log_buckets.iter().flatten().any(|bucket| bucket.get_state() != LogBucketState::Up);
        let archive_lag = self.get_archive_lag();
        archive_lag.inspect(|lag| metrics::gauge!("flotilla_archive_lag_seconds").set(*lag));
        let previous_causes = std::mem::take(&mut monitor.causes);
        for (cause, is_active) in [
            ("requests_stalled", self.cluster.is_impaired()),
            ("unloadable_shards", self.has_unloadable_shard()),
            ("store_throttling", self.context.store.is_throttled() || log.is_throttled()),
            ("log_bucket_down", has_failed_log_bucket),
            ("slow_node", self.cluster.own.is_slow()),
            ("checkpoints_behind", is_overdue(monitor.checkpoint_target.1)),
            (
                "archive_behind",
                archive_lag > Some(MAX_ARCHIVE_LAG_PERIODS * self.config.segment_period),
            ),
            ("deletions_behind", monitor.deletion_backlog_start_time.is_some_and(is_overdue)),
        ] {
            metrics::gauge!("flotilla_warning", "cause" => cause).set(u8::from(is_active));
            match (previous_causes.contains(&cause), is_active) {
                (false, true) => tracing::warn!(cause, "this node has a warning"),
                (true, false) => tracing::info!(cause, "a warning of this node has ended"),
                _ => {}
            }
            monitor.causes.extend(is_active.then_some(cause));
        }
    }
}

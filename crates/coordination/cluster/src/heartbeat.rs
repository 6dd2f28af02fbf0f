//! Writes this node's heartbeat. Its key lists the node as a member, and its counter shows life when pings cannot.

use std::sync::Arc;

use flotilla_format::Heartbeat;
use flotilla_format::keys::format_heartbeat_key;
use futures::future::{pending, ready};
use futures::{FutureExt, StreamExt};

use crate::control::{HEARTBEAT_INTERVAL, MAX_TIMEOUT, MIN_ROUND_DURATION, compute_backoff};
use crate::health::HealthMonitor;

impl HealthMonitor {
    pub async fn write_heartbeats(self: Arc<Self>) {
        let (store, log, runtime) = (&self.store, &self.log, &self.runtime);
        let (key, mut is_early) = (format_heartbeat_key(log.get_incarnation()), false);
        for heartbeat in (1..).map(Heartbeat) {
            let (recorded_lsn, start_time) = (log.get_durable_lsn(), runtime.get_monotonic_time());
            self.heartbeat_times.lock().0 = Some(start_time);
            // A repeat waits for twice the measured latency, since some stores allow a key only one write a second.
            let interval = MIN_ROUND_DURATION.max(2 * store.get_typical_latency());
            let get_interval =
                || interval.max(compute_backoff(runtime.get_elapsed_time(start_time)));
            let results = self.repeat_attempts(usize::MAX, get_interval, |_| {
                let put = store.try_put(&key, log.encode_heartbeat(&heartbeat));
                runtime.run_with_timeout(MAX_TIMEOUT, put)
            });
            results.boxed().any(|result| ready(matches!(result, Some(Ok(_))))).await;
            *self.heartbeat_times.lock() = (None, runtime.get_elapsed_time(start_time));
            // At most every second heartbeat is early, so that sparse commits add few writes.
            let log_end = log.wait_for_unrecorded_end(recorded_lsn);
            let log_end = if is_early { pending().boxed() } else { log_end.boxed() };
            is_early = runtime.run_with_timeout(HEARTBEAT_INTERVAL, log_end).await.is_some();
        }
    }
}

//! Writes this node's heartbeat. Its key lists the node as a member, and its counter shows life when pings cannot.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use flotilla_format::keys::format_heartbeat_key;
use flotilla_format::{Heartbeat, IncarnationId, append_field, decode_with_field};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use futures::future::{pending, ready};
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};

use crate::control::{
    HEARTBEAT_INTERVAL, MAX_TIMEOUT, MIN_ROUND_DURATION, MIN_TIMEOUT, compute_backoff,
};
use crate::health::{COMMIT, HealthMonitor};

const MISSING_QUORUM_TAG: u32 = 3;

/// A heartbeat has it while its node cannot write to a quorum of its log buckets. Peers that it cannot reach may.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MissingQuorum {
    pub has_joined: bool,
}

impl HealthMonitor {
    /// Returns the heartbeat of `incarnation` if that reports a missing quorum.
    pub async fn read_missing_quorum(
        &self,
        incarnation: IncarnationId,
    ) -> Option<(Heartbeat, MissingQuorum)> {
        let object = self.store.get(&format_heartbeat_key(incarnation), None).await?;
        let (heartbeat, report) = decode_with_field(&object.bytes, MISSING_QUORUM_TAG).ok()?;
        Some((heartbeat, report?))
    }

    pub fn lacks_log_quorum(&self) -> bool {
        self.log.has_log_buckets() && self.get_stall_time(COMMIT) >= MIN_TIMEOUT
    }

    fn encode_heartbeat(&self, heartbeat: &Heartbeat) -> Bytes {
        let bytes = self.log.encode_heartbeat(heartbeat);
        if !self.lacks_log_quorum() || is_mutated(Mutation::HideMissingQuorum) {
            return bytes;
        }
        let report = MissingQuorum { has_joined: self.has_joined.load(Ordering::Relaxed) };
        append_field(&bytes, MISSING_QUORUM_TAG, &report)
    }

    pub async fn write_heartbeats(self: Arc<Self>) {
        let (store, log, runtime) = (&self.store, &self.log, &self.runtime);
        let (key, mut is_early) = (format_heartbeat_key(log.get_incarnation()), false);
        for heartbeat in (1..).map(Heartbeat) {
            let (recorded_lsn, start_time) = (log.get_durable_lsn(), runtime.get_monotonic_time());
            self.heartbeat_times.lock().0 = Some(start_time);
            if self.directory.get_peers().iter().any(|peer| peer.is_suspected()) {
                self.start_quorum_check();
            }
            // A repeat waits for twice the measured latency, since some stores allow a key only one write a second.
            let interval = MIN_ROUND_DURATION.max(2 * store.get_typical_latency());
            let get_interval =
                || interval.max(compute_backoff(runtime.get_elapsed_time(start_time)));
            let results = self.repeat_attempts(usize::MAX, get_interval, |_| {
                let put = store.try_put(&key, self.encode_heartbeat(&heartbeat));
                let send_time = runtime.get_monotonic_time();
                let put = runtime.run_with_timeout(MAX_TIMEOUT, put);
                put.map(move |result| result?.ok().map(|_| runtime.get_elapsed_time(send_time)))
            });
            let latency = results.filter_map(ready).boxed().next().await;
            *self.heartbeat_times.lock() = (None, latency.unwrap_or_default());
            // At most every second heartbeat is early, so that sparse commits add few writes.
            let log_end = log.wait_for_unrecorded_end(recorded_lsn);
            let log_end = if is_early { pending().boxed() } else { log_end.boxed() };
            is_early = runtime.run_with_timeout(HEARTBEAT_INTERVAL, log_end).await.is_some();
        }
    }
}

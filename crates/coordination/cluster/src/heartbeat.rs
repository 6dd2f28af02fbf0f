//! Shows in the store that this incarnation works. The heartbeat keys are also the member list.

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::keys::format_heartbeat_key;
use flotilla_format::{Heartbeat, IncarnationId, StoredFormat};
use flotilla_runtime::Pool;

use crate::Cluster;

/// Each heartbeat is a separate request, so one that stalls doubles a gap at most.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// A log that makes no progress for this long, on a store that otherwise works, ends the heartbeats.
const MAX_LOG_STALL: Duration = Duration::from_secs(2);
/// How much longer a node stays healthy without a write if its last ones were queueing. A saturated link
/// stalls like a cut one, and a takeover would saturate the next node's.
const CONGESTION_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// How long after a failure of its own a node suspects that the store failed for others too.
const OUTAGE_MEMORY: Duration = Duration::from_secs(5);

pub(crate) struct StoreHealth {
    last_success_time: Duration,
    last_recovery_time: Option<Duration>,
    /// The log has stored a record after this time.
    log_progress_time: Duration,
}

impl StoreHealth {
    pub fn new(now: Duration) -> Self {
        Self { last_success_time: now, last_recovery_time: None, log_progress_time: now }
    }
}

impl Cluster {
    pub(crate) async fn write_heartbeats(self: Arc<Self>) {
        for counter in 0.. {
            if self.services.log.get_stalled_time() < MAX_LOG_STALL + self.scale_store_latency(8) {
                self.runtime.spawn(Pool::Log, self.clone().write_heartbeat(counter));
            }
            let start_time = self.runtime.get_monotonic_time();
            let durable_lsn = self.services.log.get_durable_lsn();
            self.runtime.sleep(HEARTBEAT_INTERVAL).await;
            if self.services.log.get_durable_lsn() > durable_lsn {
                self.health.lock().log_progress_time = start_time;
            }
        }
    }

    async fn write_heartbeat(self: Arc<Self>, counter: u64) {
        let (store, key) =
            (&self.services.control_store, format_heartbeat_key(self.own.incarnation));
        if store.try_put(&key, Heartbeat(counter).encode()).await.is_ok() {
            let (was_healthy, now) =
                (self.has_recent_heartbeat(), self.runtime.get_monotonic_time());
            let mut health = self.health.lock();
            health.last_success_time = now;
            if !was_healthy {
                health.last_recovery_time = Some(now);
            }
        }
    }

    /// Returns whether this node's writes reach the store. On a link that loses packets, two heartbeats
    /// in a row can be late while hundreds of log uploads succeed.
    pub fn is_healthy(&self) -> bool {
        let is_congested = self.services.control_store.has_delayed_writes();
        let grace_period = if is_congested { CONGESTION_GRACE_PERIOD } else { Duration::ZERO };
        let StoreHealth { last_success_time, log_progress_time, .. } = *self.health.lock();
        self.is_recent(last_success_time.max(log_progress_time) + grace_period)
    }

    pub(crate) fn has_recent_heartbeat(&self) -> bool {
        self.is_recent(self.health.lock().last_success_time)
    }

    fn is_recent(&self, write_time: Duration) -> bool {
        self.runtime.get_elapsed_time(write_time)
            < 2 * HEARTBEAT_INTERVAL + self.scale_store_latency(5)
    }

    pub(crate) fn has_recent_outage(&self) -> bool {
        let recovery_time = self.health.lock().last_recovery_time;
        recovery_time.is_some_and(|time| self.runtime.get_elapsed_time(time) < OUTAGE_MEMORY)
    }

    /// Returns `None` if the heartbeat is missing or unreadable.
    pub(crate) async fn read_heartbeat(&self, incarnation: IncarnationId) -> Option<Heartbeat> {
        let key = format_heartbeat_key(incarnation);
        Some(self.services.control_store.read_value(&key).await.ok()?.value)
    }
}

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::IncarnationId;
use flotilla_log::Log;
use flotilla_pages::PageStore;
use flotilla_runtime::Runtime;
use flotilla_store::{Store, TrafficClass};
use tokio::sync::Semaphore;

use crate::backlog::{Backlog, compute_free_bytes};
use crate::receipts::SenderProgress;
use crate::retention::RetentionClock;

const MIN_CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(80);
/// Further writes are refused. They would time out, and a takeover would have to run them all first.
const MAX_THROTTLED_WRITE_COUNT: usize = 1024;
/// While over half as many wait, each is refused after this time, before its client would time out.
const FULL_THROTTLE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct ShardConfig {
    pub snapshot_period: Duration,
    pub max_backlog_bytes: u64,
}

/// What all shards of an incarnation share.
pub struct ShardContext {
    pub runtime: Runtime,
    pub incarnation: IncarnationId,
    pub log: Arc<Log>,
    pub page_store: Arc<PageStore>,
    /// Of `TrafficClass::Awaited`.
    pub store: Store,
    /// Of `TrafficClass::Checkpoint`.
    pub checkpoint_store: Store,
    pub senders: SenderProgress,
    pub(crate) retention_clock: Arc<RetentionClock>,
    pub(crate) config: ShardConfig,
    /// From this incarnation's own records.
    pub(crate) backlog: Backlog,
    /// From the records that claims have replayed.
    pub(crate) inherited_backlog: Backlog,
    throttled_write_permits: Semaphore,
}

impl ShardContext {
    pub fn new(
        log: Arc<Log>,
        page_store: Arc<PageStore>,
        store: Store,
        config: ShardConfig,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: store.get_runtime().clone(),
            incarnation: log.get_incarnation(),
            retention_clock: RetentionClock::start(store.get_runtime(), log.clone()),
            log,
            page_store,
            checkpoint_store: store.with_class(TrafficClass::Checkpoint),
            store,
            senders: SenderProgress::default(),
            config,
            backlog: Backlog::default(),
            inherited_backlog: Backlog::default(),
            throttled_write_permits: Semaphore::new(MAX_THROTTLED_WRITE_COUNT),
        })
    }

    pub fn get_unix_time_ms(&self) -> u64 {
        self.runtime.get_unix_time().as_millis() as u64
    }

    pub async fn wait_for_log_capacity(&self) {
        self.poll_until(|| self.has_write_capacity(0)).await;
    }

    /// Waits until `has_capacity`. Returns false if too many writes are waiting.
    pub(crate) async fn throttle_write(&self, has_capacity: impl Fn() -> bool) -> bool {
        if has_capacity() {
            return true;
        }
        metrics::counter!("flotilla_write_throttles_total").increment(1);
        let Ok(_permit) = self.throttled_write_permits.try_acquire() else { return false };
        let start_time = self.runtime.get_monotonic_time();
        let is_overdue = || {
            self.throttled_write_permits.available_permits() < MAX_THROTTLED_WRITE_COUNT / 2
                && self.runtime.get_elapsed_time(start_time) > FULL_THROTTLE_TIMEOUT
        };
        let mut is_refused = false;
        self.poll_until(|| {
            has_capacity() || {
                is_refused = is_overdue();
                is_refused
            }
        })
        .await;
        !is_refused
    }

    async fn poll_until(&self, mut is_done: impl FnMut() -> bool) {
        let mut interval = MIN_CAPACITY_POLL_INTERVAL;
        while !is_done() {
            self.runtime.sleep(interval).await;
            interval = MAX_CAPACITY_POLL_INTERVAL.min(2 * interval);
        }
    }

    /// Returns whether a database with `database_backlog_bytes` of its own may take a write.
    ///
    /// A database may use no more than what is still free. So the heaviest writers stop first, and
    /// light ones only when the backlog is full.
    pub(crate) fn has_write_capacity(&self, database_backlog_bytes: u64) -> bool {
        let free_bytes = compute_free_bytes(
            self.config.max_backlog_bytes,
            self.backlog.get_bytes(),
            self.inherited_backlog.get_bytes(),
        );
        database_backlog_bytes < free_bytes && self.log.get_free_bytes() > 0
    }
}

use std::sync::Arc;
use std::time::Duration;

use flotilla_format::IncarnationId;
use flotilla_log::Log;
use flotilla_pages::PageStore;
use flotilla_runtime::Runtime;
use flotilla_store::Store;

use crate::backlog::Backlog;
use crate::receipts::SenderProgress;

pub(crate) const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(10);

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
    /// On `Pool::Background`, for work that a request waits for.
    pub store: Store,
    /// On `Pool::Background`, for all other work.
    pub low_priority_store: Store,
    pub senders: SenderProgress,
    pub(crate) config: ShardConfig,
    pub(crate) backlog: Backlog,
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
            log,
            page_store,
            low_priority_store: store.create_low_priority_client(),
            store,
            senders: SenderProgress::default(),
            config,
            backlog: Backlog::default(),
        })
    }

    pub fn get_unix_time_ms(&self) -> u64 {
        self.runtime.get_unix_time().as_millis() as u64
    }

    pub async fn wait_for_log_capacity(&self) {
        while !self.has_write_capacity(0) {
            self.runtime.sleep(CAPACITY_POLL_INTERVAL).await;
        }
    }

    /// Returns whether a database with `database_backlog_bytes` of its own may take a write.
    ///
    /// A database may use no more than what is still free. So the heaviest writers stop first, and
    /// light ones only when the backlog is full.
    pub(crate) fn has_write_capacity(&self, database_backlog_bytes: u64) -> bool {
        let free_bytes = self.config.max_backlog_bytes.saturating_sub(self.backlog.get_bytes());
        database_backlog_bytes < free_bytes && self.log.get_free_bytes() > 0
    }
}

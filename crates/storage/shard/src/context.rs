use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use flotilla_budget::{Demand, WriteBudget};
use flotilla_format::{BackupPolicy, IncarnationId, Sequence, ShardId};
use flotilla_log::{Log, LogReaders};
use flotilla_pages::PageStore;
use flotilla_runtime::{Pool, Runtime};
use flotilla_store::{Store, TrafficClass};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::compaction::Compactor;
use crate::large_commit::MAX_CONCURRENT_PACKS;
use crate::receipts::{ReceiptLimits, RetentionClock, SenderProgress};

const ADMISSION_INTERVAL: Duration = Duration::from_millis(1);
const MAX_CONCURRENT_SWEEPS: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct ShardConfig {
    pub snapshot_period: Duration,
    pub max_backlog_bytes: u64,
    pub max_receipt_bytes: u64,
    pub catalog_block_bytes: usize,
    pub max_idle_database_bytes: u64,
    /// A commit waits with its thread, its write lock and its SQL memory for at most this time.
    pub admission_timeout: Duration,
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
    /// Of `TrafficClass::Recovery`.
    pub(crate) log_readers: LogReaders,
    /// The same for `prepare_orphan`, so that the last records of a prepared shard do not queue behind other shards.
    pub(crate) orphan_log_readers: LogReaders,
    /// Of `TrafficClass::Move`.
    pub(crate) paced_log_readers: LogReaders,
    pub senders: SenderProgress,
    pub(crate) retention_clock: Arc<RetentionClock>,
    pub(crate) receipt_limits: ReceiptLimits,
    pub config: ShardConfig,
    pub(crate) backup_policy: Mutex<Arc<BackupPolicy>>,
    /// The main bucket's `OriginTime::copy_time`. It is set before the first claim.
    pub copy_time: AtomicU64,
    pub(crate) budget: Arc<WriteBudget>,
    /// The size of the records that were logged since the scheduler's last tick.
    pub(crate) new_record_bytes: AtomicU64,
    /// The same for the pages that commits have added to the backlog.
    pub(crate) new_page_bytes: AtomicU64,
    pub(crate) large_commit_permits: Arc<Semaphore>,
    pub(crate) sweep_permits: Arc<Semaphore>,
    pub(crate) compactor: Compactor,
    /// For each shard that this incarnation has stopped, its last record.
    pub(crate) stopped_shards: Mutex<BTreeMap<ShardId, Sequence>>,
}

impl ShardContext {
    pub fn new(
        log: Arc<Log>,
        page_store: Arc<PageStore>,
        store: Store,
        config: ShardConfig,
        backup_policy: BackupPolicy,
    ) -> Arc<Self> {
        let budget = WriteBudget::new(config.max_backlog_bytes);
        let runtime = store.get_runtime().clone();
        let pause = move || runtime.sleep(ADMISSION_INTERVAL);
        store.get_runtime().spawn(Pool::Foreground, budget.clone().serve_waiters(pause));
        Arc::new(Self {
            runtime: store.get_runtime().clone(),
            incarnation: log.get_incarnation(),
            retention_clock: RetentionClock::start(&store, log.clone()),
            log,
            compactor: Compactor::new(&store, page_store.clone(), config.snapshot_period),
            page_store,
            checkpoint_store: store.with_class(TrafficClass::Checkpoint),
            log_readers: LogReaders::new(store.with_class(TrafficClass::Recovery)),
            orphan_log_readers: LogReaders::new(
                store.with_class(TrafficClass::Recovery).with_fairness_key(1),
            ),
            paced_log_readers: LogReaders::new(store.with_class(TrafficClass::Move)),
            store,
            senders: SenderProgress::default(),
            receipt_limits: ReceiptLimits::new(config.max_receipt_bytes),
            config,
            backup_policy: Arc::new(backup_policy).into(),
            copy_time: AtomicU64::new(0),
            budget,
            large_commit_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_PACKS)),
            sweep_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_SWEEPS)),
            stopped_shards: Mutex::default(),
            new_record_bytes: AtomicU64::new(0),
            new_page_bytes: AtomicU64::new(0),
        })
    }

    /// It rounds up, so that the state at a time lacks every commit that began after it.
    pub fn get_unix_time_ms(&self) -> u64 {
        let time = self.runtime.get_unix_time();
        time.as_secs() * 1000 + u64::from(time.subsec_nanos().div_ceil(1_000_000))
    }

    pub fn is_write_budget_short(&self) -> bool {
        self.budget.get_shortage_bytes() > 0 || self.log.get_free_bytes() == 0
    }

    /// Waits until the node can log a change of a database's metadata.
    pub async fn wait_for_log_capacity(&self) {
        self.budget.create_account().wait_for_admission(Demand::Write).await;
    }
}

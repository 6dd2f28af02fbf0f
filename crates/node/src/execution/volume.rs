//! Presents a database of a shard to the SQL engine.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use flotilla_engine::{
    Engine, MAX_COUNTED_FETCH_TIME, Page, PageFetch, Snapshot, Volume, VolumeError, VolumeId, Work,
};
use flotilla_format::{DatabaseId, DatabaseName, ReceiptKey, Restrictions};
use flotilla_log::ConfirmationTicket;
use flotilla_pages::{PageError, Version};
use flotilla_runtime::Pool;
use flotilla_shard::{DatabaseView, Shard, ShardContext, VersionChoice, VersionPin};
use futures::FutureExt;

use super::page_waits::PageWaits;
use super::restrictions::RateCharge;
use super::usage::UsageMeter;
use super::{Execution, Executor};
use crate::Credential;
use crate::statement_timeout::compute_statement_timeout;

pub(crate) fn create_volume_id(shard: &Shard, database_id: DatabaseId) -> VolumeId {
    VolumeId { database_id: database_id.0, epoch: shard.epoch.0 }
}

pub(super) struct ShardVolume {
    context: Arc<ShardContext>,
    engine: Weak<Engine>,
    shard: Arc<Shard>,
    name: DatabaseName,
    credential: Credential,
    ticket: ConfirmationTicket,
    database_id: DatabaseId,
    page_size: u32,
    size_bytes: u64,
    restrictions: Restrictions,
    executor: Weak<Executor>,
    receipt_key: Option<ReceiptKey>,
    rate_charge: Option<RateCharge>,
    meter: Option<Arc<UsageMeter>>,
    page_waits: Arc<PageWaits>,
}

#[derive(Clone)]
struct ShardSnapshot {
    context: Arc<ShardContext>,
    /// Weak, because the engine holds the snapshots of open transactions.
    engine: Weak<Engine>,
    shard: Arc<Shard>,
    /// `None` if the volume is closed, which the first read reports.
    pin: Option<Arc<VersionPin>>,
    /// Whether it is that of a writer.
    is_latest: bool,
    page_waits: Arc<PageWaits>,
}

impl ShardVolume {
    pub fn new(
        execution: &Execution,
        database: DatabaseView,
        rate_charge: Option<RateCharge>,
    ) -> Self {
        let Execution { executor, shard, request, ticket, receipt, .. } = execution;
        Self {
            context: executor.context.clone(),
            engine: Arc::downgrade(&executor.engine),
            shard: shard.clone(),
            ticket: *ticket,
            name: request.database.clone(),
            credential: request.credential.clone(),
            database_id: database.metadata.id,
            page_size: database.version.page_size,
            size_bytes: database.version.get_size(),
            restrictions: database.metadata.settings.restrictions,
            executor: Arc::downgrade(executor),
            receipt_key: receipt.as_ref().map(|receipt| receipt.key.clone()),
            rate_charge,
            meter: execution.meter.clone(),
            page_waits: execution.page_waits.clone(),
        }
    }

    fn create_snapshot(&self, choice: VersionChoice) -> Arc<dyn Snapshot> {
        let (context, engine, shard) =
            (self.context.clone(), self.engine.clone(), self.shard.clone());
        let is_latest = matches!(choice, VersionChoice::Latest);
        let pin = shard.pin_version(&self.name, self.database_id, choice).ok();
        let page_waits = self.page_waits.clone();
        Arc::new(ShardSnapshot { context, engine, shard, pin, is_latest, page_waits })
    }
}

#[async_trait]
impl Volume for ShardVolume {
    fn get_id(&self) -> VolumeId {
        create_volume_id(&self.shard, self.database_id)
    }

    fn get_name(&self) -> &str {
        self.name.as_str()
    }

    fn get_page_size(&self) -> u32 {
        self.page_size
    }

    fn get_statement_timeout(&self, default_timeout: Duration) -> Duration {
        compute_statement_timeout(default_timeout, self.restrictions, self.size_bytes)
    }

    fn check_access(&self) -> Result<u64, VolumeError> {
        let (DatabaseView { metadata, .. }, _) =
            self.shard.find_database(&self.name).map_err(|_| VolumeError::Closed)?;
        let is_allowed = metadata.id == self.database_id
            && !metadata.settings.restrictions.block_reads
            && self.credential.is_still_valid_for(&metadata)
            && !self.credential.is_expired(&self.context.runtime);
        is_allowed.then_some(metadata.settings.max_size_bytes).ok_or(VolumeError::Closed)
    }

    fn is_stopping(&self) -> bool {
        self.shard.activity.is_stopping()
    }

    fn is_revocable(&self) -> bool {
        matches!(self.credential, Credential::Token { .. })
    }

    fn admit_statement(&self) -> Result<(), String> {
        self.rate_charge.as_ref().map_or(Ok(()), |charge| charge.admit_request(&self.name))
    }

    fn get_latest_snapshot(&self) -> Arc<dyn Snapshot> {
        self.create_snapshot(VersionChoice::Latest)
    }

    fn get_durable_snapshot(&self) -> Arc<dyn Snapshot> {
        self.create_snapshot(VersionChoice::Durable)
    }

    fn begin_deferral(&self, deadline: Duration) {
        self.page_waits.begin_deferral(deadline);
    }

    fn end_deferral(&self) -> Option<PageFetch> {
        self.page_waits.end_deferral()
    }

    fn check_for_repetition(&self) -> bool {
        let attempt = self.executor.upgrade().zip(self.receipt_key.as_ref());
        attempt.is_some_and(|(executor, key)| executor.attempts.check_for_waiters(key))
    }

    fn record_work(&self, part: Work) {
        if let Some(meter) = &self.meter
            && let Some(part) = meter.add_work(part)
            && let Some(executor) = self.executor.upgrade()
        {
            executor.add_usage(&self.shard, &self.name, self.database_id, part, 0);
        }
    }

    fn prepare_read(&self) {
        self.context.log.request_confirmation();
    }

    async fn confirm_ownership(&self) {
        self.context.log.confirm_read(self.ticket).await;
    }

    async fn wait_for_write_capacity(&self) -> bool {
        self.page_waits.record_write_lock(self.context.runtime.get_monotonic_time());
        self.shard.wait_for_write_capacity(&self.name, self.database_id).await
    }
}

impl Snapshot for ShardSnapshot {
    fn get_transaction_id(&self) -> u64 {
        self.pin.as_ref().map_or(u64::MAX, |pin| pin.transaction_id)
    }

    fn get_page_count(&self) -> u32 {
        self.pin.as_ref().map_or(1, |pin| pin.page_count)
    }

    fn find_last_change(&self, page_number: u32) -> u64 {
        let version = self.pin.as_ref().and_then(|pin| pin.get_version());
        version.map_or(self.get_transaction_id(), |version| version.find_last_change(page_number))
    }

    fn read_page(&self, page_number: u32) -> Result<Page, VolumeError> {
        let pin = self.pin.as_ref().ok_or(VolumeError::Closed)?;
        let version = &pin.get_version().ok_or_else(|| {
            if !self.shard.is_serving() {
                return VolumeError::Closed;
            }
            VolumeError::Overloaded(format!(
                "the transaction was aborted, because writes needed the memory of the version that it \
                 reads (commit {})",
                pin.transaction_id
            ))
        })?;
        let page_store = &self.context.page_store;
        let page = match page_store.read_cached_page(version, page_number) {
            Some(page) => page,
            None => self.fetch_page(version, page_number)?,
        };
        page_store.record_read(version, page_number, &page, &self.page_waits.history);
        Ok(page)
    }
}

impl ShardSnapshot {
    fn fetch_page(&self, version: &Version, page_number: u32) -> Result<Page, VolumeError> {
        let ShardContext { runtime, page_store, .. } = &*self.context;
        let siblings = match self.is_latest {
            true => {
                page_store.list_missing_siblings(version, page_number, &self.page_waits.history)
            }
            false => Vec::new(),
        };
        let create_fetch = || {
            let (snapshot, version) = (self.clone_without_pin(), version.clone_without_changes());
            let (runtime, siblings) = (runtime.clone(), siblings.clone());
            // The download itself outlasts a caller that leaves, so that a repetition finds the page.
            let read = async move {
                snapshot.read_from_store(&version, page_number, &siblings).await.map(drop)
            };
            async move { runtime.run_until_dropped(Pool::Background, read).await }.boxed()
        };
        if self.page_waits.defer_fetch(runtime.get_monotonic_time(), create_fetch) {
            return Err(VolumeError::Deferred);
        }
        let volume_id = create_volume_id(&self.shard, version.database_id);
        let _page_wait = self.engine.upgrade().and_then(|engine| engine.begin_page_wait(volume_id));
        let start_time = runtime.get_monotonic_time();
        let result = runtime.block_on(self.read_from_store(version, page_number, &siblings));
        let fetch_time = runtime.get_elapsed_time(start_time);
        runtime.add_job_waiting_time(fetch_time.saturating_sub(MAX_COUNTED_FETCH_TIME));
        result.ok_or(VolumeError::Closed)?
    }

    fn clone_without_pin(&self) -> Self {
        Self { pin: None, ..self.clone() }
    }

    async fn read_from_store(
        &self,
        version: &Version,
        page_number: u32,
        siblings: &[u32],
    ) -> Result<Page, VolumeError> {
        let (ShardContext { runtime, page_store, .. }, waits) = (&*self.context, &self.page_waits);
        let start_time = runtime.get_monotonic_time();
        page_store.prefetch_pages(version, siblings);
        match page_store.read_page(version, page_number, &waits.history).await {
            Ok(page) => {
                waits.record_page_wait(
                    start_time..runtime.get_monotonic_time(),
                    page_number,
                    &page,
                );
                Ok(page)
            }
            // The request is repeated until its own timeout, like one that waits for an owner.
            Err(PageError::Timeout(_)) => Err(VolumeError::Closed),
            Err(error) if self.shard.is_serving() => Err(VolumeError::Failed(error.to_string())),
            Err(_) => Err(VolumeError::Closed),
        }
    }
}

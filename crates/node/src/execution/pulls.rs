//! The owner's side of a replica's pull.

use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use flotilla_budget::attach_reservation;
use flotilla_engine::Access;
use flotilla_format::{DatabaseId, REGION_BYTES};
use flotilla_pages::{PageError, PageStore, ReadHistory, Version};
use flotilla_runtime::Pool;
use flotilla_shard::{PageList, SyncLimits, SyncPlan, VersionPin};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::restrictions::RateCharge;
use super::transfers::{Content, report_lost_transfer};
use super::{Execution, create_volume_id};
use crate::errors::Failure;
use crate::{
    ErrorCode, NodeError, PAGE_ENTRY_BYTES, PullOperation, PullReply, PullSummary,
    REPLICA_PAGE_SIZE, ReplicaPosition, Reply, TransferId,
};

/// The reads without a region's buffer whose pages an owner holds at once, and the pages of each.
const MAX_CONCURRENT_SMALL_PULLS: usize = 32;
const MAX_SMALL_PULL_PAGES: u32 = 256;
/// A request thread searches this many changes in about 0.1 ms.
const MAX_FOREGROUND_CHANGE_COUNT: usize = 2048;
const MAX_CONCURRENT_PAGE_READS: usize = 16;
const REGION_PAGE_COUNT: u32 = REGION_BYTES / REPLICA_PAGE_SIZE;
const MAX_WAIT: Duration = Duration::from_secs(5);
/// A signal instead would cost each commit of every database.
const WAIT_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct PullPermits {
    small_reads: Arc<Semaphore>,
    /// One long search runs at a time, so that pulls take at most one core from the snapshots.
    search: Arc<Semaphore>,
}

impl Default for PullPermits {
    fn default() -> Self {
        let [small_reads, search] =
            [MAX_CONCURRENT_SMALL_PULLS, 1].map(Semaphore::new).map(Arc::new);
        Self { small_reads, search }
    }
}

impl Execution {
    pub(super) async fn execute_pull(
        &mut self,
        operation: PullOperation,
    ) -> Result<Reply, Failure> {
        let result = self.run_pull(operation).await;
        self.count_usage(&result);
        result
    }

    async fn run_pull(&mut self, operation: PullOperation) -> Result<Reply, Failure> {
        let database = self.open_database().await?;
        let (id, page_size) = (database.metadata.id, database.version.page_size);
        // No restriction applies, since the client reports an error here for the write that precedes its pull.
        if let PullOperation::Begin { position: ReplicaPosition::Frames(position), .. } = operation
            && self.shard.end_pull(&self.request.database, id, position)
        {
            return Ok(Reply::Pull(PullReply::EndOfPull { generation: position.generation }));
        }
        // The confirmation then runs beside the plan.
        self.executor.context.log.request_confirmation();
        let is_request =
            matches!(operation, PullOperation::OpenGeneration | PullOperation::Begin { .. });
        if is_request {
            self.start_meter(id);
        }
        self.check_blocks(&database.metadata, Access::ReadOnly)?;
        let charge = self.create_rate_charge(&database.metadata).filter(|_| is_request);
        drop(database);
        let reply = match operation {
            // After an error, libSQL would try another protocol, and not report this one.
            PullOperation::OpenGeneration => {
                charge.map_or(Ok(()), |charge| self.apply_rate_charge(&charge))?;
                let generation =
                    self.check(self.shard.open_generation(&self.request.database, id)).await?;
                self.wait_until_shard_is_durable().await?;
                PullReply::Generation(generation)
            }
            _ if page_size != REPLICA_PAGE_SIZE => {
                let message = format!(
                    "a replica needs pages of {REPLICA_PAGE_SIZE} bytes, but database {} has pages of {page_size}; \
                     import it from a SQL dump",
                    self.request.database
                );
                return Err(NodeError::new(ErrorCode::Unsupported, message).into());
            }
            PullOperation::Begin { position, max_wait_ms } => {
                let max_wait = MAX_WAIT.min(Duration::from_millis(max_wait_ms.into()));
                self.begin_pull(id, position, MAX_SMALL_PULL_PAGES, max_wait, charge).await?
            }
            PullOperation::BeginTransfer(position) => {
                self.begin_pull(id, position, u32::MAX, Duration::ZERO, charge).await?
            }
            PullOperation::ReadEntries { transfer, start_index, has_region_buffer } => {
                return self
                    .continue_pull(transfer, start_index, has_region_buffer)
                    .await
                    .map(Reply::Body);
            }
        };
        Ok(Reply::Pull(reply))
    }

    async fn begin_pull(
        &mut self,
        id: DatabaseId,
        position: ReplicaPosition,
        max_page_count: u32,
        max_wait: Duration,
        charge: Option<RateCharge>,
    ) -> Result<PullReply, Failure> {
        let (executor, deadline) = (self.executor.clone(), self.arrival_time + max_wait);
        if let Some(charge) = charge {
            self.admit_pull(id, position, &charge).await?;
        }
        let plan = loop {
            match self.plan_pull(id, position, max_page_count).await? {
                SyncPlan::Pages { pages, .. }
                    if pages.get_count() == 0
                        && executor.runtime.get_monotonic_time() < deadline => {}
                plan => break plan,
            }
            self.wait_unless_abandoned(executor.runtime.sleep(WAIT_INTERVAL)).await?;
        };
        // Pages that waited for the store would be in no account, and so would a transfer whose id nobody gets.
        self.wait_until_shard_is_visible().await?;
        // The access is checked after the pin, so the version precedes a revocation, an expiry and a block.
        self.check_access_to_response(id).await?;
        let (pin, revision, pages) = match plan {
            SyncPlan::Pages { pin, revision, pages } => (pin, revision, pages),
            SyncPlan::TooManyPages => return Ok(PullReply::NeedsTransfer),
            SyncPlan::TooManyChanges => unreachable!("`plan_pull` searches any number of changes"),
            SyncPlan::EndOfGeneration(generation) => return Ok(PullReply::Generation(generation)),
            SyncPlan::ForeignPosition => {
                let message = format!(
                    "the replica is not one of database {}, or has commits that the database has lost; delete its files",
                    self.request.database
                );
                return Err(NodeError::new(ErrorCode::ReplicaInvalid, message).into());
            }
        };
        let (entry_count, has_trailer) = (pages.get_count(), pages.has_trailer);
        let summary =
            PullSummary { revision, page_count: pin.page_count, entry_count, has_trailer };
        if summary.entry_count == 0 {
            return Ok(PullReply::Entries(summary, Bytes::new()));
        } else if summary.entry_count > MAX_SMALL_PULL_PAGES {
            return Ok(PullReply::Transfer(
                summary,
                self.add_transfer(Content::Pull(pin, Arc::new(pages)))?,
            ));
        }
        let permit = self.acquire_permit(&executor.pull_permits.small_reads).await?;
        let entries = self.read_entries(&pin, pages.iterate_from(0).collect()).await?;
        // They stay counted until a peer has fetched them. A peer that has frozen must not keep the few permits.
        let entries = match executor.pull_buffers.try_reserve_bytes(entries.len()) {
            Some(reservation) => attach_reservation(entries, reservation),
            None => attach_reservation(entries, permit),
        };
        Ok(PullReply::Entries(summary, entries))
    }

    /// libSQL pulls after each write, and reports a refusal as that of the write. So its pull of any page waits for the
    /// rate limit, which refuses further writes meanwhile. A pull inside a transaction is exempt like its statements:
    /// after a BEGIN that seems to have failed, later writes would join a transaction that never commits.
    async fn admit_pull(
        &self,
        id: DatabaseId,
        position: ReplicaPosition,
        charge: &RateCharge,
    ) -> Result<(), Failure> {
        let Err(refusal) = self.apply_rate_charge(charge) else { return Ok(()) };
        let is_libsql = matches!(position, ReplicaPosition::Frames(_));
        if is_libsql && self.executor.engine.has_open_transaction(create_volume_id(&self.shard, id))
        {
            return Ok(());
        }
        let limits = SyncLimits { max_page_count: 0, max_change_count: 0 };
        let lacks_pages = is_libsql
            && matches!(
                self.shard.plan_sync(&self.request.database, id, position, limits),
                Ok(SyncPlan::TooManyPages | SyncPlan::TooManyChanges)
            );
        let may_wait = lacks_pages || self.executor.rate_limiter.take_expected_pull(id);
        let delay = may_wait.then(|| charge.reserve_request(MAX_WAIT)).flatten().ok_or(refusal)?;
        self.wait_unless_abandoned(self.executor.runtime.sleep(delay)).await
    }

    async fn plan_pull(
        &self,
        id: DatabaseId,
        position: ReplicaPosition,
        max_page_count: u32,
    ) -> Result<SyncPlan, Failure> {
        let limits = SyncLimits { max_page_count, max_change_count: MAX_FOREGROUND_CHANGE_COUNT };
        let mut plan = self.shard.plan_sync(&self.request.database, id, position, limits);
        if let Ok(SyncPlan::TooManyChanges) = plan {
            let _permit = self.acquire_permit(&self.executor.pull_permits.search).await?;
            metrics::counter!("flotilla_background_pull_plans_total").increment(1);
            let (shard, name) = (self.shard.clone(), self.request.database.clone());
            let limits = SyncLimits { max_change_count: usize::MAX, ..limits };
            let search = async move { shard.plan_sync(&name, id, position, limits) };
            plan = self.executor.runtime.run_on(Pool::Background, search).await;
        }
        self.check(plan).await
    }

    async fn acquire_permit(
        &self,
        permits: &Arc<Semaphore>,
    ) -> Result<OwnedSemaphorePermit, Failure> {
        let permit = self.wait_unless_abandoned(permits.clone().acquire_owned()).await?;
        Ok(permit.expect("the semaphore is never closed"))
    }

    async fn continue_pull(
        &mut self,
        transfer: TransferId,
        start_index: u32,
        has_region_buffer: bool,
    ) -> Result<Bytes, Failure> {
        let (pin, pages): (_, Arc<PageList>) =
            self.access_transfer(transfer, |content| match content {
                Content::Pull(pin, pages) => Some((pin.clone(), pages.clone())),
                _ => None,
            })?;
        self.confirm_ownership().await?;
        // For the region, and for its copy in the entries.
        let buffers =
            has_region_buffer.then(|| self.executor.pull_buffers.try_reserve(2)).flatten();
        let max_count = if buffers.is_some() { REGION_PAGE_COUNT } else { MAX_SMALL_PULL_PAGES };
        let mut page_numbers =
            Vec::from_iter(pages.iterate_from(start_index).take(max_count as usize));
        // A region that has many of the pages is read once, as a whole.
        if let Some(region) =
            page_numbers.get(MAX_SMALL_PULL_PAGES as usize).copied().map(get_region)
        {
            let is_dense = get_region(page_numbers[0]) == region;
            page_numbers
                .retain(|page_number| get_region(*page_number) < region + u32::from(is_dense));
        }
        let _permit = match page_numbers.len() <= MAX_SMALL_PULL_PAGES as usize {
            true => Some(self.acquire_permit(&self.executor.pull_permits.small_reads).await?),
            false => None,
        };
        self.read_entries(&pin, page_numbers).await
    }

    async fn read_entries(
        &mut self,
        pin: &VersionPin,
        page_numbers: Vec<u32>,
    ) -> Result<Bytes, Failure> {
        let version = pin.get_version().ok_or_else(report_lost_transfer)?;
        metrics::counter!("flotilla_pulled_pages_total").increment(page_numbers.len() as u64);
        let read = encode_entries(self.executor.context.page_store.clone(), version, page_numbers);
        match self.executor.runtime.run_on(Pool::Background, read).await {
            Ok(entries) => Ok(entries.into()),
            Err(_) if !self.shard.is_serving() => Err(Failure::Moved),
            Err(PageError::Timeout(_)) => Err(Failure::Moved),
            Err(error) => Err(self.report_page_failure(error.to_string()).await),
        }
    }
}

fn get_region(page_number: u32) -> u32 {
    (page_number - 1) / REGION_PAGE_COUNT
}

/// More than `MAX_SMALL_PULL_PAGES` must be in one region.
async fn encode_entries(
    page_store: Arc<PageStore>,
    version: Arc<Version>,
    page_numbers: Vec<u32>,
) -> Result<Vec<u8>, PageError> {
    const PAGE_BYTES: usize = REPLICA_PAGE_SIZE as usize;
    let mut entries = Vec::with_capacity(page_numbers.len() * PAGE_ENTRY_BYTES);
    let mut add_entry = |page_number: u32, page: &[u8]| {
        entries.put_u32(page_number);
        entries.put_slice(page);
    };
    if version.page_count == 0 {
        page_numbers.iter().for_each(|page_number| add_entry(*page_number, &[0; PAGE_BYTES]));
    } else if page_numbers.len() > MAX_SMALL_PULL_PAGES as usize {
        let region = page_store.read_region(&version, get_region(page_numbers[0])).await?;
        for page_number in page_numbers {
            let offset = ((page_number - 1) % REGION_PAGE_COUNT) as usize * PAGE_BYTES;
            add_entry(page_number, &region[offset..][..PAGE_BYTES]);
        }
    } else {
        let (page_store, version, history) = (&page_store, &*version, &ReadHistory::default());
        let read_page = |page_number| async move {
            page_store
                .read_page(version, page_number, history)
                .await
                .map(|page| (page_number, page))
        };
        let mut reads =
            stream::iter(page_numbers).map(read_page).buffered(MAX_CONCURRENT_PAGE_READS);
        while let Some((page_number, page)) = reads.try_next().await? {
            add_entry(page_number, &page);
        }
    }
    Ok(entries)
}

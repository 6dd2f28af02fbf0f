//! The owner's side of a replica's pull.

use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use flotilla_engine::Access;
use flotilla_format::{DatabaseId, REGION_BYTES};
use flotilla_pages::{PageError, PageStore, ReadHistory, Version};
use flotilla_runtime::Pool;
use flotilla_shard::{PageList, SyncPlan, VersionPin};
use futures::{StreamExt, TryStreamExt, stream};

use super::Execution;
use super::transfers::{Content, report_lost_transfer};
use crate::errors::Failure;
use crate::{
    ErrorCode, NodeError, PAGE_ENTRY_BYTES, PullOperation, PullReply, PullSummary,
    REPLICA_PAGE_SIZE, ReplicaPosition, Reply, TransferId,
};

/// The reads without a region's buffer that an owner runs at once, and the pages of each.
pub(super) const MAX_CONCURRENT_SMALL_PULLS: usize = 32;
const MAX_SMALL_PULL_PAGES: u32 = 256;
const MAX_CONCURRENT_PAGE_READS: usize = 16;
const REGION_PAGE_COUNT: u32 = REGION_BYTES / REPLICA_PAGE_SIZE;
const MAX_WAIT: Duration = Duration::from_secs(5);
/// A signal instead would cost each commit of every database.
const WAIT_INTERVAL: Duration = Duration::from_millis(100);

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
        // The confirmation that `release_result` awaits then runs beside the reads.
        self.executor.context.log.request_confirmation();
        let is_request =
            matches!(operation, PullOperation::OpenGeneration | PullOperation::Begin { .. });
        if is_request {
            self.start_meter(id);
        }
        self.check_blocks(&database.metadata, Access::ReadOnly)?;
        if is_request {
            self.charge_request(&database.metadata)?;
        }
        drop(database);
        let reply = match operation {
            // After an error, libSQL would try another protocol, and not report this one.
            PullOperation::OpenGeneration => {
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
                self.begin_pull(id, position, MAX_SMALL_PULL_PAGES, max_wait).await?
            }
            PullOperation::BeginTransfer(position) => {
                self.begin_pull(id, position, u32::MAX, Duration::ZERO).await?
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
    ) -> Result<PullReply, Failure> {
        let (executor, deadline) = (self.executor.clone(), self.arrival_time + max_wait);
        let plan = loop {
            let plan = self.shard.plan_sync(&self.request.database, id, position, max_page_count);
            match self.check(plan).await? {
                SyncPlan::Pages { pages, .. }
                    if pages.get_count() == 0
                        && executor.runtime.get_monotonic_time() < deadline => {}
                plan => break plan,
            }
            self.wait_unless_abandoned(executor.runtime.sleep(WAIT_INTERVAL)).await?;
        };
        self.wait_until_shard_is_durable().await?;
        // The access is checked after the pin, so the version precedes a revocation, an expiry and a block.
        self.check_access_to_response(id).await?;
        let (pin, revision, pages) = match plan {
            SyncPlan::Pages { pin, revision, pages } => (pin, revision, pages),
            SyncPlan::TooManyPages => return Ok(PullReply::NeedsTransfer),
            SyncPlan::EndOfGeneration(generation) => return Ok(PullReply::Generation(generation)),
            SyncPlan::ForeignPosition => {
                let message = format!(
                    "the replica is not one of database {}, or has commits that the database has lost; delete its files",
                    self.request.database
                );
                return Err(NodeError::new(ErrorCode::ReplicaInvalid, message).into());
            }
        };
        let (entry_count, has_trailer) = (pages.get_count(), pages.has_trailer());
        let summary =
            PullSummary { revision, page_count: pin.page_count, entry_count, has_trailer };
        if summary.entry_count == 0 {
            return Ok(PullReply::Entries(summary, Bytes::new()));
        } else if summary.entry_count > MAX_SMALL_PULL_PAGES {
            // A transfer whose id nobody gets would keep its slot until it expires.
            self.confirm_ownership().await?;
            return Ok(PullReply::Transfer(
                summary,
                self.add_transfer(Content::Pull(pin, Arc::new(pages)))?,
            ));
        }
        Ok(PullReply::Entries(
            summary,
            self.read_entries(&pin, pages.iterate_from(0).collect()).await?,
        ))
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
        self.read_entries(&pin, page_numbers).await
    }

    async fn read_entries(
        &mut self,
        pin: &VersionPin,
        page_numbers: Vec<u32>,
    ) -> Result<Bytes, Failure> {
        let executor = self.executor.clone();
        let _permit = match page_numbers.len() <= MAX_SMALL_PULL_PAGES as usize {
            true => Some(self.wait_unless_abandoned(executor.small_pull_permits.acquire()).await?),
            false => None,
        };
        let version = pin.get_version().ok_or_else(report_lost_transfer)?;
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

//! Copies a SQLite file between its owner and this node, several regions at a time.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_format::{DatabaseId, DatabaseName, REGION_BYTES};
use flotilla_node::{
    DatabaseInfo, EarlierState, ErrorCode, ExportedState, HistoryOperation, NodeError, Operation,
    PullReply, Reply, TransferId,
};
use flotilla_runtime::Pool;
use futures::{StreamExt, TryStreamExt, stream};

use super::directory::TemporaryFile;
use super::job::Job;
use crate::create_empty_file;

/// Bounds the memory of a transfer, together with `REGION_BYTES`.
pub(super) const CONCURRENT_REGION_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Dimensions {
    pub page_size: u32,
    pub page_count: u32,
}

impl Dimensions {
    pub fn get_size_bytes(self) -> u64 {
        u64::from(self.page_size) * u64::from(self.page_count)
    }

    pub fn get_region_count(self) -> u32 {
        self.get_size_bytes().div_ceil(REGION_BYTES.into()) as u32
    }

    fn get_region_length(self, region: u32) -> usize {
        (self.get_size_bytes() - get_region_offset(region)).min(REGION_BYTES.into()) as usize
    }
}

pub(super) fn get_region_offset(region: u32) -> u64 {
    u64::from(region) * u64::from(REGION_BYTES)
}

/// An immutable SQLite file.
#[async_trait]
pub(super) trait RegionSource: Sync {
    fn get_dimensions(&self) -> Dimensions;

    async fn read_region(&self, region: u32) -> Result<Bytes, NodeError>;
}

pub(super) struct FileSource {
    pub job: Arc<Job>,
    pub file: Arc<TemporaryFile>,
    pub dimensions: Dimensions,
}

#[async_trait]
impl RegionSource for FileSource {
    fn get_dimensions(&self) -> Dimensions {
        self.dimensions
    }

    async fn read_region(&self, region: u32) -> Result<Bytes, NodeError> {
        let (file, length) = (self.file.clone(), self.dimensions.get_region_length(region));
        let read = move |_: &Job| Ok(file.read_bytes(length, get_region_offset(region))?);
        Ok(self.job.access_disk(read).await?.into())
    }
}

/// A transfer on an owner, which is ended when this is dropped.
pub(super) struct OwnerTransfer {
    job: Arc<Job>,
    pub database: DatabaseName,
    pub id: TransferId,
}

impl OwnerTransfer {
    async fn begin_transfer(
        job: &Arc<Job>,
        database: &DatabaseName,
        operation: Operation,
    ) -> Result<(Self, Reply), NodeError> {
        let (transfer, reply) = Self::begin_optional_transfer(job, database, operation).await?;
        Ok((transfer.ok_or_else(|| create_reply_error("BeginExport or BeginImport"))?, reply))
    }

    /// Sends an operation that may begin a transfer. The request completes even if the job is cancelled, since
    /// the transfer could not be ended without its id, and would count against the owner's limits.
    pub async fn begin_optional_transfer(
        job: &Arc<Job>,
        database: &DatabaseName,
        operation: Operation,
    ) -> Result<(Option<Self>, Reply), NodeError> {
        let (task_job, database) = (job.clone(), database.clone());
        let task = async move {
            let reply =
                task_job.send_repeatable_request(&database, operation, Bytes::new()).await?;
            let (Reply::Export { transfer: id, .. }
            | Reply::Import { transfer: id }
            | Reply::Pull(PullReply::Transfer(_, id))) = reply
            else {
                return Ok((None, reply));
            };
            Ok((Some(Self { job: task_job, database, id }), reply))
        };
        job.process_runtime.run_on(Pool::Background, task).await
    }
}

impl Drop for OwnerTransfer {
    fn drop(&mut self) {
        let operation = Operation::EndTransfer { transfer: self.id };
        let request = self.job.send_request(&self.database, operation, Bytes::new());
        self.job.process_runtime.spawn(Pool::Background, async move { drop(request.await) });
    }
}

/// A state of a database that its owner keeps pinned.
pub(super) struct ExportSource {
    transfer: OwnerTransfer,
    dimensions: Dimensions,
    has_pages: bool,
    state: ExportedState,
}

impl ExportSource {
    pub async fn begin_export(
        job: &Arc<Job>,
        database: &DatabaseName,
        state: Option<EarlierState>,
    ) -> Result<Self, NodeError> {
        let operation = state
            .map_or(Operation::BeginExport, |state| HistoryOperation::BeginExport(state).into());
        Self::open_transfer(job, database, operation).await
    }

    /// Returns the same state from the database's present owner.
    pub async fn resume_export(&self) -> Result<Self, NodeError> {
        let OwnerTransfer { job, database, .. } = &self.transfer;
        Self::open_transfer(job, database, Operation::ResumeExport(self.state)).await
    }

    async fn open_transfer(
        job: &Arc<Job>,
        database: &DatabaseName,
        operation: Operation,
    ) -> Result<Self, NodeError> {
        let (transfer, reply) = OwnerTransfer::begin_transfer(job, database, operation).await?;
        let Reply::Export { page_size, page_count, state, .. } = reply else {
            return Err(create_reply_error("BeginExport"));
        };
        Ok(Self {
            transfer,
            dimensions: Dimensions { page_size, page_count: page_count.max(1) },
            has_pages: page_count > 0,
            state,
        })
    }
}

#[async_trait]
impl RegionSource for ExportSource {
    fn get_dimensions(&self) -> Dimensions {
        self.dimensions
    }

    async fn read_region(&self, region: u32) -> Result<Bytes, NodeError> {
        if !self.has_pages {
            return Ok(create_empty_file(self.dimensions.page_size).into());
        }
        let OwnerTransfer { job, database, id } = &self.transfer;
        let operation = Operation::ReadExport { transfer: *id, region };
        match job.send_repeatable_request(database, operation, Bytes::new()).await? {
            Reply::Body(bytes) if bytes.len() == self.dimensions.get_region_length(region) => {
                Ok(bytes)
            }
            _ => Err(create_reply_error("ReadExport")),
        }
    }
}

/// What the pages of an import become.
#[derive(Clone, Copy)]
pub(super) enum ImportTarget {
    New { max_size_bytes: Option<u64> },
    Existing(DatabaseId),
    Deleted(DatabaseId),
}

/// Creates or restores `database` from `source`, provided that `validation`, which runs meanwhile, succeeds.
pub(super) async fn import_regions(
    job: &Arc<Job>,
    database: &DatabaseName,
    source: &dyn RegionSource,
    target: ImportTarget,
    validation: impl Future<Output = Result<(), NodeError>>,
) -> Result<DatabaseInfo, NodeError> {
    let dimensions = source.get_dimensions();
    let Dimensions { page_size, page_count } = dimensions;
    let operation = match target {
        ImportTarget::Existing(_) => HistoryOperation::BeginRestore { page_size }.into(),
        ImportTarget::New { .. } | ImportTarget::Deleted(_) => Operation::BeginImport { page_size },
    };
    let (owner_transfer, _) = OwnerTransfer::begin_transfer(job, database, operation).await?;
    let transfer = owner_transfer.id;
    let upload = stream::iter(0..dimensions.get_region_count())
        .map(|region| async move {
            let operation = Operation::WriteImport { transfer, region };
            job.send_repeatable_request(database, operation, source.read_region(region).await?)
                .await
        })
        .buffer_unordered(CONCURRENT_REGION_COUNT)
        .try_for_each(|_| async { Ok(()) });
    futures::try_join!(validation, upload)?;
    let operation = match target {
        ImportTarget::New { max_size_bytes } => {
            Operation::FinishImport { transfer, page_count, max_size_bytes }
        }
        ImportTarget::Existing(id) => {
            HistoryOperation::FinishRestore { transfer, page_count, id }.into()
        }
        ImportTarget::Deleted(id) => {
            HistoryOperation::FinishUndelete { transfer, page_count, id }.into()
        }
    };
    extract_info(job.send_request(database, operation, Bytes::new()).await?)
}

/// Returns the error of an import into `database`, if that can be known before its input is read.
pub(super) async fn probe_import(job: &Arc<Job>, database: &DatabaseName) -> Result<(), NodeError> {
    let begin =
        || OwnerTransfer::begin_transfer(job, database, Operation::BeginImport { page_size: 4096 });
    job.retry_lost_transfer(begin).await.map(drop)
}

pub(super) fn extract_info(reply: Reply) -> Result<DatabaseInfo, NodeError> {
    match reply {
        Reply::Info(info) => Ok(info),
        _ => Err(create_reply_error("Describe or FinishImport")),
    }
}

pub(super) fn create_reply_error(operation: &str) -> NodeError {
    NodeError::new(
        ErrorCode::TransferFailed,
        format!("the owner sent an invalid reply to {operation}"),
    )
}

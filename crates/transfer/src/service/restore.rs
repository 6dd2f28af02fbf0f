//! Restores in place and undeletes. Each copies an export to an import, and has no effect before its last step.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::{DatabaseId, DatabaseName};
use flotilla_node::{
    Credential, DatabaseInfo, EarlierState, HistoryOperation, NodeError, Operation, Timestamp,
};
use futures::future;

use super::admission::TransferKind;
use super::job::{Job, check_size};
use super::regions::{
    ExportSource, ImportTarget, RegionSource, extract_info, import_regions, probe_import,
};
use super::{RequestExecutor, Transfers};

impl Transfers {
    /// Replaces the content of `database` with that of `source` at `time`, or now, in one commit.
    pub async fn restore_database(
        &self,
        executor: Arc<dyn RequestExecutor>,
        database: DatabaseName,
        source: DatabaseName,
        time: Option<Timestamp>,
    ) -> Result<DatabaseInfo, NodeError> {
        let guard = self.start_job(executor, Credential::Admin, TransferKind::Fork).await?;
        let run_restore = move |job: Arc<Job>| async move {
            let DatabaseInfo { id, max_size_bytes, .. } =
                job.describe_database(&database, Operation::Describe).await?;
            let attempt = || async {
                let export =
                    ExportSource::begin_export(&job, &source, time.map(EarlierState::Time)).await?;
                check_size(export.get_dimensions().get_size_bytes(), max_size_bytes)?;
                import_regions(&job, &database, &export, ImportTarget::Existing(id), future::ok(()))
                    .await
            };
            job.retry_lost_transfer(attempt).await
        };
        guard.run_in_background(run_restore).await
    }

    /// Brings back the last deleted database of the name, or the one with `id`.
    pub async fn undelete_database(
        &self,
        executor: Arc<dyn RequestExecutor>,
        database: DatabaseName,
        id: Option<DatabaseId>,
    ) -> Result<DatabaseInfo, NodeError> {
        let guard = self.start_job(executor, Credential::Admin, TransferKind::Fork).await?;
        let run_undelete = move |job: Arc<Job>| async move {
            let attempt = || async {
                // A name that is taken says more than a deletion that is missing.
                probe_import(&job, &database).await?;
                let id = job
                    .describe_database(&database, HistoryOperation::DescribeDeleted { id }.into())
                    .await?
                    .id;
                let export =
                    ExportSource::begin_export(&job, &database, Some(EarlierState::Deletion(id)))
                        .await?;
                import_regions(&job, &database, &export, ImportTarget::Deleted(id), future::ok(()))
                    .await
            };
            job.retry_lost_transfer(attempt).await
        };
        guard.run_in_background(run_undelete).await
    }
}

impl Job {
    /// `operation` changes nothing, and replies with `Reply::Info`.
    pub(super) async fn describe_database(
        &self,
        database: &DatabaseName,
        operation: Operation,
    ) -> Result<DatabaseInfo, NodeError> {
        extract_info(self.send_repeatable_request(database, operation, Bytes::new()).await?)
    }
}

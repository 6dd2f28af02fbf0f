//! Restores in place and undeletes. Each copies an export to an import, and has no effect before its last step.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::{DatabaseId, DatabaseName};
use flotilla_node::{
    Credential, DatabaseInfo, EarlierState, ErrorCode, HistoryOperation, NodeError, Operation,
    Timestamp,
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
            let restored = job.retry_lost_transfer(attempt).await?;
            job.record_copy(&source, &restored).await;
            Ok(restored)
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
    /// Tells the owner of `source` of its durable `copy`, so that no recovery has later changes of `source` without
    /// that. A failure leaves the copy in place. It takes a request timeout, in which the archive normally gets the copy.
    pub(super) async fn record_copy(&self, source: &DatabaseName, copy: &DatabaseInfo) {
        let (target, target_sequence) = (copy.name.clone(), copy.shard_sequence);
        let operation = Operation::RecordCopy { target, target_sequence };
        let send = || self.send_repeatable_request(source, operation.clone(), Bytes::new());
        if *source != copy.name
            && let Err(error) = self.retry_lost_transfer(send).await
            && error.code != ErrorCode::DatabaseNotFound
        {
            tracing::warn!(%source, copy = %copy.name, %error, "cannot record a copy in its source");
        }
    }

    /// `operation` changes nothing, and replies with `Reply::Info`.
    pub(super) async fn describe_database(
        &self,
        database: &DatabaseName,
        operation: Operation,
    ) -> Result<DatabaseInfo, NodeError> {
        extract_info(self.send_repeatable_request(database, operation, Bytes::new()).await?)
    }
}

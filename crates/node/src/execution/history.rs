//! The owner's side of restores: exports of earlier states, and imports that replace or undelete a database.

use std::sync::Arc;

use flotilla_format::{DatabaseId, DatabaseMetadata, DeletionEvent};
use flotilla_pages::{PageError, Version, VersionSummary};
use flotilla_runtime::Pool;
use flotilla_shard::{
    DatabaseView, DeletedDatabase, HistoryError, HistoryPoint, NewDatabase, ShardError,
    VersionChoice,
};

use super::transfers::Content;
use super::{Execution, create_volume_id, describe_database};
use crate::errors::{Failure, report_bad_request};
use crate::{
    DatabaseInfo, EarlierState, ErrorCode, HistoryOperation, NodeError, Reply, Timestamp,
    TransferId,
};

/// `history_start_ms` is that of the database's shard.
pub(crate) fn describe_deletion(
    event: &DeletionEvent,
    owner: &str,
    history_start_ms: Option<u64>,
) -> DatabaseInfo {
    let DeletionEvent { metadata, transaction_id, page_size, page_count, .. } = *event;
    let version = VersionSummary { transaction_id, page_size, page_count, layers: Arc::default() };
    let info = describe_database(
        event.name.clone(),
        owner,
        &DatabaseView { metadata, version },
        history_start_ms,
    );
    DatabaseInfo { deleted_at_ms: Some(event.unix_time_ms), ..info }
}

fn create_range_error(message: String) -> Failure {
    NodeError::new(ErrorCode::TimestampOutOfRange, message).into()
}

impl Execution {
    pub(super) async fn execute_history_operation(
        &mut self,
        operation: HistoryOperation,
    ) -> Result<Reply, Failure> {
        match operation {
            HistoryOperation::BeginExport(EarlierState::Time(time)) => {
                self.begin_export_at_time(time).await
            }
            HistoryOperation::BeginExport(EarlierState::Deletion(id)) => {
                let event = self.find_deleted_database(Some(id)).await?.event;
                self.begin_earlier_export(
                    id,
                    HistoryPoint::Record(event.sequence),
                    Timestamp(event.unix_time_ms),
                )
                .await
            }
            HistoryOperation::DescribeDeleted { id } => {
                let event = self.find_deleted_database(id).await?.event;
                let start_ms = self.shard.get_history_start_ms();
                Ok(Reply::Info(describe_deletion(&event, &self.executor.peer_address, start_ms)))
            }
            HistoryOperation::DescribeLast => self.describe_last_database().await,
            HistoryOperation::BeginRestore { page_size } => {
                self.check_page_size(&self.open_database().await?, page_size)?;
                self.add_import(page_size)
            }
            HistoryOperation::FinishRestore { transfer, page_count, id } => {
                self.finish_restore(transfer, page_count, id).await
            }
            HistoryOperation::FinishUndelete { transfer, page_count, id } => {
                self.finish_undelete(transfer, page_count, id).await
            }
        }
    }

    async fn describe_last_database(&mut self) -> Result<Reply, Failure> {
        match self.shard.find_database(&self.request.database) {
            Err(ShardError::NotFound) => {
                let event = self.find_last_deletion().await?;
                let start_ms = self.shard.get_history_start_ms();
                Ok(Reply::Info(describe_deletion(&event, &self.executor.peer_address, start_ms)))
            }
            result => Ok(self.create_info_reply(&self.check(result).await?.0)),
        }
    }

    /// Call it if no database has the name.
    async fn find_last_deletion(&mut self) -> Result<DeletionEvent, Failure> {
        let databases = self.list_deleted_databases().await?;
        if databases.is_empty() && self.shard.find_database(&self.request.database).is_ok() {
            // It has been undeleted meanwhile.
            return Err(Failure::Moved);
        }
        Ok(self.select_deleted_database(databases, None).await?.event)
    }

    /// The database is the present one of the name, or else the last deleted one.
    async fn begin_export_at_time(&mut self, time: Timestamp) -> Result<Reply, Failure> {
        let name = &self.request.database;
        let database = match self.shard.find_database(name) {
            Err(ShardError::NotFound) => {
                let event = self.find_last_deletion().await?;
                self.check_range(time, &event.metadata, event.unix_time_ms.saturating_sub(1))?;
                return self
                    .begin_earlier_export(event.metadata.id, HistoryPoint::Time(time.0), time)
                    .await;
            }
            result => self.check(result).await?.0,
        };
        let DatabaseMetadata { id, last_commit_at_ms, .. } = database.metadata;
        self.check_range(
            time,
            &database.metadata,
            self.executor.context.get_unix_time_ms().max(last_commit_at_ms),
        )?;
        // A commit whose blob is uploading may have an earlier time.
        self.wait_for_accepted_commits(id).await?;
        if time.0 >= last_commit_at_ms
            && let Ok(pin) = self.shard.pin_version(name, id, VersionChoice::Durable)
            && pin.transaction_id == database.version.transaction_id
        {
            return self.add_export(Content::Export(pin), HistoryPoint::Time(time.0), time).await;
        }
        self.begin_earlier_export(id, HistoryPoint::Time(time.0), time).await
    }

    fn check_range(
        &self,
        time: Timestamp,
        database: &DatabaseMetadata,
        end_time_ms: u64,
    ) -> Result<(), Failure> {
        let name = &self.request.database;
        let Some(start_time_ms) = self.shard.get_history_start_ms() else {
            return Err(create_range_error(format!(
                "database {name} has no history, because its node runs with --history-retention 0s"
            )));
        };
        let (start, end) =
            (Timestamp(start_time_ms.max(database.created_at_ms)), Timestamp(end_time_ms));
        if !(start..=end).contains(&time) {
            return Err(create_range_error(format!(
                "the timestamp {time} is outside the history of database {name}, which is from {start} to {end}"
            )));
        }
        Ok(())
    }

    /// `time` is that of `point`.
    async fn begin_earlier_export(
        &mut self,
        id: DatabaseId,
        point: HistoryPoint,
        time: Timestamp,
    ) -> Result<Reply, Failure> {
        let content = self.rebuild_export(id, point, time).await?;
        self.add_export(content, point, time).await
    }

    pub(super) async fn rebuild_export(
        &mut self,
        id: DatabaseId,
        point: HistoryPoint,
        time: Timestamp,
    ) -> Result<Content, Failure> {
        let (shard, name) = (self.shard.clone(), self.request.database.clone());
        let result = self
            .run_history_read(async move { shard.rebuild_version(&name, id, point).await })
            .await?;
        if result.is_err() {
            self.check_expiry(time)?;
        }
        Ok(Content::EarlierExport(self.check_history_result(result).await?, time))
    }

    /// Call it if an object of the state at `time` is unreadable. That is no damage once the state has expired.
    pub(super) fn check_expiry(&self, time: Timestamp) -> Result<(), Failure> {
        if self.shard.get_history_start_ms().is_none_or(|start_time_ms| time.0 < start_time_ms) {
            let name = &self.request.database;
            return Err(create_range_error(format!(
                "the state of database {name} at {time} expired while it was read"
            )));
        }
        Ok(())
    }

    /// Returns the last deleted database of the name, or the one with the lineage of `id`.
    async fn find_deleted_database(
        &mut self,
        id: Option<DatabaseId>,
    ) -> Result<DeletedDatabase, Failure> {
        let databases = self.list_deleted_databases().await?;
        self.select_deleted_database(databases, id).await
    }

    async fn list_deleted_databases(&mut self) -> Result<Vec<DeletedDatabase>, Failure> {
        let (shard, name) = (self.shard.clone(), self.request.database.clone());
        let result = self
            .run_history_read(
                async move { shard.list_deleted_databases(|other| *other == name).await },
            )
            .await?;
        self.check_history_result(result).await
    }

    async fn select_deleted_database(
        &self,
        databases: Vec<DeletedDatabase>,
        id: Option<DatabaseId>,
    ) -> Result<DeletedDatabase, Failure> {
        self.wait_until_shard_is_durable().await?;
        let is_match = |database: &DeletedDatabase| {
            id.is_none_or(|id| id.get_lineage() == database.event.metadata.id.get_lineage())
        };
        databases.into_iter().rfind(is_match).ok_or_else(|| {
            let (name, selection) =
                (&self.request.database, id.map(|id| format!(" with the id {id}")));
            let message = format!(
                "the history has no deleted database {name}{}",
                selection.unwrap_or_default()
            );
            NodeError::new(ErrorCode::DatabaseNotFound, message).into()
        })
    }

    async fn finish_restore(
        &mut self,
        transfer: TransferId,
        page_count: u32,
        id: DatabaseId,
    ) -> Result<Reply, Failure> {
        let executor = self.executor.clone();
        let lock = executor
            .engine
            .lock_writes(create_volume_id(&self.shard, id), executor.request_timeout / 2);
        let lock = self.wait_unless_abandoned(lock).await?;
        let database = self.open_database().await?;
        if database.metadata.id != id {
            return self.check(Err(ShardError::NotFound)).await;
        }
        let _lock = lock.ok_or_else(|| {
            NodeError::new(
                ErrorCode::QueueTimeout,
                "the restore timed out while it waited for the write lock",
            )
        })?;
        let max_size_bytes = database.metadata.settings.max_size_bytes;
        let (page_size, layers) = self.get_complete_import(transfer, page_count, max_size_bytes)?;
        self.check_page_size(&database, page_size)?;
        let restored = Arc::new(Version::new(id, 0, page_size, page_count, layers.into()));
        let pages = self.copy_push_progress(restored.clone()).await?;
        let (name, receipt) = (self.request.database.clone(), self.receipt.take());
        let restore = self.shard.clone().restore_pages(name, restored, pages, receipt);
        let result = executor.runtime.run_on(Pool::Background, restore).await;
        let database = self.check_history_result(result).await?;
        metrics::counter!("flotilla_restores_total").increment(1);
        self.end_transfer(transfer)?;
        Ok(self.create_info_reply(&database))
    }

    fn check_page_size(&self, database: &DatabaseView, page_size: u32) -> Result<(), NodeError> {
        let (name, expected) = (&self.request.database, database.version.page_size);
        if page_size != expected {
            return Err(report_bad_request(format!(
                "the source has pages of {page_size} bytes, but database {name} has pages of {expected}: \
                 restore from a file on which `PRAGMA page_size = {expected}; VACUUM` has run"
            )));
        }
        Ok(())
    }

    async fn finish_undelete(
        &mut self,
        transfer: TransferId,
        page_count: u32,
        id: DatabaseId,
    ) -> Result<Reply, Failure> {
        let deleted = self.find_deleted_database(Some(id)).await?;
        if deleted.event.metadata.id != id {
            let message = "the database was undeleted and deleted again during this request";
            return Err(NodeError::new(ErrorCode::TransferLost, message).into());
        }
        if deleted.is_name_reused {
            if self.has_revocable_deletion() {
                self.store_snapshot().await?;
            }
            // As for a creation: the revocation must follow the `iat` of the other database's tokens.
            let (runtime, name) = (&self.executor.runtime, &self.request.database);
            let (claim_time, now) = (self.shard.claim_time, runtime.get_monotonic_time());
            let delay =
                self.executor.recent_deletions.lock().get_creation_delay(name, claim_time, now);
            self.wait_unless_abandoned(runtime.sleep(delay)).await?;
        }
        // Its size limit may have been lowered below its size.
        let max_size_bytes = u64::MAX;
        let (page_size, pinned_layers) =
            self.get_complete_import(transfer, page_count, max_size_bytes)?;
        let layers = pinned_layers.iter().map(|layer| layer.reference).collect();
        self.wait_unless_abandoned(self.executor.context.wait_for_log_capacity()).await?;
        let pages = NewDatabase {
            max_size_bytes,
            restrictions: Default::default(),
            page_size,
            page_count,
            layers,
        };
        let result = self.shard.undelete_database(&deleted, pages, self.receipt.take());
        self.finish_change(result).await
    }

    async fn run_history_read<T: Send + 'static>(
        &self,
        read: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, Failure> {
        self.wait_unless_abandoned(self.executor.runtime.run_until_dropped(Pool::Background, read))
            .await
    }

    async fn check_history_result<T>(
        &mut self,
        result: Result<T, HistoryError>,
    ) -> Result<T, Failure> {
        let name = &self.request.database;
        match result {
            Ok(output) => Ok(output),
            Err(HistoryError::Shard(error)) => self.check(Err(error)).await,
            Err(HistoryError::Page(PageError::Timeout(_))) => Err(Failure::Moved),
            Err(_) if !self.shard.is_serving() => Err(Failure::Moved),
            Err(HistoryError::Page(error)) => {
                Err(self.report_page_failure(error.to_string()).await)
            }
            Err(HistoryError::Absent) => {
                Err(create_range_error(format!("database {name} was deleted at that time")))
            }
            Err(HistoryError::ReversedTimes { first_ms, next_ms }) => {
                let (first, next) = (Timestamp(first_ms), Timestamp(next_ms));
                Err(create_range_error(format!(
                    "the timestamp is ambiguous, because a node's clock was wrong: database {name} has a commit \
                     at {first}, and after it one at {next}; pass a timestamp outside those times"
                )))
            }
            Err(HistoryError::OtherEncoding) => Err(report_bad_request(format!(
                "the source has another text encoding than database {name}: import it under a new name"
            ))
            .into()),
            Err(HistoryError::Incomplete(cause)) => Err(self
                .report_page_failure(format!(
                    "the history of database {name} is incomplete: {cause}"
                ))
                .await),
        }
    }
}

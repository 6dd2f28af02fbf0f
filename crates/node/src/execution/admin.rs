//! Creates, describes, configures and deletes databases.

use flotilla_format::{DEFAULT_PAGE_SIZE, DatabaseName, DatabaseSettings, Restrictions, Sequence};
use flotilla_runtime::Pool;
use flotilla_shard::{DatabaseView, NewDatabase, ShardError};

use super::{Execution, create_volume_id};
use crate::errors::{Failure, report_bad_request, report_unknown_outcome};
use crate::{
    DEFAULT_MAX_SIZE_BYTES, DatabaseInfo, MAX_SIZE_BYTES_RANGE, Reply, RestrictionChanges,
};

pub(crate) fn describe_database(
    name: DatabaseName,
    owner: &str,
    database: &DatabaseView,
    history_start_ms: Option<u64>,
) -> DatabaseInfo {
    let DatabaseView { metadata, version } = database;
    DatabaseInfo {
        name,
        owner: owner.to_owned(),
        id: metadata.id,
        token_generation: metadata.settings.token_generation,
        created_at_ms: metadata.created_at_ms,
        last_commit_at_ms: metadata.last_commit_at_ms,
        size_bytes: version.get_size(),
        max_size_bytes: metadata.settings.max_size_bytes,
        restrictions: metadata.settings.restrictions,
        commit_count: version.transaction_id,
        written_bytes: metadata.written_bytes,
        usage: metadata.usage,
        earliest_restorable_at_ms: history_start_ms
            .map(|time_ms| time_ms.max(metadata.created_at_ms)),
        deleted_at_ms: None,
        shard_sequence: Sequence::ZERO,
    }
}

pub(super) fn validate_size_limit(max_size_bytes: Option<u64>) -> Result<u64, Failure> {
    let limit = max_size_bytes.unwrap_or(DEFAULT_MAX_SIZE_BYTES);
    if !MAX_SIZE_BYTES_RANGE.contains(&limit) {
        let message = format!("the size limit {limit} is outside {MAX_SIZE_BYTES_RANGE:?} bytes");
        return Err(report_bad_request(message).into());
    }
    Ok(limit)
}

impl Execution {
    pub(super) async fn create_empty_database(
        &mut self,
        max_size_bytes: Option<u64>,
        restrictions: RestrictionChanges,
    ) -> Result<Reply, Failure> {
        let max_size_bytes = validate_size_limit(max_size_bytes)?;
        let page_size = DEFAULT_PAGE_SIZE;
        self.create_database(NewDatabase {
            max_size_bytes,
            restrictions: restrictions.apply_to(Restrictions::default()),
            page_size,
            page_count: 0,
            layers: Vec::new(),
        })
        .await
    }

    pub(super) async fn create_database(
        &mut self,
        database: NewDatabase,
    ) -> Result<Reply, Failure> {
        let runtime = &self.executor.runtime;
        let name = &self.request.database;
        let result = loop {
            if self.has_revocable_deletion() {
                self.store_snapshot().await?;
            }
            self.wait_unless_abandoned(self.executor.context.wait_for_log_capacity()).await?;
            let delay = {
                let deletions = self.executor.recent_deletions.lock();
                let now = runtime.get_monotonic_time();
                let delay = deletions.get_creation_delay(name, self.shard.claim_time, now);
                if delay.is_zero() && !deletions.needs_snapshot(&self.shard, name) {
                    break self.shard.create_database(name, database, self.receipt.take());
                }
                delay
            };
            self.wait_unless_abandoned(runtime.sleep(delay)).await?;
        };
        self.finish_change(result).await
    }

    pub(super) async fn configure_database(
        &mut self,
        max_size_bytes: Option<u64>,
        restrictions: RestrictionChanges,
        revokes_tokens: bool,
    ) -> Result<Reply, Failure> {
        validate_size_limit(max_size_bytes)?;
        let id = self.open_database().await?.metadata.id;
        let now_ms = self.executor.context.get_unix_time_ms();
        let change_settings = |settings: &mut DatabaseSettings| {
            settings.max_size_bytes = max_size_bytes.unwrap_or(settings.max_size_bytes);
            settings.restrictions = restrictions.apply_to(settings.restrictions);
            if revokes_tokens {
                settings.revoke_tokens(now_ms);
            }
        };
        let result = self.shard.configure_database(
            &self.request.database,
            id,
            change_settings,
            self.receipt.take(),
        );
        if revokes_tokens && result.is_ok() {
            self.executor.engine.cancel_revoked_statements(create_volume_id(&self.shard, id));
        }
        self.finish_change(result).await
    }

    pub(super) async fn delete_database(&mut self) -> Result<Reply, Failure> {
        let id = self.open_database().await?.metadata.id;
        let result = {
            let (name, mut deletions) =
                (&self.request.database, self.executor.recent_deletions.lock());
            let result = self.shard.delete_database(name, id, self.receipt.take());
            if result.is_ok() {
                deletions.record_deletion(name, self.executor.runtime.get_monotonic_time());
            }
            result
        };
        self.check(result).await?;
        self.executor.engine.close_volume(create_volume_id(&self.shard, id));
        self.wait_until_shard_is_durable().await?;
        Ok(Reply::Done)
    }

    pub(super) async fn record_copy(
        &self,
        target: DatabaseName,
        target_sequence: Sequence,
    ) -> Result<Reply, Failure> {
        let id = self.open_database().await?.metadata.id;
        self.check(self.shard.record_copy(&self.request.database, id, target, target_sequence))
            .await?;
        self.wait_until_shard_is_durable().await?;
        Ok(Reply::Done)
    }

    pub(super) async fn cancel_statements(
        &self,
        statement_id: Option<u64>,
    ) -> Result<Reply, Failure> {
        let id = self.open_database().await?.metadata.id;
        if statement_id.is_none() {
            self.executor.cancellations.record_time(id, self.executor.runtime.get_monotonic_time());
        }
        let volume_id = create_volume_id(&self.shard, id);
        Ok(Reply::Count(self.executor.engine.cancel_statements(volume_id, statement_id)))
    }

    pub(super) async fn abort_transaction(&self, baton: &str) -> Result<Reply, Failure> {
        let volume_id = create_volume_id(&self.shard, self.open_database().await?.metadata.id);
        self.executor.engine.abort_transaction(volume_id, baton);
        Ok(Reply::Done)
    }

    pub(super) fn has_revocable_deletion(&self) -> bool {
        self.executor.recent_deletions.lock().needs_snapshot(&self.shard, &self.request.database)
    }

    pub(super) async fn store_snapshot(&self) -> Result<(), Failure> {
        let shard = self.shard.clone();
        let snapshot = async move { shard.write_requested_snapshot().await };
        self.wait_unless_abandoned(self.executor.runtime.run_on(Pool::Background, snapshot))
            .await?;
        // It ends early only if the shard stops.
        self.shard.is_serving().then_some(()).ok_or(Failure::Moved)
    }

    pub(super) async fn write_snapshot(&self) -> Result<Reply, Failure> {
        self.store_snapshot().await?;
        self.describe().await
    }

    /// Totals that a caller has seen are durable, so they never decrease.
    pub(super) async fn describe_with_usage(&self) -> Result<Reply, Failure> {
        let id = self.open_database().await?.metadata.id;
        self.shard.log_requested_usage(Some((&self.request.database, id)));
        self.describe().await
    }

    pub(super) async fn describe(&self) -> Result<Reply, Failure> {
        let database = self.open_database().await?;
        self.wait_until_shard_is_visible().await?;
        Ok(self.create_info_reply(&database))
    }

    /// Describes the database for a repetition of a change that has taken effect.
    pub(super) async fn describe_after_change(&self) -> Result<Reply, Failure> {
        self.describe().await.map_err(|failure| match failure {
            Failure::Moved => Failure::Moved,
            Failure::Refused(error) => report_unknown_outcome(&error.message).into(),
        })
    }

    pub(super) async fn finish_change(
        &self,
        result: Result<DatabaseView, ShardError>,
    ) -> Result<Reply, Failure> {
        let database = self.check(result).await?;
        self.wait_until_shard_is_durable().await?;
        Ok(self.create_info_reply(&database))
    }

    pub(super) fn create_info_reply(&self, database: &DatabaseView) -> Reply {
        let info = describe_database(
            self.request.database.clone(),
            &self.executor.peer_address,
            database,
            self.shard.get_history_start_ms(),
        );
        Reply::Info(DatabaseInfo { shard_sequence: self.shard.get_sequence(), ..info })
    }
}

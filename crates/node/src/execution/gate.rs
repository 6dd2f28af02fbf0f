//! The output gate: holds back a response until all that it shows is durable, and the ownership is
//! confirmed.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_format::DatabaseId;
use flotilla_shard::{DatabaseView, ShardError};

use super::Execution;
use crate::errors::{Failure, report_storage_failure, report_unknown_outcome};
use crate::{ErrorCode, NodeError, Operation, PullReply, Reply};

/// Every request to a damaged database fails, and one log line for each would flood the log.
const STORAGE_LOG_INTERVAL: Duration = Duration::from_secs(1);
/// Shorter than the detection of a failure, so that a replaced owner also stops answering its open
/// transactions. Whatever the clock does, they see only their confirmed snapshots, and their writes never commit.
const RECENT_CONFIRMATION_AGE: Duration = Duration::from_millis(200);

/// Returns whether `code` follows from the request itself or from this node's load, or reports no outcome.
/// Such an error must not wait for the store, whose outage may be its cause.
pub(super) fn is_independent_of_ownership(code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(
        code,
        BadRequest
            | Forbidden
            | OutcomeUnknown
            | OutOfMemory
            | Overloaded
            | QueueTimeout
            | TooManyRequests
    )
}

impl Execution {
    /// Every result leaves through here. A replaced owner may not know that it is, so a result waits for a
    /// confirmation of the ownership unless it is exempt.
    pub(super) async fn release_result(
        &self,
        result: Result<Reply, Failure>,
    ) -> Result<Reply, Failure> {
        let is_exempt = match &result {
            Ok(Reply::Pull(PullReply::EndOfPull { .. })) => true,
            // `execute_sql` knows from the outcome whether a commit's record has served, or nothing is shown.
            // Cursors have their own rule. A key of a replaced owner's database only causes a refusal.
            Ok(_) => matches!(
                self.request.operation,
                Operation::Sql(_)
                    | Operation::FetchChunk(_)
                    | Operation::RenewCursor(_)
                    | Operation::CreateRedirectKey
            ),
            Err(Failure::Refused(error)) => is_independent_of_ownership(error.code),
            Err(Failure::Moved) => true,
        };
        if !is_exempt {
            Box::pin(self.confirm_ownership()).await?;
        }
        result
    }

    pub(super) fn check_token_expiry(&self) -> Result<(), Failure> {
        if self.request.credential.is_expired(&self.executor.runtime) {
            let message =
                "the token expired before the request's statements or its export had started";
            return Err(NodeError::new(ErrorCode::AuthExpired, message).into());
        }
        Ok(())
    }

    /// Returns the database once its settings are durable, if the credential opens it.
    pub(super) async fn open_database(&self) -> Result<DatabaseView, Failure> {
        let (database, metadata_lsn) =
            self.check(self.shard.find_database(&self.request.database)).await?;
        self.wait_unless_abandoned(self.executor.context.log.wait_until_durable(metadata_lsn))
            .await?;
        // From `Unauthorized`, the entry node would infer that all older tokens are revoked.
        if self.request.credential.is_newer_than(&database.metadata) {
            let message = "the token is newer than the backup from which the database was restored";
            return Err(NodeError::new(ErrorCode::AuthInvalid, message).into());
        }
        if !self.request.credential.is_valid_for(&database.metadata) {
            self.wait_for_accepted_commits(database.metadata.id).await?;
            return self.check(Err(ShardError::Unauthorized)).await;
        }
        Ok(database)
    }

    /// Waits until the commits that the database has accepted are durable or withdrawn. A large one
    /// enters the log after its upload, and must not appear after the revocation of its token.
    pub(super) async fn wait_for_accepted_commits(&self, id: DatabaseId) -> Result<(), Failure> {
        let (shard, name) = (&self.shard, &self.request.database);
        let wait = async {
            let transaction_id = shard.get_latest_version(name, id)?.transaction_id;
            shard.wait_for_transaction(name, id, transaction_id).await
        };
        match self.wait_unless_abandoned(wait).await? {
            Ok(()) => Ok(()),
            Err(_) => self.wait_until_shard_is_durable().await,
        }
    }

    /// Converts `result`. An error that shows state first passes the gate.
    pub(super) async fn check<T>(&self, result: Result<T, ShardError>) -> Result<T, Failure> {
        if matches!(
            result,
            Err(ShardError::NotFound | ShardError::AlreadyExists | ShardError::Protected)
        ) {
            self.wait_until_shard_is_visible().await?;
        }
        result.map_err(|error| Failure::from_shard_error(error, &self.request.database))
    }

    pub(super) async fn wait_until_shard_is_visible(&self) -> Result<(), Failure> {
        futures::future::try_join(self.confirm_ownership(), self.wait_until_shard_is_durable())
            .await
            .map(drop)
    }

    pub(super) async fn wait_until_shard_is_durable(&self) -> Result<(), Failure> {
        self.wait_unless_abandoned(self.shard.wait_until_durable()).await
    }

    /// During an outage of the store, waiting executions would otherwise accumulate without limit.
    pub(super) async fn wait_unless_abandoned<T>(
        &self,
        wait: impl Future<Output = T>,
    ) -> Result<T, Failure> {
        let result = self.abandonment.run_until_cancelled(wait).await;
        result.ok_or_else(|| report_unknown_outcome("the caller has stopped waiting").into())
    }

    pub(super) async fn confirm_ownership(&self) -> Result<(), Failure> {
        self.wait_unless_abandoned(self.executor.context.log.confirm_read(self.ticket)).await?;
        self.record_confirmation(self.arrival_time);
        Ok(())
    }

    /// Records that a store request that was sent after `time` has confirmed the ownership.
    pub(super) fn record_confirmation(&self, time: Duration) {
        self.executor.confirmed_time_ms.fetch_max(time.as_millis() as u64, Relaxed);
    }

    pub(super) fn has_recent_confirmation(&self) -> bool {
        let confirmed_time = Duration::from_millis(self.executor.confirmed_time_ms.load(Relaxed));
        self.arrival_time < confirmed_time + RECENT_CONFIRMATION_AGE
    }

    /// A page may be missing only because a successor has deleted its layer since the request began,
    /// so the failure is reported only after a new confirmation.
    pub(super) async fn report_page_failure(&mut self, cause: String) -> Failure {
        self.ticket = self.executor.context.log.begin_read();
        if let Err(failure) = self.confirm_ownership().await {
            return failure;
        }
        let now = self.executor.runtime.get_monotonic_time();
        let mut next_log_time = self.executor.next_storage_log_time.lock();
        if now >= *next_log_time {
            *next_log_time = now + STORAGE_LOG_INTERVAL;
            drop(next_log_time);
            tracing::error!(database = %self.request.database, cause, "cannot read a stored object");
        }
        report_storage_failure(cause).into()
    }
}

use std::sync::Arc;

use bytes::Bytes;
use flotilla_engine::{
    Access, Committer, Confirmation, PageChanges, ReleaseCondition, SqlError, SqlOutcome,
    SqlRequest, StreamEffect, VolumeError, continues_transaction,
};
use flotilla_format::{DatabaseId, DatabaseMetadata, Receipt};
use flotilla_pages::{LoadGuard, PageError};
use flotilla_runtime::CancellationToken;
use flotilla_runtime::mutation::{Mutation, is_mutated, observe_commit};
use flotilla_shard::{
    Commit, CommitTicket, DatabaseView, LargeCommitError, RequestGuard, ShardError,
};
use futures::future::try_join;
use tokio::sync::oneshot;

use super::duplicates::Check;
use super::volume::{ShardVolume, create_volume_id};
use super::{Execution, Executor, Origin};
use crate::errors::Failure;
use crate::{Credential, ErrorCode, NodeError, Operation, REDIRECT_KEY_PREFIX, Reply};

impl Execution {
    pub(super) async fn execute_sql(
        &mut self,
        executor: &Executor,
        origin: Option<Origin>,
    ) -> Result<Reply, Failure> {
        let shard = self.shard.clone();
        let mut running =
            shard.activity.begin_request(|| continues_transaction(&self.request.body)).await;
        let result = self.execute_running_request(executor, origin, &mut running).await;
        self.count_usage(&result);
        result
    }

    async fn execute_running_request(
        &mut self,
        executor: &Executor,
        origin: Option<Origin>,
        running: &mut RequestGuard<'_>,
    ) -> Result<Reply, Failure> {
        let repetition = origin.filter(|origin| origin.attempt.unknown_count > 0);
        let idempotency_key = self.request.idempotency_key.take();
        let database = match &idempotency_key {
            Some(key) if repetition.is_some() => self.reopen_database(key).await?,
            _ => self.open_database().await?,
        };
        let database_id = database.metadata.id;
        let is_redirected =
            idempotency_key.as_ref().is_some_and(|key| key.starts_with(REDIRECT_KEY_PREFIX));
        let check_access = async |execution: &Self| {
            let result = execution.check_access_to_response(database_id).await;
            if repetition.is_some() || is_redirected {
                result.map_err(Failure::into_unknown_outcome)
            } else {
                result
            }
        };
        let client_lock = match idempotency_key {
            Some(key) => match self.check_client_key(executor, database_id, key).await? {
                Check::First(lock) => Some(lock),
                Check::Repeated(receipt) => {
                    check_access(self).await?;
                    return self.repeat_reply(receipt).await;
                }
            },
            None => None,
        };
        let client_receipt = client_lock.as_ref().and(self.receipt.clone());
        let volume_id = create_volume_id(&self.shard, database_id);
        if let Some(outcome) = repetition
            .and_then(|origin| executor.attempts.find_stream_outcome(&origin.get_key(), volume_id))
        {
            // The next owner could not repeat this outcome.
            running.mark_as_continuation();
            return self.release_outcome(database_id, outcome, client_receipt).await;
        }
        let outcome_key =
            client_receipt.as_ref().map(|receipt| (volume_id, receipt.key.clone(), self.body_hash));
        if let Some(outcome) =
            outcome_key.as_ref().and_then(|key| executor.keyed_outcomes.find_outcome(key))
        {
            running.mark_as_continuation();
            check_access(self).await?;
            return self.release_outcome(database_id, outcome, client_receipt).await;
        }
        let Operation::Sql(options) = &mut self.request.operation else {
            unreachable!("`execute_operation` passes only SQL requests")
        };
        let mut options = std::mem::take(options);
        // The response to a request with a key may have to be stored.
        options.allows_streaming &= client_lock.is_none();
        self.start_meter(database_id);
        let rate_charge = self.admit_sql_request(options.endpoint, &database.metadata)?;
        // A client that leaves will repeat its keyed request, and needs its transaction for that.
        let abandonment = match client_lock.is_some() && continues_transaction(&self.request.body) {
            true => CancellationToken::new(),
            false => self.abandonment.clone(),
        };
        let body_bytes = self.request.body.len();
        let request = SqlRequest {
            options,
            access: match self.request.credential {
                Credential::Token { is_read_only: true, .. } => Access::ReadOnly,
                _ => Access::ReadWrite,
            },
            body: std::mem::take(&mut self.request.body),
            abandonment,
        };
        // An open transaction may hold the write lock, and has probably read the first pages.
        let load_guard = match executor.context.page_store.needs_initial_load(&database.version)
            && !continues_transaction(&request.body)
        {
            true => Box::pin(self.wait_for_initial_load(&database, &request.body)).await?,
            false => None,
        };
        let volume = ShardVolume::new(self, database, rate_charge);
        let receipt_key = self.receipt.as_ref().map(|receipt| receipt.key.clone());
        let (committer, mut commit_receiver) = self.create_committer(database_id);
        let start_time = executor.runtime.get_monotonic_time();
        self.page_waits.record_readiness(start_time);
        let on_continuation = || running.mark_as_continuation();
        let result =
            executor.engine.execute(Arc::new(volume), request, committer, on_continuation).await;
        drop(load_guard);
        let end_time = executor.runtime.get_monotonic_time();
        let ticket = match commit_receiver.try_recv() {
            Ok(Err(error @ ShardError::ReceiptLimit { .. })) => {
                return self.check(Err(error)).await;
            }
            Ok(Err(ShardError::Unauthorized)) => {
                return Err(Box::pin(self.explain_refused_access(Access::ReadWrite)).await);
            }
            result => result.ok().and_then(Result::ok),
        };
        let outcome = match result {
            Ok(outcome) => outcome,
            Err(error) => return Err(self.convert_error(error).await),
        };
        if let Some((origin, position)) = origin.zip(outcome.next_position) {
            executor.engine.set_cursor_reader(volume_id, position, origin.sender.0);
        }
        let Some(ticket) = ticket else {
            if let Some(origin) = origin.filter(|_| outcome.stream_effect != StreamEffect::None) {
                executor.attempts.keep_stream_outcome(&origin.get_key(), volume_id, &outcome);
            }
            let is_unrepeatable = match outcome.stream_effect {
                StreamEffect::None => false,
                // A repetition would wait for this attempt's write lock.
                StreamEffect::Opened => outcome.may_write,
                StreamEffect::Continued => true,
            };
            if let Some(key) = outcome_key.filter(|_| is_unrepeatable) {
                executor.keyed_outcomes.keep_outcome(key, &outcome);
            }
            return self.release_outcome(database_id, outcome, client_receipt).await;
        };
        // The commit's own record confirms the ownership.
        let lsn = self.shard.wait_for_commit(ticket).await.map_err(|_| Failure::Moved)?;
        self.record_confirmation(start_time);
        if let Some(key) = receipt_key.filter(|_| self.abandonment.is_cancelled()) {
            self.shard.discard_large_response(&key);
        }
        self.shard.free_old_versions(&self.request.database, database_id);
        self.record_commit_phases(lsn, body_bytes, start_time..end_time);
        self.create_reply(outcome).await
    }

    /// Waits for the first pages of a cold database, unless too many requests already wait for pages.
    async fn wait_for_initial_load(
        &mut self,
        database: &DatabaseView,
        body: &[u8],
    ) -> Result<Option<LoadGuard>, Failure> {
        let (executor, id) = (self.executor.clone(), database.metadata.id);
        let _wait = match executor.engine.begin_load_wait(create_volume_id(&self.shard, id), body) {
            Ok(wait) => wait,
            Err(error) => return Err(self.convert_error(error).await),
        };
        let load = executor.context.page_store.load_initial_blocks(&database.version);
        let load = self.page_waits.measure_read(&executor.runtime, "initial_load", load);
        self.wait_unless_abandoned(load).await
    }

    /// Returns the reply to a request that has committed nothing, once it may be sent.
    async fn release_outcome(
        &mut self,
        id: DatabaseId,
        outcome: SqlOutcome,
        client_receipt: Option<Receipt>,
    ) -> Result<Reply, Failure> {
        let ReleaseCondition { transaction_id, confirmation } = outcome.condition;
        let is_token = matches!(self.request.credential, Credential::Token { .. });
        let needs_confirmation = match confirmation {
            // Only the present owner knows that no other attempt with the client's key has committed.
            _ if client_receipt.is_some() => true,
            Confirmation::None => false,
            Confirmation::FreshForToken if is_token => true,
            Confirmation::Recent | Confirmation::FreshForToken => !self.has_recent_confirmation(),
            Confirmation::Fresh => true,
        };
        let durability = self.wait_until_state_is_durable(id, transaction_id);
        match (client_receipt, &outcome.response) {
            (Some(receipt), Ok(body))
                if outcome.may_write && !is_mutated(Mutation::SkipFailureReceipt) =>
            {
                durability.await?;
                self.log_response(id, receipt.clone(), body).await?;
                let volume_id = create_volume_id(&self.shard, id);
                self.executor.keyed_outcomes.remove_outcome(&(
                    volume_id,
                    receipt.key,
                    self.body_hash,
                ));
            }
            _ if needs_confirmation => drop(try_join(durability, self.confirm_ownership()).await?),
            _ => durability.await?,
        }
        self.create_reply(outcome).await
    }

    async fn create_reply(&mut self, outcome: SqlOutcome) -> Result<Reply, Failure> {
        match outcome.response {
            Ok(body) => Ok(Reply::from_body(body, outcome.next_position)),
            Err(error) => Err(self.convert_error(error).await),
        }
    }

    fn create_committer(
        &mut self,
        id: DatabaseId,
    ) -> (Committer, oneshot::Receiver<Result<CommitTicket, ShardError>>) {
        let (shard, name, receipt) =
            (self.shard.clone(), self.request.database.clone(), self.receipt.take());
        let credential = self.request.credential.clone();
        let (sender, receiver) = oneshot::channel();
        let committer = move |changes: PageChanges, response: &Bytes| {
            let PageChanges { base_transaction_id, page_count, pages, spilled_pages } = changes;
            // The copy has no spare capacity, which a receipt would hold on to.
            let receipt = receipt
                .map(|receipt| Receipt { response: Bytes::copy_from_slice(response), ..receipt });
            let commit = Commit { base_transaction_id, page_count, pages, receipt };
            let is_authorized = |database: &DatabaseMetadata| {
                credential.is_still_valid_for(database)
                    && database.settings.restrictions.allows_writes()
            };
            let result = if spilled_pages.is_empty() {
                shard.commit(&name, id, commit, is_authorized)
            } else {
                let read_pages = |range| spilled_pages.read_range(range);
                match shard.commit_as_layers(&name, id, commit, read_pages, is_authorized) {
                    Ok(ticket) => Ok(ticket),
                    Err(LargeCommitError::Shard(error)) => Err(error),
                    Err(LargeCommitError::Page(PageError::Timeout(_))) => {
                        return Err(VolumeError::Closed);
                    }
                    Err(LargeCommitError::Page(error)) => {
                        return Err(VolumeError::Failed(error.to_string()));
                    }
                    Err(LargeCommitError::Source(error)) => return Err(error),
                }
            };
            if result.is_ok() {
                observe_commit(response);
            }
            let error = result.as_ref().err().copied().map(convert_commit_error);
            drop(sender.send(result));
            error.map_or(Ok(base_transaction_id + 1), Err)
        };
        (Box::new(committer), receiver)
    }

    /// Also waits for the database's settings, which an error such as `SQLITE_FULL` shows.
    async fn wait_until_state_is_durable(
        &self,
        id: DatabaseId,
        transaction_id: u64,
    ) -> Result<(), Failure> {
        let (shard, name) = (&self.shard, &self.request.database);
        let wait = async {
            let (_, metadata_lsn) = shard.find_database(name)?;
            shard.wait_for_transaction(name, id, transaction_id).await?;
            self.executor.context.log.wait_until_durable(metadata_lsn).await;
            Ok::<_, ShardError>(())
        };
        self.wait_unless_abandoned(wait).await?.map_err(|_| Failure::Moved)
    }

    pub(super) async fn convert_error(&mut self, error: SqlError) -> Failure {
        match error {
            SqlError::Refused { code, message } => NodeError::new(code, message).into(),
            SqlError::Volume(VolumeError::Closed) => match self.check_token_expiry() {
                Ok(()) => Box::pin(self.explain_refused_access(Access::ReadOnly)).await,
                Err(failure) => failure,
            },
            SqlError::Volume(VolumeError::Overloaded(message)) => {
                NodeError::new(ErrorCode::Overloaded, message).into()
            }
            SqlError::Volume(VolumeError::Deferred) => Failure::Moved,
            SqlError::Volume(VolumeError::Failed(cause)) => self.report_page_failure(cause).await,
        }
    }
}

fn convert_commit_error(error: ShardError) -> VolumeError {
    match error {
        ShardError::Overloaded { .. } => VolumeError::Overloaded(error.to_string()),
        _ => VolumeError::Closed,
    }
}

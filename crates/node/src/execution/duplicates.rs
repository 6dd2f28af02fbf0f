//! Makes each request take effect once, however often a peer or a client repeats it.
//!
//! A change is logged together with a receipt. Attempts with the same key run one at a time, and each
//! first looks for the receipt. `journal/exactly-once.md` has the argument.

use bytes::Bytes;
use flotilla_engine::Access;
use flotilla_format::{DatabaseId, Receipt, ReceiptKey};
use flotilla_shard::{DatabaseView, ReceiptError};

use super::attempts::KeyLock;
use super::redirected_writes::check_redirect_key;
use super::{Execution, Executor, Origin};
use crate::errors::{Failure, report_unknown_outcome};
use crate::{ErrorCode, HistoryOperation, NodeError, Operation, Reply};

/// A longer body takes over 30 µs to hash, and is hashed in a blocking job.
const MAX_INLINE_HASH_BYTES: usize = 64 << 10;

pub(super) enum Check<'a> {
    First(KeyLock<'a>),
    Repeated(Receipt),
}

/// An application's users do not know `database_id`, so they cannot search for two bodies with the same 64 bits.
pub(super) fn hash_request(database_id: DatabaseId, body: &[u8]) -> u64 {
    let (mut hasher, mut hash) = (blake3::Hasher::new(), [0; 8]);
    hasher.update(&database_id.0.to_le_bytes()).update(body).finalize_xof().fill(&mut hash);
    u64::from_le_bytes(hash)
}

impl Execution {
    pub(super) async fn check_forwarded_request<'a>(
        &mut self,
        executor: &'a Executor,
        origin: Origin,
    ) -> Result<Check<'a>, Failure> {
        let Origin { sender, attempt } = origin;
        let (senders, store) = (&executor.context.senders, executor.context.get_claim_store());
        let check = self.check_key(executor, origin.get_key(), 0).await?;
        // These follow the lookup: a receipt is dropped only after its sender has finished or is frozen.
        // That applies to this node's own requests too, since a frozen node can still commit.
        let first_open_id = senders.record_progress(sender, attempt.first_open_id);
        if let Check::First(lock) = &check {
            let is_current = lock.record_attempt(attempt.unknown_count)
                && attempt.request_id >= first_open_id
                && (attempt.unknown_count == 0
                    || Box::pin(senders.check_sender_is_live(store, sender)).await);
            if !is_current {
                return Err(report_unknown_outcome("the forwarding node has given up").into());
            }
        }
        Ok(check)
    }

    /// A client's key replaces the forwarding node's, since every attempt carries both.
    pub(super) async fn check_client_key<'a>(
        &mut self,
        executor: &'a Executor,
        database_id: DatabaseId,
        key: String,
    ) -> Result<Check<'a>, Failure> {
        check_redirect_key(&key, database_id)?;
        let body = self.request.body.clone();
        let compute_hash = move || hash_request(database_id, &body);
        let request_hash = match self.request.body.len() {
            ..=MAX_INLINE_HASH_BYTES => compute_hash(),
            _ => executor.runtime.run_blocking(compute_hash).await,
        };
        (self.body_hash, self.keyed_database_id) = (request_hash, Some(database_id));
        let check =
            self.check_key(executor, ReceiptKey::Client { database_id, key }, request_hash).await?;
        match &check {
            Check::Repeated(receipt) if receipt.request_hash != request_hash => {
                self.wait_until_shard_is_visible().await?;
                let message = "the Idempotency-Key was used before with another request body";
                Err(NodeError::new(ErrorCode::IdempotencyKeyReused, message).into())
            }
            _ => Ok(check),
        }
    }

    /// Checks that the caller may see the response to another request with its key. That request had its own
    /// credential, and may have run after this one was admitted.
    pub(super) async fn check_access_to_response(&self, id: DatabaseId) -> Result<(), Failure> {
        let metadata = self.open_database().await?.metadata;
        if metadata.id != id {
            return Err(Failure::Moved);
        }
        self.check_token_expiry()?;
        self.check_blocks(&metadata, Access::ReadOnly)
    }

    /// Opens the database for a repeated attempt with the client's `key`. The receipt of an earlier
    /// attempt is out of reach if the database was deleted or the token was revoked since.
    pub(super) async fn reopen_database(&mut self, key: &str) -> Result<DatabaseView, Failure> {
        let database = self.open_database().await.map_err(Failure::into_unknown_outcome)?;
        let search =
            self.wait_unless_abandoned(self.shard.has_receipt_of_deleted_database(key)).await?;
        if self.check_lookup(search).await? {
            return Err(report_unknown_outcome("the database may have been replaced").into());
        }
        Ok(database)
    }

    /// Without its receipt, the outcome of an earlier attempt is unknown.
    async fn check_lookup<T>(&mut self, result: Result<T, ReceiptError>) -> Result<T, Failure> {
        match result {
            Ok(output) => Ok(output),
            Err(ReceiptError::File(error)) if self.shard.is_serving() => {
                let failure = Box::pin(self.report_page_failure(error.to_string())).await;
                Err(failure.into_unknown_outcome())
            }
            Err(_) => Err(Failure::Moved),
        }
    }

    pub(super) async fn check_key<'a>(
        &mut self,
        executor: &'a Executor,
        key: ReceiptKey,
        request_hash: u64,
    ) -> Result<Check<'a>, Failure> {
        let lock = loop {
            let release = match executor.attempts.try_lock_key(&key, &self.abandonment) {
                Ok(lock) => break lock,
                Err(release) => release,
            };
            let release = executor.runtime.run_with_timeout(executor.request_timeout, release);
            if Box::pin(self.wait_unless_abandoned(release)).await?.is_none() {
                return Err(report_unknown_outcome("an earlier attempt is still running").into());
            }
        };
        let lookup = self.wait_unless_abandoned(self.shard.find_receipt(&key)).await?;
        if let Some(receipt) = self.check_lookup(lookup).await? {
            return Ok(Check::Repeated(receipt));
        }
        let unix_time_ms = executor.context.get_unix_time_ms();
        self.receipt = Some(Receipt { key, request_hash, unix_time_ms, response: Bytes::new() });
        Ok(Check::First(lock))
    }

    /// Logs `body` as the response to a request with a client's key that has committed nothing.
    /// Otherwise a delayed attempt could commit after the client has seen this one fail.
    pub(super) async fn log_response(
        &self,
        id: DatabaseId,
        receipt: Receipt,
        body: &Bytes,
    ) -> Result<(), Failure> {
        let receipt = Receipt { response: Bytes::copy_from_slice(body), ..receipt };
        self.check(self.shard.log_receipt(self.request.database.clone(), id, receipt).await)
            .await?;
        self.wait_until_shard_is_durable().await
    }

    pub(super) async fn repeat_reply(&self, receipt: Receipt) -> Result<Reply, Failure> {
        metrics::counter!("flotilla_repeated_requests_total").increment(1);
        self.wait_until_shard_is_visible().await?;
        match self.request.operation {
            Operation::Sql(_) if receipt.response.is_empty() => Err(report_unknown_outcome(
                "an earlier attempt was refused, or its response is discarded",
            )
            .into()),
            Operation::Sql(_) => Ok(Reply::Body(receipt.response)),
            Operation::Delete => Ok(Reply::Done),
            // Its client undoes it by this time, which later commits must not move.
            Operation::History(HistoryOperation::FinishRestore { .. }) => {
                let mut reply = self.describe_after_change().await?;
                if let Reply::Info(info) = &mut reply {
                    info.last_commit_at_ms = receipt.unix_time_ms;
                }
                Ok(reply)
            }
            _ => self.describe_after_change().await,
        }
    }
}

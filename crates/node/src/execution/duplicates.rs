//! Makes each request take effect once, however often a peer or a client repeats it.
//!
//! A change is logged together with a receipt. Attempts with the same key run one at a time, and each
//! first looks for the receipt. `journal/exactly-once.md` has the argument.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use flotilla_engine::{SqlOutcome, VolumeId};
use flotilla_format::{DatabaseId, IncarnationId, Receipt, ReceiptKey, ShardId};
use flotilla_shard::{
    CLIENT_RECEIPT_RETENTION, DatabaseView, MAX_CLIENT_RECEIPT_BYTES, MAX_KEPT_RESPONSE_BYTES,
};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use super::{Execution, Origin};
use crate::errors::{Failure, report_unknown_outcome};
use crate::{Node, NodeError, Operation, Reply};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Duplicates {
    /// The value is the execution's `abandonment`.
    running: Mutex<BTreeMap<ReceiptKey, CancellationToken>>,
    /// For each repeated request, the `unknown_count` of its latest attempt.
    latest_attempts: Mutex<BTreeMap<(IncarnationId, u64), u32>>,
    /// The outcomes of forwarded requests that changed a stream and committed nothing. A stream does
    /// not outlive its volume, so they need no log record.
    stream_outcomes: Mutex<BTreeMap<(IncarnationId, u64), (VolumeId, SqlOutcome)>>,
}

pub(super) struct KeyLock<'a> {
    duplicates: &'a Duplicates,
    key: ReceiptKey,
}

impl Drop for KeyLock<'_> {
    fn drop(&mut self) {
        self.duplicates.running.lock().remove(&self.key);
    }
}

pub(super) enum Check<'a> {
    First(KeyLock<'a>),
    Repeated(Receipt),
}

impl Node {
    async fn lock_key(
        &self,
        key: &ReceiptKey,
        abandonment: &CancellationToken,
    ) -> Result<KeyLock<'_>, Failure> {
        let start_time = self.runtime.get_monotonic_time();
        loop {
            if let Entry::Vacant(entry) = self.duplicates.running.lock().entry(key.clone()) {
                entry.insert(abandonment.clone());
                return Ok(KeyLock { duplicates: &self.duplicates, key: key.clone() });
            }
            if self.runtime.get_elapsed_time(start_time) > self.config.request_timeout {
                return Err(report_unknown_outcome("an earlier attempt is still running").into());
            }
            self.runtime.sleep(LOCK_POLL_INTERVAL).await;
        }
    }

    pub(crate) fn abandon_forwarded_request(
        &self,
        shard: ShardId,
        sender: IncarnationId,
        request_id: u64,
    ) {
        let key = ReceiptKey::Forwarded { sender, request_id };
        let abandonment = self.duplicates.running.lock().get(&key).cloned();
        abandonment.inspect(CancellationToken::cancel);
        self.duplicates.stream_outcomes.lock().remove(&(sender, request_id));
        if let Some(shard) = self.shards.get(shard) {
            shard.discard_large_response(&key);
        }
    }

    pub(crate) fn abandon_requests_of_sealed_senders(&self) {
        let running = self.duplicates.running.lock().clone();
        for (key, abandonment) in running {
            if let ReceiptKey::Forwarded { sender, .. } = key
                && self.cluster.get_view().is_sealed(sender)
            {
                abandonment.cancel();
            }
        }
    }

    pub(crate) fn forget_finished_attempts(&self) {
        let is_open = |&(sender, request_id): &(IncarnationId, u64)| {
            request_id >= self.context.senders.get_first_open_id(sender)
        };
        self.duplicates.latest_attempts.lock().retain(|key, _| is_open(key));
        let is_sealed = |sender| self.cluster.get_view().is_sealed(sender);
        self.duplicates.stream_outcomes.lock().retain(|key, _| is_open(key) && !is_sealed(key.0));
    }

    /// Returns false if a later attempt has run. The sender may have reported that attempt's result,
    /// so this one must not change anything.
    fn record_attempt(&self, Origin { sender, attempt }: Origin) -> bool {
        let mut attempts = self.duplicates.latest_attempts.lock();
        let key = (sender, attempt.request_id);
        let is_latest = attempts.get(&key).is_none_or(|latest| *latest <= attempt.unknown_count);
        if is_latest && attempt.unknown_count > 0 {
            attempts.insert(key, attempt.unknown_count);
        }
        drop(attempts);
        is_latest && attempt.request_id >= self.context.senders.get_first_open_id(sender)
    }
}

impl Execution {
    pub(super) async fn check_forwarded_request<'a>(
        &mut self,
        node: &'a Node,
        origin: Origin,
    ) -> Result<Check<'a>, Failure> {
        let Origin { sender, attempt } = origin;
        if sender == node.incarnation {
            node.context.senders.record_progress(sender, attempt.first_open_id);
        }
        let key = ReceiptKey::Forwarded { sender, request_id: attempt.request_id };
        let check = self.check_key(node, key, 0).await?;
        // These follow the lookup: a receipt is dropped only after its sender has finished or is frozen.
        // That applies to this node's own requests too, since a frozen node can still commit.
        if matches!(check, Check::First(_)) {
            let (senders, store) = (&node.context.senders, &node.context.store);
            let is_current = node.record_attempt(origin)
                && (attempt.unknown_count == 0
                    || senders.check_sender_is_live(store, sender).await);
            if !is_current {
                return Err(report_unknown_outcome("the forwarding node has given up").into());
            }
        }
        Ok(check)
    }

    /// A client's key replaces the forwarding node's, since every attempt carries both.
    pub(super) async fn check_client_key<'a>(
        &mut self,
        node: &'a Node,
        database_id: DatabaseId,
        key: String,
    ) -> Result<Check<'a>, Failure> {
        let body = self.request.body.clone();
        let request_hash = node.runtime.run_blocking(move || xxh3_64(&body)).await;
        let check =
            self.check_key(node, ReceiptKey::Client { database_id, key }, request_hash).await?;
        match &check {
            Check::Repeated(receipt) if receipt.request_hash != request_hash => {
                self.wait_until_shard_is_visible().await?;
                let message = "the Idempotency-Key was used before with another request body";
                Err(NodeError::new(422, "IDEMPOTENCY_KEY_REUSED", message).into())
            }
            Check::First(_)
                if self.shard.get_client_receipt_bytes(database_id) > MAX_CLIENT_RECEIPT_BYTES =>
            {
                let message = format!(
                    "the responses kept for Idempotency-Key exceed {MAX_CLIENT_RECEIPT_BYTES} bytes; each expires after {CLIENT_RECEIPT_RETENTION:?}"
                );
                Err(NodeError::new(429, "IDEMPOTENCY_LIMIT", message).into())
            }
            _ => Ok(check),
        }
    }

    /// Opens the database for a repeated attempt with the client's `key`. The receipt of an earlier
    /// attempt is out of reach if the database was deleted or the token was revoked since.
    pub(super) async fn reopen_database(&self, key: &str) -> Result<DatabaseView, Failure> {
        match self.open_database().await {
            Err(Failure::Refused(error)) => Err(report_unknown_outcome(&error.message).into()),
            Ok(_) if self.shard.has_receipt_of_deleted_database(key) => {
                Err(report_unknown_outcome("the database may have been replaced").into())
            }
            result => result,
        }
    }

    async fn check_key<'a>(
        &mut self,
        node: &'a Node,
        key: ReceiptKey,
        request_hash: u64,
    ) -> Result<Check<'a>, Failure> {
        let lock = node.lock_key(&key, &self.abandonment).await?;
        if let Some(receipt) = self.check(self.shard.find_receipt(&key)).await? {
            return Ok(Check::Repeated(receipt));
        }
        let unix_time_ms = node.context.get_unix_time_ms();
        self.receipt = Some(Receipt { key, request_hash, unix_time_ms, response: Bytes::new() });
        Ok(Check::First(lock))
    }

    /// Keeps `outcome` for a repetition, which would find its baton consumed, or would wait for the
    /// write lock of the transaction that this attempt has begun.
    pub(super) fn keep_stream_outcome(&self, origin: Origin, id: VolumeId, outcome: &SqlOutcome) {
        let mut outcome = outcome.clone();
        if let Ok(body) = &mut outcome.response
            && body.len() <= MAX_KEPT_RESPONSE_BYTES
        {
            // The copy has no spare capacity, and holds no SQL memory.
            *body = Bytes::copy_from_slice(body);
        }
        let mut outcomes = self.node.duplicates.stream_outcomes.lock();
        if !self.abandonment.is_cancelled() {
            outcomes.insert((origin.sender, origin.attempt.request_id), (id, outcome));
        }
    }

    pub(super) fn find_stream_outcome(&self, origin: Origin, id: VolumeId) -> Option<SqlOutcome> {
        let outcomes = self.node.duplicates.stream_outcomes.lock();
        let (volume_id, outcome) = outcomes.get(&(origin.sender, origin.attempt.request_id))?;
        (*volume_id == id).then(|| outcome.clone())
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
        self.check(self.shard.log_receipt(&self.request.database, id, receipt)).await?;
        self.wait_until_shard_is_durable().await
    }

    pub(super) async fn repeat_reply(&self, receipt: Receipt) -> Result<Reply, Failure> {
        metrics::counter!("flotilla_repeated_requests_total").increment(1);
        self.wait_until_shard_is_visible().await?;
        match self.request.operation {
            Operation::Pipeline | Operation::Cursor if receipt.response.is_empty() => {
                Err(report_unknown_outcome("the response of an earlier attempt is discarded")
                    .into())
            }
            Operation::Pipeline | Operation::Cursor => Ok(Reply::Body(receipt.response)),
            Operation::Delete => Ok(Reply::Done),
            _ => self.describe_after_change().await,
        }
    }
}

//! Receipts make a repeated request return its first result instead of running again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::format_node_key;
use flotilla_format::{
    Change, DatabaseId, DatabaseName, IncarnationId, NodeRecord, NodeStatus, Receipt, ReceiptKey,
};
use flotilla_runtime::mutation::{Mutation, is_mutated};
use flotilla_store::Store;
use parking_lot::{Mutex, RwLock};

use crate::retention::MAX_RECEIPT_AGE;
use crate::{Shard, ShardContext, ShardError};

/// The limit on one database's receipts for `Idempotency-Key`.
pub const MAX_CLIENT_RECEIPT_BYTES: u64 = 8 << 20;
/// A forwarded request's receipt stays until all earlier requests of its sender have finished, which
/// one slow query can delay by seconds. A larger response is discarded when its own request finishes.
pub const MAX_KEPT_RESPONSE_BYTES: usize = 4 << 10;
/// The age at which a forwarded request's receipt suggests that its sender is gone.
const STALE_RECEIPT_AGE: Duration = Duration::from_secs(10);

/// For each node that forwards requests, the id below which it will repeat none.
#[derive(Default)]
pub struct SenderProgress {
    first_open_ids: RwLock<BTreeMap<IncarnationId, u64>>,
    record_reads: Mutex<BTreeMap<IncarnationId, Arc<RecordReads>>>,
}

/// Lets the many requests that are repeated after a takeover share reads of one node record.
#[derive(Default)]
struct RecordReads {
    started_count: AtomicU64,
    /// The number of the last completed read, and whether it showed the sender live.
    last_result: tokio::sync::Mutex<(u64, bool)>,
}

impl SenderProgress {
    pub fn get_first_open_id(&self, sender: IncarnationId) -> u64 {
        self.first_open_ids.read().get(&sender).copied().unwrap_or(0)
    }

    /// Returns the highest `first_open_id` that `sender` has reported.
    pub fn record_progress(&self, sender: IncarnationId, first_open_id: u64) -> u64 {
        let mut progress = self.first_open_ids.write();
        let known_id = progress.entry(sender).or_default();
        *known_id = first_open_id.max(*known_id);
        *known_id
    }

    /// Reads the node record of `sender`. The receipts of a sender that is not live may be dropped,
    /// so a repeated request without a receipt may run only if this returns true.
    pub async fn check_sender_is_live(&self, store: &Store, sender: IncarnationId) -> bool {
        if self.get_first_open_id(sender) == u64::MAX {
            return false;
        }
        let reads = self.record_reads.lock().entry(sender).or_default().clone();
        let earlier_count = reads.started_count.load(Ordering::SeqCst);
        let mut last_result = reads.last_result.lock().await;
        // Only a read that started after this call counts.
        if last_result.0 <= earlier_count {
            let number = reads.started_count.fetch_add(1, Ordering::SeqCst) + 1;
            *last_result = (number, self.read_sender_is_live(store, sender).await);
        }
        last_result.1
    }

    async fn read_sender_is_live(&self, store: &Store, sender: IncarnationId) -> bool {
        let record = store.read_value::<NodeRecord>(&format_node_key(sender)).await;
        let status = record.map(|record| record.value.status);
        if matches!(status, Ok(NodeStatus::Sealing | NodeStatus::Sealed)) {
            self.record_progress(sender, u64::MAX);
            self.record_reads.lock().remove(&sender);
        }
        matches!(status, Ok(NodeStatus::Live))
    }
}

struct HeldReceipt {
    receipt: Receipt,
    /// The time on the `RetentionClock` of the first check for expiry on this owner.
    first_check_time: Option<Duration>,
}

/// The receipts of one shard.
#[derive(Default)]
pub(crate) struct Receipts {
    receipts: BTreeMap<ReceiptKey, HeldReceipt>,
    client_bytes: BTreeMap<DatabaseId, u64>,
}

impl Receipts {
    pub fn get(&self, key: &ReceiptKey) -> Option<&Receipt> {
        self.receipts
            .get(key)
            .filter(|_| !is_mutated(Mutation::IgnoreReceipts))
            .map(|held| &held.receipt)
    }

    pub fn find_databases_with_key(&self, key: &str) -> impl Iterator<Item = DatabaseId> {
        self.client_bytes.keys().copied().filter(move |&database_id| {
            self.receipts.contains_key(&ReceiptKey::Client { database_id, key: key.to_owned() })
        })
    }

    pub fn copy_all(&self) -> Vec<Receipt> {
        self.receipts.values().map(|held| held.receipt.clone()).collect()
    }

    pub fn get_client_bytes(&self, database_id: DatabaseId) -> u64 {
        self.client_bytes.get(&database_id).copied().unwrap_or(0)
    }

    pub fn insert(&mut self, receipt: Receipt) {
        count_client_bytes(&mut self.client_bytes, &receipt);
        self.receipts.insert(receipt.key.clone(), HeldReceipt { receipt, first_check_time: None });
    }

    /// The receipt itself stays, so that a delayed attempt still does not run.
    pub fn take_large_response(&mut self, key: &ReceiptKey) -> Option<Bytes> {
        let response = &mut self.receipts.get_mut(key)?.receipt.response;
        let is_forwarded = matches!(key, ReceiptKey::Forwarded { .. });
        (is_forwarded && response.len() > MAX_KEPT_RESPONSE_BYTES).then(|| std::mem::take(response))
    }

    pub fn remove_completed(&mut self, sender: IncarnationId, first_open_id: u64) {
        let create_key = |request_id| ReceiptKey::Forwarded { sender, request_id };
        let keys = create_key(0)..create_key(first_open_id);
        self.receipts.extract_if(keys, |_, _| true).for_each(drop);
    }

    /// Removes all receipts that are no longer needed. Returns the senders of the stale ones left.
    pub fn remove_expired(&mut self, context: &ShardContext) -> BTreeSet<IncarnationId> {
        let (senders, now_ms) = (&context.senders, context.get_unix_time_ms());
        let retention_time = context.retention_clock.get_time();
        let mut stale_senders = BTreeSet::new();
        self.client_bytes.clear();
        self.receipts.retain(|key, HeldReceipt { receipt, first_check_time }| {
            let age = Duration::from_millis(now_ms.saturating_sub(receipt.unix_time_ms));
            let held_time = retention_time - *first_check_time.get_or_insert(retention_time);
            match *key {
                ReceiptKey::Forwarded { sender, request_id } => {
                    let is_open = request_id >= senders.get_first_open_id(sender);
                    if is_open && age > STALE_RECEIPT_AGE {
                        stale_senders.insert(sender);
                    }
                    is_open
                }
                ReceiptKey::Client { .. } if held_time > MAX_RECEIPT_AGE => false,
                ReceiptKey::Client { .. } => {
                    count_client_bytes(&mut self.client_bytes, receipt);
                    true
                }
            }
        });
        stale_senders
    }
}

fn count_client_bytes(client_bytes: &mut BTreeMap<DatabaseId, u64>, receipt: &Receipt) {
    if let ReceiptKey::Client { database_id, key } = &receipt.key {
        let size = size_of::<Receipt>() + key.len() + receipt.response.len();
        *client_bytes.entry(*database_id).or_default() += size as u64;
    }
}

impl Shard {
    /// Logs the receipt of a request that has committed nothing. The transaction that its response
    /// shows must be in the log already. It is durable after `wait_until_durable`.
    pub fn log_receipt(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        receipt: Receipt,
    ) -> Result<(), ShardError> {
        let mut state = self.lock_if_serving()?;
        state.get_database(name, id)?;
        self.log_change(&mut state, name, id, Change::Unchanged, Some(receipt));
        Ok(())
    }
}

//! The progress of the nodes that forward requests, which tells when their receipts may be dropped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use flotilla_format::keys::format_node_key;
use flotilla_format::{IncarnationId, NodeRecord, NodeStatus};
use flotilla_store::Store;
use parking_lot::{Mutex, RwLock};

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

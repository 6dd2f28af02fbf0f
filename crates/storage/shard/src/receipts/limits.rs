//! The limits on the receipts for `Idempotency-Key`, for each database and for the node.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use flotilla_format::Receipt;
use tokio::sync::Semaphore;

use crate::ShardError;

/// A smaller response counts as this size, so that one limit bounds both bytes and index entries.
const MIN_CHARGED_BYTES: u64 = 1 << 10;
/// The indexes of this many receipts take 96 MiB.
const MAX_NODE_RECEIPT_COUNT: u64 = 24 << 20;
/// A database's receipts in one snapshot are not counted if they are below this part of its limit.
const SHARED_FILE_DIVISOR: u64 = 1024;
/// A block may be one response of the maximum size, so this bounds the memory of repetitions.
const MAX_CONCURRENT_BLOCK_READS: usize = 8;

pub(super) fn compute_charged_bytes(receipt: &Receipt) -> u64 {
    MIN_CHARGED_BYTES.max(receipt.response.len() as u64)
}

pub(crate) struct ReceiptLimits {
    max_database_bytes: u64,
    /// The receipts in the files of all owned shards.
    stored_count: AtomicU64,
    pub(super) read_permits: Semaphore,
}

impl ReceiptLimits {
    pub fn new(max_database_bytes: u64) -> Self {
        Self {
            max_database_bytes,
            stored_count: AtomicU64::new(0),
            read_permits: Semaphore::new(MAX_CONCURRENT_BLOCK_READS),
        }
    }

    pub fn set_stored_count(&self, count: u64) {
        self.stored_count.store(count, Relaxed);
        metrics::gauge!("flotilla_stored_receipts").set(count as f64);
    }

    pub(super) fn needs_own_files(&self, charged_bytes: u64) -> bool {
        charged_bytes >= self.max_database_bytes / SHARED_FILE_DIVISOR
    }

    /// Checks that a database may have `charged_bytes`. It may have no more receipts than the node can
    /// still take, so the databases with the most are refused first.
    pub(super) fn check_database_bytes(&self, charged_bytes: u64) -> Result<(), ShardError> {
        let free_count = MAX_NODE_RECEIPT_COUNT.saturating_sub(self.stored_count.load(Relaxed));
        let max_bytes = self.max_database_bytes.min(free_count * MIN_CHARGED_BYTES);
        if charged_bytes > max_bytes {
            return Err(ShardError::ReceiptLimit { charged_bytes, max_bytes });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_node_refuses_the_databases_with_the_most_receipts_first() {
        let limits = ReceiptLimits::new(4 << 30);
        assert_eq!(limits.check_database_bytes(4 << 30), Ok(()));
        assert!(limits.check_database_bytes((4 << 30) + 1).is_err());
        limits.set_stored_count(MAX_NODE_RECEIPT_COUNT - 1000);
        assert_eq!(limits.check_database_bytes(1000 * MIN_CHARGED_BYTES), Ok(()));
        assert!(limits.check_database_bytes(1001 * MIN_CHARGED_BYTES).is_err());
        limits.set_stored_count(MAX_NODE_RECEIPT_COUNT + 1);
        assert!(limits.check_database_bytes(MIN_CHARGED_BYTES).is_err());
    }
}

use std::sync::atomic::{AtomicU64, Ordering};

/// The log records and changed pages that are not in snapshots. It measures both this node's memory
/// and the work that its successors would inherit.
#[derive(Default)]
pub(crate) struct Backlog(AtomicU64);

impl Backlog {
    pub fn get_bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn add(&self, bytes: u64) {
        self.0.fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn subtract(&self, bytes: u64) {
        let previous = self.0.fetch_sub(bytes, Ordering::Relaxed);
        assert!(previous >= bytes, "cannot subtract {bytes} bytes from a backlog of {previous}");
    }
}

//! Limits the size of SQLite's own temporary files: sorter runs and temporary tables.

use std::cell::Cell;

use crate::TransferError;

thread_local! {
    /// The total size of this thread's open temporary files.
    static USED_BYTES: Cell<u64> = const { Cell::new(0) };
    static MAX_BYTES: Cell<u64> = const { Cell::new(u64::MAX) };
    static IS_EXCEEDED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `job`, in which the temporary files of the sandbox may have `max_bytes` in all. `job` closes the
/// connections that it opens, and gives SQLite no worker threads.
pub(crate) fn run_with_quota<T>(
    max_bytes: u64,
    job: impl FnOnce() -> Result<T, TransferError>,
) -> Result<T, TransferError> {
    MAX_BYTES.set(max_bytes);
    let result = job();
    MAX_BYTES.set(u64::MAX);
    if IS_EXCEEDED.take() {
        return Err(TransferError::TooLarge(format!(
            "sorting and temporary tables exceed the limit of {max_bytes} bytes"
        )));
    }
    result
}

/// The largest size that a temporary file has had, which counts until this is dropped.
#[derive(Default)]
pub(crate) struct QuotaCharge(u64);

impl QuotaCharge {
    pub fn try_grow_to(&mut self, size_bytes: u64) -> bool {
        let growth_bytes = size_bytes.saturating_sub(self.0);
        if USED_BYTES.get() + growth_bytes > MAX_BYTES.get() {
            IS_EXCEEDED.set(true);
            return false;
        }
        USED_BYTES.set(USED_BYTES.get() + growth_bytes);
        self.0 += growth_bytes;
        true
    }
}

impl Drop for QuotaCharge {
    fn drop(&mut self) {
        USED_BYTES.set(USED_BYTES.get() - self.0);
    }
}

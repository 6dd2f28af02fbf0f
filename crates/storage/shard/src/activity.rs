//! Lets a move find a moment in which a shard runs no SQL request.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use tokio::sync::Notify;

#[derive(Default)]
pub struct Activity {
    running_count: AtomicUsize,
    is_suspended: AtomicBool,
    resume_signal: Notify,
}

/// Counts as a running request until it is dropped.
pub struct RequestGuard<'a>(&'a Activity);

/// New requests wait until it is dropped.
pub struct SuspensionGuard<'a>(&'a Activity);

impl Activity {
    /// Waits during a suspension, unless the request `continues_transaction`, which the move awaits.
    pub async fn begin_request(
        &self,
        continues_transaction: impl Fn() -> bool,
    ) -> RequestGuard<'_> {
        loop {
            let resumption = self.resume_signal.notified();
            self.running_count.fetch_add(1, SeqCst);
            let guard = RequestGuard(self);
            if !self.is_suspended.load(SeqCst) || continues_transaction() {
                return guard;
            }
            drop(guard);
            resumption.await;
        }
    }

    pub fn suspend_requests(&self) -> SuspensionGuard<'_> {
        self.is_suspended.store(true, SeqCst);
        SuspensionGuard(self)
    }

    pub fn has_running_request(&self) -> bool {
        self.running_count.load(SeqCst) > 0
    }
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.0.running_count.fetch_sub(1, SeqCst);
    }
}

impl Drop for SuspensionGuard<'_> {
    fn drop(&mut self) {
        self.0.is_suspended.store(false, SeqCst);
        self.0.resume_signal.notify_waiters();
    }
}

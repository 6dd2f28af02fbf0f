//! Lets a move find a moment in which a shard runs no SQL request.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use tokio::sync::Notify;

#[derive(Default)]
pub struct Activity {
    running_count: AtomicUsize,
    /// Those of `running_count` that continue a transaction.
    continuation_count: AtomicUsize,
    is_suspended: AtomicBool,
    resume_signal: Notify,
}

/// Counts as a running request until it is dropped.
pub struct RequestGuard<'a> {
    activity: &'a Activity,
    continues_transaction: bool,
}

/// New requests wait until it is dropped.
pub struct SuspensionGuard<'a>(&'a Activity);

impl Activity {
    /// Waits during a suspension, unless the request `continues_transaction`, which the move awaits.
    pub async fn begin_request(&self, continues_transaction: bool) -> RequestGuard<'_> {
        loop {
            let resumption = self.resume_signal.notified();
            self.running_count.fetch_add(1, SeqCst);
            self.continuation_count.fetch_add(continues_transaction.into(), SeqCst);
            let guard = RequestGuard { activity: self, continues_transaction };
            if !self.is_suspended.load(SeqCst) || continues_transaction {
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

    /// Any other request can be repeated on the next owner.
    pub fn has_running_continuation(&self) -> bool {
        self.continuation_count.load(SeqCst) > 0
    }

    pub fn has_running_request(&self) -> bool {
        self.running_count.load(SeqCst) > 0
    }
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        self.activity.continuation_count.fetch_sub(self.continues_transaction.into(), SeqCst);
        self.activity.running_count.fetch_sub(1, SeqCst);
    }
}

impl Drop for SuspensionGuard<'_> {
    fn drop(&mut self) {
        self.0.is_suspended.store(false, SeqCst);
        self.0.resume_signal.notify_waiters();
    }
}

//! Lets a move find a moment in which a shard runs no SQL request, and counts the work for placement.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use tokio::sync::Notify;

#[derive(Default)]
pub struct Activity {
    running_count: AtomicUsize,
    /// Those of `running_count` that continue a transaction.
    continuation_count: AtomicUsize,
    is_suspended: AtomicBool,
    is_stopping: AtomicBool,
    resume_signal: Notify,
    request_count: AtomicU64,
    record_bytes: AtomicU64,
}

pub struct Work {
    pub request_count: u64,
    pub record_bytes: u64,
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
    /// Only a suspension evaluates it: otherwise the caller uses `RequestGuard::mark_as_continuation`.
    pub async fn begin_request(
        &self,
        continues_transaction: impl Fn() -> bool,
    ) -> RequestGuard<'_> {
        loop {
            let resumption = self.resume_signal.notified();
            self.running_count.fetch_add(1, SeqCst);
            let mut guard = RequestGuard { activity: self, continues_transaction: false };
            if !self.is_suspended.load(SeqCst) {
                return guard;
            } else if continues_transaction() {
                guard.mark_as_continuation();
                return guard;
            }
            drop(guard);
            resumption.await;
        }
    }

    pub(crate) fn count_request(&self) {
        self.request_count.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_record(&self, record_bytes: u64) {
        self.record_bytes.fetch_add(record_bytes, Relaxed);
    }

    /// Returns that since the last call.
    pub fn take_work(&self) -> Work {
        let [request_count, record_bytes] =
            [&self.request_count, &self.record_bytes].map(|counter| counter.swap(0, Relaxed));
        Work { request_count, record_bytes }
    }

    pub fn suspend_requests(&self) -> SuspensionGuard<'_> {
        self.is_suspended.store(true, SeqCst);
        SuspensionGuard(self)
    }

    /// Call it during a suspension that is certain to end with the shard's stop. Requests that still wait for a lock or
    /// a thread then go to the next owner, so that they begin no transaction.
    pub fn announce_stop(&self) {
        self.is_stopping.store(true, SeqCst);
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(SeqCst)
    }

    /// Any other request can be repeated on the next owner.
    pub fn has_running_continuation(&self) -> bool {
        self.continuation_count.load(SeqCst) > 0
    }

    pub fn has_running_request(&self) -> bool {
        self.running_count.load(SeqCst) > 0
    }
}

impl RequestGuard<'_> {
    /// Call it before the request can end its transaction.
    pub fn mark_as_continuation(&mut self) {
        if !std::mem::replace(&mut self.continues_transaction, true) {
            self.activity.continuation_count.fetch_add(1, SeqCst);
        }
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

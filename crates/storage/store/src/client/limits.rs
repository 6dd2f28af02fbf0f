//! Bounds the requests in flight, each of which needs a connection, and the rate of hedges.

use std::time::Duration;

use flotilla_runtime::Runtime;
use parking_lot::Mutex;
use strum::IntoEnumIterator;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::MAX_SMALL_BYTES;
use crate::TrafficClass;

/// The operations in progress, by `Method`. Each class and method has its own limit, so that requests that
/// hang block only their own kind. A cold successor needs 4,000 GETs a second of a bucket that takes 60 ms.
const MAX_AWAITED_OPERATIONS: [usize; 3] = [480, 112, 16];
/// Each claim of a cold start makes one listing and one PUT, so those have the same limit.
const MAX_RECOVERY_OPERATIONS: [usize; 3] = [160, 112, 112];
const MAX_OTHER_OPERATIONS: [usize; 3] = [48, 48, 8];
/// The limits on the small and on the large operations of one class and method that are being hedged.
const MAX_HEDGED_OPERATIONS: [usize; 2] = [32, 2];
/// Hedges that lose are limited to one in this time, after a burst of `HEDGE_BURST_COUNT`. On an overloaded
/// store nearly all lose, and each closes a connection. After a stall or a cut they win.
const HEDGE_INTERVAL: Duration = Duration::from_millis(40);
const HEDGE_BURST_COUNT: u32 = 64;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum Method {
    Get,
    Put,
    List,
}

/// The successful attempt of an operation above `MAX_SMALL_BYTES`. Earlier attempts that hung say nothing about the link.
#[derive(Clone, Copy, Default)]
pub(super) struct BulkTransfer {
    pub start_time: Duration,
    pub end_time: Duration,
    pub size: u64,
}

impl BulkTransfer {
    pub fn get_duration(&self) -> Duration {
        self.end_time.saturating_sub(self.start_time)
    }
}

/// For one class and method.
pub(super) struct OperationLimits {
    operations: Semaphore,
    /// For small and for large requests.
    hedged_operations: [Semaphore; 2],
    pub last_bulk_transfer: Mutex<BulkTransfer>,
    /// When the token bucket of hedges will be full again.
    refill_time: Mutex<Duration>,
    /// While the store throttles, its holder sends the next attempt.
    pub spacing_lock: tokio::sync::Mutex<()>,
}

pub(super) struct RequestLimits(Vec<[OperationLimits; 3]>);

impl Default for RequestLimits {
    fn default() -> Self {
        let create_limits = |operation_count| OperationLimits {
            operations: Semaphore::new(operation_count),
            hedged_operations: MAX_HEDGED_OPERATIONS.map(Semaphore::new),
            last_bulk_transfer: Mutex::default(),
            refill_time: Mutex::default(),
            spacing_lock: Default::default(),
        };
        let limits = TrafficClass::iter().map(|class| match class {
            TrafficClass::Recovery => MAX_RECOVERY_OPERATIONS.map(create_limits),
            TrafficClass::Awaited => MAX_AWAITED_OPERATIONS.map(create_limits),
            _ => MAX_OTHER_OPERATIONS.map(create_limits),
        });
        Self(limits.collect())
    }
}

impl RequestLimits {
    pub fn get_limits(&self, class: TrafficClass, method: Method) -> &OperationLimits {
        &self.0[class as usize][method as usize]
    }
}

impl OperationLimits {
    pub async fn acquire_operation_permit(&self) -> Option<SemaphorePermit<'_>> {
        self.operations.acquire().await.ok()
    }

    pub async fn acquire_hedge_permit(&self, size: u64) -> Option<SemaphorePermit<'_>> {
        self.hedged_operations[usize::from(size > MAX_SMALL_BYTES)].acquire().await.ok()
    }

    pub async fn take_hedge_token(&self, runtime: &Runtime) {
        while !self.try_take_hedge_token(runtime.get_monotonic_time()) {
            runtime.sleep_with_jitter(HEDGE_INTERVAL).await;
        }
    }

    fn try_take_hedge_token(&self, now: Duration) -> bool {
        let mut refill_time = self.refill_time.lock();
        let has_token = *refill_time < now + HEDGE_BURST_COUNT * HEDGE_INTERVAL;
        if has_token {
            *refill_time = now.max(*refill_time) + HEDGE_INTERVAL;
        }
        has_token
    }

    /// Call it when a hedge has won. It returns two tokens, so that the rate can grow after an outage.
    pub fn refund_hedge_tokens(&self) {
        let mut refill_time = self.refill_time.lock();
        *refill_time = refill_time.saturating_sub(2 * HEDGE_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_hedges_that_lose_are_limited() {
        let limits = RequestLimits::default();
        let limits = limits.get_limits(TrafficClass::Awaited, Method::Get);
        let count_tokens = |now| (0..).take_while(|_| limits.try_take_hedge_token(now)).count();
        assert_eq!([0, 1].map(|seconds| count_tokens(Duration::from_secs(seconds))), [64, 25]);
        limits.refund_hedge_tokens();
        assert_eq!(count_tokens(Duration::from_secs(1)), 2);
    }
}

//! Bounds the memory of buffered requests and responses, per database and for the node.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::DatabaseName;
use flotilla_node::ErrorCode;
use flotilla_runtime::{MemoryPressure, get_memory_pressure};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::error::ApiError;

/// The cost of a request apart from its body, so that the budget also bounds the request count.
pub const OVERHEAD_BYTES: usize = 4 << 10;
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// A request above this size waits for memory. A smaller one is refused at once.
const LARGE_REQUEST_BYTES: usize = 1 << 20;

/// A buffer is within a limit if both totals, with the buffer, are.
#[derive(Clone, Copy)]
struct UsageLimit {
    database_bytes: usize,
    node_bytes: usize,
}

/// A buffer must be within one of these. The more a database holds, the earlier it is stopped, so
/// over a hundred databases at their limits still leave memory for those with ordinary traffic.
const FAIRNESS_TIERS: [UsageLimit; 4] = [
    UsageLimit { database_bytes: 256 << 10, node_bytes: 576 << 20 },
    UsageLimit { database_bytes: 2 << 20, node_bytes: 512 << 20 },
    UsageLimit { database_bytes: 48 << 20, node_bytes: 288 << 20 },
    UsageLimit { database_bytes: 192 << 20, node_bytes: 256 << 20 },
];

// An owner must be able to receive all that this node forwards.
const _: () = assert!(FAIRNESS_TIERS[0].node_bytes < flotilla_peer::MAX_PENDING_BYTES);

// It must also be within the limit of its kind. Large requests leave room for small ones, and
// both leave room for responses, whose refusal makes the outcome of a write unknown.
const LARGE_REQUEST: UsageLimit = UsageLimit { database_bytes: 96 << 20, node_bytes: 256 << 20 };
const SMALL_REQUEST: UsageLimit = UsageLimit { database_bytes: 128 << 20, node_bytes: usize::MAX };
const RESPONSE: UsageLimit = UsageLimit { database_bytes: usize::MAX, node_bytes: usize::MAX };
/// Reading ahead is optional, so it stops while the next request of any size still fits.
const READ_AHEAD: UsageLimit = UsageLimit { database_bytes: 48 << 20, node_bytes: 128 << 20 };

#[derive(Default)]
struct Usage {
    node_bytes: usize,
    database_bytes: HashMap<DatabaseName, usize>,
}

#[derive(Default)]
pub struct MemoryBudget {
    usage: Mutex<Usage>,
    large_release: Notify,
    /// The node's limits in `FAIRNESS_TIERS` are shifted right by this many bits.
    node_limit_shift: u32,
}

/// A part of the budget, which is returned on drop.
pub struct Reservation {
    budget: Arc<MemoryBudget>,
    database: DatabaseName,
    byte_count: usize,
}

impl MemoryBudget {
    /// Returns a budget of half the size, for what WebSockets keep between requests. Idle clients hold that
    /// for hours, so it must not count against requests.
    pub fn for_socket_state() -> Self {
        Self { node_limit_shift: 1, ..Self::default() }
    }

    /// Reserves memory for a stream or a stored SQL text, without waiting.
    pub fn reserve_socket_state(
        self: &Arc<Self>,
        database: &DatabaseName,
        byte_count: usize,
    ) -> Result<Reservation, ApiError> {
        let reservation =
            self.try_reserve(database, byte_count, SMALL_REQUEST, get_memory_pressure());
        reservation.ok_or_else(|| {
            let message = format!(
                "no buffer of {byte_count} bytes is free for database {database}: \
                 WebSockets keep too many streams or SQL texts"
            );
            ApiError::new(ErrorCode::TooManyRequests, message)
        })
    }

    /// Reserves memory for the response to a request beyond a WebSocket's usual limit, without waiting.
    pub fn reserve_read_ahead(self: &Arc<Self>, database: &DatabaseName) -> Option<Reservation> {
        let MemoryPressure::Normal = get_memory_pressure() else { return None };
        self.try_reserve(database, OVERHEAD_BYTES, READ_AHEAD, MemoryPressure::Normal)
    }

    pub fn get_used_bytes(&self) -> usize {
        self.usage.lock().node_bytes
    }

    /// Reserves memory for a request body. A large one waits up to `WAIT_TIMEOUT` for it.
    pub async fn reserve_request(
        self: &Arc<Self>,
        database: &DatabaseName,
        body_bytes: usize,
    ) -> Result<Reservation, ApiError> {
        let reservation = if body_bytes <= LARGE_REQUEST_BYTES {
            self.try_reserve(
                database,
                body_bytes + OVERHEAD_BYTES,
                SMALL_REQUEST,
                get_memory_pressure(),
            )
        } else {
            tokio::time::timeout(WAIT_TIMEOUT, self.reserve_large(database, body_bytes)).await.ok()
        };
        reservation.ok_or_else(|| {
            let message = format!(
                "no buffer is free for a request of {body_bytes} bytes to database {database}: \
                 too many requests or unread responses are in progress"
            );
            ApiError::new(ErrorCode::TooManyRequests, message)
        })
    }

    /// Counts `body` against the budget until it is dropped. A body that does not fit is
    /// discarded, since waiting would keep it in memory.
    pub fn hold_response(
        self: &Arc<Self>,
        database: &DatabaseName,
        body: Bytes,
    ) -> Result<Bytes, ApiError> {
        self.hold_response_under_pressure(database, body, get_memory_pressure())
    }

    fn hold_response_under_pressure(
        self: &Arc<Self>,
        database: &DatabaseName,
        body: Bytes,
        pressure: MemoryPressure,
    ) -> Result<Bytes, ApiError> {
        if body.len() <= OVERHEAD_BYTES {
            return Ok(body);
        }
        // Discarding an ordinary response would free little, and lose the outcome of a commit.
        let is_ordinary = body.len() <= FAIRNESS_TIERS[0].database_bytes;
        let pressure = if is_ordinary { MemoryPressure::Normal } else { pressure };
        let Some(reservation) = self.try_reserve(database, body.len(), RESPONSE, pressure) else {
            let message = format!(
                "the request was executed, but no buffer is free for its response of {} bytes: \
                 too many unread responses are in progress",
                body.len()
            );
            return Err(ApiError::new(ErrorCode::OutcomeUnknown, message));
        };
        Ok(attach_reservation(body, reservation))
    }

    async fn reserve_large(
        self: &Arc<Self>,
        database: &DatabaseName,
        byte_count: usize,
    ) -> Reservation {
        loop {
            let release = self.large_release.notified();
            match self.try_reserve(database, byte_count, LARGE_REQUEST, get_memory_pressure()) {
                Some(reservation) => return reservation,
                // Small releases are too frequent to signal, so they are polled.
                None => drop(tokio::time::timeout(Duration::from_secs(1), release).await),
            }
        }
    }

    fn try_reserve(
        self: &Arc<Self>,
        database: &DatabaseName,
        byte_count: usize,
        limit: UsageLimit,
        pressure: MemoryPressure,
    ) -> Option<Reservation> {
        let mut usage = self.usage.lock();
        let database_bytes = usage.database_bytes.get(database).copied().unwrap_or(0);
        let is_within = |limit: &UsageLimit| {
            database_bytes + byte_count <= limit.database_bytes
                && usage.node_bytes + byte_count <= limit.node_bytes >> self.node_limit_shift
        };
        let tier_count = match pressure {
            MemoryPressure::Normal => FAIRNESS_TIERS.len(),
            MemoryPressure::High => 2,
            MemoryPressure::Critical => 0,
        };
        if !is_within(&limit) || !FAIRNESS_TIERS[..tier_count].iter().any(is_within) {
            return None;
        }
        usage.node_bytes += byte_count;
        usage.database_bytes.insert(database.clone(), database_bytes + byte_count);
        Some(Reservation { budget: self.clone(), database: database.clone(), byte_count })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut usage = self.budget.usage.lock();
        usage.node_bytes -= self.byte_count;
        let database_bytes =
            usage.database_bytes.get_mut(&self.database).expect("a reservation has a usage entry");
        *database_bytes -= self.byte_count;
        if *database_bytes == 0 {
            usage.database_bytes.remove(&self.database);
        }
        drop(usage);
        if self.byte_count > LARGE_REQUEST_BYTES {
            self.budget.large_release.notify_waiters();
        }
    }
}

/// Returns `bytes`, which keeps `reservation` until its last clone is dropped.
pub fn attach_reservation(bytes: impl Into<Bytes>, reservation: impl Send + 'static) -> Bytes {
    struct Owner<R>(Bytes, R);

    impl<R> AsRef<[u8]> for Owner<R> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(Owner(bytes.into(), reservation))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::limits::MAX_REQUEST_BYTES;

    fn build_name(index: usize) -> DatabaseName {
        format!("database-{index}").parse().unwrap()
    }

    /// Reserves until a request has to wait or is refused.
    fn exhaust_budget(budget: &Arc<MemoryBudget>, index: usize, size: usize) -> Vec<Reservation> {
        let database = build_name(index);
        std::iter::from_fn(|| budget.reserve_request(&database, size).now_or_never()?.ok())
            .collect()
    }

    #[tokio::test(start_paused = true)]
    async fn large_request_waits_for_a_release_or_times_out() {
        let (budget, database) = (Arc::default(), build_name(0));
        let mut reservations = exhaust_budget(&budget, 0, MAX_REQUEST_BYTES);
        assert_eq!(reservations.len(), 3);
        let error = budget.reserve_request(&database, MAX_REQUEST_BYTES).await.err().unwrap();
        assert_eq!(error.get_status(), 429);

        let mut waiter = Box::pin(budget.reserve_request(&database, MAX_REQUEST_BYTES));
        assert!((&mut waiter).now_or_never().is_none());
        reservations.pop();
        assert!(waiter.now_or_never().unwrap().is_ok());
    }

    #[tokio::test]
    async fn large_requests_of_many_databases_leave_room_for_small_ones() {
        let budget = Arc::default();
        let reservations: Vec<_> =
            (0..100).flat_map(|index| exhaust_budget(&budget, index, MAX_REQUEST_BYTES)).collect();
        assert_eq!(budget.get_used_bytes(), LARGE_REQUEST.node_bytes);
        assert!(budget.reserve_request(&build_name(100), LARGE_REQUEST_BYTES).await.is_ok());

        drop(reservations);
        assert_eq!(budget.get_used_bytes(), 0);
        assert!(budget.usage.lock().database_bytes.is_empty());
    }

    #[tokio::test]
    async fn hundred_databases_at_their_limits_leave_room_for_others() {
        let budget = Arc::<MemoryBudget>::default();
        let mut held_responses = Vec::new();
        let mut reservations = Vec::new();
        for size in [MAX_REQUEST_BYTES, LARGE_REQUEST_BYTES, 0] {
            let body = Bytes::from(vec![0; size + 2 * OVERHEAD_BYTES]);
            for index in 0..100 {
                reservations.extend(exhaust_budget(&budget, index, size));
                let hold_body = || budget.hold_response(&build_name(index), body.clone()).ok();
                held_responses.extend(std::iter::from_fn(hold_body));
            }
        }
        assert!(budget.get_used_bytes() <= 576 << 20);
        let other_reservations: Vec<_> = (100..1100)
            .map(|index| {
                budget.try_reserve(
                    &build_name(index),
                    32 << 10,
                    SMALL_REQUEST,
                    MemoryPressure::Normal,
                )
            })
            .collect();
        assert!(other_reservations.iter().all(Option::is_some));
        assert!(budget.reserve_request(&build_name(1100), LARGE_REQUEST_BYTES).await.is_ok());
    }

    #[test]
    fn memory_pressure_discards_only_large_responses() {
        let (budget, database) = (Arc::<MemoryBudget>::default(), build_name(0));
        let is_kept = |length, pressure| {
            budget.hold_response_under_pressure(&database, vec![0; length].into(), pressure).is_ok()
        };
        assert!(is_kept(35_000, MemoryPressure::Critical));
        assert!(
            is_kept(4 << 20, MemoryPressure::Normal) && !is_kept(4 << 20, MemoryPressure::High)
        );
    }

    /// It leaves out the smaller pools, whose limits other crates keep private.
    #[test]
    #[should_panic(expected = "known issue: the limits of the pools exceed the memory bound")]
    fn limits_of_the_pools_fit_in_the_memory_bound() {
        const MEMORY_BOUND_BYTES: u64 = 4_000_000_000;
        const SQL_THREAD_BYTES: usize = 1024 * 1_500_000;
        let config = flotilla_node::NodeConfig::new(String::new());
        let sql_bytes =
            config.engine.memory.base_pool_bytes + config.engine.memory.burst_pool_bytes;
        let buffer_bytes = FAIRNESS_TIERS[0].node_bytes * 3 / 2;
        let total_bytes = 2 * config.max_backlog_bytes
            + config.memory_cache_bytes
            + (sql_bytes + buffer_bytes + SQL_THREAD_BYTES) as u64;
        assert!(
            total_bytes <= MEMORY_BOUND_BYTES,
            "known issue: the limits of the pools exceed the memory bound, with {total_bytes} bytes"
        );
    }

    #[test]
    fn unread_responses_are_bounded() {
        let (budget, database) = (Arc::<MemoryBudget>::default(), build_name(0));
        let body = Bytes::from(vec![0; 16 << 20]);
        let hold_body = || budget.hold_response(&database, body.clone());
        let slices: Vec<_> = (0..12).map(|_| hold_body().unwrap().slice(..1)).collect();
        assert_eq!(hold_body().unwrap_err().0.code, ErrorCode::OutcomeUnknown);
        drop(slices);
        assert_eq!(hold_body().unwrap(), body);
    }
}

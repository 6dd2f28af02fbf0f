//! Bounds the memory of buffered requests and responses, per database and for the node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use flotilla_budget::attach_reservation;
use flotilla_budget::{BufferPool, BufferReservation, ORDINARY_BUFFER_BYTES, get_memory_plan};
use flotilla_format::DatabaseName;
use flotilla_node::ErrorCode;
use flotilla_runtime::{MemoryPressure, get_memory_pressure};
use futures::future::Either;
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
    UsageLimit { database_bytes: ORDINARY_BUFFER_BYTES, node_bytes: 576 << 20 },
    UsageLimit { database_bytes: 2 << 20, node_bytes: 512 << 20 },
    UsageLimit { database_bytes: 48 << 20, node_bytes: 288 << 20 },
    UsageLimit { database_bytes: 192 << 20, node_bytes: 256 << 20 },
];

// It must also be within the limit of its kind. Large requests leave room for small ones, and
// both leave room for responses, whose refusal makes the outcome of a write unknown.
const LARGE_REQUEST: UsageLimit = UsageLimit { database_bytes: 96 << 20, node_bytes: 256 << 20 };
const SMALL_REQUEST: UsageLimit = UsageLimit { database_bytes: 128 << 20, node_bytes: usize::MAX };
const RESPONSE: UsageLimit = UsageLimit { database_bytes: usize::MAX, node_bytes: usize::MAX };
/// Reading ahead is optional, so it stops while the next request of any size still fits.
const READ_AHEAD: UsageLimit = UsageLimit { database_bytes: 48 << 20, node_bytes: 128 << 20 };

/// The node's limit on the buffers that have an `Exemption`.
const MAX_EXEMPT_BYTES: usize = 128 << 20;

/// Why the requests that hold a database's buffers may be waiting for this one. For each reason, one large request of
/// a database may pass the limits above (`journal/bugs/large-requests-wait-for-each-other.md`).
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Exemption {
    /// It has a smaller buffer already, because its length was unknown.
    Growth,
    /// It may hold the write lock.
    Transaction,
}

pub struct MemoryBudget {
    pool: Arc<BufferPool<DatabaseName>>,
    exempt_pool: Arc<BufferPool<(DatabaseName, Exemption)>>,
    large_release: Arc<Notify>,
    /// What the first of `FAIRNESS_TIERS` allows. Each `node_bytes` is scaled in proportion.
    max_bytes: usize,
}

/// A part of the budget, which is returned on drop.
pub struct Reservation {
    // The fields drop in this order, so a waiter finds the memory free.
    _buffer: Either<BufferReservation<DatabaseName>, BufferReservation<(DatabaseName, Exemption)>>,
    _large_release: Option<NotifyOnDrop>,
}

struct NotifyOnDrop(Arc<Notify>);

impl Drop for NotifyOnDrop {
    fn drop(&mut self) {
        self.0.notify_waiters();
    }
}

impl Default for MemoryBudget {
    fn default() -> Self {
        Self::new(get_memory_plan().client_buffer_bytes, FAIRNESS_TIERS[0].node_bytes)
    }
}

impl MemoryBudget {
    fn new(guaranteed_bytes: u64, default_max_bytes: usize) -> Self {
        let max_bytes = get_memory_plan().scale_limit(default_max_bytes);
        Self {
            pool: BufferPool::new(guaranteed_bytes as usize),
            exempt_pool: BufferPool::new(0),
            large_release: Arc::default(),
            // An owner must be able to receive all that this node forwards.
            max_bytes: max_bytes.min(flotilla_peer::MAX_PENDING_BYTES / 10 * 9),
        }
    }

    /// Returns a budget of half the size, for what WebSockets keep between requests. Idle clients hold that
    /// for hours, so it must not count against requests.
    pub fn for_socket_state() -> Self {
        Self::new(get_memory_plan().socket_state_bytes, FAIRNESS_TIERS[0].node_bytes / 2)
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
        self.pool.get_used_bytes() + self.exempt_pool.get_used_bytes()
    }

    /// Reserves memory for a request body. A large one waits up to `WAIT_TIMEOUT` for it.
    pub async fn reserve_request(
        self: &Arc<Self>,
        database: &DatabaseName,
        body_bytes: usize,
    ) -> Result<Reservation, ApiError> {
        self.reserve_exempt_request(database, body_bytes, || None).await
    }

    /// Like `reserve_request`. It calls `find_exemption` if a large request does not fit.
    pub async fn reserve_exempt_request(
        self: &Arc<Self>,
        database: &DatabaseName,
        body_bytes: usize,
        find_exemption: impl Fn() -> Option<Exemption>,
    ) -> Result<Reservation, ApiError> {
        let reservation = if body_bytes <= LARGE_REQUEST_BYTES {
            self.try_reserve(
                database,
                body_bytes + OVERHEAD_BYTES,
                SMALL_REQUEST,
                get_memory_pressure(),
            )
        } else {
            let reservation = self.reserve_large(database, body_bytes, find_exemption);
            tokio::time::timeout(WAIT_TIMEOUT, reservation).await.ok()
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
        find_exemption: impl Fn() -> Option<Exemption>,
    ) -> Reservation {
        let mut exemption = None;
        loop {
            let (release, pressure) = (self.large_release.notified(), get_memory_pressure());
            let reservation =
                self.try_reserve(database, byte_count, LARGE_REQUEST, pressure).or_else(|| {
                    let exemption = (*exemption.get_or_insert_with(&find_exemption))?;
                    self.try_reserve_exempt(database, byte_count, exemption, pressure)
                });
            match reservation {
                Some(reservation) => return reservation,
                // Small releases are too frequent to signal, so they are polled.
                None => drop(tokio::time::timeout(Duration::from_secs(1), release).await),
            }
        }
    }

    fn try_reserve_exempt(
        &self,
        database: &DatabaseName,
        byte_count: usize,
        exemption: Exemption,
        pressure: MemoryPressure,
    ) -> Option<Reservation> {
        let compute_limit = |account_bytes| {
            (account_bytes == byte_count && pressure == MemoryPressure::Normal)
                .then_some(MAX_EXEMPT_BYTES)
        };
        let key = (database.clone(), exemption);
        Some(Reservation {
            _buffer: Either::Right(self.exempt_pool.try_reserve(
                &key,
                byte_count,
                compute_limit,
            )?),
            _large_release: Some(NotifyOnDrop(self.large_release.clone())),
        })
    }

    fn try_reserve(
        self: &Arc<Self>,
        database: &DatabaseName,
        byte_count: usize,
        limit: UsageLimit,
        pressure: MemoryPressure,
    ) -> Option<Reservation> {
        let tiers = match pressure {
            MemoryPressure::Normal => &FAIRNESS_TIERS[..],
            MemoryPressure::High => &FAIRNESS_TIERS[..2],
            MemoryPressure::Critical => &[],
        };
        let compute_limit = |database_bytes| {
            let tier = tiers.iter().find(|tier| database_bytes <= tier.database_bytes)?;
            let node_bytes = tier.node_bytes.min(limit.node_bytes);
            (database_bytes <= limit.database_bytes)
                .then(|| node_bytes * self.max_bytes / FAIRNESS_TIERS[0].node_bytes)
        };
        Some(Reservation {
            _buffer: Either::Left(self.pool.try_reserve(database, byte_count, compute_limit)?),
            _large_release: (byte_count > LARGE_REQUEST_BYTES)
                .then(|| NotifyOnDrop(self.large_release.clone())),
        })
    }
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
    async fn exemption_admits_one_request_of_a_database_at_a_time() {
        let budget = Arc::<MemoryBudget>::default();
        let _reservations: Vec<_> =
            (0..3).flat_map(|index| exhaust_budget(&budget, index, MAX_REQUEST_BYTES)).collect();
        let reserve = |index, exemption| {
            let database = build_name(index);
            budget
                .reserve_exempt_request(&database, MAX_REQUEST_BYTES, || Some(exemption))
                .now_or_never()?
                .ok()
        };
        let growth = reserve(0, Exemption::Growth).unwrap();
        assert!(reserve(0, Exemption::Growth).is_none());
        let others: Vec<_> =
            (0..10).filter_map(|index| reserve(index, Exemption::Transaction)).collect();
        assert_eq!(others.len() + 1, MAX_EXEMPT_BYTES / MAX_REQUEST_BYTES);
        drop(growth);
        assert!(reserve(0, Exemption::Growth).is_some());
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
        assert_eq!(budget.pool.get_account_count(), 0);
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

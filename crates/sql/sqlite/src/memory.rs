//! Memory limits per database and per node (journal/tenant-isolation.md).

use std::cmp::Ordering;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use flotilla_budget::{MemoryPool, Priority, get_memory_plan};
use flotilla_runtime::{MemoryPressure, get_memory_pressure, is_memory_exhausted};
use parking_lot::Mutex;

use crate::ScratchSpace;

const MIB: usize = 1 << 20;
/// The use of the burst pool by others, as a divisor of its size, up to which any database may start to grow.
const UNCONTENDED_POOL_DIVISOR: usize = 12;

/// Returns the part of the base pool that a database which would hold `used_bytes` must leave free. So
/// queues are refused before running statements fail, and databases that hold much before those that do not.
fn compute_headroom(pool_bytes: usize, used_bytes: usize, is_for_queue: bool) -> usize {
    match is_for_queue {
        true if used_bytes > 64 << 10 => pool_bytes / 8,
        false if used_bytes > 512 << 10 => pool_bytes / 32,
        true => pool_bytes / 64,
        false => 0,
    }
}

/// A database's first `base_bytes_per_database` come from the base pool and the rest from the burst
/// pool, so databases that exhaust the burst pool leave the base pool to ordinary requests.
#[derive(Clone, Copy, Debug)]
pub struct MemoryLimits {
    pub max_bytes_per_database: usize,
    pub base_bytes_per_database: usize,
    pub base_pool_bytes: usize,
    /// A throttled database gets nothing while more than half of this pool is in use.
    pub burst_pool_bytes: usize,
    /// Extends the burst pool for a database that is not throttled, and that leaves as much free as it holds. So
    /// large transactions, which keep their memory for minutes, cannot take it from smaller requests.
    pub burst_reserve_bytes: usize,
}

impl Default for MemoryLimits {
    fn default() -> Self {
        let plan = get_memory_plan();
        Self {
            max_bytes_per_database: 256 * MIB,
            base_bytes_per_database: 2 * MIB,
            base_pool_bytes: plan.sql_bytes as usize,
            burst_pool_bytes: plan.scale_limit(384 * MIB),
            burst_reserve_bytes: plan.scale_limit(128 * MIB),
        }
    }
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum MemoryLimitError {
    #[error("out of memory: the database's requests need more than {limit_bytes} bytes")]
    Database { limit_bytes: usize },
    #[error(
        "out of memory: the database's requests are limited to {limit_bytes} bytes. It has just passed a \
         limit, so it also gets no more while the node's large requests hold {pool_limit_bytes} bytes"
    )]
    Throttled { limit_bytes: usize, pool_limit_bytes: usize },
    #[error(
        "out of memory: the node's {pool_bytes} bytes for SQL requests of this size are in use; retry later"
    )]
    Node { pool_bytes: usize },
    #[error("out of memory: the node is near its memory bound; retry later")]
    Exhausted,
}

/// The memory of all databases of a node.
pub struct MemoryBudget {
    limits: MemoryLimits,
    base_pool: MemoryPool,
    /// All of it is the process's shared memory.
    burst_pool: MemoryPool,
    scratch_space: Option<Arc<ScratchSpace>>,
}

impl MemoryBudget {
    pub fn new(limits: MemoryLimits) -> Arc<Self> {
        Self::with_scratch_space(limits, None)
    }

    /// Without `scratch_space`, temporary files and uncommitted pages stay in memory.
    pub fn with_scratch_space(
        limits: MemoryLimits,
        scratch_space: Option<Arc<ScratchSpace>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            limits,
            base_pool: MemoryPool::new(limits.base_pool_bytes),
            burst_pool: MemoryPool::new(0),
            scratch_space,
        })
    }

    pub fn create_account(self: &Arc<Self>) -> Arc<MemoryAccount> {
        self.create_account_with_limits(
            self.limits.base_bytes_per_database,
            self.limits.max_bytes_per_database,
        )
    }

    /// Returns an account for memory that belongs to no database. All of it comes from the base pool.
    pub fn create_node_account(self: &Arc<Self>) -> Arc<MemoryAccount> {
        self.create_account_with_limits(usize::MAX, usize::MAX)
    }

    fn create_account_with_limits(
        self: &Arc<Self>,
        max_base_bytes: usize,
        max_bytes: usize,
    ) -> Arc<MemoryAccount> {
        Arc::new(MemoryAccount {
            budget: self.clone(),
            max_base_bytes,
            max_bytes,
            used_bytes: Mutex::new(0),
            scratch_bytes: AtomicU64::new(0),
            is_throttled: AtomicBool::new(false),
            is_contending: AtomicBool::new(false),
            has_new_violation: AtomicBool::new(false),
            has_new_contention: AtomicBool::new(false),
        })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.base_pool.get_used_bytes() + self.burst_pool.get_used_bytes()
    }

    pub fn get_base_bytes(&self) -> usize {
        self.base_pool.get_used_bytes()
    }
}

/// The memory of one database.
pub struct MemoryAccount {
    budget: Arc<MemoryBudget>,
    max_base_bytes: usize,
    max_bytes: usize,
    used_bytes: Mutex<usize>,
    pub(crate) scratch_bytes: AtomicU64,
    is_throttled: AtomicBool,
    /// Whether it is throttled because it has found the burst pool full.
    is_contending: AtomicBool,
    has_new_violation: AtomicBool,
    has_new_contention: AtomicBool,
}

impl MemoryAccount {
    pub fn create_reservation(self: &Arc<Self>) -> Reservation {
        Reservation { account: self.clone(), size_bytes: 0, is_for_queue: false }
    }

    /// Returns a reservation for a request that has yet to run. It cannot take the last part of the base pool,
    /// so a long queue refuses new requests before it fails running statements.
    pub fn create_queue_reservation(self: &Arc<Self>) -> Reservation {
        Reservation { account: self.clone(), size_bytes: 0, is_for_queue: true }
    }

    pub fn get_used_bytes(&self) -> usize {
        *self.used_bytes.lock()
    }

    /// Throttles the database, which has exceeded a limit.
    pub fn record_violation(&self) {
        self.is_throttled.store(true, Relaxed);
        self.has_new_violation.store(true, Relaxed);
    }

    /// Ends the throttling unless there was a violation since the last call.
    pub fn expire_violations(&self) {
        let is_throttled = self.has_new_violation.swap(false, Relaxed);
        self.is_throttled.store(is_throttled, Relaxed);
        self.is_contending.store(self.has_new_contention.swap(false, Relaxed), Relaxed);
    }

    pub fn is_throttled(&self) -> bool {
        self.is_throttled.load(Relaxed)
    }

    pub(crate) fn get_scratch_space(&self) -> Option<&Arc<ScratchSpace>> {
        self.budget.scratch_space.as_ref()
    }

    pub(crate) fn is_burst_pool_contended(&self) -> bool {
        get_memory_pressure() != MemoryPressure::Normal
            || self.budget.burst_pool.get_used_bytes() > self.budget.limits.burst_pool_bytes / 2
    }

    /// Returns whether the database's next request may find no memory, unless its idle streams free theirs.
    pub fn needs_idle_memory(&self) -> bool {
        self.get_statement_cache_limit() == 0
            || self.get_used_bytes() > self.budget.limits.max_bytes_per_database / 2
    }

    /// Returns the size up to which a pooled connection may bring compiled statements. While the burst pool may refuse
    /// the database, they must leave half of its base memory to its requests.
    pub(crate) fn get_statement_cache_limit(&self) -> usize {
        match !self.is_throttled() && !self.is_burst_pool_contended() {
            true => usize::MAX,
            false => (self.max_base_bytes / 2).saturating_sub(self.get_used_bytes()),
        }
    }

    /// Returns the parts of `used_bytes` that belong to the base pool and to the burst pool.
    fn split_usage(&self, used_bytes: usize) -> (usize, usize) {
        let base_bytes = used_bytes.min(self.max_base_bytes);
        (base_bytes, used_bytes - base_bytes)
    }

    fn acquire(
        &self,
        size_bytes: usize,
        is_enforced: bool,
        is_for_queue: bool,
    ) -> Result<(), MemoryLimitError> {
        if is_enforced && is_memory_exhausted() {
            return Err(MemoryLimitError::Exhausted);
        }
        let budget = &self.budget;
        let limits = &budget.limits;
        let mut used_bytes = self.used_bytes.lock();
        let new_used_bytes = used_bytes.saturating_add(size_bytes);
        if is_enforced && new_used_bytes > self.max_bytes {
            return Err(MemoryLimitError::Database { limit_bytes: self.max_bytes });
        }
        let (old_base, old_burst) = self.split_usage(*used_bytes);
        let (new_base, new_burst) = self.split_usage(new_used_bytes);
        let burst_limit = match get_memory_pressure() {
            // Databases that retry together would fill the pool and fail again. Only the largest may grow.
            MemoryPressure::Normal if self.is_contending.load(Relaxed) => {
                let other_bytes = old_burst.max(limits.burst_pool_bytes / UNCONTENDED_POOL_DIVISOR);
                (new_burst + other_bytes).min(limits.burst_pool_bytes / 2)
            }
            MemoryPressure::Normal if self.is_throttled() => limits.burst_pool_bytes / 2,
            MemoryPressure::Normal => {
                limits.burst_pool_bytes + limits.burst_reserve_bytes.saturating_sub(new_burst)
            }
            _ => 0,
        };
        let try_add = |pool: &MemoryPool, increase: usize, limit: usize| {
            increase == 0
                || match is_enforced {
                    true => pool.try_add_bytes(increase, limit, Priority::Low),
                    false => pool.try_add_bytes(increase, usize::MAX, Priority::Essential),
                }
        };
        let headroom_bytes = compute_headroom(limits.base_pool_bytes, new_used_bytes, is_for_queue);
        let base_limit = limits.base_pool_bytes - headroom_bytes;
        if !try_add(&budget.base_pool, new_base - old_base, base_limit) {
            return Err(MemoryLimitError::Node { pool_bytes: base_limit });
        }
        if !try_add(&budget.burst_pool, new_burst - old_burst, burst_limit) {
            budget.base_pool.subtract_bytes(new_base - old_base);
            let (limit_bytes, was_throttled) = (self.max_bytes, self.is_throttled());
            if !was_throttled {
                self.is_contending.store(true, Relaxed);
                self.has_new_contention.store(true, Relaxed);
                self.record_violation();
            }
            return Err(match (burst_limit, was_throttled) {
                (0, _) if limits.burst_pool_bytes > 0 => MemoryLimitError::Exhausted,
                (_, true) => {
                    MemoryLimitError::Throttled { limit_bytes, pool_limit_bytes: burst_limit }
                }
                (_, false) => MemoryLimitError::Node { pool_bytes: burst_limit },
            });
        }
        *used_bytes = new_used_bytes;
        Ok(())
    }

    fn try_move_base_bytes(&self, target: &Self, size_bytes: usize) -> bool {
        // In the order of their addresses, since another thread may move memory the other way.
        let (mut source_bytes, mut target_bytes) =
            match ptr::from_ref(self).cmp(&ptr::from_ref(target)) {
                Ordering::Less => (self.used_bytes.lock(), target.used_bytes.lock()),
                Ordering::Equal => return true,
                Ordering::Greater => {
                    let target_bytes = target.used_bytes.lock();
                    (self.used_bytes.lock(), target_bytes)
                }
            };
        let is_base = *source_bytes <= self.max_base_bytes
            && *target_bytes + size_bytes <= target.max_base_bytes.min(target.max_bytes);
        if is_base {
            *source_bytes -= size_bytes;
            *target_bytes += size_bytes;
        }
        is_base
    }

    fn release(&self, size_bytes: usize) {
        let mut used_bytes = self.used_bytes.lock();
        let (old_base, old_burst) = self.split_usage(*used_bytes);
        *used_bytes -= size_bytes;
        let (new_base, new_burst) = self.split_usage(*used_bytes);
        self.budget.base_pool.subtract_bytes(old_base - new_base);
        if old_burst > 0 {
            self.budget.burst_pool.subtract_bytes(old_burst - new_burst);
        }
    }
}

/// Bytes that count against an account until this value is dropped.
pub struct Reservation {
    account: Arc<MemoryAccount>,
    size_bytes: usize,
    is_for_queue: bool,
}

impl Reservation {
    pub fn get_size(&self) -> usize {
        self.size_bytes
    }

    pub fn get_account(&self) -> &Arc<MemoryAccount> {
        &self.account
    }

    /// Changes the account. The size stays if it is base memory of both, which leaves the node's counters as they
    /// are, and otherwise becomes 0.
    pub(crate) fn move_to_account(&mut self, account: &Arc<MemoryAccount>) {
        let is_moved = Arc::ptr_eq(&self.account.budget, &account.budget)
            && self.account.try_move_base_bytes(account, self.size_bytes);
        if !is_moved {
            self.shrink(0);
        }
        self.account = account.clone();
    }

    /// Changes the size. Shrinking always succeeds.
    pub fn resize(&mut self, size_bytes: usize) -> Result<(), MemoryLimitError> {
        self.set_size(size_bytes, true)
    }

    pub fn shrink(&mut self, size_bytes: usize) {
        if size_bytes < self.size_bytes {
            self.account.release(self.size_bytes - size_bytes);
            self.size_bytes = size_bytes;
        }
    }

    pub(crate) fn set_size(
        &mut self,
        size_bytes: usize,
        is_enforced: bool,
    ) -> Result<(), MemoryLimitError> {
        if size_bytes > self.size_bytes {
            let result =
                self.account.acquire(size_bytes - self.size_bytes, is_enforced, self.is_for_queue);
            // If the penalty's own error renewed it, a client that retries would never succeed.
            if matches!(
                result,
                Err(MemoryLimitError::Database { .. } | MemoryLimitError::Node { .. })
            ) {
                self.account.record_violation();
            }
            result?;
            self.size_bytes = size_bytes;
        }
        self.shrink(size_bytes);
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queued_requests_leave_memory_to_running_statements() {
        let budget = MemoryBudget::new(MemoryLimits::default());
        let reserve_for_queue = || {
            let mut reservation = budget.create_account().create_queue_reservation();
            reservation.resize(MIB).ok().map(|()| reservation)
        };
        let queue: Vec<_> = std::iter::from_fn(reserve_for_queue).collect();
        assert_eq!(queue.len(), 448);
        budget.create_account().create_reservation().resize(2 * MIB).unwrap();
    }

    #[test]
    fn retries_do_not_renew_the_throttling() {
        let account = MemoryBudget::new(MemoryLimits::default()).create_account();
        assert!(account.create_reservation().resize(300 * MIB).is_err());
        for _ in 0..2 {
            assert!(account.create_reservation().resize(210 * MIB).is_err());
            account.expire_violations();
        }
        account.create_reservation().resize(210 * MIB).unwrap();
    }

    #[test]
    fn databases_that_retry_together_succeed_in_turn() {
        let budget = MemoryBudget::new(MemoryLimits::default());
        // Each grows by 1 MiB a step to 160 MiB, and starts again 20 steps after a failure.
        let mut requests: Vec<_> =
            (0..12).map(|_| (budget.create_account().create_reservation(), 0)).collect();
        for step in 0..5000 {
            requests.retain_mut(|(reservation, start_step)| {
                if step >= *start_step && reservation.resize(reservation.get_size() + MIB).is_err()
                {
                    reservation.shrink(0);
                    *start_step = step + 20;
                }
                reservation.get_size() < 160 * MIB
            });
        }
        assert_eq!(requests.len(), 0);
    }

    #[test]
    fn two_large_transactions_leave_burst_memory_to_others() {
        let budget = MemoryBudget::new(MemoryLimits::default());
        let mut reservations = [(); 3].map(|()| budget.create_account().create_reservation());
        for reservation in &mut reservations[..2] {
            while reservation.get_size() < 194 * MIB
                && reservation.resize(reservation.get_size() + MIB).is_ok()
            {}
        }
        reservations[2].resize(4 * MIB).unwrap();
        assert!(reservations[0].resize(195 * MIB).is_err());
        reservations[2].resize(66 * MIB).unwrap();
        assert!(reservations[2].resize(67 * MIB).is_err());
        budget.create_account().create_reservation().resize(34 * MIB).unwrap();
    }

    #[test]
    fn other_violations_do_not_renew_the_penalty_for_a_full_pool() {
        let budget = MemoryBudget::new(MemoryLimits::default());
        let mut other_reservation = budget.create_account().create_reservation();
        other_reservation.resize(250 * MIB).unwrap();
        let account = budget.create_account();
        assert!(account.create_reservation().resize(200 * MIB).is_err());
        other_reservation.shrink(50 * MIB);
        for _ in 0..2 {
            assert!(account.create_reservation().resize(4 * MIB).is_err());
            account.record_violation();
            account.expire_violations();
        }
        account.create_reservation().resize(4 * MIB).unwrap();
    }

    #[test]
    fn databases_that_fill_the_base_pool_leave_memory_to_one_that_holds_none() {
        let budget = MemoryBudget::new(MemoryLimits::default());
        let reserve_for_stream = || {
            let mut reservation = budget.create_account().create_reservation();
            reservation.resize(MIB).ok().map(|()| reservation)
        };
        let _streams: Vec<_> = std::iter::from_fn(reserve_for_stream).collect();
        let account = budget.create_account();
        let mut request = account.create_queue_reservation();
        request.resize(32 << 10).unwrap();
        account.create_reservation().resize(400 << 10).unwrap();
    }
}

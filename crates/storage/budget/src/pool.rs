//! The counter of every limit on memory. Each user has its own pool and its own rule for admission, so that no request
//! waits for memory that its own earlier stage holds (`journal/memory-plan.md`).

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

/// This fraction of the shared memory is left to `Priority::Ordinary`.
const RESERVE_DIVISOR: isize = 8;

/// Unlimited until `MemoryPlan::install`, as in the simulator, whose nodes are in one process.
pub(crate) static SHARED_MEMORY: SharedMemory = SharedMemory::new(isize::MAX);

/// What all pools of the process use beyond their guaranteed sizes.
pub(crate) struct SharedMemory {
    pub capacity_bytes: AtomicIsize,
    /// Signed, because two threads can apply their changes in the opposite order of their pool's.
    pub used_bytes: AtomicIsize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// Only the pool's own limit applies.
    Essential,
    /// For a database that holds no more than ordinary requests need.
    Ordinary,
    Low,
}

pub struct MemoryPool {
    guaranteed_bytes: usize,
    used_bytes: AtomicUsize,
    shared: &'static SharedMemory,
}

impl SharedMemory {
    const fn new(capacity_bytes: isize) -> Self {
        Self { capacity_bytes: AtomicIsize::new(capacity_bytes), used_bytes: AtomicIsize::new(0) }
    }

    fn get_limit(&self, priority: Priority) -> isize {
        let capacity_bytes = self.capacity_bytes.load(SeqCst);
        match priority {
            Priority::Essential => isize::MAX,
            Priority::Ordinary => capacity_bytes,
            Priority::Low => capacity_bytes - capacity_bytes / RESERVE_DIVISOR,
        }
    }
}

impl MemoryPool {
    /// Returns a pool whose use beyond `guaranteed_bytes` counts against the process's shared memory.
    pub fn new(guaranteed_bytes: usize) -> Self {
        Self { guaranteed_bytes, used_bytes: AtomicUsize::new(0), shared: &SHARED_MEMORY }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(SeqCst)
    }

    /// Adds `size_bytes`, unless the pool would then pass `limit_bytes`, or the shared memory lacks them.
    pub fn try_add_bytes(&self, size_bytes: usize, limit_bytes: usize, priority: Priority) -> bool {
        let add = |used: usize| used.checked_add(size_bytes).filter(|&sum| sum <= limit_bytes);
        let Ok(old_bytes) = self.used_bytes.try_update(SeqCst, SeqCst, add) else { return false };
        let shared_bytes = self.update_shared_memory(old_bytes, old_bytes + size_bytes);
        let is_added = shared_bytes.is_none_or(|bytes| bytes <= self.shared.get_limit(priority));
        if !is_added {
            self.subtract_bytes(size_bytes);
        }
        is_added
    }

    /// Adds `size_bytes` that cannot be refused, whatever the limits.
    pub fn force_add_bytes(&self, size_bytes: usize) {
        let old_bytes = self.used_bytes.fetch_add(size_bytes, SeqCst);
        self.update_shared_memory(old_bytes, old_bytes + size_bytes);
    }

    /// For a pool that counts a sum of others, whatever the limits.
    pub(crate) fn set_used_bytes(&self, size_bytes: usize) {
        self.update_shared_memory(self.used_bytes.swap(size_bytes, SeqCst), size_bytes);
    }

    pub fn subtract_bytes(&self, size_bytes: usize) {
        let old_bytes = self.used_bytes.fetch_sub(size_bytes, SeqCst);
        self.update_shared_memory(old_bytes, old_bytes - size_bytes);
    }

    /// Returns the new use of the shared memory, if this pool's part has changed.
    fn update_shared_memory(&self, old_bytes: usize, new_bytes: usize) -> Option<isize> {
        let get_excess = |bytes: usize| bytes.saturating_sub(self.guaranteed_bytes) as isize;
        let change = get_excess(new_bytes) - get_excess(old_bytes);
        (change != 0).then(|| self.shared.used_bytes.fetch_add(change, SeqCst) + change)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pools(shared: &'static SharedMemory) -> [MemoryPool; 2] {
        [(); 2].map(|()| MemoryPool { shared, ..MemoryPool::new(100) })
    }

    fn fill_pool(pool: &MemoryPool, limit_bytes: usize, priority: Priority) -> usize {
        while pool.try_add_bytes(1, limit_bytes, priority) {}
        pool.get_used_bytes()
    }

    #[test]
    fn full_pool_leaves_others_their_guarantee_and_the_reserve() {
        static SHARED: SharedMemory = SharedMemory::new(800);
        let [first, second] = create_pools(&SHARED);
        assert_eq!(fill_pool(&first, 300, Priority::Low), 300);
        assert_eq!(fill_pool(&first, usize::MAX, Priority::Low), 800);
        assert_eq!(fill_pool(&second, usize::MAX, Priority::Low), 100);
        assert_eq!(fill_pool(&second, usize::MAX, Priority::Ordinary), 200);
        first.subtract_bytes(750);
        assert_eq!(fill_pool(&second, usize::MAX, Priority::Ordinary), 900);
        first.force_add_bytes(5000);
        second.subtract_bytes(900);
        assert_eq!(fill_pool(&second, usize::MAX, Priority::Ordinary), 100);
    }

    #[test]
    fn concurrent_changes_return_all_shared_memory() {
        static SHARED: SharedMemory = SharedMemory::new(80);
        let pools = create_pools(&SHARED);
        std::thread::scope(|scope| {
            for (index, pool) in pools.iter().cycle().take(8).enumerate() {
                scope.spawn(move || {
                    for size_bytes in (index..20_000).map(|count| count % 150) {
                        if pool.try_add_bytes(size_bytes, 170, Priority::Ordinary) {
                            pool.subtract_bytes(size_bytes);
                        }
                    }
                });
            }
        });
        assert_eq!(pools.map(|pool| pool.get_used_bytes()), [0, 0]);
        assert_eq!(SHARED.used_bytes.load(SeqCst), 0);
    }
}

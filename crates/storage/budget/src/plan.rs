//! Divides a node's memory among its pools (`journal/memory-plan.md`).

use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;

use crate::pool::SHARED_MEMORY;

const MIB: u64 = 1 << 20;
const DEFAULT_MEMORY_BYTES: u64 = 4_000_000_000;
/// Below it, the client buffers would not hold the largest request beside others.
const MIN_MEMORY_BYTES: u64 = 2_000_000_000;
/// This fraction is left to what no pool counts: code, threads, connections and the allocator's free pages.
const MARGIN_DIVISOR: u64 = 6;

/// The sizes that follow from units of work, and not from `--memory`.
pub mod fixed {
    pub const SNAPSHOT_BUFFER_BYTES: usize = 96 << 20;
    pub const MERGE_BYTES: usize = 48 << 20;
    pub const LARGE_COMMIT_BYTES: usize = 144 << 20;
    pub const KEYED_OUTCOME_BYTES: usize = 32 << 20;
    /// The buffers of imports and exports, and the base of their heap.
    pub const TRANSFER_BYTES: usize = (256 + 160) << 20;

    pub(super) const TOTAL_BYTES: usize = SNAPSHOT_BUFFER_BYTES
        + MERGE_BYTES
        + LARGE_COMMIT_BYTES
        + KEYED_OUTCOME_BYTES
        + TRANSFER_BYTES;
}

/// What an operator has set.
#[derive(Clone, Copy, Default)]
pub struct MemoryOptions {
    pub memory_bytes: Option<u64>,
    pub backlog_bytes: Option<u64>,
    pub page_cache_bytes: Option<u64>,
}

/// The guaranteed size of each pool. With `fixed`, `shared_bytes` and the margin they add up to `bound_bytes`.
#[derive(Clone, Copy, Debug)]
pub struct MemoryPlan {
    /// The limit on the resident size.
    pub bound_bytes: u64,
    pub backlog_bytes: u64,
    pub page_cache_bytes: u64,
    pub sql_bytes: u64,
    pub client_buffer_bytes: u64,
    pub socket_state_bytes: u64,
    pub forwarded_body_bytes: u64,
    /// For what those pools use beyond their guarantees, large SQL requests and takeovers.
    pub shared_bytes: u64,
    /// Of the memory from which the sizes are scaled.
    scalable_bytes: u64,
}

static INSTALLED_PLAN: OnceLock<MemoryPlan> = OnceLock::new();

/// Returns the plan of this process, or the default one.
pub fn get_memory_plan() -> MemoryPlan {
    INSTALLED_PLAN.get().copied().unwrap_or_default()
}

/// Returns what remains of `memory_bytes` after the margin and the fixed sizes.
fn compute_scalable_bytes(memory_bytes: u64) -> u64 {
    memory_bytes - memory_bytes / MARGIN_DIVISOR - fixed::TOTAL_BYTES as u64
}

fn scale_size(default_bytes: u64, scalable_bytes: u64) -> u64 {
    let product = u128::from(default_bytes) * u128::from(scalable_bytes);
    (product / u128::from(compute_scalable_bytes(DEFAULT_MEMORY_BYTES))) as u64
}

impl Default for MemoryPlan {
    fn default() -> Self {
        Self::new(MemoryOptions::default()).expect("the default sizes fit in the default memory")
    }
}

impl MemoryPlan {
    /// Without `memory_bytes`, the bound rises by twice the amount by which the other options exceed their defaults.
    pub fn new(options: MemoryOptions) -> Result<Self, String> {
        let memory_bytes = options.memory_bytes.unwrap_or(DEFAULT_MEMORY_BYTES);
        if memory_bytes < MIN_MEMORY_BYTES {
            return Err(format!("--memory must be at least 2GB, but is {memory_bytes} bytes"));
        }
        let scalable_bytes = compute_scalable_bytes(memory_bytes);
        let scale = |default_mib: u64| scale_size(default_mib * MIB, scalable_bytes);
        let backlog_bytes = options.backlog_bytes.unwrap_or(scale(768));
        let page_cache_bytes = options.page_cache_bytes.unwrap_or(scale(256));
        let excess_bytes = (backlog_bytes.saturating_sub(scale(768)))
            .saturating_add(page_cache_bytes.saturating_sub(scale(256)));
        let bound_bytes = options
            .memory_bytes
            .unwrap_or(memory_bytes.saturating_add(excess_bytes.saturating_mul(2)));
        let mut plan = Self {
            bound_bytes,
            backlog_bytes,
            page_cache_bytes,
            sql_bytes: scale(512),
            client_buffer_bytes: scale(128),
            socket_state_bytes: scale(32),
            forwarded_body_bytes: scale(32),
            shared_bytes: 0,
            scalable_bytes,
        };
        plan.shared_bytes =
            compute_scalable_bytes(bound_bytes).saturating_sub(plan.sum_scaled_sizes());
        if plan.shared_bytes < scale(256) {
            return Err(format!(
                "--max-backlog ({backlog_bytes} bytes) and --memory-cache ({page_cache_bytes} bytes) leave too \
                 little of --memory ({bound_bytes} bytes) for requests; lower them or raise --memory"
            ));
        }
        let pool_bytes = plan.sum_scaled_sizes() + fixed::TOTAL_BYTES as u64;
        assert_eq!(pool_bytes, bound_bytes - bound_bytes / MARGIN_DIVISOR, "the pools must add up");
        Ok(plan)
    }

    /// Applies the plan to the process. Call it once, before any pool is created.
    pub fn install(self) {
        INSTALLED_PLAN.set(self).expect("the process has no memory plan yet");
        SHARED_MEMORY
            .capacity_bytes
            .store(self.shared_bytes.try_into().unwrap_or(isize::MAX), SeqCst);
    }

    /// Converts a limit for the default memory.
    pub fn scale_limit(&self, default_bytes: usize) -> usize {
        scale_size(default_bytes as u64, self.scalable_bytes) as usize
    }

    fn sum_scaled_sizes(&self) -> u64 {
        let Self { backlog_bytes, page_cache_bytes, sql_bytes, shared_bytes, .. } = *self;
        let buffer_bytes =
            self.client_buffer_bytes + self.socket_state_bytes + self.forwarded_body_bytes;
        [backlog_bytes, page_cache_bytes, sql_bytes, buffer_bytes, shared_bytes]
            .into_iter()
            .fold(0, u64::saturating_add)
    }
}

/// Returns what the pools use beyond their guarantees.
pub(crate) fn get_shared_memory_bytes() -> usize {
    SHARED_MEMORY.used_bytes.load(SeqCst).max(0) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    fn create_plan(
        memory_bytes: Option<u64>,
        backlog_bytes: Option<u64>,
    ) -> Result<MemoryPlan, String> {
        MemoryPlan::new(MemoryOptions { memory_bytes, backlog_bytes, page_cache_bytes: None })
    }

    #[test]
    fn default_plan_has_the_documented_sizes() {
        let plan = MemoryPlan::default();
        let sizes = [plan.backlog_bytes, plan.page_cache_bytes, plan.sql_bytes, plan.shared_bytes];
        assert_eq!(
            (plan.bound_bytes, sizes.map(|bytes| bytes / MIB)),
            (4 * GB, [768, 256, 512, 714])
        );
        assert_eq!(plan.scale_limit(576 << 20), 576 << 20);
    }

    #[test]
    fn each_memory_size_has_shared_memory_for_a_full_takeover() {
        for memory_bytes in [2 * GB, 3 * GB, 16 * GB, 1000 * GB, u64::MAX] {
            let plan = create_plan(Some(memory_bytes), None).unwrap();
            assert_eq!(plan.bound_bytes, memory_bytes);
            assert!(plan.shared_bytes > plan.backlog_bytes / 3 * 2, "{plan:?}");
        }
    }

    #[test]
    fn large_backlog_raises_the_default_bound_but_must_fit_in_a_given_one() {
        let backlog_bytes = Some(2816 * MIB);
        assert_eq!(create_plan(None, backlog_bytes).unwrap().bound_bytes, 4 * GB + 4096 * MIB);
        assert!(create_plan(Some(4 * GB), backlog_bytes).unwrap_err().contains("raise --memory"));
        assert!(create_plan(None, Some(u64::MAX)).is_err());
        assert!(create_plan(Some(GB), None).unwrap_err().contains("at least 2GB"));
    }
}

//! It installs a memory plan, and therefore has a process of its own.

use flotilla_budget::{Demand, MemoryPlan, MemoryPool, Priority, WriteBudget};

#[test]
#[should_panic(expected = "known issue: a takeover exceeds the shared memory")]
fn takeover_stays_within_the_shared_memory() {
    let plan = MemoryPlan::default();
    plan.install();
    let (other_pool, budget) = (MemoryPool::new(0), WriteBudget::new(plan.backlog_bytes));
    assert!(other_pool.try_add_bytes(plan.shared_bytes as usize, usize::MAX, Priority::Ordinary));
    let claim = budget.create_account().try_admit(Demand::Claim(256 << 20));
    let used_bytes =
        other_pool.get_used_bytes() as u64 + claim.expect("a takeover never waits").get_bytes();
    assert!(used_bytes <= plan.shared_bytes, "known issue: a takeover exceeds the shared memory");
}

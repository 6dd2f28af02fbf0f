//! These tests install a memory plan, and therefore have a process of their own.

use std::sync::LazyLock;

use flotilla_budget::{Demand, Kind, MemoryPlan, MemoryPool, Priority, WriteBudget};
use parking_lot::Mutex;

const MIB: u64 = 1 << 20;

/// Its holder has the shared memory.
static PLAN: LazyLock<Mutex<MemoryPlan>> = LazyLock::new(|| {
    MemoryPlan::default().install();
    MemoryPlan::default().into()
});

/// Other pools have all shared memory but one byte. Returns whether that byte is still free after the claim.
fn is_within_shared_memory(page_mib: u64, record_mib: u64, claim_mib: u64) -> bool {
    let plan = PLAN.lock();
    let (other_pool, budget) = (MemoryPool::new(0), WriteBudget::new(plan.backlog_bytes));
    let add_bytes = |bytes| other_pool.try_add_bytes(bytes, usize::MAX, Priority::Ordinary);
    assert!(add_bytes(plan.shared_bytes as usize - 1));
    let account = budget.create_account();
    let _pages = account.force_charge(Kind::Pages, page_mib * MIB);
    let _records = account.force_charge(Kind::Records, record_mib * MIB);
    let claim = budget.create_account().try_admit(Demand::Claim(claim_mib * MIB));
    assert!(claim.is_some(), "a takeover never waits");
    let is_added = add_bytes(1);
    other_pool.subtract_bytes(other_pool.get_used_bytes());
    is_added
}

#[test]
fn takeover_stays_within_the_shared_memory() {
    // Both nodes are full of rows that do not compress.
    assert!(is_within_shared_memory(360, 360, 360));
}

#[test]
#[should_panic(expected = "known issue: a takeover exceeds the shared memory")]
fn takeover_between_full_nodes_of_compressible_rows_stays_within_the_shared_memory() {
    assert!(
        is_within_shared_memory(512, 208, 512),
        "known issue: a takeover exceeds the shared memory"
    );
}

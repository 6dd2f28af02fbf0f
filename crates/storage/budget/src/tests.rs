use std::sync::Arc;

use tokio::sync::oneshot::Receiver;
use tokio::sync::oneshot::error::TryRecvError;

use crate::budget::{MAX_WAITER_COUNT, MAX_WAITING_COMMIT_COUNT};
use crate::{Account, Admission, Charge, Demand, Kind, WriteBudget};

const MIB: u64 = 1 << 20;
const MAX_BYTES: u64 = 768 * MIB;

fn fill_account(account: &Arc<Account>, commit_bytes: u64) -> Vec<Charge> {
    std::iter::from_fn(|| account.try_admit(Demand::Commit(commit_bytes))).collect()
}

fn queue_demand(account: &Arc<Account>, demand: Demand) -> Receiver<Charge> {
    match account.request_admission(demand) {
        Admission::Granted(_) => panic!("{demand:?} was granted at once"),
        Admission::Queued(receiver) => receiver,
    }
}

#[test]
fn a_heavy_account_leaves_capacity_for_all_that_use_less() {
    let budget = WriteBudget::new(MAX_BYTES);
    let [heavy, medium] = [(); 2].map(|()| budget.create_account());
    let _medium_charge = medium.force_charge(Kind::Pages, 50 * MIB);
    let charges = fill_account(&heavy, 60 * MIB);
    assert_eq!(charges.len(), 4);
    assert!(medium.try_admit(Demand::Write).is_some());
    assert!(medium.try_admit(Demand::Commit(MIB)).is_some());
}

#[test]
fn many_heavy_accounts_leave_the_reserve_to_small_ones() {
    let budget = WriteBudget::new(MAX_BYTES);
    let charges: Vec<_> = (0..1000).map(|_| fill_account(&budget.create_account(), MIB)).collect();
    assert!(budget.get_used_bytes() <= MAX_BYTES / 8 * 7);
    let small = budget.create_account();
    assert!(small.try_admit(Demand::Write).is_some());
    assert!(small.try_admit(Demand::Commit(64 << 10)).is_some());
    drop(charges);
    assert_eq!(budget.get_used_bytes(), 0);
}

#[test]
fn concurrent_commits_never_pass_the_limit() {
    let budget = WriteBudget::new(MAX_BYTES);
    let fill_budget = || -> Vec<_> {
        std::iter::from_fn(|| budget.create_account().try_admit(Demand::Commit(64 << 10))).collect()
    };
    let charges =
        std::thread::scope(|scope| [(); 4].map(|()| scope.spawn(fill_budget)).map(|t| t.join()));
    assert_eq!(budget.get_used_bytes(), MAX_BYTES);
    drop(charges);
    assert_eq!(budget.get_used_bytes(), 0);
}

#[test]
fn a_commit_above_the_limit_is_admitted_only_into_a_nearly_empty_budget() {
    let budget = WriteBudget::new(MAX_BYTES);
    let other_charge = budget.create_account().force_charge(Kind::Pages, 100 * MIB);
    let account = budget.create_account();
    let mut receiver = queue_demand(&account, Demand::Commit(2 * MAX_BYTES));
    assert_eq!(budget.get_shortage_bytes(), 4 * MIB);
    drop(other_charge);
    budget.admit_waiters();
    assert_eq!(receiver.try_recv().map(|charge| charge.get_bytes()), Ok(2 * MAX_BYTES));
}

#[test]
fn waiters_are_admitted_in_order_but_not_behind_a_larger_account() {
    let budget = WriteBudget::new(MAX_BYTES);
    let [heavy, first, second] = [(); 3].map(|()| budget.create_account());
    let mut heavy_charge = heavy.force_charge(Kind::Pages, MAX_BYTES);
    let mut receivers =
        [&heavy, &first, &second].map(|account| queue_demand(account, Demand::Commit(4096)));
    heavy_charge.shrink_to(MAX_BYTES - 4096);
    budget.admit_waiters();
    let results = receivers.each_mut().map(|receiver| receiver.try_recv());
    assert_eq!(results.each_ref().map(Result::is_ok), [false, true, false]);
}

#[test]
fn a_full_queue_displaces_the_writes_of_the_largest_account() {
    let budget = WriteBudget::new(MAX_BYTES);
    let [heavy, light] = [(); 2].map(|()| budget.create_account());
    let _charge = heavy.force_charge(Kind::Pages, MAX_BYTES);
    let mut receivers: Vec<_> =
        (0..MAX_WAITER_COUNT).map(|_| queue_demand(&heavy, Demand::Write)).collect();
    let mut light_receiver = queue_demand(&light, Demand::Write);
    assert_eq!(light_receiver.try_recv().err(), Some(TryRecvError::Empty));
    assert_eq!(receivers[0].try_recv().err(), Some(TryRecvError::Empty));
    assert_eq!(receivers[MAX_WAITER_COUNT - 1].try_recv().err(), Some(TryRecvError::Closed));
    heavy.cancel_waiters();
    assert_eq!(receivers[0].try_recv().err(), Some(TryRecvError::Closed));
    assert_eq!(light_receiver.try_recv().err(), Some(TryRecvError::Empty));
}

#[test]
fn claims_and_commits_have_separate_limits() {
    let budget = WriteBudget::new(MAX_BYTES);
    let [own, inherited] = [(); 2].map(|()| budget.create_account());
    let own_charge = own.force_charge(Kind::Pages, MAX_BYTES);
    let mut claims: Vec<_> =
        std::iter::from_fn(|| inherited.try_admit(Demand::Claim(64 * MIB))).collect();
    assert_eq!(claims.len(), 8);
    let mut receiver = queue_demand(&inherited, Demand::Claim(MIB));
    claims.pop();
    budget.admit_waiters();
    assert_eq!(receiver.try_recv().map(|charge| charge.get_bytes()), Ok(MIB));
    assert!(own.try_admit(Demand::Write).is_none());
    drop(own_charge);
    assert_eq!(budget.get_share_bytes(), WriteBudget::new(MAX_BYTES).get_share_bytes());
    assert!(!budget.has_capacity_for_move());
    claims.truncate(3);
    assert!(budget.has_capacity_for_move());
}

#[test]
fn a_node_at_its_limit_has_capacity_after_a_takeover_up_to_the_ceiling() {
    let budget = WriteBudget::new(MAX_BYTES);
    let [own, inherited, claimed] = [(); 3].map(|()| budget.create_account());
    let _own_charge = own.force_charge(Kind::Pages, MAX_BYTES);
    assert!(claimed.try_admit(Demand::Write).is_none());
    assert!(inherited.try_admit(Demand::Claim(1)).is_some());
    let _first_charge = inherited.force_charge(Kind::Inherited, MAX_BYTES / 2);
    assert!(claimed.try_admit(Demand::Write).is_some());
    let _second_charge = inherited.force_charge(Kind::Inherited, MAX_BYTES / 2);
    assert!(claimed.try_admit(Demand::Write).is_none());
    assert!(inherited.try_admit(Demand::Claim(1)).is_none());
}

#[test]
fn a_busy_database_continues_after_a_takeover_by_a_node_at_its_limit() {
    let budget = WriteBudget::new(MAX_BYTES);
    let [own, inherited, claimed] = [(); 3].map(|()| budget.create_account());
    let _own_charge = own.force_charge(Kind::Pages, MAX_BYTES);
    let _inherited_charge = inherited.force_charge(Kind::Inherited, 400 * MIB);
    let _claimed_charge = claimed.force_charge(Kind::Pages, 10 * MIB);
    assert!(claimed.try_admit(Demand::Write).is_some());
    assert!(claimed.try_admit(Demand::Commit(MIB)).is_none());
    let _charges = fill_account(&claimed, 64 << 10);
    assert_eq!(claimed.get_used_bytes(), 25 * MIB);
    assert!(own.try_admit(Demand::Write).is_none());
}

#[test]
fn a_successor_replays_512_mib_and_what_commits_leave_and_admits_small_writes() {
    for (own_mib, expected_count) in [(0, 1184), (500, 684), (672, 512)] {
        let budget = WriteBudget::new(MAX_BYTES);
        let _own_charge = budget.create_account().force_charge(Kind::Pages, own_mib * MIB);
        let claims: Vec<_> =
            std::iter::from_fn(|| budget.create_account().try_extend_claim(MIB)).collect();
        assert_eq!(claims.len(), expected_count);
        assert!(budget.create_account().try_admit(Demand::Write).is_some());
        let _charges: Vec<_> =
            (0..100).map(|_| fill_account(&budget.create_account(), 64 << 10)).collect();
        assert!(budget.get_used_bytes() <= MAX_BYTES);
        assert!(budget.get_used_bytes() + claims.len() as u64 * MIB <= MAX_BYTES / 3 * 5);
    }
}

#[test]
fn claims_use_the_memory_of_records_that_are_only_in_the_store() {
    for (resident_mib, expected_count) in [(0, 848), (100, 748), (336, 512)] {
        let budget = WriteBudget::new(MAX_BYTES);
        let own = budget.create_account();
        let _charges = [Kind::Pages, Kind::Records].map(|kind| own.force_charge(kind, 336 * MIB));
        budget.set_resident_record_bytes(resident_mib * MIB);
        let claims: Vec<_> =
            std::iter::from_fn(|| budget.create_account().try_extend_claim(MIB)).collect();
        assert_eq!(claims.len(), expected_count);
        assert!(budget.create_account().try_admit(Demand::Write).is_some());
    }
}

#[test]
fn a_full_budget_of_compressible_commits_replays_within_the_inherited_limit() {
    let budget = WriteBudget::new(MAX_BYTES);
    let (account, mut charges) = (budget.create_account(), Vec::new());
    while budget.create_account().try_admit(Demand::Write).is_some() {
        let reservation = account.force_charge(Kind::Reserved, 0);
        let pages = account.force_charge(Kind::Pages, MIB);
        let record_bytes = budget.compute_min_record_bytes(MIB, 0, &reservation);
        charges.push((pages, account.force_charge(Kind::Records, record_bytes)));
    }
    assert_eq!(charges.len() as u64 * MIB, budget.get_max_inherited_bytes());
}

#[test]
fn a_pause_stops_writes_but_not_commits_or_claims() {
    let budget = WriteBudget::new(MAX_BYTES);
    let account = budget.create_account();
    budget.set_paused(true);
    let mut receiver = queue_demand(&account, Demand::Write);
    assert!(account.try_admit(Demand::Commit(1)).is_some());
    assert!(account.try_admit(Demand::Claim(1)).is_some());
    budget.set_paused(false);
    budget.admit_waiters();
    assert!(receiver.try_recv().is_ok());
}

#[test]
fn a_split_moves_bytes_and_forces_the_missing_ones() {
    let budget = WriteBudget::new(MAX_BYTES);
    let account = budget.create_account();
    let mut reserved = account.try_admit(Demand::Commit(100)).expect("the budget is empty");
    let pages = reserved.split_off(Kind::Pages, 60);
    assert_eq!((reserved.get_bytes(), account.get_used_bytes()), (40, 100));
    let record = reserved.split_off(Kind::Records, 70);
    assert_eq!((reserved.get_bytes(), budget.get_used_bytes()), (0, 130));
    drop((pages, record));
    assert_eq!((account.get_used_bytes(), budget.get_used_bytes()), (0, 0));
}

#[test]
fn released_bytes_start_only_as_many_writes_as_fit() {
    let budget = WriteBudget::new(MAX_BYTES);
    let mut charge = budget.create_account().force_charge(Kind::Pages, MAX_BYTES);
    let accounts: Vec<_> = (0..1000).map(|_| budget.create_account()).collect();
    let mut receivers: Vec<_> = accounts.iter().map(|a| queue_demand(a, Demand::Write)).collect();
    charge.shrink_to(MAX_BYTES / 16 * 15 - 3 * MIB);
    budget.admit_waiters();
    let grants: Vec<_> = receivers.iter_mut().map_while(|r| r.try_recv().ok()).collect();
    assert_eq!(grants.len(), 62);
    let is_admitted =
        |account: &Arc<Account>| account.try_admit(Demand::Commit(96 << 10)).is_some();
    assert!(accounts[..grants.len()].iter().all(is_admitted));
}

#[test]
fn the_number_of_commits_that_wait_with_a_thread_is_limited() {
    let budget = WriteBudget::new(MAX_BYTES);
    let account = budget.create_account();
    let _charge = account.force_charge(Kind::Pages, MAX_BYTES);
    let mut receivers: Vec<_> =
        (0..1000).map(|_| queue_demand(&account, Demand::Commit(MIB))).collect();
    receivers.retain_mut(|receiver| receiver.try_recv().err() == Some(TryRecvError::Empty));
    assert_eq!(receivers.len(), MAX_WAITING_COMMIT_COUNT);
}

#[test]
fn small_commits_continue_beside_a_smaller_account_with_large_commits() {
    let budget = WriteBudget::new(MAX_BYTES);
    let busy = budget.create_account();
    let _busy_charge = busy.force_charge(Kind::Pages, 100 * MIB);
    let _charges: Vec<_> =
        (0..4).map(|_| fill_account(&budget.create_account(), 40 * MIB)).collect();
    assert!(busy.try_admit(Demand::Write).is_some());
}

#[test]
fn many_accounts_with_large_commits_do_not_block_a_busy_one() {
    let budget = WriteBudget::new(MAX_BYTES);
    let busy = budget.create_account();
    let _busy_charge = busy.force_charge(Kind::Pages, 60 * MIB);
    let _charges: Vec<_> =
        (0..50).map(|_| fill_account(&budget.create_account(), 10 * MIB)).collect();
    assert!(busy.try_admit(Demand::Write).is_some());
}

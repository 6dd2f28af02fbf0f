use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::limits::Limits;
use crate::plan::get_shared_memory_bytes;
use crate::{Account, Charge, Kind, MemoryPool, Priority};

/// A full budget has at most this multiple of its size in page versions that a replay applies and then replaces.
const MAX_OVERWRITE_RATIO: u64 = 4;
/// Further writes are refused. They would time out, and a takeover would have to run them all first.
pub(crate) const MAX_WAITER_COUNT: usize = 1024;
/// Each holds a thread. Further commits are refused. A burst can start a write on each of hundreds of
/// databases before the first commit shows that the budget is short.
pub(crate) const MAX_WAITING_COMMIT_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    /// A write that has not run, so that its size is unknown. It is charged only after a wait.
    Write,
    /// A commit that retains at most this many bytes.
    Commit(u64),
    /// The replay of a claimed shard, which reserves this many inherited bytes until its pages are charged.
    Claim(u64),
}

pub enum Admission {
    Granted(Charge),
    /// The channel closes if the demand is displaced from a full queue, or is cancelled.
    Queued(oneshot::Receiver<Charge>),
}

struct Waiter {
    /// Weak, because an account refers to the budget.
    account: Weak<Account>,
    /// The account's usage on arrival.
    account_bytes: u64,
    demand: Demand,
    sender: oneshot::Sender<Charge>,
}

pub struct WriteBudget {
    limits: Limits,
    own_pool: MemoryPool,
    inherited_pool: MemoryPool,
    /// The memory that both take. Beyond `max_bytes` it is shared memory, which a takeover does not wait for.
    resident_pool: MemoryPool,
    /// See `set_resident_record_bytes`.
    resident_record_bytes: AtomicU64,
    pub(crate) bytes_by_kind: [AtomicU64; Kind::ALL.len()],
    is_paused: AtomicBool,
    /// In order of arrival.
    waiters: Mutex<Vec<Waiter>>,
    waiter_count: AtomicUsize,
    release_signal: Notify,
}

impl WriteBudget {
    pub fn new(max_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            limits: Limits { max_bytes },
            own_pool: MemoryPool::new(usize::MAX),
            inherited_pool: MemoryPool::new(usize::MAX),
            resident_pool: MemoryPool::new(max_bytes as usize),
            resident_record_bytes: AtomicU64::new(0),
            bytes_by_kind: Default::default(),
            is_paused: AtomicBool::new(false),
            waiters: Mutex::default(),
            waiter_count: AtomicUsize::new(0),
            release_signal: Notify::new(),
        })
    }

    pub fn create_account(self: &Arc<Self>) -> Arc<Account> {
        Arc::new(Account {
            budget: self.clone(),
            used_bytes: AtomicU64::new(0),
            last_commit_bytes: AtomicU64::new(0),
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.own_pool.get_used_bytes() as u64
    }

    pub fn get_max_inherited_bytes(&self) -> u64 {
        self.limits.get_max_inherited_bytes()
    }

    /// Returns the least charge for a record whose replay takes `replay_bytes`, and whose pages have left `reservation`.
    /// Above a threshold, those bytes count twice. So a successor can replay a full budget, however well it compresses.
    /// Its `overwritten_bytes` take no more memory, but a successor's processor time, so a part of them counts too.
    pub fn compute_min_record_bytes(
        &self,
        replay_bytes: u64,
        overwritten_bytes: u64,
        reservation: &Charge,
    ) -> u64 {
        let max_inherited_bytes = self.limits.get_max_inherited_bytes();
        let full_bytes = self.limits.max_bytes - self.limits.get_margin_bytes();
        let threshold_bytes = max_inherited_bytes.saturating_sub(full_bytes - max_inherited_bytes);
        replay_bytes
            .min(self.get_used_bytes().saturating_sub(threshold_bytes + reservation.get_bytes()))
            .max(overwritten_bytes / MAX_OVERWRITE_RATIO)
    }

    fn get_inherited_bytes(&self) -> u64 {
        self.inherited_pool.get_used_bytes() as u64
    }

    /// Sets the part of `Kind::Records` that is in memory. The rest is charged only for a successor's replay, so claims
    /// may use its memory. Call it periodically, since it also updates the shared memory.
    pub fn set_resident_record_bytes(&self, bytes: u64) {
        if self.resident_record_bytes.swap(bytes, SeqCst) > bytes {
            self.signal_release();
        }
        self.update_resident_pool();
    }

    fn get_nonresident_bytes(&self) -> u64 {
        let record_bytes = self.bytes_by_kind[Kind::Records as usize].load(SeqCst);
        record_bytes.saturating_sub(self.resident_record_bytes.load(SeqCst))
    }

    fn update_resident_pool(&self) {
        let charged_bytes = self.get_used_bytes() + self.get_inherited_bytes();
        let resident_bytes = charged_bytes.saturating_sub(self.get_nonresident_bytes());
        self.resident_pool.set_used_bytes(resident_bytes as usize);
    }

    /// Returns the bytes that can be inherited without taking any from commits.
    fn get_inherited_capacity(&self) -> u64 {
        self.limits.get_max_inherited_bytes().saturating_add(self.get_nonresident_bytes())
    }

    /// Returns the part of the limit on commits that claims have taken.
    fn get_lent_bytes(&self) -> u64 {
        self.get_inherited_bytes().saturating_sub(self.get_inherited_capacity())
    }

    /// Returns whether a planned move leaves half of the inherited bytes to takeovers, and its databases
    /// could commit.
    pub fn has_capacity_for_move(&self) -> bool {
        self.get_inherited_bytes() < self.limits.get_max_inherited_bytes() / 2
            && self.get_share_bytes() >= self.limits.get_margin_bytes()
    }

    /// Returns the least usage at which an account's small writes can start to wait.
    pub fn get_share_bytes(&self) -> u64 {
        let kept_bytes = self.limits.get_reserve_bytes() + self.limits.get_margin_bytes();
        let used_bytes = self.get_used_bytes() + self.get_lent_bytes();
        self.limits.max_bytes.saturating_sub(used_bytes + kept_bytes)
    }

    /// Returns the least bytes that must be released before the first waiter is admitted. Those of its
    /// own account count twice, since they also lower its requirement.
    pub fn get_shortage_bytes(&self) -> u64 {
        let compute_shortage = |waiter: &Waiter| {
            let account = waiter.account.upgrade().filter(|_| !waiter.sender.is_closed())?;
            let used_bytes = self.get_pool(waiter.demand.get_kind()).get_used_bytes() as u64;
            let missing_bytes =
                used_bytes.saturating_add_signed(-self.compute_max_usage(&account, waiter.demand));
            Some(missing_bytes - account.get_used_bytes().min(missing_bytes / 2))
        };
        self.waiters.lock().iter().find_map(compute_shortage).unwrap_or(0)
    }

    /// While paused, no write starts. Those that have started may commit.
    pub fn set_paused(&self, is_paused: bool) {
        if self.is_paused.load(SeqCst) != is_paused {
            self.is_paused.store(is_paused, SeqCst);
            self.release_signal.notify_one();
        }
    }

    /// Admits the waiters whenever bytes are released, and then awaits `pause`, since each pass visits
    /// all of them. One task must poll it. It never returns.
    pub async fn serve_waiters<F: Future>(self: Arc<Self>, pause: impl Fn() -> F) {
        loop {
            self.release_signal.notified().await;
            self.admit_waiters();
            pause().await;
        }
    }

    pub fn export_gauges(&self) {
        for (kind, label) in Kind::ALL {
            let bytes = self.bytes_by_kind[kind as usize].load(SeqCst);
            metrics::gauge!("flotilla_write_budget_bytes", "kind" => label).set(bytes as f64);
        }
        metrics::gauge!("flotilla_shared_memory_bytes").set(get_shared_memory_bytes() as f64);
        let backlog_bytes = self.get_used_bytes() + self.get_inherited_bytes();
        metrics::gauge!("flotilla_backlog_bytes").set(backlog_bytes as f64);
        metrics::gauge!("flotilla_write_budget_limit_bytes").set(self.limits.max_bytes as f64);
        metrics::gauge!("flotilla_write_budget_waiters").set(self.waiter_count.load(SeqCst) as f64);
    }

    pub(crate) fn release_bytes(&self, kind: Kind, bytes: u64) {
        self.bytes_by_kind[kind as usize].fetch_sub(bytes, SeqCst);
        self.get_pool(kind).subtract_bytes(bytes as usize);
        self.signal_release();
    }

    fn signal_release(&self) {
        if self.waiter_count.load(SeqCst) > 0 {
            self.release_signal.notify_one();
        }
    }

    pub(crate) fn admit_waiters(&self) {
        self.edit_waiters(|waiters| {
            for waiter in std::mem::take(waiters) {
                let account = waiter.account.upgrade().filter(|_| !waiter.sender.is_closed());
                let Some(account) = account else { continue };
                match account.try_admit(waiter.demand) {
                    None => waiters.push(waiter),
                    Some(_) if waiter.demand == Demand::Write => {
                        let grant =
                            account.force_charge(Kind::Reserved, self.limits.get_grant_bytes());
                        drop(waiter.sender.send(grant));
                    }
                    Some(charge) => drop(waiter.sender.send(charge)),
                }
            }
        });
    }

    fn edit_waiters(&self, edit: impl FnOnce(&mut Vec<Waiter>)) {
        let mut waiters = self.waiters.lock();
        edit(&mut waiters);
        self.waiter_count.store(waiters.len(), SeqCst);
    }

    pub(crate) fn get_pool(&self, kind: Kind) -> &MemoryPool {
        if kind == Kind::Inherited { &self.inherited_pool } else { &self.own_pool }
    }

    /// Returns the highest usage at which `demand` is admitted, which may be negative.
    fn compute_max_usage(&self, account: &Account, demand: Demand) -> i64 {
        let (limits, account_bytes) = (self.limits, account.get_used_bytes());
        let (inherited_bytes, capacity_bytes) =
            (self.get_inherited_bytes(), self.get_inherited_capacity());
        let lent_bytes = inherited_bytes.saturating_sub(capacity_bytes);
        let compute = |bytes| match limits.compute_small_commit_limit(
            account_bytes,
            bytes,
            inherited_bytes,
            capacity_bytes.saturating_sub(inherited_bytes),
        ) {
            Some(max_bytes) => (max_bytes, lent_bytes + bytes),
            None => {
                (limits.max_bytes, lent_bytes + limits.compute_required_bytes(account_bytes, bytes))
            }
        };
        let (max_bytes, required_bytes) = match demand {
            Demand::Write => {
                let (max_bytes, required_bytes) =
                    compute(limits.estimate_write_bytes(account.last_commit_bytes.load(SeqCst)));
                (max_bytes, required_bytes + limits.get_margin_bytes())
            }
            Demand::Commit(bytes) => compute(bytes),
            // A shard that waits serves nothing, so it takes what commits leave, but for the reserve of small accounts.
            Demand::Claim(bytes) => {
                let kept_bytes = self.get_used_bytes() + limits.get_reserve_bytes();
                let max_bytes =
                    capacity_bytes.saturating_add(limits.max_bytes.saturating_sub(kept_bytes));
                // A shard above the limit must be claimed too.
                (max_bytes, bytes.min(max_bytes - limits.get_max_inherited_bytes() / 4))
            }
        };
        max_bytes.min(i64::MAX as u64) as i64 - required_bytes as i64
    }
}

impl Drop for WriteBudget {
    fn drop(&mut self) {
        self.resident_pool.set_used_bytes(0);
    }
}

impl Demand {
    fn get_kind(self) -> Kind {
        if matches!(self, Self::Claim(_)) { Kind::Inherited } else { Kind::Reserved }
    }
}

/// If more than `max_count` waiters match, removes the newest one of the largest account.
fn displace_waiter(waiters: &mut Vec<Waiter>, max_count: usize, is_match: impl Fn(Demand) -> bool) {
    let matches = || waiters.iter().enumerate().filter(|(_, waiter)| is_match(waiter.demand));
    if matches().count() > max_count
        && let Some((index, _)) = matches().max_by_key(|(_, waiter)| waiter.account_bytes)
    {
        waiters.remove(index);
    }
}

impl Account {
    /// Checks the limit and charges `demand` in one step.
    pub fn try_admit(self: &Arc<Self>, demand: Demand) -> Option<Charge> {
        let budget = &self.budget;
        if demand == Demand::Write && budget.is_paused.load(SeqCst) {
            return None;
        }
        let max_used_bytes = u64::try_from(budget.compute_max_usage(self, demand)).ok()?;
        let (Demand::Commit(bytes) | Demand::Claim(bytes)) = demand else {
            let is_admitted = budget.get_used_bytes() <= max_used_bytes;
            return is_admitted.then(|| Charge::create_empty(self));
        };
        let (pool, limit_bytes) =
            (budget.get_pool(demand.get_kind()), max_used_bytes.saturating_add(bytes));
        pool.try_add_bytes(bytes as usize, limit_bytes as usize, Priority::Essential)
            .then_some(())?;
        self.last_commit_bytes.store(bytes, SeqCst);
        if demand.get_kind() == Kind::Inherited {
            budget.update_resident_pool();
        }
        Some(self.create_charge(demand.get_kind(), bytes))
    }

    /// Charges `bytes` more for a replay that has begun, unless they do not fit. It never waits, since replays that
    /// wait for each other's bytes would never end.
    pub fn try_extend_claim(self: &Arc<Self>, bytes: u64) -> Option<Charge> {
        self.try_admit(Demand::Claim(bytes)).or_else(|| {
            let other_bytes =
                self.budget.get_inherited_bytes().saturating_sub(self.get_used_bytes());
            // It may be a shard above the limit.
            (other_bytes <= self.budget.limits.get_max_inherited_bytes() / 4)
                .then(|| self.force_charge(Kind::Inherited, bytes))
        })
    }

    /// Admits `demand`, or else queues it. A demand does not wait behind those of larger accounts.
    pub fn request_admission(self: &Arc<Self>, demand: Demand) -> Admission {
        if let Some(charge) = self.try_admit(demand) {
            return Admission::Granted(charge);
        }
        metrics::counter!("flotilla_write_throttles_total").increment(1);
        let (sender, receiver) = oneshot::channel();
        self.budget.edit_waiters(|waiters| {
            let (account, account_bytes) = (Arc::downgrade(self), self.get_used_bytes());
            waiters.push(Waiter { account, account_bytes, demand, sender });
            displace_waiter(waiters, MAX_WAITER_COUNT, |demand| demand == Demand::Write);
            let is_commit = |demand| matches!(demand, Demand::Commit(_));
            displace_waiter(waiters, MAX_WAITING_COMMIT_COUNT, is_commit);
        });
        // Bytes may have been released since `try_admit`, when `waiter_count` was still 0.
        self.budget.release_signal.notify_one();
        Admission::Queued(receiver)
    }

    /// Returns `None` if the demand is displaced from a full queue, or is cancelled.
    pub async fn wait_for_admission(self: &Arc<Self>, demand: Demand) -> Option<Charge> {
        match self.request_admission(demand) {
            Admission::Granted(charge) => Some(charge),
            Admission::Queued(receiver) => receiver.await.ok(),
        }
    }

    pub fn cancel_waiters(self: &Arc<Self>) {
        let is_other = |waiter: &Waiter| waiter.account.as_ptr() != Arc::as_ptr(self);
        self.budget.edit_waiters(|waiters| waiters.retain(is_other));
    }
}

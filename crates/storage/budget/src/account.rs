use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crate::WriteBudget;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Pages of versions that are newer than the snapshot, or that a reader still holds.
    Pages,
    /// Log records that are in no snapshot, which a successor would replay, and their receipts.
    Records,
    /// The pages and receipts that a claim has replayed, or has reserved. Its records take no memory.
    Inherited,
    /// Admitted writes that are running, and commits that are being encoded.
    Reserved,
}

impl Kind {
    pub(crate) const ALL: [(Self, &str); 4] = [
        (Self::Pages, "pages"),
        (Self::Records, "records"),
        (Self::Inherited, "inherited"),
        (Self::Reserved, "reserved"),
    ];
}

/// The usage of one database, or of what one shard has inherited.
pub struct Account {
    pub(crate) budget: Arc<WriteBudget>,
    pub(crate) used_bytes: AtomicU64,
    pub(crate) last_commit_bytes: AtomicU64,
}

/// A part of the budget, which is returned on drop.
pub struct Charge {
    account: Arc<Account>,
    kind: Kind,
    bytes: u64,
}

impl Account {
    pub fn get_budget(&self) -> &Arc<WriteBudget> {
        &self.budget
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(SeqCst)
    }

    /// Counts `bytes` that cannot be refused, such as a replayed record, whatever the limit.
    pub fn force_charge(self: &Arc<Self>, kind: Kind, bytes: u64) -> Charge {
        self.budget.get_pool(kind).force_add_bytes(bytes as usize);
        self.create_charge(kind, bytes)
    }

    /// The caller has added `bytes` to the budget's total.
    pub(crate) fn create_charge(self: &Arc<Self>, kind: Kind, bytes: u64) -> Charge {
        self.used_bytes.fetch_add(bytes, SeqCst);
        self.budget.bytes_by_kind[kind as usize].fetch_add(bytes, SeqCst);
        Charge { account: self.clone(), kind, bytes }
    }
}

impl Charge {
    pub(crate) fn create_empty(account: &Arc<Account>) -> Self {
        Self { account: account.clone(), kind: Kind::Reserved, bytes: 0 }
    }

    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    /// Moves `bytes` to a new charge of `kind`. Any bytes that this charge lacks are forced.
    pub fn split_off(&mut self, kind: Kind, bytes: u64) -> Self {
        assert_eq!(kind == Kind::Inherited, self.kind == Kind::Inherited, "their limits differ");
        let moved_bytes = bytes.min(self.bytes);
        let mut charge = match bytes - moved_bytes {
            0 => Self { account: self.account.clone(), kind, bytes: 0 },
            missing_bytes => self.account.force_charge(kind, missing_bytes),
        };
        let bytes_by_kind = &self.account.budget.bytes_by_kind;
        bytes_by_kind[self.kind as usize].fetch_sub(moved_bytes, SeqCst);
        bytes_by_kind[kind as usize].fetch_add(moved_bytes, SeqCst);
        self.bytes -= moved_bytes;
        charge.bytes += moved_bytes;
        charge
    }

    /// Takes over the bytes of `other`, which has the same account and kind.
    pub fn merge_charge(&mut self, mut other: Self) {
        assert!(Arc::ptr_eq(&self.account, &other.account) && self.kind == other.kind);
        self.bytes += std::mem::take(&mut other.bytes);
    }

    /// Returns all but `bytes` to the budget.
    pub fn shrink_to(&mut self, bytes: u64) {
        let released_bytes = self.bytes.saturating_sub(bytes);
        if released_bytes > 0 {
            self.bytes = bytes;
            self.account.used_bytes.fetch_sub(released_bytes, SeqCst);
            self.account.budget.release_bytes(self.kind, released_bytes);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

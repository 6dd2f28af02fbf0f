//! The rule that admits a write. `journal/write-budget.md` has the alternatives.

/// The shares of `max_bytes` that the rule uses.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub max_bytes: u64,
}

impl Limits {
    /// Returns the limit on all charges, inherited ones included.
    pub fn get_ceiling_bytes(self) -> u64 {
        self.max_bytes.saturating_add(self.max_bytes / 3 * 2)
    }

    /// Inherited bytes raise the limit by more than their own size, so that the databases of a takeover
    /// can commit on a successor that was at its limit.
    pub fn compute_limit_bytes(self, inherited_bytes: u64) -> u64 {
        self.max_bytes.saturating_add(inherited_bytes * 3 / 2).min(self.get_ceiling_bytes())
    }

    /// Returns the part of the limit that only small accounts may use.
    pub fn get_reserve_bytes(self) -> u64 {
        self.max_bytes / 8
    }

    /// Returns the usage up to which an account may use the reserve. It rises with `inherited_bytes`, since
    /// a busy database has a queue of requests after a takeover, and the raised limit may be all reserve.
    pub fn compute_small_account_bytes(self, inherited_bytes: u64) -> u64 {
        (self.max_bytes / 1024).max(inherited_bytes.min(self.max_bytes) / 16)
    }

    /// Returns the bytes that a write leaves free before it runs, for the writes that are running.
    pub fn get_margin_bytes(self) -> u64 {
        self.max_bytes / 16
    }

    /// Returns the charge of a write that has waited, which keeps all waiters from starting at once.
    pub fn get_grant_bytes(self) -> u64 {
        self.max_bytes / 16384
    }

    /// Returns the expected size of a write that has not run, with its grant.
    pub fn estimate_write_bytes(self, last_commit_bytes: u64) -> u64 {
        3 * self.get_grant_bytes() + last_commit_bytes.min(self.max_bytes / 32)
    }

    /// Returns the bytes that must be free for an account with `account_bytes` to take `commit_bytes`.
    ///
    /// A large commit leaves the reserve, the margin and its account's usage free, so it blocks no account
    /// that uses less. Small commits give snapshots time to react, so their account counts a quarter. A commit
    /// that is too large for this rule needs 7/8 of the limit.
    pub fn compute_required_bytes(
        self,
        account_bytes: u64,
        commit_bytes: u64,
        inherited_bytes: u64,
    ) -> u64 {
        let is_small_commit = commit_bytes <= self.max_bytes / 1024;
        let small_account_bytes = self.compute_small_account_bytes(inherited_bytes);
        if is_small_commit && account_bytes + commit_bytes <= small_account_bytes {
            return commit_bytes;
        }
        let counted_bytes = account_bytes.min(account_bytes / 4 + 8 * commit_bytes);
        let headroom_bytes = 3 * commit_bytes + (8 * commit_bytes).min(self.get_margin_bytes());
        self.get_reserve_bytes() + counted_bytes + headroom_bytes.min(self.max_bytes / 4 * 3)
    }
}

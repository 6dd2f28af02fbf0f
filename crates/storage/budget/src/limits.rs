//! The rule that admits a write. `journal/write-budget.md` has the alternatives.

/// The shares of `max_bytes` that the rule uses.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub max_bytes: u64,
}

impl Limits {
    /// Returns the bytes that only claims may use. The commits of a full budget replay within them,
    /// so the successor of a full node waits for no snapshot, whatever its own commits use.
    pub fn get_max_inherited_bytes(self) -> u64 {
        self.max_bytes / 3 * 2
    }

    /// Returns the limit for a small commit of a small account, or `None` for any other. A takeover raises that
    /// limit and the size of a small account, since a busy database then has a queue of requests, and its
    /// successor may be at its limit.
    pub fn compute_small_commit_limit(
        self,
        account_bytes: u64,
        commit_bytes: u64,
        inherited_bytes: u64,
        free_inherited_bytes: u64,
    ) -> Option<u64> {
        let small_bytes = self.max_bytes / 1024;
        let is_small = commit_bytes <= small_bytes
            && account_bytes + commit_bytes <= small_bytes.max(inherited_bytes / 16);
        let added_bytes = free_inherited_bytes.min(inherited_bytes / 2);
        is_small.then(|| self.max_bytes.saturating_add(added_bytes))
    }

    /// Returns the part of the limit that only small accounts may use.
    pub fn get_reserve_bytes(self) -> u64 {
        self.max_bytes / 8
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

    /// Returns the bytes that must be free for an account with `account_bytes` to take `commit_bytes`, unless both are small.
    ///
    /// A large commit leaves the reserve, the margin and its account's usage free, so it blocks no account
    /// that uses less. Small commits give snapshots time to react, so their account counts a quarter. A commit
    /// that is too large for this rule needs 7/8 of the limit.
    pub fn compute_required_bytes(self, account_bytes: u64, commit_bytes: u64) -> u64 {
        let counted_bytes = account_bytes.min(account_bytes / 4 + 8 * commit_bytes);
        let headroom_bytes = 3 * commit_bytes + (8 * commit_bytes).min(self.get_margin_bytes());
        self.get_reserve_bytes() + counted_bytes + headroom_bytes.min(self.max_bytes / 4 * 3)
    }
}

//! The rule that admits a write. `journal/write-budget.md` has the alternatives.

/// The shares of `max_bytes` that the rule uses.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub max_bytes: u64,
}

impl Limits {
    /// Returns the separate limit on inherited bytes. A node at its own limit can therefore take over, and
    /// a takeover takes nothing from its commits.
    pub fn get_max_inherited_bytes(self) -> u64 {
        self.max_bytes / 3 * 2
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

    /// Returns the bytes that must be free for an account with `account_bytes` to take `commit_bytes`.
    ///
    /// A large commit leaves the reserve, the margin and its account's usage free, so it blocks no account
    /// that uses less. Small commits give snapshots time to react, so their account counts a quarter. A commit
    /// that is too large for this rule needs 7/8 of the limit.
    pub fn compute_required_bytes(self, account_bytes: u64, commit_bytes: u64) -> u64 {
        if account_bytes + commit_bytes <= self.max_bytes / 1024 {
            return commit_bytes;
        }
        let counted_bytes = account_bytes.min(account_bytes / 4 + 8 * commit_bytes);
        let headroom_bytes = 3 * commit_bytes + (8 * commit_bytes).min(self.get_margin_bytes());
        self.get_reserve_bytes() + counted_bytes + headroom_bytes.min(self.max_bytes / 4 * 3)
    }
}

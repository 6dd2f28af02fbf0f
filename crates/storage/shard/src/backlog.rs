//! The limit on what is not in snapshots. `journal/checkpoints.md` explains the rules.

use std::sync::atomic::{AtomicU64, Ordering};

/// A number of bytes in log records and changed pages that are not in snapshots. It measures both this
/// node's memory and the work that its successors would inherit.
#[derive(Default)]
pub(crate) struct Backlog(AtomicU64);

impl Backlog {
    pub fn get_bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn add(&self, bytes: u64) {
        self.0.fetch_add(bytes, Ordering::Relaxed);
    }

    pub fn subtract(&self, bytes: u64) {
        let previous = self.0.fetch_sub(bytes, Ordering::Relaxed);
        assert!(previous >= bytes, "cannot subtract {bytes} bytes from a backlog of {previous}");
    }
}

/// Returns how many more bytes a node may add to its backlog.
///
/// An inherited backlog raises the limit by more than its own size. So the databases of a takeover can
/// commit even if the successor was at its limit, and the total stays within 2.25 times `max_bytes`.
pub(crate) fn compute_free_bytes(max_bytes: u64, own_bytes: u64, inherited_bytes: u64) -> u64 {
    let allowance = (inherited_bytes + inherited_bytes / 2).min(max_bytes + max_bytes / 4);
    (max_bytes + allowance).saturating_sub(own_bytes + inherited_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_at_its_limit_has_capacity_after_a_takeover() {
        assert_eq!(compute_free_bytes(800, 800, 0), 0);
        assert_eq!(compute_free_bytes(800, 800, 400), 200);
        assert_eq!(compute_free_bytes(800, 800, 800), 200);
    }

    #[test]
    fn repeated_takeovers_do_not_raise_the_limit_further() {
        assert_eq!(compute_free_bytes(800, 0, 1799), 1);
        assert_eq!(compute_free_bytes(800, 0, 5000), 0);
    }
}

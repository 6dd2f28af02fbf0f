//! Decides atomically whether a statement is cancelled or commits (journal/bugs/cancelled-statement-commits.md).

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

const RUNNING: u8 = 0;
const CANCELLED: u8 = 1;
const COMMITTING: u8 = 2;

#[derive(Default)]
pub struct CancellationFlag(AtomicU8);

impl CancellationFlag {
    /// Returns false, and has no effect, if the statement has begun to commit.
    pub fn try_cancel(&self) -> bool {
        self.try_enter_state(CANCELLED)
    }

    pub(crate) fn try_begin_commit(&self) -> bool {
        self.try_enter_state(COMMITTING)
    }

    pub fn is_cancelled(&self) -> bool {
        self.0.load(Relaxed) == CANCELLED
    }

    /// Returns whether the statement was cancelled.
    pub fn reset_state(&self) -> bool {
        self.0.swap(RUNNING, Relaxed) == CANCELLED
    }

    fn try_enter_state(&self, state: u8) -> bool {
        let result = self.0.compare_exchange(RUNNING, state, Relaxed, Relaxed);
        result.is_ok() || result == Err(state)
    }
}

//! Detects a call that has left SQLite's transaction other than its caller asked
//! (journal/bugs/transaction-state-after-failures.md).

use crate::{Connection, extension};

/// SQLite's autocommit flag alone does not show whether a transaction is intact.
#[derive(Clone, Copy)]
pub struct TransactionState {
    pub is_autocommit: bool,
    /// The number of complete rollbacks since the connection opened.
    pub rollback_count: i64,
    /// Without the savepoint that began the transaction.
    pub savepoint_count: i32,
    /// Includes the shadow tables of virtual tables.
    pub written_row_count: u64,
    pub has_written_virtual_table: bool,
    /// Since the connection opened.
    pub failed_allocation_count: usize,
}

impl Connection {
    pub fn get_transaction_state(&self) -> TransactionState {
        TransactionState {
            is_autocommit: self.is_autocommit(),
            rollback_count: self.context.with_state(|state| state.rollback_count),
            // SAFETY: The handle is open.
            savepoint_count: unsafe { extension::flotilla_get_savepoint_count(self.get_handle()) },
            written_row_count: self.get_total_change_count(),
            // SAFETY: The handle is open.
            has_written_virtual_table: unsafe {
                extension::flotilla_count_written_virtual_tables(self.get_handle()) > 0
            },
            failed_allocation_count: self.context.meter.get_failed_allocation_count(),
        }
    }
}

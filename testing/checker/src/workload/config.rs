use std::ops::Range;
use std::time::Duration;

use crate::OperationKind;

#[derive(Clone, Debug)]
pub struct WorkloadConfig {
    pub seed: u64,
    /// Databases with a low index get more of the operations.
    pub database_count: usize,
    /// How many of the databases, from the last, `Delete` operations pick from.
    pub deletable_database_count: usize,
    /// The relative frequency of each kind.
    pub mix: Vec<(OperationKind, u32)>,
    pub payload_bytes: Range<usize>,
    pub large_payload_bytes: Range<usize>,
    /// How often setup and read-back try each database, at intervals of 250 ms.
    pub max_attempt_count: u32,
    /// How often, and at which interval, a write with a key is sent until it gets status 200.
    pub max_keyed_round_count: u32,
    pub keyed_retry_interval: Duration,
}

impl WorkloadConfig {
    /// Has every kind of operation.
    pub fn new(seed: u64, database_count: usize) -> Self {
        Self {
            seed,
            database_count,
            deletable_database_count: database_count
                .div_ceil(8)
                .min(database_count.saturating_sub(1)),
            mix: vec![
                (OperationKind::Read, 300),
                (OperationKind::Write, 250),
                (OperationKind::LargeWrite, 8),
                (OperationKind::Batch, 120),
                (OperationKind::FailingBatch, 20),
                (OperationKind::MultiCommit, 80),
                (OperationKind::IdempotentWrite, 100),
                (OperationKind::ConditionalWrite, 20),
                (OperationKind::IdempotentCommit, 20),
                (OperationKind::Revocation, 10),
                (OperationKind::Interactive, 60),
                (OperationKind::InteractiveRollback, 20),
                (OperationKind::InteractiveRead, 30),
                (OperationKind::Vacuum, 2),
                (OperationKind::Delete, 10),
            ],
            payload_bytes: 16..6000,
            large_payload_bytes: 400_000..700_000,
            max_attempt_count: 240,
            max_keyed_round_count: 4,
            keyed_retry_interval: Duration::from_millis(100),
        }
    }

    /// Keeps only the operations that a takeover must not fail.
    pub fn with_single_request_operations(mut self) -> Self {
        use OperationKind::*;
        self.mix.retain(|(kind, _)| {
            !matches!(kind, Interactive | InteractiveRollback | InteractiveRead | Delete)
                && !matches!(kind, ConditionalWrite | IdempotentCommit | Revocation)
        });
        self.deletable_database_count = 0;
        self
    }
}

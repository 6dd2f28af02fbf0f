//! What clients sent and received.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::Rule;

pub(crate) const DIGEST_MULTIPLIER: u64 = 1_000_003;
/// A prime that keeps each step of the digest within SQLite's signed 64-bit integers.
pub(crate) const DIGEST_MODULUS: u64 = (1 << 40) - 87;

/// One element of a database's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Entry {
    /// The write id of entry 0. It changes when the database is deleted and created again.
    pub generation: u64,
    pub position: u64,
    pub write_id: u64,
    /// A hash of all write ids up to this one, computed by the database.
    pub digest: u64,
}

impl Entry {
    pub fn new_first(generation: u64) -> Self {
        Self { generation, position: 0, write_id: generation, digest: generation }
    }

    /// Returns the entry that results from appending `write_id` after this one.
    pub fn compute_successor(&self, write_id: u64) -> Self {
        let digest = self.digest.wrapping_mul(DIGEST_MULTIPLIER).wrapping_add(write_id);
        let position = self.position.wrapping_add(1);
        Self { generation: self.generation, position, write_id, digest: digest % DIGEST_MODULUS }
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { generation, position, write_id, .. } = self;
        write!(formatter, "write {write_id} at position {position} of generation {generation}")
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Timestamp {
    /// The index of the event among all events of the history, which gives their real-time order.
    pub sequence: u64,
    pub elapsed_time: Duration,
}

impl Timestamp {
    /// The completion time of an operation that is still in progress.
    pub const NEVER: Self = Self { sequence: u64::MAX, elapsed_time: Duration::MAX };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum OperationKind {
    Read,
    /// One autocommitted statement.
    Write,
    /// A write above the size at which a commit is uploaded in parts.
    LargeWrite,
    /// One transaction of several writes in one request.
    Batch,
    /// A batch with a failing statement, which is rolled back.
    FailingBatch,
    /// Several autocommitted statements in one request.
    MultiCommit,
    /// A write with an `Idempotency-Key`, sent several times.
    IdempotentWrite,
    /// The same, but it fails a constraint unless another write comes first.
    ConditionalWrite,
    /// A write and the `COMMIT` of an open transaction, with an `Idempotency-Key`.
    IdempotentCommit,
    /// The revocation of a token that is in use.
    Revocation,
    /// A transaction over several requests.
    Interactive,
    InteractiveRollback,
    /// Two reads in one transaction over several requests.
    InteractiveRead,
    Vacuum,
    Create,
    /// As part of a workload's mix, it is followed by `Create` and `Initialize`.
    Delete,
    /// Creates the schema and entry 0, unless they exist.
    Initialize,
    ReadBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Outcome {
    Succeeded,
    /// Had no effect, and never will.
    Failed,
    Unknown,
}

#[derive(Clone, Debug, Serialize)]
pub struct Transaction {
    /// The writes in statement order.
    pub write_ids: Range<u64>,
    pub outcome: Outcome,
    /// The entries that the writes returned, if the transaction succeeded.
    pub entries: Vec<Entry>,
    /// Whether it runs only if the previous transaction of its operation has committed.
    pub requires_previous: bool,
}

impl Transaction {
    pub fn new(write_ids: Range<u64>, outcome: Outcome) -> Self {
        Self { write_ids, outcome, entries: Vec::new(), requires_previous: false }
    }
}

/// Committed state that an operation read.
#[derive(Clone, Debug, Serialize)]
pub enum Observation {
    NoDatabase,
    NoSchema,
    LastEntry(Entry),
    AllEntries(Vec<Entry>),
}

#[derive(Clone, Debug, Serialize)]
pub struct Operation {
    pub database: usize,
    pub kind: OperationKind,
    pub invoked: Timestamp,
    pub completed: Timestamp,
    /// `Succeeded` if every response was the expected one, as in an intended rollback.
    pub outcome: Outcome,
    /// The first unexpected error, as `CODE: message`.
    pub error: Option<String>,
    pub transactions: Vec<Transaction>,
    pub observation: Option<Observation>,
}

impl Operation {
    /// Returns the last entry that the operation read.
    pub(crate) fn get_read_entry(&self) -> Option<&Entry> {
        match self.observation.as_ref()? {
            Observation::LastEntry(entry) => Some(entry),
            Observation::AllEntries(entries) => entries.last(),
            Observation::NoDatabase | Observation::NoSchema => None,
        }
    }

    pub(crate) fn iter_read_entries(&self) -> impl Iterator<Item = &Entry> {
        match &self.observation {
            Some(Observation::LastEntry(entry)) => std::slice::from_ref(entry).iter(),
            Some(Observation::AllEntries(entries)) => entries.iter(),
            _ => [].iter(),
        }
    }

    pub(crate) fn iter_acknowledged_entries(&self) -> impl Iterator<Item = &Entry> {
        self.transactions.iter().flat_map(|transaction| &transaction.entries)
    }

    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.iter_read_entries().chain(self.iter_acknowledged_entries())
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let invoked_s = self.invoked.elapsed_time.as_secs_f64();
        write!(formatter, "{:?} [{invoked_s:.3} s, ", self.kind)?;
        if self.completed.sequence == Timestamp::NEVER.sequence {
            return write!(formatter, "in progress]");
        }
        write!(
            formatter,
            "{:.3} s, {:?}",
            self.completed.elapsed_time.as_secs_f64(),
            self.outcome
        )?;
        match &self.error {
            Some(error) => write!(formatter, ", {error}]"),
            None => write!(formatter, "]"),
        }
    }
}

/// A violation that is evident from the responses of one operation.
#[derive(Clone, Debug, Serialize)]
pub struct Anomaly {
    pub operation_index: usize,
    pub rule: Rule,
    pub description: String,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct History {
    /// In order of invocation.
    pub operations: Vec<Operation>,
    pub anomalies: Vec<Anomaly>,
    /// The sequence ranges in which no node could reach the store, in order.
    pub store_outages: Vec<Range<u64>>,
    /// For each execution in which a statement timed out, the writes that succeeded, in order. Only the simulator
    /// knows these.
    pub writes_beside_timeouts: Vec<Vec<u64>>,
}

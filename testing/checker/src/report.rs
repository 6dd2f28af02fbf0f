use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::{History, OperationKind, Outcome, get_database_name};

const MAX_EXAMPLES_PER_RULE: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Rule {
    /// An acknowledged commit survives.
    P1Durability,
    /// Per database, operations are strictly serializable.
    P2Serializability,
    /// A transaction appears wholly or not at all, and never out of order.
    P3Atomicity,
    /// The transactions of an unanswered request appear together. This assumes that no statement timed out.
    RequestAtomicity,
    /// Nothing that a replaced owner writes becomes visible.
    P4Fencing,
    /// No commit is acknowledged while the store is unreachable.
    P5StoreOutage,
    /// A request takes effect at most once.
    ExactlyOnce,
    /// A request that failed with a known outcome has no effect.
    DefiniteFailure,
    /// After its revocation is acknowledged, a token commits nothing and gets no answer to a new read.
    Revocation,
    /// Responses are well formed and report no damage, payloads are intact, and `PRAGMA integrity_check`
    /// passes.
    Integrity,
    /// Every database can be read back after the last operation.
    Availability,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub rule: Rule,
    pub database: String,
    pub description: String,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct OutcomeCounts {
    pub succeeded: u64,
    pub failed: u64,
    pub unknown: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub violation_counts: BTreeMap<Rule, u64>,
    /// The first few violations of each rule.
    pub violations: Vec<Violation>,
    pub operation_counts: BTreeMap<OperationKind, OutcomeCounts>,
    pub error_counts: BTreeMap<String, u64>,
    pub acknowledged_commit_count: u64,
    /// The transactions with an unknown outcome that turned out to have committed.
    pub unacknowledged_commit_count: u64,
}

impl Report {
    pub(crate) fn new(history: &History) -> Self {
        let mut report = Self::default();
        for operation in &history.operations {
            let counts = report.operation_counts.entry(operation.kind).or_default();
            match operation.outcome {
                Outcome::Succeeded => counts.succeeded += 1,
                Outcome::Failed => counts.failed += 1,
                Outcome::Unknown => counts.unknown += 1,
            }
            if let Some(code) = operation.error.as_ref().and_then(|error| error.split(':').next()) {
                *report.error_counts.entry(code.to_owned()).or_default() += 1;
            }
            let commits = operation.transactions.iter().filter(|t| t.outcome == Outcome::Succeeded);
            report.acknowledged_commit_count += commits.count() as u64;
        }
        report
    }

    pub fn is_valid(&self) -> bool {
        self.violation_counts.is_empty()
    }

    pub(crate) fn add_violation(&mut self, rule: Rule, database: usize, text: fmt::Arguments<'_>) {
        let count = self.violation_counts.entry(rule).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_RULE {
            let database = get_database_name(database);
            self.violations.push(Violation { rule, database, description: text.to_string() });
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:<20}{:>10}{:>10}{:>10}",
            "operation", "succeeded", "failed", "unknown"
        )?;
        for (kind, OutcomeCounts { succeeded, failed, unknown }) in &self.operation_counts {
            writeln!(
                formatter,
                "{:<20}{succeeded:>10}{failed:>10}{unknown:>10}",
                format!("{kind:?}")
            )?;
        }
        writeln!(formatter, "errors: {:?}", self.error_counts)?;
        writeln!(
            formatter,
            "commits: {} acknowledged, {} unacknowledged",
            self.acknowledged_commit_count, self.unacknowledged_commit_count
        )?;
        for Violation { rule, database, description } in &self.violations {
            writeln!(formatter, "{rule:?} violated in {database}: {description}")?;
        }
        write!(formatter, "violations: {:?}", self.violation_counts)
    }
}

//! The check of a history, one database at a time.

mod earlier_state;
mod lifecycle;
mod real_time;
mod timeline;
mod transactions;

use std::collections::BTreeMap;
use std::fmt;

pub use self::earlier_state::{EARLIER_STATE_SQL, check_earlier_state};
use crate::{History, Operation, OperationKind, Outcome, Report, Rule};

/// Adds the violations of one database to a report.
struct Reporter<'a> {
    report: &'a mut Report,
    database: usize,
}

impl Reporter<'_> {
    fn add_violation(&mut self, rule: Rule, description: fmt::Arguments<'_>) {
        self.report.add_violation(rule, self.database, description);
    }
}

/// Checks every rule. The history must end with a read-back of each database.
pub fn check_history(history: &History) -> Report {
    let mut report = Report::new(history);
    for anomaly in &history.anomalies {
        let operation = &history.operations[anomaly.operation_index];
        let description = format_args!("{operation}: {}", anomaly.description);
        report.add_violation(anomaly.rule, operation.database, description);
    }
    let mut databases: BTreeMap<usize, Vec<&Operation>> = BTreeMap::new();
    for operation in &history.operations {
        databases.entry(operation.database).or_default().push(operation);
    }
    for (database, operations) in databases {
        let reporter = &mut Reporter { report: &mut report, database };
        let timelines = timeline::build_timelines(&operations, reporter);
        let writers = transactions::check_transactions(history, &operations, &timelines, reporter);
        real_time::check_real_time_order(&operations, &timelines, &writers, reporter);
        lifecycle::check_lifecycle(&operations, reporter);
        check_store_outages(history, &operations, reporter);
        check_read_back(&operations, reporter);
    }
    report
}

fn check_store_outages(history: &History, operations: &[&Operation], reporter: &mut Reporter) {
    for operation in operations {
        let is_commit = match operation.kind {
            OperationKind::Create | OperationKind::Delete => {
                operation.outcome == Outcome::Succeeded
            }
            _ => operation.iter_acknowledged_entries().next().is_some(),
        };
        let outages = &history.store_outages;
        let earlier_count =
            outages.partition_point(|outage| outage.start < operation.invoked.sequence);
        let last_outage = outages[..earlier_count].last();
        if is_commit && last_outage.is_some_and(|outage| operation.completed.sequence < outage.end)
        {
            reporter.add_violation(
                Rule::P5StoreOutage,
                format_args!("{operation} was sent and acknowledged within one store outage"),
            );
        }
    }
}

fn check_read_back(operations: &[&Operation], reporter: &mut Reporter) {
    let Some(last) = operations.last() else { return };
    if last.kind != OperationKind::ReadBack || last.observation.is_none() {
        reporter.add_violation(
            Rule::Availability,
            format_args!("the last operation is {last}, expected a successful read-back"),
        );
    }
}

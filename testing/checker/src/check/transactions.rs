//! Compares the known entries with the transactions that clients sent.

use std::collections::BTreeMap;

use super::Reporter;
use super::timeline::{KnownEntry, Timelines};
use crate::{Entry, History, Operation, OperationKind, Outcome, Rule, Transaction};

/// The origin of each write, by write id.
pub(super) type Writers<'a> = BTreeMap<u64, (&'a Operation, &'a Transaction)>;

pub(super) fn check_transactions<'a>(
    history: &History,
    operations: &[&'a Operation],
    timelines: &Timelines,
    reporter: &mut Reporter,
) -> Writers<'a> {
    let mut writers = Writers::new();
    for &operation in operations {
        for transaction in &operation.transactions {
            writers.extend(transaction.write_ids.clone().map(|id| (id, (operation, transaction))));
        }
    }
    let visible_entries = check_origins(timelines, &writers, reporter);
    let read_back = operations.last().filter(|last| last.kind == OperationKind::ReadBack);
    let final_generation = read_back.and_then(|last| Some(last.get_read_entry()?.generation));
    for operation in operations {
        check_read_boundary(operation, &writers, reporter);
        if let Some(generation) = final_generation {
            check_request_atomicity(history, operation, &visible_entries, generation, reporter);
        }
        let mut previous: Option<&Entry> = None;
        let mut is_previous_visible = true;
        for transaction in &operation.transactions {
            let mut ids = transaction.write_ids.clone();
            let visible = ids.find_map(|id| visible_entries.get(&id));
            if let Some(entry) = visible {
                check_contiguity(operation, transaction, entry, timelines, reporter);
                let is_reordered = previous.is_some_and(|previous| {
                    previous.generation == entry.generation && previous.position > entry.position
                });
                let skips_previous = transaction.requires_previous
                    && !is_previous_visible
                    && is_prefix_known(timelines, entry);
                if is_reordered || skips_previous {
                    reporter.add_violation(
                        Rule::P3Atomicity,
                        format_args!("{entry} does not follow the earlier commits of {operation}"),
                    );
                }
                reporter.report.unacknowledged_commit_count +=
                    u64::from(transaction.outcome == Outcome::Unknown);
                previous = visible;
            }
            is_previous_visible = visible.is_some();
        }
    }
    writers
}

/// The commits of one request become durable together, so an unanswered one never leaves a proper prefix,
/// unless its other statements timed out. All entries are known only of `final_generation`.
fn check_request_atomicity(
    history: &History,
    operation: &Operation,
    visible_entries: &BTreeMap<u64, Entry>,
    final_generation: u64,
    reporter: &mut Reporter,
) {
    let find_entry = |transaction: &Transaction| visible_entries.get(&transaction.write_ids.start);
    let has_left_exactly = |write_ids: &Vec<u64>| {
        operation
            .transactions
            .iter()
            .filter_map(find_entry)
            .map(|entry| &entry.write_id)
            .eq(write_ids)
    };
    if let [earlier @ .., last] = &operation.transactions[..]
        && last.outcome == Outcome::Unknown
        && find_entry(last).is_none()
        && let Some(entry) = earlier.iter().find_map(find_entry)
        && entry.generation == final_generation
        && !history.writes_beside_timeouts.iter().any(has_left_exactly)
    {
        reporter.add_violation(
            Rule::RequestAtomicity,
            format_args!("{operation} has left {entry}, but not its last commit"),
        );
    }
}

fn is_prefix_known(timelines: &Timelines, entry: &Entry) -> bool {
    let prefix = timelines.range((entry.generation, 0)..(entry.generation, entry.position));
    prefix.count() as u64 == entry.position
}

/// Checks that each entry comes from a write that may have committed, and appears once. Returns the
/// entries by write id.
fn check_origins(
    timelines: &Timelines,
    writers: &Writers,
    reporter: &mut Reporter,
) -> BTreeMap<u64, Entry> {
    let mut visible_entries = BTreeMap::new();
    for KnownEntry { entry, observer } in timelines.values() {
        let Some((writer, transaction)) = writers.get(&entry.write_id) else {
            reporter.add_violation(
                Rule::Integrity,
                format_args!("{observer} returned {entry}, which no client sent to this database"),
            );
            continue;
        };
        if transaction.outcome == Outcome::Failed {
            reporter.add_violation(
                Rule::DefiniteFailure,
                format_args!("{observer} returned {entry}, which {writer} did not commit"),
            );
        }
        if let Some(duplicate) = visible_entries.insert(entry.write_id, *entry) {
            reporter.add_violation(
                Rule::ExactlyOnce,
                format_args!("{writer} took effect as {duplicate} and as {entry}"),
            );
        }
    }
    visible_entries
}

/// A read never ends at a write in the middle of a transaction.
fn check_read_boundary(operation: &Operation, writers: &Writers, reporter: &mut Reporter) {
    let Some(entry) = operation.get_read_entry() else { return };
    if let Some((writer, transaction)) = writers.get(&entry.write_id)
        && entry.write_id + 1 != transaction.write_ids.end
    {
        reporter.add_violation(
            Rule::P3Atomicity,
            format_args!("{operation} ends at {entry}, which is not the last write of {writer}"),
        );
    }
}

/// The position of `visible_entry` determines those of all other writes of its transaction.
fn check_contiguity(
    operation: &Operation,
    transaction: &Transaction,
    visible_entry: &Entry,
    timelines: &Timelines,
    reporter: &mut Reporter,
) {
    for write_id in transaction.write_ids.clone() {
        let position = (visible_entry.position + write_id).saturating_sub(visible_entry.write_id);
        if let Some(KnownEntry { entry, .. }) = timelines.get(&(visible_entry.generation, position))
            && entry.write_id != write_id
        {
            reporter.add_violation(
                Rule::P3Atomicity,
                format_args!(
                    "{operation} has {visible_entry}, but found {entry}, not write {write_id}"
                ),
            );
        }
    }
}

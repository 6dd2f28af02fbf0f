//! Checks creation and deletion: only a deletion ends a database, and a deleted one never returns.

use std::collections::BTreeMap;

use super::Reporter;
use crate::{Observation, Operation, OperationKind, Outcome, Rule};

/// Evidence that one database existed, and later no longer did.
struct Disappearance<'a> {
    /// The deletion took effect after the invocation of this operation.
    existing: &'a Operation,
    /// The deletion took effect before the completion of this operation.
    missing: &'a Operation,
}

/// The operations that observed one generation.
struct Lifetime<'a> {
    first_completed: &'a Operation,
    last_invoked: &'a Operation,
}

pub(super) fn check_lifecycle(operations: &[&Operation], reporter: &mut Reporter) {
    let mut lifetimes: BTreeMap<u64, Lifetime> = BTreeMap::new();
    for &operation in operations {
        let Some(generation) = get_generation(operation) else { continue };
        let initial = Lifetime { first_completed: operation, last_invoked: operation };
        let lifetime = lifetimes.entry(generation).or_insert(initial);
        lifetime.last_invoked = operation;
        if operation.completed.sequence < lifetime.first_completed.completed.sequence {
            lifetime.first_completed = operation;
        }
    }

    let mut disappearances = Vec::new();
    for (&generation, Lifetime { first_completed, last_invoked }) in &lifetimes {
        let excludes_generation = |operation: &Operation| {
            implies_absence(operation)
                || matches!(operation.observation, Some(Observation::NoSchema))
                || get_generation(operation).is_some_and(|other| other != generation)
        };
        let Some(missing) = find_first_after(operations, first_completed, excludes_generation)
        else {
            continue;
        };
        if missing.completed.sequence < last_invoked.invoked.sequence {
            reporter.add_violation(
                Rule::P2Serializability,
                format_args!(
                    "{last_invoked} returned generation {generation}, which had ended at {missing}"
                ),
            );
        } else {
            disappearances.push(Disappearance { existing: last_invoked, missing });
        }
    }
    check_deletions(operations, disappearances, reporter);

    // A database without a schema has no generation, so creations are checked separately.
    let creations = operations.iter().filter(|operation| operation.kind == OperationKind::Create);
    let acknowledged = creations.clone().filter(|creation| creation.outcome == Outcome::Succeeded);
    let disappearances = acknowledged.filter_map(|existing| {
        Some(Disappearance {
            existing,
            missing: find_first_after(operations, existing, implies_absence)?,
        })
    });
    check_deletions(operations, disappearances.collect(), reporter);

    let creation_count = creations.filter(|creation| creation.outcome != Outcome::Failed).count();
    if lifetimes.len() > creation_count {
        reporter.add_violation(
            Rule::DefiniteFailure,
            format_args!(
                "{} generations exist after at most {creation_count} creations",
                lifetimes.len()
            ),
        );
    }
}

fn get_generation(operation: &Operation) -> Option<u64> {
    operation.iter_entries().next().map(|entry| entry.generation)
}

/// Returns whether the database did not exist at some instant of `operation`.
fn implies_absence(operation: &Operation) -> bool {
    matches!(operation.observation, Some(Observation::NoDatabase))
        || matches!(operation.kind, OperationKind::Create | OperationKind::Delete)
            && operation.outcome == Outcome::Succeeded
}

/// Returns the first matching operation to complete, among those invoked after `earlier` completed.
fn find_first_after<'a>(
    operations: &[&'a Operation],
    earlier: &Operation,
    is_match: impl Fn(&Operation) -> bool,
) -> Option<&'a Operation> {
    let start = operations.partition_point(|o| o.invoked.sequence < earlier.completed.sequence);
    let mut first: Option<&Operation> = None;
    for &operation in &operations[start..] {
        let completed = first.map_or(u64::MAX, |first| first.completed.sequence);
        if operation.invoked.sequence > completed {
            break;
        }
        if operation.completed.sequence < completed && is_match(operation) {
            first = Some(operation);
        }
    }
    first
}

/// Matches each disappearance with its own deletion. Taking the earliest deadline first, and the
/// deletion that expires first, finds a matching if one exists.
fn check_deletions(
    operations: &[&Operation],
    mut disappearances: Vec<Disappearance>,
    reporter: &mut Reporter,
) {
    let get_latest_effect = |deletion: &Operation| match deletion.outcome {
        Outcome::Unknown => u64::MAX,
        _ => deletion.completed.sequence,
    };
    let mut deletions: Vec<&Operation> = operations.to_vec();
    deletions.retain(|o| o.kind == OperationKind::Delete && o.outcome != Outcome::Failed);
    deletions.sort_by_key(|deletion| get_latest_effect(deletion));
    disappearances.sort_by_key(|disappearance| disappearance.missing.completed.sequence);
    for Disappearance { existing, missing } in disappearances {
        let index = deletions.iter().position(|deletion| {
            deletion.invoked.sequence < missing.completed.sequence
                && get_latest_effect(deletion) > existing.invoked.sequence
        });
        match index {
            Some(index) => {
                deletions.remove(index);
            }
            None => reporter.add_violation(
                Rule::P1Durability,
                format_args!(
                    "the database of {existing} was gone at {missing}, without a deletion"
                ),
            ),
        }
    }
}

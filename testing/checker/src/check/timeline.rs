//! Merges all observed entries into one list per generation, and reports those that contradict it.

use std::collections::BTreeMap;

use super::Reporter;
use crate::{Entry, Observation, Operation, Rule};

pub(super) struct KnownEntry<'a> {
    pub entry: Entry,
    /// The first operation to complete that returned this entry.
    pub observer: &'a Operation,
}

/// Known entries by generation and position. A generation that was deleted before a read-back can
/// have gaps.
pub(super) type Timelines<'a> = BTreeMap<(u64, u64), KnownEntry<'a>>;

pub(super) fn build_timelines<'a>(
    operations: &[&'a Operation],
    reporter: &mut Reporter,
) -> Timelines<'a> {
    // Where observations conflict, the one invoked last counts as the state that survived.
    let mut timelines = Timelines::new();
    for &observer in operations.iter().rev() {
        for &entry in observer.iter_entries() {
            for entry in [entry, Entry::new_first(entry.generation)] {
                let key = (entry.generation, entry.position);
                let known = timelines.entry(key).or_insert(KnownEntry { entry, observer });
                if known.entry == entry
                    && observer.completed.sequence < known.observer.completed.sequence
                {
                    known.observer = observer;
                }
            }
        }
    }
    for operation in operations {
        check_conflicts(operation, &timelines, reporter);
    }
    check_digests(&timelines, reporter);
    check_final_entries(operations, reporter);
    timelines
}

fn check_conflicts(operation: &Operation, timelines: &Timelines, reporter: &mut Reporter) {
    let reads = operation.iter_read_entries().map(|entry| (entry, Rule::P2Serializability));
    let writes = operation.iter_acknowledged_entries().map(|entry| (entry, Rule::P1Durability));
    for (entry, rule) in reads.chain(writes) {
        let KnownEntry { entry: survivor, observer } =
            &timelines[&(entry.generation, entry.position)];
        if survivor == entry {
            continue;
        }
        let description =
            format_args!("{operation} returned {entry:?}, but {observer} returned {survivor:?}");
        reporter.add_violation(rule, description);
        // The surviving history was already visible, so this response came from a replaced owner.
        if observer.completed.sequence < operation.completed.sequence {
            reporter.add_violation(Rule::P4Fencing, description);
        }
    }
}

/// A digest that does not follow from its predecessor was written on another owner's history.
fn check_digests(timelines: &Timelines, reporter: &mut Reporter) {
    for (previous, next) in timelines.values().zip(timelines.values().skip(1)) {
        let expected = previous.entry.compute_successor(next.entry.write_id);
        let is_adjacent = (expected.generation, expected.position)
            == (next.entry.generation, next.entry.position);
        if is_adjacent && expected != next.entry {
            reporter.add_violation(
                Rule::P4Fencing,
                format_args!(
                    "{}, returned by {}, was not appended to {}, returned by {}",
                    next.entry, next.observer, previous.entry, previous.observer
                ),
            );
        }
    }
}

/// Checks that each read-back has no gap, and that the last one has every acknowledged entry.
fn check_final_entries(operations: &[&Operation], reporter: &mut Reporter) {
    let mut last_read_back = None;
    for operation in operations {
        let Some(Observation::AllEntries(entries)) = &operation.observation else { continue };
        if let Some((_, entry)) = (0..).zip(entries).find(|(index, entry)| entry.position != *index)
        {
            reporter.add_violation(
                Rule::P3Atomicity,
                format_args!("{operation} returned a gap before {entry}"),
            );
        }
        last_read_back = entries.last().map(|entry| (operation, entry));
    }
    let Some((read_back, last_entry)) = last_read_back else { return };
    for operation in operations {
        for entry in operation.iter_acknowledged_entries() {
            if operation.completed.sequence < read_back.invoked.sequence
                && entry.generation == last_entry.generation
                && entry.position > last_entry.position
            {
                reporter.add_violation(
                    Rule::P1Durability,
                    format_args!(
                        "{operation} returned {entry}, but {read_back} ends at {last_entry}"
                    ),
                );
            }
        }
    }
}

//! Checks that the serial order of each generation agrees with real time.

use std::collections::BTreeMap;

use super::Reporter;
use super::timeline::Timelines;
use super::transactions::Writers;
use crate::{Entry, Operation, Rule};

/// A read of `entry` as the last one, or the write of it.
struct Access<'a> {
    operation: &'a Operation,
    entry: &'a Entry,
    is_read: bool,
}

impl Access<'_> {
    /// A read follows the write of its entry and precedes the next write.
    fn get_serial_order(&self) -> (u64, bool) {
        (self.entry.position, self.is_read)
    }
}

#[derive(Default)]
struct GenerationAccesses<'a> {
    /// Each took effect before its operation completed.
    completed: Vec<Access<'a>>,
    /// Each took effect after its operation was invoked. Includes unacknowledged writes.
    invoked: Vec<Access<'a>>,
}

pub(super) fn check_real_time_order(
    operations: &[&Operation],
    timelines: &Timelines,
    writers: &Writers,
    reporter: &mut Reporter,
) {
    let mut generations: BTreeMap<u64, GenerationAccesses> = BTreeMap::new();
    for &operation in operations {
        let reads = operation.get_read_entry().into_iter().map(|entry| (entry, true));
        let writes = operation.iter_acknowledged_entries().map(|entry| (entry, false));
        for (entry, is_read) in reads.chain(writes) {
            let accesses = generations.entry(entry.generation).or_default();
            accesses.completed.push(Access { operation, entry, is_read });
            accesses.invoked.push(Access { operation, entry, is_read });
        }
    }
    for known in timelines.values() {
        if let Some((operation, transaction)) = writers.get(&known.entry.write_id)
            && transaction.entries.is_empty()
        {
            let access = Access { operation, entry: &known.entry, is_read: false };
            generations.entry(known.entry.generation).or_default().invoked.push(access);
        }
    }
    for accesses in generations.into_values() {
        check_generation(accesses, reporter);
    }
}

fn check_generation(mut accesses: GenerationAccesses, reporter: &mut Reporter) {
    accesses.completed.sort_by_key(|access| access.operation.completed.sequence);
    accesses.invoked.sort_by_key(|access| access.operation.invoked.sequence);
    let mut completed = accesses.completed.iter().peekable();
    let mut newest: Option<&Access> = None;
    for access in &accesses.invoked {
        let invoked = access.operation.invoked.sequence;
        while let Some(earlier) = completed.next_if(|e| e.operation.completed.sequence < invoked) {
            newest = newest.into_iter().chain([earlier]).max_by_key(|a| a.get_serial_order());
        }
        if let Some(newest) = newest
            && access.get_serial_order() < newest.get_serial_order()
        {
            reporter.add_violation(
                Rule::P2Serializability,
                format_args!(
                    "{} has {}, but it began after {} had returned {}",
                    access.operation, access.entry, newest.operation, newest.entry
                ),
            );
        }
    }
}

//! Each kind of violation is caught, and histories that are merely unusual pass.

use std::time::Duration;

use flotilla_checker::Outcome::{Failed, Succeeded, Unknown};
use flotilla_checker::{
    Entry, History, Observation, Operation, OperationKind, Outcome, Rule, Timestamp, Transaction,
    check_earlier_state, check_history,
};

const GENERATION: u64 = 1;

/// Builds the history of one database. Operations are sequential unless a test extends one.
struct Builder(History);

impl Builder {
    fn new() -> Self {
        let mut builder = Self(History::default());
        builder.add_creation(GENERATION);
        builder
    }

    fn add_operation(&mut self, kind: OperationKind, outcome: Outcome) -> &mut Operation {
        let start = self.get_next_sequence();
        let build_timestamp = |sequence| Timestamp { sequence, elapsed_time: Duration::ZERO };
        self.0.operations.push(Operation {
            database: 0,
            kind,
            invoked: build_timestamp(start + 1),
            completed: build_timestamp(start + 2),
            outcome,
            error: None,
            transactions: Vec::new(),
            observation: None,
        });
        self.0.operations.last_mut().unwrap()
    }

    fn get_next_sequence(&self) -> u64 {
        self.0.operations.len() as u64 * 10
    }

    fn add_creation(&mut self, generation: u64) {
        self.add_operation(OperationKind::Create, Succeeded);
        self.add_commit(&[Entry::new_first(generation)]);
    }

    fn add_commit(&mut self, entries: &[Entry]) -> &mut Operation {
        let write_ids = entries[0].write_id..entries[0].write_id + entries.len() as u64;
        let operation = self.add_write(write_ids, Succeeded);
        operation.transactions[0].entries = entries.to_vec();
        operation
    }

    fn add_write(&mut self, write_ids: std::ops::Range<u64>, outcome: Outcome) -> &mut Operation {
        let operation = self.add_operation(OperationKind::Batch, outcome);
        operation.transactions.push(Transaction::new(write_ids, outcome));
        operation
    }

    fn add_dependent_commits(&mut self) {
        let second = Transaction { requires_previous: true, ..Transaction::new(3..4, Unknown) };
        self.add_write(2..3, Unknown).transactions.push(second);
    }

    fn add_read(&mut self, observation: Observation) -> &mut Operation {
        let operation = self.add_operation(OperationKind::Read, Succeeded);
        operation.observation = Some(observation);
        operation
    }

    /// Adds the read-back and returns the violated rules.
    fn check(mut self, entries: &[Entry]) -> Vec<Rule> {
        self.add_read(Observation::AllEntries(entries.to_vec())).kind = OperationKind::ReadBack;
        check_history(&self.0).violation_counts.into_keys().collect()
    }
}

fn build_list(write_ids: &[u64]) -> Vec<Entry> {
    let mut list = vec![Entry::new_first(GENERATION)];
    for write_id in write_ids {
        list.push(list.last().unwrap().compute_successor(*write_id));
    }
    list
}

#[test]
fn unknown_writes_may_be_absent_or_take_effect_late() {
    let (mut builder, list) = (Builder::new(), build_list(&[5, 2, 3]));
    builder.add_write(2..4, Unknown);
    builder.add_write(4..5, Unknown);
    builder.add_commit(&list[1..2]);
    builder.add_read(Observation::LastEntry(list[1]));
    assert_eq!(builder.check(&list), []);
}

#[test]
fn concurrent_operations_may_take_effect_in_either_order() {
    let (mut builder, list) = (Builder::new(), build_list(&[3, 2]));
    builder.add_commit(&list[2..3]).completed.sequence += 25;
    builder.add_read(Observation::LastEntry(list[0]));
    builder.add_commit(&list[1..2]);
    assert_eq!(builder.check(&list), []);
}

#[test]
fn lost_last_commit_violates_p1() {
    let (mut builder, list) = (Builder::new(), build_list(&[2]));
    builder.add_commit(&list[1..]);
    assert!(builder.check(&list[..1]).contains(&Rule::P1Durability));
}

#[test]
fn overwritten_commit_violates_p1() {
    let (mut builder, list) = (Builder::new(), build_list(&[3]));
    builder.add_commit(&build_list(&[2])[1..]);
    builder.add_commit(&list[1..]);
    assert_eq!(builder.check(&list), [Rule::P1Durability]);
}

#[test]
fn missing_database_or_schema_violates_p1() {
    for observation in [Observation::NoDatabase, Observation::NoSchema] {
        let mut builder = Builder::new();
        builder.add_operation(OperationKind::Delete, Failed);
        builder.add_read(observation).kind = OperationKind::ReadBack;
        let rules: Vec<_> = check_history(&builder.0).violation_counts.into_keys().collect();
        assert_eq!(rules, [Rule::P1Durability]);
    }
}

#[test]
fn one_unknown_deletion_explains_only_one_loss() {
    for (last_generation, expected) in [(2, vec![]), (3, vec![Rule::P1Durability])] {
        let mut builder = Builder::new();
        builder.add_operation(OperationKind::Delete, Unknown);
        builder.add_read(Observation::LastEntry(Entry::new_first(GENERATION)));
        (2..=last_generation).for_each(|generation| builder.add_creation(generation));
        assert_eq!(builder.check(&[Entry::new_first(last_generation)]), expected);
    }
}

#[test]
fn stale_read_violates_p2() {
    let (mut builder, list) = (Builder::new(), build_list(&[2]));
    builder.add_commit(&list[1..]);
    builder.add_read(Observation::LastEntry(list[0]));
    assert_eq!(builder.check(&list), [Rule::P2Serializability]);
}

#[test]
fn read_older_than_an_earlier_read_violates_p2() {
    let (mut builder, list) = (Builder::new(), build_list(&[2]));
    builder.add_write(2..3, Unknown);
    builder.add_read(Observation::LastEntry(list[1]));
    builder.add_read(Observation::LastEntry(list[0]));
    assert_eq!(builder.check(&list), [Rule::P2Serializability]);
}

#[test]
fn read_of_a_commit_that_is_then_lost_violates_p2() {
    let (mut builder, list) = (Builder::new(), build_list(&[3]));
    builder.add_write(2..3, Unknown);
    builder.add_read(Observation::LastEntry(build_list(&[2])[1]));
    builder.add_commit(&list[1..]);
    assert_eq!(builder.check(&list), [Rule::P2Serializability]);
}

#[test]
fn write_ordered_before_an_earlier_acknowledgment_violates_p2() {
    let (mut builder, list) = (Builder::new(), build_list(&[3, 2]));
    builder.add_commit(&list[2..]);
    builder.add_write(3..4, Unknown);
    assert_eq!(builder.check(&list), [Rule::P2Serializability]);
}

#[test]
fn reappearance_of_a_deleted_database_violates_p2() {
    let mut builder = Builder::new();
    builder.add_operation(OperationKind::Delete, Succeeded);
    assert_eq!(builder.check(&build_list(&[])), [Rule::P2Serializability]);
}

#[test]
fn partial_interleaved_or_reordered_transaction_violates_p3() {
    for write_ids in [&[2][..], &[3], &[2, 4], &[2, 4, 3], &[3, 2]] {
        let mut builder = Builder::new();
        builder.add_write(2..4, Unknown);
        builder.add_write(4..5, Unknown);
        assert_eq!(builder.check(&build_list(write_ids)), [Rule::P3Atomicity], "{write_ids:?}");
    }
}

#[test]
fn commits_of_one_pipeline_in_part_or_out_of_order_violate_p3() {
    for (write_ids, is_valid) in
        [(&[][..], true), (&[2], false), (&[2, 3], true), (&[3], false), (&[3, 2], false)]
    {
        let mut builder = Builder::new();
        builder.add_dependent_commits();
        let rule = if write_ids == [2] { Rule::RequestAtomicity } else { Rule::P3Atomicity };
        let expected = if is_valid { vec![] } else { vec![rule] };
        assert_eq!(builder.check(&build_list(write_ids)), expected, "{write_ids:?}");
    }
}

#[test]
fn statement_timeout_excuses_only_the_writes_that_its_own_request_omitted() {
    for (write_ids, is_valid) in [(vec![2], true), (vec![7], false), (vec![2, 3], false)] {
        let mut builder = Builder::new();
        builder.add_dependent_commits();
        builder.0.writes_beside_timeouts.push(write_ids.clone());
        let expected = if is_valid { vec![] } else { vec![Rule::RequestAtomicity] };
        assert_eq!(builder.check(&build_list(&[2])), expected, "{write_ids:?}");
    }
}

#[test]
fn acknowledgment_by_a_replaced_owner_violates_p4() {
    let (mut builder, list) = (Builder::new(), build_list(&[2]));
    builder.add_commit(&list[1..]);
    builder.add_commit(&build_list(&[3])[1..]);
    assert!(builder.check(&list).contains(&Rule::P4Fencing));
}

#[test]
fn late_write_of_a_replaced_owner_violates_p4() {
    let (mut builder, mut list) = (Builder::new(), build_list(&[4]));
    builder.add_write(2..3, Unknown);
    builder.add_write(3..4, Unknown);
    builder.add_commit(&list[1..]);
    list.push(build_list(&[2, 3])[2]);
    assert_eq!(builder.check(&list), [Rule::P4Fencing]);
}

#[test]
fn commit_within_a_store_outage_violates_p5() {
    for (outage_offsets, expected) in
        [(0..5, vec![Rule::P5StoreOutage]), (2..5, vec![]), (0..2, vec![])]
    {
        let (mut builder, list) = (Builder::new(), build_list(&[2]));
        let start = builder.get_next_sequence();
        builder.add_commit(&list[1..]).completed.sequence = start + 3;
        builder.0.store_outages.push(start + outage_offsets.start..start + outage_offsets.end);
        assert_eq!(builder.check(&list), expected);
    }
}

#[test]
fn duplicate_write_is_caught() {
    let (mut builder, list) = (Builder::new(), build_list(&[2, 2]));
    builder.add_commit(&list[2..]);
    assert_eq!(builder.check(&list), [Rule::ExactlyOnce]);
}

#[test]
fn failed_write_that_took_effect_is_caught() {
    let mut builder = Builder::new();
    builder.add_write(2..3, Failed);
    assert_eq!(builder.check(&build_list(&[2])), [Rule::DefiniteFailure]);
}

#[test]
fn write_that_no_client_sent_is_caught() {
    assert_eq!(Builder::new().check(&build_list(&[2])), [Rule::Integrity]);
}

#[test]
fn history_without_a_read_back_is_invalid() {
    assert!(check_history(&Builder::new().0).violation_counts.contains_key(&Rule::Availability));
}

#[test]
fn one_stale_read_among_a_million_operations_is_caught() {
    let (mut builder, list) = (Builder::new(), build_list(&(2..500_002).collect::<Vec<_>>()));
    for index in 1..list.len() {
        builder.add_commit(&list[index..=index]);
        builder.add_read(Observation::LastEntry(list[index - usize::from(index == 345_678)]));
    }
    assert_eq!(builder.check(&list), [Rule::P2Serializability]);
}

#[test]
fn restored_state_must_be_the_prefix_of_its_time() {
    let first = Entry::new_first(GENERATION);
    let (second, mut builder) = (first.compute_successor(2), Builder::new());
    let operation = builder.add_commit(&[second]);
    operation.invoked.elapsed_time = Duration::from_secs(2);
    operation.completed.elapsed_time = Duration::from_secs(4);
    let is_valid = |time_s, status: &str, entries: &[Entry]| {
        let rows: Vec<_> =
            entries.iter().map(|e| [e.generation, e.position, e.write_id, e.digest]).collect();
        let time = Duration::from_secs(time_s);
        check_earlier_state(&builder.0, 0, time..=time, &format!("{status} {rows:?}")).is_ok()
    };
    assert_eq!([1, 3, 5].map(|time_s| is_valid(time_s, "ok 0", &[first])), [true, true, false]);
    assert_eq!(
        [1, 3, 5].map(|time_s| is_valid(time_s, "ok 0", &[first, second])),
        [false, true, true]
    );
    assert!(!is_valid(3, "ok 0", &[first, first.compute_successor(3)]));
    assert!(!is_valid(3, "ok 0", &[second]) && !is_valid(3, "ok 1", &[first]));
}
